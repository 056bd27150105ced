//! Derives the slot writes that follow the current heads.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_types::{Contribution, ContributionSet, Hash, Weight};

use super::{OrSet, selection::find_live_weight};
use crate::{Assignment, Membership, SlotAction, SlotKey, SlotOrder, SlotWrite};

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
            minor: order.compute_next_minor(action),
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

    /// Returns a write that keeps the slot's selection, and loses to a concurrent push or rollback.
    pub fn create_repetition(
        &self,
        slot: SlotKey,
        contribution_id: Hash,
        weight: Weight,
    ) -> SlotWrite {
        let order = self.get_head_write(&slot).map_or_else(SlotOrder::default, |head| head.order);
        let write = self.create_minor_write(slot, SlotAction::Select, contribution_id, weight);
        SlotWrite { minor: order.compute_repetition_minor(), ..write }
    }

    /// Returns whether only repetitions have followed one of `heads` in `slot`.
    pub fn is_repeated_since(&self, slot: &SlotKey, heads: &BTreeSet<Hash>) -> bool {
        let writes = self.list_recent_writes(slot).iter().map(|applied| &applied.write);
        let mut repetitions = writes.take_while(|write| write.is_repetition());
        !heads.contains(&self.get_slot_head(slot))
            && repetitions.any(|write| heads.contains(&write.observed_head))
    }

    /// Returns the writes that make `target` the live set, in the slots of `assignment`, at most one
    /// for each slot. It leaves out the contributions that `assignment` lacks.
    pub fn plan_rollback(
        &self,
        target: &ContributionSet,
        assignment: &Assignment,
    ) -> Vec<SlotWrite> {
        let (mut writes, no_slots) = (BTreeMap::new(), BTreeSet::new());
        for id in BTreeSet::from_iter(assignment.keys().chain(&self.index.live_ids)) {
            let (mut live, slots) =
                (self.list_memberships(id), assignment.get(id).unwrap_or(&no_slots));
            live.retain(Membership::is_live);
            let live_weight = find_live_weight(&live);
            let (kept, left): (Vec<_>, Vec<_>) =
                live.iter().partition(|it| slots.contains(&it.slot));
            for Membership { slot, weight, .. } in &left {
                let weight = live_weight.unwrap_or(*weight);
                let create_write =
                    || self.create_minor_write(slot.clone(), SlotAction::Deselect, *id, weight);
                writes.entry(slot.clone()).or_insert_with(create_write);
            }
            let Some(&Contribution { weight, .. }) = target.find_contribution(id) else { continue };
            if left.is_empty() && kept.len() == slots.len() && live_weight == Some(weight) {
                continue;
            }
            let unchanged = kept.iter().filter(|it| it.weight == weight).map(|it| &it.slot);
            let unchanged = BTreeSet::from_iter(unchanged);
            for slot in slots.iter().filter(|slot| !unchanged.contains(slot)) {
                let write = self.create_minor_write(slot.clone(), SlotAction::Select, *id, weight);
                writes.insert(slot.clone(), write);
            }
        }
        writes.into_values().collect()
    }

    /// Returns whether `team` has pushed the contribution, and no other team has.
    pub fn is_sole_owner(&self, contribution_id: &Hash, team: &str) -> bool {
        let adds = self.get_tag(contribution_id).into_iter().flat_map(|tag| tag.decode_adds());
        let mut teams = adds.map(|(_, add)| add.team).peekable();
        teams.peek().is_some()
            && teams.all(|other| other == team)
            && self.list_memberships(contribution_id).iter().all(|own| own.slot.team == team)
    }
}
