//! A team's pin or promotion passes the checks of the activations that would publish its set.

use mergemesh_crdt::Pin;
use mergemesh_types::{ContributionSet, Policy};

use super::{
    governance::{commit_slot_push, create_deactivation, create_policy_change, create_slot_push},
    *,
};
use crate::{SlotError, SlotPush, write::PolicyError};

fn create_set(entries: &[(u8, f32)]) -> ContributionSet {
    let create_entry = |&(payload, weight): &(u8, f32)| Contribution {
        contribution_id: mergemesh_types::derive_contribution_id(&Hash([payload; 32]), 0),
        payload_hash: Hash([payload; 32]),
        weight: weight.try_into().unwrap(),
    };
    entries.iter().map(create_entry).collect()
}

fn create_pin_request(promotion: &PromoteRequest, head: Option<Hash>) -> WriteRequest {
    let PromoteRequest { pool_id, version, requester, contributions, .. } = promotion.clone();
    let PinnedVersion { set_digest, model, manifest } = version;
    let (name, team) = ("paper".to_owned(), requester.team.clone());
    let pin = Pin { pool_id, name, set_digest, revision: 0, model, manifest, team };
    WriteRequest::Pin {
        pin,
        is_digest_explicit: true,
        head,
        request_id: None,
        requester,
        contributions,
    }
}

/// Returns the error of a promotion of `entries`, which must also be that of a pin.
fn find_error(node: &Node, pool_id: Hash, team: &str, entries: &[(u8, f32)]) -> Option<WriteError> {
    let contributions = create_set(entries);
    let promotion = PromoteRequest { contributions, ..create_promotion(node, pool_id, 100, team) };
    let pin = create_pin_request(&promotion, None);
    let error = node.plan_write(&WriteRequest::Promote(promotion.into())).err();
    assert_eq!(node.plan_write(&pin).err(), error);
    error
}

#[test]
fn a_team_names_no_set_that_the_policy_would_refuse() {
    let (replaced, live, staged) = (2, 3, 4);
    let max_weight = Some(2.0.try_into().unwrap());
    for (policy, refused_entries, rule) in [
        (
            Policy { require_stage: true, ..Policy::default() },
            &[(staged, 1.0)][..],
            "require-stage",
        ),
        (Policy { require_stage: true, ..Policy::default() }, &[(live, 2.0)], "require-stage"),
        (Policy { max_weight, ..Policy::default() }, &[(staged, 100.0)], "max-weight"),
        (Policy { max_weight, ..Policy::default() }, &[(live, 100.0)], "max-weight"),
        (
            Policy { max_live: Some(1), ..Policy::default() },
            &[(live, 1.0), (staged, 1.0)],
            "max-live",
        ),
        (
            Policy { block: ["vision".into()].into(), ..Policy::default() },
            &[(staged, 1.0)],
            "block",
        ),
    ] {
        let (mut node, pool_id) = create_finalized_node();
        for payload in [replaced, live, staged] {
            commit_slot_push(&mut node, pool_id, payload, payload == staged);
        }
        assert_eq!(find_error(&node, pool_id, "serving", refused_entries), None);
        let change = create_policy_change(&node, pool_id, policy);
        commit_write(&mut node, change);
        let error = find_error(&node, pool_id, "serving", refused_entries).unwrap();
        assert!(matches!(&error, WriteError::Policy(cause) if cause.to_string().starts_with(rule)));
        assert_eq!(find_error(&node, pool_id, "admin", refused_entries), None);
        for entries in [&[][..], &[(live, 1.0)], &[(replaced, 1.0)]] {
            assert_eq!(find_error(&node, pool_id, "serving", entries), None, "{rule} {entries:?}");
        }
    }
}

#[test]
fn a_team_keeps_a_deactivated_contribution_in_its_channel_but_brings_none_back() {
    let (mut node, pool_id) = create_finalized_node();
    let id = commit_slot_push(&mut node, pool_id, 2, false);
    let create_move = |node: &Node, digest, entries: &[_], current_digest: u8| {
        WriteRequest::Promote(Box::new(PromoteRequest {
            contributions: create_set(entries),
            current_set: Some((Hash([current_digest; 32]), create_set(&[(2, 1.0)]))),
            guard: SlotGuard { head: None, request_id: Some(Hash([digest + current_digest; 32])) },
            ..create_promotion(node, pool_id, digest, "serving")
        }))
    };
    let first = create_move(&node, 10, &[(2, 1.0)], 0);
    commit_write(&mut node, first.clone());
    commit_write(&mut node, create_deactivation(pool_id, id, "admin", SlotGuard::default()));
    let expected = Some(SlotError::DeactivatedByAdmin { payload_hash: Hash([2; 32]) }.into());
    assert_eq!(find_error(&node, pool_id, "serving", &[(2, 1.0)]), expected);
    assert!(node.plan_write(&first).unwrap().is_duplicate);
    assert!(node.plan_write(&create_move(&node, 11, &[(2, 1.0)], 10)).is_ok());
    assert_eq!(node.plan_write(&create_move(&node, 11, &[(2, 5.0)], 10)).err(), expected);
    let removal = create_move(&node, 12, &[], 10);
    commit_write(&mut node, removal);
    assert_eq!(node.plan_write(&create_move(&node, 10, &[(2, 1.0)], 10)).err(), expected);
}

#[test]
fn a_later_policy_does_not_keep_a_channel_from_moving_back() {
    let (mut node, pool_id) = create_finalized_node();
    commit_slot_push(&mut node, pool_id, 2, false);
    let create_move = |node: &Node, digest, weight| {
        let mut request = create_promotion(node, pool_id, digest, "serving");
        (request.contributions, request.guard.request_id) = (create_set(&[(2, weight)]), None);
        WriteRequest::Promote(request.into())
    };
    for (digest, weight) in [(10, 5.0), (11, 1.0)] {
        let request = create_move(&node, digest, weight);
        commit_write(&mut node, request);
    }
    let policy = Policy { max_weight: Some(Weight::ONE), ..Policy::default() };
    let change = create_policy_change(&node, pool_id, policy);
    commit_write(&mut node, change);
    assert!(node.plan_write(&create_move(&node, 10, 5.0)).is_ok());
    let error = node.plan_write(&create_move(&node, 12, 6.0)).err();
    assert!(matches!(error, Some(WriteError::Policy(PolicyError::ContributionNotLive { .. }))));
}

#[test]
fn a_team_repeats_its_pin_after_an_admins_deactivation() {
    let (mut node, pool_id) = create_finalized_node();
    let id = commit_slot_push(&mut node, pool_id, 2, false);
    let mut promotion = create_promotion(&node, pool_id, 100, "serving");
    promotion.contributions = create_set(&[(2, 1.0)]);
    commit_write(&mut node, create_pin_request(&promotion, None));
    commit_write(&mut node, create_deactivation(pool_id, id, "admin", SlotGuard::default()));
    let head = node.records.get_pools().get_pool(&pool_id).unwrap().pins.compute_head("paper");
    assert!(node.plan_write(&create_pin_request(&promotion, Some(head))).unwrap().is_duplicate);
}

#[test]
fn successive_promotions_do_not_accumulate_past_max_live() {
    for is_staged in [true, false] {
        let (mut node, pool_id) = create_finalized_node();
        let policy = Policy { max_live: Some(1), ..Policy::default() };
        let change = create_policy_change(&node, pool_id, policy);
        commit_write(&mut node, change);
        let create_move = |node: &Node, digest, entries: &[_]| {
            let mut request = create_promotion(node, pool_id, digest, "serving");
            (request.contributions, request.guard.request_id) = (create_set(entries), None);
            request.current_set = Some((Hash([10; 32]), create_set(&[(2, 1.0)])));
            WriteRequest::Promote(request.into())
        };
        commit_slot_push(&mut node, pool_id, 2, is_staged);
        let first = create_move(&node, 10, &[(2, 1.0)]);
        commit_write(&mut node, first);
        commit_slot_push(&mut node, pool_id, 3, is_staged);
        let error = node.plan_write(&create_move(&node, 11, &[(2, 1.0), (3, 1.0)])).err();
        assert!(matches!(error, Some(WriteError::Policy(PolicyError::LiveCountExceeded { .. }))));
        assert!(node.plan_write(&create_move(&node, 11, &[(3, 1.0)])).is_ok());
    }
}

#[test]
fn a_shared_contribution_counts_for_any_owner_that_stays_within_max_live() {
    for [first_team, second_team] in [["a", "b"], ["b", "a"]] {
        let (mut node, pool_id) = create_finalized_node();
        let policy = Policy { max_live: Some(1), ..Policy::default() };
        let change = create_policy_change(&node, pool_id, policy);
        commit_write(&mut node, change);
        for (team, payload) in
            [(first_team, 2), (first_team, 3), (second_team, 2), (second_team, 4)]
        {
            let push = SlotPush {
                requester: create_requester(team),
                ..create_slot_push(pool_id, payload, false)
            };
            commit_write(&mut node, WriteRequest::SlotPush(push));
        }
        for entries in [[(2, 1.0), (3, 1.0)], [(2, 1.0), (4, 1.0)]] {
            assert_eq!(find_error(&node, pool_id, "serving", &entries), None);
        }
        let error = find_error(&node, pool_id, "serving", &[(2, 1.0), (3, 1.0), (4, 1.0)]);
        assert!(matches!(error, Some(WriteError::Policy(PolicyError::LiveCountExceeded { .. }))));
    }
}
