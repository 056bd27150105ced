//! The keys and values that are attached to set digests.
//!
//! Each key of a version is a register. A write's **sequence** exceeds that of every write of the
//! version that its client has read, and the highest sequence prevails.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_types::Hash;

use crate::{
    Annotation, Operation, Record,
    lazy_map::{Cache, DerivedValue, Group, LazyMap},
};

#[derive(Clone, Debug, PartialEq)]
struct VersionWrites {
    /// The time of the version's earliest write.
    first_time_ms: u64,
    /// Only those that decide the value of a key, the prevailing one first.
    records: Box<[Record]>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct AnnotationSet {
    versions: LazyMap<VersionWrites>,
    /// The `first_time_ms` and the set digest of each version.
    timeline: BTreeSet<(u64, Hash)>,
}

fn decode_annotation(record: &Record) -> Option<(&Record, Annotation)> {
    match record.decode_operation()? {
        Operation::Annotate(annotation) => Some((record, annotation)),
        _ => None,
    }
}

impl VersionWrites {
    fn new() -> Self {
        Self { first_time_ms: u64::MAX, records: Box::default() }
    }

    fn apply_record(&mut self, record: &Record) {
        self.first_time_ms = self.first_time_ms.min(record.get_timestamp_ms());
        let mut writes =
            Vec::from_iter(self.records.iter().chain([record]).filter_map(decode_annotation));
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
        self.records = deciding.collect();
    }
}

impl DerivedValue for VersionWrites {
    fn replay_record(record: &Record, group: &mut Group<Self>) {
        if let Some((_, annotation)) = decode_annotation(record)
            && let Some(writes) = group.get_or_insert(annotation.set_digest, Self::new)
        {
            writes.apply_record(record);
        }
    }
}

impl AnnotationSet {
    pub(crate) fn get_cache(&mut self) -> &mut dyn Cache {
        &mut self.versions
    }

    pub(crate) fn apply_annotation(&mut self, record: &Record, set_digest: Hash) {
        let writes = self.versions.get_or_insert(set_digest, record, VersionWrites::new);
        self.timeline.remove(&(writes.first_time_ms, set_digest));
        writes.apply_record(record);
        self.timeline.insert((writes.first_time_ms, set_digest));
    }

    /// Iterates over the writes that decide the value of a key, the prevailing one first.
    pub fn iter_writes(
        &self,
        set_digest: &Hash,
    ) -> impl Iterator<Item = (&Record, Annotation)> + use<'_> {
        let records = self.versions.get(set_digest).into_iter().flat_map(|writes| &writes.records);
        records.filter_map(decode_annotation)
    }

    /// Returns the last annotated version before `position`: the time of its first write, and its digest.
    pub fn find_version_before(&self, position: (u64, Hash)) -> Option<(u64, Hash)> {
        self.timeline.range(..position).next_back().copied()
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

    #[test]
    fn derives_evicted_versions_from_the_archive() {
        let mut records = crate::RecordSet::default();
        let (mut pools, pool_id) = (Pools::new(records.get_archive().clone()), Hash([1; 32]));
        for (sequence, number) in (1..=2).flat_map(|it| (0..50).map(move |number| (it, number))) {
            let values = [("loss".to_owned(), format!("{sequence}.{number}"))].into();
            let (set_digest, team) = (Hash([number; 32]), String::new());
            let annotation = Annotation { pool_id, set_digest, sequence, team, values };
            let record = Record::new(1000 - u64::from(number), &Operation::Annotate(annotation));
            pools.apply(&records.insert(&record).unwrap());
        }
        let mut annotations = pools.get_pool(&pool_id).unwrap().annotations.clone();
        assert!(annotations.get_cache().count_new_groups() < 10);
        assert_eq!(annotations.get_values(&Hash([7; 32]))["loss"], "2.7");
        assert_eq!(
            annotations.find_version_before((993, Hash([7; 32]))),
            Some((992, Hash([8; 32])))
        );
    }
}
