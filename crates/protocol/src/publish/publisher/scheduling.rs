//! Decides when a publisher's next job starts, and which ready writes it has.

use std::{sync::Arc, time::Duration};

use mergemesh_crdt::Pool;

use super::Publisher;
use crate::{
    CutMessage, Effect, MergeJob,
    context::Context,
    publish::{
        cuts::{CellView, MemberState},
        slots::PoolView,
        tuning::{
            JOB_INTERVAL_PER_PAGE, MAX_ADDITIONS_WITH_RETRACTION, MAX_REPORTED_WRITE_COUNT,
            RECEPTION_WINDOW, TIMEOUT_CHECK_INTERVAL,
        },
        write_groups::{DeferredWrites, list_write_groups},
    },
    records::Gossip,
    rotation::MONITORED_PAGE_LENGTH,
};

fn is_receiving(view: PoolView) -> bool {
    let transfers = view.node.transfers;
    let mut times =
        transfers.iter_monitored_ids().filter_map(|id| transfers.get_last_progress(&id));
    times.any(|time| view.now < time + RECEPTION_WINDOW)
}

impl Publisher {
    /// Cancels an obsolete job, or starts job `job_number` if one is due. Returns whether it did start.
    /// `cell` is `None` while a member may run a release without cuts.
    pub fn schedule_merge(
        &mut self,
        context: &mut Context,
        view: PoolView,
        job_number: u64,
        gossip: &Gossip,
        mut cell: Option<&mut CellView>,
    ) -> bool {
        if self.retraction_time.is_some() && self.ready.has_removal() {
            // The retracted payload may be what failed the last job.
            self.jobs.end_retry_delay();
        }
        if self.jobs.poll_cancellation() {
            context.emit_effect(Effect::CancelMerge { pool_id: self.pool_id });
        }
        self.update_prerequisites(view);
        self.cuts.follower.record_event(context.now);
        if let Some(cell) = &mut cell {
            self.update_follower(view);
            self.send_cut_messages(context, view, cell);
        }
        if self.prerequisites.is_waiting() {
            return false;
        }
        self.preempt_burst(context, view);
        self.abandon_refused_job(context);
        self.publish_unchanged_set(view);
        let has_started = self.start_job(context, view, job_number, gossip);
        if let Some(cell) = cell.filter(|_| has_started) {
            self.send_cut_messages(context, view, cell);
        }
        has_started
    }

    /// Publishes writes that have not changed the set, since no job will.
    fn publish_unchanged_set(&mut self, view: PoolView) {
        if self.slots.has_unpublished_values()
            && !self.ready.has_changes()
            && !self.slots.is_blocked()
            && self.slots.get_published() == Some(self.ready.get_merged())
        {
            let deferred = DeferredWrites::default();
            self.slots.record_job(view, &deferred);
            self.assignments.record_job(&deferred.ids);
            self.record_publication(view);
        }
    }

    fn start_job(
        &mut self,
        context: &mut Context,
        view: PoolView,
        job_number: u64,
        gossip: &Gossip,
    ) -> bool {
        let (pool_id, now) = (self.pool_id, context.now);
        if !self.jobs.is_due(now, self.ready.has_changes())
            || self.is_blocked()
            || self.is_paced_by_backlog(now)
            // The result would be discarded. A stored removal starts a job even so, since only a
            // discarded job shows that the node is outpaced.
            || !self.ready.has_removal() && self.has_unstored_retraction(view.set, gossip)
        {
            return false;
        }
        let pool = view.node.pools.get_pool(&pool_id);
        let Some(definition) = pool.and_then(Pool::get_definition) else { return false };
        let is_following = self.is_following();
        let deferred = if is_following {
            self.cuts.follower.select_deferred_writes(now, || is_receiving(view))
        } else {
            Some(self.plan_retraction_job(view).unwrap_or_default())
        };
        let Some(deferred) = deferred else { return false };

        let (must_rebuild, has_removal) = (self.jobs.start_job(now), self.ready.has_removal());
        if !is_following && !deferred.is_empty() {
            self.jobs.defer_writes();
        }
        self.ready.apply_changes(job_number, &deferred.published_entries);
        self.slots.record_job(view, &deferred);
        let slots = self.assignments.record_job(&deferred.ids);
        self.update_ready_set(view);
        let overdue_time = self.cuts.follower.take_overdue_time(now);
        context.emit_effect(Effect::Merge(MergeJob {
            pool_id,
            number: job_number,
            definition: definition.clone(),
            contributions: self.ready.get_merged().clone(),
            slots,
            published_slots: self.assignments.get_published(),
            must_rebuild,
            has_removal: has_removal || self.jobs.is_deferring(),
            is_partial: !deferred.is_empty(),
            is_deferring: self.jobs.is_deferring(),
            late_retractions: view.late_retractions.list_records(),
            discarded_time: self.jobs.get_unpublished_time().max(overdue_time),
        }));
        true
    }

    fn is_paced_by_backlog(&self, now: Duration) -> bool {
        let page_count = self.slots.count_unsettled_slots() / MONITORED_PAGE_LENGTH;
        self.retraction_time.is_none()
            && self.jobs.has_started_within(now, JOB_INTERVAL_PER_PAGE * page_count as u32)
    }

    /// A job that answers a divergence has every ready write.
    fn allows_partial_job(&self) -> bool {
        !self.jobs.is_rebuild_due() && !self.divergence.is_withdrawn()
    }

    /// Returns the writes that a retraction is not tied to, if those are a burst and may wait.
    fn plan_retraction_job(&mut self, view: PoolView) -> Option<DeferredWrites> {
        self.retraction_time
            .filter(|_| self.allows_partial_job() && self.jobs.may_defer_writes(view.now))?;
        self.has_unplanned_retraction = false;
        let groups = list_write_groups(view, &self.slots, &self.ready);
        let others = groups.iter().filter(|group| !group.is_mandatory);
        let addition_count: usize = others.clone().map(|group| group.added_ids.len()).sum();
        let needs_all = groups.iter().any(|group| group.is_mandatory && group.has_rollback());
        (addition_count > MAX_ADDITIONS_WITH_RETRACTION && !needs_all)
            .then(|| DeferredWrites::new(others))
    }

    /// Cancels the merge of a burst that a retraction waits for, although its set lacks the
    /// contribution. A cut is no burst, since its work is bounded.
    fn preempt_burst(&mut self, context: &mut Context, view: PoolView) {
        if !self.has_unplanned_retraction
            || view.now < self.next_preemption_check
            || !self.jobs.is_preemptible()
            || self.is_blocked()
            || self.is_following()
        {
            return;
        }
        self.next_preemption_check = view.now + TIMEOUT_CHECK_INTERVAL;
        let entries = self.plan_retraction_job(view).unwrap_or_default().published_entries;
        let merged = self.ready.get_merged();
        let additions =
            entries.keys().filter(|id| self.ready.contains_id(id) && merged.contains_id(id));
        if additions.count() > MAX_ADDITIONS_WITH_RETRACTION {
            self.jobs.record_preemption();
            context.emit_effect(Effect::CancelMerge { pool_id: self.pool_id });
        }
    }
}

/// The agreement with the cell.
impl Publisher {
    pub fn has_cut_timeout(&self) -> bool {
        self.cuts.is_busy()
    }

    pub fn handle_merge_refused(&mut self) {
        self.cuts.follower.record_refusal();
    }

    /// Cancels a job that the owners have refused, once the node can ask for their newest set.
    fn abandon_refused_job(&mut self, context: &mut Context) {
        if self.jobs.is_preemptible()
            && self.is_following()
            && !self.is_blocked()
            && self.cuts.follower.poll_abandonment(context.now)
        {
            self.jobs.record_preemption();
            context.emit_effect(Effect::CancelMerge { pool_id: self.pool_id });
        }
    }

    fn is_following(&self) -> bool {
        self.cuts.follower.is_following() && self.allows_partial_job()
    }

    pub fn handle_cut_message(
        &mut self,
        context: &mut Context,
        sender: Arc<str>,
        message: CutMessage,
    ) {
        if let Some(message) = self.cuts.handle_message(context.now, &sender, message) {
            let pool_id = self.pool_id;
            context.emit_effect(Effect::SendCutMessage { address: sender, pool_id, message });
        }
    }

    fn update_follower(&mut self, view: PoolView) {
        if std::mem::replace(&mut self.is_follower_current, true) {
            return;
        }
        let write_count = self.slots.count_unsettled_slots().max(self.ready.count_changes());
        let (mut groups, mut pending_ids) = (Vec::new(), Vec::new());
        if self.cuts.follower.is_sharing() && write_count <= MAX_REPORTED_WRITE_COUNT {
            groups = list_write_groups(view, &self.slots, &self.ready);
            pending_ids.extend(self.slots.iter_pending_ids());
        }
        self.cuts.follower.set_writes(view.now, groups, &pending_ids);
    }

    fn send_cut_messages(&mut self, context: &mut Context, view: PoolView, cell: &mut CellView) {
        let (is_merging, is_blocked) = (self.jobs.is_running(), self.is_blocked());
        let state = MemberState { is_merging, is_blocked, is_receiving: || is_receiving(view) };
        self.cuts.send_messages(context, self.pool_id, cell, state);
    }
}
