//! Pool creation, pushes and retractions.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::Stream;
use mergemesh_api::{
    ApiError, ErrorCode, PoolAddress, PoolCreated, PoolParameters, Principal, PushParameters,
    PushResponse, RetractResponse, Revision, Role,
};
use mergemesh_merge::{Recipe, RecipeOptions};
use mergemesh_protocol::{Event, Requester, WriteAck, WriteError, WriteRequest};
use mergemesh_tensor::{Ingest, IngestLimits, Layout};
use mergemesh_types::{Hash, Weight};
use tokio::sync::oneshot;

use super::{
    POLL_INTERVAL, check_caught_up, convert_write_error, describe_missing_pool,
    upload::{UploadedFile, convert_disk_error},
};
use crate::{
    Node,
    driver::{State, run_and_wait},
};

/// A push waits for the pool's base only while its transfer has progressed within this time.
const BASE_STALL_TIMEOUT: Duration = Duration::from_secs(4);

type WriteResult = oneshot::Receiver<Result<WriteAck, WriteError>>;

fn create_requester(principal: &Principal) -> Requester {
    Requester { team: principal.team.clone(), is_admin: principal.role == Role::Admin }
}

pub(super) async fn wait_for_result(result: WriteResult) -> Result<WriteAck, WriteError> {
    // The sender is dropped at shutdown, in either phase.
    result.await.unwrap_or(Err(WriteError::OutcomeUnknown { committed_count: 0 }))
}

pub(super) async fn wait_for_ack(result: WriteResult) -> Result<WriteAck, ApiError> {
    wait_for_result(result).await.map_err(convert_write_error)
}

impl Node {
    pub(super) fn start_write(
        &self,
        state: &mut State,
        request: WriteRequest,
        upload_time: Duration,
    ) -> WriteResult {
        let (request_id, (sender, receiver)) = (state.allocate_id(), oneshot::channel());
        if !self.0.shutdown.is_cancelled() {
            state.write_waiters.insert(request_id, sender);
        }
        self.0.handle_locked_event(state, Event::Write { request_id, request, upload_time });
        receiver
    }

    pub(crate) async fn write(&self, request: WriteRequest) -> Result<WriteAck, ApiError> {
        let result = self.start_write(&mut self.0.lock_state(), request, Duration::ZERO);
        wait_for_ack(result).await
    }

    pub(super) async fn write_upload(
        &self,
        upload: UploadedFile,
        request: WriteRequest,
    ) -> Result<WriteAck, ApiError> {
        let (UploadedFile { file, mut path, mut progress }, mut is_durable) = (upload, false);
        let result = loop {
            {
                let mut state = self.0.lock_state();
                // An existing file may be one of the three copies of an acknowledged write.
                if is_durable || !state.core.has_any_file(&file.blob.hash) {
                    path.keep_file();
                    self.0.handle_locked_event(
                        &mut state,
                        Event::FileUploaded { file, is_durable, upload_key: progress.finish() },
                    );
                    break self.start_write(&mut state, request, progress.start_time.elapsed());
                }
            }
            let driver = self.0.clone();
            path = run_and_wait(move || driver.disk.blobs.sync_upload(file, path))
                .await
                .map_err(convert_disk_error)?;
            is_durable = true;
        };
        wait_for_ack(result).await
    }

    pub async fn create_pool(
        &self,
        name: &str,
        parameters: PoolParameters,
        body: impl Stream<Item = Result<Bytes, ApiError>>,
    ) -> Result<PoolCreated, ApiError> {
        let PoolParameters { strategy, density, lambda, normalize, mask } = parameters;
        let options = RecipeOptions { strategy, density, lambda, normalize, mask };
        let convert_error = |error| ApiError::new(ErrorCode::InvalidParameter, error);
        options.validate().map_err(convert_error)?;
        check_caught_up(&self.0.lock_state().core)?;
        let upload = self.receive_upload(Ingest::for_base(IngestLimits::default()), body).await?;
        let base = upload.file.blob;
        self.admit_new_pool(name, base.size).await?;
        let recipe = Recipe::new(base.hash, &options).map_err(convert_error)?;
        let request =
            WriteRequest::CreatePool { name: name.to_owned(), recipe: recipe.to_bytes(), base };
        let ack = self.write_upload(upload, request).await?;
        Ok(PoolCreated {
            generation: self.get_generation(&ack.subject_id),
            pool: name.to_owned(),
            recipe_hash: recipe.compute_hash(),
            duplicate: ack.is_duplicate,
            replicas: ack.replicas.to_vec(),
        })
    }

    pub async fn push(
        &self,
        address: &PoolAddress,
        principal: &Principal,
        parameters: PushParameters,
        body: impl Stream<Item = Result<Bytes, ApiError>>,
    ) -> Result<PushResponse, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        let base_layout = self.load_base_layout(address, pool_id).await?;
        let weight = parameters.weight.unwrap_or(Weight::ONE);
        let ingest = Ingest::for_delta(base_layout, weight, IngestLimits::default());
        let upload = self.receive_upload(ingest, body).await?;
        let payload = upload.file.blob;
        let revision = match parameters.revision.unwrap_or(Revision::Number(0)) {
            Revision::Number(number) => Some(number),
            Revision::Next => None,
        };
        let (label, requester) = (parameters.label, create_requester(principal));
        let request = WriteRequest::Push { pool_id, payload, revision, weight, label, requester };
        let ack = self.write_upload(upload, request).await?;
        let (contribution_id, team, size) = (ack.subject_id, &principal.team, payload.size);
        tracing::info!(pool = %address, %contribution_id, team, size, "pushed a contribution");
        Ok(PushResponse {
            contribution_id,
            payload_hash: payload.hash,
            revision: ack.revision,
            duplicate: ack.is_duplicate,
            replicas: ack.replicas.to_vec(),
        })
    }

    pub async fn retract(
        &self,
        address: &PoolAddress,
        contribution_id: Hash,
        principal: &Principal,
    ) -> Result<RetractResponse, ApiError> {
        let (pool_id, requester) = (self.resolve_pool(address).await?, create_requester(principal));
        let ack = self.write(WriteRequest::Retract { pool_id, contribution_id, requester }).await?;
        Ok(RetractResponse { contribution_id, replicas: ack.replicas.to_vec() })
    }

    /// Returns the layout that deltas must match, and waits for the base if it is still arriving.
    pub(super) async fn load_base_layout(
        &self,
        address: &PoolAddress,
        pool_id: Hash,
    ) -> Result<Arc<Layout>, ApiError> {
        let describe_absence = || {
            ApiError::new(
                ErrorCode::CatchingUp,
                format!("this node does not hold the base of pool {address} yet"),
            )
        };
        let file = loop {
            {
                let state = self.0.lock_state();
                if let Some(layout) =
                    state.pools.get(&pool_id).and_then(|pool| pool.base_layout.clone())
                {
                    return Ok(layout);
                }
                let definition = state
                    .core
                    .get_pools()
                    .get_pool(&pool_id)
                    .and_then(|pool| pool.get_definition());
                let base_hash = definition.ok_or_else(|| describe_missing_pool(address))?.base.hash;
                if let Some(file) = state.core.get_file(&base_hash) {
                    break file;
                }
                let idle_time = state.core.get_transfer_idle_time(&base_hash);
                idle_time.filter(|time| *time < BASE_STALL_TIMEOUT).ok_or_else(describe_absence)?;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        let driver = self.0.clone();
        let layout =
            run_and_wait(move || Layout::read(&driver.disk.blobs.open_reader(file)?)).await;
        let layout = Arc::new(layout.map_err(|_| {
            self.0.handle_event(Event::FileUnreadable(file));
            describe_absence()
        })?);
        if let Some(pool) = self.0.lock_state().pools.get_mut(&pool_id) {
            pool.base_layout = Some(layout.clone());
        }
        Ok(layout)
    }
}
