//! What all engines of a process share, so that their memory and threads don't grow with their count.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicUsize, Ordering},
};

use mergemesh_types::MemoryShare;
use parking_lot::Mutex;

use super::{cache::IndexCache, workers::Scratch};

/// Beyond those of the largest merge, for small merges that run beside it.
const EXTRA_IDLE_SCRATCH_COUNT: usize = 3;

/// What one engine keeps for its next merge.
#[derive(Default)]
pub(super) struct EngineCache {
    pub indexes: Mutex<IndexCache>,
    /// The threads of that merge.
    pub scratch_count: AtomicUsize,
}

#[derive(Default)]
pub(super) struct SharedResources {
    pub idle_scratches: Mutex<Vec<Scratch>>,
    /// The threads that running merges have started.
    helper_count: AtomicUsize,
    /// The least recently used first.
    caches: Mutex<Vec<Weak<EngineCache>>>,
}

/// The right to start `count` threads, which ends when this is dropped.
pub(super) struct HelperPermit<'a> {
    pub count: usize,
    resources: &'a SharedResources,
}

impl Drop for HelperPermit<'_> {
    fn drop(&mut self) {
        self.resources.helper_count.fetch_sub(self.count, Ordering::Relaxed);
    }
}

impl SharedResources {
    /// Grants at most half of what remains of `2 * limit` threads. So a merge alone gets `limit`,
    /// and one that starts beside a long merge neither waits nor runs on a single thread.
    pub fn acquire_helpers(&self, requested_count: usize, limit: usize) -> HelperPermit<'_> {
        let mut count = 0;
        self.helper_count.update(Ordering::Relaxed, Ordering::Relaxed, |used_count| {
            count = requested_count.min(limit.saturating_sub(used_count / 2));
            used_count + count
        });
        HelperPermit { count, resources: self }
    }

    /// Frees the buffers that no engine's next merge needs, and scan results of engines other than
    /// the one with `used_cache`.
    pub fn trim_caches(&self, used_cache: &Arc<EngineCache>) {
        let other_caches: Vec<Arc<EngineCache>> = {
            let mut caches = self.caches.lock();
            caches.retain(|cache| {
                cache.strong_count() > 0 && cache.as_ptr() != Arc::as_ptr(used_cache)
            });
            let other_caches = caches.iter().filter_map(Weak::upgrade).collect();
            caches.push(Arc::downgrade(used_cache));
            other_caches
        };
        let mut total_size = used_cache.indexes.lock().get_size();
        for cache in other_caches.iter().rev() {
            let mut indexes = cache.indexes.lock();
            indexes.evict_unused(MemoryShare::SCAN_RESULTS.get_size().saturating_sub(total_size));
            total_size += indexes.get_size();
        }
        let counts = (other_caches.iter().chain([used_cache]))
            .map(|cache| cache.scratch_count.load(Ordering::Relaxed));
        let max_count = counts.clone().max().unwrap_or(0) + EXTRA_IDLE_SCRATCH_COUNT;
        self.idle_scratches.lock().truncate(max_count.min(counts.sum()));
    }
}

#[cfg(test)]
mod tests {
    use super::{super::PayloadIndex, *};

    #[test]
    fn concurrent_merges_share_twice_the_thread_limit() {
        let resources = SharedResources::default();
        let permits: Vec<_> = (0..7).map(|_| resources.acquire_helpers(99, 16)).collect();
        assert!(permits.iter().map(|permit| permit.count).eq([16, 8, 4, 2, 1, 1, 0]));
        drop(permits);
        assert_eq!(resources.acquire_helpers(99, 16).count, 16);
    }

    #[test]
    fn evicts_the_scan_results_of_the_least_recently_used_engines() {
        let resources = SharedResources::default();
        let caches: Vec<Arc<EngineCache>> = (0..10).map(|_| Arc::default()).collect();
        for cache in &caches {
            let checksums =
                vec![0; MemoryShare::SCAN_RESULTS.get_size() / size_of::<u64>() * 3 / 10];
            let index = PayloadIndex { checksums, ..PayloadIndex::default() };
            cache.indexes.lock().insert_index(Default::default(), Arc::new(index));
            resources.trim_caches(cache);
        }
        let cached_indexes = (0..10).filter(|&index| caches[index].indexes.lock().get_size() > 0);
        assert!(cached_indexes.eq([7, 8, 9]));
    }
}
