//! Routes the fetches of retained blobs, and tells a driver what a file may evict.

use std::collections::BTreeSet;

use mergemesh_crdt::{BlobUse, PinnedVersion};
use mergemesh_types::{BlobFile, Hash, PayloadId};

use super::Core;
use crate::{
    DiskUsage, EvictionScope, LinkId, Message, WriteError, WriteRequest,
    blobs::{Deferral, UnlinkedMembers, collect_reachable_ids},
    transfer::SearchAction,
    write::check_write,
};

impl Core {
    /// Returns whether the node is still copying blobs that it lacked at its catch-up, or at a union.
    pub(super) fn is_recovering(&self) -> bool {
        self.blobs.is_recovering()
            || !self.collector.is_backfill_complete()
            || self.new_pools.has_unsynced_union()
    }

    /// The blobs that the records need go before the retained ones.
    fn may_prefetch(&self) -> bool {
        self.has_published_initial_pools() && !self.blobs.is_recovering()
    }

    pub(super) fn handle_retention_request(&mut self, link: LinkId, cursor: Option<PayloadId>) {
        if let Some(page) = self.collector.create_retention_page(collector_view!(self), cursor) {
            let notice = self.blobs.has_unidentified_files.then_some(Message::UnidentifiedFiles);
            for message in notice.into_iter().chain([page]) {
                self.peers.get_links().send_message(&mut self.context, link, message);
            }
        }
    }

    pub(super) fn find_unlinked_members(&self) -> UnlinkedMembers {
        let members = self.peers.get_membership();
        // The members include this node.
        let live_count = (members.iter_members())
            .filter(|(_, it, is_live)| *is_live && !it.is_ephemeral())
            .count();
        let node_ids = members.iter_persistent_entries().map(|it| it.identity.node_id);
        let live_ids = members.iter_live_entries().map(|(_, it)| it.identity.node_id);
        UnlinkedMembers {
            has_live_members: live_count > self.peers.get_links().iter_persistent().count() + 1,
            down_ids: &BTreeSet::from_iter(node_ids) - &BTreeSet::from_iter(live_ids),
        }
    }

    pub(super) fn advance_backfill(&mut self) {
        self.collector.observe_links(self.peers.get_links());
        if !self.collector.is_backfill_complete() {
            self.advance_listing();
        }
    }

    fn advance_listing(&mut self) {
        if self.may_prefetch() {
            let view = collector_view!(self);
            if self.peers.get_identity().is_ephemeral() {
                return self.collector.skip_backfill(view);
            }
            let (links, unlinked) = (self.peers.get_links(), self.find_unlinked_members());
            let query = self.collector.advance_listing(&mut self.context, view, links, &unlinked);
            let actions = query.map(|(query_id, ids)| SearchAction::for_backfill(query_id, ids));
            self.route_search_actions(Vec::from_iter(actions));
        }
    }

    /// The end of each prefetch calls it, so the link and the disk set the rate, and no timer.
    pub(super) fn start_prefetches(&mut self) {
        if self.may_prefetch() {
            for payload in self.collector.poll_prefetches(collector_view!(self)) {
                self.transfers.fetch_blob(&self.context, transfer_view!(self), payload);
            }
        }
    }

    pub(super) fn advance_prefetches(&mut self) {
        if !self.may_prefetch() {
            return;
        }
        self.start_prefetches();
        let find_failure = |id: &PayloadId| {
            let refusal = self.transfers.is_disk_the_cause(id).then_some(Deferral::DiskRefusal);
            refusal.or(self.transfers.is_absent(id).then_some(Deferral::NoHolder))
        };
        self.collector.prune_backfill(collector_view!(self), find_failure);
        if self.collector.has_deferred_copies() {
            self.advance_listing();
        }
    }

    /// Adds the files of offered uploads, whose writes may still be refused.
    fn add_offered_size(&self, usage: DiskUsage) -> DiskUsage {
        let offered_size: u64 = (self.transfers.iter_monitored_ids())
            .filter(|id| self.get_pools().get_blob_use(id) == BlobUse::Unused)
            .map(|id| self.transfers.get_allocated_size(&id))
            .sum();
        DiskUsage { temporary_size: usage.temporary_size + offered_size, ..usage }
    }

    pub(super) fn restore_headroom(&mut self, usage: DiskUsage) {
        if self.transfers.has_activity() {
            self.collector.observe_transfers(self.context.now);
        }
        let (view, usage) = (collector_view!(self), self.add_offered_size(usage));
        let evicted = self.collector.evict_for_headroom(&mut self.context, view, usage);
        self.delete_blobs(evicted);
    }

    /// Returns how many bytes of the disk this node keeps free.
    pub fn compute_headroom(&self) -> u64 {
        self.collector.compute_headroom(collector_view!(self))
    }

    /// Returns whether [`Event::DiskMeasured`](crate::Event::DiskMeasured) with `usage` would try to
    /// evict. A driver first deletes what can be computed again.
    pub fn lacks_headroom(&self, usage: DiskUsage) -> bool {
        let usage = self.add_offered_size(usage);
        self.collector.compute_headroom_shortfall(collector_view!(self), usage) > 0
    }

    /// Returns what the creation of a transfer's `file` may evict.
    pub fn get_eviction_scope(&self, file: BlobFile) -> EvictionScope {
        // The size of a growing file is not known yet.
        if file.blob.is_growing() {
            return EvictionScope::Nothing;
        }
        let payload_id = self.resolve_file(file).get_payload_id();
        let payload_ids =
            collect_reachable_ids(payload_id, |id| self.transfers.iter_dependents(&id));
        let scopes = payload_ids
            .into_iter()
            .map(|id| self.collector.get_eviction_scope(collector_view!(self), &id));
        scopes.max().unwrap_or(EvictionScope::Nothing)
    }

    /// Fails if this node's records refuse `request`, and otherwise returns whether it is a duplicate.
    /// A driver calls it before it evicts for an upload.
    pub fn check_write(&self, request: &WriteRequest) -> Result<bool, WriteError> {
        check_write(write_view!(self), self.context.unix_ms, request)
    }

    /// Returns whether the transfer of the blob has found the disk full.
    pub fn lacks_space_for_blob(&self, payload_id: &PayloadId) -> bool {
        self.transfers.lacks_space_for_blob(payload_id)
    }

    /// Returns the replaced payloads of the pool's pinned versions that this node lacks: those that
    /// it still expects, and those that no node supplies.
    pub(super) fn partition_missing_pinned_payloads(
        &self,
        pool_id: &Hash,
    ) -> (Vec<PayloadId>, Vec<PayloadId>) {
        let (view, transferred_ids) = (collector_view!(self), self.transfers.iter_payload_ids());
        let missing = self.collector.list_missing_pinned_payloads(view, pool_id, transferred_ids);
        missing.into_iter().partition(|payload_id| !self.transfers.is_absent(payload_id))
    }

    /// Lists the pinned versions of existing pools whose manifests this node has neither read nor
    /// holds, each with its pool id.
    pub fn list_versions_without_manifest(&self) -> Vec<(Hash, PinnedVersion)> {
        let versions = self.get_pools().iter_existing().flat_map(|(pool_id, _, pool)| {
            pool.iter_pinned().map(|(.., version)| (*pool_id, version))
        });
        let is_missing = |(_, version): &(Hash, PinnedVersion)| {
            let manifest_id = version.manifest.get_payload_id();
            !self.blobs.is_held(&manifest_id) && self.collector.is_unread_manifest(&manifest_id)
        };
        versions.filter(is_missing).collect()
    }

    /// Returns how many files of deleted pools this node is fetching, or retained files it has yet to
    /// copy. The payloads of pinned versions count for their pools instead.
    pub fn count_missing_deleted_files(&self) -> usize {
        let is_deleted = |id: &PayloadId| {
            matches!(
                self.get_pools().get_blob_use(id),
                BlobUse::Kept | BlobUse::Retained { is_deleted: true, .. }
            )
        };
        let fetched_ids = (self.transfers.iter_payload_ids())
            .filter(|id| is_deleted(id) && !self.transfers.is_absent(id));
        let copied_ids = (self.collector.iter_pending_copies())
            .filter(|id| !self.collector.is_pinned(self.get_pools(), id));
        BTreeSet::from_iter(fetched_ids.chain(copied_ids)).len()
    }
}
