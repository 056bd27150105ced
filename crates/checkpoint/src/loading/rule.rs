//! One renaming or conversion of `transformers`, with the semantics of its `WeightTransform`.

use std::collections::BTreeMap;

use fancy_regex::Regex;
use serde::Deserialize;
use serde_json::Value;

use super::parameter::Parameter;

#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(rename_all = "snake_case")]
enum Operation {
    /// Turns the numbered tensors of each source into one, with a new first dimension.
    Stack,
    Concatenate(usize),
    /// Gives each target an equal part.
    Chunk(usize),
    /// Gives each target a part of its own size.
    Split(usize),
    /// Moves the even indexes before the odd ones.
    Interleave(usize),
    /// Interleaves the rows of each attention head, in the first `count` tensors.
    PermuteHeads {
        config: Option<String>,
        count: usize,
    },
    /// Puts each pair of the second tensor's rows between a pair of the first tensor's.
    NestPairs,
    Transpose,
    TransposeUnlessEqual,
}

#[derive(Deserialize, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RuleEntry {
    /// Regexes, in which `*` stands for a number.
    from: Vec<String>,
    /// What replaces the match. `\1` stands for the regex's group.
    to: Vec<String>,
    /// `None` for a renaming.
    operations: Option<Vec<Operation>>,
    /// A divisor and an offset for the number in the regex's group.
    index: Option<[u64; 2]>,
}

pub(super) struct Rule {
    pub entry: &'static RuleEntry,
    sources: Vec<Regex>,
}

/// A name, split around the match of a source.
struct Match<'a> {
    source_index: usize,
    prefix: &'a str,
    text: &'a str,
    group: &'a str,
    suffix: &'a str,
}

impl Rule {
    /// Unless `is_root`, the rule belongs to a submodule whose path is not known, so its `^` matches
    /// at any segment. A rule that adds or removes that submodule's prefix is omitted.
    pub fn compile(entry: &'static RuleEntry, is_root: bool) -> Option<Self> {
        let compile_source = |source: &String| {
            if !is_root && source.starts_with('^') && source.ends_with("(.+)") {
                return None;
            }
            let (start, body) = match source.strip_prefix('^') {
                Some(body) => (if is_root { "^" } else { r"(?:^|\.)" }, body),
                None => ("", &**source),
            };
            let is_word = body.ends_with(|last: char| last.is_ascii_alphanumeric());
            let end = if is_word { r"(?:\W|$)" } else { "" };
            let pattern = format!("{start}({}){end}", body.replace("*.", r".*\."));
            Some(Regex::new(&pattern).expect("a test compiles every exported rule"))
        };
        Some(Self { entry, sources: entry.from.iter().map(compile_source).collect::<Option<_>>()? })
    }

    pub fn is_converter(&self) -> bool {
        self.entry.operations.is_some()
    }

    pub fn is_matching(&self, name: &str) -> bool {
        self.find_match(name).is_some()
    }

    fn find_match<'a>(&self, name: &'a str) -> Option<Match<'a>> {
        self.sources.iter().enumerate().find_map(|(source_index, source)| {
            let captures = source.is_match(name).ok()?.then(|| source.captures(name))?.ok()??;
            let (whole, group) = (captures.get(1)?, captures.get(2).map_or("", |m| m.as_str()));
            let (prefix, suffix) = (&name[..whole.start()], &name[whole.end()..]);
            Some(Match { source_index, prefix, text: whole.as_str(), group, suffix })
        })
    }

    fn format_targets(&self, found: &Match) -> Vec<String> {
        let group = match (self.entry.index, found.group.parse::<u64>()) {
            (Some([divisor, offset]), Ok(index)) => {
                (index / divisor).saturating_add(offset).to_string()
            }
            _ => found.group.to_owned(),
        };
        let format_target =
            |target: &String| [found.prefix, &target.replace(r"\1", &group), found.suffix].concat();
        self.entry.to.iter().map(format_target).collect()
    }

    pub fn rename(&self, name: String) -> String {
        match self.find_match(&name) {
            Some(found) => self.format_targets(&found).swap_remove(0),
            None => name,
        }
    }

    /// Removes the tensors that this rule converts from `tensors`, and returns the results. A group
    /// of tensors stays if it is incomplete or has unsuitable shapes.
    pub fn convert_tensors(
        &self,
        tensors: &mut Vec<Parameter>,
        config: &Value,
        find_shape: &dyn Fn(&str) -> Option<Vec<u64>>,
    ) -> Vec<Parameter> {
        // For each list of targets, and for each source, the tensors' positions by their number.
        let mut groups = BTreeMap::<Vec<String>, Vec<BTreeMap<usize, usize>>>::new();
        for (position, tensor) in tensors.iter().enumerate().filter(|(_, t)| t.is_convertible) {
            let Some(found) = self.find_match(&tensor.name) else { continue };
            let number = match self.entry.from[found.source_index].contains('*') {
                true => found.text.split(['.', '_']).find_map(|segment| segment.parse().ok()),
                false => Some(0),
            };
            let Some(number) = number else { continue };
            let group = groups.entry(self.format_targets(&found));
            group.or_insert_with(|| vec![BTreeMap::new(); self.sources.len()])[found.source_index]
                .insert(number, position);
        }
        let (mut results, mut is_converted) = (Vec::new(), vec![false; tensors.len()]);
        for (targets, sources) in groups {
            let list_tensors = |positions: &BTreeMap<usize, usize>| {
                let is_complete = positions.keys().copied().eq(0..positions.len().max(1));
                is_complete.then(|| positions.values().map(|&p| tensors[p].clone()).collect())
            };
            let lists = sources.iter().map(list_tensors).collect::<Option<_>>();
            let shapes: Vec<_> = targets.iter().map(|name| find_shape(name)).collect();
            let apply_operation =
                |lists, operation: &Operation| operation.apply(lists, &shapes, config);
            let mut operations = self.entry.operations.iter().flatten();
            let Some(lists) = lists.and_then(|lists| operations.try_fold(lists, apply_operation))
            else {
                continue;
            };
            for (name, list) in targets.into_iter().zip(lists) {
                results.extend(list.into_iter().map(|p| Parameter { name: name.clone(), ..p }));
            }
            for &position in sources.iter().flat_map(BTreeMap::values) {
                is_converted[position] = true;
            }
        }
        let mut flags = is_converted.into_iter();
        tensors.retain(|_| flags.next() == Some(false));
        results
    }
}

/// Returns the range of each part of a dimension of `length`. An adapter reveals only some of the
/// `sizes`, which locate a part if those before it or those after it are known.
fn locate_parts(
    length: u64,
    mut sizes: Vec<Option<u64>>,
) -> Option<Vec<Option<std::ops::Range<u64>>>> {
    let sum_sizes = |sizes: &[Option<u64>]| sizes.iter().copied().sum::<Option<u64>>();
    let remainder = length.checked_sub(sizes.iter().flatten().sum())?;
    match &mut sizes.iter_mut().filter(|size| size.is_none()).collect::<Vec<_>>()[..] {
        [] if remainder > 0 => return None,
        [size] => **size = Some(remainder),
        _ => {}
    }
    let locate_part = |index: usize| {
        let from_end = || Some(length - sum_sizes(&sizes[index..])?);
        let start = sum_sizes(&sizes[..index]).or_else(from_end)?;
        Some(start..start + sizes[index]?)
    };
    Some((0..sizes.len()).map(locate_part).collect())
}

impl Operation {
    /// Takes the tensors of each source, and returns those of each result. `shapes` has the known
    /// shapes of the rule's targets.
    fn apply(
        &self,
        lists: Vec<Vec<Parameter>>,
        shapes: &[Option<Vec<u64>>],
        config: &Value,
    ) -> Option<Vec<Vec<Parameter>>> {
        let first = lists.first()?.first()?;
        let results = match *self {
            Self::Stack => {
                lists.iter().map(|list| Parameter::stack(list)).collect::<Option<_>>()?
            }
            Self::Concatenate(dimension) => {
                vec![Parameter::concatenate(&lists.concat(), dimension)?]
            }
            Self::Chunk(dimension) | Self::Split(dimension) => {
                let length = *first.shape.get(dimension)?;
                let get_size = |shape: &Option<Vec<u64>>| match self {
                    Self::Chunk(_) => Some(length / shapes.len() as u64),
                    _ => shape.as_ref()?.get(dimension).copied(),
                };
                let ranges = locate_parts(length, shapes.iter().map(get_size).collect())?;
                let select_part = |range| Parameter::join(&[(first, range?)], dimension);
                return Some(ranges.into_iter().map(select_part).map(Vec::from_iter).collect());
            }
            Self::Interleave(dimension) => vec![first.deinterleave(dimension, 1)?],
            Self::PermuteHeads { config: ref key, count } => {
                let config = key.as_ref().map_or(config, |key| &config[key]);
                let head_count = config["num_attention_heads"].as_u64()?;
                let permute_rows = |(index, tensor): (usize, Parameter)| match index < count {
                    true => tensor.deinterleave(0, head_count),
                    false => Some(tensor),
                };
                lists.concat().into_iter().enumerate().map(permute_rows).collect::<Option<_>>()?
            }
            Self::NestPairs => vec![first.nest_pairs(lists.get(1)?.first()?)?],
            // Without the expected shape, the shapes of an adapter's factors give the orientation.
            Self::TransposeUnlessEqual
                if shapes[0].as_ref() == Some(&first.shape)
                    || first.transpose()?.shape == first.shape =>
            {
                vec![first.clone()]
            }
            Self::Transpose | Self::TransposeUnlessEqual => vec![first.transpose()?],
        };
        Some(results.into_iter().map(|tensor| vec![tensor]).collect())
    }
}
