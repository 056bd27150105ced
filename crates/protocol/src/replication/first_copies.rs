//! A stopping node sends each chunk that no staying node has before it repeats any.
//!
//! Peers request independently, and again after a timeout, so a slow link would carry some chunks many
//! times and others not at all. While such chunks exist, the node therefore refuses requests for what it
//! owes, and sends each chunk to one peer unasked. The peers copy from each other. Stopping nodes that know
//! of each other start with different payloads and chunks. That is only an order, so none waits for another.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use mergemesh_types::{BlobName, CHUNK_SIZE, Hash, PayloadId, count_chunks, get_chunk_range};
use rand::RngExt;

use super::{
    ReplicationView,
    tuning::{
        FIRST_COPY_DELAY, FIRST_COPY_TIMEOUT, FIRST_COPY_WINDOW_DURATION, HANDOVER_SEARCH_TIMEOUT,
        MAX_FIRST_COPIES_PER_LINK, RETRY_PAGE_LENGTH, SLOW_WINDOW_SIZE,
    },
};
use crate::{ChunkSet, Effect, LinkId, context::Context};

#[derive(Default)]
pub(super) struct FirstCopies {
    /// Determines this node's order of the payloads. It is odd.
    order_factor: u64,
    /// This node's index among the stopping nodes that it knows, and their count.
    rank: (u64, u64),
    start_time: Duration,
    /// By payload, the chunks that every report of a staying peer has listed as missing.
    missing_chunks: BTreeMap<PayloadId, ChunkSet>,
    /// The payloads that may have a chunk without a copy, in the order of sending.
    queue: Vec<PayloadId>,
    receivers: BTreeMap<LinkId, Receiver>,
    /// Present while requests are refused, with the last time at which a chunk was in flight.
    last_activity: Option<Duration>,
    /// When the first chunk was sent.
    first_send_time: Option<Duration>,
    last_delivery: Option<Duration>,
    has_reset_links: bool,
    /// The peers that were told that this node lacks a payload.
    refusals: BTreeSet<(LinkId, PayloadId)>,
}

#[derive(Default)]
struct Receiver {
    /// The payloads for which the peer has a file of this node's stored form.
    payload_ids: BTreeSet<PayloadId>,
    /// The time of sending and the size, by payload and chunk index.
    in_flight: BTreeMap<(PayloadId, u32), (Duration, u64)>,
    /// The time and the size of the recent deliveries.
    deliveries: VecDeque<(Duration, u64)>,
}

impl Receiver {
    fn compute_delivered_size(&self) -> u64 {
        self.deliveries.iter().map(|(_, size)| size).sum()
    }

    /// Returns how many further bytes may be in flight.
    fn compute_free_size(&self) -> u64 {
        let used_size: u64 = self.in_flight.values().map(|(_, size)| size).sum();
        self.compute_delivered_size().max(CHUNK_SIZE as u64).saturating_sub(used_size)
    }
}

/// Each stopping node selects at its own fraction of the list, so two meet only among the last chunks.
/// A node that knows of no other selects at random, since there may be one.
fn select_chunk(
    context: &mut Context,
    unsent: &ChunkSet,
    (index, count): (u64, u64),
) -> Option<u32> {
    let last_position = unsent.len().checked_sub(1)?;
    let position = match count {
        1 => context.rng.random_range(0..=last_position),
        _ => last_position * index / (count - 1),
    };
    unsent.select(position as u32)
}

impl FirstCopies {
    pub fn new(context: &mut Context) -> Self {
        let order_factor = context.rng.random::<u64>() | 1;
        Self { order_factor, start_time: context.now + FIRST_COPY_DELAY, ..Self::default() }
    }

    /// `stopping_ids` has the peers that are stopping.
    pub fn set_rank(&mut self, own_id: &Hash, stopping_ids: &[&Hash]) {
        let index = stopping_ids.iter().filter(|id| **id < own_id).count();
        self.rank = (index as u64, stopping_ids.len() as u64 + 1);
    }

    /// Returns whether requests for owed payloads are refused, and if so notes this one.
    pub fn refuse_request(&mut self, link: LinkId, payload_id: PayloadId) -> bool {
        if self.last_activity.is_some() {
            self.refusals.insert((link, payload_id));
        }
        self.last_activity.is_some()
    }

    /// Lists the payloads that are in flight to the peer or next, whose state its report must have.
    pub fn list_polled_payloads(&self, link: LinkId) -> Vec<PayloadId> {
        let receiver = self.receivers.get(&link);
        let keys = receiver.into_iter().flat_map(|receiver| receiver.in_flight.keys());
        let mut payload_ids = Vec::from_iter(keys.map(|(payload_id, _)| *payload_id));
        payload_ids.extend(self.queue.iter().take(RETRY_PAGE_LENGTH + 2 * payload_ids.len()));
        payload_ids
    }

    /// Applies the report of a peer that accepts copies.
    pub fn record_missing_chunks(
        &mut self,
        view: ReplicationView,
        link: LinkId,
        entries: Vec<(BlobName, ChunkSet)>,
    ) {
        for (name, chunks) in entries {
            let file = view.blobs.get_file(&name.payload_id);
            if chunks.is_empty() || file.is_some_and(|file| file.blob.get_name() == name) {
                self.receivers.entry(link).or_default().payload_ids.insert(name.payload_id);
                let known = self.missing_chunks.entry(name.payload_id);
                known.and_modify(|known| *known &= &chunks).or_insert(chunks);
            }
        }
    }

    /// `uncopied_ids` are those of `owed_ids` that no staying peer has confirmed. `links` accept copies.
    pub fn handle_tick(
        &mut self,
        context: &mut Context,
        view: ReplicationView,
        owed_ids: &BTreeSet<PayloadId>,
        uncopied_ids: &BTreeSet<PayloadId>,
        links: &BTreeSet<LinkId>,
    ) {
        let now = context.now;
        self.queue = Vec::from_iter(uncopied_ids.iter().copied().filter(|id| {
            view.blobs.is_held(id) && self.missing_chunks.get(id).is_none_or(|it| !it.is_empty())
        }));
        // A payload that no peer is fetching must not block the others.
        self.queue.sort_by_cached_key(|id| {
            let is_assigned = id.get_prefix() % self.rank.1 == self.rank.0;
            let order = id.get_prefix().wrapping_mul(self.order_factor);
            (!self.missing_chunks.contains_key(id), !is_assigned, order)
        });
        self.receivers.retain(|link, _| links.contains(link));
        self.remove_finished_chunks(now, uncopied_ids);
        let sends =
            if now >= self.start_time { self.select_chunks(context, view) } else { Vec::new() };
        if self.receivers.values().any(|receiver| !receiver.in_flight.is_empty()) {
            if self.last_activity.replace(now).is_none() {
                let files = owed_ids.iter().filter_map(|id| view.blobs.get_file(id));
                let file_ids = files.map(|file| file.file_id).collect();
                context.emit_effect(Effect::CancelQueuedChunks { file_ids });
            }
            self.first_send_time.get_or_insert(now);
            context.emit_effects(sends);
        } else if self.queue.is_empty()
            || self.last_activity.is_some_and(|time| now > time + FIRST_COPY_WINDOW_DURATION)
        {
            self.last_activity = None;
            for (link, payload_id) in std::mem::take(&mut self.refusals) {
                let transfer_view = view.get_transfer_view();
                view.transfers.handle_want(context, transfer_view, link, &[payload_id]);
            }
        }
    }

    /// Returns the slow links, once. Their sockets may hold many seconds of chunks that were requested
    /// earlier, which only a close discards. The search for holders then dials the peers again.
    pub fn poll_link_resets(&mut self, now: Duration) -> Vec<LinkId> {
        let is_due = self.first_send_time.is_some_and(|it| now >= it + FIRST_COPY_WINDOW_DURATION);
        if !is_due || self.last_activity != Some(now) || self.has_reset_links {
            return Vec::new();
        }
        (self.has_reset_links, self.last_activity) = (true, Some(now + HANDOVER_SEARCH_TIMEOUT));
        let receivers = self.receivers.iter();
        let slow = receivers.filter(|(_, it)| it.compute_delivered_size() < SLOW_WINDOW_SIZE);
        slow.map(|(link, _)| *link).collect()
    }

    /// Removes the chunks in flight that have a copy now, or have timed out. A late chunk is usually
    /// still in its link's queue, so none times out while every link has work and some link delivers.
    fn remove_finished_chunks(&mut self, now: Duration, uncopied_ids: &BTreeSet<PayloadId>) {
        let is_busy = self.receivers.values().all(|receiver| !receiver.in_flight.is_empty())
            && self.last_delivery.is_some_and(|time| now < time + FIRST_COPY_TIMEOUT);
        for Receiver { in_flight, deliveries, .. } in self.receivers.values_mut() {
            deliveries.retain(|(time, _)| now < *time + FIRST_COPY_WINDOW_DURATION);
            in_flight.retain(|(id, index), (sent_at, size)| {
                let is_missing =
                    uncopied_ids.contains(id) && self.missing_chunks[id].contains(*index);
                deliveries.extend((!is_missing).then_some((now, *size)));
                is_missing && (is_busy || now < *sent_at + FIRST_COPY_TIMEOUT)
            });
            self.last_delivery = self.last_delivery.max(deliveries.back().map(|(time, _)| *time));
        }
    }

    /// Fills each receiver's window with chunks that have no copy and are not in flight.
    fn select_chunks(&mut self, context: &mut Context, view: ReplicationView) -> Vec<Effect> {
        let (mut sends, deadline) = (Vec::new(), context.now);
        let mut free_sizes =
            Vec::from_iter(self.receivers.values().map(Receiver::compute_free_size));
        for &id in &self.queue {
            let Some((file, missing)) = view.blobs.get_file(&id).zip(self.missing_chunks.get(&id))
            else {
                break;
            };
            let mut unsent = missing.clone();
            for receiver in self.receivers.values() {
                let in_flight = receiver.in_flight.range((id, 0)..=(id, u32::MAX));
                in_flight.for_each(|((_, index), _)| _ = unsent.remove(*index));
            }
            unsent.remove_range(count_chunks(file.blob.size)..);
            for ((&link, receiver), free_size) in self.receivers.iter_mut().zip(&mut free_sizes) {
                while *free_size > 0
                    && receiver.in_flight.len() < MAX_FIRST_COPIES_PER_LINK
                    && receiver.payload_ids.contains(&id)
                    && let Some(index) = select_chunk(context, &unsent, self.rank)
                {
                    let range = get_chunk_range(file.blob.size, index);
                    let (size, requested_name) = (range.end - range.start, file.blob.get_name());
                    unsent.remove(index);
                    *free_size = free_size.saturating_sub(size);
                    receiver.in_flight.insert((id, index), (context.now, size));
                    sends.push(Effect::SendChunk { link, file, index, requested_name, deadline });
                }
            }
        }
        sends
    }
}
