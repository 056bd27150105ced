//! Maps a checkpoint's tensor names to the base's.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_tensor::Layout;

use crate::{
    CheckpointError,
    error::{Result, list_names},
    module_file::split_tensor_name,
};

/// `torch.compile`, FSDP, activation checkpointing and PEFT insert these at any depth.
pub(crate) const WRAPPER_SEGMENTS: [&str; 4] =
    ["_orig_mod", "_fsdp_wrapped_module", "_checkpoint_wrapped_module", "base_layer"];
/// DDP and PEFT prepend these to every name.
const WRAPPER_PREFIXES: [&str; 2] = ["module.", "base_model.model."];
const MAX_PREFIX_SEGMENTS: usize = 3;

/// State that is not a weight, and that only some libraries or releases save.
const BUFFER_SUFFIXES: [&str; 9] = [
    "_extra_state",
    "attn.bias",
    "attention.bias",
    "masked_bias",
    "causal_mask",
    "position_ids",
    "token_type_ids",
    "inv_freq",
    "num_batches_tracked",
];

pub(crate) fn has_suffix(name: &str, suffix: &str) -> bool {
    name.strip_suffix(suffix).is_some_and(|rest| rest.is_empty() || rest.ends_with('.'))
}

pub(crate) fn is_buffer(name: &str) -> bool {
    BUFFER_SUFFIXES.iter().any(|suffix| has_suffix(name, suffix))
}

const EMBEDDING_MODULES: [&str; 7] = [
    "wte",
    "shared",
    "embed_tokens",
    "embed_in",
    "word_embeddings",
    "tok_embeddings",
    "embeddings",
];
const HEAD_MODULES: [&str; 7] = [
    "lm_head",
    "embed_out",
    "decoder",
    "vocab_projector",
    "proj_out",
    "output",
    "output_projection",
];

fn is_weight_of(name: &str, modules: &[&str]) -> bool {
    let module = name.strip_suffix(".weight").unwrap_or_default();
    modules.iter().any(|suffix| has_suffix(module, suffix))
}

pub(crate) fn is_head(name: &str) -> bool {
    is_weight_of(name, &HEAD_MODULES)
}

/// Recognizes the matrices that a model may tie: token embeddings and output projections.
pub(crate) fn is_tieable(name: &str) -> bool {
    is_weight_of(name, &EMBEDDING_MODULES) || is_head(name)
}

/// Like [`is_tieable`], without the names that other layers have too, such as `output`.
pub(crate) fn is_vocabulary_matrix(name: &str) -> bool {
    is_weight_of(name, &EMBEDDING_MODULES) || is_weight_of(name, &["lm_head", "embed_out"])
}

/// Excludes what has the vocabulary's size by coincidence: numbered layers and position embeddings.
pub(crate) fn may_be_vocabulary_matrix(name: &str) -> bool {
    !name.split('.').any(|segment| {
        segment.parse::<u32>().is_ok() || segment == "wpe" || segment.contains("position")
    })
}

pub(crate) fn remove_wrapper_segments(name: &str) -> String {
    let segments = name.split('.').filter(|segment| !WRAPPER_SEGMENTS.contains(segment));
    segments.collect::<Vec<_>>().join(".")
}

/// Removes what wrappers add to `names`, and renames the LayerNorm parameters of early BERT files.
pub(crate) fn normalize_names<'a>(names: impl Iterator<Item = &'a str>) -> Vec<String> {
    let normalize_name = |name: &str| {
        remove_wrapper_segments(name)
            .replace("LayerNorm.gamma", "LayerNorm.weight")
            .replace("LayerNorm.beta", "LayerNorm.bias")
    };
    let mut names: Vec<String> = names.map(normalize_name).collect();
    // No wrapper renames the tensors in a module's file.
    let mut main_names: Vec<_> =
        names.iter_mut().filter(|name| split_tensor_name(name).is_none()).collect();
    while let Some(prefix) = WRAPPER_PREFIXES.iter().find(|prefix| {
        !main_names.is_empty() && main_names.iter().all(|name| name.starts_with(**prefix))
    }) {
        main_names.iter_mut().for_each(|name| name.replace_range(..prefix.len(), ""));
    }
    names
}

/// Yields each way to split `name` into a prefix with its dot and a remainder.
fn split_prefixes(name: &str) -> impl Iterator<Item = (&str, &str)> {
    name.match_indices('.').take(MAX_PREFIX_SEGMENTS).map(|(index, _)| name.split_at(index + 1))
}

/// Returns the index in `base` of each of the normalized `names`, and the name that the input would
/// give to each tensor of `base`. One prefix may be removed from, or added to, the names: the one
/// that matches the most tensors.
pub(crate) fn match_names(
    base: &Layout,
    names: &[&str],
) -> Result<(Vec<Option<usize>>, Vec<String>)> {
    let base_names = normalize_names(base.get_tensors().iter().map(|tensor| &*tensor.name));
    let base_indexes: BTreeMap<&str, usize> =
        base_names.iter().map(String::as_str).zip(0..).collect();
    if base_indexes.len() < base_names.len() {
        let is_shadowed = |(index, name): &(usize, &String)| base_indexes[name.as_str()] != *index;
        let names: Vec<_> =
            base_names.iter().enumerate().filter(is_shadowed).map(|e| e.1).collect();
        let message = format!("the base has several variants of {}", list_names(&names));
        return Err(CheckpointError::Mismatch(message));
    }
    let name_set: BTreeSet<&str> = names.iter().copied().collect();

    // The match count by (removed prefix, added prefix).
    let mut match_counts = BTreeMap::<(&str, &str), usize>::new();
    for (prefix, rest) in name_set.iter().flat_map(|name| split_prefixes(name)) {
        if base_indexes.contains_key(rest) {
            *match_counts.entry((prefix, "")).or_default() += 1;
        }
    }
    for (prefix, rest) in base_indexes.keys().flat_map(|name| split_prefixes(name)) {
        if name_set.contains(rest) {
            *match_counts.entry(("", prefix)).or_default() += 1;
        }
    }
    let exact_count = name_set.iter().filter(|name| base_indexes.contains_key(*name)).count();
    let best_count = match_counts.values().copied().max().unwrap_or(0);
    match_counts.retain(|_, count| *count == best_count && best_count > exact_count);
    let (removed_prefix, added_prefix) = match Vec::from_iter(match_counts.into_keys())[..] {
        [] => ("", ""),
        [prefixes] => prefixes,
        ref candidates => {
            let prefixes: Vec<_> = candidates.iter().map(|(a, b)| format!("{a}{b}")).collect();
            return Err(CheckpointError::Mismatch(format!(
                "the tensors {} match the base's equally well with each of the prefixes {}; \
                 rename them to the base's names",
                list_names(names),
                list_names(&prefixes)
            )));
        }
    };
    let find_index = |name: &&str| {
        let renamed = name.strip_prefix(removed_prefix).map(|rest| format!("{added_prefix}{rest}"));
        let renamed_index = renamed.and_then(|renamed| base_indexes.get(&*renamed));
        renamed_index.or_else(|| base_indexes.get(name)).copied()
    };
    let format_input_name = |name: &String| {
        name.strip_prefix(added_prefix)
            .map_or(String::new(), |rest| format!("{removed_prefix}{rest}"))
    };
    Ok((names.iter().map(find_index).collect(), base_names.iter().map(format_input_name).collect()))
}
