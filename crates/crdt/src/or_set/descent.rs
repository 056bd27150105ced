//! Which writes of a slot descend from which, by the heads that they have observed.

use std::sync::Arc;

use mergemesh_types::Hash;

use super::OrSet;
use crate::{
    AppliedWrite, SlotKey, SlotOrder, SlotWrite,
    slots::{RECENT_WRITE_COUNT, get_rank},
};

/// Bounds the work for a record with an arbitrary `major`.
const MAX_SEARCHED_MAJOR_COUNT: usize = 4096;

impl AppliedWrite {
    /// Returns whether both writes make the same change to the same head. A write that has observed one of
    /// them does not descend from the other.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        self.write == other.write
    }

    fn get_level(&self) -> (u64, u64) {
        (self.order.major, self.order.minor)
    }
}

impl OrSet {
    /// Iterates in ascending order over the writes of `slot` to the contribution, from `min_major` on.
    pub fn iter_contribution_writes<'a, 'b>(
        &'a self,
        contribution_id: &Hash,
        slot: &'b SlotKey,
        min_major: u64,
    ) -> impl Iterator<Item = &'a Arc<AppliedWrite>> + use<'a, 'b> {
        let writes = self.slots.get_history(contribution_id).map_or(&[][..], |it| &it.writes);
        let start =
            writes.partition_point(|it| (&it.write.slot, it.order.major) < (slot, min_major));
        writes[start..].iter().take_while(move |it| it.write.slot == *slot)
    }

    /// Returns the write of `slot` with `order`. One that is not recent needs its `contribution_id`.
    pub fn find_slot_write(
        &self,
        slot: &SlotKey,
        order: SlotOrder,
        contribution_id: Option<Hash>,
    ) -> Option<&Arc<AppliedWrite>> {
        self.list_recent_writes(slot).iter().find(|it| it.order == order).or_else(|| {
            let writes = self.iter_contribution_writes(&contribution_id?, slot, order.major);
            writes.take_while(|it| it.order <= order).last().filter(|it| it.order == order)
        })
    }

    /// Returns whether another write has changed the contribution in the slot of `write`, from the same head.
    pub fn has_concurrent_write(&self, write: &SlotWrite) -> bool {
        let (id, head) = (&write.contribution_id, &write.observed_head);
        let is_replaced = (self.slots.get_history(id))
            .is_some_and(|history| history.get_replacement_time_ms(head).is_some());
        let writes = self.iter_contribution_writes(id, &write.slot, write.major.saturating_sub(1));
        let mut writes = writes.take_while(|it| it.order.major <= write.major.saturating_add(1));
        is_replaced || writes.any(|it| it.write.observed_head == *head && it.write != *write)
    }

    fn find_observed_write(&self, applied: &AppliedWrite) -> Option<&Arc<AppliedWrite>> {
        let write = &applied.write;
        let is_observed = |other: &&Arc<AppliedWrite>| other.order.id == write.observed_head;
        self.list_recent_writes(&write.slot).iter().find(is_observed).or_else(|| {
            let id = write.previous_id.unwrap_or(write.contribution_id);
            let writes =
                self.iter_contribution_writes(&id, &write.slot, write.major.saturating_sub(1));
            writes.take_while(|it| it.order < applied.order).find(is_observed)
        })
    }

    /// Returns the write that has raised the slot to `major`, unless there are none or several.
    fn find_sole_major_write(&self, slot: &SlotKey, major: u64) -> Option<&Arc<AppliedWrite>> {
        let recent = self.list_recent_writes(slot).iter();
        let older = self.slots.get_older_selections(slot).into_iter();
        let short_ids =
            older.flat_map(|it| it.iter_ranks(get_rank(major)).next()).flat_map(|it| it.1);
        let older =
            short_ids.flat_map(|short_id| self.slots.iter_history_ids(short_id)).flat_map(|id| {
                self.iter_contribution_writes(id, slot, major)
                    .take_while(|it| it.get_level() == (major, 0))
            });
        let mut writes = recent.filter(|it| it.get_level() == (major, 0)).chain(older);
        let first = writes.next()?;
        writes.all(|other| other.order == first.order).then_some(first)
    }

    /// Returns whether `write` is `ancestor`, or has observed it through a chain of writes. `None` means
    /// that a record of the chain is missing.
    ///
    /// Every chain has one write that raises the slot to each `major`. Where only one such write is
    /// stored, the search skips the later ones. So its cost follows the concurrent writes, and not
    /// the slot's history.
    pub fn is_descendant(&self, write: &AppliedWrite, ancestor: &AppliedWrite) -> Option<bool> {
        let majors = ancestor.order.major.saturating_add(1)..write.order.major;
        let sole_write = (self.is_distant(write, ancestor).then_some(majors).into_iter().flatten())
            .take(MAX_SEARCHED_MAJOR_COUNT)
            .find_map(|major| self.find_sole_major_write(&write.write.slot, major));
        let mut current = sole_write.map_or(write, |it| it);
        while current.get_level() > ancestor.get_level() {
            if current.write.observed_head == ancestor.order.id {
                return Some(true);
            } else if current.write.observed_head == current.write.slot.compute_initial_head() {
                return Some(false);
            }
            current = self.find_observed_write(current).filter(|it| it.order < current.order)?;
        }
        Some(current.order == ancestor.order)
    }

    /// Returns whether [`Self::is_descendant`] may skip writes. Its result then relies on this set
    /// having the concurrent writes that directly follow `ancestor`.
    pub fn is_distant(&self, write: &AppliedWrite, ancestor: &AppliedWrite) -> bool {
        write.order.major.saturating_sub(ancestor.order.major) > RECENT_WRITE_COUNT as u64
    }
}
