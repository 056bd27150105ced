//! Selects the blobs to delete: those that no record, write or merge needs, and retained ones that
//! must make room. Each method that returns ids has forgotten them, and the caller deletes those blobs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::{BlobUse, Pools};
use mergemesh_types::{Hash, PayloadId, StoredBlob, defects::Defect};

use super::{
    Blobs,
    retention::{Retention, RetentionConfig},
    tuning::{COLLECTION_DELAY, ORPHAN_RETENTION, RECHECK_INTERVAL, REQUEST_LIFETIME},
};
use crate::context::Context;

/// What uses a blob apart from the records.
pub(crate) trait BlobUsers {
    /// Returns whether a write, an offer, a served channel or a fetching publisher protects the blob.
    fn is_reserved(&self, payload_id: &PayloadId) -> bool;
    fn is_needed_by_merge(&self, payload_id: &PayloadId) -> bool;
    /// Returns whether a published version, or the next one, has the payload.
    fn is_in_version(&self, payload_id: &PayloadId) -> bool;
    /// Lists the payloads with a file that is not held and has the base `base_id`.
    fn list_transferred_dependents(&self, base_id: &PayloadId) -> Vec<PayloadId>;
    /// Returns the blob, if it is being transferred.
    fn get_transferred_blob(&self, payload_id: &PayloadId) -> Option<StoredBlob>;
}

/// What the collector reads.
pub(crate) struct CollectorView<'a, U> {
    pub blobs: &'a Blobs,
    pub pools: &'a Pools,
    pub users: U,
}

impl<U: BlobUsers> CollectorView<'_, U> {
    fn is_in_use(&self, payload_id: &PayloadId) -> bool {
        self.users.is_reserved(payload_id) || self.users.is_needed_by_merge(payload_id)
    }

    /// Returns whether a file that is not among `deleted` has the blob as its base.
    fn is_base_of_file(&self, payload_id: &PayloadId, deleted: &BTreeSet<PayloadId>) -> bool {
        let transferred = self.users.list_transferred_dependents(payload_id);
        self.blobs.iter_dependents(payload_id).chain(transferred).any(|id| !deleted.contains(&id))
    }

    /// Returns the blob, if it is held or its durable file is being repaired.
    fn get_saved_blob(&self, payload_id: &PayloadId) -> Option<StoredBlob> {
        let is_repaired = self.blobs.repaired_files.contains_key(payload_id);
        let repaired = self.users.get_transferred_blob(payload_id).filter(|_| is_repaired);
        self.blobs.get_file(payload_id).map(|file| file.blob).or(repaired)
    }
}

pub(crate) struct Collector {
    config: RetentionConfig,
    /// Blobs that may be unneeded, with the time at which to check.
    candidates: BTreeMap<PayloadId, Duration>,
    is_review_due: bool,
    retention: Retention,
    /// Retained blobs that are fetched for a read, with the time until which they are protected.
    requests: BTreeMap<PayloadId, Duration>,
}

impl Collector {
    pub fn new(config: RetentionConfig) -> Self {
        Self {
            config,
            candidates: BTreeMap::new(),
            is_review_due: false,
            retention: Retention::default(),
            requests: BTreeMap::new(),
        }
    }

    /// Iterates over the blobs that may be deleted soon.
    pub fn iter_candidates(&self) -> impl Iterator<Item = PayloadId> {
        self.candidates.keys().copied()
    }

    pub fn get_retained_size(&self) -> u64 {
        self.retention.get_size()
    }

    /// Schedules the check of a blob that the disk held at the start.
    pub fn add_restored_blob(&mut self, payload_id: PayloadId, now: Duration) {
        self.candidates.insert(payload_id, now + ORPHAN_RETENTION);
    }

    /// From the catch-up on, a removal releases its blob, so ticks need not visit every restored file.
    pub fn handle_catch_up(&mut self, context: &Context, view: &CollectorView<impl BlobUsers>) {
        let mut candidates = std::mem::take(&mut self.candidates);
        candidates.retain(|payload_id, _| !self.update_retention(context, view, *payload_id, true));
        self.candidates = candidates;
        self.schedule_review();
    }

    /// Notes that one use of the blob has ended, and returns whether to delete it at once.
    pub fn release_blob(
        &mut self,
        now: Duration,
        view: &CollectorView<impl BlobUsers>,
        payload_id: PayloadId,
    ) -> bool {
        if view.pools.is_referenced(&payload_id) {
            return false;
        }
        let is_saved =
            view.blobs.is_held(&payload_id) || view.blobs.repaired_files.contains_key(&payload_id);
        if is_saved
            || view.users.is_reserved(&payload_id)
            || self.is_requested(view, &payload_id)
            || view.is_base_of_file(&payload_id, &BTreeSet::new())
        {
            self.candidates.insert(payload_id, now + COLLECTION_DELAY);
            return false;
        }
        let must_delete = view.pools.get_blob_use(&payload_id) != BlobUse::Kept;
        if must_delete {
            self.retention.remove_blob(&payload_id);
        }
        must_delete
    }

    /// Releases every held or transferred blob for which no check is scheduled.
    pub fn release_all_blobs(
        &mut self,
        now: Duration,
        view: &CollectorView<impl BlobUsers>,
        transferred_payload_ids: impl Iterator<Item = PayloadId>,
    ) -> Vec<PayloadId> {
        let payload_ids = view.blobs.iter_payload_ids().chain(transferred_payload_ids);
        payload_ids
            .filter(|payload_id| {
                !self.candidates.contains_key(payload_id)
                    && self.release_blob(now, view, *payload_id)
            })
            .collect()
    }

    /// Notes that the use of any blob of a deleted pool may have changed. A heal brings many such
    /// records at once, so they share one pass at the next collection.
    pub fn schedule_review(&mut self) {
        self.is_review_due = true;
    }

    /// Returns whether a review is due, once.
    pub fn poll_review(&mut self) -> bool {
        std::mem::take(&mut self.is_review_due)
    }

    pub fn set_pinned_payloads(&mut self, payload_ids: BTreeSet<PayloadId>) {
        self.retention.set_pinned_payloads(payload_ids);
    }

    /// Protects a retained blob that a read needs, and checks it afterwards.
    pub fn request_blob(&mut self, now: Duration, payload_id: PayloadId) {
        self.requests.insert(payload_id, now + REQUEST_LIFETIME);
        self.candidates.entry(payload_id).or_insert(now + COLLECTION_DELAY);
    }

    /// A retraction ends a request.
    fn is_requested(&self, view: &CollectorView<impl BlobUsers>, payload_id: &PayloadId) -> bool {
        self.requests.contains_key(payload_id)
            && view.pools.get_blob_use(payload_id) != BlobUse::Unused
    }

    fn is_evictable(&self, view: &CollectorView<impl BlobUsers>, payload_id: &PayloadId) -> bool {
        let is_held = |successor: &Hash| view.blobs.is_held(&PayloadId(*successor));
        let mut sets = view.pools.iter_existing().map(|(.., pool)| &pool.contributions);
        !view.is_in_use(payload_id)
            && !self.requests.contains_key(payload_id)
            && !view.users.is_in_version(payload_id)
            && !sets.any(|set| set.lacks_successor(payload_id, is_held))
    }

    /// Notes that a record needs the blob again.
    pub fn end_retention(&mut self, payload_id: &PayloadId) {
        self.retention.remove_blob(payload_id);
    }

    /// Returns the released blobs that nothing uses, and the retained ones above the limits.
    pub fn collect_garbage(
        &mut self,
        context: &mut Context,
        view: &CollectorView<impl BlobUsers>,
    ) -> Vec<PayloadId> {
        let (now, mut garbage) = (context.now, Vec::new());
        let due: Vec<_> = self.candidates.extract_if(.., |_, due| *due <= now).collect();
        for (payload_id, _) in due {
            if self.update_retention(context, view, payload_id, false) {
                continue;
            } else if view.is_in_use(&payload_id)
                || self.is_requested(view, &payload_id)
                || view.is_base_of_file(&payload_id, &BTreeSet::new())
            {
                self.candidates.insert(payload_id, now + RECHECK_INTERVAL);
            } else {
                garbage.push(payload_id);
            }
        }
        self.requests.retain(|_, end_time| *end_time > now);
        let mut changed = Vec::new();
        let excess = self.retention.select_excess(now, self.config.max_size, |payload_id| {
            let is_current =
                self.retention.get_use(payload_id) == Some(view.pools.get_blob_use(payload_id));
            changed.extend((!is_current).then_some(*payload_id));
            is_current
                && self.is_evictable(view, payload_id)
                && !view.is_base_of_file(payload_id, &BTreeSet::new())
        });
        self.record_evictions(context, &excess);
        garbage.extend(excess);
        changed
            .into_iter()
            .for_each(|payload_id| _ = self.update_retention(context, view, payload_id, false));
        garbage
    }

    /// Returns retained blobs whose deletion frees `size` bytes, or none if even all would not.
    pub fn evict_for_space(
        &mut self,
        context: &mut Context,
        view: &CollectorView<impl BlobUsers>,
        size: u64,
    ) -> Vec<PayloadId> {
        self.update_changed_retentions(context, view);
        let mut selected = BTreeSet::new();
        let payload_ids = self.retention.select_for_space(size, |payload_id| {
            self.is_evictable(view, payload_id)
                && !view.is_base_of_file(payload_id, &selected)
                && selected.insert(*payload_id)
        });
        self.record_evictions(context, &payload_ids);
        payload_ids
    }

    fn record_evictions(&mut self, context: &mut Context, payload_ids: &[PayloadId]) {
        for payload_id in payload_ids {
            tracing::info!(payload_hash = %payload_id, "evicting a retained payload");
            context.counters.evicted_blobs += 1;
            self.retention.remove_blob(payload_id);
        }
    }

    /// Another pool may have used a blob since its entry was made, whose expiry is then too early.
    fn update_changed_retentions(
        &mut self,
        context: &Context,
        view: &CollectorView<impl BlobUsers>,
    ) {
        let uses = self.retention.iter_uses();
        let changed =
            uses.filter(|(payload_id, blob_use)| view.pools.get_blob_use(payload_id) != *blob_use);
        for payload_id in changed.map(|(payload_id, _)| payload_id).collect::<Vec<_>>() {
            self.update_retention(context, view, payload_id, false);
        }
    }

    /// Returns whether the records keep the blob. The period of one that `was_restored` from the
    /// disk counts from its removal's timestamp; otherwise no wall clock can shorten it.
    fn update_retention(
        &mut self,
        context: &Context,
        view: &CollectorView<impl BlobUsers>,
        payload_id: PayloadId,
        was_restored: bool,
    ) -> bool {
        let blob_use = view.pools.get_blob_use(&payload_id);
        let saved_blob = view.get_saved_blob(&payload_id);
        if let (BlobUse::Retained { removed_at_ms, is_replaced, .. }, Some(blob)) =
            (blob_use, saved_blob)
        {
            let age_ms =
                if was_restored { context.unix_ms.saturating_sub(removed_at_ms) } else { 0 };
            let period = if is_replaced && Defect::SkipReplacedRetention.is_active() {
                Duration::ZERO
            } else if is_replaced {
                self.config.replaced_period
            } else {
                self.config.deleted_pool_period
            };
            let expiry =
                context.now.saturating_add(period.saturating_sub(Duration::from_millis(age_ms)));
            self.retention.insert_blob(blob, blob_use, expiry);
        } else {
            self.retention.remove_blob(&payload_id);
        }
        blob_use >= BlobUse::Kept || blob_use != BlobUse::Unused && saved_blob.is_some()
    }
}
