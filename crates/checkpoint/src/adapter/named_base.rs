//! Compares the model that an adapter's config names as its base with the pool's base.

use std::{
    env, fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use mergemesh_api::{BaseSample, TensorSample};
use mergemesh_codec::compute_payload_hash;
use mergemesh_tensor::{CheckpointReader, FloatDtype, Layout};
use mergemesh_types::Hash;
use rayon::prelude::*;
use serde_json::Value;

use super::{AdapterConfig, Role, diffusers::read_metadata, parse_adapter_name};
use crate::{
    CheckpointError, Source,
    error::{Result, list_names},
    names::{
        has_suffix, has_vocabulary_rows, is_buffer, remove_wrapper_segments, split_layer_index,
    },
    read_json_file,
    sample::{find_majority, is_closer_to_zero, is_informative, read_sampled_values},
    tensors::{FloatTensor, iter_blocks, round_value, round_values},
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
fn open_named_base(adapter: &Source) -> Result<Option<(String, Source)>> {
    // A diffusers adapter ignores this file, and any other fails its conversion if it is invalid.
    let config = adapter.adapter_config_path.as_deref().and_then(|it| read_json_file(it).ok());
    let config: Value = config.unwrap_or_default();
    let name = config["base_model_name_or_path"].as_str().unwrap_or_default();
    let path = match Path::new(name) {
        path if path.is_dir() => Some(path.to_owned()),
        _ => find_hub_snapshot(name, config["revision"].as_str().unwrap_or("main")),
    };
    match path.filter(|path| path.is_dir()).map(|path| Source::open_base(&path)) {
        // A file that does not parse must not skip the comparison, as absent weights do.
        Some(Err(CheckpointError::InvalidFile { path, .. }))
            if path.extension().is_some_and(|it| it == "json") =>
        {
            read_json_file::<Value>(&path).map(|_| None)
        }
        result => Ok(result.and_then(Result::ok).map(|model| (name.to_owned(), model))),
    }
}

/// Returns the first weights file of the model that `adapter` names, if this machine has it.
pub fn find_named_base_path(adapter: &Source) -> Result<Option<PathBuf>> {
    let model = open_named_base(adapter)?;
    Ok(model.map(|(_, model)| model.find_main_path().to_owned()))
}

/// Returns whether a conversion to `dtype`, also through a 16-bit type, can turn `source` into `value`.
fn is_rounded_from(value: f32, source: f32, dtype: FloatDtype) -> bool {
    [FloatDtype::F32, FloatDtype::BF16, FloatDtype::F16].into_iter().any(|intermediate_dtype| {
        let source = round_value(source, intermediate_dtype);
        // After an earlier rounding, either neighbor of a tie can be the result.
        (value - source).abs() <= (round_value(source, dtype) - source).abs()
    })
}

/// Returns whether the two lists are the same weights, apart from conversions of their dtype.
fn has_same_values(left: &[f32], right: &[f32]) -> bool {
    let list_dtypes = |values: &[f32]| {
        let mut dtypes = vec![FloatDtype::BF16, FloatDtype::F16];
        dtypes
            .retain(|&dtype| values.iter().all(|&it| it.is_nan() || round_value(it, dtype) == it));
        dtypes
    };
    let (left_dtypes, right_dtypes) = (list_dtypes(left), list_dtypes(right));
    left.iter().zip(right).all(|(&left, &right)| {
        left == right
            || !(left.is_finite() && right.is_finite())
            || left_dtypes.iter().any(|&dtype| is_rounded_from(left, right, dtype))
            || right_dtypes.iter().any(|&dtype| is_rounded_from(right, left, dtype))
    })
}

/// Returns the index of the base's tensor `name` in `layout`.
fn find_counterpart(layout: &Layout, name: &str) -> Option<usize> {
    // A class with a head has a prefix that one without it lacks.
    layout.find_tensor_index(name).or_else(|| {
        let mut matches = (layout.get_tensors().iter().enumerate())
            .filter(|(_, it)| has_suffix(&it.name, name) || has_suffix(name, &it.name));
        Some(matches.next().filter(|_| matches.next().is_none())?.0)
    })
}

fn is_pulled_version(model: &Source) -> Result<bool> {
    Ok(read_metadata(model.find_main_path())?.contains_key("set_digest"))
}

fn describe_other_base(model_name: &str, tensor_names: &[String]) -> CheckpointError {
    CheckpointError::Mismatch(format!(
        "the adapter was trained on another base: its base_model_name_or_path {model_name:?} has \
         other values than this base in {}. If that model was fine-tuned from this base, merge \
         the adapter into it and push the result with --checkpoint. Otherwise push the adapter \
         to a pool of that model, or pass --force",
        list_names(tensor_names)
    ))
}

/// Returns whether `model` has other values than `sample`, or `None` if that tensor cannot tell.
/// With `is_version`, only unrelated values count.
fn compare_tensor(
    adapter: &Source,
    model: &Source,
    sample: &TensorSample,
    is_version: bool,
) -> Result<Option<bool>> {
    let layout = model.reader.get_layout();
    let Some(index) = find_counterpart(layout, &sample.name) else { return Ok(None) };
    let Some(values) = read_sampled_values(&model.reader, index, sample)? else { return Ok(None) };
    let is_in_layer = split_layer_index(&sample.name).is_some();
    let is_unrelated = is_closer_to_zero(&values, &sample.values);
    if is_version {
        // The norms of unrelated models are similar.
        let is_matrix = layout.get_tensors()[index].shape.len() > 1;
        return Ok(
            (is_in_layer && is_matrix && is_informative(&sample.values)).then_some(is_unrelated)
        );
    }
    // A head may have been replaced before the pool was created, or have been trained from zeros.
    // The values do not tell which, so that is irrelevant only if the adapter has its own.
    let is_replaced = !is_in_layer
        && (is_unrelated || is_closer_to_zero(&sample.values, &values))
        && (adapter.reader.get_layout().get_tensors().iter())
            .any(|it| has_suffix(&it.name.replace(".base_layer.", "."), &sample.name));
    Ok((!is_replaced).then(|| !has_same_values(&values, &sample.values)))
}

/// Fails if `adapter` names a model on this machine that is not the one that `sample` describes.
pub fn check_named_base(adapter: &Source, sample: &BaseSample, mode: MatchMode) -> Result<()> {
    let Some((name, model)) = open_named_base(adapter)? else { return Ok(()) };
    // A merged version differs from the base, and LoRA factors are relative to either.
    let is_version = mode == MatchMode::RelatedValues || is_pulled_version(&model)?;
    let mut verdicts = Vec::new();
    for tensor in &sample.tensors {
        verdicts.extend(
            compare_tensor(adapter, &model, tensor, is_version)?
                .map(|differs| (&*tensor.name, differs)),
        );
    }
    if mode == MatchMode::AllTensors && !is_version {
        // A merged LoRA changes a minority of the tensors, so equal ones must not outvote them.
        verdicts.retain(|(_, differs)| *differs);
    }
    find_majority(verdicts).map_or(Ok(()), |names| Err(describe_other_base(&name, &names)))
}

/// Returns the hash that a pool would have for the model that `adapter` names, unless
/// [`check_named_values`] does not compare that model.
pub fn compute_named_base_hash(adapter: &Source) -> Result<Option<Hash>> {
    match open_named_base(adapter)? {
        Some((_, model)) if !is_pulled_version(&model)? => {
            Ok(Some(compute_payload_hash(&*model.reader, 0)?))
        }
        _ => Ok(None),
    }
}

/// Returns the ranges of the elements of `tensor` of `base` for which `adapter` may have its own
/// values. Saved token rows replace those of the tied matrices too.
fn list_replaced_ranges(
    adapter: &Source,
    base: &Arc<CheckpointReader>,
    tensor: &FloatTensor,
) -> Result<Vec<Range<u64>>> {
    let (name, element_count) = (&tensor.get_tensor().name, tensor.get_tensor().count_elements());
    let may_be_tied = |saved_name: &str| -> io::Result<bool> {
        if split_layer_index(name).is_some() {
            return Ok(false);
        }
        // A base omits one of two tied tensors, or stores two copies.
        let index = find_counterpart(base.get_layout(), saved_name);
        let other = index.and_then(|index| FloatTensor::new(base, index));
        other.map_or(Ok(true), |other| tensor.is_copy_of(&other))
    };
    let mut ranges = Vec::new();
    for saved in adapter.reader.get_layout().get_tensors() {
        let saved_name = remove_wrapper_segments(&saved.name);
        if let Some((module, Role::TokenRows)) = parse_adapter_name(&saved_name) {
            if may_be_tied(&format!("{module}.weight"))? {
                let config = AdapterConfig::read(adapter, &Value::Null)?;
                let row_length: u64 = tensor.get_tensor().shape.iter().skip(1).product();
                ranges.extend(config.find_token_indexes(module).iter().map(|row| {
                    let start = row.saturating_mul(row_length);
                    start..start.saturating_add(row_length)
                }));
            }
        } else if has_suffix(&saved_name, name)
            || (has_vocabulary_rows(&saved_name) && may_be_tied(&saved_name)?)
        {
            ranges.push(0..element_count);
        }
    }
    Ok(ranges)
}

/// Returns whether [`has_same_values`] fails for any block of two tensors with one shape, outside
/// the elements in `ignored_ranges`.
fn has_differing_block(
    left: &FloatTensor,
    right: &FloatTensor,
    ignored_ranges: &[Range<u64>],
) -> io::Result<bool> {
    let is_converted = |values: &[f32], sources: &[f32], dtype| {
        let mut sources = sources.to_vec();
        round_values(&mut sources, dtype);
        values == sources
    };
    let blocks = Vec::from_iter(iter_blocks(0..left.get_tensor().count_elements()));
    let compare_block = |block: Range<u64>| {
        let (mut left_values, mut right_values) =
            (left.read_values(block.clone())?, right.read_values(block.clone())?);
        let get_offset = |index: u64| (index.clamp(block.start, block.end) - block.start) as usize;
        for range in ignored_ranges {
            for values in [&mut left_values, &mut right_values] {
                values[get_offset(range.start)..get_offset(range.end)].fill(0.0);
            }
        }
        // The first two conditions vectorize, and decide nearly every block.
        Ok(!(is_converted(&left_values, &right_values, left.dtype)
            || is_converted(&right_values, &left_values, right.dtype)
            || has_same_values(&left_values, &right_values)))
    };
    blocks.into_par_iter().map(compare_block).try_reduce(|| false, |a, b| Ok(a || b))
}

/// Fails if `adapter` names a model on this machine that differs from `base` in an element which
/// the adapter does not replace. A sample misses a change of a few rows.
pub fn check_named_values(adapter: &Source, base: &Arc<CheckpointReader>) -> Result<()> {
    let Some((name, model)) = open_named_base(adapter)? else { return Ok(()) };
    if is_pulled_version(&model)? {
        return Ok(());
    }
    for (index, tensor) in base.get_layout().get_tensors().iter().enumerate() {
        if !is_buffer(&tensor.name)
            && let Some(expected) = FloatTensor::new(base, index)
            && let Some(other_index) = find_counterpart(model.reader.get_layout(), &tensor.name)
            && let Some(actual) = FloatTensor::new(&model.reader, other_index)
            && actual.get_tensor().shape == tensor.shape
            && has_differing_block(&actual, &expected, &[])?
            && let replaced_ranges = list_replaced_ranges(adapter, base, &expected)?
            && has_differing_block(&actual, &expected, &replaced_ranges)?
        {
            return Err(describe_other_base(&name, std::slice::from_ref(&tensor.name)));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use mergemesh_tensor::FloatDtype::{BF16, F16};

    use super::*;

    #[test]
    fn tells_a_small_update_from_conversions_of_the_dtype() {
        let generate_value =
            |index: i32| (index - 10_000) as f32 / 9973.0 / (1 << (index % 24)) as f32;
        let weights = Vec::from_iter((0..20_000).map(generate_value));
        let convert_values = |dtypes: &[FloatDtype], values: &[f32]| {
            let convert_value =
                |&value| dtypes.iter().fold(value, |it, &dtype| round_value(it, dtype));
            Vec::from_iter(values.iter().map(convert_value))
        };
        let updated = Vec::from_iter(weights.iter().map(|value| value * 1.0002));
        for stored in [&[][..], &[BF16], &[F16]] {
            let base = convert_values(stored, &weights);
            for loaded in [&[][..], &[BF16], &[F16], &[BF16, F16], &[F16, BF16]] {
                assert!(
                    has_same_values(&convert_values(loaded, &base), &base),
                    "{stored:?} {loaded:?}"
                );
            }
            for other in [&[][..], &[BF16], &[F16]] {
                assert!(
                    has_same_values(&convert_values(other, &weights), &base),
                    "{stored:?} {other:?}"
                );
            }
            assert!(!has_same_values(&convert_values(stored, &updated), &base), "{stored:?}");
        }
    }
}
