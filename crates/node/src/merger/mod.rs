//! Executes merge jobs, and owns each pool's engine.

mod alternates;
mod defects;
mod history_sync;
mod job;
mod model_files;
mod model_memory;
mod queue;
mod scheduling;
mod shared;
mod snapshots;

use std::{
    collections::{BTreeSet, HashMap},
    io,
    path::PathBuf,
    sync::{Arc, OnceLock, atomic::AtomicU64},
    time::{Duration, Instant},
};

use mergemesh_merge::{CancellationFlag, Engine, EngineOptions, MergeError, PayloadReader, Recipe};
use mergemesh_protocol::{Cell, Event, Identity, MergeFailure};
use mergemesh_store::{BlobStore, EntrySlots, is_disk_full};
use mergemesh_types::{Hash, PayloadId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use self::{
    history_sync::HistorySync,
    queue::MergeQueue,
    scheduling::MergeTask,
    shared::{SharingState, StripeCache, StripeQueue, StripeSums},
    snapshots::get_snapshot_path,
};
pub(crate) use self::{
    queue::{SIZE_CLASS_COUNT, find_size_class},
    scheduling::compute_traffic_size,
    snapshots::delete_incomplete_snapshots,
};
use crate::{
    blob::{MemoryClaim, ModelMemory, OpenPayload, SpareModel, UnservedModels},
    config::NodeConfig,
    disk::Disk,
    events::EventSink,
    space::Space,
    storage::Storage,
    threads::Tasks,
    transport::Transport,
    versions::{PoolVersions, PublishedVersion, UnpublishedVersion},
};

/// Snapshots are limited by the disk. A second writer lets small ones pass a large one.
const MAX_SNAPSHOT_WRITER_COUNT: usize = 2;
/// Computed stripes may take this fraction of the merge memory's size, beside it. That holds a
/// member's stripes of about 5 versions of the largest model whose sums it can hold.
const STRIPE_CACHE_DIVISOR: u64 = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct MergeCounters {
    pub merges: u64,
    /// From the start of each job to its result.
    pub merge_time: Duration,
    /// Deltas that merges added, subtracted or read again.
    pub merged_deltas: u64,
    pub snapshots: u64,
    /// Merges that read accumulators from a snapshot.
    pub snapshot_reads: u64,
    pub damaged_snapshots: u64,
    /// Bytes of models that this node computed, alone or as their owner.
    pub computed_size: u64,
    /// Bytes of models that only peers computed.
    pub received_size: u64,
    /// Bytes of models that this node computed because its peers did not supply them in time.
    pub fallback_size: u64,
    /// Members of a shared merge whose stripe two others contradicted.
    pub outvoted_members: u64,
    /// Members that had not answered in time when a shared merge ended.
    pub late_members: u64,
    pub cancelled_merges: u64,
}

pub(crate) struct MergeReport {
    pub result: Result<UnpublishedVersion, MergeFailure>,
    /// The job's number, if no snapshot needs the payloads that left the set with it.
    pub snapshot_job_number: Option<u64>,
}

pub(crate) trait MergerHost: EventSink {
    /// Calls `take_report` while no effect is dispatched, and delivers its result.
    fn finish_merge(&self, pool_id: Hash, take_report: &mut dyn FnMut() -> Option<MergeReport>);
    /// Blocks until the blobs that are held now are durable. Returns false at shutdown.
    fn sync_held_blobs(&self) -> bool;
    /// Returns the last sequence number in the pool's history, or 0. It blocks.
    fn read_last_sequence(&self, pool_id: Hash) -> io::Result<u64>;
    /// Writes the entry of a version to the pool's history, and returns the paths to fsync. It blocks.
    fn write_merged_version(
        &self,
        pool_id: Hash,
        version: &PublishedVersion,
        slots: EntrySlots,
    ) -> io::Result<BTreeSet<PathBuf>>;
    /// It blocks.
    fn record_rebuild(&self, pool_id: Hash);
    fn get_served_version(&self, pool_id: &Hash) -> Option<Arc<PublishedVersion>>;
    fn is_contribution_obsolete(&self, pool_id: &Hash, contribution_id: &Hash) -> bool;
    /// Returns the cell of this node, which is `own`.
    fn find_cell(&self, own: &Identity, model_size: u64) -> Option<Cell>;
    /// Only an injected defect calls it.
    fn get_first_base_hash(&self) -> Option<Hash>;
}

pub(crate) struct Merger {
    disk: Arc<Disk>,
    space: Arc<Space>,
    storage: Arc<Storage>,
    transport: Arc<Transport>,
    tasks: Tasks,
    host: Box<dyn MergerHost>,
    start: Instant,
    forced_sharing: Option<bool>,
    stripe_cache: StripeCache,
    /// Only the dispatch of an effect adds or removes a pool.
    pools: Mutex<HashMap<Hash, Arc<PoolMerger>>>,
    unserved_models: UnservedModels,
    model_memory: Arc<ModelMemory>,
    /// Held while an earlier version is moved from memory to the disk.
    eviction_lock: Mutex<()>,
    thread_count: usize,
    snapshot_interval: Duration,
    snapshot_permits: Semaphore,
    queue: Mutex<MergeQueue<MergeTask>>,
    /// Numbers the model files. Job numbers start again when a pool is restored.
    model_count: AtomicU64,
    counters: Mutex<MergeCounters>,
}

impl Merger {
    pub fn new(
        config: &NodeConfig,
        disk: Arc<Disk>,
        space: Arc<Space>,
        storage: Arc<Storage>,
        transport: Arc<Transport>,
        tasks: Tasks,
        host: Box<dyn MergerHost>,
    ) -> Arc<Self> {
        Arc::new(Self {
            disk,
            space,
            storage,
            tasks,
            host,
            transport,
            start: Instant::now(),
            forced_sharing: config.forced_sharing,
            stripe_cache: StripeCache::new(config.merge_memory as u64 / STRIPE_CACHE_DIVISOR),
            pools: Mutex::default(),
            unserved_models: UnservedModels::default(),
            model_memory: ModelMemory::new(config.memory_limit, config.merge_memory),
            eviction_lock: Mutex::default(),
            thread_count: config.merge_threads,
            snapshot_interval: config.snapshot_interval,
            snapshot_permits: Semaphore::new(MAX_SNAPSHOT_WRITER_COUNT),
            queue: Mutex::default(),
            model_count: AtomicU64::new(0),
            counters: Mutex::default(),
        })
    }

    pub fn get_counters(&self) -> MergeCounters {
        *self.counters.lock()
    }

    /// Returns the bytes of accumulators in memory.
    pub fn get_accumulator_size(&self) -> usize {
        self.model_memory.sums.get_used_size()
    }

    /// Returns the bytes of models and their patches in memory.
    pub fn get_model_memory_size(&self) -> usize {
        self.model_memory.get_used_size()
    }

    pub fn get_accumulator_limit(&self) -> usize {
        self.model_memory.sums.get_limit()
    }
}

/// What the merges of one pool keep from one job to the next.
struct PoolMerger {
    pool_id: Hash,
    spare_model: Arc<SpareModel>,
    /// Unset while the pool's models are files.
    memory_claim: OnceLock<MemoryClaim>,
    progress: Mutex<Progress>,
    /// Held while a snapshot is written.
    snapshot_lock: Mutex<()>,
    /// Held while alternate sums are dropped, so that those of the next job stay.
    alternates_lock: Mutex<()>,
    history_sync: Arc<Mutex<HistorySync>>,
    sharing: Mutex<SharingState>,
    stripe_queue: StripeQueue,
    stripe_sums: Mutex<StripeSums>,
}

#[derive(Default)]
struct Progress {
    engine: Option<Arc<Engine>>,
    /// Of the running job.
    cancellation: Arc<CancellationFlag>,
    /// Whether the last job defers writes.
    is_deferring: bool,
    has_obsolete_alternates: bool,
    /// The last job that was not cancelled, and deferred no write.
    finished_job_number: u64,
    /// How many unchanged deltas the next job will read, unless that may be all.
    repeated_delta_count: Option<usize>,
    has_timer: bool,
    is_snapshot_due: bool,
    is_writing_snapshot: bool,
    /// Whether the snapshot needed a payload that is missing.
    is_snapshot_unusable: bool,
}

impl PoolMerger {
    fn new(pool_id: Hash) -> Arc<Self> {
        let (spare_model, progress, snapshot_lock, alternates_lock, sharing, stripe_queue) =
            Default::default();
        Arc::new(Self {
            pool_id,
            spare_model,
            memory_claim: OnceLock::new(),
            progress,
            snapshot_lock,
            alternates_lock,
            history_sync: Arc::default(),
            sharing,
            stripe_queue,
            stripe_sums: Mutex::default(),
        })
    }

    fn get_engine(&self) -> Option<Arc<Engine>> {
        self.progress.lock().engine.clone()
    }
}

fn describe_failure(error: impl std::fmt::Display) -> MergeFailure {
    tracing::warn!(%error, "merge failed");
    MergeFailure::Other
}

fn describe_disk_failure(error: io::Error) -> MergeFailure {
    let is_full = is_disk_full(&error);
    let failure = describe_failure(error);
    if is_full { MergeFailure::DiskFull } else { failure }
}

impl Merger {
    /// Returns false once the pool has been deleted, even if it is restored under the same id.
    fn is_current(&self, pool: &Arc<PoolMerger>) -> bool {
        self.pools.lock().get(&pool.pool_id).is_some_and(|current| Arc::ptr_eq(current, pool))
    }

    pub fn get_engine(&self, pool_id: &Hash) -> Option<Arc<Engine>> {
        self.pools.lock().get(pool_id).cloned()?.get_engine()
    }

    /// Ends the merges of a deleted pool, and drops its `versions` on another thread.
    pub fn remove_pool(self: &Arc<Self>, pool_id: &Hash, versions: Option<PoolVersions>) {
        let pool = self.pools.lock().remove(pool_id);
        pool.as_ref().inspect(|pool| self.cancel_job(pool));
        self.tasks.run_blocking(self, move |merger| {
            drop(versions);
            pool.inspect(|pool| merger.reset_engine(pool));
        });
    }

    /// Keeps the snapshots for the next start.
    pub fn clear_pools(&self) {
        let _pools = std::mem::take(&mut *self.pools.lock());
    }

    /// Drops whatever may have made this node compute wrong bytes, a wrong trim included.
    fn discard_computed_state(&self, pool: &PoolMerger) {
        self.disk.delete_summaries([].iter());
        self.reset_engine(pool);
    }

    /// Drops the pool's accumulators, in memory and on disk.
    fn reset_engine(&self, pool: &PoolMerger) {
        let engine = pool.progress.lock().engine.take();
        engine.inspect(|engine| engine.close_snapshot());
        pool.stripe_queue.cancel_warm_up();
        pool.stripe_sums.lock().clear_sums();
        self.stripe_cache.evict_pool(&pool.pool_id);
        let _ = std::fs::remove_file(get_snapshot_path(&self.disk.directory, &pool.pool_id));
    }

    /// Frees the disk space of every snapshot, and of the retracted payloads that it needed.
    pub fn delete_snapshots(self: &Arc<Self>) {
        for pool in self.list_pool_mergers() {
            let Some(engine) = pool.get_engine().filter(|engine| engine.has_snapshot()) else {
                continue;
            };
            let (pool_id, job_number) = (pool.pool_id, pool.progress.lock().finished_job_number);
            engine.delete_snapshot();
            if !pool.progress.lock().is_writing_snapshot {
                self.host.send_event(Event::SnapshotUpdated { pool_id, job_number });
            }
        }
    }

    fn list_pool_mergers(&self) -> Vec<Arc<PoolMerger>> {
        self.pools.lock().values().cloned().collect()
    }

    fn count_damaged_snapshots(&self, pool: &PoolMerger) {
        let count = pool.get_engine().map_or(0, |engine| engine.take_damaged_snapshot_count());
        self.counters.lock().damaged_snapshots += count;
    }

    fn open_blob(&self, hash: &Hash) -> io::Result<OpenPayload> {
        let hash = &defects::replace_missing_payload(self, *hash);
        let payload =
            self.storage.open_held_payload(&PayloadId(*hash), BlobStore::open_lazy_reader);
        payload.ok_or(io::ErrorKind::NotFound)?
    }

    /// Every merge opens its payloads here.
    pub fn open_payload(&self, hash: &Hash) -> io::Result<Arc<dyn PayloadReader>> {
        Ok(self.storage.create_merge_reader(self.open_blob(hash)?))
    }

    fn open_engine(&self, pool: &PoolMerger, recipe: &Recipe) -> Result<Arc<Engine>, MergeError> {
        if let Some(engine) = pool.get_engine() {
            return Ok(engine);
        }
        let options = EngineOptions {
            thread_count: self.thread_count,
            memory_budget: self.model_memory.sums.clone(),
            snapshot_path: Some(get_snapshot_path(&self.disk.directory, &pool.pool_id)),
            ..EngineOptions::default()
        };
        let engine = Arc::new(Engine::open(recipe, &|hash| self.open_payload(hash), options)?);
        Ok(pool.progress.lock().engine.insert(engine).clone())
    }
}
