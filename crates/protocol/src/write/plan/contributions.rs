//! The plans of pushes and retractions, and the rights of teams.
//!
//! A contribution belongs to the team of its prevailing add. Only the entry node checks rights, so
//! every stored record stays valid.

use mergemesh_crdt::{
    Add, AddDetails, BatchPrefix, Membership, Operation, OrSet, Record, RetractionDetails, SlotKey,
    SlotOrder, Status, Tag,
};
use mergemesh_types::{Hash, Weight, derive_contribution_id};

use super::{Plan, slots::SlotPlanner};
use crate::write::{error::WriteError, policy::Action, request::Requester};

/// Keeps a retraction small, however many slots have had its contribution.
const MAX_PREREQUISITE_COUNT: usize = 256;

fn get_prevailing_add<'a>(set: &'a OrSet, contribution_id: &Hash) -> Option<(&'a Record, Add)> {
    set.get_tag(contribution_id)?.decode_adds().next()
}

/// Returns whether an admin retracted `revision` of the payload.
pub(super) fn is_retracted_by_admin(set: &OrSet, payload_hash: &Hash, revision: u32) -> bool {
    if set.get_restriction(payload_hash, revision).is_some() {
        return true;
    }
    // Without a restriction, as in the first record format, a team other than the pushers' shows it.
    let retraction = set.get_retraction(payload_hash, revision).and_then(Record::decode_operation);
    let Some(Operation::Retract { team, .. }) = retraction else { return false };
    let tag = set.get_tag(&derive_contribution_id(payload_hash, revision));
    let teams: Vec<_> =
        tag.into_iter().flat_map(Tag::decode_adds).map(|(_, add)| add.team).collect();
    !teams.is_empty() && !teams.contains(&team)
}

/// Fails if the plan of a push leaves the contribution with another weight than `requested_weight`.
pub(super) fn check_weight(
    plan: Plan,
    requested_weight: Option<Weight>,
) -> Result<Plan, WriteError> {
    match (&plan.slots.membership, requested_weight) {
        (&Some(Membership { weight, .. }), Some(requested)) if weight != requested => {
            Err(WriteError::WeightConflict { contribution_id: plan.subject_id, weight })
        }
        _ => Ok(plan),
    }
}

impl SlotPlanner<'_> {
    /// Checks the revision, and gives an admin's resubmission the previous revision's team and label.
    pub(super) fn check_add(&self, mut add: Add, requester: &Requester) -> Result<Add, WriteError> {
        let (set, Add { payload, revision, .. }) = (self.set, &add);
        let (payload_hash, revision) = (payload.hash, *revision);
        let contribution_id = derive_contribution_id(&payload_hash, revision);
        let open_revision = self.set.get_open_revision(&payload_hash);
        if revision < open_revision || set.is_removed(&payload_hash, revision) {
            return Err(WriteError::Retracted { contribution_id, open_revision });
        } else if revision > open_revision {
            return Err(WriteError::RevisionNotObserved { revision, open_revision });
        }
        let Some(previous_revision) = revision.checked_sub(1) else { return Ok(add) };
        let previous_id = derive_contribution_id(&payload_hash, previous_revision);
        if !requester.is_admin
            && get_prevailing_add(set, &contribution_id).is_none()
            && is_retracted_by_admin(set, &payload_hash, previous_revision)
        {
            return Err(WriteError::ResubmissionForbidden { contribution_id: previous_id });
        }
        if let Some((_, previous)) =
            get_prevailing_add(set, &previous_id).filter(|_| requester.is_admin)
        {
            (add.team, add.label) = (previous.team, add.label.or(previous.label));
        }
        Ok(add)
    }

    /// A duplicate must not prevail, and a staging must follow the earlier ones, whatever this node's
    /// clock says.
    pub(super) fn get_add_time_ms(&self, contribution_id: &Hash) -> u64 {
        let last_add = self.set.get_tag(contribution_id).and_then(|tag| tag.decode_adds().last());
        self.unix_ms.max(last_add.map_or(0, |(record, _)| record.get_timestamp_ms() + 1))
    }

    pub(super) fn plan_push(
        mut self,
        add: Add,
        details: AddDetails,
        requester: &Requester,
    ) -> Result<Plan, WriteError> {
        let (set, mut add) = (self.set, self.check_add(add, requester)?);
        let Add { payload, revision, weight, .. } = add;
        let contribution_id = derive_contribution_id(&payload.hash, revision);
        (self.plan.subject_id, self.plan.revision) = (contribution_id, revision);
        let adds: Vec<_> =
            set.get_tag(&contribution_id).into_iter().flat_map(Tag::decode_adds).collect();
        let current = set.get_deciding_membership(&contribution_id);
        // The retry of a push with the default weight stays a duplicate after a change of the weight.
        if let Some((current, (_, prevailing))) = current.as_ref().zip(adds.first())
            && ![prevailing.weight, current.weight].contains(&weight)
        {
            return Err(WriteError::WeightConflict { contribution_id, weight: current.weight });
        }
        let slot = SlotKey::for_implicit(add.team.clone(), contribution_id);
        let is_plain = (set.list_memberships(&contribution_id).iter())
            .any(|membership| membership.slot == slot && membership.is_plain());
        if !is_plain && adds.iter().any(|(_, other)| other.team == add.team) {
            let mut plan = self.confirm_contribution(contribution_id, None);
            plan.slots.is_assertion = current.as_ref().is_some_and(Membership::is_live);
            return Ok(plan);
        }
        self.check_implicit_slot(contribution_id, &add.team)?;
        let mut observed_sequence = 0;
        if !is_plain {
            observed_sequence = self.authorize_selection(payload.hash, requester)?;
            self.plan.filled_slots =
                Action::list_filled_slots(set, std::slice::from_ref(&slot), &contribution_id);
        }
        // Another owner's add gives the weight once the other slots have moved on.
        let live = current.filter(Membership::is_live);
        let weight = live.as_ref().map_or(weight, |live| live.weight);
        add.weight = weight;
        // A survivor must not take a duplicate for the prevailing add.
        let prevailing = adds.first().filter(|(_, prevailing)| prevailing.team != add.team);
        self.plan.records.extend(prevailing.map(|(record, _)| (*record).clone()));
        let own_add = adds.iter().find(|(record, other)| {
            other.team == add.team && matches!(record.decode_operation(), Some(Operation::Add(_)))
        });
        let timestamp_ms = self.get_add_time_ms(&contribution_id);
        let create_record = || {
            Record::with_details(timestamp_ms, &Operation::Add(add), (details, observed_sequence))
        };
        self.plan.records.push(own_add.map_or_else(create_record, |own| own.0.clone()));
        self.plan.slots.implicit_slot_prefix = Some(slot.compute_prefix());
        self.plan.is_duplicate = live.is_some();
        self.plan.slots.is_assertion = is_plain && live.is_some();
        let own =
            Membership { slot, status: Status::Live, weight, order: Some(SlotOrder::default()) };
        self.plan.slots.membership = live.or(Some(own));
        Ok(self.plan)
    }

    fn create_retraction<'a>(
        &self,
        tag: &Tag,
        requester: &Requester,
        add_records: impl Iterator<Item = &'a Record>,
    ) -> Record {
        let (pool_id, payload_hash, revision) = (self.pool_id, tag.payload_hash, tag.revision);
        let team = requester.team.clone();
        let retraction = Operation::Retract { pool_id, payload_hash, revision, team };
        let prerequisites = self.list_prerequisites(
            derive_contribution_id(&payload_hash, revision),
            self.plan.slots.write_id,
        );
        let details =
            RetractionDetails { prerequisites, ..RetractionDetails::from_adds(add_records) };
        Record::with_details(self.unix_ms, &retraction, details)
    }

    /// Lists the batches of `write_id` and [`Plan::shared_write_id`], and those that have replaced or deactivated the contribution. A node
    /// without them would remove a part of a team, or take the contribution for the winner and empty its slot.
    pub(super) fn list_prerequisites(
        &self,
        contribution_id: Hash,
        write_id: Option<Hash>,
    ) -> Vec<BatchPrefix> {
        let slots = self.set.list_slots(&contribution_id);
        let heads = slots.iter().filter_map(|slot| self.set.get_head_write(slot));
        let replacements = heads.filter(|head| {
            head.get_selection().is_none_or(|it| it.contribution_id != contribution_id)
        });
        let write_ids = write_id
            .iter()
            .chain(&self.plan.shared_write_id)
            .chain(replacements.map(|it| &it.batch.write_id));
        write_ids.take(MAX_PREREQUISITE_COUNT).map(BatchPrefix::from_write_id).collect()
    }

    /// Adds the records that retract `tag`, and returns whether it was retracted before. A retry
    /// must not observe the pushes that have arrived since.
    pub(super) fn add_retraction(&mut self, tag: &Tag, requester: &Requester) -> bool {
        let (pool_id, payload_hash, revision) = (self.pool_id, tag.payload_hash, tag.revision);
        // The restriction is first, so that no node applies the retraction without it.
        if requester.is_admin {
            let restriction = Operation::RestrictResubmission { pool_id, payload_hash, revision };
            let existing = self.set.get_restriction(&payload_hash, revision).cloned();
            self.plan.records.push(existing.unwrap_or_else(|| self.create_record(&restriction)));
        }
        let existing = self.set.list_retractions(tag);
        if existing.is_empty() {
            let add_records = tag.decode_adds().map(|(record, _)| record);
            self.plan.records.push(self.create_retraction(tag, requester, add_records));
        }
        self.plan.records.extend(existing.iter().map(|record| (*record).clone()));
        !existing.is_empty()
    }

    pub(super) fn plan_retraction(
        mut self,
        contribution_id: Hash,
        requester: &Requester,
        conflict_id: Option<Hash>,
    ) -> Result<Plan, WriteError> {
        self.plan.omit_base();
        let set = self.set;
        let tag =
            set.get_tag(&contribution_id).ok_or(WriteError::NotObserved { contribution_id })?;
        let (add_record, add) = tag.decode_adds().next().unzip();
        let is_permitted = |team: &String| requester.is_admin || *team == requester.team;
        // Any of its teams may repeat a retraction, which then concerns only that team's pushes.
        let is_repeated = set.get_retraction(&tag.payload_hash, tag.revision).is_some()
            && tag.decode_adds().any(|(_, add)| is_permitted(&add.team));
        if let Some(add) = add.filter(|add| !is_permitted(&add.team) && !is_repeated) {
            return Err(WriteError::Forbidden { contribution_id, owner: add.team });
        }
        let mut is_duplicate = self.add_retraction(tag, requester);
        let spared = set.list_tag_spared_pushes(tag).into_iter();
        let spared = spared.filter(|(_, add)| is_duplicate && is_permitted(&add.team));
        let spared = Vec::from_iter(spared.map(|(record, _)| record));
        let ids = Vec::from_iter(spared.iter().map(|record| &record.get_id().0[..]));
        let current_id = (!spared.is_empty()).then(|| Hash::hash_parts(&ids));
        if conflict_id.is_some() && conflict_id == current_id {
            self.plan.records.push(self.create_retraction(tag, requester, spared.into_iter()));
            is_duplicate = false;
        } else {
            self.plan.slots.conflict_id = current_id;
        }
        // The listing and a resubmission need the add. It is last, so that it never becomes live.
        self.plan.records.extend(add_record.cloned());
        Ok(Plan { subject_id: contribution_id, is_duplicate, ..self.plan })
    }
}
