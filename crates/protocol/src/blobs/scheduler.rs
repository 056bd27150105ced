//! Decides which chunk to request from which peer. Each link has a window of bytes in flight, so a
//! fast peer serves more chunks. A request that is late is sent to another holder.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    time::Duration,
};

use mergemesh_types::{BlobFile, CHUNK_SIZE, Hash, get_chunk_range};
use rand::RngExt;

use super::{
    Blobs,
    transfer::{Phase, Transfer},
};
use crate::{ChunkSet, Core, Effect, LinkId, Message, message::Availability};

const MAX_ACTIVE_TRANSFERS: usize = 64;
const LOCAL_WINDOW: u64 = 8 * CHUNK_SIZE as u64;
const REMOTE_WINDOW: u64 = 32 * CHUNK_SIZE as u64;
/// What a request for a tiny chunk counts against a window.
const MIN_REQUEST_COST: u64 = 32 * 1024;
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_TIMEOUT_DOUBLINGS: u32 = 6;

#[derive(Default)]
pub(super) struct Scheduler {
    /// The transfers that may have a useful holder, most urgent first.
    queue: BTreeSet<(Duration, Hash)>,
    sources: BTreeMap<LinkId, Source>,
    /// Blobs to ask the neighbors about.
    pub new_wants: Vec<Hash>,
    pub is_dirty: bool,
}

#[derive(Default)]
struct Source {
    requests: BTreeMap<(Hash, u32), Request>,
    bytes_in_flight: u64,
    /// The smoothed time from a request to its chunk.
    latency: Duration,
    timeout_count: u32,
    avoided_until: Duration,
}

struct Request {
    sent_at: Duration,
    cost: u64,
}

impl Source {
    fn get_timeout(&self, round_trip: Duration) -> Duration {
        let timeout = (4 * self.latency).max(MIN_REQUEST_TIMEOUT + 4 * round_trip);
        timeout * (1 << self.timeout_count.min(MAX_TIMEOUT_DOUBLINGS))
    }

    fn remove_request(&mut self, key: &(Hash, u32)) -> Option<Request> {
        self.requests.remove(key).inspect(|request| self.bytes_in_flight -= request.cost)
    }
}

impl Scheduler {
    pub fn is_busy(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn enqueue(&mut self, transfer: &Transfer) {
        self.queue.insert((transfer.deadline, transfer.blob.hash));
        self.is_dirty = true;
    }

    pub fn is_queued(&self, transfer: &Transfer) -> bool {
        self.queue.contains(&(transfer.deadline, transfer.blob.hash))
    }

    pub fn remove_transfer(&mut self, transfer: &Transfer) {
        self.queue.remove(&(transfer.deadline, transfer.blob.hash));
        for source in self.sources.values_mut() {
            for index in &transfer.requested {
                source.remove_request(&(transfer.blob.hash, index));
            }
        }
        self.is_dirty = true;
    }
}

impl Blobs {
    pub fn remove_link(&mut self, link: LinkId) {
        let source = self.scheduler.sources.remove(&link).unwrap_or_default();
        for (hash, index) in source.requests.into_keys() {
            self.reopen_chunk(&hash, index);
        }
        for transfer in self.transfers.values_mut() {
            transfer.holders.remove(&link);
        }
    }

    fn reopen_chunk(&mut self, hash: &Hash, index: u32) -> Option<&mut Transfer> {
        let transfer = self.transfers.get_mut(hash)?;
        transfer.requested.remove(index);
        self.scheduler.enqueue(transfer);
        Some(transfer)
    }
}

impl Core {
    pub(super) fn finish_chunk_request(&mut self, link: LinkId, hash: Hash, index: u32) {
        let Some(source) = self.blobs.scheduler.sources.get_mut(&link) else { return };
        if let Some(request) = source.remove_request(&(hash, index)) {
            let sample = self.now - request.sent_at;
            source.latency = sample.max((source.latency * 7 + sample) / 8);
            source.timeout_count = 0;
            self.blobs.reopen_chunk(&hash, index);
        }
    }

    pub(super) fn hedge_chunk_requests(&mut self) {
        let mut late_requests = Vec::new();
        for (link, source) in &mut self.blobs.scheduler.sources {
            let timeout = source.get_timeout(self.links.get_round_trip(*link));
            if source.requests.values().any(|request| self.now > request.sent_at + timeout) {
                late_requests.extend(std::mem::take(&mut source.requests).into_keys());
                source.bytes_in_flight = 0;
                source.timeout_count += 1;
                source.avoided_until = self.now + MIN_REQUEST_TIMEOUT;
            }
        }
        for (hash, index) in late_requests {
            self.counters.hedged_chunks += 1;
            if let Some(transfer) = self.blobs.reopen_chunk(&hash, index) {
                transfer.has_failed = true;
            }
        }
        self.blobs.scheduler.is_dirty = true;
    }

    pub(crate) fn schedule_transfers(&mut self) {
        self.broadcast_new_wants();
        if !std::mem::take(&mut self.blobs.scheduler.is_dirty) {
            return;
        }
        let mut cursor = (Duration::ZERO, Hash::default());
        let mut active_count = 0;
        while active_count < MAX_ACTIVE_TRANSFERS
            && let Some(&key) =
                self.blobs.scheduler.queue.range((Bound::Excluded(cursor), Bound::Unbounded)).next()
        {
            cursor = key;
            if self.advance_transfer(key.1) {
                active_count += 1;
            } else {
                self.blobs.scheduler.queue.remove(&key);
            }
        }
    }

    /// Returns whether the transfer stays in the queue.
    fn advance_transfer(&mut self, hash: Hash) -> bool {
        let Some(transfer) = self.blobs.transfers.get_mut(&hash) else { return false };
        match transfer.phase {
            _ if self.now < transfer.suspended_until || transfer.holders.is_empty() => false,
            Phase::Unallocated => {
                let file = BlobFile { blob: transfer.blob, file_id: self.rng.random() };
                transfer.file_id = Some(file.file_id);
                transfer.phase = Phase::Creating;
                self.emit(Effect::CreateFile(file));
                true
            }
            Phase::Creating => true,
            Phase::Receiving => self.request_chunks(hash),
            Phase::Verifying => false,
        }
    }

    /// Returns whether a holder has a chunk that the transfer lacks.
    fn request_chunks(&mut self, blob_hash: Hash) -> bool {
        let Some(transfer) = self.blobs.transfers.get_mut(&blob_hash) else { return false };
        let sources = &mut self.blobs.scheduler.sources;
        let missing = transfer.get_all_chunks() - &transfer.present;
        let mut candidates: Vec<(bool, LinkId, ChunkSet)> = Vec::new();
        for (link, availability) in &transfer.holders {
            let chunks = match availability {
                Availability::Complete => missing.clone(),
                Availability::Partial(chunks) => chunks & &missing,
            };
            if let Some(state) = self.links.open.get(link).filter(|_| !chunks.is_empty()) {
                candidates.push((state.is_remote_region, *link, chunks));
            }
        }
        let is_useful = !candidates.is_empty();
        candidates
            .retain(|(_, link, _)| self.now >= sources.entry(*link).or_default().avoided_until);
        if candidates.iter().any(|(is_remote, ..)| !is_remote) {
            candidates.retain(|(is_remote, ..)| !is_remote);
        }
        candidates.sort_by_key(|(_, link, _)| (sources[link].timeout_count, sources[link].latency));
        for (is_remote, link, chunks) in candidates {
            let source = sources.entry(link).or_default();
            let window = if is_remote { REMOTE_WINDOW } else { LOCAL_WINDOW };
            let mut indexes = Vec::new();
            for index in chunks - &transfer.requested {
                if source.bytes_in_flight >= window {
                    break;
                }
                let range = get_chunk_range(transfer.blob.size, index);
                let cost = (range.end - range.start).max(MIN_REQUEST_COST);
                source.bytes_in_flight += cost;
                source.requests.insert((blob_hash, index), Request { sent_at: self.now, cost });
                transfer.requested.insert(index);
                indexes.push(index);
            }
            if !indexes.is_empty() {
                if transfer.holders.len() == 1 {
                    self.links.retain_link(link, self.now);
                }
                let message = Message::RequestChunks { blob_hash, indexes };
                self.effects.push_back(Effect::Send { link, message });
            }
        }
        is_useful
    }
}
