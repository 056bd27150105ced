//! Pool creation, pushes and retractions.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::Stream;
use mergemesh_api::{
    ApiError, ErrorCode, PoolAddress, PoolCreated, Principal, PushParameters, PushResponse,
    RecipeParameters, RetractResponse, Revision, Role,
};
use mergemesh_crdt::{AddDetails, Pool};
use mergemesh_merge::{Density, Recipe, RecipeOptions, TieGroups};
use mergemesh_protocol::{
    BaseProblem, Requester, SlotPush, SlotTarget, WriteAck, WriteError, WriteRequest,
};
use mergemesh_tensor::{Ingest, IngestLimits, Layout};
use mergemesh_types::{BlobRef, Hash, PayloadId, Weight};

use super::{
    check_caught_up, convert_recipe_parameters, convert_write_error, describe_missing_pool,
    slots::{create_guard, create_outcome},
    upload::{DeltaRules, UploadedFile, convert_disk_error, convert_ingest_error},
};
use crate::{
    Node,
    driver::{StateCondition, WriteResult},
    threads::run_and_wait,
};

pub(super) fn create_requester(principal: &Principal) -> Requester {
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
    pub(crate) async fn write(&self, request: WriteRequest) -> Result<WriteAck, ApiError> {
        let result = self.0.driver.prepare_write().start_write(request, Duration::ZERO);
        wait_for_ack(result).await
    }

    pub(super) async fn write_upload(
        &self,
        upload: UploadedFile,
        request: WriteRequest,
    ) -> Result<WriteAck, ApiError> {
        let (UploadedFile { file, mut path, mut progress, .. }, mut is_durable) = (upload, false);
        let result = loop {
            {
                let mut write = self.0.driver.prepare_write();
                match write.check_base(file) {
                    Ok(()) => {}
                    // The held file of this payload stays, since the upload's base needs it.
                    Err(BaseProblem::Cycle) => {
                        break write.start_write(request, progress.start_time.elapsed());
                    }
                    Err(BaseProblem::NotHeld) => {
                        let message = "this node has lost the pool's base; nothing was changed";
                        return Err(ApiError::new(ErrorCode::CatchingUp, message));
                    }
                }
                // An existing file may be one of the three copies of an acknowledged write.
                if is_durable || !write.has_any_file(&file.get_payload_id()) {
                    path.keep_file();
                    write.add_upload(file, is_durable, progress.finish());
                    break write.start_write(request, progress.start_time.elapsed());
                }
            }
            let disk = self.0.components.disk.clone();
            path = run_and_wait(move || disk.blobs.sync_upload(file, path))
                .await
                .map_err(convert_disk_error)?;
            is_durable = true;
        };
        wait_for_ack(result).await
    }

    pub async fn create_pool(
        &self,
        name: &str,
        parameters: RecipeParameters,
        body: impl Stream<Item = Result<Bytes, ApiError>>,
    ) -> Result<PoolCreated, ApiError> {
        let options = convert_recipe_parameters(parameters);
        let convert_error = |error| ApiError::new(ErrorCode::InvalidParameter, error);
        options.validate().map_err(convert_error)?;
        check_caught_up(&self.read_state().core)?;
        let is_new =
            self.read_state().core.get_pools().iter_existing().all(|pool| pool.1.name != name);
        let upload =
            self.receive_upload(Ingest::for_base(IngestLimits::default()), is_new, body).await?;
        let base = upload.file.blob.get_payload();
        let recipe = match self.find_existing_recipe(name, base.hash, &options) {
            Some(recipe) => recipe,
            None => {
                let (disk, file) = (self.0.components.disk.clone(), upload.file);
                let find_groups = move || TieGroups::find_in_base(&disk.blobs.open_reader(file)?);
                let tie_groups = run_and_wait(find_groups).await.map_err(convert_ingest_error)?;
                Recipe::new(base.hash, &options, tie_groups).map_err(convert_error)?
            }
        };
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

    /// Returns the recipe of a pool `name` that the same request created, under the defaults of
    /// that pool's spec version.
    fn find_existing_recipe(
        &self,
        name: &str,
        base_hash: Hash,
        options: &RecipeOptions,
    ) -> Option<Recipe> {
        (self.read_state().core.get_pools().iter_existing())
            .filter(|pool| pool.1.name == name && pool.1.base.hash == base_hash)
            .filter_map(|pool| Recipe::from_bytes(&pool.1.recipe).ok())
            .find(|recipe| recipe.matches_options(options) == Ok(true))
    }

    pub async fn push(
        &self,
        address: &PoolAddress,
        principal: &Principal,
        parameters: PushParameters,
        body_size: Option<u64>,
        body: impl Stream<Item = Result<Bytes, ApiError>>,
    ) -> Result<PushResponse, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        let (base, base_layout, trim_density) = self.load_base(address, pool_id).await?;
        let PushParameters {
            weight, label, revision, slot, replaces, stage, head, request_id, ..
        } = parameters.clone();
        let target = slot.map(SlotTarget::Named).or(replaces.map(SlotTarget::Replaces));
        // The slot's weight is known only at the commit, so the elements must fit with any.
        let max_weight = weight.unwrap_or(if target.is_some() { Weight::MAX } else { Weight::ONE });
        let rules = DeltaRules { base, base_layout, max_weight, trim_density };
        let duplicate = match parameters.duplicate_of {
            Some(hash) => Some(self.check_duplicate(pool_id, principal, hash, &rules).await),
            None => None,
        };
        // A known payload may be that of a retry, which only the write's plan recognizes.
        if !matches!(duplicate, Some(Ok(_))) {
            self.check_push_policy(pool_id, principal, &parameters).await?;
        }
        self.check_parent_slot(address, pool_id, &principal.team, &parameters).await?;
        let ((payload, norm), upload) = match duplicate {
            Some(result) => (result?, None),
            None => {
                let upload = self.receive_delta(rules, body_size, body).await?;
                ((upload.file.blob.get_payload(), upload.norm), Some(upload))
            }
        };
        let details = AddDetails { norm, parent: parameters.parent, staging_id: None };
        let revision = match revision.unwrap_or(Revision::Number(0)) {
            Revision::Number(number) => Some(number),
            Revision::Next => None,
        };
        let requester = create_requester(principal);
        let request = match target.or(stage.then_some(SlotTarget::Implicit)) {
            None => {
                WriteRequest::Push { pool_id, payload, revision, weight, label, details, requester }
            }
            Some(target) => {
                let guard = create_guard(head, request_id.as_deref());
                WriteRequest::SlotPush(SlotPush {
                    pool_id,
                    payload,
                    revision,
                    weight,
                    label,
                    details,
                    requester,
                    target,
                    is_staged: stage,
                    guard,
                })
            }
        };
        let ack = match upload {
            Some(upload) => self.write_upload(upload, request).await?,
            None => self.write_duplicate(payload, request).await?,
        };
        let (contribution_id, team, size) = (ack.subject_id, &principal.team, payload.size);
        tracing::info!(pool = %address, %contribution_id, team, size, "pushed a contribution");
        Ok(PushResponse {
            contribution_id,
            payload_hash: payload.hash,
            revision: ack.revision,
            outcome: create_outcome(&ack.slots),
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
        let live_in = self.list_pools_with_payloads(&pool_id, &[contribution_id]);
        Ok(RetractResponse { contribution_id, live_in, replicas: ack.replicas.to_vec() })
    }

    async fn load_base(
        &self,
        address: &PoolAddress,
        pool_id: Hash,
    ) -> Result<(BlobRef, Arc<Layout>, Option<Density>), ApiError> {
        let layout = self.load_base_layout(address, pool_id).await?;
        let state = self.read_state();
        let definition = state.core.get_pools().get_pool(&pool_id).and_then(Pool::get_definition);
        let definition = definition.ok_or_else(|| describe_missing_pool(address))?;
        let recipe = Recipe::from_bytes(&definition.recipe).ok();
        Ok((definition.base, layout, recipe.and_then(|recipe| recipe.get_trim_density())))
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
            let condition = {
                let state = self.read_state();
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
                if let Some(file) = state.core.get_file(&PayloadId(base_hash)) {
                    break file;
                }
                Some(StateCondition::BlobHeldOrStalled(PayloadId(base_hash)))
                    .filter(|condition| !state.is_condition_met(*condition))
            };
            if !self.0.driver.wait_until(condition.ok_or_else(describe_absence)?).await {
                return Err(describe_absence());
            }
        };
        let (storage, base_id) = (self.0.components.storage.clone(), file.get_payload_id());
        let open_base = move || {
            storage.open_base(&base_id).inspect_err(|_| storage.report_unreadable_blob(&base_id))
        };
        let (_, base) = run_and_wait(open_base).await.map_err(|_| describe_absence())?;
        let layout = base.get_layout().clone();
        self.0.driver.cache_base_layout(&pool_id, &layout);
        Ok(layout)
    }
}
