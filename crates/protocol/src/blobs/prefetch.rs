//! Fetches retained blobs in the background: the replaced payloads of pinned versions, and those
//! that a backfill has selected.

use std::collections::BTreeMap;

use mergemesh_types::{BlobRef, PayloadId};

use super::{
    hold::{BlobUsers, CollectorView},
    tuning::{MAX_ACTIVE_PREFETCHES, PREFETCH_IDLE_TIMEOUT, PREFETCH_UNIT_SIZES},
};

#[derive(Default)]
pub(super) struct Prefetch {
    queued: BTreeMap<PayloadId, BlobRef>,
    started: BTreeMap<PayloadId, BlobRef>,
}

/// A small blob counts as a fraction of a prefetch, so that thousands of them do not take hours.
fn compute_load(payload: &BlobRef) -> u64 {
    payload.size.clamp(PREFETCH_UNIT_SIZES.0, PREFETCH_UNIT_SIZES.1)
}

impl Prefetch {
    pub fn add_payload(&mut self, payload: BlobRef) {
        if !self.started.contains_key(&payload.get_payload_id()) {
            self.queued.insert(payload.get_payload_id(), payload);
        }
    }

    pub fn is_started(&self, payload_id: &PayloadId) -> bool {
        self.started.contains_key(payload_id)
    }

    pub fn is_queued(&self, payload_id: &PayloadId) -> bool {
        self.queued.contains_key(payload_id)
    }

    /// Returns the queued payloads that satisfy `is_needed` and should be fetched now.
    pub fn poll_payloads(
        &mut self,
        view: &CollectorView<impl BlobUsers>,
        is_needed: impl Fn(&PayloadId) -> bool,
    ) -> Vec<BlobRef> {
        self.started.retain(|id, _| view.users.get_last_progress(id).is_some());
        // A payload that no node supplies must not block the others.
        let active = self.started.iter().filter(|(id, _)| {
            let progress_time = view.users.get_last_progress(id);
            progress_time.is_some_and(|time| view.now < time + PREFETCH_IDLE_TIMEOUT)
        });
        let mut load: u64 = active.map(|(_, payload)| compute_load(payload)).sum();
        let mut payloads = Vec::new();
        while load < MAX_ACTIVE_PREFETCHES * PREFETCH_UNIT_SIZES.1
            && let Some((payload_id, payload)) = self.queued.pop_first()
        {
            if is_needed(&payload_id) && !view.blobs.is_held(&payload_id) {
                load += compute_load(&payload);
                payloads.push(payload);
                self.started.insert(payload_id, payload);
            }
        }
        payloads
    }
}
