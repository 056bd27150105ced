//! The records that concern the whole fleet: its identity, its formats and its removed members.

use std::collections::BTreeMap;

use mergemesh_types::Hash;

use crate::{FleetFact, Operation, Record};

/// A grow-only set of facts. Of several records for one fact, it keeps that with the lowest sort key.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FleetFacts(BTreeMap<FleetFact, Record>);

impl FleetFacts {
    /// Ignores a record of another kind.
    pub fn apply(&mut self, record: &Record) {
        if !record.is_frequent_kind()
            && let Some(Operation::Fleet { fact, .. }) = record.decode_operation()
            && self.get_record(&fact).is_none_or(|own| record.get_sort_key() < own.get_sort_key())
        {
            self.0.insert(fact, record.clone());
        }
    }

    pub fn get_record(&self, fact: &FleetFact) -> Option<&Record> {
        self.0.get(fact)
    }

    pub fn count_facts(&self) -> usize {
        self.0.len()
    }

    pub fn iter_facts(&self) -> impl Iterator<Item = &FleetFact> {
        self.0.keys()
    }

    /// Iterates over the node id and the incarnation of each removal.
    pub fn iter_removals(&self) -> impl Iterator<Item = (Hash, u64)> {
        self.0.keys().filter_map(|fact| match *fact {
            FleetFact::MemberRemoved { node_id, incarnation } => Some((node_id, incarnation)),
            _ => None,
        })
    }

    /// Iterates over the node id and the incarnation of each revoked shutdown.
    pub fn iter_revoked_shutdowns(&self) -> impl Iterator<Item = (Hash, u64)> {
        self.0.keys().filter_map(|fact| match *fact {
            FleetFact::ShutdownRevoked { node_id, incarnation } => Some((node_id, incarnation)),
            _ => None,
        })
    }

    /// Returns whether nodes may use the formats of the release that introduced `wire_version`.
    pub fn is_finalized(&self, wire_version: u32) -> bool {
        let create_key = |wire_version| FleetFact::Finalized { wire_version };
        self.0.range(create_key(wire_version)..=create_key(u32::MAX)).next().is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_same_records_in_either_order() {
        let operation = FleetFact::Finalized { wire_version: 6 }.into_operation();
        let records = [1, 2].map(|timestamp_ms| Record::new(timestamp_ms, &operation));
        let [mut forward, mut backward] = <[FleetFacts; 2]>::default();
        assert!(!forward.is_finalized(6));
        records.iter().for_each(|record| forward.apply(record));
        records.iter().rev().for_each(|record| backward.apply(record));
        assert_eq!(forward, backward);
        assert!(forward.is_finalized(6) && !forward.is_finalized(7));
    }

    #[test]
    fn stops_no_pool_of_a_release_without_the_kind() {
        let operation = FleetFact::Identified { fleet_id: Hash([7; 32]) }.into_operation();
        assert_eq!(Record::new(1, &operation).decode_envelope(), None);
    }
}
