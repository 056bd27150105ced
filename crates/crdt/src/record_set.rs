mod timeline;

use std::{
    collections::HashMap,
    ops::{Bound, Range, RangeBounds},
    sync::Arc,
};

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use self::timeline::{Timeline, toggle_id};
use crate::{
    MemoryArchive, Record, SharedArchive,
    sorted_set::{Postings, get_short_id},
};

/// The XOR of all record ids: it identifies a set and is updated in constant time. Nodes are
/// honest, so it does not need to resist chosen collisions.
pub type RecordRoot = Hash;

/// A record's timestamp and id.
pub type SortKey = (u64, Hash);

/// Returns the first field of the operation, which is the pool id of any write to an existing pool.
fn decode_first_hash(record: &Record) -> Option<Hash> {
    let (_timestamp_ms, _kind, hash): (u64, u32, _) =
        postcard::from_bytes(record.as_bytes()).ok()?;
    Some(hash)
}

/// A grow-only set of records, whose bytes are in an archive.
///
/// A record's **index** counts those that were inserted earlier, and its **position** those with a
/// lower sort key.
pub struct RecordSet {
    archive: SharedArchive,
    indexes_by_id: Postings,
    timeline: Timeline,
    /// The records by [`decode_first_hash`].
    pool_timelines: HashMap<Hash, Timeline>,
}

/// A [`RecordSet`] without its archive. It shares the set's memory until the set changes.
#[derive(Default, Serialize, Deserialize)]
pub struct RecordSetSnapshot {
    indexes_by_id: Postings,
    timeline: Timeline,
    pool_timelines: HashMap<Hash, Timeline>,
}

impl Default for RecordSet {
    fn default() -> Self {
        Self::new(Arc::new(MemoryArchive::default()))
    }
}

impl RecordSet {
    /// `archive` must be empty.
    pub fn new(archive: SharedArchive) -> Self {
        Self::from_snapshot(archive, RecordSetSnapshot::default())
    }

    /// `archive` must have exactly the snapshot's records.
    pub fn from_snapshot(archive: SharedArchive, snapshot: RecordSetSnapshot) -> Self {
        let RecordSetSnapshot { indexes_by_id, timeline, pool_timelines } = snapshot;
        Self { archive, indexes_by_id, timeline, pool_timelines }
    }

    pub fn create_snapshot(&self) -> RecordSetSnapshot {
        RecordSetSnapshot {
            indexes_by_id: self.indexes_by_id.clone(),
            timeline: self.timeline.clone(),
            pool_timelines: self.pool_timelines.clone(),
        }
    }

    pub fn get_archive(&self) -> &SharedArchive {
        &self.archive
    }

    /// Returns the record with its [`Record::get_index`], if it is new.
    pub fn insert(&mut self, record: &Record) -> Option<Record> {
        if self.has_record(record.get_id()) {
            return None;
        }
        let (index, key) = (self.get_count() as u32, record.get_sort_key());
        let record = record.with_index(index);
        self.archive.append_record(&record);
        self.indexes_by_id.insert(get_short_id(&key.1), index);
        self.timeline.insert_record(&*self.archive, &key, index);
        if let Some(pool_id) = decode_first_hash(&record) {
            self.pool_timelines.entry(pool_id).or_default().insert_record(
                &*self.archive,
                &key,
                index,
            );
        }
        Some(record)
    }

    /// Reads the records that [`Self::insert`] may read for `record`, and returns whether that is new.
    pub fn read_neighbors(&self, record: &Record) -> bool {
        if self.has_record(record.get_id()) {
            return false;
        }
        let pool_timeline = decode_first_hash(record).and_then(|id| self.pool_timelines.get(&id));
        for timeline in pool_timeline.into_iter().chain([&self.timeline]) {
            timeline.read_neighbors(&*self.archive, &record.get_sort_key());
        }
        true
    }

    /// Iterates over the records whose id starts with the same 4 bytes as `id`.
    fn iter_candidates(&self, id: &Hash) -> impl Iterator<Item = Record> {
        let indexes = self.indexes_by_id.iter_record_indexes(get_short_id(id));
        indexes.map(|index| self.archive.read_record(index))
    }

    pub fn get_record(&self, id: &Hash) -> Option<Record> {
        self.iter_candidates(id).find(|record| record.get_id() == id)
    }

    pub fn has_record(&self, id: &Hash) -> bool {
        self.get_record(id).is_some()
    }

    /// Returns whether an id has this [`Hash::get_prefix`].
    pub fn has_id_prefix(&self, prefix: u64) -> bool {
        let mut id = Hash::default();
        id.0[..size_of::<u64>()].copy_from_slice(&prefix.to_le_bytes());
        self.iter_candidates(&id).any(|record| record.get_id().get_prefix() == prefix)
    }

    pub fn get_id_by_index(&self, index: u32) -> Option<Hash> {
        ((index as usize) < self.get_count()).then(|| *self.archive.read_record(index).get_id())
    }

    pub fn get_count(&self) -> usize {
        self.timeline.get_count()
    }

    pub fn get_root(&self) -> RecordRoot {
        self.timeline.get_root()
    }

    fn compute_timeline_root(&self, timeline: &Timeline, end_ms: u64) -> RecordRoot {
        let end =
            timeline.find_position(&*self.archive, Bound::Included(&(end_ms, Hash::default())));
        timeline.compute_root_before(&*self.archive, end)
    }

    /// Returns the root of the records whose timestamp is below `timestamp_ms`. It omits those with the
    /// timestamp 0, such as a fleet id's, whose age is unknown.
    pub fn compute_root_before(&self, timestamp_ms: u64) -> RecordRoot {
        let [root, undated_root] = [timestamp_ms.max(1), 1]
            .map(|end_ms| self.compute_timeline_root(&self.timeline, end_ms));
        toggle_id(root, undated_root)
    }

    /// Like [`Self::compute_root_before`], for a pool's records other than its creation.
    pub fn compute_pool_root_before(&self, pool_id: &Hash, timestamp_ms: u64) -> RecordRoot {
        let timeline = self.pool_timelines.get(pool_id);
        timeline
            .map(|timeline| self.compute_timeline_root(timeline, timestamp_ms))
            .unwrap_or_default()
    }

    /// Returns the greatest sort key of a pool's records other than its creation.
    pub fn get_max_pool_sort_key(&self, pool_id: &Hash) -> Option<SortKey> {
        self.pool_timelines.get(pool_id)?.get_max_key()
    }

    /// Iterates in ascending order over the records in `range` whose first field is `pool_id`. Each may
    /// be unloaded, so a caller that holds the node's lock takes some hundreds at a time.
    pub fn iter_pool_records<R: RangeBounds<SortKey>>(
        &self,
        pool_id: &Hash,
        range: R,
    ) -> impl DoubleEndedIterator<Item = Record> + use<'_, R> {
        let records = self.pool_timelines.get(pool_id).map(|timeline| {
            let find_position = |start| timeline.find_position(&*self.archive, start);
            let end = match range.end_bound() {
                Bound::Included(key) => find_position(Bound::Excluded(key)),
                Bound::Excluded(key) => find_position(Bound::Included(key)),
                Bound::Unbounded => timeline.get_count(),
            };
            self.iter_timeline(timeline, find_position(range.start_bound())..end)
        });
        records.into_iter().flatten()
    }

    fn iter_timeline(
        &self,
        timeline: &Timeline,
        positions: Range<usize>,
    ) -> impl DoubleEndedIterator<Item = Record> + ExactSizeIterator {
        positions.map(|position| self.archive.read_record(timeline.get_record_index(position)))
    }

    /// Returns the count of the records whose sort key is below `key`.
    pub fn find_position(&self, key: &SortKey) -> usize {
        self.timeline.find_position(&*self.archive, Bound::Included(key))
    }

    pub fn iter_sort_keys(&self, positions: Range<usize>) -> impl Iterator<Item = SortKey> {
        self.iter_timeline(&self.timeline, positions).map(|record| record.get_sort_key())
    }

    pub fn get_max_sort_key(&self) -> Option<SortKey> {
        self.timeline.get_max_key()
    }

    /// Returns the sum of the ids at `positions` as little-endian integers, modulo 2^256.
    pub fn compute_id_sum(&self, positions: Range<usize>) -> Hash {
        self.timeline.compute_digest(&*self.archive, positions).sum
    }

    /// Iterates in ascending order over the records whose sort key exceeds `key`, provided that the
    /// other records have `root`.
    pub fn iter_tail(
        &self,
        key: Option<SortKey>,
        root: RecordRoot,
    ) -> Option<impl ExactSizeIterator<Item = Record>> {
        let bound = key.as_ref().map_or(Bound::Unbounded, Bound::Excluded);
        let start = self.timeline.find_position(&*self.archive, bound);
        (self.timeline.compute_root_before(&*self.archive, start) == root)
            .then(|| self.iter_timeline(&self.timeline, start..self.get_count()))
    }

    /// Reads every record, in ascending order of the sort keys.
    pub fn iter(&self) -> impl Iterator<Item = Record> {
        self.iter_timeline(&self.timeline, 0..self.get_count())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Operation;

    fn create_set(timestamps_ms: &[u64]) -> RecordSet {
        let (pool_id, payload_hash) = Default::default();
        let operation = Operation::Retract { pool_id, payload_hash, revision: 0, team: "a".into() };
        let mut set = RecordSet::default();
        for time in timestamps_ms {
            assert!(set.insert(&Record::new(*time, &operation)).is_some());
        }
        set
    }

    #[test]
    fn computes_the_root_of_the_earlier_records_in_any_order() {
        let expected = create_set(&[1, 2]).get_root();
        assert_eq!(create_set(&[9, 2, 0, 3, 1]).compute_root_before(3), expected);
        assert_ne!(create_set(&[9, 2, 3]).compute_root_before(3), expected);
    }

    #[test]
    fn indexes_each_pools_records() {
        let (mut set, pool_id) = (create_set(&[2, 3, 9, 1]), Hash::default());
        let other_operation = Operation::PurgePool { pool_id: Hash([1; 32]) };
        [0, 12].iter().for_each(|time| _ = set.insert(&Record::new(*time, &other_operation)));
        assert_eq!(set.compute_pool_root_before(&pool_id, 3), create_set(&[1, 2]).get_root());
        assert_eq!(set.get_max_pool_sort_key(&pool_id).unwrap().0, 9);
        let keys = Vec::from_iter(set.iter_pool_records(&pool_id, ..).map(|it| it.get_sort_key()));
        let list_times = |start, end| {
            let records = set.iter_pool_records(&pool_id, (start, end));
            Vec::from_iter(records.rev().map(|record| record.get_timestamp_ms()))
        };
        assert_eq!(list_times(Bound::Excluded(keys[0]), Bound::Included(keys[2])), [3, 2]);
        assert_eq!(list_times(Bound::Included(keys[0]), Bound::Excluded(keys[2])), [2, 1]);
        assert!(list_times(Bound::Included(keys[3]), Bound::Excluded(keys[1])).is_empty());
    }

    #[test]
    fn late_records_keep_the_order_and_the_roots() {
        let (mut set, mut records) = (RecordSet::default(), Vec::new());
        for number in 0..1500_u32 {
            let pool_id = Hash::hash_bytes(&number.to_le_bytes());
            let time_ms = if number < 500 { number.into() } else { pool_id.get_prefix() % 300 };
            records.push(Record::new(time_ms, &Operation::PurgePool { pool_id }));
            assert_eq!(set.insert(&records[number as usize]).unwrap().get_index(), Some(number));
        }
        assert!(records.iter().all(|record| set.insert(record).is_none()));
        records.sort_by_key(Record::get_sort_key);
        let mut root = RecordRoot::default();
        for (position, record) in records.iter().enumerate() {
            root = toggle_id(root, *record.get_id());
            assert_eq!(set.find_position(&record.get_sort_key()), position);
            assert!(set.has_id_prefix(record.get_id().get_prefix()));
            assert!(!set.has_id_prefix(record.get_id().get_prefix() ^ 1 << 63));
            let mut tail = set.iter_tail(Some(record.get_sort_key()), root).unwrap();
            assert_eq!(tail.next().as_ref(), records.get(position + 1));
        }
    }
}
