//! Frees disk space when a write lacks it. `mergemesh_store::Reserve` decides who gets it.
//!
//! What can be computed again goes first: unused models, then models under a download, then
//! snapshots. Retained payloads go last.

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
/// Some file systems free the blocks of a deleted file in the background.
const FREEING_TIMEOUT: Duration = Duration::from_millis(100);
/// A retained payload becomes evictable with a publication or a merge, which no request awaits.
const EVICTION_INTERVAL: Duration = Duration::from_millis(200);
const REFILL_INTERVAL: Duration = Duration::from_secs(1);
/// Room for a few thousand records.
const RECORD_DEMAND: Demand = Demand::Essential(2 << 20);

/// What needs space, and how many bytes.
#[derive(Clone, Copy)]
pub(crate) enum Demand {
    /// A payload. It evicts only if it then fits beside the reserve.
    Write(u64),
    /// A model that a reader has asked for. It is like a write, but leaves the payloads of pins and
    /// channels.
    Read(u64),
    /// A pool's next model, or records. The reserve has a part of their space, so any part of the
    /// rest may be enough.
    Essential(u64),
    /// All that the reserve lacks, or any part of it. It leaves the payloads of pins and channels.
    Reserve,
}

impl Demand {
    fn may_evict_pinned(self) -> bool {
        matches!(self, Self::Write(_) | Self::Essential(_))
    }

    fn accepts_partial_space(self) -> bool {
        matches!(self, Self::Essential(_) | Self::Reserve)
    }
}

/// The methods that read or delete files block.
pub(crate) trait SpaceHost: EventSink {
    fn update_reserve_target(&self);
    fn get_unready_reason(&self) -> Option<NotReady>;
    /// Returns how many of `size` bytes `Event::SpaceNeeded` could free, now or once the snapshots
    /// are deleted.
    fn compute_evictable_size(
        &self,
        size: u64,
        may_evict_pinned: bool,
        is_after_snapshots: bool,
    ) -> u64;
    /// Returns the bytes of all model files but the served ones.
    fn read_unserved_model_size(&self) -> u64;
    fn read_snapshot_size(&self) -> u64;
    /// Deletes the cached and spare models that nothing reads.
    fn delete_unused_models(&self);
    /// Deletes the oldest models that only downloads use, until they make up `size` bytes.
    fn delete_downloaded_models(&self, size: u64);
    fn delete_snapshots(&self);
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
            if !self.reserve.has_target_size() {
                let space = self.clone();
                run_and_wait(move || space.evict_for_reserve()).await;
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
            _ if !self.reserve.has_target_size() && self.host.read_unserved_model_size() == 0 => {
                Demand::Reserve
            }
            _ => return,
        };
        let _ = self.evict_in_order(demand, &mut || self.reserve.admit_payload(0));
    }

    fn read_shortfall(&self, demand: Demand) -> u64 {
        match demand {
            Demand::Write(size) | Demand::Read(size) => self.reserve.read_shortfall(size),
            Demand::Essential(size) => self.reserve.read_shortfall(0).min(size),
            Demand::Reserve => self.reserve.read_shortfall(0),
        }
    }

    /// Returns whether `demand` would fit after every eviction that it is allowed.
    fn can_fit(&self, demand: Demand) -> bool {
        let recomputable_size =
            self.host.read_unserved_model_size() + self.host.read_snapshot_size();
        let size = self.read_shortfall(demand).saturating_sub(recomputable_size);
        size == 0 || self.host.compute_evictable_size(size, demand.may_evict_pinned(), true) == size
    }

    fn evict_payloads(&self, demand: Demand, mut size: u64) {
        let may_evict_pinned = demand.may_evict_pinned();
        if demand.accepts_partial_space() {
            size = self.host.compute_evictable_size(size, may_evict_pinned, false);
        }
        if size > 0 {
            self.host.send_event(Event::SpaceNeeded { size, may_evict_pinned });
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
        result
    }
}
