//! How a component reports to the state machine.

use mergemesh_protocol::Event;

/// Delivers events on the calling thread. A method that the driver calls to dispatch an effect must
/// not use it, since the state is locked then; such a method returns its event or spawns the work.
pub(crate) trait EventSink: Send + Sync {
    /// Consumes `events` while the state is locked, so no effect is dispatched in between.
    fn send_events(&self, events: &mut dyn Iterator<Item = Event>);

    fn send_event(&self, event: Event) {
        self.send_events(&mut std::iter::once(event));
    }
}
