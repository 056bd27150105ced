//! The blobs that this node holds: bases, payloads and pinned models.
//!
//! A held blob has been verified against its hash, and becomes durable with an fsync. One that fails
//! a later verification is demoted to a transfer and keeps its valid chunks, so two damaged copies
//! can repair each other. [`Blobs`] tracks the files, and [`Collector`] deletes each that has no [`Hold`].

mod backfill;
mod backfill_copies;
mod backfill_search;
mod collector;
#[cfg(test)]
mod collector_tests;
mod deletion;
mod dependencies;
mod durability;
mod eviction;
mod headroom;
mod hold;
mod link_space;
mod permanent;
mod pins;
mod prefetch;
mod rebases;
mod recovery;
mod retention;
mod scrub;
#[cfg(test)]
mod tests;
mod tuning;
mod undecoded;

use std::{collections::BTreeMap, time::Duration};

use mergemesh_types::{BlobFile, PayloadId};

pub use self::permanent::PermanentBlobs;
pub(crate) use self::{
    backfill::UnlinkedMembers,
    backfill_copies::Deferral,
    collector::Collector,
    deletion::{ConfirmedFiles, DeletionEvidence},
    dependencies::{DependencyIndex, RemovedLinks, collect_reachable_ids},
    durability::{SyncOutcome, VerificationTimes},
    hold::{BlobUsers, CollectorView, Hold},
};
pub use self::{
    dependencies::DependencyProblem,
    headroom::DiskUsage,
    hold::EvictionScope,
    pins::RollbackGaps,
    rebases::RebaseCause,
    retention::{RetentionAge, RetentionConfig},
    tuning::MAX_HELD_LINK_COUNT,
};
use self::{
    durability::SyncQueue,
    recovery::Recovery,
    scrub::Scrub,
    undecoded::{RepeatedDecoding, UndecodedBlobs},
};
use crate::{Effect, context::Context};

pub(crate) struct Blobs {
    held: BTreeMap<PayloadId, HeldBlob>,
    held_size: u64,
    dependencies: DependencyIndex,
    removed_links: RemovedLinks,
    /// The file of each blob that was durable until a read failed, and has not been fsynced since.
    /// It may be a replica's copy and still intact, so only a durable file replaces it.
    repaired_files: BTreeMap<PayloadId, u64>,
    /// Whether a read error hides the blob of a file since the start.
    pub has_unidentified_files: bool,
    undecoded: UndecodedBlobs,
    syncs: SyncQueue,
    scrub: Scrub,
    recovery: Recovery,
}

struct HeldBlob {
    file: BlobFile,
    durability: Durability,
    is_scanning: bool,
    /// It is `None` for a file that was durable at the start.
    held_at: Option<Duration>,
    /// When this process last verified all of the file.
    verified_at: Option<Duration>,
    repeated_decoding: RepeatedDecoding,
}

impl HeldBlob {
    fn new(file: BlobFile, durability: Durability, held_at: Option<Duration>) -> Self {
        let (verified_at, repeated_decoding) = (held_at, RepeatedDecoding::NotStarted);
        Self { file, durability, is_scanning: false, held_at, verified_at, repeated_decoding }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Durability {
    Unsynced,
    Syncing,
    Durable,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum ScanOutcome {
    Verified,
    /// The held file must be demoted.
    Corrupt,
    NotHeld,
}

/// What other components may read.
impl Blobs {
    pub fn is_held(&self, payload_id: &PayloadId) -> bool {
        self.held.contains_key(payload_id)
    }

    pub fn get_file(&self, payload_id: &PayloadId) -> Option<BlobFile> {
        self.held.get(payload_id).map(|held| held.file)
    }

    pub fn iter_payload_ids(&self) -> impl ExactSizeIterator<Item = PayloadId> {
        self.held.keys().copied()
    }

    pub fn get_held_size(&self) -> u64 {
        self.held_size
    }

    pub fn is_being_repaired(&self, file: BlobFile) -> bool {
        self.repaired_files.get(&file.get_payload_id()) == Some(&file.file_id)
    }
}

impl Blobs {
    /// `own_key` spreads the fsyncs of different nodes over time.
    pub fn new(own_key: u64, scrub_interval: Duration) -> Self {
        Self {
            held: BTreeMap::new(),
            held_size: 0,
            dependencies: DependencyIndex::default(),
            removed_links: RemovedLinks::new(),
            repaired_files: BTreeMap::new(),
            has_unidentified_files: false,
            undecoded: UndecodedBlobs::default(),
            syncs: SyncQueue::new(own_key),
            scrub: Scrub::new(scrub_interval),
            recovery: Recovery::default(),
        }
    }

    fn get_held(&mut self, file: BlobFile) -> Option<&mut HeldBlob> {
        self.held.get_mut(&file.get_payload_id()).filter(|held| held.file == file)
    }

    /// Holds a file that was durable at the start.
    pub fn restore_file(&mut self, file: BlobFile) {
        self.insert_held(HeldBlob::new(file, Durability::Durable, None));
    }

    /// Holds a file that has just been verified. Returns the held file that it replaces, which the caller
    /// must keep as an alternate copy.
    pub fn hold_file(
        &mut self,
        context: &mut Context,
        file: BlobFile,
        is_durable: bool,
    ) -> Option<BlobFile> {
        let payload_id = file.get_payload_id();
        let durability = if is_durable { Durability::Durable } else { Durability::Unsynced };
        let held = HeldBlob::new(file, durability, Some(context.now));
        tracing::debug!(blob = ?payload_id, "held");
        let replaced = self.insert_held(held).filter(|other| *other != file);
        if is_durable {
            context.confirmed_files.insert_file(file);
            self.end_repair_and_recovery(&payload_id);
        } else {
            self.syncs.schedule_sync(payload_id, context.now);
        }
        replaced
    }

    fn end_repair_and_recovery(&mut self, payload_id: &PayloadId) {
        self.repaired_files.remove(payload_id);
        self.recovery.remove_blob(payload_id);
    }

    /// Stops holding `file` without deleting it. Returns whether it was held.
    pub fn demote_file(&mut self, file: BlobFile) -> bool {
        let Some(held) = self.get_held(file) else { return false };
        if held.durability == Durability::Durable {
            self.repaired_files.insert(file.get_payload_id(), file.file_id);
        }
        self.remove_held(&file.get_payload_id());
        true
    }

    /// Notes that the partial `file` of an earlier process is unreadable. That process may have been repairing it.
    pub fn keep_unreadable_file(&mut self, file: BlobFile) {
        self.repaired_files.entry(file.get_payload_id()).or_insert(file.file_id);
    }

    /// Deletes the held file, or else `partial_file`.
    pub fn delete_blob(
        &mut self,
        context: &mut Context,
        payload_id: &PayloadId,
        partial_file: Option<BlobFile>,
    ) {
        debug_assert!(
            self.iter_dependents(payload_id).next().is_none(),
            "a held file depends on {payload_id:?}"
        );
        self.end_repair_and_recovery(payload_id);
        self.undecoded.remove_payload(*payload_id);
        self.scrub.remove_unverified_rebase(payload_id);
        if let Some(file) = self.remove_held(payload_id).or(partial_file) {
            context.delete_file(file, DeletionEvidence::Unneeded);
        }
    }

    /// Makes the next write that leases the held `file` read it back.
    pub fn require_scan(&mut self, file: BlobFile) {
        self.get_held(file).into_iter().for_each(|held| held.verified_at = None);
    }

    /// Verifies the held file again, on the device. It stays available meanwhile.
    pub fn scan_blob(&mut self, context: &mut Context, payload_id: &PayloadId) {
        if let Some(held) = self.held.get_mut(payload_id)
            && !std::mem::replace(&mut held.is_scanning, true)
        {
            context.emit_effect(Effect::ScrubFile(held.file));
        }
    }

    pub fn handle_file_scanned(
        &mut self,
        context: &Context,
        file: BlobFile,
        is_intact: bool,
    ) -> ScanOutcome {
        let Some(held) = self.get_held(file) else { return ScanOutcome::NotHeld };
        held.is_scanning = false;
        if !is_intact {
            return ScanOutcome::Corrupt;
        }
        held.verified_at = Some(context.now);
        ScanOutcome::Verified
    }
}
