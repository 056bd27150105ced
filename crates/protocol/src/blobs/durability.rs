//! When held blobs are fsynced: at once for a write, and otherwise in the background.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use mergemesh_types::{BlobFile, PayloadId};

use super::{
    Blobs, Durability, HeldBlob,
    tuning::{
        MAX_BACKGROUND_SYNCS, MAX_BATCHED_BLOB_SIZE, MAX_BATCHED_SYNCS, MAX_SYNC_OFFSET_MS,
        MAX_SYNC_POSTPONEMENT, MIN_BATCHED_BACKLOG, SYNC_DELAY,
    },
};
use crate::{Effect, context::Context};

pub(super) struct SyncQueue {
    delay: Duration,
    /// The blobs to fsync in the background, in the order of their due times.
    pending: VecDeque<(Duration, PayloadId)>,
    /// The ids of the files with a `SyncFile` in progress. Each has one at most, so that a
    /// `FileSynced` from before a repair is never taken for one from after it.
    syncing_file_ids: BTreeSet<u64>,
}

impl SyncQueue {
    pub fn new(own_key: u64) -> Self {
        let delay = SYNC_DELAY + Duration::from_millis(own_key % MAX_SYNC_OFFSET_MS);
        Self { delay, pending: VecDeque::new(), syncing_file_ids: BTreeSet::new() }
    }

    pub fn schedule_sync(&mut self, payload_id: PayloadId, now: Duration) {
        self.pending.push_back((now + self.delay, payload_id));
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum SyncOutcome {
    Durable,
    /// The file must be demoted: the kernel may have dropped its pages, and a second fsync would
    /// report success.
    Failed,
    /// The file was repaired, replaced or deleted during the fsync.
    Outdated,
}

/// From when on a verification of each file that a payload needs counts. Zero is the start of the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct VerificationTimes {
    /// For the payload's own file and its links.
    pub chain: Duration,
    pub base: Duration,
}

impl VerificationTimes {
    pub fn for_all_files(time: Duration) -> Self {
        Self { chain: time, base: time }
    }

    /// Iterates over the dependencies of `file`, each with the times that apply to it.
    fn iter_dependencies(self, file: BlobFile) -> impl Iterator<Item = (PayloadId, Self)> {
        let base = file.blob.get_base_id().map(|id| (id, Self::for_all_files(self.base)));
        base.into_iter().chain(file.blob.get_reference_id().map(|id| (id, self)))
    }
}

impl Blobs {
    /// Returns whether the blob, its base and its links are durable, and have been verified since `times`.
    pub fn is_verified_and_durable(
        &self,
        payload_id: &PayloadId,
        times: VerificationTimes,
    ) -> bool {
        self.held.get(payload_id).is_some_and(|held| {
            held.verified_at >= Some(times.chain)
                && held.durability == Durability::Durable
                && (times.iter_dependencies(held.file))
                    .all(|(id, times)| self.is_verified_and_durable(&id, times))
        })
    }

    /// Returns whether the blob, its base and its links are held and fsynced.
    pub fn is_durable(&self, payload_id: &PayloadId) -> bool {
        self.is_held(payload_id)
            && !self.is_unsynced(payload_id)
            && self.iter_dependency_ids(payload_id).all(|id| self.is_durable(&id))
    }

    pub fn is_unsynced(&self, payload_id: &PayloadId) -> bool {
        self.held.get(payload_id).is_some_and(|held| held.durability != Durability::Durable)
    }

    pub fn iter_unsynced(&self) -> impl Iterator<Item = PayloadId> {
        let unsynced = self.held.iter().filter(|(_, held)| held.durability != Durability::Durable);
        unsynced.map(|(payload_id, _)| *payload_id)
    }

    /// Starts the work that [`Self::is_verified_and_durable`] needs, if the blob is held.
    pub fn verify_and_sync_blob(
        &mut self,
        context: &mut Context,
        payload_id: &PayloadId,
        times: VerificationTimes,
    ) {
        let Some(&HeldBlob { file, verified_at, .. }) = self.held.get(payload_id) else { return };
        if verified_at < Some(times.chain) {
            self.scan_blob(context, payload_id);
        }
        self.sync_blob(context, payload_id);
        for (dependency_id, times) in times.iter_dependencies(file) {
            self.verify_and_sync_blob(context, &dependency_id, times);
        }
    }

    /// Starts the read-back that a write needs of `reference_id` and its links, while its upload arrives.
    pub fn read_back_chain(&mut self, context: &mut Context, reference_id: &PayloadId) {
        let times = VerificationTimes { chain: context.now, base: Duration::ZERO };
        self.verify_and_sync_blob(context, reference_id, times);
    }

    /// Starts the fsyncs of the blob, its base and its links, if they are held.
    pub fn sync_blob(&mut self, context: &mut Context, payload_id: &PayloadId) {
        self.iter_dependency_ids(payload_id).for_each(|id| self.sync_blob(context, &id));
        if let Some(held) = self.held.get_mut(payload_id)
            && held.durability == Durability::Unsynced
            && self.syncs.syncing_file_ids.insert(held.file.file_id)
        {
            held.durability = Durability::Syncing;
            context.emit_effect(Effect::SyncFile(held.file));
        }
    }

    /// Makes every background fsync due.
    pub fn end_sync_delays(&mut self) {
        self.syncs.pending.iter_mut().for_each(|(due, _)| *due = Duration::ZERO);
    }

    /// Returns how many fsyncs may be in progress once the next one has started.
    fn get_sync_limit(&self, is_urgent: bool) -> usize {
        let next_file = self.syncs.pending.front().and_then(|(_, id)| self.get_file(id));
        let is_batched = is_urgent
            && self.syncs.pending.len() > MIN_BATCHED_BACKLOG
            && next_file.is_some_and(|file| file.blob.size <= MAX_BATCHED_BLOB_SIZE);
        if is_batched { MAX_BATCHED_SYNCS } else { MAX_BACKGROUND_SYNCS }
    }

    /// Starts the fsyncs that are due, or with `is_urgent` also later ones. While the node
    /// `is_receiving` payloads, they would compete with those for the core and with replicas for the disk.
    pub fn start_background_syncs(
        &mut self,
        context: &mut Context,
        is_urgent: bool,
        is_receiving: bool,
    ) {
        let postponement = MAX_SYNC_POSTPONEMENT * u32::from(is_receiving);
        let horizon =
            if is_urgent { Duration::MAX } else { context.now.saturating_sub(postponement) };
        while self.syncs.syncing_file_ids.len() < self.get_sync_limit(is_urgent)
            && let Some((_, payload_id)) =
                self.syncs.pending.pop_front_if(|(due, _)| *due <= horizon)
        {
            self.sync_blob(context, &payload_id);
        }
    }

    pub fn handle_file_synced(
        &mut self,
        context: &mut Context,
        file: BlobFile,
        is_durable: bool,
    ) -> SyncOutcome {
        self.syncs.syncing_file_ids.remove(&file.file_id);
        if !is_durable {
            return SyncOutcome::Failed;
        }
        let Some(held) = self.get_held(file) else { return SyncOutcome::Outdated };
        // A repair during the fsync resets the state, since its chunks may not be covered.
        if held.durability != Durability::Syncing {
            self.sync_blob(context, &file.get_payload_id());
            return SyncOutcome::Outdated;
        }
        held.durability = Durability::Durable;
        context.confirmed_files.insert_file(file);
        self.end_repair_and_recovery(&file.get_payload_id());
        SyncOutcome::Durable
    }
}
