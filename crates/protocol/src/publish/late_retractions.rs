//! The retractions that versions reflect before a slow disk has stored them.
//!
//! Only publishers read them. The records, the payloads and the plans of writes stay as they are, so a
//! retraction that no disk ever stores deletes nothing. Each job writes them to a file without an fsync.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_crdt::{OrSet, Record};
use mergemesh_types::{Hash, derive_contribution_id};

use crate::records::decode_removal;

/// The contributions of one pool, by id, each with its retraction and the time since which jobs omit it.
#[derive(Default)]
pub(super) struct LateRetractions(BTreeMap<Hash, (Record, Duration)>);

/// Returns the id of the contribution in `set` that `record` retracts. It is `None` while `set` lacks a batch
/// that the record relies on, since a version without the contribution would then have a part of a write.
pub(super) fn find_retracted_id(set: &OrSet, record: &Record) -> Option<Hash> {
    let (_, payload_hash, revision) = decode_removal(record)?;
    let open_revision = set.get_open_revision(&payload_hash);
    let id = derive_contribution_id(&payload_hash, open_revision);
    let has_batches = || record.decode_prerequisites().into_iter().all(|it| set.has_batch(it));
    (revision >= open_revision && set.get_tag(&id).is_some() && has_batches()).then_some(id)
}

impl LateRetractions {
    pub fn get_empty() -> &'static Self {
        static EMPTY: LateRetractions = LateRetractions(BTreeMap::new());
        &EMPTY
    }

    pub fn contains_id(&self, id: &Hash) -> bool {
        self.0.contains_key(id)
    }

    pub fn iter_start_times(&self) -> impl Iterator<Item = (&Hash, Duration)> {
        self.0.iter().map(|(id, (_, time))| (id, *time))
    }

    pub fn list_records(&self) -> Vec<Record> {
        self.0.values().map(|(record, _)| record.clone()).collect()
    }

    /// Returns whether `id` is new.
    pub fn insert_retraction(&mut self, id: Hash, record: &Record, now: Duration) -> bool {
        let is_new = !self.contains_id(&id);
        self.0.entry(id).or_insert_with(|| (record.clone(), now));
        is_new
    }

    /// Returns whether a retraction remains that `set` lacks.
    pub fn remove_stored(&mut self, set: &OrSet) -> bool {
        self.0.retain(|id, _| !set.is_retracted(id));
        !self.0.is_empty()
    }
}
