//! The plans of writes to slots: pushes, activations, deactivations and rollbacks.
//!
//! A request's **write id** is the same in all its attempts. If the pool has a batch with that id,
//! the request is a duplicate, and only confirms 3 copies again. Otherwise it must name the current
//! head, or none. If the value stays, it writes a **repetition**: no delayed request undoes that, and it
//! loses to the concurrent changes that take no reservation of its slot. A repeated push without a guard only confirms the slot's head,
//! since it never takes its slot back.

mod activation;
mod confirmation;
mod push;
mod restrictions;
mod rollback;
mod team;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashSet};

use mergemesh_crdt::{
    AppliedWrite, BatchKey, Keep, LiveContribution, Membership, Operation, OrSet, Record,
    SlotAction, SlotKey, SlotOrder, SlotWrite, Staging, Status, is_same_head, split_batch,
};
use mergemesh_types::{Hash, Weight};
use serde::Serialize;

pub use self::rollback::compute_rollback_write_id;
use super::Plan;
use crate::write::{
    error::{BlobOwner, SlotError, WriteError},
    policy::Action,
    request::{Requester, SlotAck, SlotGuard},
};

const INACTIVE: Status = Status::Inactive { is_conflict: false };

/// Extends the plan that copies a pool with one write to its slots.
pub(super) struct SlotPlanner<'a> {
    pub pool_id: Hash,
    pub set: &'a OrSet,
    pub plan: Plan,
    pub unix_ms: u64,
    /// Whether the fleet permits [`Operation::WriteUnleasedSlots`].
    pub is_finalized: bool,
    /// Whether every node puts [`SlotKey::for_rollbacks`] into its clients' heads, so that a rollback may write to it.
    pub has_rollback_slot: bool,
}

pub(super) fn compute_write_id(request: &impl Serialize) -> Hash {
    let bytes = postcard::to_stdvec(request).expect("a request's parameters are serializable");
    Hash::hash_parts(&[b"mergemesh slot request v1\0", &bytes])
}

impl SlotGuard {
    fn check_head(&self, current_head: Hash) -> Result<(), SlotError> {
        let head = self.head.filter(|head| !is_same_head(head, &current_head));
        head.map_or(Ok(()), |head| Err(SlotError::HeadMismatch { head, current_head }))
    }

    /// Ignores the deactivations that have written to no slot.
    fn check_head_prefix(&self, current_head: Hash) -> Result<(), SlotError> {
        let has_prefix = self.head.is_some_and(|it| it.get_prefix() == current_head.get_prefix());
        if has_prefix { Ok(()) } else { self.check_head(current_head) }
    }
}

impl SlotPlanner<'_> {
    /// A node of wire version 6 takes a repetition for a rollback, and its changes could lose to one.
    fn allows_repetitions(&self) -> bool {
        self.has_rollback_slot
    }

    /// A rollback and a team's removal reserve no slots, so they must beat the repetitions that they have not observed.
    fn order_bulk_write(&self, write: SlotWrite) -> SlotWrite {
        if self.allows_repetitions() { write.order_after_repetitions() } else { write }
    }

    /// Fails if only repetitions have followed one of `heads` in `slot`. A write to it could be delayed and
    /// undo a later request, and without that write a request that has reported no change would win.
    fn check_repetitions(&self, slot: &SlotKey, heads: &BTreeSet<Hash>) -> Result<(), SlotError> {
        match self.set.get_head_contribution(slot) {
            Some((contribution_id, _)) if self.set.is_repeated_since(slot, heads) => {
                Err(SlotError::UnobservedRepetition { contribution_id })
            }
            _ => Ok(()),
        }
    }

    /// Fails if a rollback has followed the read of the guard's head.
    fn check_rollback(&self, guard: &SlotGuard) -> Result<(), SlotError> {
        let is_observed = guard.head.is_none_or(|head| self.set.is_rollback_in_head(head));
        is_observed.then_some(()).ok_or(SlotError::UnobservedRollback)
    }

    /// Iterates from `last` down to the write that has given the slot its value. The others have left that unchanged.
    fn iter_equal_writes(&self, last: &AppliedWrite) -> impl Iterator<Item = &SlotWrite> {
        let get_value = |it: &SlotWrite| (it.action, it.contribution_id, it.weight);
        let (order, value) = (last.order, get_value(&last.write));
        let writes = self.set.list_recent_writes(&last.write.slot).iter();
        (writes.skip_while(move |it| it.order > order).map(|it| &it.write))
            .take_while(move |it| get_value(it) == value)
    }

    /// Returns whether a request that named the guard's head has given `slot` its current value.
    fn has_equal_write(&self, slot: &SlotKey, guard: &SlotGuard) -> bool {
        let mut writes =
            self.set.get_head_write(slot).into_iter().flat_map(|it| self.iter_equal_writes(it));
        writes.any(|it| {
            Some(it.observed_head.get_prefix()) == guard.head.map(|head| head.get_prefix())
        })
    }

    /// A duplicate reports the contribution that the original write has replaced.
    fn find_replaced_id(&self, last: &AppliedWrite) -> Option<Hash> {
        last.write
            .previous_id
            .or_else(|| self.iter_equal_writes(last).find_map(|it| it.previous_id))
    }

    /// Fails if the contribution is unknown or retracted.
    fn check_saved(&self, contribution_id: Hash) -> Result<(), WriteError> {
        let tag = self
            .set
            .get_tag(&contribution_id)
            .ok_or(WriteError::NotObserved { contribution_id })?;
        let open_revision = self.set.get_open_revision(&tag.payload_hash);
        if tag.revision < open_revision || self.set.is_removed(&tag.payload_hash, tag.revision) {
            return Err(WriteError::Retracted { contribution_id, open_revision });
        }
        Ok(())
    }

    /// Fails with another error than `Retracted` if an earlier attempt of the request took effect.
    fn check_earlier_attempt(
        &self,
        write_id: Hash,
        contribution_id: Hash,
    ) -> Result<(), SlotError> {
        if self.set.is_retracted(&contribution_id) && self.set.find_batch(write_id).is_some() {
            return Err(SlotError::RetractedSinceAttempt { contribution_id });
        }
        Ok(())
    }

    /// Fails if a slot write has preceded the first push of the contribution to its implicit slot.
    pub(super) fn check_implicit_slot(&self, id: Hash, team: &str) -> Result<(), SlotError> {
        let mut adds = self.set.get_tag(&id).into_iter().flat_map(|tag| tag.decode_adds());
        let slot = SlotKey::for_implicit(team.to_owned(), id);
        if self.set.get_head_write(&slot).is_some() && adds.all(|(_, add)| add.team != team) {
            return Err(SlotError::ImplicitSlotTaken { contribution_id: id });
        }
        Ok(())
    }

    /// Ends the report of the contribution's overridden writes, and returns whether there are any.
    fn resolve_weight_conflicts(&mut self, contribution_id: Hash) -> bool {
        let write_ids = self.set.list_overridden_writes(&contribution_id);
        for heads in write_ids.chunks(Keep::MAX_HEAD_COUNT).map(<[_]>::to_vec) {
            let keep = Keep { pool_id: self.pool_id, contribution_id, heads };
            self.plan.records.push(self.create_record(&Operation::Keep(keep)));
        }
        !write_ids.is_empty()
    }

    /// Returns the implicit slot of a staged replacement, if the predecessor has moved out of it.
    fn find_abandoned_slot(&self, contribution_id: &Hash, team: &str) -> Option<SlotKey> {
        let Staging { slot, replaced_id } = self.set.find_pending_staging(contribution_id, team)?;
        let is_abandoned = slot.get_name().is_none()
            && self.set.get_head_contribution(&slot).is_none()
            && self.set.list_memberships(&replaced_id?).iter().all(|other| other.slot != slot);
        is_abandoned.then_some(slot)
    }

    pub(super) fn get_saved(&self, contribution_id: Hash) -> Result<LiveContribution, WriteError> {
        self.check_saved(contribution_id)?;
        self.set
            .get_saved_by_id(&contribution_id)
            .ok_or(WriteError::NotObserved { contribution_id })
    }

    fn get_owner(&self, contribution_id: &Hash) -> Option<String> {
        Some(self.set.get_tag(contribution_id)?.decode_adds().next()?.1.team)
    }

    /// Returns whether the requester may change the contribution in every team's slots.
    fn has_authority(&self, contribution_id: &Hash, requester: &Requester) -> bool {
        requester.is_admin
            || self.get_owner(contribution_id).is_none_or(|team| team == requester.team)
    }

    /// Lists the contribution's slots in the requester's team or, for an admin without one, the owner's.
    fn list_own_memberships(
        &self,
        contribution_id: Hash,
        requester: &Requester,
    ) -> Result<Vec<Membership>, WriteError> {
        let mut memberships = self.set.list_memberships(&contribution_id);
        let owner = self.get_owner(&contribution_id).filter(|_| !memberships.is_empty());
        let owner = owner.ok_or(WriteError::NotObserved { contribution_id })?;
        let has_slot = memberships.iter().any(|membership| membership.slot.team == requester.team);
        // An admin who resubmits a spared push acts for the team of that push.
        let default_team = self.set.get_spared_team(&contribution_id).unwrap_or(owner.clone());
        let team = if requester.is_admin && !has_slot { &default_team } else { &requester.team };
        memberships.retain(|membership| membership.slot.team == *team);
        if memberships.is_empty() {
            return Err(WriteError::Forbidden { contribution_id, owner });
        }
        Ok(memberships)
    }

    /// A team that has only pushed a duplicate must not change the weight of another team's slot.
    fn check_shared_weight(
        &self,
        contribution_id: Hash,
        weight: Weight,
        requester: &Requester,
    ) -> Result<(), WriteError> {
        let memberships = self.set.list_memberships(&contribution_id);
        let is_shared = (memberships.iter())
            .any(|membership| membership.is_live() && membership.slot.team != requester.team);
        match self.set.select_weight(contribution_id, |_| None) {
            Some(current)
                if is_shared
                    && current != weight
                    && !self.has_authority(&contribution_id, requester) =>
            {
                Err(WriteError::WeightConflict { contribution_id, weight: current })
            }
            _ => Ok(()),
        }
    }

    pub(super) fn create_record(&self, operation: &Operation) -> Record {
        Record::new(self.unix_ms, operation)
    }

    fn create_batch(
        &self,
        write_id: Hash,
        writes: Vec<SlotWrite>,
        details: impl Serialize,
    ) -> Vec<Record> {
        let parts = split_batch(self.pool_id, write_id, writes).into_iter();
        let is_leased = self.plan.lost_ids.is_empty();
        let kind = if is_leased { Operation::WriteSlots } else { Operation::WriteUnleasedSlots };
        parts.map(|part| Record::with_details(self.unix_ms, &kind(part), &details)).collect()
    }

    fn list_add_records(&self, contribution_id: &Hash) -> Vec<Record> {
        let adds = self.set.get_tag(contribution_id).into_iter().flat_map(|tag| tag.decode_adds());
        adds.map(|(record, _)| record.clone()).collect()
    }

    pub(super) fn recall_payloads(
        &mut self,
        contributions: &[LiveContribution],
    ) -> Result<(), WriteError> {
        let blobs = contributions.iter().map(|saved| {
            (saved.get_payload(), BlobOwner::Contribution(saved.contribution.contribution_id))
        });
        Ok(self.plan.lease_retained_blobs(blobs)?)
    }

    /// Selects the contribution in `slots`, and moves it out of their teams' other implicit slots.
    fn select_contribution(
        mut self,
        write_id: Hash,
        contribution_id: Hash,
        weight: Weight,
        slots: Vec<SlotKey>,
        observed_sequence: u32,
    ) -> Plan {
        let set = self.set;
        let is_absorbed = |Membership { slot, order, .. }: &Membership| {
            slot.get_name().is_none()
                && order.is_some_and(|order| order != SlotOrder::default())
                && set.get_head_contribution(slot).is_some_and(|(id, _)| id == contribution_id)
                && !slots.contains(slot)
                && slots.iter().any(|other| other.team == slot.team)
        };
        let absorbed = set.list_memberships(&contribution_id).into_iter().filter(is_absorbed);
        let abandoned = self.find_abandoned_slot(&contribution_id, &slots[0].team);
        let vacated = absorbed.map(|it| it.slot).chain(abandoned.filter(|it| !slots.contains(it)));
        let get_value = |slot| set.get_selection(slot).map(|it| (it.contribution_id, it.weight));
        let is_repetition = self.allows_repetitions()
            && slots.iter().all(|slot| get_value(slot) == Some((contribution_id, weight)));
        let create_write =
            if is_repetition { OrSet::create_repetition } else { OrSet::create_major_write };
        let writes: Vec<_> = (slots.iter())
            .map(|slot| create_write(set, slot.clone(), contribution_id, weight))
            .chain(vacated.map(|slot| {
                set.create_minor_write(slot, SlotAction::Vacate, contribution_id, weight)
            }))
            .collect();
        self.plan.slots.replaced_id = match self.plan.is_duplicate {
            true => set.get_head_write(&slots[0]).and_then(|head| self.find_replaced_id(head)),
            false => writes.first().and_then(|write| write.previous_id),
        };
        self.plan.filled_slots = Action::list_filled_slots(set, &slots, &contribution_id);
        self.add_batch(write_id, writes, Status::Live, observed_sequence);
        self.resolve_weight_conflicts(contribution_id);
        self.plan
    }

    /// The first of `writes` gives the contribution `status`. `details` follow each part.
    fn add_batch(
        &mut self,
        write_id: Hash,
        writes: Vec<SlotWrite>,
        status: Status,
        details: impl Serialize,
    ) {
        self.plan.slots.write_id = Some(write_id);
        self.plan.slots.changed_count = writes.len();
        self.plan.slots.membership = writes.first().map(|write| Membership {
            slot: write.slot.clone(),
            status,
            weight: write.weight,
            order: Some(write.compute_order(&write_id)),
        });
        self.plan.records.extend(self.create_batch(write_id, writes, details));
    }

    /// Plans a request that changes nothing. `batch` is that of an earlier attempt.
    pub(super) fn confirm_contribution(
        mut self,
        contribution_id: Hash,
        batch: Option<BatchKey>,
    ) -> Plan {
        let set = self.set;
        let membership = set.get_deciding_membership(&contribution_id);
        let head = membership.as_ref().and_then(|membership| set.get_head_write(&membership.slot));
        let own_head = head.filter(|head| head.write.contribution_id == contribution_id);
        let write =
            batch.and_then(|batch| set.iter_batch_writes(batch).next()).or(own_head.cloned());
        let tag = set.get_tag(&contribution_id);
        let restrictions =
            tag.map_or_else(Vec::new, |tag| self.list_restriction_records(&tag.payload_hash));
        // The adds are last, so that a node without the slot records never takes one for live.
        let slot_records = set.list_deciding_records(&contribution_id).into_iter();
        let batch_records = batch.into_iter().flat_map(|batch| set.iter_batch_records(batch));
        let mut ids: HashSet<_> = self.plan.records.iter().map(|record| *record.get_id()).collect();
        let records = restrictions.iter().chain(slot_records).chain(batch_records);
        let new_records = records.filter(|it| ids.insert(*it.get_id()));
        self.plan.records.extend(new_records.cloned());
        self.plan.records.extend(self.list_add_records(&contribution_id));
        // No version reflects another request's selection that is cancelled, or whose weight has lost.
        let live_weight = membership.as_ref().filter(|own| own.is_live()).map(|own| own.weight);
        let awaited = write.as_ref().filter(|write| {
            batch.is_some() || write.get_selection().map(|it| it.weight) == live_weight
        });
        let slots = SlotAck {
            write_id: awaited.map(|write| write.batch.write_id),
            is_foreign_batch: batch.is_none(),
            replaced_id: write.and_then(|write| self.find_replaced_id(&write)),
            membership,
            ..SlotAck::default()
        };
        Plan { subject_id: contribution_id, is_duplicate: true, slots, ..self.plan }
    }
}
