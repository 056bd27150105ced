//! Routes the messages by which peers announce and request chunks.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::{BlobFile, PayloadId, StoredBlob, count_chunks};

use super::{
    TransferView, Transfers,
    announcer::{broadcast_availability, get_availability},
    relays::avoid_entry_node,
    route::get_stripe_index,
    state::compute_initial_deadline,
    tuning::MAX_HASHES_PER_MESSAGE,
};
use crate::{
    ChunkSet, Effect, LinkId, Message,
    context::Context,
    wire::{Availability, StripeSet},
};

/// Ordinary requests have small windows and come in the order of their urgency, so they pass all imports.
const ORDINARY_DEADLINE: Duration = Duration::ZERO;

impl Transfers {
    /// Tells the peers other than `complete_links` what this node has of the blob. While it seeds,
    /// its own region learns only of the chunks assigned to each neighbor.
    pub(super) fn announce_blob(
        &self,
        context: &mut Context,
        view: TransferView,
        payload_id: PayloadId,
        complete_links: &[LinkId],
    ) {
        let is_seeding = self.seedings.contains(&payload_id);
        broadcast_availability(context, view, &self.table, payload_id, |link, is_remote_region| {
            !complete_links.contains(&link) && (is_remote_region || !is_seeding)
        });
    }

    /// Passes on chunks that have just been stored.
    pub(super) fn forward_chunks(
        &mut self,
        context: &mut Context,
        view: TransferView,
        payload_id: PayloadId,
        indexes: &[u32],
    ) {
        let Some(transfer) = self.table.get_mut(&payload_id) else { return };
        let Some(file) = transfer.get_file().filter(|_| !view.blobs.is_withheld(&payload_id))
        else {
            return;
        };
        let deadline = transfer.get_export_deadline(context.now);
        for &index in indexes {
            for (link, requested_name) in transfer.waiting_peers.remove(&index).unwrap_or_default()
            {
                context.emit_effect(Effect::SendChunk {
                    link,
                    file,
                    index,
                    requested_name,
                    deadline,
                });
            }
        }
        if self.seedings.contains(&payload_id) {
            self.announcer.queue_remote_announcement(payload_id);
            self.seedings.advance_seeding(context, view, &self.table, payload_id, indexes);
        } else {
            self.announcer.announce_chunks(context, view, transfer, indexes);
        }
    }

    /// Returns the `Have` that answers a `Want` of `payload_ids` on `link`, if this node has any of them.
    pub fn create_have_message(
        &self,
        view: TransferView,
        link: LinkId,
        payload_ids: impl Iterator<Item = PayloadId>,
    ) -> Option<Message> {
        let is_remote_region = view.links.is_remote_region(link);
        let payload_ids = payload_ids.map(|payload_id| self.offers.resolve_id(payload_id));
        let entries: Vec<_> = payload_ids
            .filter(|payload_id| is_remote_region || !self.seedings.contains(payload_id))
            .filter_map(|payload_id| get_availability(view, &self.table, &payload_id))
            .collect();
        (!entries.is_empty()).then_some(Message::Have(entries))
    }

    pub fn handle_want(
        &self,
        context: &mut Context,
        view: TransferView,
        link: LinkId,
        payload_ids: &[PayloadId],
    ) {
        if let Some(message) = self.create_have_message(view, link, payload_ids.iter().copied()) {
            view.links.send_message(context, link, message);
        }
    }

    pub fn handle_have(
        &mut self,
        context: &mut Context,
        view: TransferView,
        link: LinkId,
        entries: Vec<(StoredBlob, Availability)>,
    ) {
        for (announced, availability) in entries {
            let blob = self.offers.resolve_blob(announced);
            self.confirm_from_local_link(context, view, link, blob, &availability);
            if link == LinkId::LOCAL {
                continue;
            }
            let is_selected = match &availability {
                Availability::Partial(chunks) if chunks.is_empty() => {
                    self.get_blob(&blob.get_payload_id()) == Some(blob)
                }
                _ => {
                    self.consider_form(context, view, blob, availability == Availability::Complete)
                }
            };
            let Some(transfer) = self.table.get_mut(&blob.get_payload_id()) else { continue };
            if let Some(peer) = view.links.get_link(link) {
                transfer.malformed_forms.record_holder(peer.get_peer().node_id, &blob);
            }
            if is_selected {
                transfer.holders.insert(link, availability);
                self.pace.compare_progress(view.links, transfer);
                self.queue.insert(transfer);
            } else {
                // A peer has one form at a time.
                transfer.holders.remove(&link);
            }
            let supplied =
                transfer.holders.get(&link).map(|it| it.select_chunks(&transfer.requested));
            let is_missing = |index| !supplied.as_ref().is_some_and(|it| it.contains(index));
            let payload_id = blob.get_payload_id();
            for key in self.requests.withdraw_refused_requests(link, payload_id, is_missing) {
                self.reopen_chunk(key);
            }
        }
    }

    fn confirm_from_local_link(
        &mut self,
        context: &mut Context,
        view: TransferView,
        link: LinkId,
        blob: StoredBlob,
        availability: &Availability,
    ) {
        if !view.links.is_remote_region(link) {
            let previous_count = self.seedings.count_unconfirmed_chunks(&blob.get_payload_id());
            self.seedings.confirm_seeded_chunks(context, view, &self.table, blob, availability);
            // A seeding that has ended may have been abandoned.
            if let count @ 1.. = self.seedings.count_unconfirmed_chunks(&blob.get_payload_id()) {
                self.backpressure.record_chunks(previous_count - count);
            }
        }
    }

    pub fn handle_have_chunks(
        &mut self,
        context: &mut Context,
        view: TransferView,
        link: LinkId,
        announced: StoredBlob,
        indexes: &[u32],
        is_seed: bool,
    ) {
        let blob = self.offers.resolve_blob(announced);
        if self.seedings.contains(&blob.get_payload_id()) {
            let availability = Availability::Partial(indexes.iter().collect());
            self.confirm_from_local_link(context, view, link, blob, &availability);
        }
        if !self.consider_form(context, view, blob, false) {
            return;
        }
        let Some(transfer) = self.table.get_mut(&blob.get_payload_id()) else { return };
        let holder = transfer.holders.entry(link).or_insert(Availability::Partial(ChunkSet::new()));
        if let Availability::Partial(chunks) = holder {
            let chunk_count = count_chunks(transfer.blob.size);
            chunks.extend(indexes.iter().filter(|index| **index < chunk_count));
        }
        if is_seed && view.links.is_remote_region(link) {
            avoid_entry_node(transfer, view.peers, link, context.now);
        } else if is_seed {
            transfer.seed_link = Some(link);
        }
        for &index in indexes {
            if !transfer.present.contains(index)
                && !transfer.requested.contains(index)
                && let Some(stripe) = transfer.route.get_stripe(index)
            {
                stripe.is_taken_over = false;
                self.queue.insert(transfer);
            }
        }
    }

    /// Returns the position of the blob's imported chunks in the queue of a link.
    fn find_export_deadline(&self, blob: &StoredBlob, now: Duration) -> Duration {
        let transfer = self.table.get(&blob.get_payload_id());
        transfer.map(|it| it.get_export_deadline(now)).unwrap_or_else(|| {
            let start_time = self.queue_monitor.find_start_time(&blob.get_payload_id());
            compute_initial_deadline(blob, start_time.unwrap_or(now))
        })
    }

    /// With `may_wait`, a chunk that this node is still fetching is sent when it arrives.
    pub fn handle_chunk_request(
        &mut self,
        context: &mut Context,
        view: TransferView,
        link: LinkId,
        requested: StoredBlob,
        indexes: &[u32],
        may_wait: bool,
    ) {
        let (blob, requested_name) = (self.offers.resolve_blob(requested), requested.get_name());
        let payload_id = blob.get_payload_id();
        let deadline = if may_wait {
            self.find_export_deadline(&blob, context.now)
        } else {
            ORDINARY_DEADLINE
        };
        let is_sendable = |own: StoredBlob| own == blob && !view.blobs.is_withheld(&payload_id);
        let held_file = view.blobs.get_file(&payload_id).filter(|file| is_sendable(file.blob));
        let mut transfer = self.table.get_mut(&payload_id).filter(|it| is_sendable(it.blob));
        let mut refused_stripes = BTreeSet::new();
        for &index in indexes {
            let partial_file = transfer
                .as_ref()
                .filter(|transfer| transfer.present.contains(index))
                .and_then(|transfer| transfer.get_file());
            let is_in_range = |file: &BlobFile| index < count_chunks(file.blob.size);
            if let Some(file) = held_file.filter(is_in_range).or(partial_file) {
                context.emit_effect(Effect::SendChunk {
                    link,
                    file,
                    index,
                    requested_name,
                    deadline,
                });
            } else if let Some(transfer) = transfer
                .as_mut()
                .filter(|transfer| may_wait && index < count_chunks(transfer.blob.size))
            {
                let peers = transfer.waiting_peers.entry(index).or_default();
                peers.retain(|(other, _)| *other != link);
                peers.push((link, requested_name));
                self.queue.record_change(transfer);
            } else if index < count_chunks(blob.size) {
                // A higher index is in the bound of a growing upload, and not in its blob.
                refused_stripes.insert(get_stripe_index(index) as u8);
            }
        }
        if may_wait {
            for &stripe_index in &refused_stripes {
                let message =
                    Message::CancelStripe { payload_id: requested_name.payload_id, stripe_index };
                view.links.send_message(context, link, message);
            }
        }
        if !refused_stripes.is_empty() {
            let entry = get_availability(view, &self.table, &payload_id)
                .unwrap_or((blob, Availability::Partial(ChunkSet::new())));
            view.links.send_message(context, link, Message::Have(vec![entry]));
        }
    }

    pub fn handle_subscription(&mut self, link: LinkId, stripes: StripeSet) {
        self.subscriptions.set_subscriber(link, stripes);
    }

    /// The peer either no longer waits for the stripe, or will not send it.
    pub fn handle_cancel_stripe(
        &mut self,
        link: LinkId,
        announced_id: PayloadId,
        stripe_index: u8,
    ) {
        let payload_id = self.offers.resolve_id(announced_id);
        if let Some(transfer) = self.table.get_mut(&payload_id) {
            transfer.waiting_peers.retain(|index, peers| {
                if get_stripe_index(*index) == usize::from(stripe_index) {
                    peers.retain(|(peer, _)| *peer != link);
                }
                !peers.is_empty()
            });
            if let Some(stripe) = transfer.route.stripes.get_mut(usize::from(stripe_index))
                && (stripe.end_subscription(link, stripe_index.into())
                    || stripe.upstream.take_if(|upstream| *upstream == link).is_some())
            {
                self.queue.insert(transfer);
            }
        }
    }

    /// Asks a new peer about every blob that is being fetched.
    pub fn send_wants(&self, context: &mut Context, view: TransferView, link: LinkId) {
        let payload_ids: Vec<_> = self.iter_payload_ids().collect();
        for batch in payload_ids.chunks(MAX_HASHES_PER_MESSAGE) {
            view.links.send_message(context, link, Message::Want(batch.to_vec()));
        }
    }
}
