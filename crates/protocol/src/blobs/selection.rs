//! Decides which chunk to request from which peer.
//!
//! Transfers are served by deadline. Within the region, a node requests the chunks that the fewest
//! neighbors have, from the neighbors that answer fastest. Windows are small, so that a slow
//! neighbor holds few chunks back and an urgent blob does not queue behind a large one.

use std::{ops::Bound, time::Duration};

use mergemesh_types::{BlobFile, CHUNK_SIZE, Hash, count_chunks};
use rand::RngExt;

use super::{
    route::{STRIPE_COUNT, get_stripe_index},
    transfer::Phase,
};
use crate::{ChunkSet, Core, Effect, LinkId, Message, message::Availability};

const MAX_ACTIVE_TRANSFERS: usize = 64;
/// The bytes in flight from the whole region, in chunks.
const LOCAL_WINDOW: u64 = 12;
const MIN_LOCAL_LINK_WINDOW: u64 = 2;
const REMOTE_LINK_WINDOW: u64 = 32;
/// How many chunks of a stripe may be requested from its upstream peer at once.
const UPSTREAM_WINDOW: u32 = 16;
/// How many of a holder's first useful chunks are compared.
const CANDIDATE_COUNT: usize = 48;

/// What one pass over the queue carries from a transfer to the less urgent ones.
struct Pass {
    local_bytes_in_flight: u64,
    local_link_window: u64,
    /// The last progress of a more urgent transfer. Until then, the region was busy and not blocked.
    last_progress: Duration,
}

impl Core {
    pub(crate) fn schedule_transfers(&mut self) {
        self.broadcast_new_wants();
        if !std::mem::take(&mut self.blobs.scheduler.is_dirty) || !self.blobs.scheduler.is_busy() {
            return;
        }
        let local_links = || self.links.open.iter().filter(|(_, link)| !link.is_remote_region);
        let sources = local_links().filter_map(|(link, _)| self.blobs.scheduler.sources.get(link));
        let link_window = (crate::experiment::get("WINDOW", LOCAL_WINDOW)
            / local_links().count().max(1) as u64)
            .max(crate::experiment::get("LINKWIN", MIN_LOCAL_LINK_WINDOW));
        let mut pass = Pass {
            local_bytes_in_flight: sources.map(|source| source.bytes_in_flight).sum(),
            local_link_window: link_window * CHUNK_SIZE as u64,
            last_progress: Duration::ZERO,
        };
        let (mut start, mut active_count) = (Bound::Unbounded, 0);
        while active_count < MAX_ACTIVE_TRANSFERS
            && let Some(&key) = self.blobs.scheduler.queue.range((start, Bound::Unbounded)).next()
        {
            start = Bound::Excluded(key);
            if self.advance_transfer(key.1, &mut pass) {
                active_count += 1;
            } else {
                self.blobs.scheduler.queue.remove(&key);
            }
        }
    }

    /// Returns whether the transfer stays in the queue.
    fn advance_transfer(&mut self, hash: Hash, pass: &mut Pass) -> bool {
        let is_offered = self.is_offered(&hash);
        let Some(transfer) = self.blobs.transfers.get_mut(&hash) else { return false };
        match transfer.phase {
            _ if self.now < transfer.suspended_until => false,
            Phase::Unallocated if is_offered || !transfer.holders.is_empty() => {
                let file = BlobFile { blob: transfer.blob, file_id: self.rng.random() };
                transfer.file_id = Some(file.file_id);
                transfer.phase = Phase::Creating;
                self.emit(Effect::CreateFile(file));
                true
            }
            Phase::Creating => true,
            Phase::Receiving => {
                let is_useful = self.request_chunks(hash, pass);
                self.request_from_upstreams(hash);
                is_useful
            }
            Phase::Unallocated | Phase::Uploading | Phase::Verifying => false,
        }
    }

    fn request_from_upstreams(&mut self, blob_hash: Hash) {
        let Some(transfer) = self.blobs.transfers.get_mut(&blob_hash) else { return };
        let (chunk_count, step) = (count_chunks(transfer.blob.size), STRIPE_COUNT as u32);
        for stripe in &mut transfer.route.stripes {
            let Some(link) = stripe.upstream.filter(|_| stripe.next_index < chunk_count) else {
                continue;
            };
            let requested =
                (stripe.next_index % step..stripe.next_index).step_by(STRIPE_COUNT).rev();
            let recent = requested.take(4 * UPSTREAM_WINDOW as usize);
            let in_flight_count =
                recent.filter(|index| !transfer.present.contains(*index)).count() as u32;
            let free_count = UPSTREAM_WINDOW.saturating_sub(in_flight_count);
            let indexes: Vec<_> = (stripe.next_index..chunk_count)
                .step_by(STRIPE_COUNT)
                .take(free_count as usize)
                .collect();
            if let Some(last) = indexes.last() {
                stripe.next_index = last + step;
                let message = Message::RequestChunks { blob_hash, indexes, may_wait: true };
                self.effects.push_back(Effect::Send { link, message });
            }
        }
    }

    /// Returns whether a holder has a chunk that the transfer lacks.
    fn request_chunks(&mut self, blob_hash: Hash, pass: &mut Pass) -> bool {
        let Some(transfer) = self.blobs.transfers.get_mut(&blob_hash) else { return false };
        let (now, links) = (self.now, &self.links);
        let sources = &mut self.blobs.scheduler.sources;
        let busy_until = pass.last_progress;
        if !transfer.present.is_empty() {
            pass.last_progress = pass.last_progress.max(transfer.last_progress);
        }
        let is_remote =
            |link: &LinkId| links.open.get(link).is_none_or(|link| link.is_remote_region);
        let local_window = crate::experiment::get("WINDOW", LOCAL_WINDOW) * CHUNK_SIZE as u64;
        let mut holders = transfer.holders.iter();
        if pass.local_bytes_in_flight >= local_window
            && !transfer.route.has_upstream()
            && holders.any(|(link, availability)| {
                *availability == Availability::Complete && !is_remote(link)
            })
        {
            return true;
        }

        let needed = transfer.get_all_chunks() - &transfer.present - &transfer.requested;
        let mut candidates: Vec<(bool, LinkId, ChunkSet)> = (transfer.holders.iter())
            .map(|(link, availability)| {
                (is_remote(link), *link, availability.select_chunks(&needed))
            })
            .filter(|(_, _, chunks)| !chunks.is_empty())
            .collect();
        let is_useful = !candidates.is_empty() || !transfer.requested.is_empty();
        candidates.retain(|(_, link, _)| now >= sources.entry(*link).or_default().avoided_until);
        candidates.sort_by_key(|(is_remote, link, _)| (*is_remote, sources[link].latency));
        let mut in_region = ChunkSet::new();
        let mut blocked_stripes = [false; STRIPE_COUNT];
        for (is_remote, link, chunks) in &candidates {
            let chunks = if *is_remote {
                chunks - &in_region
            } else {
                in_region |= chunks;
                chunks.clone()
            };
            let source = sources.entry(*link).or_default();
            let window = if *is_remote {
                REMOTE_LINK_WINDOW * CHUNK_SIZE as u64
            } else {
                pass.local_link_window
            };
            // A seeded chunk is the region's only copy, so it does not wait for other transfers.
            let is_exempt = *is_remote || transfer.seed_link == Some(*link);
            let has_room = |source: &super::scheduler::Source, pass: &Pass| {
                source.bytes_in_flight < window
                    && (is_exempt || pass.local_bytes_in_flight < local_window)
            };
            if !is_remote && !has_room(source, pass) && !transfer.route.has_upstream() {
                continue;
            }
            let mut ranked = Vec::new();
            for index in (chunks - &transfer.requested)
                .into_iter()
                .take(CANDIDATE_COUNT * if *is_remote { STRIPE_COUNT } else { 1 })
            {
                let stripe = &mut transfer.route.stripes[get_stripe_index(index)];
                if stripe.upstream.is_some() || *is_remote && stripe.tier > 0 {
                    blocked_stripes[get_stripe_index(index)] = true;
                    let round_trip = links
                        .get_round_trip(stripe.upstream.filter(|_| !is_remote).unwrap_or(*link));
                    let mut stripe_now = *stripe;
                    if !is_remote {
                        stripe_now.tier = 1;
                    }
                    let is_overdue = stripe_now.check_overdue(now, busy_until, round_trip);
                    stripe.blocked_since = stripe_now.blocked_since;
                    if !is_overdue {
                        continue;
                    }
                    self.counters.backup_imports += 1;
                    stripe.upstream = None;
                    if *is_remote {
                        stripe.tier = 0;
                    }
                }
                let holder_count = candidates
                    .iter()
                    .filter(|(is_remote, _, chunks)| !is_remote && chunks.contains(index))
                    .count();
                let is_awaited = transfer.waiting_peers.contains_key(&index);
                ranked.push((!is_awaited, holder_count, self.rng.random::<u16>(), index));
            }
            ranked.sort_unstable();
            let mut indexes = Vec::new();
            for (.., index) in ranked {
                if !has_room(source, pass) {
                    break;
                }
                let cost = source.add_request(transfer, index, now);
                pass.local_bytes_in_flight += if *is_remote { 0 } else { cost };
                indexes.push(index);
            }
            if !indexes.is_empty() {
                let message = Message::RequestChunks { blob_hash, indexes, may_wait: false };
                self.effects.push_back(Effect::Send { link: *link, message });
            }
        }
        for (stripe, is_blocked) in transfer.route.stripes.iter_mut().zip(blocked_stripes) {
            stripe.blocked_since = stripe.blocked_since.filter(|_| is_blocked);
        }
        // The only holder may be behind a temporary link.
        if let [(_, link, _)] = candidates[..]
            && transfer.holders.len() == 1
            && now > transfer.deadline
        {
            self.links.retain_link(link, now);
        }
        is_useful
    }
}
