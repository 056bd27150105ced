//! Refuses a write that would repeat training which the pool's base contains, or restore training
//! which an admin has retracted in an earlier round.

use std::collections::HashMap;

use mergemesh_crdt::{BaseOrigin, Operation, Pools, SlotAction, SlotKey, UnknownRun};
use mergemesh_types::{Hash, derive_contribution_id};

use super::{Plan, Planner, contributions::is_retracted_by_admin};
use crate::write::{
    error::WriteError,
    request::{SlotPush, WriteRequest},
};

fn get_pool_name(pools: &Pools, pool_id: &Hash) -> String {
    let creation = pools.get_pool(pool_id).and_then(|pool| pool.get_any_creation());
    creation.map_or_else(|| pool_id.to_string(), |(_, it)| it.name.clone())
}

/// Fails if `pool_id` is a later round that has never had the payload, and an admin has retracted
/// its last revision in an ancestor. Otherwise a team could undo the repair of a base.
fn check_ancestor_retractions(
    pools: &Pools,
    pool_id: &Hash,
    payload_hash: &Hash,
) -> Result<(), WriteError> {
    let get_set = |pool_id: &Hash| Some(&pools.get_pool(pool_id)?.contributions);
    let has_revision = |pool_id: &Hash, revision| {
        let id = derive_contribution_id(payload_hash, revision);
        get_set(pool_id).and_then(|set| set.get_tag(&id)).is_some_and(|tag| tag.has_add())
    };
    let folds = pools.list_folds(pool_id);
    if folds.is_empty() || has_revision(pool_id, 0) {
        return Ok(());
    }
    for (_, origin) in folds.into_iter().chain(pools.list_ancestors(pool_id)) {
        let Some(set) = get_set(&origin.source_id) else { continue };
        let open_revision = set.get_open_revision(payload_hash);
        if let Some(revision) = open_revision.checked_sub(1)
            && !has_revision(&origin.source_id, open_revision)
            && is_retracted_by_admin(set, payload_hash, revision)
        {
            return Err(WriteError::RetractedInAncestor {
                contribution_id: derive_contribution_id(payload_hash, revision),
                pool_name: get_pool_name(pools, &origin.source_id),
            });
        }
    }
    Ok(())
}

/// Fails if the base of `pool_id` has a checkpoint of the run that started from `parent` in `slot`.
pub fn check_folded_run(
    pools: &Pools,
    pool_id: &Hash,
    slot: &SlotKey,
    parent: Hash,
) -> Result<(), WriteError> {
    match pools.find_folded_run(pool_id, slot, parent) {
        Ok(None) => Ok(()),
        Ok(Some(overlap)) => Err(WriteError::FoldedRun {
            contribution_id: overlap.contribution_id,
            pool_name: get_pool_name(pools, &overlap.source_id),
        }),
        Err(UnknownRun(contribution_id)) => Err(WriteError::NotObserved { contribution_id }),
    }
}

impl Planner<'_> {
    /// Checks the plan's new records, so that it covers every request that adds or selects a
    /// contribution, and refuses no retry.
    pub(super) fn check_overlap(
        &self,
        request: &WriteRequest,
        plan: &Plan,
    ) -> Result<(), WriteError> {
        let Some(mut pool_id) = request.get_pool_id() else { return Ok(()) };
        // The pool whose base the written one has.
        let mut base_pool_id = pool_id;
        if let WriteRequest::Fork(fork) = request {
            let BaseOrigin::Pool(id) = fork.get_origin().base_origin else { return Ok(()) };
            (pool_id, base_pool_id) = (plan.subject_id, id);
        }
        if self.pools.iter_origins(&base_pool_id).next().is_none() {
            return Ok(());
        }
        let (mut new_parents, mut selections) = (HashMap::new(), Vec::new());
        let stored = self.records.get_stored();
        for record in plan.records.iter().filter(|it| !stored.has_record(it.get_id())) {
            let (add, name) = match record.decode_operation() {
                Some(Operation::Add(add)) => (add, None),
                Some(Operation::Stage(stage)) => (stage.add, Some(stage.slot)),
                Some(Operation::WriteSlots(part) | Operation::WriteUnleasedSlots(part)) => {
                    let writes = part.writes.into_iter();
                    let selected = writes.filter(|write| write.action == SlotAction::Select);
                    selections.extend(selected.map(|write| (write.contribution_id, write.slot)));
                    continue;
                }
                _ => continue,
            };
            if let Some(overlap) = self.pools.find_folded_payload(&base_pool_id, add.payload.hash) {
                let pool_name = get_pool_name(self.pools, &overlap.source_id);
                let contribution_id = overlap.contribution_id;
                return Err(WriteError::Folded { contribution_id, pool_name });
            }
            if let WriteRequest::Push { requester, .. }
            | WriteRequest::SlotPush(SlotPush { requester, .. }) = request
                && !requester.is_admin
            {
                check_ancestor_retractions(self.pools, &pool_id, &add.payload.hash)?;
            }
            let id = derive_contribution_id(&add.payload.hash, add.revision);
            new_parents.extend(record.decode_details().parent.map(|parent| (id, parent)));
            selections.extend(name.map(|name| (id, SlotKey { team: add.team, name })));
        }
        let set = self.pools.get_pool(&pool_id).map(|pool| &pool.contributions);
        for (id, slot) in selections {
            let get_stored_parent = || set?.get_tag(&id)?.decode_details().parent;
            // Without a parent, it was trained from the base, and so after every fold.
            if let Some(parent) = get_stored_parent().or(new_parents.get(&id).copied()) {
                check_folded_run(self.pools, &base_pool_id, &slot, parent)?;
            }
        }
        Ok(())
    }
}
