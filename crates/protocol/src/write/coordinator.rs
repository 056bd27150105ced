//! Drives one write through its two phases, and replaces replicas that are slow or have failed.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use mergemesh_types::Hash;
use rand::RngExt;

use super::{REPLICA_COUNT, WriteAck, WriteError, WriteRequest, plan::Plan};
use crate::{Core, Effect, LinkId, Message, RequestId, message::ReplicaStatus};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A replica without progress for this long, plus time for its round trips and disk, is hedged.
const HEDGE_DELAY: Duration = Duration::from_millis(300);
const NOMINAL_DISK_BYTES_PER_SECOND: f64 = 100e6;
/// The write fails after this long without three nodes that answer, within the documented 5 s.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(4);
/// Past the quorum timeout, a replica that fails in phase one must be replaced within this time.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_millis(750);
/// The write fails after this long, plus disk time, in which no replica made progress.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// A complete quorum in one region waits this long for a silent replica in another.
const SECOND_REGION_TIMEOUT: Duration = Duration::from_millis(1500);
const DIAL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_REPLICAS: usize = 24;

pub(crate) struct Write {
    pub(super) request: WriteRequest,
    phase: Phase,
    plan: Plan,
    replicas: Vec<Replica>,
    /// The start of the phase, or the last time at which three nodes were known to take part.
    last_quorum_answer: Duration,
    /// When the current phase first had a quorum, in whichever regions.
    quorum_time: Option<Duration>,
    next_dial: Duration,
    /// When the status of any replica last changed.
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
}

impl Write {
    fn has_finished_phase(&self, replica: &Replica) -> bool {
        replica.status == ReplicaStatus::Committed
            || replica.status == ReplicaStatus::Prepared && self.phase == Phase::Preparing
    }

    fn get_disk_time(&self) -> Duration {
        let size: u64 = self.request.list_uploaded_blobs().iter().map(|blob| blob.size).sum();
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

    fn get_last_quorum_answer(&self, now: Duration) -> Duration {
        let get_time = |replica: &Replica| match replica.status {
            ReplicaStatus::Committed => Some(now),
            ReplicaStatus::Failed => None,
            _ => replica.last_answer,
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
    pub(crate) fn start_write(&mut self, request_id: RequestId, request: WriteRequest) {
        let plan = if self.is_caught_up() {
            self.plan_write(&request)
        } else {
            Err(WriteError::CatchingUp)
        };
        let needs_refresh = match &plan {
            Ok(_) => request.needs_refresh(),
            Err(error) => error.may_be_stale(),
        };
        let write = Write {
            request,
            phase: Phase::Refreshing,
            plan: Plan::default(),
            replicas: Vec::new(),
            last_quorum_answer: self.now,
            quorum_time: None,
            next_dial: self.now,
            last_progress: self.now,
        };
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
        status: ReplicaStatus,
    ) {
        let Some(write) = self.writes.get_mut(&write_id) else { return };
        let Some(replica) = write.replicas.iter_mut().find(|replica| replica.link == link) else {
            return;
        };
        let is_progress = match (replica.status, status) {
            (ReplicaStatus::Committed | ReplicaStatus::Failed, _) => return,
            (
                ReplicaStatus::Preparing { progress: before },
                ReplicaStatus::Preparing { progress },
            ) => progress > before && replica.last_answer.is_some(),
            (before, after) => before != after,
        };
        replica.status = status;
        replica.last_answer = Some(self.now);
        if is_progress {
            replica.last_progress = self.now;
            write.last_progress = self.now;
        }
        self.advance_write(write_id);
    }

    pub(crate) fn fail_link_replicas(&mut self, link: LinkId) {
        for write_id in self.writes.keys().copied().collect::<Vec<_>>() {
            self.handle_replica_status(link, write_id, ReplicaStatus::Failed);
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
        let (node_ids, spans_regions) = write.list_finished_nodes();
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
            write.last_quorum_answer = self.now;
            return None;
        }
        write.last_quorum_answer =
            write.last_quorum_answer.max(write.get_last_quorum_answer(self.now));
        let has_failed = self.now > write.last_quorum_answer + QUORUM_TIMEOUT
            || write.has_unreplaced_failure(self.now)
            || node_ids.is_empty() && self.has_lost_upload(write)
            || self.now > write.last_progress + PROGRESS_TIMEOUT + 4 * write.get_disk_time();
        has_failed.then_some(Err(match write.phase {
            Phase::Committing => WriteError::OutcomeUnknown { committed_count: node_ids.len() },
            _ => WriteError::Refused { available_count: node_ids.len() },
        }))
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

    /// Returns whether a quorum within one region should wait for a replica in another.
    fn is_second_region_likely(&self, write: &Write, quorum_time: Duration) -> bool {
        let finished = write.replicas.iter().find(|replica| write.has_finished_phase(replica));
        let Some(region) = finished.map(|replica| &replica.region) else { return false };
        let others = || write.replicas.iter().filter(|replica| replica.region != *region);
        let is_working = others().any(|replica| {
            replica.status != ReplicaStatus::Failed
                && replica.last_answer.is_some_and(|time| self.now < time + SECOND_REGION_TIMEOUT)
                && self.now < replica.last_progress + QUORUM_TIMEOUT + 4 * write.get_disk_time()
        });
        // Phase two does not wait again for a region that phase one has given up on.
        let was_given_up =
            write.phase == Phase::Committing && !others().any(|replica| replica.has_commit);
        let may_answer = self.now < quorum_time + SECOND_REGION_TIMEOUT
            && self.iter_members().any(|(identity, is_live)| is_live && identity.region != *region);
        !was_given_up && (is_working || may_answer)
    }

    fn is_replica_on_schedule(&self, write: &Write, replica: &Replica) -> bool {
        let network_time = HEDGE_DELAY + 4 * self.links.get_round_trip(replica.link);
        let is_silent = self.now
            > replica.last_answer.unwrap_or(replica.selected_at) + POLL_INTERVAL + network_time;
        let is_stuck = self.now > replica.last_progress + network_time + write.get_disk_time();
        // A replica that makes progress is still hedged if a peer finished in a third of its time.
        let is_outpaced = write.replicas.iter().any(|other| {
            let duration = other.last_progress - other.selected_at;
            other.link != LinkId::LOCAL
                && other.status == ReplicaStatus::Prepared
                && other.is_remote_region >= replica.is_remote_region
                && self.now > replica.selected_at + 3 * duration + network_time
                && write.phase == Phase::Preparing
        });
        match replica.status {
            ReplicaStatus::Failed => false,
            ReplicaStatus::Committed => true,
            _ => !is_silent && (write.has_finished_phase(replica) || !is_stuck && !is_outpaced),
        }
    }

    /// Keeps three distinct nodes in two regions on schedule.
    fn add_replicas(&mut self, write_id: RequestId, write: &mut Write) {
        let now = self.now;
        loop {
            let on_schedule = || {
                write.replicas.iter().filter(|replica| self.is_replica_on_schedule(write, replica))
            };
            let node_count =
                on_schedule().map(|replica| replica.node_id).collect::<BTreeSet<_>>().len();
            let first_region = on_schedule().next().map(|replica| replica.region.clone());
            let lacks_region =
                on_schedule().all(|replica| Some(&replica.region) == first_region.as_ref());
            let is_short = node_count < REPLICA_COUNT;
            if !is_short && !lacks_region || write.replicas.len() >= MAX_REPLICAS {
                return;
            }
            let link = if write.replicas.is_empty() {
                Some(LinkId::LOCAL)
            } else {
                let elsewhere = lacks_region
                    .then(|| self.select_replica(write, first_region.as_ref()))
                    .flatten();
                elsewhere.or_else(|| is_short.then(|| self.select_replica(write, None)).flatten())
            };
            let Some(link) = link else {
                if now >= write.next_dial {
                    write.next_dial = now + DIAL_INTERVAL;

                    self.dial_random_member(|identity, is_live| {
                        is_live && (is_short || Some(&identity.region) != first_region.as_ref())
                    });
                }
                return;
            };
            self.counters.hedged_replicas += u64::from(write.replicas.len() >= REPLICA_COUNT);
            let state = self.links.open.get(&link);
            let identity = state.map_or(&self.config.identity, |state| &state.peer);
            write.replicas.push(Replica {
                link,
                node_id: identity.node_id,
                region: identity.region.clone(),
                is_remote_region: state.is_some_and(|state| state.is_remote_region),
                status: ReplicaStatus::Preparing { progress: 0 },
                has_commit: false,
                selected_at: now,
                last_poll: now,
                last_progress: now,
                last_answer: None,
            });
            self.send_prepare(write_id, &write.plan, link);
        }
    }

    /// Returns the best unused peer: in this region before others, and then the nearest.
    fn select_replica(
        &mut self,
        write: &Write,
        excluded_region: Option<&Arc<str>>,
    ) -> Option<LinkId> {
        let mut best = None;
        for (id, link) in &self.links.open {
            // A node whose link failed may be asked again over a new link.
            let is_used = write.replicas.iter().any(|replica| {
                replica.link == *id
                    || replica.node_id == link.peer.node_id
                        && replica.status != ReplicaStatus::Failed
            });
            let is_eligible =
                link.is_peer_caught_up && excluded_region != Some(&link.peer.region) && !is_used;
            let is_quiet = link.is_quiet(self.now);
            // Round trips within 10 ms count as equal, so that the load spreads.
            let distance = link.round_trip.map_or(u128::MAX, |time| time.as_millis() / 10);
            let distance = if link.is_remote_region { distance } else { 0 };
            let rank = (is_quiet, link.is_remote_region, distance, self.rng.random::<u32>(), *id);
            if is_eligible && best.is_none_or(|best| rank < best) {
                best = Some(rank);
            }
        }
        best.map(|rank| rank.4)
    }

    fn send_prepare(&mut self, write_id: RequestId, plan: &Plan, link: LinkId) {
        self.links.retain_link(link, self.now);
        self.send(link, Message::Prepare { write_id, blobs: plan.blobs.clone() });
        // Answering the replica's `Want` in advance saves a round trip.
        let uploads =
            plan.blobs.iter().filter(|leased| leased.must_reverify && link != LinkId::LOCAL);
        self.handle_want(link, &uploads.map(|leased| leased.blob.hash).collect::<Vec<_>>());
    }

    fn poll_replicas(&mut self, write_id: RequestId, write: &mut Write) {
        for replica in &mut write.replicas {
            let is_commit_due =
                write.phase == Phase::Committing && replica.status == ReplicaStatus::Prepared;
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
                    Message::Commit { write_id, records: write.plan.records.clone() },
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
