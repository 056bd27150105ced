use std::collections::{HashMap, HashSet};

use mergemesh_types::Hash;

use crate::Record;

/// The XOR of all record ids: it identifies a set and is updated in constant time. Nodes are
/// honest, so it does not need to resist chosen collisions.
pub type RecordRoot = Hash;

fn toggle_id(root: RecordRoot, id: &Hash) -> RecordRoot {
    Hash(std::array::from_fn(|index| root.0[index] ^ id.0[index]))
}

/// Returns the first field of the operation, which is the pool id of any write to an existing pool.
fn decode_first_hash(record: &Record) -> Option<Hash> {
    let (_timestamp_ms, _kind, hash): (u64, u32, _) =
        postcard::from_bytes(record.as_bytes()).ok()?;
    Some(hash)
}

/// Describes the records whose first field is one pool's id.
#[derive(Clone, Copy, Default)]
struct PoolSummary {
    root: RecordRoot,
    max_sort_key: (u64, Hash),
}

/// A grow-only set of records.
#[derive(Clone, Default)]
pub struct RecordSet {
    records: HashSet<Record>,
    /// The sort key of every record. Sorting is deferred until a reconciliation reads it.
    sort_keys: Vec<(u64, Hash)>,
    /// The length of the sorted prefix of `sort_keys`.
    sorted_count: usize,
    root: RecordRoot,
    pool_summaries: HashMap<Hash, PoolSummary>,
}

impl RecordSet {
    /// Returns whether the record is new.
    pub fn insert(&mut self, record: &Record) -> bool {
        if !self.records.insert(record.clone()) {
            return false;
        }
        let sort_key = record.get_sort_key();
        let is_sorted =
            self.sorted_count == self.sort_keys.len() && self.sort_keys.last() < Some(&sort_key);
        self.sorted_count += usize::from(is_sorted);
        self.sort_keys.push(sort_key);
        self.root = toggle_id(self.root, record.get_id());
        if let Some(pool_id) = decode_first_hash(record) {
            let summary = self.pool_summaries.entry(pool_id).or_default();
            summary.root = toggle_id(summary.root, record.get_id());
            summary.max_sort_key = summary.max_sort_key.max(sort_key);
        }
        true
    }

    pub fn get_record(&self, id: &Hash) -> Option<&Record> {
        self.records.get(id)
    }

    pub fn get_count(&self) -> usize {
        self.records.len()
    }

    pub fn get_root(&self) -> RecordRoot {
        self.root
    }

    /// Returns the root of the records whose timestamp is below `timestamp_ms`. It omits those with the
    /// timestamp 0, such as a fleet id's, whose age is unknown.
    pub fn compute_root_before(&self, timestamp_ms: u64) -> RecordRoot {
        let undated_ids = self.sort_keys.iter().filter(|(time, _)| *time == 0).map(|(_, id)| id);
        self.iter_ids_since(timestamp_ms.max(1)).chain(undated_ids).fold(self.root, toggle_id)
    }

    /// Like [`Self::compute_root_before`], for a pool's records other than its creation.
    pub fn compute_pool_root_before(&self, pool_id: &Hash, timestamp_ms: u64) -> RecordRoot {
        let summary = self.pool_summaries.get(pool_id).copied().unwrap_or_default();
        let is_in_pool =
            |id: &&Hash| self.get_record(id).and_then(decode_first_hash) == Some(*pool_id);
        self.iter_ids_since(timestamp_ms).filter(is_in_pool).fold(summary.root, toggle_id)
    }

    /// Returns the greatest (timestamp, id) of a pool's records other than its creation.
    pub fn get_max_pool_sort_key(&self, pool_id: &Hash) -> Option<(u64, Hash)> {
        self.pool_summaries.get(pool_id).map(|summary| summary.max_sort_key)
    }

    /// Returns whether an id has this [`Hash::get_prefix`]. It searches the newest records first.
    pub fn has_id_prefix(&self, prefix: u64) -> bool {
        self.sort_keys.iter().rev().any(|(_, id)| id.get_prefix() == prefix)
    }

    fn iter_ids_since(&self, timestamp_ms: u64) -> impl Iterator<Item = &Hash> {
        let start_index =
            self.sort_keys[..self.sorted_count].partition_point(|(time, _)| *time < timestamp_ms);
        let keys = self.sort_keys[start_index..].iter();
        keys.filter(move |(time, _)| *time >= timestamp_ms).map(|(_, id)| id)
    }

    /// Returns (timestamp, id) of every record, in ascending order.
    pub fn get_sort_keys(&mut self) -> &[(u64, Hash)] {
        if self.sorted_count < self.sort_keys.len() {
            // The stable sort is linear on a sorted prefix with a short tail.
            self.sort_keys.sort();
            self.sorted_count = self.sort_keys.len();
        }
        &self.sort_keys
    }

    /// Iterates in ascending order over the records whose sort key exceeds `key`, provided that the
    /// other records have `root`.
    pub fn iter_tail(
        &mut self,
        key: Option<(u64, Hash)>,
        root: RecordRoot,
    ) -> Option<impl ExactSizeIterator<Item = &Record>> {
        let start = self.get_sort_keys().partition_point(|other| Some(*other) <= key);
        let (head, tail) = self.sort_keys.split_at(start);
        let (keys, initial_root) =
            if head.len() < tail.len() { (head, RecordRoot::default()) } else { (tail, self.root) };
        let head_root = keys.iter().fold(initial_root, |root, (_, id)| toggle_id(root, id));
        let get_record =
            |(_, id): &(u64, Hash)| self.records.get(id).expect("each key has a record");
        (head_root == root).then(|| tail.iter().map(get_record))
    }

    /// Iterates in an order that does not depend on the process's hash seed.
    pub fn iter(&self) -> impl Iterator<Item = &Record> {
        self.sort_keys.iter().filter_map(|(_, id)| self.records.get(id))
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
        timestamps_ms.iter().for_each(|time| assert!(set.insert(&Record::new(*time, &operation))));
        set
    }

    #[test]
    fn computes_the_root_of_the_earlier_records_in_any_order() {
        let expected = create_set(&[1, 2]).get_root();
        assert_eq!(create_set(&[9, 2, 0, 3, 1]).compute_root_before(3), expected);
        assert_ne!(create_set(&[9, 2, 3]).compute_root_before(3), expected);
    }

    #[test]
    fn indexes_each_pools_records_whether_or_not_they_are_sorted() {
        let (mut set, pool_id) = (create_set(&[2, 3, 9, 1]), Hash::default());
        let other_operation = Operation::PurgePool { pool_id: Hash([1; 32]) };
        [0, 12].iter().for_each(|time| assert!(set.insert(&Record::new(*time, &other_operation))));
        let unsorted_root = set.compute_pool_root_before(&pool_id, 3);
        assert!(set.get_sort_keys().is_sorted());
        let expected = create_set(&[1, 2]).get_root();
        assert_eq!([unsorted_root, set.compute_pool_root_before(&pool_id, 3)], [expected; 2]);
        assert_eq!(set.get_max_pool_sort_key(&pool_id).unwrap().0, 9);
    }
}
