//! Starts, renames, restarts and ends transfers.

use std::time::Duration;

use mergemesh_crdt::Pools;
use mergemesh_types::{BlobFile, BlobRef, MAX_BLOB_SIZE, PayloadId, StoredBlob};

use super::{
    TransferView, Transfers,
    route::Route,
    state::{Phase, Transfer},
    tuning::{LEASE_PRIORITY, MAX_REPLICA_DISTANCE, SUSPENSION, UNAVAILABLE_TIMEOUT},
};
use crate::{
    ChunkSet, Effect,
    blobs::Blobs,
    context::Context,
    wire::{Availability, Offer, OfferState},
};

impl Transfers {
    fn is_fetch_needed(&self, view: TransferView, blob: &StoredBlob) -> bool {
        blob.size <= MAX_BLOB_SIZE
            && !view.blobs.is_held(&blob.get_payload_id())
            && !self.transfers.contains_key(&blob.get_payload_id())
    }

    /// Starts fetching the payload, unless it is held or being fetched.
    pub fn fetch_blob(&mut self, context: &Context, view: TransferView, payload: BlobRef) {
        let offered = self.offers.get_offered_blob(&payload.get_payload_id());
        let blob = offered
            .filter(|blob| blob.get_payload() == payload)
            .unwrap_or(StoredBlob::for_payload(payload));
        if self.is_fetch_needed(view, &blob) {
            let route =
                Route::select_importers(view.peers, blob.get_payload_id().get_prefix(), blob.size);
            self.add_transfer(Transfer::new(blob, route, context.now));
            self.scheduler.new_wants.push(blob.get_payload_id());
        }
    }

    /// Like [`Self::fetch_blob`], for a blob that a write is waiting for.
    pub fn fetch_leased_blob(&mut self, context: &Context, view: TransferView, blob: BlobRef) {
        self.fetch_blob(context, view, blob);
        // Without an offer, no other node of the region is importing a blob that has no record yet.
        let max_distance =
            if self.is_offered(&blob.get_payload_id()) { MAX_REPLICA_DISTANCE } else { 0 };
        let Some(transfer) = self.transfers.get_mut(&blob.get_payload_id()) else { return };
        transfer.route.limit_distances(max_distance);
        if max_distance == 0 && !std::mem::replace(&mut transfer.is_urgent, true) {
            self.scheduler.set_deadline(transfer, transfer.deadline.saturating_sub(LEASE_PRIORITY));
        }
        // The write does not wait out the pause after a full disk.
        if transfer.lacks_space {
            transfer.suspended_until = context.now;
            self.scheduler.enqueue_transfer(transfer);
        }
    }

    /// No `Want` is needed: every neighbor has the offer before it has a chunk, and announces them all.
    pub(super) fn fetch_offered_blob(
        &mut self,
        context: &mut Context,
        view: TransferView,
        blob: StoredBlob,
        offer: &Offer,
    ) {
        let now = context.now;
        let select_route = || Route::select_offer_importers(view.peers, offer, blob.size, now);
        let current = self.transfers.get(&blob.get_payload_id());
        if current.is_some_and(|current| {
            current.blob != blob && current.is_sealed && current.is_unstarted()
        }) {
            self.select_form(context, blob, Some(select_route()));
        } else if self.is_fetch_needed(view, &blob) {
            let mut transfer = Transfer::new(blob, select_route(), now);
            transfer.is_sealed = offer.state != OfferState::Uploading;
            self.scheduler.enqueue_transfer(&transfer);
            self.add_transfer(transfer);
        }
    }

    /// Continues the transfer of an upload under its payload id, unless that blob is already further along.
    pub(super) fn rename_transfer(
        &mut self,
        context: &mut Context,
        view: TransferView,
        provisional_id: PayloadId,
        blob: StoredBlob,
    ) {
        let payload_id = blob.get_payload_id();
        if let Some(mut seeding) = self.seedings.remove(&provisional_id) {
            seeding.seal_upload(blob);
            self.seedings.insert(payload_id, seeding);
        }
        if self.unannounced.remove(&provisional_id) {
            self.unannounced.insert(payload_id);
        }
        let Some(transfer) = self.transfers.get(&provisional_id) else { return };
        let (phase, present_count) = (transfer.phase, transfer.present.len());
        let other = self.transfers.get(&payload_id);
        let is_redundant = view.blobs.is_held(&payload_id)
            || !transfer.can_become(&blob)
            || other.is_some_and(|other| {
                other.get_file().is_some_and(|file| view.blobs.is_being_repaired(file))
                    || other.present.len() >= present_count
                        && (other.blob == blob || !other.is_unstarted())
            });
        if is_redundant {
            let file =
                self.remove_transfer(&provisional_id).and_then(|transfer| transfer.get_file());
            return context
                .emit_effects(file.filter(|_| phase != Phase::Uploading).map(Effect::DeleteFile));
        }
        match self.remove_transfer(&payload_id) {
            Some(other) if other.blob != blob => self.retire_file(context, &other),
            other => context
                .emit_effects(other.and_then(|other| other.get_file()).map(Effect::DeleteFile)),
        }
        let Some(mut transfer) = self.transfers.remove(&provisional_id) else { return };
        self.scheduler.rename_transfer(&mut transfer, blob);
        context.emit_effects(transfer.start_check());
        self.add_transfer(transfer);
    }

    pub(super) fn add_transfer(&mut self, transfer: Transfer) -> &mut Transfer {
        let payload_id = transfer.blob.get_payload_id();
        self.dependents.extend(transfer.blob.get_base_id().map(|base_id| (base_id, payload_id)));
        self.transfers.entry(payload_id).insert_entry(transfer).into_mut()
    }

    /// Creates a transfer for an existing file.
    pub(super) fn insert_transfer(
        &mut self,
        now: Duration,
        file: BlobFile,
        phase: Phase,
    ) -> &mut Transfer {
        let mut transfer = Transfer::new(file.blob, Route::new(file.blob.size), now);
        (transfer.file_id, transfer.phase) = (Some(file.file_id), phase);
        self.add_transfer(transfer)
    }

    /// Continues a transfer that a restart has interrupted.
    pub fn restore_file(&mut self, context: &mut Context, file: BlobFile) {
        self.insert_transfer(context.now, file, Phase::Verifying).is_restored = true;
        context.emit_effect(Effect::ScanFile(file));
    }

    /// Takes over a file that was held. It is presumed complete until it is scanned.
    pub fn start_repair(&mut self, now: Duration, file: BlobFile) {
        let transfer = self.insert_transfer(now, file, Phase::Receiving);
        (transfer.was_held, transfer.present) = (true, transfer.get_all_chunks());
    }

    /// Ends the transfer of a blob that is now held in `file`, and passes the blob on.
    pub fn finish_transfer(&mut self, context: &mut Context, view: TransferView, file: BlobFile) {
        let Some(transfer) = self.remove_transfer(&file.get_payload_id()) else { return };
        for (index, peers) in
            transfer.waiting_peers.into_iter().filter(|_| transfer.blob == file.blob)
        {
            for (link, requested_name) in peers {
                context.emit_effect(Effect::SendChunk { link, file, index, requested_name });
            }
        }
        let complete = transfer
            .holders
            .iter()
            .filter(|(_, availability)| **availability == Availability::Complete);
        let complete_links: Vec<_> = complete.map(|(link, _)| *link).collect();
        self.announce_blob(context, view, file.get_payload_id(), &complete_links);
    }

    /// Stops fetching and seeding the blob. Returns its partial file, which the caller deletes.
    pub fn cancel_transfer(&mut self, payload_id: &PayloadId) -> Option<BlobFile> {
        self.seedings.remove(payload_id);
        self.remove_transfer(payload_id)?.get_file()
    }

    /// Continues with only `valid_chunks` present, or with a new file if that is `None`.
    pub(super) fn restart_transfer(
        &mut self,
        context: &mut Context,
        payload_id: PayloadId,
        valid_chunks: Option<ChunkSet>,
    ) {
        let Some(transfer) = self.transfers.get_mut(&payload_id) else { return };
        transfer.phase = Phase::Receiving;
        if valid_chunks.is_none() {
            context.emit_effects(transfer.get_file().map(Effect::DeleteFile));
            transfer.file_id = None;
            (transfer.was_held, transfer.is_restored) = (false, false);
            transfer.phase = Phase::Unallocated;
        }
        let previous = std::mem::replace(&mut transfer.present, valid_chunks.unwrap_or_default());
        self.scheduler.enqueue_transfer(transfer);
        let has_lost_chunks = !previous.is_subset(&transfer.present);
        if has_lost_chunks {
            self.scheduler.damaged_blobs.push(payload_id);
        }
        if has_lost_chunks || !transfer.is_dormant(context.now) {
            self.scheduler.new_wants.push(payload_id);
        }
    }

    pub(super) fn pause_transfer(&mut self, context: &Context, payload_id: PayloadId) {
        let transfer = self.transfers.entry(payload_id);
        transfer.and_modify(|transfer| transfer.suspended_until = context.now + SUSPENSION);
    }

    /// Pauses a transfer that the disk has refused.
    pub(super) fn delay_transfer(&mut self, context: &Context, payload_id: PayloadId) {
        if let Some(transfer) = self.transfers.get_mut(&payload_id) {
            transfer.suspended_until = context.now + SUSPENSION;
            transfer.record_failure(context.now);
            if transfer.are_missing_chunks_announced() {
                transfer.refused_at = Some(context.now);
            }
        }
    }

    pub(super) fn remove_transfer(&mut self, payload_id: &PayloadId) -> Option<Transfer> {
        let transfer = self.transfers.remove(payload_id)?;
        self.scheduler.remove_transfer(&transfer);
        if let Some(base_id) = transfer.blob.get_base_id() {
            self.dependents.remove(&(base_id, *payload_id));
        }
        Some(transfer)
    }

    /// Must be called only after the catch-up.
    pub fn report_unavailable_blobs(&mut self, now: Duration, blobs: &Blobs, pools: &Pools) {
        let oldest_served = self.scheduler.oldest_served.take();
        for transfer in self.transfers.values_mut() {
            transfer.refused_at.take_if(|time| now > *time + UNAVAILABLE_TIMEOUT);
            // A late chunk is probably behind those of earlier transfers. Transfers that start later
            // explain no delay, so a stream of new writes cannot postpone the alarm forever.
            let is_behind_others = transfer.failed_since.is_none_or(|failure_time| {
                oldest_served.is_some_and(|start| start <= failure_time.max(transfer.deadline))
            });
            let is_being_decoded = transfer.phase == Phase::Verifying
                && !transfer.was_held
                && transfer.present == transfer.get_all_chunks();
            if is_behind_others && self.scheduler.is_queued(transfer) && transfer.has_holder()
                || is_being_decoded
            {
                transfer.last_queued = now;
            }
        }
        let transfers = self.transfers.iter().filter(|(payload_id, transfer)| {
            !transfer.is_unavailable
                && self.is_idle(blobs, now, payload_id, UNAVAILABLE_TIMEOUT)
                && pools.is_referenced(payload_id)
        });
        for payload_id in transfers.map(|(payload_id, _)| *payload_id).collect::<Vec<_>>() {
            if !self.is_disk_the_cause(&payload_id) {
                tracing::error!(payload_hash = %payload_id, "no reachable node supplies a payload");
            }
            self.transfers.entry(payload_id).and_modify(|transfer| transfer.is_unavailable = true);
        }
    }
}
