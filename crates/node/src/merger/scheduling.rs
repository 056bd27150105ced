//! Queues, starts, cancels and reports merge jobs. Each runs on a thread of its own, and long ones
//! yield to gossip, writes and transfers.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Instant,
};

use mergemesh_protocol::{Event, MergeFailure, MergeJob, MergeOutput};

use super::{PoolMerger, queue::Slot};
use crate::{
    PublishedVersion,
    driver::{Driver, State},
    threads::spawn_thread,
    versions::Candidate,
};

/// An update of a model up to this size takes tens of milliseconds, and is the last step of a write.
/// It runs ahead of forwarding, as does any retraction, which a burst would otherwise starve.
const MAX_SHORT_MERGE_SIZE: u64 = 64 << 20;
const LONG_MERGE_NICENESS: i32 = 5;
/// Opening a delta takes about as long as merging this many bytes.
const MIN_DELTA_TRAFFIC_SIZE: u64 = 64 << 10;
/// Reading the base, and hashing and writing the model, cost about as much as this many deltas.
const MODEL_TRAFFIC_FACTOR: usize = 3;

pub(super) struct MergeTask {
    job: MergeJob,
    merger: Arc<PoolMerger>,
    previous: Option<Arc<PublishedVersion>>,
    /// The last job's result, if it was not published. Dropping it may delete a large file.
    discarded: Option<Candidate>,
}

impl MergeTask {
    fn estimate_traffic_size(&self) -> u64 {
        let MergeJob { contributions, definition, must_rebuild, .. } = &self.job;
        let repeated_count =
            self.merger.lock_progress().repeated_delta_count.filter(|_| !must_rebuild);
        let delta_count = self.previous.as_ref().zip(repeated_count).map_or(
            contributions.len(),
            |(previous, repeated_count)| {
                let difference = previous.contributions.compute_difference(contributions);
                repeated_count + difference.added.len() + difference.removed.len()
            },
        );
        let delta_size = definition.base.size.max(MIN_DELTA_TRAFFIC_SIZE);
        delta_size.saturating_mul((MODEL_TRAFFIC_FACTOR + delta_count) as u64)
    }
}

impl Driver {
    pub fn start_merge(self: &Arc<Self>, state: &mut State, job: MergeJob) {
        self.update_reserve_target(state);
        let pool = state.pools.entry(job.pool_id).or_default();
        let merger = pool.merger.get_or_insert_with(|| PoolMerger::new(job.pool_id)).clone();
        merger.lock_progress().cancellation = Arc::default();
        let task = MergeTask {
            job,
            merger,
            previous: pool.latest.clone(),
            discarded: pool.candidate.take(),
        };
        let (traffic_size, has_removal) = (task.estimate_traffic_size(), task.job.has_removal);
        let started = self.merger.lock_queue().submit_job(task, traffic_size, has_removal);
        started.into_iter().for_each(|(task, slot)| self.spawn_merge(task, slot));
    }

    /// Ends the pool's job soon, with [`MergeFailure::Cancelled`] unless it is about to finish.
    pub fn cancel_merge(self: &Arc<Self>, merger: &Arc<PoolMerger>) {
        merger.lock_progress().cancellation.cancel_merge();
        let waiting = self.merger.lock_queue().remove_job(|task| Arc::ptr_eq(&task.merger, merger));
        if let Some(task) = waiting {
            self.run_blocking(move |driver| {
                driver.finish_merge(&task.job, &task.merger, Err(MergeFailure::Cancelled));
            });
        }
    }

    fn spawn_merge(self: &Arc<Self>, task: MergeTask, slot: Slot) {
        let MergeTask { job, merger, previous, discarded } = task;
        let (driver, start) = (self.clone(), Instant::now());
        let is_urgent = previous.is_some()
            && !job.must_rebuild
            && (job.has_removal || job.definition.base.size <= MAX_SHORT_MERGE_SIZE);
        let niceness = if is_urgent { 0 } else { LONG_MERGE_NICENESS };
        spawn_thread(&self.runtime, "merge", niceness, move || {
            drop(discarded);
            let result =
                catch_unwind(AssertUnwindSafe(|| driver.run_merge(&job, &merger, previous)));
            let next = driver.merger.lock_queue().release_slot(slot);
            if let Some((task, slot)) = next.filter(|_| !driver.shutdown.is_cancelled()) {
                driver.spawn_merge(task, slot);
            }
            driver.count_damaged_snapshots(&merger);
            {
                let mut counters = driver.merger.lock_counters();
                counters.merges += 1;
                counters.merge_time += start.elapsed();
            }
            let result = result.unwrap_or(Err(MergeFailure::Other));
            if is_urgent {
                return driver.finish_merge(&job, &merger, result);
            }
            // Publishing holds the state's lock, which a low-priority thread could hold for long.
            driver.clone().spawn(async move { driver.finish_merge(&job, &merger, result) });
        });
    }

    fn finish_merge(
        self: &Arc<Self>,
        job: &MergeJob,
        merger: &Arc<PoolMerger>,
        result: Result<Candidate, MergeFailure>,
    ) {
        let (pool_id, job_number) = (job.pool_id, job.number);
        let mut state = self.lock_state();
        let Some(pool) = state.pools.get_mut(&pool_id).filter(|pool| merger.is_current(pool))
        else {
            if !self.shutdown.is_cancelled() {
                let merger = merger.clone();
                self.run_blocking(move |driver| driver.reset_engine(&merger));
            }
            return;
        };
        // The tiles that a cancelled job did not reach still hold the payloads that left the set.
        let needs_retired_payloads = matches!(result, Err(MergeFailure::Cancelled)) || {
            let mut progress = merger.lock_progress();
            progress.finished_job_number = job_number;
            progress.is_writing_snapshot
                || progress.engine.as_ref().is_some_and(|engine| engine.has_snapshot())
        };
        let result = result.map(|candidate| {
            let version = &pool.candidate.insert(candidate).version;
            MergeOutput { set_digest: version.set_digest, model_hash: version.get_model_hash() }
        });
        self.handle_locked_event(&mut state, Event::MergeFinished { pool_id, result });
        if !needs_retired_payloads {
            self.handle_locked_event(&mut state, Event::SnapshotUpdated { pool_id, job_number });
        }
        self.schedule_snapshot(merger);
    }
}
