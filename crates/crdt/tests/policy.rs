//! A policy is a register: one winner in any order of delivery, and the loss of a write is reported.

use mergemesh_crdt::{Operation, PolicyRegister, Pools, Record};
use mergemesh_types::{Hash, Policy};

const POOL_ID: Hash = Hash([1; 32]);

fn apply_records(records: &[Record]) -> PolicyRegister {
    let mut pools = Pools::default();
    records.iter().for_each(|record| _ = pools.apply(record));
    pools.get_pool(&POOL_ID).map(|pool| pool.policy.clone()).unwrap_or_default()
}

/// Returns the write of a node that has `records`. Its clock is further behind for a higher limit.
fn create_write(records: &[Record], max_live: u32) -> Record {
    let (register, policy) =
        (apply_records(records), Policy { max_live: Some(max_live), ..Policy::default() });
    let write = register.create_write(POOL_ID, register.get_head_id(), "admin", policy);
    Record::new(u64::from(100 - max_live), &Operation::SetPolicy(write))
}

#[test]
fn the_side_with_more_writes_wins_and_the_next_write_clears_the_conflict() {
    let (loser, first) = (create_write(&[], 1), create_write(&[], 2));
    let second = create_write(std::slice::from_ref(&first), 3);
    let mut records = vec![loser, first, second];
    assert!(
        !apply_records(&records[1..]).has_conflict()
            && !apply_records(&records[2..]).has_conflict()
    );
    let expected = apply_records(&records);
    assert_eq!((expected.get_policy().unwrap().max_live, expected.has_conflict()), (Some(3), true));
    for _ in 0..records.len() {
        records.rotate_left(1);
        assert_eq!(apply_records(&records), expected);
        assert_eq!(
            apply_records(&Vec::from_iter(records.iter().rev().chain(&records).cloned())),
            expected
        );
    }
    records.push(create_write(&records, 4));
    let register = apply_records(&records);
    assert_eq!(
        (register.get_policy().unwrap().max_live, register.has_conflict()),
        (Some(4), false)
    );
}
