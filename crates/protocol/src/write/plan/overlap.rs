//! Refuses a write that would repeat training which the pool's base contains, or restore training
//! which an admin has removed in an ancestor.

use std::collections::{BTreeSet, HashMap};

use mergemesh_crdt::{BaseContents, Operation, Pools, SlotAction, SlotKey, UnknownRun};
use mergemesh_types::{Hash, derive_contribution_id};

use super::{Plan, Planner, contributions::is_retracted_by_admin, named_versions::NamedSet};
use crate::write::{
    error::WriteError,
    request::{Requester, SlotPush, WriteRequest},
};

fn get_pool_name(pools: &Pools, pool_id: &Hash) -> String {
    let creation = pools.get_pool(pool_id).and_then(|pool| pool.get_any_creation());
    creation.map_or_else(|| pool_id.to_string(), |(_, it)| it.name.clone())
}

/// Fails if an admin has deactivated the payload in an ancestor of `pool_id`, or retracted its last
/// revision there. A team could otherwise undo the repair of a base.
fn check_ancestor_restrictions(
    pools: &Pools,
    pool_id: &Hash,
    payload_hash: Hash,
    requester: &Requester,
) -> Result<(), WriteError> {
    if requester.is_admin {
        return Ok(());
    }
    for ancestor_id in pools.list_ancestor_ids(pool_id) {
        let Some(set) = pools.get_pool(&ancestor_id).map(|pool| &pool.contributions) else {
            continue;
        };
        let open_revision = set.get_open_revision(&payload_hash);
        let open_tag = set.get_tag(&derive_contribution_id(&payload_hash, open_revision));
        if let Some(revision) = open_revision.checked_sub(1)
            && !open_tag.is_some_and(|tag| tag.has_add())
            && is_retracted_by_admin(set, &payload_hash, revision)
        {
            return Err(WriteError::RetractedInAncestor {
                contribution_id: derive_contribution_id(&payload_hash, revision),
                pool_name: get_pool_name(pools, &ancestor_id),
            });
        } else if set.is_activation_restricted(&payload_hash) {
            let pool_name = get_pool_name(pools, &ancestor_id);
            return Err(WriteError::DeactivatedInAncestor { payload_hash, pool_name });
        }
    }
    Ok(())
}

fn check_payload(pools: &Pools, base: &BaseContents, payload_hash: Hash) -> Result<(), WriteError> {
    base.find_payload(payload_hash).map_or(Ok(()), |overlap| {
        let pool_name = get_pool_name(pools, &overlap.source_id);
        Err(WriteError::Folded { contribution_id: overlap.contribution_id, pool_name })
    })
}

fn check_run(
    pools: &Pools,
    base: &BaseContents,
    slot: &SlotKey,
    parent: Hash,
) -> Result<(), WriteError> {
    match base.find_run(slot, parent) {
        Ok(None) => Ok(()),
        Ok(Some(overlap)) => Err(WriteError::FoldedRun {
            contribution_id: overlap.contribution_id,
            pool_name: get_pool_name(pools, &overlap.source_id),
        }),
        Err(UnknownRun(contribution_id)) => Err(WriteError::NotObserved { contribution_id }),
    }
}

/// Fails if the base of `pool_id` has a checkpoint of the run that started from `parent` in `slot`.
pub fn check_folded_run(
    pools: &Pools,
    pool_id: &Hash,
    slot: &SlotKey,
    parent: Hash,
) -> Result<(), WriteError> {
    check_run(pools, &pools.get_base_contents(pool_id), slot, parent)
}

/// Fails if `pool_id` would refuse `payload_hash`, which a pushed checkpoint has in an ancestor.
pub fn check_equivalent_payload(
    pools: &Pools,
    pool_id: &Hash,
    payload_hash: Hash,
    requester: &Requester,
) -> Result<(), WriteError> {
    check_payload(pools, &pools.get_base_contents(pool_id), payload_hash)?;
    check_ancestor_restrictions(pools, pool_id, payload_hash, requester)
}

impl Planner<'_> {
    /// Checks the plan's new records, so that it covers every request that adds, selects or names a
    /// contribution, and refuses no retry. Returns the payload hashes that it has checked in the ancestors.
    pub(super) fn check_overlap(
        &self,
        request: &WriteRequest,
        plan: &Plan,
    ) -> Result<BTreeSet<Hash>, WriteError> {
        let stored = self.records.get_stored();
        let new_records = plan.records.iter().filter(|it| !stored.has_record(it.get_id()));
        let (pool_id, base) = match (request, request.get_pool_id()) {
            (WriteRequest::Fork(fork), _) => {
                let operations = new_records.clone().filter_map(|it| it.decode_operation());
                let ancestries =
                    Vec::from_iter(operations.filter_map(|it| it.get_ancestry().cloned()));
                let base_hash = fork.definition.base.hash;
                (plan.subject_id, self.pools.derive_base_contents(base_hash, &ancestries))
            }
            (_, Some(pool_id)) if self.pools.iter_origins(&pool_id).next().is_some() => {
                (pool_id, self.pools.get_base_contents(&pool_id))
            }
            _ => return Ok(BTreeSet::new()),
        };
        let set = self.pools.get_pool(&pool_id).map(|pool| &pool.contributions);
        let (mut new_parents, mut selections) = (HashMap::new(), Vec::new());
        let mut payload_hashes = BTreeSet::new();
        let has_new_record = new_records.clone().next().is_some();
        for record in new_records {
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
            check_payload(self.pools, &base, add.payload.hash)?;
            payload_hashes.insert(add.payload.hash);
            let id = derive_contribution_id(&add.payload.hash, add.revision);
            new_parents.extend(record.decode_details().parent.map(|parent| (id, parent)));
            selections.extend(name.map(|name| (id, SlotKey { team: add.team, name })));
        }
        let requester = match request {
            WriteRequest::Push { requester, .. }
            | WriteRequest::SlotPush(SlotPush { requester, .. })
            | WriteRequest::Activate { requester, .. } => {
                let selected = selections.iter().filter_map(|(id, _)| set?.get_tag(id));
                payload_hashes.extend(selected.map(|tag| tag.payload_hash));
                Some(requester)
            }
            _ => (self.pools.get_pool(&pool_id).filter(|_| has_new_record))
                .and_then(|pool| NamedSet::from_request(pool, request))
                .map(|named| {
                    payload_hashes.extend(named.iter_changed().map(|entry| entry.payload_hash));
                    named.requester
                }),
        };
        if let Some(requester) = requester.filter(|it| !it.is_admin) {
            // A retraction in the ancestor has named this pool if the payload is live here.
            payload_hashes.retain(|hash| set.is_none_or(|set| set.get_live(hash).is_none()));
            for &payload_hash in &payload_hashes {
                check_ancestor_restrictions(self.pools, &pool_id, payload_hash, requester)?;
            }
        } else {
            payload_hashes.clear();
        }
        for (id, slot) in selections {
            let get_stored_parent = || set?.get_tag(&id)?.decode_details().parent;
            // Without a parent, it was trained from the base, and so after every fold.
            if let Some(parent) = get_stored_parent().or(new_parents.get(&id).copied()) {
                check_run(self.pools, &base, &slot, parent)?;
            }
        }
        Ok(payload_hashes)
    }
}
