//! The publisher of one pool.

mod scheduling;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use mergemesh_crdt::{AppliedWrite, ContributionChange, OrSet, Pool, Status};
use mergemesh_types::{
    BlobRef, ContributionSet, Hash, PayloadId, VersionSlots, defects::Defect,
    derive_contribution_id,
};

use super::{
    PublishOutput, PublishView,
    assignments::Assignments,
    cuts::Cuts,
    divergence::Divergence,
    jobs::Jobs,
    lag::UnpublishedWrites,
    late_retractions::LateRetractions,
    prerequisites::Prerequisites,
    ready_set::ReadySet,
    slots::{PoolView, Slots},
    tuning::{
        MAX_BLOCKED_RETRACTION_TIME, MAX_UNSTORED_REMOVAL_TIME, PAUSE_ALARM_DELAY,
        PAUSE_ONSET_TIME, SNAPSHOT_LOAD_TIMEOUT, TIMEOUT_CHECK_INTERVAL,
    },
};
use crate::{
    Effect, MergeFailure, MergeOutput, PoolProblem, VersionReport, context::Context,
    records::Gossip, rotation::MONITORED_PAGE_LENGTH, transfer::SlotBacklog,
    write::MAX_RETRACTION_DELAY,
};

#[derive(Default)]
pub(super) struct Publisher {
    pool_id: Hash,
    slots: Slots,
    assignments: Assignments,
    next_timeout_check: Duration,
    prerequisites: Prerequisites,
    ready: ReadySet,
    jobs: Jobs,
    cuts: Cuts,
    /// Whether the follower of `cuts` has the current unpublished writes.
    is_follower_current: bool,
    divergence: Divergence,
    unpublished: UnpublishedWrites,
    /// When the last rollback was stored, or else the publisher started.
    rollback_time: Duration,
    is_withdrawn: bool,
    /// Whether the version is withdrawn because retractions keep invalidating the jobs.
    is_outpaced: bool,
    /// When the first retraction was stored that the published version does not reflect.
    retraction_time: Option<Duration>,
    /// The contributions of all such retractions.
    retracted_ids: BTreeSet<Hash>,
    /// When the first job was discarded after such a retraction.
    first_discard_time: Option<Duration>,
    /// From when the node asks for a pause of retractions. `None` until that job.
    pause_request_time: Option<Duration>,
    /// When a job was first discarded for a contribution that the published version lacks.
    unpublished_discard_time: Option<Duration>,
    /// From when the node asks for a pause because of such jobs. They withdraw no version.
    starvation_time: Option<Duration>,
    last_tick_time: Duration,
    /// Whether a retraction from the published version was stored since the last attempt to defer writes for one.
    has_unplanned_retraction: bool,
    /// A plan visits every unpublished write, so a running job is not preempted before this time.
    next_preemption_check: Duration,
    /// The base, while the node lacks it.
    missing_base: Option<PayloadId>,
    pause_cause: Option<PoolProblem>,
    requires_upgrade: bool,
    /// By id, since when each record that removes something from the pool has been refused or overdue.
    unstored_removal_times: BTreeMap<Hash, Duration>,
    /// Whether a late retraction from the published version has exceeded its timeout.
    has_overdue_retraction: bool,
    /// Until this time, a snapshot from before the start may need payloads that have left the set.
    old_snapshot_expiry: Option<Duration>,
    /// Whether the node is not ready until this pool is published.
    delays_readiness: bool,
}

/// The ready set follows what the slots select.
impl Publisher {
    /// Returns `None` unless the pool exists. `is_catch_up` is whether it existed at the catch-up.
    pub fn new(
        context: &mut Context,
        node: PublishView,
        pool_id: Hash,
        last_version: Option<ContributionSet>,
        is_catch_up: bool,
    ) -> Option<Self> {
        let pool = node.pools.get_pool(&pool_id)?;
        let base_id = pool.get_definition()?.base.get_payload_id();
        // No wait of the new publisher ends at an earlier sync time.
        let view = PoolView {
            now: context.now,
            sync_time: Duration::ZERO,
            node,
            set: &pool.contributions,
            late_retractions: LateRetractions::get_empty(),
        };
        let mut publisher = Self {
            pool_id,
            slots: Slots::new(view, last_version),
            rollback_time: context.now,
            missing_base: (!node.blobs.is_held(&base_id)).then_some(base_id),
            old_snapshot_expiry: is_catch_up.then(|| context.now + SNAPSHOT_LOAD_TIMEOUT),
            delays_readiness: is_catch_up,
            ..Self::default()
        };
        publisher.jobs.request_merge();
        publisher.update_prerequisites(view);
        publisher.update_ready_set(view);
        for entry in view.set.iter_live().map(|live| live.contribution) {
            if !node.blobs.is_held(&entry.get_payload_id()) {
                publisher.unpublished.record_write(entry.contribution_id, true, false, context.now);
            }
        }
        if pool.requires_upgrade() {
            publisher.stop_for_upgrade(context);
        }
        Some(publisher)
    }

    pub fn into_last_version(self) -> Option<ContributionSet> {
        self.slots.into_last_version()
    }

    fn update_prerequisites(&mut self, view: PoolView) {
        let has_arrival = self.prerequisites.update_batches(view.now, view.set);
        if has_arrival && !self.jobs.has_started() {
            // The first version requires what is live with the batch, as if that had come first.
            self.slots = Slots::new(view, std::mem::take(&mut self.slots).into_last_version());
            self.ready = ReadySet::default();
            self.update_ready_set(view);
        }
    }

    fn update_ready_set(&mut self, view: PoolView) {
        for id in self.slots.take_affected_ids() {
            self.is_follower_current = false;
            self.assignments.update_contribution(&self.slots, view, &id);
            let Some(tag) = view.set.get_tag(&id) else { continue };
            let is_retracted = view.set.is_removed(&tag.payload_hash, tag.revision)
                || view.late_retractions.contains_id(&id);
            if is_retracted && self.is_published(&id) {
                self.retraction_time.get_or_insert(view.now);
                self.retracted_ids.insert(id);
                self.has_unplanned_retraction = true;
            }
            let is_held = view.node.blobs.is_held(&PayloadId(tag.payload_hash))
                || Defect::PublishUnverified.is_active();
            if is_held && !is_retracted {
                self.ready.set_entry(id, self.slots.get_next_entry(view.set, &id));
            } else if self.ready.remove_entry(id) {
                self.jobs.mark_obsolete(view.now);
            }
        }
    }

    /// Must be called after the transfers of the change's payloads have started.
    pub fn apply_change(&mut self, view: PoolView, change: ContributionChange) {
        if change.slots.iter().any(|slot| view.set.is_rollback(slot.head.batch)) {
            self.rollback_time = view.now;
        }
        for slot in &change.slots {
            self.unpublished.record_slot_write(slot.head.clone(), view.now);
        }
        self.is_follower_current = false;
        self.slots.apply_change(view, change.slots, &change.contribution_ids);
        self.update_ready_set(view);
        for id in change.contribution_ids {
            let is_live = view.set.get_status(&id) == Some(Status::Live);
            self.unpublished.record_write(id, is_live, self.is_published(&id), view.now);
        }
    }

    /// Notes that the node has gained or lost the blob.
    pub fn update_blob(&mut self, view: PoolView, pool: &Pool, payload_id: PayloadId) {
        if pool.get_definition().is_some_and(|pool| pool.base.get_payload_id() == payload_id) {
            self.missing_base = (!view.node.blobs.is_held(&payload_id)).then_some(payload_id);
        }
        if let Some(saved) = view.set.get_saved(&payload_id) {
            self.update_contribution(view, &saved.contribution.contribution_id);
        }
    }

    /// Notes a change of the contribution's state that no stored record has caused.
    pub fn update_contribution(&mut self, view: PoolView, id: &Hash) {
        self.slots.update_contribution(view, id);
        self.update_ready_set(view);
    }

    /// Returns whether the payload must be fetched even if it has been replaced.
    pub fn is_waiting_for_payload(&self, set: &OrSet, payload_id: &PayloadId) -> bool {
        (set.get_saved(payload_id))
            .is_some_and(|saved| self.slots.is_fetching(set, &saved.contribution.contribution_id))
    }

    /// See [`super::Publishers::list_replaced_payloads`].
    pub fn iter_replaced_payloads(&self, set: &OrSet) -> impl Iterator<Item = (BlobRef, bool)> {
        let ids = self.slots.iter_fetched_replaced_ids().filter(|_| !self.requires_upgrade);
        ids.filter_map(|(id, is_predecessor)| {
            Some((set.get_saved_by_id(&id)?.get_payload(), is_predecessor))
        })
    }

    pub fn iter_backlogs(&self) -> impl Iterator<Item = SlotBacklog> {
        self.slots.iter_backlogs()
    }

    pub fn is_merging(&self) -> bool {
        self.jobs.is_running()
    }

    /// Returns whether the published version, the running job or the ready set has the payload.
    pub fn is_in_version(&self, set: &OrSet, payload_id: &PayloadId) -> bool {
        // A pool that requires an upgrade has no version, now or later.
        let saved = set.get_saved(payload_id).filter(|_| !self.requires_upgrade);
        saved.map(|saved| saved.contribution.contribution_id).is_some_and(|id| {
            self.is_published(&id)
                || self.jobs.is_running() && self.ready.get_merged().contains_id(&id)
                || self.ready.contains_id(&id)
        })
    }
}

/// Merging and publishing.
impl Publisher {
    pub fn is_published(&self, contribution_id: &Hash) -> bool {
        self.slots.get_published().is_some_and(|set| set.contains_id(contribution_id))
    }

    /// A rollback also relies on the earlier writes to the slots that it leaves unchanged.
    pub fn is_slot_write_published(&self, set: &OrSet, write: &AppliedWrite) -> bool {
        self.slots.is_write_published(write)
            && !(set.is_rollback(write.batch)
                && self.unpublished.has_write_until(self.rollback_time))
    }

    pub fn get_slots(&self) -> &Slots {
        &self.slots
    }

    pub fn get_published_slots(&self) -> Option<VersionSlots> {
        self.assignments.get_published()
    }

    pub fn count_unpublished_contributions(&self) -> usize {
        self.unpublished.count_live()
    }

    pub fn delays_readiness(&self) -> bool {
        self.delays_readiness
    }

    pub fn get_lag(&self, now: Duration) -> Duration {
        self.unpublished.get_lag(now)
    }

    pub fn is_outpaced(&self) -> bool {
        self.is_outpaced
    }

    /// A merge that hangs ends its requests after a timeout.
    pub fn needs_retraction_pause(&self, now: Duration) -> bool {
        ([self.pause_request_time, self.starvation_time].into_iter().flatten())
            .any(|time| (time..time + MAX_RETRACTION_DELAY).contains(&now))
            && self.can_publish_during_pause()
    }

    fn can_publish_during_pause(&self) -> bool {
        !self.is_blocked()
            && !self.prerequisites.is_waiting()
            && self.jobs.get_persistent_failure().is_none()
            && !self.divergence.is_withdrawn()
    }

    /// A blocked pool requests no pause, so that time does not count toward the timeout of its requests.
    fn postpone_pause_requests(&mut self, now: Duration) {
        let previous_tick_time = std::mem::replace(&mut self.last_tick_time, now);
        if !self.can_publish_during_pause() {
            for time in self.pause_request_time.iter_mut().chain(&mut self.starvation_time) {
                *time += now.saturating_sub(previous_tick_time.max(*time));
            }
        }
    }

    /// Returns whether the disk is storing the retraction of a contribution of the last job.
    fn has_unstored_retraction(&self, set: &OrSet, gossip: &Gossip) -> bool {
        gossip.iter_unstored_retractions(self.pool_id).any(|(payload_hash, revision)| {
            let live_revision = set.get_open_revision(&payload_hash);
            let live_id = derive_contribution_id(&payload_hash, live_revision);
            revision >= live_revision && self.ready.get_merged().contains_id(&live_id)
        })
    }

    /// Returns whether a merge may still read a blob that no record references.
    pub fn is_needed_by_merge(
        &self,
        now: Duration,
        has_refused_records: bool,
        payload_id: &PayloadId,
    ) -> bool {
        // A blocked publisher may be waiting for the disk space that this blob occupies. A removal that
        // is only late needs no space.
        let is_removal_refused = has_refused_records && !self.unstored_removal_times.is_empty();
        let is_blocked = !self.jobs.is_running()
            && (self.slots.get_published().is_some()
                && (is_removal_refused || self.slots.is_blocked())
                || self.requires_upgrade
                || self.missing_base.is_some()
                || self.jobs.get_persistent_failure().is_some());
        !is_blocked
            && (self.ready.may_subtract_payload(payload_id)
                || self.old_snapshot_expiry.is_some_and(|expiry| now < expiry))
    }

    pub fn handle_merge_finished(
        &mut self,
        context: &mut Context,
        view: PoolView,
        result: Result<MergeOutput, MergeFailure>,
        gossip: &Gossip,
    ) -> Option<PublishOutput> {
        let job = self.jobs.end_job(context.now, result.ok())?;
        self.cuts.follower.end_job(context.now, job.duration, result.ok());
        self.is_follower_current = false;
        match result {
            Ok(output) => self.divergence.record_version(output, job.is_rebuild),
            Err(MergeFailure::Cancelled) => {}
            Err(failure) => return self.handle_merge_failure(context, failure),
        }
        let is_invalidated =
            self.ready.has_removal() || self.has_unstored_retraction(view.set, gossip);
        let Some(output) = result.ok().filter(|_| !is_invalidated && !self.is_blocked()) else {
            if is_invalidated && self.retraction_time.is_none() {
                self.record_unpublished_discard(context.now);
            }
            let invalidation_time = job.invalidation_time.unwrap_or(context.now);
            self.discard_result(context, job.is_preempted && result.is_err(), invalidation_time);
            return None;
        };
        self.jobs.record_valid_result(job.duration);
        self.is_outpaced = false;
        if !self.divergence.is_withdrawn() {
            self.publish_version(context, view, output);
        }
        None
    }

    /// No served contribution waits for the next job, so only a further discarded one starts a pause.
    fn record_unpublished_discard(&mut self, now: Duration) {
        let first_time = *self.unpublished_discard_time.get_or_insert(now);
        if now >= first_time + self.jobs.get_pause_request_delay(0) {
            self.starvation_time.get_or_insert(now);
        }
    }

    /// A job that `is_preempted` does not show that retractions arrive faster than merges finish.
    fn discard_result(
        &mut self,
        context: &mut Context,
        is_preempted: bool,
        invalidation_time: Duration,
    ) {
        context.counters.discarded_merges += 1;
        self.jobs.request_merge();
        let Some(retraction_time) = self.retraction_time.filter(|_| !is_preempted) else { return };
        if self.pause_request_time.is_none_or(|time| context.now < time) {
            let delay = self.jobs.get_pause_request_delay(self.retracted_ids.len());
            self.pause_request_time = Some(context.now.max(retraction_time + delay));
        }
        let onset_end = *self.first_discard_time.get_or_insert(context.now) + PAUSE_ONSET_TIME;
        if invalidation_time > onset_end.max(retraction_time + self.jobs.get_outpaced_timeout()) {
            self.is_outpaced = true;
            self.withdraw_version(context);
        }
    }

    fn record_publication(&mut self, view: PoolView) {
        self.slots.record_publication(view, self.ready.get_merged());
        self.assignments.record_publication();
        self.cuts.follower.record_publication();
        self.unpublished
            .remove_slot_writes(usize::MAX, |write| self.slots.is_write_published(write));
        self.update_ready_set(view);
    }

    fn publish_version(&mut self, context: &mut Context, view: PoolView, output: MergeOutput) {
        self.record_publication(view);
        let (pool_id, merged) = (self.pool_id, self.ready.get_merged());
        (self.delays_readiness, self.is_withdrawn, self.retraction_time) = (false, false, None);
        (self.retracted_ids, self.first_discard_time, self.pause_request_time) = Default::default();
        (self.unpublished_discard_time, self.starvation_time) = (None, None);
        let histogram = &mut context.counters.publish_latency;
        self.unpublished.record_publication(|id| merged.contains_id(id), context.now, histogram);
        context.counters.published_versions += 1;
        let MergeOutput { set_digest, model_hash, .. } = output;
        tracing::info!(%pool_id, %set_digest, %model_hash, "published a version");
        context.emit_effect(Effect::Publish { pool_id });
    }

    fn handle_merge_failure(
        &mut self,
        context: &mut Context,
        failure: MergeFailure,
    ) -> Option<PublishOutput> {
        match failure {
            MergeFailure::InvalidPayload(payload_id) if self.ready.exclude_payload(payload_id) => {
                tracing::error!(pool = %self.pool_id, payload = %payload_id, "leaving out a payload that does not match the base");
            }
            MergeFailure::UnsupportedRecipe => self.stop_for_upgrade(context),
            _ => self.jobs.record_failure(context.now, failure),
        }
        let MergeFailure::UnreadableBlob(payload_id) = failure else { return None };
        Some(PublishOutput::BlobUnreadable(payload_id))
    }

    pub fn handle_snapshot_updated(&mut self, job_number: u64) {
        self.old_snapshot_expiry = None;
        self.ready.drop_retired_payloads(job_number);
    }

    pub fn handle_model_corrupt(&mut self, context: &mut Context) {
        context.counters.corrupt_files += 1;
        self.jobs.request_merge();
    }

    pub fn get_divergence(&self) -> &Divergence {
        &self.divergence
    }

    pub fn compare_versions(
        &mut self,
        context: &mut Context,
        peer_address: &Arc<str>,
        reports: &[VersionReport],
    ) {
        self.divergence.compare_versions(context, &self.pool_id, peer_address, reports);
    }

    pub fn tick_divergence(&mut self, context: &mut Context) {
        if self.divergence.update_withdrawal(context, self.pool_id) {
            self.jobs.request_merge();
        }
        if self.divergence.start_rebuild(context.now) {
            context.counters.rebuilds += 1;
            self.jobs.request_rebuild();
        }
    }
}

/// What keeps the pool from being published.
impl Publisher {
    fn is_blocked(&self) -> bool {
        self.requires_upgrade
            || !self.unstored_removal_times.is_empty()
            || self.missing_base.is_some()
            || self.slots.is_blocked()
    }

    /// Returns why the node cannot publish the pool, if waiting is unlikely to change that.
    pub fn get_stop_cause(&self, view: PublishView) -> Option<PoolProblem> {
        self.iter_stop_causes(view).next()
    }

    /// Iterates over all such causes, the most urgent first.
    pub fn iter_stop_causes(&self, view: PublishView) -> impl Iterator<Item = PoolProblem> + use<> {
        let classify_blob = |payload_id: &PayloadId, other_cause| {
            let lacks_space = view.transfers.lacks_space_for_blob(payload_id);
            if lacks_space { PoolProblem::DiskFull } else { other_cause }
        };
        let removal_cause = (self.is_withdrawn
            && (self.has_overdue_retraction || !self.unstored_removal_times.is_empty()))
        .then_some(PoolProblem::RemovalNotStored);
        let causes = if self.requires_upgrade {
            [Some(PoolProblem::UpgradeRequired), None, None]
        } else if let Some(payload_id) = self.missing_base {
            let base_cause = (view.transfers.is_unavailable(view.blobs, &payload_id))
                .then(|| classify_blob(&payload_id, PoolProblem::BaseUnavailable(payload_id)));
            [removal_cause, base_cause, None]
        } else {
            let payload_cause = (self.slots.find_refused_payload())
                .map(|payload_id| classify_blob(&payload_id, PoolProblem::MergeFailing));
            let merge_cause = self.jobs.get_persistent_failure().map(|failure| match failure {
                MergeFailure::DiskFull => PoolProblem::DiskFull,
                _ => PoolProblem::MergeFailing,
            });
            [removal_cause, payload_cause, merge_cause]
        };
        causes.into_iter().flatten()
    }

    /// Returns why merges have paused for longer than any timeout.
    pub fn get_pause_cause(&self) -> Option<PoolProblem> {
        self.pause_cause
    }

    fn update_pause_cause(&mut self, view: PoolView) {
        let PublishView { blobs, transfers, .. } = view.node;
        let missing_records = self.prerequisites.get_start_time().map(|time| (None, time));
        let mut waits = missing_records.into_iter().chain(self.slots.iter_blocking_payloads());
        let cause = waits.find_map(|(payload_id, start_time)| match payload_id {
            _ if view.now <= start_time + PAUSE_ALARM_DELAY => None,
            Some(id) => (transfers.is_idle(blobs, view.now, &id, PAUSE_ALARM_DELAY))
                .then_some(PoolProblem::PayloadDelayed(id)),
            None => Some(PoolProblem::RecordsDelayed),
        });
        if let Some(cause) = cause.filter(|_| self.pause_cause.is_none()) {
            tracing::error!(pool_id = %self.pool_id, "{cause}");
        }
        self.pause_cause = cause;
    }

    /// Ends the waits for payloads, and withdraws a version that a retraction cannot replace.
    pub fn check_timeouts(&mut self, context: &mut Context, view: PoolView) {
        let now = context.now;
        self.postpone_pause_requests(now);
        self.prerequisites.check_timeouts(view.sync_time);
        if now >= self.next_timeout_check {
            self.next_timeout_check = now + TIMEOUT_CHECK_INTERVAL;
            self.is_follower_current = false;
            self.slots.check_timeouts(view);
            self.update_ready_set(view);
            self.update_pause_cause(view);
            self.unpublished.remove_slot_writes(MONITORED_PAGE_LENGTH, |write| {
                self.slots.is_write_published(write)
            });
        }
        // A disk that hangs stops the merge too, and reports no error.
        let timeout = self.jobs.get_late_retraction_timeout();
        self.has_overdue_retraction = (view.late_retractions.iter_start_times())
            .any(|(id, time)| now > time + timeout && self.is_published(id));
        let is_stopped = self.has_overdue_retraction || self.get_stop_cause(view.node).is_some();
        self.delays_readiness &= !is_stopped;
        // Intermittent read errors fail every merge, although each file then passes its scan.
        let is_blocked = self.is_blocked()
            || self.jobs.is_waiting_to_retry(now)
            || self.prerequisites.is_waiting() && !self.jobs.is_running();
        // Other causes affect only this pool, and leave the node ready.
        self.is_outpaced &= !is_stopped && !is_blocked;
        let is_retraction_blocked = self.retraction_time.is_some_and(|time| {
            is_stopped || is_blocked && now > time + MAX_BLOCKED_RETRACTION_TIME
        });
        if is_retraction_blocked {
            self.withdraw_version(context);
        }
    }

    /// Notes the unstored records that remove something from the pool. Each has its own timeout, since
    /// a slow disk that keeps storing them is no failure.
    pub fn set_unstored_removals(
        &mut self,
        context: &mut Context,
        record_ids: impl Iterator<Item = Hash>,
    ) {
        let previous_times = std::mem::take(&mut self.unstored_removal_times);
        let get_time = |id: &Hash| previous_times.get(id).copied().unwrap_or(context.now);
        self.unstored_removal_times = record_ids.map(|id| (id, get_time(&id))).collect();
        if let Some(&time) = self.unstored_removal_times.values().min() {
            if context.now >= time + MAX_UNSTORED_REMOVAL_TIME {
                self.withdraw_version(context);
            }
        } else if !previous_times.is_empty() && self.is_withdrawn {
            self.jobs.request_merge();
        }
    }

    /// What this release cannot interpret may be a retraction, so the served version is withdrawn.
    pub fn stop_for_upgrade(&mut self, context: &mut Context) {
        tracing::error!(pool_id = %self.pool_id, "{}", PoolProblem::UpgradeRequired);
        (self.requires_upgrade, self.delays_readiness) = (true, false);
        self.withdraw_version(context);
    }

    fn withdraw_version(&mut self, context: &mut Context) {
        if self.slots.get_published().is_some() && !std::mem::replace(&mut self.is_withdrawn, true)
        {
            tracing::error!(pool_id = %self.pool_id, "not serving a pool whose version cannot be updated");
            context.emit_effect(Effect::Withdraw { pool_id: self.pool_id });
        }
    }
}
