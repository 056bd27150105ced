//! Nodes that have marked every member down find the few that become reachable.

use std::time::Duration;

use mergemesh_protocol::REPLICA_COUNT;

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
