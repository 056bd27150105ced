//! Every reason to keep a blob. A blob without a hold is deleted.

use std::time::Duration;

use mergemesh_crdt::{BlobUse, Membership, Pool, Pools};
use mergemesh_types::{Hash, PayloadId, StoredBlob};
use strum::IntoEnumIterator;

use super::{Blobs, Collector, retention::Rank};

/// The variants are in ascending strength, and a blob with several holds has the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::EnumIter)]
pub(crate) enum Hold {
    /// It was replaced or its pool deleted, and its period has not ended. This is the only hold that
    /// yields to the limit on the retained size.
    Retention,
    /// It was replaced in a slot whose winner this node lacks.
    Predecessor,
    /// A pin or a channel may have it, whose manifest this node has yet to fetch.
    MissingManifest,
    /// A pin or a channel has it. This hold and the weaker ones yield when a write needs space.
    PinnedVersion,
    /// A merge may subtract it from a snapshot or from the sums in memory.
    Merge,
    /// It is the base of another file.
    Dependent,
    /// A pin or a channel may have it, whose manifest is being read.
    UnreadManifest,
    /// The published version, the running merge or the next set has it.
    Version,
    /// A read is fetching or using it.
    Read,
    /// A publisher is fetching it for its next set.
    Publisher,
    /// It is a file of the version that this node serves for a channel.
    ServedChannel,
    /// It is offered for a write that has not ended.
    Offer,
    /// A write has uploaded or leased it.
    Lease,
    /// The records need it: [`BlobUse::Required`] or [`BlobUse::Kept`].
    Record,
}

impl Hold {
    pub fn yields_to_write(self) -> bool {
        self <= Self::PinnedVersion
    }
}

/// What the collector asks of the components below it.
pub(crate) trait BlobUsers {
    /// Returns whether the component behind `hold` uses the blob.
    fn has_hold(&self, hold: Hold, payload_id: &PayloadId) -> bool;
    /// Returns the blob, if it is being transferred.
    fn get_transferred_blob(&self, payload_id: &PayloadId) -> Option<StoredBlob>;
    /// Returns when the blob's transfer last made progress, if it has one.
    fn get_last_progress(&self, payload_id: &PayloadId) -> Option<Duration>;
    /// Returns whether the blob's transfer takes disk space.
    fn has_partial_file(&self, payload_id: &PayloadId) -> bool;
    /// Lists the files in other forms that transfers keep beside their own.
    fn list_alternate_copies(&self) -> Vec<StoredBlob>;
}

/// What the collector reads.
pub(crate) struct CollectorView<'a, U> {
    pub now: Duration,
    pub blobs: &'a Blobs,
    pub pools: &'a Pools,
    pub users: U,
}

impl<U: BlobUsers> CollectorView<'_, U> {
    /// Returns the blob, if it is held or its durable file is being repaired.
    pub(super) fn get_saved_blob(&self, payload_id: &PayloadId) -> Option<StoredBlob> {
        let is_repaired = self.blobs.repaired_files.contains_key(payload_id);
        let repaired = self.users.get_transferred_blob(payload_id).filter(|_| is_repaired);
        self.blobs.get_file(payload_id).map(|file| file.blob).or(repaired)
    }

    /// Lists the pool and the membership of each slot in which the payload was replaced, and whose
    /// winner this node lacks.
    pub(super) fn list_waiting_slots(&self, payload_id: &PayloadId) -> Vec<(Hash, Membership)> {
        let is_held = |hash: &Hash| self.blobs.is_held(&PayloadId(*hash));
        let list_slots = |(pool_id, _, pool): (&Hash, _, &Pool)| {
            let (pool_id, memberships) = (*pool_id, pool.list_waiting_slots(payload_id, is_held));
            memberships.into_iter().map(move |membership| (pool_id, membership))
        };
        self.pools.iter_existing().flat_map(list_slots).collect()
    }
}

impl Collector {
    /// Returns the blob's strongest hold. It ignores the held files that have the blob as their base
    /// and satisfy `is_evicted`.
    pub(super) fn find_hold(
        &self,
        view: &CollectorView<impl BlobUsers>,
        id: &PayloadId,
        is_evicted: impl Fn(&PayloadId) -> bool,
    ) -> Option<Hold> {
        let is_restorable = match view.pools.get_blob_use(id) {
            BlobUse::Required | BlobUse::Kept => return Some(Hold::Record),
            BlobUse::Retained { .. } => true,
            BlobUse::Unused => false,
        };
        let is_saved = view.get_saved_blob(id).is_some();
        let is_retained = is_restorable && is_saved;
        let is_used = |hold| view.users.has_hold(hold, id);
        let unread_hold = self.pins.find_unread_hold(view, id).filter(|_| is_retained);
        let is_applicable = |hold: &Hold| match *hold {
            Hold::Record => false,
            Hold::Lease | Hold::Offer | Hold::ServedChannel | Hold::Publisher => is_used(*hold),
            Hold::Read => is_restorable && self.requests.contains_key(id),
            Hold::Version => is_retained && is_used(*hold),
            Hold::UnreadManifest | Hold::MissingManifest => unread_hold == Some(*hold),
            Hold::Dependent => {
                is_used(*hold) || view.blobs.iter_dependents(id).any(|id| !is_evicted(&id))
            }
            Hold::Merge => is_saved && is_used(*hold),
            // Only a channel's current version is worth a transfer.
            Hold::PinnedVersion => {
                self.pins.find_rank(view.pools, id)
                    >= Some(if is_saved { Rank::Pin } else { Rank::Channel })
            }
            Hold::Predecessor => is_retained && !view.list_waiting_slots(id).is_empty(),
            Hold::Retention => is_retained && !self.retention.has_expired(view.now, id),
        };
        Hold::iter().rfind(is_applicable)
    }
}
