//! When retractions that invalidate a node's jobs, or that its disk does not store, end its service.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_protocol::{Event, MergeFailure, Message};
use mergemesh_types::{Contribution, Hash};

use super::{Observation, versions::contains_id};
use crate::{Check, driver::Process, world::World};

/// A job that is discarded this long plus two merges after a retraction withdraws the served version.
const MIN_OUTPACED_TIME: Duration = Duration::from_secs(3);
/// It need not if the job was invalidated within this time after the first discarded one, before a pause took effect.
const PAUSE_ONSET_TIME: Duration = Duration::from_secs(2);
/// A version is withdrawn 1.75 s after its retraction has gone to the disk, at the next few ticks.
const MAX_UNSTORED_TIME: Duration = Duration::from_millis(2500);
/// If the disk is only late and a job without the contribution is running, that takes 16 s and two merges.
const MAX_MERGED_UNSTORED_TIME: Duration = Duration::from_millis(16_750);
/// A late retraction that a merge can reflect withdraws no version before this time plus two merges.
const MIN_OVERDUE_TIME: Duration = Duration::from_secs(15);
/// After a discarded job, a node has requested a pause once a retraction has waited this long plus a merge.
const MAX_PAUSE_REQUEST_DELAY: Duration = Duration::from_secs(2);
const PAUSE_DURATION: Duration = Duration::from_millis(1500);

/// What one process's jobs and retractions show of one pool.
#[derive(Default)]
pub(super) struct Outpacing {
    job_start: Duration,
    /// Whether the set of the last job has a contribution whose retraction the node has received.
    is_job_invalidated: bool,
    /// Like `is_job_invalidated`, but also for a resubmission that the disk has not answered.
    has_received_removal: bool,
    /// When the last job was cancelled or ended with a stored retraction. Any other cancellation
    /// may be a preemption, which withdraws no version.
    stored_invalidation_time: Option<Duration>,
    /// When the last job was cancelled or ended with such a contribution.
    invalidation_time: Option<Duration>,
    /// When the first job since `retraction_time` was discarded for a retraction.
    first_discard_time: Option<Duration>,
    /// The duration of the last job that succeeded. A shared one counts as at most a local merge.
    merge_time: Duration,
    /// When the first retraction of a contribution of the last version was stored.
    retraction_time: Option<Duration>,
    /// Like `retraction_time`, but also for a late retraction.
    earliest_retraction_time: Option<Duration>,
    /// When the first job since `earliest_retraction_time` ended, whether or not it was preempted.
    first_end_time: Option<Duration>,
    /// The maximum of `merge_time`.
    max_merge_time: Duration,
    /// When the last pause of retractions that the process has sent or received ends.
    pause_end: Duration,
    /// When a job that was invalidated after the timeouts last ended, if that was after the last version.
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
            (state.job_start, state.is_job_invalidated, state.has_received_removal) =
                (now, false, false);
            (state.invalidation_time, state.stored_invalidation_time) = (None, None);
        }
    }

    /// Notes the end or the cancellation of a job with `set`.
    pub fn observe_job_end(&mut self, node: usize, pool_id: Hash, set: &[Contribution]) {
        let Some(process) = &self.hosts[node].process else { return };
        let mut queued_ids = process.observation.iter_queued_retractions(pool_id);
        let is_stored = self.iter_removed(process, pool_id, set).next().is_some();
        let is_invalidated = is_stored || queued_ids.any(|id| contains_id(set, &id));
        drop(queued_ids);
        let has_removal = is_invalidated || process.observation.has_queued_removal(pool_id, set);
        let now = self.now;
        if let Some(state) = self.get_outpacing(node, pool_id) {
            state.invalidation_time = state.invalidation_time.or(is_invalidated.then_some(now));
            state.is_job_invalidated |= is_invalidated;
            state.has_received_removal |= has_removal;
            state.stored_invalidation_time =
                state.stored_invalidation_time.or(is_stored.then_some(now));
        }
    }

    pub(super) fn observe_publication(&mut self, node: usize, pool_id: Hash) {
        if let Some(state) = self.get_outpacing(node, pool_id) {
            (state.retraction_time, state.first_discard_time, state.outpaced_time) =
                (None, None, None);
            (state.earliest_retraction_time, state.first_end_time) = (None, None);
        }
    }

    /// Notes a message that the node sends or receives.
    pub(super) fn observe_pause(&mut self, node: usize, message: &Message) {
        let now = self.now;
        if let Message::RetractionPause { pool_id, .. } = message
            && let Some(state) = self.get_outpacing(node, *pool_id)
        {
            state.pause_end = now + PAUSE_DURATION;
        }
    }

    /// Must be called for every event, after the ledger has applied its records.
    pub(super) fn observe_outpacing(&mut self, node: usize, event: &Event) {
        self.check_outpaced_pools(node);
        let now = self.now;
        let Some(process) = &self.hosts[node].process else { return };
        let pool_ids = process.pools.keys().copied();
        let pool_ids = pool_ids.filter(|id| self.has_pending_late_retraction(process, *id));
        for pool_id in pool_ids.collect::<Vec<_>>() {
            self.get_outpacing(node, pool_id)
                .map(|it| it.earliest_retraction_time.get_or_insert(now));
        }
        match event {
            Event::Message { message, .. } => self.observe_pause(node, message),
            Event::RecordsStored(_) => {
                let Some(process) = &self.hosts[node].process else { return };
                let pool_ids = process.pools.keys().copied();
                let pool_ids = pool_ids.filter(|id| self.has_pending_retraction(process, *id));
                for pool_id in pool_ids.collect::<Vec<_>>() {
                    let Some(state) = self.get_outpacing(node, pool_id) else { return };
                    state.retraction_time.get_or_insert(now);
                    state.earliest_retraction_time.get_or_insert(now);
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
                    state.max_merge_time = state.max_merge_time.max(state.merge_time);
                }
                let timeout = MIN_OUTPACED_TIME + 2 * state.merge_time;
                if let Some(deadline) = state.earliest_retraction_time.map(|time| time + timeout) {
                    let onset_end = *state.first_end_time.get_or_insert(now) + PAUSE_ONSET_TIME;
                    let invalidation_time = state.stored_invalidation_time.unwrap_or(now);
                    if state.has_received_removal && invalidation_time > deadline.max(onset_end) {
                        state.outpaced_time = Some(now);
                    }
                }
                if !state.is_job_invalidated {
                    return;
                }
                if let Some(deadline) = state.retraction_time.map(|time| time + timeout)
                    && (result.is_ok() || state.stored_invalidation_time.is_some())
                {
                    let onset_end = *state.first_discard_time.get_or_insert(now) + PAUSE_ONSET_TIME;
                    state.is_check_due = state.invalidation_time > Some(deadline.max(onset_end));
                }
                self.discount_job(node, *pool_id, job_start);
            }
            _ => {}
        }
    }

    /// Returns whether the disk is so late with a removal that the node no longer waits for a merge.
    pub(super) fn has_overdue_removal(&self, process: &Process, pool_id: Hash) -> bool {
        let merge_time = process.observation.outpacing.get(&pool_id).map(|it| it.merge_time);
        let timeout = MIN_OVERDUE_TIME + 2 * merge_time.unwrap_or_default();
        process.observation.has_removal(pool_id, |_, time| self.now >= time + timeout)
    }

    /// Returns whether a job that was invalidated after the timeouts has ended, and no version has followed.
    pub(super) fn is_outpaced(&self, process: &Process, pool_id: Hash) -> bool {
        process.observation.outpacing.get(&pool_id).is_some_and(|it| it.outpaced_time.is_some())
    }

    /// Checks the result of the previous event.
    fn check_outpaced_pools(&mut self, node: usize) {
        let now = self.now;
        let Some(Process { core, observation, pools, .. }) = self.get_process(node) else { return };
        let mut due = observation.outpacing.iter_mut().filter(|(_, state)| state.is_check_due);
        let Some((&pool_id, state)) = due.next() else { return };
        state.is_check_due = false;
        let unpaused_time = state.retraction_time.filter(|time| {
            state.pause_end < *time && now > *time + MAX_PAUSE_REQUEST_DELAY + state.max_merge_time
        });
        let is_served = pools.get(&pool_id).is_some_and(|pool| !pool.is_withdrawn);
        if is_served || core.is_ready() {
            let state = if is_served { "serves it" } else { "is ready" };
            let message = format!("node{node} is outpaced in pool {pool_id:?}, but {state}");
            self.report_violation(Check::PromptRetraction, message);
        } else if unpaused_time.is_some_and(|time| self.must_request_pause(node, pool_id, time)) {
            let message = format!("node{node} is outpaced in pool {pool_id:?} without a pause");
            self.report_violation(Check::Availability, message);
        }
    }

    /// Returns whether only retractions have kept the node from publishing since `time`, and its links carry pauses.
    fn must_request_pause(&self, node: usize, pool_id: Hash, time: Duration) -> bool {
        let Some(process) = &self.hosts[node].process else { return false };
        self.is_fault_free_since(time)
            && !self.scenario.has_upgrade
            && !self.may_wait_for_batch(node, pool_id)
            && !process.observation.has_late_removal(pool_id, self.now)
            && process.observation.losses.is_empty()
            && process.pools.get(&pool_id).is_some_and(|pool| !pool.has_computed_wrong_model)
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
            // Only a job without the contribution, or the cancellation of one with it, extends the timeout.
            let is_awaiting_job = |entry: &&Contribution| {
                pool.running_job.is_some()
                    && ids.contains(&entry.contribution_id)
                    && !pool
                        .uncancelled_set
                        .as_ref()
                        .is_some_and(|set| contains_id(set, &entry.contribution_id))
                    && observation.has_late_retraction(pool_id, entry)
            };
            let merged_ids =
                Vec::from_iter(set.iter().filter(is_awaiting_job).map(|it| it.contribution_id));
            let Outpacing { unstored_times: times, refusal_times, merge_time, .. } =
                observation.outpacing.entry(pool_id).or_default();
            *refusal_times = refused_ids
                .into_iter()
                .map(|id| (id, *refusal_times.get(&id).unwrap_or(&now)))
                .collect();
            *times = ids.into_iter().map(|id| (id, *times.get(&id).unwrap_or(&now))).collect();
            let late = times.iter().find(|(id, time)| {
                let timeout = match merged_ids.contains(id) {
                    true => MAX_MERGED_UNSTORED_TIME + 2 * *merge_time,
                    false => MAX_UNSTORED_TIME,
                };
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

#[cfg(test)]
mod tests {
    use mergemesh_crdt::{BatchPrefix, Operation, Record, RetractionDetails};

    use super::*;
    use crate::oracle::errors::tests::create_fleet;

    /// Returns a fleet, its pool's id and the one contribution that it serves. Node 0 has had a retraction of
    /// that for `queue_seconds`, which names a batch that it lacks if `lacks_batch`.
    fn queue_retraction(queue_seconds: u64, lacks_batch: bool) -> (World, Hash, Contribution) {
        let (mut world, _) = create_fleet();
        let (pool_id, _) = world.oracle.ledger.iter_pools().next().unwrap();
        let payload_hash = world.push_through_node(0, pool_id, 1000);
        world.run_for(Duration::from_secs(30)).unwrap();
        let operation =
            Operation::Retract { pool_id, payload_hash, revision: 0, team: String::new() };
        let prerequisites =
            Vec::from_iter(lacks_batch.then(|| BatchPrefix::from_write_id(&pool_id)));
        let details = RetractionDetails { prerequisites, observed_prefixes: Vec::new() };
        let (record, now) = (Record::with_details(0, &operation, details), world.now);
        world.get_process(0).unwrap().observation.record_queued_records(&[record], now);
        world.check_unstored_retractions(0);
        world.now += Duration::from_secs(queue_seconds);
        world.observe_late_retractions(0);
        let entry = world.get_process(0).unwrap().get_latest(&pool_id).unwrap().contributions[0];
        (world, pool_id, entry)
    }

    #[test]
    fn only_a_job_that_can_reflect_an_unstored_retraction_extends_its_timeout() {
        let is_reported = |queue_seconds, lacks_batch, has_contribution| {
            let (mut world, pool_id, entry) = queue_retraction(queue_seconds, lacks_batch);
            let pool = world.get_process(0).unwrap().pools.get_mut(&pool_id).unwrap();
            pool.running_job = Some(0);
            pool.uncancelled_set = Some(if has_contribution { vec![entry] } else { Vec::new() });
            world.check_unstored_retractions(0);
            world.violation.is_some()
        };
        assert!(!is_reported(16, false, false));
        assert!(is_reported(18, false, false));
        assert!(is_reported(3, true, false));
        assert!(is_reported(3, false, true));
    }

    #[test]
    fn a_slow_disk_excuses_a_withdrawal_only_for_an_overdue_retraction_or_one_without_its_batch() {
        for (queue_seconds, lacks_batch, is_excused) in
            [(14, false, false), (16, false, true), (2, true, true)]
        {
            let (mut world, pool_id, entry) = queue_retraction(queue_seconds, lacks_batch);
            let observation = &world.get_process(0).unwrap().observation;
            assert_eq!(observation.has_late_retraction(pool_id, &entry), !lacks_batch);
            world.faults.edit_condition(0).disk_delay = Duration::from_secs(20);
            world.check_withdrawal(0, pool_id);
            assert_eq!(world.violation.is_none(), is_excused, "{queue_seconds} s");
        }
    }

    /// Node 0 stores a retraction, and then has a job with its contribution cancelled after each of `job_seconds`.
    fn discard_jobs(job_seconds: &[u64]) -> (World, Hash) {
        let (mut world, pool_id, entry) = queue_retraction(0, false);
        let queued = &world.get_process(0).unwrap().observation.queued_records;
        let records = queued.values().map(|(_, record)| record.clone()).collect();
        world.observe_event(0, &Event::RecordsStored(records));
        for seconds in job_seconds {
            world.observe_job_start(0, pool_id);
            world.now += Duration::from_secs(*seconds);
            world.observe_job_end(0, pool_id, &[entry]);
            let result = Err(MergeFailure::Cancelled);
            world.observe_outpacing(0, &Event::MergeFinished { pool_id, result });
        }
        (world, pool_id)
    }

    #[test]
    fn a_discarded_job_excuses_a_withdrawal_only_after_the_onset_of_a_pause() {
        for (job_seconds, is_excused) in [(&[10][..], false), (&[10, 1], false), (&[10, 3], true)] {
            let (mut world, pool_id) = discard_jobs(job_seconds);
            world.check_withdrawal(0, pool_id);
            assert_eq!(world.violation.is_none(), is_excused, "{job_seconds:?}");
        }
    }
}
