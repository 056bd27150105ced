//! Drives one write through its two phases.

mod deadline;
mod defects;
mod selection;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use mergemesh_types::Hash;

use self::deadline::Deadline;
pub(super) use self::deadline::QUORUM_TIMEOUT;
use super::{REPLICA_COUNT, WriteAck, WriteError, WriteRequest, plan::Plan};
use crate::{Core, Effect, Identity, LinkId, Message, RequestId, message::ReplicaStatus};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const NOMINAL_DISK_BYTES_PER_SECOND: f64 = 100e6;
/// Past the quorum timeout, a replica that fails in phase one must be replaced within this time.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_millis(750);
/// The write fails after this long, plus disk time, in which no replica made progress.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// A replica that defers a retraction makes progress, unless its merge takes this long and is hung.
const MAX_DEFERRAL_TIME: Duration = Duration::from_secs(600);

pub(crate) struct Write {
    pub(super) request: WriteRequest,
    phase: Phase,
    plan: Plan,
    replicas: Vec<Replica>,
    /// The replicas that have failed because their disks are full.
    full_node_ids: BTreeSet<Hash>,
    deadline: Deadline,
    /// When the current phase first had a quorum, in whichever regions.
    quorum_time: Option<Duration>,
    next_dial: Duration,
    /// When any replica last made progress.
    last_progress: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Refreshing,
    Preparing,
    Committing,
}

struct Replica {
    link: LinkId,
    node_id: Hash,
    region: Arc<str>,
    is_remote_region: bool,
    status: ReplicaStatus,
    has_commit: bool,
    selected_at: Duration,
    last_poll: Duration,
    last_progress: Duration,
    /// The last answer other than a failure.
    last_answer: Option<Duration>,
    /// When the latest poll that it has answered was sent.
    answered_poll: Option<Duration>,
}

/// A failure is no progress, or replicas that keep reconnecting would prolong a stuck write forever.
fn is_progress(before: ReplicaStatus, after: ReplicaStatus, has_answered_before: bool) -> bool {
    match (before, after) {
        (_, ReplicaStatus::Failed) => false,
        (ReplicaStatus::Preparing { progress: before }, ReplicaStatus::Preparing { progress }) => {
            progress > before && has_answered_before
        }
        _ => before != after,
    }
}

impl Write {
    fn new(request: WriteRequest, now: Duration, last_quorum_time: Duration) -> Self {
        Self {
            request,
            phase: Phase::Refreshing,
            plan: Plan::default(),
            replicas: Vec::new(),
            full_node_ids: BTreeSet::new(),
            deadline: Deadline::new(now, last_quorum_time),
            quorum_time: None,
            next_dial: now,
            last_progress: now,
        }
    }

    fn has_finished_phase(&self, replica: &Replica) -> bool {
        replica.status == ReplicaStatus::Committed
            || replica.status == ReplicaStatus::Prepared && self.phase == Phase::Preparing
    }

    fn get_disk_time(&self) -> Duration {
        let size: u64 = self.request.list_uploaded_blobs().iter().map(|blob| blob.size).sum();
        let size = size.saturating_add(self.plan.recalled.total_size);
        Duration::from_secs_f64(size as f64 / NOMINAL_DISK_BYTES_PER_SECOND)
    }

    /// Returns the distinct nodes that have finished the phase, and whether they span regions.
    fn list_finished_nodes(&self) -> (Vec<Hash>, bool) {
        let finished = || self.replicas.iter().filter(|replica| self.has_finished_phase(replica));
        let first_region = finished().next().map(|replica| &replica.region);
        let remote = finished().find(|replica| Some(&replica.region) != first_region);
        let mut node_ids = Vec::new();
        for replica in finished().take(1).chain(remote).chain(finished()) {
            if !node_ids.contains(&replica.node_id) {
                node_ids.push(replica.node_id);
            }
        }
        (node_ids, remote.is_some())
    }

    /// The earlier answers of a replica that has failed do not postpone the refusal.
    fn has_unreplaced_failure(&self, now: Duration) -> bool {
        let is_overdue = |replica: &Replica| now > replica.selected_at + QUORUM_TIMEOUT;
        if self.phase != Phase::Preparing || !self.replicas.first().is_some_and(is_overdue) {
            return false;
        }
        let remaining = self.replicas.iter().filter(|replica| {
            replica.status != ReplicaStatus::Failed
                || replica.last_answer.is_some_and(|time| now < time + REPLACEMENT_TIMEOUT)
        });
        remaining.map(|replica| replica.node_id).collect::<BTreeSet<_>>().len() < REPLICA_COUNT
    }

    /// Returns whether the write would have had a quorum with the nodes whose disks are full.
    fn is_space_the_cause(&self) -> bool {
        let working = self.replicas.iter().filter(|replica| {
            replica.status != ReplicaStatus::Failed && replica.last_answer.is_some()
        });
        let mut node_ids = self.full_node_ids.clone();
        node_ids.extend(working.map(|replica| replica.node_id));
        !self.full_node_ids.is_empty() && node_ids.len() >= REPLICA_COUNT
    }

    /// Returns the third latest of the times that `select_time` gives for distinct nodes.
    fn find_quorum_time(
        &self,
        now: Duration,
        select_time: fn(&Replica) -> Option<Duration>,
    ) -> Duration {
        let get_time = |replica: &Replica| match replica.status {
            ReplicaStatus::Committed => Some(now),
            ReplicaStatus::Failed => None,
            _ => select_time(replica),
        };
        let mut answers: Vec<_> = self
            .replicas
            .iter()
            .filter_map(|replica| Some((get_time(replica)?, replica.node_id)))
            .collect();
        answers.sort_unstable_by(|left, right| right.cmp(left));
        let mut seen = BTreeSet::new();
        let third =
            answers.into_iter().filter(|(_, node_id)| seen.insert(*node_id)).nth(REPLICA_COUNT - 1);
        third.map_or(Duration::ZERO, |(time, _)| time)
    }
}

impl Core {
    pub(crate) fn start_write(
        &mut self,
        request_id: RequestId,
        request: WriteRequest,
        upload_time: Duration,
    ) {
        let plan = if self.is_caught_up() {
            self.plan_write(&request)
        } else {
            Err(WriteError::CatchingUp)
        };
        let needs_refresh = match &plan {
            Ok(_) => request.needs_refresh(),
            Err(error) => error.may_be_stale(),
        };
        let last_quorum_time = self.get_quorum_contact().max(self.now.saturating_sub(upload_time));
        let write = Write::new(request, self.now, last_quorum_time);
        if needs_refresh {
            self.writes.insert(request_id, write);
            self.start_refresh(request_id, true);
        } else {
            self.start_preparing(request_id, write, plan);
        }
    }

    /// Continues a write after `answer_count` peers have answered its refresh.
    pub(crate) fn resume_write(&mut self, request_id: RequestId, answer_count: usize) {
        let Some(write) = self.writes.remove(&request_id) else { return };
        let plan = self.plan_write(&write.request).map_err(|error| {
            let is_isolated = error.may_be_stale() && answer_count + 1 < REPLICA_COUNT;
            if is_isolated {
                WriteError::Refused { available_count: answer_count + 1 }
            } else {
                error
            }
        });
        self.start_preparing(request_id, write, plan);
    }

    fn start_preparing(
        &mut self,
        request_id: RequestId,
        write: Write,
        plan: Result<Plan, WriteError>,
    ) {
        match plan {
            Ok(plan) => {
                for blob in write.request.list_uploaded_blobs() {
                    self.offer_blob(blob);
                }
                self.writes.insert(request_id, Write { phase: Phase::Preparing, plan, ..write });
                self.advance_write(request_id);
            }
            Err(error) => self.finish_write(request_id, write, Err(error)),
        }
    }

    pub(crate) fn handle_replica_status(
        &mut self,
        link: LinkId,
        write_id: RequestId,
        poll_ms: u64,
        status: ReplicaStatus,
    ) {
        let Some(write) = self.writes.get_mut(&write_id) else { return };
        let Some(replica) = write.replicas.iter_mut().find(|replica| replica.link == link) else {
            return;
        };
        if matches!(replica.status, ReplicaStatus::Committed | ReplicaStatus::Failed) {
            return;
        }
        let is_full = status == ReplicaStatus::DiskFull;
        write.full_node_ids.extend(is_full.then_some(replica.node_id));
        let status = if is_full { ReplicaStatus::Failed } else { status };
        let is_progress = is_progress(replica.status, status, replica.last_answer.is_some());
        replica.status = status;
        replica.last_answer = Some(self.now);
        let poll_time = Duration::from_millis(poll_ms).min(replica.last_poll);
        replica.answered_poll = replica.answered_poll.max(Some(poll_time));
        if is_progress {
            replica.last_progress = self.now;
        }
        if is_progress
            || status == ReplicaStatus::Deferred
                && self.now < replica.selected_at + MAX_DEFERRAL_TIME
        {
            write.last_progress = self.now;
        }
        self.advance_write(write_id);
    }

    pub(crate) fn fail_link_replicas(&mut self, link: LinkId) {
        for write_id in self.writes.keys().copied().collect::<Vec<_>>() {
            self.handle_replica_status(link, write_id, 0, ReplicaStatus::Failed);
        }
    }

    pub(crate) fn tick_writes(&mut self) {
        for write_id in self.writes.keys().copied().collect::<Vec<_>>() {
            self.advance_write(write_id);
        }
    }

    fn advance_write(&mut self, write_id: RequestId) {
        let Some(mut write) = self.writes.remove(&write_id) else { return };
        match self.check_write(&mut write) {
            Some(result) => self.finish_write(write_id, write, result),
            None => {
                if write.phase != Phase::Refreshing {
                    self.add_replicas(write_id, &mut write);
                    self.poll_replicas(write_id, &mut write);
                }
                self.writes.insert(write_id, write);
            }
        }
    }

    /// Moves the write to its next phase if it can, and returns its result if it has one.
    fn check_write(&mut self, write: &mut Write) -> Option<Result<WriteAck, WriteError>> {
        write.deadline.record_check(self.now);
        let (mut node_ids, spans_regions) = write.list_finished_nodes();
        defects::add_unconfirmed_replica(&mut node_ids, || {
            self.iter_members().map(|member| member.0.node_id)
        });
        if let Some(&replicas) = node_ids.first_chunk::<REPLICA_COUNT>() {
            let quorum_time = *write.quorum_time.get_or_insert(self.now);
            if !spans_regions && self.is_second_region_likely(write, quorum_time) {
                return None;
            } else if write.phase == Phase::Committing {
                let Plan { subject_id, revision, is_duplicate, .. } = write.plan;
                return Some(Ok(WriteAck { replicas, subject_id, revision, is_duplicate }));
            }
            // Records that arrived during phase one may refuse the write, or make it a duplicate.
            write.plan = match self.plan_write(&write.request) {
                Ok(plan) => plan,
                Err(error) => return Some(Err(error)),
            };
            write.phase = Phase::Committing;
            write.quorum_time = None;
            write.deadline.record_quorum(self.now, self.now);
            return None;
        }
        write.deadline.record_quorum(
            write.find_quorum_time(self.now, |replica| replica.answered_poll),
            write.find_quorum_time(self.now, |replica| replica.last_answer),
        );
        if write.deadline.is_recovering(self.now) {
            return None;
        }
        // A failed replica holds no lease, and so fetches nothing.
        let local = write.replicas.first().filter(|local| {
            write.phase == Phase::Preparing
                && matches!(local.status, ReplicaStatus::Preparing { .. })
        });
        if let Some(gone) =
            local.and_then(|local| self.find_gone_blobs(&write.plan, local.selected_at))
        {
            return Some(Err(WriteError::PayloadsGone(gone)));
        }
        let has_failed = write.deadline.has_expired(self.now, write.phase != Phase::Committing)
            || write.has_unreplaced_failure(self.now)
            || self.are_too_many_disks_full(write)
            || node_ids.is_empty() && self.has_lost_upload(write)
            || self.now > write.last_progress + PROGRESS_TIMEOUT + 4 * write.get_disk_time();
        has_failed.then_some(Err(match write.phase {
            Phase::Committing => WriteError::OutcomeUnknown { committed_count: node_ids.len() },
            _ if write.is_space_the_cause() => {
                WriteError::DiskFull { full_count: write.full_node_ids.len() }
            }
            _ => WriteError::Refused { available_count: node_ids.len() },
        }))
    }

    /// A write that cannot succeed ends at once, since other writes may be waiting for its space.
    fn are_too_many_disks_full(&self, write: &Write) -> bool {
        let is_candidate = |(identity, is_live): &(&Identity, bool)| {
            *is_live && !write.full_node_ids.contains(&identity.node_id)
        };
        write.phase == Phase::Preparing
            && !write.full_node_ids.is_empty()
            && write.is_space_the_cause()
            && self.iter_members().filter(is_candidate).nth(REPLICA_COUNT - 1).is_none()
    }

    /// A failed fsync deletes the upload, so replicas that have not received it would wait in vain.
    fn has_lost_upload(&self, write: &Write) -> bool {
        let has_failed_locally = write.replicas.first().is_some_and(|local| {
            local.status == ReplicaStatus::Failed && self.now > local.selected_at + QUORUM_TIMEOUT
        });
        write.phase == Phase::Preparing
            && has_failed_locally
            && write
                .request
                .list_uploaded_blobs()
                .iter()
                .any(|blob| !self.blobs.is_held(&blob.hash))
    }

    fn send_prepare(&mut self, write_id: RequestId, plan: &Plan, link: LinkId) {
        self.links.retain_link(link, self.now);
        let poll_ms = self.now.as_millis() as u64;
        self.send(link, Message::Prepare { write_id, poll_ms, blobs: plan.blobs.clone() });
        // Answering the replica's `Want` in advance saves a round trip.
        let uploads =
            plan.blobs.iter().filter(|leased| leased.must_reverify && link != LinkId::LOCAL);
        self.handle_want(link, &uploads.map(|leased| leased.blob.hash).collect::<Vec<_>>());
    }

    fn poll_replicas(&mut self, write_id: RequestId, write: &mut Write) {
        for replica in &mut write.replicas {
            let is_commit_due = write.phase == Phase::Committing
                && matches!(replica.status, ReplicaStatus::Prepared | ReplicaStatus::Deferred);
            let is_first_commit = is_commit_due && !replica.has_commit;
            let has_ended =
                matches!(replica.status, ReplicaStatus::Committed | ReplicaStatus::Failed);
            if has_ended || !is_first_commit && self.now < replica.last_poll + POLL_INTERVAL {
                continue;
            }
            replica.last_poll = self.now;
            if is_first_commit {
                replica.has_commit = true;
                replica.last_progress = self.now;
            }
            if is_commit_due {
                self.links.retain_link(replica.link, self.now);
                self.send(
                    replica.link,
                    Message::Commit {
                        write_id,
                        poll_ms: self.now.as_millis() as u64,
                        records: write.plan.records.clone(),
                    },
                );
            } else {
                self.send_prepare(write_id, &write.plan, replica.link);
            }
        }
    }

    fn finish_write(
        &mut self,
        write_id: RequestId,
        write: Write,
        result: Result<WriteAck, WriteError>,
    ) {
        for replica in &write.replicas {
            if !replica.has_commit && replica.status != ReplicaStatus::Failed {
                self.send(replica.link, Message::Release { write_id });
            }
        }
        for blob in write.request.list_uploaded_blobs() {
            self.finish_own_offers(blob.hash, result.is_err() && write.phase != Phase::Committing);
            self.release_blob(blob.hash);
        }
        self.emit(Effect::WriteFinished { request_id: write_id, result });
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
