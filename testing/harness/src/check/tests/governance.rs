//! Each test adds one violation to the correct history of a governed pool and its fork.

use mergemesh_types::{Policy, Weight};

use super::*;
use crate::governance::{FinalPool, GovernedAction, GovernedWrite, PoolContent};

fn create_push(team: &str, number: u8) -> GovernedAction {
    GovernedAction::Push {
        team: team.into(),
        contribution_id: Hash([number; 32]),
        weight: Weight::ONE,
    }
}

fn list_ids(numbers: &[u8]) -> Vec<Hash> {
    numbers.iter().map(|&number| Hash([number; 32])).collect()
}

fn block_team(team: &str) -> Policy {
    Policy { block: [team.to_owned()].into(), ..Policy::default() }
}

impl Builder {
    fn add_governed(
        &mut self,
        pool: &str,
        seconds: f64,
        action: GovernedAction,
        response: Response,
    ) {
        let write =
            GovernedWrite { pool: pool.into(), node: 0, action, duration: SECOND / 10, response };
        insert_in_order(&mut self.history.governed_writes, seconds, write);
    }

    fn set_final_pool(&mut self, pool: &str, content: Option<(Policy, &[u8])>) {
        let content = content.map(|(policy, numbers)| PoolContent {
            policy,
            contribution_ids: list_ids(numbers),
            model_hash: Hash::default(),
        });
        let states = &mut self.history.final_pools;
        states.retain(|state| state.pool != pool);
        states.extend((0..4).map(|node| FinalPool {
            pool: pool.into(),
            node,
            content: content.clone(),
        }));
    }

    /// Team `a` pushes 1 and 2, and `b` pushes 2 and 3. The pool is forked, and then `a` is blocked
    /// and removed. It pushes 4 in vain.
    pub(super) fn add_correct_governance(&mut self) {
        let actions = [
            ("source", create_push("a", 1)),
            ("source", create_push("a", 2)),
            ("source", create_push("b", 2)),
            ("source", create_push("b", 3)),
            ("fork", GovernedAction::Fork { contribution_ids: list_ids(&[1, 2, 3]) }),
            (
                "source",
                GovernedAction::SetPolicy { observed: Policy::default(), policy: block_team("c") },
            ),
            (
                "source",
                GovernedAction::SetPolicy { observed: block_team("c"), policy: block_team("a") },
            ),
            (
                "source",
                GovernedAction::RemoveTeam {
                    team: "a".into(),
                    contribution_ids: list_ids(&[1, 2]),
                },
            ),
        ];
        for (seconds, (pool, action)) in (1..).zip(actions) {
            self.add_governed(pool, f64::from(seconds), action, build_acknowledgement(&[0, 1, 2]));
        }
        self.add_governed("source", 9.0, create_push("a", 4), build_error(403, "forbidden"));
        self.set_final_pool("source", Some((block_team("a"), &[2, 3])));
        self.set_final_pool("fork", Some((Policy::default(), &[1, 2, 3])));
    }
}

#[track_caller]
fn assert_governance_failures(expected: &[Check], change: impl FnOnce(&mut Builder)) {
    assert_failures(expected, |builder| {
        builder.add_correct_governance();
        change(builder);
    });
}

#[test]
fn detects_an_answer_that_no_possible_policy_explains() {
    for (seconds, expected) in [(6.5, &[][..]), (7.5, &[PolicyIsEnforced])] {
        assert_governance_failures(expected, |builder| {
            builder.add_governed(
                "source",
                seconds,
                create_push("a", 5),
                build_acknowledgement(&[0, 1, 2]),
            );
            builder.set_final_pool("source", Some((block_team("a"), &[2, 3, 5])));
        });
    }
    assert_governance_failures(&[PolicyIsEnforced], |builder| {
        builder.add_governed("source", 9.0, create_push("c", 5), build_error(403, "forbidden"));
    });
}

#[test]
fn detects_a_wrong_final_pool() {
    for (expected, pool, content) in [
        (PolicyIsEnforced, "source", Some((block_team("c"), &[2, 3][..]))),
        (TeamWriteIsExact, "source", Some((block_team("a"), &[1, 2, 3]))),
        (TeamWriteIsExact, "source", Some((block_team("a"), &[3]))),
        (TeamWriteIsExact, "source", Some((block_team("a"), &[2]))),
        (RefusedWriteInvisible, "source", Some((block_team("a"), &[2, 3, 4]))),
        (ForkIsWhole, "fork", Some((Policy::default(), &[2, 3]))),
        (ForkIsWhole, "fork", None),
    ] {
        assert_governance_failures(&[expected], |builder| builder.set_final_pool(pool, content));
    }
    assert_governance_failures(&[Convergence], |builder| {
        builder.history.final_pools[3].content = None
    });
}

#[test]
fn a_shared_contribution_is_served_until_each_owner_is_removed_after_its_push() {
    for (seconds, final_ids, expected) in [
        (10.0, &[3][..], &[][..]),
        (10.0, &[2, 3], &[TeamWriteIsExact]),
        (2.5, &[3], &[TeamWriteIsExact]),
    ] {
        assert_governance_failures(expected, |builder| {
            let action =
                GovernedAction::RemoveTeam { team: "b".into(), contribution_ids: list_ids(&[2]) };
            builder.add_governed("source", seconds, action, build_acknowledgement(&[0, 1, 2]));
            builder.set_final_pool("source", Some((block_team("a"), final_ids)));
        });
    }
}

#[test]
fn detects_the_loss_of_a_concurrent_policy_change() {
    let limit = Policy { max_live: Some(9), ..block_team("c") };
    let combined = Policy { max_live: Some(9), ..block_team("a") };
    for (expected, final_policy) in [
        (&[][..], combined),
        (&[PolicyIsEnforced], limit.clone()),
        (&[PolicyIsEnforced], block_team("a")),
    ] {
        assert_governance_failures(expected, |builder| {
            let action =
                GovernedAction::SetPolicy { observed: block_team("c"), policy: limit.clone() };
            builder.add_governed("source", 7.0, action, build_acknowledgement(&[0, 1, 2]));
            builder.set_final_pool("source", Some((final_policy, &[2, 3])));
        });
    }
}

#[test]
fn detects_a_push_that_each_of_two_consecutive_policies_forbids() {
    assert_governance_failures(&[PolicyIsEnforced], |builder| {
        let policy = Policy { freeze: true, ..Policy::default() };
        let action = GovernedAction::SetPolicy { observed: block_team("a"), policy };
        builder.add_governed("source", 10.0, action, build_error(503, "outcome_unknown"));
        builder.add_governed(
            "source",
            11.0,
            create_push("a", 5),
            build_acknowledgement(&[0, 1, 2]),
        );
        builder.set_final_pool("source", Some((block_team("a"), &[2, 3, 5])));
    });
}

#[test]
fn a_late_duplicate_does_not_set_its_policy_again() {
    assert_governance_failures(&[], |builder| {
        let action =
            GovernedAction::SetPolicy { observed: Policy::default(), policy: block_team("c") };
        let replicas = [0, 1, 2].map(get_node_id).to_vec();
        builder.add_governed(
            "source",
            10.0,
            action,
            Response::Acknowledged { replicas, is_duplicate: true },
        );
    });
}
