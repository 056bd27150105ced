//! Moves blobs between nodes. Receivers pull chunks from the neighbors that have announced them.
//!
//! A blob that the node needs and does not hold has a transfer, until it is verified.
//!
//! [`Transfers`] owns these components. None of them calls it.
//!
//! | Module | Owns |
//! |---|---|
//! | `table`, `state`, `supply`, `route` | The transfers and their queue; one transfer, its timeouts and its importers |
//! | `offers` | The uploads that are in progress anywhere in the fleet |
//! | `seeding` | Which neighbor gets which chunk of this node's uploads |
//! | `announcer` | What peers have yet to be told or asked |
//! | `requests`, `selection` | The requests in flight, and the choice of the next ones |
//! | `lookahead` | How far each transfer's imports and seeded chunks may be ahead |
//! | `relays` | Through which region and peer an importer gets a stripe |
//! | `stragglers` | Whether a stripe is late, or the whole path between regions is slow |
//! | `subscriptions` | The standing requests between regions |
//! | `pace` | Whether this node is slower than its neighbors |
//! | `backpressure` | Each team's backlog, and whether its pushes are throttled |
//! | `turns` | The order of one team's payloads among those of others |
//! | `saturation` | Which payload of a slot is fetched, while the link cannot carry them all |
//! | `search`, `alarm` | The repeated questions to neighbors about a blob, and the time until it times out |
//! | `holders`, `absence` | The fleet-wide searches for holders, and what they show about each blob |
//! | `slot_shortage` | How long the disk has had no room for each slot |
//! | `copies` | A payload's files beside its current one |
//! | `malformed` | The forms of a payload that do not decode, and their holders |
//!
//! The other modules route inputs to them: `demand` records, `uploads` offers, `exchange` messages,
//! `files`, `space` and `decoding` the results of the disk, and `scheduling` ticks. `lifecycle` and
//! `forms` start, replace and end transfers.

mod absence;
mod alarm;
mod announcer;
mod backpressure;
mod copies;
mod decoding;
mod demand;
mod exchange;
mod files;
mod forms;
mod holders;
mod lifecycle;
mod lookahead;
mod malformed;
mod offers;
mod pace;
mod relays;
mod requests;
mod route;
mod saturation;
mod scheduling;
mod search;
mod seeding;
mod selection;
mod slot_shortage;
mod space;
mod state;
mod steal_time;
mod stragglers;
mod subscriptions;
mod supply;
mod table;
#[cfg(test)]
mod tests;
mod tuning;
mod turns;
mod uploads;

use std::time::Duration;

use mergemesh_types::{BlobFile, BlobRef, PayloadId, StoredBlob, count_chunks};

pub use self::backpressure::Overload;
pub use self::tuning::{EARLY_CHUNK_TIMEOUT, MAX_SPACE_WAIT, UNAVAILABLE_TIMEOUT};
use self::{
    alarm::QueueMonitor,
    announcer::Announcer,
    backpressure::Backpressure,
    copies::AlternateCopies,
    holders::HolderSearch,
    offers::Offers,
    pace::Pace,
    requests::Requests,
    search::Search,
    seeding::Seedings,
    slot_shortage::SlotShortages,
    space::Shortage,
    state::{Phase, Transfer},
    subscriptions::Subscriptions,
    table::{TransferQueue, TransferTable},
    tuning::QUEUE_ADVANCE_VALIDITY,
};
pub(crate) use self::{
    decoding::Verification,
    files::{TransferOutput, has_every_chunk},
    holders::{BackfillAnswers, SearchAction},
    saturation::SlotBacklog,
    uploads::PeerLoads,
};
use crate::{
    ChunkSet,
    blobs::Blobs,
    peers::{Links, Peers, Slowness},
};

#[derive(Default)]
pub(crate) struct Transfers {
    table: TransferTable,
    queue: TransferQueue,
    offers: Offers,
    seedings: Seedings,
    announcer: Announcer,
    requests: Requests,
    subscriptions: Subscriptions,
    pace: Pace,
    /// Until when its steal time makes this node slow.
    steal_slowness_end: Duration,
    backpressure: Backpressure,
    search: Search,
    holder_search: HolderSearch,
    queue_monitor: QueueMonitor,
    alternate_copies: AlternateCopies,
    shortage: Shortage,
    slot_shortages: SlotShortages,
    /// When the last decoding of a file from peers ended.
    last_decoding_end: Duration,
    /// Until when the node is [saturated](saturation).
    saturation_end: Option<Duration>,
}

/// What transfers read.
#[derive(Clone, Copy)]
pub(crate) struct TransferView<'a> {
    pub peers: &'a Peers,
    pub links: &'a Links,
    pub blobs: &'a Blobs,
    pub is_caught_up: bool,
}

/// What other components may read.
impl Transfers {
    pub fn is_busy(&self) -> bool {
        !self.queue.is_empty()
            || !self.seedings.is_empty()
            || self.announcer.is_busy()
            || self.is_saturated()
    }

    /// Returns whether this node, or its whole region, receives payloads more slowly than its neighbors.
    pub fn get_slowness(&self, now: Duration) -> Option<Slowness> {
        (now < self.steal_slowness_end).then_some(Slowness::Node).or(self.pace.get_slowness(now))
    }

    pub fn count_transfers(&self) -> usize {
        self.table.count_transfers()
    }

    /// Its cost grows with the backlog, so no tick may call it.
    pub fn iter_payload_ids(&self) -> impl Iterator<Item = PayloadId> {
        self.table.iter_payload_ids()
    }

    /// Includes each transfer that has a file, and a bounded part of the others.
    pub fn iter_monitored_ids(&self) -> impl Iterator<Item = PayloadId> {
        self.table.iter_monitored().map(Transfer::get_payload_id)
    }

    pub fn iter_timed_out_ids(&self) -> impl Iterator<Item = PayloadId> {
        self.table.iter_timed_out().map(Transfer::get_payload_id)
    }

    pub fn get_blob(&self, payload_id: &PayloadId) -> Option<StoredBlob> {
        self.table.get(payload_id).map(|transfer| transfer.blob)
    }

    pub fn get_partial_file(&self, payload_id: &PayloadId) -> Option<BlobFile> {
        self.table.get(payload_id)?.get_file()
    }

    /// Returns the stored form of the blob's partial file, and the chunks that it lacks.
    pub fn list_missing_chunks(&self, payload_id: &PayloadId) -> Option<(StoredBlob, ChunkSet)> {
        let transfer = self.table.get(payload_id).filter(|it| it.phase != Phase::Creating)?;
        Some((transfer.get_file()?.blob, transfer.get_all_chunks() - &transfer.present))
    }

    /// Returns whether any file of the blob exists, complete or not.
    pub fn has_any_file(&self, blobs: &Blobs, payload_id: &PayloadId) -> bool {
        blobs.is_held(payload_id) || self.get_partial_file(payload_id).is_some()
    }

    /// Returns the current description of a file that was named before its offer was sealed.
    pub fn resolve_file(&self, file: BlobFile) -> BlobFile {
        BlobFile { blob: self.offers.resolve_blob(file.blob), ..file }
    }

    /// Returns how many chunks of `blob` this node has, given that it holds or fetches it.
    pub fn count_present_chunks(&self, blob: &BlobRef) -> u64 {
        let transfer = self.table.get(&blob.get_payload_id());
        transfer.map_or(count_chunks(StoredBlob::for_payload(*blob).size).into(), |_| {
            self.table.iter_chain(&blob.get_payload_id()).map(|it| it.present.len()).sum()
        })
    }

    /// Returns whether the blob has a holder, and waits while this node stores chunks of other blobs.
    pub fn is_behind_other_transfers(&self, now: Duration, payload_id: &PayloadId) -> bool {
        let last_chunk = self.requests.last_new_chunk;
        self.table.get_blocking_transfer(payload_id).is_some_and(|transfer| {
            last_chunk > transfer.supply.last_progress
                && now < last_chunk + QUEUE_ADVANCE_VALIDITY
                && self.queue.expects_progress(transfer)
                && transfer.has_holder()
        })
    }

    pub fn get_last_progress(&self, payload_id: &PayloadId) -> Option<Duration> {
        self.table.get(payload_id).map(|transfer| transfer.supply.last_progress)
    }

    /// Returns whether a peer has announced a chunk of the blob that this node lacks.
    pub fn has_holder(&self, payload_id: &PayloadId) -> bool {
        self.table.get_blocking_transfer(payload_id).is_some_and(Transfer::has_holder)
    }

    /// Returns whether, for `timeout`, no node has had a missing chunk or supplied it when asked.
    /// The time before the catch-up does not count: a resumed transfer may have had no peer to ask.
    pub fn is_idle(
        &self,
        blobs: &Blobs,
        now: Duration,
        payload_id: &PayloadId,
        timeout: Duration,
    ) -> bool {
        let Some(transfer) = self.table.get_blocking_transfer(payload_id) else {
            return !blobs.is_held(payload_id);
        };
        now > transfer.supply.get_idle_start().max(blobs.get_recovery_start()) + timeout
            && !self.queue.expects_progress(transfer)
            && transfer.phase != Phase::Verifying
    }

    /// Returns whether the records need the blob, and its transfer has been idle for [`UNAVAILABLE_TIMEOUT`].
    pub fn has_timed_out(&self, payload_id: &PayloadId) -> bool {
        self.table.get(payload_id).is_some_and(|transfer| transfer.supply.has_timed_out)
    }

    /// Returns whether the blob has timed out, because no node holds it or because of this node's disk.
    pub fn is_unavailable(&self, blobs: &Blobs, payload_id: &PayloadId) -> bool {
        match self.table.get(payload_id) {
            Some(Transfer { supply, .. }) => {
                supply.has_timed_out
                    && (supply.search.is_absent || self.is_disk_the_cause(payload_id))
            }
            // A record may name a blob above the size limit, which is never fetched.
            None => !blobs.is_held(payload_id),
        }
    }

    /// Returns whether the disk has refused the blob within [`UNAVAILABLE_TIMEOUT`], although peers had it.
    pub fn is_refused_by_disk(&self, payload_id: &PayloadId) -> bool {
        self.table
            .get_blocking_transfer(payload_id)
            .is_some_and(|transfer| transfer.suspension.refused_at.is_some())
    }

    /// Returns whether the node's own disk explains that it lacks the blob.
    pub fn is_disk_the_cause(&self, payload_id: &PayloadId) -> bool {
        self.lacks_space_for_blob(payload_id) || self.is_refused_by_disk(payload_id)
    }

    pub fn iter_unavailable(&self) -> impl Iterator<Item = PayloadId> {
        let absent = self.table.iter_timed_out().filter(|it| it.supply.search.is_absent);
        // The metrics export the first ones, so the order must not follow the monitored page.
        std::collections::BTreeSet::from_iter(absent.map(Transfer::get_payload_id)).into_iter()
    }
}
