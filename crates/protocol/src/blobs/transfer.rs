//! The life of one transfer, from the need for a blob to its verification.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_types::{BlobFile, BlobRef, Hash, MAX_BLOB_SIZE, count_chunks};

use super::route::Route;
use crate::{
    ChunkSet, Core, Effect, LinkId, Message,
    message::{Availability, Offer, OfferState},
};

const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
/// How long a transfer pauses after the disk refused it.
pub(super) const SUSPENSION: Duration = Duration::from_secs(1);
/// After this long without progress, a transfer looks for holders beyond the node's neighbors.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A blob that no node has supplied for this long is unavailable, and versions omit it. It outlasts
/// the restart of a holder and the repair of the overlay, and leaves 40 s of the 60 s to converge.
pub const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(20);
/// Converts a blob's size into a delay of its deadline, so that small blobs overtake large ones.
const NOMINAL_BYTES_PER_SECOND: f64 = 100e6;
/// A blob that a write waits for is this much more urgent than others.
const LEASE_PRIORITY: Duration = Duration::from_secs(2);

/// A replica waits at most this many backup delays before it imports a chunk itself.
const MAX_REPLICA_DISTANCE: u32 = 3;

pub(super) struct Transfer {
    pub blob: BlobRef,
    pub file_id: Option<u64>,
    pub phase: Phase,
    /// Whether the file was complete until a read failed, so that it may still be intact.
    pub was_held: bool,
    /// Whether chunks lay on the disk during a stall, so that they are read back at the end.
    was_resumed: bool,
    pub present: ChunkSet,
    pub requested: ChunkSet,
    /// The chunks that neighbors in this region have not been told of.
    pub unannounced: Vec<u32>,
    pub holders: BTreeMap<LinkId, Availability>,
    /// The link to the node that is seeding the blob.
    pub seed_link: Option<LinkId>,
    /// By chunk, the peers that requested it before it arrived, and their names for the blob.
    pub waiting_peers: BTreeMap<u32, Vec<(LinkId, Hash)>>,
    pub route: Route,
    /// False while `blob.hash` is the key of an upload.
    pub is_sealed: bool,
    /// Whether `deadline` includes [`LEASE_PRIORITY`].
    is_urgent: bool,
    /// Transfers are served in ascending order of this time.
    pub deadline: Duration,
    pub last_progress: Duration,
    /// Whether a request or the disk has failed since the last progress.
    pub has_failed: bool,
    pub suspended_until: Duration,
    /// Whether it has no file because the disk is full.
    pub lacks_space: bool,
    /// Whether the alarm was raised since the last progress.
    pub is_unavailable: bool,
    retry_delay: Duration,
    next_retry: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    /// A client of this node is writing the file.
    Uploading,
    Unallocated,
    Creating,
    Receiving,
    /// Waiting for `FileChecked` or `FileScanned`.
    Verifying,
}

pub(super) fn get_nominal_duration(blob: &BlobRef) -> Duration {
    Duration::from_secs_f64(blob.size as f64 / NOMINAL_BYTES_PER_SECOND)
}

impl Transfer {
    fn new(blob: BlobRef, route: Route, now: Duration) -> Self {
        Self {
            blob,
            file_id: None,
            phase: Phase::Unallocated,
            was_held: false,
            was_resumed: false,
            present: ChunkSet::new(),
            requested: ChunkSet::new(),
            unannounced: Vec::new(),
            holders: BTreeMap::new(),
            seed_link: None,
            waiting_peers: BTreeMap::new(),
            route,
            is_sealed: true,
            is_urgent: false,
            deadline: now + LEASE_PRIORITY + get_nominal_duration(&blob),
            last_progress: now,
            has_failed: false,
            suspended_until: now,
            lacks_space: false,
            is_unavailable: false,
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

    pub fn is_being_checked(&self) -> bool {
        self.phase == Phase::Verifying
    }

    /// Returns the effect that verifies the blob, if it has just become complete.
    fn start_check(&mut self) -> Option<Effect> {
        let is_complete = self.present.len() == u64::from(count_chunks(self.blob.size));
        let file = self
            .get_file()
            .filter(|_| is_complete && self.is_sealed && self.phase == Phase::Receiving)?;
        self.phase = Phase::Verifying;
        Some(if self.was_resumed { Effect::ScanFile(file) } else { Effect::CheckFile(file) })
    }

    pub fn record_progress(&mut self, now: Duration) {
        self.was_resumed |= self.present.len() > 1 && now > self.last_progress + STALL_TIMEOUT;
        self.last_progress = now;
        self.has_failed = false;
        self.is_unavailable = false;
        self.retry_delay = MIN_RETRY_DELAY;
        self.next_retry = now + MIN_RETRY_DELAY;
    }
}

impl Core {
    fn is_fetch_needed(&self, blob: &BlobRef) -> bool {
        blob.size <= MAX_BLOB_SIZE
            && !self.blobs.is_held(&blob.hash)
            && !self.blobs.transfers.contains_key(&blob.hash)
    }

    /// Starts fetching the blob, unless it is held or being fetched.
    pub(crate) fn fetch_blob(&mut self, blob: BlobRef, is_leased: bool) {
        if self.is_fetch_needed(&blob) {
            let route = self.create_route(blob.hash.get_prefix(), blob.size);
            let transfer = Transfer::new(blob, route, self.now);
            self.blobs.transfers.insert(blob.hash, transfer);
            self.blobs.scheduler.new_wants.push(blob.hash);
        }
        // Without an offer, no other node of the region is importing a blob that has no record yet.
        let max_distance = if self.is_offered(&blob.hash) { MAX_REPLICA_DISTANCE } else { 0 };
        if let Some(transfer) = self.blobs.transfers.get_mut(&blob.hash).filter(|_| is_leased) {
            transfer.route.limit_distances(max_distance);
            if max_distance == 0 && !std::mem::replace(&mut transfer.is_urgent, true) {
                self.blobs
                    .scheduler
                    .set_deadline(transfer, transfer.deadline.saturating_sub(LEASE_PRIORITY));
            }
        }
    }

    /// No `Want` is needed: every neighbor has the offer before it has a chunk, and announces them all.
    pub(super) fn fetch_offered_blob(&mut self, blob: BlobRef, offer: &Offer) {
        if self.is_fetch_needed(&blob) {
            let route = self.create_offer_route(offer);
            let is_sealed = offer.state != OfferState::Uploading;
            let transfer = Transfer { is_sealed, ..Transfer::new(blob, route, self.now) };
            self.blobs.scheduler.enqueue(&transfer);
            self.blobs.transfers.insert(blob.hash, transfer);
        }
    }

    /// Continues the transfer of an upload under its hash, unless that blob is already further along.
    pub(super) fn rename_transfer(&mut self, key: Hash, hash: Hash) {
        if let Some(seeding) = self.blobs.seedings.remove(&key) {
            self.blobs.seedings.insert(hash, seeding);
        }
        if self.blobs.unannounced.remove(&key) {
            self.blobs.unannounced.insert(hash);
        }
        let Some(transfer) = self.blobs.transfers.get(&key) else { return };
        let (phase, present_count) = (transfer.phase, transfer.present.len());
        let other = self.blobs.transfers.get(&hash);
        let is_redundant = self.blobs.is_held(&hash)
            || other.is_some_and(|other| {
                other.get_file().is_some_and(|file| self.blobs.is_being_repaired(file))
                    || other.present.len() >= present_count
            });
        if is_redundant {
            let file = self.remove_transfer(&key).and_then(|transfer| transfer.get_file());
            return self
                .effects
                .extend(file.filter(|_| phase != Phase::Uploading).map(Effect::DeleteFile));
        }
        let replaced_file = self.remove_transfer(&hash).and_then(|other| other.get_file());
        self.effects.extend(replaced_file.map(Effect::DeleteFile));
        let Some(mut transfer) = self.blobs.transfers.remove(&key) else { return };
        self.blobs.scheduler.rename_transfer(&mut transfer, hash);
        transfer.is_sealed = true;
        self.effects.extend(transfer.start_check());
        self.blobs.transfers.insert(hash, transfer);
    }

    /// Creates a transfer for an existing file. One that was held is presumed complete until it is scanned.
    pub(super) fn resume_transfer(&mut self, file: BlobFile, was_held: bool) -> &mut Transfer {
        let mut transfer = Transfer::new(file.blob, Route::new(file.blob.size), self.now);
        transfer.file_id = Some(file.file_id);
        transfer.phase = Phase::Receiving;
        transfer.was_held = was_held;
        if was_held {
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
            transfer.was_held = false;
            transfer.phase = Phase::Unallocated;
        }
        transfer.present = valid_chunks.unwrap_or_default();
        self.blobs.scheduler.enqueue(transfer);
        self.blobs.scheduler.new_wants.push(hash);
    }

    pub(super) fn delay_transfer(&mut self, hash: Hash) {
        if let Some(transfer) = self.blobs.transfers.get_mut(&hash) {
            transfer.suspended_until = self.now + SUSPENSION;
            transfer.has_failed = true;
        }
    }

    pub(super) fn suspend_transfer(&mut self, hash: Hash) {
        self.delay_transfer(hash);
        self.fail_blob_leases(&hash);
    }

    pub(super) fn remove_transfer(&mut self, hash: &Hash) -> Option<Transfer> {
        let transfer = self.blobs.transfers.remove(hash)?;
        self.blobs.scheduler.remove_transfer(&transfer);
        Some(transfer)
    }

    pub(crate) fn handle_file_created(&mut self, file: BlobFile) {
        let file = self.blobs.resolve_file(file);
        let Some(transfer) = self.blobs.get_transfer(file) else {
            return self.emit(Effect::DeleteFile(file));
        };
        (transfer.phase, transfer.lacks_space) = (Phase::Receiving, false);
        self.blobs.scheduler.is_dirty = true;
    }

    pub(crate) fn handle_file_unwritable(&mut self, file: BlobFile) {
        let file = self.blobs.resolve_file(file);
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
        let transfer = self.blobs.transfers.get(&self.blobs.offers.resolve_key(*blob_hash))?;
        let is_needed = transfer.phase == Phase::Receiving
            && index < count_chunks(transfer.blob.size)
            && !transfer.present.contains(index);
        transfer.get_file().filter(|_| is_needed)
    }

    pub(crate) fn handle_chunk_stored(&mut self, link: LinkId, file: BlobFile, index: u32) {
        let (now, file) = (self.now, self.blobs.resolve_file(file));
        self.finish_chunk_request(link, file.blob.hash, index);
        let Some(transfer) = self.blobs.get_transfer(file) else { return };

        if transfer.phase == Phase::Receiving && transfer.present.insert(index) {
            transfer.record_progress(now);
            if let Some(stripe) = transfer.route.get_stripe(index) {
                stripe.blocked_since = None;
            }
            let check = transfer.start_check();
            self.blobs.scheduler.is_dirty = true;
            self.announce_chunks(file.blob.hash, &[index]);
            self.effects.extend(check);
        }
    }

    pub(crate) fn handle_chunk_corrupt(&mut self, link: LinkId, file: BlobFile, index: u32) {
        let file = self.blobs.resolve_file(file);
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

    /// Asks again about blobs without a useful holder, and then beyond the neighbors.
    pub(super) fn retry_idle_transfers(&mut self) {
        let (now, scheduler) = (self.now, &mut self.blobs.scheduler);
        let mut rescans = Vec::new();
        let mut needs_new_peer = false;
        for transfer in
            self.blobs.transfers.values_mut().filter(|transfer| transfer.phase != Phase::Uploading)
        {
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
                if transfer.was_held {
                    rescans.push(transfer.blob.hash);
                }
            }
        }
        rescans.into_iter().for_each(|hash| self.scan_blob(hash));
        if needs_new_peer {
            self.dial_random_member(|_, is_live| is_live);
        }
    }

    /// Returns whether no peer has supplied a chunk of the blob for `timeout`, and none is about to.
    /// The time before the catch-up does not count: a resumed transfer may have had no peer to ask.
    pub(crate) fn is_transfer_idle(&self, hash: &Hash, timeout: Duration) -> bool {
        let Some(transfer) = self.blobs.transfers.get(hash) else {
            return !self.blobs.is_held(hash);
        };
        let has_usable_holder = self.blobs.scheduler.is_queued(transfer) && !transfer.has_failed;
        self.now > transfer.last_progress.max(self.blobs.recovery.start_time) + timeout
            && !has_usable_holder
            && transfer.phase != Phase::Verifying
    }

    pub(super) fn report_unavailable_blobs(&mut self) {
        let transfers = self.blobs.transfers.iter().filter(|(hash, transfer)| {
            !transfer.is_unavailable
                && self.is_caught_up()
                && self.is_transfer_idle(hash, UNAVAILABLE_TIMEOUT)
                && self.pools.is_referenced(hash)
        });
        for hash in transfers.map(|(hash, _)| *hash).collect::<Vec<_>>() {
            if !self.lacks_space_for_blob(&hash) {
                tracing::error!(payload_hash = %hash, "no reachable node supplies a payload");
            }
            self.blobs.transfers.entry(hash).and_modify(|transfer| transfer.is_unavailable = true);
        }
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
