//! Retractions that arrive faster than nodes merge, or than their disks store them.

use std::time::Duration;

use mergemesh_protocol::WriteRequest;
use mergemesh_types::{BlobRef, Hash, Weight, derive_contribution_id};

use crate::{
    Check, Scenario,
    workload::{Push, create_requester},
    world::World,
};

/// Starts the push of the payload whose hash repeats `byte`, and returns its retraction.
fn push_payload(world: &mut World, pool_id: Hash, byte: u8) -> WriteRequest {
    let payload = BlobRef { hash: Hash([byte; 32]), size: 1000 };
    let push = Push { pool_id, payload, revision: 0, weight: Weight::ONE, team: 1 };
    world.send_request(0, push.create_request(Some(0)), 0);
    let contribution_id = derive_contribution_id(&payload.hash, 0);
    WriteRequest::Retract {
        pool_id,
        contribution_id,
        requester: create_requester(1),
        conflict_id: None,
    }
}

/// Returns a fleet that serves `push_count` contributions, and their retractions.
fn start_fleet(node_count: usize, push_count: u8) -> (World, Vec<WriteRequest>) {
    let scenario = Scenario {
        region_count: 3,
        disk_stall_probability: 0.0,
        merge_time: Duration::from_secs(1),
        ..Scenario::create_scale_test(0, node_count)
    };
    let mut world = World::new(scenario, None);
    world.start_joined_fleet().unwrap();
    let pool_id = world.create_pool_everywhere("pool").unwrap();
    let retractions = Vec::from_iter((1..=push_count).map(|byte| {
        let retraction = push_payload(&mut world, pool_id, byte);
        world.run_for(Duration::from_millis(100)).unwrap();
        retraction
    }));
    world.run_for(Duration::from_secs(20)).unwrap();
    assert_eq!(list_served_counts(&world), vec![usize::from(push_count); node_count]);
    (world, retractions)
}

/// Lists how many contributions each node serves.
fn list_served_counts(world: &World) -> Vec<usize> {
    let pools = world.iter_processes().flat_map(|(_, process)| process.pools.values());
    pools
        .map(|pool| pool.get_served().expect("the pool is withdrawn").contributions.len())
        .collect()
}

/// Sends one of `retractions` every 250 ms. Every node must serve and publish meanwhile.
fn assert_stream_is_served(world: &mut World, retractions: Vec<WriteRequest>) {
    for chunk in retractions.chunks(60) {
        let previous_counts = list_served_counts(world);
        for (index, retraction) in chunk.iter().enumerate() {
            world.send_request(index % 3, retraction.clone(), 0);
            world.run_for(Duration::from_millis(250)).unwrap();
        }
        assert_eq!(world.report.withdrawal_count, 0);
        let counts = list_served_counts(world);
        assert!(counts.iter().zip(&previous_counts).all(|(new, old)| new < old), "{counts:?}");
    }
    world
        .wait_until(Check::Convergence, Duration::from_secs(30), World::check_convergence)
        .unwrap();
    assert!(list_served_counts(world).iter().all(|count| *count == 0));
    assert_eq!(world.report.withdrawal_count, 0);
}

#[test]
fn a_stream_of_retractions_pauses_until_the_slowest_node_has_published() {
    let (mut world, retractions) = start_fleet(40, 120);
    world.faults.edit_condition(39).merge_delay = Duration::from_secs(3);
    assert_stream_is_served(&mut world, retractions);
}

#[test]
fn a_stream_of_retractions_withdraws_no_pool_on_slow_disks() {
    let (mut world, retractions) = start_fleet(6, 120);
    for node in world.list_nodes() {
        world.faults.edit_condition(node).disk_delay = Duration::from_secs(2);
    }
    assert_stream_is_served(&mut world, retractions);
}

/// Replaces a push by a retraction each second. Every node must serve another push within `timeout_seconds`.
fn assert_push_is_served_during_stream(merge_seconds: u64, timeout_seconds: u8) {
    let (mut world, retractions) = start_fleet(6, 1);
    let WriteRequest::Retract { pool_id, .. } = retractions[0] else { unreachable!() };
    for node in world.list_nodes() {
        world.faults.edit_condition(node).merge_delay = Duration::from_secs(merge_seconds);
    }
    let mut retraction = push_payload(&mut world, pool_id, 100);
    for byte in 101..135 + timeout_seconds {
        world.run_for(Duration::from_millis(500)).unwrap();
        if byte == 104 {
            push_payload(&mut world, pool_id, 2);
        }
        let next_retraction = push_payload(&mut world, pool_id, byte);
        world.run_for(Duration::from_millis(500)).unwrap();
        world.send_request(0, std::mem::replace(&mut retraction, next_retraction), 0);
        if byte == 104 + timeout_seconds {
            for (node, process) in world.iter_processes() {
                let served = &process.pools[&pool_id].get_served().unwrap().contributions;
                let is_served = served.iter().any(|it| it.payload_hash == Hash([2; 32]));
                assert!(is_served, "node{node} does not serve the push");
            }
        }
    }
    assert_eq!(world.report.withdrawal_count, 0);
}

#[test]
fn a_stream_that_retracts_unpublished_pushes_does_not_stop_publication() {
    assert_push_is_served_during_stream(3, 25);
}

#[test]
#[should_panic(expected = "does not serve the push")]
fn a_merge_that_outlasts_the_pause_is_published_during_a_stream_of_unpublished_pushes() {
    assert_push_is_served_during_stream(50, 120);
}
