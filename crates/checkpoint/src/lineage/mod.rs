//! Tells from samples of a few values whether a checkpoint was trained from a merged model.
//!
//! Such a checkpoint's delta contains the merged delta once. A delta from the base resembles the
//! merged one too, since runs learn similar things. `journal/lineage.md` compares the tests.

mod merged_adapter;
mod regression;

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use mergemesh_api::TensorSample;
use mergemesh_tensor::{ChunkSource, FloatDtype, Layout, Tensor};

pub use self::{merged_adapter::may_be_merged_adapter, regression::Comparison};
use crate::names::is_buffer;

const MAX_TENSOR_COUNT: usize = 256;
const VALUE_COUNT: u64 = 1 << 16;
const MAX_RUN_LENGTH: u64 = 1 << 14;
/// Biases and norms have too few elements to tell anything.
const MIN_ELEMENT_COUNT: u64 = 4096;

/// Consecutive values of some tensors, by tensor name. A run's start depends only on its tensor's
/// size, so the runs of a model and of a delta that has fewer tensors share a prefix.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sample(BTreeMap<String, TensorSample>);

/// A model has the tensors of its base after a longer header, so it can be read with that `layout`.
fn read_run(
    source: &dyn ChunkSource,
    layout: &Layout,
    tensor: &Tensor,
    start: u64,
    length: u64,
) -> io::Result<Option<TensorSample>> {
    let is_in_tensor = start.saturating_add(length) <= tensor.count_elements();
    let Some(dtype) = tensor.dtype.to_float().filter(|_| is_in_tensor) else { return Ok(None) };
    let (mut bytes, mut values) = (vec![0; length as usize * dtype.get_size()], Vec::new());
    let offset = tensor.range.start + source.get_size().saturating_sub(layout.get_size());
    source.read_unverified(offset + start * dtype.get_size() as u64, &mut bytes)?;
    dtype.decode_elements(&bytes, &mut values);
    Ok(Some(TensorSample { name: tensor.name.clone(), start, values }))
}

impl Sample {
    /// Samples a model or a delta. It verifies no read, since a wrong value only weakens the test.
    pub fn read(source: &dyn ChunkSource, layout: &Layout) -> io::Result<Self> {
        let mut tensors: Vec<_> = layout.get_tensors().iter().collect();
        tensors.retain(|it| it.count_elements() >= MIN_ELEMENT_COUNT && !is_buffer(&it.name));
        tensors.sort_by_key(|tensor| &tensor.name);
        tensors.truncate(MAX_TENSOR_COUNT);
        let run_length = (VALUE_COUNT / tensors.len().max(1) as u64).max(1);
        let runs = tensors.into_iter().map(|tensor| {
            let max_length = tensor.count_elements().min(MAX_RUN_LENGTH);
            read_run(
                source,
                layout,
                tensor,
                (tensor.count_elements() - max_length) / 2,
                run_length.min(max_length),
            )
        });
        runs.filter_map(Result::transpose).collect()
    }

    /// Applies `combine` to the values that both samples have, and drops the others.
    fn combine_values(&self, other: &Self, combine: impl Fn(f32, f32) -> f32) -> Self {
        let runs = self.0.values().filter_map(|run| {
            let other = other.0.get(&run.name).filter(|other| other.start == run.start)?;
            let values =
                run.values.iter().zip(&other.values).map(|(&left, &right)| combine(left, right));
            Some(TensorSample {
                name: run.name.clone(),
                start: run.start,
                values: values.collect(),
            })
        });
        runs.collect()
    }

    /// Reads this sample's positions from another file, and omits the tensors that it lacks.
    pub fn read_positions(&self, source: &dyn ChunkSource, layout: &Layout) -> io::Result<Self> {
        let runs = self.0.values().filter_map(|run| {
            let tensor = layout.find_tensor(&run.name)?;
            read_run(source, layout, tensor, run.start, run.values.len() as u64).transpose()
        });
        runs.collect()
    }

    /// Yields each run that a file with `layout` has, with its dtype and its byte range there.
    fn locate_runs(
        &self,
        layout: &Layout,
    ) -> impl Iterator<Item = (&TensorSample, FloatDtype, Range<u64>)> {
        self.0.values().filter_map(|run| {
            let tensor = layout.find_tensor(&run.name)?;
            let dtype = tensor.dtype.to_float()?;
            let [start, end] = [run.start, run.start + run.values.len() as u64]
                .map(|index| tensor.range.start + index * dtype.get_size() as u64);
            (end <= tensor.range.end).then_some((run, dtype, start..end))
        })
    }

    /// Lists the byte ranges of this sample's positions in a file with `layout`.
    pub fn list_byte_ranges(&self, layout: &Layout) -> Vec<Range<u64>> {
        self.locate_runs(layout).map(|(_, _, range)| range).collect()
    }

    /// Decodes the `contents` of the ranges of [`Self::list_byte_ranges`].
    pub fn decode_byte_ranges(&self, layout: &Layout, contents: &[Vec<u8>]) -> Self {
        let runs = self.locate_runs(layout).zip(contents).map(|((run, dtype, _), bytes)| {
            let mut values = Vec::new();
            dtype.decode_elements(bytes, &mut values);
            TensorSample { name: run.name.clone(), start: run.start, values }
        });
        runs.collect()
    }

    /// Adds `other`, which has this sample's positions in the tensors that both have.
    pub fn add_delta(mut self, other: &Self) -> Self {
        for (name, run) in &other.0 {
            let add_run = |sum: &mut TensorSample| {
                sum.values.iter_mut().zip(&run.values).for_each(|(sum, value)| *sum += value);
            };
            self.0.entry(name.clone()).and_modify(add_run).or_insert_with(|| run.clone());
        }
        self
    }

    pub fn scale_values(mut self, factor: f64) -> Self {
        let values = self.0.values_mut().flat_map(|run| &mut run.values);
        values.for_each(|value| *value *= factor as f32);
        self
    }

    /// Zeroes all but the fraction `density` of each run's values, those of the largest magnitude.
    pub fn trim_values(mut self, density: f64) -> Self {
        for run in self.0.values_mut().filter(|run| !run.values.is_empty()) {
            let mut magnitudes = Vec::from_iter(run.values.iter().map(|it| it.abs()));
            let index = ((magnitudes.len() - 1) as f64 * (1.0 - density)) as usize;
            let threshold = *magnitudes.select_nth_unstable_by(index, f32::total_cmp).1;
            run.values.iter_mut().filter(|it| it.abs() < threshold).for_each(|it| *it = 0.0);
        }
        self
    }

    /// Returns whether the samples fail to exclude that this delta continues the run of the delta `earlier`.
    /// A continuation of an earlier checkpoint of that run has a lower slope, but a high correlation.
    pub fn may_contain(&self, earlier: &Self) -> bool {
        let comparison = Comparison::new(self, earlier);
        comparison.may_be_parent() || comparison.may_be_same_run()
    }

    /// Like [`Self::may_contain`], but false if this delta is too large for the samples to tell.
    pub fn evidently_contains(&self, earlier: &Self) -> bool {
        let comparison = Comparison::new(self, earlier);
        comparison.is_related_continuation() || comparison.may_be_same_run()
    }

    pub fn into_tensors(self) -> Vec<TensorSample> {
        self.0.into_values().collect()
    }
}

/// A checkpoint whose parent is sought.
pub struct SampledCheckpoint {
    base: Sample,
    /// At no other positions than those of `base`.
    delta: Arc<Sample>,
    /// The narrowest type that has the checkpoint's values.
    dtype: FloatDtype,
}

fn round_value(dtype: FloatDtype, value: f32) -> f32 {
    let bytes = &mut [0; 4][..dtype.get_size()];
    dtype.encode_element(value, bytes);
    dtype.decode_element(bytes)
}

/// Returns the narrowest type that has most of `values`. The subtraction of the base has rounded the
/// few values that are far from it.
fn find_narrowest_dtype(values: &[f32]) -> FloatDtype {
    let is_exact = |dtype: &FloatDtype| {
        2 * values.iter().filter(|&&it| round_value(*dtype, it) == it).count() > values.len()
    };
    [FloatDtype::BF16, FloatDtype::F16].into_iter().find(is_exact).unwrap_or(FloatDtype::F32)
}

/// Returns the largest distance between adjacent values of `dtype`, relative to their magnitude.
fn get_max_step(dtype: FloatDtype) -> f32 {
    match dtype {
        FloatDtype::BF16 => 1.0 / 128.0,
        FloatDtype::F16 => 1.0 / 1024.0,
        FloatDtype::F32 => f32::EPSILON,
    }
}

impl SampledCheckpoint {
    pub fn new(base: Sample, delta: &Sample) -> Self {
        let checkpoint = base.combine_values(delta, |base, delta| base + delta);
        let values = checkpoint.0.values().flat_map(|run| &run.values);
        let dtype = find_narrowest_dtype(&Vec::from_iter(values.copied()));
        Self { delta: Arc::new(base.combine_values(delta, |_, delta| delta)), base, dtype }
    }

    pub fn from_model(base: Sample, model: &Sample) -> Self {
        let delta = model.combine_values(&base, |value, base| value - base);
        Self::new(base, &delta)
    }

    pub fn get_delta(&self) -> &Arc<Sample> {
        &self.delta
    }

    /// Returns whether `model` has the base's value at each of at least one sampled position.
    pub fn equals_base(&self, model: &Sample) -> bool {
        !self.base.0.is_empty() && *model == self.base
    }

    /// Returns whether nine tenths of the values are within one rounding step of the base's. The
    /// rounding of a merge then hides the correlation with its contributions.
    pub fn is_within_rounding(&self) -> bool {
        if self.dtype == FloatDtype::F32 {
            return false;
        }
        let max_step = get_max_step(self.dtype);
        let flags = self.base.combine_values(&self.delta, |base, delta| {
            f32::from(delta.abs() <= base.abs() * max_step)
        });
        let flags = || flags.0.values().flat_map(|run| &run.values);
        10 * flags().filter(|&&it| it > 0.0).count() >= 9 * flags().count()
    }

    /// Returns whether the deltas that `comparison` excludes explain every sampled change of `model`.
    /// The comparison lacks the tensors that the checkpoint has left unchanged.
    pub fn has_no_other_change(&self, model: &Sample, comparison: &Comparison) -> bool {
        let is_covered = |(name, run): (&String, &TensorSample)| {
            model.0.get(name).is_some_and(|it| it == run || self.delta.0.contains_key(name))
        };
        !self.base.0.is_empty()
            && self.base.0.iter().all(is_covered)
            && (self.equals_base(model) || comparison.is_merge_explained())
    }

    /// Returns the delta of a version's `model`, as a training in the checkpoint's type would load it.
    pub fn subtract_base(&self, model: &Sample) -> Sample {
        model.combine_values(&self.base, |value, base| round_value(self.dtype, value) - base)
    }

    pub fn compare_with(&self, model: &Sample) -> Comparison {
        self.compare_with_delta(&self.subtract_base(model))
    }

    /// Returns a uniform offset and the direction of weight decay, which unrelated updates can share.
    pub fn list_generic_updates(&self) -> [Sample; 2] {
        [self.base.combine_values(&self.base, |_, _| 1.0), self.base.clone()]
    }

    pub fn compare_with_delta(&self, delta: &Sample) -> Comparison {
        let mut comparison = Comparison::new(&self.delta, delta);
        // Every run that loads an F32 base in a narrower type has the same rounding errors, which
        // can exceed its training.
        let rounding_errors = [FloatDtype::BF16, FloatDtype::F16].map(|dtype| {
            self.base.combine_values(&self.base, |base, _| round_value(dtype, base) - base)
        });
        comparison.exclude_deltas(&rounding_errors);
        comparison
    }
}

impl FromIterator<TensorSample> for Sample {
    fn from_iter<I: IntoIterator<Item = TensorSample>>(runs: I) -> Self {
        Self(runs.into_iter().map(|run| (run.name.clone(), run)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::{regression::tests::*, *};

    #[test]
    fn the_rounding_of_an_f32_base_is_no_sign_of_a_merge() {
        let base = generate_noise(1000);
        let round_values = |values: &[f32]| {
            Vec::from_iter(values.iter().map(|&it| round_value(FloatDtype::BF16, it)))
        };
        // Most updates are below the step of BF16, so they leave their elements unchanged.
        let train_model = |start: &[f32], seed| {
            round_values(&add_scaled(&round_values(start), 1e-4, &generate_noise(seed)))
        };
        let subtract_base = |model: &[f32]| create_sample(&add_scaled(model, -1.0, &base));
        let runs = [1, 2].map(|seed| train_model(&base, seed));
        let merged =
            Vec::from_iter(runs[0].iter().zip(&runs[1]).map(|(left, right)| left.midpoint(*right)));
        let is_parent = |checkpoint: &[f32]| {
            let checkpoint =
                SampledCheckpoint::new(create_sample(&base), &subtract_base(checkpoint));
            checkpoint.compare_with(&create_sample(&merged)).may_be_parent()
        };
        assert!(!is_parent(&train_model(&base, 3)));
        assert!(is_parent(&train_model(&merged, 3)));
    }
}
