//! The keys and values that are attached to set digests.
//!
//! Each key of a version has a register for each team, and one for the admins. A write's **sequence**
//! exceeds that of every write of the version that its client has read, and the highest sequence prevails.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use crate::{
    Annotation, Operation, Record,
    lazy_map::{Cache, DerivedValue, Group, LazyMap},
    pools::Uncompared,
    sorted_set::{ShortId, SortedSet, get_short_id},
};

#[derive(Clone, Debug, PartialEq)]
struct VersionWrites {
    /// The time of the version's earliest write.
    first_time_ms: u64,
    /// Only those that decide a register, the prevailing one first.
    records: Box<[Record]>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AnnotationSet {
    versions: LazyMap<VersionWrites>,
    /// The [`compute_time_key`] of each version's `first_time_ms`, and below it the short id of its
    /// digest. An entry stays if an earlier write arrives, so a reader compares it with `versions`.
    timeline: Uncompared<SortedSet<u64>>,
}

/// The value of a listed key, and the write that has set it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AnnotationEntry {
    pub value: String,
    pub sequence: u64,
    pub team: String,
    pub is_admin: bool,
}

/// Returns one key for each second, in the upper 32 bits. A later time has a lower key.
fn compute_time_key(time_ms: u64) -> u64 {
    u64::from(!u32::try_from(time_ms / 1000).unwrap_or(u32::MAX)) << 32
}

fn decode_annotation(record: &Record) -> Option<(&Record, Annotation)> {
    match record.decode_operation()? {
        Operation::Annotate(annotation) => Some((record, annotation)),
        _ => None,
    }
}

fn is_admin_annotation(record: &Record) -> bool {
    record.decode_attribution().flatten().is_some_and(|it| it.author.is_admin)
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
        let mut registers = BTreeSet::new();
        let deciding = writes.into_iter().filter_map(|(record, write)| {
            let register_count = registers.len();
            let team = (!is_admin_annotation(record)).then_some(write.team);
            registers.extend(write.values.into_keys().map(|key| (key, team.clone())));
            (registers.len() > register_count).then(|| record.clone())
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
        writes.apply_record(record);
        self.timeline
            .0
            .insert(compute_time_key(writes.first_time_ms) | u64::from(get_short_id(&set_digest)));
    }

    /// Iterates over the writes that decide a register, the prevailing one first.
    pub fn iter_writes(
        &self,
        set_digest: &Hash,
    ) -> impl Iterator<Item = (&Record, Annotation)> + use<'_> {
        let records = self.versions.get(set_digest).into_iter().flat_map(|writes| &writes.records);
        records.filter_map(decode_annotation)
    }

    /// Returns the last annotated version before `position`: the time of its first write, and its digest.
    pub fn find_version_before(&self, position: (u64, Hash)) -> Option<(u64, Hash)> {
        let mut last: Option<(u64, Hash)> = None;
        for entry in self.timeline.0.iter_from(compute_time_key(position.0)) {
            let time_key = entry >> 32 << 32;
            if last.is_some_and(|(time_ms, _)| compute_time_key(time_ms) != time_key) {
                break;
            }
            let candidates = (self.versions.iter_group(entry as ShortId))
                .map(|(set_digest, writes)| (writes.first_time_ms, *set_digest))
                .filter(|it| *it < position && compute_time_key(it.0) == time_key);
            last = last.max(candidates.max());
        }
        last
    }

    /// Returns the highest sequence of the version's writes, or 0 without any.
    pub fn get_sequence(&self, set_digest: &Hash) -> u64 {
        self.iter_writes(set_digest).next().map_or(0, |(_, write)| write.sequence)
    }

    /// Returns each team's latest value of each key, also of teams that have not observed each other.
    ///
    /// The team with the latest write of the unqualified key is listed under that, unless an admin's
    /// value replaces it. Each other team is listed under its qualified key.
    pub fn get_entries(&self, set_digest: &Hash) -> BTreeMap<String, AnnotationEntry> {
        let (mut owners, mut registers) = (BTreeMap::new(), BTreeMap::new());
        for (record, Annotation { sequence, team, values, .. }) in self.iter_writes(set_digest) {
            let is_admin = is_admin_annotation(record);
            for (stored_key, value) in values {
                let key = Annotation::unqualify_key(&stored_key).to_owned();
                if key == stored_key && !is_admin {
                    owners.entry(stored_key).or_insert_with(|| team.clone());
                }
                let entry = AnnotationEntry { value, sequence, team: team.clone(), is_admin };
                registers
                    .entry((is_admin, key, (!is_admin).then(|| team.clone())))
                    .or_insert(entry);
            }
        }
        let mut entries = BTreeMap::new();
        // The admins' registers come last, and so replace the owners' entries.
        for ((is_admin, key, _), entry) in registers {
            let is_unqualified = is_admin || owners.get(&key) == Some(&entry.team);
            let key = if is_unqualified { key } else { Annotation::qualify_key(&key, &entry.team) };
            entries.insert(key, entry);
        }
        entries
    }

    /// Lists the keys and the values of `key` that a requirement checks: that of each team, or only an
    /// admin's.
    pub fn list_author_values(&self, set_digest: &Hash, key: &str) -> BTreeMap<String, String> {
        let entries = self.get_entries(set_digest);
        let is_by_admin = entries.get(key).is_some_and(|entry| entry.is_admin);
        let entries = entries.into_iter().filter(|(other, _)| {
            other == key || !is_by_admin && Annotation::unqualify_key(other) == key
        });
        entries.map(|(key, entry)| (key, entry.value)).collect()
    }

    pub fn get_values(&self, set_digest: &Hash) -> BTreeMap<String, String> {
        self.get_entries(set_digest).into_iter().map(|(key, entry)| (key, entry.value)).collect()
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
    fn lists_each_version_once_at_the_time_of_its_earliest_write() {
        let (mut pools, pool_id) = (Pools::default(), Hash([1; 32]));
        let mut first_times = BTreeMap::new();
        // The versions share seconds, times and short ids, and get their writes in any order.
        for number in 0..200u64 {
            let mut set_digest = Hash([(number % 7) as u8; 32]);
            set_digest.0[31] = (number % 9) as u8;
            let time_ms = match number % 21 {
                0 => (1 << 50) - number,
                _ => number * 37 % 101 * 250,
            };
            let (team, values) = (String::new(), [("loss".to_owned(), "1".to_owned())].into());
            let annotation = Annotation { pool_id, set_digest, sequence: 1, team, values };
            pools.apply(&Record::new(time_ms, &Operation::Annotate(annotation)));
            let first_time_ms = first_times.entry(set_digest).or_insert(time_ms);
            *first_time_ms = time_ms.min(*first_time_ms);
        }
        let expected =
            BTreeSet::from_iter(first_times.into_iter().map(|(digest, time)| (time, digest)));
        let annotations = &pools.get_pool(&pool_id).unwrap().annotations;
        let latest = annotations.find_version_before((u64::MAX, Hash::default()));
        let listed = std::iter::successors(latest, |it| annotations.find_version_before(*it));
        assert_eq!(Vec::from_iter(listed), Vec::from_iter(expected.into_iter().rev()));
    }

    #[test]
    fn derives_evicted_versions_from_the_archive_after_a_snapshot() {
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
        let snapshot = postcard::to_stdvec(&pools.create_snapshot()).unwrap();
        let mut restored = Pools::new(records.get_archive().clone());
        restored.restore_snapshot(postcard::from_bytes(&snapshot).unwrap());
        let annotations = &restored.get_pool(&pool_id).unwrap().annotations;
        assert_eq!(annotations.get_values(&Hash([7; 32]))["loss"], "2.7");
        assert_eq!(
            annotations.find_version_before((993, Hash([7; 32]))),
            Some((992, Hash([8; 32])))
        );
    }
}
