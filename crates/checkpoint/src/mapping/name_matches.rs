//! Matches names that differ in the modules around a model, such as `transformer.` or
//! `language_model.`. Each class and each release of `transformers` nests a model in its own way.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    CheckpointError,
    error::{Result, list_names},
    module_file::format_state_dict_name,
    names::split_layer_index,
};

const MAX_PREFIX_SEGMENTS: usize = 3;

/// Returns `name` without the segments that only contain a model, and those that say which one.
fn split_containers(name: &str) -> (Vec<&str>, BTreeSet<&str>) {
    let segments = name.split('.').filter(|segment| *segment != "model");
    let (containers, others): (Vec<_>, Vec<_>) = segments.partition(|s| s.ends_with("_model"));
    (others, containers.into_iter().collect())
}

/// Finds names regardless of their containers.
pub(super) struct NameIndex<'a>(BTreeMap<Vec<&'a str>, Vec<(usize, BTreeSet<&'a str>)>>);

impl<'a> NameIndex<'a> {
    pub fn new(names: impl Iterator<Item = &'a str>) -> Self {
        let mut entries = BTreeMap::<_, Vec<_>>::new();
        for (index, (key, containers)) in names.map(split_containers).enumerate() {
            entries.entry(key).or_default().push((index, containers));
        }
        Self(entries)
    }

    /// Returns the indexes of the names with the containers of `name` or, if there are none, with
    /// more or fewer of them. So a `text_model` never matches a `vision_model`.
    pub fn list_equivalents(&self, name: &str) -> Vec<usize> {
        let (key, containers) = split_containers(name);
        let entries = self.0.get(&key).map_or(&[][..], Vec::as_slice);
        let has_equal = entries.iter().any(|(_, others)| *others == containers);
        let is_equivalent = |others: &BTreeSet<&str>| match has_equal {
            true => *others == containers,
            false => others.is_subset(&containers) || others.is_superset(&containers),
        };
        entries
            .iter()
            .filter(|(_, others)| is_equivalent(others))
            .map(|(index, _)| *index)
            .collect()
    }
}

pub(super) struct NameMatches<'a> {
    /// The index among the base's names, by the input's name.
    indexes: BTreeMap<&'a str, usize>,
    /// The prefix that only the input's names have, and the one that only the base's have.
    prefixes: (&'a str, &'a str),
    /// The input's name of each list of layers, by the base's.
    list_names: BTreeMap<&'a str, &'a str>,
}

impl NameMatches<'_> {
    pub fn find_index(&self, name: &str) -> Option<usize> {
        self.indexes.get(name).copied()
    }

    /// Returns the name that the input would give to the base's parameter `name`. It is empty if
    /// the parameter is outside the input's model.
    pub fn format_input_name(&self, name: &str) -> String {
        let list_prefixes = split_layer_index(name)
            .and_then(|(list, ..)| Some((*self.list_names.get(list)?, list)));
        let (input_prefix, base_prefix) = list_prefixes.unwrap_or(self.prefixes);
        name.strip_prefix(base_prefix).map_or(String::new(), |rest| format!("{input_prefix}{rest}"))
    }
}

/// Yields each way to split `name` into a prefix with its dot and a remainder.
fn split_prefixes(name: &str) -> impl Iterator<Item = (&str, &str)> {
    name.match_indices('.').take(MAX_PREFIX_SEGMENTS).map(|(index, _)| name.split_at(index + 1))
}

/// Returns the prefix to remove from `names`, or the one to add, that matches the most of them.
fn select_prefixes<'a>(
    base_names: &BTreeMap<&'a str, usize>,
    names: &BTreeSet<&'a str>,
) -> Result<(&'a str, &'a str)> {
    let mut match_counts = BTreeMap::<(&str, &str), usize>::new();
    for (prefix, rest) in names.iter().flat_map(|name| split_prefixes(name)) {
        if base_names.contains_key(rest) {
            *match_counts.entry((prefix, "")).or_default() += 1;
        }
    }
    for (prefix, rest) in base_names.keys().flat_map(|name| split_prefixes(name)) {
        if names.contains(rest) {
            *match_counts.entry(("", prefix)).or_default() += 1;
        }
    }
    let exact_count = names.iter().filter(|name| base_names.contains_key(*name)).count();
    let best_count = match_counts.values().copied().max().unwrap_or(0);
    match_counts.retain(|_, count| *count == best_count && best_count > exact_count);
    match Vec::from_iter(match_counts.into_keys())[..] {
        [] => Ok(("", "")),
        [prefixes] => Ok(prefixes),
        ref candidates => {
            let prefixes: Vec<_> = candidates.iter().map(|(a, b)| format!("{a}{b}")).collect();
            Err(CheckpointError::Mismatch(format!(
                "the tensors {} match the base's equally well with each of the prefixes {}; \
                 rename them to the base's names",
                list_names(&Vec::from_iter(names)),
                list_names(&prefixes)
            )))
        }
    }
}

/// Matches `names` with `base_names`, of which those from `preferred_count` on are a last resort.
pub(super) fn match_names<'a>(
    base_names: &[&'a str],
    preferred_count: usize,
    names: BTreeSet<&'a str>,
) -> Result<NameMatches<'a>> {
    let (mut indexes, mut prefixes) = (BTreeMap::new(), None);
    let module_indexes: BTreeMap<_, _> = (base_names.iter().enumerate())
        .filter_map(|(index, name)| Some((format_state_dict_name(name)?, index)))
        .collect();
    for range in [0..preferred_count, preferred_count..base_names.len()] {
        let candidates = &base_names[range.clone()];
        let base_indexes: BTreeMap<&str, usize> =
            candidates.iter().copied().zip(range.clone()).collect();
        let (removed_prefix, added_prefix) = match prefixes {
            Some(prefixes) => prefixes,
            None => *prefixes.insert(select_prefixes(&base_indexes, &names)?),
        };
        let mut other_names = Vec::new();
        for &name in &names {
            let renamed =
                name.strip_prefix(removed_prefix).map(|rest| format!("{added_prefix}{rest}"));
            let index = renamed
                .and_then(|renamed| base_indexes.get(&*renamed))
                .or_else(|| base_indexes.get(name))
                .or_else(|| module_indexes.get(name));
            match index {
                _ if indexes.contains_key(name) => {}
                Some(&index) => drop(indexes.insert(name, index)),
                None => other_names.push(name),
            }
        }
        if other_names.is_empty() {
            break;
        }
        let (name_index, taken) = (
            NameIndex::new(candidates.iter().copied()),
            BTreeSet::from_iter(indexes.values().copied()),
        );
        for name in other_names {
            let mut found: Vec<_> =
                name_index.list_equivalents(name).iter().map(|i| range.start + i).collect();
            found.retain(|index| !taken.contains(index));
            if found.len() > 1 {
                let found_names: Vec<_> = found.iter().map(|&index| base_names[index]).collect();
                return Err(CheckpointError::Mismatch(format!(
                    "{name:?} matches each of {} in the base; rename it to one of them",
                    list_names(&found_names)
                )));
            }
            indexes.extend(found.pop().map(|index| (name, index)));
        }
    }
    let pair_lists = |(name, &index): (&&'a str, &usize)| {
        Some((split_layer_index(base_names[index])?.0, split_layer_index(name)?.0))
    };
    let list_names = indexes.iter().filter_map(pair_lists).collect();
    Ok(NameMatches { indexes, prefixes: prefixes.unwrap_or_default(), list_names })
}
