//! The resources of an engine. No option affects a model's bytes.

use std::{
    fmt,
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering},
    },
};

use fearless_simd::Level;
use parking_lot::Mutex;

use super::{
    accumulators::{Accumulators, evict_tiles},
    shared::SharedResources,
};

#[derive(Clone, Debug, Default)]
pub struct EngineOptions {
    /// The most threads that one merge uses, or 0 for one per core.
    pub thread_count: usize,
    /// The memory for accumulators. The default has none, which suits a single merge.
    pub memory_budget: Arc<MemoryBudget>,
    /// The snapshot file. Without one, accumulators exist only in memory.
    pub snapshot_path: Option<PathBuf>,
    pub tuning: Tuning,
}

/// Overrides the engine's heuristics, so that tests reach every path with small inputs.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    pub simd_level: Level,
    /// The bytes of the model in one tile, rounded to a power of two from 64 to the chunk size.
    /// By default a tile's sums fit in the L2 cache.
    pub tile_size: Option<usize>,
    /// The count of tiles that read one delta before the next, rounded down to a power of two. By
    /// default it is 1, unless the deltas have large factors.
    pub batch_tile_count: Option<usize>,
    /// A thread is started for each this many bytes of memory traffic.
    pub bytes_per_thread: u64,
    /// A tensor of more bytes is sampled for its trim instead of being buffered.
    pub max_buffered_tensor_size: Option<u64>,
    /// Keeps accumulators and snapshots even where a direct merge is cheaper.
    pub must_accumulate: bool,
    /// A larger snapshot is limited by the disk, so it must replace more deltas.
    pub max_small_snapshot_size: u64,
    /// A build that is spread over several merges makes at least this many bytes of sums in each.
    pub min_build_size: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            simd_level: Level::new(),
            tile_size: None,
            batch_tile_count: None,
            bytes_per_thread: 8 << 20,
            max_buffered_tensor_size: None,
            must_accumulate: false,
            max_small_snapshot_size: 1 << 30,
            min_build_size: 8 << 20,
        }
    }
}

/// Returns every SIMD level that this CPU supports, the widest first.
pub fn list_simd_levels() -> Vec<Level> {
    let best = Level::new();
    #[cfg(target_arch = "x86_64")]
    let levels = [
        best.as_avx512().map(Level::Avx512),
        best.as_avx2().map(Level::Avx2),
        best.as_sse4_2().map(Level::Sse4_2),
        best.as_sse2().map(Level::Sse2),
    ];
    #[cfg(not(target_arch = "x86_64"))]
    let levels = [Some(best)];
    levels.into_iter().flatten().collect()
}

/// Bounds the bytes of accumulators in memory, over all engines that share it. They also share
/// their buffers, and limits on scan results and threads.
#[derive(Default)]
pub struct MemoryBudget {
    limit: AtomicUsize,
    used_size: AtomicUsize,
    pub(super) owners: Mutex<Vec<Weak<Accumulators>>>,
    pub(super) resources: SharedResources,
}

impl fmt::Debug for MemoryBudget {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of {} bytes", self.get_used_size(), self.get_limit())
    }
}

impl MemoryBudget {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit: limit.into(), ..Self::default() })
    }

    pub fn get_used_size(&self) -> usize {
        self.used_size.load(Ordering::Relaxed)
    }

    pub fn get_limit(&self) -> usize {
        self.limit.load(Ordering::Relaxed)
    }

    /// Sums that exceed a lower limit stay until [`Self::evict_excess`].
    pub fn set_limit(&self, limit: usize) {
        self.limit.store(limit, Ordering::Relaxed);
    }

    /// Drops tiles until the limit holds, except those of running merges.
    pub fn evict_excess(&self) {
        let has_room = || self.get_used_size() <= self.get_limit();
        if !has_room() {
            evict_tiles(self, f64::INFINITY, has_room);
        }
    }

    pub(super) fn reserve_memory(self: &Arc<Self>, size: usize) -> Option<Reservation> {
        let mut reservation = Reservation { budget: self.clone(), size: 0 };
        reservation.try_resize(size).then_some(reservation)
    }
}

/// A part of a budget, which is returned when this is dropped.
pub(super) struct Reservation {
    budget: Arc<MemoryBudget>,
    size: usize,
}

impl Reservation {
    /// Returns false, and changes nothing, if the budget does not allow `size`.
    pub fn try_resize(&mut self, size: usize) -> bool {
        let (limit, used_size) = (self.budget.get_limit(), &self.budget.used_size);
        let is_allowed = |total: &usize| size < self.size || *total <= limit;
        let resize = |used: usize| Some(used - self.size + size).filter(is_allowed);
        let is_resized = size == self.size
            || used_size.fetch_update(Ordering::Relaxed, Ordering::Relaxed, resize).is_ok();
        if is_resized {
            self.size = size;
        }
        is_resized
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.try_resize(0);
    }
}
