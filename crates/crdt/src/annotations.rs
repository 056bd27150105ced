//! The keys and values that are attached to set digests.
//!
//! Each key of a version is a register. A write's **sequence** exceeds that of every write of the
//! version that its client has read, and the highest sequence prevails.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use crate::{Operation, Record};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Annotation {
    pub pool_id: Hash,
    pub set_digest: Hash,
    pub sequence: u64,
    pub team: String,
    pub values: BTreeMap<String, String>,
}

/// For each version, only the records that decide the value of a key, the prevailing one first.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct AnnotationSet(BTreeMap<Hash, Box<[Record]>>);

fn decode_annotation(record: &Record) -> Option<(&Record, Annotation)> {
    match record.decode_operation()? {
        Operation::Annotate(annotation) => Some((record, annotation)),
        _ => None,
    }
}

impl AnnotationSet {
    pub(crate) fn apply_annotation(&mut self, record: &Record, annotation: Annotation) {
        let set_digest = annotation.set_digest;
        let mut writes =
            Vec::from_iter(self.iter_writes(&set_digest).chain([(record, annotation)]));
        // The content decides between concurrent writes. Of a write's attempts, the earliest stays.
        writes.sort_by(|(left_record, left), (right_record, right)| {
            (right.sequence, &right.values, &right.team, left_record.get_sort_key()).cmp(&(
                left.sequence,
                &left.values,
                &left.team,
                right_record.get_sort_key(),
            ))
        });
        let mut keys = BTreeSet::new();
        let deciding = writes.into_iter().filter_map(|(record, write)| {
            let key_count = keys.len();
            keys.extend(write.values.into_keys());
            (keys.len() > key_count).then(|| record.clone())
        });
        let records = deciding.collect();
        self.0.insert(set_digest, records);
    }

    /// Iterates over the writes that decide the value of a key, the prevailing one first.
    pub fn iter_writes(
        &self,
        set_digest: &Hash,
    ) -> impl Iterator<Item = (&Record, Annotation)> + use<'_> {
        self.0.get(set_digest).into_iter().flatten().filter_map(decode_annotation)
    }

    /// Iterates over the time of each annotated version's oldest value, and its set digest.
    pub fn iter_versions(&self) -> impl Iterator<Item = (u64, Hash)> {
        self.0.iter().filter_map(|(set_digest, records)| {
            Some((records.iter().map(Record::get_timestamp_ms).min()?, *set_digest))
        })
    }

    /// Returns the highest sequence of the version's writes, or 0 without any.
    pub fn get_sequence(&self, set_digest: &Hash) -> u64 {
        self.iter_writes(set_digest).next().map_or(0, |(_, write)| write.sequence)
    }

    pub fn get_values(&self, set_digest: &Hash) -> BTreeMap<String, String> {
        let mut values = BTreeMap::new();
        for (key, value) in self.iter_writes(set_digest).flat_map(|(_, write)| write.values) {
            values.entry(key).or_insert(value);
        }
        values
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Pools;

    #[test]
    fn keeps_the_latest_value_of_each_key_in_any_order_and_whatever_the_clocks() {
        let (pool_id, set_digest) = (Hash([1; 32]), Hash([2; 32]));
        let create_record = |timestamp_ms, sequence, pairs: &[(&str, &str)]| {
            let values = pairs.iter().map(|(key, value)| (key.to_string(), value.to_string()));
            let (team, values) = ("evaluation".to_owned(), values.collect());
            let annotation = Annotation { pool_id, set_digest, sequence, team, values };
            Record::new(timestamp_ms, &Operation::Annotate(annotation))
        };
        let mut records = [
            create_record(90, 1, &[("loss", "4"), ("commit", "abc")]),
            create_record(80, 2, &[("loss", "3.5")]),
            create_record(10, 3, &[("loss", "3")]),
            create_record(11, 3, &[("loss", "3")]),
            create_record(20, 3, &[("accuracy", "0.5")]),
        ];
        let apply_records = |records: &[Record]| {
            let mut pools = Pools::default();
            records.iter().chain(records).for_each(|record| drop(pools.apply(record)));
            pools.get_pool(&pool_id).unwrap().annotations.clone()
        };
        let expected = apply_records(&records);
        let values = Vec::from_iter(expected.get_values(&set_digest).into_values());
        assert_eq!(values, ["0.5", "abc", "3"]);
        assert_eq!(expected.iter_writes(&set_digest).count(), 3);
        for index in 0..2 * records.len() {
            if index == records.len() {
                records.reverse();
            }
            records.rotate_left(1);
            assert_eq!(apply_records(&records), expected);
        }
    }
}
