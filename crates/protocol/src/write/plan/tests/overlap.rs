//! No write gives a pool the training that its base contains.

use mergemesh_crdt::{AddDetails, BaseOrigin, Pool, PoolDefinition};

use super::*;
use crate::{BaseVersion, ForkAncestry, ForkRequest, SlotPush, SlotTarget};

fn create_blob(number: u8) -> BlobRef {
    BlobRef { hash: Hash([number; 32]), size: 8 }
}

fn get_pool<'a>(node: &'a Node, pool_id: &Hash) -> &'a Pool {
    node.records.get_pools().get_pool(pool_id).unwrap()
}

fn compute_base_digest(node: &Node, pool_id: &Hash) -> Hash {
    get_pool(node, pool_id).get_definition().unwrap().compute_base_digest()
}

pub(super) fn create_slot_push(
    pool_id: Hash,
    payload: u8,
    slot: &str,
    parent: Option<Hash>,
) -> SlotPush {
    SlotPush {
        pool_id,
        payload: create_blob(payload),
        revision: Some(0),
        weight: None,
        label: None,
        details: AddDetails { parent, ..AddDetails::default() },
        requester: create_requester("vision"),
        target: SlotTarget::Named(slot.into()),
        is_staged: false,
        guard: SlotGuard::default(),
    }
}

fn commit_push(node: &mut Node, push: SlotPush) -> Hash {
    commit_write(node, WriteRequest::SlotPush(push)).0
}

/// Forks the live contributions onto blob `base`. `number` gives the name and the version's digest.
fn create_fork(
    node: &Node,
    source_id: Hash,
    origin: BaseOrigin,
    base: u8,
    number: u8,
) -> WriteRequest {
    let live = get_pool(node, &source_id).contributions.iter_live();
    let live = live.map(|it| it.contribution).collect();
    let (contributions, folded) = match origin {
        BaseOrigin::Fold => (Default::default(), live),
        _ => (live, Default::default()),
    };
    let (name, recipe, base) = (format!("pool-{number}"), vec![number], create_blob(base));
    let (set_digest, base_origin) = (Hash([!number; 32]), Some(origin));
    WriteRequest::Fork(ForkRequest {
        source_id,
        definition: PoolDefinition { name, recipe, base, generation: 0 },
        contributions,
        slots: Default::default(),
        ancestry: Box::new(ForkAncestry { set_digest, base_origin, folded, ..Default::default() }),
    })
}

fn commit_fold(node: &mut Node, source_id: Hash, number: u8) -> Hash {
    commit_write(node, create_fork(node, source_id, BaseOrigin::Fold, number, number)).0
}

/// Returns a node, its first round, the contribution in that round's slot "run", and the next round.
fn create_rounds() -> (Node, Hash, Hash, Hash) {
    let (mut node, first_id) = create_finalized_node();
    let folded_id = commit_push(&mut node, create_slot_push(first_id, 10, "run", None));
    let second_id = commit_fold(&mut node, first_id, 2);
    (node, first_id, folded_id, second_id)
}

fn create_error(contribution_id: Hash, pool_name: &str) -> Option<WriteError> {
    Some(WriteError::FoldedRun { contribution_id, pool_name: pool_name.into() })
}

#[test]
fn a_push_is_refused_only_with_the_team_the_slot_and_the_start_of_a_folded_run() {
    let (mut node, first_id, folded_id, second_id) = create_rounds();
    let second_folded_id = commit_push(&mut node, create_slot_push(second_id, 11, "run", None));
    let third_id = commit_fold(&mut node, second_id, 3);
    let [first, second, third] =
        [first_id, second_id, third_id].map(|id| Some(compute_base_digest(&node, &id)));
    let find_error = |push| node.plan_write(&WriteRequest::SlotPush(push)).err();
    let late = create_slot_push(third_id, 12, "run", first);
    assert_eq!(find_error(late.clone()), create_error(folded_id, "p"));
    assert_eq!(
        find_error(SlotPush { is_staged: true, ..late.clone() }),
        create_error(folded_id, "p")
    );
    assert_eq!(find_error(SlotPush { requester: create_requester("speech"), ..late }), None);
    assert_eq!(find_error(create_slot_push(third_id, 12, "other", first)), None);
    // The folded version of the first round equals the base of the second.
    for parent in [second, Some(Hash([!2; 32]))] {
        let error = find_error(create_slot_push(third_id, 12, "run", parent));
        assert_eq!(error, create_error(second_folded_id, "pool-2"));
    }
    for parent in [None, third, Some(Hash([99; 32]))] {
        assert_eq!(find_error(create_slot_push(third_id, 12, "run", parent)), None);
    }
    let expected = WriteError::Folded { contribution_id: folded_id, pool_name: "p".into() };
    assert_eq!(find_error(create_slot_push(third_id, 10, "other", None)), Some(expected));
}

#[test]
fn a_staged_replacement_cannot_follow_its_predecessor_into_the_slot_of_a_folded_run() {
    let (mut node, first_id, folded_id, pool_id) = create_rounds();
    let predecessor = create_slot_push(pool_id, 11, "other", None);
    let target = SlotTarget::Replaces(commit_push(&mut node, predecessor));
    let late = create_slot_push(pool_id, 12, "", Some(compute_base_digest(&node, &first_id)));
    let contribution_id = commit_push(&mut node, SlotPush { target, is_staged: true, ..late });
    let (requester, guard) = (create_requester("vision"), SlotGuard::default());
    let activation =
        WriteRequest::Activate { pool_id, contribution_id, weight: None, requester, guard };
    assert_eq!(node.plan_write(&activation).err(), None);
    commit_push(&mut node, create_slot_push(pool_id, 11, "run", None));
    assert_eq!(node.plan_write(&activation).err(), create_error(folded_id, "p"));
}

#[test]
fn a_rollback_cannot_select_a_checkpoint_of_a_folded_run() {
    let (mut node, first_id, folded_id, pool_id) = create_rounds();
    // Only a node without the pool's ancestry record accepts this staging.
    let late = create_slot_push(pool_id, 12, "run", Some(compute_base_digest(&node, &first_id)));
    let creation = get_pool(&node, &pool_id).get_creation().unwrap().0.as_bytes();
    let mut stale = create_node(&[&[Record::from_bytes(creation)]]);
    let (id, records) =
        commit_write(&mut stale, WriteRequest::SlotPush(SlotPush { is_staged: true, ..late }));
    node.records.restore_records(&records);
    let set = &get_pool(&node, &pool_id).contributions;
    let contributions = [set.get_saved_by_id(&id).unwrap().contribution].into_iter().collect();
    let heads = set.list_slots(&id).iter().map(|slot| set.get_slot_head(slot)).collect();
    let (slots, request_id) = Default::default();
    let rollback = WriteRequest::Rollback {
        pool_id,
        set_digest: Hash::default(),
        contributions,
        slots,
        heads,
        request_id,
    };
    assert_eq!(node.plan_write(&rollback).err(), create_error(folded_id, "p"));
}

#[test]
fn a_fork_cannot_carry_a_folded_payload_or_run_onto_the_base() {
    let (mut node, first_id, folded_id, second_id) = create_rounds();
    let find_error = |node: &Node| {
        node.plan_write(&create_fork(node, first_id, BaseOrigin::Pool(second_id), 2, 3)).err()
    };
    let expected = WriteError::Folded { contribution_id: folded_id, pool_name: "p".into() };
    assert_eq!(find_error(&node), Some(expected));
    let successor_id = commit_push(&mut node, create_slot_push(first_id, 11, "run", None));
    assert_eq!(find_error(&node), create_error(folded_id, "p"));
    commit_write(&mut node, create_retraction(first_id, successor_id, "vision"));
    commit_push(&mut node, create_slot_push(first_id, 12, "other", None));
    assert_eq!(find_error(&node), None);
}

#[test]
fn a_node_without_the_push_of_a_folded_contribution_accepts_no_late_checkpoint() {
    let (mut node, first_id) = create_finalized_node();
    let contribution_id = commit_push(&mut node, create_slot_push(first_id, 10, "run", None));
    let fold = create_fork(&node, first_id, BaseOrigin::Fold, 2, 2);
    let (pool_id, records) = commit_write(&mut node, fold);
    let late = create_slot_push(pool_id, 11, "run", Some(compute_base_digest(&node, &first_id)));
    let error = create_node(&[&records]).plan_write(&WriteRequest::SlotPush(late)).err();
    assert_eq!(error, Some(WriteError::NotObserved { contribution_id }));
}

fn create_activation(pool_id: Hash, contribution_id: Hash, team: &str) -> WriteRequest {
    let (requester, guard) = (create_requester(team), SlotGuard::default());
    WriteRequest::Activate { pool_id, contribution_id, weight: None, requester, guard }
}

#[test]
fn a_team_cannot_select_what_an_admin_has_removed_in_an_ancestor() {
    for (origin, is_retraction) in [BaseOrigin::Fold, BaseOrigin::Upload]
        .into_iter()
        .flat_map(|origin| [(origin, true), (origin, false)])
    {
        let (mut node, first_id) = create_finalized_node();
        let fork = create_fork(&node, first_id, origin, 2, 2);
        let pool_id = commit_write(&mut node, fork).0;
        let [replaced_id, live_id, _] = [10, 11, 12].map(|payload| {
            let push = create_slot_push(first_id, payload, &format!("run-{payload}"), None);
            commit_push(&mut node, push)
        });
        for payload in [10, 11] {
            commit_push(&mut node, create_slot_push(pool_id, payload, "run", None));
        }
        for payload in [10, 11, 12] {
            let contribution_id =
                mergemesh_types::derive_contribution_id(&create_blob(payload).hash, 0);
            let (requester, guard) = (create_requester("admin"), SlotGuard::default());
            let removal = match is_retraction {
                true => create_retraction(first_id, contribution_id, "admin"),
                false => WriteRequest::Deactivate {
                    pool_id: first_id,
                    contribution_id,
                    requester,
                    guard,
                },
            };
            commit_write(&mut node, removal);
        }
        for request in [
            create_activation(pool_id, replaced_id, "vision"),
            WriteRequest::SlotPush(create_slot_push(pool_id, 10, "other", None)),
            WriteRequest::SlotPush(create_slot_push(pool_id, 12, "run", None)),
        ] {
            match node.plan_write(&request).err() {
                Some(WriteError::RetractedInAncestor { .. }) if is_retraction => {}
                Some(WriteError::DeactivatedInAncestor { .. }) if !is_retraction => {}
                error => panic!("{request:?} got {error:?}"),
            }
        }
        assert_eq!(node.plan_write(&create_activation(pool_id, live_id, "vision")).err(), None);
        assert_eq!(node.plan_write(&create_activation(pool_id, replaced_id, "admin")).err(), None);
    }
}

#[test]
fn an_upload_that_equals_a_version_has_its_contributions() {
    let (mut node, first_id) = create_finalized_node();
    let folded_id = commit_push(&mut node, create_slot_push(first_id, 10, "run", None));
    let contributions =
        get_pool(&node, &first_id).contributions.iter_live().map(|it| it.contribution).collect();
    let base_versions =
        vec![BaseVersion { pool_id: first_id, set_digest: Hash([9; 32]), contributions }];
    let expected = Some(WriteError::Folded { contribution_id: folded_id, pool_name: "p".into() });
    let mut fork = create_fork(&node, first_id, BaseOrigin::Upload, 2, 2);
    if let WriteRequest::Fork(fork) = &mut fork {
        fork.ancestry.base_versions.clone_from(&base_versions);
    }
    assert_eq!(node.plan_write(&fork).err(), expected);

    // A version that a client has pulled may have been retracted since.
    commit_write(&mut node, create_retraction(first_id, folded_id, "vision"));
    let (name, recipe, base) = ("created".into(), vec![2], create_blob(2));
    let creation =
        WriteRequest::CreatePool { name, recipe, base, deletion_count: None, base_versions };
    let (pool_id, records) = commit_write(&mut node, creation.clone());
    let push = WriteRequest::SlotPush(create_slot_push(pool_id, 10, "other", None));
    assert_eq!(node.plan_write(&push).err(), expected);
    assert_eq!(
        node.records.get_pools().list_folded_ids()[&first_id],
        [(folded_id, mergemesh_crdt::FoldUse::Existing)].into()
    );
    assert_eq!(node.records.get_pools().list_base_retractions(&pool_id).len(), 1);
    let repeated = node.plan_write(&creation).unwrap().records;
    assert!(records.iter().all(|record| repeated.contains(record)));
}

#[test]
fn a_channel_keeps_what_an_admin_has_removed_in_an_ancestor() {
    let (mut node, source_id) = create_finalized_node();
    let id = commit_push(&mut node, create_slot_push(source_id, 10, "run", None));
    let fork = create_fork(&node, source_id, BaseOrigin::Upload, 2, 2);
    let pool_id = commit_write(&mut node, fork).0;
    let live = get_pool(&node, &pool_id).contributions.iter_live().map(|it| it.contribution);
    let contributions: mergemesh_types::ContributionSet = live.collect();
    commit_promotion(&mut node, pool_id, 20);
    commit_push(&mut node, create_slot_push(pool_id, 11, "run", None));
    commit_write(&mut node, create_retraction(source_id, id, "admin"));
    let results = [Some((Hash([20; 32]), contributions.clone())), None].map(|current_set| {
        let mut request = create_promotion(&node, pool_id, 21, "serving");
        (request.contributions, request.current_set) = (contributions.clone(), current_set);
        node.plan_write(&WriteRequest::Promote(request.into())).err()
    });
    assert!(matches!(results, [None, Some(WriteError::RetractedInAncestor { .. })]));
}
