//! Policies, team-wide writes and forks, by what their entry node had stored.

use std::collections::BTreeSet;

use mergemesh_crdt::{BaseOrigin, Operation, SlotAction, SlotKey, SlotWrite, Stage};
use mergemesh_protocol::{ForkRequest, Requester, SlotPush, TeamRequest, WriteAck, WriteRequest};
use mergemesh_types::{ContributionSet, Hash, Policy, derive_contribution_id};

use super::{Ledger, Oracle, durability::Subject, ledger::Tag};
use crate::Check;

type Failure = (Check, &'static str);

fn get_policy<'a>(ledger: &'a Ledger, pool_id: &Hash) -> Option<&'a Policy> {
    ledger.get_policies(pool_id)?.get_policy()
}

pub(super) fn is_promoter(ledger: &Ledger, pool_id: &Hash, team: &str) -> bool {
    let promoters = get_policy(ledger, pool_id).and_then(|policy| policy.promoters.as_ref());
    promoters.is_some_and(|teams| teams.contains(team))
}

/// Returns the requester, unless no policy may refuse the request.
pub(super) fn get_limited_requester(request: &WriteRequest) -> Option<&Requester> {
    let requester = match request {
        WriteRequest::Push { requester, .. }
        | WriteRequest::SlotPush(SlotPush { requester, .. })
        | WriteRequest::Activate { requester, .. }
        | WriteRequest::Deactivate { requester, .. }
        | WriteRequest::Pin { requester, .. }
        | WriteRequest::DeactivateTeam(TeamRequest { requester, .. }) => requester,
        WriteRequest::Promote(request) => &request.requester,
        WriteRequest::Annotate(request) => &request.requester,
        _ => return None,
    };
    (!requester.is_admin).then_some(requester)
}

/// Returns the ids of the contributions that `operation` removes from the model.
fn list_removed_ids(operation: &Operation) -> Option<Vec<Hash>> {
    match operation {
        Operation::Retract { payload_hash, revision, .. }
        | Operation::RestrictResubmission { payload_hash, revision, .. } => {
            Some(vec![derive_contribution_id(payload_hash, *revision)])
        }
        Operation::WriteSlots(part) => {
            let get_id = |write: &SlotWrite| {
                (write.action == SlotAction::Deselect).then_some(write.contribution_id)
            };
            part.writes.iter().map(get_id).collect()
        }
        _ => None,
    }
}

/// Returns whether a policy, a team-wide write or a fork may have created `operation`.
pub(super) fn is_governance_origin(request: &WriteRequest, operation: &Operation) -> bool {
    let is_listed = |request: &TeamRequest| {
        operation.get_pool_id() == Some(request.pool_id)
            && list_removed_ids(operation)
                .is_some_and(|ids| ids.iter().all(|id| request.contribution_ids.contains(id)))
    };
    match (request, operation) {
        (WriteRequest::SetPolicy { pool_id, head, policy, .. }, Operation::SetPolicy(write)) => {
            (pool_id, head, policy) == (&write.pool_id, &write.observed_head, &write.policy)
        }
        (WriteRequest::RetractTeam(request), _)
        | (WriteRequest::DeactivateTeam(request), Operation::WriteSlots(_)) => is_listed(request),
        (WriteRequest::DeactivateTeam(request), Operation::Keep(keep)) => {
            keep.pool_id == request.pool_id
                && request.contribution_ids.contains(&keep.contribution_id)
                && matches!(&keep.heads[..], [head] if request.heads.contains(head))
        }
        (WriteRequest::Fork(ForkRequest { source_id, definition, contributions, .. }), _) => {
            operation.get_pool_id() == Some(definition.compute_pool_id())
                && match operation {
                    Operation::Stage(Stage { add, .. }) => contributions
                        .contains_id(&derive_contribution_id(&add.payload.hash, add.revision)),
                    Operation::WriteSlots(part) => {
                        part.writes.iter().all(|it| contributions.contains_id(&it.contribution_id))
                    }
                    Operation::SetAncestry(ancestry) => {
                        (ancestry.source_id, ancestry.base_origin)
                            == (*source_id, BaseOrigin::Pool(*source_id))
                    }
                    _ => matches!(operation, Operation::CreatePool(_) | Operation::SetFiles(_)),
                }
        }
        _ => false,
    }
}

/// Counts the team's live slots, and tells whether selecting `id` in `slot` would add one.
fn count_live_slots(ledger: &Ledger, pool_id: Hash, slot: &SlotKey, id: Hash) -> (usize, bool) {
    let Some(slots) = ledger.get_slots(&pool_id) else { return (0, true) };
    let live = ledger
        .iter_live(pool_id)
        .flat_map(|(_, it)| slots.list_selecting_slots(it.contribution_id));
    let live: BTreeSet<_> = live.filter(|other| other.team == slot.team).collect();
    let is_moved = slots
        .list_selecting_slots(id)
        .iter()
        .any(|it| it.team == slot.team && it.get_name().is_none());
    (live.len(), !live.contains(slot) && !is_moved)
}

/// Fails unless the pool's policy lets the request's team write.
pub(super) fn check_team(
    ledger: &Ledger,
    request: &WriteRequest,
    pool_id: &Hash,
) -> Result<(), Failure> {
    let Some((Requester { team, .. }, policy)) =
        get_limited_requester(request).zip(get_policy(ledger, pool_id))
    else {
        return Ok(());
    };
    let promoters = policy.promoters.as_ref().filter(|teams| match request {
        WriteRequest::Pin { .. } | WriteRequest::Annotate(_) => teams.contains(team),
        _ => matches!(request, WriteRequest::Promote(_)),
    });
    if policy.freeze || policy.block.contains(team) {
        Err((Check::PolicyIsEnforced, "the team may only retract"))
    } else if promoters.or(policy.writers.as_ref()).is_some_and(|teams| !teams.contains(team)) {
        Err((Check::PolicyIsEnforced, "the policy does not list the team"))
    } else {
        Ok(())
    }
}

/// Checks a new record against the policy that its entry node had.
pub(super) fn check_policy(
    ledger: &Ledger,
    request: &WriteRequest,
    operation: &Operation,
) -> Result<(), Failure> {
    let pool_id = operation.get_pool_id().unwrap_or_default();
    let Some(policy) = get_limited_requester(request).and(get_policy(ledger, &pool_id)) else {
        return Ok(());
    };
    check_team(ledger, request, &pool_id)?;
    let (weight, selection) = match operation {
        Operation::Add(add) => {
            let id = derive_contribution_id(&add.payload.hash, add.revision);
            (Some(add.weight), Some((SlotKey::for_implicit(add.team.clone(), id), id)))
        }
        Operation::WriteSlots(part) => {
            (part.writes.first().filter(|it| it.action == SlotAction::Select))
                .map(|write| (write.weight, (write.slot.clone(), write.contribution_id)))
                .unzip()
        }
        _ => (None, None),
    };
    let norm = match request {
        WriteRequest::Push { details, .. } | WriteRequest::SlotPush(SlotPush { details, .. }) => {
            details.norm
        }
        _ => None,
    };
    let exceeds_live_limit = |((slot, id), limit): (&(SlotKey, Hash), u32)| {
        let (live_count, is_added) = count_live_slots(ledger, pool_id, slot, *id);
        is_added && live_count >= limit as usize
    };
    let reason = if policy.require_stage && selection.is_some() {
        "only an admin may activate"
    } else if weight
        .zip(policy.max_weight)
        .is_some_and(|(weight, limit)| weight.to_f32() > limit.to_f32())
    {
        "its weight exceeds the limit"
    } else if norm.zip(policy.max_norm).is_some_and(|(norm, limit)| norm > limit) {
        "its norm exceeds the limit"
    } else if selection.as_ref().zip(policy.max_live).is_some_and(exceeds_live_limit) {
        "the team has no room for another live contribution"
    } else {
        return Ok(());
    };
    Err((Check::PolicyIsEnforced, reason))
}

fn check_team_operation(
    ledger: &Ledger,
    request: &TeamRequest,
    operation: &Operation,
) -> Result<(), Failure> {
    let TeamRequest { pool_id, team, requester, .. } = request;
    let is_sole_owner = |id: &Hash| {
        ledger.get_slots(pool_id).is_some_and(|it| it.list_teams(*id) == [team.as_str()].into())
    };
    let spares_other_teams = match operation {
        Operation::WriteSlots(part) => part.writes.iter().all(|write| write.slot.team == *team),
        _ => list_removed_ids(operation).unwrap_or_default().iter().all(is_sole_owner),
    };
    let is_restriction = matches!(operation, Operation::RestrictResubmission { .. });
    if !requester.is_admin && (requester.team != *team || is_restriction) {
        Err((Check::TeamRights, "only an admin may do that"))
    } else if !spares_other_teams {
        Err((Check::TeamRights, "another team also owns the contribution"))
    } else {
        Ok(())
    }
}

impl Oracle {
    fn check_fork_operation(
        &mut self,
        ledger: &Ledger,
        request: &ForkRequest,
        operation: &Operation,
    ) -> Result<(), Failure> {
        let ForkRequest { source_id, definition, contributions, slots: version_slots, .. } =
            request;
        let pool_id = definition.compute_pool_id();
        if contributions
            .iter()
            .any(|entry| self.is_removed(ledger, *source_id, &entry.contribution_id))
        {
            return Err((Check::RetractionIsFinal, "its version has a retracted entry"));
        }
        match operation {
            Operation::Stage(Stage { add, .. }) => {
                let source = Tag {
                    pool_id: *source_id,
                    payload_hash: add.payload.hash,
                    revision: add.revision,
                };
                self.rights.copy_owners(source, pool_id);
                let teams = ledger
                    .get_slots(source_id)
                    .map(|it| it.list_teams(source.get_contribution_id()));
                if !teams.is_some_and(|teams| teams.contains(add.team.as_str())) {
                    return Err((
                        Check::ForkEqualsVersion,
                        "the contribution has other teams in the source",
                    ));
                }
            }
            Operation::WriteSlots(part) => {
                let slots: BTreeSet<_> = part.writes.iter().map(|write| &write.slot).collect();
                let selected = part.writes.iter().filter_map(|write| {
                    contributions
                        .find_contribution(&write.contribution_id)
                        .filter(|it| it.weight == write.weight)
                        .copied()
                });
                let has_other_slot = |write: &SlotWrite| {
                    let expected = version_slots.list_slots(&write.contribution_id);
                    !expected.is_empty() && !expected.contains(&write.slot.compute_prefix())
                };
                if slots.len() < part.writes.len()
                    || part.writes.iter().any(has_other_slot)
                    || selected.collect::<ContributionSet>() != *contributions
                {
                    return Err((Check::ForkEqualsVersion, "its slots select another set"));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Checks a new record. Returns `None` unless `request` is a policy, a team-wide write or a fork.
    pub(super) fn check_governance_operation(
        &mut self,
        ledger: &Ledger,
        request: &WriteRequest,
        operation: &Operation,
    ) -> Option<Result<(), Failure>> {
        Some(match (request, operation) {
            (WriteRequest::SetPolicy { pool_id, .. }, Operation::SetPolicy(write)) => {
                let head = ledger.get_policies(pool_id);
                let (head_id, sequence) =
                    head.map(|it| (it.compute_head_id(), it.get_sequence())).unwrap_or_default();
                let follows_head = write.observed_head == head_id && write.sequence > sequence;
                follows_head.then_some(()).ok_or((Check::DelayedRequest, "the policy has changed"))
            }
            (WriteRequest::DeactivateTeam(request), Operation::WriteSlots(part))
                if part
                    .writes
                    .iter()
                    .any(|write| !request.heads.contains(&write.observed_head)) =>
            {
                Err((Check::DelayedRequest, "it undoes a write after the client's listing"))
            }
            (WriteRequest::RetractTeam(request) | WriteRequest::DeactivateTeam(request), _) => {
                check_team_operation(ledger, request, operation)
            }
            (WriteRequest::Fork(request), _) => {
                self.check_fork_operation(ledger, request, operation)
            }
            _ => return None,
        })
    }

    /// Lists the retractions or the payloads that an acknowledged write has saved, and its batch.
    pub(super) fn list_governance_subjects(
        &self,
        request: &WriteRequest,
        ack: &WriteAck,
    ) -> Vec<Subject> {
        let pool_id = ack.subject_id;
        let batch = ack.slots.write_id.map(|write_id| Subject::Batch { pool_id, write_id });
        match request {
            WriteRequest::RetractTeam(TeamRequest { team, contribution_ids, .. }) => {
                let slots = self.ledger.get_slots(&pool_id);
                let is_sole_owner = |id: &&Hash| {
                    slots.is_some_and(|it| it.list_teams(**id) == [team.as_str()].into())
                };
                let tags = contribution_ids
                    .iter()
                    .filter(is_sole_owner)
                    .filter_map(|id| self.get_tag(pool_id, id));
                tags.map(Subject::Retraction).collect()
            }
            WriteRequest::DeactivateTeam(_) => batch.into_iter().collect(),
            WriteRequest::Fork(request) => {
                let ids = request.contributions.iter().filter(|_| !ack.is_duplicate);
                let tags = ids.filter_map(|entry| self.get_tag(pool_id, &entry.contribution_id));
                tags.map(Subject::Push).chain(batch).collect()
            }
            _ => Vec::new(),
        }
    }
}
