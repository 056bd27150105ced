//! Writes whose entry node or replicas have records that the plan has not observed.

use mergemesh_crdt::{ChannelSet, Operation, Pin, PinnedVersion, Record};
use mergemesh_types::Policy;

use super::*;
use crate::{
    test_support::{create_retraction_record, create_slot_records},
    write::{PromoteRequest, SlotGuard, SlotPush, SlotTarget, plan::Planner},
};

const ALL_LINKS: &[u64] = &[0, 1, 2];

fn create_requester() -> Requester {
    Requester { team: "t".into(), is_admin: false }
}

fn create_version(number: u8) -> PinnedVersion {
    let (model, manifest) = (create_payload(number), create_payload(number + 1));
    PinnedVersion { set_digest: model.hash, model, manifest }
}

fn create_promotion(pool_id: Hash, number: u8) -> WriteRequest {
    WriteRequest::Promote(Box::new(PromoteRequest {
        pool_id,
        name: "production".into(),
        version: create_version(number),
        is_uploaded: true,
        contributions: Default::default(),
        current_set: None,
        expected_digest: None,
        requirements: Vec::new(),
        skipped_blobs: BTreeSet::new(),
        requester: create_requester(),
        guard: SlotGuard { head: Some(ChannelSet::INITIAL_HEAD), request_id: None },
    }))
}

fn create_pin(pool_id: Hash) -> WriteRequest {
    let PinnedVersion { set_digest, model, manifest } = create_version(10);
    let (name, team) = ("paper".into(), "t".into());
    let pin = Pin { pool_id, name, set_digest, revision: 0, model, manifest, team };
    WriteRequest::Pin {
        pin,
        is_digest_explicit: true,
        request_id: None,
        requester: create_requester(),
        contributions: Default::default(),
        head: None,
    }
}

fn create_slot_push(pool_id: Hash) -> WriteRequest {
    let slot = mergemesh_crdt::SlotKey {
        team: "t".into(),
        name: mergemesh_crdt::SlotName::Named("run".into()),
    };
    WriteRequest::SlotPush(SlotPush {
        pool_id,
        payload: create_payload(2),
        revision: Some(0),
        weight: None,
        label: None,
        details: Default::default(),
        requester: create_requester(),
        target: SlotTarget::Named("run".into()),
        is_staged: false,
        guard: SlotGuard { head: Some(slot.compute_initial_head()), request_id: None },
    })
}

fn plan_records(node: &Node, request: &WriteRequest) -> Vec<Record> {
    Planner::new(&node.records, 9).plan_write(request).unwrap().records
}

/// Lists requests, each with the records of a later write that invalidates it.
fn list_stale_requests() -> Vec<(WriteRequest, Vec<Record>)> {
    let node = Node::new(&[]);
    let pool_id = node.pool_id;
    let policy = Policy { block: ["t".to_owned()].into(), ..Policy::default() };
    let set_policy = |policy| {
        let (head, team) = (Hash::default(), "admin".into());
        WriteRequest::SetPolicy { pool_id, head, request_id: None, team, policy }
    };
    let block = plan_records(&node, &set_policy(policy));
    let deletion = WriteRequest::SoftDeletePool { pool_id, revision: 0, head: None };
    let restore = Record::new(9, &Operation::RestorePool { pool_id, revision: 0 });
    let replacement =
        create_slot_records(node.records.get_pools(), pool_id, &[("run", create_payload(3))]);
    let (payload_hash, sequence) = (create_payload(2).hash, 1);
    let restriction =
        Record::new(9, &Operation::RestrictActivation { pool_id, payload_hash, sequence });
    vec![
        (create_slot_push(pool_id), vec![restriction]),
        (create_slot_push(pool_id), vec![create_retraction_record(pool_id, create_payload(2))]),
        (create_slot_push(pool_id), plan_records(&node, &deletion)),
        (create_slot_push(pool_id), replacement),
        (create_slot_push(pool_id), block.clone()),
        (create_pin(pool_id), block.clone()),
        (set_policy(Policy::default()), block),
        (create_promotion(pool_id, 10), plan_records(&node, &create_promotion(pool_id, 20))),
        (deletion, vec![restore]),
    ]
}

fn start_write(
    node: &Node,
    coordinator: &mut Coordinator,
    context: &mut Context,
    write_id: RequestId,
    request: WriteRequest,
) {
    let view = node.get_view();
    let output = coordinator.start_write(context, view, write_id, request, Duration::ZERO);
    if matches!(output, WriteOutput::NeedsRefresh) {
        drop(coordinator.resume_write(context, view, write_id, 2));
    }
    coordinator.advance_write(context, view, write_id);
}

fn has_sent_commit(context: &mut Context) -> bool {
    take_messages(context).iter().any(|(_, message)| matches!(message, Message::Commit { .. }))
}

fn grant_reservation(coordinator: &mut Coordinator, write_id: RequestId) {
    for &link in ALL_LINKS {
        let status =
            crate::wire::ReservationStatus { poll_ms: 0, is_granted: true, is_contended: false };
        coordinator.record_reservation_status(Duration::ZERO, LinkId(link), write_id, status);
    }
}

/// Answers for the replicas and the arbiter, and asserts that the write goes on.
fn prepare_write(
    node: &Node,
    coordinator: &mut Coordinator,
    context: &mut Context,
    write_id: RequestId,
) {
    let view = node.get_view();
    for &link in ALL_LINKS {
        coordinator.record_status(context.now, LinkId(link), write_id, 0, ReplicaStatus::Prepared);
    }
    let output = coordinator.advance_write(context, view, write_id);
    assert!(matches!(output, Some(WriteOutput::Running { .. })), "{output:?}");
    coordinator.poll_replicas(context, view, write_id);
    grant_reservation(coordinator, write_id);
    let output = coordinator.advance_write(context, view, write_id);
    assert!(matches!(output, Some(WriteOutput::Running { .. })), "{output:?}");
    coordinator.poll_replicas(context, view, write_id);
}

/// Asserts that the prepared write waits for `records`, and fails once they are stored.
fn assert_write_fails(
    mut node: Node,
    coordinator: &mut Coordinator,
    context: &mut Context,
    records: &[Record],
) {
    prepare_write(&node, coordinator, context, WRITE_ID);
    assert!(!has_sent_commit(context), "{records:?}");
    records.iter().for_each(|record| _ = node.records.apply_record(record));
    let output = match coordinator.advance_write(context, node.get_view(), WRITE_ID) {
        Some(WriteOutput::NeedsRefresh) => {
            coordinator.resume_write(context, node.get_view(), WRITE_ID, 2)
        }
        output => output,
    };
    let is_refused =
        matches!(output, Some(WriteOutput::Finished(FinishedWrite { is_refused: true, .. })));
    assert!(is_refused, "{records:?} gave {output:?}");
}

/// Returns the records with which `replica` answers the coordinator's `Prepare`.
fn answer_prepare(replica: &Node, context: &mut Context) -> Vec<Record> {
    let Some((_, Message::Prepare { guard, .. })) = take_messages(context).pop() else {
        panic!("expected a Prepare")
    };
    let (mut leases, key) = (Leases::default(), (LinkId(1), WRITE_ID));
    leases.handle_prepare(context, replica.records.get_pools(), &replica.transfers, key, 0, &[]);
    leases.set_guard(key, guard);
    drop(leases.report_status(context, replica.get_view(), key, true));
    match take_messages(context).pop() {
        Some((_, Message::ReplicaStatus { unobserved_records, .. })) => unobserved_records,
        message => panic!("expected a status, got {message:?}"),
    }
}

#[test]
fn a_write_is_planned_again_with_the_records_that_its_node_is_storing() {
    for (request, records) in list_stale_requests() {
        let (context, mut node) = (&mut create_context(), Node::new(&[1, 2]));
        let coordinator = &mut Coordinator::default();
        node.records.store_records(context, records.clone());
        start_write(&node, coordinator, context, WRITE_ID, request);
        assert_write_fails(node, coordinator, context, &records);
    }
}

#[test]
fn a_write_is_planned_again_with_the_records_that_a_replica_has_or_is_storing() {
    for is_stored in [false, true] {
        for (request, records) in list_stale_requests() {
            let (context, node) = (&mut create_context(), Node::new(&[1, 2]));
            let (coordinator, mut replica) = (&mut Coordinator::default(), Node::new(&[1]));
            replica.records.store_records(context, records.clone());
            for record in records.iter().filter(|_| is_stored) {
                replica.records.apply_record(record);
            }
            start_write(&node, coordinator, context, WRITE_ID, request);
            let reported = answer_prepare(&replica, context);
            coordinator.add_reported_records(WRITE_ID, &reported);
            assert_write_fails(node, coordinator, context, &reported);
        }
    }
}

#[test]
fn a_push_is_planned_again_with_the_removals_in_an_ancestor_that_only_a_replica_has() {
    use mergemesh_crdt::{Ancestry, BaseOrigin, FleetFact};
    let (pool_id, source_id) = (Node::new(&[]).pool_id, Hash([5; 32]));
    let create_node = |peer_indexes| {
        let (mut node, base_origin) = (Node::new(peer_indexes), BaseOrigin::Fold);
        let ancestry =
            Ancestry { pool_id, source_id, set_digest: source_id, base_origin, folded: Vec::new() };
        let finalization = FleetFact::Finalized { wire_version: 7 }.into_operation();
        for operation in [finalization, Operation::SetAncestry(ancestry)] {
            node.records.apply_record(&Record::new(1, &operation));
        }
        node
    };
    let payload_hash = create_payload(2).hash;
    let [deactivation, restriction] = [
        Operation::RestrictActivation { pool_id: source_id, payload_hash, sequence: 1 },
        Operation::RestrictResubmission { pool_id: source_id, payload_hash, revision: 0 },
    ]
    .map(|operation| Record::new(9, &operation));
    let retraction = create_retraction_record(source_id, create_payload(2));
    for records in [vec![deactivation], vec![restriction, retraction]] {
        for is_stored in [false, true] {
            let (context, node) = (&mut create_context(), create_node(&[1, 2]));
            let (coordinator, mut replica) = (&mut Coordinator::default(), create_node(&[1]));
            replica.records.store_records(context, records.clone());
            for record in records.iter().filter(|_| is_stored) {
                replica.records.apply_record(record);
            }
            start_write(&node, coordinator, context, WRITE_ID, create_slot_push(pool_id));
            let reported = answer_prepare(&replica, context);
            coordinator.add_reported_records(WRITE_ID, &reported);
            assert_write_fails(node, coordinator, context, &reported);
        }
    }
}

#[test]
fn max_live_counts_the_slots_that_only_a_replica_has() {
    let (context, mut node, mut replica) =
        (&mut create_context(), Node::new(&[1, 2]), Node::new(&[1]));
    let (pool_id, policy) = (node.pool_id, Policy { max_live: Some(1), ..Policy::default() });
    let limit = WriteRequest::SetPolicy {
        pool_id,
        head: Hash::default(),
        request_id: None,
        team: "admin".into(),
        policy,
    };
    for record in plan_records(&node, &limit) {
        node.records.apply_record(&record);
        replica.records.apply_record(&record);
    }
    for record in
        create_slot_records(node.records.get_pools(), pool_id, &[("other", create_payload(3))])
    {
        replica.records.apply_record(&record);
    }
    let coordinator = &mut Coordinator::default();
    start_write(&node, coordinator, context, WRITE_ID, create_slot_push(pool_id));
    let reported = answer_prepare(&replica, context);
    coordinator.add_reported_records(WRITE_ID, &reported);
    assert_write_fails(node, coordinator, context, &reported);
}

#[test]
fn a_write_waits_for_no_record_on_another_topic() {
    let (context, mut node) = (&mut create_context(), Node::new(&[1, 2]));
    let pools = node.records.get_pools();
    let records = create_slot_records(pools, node.pool_id, &[("other", create_payload(3))]);
    node.records.store_records(context, records);
    let coordinator = &mut Coordinator::default();
    start_write(&node, coordinator, context, WRITE_ID, create_slot_push(node.pool_id));
    assert_eq!(answer_prepare(&node, context), []);
    prepare_write(&node, coordinator, context, WRITE_ID);
    assert!(has_sent_commit(context));
}

#[test]
fn a_write_waits_for_a_conflicting_one_in_phase_two() {
    let (context, node) = (&mut create_context(), Node::new(&[1, 2]));
    let (coordinator, first_id) = (&mut Coordinator::default(), WRITE_ID + 1);
    let first = create_promotion(node.pool_id, 10);
    let records = Planner::new(&node.records, context.unix_ms).plan_write(&first).unwrap().records;
    start_write(&node, coordinator, context, first_id, first);
    start_write(&node, coordinator, context, WRITE_ID, create_promotion(node.pool_id, 20));
    prepare_write(&node, coordinator, context, first_id);
    assert!(has_sent_commit(context));
    assert_write_fails(node, coordinator, context, &records);
}

#[test]
fn answers_from_before_a_pause_do_not_start_phase_two() {
    let (context, node) = (&mut create_context(), Node::new(&[1, 2]));
    let coordinator = &mut node.start_push(context);
    advance_time(context, 10_000);
    for &link in ALL_LINKS {
        coordinator.record_status(context.now, LinkId(link), WRITE_ID, 0, ReplicaStatus::Prepared);
    }
    assert!(node.advance_write(coordinator, context, &[], ReplicaStatus::Prepared).is_none());
    assert!(!has_sent_commit(context));
    node.advance_write(coordinator, context, ALL_LINKS, ReplicaStatus::Prepared);
    assert!(has_sent_commit(context));
}

#[test]
fn a_node_that_cannot_store_a_record_of_the_write_refuses_it() {
    let (context, mut node) = (&mut create_context(), Node::new(&[1, 2]));
    node.records
        .add_to_backlog(&[create_retraction_record(node.pool_id, create_payload(2))], false);
    let coordinator = &mut node.start_push(context);
    let finished = node.advance_write(coordinator, context, ALL_LINKS, ReplicaStatus::Prepared);
    assert_eq!(finished.unwrap().result, Err(WriteError::RecordNotStored));
}

#[test]
fn a_revocation_stops_its_token_s_write_only_in_phase_one() {
    use mergemesh_crdt::{Revocation, RevokedTokens};
    for (token_id, is_committing) in [("leaked", false), ("leaked", true), ("other", false)] {
        let (context, mut node) = (&mut create_context(), Node::new(&[1, 2]));
        let coordinator = &mut node.start_push(context);
        let token = crate::WriteToken {
            token_id: token_id.into(),
            issued_at_ms: 0,
            author: mergemesh_crdt::Author { team: "t".into(), ..Default::default() },
        };
        coordinator.set_token(WRITE_ID, Some(token));
        if is_committing {
            node.advance_write(coordinator, context, ALL_LINKS, ReplicaStatus::Prepared);
        }
        let tokens = RevokedTokens::Token { token_id: "leaked".into() };
        let operation = Operation::Revoke(Revocation { tokens, revoked_by: "admin".into() });
        node.records.store_records(context, vec![Record::new(1, &operation)]);
        let result = node.advance_write(coordinator, context, ALL_LINKS, ReplicaStatus::Prepared);
        let is_stopped = token_id == "leaked" && !is_committing;
        assert_eq!((result.is_some(), has_sent_commit(context)), (is_stopped, !is_stopped));
    }
}

#[test]
fn a_restore_does_not_commit_without_the_payloads_of_a_late_pin_or_push() {
    let pool_id = Node::new(&[]).pool_id;
    let pin = plan_records(&Node::new(&[]), &create_pin(pool_id));
    let push = vec![create_add_record(pool_id, create_payload(3))];
    let manifest_hashes = BTreeSet::from([create_version(10).manifest.hash]);
    // The records before and after the first plan, the request's manifests, and the expected commit.
    let cases = [
        (&pin[..], &[][..], manifest_hashes, true),
        (&pin, &[], BTreeSet::new(), false),
        (&[], &pin, BTreeSet::new(), false),
        (&[], &push, BTreeSet::new(), false),
    ];
    for (earlier, later, manifest_hashes, is_committed) in cases {
        let (context, mut node) = (&mut create_context(), Node::new(&[1, 2]));
        let deletion =
            plan_records(&node, &WriteRequest::SoftDeletePool { pool_id, revision: 0, head: None });
        node.records.restore_records(&[&deletion, earlier].concat());
        let request = WriteRequest::RestorePool {
            pool_id,
            revision: 0,
            purge_count: 0,
            skipped_blobs: BTreeSet::new(),
            pinned_ids: BTreeSet::new(),
            manifest_hashes,
            head: None,
        };
        let coordinator = &mut Coordinator::default();
        start_write(&node, coordinator, context, WRITE_ID, request);
        node.records.restore_records(later);
        node.advance_write(coordinator, context, ALL_LINKS, ReplicaStatus::Prepared);
        grant_reservation(coordinator, WRITE_ID);
        let finished = node.advance_write(coordinator, context, &[], ReplicaStatus::Prepared);
        let expected = (!is_committed).then_some(Err(crate::SlotError::PayloadsChanged.into()));
        assert_eq!(finished.map(|it| it.result), expected);
        assert_eq!(has_sent_commit(context), is_committed);
    }
}
