//! What a driver may read.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use mergemesh_crdt::{ChannelVersion, PinnedVersion, Pools, Record, RecordSet, Revocations};
use mergemesh_types::{BlobFile, BlobName, Hash, PayloadId};

use super::Core;
use crate::{
    Counters, Identity, Member, MemberSelection, NotReady, PoolProblem, RemovalError, RollbackGaps,
    SilentMember, WriteError,
    write::{GONE_TIMEOUT, check_upload},
};

/// The node and its peers.
impl Core {
    pub fn get_identity(&self) -> &Identity {
        self.peers.get_identity()
    }

    pub fn get_counters(&self) -> Counters {
        self.context.counters
    }

    pub fn iter_linked_peers(&self) -> impl Iterator<Item = &Identity> {
        self.peers.get_links().iter().map(|(_, link)| link.get_peer())
    }

    pub fn count_links(&self) -> usize {
        self.peers.get_links().iter().len()
    }

    /// Returns the number of distinct node ids that are not known to be down, this node included.
    pub fn count_members(&self) -> usize {
        self.peers.get_membership().count_members()
    }

    /// Returns how many of [`Self::count_members`] are ephemeral.
    pub fn count_ephemeral_members(&self) -> usize {
        let members = self.peers.get_membership().iter_live_entries().map(|(_, it)| &it.identity);
        let node_ids = members.filter(|it| it.is_ephemeral()).map(|it| it.node_id);
        std::collections::BTreeSet::from_iter(node_ids).len()
    }

    /// Iterates over one member for each address, with whether it is believed to be up.
    pub fn iter_members(&self) -> impl Iterator<Item = (&Identity, bool)> {
        self.peers.get_membership().iter_members().map(|(_, identity, is_live)| (identity, is_live))
    }

    /// Iterates over the members that may be in a [`Cell`](crate::Cell).
    pub fn iter_cell_candidates(&self) -> impl Iterator<Item = &Identity> {
        self.peers.get_membership().iter_cell_candidates()
    }

    pub fn count_down_members(&self) -> usize {
        self.peers.get_membership().count_down_members()
    }

    /// Returns a hash that is equal on nodes whose waits cover the same processes.
    pub fn hash_awaited_members(&self) -> u64 {
        self.peers.get_membership().hash_awaited_members()
    }

    /// Lists the processes other than `answered` that a fleet-wide answer must cover.
    pub fn list_silent_members<'a>(
        &self,
        answered: impl Iterator<Item = &'a Identity>,
    ) -> Vec<SilentMember> {
        self.peers.get_membership().list_silent_members(answered)
    }

    /// `answered` are the nodes that have just answered a query.
    pub fn select_removable_members(
        &self,
        selection: &MemberSelection,
        answered: &[Identity],
    ) -> Result<Vec<Arc<Member>>, RemovalError> {
        self.peers.get_membership().select_removable_members(
            selection,
            answered,
            self.context.unix_ms,
        )
    }

    /// Returns the facts that remove `members`.
    pub fn plan_removal(&self, members: &[Arc<Member>]) -> Vec<mergemesh_crdt::FleetFact> {
        self.peers.get_membership().plan_removal(members)
    }

    /// Returns whether this node has received the record, and its disk has failed to store it.
    pub fn is_record_refused(&self, id: &Hash) -> bool {
        self.records.get_backlog().contains(id)
    }

    /// Returns whether this node has stored the records that each linked peer of `node_ids` had when
    /// it answered a probe after `previous_probe_number`.
    pub fn has_records_of(&self, node_ids: &[Hash], previous_probe_number: u64) -> bool {
        let answered_ids = self.anti_entropy.list_answered_ids(&self.peers, previous_probe_number);
        let linked_ids =
            self.peers.get_links().iter_persistent().map(|(_, it)| it.get_peer().node_id);
        let mut awaited_ids =
            linked_ids.filter(|id| node_ids.contains(id) && *id != self.get_identity().node_id);
        awaited_ids.all(|node_id| answered_ids.contains(&node_id))
    }

    /// Returns whether this node has reconciled its records since it started or adopted a fleet. Until
    /// then it is not a replica, and publishes nothing.
    pub fn is_caught_up(&self) -> bool {
        self.catch_up.is_complete()
    }

    /// Counts the catch-ups and the unions of this process. After each, a driver copies the peers' histories.
    pub fn count_catch_ups(&self) -> u64 {
        self.catch_up.get_completion_count()
    }

    pub fn is_ready(&self) -> bool {
        self.check_readiness().is_ok()
    }

    /// The timeout keeps a node ready while it evicts for a payload.
    fn lacks_space_for_live_payload(&self) -> bool {
        self.transfers.iter_timed_out_ids().any(|payload_id| {
            self.transfers.is_unavailable(&self.blobs, &payload_id)
                && self.transfers.lacks_space_for_blob(&payload_id)
                && (self.get_pools().iter_existing())
                    .any(|(.., pool)| pool.contributions.get_live(&payload_id).is_some())
        })
    }

    pub fn check_readiness(&self) -> Result<(), NotReady> {
        self.records.get_backlog().check_readiness()?;
        self.records.get_slow_stores().check_readiness()?;
        if self.lacks_finalized_fleet() {
            return Err(NotReady::NoFinalizedFleet);
        }
        self.catch_up.check_readiness(self.context.now, &self.peers)?;
        if !self.publishers.has_published_initial_pools() {
            Err(NotReady::PublishingFirstVersions)
        } else if self.publishers.lacks_space(publish_view!(self)) {
            Err(NotReady::NoSpaceForModel)
        } else if self.publishers.is_outpaced() {
            Err(NotReady::OutpacedByRetractions)
        } else if self.lacks_space_for_live_payload() || self.transfers.lacks_space_for_slot() {
            Err(NotReady::NoSpaceForPayload)
        } else if self.is_recovering() {
            Err(NotReady::Recovering)
        } else {
            self.publishers.peer_lags.check_readiness()
        }
    }

    /// Returns whether the node has started, and a partial fault then fails [`Self::check_readiness`].
    fn has_partial_fault(&self) -> bool {
        self.has_published_initial_pools()
            && !self.lacks_finalized_fleet()
            && self.check_readiness().is_err_and(|cause| cause.is_partial_fault())
    }

    fn lacks_finalized_fleet(&self) -> bool {
        self.get_identity().is_ephemeral() && !self.records.get_fleet_identity().is_identified()
    }

    /// Decides whether a load balancer should send requests to this node. A balancer may have only one
    /// region, so a partial fault fails this check only while a linked peer in the region is ready.
    pub fn check_routing(&self) -> Result<(), NotReady> {
        let has_ready_neighbor =
            self.publishers.peer_lags.has_ready_neighbor(self.peers.get_links());
        if !has_ready_neighbor && self.has_partial_fault() {
            Ok(())
        } else {
            self.check_readiness()
        }
    }

    pub fn exceeds_max_lag(&self) -> bool {
        self.publishers.peer_lags.check_readiness().is_err()
    }
}

/// Records and pools.
impl Core {
    /// Returns the stored records.
    pub fn get_records(&self) -> &RecordSet {
        self.records.get_stored()
    }

    pub fn get_pools(&self) -> &Pools {
        self.records.get_pools()
    }

    /// Returns the revocations that this node has received, stored or not.
    pub fn get_revocations(&self) -> &Revocations {
        self.records.get_received_revocations()
    }

    /// Splits `records` into those that may take the last disk space, and the others. The first
    /// free space or end access, or are committed together with a record that does.
    pub fn partition_removals(&self, records: Vec<Record>) -> (Vec<Record>, Vec<Record>) {
        self.get_urgency().partition_records(records, self.leases.iter_commits())
    }

    /// Returns whether this node has caught up, and has published or stopped each pool that it knew then.
    pub fn has_published_initial_pools(&self) -> bool {
        self.is_caught_up() && self.publishers.has_published_initial_pools()
    }

    /// Returns the age of the oldest stored write that the pool's served version does not reflect.
    pub fn get_publish_lag(&self, pool_id: &Hash) -> Duration {
        self.publishers.get_lag(self.context.now, pool_id)
    }

    /// Returns the number of the pool's live contributions that no version has had since their write.
    pub fn count_unpublished_contributions(&self, pool_id: &Hash) -> usize {
        self.publishers.count_unpublished_contributions(pool_id)
    }

    /// Returns why the node cannot publish the pool, if waiting is unlikely to change that.
    pub fn get_stop_cause(&self, pool_id: &Hash) -> Option<PoolProblem> {
        self.publishers.get_stop_cause(publish_view!(self), pool_id)
    }

    /// Lists what stops the pool's publication, and then the payloads that its versions omit.
    pub fn list_pool_problems(&self, pool_id: &Hash) -> Vec<PoolProblem> {
        let mut problems = self.publishers.list_pool_problems(publish_view!(self), pool_id);
        let (_, lost_ids) = self.partition_missing_pinned_payloads(pool_id);
        problems.extend(lost_ids.into_iter().map(PoolProblem::PinnedPayloadUnavailable));
        let retraction = self.get_pools().list_base_retractions(pool_id).pop_first();
        problems.extend(retraction.map(|it| PoolProblem::BaseRetracted(it.get_contribution_id())));
        problems
    }

    /// Returns the newest version of the channel that this node has held since it caught up.
    pub fn get_served_channel(&self, pool_id: &Hash, name: &str) -> Option<ChannelVersion> {
        self.channels.get_version(pool_id, name)
    }

    /// Iterates over the versions that the records pin, and over those that a channel has moved on
    /// from while this node still serves them.
    pub fn iter_pinned_versions(
        &self,
        pool_id: &Hash,
    ) -> impl Iterator<Item = PinnedVersion> + use<'_> {
        let pinned =
            self.get_pools().get_pool(pool_id).into_iter().flat_map(|pool| pool.iter_pinned());
        (pinned.map(|(.., version)| version))
            .chain(self.channels.iter_versions(pool_id).map(|served| served.version))
    }

    /// Returns the pools that this node does not serve because its peers contradict its model.
    pub fn list_withdrawn_pools(&self) -> Vec<Hash> {
        self.publishers.list_outvoted_pools()
    }

    /// Returns whether the contribution is retracted or replaced, so that its payload is not fetched.
    pub fn is_contribution_obsolete(&self, pool_id: &Hash, contribution_id: &Hash) -> bool {
        let pool = self.get_pools().get_pool(pool_id);
        let status = pool.and_then(|pool| pool.contributions.get_status(contribution_id));
        status.is_some_and(|status| !status.is_required())
    }

    /// Returns the number of the pool's live contributions whose payloads are being fetched.
    pub fn count_missing_payloads(&self, pool_id: &Hash) -> usize {
        self.get_pools()
            .get_pool(pool_id)
            .map_or(0, |pool| self.transfers.count_missing_payloads(pool))
    }

    /// Returns how many of the pool's other files are being fetched: its base, its config and
    /// tokenizer files, its inactive payloads, and the models, manifests and replaced payloads of its
    /// pins and channels.
    pub fn count_missing_files(&self, pool_id: &Hash) -> usize {
        self.get_pools()
            .get_pool(pool_id)
            .map_or(0, |pool| self.transfers.count_missing_files(pool))
            + self.partition_missing_pinned_payloads(pool_id).0.len()
    }
}

/// Blobs.
impl Core {
    /// Returns the file of a blob that this node holds and has verified.
    pub fn get_file(&self, payload_id: &PayloadId) -> Option<BlobFile> {
        self.blobs.get_file(payload_id)
    }

    pub fn iter_held_files(&self) -> impl Iterator<Item = BlobFile> {
        self.blobs.iter_payload_ids().filter_map(|payload_id| self.blobs.get_file(&payload_id))
    }

    /// Returns `file` under its blob's hash, if it has the key of an upload that has ended.
    pub fn resolve_file(&self, file: BlobFile) -> BlobFile {
        self.transfers.resolve_file(file)
    }

    /// Returns whether any file of the blob exists, complete or not.
    pub fn has_any_file(&self, payload_id: &PayloadId) -> bool {
        self.transfers.has_any_file(&self.blobs, payload_id)
    }

    /// Returns the file to write a received chunk to, or `None` if the chunk is not needed.
    pub fn get_chunk_target(&self, name: &BlobName, index: u32) -> Option<BlobFile> {
        self.transfers.get_chunk_target(name, index)
    }

    /// Returns whether a chunk without a target may have overtaken its offer or the creation of its
    /// file. The driver then asks for the target again, for up to [`crate::EARLY_CHUNK_TIMEOUT`].
    pub fn is_chunk_early(&self, link: crate::LinkId, name: &BlobName) -> bool {
        self.transfers.is_chunk_early(&self.blobs, link, name)
    }

    /// Returns how long a transfer of the blob has made no progress, if there is one.
    pub fn get_transfer_idle_time(&self, payload_id: &PayloadId) -> Option<Duration> {
        self.transfers.get_last_progress(payload_id).map(|time| self.context.now - time)
    }

    /// Returns whether this node has asked for the blob in vain for [`GONE_TIMEOUT`], and a search in
    /// that time has shown that no reachable node holds it.
    pub fn is_blob_gone(&self, payload_id: &PayloadId) -> bool {
        self.transfers.is_gone(&self.blobs, self.context.now, payload_id, GONE_TIMEOUT)
    }

    /// Returns the number of blobs that are held, and the number being transferred.
    pub fn count_blobs(&self) -> (usize, usize) {
        (self.blobs.iter_payload_ids().len(), self.transfers.count_transfers())
    }

    /// Returns the bytes that users have removed and that an eviction can free.
    pub fn get_retained_size(&self) -> u64 {
        self.collector.get_retained_size()
    }

    /// Returns how many of `size` bytes [`Event::SpaceNeeded`](crate::Event::SpaceNeeded) could free:
    /// now, or with `is_after_snapshots` once the driver has deleted its snapshots.
    pub fn compute_evictable_size(
        &self,
        size: u64,
        is_for_manifest: bool,
        is_after_snapshots: bool,
    ) -> u64 {
        let view = collector_view!(self);
        self.collector.compute_evictable_size(view, size, is_for_manifest, is_after_snapshots)
    }

    /// Returns whether a manifest of the pool's pinned versions is held, and has yet to be read.
    pub fn has_readable_manifest(&self, pool_id: &Hash) -> bool {
        self.collector.has_readable_manifest(pool_id, &self.blobs)
    }

    /// Returns whether each of the pool's pinned versions has one of the contributions `ids`, by
    /// manifest. It leaves out the versions whose manifests this node has not read.
    pub fn match_pinned_manifests(
        &self,
        pool_id: &Hash,
        ids: &[Hash],
    ) -> BTreeMap<PayloadId, bool> {
        self.collector.match_pinned_manifests(pool_id, ids)
    }

    /// Returns what this node lacks for a rollback to each of the pool's pinned versions, by manifest.
    /// It leaves out the versions whose manifests it lacks or has not read.
    pub fn list_rollback_gaps(&self, pool_id: &Hash) -> BTreeMap<PayloadId, RollbackGaps> {
        self.collector.list_rollback_gaps(collector_view!(self), pool_id)
    }

    /// Returns the held blobs that a kill or a power loss could take from this node.
    pub fn list_unsynced_blobs(&self) -> Vec<PayloadId> {
        self.blobs.iter_unsynced().collect()
    }

    pub fn is_blob_unsynced(&self, payload_id: &PayloadId) -> bool {
        self.blobs.is_unsynced(payload_id)
    }
}

/// Writes.
impl Core {
    /// Returns the number of writes that this node coordinates.
    pub fn count_writes(&self) -> usize {
        self.coordinator.count_writes()
    }

    /// Returns the number of writes for which this node is a replica.
    pub fn count_leases(&self) -> usize {
        self.leases.count_leases()
    }

    /// Returns the refusal of an upload that has lasted `upload_time`, if it has no quorum.
    pub fn check_upload(&self, upload_time: Duration) -> Result<(), WriteError> {
        check_upload(&self.peers, self.context.now, upload_time)
    }

    /// Refuses a push before its upload, if its team pushes faster than the fleet transfers.
    pub fn check_backlog(&self, team_id: u64) -> Result<(), crate::Overload> {
        self.transfers.check_backlog(self.context.now, &self.peers, team_id)
    }

    pub fn count_throttled_teams(&self) -> usize {
        self.transfers.count_throttled_teams()
    }

    /// Returns the team for which a received blob is decoded. That of a blob without a recent offer
    /// is 0, so a catch-up has the share of one team.
    pub fn find_team_id(&self, payload_id: &PayloadId) -> u64 {
        self.transfers.find_team_id(payload_id).unwrap_or(0)
    }

    /// Returns whether a write is likely to wait for this node's fsync of the blob.
    pub fn is_likely_replica(&self, payload_id: &PayloadId) -> bool {
        self.transfers.is_intended_replica(payload_id, self.peers.get_own_key())
            || self.is_leased(payload_id)
    }

    /// Returns whether this node is a replica of a write whose blob has found the disk full.
    pub fn is_write_waiting_for_space(&self) -> bool {
        self.leases
            .iter_payload_ids()
            .any(|payload_id| self.transfers.lacks_space_for_blob(&payload_id))
    }

    /// Returns whether the blob is only offered, and must leave free space to a waiting write.
    pub fn must_yield_space(&self, file: BlobFile) -> bool {
        let payload_id = self.resolve_file(file).get_payload_id();
        self.is_write_waiting_for_space()
            && !self.is_leased(&payload_id)
            && !self.get_pools().is_referenced(&payload_id)
    }
}
