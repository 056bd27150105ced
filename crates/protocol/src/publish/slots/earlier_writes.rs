//! The wait of rollbacks for the records of the writes that their entry nodes had. It delays no
//! other write.

use std::time::Duration;

use mergemesh_crdt::{BatchKey, OrSet, RollbackPrerequisite};

use crate::UNAVAILABLE_TIMEOUT;

#[derive(Clone, Default)]
pub(super) struct EarlierWrites {
    /// For each rollback, when its wait started and what may be missing. The last item is missing.
    waits: Vec<(Duration, Vec<RollbackPrerequisite>)>,
}

impl EarlierWrites {
    /// Returns when the longest wait started.
    pub fn get_start_time(&self) -> Option<Duration> {
        self.waits.first().map(|(start_time, _)| *start_time)
    }

    /// Must be followed by [`Self::update_waits`].
    pub fn insert_rollback(&mut self, now: Duration, set: &OrSet, batch: BatchKey) {
        self.waits.push((now, set.list_rollback_prerequisites(batch)));
    }

    /// Ends the waits whose records have arrived, or were on no peer at `sync_time` after the timeout.
    pub fn update_waits(&mut self, sync_time: Duration, set: &OrSet) {
        self.waits.retain_mut(|(start_time, missing)| {
            while missing.pop_if(|last| set.has_rollback_prerequisite(*last)).is_some() {}
            !missing.is_empty() && sync_time <= *start_time + UNAVAILABLE_TIMEOUT
        });
    }
}
