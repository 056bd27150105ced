//! When a pool's merge jobs start, are cancelled and are retried.

use std::time::Duration;

use super::tuning::{
    DEFERRAL_GAP_FACTOR, MAX_FAILURE_COUNT, MAX_RETRACTION_BACKLOG, MIN_LATE_RETRACTION_TIME,
    MIN_OUTPACED_TIME, MIN_PAUSE_REQUEST_DELAY, OUTPACED_MERGE_COUNT, RETRY_DELAY,
};
use crate::{MergeFailure, MergeOutput};

#[derive(Default)]
pub(super) struct Jobs {
    running: Option<RunningJob>,
    has_started: bool,
    last_start_time: Duration,
    /// Whether a job is due even if the set is unchanged.
    must_merge: bool,
    must_rebuild: bool,
    next_attempt: Duration,
    /// The last failure of a job, and how many jobs have failed in a row.
    failure: Option<(MergeFailure, u32)>,
    /// The duration of the last job that succeeded. A shared one counts as at most a local merge, since
    /// the jobs after a cancelled one do not repeat its wait for peers.
    merge_time: Duration,
    /// The duration of the jobs since the last version that deferred no write for a retraction.
    unpublished_time: Duration,
    /// How long a job must run before writes are deferred again. `None` once one has.
    min_gap_duration: Option<Duration>,
    /// Whether the last job defers writes for a retraction.
    is_deferring: bool,
}

struct RunningJob {
    start_time: Duration,
    is_rebuild: bool,
    /// When a contribution of its set was first retracted or lost.
    invalidation_time: Option<Duration>,
    is_cancelled: bool,
    is_preempted: bool,
}

pub(super) struct EndedJob {
    pub duration: Duration,
    pub is_rebuild: bool,
    /// Whether it was cancelled for a retraction's job, although its set was valid.
    pub is_preempted: bool,
    /// A job on a stalled disk ends long after its cancellation.
    pub invalidation_time: Option<Duration>,
}

impl Jobs {
    pub fn has_started(&self) -> bool {
        self.has_started
    }

    /// Returns whether a job has started within `interval` before `now`.
    pub fn has_started_within(&self, now: Duration, interval: Duration) -> bool {
        self.has_started && now < self.last_start_time + interval
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Returns how long after a retraction its version may be served, if jobs keep being discarded.
    pub fn get_outpaced_timeout(&self) -> Duration {
        MIN_OUTPACED_TIME + self.merge_time * OUTPACED_MERGE_COUNT
    }

    /// Returns how long a version may be served with a contribution whose retraction the disk is late with.
    pub fn get_late_retraction_timeout(&self) -> Duration {
        MIN_LATE_RETRACTION_TIME + self.merge_time * OUTPACED_MERGE_COUNT
    }

    /// Returns how long after the first of `retraction_count` unpublished retractions the node asks for a pause.
    pub fn get_pause_request_delay(&self, retraction_count: usize) -> Duration {
        let is_backlog_full =
            self.merge_time.mul_f64(retraction_count as f64) > MAX_RETRACTION_BACKLOG;
        if is_backlog_full { Duration::ZERO } else { MIN_PAUSE_REQUEST_DELAY + self.merge_time }
    }

    pub fn is_waiting_to_retry(&self, now: Duration) -> bool {
        now < self.next_attempt
    }

    pub fn get_unpublished_time(&self) -> Duration {
        self.unpublished_time
    }

    pub fn get_persistent_failure(&self) -> Option<MergeFailure> {
        self.failure.filter(|(_, count)| *count >= MAX_FAILURE_COUNT).map(|(failure, _)| failure)
    }

    pub fn request_merge(&mut self) {
        self.must_merge = true;
    }

    pub fn end_retry_delay(&mut self) {
        self.next_attempt = Duration::ZERO;
    }

    pub fn request_rebuild(&mut self) {
        self.must_rebuild = true;
    }

    /// Notes that a contribution of the running job has been retracted or lost.
    pub fn mark_obsolete(&mut self, now: Duration) {
        if let Some(job) = &mut self.running {
            job.invalidation_time.get_or_insert(now);
        }
    }

    /// Returns whether the running job must be cancelled, once.
    pub fn poll_cancellation(&mut self) -> bool {
        let job = self.running.as_mut();
        job.is_some_and(|job| {
            job.invalidation_time.is_some() && !std::mem::replace(&mut job.is_cancelled, true)
        })
    }

    pub fn is_preemptible(&self) -> bool {
        !self.is_deferring
            && self.running.as_ref().is_some_and(|job| !job.is_rebuild && !job.is_cancelled)
    }

    /// Notes that the running job is cancelled for a retraction's job.
    pub fn record_preemption(&mut self) {
        if let Some(job) = &mut self.running {
            (job.is_cancelled, job.is_preempted) = (true, true);
        }
    }

    pub fn is_due(&self, now: Duration, has_changes: bool) -> bool {
        !self.is_running()
            && (self.must_merge || self.must_rebuild || has_changes)
            && !self.is_waiting_to_retry(now)
    }

    pub fn is_rebuild_due(&self) -> bool {
        self.must_rebuild
    }

    /// Returns whether the job is a rebuild.
    pub fn start_job(&mut self, now: Duration) -> bool {
        self.last_start_time = now;
        let is_rebuild = std::mem::take(&mut self.must_rebuild);
        (self.must_merge, self.has_started, self.is_deferring) = (false, true, false);
        self.running = Some(RunningJob {
            start_time: now,
            is_rebuild,
            invalidation_time: None,
            is_cancelled: false,
            is_preempted: false,
        });
        is_rebuild
    }

    pub fn may_defer_writes(&self, now: Duration) -> bool {
        let elapsed = self.running.as_ref().map_or(Duration::ZERO, |job| now - job.start_time);
        self.min_gap_duration.is_none_or(|duration| elapsed > duration)
    }

    /// Notes that the running job defers writes. Another one follows even if those are undone, since
    /// the merger keeps their sums and the retracted payloads until then.
    pub fn defer_writes(&mut self) {
        (self.is_deferring, self.must_merge) = (true, true);
    }

    pub fn is_deferring(&self) -> bool {
        self.is_deferring
    }

    pub fn end_job(&mut self, now: Duration, output: Option<MergeOutput>) -> Option<EndedJob> {
        let RunningJob { start_time, is_rebuild, is_preempted, invalidation_time, .. } =
            self.running.take()?;
        let duration = now - start_time;
        self.unpublished_time += duration;
        self.min_gap_duration.take_if(|min_duration| duration > *min_duration);
        if let Some(output) = output {
            self.merge_time = duration.min(output.local_time.unwrap_or(Duration::MAX));
            self.failure = None;
        } else {
            self.must_merge = true;
            self.must_rebuild |= is_rebuild;
        }
        Some(EndedJob { duration, is_rebuild, is_preempted, invalidation_time })
    }

    pub fn record_failure(&mut self, now: Duration, failure: MergeFailure) {
        // An unreadable blob is repaired or omitted, so it does not stop the pool.
        if !matches!(failure, MergeFailure::UnreadableBlob(_)) {
            let count = self.failure.map_or(0, |(_, count)| count);
            self.failure = Some((failure, count.saturating_add(1)));
        }
        self.next_attempt = now + RETRY_DELAY;
    }

    pub fn record_valid_result(&mut self, duration: Duration) {
        self.min_gap_duration = self.is_deferring.then(|| duration * DEFERRAL_GAP_FACTOR);
        if !self.is_deferring {
            self.unpublished_time = Duration::ZERO;
        }
    }
}
