//! When retractions that invalidate a node's jobs, or that its disk does not store, end its service.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_protocol::{Event, MergeFailure};
use mergemesh_types::{Contribution, Hash};

use super::{Observation, versions::contains_id};
use crate::{Check, driver::Process, world::World};

/// A job that is discarded this long plus two merges after a retraction withdraws the served version.
const MIN_OUTPACED_TIME: Duration = Duration::from_secs(3);
/// It need not if the job was invalidated within this time after the first discarded one, before a pause took effect.
const PAUSE_ONSET_TIME: Duration = Duration::from_secs(2);
/// A version is withdrawn 1.75 s after its retraction has gone to the disk, at the next few ticks.
const MAX_UNSTORED_TIME: Duration = Duration::from_millis(2500);
/// If the disk is only late and a job is running, that takes 16 s and two merges.
const MAX_MERGED_UNSTORED_TIME: Duration = Duration::from_millis(16_750);

/// What one process's jobs and retractions show of one pool.
#[derive(Default)]
pub(super) struct Outpacing {
    job_start: Duration,
    /// Whether the set of the last job has a contribution whose retraction the node has received.
    is_job_invalidated: bool,
    /// Whether that retraction was stored by then. Only a stored one cancels a job, so any other cancellation
    /// may be a preemption, which withdraws no version.
    is_retraction_stored: bool,
    /// When the last job was cancelled or ended with such a contribution.
    invalidation_time: Option<Duration>,
    /// When the first job since `retraction_time` was discarded for a retraction.
    first_discard_time: Option<Duration>,
    /// The duration of the last job that succeeded. A shared one counts as at most a local merge.
    merge_time: Duration,
    /// When the first retraction of a contribution of the last version was stored.
    retraction_time: Option<Duration>,
    /// When an invalidated job last ended after the timeout, if that was after the last version.
    outpaced_time: Option<Duration>,
    /// Whether the last event was the end of such a job.
    is_check_due: bool,
    /// Since when each served contribution has had a retraction that is not stored.
    unstored_times: BTreeMap<Hash, Duration>,
    /// Since when the disk has refused each such retraction.
    refusal_times: BTreeMap<Hash, Duration>,
}

impl Observation {
    /// Returns the pool's [`Outpacing::retraction_time`], if a retraction has invalidated its last job.
    pub fn get_invalidating_retraction_time(&self, pool_id: &Hash) -> Option<Duration> {
        self.outpacing.get(pool_id).filter(|state| state.is_job_invalidated)?.retraction_time
    }
}

impl World {
    fn get_outpacing(&mut self, node: usize, pool_id: Hash) -> Option<&mut Outpacing> {
        Some(self.get_process(node)?.observation.outpacing.entry(pool_id).or_default())
    }

    pub(super) fn observe_job_start(&mut self, node: usize, pool_id: Hash) {
        let now = self.now;
        if let Some(state) = self.get_outpacing(node, pool_id) {
            (state.job_start, state.is_job_invalidated, state.is_retraction_stored) =
                (now, false, false);
            state.invalidation_time = None;
        }
    }

    /// Notes the end or the cancellation of a job with `set`.
    pub fn observe_job_end(&mut self, node: usize, pool_id: Hash, set: &[Contribution]) {
        let Some(process) = &self.hosts[node].process else { return };
        let mut queued_ids = process.observation.iter_queued_retractions(pool_id);
        let is_stored = self.iter_removed(process, pool_id, set).next().is_some();
        let is_invalidated = is_stored || queued_ids.any(|id| contains_id(set, &id));
        drop(queued_ids);
        let now = self.now;
        if let Some(state) = self.get_outpacing(node, pool_id) {
            state.invalidation_time = state.invalidation_time.or(is_invalidated.then_some(now));
            state.is_job_invalidated |= is_invalidated;
            state.is_retraction_stored |= is_stored;
        }
    }

    pub(super) fn observe_publication(&mut self, node: usize, pool_id: Hash) {
        if let Some(state) = self.get_outpacing(node, pool_id) {
            (state.retraction_time, state.first_discard_time, state.outpaced_time) =
                (None, None, None);
        }
    }

    /// Must be called for every event, after the ledger has applied its records.
    pub(super) fn observe_outpacing(&mut self, node: usize, event: &Event) {
        self.check_outpaced_pools(node);
        let now = self.now;
        match event {
            Event::RecordsStored(_) => {
                let Some(process) = &self.hosts[node].process else { return };
                let pool_ids = process.pools.keys().copied();
                let pool_ids = pool_ids.filter(|id| self.has_pending_retraction(process, *id));
                for pool_id in pool_ids.collect::<Vec<_>>() {
                    self.get_outpacing(node, pool_id)
                        .map(|it| it.retraction_time.get_or_insert(now));
                }
            }
            Event::MergeFinished {
                pool_id,
                result: result @ (Ok(_) | Err(MergeFailure::Cancelled)),
            } => {
                let Some(state) = self.get_outpacing(node, *pool_id) else { return };
                let job_start = state.job_start;
                if let Ok(output) = result {
                    state.merge_time =
                        (now - job_start).min(output.local_time.unwrap_or(Duration::MAX));
                }
                if !state.is_job_invalidated {
                    return;
                }
                let timeout = MIN_OUTPACED_TIME + 2 * state.merge_time;
                if let Some(deadline) = state.retraction_time.map(|time| time + timeout) {
                    state.outpaced_time = (now > deadline).then_some(now).or(state.outpaced_time);
                    if result.is_ok() || state.is_retraction_stored {
                        let onset_end =
                            *state.first_discard_time.get_or_insert(now) + PAUSE_ONSET_TIME;
                        state.is_check_due =
                            state.invalidation_time > Some(deadline.max(onset_end));
                    }
                }
                self.discount_job(node, *pool_id, job_start);
            }
            _ => {}
        }
    }

    /// Returns whether an invalidated job has ended after the timeout, and no version has followed.
    pub(super) fn is_outpaced(&self, process: &Process, pool_id: Hash) -> bool {
        process.observation.outpacing.get(&pool_id).is_some_and(|it| it.outpaced_time.is_some())
    }

    /// Checks the result of the previous event.
    fn check_outpaced_pools(&mut self, node: usize) {
        let Some(Process { core, observation, pools, .. }) = self.get_process(node) else { return };
        let mut due = observation.outpacing.iter_mut().filter(|(_, state)| state.is_check_due);
        let Some((&pool_id, state)) = due.next() else { return };
        state.is_check_due = false;
        let is_served = pools.get(&pool_id).is_some_and(|pool| !pool.is_withdrawn);
        if is_served || core.is_ready() {
            let state = if is_served { "serves it" } else { "is ready" };
            let message = format!("node{node} is outpaced in pool {pool_id:?}, but {state}");
            self.report_violation(Check::PromptRetraction, message);
        }
    }

    /// However slow the disk is, a retraction that it has not stored replaces or withdraws the version.
    pub(super) fn check_unstored_retractions(&mut self, node: usize) {
        let now = self.now;
        let Some(Process { observation, pools, paused_tasks, .. }) = self.get_process(node) else {
            return;
        };
        let mut overdue = None;
        for (&pool_id, pool) in pools.iter() {
            let served = pool.get_served().filter(|_| paused_tasks.is_none());
            let set = served.map_or(&[][..], |version| &version.contributions);
            let refused_ids = Vec::from_iter(observation.iter_unstored_retractions(pool_id));
            let ids =
                refused_ids.iter().copied().chain(observation.iter_queued_retractions(pool_id));
            let ids = Vec::from_iter(ids.filter(|id| contains_id(set, id)));
            let Outpacing { unstored_times: times, refusal_times, merge_time, .. } =
                observation.outpacing.entry(pool_id).or_default();
            *refusal_times = refused_ids
                .into_iter()
                .map(|id| (id, *refusal_times.get(&id).unwrap_or(&now)))
                .collect();
            let timeout = match pool.running_job {
                Some(_) => MAX_MERGED_UNSTORED_TIME + 2 * *merge_time,
                None => MAX_UNSTORED_TIME,
            };
            *times = ids.into_iter().map(|id| (id, *times.get(&id).unwrap_or(&now))).collect();
            let late = times.iter().find(|(id, time)| {
                now > **time + timeout
                    || refusal_times.get(id).is_some_and(|it| now > *it + MAX_UNSTORED_TIME)
            });
            overdue = overdue.or(late.map(|(id, time)| (*id, *time)));
        }
        if let Some((id, time)) = overdue {
            let message =
                format!("node{node} serves {id:?}, with an unstored retraction since {time:?}");
            self.report_violation(Check::PromptRetraction, message);
        }
    }
}
