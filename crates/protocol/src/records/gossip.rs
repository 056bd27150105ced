//! The path of a record through a node: received, forwarded, stored, applied.
//!
//! A record is forwarded at once, so that a broadcast does not wait for an fsync at every hop. It
//! affects the node's state only after it is stored. If storing fails, it joins the
//! [backlog](super::backlog).

use std::collections::{HashMap, HashSet};

use mergemesh_crdt::{Operation, Record};
use mergemesh_types::Hash;

use super::tuning::MAX_UNSTORED_RECORDS;
use crate::{Effect, context::Context};

#[derive(Default)]
pub(crate) struct Gossip {
    /// Records that are being stored, or are deferred.
    unstored: HashMap<Hash, Record>,
    /// Records that wait for a merge to publish; see `Publishers::must_defer`.
    deferred: Vec<Record>,
    /// Deferred records that are now being stored.
    released: Vec<Record>,
    /// Records that this process has fsynced for a replica. One that was read at the start may be
    /// in the page cache only, left by a failed fsync, so a replica writes it again.
    synced_ids: HashSet<u128>,
}

impl Gossip {
    pub fn is_storing(&self, id: &Hash) -> bool {
        self.unstored.contains_key(id)
    }

    pub(super) fn iter_unstored(&self) -> impl Iterator<Item = &Record> {
        self.unstored.values()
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

    pub(super) fn is_storing_released_records(&mut self) -> bool {
        self.released.retain(|record| self.unstored.contains_key(record.get_id()));
        !self.released.is_empty()
    }

    pub fn is_synced(&self, id: &Hash) -> bool {
        self.synced_ids.contains(&shorten_id(id))
    }

    pub(super) fn is_full(&self) -> bool {
        self.unstored.len() >= MAX_UNSTORED_RECORDS
    }

    pub(super) fn store_records(
        &mut self,
        context: &mut Context,
        mut records: Vec<Record>,
        must_defer: impl Fn(&Record) -> bool,
    ) {
        records.retain(|record| self.unstored.insert(*record.get_id(), record.clone()).is_none());
        self.deferred.extend(records.extract_if(.., |record| must_defer(record)));
        if !records.is_empty() {
            context.emit_effect(Effect::StoreRecords(records));
        }
    }

    pub(super) fn store_deferred_records(
        &mut self,
        context: &mut Context,
        must_defer: impl Fn(&Record) -> bool,
    ) {
        let released: Vec<_> = self.deferred.extract_if(.., |record| !must_defer(record)).collect();
        if !released.is_empty() {
            self.released.extend_from_slice(&released);
            context.emit_effect(Effect::StoreRecords(released));
        }
    }

    pub(super) fn finish_storing(&mut self, id: &Hash, is_synced: bool) {
        self.unstored.remove(id);
        if is_synced {
            self.synced_ids.insert(shorten_id(id));
        }
    }
}

/// Returns the pool id, the payload hash and the highest revision that `record` removes.
pub(crate) fn decode_removal(record: &Record) -> Option<(Hash, Hash, u32)> {
    match record.decode_operation()? {
        Operation::Retract { pool_id, payload_hash, revision, .. } => {
            Some((pool_id, payload_hash, revision))
        }
        operation => {
            let add = operation.into_add()?;
            Some((add.pool_id, add.payload.hash, add.revision.checked_sub(1)?))
        }
    }
}

fn shorten_id(id: &Hash) -> u128 {
    u128::from_le_bytes(id.0.as_chunks().0[0])
}
