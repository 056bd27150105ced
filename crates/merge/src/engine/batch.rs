//! How many consecutive tiles read one delta before the next delta is read.
//!
//! Every read of an adapter needs a whole right factor, and the readers cache only a bounded size of
//! those. If a pass exceeds that size, each tile would decode each factor again. A batch of tiles
//! decodes it once, with memory that does not depend on the count of deltas.

use std::ops::Range;

use mergemesh_types::{CHUNK_SIZE, MemoryShare};

use super::Engine;

/// A pass without batches gets this fraction of the readers' cache, which concurrent merges share.
const FACTOR_CACHE_DIVISOR: usize = 3;
/// Bounds a batch's part of the model, and how long it keeps its tiles locked.
const MAX_BATCH_SIZE: u64 = 2 << 20;
/// Bounds the sums of one batch that the memory budget does not count.
const MAX_BATCH_SUMS_SIZE: u64 = 32 << 20;
/// The size of the smallest float dtype.
const MIN_ELEMENT_SIZE: u64 = 2;

/// The count of tiles in a batch, which is a power of two.
#[derive(Clone, Copy)]
pub(super) struct BatchLength {
    pub tile_count: usize,
    /// The count of chunks that one thread writes at once. They consist of whole batches.
    chunk_count: usize,
}

impl BatchLength {
    /// `factor_sizes` has [`crate::PayloadReader::get_max_factor_size`] of each delta. `has_all_groups`
    /// is whether the sums outside the memory budget are accumulators, and not those of a direct merge.
    pub fn new(
        engine: &Engine,
        factor_sizes: impl Iterator<Item = u64> + Clone,
        has_all_groups: bool,
    ) -> Self {
        let tile_count = engine.indexer.tuning.batch_tile_count.unwrap_or_else(|| {
            let max_cached_size = MemoryShare::RIGHT_FACTORS.get_size() / FACTOR_CACHE_DIVISOR;
            if factor_sizes.clone().sum::<u64>() <= max_cached_size as u64 {
                return 1;
            }
            let plane_count =
                if has_all_groups { engine.count_planes() } else { engine.planes.count_planes() };
            let total_size =
                MemoryShare::BATCH_SUMS.get_size().max(engine.memory_budget.get_limit() / 4) as u64;
            let thread_count = engine.indexer.workers.count_threads(u64::MAX).max(1) as u64;
            let sums_size = MAX_BATCH_SUMS_SIZE.min(total_size / thread_count);
            // With as many elements as the factor, decoding it costs as much as a dense delta.
            let element_count = (factor_sizes.max().unwrap_or(0) / size_of::<f32>() as u64)
                .min(sums_size / (plane_count * size_of::<i64>()) as u64);
            ((element_count * MIN_ELEMENT_SIZE).min(MAX_BATCH_SIZE) / engine.tile_size) as usize
        });
        let tile_count = 1 << tile_count.max(1).ilog2();
        let chunk_count = usize::div_ceil(tile_count * engine.tile_size as usize, CHUNK_SIZE);
        Self { tile_count, chunk_count }
    }

    /// Divides `chunks` into the ranges that one thread writes at once.
    pub fn split_chunks(self, chunks: Range<usize>) -> Vec<Range<usize>> {
        let create_range = |start| start..chunks.end.min(start + self.chunk_count);
        chunks.clone().step_by(self.chunk_count).map(create_range).collect()
    }
}
