//! Derives the slot writes that follow the current heads.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_types::{Contribution, ContributionSet, Hash, Weight};

use super::{OrSet, selection::find_live_weight};
use crate::{Membership, SlotAction, SlotKey, SlotOrder, SlotWrite};

impl OrSet {
    /// Returns a write that follows the slot's head, and loses to a push that also does.
    pub fn create_minor_write(
        &self,
        slot: SlotKey,
        action: SlotAction,
        contribution_id: Hash,
        weight: Weight,
    ) -> SlotWrite {
        let order = self.get_head_write(&slot).map_or_else(SlotOrder::default, |head| head.order);
        let previous_id = self.get_head_contribution(&slot).map(|(id, _)| id);
        SlotWrite {
            observed_head: self.get_slot_head(&slot),
            previous_id: previous_id.filter(|id| *id != contribution_id),
            major: order.major,
            minor: order.minor.saturating_add(1),
            slot,
            action,
            contribution_id,
            weight,
        }
    }

    /// Returns the write of a push or an activation.
    pub fn create_major_write(
        &self,
        slot: SlotKey,
        contribution_id: Hash,
        weight: Weight,
    ) -> SlotWrite {
        let write = self.create_minor_write(slot, SlotAction::Select, contribution_id, weight);
        SlotWrite { major: write.major.saturating_add(1), minor: 0, ..write }
    }

    /// Returns the writes that make `target` the live set, at most one for each slot. It leaves out
    /// the contributions of `target` that are retracted or have not arrived.
    pub fn plan_rollback(&self, target: &ContributionSet) -> Vec<SlotWrite> {
        let (mut writes, mut missing) = (BTreeMap::new(), Vec::new());
        let target_ids = target.iter().map(|entry| entry.contribution_id);
        let saved_ids = target_ids.filter(|id| self.get_saved_by_id(id).is_some());
        for id in saved_ids.chain(self.index.live_ids.iter().copied()).collect::<BTreeSet<_>>() {
            let (mut live, entry) = (self.list_memberships(&id), target.find_contribution(&id));
            live.retain(Membership::is_live);
            let (action, weight) = match (find_live_weight(&live), entry) {
                (Some(weight), None) => (SlotAction::Deselect, weight),
                (Some(weight), Some(entry)) if weight != entry.weight => {
                    (SlotAction::Select, entry.weight)
                }
                (weight, entry) => {
                    missing.extend(entry.filter(|_| weight.is_none()));
                    continue;
                }
            };
            for Membership { slot, .. } in live {
                writes.insert(slot.clone(), self.create_minor_write(slot, action, id, weight));
            }
        }
        for entry in missing {
            let is_free = |slot: &SlotKey| match writes.get(slot) {
                Some(write) => write.action == SlotAction::Deselect,
                None => (self.get_selection(slot))
                    .is_none_or(|selection| !target.contains_id(&selection.contribution_id)),
            };
            if let Some(slot) = self.find_free_slot(entry, is_free) {
                let Contribution { contribution_id, weight, .. } = *entry;
                let write = self.create_minor_write(
                    slot.clone(),
                    SlotAction::Select,
                    contribution_id,
                    weight,
                );
                writes.insert(slot, write);
            }
        }
        writes.into_values().collect()
    }

    /// Returns the slots that each contribution of `target` has after a rollback to it.
    pub fn assign_slots(&self, target: &ContributionSet) -> BTreeMap<Hash, BTreeSet<SlotKey>> {
        let list_live_slots = |id: &Hash| {
            let live = self.list_memberships(id).into_iter().filter(Membership::is_live);
            live.map(|membership| membership.slot).collect()
        };
        let ids = target.iter().map(|entry| entry.contribution_id);
        let mut slots: BTreeMap<_, BTreeSet<_>> =
            ids.map(|id| (id, list_live_slots(&id))).collect();
        for write in
            self.plan_rollback(target).into_iter().filter(|it| it.action == SlotAction::Select)
        {
            slots.entry(write.contribution_id).or_default().insert(write.slot);
        }
        slots
    }

    /// Returns whether `team` has pushed the contribution, and no other team has.
    pub fn is_sole_owner(&self, contribution_id: &Hash, team: &str) -> bool {
        let adds = self.get_tag(contribution_id).into_iter().flat_map(|tag| tag.decode_adds());
        let mut teams = adds.map(|(_, add)| add.team).peekable();
        teams.peek().is_some()
            && teams.all(|other| other == team)
            && self.list_memberships(contribution_id).iter().all(|own| own.slot.team == team)
    }

    /// Two contributions of a version may have moved to one slot since. One then gets an implicit slot.
    fn find_free_slot(
        &self,
        entry: &Contribution,
        is_free: impl Fn(&SlotKey) -> bool,
    ) -> Option<SlotKey> {
        let id = entry.contribution_id;
        self.get_saved_by_id(&id)?;
        let (_, add) = self.get_tag(&id)?.decode_adds().next()?;
        let mut memberships = self.list_memberships(&id);
        memberships.sort_by_key(|membership| membership.order);
        let implicit_ids = std::iter::successors(Some(id), |id| Some(Hash::hash_bytes(&id.0)));
        (memberships.into_iter().rev().map(|membership| membership.slot))
            .chain(implicit_ids.map(|id| SlotKey::for_implicit(add.team.clone(), id)))
            .find(is_free)
    }
}
