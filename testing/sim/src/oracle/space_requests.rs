//! Only a write that is planned or saved may evict retained payloads.

use mergemesh_types::{BlobFile, Hash, PayloadId};

use super::{
    Ledger,
    ledger::{Status, Tag},
    pinned_payloads::iter_manifests,
};
use crate::{Check, driver::Process, world::World};

impl World {
    /// Returns whether a planned or saved write needs the blob on the node.
    fn is_needed_by_write(&self, node: usize, process: &Process, hash: Hash) -> bool {
        let (observation, ledger) = (&process.observation, &process.observation.ledger);
        let mut served = observation.served_channels.values();
        let is_needed_by_pool = |pool_id: Hash| {
            let mut replaced = ledger.iter_replaced(pool_id);
            let may_be_live = ledger.get_lifecycle(&pool_id).has_unknown_record;
            (ledger.iter_blobs(pool_id).chain(ledger.iter_spared_payloads(&pool_id)))
                .any(|other| other == hash)
                || replaced.any(|tag| {
                    tag.payload_hash == hash && (may_be_live || self.is_pinned(ledger, tag))
                })
        };
        observation.leased_blobs.contains(&hash)
            || observation.unreadable_blobs.contains(&hash)
            // A node's `Prepare` to itself is no event.
            || process.core.is_likely_replica(&PayloadId(hash))
                && process.core.count_writes() > 0
            || served.any(|served| served.version.has_blob(&hash))
            || ledger.iter_unpurged_pools().any(is_needed_by_pool)
            || self.is_predecessor(node, process, hash)
    }

    /// Returns whether the node has no copy of the payload, or has found its only one damaged.
    pub(super) fn lacks_payload(&self, node: usize, hash: Hash) -> bool {
        let host = &self.hosts[node];
        let has_found_damage = |it: &Process| it.observation.unreadable_blobs.contains(&hash);
        !self.is_blob_present(node, hash)
            || !host.disk.has_intact_copy(hash)
                && host.process.as_deref().is_some_and(has_found_damage)
    }

    /// Like [`Self::lacks_payload`], but also while the node repairs an intact copy whose read has failed.
    pub(super) fn must_fetch_payload(&self, node: usize, hash: Hash) -> bool {
        let is_repairing = |it: &Process| {
            it.observation.unreadable_blobs.contains(&hash) && it.get_file(hash).is_none()
        };
        self.lacks_payload(node, hash)
            || self.hosts[node].process.as_deref().is_some_and(is_repairing)
    }

    /// Returns whether the node publishes the payload, or may do so instead of a missing successor.
    fn is_predecessor(&self, node: usize, process: &Process, hash: Hash) -> bool {
        let ledger = &process.observation.ledger;
        let mut tags =
            ledger.iter_pools().filter_map(|(pool_id, _)| ledger.find_saved(pool_id, hash));
        tags.any(|tag| {
            let served = process.get_latest(&tag.pool_id).map_or(&[][..], |it| &it.contributions);
            served.iter().any(|entry| entry.payload_hash == hash)
                || (self.iter_successors(ledger, tag))
                    .any(|successor| self.must_fetch_payload(node, successor.payload_hash))
                || self.precedes_waiting_rollback(node, ledger, tag)
        })
    }

    /// Returns whether a rollback has replaced the contribution, and the node lacks a live payload of
    /// the pool. While the rollback waits for that, the slot may show the contribution.
    fn precedes_waiting_rollback(&self, node: usize, ledger: &Ledger, tag: Tag) -> bool {
        let Some(slots) = ledger.get_slots(&tag.pool_id) else { return false };
        let replacements = slots.list_replacements(tag.get_contribution_id());
        let mut heads = replacements.iter().filter_map(|write| slots.get_head(&write.content.slot));
        heads.any(|head| head.is_rollback())
            && ledger.iter_saved(tag.pool_id).any(|(other, _, status)| {
                status == Status::Live && self.must_fetch_payload(node, other.payload_hash)
            })
    }

    /// Checks the state machine's permission to evict for `file`.
    pub fn check_space_request(&mut self, node: usize, file: BlobFile, is_for_manifest: bool) {
        let Some(process) = &self.hosts[node].process else { return };
        let ledger = &process.observation.ledger;
        let hash = process.core.resolve_file(file).blob.get_payload().hash;
        let is_allowed = if is_for_manifest {
            ledger.iter_pools().any(|(id, _)| iter_manifests(ledger, id).any(|it| it == hash))
        } else {
            let mut files = self.hosts.iter().flat_map(|host| host.disk.files.values());
            self.is_needed_by_write(node, process, hash)
                || files.any(|file| file.iter_dependency_hashes().any(|other| other == hash))
        };
        if !is_allowed {
            let message =
                format!("node{node} evicts for blob {hash:?}, which no planned write has");
            self.report_violation(Check::SafeEviction, message);
        }
    }
}
