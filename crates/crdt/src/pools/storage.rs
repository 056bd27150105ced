//! Keeps the pools' old contributions out of memory, and saves their indexes for the next start.

use std::{fmt, sync::Arc};

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use super::{Pool, Pools};
use crate::{
    AnnotationSet, ChannelSet, Operation, OrSet, Record, SharedArchive, lazy_map::Cache,
    pools::push_rate::RecentPushes,
};

const BATCH_LENGTH: usize = 2048;
const BATCH_CAPACITY_DIVISOR: usize = 16;

/// A value that depends on the order of records, and changes no answer.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Uncompared<T>(pub T);

impl<T> PartialEq for Uncompared<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl<T> fmt::Debug for Uncompared<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("..")
    }
}

#[derive(Clone, Default)]
pub(super) struct Storage {
    archive: Option<SharedArchive>,
    /// The records that were applied since the cache's size was checked.
    unchecked_count: usize,
    is_in_batch: bool,
    /// See [`PoolsSnapshot::get_replayed_indexes`].
    replayed_indexes: Arc<Vec<u32>>,
}

/// What the records of contributions, annotations and promotions have given the pools. It shares their memory until they change.
#[derive(Serialize, Deserialize)]
pub struct PoolsSnapshot {
    replayed_indexes: Arc<Vec<u32>>,
    pools: Vec<PoolSnapshot>,
}

#[derive(Serialize, Deserialize)]
struct PoolSnapshot {
    pool_id: Hash,
    contributions: OrSet,
    annotations: AnnotationSet,
    channels: ChannelSet,
    recent_pushes: RecentPushes,
    unpurged_payload: Option<Hash>,
}

impl PoolsSnapshot {
    /// Returns the indexes of the other records. They are few, so a start applies them again, and
    /// their state needs no encoding.
    pub fn get_replayed_indexes(&self) -> &[u32] {
        &self.replayed_indexes
    }
}

/// Returns whether the operation changes only what a [`PoolSnapshot`] has.
fn is_in_snapshot(operation: &Operation) -> bool {
    use Operation::{
        Add, Annotate, Keep, Promote, RestrictActivation, RestrictResubmission, Retract, Stage,
        WriteSlots,
    };

    matches!(
        operation,
        Add(_)
            | Stage(_)
            | WriteSlots(_)
            | Keep(_)
            | Annotate(_)
            | Promote(_)
            | Retract { .. }
            | RestrictActivation { .. }
            | RestrictResubmission { .. }
    )
}

impl Pool {
    fn iter_version_caches(&mut self) -> impl Iterator<Item = &mut dyn Cache> {
        self.channels.list_caches().into_iter().chain([self.annotations.get_cache()])
    }

    fn set_archive(&mut self, archive: &SharedArchive) {
        self.contributions.set_archive(archive);
        self.iter_version_caches().for_each(|cache| cache.set_archive(archive));
    }

    fn evict_entries(&mut self) {
        self.contributions.evict_entries();
        self.iter_version_caches().for_each(|cache| cache.evict_values(&|_| false));
    }
}

impl Pools {
    /// Returns pools that keep the old contributions out of memory. They must get the records that
    /// [`RecordSet::insert`](crate::RecordSet::insert) returns for a set with `archive`.
    pub fn new(archive: SharedArchive) -> Self {
        let storage = Uncompared(Storage { archive: Some(archive), ..Storage::default() });
        Self { storage, ..Self::default() }
    }

    /// Drops what was derived for annotations, promotions and old contributions, if that exceeds the archive's
    /// cache capacity. Reads derive entries too, so a caller repeats this while no record arrives.
    pub fn limit_cache(&mut self) {
        self.evict_above(1);
    }

    fn evict_above(&mut self, capacity_divisor: usize) {
        let Some(archive) = &self.storage.0.archive else { return };
        self.storage.0.unchecked_count = 0;
        let counts = self.pools.values_mut().map(|pool| {
            pool.contributions.count_cached_entries()
                + pool.iter_version_caches().map(|cache| cache.count_new_groups()).sum::<usize>()
        });
        if counts.sum::<usize>() > archive.get_cache_capacity() / capacity_divisor {
            for pool in self.pools.values_mut() {
                pool.evict_entries();
            }
        }
    }

    /// Applies records whose changes nobody needs. It derives a contribution's status once for several
    /// of its records, and keeps the cache small enough for the processor's.
    pub fn apply_batch(&mut self, records: &[Record]) {
        for batch in records.chunks(BATCH_LENGTH) {
            self.storage.0.is_in_batch = true;
            batch.iter().for_each(|record| drop(self.apply(record)));
            self.storage.0.is_in_batch = false;
            self.pools.values_mut().for_each(|pool| pool.contributions.finish_batch());
            self.evict_above(BATCH_CAPACITY_DIVISOR);
        }
    }

    pub(super) fn get_or_create_pool(&mut self, pool_id: Hash) -> &mut Pool {
        let Storage { archive, is_in_batch, .. } = &self.storage.0;
        let pool = self.pools.entry(pool_id).or_insert_with(|| {
            let mut pool = Pool::default();
            archive.iter().for_each(|archive| pool.set_archive(archive));
            pool
        });
        is_in_batch.then(|| pool.contributions.start_batch());
        pool
    }

    /// Must precede the record's changes.
    pub(super) fn count_record(&mut self, record: &Record, operation: Option<&Operation>) {
        let storage = &mut self.storage.0;
        if !operation.is_some_and(is_in_snapshot) {
            Arc::make_mut(&mut storage.replayed_indexes).extend(record.get_index());
        }
        // A check visits every pool.
        storage.unchecked_count += 1;
        if !storage.is_in_batch && storage.unchecked_count >= self.pools.len() {
            self.limit_cache();
        }
    }

    pub fn create_snapshot(&mut self) -> PoolsSnapshot {
        let pools = self.pools.iter_mut().map(|(pool_id, pool)| {
            pool.evict_entries();
            PoolSnapshot {
                pool_id: *pool_id,
                contributions: pool.contributions.clone(),
                annotations: pool.annotations.clone(),
                channels: pool.channels.clone(),
                recent_pushes: pool.recent_pushes.clone(),
                unpurged_payload: pool.unpurged_payload.0,
            }
        });
        PoolsSnapshot {
            pools: pools.collect(),
            replayed_indexes: self.storage.0.replayed_indexes.clone(),
        }
    }

    /// The pools must have had exactly the records of [`PoolsSnapshot::get_replayed_indexes`].
    pub fn restore_snapshot(&mut self, snapshot: PoolsSnapshot) {
        for PoolSnapshot {
            pool_id,
            contributions,
            annotations,
            channels,
            recent_pushes,
            unpurged_payload,
        } in snapshot.pools
        {
            let archive = self.storage.0.archive.clone();
            let pool = self.get_or_create_pool(pool_id);
            (pool.contributions, pool.recent_pushes) = (contributions, recent_pushes);
            (pool.annotations, pool.channels) = (annotations, channels);
            archive.iter().for_each(|archive| pool.set_archive(archive));
            pool.unpurged_payload.0 = unpurged_payload;
            pool.update_spared_writes(None, false);
        }
        self.ancestries.update_all_payloads(&self.pools);
    }
}
