//! Known issues of writes whose records or topics exceed one message.

use mergemesh_crdt::Status;
use mergemesh_types::derive_contribution_id;

use super::*;
use crate::{
    test_support::{create_add_record, create_retraction_record},
    wire::{Guard, Topic},
    write::TeamRequest,
};

fn create_blob(number: u32) -> BlobRef {
    let mut hash = Hash([7; 32]);
    hash.0[..4].copy_from_slice(&number.to_le_bytes());
    BlobRef { hash, size: 8 }
}

fn get_status(node: &Node, pool_id: &Hash, number: u32) -> Option<Status> {
    let set = &node.records.get_pools().get_pool(pool_id).unwrap().contributions;
    set.get_status(&derive_contribution_id(&create_blob(number).hash, 0))
}

#[test]
#[should_panic(expected = "contributions stay live on the replica")]
fn a_repeated_team_retraction_confirms_every_tombstone() {
    let (mut node, numbers) = (create_node(&[]), 0..50_000);
    let (pool_id, mut shared) = create_pool(&mut node, 0);
    shared.extend(numbers.clone().map(|it| create_add_record(pool_id, create_blob(it))));
    let tombstones = numbers.clone().map(|it| create_retraction_record(pool_id, create_blob(it)));
    let mut node = create_node(&[&shared, &Vec::from_iter(tombstones)]);
    let (team, requester) = ("t".to_owned(), create_requester("t"));
    let (contribution_ids, heads) = Default::default();
    let request = TeamRequest { pool_id, team, contribution_ids, heads, requester };
    let (_, records) = commit_write(&mut node, WriteRequest::RetractTeam(request));
    let replica = create_node(&[&shared, &records]);
    let count =
        numbers.filter(|it| get_status(&replica, &pool_id, *it) == Some(Status::Live)).count();
    assert!(count < 50_000, "the repetition has confirmed nothing");
    assert_eq!(count, 0, "{count} contributions stay live on the replica");
}

#[test]
#[should_panic(expected = "the replica returns no retraction of the last payload")]
fn a_guard_beyond_its_size_finds_every_retraction() {
    let (mut node, numbers) = (create_node(&[]), 0..100);
    let (pool_id, shared) = create_pool(&mut node, 0);
    let topics = BTreeSet::from_iter(numbers.map(|it| Topic::Removals(create_blob(it).hash)));
    let retraction = [create_retraction_record(pool_id, create_blob(99))];
    let replica = create_node(&[&shared, &retraction]);
    let list_records = |max_size| {
        Guard::new(node.records.get_pools(), pool_id, topics.clone(), max_size)
            .list_unobserved_records(&replica.records)
    };
    assert_eq!(list_records(4096), retraction);
    assert_eq!(
        list_records(2048),
        retraction,
        "the replica returns no retraction of the last payload"
    );
}

#[test]
#[should_panic(expected = "the rollback is ready without the old push")]
fn a_rollback_awaits_an_old_write_that_a_concurrent_one_outnumbers() {
    let mut node = create_node(&[]);
    let (pool_id, mut shared) = create_pool(&mut node, 0);
    let old_push = create_add_record(pool_id, create_blob(0));
    shared.extend((1..=1100).map(|number| {
        let push = create_add_record(pool_id, create_blob(number));
        Record::new(10, &push.decode_operation().unwrap())
    }));
    let get_set = |records: &[&[Record]]| {
        create_node(records).records.get_pools().get_pool(&pool_id).unwrap().contributions.clone()
    };
    let write_id = mergemesh_crdt::derive_rollback_id(Hash::default());
    let set = get_set(&[&shared, &[old_push]]);
    let writes = vec![set.create_rollback_write(write_id)];
    let rollback =
        set.create_rollback_records(20, pool_id, write_id, writes, Operation::WriteSlots);
    let is_ready = |other_records: &[Record]| {
        let set = get_set(&[&shared, &rollback, other_records]);
        let prerequisites = set.list_rollback_prerequisites(set.find_batch(write_id).unwrap());
        prerequisites.into_iter().all(|it| set.has_rollback_prerequisite(it))
    };
    assert!(!is_ready(&[]));
    let concurrent_push = create_add_record(pool_id, create_blob(2000));
    assert!(!is_ready(&[concurrent_push]), "the rollback is ready without the old push");
}
