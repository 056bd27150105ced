//! Nodes whose links carry fewer payloads than a slot gets.

use std::time::Duration;

use mergemesh_protocol::{NotReady, SlotGuard, SlotPush, SlotTarget, WriteRequest};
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
        let payload = BlobRef { hash: Hash(self.world.rng.random()), size };
        self.payload_hashes.push(payload.hash);
        let push = SlotPush {
            pool_id: self.pool_id,
            payload,
            revision: Some(0),
            weight: None,
            label: None,
            details: describe_payload(payload),
            requester: create_requester(1),
            target: SlotTarget::Named("run".into()),
            is_staged: false,
            guard: SlotGuard::default(),
        };
        self.world.send_request(0, WriteRequest::SlotPush(push), 0);
        self.world.run_for(PUSH_INTERVAL).unwrap();
    }

    /// Returns the number of pushes after the one that `node` serves.
    fn count_missed_pushes(&self, node: usize) -> usize {
        let process = self.world.hosts[node].process.as_ref().unwrap();
        let version = process.pools[&self.pool_id].latest.as_ref().unwrap();
        let is_served =
            |hash: &Hash| version.contributions.iter().any(|entry| entry.payload_hash == *hash);
        self.payload_hashes.iter().rev().take_while(|hash| !is_served(hash)).count()
    }

    /// Asserts that every node serves a recent push at all times.
    fn assert_nodes_advance(&mut self) {
        for index in 0..PUSH_COUNT {
            self.replace_slot();
            let counts =
                Vec::from_iter(self.world.list_nodes().map(|node| self.count_missed_pushes(node)));
            assert!(
                counts.iter().all(|count| *count <= MAX_MISSED_COUNT),
                "nodes have missed {counts:?} pushes after push {index}"
            );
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

/// Every write needs a replica there, and a replica defers nothing.
#[test]
#[should_panic(expected = "nodes have missed")]
fn known_bug_a_slow_region_of_two_stops_advancing_under_replacements() {
    let mut fleet = Fleet::start(16, 2);
    fleet.world.network.limit_region_ingress(1, SLOW_RATE);
    fleet.assert_nodes_advance();
}
