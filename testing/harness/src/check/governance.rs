//! Checks of policies, team-wide writes and forks.

use std::collections::BTreeSet;

use mergemesh_types::{Hash, Policy, Weight};

use super::{Check, Checker, format_time, writes::Attempt};
use crate::{
    governance::{FinalPool, GovernedAction, GovernedWrite, PoolContent},
    history::Timed,
    record::Response,
};

type Write = Timed<GovernedWrite>;

fn describe_write(write: &Write) -> String {
    format!("{:?} at {}", write.value, format_time(write.time))
}

fn permits_push(policy: &Policy, team: &str, weight: Weight) -> bool {
    !policy.freeze
        && !policy.require_stage
        && !policy.block.contains(team)
        && policy.writers.as_ref().is_none_or(|teams| teams.contains(team))
        && policy.max_weight.is_none_or(|limit| weight.to_f32() <= limit.to_f32())
}

/// Returns the observed and the new policy of a write that may have set one.
fn get_policies(write: &Write) -> Option<(&Policy, &Policy)> {
    let GovernedAction::SetPolicy { observed, policy } = &write.action else { return None };
    write.response.may_take_effect().then_some((observed, policy))
}

fn is_as_strict(rule: &Policy, other: &Policy) -> bool {
    rule.clone().combine_rules(other.clone()) == *rule
}

/// Returns whether each rule of `policy` is the combination of some of its values in `policies`.
fn is_combination(policy: &Policy, policies: &[Policy]) -> bool {
    policy.split_rules().into_iter().enumerate().all(|(index, rule)| {
        let values = policies.iter().map(|other| other.split_rules()[index].clone());
        values.filter(|value| is_as_strict(&rule, value)).reduce(Policy::combine_rules)
            == Some(rule)
    })
}

/// Returns whether `policy` lacks a rule that `write` has set, and that no later write has relaxed.
fn has_lost_rule(policy: &Policy, write: &Write, writes: &[&Write]) -> bool {
    let split_policies = |write: &Write| {
        get_policies(write).map(|(observed, new)| (observed.split_rules(), new.split_rules()))
    };
    let Some((observed, new)) = split_policies(write) else { return false };
    // A duplicate sets nothing, and stands for the request's first attempt.
    let is_duplicate = matches!(write.response, Response::Acknowledged { is_duplicate: true, .. });
    let first = writes.iter().find(|it| is_duplicate && get_policies(it) == get_policies(write));
    let start = first.map_or(write.time, |first| first.time);
    policy.split_rules().iter().enumerate().any(|(index, rule)| {
        let keeps_rule = |rules: &[Policy]| is_as_strict(&rules[index], &new[index]);
        let later = writes.iter().filter(|other| other.get_end() >= start);
        let mut changes = later.filter_map(|other| split_policies(other));
        observed[index] != new[index]
            && !is_as_strict(rule, &new[index])
            && !changes.any(|(before, after)| keeps_rule(&before) && !keeps_rule(&after))
    })
}

/// Returns whether `policy` is `later`, or a policy that its write has observed, directly or not.
fn precedes_policy(policy: &Policy, later: &Policy, writes: &[&Write]) -> bool {
    // An observed policy may combine several, and then has the lowest of their unique limits.
    let is_included = |policy: &Policy, observed: &Policy| {
        policy == observed || policy.max_live.is_some() && policy.max_live == observed.max_live
    };
    let find_observed = |policy: &&Policy| {
        let mut changes = writes.iter().filter_map(|write| get_policies(write));
        changes.find(|it| is_included(it.1, policy)).map(|it| it.0)
    };
    let mut earlier = std::iter::successors(Some(later), find_observed).take(writes.len() + 1);
    earlier.any(|other| is_included(policy, other))
}

/// Lists the policies whose rules can be in effect once the writes for which `is_known` holds are.
fn list_possible_policies(writes: &[&Write], is_known: impl Fn(&Write) -> bool) -> Vec<Policy> {
    let changes = writes.iter().filter_map(|write| get_policies(write));
    let mut policies: Vec<_> = changes.map(|(_, policy)| policy.clone()).collect();
    policies.push(Policy::default());
    for (observed, _) in
        writes.iter().filter(|write| is_known(write)).filter_map(|write| get_policies(write))
    {
        policies.retain(|policy| !precedes_policy(policy, observed, writes));
    }
    policies
}

/// Returns whether `write` adds the contribution to its pool, and for a push by which team.
fn find_addition<'a>(write: &'a Write, id: &Hash) -> Option<Option<&'a str>> {
    match &write.action {
        GovernedAction::Push { team, contribution_id, .. } if contribution_id == id => {
            Some(Some(team))
        }
        GovernedAction::Fork { contribution_ids } if contribution_ids.contains(id) => Some(None),
        _ => None,
    }
}

impl Checker<'_> {
    pub(super) fn check_governance(&self) {
        let (writes, states) = (&self.history.governed_writes, &self.history.final_pools);
        for pool in writes.iter().map(|write| &write.pool).collect::<BTreeSet<_>>() {
            let writes: Vec<_> = writes.iter().filter(|write| write.pool == *pool).collect();
            writes.iter().for_each(|write| self.check_governed_response(write, &writes));
            let states: Vec<_> = states.iter().filter(|state| state.pool == *pool).collect();
            let is_equal =
                !states.is_empty() && states.iter().all(|it| it.content == states[0].content);
            self.require(Check::Convergence, is_equal, || {
                format!("pool {pool} ends as {states:?}")
            });
            states.first().into_iter().for_each(|state| self.check_final_pool(state, &writes));
        }
    }

    /// Returns whether the entry node of `write` has stored `earlier` as one of its replicas.
    fn has_stored(&self, write: &Write, earlier: &Write) -> bool {
        earlier.get_end() + self.tolerance <= write.time
            && self.list_replica_nodes(&earlier.response).any(|node| node == write.node)
            && !self.faults.has_lost_disk(write.node, earlier.time, write.get_end())
    }

    fn check_governed_response(&self, write: &Write, writes: &[&Write]) {
        let (start, end, response) = (write.time, write.get_end(), &write.response);
        let describe = || describe_write(write);
        self.check_attempt(&Attempt {
            node: write.node,
            start,
            upload_end: start,
            end,
            response,
            describe: &describe,
        });
        let GovernedAction::Push { team, weight, .. } = &write.action else { return };
        let is_permitted = match response {
            Response::Acknowledged { is_duplicate: false, .. } => true,
            Response::Error { status: 403, .. } => false,
            _ => return,
        };
        let started: Vec<_> =
            writes.iter().copied().filter(|other| other.time <= end + self.tolerance).collect();
        let policies = list_possible_policies(&started, |earlier| self.has_stored(write, earlier));
        // A rule of `policy` gives way only to a concurrent write that has changed it.
        let permits_rule = |policy: &Policy, index: usize| {
            let permits =
                |policy: &Policy| permits_push(&policy.split_rules()[index], team, *weight);
            let mut changes = started.iter().filter_map(|other| get_policies(other));
            permits(policy)
                || changes.any(|(observed, other)| {
                    let is_ordered = precedes_policy(policy, other, &started)
                        || precedes_policy(other, policy, &started);
                    !is_ordered && permits(other) && !permits(observed)
                })
        };
        let is_explained = match is_permitted {
            true => policies
                .iter()
                .any(|policy| (0..Policy::RULE_COUNT).all(|index| permits_rule(policy, index))),
            false => policies.iter().any(|policy| !permits_push(policy, team, *weight)),
        };
        self.require(Check::PolicyIsEnforced, is_explained, || {
            format!("{}, under one of {policies:?}", describe())
        });
    }

    fn check_final_pool(&self, FinalPool { pool, content, .. }: &FinalPool, writes: &[&Write]) {
        let mut purges = writes.iter().filter(|write| write.action == GovernedAction::Purge);
        let Some(PoolContent { policy, contribution_ids, .. }) = content else {
            let is_purged = purges.any(|write| write.response.may_take_effect());
            let is_unsaved = !writes.iter().any(|write| write.response.is_acknowledged());
            return self.require(Check::ForkIsWhole, is_purged || is_unsaved, || {
                format!("pool {pool} is gone")
            });
        };
        let policies = list_possible_policies(writes, |write| write.response.is_acknowledged());
        self.require(Check::PolicyIsEnforced, is_combination(policy, &policies), || {
            format!("pool {pool} ends with {policy:?}, not with rules of {policies:?}")
        });
        for write in writes.iter().filter(|write| write.response.is_acknowledged()) {
            self.require(Check::PolicyIsEnforced, !has_lost_rule(policy, write, writes), || {
                format!("pool {pool} ends with {policy:?}, despite {}", describe_write(write))
            });
        }
        let added_ids = writes.iter().flat_map(|write| match &write.action {
            GovernedAction::Push { contribution_id, .. } => std::slice::from_ref(contribution_id),
            GovernedAction::Fork { contribution_ids } => contribution_ids,
            _ => &[],
        });
        for id in added_ids.chain(contribution_ids).collect::<BTreeSet<_>>() {
            self.check_final_contribution(id, contribution_ids.contains(id), writes);
        }
    }

    fn check_final_contribution(&self, id: &Hash, is_served: bool, writes: &[&Write]) {
        let effective = writes.iter().filter(|write| write.response.may_take_effect());
        let additions: Vec<_> = effective
            .clone()
            .filter_map(|write| Some((*write, find_addition(write, id)?)))
            .collect();
        let removals = effective.filter_map(|write| match &write.action {
            GovernedAction::RemoveTeam { team, contribution_ids }
                if contribution_ids.contains(id) =>
            {
                Some((*write, team.as_str()))
            }
            _ => None,
        });
        let describe = || format!("pool {} ends with {id}: {is_served}", writes[0].pool);
        if is_served {
            self.require(Check::RefusedWriteInvisible, !additions.is_empty(), describe);
            // The owners of a fork's contribution are those in its source, where others may share it.
            let all_pushes =
                self.history.governed_writes.iter().filter(|it| it.response.may_take_effect());
            let teams: BTreeSet<_> =
                all_pushes.filter_map(|write| find_addition(write, id)?).collect();
            let has_removal = |owner: &&str| {
                removals
                    .clone()
                    .any(|(write, team)| write.response.is_acknowledged() && team == *owner)
            };
            let is_removed = !teams.is_empty() && teams.iter().all(has_removal);
            self.require(Check::TeamWriteIsExact, !is_removed, describe);
        }
        if let Some((_, team)) =
            additions.iter().find(|(write, _)| write.response.is_acknowledged())
        {
            // An owner keeps the contribution until its own removal, which lists no later push.
            let is_kept_by = |owner: &str, push: &Write, removal: &Write| {
                removals.clone().filter(|(_, team)| *team == owner).all(|(own, _)| {
                    own.get_end() + self.tolerance < push.time
                        || removal.response.is_acknowledged()
                            && removal.get_end() + self.tolerance < own.time
                })
            };
            let may_remove = |(removal, _): (&Write, &str)| {
                let is_other_owner = |&(push, other): &(&Write, Option<&str>)| {
                    other.is_some_and(|owner| is_kept_by(owner, push, removal))
                        && self.has_stored(removal, push)
                };
                !additions.iter().any(is_other_owner)
            };
            let check = if team.is_some() { Check::TeamWriteIsExact } else { Check::ForkIsWhole };
            self.require(check, is_served || removals.clone().any(may_remove), describe);
        }
    }
}
