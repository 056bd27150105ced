//! Executes merge jobs on low-priority threads, so that merging never delays gossip or writes.

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, OnceLock},
};

use mergemesh_merge::{MergeError, Recipe, compute_model_size, merge_set};
use mergemesh_protocol::{Event, MergeFailure, MergeJob, MergeOutput};
use mergemesh_store::{BlobReader, BlobWriter};
use mergemesh_tensor::{ChunkSource, Layout};
use mergemesh_types::Hash;

use crate::{
    OpenBlob, PublishedVersion,
    driver::{Driver, State},
    versions::Candidate,
};

const MERGE_THREAD_NICENESS: i32 = 5;

pub(crate) struct Merger {
    thread_count: usize,
    /// Created by the first merge.
    thread_pool: OnceLock<rayon::ThreadPool>,
}

impl Merger {
    pub fn new(thread_count: usize) -> Self {
        Self { thread_count, thread_pool: OnceLock::new() }
    }

    fn get_thread_pool(&self) -> &rayon::ThreadPool {
        self.thread_pool.get_or_init(|| {
            rayon::ThreadPoolBuilder::new()
                .num_threads(self.thread_count)
                .thread_name(|index| format!("merge-{index}"))
                // On Linux this changes only the calling thread.
                .start_handler(|_| _ = rustix::process::nice(MERGE_THREAD_NICENESS))
                .build()
                .expect("the process may create merge threads")
        })
    }
}

fn describe_failure(error: impl std::fmt::Display) -> MergeFailure {
    tracing::warn!(%error, "merge failed");
    MergeFailure::Other
}

impl Driver {
    pub fn start_merge(self: &Arc<Self>, state: &mut State, job: MergeJob) {
        let definitions = state.core.get_pools().iter_existing();
        self.disk.reserve.set_model_size(
            definitions.map(|(_, pool, _)| pool.base.size + pool.base.size / 64).sum(),
        );
        let pool = state.pools.entry(job.pool_id).or_default();
        let (discarded, previous) = (pool.candidate.take(), pool.latest.clone());
        let driver = self.clone();
        self.merger.get_thread_pool().spawn(move || {
            drop(discarded);
            let result = catch_unwind(AssertUnwindSafe(|| driver.run_merge(&job, previous)));
            driver.finish_merge(&job, result.unwrap_or(Err(MergeFailure::Other)));
        });
    }

    fn finish_merge(self: &Arc<Self>, job: &MergeJob, result: Result<Candidate, MergeFailure>) {
        let (pool_id, job_number) = (job.pool_id, job.number);
        let mut state = self.lock_state();
        let Some(pool) = state.pools.get_mut(&pool_id) else { return };
        let result = result.map(|candidate| {
            let version = &pool.candidate.insert(candidate).version;
            MergeOutput { set_digest: version.set_digest, model_hash: version.get_model_hash() }
        });
        self.handle_locked_event(&mut state, Event::MergeFinished { pool_id, result });
        // Each merge starts from nothing, so no later one reads a payload that has left the set.
        self.handle_locked_event(&mut state, Event::MergeCheckpointed { pool_id, job_number });
    }

    pub fn open_blob(&self, hash: &Hash) -> io::Result<BlobReader> {
        let file = self.lock_state().core.get_file(hash);
        self.disk.blobs.open_reader(file.ok_or(io::ErrorKind::NotFound)?)
    }

    fn run_merge(
        &self,
        job: &MergeJob,
        previous: Option<Arc<PublishedVersion>>,
    ) -> Result<Candidate, MergeFailure> {
        let recipe = Recipe::from_bytes(&job.definition.recipe).map_err(describe_failure)?;
        let base_hash = job.definition.base.hash;
        let convert_error = |error: MergeError| {
            let failure = match &error {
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
        let base =
            self.open_blob(&base_hash).map_err(|_| MergeFailure::UnreadableBlob(base_hash))?;
        let layout = Layout::read(&base)
            .map_err(|error| convert_error(MergeError::for_payload(base_hash, error)))?;
        let model_size = compute_model_size(&layout).map_err(describe_failure)?;
        let path = self.disk.directory.get_path(&format!("models/{}.{}", job.pool_id, job.number));
        let create_model = || {
            let (writer, path) = BlobWriter::create(&path, model_size)?;
            writer.allocate().map(|()| (writer, path))
        };
        let (writer, path) = self.disk.reserve.spend(create_model).map_err(describe_failure)?;
        let open_payload =
            |hash: &Hash| Ok(Arc::new(self.open_blob(hash)?) as Arc<dyn ChunkSource>);
        let merged = merge_set(
            &recipe,
            &base,
            &job.contributions,
            &open_payload,
            self.merger.get_thread_pool(),
            &writer,
        )
        .map_err(convert_error)?;
        let reader = writer.into_reader(merged.model.hash).map_err(describe_failure)?;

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
            model: OpenBlob::for_model(reader, job.pool_id, path),
        };
        let previous_set = previous.as_ref().map_or(&[][..], |previous| &previous.contributions);
        let event = (!is_repair).then(|| version.create_event(previous_set));
        Ok(Candidate { version: Arc::new(version), event })
    }
}
