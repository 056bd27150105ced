//! Schedules the checks of blobs' holds, and keeps the index of retained blobs current. Each method
//! that returns ids has forgotten them, and the caller deletes those blobs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::{BlobUse, Change, Pools};
use mergemesh_types::{BlobRef, Hash, PayloadId, defects::Defect};

use super::{
    Blobs,
    backfill::Backfill,
    backfill_copies::BackfillCopies,
    backfill_search::BackfillSearch,
    headroom::Headroom,
    hold::{BlobUsers, CollectorView, Hold},
    link_space::Shortages,
    pins::{PinIndex, RollbackGaps},
    prefetch::Prefetch,
    rebases::Rebases,
    retention::{Rank, RetainedBlob, Retention, RetentionAge, RetentionConfig},
    tuning::{
        AGE_SAVE_INTERVALS, AGE_SAVES_PER_PERIOD, COLLECTION_DELAY, ORPHAN_RETENTION,
        RECHECK_INTERVAL, REQUEST_LIFETIME,
    },
};
use crate::{Effect, RequestId, context::Context};

pub(crate) struct Collector {
    pub(super) config: RetentionConfig,
    /// Blobs that may have no hold, with the time at which to check.
    pub(super) candidates: BTreeMap<PayloadId, Duration>,
    /// While records are unread: the blobs that the disk held at the start, and that no record needed at the catch-up.
    pub unexplained_ids: BTreeSet<PayloadId>,
    pub(super) is_caught_up: bool,
    /// Whether `retention` has the blobs that the disk held at the start.
    pub(super) may_evict: bool,
    is_review_due: bool,
    pub(super) retention: Retention,
    pub(super) headroom: Headroom,
    /// Blobs whose size in `retention` may be outdated.
    pub(super) resized_ids: BTreeSet<PayloadId>,
    last_age_save: Duration,
    /// Whether a backfill and its deferred copies have ended on this disk, of which saved ages are the only evidence.
    pub(super) may_save_ages: bool,
    /// Retained blobs that are fetched for a read, with the time until which they are protected.
    requests: BTreeMap<PayloadId, Duration>,
    /// The retained blobs that only a read has brought, each with its removal id at that time.
    read_copies: BTreeMap<PayloadId, u64>,
    /// The payloads that each running operation of the driver needs.
    operations: BTreeMap<RequestId, BTreeSet<PayloadId>>,
    pub(super) pins: PinIndex,
    are_pins_outdated: bool,
    pub(super) prefetch: Prefetch,
    pub(super) rebases: Rebases,
    pub(super) shortages: Shortages,
    pub(super) backfill: Backfill,
    pub(super) backfill_search: BackfillSearch,
    pub(super) copies: BackfillCopies,
}

/// Returns whether the blob is the base or a payload of some pool, which may have removed it.
pub(super) fn is_known_blob(pools: &Pools, payload_id: &PayloadId) -> bool {
    pools.iter_created().any(|(_, definition, pool)| {
        definition.base.get_payload_id() == *payload_id
            || pool.contributions.get_open_revision(payload_id) > 0
            || pool.contributions.get_saved(payload_id).is_some()
    })
}

impl Collector {
    pub fn new(config: RetentionConfig, restored_ages: Vec<RetentionAge>) -> Self {
        // Ages are saved only after a backfill, so a start that interrupts one repeats its search.
        let backfill_search = match restored_ages.is_empty() {
            true => BackfillSearch::NotStarted,
            false => BackfillSearch::Complete,
        };
        Self {
            config,
            candidates: BTreeMap::new(),
            unexplained_ids: BTreeSet::new(),
            is_caught_up: false,
            may_evict: false,
            is_review_due: false,
            may_save_ages: !restored_ages.is_empty(),
            retention: Retention::new(restored_ages),
            headroom: Headroom::default(),
            resized_ids: BTreeSet::new(),
            last_age_save: Duration::ZERO,
            requests: BTreeMap::new(),
            read_copies: BTreeMap::new(),
            operations: BTreeMap::new(),
            pins: PinIndex::default(),
            are_pins_outdated: true,
            prefetch: Prefetch::default(),
            rebases: Rebases::default(),
            shortages: Shortages::default(),
            backfill: Backfill::default(),
            backfill_search,
            copies: BackfillCopies::default(),
        }
    }

    /// Iterates over the blobs that may be deleted soon.
    pub fn iter_candidates(&self) -> impl Iterator<Item = PayloadId> {
        self.candidates.keys().copied()
    }

    pub fn get_retained_size(&self) -> u64 {
        self.retention.get_size()
    }

    pub fn set_max_size(&mut self, max_size: u64) {
        self.config.max_size = max_size;
    }

    pub(super) fn get_hold(
        &self,
        view: &CollectorView<impl BlobUsers>,
        payload_id: &PayloadId,
    ) -> Option<Hold> {
        self.find_hold(view, payload_id, |_| false)
    }

    /// Schedules the check of a blob that the disk held at the start.
    pub fn add_restored_blob(&mut self, payload_id: PayloadId, now: Duration) {
        self.candidates.insert(payload_id, now + ORPHAN_RETENTION);
    }

    /// From the catch-up on, a removal releases its blob, so ticks need not visit every restored file.
    pub fn handle_catch_up(&mut self, context: &mut Context, view: &CollectorView<impl BlobUsers>) {
        self.update_pins(context, view);
        (self.is_caught_up, self.may_evict) = (true, true);
        let mut candidates = std::mem::take(&mut self.candidates);
        candidates.retain(|payload_id, _| !self.update_retention(view, *payload_id));
        self.unexplained_ids
            .retain(|payload_id| view.pools.get_blob_use(payload_id) < BlobUse::Kept);
        self.candidates = candidates;
        self.retention.clear_restored_ages();
        self.rebases.schedule_review();
        self.schedule_review();
    }

    /// Notes that one hold of the blob has ended, and returns whether to delete it at once. That
    /// applies to transfers only, since a saved blob is often needed again in a moment.
    pub fn release_blob(&mut self, view: &CollectorView<impl BlobUsers>, id: PayloadId) -> bool {
        if view.pools.is_referenced(&id) {
            return false;
        } else if view.get_saved_blob(&id).is_some() || self.get_hold(view, &id).is_some() {
            self.candidates.insert(id, view.now + COLLECTION_DELAY);
            return false;
        }
        self.retention.remove_blob(&id);
        true
    }

    /// Releases every held or transferred blob for which no check is scheduled.
    pub fn release_all_blobs(
        &mut self,
        view: &CollectorView<impl BlobUsers>,
        transferred_payload_ids: impl Iterator<Item = PayloadId>,
    ) -> Vec<PayloadId> {
        // The add of a pinned payload reports no change while its pool is deleted.
        let mut missing_ids = self.pins.list_payload_ids(view.pools);
        missing_ids.retain(|id| !view.blobs.is_held(id) && self.pins.is_pinned(view.pools, id));
        self.update_ranks(view, missing_ids);
        let payload_ids = view.blobs.iter_payload_ids().chain(transferred_payload_ids);
        payload_ids
            .filter(|id| !self.candidates.contains_key(id) && self.release_blob(view, *id))
            .collect()
    }

    /// Collections start only after the catch-up, which a full disk would prevent forever. So this
    /// permits evictions earlier, once each record of a peer is stored or in the backlog. It returns
    /// the held blobs that have no hold and are not among the backlog's `named_ids`. One that no
    /// record is known to name stays for [`ORPHAN_RETENTION`].
    pub fn handle_blocked_catch_up(
        &mut self,
        context: &mut Context,
        view: &CollectorView<impl BlobUsers>,
        named_ids: &BTreeSet<PayloadId>,
    ) -> Vec<PayloadId> {
        self.may_evict = true;
        self.update_pins(context, view);
        let is_garbage = |id: &PayloadId| {
            !self.update_retention(view, *id)
                && !named_ids.contains(id)
                && self.get_hold(view, id).is_none()
                && (is_known_blob(view.pools, id)
                    || self.candidates.get(id).is_some_and(|due| *due <= view.now))
        };
        view.blobs.iter_payload_ids().filter(is_garbage).collect()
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

    pub fn observe_change(&mut self, change: &Change) {
        self.are_pins_outdated |= !matches!(change, Change::Contributions(..));
        self.headroom.is_restoration_due = true;
    }

    /// Must precede every eviction, so that a pin protects its payloads from its record on.
    pub fn update_pins(&mut self, context: &mut Context, view: &CollectorView<impl BlobUsers>) {
        // No change is reported before the catch-up.
        if std::mem::take(&mut self.are_pins_outdated) || !self.is_caught_up {
            let payload_ids = self.pins.update_pools(view.pools);
            self.update_ranks(view, payload_ids);
        }
        self.pins.read_manifests(context, view.blobs);
    }

    pub fn handle_manifest_read(
        &mut self,
        view: &CollectorView<impl BlobUsers>,
        manifest_id: PayloadId,
        contribution_ids: Option<Vec<Hash>>,
    ) {
        let payload_ids = self.pins.handle_manifest_read(view.pools, manifest_id, contribution_ids);
        self.update_ranks(view, payload_ids);
    }

    fn update_ranks(&mut self, view: &CollectorView<impl BlobUsers>, payload_ids: Vec<PayloadId>) {
        for payload_id in payload_ids {
            if self.retention.get_blob(&payload_id).is_some() {
                self.update_retention(view, payload_id);
            } else if !view.blobs.is_held(&payload_id) {
                self.candidates.entry(payload_id).or_insert(view.now);
            }
        }
    }

    pub fn has_readable_manifest(&self, pool_id: &Hash, blobs: &Blobs) -> bool {
        self.pins.has_readable_manifest(pool_id, blobs)
    }

    pub fn is_unread_manifest(&self, payload_id: &PayloadId) -> bool {
        self.pins.is_unread_manifest(payload_id)
    }

    pub fn match_pinned_manifests(
        &self,
        pool_id: &Hash,
        ids: &[Hash],
    ) -> BTreeMap<PayloadId, bool> {
        self.pins.match_manifests(pool_id, ids)
    }

    pub fn list_pinned_contribution_ids(&self, pool_id: &Hash) -> Vec<Hash> {
        self.pins.iter_contribution_ids(pool_id).copied().collect()
    }

    pub fn list_rollback_gaps(
        &self,
        view: &CollectorView<impl BlobUsers>,
        pool_id: &Hash,
    ) -> BTreeMap<PayloadId, RollbackGaps> {
        let list_gaps = |set| self.pins.list_rollback_gaps(pool_id, set, view.blobs);
        view.pools.get_pool(pool_id).map(|pool| list_gaps(&pool.contributions)).unwrap_or_default()
    }

    /// Protects a retained blob that a read needs, and checks it afterwards.
    pub fn request_blob(&mut self, now: Duration, payload_id: PayloadId) {
        self.requests.insert(payload_id, now + REQUEST_LIFETIME);
        self.candidates.entry(payload_id).or_insert(now + COLLECTION_DELAY);
    }

    /// Protects the retained ones among `payload_ids` until [`Self::end_operation`].
    pub fn start_operation(&mut self, request_id: RequestId, payload_ids: BTreeSet<PayloadId>) {
        self.operations.insert(request_id, payload_ids);
    }

    /// Needs no release, since a retained blob is checked until it is deleted.
    pub fn end_operation(&mut self, request_id: RequestId) {
        self.operations.remove(&request_id);
    }

    pub(super) fn is_requested(&self, payload_id: &PayloadId) -> bool {
        self.requests.contains_key(payload_id)
            || self.operations.values().any(|payload_ids| payload_ids.contains(payload_id))
    }

    /// Notes that the blob has a new file, whose form may have another size.
    pub fn observe_new_file(&mut self, now: Duration, pools: &Pools, payload_id: PayloadId) {
        self.shortages.observe_new_file(now);
        self.headroom.is_restoration_due |= pools.is_referenced(&payload_id);
        self.resized_ids.insert(payload_id);
        self.rebases.schedule_review();
    }

    /// Notes that the blob, which this node did not retain, has arrived. `list_dependents` gives it and
    /// the blobs that wait for it.
    pub fn classify_fetch(
        &mut self,
        view: &CollectorView<impl BlobUsers>,
        payload_id: PayloadId,
        list_dependents: impl FnOnce() -> BTreeSet<PayloadId>,
    ) {
        let is_read = |id: &PayloadId| self.is_requested(id) || view.users.has_hold(Hold::Read, id);
        if self.retention.get_blob(&payload_id).is_none()
            && !self.copies.is_active(&payload_id)
            && let BlobUse::Retained { removal_id, .. } = view.pools.get_blob_use(&payload_id)
            && list_dependents().iter().any(is_read)
        {
            self.read_copies.insert(payload_id, removal_id);
        }
    }

    /// Notes that a record needs the blob again.
    pub fn end_retention(&mut self, payload_id: &PayloadId) {
        self.retention.remove_blob(payload_id);
    }

    /// Returns the blobs without a hold, and the retained ones above the size limit.
    pub fn collect_garbage(
        &mut self,
        context: &mut Context,
        view: &CollectorView<impl BlobUsers>,
    ) -> Vec<PayloadId> {
        self.update_pins(context, view);
        let (now, mut garbage) = (view.now, Vec::new());
        let due: Vec<_> = self.candidates.extract_if(.., |_, due| *due <= now).collect();
        for (payload_id, _) in due {
            // This is independent of its strongest hold, which another pool may give without a fetch.
            if !view.blobs.is_held(&payload_id)
                && !view.pools.is_referenced(&payload_id)
                && self.pins.is_pinned(view.pools, &payload_id)
            {
                let mut sets = view.pools.iter_existing().map(|(.., pool)| &pool.contributions);
                let saved = sets.find_map(|set| set.get_saved(&payload_id));
                saved.into_iter().for_each(|saved| self.prefetch.add_payload(saved.get_payload()));
            }
            if self.update_retention(view, payload_id) {
                continue;
            }
            if self.get_hold(view, &payload_id).is_some() {
                self.candidates.insert(payload_id, now + RECHECK_INTERVAL);
            } else {
                garbage.push(payload_id);
            }
        }
        self.requests.retain(|_, end_time| *end_time > now);
        self.read_copies.retain(|payload_id, _| view.get_saved_blob(payload_id).is_some());
        garbage.extend(self.evict_excess(context, view, 0, false));
        self.save_ages(context);
        garbage
    }

    /// Returns the retained blobs whose transfers should start now.
    pub fn poll_prefetches(&mut self, view: &CollectorView<impl BlobUsers>) -> Vec<BlobRef> {
        let (pins, copies) = (&self.pins, &self.copies);
        let is_needed = |id: &PayloadId| {
            pins.is_pinned(view.pools, id)
                || copies.is_active(id) && view.pools.get_blob_use(id) != BlobUse::Unused
        };
        let payloads = self.prefetch.poll_payloads(view, is_needed);
        for payload in &payloads {
            self.candidates.entry(payload.get_payload_id()).or_insert(view.now);
        }
        payloads
    }

    pub fn is_prefetching(&self, payload_id: &PayloadId) -> bool {
        self.prefetch.is_started(payload_id)
    }

    /// Returns whether a pin or a channel of an existing pool has the payload.
    pub fn is_pinned(&self, pools: &Pools, payload_id: &PayloadId) -> bool {
        self.pins.is_pinned(pools, payload_id)
    }

    /// Like [`Self::is_pinned`], but a fold does not count.
    pub fn is_pinned_by_manifest(&self, pools: &Pools, payload_id: &PayloadId) -> bool {
        self.pins.is_pinned_by_manifest(pools, payload_id)
    }

    /// Like [`Self::is_pinned`], but also true if an existing pool's unread manifest may have the payload.
    pub fn may_be_pinned(&self, pools: &Pools, payload_id: &PayloadId) -> bool {
        self.pins.find_rank(pools, payload_id).max(self.pins.find_unread_rank(pools, payload_id))
            == Some(Rank::Pin)
    }

    /// Returns the period that the payload gets if an unread manifest has it, or zero if none may.
    pub(super) fn get_unclassified_period(
        &self,
        pools: &Pools,
        payload_id: &PayloadId,
    ) -> Duration {
        match self.pins.find_unread_rank(pools, payload_id) {
            Some(Rank::Pin) => Duration::MAX,
            Some(_) => self.config.deleted_pool_period,
            None => Duration::ZERO,
        }
    }

    /// Lists the replaced payloads of the pool's pinned versions that this node lacks.
    pub fn list_missing_pinned_payloads(
        &self,
        view: &CollectorView<impl BlobUsers>,
        pool_id: &Hash,
        transferred_payload_ids: impl Iterator<Item = PayloadId>,
    ) -> BTreeSet<PayloadId> {
        let Some(pool) = view.pools.get_pool(pool_id) else { return BTreeSet::new() };
        let is_missing = |id: &PayloadId| {
            !view.blobs.is_held(id)
                && self.pins.is_pinned_in_pool(pool_id, &pool.contributions, id)
                && !pool.contributions.is_required(id)
        };
        self.iter_candidates().chain(transferred_payload_ids).filter(is_missing).collect()
    }

    fn save_ages(&mut self, context: &mut Context) {
        // Only a start without saved ages searches for the deferred copies again.
        if self.has_deferred_copies() && std::mem::take(&mut self.may_save_ages) {
            context.emit_effect(Effect::SaveRetentionAges(Vec::new()));
        }
        let period = self.config.replaced_period.min(self.config.deleted_pool_period);
        let (min_interval, max_interval) = AGE_SAVE_INTERVALS;
        let interval = (period / AGE_SAVES_PER_PERIOD).clamp(min_interval, max_interval);
        let is_due = self.may_save_ages && context.now >= self.last_age_save + interval;
        if is_due && self.retention.get_size() > 0 {
            self.last_age_save = context.now;
            let ages = self.retention.iter_ages(context.now, None).collect();
            context.emit_effect(Effect::SaveRetentionAges(ages));
        }
    }

    /// Returns the entry that the records and the pins give the blob, if it is retained.
    pub(super) fn describe_retention(
        &self,
        view: &CollectorView<impl BlobUsers>,
        payload_id: &PayloadId,
    ) -> Option<RetainedBlob> {
        let entry = self.describe_removal(view, payload_id)?;
        let copies = view.users.list_alternate_copies().into_iter();
        let copies = copies.filter(|copy| copy.get_payload_id() == *payload_id);
        let (blob, copies_size) =
            (view.get_saved_blob(payload_id)?, copies.map(|it| it.size).sum());
        // A repair in another form takes no space until the disk has accepted its file.
        let lacks_file =
            !view.blobs.is_held(payload_id) && !view.users.has_partial_file(payload_id);
        let size =
            if lacks_file && copies_size > 0 { copies_size } else { blob.size + copies_size };
        Some(RetainedBlob { size, ..entry })
    }

    /// Like [`Self::describe_retention`] with a size of 0, also for a blob that this node lacks.
    pub(super) fn describe_removal(
        &self,
        view: &CollectorView<impl BlobUsers>,
        payload_id: &PayloadId,
    ) -> Option<RetainedBlob> {
        let BlobUse::Retained { is_pinned, is_base, removal_id, is_replaced, is_deleted } =
            view.pools.get_blob_use(payload_id)
        else {
            return None;
        };
        let rank =
            self.pins.find_rank(view.pools, payload_id).unwrap_or(match (is_pinned, is_base) {
                _ if self.read_copies.get(payload_id) == Some(&removal_id) => Rank::ReadCopy,
                (true, _) => Rank::DeletedPin,
                (false, true) => Rank::DeletedBase,
                (false, false) => Rank::Ordinary,
            });
        let RetentionConfig { replaced_period, deleted_pool_period, .. } = self.config;
        let period = match (is_replaced, rank) {
            (true, _) if Defect::SkipReplacedRetention.is_active() => Duration::ZERO,
            (true, _) if is_deleted || rank == Rank::DeletedPin => {
                deleted_pool_period.max(replaced_period)
            }
            (true, _) => replaced_period,
            (false, _) => deleted_pool_period,
        };
        // The deletion of a pool whose base contains the payload is a further removal.
        let removal_id =
            removal_id ^ self.pins.find_fold_deletion_time_ms(view.pools, payload_id).unwrap_or(0);
        Some(RetainedBlob { size: 0, rank, removal_id, period })
    }

    /// Returns whether the blob needs no further check until its next release: it is in the index, or
    /// the records need it.
    pub(super) fn update_retention(
        &mut self,
        view: &CollectorView<impl BlobUsers>,
        payload_id: PayloadId,
    ) -> bool {
        if let Some(blob) = self.describe_retention(view, &payload_id) {
            self.retention.insert_blob(view.now, payload_id, blob);
            return true;
        }
        self.retention.remove_blob(&payload_id);
        view.pools.get_blob_use(&payload_id) >= BlobUse::Kept
    }
}
