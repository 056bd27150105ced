//! Pushes and retractions.

use std::{pin::pin, sync::Arc};

use bytes::Bytes;
use futures::Stream;
use mergemesh_api::{
    ApiError, ErrorCode, IdList, PoolAddress, Principal, PushParameters, PushResponse,
    RetractParameters, RetractResponse, Revision,
};
use mergemesh_crdt::{AddDetails, Pool};
use mergemesh_merge::{Density, Recipe};
use mergemesh_protocol::{SlotPush, SlotTarget, WriteRequest};
use mergemesh_tensor::Layout;
use mergemesh_types::{BlobRef, Hash, Weight};

use crate::{
    Node,
    service::{
        contributions::{
            retries::{convert_retry_error, is_unavailability_error},
            slots::{create_guard, create_outcome},
        },
        describe_missing_pool,
        upload::DeltaRules,
        writes::create_requester,
    },
};

impl Node {
    pub async fn push(
        &self,
        address: &PoolAddress,
        principal: &Principal,
        parameters: PushParameters,
        body_size: Option<u64>,
        content_type: Option<&str>,
        body: impl Stream<Item = Result<Bytes, ApiError>>,
    ) -> Result<PushResponse, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        let (base, base_layout, trim_density) = self.load_base(address, pool_id).await?;
        let PushParameters {
            weight, label, revision, slot, replaces, stage, head, request_id, ..
        } = parameters.clone();
        let target = slot.map(SlotTarget::Named).or(replaces.map(SlotTarget::Replaces));
        // The slot's weight is known only at the commit, so the write's plan checks that one.
        let max_weight = weight.unwrap_or(Weight::ONE);
        let rules = DeltaRules {
            pool_id,
            team: principal.team.clone(),
            base,
            base_layout,
            max_weight,
            trim_density,
        };
        let mut duplicate = match parameters.duplicate_of {
            Some(hash) => Some(self.check_duplicate(pool_id, principal, hash, &rules).await),
            None => None,
        };
        // A duplicate transfers nothing.
        if !matches!(duplicate, Some(Ok(_))) {
            self.check_push_rate(&pool_id, principal)?;
            self.check_undeclared_delta(address, pool_id, &principal.team, &parameters)?;
        }
        let buffered_size = if duplicate.is_some() { Some(0) } else { body_size };
        let memory_permit = self.reserve_upload_memory(buffered_size).await?;
        // A known payload may be that of a retry, which only the write's plan recognizes.
        let mut body = pin!(body);
        // A client that encodes its body has offered the hash of a duplicate before.
        let is_body_plain = content_type != Some(mergemesh_codec::CONTENT_TYPE);
        if !matches!(duplicate, Some(Ok(_)))
            && let Err(refusal) = self.check_push_policy(pool_id, principal, &parameters).await
        {
            let may_be_retry = duplicate.is_none()
                && (refusal.code == ErrorCode::Forbidden || is_unavailability_error(&refusal))
                && is_body_plain;
            if !may_be_retry {
                return Err(refusal);
            }
            let retried = self.find_retried_payload(pool_id, principal, &rules, &mut body).await;
            duplicate = Some(Ok(retried.ok_or(refusal)?));
        }
        if let Err(error) =
            self.check_parent_slot(address, pool_id, &principal.team, &parameters).await
        {
            if duplicate.is_none() && is_body_plain && is_unavailability_error(&error) {
                duplicate =
                    self.find_retried_payload(pool_id, principal, &rules, &mut body).await.map(Ok);
            }
            return Err(convert_retry_error(error, || matches!(duplicate, Some(Ok(_)))));
        }
        let ((payload, norm), upload) = match duplicate {
            Some(result) => (result?, None),
            None => {
                let upload = self.receive_delta(rules.clone(), body_size, body).await?;
                if !parameters.force {
                    let delta = (upload.file, upload.sample.clone());
                    self.check_plausibility(delta.clone(), rules).await?;
                    if parameters.parent.is_none() {
                        self.check_lineage(address, pool_id, &principal.team, delta).await?;
                    }
                }
                ((upload.file.blob.get_payload(), upload.norm), Some(upload))
            }
        };
        drop(memory_permit);
        let parent = parameters.parent.filter(|it| Some(*it) != self.find_base_digest(&pool_id));
        let details = AddDetails { norm, parent, staging_id: None };
        let revision = match revision.unwrap_or(Revision::Number(0)) {
            Revision::Number(number) => Some(number),
            Revision::Next => None,
        };
        let requester = create_requester(principal);
        let equivalent_hashes = IdList::get_ids(&parameters.earlier_payloads);
        self.check_equivalent_payloads(&pool_id, &payload.hash, equivalent_hashes, &requester)?;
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
        let token_id = self.2.as_deref().map(|request| &request.claims.token_id);
        let (payload_hash, team, size) = (payload.hash, &principal.team, payload.size);
        // A push can take effect without an acknowledgement, as after its client has disconnected.
        tracing::info!(pool = %address, %payload_hash, team, token_id, "started to replicate a push");
        let ack = match upload {
            Some(upload) => self.write_upload(upload, request).await?,
            None => match self.write_duplicate(payload, request).await {
                // The retry's body was not stored, and the client cannot fall back to an upload.
                Err(error)
                    if error.code == ErrorCode::NotFound && parameters.duplicate_of.is_none() =>
                {
                    let message = format!(
                        "an earlier request has pushed payload {}, and this node holds no copy to confirm",
                        payload.hash
                    );
                    return Err(ApiError::new(ErrorCode::OutcomeUnknown, message));
                }
                result => result?,
            },
        };
        let ack = self.narrow_write_id(&pool_id, ack);
        let contribution_id = ack.subject_id;
        tracing::info!(pool = %address, %contribution_id, team, token_id, size, "pushed a contribution");
        Ok(PushResponse {
            contribution_id,
            payload_hash,
            revision: ack.revision,
            outcome: create_outcome(&ack.slots),
            duplicate: ack.is_duplicate,
            replicas: ack.replicas.to_vec(),
            replica_regions: ack.replica_regions,
        })
    }

    pub async fn retract(
        &self,
        address: &PoolAddress,
        contribution_id: Hash,
        principal: &Principal,
        RetractParameters { conflict_id }: RetractParameters,
    ) -> Result<RetractResponse, ApiError> {
        let (pool_id, requester) = (self.resolve_pool(address).await?, create_requester(principal));
        let request = WriteRequest::Retract { pool_id, contribution_id, requester, conflict_id };
        let ack = self.synchronize_with_replicas(self.write(request)).await?;
        let live_in = self.list_live_copies(address, pool_id, &[contribution_id]).await;
        let (conflict_id, replicas) = (ack.slots.conflict_id, ack.replicas.to_vec());
        Ok(RetractResponse {
            contribution_id,
            live_in,
            folded_into: self.list_folding_pools(&pool_id, &[contribution_id]),
            kept_in: self.list_kept_versions(&pool_id, &[contribution_id]),
            conflict_id,
            replicas,
            replica_regions: ack.replica_regions,
        })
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
}
