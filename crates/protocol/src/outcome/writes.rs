//! The outcome of one write.

use mergemesh_crdt::{
    AppliedWrite, Operation, OrSet, SlotAction, SlotKey, SlotName, SlotWrite, Status,
};
use mergemesh_types::{Hash, PayloadId, Weight};

use super::{Lag, Loss, Outcome, PlainPush, ServedPool, Write};

/// Returns whether the slot's head is a later write that descends from `applied`, or `None` while a
/// record between them is missing.
pub(super) fn is_superseded(set: &OrSet, applied: &AppliedWrite) -> Option<bool> {
    let head = set.get_head_write(&applied.write.slot)?;
    Some(!head.is_equivalent(applied) && set.is_descendant(head, applied)?)
}

/// Returns why the live set lacks the selection of contribution `id` with `weight` in `slot`.
fn find_selection_loss(set: &OrSet, slot: &SlotKey, id: Hash, weight: Weight) -> Option<Loss> {
    if set.is_retracted(&id) {
        Some(Loss::Retracted(id))
    } else if set.get_selection(slot).is_none_or(|it| it.contribution_id != id) {
        Some(Loss::ConcurrentWrite(id))
    } else {
        let has_other_weight = set.get_live_weight(&id).is_some_and(|it| it != weight);
        has_other_weight.then_some(Loss::ConcurrentWeight(id, weight))
    }
}

/// Returns why the slot has another value than `write` has given it.
fn find_slot_loss(set: &OrSet, write: &SlotWrite) -> Option<Loss> {
    let id = write.contribution_id;
    match write.action {
        SlotAction::Select => {
            find_selection_loss(set, &write.slot, id, write.weight).map(|loss| match loss {
                Loss::ConcurrentWeight(..) => Loss::ConcurrentWrite(id),
                loss => loss,
            })
        }
        SlotAction::Deselect => (set.get_selection(&write.slot))
            .filter(|it| !set.is_retracted(&it.contribution_id))
            .map(|_| Loss::ConcurrentWrite(id)),
        SlotAction::Vacate => None,
    }
}

/// Counts the pushes without a slot by `team` that have not observed each other.
fn count_plain_adds(set: &OrSet, id: &Hash, team: &str) -> usize {
    let adds = set.get_tag(id).into_iter().flat_map(|tag| tag.decode_adds());
    adds.filter(|(record, add)| {
        add.team == team && matches!(record.decode_operation(), Some(Operation::Add(_)))
    })
    .count()
}

impl ServedPool<'_> {
    pub(super) fn get_outcome(&self, write: &Write) -> Outcome {
        match write {
            Write::Slot(applied) => self.get_slot_outcome(applied),
            Write::Push(push) => self.get_push_outcome(*push),
            Write::Presence(id, weight) => self.get_presence_outcome(*id, *weight),
            Write::Absence(id) => match self.get_removal_outcome(*id) {
                Outcome::Lost(_) => Outcome::Lost(Loss::ChangedState(*id)),
                outcome => outcome,
            },
            Write::Removal(id) => self.get_removal_outcome(*id),
            Write::Staging(id) => self.get_staging_outcome(*id),
        }
    }

    pub(super) fn get_served_weight(&self, id: &Hash) -> Option<Weight> {
        self.served.find_contribution(id).map(|entry| entry.weight)
    }

    fn is_removal_pending(&self, id: &Hash) -> bool {
        self.served.contains_id(id) && self.set.get_live_weight(id).is_none()
    }

    pub(super) fn has_reached_order(&self, applied: &AppliedWrite) -> bool {
        self.node
            .get_published_write(&applied.write.slot)
            .is_some_and(|it| it.order >= applied.order)
    }

    /// Returns the write whose value the version has in `slot`.
    fn get_served_write(&self, slot: &SlotKey) -> Option<&AppliedWrite> {
        self.node.get_published_write(slot).filter(|published| {
            published.get_selection().map(|it| it.contribution_id).is_none_or(|id| {
                self.served.contains_id(&id)
                    || self.set.is_retracted(&id)
                    || self.set.is_cancelled(&id, slot)
            })
        })
    }

    fn get_slot_outcome(&self, applied: &AppliedWrite) -> Outcome {
        let (set, write, id) = (self.set, &applied.write, applied.write.contribution_id);
        let is_selection = write.action == SlotAction::Select;
        let lag = if is_selection { Lag::Selection(id) } else { Lag::Removal(id) };
        // It only accompanies a move or a rollback, and asserts nothing about its own slot.
        if write.action == SlotAction::Vacate {
            return Outcome::from_version(self.has_reached_order(applied), lag);
        }
        let descent = is_superseded(set, applied);
        let is_superseded = descent == Some(true);
        if !is_superseded && let Some(loss) = find_slot_loss(set, write) {
            return descent.map_or(Outcome::Pending(lag), |_| Outcome::Lost(loss));
        } else if is_selection && !is_superseded && set.get_tag(&id).is_none() {
            return Outcome::Pending(Lag::UnknownContribution(id));
        }
        let Some(served) = self.get_served_write(&write.slot) else { return Outcome::Pending(lag) };
        // Another slot can serve a contribution, and decide its weight, as a predecessor.
        let is_previous_served = write.previous_id.is_some_and(|id| self.is_removal_pending(&id));
        if !is_selection && (is_previous_served || self.is_removal_pending(&id)) {
            return Outcome::Pending(lag);
        }
        let is_own = served.is_equivalent(applied);
        if is_superseded && !is_own {
            let has_descendant = set.is_descendant(served, applied) == Some(true);
            return if has_descendant { Outcome::Superseded } else { Outcome::Pending(lag) };
        }
        // A concurrent head has the same value. It empties the slot also by its retraction.
        let has_value = is_own
            || served.order.id == set.get_slot_head(&write.slot)
                && served
                    .get_selection()
                    .is_none_or(|it| !self.is_removal_pending(&it.contribution_id));
        let has_weight = self.get_served_weight(&id) == Some(write.weight) && !is_previous_served;
        Outcome::from_version(has_value && (!is_selection || has_weight), lag)
    }

    /// No write descends from a request that has stored nothing, so its state must still hold.
    fn get_presence_outcome(&self, id: Hash, weight: Weight) -> Outcome {
        match self.set.get_status(&id) {
            None => Outcome::Pending(Lag::UnknownContribution(id)),
            Some(Status::Retracted) => Outcome::Lost(Loss::Retracted(id)),
            _ if self.set.get_live_weight(&id) != Some(weight) => {
                Outcome::Lost(Loss::ChangedState(id))
            }
            _ => Outcome::from_version(
                self.get_served_weight(&id) == Some(weight),
                Lag::Selection(id),
            ),
        }
    }

    fn get_push_outcome(
        &self,
        PlainPush { contribution_id: id, slot_prefix, weight }: PlainPush,
    ) -> Outcome {
        let (set, slots) = (self.set, self.set.list_slots(&id));
        let is_own =
            |it: &&SlotKey| it.name == SlotName::Implicit(id) && it.compute_prefix() == slot_prefix;
        let Some(slot) = slots.iter().find(is_own).filter(|_| set.get_tag(&id).is_some()) else {
            return Outcome::Pending(Lag::UnknownContribution(id));
        };
        let outcome =
            Outcome::from_version(self.get_served_weight(&id) == Some(weight), Lag::Selection(id));
        // A slot write does not name the add that it has observed, so it may have missed one of several.
        if count_plain_adds(set, &id, &slot.team) > 1 {
            return match self.get_presence_outcome(id, weight) {
                Outcome::Lost(loss) => {
                    Outcome::Lost(find_selection_loss(set, slot, id, weight).unwrap_or(loss))
                }
                outcome => outcome,
            };
        }
        // Every write of the implicit slot descends from the push.
        if set.get_head_write(slot).is_some() {
            return self.get_served_write(slot).map_or(outcome, |_| Outcome::Superseded);
        }
        // So does the write that has moved the contribution to another slot of its team.
        let other_slots = slots.iter().filter(|it| it.team == slot.team && *it != slot);
        let mut other_slots = other_slots.filter(|it| set.has_slot_write(&id, it)).peekable();
        if other_slots.peek().is_none() {
            return find_selection_loss(set, slot, id, weight).map_or(outcome, Outcome::Lost);
        }
        let (mut loss, mut is_pending) = (None, false);
        for applied in other_slots.flat_map(|slot| set.iter_contribution_writes(&id, slot, 0)) {
            match self.get_slot_outcome(applied) {
                Outcome::Served | Outcome::Superseded => return Outcome::Superseded,
                Outcome::Pending(_) => is_pending = true,
                Outcome::Lost(cause) => loss = Some(cause),
            }
        }
        loss.filter(|_| !is_pending).map_or(outcome, Outcome::Lost)
    }

    /// A node that has never published the contribution still serves its predecessor in a slot that
    /// is empty now.
    fn get_removal_outcome(&self, id: Hash) -> Outcome {
        let set = self.set;
        match set.get_status(&id) {
            None => return Outcome::Pending(Lag::UnknownContribution(id)),
            Some(Status::Live) => return Outcome::Lost(Loss::Live(id)),
            Some(_) => {}
        }
        let mut emptied_slots = set.list_slots(&id);
        emptied_slots.retain(|slot| {
            set.get_selection(slot).is_none_or(|it| set.is_retracted(&it.contribution_id))
                && set.get_head_write(slot).is_some_and(|head| !self.node.is_write_published(head))
        });
        let is_predecessor = |other_id: &Hash| {
            self.is_removal_pending(other_id)
                && !set.list_slots(other_id).is_disjoint(&emptied_slots)
        };
        let is_pending = self.served.contains_id(&id)
            || !emptied_slots.is_empty()
                && set.list_differing_ids(self.served).iter().any(is_predecessor);
        Outcome::from_version(!is_pending, Lag::Removal(id))
    }

    /// A staging leaves no contribution replaced, so on a node that has the staging's records, that
    /// status is the effect of a later write.
    fn get_staging_outcome(&self, id: Hash) -> Outcome {
        let (Some(tag), Some(status)) = (self.set.get_tag(&id), self.set.get_status(&id)) else {
            return Outcome::Pending(Lag::UnknownContribution(id));
        };
        match status {
            Status::Retracted => Outcome::Lost(Loss::Retracted(id)),
            _ if self.node.is_held(&PayloadId(tag.payload_hash)) => Outcome::Served,
            Status::Replaced { .. } => Outcome::Superseded,
            _ => Outcome::Pending(Lag::Payload(id)),
        }
    }
}
