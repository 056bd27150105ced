//! What the name of a tensor says about it.

use mergemesh_merge::STATISTIC_SUFFIXES;

use crate::module_file::split_tensor_name;

/// `torch.compile`, FSDP, activation checkpointing and PEFT insert these at any depth.
pub(crate) const WRAPPER_SEGMENTS: [&str; 5] = [
    "token_adapter",
    "_orig_mod",
    "_fsdp_wrapped_module",
    "_checkpoint_wrapped_module",
    "base_layer",
];
/// DDP and PEFT prepend these to every name.
const WRAPPER_PREFIXES: [&str; 2] = ["module.", "base_model.model."];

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

pub(crate) fn is_running_statistic(name: &str) -> bool {
    STATISTIC_SUFFIXES.iter().any(|suffix| name.ends_with(suffix))
}

/// Parameters that only pretraining or augmentation uses, which the files of some models omit.
pub(crate) fn is_training_parameter(name: &str) -> bool {
    ["masked_spec_embed", "mask_token"].iter().any(|suffix| has_suffix(name, suffix))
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

/// Recognizes the matrices and the biases that have one row for each token.
pub(crate) fn has_vocabulary_rows(name: &str) -> bool {
    let weight_name = name.strip_suffix(".bias").map(|module| format!("{module}.weight"));
    let is_head_bias =
        weight_name.is_some_and(|name| is_head(&name) || is_weight_of(&name, &["predictions"]));
    may_be_vocabulary_matrix(name) && (is_tieable(name) || is_head_bias)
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

/// Gives an attention layer of early diffusers files the name that it has after loading.
fn rename_legacy_attention(name: String) -> String {
    const RENAMINGS: [(&str, &str); 4] =
        [("query", "to_q"), ("key", "to_k"), ("value", "to_v"), ("proj_attn", "to_out.0")];
    let mut segments: Vec<_> = name.split('.').collect();
    if let [.., "attentions", _, layer, _] = &mut segments[..]
        && let Some((_, new_layer)) = RENAMINGS.iter().find(|(old_layer, _)| old_layer == layer)
    {
        *layer = new_layer;
        return segments.join(".");
    }
    name
}

/// Removes what wrappers add to `names`, and renames the tensors of early BERT and diffusers files.
pub(crate) fn normalize_names<'a>(names: impl Iterator<Item = &'a str>) -> Vec<String> {
    let normalize_name = |name: &str| {
        rename_legacy_attention(remove_wrapper_segments(name))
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

/// Splits `name` at its first numbered segment, into the list's name, that number and the rest.
pub(crate) fn split_layer_index(name: &str) -> Option<(&str, u64, &str)> {
    name.match_indices('.').find_map(|(position, _)| {
        let (number, rest) = name[position + 1..].split_once('.')?;
        Some((&name[..position], number.parse().ok()?, rest))
    })
}

/// Returns `name` without its numbered segments, which is the same for every layer.
pub(crate) fn remove_numbers(name: &str) -> String {
    name.split('.').filter(|segment| segment.parse::<u64>().is_err()).collect::<Vec<_>>().join(".")
}
