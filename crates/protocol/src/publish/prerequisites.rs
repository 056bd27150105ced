//! The wait for batches that a stored record names, and that have not arrived. Without them a version
//! would have a part of a fork or of a team's retraction, or an empty slot whose checkpoint was replaced.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_crdt::{BatchPrefix, OrSet};

use crate::UNAVAILABLE_TIMEOUT;

#[derive(Default)]
pub(super) struct Prerequisites {
    /// For each missing batch, when the wait for it started. `None` once that has timed out.
    start_times: BTreeMap<BatchPrefix, Option<Duration>>,
}

impl Prerequisites {
    pub fn is_waiting(&self) -> bool {
        self.get_start_time().is_some()
    }

    /// Returns when the longest wait started.
    pub fn get_start_time(&self) -> Option<Duration> {
        self.start_times.values().flatten().min().copied()
    }

    /// Follows the missing batches of `set`. Returns whether one has arrived.
    pub fn update_batches(&mut self, now: Duration, set: &OrSet) -> bool {
        let (missing, previous_count) = (set.get_missing_prerequisites(), self.start_times.len());
        self.start_times.retain(|prefix, _| missing.contains(prefix));
        let has_arrival = self.start_times.len() < previous_count;
        for prefix in missing {
            self.start_times.entry(*prefix).or_insert(Some(now));
        }
        has_arrival
    }

    /// Ends the waits for the batches that no peer had at `sync_time`, if that is after their timeout.
    pub fn check_timeouts(&mut self, sync_time: Duration) {
        for start_time in self.start_times.values_mut() {
            start_time.take_if(|time| sync_time > *time + UNAVAILABLE_TIMEOUT);
        }
    }
}
