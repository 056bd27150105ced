mod outcomes;
mod repetitions;
mod waits;

use std::collections::BTreeSet;

use mergemesh_crdt::{
    Add, Operation, OrSet, PoolDefinition, Pools, Record, SlotKey, SlotName, Status,
};
use mergemesh_types::{BlobRef, ContributionSet, Hash, Weight, derive_contribution_id};

use super::{INACTIVE, SlotPlanner};
use crate::{Requester, SlotError, SlotGuard, SlotPush, SlotTarget, WriteError, write::plan::Plan};

const REPLACED: Status = Status::Replaced { replaced_at_ms: 0 };

fn create_blob(payload: u8) -> BlobRef {
    BlobRef { hash: Hash([payload; 32]), size: 8 }
}

fn get_id(payload: u8) -> Hash {
    derive_contribution_id(&create_blob(payload).hash, 0)
}

fn create_definition() -> PoolDefinition {
    PoolDefinition { name: "pool".into(), recipe: vec![1], base: create_blob(0), generation: 0 }
}

fn create_requester(team: &str) -> Requester {
    Requester { team: team.into(), is_admin: team == "admin" }
}

fn create_weight(value: f32) -> Option<Weight> {
    Some(value.try_into().unwrap())
}

fn create_push(payload: u8, team: &str, target: SlotTarget) -> SlotPush {
    SlotPush {
        pool_id: create_definition().compute_pool_id(),
        payload: create_blob(payload),
        revision: Some(0),
        weight: None,
        label: None,
        details: Default::default(),
        requester: create_requester(team),
        target,
        is_staged: false,
        guard: SlotGuard::default(),
    }
}

/// A push of team `a` to its slot `run`.
fn create_run_push(payload: u8) -> SlotPush {
    create_push(payload, "a", SlotTarget::Named("run".into()))
}

#[derive(Clone)]
struct Node(Pools);

impl Node {
    fn new() -> Self {
        let mut node = Self(Pools::default());
        node.store_records(&[Record::new(0, &Operation::CreatePool(create_definition()))]);
        node
    }

    fn store_records(&mut self, records: &[Record]) {
        records.iter().for_each(|record| _ = self.0.apply(record));
    }

    fn store_retraction(&mut self, payload: u8) {
        let pool_id = create_definition().compute_pool_id();
        let (payload_hash, team) = (create_blob(payload).hash, "a".into());
        let retraction = Operation::Retract { pool_id, payload_hash, revision: 0, team };
        self.store_records(&[Record::new(0, &retraction)]);
    }

    fn get_set(&self) -> &OrSet {
        &self.0.get_pool(&create_definition().compute_pool_id()).unwrap().contributions
    }

    fn write(
        &mut self,
        plan_write: impl FnOnce(SlotPlanner) -> Result<Plan, WriteError>,
    ) -> Result<Plan, WriteError> {
        let (pool_id, set) = (create_definition().compute_pool_id(), self.get_set());
        let (plan, is_finalized) = (Plan::default(), true);
        let plan = plan_write(SlotPlanner {
            pool_id,
            set,
            plan,
            unix_ms: 0,
            is_finalized,
            has_rollback_slot: true,
        })?;
        self.store_records(&plan.records);
        Ok(plan)
    }

    fn push(&mut self, push: SlotPush) -> Result<Plan, WriteError> {
        self.write(|planner| planner.plan_slot_push(&push))
    }

    fn push_plain(&mut self, payload: u8, team: &str) -> Plan {
        self.try_push_plain(payload, team).unwrap()
    }

    fn try_push_plain(&mut self, payload: u8, team: &str) -> Result<Plan, WriteError> {
        let (pool_id, payload) = (create_definition().compute_pool_id(), create_blob(payload));
        let add = Add {
            pool_id,
            payload,
            revision: 0,
            weight: Weight::ONE,
            team: team.into(),
            label: None,
        };
        self.write(|planner| planner.plan_push(add, Default::default(), &create_requester(team)))
    }

    fn activate(
        &mut self,
        payload: u8,
        team: &str,
        weight: Option<Weight>,
    ) -> Result<Plan, WriteError> {
        self.write(|planner| {
            planner.plan_activation(
                get_id(payload),
                weight,
                &create_requester(team),
                SlotGuard::default(),
            )
        })
    }

    fn deactivate(&mut self, payload: u8, team: &str) -> Result<Plan, WriteError> {
        self.write(|planner| {
            planner.plan_deactivation(
                get_id(payload),
                &create_requester(team),
                SlotGuard::default(),
            )
        })
    }

    /// Returns `push` with the head of the slot `run`.
    fn guard_push(&self, push: SlotPush, request_number: u8) -> SlotPush {
        let slot = SlotKey { team: "a".into(), name: SlotName::Named("run".into()) };
        let (head, request_id) = (
            Some(self.get_set().create_client_head(self.get_set().get_slot_head(&slot))),
            Some(Hash([request_number; 32])),
        );
        SlotPush { guard: SlotGuard { head, request_id }, ..push }
    }

    fn get_live_set(&self) -> ContributionSet {
        self.get_set().iter_live().map(|live| live.contribution).collect()
    }

    fn get_weight(&self, payload: u8) -> Option<Weight> {
        self.get_set().get_live(&create_blob(payload).hash).map(|live| live.contribution.weight)
    }

    fn list_statuses<const COUNT: usize>(&self, payloads: [u8; COUNT]) -> [Status; COUNT] {
        payloads.map(|payload| self.get_set().get_status(&get_id(payload)).unwrap())
    }
}

#[test]
fn a_delayed_attempt_undoes_no_later_write_even_at_a_stale_node() {
    let mut node = Node::new();
    let (mut stale_node, first) = (node.clone(), node.guard_push(create_run_push(1), 1));
    let outdated = node.guard_push(create_run_push(3), 3);
    node.push(first.clone()).unwrap();
    node.push(node.guard_push(create_run_push(2), 2)).unwrap();

    for retry in [first.clone(), create_run_push(1)] {
        let plan = node.push(retry).unwrap();
        assert_eq!((plan.is_duplicate, plan.slots.membership.unwrap().status), (true, REPLACED));
    }
    node.store_records(&stale_node.push(first).unwrap().records);
    assert_eq!(node.list_statuses([1, 2]), [REPLACED, Status::Live]);
    assert!(matches!(node.push(outdated), Err(WriteError::Slot(SlotError::HeadMismatch { .. }))));

    node.push(node.guard_push(create_run_push(1), 4)).unwrap();
    assert_eq!(node.list_statuses([1, 2]), [Status::Live, REPLACED]);
}

#[test]
fn a_replacement_inherits_the_weight_and_succeeds_once() {
    let mut node = Node::new();
    node.push_plain(1, "a");
    node.activate(1, "a", create_weight(3.0)).unwrap();
    let create_replacement =
        |payload, team| create_push(payload, team, SlotTarget::Replaces(get_id(1)));
    assert!(matches!(node.push(create_replacement(2, "b")), Err(WriteError::Forbidden { .. })));
    assert_eq!(
        node.push(create_replacement(2, "admin")).unwrap().slots.replaced_id,
        Some(get_id(1))
    );
    assert!(node.push(create_replacement(2, "a")).unwrap().is_duplicate);
    let error =
        SlotError::Replaced { contribution_id: get_id(1), head_contribution_id: Some(get_id(2)) };
    assert_eq!(node.push(create_replacement(3, "a")).err(), Some(error.into()));
    assert_eq!([node.get_weight(1), node.get_weight(2)], [None, create_weight(3.0)]);
}

#[test]
fn a_replacement_leaves_out_the_slot_in_which_its_live_target_was_deactivated() {
    for is_staged in [false, true] {
        let mut node = Node::new();
        let draft = create_push(1, "a", SlotTarget::Named("draft".into()));
        node.push(SlotPush { weight: create_weight(4.0), ..draft }).unwrap();
        node.deactivate(1, "a").unwrap();
        node.push(SlotPush { weight: create_weight(2.0), ..create_run_push(1) }).unwrap();
        let create_replacement = |node: &Node, payload, request_number| {
            let head = Some(node.get_set().get_contribution_head(&get_id(1)));
            let guard = SlotGuard { head, request_id: Some(Hash([request_number; 32])) };
            SlotPush { guard, ..create_push(payload, "a", SlotTarget::Replaces(get_id(1))) }
        };
        node.push(SlotPush { is_staged, ..create_replacement(&node, 2, 1) }).unwrap();
        node.activate(2, "a", None).unwrap();
        assert_eq!(node.get_weight(2), create_weight(2.0));
        assert!(node.push(create_replacement(&node, 2, 2)).unwrap().is_duplicate);
        let result = node.push(create_replacement(&node, 3, 3));
        assert!(matches!(result, Err(WriteError::Slot(SlotError::Replaced { .. }))));
        node.push(create_run_push(3)).unwrap();
        assert_eq!(node.list_statuses([2, 3]), [REPLACED, Status::Live]);
    }
}

#[test]
fn a_replacement_inherits_no_weight_from_deactivated_slots_that_differ() {
    for is_staged in [false, true] {
        let mut node = Node::new();
        let draft = create_push(1, "a", SlotTarget::Named("draft".into()));
        for (push, weight) in [(draft, 4.0), (create_run_push(1), 1.0)] {
            node.push(SlotPush { weight: create_weight(weight), ..push }).unwrap();
            node.deactivate(1, "a").unwrap();
        }
        let create_replacement = |weight| SlotPush {
            is_staged,
            weight,
            ..create_push(2, "a", SlotTarget::Replaces(get_id(1)))
        };
        let error = SlotError::AmbiguousReplacement { contribution_id: get_id(1) };
        assert_eq!(node.push(create_replacement(None)).err(), Some(error.into()));
        node.push(create_replacement(create_weight(2.0))).unwrap();
    }
}

#[test]
fn a_contribution_leaves_its_implicit_slot_for_a_named_one() {
    let mut node = Node::new();
    node.push_plain(1, "a");
    node.push(create_push(2, "a", SlotTarget::Replaces(get_id(1)))).unwrap();
    node.push(create_run_push(2)).unwrap();
    node.push(create_run_push(3)).unwrap();
    assert_eq!(node.list_statuses([1, 2, 3]), [REPLACED, REPLACED, Status::Live]);
    assert!(node.push(create_push(2, "a", SlotTarget::Replaces(get_id(1)))).unwrap().is_duplicate);
}

#[test]
fn a_staged_contribution_takes_its_slot_at_its_activation() {
    let mut node = Node::new();
    node.push(SlotPush { weight: create_weight(2.0), ..create_run_push(1) }).unwrap();
    let staging = SlotPush { is_staged: true, ..create_run_push(2) };
    assert!(!node.push(staging.clone()).unwrap().is_duplicate);
    assert_eq!(node.list_statuses([1, 2]), [Status::Live, INACTIVE]);
    assert_eq!(node.activate(2, "a", None).unwrap().blobs[0].blob, create_blob(2));
    assert!(node.push(staging).unwrap().is_duplicate);
    assert_eq!([node.get_weight(1), node.get_weight(2)], [None, create_weight(2.0)]);

    assert_eq!(node.deactivate(1, "a").unwrap().blobs[0].blob, create_blob(1));
    assert!(node.deactivate(2, "a").unwrap().blobs.is_empty());
    node.push(create_run_push(3)).unwrap();
    assert_eq!(node.list_statuses([1, 2, 3]), [INACTIVE, INACTIVE, Status::Live]);
}

#[test]
fn a_team_that_pushed_a_duplicate_changes_only_its_own_slot() {
    let mut node = Node::new();
    ["a", "b"].into_iter().for_each(|team| _ = node.push_plain(1, team));
    assert!(matches!(
        node.activate(1, "b", create_weight(9.0)),
        Err(WriteError::WeightConflict { .. })
    ));
    assert!(matches!(node.deactivate(1, "c"), Err(WriteError::Forbidden { .. })));
    assert!(node.deactivate(1, "b").unwrap().slots.membership.unwrap().is_live());
    node.activate(1, "b", None).unwrap();
    node.activate(1, "a", create_weight(2.0)).unwrap();
    assert_eq!(node.get_weight(1), create_weight(2.0));
    node.deactivate(1, "a").unwrap();
    assert_eq!(node.list_statuses([1]), [INACTIVE]);
}

#[test]
fn the_records_of_a_duplicate_give_a_sole_survivor_the_same_status() {
    let mut node = Node::new();
    node.push_plain(1, "a");
    node.push(create_push(2, "a", SlotTarget::Replaces(get_id(1)))).unwrap();
    let mut survivor = Node::new();
    survivor.store_records(&node.push_plain(1, "a").records);
    assert_eq!([node.list_statuses([1]), survivor.list_statuses([1])], [[REPLACED]; 2]);
}

#[test]
fn the_records_of_a_deactivation_give_a_sole_survivor_no_live_slot() {
    let mut node = Node::new();
    ["a", "b"].into_iter().for_each(|team| _ = node.push_plain(1, team));
    node.deactivate(1, "b").unwrap();
    let mut survivor = Node::new();
    survivor.store_records(&node.deactivate(1, "a").unwrap().records);
    assert_eq!(survivor.list_statuses([1]), [INACTIVE]);
}

#[test]
fn a_rollback_skips_the_slots_whose_heads_have_changed_and_applies_once() {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    node.push_plain(2, "a");
    let version = node.get_live_set();
    node.push(create_run_push(3)).unwrap();
    node.push(create_push(4, "a", SlotTarget::Replaces(get_id(2)))).unwrap();
    let (set, slots) = (node.get_set(), Default::default());
    let writes = set.plan_rollback(&version, &set.assign_slots(&version, &slots).unwrap());
    let heads = writes.iter().map(|write| write.observed_head);
    let heads: BTreeSet<_> = heads.chain([set.get_rollback_head()]).collect();
    let roll_back = |node: &mut Node| {
        node.write(|planner| planner.plan_rollback(&version, &slots, &heads, Hash::default()))
    };
    node.push(create_run_push(5)).unwrap();

    let plan = roll_back(&mut node).unwrap();
    assert_eq!((plan.slots.changed_count, plan.slots.concurrent_count), (1, 1));
    assert_eq!(plan.blobs.iter().map(|leased| leased.blob).collect::<Vec<_>>(), [create_blob(2)]);
    assert_eq!(node.list_statuses([2, 4, 5]), [Status::Live, REPLACED, Status::Live]);
    node.activate(4, "a", None).unwrap();
    assert!(roll_back(&mut node).unwrap().is_duplicate);
    assert_eq!(node.list_statuses([2, 4]), [REPLACED, Status::Live]);
}

#[test]
fn nothing_brings_back_a_retracted_contribution() {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    let version = node.get_live_set();
    node.push(create_run_push(2)).unwrap();
    node.store_retraction(1);
    let results = [
        node.write(|planner| {
            planner.plan_rollback(&version, &Default::default(), &BTreeSet::new(), Hash::default())
        }),
        node.activate(1, "admin", None),
        node.push(node.guard_push(create_run_push(1), 1)),
    ];
    assert!(results.iter().all(|result| matches!(result, Err(WriteError::Retracted { .. }))));
}

#[test]
fn a_push_cannot_change_the_weight_that_another_slot_gives_its_contribution() {
    let mut node = Node::new();
    [1, 2].into_iter().for_each(|payload| _ = node.push(create_run_push(payload)).unwrap());
    let push = create_push(2, "a", SlotTarget::Named("other".into()));
    let result = node.push(SlotPush { weight: create_weight(3.0), ..push });
    let error = WriteError::WeightConflict { contribution_id: get_id(2), weight: Weight::ONE };
    assert_eq!(result.err(), Some(error));
    assert_eq!(node.get_weight(2), Some(Weight::ONE));
}

#[test]
fn an_activation_and_a_variant_use_the_slot_of_the_last_staging() {
    let create_staging = |target| SlotPush { is_staged: true, ..create_push(2, "a", target) };
    for was_live in [false, true] {
        let mut node = Node::new();
        node.push_plain(1, "a");
        if was_live {
            node.push_plain(2, "a");
            node.deactivate(2, "a").unwrap();
        } else {
            node.push(create_staging(SlotTarget::Implicit)).unwrap();
        }
        node.push(create_staging(SlotTarget::Replaces(get_id(1)))).unwrap();
        let slot = node.get_set().get_deciding_membership(&get_id(2)).unwrap().slot;
        assert_eq!(slot.name, SlotName::Implicit(get_id(1)));
        node.activate(2, "a", None).unwrap();
        assert_eq!(node.list_statuses([1, 2]), [REPLACED, Status::Live]);
    }
}

#[test]
fn an_admins_resubmission_stays_with_the_team_and_its_slot() {
    let mut node = Node::new();
    node.push(SlotPush { weight: create_weight(2.0), ..create_run_push(1) }).unwrap();
    node.store_retraction(1);
    let create_resubmission =
        |target| SlotPush { revision: Some(1), ..create_push(1, "admin", target) };
    let result = node.push(create_resubmission(SlotTarget::Named("run".into())));
    let error = SlotError::ForeignResubmission { previous_id: get_id(1), owner: "a".into() };
    assert_eq!(result.err(), Some(error.into()));

    node.push(create_resubmission(SlotTarget::Replaces(get_id(1)))).unwrap();
    assert_eq!(node.get_weight(1), create_weight(2.0));
    node.push(create_run_push(2)).unwrap();
    assert_eq!(node.get_weight(1), None);
}

#[test]
fn the_resubmission_of_a_staged_replacement_replaces_its_target() {
    for has_moved in [false, true] {
        let mut node = Node::new();
        node.push_plain(1, "a");
        let create_replacement =
            |payload, target| create_push(payload, "a", SlotTarget::Replaces(get_id(target)));
        node.push(SlotPush { is_staged: true, ..create_replacement(2, 1) }).unwrap();
        node.store_retraction(2);
        if has_moved {
            node.push(create_run_push(1)).unwrap();
        }
        let head = Some(node.get_set().get_contribution_head(&get_id(2)));
        let guard = SlotGuard { head, request_id: Some(Hash([1; 32])) };
        let resubmission = SlotPush { revision: Some(1), guard, ..create_replacement(2, 2) };

        let mut later_node = node.clone();
        later_node.push(create_replacement(3, 1)).unwrap();
        let result = later_node.push(resubmission.clone());
        assert!(matches!(result, Err(WriteError::Slot(SlotError::Replaced { .. }))));

        node.push(resubmission.clone()).unwrap();
        assert_eq!([node.get_weight(1), node.get_weight(2)], [None, Some(Weight::ONE)]);
        assert!(node.push(resubmission).unwrap().is_duplicate);
    }
}

#[test]
fn a_rollback_without_changes_awaits_no_retracted_contribution() {
    let mut node = Node::new();
    let version = node.get_live_set();
    node.push(create_run_push(1)).unwrap();
    node.store_retraction(1);
    let heads = list_rollback_heads(&node, &version);
    let plan = write_rollback(&mut node, &version, &heads);
    assert_eq!(plan.unwrap().slots.write_id, None);
}

#[test]
fn equal_pushes_that_name_the_same_head_all_succeed() {
    let mut node = Node::new();
    let [first, second, delayed] =
        [1, 2, 3].map(|number| node.guard_push(create_run_push(1), number));
    let reweighted = SlotPush { weight: create_weight(2.0), ..second.clone() };
    assert!(!node.push(first).unwrap().is_duplicate);
    assert!(node.push(second).unwrap().is_duplicate);
    assert!(matches!(node.push(reweighted), Err(WriteError::Slot(SlotError::HeadMismatch { .. }))));

    // A node that lacks the write which the client has observed must not confirm its own selection.
    let mut stale_node = node.clone();
    node.push(create_run_push(2)).unwrap();
    for result in [stale_node.push(node.guard_push(create_run_push(1), 4)), node.push(delayed)] {
        assert!(matches!(result, Err(WriteError::Slot(SlotError::HeadMismatch { .. }))));
    }
}

#[test]
fn a_push_with_a_weight_gets_that_weight_or_a_conflict() {
    let mut node = Node::new();
    let first = node.guard_push(SlotPush { weight: create_weight(2.0), ..create_run_push(1) }, 1);
    node.push(first.clone()).unwrap();
    node.activate(1, "a", create_weight(3.0)).unwrap();
    let error =
        WriteError::WeightConflict { contribution_id: get_id(1), weight: 3.0.try_into().unwrap() };
    for push in [
        create_run_push(1),
        SlotPush { is_staged: true, ..create_run_push(1) },
        SlotPush { is_staged: true, ..create_push(1, "a", SlotTarget::Named("other".into())) },
        SlotPush { is_staged: true, ..create_push(1, "b", SlotTarget::Implicit) },
    ] {
        let result = node.push(SlotPush { weight: create_weight(2.0), ..push.clone() });
        assert_eq!(result.err().as_ref(), Some(&error), "{push:?}");
        node.clone().push(SlotPush { weight: create_weight(3.0), ..push }).unwrap();
    }
    assert!(node.push(first).unwrap().is_duplicate);
}

#[test]
fn staging_makes_a_replaced_contribution_inactive() {
    for target in
        [SlotTarget::Implicit, SlotTarget::Named("run".into()), SlotTarget::Named("other".into())]
    {
        let mut node = Node::new();
        [1, 2].into_iter().for_each(|payload| _ = node.push(create_run_push(payload)).unwrap());
        let staging = SlotPush { is_staged: true, ..create_push(1, "a", target) };
        let plan = node.push(staging.clone()).unwrap();
        assert_eq!((plan.is_duplicate, plan.slots.membership.unwrap().status), (false, INACTIVE));
        assert_eq!(node.list_statuses([1, 2]), [INACTIVE, Status::Live]);
        assert!(node.push(staging).unwrap().is_duplicate);
    }
}

#[test]
fn the_retry_of_a_staging_leaves_a_replaced_contribution_replaced() {
    let mut node = Node::new();
    for request_number in [1, 2] {
        let staging =
            node.guard_push(SlotPush { is_staged: true, ..create_run_push(1) }, request_number);
        assert!(!node.push(staging.clone()).unwrap().is_duplicate);
        assert_eq!(node.list_statuses([1]), [INACTIVE]);
        node.activate(1, "a", None).unwrap();
        node.push(create_run_push(1 + request_number)).unwrap();
        assert!(node.push(staging).unwrap().is_duplicate);
        assert_eq!(node.list_statuses([1]), [REPLACED]);
    }
}

/// Returns a node on which team `a` has payload 1 in `slot_count` slots.
fn create_node_with_slots(slot_count: usize) -> Node {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    let create_slot =
        |index| SlotKey { team: "a".into(), name: SlotName::Named(format!("run-{index}")) };
    let slots = (1..slot_count).map(create_slot).collect();
    node.write(|planner| {
        Ok(planner.select_contribution(Hash::default(), get_id(1), Weight::ONE, slots, 0))
    })
    .unwrap();
    node
}

#[test]
fn keeping_a_contribution_of_many_slots_takes_several_records() {
    let mut node = create_node_with_slots(2100);
    node.push(create_push(2, "a", SlotTarget::Replaces(get_id(1)))).unwrap();
    let plan = node.deactivate(1, "a").unwrap();
    assert!(
        plan.records
            .iter()
            .all(|record| record.as_bytes().len() <= mergemesh_crdt::MAX_RECORD_SIZE)
    );
    let memberships = node.get_set().list_memberships(&get_id(1));
    assert_eq!(memberships.iter().filter(|own| own.status == INACTIVE).count(), 2100);
}

#[test]
fn replacing_an_inactive_contribution_of_many_slots_is_not_cubic() {
    let mut node = create_node_with_slots(4000);
    node.deactivate(1, "a").unwrap();
    let start_time = std::time::Instant::now();
    node.push(create_push(2, "a", SlotTarget::Replaces(get_id(1)))).unwrap();
    // It takes some milliseconds, and in cubic time some minutes.
    assert!(start_time.elapsed().as_secs() < 20);
    assert_eq!(node.get_set().count_live_slots("a"), 4000);
}

#[test]
fn concurrent_weights_are_a_conflict_until_an_activation() {
    for other_slot in ["run", "other"] {
        let (mut node, mut other_side) = (Node::new(), Node::new());
        node.push(SlotPush { weight: create_weight(2.0), ..create_run_push(1) }).unwrap();
        node.activate(1, "a", create_weight(3.0)).unwrap();
        assert!(!node.get_set().has_weight_conflict(&get_id(1)));
        let push = create_push(1, "a", SlotTarget::Named(other_slot.into()));
        node.store_records(&other_side.push(push).unwrap().records);
        assert!(node.get_set().has_weight_conflict(&get_id(1)));
        node.activate(1, "a", None).unwrap();
        assert!(!node.get_set().has_weight_conflict(&get_id(1)));
        assert_eq!(node.get_weight(1), create_weight(3.0));
    }
}

#[test]
#[should_panic(expected = "the lost weight is not listed as a conflict")]
fn a_concurrent_weight_is_a_conflict_after_the_winner_has_reselected_the_contribution() {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    let lost = node.clone().activate(1, "a", create_weight(0.5)).unwrap();
    [2, 3].into_iter().for_each(|payload| _ = node.push(create_run_push(payload)).unwrap());
    let mut observer = node.clone();
    observer.store_records(&lost.records);
    let [concurrent, later] =
        [&mut node, &mut observer].map(|node| node.activate(1, "a", create_weight(1.0)).unwrap());
    node.store_records(&lost.records);
    assert!(!observer.get_set().has_weight_conflict(&get_id(1)));
    assert!(
        node.get_set().has_weight_conflict(&get_id(1)),
        "the lost weight is not listed as a conflict (equal records: {})",
        concurrent.records == later.records
    );
}

#[test]
fn a_delayed_activation_of_a_staged_replacement_undoes_no_write_to_its_new_slot() {
    let mut node = Node::new();
    node.push_plain(1, "a");
    node.push(SlotPush { is_staged: true, ..create_push(2, "a", SlotTarget::Replaces(get_id(1))) })
        .unwrap();
    node.push(create_run_push(1)).unwrap();
    let head = Some(node.get_set().get_contribution_head(&get_id(2)));
    node.push(create_run_push(3)).unwrap();
    let (requester, guard) = (create_requester("a"), SlotGuard { head, request_id: None });
    let result = node.write(|planner| planner.plan_activation(get_id(2), None, &requester, guard));
    assert!(matches!(result, Err(WriteError::Slot(SlotError::HeadMismatch { .. }))));
    node.activate(2, "a", None).unwrap();
    assert_eq!(node.list_statuses([1, 2, 3]), [REPLACED, Status::Live, REPLACED]);
}

#[test]
fn a_deactivated_contribution_is_no_predecessor_in_its_other_slots() {
    let mut node = Node::new();
    [1, 2].into_iter().for_each(|payload| _ = node.push(create_run_push(payload)).unwrap());
    node.push(create_push(1, "a", SlotTarget::Named("other".into()))).unwrap();
    node.deactivate(1, "admin").unwrap();
    let slot = SlotKey { team: "a".into(), name: SlotName::Named("run".into()) };
    assert!(node.get_set().is_kept_in_slot(&get_id(1), &slot));
}

#[test]
fn an_activation_that_beats_an_admins_deactivation_is_a_conflict_until_an_admin_decides() {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    let has_conflict =
        |node: &Node| node.get_set().has_overridden_deactivation(&create_blob(1).hash);
    let concurrent = node.clone().activate(1, "admin", create_weight(2.0)).unwrap();
    node.deactivate(1, "admin").unwrap();
    assert!(!has_conflict(&node));
    node.store_records(&concurrent.records);
    assert!(has_conflict(&node) && node.activate(1, "a", None).is_err());
    let mut other_node = node.clone();
    node.activate(1, "admin", None).unwrap();
    other_node.deactivate(1, "admin").unwrap();
    assert!(!has_conflict(&node) && !has_conflict(&other_node));
}

#[test]
fn a_second_owners_copy_of_the_live_weight_is_no_conflict() {
    let mut node = Node::new();
    node.push_plain(1, "a");
    node.activate(1, "admin", create_weight(3.0)).unwrap();
    node.push_plain(1, "b");
    node.push(create_push(2, "a", SlotTarget::Replaces(get_id(1)))).unwrap();
    assert_eq!(node.get_weight(1), create_weight(3.0));
    assert!(!node.get_set().has_weight_conflict(&get_id(1)));

    let (pool_id, payload) = (create_definition().compute_pool_id(), create_blob(1));
    let (weight, team) = (Weight::ONE, "b".into());
    let concurrent_add = Add { pool_id, payload, revision: 0, weight, team, label: None };
    node.store_records(&[Record::new(0, &Operation::Add(concurrent_add))]);
    assert!(node.get_set().has_weight_conflict(&get_id(1)));
}

#[test]
fn an_admins_deactivation_cancels_every_concurrent_selection_by_a_team() {
    let team_writes: [fn(&mut Node) -> Vec<Record>; 4] = [
        |node| node.activate(1, "a", create_weight(2.0)).unwrap().records,
        |node| node.push(create_push(1, "a", SlotTarget::Named("other".into()))).unwrap().records,
        |node| node.push_plain(1, "b").records,
        |node| {
            let replacement = node.push(create_run_push(2)).unwrap().records;
            [replacement, node.activate(1, "a", None).unwrap().records].concat()
        },
    ];
    for (write_as_team, is_staged) in team_writes.iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut admin_node = Node::new();
        admin_node.push(SlotPush { is_staged, ..create_run_push(1) }).unwrap();
        let mut team_node = admin_node.clone();
        let team_records = write_as_team(&mut team_node);
        team_node.store_records(&admin_node.deactivate(1, "admin").unwrap().records);
        admin_node.store_records(&team_records);
        assert_eq!(admin_node.get_set(), team_node.get_set());

        let mut node = team_node;
        assert_eq!(node.list_statuses([1]), [Status::Inactive { is_conflict: true }]);
        assert_eq!(node.get_live_set(), ContributionSet::default());
        node.deactivate(1, "a").unwrap();
        assert_eq!(node.list_statuses([1]), [INACTIVE]);
        node.activate(1, "admin", None).unwrap();
        assert_eq!(["a", "b"].map(|team| node.get_set().count_live_slots(team)), [1, 0]);
        node.activate(1, "a", create_weight(3.0)).unwrap();
        assert_eq!(node.get_weight(1), create_weight(3.0));
    }
}

#[test]
fn only_the_retry_of_a_cancelled_selection_awaits_it() {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    let deactivation = node.clone().deactivate(1, "admin").unwrap();
    let push = node.guard_push(SlotPush { weight: create_weight(2.0), ..create_run_push(1) }, 1);
    let write_id = node.push(push.clone()).unwrap().slots.write_id;
    let repetition = node.write(|it| it.confirm_activation(get_id(1))).unwrap().slots;
    assert_eq!((repetition.write_id, repetition.is_foreign_batch), (write_id, true));
    // An unchanged activation awaits its own repetition, or before the finalization the slot's head.
    for has_rollback_slot in [true, false] {
        let (requester, guard) = (create_requester("a"), SlotGuard::default());
        let activation = node.clone().write(|it| {
            SlotPlanner { has_rollback_slot, ..it }.plan_activation(
                get_id(1),
                None,
                &requester,
                guard,
            )
        });
        let Plan { is_duplicate, slots, .. } = activation.unwrap();
        assert!(is_duplicate && slots.write_id.is_some());
        assert_eq!(slots.write_id == write_id, !has_rollback_slot);
        assert_eq!(slots.is_foreign_batch, !has_rollback_slot);
    }
    node.store_records(&deactivation.records);
    assert_eq!(node.deactivate(1, "admin").unwrap().slots.write_id, None);
    let retry = node.push(push).unwrap().slots;
    assert_eq!((retry.write_id, retry.is_foreign_batch), (write_id, false));
}

#[test]
fn a_push_of_another_payload_beats_an_admins_concurrent_deactivation() {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    let concurrent = node.clone().push(create_run_push(2)).unwrap();
    node.deactivate(1, "admin").unwrap();
    node.store_records(&concurrent.records);
    assert_eq!(node.list_statuses([1, 2]), [INACTIVE, Status::Live]);
}

#[test]
fn a_restriction_of_a_replaced_contribution_names_the_replacement() {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    let stale_node = node.clone();
    let replacement = node.push(create_run_push(2)).unwrap();
    for plan in [node.deactivate(1, "admin"), node.activate(1, "admin", None)] {
        let mut stale_node = stale_node.clone();
        // The restriction is the first record.
        stale_node.store_records(&plan.unwrap().records[..1]);
        assert_eq!(stale_node.get_set().get_missing_prerequisites().len(), 1);
        stale_node.store_records(&replacement.records);
        assert!(stale_node.get_set().get_missing_prerequisites().is_empty());
    }
}

/// Returns the records as an earlier build writes them.
fn remove_details(records: &[Record]) -> Vec<Record> {
    records.iter().map(|record| Record::new(0, &record.decode_operation().unwrap())).collect()
}

#[test]
fn an_activation_without_an_observed_sequence_is_not_cancelled() {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    node.store_records(&remove_details(&node.clone().deactivate(1, "admin").unwrap().records));
    node.store_records(&remove_details(&node.clone().activate(1, "admin", None).unwrap().records));
    assert_eq!(node.list_statuses([1]), [Status::Live]);
    node.activate(1, "a", None).unwrap();
}

#[test]
fn a_deactivation_cancels_a_concurrent_activation_at_an_earlier_release() {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    let activation = node.clone().activate(1, "a", create_weight(2.0)).unwrap();
    node.deactivate(1, "admin").unwrap();
    node.store_records(&remove_details(&activation.records));
    assert_eq!(node.list_statuses([1]), [Status::Inactive { is_conflict: true }]);
    node.activate(1, "admin", None).unwrap();
    assert_eq!(node.list_statuses([1]), [Status::Live]);
}

fn deactivate_as_admin(node: &mut Node, payload: u8, request_number: u8) -> Vec<Record> {
    let guard = SlotGuard { head: None, request_id: Some(Hash([request_number; 32])) };
    let (id, requester) = (get_id(payload), create_requester("admin"));
    node.write(|planner| planner.plan_deactivation(id, &requester, guard)).unwrap().records
}

#[test]
fn a_lift_removes_only_the_restrictions_that_it_has_observed() {
    for (is_restricted_before, cycle_count) in [(false, 1), (false, 3), (true, 1)] {
        let mut node = Node::new();
        node.push(create_run_push(1)).unwrap();
        if is_restricted_before {
            deactivate_as_admin(&mut node, 1, 0);
        }
        let (mut other_side, mut other_records) = (node.clone(), Vec::new());
        for request_number in 0..cycle_count {
            other_records.extend(deactivate_as_admin(&mut other_side, 1, request_number));
            other_records.extend(other_side.activate(1, "admin", None).unwrap().records);
        }
        other_records.extend(other_side.activate(1, "a", create_weight(2.0)).unwrap().records);
        other_side.store_records(&deactivate_as_admin(&mut node, 1, 9));
        other_records.reverse();
        node.store_records(&other_records);
        assert_eq!(node.get_set(), other_side.get_set());

        assert_eq!(node.list_statuses([1]), [Status::Inactive { is_conflict: true }]);
        assert!(node.activate(1, "a", None).is_err());
        node.activate(1, "admin", None).unwrap();
        node.activate(1, "a", create_weight(3.0)).unwrap();
        assert_eq!(node.get_weight(1), create_weight(3.0));
    }
}

#[test]
fn a_delayed_attempt_of_a_deactivation_is_not_another_restriction() {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    let stale_node = node.clone();
    let first_records = deactivate_as_admin(&mut node, 1, 1);
    node.activate(1, "admin", None).unwrap();
    node.activate(1, "a", create_weight(2.0)).unwrap();
    for record_count in [0, 1] {
        let mut stale_node = stale_node.clone();
        stale_node.store_records(&first_records[..record_count]);
        for record in deactivate_as_admin(&mut stale_node, 1, 1) {
            // The first byte is the timestamp, which differs between attempts.
            node.store_records(&[Record::from_bytes(&[&[7], &record.as_bytes()[1..]].concat())]);
        }
        assert_eq!(node.get_weight(1), create_weight(2.0));
    }
}

#[test]
fn the_replacement_of_a_cancelled_plain_push_inherits_its_weight() {
    let mut node = Node::new();
    let weight = create_weight(0.25);
    node.push(SlotPush { weight, ..create_run_push(1) }).unwrap();
    let deactivation = node.clone().deactivate(1, "admin").unwrap();
    let (_, first_add) = node.get_set().get_tag(&get_id(1)).unwrap().decode_adds().next().unwrap();
    let add = Add { team: "b".into(), ..first_add };
    node.write(|planner| planner.plan_push(add, Default::default(), &create_requester("b")))
        .unwrap();
    node.store_records(&deactivation.records);
    node.push(create_push(2, "b", SlotTarget::Replaces(get_id(1)))).unwrap();
    assert_eq!([node.get_weight(1), node.get_weight(2)], [None, weight]);
}

#[test]
fn a_staging_fails_for_a_replaced_target_unless_it_is_a_retry() {
    let mut node = Node::new();
    [1, 2].into_iter().for_each(|payload| _ = node.push(create_run_push(payload)).unwrap());
    let create_staging = |payload, request_number| SlotPush {
        is_staged: true,
        guard: SlotGuard { head: None, request_id: Some(Hash([request_number; 32])) },
        ..create_push(payload, "a", SlotTarget::Replaces(get_id(2)))
    };
    [1, 4].into_iter().for_each(|payload| _ = node.push(create_staging(payload, 1)).unwrap());
    node.push(create_run_push(3)).unwrap();
    for payload in [1, 4] {
        let result = node.push(create_staging(payload, 2));
        assert!(matches!(result, Err(WriteError::Slot(SlotError::Replaced { .. }))));
        assert!(node.push(create_staging(payload, 1)).unwrap().is_duplicate);
    }
}

#[test]
fn a_delayed_push_fails_only_after_a_deactivation_of_its_own_tensors() {
    for (is_staged, team) in [(true, "a"), (true, "admin"), (false, "a"), (false, "admin")] {
        let mut node = Node::new();
        let target = SlotTarget::Named("other".into());
        node.push(SlotPush { is_staged, ..create_push(1, "a", target) }).unwrap();
        let requester = Requester { team: "a".into(), is_admin: team == "admin" };
        let push = SlotPush { requester, ..create_run_push(1) };
        let delayed = [push.clone(), create_run_push(2)].map(|push| node.guard_push(push, 1));
        node.deactivate(1, team).unwrap();
        let [same, other] = delayed.map(|push| node.clone().push(push).err());
        let error = SlotError::UnobservedDeactivation { contribution_id: get_id(1) };
        assert_eq!([same, other], [Some(error.into()), None]);
        node.push(node.guard_push(push, 2)).unwrap();
        assert_eq!(node.list_statuses([1]), [Status::Live]);
    }
}

#[test]
fn equal_pushes_are_one_write_despite_a_deactivation_between_their_head_reads() {
    let mut node = Node::new();
    node.push_plain(3, "b");
    let create_rank_push = |node: &Node| {
        let mut push = node.guard_push(create_run_push(1), 0);
        push.guard.request_id = None;
        push
    };
    let first = create_rank_push(&node);
    node.deactivate(3, "b").unwrap();
    let second = create_rank_push(&node);
    node.push(first).unwrap();
    node.push(create_run_push(2)).unwrap();
    assert!(node.push(second).unwrap().is_duplicate);
}

fn list_rollback_heads(node: &Node, version: &ContributionSet) -> BTreeSet<Hash> {
    let set = node.get_set();
    let assignment = set.assign_slots(version, &Default::default()).unwrap();
    set.list_rollback_heads(&set.plan_rollback(version, &assignment)).into_iter().collect()
}

fn write_rollback(
    node: &mut Node,
    version: &ContributionSet,
    heads: &BTreeSet<Hash>,
) -> Result<Plan, WriteError> {
    node.write(|it| it.plan_rollback(version, &Default::default(), heads, Hash::default()))
}

#[test]
fn a_delayed_rollback_keeps_the_deactivation_of_a_replaced_contribution() {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    let version = node.get_live_set();
    node.push(create_run_push(2)).unwrap();
    let heads = list_rollback_heads(&node, &version);
    node.deactivate(1, "admin").unwrap();
    let request_id = Hash([1; 32]);
    let plan = node.write(|it| it.plan_rollback(&version, &Default::default(), &heads, request_id));
    let slots = plan.unwrap().slots;
    assert_eq!((slots.changed_count, slots.concurrent_count), (1, 1));
    let statuses = node.list_statuses([1, 2]);
    assert!(matches!(statuses, [Status::Inactive { is_conflict: false }, Status::Replaced { .. }]));
    assert!(node.get_set().is_activation_restricted(&create_run_push(1).payload.hash));

    let heads = list_rollback_heads(&node, &version);
    write_rollback(&mut node, &version, &heads).unwrap();
    assert_eq!(node.get_live_set(), version);
    assert!(write_rollback(&mut node, &version, &heads).unwrap().is_duplicate);
}

#[test]
fn a_delayed_rollback_keeps_a_deactivation_in_another_slot() {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    let (version, mut slots) = (node.get_live_set(), mergemesh_types::VersionSlots::default());
    let run_slots = node.get_set().list_slots(&get_id(1));
    slots.set_slots(&get_id(1), run_slots.iter().map(SlotKey::compute_prefix));
    node.push(create_run_push(2)).unwrap();
    node.push(create_push(1, "a", SlotTarget::Named("other".into()))).unwrap();
    let list_heads = |set: &OrSet| {
        let writes = set.plan_rollback(&version, &set.assign_slots(&version, &slots).unwrap());
        BTreeSet::from_iter(set.list_rollback_heads(&writes))
    };
    let heads = list_heads(node.get_set());
    node.deactivate(1, "a").unwrap();
    let plan = node.write(|it| it.plan_rollback(&version, &slots, &heads, Hash([1; 32])));
    assert_eq!(plan.unwrap().slots.concurrent_count, 1);
    assert_eq!(node.list_statuses([1]), [INACTIVE]);

    let heads = list_heads(node.get_set());
    node.write(|it| it.plan_rollback(&version, &slots, &heads, Hash::default())).unwrap();
    assert_eq!(node.get_live_set(), version);
}

#[test]
fn a_rollback_names_the_restriction_that_has_emptied_another_slot() {
    let mut node = Node::new();
    node.push_plain(1, "a");
    let deactivation = node.clone().deactivate(1, "admin").unwrap().records;
    node.activate(1, "a", create_weight(2.0)).unwrap();
    node.push(create_run_push(2)).unwrap();
    let (restriction, other_records) = deactivation.split_at(1);
    node.store_records(other_records);
    let mut stale_node = node.clone();
    node.store_records(restriction);
    let version = ContributionSet::default();
    let heads = list_rollback_heads(&node, &version);
    let plan = write_rollback(&mut node, &version, &heads).unwrap();

    let is_ready = |node: &Node| {
        let set = node.get_set();
        let batch = set.find_batch(plan.slots.write_id.unwrap()).unwrap();
        set.list_rollback_prerequisites(batch).iter().all(|it| set.has_rollback_prerequisite(*it))
    };
    stale_node.store_records(&plan.records);
    assert!(stale_node.get_live_set() != version && !is_ready(&stale_node));
    stale_node.store_records(restriction);
    assert!(stale_node.get_live_set() == version && is_ready(&stale_node));
}

#[test]
fn an_activation_that_beats_a_rollback_is_a_conflict_until_the_next_write() {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    let version = ContributionSet::default();
    let (mut other_side, heads) = (node.clone(), list_rollback_heads(&node, &version));
    write_rollback(&mut node, &version, &heads).unwrap();
    node.store_records(&other_side.activate(1, "a", create_weight(2.0)).unwrap().records);
    assert!(node.get_set().has_weight_conflict(&get_id(1)));
    for is_deactivated in [false, true] {
        let mut node = node.clone();
        if is_deactivated {
            node.deactivate(1, "a").unwrap();
        }
        node.activate(1, "a", None).unwrap();
        assert!(!node.get_set().has_weight_conflict(&get_id(1)));
    }
}

#[test]
fn a_rollback_whose_record_arrives_late_undoes_no_push() {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    let version = node.get_live_set();
    node.push(create_run_push(2)).unwrap();
    let heads = list_rollback_heads(&node, &version);
    let rollback = write_rollback(&mut node.clone(), &version, &heads).unwrap();
    node.push(create_run_push(3)).unwrap();
    node.store_records(&rollback.records);
    assert_eq!(node.list_statuses([1, 3]), [Status::Inactive { is_conflict: true }, Status::Live]);
}

#[test]
fn repeated_deactivations_do_not_enlarge_later_plans() {
    let mut node = Node::new();
    [1, 2].into_iter().for_each(|payload| _ = node.push(create_run_push(payload)).unwrap());
    let plans = Vec::from_iter((0..200).map(|_| node.deactivate(1, "admin").unwrap().records));
    assert_eq!(plans[199].len(), plans[99].len());
    let mut survivor = Node::new();
    survivor.store_records(&plans[199]);
    assert_eq!(survivor.list_statuses([1]), [INACTIVE]);
    assert!(survivor.get_set().is_activation_restricted(&create_blob(1).hash));
}

/// Returns a node with contribution 1 in slot `run`, and the records of a rollback that removes it.
fn plan_removing_rollback() -> (Node, Vec<Record>) {
    let mut node = Node::new();
    let version = node.get_live_set();
    node.push(create_run_push(1)).unwrap();
    let heads = list_rollback_heads(&node, &version);
    let records = write_rollback(&mut node.clone(), &version, &heads).unwrap().records;
    (node, records)
}

#[test]
fn a_concurrent_replacement_overrides_a_removal_by_a_rollback() {
    let (mut node, rollback) = plan_removing_rollback();
    let mut other_side = node.clone();
    node.store_records(&rollback);
    assert_eq!(node.list_statuses([1]), [INACTIVE]);
    node.store_records(&other_side.push(create_run_push(2)).unwrap().records);

    // The data of an earlier release keeps its meaning.
    let mut upgraded = other_side.clone();
    upgraded.store_records(&[Record::new(0, &rollback[0].decode_operation().unwrap())]);
    assert_eq!(upgraded.list_statuses([1]), [INACTIVE]);

    other_side.store_records(&rollback);
    assert_eq!(node.get_set(), other_side.get_set());
    assert!(matches!(node.list_statuses([1, 2]), [Status::Replaced { .. }, Status::Live]));
    node.deactivate(1, "a").unwrap();
    assert_eq!(node.list_statuses([1]), [INACTIVE]);
}

#[test]
fn a_deactivation_or_a_staging_keeps_what_a_rollback_removes_and_a_push_replaces() {
    let (node, rollback) = plan_removing_rollback();
    let replacement = node.clone().push(create_run_push(2)).unwrap().records;
    for observed in [&[][..], &rollback, &replacement] {
        for is_staging in [false, true].into_iter().filter(|it| !it || !observed.is_empty()) {
            let mut node = node.clone();
            node.store_records(observed);
            match is_staging {
                true => node.push(SlotPush { is_staged: true, ..create_run_push(1) }).unwrap(),
                false => node.deactivate(1, "a").unwrap(),
            };
            node.store_records(&rollback);
            node.store_records(&replacement);
            assert_eq!(node.list_statuses([1]), [INACTIVE]);
        }
    }
}

#[test]
fn a_deactivation_after_one_rollback_counts_for_a_concurrent_rollback() {
    let (node, _) = plan_removing_rollback();
    let version = ContributionSet::default();
    let heads = list_rollback_heads(&node, &version);
    let replacement = node.clone().push(create_run_push(2)).unwrap().records;
    let rollbacks = [1, 2].map(|byte| {
        let (slots, request_id) = (Default::default(), Hash([byte; 32]));
        node.clone().write(|it| it.plan_rollback(&version, &slots, &heads, request_id)).unwrap()
    });
    for index in 0..2 {
        let mut node = node.clone();
        node.store_records(&rollbacks[index].records);
        node.deactivate(1, "a").unwrap();
        node.store_records(&rollbacks[1 - index].records);
        node.store_records(&replacement);
        assert_eq!(node.list_statuses([1]), [INACTIVE]);
    }
}

#[test]
fn a_rollback_plan_of_an_earlier_release_fails_only_for_a_deactivated_contribution() {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    let version = node.get_live_set();
    node.push(create_run_push(2)).unwrap();
    let slots = node.get_set().list_slots(&get_id(1));
    let heads = slots.iter().map(|slot| node.get_set().get_slot_head(slot)).collect();
    // An earlier release runs only in a fleet without the rollback slot.
    let roll_back = |planner: SlotPlanner| {
        let planner = SlotPlanner { has_rollback_slot: false, ..planner };
        planner.plan_rollback(&version, &Default::default(), &heads, Hash::default())
    };
    assert_eq!(node.clone().write(roll_back).unwrap().slots.changed_count, 1);
    node.deactivate(1, "admin").unwrap();
    let error = SlotError::UnobservedDeactivation { contribution_id: get_id(1) };
    assert_eq!(node.write(roll_back).err(), Some(error.into()));
}

#[test]
fn a_concurrent_move_and_replacement_override_only_the_rollback_of_a_finalized_fleet() {
    for (is_finalized, expected) in [(true, REPLACED), (false, INACTIVE)] {
        let (mut node, version) = (Node::new(), ContributionSet::default());
        node.push_plain(1, "a");
        let heads = list_rollback_heads(&node, &version);
        let rollback = node.clone().write(|planner| {
            let planner = SlotPlanner { is_finalized, ..planner };
            planner.plan_rollback(&version, &Default::default(), &heads, Hash::default())
        });
        let rollback = rollback.unwrap().records;
        assert_eq!(rollback[0].is_unleased(), is_finalized);

        // Either kind yields to a replacement of the head that it has observed.
        let mut replacing_node = node.clone();
        replacing_node.push(create_push(2, "a", SlotTarget::Replaces(get_id(1)))).unwrap();
        replacing_node.store_records(&rollback);
        assert_eq!(replacing_node.list_statuses([1]), [REPLACED]);

        node.push(create_run_push(1)).unwrap();
        node.push(create_run_push(2)).unwrap();
        node.store_records(&rollback);
        assert_eq!(node.list_statuses([1]), [expected]);
    }
}

#[test]
fn an_activation_ends_the_weight_conflict_of_two_plain_pushes() {
    let mut node = Node::new();
    let record = node.push_plain(1, "a").records.pop().unwrap();
    let add = record.decode_operation().and_then(Operation::into_add).unwrap();
    let add = Add { weight: create_weight(0.5).unwrap(), ..add };
    node.store_records(&[Record::new(1, &Operation::Add(add))]);
    assert!(node.get_set().has_weight_conflict(&get_id(1)));
    for is_duplicate in [false, true] {
        assert_eq!(node.activate(1, "a", None).unwrap().is_duplicate, is_duplicate);
        assert!(!node.get_set().has_weight_conflict(&get_id(1)));
        assert_eq!(node.get_weight(1), Some(Weight::ONE));
    }
}

#[test]
fn a_delayed_request_undoes_no_write_that_has_left_the_value_unchanged() {
    type Request = Box<dyn Fn(&mut Node) -> Result<Plan, WriteError>>;
    /// Each function reads the heads of a request, and returns that.
    type Client = fn(&Node, u8) -> Request;
    fn read_guard(node: &Node, payload: u8, number: u8) -> SlotGuard {
        let head = node.get_set().get_contribution_head(&get_id(payload));
        SlotGuard {
            head: Some(node.get_set().create_client_head(head)),
            request_id: Some(Hash([number; 32])),
        }
    }
    let push: Client = |node, payload| {
        let push = node.guard_push(create_run_push(payload), 10 + payload);
        Box::new(move |node| node.push(push.clone()))
    };
    let activate: Client = |node, payload| {
        let (guard, team) = (read_guard(node, payload, 20), create_requester("a"));
        Box::new(move |node| {
            node.write(|it| it.plan_activation(get_id(payload), None, &team, guard))
        })
    };
    let deactivate: Client = |node, payload| {
        let (guard, team) = (read_guard(node, payload, 30), create_requester("a"));
        Box::new(move |node| node.write(|it| it.plan_deactivation(get_id(payload), &team, guard)))
    };
    let deactivate_team: Client = |node, payload| {
        let (set, id) = (node.get_set(), get_id(payload));
        let request = crate::TeamRequest {
            pool_id: create_definition().compute_pool_id(),
            team: "a".into(),
            contribution_ids: [id].into(),
            heads: [set.get_contribution_head(&id), set.get_rollback_head()].into(),
            requester: create_requester("a"),
        };
        Box::new(move |node| node.write(|it| it.plan_team_deactivation(&request)))
    };
    let roll_back: Client = |node, payload| {
        let saved = node.get_set().get_saved_by_id(&get_id(payload)).unwrap();
        let version = ContributionSet::from_iter([saved.contribution]);
        let heads = list_rollback_heads(node, &version);
        let id = super::compute_write_id(&heads);
        Box::new(move |node| {
            node.write(|it| it.plan_rollback(&version, &Default::default(), &heads, id))
        })
    };
    let delayed_requests =
        [(push, 3), (activate, 1), (deactivate, 2), (deactivate_team, 2), (roll_back, 1)];
    for (index, (read_delayed, payload)) in delayed_requests.into_iter().enumerate() {
        for read_unchanged in [push, activate, roll_back] {
            let mut node = Node::new();
            [1, 2].into_iter().for_each(|payload| _ = node.push(create_run_push(payload)).unwrap());
            let (version, delayed) = (node.get_live_set(), read_delayed(&node, payload));
            let unchanged = read_unchanged(&node, 2);
            assert!(unchanged(&mut node).unwrap().is_duplicate);
            let _result = delayed(&mut node);
            assert_eq!(node.get_live_set(), version, "delayed request {index}");

            // Neither the retry nor the repeated command is affected.
            let repeated = read_delayed(&node, payload);
            unchanged(&mut node).unwrap();
            repeated(&mut node).unwrap();
            assert_ne!(node.get_live_set(), version, "repeated request {index}");
        }
    }
}

#[test]
fn a_push_that_leaves_the_value_unchanged_beats_a_concurrent_deactivation() {
    let mut node = Node::new();
    node.push(create_run_push(1)).unwrap();
    let deactivation = node.clone().deactivate(1, "a").unwrap();
    node.push(node.guard_push(create_run_push(1), 1)).unwrap();
    node.store_records(&deactivation.records);
    assert_eq!(node.list_statuses([1]), [Status::Live]);
    assert!(node.get_set().has_weight_conflict(&get_id(1)));
}

#[test]
fn an_equal_push_succeeds_after_one_that_has_left_the_value_unchanged() {
    let mut node = Node::new();
    let [first, slow] = [1, 2].map(|number| node.guard_push(create_run_push(1), number));
    node.push(first).unwrap();
    node.push(node.guard_push(create_run_push(1), 3)).unwrap();
    assert!(node.push(slow).unwrap().is_duplicate);
}

/// Asserts that a delayed removal of payload 1 has the same result before and after `repeat_write`.
fn assert_removal_order_is_irrelevant(target: SlotTarget, repeat_write: fn(&mut Node)) {
    for is_replacement in [false, true] {
        let mut node = Node::new();
        match &target {
            SlotTarget::Implicit => _ = node.push_plain(1, "a"),
            target => _ = node.push(create_push(1, "a", target.clone())).unwrap(),
        }
        let (set, id) = (node.get_set(), get_id(1));
        let head = Some(set.create_client_head(set.get_contribution_head(&id)));
        let guard = SlotGuard { head, request_id: Some(Hash([1; 32])) };
        let remove_payload = |node: &mut Node| match is_replacement {
            true => node.push(SlotPush { guard, ..create_push(2, "a", SlotTarget::Replaces(id)) }),
            false => node.write(|it| it.plan_deactivation(id, &create_requester("a"), guard)),
        };
        let mut delayed = node.clone();
        remove_payload(&mut node).unwrap();
        repeat_write(&mut node);
        repeat_write(&mut delayed);
        let _result = remove_payload(&mut delayed);
        assert_eq!(
            delayed.get_live_set(),
            node.get_live_set(),
            "the delayed removal has undone a later write (is_replacement: {is_replacement})"
        );
    }
}

#[test]
fn a_repeated_plain_push_has_the_same_result_with_a_delayed_removal() {
    assert_removal_order_is_irrelevant(SlotTarget::Implicit, |node| _ = node.push_plain(1, "a"));
}

#[test]
fn a_repeated_slot_push_without_a_guard_has_the_same_result_with_a_delayed_removal() {
    let repeat_push = |node: &mut Node| _ = node.push(create_run_push(1)).unwrap();
    assert_removal_order_is_irrelevant(create_run_push(1).target, repeat_push);
}

#[test]
fn a_delayed_removal_undoes_no_unchanged_activation_without_a_guard() {
    let activate = |node: &mut Node| _ = node.activate(1, "a", None).unwrap();
    assert_removal_order_is_irrelevant(create_run_push(1).target, activate);
}
