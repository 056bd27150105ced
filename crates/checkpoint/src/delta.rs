//! The delta of a checkpoint or an adapter, which is computed wherever it is read. Each element is
//! computed alone, so threads cannot change its bits.

use std::{cell::RefCell, fs::File, io, ops::Range, os::unix::fs::FileExt, sync::Arc};

use mergemesh_codec::{
    FactorCache, Factors, PayloadSource, read_canonical_range, subtract_elements,
};
use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::{
    ChunkSource, Dtype, FloatDtype, Layout, PayloadError, TensorSpec, chunk::fill_chunk,
};
use mergemesh_types::{count_chunks, get_chunk_range};
use rayon::prelude::*;

use crate::{
    adapter::LowRankUpdate,
    conversion::Update,
    error::Result,
    tensors::{FloatTensor, SharedTensor},
};

/// An [`Update`] that keeps its files open.
struct Change {
    base: SharedTensor,
    replacement: Option<SharedTensor>,
    low_rank: Option<LowRankUpdate<SharedTensor>>,
}

/// The canonical form of a delta. A read of an element that is not finite fails with a
/// [`PayloadError`] inside its `io::Error`, which a [`crate::CheckpointError`] unwraps.
pub struct Delta {
    layout: Layout,
    /// One for each tensor of `layout`.
    changes: Vec<Change>,
    factors: FactorCache,
}

/// Fills `output` with the elements of `checkpoint - base` from index `start` on.
fn subtract_tensors(
    checkpoint: &FloatTensor,
    base: &FloatTensor,
    start: u64,
    output: &mut [u8],
) -> io::Result<()> {
    thread_local! {
        static BUFFERS: RefCell<[AlignedBuffer; 2]> = RefCell::default();
    }
    BUFFERS.with_borrow_mut(|[values, base_values]| {
        let range = start..start + output.len() as u64 / 4;
        let values = (checkpoint.dtype, checkpoint.read_into(&range, values)?);
        subtract_elements(values, (base.dtype, base.read_into(&range, base_values)?), output);
        Ok(())
    })
}

impl Delta {
    pub(crate) fn new(mut updates: Vec<Update>) -> Result<Self> {
        let create_spec = |Update { base, .. }: &Update| TensorSpec {
            name: base.tensor.name.clone(),
            dtype: Dtype::F32,
            shape: base.tensor.shape.clone(),
        };
        let layout = Layout::new(updates.iter().map(create_spec).collect())?;
        updates.sort_by_cached_key(|update| layout.find_tensor_index(&update.base.tensor.name));
        let create_change = |Update { base, replacement, low_rank }: Update| Change {
            base: base.share_tensor(),
            replacement: replacement.as_ref().map(FloatTensor::share_tensor),
            low_rank: low_rank.map(|update| update.map_factors(FloatTensor::share_tensor)),
        };
        let changes = updates.into_iter().map(create_change).collect();
        Ok(Self { layout, changes, factors: FactorCache::default() })
    }

    /// Writes the delta to the empty file `output`.
    pub fn write_file(&self, output: &File) -> Result<()> {
        let write_chunk = |buffer: &mut Vec<u8>, index| {
            let offset = get_chunk_range(self.get_size(), index).start;
            output.write_all_at(self.read_chunk(index, buffer)?, offset)
        };
        let indexes = (0..count_chunks(self.get_size())).into_par_iter();
        let error = indexes.map_init(Vec::new, write_chunk).find_map_first(io::Result::err);
        error.map_or(Ok(()), |error| Err(error.into()))
    }

    /// Fills `output` with the tensor's elements in `range`.
    fn compute_elements(
        &self,
        index: usize,
        range: Range<u64>,
        output: &mut [u8],
    ) -> io::Result<()> {
        let Change { base, replacement, low_rank } = &self.changes[index];
        let Some(replacement) = replacement.as_ref().map(SharedTensor::get_tensor) else {
            self.load_factors(index)?.expand_elements(range.start, output);
            return Ok(());
        };
        let base = base.get_tensor();
        if low_rank.is_none() {
            return subtract_tensors(&replacement, &base, range.start, output);
        }
        let products = self.load_factors(index)?.multiply_range(range.clone());
        let values =
            replacement.read_values(range.clone())?.into_iter().zip(base.read_values(range)?);
        for ((element, product), (value, base)) in
            output.as_chunks_mut().0.iter_mut().zip(products).zip(values)
        {
            // A merge copies the base's non-finite elements, such as a mask's -infinity.
            let difference =
                if base.is_finite() { f64::from(value) - f64::from(base) } else { 0.0 };
            *element = ((product + difference) as f32).to_le_bytes();
        }
        Ok(())
    }
}

impl ChunkSource for Delta {
    fn get_size(&self) -> u64 {
        self.layout.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        fill_chunk(self, index, buffer)
    }

    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        read_canonical_range(&self.layout, offset, target, |tensor_index, start, output| {
            self.compute_elements(tensor_index, start..start + output.len() as u64 / 4, output)?;
            let Some(position) = FloatDtype::F32.find_element_above(output, f32::MAX.to_bits())
            else {
                return Ok(());
            };
            Err(io::Error::other(PayloadError::NonFinite {
                name: self.layout.get_tensors()[tensor_index].name.clone(),
                index: start + position as u64,
                value: FloatDtype::F32.decode_element(&output[4 * position..]),
            }))
        })
    }
}

impl PayloadSource for Delta {
    fn get_layout(&self) -> &Layout {
        &self.layout
    }

    fn get_rank(&self, tensor_index: usize) -> Option<usize> {
        let Change { replacement: None, low_rank: Some(update), .. } = &self.changes[tensor_index]
        else {
            return None;
        };
        Some(update.map_factors(SharedTensor::get_tensor).get_rank())
    }

    fn load_factors(&self, tensor_index: usize) -> io::Result<Arc<Factors>> {
        let update = self.changes[tensor_index].low_rank.as_ref();
        let update = update.ok_or_else(|| io::Error::other("the tensor has no LoRA factors"))?;
        let load = || update.map_factors(SharedTensor::get_tensor).load_factors();
        self.factors.get_or_load(tensor_index, load)
    }
}
