//! Executes merge jobs, and owns each pool's engine.

mod defects;
mod model_files;
mod queue;
mod scheduling;
mod snapshots;

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Mutex, MutexGuard, PoisonError, atomic::AtomicU64},
    time::Duration,
};

use mergemesh_merge::{
    CancellationFlag, Engine, EngineOptions, MemoryBudget, MergeError, PayloadReader, Recipe,
};
use mergemesh_protocol::{Event, MergeFailure, MergeJob};
use mergemesh_store::{BlobStore, is_disk_full};
use mergemesh_types::{Hash, PayloadId};
use tokio::sync::Semaphore;

pub(crate) use self::snapshots::delete_incomplete_snapshots;
use self::{queue::MergeQueue, scheduling::MergeTask, snapshots::get_snapshot_path};
use crate::{
    blob::{OpenBlob, OpenPayload, SpareModel, UnservedModels},
    config::NodeConfig,
    disk::Disk,
    events::EventSink,
    space::Space,
    storage::Storage,
    threads::Tasks,
    versions::{Candidate, PoolVersions, PublishedVersion},
};

/// Snapshots are limited by the disk. A second writer lets small ones pass a large one.
const MAX_SNAPSHOT_WRITER_COUNT: usize = 2;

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
}

pub(crate) struct MergeReport {
    pub result: Result<Candidate, MergeFailure>,
    /// The job's number, if no snapshot needs the payloads that left the set with it.
    pub snapshot_job_number: Option<u64>,
}

pub(crate) trait MergerHost: EventSink {
    /// Calls `take_report` while no effect is dispatched, and delivers its result.
    fn finish_merge(&self, pool_id: Hash, take_report: &mut dyn FnMut() -> Option<MergeReport>);
    /// Blocks until the blobs that are held now are durable. Returns false at shutdown.
    fn sync_held_blobs(&self) -> bool;
    /// Returns the last sequence number in the pool's history, or 0. It blocks.
    fn read_last_sequence(&self, pool_id: Hash) -> u64;
    fn get_served_model(&self, pool_id: &Hash) -> Option<OpenBlob>;
    /// Only an injected defect calls it.
    fn get_first_base_hash(&self) -> Option<Hash>;
}

pub(crate) struct Merger {
    disk: Arc<Disk>,
    space: Arc<Space>,
    storage: Arc<Storage>,
    tasks: Tasks,
    host: Box<dyn MergerHost>,
    /// Only the dispatch of an effect adds or removes a pool.
    pools: Mutex<HashMap<Hash, Arc<PoolMerger>>>,
    unserved_models: UnservedModels,
    thread_count: usize,
    memory_budget: Arc<MemoryBudget>,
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
        tasks: Tasks,
        host: Box<dyn MergerHost>,
    ) -> Arc<Self> {
        Arc::new(Self {
            disk,
            space,
            storage,
            tasks,
            host,
            pools: Mutex::default(),
            unserved_models: UnservedModels::default(),
            thread_count: config.merge_threads,
            memory_budget: MemoryBudget::new(config.merge_memory),
            snapshot_interval: config.snapshot_interval,
            snapshot_permits: Semaphore::new(MAX_SNAPSHOT_WRITER_COUNT),
            queue: Mutex::default(),
            model_count: AtomicU64::new(0),
            counters: Mutex::default(),
        })
    }

    pub fn get_counters(&self) -> MergeCounters {
        *self.lock_counters()
    }

    /// Returns the bytes of accumulators in memory.
    pub fn get_accumulator_size(&self) -> usize {
        self.memory_budget.get_used_size()
    }

    pub fn get_accumulator_limit(&self) -> usize {
        self.memory_budget.get_limit()
    }

    fn lock_pools(&self) -> MutexGuard<'_, HashMap<Hash, Arc<PoolMerger>>> {
        self.pools.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_queue(&self) -> MutexGuard<'_, MergeQueue<MergeTask>> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_counters(&self) -> MutexGuard<'_, MergeCounters> {
        self.counters.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What the merges of one pool keep from one job to the next.
struct PoolMerger {
    pool_id: Hash,
    spare_model: Arc<SpareModel>,
    progress: Mutex<Progress>,
    /// Held while a snapshot is written.
    snapshot_lock: Mutex<()>,
}

#[derive(Default)]
struct Progress {
    engine: Option<Arc<Engine>>,
    /// Of the running job.
    cancellation: Arc<CancellationFlag>,
    /// The last job that was not cancelled.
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
        let (spare_model, progress, snapshot_lock) = Default::default();
        Arc::new(Self { pool_id, spare_model, progress, snapshot_lock })
    }

    fn lock_progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn get_engine(&self) -> Option<Arc<Engine>> {
        self.lock_progress().engine.clone()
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
        self.lock_pools().get(&pool.pool_id).is_some_and(|current| Arc::ptr_eq(current, pool))
    }

    pub fn get_engine(&self, pool_id: &Hash) -> Option<Arc<Engine>> {
        self.lock_pools().get(pool_id).cloned()?.get_engine()
    }

    /// Ends the merges of a deleted pool, and drops its `versions` on another thread.
    pub fn remove_pool(self: &Arc<Self>, pool_id: &Hash, versions: Option<PoolVersions>) {
        let pool = self.lock_pools().remove(pool_id);
        pool.as_ref().inspect(|pool| self.cancel_job(pool));
        self.tasks.run_blocking(self, move |merger| {
            drop(versions);
            pool.inspect(|pool| merger.reset_engine(pool));
        });
    }

    /// Keeps the snapshots for the next start.
    pub fn clear_pools(&self) {
        let _pools = std::mem::take(&mut *self.lock_pools());
    }

    /// Drops the pool's accumulators, in memory and on disk.
    fn reset_engine(&self, pool: &PoolMerger) {
        let engine = pool.lock_progress().engine.take();
        engine.inspect(|engine| engine.close_snapshot());
        let _ = std::fs::remove_file(get_snapshot_path(&self.disk.directory, &pool.pool_id));
    }

    /// Frees the disk space of every snapshot, and of the retracted payloads that it needed.
    pub fn delete_snapshots(self: &Arc<Self>) {
        for pool in self.list_pool_mergers() {
            let Some(engine) = pool.get_engine().filter(|engine| engine.has_snapshot()) else {
                continue;
            };
            let (pool_id, job_number) = (pool.pool_id, pool.lock_progress().finished_job_number);
            engine.delete_snapshot();
            if !pool.lock_progress().is_writing_snapshot {
                self.host.send_event(Event::SnapshotUpdated { pool_id, job_number });
            }
        }
    }

    fn list_pool_mergers(&self) -> Vec<Arc<PoolMerger>> {
        self.lock_pools().values().cloned().collect()
    }

    fn count_damaged_snapshots(&self, pool: &PoolMerger) {
        let count = pool.get_engine().map_or(0, |engine| engine.take_damaged_snapshot_count());
        self.lock_counters().damaged_snapshots += count;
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
            memory_budget: self.memory_budget.clone(),
            snapshot_path: Some(get_snapshot_path(&self.disk.directory, &pool.pool_id)),
            ..EngineOptions::default()
        };
        let engine = Arc::new(Engine::open(recipe, &|hash| self.open_payload(hash), options)?);
        Ok(pool.lock_progress().engine.insert(engine).clone())
    }

    fn run_merge(
        self: &Arc<Self>,
        job: &MergeJob,
        pool: &PoolMerger,
        previous: Option<Arc<PublishedVersion>>,
    ) -> Result<Candidate, MergeFailure> {
        let recipe = Recipe::from_bytes(&job.definition.recipe).map_err(|error| {
            describe_failure(error);
            MergeFailure::UnsupportedRecipe
        })?;
        let base_hash = job.definition.base.hash;
        let convert_error = |error: MergeError| {
            let failure = match &error {
                MergeError::Cancelled => return MergeFailure::Cancelled,
                MergeError::UnreadablePayload { payload_hash, cause } => {
                    MergeFailure::UnreadableBlob(
                        self.storage.find_damaged_payload(PayloadId(*payload_hash), cause),
                    )
                }
                MergeError::InvalidPayload { payload_hash, .. } if *payload_hash != base_hash => {
                    MergeFailure::InvalidPayload(PayloadId(*payload_hash))
                }
                _ => MergeFailure::Other,
            };
            describe_failure(error);
            failure
        };
        if job.must_rebuild {
            // A wrong trim may be what made this node diverge.
            self.disk.delete_summaries([].iter());
            self.reset_engine(pool);
        }
        self.replace_unusable_snapshot(pool);
        let engine = self.open_engine(pool, &recipe).map_err(convert_error)?;
        let (writer, model_file) = self
            .create_model(job, &pool.spare_model, engine.get_model_size(), previous.as_deref())
            .map_err(describe_disk_failure)?;
        let cancellation = pool.lock_progress().cancellation.clone();
        // The repair of a corrupt model computes every chunk.
        let reuse_chunk = |index: u32, chunk_hash: &Hash| {
            let model = previous
                .as_ref()
                .map(|previous| &previous.model)
                .filter(|model| !model.is_corrupt());
            let reader = model.and_then(OpenBlob::get_model_reader);
            reader.is_some_and(|reader| writer.reuse_chunk(reader, index, chunk_hash).is_ok())
        };
        let merged = engine
            .advance_to_set(
                &job.contributions,
                &|hash| self.open_payload(hash),
                &writer,
                &reuse_chunk,
                &cancellation,
            )
            .map_err(convert_error)?;
        pool.spare_model.record_merge(merged.reused_chunk_count, merged.model.size);
        let is_snapshot_unusable = merged.has_lost_payload && engine.has_snapshot();
        if is_snapshot_unusable {
            engine.delete_snapshot();
        }
        {
            let mut progress = pool.lock_progress();
            progress.is_snapshot_unusable |= is_snapshot_unusable;
            progress.repeated_delta_count =
                Some(if merged.is_repeated { merged.delta_count } else { 0 });
        }
        {
            let mut counters = self.lock_counters();
            counters.merged_deltas += merged.delta_count as u64;
            counters.snapshot_reads += u64::from(merged.is_restored);
        }
        let wrong_hash =
            defects::corrupt_model(&writer, job, &|hash| Ok(self.open_blob(hash)?.content));
        let reader = writer
            .into_reader(wrong_hash.unwrap_or(merged.model.hash))
            .map_err(describe_failure)?;
        self.disk.blobs.write_staged_blobs().map_err(describe_disk_failure)?;

        let is_repair = previous
            .as_ref()
            .is_some_and(|previous| previous.get_model_hash() == merged.model.hash);
        let version = PublishedVersion {
            set_digest: merged.set_digest,
            sequence: previous.as_ref().map_or_else(
                || self.host.read_last_sequence(job.pool_id),
                |previous| previous.sequence,
            ) + u64::from(!is_repair),
            recipe,
            contributions: job.contributions.clone(),
            model: OpenBlob::for_model(reader, job.pool_id, model_file),
        };
        let previous_set =
            previous.map(|previous| previous.contributions.clone()).unwrap_or_default();
        let event = (!is_repair).then(|| version.create_event(&previous_set));
        Ok(Candidate { version: Arc::new(version), event })
    }
}
