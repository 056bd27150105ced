//! Deletion, restore and purge of pools, the use of their blobs, and records of unknown kinds.

use mergemesh_crdt::{
    Add, BlobUse, Change, MAX_RECORD_SIZE, Operation, Pin, PoolDefinition, PoolFiles, Pools, Record,
};
use mergemesh_types::{BlobRef, Hash, Weight};

const BASE: u32 = 1_000_000;
const DELETION_TIME_MS: u64 = 77;

fn create_blob(number: u32) -> BlobRef {
    BlobRef { hash: Hash::hash_bytes(&number.to_le_bytes()), size: 8 }
}

fn create_definition(generation: u32) -> PoolDefinition {
    PoolDefinition { name: "pool".into(), recipe: vec![1], base: create_blob(BASE), generation }
}

fn get_pool_id(generation: u32) -> Hash {
    create_definition(generation).compute_pool_id()
}

fn create_add(payload: u32, team: &str) -> Operation {
    let (pool_id, payload, team) = (get_pool_id(0), create_blob(payload), team.to_owned());
    Operation::Add(Add { pool_id, payload, revision: 0, weight: Weight::ONE, team, label: None })
}

fn create_pin(model: u32) -> Operation {
    let (pool_id, name, team) = (get_pool_id(0), model.to_string(), "vision".to_owned());
    let (set_digest, model, manifest) = (Hash([3; 32]), create_blob(model), create_blob(model + 1));
    Operation::Pin(Pin { pool_id, name, set_digest, revision: 0, model, manifest, team })
}

fn create_restore(revision: u32) -> Operation {
    Operation::RestorePool { pool_id: get_pool_id(0), revision }
}

fn apply_operation(pools: &mut Pools, operation: Operation) -> Vec<Change> {
    pools.apply(&Record::new(5, &operation))
}

fn create_pools(operations: impl IntoIterator<Item = Operation>) -> Pools {
    let mut pools = Pools::default();
    for operation in [Operation::CreatePool(create_definition(0))].into_iter().chain(operations) {
        apply_operation(&mut pools, operation);
    }
    pools
}

fn delete_pool(pools: &mut Pools) -> Vec<Record> {
    let deletions = pools.get_pool(&get_pool_id(0)).unwrap().create_deletions(get_pool_id(0));
    let create_record =
        |deletion| Record::new(DELETION_TIME_MS, &Operation::SoftDeletePool(deletion));
    let records: Vec<_> = deletions.into_iter().map(create_record).collect();
    records.iter().for_each(|record| _ = pools.apply(record));
    records
}

fn list_uses<const COUNT: usize>(pools: &Pools, numbers: [u32; COUNT]) -> [BlobUse; COUNT] {
    numbers.map(|number| pools.get_blob_use(&create_blob(number).hash))
}

fn create_retained(is_pinned: bool, is_base: bool) -> BlobUse {
    BlobUse::Retained {
        is_pinned,
        is_base,
        removal_id: DELETION_TIME_MS,
        is_replaced: false,
        is_deleted: true,
    }
}

#[test]
fn a_deletion_makes_only_the_writes_that_it_observed_evictable() {
    let (pool_id, payload_hash) = (get_pool_id(0), create_blob(3).hash);
    let retraction = Operation::Retract { pool_id, payload_hash, revision: 0, team: "a".into() };
    let adds = [1, 2, 3].map(|payload| create_add(payload, "vision"));
    let mut pools = create_pools(adds.into_iter().chain([retraction, create_pin(10)]));
    assert_eq!(list_uses(&pools, [BASE, 1, 10]), [BlobUse::Required; 3]);
    delete_pool(&mut pools);
    let (payload, pinned) = (create_retained(false, false), create_retained(true, false));
    let expected = [create_retained(false, true), payload, BlobUse::Unused, pinned];
    assert_eq!(list_uses(&pools, [BASE, 1, 3, 10]), expected);
    assert!(expected[1] < expected[0] && expected[0] < expected[3]);

    for operation in [create_add(4, "vision"), create_add(2, "speech"), create_pin(20)] {
        assert_eq!(apply_operation(&mut pools, operation), [Change::BlobUse(pool_id)]);
    }
    assert_eq!(list_uses(&pools, [BASE, 2, 4, 20]), [BlobUse::Kept; 4]);
    assert_eq!(list_uses(&pools, [1, 10]), [payload, pinned]);

    let changes = apply_operation(&mut pools, Operation::PurgePool { pool_id });
    assert_eq!(changes, [Change::PoolPurged(pool_id)]);
    assert_eq!(list_uses(&pools, [BASE, 1, 4, 20]), [BlobUse::Unused; 4]);
}

#[test]
fn a_deletion_of_25_000_contributions_fits_in_five_records() {
    let mut pools = create_pools((0..25_000).map(|payload| create_add(payload, "vision")));
    let records = delete_pool(&mut pools);
    assert_eq!(records.len(), 5);
    assert!(records.iter().all(|record| record.as_bytes().len() <= MAX_RECORD_SIZE));
    assert_eq!(list_uses(&pools, [BASE]), [create_retained(false, true)]);
}

#[test]
fn a_restore_undoes_earlier_deletions_but_no_later_one_and_no_purge() {
    let (pool_id, mut pools) = (get_pool_id(0), create_pools([create_add(1, "vision")]));
    let first_deletion = delete_pool(&mut pools).remove(0).decode_operation().unwrap();
    assert_eq!(apply_operation(&mut pools, create_restore(0)), [Change::PoolCreated(pool_id)]);
    assert_eq!(apply_operation(&mut pools, first_deletion), []);
    assert_eq!(list_uses(&pools, [1]), [BlobUse::Required]);

    delete_pool(&mut pools);
    apply_operation(&mut pools, create_restore(0));
    assert_eq!(pools.iter_existing().count(), 0);
    apply_operation(&mut pools, Operation::PurgePool { pool_id });
    assert_eq!(apply_operation(&mut pools, create_restore(1)), []);
    assert_eq!(pools.iter_existing().count(), 0);
}

#[test]
fn a_later_generation_implies_a_deletion_that_observed_nothing() {
    let mut pools = create_pools([create_add(1, "vision")]);
    let changes = apply_operation(&mut pools, Operation::CreatePool(create_definition(1)));
    assert_eq!(changes, [Change::PoolDeleted(get_pool_id(0)), Change::PoolCreated(get_pool_id(1))]);
    assert_eq!(list_uses(&pools, [1]), [BlobUse::Kept]);
    apply_operation(&mut pools, create_restore(0));
    assert_eq!(pools.iter_existing().count(), 2);
}

#[test]
fn concurrent_config_files_all_stay_required() {
    let pools = create_pools([1, 2].map(|number| {
        let (pool_id, bundle) = (get_pool_id(0), create_blob(number));
        Operation::SetFiles(PoolFiles { pool_id, bundle, files: Vec::new() })
    }));
    assert_eq!(list_uses(&pools, [1, 2]), [BlobUse::Required; 2]);
}

#[test]
fn a_record_of_an_unknown_kind_marks_only_its_own_pool() {
    let (pool_id, mut pools) = (get_pool_id(0), create_pools([]));
    let create_record =
        |pool_id: Hash| Record::from_bytes(&[&[5, 99], &pool_id.0[..], b"x"].concat());
    assert_eq!(pools.apply(&create_record(Hash::default())), []);
    assert_eq!(
        pools.apply(&create_record(Hash([1; 32]))),
        [Change::UpgradeRequired(Hash([1; 32]))]
    );
    assert!(!pools.get_pool(&pool_id).unwrap().requires_upgrade());
    assert_eq!(pools.apply(&create_record(pool_id)), [Change::UpgradeRequired(pool_id)]);
    assert!(pools.get_pool(&pool_id).unwrap().requires_upgrade());
}

#[test]
fn every_appended_kind_starts_with_its_pool_id() {
    let (pool_id, payload_hash) = (get_pool_id(0), Hash([1; 32]));
    let restriction = Operation::RestrictResubmission { pool_id, payload_hash, revision: 0 };
    let mut records = delete_pool(&mut create_pools([]));
    records.extend([create_restore(0), restriction].map(|operation| Record::new(5, &operation)));
    assert!(records.iter().all(|record| record.decode_envelope() == Some(pool_id)));
}

#[test]
fn a_deletion_in_the_first_record_format_is_a_purge() {
    let (pool_id, mut pools) = (get_pool_id(0), create_pools([]));
    let changes = pools.apply(&Record::from_bytes(&[&[5, 1], &pool_id.0[..]].concat()));
    assert_eq!(changes, [Change::PoolDeleted(pool_id), Change::PoolPurged(pool_id)]);
}
