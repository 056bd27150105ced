//! The one interface through which the engine reads a base or a delta, whatever its stored form.
//!
//! Elements are always returned as in the canonical form: little-endian, in the tensor's own dtype.

mod raw;

use std::{io, ops::Range, sync::Arc};

use mergemesh_tensor::{IngestError, Tensor};
use mergemesh_types::Hash;

use crate::{AlignedBuffer, ScanSummary};

/// Opens the payload with a given hash. It may be called many times for one payload.
pub type OpenPayload<'a> = dyn Fn(&Hash) -> io::Result<Arc<dyn PayloadReader>> + Sync + 'a;

/// A payload is scanned once, which verifies it, and then read in any order. Every
/// [`ChunkSource`](mergemesh_tensor::ChunkSource) of canonical bytes is a reader.
pub trait PayloadReader: Send + Sync {
    /// Reads and verifies the header. The scan may keep bytes in `buffer`.
    fn start_scan<'a>(
        &'a self,
        buffer: &'a mut Vec<u8>,
    ) -> Result<Box<dyn PayloadScan + 'a>, IngestError>;

    /// Returns the elements of all `ranges`, concatenated, and aligned to their size. The ranges are
    /// in data order and don't overlap. `checksums` are those of a scan of any stored form of
    /// the payload, and the result is what that scan verified, or an error.
    fn read_elements<'a>(
        &self,
        ranges: &[ElementRange<'_>],
        checksums: &[u64],
        buffer: &'a mut AlignedBuffer,
    ) -> io::Result<&'a mut [u8]>;

    /// Passes groups of nearby elements from all parts of `tensor` to `visit`, in order, for a few
    /// percent of the cost of reading it. They only guide a search, so they need no verification.
    fn read_sample(
        &self,
        _tensor: &PayloadTensor,
        _visit: &mut dyn FnMut(&[u8]),
    ) -> io::Result<()> {
        Ok(())
    }

    /// Returns the decoded size of the largest factor that every read of its tensor needs, or 0 if no
    /// tensor is stored as factors.
    fn get_max_factor_size(&self) -> u64 {
        0
    }

    /// Returns the payload that is decoded on the way to this one. If a merge replaces that with
    /// this one, it reads each tile of that right before the same tile of this, on one thread.
    fn get_reference_hash(&self) -> Option<Hash> {
        None
    }

    /// Returns the summary of an earlier scan of this stored form, which makes another unnecessary.
    fn load_summary(&self) -> Option<ScanSummary> {
        None
    }

    /// Offers the summary of a scan for [`Self::load_summary`].
    fn save_summary(&self, _summary: &ScanSummary) {}
}

/// Returns one index from each of about `count` equal parts of `0..length`. Its offset in the part varies,
/// so that a matrix's columns don't alias.
pub fn select_sample_indexes(length: u64, count: u64) -> impl Iterator<Item = u64> {
    let stride = (length / count).max(1);
    (0..length / stride).map(move |number| {
        let fraction = (number * number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        number * stride + (fraction.wrapping_mul(stride) >> 32)
    })
}

/// One pass over a payload, in segments that different threads can scan.
pub trait PayloadScan: Sync {
    /// Returns the header of the canonical form.
    fn get_header(&self) -> &[u8];

    fn get_canonical_size(&self) -> u64;

    /// Returns at least 1.
    fn count_segments(&self) -> usize;

    /// Verifies segment `index`, passes its elements of `tensors` to `visit` in data order, and
    /// appends to `digests`. `tensors` are in data order and not empty.
    fn scan_segment(
        &self,
        index: usize,
        tensors: &[PayloadTensor],
        digests: &mut ScanDigests,
        buffer: &mut Vec<u8>,
        visit: &mut VisitElements<'_>,
    ) -> io::Result<()>;
}

/// Takes an index of the scan's `tensors`, the index of the first element, and the elements.
pub type VisitElements<'a> = dyn FnMut(usize, u64, &[u8]) -> io::Result<()> + 'a;

/// What the scan of consecutive segments leaves for later.
pub struct ScanDigests {
    /// For [`PayloadReader::read_elements`]. Only the reader interprets them.
    pub checksums: Vec<u64>,
    /// The chunk hashes of the canonical form, if the caller needs the payload's hash.
    pub chunk_hashes: Option<Vec<Hash>>,
}

/// Identifies a tensor of one payload.
#[derive(Clone, Debug)]
pub struct PayloadTensor {
    /// Among all tensors of the header, in data order.
    pub index: usize,
    pub element_size: usize,
    pub element_count: u64,
    /// Of the first element in the canonical form.
    pub canonical_offset: u64,
}

impl PayloadTensor {
    /// Returns the groups of a sample, for a reader that can read any element at the same cost.
    pub fn select_sample_groups(&self) -> impl Iterator<Item = Range<u64>> {
        const GROUP_LENGTH: u64 = 32;
        let group_count = (self.element_count / 8192).clamp(128, 4096);
        select_sample_indexes(self.element_count / GROUP_LENGTH, group_count)
            .map(|index| index * GROUP_LENGTH..(index + 1) * GROUP_LENGTH)
    }

    pub fn new(index: usize, tensor: &Tensor) -> Self {
        Self {
            index,
            element_size: tensor.dtype.get_size(),
            element_count: tensor.count_elements(),
            canonical_offset: tensor.range.start,
        }
    }

    pub fn get_size(&self) -> u64 {
        self.element_count * self.element_size as u64
    }
}

#[derive(Clone, Debug)]
pub struct ElementRange<'a> {
    pub tensor: &'a PayloadTensor,
    pub elements: Range<u64>,
}

impl ElementRange<'_> {
    pub fn get_size(&self) -> usize {
        (self.elements.end - self.elements.start) as usize * self.tensor.element_size
    }
}

/// XXH3 runs at the same rate with AVX2 as with AVX-512, whereas CRC-64 falls to a third.
pub(crate) fn compute_checksum(bytes: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(bytes)
}
