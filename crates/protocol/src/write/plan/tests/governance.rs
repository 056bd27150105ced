//! Removals and channels stay available, and no delayed write undoes a deactivation.

use mergemesh_crdt::Pin;
use mergemesh_types::Policy;

use super::*;
use crate::{SlotError, SlotPush, SlotTarget, TeamRequest, write::error::PoolError};

pub(super) fn create_slot_push(pool_id: Hash, payload: u8, is_staged: bool) -> SlotPush {
    SlotPush {
        pool_id,
        payload: BlobRef { hash: Hash([payload; 32]), size: 8 },
        revision: Some(0),
        weight: None,
        label: None,
        details: Default::default(),
        requester: create_requester("vision"),
        target: SlotTarget::Named("run".into()),
        is_staged,
        guard: SlotGuard::default(),
    }
}

pub(super) fn commit_slot_push(
    node: &mut Node,
    pool_id: Hash,
    payload: u8,
    is_staged: bool,
) -> Hash {
    commit_write(node, WriteRequest::SlotPush(create_slot_push(pool_id, payload, is_staged))).0
}

pub(super) fn create_deactivation(
    pool_id: Hash,
    contribution_id: Hash,
    team: &str,
    guard: SlotGuard,
) -> WriteRequest {
    WriteRequest::Deactivate { pool_id, contribution_id, requester: create_requester(team), guard }
}

fn create_team_deactivation(pool_id: Hash, contribution_id: Hash) -> WriteRequest {
    WriteRequest::DeactivateTeam(TeamRequest {
        pool_id,
        team: "vision".into(),
        contribution_ids: [contribution_id].into(),
        heads: BTreeSet::new(),
        requester: create_requester("admin"),
    })
}

pub(super) fn create_policy_change(node: &Node, pool_id: Hash, policy: Policy) -> WriteRequest {
    let head = node.records.get_pools().get_pool(&pool_id).unwrap().policy.get_head_id();
    WriteRequest::SetPolicy { pool_id, head, request_id: None, team: "admin".into(), policy }
}

#[test]
fn a_delayed_activation_fails_after_the_deactivation_of_a_staged_or_replaced_contribution() {
    for is_staged in [true, false] {
        let mut node = create_node(&[]);
        let (pool_id, _) = create_pool(&mut node, 0);
        let id = commit_slot_push(&mut node, pool_id, 2, is_staged);
        commit_slot_push(&mut node, pool_id, 3, false);
        let read_guard = |node: &Node| {
            let set = &node.records.get_pools().get_pool(&pool_id).unwrap().contributions;
            SlotGuard { head: Some(set.get_contribution_head(&id)), request_id: None }
        };
        let create_activation = |guard| {
            let requester = create_requester("admin");
            WriteRequest::Activate { pool_id, contribution_id: id, weight: None, requester, guard }
        };
        for team in [Some("vision"), Some("vision"), None, Some("admin")] {
            let guard = read_guard(&node);
            let deactivation = match team {
                Some(team) => create_deactivation(pool_id, id, team, guard),
                None => create_team_deactivation(pool_id, id),
            };
            commit_write(&mut node, deactivation.clone());
            let error = node.plan_write(&create_activation(guard)).err();
            assert!(matches!(error, Some(WriteError::Slot(SlotError::HeadMismatch { .. }))));

            let guard = read_guard(&node);
            commit_write(&mut node, deactivation);
            assert_eq!(read_guard(&node), guard);
        }
        assert!(!node.plan_write(&create_activation(read_guard(&node))).unwrap().is_duplicate);
    }
}

#[test]
fn an_admins_deactivation_of_a_team_restricts_after_the_teams_equal_request() {
    let mut node = create_node(&[]);
    let (pool_id, _) = create_pool(&mut node, 0);
    let id = commit_slot_push(&mut node, pool_id, 2, false);
    let set = &node.records.get_pools().get_pool(&pool_id).unwrap().contributions;
    let head = set.get_contribution_head(&id);
    let is_restricted = ["vision", "admin"].map(|team| {
        let request = TeamRequest {
            pool_id,
            team: "vision".into(),
            contribution_ids: [id].into(),
            heads: [head].into(),
            requester: create_requester(team),
        };
        commit_write(&mut node, WriteRequest::DeactivateTeam(request));
        let set = &node.records.get_pools().get_pool(&pool_id).unwrap().contributions;
        set.is_activation_restricted(&Hash([2; 32]))
    });
    assert_eq!(is_restricted, [false, true]);
}

/// Returns an admin's request for all contributions of the team `vision`, with their current heads.
fn read_team_request(node: &Node, pool_id: Hash) -> TeamRequest {
    let set = &node.records.get_pools().get_pool(&pool_id).unwrap().contributions;
    let contribution_ids = BTreeSet::from_iter(set.iter_tags(None).map(|(id, _)| *id));
    let memberships = contribution_ids.iter().flat_map(|id| set.list_memberships(id));
    let heads = memberships.filter(|own| own.is_live()).map(|own| set.get_slot_head(&own.slot));
    let (heads, requester) = (heads.collect(), create_requester("admin"));
    TeamRequest { pool_id, team: "vision".into(), contribution_ids, heads, requester }
}

fn commit_activation(node: &mut Node, pool_id: Hash, contribution_id: Hash, team: &str) {
    let (requester, guard) = (create_requester(team), SlotGuard::default());
    let weight = Some(0.5.try_into().unwrap());
    commit_write(
        node,
        WriteRequest::Activate { pool_id, contribution_id, weight, requester, guard },
    );
}

#[test]
fn an_admins_team_removal_keeps_no_contribution_that_was_activated_after_its_read() {
    for index in 0..3 {
        for is_retraction in [false, true] {
            let (mut node, pool_id) = create_finalized_node();
            // A staged, a replaced and a live contribution.
            let contribution_id =
                [(2, true), (3, false), (4, false)].map(|(payload, is_staged)| {
                    commit_slot_push(&mut node, pool_id, payload, is_staged)
                })[index];
            let request = read_team_request(&node, pool_id);
            commit_activation(&mut node, pool_id, contribution_id, "vision");
            if is_retraction {
                commit_write(&mut node, WriteRequest::RetractTeam(request));
            } else {
                let error = node.plan_write(&WriteRequest::DeactivateTeam(request)).err();
                assert_eq!(error, Some(SlotError::UnobservedActivation { contribution_id }.into()));
                let repeated = read_team_request(&node, pool_id);
                commit_write(&mut node, WriteRequest::DeactivateTeam(repeated));
            }
            let set = &node.records.get_pools().get_pool(&pool_id).unwrap().contributions;
            assert_eq!(set.get_live_count(), 0);
        }
    }
}

#[test]
fn the_retry_of_a_team_deactivation_without_a_batch_keeps_an_admins_later_activation() {
    let (mut node, pool_id) = create_finalized_node();
    let id = commit_slot_push(&mut node, pool_id, 2, true);
    let request = WriteRequest::DeactivateTeam(read_team_request(&node, pool_id));
    commit_write(&mut node, request.clone());
    commit_activation(&mut node, pool_id, id, "admin");
    commit_write(&mut node, request);
    let set = &node.records.get_pools().get_pool(&pool_id).unwrap().contributions;
    assert_eq!(set.get_status(&id), Some(mergemesh_crdt::Status::Live));
}

#[test]
fn a_frozen_pool_confirms_a_repeated_deactivation_without_a_new_record() {
    let mut node = create_node(&[]);
    let (pool_id, _) = create_pool(&mut node, 0);
    let id = commit_slot_push(&mut node, pool_id, 2, false);
    let deactivation = create_deactivation(pool_id, id, "vision", SlotGuard::default());
    let (_, records) = commit_write(&mut node, deactivation.clone());
    let freeze = create_policy_change(&node, pool_id, Policy { freeze: true, ..Policy::default() });
    commit_write(&mut node, freeze);
    assert!(node.plan_write(&deactivation).unwrap().records.iter().all(|it| records.contains(it)));
}

#[test]
fn a_block_list_above_the_limit_may_stay_but_not_grow() {
    let (pool_id, creation) = create_pool(&mut create_node(&[]), 0);
    let plan_block = |node: &Node, indexes: std::ops::Range<u32>| {
        let policy =
            Policy { block: indexes.map(|it| it.to_string()).collect(), ..Policy::default() };
        node.plan_write(&create_policy_change(node, pool_id, policy)).map(|plan| plan.records)
    };
    let create_error =
        |team_count, limit| Err(PoolError::TooManyBlockedTeams { team_count, limit }.into());
    let node = create_node(&[&creation]);
    assert_eq!(plan_block(&node, 0..301), create_error(301, 300));
    let [left, right] = [0..151, 151..302].map(|indexes| plan_block(&node, indexes).unwrap());
    let node = create_node(&[&left, &right]);
    assert!(plan_block(&node, 0..302).is_ok());
    assert_eq!(plan_block(&node, 0..303), create_error(303, 302));
}

#[test]
fn a_block_list_that_exceeds_a_record_prevents_no_other_change() {
    let (pool_id, creation) = create_pool(&mut create_node(&[]), 0);
    let get_policy = |node: &Node| {
        node.records.get_pools().get_pool(&pool_id).unwrap().policy.get_policy().unwrap().clone()
    };
    let list_teams = |prefix| (0..300).map(|index| format!("{prefix}{index:063}")).collect();
    let (writers, promoters) = (Some(list_teams("w")), Some(list_teams("p")));
    let [left, right] = ["a", "b"].map(|prefix| {
        let (mut node, block) = (create_node(&[&creation]), list_teams(prefix));
        let (writers, promoters) = (writers.clone(), promoters.clone());
        let policy = Policy { writers, promoters, block, ..Policy::default() };
        let change = create_policy_change(&node, pool_id, policy);
        commit_write(&mut node, change).1
    });
    let mut node = create_node(&[&left, &right]);
    let combined = get_policy(&node);
    assert_eq!(combined.block.len(), 600);
    for policy in [
        Policy { freeze: true, ..combined.clone() },
        combined.clone(),
        Policy { block: BTreeSet::new(), ..combined },
    ] {
        let change = create_policy_change(&node, pool_id, policy.clone());
        let (_, records) = commit_write(&mut node, change.clone());
        let retry = node.plan_write(&change).unwrap();
        assert!(retry.is_duplicate);
        for node in [&node, &create_node(&[&records]), &create_node(&[&retry.records])] {
            assert_eq!(get_policy(node), policy);
        }
        assert!(!node.records.get_pools().get_pool(&pool_id).unwrap().policy.has_conflict());
    }
}

#[test]
fn every_removal_but_a_retraction_leases_the_base_unless_it_is_lost() {
    let mut node = create_node(&[]);
    let (pool_id, _) = create_pool(&mut node, 0);
    let id = commit_slot_push(&mut node, pool_id, 2, false);
    let (name, team) = ("release".to_owned(), "admin".to_owned());
    let pin = Pin {
        pool_id,
        name: name.clone(),
        set_digest: id,
        revision: 0,
        model: BLOB,
        manifest: BLOB,
        team,
    };
    node.records.restore_records(&[Record::new(0, &Operation::Pin(pin))]);
    for request in [
        create_retraction(pool_id, id, "admin"),
        create_deactivation(pool_id, id, "admin", SlotGuard::default()),
        WriteRequest::DeactivateTeam(read_team_request(&node, pool_id)),
        WriteRequest::Unpin { pool_id, name, set_digest: None, revision: None, head: None },
    ] {
        let plan = node.plan_write(&request).unwrap();
        if matches!(request, WriteRequest::Retract { .. }) {
            assert!(plan.blobs.is_empty());
        } else {
            assert!(plan.blobs.iter().any(|it| Some(it.blob) == plan.base), "{request:?}");
            assert!(request.allows_lost_base(), "{request:?}");
        }
    }
}

#[test]
fn a_deactivation_and_its_repetition_lease_the_payload_and_carry_its_add() {
    for is_team_wide in [false, true] {
        let mut node = create_node(&[]);
        let (pool_id, _) = create_pool(&mut node, 0);
        let id = commit_slot_push(&mut node, pool_id, 2, false);
        let set = &node.records.get_pools().get_pool(&pool_id).unwrap().contributions;
        let (head, payload) = (set.get_contribution_head(&id), set.get_saved_by_id(&id));
        let payload = payload.unwrap().get_payload();
        let mut request = match is_team_wide {
            true => create_team_deactivation(pool_id, id),
            false => create_deactivation(pool_id, id, "vision", SlotGuard::default()),
        };
        for heads in [BTreeSet::from([head]), [head].into(), [].into()] {
            if let WriteRequest::DeactivateTeam(request) = &mut request {
                request.heads = heads;
            }
            let plan = node.plan_write(&request).unwrap();
            assert!(plan.blobs.iter().any(|leased| leased.blob == payload && leased.is_awaited));
            let survivor = create_node(&[&plan.records]);
            let pools = survivor.records.get_pools();
            let status = pools.get_pool(&pool_id).unwrap().contributions.get_status(&id);
            assert_eq!(status, Some(mergemesh_crdt::Status::Inactive { is_conflict: false }));
            assert!(pools.is_referenced(&payload.hash));
            node.records.restore_records(&plan.records);
        }
    }
}

#[test]
fn one_team_cannot_take_the_channels_of_other_teams_and_admins() {
    let mut node = create_node(&[]);
    let (pool_id, _) = create_pool(&mut node, 0);
    let channel_counts = ["vision", "speech", "admin", "text"].map(|team| {
        (0..1000).position(|index| {
            let name = format!("{team}-{index}");
            let request = PromoteRequest { name, ..create_promotion(&node, pool_id, 2, team) };
            let plan = node.plan_write(&WriteRequest::Promote(request.into()));
            plan.map(|plan| node.records.restore_records(&plan.records)).is_err()
        })
    });
    assert_eq!(channel_counts, [300, 5, 295, 0].map(Some));
}

#[test]
fn the_deactivation_of_a_team_keeps_all_but_its_lost_payloads_beside_concurrent_replacements() {
    let mut node = create_node(&[]);
    let (pool_id, _) = create_pool(&mut node, 0);
    let plain_id = commit_write(&mut node, create_push(pool_id, 0, "vision")).0;
    let id = commit_slot_push(&mut node, pool_id, 2, false);
    let set = &node.records.get_pools().get_pool(&pool_id).unwrap().contributions;
    let mut request = create_team_deactivation(pool_id, id);
    if let WriteRequest::DeactivateTeam(request) = &mut request {
        request.contribution_ids.insert(plain_id);
        request.heads = [id, plain_id].map(|id| set.get_contribution_head(&id)).into();
    }
    let plans = [id, plain_id].map(|lost_id| {
        let payload = set.get_saved_by_id(&lost_id).unwrap().get_payload();
        let previous = Plan { lost_ids: [payload.get_payload_id()].into(), ..Plan::default() };
        let plan = Planner::new(&node.records, 0).replan_write(&request, &previous).unwrap();
        let leased_ids = Vec::from_iter(plan.recalled.iter_payload_ids());
        assert!(matches!(leased_ids[..], [leased_id] if *leased_id != payload.get_payload_id()));
        plan
    });
    commit_slot_push(&mut node, pool_id, 3, false);
    let are_required = plans.map(|plan| {
        let mut pools = node.records.get_pools().clone();
        plan.records.iter().for_each(|record| _ = pools.apply(record));
        let set = &pools.get_pool(&pool_id).unwrap().contributions;
        assert_eq!(set.get_live_count(), 1);
        [id, plain_id].map(|id| set.get_status(&id).unwrap().is_required())
    });
    assert_eq!(are_required, [[false, true], [true, true]]);
}

#[test]
fn a_rate_is_refused_before_the_finalization() {
    let (pool_id, creation) = create_pool(&mut create_node(&[]), 0);
    let node = create_node(&[&creation]);
    let policy = Policy { max_rate: 100.try_into().ok(), ..Policy::default() };
    let result = node.plan_write(&create_policy_change(&node, pool_id, policy));
    assert_eq!(
        result.err(),
        Some(PoolError::RequiresFinalization { feature: "max-rate or require" }.into())
    );
}

#[test]
fn the_removal_of_each_owner_deactivates_a_shared_contribution() {
    use mergemesh_crdt::Status;
    let inactive = Status::Inactive { is_conflict: false };
    for (is_retraction, is_blocked) in [(true, true), (true, false), (false, true), (false, false)]
    {
        let (mut node, pool_id) = create_finalized_node();
        let teams = ["vision", "speech"];
        let [id, _] = teams.map(|team| commit_write(&mut node, create_push(pool_id, 0, team)).0);
        let block = teams.into_iter().filter(|_| is_blocked).map(str::to_owned).collect();
        let change = create_policy_change(&node, pool_id, Policy { block, ..Policy::default() });
        commit_write(&mut node, change);
        let states = teams.map(|team| {
            let set = &node.records.get_pools().get_pool(&pool_id).unwrap().contributions;
            let request = TeamRequest {
                pool_id,
                team: team.into(),
                contribution_ids: [id].into(),
                heads: set.list_slots(&id).iter().map(|slot| set.get_slot_head(slot)).collect(),
                requester: create_requester("admin"),
            };
            let create_request = if is_retraction {
                WriteRequest::RetractTeam
            } else {
                WriteRequest::DeactivateTeam
            };
            commit_write(&mut node, create_request(request));
            let set = &node.records.get_pools().get_pool(&pool_id).unwrap().contributions;
            (set.get_status(&id).unwrap(), set.is_activation_restricted(&BLOB.hash))
        });
        assert_eq!(states, [(Status::Live, false), (inactive, !is_retraction)]);
    }
}

#[test]
fn an_inherited_weight_is_refused_only_if_an_element_may_exceed_the_limit() {
    let (mut node, pool_id) = create_finalized_node();
    let create_request = |payload, weight: Option<Weight>| {
        let norm = Some(((1u64 << 40) as f32).try_into().unwrap());
        WriteRequest::SlotPush(SlotPush {
            weight,
            details: mergemesh_crdt::AddDetails { norm, ..Default::default() },
            ..super::overlap::create_slot_push(pool_id, payload, "run", None)
        })
    };
    commit_write(&mut node, create_request(2, Some(1000.0.try_into().unwrap())));
    commit_write(&mut node, create_request(3, None));
    commit_write(&mut node, create_request(4, Some(Weight::MAX)));
    let error = node.plan_write(&create_request(5, None)).err();
    assert!(matches!(error, Some(WriteError::Slot(SlotError::WeightRequired { .. }))));
}

#[test]
fn a_policy_does_not_refuse_the_retry_of_an_activation_without_a_guard() {
    let (mut node, pool_id) = create_finalized_node();
    let contribution_id = commit_slot_push(&mut node, pool_id, 2, true);
    let (requester, guard) = (create_requester("vision"), SlotGuard::default());
    let request =
        WriteRequest::Activate { pool_id, contribution_id, weight: None, requester, guard };
    commit_write(&mut node, request.clone());
    let change = create_policy_change(&node, pool_id, Policy { freeze: true, ..Policy::default() });
    commit_write(&mut node, change);
    let retry = node.plan_write(&request).unwrap();
    assert!(retry.is_duplicate);
    assert!(retry.records.iter().all(|it| node.records.get_stored().has_record(it.get_id())));
}
