//! A rollback: one batch that gives the slots the selections of an earlier version.

use std::{cmp::Reverse, collections::BTreeSet};

use mergemesh_crdt::{BatchKey, Operation, Record, SlotAction, SlotWrite, derive_rollback_id};
use mergemesh_types::{ContributionSet, Hash, VersionSlots, defects::Defect};

use super::{SlotPlanner, compute_write_id};
use crate::write::{
    error::{SlotError, WriteError},
    plan::{Plan, pools::limit_record_size},
    tuning::MAX_BULK_RECORD_SIZE,
};

/// Returns the id of the batch that the rollback `request_id` writes.
pub fn compute_rollback_write_id(request_id: Hash) -> Hash {
    derive_rollback_id(compute_write_id(&("rollback", request_id)))
}

impl SlotPlanner<'_> {
    pub(in crate::write) fn plan_rollback(
        mut self,
        target: &ContributionSet,
        slots: &VersionSlots,
        heads: &BTreeSet<Hash>,
        request_id: Hash,
    ) -> Result<Plan, WriteError> {
        let write_id = compute_rollback_write_id(request_id);
        let batch = self.set.find_batch(write_id);
        if batch.is_none() {
            target.iter().try_for_each(|entry| self.check_saved(entry.contribution_id))?;
        }
        let mut writes = match self.set.assign_slots(target, slots) {
            Err(_) if batch.is_some() => Vec::new(),
            assignment => self.set.plan_rollback(target, &assignment?),
        };
        let difference_count = writes.len();
        if batch.is_none()
            && self.has_rollback_slot
            && !heads.contains(&self.set.get_rollback_head())
        {
            return Err(SlotError::UnobservedRollback.into());
        }
        writes.retain(|_| batch.is_none());
        writes.iter().try_for_each(|write| self.check_repetitions(&write.slot, heads))?;
        writes.retain(|write| heads.contains(&write.observed_head));
        writes = writes.into_iter().map(|write| self.order_bulk_write(write)).collect();
        let deselected_count = self.keep_unobserved_deactivations(&mut writes, heads)?;
        self.plan.subject_id = self.pool_id;
        self.plan.slots.concurrent_count = difference_count - writes.len() + deselected_count;
        if Defect::RollbackBeatsPush.is_active() {
            writes.iter_mut().for_each(|write| write.major += 2);
        } else if Defect::PartialRollback.is_active() {
            writes.truncate(1);
        }
        if writes.is_empty() {
            if batch.is_none() {
                self.plan.records.extend(self.create_rollback_records(write_id, Vec::new()));
            }
            return self.confirm_rollback(batch);
        }
        let (change_count, limit) = (writes.len(), MAX_BULK_RECORD_SIZE);
        let records = self.create_rollback_records(write_id, writes.clone());
        if records.iter().map(|record| record.as_bytes().len()).sum::<usize>() > limit {
            return Err(SlotError::TooManyChanges { change_count, limit }.into());
        }
        (self.plan.slots.write_id, self.plan.slots.changed_count) = (Some(write_id), change_count);
        let selected = writes.iter().filter(|write| write.action == SlotAction::Select);
        let entries = selected.filter_map(|write| target.find_contribution(&write.contribution_id));
        for payload_hash in BTreeSet::from_iter(entries.map(|entry| entry.payload_hash)) {
            self.lift_restrictions(payload_hash);
        }
        self.add_rollback_records(records, writes.iter())?;
        Ok(self.plan)
    }

    fn create_rollback_records(&self, write_id: Hash, mut writes: Vec<SlotWrite>) -> Vec<Record> {
        writes.extend(self.has_rollback_slot.then(|| self.set.create_rollback_write(write_id)));
        // A lease of what it removes would refuse the rollback whenever a later push is unreachable.
        let kind =
            if self.is_finalized { Operation::WriteUnleasedSlots } else { Operation::WriteSlots };
        self.set.create_rollback_records(self.unix_ms, self.pool_id, write_id, writes, kind)
    }

    /// Orders each deactivation that `heads` lacks after the rollback: the slot's contribution is
    /// replaced, and the deactivated one stays out of the model. Returns the count of such writes.
    fn keep_unobserved_deactivations(
        &self,
        writes: &mut Vec<SlotWrite>,
        heads: &BTreeSet<Hash>,
    ) -> Result<usize, SlotError> {
        let mut deselected_count = 0;
        for write in std::mem::take(writes) {
            let contribution_id = write.contribution_id;
            let action = self.set.order_removals_after(&write, heads);
            let action = action.ok_or(SlotError::UnobservedDeactivation { contribution_id })?;
            // Without another contribution in the slot, the rollback has nothing to remove.
            if action == write.action || write.previous_id.is_some() {
                deselected_count += usize::from(action != write.action);
                writes.push(SlotWrite { action, ..write });
            }
        }
        Ok(deselected_count)
    }

    /// Without the `batch` of an earlier attempt, it confirms the newest one that has a head, since
    /// that may be a rollback whose outcome was unknown.
    fn confirm_rollback(mut self, batch: Option<BatchKey>) -> Result<Plan, WriteError> {
        let set = self.set;
        let get_time_ms =
            |key: &BatchKey| set.iter_batch_records(*key).next().map(Record::get_timestamp_ms);
        let iter_changes =
            |key| set.iter_batch_writes(key).filter(|it| !it.write.slot.is_rollback_slot());
        (self.plan.is_duplicate, self.plan.has_earlier_attempt) = (true, batch.is_some());
        let Some(confirmed) = batch.or_else(|| {
            let mut batches = set.list_head_batches();
            batches.retain(|key| iter_changes(*key).next().is_some());
            batches.into_iter().min_by_key(|key| Reverse(get_time_ms(key)))
        }) else {
            return Ok(self.plan);
        };
        let writes: Vec<_> = iter_changes(confirmed).collect();
        // A wait for another request's write would fail if its contribution has been retracted.
        let is_awaitable = batch.is_some()
            || (writes.iter().filter_map(|applied| applied.get_selection()))
                .all(|selected| set.get_saved_by_id(&selected.contribution_id).is_some());
        self.plan.slots.write_id = is_awaitable.then_some(confirmed.write_id);
        self.plan.slots.changed_count = batch.map_or(0, |_| writes.len());
        let heads = (writes
            .iter()
            .filter(|applied| set.get_slot_head(&applied.write.slot) == applied.order.id))
        .map(|applied| &applied.write);
        self.add_rollback_records(set.iter_batch_records(confirmed).cloned().collect(), heads)?;
        if batch.is_none() {
            self.confirm_heads(|head| set.is_rollback(head.batch));
        }
        Ok(self.plan)
    }

    /// Leases the payloads that `writes` put in a slot. A replica keeps one only if it has its add.
    fn add_rollback_records<'a>(
        &mut self,
        batch_records: Vec<Record>,
        writes: impl Iterator<Item = &'a SlotWrite>,
    ) -> Result<(), WriteError> {
        let selecting = writes
            .filter(|write| write.action == SlotAction::Select || write.previous_id.is_some());
        let ids: BTreeSet<_> = selecting.map(|write| write.contribution_id).collect();
        let contributions: Vec<_> =
            ids.iter().filter_map(|id| self.set.get_saved_by_id(id)).collect();
        self.recall_payloads(&contributions)?;
        // Without its tombstone, the add of a retracted contribution would make it live on a survivor.
        let saved_ids = contributions.iter().map(|saved| &saved.contribution.contribution_id);
        let add_records = saved_ids.flat_map(|id| self.list_add_records(id));
        let records: Vec<_> =
            limit_record_size(batch_records.into_iter().chain(add_records)).collect();
        self.plan.records.extend(records);
        Ok(())
    }
}
