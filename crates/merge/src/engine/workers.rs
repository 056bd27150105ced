//! The threads of an engine and their buffers.

use std::num::NonZeroUsize;

use bytemuck::{Pod, Zeroable};
use parking_lot::Mutex;

use super::{Tuning, parallel::map_in_parallel};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([u8; 64]);

/// Bytes that start on a cache line, so that vector accesses to them don't straddle two.
#[derive(Default)]
pub(super) struct AlignedBuffer(Vec<CacheLine>);

impl AlignedBuffer {
    /// Returns the first `length` elements, which are zero where the buffer had to grow.
    pub fn grow_to<T: Pod>(&mut self, length: usize) -> &mut [T] {
        let line_count = (length * size_of::<T>()).div_ceil(size_of::<CacheLine>());
        if self.0.len() < line_count {
            self.0.reserve_exact(line_count - self.0.len());
            self.0.resize(line_count, CacheLine::zeroed());
        }
        &mut bytemuck::cast_slice_mut(&mut self.0)[..length]
    }

    pub fn as_slice<T: Pod>(&self) -> &[T] {
        bytemuck::cast_slice(&self.0)
    }
}

/// The buffers of one thread. They outlive a merge, since faulting in new pages for each one
/// costs more than merging a small delta.
#[derive(Default)]
pub(super) struct Scratch {
    pub first_chunk: Vec<u8>,
    pub chunk: Vec<u8>,
    pub input: AlignedBuffer,
    pub output: AlignedBuffer,
    /// For the sums of tiles that do not stay in memory.
    pub spare_sums: Vec<AlignedBuffer>,
    pub batch: BatchScratch,
}

#[derive(Default)]
pub(super) struct BatchScratch {
    pub decoded: Vec<f32>,
    pub rounded: AlignedBuffer,
    pub positions: AlignedBuffer,
}

pub(crate) struct Workers {
    max_thread_count: usize,
    bytes_per_thread: u64,
    idle_scratches: Mutex<Vec<Scratch>>,
}

/// Returns its scratch to the idle ones when dropped.
pub(super) struct ScratchGuard<'a>(pub Scratch, &'a Workers);

impl Drop for ScratchGuard<'_> {
    fn drop(&mut self) {
        self.1.idle_scratches.lock().push(std::mem::take(&mut self.0));
    }
}

impl Workers {
    pub fn new(thread_count: usize, tuning: &Tuning) -> Self {
        let max_thread_count = match thread_count {
            0 => std::thread::available_parallelism().map_or(1, NonZeroUsize::get),
            count => count,
        };
        let bytes_per_thread = tuning.bytes_per_thread.max(1);
        Self { max_thread_count, bytes_per_thread, idle_scratches: Mutex::default() }
    }

    /// Returns the threads that are worth starting for `traffic_size` bytes of memory traffic.
    pub fn count_threads(&self, traffic_size: u64) -> usize {
        (traffic_size / self.bytes_per_thread).clamp(1, self.max_thread_count as u64) as usize
    }

    pub(super) fn take_scratch(&self) -> ScratchGuard<'_> {
        ScratchGuard(self.idle_scratches.lock().pop().unwrap_or_default(), self)
    }

    pub(super) fn map_items<T: Send, E: Send>(
        &self,
        thread_count: usize,
        item_count: usize,
        map_item: impl Fn(&mut Scratch, usize) -> Result<T, E> + Sync,
    ) -> Result<Vec<T>, E> {
        let map_item = |guard: &mut ScratchGuard<'_>, index| map_item(&mut guard.0, index);
        map_in_parallel(thread_count, item_count, || self.take_scratch(), map_item)
    }

    /// Frees the buffers beyond those of the threads that `traffic_size` needs.
    pub(super) fn release_scratches(&self, traffic_size: u64) {
        self.idle_scratches.lock().truncate(self.count_threads(traffic_size));
    }
}
