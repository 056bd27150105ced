//! Nodes whose links carry fewer payloads than a slot gets.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_protocol::{
    NotReady, SlotGuard, SlotPush, SlotTarget, WriteRequest, compute_team_id,
};
use mergemesh_types::{BlobRef, Hash};
use rand::RngExt;

use crate::{
    Check, Scenario,
    workload::{create_requester, describe_payload},
    world::World,
};

const PAYLOAD_SIZE: u64 = 2_000_000;
const PUSH_INTERVAL: Duration = Duration::from_secs(1);
/// A payload takes 4 push intervals at this rate.
const SLOW_RATE: f64 = 500e3;
const PUSH_COUNT: usize = 120;
/// A node misses the pushes during the transfer of its version and of the next one, which are 8 at best.
const MAX_MISSED_COUNT: usize = 20;

/// A fleet in which node 0 replaces one slot.
pub struct Fleet {
    pub world: World,
    pool_id: Hash,
    pub payload_hashes: Vec<Hash>,
}

impl Fleet {
    pub fn start(node_count: usize, region_count: usize) -> Self {
        let scenario = Scenario {
            region_count,
            disk_stall_probability: 0.0,
            segment_size: 64 << 10,
            ..Scenario::create_scale_test(0, node_count)
        };
        let mut world = World::new(scenario, None);
        world.start_joined_fleet().unwrap();
        let pool_id = world.create_pool_everywhere("pool").unwrap();
        world.run_for(Duration::from_secs(10)).unwrap();
        Self { world, pool_id, payload_hashes: Vec::new() }
    }

    fn replace_slot(&mut self) {
        self.push_payload(PAYLOAD_SIZE);
    }

    pub fn push_payload(&mut self, size: u64) {
        self.send_push(0, 1, size);
        self.world.run_for(PUSH_INTERVAL).unwrap();
    }

    fn send_push(&mut self, node: usize, team: u32, size: u64) {
        let payload = BlobRef { hash: Hash(self.world.rng.random()), size };
        self.payload_hashes.push(payload.hash);
        let push = SlotPush {
            pool_id: self.pool_id,
            payload,
            revision: Some(0),
            weight: None,
            label: None,
            details: describe_payload(payload),
            requester: create_requester(team),
            target: SlotTarget::Named("run".into()),
            is_staged: false,
            guard: SlotGuard::default(),
        };
        self.world.send_request(node, WriteRequest::SlotPush(push), 0);
    }

    fn is_admitted(&mut self, node: usize, team: u32) -> bool {
        let team_id = compute_team_id(&create_requester(team).team);
        self.world.get_process(node).unwrap().core.check_backlog(team_id).is_ok()
    }

    fn list_served_hashes(&self, node: usize) -> Vec<Hash> {
        let process = self.world.hosts[node].process.as_ref().unwrap();
        let version = process.pools[&self.pool_id].latest.as_ref().unwrap();
        version.contributions.iter().map(|entry| entry.payload_hash).collect()
    }

    /// Returns the number of pushes after the one that `node` serves.
    fn count_missed_pushes(&self, node: usize) -> usize {
        let served_hashes = self.list_served_hashes(node);
        self.payload_hashes.iter().rev().take_while(|hash| !served_hashes.contains(hash)).count()
    }

    fn assert_recent_pushes_are_served(&self, index: usize) {
        let counts =
            Vec::from_iter(self.world.list_nodes().map(|node| self.count_missed_pushes(node)));
        assert!(
            counts.iter().all(|count| *count <= MAX_MISSED_COUNT),
            "nodes have missed {counts:?} pushes after push {index}"
        );
    }

    /// Asserts that every push is admitted, and that every node serves a recent one at all times.
    fn assert_nodes_advance(&mut self) {
        for index in 0..PUSH_COUNT {
            assert!(self.is_admitted(0, 1), "push {index} is refused");
            self.replace_slot();
            self.assert_recent_pushes_are_served(index);
        }
        self.wait_for_convergence();
    }

    /// Sets a maximum lag of 10 s, and pushes once while `slow_nodes` receive next to nothing.
    fn list_unready_nodes_after_push(&mut self, slow_nodes: &[usize]) -> Vec<usize> {
        for node in self.world.list_nodes() {
            self.world.get_process(node).unwrap().core.set_max_lag(Duration::from_secs(10));
        }
        for node in slow_nodes {
            self.world.network.interfaces[*node].download_rate = SLOW_RATE / 10.0;
        }
        self.replace_slot();
        self.world.run_for(Duration::from_secs(18)).unwrap();
        assert!(slow_nodes.iter().all(|node| self.count_missed_pushes(*node) == 1));
        let unready = self.world.iter_processes().filter(|(_, process)| {
            let readiness = process.core.check_readiness();
            assert!(matches!(readiness, Ok(()) | Err(NotReady::Lagging { .. })), "{readiness:?}");
            readiness.is_err()
        });
        unready.map(|(node, _)| node).collect()
    }

    fn wait_for_convergence(&mut self) {
        let timeout = Duration::from_secs(60);
        self.world.wait_until(Check::Convergence, timeout, World::check_convergence).unwrap();
    }
}

#[test]
fn a_slow_node_advances_under_replacements() {
    let mut fleet = Fleet::start(6, 1);
    fleet.world.network.interfaces[5].download_rate = SLOW_RATE;
    fleet.assert_nodes_advance();
}

#[test]
fn a_slow_region_advances_under_replacements() {
    let mut fleet = Fleet::start(24, 3);
    fleet.world.network.limit_region_ingress(2, SLOW_RATE);
    fleet.assert_nodes_advance();
}

#[test]
fn a_node_behind_its_peers_is_not_ready_until_it_catches_up() {
    let mut fleet = Fleet::start(8, 1);
    assert_eq!(fleet.list_unready_nodes_after_push(&[5]), [5]);
    fleet.world.network.interfaces[5].download_rate = 100e6;
    fleet.wait_for_convergence();
    fleet.world.run_for(Duration::from_secs(3)).unwrap();
    assert!(fleet.world.iter_processes().all(|(_, process)| process.core.is_ready()));
}

#[test]
fn a_region_that_lags_as_a_whole_stays_ready() {
    let mut fleet = Fleet::start(6, 3);
    assert_eq!(fleet.list_unready_nodes_after_push(&[2, 5]), [0; 0]);
}

#[test]
fn a_fleet_whose_merges_are_all_slow_stays_ready() {
    let mut fleet = Fleet::start(6, 1);
    fleet.world.scenario.merge_time = Duration::from_secs(300);
    assert_eq!(fleet.list_unready_nodes_after_push(&[]), [0; 0]);
    assert!(fleet.world.list_nodes().all(|node| fleet.count_missed_pushes(node) == 1));
}

#[test]
fn the_nearest_region_advances_under_replacements_if_it_is_slow() {
    let mut fleet = Fleet::start(9, 3);
    fleet.world.network.limit_region_ingress(1, SLOW_RATE);
    fleet.assert_nodes_advance();
}

/// The nearest region supplies the replica, and needs 20 s for the payload.
#[test]
fn a_remote_replica_that_turns_out_to_be_slow_is_hedged() {
    let mut fleet = Fleet::start(9, 3);
    fleet.world.network.limit_region_ingress(1, 3e6);
    fleet.world.workload.acks.clear();
    fleet.push_payload(60_000_000);
    fleet.world.run_for(Duration::from_secs(12)).unwrap();
    assert_eq!(fleet.world.workload.acks.len(), 1);
}

/// Every write needs a replica in the slow region, whose link carries 30 of the 120 pushes.
fn assert_second_region_throttles_team(entry_node_count: usize) {
    let mut fleet = Fleet::start(16, 2);
    fleet.world.network.limit_region_ingress(1, SLOW_RATE);
    fleet.world.workload.acks.clear();
    for index in 0..PUSH_COUNT {
        let node = 2 * (index % entry_node_count);
        assert!(fleet.is_admitted(node, 2) && fleet.is_admitted(1, 1), "push {index}");
        if fleet.is_admitted(node, 1) {
            fleet.send_push(node, 1, PAYLOAD_SIZE);
        } else {
            assert!(index > 10, "a burst of 10 s is admitted whole, but push {index} is refused");
        }
        fleet.world.run_for(PUSH_INTERVAL).unwrap();
        fleet.assert_recent_pushes_are_served(index);
    }
    let ack_count = fleet.world.workload.acks.len();
    assert!(ack_count >= 12, "{ack_count} pushes are acknowledged");
    let missed_counts = fleet.world.list_nodes().map(|node| fleet.count_missed_pushes(node));
    let served_count = fleet.payload_hashes.len() - missed_counts.max().unwrap();
    assert!(served_count >= 12, "a node serves push {served_count}");
    fleet.wait_for_convergence();
    fleet.world.run_for(Duration::from_secs(60)).unwrap();
    assert!(fleet.is_admitted(0, 1));
}

#[test]
fn a_slow_region_of_two_advances_under_replacements() {
    assert_second_region_throttles_team(1);
}

#[test]
fn a_slow_region_of_two_advances_under_replacements_through_many_nodes() {
    assert_second_region_throttles_team(8);
}

#[test]
fn two_large_pushes_that_wait_for_a_slow_second_region_are_no_overload() {
    let mut fleet = Fleet::start(6, 2);
    fleet.world.network.limit_region_ingress(1, SLOW_RATE);
    fleet.world.workload.acks.clear();
    (0..2).for_each(|_| fleet.push_payload(10 * PAYLOAD_SIZE));
    for second in 0..30 {
        assert!(fleet.is_admitted(0, 1), "a push is refused after {second} s");
        fleet.world.run_for(Duration::from_secs(1)).unwrap();
    }
    assert!(fleet.world.workload.acks.is_empty(), "both pushes must still be waiting");
}

/// The slots exceed the active transfers, and the link carries one payload of each in 20 s.
#[test]
fn every_slot_of_a_slow_node_advances_within_two_rounds() {
    const SLOT_COUNT: usize = 80;
    const SIZE: u64 = 250_000;
    let mut fleet = Fleet::start(4, 1);
    fleet.world.network.interfaces[3].download_rate = 1e6;
    let (mut slot_indexes, mut advance_times) = (BTreeMap::new(), [fleet.world.now; SLOT_COUNT]);
    for step in 0..13 * SLOT_COUNT {
        let is_first_round = step < SLOT_COUNT;
        let index = if is_first_round { step } else { fleet.world.rng.random_range(0..SLOT_COUNT) };
        fleet.send_push(index % 3, index as u32 + 1, SIZE);
        slot_indexes.insert(*fleet.payload_hashes.last().unwrap(), index);
        if is_first_round {
            continue;
        }
        fleet.world.run_for(Duration::from_secs_f64(SIZE as f64 / 3e6)).unwrap();
        for hash in fleet.list_served_hashes(3) {
            slot_indexes
                .remove(&hash)
                .into_iter()
                .for_each(|it| advance_times[it] = fleet.world.now);
        }
        let max_wait = fleet.world.now - *advance_times.iter().min().unwrap();
        assert!(max_wait < Duration::from_secs(40), "a slot has not advanced for {max_wait:?}");
    }
}
