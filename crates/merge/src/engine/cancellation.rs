//! Stops a running merge between two tiles, or between two segments of a scan.

use std::sync::atomic::{AtomicBool, Ordering};

use crate::MergeError;

/// Lets another thread cancel one merge. It cannot be reset.
#[derive(Debug, Default)]
pub struct CancellationFlag(AtomicBool);

impl CancellationFlag {
    /// Returns the flag of work that cannot be cancelled.
    pub fn get_unset() -> &'static Self {
        static FLAG: CancellationFlag = CancellationFlag(AtomicBool::new(false));
        &FLAG
    }

    pub fn cancel_merge(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub fn is_cancelled(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub(super) fn ensure_not_cancelled(&self) -> Result<(), MergeError> {
        if self.is_cancelled() { Err(MergeError::Cancelled) } else { Ok(()) }
    }
}
