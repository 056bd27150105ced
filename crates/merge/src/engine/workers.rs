//! The threads of an engine and their buffers.

use std::{num::NonZeroUsize, sync::Arc};

use super::{
    EngineOptions, MemoryBudget,
    finalize::FinalizerScratch,
    parallel::map_in_parallel,
    quads::QuadList,
    sums::{Shape, SumBuffers, TileSums},
};
use crate::AlignedBuffer;

/// A tile needs at most its accumulators and the sums of redrawn masks at once.
const MAX_SPARE_SUMS_COUNT: usize = 2;

/// The buffers of one thread. They outlive a merge, since faulting in new pages for each one
/// costs more than merging a small delta.
#[derive(Default)]
pub(super) struct Scratch {
    /// What a scan keeps from its start.
    pub scan_start: Vec<u8>,
    pub segment: Vec<u8>,
    /// A replacement reads two deltas at once.
    pub inputs: [AlignedBuffer; 2],
    pub output: AlignedBuffer,
    /// For the sums of tiles that do not stay in memory.
    spare_sums: Vec<SumBuffers>,
    pub batch: BatchScratch,
}

impl Scratch {
    /// Returns zero sums that the memory budget does not count, for the duration of one tile.
    pub fn take_sums(&mut self, shape: Shape) -> TileSums {
        TileSums::new(shape, self.spare_sums.pop().unwrap_or_default())
    }

    /// Keeps the memory of `sums` for [`Self::take_sums`], or frees it.
    pub fn release_sums(&mut self, sums: TileSums) {
        if self.spare_sums.len() < MAX_SPARE_SUMS_COUNT {
            self.spare_sums.push(sums.into_buffers());
        }
    }
}

#[derive(Default)]
pub(super) struct BatchScratch {
    pub decoded: Vec<f32>,
    pub second_decoded: Vec<f32>,
    pub quads: Box<QuadList>,
    pub positions: AlignedBuffer,
    pub finalizer: FinalizerScratch,
}

pub(crate) struct Workers {
    max_thread_count: usize,
    bytes_per_thread: u64,
    budget: Arc<MemoryBudget>,
}

/// Returns its scratch to the idle ones when dropped.
pub(super) struct ScratchGuard<'a>(pub Scratch, &'a Workers);

impl Drop for ScratchGuard<'_> {
    fn drop(&mut self) {
        self.1.budget.resources.idle_scratches.lock().push(std::mem::take(&mut self.0));
    }
}

impl Workers {
    pub fn new(options: &EngineOptions) -> Self {
        let max_thread_count = match options.thread_count {
            0 => std::thread::available_parallelism().map_or(1, NonZeroUsize::get),
            count => count,
        };
        let bytes_per_thread = options.tuning.bytes_per_thread.max(1);
        Self { max_thread_count, bytes_per_thread, budget: options.memory_budget.clone() }
    }

    /// Returns the threads that are worth starting for `traffic_size` bytes of memory traffic.
    pub fn count_threads(&self, traffic_size: u64) -> usize {
        (traffic_size / self.bytes_per_thread).clamp(1, self.max_thread_count as u64) as usize
    }

    pub(super) fn take_scratch(&self) -> ScratchGuard<'_> {
        ScratchGuard(self.budget.resources.idle_scratches.lock().pop().unwrap_or_default(), self)
    }

    pub(super) fn map_items<T: Send, E: Send>(
        &self,
        thread_count: usize,
        item_count: usize,
        map_item: impl Fn(&mut Scratch, usize) -> Result<T, E> + Sync,
    ) -> Result<Vec<T>, E> {
        let map_item = |guard: &mut ScratchGuard<'_>, index| map_item(&mut guard.0, index);
        self.map_with_state(thread_count, item_count, || self.take_scratch(), map_item)
    }

    /// Calls [`map_in_parallel`] with as many of `thread_count` threads as other merges leave.
    pub fn map_with_state<S, T: Send, E: Send>(
        &self,
        thread_count: usize,
        item_count: usize,
        create_state: impl Fn() -> S + Sync,
        map_item: impl Fn(&mut S, usize) -> Result<T, E> + Sync,
    ) -> Result<Vec<T>, E> {
        let helper_count = thread_count.min(item_count).saturating_sub(1);
        let helpers =
            self.budget.resources.acquire_helpers(helper_count, self.max_thread_count - 1);
        map_in_parallel(1 + helpers.count, item_count, create_state, map_item)
    }
}
