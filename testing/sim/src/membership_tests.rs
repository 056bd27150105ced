//! Members that are removed, restored or cloned.

use std::{ops::Range, time::Duration};

use mergemesh_protocol::NotReady;

use crate::{Check, Scenario, world::World};

const TIMEOUT: Duration = Duration::from_secs(60);

fn start_nodes(world: &mut World, nodes: Range<usize>) {
    for node in nodes {
        // A host's first start would be declared a start of the whole fleet.
        world.hosts[node].start_count += 1;
        world.start_process(node);
    }
}

fn start_fleet(node_count: usize) -> World {
    let mut world = World::new(Scenario::create_scale_test(0, node_count), None);
    world.list_nodes().for_each(|node| world.start_process(node));
    wait_until_ready(&mut world);
    world.create_pool_everywhere("first").unwrap();
    world.run_for(TIMEOUT).unwrap();
    world
}

#[track_caller]
fn wait_until_ready(world: &mut World) {
    world.wait_until(Check::Convergence, TIMEOUT, World::check_readiness).unwrap();
}

fn count_members(world: &mut World, node: usize) -> usize {
    world.get_process(node).unwrap().core.list_silent_members([].into_iter()).len()
}

fn remove_down_members(world: &mut World, node: usize, expected_count: usize) {
    world.run_for(2 * TIMEOUT).unwrap();
    world.remove_down_members(node);
    world.run_for(TIMEOUT).unwrap();
    assert_eq!(count_members(world, node), expected_count);
}

fn count_alarms(world: &World) -> u64 {
    world.iter_processes().map(|(_, process)| process.core.get_counters().removal_alarms).sum()
}

#[test]
fn only_the_remaining_members_are_a_majority_after_a_removal() {
    let world = &mut start_fleet(20);
    (8..20).for_each(|node| world.stop_process(node, true));
    remove_down_members(world, 0, 8);
    (0..8).for_each(|node| world.stop_process(node, true));
    start_nodes(world, 0..4);
    start_nodes(world, 8..20);
    world.run_for(TIMEOUT).unwrap();
    for (node, process) in world.iter_processes() {
        let expected = NotReady::NoMajority { heard_count: 4, known_count: 8 };
        assert_eq!(process.core.check_readiness(), Err(expected), "node{node}");
    }
    start_nodes(world, 4..8);
    wait_until_ready(world);
    assert_eq!((count_members(world, 0), count_alarms(world)), (20, 0));
}

#[test]
fn sides_that_have_removed_each_other_rejoin_without_a_seed_and_raise_alarms() {
    let world = &mut start_fleet(9);
    assert_eq!(world.scenario.seed_count, 1);
    world.stop_process(0, true);
    let sides = world.list_nodes().map(|node| Some(node % 2)).collect();
    world.partition_nodes(sides, false, 7 * TIMEOUT);
    remove_down_members(world, 1, 4);
    remove_down_members(world, 2, 4);
    world.run_for(TIMEOUT).unwrap();
    wait_until_ready(world);
    world.run_for(TIMEOUT).unwrap();
    assert_eq!((count_members(world, 1), count_members(world, 2), count_alarms(world)), (8, 8, 8));
}

#[test]
fn new_nodes_start_a_fleet_after_the_only_remembering_node_has_lost_its_members() {
    let world = &mut World::new(Scenario::create_scale_test(0, 9), None);
    world.store_members(9);
    (0..2).for_each(|node| world.hosts[node].disk.members = [].into());
    start_nodes(world, 0..3);
    world.run_for(Duration::from_secs(3)).unwrap();
    world.stop_process(2, true);
    (2..9).for_each(|node| world.hosts[node].disk.members = [].into());
    start_nodes(world, 2..9);
    wait_until_ready(world);
}

#[test]
fn an_idle_fleet_of_mostly_clones_stops_dialing() {
    let world =
        &mut World::new(Scenario { region_count: 1, ..Scenario::create_scale_test(0, 16) }, None);
    (3..16).for_each(|node| world.hosts[node].disk.node_id = world.hosts[2].disk.node_id);
    world.list_nodes().for_each(|node| world.start_process(node));
    wait_until_ready(world);
    world.run_for(TIMEOUT).unwrap();
    let dial_count = world.report.dial_count;
    world.run_for(TIMEOUT).unwrap();
    assert_eq!(world.report.dial_count, dial_count);
}
