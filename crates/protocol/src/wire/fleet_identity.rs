//! Which fleet a node's records belong to.

use std::collections::BTreeSet;

use mergemesh_crdt::{FleetFact, Operation, Record};
use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

/// One record that a peer has is enough. The others cover records that never left this node.
pub(crate) const OLDEST_RECORD_COUNT: usize = 8;

/// It follows from every record that the node has received, stored or not, and never becomes empty again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FleetIdentity {
    /// The ids of the `Identified` facts.
    fleet_ids: BTreeSet<Hash>,
    /// Until there is such a fact, as during an upgrade, the sort keys of the oldest records.
    oldest_keys: BTreeSet<(u64, Hash)>,
}

impl FleetIdentity {
    pub(crate) fn is_empty(&self) -> bool {
        self.get_fleet_id().is_none()
    }

    /// Returns whether the fleet has an `Identified` fact, which only a finalized fleet writes.
    pub(crate) fn is_identified(&self) -> bool {
        !self.fleet_ids.is_empty()
    }

    /// Returns the id by which operators name the fleet.
    pub(crate) fn get_fleet_id(&self) -> Option<Hash> {
        self.iter_ids().next()
    }

    pub(crate) fn iter_ids(&self) -> impl Iterator<Item = Hash> {
        self.fleet_ids.iter().chain(self.oldest_keys.iter().map(|(_, id)| id)).copied()
    }

    pub(crate) fn contains_id(&self, id: &Hash) -> bool {
        self.fleet_ids.contains(id) || self.oldest_keys.iter().any(|(_, own_id)| own_id == id)
    }

    pub(crate) fn copy_lowest_ids(&self, count: usize, omitted_ids: &BTreeSet<Hash>) -> Self {
        let fleet_ids = self.fleet_ids.difference(omitted_ids).copied().take(count).collect();
        Self { fleet_ids, oldest_keys: self.oldest_keys.clone() }
    }

    /// Lists the records of the `Identified` facts.
    pub(crate) fn list_records(&self) -> Vec<Record> {
        self.fleet_ids.iter().copied().map(create_identity_record).collect()
    }

    pub(crate) fn apply(&mut self, record: &Record) {
        if !record.is_frequent_kind()
            && let Some(Operation::Fleet { fact: FleetFact::Identified { fleet_id }, .. }) =
                record.decode_operation()
        {
            self.fleet_ids.insert(fleet_id);
            self.oldest_keys.clear();
        } else if !self.is_identified() {
            self.oldest_keys.insert(record.get_sort_key());
            if self.oldest_keys.len() > OLDEST_RECORD_COUNT {
                self.oldest_keys.pop_last();
            }
        }
    }
}

/// The record has the timestamp 0, so every node derives the same one from the id.
pub(crate) fn create_identity_record(fleet_id: Hash) -> Record {
    Record::new(0, &FleetFact::Identified { fleet_id }.into_operation())
}
