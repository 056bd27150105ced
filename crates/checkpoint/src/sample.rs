//! Tells a checkpoint from a delta by a few values. Fine-tuning moves weights by a small fraction
//! of their size, so a checkpoint is close to the base and a delta is close to zero.

use std::{cmp::Reverse, io, ops::Range, sync::Arc};

use mergemesh_api::{BaseSample, TensorSample};
use mergemesh_tensor::{CheckpointReader, ChunkSource, Layout, Tensor, chunk::visit_ranges};

use crate::{CheckpointError, Source, error::Result, names::is_buffer, tensors::FloatTensor};

const MAX_TENSOR_COUNT: usize = 16;
const MAX_VALUE_COUNT: u64 = 128;
/// Fewer values could be close to the base's by chance.
const MIN_VALUE_COUNT: u64 = 32;
const MAX_DIVISOR_EXPONENT: u32 = 63;

fn select_range(tensor: &Tensor) -> Range<u64> {
    let count = tensor.count_elements().min(MAX_VALUE_COUNT);
    let start = (tensor.count_elements() - count) / 2;
    start..start + count
}

fn can_sample(tensor: &Tensor) -> bool {
    tensor.dtype.to_float().is_some()
        && tensor.count_elements() >= MIN_VALUE_COUNT
        && !is_buffer(&tensor.name)
}

/// Keeps evenly spaced items among the larger half, which excludes biases and norms.
fn select_tensors<T>(mut items: Vec<T>, get_tensor: impl Fn(&T) -> &Tensor) -> Vec<T> {
    items.retain(|item| can_sample(get_tensor(item)));
    items.sort_by_key(|item| Reverse(get_tensor(item).count_elements()));
    items.truncate(MAX_TENSOR_COUNT.max(items.len() / 2));
    let step = items.len().div_ceil(MAX_TENSOR_COUNT).max(1);
    items.into_iter().step_by(step).collect()
}

fn select_byte_range(tensor: &Tensor) -> Range<u64> {
    let size = tensor.dtype.to_float().expect("only float tensors are selected").get_size() as u64;
    let range = select_range(tensor);
    tensor.range.start + range.start * size..tensor.range.start + range.end * size
}

/// Decodes the `bytes` of the range that [`list_sampled_ranges`] gives for `tensor`.
pub fn decode_sample(tensor: &Tensor, bytes: &[u8]) -> TensorSample {
    let mut values = Vec::new();
    let dtype = tensor.dtype.to_float().expect("only float tensors are selected");
    dtype.decode_elements(bytes, &mut values);
    TensorSample { name: tensor.name.clone(), start: select_range(tensor).start, values }
}

fn read_sample(source: &dyn ChunkSource, tensor: &Tensor) -> io::Result<TensorSample> {
    let mut bytes = Vec::new();
    visit_ranges(source, [((), select_byte_range(tensor))], &mut Vec::new(), |_, _, part| {
        bytes.extend_from_slice(part);
        io::Result::Ok(())
    })?;
    Ok(decode_sample(tensor, &bytes))
}

/// Returns the values that [`check_delta`] needs, so that a delta's push needs no copy of the base.
pub fn sample_base(base: &dyn ChunkSource, layout: &Layout) -> io::Result<BaseSample> {
    let selection = select_tensors(layout.get_tensors().iter().collect(), |tensor| tensor);
    let samples = selection.into_iter().map(|tensor| read_sample(base, tensor));
    let mut tensors = samples.collect::<io::Result<Vec<_>>>()?;
    tensors.retain(|tensor| is_informative(&tensor.values));
    Ok(BaseSample { tensors })
}

/// Returns a byte range in every parameter, since a training may have changed none that
/// [`sample_base`] selects.
pub fn list_sampled_ranges(layout: &Layout) -> impl Iterator<Item = (&Tensor, Range<u64>)> {
    (layout.get_tensors().iter())
        .filter(|it| it.dtype.to_float().is_some() && !it.range.is_empty() && !is_buffer(&it.name))
        .map(|tensor| (tensor, select_byte_range(tensor)))
}

/// Reads the ranges of [`list_sampled_ranges`].
pub fn sample_all_tensors(model: &dyn ChunkSource, layout: &Layout) -> io::Result<BaseSample> {
    let samples = list_sampled_ranges(layout).map(|(tensor, _)| read_sample(model, tensor));
    Ok(BaseSample { tensors: samples.collect::<io::Result<_>>()? })
}

pub(crate) fn is_informative(values: &[f32]) -> bool {
    values.iter().all(|value| value.is_finite()) && values.iter().any(|value| *value != values[0])
}

fn compute_squared_distance(values: &[f32], others: impl IntoIterator<Item = f32>) -> f64 {
    let differences = values.iter().zip(others).map(|(&a, b)| f64::from(a) - f64::from(b));
    differences.map(|difference| difference * difference).sum()
}

/// Returns whether `values` are too far from `base_values` for any fine-tuning of them.
pub(crate) fn is_closer_to_zero(values: &[f32], base_values: &[f32]) -> bool {
    compute_squared_distance(values, std::iter::repeat(0.0))
        < compute_squared_distance(values, base_values.iter().copied())
}

/// Returns the names of the suspect tensors if they are the majority.
pub(crate) fn find_majority(verdicts: Vec<(&str, bool)>) -> Option<Vec<String>> {
    let suspects = verdicts.iter().filter(|(_, is_suspect)| *is_suspect);
    let names: Vec<_> = suspects.map(|(name, _)| (*name).to_owned()).collect();
    (2 * names.len() > verdicts.len()).then_some(names)
}

/// Returns the elements of the tensor at `index` that `sample` has of the base's, if it has them.
pub(crate) fn read_sampled_values(
    reader: &Arc<CheckpointReader>,
    index: usize,
    sample: &TensorSample,
) -> io::Result<Option<Vec<f32>>> {
    let range = sample.start..sample.start.saturating_add(sample.values.len() as u64);
    let tensor = FloatTensor::new(reader, index);
    let tensor = tensor.filter(|tensor| range.end <= tensor.get_tensor().count_elements());
    tensor.map(|tensor| tensor.read_values(range)).transpose()
}

/// Returns whether `values` are fine-tuned `base_values`, or `None` if they are too uniform to tell.
fn is_near_base(values: &[f32], base_values: &[f32]) -> Option<bool> {
    let mean = base_values.iter().sum::<f32>() / base_values.len() as f32;
    let [spread, magnitude] =
        [mean, 0.0].map(|center| compute_squared_distance(base_values, std::iter::repeat(center)));
    // The weights of a norm have a small spread, or none before training.
    let max_distance = (spread / 4.0).max(magnitude / 256.0);
    let is_known = is_informative(base_values) || is_informative(values) && magnitude.is_normal();
    is_known.then(|| compute_squared_distance(base_values, values.iter().copied()) < max_distance)
}

/// Returns the power of two above 1 by which `checkpoint` is a fine-tuned `base` divided, if any.
pub(crate) fn find_divisor(
    base: &FloatTensor,
    checkpoint: &FloatTensor,
) -> io::Result<Option<u64>> {
    let range = select_range(base.get_tensor());
    let (base_values, values) = (base.read_values(range.clone())?, checkpoint.read_values(range)?);
    let scale_values = |divisor: u64| values.iter().map(move |value| value * divisor as f32);
    let compute_distance = |divisor| compute_squared_distance(&base_values, scale_values(divisor));
    let divisors = (0..=MAX_DIVISOR_EXPONENT).map(|exponent| 1 << exponent);
    let closest = divisors.min_by(|a, b| compute_distance(*a).total_cmp(&compute_distance(*b)));
    Ok(closest.filter(|&divisor| {
        divisor > 1
            && is_near_base(&Vec::from_iter(scale_values(divisor)), &base_values) == Some(true)
    }))
}

fn check_verdicts(verdicts: Vec<(&str, bool)>) -> Result<()> {
    find_majority(verdicts).map_or(Ok(()), |names| Err(CheckpointError::NotADelta(names)))
}

/// Fails if `delta` looks like a full checkpoint of the base that `sample` describes. It spares an
/// upload that [`check_delta_values`] would refuse.
pub fn check_delta(delta: &Source, sample: &BaseSample) -> Result<()> {
    let mut verdicts = Vec::new();
    for tensor in &sample.tensors {
        if let Some(index) = delta.reader.get_layout().find_tensor_index(&tensor.name)
            && let Some(values) = read_sampled_values(&delta.reader, index, tensor)?
        {
            verdicts.extend(is_near_base(&values, &tensor.values).map(|v| (&*tensor.name, v)));
        }
    }
    check_verdicts(verdicts)
}

/// Fails if the tensors that `delta` has, however few, look like a checkpoint of `base`.
pub fn check_delta_values(
    (delta, delta_layout): (&dyn ChunkSource, &Layout),
    (base, base_layout): (&dyn ChunkSource, &Layout),
) -> Result<()> {
    let pairs = (delta_layout.get_tensors().iter())
        .filter_map(|tensor| Some((base_layout.find_tensor(&tensor.name)?, tensor)))
        .filter(|(other, tensor)| other.shape == tensor.shape && tensor.dtype.to_float().is_some())
        .collect();
    let mut verdicts = Vec::new();
    for (base_tensor, tensor) in select_tensors(pairs, |(base_tensor, _)| base_tensor) {
        let (values, base_values) =
            (read_sample(delta, tensor)?.values, read_sample(base, base_tensor)?.values);
        verdicts.extend(is_near_base(&values, &base_values).map(|v| (&*tensor.name, v)));
    }
    check_verdicts(verdicts)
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
            verdicts
                .push((&*checkpoint.get_tensor().name, is_closer_to_zero(&values, &base_values)));
        }
    }
    find_majority(verdicts).map_or(Ok(()), |names| Err(CheckpointError::NotACheckpoint(names)))
}
