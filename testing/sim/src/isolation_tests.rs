//! Nodes that reach only a few members.

use std::time::Duration;

use mergemesh_protocol::REPLICA_COUNT;
use mergemesh_types::Hash;

use crate::{Check, Scenario, network::Partition, world::World};

#[test]
fn three_isolated_nodes_of_a_large_fleet_find_each_other() {
    for seed in 0..10 {
        let mut world =
            World::new(Scenario { region_count: 1, ..Scenario::create_scale_test(seed, 42) }, None);
        world.list_nodes().for_each(|node| world.start_process(node));
        world
            .wait_until(Check::Convergence, Duration::from_secs(60), World::check_readiness)
            .unwrap();
        let (id, sides) = (world.allocate_id(), world.list_nodes().map(Some).collect());
        world.network.partitions.insert(id, Partition { sides, is_one_way: false });
        world.observe_disturbance();
        world.run_for(Duration::from_secs(240)).unwrap();
        let group = 30..30 + REPLICA_COUNT;
        world.network.partitions.get_mut(&id).unwrap().sides[group.clone()].fill(Some(group.start));
        world.run_for(Duration::from_secs(20)).unwrap();
        for node in group {
            let link_count = world.get_process(node).unwrap().links.len();
            assert!(
                link_count >= REPLICA_COUNT - 1,
                "seed {seed}: node{node} has {link_count} links"
            );
        }
    }
}

/// Isolates one of 300 nodes for 4 minutes, and then lets it reach 2 others. Returns the time until it
/// has a link to both, up to 10 minutes.
fn measure_quorum_search() -> Duration {
    let mut world = World::new(Scenario::create_scale_test(0, 300), None);
    world.start_joined_fleet().unwrap();
    // The search is in key order, so it cannot find two members soon that are opposite on that ring.
    let mut nodes = Vec::from_iter(world.list_nodes());
    nodes.sort_by_key(|node| {
        Hash::hash_bytes(world.hosts[*node].get_identity().address.as_bytes()).get_prefix()
    });
    let (node, reachable_nodes) = (nodes[0], [nodes[75], nodes[225]]);
    let sides = world.list_nodes().map(|other| Some(usize::from(other == node))).collect();
    let id = world.allocate_id();
    world.network.partitions.insert(id, Partition { sides, is_one_way: false });
    world.observe_disturbance();
    world.run_for(Duration::from_secs(240)).unwrap();
    for other in reachable_nodes {
        world.network.partitions.get_mut(&id).unwrap().sides[other] = None;
    }
    let start_time = world.now;
    let has_quorum = |world: &mut World| {
        let links = &world.get_process(node).unwrap().links;
        reachable_nodes.iter().all(|other| links.values().any(|end| end.peer == *other))
    };
    while !has_quorum(&mut world) && world.now < start_time + Duration::from_secs(600) {
        world.run_for(Duration::from_millis(500)).unwrap();
    }
    world.now - start_time
}

/// The oracle allows a recovery 20 s.
#[test]
fn a_node_finds_2_reachable_members_among_300_within_20_seconds() {
    let duration = measure_quorum_search();
    assert!(duration <= Duration::from_secs(20), "the search for a quorum took {duration:?}");
}

#[test]
fn a_member_that_only_its_own_dials_have_linked_is_marked_down_after_its_crash() {
    let mut world = World::new(Scenario::create_scale_test(0, 100), None);
    world.start_joined_fleet().unwrap();
    let node = 50;
    let mut sides = Vec::from_iter(world.list_nodes().map(|it| Some(usize::from(it == node))));
    (sides[60], sides[70]) = (None, None);
    world.partition_nodes(sides, false, Duration::from_secs(3600));
    world.run_for(Duration::from_secs(120)).unwrap();
    assert_eq!(world.get_process(node).unwrap().links.len(), 2);
    world.stop_process(node, false);
    world.wait_until(Check::Convergence, Duration::from_secs(20), World::check_readiness).unwrap();
}
