//! Tells a checkpoint from a delta by a few values. Fine-tuning moves weights by a small fraction
//! of their size, so a checkpoint is close to the base and a delta is close to zero.

use std::{cmp::Reverse, io, ops::Range};

use mergemesh_api::{BaseSample, TensorSample};
use mergemesh_tensor::{ChunkSource, Layout, Tensor, chunk::visit_ranges};

use crate::{CheckpointError, Source, error::Result, names::is_buffer, tensors::FloatTensor};

const MAX_TENSOR_COUNT: usize = 16;
const MAX_VALUE_COUNT: u64 = 128;
/// Fewer values could be close to the base's by chance.
const MIN_VALUE_COUNT: u64 = 32;

fn select_range(tensor: &Tensor) -> Range<u64> {
    let count = tensor.count_elements().min(MAX_VALUE_COUNT);
    let start = (tensor.count_elements() - count) / 2;
    start..start + count
}

/// Keeps evenly spaced items among the larger half, which excludes biases and norms.
fn select_tensors<T>(mut items: Vec<T>, get_tensor: impl Fn(&T) -> &Tensor) -> Vec<T> {
    items.retain(|item| {
        let tensor = get_tensor(item);
        tensor.dtype.to_float().is_some()
            && tensor.count_elements() >= MIN_VALUE_COUNT
            && !is_buffer(&tensor.name)
    });
    items.sort_by_key(|item| Reverse(get_tensor(item).count_elements()));
    items.truncate(MAX_TENSOR_COUNT.max(items.len() / 2));
    let step = items.len().div_ceil(MAX_TENSOR_COUNT).max(1);
    items.into_iter().step_by(step).collect()
}

/// Returns the values that [`check_delta`] needs, so that a delta's push needs no copy of the base.
pub fn sample_base(base: &dyn ChunkSource, layout: &Layout) -> io::Result<BaseSample> {
    let (mut tensors, mut buffer) = (Vec::new(), Vec::new());
    for tensor in select_tensors(layout.get_tensors().iter().collect(), |tensor| tensor) {
        let dtype = tensor.dtype.to_float().expect("only float tensors are selected");
        let get_offset = |index: u64| tensor.range.start + index * dtype.get_size() as u64;
        let (range, mut values) = (select_range(tensor), Vec::new());
        let byte_range = get_offset(range.start)..get_offset(range.end);
        visit_ranges(base, [((), byte_range)], &mut buffer, |_, _, bytes| {
            dtype.decode_elements(bytes, &mut values);
            io::Result::Ok(())
        })?;
        if is_informative(&values) {
            tensors.push(TensorSample { name: tensor.name.clone(), start: range.start, values });
        }
    }
    Ok(BaseSample { tensors })
}

fn is_informative(values: &[f32]) -> bool {
    values.iter().all(|value| value.is_finite()) && values.iter().any(|value| *value != values[0])
}

fn compute_squared_distance(values: &[f32], others: impl IntoIterator<Item = f32>) -> f64 {
    let differences = values.iter().zip(others).map(|(&a, b)| f64::from(a) - f64::from(b));
    differences.map(|difference| difference * difference).sum()
}

/// Returns the names of the suspect tensors if they are the majority.
fn find_majority(verdicts: Vec<(&str, bool)>) -> Option<Vec<String>> {
    let suspects = verdicts.iter().filter(|(_, is_suspect)| *is_suspect);
    let names: Vec<_> = suspects.map(|(name, _)| (*name).to_owned()).collect();
    (2 * names.len() > verdicts.len()).then_some(names)
}

/// Fails if `delta` looks like a full checkpoint of the base that `sample` describes.
pub fn check_delta(delta: &Source, sample: &BaseSample) -> Result<()> {
    let mut verdicts = Vec::new();
    for TensorSample { name, start, values: base_values } in &sample.tensors {
        let range = *start..start.saturating_add(base_values.len() as u64);
        let index = delta.reader.get_layout().find_tensor_index(name);
        let tensor = index.and_then(|index| FloatTensor::new(&delta.reader, index));
        let Some(tensor) = tensor.filter(|t| range.end <= t.get_tensor().count_elements()) else {
            continue;
        };
        let mean = base_values.iter().sum::<f32>() / base_values.len() as f32;
        let spread = compute_squared_distance(base_values, std::iter::repeat(mean));
        let distance = compute_squared_distance(base_values, tensor.read_values(range)?);
        verdicts.push((&**name, distance < spread / 4.0));
    }
    find_majority(verdicts).map_or(Ok(()), |names| Err(CheckpointError::NotADelta(names)))
}

/// Fails if the (base, checkpoint) `pairs` do not look like one model before and after fine-tuning.
pub(crate) fn check_checkpoint<'a>(
    pairs: impl Iterator<Item = (&'a FloatTensor, &'a FloatTensor)>,
) -> Result<()> {
    let mut verdicts = Vec::new();
    for (base, checkpoint) in select_tensors(pairs.collect(), |(base, _)| base.get_tensor()) {
        let range = select_range(base.get_tensor());
        let (base_values, values) =
            (base.read_values(range.clone())?, checkpoint.read_values(range)?);
        if is_informative(&base_values) {
            let is_closer_to_zero = compute_squared_distance(&values, std::iter::repeat(0.0))
                < compute_squared_distance(&values, base_values);
            verdicts.push((&*checkpoint.get_tensor().name, is_closer_to_zero));
        }
    }
    find_majority(verdicts).map_or(Ok(()), |names| Err(CheckpointError::NotACheckpoint(names)))
}
