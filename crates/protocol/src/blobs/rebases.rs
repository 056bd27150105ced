//! Decides when a held file is **rebased**: written again without a dependency, so that its chain ends.
//!
//! A rebase decodes and encodes the whole payload on every node, so the end of a link's retention
//! period causes none. The old file, and with it its links, stays until the new one is durable.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    iter::once,
    time::Duration,
};

use mergemesh_crdt::BlobUse;
use mergemesh_types::{BlobFile, PayloadId, StoredBlob};

use super::{
    Blobs, Collector,
    collector::is_known_blob,
    hold::{BlobUsers, CollectorView, Hold},
    tuning::{
        CHAIN_SIZE_FACTOR, LINK_DELETION_TIMEOUT, LONG_CHAIN_DELAY, MAX_PUSHED_LINK_COUNT,
        MAX_REBASE_PAUSE, REBASE_LINK_COUNT, REBASE_RETRY_DELAYS,
    },
};
use crate::{Effect, context::Context};

/// The variants are in descending urgency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RebaseCause {
    /// The reference is retracted or purged.
    RemovedReference,
    /// The base is that of a purged pool, and another pool needs the payload. Its new form is canonical.
    PurgedBase,
    /// Other nodes have rebased earlier, so the chain keeps growing beyond what a push may extend.
    ExcessiveChain,
    /// The disk or the size limit needs the space of the links.
    Space,
    /// The chain of a payload that the records need has too many links or bytes.
    LongChain,
}

impl RebaseCause {
    /// A rebase that is not urgent runs at idle priority, so one that is may run beside it.
    pub fn is_urgent(self) -> bool {
        self <= Self::ExcessiveChain
    }
}

#[derive(Default)]
pub(super) struct Rebases {
    /// The files that are being rebased, by [`RebaseCause::is_urgent`].
    running: BTreeMap<bool, BlobFile>,
    /// Until when the running rebase that is not urgent may pause.
    pause_deadline: Duration,
    /// By file id, when each chain was first found to be long.
    long_chain_times: BTreeMap<u64, Duration>,
    /// By file id, the time of the next attempt and the delay before it.
    retries: BTreeMap<u64, (Duration, Duration)>,
    /// When each removed link raises the alarm, unless its file has been deleted.
    alarm_times: BTreeMap<PayloadId, Duration>,
    /// If an eviction has fallen short since the last review, the age from which a file is rebased for that.
    shortage_file_age: Option<Duration>,
    /// Whether a file or a record has changed since a review found nothing to rebase.
    is_review_due: bool,
}

impl Rebases {
    pub fn schedule_review(&mut self) {
        self.is_review_due = true;
    }

    pub fn record_space_shortage(&mut self, min_file_age: Duration) {
        if min_file_age.is_zero() {
            self.pause_deadline = Duration::ZERO;
        }
        let age = self.shortage_file_age.map_or(min_file_age, |age| age.min(min_file_age));
        (self.shortage_file_age, self.is_review_due) = (Some(age), true);
    }
}

/// Returns the size of the blob and its links, and the largest of them. The latter estimates the blob's
/// size after a rebase, since the oldest link is encoded against the base.
pub(super) fn measure_chain(blobs: &Blobs, blob: &StoredBlob) -> (u64, u64) {
    let sizes = once(*blob).chain(blobs.iter_links(blob)).map(|blob| blob.size);
    sizes.fold((0, 0), |(total, max), size| (total + size, size.max(max)))
}

impl Blobs {
    /// Returns whether a pushed payload may be chained to the held payload `reference_id`.
    pub fn can_extend_chain(&self, reference_id: &PayloadId) -> bool {
        let count_links = |file: BlobFile| self.iter_links(&file.blob).count();
        self.get_file(reference_id).is_some_and(|file| count_links(file) < MAX_PUSHED_LINK_COUNT)
    }
}

impl<U: BlobUsers> CollectorView<'_, U> {
    /// Returns whether the payload is retracted or purged.
    pub fn is_removed_by_records(&self, payload_id: &PayloadId) -> bool {
        self.pools.get_blob_use(payload_id) == BlobUse::Unused
            && is_known_blob(self.pools, payload_id)
    }

    /// Returns whether the payload is retracted or purged, and no write is bringing it back.
    pub fn is_removed(&self, payload_id: &PayloadId) -> bool {
        self.is_removed_by_records(payload_id)
            && ![Hold::Offer, Hold::Lease].iter().any(|hold| self.users.has_hold(*hold, payload_id))
    }

    /// Returns whether the payload will stay, unless it is evicted.
    pub fn is_needed(&self, payload_id: &PayloadId) -> bool {
        self.pools.get_blob_use(payload_id) != BlobUse::Unused
            || self.users.has_hold(Hold::Lease, payload_id)
    }

    /// Iterates over the files that have `dependency_id`, and whose payloads will stay.
    fn iter_needed_dependents(&self, dependency_id: PayloadId) -> impl Iterator<Item = BlobFile> {
        let payload_ids =
            self.blobs.iter_dependents(&dependency_id).filter(|id| self.is_needed(id));
        payload_ids.filter_map(|id| self.blobs.get_file(&id))
    }

    fn find_length_cause(&self, blob: &StoredBlob) -> Option<RebaseCause> {
        let link_count = self.blobs.iter_links(blob).count();
        let (total_size, max_size) = measure_chain(self.blobs, blob);
        let is_long = link_count >= REBASE_LINK_COUNT || total_size > CHAIN_SIZE_FACTOR * max_size;
        if link_count == MAX_PUSHED_LINK_COUNT + 1 {
            return Some(RebaseCause::ExcessiveChain);
        }
        // No merge reads a replaced payload for long, and its successor would need a rebase too.
        (is_long && self.pools.get_blob_use(&blob.get_payload_id()) >= BlobUse::Kept)
            .then_some(RebaseCause::LongChain)
    }
}

impl Collector {
    /// Must be called when a payload may have become a link, or changed its use.
    pub fn schedule_rebase_review(&mut self) {
        self.rebases.schedule_review();
    }

    /// Returns whether the running rebase that is not urgent can wait. It cannot once its file is deleted
    /// or a write lacks space, since it keeps that file open.
    pub fn may_pause_rebase(&self, now: Duration, blobs: &Blobs) -> bool {
        let is_held = |file: &BlobFile| blobs.get_file(&file.get_payload_id()) == Some(*file);
        now < self.rebases.pause_deadline && self.rebases.running.get(&false).is_some_and(is_held)
    }

    pub fn is_rebase_review_due(&self) -> bool {
        self.rebases.is_review_due
    }

    /// Returns the size of `file`, and of the links that only it keeps.
    fn compute_exclusive_size(&self, view: &CollectorView<impl BlobUsers>, file: BlobFile) -> u64 {
        let (mut dependent_id, mut size) = (file.get_payload_id(), file.blob.size);
        for link in view.blobs.iter_links(&file.blob) {
            let link_id = link.get_payload_id();
            if self.find_hold(view, &link_id, |id| *id == dependent_id) > Some(Hold::Retention) {
                break;
            }
            (dependent_id, size) = (link_id, size + link.size);
        }
        size
    }

    /// Returns by how much the links that only `file` keeps exceed what a rebase would add to it.
    fn compute_freed_size(&self, view: &CollectorView<impl BlobUsers>, file: BlobFile) -> u64 {
        // Such a file is evicted itself.
        if self.find_hold(view, &file.get_payload_id(), |_| true) <= Some(Hold::Retention) {
            return 0;
        }
        let (_, new_size) = measure_chain(view.blobs, &file.blob);
        self.compute_exclusive_size(view, file).saturating_sub(new_size)
    }

    /// Notes that a write was refused for lack of `size` bytes, if rebases would let it evict them.
    pub fn handle_space_refusal(&mut self, view: &CollectorView<impl BlobUsers>, size: u64) {
        self.rebases.pause_deadline = Duration::ZERO;
        let missing_size = size - self.compute_evictable_size(view, size, false, true);
        let files = view.blobs.iter_chained_files();
        let freed_size: u64 = files.map(|file| self.compute_freed_size(view, file)).sum();
        if (1..=freed_size).contains(&missing_size) {
            self.rebases.record_space_shortage(Duration::ZERO);
        }
    }

    /// Lists the files to rebase, the most urgent first.
    fn list_rebases(&self, view: &CollectorView<impl BlobUsers>) -> Vec<(RebaseCause, BlobFile)> {
        let removed_ids = view.blobs.iter_base_ids().chain(view.blobs.iter_removed_link_ids());
        let files = (removed_ids.filter(|id| view.is_removed(id)))
            .flat_map(|id| view.iter_needed_dependents(id));
        let mut rebases = Vec::from_iter(files.map(|file| {
            match file.blob.get_base_id().is_some_and(|id| view.is_removed(&id)) {
                true => (RebaseCause::PurgedBase, file),
                false => (RebaseCause::RemovedReference, file),
            }
        }));
        // The old file of the last rebase keeps its links until the new one has been read back.
        let is_pending = |copy: &StoredBlob| {
            copy.get_reference_id().is_some() && view.blobs.is_held(&copy.get_payload_id())
        };
        if let Some(min_age) = self.rebases.shortage_file_age
            && !view.users.list_alternate_copies().iter().any(is_pending)
        {
            // Each rebase decodes a whole payload, so the one that frees the most goes first.
            let is_old = |file: &BlobFile| {
                let held_at = view.blobs.held.get(&file.get_payload_id()).and_then(|it| it.held_at);
                held_at.is_none_or(|time| view.now >= time + min_age)
            };
            let files = view.blobs.iter_chained_files().filter(is_old);
            let mut gains = Vec::from_iter(files.map(|it| (self.compute_freed_size(view, it), it)));
            gains.retain(|(freed_size, _)| *freed_size > 0);
            gains.sort_by_key(|(freed_size, _)| Reverse(*freed_size));
            rebases.extend(gains.into_iter().map(|(_, file)| (RebaseCause::Space, file)));
        }
        for file in view.blobs.iter_chained_files() {
            rebases.extend(view.find_length_cause(&file.blob).map(|cause| (cause, file)));
        }
        rebases.sort_by_key(|(cause, _)| *cause);
        rebases
    }

    /// Starts the rebases that are due.
    pub fn start_rebases(&mut self, context: &mut Context, view: &CollectorView<impl BlobUsers>) {
        let (now, rebases) = (view.now, self.list_rebases(view));
        let file_ids = BTreeSet::from_iter(rebases.iter().map(|(_, file)| file.file_id));
        let state = &mut self.rebases;
        let may_pause = state.shortage_file_age.is_none_or(|age| !age.is_zero());
        (state.shortage_file_age, state.is_review_due) = (None, !rebases.is_empty());
        state.long_chain_times.retain(|file_id, _| file_ids.contains(file_id));
        // A shortage is reported less often than the reviews run, so a retry outlasts its cause.
        state.retries.retain(|_, (time, _)| now < *time + REBASE_RETRY_DELAYS.1);
        for (cause, file) in rebases {
            let state = &mut self.rebases;
            let is_delayed = cause == RebaseCause::LongChain
                && now
                    < *state.long_chain_times.entry(file.file_id).or_insert(now) + LONG_CHAIN_DELAY
                || state.retries.get(&file.file_id).is_some_and(|(time, _)| now < *time);
            // An urgent rebase does not wait for an idle one, even of the same file.
            let is_blocked = state.running.contains_key(&cause.is_urgent())
                || state.running.get(&true) == Some(&file);
            if !is_delayed && !is_blocked {
                tracing::info!(payload_hash = %file.get_payload_id(), ?cause, "rebasing a payload");
                state.running.insert(cause.is_urgent(), file);
                if !cause.is_urgent() {
                    state.pause_deadline = now + MAX_REBASE_PAUSE * u32::from(may_pause);
                }
                let max_loan_size = match cause {
                    RebaseCause::PurgedBase | RebaseCause::LongChain => 0,
                    _ => self.compute_exclusive_size(view, file),
                };
                context.emit_effect(Effect::RebaseFile { file, cause, max_loan_size });
            }
        }
    }

    pub fn finish_rebase(&mut self, now: Duration, cause: RebaseCause, is_success: bool) {
        self.shortages.observe_rebase(now);
        let state = &mut self.rebases;
        if let Some(file) = state.running.remove(&cause.is_urgent()).filter(|_| !is_success) {
            let (min_delay, max_delay) = REBASE_RETRY_DELAYS;
            let delay = state.retries.get(&file.file_id).map_or(min_delay, |(_, it)| *it * 2);
            let delay = delay.min(max_delay);
            state.retries.insert(file.file_id, (now + delay, delay));
        }
        state.schedule_review();
    }

    /// Raises the alarm for each removed link whose file outlasts [`LINK_DELETION_TIMEOUT`], whatever the
    /// cause, and repeats it at that period.
    pub fn check_removed_links(
        &mut self,
        context: &mut Context,
        view: &CollectorView<impl BlobUsers>,
    ) {
        let has_file = |id: &PayloadId| view.blobs.is_held(id) || view.users.has_partial_file(id);
        let (now, alarm_times) = (view.now, &mut self.rebases.alarm_times);
        alarm_times.retain(|id, _| view.blobs.is_removed_link(id) && has_file(id));
        for payload_id in view.blobs.iter_removed_link_ids().filter(has_file) {
            let alarm_time = alarm_times.entry(payload_id).or_insert(now + LINK_DELETION_TIMEOUT);
            if now >= *alarm_time {
                *alarm_time = now + LINK_DELETION_TIMEOUT;
                context.counters.link_alarms += 1;
                tracing::error!(payload_hash = %payload_id, "cannot delete a retracted or purged payload, because a payload that is chained to it has not been rebased");
            }
        }
    }
}
