//! Decides which chunk to request from which peer.
//!
//! Transfers are served by deadline. Within the region, a node requests the chunks that the fewest
//! neighbors have, from the neighbors that answer fastest. Windows are small, so that a slow
//! neighbor holds few chunks back and an urgent blob does not queue behind a large one.

use std::{ops::Bound, time::Duration};

use mergemesh_types::{BlobFile, CHUNK_SIZE, PayloadId, count_chunks};
use rand::RngExt;

use super::{
    TransferView, Transfers,
    route::get_stripe_index,
    scheduler::Source,
    seeding::Seeding,
    state::{Phase, Transfer, get_nominal_duration},
    tuning::{
        BACKUP_LINK_WINDOW, CANDIDATE_COUNT, LOCAL_WINDOW, MAX_ACTIVE_TRANSFERS,
        MIN_LOCAL_LINK_WINDOW, MIN_REFILL_COUNT, REMOTE_LINK_WINDOW, SEEDING_LOCAL_WINDOW,
        STRIPE_COUNT, UPSTREAM_WINDOW,
    },
};
use crate::{ChunkSet, Effect, LinkId, Message, context::Context, wire::Availability};

/// What one pass over the queue carries from a transfer to the less urgent ones.
struct Pass {
    local_bytes_in_flight: u64,
    local_window: u64,
    local_link_window: u64,
    /// The last progress of a more urgent transfer. Until then, the region was busy and not blocked.
    last_progress: Duration,
}

impl Pass {
    fn has_room(&self) -> bool {
        self.local_bytes_in_flight < self.local_window
    }
}

/// A peer with chunks that a transfer has neither received nor requested.
struct Candidate {
    link: LinkId,
    is_remote_region: bool,
    chunks: ChunkSet,
}

impl Transfers {
    /// `is_leased` returns whether a write is waiting for a blob.
    pub fn schedule_transfers(
        &mut self,
        context: &mut Context,
        view: TransferView,
        is_leased: impl Fn(&PayloadId) -> bool,
    ) {
        self.announce_damaged_blobs(context, view);
        self.broadcast_new_wants(context, view);
        if !std::mem::take(&mut self.scheduler.is_dirty) || !self.scheduler.is_busy() {
            return;
        }
        let local_links = || view.links.iter().filter(|(_, link)| !link.is_remote_region());
        let sources = local_links().filter_map(|(link, _)| self.scheduler.sources.get(link));
        let link_window =
            (LOCAL_WINDOW / local_links().count().max(1) as u64).max(MIN_LOCAL_LINK_WINDOW);
        let is_seeding = self.seedings.values().any(Seeding::has_backlog);
        let mut pass = Pass {
            local_window: if is_seeding { SEEDING_LOCAL_WINDOW } else { LOCAL_WINDOW }
                * CHUNK_SIZE as u64,
            local_bytes_in_flight: sources.map(|source| source.bytes_in_flight).sum(),
            local_link_window: link_window * CHUNK_SIZE as u64,
            last_progress: Duration::ZERO,
        };
        let (mut start, mut active_count) = (Bound::Unbounded, 0);
        while active_count < MAX_ACTIVE_TRANSFERS
            && let Some(&key) = self.scheduler.queue.range((start, Bound::Unbounded)).next()
        {
            start = Bound::Excluded(key);
            self.delay_transfer_during_shortage(context, key.1, &is_leased);
            if self.advance_transfer(context, view, key.1, &mut pass) {
                active_count += 1;
            } else {
                self.scheduler.queue.remove(&key);
            }
        }
    }

    /// Returns whether the transfer stays in the queue.
    fn advance_transfer(
        &mut self,
        context: &mut Context,
        view: TransferView,
        payload_id: PayloadId,
        pass: &mut Pass,
    ) -> bool {
        let offered_blob = self.offers.get_offered_blob(&payload_id);
        let Some(transfer) = self.transfers.get_mut(&payload_id) else { return false };
        match transfer.phase {
            _ if context.now < transfer.suspended_until => false,
            Phase::Unallocated if transfer.waits_for_seal && !transfer.is_sealed => false,
            Phase::Unallocated
                if offered_blob == Some(transfer.blob) || !transfer.holders.is_empty() =>
            {
                transfer.has_growing_file = transfer.blob.is_growing();
                let file = BlobFile { blob: transfer.blob, file_id: context.rng.random() };
                transfer.file_id = Some(file.file_id);
                transfer.phase = Phase::Creating;
                context.emit_effect(Effect::CreateFile(file));
                true
            }
            Phase::Creating => true,
            Phase::Receiving => {
                let is_useful = self.request_chunks(context, view, payload_id, pass);
                self.request_from_upstreams(context, payload_id);
                is_useful
            }
            Phase::Unallocated | Phase::Uploading | Phase::Verifying | Phase::Waiting => false,
        }
    }

    fn request_from_upstreams(&mut self, context: &mut Context, payload_id: PayloadId) {
        let Some(transfer) = self.transfers.get_mut(&payload_id) else { return };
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
                let message =
                    Message::RequestChunks { blob: transfer.blob, indexes, may_wait: true };
                context.emit_effect(Effect::Send { link, message });
            }
        }
    }

    /// Returns whether a holder has a chunk that the transfer lacks.
    fn request_chunks(
        &mut self,
        context: &mut Context,
        view: TransferView,
        payload_id: PayloadId,
        pass: &mut Pass,
    ) -> bool {
        let Some(transfer) = self.transfers.get(&payload_id) else { return false };
        let busy_until = pass.last_progress;
        if !transfer.present.is_empty() {
            pass.last_progress = busy_until.max(transfer.last_progress);
        }
        let is_complete_nearby = transfer.holders.iter().any(|(link, availability)| {
            *availability == Availability::Complete && !view.links.is_remote_region(*link)
        });
        if is_complete_nearby && !pass.has_room() && !transfer.route.has_upstream() {
            return true;
        }
        let mut candidates = self.list_candidates(view, transfer);
        let is_useful = !candidates.is_empty() || !transfer.requested.is_empty();
        // The only holder may be behind a temporary link.
        if let [only] = &candidates[..]
            && transfer.holders.len() == 1
            && context.now > transfer.deadline
        {
            context.retain_link(only.link);
        }
        let sources = &mut self.scheduler.sources;
        candidates.retain(|candidate| {
            context.now >= sources.entry(candidate.link).or_default().avoided_until
        });
        // Holders that supply nothing must not keep the others from being asked.
        candidates.sort_by_key(|candidate| {
            let source = &sources[&candidate.link];
            (source.has_failed(), candidate.is_remote_region, source.timeout_count, source.latency)
        });
        let mut in_region = ChunkSet::new();
        for candidate in &mut candidates {
            if candidate.is_remote_region {
                candidate.chunks -= &in_region;
            } else {
                in_region |= &candidate.chunks;
            }
        }
        self.open_overdue_stripes(context, view, payload_id, &candidates, busy_until);
        for candidate in &candidates {
            self.request_from_candidate(context, view, payload_id, candidate, &candidates, pass);
        }
        is_useful
    }

    fn list_candidates(&self, view: TransferView, transfer: &Transfer) -> Vec<Candidate> {
        let needed = transfer.get_all_chunks() - &transfer.present - &transfer.requested;
        let candidates = transfer.holders.iter().map(|(link, availability)| Candidate {
            link: *link,
            is_remote_region: view.links.is_remote_region(*link),
            chunks: availability.select_chunks(&needed),
        });
        candidates.filter(|candidate| !candidate.chunks.is_empty()).collect()
    }

    /// Stops waiting for the importer or the upstream peer of each stripe that is blocked too long.
    fn open_overdue_stripes(
        &mut self,
        context: &mut Context,
        view: TransferView,
        payload_id: PayloadId,
        candidates: &[Candidate],
        busy_until: Duration,
    ) {
        let Some(transfer) = self.transfers.get_mut(&payload_id) else { return };
        let has_upstream = transfer.route.has_upstream();
        let silent_since = view.peers.get_predecessor_silence_start(context.now);
        let (last_progress, duration) =
            (transfer.last_progress, get_nominal_duration(&transfer.blob));
        let mut blocking_holders: [Option<&Candidate>; STRIPE_COUNT] = [None; STRIPE_COUNT];
        for candidate in
            candidates.iter().filter(|candidate| candidate.is_remote_region || has_upstream)
        {
            for index in
                candidate.chunks.iter().take(CANDIDATE_COUNT * STRIPE_COUNT).map(get_stripe_index)
            {
                if !transfer.route.stripes[index].is_open(candidate.is_remote_region) {
                    blocking_holders[index].get_or_insert(candidate);
                }
            }
        }
        let stripes = transfer.route.stripes.iter_mut().zip(blocking_holders);
        for (stripe_index, (stripe, holder)) in (0..).zip(stripes) {
            let Some(holder) = holder else {
                stripe.blocked_since = None;
                continue;
            };
            let round_trip = view.links.get_round_trip(stripe.upstream.unwrap_or(holder.link));
            let upstream = stripe.upstream.and_then(|link| self.scheduler.sources.get(&link));
            // The chunks of a large blob arrive in any order, so its other stripes count as well.
            let blocked_since = stripe.blocked_since.unwrap_or(context.now);
            let own_progress = last_progress.min(blocked_since + duration);
            let busy_until =
                upstream.map_or(busy_until.max(own_progress), |source| source.last_delivery);
            if stripe.check_overdue(context.now, busy_until, silent_since, round_trip) {
                context.counters.backup_imports += 1;
                tracing::debug!(blob = ?payload_id, stripe_index, stripe.distance, "backup import");
                match stripe.upstream.take() {
                    Some(link) => {
                        let message = Message::CancelStripe { payload_id, stripe_index };
                        context.emit_effect(Effect::Send { link, message });
                    }
                    None => stripe.is_taken_over = true,
                }
            }
        }
    }

    fn request_from_candidate(
        &mut self,
        context: &mut Context,
        view: TransferView,
        payload_id: PayloadId,
        candidate: &Candidate,
        candidates: &[Candidate],
        pass: &mut Pass,
    ) {
        let Some(transfer) = self.transfers.get_mut(&payload_id) else { return };
        let &Candidate { link, is_remote_region, ref chunks } = candidate;
        let source = self.scheduler.sources.entry(link).or_default();
        let window = if is_remote_region {
            REMOTE_LINK_WINDOW * CHUNK_SIZE as u64
        } else {
            pass.local_link_window
        };
        // A seeded chunk is the region's only copy, so it does not wait for other transfers.
        let is_exempt = is_remote_region || transfer.seed_link == Some(link);
        let has_room = |source: &Source, pass: &Pass| {
            source.bytes_in_flight < window && (is_exempt || pass.has_room())
        };
        let is_nearly_full = source.bytes_in_flight + MIN_REFILL_COUNT * CHUNK_SIZE as u64 > window;
        if !has_room(source, pass) || is_nearly_full && !is_exempt {
            return;
        }
        let is_open = |index: &u32| {
            transfer.route.stripes[get_stripe_index(*index)].is_open(is_remote_region)
        };

        let unrequested =
            (chunks - &transfer.requested).into_iter().take(CANDIDATE_COUNT * STRIPE_COUNT);
        let rank_chunk = |index: u32| {
            let holder_count =
                candidates.iter().filter(|other| other.chunks.contains(index)).count();
            let is_awaited = transfer.waiting_peers.contains_key(&index);
            (!is_awaited, holder_count, context.rng.random::<u16>(), index)
        };
        let mut ranked: Vec<_> =
            unrequested.filter(is_open).take(CANDIDATE_COUNT).map(rank_chunk).collect();
        ranked.sort_unstable();
        let mut indexes = Vec::new();
        for (.., index) in ranked {
            if !has_room(source, pass) {
                break;
            }
            let is_backup =
                is_remote_region && transfer.route.stripes[get_stripe_index(index)].is_taken_over;
            if is_backup && source.bytes_in_flight >= BACKUP_LINK_WINDOW * CHUNK_SIZE as u64 {
                continue;
            }
            let cost = source.add_request(transfer, index, context.now);
            pass.local_bytes_in_flight += if is_remote_region { 0 } else { cost };
            indexes.push(index);
        }
        if !indexes.is_empty() {
            view.links.send_message(
                context,
                link,
                Message::RequestChunks { blob: transfer.blob, indexes, may_wait: false },
            );
        }
    }
}
