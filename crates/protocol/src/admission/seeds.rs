//! Decides from which peer a node without records takes its fleet. Only the seeds say which fleet the
//! operator has meant: any fleet that once had a member at this address dials it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use crate::{Identity, peers::Peers, wire::hash_address};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SeedStatus {
    #[default]
    Unknown,
    Unreachable,
    Empty,
}

#[derive(Default)]
struct Seed {
    advertised_address: Option<Arc<str>>,
    status: SeedStatus,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Adoption {
    Allowed,
    /// A seed has not been dialed yet, and may offer another fleet.
    Deferred,
    Refused,
}

pub(super) struct Seeds(BTreeMap<Arc<str>, Seed>);

impl Seeds {
    pub fn new(addresses: &[Arc<str>]) -> Self {
        Self(addresses.iter().map(|address| (address.clone(), Seed::default())).collect())
    }

    pub fn record_advertised_address(&mut self, dialed_address: &str, peer: &Identity) {
        if let Some(seed) = self.0.get_mut(dialed_address) {
            seed.advertised_address = Some(peer.address.clone());
        }
    }

    pub fn record_status(&mut self, dialed_address: &str, status: SeedStatus) {
        if let Some(seed) = self.0.get_mut(dialed_address) {
            seed.status = status;
        }
    }

    pub fn list_keys(&self) -> BTreeSet<u64> {
        let advertised = self.0.values().filter_map(|seed| seed.advertised_address.as_ref());
        self.0.keys().chain(advertised).map(|address| hash_address(address)).collect()
    }

    /// The overlay does not dial a seed that is a live member. An empty node's members are empty too.
    fn find_lowest_status(&self, peers: &Peers) -> SeedStatus {
        let live_members = peers.get_membership().iter_members().filter(|(.., is_live)| *is_live);
        let live_addresses =
            BTreeSet::from_iter(live_members.map(|(_, member, _)| &member.address));
        let others = self.0.iter().filter(|(address, _)| !live_addresses.contains(address));
        others.map(|(_, seed)| seed.status).min().unwrap_or(SeedStatus::Empty)
    }

    pub fn check_adoption(
        &self,
        peers: &Peers,
        peer: &Identity,
        peer_seed_keys: &BTreeSet<u64>,
    ) -> Adoption {
        let own_seed_keys = self.list_keys();
        if own_seed_keys.contains(&hash_address(&peer.address)) {
            return Adoption::Allowed;
        }
        let mut members = peers.get_membership().iter_members();
        let is_related = !own_seed_keys.is_disjoint(peer_seed_keys)
            || members.any(|(_, member, _)| member.node_id == peer.node_id);
        let is_seed_of_peer = peer_seed_keys.contains(&hash_address(&peers.get_identity().address));
        match self.find_lowest_status(peers) {
            SeedStatus::Unknown if is_related || is_seed_of_peer => Adoption::Deferred,
            // The seeds that do not answer may be those of a fleet that has reused a seed's address.
            SeedStatus::Unreachable if is_related => Adoption::Allowed,
            SeedStatus::Empty if is_related || is_seed_of_peer => Adoption::Allowed,
            _ => Adoption::Refused,
        }
    }
}
