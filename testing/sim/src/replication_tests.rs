//! The handover of stopping nodes, and the count of what only one region has.

use std::{ops::Range, time::Duration};

use mergemesh_protocol::{Event, REPLICA_COUNT};
use mergemesh_types::{BlobRef, Hash, Weight};
use rand::RngExt;

use crate::{Scenario, workload::Push, world::World};

const GRACE_PERIOD: Duration = Duration::from_secs(26);
const STEP: Duration = Duration::from_millis(5);

/// Returns a fleet with one pool, and that pool's id.
fn start_fleet(seed: u64, node_count: usize, region_count: usize) -> (World, Hash) {
    let scenario = Scenario {
        region_count,
        disk_stall_probability: 0.0,
        ..Scenario::create_scale_test(seed, node_count)
    };
    let mut world = World::new(scenario, None);
    world.start_joined_fleet().unwrap();
    let pool_id = world.create_pool_everywhere("pool").unwrap();
    world.run_for(Duration::from_secs(20)).unwrap();
    (world, pool_id)
}

impl World {
    pub fn push_through_node(&mut self, node: usize, pool_id: Hash, size: u64) -> Hash {
        let payload = BlobRef { hash: Hash(self.rng.random()), size };
        let push = Push { pool_id, payload, revision: 0, weight: Weight::ONE, team: 0 };
        self.workload.acks.clear();
        self.send_request(node, push.create_request(Some(0)), 0);
        payload.hash
    }

    pub fn wait_for_ack(&mut self) {
        let deadline = self.now + GRACE_PERIOD;
        while self.workload.acks.is_empty() {
            assert!(self.now < deadline, "the push is not acknowledged");
            self.advance_time(STEP).unwrap();
        }
    }

    pub fn list_durable_holders(&self, payload_hash: Hash) -> Vec<usize> {
        let is_holder = |node: &usize| {
            self.hosts[*node].disk.iter_copies(payload_hash).any(|file| file.is_durable())
        };
        self.list_nodes().filter(is_holder).collect()
    }

    /// Starts the handovers at once, and calls `stop_node` at the end of each. Returns the longest duration.
    pub fn terminate_nodes(
        &mut self,
        nodes: &[usize],
        stop_node: fn(&mut Self, usize),
    ) -> Duration {
        self.observe_disturbance();
        nodes.iter().for_each(|node| self.deliver_event(*node, Event::HandoverStarted));
        let start_time = self.now;
        while nodes.iter().any(|node| self.hosts[*node].process.is_some()) {
            assert!(self.now < start_time + GRACE_PERIOD, "a handover has not finished");
            self.advance_time(STEP).unwrap();
            for &node in nodes {
                if self.get_process(node).is_some_and(|process| process.core.is_handover_finished())
                {
                    stop_node(self, node);
                }
            }
        }
        self.now - start_time
    }

    /// Returns the records and the payloads that each node reports as being in one region.
    fn list_single_region_counts(&mut self, nodes: &[usize]) -> Vec<(u64, u64)> {
        let counts = nodes
            .iter()
            .map(|node| self.get_process(*node).unwrap().core.count_single_region_items());
        counts.map(|counts| (counts.record_count, counts.payload_count)).collect()
    }

    pub fn set_download_rates(&mut self, nodes: Range<usize>, rate: f64) {
        self.network.interfaces[nodes]
            .iter_mut()
            .for_each(|interface| interface.download_rate = rate);
    }
}

/// With 20 stopping nodes of 24, some of them have no neighbor that stays.
#[test]
fn stopping_replicas_give_a_push_to_three_nodes_that_stay() {
    for (seed, stopping_count) in (0..8).zip([3, 20].into_iter().cycle()) {
        let (mut world, pool_id) = start_fleet(seed, stopping_count + 4, 1);
        world.set_download_rates(stopping_count..stopping_count + 4, 2e6);
        let payload_hash = world.push_through_node(0, pool_id, 20_000_000);
        world.wait_for_ack();
        let holders = world.list_durable_holders(payload_hash);
        assert!(holders.iter().filter(|node| **node >= stopping_count).count() < REPLICA_COUNT);
        world.terminate_nodes(&Vec::from_iter(0..stopping_count), World::destroy_host);
        let holders = world.list_durable_holders(payload_hash);
        let has_record = |node: &&usize| {
            world.get_process(**node).unwrap().core.get_pools().is_referenced(&payload_hash)
        };
        assert!(
            holders.iter().filter(has_record).count() >= REPLICA_COUNT,
            "seed {seed}: {holders:?}"
        );
    }
}

#[test]
fn a_stopping_node_owes_its_own_later_write_and_is_no_replica_of_others() {
    let (mut world, pool_id) = start_fleet(0, 5, 1);
    world.set_download_rates(3..5, 2e6);
    world.deliver_event(0, Event::HandoverStarted);
    let payload_hash = world.push_through_node(1, pool_id, 10_000_000);
    world.wait_for_ack();
    assert!(world.list_durable_holders(payload_hash).iter().any(|node| *node >= 3));
    assert!(world.get_process(0).unwrap().core.is_handover_finished());

    let payload_hash = world.push_through_node(0, pool_id, 10_000_000);
    world.wait_for_ack();
    assert_eq!(world.list_durable_holders(payload_hash), [0, 1, 2]);
    world.terminate_nodes(&[0], World::destroy_host);
    assert!(world.list_durable_holders(payload_hash).len() >= REPLICA_COUNT);
}

#[test]
fn stopping_replicas_with_the_only_copies_wait_for_a_partition_to_heal() {
    for seed in 0..4 {
        let (mut world, pool_id) = start_fleet(seed, 6, 2);
        let nodes =
            Vec::from_iter(world.list_nodes().filter(|it| world.network.get_region(*it) == 0));
        world.partition_regions(2, Duration::from_secs(40));
        world.run_for(Duration::from_secs(32)).unwrap();
        let payload_hash = world.push_through_node(nodes[0], pool_id, 1_000_000);
        world.wait_for_ack();
        world.terminate_nodes(&nodes, World::destroy_host);
        assert_ne!(world.list_durable_holders(payload_hash), [0; 0], "seed {seed}");
    }
}

/// The links time out after 7 s, and the members are marked down later.
#[test]
fn stopping_replicas_wait_for_a_heal_at_any_time_into_the_partition() {
    for signal_time in 0..18 {
        let (mut world, pool_id) = start_fleet(signal_time, 6, 2);
        let nodes =
            Vec::from_iter(world.list_nodes().filter(|it| world.network.get_region(*it) == 0));
        let signal_at = world.now + Duration::from_secs(signal_time);
        world.partition_regions(2, Duration::from_secs(signal_time.max(7) + 12));
        let payload_hash = world.push_through_node(nodes[0], pool_id, 1_000_000);
        world.wait_for_ack();
        world.run_for(signal_at.saturating_sub(world.now)).unwrap();
        world.terminate_nodes(&nodes, World::destroy_host);
        assert_ne!(world.list_durable_holders(payload_hash), [0; 0], "{signal_time} s");
    }
}

#[test]
fn stopping_replicas_wait_for_a_partition_that_starts_during_the_handover() {
    let (mut world, pool_id) = start_fleet(0, 6, 1);
    world.set_download_rates(3..6, 2e6);
    let payload_hash = world.push_through_node(0, pool_id, 10_000_000);
    world.wait_for_ack();
    (0..3).for_each(|node| world.deliver_event(node, Event::HandoverStarted));
    world.run_for(Duration::from_millis(300)).unwrap();
    let sides = Vec::from_iter((0..6).map(|node| Some(node / 3)));
    world.partition_nodes(sides, false, Duration::from_secs(12));
    world.terminate_nodes(&[0, 1, 2], World::destroy_host);
    assert_ne!(world.list_durable_holders(payload_hash), [0; 0]);
}

/// Returns how many payloads a handover loses. The three uplinks together carry one copy in 12 s.
fn run_slow_handover(seed: u64, payload_count: usize, size: u64) -> usize {
    let (mut world, pool_id) = start_fleet(seed, 6, 1);
    world.set_download_rates(3..6, 100e3);
    let payload_hashes = Vec::from_iter((0..payload_count).map(|_| {
        let payload_hash = world.push_through_node(0, pool_id, size);
        world.wait_for_ack();
        payload_hash
    }));
    world.network.interfaces[..3].iter_mut().for_each(|it| it.upload_rate = 500e3 / 3.0);
    world.set_download_rates(3..6, 100e6);
    (0..3).for_each(|node| world.deliver_event(node, Event::HandoverStarted));
    world.observe_disturbance();
    world.run_for(GRACE_PERIOD).unwrap();
    (0..3).for_each(|node| world.destroy_host(node));
    payload_hashes.into_iter().filter(|hash| world.list_durable_holders(*hash).is_empty()).count()
}

#[test]
fn a_slow_handover_sends_each_chunk_before_it_repeats_any() {
    for (seed, (payload_count, size)) in
        (0..).zip([(20, 300_000), (1, 6_000_000), (100, 60_000), (3, 2_000_000)].repeat(10))
    {
        assert_eq!(run_slow_handover(seed, payload_count, size), 0, "seed {seed}");
    }
}

#[test]
fn a_slow_handover_of_20_payloads_loses_none_in_any_seed() {
    let counts = Vec::from_iter((0..40).map(|seed| run_slow_handover(seed, 20, 300_000)));
    assert!(counts.iter().all(|count| *count == 0), "lost payloads by seed: {counts:?}");
}

#[test]
fn a_stop_is_quick_if_nothing_is_owed_or_no_node_stays() {
    for (node_count, stopping_count, max_duration_ms) in
        [(3, 1, 200), (40, 1, 200), (3, 3, 200), (40, 40, 2500)]
    {
        let (mut world, _) = start_fleet(0, node_count, 1);
        let duration = world.terminate_nodes(&Vec::from_iter(0..stopping_count), |world, node| {
            world.deliver_event(node, Event::ShutdownStarted);
            world.stop_process(node, false);
        });
        assert!(
            duration.as_millis() <= max_duration_ms,
            "{stopping_count} of {node_count}: {duration:?}"
        );
    }
}

#[test]
fn an_isolated_region_counts_its_new_writes_also_after_a_restart() {
    for seed in 0..4 {
        let (mut world, pool_id) = start_fleet(seed, 12, 2);
        let all_nodes = Vec::from_iter(world.list_nodes());
        assert_eq!(world.list_single_region_counts(&all_nodes), [(0, 0); 12]);
        let (nodes, remote_nodes): (Vec<_>, Vec<_>) =
            world.list_nodes().partition(|node| world.network.get_region(*node) == 0);
        let count_records = |world: &mut World| {
            world.get_process(nodes[0]).unwrap().core.get_records().get_count() as u64
        };
        let earlier_count = count_records(&mut world);
        world.partition_regions(2, Duration::from_secs(100));
        world.run_for(Duration::from_secs(20)).unwrap();
        world.push_through_node(nodes[0], pool_id, 1_000_000);
        world.wait_for_ack();
        let expected = (count_records(&mut world) - earlier_count, 1);
        assert_eq!(world.list_single_region_counts(&nodes[..1]), [expected]);

        world.stop_process(nodes[0], false);
        world.start_process(nodes[0]);
        world.run_for(Duration::from_secs(60)).unwrap();
        assert_eq!(world.list_single_region_counts(&nodes), [expected; 6], "seed {seed}");
        assert_eq!(world.list_single_region_counts(&remote_nodes), [(0, 0); 6]);
        let max_age = world.get_process(nodes[0]).unwrap().core.count_single_region_items().max_age;
        assert!(max_age > Duration::from_secs(50), "{max_age:?}");

        world.run_for(Duration::from_secs(60)).unwrap();
        assert_eq!(world.list_single_region_counts(&all_nodes), [(0, 0); 12], "seed {seed}");
    }
}

#[test]
fn a_payload_counts_again_until_the_replacements_of_the_other_region_have_it() {
    let scenario =
        Scenario { region_count: 2, link_rates: 2e6..3e6, ..Scenario::create_scale_test(0, 6) };
    let mut world = World::new(scenario, None);
    world.start_joined_fleet().unwrap();
    let pool_id = world.create_pool_everywhere("pool").unwrap();
    let (nodes, remote_nodes): (Vec<_>, Vec<_>) =
        world.list_nodes().partition(|node| world.network.get_region(*node) == 0);
    let payload_hash = world.push_through_node(nodes[0], pool_id, 150_000_000);
    world.run_for(Duration::from_secs(400)).unwrap();
    assert_eq!(world.list_durable_holders(payload_hash).len(), 6);
    assert_eq!(world.list_single_region_counts(&nodes), [(0, 0); 3]);

    remote_nodes.iter().for_each(|node| world.wipe_disk(*node, Duration::from_secs(1)));
    world.run_for(Duration::from_secs(30)).unwrap();
    world.partition_regions(2, Duration::from_secs(60));
    world.run_for(Duration::from_secs(50)).unwrap();
    assert_eq!(world.list_durable_holders(payload_hash), nodes);
    let counts = world.list_single_region_counts(&nodes);
    assert!(counts.iter().all(|(_, count)| *count == 1), "{counts:?}");

    world.run_for(Duration::from_secs(400)).unwrap();
    assert_eq!(world.list_single_region_counts(&nodes), [(0, 0); 3]);
}

#[test]
fn a_fleet_with_one_region_counts_nothing() {
    let (mut world, pool_id) = start_fleet(0, 4, 1);
    world.push_through_node(0, pool_id, 1_000_000);
    world.wait_for_ack();
    assert_eq!(world.list_single_region_counts(&[0, 1, 2, 3]), [(0, 0); 4]);
}
