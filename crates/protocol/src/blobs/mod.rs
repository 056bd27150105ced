//! The blobs on this node: bases and payloads.
//!
//! A blob that the node needs is either being transferred or held. A held blob has been verified
//! against its hash, and becomes durable with an fsync. One that fails a later verification becomes
//! a transfer again and keeps its valid chunks, so two damaged copies can repair each other.

mod exchange;
mod garbage;
mod offer;
mod recovery;
mod retention;
mod route;
mod scheduler;
mod scrub;
mod seeding;
mod selection;
mod space;
mod transfer;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use mergemesh_types::{BlobFile, Hash, count_chunks};

use self::{
    offer::Offers,
    recovery::Recovery,
    retention::Retention,
    scheduler::Scheduler,
    scrub::Scrub,
    seeding::Seeding,
    transfer::{Phase, Transfer},
};
pub use self::{retention::RetentionConfig, space::MAX_SPACE_WAIT, transfer::UNAVAILABLE_TIMEOUT};
use crate::{
    ChunkSet, Core, Effect,
    message::{Availability, OfferState},
};

/// A blob that no write waits for is fsynced this much later, off the path to publication.
const SYNC_DELAY: Duration = Duration::from_secs(1);
/// Each node adds its own share of this, so that nodes on one disk do not all fsync a blob at once.
const MAX_SYNC_OFFSET_MS: u64 = 4000;
const MAX_BACKGROUND_SYNCS: usize = 4;
/// A blob without a record at the start is kept this long, in case its record is recovered.
const ORPHAN_RETENTION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Blobs {
    held: BTreeMap<Hash, HeldBlob>,
    /// The file of each blob that was durable until a read failed, and has not been fsynced since.
    /// It may be a replica's copy and still intact, so only a durable file replaces it.
    repaired_files: BTreeMap<Hash, u64>,
    /// Second durable files of a blob at the start, until they are scanned. A power loss can bring
    /// back a corrupt file beside the one that replaced it.
    duplicate_files: BTreeSet<BlobFile>,
    transfers: BTreeMap<Hash, Transfer>,
    scheduler: Scheduler,
    offers: Offers,
    seedings: BTreeMap<Hash, Seeding>,
    /// Transfers with chunks that peers in other regions have not been told of.
    unannounced: BTreeSet<Hash>,
    next_remote_announcement: Duration,
    sync_queue: VecDeque<(Duration, Hash)>,
    /// The ids of the files with a `SyncFile` in progress. Each has one at most, so that a
    /// `FileSynced` from before a repair is never taken for one from after it.
    syncing_file_ids: BTreeSet<u64>,
    /// Blobs that may be unneeded, with the time at which to check.
    garbage: BTreeMap<Hash, Duration>,
    is_review_due: bool,
    retention: Retention,
    scrub: Scrub,
    recovery: Recovery,
    next_stall_check: Duration,
}

struct HeldBlob {
    file: BlobFile,
    durability: Durability,
    is_scanning: bool,
    /// When this process last verified all of the file.
    verified_at: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Durability {
    Unsynced,
    Syncing,
    Durable,
}

impl Blobs {
    pub fn is_busy(&self) -> bool {
        self.scheduler.is_busy() || !self.seedings.is_empty() || !self.unannounced.is_empty()
    }

    pub fn is_held(&self, hash: &Hash) -> bool {
        self.held.contains_key(hash)
    }

    /// Returns whether the blob is needed, and no node has supplied it for [`UNAVAILABLE_TIMEOUT`].
    pub fn is_unavailable(&self, hash: &Hash) -> bool {
        match self.transfers.get(hash) {
            Some(transfer) => transfer.is_unavailable,
            // A record may name a blob above the size limit, which is never fetched.
            None => !self.is_held(hash),
        }
    }

    pub fn iter_unavailable(&self) -> impl Iterator<Item = Hash> {
        self.transfers.iter().filter(|(_, transfer)| transfer.is_unavailable).map(|(hash, _)| *hash)
    }

    fn is_being_repaired(&self, file: BlobFile) -> bool {
        self.repaired_files.get(&file.blob.hash) == Some(&file.file_id)
    }

    fn record_durability(&mut self, hash: &Hash) {
        self.repaired_files.remove(hash);
        self.recovery.pending_blobs.remove(hash);
    }

    fn get_held(&mut self, file: BlobFile) -> Option<&mut HeldBlob> {
        self.held.get_mut(&file.blob.hash).filter(|held| held.file == file)
    }

    /// Returns the current description of a file that was named before its offer was sealed.
    fn resolve_file(&self, mut file: BlobFile) -> BlobFile {
        file.blob.hash = self.offers.resolve_key(file.blob.hash);
        file
    }

    fn get_transfer(&mut self, file: BlobFile) -> Option<&mut Transfer> {
        self.transfers.get_mut(&file.blob.hash).filter(|transfer| transfer.get_file() == Some(file))
    }
}

impl Core {
    /// Returns the file of a blob that this node holds and has verified.
    pub fn get_file(&self, blob_hash: &Hash) -> Option<BlobFile> {
        self.blobs.held.get(blob_hash).map(|held| held.file)
    }

    /// Returns `file` under its blob's hash, if it has the key of an upload that has ended.
    pub fn resolve_file(&self, file: BlobFile) -> BlobFile {
        self.blobs.resolve_file(file)
    }

    /// Returns whether any file of the blob exists, complete or not.
    pub fn has_any_file(&self, blob_hash: &Hash) -> bool {
        let transfer = self.blobs.transfers.get(blob_hash);
        self.blobs.is_held(blob_hash)
            || transfer.is_some_and(|transfer| transfer.get_file().is_some())
    }

    /// Returns the number of blobs that are held, and the number being transferred.
    pub fn count_blobs(&self) -> (usize, usize) {
        (self.blobs.held.len(), self.blobs.transfers.len())
    }

    /// Returns the number of the pool's live contributions whose payloads are being fetched.
    pub fn count_missing_payloads(&self, pool_id: &Hash) -> usize {
        self.pools.get_pool(pool_id).map_or(0, |pool| {
            self.blobs
                .transfers
                .keys()
                .filter(|hash| pool.contributions.get_live(hash).is_some())
                .count()
        })
    }

    /// Returns how many of the pool's other files are being fetched: its base, its config and
    /// tokenizer files, and the models and manifests of its pins.
    pub fn count_missing_files(&self, pool_id: &Hash) -> usize {
        let Some(pool) = self.pools.get_pool(pool_id) else { return 0 };
        let base = pool.get_definition().map(|definition| definition.base.hash);
        let is_pool_file = |hash: &&Hash| {
            base == Some(**hash)
                || pool.iter_files().any(|(_, files)| files.bundle.hash == **hash)
                || pool.pins.is_referenced(hash)
        };
        self.blobs.transfers.keys().filter(is_pool_file).count()
    }

    pub(crate) fn restore_files(
        &mut self,
        durable_files: Vec<BlobFile>,
        partial_files: Vec<BlobFile>,
    ) {
        let durable = durable_files.into_iter().map(|file| (file, true));
        for (file, is_durable) in durable.chain(partial_files.into_iter().map(|file| (file, false)))
        {
            let hash = file.blob.hash;
            if self.has_any_file(&hash) {
                let is_kept = is_durable && self.blobs.duplicate_files.insert(file);
                self.emit(if is_kept { Effect::ScanFile(file) } else { Effect::DeleteFile(file) });
                continue;
            } else if is_durable {
                let durability = Durability::Durable;
                let held = HeldBlob { file, durability, is_scanning: false, verified_at: None };
                self.blobs.held.insert(hash, held);
            } else {
                self.resume_transfer(file, false).phase = Phase::Verifying;
                self.emit(Effect::ScanFile(file));
            }
            self.blobs.garbage.insert(hash, self.now + ORPHAN_RETENTION);
        }
    }

    fn hold_blob(&mut self, file: BlobFile, is_durable: bool) {
        let hash = file.blob.hash;
        let durability = if is_durable { Durability::Durable } else { Durability::Unsynced };
        let held = HeldBlob { file, durability, is_scanning: false, verified_at: Some(self.now) };
        tracing::debug!(blob = ?hash, "held");
        let transfer = self.remove_transfer(&hash);
        let replaced_transfer = transfer.as_ref().and_then(Transfer::get_file);
        let replaced_held = self.blobs.held.insert(hash, held).map(|held| held.file);
        if let Some(replaced) = replaced_held.or(replaced_transfer).filter(|other| *other != file) {
            self.emit(Effect::DeleteFile(replaced));
        }
        if is_durable {
            self.blobs.record_durability(&hash);
        } else {
            let offset = Duration::from_millis(self.membership.own_key % MAX_SYNC_OFFSET_MS);
            self.blobs.sync_queue.push_back((self.now + SYNC_DELAY + offset, hash));
        }
        if let Some(transfer) = transfer {
            for (index, peers) in transfer.waiting_peers {
                let sends = peers.into_iter().map(|(link, requested_hash)| Effect::SendChunk {
                    link,
                    file,
                    index,
                    requested_hash,
                });
                self.effects.extend(sends);
            }
            let complete = transfer
                .holders
                .iter()
                .filter(|(_, availability)| **availability == Availability::Complete);
            self.announce_blob(hash, &complete.map(|(link, _)| *link).collect::<Vec<_>>());
        }
        self.handle_blob_held(hash);
        self.advance_blob_leases(&hash);
    }

    pub(crate) fn handle_file_uploaded(
        &mut self,
        file: BlobFile,
        is_durable: bool,
        upload_key: Option<Hash>,
    ) {
        let hash = file.blob.hash;
        if let Some(key) = upload_key {
            self.update_own_offer(key, OfferState::Sealed(hash));
        }
        self.hold_blob(file, is_durable);
        self.release_blob(hash);
    }

    /// Turns a held blob back into a transfer.
    fn demote_blob(&mut self, hash: Hash) {
        let Some(held) = self.blobs.held.remove(&hash) else { return };
        if held.durability == Durability::Durable {
            self.blobs.repaired_files.insert(hash, held.file.file_id);
        }
        self.resume_transfer(held.file, true);
        self.handle_blob_lost(hash);
        self.release_blob(hash);
    }

    pub(crate) fn handle_file_unreadable(&mut self, file: BlobFile) {
        let file = self.blobs.resolve_file(file);
        if self.blobs.get_held(file).is_some() {
            self.demote_blob(file.blob.hash);
        }
        if self.blobs.get_transfer(file).is_some() {
            self.scan_blob(file.blob.hash);
        }
    }

    /// Verifies the blob's file again. A held blob stays available meanwhile.
    pub(crate) fn scan_blob(&mut self, hash: Hash) {
        if let Some(held) = self.blobs.held.get_mut(&hash) {
            if !std::mem::replace(&mut held.is_scanning, true) {
                self.effects.push_back(Effect::ScanFile(held.file));
            }
        } else if let Some(transfer) = self.blobs.transfers.get_mut(&hash)
            && let (Phase::Receiving, Some(file)) = (transfer.phase, transfer.get_file())
        {
            transfer.phase = Phase::Verifying;
            self.emit(Effect::ScanFile(file));
        }
    }

    pub(crate) fn handle_file_scanned(&mut self, file: BlobFile, valid_chunks: Option<ChunkSet>) {
        // A scan under an upload key compared the bytes with the wrong hash.
        if self.blobs.resolve_file(file) != file {
            return self.emit(Effect::ScanFile(self.blobs.resolve_file(file)));
        }
        let (hash, now) = (file.blob.hash, self.now);
        let valid_count = valid_chunks.as_ref().map_or(0, ChunkSet::len);
        let is_intact = valid_count == u64::from(count_chunks(file.blob.size));
        if self.blobs.duplicate_files.remove(&file) {
            return if is_intact && self.has_any_file(&hash) {
                self.hold_blob(file, true)
            } else {
                self.emit(Effect::DeleteFile(file))
            };
        }
        if let Some(held) = self.blobs.get_held(file) {
            held.is_scanning = false;
            if is_intact {
                held.verified_at = Some(now);
                self.advance_blob_leases(&hash);
            } else {
                self.demote_blob(hash);
            }
        }
        if let Some(transfer) = self.blobs.get_transfer(file) {
            if is_intact {
                // The scan may have seen a repaired chunk whose `ChunkStored` is still to come.
                self.hold_blob(file, false);
            } else {
                if valid_count < transfer.present.len() {
                    tracing::warn!(blob = %hash, "payload file is corrupt; fetching the damaged chunks");
                    self.counters.corrupt_files += 1;
                }
                self.restart_transfer(hash, valid_chunks);
            }
        }
        self.advance_scrub();
    }

    /// Starts the work that makes the blob durable, and verified since `verified_after`. Returns
    /// whether it is both.
    pub(crate) fn secure_blob(&mut self, hash: Hash, verified_after: Duration) -> bool {
        let Some(held) = self.blobs.held.get(&hash) else { return false };
        let is_verified = held.verified_at >= Some(verified_after);
        let is_durable = held.durability == Durability::Durable;
        if !is_verified {
            self.scan_blob(hash);
        }
        self.sync_blob(hash);
        is_verified && is_durable
    }

    fn sync_blob(&mut self, hash: Hash) {
        let held = self.blobs.held.get_mut(&hash);
        if let Some(held) = held.filter(|held| held.durability == Durability::Unsynced)
            && self.blobs.syncing_file_ids.insert(held.file.file_id)
        {
            held.durability = Durability::Syncing;

            self.effects.push_back(Effect::SyncFile(held.file));
        }
    }

    fn start_background_syncs(&mut self) {
        // Once the first versions are published, only these fsyncs delay the node's readiness.
        let is_urgent = self.is_recovering() && self.has_published_initial_pools();
        let horizon = if is_urgent { Duration::MAX } else { self.now };
        while self.blobs.syncing_file_ids.len() < MAX_BACKGROUND_SYNCS
            && let Some((_, hash)) = self.blobs.sync_queue.pop_front_if(|(due, _)| *due <= horizon)
        {
            self.sync_blob(hash);
        }
    }

    pub(crate) fn handle_file_synced(&mut self, file: BlobFile, is_durable: bool) {
        let hash = file.blob.hash;
        self.blobs.syncing_file_ids.remove(&file.file_id);
        if !is_durable {
            // The kernel may have dropped the pages, and a second fsync would report success.
            if self.blobs.get_held(file).is_some() {
                self.demote_blob(hash);
            }
            if self.blobs.get_transfer(file).is_some() {
                if self.blobs.is_being_repaired(file) {
                    // The driver has dropped the cached pages, so a scan finds what the disk holds.
                    self.scan_blob(hash);
                } else {
                    self.restart_transfer(hash, None);
                }
                self.suspend_transfer(hash);
            }
        } else if let Some(held) = self.blobs.get_held(file) {
            // A repair during the fsync resets the state, since its chunks may not be covered.
            if held.durability == Durability::Syncing {
                held.durability = Durability::Durable;
                self.blobs.record_durability(&hash);
                self.advance_blob_leases(&hash);
            } else {
                self.sync_blob(hash);
            }
        }
        self.start_background_syncs();
    }

    pub(crate) fn tick_blobs(&mut self) {
        self.hedge_chunk_requests();
        self.flush_announcements();
        for hash in self.blobs.seedings.keys().copied().collect::<Vec<_>>() {
            self.advance_seeding(hash, &[]);
        }
        self.start_background_syncs();
        if self.now >= self.blobs.next_stall_check {
            self.blobs.next_stall_check = self.now + Duration::from_millis(400);
            self.renew_and_expire_offers();
            self.report_unavailable_blobs();
            self.drop_unavailable_recovery_blobs();
            self.retry_idle_transfers();
            self.collect_garbage();
            self.advance_scrub();
        }
    }
}
