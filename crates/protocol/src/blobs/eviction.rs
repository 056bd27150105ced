//! Selects the retained blobs to evict: those that have expired, exceed the size limit, or occupy
//! the headroom or space that a write needs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_types::{PayloadId, StoredBlob};

use super::{
    Collector, DiskUsage,
    hold::{BlobUsers, CollectorView, Hold},
    link_space::SpaceLimit,
    retention::Rank,
};
use crate::context::Context;

/// The blobs that an eviction takes, and their total size.
#[derive(Default)]
struct Selection {
    payload_ids: Vec<PayloadId>,
    size: u64,
}

/// The retained payloads of the slots whose winner this node lacks.
struct Predecessors {
    /// A retraction may return a slot to any of them, so they go after all other unpinned blobs.
    /// They must go at all, or a disk that is full of one slot's history could never take its winner.
    all_ids: BTreeSet<PayloadId>,
    /// The newest of each slot. The slot shows it, or will once the pool is served, so it stays.
    newest_ids: BTreeSet<PayloadId>,
}

impl Collector {
    /// Returns the retained blobs that occupy the headroom at `usage`.
    pub fn evict_for_headroom(
        &mut self,
        context: &mut Context,
        view: &CollectorView<impl BlobUsers>,
        usage: DiskUsage,
    ) -> Vec<PayloadId> {
        let shortfall = self.record_disk_usage(view, usage);
        let headroom = self.compute_headroom(view);
        // Live payloads and other programs may take the headroom for good, and no rebase frees that part.
        let links = view.blobs.iter_link_ids().filter_map(|id| view.blobs.get_file(&id));
        let excess_size = shortfall.min(links.map(|link| link.blob.size).sum());
        let limit_size = headroom - shortfall + excess_size;
        let may_rebase =
            self.shortages.update_excess(view.now, SpaceLimit::Headroom, limit_size, excess_size);
        if shortfall == 0 {
            return Vec::new();
        }
        self.update_pins(context, view);
        self.evict_excess(context, view, shortfall, may_rebase)
    }

    /// Returns the blobs that have expired, exceed the size limit, or make up `shortfall` bytes.
    /// `may_rebase` is whether `shortfall` justifies a rebase.
    pub(super) fn evict_excess(
        &mut self,
        context: &mut Context,
        view: &CollectorView<impl BlobUsers>,
        shortfall: u64,
        mut may_rebase: bool,
    ) -> Vec<PayloadId> {
        let mut evicted = self.retention.list_expired(view.now);
        // Another pool may have used a blob since its entry was made, which restarts its period.
        evicted.retain(|id| self.update_retention(view, *id) && self.get_hold(view, id).is_none());
        let expired = evicted.iter().filter_map(|id| self.retention.get_blob(id));
        let shortfall = shortfall.saturating_sub(expired.map(|blob| blob.size).sum());
        self.record_evictions(context, &evicted);

        self.update_sizes(view);
        let (max_size, excess_size) = (self.config.max_size, self.compute_excess_size(view));
        may_rebase &= shortfall > 0;
        may_rebase |= self.shortages.update_excess(
            view.now,
            SpaceLimit::RetentionSize,
            max_size,
            excess_size,
        );
        let excess_size = excess_size.max(shortfall);
        let (mut excess, mut outdated_ids) = (Selection::default(), Vec::new());
        for (payload_id, blob) in self.retention.iter_in_eviction_order() {
            if excess.size >= excess_size || blob.rank >= Rank::Pin {
                break;
            } else if self.describe_retention(view, &payload_id) != Some(blob) {
                outdated_ids.push(payload_id);
            } else if self.get_hold(view, &payload_id) <= Some(Hold::Retention) {
                excess.payload_ids.push(payload_id);
                excess.size += blob.size;
            } else if blob.rank == Rank::ReadCopy {
                // It goes once its read has ended.
                excess.size += blob.size;
            }
        }
        if may_rebase
            && excess.size < excess_size
            && excess.payload_ids.is_empty()
            && outdated_ids.is_empty()
        {
            self.rebases.record_space_shortage(self.shortages.get_min_file_age());
        }
        outdated_ids.into_iter().for_each(|id| _ = self.update_retention(view, id));
        self.record_evictions(context, &excess.payload_ids);
        evicted.extend(excess.payload_ids);
        evicted
    }

    /// Returns by how much the retained blobs exceed the size limit. Those that an unread manifest
    /// may have do not count.
    fn compute_excess_size(&self, view: &CollectorView<impl BlobUsers>) -> u64 {
        let excess_size = self.retention.get_unpinned_size().saturating_sub(self.config.max_size);
        if excess_size == 0 || !self.pins.has_unread_manifests() {
            return excess_size;
        }
        let unclassified = self.retention.iter_in_eviction_order().filter(|(id, blob)| {
            blob.rank < Rank::Pin && self.pins.find_unread_hold(view, id).is_some()
        });
        excess_size.saturating_sub(unclassified.map(|(_, blob)| blob.size).sum())
    }

    /// An upload or a repair in another form changes a blob's size, and so does each alternate copy.
    fn update_sizes(&mut self, view: &CollectorView<impl BlobUsers>) {
        let copies = view.users.list_alternate_copies();
        let copied_ids = copies.iter().map(StoredBlob::get_payload_id).collect();
        let previous_ids = std::mem::replace(&mut self.resized_ids, copied_ids);
        for payload_id in &previous_ids | &self.resized_ids {
            if self.retention.get_blob(&payload_id).is_some() {
                self.update_retention(view, payload_id);
            }
        }
    }

    /// Returns retained blobs whose deletion frees `size` bytes, or none if even all would not.
    pub fn evict_for_space(
        &mut self,
        context: &mut Context,
        view: &CollectorView<impl BlobUsers>,
        size: u64,
        is_for_manifest: bool,
    ) -> Vec<PayloadId> {
        if !self.may_evict {
            return Vec::new();
        }
        self.update_pins(context, view);
        let entries = self.retention.iter_in_eviction_order();
        let outdated =
            entries.filter(|(id, blob)| self.describe_retention(view, id) != Some(*blob));
        for payload_id in outdated.map(|(payload_id, _)| payload_id).collect::<Vec<_>>() {
            self.update_retention(view, payload_id);
        }
        let selection = self.select_for_space(view, size, is_for_manifest, false);
        if selection.size < size {
            self.rebases.record_space_shortage(Duration::ZERO);
            return Vec::new();
        }
        self.record_evictions(context, &selection.payload_ids);
        selection.payload_ids
    }

    /// Returns how many of `size` bytes [`Self::evict_for_space`] could free. With
    /// `includes_merge_holds`, it adds the payloads that the deletion of snapshots would release.
    pub fn compute_evictable_size(
        &self,
        view: &CollectorView<impl BlobUsers>,
        size: u64,
        is_for_manifest: bool,
        includes_merge_holds: bool,
    ) -> u64 {
        self.select_for_space(view, size, is_for_manifest, includes_merge_holds).size.min(size)
    }

    fn list_predecessors(&self, view: &CollectorView<impl BlobUsers>) -> Predecessors {
        let (mut all_ids, mut newest) = (BTreeSet::new(), BTreeMap::new());
        for (payload_id, _) in self.retention.iter_in_eviction_order() {
            let is_held = view.blobs.is_held(&payload_id);
            for (pool_id, membership) in view.list_waiting_slots(&payload_id) {
                all_ids.insert(payload_id);
                let candidate = (membership.order, payload_id);
                let entry = newest.entry((pool_id, membership.slot, is_held)).or_insert(candidate);
                *entry = candidate.max(*entry);
            }
        }
        // A file under repair may be intact, and wait only for its base. It stays beside the newest
        // held one, unless it is older.
        let newest_ids = (newest.iter())
            .filter(|((pool_id, slot, _), candidate)| {
                newest.get(&(*pool_id, slot.clone(), true)) <= Some(candidate)
            })
            .map(|(_, (_, payload_id))| *payload_id)
            .collect();
        Predecessors { all_ids, newest_ids }
    }

    fn select_for_space(
        &self,
        view: &CollectorView<impl BlobUsers>,
        size: u64,
        is_for_manifest: bool,
        includes_merge_holds: bool,
    ) -> Selection {
        let retained = self.retention.iter_in_eviction_order();
        let unpinned = retained.take_while(|(_, blob)| blob.rank < Rank::Pin);
        let mut blobs: Vec<_> =
            unpinned.map(|(id, blob)| (blob.rank, true, id, blob.size)).collect();
        // Outside the index are the retracted payloads that a merge holds.
        for id in self.candidates.keys().filter(|id| self.retention.get_blob(id).is_none()) {
            if self.get_hold(view, id) == Some(Hold::Merge) {
                let blob = view.get_saved_blob(id);
                blobs.extend(blob.map(|blob| (Rank::Ordinary, false, *id, blob.size)));
            }
        }
        let predecessors = self.list_predecessors(view);
        blobs.sort_by_cached_key(|&(rank, is_indexed, id, _)| {
            let is_unclassified = self.pins.find_unread_hold(view, &id).is_some();
            (is_indexed && is_unclassified, predecessors.all_ids.contains(&id), rank, is_indexed)
        });

        let (mut selection, mut selected_ids) = (Selection::default(), BTreeSet::new());
        let is_evictable = |hold: Hold| {
            hold.yields_to_write()
                || is_for_manifest && hold == Hold::MissingManifest
                || includes_merge_holds && hold == Hold::Merge
        };
        let sizes = BTreeMap::from_iter(blobs.iter().map(|(.., id, size)| (*id, *size)));
        let mut skipped_ids = BTreeSet::new();
        for (.., first_id, _) in &blobs {
            // A dependency that was skipped may become evictable with its last dependent.
            let mut pending_ids = vec![*first_id];
            while selection.size < size
                && let Some(payload_id) = pending_ids.pop()
            {
                if predecessors.newest_ids.contains(&payload_id)
                    || !(self.find_hold(view, &payload_id, |id| selected_ids.contains(id)))
                        .is_none_or(is_evictable)
                {
                    skipped_ids.insert(payload_id);
                } else if selected_ids.insert(payload_id) {
                    selection.payload_ids.push(payload_id);
                    selection.size += sizes[&payload_id];
                    let dependency_ids = view.blobs.iter_dependency_ids(&payload_id);
                    pending_ids.extend(dependency_ids.filter(|id| skipped_ids.contains(id)));
                }
            }
        }
        selection
    }

    fn record_evictions(&mut self, context: &mut Context, payload_ids: &[PayloadId]) {
        for payload_id in payload_ids {
            tracing::info!(payload_hash = %payload_id, "evicting a retained payload");
            context.counters.evicted_blobs += 1;
            self.retention.remove_blob(payload_id);
        }
    }
}
