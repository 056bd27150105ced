use std::collections::HashSet;

use mergemesh_types::Hash;

use crate::Record;

/// The XOR of all record ids: it identifies a set and is updated in constant time. Nodes are
/// honest, so it does not need to resist chosen collisions.
pub type RecordRoot = Hash;

fn toggle_id(root: RecordRoot, id: &Hash) -> RecordRoot {
    Hash(std::array::from_fn(|index| root.0[index] ^ id.0[index]))
}

/// A grow-only set of records.
#[derive(Clone, Default)]
pub struct RecordSet {
    records: HashSet<Record>,
    /// The sort key of every record. Sorting is deferred until a reconciliation reads it.
    sort_keys: Vec<(u64, Hash)>,
    is_unsorted: bool,
    root: RecordRoot,
}

impl RecordSet {
    /// Returns whether the record is new.
    pub fn insert(&mut self, record: &Record) -> bool {
        if !self.records.insert(record.clone()) {
            return false;
        }
        let sort_key = record.get_sort_key();
        self.is_unsorted |= self.sort_keys.last().is_some_and(|last| *last > sort_key);
        self.sort_keys.push(sort_key);
        self.root = toggle_id(self.root, record.get_id());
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

    /// Returns the root of the records whose timestamp is below `timestamp_ms`.
    pub fn compute_root_before(&self, timestamp_ms: u64) -> RecordRoot {
        let later_keys = self.sort_keys.iter().filter(|(time, _)| *time >= timestamp_ms);
        later_keys.fold(self.root, |root, (_, id)| toggle_id(root, id))
    }

    /// Returns (timestamp, id) of every record, in ascending order.
    pub fn get_sort_keys(&mut self) -> &[(u64, Hash)] {
        if std::mem::take(&mut self.is_unsorted) {
            // The stable sort is linear on a sorted prefix with a short tail.
            self.sort_keys.sort();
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
        assert_eq!(create_set(&[9, 2, 3, 1]).compute_root_before(3), expected);
        assert_ne!(create_set(&[9, 2, 3]).compute_root_before(3), expected);
    }
}
