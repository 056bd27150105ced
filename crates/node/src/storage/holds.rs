//! Lets an operation keep the payloads that it needs from expiry and eviction.

use std::sync::Arc;

use mergemesh_protocol::{Event, RequestId};
use mergemesh_types::PayloadId;

use super::Storage;

/// Dropping it ends the hold, which locks the state.
pub(crate) struct PayloadHold {
    storage: Arc<Storage>,
    request_id: RequestId,
}

impl Storage {
    /// A retraction or a purge still deletes these payloads.
    pub fn hold_payloads(
        self: &Arc<Self>,
        payload_ids: impl IntoIterator<Item = PayloadId>,
    ) -> PayloadHold {
        let (request_id, payload_ids) = (rand::random(), payload_ids.into_iter().collect());
        self.host.send_event(Event::OperationStarted { request_id, payload_ids });
        PayloadHold { storage: self.clone(), request_id }
    }
}

impl Drop for PayloadHold {
    fn drop(&mut self) {
        self.storage.host.send_event(Event::OperationFinished { request_id: self.request_id });
    }
}
