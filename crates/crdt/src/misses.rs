//! Runs a read of the sets without the disk, to find the records that it needs.
//!
//! A lookup has no error for an unloaded record, so the archive unwinds to [`Misses::try_read`]. The sets stay
//! consistent, since such a read has only a shared reference, and caches an entry only once it is complete.

use std::{
    cell::Cell,
    collections::BTreeSet,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
};

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReadState {
    Uninterruptible,
    Interruptible,
    Interrupted { record_index: u32 },
}

thread_local! {
    static READ_STATE: Cell<ReadState> = const { Cell::new(ReadState::Uninterruptible) };
}

/// Unwinds if this thread is in [`Misses::try_read`], and otherwise returns. It does not call the panic hook.
pub fn interrupt_read(record_index: u32) {
    if READ_STATE.get() == ReadState::Interruptible {
        READ_STATE.set(ReadState::Interrupted { record_index });
        resume_unwind(Box::new(()));
    }
}

/// Returns whether this thread is unwinding from [`interrupt_read`], and not from a panic.
pub fn is_read_interrupted() -> bool {
    matches!(READ_STATE.get(), ReadState::Interrupted { .. })
}

/// Returns whether this thread is in [`Misses::try_read`], where it must not change the sets.
pub fn is_read_interruptible() -> bool {
    READ_STATE.get() != ReadState::Uninterruptible
}

/// The indexes of the unloaded records that have interrupted reads.
#[derive(Debug, Default)]
pub struct Misses(pub BTreeSet<u32>);

impl Misses {
    /// Returns `None` if `read` needs an unloaded record.
    pub fn try_read<T>(&mut self, read: impl FnOnce() -> T) -> Option<T> {
        let outer_state = READ_STATE.replace(ReadState::Interruptible);
        match (catch_unwind(AssertUnwindSafe(read)), READ_STATE.replace(outer_state)) {
            (Ok(value), _) => Some(value),
            (Err(_), ReadState::Interrupted { record_index }) => {
                self.0.insert(record_index);
                None
            }
            (Err(panic), _) => resume_unwind(panic),
        }
    }

    /// Like [`Self::try_read`], for a read whose result is not needed.
    pub fn run_read<T>(&mut self, read: impl FnOnce() -> T) {
        self.try_read(read);
    }
}
