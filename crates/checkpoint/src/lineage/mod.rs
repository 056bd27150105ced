//! Tells from samples of a few values whether a checkpoint was trained from a merged model.
//!
//! Such a checkpoint's delta contains the merged delta once. A delta from the base resembles the
//! merged one too, since runs learn similar things. `journal/lineage.md` compares the tests.

mod regression;

use std::{collections::BTreeMap, io};

use mergemesh_api::TensorSample;
use mergemesh_tensor::{ChunkSource, Layout, Tensor};

pub use self::regression::Comparison;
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
        let run_length = VALUE_COUNT / tensors.len().max(1) as u64;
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

    /// Reads the positions of this sample from a delta. It is zero in a tensor that it lacks.
    pub fn read_delta(&self, source: &dyn ChunkSource, layout: &Layout) -> io::Result<Self> {
        let runs = self.0.values().map(|run| match layout.find_tensor(&run.name) {
            Some(tensor) => read_run(source, layout, tensor, run.start, run.values.len() as u64),
            None => Ok(None),
        });
        runs.filter_map(Result::transpose).collect()
    }

    /// Returns the delta from `base` to this model.
    pub fn subtract_base(mut self, base: &Self) -> Self {
        self.0.retain(|name, run| {
            let Some(base_run) = base.0.get(name) else { return false };
            run.values.truncate(base_run.values.len());
            run.values.iter_mut().zip(&base_run.values).for_each(|(value, base)| *value -= base);
            true
        });
        self
    }

    pub fn into_tensors(self) -> Vec<TensorSample> {
        self.0.into_values().collect()
    }
}

impl FromIterator<TensorSample> for Sample {
    fn from_iter<I: IntoIterator<Item = TensorSample>>(runs: I) -> Self {
        Self(runs.into_iter().map(|run| (run.name.clone(), run)).collect())
    }
}
