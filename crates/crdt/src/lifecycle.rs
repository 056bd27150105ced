//! Whether a pool is deleted: reversible deletions, restores and the purge.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashSet},
};

use mergemesh_types::Hash;

use crate::{Deletion, Purge, Record};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Lifecycle {
    /// The earliest purge that spares nothing.
    purge: Option<Record>,
    /// The other purges with the highest revision. They are also among `deletions`.
    purges: Option<Deletions>,
    /// The revision, the sequence and the smallest record of the last of those.
    last_purge: Option<(u32, u32, Record)>,
    /// Whether the pool has a write that the purges in effect have not observed.
    pub(crate) has_spared_writes: bool,
    /// The deletions with the highest revision.
    deletions: Option<Deletions>,
    /// The revisions of all deletions and purges.
    deleted_revisions: BTreeSet<u32>,
    /// The earliest restore of the highest revision, which undoes the deletions up to it.
    restore: Option<(u32, Record)>,
    /// The earliest `RepeatCreation` of the highest sequence.
    repeated_creation: Option<(u32, Record)>,
    /// Whether a later generation exists, whose creator must have observed a deletion of this one.
    pub(crate) is_superseded: bool,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Deletions {
    revision: u32,
    /// In ascending sort key order.
    records: Vec<Record>,
    observed_prefixes: HashSet<[u8; 8]>,
}

fn insert_deletion(current: &mut Option<Deletions>, record: &Record, deletion: &Deletion) {
    let revision = deletion.revision;
    current.take_if(|deletions| deletions.revision < revision);
    let deletions = current.get_or_insert_with(|| Deletions { revision, ..Deletions::default() });
    if deletions.revision == revision && !deletions.records.contains(record) {
        deletions.records.push(record.clone());
        deletions.records.sort_by_key(Record::get_sort_key);
        deletions.observed_prefixes.extend(&deletion.observed_prefixes);
    }
}

impl Lifecycle {
    pub(crate) fn apply_purge(&mut self, record: &Record) {
        if self.purge.as_ref().is_none_or(|purge| record.get_sort_key() < purge.get_sort_key()) {
            self.purge = Some(record.clone());
        }
    }

    pub(crate) fn apply_deletion(&mut self, record: &Record, deletion: Deletion) {
        self.deleted_revisions.insert(deletion.revision);
        insert_deletion(&mut self.deletions, record, &deletion);
    }

    pub(crate) fn apply_observed_purge(&mut self, record: &Record, purge: Purge) {
        self.deleted_revisions.insert(purge.deletion.revision);
        insert_deletion(&mut self.deletions, record, &purge.deletion);
        insert_deletion(&mut self.purges, record, &purge.deletion);
        let candidate = (purge.deletion.revision, purge.sequence, record.clone());
        let candidates = self.last_purge.take().into_iter().chain([candidate]);
        self.last_purge = candidates.max_by_key(|(revision, sequence, record)| {
            (
                *revision,
                *sequence,
                Reverse((record.get_operation_bytes().len(), record.get_sort_key())),
            )
        });
    }

    pub(crate) fn apply_restore(&mut self, record: &Record, revision: u32) {
        record.replace_if_prevailing(revision, &mut self.restore);
    }

    pub(crate) fn apply_repeated_creation(&mut self, record: &Record, sequence: u32) {
        record.replace_if_prevailing(sequence, &mut self.repeated_creation);
    }

    pub fn get_repeated_creation(&self) -> Option<&(u32, Record)> {
        self.repeated_creation.as_ref()
    }

    /// Returns whether a purge has left nothing of the pool. A later record may end that.
    pub fn is_purged(&self) -> bool {
        self.purge.is_some() || self.get_purge_count() > 0 && !self.has_spared_writes
    }

    fn get_last_purge(&self) -> Option<&(u32, u32, Record)> {
        let last_purge = self.last_purge.as_ref().filter(|_| self.purge.is_none());
        last_purge.filter(|(revision, ..)| *revision == self.get_revision())
    }

    /// Returns how often the current revision was purged. The next purge has this sequence.
    pub fn get_purge_count(&self) -> u32 {
        self.get_last_purge().map_or(0, |(_, sequence, _)| sequence.saturating_add(1))
    }

    /// Returns the records of the purges that are in effect.
    pub fn get_purges(&self) -> &[Record] {
        let purges = self.purges.as_ref().filter(|_| self.get_purge_count() > 0);
        match &self.purge {
            Some(record) => std::slice::from_ref(record),
            None => purges.map_or(&[], |purges| &purges.records),
        }
    }

    /// Returns whether a purge that is in effect had observed `record`.
    pub(crate) fn has_purged(&self, record: &Record) -> bool {
        let purges = self.purges.as_ref().filter(|_| self.get_purge_count() > 0);
        purges.is_some_and(|purges| purges.observed_prefixes.contains(&record.get_id_prefix()))
    }

    /// Returns whether a purge that is in effect had observed the creation with this id prefix.
    pub(crate) fn has_purged_creation(&self, prefix: &[u8; 8]) -> bool {
        let mut lists = self.get_purges().iter().map(Record::decode_purged_creations);
        lists.any(|prefixes| prefixes.is_none_or(|prefixes| prefixes.contains(prefix)))
    }

    /// Returns whether the pool is deleted, reversibly or not.
    pub fn is_deleted(&self) -> bool {
        let deleted_revision = self.deletions.as_ref().map(|deletions| deletions.revision);
        let restored_revision = self.restore.as_ref().map(|(revision, _)| *revision);
        self.is_purged()
            || deleted_revision.max(self.is_superseded.then_some(0)) > restored_revision
    }

    pub fn has_deletion(&self, revision: u32) -> bool {
        self.deleted_revisions.contains(&revision)
    }

    /// Returns how often the pool was restored. The next deletion or restore has this revision.
    pub fn get_revision(&self) -> u32 {
        let after_restore = self.restore.as_ref().map(|(revision, _)| revision.saturating_add(1));
        self.deletions.as_ref().map(|deletions| deletions.revision).max(after_restore).unwrap_or(0)
    }

    /// Returns a hash that every deletion, restore and repeated creation changes.
    pub fn compute_head(&self) -> Hash {
        let sequence = self.repeated_creation.as_ref().map(|(sequence, _)| sequence);
        let state = (self.get_revision(), self.get_deletion_time_ms(), sequence);
        Hash::hash_bytes(&postcard::to_stdvec(&state).expect("integers are serializable"))
    }

    /// Returns the records of the reversible deletion that is in effect, the earliest first.
    pub fn get_deletions(&self) -> &[Record] {
        let deletions = self.deletions.as_ref().filter(|_| self.is_deleted());
        deletions.map_or(&[], |deletions| &deletions.records)
    }

    /// Returns the time of the latest reversible deletion that is in effect.
    pub fn get_deletion_time_ms(&self) -> Option<u64> {
        self.get_deletions().last().map(Record::get_timestamp_ms)
    }

    /// Returns the smallest record from which another node can derive whether the pool is deleted.
    pub fn get_deciding_record(&self) -> Option<&Record> {
        let restore = self.restore.as_ref().map(|(_, record)| record);
        let deletion =
            self.get_deletions().iter().min_by_key(|record| record.get_operation_bytes().len());
        let purge = self.purge.as_ref().or(self.get_last_purge().map(|(.., record)| record));
        purge.or(deletion).or(restore)
    }

    /// Returns whether a deletion of the highest revision had observed `record`.
    pub(crate) fn has_observed(&self, record: &Record) -> bool {
        let prefix = record.get_id_prefix();
        self.deletions.as_ref().is_some_and(|all| all.observed_prefixes.contains(&prefix))
    }

    /// Returns the deletions that together observe `records`. The first observes nothing, so that
    /// it is small enough to accompany the writes of a later pool of this name.
    pub(crate) fn create_deletions<'a>(
        &self,
        pool_id: Hash,
        records: impl Iterator<Item = &'a Record>,
    ) -> Vec<Deletion> {
        let prefixes = Vec::from_iter(records.map(Record::get_id_prefix).collect::<BTreeSet<_>>());
        let chunks = [&[][..]].into_iter().chain(prefixes.chunks(Deletion::MAX_OBSERVED_COUNT));
        let revision = self.get_revision();
        chunks
            .map(|chunk| Deletion { pool_id, revision, observed_prefixes: chunk.to_vec() })
            .collect()
    }
}
