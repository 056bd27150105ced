//! The excuses of the idle traffic check, with injected traffic in a fleet without writes.

use mergemesh_protocol::Event;

use super::*;
use crate::Sharing;

const WRONG_NODE: usize = 0;

fn start_fleet() -> World {
    let sharing = Some(Sharing::generate_from_seed(0, Duration::from_millis(100)));
    let mut world = World::new(Scenario { sharing, ..Scenario::create_scale_test(0, 3) }, None);
    world.list_nodes().for_each(|node| world.start_process(node));
    world.wait_until(Check::Convergence, CONVERGENCE_TIMEOUT, World::check_readiness).unwrap();
    world
}

fn measure_idle_traffic(mut world: World) -> Result<(), Check> {
    let result = world.check_idle_traffic().and_then(|()| world.run_for(CHECK_INTERVAL));
    result.map_err(|violation| violation.check)
}

/// In each of the first `window_count` measurements, `receiver` gets 1 MB while the miscomputing node
/// merges a pool.
fn check_patch_traffic(
    receiver: usize,
    is_withdrawn: bool,
    window_count: u32,
) -> Result<(), Check> {
    let mut world = start_fleet();
    let pool_id = world.create_pool_everywhere("p").unwrap();
    (world.faults.wrong_node, world.faults.is_wrong_forever) = (Some(WRONG_NODE), true);
    let set_merge_state = move |world: &mut World, is_merging: bool| {
        let pool = world.get_process(WRONG_NODE).unwrap().pools.get_mut(&pool_id).unwrap();
        pool.is_withdrawn = is_withdrawn && is_merging;
        pool.uncancelled_set = is_merging.then(Vec::new);
    };
    for index in 0..window_count {
        let delay = (QUIET_TIME + IDLE_TIME) * index + QUIET_TIME + IDLE_TIME / 4;
        world.schedule_task(delay, move |world| {
            set_merge_state(world, true);
            world.network.interfaces[2].traffic.payload_sent += 1_000_000;
            world.network.interfaces[receiver].traffic.payload_received += 1_000_000;
        });
        world.schedule_task(delay + CHECK_INTERVAL * 2, move |world| set_merge_state(world, false));
    }
    measure_idle_traffic(world)
}

#[test]
fn the_repair_of_a_withdrawn_model_restarts_the_idle_measurement() {
    assert_eq!(check_patch_traffic(WRONG_NODE, true, 1), Ok(()));
}

#[test]
fn a_model_repair_excuses_no_other_traffic_and_must_end() {
    let expected = Err(Check::BoundedIdleTraffic);
    assert_eq!(check_patch_traffic(1, true, 1), expected);
    assert_eq!(check_patch_traffic(WRONG_NODE, false, 1), expected);
    assert_eq!(check_patch_traffic(WRONG_NODE, true, 10), expected);
}

/// A node sends 1 MB `delay` after the start of the check, when another may have begun to fetch a lost blob.
fn check_search_traffic(has_lost_blob: bool, delay: Duration) -> Result<(), Check> {
    let (mut world, blob) = (start_fleet(), BlobRef { hash: Hash([1; 32]), size: 100 });
    world.oracle.upload_times.insert(blob.hash, world.now);
    if has_lost_blob {
        world.deliver_event(0, Event::RetainedBlobsNeeded(vec![blob]));
    }
    world.schedule_task(delay, |world| {
        world.network.interfaces[1].traffic.control_sent += 1_000_000;
    });
    measure_idle_traffic(world)
}

#[test]
fn the_idle_measurement_starts_after_the_timeout_of_a_lost_blob() {
    let (margin, violation) = (Duration::from_secs(2), Err(Check::BoundedIdleTraffic));
    assert_eq!(check_search_traffic(true, UNAVAILABLE_TIMEOUT - margin), Ok(()));
    assert_eq!(check_search_traffic(true, UNAVAILABLE_TIMEOUT + margin), violation);
    assert_eq!(check_search_traffic(false, UNAVAILABLE_TIMEOUT - margin), violation);
}
