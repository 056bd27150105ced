//! Sets of integers that take little more memory than their values. A `BTreeSet` takes twice as much.

use std::sync::Arc;

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

const MAX_CHUNK_LENGTH: usize = 256;
/// Bounds a chunk's spare capacity.
const GROWTH_LENGTH: usize = 32;

/// A grow-only set in sorted chunks. A clone copies nothing until either set changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SortedSet<T>(Arc<Chunks<T>>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Chunks<T> {
    /// The lowest value of each chunk but the first.
    separators: Vec<T>,
    chunks: Vec<Vec<T>>,
}

/// A chunk is rarely in the processor's cache. These reads do not wait for each other, unlike those of a
/// binary search.
fn count_lower_values<T: Copy + Ord>(chunk: &[T], value: T) -> usize {
    const STRIDE: usize = 16;
    let start = STRIDE * chunk.iter().step_by(STRIDE).skip(1).filter(|it| **it < value).count();
    start + chunk[start..].iter().take(STRIDE).filter(|it| **it < value).count()
}

impl<T: Copy + Ord> Chunks<T> {
    fn find_chunk_index(&self, value: T) -> usize {
        self.separators.partition_point(|separator| *separator <= value)
    }

    fn insert(&mut self, value: T) {
        if self.chunks.is_empty() {
            self.chunks.push(vec![value]);
        }
        let chunk_index = self.find_chunk_index(value);
        let chunk = &mut self.chunks[chunk_index];
        let index = count_lower_values(chunk, value);
        if chunk.get(index) == Some(&value) {
            return;
        }
        if chunk.len() == chunk.capacity() {
            chunk.reserve_exact(GROWTH_LENGTH.min(chunk.len()));
        }
        chunk.insert(index, value);
        if chunk.len() >= MAX_CHUNK_LENGTH {
            let upper_half = chunk.split_off(MAX_CHUNK_LENGTH / 2);
            chunk.shrink_to_fit();
            self.separators.insert(chunk_index, upper_half[0]);
            self.chunks.insert(chunk_index + 1, upper_half);
        }
    }
}

impl<T: Copy + Ord> SortedSet<T> {
    pub fn insert(&mut self, value: T) {
        Arc::make_mut(&mut self.0).insert(value);
    }

    pub fn contains(&self, value: T) -> bool {
        self.iter_from(value).next() == Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = T> {
        self.0.chunks.iter().flatten().copied()
    }

    /// Iterates in ascending order over the values that are not below `start`.
    pub fn iter_from(&self, start: T) -> impl Iterator<Item = T> {
        let mut chunks = self.0.chunks[self.0.find_chunk_index(start)..].iter();
        let first = chunks.next().map(|it| &it[count_lower_values(it, start)..]);
        first.unwrap_or_default().iter().chain(chunks.flatten()).copied()
    }
}

impl<T: Copy + Ord> PartialEq for SortedSet<T> {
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

    #[test]
    fn has_the_values_of_a_btree_set() {
        let (mut set, mut expected) = (SortedSet::default(), BTreeSet::new());
        assert_eq!(set.iter_from(0).next(), None);
        for number in 0..5000_u32 {
            let value = get_short_id(&Hash::hash_bytes(&number.to_le_bytes())) % 4000;
            set.insert(value);
            expected.insert(value);
        }
        assert!(set.0.chunks.len() > 10 && set.iter().eq(expected.iter().copied()));
        for start in 0..4001 {
            assert!(set.iter_from(start).take(3).eq(expected.range(start..).take(3).copied()));
        }
    }
}
