//! A push that names its payload by hash, so that a duplicate needs no second upload.
//!
//! A hash proves no possession: listings show it to every team. So it works only for a payload that
//! the same team has pushed to the same pool, and any other team must upload the bytes.

use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use mergemesh_api::{
    ApiError, DuplicateParameters, DuplicateResponse, ErrorCode, PoolAddress, Principal, Role,
};
use mergemesh_protocol::{WriteAck, WriteRequest};
use mergemesh_tensor::IngestError;
use mergemesh_types::{BlobFile, BlobRef, Hash, Norm};

use crate::{
    Node,
    service::{
        contributions::slots::validate_payload,
        upload::{DeltaRules, convert_ingest_error},
    },
    threads::run_and_wait,
};

/// Every cause gets this answer, so it tells nothing about other teams' payloads.
fn describe_unknown_payload(payload_hash: Hash) -> ApiError {
    let message = format!(
        "this node holds no payload {payload_hash} that your team has pushed to this pool; push it without duplicate_of"
    );
    ApiError::new(ErrorCode::NotFound, message)
}

impl Node {
    /// Compares the sample with those of the team's held payloads in the pool, so that a client
    /// computes the hash of a large payload only if that is likely to save its upload.
    pub async fn find_duplicate(
        &self,
        address: &PoolAddress,
        principal: &Principal,
        DuplicateParameters { size, sample_hash, reference_hash, reference_size }: DuplicateParameters,
    ) -> Result<DuplicateResponse, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        let files: Vec<_> = {
            let state = self.read_state();
            let is_own = |file: &BlobFile| {
                let set = &state.core.get_pools().get_pool(&pool_id)?.contributions;
                let saved = set.get_saved(&file.blob.get_payload().hash)?;
                let mut adds = set.get_tag(&saved.contribution.contribution_id)?.decode_adds();
                Some(adds.any(|(_, add)| add.team == principal.team))
            };
            let files =
                state.core.iter_held_files().filter(|file| file.blob.get_payload().size == size);
            files.filter(|file| is_own(file) == Some(true)).collect()
        };
        let storage = self.0.components.storage.clone();
        let has_sample = move || {
            files.into_iter().any(|file| storage.load_sample_hash(file) == Some(sample_hash))
        };
        // A sample decodes under 1 MiB, and most are cached.
        let may_exist = self.run_decoding(0, has_sample).await;
        // The upload follows, and would occupy the link until its refusal arrives.
        if !may_exist {
            self.check_push_rate(&pool_id, principal)?;
        }
        let reference =
            reference_hash.zip(reference_size).map(|(hash, size)| BlobRef { hash, size });
        let reference_unavailable = reference.is_some()
            && self.check_reference(pool_id, &principal.team, reference).is_err();
        Ok(DuplicateResponse { may_exist, reference_unavailable })
    }

    /// Returns the payload and its norm, if the team has pushed it and its values fit the weight of `rules`.
    pub(super) async fn check_duplicate(
        &self,
        pool_id: Hash,
        principal: &Principal,
        payload_hash: Hash,
        rules: &DeltaRules,
    ) -> Result<(BlobRef, Option<Norm>), ApiError> {
        let find_own_push = || {
            let state = self.read_state();
            let set = &state.core.get_pools().get_pool(&pool_id)?.contributions;
            // An admin may have to resubmit for the team.
            let is_permitted =
                |team: &String| *team == principal.team || principal.role == Role::Admin;
            let spared = set.list_spared_pushes(&payload_hash);
            if let Some((record, add)) = spared.iter().find(|(_, add)| is_permitted(&add.team)) {
                return Some((add.payload, add.weight.to_f32(), record.decode_details().norm));
            }
            let saved = set.get_saved(&payload_hash)?;
            let tag = set.get_tag(&saved.contribution.contribution_id)?;
            let own_adds = tag.decode_adds().filter(|(_, add)| add.team == principal.team);
            let weight = own_adds.map(|(_, add)| add.weight.to_f32()).reduce(f32::max)?;
            Some((saved.get_payload(), weight, tag.decode_details().norm))
        };
        let (payload, checked_weight, norm) =
            find_own_push().ok_or_else(|| describe_unknown_payload(payload_hash))?;
        if checked_weight >= rules.max_weight.to_f32() && norm.is_some() {
            return Ok((payload, norm));
        }
        let blob = self
            .open_payload(payload_hash)
            .await
            .map_err(|_| describe_unknown_payload(payload_hash))?;
        let (node, ingest) = (self.clone(), rules.create_ingest());
        let validate = move || match validate_payload(ingest, &blob) {
            Err(IngestError::Io(error)) => {
                blob.report_read_error(&*node.0.driver, &error);
                Err(describe_unknown_payload(payload_hash))
            }
            result => result.map_err(convert_ingest_error),
        };
        self.run_decoding(payload.size, validate).await.map(|norm| (payload, Some(norm)))
    }

    /// Hashes the body of a push that an early check refuses, without storing it. Returns its payload and
    /// norm if the team has pushed that before, since the write's plan accepts a retry.
    pub(super) async fn find_retried_payload(
        &self,
        pool_id: Hash,
        principal: &Principal,
        rules: &DeltaRules,
        body: impl Stream<Item = Result<Bytes, ApiError>> + Unpin,
    ) -> Option<(BlobRef, Option<Norm>)> {
        {
            let state = self.read_state();
            let set = &state.core.get_pools().get_pool(&pool_id)?.contributions;
            let has_pushes = set.count_live_slots(&principal.team) > 0
                || set.iter_teams().any(|(team, _)| *team == principal.team);
            has_pushes.then_some(())?;
        }
        let payload = self.hash_plain_delta(rules, body).await?;
        self.check_duplicate(pool_id, principal, payload.hash, rules).await.ok()
    }

    /// The write reads the payload back on 3 nodes, as that of any duplicate does.
    pub(crate) async fn write_duplicate(
        &self,
        payload: BlobRef,
        request: WriteRequest,
    ) -> Result<WriteAck, ApiError> {
        let (storage, payload_id) = (self.0.components.storage.clone(), payload.get_payload_id());
        // If this is the last copy and it is damaged, only an upload can repair it.
        let is_intact = run_and_wait(move || storage.verify_held_file(&payload_id)).await;
        let result = {
            let write = self.prepare_write();
            if !is_intact || !write.is_held(&payload_id) {
                return Err(describe_unknown_payload(payload.hash));
            }
            write.start_write(request, Duration::ZERO)
        };
        self.wait_for_ack(result).await
    }
}
