//! When a member computes no stripes because it is slow.
//!
//! Its cell has replaced it by then, so its stripes would only take the processor time that its payloads
//! and patches need. It refuses its peers' sessions, and takes its own stripes from two of them.

use std::time::Duration;

use super::{ShareOutcome, tuning::ABSTENTION_DURATION};

#[derive(Default)]
pub struct Abstention {
    /// Whether the node's own stripes were late in its last merge.
    was_late: bool,
    end_time: Duration,
}

impl Abstention {
    pub fn is_active(&self, now: Duration) -> bool {
        now < self.end_time
    }

    /// One late merge may follow a late payload, or the stale sums of an abstention. No member abstains
    /// while more are late than the cell replaces, or each would make the next one late.
    pub fn record_outcome(&mut self, now: Duration, outcome: &ShareOutcome, own_address: &str) {
        let is_late = outcome.late.contains(own_address);
        let was_late = std::mem::replace(&mut self.was_late, is_late);
        if outcome.late.len() + usize::from(!is_late) > outcome.suspect_limit {
            self.end_time = Duration::ZERO;
        } else if is_late && outcome.fallback_size == 0 && was_late {
            self.end_time = now + ABSTENTION_DURATION;
            self.was_late = false;
        }
    }
}
