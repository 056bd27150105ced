//! The results of disk operations on the files of transfers.

use mergemesh_types::{BlobFile, BlobName, CHUNK_SIZE, PayloadId, StoredBlob, count_chunks};

use super::{
    TransferView, Transfers,
    state::{FileOrigin, Naming, Phase},
};
use crate::{
    ChunkSet, Effect, LinkId, Message,
    blobs::{Blobs, DeletionEvidence},
    context::Context,
    wire::Availability,
};

#[derive(Debug, PartialEq, Eq)]
#[must_use]
pub(crate) enum TransferOutput {
    /// The file is verified, and should be held.
    Complete(BlobFile),
    /// The encoded file matches its own hash. With its base held, call [`Transfers::start_verification`].
    NeedsDecoding(BlobFile),
    /// The disk has refused this blob, so no write should wait for it here.
    Suspended(PayloadId),
}

impl Transfers {
    pub fn handle_file_created(&mut self, context: &mut Context, file: BlobFile) {
        let file = self.resolve_file(file);
        let Some(transfer) = self.table.find_by_file(file) else {
            return context.delete_file(file, DeletionEvidence::Unconfirmed);
        };
        (transfer.phase, transfer.suspension.lacks_space) = (Phase::Receiving, false);
        self.queue.record_change(transfer);
    }

    /// Returns the disk space that the file of the blob's transfer takes.
    pub fn get_allocated_size(&self, payload_id: &PayloadId) -> u64 {
        match self.table.get(payload_id).filter(|transfer| transfer.get_file().is_some()) {
            Some(it) if it.blob.is_growing() => it.present.len() * CHUNK_SIZE as u64,
            Some(it) => it.blob.size,
            None => 0,
        }
    }

    /// Returns the file to write a received chunk to, or `None` if the chunk is not needed.
    pub fn get_chunk_target(&self, name: &BlobName, index: u32) -> Option<BlobFile> {
        let name = self.offers.resolve_name(*name);
        let transfer = self.table.get(&name.payload_id)?;
        let is_needed = transfer.phase == Phase::Receiving
            && transfer.blob.hash == name.stored_hash
            && index < count_chunks(transfer.blob.size)
            && !transfer.present.contains(index);
        transfer.get_file().filter(|_| is_needed)
    }

    pub fn is_chunk_early(&self, blobs: &Blobs, link: LinkId, name: &BlobName) -> bool {
        let payload_id = self.offers.resolve_id(name.payload_id);
        self.subscriptions.has_upstream(link)
            && match self.table.get(&payload_id) {
                Some(transfer) => {
                    matches!(transfer.phase, Phase::Unallocated | Phase::Creating)
                        && !transfer.supply.has_failed()
                }
                None => !blobs.is_held(&payload_id) && !self.offers.contains(name.payload_id),
            }
    }

    pub fn handle_chunk_stored(
        &mut self,
        context: &mut Context,
        view: TransferView,
        link: LinkId,
        file: BlobFile,
        index: u32,
    ) {
        let (now, file) = (context.now, self.resolve_file(file));
        self.finish_chunk_request(context, view, link, (file.get_payload_id(), index));
        let Some(transfer) = self.table.find_by_file(file) else { return };
        if transfer.add_chunk(index, now) {
            self.requests.last_new_chunk = now;
            self.backpressure.record_chunks(1);
            if transfer.has_all_chunks() {
                self.pace.compare_progress(view.links, transfer);
            }
            if !transfer.route.is_offered && transfer.present.len() > 1 {
                let last_delivery = &mut self.requests.last_backlog_delivery;
                *last_delivery = transfer.get_last_import().max(*last_delivery);
            }
            let check = transfer.start_check();
            self.queue_monitor.record_delivery(transfer.selected_at);
            self.queue.record_change(transfer);
            self.forward_chunks(context, view, file.get_payload_id(), &[index]);
            context.emit_effects(check);
        }
    }

    /// A duplicate shows as well as a new chunk that the link works, and what is ahead in its queue.
    pub fn handle_chunk_discarded(
        &mut self,
        context: &Context,
        view: TransferView,
        link: LinkId,
        name: BlobName,
        index: u32,
    ) {
        let payload_id = self.offers.resolve_id(name.payload_id);
        self.finish_chunk_request(context, view, link, (payload_id, index));
        match self.table.get(&payload_id) {
            Some(transfer) => self.queue_monitor.record_delivery(transfer.selected_at),
            None => self.queue_monitor.record_late_delivery(&payload_id),
        }
    }

    pub fn handle_chunk_corrupt(
        &mut self,
        context: &mut Context,
        view: TransferView,
        link: LinkId,
        file: BlobFile,
        index: u32,
    ) {
        let file = self.resolve_file(file);
        self.finish_chunk_request(context, view, link, (file.get_payload_id(), index));
        view.links.send_message(
            context,
            link,
            Message::CorruptChunk { payload_id: file.get_payload_id() },
        );
        let Some(transfer) = self.table.find_by_file(file) else { return };
        transfer.supply.record_failure(context.now);
        // The holder's other chunks may be the only valid copies.
        let mut chunks = match transfer.holders.remove(&link) {
            Some(Availability::Complete) => transfer.get_all_chunks(),
            Some(Availability::Partial(chunks)) => chunks,
            None => return,
        };
        chunks.remove(index);
        transfer.holders.insert(link, Availability::Partial(chunks));
    }

    pub fn handle_file_unwritable(
        &mut self,
        context: &mut Context,
        file: BlobFile,
    ) -> Option<TransferOutput> {
        let file = self.resolve_file(file);
        let transfer = self.table.find_by_file(file)?;
        if transfer.has_origin(FileOrigin::Growing) {
            // The disk may be full. The allocation of a whole file evicts and waits as it should.
            if !transfer.is_sealed() {
                transfer.naming = Naming::AwaitingSize;
            }
            self.restart_transfer(context, file.get_payload_id(), None);
            return None;
        } else if transfer.phase == Phase::Creating {
            self.restart_transfer(context, file.get_payload_id(), None);
        } else {
            // The file may have been removed.
            self.scan_transfer(context, &file.get_payload_id());
        }
        self.suspend_transfer(context, file.get_payload_id())
    }

    fn suspend_transfer(
        &mut self,
        context: &Context,
        payload_id: PayloadId,
    ) -> Option<TransferOutput> {
        self.table.get_mut(&payload_id)?.record_disk_failure(context.now);
        Some(TransferOutput::Suspended(payload_id))
    }

    pub fn handle_file_unreadable(&mut self, context: &mut Context, file: BlobFile) {
        if self.table.find_by_file(file).is_some() {
            self.scan_transfer(context, &file.get_payload_id());
        }
    }

    pub fn handle_failed_sync(
        &mut self,
        context: &mut Context,
        file: BlobFile,
    ) -> Option<TransferOutput> {
        self.table.find_by_file(file)?;
        if context.confirmed_files.contains_file(file) {
            // The driver has dropped the cached pages, so a scan finds what the disk holds.
            self.scan_transfer(context, &file.get_payload_id());
        } else {
            self.restart_transfer(context, file.get_payload_id(), None);
        }
        self.suspend_transfer(context, file.get_payload_id())
    }

    pub fn handle_file_checked(
        &mut self,
        context: &mut Context,
        file: BlobFile,
        is_valid: bool,
    ) -> Option<TransferOutput> {
        let transfer = self.table.find_by_file(file)?;
        if !is_valid {
            context.emit_effect(Effect::ScanFile(file));
        }
        is_valid.then(|| transfer.accept_intact_file(file))
    }

    /// Reads the chunks that have arrived back from the disk.
    pub fn scan_transfer(&mut self, context: &mut Context, payload_id: &PayloadId) {
        if let Some(transfer) = self.table.get_mut(payload_id) {
            transfer.start_scan(context);
        }
    }

    pub fn handle_file_scanned(
        &mut self,
        context: &mut Context,
        file: BlobFile,
        valid_chunks: Option<ChunkSet>,
        has_io_error: bool,
    ) -> Option<TransferOutput> {
        let transfer = self.table.find_by_file(file)?;
        // A growing file can be scanned only once it is sealed, which needs disk space.
        if transfer.has_origin(FileOrigin::Growing) && valid_chunks.is_none() {
            return self.handle_file_unwritable(context, file);
        }
        transfer.unreadable_file_id = has_io_error.then_some(file.file_id);
        let is_empty = !has_io_error && valid_chunks.as_ref().is_none_or(ChunkSet::is_empty);
        if is_empty && (valid_chunks.is_none() || transfer.has_origin(FileOrigin::Restored)) {
            context.confirmed_files.remove_empty_file(file);
            transfer.attach_file(file.file_id, FileOrigin::Allocated, transfer.phase);
        } else if transfer.has_origin(FileOrigin::Alternate)
            || transfer.has_origin(FileOrigin::Restored) && has_io_error
        {
            // A read error may be transient, so the search must repeat the scan.
            transfer.attach_file(file.file_id, FileOrigin::Held, transfer.phase);
        }
        // The scan may have seen a repaired chunk whose `ChunkStored` is still to come.
        if has_every_chunk(&file.blob, valid_chunks.as_ref()) {
            return Some(transfer.accept_intact_file(file));
        } else if valid_chunks.as_ref().map_or(0, ChunkSet::len) < transfer.present.len() {
            tracing::warn!(blob = %file.get_payload_id(), "payload file is corrupt; fetching the damaged chunks");
            context.counters.corrupt_files += 1;
        }
        self.restart_transfer(context, file.get_payload_id(), valid_chunks);
        None
    }
}

pub fn has_every_chunk(blob: &StoredBlob, chunks: Option<&ChunkSet>) -> bool {
    chunks.map_or(0, ChunkSet::len) == u64::from(count_chunks(blob.size))
}
