//! The retained blobs that a backfill has yet to copy.
//!
//! A copy ends when its blob is durable, has expired, or has no holder in a search that every member
//! has answered. One whose transfer fails is deferred: it has no transfer and does not delay the
//! readiness, so a dead member costs nothing. It resumes when a holder returns or can read its file again,
//! or the disk has space.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::BlobUse;
use mergemesh_types::{Hash, PayloadId};

use super::{
    Collector, RetentionAge,
    backfill::{Backfill, Entry, is_durable},
    backfill_search::BackfillSearch,
    hold::{BlobUsers, CollectorView},
    retention::Rank,
    tuning::{DEFERRED_COPY_INTERVAL, MAX_UNREADABLE_SEARCH_INTERVAL},
};

/// Why a copy has no transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Deferral {
    /// No node has listed the blob, and a member that is down may hold it.
    Unlisted,
    /// No reachable node holds the listed blob.
    NoHolder,
    /// This node's disk has refused the listed blob.
    DiskRefusal,
}

#[derive(Clone, Copy)]
struct PendingCopy {
    entry: Entry,
    /// When the blob had the age in `entry`.
    entry_time: Duration,
}

impl PendingCopy {
    fn compute_entry(&self, now: Duration) -> Entry {
        let (blob, age) = self.entry;
        (blob, RetentionAge { age: age.age.saturating_add(now - self.entry_time), ..age })
    }
}

#[derive(Default)]
pub(super) struct BackfillCopies {
    active: BTreeMap<PayloadId, PendingCopy>,
    deferred: BTreeMap<PayloadId, (PendingCopy, Deferral)>,
    /// The members that were down during the last search for the deferred blobs.
    pub unanswered_ids: BTreeSet<Hash>,
    pub is_search_due: bool,
    next_check: Duration,
    /// When to search again for the blobs that a member could not read, and the interval before that.
    unreadable_search_time: Option<Duration>,
    unreadable_search_interval: Duration,
}

impl BackfillCopies {
    pub fn is_active(&self, payload_id: &PayloadId) -> bool {
        self.active.contains_key(payload_id)
    }

    pub fn is_empty(&self) -> bool {
        self.active.is_empty() && self.deferred.is_empty()
    }

    pub fn defer_unlisted(&mut self, now: Duration, entries: Vec<Entry>) {
        for entry in entries {
            let copy = PendingCopy { entry, entry_time: now };
            self.deferred.entry(entry.1.payload_id).or_insert((copy, Deferral::Unlisted));
        }
    }

    /// No event shows the end of a member's read error, so the search repeats at growing intervals.
    pub fn defer_unreadable(&mut self, now: Duration, entries: Vec<Entry>) {
        for entry in entries {
            let copy = (PendingCopy { entry, entry_time: now }, Deferral::NoHolder);
            self.deferred.entry(entry.1.payload_id).or_insert(copy).1 = Deferral::NoHolder;
            self.unreadable_search_time.get_or_insert_with(|| {
                let interval = &mut self.unreadable_search_interval;
                *interval =
                    (*interval * 2).clamp(DEFERRED_COPY_INTERVAL, MAX_UNREADABLE_SEARCH_INTERVAL);
                now + *interval
            });
        }
    }

    pub fn remove_deferred(&mut self, payload_id: &PayloadId) {
        self.deferred.remove(payload_id);
    }

    fn list_deferred(&self, now: Duration, is_selected: fn(Deferral) -> bool) -> Vec<Entry> {
        let selected = self.deferred.values().filter(|(_, deferral)| is_selected(*deferral));
        selected.map(|(copy, _)| copy.compute_entry(now)).collect()
    }
}

impl Collector {
    /// Iterates over the blobs that a peer has listed, and that this node has yet to copy.
    pub fn iter_pending_copies(&self) -> impl Iterator<Item = PayloadId> {
        let deferred = self.copies.deferred.iter();
        let listed = deferred.filter(|(_, (_, deferral))| *deferral != Deferral::Unlisted);
        self.copies.active.keys().chain(listed.map(|(id, _)| id)).copied()
    }

    pub fn has_deferred_copies(&self) -> bool {
        !self.copies.deferred.is_empty()
    }

    /// Starts copying the entries that would be evicted last, as far as they fit within the size limit
    /// and beside the headroom. A copy that had started before stays deferred if only the disk lacks space.
    pub(super) fn start_copies(
        &mut self,
        view: &CollectorView<impl BlobUsers>,
        mut entries: Vec<Entry>,
    ) {
        entries.retain(|(_, age)| !self.copies.is_active(&age.payload_id));
        entries.sort_by_cached_key(|(_, age)| match view.pools.get_blob_use(&age.payload_id) {
            BlobUse::Retained { is_pinned, is_base, .. } => {
                (Reverse((is_pinned, is_base)), age.age)
            }
            _ => Default::default(),
        });
        let is_pinned = |(_, age): &Entry| self.is_pinned(view.pools, &age.payload_id);
        let pinned_size: u64 = entries.iter().filter(|it| is_pinned(it)).map(|it| it.0.size).sum();
        let active_size: u64 = (self.copies.active.iter())
            .filter(|(id, copy)| !view.blobs.is_held(id) && !is_pinned(&copy.entry))
            .map(|(_, copy)| copy.entry.0.size)
            .sum();
        let mut share_size =
            self.config.max_size.saturating_sub(self.retention.get_unpinned_size() + active_size);
        let mut disk_size = self.compute_spare_size(view).saturating_sub(pinned_size + active_size);
        for entry @ (blob, age) in entries {
            let (id, mut copy) = (age.payload_id, PendingCopy { entry, entry_time: view.now });
            let was_listed = (self.copies.deferred.remove(&id))
                .is_some_and(|(_, deferral)| deferral != Deferral::Unlisted);
            let is_counted = !self.is_pinned(view.pools, &id) && !view.blobs.is_held(&id);
            let size = if is_counted { blob.size } else { 0 };
            if size > share_size || !self.review_copy(view, &mut copy) {
                continue;
            } else if size <= disk_size {
                (share_size, disk_size) = (share_size - size, disk_size - size);
                self.copies.active.insert(id, copy);
                self.prefetch.add_payload(blob.get_payload());
                if self.retention.get_blob(&id).is_none() {
                    self.retention.restore_age(view.now, age);
                }
            } else if was_listed {
                self.copies.deferred.insert(id, (copy, Deferral::DiskRefusal));
            }
        }
    }

    /// Returns whether the blob is retained, and its period lasts. A further removal restarts it.
    fn review_copy(&self, view: &CollectorView<impl BlobUsers>, copy: &mut PendingCopy) -> bool {
        let payload_id = copy.entry.1.payload_id;
        let Some(blob) = self.describe_removal(view, &payload_id) else { return false };
        if blob.removal_id != copy.entry.1.removal_id {
            let age = RetentionAge { payload_id, removal_id: blob.removal_id, age: Duration::ZERO };
            *copy = PendingCopy { entry: (copy.entry.0, age), entry_time: view.now };
        }
        let period = blob.period.max(self.get_unclassified_period(view.pools, &payload_id));
        blob.rank == Rank::Pin || copy.compute_entry(view.now).1.age < period
    }

    /// Ends the copies that are durable, expired or no longer retained, and defers those for whose
    /// transfer `find_failure` gives a cause.
    pub fn prune_backfill(
        &mut self,
        view: &CollectorView<impl BlobUsers>,
        find_failure: impl Fn(&PayloadId) -> Option<Deferral>,
    ) {
        if matches!(self.backfill, Backfill::Listing { .. }) {
            return;
        }
        let had_active_copies = !self.copies.active.is_empty();
        for (id, mut copy) in std::mem::take(&mut self.copies.active) {
            let is_transferred = view.users.get_transferred_blob(&id).is_some();
            let is_running = self.prefetch.is_queued(&id) && !view.blobs.is_held(&id)
                || is_transferred
                || view.blobs.is_unsynced(&id);
            // The peers delete an expired blob, so its transfer would only end in a timeout.
            let is_retained = self.review_copy(view, &mut copy);
            let is_required = view.pools.get_blob_use(&id) >= BlobUse::Kept;
            match find_failure(&id).filter(|_| is_transferred) {
                None if is_running && (is_retained || is_required) => {
                    self.copies.active.insert(id, copy);
                }
                // The transfer of a pinned payload continues under its own hold.
                Some(deferral) if is_retained && !self.is_pinned(view.pools, &id) => {
                    self.copies.deferred.insert(id, (copy, deferral));
                    self.copies.is_search_due |= deferral == Deferral::NoHolder;
                    self.copies.next_check = view.now + DEFERRED_COPY_INTERVAL;
                }
                _ => _ = self.update_retention(view, id),
            }
        }
        if self.copies.active.is_empty() {
            if had_active_copies {
                self.retention.clear_restored_ages();
            }
            self.backfill = Backfill::Complete;
        }
        if self.is_backfill_complete() && view.now >= self.copies.next_check {
            self.copies.next_check = view.now + DEFERRED_COPY_INTERVAL;
            self.review_deferred_copies(view);
        }
        self.may_save_ages |= self.copies.is_empty();
    }

    fn review_deferred_copies(&mut self, view: &CollectorView<impl BlobUsers>) {
        let mut deferred = std::mem::take(&mut self.copies.deferred);
        deferred.retain(|id, (copy, _)| !is_durable(view, id) && self.review_copy(view, copy));
        self.copies.deferred = deferred;
        let refused = self.copies.list_deferred(view.now, |it| it == Deferral::DiskRefusal);
        if !refused.is_empty() {
            self.start_copies(view, refused);
        }
    }

    /// Starts a search for the deferred blobs if a transfer has found no holder, if a member that the last
    /// search has missed is no longer among `down_ids`, or if one may have become able to read its file.
    pub(super) fn restart_search(&mut self, now: Duration, down_ids: &BTreeSet<Hash>) {
        let copies = &mut self.copies;
        let has_member_returned = !copies.unanswered_ids.is_subset(down_ids);
        let is_retry_due = copies.unreadable_search_time.is_some_and(|time| now >= time);
        if (copies.is_search_due || has_member_returned || is_retry_due)
            && !matches!(self.backfill_search, BackfillSearch::Running { .. })
        {
            // A failed transfer must have ended before its blob is fetched again.
            let retry_time = now + DEFERRED_COPY_INTERVAL * u32::from(copies.is_search_due);
            (copies.is_search_due, copies.unanswered_ids) = Default::default();
            copies.unreadable_search_time = None;
            let candidates = copies.list_deferred(now, |it| it != Deferral::DiskRefusal);
            self.backfill_search =
                BackfillSearch::Running { candidates, query_id: None, retry_time };
        }
    }
}
