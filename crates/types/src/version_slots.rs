//! The slots in which a version had its contributions. The set digest does not cover them.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Hash;

/// The start of the hash of a slot's team and name.
pub type SlotPrefix = [u8; 8];

/// The start of a contribution id, and one of its slots. The records have the whole values.
pub type SlotAssignment = ([u8; 8], SlotPrefix);

/// The slots of a contribution without an assignment are unknown, as in every version of an earlier
/// release. Cloning takes constant time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VersionSlots(Arc<BTreeSet<SlotAssignment>>);

fn get_id_prefix(contribution_id: &Hash) -> [u8; 8] {
    contribution_id.0.as_chunks().0[0]
}

impl VersionSlots {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = SlotAssignment> {
        self.0.iter().copied()
    }

    /// Lists the contribution's slots in ascending order.
    pub fn list_slots(&self, contribution_id: &Hash) -> Vec<SlotPrefix> {
        let id = get_id_prefix(contribution_id);
        self.0.range((id, [0; 8])..=(id, [u8::MAX; 8])).map(|(_, slot)| *slot).collect()
    }

    pub fn set_slots(&mut self, contribution_id: &Hash, slots: impl Iterator<Item = SlotPrefix>) {
        let id = get_id_prefix(contribution_id);
        let (old, new) = (self.list_slots(contribution_id), BTreeSet::from_iter(slots));
        if !old.iter().eq(&new) {
            let assignments = Arc::make_mut(&mut self.0);
            old.into_iter().for_each(|slot| _ = assignments.remove(&(id, slot)));
            assignments.extend(new.into_iter().map(|slot| (id, slot)));
        }
    }

    /// Lists the assignments that only one of the two has.
    pub fn list_changes(&self, other: &Self) -> Vec<SlotAssignment> {
        if Arc::ptr_eq(&self.0, &other.0) {
            return Vec::new();
        }
        self.0.symmetric_difference(&other.0).copied().collect()
    }

    /// Applies a result of [`Self::list_changes`].
    pub fn apply_changes(&mut self, changes: &[SlotAssignment]) {
        for change in changes {
            let assignments = Arc::make_mut(&mut self.0);
            if !assignments.remove(change) {
                assignments.insert(*change);
            }
        }
    }
}

impl FromIterator<SlotAssignment> for VersionSlots {
    fn from_iter<I: IntoIterator<Item = SlotAssignment>>(assignments: I) -> Self {
        Self(Arc::new(BTreeSet::from_iter(assignments)))
    }
}

impl Serialize for VersionSlots {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        BTreeSet::serialize(&self.0, serializer)
    }
}

impl<'de> Deserialize<'de> for VersionSlots {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeSet::deserialize(deserializer).map(|assignments| Self(Arc::new(assignments)))
    }
}
