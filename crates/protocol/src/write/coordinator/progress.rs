//! Distinguishes the new progress of a replica's node from progress that it only repeats.

use std::time::Duration;

use crate::write::tuning::PROGRESS_TIMEOUT;

/// What one node has reported for a write, over all of its links.
#[derive(Default)]
pub(super) struct ProgressHistory {
    max_progress: u64,
    /// When `max_progress` last rose.
    max_progress_time: Duration,
    has_regressed: bool,
    /// Whether progress up to `max_progress` no longer counts.
    is_repeating: bool,
}

impl ProgressHistory {
    /// Notes `progress`, and returns whether it only repeats earlier progress. `previous` is the last
    /// progress on the same link, and `None` for a link's first answer.
    ///
    /// A node may have to fetch a file again once, unless it was stuck before its new link. One that
    /// changes between the damaged copies of two forms, or whose links keep closing, loses and regains
    /// chunks without an end.
    pub fn record_progress(&mut self, now: Duration, previous: Option<u64>, progress: u64) -> bool {
        if progress < previous.unwrap_or(self.max_progress) {
            let was_stuck = previous.is_none() && now > self.max_progress_time + PROGRESS_TIMEOUT;
            self.is_repeating |= std::mem::replace(&mut self.has_regressed, true) || was_stuck;
        }
        let is_new = progress > self.max_progress;
        if is_new {
            (self.max_progress, self.max_progress_time) = (progress, now);
        }
        self.is_repeating && !is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_was_stuck_repeats_no_progress_over_a_new_link() {
        for (delay, expected) in [(PROGRESS_TIMEOUT / 2, false), (PROGRESS_TIMEOUT * 2, true)] {
            let mut history = ProgressHistory::default();
            assert!(!history.record_progress(Duration::ZERO, None, 2));
            history.record_progress(delay, None, 1);
            assert_eq!(history.record_progress(delay, Some(1), 2), expected);
            assert!(!history.record_progress(delay, Some(2), 3));
        }
    }
}
