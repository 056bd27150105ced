//! The result of a payload's scan, and the checked reads that it makes possible.
//!
//! It has a checksum of every block of the verified bytes. A later read needs only those checksums,
//! which are five times as fast as BLAKE3 and let a tile read its own part of a chunk.

use std::{io, ops::Range, sync::Arc};

use mergemesh_tensor::{ChunkSource, FloatDtype};
use mergemesh_types::{CHUNK_SIZE, Hash};

use super::{buffer::AlignedBuffer, kernels::decode_values, trim::Trim, workers::Scratch};

pub(super) const BLOCK_SIZE: u64 = 8192;

/// XXH3 runs at the same rate with AVX2 as with AVX-512, whereas CRC-64 falls to a third.
pub(super) fn compute_checksum(bytes: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(bytes)
}

/// A non-empty float tensor of a delta.
pub(super) struct DeltaTensor {
    pub base_index: usize,
    pub dtype: FloatDtype,
    pub range: Range<u64>,
}

/// Shared between deltas that have the same header.
#[derive(Default)]
pub(super) struct TensorTable {
    /// In data order.
    pub tensors: Vec<DeltaTensor>,
    /// Indexes of `tensors`, sorted by `base_index`.
    pub indexes_by_base: Vec<usize>,
}

/// What a merge needs to know about a payload. It does not depend on the set or the weight.
#[derive(Default)]
pub(crate) struct PayloadIndex {
    pub(super) size: u64,
    pub(super) checksums: Vec<u64>,
    pub(super) table: Arc<TensorTable>,
    /// One for each tensor, or empty if the recipe does not trim.
    pub(super) trims: Vec<Trim>,
    pub(super) max_magnitude: f32,
    /// The payload hash, if the scan was asked for it.
    pub computed_hash: Option<Hash>,
}

impl PayloadIndex {
    pub(super) fn find_tensor(&self, base_index: usize) -> Option<(&DeltaTensor, Option<Trim>)> {
        let TensorTable { tensors, indexes_by_base } = &*self.table;
        // Most deltas have exactly the base's tensors.
        let index = if tensors.get(base_index).is_some_and(|tensor| tensor.base_index == base_index)
        {
            base_index
        } else {
            let get_key = |&index: &usize| tensors[index].base_index;
            indexes_by_base[indexes_by_base.binary_search_by_key(&base_index, get_key).ok()?]
        };
        Some((&tensors[index], self.trims.get(index).copied()))
    }

    pub(super) fn compute_memory_size(&self) -> usize {
        let table_size = size_of_val(&*self.table.tensors) / Arc::strong_count(&self.table);
        size_of::<Self>() + size_of_val(&*self.checksums) + size_of_val(&*self.trims) + table_size
    }

    /// Returns `range` of the payload, which is the same as in the scan or an error.
    pub(super) fn read_range<'a>(
        &self,
        source: &dyn ChunkSource,
        range: Range<u64>,
        buffer: &'a mut AlignedBuffer,
    ) -> io::Result<&'a mut [u8]> {
        let first_block = range.start / BLOCK_SIZE;
        let start = first_block * BLOCK_SIZE;
        let end = range.end.next_multiple_of(BLOCK_SIZE).min(self.size);
        let bytes = buffer.grow_to((end - start) as usize);
        source.read_unverified(start, bytes)?;
        for (index, block) in (first_block..).zip(bytes.chunks(BLOCK_SIZE as usize)) {
            if compute_checksum(block) != self.checksums[index as usize] {
                let offset = index * BLOCK_SIZE;
                let message = format!("the block at offset {offset} changed after it was verified");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        Ok(&mut bytes[(range.start - start) as usize..(range.end - start) as usize])
    }

    pub(super) fn visit_values(
        &self,
        source: &dyn ChunkSource,
        tensor: &DeltaTensor,
        scratch: &mut Scratch,
        visit: &mut dyn FnMut(&[f32]),
    ) -> io::Result<()> {
        for start in tensor.range.clone().step_by(CHUNK_SIZE) {
            let range = start..tensor.range.end.min(start + CHUNK_SIZE as u64);
            let bytes = self.read_range(source, range, &mut scratch.input)?;
            visit(decode_values(tensor.dtype, bytes, &mut scratch.batch.decoded));
        }
        Ok(())
    }
}
