//! Finds the slots in which a version had its contributions, for a rollback, a fork or a pin.

use mergemesh_api::{ApiError, ErrorCode, VersionSelector};
use mergemesh_crdt::{OrSet, PinElement, PinnedVersion};
use mergemesh_types::{Contribution, ContributionSet, Hash, SlotPrefix, VersionSlots};

use crate::{
    Node, VersionDescription, service::channels::reads::find_channel, storage::read_slots,
    threads::run_and_wait,
};

impl Node {
    /// Returns the manifest hash of the pin or the channel that `version` names. One digest may be
    /// pinned under several names, with different slots.
    pub(crate) fn find_named_manifest(
        &self,
        description: &VersionDescription,
        version: Option<&str>,
    ) -> Option<Hash> {
        let VersionSelector::Name(name) = VersionSelector::parse(version).ok()? else {
            return None;
        };
        let (core, pool_id) = (&self.read_state().core, description.pool_id);
        let channel = find_channel(core, pool_id, name).ok().into_iter();
        let promoted = channel.flat_map(|it| it.get_head().1.iter_versions().map(|it| it.version));
        let pins = core.get_pools().get_pool(&pool_id)?.pins.iter_named(name);
        let pinned = pins.filter_map(PinElement::get_live).map(|pin| pin.get_version());
        let version = promoted.chain(pinned).find(|it| it.set_digest == description.set_digest)?;
        Some(version.manifest.hash)
    }

    /// Like [`Self::find_named_manifest`], but fails if the name `slots_from` lacks the version.
    pub(crate) async fn find_source_manifest(
        &self,
        description: &VersionDescription,
        version: Option<&str>,
        slots_from: Option<&str>,
    ) -> Result<Option<Hash>, ApiError> {
        let Some(name) = slots_from else {
            return Ok(self.find_named_manifest(description, version));
        };
        self.refresh_heads().await?;
        self.find_named_manifest(description, slots_from).map(Some).ok_or_else(|| {
            let set_digest = description.set_digest;
            let message =
                format!("slots_from {name} is no pin or channel with version {set_digest}");
            ApiError::new(ErrorCode::Conflict, message)
        })
    }

    /// Returns `None` for a manifest of an earlier release.
    async fn read_pinned_slots(
        &self,
        version: Option<PinnedVersion>,
    ) -> Result<Option<VersionSlots>, ApiError> {
        let Some(version) = version else { return Ok(None) };
        let manifest = self.wait_for_pinned_blob(&version, version.manifest.hash).await?;
        let node = self.clone();
        run_and_wait(move || {
            read_slots(manifest.get_reader()).map_err(|error| {
                manifest.report_read_error(&*node.0.driver, &error);
                let message = format!("this node cannot read a pinned manifest: {error}");
                ApiError::new(ErrorCode::CatchingUp, message)
            })
        })
        .await
        .map(|slots| Some(slots).filter(|slots| !slots.is_empty()))
    }

    /// Returns the slots with which this node last published the set, or else derived or copied it.
    /// They omit the contributions whose slots a restart has made uncertain.
    pub(crate) async fn find_local_slots(
        &self,
        pool_id: Hash,
        set_digest: Hash,
    ) -> Option<VersionSlots> {
        let served = {
            let state = self.read_state();
            let latest = state.pools.get(&pool_id).and_then(|pool| pool.latest.as_ref());
            let is_latest = latest.is_some_and(|version| version.set_digest == set_digest);
            state.core.get_published_slots(&pool_id).filter(|_| is_latest)
        };
        match served {
            None => self.search_history(pool_id, move |log| log.read_slots(&set_digest)).await,
            served => served,
        }
    }

    /// Lists each of `contributions` that `slots` lacks, with all slots that it has had.
    pub(crate) async fn list_candidate_slots(
        &self,
        pool_id: Hash,
        contributions: &ContributionSet,
        slots: &VersionSlots,
    ) -> Vec<(Hash, Vec<SlotPrefix>)> {
        let list_slots = |_: &_, set: &OrSet, entry: &Contribution| {
            let slots = set.list_slots(&entry.contribution_id);
            Some((
                entry.contribution_id,
                Vec::from_iter(slots.iter().map(|it| it.compute_prefix())),
            ))
        };
        let mut entries = contributions.to_vec();
        entries.retain(|entry| slots.list_slots(&entry.contribution_id).is_empty());
        self.map_in_batches(pool_id, &entries, list_slots).await
    }

    /// Returns the slots in the pinned manifest `manifest_hash`, or else the last ones of the set. They
    /// omit a contribution that has had several slots, if no node has recorded those of this version.
    pub(crate) async fn find_version_slots(
        &self,
        description: &VersionDescription,
        manifest_hash: Option<Hash>,
    ) -> Result<VersionSlots, ApiError> {
        let VersionDescription { pool_id, set_digest, .. } = *description;
        let find_named = || {
            let core = &self.read_state().core;
            let mut pinned = core.iter_pinned_versions(&pool_id);
            pinned.find(|it| (it.set_digest, Some(it.manifest.hash)) == (set_digest, manifest_hash))
        };
        if manifest_hash.is_some() && find_named().is_none() {
            self.synchronize_records().await?;
        }
        let (named, mut slots) = (find_named(), VersionSlots::default());
        let list_candidates = async |slots: &VersionSlots| {
            self.list_candidate_slots(pool_id, &description.contributions, slots).await
        };
        if named.is_some() {
            // A manifest without slots is older than any publication that has recorded them.
            if let Some(slots) = self.read_pinned_slots(named).await? {
                return Ok(slots);
            }
        } else if let Some(local_slots) = self.find_local_slots(pool_id, set_digest).await {
            slots = local_slots;
            if list_candidates(&slots).await.is_empty() {
                return Ok(slots);
            }
        } else if let Some(slots) =
            self.read_pinned_slots(self.find_pin(pool_id, set_digest)).await?
        {
            return Ok(slots);
        }
        self.synchronize_records().await?;
        let mut candidates = list_candidates(&slots).await;
        if named.is_none()
            && candidates.iter().any(|(_, slots)| slots.len() > 1)
            && let Some(peer_slots) = self.fetch_version_slots(pool_id, set_digest).await?
        {
            slots = peer_slots;
            candidates = list_candidates(&slots).await;
        }
        candidates.retain(|(_, prefixes)| prefixes.len() == 1);
        candidates
            .into_iter()
            .for_each(|(id, prefixes)| slots.set_slots(&id, prefixes.into_iter()));
        Ok(slots)
    }
}
