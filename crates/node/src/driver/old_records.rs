//! Loads the old records that a read or an event needs while the state is unlocked.
//!
//! A read is interrupted at an unloaded record, and is repeated once that is loaded. An event cannot be
//! repeated, so a dry run finds its records before its delivery.

use std::{
    io,
    time::{Duration, Instant},
};

use mergemesh_crdt::Misses;
use mergemesh_protocol::Event;
use tokio::runtime::{Handle, RuntimeFlavor};

use super::Driver;

/// Each attempt repeats the work of the earlier ones. After this much of that, the remaining records are read
/// under the lock, so that a read whose records exceed the archive's cache ends too.
const MAX_INTERRUPTED_TIME: Duration = Duration::from_millis(500);

/// Lets the other tasks of this thread run elsewhere until `work` returns.
fn run_in_place<T>(work: impl FnOnce() -> T) -> T {
    match Handle::try_current().map(|runtime| runtime.runtime_flavor()) {
        Ok(RuntimeFlavor::MultiThread) => tokio::task::block_in_place(work),
        _ => work(),
    }
}

impl Driver {
    fn load_records(&self, misses: &Misses) -> io::Result<()> {
        run_in_place(|| {
            misses.0.iter().try_for_each(|index| self.record_archive.load_record(*index))
        })
    }

    pub fn has_unloaded_records(&self) -> bool {
        self.record_archive.has_unloaded_records()
    }

    /// Calls `read` until it needs no unloaded record, and returns `None` after [`MAX_INTERRUPTED_TIME`]. It
    /// must only read the state, and the caller must not hold the lock.
    pub fn try_read_with_loads<T>(&self, mut read: impl FnMut() -> T) -> io::Result<Option<T>> {
        let mut interrupted_time = Duration::ZERO;
        while interrupted_time < MAX_INTERRUPTED_TIME {
            let (start_time, mut misses) = (Instant::now(), Misses::default());
            if let Some(value) = misses.try_read(&mut read) {
                return Ok(Some(value));
            }
            interrupted_time += start_time.elapsed();
            self.load_records(&misses)?;
        }
        Ok(None)
    }

    /// Delivers `events` in their order, each once its records are loaded. It drops a message if that fails.
    pub(super) fn deliver_events(&self, events: &mut dyn Iterator<Item = Event>) {
        let mut state = self.lock_state();
        if !self.has_unloaded_records() {
            return state.handle_events(events);
        }
        let (mut events, mut interrupted_time) = (Vec::from_iter(events), Duration::ZERO);
        while interrupted_time < MAX_INTERRUPTED_TIME {
            let (start_time, mut misses) = (Instant::now(), Misses::default());
            let Some(index) = events.iter().position(|event| {
                state.core.find_event_misses(event, &mut misses);
                !misses.0.is_empty()
            }) else {
                break;
            };
            interrupted_time += start_time.elapsed();
            if index > 0 {
                state.handle_events(events.drain(..index));
            }
            drop(state);
            if let Err(error) = self.load_records(&misses) {
                tracing::warn!(%error, "cannot read an old record of records.log");
                if matches!(events[0], Event::Message { .. }) {
                    events.remove(0);
                } else {
                    // A stored record must be applied. This ends the process if the error lasts.
                    misses.0.iter().for_each(|index| _ = self.record_archive.read_record(*index));
                }
            }
            state = self.lock_state();
        }
        state.handle_events(events);
    }
}
