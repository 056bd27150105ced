//! Moves a channel.

use std::collections::BTreeSet;

use mergemesh_api::{
    ApiError, ErrorCode, PoolAddress, Principal, PromoteParameters, PromoteResponse,
    VersionParameters, VersionSelector, parse_requirements, validate_channel_name,
};
use mergemesh_crdt::{PinnedVersion, Pool, Promotion};
use mergemesh_protocol::{
    Action, ActionKind, BlobOwner, ChannelError, PromoteRequest, WriteError, WriteRequest,
};
use mergemesh_types::{ContributionSet, Hash};

use crate::{
    Node, VersionDescription,
    service::{
        channels::{
            pins::{StagedVersion, encode_manifest},
            reads::find_channel,
        },
        contributions::{retries::convert_retry_error, slots::create_guard},
        convert_write_error,
        upload::convert_disk_error,
        writes::create_requester,
    },
};

/// A version to promote, with the copies of its files unless they are pinned already.
struct PreparedVersion {
    version: PinnedVersion,
    contributions: ContributionSet,
    uploads: Option<StagedVersion>,
}

fn check_parameters(parameters: &PromoteParameters) -> Result<(), ApiError> {
    let PromoteParameters { version, previous, expect, head, request_id, .. } = parameters;
    let message = match previous {
        true if version.is_some() => "give version or previous, not both",
        true if expect.is_none() && head.is_none() && request_id.is_none() => {
            "previous needs head, request_id or expect, since a retry would move the channel again"
        }
        _ => return Ok(()),
    };
    Err(ApiError::new(ErrorCode::InvalidParameter, message))
}

/// Fails if a request id comes with another digest than in its first attempt.
fn check_repetition(version: Option<&str>, promoted_digest: Hash) -> Result<(), ApiError> {
    match VersionSelector::parse(version)? {
        VersionSelector::Digest(set_digest) if set_digest != promoted_digest => {
            let message = format!("request_id has already promoted version {promoted_digest}");
            Err(ApiError::new(ErrorCode::Conflict, message))
        }
        _ => Ok(()),
    }
}

impl Node {
    fn find_promoted(
        &self,
        pool_id: Hash,
        name: &str,
        request_id: Option<Hash>,
        is_match: impl Fn(&Promotion) -> bool,
    ) -> Option<PinnedVersion> {
        let core = &self.read_state().core;
        let channels = &core.get_pools().get_pool(&pool_id)?.channels;
        let mut promotions = channels.iter_request_promotions(name, request_id?);
        promotions.find(|(_, it)| is_match(it)).map(|(_, it)| it.current.version)
    }

    /// Returns the channel's head, and its previous version at that head.
    fn find_previous(&self, pool_id: Hash, name: &str) -> Result<(Hash, Hash), ApiError> {
        let core = &self.read_state().core;
        let channel = find_channel(core, pool_id, name)?;
        let previous = channel.get_head().1.previous.first().ok_or_else(|| {
            let message = format!("channel {name} has no previous version");
            ApiError::new(ErrorCode::VersionNotFound, message)
        })?;
        Ok((channel.get_head_id(), previous.version.set_digest))
    }

    async fn prepare_version(
        &self,
        address: &PoolAddress,
        version: Option<String>,
        slots_from: Option<&str>,
        create_request: impl Fn(PinnedVersion, ContributionSet, bool) -> WriteRequest,
    ) -> Result<PreparedVersion, ApiError> {
        let parameters = self.select_written_version(address, version.clone()).await?;
        let description = self.describe_version(address, &parameters).await?;
        let (set_digest, contributions) =
            (description.set_digest, description.contributions.clone());
        if let Some(&contribution_id) = description.retracted.first() {
            let error = ChannelError::Retracted { set_digest, contribution_id };
            return Err(convert_write_error(error.into()));
        }
        let manifest_hash =
            self.find_source_manifest(&description, version.as_deref(), slots_from).await?;
        let slots = self.find_version_slots(&description, manifest_hash).await?;
        let (manifest, _) = encode_manifest(&contributions, &slots).map_err(convert_disk_error)?;
        let manifest_hash = manifest_hash.unwrap_or(manifest.hash);
        if let Some(version) = self.find_held_manifest(description.pool_id, manifest_hash) {
            return Ok(PreparedVersion { version, contributions, uploads: None });
        }
        let parameters = VersionParameters::for_digest(set_digest);
        let create_request = move |description: &VersionDescription, version| {
            create_request(version, description.contributions.clone(), true)
        };
        let resolved = self.resolve_written_version(address, &parameters, create_request).await?;
        let (version, uploads) = self.stage_version(resolved, slots).await?;
        Ok(PreparedVersion { version, contributions, uploads: Some(uploads) })
    }

    /// Returns whether the channel has a promotion that an earlier attempt may have made.
    fn has_matching_promotion(
        &self,
        pool_id: Hash,
        name: &str,
        team: &str,
        parameters: &PromoteParameters,
    ) -> bool {
        let core = &self.read_state().core;
        let Some(Pool { channels, .. }) = core.get_pools().get_pool(&pool_id) else { return false };
        let guard = create_guard(parameters.head, parameters.request_id.as_deref());
        if let Some(write_id) = guard.request_id {
            return channels.find_promotion(name, team, write_id).is_some();
        }
        let set_digest = match VersionSelector::parse(parameters.version.as_deref()) {
            Ok(VersionSelector::Digest(set_digest)) => Some(set_digest),
            _ => None,
        };
        channels.may_have_promotion(name, team, set_digest, guard.head)
    }

    pub async fn promote_version(
        &self,
        address: &PoolAddress,
        name: &str,
        principal: &Principal,
        parameters: PromoteParameters,
    ) -> Result<PromoteResponse, ApiError> {
        validate_channel_name(name)?;
        check_parameters(&parameters)?;
        let pool_id = self.resolve_pool(address).await?;
        let has_earlier_attempt =
            || self.has_matching_promotion(pool_id, name, &principal.team, &parameters);
        let mut missing_digest = None;
        let write = async |missing_digest: &mut _| {
            let parameters = parameters.clone();
            self.write_promotion(address, pool_id, name, principal, parameters, missing_digest)
                .await
        };
        let mut result = write(&mut missing_digest).await;
        // Only a refusal waits for the current manifest, so that a channel that has lost it moves on.
        if let (Err(ApiError { code: ErrorCode::Forbidden, .. }), Some(set_digest)) =
            (&result, missing_digest)
            && self.wait_for_pinned_description(pool_id, set_digest).await.is_ok()
        {
            result = write(&mut missing_digest).await;
        }
        result.map_err(|error| convert_retry_error(error, has_earlier_attempt))
    }

    /// Returns `None` for an admin, whose promotion does not depend on the channel's current set.
    fn find_current_digest(
        &self,
        pool_id: Hash,
        name: &str,
        principal: &Principal,
    ) -> Option<Hash> {
        let core = &self.read_state().core;
        let current = find_channel(core, pool_id, name).ok()?.get_head().1.current.version;
        (!create_requester(principal).is_admin).then_some(current.set_digest)
    }

    /// Sets `missing_digest` to the channel's current digest, if this node lacks its manifest.
    async fn write_promotion(
        &self,
        address: &PoolAddress,
        pool_id: Hash,
        name: &str,
        principal: &Principal,
        parameters: PromoteParameters,
        missing_digest: &mut Option<Hash>,
    ) -> Result<PromoteResponse, ApiError> {
        let PromoteParameters {
            mut version,
            previous,
            expect,
            head,
            request_id,
            mut slots_from,
            require,
        } = parameters;
        let requirements = parse_requirements(require.as_deref())?;
        let mut guard = create_guard(head, request_id.as_deref());
        // An earlier attempt, or the head that `previous` refers to, may be on other nodes only.
        self.refresh_heads().await?;
        let repeated = self.read_with_loads(|| {
            self.find_promoted(pool_id, name, guard.request_id, |it| it.team == principal.team)
        })?;
        if let Some(promoted) = repeated {
            check_repetition(version.as_deref(), promoted.set_digest)?;
        } else if previous {
            let (head, set_digest) = self.find_previous(pool_id, name)?;
            guard.head.get_or_insert(head);
            (version, slots_from) = (Some(set_digest.to_string()), Some(name.to_owned()));
        }
        // A request id tells that this is no retry, so a refusal need not wait for the model.
        if repeated.is_none() && guard.request_id.is_some() {
            self.check_policy(pool_id, principal, |_| Action::new(ActionKind::Promotion)).await?;
            if let VersionSelector::Digest(set_digest) = VersionSelector::parse(version.as_deref())?
            {
                self.check_requirements(&pool_id, name, set_digest, &requirements, principal)?;
            }
        }
        let mut current_set = None;
        if let Some(set_digest) = self.find_current_digest(pool_id, name, principal) {
            let description = self.find_local_description(pool_id, set_digest).await;
            current_set = description.map(|it| (set_digest, it.contributions));
            *missing_digest = current_set.is_none().then_some(set_digest);
        }
        let mut skipped_blobs = BTreeSet::new();
        let (ack, requested) = loop {
            let create_request = |version, contributions, is_uploaded| {
                WriteRequest::Promote(Box::new(PromoteRequest {
                    pool_id,
                    name: name.to_owned(),
                    version,
                    is_uploaded,
                    contributions,
                    current_set: current_set.clone(),
                    expected_digest: expect,
                    requirements: requirements.clone(),
                    skipped_blobs: skipped_blobs.clone(),
                    requester: create_requester(principal),
                    guard,
                }))
            };
            let PreparedVersion { version: requested, contributions, uploads } = match repeated {
                Some(version) => {
                    PreparedVersion { version, contributions: Default::default(), uploads: None }
                }
                None => {
                    self.prepare_version(
                        address,
                        version.clone(),
                        slots_from.as_deref(),
                        create_request,
                    )
                    .await?
                }
            };
            // The next iteration promotes the same digest, with the same slots.
            if let VersionSelector::Name(source) = VersionSelector::parse(version.as_deref())? {
                slots_from.get_or_insert_with(|| source.to_owned());
            }
            version = Some(requested.set_digest.to_string());
            let request = create_request(requested, contributions, uploads.is_some());
            self.load_planned_records(&request)?;
            match self.write_version(uploads, request).await {
                // A channel whose earlier model is lost must still be able to move on.
                Err(WriteError::PayloadsGone(gone))
                    if gone.0.iter().all(|(hash, owner)| {
                        matches!(owner, BlobOwner::Channel(_)) && !requested.has_blob(hash)
                    }) =>
                {
                    skipped_blobs.extend(gone.0.iter().map(|(payload_id, _)| payload_id.0));
                }
                result => break (result.map_err(convert_write_error)?, requested),
            }
        };
        // Only a request id can make the request a duplicate of another version's promotion.
        let is_acknowledged = |it: &Promotion| it.compute_order().id == ack.subject_id;
        let promoted = self.find_promoted(pool_id, name, guard.request_id, is_acknowledged);
        let PinnedVersion { set_digest, model, .. } = promoted.unwrap_or(requested);
        let (team, duplicate) = (&principal.team, ack.is_duplicate);
        tracing::info!(pool = %address, channel = name, %set_digest, team, duplicate, "promoted a version");
        Ok(PromoteResponse {
            name: name.to_owned(),
            set_digest,
            model_hash: model.hash,
            sequence: ack.revision.into(),
            head: ack.subject_id,
            duplicate,
            replicas: ack.replicas.to_vec(),
            replica_regions: ack.replica_regions,
        })
    }
}
