//! Keeps the headroom free, and frees disk space when a write lacks it. `mergemesh_store::Reserve` decides who gets it.
//!
//! What can be computed again goes first: unused models, then models under a download, then
//! snapshots. Retained payloads go last, and only for a write that is planned or saved.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use mergemesh_protocol::{DiskUsage, Event, EvictionScope, NotReady};
use mergemesh_store::{Reserve, is_disk_full};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::task::TaskTracker;

use crate::{
    events::EventSink,
    threads::{Tasks, run_and_wait},
    work_queue::WorkQueue,
};

const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// Deleting a file of a few GB takes about a second.
const DELETION_TIMEOUT: Duration = Duration::from_secs(3);
/// Deletions in one directory contend for its lock, so more threads gain nothing.
const MAX_DELETION_THREADS: usize = 8;
/// Some file systems free the blocks of a deleted file in the background.
const FREEING_TIMEOUT: Duration = Duration::from_millis(100);
/// A retained payload becomes evictable with a publication or a merge, which no request awaits.
const EVICTION_INTERVAL: Duration = Duration::from_millis(200);
const REFILL_INTERVAL: Duration = Duration::from_secs(1);
/// Limits the measurements of the disk during a stream of small writes.
const MIN_MEASUREMENT_INTERVAL: Duration = Duration::from_millis(100);
/// Room for a few thousand records.
const RECORD_DEMAND: Demand = Demand::Essential(2 << 20);

/// Covers the blocks that a file system rounds off when the reserve shrinks.
const LOAN_ROUNDING: u64 = 8192;

/// What needs space, and how many bytes.
#[derive(Clone, Copy)]
pub(crate) enum Demand<'a> {
    /// A payload of a planned or saved write. It evicts only if it then fits beside the reserve.
    Write(u64),
    /// The same, for [`EvictionScope::Unclassified`].
    Manifest(u64),
    /// A file of a read or of an offer. It evicts only what can be computed again.
    Read(u64),
    /// A file of a write that may still be refused. It borrows the space that a write would evict for.
    Upload(u64, &'a SpaceLoan),
    /// A pool's next model, or records. The reserve has a part of their space, so any part of the
    /// rest may be enough.
    Essential(u64),
    /// All that the reserve lacks, or any part of it.
    Reserve,
}

impl Demand<'_> {
    /// Returns `None` for a file that takes only free space.
    pub fn for_scope(scope: EvictionScope, size: u64) -> Option<Self> {
        match scope {
            EvictionScope::Nothing => None,
            EvictionScope::Recomputable => Some(Self::Read(size)),
            EvictionScope::Retained => Some(Self::Write(size)),
            EvictionScope::Unclassified => Some(Self::Manifest(size)),
        }
    }

    fn is_for_manifest(self) -> bool {
        matches!(self, Self::Manifest(_))
    }

    fn accepts_partial_space(self) -> bool {
        matches!(self, Self::Essential(_) | Self::Reserve)
    }
}

/// The part of the reserve that one write's uploads occupy. Retained payloads of the same size cover
/// it, and are evicted only for a merge or once the write is saved. Dropping it evicts nothing.
pub(crate) struct SpaceLoan {
    space: Arc<Space>,
    size: AtomicU64,
}

impl SpaceLoan {
    pub fn new(space: &Arc<Space>) -> Self {
        Self { space: space.clone(), size: AtomicU64::new(0) }
    }

    pub fn is_empty(&self) -> bool {
        self.size.load(Relaxed) == 0
    }

    /// Lets the next allocation of `size` bytes succeed, and returns whether the reserve has as much.
    /// The caller must free that space soon.
    pub fn borrow_space(&self, size: u64) -> bool {
        self.add_size(self.space.reserve.read_shortfall(size))
    }

    fn add_size(&self, size: u64) -> bool {
        let is_lent = self.space.reserve.lend_space(size + LOAN_ROUNDING);
        self.size.fetch_add(u64::from(is_lent) * (size + LOAN_ROUNDING), Relaxed);
        is_lent
    }

    /// Refills the reserve by an eviction. It blocks.
    pub fn repay_by_eviction(self) {
        let space = &self.space;
        space.reserve.end_loan(self.size.swap(0, Relaxed));
        let _ = space.evict_in_order(Demand::Reserve, &mut || space.reserve.admit_payload(0));
    }
}

impl Drop for SpaceLoan {
    fn drop(&mut self) {
        if !self.is_empty() {
            *self.space.repayment_deadline.lock() = Instant::now() + DELETION_TIMEOUT;
            self.space.reserve.end_loan(self.size.load(Relaxed));
        }
    }
}

/// The methods that read or delete files block.
pub(crate) trait SpaceHost: EventSink {
    fn update_reserve_target(&self);
    fn update_retention_limit(&self);
    fn read_disk_usage(&self) -> Option<DiskUsage>;
    fn compute_headroom(&self) -> u64;
    fn lacks_headroom(&self, usage: DiskUsage) -> bool;
    fn get_unready_reason(&self) -> Option<NotReady>;
    /// Returns how many of `size` bytes `Event::SpaceNeeded` could free, now or once the snapshots
    /// are deleted.
    fn compute_evictable_size(
        &self,
        size: u64,
        is_for_manifest: bool,
        is_after_snapshots: bool,
    ) -> u64;
    /// Returns the bytes of all model files but the served ones.
    fn read_unserved_model_size(&self) -> u64;
    fn read_snapshot_size(&self) -> u64;
    /// Deletes the cached models of earlier versions.
    fn delete_cached_models(&self);
    /// Deletes the cached and spare models that nothing reads.
    fn delete_unused_models(&self);
    /// Deletes the oldest models that only downloads use, until they make up `size` bytes.
    fn delete_downloaded_models(&self, size: u64);
    fn delete_snapshots(&self);
}

pub(crate) struct Space {
    reserve: Arc<Reserve>,
    host: Box<dyn SpaceHost>,
    deletions: TaskTracker,
    deletion_queue: WorkQueue,
    maintenance_request: Notify,
    /// Until then, the file of a refused write may still occupy the reserve's space.
    repayment_deadline: Mutex<Instant>,
}

pub(crate) fn lacks_space<T>(result: &io::Result<T>) -> bool {
    result.as_ref().is_err_and(is_disk_full)
}

impl Space {
    pub fn new(reserve: Arc<Reserve>, tasks: Tasks, host: Box<dyn SpaceHost>) -> Arc<Self> {
        let (deletions, repayment_deadline) = (TaskTracker::new(), Mutex::new(Instant::now()));
        let maintenance_request = Notify::new();
        let deletion_queue = WorkQueue::new(tasks, MAX_DELETION_THREADS);
        Arc::new(Self {
            reserve,
            host,
            deletions,
            deletion_queue,
            maintenance_request,
            repayment_deadline,
        })
    }

    /// Takes back what the reserve has lent, before another process can use that space, and restores
    /// the headroom.
    pub async fn maintain_reserve(self: Arc<Self>) {
        loop {
            let space = self.clone();
            let maintain_space = move || {
                space.update_retention_limit();
                space.update_reserve_target();
                if space.reserve.has_target_size() {
                    // It returns what the reserve has beyond its target.
                    let _ = space.reserve.refill();
                } else {
                    space.evict_for_reserve();
                }
                space.restore_headroom();
            };
            run_and_wait(maintain_space).await;
            tokio::time::sleep(MIN_MEASUREMENT_INTERVAL).await;
            let request = self.maintenance_request.notified();
            let _ = tokio::time::timeout(REFILL_INTERVAL - MIN_MEASUREMENT_INTERVAL, request).await;
        }
    }

    /// Makes [`Self::maintain_reserve`] run soon, because a write has taken space.
    pub fn request_maintenance(&self) {
        self.maintenance_request.notify_one();
    }

    /// Waits for the running deletions, so that no eviction frees their space a second time.
    fn measure_disk(&self) -> Option<DiskUsage> {
        let deadline = Instant::now() + DELETION_TIMEOUT;
        while !self.deletions.is_empty() && Instant::now() < deadline {
            std::thread::sleep(RETRY_INTERVAL);
        }
        self.host.read_disk_usage()
    }

    /// Evicts in the order of [`Self::evict_in_order`], but ends no download. The patches and the
    /// spare model stay, since the next version would write them again. It blocks.
    pub fn restore_headroom(&self) {
        let Some(mut usage) = self.measure_disk() else { return };
        for delete in [SpaceHost::delete_cached_models, SpaceHost::delete_snapshots] {
            if self.host.lacks_headroom(usage) {
                delete(&*self.host);
                std::thread::sleep(FREEING_TIMEOUT);
                usage = self.measure_disk().unwrap_or(usage);
            }
        }
        self.host.send_event(Event::DiskMeasured(usage));
    }

    /// Fails unless a snapshot of `size` bytes leaves the headroom free, and at least its own size.
    pub fn admit_snapshot(&self, size: u64) -> io::Result<()> {
        let free_size = self.host.compute_headroom().max(size);
        self.reserve.admit_payload(size.saturating_add(free_size)).map_err(|error| {
            let message = format!("its {size} bytes would leave less than {free_size} bytes free");
            if is_disk_full(&error) { io::Error::new(error.kind(), message) } else { error }
        })
    }

    /// Follows the size of the file system, which an operator may change at any time. It blocks.
    pub fn update_retention_limit(&self) {
        self.host.update_retention_limit();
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
        self.deletion_queue.run_blocking(owner, move |owner| {
            delete(owner);
            drop(token);
        });
    }

    /// Gives the reserve the free space that it lacks, and that of unused models. It blocks.
    pub fn refill_reserve(&self) {
        if self.reserve.refill().is_ok() && !self.reserve.has_target_size() {
            self.update_reserve_target();
            self.host.delete_unused_models();
            let _ = self.reserve.refill();
        }
    }

    /// The reserve evicts nothing while a merge or a download has a model file. That space returns
    /// when they end, or as soon as a write, a merge or a record needs it. It blocks.
    fn evict_for_reserve(&self) {
        self.refill_reserve();
        let demand = match self.host.get_unready_reason() {
            Some(reason @ NotReady::NoSpaceForRecords { .. }) => {
                tracing::warn!("{reason}");
                RECORD_DEMAND
            }
            _ if Instant::now() < *self.repayment_deadline.lock() => return,
            _ if !self.reserve.has_target_size() && self.host.read_unserved_model_size() == 0 => {
                Demand::Reserve
            }
            _ => return,
        };
        let _ = self.evict_in_order(demand, &mut || self.reserve.admit_payload(0));
    }

    fn read_shortfall(&self, demand: Demand) -> u64 {
        match demand {
            Demand::Write(size)
            | Demand::Manifest(size)
            | Demand::Read(size)
            | Demand::Upload(size, _) => self.reserve.read_shortfall(size),
            Demand::Essential(size) => {
                self.reserve.read_shortfall(self.reserve.get_lent_size()).min(size)
            }
            Demand::Reserve => self.reserve.read_shortfall(0),
        }
    }

    /// Returns whether `size` bytes of payloads are evictable, beside those that cover the loans.
    fn can_evict(&self, demand: Demand, size: u64, is_after_snapshots: bool) -> bool {
        let size = size.saturating_add(self.reserve.get_lent_size());
        self.host.compute_evictable_size(size, demand.is_for_manifest(), is_after_snapshots) == size
    }

    /// Returns whether `demand` would fit after every eviction that it is allowed. It blocks.
    pub fn can_fit(&self, demand: Demand) -> bool {
        let recomputable_size =
            self.host.read_unserved_model_size() + self.host.read_snapshot_size();
        let size = self.read_shortfall(demand).saturating_sub(recomputable_size);
        size == 0 || !matches!(demand, Demand::Read(_)) && self.can_evict(demand, size, true)
    }

    /// Fails unless `size` bytes would fit after an eviction, which it does not start. It blocks.
    pub fn check_space(&self, size: u64, min_wait: Duration) -> io::Result<()> {
        self.update_reserve_target();
        self.retry_during_deletions(min_wait, || match self.can_fit(Demand::Write(size)) {
            true => Ok(()),
            false => self.reserve.admit_payload(size),
        })
    }

    fn evict_payloads(&self, demand: Demand, mut size: u64) {
        let is_for_manifest = demand.is_for_manifest();
        if demand.accepts_partial_space() {
            size = self.host.compute_evictable_size(size, is_for_manifest, false);
        }
        match demand {
            _ if size == 0 => {}
            Demand::Read(_) => {}
            Demand::Upload(_, loan) => {
                if self.can_evict(demand, size, false) {
                    loan.add_size(size);
                }
            }
            _ => self.host.send_event(Event::SpaceNeeded { size, is_for_manifest }),
        }
    }

    /// Evicts one kind of file after another, until `allocate` succeeds. It blocks.
    fn evict_in_order<T>(
        &self,
        demand: Demand,
        allocate: &mut impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        self.update_reserve_target();
        // The space of the files that are being deleted may be enough.
        let mut result = self.retry_during_deletions(Duration::ZERO, &mut *allocate);
        if !lacks_space(&result) || !demand.accepts_partial_space() && !self.can_fit(demand) {
            return result;
        }
        let read_size = || self.host.read_unserved_model_size() + self.host.read_snapshot_size();
        let steps: [&dyn Fn(); 4] = [
            &|| self.host.delete_unused_models(),
            &|| self.host.delete_downloaded_models(self.read_shortfall(demand)),
            &|| self.host.delete_snapshots(),
            &|| self.evict_payloads(demand, self.read_shortfall(demand)),
        ];
        for evict in steps {
            let old_size = read_size();
            evict();
            let min_wait = if read_size() < old_size { FREEING_TIMEOUT } else { Duration::ZERO };
            result = self.retry_during_deletions(min_wait, &mut *allocate);
            if !lacks_space(&result) {
                break;
            }
        }
        result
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

    /// Runs `allocate`. On a full disk it evicts for `demand` and retries, at least for `min_wait`.
    pub fn allocate_with_eviction<T>(
        &self,
        demand: Demand,
        min_wait: Duration,
        mut allocate: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let (start, mut result) = (Instant::now(), allocate());
        while lacks_space(&result) {
            result = self.evict_in_order(demand, &mut allocate);
            if start.elapsed() >= min_wait {
                break;
            } else if lacks_space(&result) {
                result = self.retry_during_deletions(EVICTION_INTERVAL, &mut allocate);
            }
        }
        if lacks_space(&result) && !matches!(demand, Demand::Read(_)) {
            self.host.send_event(Event::SpaceRefused { size: self.read_shortfall(demand) });
        }
        result
    }
}
