//! Merges a version that is not the served one. One derivation runs at a time, at a lower
//! priority than publishing, and never takes the disk space that is reserved for publishing.

use std::{io, sync::Arc, time::Duration};

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_merge::{Engine, EngineOptions, MergeError};
use mergemesh_protocol::Event;
use mergemesh_quota::FairQueue;
use mergemesh_store::{Purpose, is_disk_full};
use mergemesh_types::Hash;
use tokio::{sync::oneshot, time::Instant};

use super::{SingleFlight, VersionDescription};
use crate::{Node, OpenBlob, driver::Driver, threads::spawn_thread};

const MAX_QUEUED_DERIVATIONS: usize = 8;
/// Not the lowest priority, since the threads briefly hold locks that publishing needs.
const DERIVE_THREAD_NICENESS: i32 = 10;
const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(5);
const PAYLOAD_POLL_INTERVAL: Duration = Duration::from_millis(25);

pub(super) struct Deriver {
    queue: SingleFlight<OpenBlob>,
    running: FairQueue,
    thread_count: usize,
}

impl Deriver {
    pub fn new(thread_count: usize) -> Self {
        let queue = SingleFlight::new(MAX_QUEUED_DERIVATIONS, "derivations of other versions");
        Self { queue, running: FairQueue::new(1), thread_count }
    }
}

fn convert_io_error(error: io::Error) -> ApiError {
    let code = if is_disk_full(&error) { ErrorCode::DiskFull } else { ErrorCode::Internal };
    ApiError::new(code, format!("this node cannot write the version's model: {error}"))
}

impl Node {
    /// Returns the model of `description`, and caches it.
    pub(crate) async fn derive_model(
        &self,
        description: &VersionDescription,
    ) -> Result<OpenBlob, ApiError> {
        let key = (description.pool_id, description.set_digest);
        let (driver, description) = (self.0.clone(), description.clone());
        let account = self.get_account().clone();
        let task = async move {
            driver.wait_for_payloads(&description).await?;
            let _running = driver.archive.deriver.running.wait_for_permit(&account).await;
            let (merge_driver, merged) = (driver.clone(), description.clone());
            let (sender, result) = oneshot::channel();
            spawn_thread(&driver.runtime, "derive", DERIVE_THREAD_NICENESS, move || {
                let _ = sender.send(merge_driver.merge_description(&merged));
            });
            let describe_panic = |_| ApiError::new(ErrorCode::Internal, "the derivation panicked");
            let model = result.await.map_err(describe_panic)??;
            driver.cache_version(&description, Some(&model));
            Ok(model)
        };
        self.0.archive.deriver.queue.run_task(self, key, task).await
    }
}

impl Driver {
    async fn wait_for_payloads(&self, description: &VersionDescription) -> Result<(), ApiError> {
        let deadline = Instant::now() + PAYLOAD_TIMEOUT;
        let mut missing = description.contributions.to_vec();
        loop {
            // A retracted payload will not arrive, and fails the merge.
            missing = self
                .map_in_batches(description.pool_id, &missing, |core, set, entry| {
                    let hash = &entry.payload_hash;
                    (core.get_file(hash).is_none() && set.get_live(hash).is_some())
                        .then_some(*entry)
                })
                .await;
            let Some(first) = missing.first() else { return Ok(()) };
            if Instant::now() > deadline {
                let id = first.contribution_id;
                let message =
                    format!("this node is still fetching contribution {id} of the version");
                return Err(ApiError::new(ErrorCode::CatchingUp, message));
            }
            tokio::time::sleep(PAYLOAD_POLL_INTERVAL).await;
        }
    }

    fn convert_merge_error(self: &Arc<Self>, error: MergeError) -> ApiError {
        let MergeError::UnreadablePayload { payload_hash, .. } = &error else {
            return ApiError::new(ErrorCode::Internal, error);
        };
        let file = self.lock_state().core.get_file(payload_hash);
        file.into_iter().for_each(|file| self.handle_event(Event::FileUnreadable(file)));
        ApiError::new(ErrorCode::CatchingUp, error)
    }

    fn merge_description(
        self: &Arc<Self>,
        description: &VersionDescription,
    ) -> Result<OpenBlob, ApiError> {
        let VersionDescription { pool_id, set_digest, model_hash, recipe, contributions, .. } =
            description;
        let open_payload = |hash: &Hash| self.open_payload(hash);
        let open_new_engine = || {
            let thread_count = self.archive.deriver.thread_count;
            let options = EngineOptions { thread_count, ..EngineOptions::default() };
            Engine::open(recipe, &open_payload, options)
                .map(Arc::new)
                .map_err(|error| self.convert_merge_error(error))
        };
        let merger = self.lock_state().pools.get(pool_id).and_then(|pool| pool.merger.clone());
        let engine =
            merger.and_then(|merger| merger.get_engine()).map_or_else(open_new_engine, Ok)?;
        let size = engine.get_model_size();
        let name = format!("models/{pool_id}.derived.{:016x}", rand::random::<u64>());
        let path = self.disk.directory.get_path(&name);
        let create_file = || self.disk.reserve.create_blob_file(Purpose::Payload, &path, size);
        let (writer, path) = self
            .allocate_with_eviction(size, Duration::ZERO, create_file)
            .map_err(convert_io_error)?;

        let derive_with = |engine: Arc<Engine>| {
            engine
                .derive_set(contributions, &open_payload, &writer)
                .map_err(|error| self.convert_merge_error(error))
        };
        let (start, mut merged) = (Instant::now(), derive_with(engine)?);
        if merged.model.hash != *model_hash {
            tracing::error!(%set_digest, "a derived model has the wrong hash; merging its whole set");
            merged = derive_with(open_new_engine()?)?;
        }
        let (delta_count, duration) = (merged.delta_count, start.elapsed());
        tracing::debug!(%set_digest, delta_count, ?duration, "derived a version");
        if merged.model.hash != *model_hash {
            let message = format!(
                "version {set_digest} was published with model hash {model_hash}, but this node derived {}",
                merged.model.hash
            );
            return Err(ApiError::new(ErrorCode::Internal, message));
        }
        let reader = writer.into_reader(*model_hash).map_err(convert_io_error)?;
        Ok(OpenBlob::for_model(reader, *pool_id, path.into()))
    }
}
