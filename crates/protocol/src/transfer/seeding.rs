//! The node that received an upload tells only one neighbor of each chunk, and the neighbors pass the
//! chunks on. If it told all of them, each would fetch the same chunks from it, and its uplink would
//! carry the payload several times before the region had one copy.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use mergemesh_types::{PayloadId, StoredBlob, count_chunks};

use super::{
    TransferView,
    announcer::broadcast_availability,
    lookahead::{Claim, Lookahead},
    state::{compute_initial_deadline, compute_size_delay},
    table::TransferTable,
    tuning::{
        BUSY_CONFIRMATION_TIMEOUT, CHUNKS_PER_SEEDING_WINDOW, CONFIRMATION_TIMEOUT,
        MAX_SEEDING_WINDOW, MIN_SEEDED_CHUNK_COUNT, MIN_SEEDING_WINDOW, SUBSCRIBED_CHUNK_COUNT,
    },
    turns::Turn,
};
use crate::{ChunkSet, LinkId, Message, context::Context, wire::Availability};

#[derive(Default)]
pub(super) struct Seedings {
    seedings: BTreeMap<PayloadId, Seeding>,
}

struct Seeding {
    blob: StoredBlob,
    /// The chunks that this node has and that no neighbor has or was told of.
    unassigned: ChunkSet,
    /// The chunks that no neighbor has confirmed.
    unconfirmed: ChunkSet,
    neighbors: BTreeMap<LinkId, Neighbor>,
    /// The deadline that the neighbors' transfers have.
    deadline: Duration,
    postponement: Duration,
    /// What the more urgent transfers have left.
    lookahead: Lookahead,
    claim: Claim,
}

impl Seeding {
    fn count_confirmed_chunks(&self) -> u64 {
        u64::from(count_chunks(self.blob.size)) - self.unconfirmed.len()
    }

    /// Returns the next chunk to assign, unless it is beyond the lookahead.
    fn get_next_index(&self) -> Option<u32> {
        let chunk_count = count_chunks(self.blob.size);
        let limit = self.lookahead.get_index_limit(self.count_confirmed_chunks());
        // A small payload delays the others little.
        let is_exempt = chunk_count <= SUBSCRIBED_CHUNK_COUNT && self.postponement.is_zero();
        self.unassigned.min().filter(|index| *index < limit || is_exempt)
    }
}

#[derive(Default)]
struct Neighbor {
    assigned: ChunkSet,
    assigned_count: u32,
    last_progress: Duration,
}

impl Neighbor {
    /// Returns how many chunks it may have been told of without confirming them.
    fn get_window(&self) -> u64 {
        let window = u64::from(self.assigned_count) / CHUNKS_PER_SEEDING_WINDOW;
        window.clamp(MIN_SEEDING_WINDOW, MAX_SEEDING_WINDOW)
    }
}

impl Seedings {
    pub fn is_empty(&self) -> bool {
        self.seedings.is_empty()
    }

    pub fn contains(&self, payload_id: &PayloadId) -> bool {
        self.seedings.contains_key(payload_id)
    }

    pub fn get_turn(&self, payload_id: &PayloadId) -> Option<Turn> {
        let &Seeding { blob, deadline, postponement, .. } = self.seedings.get(payload_id)?;
        Some(Turn { blob, deadline, postponement, is_active: true })
    }

    pub fn postpone_seeding(&mut self, payload_id: &PayloadId, delay: Duration) {
        if let Some(seeding) = self.seedings.get_mut(payload_id) {
            seeding.deadline += delay;
            seeding.postponement += delay;
        }
    }

    /// Gives the seedings with a deadline in `deadlines` their parts of `lookahead`, the most urgent first.
    pub fn claim_lookahead(
        &mut self,
        deadlines: Range<Duration>,
        lookahead: &mut Lookahead,
        now: Duration,
    ) {
        let mut seedings = Vec::from_iter(
            self.seedings.values_mut().filter(|it| deadlines.contains(&it.deadline)),
        );
        seedings.sort_by_key(|seeding| seeding.deadline);
        for seeding in seedings {
            let confirmed_count = seeding.count_confirmed_chunks();
            (seeding.lookahead, seeding.claim.announced_count) =
                (*lookahead, seeding.unconfirmed.len());
            lookahead.subtract_upload(&mut seeding.claim, confirmed_count, now);
        }
    }

    pub fn count_unconfirmed_chunks(&self, payload_id: &PayloadId) -> u64 {
        self.seedings.get(payload_id).map_or(0, |seeding| seeding.unconfirmed.len())
    }

    pub fn cancel_seeding(&mut self, payload_id: &PayloadId) {
        self.seedings.remove(payload_id);
    }

    pub fn seal_upload(&mut self, provisional_id: PayloadId, blob: StoredBlob) {
        if let Some(mut seeding) = self.seedings.remove(&provisional_id) {
            seeding.deadline = (seeding.deadline + compute_size_delay(&blob))
                .saturating_sub(compute_size_delay(&seeding.blob));
            seeding.blob = blob;
            seeding.unconfirmed.remove_range(count_chunks(blob.size)..);
            self.seedings.insert(blob.get_payload_id(), seeding);
        }
    }

    pub fn handle_tick(
        &mut self,
        context: &mut Context,
        view: TransferView,
        table: &TransferTable,
    ) {
        for payload_id in self.seedings.keys().copied().collect::<Vec<_>>() {
            self.advance_seeding(context, view, table, payload_id, &[]);
        }
    }

    pub fn start_seeding(
        &mut self,
        context: &mut Context,
        view: TransferView,
        table: &TransferTable,
        blob: StoredBlob,
    ) {
        let local_links = view.links.iter().filter(|(_, link)| {
            !link.is_remote_region() && link.is_peer_caught_up() && !link.is_peer_slow()
        });
        let neighbors: BTreeMap<_, _> =
            local_links.map(|(id, _)| (*id, Neighbor::default())).collect();
        if neighbors.len() > 1 && count_chunks(blob.size) >= MIN_SEEDED_CHUNK_COUNT {
            let unconfirmed: ChunkSet = (0..count_chunks(blob.size)).collect();
            let unassigned = if view.blobs.is_held(&blob.get_payload_id()) {
                unconfirmed.clone()
            } else {
                ChunkSet::new()
            };
            self.seedings.insert(
                blob.get_payload_id(),
                Seeding {
                    blob,
                    unassigned,
                    unconfirmed,
                    neighbors,
                    deadline: compute_initial_deadline(&blob, context.now),
                    postponement: Duration::ZERO,
                    lookahead: Lookahead::default(),
                    claim: Claim::default(),
                },
            );
        }
        self.advance_seeding(context, view, table, blob.get_payload_id(), &[]);
    }

    /// Assigns chunks to neighbors, after adding `new_indexes` to those that this node has.
    pub fn advance_seeding(
        &mut self,
        context: &mut Context,
        view: TransferView,
        table: &TransferTable,
        payload_id: PayloadId,
        new_indexes: &[u32],
    ) {
        let Some(mut seeding) = self.seedings.remove(&payload_id) else { return };
        let now = context.now;
        seeding.unassigned.extend(new_indexes);
        let is_any_idle = seeding.neighbors.values().any(|neighbor| neighbor.assigned.is_empty());
        let timeout = if is_any_idle { CONFIRMATION_TIMEOUT } else { BUSY_CONFIRMATION_TIMEOUT };
        let failed = seeding.neighbors.extract_if(.., |link, neighbor| {
            let is_late = !neighbor.assigned.is_empty() && now > neighbor.last_progress + timeout;
            is_late || !view.links.is_open(*link)
        });
        failed.for_each(|(_, neighbor)| seeding.unassigned |= neighbor.assigned);
        if seeding.unconfirmed.is_empty() || seeding.neighbors.is_empty() {
            return broadcast_availability(
                context,
                view,
                table,
                payload_id,
                |_, is_remote_region| !is_remote_region,
            );
        }
        let mut assignments: BTreeMap<LinkId, Vec<u32>> = BTreeMap::new();
        while let Some(index) = seeding.get_next_index()
            && let Some((link, neighbor)) = (seeding.neighbors.iter_mut())
                .filter(|(_, neighbor)| neighbor.assigned.len() < neighbor.get_window())
                .min_by_key(|(_, neighbor)| (neighbor.assigned.len(), neighbor.assigned_count))
        {
            if neighbor.assigned.is_empty() {
                neighbor.last_progress = now;
            }
            seeding.unassigned.remove(index);
            neighbor.assigned.insert(index);
            neighbor.assigned_count += 1;
            assignments.entry(*link).or_default().push(index);
        }
        for (link, indexes) in assignments {
            view.links.send_message(
                context,
                link,
                Message::HaveChunks { blob: seeding.blob, indexes, is_seed: true },
            );
        }
        self.seedings.insert(payload_id, seeding);
    }

    pub fn confirm_seeded_chunks(
        &mut self,
        context: &mut Context,
        view: TransferView,
        table: &TransferTable,
        blob: StoredBlob,
        availability: &Availability,
    ) {
        let payload_id = blob.get_payload_id();
        let seeding = self.seedings.get_mut(&payload_id);
        let Some(seeding) = seeding.filter(|seeding| seeding.blob == blob) else { return };
        let confirmed = match availability {
            Availability::Complete => &seeding.unconfirmed.clone(),
            Availability::Partial(chunks) => chunks,
        };
        seeding.unconfirmed -= confirmed;
        seeding.unassigned -= confirmed;
        for neighbor in seeding
            .neighbors
            .values_mut()
            .filter(|neighbor| !neighbor.assigned.is_disjoint(confirmed))
        {
            neighbor.assigned -= confirmed;
            neighbor.last_progress = context.now;
        }
        self.advance_seeding(context, view, table, payload_id, &[]);
    }
}
