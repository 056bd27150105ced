//! Tracks whether peers supply a transfer, which decides when to search and when to raise the alarm.

use std::time::Duration;

use super::tuning::{MAX_RETRY_DELAY, MIN_RETRY_DELAY, UNAVAILABLE_TIMEOUT};

#[derive(Clone, Copy)]
pub(super) struct Supply {
    pub last_progress: Duration,
    /// When the transfer last waited only for this node: behind other transfers, or to be decoded.
    pub last_queued: Duration,
    /// When a request or the disk first failed since the last progress.
    pub failed_since: Option<Duration>,
    /// Whether the alarm was raised since the last progress.
    pub is_unavailable: bool,
    retry_delay: Duration,
    next_retry: Duration,
}

impl Supply {
    pub fn new(now: Duration) -> Self {
        Self {
            last_progress: now,
            last_queued: now,
            failed_since: None,
            is_unavailable: false,
            retry_delay: MIN_RETRY_DELAY,
            next_retry: now + MIN_RETRY_DELAY,
        }
    }

    /// Returns the time since which no peer has had a missing chunk, or supplied it when asked.
    pub fn get_idle_start(&self) -> Duration {
        self.last_progress.max(self.last_queued)
    }

    /// Returns whether the blob has been missing for so long that searches for it are rationed.
    pub fn is_long_missing(&self, now: Duration) -> bool {
        now > self.get_idle_start() + UNAVAILABLE_TIMEOUT
    }

    pub fn has_failed(&self) -> bool {
        self.failed_since.is_some()
    }

    pub fn record_progress(&mut self, now: Duration) {
        *self = Self { last_queued: self.last_queued, ..Self::new(now) };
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
