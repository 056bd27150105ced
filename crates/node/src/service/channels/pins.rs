//! Writing, listing and reading pins. A pin's manifest blob is its contributions and their
//! slots, in postcard.

use std::{io, time::Duration};

use mergemesh_api::{
    ApiError, ErrorCode, PinCreated, PinDeleted, PinEntry, PinList, PinParameters, PinState,
    PoolAddress, Principal, UnpinParameters, VersionSelector, validate_pin_name,
};
use mergemesh_crdt::{Pin, PinElement, PinSet, PinnedVersion};
use mergemesh_protocol::{Action, ActionKind, Core, WriteAck, WriteError, WriteRequest};
use mergemesh_types::{BlobRef, ContributionSet, Hash, PayloadId, VersionSlots};
use tokio::time::Instant;

use crate::{
    Node, OpenBlob, ResolvedVersion, VersionDescription,
    driver::StateCondition,
    service::{
        channels::reads::find_channel, channels::rollback_states::RollbackStates,
        contributions::retries::convert_retry_error, convert_write_error,
        upload::convert_disk_error, writes::create_requester,
    },
    space::{Demand, SpaceLoan},
    storage::{PayloadHold, StagedBlob, read_contributions},
    threads::run_and_wait,
};

/// How long a read waits for a pin's file that this node is still fetching.
const PIN_FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// The files of a version that a write is about to pin.
pub(crate) struct StagedVersion {
    blobs: Vec<StagedBlob>,
    loan: SpaceLoan,
    /// Keeps the version's payloads until the write leases them.
    hold: PayloadHold,
}

pub(super) fn encode_manifest(
    contributions: &ContributionSet,
    slots: &VersionSlots,
) -> io::Result<(BlobRef, Vec<u8>)> {
    // Without slots, the bytes are those of earlier releases, whose channels compare equal to them.
    let bytes = match slots.is_empty() {
        true => postcard::to_stdvec(contributions),
        false => postcard::to_stdvec(&(contributions, slots)),
    };
    let bytes = bytes.map_err(io::Error::other)?;
    Ok((BlobRef { hash: Hash::hash_bytes(&bytes), size: bytes.len() as u64 }, bytes))
}

fn has_files(core: &Core, version: &PinnedVersion) -> bool {
    version.get_blobs().iter().all(|blob| core.get_file(&blob.get_payload_id()).is_some())
}

fn get_pins(core: &Core, pool_id: Hash) -> Option<&PinSet> {
    core.get_pools().get_pool(&pool_id).map(|pool| &pool.pins)
}

/// Returns the version of a pin or a channel. Concurrent writes can give one name to several.
pub(crate) fn find_named_digest(core: &Core, pool_id: Hash, name: &str) -> Result<Hash, ApiError> {
    let channel = find_channel(core, pool_id, name).ok();
    let channel_digest = channel.map(|channel| channel.get_head().1.current.version.set_digest);
    let elements = get_pins(core, pool_id).into_iter().flat_map(|pins| pins.iter_named(name));
    let mut digests: Vec<_> =
        elements.filter_map(PinElement::get_live).map(|pin| pin.set_digest).collect();
    digests.retain(|digest| Some(*digest) != channel_digest);
    let listing = || Vec::from_iter(digests.iter().map(Hash::to_string)).join(", ");
    let message = match (channel_digest, &digests[..]) {
        (Some(set_digest), []) | (None, &[set_digest]) => return Ok(set_digest),
        (None, []) => {
            let message = format!("the pool has no pin named {name}, and no such channel");
            return Err(ApiError::new(ErrorCode::VersionNotFound, message));
        }
        (None, _) => format!(
            "several versions were pinned as {name}; use a digest, or unpin all but one of {}",
            listing()
        ),
        (Some(set_digest), _) => format!(
            "{name} is both a channel with version {set_digest} and a pin of {}; use a digest, or unpin it",
            listing()
        ),
    };
    Err(ApiError::new(ErrorCode::Conflict, message))
}

fn create_entry(
    core: &Core,
    pins: &PinSet,
    element: &PinElement,
    states: &RollbackStates,
) -> Option<PinEntry> {
    let (record, pin) = element.pin.as_ref()?;
    let (team, record) = element.find_earliest_live_record().unwrap_or((&pin.team, record));
    let state = match element.get_live() {
        None => PinState::Unpinned,
        Some(_) if has_files(core, &pin.get_version()) => PinState::Live,
        Some(_) => PinState::Pending,
    };
    let live_count = pins.iter_named(&pin.name).filter_map(PinElement::get_live).count();
    Some(PinEntry {
        name: pin.name.clone(),
        set_digest: pin.set_digest,
        model_hash: pin.model.hash,
        revision: pin.revision,
        team: team.to_owned(),
        pinned_at_ms: record.get_timestamp_ms(),
        state,
        conflict: state != PinState::Unpinned
            && (live_count > 1 || find_channel(core, pin.pool_id, &pin.name).is_ok()),
        rollback: states.get_state(&pin.get_version()),
    })
}

impl Node {
    /// Puts the version's manifest and model into the blob store, and has a peer confirm the model.
    pub(crate) async fn stage_version(
        &self,
        ResolvedVersion { description, model }: ResolvedVersion,
        slots: VersionSlots,
    ) -> Result<(PinnedVersion, StagedVersion), ApiError> {
        let (storage, confirmed) = (self.0.components.storage.clone(), description.clone());
        let stage_files = move || {
            let payload_ids = description.contributions.iter().map(|entry| entry.get_payload_id());
            let (hold, loan) = (storage.hold_payloads(payload_ids), storage.create_loan());
            let (manifest, bytes) = encode_manifest(&description.contributions, &slots)?;
            let version = PinnedVersion {
                set_digest: description.set_digest,
                model: model.get_blob(),
                manifest,
            };
            let staged_model =
                storage.stage_model(&model, Demand::Upload(version.model.size, &loan))?;
            // A new file is synced by the write, together with the replicas' files. One that
            // replaces a held file must be durable first.
            let sync_replacement = |staged: StagedBlob| {
                let is_replacement = storage.is_blob_held(&staged.file.get_payload_id());
                if is_replacement { storage.sync_staged_blob(staged) } else { Ok(staged) }
            };
            let demand = Demand::Upload(manifest.size, &loan);
            let staged = [storage.stage_copy(manifest, &bytes, demand)?, staged_model];
            let blobs = staged.into_iter().map(sync_replacement).collect::<io::Result<_>>()?;
            Ok((version, StagedVersion { blobs, loan, hold }))
        };
        let staged = run_and_wait(stage_files).await.map_err(convert_disk_error)?;
        self.confirm_model(&confirmed).await.map(|()| staged)
    }

    /// `staged` is `None` if the version's files are pinned already.
    pub(crate) async fn write_version(
        &self,
        staged: Option<StagedVersion>,
        request: WriteRequest,
    ) -> Result<WriteAck, WriteError> {
        let Some(StagedVersion { blobs, loan, hold: _hold }) = staged else {
            let result = self.prepare_write().start_write(request, Duration::ZERO);
            return self.wait_for_result(result).await;
        };
        let result = {
            let mut write = self.prepare_write();
            let _unused: Vec<_> = blobs.into_iter().map(|it| write.add_staged_blob(it)).collect();
            write.start_write(request, Duration::ZERO)
        };
        self.wait_for_result(self.settle_loan(result, loan)).await
    }

    /// Returns whether `name` has a live pin that an earlier attempt with `selector` may have created.
    fn has_matching_pin(&self, pool_id: Hash, name: &str, selector: &VersionSelector) -> bool {
        let core = &self.read_state().core;
        let elements = get_pins(core, pool_id).into_iter().flat_map(|pins| pins.iter_named(name));
        elements.filter_map(PinElement::get_live).any(|pin| match selector {
            VersionSelector::Digest(set_digest) => pin.set_digest == *set_digest,
            _ => true,
        })
    }

    pub async fn pin_version(
        &self,
        address: &PoolAddress,
        name: &str,
        principal: &Principal,
        parameters: PinParameters,
    ) -> Result<PinCreated, ApiError> {
        validate_pin_name(name)?;
        let selector = VersionSelector::parse(parameters.version.as_deref())?;
        let pool_id = self.resolve_pool(address).await?;
        let has_earlier_attempt = || self.has_matching_pin(pool_id, name, &selector);
        // The write's plan accepts a retry, and applies the policy to any other request.
        let permission =
            self.check_policy(pool_id, principal, |_| Action::new(ActionKind::Pin)).await;
        if !has_earlier_attempt() {
            permission?;
        }
        let result = self.write_pin(address, name, principal, &parameters).await;
        result.map_err(|error| convert_retry_error(error, has_earlier_attempt))
    }

    async fn write_pin(
        &self,
        address: &PoolAddress,
        name: &str,
        principal: &Principal,
        parameters: &PinParameters,
    ) -> Result<PinCreated, ApiError> {
        let selector = VersionSelector::parse(parameters.version.as_deref())?;
        let is_digest_explicit = matches!(selector, VersionSelector::Digest(_));
        let version = self.select_written_version(address, parameters.version.clone()).await?;
        let revision = parameters.revision.unwrap_or(0);
        let request_id = parameters.request_id.as_deref();
        let request_id = request_id.map(|text| Hash::hash_bytes(text.as_bytes()).get_prefix());
        let create_request = |description: &VersionDescription, version: PinnedVersion| {
            let PinnedVersion { set_digest, model, manifest } = version;
            let (pool_id, team) = (description.pool_id, principal.team.clone());
            let pin =
                Pin { pool_id, name: name.to_owned(), set_digest, revision, manifest, model, team };
            let requester = create_requester(principal);
            let contributions = description.contributions.clone();
            let head = parameters.head;
            WriteRequest::Pin {
                pin,
                is_digest_explicit,
                head,
                request_id,
                requester,
                contributions,
            }
        };
        let resolved = self.resolve_written_version(address, &version, create_request).await?;
        let description = resolved.description.clone();
        let VersionDescription { set_digest, model_hash, .. } = description;
        let (version, slots_from) =
            (parameters.version.as_deref(), parameters.slots_from.as_deref());
        let manifest_hash = match self.find_source_manifest(&description, version, slots_from).await
        {
            // A duplicate keeps its manifest, and its source may have been unpinned since.
            Err(_) if self.has_matching_pin(description.pool_id, name, &selector) => None,
            result => result?,
        };
        let slots = self.find_version_slots(&description, manifest_hash).await?;
        let (pinned_version, staged) = self.stage_version(resolved, slots).await?;
        let request = create_request(&description, pinned_version);
        let ack = self.write_version(Some(staged), request).await.map_err(convert_write_error)?;
        Ok(PinCreated {
            name: name.to_owned(),
            set_digest,
            model_hash,
            revision: ack.revision,
            duplicate: ack.is_duplicate,
            replicas: ack.replicas.to_vec(),
            replica_regions: ack.replica_regions,
        })
    }

    pub async fn unpin_version(
        &self,
        address: &PoolAddress,
        name: &str,
        parameters: UnpinParameters,
    ) -> Result<PinDeleted, ApiError> {
        validate_pin_name(name)?;
        let UnpinParameters { version: set_digest, revision, head } = parameters;
        let pool_id = self.resolve_pool(address).await?;
        let request =
            WriteRequest::Unpin { pool_id, name: name.to_owned(), set_digest, revision, head };
        let ack = self.write(request).await?;
        Ok(PinDeleted {
            name: name.to_owned(),
            replicas: ack.replicas.to_vec(),
            replica_regions: ack.replica_regions,
        })
    }

    pub async fn list_pins(&self, address: &PoolAddress) -> Result<PinList, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        self.wait_for_manifests(pool_id).await;
        let list_entries = || {
            let core = &self.read_state().core;
            let states = &RollbackStates::new(core, &pool_id);
            let entries = get_pins(core, pool_id).into_iter().flat_map(|pins| {
                pins.iter_elements()
                    .filter_map(move |element| create_entry(core, pins, element, states))
            });
            let entries = Vec::from_iter(entries);
            let heads = get_pins(core, pool_id).filter(|_| core.is_finalized(7)).map(|pins| {
                let names =
                    entries.chunk_by(|left, right| left.name == right.name).map(|it| &it[0].name);
                names.map(|name| (name.clone(), pins.compute_head(name))).collect()
            });
            PinList { pins: entries, heads }
        };
        Ok(self.run_bulk_read(list_entries).await)
    }

    pub(crate) async fn resolve_name(&self, pool_id: Hash, name: &str) -> Result<Hash, ApiError> {
        let pinned_digest =
            self.look_up_with_refresh(|core| find_named_digest(core, pool_id, name)).await?;
        Ok(self.resolve_channel(pool_id, name).await?.unwrap_or(pinned_digest))
    }

    /// Returns the version if a pin or a channel has it.
    pub(crate) fn find_pin(&self, pool_id: Hash, set_digest: Hash) -> Option<PinnedVersion> {
        let core = &self.read_state().core;
        core.iter_pinned_versions(&pool_id).find(|version| version.set_digest == set_digest)
    }

    pub(crate) fn find_held_pin(&self, pool_id: Hash, set_digest: Hash) -> Option<PinnedVersion> {
        self.find_pin(pool_id, set_digest)
            .filter(|version| has_files(&self.read_state().core, version))
    }

    /// Returns the pinned version with this manifest, if the node holds its files.
    pub(super) fn find_held_manifest(&self, pool_id: Hash, hash: Hash) -> Option<PinnedVersion> {
        let core = &self.read_state().core;
        core.iter_pinned_versions(&pool_id)
            .find(|it| it.manifest.hash == hash && has_files(core, it))
    }

    /// The client may have just pinned the version through another node.
    pub(crate) async fn find_pin_with_refresh(
        &self,
        pool_id: Hash,
        set_digest: Hash,
    ) -> Result<Option<PinnedVersion>, ApiError> {
        if self.find_pin(pool_id, set_digest).is_none() {
            self.synchronize_records().await?;
        }
        Ok(self.find_pin(pool_id, set_digest))
    }

    pub(crate) async fn wait_for_pinned_blob(
        &self,
        pin: &PinnedVersion,
        hash: Hash,
    ) -> Result<OpenBlob, ApiError> {
        let deadline = Instant::now() + PIN_FETCH_TIMEOUT;
        while self
            .0
            .driver
            .wait_with_deadline(StateCondition::BlobHeld(PayloadId(hash)), deadline)
            .await
        {
            if let Ok(blob) = self.open_payload(hash).await {
                return Ok(blob);
            }
        }
        let message =
            format!("this node is still fetching the files of pinned version {}", pin.set_digest);
        Err(ApiError::new(ErrorCode::CatchingUp, message))
    }

    /// Returns `None` unless the version is pinned and this node holds its manifest.
    pub(crate) async fn read_pinned_description(
        &self,
        pool_id: Hash,
        set_digest: Hash,
    ) -> Option<VersionDescription> {
        let pin = self.find_pin(pool_id, set_digest)?;
        let permit = self.0.limits.manifest_reads.wait_for_permit(self.get_account()).await;
        let (node, manifest) = (self.clone(), self.open_payload(pin.manifest.hash).await.ok()?);
        if let Some(set) = self.0.shared_sets.find_set(pool_id, set_digest) {
            return self.verify_description(pool_id, set_digest, pin.model.hash, set);
        }
        run_and_wait(move || {
            let _permit = permit;
            let read = read_contributions(manifest.get_reader());
            let contributions = read
                .inspect_err(|error| manifest.report_read_error(&*node.0.driver, error))
                .ok()?
                .ok()?;
            node.verify_description(
                pool_id,
                set_digest,
                pin.model.hash,
                contributions.into_iter().collect(),
            )
        })
        .await
    }

    /// Returns `None` unless the version is pinned.
    pub(crate) async fn wait_for_pinned_description(
        &self,
        pool_id: Hash,
        set_digest: Hash,
    ) -> Result<Option<VersionDescription>, ApiError> {
        let Some(pin) = self.find_pin_with_refresh(pool_id, set_digest).await? else {
            return Ok(None);
        };
        self.wait_for_pinned_blob(&pin, pin.manifest.hash).await?;
        let description = self.read_pinned_description(pool_id, set_digest).await;
        let message = format!("this node is repairing the manifest of pinned version {set_digest}");
        description.map(Some).ok_or_else(|| ApiError::new(ErrorCode::CatchingUp, message))
    }
}
