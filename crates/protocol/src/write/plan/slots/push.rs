//! A push with a slot, or a staged one.

use std::collections::BTreeSet;

use mergemesh_crdt::{
    Add, AddDetails, BatchKey, Membership, Operation, Record, SlotAction, SlotKey, SlotName, Stage,
    Staging, Status, clear_deactivation_digest,
};
use mergemesh_types::{Hash, Weight, defects::Defect, derive_contribution_id};
use serde::Serialize;

use super::{INACTIVE, SlotPlanner, compute_write_id};
use crate::write::{
    error::{SlotError, WriteError},
    plan::{Plan, contributions::check_weight},
    request::{SlotGuard, SlotPush, SlotTarget},
};

/// Half of the merge's limit for `|weight * element|`, which leaves room for the norm's rounding.
const MAX_WEIGHTED_NORM: f32 = (1u64 << 59) as f32;

/// The elements of a push without a weight were verified with weight 1. No element exceeds the norm, so
/// that shows whether they fit the inherited `weight`.
fn check_unverified_weight(push: &SlotPush, weight: Weight) -> Result<(), SlotError> {
    let is_verified = push.weight.is_some() || weight.to_f32() <= 1.0;
    match push.details.norm {
        Some(norm) if !is_verified && f32::from(norm) * weight.to_f32() >= MAX_WEIGHTED_NORM => {
            Err(SlotError::WeightRequired { norm, weight })
        }
        _ => Ok(()),
    }
}

impl SlotPlanner<'_> {
    pub(in crate::write) fn plan_slot_push(mut self, push: &SlotPush) -> Result<Plan, WriteError> {
        let SlotPush { pool_id, payload, requester, target, guard, .. } = push;
        let (team, label) = (requester.team.clone(), push.label.clone());
        let revision = push.revision.unwrap_or_else(|| self.set.get_open_revision(&payload.hash));
        let add = Add {
            pool_id: *pool_id,
            payload: *payload,
            revision,
            weight: Weight::ONE,
            team,
            label,
        };
        let id = derive_contribution_id(&payload.hash, revision);
        let request = ("push", &requester.team, id, target, push.weight);
        // Equal pushes are one write, whichever deactivations have preceded their reads of the head.
        // An earlier release has derived the id of its attempt from the whole head.
        let [earlier_id, write_id] = [guard.head, guard.head.map(clear_deactivation_digest)]
            .map(|head| compute_write_id(&(request, guard.request_id.or(head))));
        let write_id = self.set.find_batch(earlier_id).map_or(write_id, |_| earlier_id);
        // Without a guard, a later request has the same write id.
        if guard.request_id.or(guard.head).is_some() && !push.is_staged {
            self.check_earlier_attempt(write_id, id)?;
        }
        let add = self.check_add(add, requester)?;
        if *target == SlotTarget::Implicit {
            self.check_implicit_slot(id, &add.team)?;
        }
        (self.plan.subject_id, self.plan.revision) = (id, revision);

        let mut slots = self.list_target_slots(push, id, &add.team)?;
        let batch = self.set.find_batch(write_id).filter(|_| !push.is_staged);
        let has_value = |slot: &SlotKey| {
            (self.set.get_selection(slot)).is_some_and(|it| {
                it.contribution_id == id && push.weight.is_none_or(|own| own == it.weight)
            })
        };
        let is_known = !push.is_staged
            && guard.head.is_none()
            && (guard.request_id.is_none() || !slots.iter().all(has_value))
            && slots.iter().any(|slot| self.set.has_slot_write(&id, slot));
        if (batch.is_some() || is_known) && !Defect::RepeatSlotPush.is_active() {
            let weight = self.set.select_weight(id, |_| None).or(push.weight);
            let add =
                Add { team: slots[0].team.clone(), weight: weight.unwrap_or(Weight::ONE), ..add };
            // A later write may have changed the weight that an earlier attempt has set.
            let requested_weight = push.weight.filter(|_| batch.is_none());
            return check_weight(
                self.confirm_push(add, push.details, slots.swap_remove(0), batch),
                requested_weight,
            );
        }
        // A retry must neither undo nor fail for a replacement that has followed its first attempt.
        let staging_id = guard.request_id.filter(|_| push.is_staged).map(|it| it.get_prefix());
        if staging_id.is_some_and(|staging_id| self.set.has_staging(&id, staging_id)) {
            return Ok(self.confirm_contribution(id, None));
        }
        let current_head = match *target {
            SlotTarget::Replaces(replaced_id) => {
                let team = &slots[0].team;
                let predecessor_id = self.find_staged_predecessor(push, replaced_id, team);
                slots =
                    self.select_replaced_slots(predecessor_id.unwrap_or(replaced_id), id, team)?;
                if push.weight.is_none() {
                    self.check_inherited_weight(predecessor_id.unwrap_or(replaced_id), &slots)?;
                }
                self.set.get_contribution_head(&replaced_id)
            }
            _ => self.set.get_slot_head(&slots[0]),
        };
        if push.is_staged
            && let Some(index) = slots.iter().position(|slot| self.set.has_slot_write(&id, slot))
        {
            slots.swap(0, index);
        }
        let weight = self.select_push_weight(push, &slots[0]);
        check_unverified_weight(push, weight)?;
        let add = Add { team: slots[0].team.clone(), weight, ..add };
        if push.is_staged && !Defect::SelectStaged.is_active() {
            return self.plan_staging(add, slots.swap_remove(0), push);
        }
        let is_selected = |slot| {
            let selection =
                self.set.get_head_write(slot).and_then(|_| self.set.get_selection(slot));
            selection
                .is_some_and(|selected| (selected.contribution_id, selected.weight) == (id, weight))
        };
        let is_redundant = slots.iter().all(is_selected);
        // An equal push that named the same head has already made this push's change.
        let has_equal_push = is_redundant && self.has_equal_write(&slots[0], guard);
        if !has_equal_push && !Defect::RepeatSlotPush.is_active() {
            guard.check_head_prefix(current_head)?;
            self.check_rollback(guard)?;
        }
        self.check_shared_weight(id, weight, requester)?;
        self.check_other_slots(id, weight, &slots)?;
        if has_equal_push
            || is_redundant && (*guard == SlotGuard::default() || !self.allows_repetitions())
        {
            return Ok(self.confirm_push(add, push.details, slots.swap_remove(0), None));
        }
        self.plan.is_duplicate = is_redundant;
        let observed_sequence = self.authorize_selection(payload.hash, requester)?;
        if guard.head.is_some_and(|head| self.set.may_undo_deactivation(&id, &slots, head)) {
            return Err(SlotError::UnobservedDeactivation { contribution_id: id }.into());
        }
        self.plan.records.extend(self.list_add_records(&id));
        let mut adds = self.set.get_tag(&id).into_iter().flat_map(|tag| tag.decode_adds());
        if adds.all(|(_, other)| other.team != add.team) {
            self.plan.records.push(self.create_stage(add, push.details, slots[0].name.clone()));
        }
        Ok(self.select_contribution(write_id, id, weight, slots, observed_sequence))
    }

    /// Returns the requested weight, or else that of the slot, or else that of the contribution.
    /// A push that names no slot inherits none from it, since its values were checked at weight 1.
    fn select_push_weight(&self, push: &SlotPush, slot: &SlotKey) -> Weight {
        let head =
            self.set.get_head_contribution(slot).filter(|_| push.target != SlotTarget::Implicit);
        (push.weight.or(head.map(|(_, weight)| weight)))
            .or_else(|| self.set.select_weight(self.plan.subject_id, |_| None))
            .unwrap_or(Weight::ONE)
    }

    /// Fails if another slot selects the contribution with another weight. That slot could keep its
    /// weight in the model, and the push may not write to it, since it has not named its head.
    fn check_other_slots(
        &self,
        id: Hash,
        weight: Weight,
        slots: &[SlotKey],
    ) -> Result<(), WriteError> {
        let is_absorbed = |slot: &SlotKey| slot.get_name().is_none() && slot.team == slots[0].team;
        let slots: BTreeSet<_> = slots.iter().collect();
        let is_selected_elsewhere = self.set.list_memberships(&id).iter().any(|membership| {
            membership.is_live()
                && !slots.contains(&membership.slot)
                && !is_absorbed(&membership.slot)
        });
        match self.set.select_weight(id, |_| None) {
            Some(current) if is_selected_elsewhere && current != weight => {
                Err(WriteError::WeightConflict { contribution_id: id, weight: current })
            }
            _ => Ok(()),
        }
    }

    /// An earlier attempt's write may have arrived without its add, which each replica needs.
    fn confirm_push(
        self,
        add: Add,
        details: AddDetails,
        slot: SlotKey,
        batch: Option<BatchKey>,
    ) -> Plan {
        let id = self.plan.subject_id;
        let stage = self
            .list_add_records(&id)
            .is_empty()
            .then(|| self.create_stage(add, details, slot.name));
        let mut plan = self.confirm_contribution(id, batch);
        plan.records.extend(stage);
        plan
    }

    /// Returns at least one slot. All belong to one team.
    fn list_target_slots(
        &self,
        push: &SlotPush,
        contribution_id: Hash,
        owner: &str,
    ) -> Result<Vec<SlotKey>, WriteError> {
        Ok(match &push.target {
            SlotTarget::Implicit => vec![SlotKey::for_implicit(owner.to_owned(), contribution_id)],
            // An admin's resubmission would pass to the admin's team, whose slot the name selects.
            SlotTarget::Named(_)
                if owner != push.requester.team && self.get_owner(&contribution_id).is_none() =>
            {
                let revision = self.plan.revision.saturating_sub(1);
                let previous_id = derive_contribution_id(&push.payload.hash, revision);
                let owner = owner.to_owned();
                return Err(SlotError::ForeignResubmission { previous_id, owner }.into());
            }
            SlotTarget::Named(name) => {
                let (team, name) = (push.requester.team.clone(), SlotName::Named(name.clone()));
                vec![SlotKey { team, name }]
            }
            SlotTarget::Replaces(id) if *id == contribution_id => {
                return Err(SlotError::ReplacesItself { contribution_id }.into());
            }
            SlotTarget::Replaces(id) => {
                let memberships = self.list_own_memberships(*id, &push.requester)?;
                memberships.into_iter().map(|membership| membership.slot).collect()
            }
        })
    }

    /// If `push` resubmits the staged replacement `replaced_id`, returns the target of that staging.
    /// The staging has taken no slot, so the resubmission takes those of its target.
    fn find_staged_predecessor(
        &self,
        push: &SlotPush,
        replaced_id: Hash,
        team: &str,
    ) -> Option<Hash> {
        let is_resubmission = self.set.get_tag(&replaced_id)?.payload_hash == push.payload.hash;
        let is_live = (self.set.list_memberships(&replaced_id).iter())
            .any(|membership| membership.slot.team == team && membership.is_live());
        let staging = self.set.find_pending_staging(&replaced_id, team)?;
        staging.replaced_id.filter(|_| is_resubmission && !is_live && !push.is_staged)
    }

    /// Returns the slots of `team` in which nothing else has replaced `replaced_id`.
    fn select_replaced_slots(
        &self,
        replaced_id: Hash,
        new_id: Hash,
        team: &str,
    ) -> Result<Vec<SlotKey>, SlotError> {
        let slots = self.set.list_replaceable_slots(&replaced_id, team);
        let get_head_id = |slot: &SlotKey| self.set.get_head_contribution(slot).map(|(id, _)| id);
        let has_either_head =
            |slot: &&SlotKey| get_head_id(slot).is_some_and(|id| id == replaced_id || id == new_id);
        let mut selected: Vec<_> = slots.iter().filter(has_either_head).cloned().collect();
        if selected.is_empty() {
            // The contribution is staged for a slot that has had no write.
            selected.extend(
                slots
                    .iter()
                    .find(|slot| {
                        self.set.get_head_write(slot).is_none() && get_head_id(slot).is_none()
                    })
                    .cloned(),
            );
        }
        let head_contribution_id = slots.iter().find_map(get_head_id);
        let error = SlotError::Replaced { contribution_id: replaced_id, head_contribution_id };
        if selected.is_empty() { Err(error) } else { Ok(selected) }
    }

    /// Fails if `replaced_id` was deactivated with different weights in `slots`. Only clocks order
    /// the writes of different slots, so none of those weights is known to be its last.
    fn check_inherited_weight(
        &self,
        replaced_id: Hash,
        slots: &[SlotKey],
    ) -> Result<(), SlotError> {
        let mut weights = (slots.iter())
            .filter_map(|slot| Some(&self.set.get_head_write(slot)?.write))
            .filter(|it| it.action == SlotAction::Deselect && it.contribution_id == replaced_id)
            .map(|write| write.weight);
        let first_weight = weights.next();
        if weights.any(|weight| Some(weight) != first_weight) {
            return Err(SlotError::AmbiguousReplacement { contribution_id: replaced_id });
        }
        Ok(())
    }

    /// Makes the contribution inactive, unless it is live.
    fn plan_staging(self, add: Add, slot: SlotKey, push: &SlotPush) -> Result<Plan, WriteError> {
        let contribution_id = self.plan.subject_id;
        let staging_id = push.guard.request_id.map(|id| id.get_prefix());
        let details = AddDetails { staging_id, ..push.details };
        let memberships = self.set.list_memberships(&contribution_id);
        let is_implicit = slot.name == SlotName::Implicit(contribution_id);
        let mut team_memberships = memberships.clone();
        team_memberships.retain(|other| other.slot.team == slot.team);
        let activated = self.set.select_membership(&contribution_id, team_memberships.clone());
        let existing = (activated.as_ref().filter(|_| is_implicit))
            .or_else(|| memberships.iter().find(|other| other.slot == slot));
        let has_add = !self.list_add_records(&contribution_id).is_empty();
        let own = existing.cloned().unwrap_or_else(|| Membership {
            slot: slot.clone(),
            status: INACTIVE,
            weight: add.weight,
            order: None,
        });
        let is_vacated = existing.is_none() && self.set.has_slot_write(&contribution_id, &slot);
        let is_new = !has_add || existing.is_none() && !is_vacated;
        let replaced_id = if let SlotTarget::Replaces(id) = push.target { Some(id) } else { None };
        let staging = Staging { slot: slot.clone(), replaced_id };
        let is_target_changed = match self.set.find_pending_staging(&contribution_id, &slot.team) {
            _ if activated.as_ref().is_some_and(Membership::is_live) => false,
            Some(pending) => pending != staging,
            None => replaced_id.is_some() || team_memberships.iter().any(|it| it.slot != slot),
        };
        let stage = match push.target {
            SlotTarget::Implicit => is_new.then(|| self.create_stage(add, details, slot.name)),
            _ => (is_new || is_target_changed).then(|| {
                let target = self.set.create_staging_details(&contribution_id, &staging);
                self.create_stage(add, (details, target), slot.name)
            }),
        };
        let is_replaced = |own: &&Membership| matches!(own.status, Status::Replaced { .. });
        let replaced: Vec<_> = memberships.iter().filter(is_replaced).cloned().collect();
        let is_required = memberships.iter().any(|other| !is_replaced(&other));
        let empty_keep = self.create_keep(contribution_id, &[], details);
        let mut plan =
            self.plan_keeping(contribution_id, if is_required { &[] } else { &replaced }, details);
        // Even a staging that changes nothing stores its id, since its retry may follow a replacement.
        if staging_id.is_some() && stage.is_none() && plan.is_duplicate {
            plan.records.push(empty_keep);
        }
        if stage.is_some() {
            (plan.is_duplicate, plan.slots.write_id, plan.slots.replaced_id) = (false, None, None);
        }
        plan.records.extend(stage);
        let live = plan.slots.membership.take().filter(Membership::is_live);
        plan.slots.membership = live.or(Some(Membership { status: INACTIVE, ..own }));
        check_weight(plan, push.weight)
    }

    fn create_stage(&self, add: Add, details: impl Serialize, slot: SlotName) -> Record {
        let timestamp_ms = self.get_add_time_ms(&self.plan.subject_id);
        Record::with_details(timestamp_ms, &Operation::Stage(Stage { add, slot }), details)
    }
}
