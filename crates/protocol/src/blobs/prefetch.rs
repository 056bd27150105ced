//! Fetches the replaced payloads of channels' current versions in the background, so that a rollback
//! to a channel stays possible as nodes are replaced.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::{BlobRef, PayloadId};

use super::{
    hold::{BlobUsers, CollectorView},
    tuning::{MAX_ACTIVE_PREFETCHES, PREFETCH_IDLE_TIMEOUT, PREFETCH_PAUSE},
};

#[derive(Default)]
pub(super) struct Prefetch {
    queued: BTreeSet<PayloadId>,
    started: BTreeSet<PayloadId>,
    paused_until: Duration,
}

impl Prefetch {
    pub fn add_payload(&mut self, payload_id: PayloadId) {
        if !self.started.contains(&payload_id) {
            self.queued.insert(payload_id);
        }
    }

    /// Leaves the space that an eviction has freed to the write that needed it.
    pub fn pause_transfers(&mut self, now: Duration) {
        self.paused_until = now + PREFETCH_PAUSE;
    }

    /// Returns the queued payloads that satisfy `is_needed` and should be fetched now.
    pub fn poll_payloads(
        &mut self,
        view: &CollectorView<impl BlobUsers>,
        is_needed: impl Fn(&PayloadId) -> bool,
    ) -> Vec<BlobRef> {
        self.started.retain(|id| view.users.get_last_progress(id).is_some());
        // A payload that no node supplies must not block the others.
        let progress_times = self.started.iter().filter_map(|id| view.users.get_last_progress(id));
        let active_count =
            progress_times.filter(|time| view.now < *time + PREFETCH_IDLE_TIMEOUT).count();
        let mut payloads = Vec::new();
        while view.now >= self.paused_until
            && active_count + payloads.len() < MAX_ACTIVE_PREFETCHES
            && let Some(payload_id) = self.queued.pop_first()
        {
            if is_needed(&payload_id) && !view.blobs.is_held(&payload_id) {
                let mut sets = view.pools.iter_existing().map(|(.., pool)| &pool.contributions);
                let saved = sets.find_map(|set| set.get_saved(&payload_id));
                payloads.extend(saved.map(|saved| saved.get_payload()));
                self.started.insert(payload_id);
            }
        }
        payloads
    }
}
