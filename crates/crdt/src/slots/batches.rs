//! The records of slot writes, grouped into the batches that take effect together.

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
};

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use super::AppliedWrite;
use crate::{
    BatchPrefix, Operation, Record, SlotAction, SlotBatchPart, SlotWrite, derive_rollback_id,
    lazy_map::{Cache, DerivedValue, Group, LazyMap},
};

/// Identifies the writes that take effect together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchKey {
    pub write_id: Hash,
    batch_id: Hash,
    part_count: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Batches {
    /// By [`create_request_key`].
    requests: LazyMap<Request>,
    /// The write ids of the rollbacks from releases without [`ROLLBACK_TAG`].
    untagged_rollback_ids: HashSet<Hash>,
    /// The batches that a record names as its prerequisites, and that are not complete.
    missing_prerequisites: BTreeSet<BatchPrefix>,
}

/// The records whose write ids share a prefix, ordered by batch, part index and sort key.
#[derive(Clone, Debug, Default, PartialEq)]
struct Request(Box<[Record]>);

/// Pads the [`Hash::get_prefix`] of a write id with zeros.
fn create_request_key(prefix: u64) -> Hash {
    let mut key = Hash::default();
    key.0[..size_of::<u64>()].copy_from_slice(&prefix.to_le_bytes());
    key
}

impl Request {
    /// Returns whether the record is new.
    fn insert_record(&mut self, record: &Record) -> bool {
        let get_order = |record: &Record| (decode_position(record), record.get_sort_key());
        let Err(index) = self.0.binary_search_by_key(&get_order(record), get_order) else {
            return false;
        };
        let (before, after) = self.0.split_at(index);
        self.0 = before.iter().chain([record]).chain(after).cloned().collect();
        true
    }
}

impl DerivedValue for Request {
    fn replay_record(record: &Record, group: &mut Group<Self>) {
        let key = create_request_key(decode_position(record).0.write_id.get_prefix());
        group.get_or_insert(key, Self::default).map(|request| request.insert_record(record));
    }
}

/// Returns the batch and the part index of a `WriteSlots` record, without decoding its writes.
pub(super) fn decode_position(record: &Record) -> (BatchKey, u32) {
    type Header = (u32, Hash, Hash, Hash, u32, u32);
    let (_kind, _pool_id, write_id, batch_id, part_index, part_count): Header =
        postcard::from_bytes(record.get_operation_bytes())
            .expect("the whole record has been decoded before");
    (BatchKey { write_id, batch_id, part_count }, part_index)
}

fn decode_writes(batch: BatchKey, record: &Record) -> impl Iterator<Item = Arc<AppliedWrite>> {
    let writes = match record.decode_operation() {
        Some(Operation::WriteSlots(part)) => part.writes,
        _ => Vec::new(),
    };
    writes.into_iter().map(move |write| apply_order(batch, write))
}

fn apply_order(batch: BatchKey, write: SlotWrite) -> Arc<AppliedWrite> {
    Arc::new(AppliedWrite { order: write.compute_order(&batch.write_id), batch, write })
}

impl Batches {
    /// Returns the writes that take effect with `record`, each with the record that contains it.
    pub fn insert_part(
        &mut self,
        record: &Record,
        part: &SlotBatchPart,
    ) -> Vec<(Arc<AppliedWrite>, Record)> {
        if part.part_index >= part.part_count {
            return Vec::new();
        }
        let (key, _) = decode_position(record);
        // Only a rollback changes a slot's selection without raising `major`.
        if !self.is_rollback(key)
            && (part.writes.iter())
                .any(|it| it.action == SlotAction::Select && it.minor > 0 && !it.is_repetition())
        {
            self.untagged_rollback_ids.insert(key.write_id);
        }
        let was_complete = self.is_complete(key);
        let request_key = create_request_key(key.write_id.get_prefix());
        if !self.requests.get_or_insert(request_key, record, Request::default).insert_record(record)
        {
            return Vec::new();
        }
        let is_sufficient = was_complete || part.part_count == 1;
        let is_complete = is_sufficient || self.is_complete(key);
        if is_complete {
            self.missing_prerequisites.remove(&BatchPrefix::from_write_id(&key.write_id));
        }
        if is_sufficient {
            let writes = part.writes.iter().cloned().map(|write| apply_order(key, write));
            return writes.map(|write| (write, record.clone())).collect();
        }
        (self.get_attempts(key).iter().filter(|_| is_complete))
            .flat_map(|record| decode_writes(key, record).map(|write| (write, record.clone())))
            .collect()
    }

    /// Returns whether the request with this prefix has a complete batch.
    pub fn has_batch(&self, prefix: BatchPrefix) -> bool {
        self.find_batch_by_prefix(u64::from_le_bytes(prefix.0)).is_some()
    }

    pub fn find_batch_by_prefix(&self, prefix: u64) -> Option<BatchKey> {
        let mut keys =
            self.get_request_records(prefix).iter().map(|record| decode_position(record).0);
        keys.find(|key| self.is_complete(*key))
    }

    pub fn get_cache(&mut self) -> &mut dyn Cache {
        &mut self.requests
    }

    /// Counts the requests of which a record has arrived.
    pub fn count_requests(&self) -> usize {
        self.requests.count_keys()
    }

    pub fn insert_prerequisite(&mut self, prefix: BatchPrefix) {
        if !self.has_batch(prefix) {
            self.missing_prerequisites.insert(prefix);
        }
    }

    pub fn get_missing_prerequisites(&self) -> &BTreeSet<BatchPrefix> {
        &self.missing_prerequisites
    }

    pub fn is_rollback(&self, key: BatchKey) -> bool {
        derive_rollback_id(key.write_id) == key.write_id
            || self.untagged_rollback_ids.contains(&key.write_id)
    }

    fn get_request_records(&self, prefix: u64) -> &[Record] {
        self.requests.get(&create_request_key(prefix)).map_or(&[], |request| &request.0)
    }

    /// Returns the batch's records. A part has several if the request had several attempts.
    fn get_attempts(&self, key: BatchKey) -> &[Record] {
        let records = self.get_request_records(key.write_id.get_prefix());
        let start = records.partition_point(|record| decode_position(record).0 < key);
        &records[start..records.partition_point(|record| decode_position(record).0 <= key)]
    }

    fn is_complete(&self, key: BatchKey) -> bool {
        self.iter_records(key).count() == key.part_count as usize
    }

    /// Iterates over one record of each part.
    pub fn iter_records(&self, key: BatchKey) -> impl Iterator<Item = &Record> {
        let is_same_part = |left: &_, right: &_| decode_position(left) == decode_position(right);
        self.get_attempts(key).chunk_by(is_same_part).map(|attempts| &attempts[0])
    }

    /// Iterates over the complete batches of a request. Only the attempts of a rollback or of a
    /// team-wide write may differ.
    pub fn iter_batches(&self, write_id: Hash) -> impl Iterator<Item = BatchKey> {
        let is_same_batch =
            |left: &_, right: &_| decode_position(left).0 == decode_position(right).0;
        let batches = self.get_request_records(write_id.get_prefix()).chunk_by(is_same_batch);
        let keys = batches.map(|records| decode_position(&records[0]).0);
        keys.filter(move |key| key.write_id == write_id && self.is_complete(*key))
    }

    pub fn iter_writes(&self, key: BatchKey) -> impl Iterator<Item = Arc<AppliedWrite>> {
        self.iter_records(key).flat_map(move |record| decode_writes(key, record))
    }
}
