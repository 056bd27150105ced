//! The alarm for other fleets that have this fleet's key, and the admin's way to unite with one.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use mergemesh_crdt::FleetFact;
use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use super::tuning::{FOREIGN_FLEET_TIMEOUT, MAX_FOREIGN_FLEETS};
use crate::{Identity, PROTOCOL_VERSION, records::Records};

/// Shorter prefixes are refused, since a union cannot be undone.
const MIN_PREFIX_LENGTH: usize = 12;

/// A fleet with which a node has refused a link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForeignFleet {
    pub fleet_id: Hash,
    pub is_finalized: bool,
    /// See [`crate::FleetHello::is_upgraded_below_quorum`].
    pub is_upgraded_below_quorum: bool,
    /// The advertised address of its last node that was refused.
    pub address: Arc<str>,
}

/// A foreign fleet, and the last of its nodes that was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForeignContact {
    pub fleet: ForeignFleet,
    pub peer: Identity,
    /// See [`crate::Message::MajorityMissing`].
    pub lacks_majority: bool,
}

/// By fleet id, each with the time of its last contact.
#[derive(Default)]
pub(super) struct ForeignFleets(BTreeMap<Hash, (ForeignContact, Duration)>);

impl ForeignFleets {
    pub fn record_contact(&mut self, contact: ForeignContact, now: Duration) {
        let fleet = &contact.fleet;
        if !self.0.contains_key(&fleet.fleet_id) {
            if self.0.len() >= MAX_FOREIGN_FLEETS {
                return;
            }
            tracing::error!(
                fleet_id = %fleet.fleet_id,
                address = %fleet.address,
                "refused a node of another fleet that has the same cluster key"
            );
        }
        self.0.insert(fleet.fleet_id, (contact, now));
    }

    pub fn remove_ended_alarms(&mut self, records: &Records, now: Duration) {
        self.0.retain(|fleet_id, (_, contact_time)| {
            now < *contact_time + FOREIGN_FLEET_TIMEOUT && !records.has_fleet_id(fleet_id)
        });
    }

    pub fn list_contacts(&self) -> Vec<ForeignContact> {
        self.0.values().map(|(contact, _)| contact.clone()).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnionError {
    #[error("fleet_id must be {MIN_PREFIX_LENGTH} to 64 hex digits")]
    MalformedFleetId,
    #[error(
        "no reachable node has recently refused a fleet whose id starts with {0}; `status --fleet` \
         lists another fleet once the network connects the two"
    )]
    UnknownFleet(String),
    #[error(
        "fleet {0:.12} is not finalized, and a union would end its upgrade; run `mergemesh fleet \
         finalize` on one of its nodes first, or, if it has fewer than 3 nodes, upgrade them and run \
         `fleet unite` on the other fleet"
    )]
    NotFinalized(Hash),
    #[error(
        "fleet {0:.12} has stopped, and its reachable nodes are no majority, so they may lack \
         retractions; reconnect or start its other nodes, or, if those are gone for good, restart one \
         of its nodes with --whole-fleet-start"
    )]
    NoMajority(Hash),
}

/// Returns the id that starts with `prefix`, if this fleet has it or may add it. `reported` are the
/// contacts that its nodes list.
pub(crate) fn resolve_united_fleet(
    records: &Records,
    reported: &[ForeignContact],
    prefix: &str,
) -> Result<Hash, UnionError> {
    let prefix = prefix.to_ascii_lowercase();
    if !(MIN_PREFIX_LENGTH..=64).contains(&prefix.len())
        || !prefix.bytes().all(|digit| digit.is_ascii_hexdigit())
    {
        return Err(UnionError::MalformedFleetId);
    }
    let identity = records.get_fleet_identity();
    let is_finalized = records.get_fleet_facts().is_finalized(PROTOCOL_VERSION);
    if let Some(own_id) = identity.get_fleet_id().filter(|_| !is_finalized) {
        return Err(UnionError::NotFinalized(own_id));
    }
    let has_prefix = |fleet_id: &Hash| fleet_id.to_string().starts_with(&prefix);
    if let Some(fleet_id) = identity.iter_ids().find(has_prefix) {
        return Ok(fleet_id);
    }
    let contacts = reported.iter().filter(|contact| has_prefix(&contact.fleet.fleet_id));
    // They would take this fleet's nodes for their own running fleet, whose catch-up they follow.
    let lacks_majority = contacts.clone().all(|contact| contact.lacks_majority);
    let matches = contacts.map(|contact| &contact.fleet);
    // A fleet below the quorum cannot finalize, so only a union saves its writes.
    let is_below_quorum = matches.clone().all(|fleet| fleet.is_upgraded_below_quorum);
    match matches.max_by_key(|fleet| fleet.is_finalized) {
        Some(fleet) if !fleet.is_finalized && !is_below_quorum => {
            Err(UnionError::NotFinalized(fleet.fleet_id))
        }
        Some(fleet) if lacks_majority => Err(UnionError::NoMajority(fleet.fleet_id)),
        Some(fleet) => Ok(fleet.fleet_id),
        None => Err(UnionError::UnknownFleet(prefix)),
    }
}

/// Lists the facts that add `fleet_id`, and make the `reported` nodes of that fleet members.
pub fn plan_union(fleet_id: Hash, reported: &[ForeignContact]) -> Vec<FleetFact> {
    let contacts = reported.iter().filter(|contact| contact.fleet.fleet_id == fleet_id);
    let members = contacts.map(|ForeignContact { peer, .. }| FleetFact::MemberUnited {
        fleet_id,
        node_id: peer.node_id,
        address: peer.address.to_string(),
        region: peer.region.to_string(),
    });
    BTreeSet::from_iter(members).into_iter().chain([FleetFact::Identified { fleet_id }]).collect()
}
