//! Starts, renames, restarts and ends transfers.

use std::time::Duration;

use mergemesh_types::{BlobFile, BlobRef, MAX_BLOB_SIZE, PayloadId, StoredBlob};

use super::{
    TransferView, Transfers,
    relays::select_relays,
    route::Route,
    state::{FileOrigin, Naming, Phase, Priority, Transfer},
    tuning::{LEASE_PRIORITY, MAX_REPLICA_DISTANCE},
};
use crate::{
    ChunkSet, Effect,
    blobs::DeletionEvidence,
    context::Context,
    wire::{Availability, Offer, OfferState},
};

impl Transfers {
    fn is_fetch_needed(&self, view: TransferView, blob: &StoredBlob) -> bool {
        blob.size <= MAX_BLOB_SIZE
            && !view.blobs.is_held(&blob.get_payload_id())
            && self.table.get(&blob.get_payload_id()).is_none()
    }

    /// Starts fetching the payload, unless it is held or being fetched.
    pub fn fetch_blob(&mut self, context: &Context, view: TransferView, payload: BlobRef) {
        let offered = self.offers.get_offered_blob(&payload.get_payload_id());
        let blob = offered
            .filter(|blob| blob.get_payload() == payload)
            .unwrap_or(StoredBlob::for_payload(payload));
        if self.is_fetch_needed(view, &blob) {
            let route = Route::select_importers(
                view.peers,
                blob.get_payload_id().get_prefix(),
                blob.size,
                context.now,
            );
            let mut transfer = Transfer::new(blob, route, context.now);
            // The next tick decides whether it waits for another payload of its slot.
            transfer.is_deferred = self.is_saturated();
            self.table.insert(transfer);
            self.announcer.queue_want(blob.get_payload_id());
        }
    }

    /// Like [`Self::fetch_blob`], for a blob that a write is waiting for.
    pub fn fetch_leased_blob(&mut self, context: &Context, view: TransferView, blob: BlobRef) {
        self.fetch_blob(context, view, blob);
        let is_offered = self.is_offered(&blob.get_payload_id());
        let Some(transfer) = self.table.get_mut(&blob.get_payload_id()) else { return };
        // Without an offer, no other node of the region is importing a blob that has no record yet.
        // The record ends the offer, but not the imports that it has started.
        let has_importers = is_offered || transfer.route.is_offered;
        transfer.route.limit_distances(if has_importers { MAX_REPLICA_DISTANCE } else { 0 });
        if !is_offered && transfer.priority == Priority::Normal {
            self.queue.remove(transfer);
            transfer.priority = Priority::Leased;
            transfer.deadline = transfer.deadline.saturating_sub(LEASE_PRIORITY);
            self.queue.insert(transfer);
        }
        // The write does not wait out the pause after a full disk.
        if transfer.suspension.lacks_space {
            transfer.suspension.end = context.now;
            self.queue.insert(transfer);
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
        let select_route = || Route::select_upstreams(view.peers, &offer.region, blob.size, now);
        let current = self.table.get(&blob.get_payload_id());
        if current.is_some_and(|current| {
            current.blob != blob
                && current.is_sealed()
                && current.is_unstarted()
                && blob.size <= MAX_BLOB_SIZE
        }) {
            self.select_form(context, blob, Some(select_route()));
        } else if self.is_fetch_needed(view, &blob) && !self.is_saturated() {
            let mut transfer = Transfer::new(blob, select_route(), now);
            if offer.state == OfferState::Uploading {
                transfer.naming = Naming::Provisional;
                if offer.region == view.peers.get_identity().region {
                    self.subscriptions.add_waiting_peers(context, view.links, &mut transfer);
                } else {
                    self.subscriptions.apply_to_route(
                        view.peers,
                        &offer.region,
                        &mut transfer.route,
                    );
                    select_relays(&mut transfer.route, view.peers, &offer.region, now);
                }
            }
            self.queue.insert(&transfer);
            self.table.insert(transfer);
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
        self.seedings.seal_upload(provisional_id, blob);
        self.announcer.rename_transfer(provisional_id, payload_id);
        let Some(transfer) = self.table.get(&provisional_id) else { return };
        let (phase, present_count) = (transfer.phase, transfer.present.len());
        let other = self.table.get(&payload_id);
        let is_redundant = view.blobs.is_held(&payload_id)
            || !transfer.can_become(&blob)
            || other.is_some_and(|other| {
                other.get_file().is_some_and(|file| view.blobs.is_being_repaired(file))
                    || other.present.len() >= present_count
                        && (other.blob == blob || !other.is_unstarted())
            });
        if is_redundant {
            let file = self.remove_transfer(&provisional_id).and_then(|it| it.get_file());
            // No record names a provisional id. The driver still owns the file of its own upload.
            if let Some(file) = file.filter(|_| phase != Phase::Uploading) {
                context.delete_file(file, DeletionEvidence::Unneeded);
            }
            return;
        }
        if let Some(other) = self.remove_transfer(&payload_id) {
            self.alternate_copies.retire_file(context, &other);
        }
        let Some(mut transfer) = self.table.remove(&provisional_id) else { return };
        self.queue.remove(&transfer);
        self.queue_monitor.record_end(&transfer);
        transfer.seal_upload(blob);
        // No node had every chunk before the end of the upload, so none could report it as queued.
        transfer.supply.last_queued = context.now;
        self.queue.insert(&transfer);
        self.requests.rename_transfer(provisional_id, payload_id);
        context.emit_effects(transfer.start_check());
        self.table.insert(transfer);
    }

    /// Continues a transfer that a restart has interrupted.
    pub fn restore_file(&mut self, context: &mut Context, file: BlobFile) {
        let mut transfer =
            Transfer::for_file(file, FileOrigin::Restored, Phase::Verifying, context.now);
        transfer.unreadable_file_id = Some(file.file_id);
        self.table.insert(transfer);
        context.emit_effect(Effect::ScanFile(file));
    }

    /// Takes over a file that was held. It is presumed complete until it is scanned.
    pub fn start_repair(&mut self, now: Duration, file: BlobFile) {
        let mut transfer = Transfer::for_file(file, FileOrigin::Held, Phase::Receiving, now);
        transfer.present = transfer.get_all_chunks();
        self.table.insert(transfer);
    }

    /// Ends the transfer of a blob that is now held in `file`, and passes the blob on.
    pub fn finish_transfer(&mut self, context: &mut Context, view: TransferView, file: BlobFile) {
        self.alternate_copies.require_read_back(context.now, &file.get_payload_id());
        let Some(transfer) = self.remove_transfer(&file.get_payload_id()) else { return };
        if transfer.get_file() != Some(file) {
            self.alternate_copies.retire_file(context, &transfer);
        }
        let deadline = transfer.get_export_deadline(context.now);
        let is_sendable =
            transfer.blob == file.blob && !view.blobs.is_withheld(&file.get_payload_id());
        for (index, peers) in transfer.waiting_peers.into_iter().filter(|_| is_sendable) {
            for (link, requested_name) in peers {
                context.emit_effect(Effect::SendChunk {
                    link,
                    file,
                    index,
                    requested_name,
                    deadline,
                });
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
        self.seedings.cancel_seeding(payload_id);
        self.remove_transfer(payload_id)?.get_file()
    }

    /// Continues with only `valid_chunks` present, or with a new file if that is `None`.
    pub(super) fn restart_transfer(
        &mut self,
        context: &mut Context,
        payload_id: PayloadId,
        valid_chunks: Option<ChunkSet>,
    ) {
        let Some(transfer) = self.table.get_mut(&payload_id) else { return };
        match valid_chunks {
            Some(_) => transfer.phase = Phase::Receiving,
            None => transfer.delete_file(context),
        }
        let previous = std::mem::replace(&mut transfer.present, valid_chunks.unwrap_or_default());
        self.queue.insert(transfer);
        let has_lost_chunks = !previous.is_subset(&transfer.present);
        if has_lost_chunks {
            self.announcer.queue_damage_report(payload_id);
        }
        if has_lost_chunks || !transfer.supply.is_long_missing(context.now) {
            self.announcer.queue_want(payload_id);
        }
    }

    pub(super) fn remove_transfer(&mut self, payload_id: &PayloadId) -> Option<Transfer> {
        let transfer = self.table.remove(payload_id)?;
        self.queue.remove(&transfer);
        self.queue.is_dirty = true;
        self.requests.remove_transfer(&transfer);
        self.queue_monitor.record_end(&transfer);
        Some(transfer)
    }
}
