//! Finds the retained blobs that no peer has listed. A payload that was replaced before it
//! spread may have 3 holders, whose replacements would otherwise lose it.
//!
//! Only a node that has saved no retention ages searches, so that restarting a fleet floods nothing.
//! The records' timestamps select what to search for. Each copy starts its period anew, since a wrong
//! clock must not shorten it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::{BlobUse, Operation, Pool, Pools, RecordSet, Status};
use mergemesh_types::{BlobRef, Hash, PayloadId, StoredBlob};
use rand::RngExt;

use super::{
    RetentionAge, RetentionConfig,
    backfill::Entry,
    tuning::{BACKFILL_SEARCH_LENGTH, RETENTION_REQUEST_TIMEOUT},
};
use crate::{QueryId, context::Context, transfer::BackfillAnswers};

#[derive(Default)]
pub(super) enum BackfillSearch {
    #[default]
    NotStarted,
    Running {
        /// Each query asks for the first ones.
        candidates: Vec<Entry>,
        query_id: Option<QueryId>,
        retry_time: Duration,
    },
    Complete,
}

/// Lists the contributions that a write since `start_ms` has replaced.
fn list_replaced_ids(records: &RecordSet, pool_id: &Hash, start_ms: u64) -> BTreeSet<Hash> {
    let records = records.iter_pool_records(pool_id, (start_ms, Hash::default())..);
    let writes = records.flat_map(|record| match record.decode_operation() {
        Some(Operation::WriteSlots(part)) => part.writes,
        _ => Vec::new(),
    });
    writes.filter_map(|write| write.previous_id).collect()
}

/// Iterates over the blobs that the pool may have removed, each with the time of its removal. Of the
/// replaced contributions it has only `replaced_ids`.
fn iter_removed_blobs(
    pool: &Pool,
    replaced_ids: BTreeSet<Hash>,
) -> impl Iterator<Item = (BlobRef, u64)> {
    let (set, deletion_time_ms) = (&pool.contributions, pool.lifecycle.get_deletion_time_ms());
    let replaced = replaced_ids.into_iter().filter_map(move |id| {
        let tag = set.get_tag(&id)?;
        let Status::Replaced { replaced_at_ms } = set.get_payload_status(&tag.payload_hash)? else {
            return None;
        };
        let time_ms = replaced_at_ms.max(deletion_time_ms.unwrap_or(0));
        Some((set.get_saved_by_id(&id)?.get_payload(), time_ms))
    });
    let deleted =
        deletion_time_ms.map(|time_ms| pool.iter_blobs().map(move |blob| (blob, time_ms)));
    replaced.chain(deleted.into_iter().flatten())
}

/// Lists the retained blobs that satisfy `is_unlisted`, and whose period may still last at `unix_ms`.
/// The latest removals are first.
pub(super) fn list_candidates(
    pools: &Pools,
    records: &RecordSet,
    config: &RetentionConfig,
    unix_ms: u64,
    is_unlisted: impl Fn(&PayloadId) -> bool,
) -> Vec<Entry> {
    let mut candidates = BTreeMap::new();
    for (pool_id, _, pool) in pools.iter_created() {
        let deleted_pool_period = config.deleted_pool_period * u32::from(pool.is_deleted());
        let period = config.replaced_period.max(deleted_pool_period);
        let mut start_ms =
            unix_ms.saturating_sub(period.as_millis().try_into().unwrap_or(u64::MAX));
        // A deletion restarts the period of every replaced payload.
        if pool.lifecycle.get_deletion_time_ms().is_some_and(|time_ms| time_ms >= start_ms) {
            start_ms = 0;
        }
        let replaced_ids = list_replaced_ids(records, pool_id, start_ms);
        for (blob, time_ms) in iter_removed_blobs(pool, replaced_ids) {
            let payload_id = blob.get_payload_id();
            let age = Duration::from_millis(unix_ms.saturating_sub(time_ms));
            if age < period
                && is_unlisted(&payload_id)
                && let BlobUse::Retained { removal_id, .. } = pools.get_blob_use(&payload_id)
            {
                let entry =
                    (StoredBlob::for_payload(blob), RetentionAge { payload_id, removal_id, age });
                let known = &mut candidates.entry(payload_id).or_insert(entry).1;
                known.age = known.age.min(age);
            }
        }
    }
    let mut entries = Vec::from_iter(candidates.into_values());
    entries.sort_by_key(|(_, age)| age.age);
    entries.iter_mut().for_each(|(_, age)| age.age = Duration::ZERO);
    entries
}

impl BackfillSearch {
    /// Returns the next query and its blobs, unless one is running or none is left.
    pub fn poll_query(&mut self, context: &mut Context) -> Option<(QueryId, Vec<PayloadId>)> {
        let Self::Running { candidates, query_id: query_id @ None, retry_time } = self else {
            return None;
        };
        if candidates.is_empty() {
            *self = Self::Complete;
            return None;
        } else if context.now < *retry_time {
            return None;
        }
        let batch = candidates.iter().take(BACKFILL_SEARCH_LENGTH).map(|(_, age)| age.payload_id);
        Some((*query_id.insert(context.rng.random()), batch.collect()))
    }

    pub fn is_running_query(&self, id: QueryId) -> bool {
        matches!(self, Self::Running { query_id, .. } if *query_id == Some(id))
    }

    /// Ends the running query, and returns its blobs that have a holder, those with only an unreadable file,
    /// and the absent ones. Unless it is complete, the last are searched again instead, since a silent member may hold them.
    pub fn finish_query(&mut self, now: Duration, answers: &BackfillAnswers) -> [Vec<Entry>; 3] {
        let Self::Running { candidates, query_id, retry_time } = self else {
            return Default::default();
        };
        *query_id = None;
        let [mut held, mut unreadable, mut absent] = [const { Vec::new() }; 3];
        let batch = candidates.drain(..candidates.len().min(BACKFILL_SEARCH_LENGTH));
        for (index, entry) in (0..).zip(batch) {
            match index {
                _ if answers.held_indexes.contains(index) => held.push(entry),
                _ if answers.unreadable_indexes.contains(index) => unreadable.push(entry),
                _ => absent.push(entry),
            }
        }
        if !answers.is_complete {
            candidates.append(&mut absent);
            *retry_time = now + RETENTION_REQUEST_TIMEOUT;
        }
        [held, unreadable, absent]
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_crdt::Record;

    use super::*;
    use crate::test_support::{create_payload, create_pool_record, create_records};

    #[test]
    fn a_fast_clock_does_not_shorten_the_period_of_a_copy() {
        let base = create_payload(1);
        let (pool_id, creation) = create_pool_record(base);
        let mut records = create_records(&[creation]);
        for part in records.get_pools().get_pool(&pool_id).unwrap().create_deletions(pool_id) {
            records.apply_record(&Record::new(0, &Operation::SoftDeletePool(part)));
        }
        let period = Duration::from_secs(30);
        let config = RetentionConfig {
            deleted_pool_period: period,
            replaced_period: period,
            max_size: u64::MAX,
        };
        let entries =
            list_candidates(records.get_pools(), records.get_stored(), &config, 29_000, |_| true);
        let ages = Vec::from_iter(entries.iter().map(|(_, age)| (age.payload_id, age.age)));
        assert_eq!(ages, [(base.get_payload_id(), Duration::ZERO)]);
    }
}
