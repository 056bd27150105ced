//! Tells peers which chunks this node has, learns which they have, and answers their requests.

use std::time::Duration;

use mergemesh_types::{BlobFile, Hash, count_chunks};

use super::route::get_stripe_index;
use crate::{ChunkSet, Core, Effect, LinkId, Message, message::Availability};

const MAX_HASHES_PER_MESSAGE: usize = 1024;
/// While more chunks are in flight, new ones are announced when this many wait, or at the next tick.
const ANNOUNCEMENT_BATCH_SIZE: usize = 4;
/// Peers in other regions only need to know of chunks when an import has failed, so they are told
/// at this interval instead of for each chunk.
const REMOTE_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(150);

impl Availability {
    pub(super) fn contains(&self, index: u32) -> bool {
        match self {
            Self::Complete => true,
            Self::Partial(chunks) => chunks.contains(index),
        }
    }

    /// Returns those of `chunks` that are available.
    pub(super) fn select_chunks(&self, chunks: &ChunkSet) -> ChunkSet {
        match self {
            Self::Complete => chunks.clone(),
            Self::Partial(available) => available & chunks,
        }
    }
}

impl Core {
    fn get_availability(&self, hash: &Hash) -> Option<Availability> {
        if self.blobs.is_held(hash) {
            return Some(Availability::Complete);
        }
        let present = &self.blobs.transfers.get(hash)?.present;
        (!present.is_empty()).then(|| Availability::Partial(present.clone()))
    }

    /// Returns whether a peer has announced a chunk of the blob that this node lacks.
    pub(crate) fn has_holder(&self, hash: &Hash) -> bool {
        self.blobs.transfers.get(hash).is_some_and(|transfer| {
            let missing = transfer.get_all_chunks() - &transfer.present;
            transfer.holders.values().any(|holder| !holder.select_chunks(&missing).is_empty())
        })
    }

    /// Tells the peers for which `filter(link, is_remote_region)` holds.
    pub(super) fn broadcast_availability(
        &mut self,
        hash: Hash,
        filter: impl Fn(LinkId, bool) -> bool,
    ) {
        let Some(availability) = self.get_availability(&hash) else { return };
        for (link, _) in
            self.links.open.iter().filter(|(id, link)| filter(**id, link.is_remote_region))
        {
            let message = Message::Have(vec![(hash, availability.clone())]);
            self.effects.push_back(Effect::Send { link: *link, message });
        }
    }

    /// Tells the peers other than `complete_links` what this node has of the blob. While it seeds,
    /// its own region learns only of the chunks assigned to each neighbor.
    pub(super) fn announce_blob(&mut self, hash: Hash, complete_links: &[LinkId]) {
        let is_seeding = self.blobs.seedings.contains_key(&hash);
        self.broadcast_availability(hash, |link, is_remote_region| {
            !complete_links.contains(&link) && (is_remote_region || !is_seeding)
        });
    }

    /// Passes on chunks that have just been stored.
    pub(super) fn announce_chunks(&mut self, hash: Hash, indexes: &[u32]) {
        let Some(transfer) = self.blobs.transfers.get_mut(&hash) else { return };
        let Some(file) = transfer.get_file() else { return };
        for &index in indexes {
            for (link, requested_hash) in transfer.waiting_peers.remove(&index).unwrap_or_default()
            {
                self.effects.push_back(Effect::SendChunk { link, file, index, requested_hash });
            }
        }
        if self.blobs.seedings.contains_key(&hash) {
            self.blobs.unannounced.insert(hash);
            return self.advance_seeding(hash, indexes);
        }
        // The announcement of the whole blob follows at once.
        if transfer.is_being_checked() {
            return;
        }
        self.blobs.unannounced.insert(hash);
        transfer.unannounced.extend(indexes);
        if transfer.requested.is_empty() || transfer.unannounced.len() >= ANNOUNCEMENT_BATCH_SIZE {
            self.announce_to_own_region(hash);
        }
    }

    fn announce_to_own_region(&mut self, hash: Hash) {
        let Some(transfer) = self.blobs.transfers.get_mut(&hash) else { return };
        let indexes = std::mem::take(&mut transfer.unannounced);
        for (link, _) in self.links.open.iter().filter(|(_, link)| !link.is_remote_region) {
            let holder = transfer.holders.get(link).filter(|_| transfer.seed_link != Some(*link));
            let is_new =
                |index: &u32| holder.is_none_or(|availability| !availability.contains(*index));
            let indexes: Vec<_> = indexes.iter().copied().filter(is_new).collect();
            if !indexes.is_empty() {
                let message = Message::HaveChunks { blob_hash: hash, indexes, is_seed: false };
                self.effects.push_back(Effect::Send { link: *link, message });
            }
        }
    }

    pub(super) fn flush_announcements(&mut self) {
        for hash in self.blobs.unannounced.clone() {
            self.announce_to_own_region(hash);
        }
        if self.now >= self.blobs.next_remote_announcement {
            self.blobs.next_remote_announcement = self.now + REMOTE_ANNOUNCEMENT_INTERVAL;
            for hash in std::mem::take(&mut self.blobs.unannounced) {
                if !self.blobs.is_held(&hash) {
                    self.broadcast_availability(hash, |_, is_remote_region| is_remote_region);
                }
            }
        }
    }

    /// Also tells a replica, unasked, which of its leased blobs this node can provide.
    pub(crate) fn handle_want(&mut self, link: LinkId, hashes: &[Hash]) {
        let is_remote_region = self.links.is_remote_region(link);
        let hashes = hashes.iter().map(|hash| self.blobs.offers.resolve_key(*hash));
        let entries: Vec<_> = hashes
            .filter(|hash| is_remote_region || !self.blobs.seedings.contains_key(hash))
            .filter_map(|hash| Some((hash, self.get_availability(&hash)?)))
            .collect();
        if !entries.is_empty() {
            self.send(link, Message::Have(entries));
        }
    }

    pub(crate) fn handle_have(&mut self, link: LinkId, entries: Vec<(Hash, Availability)>) {
        for (key, availability) in entries {
            let hash = self.blobs.offers.resolve_key(key);
            self.confirm_from_local_link(link, hash, &availability);
            if let Some(transfer) =
                self.blobs.transfers.get_mut(&hash).filter(|_| link != LinkId::LOCAL)
            {
                transfer.holders.insert(link, availability);
                self.blobs.scheduler.enqueue(transfer);
            }
        }
    }

    fn confirm_from_local_link(&mut self, link: LinkId, hash: Hash, availability: &Availability) {
        if !self.links.is_remote_region(link) {
            self.confirm_seeded_chunks(hash, availability);
        }
    }

    pub(crate) fn handle_have_chunks(
        &mut self,
        link: LinkId,
        key: Hash,
        indexes: &[u32],
        is_seed: bool,
    ) {
        let hash = self.blobs.offers.resolve_key(key);
        if self.blobs.seedings.contains_key(&hash) {
            self.confirm_from_local_link(
                link,
                hash,
                &Availability::Partial(indexes.iter().collect()),
            );
        }
        let Some(transfer) = self.blobs.transfers.get_mut(&hash) else { return };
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
                self.blobs.scheduler.enqueue(transfer);
            }
        }
    }

    /// With `may_wait`, a chunk that this node is still fetching is sent when it arrives.
    pub(crate) fn handle_chunk_request(
        &mut self,
        link: LinkId,
        requested_hash: Hash,
        indexes: &[u32],
        may_wait: bool,
    ) {
        let hash = self.blobs.offers.resolve_key(requested_hash);
        let held_file = self.get_file(&hash);
        let mut transfer = self.blobs.transfers.get_mut(&hash);
        let mut is_any_missing = false;
        for &index in indexes {
            let partial_file = transfer
                .as_ref()
                .filter(|transfer| transfer.present.contains(index))
                .and_then(|transfer| transfer.get_file());
            let is_in_range = |file: &BlobFile| index < count_chunks(file.blob.size);
            if let Some(file) = held_file.filter(is_in_range).or(partial_file) {
                self.effects.push_back(Effect::SendChunk { link, file, index, requested_hash });
            } else if let Some(transfer) = transfer
                .as_mut()
                .filter(|transfer| may_wait && index < count_chunks(transfer.blob.size))
            {
                let peers = transfer.waiting_peers.entry(index).or_default();
                peers.retain(|(other, _)| *other != link);
                peers.push((link, requested_hash));
            } else {
                is_any_missing = true;
            }
        }
        if is_any_missing {
            let availability =
                self.get_availability(&hash).unwrap_or(Availability::Partial(ChunkSet::new()));
            self.send(link, Message::Have(vec![(hash, availability)]));
        }
    }

    pub(crate) fn handle_cancel_stripe(&mut self, link: LinkId, key: Hash, stripe_index: u8) {
        let hash = self.blobs.offers.resolve_key(key);
        if let Some(transfer) = self.blobs.transfers.get_mut(&hash) {
            transfer.waiting_peers.retain(|index, peers| {
                if get_stripe_index(*index) == usize::from(stripe_index) {
                    peers.retain(|(peer, _)| *peer != link);
                }
                !peers.is_empty()
            });
        }
    }

    /// Asks a new peer about every blob that is being fetched.
    pub(crate) fn send_wants(&mut self, link: LinkId) {
        let hashes: Vec<_> = self.blobs.transfers.keys().copied().collect();
        for batch in hashes.chunks(MAX_HASHES_PER_MESSAGE) {
            self.send(link, Message::Want(batch.to_vec()));
        }
    }

    pub(super) fn broadcast_new_wants(&mut self) {
        let mut hashes = std::mem::take(&mut self.blobs.scheduler.new_wants);
        hashes.retain(|hash| self.blobs.transfers.contains_key(hash));
        for batch in hashes.chunks(MAX_HASHES_PER_MESSAGE) {
            self.broadcast(LinkId::LOCAL, &Message::Want(batch.to_vec()));
        }
    }
}
