//! Frees disk space when a write lacks it. `mergemesh_store::Reserve` decides who gets it.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use mergemesh_protocol::{Event, NotReady};
use mergemesh_store::{Reserve, is_disk_full};
use tokio_util::task::TaskTracker;

use crate::{
    events::EventSink,
    threads::{Tasks, run_and_wait},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// Deleting a file of a few GB takes about a second.
const DELETION_TIMEOUT: Duration = Duration::from_secs(3);
/// A retained payload becomes evictable with a publication or a snapshot, which no request awaits.
const EVICTION_INTERVAL: Duration = Duration::from_millis(200);
const REFILL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) trait SpaceHost: EventSink {
    fn update_reserve_target(&self);
    fn get_unready_reason(&self) -> Option<NotReady>;
    /// Returns the bytes of payloads that `Event::SpaceNeeded` can evict.
    fn get_retained_size(&self) -> u64;
    /// Deletes cached and spare models. It blocks.
    fn delete_unused_models(&self);
    /// It blocks.
    fn delete_snapshots(&self);
    /// Starts the snapshots after which no replaced payload is needed.
    fn request_snapshots(&self);
}

pub(crate) struct Space {
    reserve: Arc<Reserve>,
    tasks: Tasks,
    host: Box<dyn SpaceHost>,
    deletions: TaskTracker,
}

pub(crate) fn lacks_space<T>(result: &io::Result<T>) -> bool {
    result.as_ref().is_err_and(is_disk_full)
}

impl Space {
    pub fn new(reserve: Arc<Reserve>, tasks: Tasks, host: Box<dyn SpaceHost>) -> Arc<Self> {
        Arc::new(Self { reserve, tasks, host, deletions: TaskTracker::new() })
    }

    /// Takes back what the reserve has lent, before another process can use that space.
    pub async fn maintain_reserve(self: Arc<Self>) {
        loop {
            self.update_reserve_target();
            if !self.reserve.is_whole() {
                let (space, reason) = (self.clone(), self.host.get_unready_reason());
                let refill = move || {
                    if let Some(reason @ NotReady::NoSpaceForRecords { .. }) = reason {
                        tracing::warn!("{reason}");
                        space.host.delete_snapshots();
                    }
                    space.refill_reserve();
                };
                run_and_wait(refill).await;
            }
            tokio::time::sleep(REFILL_INTERVAL).await;
        }
    }

    pub fn update_reserve_target(&self) {
        self.host.update_reserve_target();
    }

    /// Calls `delete` with `owner` on a thread that may block. Writes that lack space wait for it.
    pub fn run_deletion<T: Send + Sync + 'static>(
        &self,
        owner: &Arc<T>,
        delete: impl FnOnce(&Arc<T>) + Send + 'static,
    ) {
        let token = self.deletions.token();
        self.tasks.run_blocking(owner, move |owner| {
            delete(owner);
            drop(token);
        });
    }

    /// It blocks.
    pub fn refill_reserve(&self) {
        if self.reserve.refill().is_ok() && !self.reserve.is_whole() {
            self.evict_caches(0);
            let _ = self.reserve.refill();
        }
    }

    /// Deletes cached and spare models. If a payload of `size` bytes still does not fit beside the
    /// reserve, it starts the eviction of retained payloads. It blocks.
    fn evict_caches(&self, size: u64) {
        self.update_reserve_target();
        self.host.delete_unused_models();
        self.evict_payloads(size);
    }

    fn evict_payloads(&self, size: u64) {
        let (mut shortfall, retained_size) =
            (self.reserve.read_shortfall(size), self.host.get_retained_size());
        if size == 0 {
            // The reserve can use any part of what it lacks.
            shortfall = shortfall.min(retained_size);
        }
        if shortfall > 0 {
            self.host.send_event(Event::SpaceNeeded { size: shortfall });
            if shortfall <= retained_size && self.host.get_retained_size() >= retained_size {
                self.host.request_snapshots();
            }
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
            let timeout = if self.deletions.is_empty() { min_wait } else { DELETION_TIMEOUT };
            let result = allocate();
            if !lacks_space(&result) || start.elapsed() >= timeout {
                return result;
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }

    /// Runs `allocate`, which needs `size` bytes. On a full disk it evicts caches and retries.
    pub fn allocate_with_eviction<T>(
        &self,
        size: u64,
        min_wait: Duration,
        mut allocate: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let result = allocate();
        if !lacks_space(&result) {
            return result;
        }
        self.evict_caches(size);
        let mut last_eviction = Instant::now();
        self.retry_during_deletions(min_wait, || {
            if self.deletions.is_empty() && last_eviction.elapsed() >= EVICTION_INTERVAL {
                last_eviction = Instant::now();
                self.evict_payloads(size);
            }
            allocate()
        })
    }
}
