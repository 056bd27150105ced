//! The publisher of one pool.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use mergemesh_crdt::{
    AppliedWrite, ContributionChange, LiveContribution, OrSet, Pool, Pools, Status,
};
use mergemesh_types::{Contribution, ContributionSet, Hash, PayloadId, defects::Defect};

use super::{
    PublishOutput, PublishView,
    divergence::Divergence,
    jobs::Jobs,
    lag::UnpublishedWrites,
    ready_set::ReadySet,
    transitions::Transitions,
    tuning::{
        MAX_BLOCKED_RETRACTION_TIME, MAX_UNSTORED_REMOVAL_TIME, RETRACTION_FETCH_TIMEOUT,
        SNAPSHOT_LOAD_TIMEOUT,
    },
};
use crate::{
    Effect, MergeFailure, MergeJob, MergeOutput, PoolProblem, UNAVAILABLE_TIMEOUT, blobs::Blobs,
    context::Context,
};

#[derive(Default)]
pub(super) struct Publisher {
    pool_id: Hash,
    ready: ReadySet,
    transitions: Transitions,
    jobs: Jobs,
    divergence: Divergence,
    unpublished: UnpublishedWrites,
    published: Option<ContributionSet>,
    is_withdrawn: bool,
    /// When the first retraction was stored that the published version does not reflect.
    retraction_time: Option<Duration>,
    /// The base, while the node lacks it.
    missing_base: Option<PayloadId>,
    /// Missing payloads that were published, or may have been before the start, with their
    /// contribution ids.
    awaited_blobs: BTreeMap<PayloadId, Hash>,
    requires_upgrade: bool,
    /// Since when the backlog has had a record that removes something from the pool.
    unstored_removal_time: Option<Duration>,
    /// Until this time, a snapshot from before the start may need payloads that have left the set.
    old_snapshot_expiry: Option<Duration>,
    /// Whether the node is not ready until this pool is published.
    delays_readiness: bool,
}

/// The ready set follows the records and the held blobs.
impl Publisher {
    /// Returns `None` unless the pool exists. `is_catch_up` is whether it existed at the catch-up.
    pub fn new(
        context: &mut Context,
        blobs: &Blobs,
        pool_id: Hash,
        pool: &Pool,
        is_catch_up: bool,
    ) -> Option<Self> {
        let base_id = pool.get_definition()?.base.get_payload_id();
        let mut publisher = Self {
            pool_id,
            missing_base: (!blobs.is_held(&base_id)).then_some(base_id),
            old_snapshot_expiry: is_catch_up.then(|| context.now + SNAPSHOT_LOAD_TIMEOUT),
            delays_readiness: is_catch_up,
            ..Self::default()
        };
        publisher.jobs.request_merge();
        for LiveContribution { contribution, .. } in pool.contributions.iter_live() {
            let (contribution_id, payload_id) =
                (contribution.contribution_id, contribution.get_payload_id());
            if blobs.is_held(&payload_id) {
                publisher.ready.set_entry(contribution_id, Some(contribution));
            } else {
                publisher.unpublished.record_write(contribution_id, true, false, context.now);
                publisher
                    .awaited_blobs
                    .extend(is_catch_up.then_some((payload_id, contribution_id)));
            }
        }
        if pool.requires_upgrade() {
            publisher.stop_for_upgrade(context);
        }
        Some(publisher)
    }

    /// Returns the contribution if a slot shows it, whether or not its payload is held.
    fn get_shown(&self, set: &OrSet, id: &Hash) -> Option<Contribution> {
        let saved = set.get_saved_by_id(id)?;
        let weight = set.select_weight(*id, |slot| self.transitions.get_shown(slot))?;
        Some(Contribution { weight, ..saved.contribution })
    }

    fn remove_entry(&mut self, id: Hash) {
        if self.ready.remove_entry(id) {
            self.jobs.mark_obsolete();
        }
    }

    /// Derives the contribution's entry in the ready set again.
    fn update_entry(&mut self, now: Duration, blobs: &Blobs, set: &OrSet, id: Hash) {
        let Some(tag) = set.get_tag(&id) else { return };
        let (payload_id, shown) = (PayloadId(tag.payload_hash), self.get_shown(set, &id));
        // A live contribution that moves to a slot is not shown there until it is held.
        if shown.is_none()
            && self.awaited_blobs.get(&payload_id) == Some(&id)
            && set.get_status(&id) != Some(Status::Live)
        {
            self.awaited_blobs.remove(&payload_id);
        }
        if set.is_removed(&payload_id, tag.revision) {
            if self.is_published(&id) {
                self.retraction_time.get_or_insert(now);
            }
            self.remove_entry(id);
        } else {
            let is_held = blobs.is_held(&payload_id) || Defect::PublishUnverified.is_active();
            self.ready.set_entry(id, shown.filter(|_| is_held));
        }
    }

    /// Must be called after the transfers of the change's payloads have started.
    pub fn apply_change(
        &mut self,
        now: Duration,
        view: PublishView,
        set: &OrSet,
        change: ContributionChange,
    ) {
        let is_arriving = |id: &Hash| {
            set.get_saved_by_id(id).map(|saved| saved.get_payload()).is_some_and(|payload| {
                view.transfers.has_holder(&payload.get_payload_id())
                    || view.transfers.count_present_chunks(&payload) > 0
            })
        };
        self.transitions.start_step(change.slots, now, is_arriving);
        self.advance_steps(now, view, set);
        for id in change.contribution_ids {
            let is_live = set.get_status(&id) == Some(Status::Live);
            self.unpublished.record_write(id, is_live, self.is_published(&id), now);
            self.update_entry(now, view.blobs, set, id);
        }
    }

    /// Shows each slot's new contribution once it is held. If it is retracted or no node supplies
    /// it, that leaves the slot empty.
    pub fn advance_steps(&mut self, now: Duration, view: PublishView, set: &OrSet) {
        let PublishView { blobs, transfers, .. } = view;
        let is_settled = |id: &Hash, start_time: Duration| {
            // An earlier alarm does not count, since the write has just leased the payload.
            let is_overdue = now > start_time + UNAVAILABLE_TIMEOUT;
            let Some(tag) = set.get_tag(id) else { return is_overdue };
            let payload_id = &PayloadId(tag.payload_hash);
            blobs.is_held(payload_id)
                || set.is_removed(payload_id, tag.revision)
                || is_overdue
                    && set.get_live(payload_id).is_some()
                    && transfers.is_unavailable(blobs, payload_id)
                    && !transfers.is_disk_the_cause(payload_id)
        };
        for id in self.transitions.advance_steps(is_settled) {
            self.update_entry(now, blobs, set, id);
        }
    }

    pub fn handle_blob_held(
        &mut self,
        now: Duration,
        view: PublishView,
        set: &OrSet,
        payload_id: PayloadId,
    ) {
        self.missing_base.take_if(|base| *base == payload_id);
        self.awaited_blobs.remove(&payload_id);
        if let Some(saved) = set.get_saved(&payload_id) {
            self.advance_steps(now, view, set);
            self.update_entry(now, view.blobs, set, saved.contribution.contribution_id);
        }
    }

    pub fn handle_blob_lost(&mut self, pool: &Pool, payload_id: PayloadId) {
        if pool
            .get_definition()
            .is_some_and(|definition| definition.base.get_payload_id() == payload_id)
        {
            self.missing_base = Some(payload_id);
        }
        let Some(saved) = pool.contributions.get_saved(&payload_id) else { return };
        let id = saved.contribution.contribution_id;
        // A slot's predecessor may be in the published version instead of this contribution.
        let is_replacement = || {
            pool.contributions
                .list_memberships(&id)
                .iter()
                .any(|slot| self.transitions.get_shown(&slot.slot).is_some())
        };
        if self.get_shown(&pool.contributions, &id).is_some()
            && (self.published.as_ref().is_none_or(|published| published.contains_id(&id))
                || is_replacement())
        {
            self.awaited_blobs.insert(payload_id, id);
        }
        self.remove_entry(id);
    }

    /// Returns whether the payload must be fetched even if it has been replaced.
    pub fn is_waiting_for_payload(&self, set: &OrSet, payload_id: &PayloadId) -> bool {
        let is_pending = |saved: LiveContribution| {
            let id = saved.contribution.contribution_id;
            (set.list_memberships(&id).iter())
                .any(|membership| self.transitions.is_pending(&membership.slot, &id))
        };
        self.awaited_blobs.contains_key(payload_id)
            || self.transitions.has_steps() && set.get_saved(payload_id).is_some_and(is_pending)
    }

    /// Returns whether the published version, the running job or the ready set has the payload.
    pub fn is_in_version(&self, set: &OrSet, payload_id: &PayloadId) -> bool {
        // A pool that requires an upgrade has no version, now or later.
        let saved = set.get_saved(payload_id).filter(|_| !self.requires_upgrade);
        saved.map(|saved| saved.contribution.contribution_id).is_some_and(|id| {
            self.is_published(&id)
                || self.ready.get_merged().contains_id(&id)
                || self.ready.contains_id(&id)
        })
    }
}

/// Merging and publishing.
impl Publisher {
    pub fn is_published(&self, contribution_id: &Hash) -> bool {
        self.published.as_ref().is_some_and(|set| set.contains_id(contribution_id))
    }

    pub fn is_slot_write_published(&self, write: &AppliedWrite) -> bool {
        self.transitions.is_published(write)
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

    /// Returns the set of the running job, if retractions from it must be deferred.
    pub fn get_protected_set(&self) -> Option<&ContributionSet> {
        self.jobs.is_running_protected().then(|| self.ready.get_merged())
    }

    /// Returns whether a merge may still read a blob that no record references.
    pub fn is_needed_by_merge(&self, now: Duration, payload_id: &PayloadId) -> bool {
        // A blocked publisher may be waiting for the disk space that this blob occupies.
        let is_blocked = !self.jobs.is_running()
            && (self.published.is_some() && self.is_blocked()
                || self.requires_upgrade
                || self.missing_base.is_some()
                || self.jobs.get_persistent_failure().is_some());
        !is_blocked
            && (self.ready.may_subtract_payload(payload_id)
                || self.old_snapshot_expiry.is_some_and(|expiry| now < expiry))
    }

    /// Cancels an obsolete job, or starts job `job_number` if one is due. Returns whether it did start.
    pub fn schedule_merge(
        &mut self,
        context: &mut Context,
        pools: &Pools,
        job_number: u64,
        is_storing_released_records: bool,
    ) -> bool {
        let pool_id = self.pool_id;
        if self.jobs.poll_cancellation() {
            context.emit_effect(Effect::CancelMerge { pool_id });
        }
        if self.transitions.has_unpublished_writes()
            && !self.ready.has_changes()
            && self.published.as_ref() == Some(self.ready.get_merged())
        {
            // The writes have not changed the set, so no job will publish them.
            self.transitions.record_job();
            self.transitions.record_publication();
        }
        if !self.jobs.is_due(context.now, self.ready.has_changes(), is_storing_released_records)
            || self.is_blocked()
        {
            return false;
        }
        let Some(definition) = pools.get_pool(&pool_id).and_then(Pool::get_definition) else {
            return false;
        };
        let (must_rebuild, has_removal) =
            (self.jobs.start_job(context.now), self.ready.has_removal());
        self.ready.apply_changes(job_number);
        self.transitions.record_job();
        context.emit_effect(Effect::Merge(MergeJob {
            pool_id,
            number: job_number,
            definition: definition.clone(),
            contributions: self.ready.get_merged().clone(),
            must_rebuild,
            has_removal,
        }));
        true
    }

    pub fn handle_merge_finished(
        &mut self,
        context: &mut Context,
        result: Result<MergeOutput, MergeFailure>,
        has_deferred_records: bool,
    ) -> Option<PublishOutput> {
        let job = self.jobs.end_job(context.now, result.is_ok())?;
        match result {
            Ok(output) => self.divergence.record_version(output, job.is_rebuild),
            Err(MergeFailure::Cancelled) => {}
            Err(failure) => return self.handle_merge_failure(context, failure),
        }
        let is_valid = !self.ready.has_removal() && !self.is_blocked();
        let Some(output) = result.ok().filter(|_| is_valid) else {
            context.counters.discarded_merges += 1;
            self.jobs.record_discarded_result(job.duration);
            return None;
        };
        self.jobs.record_valid_result(has_deferred_records);
        if !self.divergence.is_withdrawn() {
            self.publish_version(context, output);
        }
        Some(PublishOutput::DeferralEnded)
    }

    fn publish_version(&mut self, context: &mut Context, output: MergeOutput) {
        let (pool_id, merged) = (self.pool_id, self.ready.get_merged());
        self.published = Some(merged.clone());
        self.transitions.record_publication();
        (self.delays_readiness, self.is_withdrawn, self.retraction_time) = (false, false, None);
        let histogram = &mut context.counters.publish_latency;
        self.unpublished.record_publication(|id| merged.contains_id(id), context.now, histogram);
        context.counters.published_versions += 1;
        let MergeOutput { set_digest, model_hash } = output;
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
        reports: &[(u64, u64)],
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
            || self.unstored_removal_time.is_some()
            || self.missing_base.is_some()
            || !self.awaited_blobs.is_empty()
    }

    /// A published payload that peers supply leaves no version, however long the disk refuses it.
    fn is_waiting_for_disk(&self, view: PublishView, payload_id: &PayloadId) -> bool {
        self.published.is_some() && view.transfers.is_refused_by_disk(payload_id)
    }

    /// Returns why the node cannot publish the pool, if waiting is unlikely to change that.
    pub fn get_stop_cause(&self, view: PublishView) -> Option<PoolProblem> {
        if self.requires_upgrade {
            return Some(PoolProblem::UpgradeRequired);
        } else if self.is_withdrawn && self.unstored_removal_time.is_some() {
            return Some(PoolProblem::RemovalNotStored);
        } else if let Some(payload_id) = self.missing_base {
            let lacks_space = view.transfers.lacks_space_for_blob(&payload_id);
            let cause = if lacks_space {
                PoolProblem::DiskFull
            } else {
                PoolProblem::BaseUnavailable(payload_id)
            };
            return view.transfers.is_unavailable(view.blobs, &payload_id).then_some(cause);
        }
        let refused_id = self.awaited_blobs.keys().find(|payload_id| {
            view.transfers.is_unavailable(view.blobs, payload_id)
                && self.is_waiting_for_disk(view, payload_id)
        });
        if let Some(payload_id) = refused_id {
            let lacks_space = view.transfers.lacks_space_for_blob(payload_id);
            return Some(if lacks_space {
                PoolProblem::DiskFull
            } else {
                PoolProblem::MergeFailing
            });
        }
        self.jobs.get_persistent_failure().map(|failure| match failure {
            MergeFailure::DiskFull => PoolProblem::DiskFull,
            _ => PoolProblem::MergeFailing,
        })
    }

    /// Ends the waits for payloads, and withdraws a version that a retraction cannot replace.
    pub fn check_timeouts(&mut self, context: &mut Context, view: PublishView) {
        let (now, PublishView { blobs, transfers, .. }) = (context.now, view);
        let has_timed_out = |payload_id: &&PayloadId| {
            // A replaced payload that a slot still shows raises no alarm, but its wait ends too.
            let is_unavailable = transfers.is_unavailable(blobs, payload_id)
                || !view.pools.is_referenced(payload_id)
                    && transfers.is_idle(blobs, now, payload_id, UNAVAILABLE_TIMEOUT);
            is_unavailable && !self.is_waiting_for_disk(view, payload_id)
                || self.retraction_time.is_some()
                    && transfers.is_idle(blobs, now, payload_id, RETRACTION_FETCH_TIMEOUT)
                    && !transfers.has_holder(payload_id)
        };
        let omitted: Vec<_> = self.awaited_blobs.keys().filter(has_timed_out).copied().collect();
        for payload_id in omitted {
            self.awaited_blobs.remove(&payload_id);
            tracing::error!(pool_id = %self.pool_id, payload_hash = %payload_id, "publishing without a payload");
        }
        let is_stopped = self.get_stop_cause(view).is_some();
        self.delays_readiness &= !is_stopped;
        // Intermittent read errors fail every merge, although each file then passes its scan.
        let is_blocked = self.is_blocked() || self.jobs.is_waiting_to_retry(now);
        let is_retraction_blocked = self.retraction_time.is_some_and(|time| {
            is_stopped || is_blocked && now > time + MAX_BLOCKED_RETRACTION_TIME
        });
        if is_retraction_blocked {
            self.withdraw_version(context);
        }
    }

    /// Notes whether the backlog has a record that removes something from the pool.
    pub fn set_unstored_removal(&mut self, context: &mut Context, has_unstored_removal: bool) {
        if has_unstored_removal {
            let time = *self.unstored_removal_time.get_or_insert(context.now);
            if context.now >= time + MAX_UNSTORED_REMOVAL_TIME {
                self.withdraw_version(context);
            }
        } else if self.unstored_removal_time.take().is_some() && self.is_withdrawn {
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
        if self.published.is_some() && !std::mem::replace(&mut self.is_withdrawn, true) {
            tracing::error!(pool_id = %self.pool_id, "not serving a pool whose version cannot be updated");
            context.emit_effect(Effect::Withdraw { pool_id: self.pool_id });
        }
    }
}
