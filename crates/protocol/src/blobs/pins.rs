//! The contributions of pinned and folded versions.
//!
//! A record names only a version's manifest, so the driver reads the contribution ids from that file.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_crdt::{FoldUse, OrSet, Pool, Pools};
use mergemesh_types::{Hash, PayloadId, derive_contribution_id};
use roaring::RoaringBitmap;

use super::{
    Blobs,
    hold::{BlobUsers, CollectorView, Hold},
    retention::Rank,
};
use crate::{Effect, context::Context};

/// What a node lacks for a rollback to a pinned version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RollbackGaps {
    pub retracted_count: u64,
    /// The unretracted contributions whose payloads the node does not hold.
    pub missing_count: u64,
}

#[derive(Default)]
pub(super) struct PinIndex {
    pools: BTreeMap<Hash, PoolPins>,
    /// The manifests with a `ReadManifest` in progress.
    reading_manifests: BTreeSet<PayloadId>,
}

/// Versions share most of their contributions, so each is a bitmap of indexes.
#[derive(Default)]
struct PoolPins {
    /// The index of each contribution that a read manifest has.
    indexes: BTreeMap<Hash, u32>,
    next_index: u32,
    versions: BTreeMap<PayloadId, RoaringBitmap>,
    unread_manifests: BTreeSet<PayloadId>,
    /// The contributions of its versions that are the base of an unpurged pool, or a part of that.
    folded_ids: BTreeMap<Hash, FoldUse>,
    is_deleted: bool,
}

fn get_payload_id(set: &OrSet, contribution_id: &Hash) -> Option<PayloadId> {
    set.get_tag(contribution_id).map(|tag| PayloadId(tag.payload_hash))
}

fn derive_open_id(set: &OrSet, payload_id: &PayloadId) -> Hash {
    derive_contribution_id(payload_id, set.get_open_revision(payload_id))
}

impl PoolPins {
    fn iter_ids(&self) -> impl Iterator<Item = &Hash> {
        self.indexes.keys().chain(self.folded_ids.keys())
    }

    /// Returns the contributions whose rank may have changed.
    fn update_versions(
        &mut self,
        pool: &Pool,
        mut folded_ids: BTreeMap<Hash, FoldUse>,
    ) -> Vec<Hash> {
        // A deleted pool's payloads have the period of its own deletion.
        folded_ids.retain(|_, fold_use| !pool.is_deleted() || *fold_use == FoldUse::Existing);
        let manifests: BTreeSet<_> = pool
            .iter_unpurged_versions()
            .map(|version| version.manifest.get_payload_id())
            .collect();
        let version_count = self.versions.len();
        self.versions.retain(|manifest_id, _| manifests.contains(manifest_id));
        self.unread_manifests =
            manifests.into_iter().filter(|id| !self.versions.contains_key(id)).collect();

        let is_toggled =
            std::mem::replace(&mut self.is_deleted, pool.is_deleted()) != self.is_deleted;
        let mut changed_ids =
            if is_toggled { self.iter_ids().copied().collect() } else { Vec::new() };
        let all_ids = self.folded_ids.keys().chain(folded_ids.keys());
        changed_ids.extend(all_ids.filter(|id| self.folded_ids.get(id) != folded_ids.get(id)));
        self.folded_ids = folded_ids;
        if self.versions.len() < version_count {
            let pinned = self.versions.values().fold(RoaringBitmap::new(), |all, next| all | next);
            let unpinned = self.indexes.extract_if(.., |_, index| !pinned.contains(*index));
            changed_ids.extend(unpinned.map(|(id, _)| id));
        }
        changed_ids
    }

    /// Returns the contributions that no other version has.
    fn insert_version(&mut self, manifest_id: PayloadId, contribution_ids: &[Hash]) -> Vec<Hash> {
        let (mut version, mut new_ids) = (RoaringBitmap::new(), Vec::new());
        for id in contribution_ids {
            version.insert(*self.indexes.entry(*id).or_insert_with(|| {
                new_ids.push(*id);
                self.next_index += 1;
                self.next_index
            }));
        }
        self.versions.insert(manifest_id, version);
        new_ids
    }

    fn find_rank(&self, set: &OrSet, payload_id: &PayloadId, includes_folds: bool) -> Option<Rank> {
        let contribution_id = derive_open_id(set, payload_id);
        let rank = match self.folded_ids.get(&contribution_id).filter(|_| includes_folds) {
            _ if self.indexes.contains_key(&contribution_id) => self.get_rank(),
            Some(FoldUse::Existing) => self.get_rank(),
            Some(FoldUse::Deleted { .. }) => Rank::DeletedPin,
            None => return None,
        };
        // Without its add, the node knows neither the payload's size nor that it is still saved.
        set.get_saved(payload_id)?;
        Some(rank)
    }

    fn get_rank(&self) -> Rank {
        if self.is_deleted { Rank::DeletedPin } else { Rank::Pin }
    }
}

impl PinIndex {
    /// Follows the records, and returns the payloads whose rank may have changed.
    pub fn update_pools(&mut self, pools: &Pools) -> Vec<PayloadId> {
        let (mut payload_ids, mut folded_ids) = (Vec::new(), pools.list_folded_ids());
        for (pool_id, _, pool) in pools.iter_created() {
            let changed_ids = if pool.lifecycle.is_purged() {
                self.pools
                    .remove(pool_id)
                    .into_iter()
                    .flat_map(|pins| pins.indexes.into_keys().chain(pins.folded_ids.into_keys()))
                    .collect()
            } else {
                let folded_ids = folded_ids.remove(pool_id).unwrap_or_default();
                self.pools.entry(*pool_id).or_default().update_versions(pool, folded_ids)
            };
            payload_ids.extend(
                changed_ids.iter().filter_map(|id| get_payload_id(&pool.contributions, id)),
            );
        }
        payload_ids
    }

    pub fn has_readable_manifest(&self, pool_id: &Hash, blobs: &Blobs) -> bool {
        let is_readable =
            |pins: &PoolPins| pins.unread_manifests.iter().any(|id| blobs.is_held(id));
        self.pools.get(pool_id).is_some_and(is_readable)
    }

    /// Lists the payloads of all folds, and of all manifests that have been read.
    pub fn list_payload_ids(&self, pools: &Pools) -> Vec<PayloadId> {
        let ids = self
            .iter_with_sets(pools)
            .flat_map(|(pins, set)| pins.iter_ids().filter_map(|id| get_payload_id(set, id)));
        ids.collect()
    }

    pub fn has_any_readable_manifest(&self, blobs: &Blobs) -> bool {
        self.pools.keys().any(|pool_id| self.has_readable_manifest(pool_id, blobs))
    }

    pub fn has_unread_manifests(&self) -> bool {
        self.pools.values().any(|pins| !pins.unread_manifests.is_empty())
    }

    /// Returns whether the blob is the unread manifest of an existing pool's pinned version.
    pub fn is_unread_manifest(&self, id: &PayloadId) -> bool {
        self.pools.values().any(|pins| !pins.is_deleted && pins.unread_manifests.contains(id))
    }

    /// Requests the unread manifests that are held.
    pub fn read_manifests(&mut self, context: &mut Context, blobs: &Blobs) {
        for manifest_id in self.pools.values().flat_map(|pins| &pins.unread_manifests) {
            if blobs.is_held(manifest_id) && self.reading_manifests.insert(*manifest_id) {
                context.emit_effect(Effect::ReadManifest(*manifest_id));
            }
        }
    }

    /// Returns the payloads whose rank may have changed. After a failed read, `contribution_ids` is
    /// `None`, and the manifest is requested again.
    pub fn handle_manifest_read(
        &mut self,
        pools: &Pools,
        manifest_id: PayloadId,
        contribution_ids: Option<Vec<Hash>>,
    ) -> Vec<PayloadId> {
        self.reading_manifests.remove(&manifest_id);
        let Some(contribution_ids) = contribution_ids else { return Vec::new() };
        let mut payload_ids = Vec::new();
        for (pool_id, pins) in &mut self.pools {
            if let Some(pool) = pools.get_pool(pool_id)
                && pins.unread_manifests.contains(&manifest_id)
            {
                let new_ids = pins.insert_version(manifest_id, &contribution_ids);
                payload_ids.extend(
                    new_ids.iter().filter_map(|id| get_payload_id(&pool.contributions, id)),
                );
            }
        }
        payload_ids.extend(self.update_pools(pools));
        payload_ids
    }

    fn iter_with_sets<'a>(&self, pools: &'a Pools) -> impl Iterator<Item = (&PoolPins, &'a OrSet)> {
        let with_set = |(id, pins)| Some((pins, &pools.get_pool(id)?.contributions));
        self.pools.iter().filter_map(with_set)
    }

    /// Returns `None` unless a read manifest or a fold has an unretracted contribution of the payload.
    pub fn find_rank(&self, pools: &Pools, payload_id: &PayloadId) -> Option<Rank> {
        let pinning =
            self.iter_with_sets(pools).filter(|(pins, _)| pins.iter_ids().next().is_some());
        pinning.filter_map(|(pins, set)| pins.find_rank(set, payload_id, true)).max()
    }

    /// Returns the latest deletion time of the pools whose bases contain the payload, if all of them are deleted.
    pub fn find_fold_deletion_time_ms(&self, pools: &Pools, payload_id: &PayloadId) -> Option<u64> {
        let folded = self.iter_with_sets(pools).filter(|(pins, _)| !pins.folded_ids.is_empty());
        let uses = folded.filter_map(|(pins, set)| {
            set.get_saved(payload_id)?;
            pins.folded_ids.get(&derive_open_id(set, payload_id))
        });
        match uses.max()? {
            FoldUse::Deleted { deletion_time_ms } => Some(*deletion_time_ms),
            FoldUse::Existing => None,
        }
    }

    /// Returns whether a pin, a channel or a fold of an existing pool has the payload.
    pub fn is_pinned(&self, pools: &Pools, payload_id: &PayloadId) -> bool {
        self.find_rank(pools, payload_id) == Some(Rank::Pin)
    }

    /// Returns whether a read manifest of an existing pool has the payload.
    pub fn is_pinned_by_manifest(&self, pools: &Pools, payload_id: &PayloadId) -> bool {
        self.iter_with_sets(pools)
            .any(|(pins, set)| pins.find_rank(set, payload_id, false) == Some(Rank::Pin))
    }

    /// A fold does not count, since no command ends the alarm for a payload that an earlier release has evicted.
    pub fn is_pinned_in_pool(&self, pool_id: &Hash, set: &OrSet, payload_id: &PayloadId) -> bool {
        self.pools.get(pool_id).and_then(|pins| pins.find_rank(set, payload_id, false))
            == Some(Rank::Pin)
    }

    /// Iterates over the payload's pools that have a manifest that is missing or has not been read.
    fn iter_unread_pools(
        &self,
        pools: &Pools,
        payload_id: &PayloadId,
    ) -> impl Iterator<Item = &PoolPins> {
        let unread = self.pools.iter().filter(|(_, pins)| !pins.unread_manifests.is_empty());
        let has_payload = |pool: &Pool| pool.contributions.get_saved(payload_id).is_some();
        unread
            .filter(move |(id, _)| pools.get_pool(id).is_some_and(has_payload))
            .map(|(_, pins)| pins)
    }

    /// Returns the highest rank that a missing or unread manifest may give the payload.
    pub fn find_unread_rank(&self, pools: &Pools, payload_id: &PayloadId) -> Option<Rank> {
        self.iter_unread_pools(pools, payload_id).map(PoolPins::get_rank).max()
    }

    /// Returns a hold if one of the payload's pools has a manifest that has not been read. The
    /// manifests of a deleted pool expire, so a missing one only prolongs the period there.
    pub fn find_unread_hold(
        &self,
        view: &CollectorView<impl BlobUsers>,
        payload_id: &PayloadId,
    ) -> Option<Hold> {
        let find_hold = |pins: &PoolPins| {
            let is_held = pins.unread_manifests.iter().any(|id| view.blobs.is_held(id));
            let missing = (!pins.is_deleted).then_some(Hold::MissingManifest);
            is_held.then_some(Hold::UnreadManifest).or(missing)
        };
        self.iter_unread_pools(view.pools, payload_id).filter_map(find_hold).max()
    }

    /// Returns the gaps of each version of the pool whose manifest is held and has been read, by manifest.
    pub fn list_rollback_gaps(
        &self,
        pool_id: &Hash,
        set: &OrSet,
        blobs: &Blobs,
    ) -> BTreeMap<PayloadId, RollbackGaps> {
        let Some(pins) = self.pools.get(pool_id) else { return BTreeMap::new() };
        let (mut retracted, mut missing) = (RoaringBitmap::new(), RoaringBitmap::new());
        for (contribution_id, index) in &pins.indexes {
            match set.get_tag(contribution_id) {
                _ if set.is_retracted(contribution_id) => retracted.insert(*index),
                Some(tag) if blobs.is_held(&PayloadId(tag.payload_hash)) => continue,
                _ => missing.insert(*index),
            };
        }
        let count_gaps = |version: &RoaringBitmap| RollbackGaps {
            retracted_count: version.intersection_len(&retracted),
            missing_count: version.intersection_len(&missing),
        };
        // A rollback reads its slots from the manifest.
        let versions = pins.versions.iter().filter(|(id, _)| blobs.is_held(id));
        versions.map(|(id, version)| (*id, count_gaps(version))).collect()
    }

    /// Iterates over the contributions of the pool's read manifests.
    pub fn iter_contribution_ids(&self, pool_id: &Hash) -> impl Iterator<Item = &Hash> + use<'_> {
        self.pools.get(pool_id).into_iter().flat_map(|pins| pins.indexes.keys())
    }

    pub fn match_manifests(&self, pool_id: &Hash, ids: &[Hash]) -> BTreeMap<PayloadId, bool> {
        let Some(pins) = self.pools.get(pool_id) else { return BTreeMap::new() };
        let indexes = RoaringBitmap::from_iter(ids.iter().filter_map(|id| pins.indexes.get(id)));
        pins.versions.iter().map(|(id, version)| (*id, !version.is_disjoint(&indexes))).collect()
    }
}
