//! Merges a version that is not the served one. One derivation of each size class runs at a time, at a
//! lower priority than publishing, and never takes the disk space that is reserved for publishing.

use std::{io, sync::Arc, time::Duration};

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_merge::{Engine, EngineOptions, MergeError};
use mergemesh_quota::{Account, FairQueue};
use mergemesh_store::{Purpose, is_disk_full};
use mergemesh_types::{Hash, PayloadId};
use tokio::{sync::oneshot, time::Instant};

use super::{Archive, SingleFlight, VersionDescription};
use crate::{
    blob::{Model, OpenBlob},
    merger::{SIZE_CLASS_COUNT, compute_traffic_size, find_size_class},
    space::Demand,
    threads::spawn_thread,
};

const MAX_QUEUED_DERIVATIONS: usize = 8;
/// Not the lowest priority, since the threads briefly hold locks that publishing needs.
const DERIVE_THREAD_NICENESS: i32 = 10;

pub(super) struct Deriver {
    queue: SingleFlight<OpenBlob>,
    running: [FairQueue; SIZE_CLASS_COUNT],
    thread_count: usize,
}

impl Deriver {
    pub fn new(thread_count: usize) -> Self {
        let queue = SingleFlight::new(MAX_QUEUED_DERIVATIONS, "derivations of other versions");
        Self { queue, running: std::array::from_fn(|_| FairQueue::new(1)), thread_count }
    }

    /// Returns the queue of the derivations that are about as large, if each reads its whole set.
    fn select_queue(&self, base_size: u64, delta_count: usize) -> &FairQueue {
        &self.running[find_size_class(compute_traffic_size(base_size, delta_count))]
    }
}

fn convert_io_error(error: io::Error) -> ApiError {
    let code = if is_disk_full(&error) { ErrorCode::DiskFull } else { ErrorCode::Internal };
    ApiError::new(code, format!("this node cannot write the version's model: {error}"))
}

impl Archive {
    /// Returns the model of `description`, and caches it. The merge starts after `wait_for_payloads`.
    /// `expected_hash` is `None` for a set that no node is known to have published.
    pub async fn derive_model(
        self: &Arc<Self>,
        account: &Account,
        description: &VersionDescription,
        base_size: u64,
        expected_hash: Option<Hash>,
        wait_for_payloads: impl Future<Output = Result<(), ApiError>> + Send + 'static,
    ) -> Result<OpenBlob, ApiError> {
        let key = (description.pool_id, description.set_digest);
        let (archive, description, task_account) =
            (self.clone(), description.clone(), account.clone());
        let task = async move {
            let payload_ids = description.contributions.iter().map(|entry| entry.get_payload_id());
            let _hold = archive.storage.hold_payloads(payload_ids);
            wait_for_payloads.await?;
            let queue = archive.deriver.select_queue(base_size, description.contributions.len());
            let _running = queue.wait_for_permit(&task_account).await;
            let (merge_archive, merged) = (archive.clone(), description.clone());
            let (sender, result) = oneshot::channel();
            spawn_thread(&archive.tasks.runtime, "derive", DERIVE_THREAD_NICENESS, move || {
                let _ = sender.send(merge_archive.merge_description(&merged, expected_hash));
            });
            let describe_panic = |_| ApiError::new(ErrorCode::Internal, "the derivation panicked");
            let model = result.await.map_err(describe_panic)??;
            let model_hash = model.get_blob().hash;
            archive.cache_version(&VersionDescription { model_hash, ..description }, Some(&model));
            Ok(model)
        };
        self.deriver.queue.run_task(&self.tasks, account, key, task).await
    }

    fn convert_merge_error(self: &Arc<Self>, error: MergeError) -> ApiError {
        let MergeError::UnreadablePayload { payload_hash, cause } = &error else {
            return ApiError::new(ErrorCode::Internal, error);
        };
        self.storage.report_read_error(PayloadId(*payload_hash), cause);
        ApiError::new(ErrorCode::CatchingUp, error)
    }

    fn merge_description(
        self: &Arc<Self>,
        description: &VersionDescription,
        expected_hash: Option<Hash>,
    ) -> Result<OpenBlob, ApiError> {
        let VersionDescription { pool_id, set_digest, recipe, contributions, .. } = description;
        let open_payload = |hash: &Hash| self.merger.open_payload(hash);
        let open_new_engine = || {
            let thread_count = self.deriver.thread_count;
            let options = EngineOptions { thread_count, ..EngineOptions::default() };
            Engine::open(recipe, &open_payload, options)
                .map(Arc::new)
                .map_err(|error| self.convert_merge_error(error))
        };
        let pool_engine = self.merger.get_engine(pool_id).filter(|_| !description.has_other_recipe);
        let engine = pool_engine.map_or_else(open_new_engine, Ok)?;
        let size = engine.get_model_size();
        let name = format!("models/{pool_id}.derived.{:016x}", rand::random::<u64>());
        let path = self.disk.directory.get_path(&name);
        let create_file = || self.disk.reserve.create_blob_file(Purpose::Payload, &path, size);
        let (writer, path) = self
            .space
            .allocate_with_eviction(Demand::Read(size), Duration::ZERO, create_file)
            .map_err(convert_io_error)?;

        let derive_with = |engine: Arc<Engine>| {
            engine
                .derive_set(contributions, &open_payload, &writer)
                .map_err(|error| self.convert_merge_error(error))
        };
        let (start, mut merged) = (Instant::now(), derive_with(engine)?);
        let model_hash = expected_hash.unwrap_or(merged.model.hash);
        if merged.model.hash != model_hash {
            tracing::error!(%set_digest, "a derived model has the wrong hash; merging its whole set");
            merged = derive_with(open_new_engine()?)?;
        }
        let (delta_count, duration) = (merged.delta_count, start.elapsed());
        tracing::debug!(%set_digest, delta_count, ?duration, "derived a version");
        if merged.model.hash != model_hash {
            let message = format!(
                "version {set_digest} was published with model hash {model_hash}, but this node derived {}",
                merged.model.hash
            );
            return Err(ApiError::new(ErrorCode::Internal, message));
        }
        let model =
            writer.into_reader(model_hash).and_then(Model::for_file).map_err(convert_io_error)?;
        let model = OpenBlob::for_model(model, *pool_id, path.into());
        self.merger.add_unserved_model(&model);
        if expected_hash.is_none() && !description.has_other_recipe {
            self.record_variant(
                &VersionDescription { model_hash, ..description.clone() },
                Default::default(),
            )
            .map_err(convert_io_error)?;
        }
        Ok(model)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_derivation_waits_only_for_one_of_its_size_class() {
        let (deriver, account) = (Deriver::new(1), Account::default());
        let try_start = async |base_size, delta_count| {
            let permit = deriver.select_queue(base_size, delta_count).wait_for_permit(&account);
            tokio::time::timeout(Duration::from_secs(1), permit).await.ok()
        };
        let _large_permit = try_start(16 << 20, 30).await.unwrap();
        assert!(try_start(1 << 10, 1).await.is_some(), "a small derivation has waited");
        assert!(try_start(16 << 20, 40).await.is_none(), "two large derivations have run at once");
    }
}
