//! Ephemeral nodes serve, and count toward nothing.

use std::{ops::Range, time::Duration};

use mergemesh_protocol::{Core, NotReady};
use mergemesh_types::Hash;

use crate::{Check, Defect, Scenario, run_scenario, world::World};

const TIMEOUT: Duration = Duration::from_secs(60);

fn create_world(persistent_count: usize, node_count: usize) -> World {
    let ephemeral_share = ((node_count - persistent_count) as f64 + 0.5) / node_count as f64;
    let scenario = Scenario::create_scale_test(0, node_count);
    World::new(Scenario { ephemeral_share, disk_stall_probability: 0.0, ..scenario }, None)
}

#[track_caller]
fn start_and_wait(world: &mut World, nodes: Range<usize>) {
    nodes.for_each(|node| world.start_process(node));
    world.wait_until(Check::Convergence, TIMEOUT, World::check_readiness).unwrap();
}

/// Returns a fleet with one pool, and that pool's id.
fn start_fleet(persistent_count: usize, node_count: usize) -> (World, Hash) {
    let mut world = create_world(persistent_count, node_count);
    start_and_wait(&mut world, 0..persistent_count);
    let pool_id = world.create_pool_everywhere("pool").unwrap();
    start_and_wait(&mut world, persistent_count..node_count);
    world.run_for(TIMEOUT).unwrap();
    (world, pool_id)
}

fn get_core(world: &World, node: usize) -> &Core {
    &world.hosts[node].process.as_ref().unwrap().core
}

/// Returns whether the push is acknowledged. The oracle checks its replicas and their regions.
fn push_payload(world: &mut World, node: usize, pool_id: Hash) -> bool {
    world.push_through_node(node, pool_id, 1000);
    world.run_for(Duration::from_secs(10)).unwrap();
    !world.workload.acks.is_empty()
}

#[test]
fn a_write_needs_three_persistent_nodes_through_any_entry_node() {
    let (ref mut world, pool_id) = start_fleet(3, 80);
    for node in [0, 3, 41, 79] {
        assert!(push_payload(world, node, pool_id), "node{node}");
    }
    world.stop_process(2, false);
    world.observe_disturbance();
    for node in [0, 3, 41, 79] {
        assert!(!push_payload(world, node, pool_id), "node{node}");
    }
    assert_eq!(world.report.refusal_count, 4);
}

#[test]
fn an_ephemeral_node_waits_for_the_finalization() {
    let world = &mut create_world(3, 6);
    (0..6).for_each(|node| world.start_process(node));
    world.run_for(TIMEOUT).unwrap();
    assert_eq!((get_core(world, 0).is_ready(), get_core(world, 0).count_members()), (true, 3));
    assert_eq!(get_core(world, 5).check_readiness(), Err(NotReady::NoFinalizedFleet));
    world.create_pool_everywhere("pool").unwrap();
    start_and_wait(world, 0..0);
    assert_eq!(get_core(world, 0).count_ephemeral_members(), 3);
}

#[test]
fn running_ephemeral_nodes_neither_end_nor_block_a_cold_start() {
    let (ref mut world, _) = start_fleet(7, 40);
    (0..8).for_each(|node| world.stop_process(node, true));
    [0, 1, 2, 7].into_iter().for_each(|node| world.start_process(node));
    world.run_for(TIMEOUT).unwrap();
    let expected = NotReady::NoMajority { heard_count: 3, known_count: 7 };
    assert_eq!(get_core(world, 0).check_readiness(), Err(expected));
    assert_eq!(get_core(world, 7).check_readiness(), Err(NotReady::CatchingUp));
    start_and_wait(world, 3..4);
}

#[test]
fn stopped_ephemeral_nodes_are_no_majority() {
    let (ref mut world, _) = start_fleet(3, 12);
    (0..12).for_each(|node| world.stop_process(node, true));
    start_and_wait(world, 0..3);
}

#[test]
fn sigterm_removes_an_ephemeral_node_until_its_next_start() {
    let (ref mut world, _) = start_fleet(3, 6);
    let count_listed = |world: &World| get_core(world, 0).list_silent_members([].into_iter()).len();
    world.stop_process(4, false);
    world.terminate_process(5, 3 * TIMEOUT);
    world.run_for(TIMEOUT).unwrap();
    assert_eq!((count_listed(world), get_core(world, 0).count_down_members()), (5, 1));
    (0..4).for_each(|node| world.stop_process(node, true));
    start_and_wait(world, 0..4);
    assert_eq!(count_listed(world), 5);
    start_and_wait(world, 4..6);
    assert_eq!(count_listed(world), 6);
}

#[test]
fn a_handover_waits_for_persistent_nodes() {
    let (ref mut world, pool_id) = start_fleet(6, 14);
    world.set_download_rates(3..6, 2e6);
    let payload_hash = world.push_through_node(0, pool_id, 20_000_000);
    world.wait_for_ack();
    world.terminate_nodes(&[0, 1, 2], World::destroy_host);
    let holders = world.list_durable_holders(payload_hash);
    assert!(holders.starts_with(&[3, 4, 5]), "{holders:?}");
}

#[test]
fn the_oracle_reports_an_ephemeral_replica() {
    let scenario = Scenario::generate_from_seed(1).with_ephemeral_nodes();
    let defect = Some(Defect::DisguiseEphemeralNodes);
    let violation = run_scenario(Scenario { node_count: 8, defect, ..scenario }, None).unwrap_err();
    assert_eq!(violation.check, Check::ThreeReplicas, "{violation}");
}
