//! The members that a union adds. Waits cover them before the two fleets have linked, and so fail
//! until they have. An answer then counts only once its node awaits the same members as the waiter.

use std::{collections::BTreeSet, sync::Arc};

use mergemesh_crdt::{FleetFact, FleetFacts};
use mergemesh_types::Hash;

use super::Membership;
use crate::{Identity, LinkId, Member, Now, peers::directory::EntryKey};

/// Every entry that comes from the node itself outranks it.
const UNHEARD_INCARNATION: u64 = 0;

/// Iterates over the united members, each with the id of its fleet.
fn iter_united_members(facts: &FleetFacts) -> impl Iterator<Item = (Hash, Identity)> {
    facts.iter_facts().filter_map(|fact| {
        let FleetFact::MemberUnited { fleet_id, node_id, address, region } = fact else {
            return None;
        };
        let (address, region) = (address.as_str().into(), region.as_str().into());
        Some((*fleet_id, Identity { node_id: *node_id, address, region }))
    })
}

impl Membership {
    pub(super) fn add_united_members(&mut self, facts: &FleetFacts, now: Now) {
        for (_, identity) in iter_united_members(facts) {
            let member = Member::new(identity, UNHEARD_INCARNATION);
            let member = Member { down_at_ms: Some(now.unix_ms), ..member };
            self.merge_member(Arc::new(member), LinkId::LOCAL, now);
        }
    }

    /// Returns whether a union with `fleet_id` has added members, of which none has been heard.
    /// A removed member does not count.
    pub fn awaits_united_fleet(&self, facts: &FleetFacts, fleet_id: Hash) -> bool {
        let members = iter_united_members(facts).filter(|(id, _)| *id == fleet_id);
        let entries = members.filter_map(|(_, it)| self.directory.get_entry(EntryKey::new(&it)));
        let remaining = entries.filter(|entry| !self.is_removed(&entry.member));
        remaining.map(|entry| entry.member.incarnation).max() == Some(UNHEARD_INCARNATION)
    }

    /// Returns the ids for which [`Self::awaits_united_fleet`] holds.
    pub fn list_awaited_fleet_ids(&self, facts: &FleetFacts) -> BTreeSet<Hash> {
        let mut fleet_ids = BTreeSet::from_iter(iter_united_members(facts).map(|(id, _)| id));
        fleet_ids.retain(|id| self.awaits_united_fleet(facts, *id));
        fleet_ids
    }

    /// Returns the node ids that the unions with those fleets have added.
    pub fn list_awaited_node_ids(&self, facts: &FleetFacts) -> BTreeSet<Hash> {
        let fleet_ids = self.list_awaited_fleet_ids(facts);
        let members = iter_united_members(facts).filter(|(id, _)| fleet_ids.contains(id));
        members.map(|(_, identity)| identity.node_id).collect()
    }
}
