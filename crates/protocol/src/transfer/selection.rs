//! Decides which chunk to request from which peer.
//!
//! Transfers are served by deadline. Within the region, a node requests the chunks that the fewest
//! neighbors have, from the neighbors that answer fastest. Windows are small, so that a slow
//! neighbor holds few chunks back and an urgent blob does not queue behind a large one.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_types::{BlobFile, CHUNK_SIZE, count_chunks};
use rand::RngExt;

use super::{
    TransferView,
    lookahead::Lookahead,
    pace::is_widely_held,
    relays::bypass_upstreams,
    requests::Requests,
    route::get_stripe_index,
    state::{FileOrigin, Naming, Phase, Transfer, get_nominal_duration},
    stragglers::ImportTimer,
    tuning::{
        BACKUP_LINK_WINDOW, CANDIDATE_COUNT, LOCAL_WINDOW, MAX_LOCAL_WINDOW, MIN_LOCAL_LINK_WINDOW,
        MIN_REFILL_COUNT, REMOTE_LINK_WINDOW, SATURATED_BACKUP_DELAY, STRIPE_COUNT,
        UPSTREAM_WINDOW,
    },
};
use crate::{ChunkSet, Effect, LinkId, Message, context::Context, wire::Availability};

/// One pass over the queue. Each transfer gets what the more urgent ones have left of the windows.
pub(super) struct Pass<'a> {
    context: &'a mut Context,
    view: TransferView<'a>,
    requests: &'a mut Requests,
    /// Whether a tick has passed, so that timeouts must be checked.
    has_ticked: bool,
    pub is_saturated: bool,
    pub lookahead: Lookahead,
    local_bytes_in_flight: u64,
    local_link_window: u64,
    /// The last progress of a more urgent transfer. Until then, the region was busy and not blocked.
    last_progress: Duration,
}

/// A peer with chunks that a transfer has neither received nor requested.
struct Candidate {
    link: LinkId,
    is_remote_region: bool,
    is_slow: bool,
    chunks: ChunkSet,
}

fn request_from_upstreams(context: &mut Context, transfer: &mut Transfer, index_limit: u32) {
    let (chunk_count, step) =
        (count_chunks(transfer.blob.size).min(index_limit), STRIPE_COUNT as u32);
    let mut requests: BTreeMap<LinkId, Vec<u32>> = BTreeMap::new();
    for stripe in &mut transfer.route.stripes {
        let Some(link) = stripe.upstream.filter(|_| stripe.next_index < chunk_count) else {
            continue;
        };
        let requested = (stripe.next_index % step..stripe.next_index).step_by(STRIPE_COUNT).rev();
        let recent = requested.take(4 * UPSTREAM_WINDOW as usize);
        let in_flight_count =
            recent.filter(|index| !transfer.present.contains(*index)).count() as u32;
        let free_count = UPSTREAM_WINDOW.saturating_sub(in_flight_count);
        for index in
            (stripe.next_index..chunk_count).step_by(STRIPE_COUNT).take(free_count as usize)
        {
            (stripe.next_index, stripe.has_requests) = (index + step, true);
            if !transfer.present.contains(index) {
                requests.entry(link).or_default().push(index);
            }
        }
    }
    for (link, mut indexes) in requests {
        // A region gets the chunks in this order, and a link sends them in that of their requests.
        indexes.sort_unstable();
        let message = Message::RequestChunks { blob: transfer.blob, indexes, may_wait: true };
        context.emit_effect(Effect::Send { link, message });
    }
}

impl<'a> Pass<'a> {
    pub fn new(
        context: &'a mut Context,
        view: TransferView<'a>,
        requests: &'a mut Requests,
        lookahead: Lookahead,
        has_ticked: bool,
    ) -> Self {
        let local_links = || view.links.iter().filter(|(_, link)| !link.is_remote_region());
        let sources = local_links().filter_map(|(link, _)| requests.find_source(*link));
        let window = requests.get_local_window().max(LOCAL_WINDOW);
        let link_window = (window / local_links().count().max(1) as u64).max(MIN_LOCAL_LINK_WINDOW);
        Self {
            lookahead,
            local_bytes_in_flight: sources.map(|source| source.bytes_in_flight).sum(),
            local_link_window: link_window * CHUNK_SIZE as u64,
            last_progress: Duration::ZERO,
            has_ticked,
            is_saturated: false,
            context,
            view,
            requests,
        }
    }

    /// Returns whether an unchanged transfer can request nothing more. In a burst, that is most of them.
    pub fn skip_transfer(&self, transfer: &Transfer) -> bool {
        !self.has_ticked
            && transfer.phase == Phase::Receiving
            && !transfer.limited_links.iter().any(|link| self.get_free_size(transfer, *link) > 0)
    }

    /// Returns how many bytes of the transfer's ordinary chunks may be requested on `link` now.
    fn get_free_size(&self, transfer: &Transfer, link: LinkId) -> u64 {
        let bytes_in_flight =
            self.requests.find_source(link).map_or(0, |source| source.bytes_in_flight);
        if self.view.links.is_remote_region(link) {
            return (REMOTE_LINK_WINDOW * CHUNK_SIZE as u64).saturating_sub(bytes_in_flight);
        }
        let free_size = self.local_link_window.saturating_sub(bytes_in_flight);
        match transfer.seed_link {
            // A seeded chunk is the region's only copy, so it does not wait for other transfers.
            Some(seed_link) if seed_link == link => free_size,
            _ if free_size < MIN_REFILL_COUNT * CHUNK_SIZE as u64 => 0,
            _ => free_size.min(
                (self.lookahead.scale_window(self.requests.get_local_window()) * CHUNK_SIZE as u64)
                    .saturating_sub(self.local_bytes_in_flight),
            ),
        }
    }

    /// Returns whether the transfer stays in the queue. `is_offered` means that chunks will follow.
    pub fn advance_transfer(&mut self, transfer: &mut Transfer, is_offered: bool) -> bool {
        match transfer.phase {
            _ if self.context.now < transfer.suspension.end || transfer.is_deferred => false,
            Phase::Unallocated if transfer.naming == Naming::AwaitingSize => false,
            Phase::Unallocated if is_offered || !transfer.holders.is_empty() => {
                let file = BlobFile { blob: transfer.blob, file_id: self.context.rng.random() };
                let origin = if file.blob.is_growing() {
                    FileOrigin::Growing
                } else {
                    FileOrigin::Allocated
                };
                transfer.attach_file(file.file_id, origin, Phase::Creating);
                self.context.emit_effect(Effect::CreateFile(file));
                true
            }
            Phase::Creating => true,
            Phase::Receiving => {
                if self.has_ticked {
                    transfer.route.add_delegated_stripes(self.view.peers, self.context.now);
                }
                let is_useful = self.request_chunks(transfer);
                if self.has_ticked {
                    let is_starved = self.lookahead.is_starved(transfer);
                    bypass_upstreams(self.context, self.view, transfer, is_starved);
                }
                let index_limit = self.lookahead.get_index_limit(transfer.present.len());
                request_from_upstreams(self.context, transfer, index_limit);
                is_useful
            }
            Phase::Unallocated | Phase::Uploading | Phase::Verifying | Phase::Waiting => false,
        }
    }

    /// Returns whether a holder has a chunk that the transfer lacks.
    fn request_chunks(&mut self, transfer: &mut Transfer) -> bool {
        let now = self.context.now;
        let mut busy_until = self.last_progress;
        // After a heal, each node has its own order, so any blob may be ahead at the importer.
        if !transfer.route.is_offered {
            busy_until = busy_until.max(self.requests.last_backlog_delivery);
        }
        if !transfer.present.is_empty() {
            self.last_progress = self.last_progress.max(transfer.get_last_import());
        }
        let mut candidates = self.list_candidates(transfer);
        let is_useful = !candidates.is_empty() || !transfer.requested.is_empty();
        if self.has_ticked {
            let announced =
                candidates.iter().fold(transfer.requested.clone(), |all, it| all | &it.chunks);
            transfer.claim.announced_count = announced.len();
            transfer.claim.is_widely_held = is_widely_held(self.view.links, transfer);
        }
        // The only holder may be behind a temporary link.
        if let [only] = &candidates[..]
            && transfer.holders.len() == 1
            && now > transfer.deadline
        {
            self.context.retain_link(only.link);
        }
        candidates
            .retain(|candidate| now >= self.requests.get_source(candidate.link).avoided_until);
        // Holders that supply nothing must not keep the others from being asked.
        candidates.sort_by_key(|candidate| {
            let source = self.requests.get_source(candidate.link);
            (
                source.has_failed(),
                candidate.is_remote_region,
                candidate.is_slow,
                source.timeout_count,
                source.latency,
            )
        });
        let mut in_region = ChunkSet::new();
        for candidate in &mut candidates {
            if candidate.is_remote_region || candidate.is_slow {
                candidate.chunks -= &in_region;
            }
            if !candidate.is_remote_region {
                in_region |= &candidate.chunks;
            }
        }
        if self.has_ticked {
            self.open_overdue_stripes(transfer, &candidates, busy_until);
        }
        transfer.limited_links.clear();
        for candidate in candidates.iter().filter(|candidate| !candidate.chunks.is_empty()) {
            if self.request_from_candidate(transfer, candidate, &candidates) {
                transfer.limited_links.push(candidate.link);
            }
        }
        is_useful
    }

    fn list_candidates(&self, transfer: &Transfer) -> Vec<Candidate> {
        let all_chunks = transfer.get_all_chunks();
        let needed = &all_chunks - &transfer.present - &transfer.requested;
        // The nodes that send in place of slow ones can fall behind them. An entry node is always ahead.
        let is_ahead = |link: LinkId, availability: &Availability| {
            transfer.route.is_offered
                && transfer.seed_link != Some(link)
                && availability.select_chunks(&all_chunks).len()
                    > transfer.present.len() + MAX_LOCAL_WINDOW
        };
        let candidates = transfer.holders.iter().map(|(link, availability)| Candidate {
            link: *link,
            is_remote_region: self.view.links.is_remote_region(*link),
            is_slow: self.view.links.get_link(*link).is_some_and(|link| link.is_peer_slow())
                && !is_ahead(*link, availability),
            chunks: availability.select_chunks(&needed),
        });
        candidates.filter(|candidate| !candidate.chunks.is_empty()).collect()
    }

    /// Stops waiting for the importer or the upstream peer of each stripe that is blocked too long.
    fn open_overdue_stripes(
        &mut self,
        transfer: &mut Transfer,
        candidates: &[Candidate],
        busy_until: Duration,
    ) {
        let (context, view) = (&mut *self.context, self.view);
        let payload_id = transfer.get_payload_id();
        let has_upstream = transfer.route.has_upstream();
        // With a backlog, a working predecessor may have nothing to say about this blob for seconds.
        let is_excused =
            !transfer.route.is_offered && view.peers.is_predecessor_present(context.now);
        let silent_since = if is_excused {
            context.now
        } else {
            view.peers.get_predecessor_silence_start(context.now)
        };
        let (last_progress, duration) =
            (transfer.get_last_import(), get_nominal_duration(&transfer.blob));
        let index_limit = match transfer.route.is_offered {
            true => self.lookahead.get_index_limit(transfer.present.len()),
            false => u32::MAX,
        };
        let mut blocking_holders: [Option<&Candidate>; STRIPE_COUNT] = [None; STRIPE_COUNT];
        for candidate in
            candidates.iter().filter(|candidate| candidate.is_remote_region || has_upstream)
        {
            // No importer has requested the chunks beyond the lookahead.
            let indexes = candidate.chunks.iter().take_while(|index| *index < index_limit);
            for index in indexes.take(CANDIDATE_COUNT * STRIPE_COUNT).map(get_stripe_index) {
                if !transfer.route.stripes[index].is_open(candidate.is_remote_region) {
                    blocking_holders[index].get_or_insert(candidate);
                }
            }
        }
        if transfer.route.import_timer.is_none() && blocking_holders.iter().all(Option::is_none) {
            return;
        }
        let mut timer =
            transfer.route.import_timer.unwrap_or_else(|| ImportTimer::new(transfer, context.now));
        timer.record_progress(transfer, busy_until, self.requests.last_new_chunk);
        transfer.route.import_timer = Some(timer);
        let size = transfer.blob.size;
        let (is_saturated, lacks_importers) = (self.is_saturated, transfer.route.lacks_importers);
        let is_predecessor_present = view.peers.is_predecessor_present(context.now);
        let stripes = transfer.route.stripes.iter_mut().zip(blocking_holders);
        for (stripe_index, (stripe, holder)) in (0..).zip(stripes) {
            let Some(holder) = holder else {
                stripe.blocked_since = None;
                continue;
            };
            let round_trip = view.links.get_round_trip(stripe.upstream.unwrap_or(holder.link));
            let upstream = stripe.upstream.and_then(|link| self.requests.find_source(link));
            // The chunks of a large blob arrive in any order, so its other stripes count as well.
            let blocked_since = stripe.blocked_since.unwrap_or(context.now);
            let own_progress = last_progress.min(blocked_since + duration);
            let busy_until =
                upstream.map_or(busy_until.max(own_progress), |source| source.last_delivery);
            // An importer that has failed has nothing in flight.
            let has_importer = stripe.distance != 1 || is_predecessor_present;
            let get_straggler_time = |delay_count| {
                if has_importer && is_saturated && !lacks_importers {
                    let start_time = busy_until.max(blocked_since).max(last_progress);
                    start_time + SATURATED_BACKUP_DELAY * delay_count
                } else if has_importer {
                    timer.compute_straggler_time(size, delay_count)
                } else {
                    Duration::ZERO
                }
            };
            if stripe.check_overdue(
                context.now,
                busy_until,
                silent_since,
                round_trip,
                get_straggler_time,
            ) {
                context.counters.backup_imports += 1;
                transfer.route.lacks_importers |= has_importer && !transfer.route.is_offered;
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

    /// Returns whether a window has kept a chunk from being requested.
    fn request_from_candidate(
        &mut self,
        transfer: &mut Transfer,
        candidate: &Candidate,
        candidates: &[Candidate],
    ) -> bool {
        let &Candidate { link, is_remote_region, ref chunks, .. } = candidate;
        let mut free_size = self.get_free_size(transfer, link);
        let (context, view) = (&mut *self.context, self.view);
        let source = self.requests.get_source(link);
        // A chunk that another region waits for must not wait for this node's backlog.
        let has_awaited_chunk = source.bytes_in_flight < 2 * self.local_link_window
            && transfer
                .waiting_peers
                .keys()
                .take(CANDIDATE_COUNT)
                .any(|index| chunks.contains(*index));
        if free_size == 0 && !has_awaited_chunk {
            return true;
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
        let (mut indexes, mut is_limited) = (Vec::new(), ranked.len() == CANDIDATE_COUNT);
        for (is_ordinary, .., index) in ranked {
            let is_exempt = !is_ordinary
                && has_awaited_chunk
                && source.bytes_in_flight < 2 * self.local_link_window;
            let is_backup =
                is_remote_region && transfer.route.stripes[get_stripe_index(index)].is_taken_over;
            if free_size == 0 && !is_exempt
                || is_backup && source.bytes_in_flight >= BACKUP_LINK_WINDOW * CHUNK_SIZE as u64
            {
                is_limited = true;
                continue;
            }
            let cost = source.add_request(transfer, index, context.now);
            free_size = free_size.saturating_sub(cost);
            self.local_bytes_in_flight += if is_remote_region { 0 } else { cost };
            indexes.push(index);
        }
        if !indexes.is_empty() {
            view.links.send_message(
                context,
                link,
                Message::RequestChunks { blob: transfer.blob, indexes, may_wait: false },
            );
        }
        is_limited
    }
}
