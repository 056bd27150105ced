//! How a new node copies the retained payloads.

use std::time::Duration;

use mergemesh_types::{Hash, create_ephemeral_node_id};

use crate::{Check, disk::Disk, lag_tests::Fleet, world::World};

const PAYLOAD_COUNT: usize = 200;
const PAYLOAD_SIZE: u64 = 16 << 20;
const LINK_RATE: f64 = 1.25e9;

/// Replaces a node with one that has `node_id`. Returns its time until the readiness, and its payload count.
fn replace_node(node_id: Hash) -> (Duration, usize) {
    let mut fleet = Fleet::start(4, 1);
    for interface in &mut fleet.world.network.interfaces {
        (interface.upload_rate, interface.download_rate) = (LINK_RATE, LINK_RATE);
    }
    (0..PAYLOAD_COUNT).for_each(|_| fleet.push_payload(PAYLOAD_SIZE));
    let world = &mut fleet.world;
    world.stop_process(3, false);
    world.damage_disk(3, |world| world.hosts[3].disk = Disk::new(node_id));
    world.start_process(3);
    let duration = world.wait_until(Check::NoStall, Duration::from_secs(60), |world| {
        let core = &world.hosts[3].process.as_ref().unwrap().core;
        core.check_readiness().map_err(|cause| cause.to_string())
    });
    let hashes = fleet.payload_hashes.iter();
    (duration.unwrap(), hashes.filter(|hash| world.hosts[3].disk.has_intact_copy(**hash)).count())
}

#[test]
fn a_new_node_copies_at_the_rate_of_its_link() {
    let (duration, payload_count) = replace_node(Hash([1; 32]));
    let link_seconds = PAYLOAD_COUNT as f64 * PAYLOAD_SIZE as f64 / LINK_RATE;
    assert_eq!(payload_count, PAYLOAD_COUNT);
    assert!(duration.as_secs_f64() < 2.0 * link_seconds, "{duration:?} for {link_seconds} s");
}

#[test]
fn an_ephemeral_node_copies_only_the_live_payload() {
    assert_eq!(replace_node(create_ephemeral_node_id(Hash([1; 32]))).1, 1);
}

#[test]
fn nodes_copy_the_retained_payloads_of_a_united_fleet() {
    let mut fleet = Fleet::start(6, 1);
    (0..3).for_each(|_| fleet.push_payload(PAYLOAD_SIZE));
    let (world, duration) = (&mut fleet.world, Duration::from_secs(30));
    let sides = world.list_nodes().map(|node| Some(node / 3)).collect();
    world.partition_nodes(sides, false, 2 * duration);
    for node in 3..6 {
        world.stop_process(node, false);
        let disk = Disk::new(Hash([node as u8; 32]));
        world.damage_disk(node, |world| world.hosts[node].disk = disk);
        world.hosts[node].seed_nodes = 3..6;
        world.start_process(node);
    }
    world.run_for(duration).unwrap();
    world.create_pool_at(3);
    world.run_for(2 * duration).unwrap();
    assert!(world.are_in_separate_fleets(0, 3));
    world.unite_separate_fleets();
    world.run_for(duration).unwrap();
    assert_eq!(world.check_readiness(), Ok(()));
    for host in &world.hosts {
        assert!(fleet.payload_hashes.iter().all(|hash| host.disk.has_intact_copy(*hash)));
    }
}

/// Returns a fleet of 6 nodes and 3 payloads, whose nodes from 3 on are empty and copy slowly. It has
/// run until those serve the pool.
fn start_slow_copies() -> Fleet {
    let mut fleet = Fleet::start(6, 1);
    (0..3).for_each(|_| fleet.push_payload(PAYLOAD_SIZE));
    let world = &mut fleet.world;
    world.set_download_rates(3..6, 2e6);
    (3..6).for_each(|node| world.wipe_disk(node, Duration::ZERO));
    let is_serving = |world: &World| {
        let serving =
            world.iter_processes().filter(|(_, it)| it.core.has_published_initial_pools());
        (serving.count() == 6).then_some(()).ok_or("a new node does not serve".to_owned())
    };
    world.wait_until(Check::NoStall, Duration::from_secs(60), is_serving).unwrap();
    fleet
}

fn list_pending_counts(world: &World) -> Vec<usize> {
    world.iter_processes().map(|(_, it)| it.core.count_missing_deleted_files()).collect()
}

#[test]
fn new_nodes_resume_their_copies_after_a_partition() {
    let Fleet { mut world, payload_hashes, .. } = start_slow_copies();
    let duration = Duration::from_secs(90);
    world.run_for(Duration::from_secs(6)).unwrap();
    world.partition_nodes(world.list_nodes().map(|node| Some(node / 3)).collect(), false, duration);
    world.run_for(duration - Duration::from_secs(1)).unwrap();
    assert!(world.iter_processes().all(|(_, process)| process.core.is_ready()));
    let pending_counts = list_pending_counts(&world);
    world.run_for(duration).unwrap();
    for host in &world.hosts {
        assert!(payload_hashes.iter().all(|hash| host.disk.has_intact_copy(*hash)));
    }
    assert_eq!(pending_counts, [0, 0, 0, 2, 2, 2]);
    assert_eq!(list_pending_counts(&world), [0; 6]);
}

#[test]
fn new_nodes_copy_the_payloads_of_members_that_were_down_at_the_listing() {
    let Fleet { mut world, payload_hashes, .. } = start_slow_copies();
    let duration = Duration::from_secs(90);
    (0..3).for_each(|node| world.stop_process(node, false));
    world.run_for(duration).unwrap();
    assert!(world.iter_processes().all(|(_, process)| process.core.is_ready()));
    assert!(!world.hosts[3].disk.has_intact_copy(payload_hashes[0]));
    (0..3).for_each(|node| world.start_process(node));
    world.run_for(duration).unwrap();
    for host in &world.hosts {
        assert!(payload_hashes.iter().all(|hash| host.disk.has_intact_copy(*hash)));
    }
}
