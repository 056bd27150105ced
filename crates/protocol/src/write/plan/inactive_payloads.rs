//! A deactivation leases the payloads that it makes inactive. Otherwise their only holders could be
//! nodes that lack its records, and that evict them after a concurrent replacement.

use std::collections::{BTreeSet, HashSet};

use mergemesh_crdt::{Operation, Record, SlotAction};
use mergemesh_types::Hash;

use super::{Plan, Planner, pools::limit_record_size};
use crate::write::{
    error::{BlobOwner, WriteError},
    request::WriteRequest,
};

/// Lists the contributions that `records` deselect in the slots of `team`.
fn list_deselected_ids(records: &[Record], team: &str) -> BTreeSet<Hash> {
    let writes = records.iter().flat_map(|record| match record.decode_operation() {
        Some(Operation::WriteSlots(part)) => part.writes,
        _ => Vec::new(),
    });
    writes
        .filter(|write| write.action == SlotAction::Deselect && write.slot.team == team)
        .map(|write| write.contribution_id)
        .collect()
}

impl Planner<'_> {
    /// It covers a repeated request too, whose replicas may be other nodes than the first attempt's.
    pub(super) fn lease_inactive_payloads(
        &self,
        request: &WriteRequest,
        plan: &mut Plan,
    ) -> Result<(), WriteError> {
        let (pool_id, ids) = match request {
            WriteRequest::Deactivate { pool_id, contribution_id, .. } => {
                (pool_id, [*contribution_id].into())
            }
            WriteRequest::DeactivateTeam(request) => {
                (&request.pool_id, list_deselected_ids(&plan.records, &request.team))
            }
            _ => return Ok(()),
        };
        let set = &self.pools.get_pool(pool_id).ok_or(WriteError::PoolNotFound)?.contributions;
        // The plan that keeps a replaced contribution has leased its payload already.
        let required = (ids.iter().filter_map(|id| set.get_saved_by_id(id)))
            .filter(|saved| set.is_required(&saved.contribution.payload_hash));
        let mut leased = Vec::from_iter(required.clone());
        leased.retain(|saved| !plan.lost_ids.contains(&saved.contribution.get_payload_id()));
        plan.lease_retained_blobs(leased.iter().map(|saved| {
            (saved.get_payload(), BlobOwner::Contribution(saved.contribution.contribution_id))
        }))?;
        // A replica keeps a leased blob only if it has the add. That follows the slot records, so
        // that no node takes it for live.
        let mut record_ids: HashSet<_> = plan.records.iter().map(|it| *it.get_id()).collect();
        let records = required.flat_map(|saved| {
            let id = &saved.contribution.contribution_id;
            let adds = set.get_tag(id).into_iter().flat_map(|tag| tag.decode_adds());
            set.list_deciding_records(id).into_iter().chain(adds.map(|(record, _)| record))
        });
        let new_records = records.filter(|record| record_ids.insert(*record.get_id()));
        let limited = limit_record_size(plan.records.iter().chain(new_records).cloned());
        let added_records = Vec::from_iter(limited.skip(plan.records.len()));
        plan.records.extend(added_records);
        Ok(())
    }
}
