//! Why a node holds a blob, and so whether it may delete it.

use mergemesh_types::{BlobRef, Hash, derive_contribution_id};

use crate::{Deletion, Membership, Pool, Pools, Record, Status};

/// The variants are in ascending order of need, and a blob with several uses has the highest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BlobUse {
    Unused,
    /// Was replaced, or belongs to a deleted pool whose deletion had observed it. It may be evicted.
    Retained {
        /// Whether it is the model or the manifest of a pin or a channel.
        is_pinned: bool,
        /// Whether it is the base or the config files, without which no payload is of use.
        is_base: bool,
        /// Changes with each further removal, which restarts the period. It is the sum of the
        /// removals' timestamps, and means no time, since their clocks may be wrong.
        removal_id: u64,
        /// Whether a pool has replaced it.
        is_replaced: bool,
        /// Whether a pool needed it until its deletion. Each kind of removal has its own period.
        is_deleted: bool,
    },
    /// Belongs to a deleted pool, and to a write that the deletion had not observed, or is the base
    /// or the config files of such a write. It stays until a purge observes that write. Or it belongs
    /// to a push that its contribution's retraction had not observed.
    Kept,
    /// Belongs to an existing pool. Every node fetches it.
    Required,
}

impl BlobUse {
    /// A blob of two pools is retained from the later removal, for the reasons of both.
    fn combine_uses(self, other: Self) -> Self {
        match (self.max(other), self.min(other)) {
            (
                Self::Retained { is_pinned, is_base, removal_id, is_replaced, is_deleted },
                Self::Retained {
                    is_base: is_other_base,
                    removal_id: other_id,
                    is_replaced: is_other_replaced,
                    is_deleted: is_other_deleted,
                    ..
                },
            ) => Self::Retained {
                is_pinned,
                is_base: is_base || is_other_base,
                removal_id: removal_id.wrapping_add(other_id),
                is_replaced: is_replaced || is_other_replaced,
                is_deleted: is_deleted || is_other_deleted,
            },
            (higher, _) => higher,
        }
    }
}

impl Pool {
    /// Iterates over the records of the writes that have a blob and are still in effect.
    pub fn iter_blob_records(&self) -> impl Iterator<Item = &Record> {
        let set = &self.contributions;
        set.iter_required()
            .flat_map(|saved| set.iter_own_records(saved))
            .chain(self.iter_file_records())
    }

    pub(crate) fn iter_file_records(&self) -> impl Iterator<Item = &Record> {
        let mut records: Vec<_> = self.iter_pinned().map(|(record, ..)| record).collect();
        // One promotion pins several versions.
        records.dedup();
        records.into_iter().chain(self.iter_files().map(|(record, _)| record))
    }

    /// Returns whether the pool's deletion had observed every write that makes it need the payload.
    fn has_observed_payload(&self, payload_hash: &Hash) -> bool {
        let set = &self.contributions;
        let saved = set.get_saved(payload_hash).filter(|_| set.is_required(payload_hash));
        let mut records = saved.into_iter().flat_map(|saved| set.iter_own_records(saved));
        records.all(|record| self.lifecycle.has_observed(record))
    }

    /// Returns the deletions that observe every write that this pool has now.
    pub fn create_deletions(&self, pool_id: Hash) -> Vec<Deletion> {
        self.lifecycle.create_deletions(pool_id, self.iter_blob_records())
    }

    /// Returns the number of writes with a blob that the pool's deletion had not observed.
    pub fn count_unobserved_writes(&self) -> usize {
        let payloads = self.contributions.iter_required().map(|saved| saved.get_payload());
        payloads.filter(|payload| !self.has_observed_payload(&payload.hash)).count()
            + self.iter_file_records().filter(|record| !self.lifecycle.has_observed(record)).count()
            + usize::from(self.has_unpurged_creation)
    }

    /// Iterates over the blobs that the pool needs while it exists, the base first.
    pub fn iter_blobs(&self) -> impl Iterator<Item = BlobRef> {
        let base = self.get_any_creation().map(|(_, definition)| definition.base);
        base.into_iter()
            .chain(self.iter_files().map(|(_, files)| files.bundle))
            .chain(self.iter_pinned().flat_map(|(.., version)| version.get_blobs()))
            .chain(self.contributions.iter_required().map(|saved| saved.get_payload()))
    }

    pub(crate) fn is_base_or_bundle(&self, blob_hash: &Hash) -> bool {
        self.get_any_creation().is_some_and(|(_, definition)| definition.base.hash == *blob_hash)
            || self.iter_files().any(|(_, files)| files.bundle.hash == *blob_hash)
    }

    pub(crate) fn has_blob(&self, blob_hash: &Hash) -> bool {
        self.is_base_or_bundle(blob_hash)
            || self.contributions.is_required(blob_hash)
            || self.is_pinned(blob_hash)
    }

    fn list_memberships(&self, payload_hash: &Hash) -> Vec<Membership> {
        let revision = self.contributions.get_open_revision(payload_hash);
        self.contributions.list_memberships(&derive_contribution_id(payload_hash, revision))
    }

    /// Lists the slots in which the payload was replaced, and whose winner is not `is_held`. A
    /// deactivated or cancelled winner counts too, since it may be the only later checkpoint.
    pub fn list_waiting_slots(
        &self,
        payload_hash: &Hash,
        is_held: impl Fn(&Hash) -> bool,
    ) -> Vec<Membership> {
        let set = &self.contributions;
        let is_missing = |(winner_id, _)| {
            set.get_tag(&winner_id).is_none_or(|tag| {
                !set.is_removed(&tag.payload_hash, tag.revision) && !is_held(&tag.payload_hash)
            })
        };
        let mut memberships = self.list_memberships(payload_hash);
        memberships.retain(|membership| {
            matches!(membership.status, Status::Replaced { .. })
                && set.get_head_contribution(&membership.slot).is_some_and(is_missing)
        });
        memberships
    }

    /// The pool's deletion counts too, since the payloads of its pins stay for the period after it.
    fn compute_replacement_id(&self, payload_hash: &Hash) -> u64 {
        let get_time_ms = |membership: Membership| match membership.status {
            Status::Replaced { replaced_at_ms } => Some(replaced_at_ms),
            _ => None,
        };
        let times_ms = self.list_memberships(payload_hash).into_iter().filter_map(get_time_ms);
        times_ms.chain(self.lifecycle.get_deletion_time_ms()).fold(0, u64::wrapping_add)
    }

    fn get_replaced_use(&self, payload_hash: &Hash) -> BlobUse {
        match self.contributions.get_payload_status(payload_hash) {
            // A record of an unknown kind may have brought the contribution back.
            Some(Status::Replaced { .. }) if self.requires_upgrade() => BlobUse::Kept,
            Some(Status::Replaced { .. }) => BlobUse::Retained {
                is_pinned: false,
                is_base: false,
                removal_id: self.compute_replacement_id(payload_hash),
                is_replaced: true,
                is_deleted: false,
            },
            _ => BlobUse::Unused,
        }
    }

    fn get_blob_use(&self, blob_hash: &Hash) -> BlobUse {
        if self.lifecycle.is_purged() || self.is_blob_purged(blob_hash) {
            return BlobUse::Unused;
        } else if self.contributions.has_spared_push(blob_hash)
            && (self.is_deleted() || !self.has_blob(blob_hash))
        {
            return BlobUse::Kept;
        } else if !self.has_blob(blob_hash) {
            return self.get_replaced_use(blob_hash);
        } else if !self.is_deleted() {
            return self.get_definition().map_or(BlobUse::Unused, |_| BlobUse::Required);
        }
        let is_observed = |record| self.lifecycle.has_observed(record);
        let (is_base, is_pinned) = (self.is_base_or_bundle(blob_hash), self.is_pinned(blob_hash));
        let is_evictable = if is_base {
            !self.has_unpurged_creation && self.iter_blob_records().all(is_observed)
        } else {
            let mut pins = self.iter_pinned().filter(|(.., version)| version.has_blob(blob_hash));
            self.has_observed_payload(blob_hash)
                && (!is_pinned || pins.all(|(record, ..)| is_observed(record)))
        };
        match self.lifecycle.get_deletion_time_ms() {
            // A record of an unknown kind may have restored the pool.
            Some(removal_id) if is_evictable && !self.requires_upgrade() => BlobUse::Retained {
                is_pinned,
                is_base,
                removal_id,
                is_replaced: false,
                is_deleted: true,
            },
            _ => BlobUse::Kept,
        }
    }
}

impl Pools {
    /// Takes time in proportion to the pool count, and for a deleted pool's base to its writes.
    pub fn get_blob_use(&self, blob_hash: &Hash) -> BlobUse {
        let uses = self.iter_all().map(|(_, pool)| pool.get_blob_use(blob_hash));
        uses.fold(BlobUse::Unused, BlobUse::combine_uses)
    }

    /// Returns whether the blob is [`BlobUse::Required`].
    pub fn is_referenced(&self, blob_hash: &Hash) -> bool {
        self.iter_existing().any(|(.., pool)| pool.has_blob(blob_hash))
    }
}
