//! Selects the blobs to delete: those that no record, write or merge needs, and retained ones that
//! must make room. Each method that returns hashes has forgotten them, and the caller deletes them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::{BlobUse, Pools};
use mergemesh_types::{BlobRef, Hash};

use super::{
    Blobs,
    retention::{Retention, RetentionConfig},
    tuning::{COLLECTION_DELAY, ORPHAN_RETENTION, RECHECK_INTERVAL, REQUEST_LIFETIME},
};
use crate::context::Context;

/// What uses a blob apart from the records.
pub(crate) trait BlobUsers {
    /// Returns whether a write, an offer, a served channel or a fetching publisher protects the blob.
    fn is_reserved(&self, hash: &Hash) -> bool;
    fn is_needed_by_merge(&self, hash: &Hash) -> bool;
    /// Returns whether a published version, or the next one, has the payload.
    fn is_in_version(&self, hash: &Hash) -> bool;
    /// Returns the blob, if it is being transferred.
    fn get_transferred_blob(&self, hash: &Hash) -> Option<BlobRef>;
}

/// What the collector reads.
pub(crate) struct CollectorView<'a, U> {
    pub blobs: &'a Blobs,
    pub pools: &'a Pools,
    pub users: U,
}

impl<U: BlobUsers> CollectorView<'_, U> {
    fn is_in_use(&self, hash: &Hash) -> bool {
        self.users.is_reserved(hash) || self.users.is_needed_by_merge(hash)
    }

    /// Returns the blob, if it is held or its durable file is being repaired.
    fn get_saved_blob(&self, hash: &Hash) -> Option<BlobRef> {
        let is_repaired = self.blobs.repaired_files.contains_key(hash);
        let repaired = self.users.get_transferred_blob(hash).filter(|_| is_repaired);
        self.blobs.get_file(hash).map(|file| file.blob).or(repaired)
    }
}

pub(crate) struct Collector {
    config: RetentionConfig,
    /// Blobs that may be unneeded, with the time at which to check.
    candidates: BTreeMap<Hash, Duration>,
    is_review_due: bool,
    retention: Retention,
    /// Retained blobs that are fetched for a read, with the time until which they are protected.
    requests: BTreeMap<Hash, Duration>,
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
    pub fn iter_candidates(&self) -> impl Iterator<Item = Hash> {
        self.candidates.keys().copied()
    }

    pub fn get_retained_size(&self) -> u64 {
        self.retention.get_size()
    }

    /// Schedules the check of a blob that the disk held at the start.
    pub fn add_restored_blob(&mut self, hash: Hash, now: Duration) {
        self.candidates.insert(hash, now + ORPHAN_RETENTION);
    }

    /// From the catch-up on, a removal releases its blob, so ticks need not visit every restored file.
    pub fn handle_catch_up(&mut self, context: &Context, view: &CollectorView<impl BlobUsers>) {
        let mut candidates = std::mem::take(&mut self.candidates);
        candidates.retain(|hash, _| !self.update_retention(context, view, *hash, true));
        self.candidates = candidates;
        self.schedule_review();
    }

    /// Notes that one use of the blob has ended, and returns whether to delete it at once.
    pub fn release_blob(
        &mut self,
        now: Duration,
        view: &CollectorView<impl BlobUsers>,
        hash: Hash,
    ) -> bool {
        if view.pools.is_referenced(&hash) {
            return false;
        }
        let is_saved = view.blobs.is_held(&hash) || view.blobs.repaired_files.contains_key(&hash);
        if is_saved || view.users.is_reserved(&hash) || self.is_requested(view, &hash) {
            self.candidates.insert(hash, now + COLLECTION_DELAY);
            return false;
        }
        let must_delete = view.pools.get_blob_use(&hash) != BlobUse::Kept;
        if must_delete {
            self.retention.remove_blob(&hash);
        }
        must_delete
    }

    /// Releases every held or transferred blob for which no check is scheduled.
    pub fn release_all_blobs(
        &mut self,
        now: Duration,
        view: &CollectorView<impl BlobUsers>,
        transferred_hashes: impl Iterator<Item = Hash>,
    ) -> Vec<Hash> {
        let hashes = view.blobs.iter_hashes().chain(transferred_hashes);
        hashes
            .filter(|hash| {
                !self.candidates.contains_key(hash) && self.release_blob(now, view, *hash)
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

    pub fn set_pinned_payloads(&mut self, hashes: BTreeSet<Hash>) {
        self.retention.set_pinned_payloads(hashes);
    }

    /// Protects a retained blob that a read needs, and checks it afterwards.
    pub fn request_blob(&mut self, now: Duration, hash: Hash) {
        self.requests.insert(hash, now + REQUEST_LIFETIME);
        self.candidates.entry(hash).or_insert(now + COLLECTION_DELAY);
    }

    /// A retraction ends a request.
    fn is_requested(&self, view: &CollectorView<impl BlobUsers>, hash: &Hash) -> bool {
        self.requests.contains_key(hash) && view.pools.get_blob_use(hash) != BlobUse::Unused
    }

    fn is_evictable(&self, view: &CollectorView<impl BlobUsers>, hash: &Hash) -> bool {
        let is_held = |successor: &Hash| view.blobs.is_held(successor);
        let mut sets = view.pools.iter_existing().map(|(.., pool)| &pool.contributions);
        !view.is_in_use(hash)
            && !self.requests.contains_key(hash)
            && !view.users.is_in_version(hash)
            && !sets.any(|set| set.lacks_successor(hash, is_held))
    }

    /// Notes that a record needs the blob again.
    pub fn end_retention(&mut self, hash: &Hash) {
        self.retention.remove_blob(hash);
    }

    /// Returns the released blobs that nothing uses, and the retained ones above the limits.
    pub fn collect_garbage(
        &mut self,
        context: &mut Context,
        view: &CollectorView<impl BlobUsers>,
    ) -> Vec<Hash> {
        let (now, mut garbage) = (context.now, Vec::new());
        let due: Vec<_> = self.candidates.extract_if(.., |_, due| *due <= now).collect();
        for (hash, _) in due {
            if self.update_retention(context, view, hash, false) {
                continue;
            } else if view.is_in_use(&hash) || self.is_requested(view, &hash) {
                self.candidates.insert(hash, now + RECHECK_INTERVAL);
            } else {
                garbage.push(hash);
            }
        }
        self.requests.retain(|_, end_time| *end_time > now);
        let mut changed = Vec::new();
        let excess = self.retention.select_excess(now, self.config.max_size, |hash| {
            let is_current = self.retention.get_use(hash) == Some(view.pools.get_blob_use(hash));
            changed.extend((!is_current).then_some(*hash));
            is_current && self.is_evictable(view, hash)
        });
        self.record_evictions(context, &excess);
        garbage.extend(excess);
        changed.into_iter().for_each(|hash| _ = self.update_retention(context, view, hash, false));
        garbage
    }

    /// Returns retained blobs whose deletion frees `size` bytes, or none if even all would not.
    pub fn evict_for_space(
        &mut self,
        context: &mut Context,
        view: &CollectorView<impl BlobUsers>,
        size: u64,
    ) -> Vec<Hash> {
        self.update_changed_retentions(context, view);
        let hashes = self.retention.select_for_space(size, |hash| self.is_evictable(view, hash));
        self.record_evictions(context, &hashes);
        hashes
    }

    fn record_evictions(&mut self, context: &mut Context, hashes: &[Hash]) {
        for hash in hashes {
            tracing::info!(payload_hash = %hash, "evicting a retained payload");
            context.counters.evicted_blobs += 1;
            self.retention.remove_blob(hash);
        }
    }

    /// Another pool may have used a blob since its entry was made, whose expiry is then too early.
    fn update_changed_retentions(
        &mut self,
        context: &Context,
        view: &CollectorView<impl BlobUsers>,
    ) {
        let uses = self.retention.iter_uses();
        let changed = uses.filter(|(hash, blob_use)| view.pools.get_blob_use(hash) != *blob_use);
        for hash in changed.map(|(hash, _)| hash).collect::<Vec<_>>() {
            self.update_retention(context, view, hash, false);
        }
    }

    /// Returns whether the records keep the blob. The period of one that `was_restored` from the
    /// disk counts from its removal's timestamp; otherwise no wall clock can shorten it.
    fn update_retention(
        &mut self,
        context: &Context,
        view: &CollectorView<impl BlobUsers>,
        hash: Hash,
        was_restored: bool,
    ) -> bool {
        let blob_use = view.pools.get_blob_use(&hash);
        let saved_blob = view.get_saved_blob(&hash);
        if let (BlobUse::Retained { removed_at_ms, is_replaced, .. }, Some(blob)) =
            (blob_use, saved_blob)
        {
            let age_ms =
                if was_restored { context.unix_ms.saturating_sub(removed_at_ms) } else { 0 };
            let period = if is_replaced {
                self.config.replaced_period
            } else {
                self.config.deleted_pool_period
            };
            let expiry =
                context.now.saturating_add(period.saturating_sub(Duration::from_millis(age_ms)));
            self.retention.insert_blob(blob, blob_use, expiry);
        } else {
            self.retention.remove_blob(&hash);
        }
        blob_use >= BlobUse::Kept || blob_use != BlobUse::Unused && saved_blob.is_some()
    }
}
