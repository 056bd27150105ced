//! Which fleets were founded in isolation from each other. Only those may need an operator's union.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_crdt::{FleetFact, Operation, Record};
use mergemesh_protocol::{ForeignContact, PROTOCOL_VERSION, WriteRequest, plan_union};
use mergemesh_types::Hash;
use rand::seq::IndexedRandom;

use super::versions::RECOVERY_TIME;
use crate::world::World;

pub(crate) fn decode_fleet_id(record: &Record) -> Option<Hash> {
    match record.decode_operation()? {
        Operation::Fleet { fact: FleetFact::Identified { fleet_id }, .. } => Some(fleet_id),
        _ => None,
    }
}

impl World {
    pub(super) fn get_fleet_id(&self, node: usize) -> Option<Hash> {
        self.hosts[node].process.as_ref()?.core.get_fleet_id()
    }

    /// Returns whether `node` links to `other`, lists it, or has had the time to reach it.
    /// No start, message loss or partition exempts the first two.
    pub fn must_know_node(&self, node: usize, other: usize) -> bool {
        let Some(process) = &self.hosts[node].process else { return false };
        let members = process.core.iter_members().map(|(identity, _)| identity);
        let mut identities = process.core.iter_linked_peers().chain(members);
        let node_id = self.hosts[other].disk.node_id;
        // An entry stands for the directory at its address, and not for the copies of that directory.
        let is_other_copy = |host: usize| host != other && self.hosts[host].disk.node_id == node_id;
        identities.any(|it| {
            it.node_id == node_id && !self.find_node(&it.address).is_some_and(is_other_copy)
        }) || self.is_reachable_since(node, other, self.now.saturating_sub(RECOVERY_TIME))
            && self.knows_address(node, other)
    }

    /// A member entry from a time when `other` was empty is no knowledge of the fleet that it has since joined.
    pub fn must_know_fleet(&self, node: usize, other: usize) -> bool {
        self.must_know_node(node, other) && !self.has_joined_behind_partition(node, other)
    }

    /// The history is that of a fleet which the previous release has founded.
    pub fn observe_founding_by_history(&mut self, records: &[Record]) {
        let oldest_key = records.iter().map(Record::get_sort_key).min();
        self.oracle.founding_times.extend(oldest_key.map(|(_, id)| (id, Duration::ZERO)));
    }

    /// Notes the fleet ids of a commit, if they are new and `node` had no way to learn of an earlier fleet.
    /// The ids of a fleet that is not finalized are those of its first records.
    pub(super) fn observe_founding(&mut self, node: usize, records: &[Record]) {
        let mut fleet_ids = Vec::from_iter(records.iter().filter_map(decode_fleet_id));
        let is_new_fleet = !fleet_ids.is_empty() && self.get_fleet_id(node).is_none();
        let founders = if is_new_fleet { self.list_known_node_ids(node) } else { Vec::new() };
        let own_time = self.list_founding_times(node).first().copied();
        if fleet_ids.is_empty() && own_time.is_none() {
            fleet_ids.extend(records.iter().map(Record::get_id));
        }
        let founding_times = &self.oracle.founding_times;
        let is_isolated = || {
            !self.list_nodes().any(|other| {
                self.get_fleet_id(other).is_some_and(|id| !fleet_ids.contains(&id))
                    && self.must_know_fleet(node, other)
            })
        };
        if fleet_ids.iter().all(|id| founding_times.contains_key(id)) {
            return;
        }
        // Nodes that have been members together are one fleet, whichever ids their first writes have.
        let founder_time = founders.iter().find_map(|id| self.oracle.founder_times.get(id));
        let id_time = fleet_ids.iter().find_map(|id| founding_times.get(id));
        let earlier_time = founder_time.or(id_time).copied().or(own_time);
        if let Some(time) = earlier_time.or_else(|| is_isolated().then_some(self.now)) {
            self.oracle.founding_times.extend(fleet_ids.iter().map(|id| (*id, time)));
            self.oracle.founder_times.extend(founders.into_iter().map(|id| (id, time)));
        }
    }

    fn list_known_node_ids(&self, node: usize) -> Vec<Hash> {
        let cores = self.hosts[node].process.iter().map(|process| &process.core);
        let identities = cores
            .flat_map(|core| core.iter_members().map(|it| it.0).chain(core.iter_linked_peers()));
        identities.map(|identity| identity.node_id).collect()
    }

    /// Before the finalization, two sides that each have a first write share only their members. A
    /// side that has lost every disk of that time has none, even if it lost them one by one.
    pub(super) fn observe_founding_disks(&mut self, node: usize, records: &[Record]) {
        let fleet_id = self.get_fleet_id(node);
        let is_first_record = |id: &Hash| fleet_id.is_none_or(|fleet_id| fleet_id == *id);
        for record_id in records.iter().map(Record::get_id).copied().filter(is_first_record) {
            let node_ids = || self.hosts.iter().map(|host| host.disk.node_id).collect();
            self.oracle.founding_node_ids.entry(record_id).or_insert_with(node_ids);
        }
        let Some(fleet_id) = fleet_id else { return };
        let Some(node_ids) = self.oracle.founding_node_ids.get(&fleet_id) else { return };
        // A stopped or empty node may belong to any side.
        let has_founding_disk = self.hosts.iter().any(|host| {
            let mut cores = host.process.iter().map(|process| &process.core);
            !host.is_destroyed
                && node_ids.contains(&host.disk.node_id)
                && cores.all(|core| core.get_fleet_id().is_none() || core.has_fleet_id(&fleet_id))
        });
        if !has_founding_disk {
            self.oracle.replaced_fleet_ids.insert(fleet_id);
        }
    }

    /// Returns whether the fleet of either node has lost all its founding disks, and neither node has
    /// the fleet id of the other.
    fn are_separated_by_disk_loss(&self, node: usize, other: usize) -> bool {
        let [Some(id), Some(other_id)] = [node, other].map(|end| self.get_fleet_id(end)) else {
            return false;
        };
        let has_id = |end: usize, id: &Hash| {
            self.hosts[end].process.as_ref().is_some_and(|it| it.core.has_fleet_id(id))
        };
        [id, other_id].iter().any(|id| self.oracle.replaced_fleet_ids.contains(id))
            && !has_id(node, &other_id)
            && !has_id(other, &id)
    }

    /// Lists the founding times of the fleets whose nodes `node` admits.
    fn list_founding_times(&self, node: usize) -> BTreeSet<Duration> {
        let Some(process) = &self.hosts[node].process else { return BTreeSet::new() };
        let foundings = self.oracle.founding_times.iter();
        foundings.filter(|(id, _)| process.core.has_fleet_id(id)).map(|(_, time)| *time).collect()
    }

    /// Returns whether only a union lets the two nodes link. A shared founding admits a peer.
    pub fn are_in_separate_fleets(&self, node: usize, other: usize) -> bool {
        let [times, other_times] = [node, other].map(|end| self.list_founding_times(end));
        let are_both_founded = !times.is_empty() && !other_times.is_empty();
        times.is_disjoint(&other_times)
            && (are_both_founded || self.are_separated_by_disk_loss(node, other))
    }

    /// Follows the refusal of a union with a stopped fleet, if that has too few nodes to start by itself.
    fn declare_start_of_small_fleet(&mut self, contact: &ForeignContact) {
        let node = self.find_node(&contact.peer.address).filter(|it| !self.has_fleet_quorum(*it));
        if contact.lacks_majority
            && let Some(process) = node.and_then(|node| self.get_process(node))
        {
            process.core.declare_whole_fleet_start();
        }
    }

    /// A union is a write, so one fleet needs a quorum. If none has one, the operator replaces a clone by a new node.
    fn add_node_for_union(&mut self) {
        let is_stuck = self
            .list_nodes()
            .filter(|node| !self.hosts[*node].is_destroyed)
            .all(|node| self.get_fleet_id(node).is_some() && !self.has_fleet_quorum(node));
        let is_clone = |node: usize| {
            self.hosts[..node].iter().any(|it| it.disk.node_id == self.hosts[node].disk.node_id)
        };
        let mut nodes = self
            .list_persistent_nodes()
            .filter(|node| is_stuck && !self.hosts[*node].is_destroyed && is_clone(*node));
        if let Some(node) = nodes.find(|node| self.is_disk_expendable(*node)) {
            self.wipe_disk(node, Duration::ZERO);
            self.schedule_task(RECOVERY_TIME, Self::declare_start_of_shrunken_fleet);
        }
    }

    /// The operator answers each alarm for a fleet that was founded in isolation. A union needs both
    /// fleets finalized, unless one has too few nodes for that.
    pub fn unite_separate_fleets(&mut self) {
        self.add_node_for_union();
        let mut unfinalized_nodes = Vec::new();
        for node in self.list_nodes() {
            let others =
                self.list_nodes().filter(|other| self.are_in_separate_fleets(node, *other));
            let separate_ids = Vec::from_iter(others.filter_map(|other| self.get_fleet_id(other)));
            let Some(process) = self.get_process(node).filter(|_| !separate_ids.is_empty()) else {
                continue;
            };
            let mut alarms = process.core.list_foreign_contacts();
            alarms.retain(|alarm| separate_ids.contains(&alarm.fleet.fleet_id));
            let needs_finalization =
                !alarms.is_empty() && !process.core.is_finalized(PROTOCOL_VERSION);
            let united_id = alarms.iter().find_map(|alarm| {
                process.core.resolve_united_fleet(&alarms, &alarm.fleet.fleet_id.to_string()).ok()
            });
            if let Some(fleet_id) = united_id.filter(|_| self.has_fleet_quorum(node)) {
                self.observe_disturbance();
                self.upgrade.has_requested_union = true;
                let facts = plan_union(fleet_id, &alarms);
                self.send_request(node, WriteRequest::AddFleetFacts(facts), 0);
            } else if needs_finalization {
                unfinalized_nodes.push(node);
            } else {
                alarms.iter().for_each(|alarm| self.declare_start_of_small_fleet(alarm));
            }
        }
        if let Some(&node) = unfinalized_nodes.choose(&mut self.rng) {
            self.advance_upgrade(node);
        }
    }
}
