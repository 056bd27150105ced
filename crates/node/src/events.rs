//! How a component reports to the state machine.

use std::panic::{AssertUnwindSafe, catch_unwind};

use mergemesh_protocol::Event;

/// Runs the work of an effect, and returns `failure` if that panics. The state machine waits for
/// exactly one result of each effect, so `work` returns its result, and the caller sends it.
pub(crate) fn run_effect<T>(failure: T, work: impl FnOnce() -> T) -> T {
    // The panic hook has logged the cause.
    catch_unwind(AssertUnwindSafe(work)).unwrap_or(failure)
}

/// Delivers events on the calling thread. A method that the driver calls to dispatch an effect must
/// not use it, since the state is locked then; such a method returns its event or spawns the work.
pub(crate) trait EventSink: Send + Sync {
    /// Consumes `events` while the state is locked, so no effect is dispatched in between. A message or a
    /// stored record blocks the thread until the old records that it needs are loaded.
    fn send_events(&self, events: &mut dyn Iterator<Item = Event>);

    fn send_event(&self, event: Event) {
        self.send_events(&mut std::iter::once(event));
    }
}
