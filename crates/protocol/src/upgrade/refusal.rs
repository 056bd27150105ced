//! What a node does about peers whose release is too old to link with.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use mergemesh_crdt::{FleetFact, Operation, Record};

use crate::{Identity, Message, PROTOCOL_VERSION, peers::Peers, records::Records};

/// A refused peer keeps dialing, so the alarm lasts on some node for as long as it runs.
const ALARM_DURATION: Duration = Duration::from_secs(120);
/// Keeps the reports of 1,000 nodes within the size of one answer.
const MAX_REFUSED_PEER_COUNT: usize = 16;
const MAX_STOP_RECORDS_PER_MESSAGE: usize = 1024;

/// By address, when each outdated peer was last refused.
#[derive(Default)]
pub(crate) struct RefusedPeers(BTreeMap<Arc<str>, Duration>);

impl RefusedPeers {
    pub fn add_peer(&mut self, address: &Arc<str>, now: Duration) {
        self.0.retain(|_, time| now < *time + ALARM_DURATION);
        let has_capacity = self.0.len() < MAX_REFUSED_PEER_COUNT || self.0.contains_key(address);
        if has_capacity && self.0.insert(address.clone(), now).is_none() {
            tracing::error!(%address, "refusing a peer that runs an outdated release; upgrade or stop it");
        }
    }

    pub fn remove_peer(&mut self, address: &str) {
        self.0.remove(address);
    }

    pub fn list_addresses(&self, now: Duration) -> Vec<Arc<str>> {
        let recent = self.0.iter().filter(|(_, time)| now < **time + ALARM_DURATION);
        recent.map(|(address, _)| address.clone()).collect()
    }
}

/// Lists the messages that make a refused `peer` of the previous release withdraw every pool, since it
/// gets no further retraction. Each record has [`FleetFact::Wire6Refused`] under a pool's id: that
/// release stops a pool at a record that it cannot decode, and this one ignores the id.
///
/// A peer that was never a member gets none, since it may belong to another fleet with the same pools.
pub(crate) fn list_stop_messages(
    peers: &Peers,
    records: &Records,
    peer: &Identity,
) -> Vec<Message> {
    let (facts, fact) =
        (records.get_fleet_facts(), FleetFact::Finalized { wire_version: PROTOCOL_VERSION });
    let was_member = peers.get_membership().is_node_known(peer.node_id);
    let Some(finalization) = facts.get_record(&fact).filter(|_| was_member) else {
        return Vec::new();
    };
    // Every node creates the same records, so the peer's return adds at most one for each pool.
    let stop_records = Vec::from_iter(records.get_pools().iter_existing().map(|(pool_id, ..)| {
        let operation = Operation::Fleet { pool_id: *pool_id, fact: FleetFact::Wire6Refused };
        Record::new(finalization.get_timestamp_ms(), &operation)
    }));
    stop_records
        .chunks(MAX_STOP_RECORDS_PER_MESSAGE)
        .map(|it| Message::Records(it.into()))
        .collect()
}
