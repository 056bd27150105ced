//! Decides which payloads a push may be chained to, and routes the rebases that end chains.

use mergemesh_crdt::BlobUse;
use mergemesh_types::{BlobFile, BlobRef, Hash, PayloadId, StoredBlob};

use super::Core;
use crate::{
    DependencyProblem, RebaseCause,
    blobs::{DeletionEvidence, collect_reachable_ids},
};

/// Why a node refuses an upload that is encoded against a reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReferenceProblem {
    #[error("the fleet's upgrade is not finalized")]
    NotFinalized,
    /// Each such cause gets this answer, so it tells nothing about other teams' payloads.
    #[error("this node holds no such payload that your team has pushed to this pool")]
    Unknown,
    #[error("its chain has the most links that a push may extend")]
    ChainTooLong,
    #[error("this node has no disk space for another link of a chain")]
    NoSpaceForLink,
}

impl Core {
    /// Checks the header of an upload that only a finalized fleet can store. A client can confirm guessed
    /// values of its `reference`, so that must be a payload of its own `team`.
    pub fn check_reference(
        &self,
        pool_id: &Hash,
        team: &str,
        reference: Option<BlobRef>,
    ) -> Result<(), ReferenceProblem> {
        if !self.is_finalized(6) {
            return Err(ReferenceProblem::NotFinalized);
        }
        let Some(reference) = reference else { return Ok(()) };
        let reference_id = reference.get_payload_id();
        let has_team_pushed = || {
            let set = &self.get_pools().get_pool(pool_id)?.contributions;
            let saved =
                set.get_saved(&reference.hash).filter(|it| it.get_payload() == reference)?;
            let mut adds = set.get_tag(&saved.contribution.contribution_id)?.decode_adds();
            Some(adds.any(|(_, add)| add.team == team))
        };
        if has_team_pushed() != Some(true)
            || !self.blobs.is_held(&reference_id)
            || self.get_pools().get_blob_use(&reference_id) == BlobUse::Unused
        {
            return Err(ReferenceProblem::Unknown);
        }
        if !self.blobs.can_extend_chain(&reference_id) {
            return Err(ReferenceProblem::ChainTooLong);
        }
        let has_space =
            |file: &BlobFile| self.collector.has_space_for_link(collector_view!(self), &file.blob);
        let file = self.blobs.get_file(&reference_id).filter(has_space);
        file.map(drop).ok_or(ReferenceProblem::NoSpaceForLink)
    }

    /// Checks that the dependencies of an uploaded `blob` allow the node to hold and to spread it.
    pub fn check_dependencies(&self, blob: &StoredBlob) -> Result<(), DependencyProblem> {
        let is_unused = |id: PayloadId| self.get_pools().get_blob_use(&id) == BlobUse::Unused;
        if blob.get_reference_id().is_some_and(is_unused) {
            return Err(DependencyProblem::UnusableReference);
        }
        self.blobs.check_dependencies(blob)
    }

    /// Returns whether the rebase that is not urgent should leave the processor and the memory bus to a
    /// transfer, a write's decoding or a merge.
    pub fn should_pause_rebase(&self) -> bool {
        self.collector.may_pause_rebase(self.context.now, &self.blobs)
            && (self.transfers.has_activity()
                || self.leases.count_leases() > 0
                || self.publishers.is_merging())
    }

    /// Returns whether the payload is retracted or purged, so that no client may get its file.
    pub fn is_payload_removed(&self, payload_id: &PayloadId) -> bool {
        collector_view!(self).is_removed_by_records(payload_id)
    }

    /// A link counts as removed until its file is deleted, or a write brings it back.
    pub(super) fn update_removed_links(&mut self) {
        let stored_ids = self.blobs.iter_removed_link_ids().filter(|id| self.has_any_file(id));
        let link_ids = self.blobs.iter_link_ids().chain(self.transfers.iter_link_ids());
        let view = collector_view!(self);
        let list_dependents =
            |id| self.blobs.iter_dependents(&id).chain(self.transfers.iter_dependents(&id));
        let has_needed_dependent =
            |id| collect_reachable_ids(id, list_dependents).iter().any(|id| view.is_needed(id));
        let removed_ids = link_ids.chain(stored_ids).filter(|id| view.is_removed(id));
        let links = removed_ids.map(|id| (id, has_needed_dependent(id))).collect();
        for payload_id in self.blobs.replace_removed_links(links) {
            self.transfers.announce_file(&mut self.context, transfer_view!(self), payload_id);
        }
    }

    pub(super) fn maintain_chains(&mut self) {
        let is_review_due = self.collector.is_rebase_review_due();
        if is_review_due
            || !self.catch_up.is_complete()
            || self
                .blobs
                .iter_removed_link_ids()
                .chain(self.transfers.iter_link_ids())
                .next()
                .is_some()
        {
            self.update_removed_links();
            self.transfers.abandon_unobtainable_forms(&mut self.context, &self.blobs);
        }
        if self.catch_up.is_complete() {
            let view = collector_view!(self);
            if is_review_due || self.blobs.iter_removed_link_ids().next().is_some() {
                self.collector.start_rebases(&mut self.context, view);
            }
            self.collector.check_removed_links(&mut self.context, view);
        }
    }

    pub(super) fn handle_file_rebased(
        &mut self,
        payload_id: PayloadId,
        cause: RebaseCause,
        new_file: Option<BlobFile>,
    ) {
        self.collector.finish_rebase(self.context.now, cause, new_file.is_some());
        let Some(file) = new_file else {
            // The cause may be damage of any file that the rebase has read.
            for needed_id in self.blobs.list_needed_ids(&payload_id) {
                self.blobs.scan_blob(&mut self.context, &needed_id);
            }
            return;
        };
        // The payload may have been deleted meanwhile, or its base lost.
        if !self.has_any_file(&payload_id) || self.blobs.check_dependencies(&file.blob).is_err() {
            return self.context.delete_file(file, DeletionEvidence::Unconfirmed);
        }
        self.context.counters.rebased_files += 1;
        self.hold_file(file, true);
        self.release_blobs([payload_id]);
        self.transfers.announce_file(&mut self.context, transfer_view!(self), payload_id);
    }
}
