//! The plan that sets a pool's policy, and the check of other plans against it.

use mergemesh_crdt::{MAX_RECORD_SIZE, Pools, Record, SlotKey};
use mergemesh_types::{Hash, Policy};

use super::{Plan, Planner, slots::compute_write_id};
use crate::write::{
    error::{PoolError, WriteError},
    policy::{Action, ActionKind, PolicyError, check_live_count},
    request::{Requester, WriteRequest},
};

/// Leaves room in a record for the write's other fields and its details.
const MAX_POLICY_SIZE: usize = MAX_RECORD_SIZE - 5800;

impl Plan {
    /// Checks `max-live` again, with the `pending_slots` of the writes that this node is committing.
    pub(in crate::write) fn check_pending_slots(
        &self,
        pools: &Pools,
        pending_slots: &[(Hash, SlotKey)],
    ) -> Result<(), PolicyError> {
        let Some((pool_id, _)) = self.limited_slots.first() else { return Ok(()) };
        let slots = pending_slots.iter().filter(|(id, _)| id == pool_id).map(|(_, slot)| slot);
        pools
            .get_pool(pool_id)
            .map_or(Ok(()), |pool| check_live_count(pool, &self.filled_slots, slots))
    }
}

/// Returns the pool, the requester and the kind of a request that a policy may refuse.
pub(super) fn classify_request(request: &WriteRequest) -> Option<(Hash, &Requester, ActionKind)> {
    let (pool_id, requester, kind) = match request {
        WriteRequest::SlotPush(push) if push.is_staged => {
            (&push.pool_id, &push.requester, ActionKind::Staging)
        }
        WriteRequest::SlotPush(push) => (&push.pool_id, &push.requester, ActionKind::Selection),
        WriteRequest::Push { pool_id, requester, .. }
        | WriteRequest::Activate { pool_id, requester, .. } => {
            (pool_id, requester, ActionKind::Selection)
        }
        WriteRequest::Deactivate { pool_id, requester, .. } => {
            (pool_id, requester, ActionKind::Deactivation)
        }
        WriteRequest::DeactivateTeam(request) => {
            (&request.pool_id, &request.requester, ActionKind::Deactivation)
        }
        WriteRequest::Promote(request) => {
            (&request.pool_id, &request.requester, ActionKind::Promotion)
        }
        WriteRequest::Annotate(request) => {
            (&request.pool_id, &request.requester, ActionKind::Annotation)
        }
        WriteRequest::Pin { pin, requester, .. } => (&pin.pool_id, requester, ActionKind::Pin),
        _ => return None,
    };
    Some((*pool_id, requester, kind))
}

/// Concurrent changes can together block more teams than one may, so only a list that grows is limited.
fn check_blocked_count(policy: &Policy, current: Option<&Policy>) -> Result<(), PoolError> {
    let limit = current.map_or(0, |current| current.block.len()).max(Policy::MAX_TEAM_COUNT);
    let team_count = policy.block.len();
    if team_count > limit {
        return Err(PoolError::TooManyBlockedTeams { team_count, limit });
    }
    Ok(())
}

impl Planner<'_> {
    pub(super) fn plan_policy(
        &self,
        pool_id: Hash,
        head: Hash,
        mut request_id: Option<Hash>,
        team: &str,
        policy: &Policy,
    ) -> Result<Plan, WriteError> {
        let (mut plan, _) = self.plan_pool_copy(&pool_id)?;
        plan.omit_base();
        let register = &self.pools.get_pool(&pool_id).ok_or(WriteError::PoolNotFound)?.policy;
        let mut write = register.create_write(pool_id, head, team, policy.clone());
        // Concurrent changes can combine to a block list that no record holds. It stays in theirs.
        let size = postcard::to_stdvec(policy).expect("a policy is serializable").len();
        let is_block_list_omitted = size > MAX_POLICY_SIZE;
        if is_block_list_omitted {
            request_id =
                Some(compute_write_id(&(request_id, std::mem::take(&mut write.policy.block))));
        }
        let (subject_id, current_head) = (write.compute_id(request_id), register.get_head_id());
        let attempt = register.get_write(&subject_id);
        if attempt.is_none() && head != current_head {
            return Err(PoolError::PolicyChanged { head, current_head }.into());
        }
        // A retry confirms the head too, so that a sole survivor does not go back to this write.
        let record = match attempt {
            Some((record, _)) => {
                let heads = register.list_deciding_records().into_iter();
                plan.records.extend(heads.filter(|other| *other != record).cloned());
                record.clone()
            }
            None => {
                check_blocked_count(policy, register.get_policy())?;
                if policy.has_extended_rule() && !self.records.get_fleet_facts().is_finalized(6) {
                    return Err(
                        PoolError::RequiresFinalization { feature: "max-rate or require" }.into()
                    );
                }
                let mut details = register.create_details(&write, request_id);
                if is_block_list_omitted {
                    if register.get_policy().is_none_or(|current| current.block != policy.block) {
                        let (subject, limit) = ("a policy", MAX_POLICY_SIZE);
                        return Err(PoolError::RecordsTooLarge { subject, size, limit }.into());
                    }
                    details.omit_block_list();
                    plan.records.extend(register.list_block_records().into_iter().cloned());
                }
                Record::with_details(
                    self.unix_ms,
                    &register.create_operation(write, request_id),
                    details,
                )
            }
        };
        plan.records.push(record);
        Ok(Plan { subject_id, is_duplicate: attempt.is_some(), ..plan })
    }

    /// A plan without a new record passes, so that the retry of a saved write is never refused.
    pub(super) fn check_policy(
        &self,
        request: &WriteRequest,
        plan: &mut Plan,
    ) -> Result<(), PolicyError> {
        let Some((pool_id, requester, kind)) = classify_request(request) else { return Ok(()) };
        let Some(pool) = self.pools.get_pool(&pool_id) else { return Ok(()) };
        let is_stored = |it: &Record| self.records.get_stored().has_record(it.get_id());
        if requester.is_admin
            || pool.policy.get_policy().is_none()
            || plan.records.iter().all(is_stored)
        {
            return Ok(());
        }
        let (set, id, mut action) = (&pool.contributions, plan.subject_id, Action::new(kind));
        if let (ActionKind::Selection | ActionKind::Staging, Some(membership)) =
            (kind, &plan.slots.membership)
        {
            let mut new_norms = plan.records.iter().map(|record| record.decode_details().norm);
            action.norm =
                new_norms.find_map(|norm| norm).or_else(|| set.get_tag(&id)?.decode_details().norm);
            action.weight = Some(membership.weight);
            action.filled_slots.clone_from(&plan.filled_slots);
        }
        match action.check_policy(pool, requester) {
            // This may be the retry of a saved deactivation without a head. Its only new record has its id.
            Err(_) if kind == ActionKind::Deactivation && plan.is_duplicate => {
                plan.records.retain(is_stored)
            }
            result => result?,
        }
        plan.limited_slots = action.filled_slots.into_iter().map(|slot| (pool_id, slot)).collect();
        Ok(())
    }
}
