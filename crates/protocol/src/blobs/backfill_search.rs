//! Finds the retained blobs that no peer has listed. A payload that was replaced before it
//! spread may have 3 holders, whose replacements would otherwise lose it.
//!
//! Only a node that has saved no retention ages searches, so that restarting a fleet floods nothing.
//! The records' timestamps select what to search for, and give each copy its age.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_crdt::{BlobUse, Pool, Pools, Status};
use mergemesh_types::{BlobRef, PayloadId, StoredBlob};
use rand::RngExt;
use roaring::RoaringBitmap;

use super::{
    RetentionAge, RetentionConfig,
    backfill::Entry,
    tuning::{BACKFILL_SEARCH_LENGTH, RETENTION_REQUEST_TIMEOUT},
};
use crate::{QueryId, context::Context};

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

/// Iterates over the blobs that the pool may have removed, each with the time of its removal.
fn iter_removed_blobs(pool: &Pool) -> impl Iterator<Item = (BlobRef, u64)> {
    let (set, deletion_time_ms) = (&pool.contributions, pool.lifecycle.get_deletion_time_ms());
    let replaced = set.iter_tags(None).filter_map(move |(id, tag)| {
        let Status::Replaced { replaced_at_ms } = set.get_payload_status(&tag.payload_hash)? else {
            return None;
        };
        let time_ms = replaced_at_ms.max(deletion_time_ms.unwrap_or(0));
        Some((set.get_saved_by_id(id)?.get_payload(), time_ms))
    });
    let deleted =
        deletion_time_ms.map(|time_ms| pool.iter_blobs().map(move |blob| (blob, time_ms)));
    replaced.chain(deleted.into_iter().flatten())
}

/// Lists the retained blobs that satisfy `is_unlisted`, and whose period may still last at `unix_ms`.
pub(super) fn list_candidates(
    pools: &Pools,
    config: &RetentionConfig,
    unix_ms: u64,
    is_unlisted: impl Fn(&PayloadId) -> bool,
) -> Vec<Entry> {
    let mut candidates = BTreeMap::new();
    for (.., pool) in pools.iter_created() {
        let deleted_pool_period = config.deleted_pool_period * u32::from(pool.is_deleted());
        for (blob, time_ms) in iter_removed_blobs(pool) {
            let payload_id = blob.get_payload_id();
            let age = Duration::from_millis(unix_ms.saturating_sub(time_ms));
            if age < config.replaced_period.max(deleted_pool_period)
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
    candidates.into_values().collect()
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

    /// Ends the running query, and returns its blobs that have a holder. Unless it `is_complete`, the
    /// others are searched again, since a silent member may hold them.
    pub fn finish_query(
        &mut self,
        now: Duration,
        held_indexes: &RoaringBitmap,
        is_complete: bool,
    ) -> Vec<Entry> {
        let Self::Running { candidates, query_id, retry_time } = self else { return Vec::new() };
        *query_id = None;
        let batch = (0..).zip(candidates.drain(..candidates.len().min(BACKFILL_SEARCH_LENGTH)));
        let (held, others): (Vec<_>, Vec<_>) =
            batch.partition(|(index, _)| held_indexes.contains(*index));
        if !is_complete {
            candidates.extend(others.into_iter().map(|(_, entry)| entry));
            *retry_time = now + RETENTION_REQUEST_TIMEOUT;
        }
        held.into_iter().map(|(_, entry)| entry).collect()
    }
}
