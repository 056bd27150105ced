//! Which stored form of a payload a transfer fetches.
//!
//! Records name only payloads. A transfer takes the first form that a peer or an offer names, and
//! changes to another if it stalls. Chunks of two forms never mix. A file that may be a replica's
//! copy becomes an alternate copy at such a change, and is tried again at the next stall.

use std::time::Duration;

use mergemesh_types::{BlobFile, BlobRef, MAX_BLOB_SIZE, PayloadId, StoredBlob};

use super::{
    TransferView, Transfers,
    route::Route,
    state::{FileOrigin, Phase, Priority, Transfer},
    tuning::{FORM_TIMEOUT, STALL_TIMEOUT},
};
use crate::{
    Effect,
    blobs::{Blobs, VerificationTimes},
    context::Context,
};

impl Transfers {
    /// Returns whether the transfer has neither progress nor a holder since `timeout`.
    fn is_stalled(&self, transfer: &Transfer, now: Duration, timeout: Duration) -> bool {
        let Some(blocking) = self.table.get_blocking_transfer(&transfer.blob.get_payload_id())
        else {
            return false;
        };
        let idle_time = now - blocking.supply.last_progress.max(transfer.selected_at);
        match blocking.phase {
            Phase::Uploading => false,
            // A damaged file is scanned again whenever the peers are asked about it.
            Phase::Verifying
                if !blocking.has_origin(FileOrigin::Held) || blocking.has_all_chunks() =>
            {
                false
            }
            _ if blocking.has_holder() => blocking.supply.has_failed() && idle_time > STALL_TIMEOUT,
            _ => idle_time > timeout,
        }
    }

    /// Returns whether `blob` needs a payload that `is_match`, and that this node lacks or is fetching.
    fn lacks_dependency(
        &self,
        blobs: &Blobs,
        blob: &StoredBlob,
        is_match: impl Fn(&PayloadId) -> bool,
    ) -> bool {
        blob.iter_dependency_ids().filter(|id| !blobs.is_held(id)).any(|id| {
            let links = self.table.iter_chain(&id).flat_map(|it| it.blob.iter_dependency_ids());
            links.chain([id]).any(|id| !blobs.is_held(&id) && is_match(&id))
        })
    }

    /// Returns whether a dependency of `blob` is fetched in a form that needs the payload of `blob`.
    fn is_cyclic(&self, blobs: &Blobs, blob: &StoredBlob) -> bool {
        self.lacks_dependency(blobs, blob, |id| *id == blob.get_payload_id())
    }

    /// Returns whether `blob` is cyclic, or lacks a removed link, which its holders are about to delete.
    fn is_unobtainable(&self, blobs: &Blobs, blob: &StoredBlob) -> bool {
        self.is_cyclic(blobs, blob)
            || self.lacks_dependency(blobs, blob, |id| blobs.is_removed_link(id))
    }

    /// Lists the dependencies of the payload's form, and those of the oldest link that it is known to lack.
    pub fn list_next_dependencies(&self, payload_id: &PayloadId) -> Vec<BlobRef> {
        let oldest = self.table.iter_chain(payload_id).skip(1).last();
        let transfers = self.table.get(payload_id).into_iter().chain(oldest);
        transfers.flat_map(|transfer| transfer.blob.iter_dependencies()).collect()
    }

    /// Iterates over the references of the forms that are being fetched, or kept as alternate copies.
    pub fn iter_link_ids(&self) -> impl Iterator<Item = PayloadId> {
        let copies = self.alternate_copies.iter_files();
        self.table.iter_link_ids().chain(copies.filter_map(|file| file.blob.get_reference_id()))
    }

    /// Gives up the stalled forms that would otherwise keep a removed link, or each other, forever.
    pub fn abandon_unobtainable_forms(&mut self, context: &mut Context, blobs: &Blobs) {
        let abandoned = self.table.iter_monitored().filter(|transfer| {
            transfer.blob.get_reference_id().is_some_and(|reference_id| {
                (blobs.is_removed_link(&reference_id)
                    || self.is_unobtainable(blobs, &transfer.blob))
                    && !transfer.may_be_replica()
                    && self.is_stalled(transfer, context.now, STALL_TIMEOUT)
            })
        });
        for blob in Vec::from_iter(abandoned.map(|transfer| transfer.blob)) {
            self.select_form(context, StoredBlob::for_payload(blob.get_payload()), None);
            if let Some(transfer) = self.table.get_mut(&blob.get_payload_id())
                && !transfer.abandoned_hashes.contains(&blob.hash)
            {
                transfer.abandoned_hashes.push(blob.hash);
            }
        }
    }

    /// Tells every peer about the payload's file, which has another form or is no longer withheld.
    pub fn announce_file(&mut self, context: &mut Context, view: TransferView, id: PayloadId) {
        self.seedings.cancel_seeding(&id);
        self.announce_blob(context, view, id, &[]);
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
        let payload_id = blob.get_payload_id();
        let Some(transfer) = self.table.get(&payload_id) else { return false };
        if view.blobs.is_withheld(&payload_id) {
            return false;
        } else if transfer.blob == blob {
            return true;
        }
        let is_preferred = self.is_unobtainable(view.blobs, &transfer.blob)
            && !self.is_unobtainable(view.blobs, &blob)
            && !matches!(transfer.phase, Phase::Uploading | Phase::Verifying);
        // Fetching the same partial copy again would count as progress, and so prevent the alarm.
        let is_due = transfer.is_sealed()
            && (is_complete || !transfer.abandoned_hashes.contains(&blob.hash))
            && blob.size <= MAX_BLOB_SIZE
            && !blob.is_growing()
            && !transfer.malformed_forms.contains_form(&blob)
            && !self.is_cyclic(view.blobs, &blob)
            && (transfer.is_unstarted() && (is_complete || !transfer.has_origin(FileOrigin::Held))
                || is_complete
                    && (is_preferred || self.is_stalled(transfer, context.now, FORM_TIMEOUT)));
        if is_due {
            let key = blob.get_payload_id().get_prefix();
            let route = Route::select_importers(view.peers, key, blob.size, context.now);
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
        let route = route
            .filter(|_| previous.priority == Priority::Normal)
            .unwrap_or_else(|| Route::new(blob.size));
        let mut transfer = Transfer::new(blob, route, context.now);
        (transfer.deadline, transfer.priority) =
            (previous.compute_deadline(&blob), previous.priority);
        // A change is no progress, or two holders that supply nothing would prevent the alarm.
        transfer.supply = previous.supply;
        transfer.abandoned_hashes.clone_from(&previous.abandoned_hashes);
        transfer.malformed_forms.clone_from(&previous.malformed_forms);
        transfer.supply.failed_since.take_if(|_| !previous.has_holder());
        transfer.supply.reset_retries(context.now);
        let copy = self.alternate_copies.take_file(blob);
        if let Some(file) = copy {
            transfer.attach_file(file.file_id, FileOrigin::Alternate, Phase::Verifying);
            context.emit_effect(Effect::ScanFile(file));
        }
        // The return to an alternate copy needs no space, so the received chunks stay. If both forms
        // are damaged everywhere, fetching them again at each change would prevent the alarm.
        match previous.get_file().filter(|_| copy.is_some() && !previous.present.is_empty()) {
            Some(file) => self.alternate_copies.add_file(context.now, file),
            None => self.alternate_copies.retire_file(context, &previous),
        }
        self.queue.insert(&transfer);
        self.table.insert(transfer);
    }

    pub fn list_alternate_copies(&self) -> Vec<StoredBlob> {
        self.alternate_copies.iter_files().map(|file| file.blob).collect()
    }

    pub fn add_alternate_copy(&mut self, now: Duration, file: BlobFile) {
        self.alternate_copies.add_file(now, file);
    }

    /// Deletes the alternate copies of a payload that has no hold.
    pub fn delete_alternate_copies(&mut self, context: &mut Context, payload_id: &PayloadId) {
        self.alternate_copies.delete_unneeded_files(context, payload_id);
    }

    /// Deletes the alternate copies that a held file has superseded, and returns each stalled transfer to
    /// one. Returns the held blobs that must be decoded, fsynced or verified before that deletion.
    pub fn maintain_alternate_copies(
        &mut self,
        context: &mut Context,
        view: TransferView,
    ) -> Vec<(PayloadId, VerificationTimes)> {
        let mut unverified = Vec::new();
        for payload_id in self.alternate_copies.list_payload_ids() {
            if view.blobs.is_held(&payload_id) {
                self.alternate_copies.delete_superseded_files(context, view.blobs, &payload_id);
                let time = self.alternate_copies.get_read_back_time(&payload_id);
                unverified
                    .extend(time.map(|it| (payload_id, VerificationTimes::for_all_files(it))));
            } else if let Some(blob) = self.find_next_copy(&payload_id, context.now) {
                self.select_form(context, blob, None);
            }
        }
        unverified
    }

    /// Returns the form of the alternate copy to which the payload's transfer should return now.
    fn find_next_copy(&self, payload_id: &PayloadId, now: Duration) -> Option<StoredBlob> {
        let transfer =
            self.table.get(payload_id).filter(|it| self.is_stalled(it, now, STALL_TIMEOUT))?;
        let mut blobs = self.alternate_copies.iter_payload_files(payload_id).map(|file| file.blob);
        blobs.find(|blob| !transfer.malformed_forms.contains_form(blob))
    }
}
