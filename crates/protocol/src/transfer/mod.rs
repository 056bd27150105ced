//! Moves blobs between nodes. Receivers pull chunks from the neighbors that have announced them.
//!
//! A blob that the node needs and does not hold has a transfer, until it is verified.
//!
//! | Module | Job |
//! |---|---|
//! | `demand`, `offer` | Why a transfer starts: a record, or an upload elsewhere |
//! | `state`, `lifecycle`, `files`, `space` | One transfer, and its file |
//! | `forms`, `decoding` | Which stored form of the payload to fetch, and its verification |
//! | `exchange`, `seeding` | Announcing and serving chunks |
//! | `search` | Asking again about blobs without a holder |
//! | `route`, `selection`, `scheduler` | Which chunk to request from whom |

mod decoding;
mod demand;
mod exchange;
mod files;
mod forms;
mod lifecycle;
mod offer;
mod route;
mod scheduler;
mod search;
mod seeding;
mod selection;
mod space;
mod state;
#[cfg(test)]
mod tests;
mod tuning;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_types::{BlobFile, BlobRef, PayloadId, StoredBlob, count_chunks};

pub(crate) use self::files::{TransferOutput, has_every_chunk};
pub use self::tuning::{MAX_SPACE_WAIT, UNAVAILABLE_TIMEOUT};
use self::{
    offer::Offers,
    scheduler::Scheduler,
    search::Search,
    seeding::Seeding,
    state::{Phase, Transfer},
};
use crate::{
    blobs::Blobs,
    context::Context,
    peers::{Links, Peers},
};

#[derive(Default)]
pub(crate) struct Transfers {
    transfers: BTreeMap<PayloadId, Transfer>,
    /// The base and the payload of each transfer whose form has a base.
    dependents: BTreeSet<(PayloadId, PayloadId)>,
    /// Files of other forms than the payload's current one, until that is durable.
    spare_files: BTreeMap<PayloadId, Vec<BlobFile>>,
    scheduler: Scheduler,
    search: Search,
    offers: Offers,
    seedings: BTreeMap<PayloadId, Seeding>,
    /// Transfers with chunks that peers in other regions have not been told of.
    unannounced: BTreeSet<PayloadId>,
    next_remote_announcement: Duration,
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
        self.scheduler.is_busy() || !self.seedings.is_empty() || !self.unannounced.is_empty()
    }

    pub fn iter_payload_ids(&self) -> impl ExactSizeIterator<Item = PayloadId> {
        self.transfers.keys().copied()
    }

    pub fn get_blob(&self, payload_id: &PayloadId) -> Option<StoredBlob> {
        self.transfers.get(payload_id).map(|transfer| transfer.blob)
    }

    pub fn get_partial_file(&self, payload_id: &PayloadId) -> Option<BlobFile> {
        self.transfers.get(payload_id)?.get_file()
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
        let transfer = self.transfers.get(&blob.get_payload_id());
        transfer.map_or(count_chunks(StoredBlob::for_payload(*blob).size).into(), |transfer| {
            let base = transfer.blob.get_base_id().and_then(|id| self.transfers.get(&id));
            transfer.present.len() + base.map_or(0, |base| base.present.len())
        })
    }

    pub fn get_last_progress(&self, payload_id: &PayloadId) -> Option<Duration> {
        self.transfers.get(payload_id).map(|transfer| transfer.last_progress)
    }

    /// Returns whether a peer has announced a chunk of the blob that this node lacks.
    pub fn has_holder(&self, payload_id: &PayloadId) -> bool {
        self.get_blocking_transfer(payload_id).is_some_and(Transfer::has_holder)
    }

    /// Returns whether, for `timeout`, no peer has had a missing chunk or supplied it when asked.
    /// The time before the catch-up does not count: a resumed transfer may have had no peer to ask.
    pub fn is_idle(
        &self,
        blobs: &Blobs,
        now: Duration,
        payload_id: &PayloadId,
        timeout: Duration,
    ) -> bool {
        let Some(transfer) = self.get_blocking_transfer(payload_id) else {
            return !blobs.is_held(payload_id);
        };
        let has_usable_holder = self.scheduler.is_queued(transfer) && !transfer.has_failed();
        now > transfer.get_idle_start().max(blobs.get_recovery_start()) + timeout
            && !has_usable_holder
            && transfer.phase != Phase::Verifying
    }

    /// Returns whether the blob is needed, and no node has supplied it for [`UNAVAILABLE_TIMEOUT`].
    pub fn is_unavailable(&self, blobs: &Blobs, payload_id: &PayloadId) -> bool {
        match self.transfers.get(payload_id) {
            Some(transfer) => transfer.is_unavailable,
            // A record may name a blob above the size limit, which is never fetched.
            None => !blobs.is_held(payload_id),
        }
    }

    /// Returns whether the disk has refused the blob within [`UNAVAILABLE_TIMEOUT`], although peers had it.
    pub fn is_refused_by_disk(&self, payload_id: &PayloadId) -> bool {
        self.get_blocking_transfer(payload_id).is_some_and(|transfer| transfer.refused_at.is_some())
    }

    /// Returns whether the node's own disk explains that it lacks the blob.
    pub fn is_disk_the_cause(&self, payload_id: &PayloadId) -> bool {
        self.lacks_space_for_blob(payload_id) || self.is_refused_by_disk(payload_id)
    }

    pub fn iter_unavailable(&self) -> impl Iterator<Item = PayloadId> {
        self.transfers
            .iter()
            .filter(|(_, transfer)| transfer.is_unavailable)
            .map(|(payload_id, _)| *payload_id)
    }
}

impl Transfers {
    fn get_transfer(&mut self, file: BlobFile) -> Option<&mut Transfer> {
        self.transfers
            .get_mut(&file.get_payload_id())
            .filter(|transfer| transfer.get_file() == Some(file))
    }

    pub fn handle_tick(&mut self, context: &mut Context, view: TransferView) {
        self.hedge_chunk_requests(context, view);
        self.flush_announcements(context, view);
        for payload_id in self.seedings.keys().copied().collect::<Vec<_>>() {
            self.advance_seeding(context, view, payload_id, &[]);
        }
    }
}
