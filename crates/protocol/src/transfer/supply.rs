//! Tracks whether peers supply a transfer, which decides when to search and when to raise the alarm.

use std::time::Duration;

use super::{
    absence::SearchState,
    tuning::{
        MAX_RETRY_DELAY, MIN_REPORTED_ADVANCE, MIN_RETRY_DELAY, STALL_TIMEOUT, UNAVAILABLE_TIMEOUT,
    },
};

#[derive(Clone, Copy)]
pub(super) struct Supply {
    pub last_progress: Duration,
    /// When the transfer last waited only for this node: behind other transfers, or to be decoded.
    pub last_queued: Duration,
    /// When the blob last advanced in the queue of a node whose neighbors have all its missing chunks.
    /// That is this node, or one whose report has arrived.
    last_advance: Duration,
    /// The neighbors are told of `last_advance` once it is later than this time.
    report_threshold: Duration,
    /// When a request or the disk first failed since the last progress.
    pub failed_since: Option<Duration>,
    /// Whether the records need the blob, and its timeout has passed since the last progress.
    pub has_timed_out: bool,
    pub search: SearchState,
    retry_delay: Duration,
    next_retry: Duration,
}

impl Supply {
    pub fn new(now: Duration) -> Self {
        Self {
            last_progress: now,
            last_queued: now,
            last_advance: Duration::ZERO,
            report_threshold: now + STALL_TIMEOUT,
            failed_since: None,
            has_timed_out: false,
            search: SearchState::default(),
            retry_delay: MIN_RETRY_DELAY,
            next_retry: now + MIN_RETRY_DELAY,
        }
    }

    /// Returns the time since which no node has had a missing chunk, or supplied it when asked.
    pub fn get_idle_start(&self) -> Duration {
        self.last_progress.max(self.last_queued).max(self.last_advance)
    }

    /// Takes `duration`, in which this node could not ask for the blob, out of the time until the alarm.
    pub fn postpone_timeout(&mut self, duration: Duration, now: Duration) {
        self.last_queued = now.min(self.get_idle_start() + duration);
    }

    pub fn record_advance(&mut self, time: Duration) {
        self.last_advance = self.last_advance.max(time);
    }

    /// Returns the age of the last advance, if the neighbors have not been told of it.
    pub fn poll_report(&mut self, now: Duration) -> Option<Duration> {
        let age = now - self.last_advance;
        (self.last_advance > self.report_threshold && age < UNAVAILABLE_TIMEOUT).then(|| {
            self.report_threshold = self.last_advance + MIN_REPORTED_ADVANCE;
            age
        })
    }

    /// Returns whether the blob has been missing for so long that searches for it are rationed.
    pub fn is_long_missing(&self, now: Duration) -> bool {
        now > self.get_idle_start() + UNAVAILABLE_TIMEOUT
    }

    pub fn has_failed(&self) -> bool {
        self.failed_since.is_some()
    }

    pub fn record_progress(&mut self, now: Duration) {
        (self.last_progress, self.failed_since, self.has_timed_out) = (now, None, false);
        self.search.clear_absence();
        self.reset_retries(now);
    }

    pub fn record_failure(&mut self, now: Duration) {
        self.failed_since.get_or_insert(now);
    }

    /// Starts the backoff of searches again, and keeps the time until the alarm.
    pub fn reset_retries(&mut self, now: Duration) {
        (self.retry_delay, self.next_retry) = (MIN_RETRY_DELAY, now + MIN_RETRY_DELAY);
    }

    /// Returns whether a search is due, and if so schedules the next one.
    pub fn poll_retry(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_retry;
        if is_due {
            self.retry_delay = (self.retry_delay * 2).min(MAX_RETRY_DELAY);
            self.next_retry = now + self.retry_delay;
        }
        is_due
    }
}
