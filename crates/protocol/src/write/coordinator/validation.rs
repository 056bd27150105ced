//! Decides whether a prepared write may commit, by planning it again with the records that its
//! entry node and its replicas have.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_crdt::{Pool, Pools, Record, SlotKey};
use mergemesh_types::Hash;

use super::Write;
use crate::{
    REPLICA_COUNT,
    admission::plan_identity_records,
    context::Context,
    upgrade::list_founding_facts,
    wire::Guard,
    write::{
        WriteView,
        attribution::{attribute_records, mark_duplicate_records},
        error::{SlotError, WriteError},
        plan::{Plan, Planner},
        request::{WriteRequest, WriteToken},
        tuning::{QUORUM_TIMEOUT, UNOBSERVED_RECORD_TIMEOUT},
    },
};

/// What this node's writes in phase two are about to add.
#[derive(Default)]
pub(super) struct PendingCommits {
    pub records: Vec<Record>,
    /// The pool ids and the slots that a policy counts.
    pub slots: Vec<(Hash, SlotKey)>,
}

#[derive(Default)]
pub(super) struct Validation {
    /// The ids of the records that replicas have returned.
    pub reported_ids: BTreeSet<Hash>,
    /// An answer to an earlier poll does not cover every topic of the guard.
    min_poll_time: Duration,
    /// When the write first waited for a record.
    wait_start: Option<Duration>,
    pub refresh: RefreshState,
}

/// A replica returns only the records that decide a topic. An error that its other records may
/// end, such as those of an earlier attempt, needs a refresh.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum RefreshState {
    #[default]
    Unneeded,
    Due,
    Running,
    Finished,
}

impl Write {
    /// An answer that has waited in a socket says nothing about the records that have arrived since.
    fn has_current_quorum(&self, now: Duration) -> bool {
        let min_time = self.validation.min_poll_time.max(now.saturating_sub(QUORUM_TIMEOUT));
        let current = self.iter_counted_replicas().filter(|replica| {
            self.has_finished_phase(replica) && replica.answered_poll >= Some(min_time)
        });
        current.map(|replica| replica.node_id).collect::<BTreeSet<_>>().len() >= REPLICA_COUNT
    }

    /// Lists the ids of the records that may change the plan, and that the planner cannot read yet.
    fn list_awaited_ids(&self, view: WriteView, commits: &PendingCommits) -> Vec<Hash> {
        let (records, guard) = (view.records, &self.plan.guard);
        let is_unread = |id: &Hash| !records.get_stored().has_record(id);
        let own = (records.iter_unstored().chain(&commits.records))
            .filter(|record| is_unread(record.get_id()))
            .filter(|record| guard.is_affected_by(records.get_pools(), record));
        let reported = self.validation.reported_ids.iter().filter(|id| is_unread(id));
        own.map(Record::get_id).chain(reported).copied().collect()
    }

    /// Returns whether the plan may be committed now.
    pub(super) fn validate_plan(
        &mut self,
        context: &mut Context,
        view: WriteView,
        commits: &PendingCommits,
    ) -> Result<bool, WriteError> {
        if self.validation.refresh == RefreshState::Running || !self.has_current_quorum(context.now)
        {
            return Ok(false);
        }
        let min_poll_time = self.validation.min_poll_time;
        if !self
            .reservation
            .as_mut()
            .is_none_or(|it| it.check_grant(context.now, view, min_poll_time))
            || !self.wait_for_records(context.now, view, commits)?
        {
            return Ok(false);
        }
        // Records that arrived during phase one may refuse the write, or make it a duplicate.
        let planner = Planner::new(view.records, context.unix_ms);
        let mut plan = match planner.replan_write(&self.request, &self.plan) {
            Err(error)
                if error.may_be_stale()
                    && !self.validation.reported_ids.is_empty()
                    && self.validation.refresh == RefreshState::Unneeded =>
            {
                self.validation.refresh = RefreshState::Due;
                return Ok(false);
            }
            result => result?,
        };
        let (old, new) = (&self.plan.guard, &plan.guard);
        if old.pool_id != new.pool_id || !new.topics.is_subset(&old.topics) {
            // Polls have a resolution of 1 ms.
            self.validation.min_poll_time = context.now + Duration::from_millis(1);
            self.plan.guard = plan.guard;
            self.update_reservation(context, view);
            return Ok(false);
        }
        if self.needs_unleased_blobs(view.records.get_pools(), &plan) {
            return Err(SlotError::PayloadsChanged.into());
        }
        plan.check_pending_slots(view.records.get_pools(), &commits.slots)?;
        if self.plan.base.is_none() && self.request.allows_lost_base() {
            plan.omit_base();
        }
        // The facts come first, so that a log that is cut off after the write's own records has them.
        let facts = list_founding_facts(context, view.peers, view.records).into_iter();
        let facts =
            Vec::from_iter(facts.map(|it| Record::new(context.unix_ms, &it.into_operation())));
        if let Some(WriteToken { author, .. }) = &self.token
            && !(plan.is_duplicate
                && mark_duplicate_records(&mut plan.records, view.records, &self.request, author))
        {
            attribute_records(&mut plan.records, &facts, view.records, &self.request, author)?;
        }
        plan.records.splice(..0, facts);
        plan.records.splice(..0, plan_identity_records(view.peers, view.records, &plan.records));
        self.plan = plan;
        self.plan.guard = Guard::default();
        Ok(true)
    }

    /// A slot, a channel, a pin or a restored pool must not name a blob that no replica has leased.
    fn needs_unleased_blobs(&self, pools: &Pools, new_plan: &Plan) -> bool {
        let has_new_blob = || !new_plan.recalled.is_subset(&self.plan.recalled);
        match &self.request {
            WriteRequest::Promote(_) | WriteRequest::Pin { .. } => has_new_blob(),
            WriteRequest::RestorePool { pool_id, skipped_blobs, manifest_hashes, .. } => {
                let pinned = pools.get_pool(pool_id).into_iter().flat_map(Pool::iter_pinned);
                let has_unread_manifest = (pinned.map(|(.., version)| version.manifest.hash))
                    .any(|hash| !manifest_hashes.contains(&hash) && !skipped_blobs.contains(&hash));
                // The pushes to a pool that is restored already have replicas of their own.
                has_unread_manifest || !new_plan.is_duplicate && has_new_blob()
            }
            _ => new_plan.slots.changed_count > 0 && !new_plan.is_duplicate && has_new_blob(),
        }
    }

    /// Returns whether the wait has ended.
    fn wait_for_records(
        &mut self,
        now: Duration,
        view: WriteView,
        commits: &PendingCommits,
    ) -> Result<bool, WriteError> {
        let awaited_ids = self.list_awaited_ids(view, commits);
        if awaited_ids.is_empty() {
            return Ok(true);
        }
        let wait_start = *self.validation.wait_start.get_or_insert(now);
        if now > wait_start + UNOBSERVED_RECORD_TIMEOUT
            || awaited_ids.iter().any(|id| view.records.get_backlog().contains(id))
        {
            return Err(WriteError::RecordNotStored);
        }
        Ok(false)
    }
}
