//! Executes merge jobs on threads of their own. Long ones yield to gossip, writes and transfers.

mod defects;
mod model_files;
mod snapshots;

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use mergemesh_merge::{CancellationFlag, Engine, EngineOptions, MemoryBudget, MergeError, Recipe};
use mergemesh_protocol::{Event, MergeFailure, MergeJob, MergeOutput};
use mergemesh_store::{BlobReader, BlobStore};
use mergemesh_tensor::ChunkSource;
use mergemesh_types::Hash;

pub(crate) use self::{
    model_files::ModelFile,
    snapshots::{delete_incomplete_snapshots, maintain_snapshots},
};
use self::{model_files::SpareModel, snapshots::get_snapshot_path};
use crate::{
    NodeConfig, OpenBlob, PublishedVersion,
    driver::{Driver, State},
    threads::spawn_thread,
    versions::Candidate,
};

/// An update of a model up to this size takes tens of milliseconds, and is the last step of a write.
/// It runs ahead of forwarding, as does any retraction, which a burst would otherwise starve.
const MAX_SHORT_MERGE_SIZE: u64 = 64 << 20;
const LONG_MERGE_NICENESS: i32 = 5;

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
    counters: Mutex<MergeCounters>,
}

impl Merger {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            thread_count: config.merge_threads,
            memory_budget: MemoryBudget::new(config.merge_memory),
            snapshot_interval: config.snapshot_interval,
            counters: Mutex::default(),
        }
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
    has_timer: bool,
    is_snapshot_due: bool,
    is_writing_snapshot: bool,
    /// Whether the snapshot needed a payload that is missing.
    is_snapshot_unusable: bool,
}

impl PoolMerger {
    fn lock_progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn cancel_merge(&self) {
        self.lock_progress().cancellation.cancel_merge();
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
    let is_full = matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
    let failure = describe_failure(error);
    if is_full { MergeFailure::DiskFull } else { failure }
}

impl Driver {
    pub fn start_merge(self: &Arc<Self>, state: &mut State, job: MergeJob) {
        let definitions = state.core.get_pools().iter_existing();
        self.disk.reserve.set_model_size(
            definitions.map(|(_, pool, _)| pool.base.size + pool.base.size / 64).sum(),
        );
        let pool = state.pools.entry(job.pool_id).or_default();
        let (discarded, previous) = (pool.candidate.take(), pool.latest.clone());
        let merger = pool.merger.get_or_insert_with(|| {
            let (spare_model, progress, snapshot_lock) = Default::default();
            Arc::new(PoolMerger { pool_id: job.pool_id, spare_model, progress, snapshot_lock })
        });
        let (driver, merger, start) = (self.clone(), merger.clone(), Instant::now());
        merger.lock_progress().cancellation = Arc::default();
        let is_urgent = previous.is_some()
            && !job.must_rebuild
            && (job.has_removal || job.definition.base.size <= MAX_SHORT_MERGE_SIZE);
        spawn_thread(
            &self.runtime,
            "merge",
            if is_urgent { 0 } else { LONG_MERGE_NICENESS },
            move || {
                drop(discarded);
                let result =
                    catch_unwind(AssertUnwindSafe(|| driver.run_merge(&job, &merger, previous)));
                driver.count_damaged_snapshots(&merger);
                {
                    let mut counters = driver.merger.lock_counters();
                    counters.merges += 1;
                    counters.merge_time += start.elapsed();
                }
                let result = result.unwrap_or(Err(MergeFailure::Other));
                if is_urgent {
                    return driver.finish_merge(&job, &merger, result);
                }
                // Publishing holds the state's lock, which a low-priority thread could hold for long.
                driver.clone().spawn(async move { driver.finish_merge(&job, &merger, result) });
            },
        );
    }

    fn finish_merge(
        self: &Arc<Self>,
        job: &MergeJob,
        merger: &Arc<PoolMerger>,
        result: Result<Candidate, MergeFailure>,
    ) {
        let (pool_id, job_number) = (job.pool_id, job.number);
        let mut state = self.lock_state();
        let Some(pool) = state.pools.get_mut(&pool_id) else {
            if !self.shutdown.is_cancelled() {
                let merger = merger.clone();
                self.run_blocking(move |driver| driver.drop_engine(&merger));
            }
            return;
        };
        // The tiles that a cancelled job did not reach still hold the payloads that left the set.
        let needs_retired_payloads = matches!(result, Err(MergeFailure::Cancelled)) || {
            let mut progress = merger.lock_progress();
            progress.finished_job_number = job_number;
            progress.is_writing_snapshot
                || progress.engine.as_ref().is_some_and(|engine| engine.has_snapshot())
        };
        let result = result.map(|candidate| {
            let version = &pool.candidate.insert(candidate).version;
            MergeOutput { set_digest: version.set_digest, model_hash: version.get_model_hash() }
        });
        self.handle_locked_event(&mut state, Event::MergeFinished { pool_id, result });
        if !needs_retired_payloads {
            self.handle_locked_event(&mut state, Event::MergeCheckpointed { pool_id, job_number });
        }
        self.schedule_snapshot(merger);
    }

    /// Drops the pool's accumulators, in memory and on disk.
    pub fn drop_engine(&self, merger: &PoolMerger) {
        let engine = merger.lock_progress().engine.take();
        engine.inspect(|engine| engine.close_snapshot());
        let _ = std::fs::remove_file(get_snapshot_path(&self.disk.directory, &merger.pool_id));
    }

    /// Gives the disk space of every cache to the reserve and to payloads.
    pub fn delete_cached_files(&self) {
        for merger in self.list_pool_mergers() {
            merger.spare_model.delete_file();
            merger.get_engine().inspect(|engine| engine.delete_snapshot());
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

    fn open_payload(&self, hash: &Hash) -> io::Result<Arc<dyn ChunkSource>> {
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
            self.drop_engine(merger);
        }
        self.replace_unusable_snapshot(merger);
        let engine = self.open_engine(merger, &recipe).map_err(convert_error)?;
        let path = self.disk.directory.get_path(&format!("models/{}.{}", job.pool_id, job.number));
        let (writer, model_file) = (merger.spare_model)
            .create_model(path, engine.get_model_size(), &self.disk.reserve)
            .inspect_err(|_| self.delete_cached_files())
            .map_err(describe_disk_failure)?;
        let has_missing_payload = AtomicBool::new(false);
        let open_payload = |hash: &Hash| {
            self.open_payload(hash)
                .inspect_err(|_| has_missing_payload.store(true, Ordering::Relaxed))
        };
        let cancellation = merger.lock_progress().cancellation.clone();
        let merged = engine
            .advance_to_set(&job.contributions, &open_payload, &writer, &cancellation)
            .map_err(convert_error)?;
        // The merge has succeeded, so the missing payload was one to subtract.
        if has_missing_payload.into_inner() && engine.has_snapshot() {
            engine.delete_snapshot();
            merger.lock_progress().is_snapshot_unusable = true;
        }
        {
            let mut counters = self.merger.lock_counters();
            counters.merged_deltas += merged.delta_count as u64;
            counters.snapshot_reads += u64::from(merged.is_restored);
        }
        let wrong_hash = defects::corrupt_model(&writer, job, &|hash| self.open_payload(hash));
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
