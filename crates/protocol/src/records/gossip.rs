//! The path of a record through a node: received, forwarded, stored, applied.
//!
//! A record is forwarded at once, so that a broadcast does not wait for an fsync at every hop. It
//! affects the node's state only after it is stored. If storing fails, it joins the
//! [backlog](super::backlog).

use std::collections::HashMap;

use mergemesh_crdt::{Operation, Record};
use mergemesh_types::Hash;

use super::tuning::MAX_UNSTORED_RECORDS;
use crate::{Effect, context::Context};

#[derive(Default)]
pub(crate) struct Gossip {
    /// Records that are being stored.
    unstored: HashMap<Hash, Record>,
    /// By record id, what those of them remove. See [`decode_removal`].
    unstored_retractions: HashMap<Hash, (Hash, Hash, u32)>,
}

impl Gossip {
    pub fn is_storing(&self, id: &Hash) -> bool {
        self.unstored.contains_key(id)
    }

    pub(super) fn iter_unstored(&self) -> impl Iterator<Item = &Record> {
        self.unstored.values()
    }

    /// Iterates in no fixed order over the payload hash and the revision of each retraction from
    /// the pool that is being stored.
    pub fn iter_unstored_retractions(&self, pool_id: Hash) -> impl Iterator<Item = (Hash, u32)> {
        let retractions = self.unstored_retractions.values().filter(move |it| it.0 == pool_id);
        retractions.map(|&(_, payload_hash, revision)| (payload_hash, revision))
    }

    /// Lists the retractions that are being stored in the order of their ids, each with its pool's id.
    pub fn list_retraction_records(&self) -> Vec<(Hash, &Record)> {
        let retractions = self.unstored_retractions.iter();
        let mut records = Vec::from_iter(retractions.map(|(id, it)| (it.0, &self.unstored[id])));
        records.sort_unstable_by_key(|(_, record)| record.get_id());
        records
    }

    pub(super) fn is_full(&self) -> bool {
        self.unstored.len() >= MAX_UNSTORED_RECORDS
    }

    pub(super) fn store_records(&mut self, context: &mut Context, mut records: Vec<Record>) {
        records.retain(|record| self.unstored.insert(*record.get_id(), record.clone()).is_none());
        let retractions = records.iter().filter_map(|it| Some((*it.get_id(), decode_removal(it)?)));
        self.unstored_retractions.extend(retractions);
        if !records.is_empty() {
            context.emit_effect(Effect::StoreRecords(records));
        }
    }

    pub(super) fn finish_storing(&mut self, id: &Hash) {
        self.unstored.remove(id);
        self.unstored_retractions.remove(id);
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
