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

use mergemesh_types::{BlobFile, BlobName, Hash, MAX_BLOB_SIZE, PayloadId, StoredBlob, UploadKey};
use rand::RngExt;

use super::{
    TransferView, Transfers,
    state::Phase,
    tuning::{
        MAX_OFFERS, MAX_UNSEALED_OFFERS, MIN_OFFER_SIZE, OFFER_RENEWAL_INTERVAL, OFFER_TIMEOUT,
        RECENT_FINGERPRINT_COUNT,
    },
};
use crate::{
    LinkId, Message,
    context::Context,
    wire::{Offer, OfferState, ReplicaKeys},
};

#[derive(Default)]
pub(super) struct Offers {
    entries: BTreeMap<UploadKey, Entry>,
    /// The blobs that offers protect, with the key of the latest offer of each.
    protected: BTreeMap<PayloadId, UploadKey>,
    /// The offers of this node whose upload or write is in progress, which it renews.
    own_keys: Vec<UploadKey>,
    unsealed_count: usize,
    recent_fingerprints: VecDeque<u64>,
}

struct Entry {
    offer: Offer,
    /// The blob once it is known. Late messages still use the upload's key.
    sealed_blob: Option<StoredBlob>,
    updated_at: Duration,
}

impl Entry {
    fn get_blob(&self) -> StoredBlob {
        self.sealed_blob.unwrap_or(self.offer.get_upload())
    }

    fn get_payload_id(&self) -> PayloadId {
        self.get_blob().get_payload_id()
    }
}

impl Offers {
    fn get_sealed_blob(&self, provisional_id: PayloadId) -> Option<StoredBlob> {
        self.entries.get(&UploadKey::from_provisional_id(provisional_id))?.sealed_blob
    }

    /// Returns the form of the payload that its latest offer has.
    pub fn get_offered_blob(&self, payload_id: &PayloadId) -> Option<StoredBlob> {
        self.entries.get(self.protected.get(payload_id)?).map(Entry::get_blob)
    }

    pub fn resolve_blob(&self, blob: StoredBlob) -> StoredBlob {
        self.get_sealed_blob(blob.get_payload_id()).unwrap_or(blob)
    }

    pub fn resolve_name(&self, name: BlobName) -> BlobName {
        self.get_sealed_blob(name.payload_id).map_or(name, |blob| blob.get_name())
    }

    /// Returns the payload's id if `id` is the provisional one of a sealed upload, and otherwise `id`.
    pub fn resolve_id(&self, id: PayloadId) -> PayloadId {
        self.entries.get(&UploadKey::from_provisional_id(id)).map_or(id, Entry::get_payload_id)
    }
}

impl Transfers {
    pub fn is_offered(&self, payload_id: &PayloadId) -> bool {
        self.offers.protected.contains_key(payload_id)
    }

    /// Returns whether the latest offer of the blob names the member as a replica.
    pub fn is_intended_replica(&self, payload_id: &PayloadId, member_key: u64) -> bool {
        let Offers { protected, entries, .. } = &self.offers;
        let entry = protected.get(payload_id).and_then(|key| entries.get(key));
        entry.is_some_and(|entry| entry.offer.replica_keys.contains(&Some(member_key)))
    }

    /// Returns the team that has offered the blob within [`OFFER_TIMEOUT`].
    pub fn find_team_id(&self, payload_id: &PayloadId) -> Option<u64> {
        let mut entries = self.offers.entries.values();
        entries.find(|entry| entry.get_payload_id() == *payload_id).map(|entry| entry.offer.team_id)
    }

    /// Ends the protection of a blob whose record has arrived, so that a retraction stops it.
    pub fn end_offer_protection(&mut self, payload_id: &PayloadId) {
        self.offers.protected.remove(payload_id);
    }

    /// Offers an upload at its first chunk.
    pub fn handle_upload_started(
        &mut self,
        context: &mut Context,
        view: TransferView,
        file: BlobFile,
        fingerprint: u64,
        team_id: u64,
        select_replicas: impl FnOnce(&mut Context) -> ReplicaKeys,
    ) {
        // A retry of bytes that the fleet already has must not spread them again.
        let should_offer = file.blob.size >= MIN_OFFER_SIZE
            && self.offers.unsealed_count < MAX_UNSEALED_OFFERS
            && !self.offers.recent_fingerprints.contains(&fingerprint);
        if should_offer {
            self.insert_transfer(context.now, file, Phase::Uploading);
            self.start_seeding(context, view, file.blob);
            let replica_keys = select_replicas(context);
            self.start_own_offer(
                context,
                view,
                file.blob,
                (fingerprint, team_id),
                replica_keys,
                OfferState::Uploading,
            );
        }
    }

    fn start_own_offer(
        &mut self,
        context: &mut Context,
        view: TransferView,
        blob: StoredBlob,
        (fingerprint, team_id): (u64, u64),
        replica_keys: ReplicaKeys,
        state: OfferState,
    ) {
        let region = view.peers.get_identity().region.clone();
        let offer = Offer {
            key: UploadKey::from_provisional_id(blob.get_payload_id()),
            size: blob.size,
            is_growing: blob.is_growing(),
            fingerprint,
            team_id,
            region,
            replica_keys,
            sequence: 0,
            state,
        };
        self.handle_offer(context, view, LinkId::LOCAL, offer);
    }

    pub fn handle_upload_progress(
        &mut self,
        context: &mut Context,
        view: TransferView,
        key: UploadKey,
        indexes: &[u32],
    ) {
        let provisional_id = key.get_provisional_id();
        if let Some(transfer) = self.transfers.get_mut(&provisional_id) {
            transfer.present.extend(indexes);
            self.announce_chunks(context, view, provisional_id, indexes);
        }
    }

    /// Offers a complete upload that was not offered while it arrived.
    pub fn offer_blob(
        &mut self,
        context: &mut Context,
        view: TransferView,
        payload_id: PayloadId,
        team_id: u64,
        select_replicas: impl FnOnce(&mut Context) -> ReplicaKeys,
    ) {
        let Some(BlobFile { blob, .. }) = view.blobs.get_file(&payload_id) else { return };
        if blob.size >= MIN_OFFER_SIZE && !self.is_offered(&blob.get_payload_id()) {
            let key = UploadKey(Hash(context.rng.random()));
            let replica_keys = select_replicas(context);
            self.start_own_offer(
                context,
                view,
                StoredBlob::for_upload(key, blob.size),
                (0, team_id),
                replica_keys,
                OfferState::Sealed(blob),
            );
            self.start_seeding(context, view, blob);
        }
    }

    pub fn seal_own_offer(
        &mut self,
        context: &mut Context,
        view: TransferView,
        key: UploadKey,
        blob: StoredBlob,
    ) {
        self.update_own_offer(context, view, key, OfferState::Sealed(blob));
    }

    /// Returns the blob that the offer has protected until now.
    pub fn withdraw_own_offer(
        &mut self,
        context: &mut Context,
        view: TransferView,
        key: UploadKey,
    ) -> Option<PayloadId> {
        self.update_own_offer(context, view, key, OfferState::Withdrawn)
    }

    fn update_own_offer(
        &mut self,
        context: &mut Context,
        view: TransferView,
        key: UploadKey,
        state: OfferState,
    ) -> Option<PayloadId> {
        let offer = &self.offers.entries.get(&key)?.offer;
        let offer = Offer { sequence: offer.sequence.saturating_add(1), state, ..offer.clone() };
        self.handle_offer(context, view, LinkId::LOCAL, offer)
    }

    /// Stops renewing the offers of a blob whose write has ended, and returns their keys.
    pub fn finish_own_offers(&mut self, payload_id: PayloadId) -> Vec<UploadKey> {
        let Offers { own_keys, entries, .. } = &mut self.offers;
        let is_finished = |key: &mut UploadKey| {
            entries.get(key).is_none_or(|entry| entry.get_payload_id() == payload_id)
        };
        own_keys.extract_if(.., is_finished).collect()
    }

    /// Returns the blob whose protection has ended, if the offer is withdrawn.
    pub fn handle_offer(
        &mut self,
        context: &mut Context,
        view: TransferView,
        source: LinkId,
        offer: Offer,
    ) -> Option<PayloadId> {
        let (key, offers) = (offer.key, &mut self.offers);
        let previous = offers.entries.get(&key);
        let previous_state = previous.map(|entry| entry.offer.state);
        let is_accepted = match previous {
            Some(entry) => offer.sequence > entry.offer.sequence,
            None => source == LinkId::LOCAL || offers.entries.len() < MAX_OFFERS,
        };
        let is_malformed = matches!(offer.state, OfferState::Sealed(blob) if blob.is_growing() || blob.size > MAX_BLOB_SIZE);
        if !is_accepted || is_malformed {
            return None;
        }
        tracing::debug!(?key, state = ?offer.state, is_own = source == LinkId::LOCAL, "offer");
        let sealed_blob = match offer.state {
            OfferState::Sealed(blob) => Some(blob),
            _ => previous.and_then(|entry| entry.sealed_blob),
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
            .insert(key, Entry { offer: offer.clone(), sealed_blob, updated_at: context.now });
        // Forwarded first, so that peers know the key before they hear of its chunks.
        view.links.broadcast_message(context, source, &Message::Offer(offer.clone().into()));
        let provisional_id = key.get_provisional_id();
        match offer.state {
            _ if previous_state == Some(offer.state) => {}
            OfferState::Uploading if self.offers.unsealed_count > MAX_UNSEALED_OFFERS => {}
            OfferState::Uploading => self.accept_offer(context, view, offer.get_upload(), &offer),
            OfferState::Sealed(blob) => {
                self.offers.protected.remove(&provisional_id);
                self.rename_transfer(context, view, provisional_id, blob);
                self.accept_offer(context, view, blob, &offer);
            }
            OfferState::Withdrawn => {
                return self.release_offered_blob(
                    key,
                    sealed_blob.map_or(provisional_id, |blob| blob.get_payload_id()),
                );
            }
        }
        None
    }

    fn accept_offer(
        &mut self,
        context: &mut Context,
        view: TransferView,
        blob: StoredBlob,
        offer: &Offer,
    ) {
        self.offers.protected.insert(blob.get_payload_id(), offer.key);
        if view.is_caught_up {
            self.fetch_offered_blob(context, view, blob, offer);
        }
    }

    /// Ends the protection of the blob, if the offer with `key` gives it. Returns its id if so.
    fn release_offered_blob(&mut self, key: UploadKey, payload_id: PayloadId) -> Option<PayloadId> {
        let is_protected = self.offers.protected.get(&payload_id) == Some(&key);
        is_protected.then(|| self.offers.protected.remove(&payload_id)).map(|_| payload_id)
    }

    /// Returns the blobs whose protection has ended.
    pub fn renew_and_expire_offers(
        &mut self,
        context: &mut Context,
        view: TransferView,
    ) -> Vec<PayloadId> {
        let now = context.now;
        for key in self.offers.own_keys.clone() {
            let entry = self.offers.entries.get(&key);
            if let Some(entry) =
                entry.filter(|entry| now > entry.updated_at + OFFER_RENEWAL_INTERVAL)
            {
                self.update_own_offer(context, view, key, entry.offer.state);
            }
        }
        let entries = &mut self.offers.entries;
        let expired: Vec<_> =
            entries.extract_if(.., |_, entry| now > entry.updated_at + OFFER_TIMEOUT).collect();
        let mut released = Vec::new();
        for (key, entry) in expired {
            self.offers.unsealed_count -= usize::from(entry.offer.state == OfferState::Uploading);
            released.extend(self.release_offered_blob(key, entry.get_payload_id()));
        }
        released
    }
}
