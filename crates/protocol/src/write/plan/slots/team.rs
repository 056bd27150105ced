//! Writes to all the contributions of one team. Each empties their slots in one batch, which nodes
//! publish as one version.

use std::collections::BTreeSet;

use mergemesh_crdt::{Membership, Operation, RestrictionId, SlotAction, SlotWrite, Status};
use mergemesh_types::Hash;

use super::{INACTIVE, SlotPlanner, compute_write_id};
use crate::write::{
    error::{PoolError, SlotError, WriteError},
    plan::{Plan, pools::limit_record_size},
    request::TeamRequest,
    tuning::MAX_BULK_RECORD_SIZE,
};

impl SlotPlanner<'_> {
    /// Returns the requested contributions that no other team owns.
    fn select_team_ids(&self, request: &TeamRequest) -> Result<Vec<Hash>, WriteError> {
        let TeamRequest { team, contribution_ids, requester, .. } = request;
        if !requester.is_admin && requester.team != *team {
            return Err(WriteError::ForeignTeam { team: team.clone() });
        }
        let has_add =
            |id: &&Hash| self.set.get_tag(id).is_some_and(|tag| tag.decode_adds().next().is_some());
        if let Some(&contribution_id) = contribution_ids.iter().find(|id| !has_add(id)) {
            return Err(WriteError::NotObserved { contribution_id });
        }
        let ids = contribution_ids.iter().copied();
        Ok(ids.filter(|id| self.set.is_sole_owner(id, team)).collect())
    }

    /// Fails if `request` cannot apply the deselection `write`, and no earlier attempt has restricted its
    /// payload. Such a restriction would have prevented a team's activation, so the request must not skip it.
    fn check_activations(
        &self,
        write: &SlotWrite,
        write_id: Hash,
        request: &TeamRequest,
    ) -> Result<(), SlotError> {
        let contribution_id = write.contribution_id;
        let restriction_id = RestrictionId::Request(write_id.get_prefix());
        let is_retry = (self.set.get_tag(&contribution_id))
            .is_some_and(|tag| self.set.has_restriction(&tag.payload_hash, restriction_id));
        (is_retry || request.heads.contains(&write.observed_head))
            .then_some(())
            .ok_or(SlotError::UnobservedActivation { contribution_id })
    }

    /// Empties the team's live slots of the requested contributions, unless an earlier attempt has. It
    /// leaves those whose heads the request lacks, except with `is_retracting` those of the sorted
    /// `ids`. An admin's deactivation restricts what leaves the live set, and those of `ids` that are not live.
    fn add_deselections(
        &mut self,
        write_id: Hash,
        request: &TeamRequest,
        ids: &[Hash],
        is_retracting: bool,
    ) -> Result<(), SlotError> {
        let (set, is_owned) = (self.set, |id: &Hash| ids.binary_search(id).is_ok());
        let shared_write_id = compute_write_id(&("leave shared", write_id));
        let batches = [write_id, shared_write_id].map(|id| set.find_batch(id));
        self.plan
            .records
            .extend(batches[1].iter().flat_map(|it| set.iter_batch_records(*it)).cloned());
        self.plan.shared_write_id = batches[1].map(|_| shared_write_id);
        if let Some(batch) = batches[0] {
            self.plan.records.extend(set.iter_batch_records(batch).cloned());
            self.plan.slots.write_id = Some(write_id);
            return Ok(());
        }
        let mut writes = Vec::new();
        for id in request.contribution_ids.iter().filter(|id| self.check_saved(**id).is_ok()) {
            let live = set.list_memberships(id).into_iter().filter(Membership::is_live);
            let live = live.filter(|own| own.slot.team == request.team);
            writes.extend(live.map(|own| {
                self.order_bulk_write(set.create_minor_write(
                    own.slot,
                    SlotAction::Deselect,
                    *id,
                    own.weight,
                ))
            }));
        }
        let is_restricting = request.requester.is_admin && !is_retracting;
        // Nothing refuses a retraction, and an earlier attempt may have written the shared batch.
        if !is_retracting && batches[1].is_none() {
            writes.iter().try_for_each(|it| self.check_repetitions(&it.slot, &request.heads))?;
            if is_restricting {
                writes.iter().try_for_each(|it| self.check_activations(it, write_id, request))?;
            }
        }
        writes.retain(|write| {
            request.heads.contains(&write.observed_head)
                || is_retracting && is_owned(&write.contribution_id)
        });
        // These leave the live set as it is, so a wait must not take them for lost removals.
        let (mut shared_writes, writes): (Vec<_>, Vec<_>) = writes.into_iter().partition(|write| {
            let memberships = set.list_memberships(&write.contribution_id);
            memberships.iter().any(|other| other.is_live() && other.slot.team != request.team)
        });
        shared_writes.retain(|_| batches[1].is_none());
        if !shared_writes.is_empty() {
            self.plan.shared_write_id = Some(shared_write_id);
        }
        let inactive_ids = ids.iter().filter(|id| set.get_status(id) < Some(Status::Live));
        let restricted_ids = writes.iter().map(|write| &write.contribution_id).chain(inactive_ids);
        let tags = restricted_ids.filter(|_| is_restricting).filter_map(|id| set.get_tag(id));
        for payload_hash in BTreeSet::from_iter(tags.map(|tag| tag.payload_hash)) {
            self.add_restriction(payload_hash, write_id, (!writes.is_empty()).then_some(write_id));
        }
        // With a lost payload the batch is unleased, so each of the others needs a `Keep`.
        for write in writes.iter().chain(&shared_writes) {
            let (id, lost_ids) = (write.contribution_id, &self.plan.lost_ids);
            let payload_id = set.get_saved_by_id(&id).map(|it| it.contribution.get_payload_id());
            if !lost_ids.is_empty() && payload_id.is_some_and(|it| !lost_ids.contains(&it)) {
                self.plan.records.push(self.create_keep(id, &[write.observed_head], ()));
            }
        }
        if !writes.is_empty() {
            self.add_batch(write_id, writes, INACTIVE, ());
        }
        if !shared_writes.is_empty() {
            self.plan.slots.changed_count += shared_writes.len();
            self.plan.records.extend(self.create_batch(shared_write_id, shared_writes, ()));
        }
        Ok(())
    }

    /// Adds as many of the adds as fit. They are last, so that none becomes live on a sole survivor.
    fn finish_team_plan(mut self, ids: &[Hash], is_duplicate: bool) -> Result<Plan, WriteError> {
        let required_count = self.plan.records.len();
        let records = std::mem::take(&mut self.plan.records).into_iter();
        let add_records = ids.iter().flat_map(|id| self.list_add_records(id));
        let records: Vec<_> = limit_record_size(records.chain(add_records)).collect();
        if records.len() < required_count {
            let (contribution_count, limit) = (ids.len(), MAX_BULK_RECORD_SIZE);
            return Err(PoolError::TooManyRecords { contribution_count, limit }.into());
        }
        Ok(Plan { records, subject_id: self.pool_id, is_duplicate, ..self.plan })
    }

    pub(in crate::write) fn plan_team_retraction(
        mut self,
        request: &TeamRequest,
    ) -> Result<Plan, WriteError> {
        self.plan.omit_base();
        let (set, ids) = (self.set, self.select_team_ids(request)?);
        // The team can activate a shared contribution again, which only the heads show.
        let TeamRequest { team, contribution_ids, heads, .. } = request;
        let write_id = compute_write_id(&("retract team", team, contribution_ids, heads));
        self.add_deselections(write_id, request, &ids, true)?;
        let mut is_duplicate = self.plan.slots.changed_count == 0;
        for tag in ids.iter().filter_map(|id| set.get_tag(id)) {
            is_duplicate &= self.add_retraction(tag, &request.requester);
        }
        self.confirm_team_retractions(&request.team);
        self.finish_team_plan(&ids, is_duplicate)
    }

    pub(in crate::write) fn plan_team_deactivation(
        mut self,
        request: &TeamRequest,
    ) -> Result<Plan, WriteError> {
        let ids = self.select_team_ids(request)?;
        let TeamRequest { team, contribution_ids, heads, requester, .. } = request;
        // Only an admin's request restricts, so it is no retry of the team's request with an equal plan.
        let kind = if requester.is_admin { "restrict team" } else { "deactivate team" };
        let write_id = compute_write_id(&(kind, team, contribution_ids, heads));
        self.add_deselections(write_id, request, &ids, false)?;
        let is_duplicate = self.plan.slots.changed_count == 0;
        if !is_duplicate && !self.set.is_rollback_in_plan(|head| heads.contains(head)) {
            return Err(SlotError::UnobservedRollback.into());
        }
        let has_new_restriction = self.plan.records.iter().any(|record| {
            matches!(record.decode_operation(), Some(Operation::RestrictActivation { payload_hash, .. })
                if self.set.iter_restriction_records(&payload_hash).all(|other| other != record))
        });
        self.confirm_heads(|head| head.write.slot.team == *team && head.get_selection().is_none());
        if is_duplicate {
            let team_ids = self.set.list_restricted_ids().into_iter().filter(|id| {
                self.set.get_restriction_sequence(id) > 0
                    && self.set.list_slots(id).iter().any(|slot| slot.team == *team)
            });
            let restrictions = (team_ids.filter_map(|id| self.set.get_tag(&id)))
                .flat_map(|tag| self.list_restriction_records(&tag.payload_hash));
            let records = limit_record_size(self.plan.records.iter().cloned().chain(restrictions));
            let confirmed = Vec::from_iter(records.skip(self.plan.records.len()));
            self.plan.records.extend(confirmed);
        }
        // The add of a plain push would make it live on a node without the write that emptied its slot.
        let is_deselected = |id: &Hash| {
            self.set
                .list_memberships(id)
                .iter()
                .all(|own| own.is_live() && heads.contains(&self.set.get_slot_head(&own.slot)))
        };
        let ids: Vec<_> = ids
            .into_iter()
            .filter(|id| !is_duplicate && self.check_saved(*id).is_ok() && is_deselected(id))
            .collect();
        self.finish_team_plan(&ids, is_duplicate && !has_new_restriction)
    }
}
