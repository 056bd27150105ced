//! Offers let a payload spread while it is uploaded and committed, so that the fleet holds it by the
//! time its record arrives.
//!
//! An upload's hash is unknown until its end, so it first spreads under a random key. Sealing the
//! offer renames every transfer of it. An offer only protects bytes from deletion for a while:
//! without a record they are never merged, listed or served.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use mergemesh_types::{BlobFile, BlobRef, Hash};

use super::transfer::Phase;
use crate::{
    Core, LinkId, Message,
    message::{Offer, OfferState},
};

/// A smaller payload arrives within a round trip of its record anyway.
const MIN_OFFER_SIZE: u64 = 64 * 1024;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(4);
const OFFER_TIMEOUT: Duration = Duration::from_secs(12);
const MAX_OFFERS: usize = 8192;
/// Bounds the disk space that slow uploads occupy on every node.
const MAX_UNSEALED_OFFERS: usize = 16;
const RECENT_FINGERPRINT_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct Offers {
    entries: BTreeMap<Hash, Entry>,
    /// The blobs that offers protect, with the key of the latest offer of each.
    protected: BTreeMap<Hash, Hash>,
    /// The offers of this node whose upload or write is in progress, which it renews.
    own_keys: Vec<Hash>,
    unsealed_count: usize,
    recent_fingerprints: VecDeque<u64>,
}

struct Entry {
    offer: Offer,
    /// The blob's hash once it is known. Late messages still use the key.
    sealed_hash: Option<Hash>,
    updated_at: Duration,
}

impl Offers {
    /// Returns the current name of a blob that a peer or the driver called `key`.
    pub fn resolve_key(&self, key: Hash) -> Hash {
        self.entries.get(&key).and_then(|entry| entry.sealed_hash).unwrap_or(key)
    }
}

impl Core {
    pub(crate) fn is_offered(&self, hash: &Hash) -> bool {
        self.blobs.offers.protected.contains_key(hash)
    }

    /// Returns whether the latest offer of the blob names the member as a replica.
    pub(crate) fn is_intended_replica(&self, hash: &Hash, member_key: u64) -> bool {
        let Offers { protected, entries, .. } = &self.blobs.offers;
        let entry = protected.get(hash).and_then(|key| entries.get(key));
        entry.is_some_and(|entry| entry.offer.replica_keys.contains(&Some(member_key)))
    }

    /// Ends the protection of a blob whose record has arrived, so that a retraction stops it.
    pub(crate) fn end_offer_protection(&mut self, hash: &Hash) {
        self.blobs.offers.protected.remove(hash);
    }

    fn create_offer(&mut self, blob: BlobRef, fingerprint: u64, state: OfferState) -> Offer {
        let region = self.config.identity.region.clone();
        Offer {
            key: blob.hash,
            size: blob.size,
            fingerprint,
            region,
            replica_keys: self.select_intended_replicas(),
            sequence: 0,
            state,
        }
    }

    pub(crate) fn handle_upload_started(&mut self, file: BlobFile, fingerprint: u64) {
        let offers = &self.blobs.offers;
        // A retry of bytes that the fleet already has must not spread them again.
        let is_worthwhile = file.blob.size >= MIN_OFFER_SIZE
            && offers.unsealed_count < MAX_UNSEALED_OFFERS
            && !offers.recent_fingerprints.contains(&fingerprint);
        if is_worthwhile {
            self.resume_transfer(file, false).phase = Phase::Uploading;
            self.start_seeding(file.blob);
            let offer = self.create_offer(file.blob, fingerprint, OfferState::Uploading);
            self.handle_offer(LinkId::LOCAL, offer);
        }
    }

    pub(crate) fn handle_upload_progress(&mut self, key: Hash, indexes: &[u32]) {
        if let Some(transfer) = self.blobs.transfers.get_mut(&key) {
            transfer.present.extend(indexes);
            self.announce_chunks(key, indexes);
        }
    }

    /// Offers a complete upload that was not offered while it arrived.
    pub(crate) fn offer_blob(&mut self, blob: BlobRef) {
        if blob.size >= MIN_OFFER_SIZE
            && !self.is_offered(&blob.hash)
            && !self.pools.is_referenced(&blob.hash)
        {
            let key = Hash(rand::RngExt::random(&mut self.rng));
            let offer =
                self.create_offer(BlobRef { hash: key, ..blob }, 0, OfferState::Sealed(blob.hash));
            self.handle_offer(LinkId::LOCAL, offer);
            self.start_seeding(blob);
        }
    }

    pub(crate) fn update_own_offer(&mut self, key: Hash, state: OfferState) {
        if let Some(Entry { offer, .. }) = self.blobs.offers.entries.get(&key) {
            let offer =
                Offer { sequence: offer.sequence.saturating_add(1), state, ..offer.clone() };
            self.handle_offer(LinkId::LOCAL, offer);
        }
    }

    /// Stops renewing the offers of a blob whose write has ended, and withdraws them if it failed.
    pub(crate) fn finish_own_offers(&mut self, hash: Hash, is_refused: bool) {
        let Offers { own_keys, entries, .. } = &mut self.blobs.offers;
        let is_finished = |key: &mut Hash| {
            entries.get(key).is_none_or(|entry| entry.sealed_hash.unwrap_or(*key) == hash)
        };
        let keys: Vec<_> = own_keys.extract_if(.., is_finished).collect();
        for key in keys.into_iter().filter(|_| is_refused) {
            self.update_own_offer(key, OfferState::Withdrawn);
        }
    }

    pub(crate) fn handle_offer(&mut self, source: LinkId, offer: Offer) {
        let (key, offers) = (offer.key, &mut self.blobs.offers);
        let previous = offers.entries.get(&key);
        let previous_state = previous.map(|entry| entry.offer.state);
        let is_accepted = match previous {
            Some(entry) => offer.sequence > entry.offer.sequence,
            None => source == LinkId::LOCAL || offers.entries.len() < MAX_OFFERS,
        };
        if !is_accepted {
            return;
        }
        tracing::debug!(?key, state = ?offer.state, is_own = source == LinkId::LOCAL, "offer");
        let sealed_hash = match offer.state {
            OfferState::Sealed(hash) => Some(hash),
            _ => previous.and_then(|entry| entry.sealed_hash),
        };
        if previous.is_none() {
            offers.recent_fingerprints.truncate(RECENT_FINGERPRINT_COUNT - 1);
            offers.recent_fingerprints.push_front(offer.fingerprint);
            offers.own_keys.extend((source == LinkId::LOCAL).then_some(key));
        }
        offers.unsealed_count += usize::from(offer.state == OfferState::Uploading);
        offers.unsealed_count -= usize::from(previous_state == Some(OfferState::Uploading));
        offers
            .entries
            .insert(key, Entry { offer: offer.clone(), sealed_hash, updated_at: self.now });
        // Forwarded first, so that peers know the key before they hear of its chunks.
        self.broadcast(source, &Message::Offer(offer.clone()));
        match offer.state {
            _ if previous_state == Some(offer.state) => {}
            OfferState::Uploading if self.blobs.offers.unsealed_count > MAX_UNSEALED_OFFERS => {}
            OfferState::Uploading => self.accept_offer(key, &offer),
            OfferState::Sealed(hash) => {
                self.blobs.offers.protected.remove(&key);
                self.rename_transfer(key, hash);
                self.accept_offer(hash, &offer);
            }
            OfferState::Withdrawn => self.release_offered_blob(key, sealed_hash.unwrap_or(key)),
        }
    }

    fn accept_offer(&mut self, hash: Hash, offer: &Offer) {
        self.blobs.offers.protected.insert(hash, offer.key);
        if self.is_caught_up() {
            self.fetch_offered_blob(BlobRef { hash, size: offer.size }, offer);
        }
    }

    fn release_offered_blob(&mut self, key: Hash, hash: Hash) {
        if self.blobs.offers.protected.get(&hash) == Some(&key) {
            self.blobs.offers.protected.remove(&hash);
            self.release_blob(hash);
        }
    }

    pub(super) fn renew_and_expire_offers(&mut self) {
        let now = self.now;
        for key in self.blobs.offers.own_keys.clone() {
            let entry = self.blobs.offers.entries.get(&key);
            if let Some(entry) = entry.filter(|entry| now > entry.updated_at + RENEWAL_INTERVAL) {
                self.update_own_offer(key, entry.offer.state);
            }
        }
        let entries = &mut self.blobs.offers.entries;
        let expired: Vec<_> =
            entries.extract_if(.., |_, entry| now > entry.updated_at + OFFER_TIMEOUT).collect();
        for (key, entry) in expired {
            self.blobs.offers.unsealed_count -=
                usize::from(entry.offer.state == OfferState::Uploading);
            self.release_offered_blob(key, entry.sealed_hash.unwrap_or(key));
        }
    }
}
