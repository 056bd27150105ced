//! An admin's deactivation **cancels** each selection of its payload by a team that has not observed it.
//!
//! The result is that of the order in which the deactivation came last, in every slot and revision. A
//! cancelled selection keeps its order, so the slot's other writes win and lose as they would have.
//! Sequences only grow, so no later record revives it.

use mergemesh_types::Hash;

use super::OrSet;
use crate::{BatchPrefix, Operation, Selection, SlotAction, SlotKey, SlotName};

impl OrSet {
    /// Returns whether the slot's last write to the contribution, or else its plain push, is a
    /// cancelled selection.
    pub fn is_cancelled(&self, contribution_id: &Hash, slot: &SlotKey) -> bool {
        let Some(restrictions) = self.get_restrictions(contribution_id) else { return false };
        self.find_observed_sequence(contribution_id, slot)
            .is_some_and(|sequence| restrictions.has_unobserved(sequence))
    }

    /// Returns what the slot selects before the batch of `write_id` is applied. A cancellation does not
    /// count if its restriction has lacked a prerequisite until now, since it is not published yet.
    pub(super) fn get_selection_before(
        &self,
        slot: &SlotKey,
        write_id: &Hash,
    ) -> Option<Selection> {
        let was_missing = |prefix: &BatchPrefix| {
            *prefix == BatchPrefix::from_write_id(write_id)
                || self.get_missing_prerequisites().contains(prefix)
        };
        self.get_written_selection(slot).filter(|Selection { contribution_id, .. }| {
            !self.is_cancelled(contribution_id, slot)
                || (self.get_tag(contribution_id).into_iter())
                    .flat_map(|tag| self.iter_restriction_records(&tag.payload_hash))
                    .any(|record| record.decode_prerequisites().iter().any(was_missing))
        })
    }

    /// Returns [`crate::Record::decode_observed_sequence`] of the slot's selection of the contribution.
    fn find_observed_sequence(
        &self,
        contribution_id: &Hash,
        slot: &SlotKey,
    ) -> Option<Option<u32>> {
        let history = self.slots.get_history(contribution_id);
        if let Some(write) = history.and_then(|history| history.get_last_write(slot)) {
            return (write.action == SlotAction::Select)
                .then(|| write.record.decode_observed_sequence());
        }
        let plain_pushes = self.get_tag(contribution_id)?.add_records.iter().filter(|record| {
            slot.name == SlotName::Implicit(*contribution_id)
                && matches!(record.decode_operation(), Some(Operation::Add(add)) if add.team == slot.team)
        });
        plain_pushes.map(|record| record.decode_observed_sequence()).max()
    }
}
