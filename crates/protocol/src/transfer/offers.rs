//! Offers let a payload spread while it is uploaded and committed, so that the fleet holds it by the
//! time its record arrives.
//!
//! An upload's hash is unknown until its end, so it first spreads under a random key. Sealing the
//! offer renames every transfer of it. An offer only protects bytes from deletion for a while:
//! without a record they are never merged, listed or served.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use mergemesh_types::{BlobName, MAX_BLOB_SIZE, PayloadId, StoredBlob, UploadKey};

use super::tuning::{
    MAX_OFFERS, MAX_RENEWAL_GAP, MAX_UNSEALED_OFFERS, OFFER_RENEWAL_INTERVAL, OFFER_TIMEOUT,
    RECENT_FINGERPRINT_COUNT,
};
use crate::wire::{Offer, OfferState};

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
    /// From the arrival of the offer until that of its seal.
    upload_interval: Range<Duration>,
    /// When the blob's record arrived.
    recorded_at: Option<Duration>,
}

/// What a new state of an offer requires.
pub(super) enum OfferChange {
    /// The offer is only forwarded.
    Unchanged,
    Started,
    Sealed(StoredBlob),
    /// The offer was withdrawn, and protects this blob no longer.
    Released(PayloadId),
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

impl Offers {
    pub fn contains(&self, provisional_id: PayloadId) -> bool {
        self.entries.contains_key(&UploadKey::from_provisional_id(provisional_id))
    }

    pub fn is_protected(&self, payload_id: &PayloadId) -> bool {
        self.protected.contains_key(payload_id)
    }

    /// Returns the latest offer of the blob, while that protects it.
    pub fn get_offer(&self, payload_id: &PayloadId) -> Option<&Offer> {
        self.entries.get(self.protected.get(payload_id)?).map(|entry| &entry.offer)
    }

    pub fn get_upload_interval(&self, payload_id: &PayloadId) -> Option<Range<Duration>> {
        Some(self.entries.get(self.protected.get(payload_id)?)?.upload_interval.clone())
    }

    /// Iterates over the blobs that are protected, since they have no record yet, and their offers.
    pub fn iter_protecting_offers(&self) -> impl Iterator<Item = (&PayloadId, &Offer)> {
        self.protected.iter().filter_map(|(id, key)| Some((id, &self.entries.get(key)?.offer)))
    }

    /// Returns an offer of the blob that has not expired, also after its record has arrived.
    pub fn find_recent_offer(&self, payload_id: &PayloadId) -> Option<&Offer> {
        let entry = self.entries.values().find(|entry| entry.get_payload_id() == *payload_id);
        entry.map(|entry| &entry.offer)
    }

    /// Iterates over the offers whose writes wait for their second region, each with the arrival of its record.
    /// An entry node renews an offer until its write ends, and the record spreads once one region has a quorum.
    pub fn iter_second_region_waits(
        &self,
        now: Duration,
    ) -> impl Iterator<Item = (&Offer, Duration)> {
        let renewed = self.entries.values().filter(move |entry| {
            entry.offer.state != OfferState::Withdrawn && now < entry.updated_at + MAX_RENEWAL_GAP
        });
        renewed.filter_map(|entry| {
            Some((&entry.offer, entry.recorded_at.filter(|time| *time < entry.updated_at)?))
        })
    }

    /// A retry of bytes that the fleet already has must not spread them again.
    pub fn can_offer_upload(&self, fingerprint: u64) -> bool {
        self.unsealed_count < MAX_UNSEALED_OFFERS
            && !self.recent_fingerprints.contains(&fingerprint)
    }

    /// Returns the next version of the offer `key`, with `state` if that is given.
    pub fn create_update(&self, key: UploadKey, state: Option<OfferState>) -> Option<Offer> {
        let offer = &self.entries.get(&key)?.offer;
        let state = state.unwrap_or(offer.state);
        Some(Offer { sequence: offer.sequence.saturating_add(1), state, ..offer.clone() })
    }

    /// Returns the next versions of this node's offers that are due for a renewal.
    pub fn create_renewals(&self, now: Duration) -> Vec<Offer> {
        let is_due = |key: &&UploadKey| {
            self.entries
                .get(key)
                .is_some_and(|entry| now > entry.updated_at + OFFER_RENEWAL_INTERVAL)
        };
        self.own_keys
            .iter()
            .filter(is_due)
            .filter_map(|key| self.create_update(*key, None))
            .collect()
    }

    /// Returns `None` if the offer is outdated, malformed or beyond the limit, and so is dropped.
    pub fn apply_offer(
        &mut self,
        now: Duration,
        offer: &Offer,
        is_own: bool,
    ) -> Option<OfferChange> {
        let key = offer.key;
        let previous = self.entries.get(&key);
        let previous_state = previous.map(|entry| entry.offer.state);
        let is_accepted = match previous {
            Some(entry) => offer.sequence > entry.offer.sequence,
            None => is_own || self.entries.len() < MAX_OFFERS,
        };
        let is_malformed = matches!(offer.state, OfferState::Sealed(blob) if blob.is_growing() || blob.size > MAX_BLOB_SIZE);
        if !is_accepted || is_malformed {
            return None;
        }
        tracing::debug!(?key, state = ?offer.state, is_own, "offer");
        let sealed_blob = match offer.state {
            OfferState::Sealed(blob) => Some(blob),
            _ => previous.and_then(|entry| entry.sealed_blob),
        };
        let upload_interval = match previous {
            Some(entry) if entry.sealed_blob.is_some() => entry.upload_interval.clone(),
            Some(entry) => entry.upload_interval.start..now,
            None => now..now,
        };
        let recorded_at = previous.and_then(|entry| entry.recorded_at);
        if previous.is_none() {
            self.recent_fingerprints.truncate(RECENT_FINGERPRINT_COUNT - 1);
            self.recent_fingerprints.push_front(offer.fingerprint);
            self.own_keys.extend(is_own.then_some(key));
        }
        self.unsealed_count += usize::from(offer.state == OfferState::Uploading);
        self.unsealed_count -= usize::from(previous_state == Some(OfferState::Uploading));
        let entry = Entry {
            offer: offer.clone(),
            sealed_blob,
            updated_at: now,
            upload_interval,
            recorded_at,
        };
        self.entries.insert(key, entry);
        let provisional_id = key.get_provisional_id();
        Some(match offer.state {
            _ if previous_state == Some(offer.state) => OfferChange::Unchanged,
            OfferState::Uploading if self.unsealed_count > MAX_UNSEALED_OFFERS => {
                OfferChange::Unchanged
            }
            OfferState::Uploading => {
                self.protected.insert(provisional_id, key);
                OfferChange::Started
            }
            OfferState::Sealed(blob) => {
                self.protected.remove(&provisional_id);
                self.protected.insert(blob.get_payload_id(), key);
                OfferChange::Sealed(blob)
            }
            OfferState::Withdrawn => {
                let payload_id = sealed_blob.map_or(provisional_id, |blob| blob.get_payload_id());
                self.release_blob(key, payload_id)
                    .map_or(OfferChange::Unchanged, OfferChange::Released)
            }
        })
    }

    /// Notes that the blob's record has arrived.
    pub fn end_protection(&mut self, now: Duration, payload_id: &PayloadId) {
        let key = self.protected.remove(payload_id);
        if let Some(entry) = key.and_then(|key| self.entries.get_mut(&key)) {
            entry.recorded_at = Some(now);
        }
    }

    /// Stops renewing the offers of a blob whose write has ended, and returns their keys.
    pub fn finish_own_offers(&mut self, payload_id: PayloadId) -> Vec<UploadKey> {
        let is_finished = |key: &mut UploadKey| {
            self.entries.get(key).is_none_or(|entry| entry.get_payload_id() == payload_id)
        };
        self.own_keys.extract_if(.., is_finished).collect()
    }

    /// Returns the blobs whose protection has ended.
    pub fn expire_offers(&mut self, now: Duration) -> Vec<PayloadId> {
        let expired: Vec<_> = self
            .entries
            .extract_if(.., |_, entry| now > entry.updated_at + OFFER_TIMEOUT)
            .collect();
        let mut released = Vec::new();
        for (key, entry) in expired {
            self.unsealed_count -= usize::from(entry.offer.state == OfferState::Uploading);
            released.extend(self.release_blob(key, entry.get_payload_id()));
        }
        released
    }

    /// Ends the protection of the blob, if the offer with `key` gives it. Returns its id if so.
    fn release_blob(&mut self, key: UploadKey, payload_id: PayloadId) -> Option<PayloadId> {
        let is_protected = self.protected.get(&payload_id) == Some(&key);
        is_protected.then(|| self.protected.remove(&payload_id)).map(|_| payload_id)
    }
}
