//! Nodes that remember a whole fleet start while none of it runs, or only one survivor.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use mergemesh_protocol::{Core, Member, NotReady, REPLICA_COUNT, WriteRequest};
use mergemesh_types::{BlobRef, Hash};

use crate::{
    Check, Scenario, Violation,
    world::{START_UNIX_MS, World},
};

const TIMEOUT: Duration = Duration::from_secs(60);
/// Shorter than a tick, so that no catch-up is overlooked.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Debug)]
pub struct ColdStartSettings {
    pub node_count: usize,
    /// The first nodes start, and the others stay down.
    pub started_count: usize,
    /// Further nodes, which start with empty disks at new addresses.
    pub new_count: usize,
    /// The records that only the first 3 nodes have.
    pub record_count: usize,
    pub sync_time: Duration,
    /// How far the wall clocks advance once the others are marked down.
    pub clock_jump: Duration,
    /// Whether node 0 is declared a start of the whole fleet.
    pub is_declared: bool,
    pub seed: u64,
}

/// Fails if a node catches up without every record. Returns the time until all started nodes have
/// caught up, or `None` if none has.
pub fn measure_cold_start(settings: &ColdStartSettings) -> Result<Option<Duration>, Violation> {
    let scenario = Scenario {
        sync_time: settings.sync_time,
        ..Scenario::create_scale_test(settings.seed, settings.node_count + settings.new_count)
    };
    World::new(scenario, None).catch_panic(|world| {
        world.store_retractions(settings.record_count, REPLICA_COUNT);
        world.store_members(settings.node_count);
        for node in (0..settings.started_count).chain(settings.node_count..world.hosts.len()) {
            // A host's first start is declared.
            world.hosts[node].start_count = (node > 0 || !settings.is_declared).into();
            world.start_process(node);
        }
        let clock_jump_ms = settings.clock_jump.as_millis() as i64;
        world.schedule_task(TIMEOUT / 2, move |world| {
            world.hosts.iter_mut().for_each(|host| host.clock_offset_ms += clock_jump_ms);
        });
        world.wait_for_catch_ups(settings.record_count)
    })
}

/// Starts a fleet, and destroys all nodes but the seed. Returns the time until two new nodes have caught
/// up, and fails if the survivor then refuses a write.
pub fn measure_survivor_recovery(node_count: usize, seed: u64) -> Result<Duration, Violation> {
    let scenario = Scenario::create_scale_test(seed, node_count + REPLICA_COUNT - 1);
    World::new(scenario, None).catch_panic(|world| {
        world.store_members(node_count);
        (0..node_count).for_each(|node| world.start_process(node));
        world.wait_until(Check::Convergence, TIMEOUT, World::check_readiness)?;
        for node in 1..node_count {
            world.stop_process(node, true);
            world.hosts[node].is_destroyed = true;
        }
        world.run_for(Duration::from_secs(10))?;
        let start = world.now;
        for node in node_count..world.hosts.len() {
            world.hosts[node].start_count = 1;
            world.start_process(node);
        }
        world.wait_for_catch_ups(0)?;
        let duration = world.now - start;
        // Links outside the overlay would have closed by then.
        world.run_for(Duration::from_secs(10))?;
        let base = BlobRef { hash: Hash([1; 32]), size: 1000 };
        let request = WriteRequest::CreatePool {
            name: "new".into(),
            recipe: base.hash.0.to_vec(),
            base,
            deletion_count: None,
            base_versions: Vec::new(),
        };
        world.send_request(0, request, 0);
        world.wait_until(Check::NoStall, Duration::from_secs(5), |world| {
            let is_acknowledged = !world.workload.pool_ids.is_empty();
            is_acknowledged.then_some(()).ok_or_else(|| "the write is not acknowledged".to_owned())
        })?;
        Ok(duration)
    })
}

impl World {
    /// Lists the first `node_count` hosts as members on each of their disks.
    pub(crate) fn store_members(&mut self, node_count: usize) {
        let hosts = &mut self.hosts[..node_count];
        let create_member = |identity| Arc::new(Member::new(identity, START_UNIX_MS - 1));
        let members: Arc<[_]> =
            hosts.iter().map(|host| create_member(host.get_identity())).collect();
        hosts.iter_mut().for_each(|host| host.disk.members = members.clone());
    }

    fn wait_for_catch_ups(&mut self, record_count: usize) -> Result<Option<Duration>, Violation> {
        let start = self.now;
        loop {
            self.advance_time(CHECK_INTERVAL)?;
            let cores = || self.iter_processes().map(|(node, process)| (node, &process.core));
            let caught_up = Vec::from_iter(cores().filter(|(_, core)| core.is_caught_up()));
            let stale =
                caught_up.iter().find(|(_, core)| core.get_records().get_count() < record_count);
            let (check, message) = if let Some((node, _)) = stale {
                (Check::CatchUpBeforeServing, format!("node{node} caught up without every record"))
            } else if caught_up.len() == cores().count() {
                return Ok(Some(self.now - start));
            } else if self.now < start + TIMEOUT {
                continue;
            } else if caught_up.is_empty() {
                return Ok(None);
            } else {
                (Check::NoStall, format!("only {} nodes caught up in {TIMEOUT:?}", caught_up.len()))
            };
            return Err(Violation { check, time: self.now, message });
        }
    }

    /// Returns whether `node` is in a cold start whose majority is destroyed. Only the operator can end
    /// it, and does so after the faults have ended.
    pub(crate) fn is_waiting_for_operator(&self, node: usize) -> bool {
        let members = &self.hosts[node].disk.members;
        let is_declared = self.hosts[node].start_count == 1 && !self.is_ephemeral(node);
        !self.faults.has_ended
            && !is_declared
            && !self.iter_fleet_cores(node).any(Core::is_caught_up)
            && members.len() > 1
            && lacks_majority(members, |address| self.find_surviving_node_id(node, address))
    }

    fn iter_fleet_cores(&self, node: usize) -> impl Iterator<Item = &Core> {
        let processes = self.iter_processes();
        let peers = processes.filter(move |(peer, _)| {
            !self.are_in_separate_fleets(node, *peer) && !self.is_ephemeral(*peer)
        });
        peers.map(|(_, process)| &process.core)
    }

    /// Returns `None` if the host at `address` is destroyed, ephemeral, or not in the fleet of `node`.
    fn find_surviving_node_id(&self, node: usize, address: &str) -> Option<Hash> {
        let peer = self.find_node(address).filter(|it| !self.are_in_separate_fleets(node, *it))?;
        let host = &self.hosts[peer];
        (!host.is_destroyed && !self.is_ephemeral(peer)).then_some(host.disk.node_id)
    }

    /// Acts as the operator whom `/readyz` tells that most of the known nodes are gone for good, or
    /// the last that remembered the fleet. Each separate fleet has a cold start of its own.
    pub(crate) fn declare_start_of_shrunken_fleet(&mut self) {
        let mut first_nodes = vec![0];
        for node in self.list_persistent_nodes() {
            if first_nodes.iter().all(|first| self.are_in_separate_fleets(*first, node)) {
                first_nodes.push(node);
            }
        }
        for node in first_nodes {
            if self.needs_declared_start(node)
                && let Some(process) = self.get_process(node)
            {
                process.core.declare_whole_fleet_start();
            }
        }
    }

    /// Returns whether at most half of the node ids run in the directory that results from `members`
    /// and the surviving hosts. A new node replaces the entries at its address, but no clone of those.
    fn lacks_running_majority(&self, node: usize, members: &[Arc<Member>]) -> bool {
        let find_node_id = |address: &str| self.find_surviving_node_id(node, address);
        let running_ids =
            BTreeSet::from_iter(self.hosts.iter().filter_map(|host| find_node_id(&host.address)));
        let is_replaced = |address: &str| {
            find_node_id(address).is_some()
                && self.find_node(address).is_some_and(|it| self.hosts[it].disk.members.len() <= 1)
        };
        let remaining = members.iter().filter(|member| {
            !is_replaced(&member.identity.address) && !member.identity.is_ephemeral()
        });
        // A node that never caught up is on no disk, but its peers remember it until they restart.
        let fleet_hosts = self.hosts.iter().filter(|it| find_node_id(&it.address).is_some());
        let unlisted_ids = fleet_hosts.flat_map(|host| {
            host.started_ids.iter().filter(|id| self.is_unlisted(id, &host.address))
        });
        let known_ids = remaining.map(|it| it.identity.node_id);
        let known_ids = known_ids.chain(unlisted_ids.chain(&running_ids).copied());
        2 * running_ids.len() <= BTreeSet::from_iter(known_ids).len()
    }

    /// Returns whether no disk lists `node_id` at `address`, even as superseded.
    fn is_unlisted(&self, node_id: &Hash, address: &str) -> bool {
        let mut entries = self.hosts.iter().flat_map(|host| host.disk.members.iter());
        !entries.any(|it| it.identity.node_id == *node_id && *it.identity.address == *address)
    }

    /// Returns whether only the operator can end the cold start of the fleet of `node`.
    fn needs_declared_start(&self, node: usize) -> bool {
        let destroyed_count = self.hosts[self.list_persistent_nodes()]
            .iter()
            .filter(|host| host.is_destroyed)
            .count();
        let remaining = self.list_persistent_nodes().filter(|peer| !self.hosts[*peer].is_destroyed);
        let node_ids =
            BTreeSet::from_iter(remaining.clone().map(|peer| self.hosts[peer].disk.node_id));
        // A removed node that remembers only removed members adds as little to a majority as a new one.
        let has_only_new_nodes = self.iter_fleet_cores(node).all(|core| {
            matches!(
                core.check_readiness(),
                Err(NotReady::NewInStoppedFleet | NotReady::NoMajority { known_count: 0, .. })
            )
        });
        let find_node_id = |address: &str| self.find_surviving_node_id(node, address);
        let peers = remaining.filter(|peer| !self.are_in_separate_fleets(node, *peer));
        let directories = peers.map(|peer| &*self.hosts[peer].disk.members);
        let directories = Vec::from_iter(directories.filter(|it| it.len() > 1));
        let has_only_minorities = !directories.is_empty()
            && directories.iter().all(|it| lacks_majority(it, find_node_id));
        // A node needs a majority of the members that its peers list, too.
        let members = merge_directories(&directories);
        let is_joint_minority = (lacks_majority(&members, find_node_id)
            || self.lacks_running_majority(node, &members))
            && self
                .iter_fleet_cores(node)
                .any(|core| matches!(core.check_readiness(), Err(NotReady::NoMajority { .. })));
        // No disk remembers the members, and one has adopted the fleet without a catch-up.
        let has_only_adopted_disks =
            directories.is_empty() && self.hosts.iter().any(|host| host.disk.members.len() == 1);
        (destroyed_count >= node_ids.len()
            || has_only_minorities
            || is_joint_minority
            || (destroyed_count > 0 || has_only_adopted_disks) && has_only_new_nodes)
            && !self.iter_fleet_cores(node).any(Core::is_caught_up)
    }
}

/// Lists the entries of all `directories`, without the members that any of them lists as superseded.
fn merge_directories(directories: &[&[Arc<Member>]]) -> Vec<Arc<Member>> {
    let (superseded, mut members): (Vec<_>, Vec<_>) =
        directories.concat().into_iter().partition(|member| member.is_superseded);
    members.retain(|member| superseded.iter().all(|it| it.identity != member.identity));
    members
}

/// A directory may list only some hosts, as in a fleet's first seconds, and clones count as one node.
/// A member counts if it runs, or if its address has a node that the directory does not list. A
/// superseded or ephemeral entry does not count.
fn lacks_majority(members: &[Arc<Member>], find_node_id: impl Fn(&str) -> Option<Hash>) -> bool {
    let identities = || {
        members
            .iter()
            .filter(|it| !it.is_superseded && !it.identity.is_ephemeral())
            .map(|it| &it.identity)
    };
    let known_ids = BTreeSet::from_iter(identities().map(|it| it.node_id));
    let running_ids = BTreeSet::from_iter(identities().filter_map(|it| find_node_id(&it.address)));
    let counted = identities().filter(|it| {
        running_ids.contains(&it.node_id)
            || find_node_id(&it.address).is_some_and(|id| !known_ids.contains(&id))
    });
    2 * BTreeSet::from_iter(counted.map(|it| it.node_id)).len() <= known_ids.len()
}

#[cfg(test)]
mod tests {
    use mergemesh_crdt::{FleetFact, Record};
    use mergemesh_protocol::Identity;

    use super::*;
    use crate::disk::Disk;

    #[test]
    fn only_a_cold_start_without_a_majority_waits_for_the_operator() {
        let mut world = World::new(Scenario::create_scale_test(0, 6), None);
        world.store_members(6);
        world.hosts[4..].iter_mut().for_each(|host| host.is_destroyed = true);
        assert!(!world.is_waiting_for_operator(0));
        world.hosts[3].is_destroyed = true;
        assert!(world.is_waiting_for_operator(0));
        world.faults.has_ended = true;
        assert!(!world.is_waiting_for_operator(0));
        world.faults.has_ended = false;
        (0..3).for_each(|node| world.start_process(node));
        assert!(!world.is_waiting_for_operator(0), "a first start is declared");
        assert!(world.wait_for_catch_ups(0).unwrap().is_some());
        world.hosts[0].start_count = 2;
        assert!(!world.is_waiting_for_operator(0));
    }

    #[test]
    fn a_superseded_member_adds_nothing_to_a_majority() {
        let mut world = World::new(Scenario::create_scale_test(0, 6), None);
        world.store_members(6);
        let identity = Identity { node_id: Hash([9; 32]), ..world.hosts[0].get_identity() };
        let superseded = Arc::new(Member { is_superseded: true, ..Member::new(identity, 1) });
        world.hosts[0].disk.members =
            [&world.hosts[0].disk.members[..], &[superseded]].concat().into();
        // A new node stands for the current member at its address, but not for the earlier one.
        world.hosts[0].disk.node_id = Hash([8; 32]);
        world.hosts[3..].iter_mut().for_each(|host| host.is_destroyed = true);
        assert!(world.is_waiting_for_operator(0));
    }

    #[test]
    fn the_operator_counts_the_members_that_only_other_disks_list() {
        for (running_count, expected) in [(3, true), (4, false)] {
            let mut world = World::new(Scenario::create_scale_test(0, 6), None);
            world.store_members(6);
            // Node 2 has a majority of its own list, until it learns of node 5 from its peers.
            world.hosts[2].disk.members = world.hosts[2].disk.members[..5].into();
            world.hosts.iter_mut().for_each(|host| host.start_count = 1);
            // A clone has the node id of node 0, and so adds nothing to a majority.
            for node in running_count..6 {
                world.hosts[node].disk = world.hosts[0].disk.clone();
            }
            assert!(!world.needs_declared_start(0), "no node reports NoMajority");
            world.list_nodes().for_each(|node| world.start_process(node));
            world.run_for(Duration::from_secs(15)).unwrap();
            assert_eq!(world.needs_declared_start(0), expected, "{running_count} node ids");
            world.declare_start_of_shrunken_fleet();
            assert!(world.wait_for_catch_ups(0).unwrap().is_some());
        }
    }

    #[test]
    fn the_operator_counts_a_new_node_that_a_clone_has_overwritten_before_any_disk_listed_it() {
        let mut world = World::new(Scenario::create_scale_test(0, 5), None);
        world.store_members(5);
        world.hosts.iter_mut().for_each(|host| host.start_count = 1);
        world.hosts[3].disk = std::mem::replace(&mut world.hosts[4].disk, Disk::new(Hash([9; 32])));
        [0, 4].into_iter().for_each(|node| world.start_process(node));
        world.run_for(Duration::from_secs(5)).unwrap();
        world.stop_process(4, false);
        world.run_for(Duration::from_secs(30)).unwrap();
        // 3 of the 5 listed node ids run, but node 0 knows a sixth.
        [2, 4].into_iter().for_each(|node| world.hosts[node].disk = world.hosts[0].disk.clone());
        world.list_nodes().for_each(|node| world.start_process(node));
        world.run_for(Duration::from_secs(15)).unwrap();
        let expected = Err(NotReady::NoMajority { heard_count: 3, known_count: 6 });
        assert_eq!(world.get_process(0).unwrap().core.check_readiness(), expected);
        world.declare_start_of_shrunken_fleet();
        assert!(world.wait_for_catch_ups(0).unwrap().is_some());
    }

    #[test]
    fn the_operator_counts_no_superseded_member_that_has_run_before_a_clone() {
        let mut world = World::new(Scenario::create_scale_test(0, 5), None);
        world.store_members(5);
        let identity = Identity { node_id: Hash([9; 32]), ..world.hosts[0].get_identity() };
        let superseded = Arc::new(Member { is_superseded: true, ..Member::new(identity, 1) });
        let members = world.hosts[0].disk.members.clone();
        world.hosts[1].disk.members = [&members[..], &[superseded]].concat().into();
        world.hosts[0].started_ids = vec![Hash([9; 32]), world.hosts[0].disk.node_id];
        world.hosts[3..].iter_mut().for_each(|host| host.is_destroyed = true);
        assert!(!world.lacks_running_majority(0, &members));
    }

    #[test]
    fn a_new_node_stands_for_no_member_that_is_down_at_another_address() {
        for (has_clone, expected) in [(true, true), (false, false)] {
            let mut world = World::new(Scenario::create_scale_test(0, 6), None);
            world.hosts[5].disk.node_id = world.hosts[usize::from(!has_clone)].disk.node_id;
            world.store_members(6);
            world.hosts.iter_mut().for_each(|host| host.start_count = 1);
            world.hosts[0].disk = Disk::new(Hash([9; 32]));
            (3..6).for_each(|node| world.hosts[node].disk = world.hosts[1].disk.clone());
            world.list_nodes().for_each(|node| world.start_process(node));
            world.run_for(Duration::from_secs(3)).unwrap();
            assert_eq!(world.needs_declared_start(0), expected, "has_clone: {has_clone}");
            world.declare_start_of_shrunken_fleet();
            assert!(world.wait_for_catch_ups(0).unwrap().is_some());
        }
    }

    #[test]
    fn the_operator_declares_a_start_if_every_remembered_member_is_removed() {
        for (removed_count, expected) in [(3, true), (1, false)] {
            let mut world = World::new(Scenario::create_scale_test(0, 4), None);
            world.store_members(3);
            let records = Vec::from_iter(world.hosts[..removed_count].iter().map(|host| {
                let (node_id, incarnation) = (host.disk.node_id, START_UNIX_MS - 1);
                let fact = FleetFact::MemberRemoved { node_id, incarnation };
                Record::new(START_UNIX_MS, &fact.into_operation())
            }));
            world.observe_history(&records);
            world.hosts[0].disk.log.replace_records(&records);
            world.hosts.iter_mut().for_each(|host| host.start_count = 1);
            // New nodes replace the members 1 and 2.
            (1..3).for_each(|node| world.hosts[node].disk = Disk::new(Hash([node as u8; 32])));
            world.hosts[3].is_destroyed = true;
            (0..3).for_each(|node| world.start_process(node));
            world.run_for(Duration::from_secs(3)).unwrap();
            assert_eq!(world.needs_declared_start(0), expected, "removed_count: {removed_count}");
            world.declare_start_of_shrunken_fleet();
            assert!(world.wait_for_catch_ups(0).unwrap().is_some());
        }
    }

    #[test]
    fn the_operator_counts_the_node_ids_that_a_disk_lists() {
        let cases: [(&[u8], &[u8], bool); 5] = [
            (&[0, 1, 2], &[0], true),
            (&[0, 1, 2], &[0, 1], false),
            (&[0, 1, 2], &[0, 9], false),
            (&[0, 1, 2], &[0, 0], true),
            (&[0, 0, 1, 2, 3], &[0, 0, 1], true),
        ];
        for (listed_ids, running_ids, expected) in cases {
            let members = Vec::from_iter(listed_ids.iter().enumerate().map(|(index, id)| {
                let (node_id, address) = (Hash([*id; 32]), index.to_string().into());
                Arc::new(Member::new(Identity { node_id, address, region: "".into() }, 1))
            }));
            let find_node_id = |address: &str| {
                running_ids.get(address.parse::<usize>().unwrap()).map(|id| Hash([*id; 32]))
            };
            assert_eq!(lacks_majority(&members, find_node_id), expected, "{running_ids:?}");
        }
    }
}
