use mergemesh_crdt::{Operation, Record};
use mergemesh_protocol::SlotGuard;
use mergemesh_types::BlobRef;

use super::*;
use crate::{Scenario, workload::create_requester};

/// Returns a fleet without faults, and the hash of a base that its nodes have just fetched.
pub fn create_fleet() -> (World, Hash) {
    let scenario = Scenario { disk_stall_probability: 0.0, ..Scenario::create_scale_test(0, 5) };
    let mut world = World::new(scenario, None);
    world.list_nodes().for_each(|node| world.start_process(node));
    world.run_for(Duration::from_secs(30)).unwrap();
    let pool_id = world.create_pool_everywhere("pool").unwrap();
    let hash = world.oracle.ledger.get_base(&pool_id).unwrap().hash;
    (world, hash)
}

pub fn isolate_node(world: &mut World, node: usize, duration: Duration) {
    let sides = world.list_nodes().map(|other| Some(usize::from(other == node))).collect();
    world.partition_nodes(sides, false, duration);
    world.observe_reachability();
}

#[test]
fn a_new_copy_contradicts_version_gone_only_after_its_announcement() {
    let (mut world, hash) = create_fleet();
    let start_time = world.oracle.upload_times[&hash];
    let uploader = world.list_nodes().find(|it| world.can_supply_since(*it, hash, start_time));
    let (uploader, node) = (uploader.unwrap(), (uploader.unwrap() + 1) % 5);
    isolate_node(&mut world, uploader, Duration::from_secs(10));
    assert!(world.list_nodes().all(|other| world.can_supply(other, hash)));
    assert!(world.has_known_holder(uploader, hash, start_time));
    assert!(!world.has_known_holder(node, hash, start_time));
    world.run_for(ANNOUNCEMENT_TIME).unwrap();
    assert!(world.has_known_holder(node, hash, start_time));
}

#[test]
fn a_partition_excuses_a_missing_base_only_if_it_separates_every_holder() {
    let (mut world, hash) = create_fleet();
    for node in [0, 1, 2] {
        world.hosts[node].disk.files.clear();
    }
    let start_time = world.now;
    for (holder, expected) in [(3, false), (4, true)] {
        isolate_node(&mut world, holder, Duration::from_secs(10));
        assert_eq!(world.is_blob_out_of_reach(0, hash, start_time), expected);
    }
}

#[test]
fn a_partition_excuses_no_omission_long_after_its_heal() {
    let (mut world, hash) = create_fleet();
    let loss = world.create_loss(0, hash, true);
    isolate_node(&mut world, 0, Duration::from_secs(20));
    world.run_for(Duration::from_secs(30)).unwrap();
    assert_eq!(world.check_wait(0, hash, &loss), Ok(()));
    world.run_for(Duration::from_secs(30)).unwrap();
    assert_eq!(world.check_wait(0, hash, &loss), Err("node1 can supply it".to_owned()));
}

#[test]
fn an_outage_extends_only_a_wait_for_a_record_that_has_not_ended() {
    let (mut world, _) = create_fleet();
    let (pool_id, start_time) = (world.workload.pool_ids[0], world.now);
    world.run_for(Duration::from_secs(40)).unwrap();
    isolate_node(&mut world, 1, Duration::from_secs(30));
    world.run_for(Duration::from_secs(30)).unwrap();
    assert!(world.may_wait_for_record(0, pool_id, start_time + Duration::from_secs(20)));
    assert!(!world.may_wait_for_record(0, pool_id, start_time));
}

#[test]
fn a_damaged_payload_is_lacking_only_once_its_node_has_found_the_damage() {
    let (mut world, hash) = create_fleet();
    for file in world.hosts[0].disk.files.values_mut() {
        file.corrupt_chunks.insert(0);
        file.was_damaged = true;
    }
    assert!(!world.lacks_payload(0, hash));
    for node in [0, 1] {
        world.get_process(node).unwrap().observation.unreadable_blobs.insert(hash);
    }
    assert!(world.lacks_payload(0, hash) && !world.lacks_payload(1, hash));
}

#[test]
fn an_intact_payload_must_be_fetched_only_during_the_repair_after_a_failed_read() {
    let (mut world, hash) = create_fleet();
    assert!(!world.must_fetch_payload(0, hash));
    let file = world.get_process(0).unwrap().get_file(hash).unwrap();
    world.deliver_event(0, mergemesh_protocol::Event::FileUnreadable(file));
    assert!(world.must_fetch_payload(0, hash) && !world.lacks_payload(0, hash));
    world.run_for(Duration::from_secs(5)).unwrap();
    assert!(!world.must_fetch_payload(0, hash));
}

#[test]
fn an_unobserved_rollback_is_false_in_a_pool_without_a_rollback() {
    let (world, hash) = create_fleet();
    let request = WriteRequest::Deactivate {
        pool_id: world.workload.pool_ids[0],
        contribution_id: hash,
        requester: create_requester(1),
        guard: SlotGuard { head: Some(hash), request_id: None },
    };
    assert!(!world.is_slot_error_true(0, &request, &SlotError::UnobservedRollback));
}

#[test]
fn a_push_has_only_its_own_payload() {
    let (world, hash) = create_fleet();
    let request = WriteRequest::Push {
        pool_id: world.workload.pool_ids[0],
        payload: BlobRef { hash: Hash([1; 32]), size: 1000 },
        revision: None,
        weight: None,
        label: None,
        details: Default::default(),
        requester: create_requester(1),
    };
    assert!(world.is_payload_in_request(&request, Hash([1; 32])));
    assert!(!world.is_payload_in_request(&request, hash));
}

#[test]
fn a_purge_must_list_the_creations_that_its_node_had_stored() {
    let (mut world, _) = create_fleet();
    let pool_id = world.workload.pool_ids[0];
    let request =
        WriteRequest::PurgePool { pool_id, revision: None, purge_count: None, head: None };
    let start = world.read_start_state(0, &request);
    let pool = world.get_process(0).unwrap().core.get_pools().get_pool(&pool_id).unwrap();
    let (purge, prefixes) = (pool.create_purges(pool_id).remove(0), pool.list_unpurged_creations());
    for (prefixes, expected) in [(prefixes, false), (Vec::new(), true)] {
        let record = Record::new(0, &Operation::PurgeObservedCreations(purge.clone(), prefixes));
        assert_eq!(world.has_omitted_creation(0, &start, &record), expected);
    }
}
