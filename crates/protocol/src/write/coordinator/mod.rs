//! The writes that clients have sent to this node.

mod deadline;
mod defects;
mod exemptions;
mod lost_blobs;
mod phases;
mod progress;
mod reservation;
mod retraction_pauses;
mod selection;
mod validation;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use mergemesh_crdt::Record;
use mergemesh_types::{BlobRef, Hash, PayloadId, is_ephemeral_node_id};

pub(crate) use self::selection::select_intended_replicas;
use self::{
    deadline::Deadline,
    progress::ProgressHistory,
    reservation::Reservation,
    retraction_pauses::RetractionPauses,
    validation::{PendingCommits, RefreshState, Validation},
};
use super::{
    WriteView,
    error::WriteError,
    plan::{Plan, Planner},
    request::{TeamRequest, WriteAck, WriteRequest, WriteToken},
    tuning::{MAX_RETRACTION_DELAY, NOMINAL_DISK_BYTES_PER_SECOND, QUORUM_TIMEOUT},
};
use crate::{
    LinkId, Message, REPLICA_COUNT, RequestId,
    context::Context,
    peers::{Links, MemberFilter, Peers},
    wire::{ReplicaStatus, ReservationStatus},
};

#[derive(Default)]
pub(crate) struct Coordinator {
    writes: BTreeMap<RequestId, Write>,
    pub retraction_pauses: RetractionPauses,
}

/// What a write needs next.
#[derive(Debug)]
#[must_use]
pub(crate) enum WriteOutput {
    /// Fetch the peers' records, and then call [`Coordinator::resume_write`].
    NeedsRefresh,
    /// Offer `uploads` to the fleet, and then call [`Coordinator::advance_write`].
    Planned {
        uploads: Vec<BlobRef>,
        team_id: u64,
    },
    /// Dial a member that matches `dial`, and then call [`Coordinator::poll_replicas`].
    Running {
        dial: Option<MemberFilter>,
    },
    Finished(FinishedWrite),
}

#[derive(Debug)]
pub(crate) struct FinishedWrite {
    pub result: Result<WriteAck, WriteError>,
    /// The blobs that the write no longer protects.
    pub uploads: Vec<BlobRef>,
    /// Whether it failed before phase two, so that no record of it exists.
    pub is_refused: bool,
}

struct Write {
    id: RequestId,
    request: WriteRequest,
    token: Option<WriteToken>,
    start_time: Duration,
    phase: Phase,
    plan: Plan,
    /// The first is this node. If that is ephemeral, it leases the blobs and stores the records like the
    /// others, but [`Self::iter_counted_replicas`] omits it.
    replicas: Vec<Replica>,
    /// The replicas that have failed because their disks are full.
    full_node_ids: BTreeSet<Hash>,
    /// By node id, since a node becomes a replica again over each new link.
    progress_histories: BTreeMap<Hash, ProgressHistory>,
    validation: Validation,
    /// Until phase two, if the write has a condition.
    reservation: Option<Reservation>,
    deadline: Deadline,
    /// When three nodes had committed, in whichever regions.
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
    /// Whether the `Prepare` that created its lease named any blob.
    has_blobs: bool,
    /// Whether its lease waits for no blob.
    is_exempt: bool,
    /// Its position among the write's hedges, from 1. It is 0 for the first replicas.
    hedge_number: u32,
    selected_at: Duration,
    /// How long it took to finish phase one.
    preparation_time: Option<Duration>,
    last_poll: Duration,
    last_progress: Duration,
    /// When it last made progress, or reported that it waits in a queue that advances.
    last_advance: Duration,
    last_answer: Option<Duration>,
    /// The last answer other than a failure.
    last_acceptance: Duration,
    /// When the latest poll that it has answered was sent.
    answered_poll: Option<Duration>,
}

impl Replica {
    fn is_counted(&self) -> bool {
        !is_ephemeral_node_id(&self.node_id)
    }
}

impl Write {
    fn new(
        id: RequestId,
        request: WriteRequest,
        now: Duration,
        last_quorum_time: Duration,
    ) -> Self {
        Self {
            id,
            request,
            token: None,
            start_time: now,
            phase: Phase::Refreshing,
            plan: Plan::default(),
            replicas: Vec::new(),
            full_node_ids: BTreeSet::new(),
            progress_histories: BTreeMap::new(),
            validation: Validation::default(),
            reservation: None,
            deadline: Deadline::new(now, last_quorum_time),
            quorum_time: None,
            next_dial: now,
            last_progress: now,
        }
    }

    /// Iterates over the replicas that count toward the quorum and the second region.
    fn iter_counted_replicas(&self) -> impl Iterator<Item = &Replica> + Clone {
        self.replicas.iter().filter(|replica| replica.is_counted())
    }

    fn has_finished_phase(&self, replica: &Replica) -> bool {
        replica.status == ReplicaStatus::Committed
            || replica.status == ReplicaStatus::Prepared && self.phase == Phase::Preparing
    }

    /// A write in phase two cannot be stopped, since a replica may have stored it.
    fn is_revoked(&self, view: WriteView) -> bool {
        let revocations = view.records.get_received_revocations();
        let token = self.token.as_ref().filter(|_| self.phase != Phase::Committing);
        token.is_some_and(|it| {
            revocations.is_revoked(&it.token_id, &it.author.team, it.issued_at_ms)
        })
    }

    /// Returns whether this is a new retraction that must stay in phase one.
    fn is_paused(&self, now: Duration, pauses: &RetractionPauses) -> bool {
        let (WriteRequest::Retract { pool_id, .. }
        | WriteRequest::RetractTeam(TeamRequest { pool_id, .. })) = &self.request
        else {
            return false;
        };
        !self.plan.is_duplicate
            && now < self.start_time + MAX_RETRACTION_DELAY
            && pauses.is_paused(now, pool_id)
    }

    /// Returns the time for the canonical size of the write's blobs at `bytes_per_second`.
    fn compute_blob_time(&self, bytes_per_second: f64) -> Duration {
        let size: u64 = self.request.list_uploaded_blobs().iter().map(|blob| blob.size).sum();
        let size = size.saturating_add(self.plan.recalled.total_size);
        Duration::from_secs_f64(size as f64 / bytes_per_second)
    }

    fn get_disk_time(&self) -> Duration {
        self.compute_blob_time(NOMINAL_DISK_BYTES_PER_SECOND)
    }

    fn finish_write(
        mut self,
        context: &mut Context,
        links: &Links,
        result: Result<WriteAck, WriteError>,
    ) -> WriteOutput {
        self.release_reservation(context, links);
        for replica in &self.replicas {
            if !replica.has_commit && replica.status != ReplicaStatus::Failed {
                links.send_message(context, replica.link, Message::Release { write_id: self.id });
            }
        }
        let is_refused = result.is_err() && self.phase != Phase::Committing;
        let result = result.map_err(|error| match error {
            _ if !self.plan.is_duplicate => error,
            // The write has taken effect, with or without its payload.
            WriteError::PayloadsGone(_)
                if self.plan.has_earlier_attempt || self.request.is_deactivation() =>
            {
                WriteError::UnconfirmedDuplicate(Box::new(error))
            }
            _ => error.into_duplicate_error(),
        });
        WriteOutput::Finished(FinishedWrite {
            result,
            uploads: self.request.list_uploaded_blobs(),
            is_refused,
        })
    }
}

impl Coordinator {
    pub fn count_writes(&self) -> usize {
        self.writes.len()
    }

    pub fn is_committing(&self) -> bool {
        self.writes.values().any(|write| write.phase == Phase::Committing)
    }

    pub fn list_write_ids(&self) -> Vec<RequestId> {
        self.writes.keys().copied().collect()
    }

    /// Returns whether a client has uploaded the blob for a write that is in progress.
    pub fn has_upload(&self, payload_id: &PayloadId) -> bool {
        let mut uploads =
            self.writes.values().flat_map(|write| write.request.list_uploaded_blobs());
        uploads.any(|blob| blob.get_payload_id() == *payload_id)
    }

    /// Iterates over the blobs whose absence from the fleet ends or changes a write in progress.
    pub fn iter_recalled_ids(&self) -> impl Iterator<Item = PayloadId> {
        self.writes.values().flat_map(|write| {
            write.plan.recalled.iter_payload_ids().copied().chain(write.get_optional_base_id())
        })
    }

    pub fn start_write(
        &mut self,
        context: &mut Context,
        view: WriteView,
        write_id: RequestId,
        request: WriteRequest,
        upload_time: Duration,
    ) -> WriteOutput {
        let plan = if view.is_caught_up {
            Planner::new(view.records, context.unix_ms).plan_write(&request)
        } else {
            Err(WriteError::CatchingUp)
        };
        let needs_refresh = match &plan {
            Ok(_) => request.needs_refresh(),
            Err(error) => error.may_be_stale(),
        };
        let last_quorum_time =
            view.peers.get_quorum_contact().max(context.now.saturating_sub(upload_time));
        let write = Write::new(write_id, request, context.now, last_quorum_time);
        if needs_refresh {
            self.writes.insert(write_id, write);
            return WriteOutput::NeedsRefresh;
        }
        self.start_preparing(context, view, write, plan)
    }

    /// Makes a write that has just started fail if `token` is revoked before phase two.
    pub fn set_token(&mut self, write_id: RequestId, token: Option<WriteToken>) {
        if let Some(write) = self.writes.get_mut(&write_id) {
            write.token = token;
        }
    }

    /// Continues a write after its refresh, which has the records of `available_count` persistent nodes.
    pub fn resume_write(
        &mut self,
        context: &mut Context,
        view: WriteView,
        write_id: RequestId,
        available_count: usize,
    ) -> Option<WriteOutput> {
        let validation = &mut self.writes.get_mut(&write_id)?.validation;
        if validation.refresh == RefreshState::Running {
            validation.refresh = RefreshState::Finished;
            return self.advance_write(context, view, write_id);
        }
        let write = self.writes.remove(&write_id)?;
        let plan = Planner::new(view.records, context.unix_ms).plan_write(&write.request);
        let plan = plan.map_err(|error| {
            let is_isolated = error.may_be_stale() && available_count < REPLICA_COUNT;
            if is_isolated { WriteError::Refused { available_count } } else { error }
        });
        Some(self.start_preparing(context, view, write, plan))
    }

    fn start_preparing(
        &mut self,
        context: &mut Context,
        view: WriteView,
        write: Write,
        plan: Result<Plan, WriteError>,
    ) -> WriteOutput {
        match plan {
            Ok(plan) => {
                let (uploads, team_id) =
                    (write.request.list_uploaded_blobs(), write.request.compute_pusher_id());
                let reservation = Reservation::for_request(&write.request, &plan.guard, view);
                self.writes.insert(
                    write.id,
                    Write { phase: Phase::Preparing, plan, reservation, ..write },
                );
                WriteOutput::Planned { uploads, team_id }
            }
            Err(error) => write.finish_write(context, view.links, Err(error)),
        }
    }

    /// Returns whether the status concerns a replica of the write, which should then be advanced.
    pub fn record_status(
        &mut self,
        now: Duration,
        link: LinkId,
        write_id: RequestId,
        poll_ms: u64,
        status: ReplicaStatus,
    ) -> bool {
        let write = self.writes.get_mut(&write_id);
        write.is_some_and(|write| write.record_status(now, link, poll_ms, status))
    }

    pub fn record_reservation_status(
        &mut self,
        now: Duration,
        link: LinkId,
        write_id: RequestId,
        status: ReservationStatus,
    ) {
        if let Some(write) = self.writes.get_mut(&write_id) {
            write.record_reservation_status(now, link, status);
        }
    }

    /// Notes the records that a replica of the write has returned.
    pub fn add_reported_records(&mut self, write_id: RequestId, records: &[Record]) {
        if let Some(write) = self.writes.get_mut(&write_id) {
            write.validation.reported_ids.extend(records.iter().map(Record::get_id));
        }
    }

    /// This node's own replica may lag behind the others, and so lack the records of phase two.
    fn list_pending_commits(&self) -> PendingCommits {
        let mut commits = PendingCommits::default();
        for write in self.writes.values().filter(|write| write.phase == Phase::Committing) {
            commits.records.extend_from_slice(&write.plan.records);
            commits.slots.extend_from_slice(&write.plan.limited_slots);
        }
        commits
    }

    /// Ends the write or its phase if that is due, and replaces replicas that are slow.
    pub fn advance_write(
        &mut self,
        context: &mut Context,
        view: WriteView,
        write_id: RequestId,
    ) -> Option<WriteOutput> {
        let commits = match self.writes.get(&write_id)?.phase {
            Phase::Preparing => self.list_pending_commits(),
            Phase::Refreshing | Phase::Committing => PendingCommits::default(),
        };
        let write = self.writes.get_mut(&write_id)?;
        let refusal = write.is_revoked(view).then_some(Err(WriteError::TokenRevoked));
        let is_paused = write.is_paused(context.now, &self.retraction_pauses);
        if let Some(result) =
            refusal.or_else(|| write.check_result(context, view, &commits, is_paused))
        {
            return Some(self.writes.remove(&write_id)?.finish_write(context, view.links, result));
        } else if write.validation.refresh == RefreshState::Due {
            write.validation.refresh = RefreshState::Running;
            return Some(WriteOutput::NeedsRefresh);
        }
        (write.phase != Phase::Refreshing).then(|| {
            let dial = write.add_replicas(context, view);
            let dial = dial.or_else(|| write.reservation.as_mut()?.poll_dial(context.now, view));
            WriteOutput::Running { dial }
        })
    }

    pub fn poll_replicas(&mut self, context: &mut Context, view: WriteView, write_id: RequestId) {
        if let Some(write) = self.writes.get_mut(&write_id) {
            write.poll_replicas(context, view);
            write.poll_arbiter(context, view);
        }
    }
}

/// Plans `request` without starting it, and returns whether it is a duplicate.
pub(crate) fn check_write(
    view: WriteView,
    unix_ms: u64,
    request: &WriteRequest,
) -> Result<bool, WriteError> {
    if !view.is_caught_up {
        return Err(WriteError::CatchingUp);
    }
    Ok(Planner::new(view.records, unix_ms).plan_write(request)?.is_duplicate)
}

/// Reads the records that the plan of `request` needs, and those that it would write again.
pub(crate) fn read_planned_records(view: WriteView, unix_ms: u64, request: &WriteRequest) {
    if view.is_caught_up
        && let Ok(plan) = Planner::new(view.records, unix_ms).plan_write(request)
    {
        view.records.list_unsynced(&plan.records);
    }
}

/// Returns the refusal of an upload that has lasted `upload_time`, if it has no quorum.
pub(crate) fn check_upload(
    peers: &Peers,
    now: Duration,
    upload_time: Duration,
) -> Result<(), WriteError> {
    if peers.get_quorum_silence().min(upload_time) < QUORUM_TIMEOUT {
        return Ok(());
    }
    let links = peers.get_links().iter().map(|(_, link)| link);
    let available = links.filter(|link| link.can_peer_be_replica() && !link.is_quiet(now));
    let own = Some(peers.get_identity()).filter(|own| !own.is_ephemeral());
    let node_ids = available.map(|link| link.get_peer()).chain(own).map(|it| it.node_id);
    Err(WriteError::Refused { available_count: node_ids.collect::<BTreeSet<_>>().len() })
}
