//! A policy has one value in any order of delivery, and keeps every concurrent change.

use std::sync::atomic::{AtomicU64, Ordering};

use mergemesh_crdt::{MAX_RECORD_SIZE, Operation, PolicyRegister, Pools, Record};
use mergemesh_types::{Hash, Policy};

const POOL_ID: Hash = Hash([1; 32]);

fn apply_records(records: &[Record]) -> PolicyRegister {
    let mut pools = Pools::default();
    records.iter().for_each(|record| _ = pools.apply(record));
    pools.get_pool(&POOL_ID).map(|pool| pool.policy.clone()).unwrap_or_default()
}

/// Returns the register of `records`, which must not depend on their order or on duplicates.
fn apply_in_any_order(records: &[Record]) -> PolicyRegister {
    let (expected, mut records) = (apply_records(records), records.to_vec());
    for _ in 0..records.len() {
        records.rotate_left(1);
        assert_eq!(apply_records(&records), expected);
        assert_eq!(
            apply_records(&Vec::from_iter(records.iter().rev().chain(&records).cloned())),
            expected
        );
    }
    expected
}

/// Returns the write of a node of release 1060378 that has `records`. Its clock is further behind
/// for a higher limit.
fn create_write(records: &[Record], max_live: u32) -> Record {
    let (register, policy) =
        (apply_records(records), Policy { max_live: Some(max_live), ..Policy::default() });
    let write = register.create_write(POOL_ID, register.get_head_id(), "admin", policy);
    Record::new(u64::from(100 - max_live), &Operation::SetPolicy(write))
}

/// Returns `records` and the write of a node that has them.
fn append_change(records: &[Record], change: impl FnOnce(&mut Policy)) -> Vec<Record> {
    let register = apply_records(records);
    let mut policy = register.get_policy().cloned().unwrap_or_default();
    change(&mut policy);
    let write = register.create_write(POOL_ID, register.get_head_id(), "admin", policy);
    static REQUEST_COUNT: AtomicU64 = AtomicU64::new(0);
    let request_id = Hash::hash_bytes(&REQUEST_COUNT.fetch_add(1, Ordering::Relaxed).to_le_bytes());
    let details = register.create_details(&write, Some(request_id));
    let operation = register.create_operation(write, Some(request_id));
    [records, &[Record::with_details(1, &operation, details)]].concat()
}

fn block_team(records: &[Record], team: &str) -> Vec<Record> {
    append_change(records, |policy| _ = policy.block.insert(team.to_owned()))
}

fn limit_live_count(records: &[Record], max_live: u32) -> Vec<Record> {
    append_change(records, |policy| policy.max_live = Some(max_live))
}

/// Returns the blocked teams, the limit and whether there is a conflict.
fn summarize_policy(records: &[Record]) -> (String, Option<u32>, bool) {
    let register = apply_in_any_order(records);
    let policy = register.get_policy().unwrap();
    (String::from_iter(policy.block.clone()), policy.max_live, register.has_conflict())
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
    assert_eq!(summarize_policy(&records), (String::new(), Some(3), true));
    assert_eq!(summarize_policy(&block_team(&records, "a")), ("a".into(), Some(3), false));
    records.push(create_write(&records, 4));
    assert_eq!(summarize_policy(&records), (String::new(), Some(4), false));
}

#[test]
fn concurrent_changes_of_different_rules_all_hold() {
    let other_side = limit_live_count(&limit_live_count(&[], 2), 3);
    let records = [block_team(&[], "a"), other_side.clone()].concat();
    assert_eq!(summarize_policy(&records), ("a".into(), Some(3), true));
    assert_ne!(apply_records(&records).get_head_id(), apply_records(&other_side).get_head_id());
    assert_eq!(apply_records(&records).list_deciding_records().len(), 2);

    let unblocked = append_change(&records, |policy| policy.block.clear());
    assert_eq!(summarize_policy(&unblocked), (String::new(), Some(3), false));
    let records = [unblocked, limit_live_count(&limit_live_count(&records, 4), 5)].concat();
    assert_eq!(summarize_policy(&records), (String::new(), Some(5), true));
}

#[test]
fn concurrent_changes_of_one_rule_give_the_stricter_value() {
    let first_side = block_team(&limit_live_count(&[], 2), "a");
    let records = [first_side, limit_live_count(&block_team(&[], "b"), 7)].concat();
    assert_eq!(summarize_policy(&records), ("ab".into(), Some(2), true));
    assert_eq!(summarize_policy(&limit_live_count(&records, 9)), ("ab".into(), Some(9), false));
}

#[test]
fn a_change_holds_if_the_other_side_has_undone_an_equal_one() {
    let unblocked = append_change(&block_team(&[], "a"), |policy| policy.block.clear());
    let (operation, details) =
        (unblocked[0].decode_operation(), unblocked[0].decode_policy_details());
    let retry = Record::with_details(2, &operation.unwrap(), details.unwrap());
    let records = [unblocked, vec![retry]].concat();
    assert_eq!(summarize_policy(&records), (String::new(), None, false));
    assert_eq!(
        summarize_policy(&[records, block_team(&[], "a")].concat()),
        ("a".into(), None, true)
    );
}

#[test]
fn a_concurrent_change_does_not_restore_an_unset_promoter() {
    let set_promoters = |records: &[Record], teams: Option<&str>| {
        append_change(records, |it| {
            it.promoters = teams.map(|it| it.chars().map(String::from).collect())
        })
    };
    let get_promoters = |records: &[Record]| {
        apply_in_any_order(records).get_policy().unwrap().promoters.clone().map(String::from_iter)
    };
    let initial = set_promoters(&[], Some("a"));
    assert_eq!(get_promoters(&[initial.clone(), block_team(&[], "c")].concat()), Some("a".into()));
    let records = [set_promoters(&initial, None), set_promoters(&initial, Some("ab"))].concat();
    assert_eq!(get_promoters(&records), Some(String::new()));
}

#[test]
fn a_missing_record_restores_no_earlier_rule() {
    let unblocked = append_change(&block_team(&[], "a"), |policy| policy.block.clear());
    let mut records = limit_live_count(&unblocked, 2);
    records.remove(1);
    assert_eq!(summarize_policy(&records), (String::new(), Some(2), false));
}

#[test]
fn changes_on_both_sides_of_an_upgrade_hold() {
    let mut records = vec![create_write(&[], 1)];
    let upgraded_side = block_team(&records, "a");
    records.push(create_write(&records, 5));
    assert_eq!(summarize_policy(&[records, upgraded_side].concat()), ("a".into(), Some(5), true));
}

#[test]
fn the_largest_policy_fits_in_a_record_after_many_writes() {
    let mut pools = Pools::default();
    let teams = std::collections::BTreeSet::from_iter((0..300).map(|it| format!("{it:064}")));
    for max_live in 0..600 {
        let register = pools.get_pool(&POOL_ID).map(|it| it.policy.clone()).unwrap_or_default();
        let mut policy = Policy { max_live: Some(max_live), ..Policy::default() };
        if max_live == 599 {
            (policy.writers, policy.promoters) = (Some(teams.clone()), Some(teams.clone()));
            policy.block = teams.clone();
        }
        let write = register.create_write(POOL_ID, register.get_head_id(), &"a".repeat(64), policy);
        let details = register.create_details(&write, Some(POOL_ID));
        let record = Record::with_details(u64::MAX, &Operation::SetPolicy(write), details);
        assert!(record.as_bytes().len() <= MAX_RECORD_SIZE);
        pools.apply(&record);
    }
}

#[test]
fn a_rate_survives_concurrent_changes_and_only_its_pool_uses_the_new_kind() {
    let set_rate = |records: &[Record], rate| {
        append_change(records, |policy| policy.max_rate = std::num::NonZeroU64::new(rate))
    };
    let get_rate = |records: &[Record]| {
        apply_in_any_order(records).get_policy().unwrap().max_rate.map(u64::from)
    };
    // The kind follows a timestamp of one byte.
    let get_kind = |records: &[Record]| records.last().unwrap().as_bytes()[1];
    let initial = block_team(&[], "a");
    let (limited, blocked) = (set_rate(&initial, 500), block_team(&initial, "b"));
    assert_eq!([&limited, &blocked].map(|it| get_kind(it)), [20, 15]);
    let combined = [limited.clone(), blocked, set_rate(&initial, 700)].concat();
    assert_eq!(get_rate(&combined), Some(500));
    assert_eq!(apply_in_any_order(&combined).get_policy().unwrap().block.len(), 2);
    assert_eq!(get_rate(&set_rate(&combined, 900)), Some(900));
    let unset = set_rate(&limited, 0);
    assert_eq!(get_rate(&[unset, block_team(&limited, "c")].concat()), None);
}

#[test]
fn concurrent_requirements_all_hold_beside_a_rate() {
    let require_score = |records: &[Record], text: &str| {
        append_change(records, |policy| policy.require = [text.parse().unwrap()].into())
    };
    let initial = block_team(&[], "a");
    let limited = append_change(&initial, |policy| policy.max_rate = std::num::NonZeroU64::new(9));
    let combined =
        [require_score(&initial, "loss<=3"), require_score(&initial, "review"), limited].concat();
    let describe_policy =
        |records: &[Record]| apply_in_any_order(records).get_policy().unwrap().describe_rules();
    assert_eq!(describe_policy(&combined), "block=a max-rate=9 require=loss<=3;review");
    assert_eq!(describe_policy(&require_score(&combined, "x>1")), "block=a max-rate=9 require=x>1");
}
