//! The path of a record through a node: received, forwarded, stored, applied.
//!
//! A record is forwarded at once, so that a broadcast does not wait for an fsync at every hop. It
//! affects the node's state only after it is stored. If storing fails, it joins the
//! [backlog](crate::backlog).

use std::collections::HashSet;

use mergemesh_crdt::{Operation, Record};
use mergemesh_types::Hash;

use crate::{Core, Effect, LinkId, Message};

/// Broadcast records are dropped while this many wait for the disk.
const MAX_UNSTORED_RECORDS: usize = 16_384;

#[derive(Default)]
pub(crate) struct Gossip {
    /// Records that are being stored, or are deferred.
    unstored_ids: HashSet<Hash>,
    /// Records that wait for a merge to publish; see `Core::must_defer`.
    deferred: Vec<Record>,
    /// Deferred records that are now being stored.
    released: Vec<Record>,
    /// Records that this process has fsynced for a replica. One that was read at the start may be
    /// in the page cache only, left by a failed fsync, so a replica writes it again.
    synced_ids: HashSet<u128>,
}

impl Gossip {
    pub fn is_storing(&self, id: &Hash) -> bool {
        self.unstored_ids.contains(id)
    }

    pub fn has_deferred_records(&self) -> bool {
        !self.deferred.is_empty()
    }

    pub fn is_deferred(&self, id: &Hash) -> bool {
        self.is_storing(id) && self.deferred.iter().any(|record| record.get_id() == id)
    }

    /// Returns the revision after the highest one that a deferred record removes, or 0.
    pub fn get_deferred_open_revision(&self, pool_id: &Hash, payload_hash: &Hash) -> u32 {
        let records = self.deferred.iter().chain(&self.released);
        let removals = records.filter_map(decode_removal);
        let matching =
            removals.filter(|removal| (&removal.0, &removal.1) == (pool_id, payload_hash));
        matching.map(|(.., revision)| revision.saturating_add(1)).max().unwrap_or(0)
    }

    pub fn is_storing_released_records(&mut self) -> bool {
        self.released.retain(|record| self.unstored_ids.contains(record.get_id()));
        !self.released.is_empty()
    }

    pub fn is_synced(&self, id: &Hash) -> bool {
        self.synced_ids.contains(&shorten_id(id))
    }
}

/// Returns the pool id, the payload hash and the highest revision that `record` removes.
pub(crate) fn decode_removal(record: &Record) -> Option<(Hash, Hash, u32)> {
    match record.decode_operation()? {
        Operation::Retract { pool_id, payload_hash, revision, .. } => {
            Some((pool_id, payload_hash, revision))
        }
        Operation::Add(add) => Some((add.pool_id, add.payload.hash, add.revision.checked_sub(1)?)),
        _ => None,
    }
}

fn shorten_id(id: &Hash) -> u128 {
    u128::from_le_bytes(id.0.as_chunks().0[0])
}

impl Core {
    pub(crate) fn restore_records(&mut self, records: &[Record]) {
        for record in records {
            if self.records.insert(record) {
                self.pools.apply(record);
                self.revocations.apply(record);
            }
        }
        self.anti_entropy.record_own_root(self.records.get_root());
    }

    fn is_record_new(&self, record: &Record) -> bool {
        let id = record.get_id();
        self.records.get_record(id).is_none()
            && !self.gossip.is_storing(id)
            && !self.backlog.contains(id)
    }

    /// Stores and forwards the records of a broadcast.
    pub(crate) fn receive_records(&mut self, source: LinkId, mut records: Vec<Record>) {
        records.retain(|record| self.is_record_new(record));
        if !records.is_empty() && self.gossip.unstored_ids.len() < MAX_UNSTORED_RECORDS {
            self.broadcast(source, &Message::Records(records.clone()));
            self.store_records(records);
        }
    }

    /// Stores the records that anti-entropy fetched. After a catch-up they are also forwarded,
    /// since the peers probably lack them too, as after a partition.
    pub(crate) fn receive_synced_records(&mut self, source: LinkId, mut records: Vec<Record>) {
        records.retain(|record| self.is_record_new(record));
        if self.is_caught_up() && !records.is_empty() {
            self.broadcast(source, &Message::Records(records.clone()));
        }
        self.store_records(records);
    }

    /// Makes this process fsync each of `records`, and broadcasts the new ones.
    pub(crate) fn commit_records(&mut self, source: LinkId, records: &[Record]) {
        self.receive_records(source, records.to_vec());
        let unsynced = records.iter().filter(|record| !self.gossip.is_synced(record.get_id()));
        self.store_records(unsynced.cloned().collect());
    }

    pub(crate) fn store_records(&mut self, mut records: Vec<Record>) {
        records.retain(|record| self.gossip.unstored_ids.insert(*record.get_id()));
        let deferred: Vec<_> = records.extract_if(.., |record| self.must_defer(record)).collect();
        self.gossip.deferred.extend(deferred);
        if !records.is_empty() {
            self.emit(Effect::StoreRecords(records));
        }
    }

    pub(crate) fn store_deferred_records(&mut self) {
        let mut deferred = std::mem::take(&mut self.gossip.deferred);
        let released: Vec<_> = deferred.extract_if(.., |record| !self.must_defer(record)).collect();
        self.gossip.deferred = deferred;
        if !released.is_empty() {
            self.gossip.released.extend_from_slice(&released);
            self.emit(Effect::StoreRecords(released));
        }
    }

    pub(crate) fn handle_records_stored(&mut self, records: &[Record]) {
        for record in records {
            self.gossip.unstored_ids.remove(record.get_id());
            if self.is_caught_up() {
                self.gossip.synced_ids.insert(shorten_id(record.get_id()));
            }
            if self.records.insert(record) {
                self.anti_entropy.record_own_root(self.records.get_root());
                self.revocations.apply(record);
                for change in self.pools.apply(record) {
                    self.apply_change(change);
                }
            }
        }
        self.remove_from_backlog(records);
        self.advance_committing_leases();
        self.advance_sync();
    }

    pub(crate) fn handle_records_not_stored(&mut self, records: &[Record], is_disk_full: bool) {
        self.add_to_backlog(records, is_disk_full);
        for record in records {
            self.gossip.unstored_ids.remove(record.get_id());
        }
        self.advance_committing_leases();
        self.advance_sync();
    }
}
