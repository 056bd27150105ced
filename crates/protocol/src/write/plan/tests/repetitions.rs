//! Pins, unpins, deletions and restores that change nothing, beside delayed requests.

use std::cell::Cell;

use mergemesh_crdt::{FleetFact, Pin, PinElement, Pool};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;
use crate::test_support::create_payload;

const NAME: &str = "paper";

thread_local! {
    static NEXT_REQUEST_ID: Cell<u64> = const { Cell::new(0) };
}

fn get_pool<'a>(node: &'a Node, pool_id: &Hash) -> &'a Pool {
    node.records.get_pools().get_pool(pool_id).unwrap()
}

/// Returns the request of `pin --repin` or `unpin` for the version `number`.
fn create_pin_write(node: &Node, pool_id: Hash, number: u8, team: Option<&str>) -> WriteRequest {
    let (pins, model) = (&get_pool(node, &pool_id).pins, create_payload(number));
    let (name, set_digest, head) = (NAME.to_owned(), model.hash, Some(pins.compute_head(NAME)));
    let element = pins.get_element(NAME, set_digest);
    let Some(team) = team else {
        let revision = element.and_then(|it| it.pin.as_ref()).map_or(0, |(_, pin)| pin.revision);
        let head = head.filter(|_| element.and_then(PinElement::get_live).is_none());
        let (set_digest, revision) = (Some(set_digest), Some(revision));
        return WriteRequest::Unpin { pool_id, name, set_digest, revision, head };
    };
    let revision = element.map_or(0, PinElement::get_open_revision);
    let pin =
        Pin { pool_id, name, set_digest, revision, model, manifest: model, team: team.into() };
    let (requester, contributions) = (create_requester(team), Default::default());
    let request_id = Some(NEXT_REQUEST_ID.replace(NEXT_REQUEST_ID.get() + 1));
    WriteRequest::Pin { pin, is_digest_explicit: true, head, request_id, requester, contributions }
}

/// Returns a node of a finalized fleet, the id of its pool and its records.
fn create_finalized_node() -> (Node, Hash, Vec<Record>) {
    let finalization = Record::new(0, &FleetFact::Finalized { wire_version: 7 }.into_operation());
    let mut node = create_node(&[std::slice::from_ref(&finalization)]);
    let (pool_id, mut records) = create_pool(&mut node, 0);
    records.push(finalization);
    (node, pool_id, records)
}

/// Runs a pin for each team of `teams`, and an unpin for each `None`. Returns their records.
fn commit_pin_writes(node: &mut Node, pool_id: Hash, teams: &[Option<&str>]) -> Vec<Record> {
    let commit_request = |team: &Option<&str>| {
        node.unix_ms += 1;
        let request = create_pin_write(node, pool_id, 8, *team);
        commit_write(node, request).1
    };
    teams.iter().flat_map(commit_request).collect()
}

/// Returns the request of `pool delete` or `pool restore`.
fn create_pool_write(node: &Node, pool_id: Hash, is_deletion: bool) -> WriteRequest {
    let lifecycle = &get_pool(node, &pool_id).lifecycle;
    let (revision, head) = (lifecycle.get_revision(), Some(lifecycle.compute_head()));
    if is_deletion {
        return WriteRequest::SoftDeletePool { pool_id, revision, head };
    }
    WriteRequest::RestorePool {
        pool_id,
        revision: revision.saturating_sub(u32::from(!lifecycle.is_deleted())),
        purge_count: 0,
        head,
        skipped_blobs: BTreeSet::new(),
        pinned_ids: BTreeSet::new(),
        manifest_hashes: BTreeSet::new(),
    }
}

/// Delays a third of the requests. After each acknowledged one, no earlier request may change the result
/// of `read_state`, and its own retry must succeed without a new record.
fn check_delayed_requests<State: PartialEq + std::fmt::Debug>(
    draw_request: impl Fn(&Node, Hash, &mut StdRng) -> WriteRequest,
    read_state: impl Fn(&Pool) -> State,
) {
    let mut unchanged_count = 0;
    for seed in 0..100 {
        let (rng, mut requests) = (&mut StdRng::seed_from_u64(seed), Vec::new());
        let (mut node, pool_id, _) = create_finalized_node();
        for _ in 0..12 {
            node.unix_ms = rng.random_range(0..4);
            let request = draw_request(&node, pool_id, rng);
            requests.push(request.clone());
            let plan = node.plan_write(&request).ok();
            let Some(plan) = plan.filter(|_| rng.random_ratio(2, 3)) else { continue };
            unchanged_count += usize::from(plan.is_duplicate);
            node.records.restore_records(&plan.records);
            let retry = node.plan_write(&request).unwrap();
            let stored = node.records.get_stored();
            assert!(retry.records.iter().all(|it| stored.has_record(it.get_id())), "seed {seed}");
            let expected_state = read_state(get_pool(&node, &pool_id));
            for delayed in &requests {
                let records = node.plan_write(delayed).map(|plan| plan.records);
                node.records.restore_records(&records.unwrap_or_default());
                let state = read_state(get_pool(&node, &pool_id));
                assert_eq!(state, expected_state, "seed {seed}: {delayed:?}");
            }
        }
    }
    assert!(unchanged_count > 100, "only {unchanged_count} writes have changed nothing");
}

#[test]
fn no_delayed_request_undoes_a_pin() {
    let draw_request = |node: &Node, pool_id, rng: &mut StdRng| {
        let team = [None, None, Some("vision"), Some("speech")][rng.random_range(0..4)];
        // The unpin of one version asserts nothing about another that is live.
        let live = get_pool(node, &pool_id).pins.iter_live().next().filter(|_| team.is_none());
        let number = live.map(|pin| u8::from(pin.model != create_payload(8)));
        create_pin_write(node, pool_id, 8 + number.unwrap_or(rng.random_range(0..2)), team)
    };
    let list_digests = |pool: &Pool| Vec::from_iter(pool.pins.iter_live().map(|it| it.set_digest));
    check_delayed_requests(draw_request, list_digests);
}

#[test]
fn no_delayed_request_undoes_a_deletion_or_a_restore() {
    let draw_request =
        |node: &Node, pool_id, rng: &mut StdRng| create_pool_write(node, pool_id, rng.random());
    check_delayed_requests(draw_request, Pool::is_deleted);
}

#[test]
fn no_delayed_deletion_undoes_a_duplicate_creation() {
    let (mut node, pool_id, _) = create_finalized_node();
    for _ in 0..2 {
        let head = Some(get_pool(&node, &pool_id).lifecycle.compute_head());
        let purge =
            WriteRequest::PurgePool { pool_id, revision: Some(0), purge_count: Some(0), head };
        let requests = [create_pool_write(&node, pool_id, true), purge];
        assert!(requests.iter().all(|request| node.plan_write(request).is_ok()));
        assert_eq!(create_pool(&mut node, 0).0, pool_id);
        for request in &requests {
            assert_eq!(node.plan_write(request).err(), Some(crate::PoolError::HeadMismatch.into()));
        }
    }
    let deletion = create_pool_write(&node, pool_id, true);
    commit_write(&mut node, deletion);
    assert!(get_pool(&node, &pool_id).is_deleted());
}

#[test]
fn a_pin_survives_a_concurrent_unpin_and_a_restore_a_concurrent_deletion() {
    let mut node = create_node(&[]);
    let (pool_id, _) = create_pool(&mut node, 0);
    let create_request = |node: &Node, index| match index {
        0 => create_pin_write(node, pool_id, 8, Some("vision")),
        1 => create_pin_write(node, pool_id, 8, None),
        _ => create_pool_write(node, pool_id, index == 2),
    };
    // Each step has the requests that the sides of a partition plan from the same records.
    for indexes in [&[0][..], &[0, 1], &[1], &[0, 1], &[2], &[2, 3], &[2, 3]] {
        let plans = indexes.iter().map(|index| node.plan_write(&create_request(&node, *index)));
        let records = Vec::from_iter(plans.flat_map(|plan| plan.unwrap().records));
        node.records.restore_records(&records);
        let pool = get_pool(&node, &pool_id);
        assert_eq!(pool.pins.iter_live().count(), usize::from(indexes != [1]), "{indexes:?}");
        assert_eq!(pool.is_deleted(), indexes == [2], "{indexes:?}");
    }
}

#[test]
fn an_unpin_after_repetitions_removes_them_and_spares_the_concurrent_pins_of_their_team() {
    const PIN: Option<&str> = Some("vision");
    let cases: [(usize, &[_], usize); 10] = [
        (1, &[], 0),
        (600, &[], 0),
        (1, &[None, PIN], 1),
        (3, &[None, PIN], 1),
        (1, &[PIN], 1),
        (3, &[PIN, None], 0),
        (130, &[Some("speech")], 1),
        (600, &[PIN], 1),
        (600, &[PIN, PIN], 1),
        (600, &[PIN, None], 0),
    ];
    for (repetition_count, other_writes, expected_count) in cases {
        for earlier_count in [1, 600] {
            let (mut node, pool_id, mut common) = create_finalized_node();
            common.extend(commit_pin_writes(&mut node, pool_id, &vec![PIN; earlier_count]));
            let writes = [vec![PIN; repetition_count], vec![None]].concat();
            let first = commit_pin_writes(&mut node, pool_id, &writes);
            let second = commit_pin_writes(&mut create_node(&[&common]), pool_id, other_writes);
            let mut healed = create_node(&[&second, &first, &common]);
            let count_pins = |node: &Node| get_pool(node, &pool_id).pins.iter_live().count();
            assert_eq!(count_pins(&healed), expected_count, "{repetition_count}, {other_writes:?}");
            commit_pin_writes(&mut healed, pool_id, &[None]);
            assert_eq!(count_pins(&healed), 0);
        }
    }
}

#[test]
fn an_unpin_spares_a_concurrent_first_pin_or_repin_of_its_team_but_no_retry() {
    const PIN: Option<&str> = Some("vision");
    for earlier_writes in [Vec::new(), vec![PIN, None], [PIN, None].repeat(600)] {
        let (mut node, pool_id, mut common) = create_finalized_node();
        common.extend(commit_pin_writes(&mut node, pool_id, &earlier_writes));
        let count_pins = |node: &Node| get_pool(node, &pool_id).pins.iter_live().count();
        let [first, duplicate, unobserved] =
            [(); 3].map(|()| create_pin_write(&node, pool_id, 8, PIN));
        let (_, pinned) = commit_write(&mut node, first.clone());
        let (_, mut removed) = commit_write(&mut node, duplicate.clone());
        removed.extend(commit_pin_writes(&mut node, pool_id, &[None]));
        // The other side of the partition has the first pin, or lacks it.
        for received in [&pinned[..], &[]] {
            for (request, expected_count) in [(&first, 0), (&duplicate, 0), (&unobserved, 1)] {
                let mut other = create_node(&[&common, received]);
                other.unix_ms = 5000;
                let (_, concurrent) = commit_write(&mut other, request.clone());
                let mut healed = create_node(&[&concurrent, &removed, &pinned, &common]);
                assert_eq!(count_pins(&healed), expected_count, "{request:?}");
                let has_concurrent_unpin = (concurrent.iter())
                    .any(|record| get_pool(&healed, &pool_id).has_concurrent_write(record));
                assert_eq!(has_concurrent_unpin, expected_count == 1, "{request:?}");
                commit_pin_writes(&mut healed, pool_id, &[None]);
                assert_eq!(count_pins(&healed), 0);
            }
        }
    }
}

#[test]
fn a_replica_reports_a_simultaneous_pin_that_the_entry_node_of_an_unpin_lacks() {
    let (mut replica, pool_id, mut records) = create_finalized_node();
    let [first, second] = [(); 2].map(|()| create_pin_write(&replica, pool_id, 8, Some("vision")));
    records.extend(commit_write(&mut replica, first).1);
    commit_write(&mut replica, second);
    let mut node = create_node(&[&records]);
    let unpin = create_pin_write(&node, pool_id, 8, None);
    let guard = node.plan_write(&unpin).unwrap().guard;
    node.records.restore_records(&guard.list_unobserved_records(&replica.records));
    replica.records.restore_records(&commit_write(&mut node, unpin).1);
    assert_eq!(get_pool(&replica, &pool_id).pins.iter_live().count(), 0);
}

#[test]
fn repetitions_keep_the_first_team_and_time_of_a_pin() {
    let (mut node, pool_id, _) = create_finalized_node();
    for team in ["vision", "speech"].repeat(100) {
        commit_pin_writes(&mut node, pool_id, &[Some(team)]);
        let element = get_pool(&node, &pool_id).pins.iter_elements().next().unwrap();
        let (listed_team, record) = element.find_earliest_live_record().unwrap();
        assert_eq!((listed_team, record.get_timestamp_ms()), ("vision", 1));
    }
}

#[test]
fn refuses_to_promote_a_revision_that_only_its_successor_shows_as_retracted() {
    let mut node = create_node(&[]);
    let (pool_id, creation) = create_pool(&mut node, 0);
    let (contribution_id, _) = commit_write(&mut node, create_push(pool_id, 0, "vision"));
    commit_write(&mut node, create_retraction(pool_id, contribution_id, "vision"));
    let (_, mut records) = commit_write(&mut node, create_push(pool_id, 1, "vision"));
    records.retain(|it| matches!(it.decode_operation(), Some(Operation::Add(_))));
    let node = create_node(&[&creation, &records]);
    assert!(get_pool(&node, &pool_id).contributions.get_tag(&contribution_id).is_none());

    let mut request = create_promotion(&node, pool_id, 5, "serving");
    let entry = Contribution { contribution_id, payload_hash: BLOB.hash, weight: Weight::ONE };
    request.contributions = [entry].into_iter().collect();
    let error = ChannelError::Retracted { set_digest: request.version.set_digest, contribution_id };
    assert_eq!(node.plan_write(&WriteRequest::Promote(request.into())).err(), Some(error.into()));
}

#[test]
fn a_repeated_pin_or_restore_is_concurrent_only_with_a_removal_that_has_not_observed_it() {
    for (is_pin, is_concurrent) in [(true, true), (true, false), (false, true), (false, false)] {
        let (mut node, pool_id, _) = create_finalized_node();
        let create_request = |node: &Node, is_removal: bool| match is_pin {
            true => create_pin_write(node, pool_id, 8, (!is_removal).then_some("vision")),
            false => create_pool_write(node, pool_id, is_removal),
        };
        let commit_request = |node: &mut Node, is_removal| {
            let records = node.plan_write(&create_request(node, is_removal)).unwrap().records;
            let is_new = |it: &&Record| !node.records.get_stored().has_record(it.get_id());
            let new_record = records.iter().find(is_new).unwrap().clone();
            node.records.restore_records(&records);
            new_record
        };
        if !is_pin {
            commit_request(&mut node, true);
        }
        commit_request(&mut node, false);
        let removal = node.plan_write(&create_request(&node, true)).unwrap().records;
        let repetition = commit_request(&mut node, false);
        if is_concurrent {
            node.records.restore_records(&removal);
        }
        assert_eq!(get_pool(&node, &pool_id).has_concurrent_write(&repetition), is_concurrent);
        commit_request(&mut node, true);
        assert_eq!(get_pool(&node, &pool_id).has_concurrent_write(&repetition), is_concurrent);
    }
}

/// Returns how many pins are live after a partition in which both sides make the same team's first pin,
/// and one side removes its own.
fn count_pins_after_concurrent_unpin(wire_version: u32, has_request_id: bool) -> usize {
    let finalization = [Record::new(0, &FleetFact::Finalized { wire_version }.into_operation())];
    let mut node = create_node(&[&finalization]);
    let (pool_id, creation) = create_pool(&mut node, 0);
    let commit_pin = |node: &mut Node| {
        let mut request = create_pin_write(node, pool_id, 8, Some("vision"));
        if let WriteRequest::Pin { request_id, .. } = &mut request {
            *request_id = request_id.filter(|_| has_request_id);
        }
        commit_write(node, request).1
    };
    let mut removed = commit_pin(&mut node);
    removed.extend(commit_pin_writes(&mut node, pool_id, &[None]));
    let mut other = create_node(&[&finalization, &creation]);
    other.unix_ms = 5000;
    let concurrent = commit_pin(&mut other);
    let healed = create_node(&[&finalization, &creation, &removed, &concurrent]);
    get_pool(&healed, &pool_id).pins.iter_live().count()
}

/// An open bug, since such a pin equals a retry of the removed one.
#[test]
#[should_panic(expected = "the unpin has removed a concurrent pin")]
fn an_unpin_spares_a_concurrent_pin_without_a_request_id() {
    assert_eq!(count_pins_after_concurrent_unpin(7, true), 1);
    let pin_count = count_pins_after_concurrent_unpin(7, false);
    assert_eq!(pin_count, 1, "the unpin has removed a concurrent pin");
}

/// An open bug of upgrades, since no record of the previous release has a request's id.
#[test]
#[should_panic(expected = "the unpin has removed a concurrent pin")]
fn an_unpin_spares_a_concurrent_pin_before_the_finalization() {
    assert_eq!(count_pins_after_concurrent_unpin(7, true), 1);
    let pin_count = count_pins_after_concurrent_unpin(6, true);
    assert_eq!(pin_count, 1, "the unpin has removed a concurrent pin");
}
