//! `activate` and `deactivate`.

use std::collections::BTreeSet;

use mergemesh_crdt::{AddDetails, Keep, Membership, Operation, Record, SlotAction};
use mergemesh_types::{Hash, Weight};
use serde::Serialize;

use super::{INACTIVE, SlotPlanner, compute_write_id};
use crate::write::{
    error::WriteError,
    plan::Plan,
    request::{Requester, SlotGuard},
};

impl SlotPlanner<'_> {
    pub(in crate::write) fn plan_activation(
        mut self,
        id: Hash,
        requested_weight: Option<Weight>,
        requester: &Requester,
        guard: SlotGuard,
    ) -> Result<Plan, WriteError> {
        let head = self.set.get_contribution_head(&id);
        let request = ("activate", &requester.team, id, requested_weight);
        let write_id =
            compute_write_id(&(request, guard.request_id.or(guard.head).unwrap_or(head)));
        self.check_earlier_attempt(write_id, id)?;
        let saved = self.get_saved(id)?;
        let own_memberships = self.list_own_memberships(id, requester)?;
        if let Some(batch) = self.set.find_batch(write_id) {
            if self.set.is_required(&saved.contribution.payload_hash) {
                self.recall_payloads(&[saved])?;
            }
            self.plan.has_earlier_attempt = true;
            return Ok(self.confirm_contribution(id, Some(batch)));
        }
        guard.check_head(head)?;
        self.check_rollback(&guard)?;
        let observed_sequence =
            self.authorize_selection(saved.contribution.payload_hash, requester)?;
        self.recall_payloads(&[saved])?;

        let own = self.set.select_membership(&id, own_memberships);
        let own = own.ok_or(WriteError::NotObserved { contribution_id: id })?;
        let live_weight = self.set.select_weight(id, |_| None);
        let weight = requested_weight.or(live_weight).unwrap_or(own.weight);
        self.check_shared_weight(id, weight, requester)?;
        let mut live = self.set.list_memberships(&id);
        live.retain(Membership::is_live);
        let is_weight_changed = live_weight != Some(weight)
            || self.has_authority(&id, requester) && live.iter().any(|it| it.weight != weight);
        // A plain push is no slot write that a `Keep` could name, so a new write ends its conflict.
        let is_unchanged =
            own.is_live() && !is_weight_changed && !self.set.has_concurrent_plain_push(&id, &live);
        if is_unchanged && !self.allows_repetitions() {
            let is_duplicate = !self.resolve_weight_conflicts(id);
            return Ok(Plan { is_duplicate, ..self.confirm_contribution(id, None) });
        }
        // The orders of different slots are unrelated, so each live one needs the new weight.
        let mut slots = self.set.list_activated_slots(&id, &own);
        let own_slots = BTreeSet::from_iter(slots.clone());
        let others = live.into_iter().map(|other| other.slot);
        slots.extend(others.filter(|other| is_weight_changed && !own_slots.contains(other)));
        self.plan.subject_id = id;
        self.plan.is_duplicate = is_unchanged && self.set.list_overridden_writes(&id).is_empty();
        self.plan.records.extend(self.list_add_records(&id));
        Ok(self.select_contribution(write_id, id, weight, slots, observed_sequence))
    }

    /// Plans the activation of a live contribution without a new record.
    pub(in crate::write) fn confirm_activation(mut self, id: Hash) -> Result<Plan, WriteError> {
        self.recall_payloads(&[self.get_saved(id)?])?;
        Ok(self.confirm_contribution(id, None))
    }

    pub(in crate::write) fn plan_deactivation(
        mut self,
        id: Hash,
        requester: &Requester,
        guard: SlotGuard,
    ) -> Result<Plan, WriteError> {
        let head = self.set.get_contribution_head(&id);
        let request = ("deactivate", &requester.team, id);
        let write_id =
            compute_write_id(&(request, guard.request_id.or(guard.head).unwrap_or(head)));
        self.check_earlier_attempt(write_id, id)?;
        let saved = self.get_saved(id)?;
        let all_memberships = self.set.list_memberships(&id);
        let memberships = if self.has_authority(&id, requester) {
            all_memberships.clone()
        } else {
            self.list_own_memberships(id, requester)?
        };
        let batch = self.set.find_batch(write_id);
        let is_assertion = batch.is_none() && !all_memberships.iter().any(Membership::is_live);
        if batch.is_some() || self.set.list_deactivation_ids(&id).contains(&write_id.get_prefix()) {
            let mut plan = self.confirm_contribution(id, batch);
            plan.slots.is_assertion = is_assertion;
            return Ok(plan);
        }
        guard.check_head_prefix(head)?;
        self.check_rollback(&guard)?;
        // The restriction is first, so that no node applies the deactivation without it.
        if requester.is_admin {
            self.add_restriction(saved.contribution.payload_hash, write_id, None);
        }
        if !memberships.iter().any(Membership::is_live) {
            if !self.set.is_required(&saved.contribution.payload_hash) {
                self.recall_payloads(&[saved])?;
            }
            // Storing the write id changes the contribution's head, so a delayed activation fails.
            let details = (AddDetails::default(), write_id.get_prefix());
            let empty_keep = self.create_keep(id, &[], details);
            let mut plan = self.plan_keeping(id, &memberships, details);
            plan.records.extend(plan.is_duplicate.then_some(empty_keep));
            plan.slots.is_assertion = is_assertion;
            return Ok(plan);
        }
        let own_slots: BTreeSet<_> = memberships.iter().map(|own| &own.slot).collect();
        let remaining = all_memberships
            .iter()
            .find(|other| other.is_live() && !own_slots.contains(&other.slot));
        let remaining = remaining.cloned();
        let keep_records = self.create_keep_records(id, &memberships, AddDetails::default());
        let writes = (memberships.into_iter().filter(Membership::is_live))
            .map(|live| {
                self.set.create_minor_write(live.slot, SlotAction::Deselect, id, live.weight)
            })
            .collect();
        self.add_batch(write_id, writes, INACTIVE, ());
        self.plan.records.extend(keep_records);
        // Without the earlier writes, a survivor would take another team's add for live.
        self.plan.records.extend(self.set.list_deciding_records(&id).into_iter().cloned());
        self.plan.records.extend(self.list_add_records(&id));
        self.plan.slots.membership = remaining.or(self.plan.slots.membership);
        Ok(Plan { subject_id: id, ..self.plan })
    }

    /// Returns the records that make the contribution inactive where it was replaced or lost a
    /// conflict, so that it no longer stands in for a missing successor there.
    fn create_keep_records(
        &self,
        contribution_id: Hash,
        memberships: &[Membership],
        details: impl Serialize + Copy,
    ) -> Vec<Record> {
        let changed = memberships.iter().filter(|own| !own.is_live() && own.status != INACTIVE);
        let heads: Vec<_> = changed.map(Membership::compute_own_head).collect();
        let create_record = |heads| self.create_keep(contribution_id, heads, details);
        heads.chunks(Keep::MAX_HEAD_COUNT).map(create_record).collect()
    }

    pub(super) fn create_keep(
        &self,
        contribution_id: Hash,
        heads: &[Hash],
        details: impl Serialize,
    ) -> Record {
        let keep = Keep { pool_id: self.pool_id, contribution_id, heads: heads.to_vec() };
        Record::with_details(self.unix_ms, &Operation::Keep(keep), details)
    }

    /// Ends the retention period of a replaced contribution, and the report of a lost conflict. It
    /// also keeps one that a rollback has removed, which a concurrent write may have replaced.
    pub(super) fn plan_keeping(
        self,
        contribution_id: Hash,
        memberships: &[Membership],
        details: impl Serialize + Copy,
    ) -> Plan {
        let changed_count = memberships.iter().filter(|own| own.status != INACTIVE).count();
        let records = self.create_keep_records(contribution_id, memberships, details);
        let is_duplicate = records.is_empty();
        let rollback_ids = self.set.list_unkept_rollback_writes(&contribution_id);
        let rollback_keep = (rollback_ids.chunks(Keep::MAX_HEAD_COUNT).next())
            .filter(|_| is_duplicate)
            .map(|heads| self.create_keep(contribution_id, heads, AddDetails::default()));
        let mut plan = self.confirm_contribution(contribution_id, None);
        plan.records.extend(rollback_keep);
        if !is_duplicate {
            plan.records.extend(records);
            plan.slots.changed_count = changed_count;
            let membership =
                plan.slots.membership.as_mut().filter(|membership| !membership.is_live());
            membership.into_iter().for_each(|membership| membership.status = INACTIVE);
        }
        Plan { is_duplicate, ..plan }
    }
}
