//! A map whose values are a cache: each is derived again, on demand, from the records that name its key.
//!
//! Only the indexes of those records stay in memory. Every update of a value is idempotent and
//! commutative, so replaying them gives the value that was evicted.

use std::{cell::Cell, fmt, sync::Arc};

use elsa::FrozenMap;
use foldhash::fast::RandomState;
use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Record, SharedArchive,
    sorted_set::{Postings, ShortId, get_short_id},
};

/// Stands for a record that no archive has.
const NO_INDEX: u32 = u32::MAX;

/// After an eviction, a table keeps room for this many groups at most.
const MAX_SPARE_CAPACITY: usize = 4096;

pub(crate) trait DerivedValue: Sized {
    /// Repeats on `group` the updates that followed [`LazyMap::get_or_insert`] with `record`.
    fn replay_record(record: &Record, group: &mut Group<Self>);
}

/// The entries whose keys share a short id, in ascending order. There is rarely more than one.
#[derive(Clone)]
pub(crate) struct Group<V> {
    short_id: ShortId,
    entries: SmallVec<[(Hash, V); 1]>,
    /// Whether the archive has all its records.
    is_evictable: bool,
}

impl<V> Group<V> {
    /// Returns `None` if `key` belongs to another group.
    pub fn get_or_insert(&mut self, key: Hash, create_value: impl FnOnce() -> V) -> Option<&mut V> {
        (get_short_id(&key) == self.short_id).then(|| {
            let index = self.entries.binary_search_by_key(&key, |entry| entry.0);
            let index = index.unwrap_or_else(|index| {
                self.entries.insert(index, (key, create_value()));
                index
            });
            &mut self.entries[index].1
        })
    }
}

/// Its encoding omits the values, so the archive must have all their records.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct LazyMap<V> {
    postings: Postings,
    key_count: usize,
    /// It grows through a shared reference, so a value stays until the map is borrowed mutably.
    #[serde(skip)]
    groups: FrozenMap<ShortId, Box<Group<V>>, RandomState>,
    /// The length of `groups` after the last eviction.
    #[serde(skip)]
    retained_count: usize,
    /// The short id that the last lookup of `postings` did not find. One record repeats such a lookup often.
    #[serde(skip)]
    missing_id: Cell<Option<ShortId>>,
    /// Without one, nothing is evicted.
    #[serde(skip)]
    archive: Option<SharedArchive>,
}

impl<V> Default for LazyMap<V> {
    fn default() -> Self {
        let (postings, groups, missing_id) = Default::default();
        Self { postings, key_count: 0, groups, missing_id, retained_count: 0, archive: None }
    }
}

/// The methods that do not depend on the type of a map's values.
pub(crate) trait Cache {
    /// Sets the archive that gave the records their indexes.
    fn set_archive(&mut self, archive: &SharedArchive);

    /// Counts the groups that were created or derived since the last eviction.
    fn count_new_groups(&mut self) -> usize;

    fn evict_values(&mut self, is_retained: &dyn Fn(&Hash) -> bool);
}

impl<V> Cache for LazyMap<V> {
    fn set_archive(&mut self, archive: &SharedArchive) {
        self.archive = Some(Arc::clone(archive));
    }

    fn count_new_groups(&mut self) -> usize {
        self.groups.as_mut().len() - self.retained_count
    }

    fn evict_values(&mut self, is_retained: &dyn Fn(&Hash) -> bool) {
        let (groups, has_archive) = (self.groups.as_mut(), self.archive.is_some());
        let previous_count = groups.len();
        groups.retain(|_, group| {
            !(has_archive && group.is_evictable)
                || group.entries.iter().any(|it| is_retained(&it.0))
        });
        groups.shrink_to(previous_count.min(MAX_SPARE_CAPACITY));
        self.retained_count = groups.len();
    }
}

impl<V: DerivedValue> LazyMap<V> {
    fn derive_group(&self, short_id: ShortId) -> Group<V> {
        let mut group = Group { short_id, entries: SmallVec::new(), is_evictable: true };
        if self.missing_id.get() == Some(short_id) {
            return group;
        }
        for index in self.postings.iter_record_indexes(short_id) {
            let archive = self.archive.as_ref().expect("only a map with an archive evicts");
            V::replay_record(&archive.read_record(index), &mut group);
        }
        if group.entries.is_empty() {
            self.missing_id.set(Some(short_id));
        }
        group
    }

    /// Iterates over the entries whose keys have `short_id`.
    pub fn iter_group(&self, short_id: ShortId) -> impl Iterator<Item = (&Hash, &V)> + use<'_, V> {
        let group = self.groups.get(&short_id).or_else(|| {
            let group = Some(self.derive_group(short_id)).filter(|it| !it.entries.is_empty())?;
            Some(self.groups.insert(short_id, Box::new(group)))
        });
        group.map_or(&[][..], |group| &group.entries).iter().map(|(key, value)| (key, value))
    }

    pub fn get(&self, key: &Hash) -> Option<&V> {
        self.iter_group(get_short_id(key))
            .find_map(|(other, value)| (other == key).then_some(value))
    }

    /// Returns the value that `record` updates. A `record` without an index prevents its eviction.
    pub fn get_or_insert(
        &mut self,
        key: Hash,
        record: &Record,
        create_value: impl FnOnce() -> V,
    ) -> &mut V {
        let short_id = get_short_id(&key);
        if self.groups.get(&short_id).is_none() {
            self.groups.insert(short_id, Box::new(self.derive_group(short_id)));
        }
        self.missing_id.set(None);
        self.postings.insert(short_id, record.get_index().unwrap_or(NO_INDEX));
        let group = self.groups.as_mut().get_mut(&short_id).expect("the group was inserted");
        group.is_evictable &= record.get_index().is_some();
        let create_value = || {
            self.key_count += 1;
            create_value()
        };
        group.get_or_insert(key, create_value).expect("the group has the key's short id")
    }

    /// Iterates in ascending order over the entries whose key is not below `start`. It derives each.
    pub fn iter_from(&self, start: Hash) -> impl Iterator<Item = (&Hash, &V)> {
        let short_ids = self.postings.iter_short_ids(get_short_id(&start));
        short_ids
            .flat_map(|short_id| self.iter_group(short_id))
            .filter(move |(key, _)| **key >= start)
    }

    pub fn count_keys(&self) -> usize {
        self.key_count
    }
}

impl<V: Clone> Clone for LazyMap<V> {
    fn clone(&self) -> Self {
        let (postings, groups) = (self.postings.clone(), self.groups.clone());
        Self {
            postings,
            groups,
            missing_id: Cell::default(),
            archive: self.archive.clone(),
            ..*self
        }
    }
}

impl<V: DerivedValue + PartialEq> PartialEq for LazyMap<V> {
    fn eq(&self, other: &Self) -> bool {
        self.key_count == other.key_count
            && self.iter_from(Hash::default()).eq(other.iter_from(Hash::default()))
    }
}

impl<V: DerivedValue + fmt::Debug> fmt::Debug for LazyMap<V> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter_from(Hash::default())).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RecordSet;

    /// The keys share a short id if their numbers are equal modulo 3.
    fn create_key(number: u8) -> Hash {
        Hash(std::array::from_fn(|index| if index < 4 { number % 3 } else { number }))
    }

    /// A record is a key's number, and bits for its value.
    impl DerivedValue for u8 {
        fn replay_record(record: &Record, group: &mut Group<Self>) {
            *group.get_or_insert(create_key(record.as_bytes()[0]), || 0).unwrap() |=
                record.as_bytes()[1];
        }
    }

    #[test]
    fn keys_with_one_short_id_keep_their_own_values() {
        let (mut records, mut map) = (RecordSet::default(), LazyMap::<u8>::default());
        map.set_archive(records.get_archive());
        for (number, bits) in [(6, 1), (1, 1), (3, 2), (6, 4)] {
            let record = records.insert(&Record::from_bytes(&[number, bits])).unwrap();
            *map.get_or_insert(create_key(number), &record, || 0) |= bits;
            map.evict_values(&|_| false);
            assert_eq!(map.retained_count, 0);
        }
        *map.get_or_insert(create_key(4), &Record::from_bytes(&[]), || 0) |= 8;
        map.evict_values(&|_| false);
        assert_eq!((map.retained_count, map.count_keys(), map.get(&create_key(9))), (1, 4, None));
        let entries = map.iter_from(create_key(6)).map(|(key, value)| (key.0[4], *value));
        assert_eq!(Vec::from_iter(entries), [(6, 5), (1, 1), (4, 8)]);
    }
}
