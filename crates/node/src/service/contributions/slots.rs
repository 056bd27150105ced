//! Heads, activations, deactivations and rollbacks.

use std::{collections::BTreeSet, io, time::Duration};

use mergemesh_api::{
    ActivationParameters, ActivationResponse, ApiError, ContributionState, DeactivationParameters,
    ErrorCode, HeadParameters, HeadResponse, PoolAddress, Principal, RollbackParameters,
    RollbackPlan, RollbackResponse, SlotOutcome, VersionSelector, validate_slot_name,
};
use mergemesh_crdt::{OrSet, SlotKey, SlotName, Status};
use mergemesh_protocol::{
    Action, ActionKind, SlotAck, SlotGuard, WriteAck, WriteError, WriteRequest,
    compute_rollback_write_id,
};
use mergemesh_tensor::{Ingest, IngestError, IngestLimits};
use mergemesh_types::{Hash, Norm, VersionSlots, Weight, count_chunks};

use crate::{
    Node, OpenBlob, VersionDescription,
    service::{
        channels::pins::find_named_digest, contributions::retries::convert_retry_error,
        convert_write_error, describe_missing_pool, writes::create_requester,
    },
};

pub(crate) fn create_guard(head: Option<Hash>, request_id: Option<&str>) -> SlotGuard {
    SlotGuard { head, request_id: request_id.map(|text| Hash::hash_bytes(text.as_bytes())) }
}

pub(crate) fn convert_status(status: Status) -> ContributionState {
    match status {
        Status::Live => ContributionState::Live,
        Status::Inactive { .. } => ContributionState::Inactive,
        Status::Replaced { .. } => ContributionState::Replaced,
        Status::Retracted => ContributionState::Retracted,
    }
}

pub(crate) fn create_outcome(ack: &SlotAck) -> SlotOutcome {
    let membership = ack.membership.as_ref();
    SlotOutcome {
        state: membership.map_or(ContributionState::Inactive, |own| convert_status(own.status)),
        weight: membership.map_or(Weight::ONE, |own| own.weight),
        slot: membership.and_then(|own| own.slot.get_name()).map(str::to_owned),
        replaced: ack.replaced_id,
        write_id: ack.write_id,
    }
}

fn create_response(ack: WriteAck) -> ActivationResponse {
    ActivationResponse {
        contribution_id: ack.subject_id,
        outcome: create_outcome(&ack.slots),
        duplicate: ack.is_duplicate,
        replicas: ack.replicas.to_vec(),
        replica_regions: ack.replica_regions,
    }
}

/// Converts the error of a write that brings back the version `set_digest`.
pub(crate) fn convert_version_error(set_digest: Hash, error: WriteError) -> ApiError {
    let WriteError::Retracted { contribution_id, .. } = error else {
        return convert_write_error(error);
    };
    let message = format!(
        "version {set_digest} has contribution {contribution_id}, which was retracted and cannot return; nothing was changed"
    );
    ApiError::new(ErrorCode::Retracted, message)
}

/// Without a request id, attempts that name the same heads are one request.
fn compute_rollback_request_id(
    set_digest: Hash,
    request_id: Option<&str>,
    heads: &BTreeSet<Hash>,
) -> Hash {
    let request_bytes: Vec<u8> =
        request_id.map_or_else(|| heads.iter().flat_map(|head| head.0).collect(), Vec::from);
    Hash::hash_parts(&[&set_digest.0, &request_bytes])
}

/// Returns the norm of the payload.
pub(crate) fn validate_payload(
    mut ingest: Ingest,
    payload: &OpenBlob,
) -> Result<Norm, IngestError> {
    let mut buffer = Vec::new();
    for index in 0..count_chunks(payload.get_blob().size) {
        let chunk = payload.get_reader().read_chunk(index, &mut buffer)?;
        ingest.consume_bytes(chunk, &mut |_, _| io::Result::Ok(()))?;
    }
    let norm = Norm::from_square_sum(ingest.get_square_sum());
    ingest.finish().map(|_| norm)
}

impl Node {
    pub(crate) fn read_set<T>(
        &self,
        address: &PoolAddress,
        pool_id: &Hash,
        read: impl FnOnce(&OrSet) -> T,
    ) -> Result<T, ApiError> {
        let state = self.read_state();
        let pool = state.core.get_pools().get_pool(pool_id);
        pool.map(|pool| read(&pool.contributions)).ok_or_else(|| describe_missing_pool(address))
    }

    /// Asks the peers first, since the client may have just written through another node.
    pub async fn get_head(
        &self,
        address: &PoolAddress,
        principal: &Principal,
        parameters: HeadParameters,
    ) -> Result<HeadResponse, ApiError> {
        if parameters.slot.is_some() == parameters.contribution.is_some() {
            let message = "give either slot or contribution";
            return Err(ApiError::new(ErrorCode::InvalidParameter, message));
        }
        parameters.slot.as_deref().map(validate_slot_name).transpose()?;
        let pool_id = self.resolve_pool(address).await?;
        if !parameters.local {
            self.refresh_heads().await?;
        } else if let Some(contribution_id) = parameters.contribution {
            self.get_contribution(address, contribution_id).await?;
        }
        let head = self.read_set(address, &pool_id, |set| match parameters.contribution {
            Some(contribution_id) if set.get_tag(&contribution_id).is_none() => {
                Err(convert_write_error(WriteError::NotObserved { contribution_id }))
            }
            Some(contribution_id) => {
                Ok(set.create_client_head(set.get_contribution_head(&contribution_id)))
            }
            None => {
                let name = SlotName::Named(parameters.slot.unwrap_or_default());
                let slot = SlotKey { team: principal.team.clone(), name };
                Ok(set.create_client_head(set.get_slot_head(&slot)))
            }
        });
        Ok(HeadResponse { head: head?? })
    }

    /// A push has checked that its elements times its weight fit the merge's sums. A higher weight
    /// needs that check again, and so does a policy's limit on norms if the push recorded none. It
    /// returns the norm if it has read the payload.
    pub(crate) async fn validate_activation(
        &self,
        address: &PoolAddress,
        pool_id: Hash,
        contribution_id: Hash,
        weight: Option<Weight>,
        needs_norm: bool,
    ) -> Result<Option<Norm>, ApiError> {
        if self.read_set(address, &pool_id, |set| set.get_saved_by_id(&contribution_id))?.is_none()
        {
            self.synchronize_records().await?;
        }
        let unchecked = self.read_set(address, &pool_id, |set| {
            let saved = set.get_saved_by_id(&contribution_id);
            let not_observed = WriteError::NotObserved { contribution_id };
            let tag =
                set.get_tag(&contribution_id).ok_or_else(|| convert_write_error(not_observed))?;
            let memberships = set.list_memberships(&contribution_id);
            let is_checked = weight.is_none_or(|weight| {
                memberships.iter().any(|own| own.weight.to_f32() >= weight.to_f32())
            }) && !(needs_norm && tag.decode_details().norm.is_none());
            Ok::<_, ApiError>(saved.filter(|_| !is_checked))
        })??;
        let Some(saved) = unchecked else { return Ok(None) };
        let weight = weight.unwrap_or(Weight::MIN);
        let base_layout = self.load_base_layout(address, pool_id).await?;
        self.wait_for_payloads(pool_id, vec![saved.contribution]).await?;
        let convert_read_error =
            |error: &dyn ToString| ApiError::new(ErrorCode::CatchingUp, error.to_string());
        let payload = (self.open_payload(saved.contribution.payload_hash).await)
            .map_err(|error| convert_read_error(&error.message))?;
        let (node, ingest) =
            (self.clone(), Ingest::for_delta(base_layout, weight, IngestLimits::default()));
        self.run_decoding(saved.get_payload().size, move || {
            match validate_payload(ingest, &payload) {
                Err(IngestError::Io(error)) => {
                    payload.report_read_error(&*node.0.driver, &error);
                    Err(convert_read_error(&error))
                }
                result => result
                    .map(Some)
                    .map_err(|error| ApiError::new(ErrorCode::InvalidParameter, error)),
            }
        })
        .await
    }

    pub async fn activate_contribution(
        &self,
        address: &PoolAddress,
        contribution_id: Hash,
        principal: &Principal,
        ActivationParameters { weight, head, request_id }: ActivationParameters,
    ) -> Result<ActivationResponse, ApiError> {
        let (pool_id, requester) = (self.resolve_pool(address).await?, create_requester(principal));
        let needs_norm = self.is_norm_limited(&pool_id, principal);
        if (weight.is_some() || needs_norm)
            && let norm @ Some(_) = self
                .validate_activation(address, pool_id, contribution_id, weight, needs_norm)
                .await?
            && needs_norm
        {
            let describe_action = |_: &OrSet| Action { norm, ..Action::new(ActionKind::Selection) };
            self.check_policy(pool_id, principal, describe_action).await?;
        }
        let guard = create_guard(head, request_id.as_deref());
        let request = WriteRequest::Activate { pool_id, contribution_id, weight, requester, guard };
        let ack = self.narrow_write_id(&pool_id, self.write(request).await?);
        let (response, team) = (create_response(ack), &principal.team);
        tracing::info!(pool = %address, %contribution_id, team, "activated a contribution");
        Ok(response)
    }

    pub async fn deactivate_contribution(
        &self,
        address: &PoolAddress,
        contribution_id: Hash,
        principal: &Principal,
        DeactivationParameters { head, request_id }: DeactivationParameters,
    ) -> Result<ActivationResponse, ApiError> {
        let (pool_id, requester) = (self.resolve_pool(address).await?, create_requester(principal));
        let guard = create_guard(head, request_id.as_deref());
        let request = WriteRequest::Deactivate { pool_id, contribution_id, requester, guard };
        let ack = self.narrow_write_id(&pool_id, self.write_deactivation(request).await?);
        let (response, team) = (create_response(ack), &principal.team);
        tracing::info!(pool = %address, %contribution_id, team, "deactivated a contribution");
        Ok(response)
    }

    pub(crate) async fn describe_named_version(
        &self,
        address: &PoolAddress,
        version: String,
    ) -> Result<VersionDescription, ApiError> {
        let parameters = self.select_written_version(address, Some(version)).await?;
        self.describe_version(address, &parameters).await
    }

    async fn list_rollback_heads(
        &self,
        address: &PoolAddress,
        version: &VersionDescription,
        slots: &VersionSlots,
    ) -> Result<Vec<Hash>, ApiError> {
        self.refresh_heads().await?;
        let list_heads = |set: &OrSet| {
            let assignment = set.assign_slots(&version.contributions, slots)?;
            Ok(set.list_rollback_heads(&set.plan_rollback(&version.contributions, &assignment)))
        };
        let heads =
            self.run_bulk_read(|| self.read_set(address, &version.pool_id, list_heads)).await?;
        heads.map_err(convert_write_error)
    }

    pub async fn plan_rollback(
        &self,
        address: &PoolAddress,
        selector: String,
    ) -> Result<RollbackPlan, ApiError> {
        let version = self.describe_named_version(address, selector.clone()).await?;
        let manifest_hash = self.find_named_manifest(&version, Some(&selector));
        let slots = self.find_version_slots(&version, manifest_hash).await?;
        let heads = self.list_rollback_heads(address, &version, &slots).await?;
        Ok(RollbackPlan { set_digest: Some(version.set_digest), heads, manifest_hash })
    }

    /// Returns whether this node has the batch of an earlier attempt of the rollback.
    fn has_rollback_batch(
        &self,
        pool_id: Hash,
        parameters: &RollbackParameters,
        plan: Option<&RollbackPlan>,
    ) -> bool {
        let core = &self.read_state().core;
        let selected_digest = match VersionSelector::parse(Some(&parameters.version)) {
            Ok(VersionSelector::Digest(set_digest)) => Some(set_digest),
            Ok(VersionSelector::Name(name)) => find_named_digest(core, pool_id, name).ok(),
            _ => None,
        };
        let Some(set_digest) = plan.and_then(|plan| plan.set_digest).or(selected_digest) else {
            return false;
        };
        let heads = plan.into_iter().flat_map(|plan| plan.heads.iter().copied()).collect();
        let request_id =
            compute_rollback_request_id(set_digest, parameters.request_id.as_deref(), &heads);
        let write_id = compute_rollback_write_id(request_id);
        let pool = core.get_pools().get_pool(&pool_id);
        pool.is_some_and(|pool| pool.contributions.find_batch(write_id).is_some())
    }

    pub async fn roll_back_pool(
        &self,
        address: &PoolAddress,
        parameters: RollbackParameters,
        plan: Option<RollbackPlan>,
    ) -> Result<RollbackResponse, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        let has_earlier_attempt = || self.has_rollback_batch(pool_id, &parameters, plan.as_ref());
        let result = self.write_rollback(address, parameters.clone(), plan.clone()).await;
        result.map_err(|error| convert_retry_error(error, has_earlier_attempt))
    }

    async fn write_rollback(
        &self,
        address: &PoolAddress,
        RollbackParameters { version: selector, request_id }: RollbackParameters,
        plan: Option<RollbackPlan>,
    ) -> Result<RollbackResponse, ApiError> {
        let version = self.describe_named_version(address, selector.clone()).await?;
        // The slots may need a manifest that is still being fetched, and a stale plan needs none.
        if let Some(planned) = plan.as_ref().and_then(|plan| plan.set_digest)
            && planned != version.set_digest
        {
            let message = format!("the body is for version {planned}, not {}", version.set_digest);
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        let manifest_hash = (plan.as_ref().and_then(|plan| plan.manifest_hash))
            .or_else(|| self.find_named_manifest(&version, Some(&selector)));
        let slots = self.find_version_slots(&version, manifest_hash).await?;
        let heads = match plan {
            Some(plan) => plan.heads,
            None => self.list_rollback_heads(address, &version, &slots).await?,
        };
        let VersionDescription { pool_id, set_digest, contributions, .. } = version;
        let heads = BTreeSet::from_iter(heads);
        let request_id = compute_rollback_request_id(set_digest, request_id.as_deref(), &heads);
        let request =
            WriteRequest::Rollback { pool_id, set_digest, contributions, slots, heads, request_id };
        self.load_planned_records(&request)?;
        let result = self.prepare_write().start_write(request, Duration::ZERO);
        let WriteAck { replicas, replica_regions, is_duplicate, slots, .. } = self
            .wait_for_result(result)
            .await
            .map_err(|error| convert_version_error(set_digest, error))?;
        tracing::info!(pool = %address, %set_digest, slots.changed_count, "rolled back a pool");
        // An unchanged rollback confirms the batch of another request.
        let batch_id = slots.write_id.filter(|_| slots.changed_count > 0);
        Ok(RollbackResponse {
            set_digest,
            changed_count: slots.changed_count as u64,
            concurrent_count: slots.concurrent_count as u64,
            write_id: Some(self.create_wait_id(&pool_id, batch_id, None, &[])),
            duplicate: is_duplicate,
            replicas: replicas.to_vec(),
            replica_regions,
        })
    }
}
