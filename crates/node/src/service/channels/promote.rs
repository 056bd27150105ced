//! Moves a channel.

use std::collections::BTreeSet;

use mergemesh_api::{
    ApiError, ErrorCode, PoolAddress, Principal, PromoteParameters, PromoteResponse,
    VersionParameters, VersionSelector, validate_channel_name,
};
use mergemesh_crdt::{Channel, PinnedVersion, Promotion, Record};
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
        contributions::slots::create_guard,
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
    let PromoteParameters { version, previous, expect, head, request_id } = parameters;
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
        find: impl Fn(&Channel) -> Option<&(Record, Promotion)>,
    ) -> Option<PinnedVersion> {
        let core = &self.read_state().core;
        Some(find(find_channel(core, pool_id, name).ok()?)?.1.current.version)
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
        name: &str,
        version: Option<String>,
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
        // A version that the channel pins keeps its manifest, so that a repetition is no move.
        let manifest_hash = (self.find_named_manifest(&description, Some(name)))
            .or_else(|| self.find_named_manifest(&description, version.as_deref()));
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

    pub async fn promote_version(
        &self,
        address: &PoolAddress,
        name: &str,
        principal: &Principal,
        parameters: PromoteParameters,
    ) -> Result<PromoteResponse, ApiError> {
        validate_channel_name(name)?;
        check_parameters(&parameters)?;
        let PromoteParameters { mut version, previous, expect, head, request_id } = parameters;
        let mut guard = create_guard(head, request_id.as_deref());
        let pool_id = self.resolve_pool(address).await?;
        // An earlier attempt, or the head that `previous` refers to, may be on other nodes only.
        self.refresh_heads().await?;
        let repeated = guard.request_id.and_then(|write_id| {
            self.find_promoted(pool_id, name, |channel| {
                channel.find_promotion(&principal.team, write_id)
            })
        });
        if let Some(promoted) = repeated {
            check_repetition(version.as_deref(), promoted.set_digest)?;
        } else if previous {
            let (head, set_digest) = self.find_previous(pool_id, name)?;
            guard.head.get_or_insert(head);
            version = Some(set_digest.to_string());
        }
        // A request id tells that this is no retry, so a refusal need not wait for the model.
        if repeated.is_none() && guard.request_id.is_some() {
            self.check_policy(pool_id, principal, |_| Action::new(ActionKind::Promotion)).await?;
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
                    expected_digest: expect,
                    skipped_blobs: skipped_blobs.clone(),
                    requester: create_requester(principal),
                    guard,
                }))
            };
            let PreparedVersion { version: requested, contributions, uploads } = match repeated {
                Some(version) => {
                    PreparedVersion { version, contributions: Default::default(), uploads: None }
                }
                None => self.prepare_version(address, name, version, create_request).await?,
            };
            version = Some(requested.set_digest.to_string());
            let request = create_request(requested, contributions, uploads.is_some());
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
        let promoted =
            self.find_promoted(pool_id, name, |channel| channel.get_promotion(&ack.subject_id));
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
