//! The slots that a rollback or a fork gives the contributions of a version.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_types::{ContributionSet, Hash, VersionSlots};

use super::OrSet;
use crate::{Membership, SlotKey};

/// By contribution id. No slot occurs twice.
pub type Assignment = BTreeMap<Hash, BTreeSet<SlotKey>>;

/// A contribution for which this node cannot tell the slots that it had in the version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AssignmentError {
    /// The version names a slot of it, and no stored record does.
    NotObserved(Hash),
    /// The version names no slot of it, and the records permit several.
    Ambiguous(Hash),
}

impl OrSet {
    /// Returns the slots that each saved contribution of `target` had, by `known_slots` or else by
    /// the records.
    pub fn assign_slots(
        &self,
        target: &ContributionSet,
        known_slots: &VersionSlots,
    ) -> Result<Assignment, AssignmentError> {
        let (mut assignment, mut taken, mut unknown_ids) =
            (Assignment::new(), BTreeSet::new(), Vec::new());
        let ids = target.iter().map(|entry| entry.contribution_id);
        for id in ids.filter(|id| self.get_saved_by_id(id).is_some()) {
            let (prefixes, mut slots) = (known_slots.list_slots(&id), self.list_slots(&id));
            if !prefixes.is_empty() {
                slots.extend(self.list_predecessor_slots(&id));
                slots.retain(|slot| prefixes.binary_search(&slot.compute_prefix()).is_ok());
            } else if slots.len() > 1 {
                unknown_ids.push(id);
                continue;
            }
            if slots.len() < prefixes.len() {
                return Err(AssignmentError::NotObserved(id));
            }
            slots.retain(|slot| taken.insert(slot.clone()));
            assignment.insert(id, slots);
        }
        // Each pass may leave another contribution one free slot. A fixed count bounds the work.
        for is_last_pass in [false, false, true] {
            for id in std::mem::take(&mut unknown_ids) {
                match self.derive_slots(&id, &taken, is_last_pass) {
                    Some(slots) => {
                        taken.extend(slots.iter().cloned());
                        assignment.insert(id, slots);
                    }
                    None => unknown_ids.push(id),
                }
            }
        }
        if let Some(id) = unknown_ids.first() {
            return Err(AssignmentError::Ambiguous(*id));
        }
        for (id, slots) in assignment.iter_mut().filter(|(_, slots)| slots.is_empty()) {
            slots.extend(self.find_unused_slot(*id, &taken));
            taken.extend(slots.iter().cloned());
        }
        Ok(assignment)
    }

    /// Returns the contribution's free slots if it has at most one. Otherwise, with `may_stay`, a live
    /// contribution keeps its slots.
    fn derive_slots(
        &self,
        id: &Hash,
        taken: &BTreeSet<SlotKey>,
        may_stay: bool,
    ) -> Option<BTreeSet<SlotKey>> {
        let mut free = self.list_memberships(id);
        free.retain(|membership| !taken.contains(&membership.slot));
        // A slot for which it was only staged has had it in no published version.
        if free.iter().any(|membership| membership.order.is_some()) {
            free.retain(|membership| membership.order.is_some());
        }
        if free.len() > 1 {
            free.retain(|membership| may_stay && Membership::is_live(membership));
            free.first()?;
        }
        Some(free.into_iter().map(|membership| membership.slot).collect())
    }

    /// Two contributions of a version may have only the same slot. One then gets an implicit slot.
    fn find_unused_slot(&self, id: Hash, taken: &BTreeSet<SlotKey>) -> Option<SlotKey> {
        let (_, add) = self.get_tag(&id)?.decode_adds().next()?;
        let implicit_ids = std::iter::successors(Some(id), |id| Some(Hash::hash_bytes(&id.0)));
        let mut slots = implicit_ids.map(|id| SlotKey::for_implicit(add.team.clone(), id));
        slots.find(|slot| !taken.contains(slot))
    }
}
