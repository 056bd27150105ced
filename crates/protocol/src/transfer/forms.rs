//! Which stored form of a payload a transfer fetches.
//!
//! Records name only payloads. A transfer takes the first form that a peer or an offer names, and
//! changes to another if it stalls. Chunks of two forms never mix. A file that may be a replica's
//! copy becomes a spare file at such a change: it is tried again at the next stall, and deleted only
//! once another form is durable.

use std::time::Duration;

use mergemesh_types::{BlobFile, MAX_BLOB_SIZE, PayloadId, StoredBlob};

use super::{
    TransferView, Transfers,
    route::Route,
    state::{Phase, Transfer, get_nominal_duration},
    tuning::{FORM_TIMEOUT, STALL_TIMEOUT},
};
use crate::{Effect, context::Context};

impl Transfer {
    /// Returns whether a change of the form would lose nothing.
    pub(super) fn is_unstarted(&self) -> bool {
        matches!(self.phase, Phase::Unallocated | Phase::Creating | Phase::Receiving)
            && self.present.is_empty()
            && !self.has_holder()
    }
}

impl Transfers {
    /// Returns whether the transfer has neither progress nor a holder since `timeout`.
    fn is_stalled(&self, transfer: &Transfer, now: Duration, timeout: Duration) -> bool {
        let Some(blocking) = self.get_blocking_transfer(&transfer.blob.get_payload_id()) else {
            return false;
        };
        let idle_time = now - blocking.last_progress.max(transfer.selected_at);
        match blocking.phase {
            Phase::Uploading => false,
            // A damaged file is scanned again whenever the peers are asked about it.
            Phase::Verifying
                if !blocking.was_held || blocking.present == blocking.get_all_chunks() =>
            {
                false
            }
            _ if blocking.has_holder() => blocking.has_failed() && idle_time > STALL_TIMEOUT,
            _ => idle_time > timeout,
        }
    }

    /// Changes to `blob`, of which a peer has chunks, if that is due. Returns whether the payload's
    /// transfer then has this form.
    pub(super) fn consider_form(
        &mut self,
        context: &mut Context,
        view: TransferView,
        blob: StoredBlob,
        is_complete: bool,
    ) -> bool {
        let Some(transfer) = self.transfers.get(&blob.get_payload_id()) else { return false };
        if transfer.blob == blob {
            return true;
        }
        let is_due = transfer.is_sealed
            && blob.size <= MAX_BLOB_SIZE
            && !blob.is_growing()
            && blob.get_base_id() != Some(blob.get_payload_id())
            && (transfer.is_unstarted() && (is_complete || !transfer.was_held)
                || is_complete && self.is_stalled(transfer, context.now, FORM_TIMEOUT));
        if is_due {
            let key = blob.get_payload_id().get_prefix();
            let route = Route::select_importers(view.peers, key, blob.size);
            self.select_form(context, blob, Some(route));
        }
        is_due
    }

    /// Starts the payload's transfer again in the form `blob`. Without a `route`, this node imports it.
    pub(super) fn select_form(
        &mut self,
        context: &mut Context,
        blob: StoredBlob,
        route: Option<Route>,
    ) {
        let payload_id = blob.get_payload_id();
        let Some(previous) = self.remove_transfer(&payload_id) else { return };
        let route = route.filter(|_| !previous.is_urgent).unwrap_or_else(|| Route::new(blob.size));
        let mut transfer = Transfer::new(blob, route, context.now);
        transfer.deadline = (previous.deadline + get_nominal_duration(&blob))
            .saturating_sub(get_nominal_duration(&previous.blob));
        // A change is no progress, or two holders that supply nothing would prevent the alarm.
        transfer.last_progress = previous.last_progress;
        transfer.last_queued = previous.last_queued;
        transfer.failed_since = previous.failed_since.filter(|_| previous.has_holder());
        transfer.is_unavailable = previous.is_unavailable;
        transfer.is_urgent = previous.is_urgent;
        if let Some(file) = self.take_spare_file(blob) {
            (transfer.file_id, transfer.phase) = (Some(file.file_id), Phase::Verifying);
            transfer.is_restored = true;
            context.emit_effect(Effect::ScanFile(file));
        }
        self.retire_file(context, &previous);
        self.scheduler.enqueue_transfer(&transfer);
        self.add_transfer(transfer);
    }

    /// Deletes the file of a transfer that another form replaces, unless it may be a replica's copy.
    pub(super) fn retire_file(&mut self, context: &mut Context, transfer: &Transfer) {
        match transfer.get_file() {
            Some(file) if transfer.was_held || transfer.is_restored => self.add_spare_file(file),
            file => context.emit_effects(file.map(Effect::DeleteFile)),
        }
    }

    pub fn add_spare_file(&mut self, file: BlobFile) {
        self.spare_files.entry(file.get_payload_id()).or_default().push(file);
    }

    fn take_spare_file(&mut self, blob: StoredBlob) -> Option<BlobFile> {
        let files = self.spare_files.get_mut(&blob.get_payload_id())?;
        Some(files.remove(files.iter().position(|file| file.blob == blob)?))
    }

    pub fn delete_spare_files(&mut self, context: &mut Context, payload_id: &PayloadId) {
        let files = self.spare_files.remove(payload_id).into_iter().flatten();
        context.emit_effects(files.map(Effect::DeleteFile));
    }

    /// Deletes the spare files of durable payloads, and returns each stalled transfer to one.
    pub fn maintain_spare_files(&mut self, context: &mut Context, view: TransferView) {
        self.spare_files.retain(|_, files| !files.is_empty());
        for file in self.spare_files.values().map(|files| files[0]).collect::<Vec<_>>() {
            let payload_id = file.get_payload_id();
            if view.blobs.is_verified_and_durable(&payload_id, Duration::ZERO) {
                self.delete_spare_files(context, &payload_id);
            } else if (self.transfers.get(&payload_id))
                .is_some_and(|transfer| self.is_stalled(transfer, context.now, STALL_TIMEOUT))
            {
                self.select_form(context, file.blob, None);
            }
        }
    }
}
