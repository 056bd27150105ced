//! The earlier writes on which a rollback relies.
//!
//! A rollback writes only the slots that differ from its target. So it gives that target only on a node
//! that has what decided the other slots on its entry node. The last part of its batch names that
//! in its trailing bytes.

use std::cmp::Reverse;

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use super::OrSet;
use crate::{
    BatchKey, BatchPrefix, Operation, Record, SlotBatchPart, SlotKey, SlotWrite,
    record::split_batch_with_details, sorted_set::get_short_id,
};

pub(super) const MAX_NAMED_WRITE_COUNT: usize = 1024;
/// Each named write takes at most 14 bytes. The list's length and the counts take at most 33.
const MAX_DETAILS_SIZE: usize = 14 * MAX_NAMED_WRITE_COUNT + 33;

/// The start of a contribution id.
type IdPrefix = [u8; 8];

/// Once a set fulfills one, no record changes that. The encoding is positional.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RollbackPrerequisite {
    Batch(BatchPrefix),
    /// The add of a live contribution, or else its retraction.
    Add(IdPrefix),
    Retraction(IdPrefix),
    /// Stands for the older writes, if there are too many to name.
    MinCounts {
        request_count: usize,
        tag_count: usize,
        retracted_count: usize,
    },
    /// The count of restrictions of a contribution whose selection they have cancelled.
    Restrictions(IdPrefix, u32),
}

fn get_id_prefix(id: &Hash) -> IdPrefix {
    *id.0.first_chunk().expect("a hash has 32 bytes")
}

impl OrSet {
    /// Returns the records of a rollback's batch. `create_operation` selects their kind.
    pub fn create_rollback_records(
        &self,
        timestamp_ms: u64,
        pool_id: Hash,
        write_id: Hash,
        writes: Vec<SlotWrite>,
        create_operation: fn(SlotBatchPart) -> Operation,
    ) -> Vec<Record> {
        let parts = split_batch_with_details(pool_id, write_id, writes, MAX_DETAILS_SIZE);
        let mut operations = parts.into_iter().map(create_operation);
        let last = operations.next_back().map(|last| {
            Record::with_details(timestamp_ms, &last, self.select_rollback_prerequisites())
        });
        // An empty list distinguishes the other parts from those of an earlier release.
        let empty: &[RollbackPrerequisite] = &[];
        operations.map(|it| Record::with_details(timestamp_ms, &it, empty)).chain(last).collect()
    }

    /// Prefers the latest writes, since a node that lags lacks those.
    fn select_rollback_prerequisites(&self) -> Vec<RollbackPrerequisite> {
        let batches = self.list_head_batches().into_iter().map(|batch| {
            let prefix = BatchPrefix::from_write_id(&batch.write_id);
            (self.iter_batch_records(batch).next(), RollbackPrerequisite::Batch(prefix))
        });
        let has_older_retractions = self.index.counts.retracted > MAX_NAMED_WRITE_COUNT;
        let mut ids = self.index.live_ids.clone();
        if !has_older_retractions {
            ids.extend(self.iter_retracted_ids());
        }
        let tags = ids.iter().filter_map(|id| {
            let tag = self.get_tag(id)?;
            let (prefix, add) = (get_id_prefix(id), tag.add_records.first());
            if self.is_retracted(id) {
                let retraction = self.get_retraction(&tag.payload_hash, tag.revision);
                Some((retraction.or(add), RollbackPrerequisite::Retraction(prefix)))
            } else {
                Some((add, RollbackPrerequisite::Add(prefix)))
            }
        });
        let restrictions = self.activation_restrictions.keys().filter_map(|payload_hash| {
            let id = self.derive_last_id(payload_hash);
            let is_cancelled = |slot: &SlotKey| {
                self.get_written_selection(slot).is_some_and(|it| it.contribution_id == id)
                    && self.is_cancelled(&id, slot)
            };
            let count = self.get_activation_sequence(payload_hash).div_ceil(2);
            let prerequisite = RollbackPrerequisite::Restrictions(get_id_prefix(&id), count);
            (!self.is_retracted(&id) && self.list_slots(&id).iter().any(is_cancelled))
                .then(|| (self.iter_restriction_records(payload_hash).next(), prerequisite))
        });
        let latest = self.index.recent_retractions.iter().filter(|_| has_older_retractions);
        let latest = latest.map(|(time_ms, id)| {
            (Some(*time_ms), RollbackPrerequisite::Retraction(get_id_prefix(id)))
        });
        let writes = batches.chain(tags).chain(restrictions);
        let writes = writes
            .map(|(record, prerequisite)| (record.map(Record::get_timestamp_ms), prerequisite));
        let mut writes = Vec::from_iter(writes.chain(latest));
        writes.sort_by_key(|(time_ms, _)| Reverse(*time_ms));
        let counts = (has_older_retractions || writes.len() > MAX_NAMED_WRITE_COUNT).then(|| {
            RollbackPrerequisite::MinCounts {
                request_count: self.slots.batches.count_requests(),
                tag_count: self.count_tags(),
                retracted_count: self.index.counts.retracted,
            }
        });
        writes.into_iter().take(MAX_NAMED_WRITE_COUNT).map(|write| write.1).chain(counts).collect()
    }

    /// Returns none for a fork, and for a rollback of an earlier release.
    pub fn list_rollback_prerequisites(&self, batch: BatchKey) -> Vec<RollbackPrerequisite> {
        let details = self.iter_batch_records(batch).last().map_or(&[][..], Record::get_details);
        postcard::from_bytes(details).unwrap_or_default()
    }

    pub fn has_rollback_prerequisite(&self, prerequisite: RollbackPrerequisite) -> bool {
        let iter_ids = |prefix: IdPrefix| {
            let start = Hash(std::array::from_fn(|index| prefix.get(index).copied().unwrap_or(0)));
            let tagged_ids = self.tags.iter_group(get_short_id(&start)).map(|(id, _)| id);
            let ids = tagged_ids.chain(self.superseded_ids.range(start..).take(1));
            ids.filter(move |id| get_id_prefix(id) == prefix)
        };
        match prerequisite {
            RollbackPrerequisite::Batch(prefix) => self.slots.batches.has_batch(prefix),
            RollbackPrerequisite::Add(prefix) => iter_ids(prefix).next().is_some(),
            RollbackPrerequisite::Retraction(prefix) => {
                iter_ids(prefix).any(|id| self.is_retracted(id))
            }
            RollbackPrerequisite::Restrictions(prefix, count) => iter_ids(prefix).any(|id| {
                self.get_restriction_sequence(id).div_ceil(2) >= count || self.is_retracted(id)
            }),
            RollbackPrerequisite::MinCounts { request_count, tag_count, retracted_count } => {
                self.slots.batches.count_requests() >= request_count
                    && self.count_tags() >= tag_count
                    && self.index.counts.retracted >= retracted_count
            }
        }
    }
}
