//! Sets of integers that take little more memory than their values. A `BTreeSet` takes twice as much.

use std::{collections::BTreeSet, sync::Arc};

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

/// The buffer is merged into the array once it has this share of the array's length. So an insertion
/// moves this many values on average, in sequence.
const BUFFER_DIVISOR: usize = 32;
const MIN_BUFFER_LENGTH: usize = 10;
/// The mean length of the ranges into which the directory divides an array of hashes.
const BUCKET_LENGTH: usize = 16;

pub(crate) trait Integer: Copy + Default + Ord + Into<u64> {
    /// Maps the integers in order to `0..bucket_count`.
    fn get_bucket(self, bucket_count: usize) -> usize {
        ((u128::from(self.into()) * bucket_count as u128) >> (8 * size_of::<Self>())) as usize
    }
}

impl Integer for u32 {}
impl Integer for u64 {}

/// A grow-only set. A clone copies nothing until either set changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SortedSet<T: Ord>(Arc<Levels<T>>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Levels<T: Ord> {
    /// Sorted.
    array: Vec<T>,
    /// By [`Integer::get_bucket`], the index in `array` at which each bucket ends. A lookup of a hash
    /// then takes two cache misses.
    bucket_ends: Vec<u32>,
    /// The latest values, which `array` lacks.
    buffer: BTreeSet<T>,
}

impl<T: Integer> Levels<T> {
    /// Returns the values of `array` that are not below `start`.
    fn get_array_from(&self, start: T) -> &[T] {
        let bucket = start.get_bucket(self.bucket_ends.len());
        let get_end = |bucket: usize| self.bucket_ends.get(bucket).map_or(0, |end| *end as usize);
        let (first, end) = (bucket.checked_sub(1).map_or(0, get_end), get_end(bucket));
        &self.array[first + self.array[first..end].partition_point(|value| *value < start)..]
    }

    fn merge_buffer(&mut self) {
        let Self { array, bucket_ends, buffer } = self;
        let mut unmoved_count = array.len();
        array.reserve_exact(buffer.len());
        array.resize(unmoved_count + buffer.len(), T::default());
        for (lower_count, value) in std::mem::take(buffer).into_iter().enumerate().rev() {
            let index =
                array[..unmoved_count].iter().rposition(|it| *it < value).map_or(0, |it| it + 1);
            array.copy_within(index..unmoved_count, index + lower_count + 1);
            (array[index + lower_count], unmoved_count) = (value, index);
        }
        *bucket_ends = vec![0; array.len().div_ceil(BUCKET_LENGTH)];
        let bucket_count = bucket_ends.len();
        (1..).zip(array).for_each(|(end, value)| bucket_ends[value.get_bucket(bucket_count)] = end);
        (1..bucket_count)
            .for_each(|index| bucket_ends[index] = bucket_ends[index].max(bucket_ends[index - 1]));
    }
}

impl<T: Integer> SortedSet<T> {
    pub fn insert(&mut self, value: T) {
        if self.0.get_array_from(value).first() == Some(&value) {
            return;
        }
        let levels = Arc::make_mut(&mut self.0);
        levels.buffer.insert(value);
        if levels.buffer.len() > MIN_BUFFER_LENGTH.max(levels.array.len() / BUFFER_DIVISOR) {
            levels.merge_buffer();
        }
    }

    pub fn contains(&self, value: T) -> bool {
        self.iter_from(value).next() == Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = T> {
        self.iter_from(T::default())
    }

    /// Iterates in ascending order over the values that are not below `start`.
    pub fn iter_from(&self, start: T) -> impl Iterator<Item = T> {
        let mut array = self.0.get_array_from(start).iter().peekable();
        let mut buffer = self.0.buffer.range(start..).peekable();
        std::iter::from_fn(move || {
            let is_lower = |value: &&T| buffer.peek().is_none_or(|other| value < other);
            array.next_if(is_lower).or_else(|| buffer.next()).copied()
        })
    }
}

impl<T: Integer> PartialEq for SortedSet<T> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

/// The first 4 bytes of a hash, which sort as the hash does. Hashes may share one.
pub(crate) type ShortId = u32;

pub(crate) fn get_short_id(hash: &Hash) -> ShortId {
    ShortId::from_be_bytes(hash.0.as_chunks().0[0])
}

/// Maps short ids to record indexes, in 8 bytes for each pair.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Postings(SortedSet<u64>);

impl Postings {
    pub fn insert(&mut self, short_id: ShortId, record_index: u32) {
        self.0.insert(u64::from(short_id) << 32 | u64::from(record_index));
    }

    fn iter_from(&self, start: ShortId) -> impl Iterator<Item = (ShortId, u32)> {
        self.0.iter_from(u64::from(start) << 32).map(|pair| ((pair >> 32) as ShortId, pair as u32))
    }

    pub fn iter_record_indexes(&self, short_id: ShortId) -> impl Iterator<Item = u32> {
        self.iter_from(short_id).map_while(move |(id, index)| (id == short_id).then_some(index))
    }

    /// Iterates in ascending order over the distinct short ids that are not below `start`.
    pub fn iter_short_ids(&self, start: ShortId) -> impl Iterator<Item = ShortId> {
        let mut previous = None;
        self.iter_from(start).map(|(id, _)| id).filter(move |id| previous.replace(*id) != Some(*id))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const STEP: u32 = 900_000;

    #[test]
    fn has_the_values_of_a_btree_set() {
        let (mut set, mut expected) = (SortedSet::default(), BTreeSet::new());
        assert_eq!(set.iter_from(0).next(), None);
        for number in 0..5000_u32 {
            let value = get_short_id(&Hash::hash_bytes(&number.to_le_bytes())) % 4000 * STEP;
            set.insert(value);
            expected.insert(value);
        }
        assert!(!set.0.buffer.is_empty() && set.iter().eq(expected.iter().copied()));
        for start in (0..4001).flat_map(|it| [it * STEP, it * STEP + 1]) {
            assert!(set.iter_from(start).take(3).eq(expected.range(start..).take(3).copied()));
        }
    }
}
