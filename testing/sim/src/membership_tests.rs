//! Members that are removed, restored or cloned.

use std::{ops::Range, time::Duration};

use mergemesh_protocol::{Event, NotReady};
use mergemesh_types::Hash;

use crate::{Check, Scenario, disk::Disk, faults::Condition, world::World};

const TIMEOUT: Duration = Duration::from_secs(60);

fn start_nodes(world: &mut World, nodes: Range<usize>) {
    for node in nodes {
        // A host's first start would be declared a start of the whole fleet.
        world.hosts[node].start_count += 1;
        world.start_process(node);
    }
}

fn start_fleet(node_count: usize) -> World {
    start_partial_fleet(node_count, node_count)
}

/// Starts the first `node_count` of `host_count` hosts.
fn start_partial_fleet(node_count: usize, host_count: usize) -> World {
    let mut world = World::new(Scenario::create_scale_test(0, host_count), None);
    (0..node_count).for_each(|node| world.start_process(node));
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

fn shut_down_node(world: &mut World, node: usize) {
    world.deliver_event(node, Event::ShutdownStarted);
    world.run_for(Duration::from_secs(2)).unwrap();
    world.stop_process(node, false);
}

/// Replaces the current partition with one between `nodes` and all others.
fn isolate_nodes(world: &mut World, nodes: &[usize]) {
    world.network.partitions.clear();
    let sides = world.list_nodes().map(|node| Some(usize::from(nodes.contains(&node)))).collect();
    world.partition_nodes(sides, false, 100 * TIMEOUT);
}

/// Starts `node` with `seed` as its only seed, and checks that it becomes ready.
fn join_through_seed(world: &mut World, node: usize, seed: usize) {
    world.hosts[node].seed_nodes = seed..seed + 1;
    start_nodes(world, node..node + 1);
    world.run_for(TIMEOUT).unwrap();
    assert_eq!(world.get_process(node).unwrap().core.check_readiness(), Ok(()));
}

/// A wait at node 0 must miss an answer, although all running nodes but `isolated_nodes` give one.
#[track_caller]
fn assert_wait_fails(world: &World, isolated_nodes: &[usize]) {
    let answering = world.iter_processes().filter(|(node, _)| !isolated_nodes.contains(node));
    let answered = Vec::from_iter(answering.map(|(_, process)| process.core.get_identity()));
    let core = &world.hosts[0].process.as_ref().unwrap().core;
    let silent = core.list_silent_members(answered.iter().copied());
    let is_failing = silent.iter().any(|it| !it.has_stopped);
    assert!(is_failing, "the wait succeeds without nodes {isolated_nodes:?}");
}

#[test]
fn a_restart_behind_a_partition_fails_waits_after_its_peers_were_replaced_or_removed() {
    let world = &mut start_fleet(8);
    shut_down_node(world, 7);
    isolate_nodes(world, &[5, 6, 7]);
    join_through_seed(world, 7, 6);
    isolate_nodes(world, &[7]);
    for node in [5, 6] {
        world.stop_process(node, false);
        world.damage_disk(node, |world| world.hosts[node].disk = Disk::new(Hash([node as u8; 32])));
    }
    start_nodes(world, 5..7);
    world.run_for(TIMEOUT).unwrap();
    assert_wait_fails(world, &[7]);
    let core = &world.get_process(0).unwrap().core;
    let mut members = core.select_removable_members(&Default::default(), &[]).unwrap();
    members.retain(|member| !member.has_stopped);
    assert_eq!(members.len(), 2);
    let request = mergemesh_protocol::WriteRequest::AddFleetFacts(core.plan_removal(&members));
    world.send_request(0, request, u32::MAX);
    world.run_for(TIMEOUT).unwrap();
    assert_eq!(count_members(world, 0), 8);
    assert_wait_fails(world, &[7]);
}

/// Node 7 joins through nodes 5 and 6, while those are cut off.
fn join_behind_partition() -> World {
    let mut world = start_partial_fleet(7, 8);
    isolate_nodes(&mut world, &[5, 6, 7]);
    join_through_seed(&mut world, 7, 6);
    assert_wait_fails(&world, &[5, 6, 7]);
    world
}

#[test]
fn the_peers_of_a_node_that_joined_behind_a_partition_differ_from_a_waiter_until_it_knows_that_node()
 {
    let world = &mut join_behind_partition();
    isolate_nodes(world, &[7]);
    let hash_members =
        |world: &mut World, node| world.get_process(node).unwrap().core.hash_awaited_members();
    while count_members(world, 0) < 8 {
        assert!([5, 6].into_iter().all(|node| hash_members(world, node) != hash_members(world, 0)));
        assert!(world.now < 10 * TIMEOUT, "node 0 does not learn of node 7");
        world.run_for(Duration::from_millis(10)).unwrap();
    }
    world.run_for(TIMEOUT).unwrap();
    assert!((1..7).all(|node| hash_members(world, node) == hash_members(world, 0)));
    assert_wait_fails(world, &[7]);
}

/// An expected failure; see journal/bugs/unknown-node-escapes-wait.md.
#[test]
#[should_panic(expected = "the wait succeeds without nodes [7]")]
fn a_node_that_joined_behind_a_partition_fails_waits_after_its_peers_were_removed() {
    let world = &mut join_behind_partition();
    (5..7).for_each(|node| world.stop_process(node, true));
    remove_down_members(world, 0, 5);
    assert_wait_fails(world, &[7]);
}

#[test]
fn a_former_majority_that_restarts_behind_a_partition_fails_waits_after_the_fleet_has_grown() {
    let world = &mut start_partial_fleet(7, 9);
    (3..7).for_each(|node| shut_down_node(world, node));
    (7..9).for_each(|node| join_through_seed(world, node, 0));
    isolate_nodes(world, &[3, 4, 5, 6]);
    start_nodes(world, 3..6);
    join_through_seed(world, 6, 3);
    assert_wait_fails(world, &[3, 4, 5, 6]);
}

#[test]
fn waits_skip_a_stopped_minority_after_the_fleet_has_grown() {
    let world = &mut start_partial_fleet(7, 9);
    (4..7).for_each(|node| shut_down_node(world, node));
    (7..9).for_each(|node| join_through_seed(world, node, 0));
    for node in [0, 8] {
        let silent = world.get_process(node).unwrap().core.list_silent_members([].into_iter());
        assert_eq!(silent.iter().filter(|it| it.has_stopped).count(), 3, "node{node}");
    }
}

/// An expected failure; see journal/bugs/unknown-node-escapes-wait.md.
#[test]
#[should_panic(expected = "the wait succeeds without nodes [7]")]
fn an_isolated_node_fails_waits_after_its_disk_snapshot_has_started_at_its_address() {
    let world = &mut start_partial_fleet(7, 8);
    isolate_nodes(world, &[6]);
    world.run_for(TIMEOUT).unwrap();
    // An address has one simulated host, so the original is suspended, and then moves to host 7.
    let original = world.hosts[6].process.take();
    world.stop_process(6, true);
    isolate_nodes(world, &[7]);
    join_through_seed(world, 6, 0);
    world.hosts[7].process = original;
    assert_eq!(world.get_process(7).unwrap().core.check_readiness(), Ok(()));
    assert_wait_fails(world, &[7]);
}

/// Cuts off node 6 and `empty_nodes`, which then catch up as a new fleet while node 6 is stopped.
fn start_empty_nodes_before_old_disk(empty_nodes: Range<usize>) -> World {
    let mut world = start_partial_fleet(7, empty_nodes.end);
    shut_down_node(&mut world, 6);
    isolate_nodes(&mut world, &Vec::from_iter(6..empty_nodes.end));
    empty_nodes.clone().for_each(|node| world.hosts[node].seed_nodes = 6..9);
    start_nodes(&mut world, empty_nodes.clone());
    world.run_for(TIMEOUT).unwrap();
    assert!(empty_nodes.into_iter().all(|node| world.get_process(node).unwrap().core.is_ready()));
    world
}

#[track_caller]
fn assert_catch_ups_need_heal(world: &mut World) {
    world.run_for(TIMEOUT).unwrap();
    for (node, process) in world.iter_processes().skip(6) {
        assert!(!process.core.is_caught_up(), "node{node}");
    }
    world.network.partitions.clear();
    wait_until_ready(world);
}

#[test]
fn empty_nodes_that_started_earlier_are_no_running_fleet_for_an_old_disk() {
    let world = &mut start_empty_nodes_before_old_disk(7..10);
    start_nodes(world, 6..7);
    assert_catch_ups_need_heal(world);
}

#[test]
fn empty_nodes_that_remember_each_other_are_no_majority_of_the_fleet_that_they_adopt() {
    for restarts_after_adoption in [false, true] {
        // With node 6, they are a majority of the directory.
        let world = &mut start_empty_nodes_before_old_disk(7..15);
        if restarts_after_adoption {
            start_nodes(world, 6..7);
            world.run_for(TIMEOUT).unwrap();
        }
        (7..15).for_each(|node| world.stop_process(node, true));
        start_nodes(world, 6 + usize::from(restarts_after_adoption)..15);
        assert_catch_ups_need_heal(world);
    }
}

#[test]
fn empty_nodes_that_restart_before_an_old_disk_start_no_fleet_from_its_records() {
    let world = &mut start_empty_nodes_before_old_disk(7..10);
    start_nodes(world, 6..7);
    world.run_for(TIMEOUT).unwrap();
    (6..10).for_each(|node| world.stop_process(node, true));
    start_nodes(world, 7..10);
    world.run_for(TIMEOUT).unwrap();
    start_nodes(world, 6..7);
    assert_catch_ups_need_heal(world);
}

#[test]
fn empty_nodes_start_no_fleet_from_the_disk_of_an_ephemeral_node() {
    let scenario = Scenario { ephemeral_share: 0.1, ..Scenario::create_scale_test(0, 14) };
    let world = &mut World::new(scenario, None);
    (0..6).for_each(|node| world.start_process(node));
    wait_until_ready(world);
    world.create_pool_everywhere("first").unwrap();
    assert!(world.is_ephemeral(13) && !world.is_ephemeral(12));
    start_nodes(world, 13..14);
    world.run_for(TIMEOUT).unwrap();
    shut_down_node(world, 13);
    isolate_nodes(world, &Vec::from_iter(6..14));
    (6..13).for_each(|node| world.hosts[node].seed_nodes = 11..14);
    start_nodes(world, 13..14);
    world.run_for(Duration::from_secs(3)).unwrap();
    start_nodes(world, 6..13);
    assert_catch_ups_need_heal(world);
}

#[test]
fn a_failed_save_of_the_members_is_repeated() {
    let world = &mut start_partial_fleet(3, 7);
    world.impair_node(0, TIMEOUT, Condition { sync_error_probability: 1.0, ..Default::default() });
    start_nodes(world, 3..7);
    world.run_for(TIMEOUT - Duration::from_secs(1)).unwrap();
    assert_eq!(world.hosts[0].disk.members.len(), 3);
    world.run_for(Duration::from_secs(10)).unwrap();
    assert_eq!(world.hosts[0].disk.members.len(), 7);
}

#[test]
fn a_member_that_a_clone_replaces_during_an_upgrade_is_marked_down_by_both_releases() {
    let mut world = World::new(Scenario::create_scale_test(0, 7), None);
    world.install_previous_release();
    world.list_nodes().for_each(|node| world.start_process(node));
    wait_until_ready(&mut world);
    world.create_pool_everywhere("first").unwrap();
    for _ in 0..5 {
        world.replace_release(false);
        world.run_for(Duration::from_secs(10)).unwrap();
    }
    let (replaced_id, disk) = (world.hosts[4].disk.node_id, world.hosts[3].disk.clone());
    world.stop_process(4, false);
    world.damage_disk(4, |world| world.hosts[4].disk = disk);
    world.start_process(4);
    world.run_for(Duration::from_secs(20)).unwrap();
    for (node, process) in world.iter_processes() {
        let mut members = process.core.iter_members();
        assert!(!members.any(|(it, is_live)| is_live && it.node_id == replaced_id), "node{node}");
    }
}
