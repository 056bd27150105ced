//! The state of one transfer.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_types::{BlobFile, BlobName, StoredBlob, count_chunks};

use super::{
    route::Route,
    tuning::{
        LEASE_PRIORITY, MIN_RETRY_DELAY, NOMINAL_BYTES_PER_SECOND, STALL_TIMEOUT,
        UNAVAILABLE_TIMEOUT,
    },
};
use crate::{ChunkSet, Effect, LinkId, wire::Availability};

pub(super) struct Transfer {
    /// The form that is fetched. Until a peer or an offer names one, it is the canonical form.
    pub blob: StoredBlob,
    /// When `blob` was selected.
    pub selected_at: Duration,
    /// Whether `blob` is known to decode to its payload.
    pub is_decoded: bool,
    pub file_id: Option<u64>,
    pub phase: Phase,
    /// Whether the file was complete until a read failed, so that it may still be intact.
    pub was_held: bool,
    /// Whether an earlier process left the file, which may have been a replica's copy.
    pub is_restored: bool,
    /// Whether the file was created without its space, because its size was not known.
    pub has_growing_file: bool,
    /// Whether it gets a file only once its size is known.
    pub waits_for_seal: bool,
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
    pub waiting_peers: BTreeMap<u32, Vec<(LinkId, BlobName)>>,
    pub route: Route,
    /// False while the payload id is the provisional one of an upload.
    pub is_sealed: bool,
    /// Whether `deadline` includes [`LEASE_PRIORITY`].
    pub is_urgent: bool,
    /// Transfers are served in ascending order of this time.
    pub deadline: Duration,
    pub last_progress: Duration,
    /// When a request or the disk first failed since the last progress.
    pub failed_since: Option<Duration>,
    /// When the transfer last waited only for this node: behind other transfers, or to be decoded.
    pub last_queued: Duration,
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
    /// Waiting for `FileChecked`, `FileScanned` or `FileDecoded`.
    Verifying,
    /// The encoded file is intact, and waits for its base or for another attempt to decode it.
    Waiting,
}

pub(super) fn get_nominal_duration(blob: &StoredBlob) -> Duration {
    Duration::from_secs_f64(blob.size as f64 / NOMINAL_BYTES_PER_SECOND)
}

impl Transfer {
    pub fn new(blob: StoredBlob, route: Route, now: Duration) -> Self {
        Self {
            blob,
            selected_at: now,
            is_decoded: false,
            is_restored: false,
            has_growing_file: false,
            waits_for_seal: false,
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
            failed_since: None,
            last_queued: now,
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

    /// Returns whether a peer has announced a chunk that is missing.
    pub fn has_holder(&self) -> bool {
        let missing = self.get_all_chunks() - &self.present;
        self.holders.values().any(|holder| !holder.select_chunks(&missing).is_empty())
    }

    /// Returns whether the chunks of this upload can be those of the sealed `blob`.
    pub fn can_become(&self, blob: &StoredBlob) -> bool {
        if !self.blob.is_growing() {
            return blob.is_canonical() && blob.size == self.blob.size;
        }
        !blob.is_canonical()
            && blob.size <= self.blob.size
            && self.present.max() < Some(count_chunks(blob.size))
    }

    /// Continues an upload as `blob`, which may have fewer chunks than its bound had.
    pub fn seal_upload(&mut self, blob: StoredBlob) {
        let chunk_count = count_chunks(blob.size);
        self.deadline = (self.deadline + get_nominal_duration(&blob))
            .saturating_sub(get_nominal_duration(&self.blob));
        self.route.stripes.truncate(chunk_count as usize);
        self.waiting_peers.split_off(&chunk_count);
        (self.blob, self.is_sealed) = (blob, true);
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
        now > self.get_idle_start() + UNAVAILABLE_TIMEOUT
    }

    /// Returns the time since which no peer has had a missing chunk, or supplied it when asked.
    pub fn get_idle_start(&self) -> Duration {
        self.last_progress.max(self.last_queued)
    }

    pub fn has_failed(&self) -> bool {
        self.failed_since.is_some()
    }

    pub fn record_failure(&mut self, now: Duration) {
        self.failed_since.get_or_insert(now);
    }

    /// Returns whether only a short check remains until the blob is held.
    pub fn is_being_checked(&self) -> bool {
        self.phase == Phase::Verifying && self.blob.is_canonical()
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
        self.failed_since = None;
        self.is_unavailable = false;
        self.retry_delay = MIN_RETRY_DELAY;
        self.next_retry = now + MIN_RETRY_DELAY;
    }
}
