//! Compares the model that an adapter's config names as its base with the pool's base.

use std::{
    env, fs,
    path::{Path, PathBuf},
};

use mergemesh_api::{BaseSample, TensorSample};
use mergemesh_tensor::FloatDtype;
use serde_json::Value;

use super::diffusers::read_metadata;
use crate::{
    CheckpointError, Source,
    error::{Result, list_names},
    names::{has_suffix, split_layer_index},
    read_json_file,
    sample::{find_majority, is_closer_to_zero, read_sampled_values},
    tensors::round_value,
};

/// What the named model must have in common with a sample.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MatchMode {
    AllTensors,
    MostTensors,
    /// The model is known to be a version, so only unrelated values count as a difference.
    RelatedValues,
}

/// Returns the directory in which `huggingface_hub` caches `revision` of the repository `id`.
fn find_hub_snapshot(id: &str, revision: &str) -> Option<PathBuf> {
    let get_path = |name| env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    let cache_directory = get_path("HF_HUB_CACHE")
        .or_else(|| Some(get_path("HF_HOME")?.join("hub")))
        .or_else(|| Some(get_path("XDG_CACHE_HOME")?.join("huggingface/hub")))
        .or_else(|| Some(env::home_dir()?.join(".cache/huggingface/hub")))?;
    let repository = cache_directory.join(format!("models--{}", id.replace('/', "--")));
    let commit = fs::read_to_string(repository.join("refs").join(revision));
    Some(repository.join("snapshots").join(commit.as_deref().unwrap_or(revision).trim()))
}

/// Returns `base_model_name_or_path` and that model, if this machine has it as safetensors.
fn open_named_base(adapter: &Source) -> Option<(String, Source)> {
    let config: Value = read_json_file(adapter.adapter_config_path.as_deref()?).ok()?;
    let name = config["base_model_name_or_path"].as_str().filter(|name| !name.is_empty())?;
    let path = match Path::new(name) {
        path if path.is_dir() => path.to_owned(),
        _ => find_hub_snapshot(name, config["revision"].as_str().unwrap_or("main"))?,
    };
    Some((name.to_owned(), Source::open_base(&path).ok()?))
}

/// Returns the first weights file of the model that `adapter` names, if this machine has it.
pub fn find_named_base_path(adapter: &Source) -> Option<PathBuf> {
    open_named_base(adapter)?.1.list_shard_paths().into_iter().next()
}

/// Returns whether `model` has other values than `sample`, or `None` if it lacks that tensor.
/// With `is_version`, only unrelated values count.
fn compare_tensor(model: &Source, sample: &TensorSample, is_version: bool) -> Result<Option<bool>> {
    let layout = model.reader.get_layout();
    // A class with a head has a prefix that one without it lacks.
    let index = layout.find_tensor_index(&sample.name).or_else(|| {
        let mut matches = (layout.get_tensors().iter().enumerate()).filter(|(_, t)| {
            has_suffix(&t.name, &sample.name) || has_suffix(&sample.name, &t.name)
        });
        Some(matches.next().filter(|_| matches.next().is_none())?.0)
    });
    let Some(index) = index else { return Ok(None) };
    let Some(values) = read_sampled_values(&model.reader, index, sample)? else { return Ok(None) };
    if is_version {
        return Ok(Some(is_closer_to_zero(&values, &sample.values)));
    }
    let is_different = |&(&value, &other): &(&f32, &f32)| {
        let dtypes = [FloatDtype::BF16, FloatDtype::F16];
        dtypes.iter().all(|&dtype| round_value(value, dtype) != round_value(other, dtype))
    };
    // A value that was rounded twice can differ by one unit.
    Ok(Some(4 * values.iter().zip(&sample.values).filter(is_different).count() > values.len()))
}

/// Fails if `adapter` names a model on this machine that is not the one that `sample` describes.
pub fn check_named_base(adapter: &Source, sample: &BaseSample, mode: MatchMode) -> Result<()> {
    let Some((name, model)) = open_named_base(adapter) else { return Ok(()) };
    // A merged version differs from the base, and LoRA factors are relative to either.
    let is_version = mode == MatchMode::RelatedValues
        || read_metadata(&model.list_shard_paths()[0])?.contains_key("set_digest");
    let mut verdicts = Vec::new();
    // A head or an embedding may have been replaced before the pool was created.
    for tensor in sample.tensors.iter().filter(|tensor| split_layer_index(&tensor.name).is_some()) {
        verdicts.extend(
            compare_tensor(&model, tensor, is_version)?.map(|differs| (&*tensor.name, differs)),
        );
    }
    if mode == MatchMode::AllTensors && !is_version {
        // A merged LoRA changes a minority of the tensors, so equal ones must not outvote them.
        verdicts.retain(|(_, differs)| *differs);
    }
    find_majority(verdicts).map_or(Ok(()), |names| {
        Err(CheckpointError::Mismatch(format!(
            "the adapter was trained on another base: its base_model_name_or_path {name:?} has \
             other values than this base in {}. Push it to a pool of that model, or pass --force",
            list_names(&names)
        )))
    })
}
