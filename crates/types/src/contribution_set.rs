//! An immutable set of contributions that shares its memory with the set that it was derived from.

use std::{
    array,
    sync::{Arc, Weak},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeSeq};

use crate::{Contribution, Hash};

/// Ids are hashes, so their first bits divide a set evenly. A change copies one bucket, which costs
/// about 1% of the set digest's hash.
const BUCKET_COUNT: usize = 64;

/// Contributions with distinct ids, in id order. Cloning takes constant time, and comparing two sets
/// skips the buckets that they share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ContributionSet(Arc<Buckets>);

/// Refers to a set without keeping its entries in memory.
pub struct WeakContributionSet(Weak<Buckets>);

impl WeakContributionSet {
    pub fn upgrade(&self) -> Option<ContributionSet> {
        self.0.upgrade().map(ContributionSet)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Buckets {
    entries: [Arc<[Contribution]>; BUCKET_COUNT],
    count: usize,
    total_weight: i128,
}

/// Both lists are in id order. A changed weight is a removal and an addition.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct SetDifference {
    pub added: Vec<Contribution>,
    pub removed: Vec<Contribution>,
}

fn get_bucket_index(id: &Hash) -> usize {
    usize::from(id.0[0]) * BUCKET_COUNT / 256
}

fn sum_weights(entries: &[Contribution]) -> i128 {
    entries.iter().map(|entry| i128::from(entry.weight.to_integer())).sum()
}

impl ContributionSet {
    pub fn downgrade(&self) -> WeakContributionSet {
        WeakContributionSet(Arc::downgrade(&self.0))
    }

    pub fn len(&self) -> usize {
        self.0.count
    }

    pub fn is_empty(&self) -> bool {
        self.0.count == 0
    }

    /// Returns the sum of [`Weight::to_integer`](crate::Weight::to_integer).
    pub fn get_total_weight(&self) -> i128 {
        self.0.total_weight
    }

    pub fn iter(&self) -> impl Iterator<Item = &Contribution> + Clone {
        self.0.entries.iter().flat_map(|bucket| bucket.iter())
    }

    pub fn to_vec(&self) -> Vec<Contribution> {
        self.0.entries.concat()
    }

    pub fn find_contribution(&self, id: &Hash) -> Option<&Contribution> {
        let bucket = &self.0.entries[get_bucket_index(id)];
        let index = bucket.binary_search_by_key(id, |entry| entry.contribution_id).ok()?;
        Some(&bucket[index])
    }

    pub fn contains_id(&self, id: &Hash) -> bool {
        self.find_contribution(id).is_some()
    }

    pub fn contains(&self, contribution: &Contribution) -> bool {
        self.find_contribution(&contribution.contribution_id) == Some(contribution)
    }

    /// Removes `removed_ids`, and then inserts `added`. The last entry for an id replaces the others.
    pub fn apply_changes(
        &mut self,
        removed_ids: impl IntoIterator<Item = Hash>,
        added: impl IntoIterator<Item = Contribution>,
    ) {
        let additions = added.into_iter().map(|entry| (entry.contribution_id, Some(entry)));
        let mut changes =
            Vec::from_iter(removed_ids.into_iter().map(|id| (id, None)).chain(additions));
        // The stable sort keeps the last change of each id first.
        changes.reverse();
        changes.sort_by_key(|(id, _)| *id);
        changes.dedup_by_key(|(id, _)| *id);
        for changes in changes.chunk_by(|a, b| get_bucket_index(&a.0) == get_bucket_index(&b.0)) {
            let (buckets, index) = (Arc::make_mut(&mut self.0), get_bucket_index(&changes[0].0));
            let mut rest = &buckets.entries[index][..];
            let mut entries = Vec::with_capacity(rest.len() + changes.len());
            for (id, entry) in changes {
                let unchanged_count = rest.partition_point(|old| old.contribution_id < *id);
                entries.extend_from_slice(&rest[..unchanged_count]);
                rest = &rest[unchanged_count..];
                let old_count =
                    usize::from(rest.first().is_some_and(|old| old.contribution_id == *id));
                buckets.total_weight +=
                    sum_weights(entry.as_slice()) - sum_weights(&rest[..old_count]);
                rest = &rest[old_count..];
                entries.extend(entry);
            }
            entries.extend_from_slice(rest);
            buckets.count = buckets.count + entries.len() - buckets.entries[index].len();
            buckets.entries[index] = entries.into();
        }
    }

    /// Returns the changes that turn this set into `target`.
    pub fn compute_difference(&self, target: &Self) -> SetDifference {
        let (mut added, mut removed) = (Vec::new(), Vec::new());
        let pairs = self.0.entries.iter().zip(&target.0.entries);
        for (old, new) in pairs.filter(|(old, new)| !Arc::ptr_eq(old, new)) {
            let (mut old, mut new) = (&old[..], &new[..]);
            while let (Some(old_first), Some(new_first)) = (old.first(), new.first()) {
                if old_first == new_first {
                    (old, new) = (&old[1..], &new[1..]);
                    continue;
                }
                let order = old_first.contribution_id.cmp(&new_first.contribution_id);
                removed.extend(order.is_le().then_some(old_first));
                added.extend(order.is_ge().then_some(new_first));
                old = &old[usize::from(order.is_le())..];
                new = &new[usize::from(order.is_ge())..];
            }
            removed.extend(old);
            added.extend(new);
        }
        SetDifference { added, removed }
    }
}

impl Default for ContributionSet {
    fn default() -> Self {
        let entries = array::from_fn(|_| Arc::default());
        Self(Arc::new(Buckets { entries, count: 0, total_weight: 0 }))
    }
}

impl FromIterator<Contribution> for ContributionSet {
    fn from_iter<I: IntoIterator<Item = Contribution>>(contributions: I) -> Self {
        let mut set = Self::default();
        set.apply_changes([], contributions);
        set
    }
}

/// The encoding is that of a list.
impl Serialize for ContributionSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|entry| sequence.serialize_element(entry))?;
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for ContributionSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::Weight;

    /// One of 300 ids with one of 3 weights.
    fn generate_contribution(seed: [u32; 2]) -> Contribution {
        let number =
            Hash::hash_parts(&[&seed[0].to_le_bytes(), &seed[1].to_le_bytes()]).get_prefix();
        let id = Hash::hash_bytes(&(number % 300).to_le_bytes());
        let weight = [Weight::MIN, Weight::ONE, Weight::MAX][(number / 300 % 3) as usize];
        Contribution { contribution_id: id, payload_hash: id, weight }
    }

    #[test]
    fn matches_an_ordered_map_after_each_batch_of_changes() {
        let (mut set, mut map) = (ContributionSet::default(), BTreeMap::new());
        for round in 0..300 {
            let (previous, previous_entries) = (set.clone(), set.to_vec());
            let drawn: Vec<_> =
                (0..round % 40).map(|index| generate_contribution([round, index])).collect();
            let (removed, added) = drawn.split_at(drawn.len() / 3);
            set.apply_changes(removed.iter().map(|entry| entry.contribution_id), added.to_vec());
            removed.iter().for_each(|entry| _ = map.remove(&entry.contribution_id));
            map.extend(added.iter().map(|entry| (entry.contribution_id, *entry)));

            let expected: Vec<_> = map.values().copied().collect();
            assert_eq!((set.to_vec(), set.len()), (expected.clone(), expected.len()));
            assert_eq!(set.get_total_weight(), sum_weights(&expected));
            assert_eq!(previous.to_vec(), previous_entries);
            for Contribution { contribution_id, .. } in &drawn {
                assert_eq!(set.find_contribution(contribution_id), map.get(contribution_id));
            }
            let subtract_lists = |left: &[Contribution], right: &[Contribution]| {
                left.iter().filter(|entry| !right.contains(entry)).copied().collect()
            };
            let added = subtract_lists(&expected, &previous_entries);
            let removed = subtract_lists(&previous_entries, &expected);
            assert_eq!(previous.compute_difference(&set), SetDifference { added, removed });
            let bytes = postcard::to_stdvec(&set).unwrap();
            assert_eq!(bytes, postcard::to_stdvec(&expected).unwrap());
            assert_eq!(postcard::from_bytes::<ContributionSet>(&bytes).unwrap(), set);
        }
    }

    #[test]
    fn a_change_copies_only_its_bucket() {
        let previous: ContributionSet =
            (0..999).map(|index| generate_contribution([0, index])).collect();
        let mut set = previous.clone();
        set.apply_changes([generate_contribution([0, 0]).contribution_id], []);
        let pairs = previous.0.entries.iter().zip(&set.0.entries);
        assert_eq!(pairs.filter(|(old, new)| !Arc::ptr_eq(old, new)).count(), 1);
    }
}
