//! Removals beside writes that they have not observed, and requests that arrive again.

use mergemesh_crdt::{BlobUse, Pool, Status};
use mergemesh_types::derive_contribution_id;

use super::*;
use crate::{
    test_support::create_payload,
    write::{PoolError, SlotPush, SlotTarget, TeamRequest},
};

fn create_slot_push(pool_id: Hash, payload_number: u8, team: &str) -> SlotPush {
    SlotPush {
        pool_id,
        payload: create_payload(payload_number),
        revision: Some(0),
        weight: None,
        label: None,
        details: Default::default(),
        requester: create_requester(team),
        target: SlotTarget::Named("run".into()),
        is_staged: false,
        guard: SlotGuard::default(),
    }
}

fn push_payload(node: &mut Node, pool_id: Hash, number: u8, team: &str) -> (Hash, Vec<Record>) {
    commit_write(node, WriteRequest::SlotPush(create_slot_push(pool_id, number, team)))
}

fn create_purge(pool_id: Hash, purge_count: u32) -> WriteRequest {
    WriteRequest::PurgePool {
        pool_id,
        revision: Some(0),
        purge_count: Some(purge_count),
        head: None,
    }
}

fn create_restore(pool_id: Hash, purge_count: u32) -> WriteRequest {
    WriteRequest::RestorePool {
        pool_id,
        revision: 0,
        purge_count,
        skipped_blobs: BTreeSet::new(),
        pinned_ids: BTreeSet::new(),
        manifest_hashes: BTreeSet::new(),
        head: None,
    }
}

fn get_pool<'a>(node: &'a Node, pool_id: &Hash) -> &'a Pool {
    node.records.get_pools().get_pool(pool_id).unwrap()
}

fn get_blob_use(node: &Node, number: u8) -> BlobUse {
    node.records.get_pools().get_blob_use(&create_payload(number).hash)
}

/// Returns two nodes that have a pool with payload 2, and its id and records.
fn create_partition() -> (Node, Node, Hash, Vec<Record>) {
    let mut left = create_node(&[]);
    let (pool_id, mut records) = create_pool(&mut left, 0);
    records.extend(push_payload(&mut left, pool_id, 2, "vision").1);
    (left, Node { unix_ms: 5, ..create_node(&[&records]) }, pool_id, records)
}

/// Returns a node with all of `groups`, and asserts that their order does not matter.
fn merge_records(groups: &[&[Record]]) -> Node {
    let (node, mut records) = (create_node(groups), groups.concat());
    records.reverse();
    assert_eq!(node.records.get_pools(), create_node(&[&records]).records.get_pools());
    Node { unix_ms: 9, ..node }
}

#[test]
fn a_purge_spares_a_concurrent_push_until_another_purge_observes_it() {
    let (mut left, mut right, pool_id, shared) = create_partition();
    let (_, purge) = commit_write(&mut left, create_purge(pool_id, 0));
    assert!(get_pool(&left, &pool_id).lifecycle.is_purged());
    assert_eq!([1, 2].map(|number| get_blob_use(&left, number)), [BlobUse::Unused; 2]);
    let (_, push) = push_payload(&mut right, pool_id, 3, "speech");

    let mut node = merge_records(&[&shared, &purge, &push]);
    let expected = [BlobUse::Kept, BlobUse::Unused, BlobUse::Kept];
    assert_eq!([1, 2, 3].map(|number| get_blob_use(&node, number)), expected);
    let (_, repeated) = commit_write(&mut node, create_purge(pool_id, 0));
    assert!(repeated.iter().all(|record| purge.contains(record)), "{repeated:?}");
    let mismatch = PoolError::PurgeCountMismatch { purge_count: 0, current_count: 1 };
    assert_eq!(node.plan_write(&create_restore(pool_id, 0)).err(), Some(mismatch.into()));
    assert!(node.plan_write(&create_restore(pool_id, 1)).is_ok());

    commit_write(&mut node, create_purge(pool_id, 1));
    assert!(get_pool(&node, &pool_id).lifecycle.is_purged());
    assert_eq!([1, 2, 3].map(|number| get_blob_use(&node, number)), [BlobUse::Unused; 3]);
}

#[test]
fn a_purge_that_spares_a_push_frees_the_replaced_payloads_that_it_has_observed() {
    let (mut left, _, pool_id, mut shared) = create_partition();
    shared.extend(push_payload(&mut left, pool_id, 3, "vision").1);
    let mut right = Node { unix_ms: 5, ..create_node(&[&shared]) };
    let (_, purge) = commit_write(&mut left, create_purge(pool_id, 0));
    let pushes = [4, 5].map(|number| push_payload(&mut right, pool_id, number, "vision").1);

    let node = merge_records(&[&shared, &purge, &pushes.concat()]);
    assert_eq!([2, 3].map(|number| get_blob_use(&node, number)), [BlobUse::Unused; 2]);
    assert!(matches!(get_blob_use(&node, 4), BlobUse::Retained { is_replaced: true, .. }));
    assert_eq!(get_blob_use(&node, 5), BlobUse::Kept);
}

#[test]
fn a_restore_undoes_a_concurrent_purge() {
    let (mut left, mut right, pool_id, shared) = create_partition();
    let (_, deletion) =
        commit_write(&mut left, WriteRequest::SoftDeletePool { pool_id, revision: 0, head: None });
    right.records.restore_records(&deletion);
    let (_, purge) = commit_write(&mut left, create_purge(pool_id, 0));
    let (_, restore) = commit_write(&mut right, create_restore(pool_id, 0));
    let node = merge_records(&[&shared, &deletion, &purge, &restore]);
    assert_eq!(list_existing(&node), [pool_id]);
    assert_eq!([1, 2].map(|number| get_blob_use(&node, number)), [BlobUse::Required; 2]);
}

#[test]
fn a_purge_confirms_no_deletion_that_follows_a_concurrent_restore() {
    let (mut node, _, pool_id, _) = create_partition();
    commit_write(&mut node, create_purge(pool_id, 0));
    let mismatch = PoolError::RevisionMismatch { revision: 1, current_revision: 0 };
    for request in [
        WriteRequest::SoftDeletePool { pool_id, revision: 1, head: None },
        WriteRequest::PurgePool { pool_id, revision: Some(1), purge_count: Some(0), head: None },
    ] {
        assert_eq!(node.plan_write(&request).err(), Some(mismatch.clone().into()));
    }
    let retry = WriteRequest::SoftDeletePool { pool_id, revision: 0, head: None };
    assert!(node.plan_write(&retry).unwrap().is_duplicate);
}

#[test]
fn a_retraction_spares_the_payload_of_a_concurrent_push() {
    for (retracting_team, is_resubmitted) in [("speech", true), ("vision", false)] {
        let (mut left, mut right, pool_id, shared) = create_partition();
        let (id, left_push) = push_payload(&mut left, pool_id, 3, "vision");
        let (_, right_push) = push_payload(&mut right, pool_id, 3, retracting_team);
        let retraction = create_retraction(pool_id, id, retracting_team);
        let (_, tombstone) = commit_write(&mut right, retraction.clone());
        assert_eq!(get_blob_use(&right, 3), BlobUse::Unused);

        let mut node = merge_records(&[&shared, &left_push, &right_push, &tombstone]);
        let conflict_id = node.plan_write(&retraction).unwrap().slots.conflict_id;
        assert_eq!(conflict_id.is_some(), retracting_team == "vision");
        commit_write(&mut node, retraction);
        let status = get_pool(&node, &pool_id).contributions.get_status(&id);
        assert_eq!((status, get_blob_use(&node, 3)), (Some(Status::Retracted), BlobUse::Kept));

        let requester = create_requester("vision");
        if is_resubmitted {
            let push = SlotPush { revision: Some(1), ..create_slot_push(pool_id, 3, "vision") };
            let (new_id, _) = commit_write(&mut node, WriteRequest::SlotPush(push));
            assert_eq!(new_id, derive_contribution_id(&create_payload(3).hash, 1));
            commit_write(&mut node, create_retraction(pool_id, new_id, "vision"));
        } else {
            let request =
                WriteRequest::Retract { pool_id, contribution_id: id, requester, conflict_id };
            commit_write(&mut node, request);
        }
        assert_eq!(get_blob_use(&node, 3), BlobUse::Unused);
    }
}

#[test]
fn a_delayed_creation_does_not_create_a_deleted_pool_again() {
    let (mut node, name) = (create_node(&[]), "p".to_owned());
    let create_request = |count| WriteRequest::CreatePool {
        name: name.clone(),
        recipe: Vec::new(),
        base: BLOB,
        deletion_count: Some(count),
        base_versions: Vec::new(),
    };
    let (pool_id, _) = commit_write(&mut node, create_request(0));
    assert!(node.plan_write(&create_request(0)).unwrap().is_duplicate);
    commit_write(&mut node, create_purge(pool_id, 0));
    assert!(node.plan_write(&create_request(0)).is_err());
    assert_ne!(commit_write(&mut node, create_request(1)).0, pool_id);
}

#[test]
fn a_staging_that_changed_nothing_does_not_undo_a_later_replacement() {
    let (mut node, _, pool_id, _) = create_partition();
    let guard = SlotGuard { head: None, request_id: Some(Hash([7; 32])) };
    let staging = SlotPush { is_staged: true, guard, ..create_slot_push(pool_id, 2, "vision") };
    let (id, _) = commit_write(&mut node, WriteRequest::SlotPush(staging.clone()));
    push_payload(&mut node, pool_id, 3, "vision");
    commit_write(&mut node, WriteRequest::SlotPush(staging));
    let status = get_pool(&node, &pool_id).contributions.get_status(&id);
    assert!(matches!(status, Some(Status::Replaced { .. })), "{status:?}");
}

#[test]
fn a_repeated_team_removal_confirms_the_earlier_one() {
    for create_request in [WriteRequest::RetractTeam, WriteRequest::DeactivateTeam] {
        let (mut node, _, pool_id, shared) = create_partition();
        let id = derive_contribution_id(&create_payload(2).hash, 0);
        let head = get_pool(&node, &pool_id).contributions.get_contribution_head(&id);
        let (team, requester) = ("vision".to_owned(), create_requester("admin"));
        let (contribution_ids, heads) = Default::default();
        let repeated = TeamRequest { pool_id, team, contribution_ids, heads, requester };
        let first =
            TeamRequest { contribution_ids: [id].into(), heads: [head].into(), ..repeated.clone() };
        commit_write(&mut node, create_request(first));
        let (_, records) = commit_write(&mut node, create_request(repeated));
        let get_status = |node: &Node| get_pool(node, &pool_id).contributions.get_status(&id);
        assert_eq!(get_status(&create_node(&[&shared, &records])), get_status(&node));
        assert_ne!(get_status(&node), Some(Status::Live));
    }
}

#[test]
fn a_repeated_rollback_confirms_the_earlier_one_after_a_later_batch() {
    let (mut node, _, pool_id, shared) = create_partition();
    let id = derive_contribution_id(&create_payload(2).hash, 0);
    let create_rollback = |heads, number| WriteRequest::Rollback {
        set_digest: Hash::default(),
        slots: Default::default(),
        pool_id,
        contributions: Default::default(),
        heads,
        request_id: Hash([number; 32]),
    };
    let head = get_pool(&node, &pool_id).contributions.get_contribution_head(&id);
    commit_write(&mut node, create_rollback([head].into(), 1));
    node.unix_ms += 1;
    let (later_id, _) = push_payload(&mut node, pool_id, 3, "speech");
    commit_write(&mut node, create_retraction(pool_id, later_id, "speech"));
    let (_, records) = commit_write(&mut node, create_rollback(BTreeSet::new(), 2));
    let survivor = create_node(&[&shared, &records]);
    assert_eq!(get_pool(&survivor, &pool_id).contributions.get_live_count(), 0);
}

#[test]
#[should_panic(expected = "the only holder may have evicted the payload")]
fn a_rollback_before_any_finalization_requires_no_payload_that_the_other_side_has_replaced() {
    let mut left = create_node(&[]);
    let (pool_id, mut shared) = create_pool(&mut left, 0);
    let (id, push) = commit_write(&mut left, create_push(pool_id, 0, "vision"));
    shared.extend(push);
    let mut right = Node { unix_ms: 5, ..create_node(&[&shared]) };
    let rollback = WriteRequest::Rollback {
        set_digest: Hash::default(),
        slots: Default::default(),
        pool_id,
        contributions: Default::default(),
        heads: [get_pool(&left, &pool_id).contributions.get_contribution_head(&id)].into(),
        request_id: Hash::default(),
    };
    let (_, rollback) = commit_write(&mut left, rollback);
    let moved = SlotPush { payload: BLOB, ..create_slot_push(pool_id, 2, "vision") };
    let (_, moved) = commit_write(&mut right, WriteRequest::SlotPush(moved));
    let (_, replacement) = push_payload(&mut right, pool_id, 3, "vision");
    let is_required = |node: &Node| get_pool(node, &pool_id).contributions.is_required(&BLOB.hash);
    // The rollback has no lease, so its side may never have had the payload.
    assert!(!is_required(&right));
    let healed = merge_records(&[&shared, &rollback, &moved, &replacement]);
    assert!(!is_required(&healed), "the only holder may have evicted the payload");
}

#[test]
fn an_admin_resubmits_a_spared_push_into_the_slot_of_its_team() {
    let (mut left, mut right, pool_id, shared) = create_partition();
    let (id, left_push) = push_payload(&mut left, pool_id, 3, "vision");
    let (_, tombstone) = commit_write(&mut left, create_retraction(pool_id, id, "admin"));
    let (_, spared_push) = push_payload(&mut right, pool_id, 3, "speech");
    let mut node = merge_records(&[&shared, &left_push, &tombstone, &spared_push]);
    let (revision, target) = (Some(1), SlotTarget::Replaces(id));
    let push = SlotPush { revision, target, ..create_slot_push(pool_id, 3, "admin") };
    let (new_id, _) = commit_write(&mut node, WriteRequest::SlotPush(push));
    let membership = get_pool(&node, &pool_id).contributions.get_deciding_membership(&new_id);
    assert_eq!(membership.unwrap().slot.team, "speech");
    assert!(!get_pool(&node, &pool_id).contributions.has_spared_push(&create_payload(3).hash));
}

#[test]
fn a_retraction_names_the_deactivation_that_it_follows() {
    let (mut node, _, pool_id, _) = create_partition();
    let contribution_id = derive_contribution_id(&create_payload(2).hash, 0);
    let (requester, guard) = (create_requester("vision"), SlotGuard::default());
    commit_write(
        &mut node,
        WriteRequest::Deactivate { pool_id, contribution_id, requester, guard },
    );
    let (_, records) =
        commit_write(&mut node, create_retraction(pool_id, contribution_id, "vision"));
    let details = records.iter().filter_map(Record::decode_retraction_details);
    assert_eq!(details.map(|it| it.prerequisites.len()).sum::<usize>(), 1);
}

#[test]
fn an_unpin_spares_the_concurrent_pin_of_another_team() {
    let (mut left, mut right, pool_id, shared) = create_partition();
    let [model, manifest] = [8, 9].map(create_payload);
    let (name, set_digest) = ("paper".to_owned(), model.hash);
    let create_pin = |team: &str| {
        let (name, team, requester) = (name.clone(), team.to_owned(), create_requester(team));
        let pin =
            mergemesh_crdt::Pin { pool_id, name, set_digest, revision: 0, model, manifest, team };
        let contributions = Default::default();
        WriteRequest::Pin {
            pin,
            is_digest_explicit: true,
            request_id: None,
            requester,
            contributions,
            head: None,
        }
    };
    let create_unpin = |revision| {
        let (name, set_digest, revision) = (name.clone(), Some(set_digest), Some(revision));
        WriteRequest::Unpin { pool_id, name, set_digest, revision, head: None }
    };
    let get_live_revision =
        |node: &Node| get_pool(node, &pool_id).pins.iter_live().next().map(|pin| pin.revision);
    let removed = [create_pin("vision"), create_unpin(0)].map(|it| commit_write(&mut left, it).1);
    let retry = right.plan_write(&create_pin("vision")).unwrap().records;
    assert_eq!(get_live_revision(&merge_records(&[&shared, &removed.concat(), &retry])), None);

    let mut pinned = merge_records(&[&shared, &removed[0]]);
    let (_, duplicate) = commit_write(&mut pinned, create_pin("speech"));
    assert_eq!(get_pool(&pinned, &pool_id).pins.iter_live().next().unwrap().team, "vision");
    assert_eq!(pinned.plan_write(&create_pin("speech")).unwrap().records, duplicate);
    let healed = merge_records(&[&shared, &removed.concat(), &duplicate]);
    assert_eq!(get_live_revision(&healed), Some(1));
    commit_write(&mut pinned, create_unpin(0));
    assert_eq!(get_live_revision(&pinned), None);

    let (_, other) = commit_write(&mut right, create_pin("speech"));
    let mut node = merge_records(&[&shared, &removed.concat(), &retry, &other]);
    assert_eq!((get_live_revision(&node), get_blob_use(&node, 8)), (Some(1), BlobUse::Required));
    commit_write(&mut node, create_unpin(0));
    assert_eq!(get_live_revision(&node), Some(1));
    commit_write(&mut node, create_unpin(1));
    assert_eq!((get_live_revision(&node), get_blob_use(&node, 8)), (None, BlobUse::Unused));
    assert!(node.plan_write(&create_unpin(1)).is_ok_and(|plan| plan.is_duplicate));

    // The second unpin spares the repin of the team that the first has removed, but not its retry.
    let mut node = merge_records(&[&shared, &removed.concat(), &other]);
    let mut repin = create_pin("vision");
    if let WriteRequest::Pin { pin, .. } = &mut repin {
        pin.revision = 1;
    }
    let concurrent = [create_pin("vision"), repin].map(|it| node.plan_write(&it).unwrap().records);
    let (_, unpin) = commit_write(&mut node, create_unpin(1));
    let live_revisions = concurrent.map(|records| {
        get_live_revision(&merge_records(&[&shared, &removed.concat(), &other, &unpin, &records]))
    });
    assert_eq!(live_revisions, [None, Some(2)]);
    let second_unpin = &unpin[unpin.len() - 3..unpin.len() - 2];
    assert_eq!(second_unpin[0].decode_earlier_unpinned_teams(), [("vision".to_owned(), 0)]);
    assert_eq!(get_live_revision(&merge_records(&[&shared, &removed[0], second_unpin])), None);
}

#[test]
fn a_purge_spares_a_concurrent_fork_of_the_same_version() {
    let (mut left, mut right, source_id, shared) = create_partition();
    let source = get_pool(&left, &source_id);
    let definition = mergemesh_crdt::PoolDefinition {
        name: "trial".into(),
        ..source.get_definition().unwrap().clone()
    };
    let contributions = source.contributions.iter_live().map(|live| live.contribution).collect();
    let pool_id = definition.compute_pool_id();
    let request = crate::ForkRequest {
        source_id,
        definition,
        contributions,
        slots: Default::default(),
        ancestry: Default::default(),
    };
    let fork = WriteRequest::Fork(request);
    let mut replacing = create_node(&[&shared]);
    let purged = [fork.clone(), create_purge(pool_id, 0)].map(|it| commit_write(&mut left, it).1);
    let successor = WriteRequest::SlotPush(create_slot_push(pool_id, 3, "vision"));
    let replaced = [fork.clone(), successor, create_purge(pool_id, 0)]
        .map(|it| commit_write(&mut replacing, it).1);
    let other = [fork, create_purge(source_id, 0)].map(|it| commit_write(&mut right, it).1);
    let node = merge_records(&[&shared, &purged.concat(), &other.concat()]);
    assert_eq!([1, 2].map(|number| get_blob_use(&node, number)), [BlobUse::Kept; 2]);
    let node = merge_records(&[&shared, &replaced.concat(), &other.concat()]);
    assert!([1, 2].iter().all(|number| get_blob_use(&node, *number) != BlobUse::Unused));
    assert_eq!(get_blob_use(&node, 3), BlobUse::Unused);
}
