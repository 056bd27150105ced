//! The life of one transfer, and the exchange of who has which chunks.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_types::{BlobFile, BlobRef, Hash, MAX_BLOB_SIZE, count_chunks};

use crate::{ChunkSet, Core, Effect, LinkId, Message, message::Availability};

const MAX_HASHES_PER_MESSAGE: usize = 1024;
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
/// How long a transfer pauses after the disk refused it.
const SUSPENSION: Duration = Duration::from_secs(1);
/// A transfer without progress for this long does not delay a node's first publication.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Converts a blob's size into a delay of its deadline, so that small blobs overtake large ones.
const NOMINAL_BYTES_PER_SECOND: f64 = 100e6;
/// A blob that a write waits for is this much more urgent than others.
const LEASE_PRIORITY: Duration = Duration::from_secs(2);

pub(super) struct Transfer {
    pub blob: BlobRef,
    pub file_id: Option<u64>,
    pub phase: Phase,
    /// Whether the file was fsynced and has not been written to since.
    pub is_file_durable: bool,
    pub present: ChunkSet,
    pub requested: ChunkSet,
    pub holders: BTreeMap<LinkId, Availability>,
    /// Transfers are served in ascending order of this time.
    pub deadline: Duration,
    pub last_progress: Duration,
    /// Whether a request or the disk has failed since the last progress.
    pub has_failed: bool,
    pub suspended_until: Duration,
    retry_delay: Duration,
    next_retry: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    Unallocated,
    Creating,
    Receiving,
    /// Waiting for `FileChecked` or `FileScanned`.
    Verifying,
}

impl Transfer {
    fn new(blob: BlobRef, now: Duration) -> Self {
        let duration = Duration::from_secs_f64(blob.size as f64 / NOMINAL_BYTES_PER_SECOND);
        Self {
            blob,
            file_id: None,
            phase: Phase::Unallocated,
            is_file_durable: false,
            present: ChunkSet::new(),
            requested: ChunkSet::new(),
            holders: BTreeMap::new(),
            deadline: now + LEASE_PRIORITY + duration,
            last_progress: now,
            has_failed: false,
            suspended_until: now,
            retry_delay: MIN_RETRY_DELAY,
            next_retry: now + MIN_RETRY_DELAY,
        }
    }

    pub fn get_file(&self) -> Option<BlobFile> {
        self.file_id.map(|file_id| BlobFile { blob: self.blob, file_id })
    }

    pub fn get_all_chunks(&self) -> ChunkSet {
        let mut chunks = ChunkSet::new();
        chunks.insert_range(0..count_chunks(self.blob.size));
        chunks
    }

    pub fn record_progress(&mut self, now: Duration) {
        self.last_progress = now;
        self.has_failed = false;
        self.retry_delay = MIN_RETRY_DELAY;
        self.next_retry = now + MIN_RETRY_DELAY;
    }
}

impl Core {
    /// Starts fetching the blob, unless it is held or being fetched.
    pub(crate) fn fetch_blob(&mut self, blob: BlobRef, is_leased: bool) {
        let blobs = &mut self.blobs;
        if blob.size > MAX_BLOB_SIZE
            || blobs.is_held(&blob.hash)
            || blobs.transfers.contains_key(&blob.hash)
        {
            return;
        }
        let mut transfer = Transfer::new(blob, self.now);
        if is_leased {
            transfer.deadline -= LEASE_PRIORITY;
        }
        blobs.transfers.insert(blob.hash, transfer);
        blobs.scheduler.new_wants.push(blob.hash);
    }

    /// Creates a transfer for an existing file, which is presumed complete until it is scanned.
    pub(super) fn resume_transfer(
        &mut self,
        file: BlobFile,
        is_file_durable: bool,
    ) -> &mut Transfer {
        let mut transfer = Transfer::new(file.blob, self.now);
        transfer.file_id = Some(file.file_id);
        transfer.phase = Phase::Receiving;
        transfer.is_file_durable = is_file_durable;
        if is_file_durable {
            transfer.present = transfer.get_all_chunks();
        }
        self.blobs.transfers.entry(file.blob.hash).insert_entry(transfer).into_mut()
    }

    /// Continues with only `valid_chunks` present, or with a new file if that is `None`.
    pub(super) fn restart_transfer(&mut self, hash: Hash, valid_chunks: Option<ChunkSet>) {
        let Some(transfer) = self.blobs.transfers.get_mut(&hash) else { return };
        transfer.phase = Phase::Receiving;
        if valid_chunks.is_none() {
            self.effects.extend(transfer.get_file().map(Effect::DeleteFile));
            transfer.file_id = None;
            transfer.is_file_durable = false;
            transfer.phase = Phase::Unallocated;
        }
        transfer.present = valid_chunks.unwrap_or_default();
        self.blobs.scheduler.enqueue(transfer);
        self.blobs.scheduler.new_wants.push(hash);
    }

    pub(super) fn suspend_transfer(&mut self, hash: Hash) {
        if let Some(transfer) = self.blobs.transfers.get_mut(&hash) {
            transfer.suspended_until = self.now + SUSPENSION;
            transfer.has_failed = true;
        }
        self.fail_blob_leases(&hash);
    }

    pub(super) fn remove_transfer(&mut self, hash: &Hash) -> Option<Transfer> {
        let transfer = self.blobs.transfers.remove(hash)?;
        self.blobs.scheduler.remove_transfer(&transfer);
        Some(transfer)
    }

    pub(crate) fn handle_file_created(&mut self, file: BlobFile) {
        let Some(transfer) = self.blobs.get_transfer(file) else {
            return self.emit(Effect::DeleteFile(file));
        };
        transfer.phase = Phase::Receiving;
        self.blobs.scheduler.is_dirty = true;
    }

    pub(crate) fn handle_file_unwritable(&mut self, file: BlobFile) {
        let Some(transfer) = self.blobs.get_transfer(file) else { return };
        if transfer.phase == Phase::Creating {
            self.restart_transfer(file.blob.hash, None);
        } else {
            // The file may have been removed.
            self.scan_blob(file.blob.hash);
        }
        self.suspend_transfer(file.blob.hash);
    }

    /// Returns the file to write a received chunk to, or `None` if the chunk is not needed.
    pub fn get_chunk_target(&self, blob_hash: &Hash, index: u32) -> Option<BlobFile> {
        let transfer = self.blobs.transfers.get(blob_hash)?;
        let is_needed = transfer.phase == Phase::Receiving
            && index < count_chunks(transfer.blob.size)
            && !transfer.present.contains(index);
        transfer.get_file().filter(|_| is_needed)
    }

    pub(crate) fn handle_chunk_stored(&mut self, link: LinkId, file: BlobFile, index: u32) {
        let now = self.now;
        self.finish_chunk_request(link, file.blob.hash, index);
        let Some(transfer) = self.blobs.get_transfer(file) else { return };
        transfer.is_file_durable = false;
        if transfer.phase == Phase::Receiving && transfer.present.insert(index) {
            transfer.record_progress(now);
            if transfer.present.len() == u64::from(count_chunks(file.blob.size)) {
                transfer.phase = Phase::Verifying;
                self.emit(Effect::CheckFile(file));
            }
        }
    }

    pub(crate) fn handle_chunk_corrupt(&mut self, link: LinkId, file: BlobFile, index: u32) {
        self.finish_chunk_request(link, file.blob.hash, index);
        self.send(link, Message::CorruptChunk { blob_hash: file.blob.hash });
        let Some(transfer) = self.blobs.get_transfer(file) else { return };
        transfer.has_failed = true;
        // The holder's other chunks may be the only valid copies.
        let mut chunks = match transfer.holders.remove(&link) {
            Some(Availability::Complete) => transfer.get_all_chunks(),
            Some(Availability::Partial(chunks)) => chunks,
            None => return,
        };
        chunks.remove(index);
        transfer.holders.insert(link, Availability::Partial(chunks));
    }

    pub(crate) fn handle_file_checked(&mut self, file: BlobFile, is_valid: bool) {
        if self.blobs.get_transfer(file).is_none() {
            return;
        }
        if is_valid {
            self.hold_blob(file, false);
        } else {
            self.emit(Effect::ScanFile(file));
        }
    }

    fn get_availability(&self, hash: &Hash) -> Option<Availability> {
        if self.blobs.is_held(hash) {
            return Some(Availability::Complete);
        }
        let present = &self.blobs.transfers.get(hash)?.present;
        (!present.is_empty()).then(|| Availability::Partial(present.clone()))
    }

    /// Also tells a replica, unasked, which of its leased blobs this node can provide.
    pub(crate) fn handle_want(&mut self, link: LinkId, hashes: &[Hash]) {
        let entries: Vec<_> =
            hashes.iter().filter_map(|hash| Some((*hash, self.get_availability(hash)?))).collect();
        if !entries.is_empty() {
            self.send(link, Message::Have(entries));
        }
    }

    pub(crate) fn handle_have(&mut self, link: LinkId, entries: Vec<(Hash, Availability)>) {
        for (hash, availability) in entries.into_iter().filter(|_| link != LinkId::LOCAL) {
            if let Some(transfer) = self.blobs.transfers.get_mut(&hash) {
                transfer.holders.insert(link, availability);
                self.blobs.scheduler.enqueue(transfer);
            }
        }
    }

    pub(crate) fn handle_chunk_request(&mut self, link: LinkId, blob_hash: Hash, indexes: &[u32]) {
        let partial = self.blobs.transfers.get(&blob_hash);
        let file = self.get_file(&blob_hash).or_else(|| partial?.get_file());
        let mut is_any_missing = false;
        for &index in indexes {
            let is_present = |file: &BlobFile| {
                index < count_chunks(file.blob.size)
                    && partial.is_none_or(|transfer| transfer.present.contains(index))
            };
            match file.filter(is_present) {
                Some(file) => self.effects.push_back(Effect::SendChunk { link, file, index }),
                None => is_any_missing = true,
            }
        }
        if is_any_missing {
            let availability = self.get_availability(&blob_hash);
            let availability = availability.unwrap_or(Availability::Partial(ChunkSet::new()));
            self.send(link, Message::Have(vec![(blob_hash, availability)]));
        }
    }

    /// Asks a new peer about every blob that is being fetched.
    pub(crate) fn send_wants(&mut self, link: LinkId) {
        let hashes: Vec<_> = self.blobs.transfers.keys().copied().collect();
        for batch in hashes.chunks(MAX_HASHES_PER_MESSAGE) {
            self.send(link, Message::Want(batch.to_vec()));
        }
    }

    pub(super) fn broadcast_new_wants(&mut self) {
        let mut hashes = std::mem::take(&mut self.blobs.scheduler.new_wants);
        hashes.retain(|hash| self.blobs.transfers.contains_key(hash));
        for batch in hashes.chunks(MAX_HASHES_PER_MESSAGE) {
            self.broadcast(LinkId::LOCAL, &Message::Want(batch.to_vec()));
        }
    }

    /// Asks again about blobs without a useful holder, and then beyond the neighbors.
    pub(super) fn retry_idle_transfers(&mut self) {
        let (now, scheduler) = (self.now, &mut self.blobs.scheduler);
        let mut rescans = Vec::new();
        let mut needs_new_peer = false;
        for transfer in self.blobs.transfers.values_mut() {
            if transfer.has_failed && now >= transfer.suspended_until {
                scheduler.enqueue(transfer);
            }
            if now >= transfer.next_retry && (transfer.has_failed || !scheduler.is_queued(transfer))
            {
                transfer.retry_delay = (transfer.retry_delay * 2).min(MAX_RETRY_DELAY);
                transfer.next_retry = now + transfer.retry_delay;
                scheduler.new_wants.push(transfer.blob.hash);
                needs_new_peer |=
                    now > transfer.last_progress + STALL_TIMEOUT && transfer.holders.is_empty();
                // The read error that ended its verification may have been transient.
                if transfer.is_file_durable && transfer.present.is_empty() {
                    rescans.push(transfer.blob.hash);
                }
            }
        }
        rescans.into_iter().for_each(|hash| self.scan_blob(hash));
        if needs_new_peer {
            self.dial_random_member(|_, is_live| is_live);
        }
    }

    pub(crate) fn is_transfer_stalled(&self, hash: &Hash) -> bool {
        self.blobs.transfers.get(hash).is_none_or(|transfer| {
            let is_waiting_its_turn =
                self.blobs.scheduler.is_queued(transfer) && !transfer.has_failed;
            self.now > transfer.last_progress + STALL_TIMEOUT
                && !is_waiting_its_turn
                && transfer.phase != Phase::Verifying
        })
    }

    /// Returns how many chunks of `blob` this node has.
    pub(crate) fn count_present_chunks(&self, blob: &BlobRef) -> u64 {
        match self.blobs.transfers.get(&blob.hash) {
            Some(transfer) => transfer.present.len(),
            None => u64::from(count_chunks(blob.size)),
        }
    }

    /// Returns how long a transfer of the blob has made no progress, if there is one.
    pub fn get_transfer_idle_time(&self, hash: &Hash) -> Option<Duration> {
        self.blobs.transfers.get(hash).map(|transfer| self.now - transfer.last_progress)
    }
}
