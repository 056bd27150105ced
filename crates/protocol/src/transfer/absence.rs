//! What fleet-wide searches show about each blob. Only a complete search without a holder, together
//! with a timeout, justifies `version_gone`, an omission from a version or the alarm.
//!
//! A search counts for a timeout if it started in the second half of it. A holder that was restarting
//! at first has returned by then.

use std::time::Duration;

use mergemesh_crdt::Pools;
use mergemesh_types::{BlobRef, PayloadId};

use super::{
    TransferView, Transfers,
    state::{Phase, Transfer},
    tuning::{
        BACKGROUND_SEARCH_DELAY, PROMPT_SEARCH_DELAY, READ_SEARCH_DURATION, STALL_TIMEOUT,
        UNAVAILABLE_TIMEOUT,
    },
};
use crate::{blobs::Blobs, context::Context};

#[derive(Clone, Copy, Default)]
pub(super) struct SearchState {
    /// When the last complete search started, if none has found a holder since.
    pub absence_time: Option<Duration>,
    /// Whether that search counts for the blob's timeout. No background search follows it, since a
    /// holder that returns is asked by its neighbors.
    pub is_absent: bool,
    /// Whether a slot needs the blob because its winner is unavailable. The winner's timeout has
    /// passed, so this blob has none of its own.
    is_predecessor: bool,
    /// Whether a search has found a holder, whose link may be outside the overlay.
    pub has_found_holder: bool,
    request_end: Option<Duration>,
    pub next_request_search: Duration,
    pub next_background_search: Duration,
}

impl SearchState {
    /// Returns whether a request, a slot or the link to a holder depends on each periodic check.
    pub fn needs_monitoring(&self, now: Duration) -> bool {
        Some(now) <= self.request_end || self.is_predecessor || self.has_found_holder
    }

    pub fn clear_absence(&mut self) {
        (self.absence_time, self.is_absent) = (None, false);
    }

    pub fn record_absence(&mut self, search_start: Duration) {
        self.absence_time = self.absence_time.max(Some(search_start));
    }
}

impl Transfers {
    /// Fetches an earlier contribution of a slot whose winner is unavailable.
    pub fn fetch_predecessor(&mut self, context: &Context, view: TransferView, payload: BlobRef) {
        self.fetch_blob(context, view, payload);
        if let Some(transfer) = self.table.get_mut(&payload.get_payload_id()) {
            transfer.supply.search.is_predecessor = true;
        }
    }

    /// Notes that a read waits for the blob, whose transfer must have started.
    pub fn record_read(&mut self, now: Duration, payload_id: &PayloadId) {
        self.record_request(payload_id, now + READ_SEARCH_DURATION);
    }

    /// Notes that a read or a write waits for the blob at least until `end_time`.
    pub(super) fn record_request(&mut self, payload_id: &PayloadId, end_time: Duration) {
        if let Some(Transfer { supply, .. }) = self.table.get_mut(payload_id) {
            supply.search.request_end = supply.search.request_end.max(Some(end_time));
        }
    }

    /// Returns whether a version may omit the blob, because no reachable node holds it.
    pub fn is_absent(&self, payload_id: &PayloadId) -> bool {
        self.table.get(payload_id).is_some_and(|transfer| transfer.supply.search.is_absent)
    }

    /// Returns whether the blob has been idle for `timeout`, and a complete search that started within
    /// the last `timeout` has found no holder.
    pub fn is_gone(
        &self,
        blobs: &Blobs,
        now: Duration,
        payload_id: &PayloadId,
        timeout: Duration,
    ) -> bool {
        self.is_idle(blobs, now, payload_id, timeout)
            && self
                .get_absence_time(blobs, payload_id, timeout)
                .is_some_and(|time| now <= time + timeout)
    }

    /// Returns the start of the search that counts for `timeout`. An encoded file that waits for its
    /// base is complete as soon as any node supplies that base, so both must lack a holder.
    fn get_absence_time(
        &self,
        blobs: &Blobs,
        payload_id: &PayloadId,
        timeout: Duration,
    ) -> Option<Duration> {
        let (own, blocking) =
            (self.table.get(payload_id)?, self.table.get_blocking_transfer(payload_id)?);
        let idle_start = blocking.supply.get_idle_start().max(blobs.get_recovery_start());
        let own_time = own.supply.search.absence_time?;
        let has_absent_base = blocking.supply.search.absence_time.is_some();
        (has_absent_base && own_time >= idle_start + timeout / 2).then_some(own_time)
    }

    pub(super) fn confirm_absences(&mut self, now: Duration, blobs: &Blobs, pools: &Pools) {
        // Peers have announced every chunk of a blob that the disk refuses.
        for transfer in
            self.table.iter_monitored_mut().filter(|it| it.suspension.refused_at.is_some())
        {
            transfer.supply.search.clear_absence();
        }
        let confirmed = self.table.iter_monitored().filter(|transfer| {
            let (payload_id, search) = (transfer.get_payload_id(), &transfer.supply.search);
            search.absence_time.is_some() && !search.is_absent && {
                let has_timeout = !search.is_predecessor || pools.is_referenced(&payload_id);
                let timeout = if has_timeout { UNAVAILABLE_TIMEOUT } else { Duration::ZERO };
                self.is_idle(blobs, now, &payload_id, timeout)
                    && self.get_absence_time(blobs, &payload_id, timeout).is_some()
            }
        });
        for payload_id in confirmed.map(Transfer::get_payload_id).collect::<Vec<_>>() {
            if pools.is_referenced(&payload_id) {
                tracing::error!(payload_hash = %payload_id, "no reachable node supplies a payload");
            }
            if let Some(transfer) = self.table.get_mut(&payload_id) {
                transfer.supply.search.is_absent = true;
            }
        }
    }

    /// Returns whether this node answers a search as a holder. A complete file that is being checked
    /// or decoded counts too.
    pub(super) fn is_holder(&self, blobs: &Blobs, now: Duration, payload_id: &PayloadId) -> bool {
        !blobs.is_withheld(payload_id)
            && (blobs.is_held(payload_id)
                || self.table.get(payload_id).is_some_and(Transfer::has_all_chunks)
                    && !self.is_idle(blobs, now, payload_id, STALL_TIMEOUT))
    }

    /// Returns whether a read error keeps this node from holding a blob whose file may be intact. The error
    /// may be that of its base or of a link.
    pub fn is_unreadable(&self, payload_id: &PayloadId) -> bool {
        self.table.get_blocking_transfer(payload_id).is_some_and(|transfer| {
            transfer.may_be_replica()
                && transfer.unreadable_file_id == transfer.get_file().map(|file| file.file_id)
        })
    }

    /// A file that the node cannot identify may be that of any blob.
    pub fn may_have_unreadable_file(&self, blobs: &Blobs, payload_id: &PayloadId) -> bool {
        blobs.has_unidentified_files || self.is_unreadable(payload_id)
    }

    fn is_searchable(
        &self,
        view: TransferView,
        now: Duration,
        transfer: &Transfer,
        delay: Duration,
    ) -> bool {
        let payload_id = transfer.get_payload_id();
        transfer.is_sealed()
            && transfer.phase != Phase::Uploading
            && self.is_idle(view.blobs, now, &payload_id, delay)
            && !self.is_refused_by_disk(&payload_id)
    }

    /// Returns whether a read or a write waits for the blob, and this node must search for it now.
    pub(super) fn is_request_search_due(
        &self,
        view: TransferView,
        now: Duration,
        transfer: &Transfer,
    ) -> bool {
        let (payload_id, search) = (transfer.get_payload_id(), &transfer.supply.search);
        // A blob with a known source must cause no flood only because the fleet is busy.
        let has_source = self.is_offered(&payload_id) || self.has_holder(&payload_id);
        let delay = if has_source { STALL_TIMEOUT } else { PROMPT_SEARCH_DELAY };
        Some(now) <= search.request_end
            && now >= search.next_request_search
            && self.is_searchable(view, now, transfer, delay)
    }

    /// Returns whether some node must search for the blob now.
    pub(super) fn is_background_search_due(
        &self,
        view: TransferView,
        now: Duration,
        transfer: &Transfer,
    ) -> bool {
        let (payload_id, search) = (transfer.get_payload_id(), &transfer.supply.search);
        let is_prompt = search.is_predecessor && !self.has_holder(&payload_id);
        let delay = if is_prompt { PROMPT_SEARCH_DELAY } else { BACKGROUND_SEARCH_DELAY };
        !search.is_absent
            && self.get_absence_time(view.blobs, &payload_id, UNAVAILABLE_TIMEOUT).is_none()
            && now >= search.next_background_search
            && self.is_searchable(view, now, transfer, delay)
    }
}
