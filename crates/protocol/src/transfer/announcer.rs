//! Tells peers which chunks this node has, and which blobs it lacks.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::{PayloadId, StoredBlob};

use super::{
    TransferView,
    state::Transfer,
    table::TransferTable,
    tuning::{ANNOUNCEMENT_BATCH_SIZE, MAX_HASHES_PER_MESSAGE, REMOTE_ANNOUNCEMENT_INTERVAL},
};
use crate::{Effect, LinkId, Message, context::Context, peers::Links, wire::Availability};

#[derive(Default)]
pub(super) struct Announcer {
    /// Transfers with chunks that peers in other regions have not been told of.
    unannounced: BTreeSet<PayloadId>,
    next_remote_announcement: Duration,
    /// Blobs to ask the neighbors about.
    new_wants: Vec<PayloadId>,
    /// Blobs that have lost chunks which peers may have been told of.
    damaged_blobs: Vec<PayloadId>,
}

/// Returns this node's form of the payload, and what it has of that.
pub(super) fn get_availability(
    view: TransferView,
    table: &TransferTable,
    payload_id: &PayloadId,
) -> Option<(StoredBlob, Availability)> {
    if view.blobs.is_withheld(payload_id) {
        return None;
    } else if let Some(file) = view.blobs.get_file(payload_id) {
        return Some((file.blob, Availability::Complete));
    }
    let Transfer { blob, present, .. } = table.get(payload_id)?;
    (!present.is_empty()).then(|| (*blob, Availability::Partial(present.clone())))
}

/// Tells the peers for which `filter(link, is_remote_region)` holds.
pub(super) fn broadcast_availability(
    context: &mut Context,
    view: TransferView,
    table: &TransferTable,
    payload_id: PayloadId,
    filter: impl Fn(LinkId, bool) -> bool,
) {
    let Some(entry) = get_availability(view, table, &payload_id) else { return };
    for (link, _) in view.links.iter().filter(|(id, link)| filter(**id, link.is_remote_region())) {
        let message = Message::Have(vec![entry.clone()]);
        context.emit_effect(Effect::Send { link: *link, message });
    }
}

fn announce_to_own_region(context: &mut Context, links: &Links, transfer: &mut Transfer) {
    let indexes = std::mem::take(&mut transfer.unannounced);
    for (link, _) in links.iter().filter(|(_, link)| !link.is_remote_region()) {
        let holder = transfer.holders.get(link).filter(|_| transfer.seed_link != Some(*link));
        let is_new = |index: &u32| holder.is_none_or(|availability| !availability.contains(*index));
        let indexes: Vec<_> = indexes.iter().copied().filter(is_new).collect();
        if !indexes.is_empty() {
            let message = Message::HaveChunks { blob: transfer.blob, indexes, is_seed: false };
            context.emit_effect(Effect::Send { link: *link, message });
        }
    }
}

impl Announcer {
    pub fn is_busy(&self) -> bool {
        !self.unannounced.is_empty()
    }

    pub fn queue_want(&mut self, payload_id: PayloadId) {
        self.new_wants.push(payload_id);
    }

    pub fn queue_damage_report(&mut self, payload_id: PayloadId) {
        self.damaged_blobs.push(payload_id);
    }

    pub fn queue_remote_announcement(&mut self, payload_id: PayloadId) {
        self.unannounced.insert(payload_id);
    }

    pub fn rename_transfer(&mut self, provisional_id: PayloadId, payload_id: PayloadId) {
        if self.unannounced.remove(&provisional_id) {
            self.unannounced.insert(payload_id);
        }
    }

    /// Announces chunks that have just been stored, now or with the next ones.
    pub fn announce_chunks(
        &mut self,
        context: &mut Context,
        view: TransferView,
        transfer: &mut Transfer,
        indexes: &[u32],
    ) {
        // The announcement of the whole blob follows at once.
        if transfer.is_being_checked() {
            return;
        }
        self.unannounced.insert(transfer.get_payload_id());
        // A slow node only receives, except for chunks that may be its region's only copy.
        let is_slow = view.peers.is_delegating() && transfer.seed_link.is_none();
        transfer
            .unannounced
            .extend(indexes.iter().filter(|index| !is_slow || transfer.route.is_imported(**index)));
        if transfer.requested.is_empty() || transfer.unannounced.len() >= ANNOUNCEMENT_BATCH_SIZE {
            announce_to_own_region(context, view.links, transfer);
        }
    }

    pub fn flush_announcements(
        &mut self,
        context: &mut Context,
        view: TransferView,
        table: &mut TransferTable,
    ) {
        for payload_id in &self.unannounced {
            if let Some(transfer) = table.get_mut(payload_id) {
                announce_to_own_region(context, view.links, transfer);
            }
        }
        if context.now >= self.next_remote_announcement {
            self.next_remote_announcement = context.now + REMOTE_ANNOUNCEMENT_INTERVAL;
            let payload_ids = std::mem::take(&mut self.unannounced);
            let transfers = || payload_ids.iter().filter_map(|payload_id| table.get(payload_id));
            for (link, _) in view.links.iter().filter(|(_, link)| link.is_remote_region()) {
                let useful = transfers().filter(|transfer| {
                    !transfer.present.is_empty()
                        && transfer.holders.get(link) != Some(&Availability::Complete)
                });
                let entries = Vec::from_iter(useful.map(|transfer| {
                    (transfer.blob, Availability::Partial(transfer.present.clone()))
                }));
                for batch in entries.chunks(MAX_HASHES_PER_MESSAGE) {
                    view.links.send_message(context, *link, Message::Have(batch.to_vec()));
                }
            }
        }
    }

    /// Sends the queued reports of damage and questions.
    pub fn flush_wants(&mut self, context: &mut Context, links: &Links, table: &TransferTable) {
        // Peers would otherwise ask each former holder in turn, while a retraction waits.
        for transfer in self.damaged_blobs.drain(..).filter_map(|id| table.get(&id)) {
            let entry = (transfer.blob, Availability::Partial(transfer.present.clone()));
            links.broadcast_message(context, LinkId::LOCAL, &Message::Have(vec![entry]));
        }
        let mut payload_ids = std::mem::take(&mut self.new_wants);
        payload_ids.retain(|payload_id| table.get(payload_id).is_some());
        for batch in payload_ids.chunks(MAX_HASHES_PER_MESSAGE) {
            links.broadcast_message(context, LinkId::LOCAL, &Message::Want(batch.to_vec()));
        }
    }
}
