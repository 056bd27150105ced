//! Prepares a set's deltas: matches each against the base, and finds the trims of `ties`.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{Arc, Mutex, PoisonError},
};

use mergemesh_tensor::{
    ChunkSource, FloatDtype, IngestError, Layout, PayloadError, chunk::visit_ranges,
};
use mergemesh_types::{Contribution, Hash};
use rayon::prelude::*;

use crate::{
    Density, MergeError, OpenPayload, Recipe, Strategy,
    trim::{MAX_BUFFERED_LENGTH, Trim, count_kept},
};

/// This many deltas stay open for the whole merge. The others are opened once per tile, so a merge
/// holds at most this many sources plus one per thread.
const MAX_RETAINED_SOURCE_COUNT: usize = 128;

/// A non-empty tensor of a delta that takes part in the merge.
pub(crate) struct DeltaTensor {
    pub base_index: usize,
    pub dtype: FloatDtype,
    pub range: Range<u64>,
}

impl DeltaTensor {
    fn count_elements(&self) -> u64 {
        (self.range.end - self.range.start) / self.dtype.get_size() as u64
    }
}

pub(crate) struct Delta {
    pub contribution: Contribution,
    pub retained_source: Option<Arc<dyn ChunkSource>>,
    /// Sorted by `base_index`, and shared between deltas that have the same header.
    tensors: Arc<[DeltaTensor]>,
    /// One for each of `tensors`, or empty if the recipe does not trim.
    trims: Vec<Trim>,
}

impl Delta {
    pub fn find_tensor(&self, base_index: usize) -> Option<(&DeltaTensor, Option<Trim>)> {
        let index =
            self.tensors.binary_search_by_key(&base_index, |tensor| tensor.base_index).ok()?;
        Some((&self.tensors[index], self.trims.get(index).copied()))
    }
}

/// Prepares `contributions` on the current thread pool.
pub(crate) fn prepare_deltas(
    recipe: &Recipe,
    base: &Layout,
    contributions: &[Contribution],
    open_payload: &OpenPayload<'_>,
) -> Result<Vec<Delta>, MergeError> {
    let density = recipe.get_density();
    let has_trim = recipe.get_strategy() == Strategy::Ties && density != Density::FULL;
    // Parsing a header costs more than merging a small delta, and most deltas share one header.
    let tensors_by_header = Mutex::new(BTreeMap::<_, Arc<[DeltaTensor]>>::new());
    let lock_cache = || tensors_by_header.lock().unwrap_or_else(PoisonError::into_inner);

    let prepare_delta = |index, contribution: Contribution| -> Result<Delta, IngestError> {
        let source = open_payload(&contribution.payload_hash)?;
        let header = Layout::read_header(&*source)?;
        let cache_key = (Hash::hash_bytes(&header), source.get_size());
        let cached = lock_cache().get(&cache_key).cloned();
        let tensors = match cached {
            Some(tensors) => tensors,
            None => {
                let tensors = match_tensors(base, &Layout::parse(&header, source.get_size())?)?;
                Arc::clone(lock_cache().entry(cache_key).or_insert(tensors))
            }
        };
        let trims = if has_trim { find_trims(&*source, &tensors, density)? } else { Vec::new() };
        let retained_source = (index < MAX_RETAINED_SOURCE_COUNT).then_some(source);
        Ok(Delta { contribution, retained_source, tensors, trims })
    };
    (contributions.par_iter().enumerate())
        .map(|(index, &contribution)| {
            prepare_delta(index, contribution)
                .map_err(|error| MergeError::for_payload(contribution.payload_hash, error))
        })
        .collect()
}

fn match_tensors(base: &Layout, delta: &Layout) -> Result<Arc<[DeltaTensor]>, PayloadError> {
    let mut tensors = Vec::new();
    for tensor in delta.get_tensors() {
        let base_index = base.match_delta_tensor(tensor)?;
        if let Some(dtype) = tensor.dtype.to_float()
            && base.get_tensors()[base_index].dtype.to_float().is_some()
            && !tensor.range.is_empty()
        {
            tensors.push(DeltaTensor { base_index, dtype, range: tensor.range.clone() });
        }
    }
    tensors.sort_unstable_by_key(|tensor| tensor.base_index);
    Ok(tensors.into())
}

fn find_trims(
    source: &dyn ChunkSource,
    tensors: &[DeltaTensor],
    density: Density,
) -> io::Result<Vec<Trim>> {
    let mut trims = vec![Trim::default(); tensors.len()];
    let (mut buffer, mut values, mut magnitudes) = (Vec::new(), Vec::new(), Vec::new());
    let (mut buffered, streamed): (Vec<_>, Vec<_>) = (tensors.iter().enumerate())
        .partition(|(_, tensor)| tensor.count_elements() <= MAX_BUFFERED_LENGTH);

    buffered.sort_unstable_by_key(|(_, tensor)| tensor.range.start);
    let ranges = buffered.iter().map(|&(index, tensor)| ((index, tensor), tensor.range.clone()));
    visit_ranges(source, ranges, &mut buffer, |&(index, tensor), _, bytes| {
        tensor.dtype.decode_elements(bytes, &mut values);
        if values.len() as u64 == tensor.count_elements() {
            let kept_count = count_kept(density, tensor.count_elements());
            trims[index] = Trim::select(&values, kept_count, &mut magnitudes);
            values.clear();
        }
        io::Result::Ok(())
    })?;

    for (index, tensor) in streamed {
        let kept_count = count_kept(density, tensor.count_elements());
        trims[index] = Trim::select_streaming(kept_count, |visit_values| {
            visit_ranges(source, [((), tensor.range.clone())], &mut buffer, |_, _, bytes| {
                values.clear();
                tensor.dtype.decode_elements(bytes, &mut values);
                visit_values(&values);
                Ok(())
            })
        })?;
    }
    Ok(trims)
}
