//! The state of one transfer.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_types::{BlobFile, BlobName, Hash, PayloadId, StoredBlob, count_chunks};

use super::{
    decoding::Verification,
    lookahead::Claim,
    malformed::MalformedForms,
    route::Route,
    supply::Supply,
    tuning::{
        DELAY_PER_DOUBLING, LEASE_PRIORITY, NOMINAL_BYTES_PER_SECOND, NOMINAL_GROWING_SIZE,
        STALL_TIMEOUT, SUSPENSION, WAITING_EXPORT_DELAY,
    },
};
use crate::{
    ChunkSet, Effect, LinkId, blobs::DeletionEvidence, context::Context, wire::Availability,
};

pub(super) struct Transfer {
    /// The form that is fetched. Until a peer or an offer names one, it is the canonical form.
    pub blob: StoredBlob,
    /// When `blob` was selected.
    pub selected_at: Duration,
    /// Whether `blob` is known to decode to its payload.
    pub is_decoded: bool,
    /// The id of the file whose last scan had an I/O error, or of a restored one before its first scan.
    pub unreadable_file_id: Option<u64>,
    /// What its intact, encoded file waits for. It counts only in [`Phase::Verifying`].
    pub verification: Option<Verification>,
    pub naming: Naming,
    pub phase: Phase,
    /// It is `None` exactly in [`Phase::Unallocated`].
    file: Option<(u64, FileOrigin)>,
    check: Check,
    pub present: ChunkSet,
    pub requested: ChunkSet,
    /// The chunks that neighbors in this region have not been told of.
    pub unannounced: Vec<u32>,
    pub holders: BTreeMap<LinkId, Availability>,
    /// The holders that would have been asked for more, if the windows had had room.
    pub limited_links: Vec<LinkId>,
    /// The link to the node that is seeding the blob.
    pub seed_link: Option<LinkId>,
    /// By chunk, the peers that requested it before it arrived, and their names for the blob.
    pub waiting_peers: BTreeMap<u32, Vec<(LinkId, BlobName)>>,
    pub route: Route,
    pub claim: Claim,
    pub priority: Priority,
    /// Transfers are served in ascending order of this time.
    pub deadline: Duration,
    /// The part of `deadline` that is due to earlier payloads of its team.
    pub postponement: Duration,
    /// Whether it requests nothing, because a saturated node fetches another payload of its slot.
    pub is_deferred: bool,
    /// When it last ceased to be deferred.
    pub resumed_at: Duration,
    /// When a saturated node last counted it among the missing payloads of a slot.
    pub backlog_time: Option<Duration>,
    /// Whether its progress has been compared with that of the neighbors.
    pub is_compared: bool,
    /// Since when most neighbors in this region have been ahead, and since when most of those in others.
    pub neighbor_end_times: [Option<Duration>; 2],
    /// Since when most neighbors in this region have had a multiple of its chunks.
    pub far_behind_time: Option<Duration>,
    pub supply: Supply,
    /// The stored hashes of the forms that were given up as unobtainable.
    pub abandoned_hashes: Vec<Hash>,
    pub malformed_forms: MalformedForms,
    pub suspension: Suspension,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// A client of this node is writing the file.
    Uploading,
    Unallocated,
    Creating,
    Receiving,
    /// Waiting for `FileChecked`, `FileScanned`, `FileDecoded` or a binding.
    Verifying,
    /// The encoded file is intact, and waits for its base or for another attempt to decode it.
    Waiting,
}

/// Whether the blob's hash and size are known.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Naming {
    /// The payload id is the provisional one of an upload.
    Provisional,
    /// The same, and the transfer gets a file only once the size is known.
    AwaitingSize,
    Sealed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FileOrigin {
    /// This process created the file with its whole space.
    Allocated,
    /// This process created the file without its space, because its size was not known.
    Growing,
    /// An earlier process left the file, which may have been a replica's copy.
    Restored,
    /// The file was complete until a read failed, so it may still be intact.
    Held,
    /// An alternate copy to which the transfer has returned. After its first scan it counts as `Held`.
    Alternate,
}

/// How the file is verified after its last chunk.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Check {
    /// The hashes of the chunks, which were verified on arrival, must combine into the blob's.
    CombineHashes,
    /// Chunks lay on the disk during a stall, so all are read back.
    ReadBack,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Priority {
    Normal,
    /// A write waits for the blob, so the deadline is earlier by [`LEASE_PRIORITY`].
    Leased,
}

/// What the node's own disk has done to the transfer.
#[derive(Default)]
pub(super) struct Suspension {
    /// The transfer does nothing before this time.
    pub end: Duration,
    /// Whether it has no file because the disk is full.
    pub lacks_space: bool,
    /// When the disk last refused the blob although peers had announced all its missing chunks.
    /// It is cleared after [`UNAVAILABLE_TIMEOUT`](super::UNAVAILABLE_TIMEOUT).
    pub refused_at: Option<Duration>,
}

fn get_nominal_size(blob: &StoredBlob) -> f64 {
    (if blob.is_growing() { blob.size.min(NOMINAL_GROWING_SIZE) } else { blob.size }) as f64
}

pub(super) fn get_nominal_duration(blob: &StoredBlob) -> Duration {
    Duration::from_secs_f64(get_nominal_size(blob) / NOMINAL_BYTES_PER_SECOND)
}

/// Returns the part of a deadline that is due to the blob's size.
pub(super) fn compute_size_delay(blob: &StoredBlob) -> Duration {
    let doubling_count = (get_nominal_size(blob) / 1e6).max(1.0).log2();
    get_nominal_duration(blob) + DELAY_PER_DOUBLING.mul_f64(doubling_count)
}

pub(super) fn compute_initial_deadline(blob: &StoredBlob, now: Duration) -> Duration {
    now + LEASE_PRIORITY + compute_size_delay(blob)
}

impl Transfer {
    pub fn new(blob: StoredBlob, route: Route, now: Duration) -> Self {
        Self {
            blob,
            selected_at: now,
            abandoned_hashes: Vec::new(),
            malformed_forms: MalformedForms::default(),
            is_decoded: false,
            unreadable_file_id: None,
            verification: None,
            naming: Naming::Sealed,
            phase: Phase::Unallocated,
            file: None,
            check: Check::CombineHashes,
            present: ChunkSet::new(),
            requested: ChunkSet::new(),
            unannounced: Vec::new(),
            holders: BTreeMap::new(),
            limited_links: Vec::new(),
            seed_link: None,
            waiting_peers: BTreeMap::new(),
            route,
            claim: Claim::default(),
            priority: Priority::Normal,
            deadline: compute_initial_deadline(&blob, now),
            postponement: Duration::ZERO,
            is_deferred: false,
            resumed_at: now,
            backlog_time: None,
            is_compared: false,
            far_behind_time: None,
            neighbor_end_times: [None; 2],
            supply: Supply::new(now),
            suspension: Suspension::default(),
        }
    }

    /// Returns a transfer that continues in an existing file.
    pub fn for_file(file: BlobFile, origin: FileOrigin, phase: Phase, now: Duration) -> Self {
        let mut transfer = Self::new(file.blob, Route::new(file.blob.size), now);
        transfer.attach_file(file.file_id, origin, phase);
        transfer
    }

    pub fn get_payload_id(&self) -> PayloadId {
        self.blob.get_payload_id()
    }

    pub fn get_file(&self) -> Option<BlobFile> {
        debug_assert_eq!(self.file.is_none(), self.phase == Phase::Unallocated);
        self.file.map(|(file_id, _)| BlobFile { blob: self.blob, file_id })
    }

    pub fn has_origin(&self, expected: FileOrigin) -> bool {
        self.file.is_some_and(|(_, origin)| origin == expected)
    }

    pub fn is_sealed(&self) -> bool {
        self.naming == Naming::Sealed
    }

    pub fn get_all_chunks(&self) -> ChunkSet {
        let mut chunks = ChunkSet::new();
        chunks.insert_range(0..count_chunks(self.blob.size));
        chunks
    }

    pub fn has_all_chunks(&self) -> bool {
        self.present.len() == u64::from(count_chunks(self.blob.size))
    }

    /// Returns whether a peer has announced a chunk that is missing.
    pub fn has_holder(&self) -> bool {
        let missing = self.get_all_chunks() - &self.present;
        self.holders.values().any(|holder| !holder.select_chunks(&missing).is_empty())
    }

    pub fn are_missing_chunks_announced(&self) -> bool {
        let missing = self.get_all_chunks() - &self.present;
        let remove_announced =
            |missing: ChunkSet, holder: &Availability| &missing - holder.select_chunks(&missing);
        self.holders.values().fold(missing, remove_announced).is_empty()
    }

    /// Returns whether a change of the form would lose nothing.
    pub fn is_unstarted(&self) -> bool {
        matches!(self.phase, Phase::Unallocated | Phase::Creating | Phase::Receiving)
            && self.present.is_empty()
            && !self.has_holder()
    }

    /// Returns whether only a short check remains until the blob is held.
    pub fn is_being_checked(&self) -> bool {
        self.phase == Phase::Verifying && self.blob.is_canonical()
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

    /// Returns the deadline of a chunk that is queued for an importer now. A link's queue does not follow
    /// later postponements, so that of a waiting payload is anticipated.
    pub fn get_export_deadline(&self, now: Duration) -> Duration {
        let is_waiting = !self.postponement.is_zero() && self.deadline > now + LEASE_PRIORITY;
        self.deadline + WAITING_EXPORT_DELAY * u32::from(is_waiting)
    }

    /// Returns the deadline that the transfer would have had with the size of `blob`.
    pub fn compute_deadline(&self, blob: &StoredBlob) -> Duration {
        (self.deadline + compute_size_delay(blob)).saturating_sub(compute_size_delay(&self.blob))
    }
}

/// Changes of the state.
impl Transfer {
    pub fn attach_file(&mut self, file_id: u64, origin: FileOrigin, phase: Phase) {
        (self.file, self.phase) = (Some((file_id, origin)), phase);
    }

    pub fn delete_file(&mut self, context: &mut Context) {
        if let Some(file) = self.get_file() {
            context.delete_file(file, DeletionEvidence::Unconfirmed);
        }
        (self.file, self.phase) = (None, Phase::Unallocated);
        self.route.reset_upstream_requests();
    }

    /// Continues an upload as `blob`, which may have fewer chunks than its bound had.
    pub fn seal_upload(&mut self, blob: StoredBlob) {
        let chunk_count = count_chunks(blob.size);
        self.deadline = self.compute_deadline(&blob);
        self.route.stripes.truncate(chunk_count as usize);
        self.waiting_peers.split_off(&chunk_count);
        (self.blob, self.naming) = (blob, Naming::Sealed);
    }

    /// Returns the last progress that shows the importers to be busy. That of their backups does not, or
    /// each takeover would restart the timeout of every other stripe and blob.
    pub fn get_last_import(&self) -> Duration {
        if self.route.lacks_importers { Duration::ZERO } else { self.supply.last_progress }
    }

    /// Returns whether the chunk is new.
    pub fn add_chunk(&mut self, index: u32, now: Duration) -> bool {
        if self.phase != Phase::Receiving || !self.present.insert(index) {
            return false;
        }
        if self.present.len() > 1 && now > self.supply.last_progress + STALL_TIMEOUT {
            self.check = Check::ReadBack;
        }
        self.supply.record_progress(now);
        if let Some(stripe) = self.route.get_stripe(index) {
            stripe.blocked_since = None;
        }
        true
    }

    /// Returns the effect that verifies the blob, if it has just become complete.
    pub fn start_check(&mut self) -> Option<Effect> {
        let is_due = self.has_all_chunks() && self.is_sealed() && self.phase == Phase::Receiving;
        let file = self.get_file().filter(|_| is_due)?;
        (self.phase, self.verification) = (Phase::Verifying, None);
        Some(match self.check {
            Check::CombineHashes => Effect::CheckFile(file),
            Check::ReadBack => Effect::ScanFile(file),
        })
    }

    /// Reads the chunks that have arrived back from the disk.
    pub fn start_scan(&mut self, context: &mut Context) {
        if matches!(self.phase, Phase::Receiving | Phase::Waiting) || self.is_awaiting_binding() {
            (self.phase, self.verification) = (Phase::Verifying, None);
            context.emit_effects(self.get_file().map(Effect::ScanFile));
        }
    }

    /// Notes that the encoded file has matched its stored hash.
    pub fn wait_for_decoding(&mut self) {
        (self.phase, self.present) = (Phase::Waiting, self.get_all_chunks());
        if let Some((_, origin @ FileOrigin::Growing)) = &mut self.file {
            *origin = FileOrigin::Allocated;
        }
    }

    pub fn suspend_briefly(&mut self, now: Duration) {
        self.suspension.end = now + SUSPENSION;
    }

    /// Suspends the transfer, because the disk has refused its file.
    pub fn record_disk_failure(&mut self, now: Duration) {
        self.suspend_briefly(now);
        self.supply.record_failure(now);
        if self.are_missing_chunks_announced() {
            self.suspension.refused_at = Some(now);
        }
    }

    pub fn record_full_disk(&mut self, now: Duration) {
        self.record_disk_failure(now);
        self.suspension.lacks_space = true;
        self.route.reset_upstream_requests();
    }

    pub fn remove_link(&mut self, link: LinkId, now: Duration) {
        // The next holder gets the whole timeout, unless the disk is what has failed.
        if self.holders.remove(&link).is_some()
            && self.holders.is_empty()
            && self.suspension.refused_at.is_none()
            && now >= self.suspension.end
        {
            self.supply.failed_since = None;
        }
        for (index, stripe) in (0..).zip(&mut self.route.stripes) {
            stripe.upstream.take_if(|upstream| *upstream == link);
            if !self.present.contains(index) {
                stripe.end_subscription(link, index);
            }
        }
    }
}
