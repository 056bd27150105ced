//! Divides the largest part of `--memory-limit` between models and sums.
//!
//! Models come first, since a model on the disk is written for every version, and sums are a cache.

use std::sync::Arc;

use mergemesh_merge::MemoryBudget;
use mergemesh_types::{CHUNK_SIZE, count_chunks};
use parking_lot::Mutex;

use super::buffers::BufferPool;

/// What a node needs beside its models, sums and stripes, whatever its size.
const FIXED_SIZE: usize = 256 << 20;
/// A pool claims this fraction of its model's size for the patches of its next version.
const PATCH_DIVISOR: usize = 4;
/// With room for less than this fraction, most versions would need a file anyway.
const MIN_PATCH_DIVISOR: usize = 8;

/// In buffers, over all pools.
#[derive(Default)]
struct Claims {
    model_count: usize,
    patch_count: usize,
}

pub(crate) struct ModelMemory {
    pub(super) buffers: Arc<BufferPool>,
    pub sums: Arc<MemoryBudget>,
    /// The bytes of models and sums together.
    total_size: usize,
    max_sums_size: usize,
    /// The buffers that models may use beyond their claims, for plain copies and earlier versions.
    min_count: usize,
    max_count: usize,
    claims: Mutex<Claims>,
}

impl ModelMemory {
    /// Takes the bytes of `--memory-limit` and `--merge-memory`.
    pub fn new(memory_limit: usize, merge_memory: usize) -> Arc<Self> {
        let safe_size = (memory_limit / 4 * 3).saturating_sub(FIXED_SIZE);
        // A small node exceeds that only for the claims of its models.
        let size = safe_size.max(memory_limit / 12 * 7);
        // Sums that were given more than their default do not yield it.
        let min_sums_size = if merge_memory > memory_limit / 3 { merge_memory } else { 0 };
        let max_count = size.saturating_sub(min_sums_size) / CHUNK_SIZE;
        Arc::new(Self {
            buffers: Arc::default(),
            sums: MemoryBudget::new(merge_memory),
            total_size: size.max(merge_memory),
            max_sums_size: merge_memory,
            min_count: safe_size.saturating_sub(merge_memory).min(memory_limit / 3) / CHUNK_SIZE,
            max_count,
            claims: Mutex::default(),
        })
    }

    fn apply_claims(&self, claims: &Claims) {
        let claimed_count = claims.model_count + claims.patch_count;
        let count = claimed_count.max(self.min_count);
        self.buffers.set_limits(count, claimed_count);
        self.sums.set_limit(self.max_sums_size.min(self.total_size - count * CHUNK_SIZE));
    }

    /// Returns `None` if a model of `model_size` bytes and its patches do not fit beside the others.
    pub fn claim_memory(self: &Arc<Self>, model_size: u64) -> Option<MemoryClaim> {
        let (model_count, mut claims) = (count_chunks(model_size) as usize, self.claims.lock());
        let free_count = self.max_count - claims.model_count - claims.patch_count;
        let patch_count =
            free_count.checked_sub(model_count)?.min(model_count.div_ceil(PATCH_DIVISOR));
        if patch_count < model_count.div_ceil(MIN_PATCH_DIVISOR) {
            return None;
        }
        claims.model_count += model_count;
        claims.patch_count += patch_count;
        self.apply_claims(&claims);
        let expansion_lock = Mutex::default();
        Some(MemoryClaim { memory: self.clone(), model_count, patch_count, expansion_lock })
    }

    pub(super) fn get_patch_count(&self) -> usize {
        self.claims.lock().patch_count
    }

    /// Returns whether earlier versions have taken most of the room for patches.
    pub fn lacks_room_for_patches(&self) -> bool {
        2 * self.buffers.get_free_count() < self.get_patch_count()
    }

    /// Returns the bytes of all blocks.
    pub fn get_used_size(&self) -> usize {
        self.buffers.get_used_count() * CHUNK_SIZE
    }
}

/// Entitles one pool to keep its models in memory.
pub(crate) struct MemoryClaim {
    pub(super) memory: Arc<ModelMemory>,
    model_count: usize,
    patch_count: usize,
    /// Held while the served model is expanded. That frees its patches, so the next one waits for it.
    pub expansion_lock: Mutex<()>,
}

impl Drop for MemoryClaim {
    fn drop(&mut self) {
        let mut claims = self.memory.claims.lock();
        claims.model_count -= self.model_count;
        claims.patch_count -= self.patch_count;
        self.memory.apply_claims(&claims);
    }
}
