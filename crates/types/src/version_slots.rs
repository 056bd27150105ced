//! The slots in which a version had its contributions. The set digest does not cover them.

use std::{
    array,
    collections::BTreeSet,
    sync::{Arc, LazyLock},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Hash;

/// The start of the hash of a slot's team and name.
pub type SlotPrefix = [u8; 8];

/// The start of a contribution id, and one of its slots. The records have the whole values.
pub type SlotAssignment = ([u8; 8], SlotPrefix);

/// The slots of a contribution without an assignment are unknown, as in every version of an earlier
/// release. Cloning takes constant time, and a change or a comparison skips the buckets that two values share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VersionSlots(Arc<[Arc<BTreeSet<SlotAssignment>>; BUCKET_COUNT]>);

/// One for each value of an id's first byte.
const BUCKET_COUNT: usize = 256;

impl Default for VersionSlots {
    fn default() -> Self {
        static EMPTY: LazyLock<VersionSlots> = LazyLock::new(|| {
            let bucket = Arc::default();
            VersionSlots(Arc::new(array::from_fn(|_| Arc::clone(&bucket))))
        });
        EMPTY.clone()
    }
}

fn get_id_prefix(contribution_id: &Hash) -> [u8; 8] {
    contribution_id.0.as_chunks().0[0]
}

impl VersionSlots {
    fn get_bucket_mut(&mut self, id: [u8; 8]) -> &mut BTreeSet<SlotAssignment> {
        Arc::make_mut(&mut Arc::make_mut(&mut self.0)[usize::from(id[0])])
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|bucket| bucket.is_empty())
    }

    pub fn iter(&self) -> impl Iterator<Item = SlotAssignment> {
        self.0.iter().flat_map(|bucket| bucket.iter().copied())
    }

    /// Lists the contribution's slots in ascending order.
    pub fn list_slots(&self, contribution_id: &Hash) -> Vec<SlotPrefix> {
        let id = get_id_prefix(contribution_id);
        self.0[usize::from(id[0])]
            .range((id, [0; 8])..=(id, [u8::MAX; 8]))
            .map(|(_, slot)| *slot)
            .collect()
    }

    pub fn set_slots(&mut self, contribution_id: &Hash, slots: impl Iterator<Item = SlotPrefix>) {
        let id = get_id_prefix(contribution_id);
        let (old, new) = (self.list_slots(contribution_id), BTreeSet::from_iter(slots));
        if !old.iter().eq(&new) {
            let assignments = self.get_bucket_mut(id);
            old.into_iter().for_each(|slot| _ = assignments.remove(&(id, slot)));
            assignments.extend(new.into_iter().map(|slot| (id, slot)));
        }
    }

    /// Lists the assignments that only one of the two has.
    pub fn list_changes(&self, other: &Self) -> Vec<SlotAssignment> {
        if Arc::ptr_eq(&self.0, &other.0) {
            return Vec::new();
        }
        let pairs =
            self.0.iter().zip(other.0.iter()).filter(|(own, other)| !Arc::ptr_eq(own, other));
        pairs.flat_map(|(own, other)| own.symmetric_difference(other)).copied().collect()
    }

    /// Returns the assignments of the contributions that have the same slots in `other`.
    pub fn select_unchanged(&self, other: &Self) -> Self {
        let mut slots = self.clone();
        for (id, _) in self.list_changes(other) {
            for assignment in self.0[usize::from(id[0])].range((id, [0; 8])..=(id, [u8::MAX; 8])) {
                slots.get_bucket_mut(id).remove(assignment);
            }
        }
        slots
    }

    /// Applies a result of [`Self::list_changes`].
    pub fn apply_changes(&mut self, changes: &[SlotAssignment]) {
        for change in changes {
            let assignments = self.get_bucket_mut(change.0);
            if !assignments.remove(change) {
                assignments.insert(*change);
            }
        }
    }
}

impl FromIterator<SlotAssignment> for VersionSlots {
    fn from_iter<I: IntoIterator<Item = SlotAssignment>>(assignments: I) -> Self {
        let mut slots = Self::default();
        for assignment in assignments {
            slots.get_bucket_mut(assignment.0).insert(assignment);
        }
        slots
    }
}

impl Serialize for VersionSlots {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.iter()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for VersionSlots {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_copies_only_its_bucket_and_the_encoding_is_that_of_a_set() {
        let get_id = |number: u32| Hash::hash_bytes(&number.to_le_bytes());
        let assignments =
            BTreeSet::from_iter((0..5000).map(|it| (get_id_prefix(&get_id(it)), [1; 8])));
        let previous = VersionSlots::from_iter(assignments.iter().copied());
        let bytes = postcard::to_stdvec(&previous).unwrap();
        assert_eq!(bytes, postcard::to_stdvec(&assignments).unwrap());
        assert_eq!(postcard::from_bytes::<VersionSlots>(&bytes).unwrap(), previous);

        let (mut slots, id) = (previous.clone(), get_id(7));
        slots.set_slots(&id, [[2; 8]].into_iter());
        let pairs = previous.0.iter().zip(slots.0.iter());
        assert_eq!(pairs.filter(|(old, new)| !Arc::ptr_eq(old, new)).count(), 1);
        let changes = slots.list_changes(&previous);
        assert_eq!(changes, [[1; 8], [2; 8]].map(|slot| (get_id_prefix(&id), slot)));
        slots.apply_changes(&changes);
        assert_eq!(slots, previous);
    }
}
