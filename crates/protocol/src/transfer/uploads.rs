//! Routes uploads and their offers to transfers and seedings.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use mergemesh_types::{BlobFile, Hash, PayloadId, StoredBlob, UploadKey};
use rand::RngExt;

use super::{
    TransferView, Transfers,
    offers::OfferChange,
    state::{FileOrigin, Phase, Transfer},
    tuning::MIN_OFFER_SIZE,
};
use crate::{
    LinkId, Message,
    context::Context,
    peers::Links,
    wire::{Offer, OfferState, ReplicaKeys},
};

pub(crate) type PeerLoads = BTreeMap<LinkId, usize>;

fn create_offer(
    view: TransferView,
    upload: StoredBlob,
    team_id: u64,
    replica_keys: ReplicaKeys,
) -> Offer {
    Offer {
        key: UploadKey::from_provisional_id(upload.get_payload_id()),
        size: upload.size,
        is_growing: upload.is_growing(),
        fingerprint: 0,
        team_id,
        region: view.peers.get_identity().region.clone(),
        replica_keys,
        sequence: 0,
        state: OfferState::Uploading,
    }
}

impl Transfers {
    /// Returns whether this node has chunks to fetch or to seed, or any node has an upload without a record.
    pub fn has_activity(&self) -> bool {
        self.is_busy() || self.offers.iter_protecting_offers().next().is_some()
    }

    pub fn is_offered(&self, payload_id: &PayloadId) -> bool {
        self.offers.is_protected(payload_id)
    }

    /// Returns when this node learned of the start and of the end of the offered blob's upload.
    pub fn get_upload_interval(&self, payload_id: &PayloadId) -> Option<Range<Duration>> {
        self.offers.get_upload_interval(payload_id)
    }

    /// Returns whether the latest offer of the blob names the member as a replica.
    pub fn is_intended_replica(&self, payload_id: &PayloadId, member_key: u64) -> bool {
        let offer = self.offers.get_offer(payload_id);
        offer.is_some_and(|offer| offer.replica_keys.contains(&Some(member_key)))
    }

    /// Counts the writes in progress whose payload each peer verifies, as an intended replica or as
    /// an entry node in this region.
    pub fn count_peer_verifications(&self, links: &Links) -> PeerLoads {
        let count_verifications = |id: LinkId, member_key: u64| {
            let is_verifier = |(payload_id, offer): &(&PayloadId, &Offer)| {
                offer.replica_keys.contains(&Some(member_key))
                    || self.table.get(payload_id).is_some_and(|it| it.seed_link == Some(id))
            };
            self.offers.iter_protecting_offers().filter(is_verifier).count()
        };
        links
            .iter()
            .map(|(id, link)| (*id, count_verifications(*id, link.get_peer_key())))
            .collect()
    }

    /// Returns the team that has recently offered the blob.
    pub fn find_team_id(&self, payload_id: &PayloadId) -> Option<u64> {
        self.offers.find_recent_offer(payload_id).map(|offer| offer.team_id)
    }

    /// Ends the protection of a blob whose record has arrived, so that a retraction stops it.
    pub fn end_offer_protection(&mut self, now: Duration, payload_id: &PayloadId) {
        self.offers.end_protection(now, payload_id);
        self.retry_allocation(payload_id);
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
        if file.blob.size >= MIN_OFFER_SIZE && self.offers.can_offer_upload(fingerprint) {
            let transfer =
                Transfer::for_file(file, FileOrigin::Allocated, Phase::Uploading, context.now);
            self.table.insert(transfer);
            self.start_seeding(context, view, file.blob);
            let offer = create_offer(view, file.blob, team_id, select_replicas(context));
            self.handle_offer(context, view, LinkId::LOCAL, Offer { fingerprint, ..offer });
            if let Some(transfer) = self.table.get_mut(&file.get_payload_id()) {
                self.subscriptions.add_waiting_peers(context, view.links, transfer);
            }
            let now = context.now;
            // It tells importers which of their peers is the entry node.
            let message =
                Message::HaveChunks { blob: file.blob, indexes: Vec::new(), is_seed: true };
            for (link, _) in
                view.links.iter().filter(|(_, link)| link.is_remote_region() && !link.is_quiet(now))
            {
                view.links.send_message(context, *link, message.clone());
            }
        }
    }

    pub fn handle_upload_progress(
        &mut self,
        context: &mut Context,
        view: TransferView,
        key: UploadKey,
        indexes: &[u32],
    ) {
        let provisional_id = key.get_provisional_id();
        if let Some(transfer) = self.table.get_mut(&provisional_id) {
            transfer.present.extend(indexes);
            self.forward_chunks(context, view, provisional_id, indexes);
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
        if blob.size >= MIN_OFFER_SIZE && !self.is_offered(&payload_id) {
            let upload = StoredBlob::for_upload(UploadKey(Hash(context.rng.random())), blob.size);
            let offer = create_offer(view, upload, team_id, select_replicas(context));
            let offer = Offer { state: OfferState::Sealed(blob), ..offer };
            self.handle_offer(context, view, LinkId::LOCAL, offer);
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
        if let Some(offer) = self.offers.create_update(key, Some(OfferState::Sealed(blob))) {
            self.handle_offer(context, view, LinkId::LOCAL, offer);
        }
    }

    /// Returns the blob that the offer has protected until now.
    pub fn withdraw_own_offer(
        &mut self,
        context: &mut Context,
        view: TransferView,
        key: UploadKey,
    ) -> Option<PayloadId> {
        let offer = self.offers.create_update(key, Some(OfferState::Withdrawn))?;
        self.handle_offer(context, view, LinkId::LOCAL, offer)
    }

    /// Stops renewing the offers of a blob whose write has ended, and returns their keys.
    pub fn finish_own_offers(&mut self, payload_id: PayloadId) -> Vec<UploadKey> {
        self.offers.finish_own_offers(payload_id)
    }

    /// Returns the blob whose protection has ended, if the offer is withdrawn.
    pub fn handle_offer(
        &mut self,
        context: &mut Context,
        view: TransferView,
        source: LinkId,
        offer: Offer,
    ) -> Option<PayloadId> {
        let change = self.offers.apply_offer(context.now, &offer, source == LinkId::LOCAL)?;
        // Forwarded first, so that peers know the key before they hear of its chunks.
        view.links.broadcast_message(context, source, &Message::Offer(offer.clone().into()));
        let blob = match change {
            OfferChange::Unchanged => return None,
            OfferChange::Released(payload_id) => return Some(payload_id),
            OfferChange::Started => offer.get_upload(),
            OfferChange::Sealed(blob) => {
                self.rename_transfer(context, view, offer.key.get_provisional_id(), blob);
                blob
            }
        };
        self.backpressure.add_payload(blob.get_payload_id(), offer.team_id);
        if view.is_caught_up {
            self.fetch_offered_blob(context, view, blob, &offer);
        }
        None
    }

    /// Returns the blobs whose protection has ended.
    pub fn renew_and_expire_offers(
        &mut self,
        context: &mut Context,
        view: TransferView,
    ) -> Vec<PayloadId> {
        for offer in self.offers.create_renewals(context.now) {
            self.handle_offer(context, view, LinkId::LOCAL, offer);
        }
        self.offers.expire_offers(context.now)
    }

    fn start_seeding(&mut self, context: &mut Context, view: TransferView, blob: StoredBlob) {
        self.seedings.start_seeding(context, view, &self.table, blob);
        self.announce_blob(context, view, blob.get_payload_id(), &[]);
    }
}
