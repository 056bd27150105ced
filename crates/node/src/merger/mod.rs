//! Executes merge jobs, and owns each pool's engine.

mod defects;
mod model_files;
mod queue;
mod scheduling;
mod snapshots;

use std::{
    io,
    sync::{Arc, Mutex, MutexGuard, PoisonError, atomic::AtomicU64},
    time::Duration,
};

use mergemesh_merge::{
    CancellationFlag, Engine, EngineOptions, MemoryBudget, MergeError, PayloadReader, Recipe,
};
use mergemesh_protocol::{Event, MergeFailure, MergeJob};
use mergemesh_store::{BlobReader, BlobStore, is_disk_full};
use mergemesh_types::Hash;
use tokio::sync::Semaphore;

use self::{
    model_files::SpareModel, queue::MergeQueue, scheduling::MergeTask, snapshots::get_snapshot_path,
};
pub(crate) use self::{
    model_files::{ModelFile, ReplacedModels},
    snapshots::{delete_incomplete_snapshots, maintain_snapshots},
};
use crate::{
    NodeConfig, OpenBlob, PublishedVersion,
    driver::Driver,
    versions::{Candidate, PoolVersions},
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

pub(crate) struct Merger {
    thread_count: usize,
    pub memory_budget: Arc<MemoryBudget>,
    snapshot_interval: Duration,
    snapshot_permits: Semaphore,
    queue: Mutex<MergeQueue<MergeTask>>,
    /// Numbers the model files. Job numbers start again when a pool is restored.
    model_count: AtomicU64,
    counters: Mutex<MergeCounters>,
}

impl Merger {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            thread_count: config.merge_threads,
            memory_budget: MemoryBudget::new(config.merge_memory),
            snapshot_interval: config.snapshot_interval,
            snapshot_permits: Semaphore::new(MAX_SNAPSHOT_WRITER_COUNT),
            queue: Mutex::default(),
            model_count: AtomicU64::new(0),
            counters: Mutex::default(),
        }
    }

    fn lock_queue(&self) -> MutexGuard<'_, MergeQueue<MergeTask>> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn lock_counters(&self) -> MutexGuard<'_, MergeCounters> {
        self.counters.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What the merges of one pool keep from one job to the next.
pub(crate) struct PoolMerger {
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

    /// Returns false once the pool has been deleted, even if it is restored under the same id.
    fn is_current(self: &Arc<Self>, pool: &PoolVersions) -> bool {
        pool.merger.as_ref().is_some_and(|current| Arc::ptr_eq(current, self))
    }

    pub fn get_engine(&self) -> Option<Arc<Engine>> {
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

impl Driver {
    /// Ends the merges of a deleted pool.
    pub fn drop_engine(self: &Arc<Self>, merger: &Arc<PoolMerger>) {
        self.cancel_merge(merger);
        self.reset_engine(merger);
    }

    /// Drops the pool's accumulators, in memory and on disk.
    fn reset_engine(&self, merger: &PoolMerger) {
        let engine = merger.lock_progress().engine.take();
        engine.inspect(|engine| engine.close_snapshot());
        let _ = std::fs::remove_file(get_snapshot_path(&self.disk.directory, &merger.pool_id));
    }

    /// Frees the disk space of every snapshot, and of the retracted payloads that it needed.
    pub fn delete_snapshots(self: &Arc<Self>) {
        for merger in self.list_pool_mergers() {
            let Some(engine) = merger.get_engine().filter(|engine| engine.has_snapshot()) else {
                continue;
            };
            let (pool_id, job_number) =
                (merger.pool_id, merger.lock_progress().finished_job_number);
            engine.delete_snapshot();
            if !merger.lock_progress().is_writing_snapshot {
                self.handle_event(Event::SnapshotUpdated { pool_id, job_number });
            }
        }
    }

    fn list_pool_mergers(&self) -> Vec<Arc<PoolMerger>> {
        self.lock_state().pools.values().filter_map(|pool| pool.merger.clone()).collect()
    }

    fn count_damaged_snapshots(&self, merger: &PoolMerger) {
        let count = merger.get_engine().map_or(0, |engine| engine.take_damaged_snapshot_count());
        self.merger.lock_counters().damaged_snapshots += count;
    }

    pub fn open_blob(&self, hash: &Hash) -> io::Result<BlobReader> {
        let hash = &defects::replace_missing_payload(self, *hash);
        self.open_held_file(hash, BlobStore::open_lazy_reader).ok_or(io::ErrorKind::NotFound)?.1
    }

    /// Every merge opens its payloads here.
    pub fn open_payload(&self, hash: &Hash) -> io::Result<Arc<dyn PayloadReader>> {
        Ok(Arc::new(self.open_blob(hash)?))
    }

    fn open_engine(&self, merger: &PoolMerger, recipe: &Recipe) -> Result<Arc<Engine>, MergeError> {
        if let Some(engine) = merger.get_engine() {
            return Ok(engine);
        }
        let options = EngineOptions {
            thread_count: self.merger.thread_count,
            memory_budget: self.merger.memory_budget.clone(),
            snapshot_path: Some(get_snapshot_path(&self.disk.directory, &merger.pool_id)),
            ..EngineOptions::default()
        };
        let engine = Arc::new(Engine::open(recipe, &|hash| self.open_payload(hash), options)?);
        Ok(merger.lock_progress().engine.insert(engine).clone())
    }

    fn run_merge(
        self: &Arc<Self>,
        job: &MergeJob,
        merger: &PoolMerger,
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
                MergeError::UnreadablePayload { payload_hash, .. } => {
                    MergeFailure::UnreadableBlob(*payload_hash)
                }
                MergeError::InvalidPayload { payload_hash, .. } if *payload_hash != base_hash => {
                    MergeFailure::InvalidPayload(*payload_hash)
                }
                _ => MergeFailure::Other,
            };
            describe_failure(error);
            failure
        };
        if job.must_rebuild {
            self.reset_engine(merger);
        }
        self.replace_unusable_snapshot(merger);
        let engine = self.open_engine(merger, &recipe).map_err(convert_error)?;
        let (writer, model_file) = self
            .create_model(job, &merger.spare_model, engine.get_model_size(), previous.as_deref())
            .map_err(describe_disk_failure)?;
        let cancellation = merger.lock_progress().cancellation.clone();
        let merged = engine
            .advance_to_set(
                &job.contributions,
                &|hash| self.open_payload(hash),
                &writer,
                &cancellation,
            )
            .map_err(convert_error)?;
        let is_snapshot_unusable = merged.has_lost_payload && engine.has_snapshot();
        if is_snapshot_unusable {
            engine.delete_snapshot();
        }
        {
            let mut progress = merger.lock_progress();
            progress.is_snapshot_unusable |= is_snapshot_unusable;
            progress.repeated_delta_count =
                Some(if merged.is_repeated { merged.delta_count } else { 0 });
        }
        {
            let mut counters = self.merger.lock_counters();
            counters.merged_deltas += merged.delta_count as u64;
            counters.snapshot_reads += u64::from(merged.is_restored);
        }
        let wrong_hash = defects::corrupt_model(&writer, job, &|hash| self.open_blob(hash));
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
                || self.archive.history.read_last_sequence(job.pool_id),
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
