//! Frees disk space when a write lacks it. `mergemesh_store::Reserve` decides who gets it.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use mergemesh_protocol::{Event, NotReady};
use mergemesh_store::is_disk_full;
use tokio_util::task::TaskTracker;

use crate::{
    driver::{Driver, State, run_and_wait},
    merger::ReplacedModels,
};

const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// Deleting a file of a few GB takes about a second.
const DELETION_TIMEOUT: Duration = Duration::from_secs(3);
const REFILL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Space {
    deletions: TaskTracker,
    pub replaced_models: ReplacedModels,
}

pub(crate) fn lacks_space<T>(result: &io::Result<T>) -> bool {
    result.as_ref().is_err_and(is_disk_full)
}

/// Takes back what the reserve has lent, before another process can use that space.
pub(crate) async fn maintain_reserve(driver: Arc<Driver>) {
    loop {
        let readiness = {
            let state = driver.lock_state();
            driver.update_reserve_target(&state);
            state.core.check_readiness()
        };
        if !driver.disk.reserve.is_whole() {
            let driver = driver.clone();
            let refill = move || {
                if let Err(reason @ NotReady::NoSpaceForRecords { .. }) = readiness {
                    tracing::warn!("{reason}");
                    driver.delete_snapshots();
                }
                driver.refill_reserve();
            };
            run_and_wait(refill).await;
        }
        tokio::time::sleep(REFILL_INTERVAL).await;
    }
}

impl Driver {
    /// A pool counts once its base is held, so one that is too large for this disk blocks no other.
    pub fn update_reserve_target(&self, state: &State) {
        let pools = state.core.get_pools().iter_existing();
        self.disk.reserve.set_models(pools.filter_map(|(pool_id, definition, _)| {
            let has_file = state.pools.get(pool_id).is_some_and(|pool| {
                pool.latest.is_some()
                    || pool.merger.as_ref().is_some_and(|pool| pool.has_model_file())
            });
            let is_counted = has_file || state.core.get_file(&definition.base.hash).is_some();
            is_counted.then_some((definition.base.size, has_file))
        }));
    }

    /// Runs `delete` on a thread that may block. Writes that lack space wait for it.
    pub fn run_deletion(self: &Arc<Self>, delete: impl FnOnce(&Arc<Self>) + Send + 'static) {
        let token = self.space.deletions.token();
        self.run_blocking(move |driver| {
            delete(driver);
            drop(token);
        });
    }

    /// It blocks.
    pub fn refill_reserve(self: &Arc<Self>) {
        if self.disk.reserve.refill().is_ok() && !self.disk.reserve.is_whole() {
            self.evict_caches(0);
            let _ = self.disk.reserve.refill();
        }
    }

    /// Deletes cached and spare models. If a payload of `size` bytes still does not fit beside the
    /// reserve, it starts the eviction of retained payloads. It blocks.
    pub fn evict_caches(self: &Arc<Self>, size: u64) {
        self.update_reserve_target(&self.lock_state());
        self.archive.cache.retain_entries(|_| false);
        self.delete_spare_models();
        let mut shortfall = self.disk.reserve.read_shortfall(size);
        if size == 0 {
            // The reserve can use any part of what it lacks.
            shortfall = shortfall.min(self.lock_state().core.get_retained_size());
        }
        if shortfall > 0 {
            self.handle_event(Event::SpaceNeeded { size: shortfall });
        }
    }

    /// Repeats `allocate` on a full disk while files are being deleted, and at least for `min_wait`.
    pub fn retry_during_deletions<T>(
        &self,
        min_wait: Duration,
        mut allocate: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let start = Instant::now();
        loop {
            let timeout = if self.space.deletions.is_empty() { min_wait } else { DELETION_TIMEOUT };
            let result = allocate();
            if !lacks_space(&result) || start.elapsed() >= timeout {
                return result;
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }

    /// Runs `allocate`, which needs `size` bytes. On a full disk it evicts caches and retries.
    pub fn allocate_with_eviction<T>(
        self: &Arc<Self>,
        size: u64,
        min_wait: Duration,
        mut allocate: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let result = allocate();
        if !lacks_space(&result) {
            return result;
        }
        self.evict_caches(size);
        self.retry_during_deletions(min_wait, allocate)
    }
}
