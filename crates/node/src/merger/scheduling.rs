//! Queues, starts, cancels and reports merge jobs. Each runs on a thread of its own, and long ones
//! yield to gossip, writes and transfers.

use std::{sync::Arc, time::Instant};

use mergemesh_protocol::{MergeFailure, MergeJob};
use mergemesh_types::Hash;

use super::{MergeReport, Merger, PoolMerger, queue::Slot};
use crate::{
    events::run_effect,
    threads::spawn_thread,
    versions::{PublishedVersion, UnpublishedVersion},
};

/// An update of a model up to this size takes tens of milliseconds, and is the last step of a write.
/// It runs ahead of forwarding, as does any retraction, which a burst would otherwise starve.
const MAX_SHORT_MERGE_SIZE: u64 = 64 << 20;
pub(super) const LONG_MERGE_NICENESS: i32 = 5;
/// Opening a delta takes about as long as merging this many bytes.
const MIN_DELTA_TRAFFIC_SIZE: u64 = 64 << 10;
/// Reading the base, and hashing and writing the model, cost about as much as this many deltas.
const MODEL_TRAFFIC_FACTOR: usize = 3;

/// Estimates the bytes that a merge of `delta_count` deltas reads and writes.
pub(crate) fn compute_traffic_size(base_size: u64, delta_count: usize) -> u64 {
    let delta_size = base_size.max(MIN_DELTA_TRAFFIC_SIZE);
    delta_size.saturating_mul((MODEL_TRAFFIC_FACTOR + delta_count) as u64)
}

pub(super) struct MergeTask {
    job: MergeJob,
    pool: Arc<PoolMerger>,
    previous: Option<Arc<PublishedVersion>>,
    /// The last job's result, if it was not published. Dropping it may delete a large file.
    discarded: Option<UnpublishedVersion>,
}

impl MergeTask {
    fn estimate_traffic_size(&self) -> u64 {
        let MergeJob { contributions, definition, must_rebuild, .. } = &self.job;
        let repeated_count =
            self.pool.progress.lock().repeated_delta_count.filter(|_| !must_rebuild);
        let delta_count = self.previous.as_ref().zip(repeated_count).map_or(
            contributions.len(),
            |(previous, repeated_count)| {
                let difference = previous.contributions.compute_difference(contributions);
                repeated_count + difference.added.len() + difference.removed.len()
            },
        );
        compute_traffic_size(definition.base.size, delta_count)
    }
}

impl Merger {
    /// `previous` is the pool's last published version, and `discarded` an unpublished result.
    pub fn start_merge(
        self: &Arc<Self>,
        job: MergeJob,
        previous: Option<Arc<PublishedVersion>>,
        discarded: Option<UnpublishedVersion>,
    ) {
        let pool = self
            .pools
            .lock()
            .entry(job.pool_id)
            .or_insert_with(|| PoolMerger::new(job.pool_id))
            .clone();
        {
            let mut progress = pool.progress.lock();
            (progress.cancellation, progress.is_deferring) = (Arc::default(), job.is_deferring);
        }
        let task = MergeTask { job, pool, previous, discarded };
        let (traffic_size, has_removal) = (task.estimate_traffic_size(), task.job.has_removal);
        let started = self.queue.lock().submit_job(task, traffic_size, has_removal);
        started.into_iter().for_each(|(task, slot)| self.spawn_merge(task, slot));
    }

    /// Ends the pool's job soon, with [`MergeFailure::Cancelled`] unless it is about to finish.
    pub fn cancel_merge(self: &Arc<Self>, pool_id: &Hash) {
        let pool = self.pools.lock().get(pool_id).cloned();
        pool.inspect(|pool| self.cancel_job(pool));
    }

    pub(super) fn cancel_job(self: &Arc<Self>, pool: &Arc<PoolMerger>) {
        pool.progress.lock().cancellation.cancel_merge();
        let waiting = self.queue.lock().remove_job(|task| Arc::ptr_eq(&task.pool, pool));
        if let Some(task) = waiting {
            self.tasks.run_blocking(self, move |merger| {
                merger.finish_merge(&task.job, &task.pool, Err(MergeFailure::Cancelled));
            });
        }
    }

    fn spawn_merge(self: &Arc<Self>, task: MergeTask, slot: Slot) {
        let MergeTask { job, pool, previous, discarded } = task;
        let (merger, start) = (self.clone(), Instant::now());
        // The next version of a whole cell waits for a shared merge.
        let is_short =
            job.definition.base.size <= MAX_SHORT_MERGE_SIZE || pool.sharing.lock().was_shared;
        let is_urgent = previous.is_some() && !job.must_rebuild && (job.has_removal || is_short);
        let niceness = if is_urgent { 0 } else { LONG_MERGE_NICENESS };
        spawn_thread(&self.tasks.runtime, "merge", niceness, move || {
            let decode_queue = &merger.storage.decode_queue;
            let priority = job.has_removal.then(|| decode_queue.prioritize_retraction());
            let result = run_effect(Err(MergeFailure::Other), || {
                drop(discarded);
                merger.run_merge(&job, &pool, previous)
            });
            drop(priority);
            let next = merger.queue.lock().release_slot(slot);
            if let Some((task, slot)) = next.filter(|_| !merger.tasks.is_shut_down()) {
                merger.spawn_merge(task, slot);
            }
            merger.count_damaged_snapshots(&pool);
            {
                let mut counters = merger.counters.lock();
                counters.merges += 1;
                counters.cancelled_merges +=
                    u64::from(matches!(result, Err(MergeFailure::Cancelled)));
                counters.merge_time += start.elapsed();
            }
            if result.as_ref().is_err_and(|failure| *failure != MergeFailure::Cancelled) {
                pool.get_engine().inspect(|engine| engine.drop_alternate_sums());
            }
            if is_urgent {
                return merger.finish_merge(&job, &pool, result);
            }
            // Publishing holds the state's lock, which a low-priority thread could hold for long.
            merger
                .tasks
                .clone()
                .spawn_task(async move { merger.finish_merge(&job, &pool, result) });
        });
    }

    fn finish_merge(
        self: &Arc<Self>,
        job: &MergeJob,
        pool: &Arc<PoolMerger>,
        result: Result<UnpublishedVersion, MergeFailure>,
    ) {
        let mut result = Some(result);
        self.host.finish_merge(job.pool_id, &mut || {
            let result = result.take_if(|_| self.is_current(pool))?;
            // The tiles that a cancelled job did not reach still hold the payloads that left the set,
            // as do the alternate sums of deferred writes.
            let is_continued = result
                .as_ref()
                .map_or_else(|failure| *failure == MergeFailure::Cancelled, |_| job.is_deferring);
            let needs_retired_payloads = is_continued || {
                let mut progress = pool.progress.lock();
                progress.finished_job_number = job.number;
                progress.is_writing_snapshot
                    || progress.engine.as_ref().is_some_and(|engine| engine.has_snapshot())
            };
            Some(MergeReport {
                result,
                snapshot_job_number: (!needs_retired_payloads).then_some(job.number),
            })
        });
        let is_delivered = result.is_none();
        if is_delivered {
            self.schedule_snapshot(pool);
        } else if !self.tasks.is_shut_down() {
            let pool = pool.clone();
            self.tasks.run_blocking(self, move |merger| merger.reset_engine(&pool));
        }
    }
}
