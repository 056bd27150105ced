//! Every reason to keep a blob. A blob without a hold is deleted.

use std::time::Duration;

use mergemesh_crdt::{BlobUse, Membership, Pool, Pools, RecordSet};
use mergemesh_types::{Hash, PayloadId, StoredBlob};
use strum::IntoEnumIterator;

use super::{Blobs, Collector};

/// The variants are in ascending strength, and a blob with several holds has the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::EnumIter)]
pub(crate) enum Hold {
    /// It was replaced or its pool deleted, and its period has not ended. This is the only hold that
    /// yields to the limit on the retained size.
    Retention,
    /// This node is copying what its peers retain.
    Backfill,
    /// It was replaced in a slot whose winner this node lacks. This hold and the weaker ones yield
    /// when a write needs space.
    Predecessor,
    /// A pin or a channel may have it, whose manifest this node has yet to fetch. It yields only
    /// to that fetch, without which a full disk could never evict again.
    MissingManifest,
    /// A merge may subtract it from a snapshot or from the sums in memory.
    Merge,
    /// A pin or a channel has it.
    PinnedVersion,
    /// It is the base of another file, or a link of its chain.
    Dependent,
    /// A pin or a channel may have it, whose manifest is being read.
    UnreadManifest,
    /// The published version, the running merge or the next set has it.
    Version,
    /// A read, a pin or a promotion is fetching or using it.
    Read,
    /// A publisher is fetching it for its next set.
    Publisher,
    /// It is a file of the version that this node serves for a channel.
    ServedChannel,
    /// It is offered for a write that has not ended.
    Offer,
    /// A write has uploaded or leased it.
    Lease,
    /// No known record needed it at the catch-up, and an unread one may, as a pin or a resubmission does.
    UnreadRecords,
    /// The records need it: [`BlobUse::Required`] or [`BlobUse::Kept`].
    Record,
}

/// What the creation of a file may evict. Each variant includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EvictionScope {
    Nothing,
    /// Cached models and snapshots.
    Recomputable,
    /// Retained blobs that no pin or channel has.
    Retained,
    /// The file is the manifest of a pinned version, so it cannot wait until the node knows which
    /// retained blobs that version has. The node fetches those again.
    Unclassified,
}

impl Hold {
    pub(super) fn yields_to_write(self) -> bool {
        self <= Self::Predecessor
    }

    /// Only a write that is planned or saved may delete what cannot be computed again.
    fn get_eviction_scope(self) -> EvictionScope {
        match self {
            Self::Retention
            | Self::Backfill
            | Self::Predecessor
            | Self::MissingManifest
            | Self::UnreadManifest
            | Self::UnreadRecords
            | Self::Dependent => EvictionScope::Nothing,
            Self::Merge | Self::Read | Self::Offer => EvictionScope::Recomputable,
            Self::PinnedVersion
            | Self::Version
            | Self::Publisher
            | Self::ServedChannel
            | Self::Lease
            | Self::Record => EvictionScope::Retained,
        }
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
    pub records: &'a RecordSet,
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
    /// Returns the blob's strongest hold. It ignores the held files that depend on the blob
    /// and satisfy `is_evicted`.
    pub(super) fn find_hold(
        &self,
        view: &CollectorView<impl BlobUsers>,
        id: &PayloadId,
        is_evicted: impl Fn(&PayloadId) -> bool,
    ) -> Option<Hold> {
        self.iter_holds(view, id, is_evicted).next()
    }

    /// Returns what the file of the blob's transfer may evict for its own holds.
    pub fn get_eviction_scope(
        &self,
        view: &CollectorView<impl BlobUsers>,
        id: &PayloadId,
    ) -> EvictionScope {
        if self.pins.is_unread_manifest(id) {
            return EvictionScope::Unclassified;
        }
        let has_dependents = view.blobs.iter_dependents(id).next().is_some();
        let scopes = self.iter_holds(view, id, |_| false).map(Hold::get_eviction_scope);
        let scopes = scopes.chain(has_dependents.then_some(EvictionScope::Retained));
        scopes.max().unwrap_or(EvictionScope::Nothing)
    }

    /// Iterates over the blob's holds, the strongest first.
    fn iter_holds(
        &self,
        view: &CollectorView<impl BlobUsers>,
        id: &PayloadId,
        is_evicted: impl Fn(&PayloadId) -> bool,
    ) -> impl Iterator<Item = Hold> {
        let blob_use = view.pools.get_blob_use(id);
        let is_restorable = matches!(blob_use, BlobUse::Retained { .. });
        let is_saved = view.get_saved_blob(id).is_some();
        let is_retained = is_restorable && is_saved;
        let unread_hold = is_retained.then(|| self.pins.find_unread_hold(view, id)).flatten();
        Hold::iter().rev().filter(move |&hold| {
            let is_used = || view.users.has_hold(hold, id);
            match hold {
                Hold::Record => blob_use >= BlobUse::Kept,
                Hold::UnreadRecords => self.unexplained_ids.contains(id),
                Hold::Lease | Hold::Offer | Hold::ServedChannel | Hold::Publisher => is_used(),
                Hold::Read => is_restorable && (self.is_requested(id) || is_used()),
                Hold::Version => is_retained && is_used(),
                Hold::UnreadManifest | Hold::MissingManifest => unread_hold == Some(hold),
                Hold::Dependent => {
                    is_used() || view.blobs.iter_dependents(id).any(|id| !is_evicted(&id))
                }
                Hold::PinnedVersion => self.pins.is_pinned(view.pools, id),
                Hold::Merge => is_saved && is_used(),
                Hold::Predecessor => is_retained && !view.list_waiting_slots(id).is_empty(),
                Hold::Backfill => is_restorable && self.copies.is_active(id),
                Hold::Retention => {
                    let get_min_period = || self.get_unclassified_period(view.pools, id);
                    is_retained && !self.retention.has_expired(view.now, id, get_min_period())
                }
            }
        })
    }
}
