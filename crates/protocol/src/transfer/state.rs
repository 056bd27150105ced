//! The state of one transfer.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_types::{BlobFile, PayloadId, StoredBlob, count_chunks};

use super::{
    route::Route,
    tuning::{
        LEASE_PRIORITY, MIN_RETRY_DELAY, NOMINAL_BYTES_PER_SECOND, STALL_TIMEOUT,
        UNAVAILABLE_TIMEOUT,
    },
};
use crate::{ChunkSet, Effect, LinkId, wire::Availability};

pub(super) struct Transfer {
    pub blob: StoredBlob,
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
    pub waiting_peers: BTreeMap<u32, Vec<(LinkId, PayloadId)>>,
    pub route: Route,
    /// False while the payload id is the provisional one of an upload.
    pub is_sealed: bool,
    /// Whether `deadline` includes [`LEASE_PRIORITY`].
    pub is_urgent: bool,
    /// Transfers are served in ascending order of this time.
    pub deadline: Duration,
    pub last_progress: Duration,
    /// Whether a request or the disk has failed since the last progress.
    pub has_failed: bool,
    pub suspended_until: Duration,
    /// Whether it has no file because the disk is full.
    pub lacks_space: bool,
    /// When the disk last refused the blob although peers had announced all its missing chunks.
    /// It is cleared after [`UNAVAILABLE_TIMEOUT`].
    pub refused_at: Option<Duration>,
    /// Whether the alarm was raised since the last progress.
    pub is_unavailable: bool,
    pub retry_delay: Duration,
    pub next_retry: Duration,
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

pub(super) fn get_nominal_duration(blob: &StoredBlob) -> Duration {
    Duration::from_secs_f64(blob.size as f64 / NOMINAL_BYTES_PER_SECOND)
}

impl Transfer {
    pub fn new(blob: StoredBlob, route: Route, now: Duration) -> Self {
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
            refused_at: None,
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

    pub fn are_missing_chunks_announced(&self) -> bool {
        let missing = self.get_all_chunks() - &self.present;
        let remove_announced =
            |missing: ChunkSet, holder: &Availability| &missing - holder.select_chunks(&missing);
        self.holders.values().fold(missing, remove_announced).is_empty()
    }

    /// Returns whether the transfer has had no progress for so long that its searches are rationed.
    pub fn is_dormant(&self, now: Duration) -> bool {
        now > self.last_progress + UNAVAILABLE_TIMEOUT
    }

    pub fn is_being_checked(&self) -> bool {
        self.phase == Phase::Verifying
    }

    /// Returns the effect that verifies the blob, if it has just become complete.
    pub fn start_check(&mut self) -> Option<Effect> {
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
