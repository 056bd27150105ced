//! Records in the order of their sort keys, without their ids in memory.

use std::{
    ops::{Bound, Range, RangeBounds},
    sync::Arc,
};

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use super::{RecordRoot, SortKey};
use crate::RecordArchive;

/// The length of a block that appends have filled. Late records may double it before it is split.
/// A digest reads the records of the two blocks that its range covers in part.
const BLOCK_LENGTH: usize = 64;

/// Summarizes a set of record ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct IdDigest {
    pub root: RecordRoot,
    /// The sum of the ids as little-endian integers, modulo 2^256.
    pub sum: Hash,
}

impl IdDigest {
    fn from_id(id: Hash) -> Self {
        Self { root: id, sum: id }
    }

    fn add_digest(self, other: Self) -> Self {
        let split_halves =
            |hash: Hash| [0, 1].map(|it| u128::from_le_bytes(hash.0.as_chunks().0[it]));
        let (left, right) = (split_halves(self.sum), split_halves(other.sum));
        let (low, has_carry) = left[0].overflowing_add(right[0]);
        let high = left[1].wrapping_add(right[1]).wrapping_add(has_carry.into());
        let sum = [low.to_le_bytes(), high.to_le_bytes()].as_flattened().try_into();
        Self {
            root: toggle_id(self.root, other.root),
            sum: Hash(sum.expect("a hash has 32 bytes")),
        }
    }

    fn from_records(archive: &dyn RecordArchive, indexes: &[u32]) -> Self {
        let digests =
            indexes.iter().map(|index| Self::from_id(*archive.read_record(*index).get_id()));
        digests.fold(Self::default(), Self::add_digest)
    }
}

pub(super) fn toggle_id(root: RecordRoot, id: Hash) -> RecordRoot {
    Hash(std::array::from_fn(|index| root.0[index] ^ id.0[index]))
}

#[derive(Clone, Serialize, Deserialize)]
struct Block {
    /// The position of its first record.
    start: usize,
    /// That record's timestamp.
    start_ms: u64,
    /// Never empty.
    indexes: Vec<u32>,
    digest: IdDigest,
}

/// A record's **position** is the count of those with a lower sort key.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Timeline {
    blocks: Arc<Vec<Block>>,
    root: RecordRoot,
    max_key: Option<SortKey>,
}

impl Timeline {
    pub fn get_max_key(&self) -> Option<SortKey> {
        self.max_key
    }

    pub fn get_count(&self) -> usize {
        self.blocks.last().map_or(0, |block| block.start + block.indexes.len())
    }

    pub fn get_root(&self) -> RecordRoot {
        self.root
    }

    /// Returns the index of the block that has `position`, or else of the last one.
    fn find_block_index(&self, position: usize) -> usize {
        self.blocks.partition_point(|block| block.start <= position).saturating_sub(1)
    }

    /// Returns the position of the first record that is within the lower bound `start`.
    pub fn find_position(&self, archive: &dyn RecordArchive, start: Bound<&SortKey>) -> usize {
        let start_key = match start {
            Bound::Included(key) | Bound::Excluded(key) => key,
            Bound::Unbounded => return 0,
        };
        let is_key_before = |key: SortKey| !(start, Bound::Unbounded).contains(&key);
        // Most records are the newest.
        if self.max_key.is_none_or(is_key_before) {
            return self.get_count();
        }
        let is_before = |index: &u32| is_key_before(archive.read_record(*index).get_sort_key());
        let block_count = self.blocks.partition_point(|block| {
            block.start_ms < start_key.0
                || block.start_ms == start_key.0 && is_before(&block.indexes[0])
        });
        let Some(Block { start, indexes, .. }) = self.blocks[..block_count].last() else {
            return 0;
        };
        // The records of one write have one timestamp, so most others precede only the last few.
        let (head, tail) = indexes.split_at(indexes.len().saturating_sub(2));
        match tail.iter().rposition(is_before) {
            Some(index) => start + head.len() + index + 1,
            None => start + head.partition_point(is_before),
        }
    }

    /// Reads the records that [`Self::insert_record`] may read for `key`, also after earlier insertions.
    pub fn read_neighbors(&self, archive: &dyn RecordArchive, key: &SortKey) {
        let position = self.find_position(archive, Bound::Included(key));
        let Some(block) = self.blocks.get(self.find_block_index(position)) else { return };
        IdDigest::from_records(archive, &block.indexes);
    }

    /// `archive` must have the record, and this timeline must not.
    pub fn insert_record(&mut self, archive: &dyn RecordArchive, key: &SortKey, index: u32) {
        let position = self.find_position(archive, Bound::Included(key));
        (self.root, self.max_key) = (toggle_id(self.root, key.1), self.max_key.max(Some(*key)));
        if position == self.get_count()
            && self.blocks.last().is_none_or(|block| block.indexes.len() >= BLOCK_LENGTH)
        {
            let digest = IdDigest::from_id(key.1);
            return Arc::make_mut(&mut self.blocks).push(Block {
                start: position,
                start_ms: key.0,
                indexes: vec![index],
                digest,
            });
        }
        let block_index = self.find_block_index(position);
        let blocks = Arc::make_mut(&mut self.blocks);
        blocks[block_index + 1..].iter_mut().for_each(|block| block.start += 1);
        let block = &mut blocks[block_index];
        block.indexes.insert(position - block.start, index);
        block.start_ms = block.start_ms.min(key.0);
        block.digest = block.digest.add_digest(IdDigest::from_id(key.1));
        if block.indexes.len() >= 2 * BLOCK_LENGTH {
            let indexes = block.indexes.split_off(BLOCK_LENGTH);
            block.indexes.shrink_to_fit();
            block.digest = IdDigest::from_records(archive, &block.indexes);
            let (start, digest) =
                (block.start + BLOCK_LENGTH, IdDigest::from_records(archive, &indexes));
            let start_ms = archive.read_record(indexes[0]).get_timestamp_ms();
            blocks.insert(block_index + 1, Block { start, start_ms, indexes, digest });
        }
    }

    pub fn get_record_index(&self, position: usize) -> u32 {
        let block = &self.blocks[self.find_block_index(position)];
        block.indexes[position - block.start]
    }

    pub fn compute_digest(&self, archive: &dyn RecordArchive, positions: Range<usize>) -> IdDigest {
        let blocks = self.blocks[self.find_block_index(positions.start)..].iter();
        let digests = blocks.take_while(|block| block.start < positions.end).map(|block| {
            let start = positions.start.saturating_sub(block.start);
            let end = block.indexes.len().min(positions.end - block.start);
            match &block.indexes[start..end] {
                indexes if indexes.len() == block.indexes.len() => block.digest,
                indexes => IdDigest::from_records(archive, indexes),
            }
        });
        digests.fold(IdDigest::default(), IdDigest::add_digest)
    }

    /// Returns the root of the records before `position`. It visits the shorter side.
    pub fn compute_root_before(&self, archive: &dyn RecordArchive, position: usize) -> RecordRoot {
        match self.get_count() {
            count if position < count / 2 => self.compute_digest(archive, 0..position).root,
            count => toggle_id(self.root, self.compute_digest(archive, position..count).root),
        }
    }
}
