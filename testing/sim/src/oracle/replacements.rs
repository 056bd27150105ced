//! Replaced payloads: when a node may evict one, and when it must.

use std::time::Duration;

use mergemesh_crdt::SlotKey;
use mergemesh_types::Hash;

use super::{Ledger, ledger::Tag, versions::contains_id};
use crate::{driver::Process, world::World};

/// How long after its catch-up a node keeps payloads for a snapshot from before its start.
const OLD_SNAPSHOT_LIFETIME: Duration = Duration::from_secs(120);

impl World {
    /// Iterates over the payloads that the slots of a replaced contribution have now, live or inactive.
    pub(super) fn iter_successors(&self, ledger: &Ledger, tag: Tag) -> impl Iterator<Item = Tag> {
        ledger.get_slots(&tag.pool_id).into_iter().flat_map(move |slots| {
            (slots.list_replacements(tag.get_contribution_id()).into_iter())
                .filter_map(|write| slots.get_head(&write.content.slot))
                .filter(|head| head.content.action != mergemesh_crdt::SlotAction::Vacate)
                .filter_map(move |head| {
                    self.oracle.get_tag(tag.pool_id, &head.content.contribution_id)
                })
                .filter(|successor| !ledger.is_removed(successor))
        })
    }

    /// Returns when the contribution was replaced in the last of its slots, if it was in all.
    pub(super) fn get_replacement_time(&self, ledger: &Ledger, tag: Tag) -> Option<Duration> {
        let writes = ledger.get_slots(&tag.pool_id)?.list_replacements(tag.get_contribution_id());
        let times = &self.oracle.slot_writes.successor_times;
        writes
            .iter()
            .filter_map(|write| times.get(&(tag.pool_id, write.content.observed_head)).copied())
            .max()
    }

    /// Returns whether the node has the payload, or lacks only the pool's base to decode it. No version
    /// exists without that base, and its repair may need the space of a replaced payload.
    fn has_payload_file(&self, node: usize, ledger: &Ledger, tag: Tag) -> bool {
        let disk = &self.hosts[node].disk;
        let base_hash = ledger.get_base(&tag.pool_id).map(|base| base.hash);
        self.is_blob_present(node, tag.payload_hash)
            || disk.iter_copies(tag.payload_hash).any(|file| {
                file.is_intact() && disk.is_verified(file) && file.get_base_hash() == base_hash
            })
    }

    /// Returns whether each slot of a replaced contribution has a later one that the node holds.
    fn has_later_predecessors(&self, node: usize, ledger: &Ledger, tag: Tag) -> bool {
        let Some(slots) = ledger.get_slots(&tag.pool_id) else { return false };
        let get_last_order = |tag: Tag, slot: &SlotKey| {
            let id = tag.get_contribution_id();
            let writes = slots.iter_writes(&id).filter(|write| write.content.slot == *slot);
            writes
                .filter(|write| write.get_selected_id() == Some(id))
                .map(|write| write.get_order())
                .max()
        };
        let saved = ledger.iter_replaced(tag.pool_id).chain(ledger.iter_required(tag.pool_id));
        let present: Vec<_> =
            saved.filter(|other| self.has_payload_file(node, ledger, *other)).collect();
        slots.list_replacements(tag.get_contribution_id()).iter().all(|write| {
            let own_order = get_last_order(tag, &write.content.slot);
            present.iter().any(|other| get_last_order(*other, &write.content.slot) > own_order)
        })
    }

    /// Fails with the reason for which the node must keep a replaced payload, whatever its age.
    pub(super) fn check_replaced_eviction(
        &self,
        node: usize,
        process: &Process,
        tag: Tag,
        needs_space: bool,
    ) -> Result<(), &'static str> {
        let (ledger, id) = (&process.observation.ledger, tag.get_contribution_id());
        let is_missing = |successor: Tag| !self.has_payload_file(node, ledger, successor);
        let pool = process.pools.get(&tag.pool_id);
        let served = pool.and_then(|pool| pool.get_served());
        if ledger.get_lifecycle(&tag.pool_id).has_unknown_record {
            Err("a record of a newer release may have brought it back")
        } else if ledger.get_base(&tag.pool_id).is_none() {
            Ok(())
        } else if self.iter_successors(ledger, tag).any(is_missing)
            && !(needs_space && self.has_later_predecessors(node, ledger, tag))
        {
            Err("it lacks the successor")
        } else if served.is_some_and(|version| contains_id(&version.contributions, &id)) {
            Err("its version has it")
        } else if self.is_snapshot_in_use(node, process, tag.pool_id)
            && (self.hosts[node].disk.snapshots.get(&tag.pool_id))
                .is_some_and(|snapshot| contains_id(snapshot, &id))
        {
            Err("its snapshot has it")
        } else {
            Ok(())
        }
    }

    /// A node that cannot merge may need the space of its snapshot's payloads to continue.
    fn is_snapshot_in_use(&self, node: usize, process: &Process, pool_id: Hash) -> bool {
        let observation = &process.observation;
        let Some(pool) = process.pools.get(&pool_id) else { return false };
        let is_expired =
            observation.catch_up_time.is_none_or(|time| self.now >= time + OLD_SNAPSHOT_LIFETIME);
        pool.latest.is_some()
            && !pool.is_snapshot_abandoned
            && (pool.snapshot_job > 0 || !is_expired)
            && self.is_node_healthy(node)
            && process.core.get_stop_cause(&pool_id).is_none()
            && !observation.has_unstored_removal(pool_id, self.now)
            && observation.losses.keys().all(|hash| process.get_file(*hash).is_some())
    }
}
