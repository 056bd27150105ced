//! Pushes and activations that leave their slot as it is, beside writes that change it.

use super::*;
use crate::TeamRequest;

type Request = Box<dyn Fn(&mut Node) -> Result<Plan, WriteError>>;

/// Returns a node whose slot `run` has had payloads 1 and 2, and the version of payload 1.
fn create_node() -> (Node, ContributionSet) {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    let version = node.get_live_set();
    node.push(create_run_push(2)).unwrap();
    (node, version)
}

/// Returns two rollbacks and a team's deactivation that name the current heads of `node`.
fn read_bulk_changes(node: &Node, version: &ContributionSet) -> [Request; 3] {
    let read_rollback = |version: ContributionSet| -> Request {
        let heads = list_rollback_heads(node, &version);
        Box::new(move |node| write_rollback(node, &version, &heads))
    };
    let set = node.get_set();
    let request = TeamRequest {
        pool_id: create_definition().compute_pool_id(),
        team: "a".into(),
        contribution_ids: [get_id(2)].into(),
        heads: [set.get_contribution_head(&get_id(2)), set.get_rollback_head()].into(),
        requester: create_requester("a"),
    };
    [
        read_rollback(version.clone()),
        read_rollback(ContributionSet::default()),
        Box::new(move |node| node.write(|it| it.plan_team_deactivation(&request))),
    ]
}

/// Stores `count` duplicates of payload 2, which are pushes and activations in turn.
fn write_repetitions(node: &mut Node, count: u8) {
    for number in 0..count {
        let plan = match number % 2 {
            0 => node.push(node.guard_push(create_run_push(2), number)),
            _ => node.activate(2, "a", None),
        };
        assert!(plan.unwrap().is_duplicate);
    }
}

#[test]
fn repetitions_lose_to_a_concurrent_selection_or_bulk_change() {
    let (initial, version) = create_node();
    let changes: [Request; 2] = [
        Box::new(|node| node.push(create_run_push(3))),
        Box::new(|node| node.activate(2, "a", create_weight(0.5))),
    ];
    let changes = changes.into_iter().chain(read_bulk_changes(&initial, &version));
    for (index, write_change) in changes.enumerate() {
        for count in [1, 2, 70] {
            let (mut changed, mut repeated) = (initial.clone(), initial.clone());
            let change = write_change(&mut changed).unwrap();
            write_repetitions(&mut repeated, count);
            repeated.store_records(&change.records);
            assert_eq!(repeated.get_live_set(), changed.get_live_set(), "change {index}");
        }
    }
}

#[test]
fn a_bulk_change_fails_after_a_repetition_that_its_heads_lack() {
    for count in [1, 2] {
        let (mut node, version) = create_node();
        let changes = read_bulk_changes(&node, &version);
        write_repetitions(&mut node, count);
        for write_change in changes {
            let error = SlotError::UnobservedRepetition { contribution_id: get_id(2) };
            assert_eq!(write_change(&mut node).err(), Some(error.into()));
        }
        for write_change in read_bulk_changes(&node, &version) {
            assert_eq!(write_change(&mut node.clone()).unwrap().slots.changed_count, 1);
        }
    }
}

#[test]
fn a_repetition_is_no_rollback_and_keeps_the_rank_that_each_change_raises() {
    let (mut node, _) = create_node();
    let (version, slot) =
        (node.get_live_set(), SlotKey { team: "a".into(), name: SlotName::Named("run".into()) });
    let get_head = |node: &Node| node.get_set().get_head_write(&slot).unwrap().clone();
    let mut ranks = vec![get_head(&node).order.compute_minor_rank()];
    for number in 0..3 {
        write_repetitions(&mut node, 2);
        let head = get_head(&node);
        assert!(head.write.is_repetition() && !node.get_set().is_rollback(head.batch));
        assert_eq!(Some(&head.order.compute_minor_rank()), ranks.last());
        node.deactivate(2, "a").unwrap();
        ranks.push(get_head(&node).order.compute_minor_rank());
        let (heads, request_id) = (list_rollback_heads(&node, &version), Hash([number; 32]));
        node.write(|it| it.plan_rollback(&version, &Default::default(), &heads, request_id))
            .unwrap();
        ranks.push(get_head(&node).order.compute_minor_rank());
    }
    assert_eq!(ranks, [0, 1, 2, 3, 4, 5, 6]);
}

#[test]
fn a_later_repetition_also_beats_a_concurrent_deactivation() {
    let (mut node, _) = create_node();
    write_repetitions(&mut node, 1);
    let deactivation = node.clone().deactivate(2, "a").unwrap();
    node.activate(2, "a", None).unwrap();
    node.store_records(&deactivation.records);
    assert_eq!(node.list_statuses([2]), [Status::Live]);
}

#[test]
fn a_duplicate_stores_no_write_until_the_fleet_is_finalized() {
    let (mut node, _) = create_node();
    let (id, push) = (get_id(2), node.guard_push(create_run_push(2), 1));
    let head = node.get_set().get_contribution_head(&id);
    let plan =
        node.write(|it| SlotPlanner { has_rollback_slot: false, ..it }.plan_slot_push(&push));
    assert!(plan.unwrap().is_duplicate);
    let plan = node.write(|it| {
        let guard = SlotGuard { head: Some(head), request_id: Some(Hash([2; 32])) };
        let planner = SlotPlanner { has_rollback_slot: false, ..it };
        planner.plan_activation(id, None, &create_requester("a"), guard)
    });
    assert!(plan.unwrap().is_duplicate);
    assert_eq!(node.get_set().get_contribution_head(&id), head);
}

/// An open bug of upgrades, since the previous release has no repetitions.
#[test]
#[should_panic(expected = "the delayed removal has undone a later write")]
fn a_delayed_removal_undoes_no_duplicate_before_the_finalization() {
    assert_removal_order_is_irrelevant(create_run_push(1).target, |node| {
        let plan = node.write(|it| {
            let planner = SlotPlanner { has_rollback_slot: false, ..it };
            planner.plan_activation(get_id(1), None, &create_requester("a"), SlotGuard::default())
        });
        plan.unwrap();
    });
}
