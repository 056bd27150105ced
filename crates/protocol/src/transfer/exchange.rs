//! Tells peers which chunks this node has, learns which they have, and answers their requests.

use mergemesh_types::{BlobFile, PayloadId, StoredBlob, count_chunks};

use super::{
    TransferView, Transfers,
    route::get_stripe_index,
    state::Transfer,
    tuning::{ANNOUNCEMENT_BATCH_SIZE, MAX_HASHES_PER_MESSAGE, REMOTE_ANNOUNCEMENT_INTERVAL},
};
use crate::{ChunkSet, Effect, LinkId, Message, context::Context, wire::Availability};

impl Transfers {
    /// Returns this node's form of the payload, and what it has of that.
    fn get_availability(
        &self,
        view: TransferView,
        payload_id: &PayloadId,
    ) -> Option<(StoredBlob, Availability)> {
        if let Some(file) = view.blobs.get_file(payload_id) {
            return Some((file.blob, Availability::Complete));
        }
        let Transfer { blob, present, .. } = self.transfers.get(payload_id)?;
        (!present.is_empty()).then(|| (*blob, Availability::Partial(present.clone())))
    }

    /// Tells the peers for which `filter(link, is_remote_region)` holds.
    pub(super) fn broadcast_availability(
        &self,
        context: &mut Context,
        view: TransferView,
        payload_id: PayloadId,
        filter: impl Fn(LinkId, bool) -> bool,
    ) {
        let Some(entry) = self.get_availability(view, &payload_id) else { return };
        for (link, _) in
            view.links.iter().filter(|(id, link)| filter(**id, link.is_remote_region()))
        {
            let message = Message::Have(vec![entry.clone()]);
            context.emit_effect(Effect::Send { link: *link, message });
        }
    }

    /// Tells the peers other than `complete_links` what this node has of the blob. While it seeds,
    /// its own region learns only of the chunks assigned to each neighbor.
    pub(super) fn announce_blob(
        &self,
        context: &mut Context,
        view: TransferView,
        payload_id: PayloadId,
        complete_links: &[LinkId],
    ) {
        let is_seeding = self.seedings.contains_key(&payload_id);
        self.broadcast_availability(context, view, payload_id, |link, is_remote_region| {
            !complete_links.contains(&link) && (is_remote_region || !is_seeding)
        });
    }

    /// Passes on chunks that have just been stored.
    pub(super) fn announce_chunks(
        &mut self,
        context: &mut Context,
        view: TransferView,
        payload_id: PayloadId,
        indexes: &[u32],
    ) {
        let Some(transfer) = self.transfers.get_mut(&payload_id) else { return };
        let Some(file) = transfer.get_file() else { return };
        for &index in indexes {
            for (link, requested_name) in transfer.waiting_peers.remove(&index).unwrap_or_default()
            {
                context.emit_effect(Effect::SendChunk { link, file, index, requested_name });
            }
        }
        if self.seedings.contains_key(&payload_id) {
            self.unannounced.insert(payload_id);
            return self.advance_seeding(context, view, payload_id, indexes);
        }
        // The announcement of the whole blob follows at once.
        if transfer.is_being_checked() {
            return;
        }
        self.unannounced.insert(payload_id);
        transfer.unannounced.extend(indexes);
        if transfer.requested.is_empty() || transfer.unannounced.len() >= ANNOUNCEMENT_BATCH_SIZE {
            self.announce_to_own_region(context, view, payload_id);
        }
    }

    fn announce_to_own_region(
        &mut self,
        context: &mut Context,
        view: TransferView,
        payload_id: PayloadId,
    ) {
        let Some(transfer) = self.transfers.get_mut(&payload_id) else { return };
        let indexes = std::mem::take(&mut transfer.unannounced);
        for (link, _) in view.links.iter().filter(|(_, link)| !link.is_remote_region()) {
            let holder = transfer.holders.get(link).filter(|_| transfer.seed_link != Some(*link));
            let is_new =
                |index: &u32| holder.is_none_or(|availability| !availability.contains(*index));
            let indexes: Vec<_> = indexes.iter().copied().filter(is_new).collect();
            if !indexes.is_empty() {
                let message = Message::HaveChunks { blob: transfer.blob, indexes, is_seed: false };
                context.emit_effect(Effect::Send { link: *link, message });
            }
        }
    }

    pub(super) fn flush_announcements(&mut self, context: &mut Context, view: TransferView) {
        for payload_id in self.unannounced.clone() {
            self.announce_to_own_region(context, view, payload_id);
        }
        if context.now >= self.next_remote_announcement {
            self.next_remote_announcement = context.now + REMOTE_ANNOUNCEMENT_INTERVAL;
            for payload_id in std::mem::take(&mut self.unannounced) {
                if !view.blobs.is_held(&payload_id) {
                    self.broadcast_availability(
                        context,
                        view,
                        payload_id,
                        |_, is_remote_region| is_remote_region,
                    );
                }
            }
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
            .filter(|payload_id| is_remote_region || !self.seedings.contains_key(payload_id))
            .filter_map(|payload_id| self.get_availability(view, &payload_id))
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
            let Some(transfer) = self.transfers.get_mut(&blob.get_payload_id()) else { continue };
            if is_selected {
                transfer.holders.insert(link, availability);
                self.scheduler.enqueue_transfer(transfer);
            } else {
                // A peer has one form at a time.
                transfer.holders.remove(&link);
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
            self.confirm_seeded_chunks(context, view, blob, availability);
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
        if self.seedings.contains_key(&blob.get_payload_id()) {
            let availability = Availability::Partial(indexes.iter().collect());
            self.confirm_from_local_link(context, view, link, blob, &availability);
        }
        if !self.consider_form(context, view, blob, false) {
            return;
        }
        let Some(transfer) = self.transfers.get_mut(&blob.get_payload_id()) else { return };
        let holder = transfer.holders.entry(link).or_insert(Availability::Partial(ChunkSet::new()));
        if let Availability::Partial(chunks) = holder {
            let chunk_count = count_chunks(transfer.blob.size);
            chunks.extend(indexes.iter().filter(|index| **index < chunk_count));
        }
        if is_seed {
            transfer.seed_link = Some(link);
        }
        for &index in indexes {
            if !transfer.present.contains(index)
                && !transfer.requested.contains(index)
                && let Some(stripe) = transfer.route.get_stripe(index)
            {
                stripe.is_taken_over = false;
                self.scheduler.enqueue_transfer(transfer);
            }
        }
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
        let held_file = view.blobs.get_file(&payload_id).filter(|file| file.blob == blob);
        let mut transfer =
            self.transfers.get_mut(&payload_id).filter(|transfer| transfer.blob == blob);
        let mut is_any_missing = false;
        for &index in indexes {
            let partial_file = transfer
                .as_ref()
                .filter(|transfer| transfer.present.contains(index))
                .and_then(|transfer| transfer.get_file());
            let is_in_range = |file: &BlobFile| index < count_chunks(file.blob.size);
            if let Some(file) = held_file.filter(is_in_range).or(partial_file) {
                context.emit_effect(Effect::SendChunk { link, file, index, requested_name });
            } else if let Some(transfer) = transfer
                .as_mut()
                .filter(|transfer| may_wait && index < count_chunks(transfer.blob.size))
            {
                let peers = transfer.waiting_peers.entry(index).or_default();
                peers.retain(|(other, _)| *other != link);
                peers.push((link, requested_name));
            } else {
                // The bound of a growing upload has chunks that its blob lacks.
                is_any_missing |= index < count_chunks(blob.size);
            }
        }
        if is_any_missing {
            let entry = self
                .get_availability(view, &payload_id)
                .unwrap_or((blob, Availability::Partial(ChunkSet::new())));
            view.links.send_message(context, link, Message::Have(vec![entry]));
        }
    }

    pub fn handle_cancel_stripe(
        &mut self,
        link: LinkId,
        announced_id: PayloadId,
        stripe_index: u8,
    ) {
        let payload_id = self.offers.resolve_id(announced_id);
        if let Some(transfer) = self.transfers.get_mut(&payload_id) {
            transfer.waiting_peers.retain(|index, peers| {
                if get_stripe_index(*index) == usize::from(stripe_index) {
                    peers.retain(|(peer, _)| *peer != link);
                }
                !peers.is_empty()
            });
        }
    }

    /// Asks a new peer about every blob that is being fetched.
    pub fn send_wants(&self, context: &mut Context, view: TransferView, link: LinkId) {
        let payload_ids: Vec<_> = self.transfers.keys().copied().collect();
        for batch in payload_ids.chunks(MAX_HASHES_PER_MESSAGE) {
            view.links.send_message(context, link, Message::Want(batch.to_vec()));
        }
    }

    /// Peers would otherwise ask each former holder in turn, while a retraction waits.
    pub(super) fn announce_damaged_blobs(&mut self, context: &mut Context, view: TransferView) {
        for payload_id in std::mem::take(&mut self.scheduler.damaged_blobs) {
            let Some(transfer) = self.transfers.get(&payload_id) else { continue };
            let entry = (transfer.blob, Availability::Partial(transfer.present.clone()));
            view.links.broadcast_message(context, LinkId::LOCAL, &Message::Have(vec![entry]));
        }
    }

    pub(super) fn broadcast_new_wants(&mut self, context: &mut Context, view: TransferView) {
        let mut payload_ids = std::mem::take(&mut self.scheduler.new_wants);
        payload_ids.retain(|payload_id| self.transfers.contains_key(payload_id));
        for batch in payload_ids.chunks(MAX_HASHES_PER_MESSAGE) {
            view.links.broadcast_message(context, LinkId::LOCAL, &Message::Want(batch.to_vec()));
        }
    }
}
