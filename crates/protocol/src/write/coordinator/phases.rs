//! Moves one write through its two phases.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::Hash;

use super::{Phase, Replica, Write, progress::ProgressHistory, validation::PendingCommits};
use crate::{
    Identity, LinkId, Message, REPLICA_COUNT, RequestId,
    context::Context,
    transfer::TransferView,
    wire::ReplicaStatus,
    write::{
        WriteView,
        error::WriteError,
        plan::Plan,
        request::WriteAck,
        tuning::{
            GONE_TIMEOUT, MAX_QUEUE_TIME, POLL_INTERVAL, PROGRESS_TIMEOUT, QUORUM_TIMEOUT,
            REPLACEMENT_TIMEOUT,
        },
    },
};

impl Write {
    /// Returns whether the answer is from a replica that still takes part.
    pub(super) fn record_status(
        &mut self,
        now: Duration,
        link: LinkId,
        poll_ms: u64,
        status: ReplicaStatus,
    ) -> bool {
        let Some(replica) = self.replicas.iter_mut().find(|replica| replica.link == link) else {
            return false;
        };
        if matches!(replica.status, ReplicaStatus::Committed | ReplicaStatus::Failed) {
            return false;
        }
        let is_full = status == ReplicaStatus::DiskFull;
        self.full_node_ids.extend((is_full && replica.is_counted()).then_some(replica.node_id));
        let (status, is_queued) = match status {
            ReplicaStatus::DiskFull => (ReplicaStatus::Failed, false),
            ReplicaStatus::Backlogged { progress } => (ReplicaStatus::Preparing { progress }, true),
            _ => (status, status.is_queued()),
        };
        let history = self.progress_histories.entry(replica.node_id).or_default();
        let is_progress = !replica.record_repetition(now, history, status)
            && is_progress(replica.status, status, replica.last_answer.is_some());
        replica.status = status;
        if status == ReplicaStatus::Prepared {
            replica.preparation_time.get_or_insert(now - replica.selected_at);
        }
        replica.last_answer = Some(now);
        if status != ReplicaStatus::Failed {
            replica.last_acceptance = now;
        }
        let poll_time = Duration::from_millis(poll_ms).min(replica.last_poll);
        replica.answered_poll = replica.answered_poll.max(Some(poll_time));
        if is_progress {
            replica.last_progress = now;
        }
        if is_progress || is_queued && now < replica.last_progress + MAX_QUEUE_TIME {
            replica.last_advance = now;
            self.last_progress = now;
        }
        true
    }

    /// Moves the write to its next phase if it can, and returns its result if it has one.
    pub(super) fn check_result(
        &mut self,
        context: &mut Context,
        view: WriteView,
        commits: &PendingCommits,
        is_paused: bool,
    ) -> Option<Result<WriteAck, WriteError>> {
        self.deadline.record_check(context.now);
        self.omit_lost_blobs(context, view);
        self.exempt_waiting_replicas(context, view);
        let (mut node_ids, spans_regions) = self.list_finished_nodes();
        super::defects::add_unconfirmed_replica(&mut node_ids, || {
            view.peers.get_membership().iter_members().map(|(_, identity, _)| identity.node_id)
        });
        if let Some(&replicas) = node_ids.first_chunk::<REPLICA_COUNT>() {
            if self.phase == Phase::Committing {
                // The records spread meanwhile, so only the client waits for the other region.
                let quorum_time = *self.quorum_time.get_or_insert(context.now);
                if !spans_regions && self.is_second_region_likely(context, view, quorum_time) {
                    return None;
                }
                let Plan { subject_id, revision, is_duplicate, .. } = self.plan;
                let slots = Box::new(std::mem::take(&mut self.plan.slots));
                let replica_regions = self.list_regions(&replicas);
                let record_ids = self.plan.records.iter().map(|record| *record.get_id());
                let unstored_ids =
                    record_ids.filter(|id| !view.records.get_stored().has_record(id)).collect();
                return Some(Ok(WriteAck {
                    replicas,
                    replica_regions,
                    subject_id,
                    revision,
                    is_duplicate,
                    slots,
                    unstored_ids,
                }));
            }
            match if is_paused { Ok(false) } else { self.validate_plan(context, view, commits) } {
                Ok(true) => {
                    self.phase = Phase::Committing;
                    self.deadline.record_quorum(context.now);
                    return None;
                }
                Ok(false) => {}
                Err(error) => return Some(Err(error)),
            }
        }
        self.deadline.record_quorum(self.find_quorum_time(context.now));
        if self.deadline.is_recovering(context.now) {
            return None;
        }
        if let Some(gone) = self.find_gone_blobs(context.now, view) {
            return Some(Err(WriteError::PayloadsGone(gone)));
        }
        let has_failed = self.deadline.has_expired(context.now)
            || self.has_unreplaced_failure(context.now)
            || self.are_too_many_disks_full(context.now, view)
            || node_ids.is_empty() && self.has_lost_upload(context, view)
            || context.now > self.last_progress + PROGRESS_TIMEOUT + 4 * self.get_disk_time();
        has_failed.then_some(Err(match self.phase {
            Phase::Committing => WriteError::OutcomeUnknown { committed_count: node_ids.len() },
            _ if self.is_space_the_cause(context.now) => {
                WriteError::DiskFull { full_count: self.full_node_ids.len() }
            }
            _ if self.is_base_unavailable(context, view) => WriteError::BaseUnavailable,
            _ => WriteError::Refused { available_count: node_ids.len() },
        }))
    }

    fn is_base_unavailable(&self, context: &Context, view: WriteView) -> bool {
        self.plan.base.map(|base| base.get_payload_id()).is_some_and(|base_id| {
            view.transfers.get_blob(&base_id).is_some()
                && view.transfers.is_idle(view.blobs, context.now, &base_id, GONE_TIMEOUT)
                && !view.transfers.is_disk_the_cause(&base_id)
        })
    }

    /// A write that cannot succeed ends at once, since other writes may be waiting for its space. An
    /// unpin can still succeed with exempt replicas.
    fn are_too_many_disks_full(&self, now: Duration, view: WriteView) -> bool {
        let is_candidate = |(_, identity, is_live): &(u64, &Identity, bool)| {
            *is_live && !identity.is_ephemeral() && !self.full_node_ids.contains(&identity.node_id)
        };
        let members = view.peers.get_membership().iter_members();
        self.phase == Phase::Preparing
            && !self.allows_exemptions()
            && !self.full_node_ids.is_empty()
            && self.is_space_the_cause(now)
            && members.filter(is_candidate).nth(REPLICA_COUNT - 1).is_none()
    }

    /// A failed fsync deletes the upload, so replicas that have not received it would wait in vain.
    fn has_lost_upload(&self, context: &Context, view: WriteView) -> bool {
        let has_failed_locally = self.replicas.first().is_some_and(|local| {
            local.status == ReplicaStatus::Failed
                && context.now > local.selected_at + QUORUM_TIMEOUT
        });
        self.phase == Phase::Preparing
            && has_failed_locally
            && self
                .request
                .list_uploaded_blobs()
                .iter()
                .any(|blob| !view.blobs.is_held(&blob.get_payload_id()))
    }

    pub(super) fn poll_replicas(&mut self, context: &mut Context, view: WriteView) {
        for replica in &mut self.replicas {
            // Without blobs, a replica is prepared on receipt, so `Commit` can follow `Prepare` at once.
            let is_prepared = replica.status == ReplicaStatus::Prepared || !replica.has_blobs;
            let is_commit_due = self.phase == Phase::Committing && is_prepared;
            let is_first_commit = is_commit_due && !replica.has_commit;
            let has_ended =
                matches!(replica.status, ReplicaStatus::Committed | ReplicaStatus::Failed);
            if has_ended || !is_first_commit && context.now < replica.last_poll + POLL_INTERVAL {
                continue;
            }
            replica.last_poll = context.now;
            if is_first_commit {
                replica.has_commit = true;
                replica.last_progress = context.now;
            }
            if is_commit_due {
                context.retain_link(replica.link);
                let (poll_ms, records) =
                    (context.now.as_millis() as u64, self.plan.records.clone());
                let message = Message::Commit { write_id: self.id, poll_ms, records };
                view.links.send_message(context, replica.link, message);
            } else {
                send_prepare(context, view, self.id, &self.plan, replica);
            }
        }
    }

    /// The earlier answers of a replica that has failed do not postpone the refusal.
    fn has_unreplaced_failure(&self, now: Duration) -> bool {
        let is_overdue = |replica: &Replica| now > replica.selected_at + QUORUM_TIMEOUT;
        if self.phase != Phase::Preparing || !self.replicas.first().is_some_and(is_overdue) {
            return false;
        }
        let remaining = self.iter_counted_replicas().filter(|replica| {
            replica.status != ReplicaStatus::Failed
                || replica.last_answer.is_some_and(|time| now < time + REPLACEMENT_TIMEOUT)
        });
        remaining.map(|replica| replica.node_id).collect::<BTreeSet<_>>().len() < REPLICA_COUNT
    }

    /// Returns whether the write would have had a quorum with the nodes whose disks are full, and has
    /// none without them.
    fn is_space_the_cause(&self, now: Duration) -> bool {
        let working = self.iter_counted_replicas().filter(|replica| {
            replica.status != ReplicaStatus::Failed && replica.last_answer.is_some()
        });
        let mut node_ids = self.full_node_ids.clone();
        node_ids.extend(working.clone().map(|replica| replica.node_id));
        let answering = working.filter(|replica| {
            now <= replica.answered_poll.unwrap_or_default() + QUORUM_TIMEOUT
                && !self.full_node_ids.contains(&replica.node_id)
        });
        let answering_ids = BTreeSet::from_iter(answering.map(|replica| replica.node_id));
        !self.full_node_ids.is_empty()
            && node_ids.len() >= REPLICA_COUNT
            && answering_ids.len() < REPLICA_COUNT
    }

    /// Returns the distinct nodes that have finished the phase, and whether they span regions. The first
    /// holds the blobs, and without such a node they are no quorum.
    fn list_finished_nodes(&self) -> (Vec<Hash>, bool) {
        let finished =
            || self.iter_counted_replicas().filter(|replica| self.has_finished_phase(replica));
        let holder = finished().find(|replica| replica.holds_blobs());
        let first_region = holder.map(|replica| &replica.region);
        let remote = finished().find(|replica| Some(&replica.region) != first_region);
        let mut node_ids = Vec::new();
        for replica in holder.into_iter().chain(remote).chain(finished()) {
            if !node_ids.contains(&replica.node_id) {
                node_ids.push(replica.node_id);
            }
        }
        if holder.is_none() {
            node_ids.truncate(REPLICA_COUNT - 1);
        }
        (node_ids, remote.is_some())
    }

    fn list_regions(&self, node_ids: &[Hash]) -> Vec<String> {
        let named = self.replicas.iter().filter(|replica| {
            self.has_finished_phase(replica) && node_ids.contains(&replica.node_id)
        });
        let regions: BTreeSet<_> = named.map(|replica| replica.region.to_string()).collect();
        regions.into_iter().collect()
    }

    /// Returns the third latest of the times at which distinct nodes were sent a poll that they answered.
    fn find_quorum_time(&self, now: Duration) -> Duration {
        let get_time = |replica: &Replica| match replica.status {
            ReplicaStatus::Committed => Some(now),
            ReplicaStatus::Failed => None,
            _ => replica.answered_poll,
        };
        let mut answers: Vec<_> = self
            .iter_counted_replicas()
            .filter_map(|replica| Some((get_time(replica)?, replica.node_id)))
            .collect();
        answers.sort_unstable_by(|left, right| right.cmp(left));
        let mut seen = BTreeSet::new();
        let third =
            answers.into_iter().filter(|(_, node_id)| seen.insert(*node_id)).nth(REPLICA_COUNT - 1);
        third.map_or(Duration::ZERO, |(time, _)| time)
    }
}

pub(super) fn send_prepare(
    context: &mut Context,
    view: WriteView,
    write_id: RequestId,
    plan: &Plan,
    replica: &Replica,
) {
    let link = replica.link;
    context.retain_link(link);
    let poll_ms = context.now.as_millis() as u64;
    let (mut blobs, guard) = (plan.blobs.clone(), plan.guard.clone());
    blobs.iter_mut().for_each(|leased| leased.is_awaited &= !replica.is_exempt);
    let message = Message::Prepare { write_id, poll_ms, blobs, guard };
    view.links.send_message(context, link, message);
    // Answering the replica's `Want` in advance saves a round trip.
    let uploads = plan.blobs.iter().filter(|leased| leased.must_reverify && link != LinkId::LOCAL);
    let WriteView { peers, links, blobs, is_caught_up, .. } = view;
    let transfer_view = TransferView { peers, links, blobs, is_caught_up };
    let payload_ids = uploads.map(|leased| leased.blob.get_payload_id());
    if let Some(message) = view.transfers.create_have_message(transfer_view, link, payload_ids) {
        links.send_message(context, link, message);
    }
}

impl Replica {
    /// Notes the progress of `status`, and returns whether it only repeats earlier progress of the node.
    fn record_repetition(
        &self,
        now: Duration,
        history: &mut ProgressHistory,
        status: ReplicaStatus,
    ) -> bool {
        let ReplicaStatus::Preparing { progress } = status else { return false };
        let previous = match self.status {
            ReplicaStatus::Preparing { progress } => progress,
            _ => 0,
        };
        history.record_progress(now, self.last_answer.map(|_| previous), progress)
    }
}

/// A failure is no progress, or replicas that keep reconnecting would prolong a stuck write forever.
fn is_progress(before: ReplicaStatus, after: ReplicaStatus, has_answered_before: bool) -> bool {
    match (before, after) {
        (_, ReplicaStatus::Failed) => false,
        // A file that fails to decode is fetched again, which may repeat without an end.
        (ReplicaStatus::Decoding, ReplicaStatus::Preparing { .. })
        | (_, ReplicaStatus::Decoding) => false,
        (ReplicaStatus::Preparing { progress: before }, ReplicaStatus::Preparing { progress }) => {
            progress > before && has_answered_before
        }
        _ => before != after,
    }
}

#[cfg(test)]
mod tests {
    use super::{ReplicaStatus::*, is_progress};

    #[test]
    fn a_replica_that_fails_and_reconnects_makes_no_progress() {
        assert!(!is_progress(Preparing { progress: 48 }, Failed, true));
        assert!(!is_progress(Preparing { progress: 0 }, Preparing { progress: 48 }, false));
        assert!(is_progress(Preparing { progress: 48 }, Preparing { progress: 49 }, true));
        assert!(is_progress(Preparing { progress: 0 }, Prepared, false));
    }
}
