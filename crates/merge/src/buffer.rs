//! The memory of sums and of the threads' buffers.

use bytemuck::{Pod, Zeroable};
use memmap2::MmapMut;

/// A buffer of this size is a mapping of its own, which loses at most 6% to a partial page. Freed
/// heap memory stays in the arena of the thread that allocated it, where other threads cannot reuse it.
const MIN_MAPPED_SIZE: usize = 64 << 10;
const MIN_PAGE_SIZE: usize = 4096;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([u8; 64]);

enum Allocation {
    Heap(Vec<CacheLine>),
    Mapping(MmapMut),
}

/// Bytes that start on a cache line, so that vector accesses to them don't straddle two.
pub struct AlignedBuffer(Allocation);

impl Default for AlignedBuffer {
    fn default() -> Self {
        Self(Allocation::Heap(Vec::new()))
    }
}

impl AlignedBuffer {
    /// Returns the first `length` elements, which are zero where the buffer had to grow.
    #[inline]
    pub fn ensure_length<T: Pod>(&mut self, length: usize) -> &mut [T] {
        let size = length * size_of::<T>();
        if self.as_slice::<u8>().len() < size {
            self.reallocate_bytes(size);
        }
        let bytes = match &mut self.0 {
            Allocation::Heap(lines) => bytemuck::cast_slice_mut(lines),
            Allocation::Mapping(bytes) => &mut bytes[..],
        };
        bytemuck::cast_slice_mut(&mut bytes[..size])
    }

    /// Makes the first `length` elements zero.
    pub(crate) fn fill_zeros<T: Pod>(&mut self, length: usize) {
        let size = length * size_of::<T>();
        let used_size = self.as_slice::<u8>().len().min(size);
        self.ensure_length::<u8>(size)[..used_size].fill(0);
    }

    /// Keeps the first `size` bytes, and frees the memory after them.
    pub(crate) fn truncate_bytes(&mut self, size: usize) {
        if self.as_slice::<u8>().len() > size.next_multiple_of(size_of::<CacheLine>()) {
            self.reallocate_bytes(size);
        }
    }

    #[inline]
    pub(crate) fn as_slice<T: Pod>(&self) -> &[T] {
        match &self.0 {
            Allocation::Heap(lines) => bytemuck::cast_slice(lines),
            Allocation::Mapping(bytes) => bytemuck::cast_slice(bytes),
        }
    }

    #[cold]
    fn reallocate_bytes(&mut self, size: usize) {
        let line_count = size.div_ceil(size_of::<CacheLine>());
        // A mapping fails at the process's limit on their count, which the heap does not reach.
        let mapping = (size >= MIN_MAPPED_SIZE)
            .then(|| MmapMut::map_anon(line_count * size_of::<CacheLine>()));
        let allocation = match mapping {
            Some(Ok(mut bytes)) => {
                // `MAP_POPULATE` would hold the lock of the address space, so that threads map their
                // buffers one at a time. A page that is read before it is written would fault twice.
                bytes.iter_mut().step_by(MIN_PAGE_SIZE).for_each(|byte| *byte = 0);
                Allocation::Mapping(bytes)
            }
            _ => Allocation::Heap(vec![CacheLine::zeroed(); line_count]),
        };
        let previous = std::mem::replace(self, Self(allocation));
        let bytes = previous.as_slice::<u8>();
        let kept_size = bytes.len().min(size);
        self.ensure_length(kept_size).copy_from_slice(&bytes[..kept_size]);
    }
}
