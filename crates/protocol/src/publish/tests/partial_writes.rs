//! The records of planned writes reach another node in an unfavorable order.

use mergemesh_crdt::{SlotAction, SlotBatchPart, SlotKey, SlotName};
use mergemesh_types::{Contribution, Weight};

use super::*;
use crate::write::{ForkRequest, Requester, TeamRequest, WriteRequest, list_planned_records};

const SELECTIONS: [(&str, u8); 2] = [("a", 1), ("b", 2)];

fn get_id(number: u8) -> Hash {
    mergemesh_types::derive_contribution_id(&create_payload(number).hash, 0)
}

fn create_requester() -> Requester {
    Requester { team: "t".into(), is_admin: false }
}

/// Returns the records of the request's batch, and its other records.
fn plan_records(node: &Node, request: &WriteRequest) -> (Vec<Record>, Vec<Record>) {
    let records = list_planned_records(&node.records, request);
    let is_batch = |it: &Record| matches!(it.decode_operation(), Some(Operation::WriteSlots(_)));
    records.into_iter().partition(is_batch)
}

fn create_team_request(node: &Node) -> TeamRequest {
    let set = &node.records.get_pools().get_pool(&node.pool_id).unwrap().contributions;
    TeamRequest {
        pool_id: node.pool_id,
        team: "t".into(),
        contribution_ids: SELECTIONS.iter().map(|(_, number)| get_id(*number)).collect(),
        heads: SELECTIONS.iter().map(|(name, _)| set.get_slot_head(&get_slot(name))).collect(),
        requester: create_requester(),
    }
}

/// Returns a node that serves payloads 1 and 2, and has stored only the first retraction of their
/// team. Also returns the team's batch.
fn receive_part_of_team_retraction() -> (Node, Vec<Record>) {
    let mut node = Node::with_slots();
    let request = WriteRequest::RetractTeam(create_team_request(&node));
    let (batch, others) = plan_records(&node, &request);
    let is_retraction =
        |it: &&Record| matches!(it.decode_operation(), Some(Operation::Retract { .. }));
    node.apply_record(others.iter().find(is_retraction).unwrap());
    assert_eq!(node.start_merge(), None);
    (node, batch)
}

#[test]
fn a_team_retraction_is_one_version_and_withdraws_the_previous_one_while_it_is_incomplete() {
    let (mut node, batch) = receive_part_of_team_retraction();
    node.context.now += 2 * MAX_BLOCKED_RETRACTION_TIME;
    node.run_tick();
    assert_effects!(&mut node.context, [Effect::Withdraw { .. }]);
    batch.iter().for_each(|record| node.apply_record(record));
    assert_eq!(node.publish_version(), Some(vec![]));
}

#[test]
fn the_job_of_a_retraction_splits_no_team_wide_write() {
    for create_request in [WriteRequest::RetractTeam, WriteRequest::DeactivateTeam] {
        let mut node = Node::with_slots();
        let (batch, _) = plan_records(&node, &create_request(create_team_request(&node)));
        batch.iter().for_each(|record| node.apply_record(record));
        (3..=4).for_each(|number| node.push_payload(number));
        node.apply_record(&node.create_retraction(1));
        assert_eq!(node.publish_version(), Some(vec![]));
        assert_eq!(node.publish_version(), Some(vec![3, 4]));
    }
}

#[test]
fn the_job_of_a_retraction_splits_no_team_wide_write_after_an_unpublished_move() {
    let mut node = Node::new(&[2]);
    node.hold_payload(1);
    node.write_slots(&[("a", 1)]);
    assert_eq!(node.publish_version(), Some(vec![1, 2]));
    node.write_slots(&[("b", 2)]);
    let (batch, _) = plan_records(&node, &WriteRequest::RetractTeam(create_team_request(&node)));
    batch.iter().for_each(|record| node.apply_record(record));
    (3..=4).for_each(|number| node.push_payload(number));
    node.apply_record(&node.create_retraction(1));
    assert_eq!(node.publish_version(), Some(vec![]));
}

#[test]
fn the_wait_for_a_lost_batch_ends_once_the_node_has_the_records_of_its_peers() {
    let (mut node, _) = receive_part_of_team_retraction();
    assert_eq!(node.run_isolated_tick(UNAVAILABLE_TIMEOUT), []);
    assert_eq!(node.run_isolated_tick(UNAVAILABLE_TIMEOUT), [PoolProblem::RecordsDelayed]);
    assert_eq!(node.start_merge(), None);
    node.run_tick();
    assert_eq!(node.publish_version().map(|payloads| payloads.len()), Some(1));
    assert_eq!(node.run_isolated_tick(UNAVAILABLE_TIMEOUT), []);
}

#[test]
fn a_rollback_waits_for_a_late_add_until_the_node_has_the_records_of_its_peers() {
    for is_add_lost in [false, true] {
        let (mut node, mut writer) = (Node::with_slots(), Node::with_slots());
        writer.push_payload(3);
        let set = &writer.records.get_pools().get_pool(&node.pool_id).unwrap().contributions;
        let entry = set.get_saved_by_id(&get_id(3)).unwrap().contribution;
        let target = [Contribution { weight: Weight::try_from(2.0).unwrap(), ..entry }];
        let writes = plan_rollback(set, &target.into_iter().collect());
        for part in split_batch(node.pool_id, derive_rollback_id(Hash::default()), writes) {
            node.apply_record(&Record::new(6, &Operation::WriteSlots(part)));
        }
        node.run_isolated_tick(2 * UNAVAILABLE_TIMEOUT);
        assert_eq!(node.start_merge(), None);
        if is_add_lost {
            node.context.now += UNAVAILABLE_TIMEOUT;
            node.run_tick();
            assert_eq!(node.publish_version(), Some(vec![]));
        } else {
            node.push_payload(3);
            assert_eq!(node.publish_version(), Some(vec![3]));
        }
    }
}

#[test]
fn a_retraction_that_overtakes_the_replacement_does_not_empty_the_slot() {
    let (mut node, mut writer) = (Node::with_slots(), Node::with_slots());
    node.write_slots(&[("a", 3)]);
    writer.write_slots(&[("a", 3)]);
    let selections = [("a", create_payload(4))];
    let mut replacement =
        create_slot_records(writer.records.get_pools(), node.pool_id, &selections);
    let Some(Operation::WriteSlots(part)) = replacement[1].decode_operation() else {
        panic!("the last record is not the batch")
    };
    let part = SlotBatchPart { write_id: Hash([9; 32]), ..part };
    replacement[1] = Record::new(6, &Operation::WriteSlots(part));
    replacement.iter().for_each(|record| writer.apply_record(record));
    let request = WriteRequest::Retract {
        pool_id: node.pool_id,
        contribution_id: get_id(3),
        requester: create_requester(),
        conflict_id: None,
    };
    plan_records(&writer, &request).1.iter().for_each(|record| node.apply_record(record));
    node.push_payload(5);
    assert_eq!(node.start_merge(), None);
    replacement.iter().for_each(|record| node.apply_record(record));
    assert_eq!(node.publish_version(), Some(vec![1, 2, 5]));
}

#[test]
fn a_fork_whose_creation_arrives_first_has_no_version_without_its_contributions() {
    let source = Node::with_slots();
    let pools = source.records.get_pools();
    let definition = pools.select_definition("fork", &[1], create_payload(0)).unwrap();
    let live = pools.get_pool(&source.pool_id).unwrap().contributions.iter_live();
    let (pool_id, contributions) =
        (definition.compute_pool_id(), live.map(|it| it.contribution).collect());
    let request = ForkRequest {
        source_id: source.pool_id,
        definition,
        contributions,
        slots: Default::default(),
        ancestry: Default::default(),
    };
    let (batch, mut others) = plan_records(&source, &WriteRequest::Fork(request));

    let mut node = Node { pool_id, publishers: Publishers::default(), ..Node::new(&[]) };
    node.apply_record(&others.pop().unwrap());
    assert!(node.publishers.start_publisher(&mut node.context, get_view!(node), pool_id, false));
    // The batch is stored together with the creation, so no merge is scheduled between them.
    batch.iter().for_each(|record| node.apply_record(record));
    for record in &others {
        assert_eq!(node.start_merge(), None);
        node.apply_record(record);
    }
    for number in 1..=2 {
        assert_eq!(node.start_merge(), None);
        node.hold_payload(number);
    }
    assert_eq!(node.publish_version(), Some(vec![1, 2]));
}

/// Returns the records of a rollback that `writer` plans, to the contributions of `payloads`.
fn plan_rollback_records(writer: &Node, payloads: &[u8]) -> Vec<Record> {
    let set = &writer.records.get_pools().get_pool(&writer.pool_id).unwrap().contributions;
    let get_entry = |number: &u8| set.get_saved_by_id(&get_id(*number)).unwrap().contribution;
    let request = WriteRequest::Rollback {
        set_digest: Hash::default(),
        pool_id: writer.pool_id,
        contributions: payloads.iter().map(get_entry).collect(),
        slots: Default::default(),
        heads: BTreeSet::from_iter(SELECTIONS.map(|(name, _)| set.get_slot_head(&get_slot(name)))),
        request_id: Hash::default(),
    };
    plan_records(writer, &request).0
}

fn get_slot(name: &str) -> SlotKey {
    SlotKey { team: "t".into(), name: SlotName::Named(name.into()) }
}

#[test]
fn a_rollback_waits_for_the_records_of_earlier_writes_and_delays_no_other_write() {
    let source = Node::with_slots();
    let (pool_id, pools) = (source.pool_id, source.records.get_pools());
    let set = &pools.get_pool(&pool_id).unwrap().contributions;
    let create_batch = |write| {
        let part = split_batch(pool_id, Hash([9; 32]), vec![write]).remove(0);
        Record::new(6, &Operation::WriteSlots(part))
    };
    let deactivation =
        set.create_minor_write(get_slot("b"), SlotAction::Deselect, get_id(2), Weight::ONE);
    let mut replacement = create_slot_records(pools, pool_id, &[("b", create_payload(3))]);
    replacement[1] = create_batch(set.create_major_write(get_slot("b"), get_id(3), Weight::ONE));
    for (earlier_records, target) in [
        (vec![create_add_record(pool_id, create_payload(3))], &[2, 3][..]),
        (replacement, &[3]),
        (vec![create_batch(deactivation)], &[]),
        (vec![source.create_retraction(2)], &[]),
    ] {
        let (mut node, mut writer) = (Node::with_slots(), Node::with_slots());
        earlier_records.iter().for_each(|record| writer.apply_record(record));
        plan_rollback_records(&writer, target).iter().for_each(|record| node.apply_record(record));
        node.push_payload(5);
        assert_eq!(node.publish_version(), Some(vec![1, 2, 5]), "{target:?}");
        node.run_isolated_tick(2 * UNAVAILABLE_TIMEOUT);
        assert_eq!(node.start_merge(), None);

        let mut node_after_loss = Node::with_slots();
        plan_rollback_records(&writer, target)
            .iter()
            .for_each(|it| node_after_loss.apply_record(it));
        node_after_loss.context.now += 2 * UNAVAILABLE_TIMEOUT;
        node_after_loss.run_tick();
        assert_eq!(node_after_loss.publish_version(), Some(vec![2]));

        earlier_records.iter().for_each(|record| node.apply_record(record));
        if target.contains(&3) {
            assert_eq!(node.start_merge(), None);
            node.hold_payload(3);
        }
        assert_eq!(node.publish_version(), Some([target, &[5]].concat()));
    }
}

#[test]
fn a_rollback_waits_for_an_earlier_write_that_is_too_old_to_be_named() {
    let (mut node, mut writer) = (Node::with_slots(), Node::with_slots());
    let earlier_record = writer.create_retraction(2);
    writer.apply_record(&earlier_record);
    for revision in 0..1100 {
        let (pool_id, payload_hash) = (node.pool_id, create_payload(9).hash);
        let retraction = Operation::Retract { pool_id, payload_hash, revision, team: "t".into() };
        node.apply_record(&Record::new(9, &retraction));
        writer.apply_record(&Record::new(9, &retraction));
    }
    plan_rollback_records(&writer, &[]).iter().for_each(|record| node.apply_record(record));
    assert_eq!(node.start_merge(), None);
    node.apply_record(&earlier_record);
    assert_eq!(node.publish_version(), Some(vec![]));
}
