//! A client's request: the write and its retries.

use std::time::Duration;

use mergemesh_crdt::Author;
use mergemesh_protocol::{
    ChannelError, Event, MAX_QUERY_TIMEOUT, PromoteRequest, QueryRequest, QueryScope, RequestId,
    SlotError, SlotPush, TeamRequest, WriteAck, WriteError, WriteRequest, WriteToken,
};
use mergemesh_types::{BlobRef, Hash};

use crate::{Defect, world::World};

/// One try of a request through one node.
#[derive(Clone)]
pub(crate) struct Attempt {
    pub node: usize,
    pub request: WriteRequest,
    /// How often the client tries again, through a random node, after an error that allows it.
    pub retry_count: u32,
    pub first_byte_time: Duration,
}

impl Attempt {
    pub fn get_upload(&self) -> Option<BlobRef> {
        match self.request {
            WriteRequest::CreatePool { base: blob, .. }
            | WriteRequest::Push { payload: blob, .. } => Some(blob),
            WriteRequest::SlotPush(ref push) => Some(push.payload),
            WriteRequest::SetFiles(ref files) => Some(files.bundle),
            _ => None,
        }
    }
}

impl World {
    pub fn send_request(&mut self, node: usize, request: WriteRequest, retry_count: u32) {
        let is_unpaused = self.scenario.has_unpaused_retractions
            && matches!(request, WriteRequest::Retract { .. });
        let node = if is_unpaused { 0 } else { node };
        self.write_trace(Some(node), format_args!("client sends {request:?}"));
        let attempt = Attempt { node, request, retry_count, first_byte_time: self.now };
        let Some(process) = self.get_process(node) else { return self.retry_attempt(attempt) };
        // A push is validated against the base, so a node that lacks it answers `catching_up`.
        let lacks_base = matches!(&attempt.request, WriteRequest::Push { pool_id, .. }
            | WriteRequest::SlotPush(SlotPush { pool_id, .. })
            if (process.observation.ledger.get_base(pool_id))
                .is_some_and(|base| process.core.get_file(&base.get_payload_id()).is_none()));
        if lacks_base {
            return self.retry_attempt(attempt);
        }
        self.schedule_work(node, Duration::ZERO, move |world| {
            match (attempt.get_upload(), &attempt.request) {
                (Some(blob), _) => world.start_upload(attempt, blob),
                (None, WriteRequest::Pin { pin, .. }) => {
                    let blobs = pin.get_blobs().to_vec();
                    world.stage_pinned_blobs(attempt, blobs, Vec::new())
                }
                (None, WriteRequest::Promote(request)) if request.is_uploaded => {
                    let blobs = request.version.get_blobs().to_vec();
                    world.stage_pinned_blobs(attempt, blobs, Vec::new())
                }
                (None, _) => world.start_write(attempt),
            }
        });
    }

    pub fn retry_attempt(&mut self, attempt: Attempt) {
        let Some(retry_count) = attempt.retry_count.checked_sub(1) else { return };
        let delay = self.draw_duration(0.05..5.0);
        self.send_later(delay, attempt.request, retry_count);
    }

    pub fn start_write(&mut self, mut attempt: Attempt) {
        let (node, request_id) = (attempt.node, self.allocate_id());
        if self.hosts[node].process.is_none() {
            return self.retry_attempt(attempt);
        }
        // The label tells the oracle which attempt created a record.
        if let WriteRequest::Push { label, .. } | WriteRequest::SlotPush(SlotPush { label, .. }) =
            &mut attempt.request
        {
            *label = Some(request_id.to_string());
        }
        if let WriteRequest::RestorePool { pool_id, pinned_ids, manifest_hashes, .. } =
            &mut attempt.request
        {
            (*manifest_hashes, *pinned_ids) = self.read_pinned_manifests(node, *pool_id);
        }
        let (mut request, upload_time) =
            (attempt.request.clone(), self.now - attempt.first_byte_time);
        match (self.scenario.defect, &mut request) {
            (
                Some(Defect::GrantAdminRights),
                WriteRequest::Retract { requester, .. } | WriteRequest::Push { requester, .. },
            ) => requester.is_admin = true,
            (
                Some(Defect::RebindDeletion),
                WriteRequest::SoftDeletePool { pool_id, revision, .. },
            ) => {
                *revision = self.hosts[node].disk.log.ledger.get_lifecycle(pool_id).get_revision();
            }
            (
                Some(Defect::IgnorePolicy),
                WriteRequest::Push { pool_id, requester, revision: Some(0), .. },
            ) => {
                // A push that the policy permits would violate `TeamRights` instead, and end the run.
                let policies = self.hosts[node].disk.log.ledger.get_policies(pool_id);
                requester.is_admin |= (policies.and_then(|policies| policies.get_policy()))
                    .is_some_and(|policy| policy.freeze || policy.block.contains(&requester.team));
            }
            (Some(Defect::GrantTeamRights), WriteRequest::DeactivateTeam(request)) => {
                request.requester.is_admin = true
            }
            (Some(Defect::RetractSharedContribution), WriteRequest::RetractTeam(removal)) => {
                if let Some((contribution_id, _)) = self.find_other_owner(node, removal) {
                    let (pool_id, requester) = (removal.pool_id, removal.requester.clone());
                    request = WriteRequest::Retract {
                        pool_id,
                        contribution_id,
                        conflict_id: None,
                        requester,
                    };
                }
            }
            (Some(Defect::DeselectOtherOwner), WriteRequest::DeactivateTeam(removal)) => {
                if let Some((_, team)) = self.find_other_owner(node, removal) {
                    removal.team = team;
                }
            }
            (Some(Defect::OmitPinnedIds), WriteRequest::RestorePool { pinned_ids, .. }) => {
                pinned_ids.clear()
            }
            (Some(Defect::DropForkEntry), WriteRequest::Fork(request)) => {
                let first_id =
                    request.contributions.iter().next().map(|entry| entry.contribution_id);
                request.contributions.apply_changes(first_id, []);
            }
            _ => {}
        }
        self.corrupt_slot_request(node, &mut request);
        self.corrupt_promotion(&mut request);
        let false_error = self.create_false_error(&attempt);
        self.observe_write(request_id, attempt);
        if let Some(error) = false_error {
            return self.finish_write(request_id, Err(error));
        }
        let token = self.create_token(node, request_id).map(Box::new);
        self.deliver_event(node, Event::Write { request_id, request, upload_time, token });
    }

    /// Returns a shared contribution of an admin's `request`, and another team that has pushed it.
    fn find_other_owner(&self, node: usize, request: &TeamRequest) -> Option<(Hash, String)> {
        let set = self.get_contributions(node, &request.pool_id)?;
        request.contribution_ids.iter().filter(|_| request.requester.is_admin).find_map(|id| {
            let mut teams = set.get_tag(id)?.decode_adds().map(|(_, add)| add.team);
            Some((*id, teams.find(|team| *team != request.team)?))
        })
    }

    /// Each attempt has another author. Some have none, like the writes of an earlier release.
    fn create_token(&self, node: usize, request_id: RequestId) -> Option<WriteToken> {
        let is_finalized =
            self.hosts[node].process.as_ref().is_some_and(|it| it.core.is_finalized(6));
        let author = Author {
            team: "clients".to_owned(),
            is_admin: false,
            subject: Some(format!("client {request_id}")),
            message: is_finalized.then(|| "m".repeat(request_id as usize % 200)),
        };
        let token = WriteToken { token_id: "valid".to_owned(), issued_at_ms: 0, author };
        (!request_id.is_multiple_of(5)).then_some(token)
    }

    pub fn finish_write(&mut self, request_id: RequestId, result: Result<WriteAck, WriteError>) {
        let Some(attempt) = self.check_write_result(request_id, &result) else { return };
        match result {
            Ok(ack) => {
                self.meter_ack(&ack, attempt.first_byte_time);
                self.workload.record_ack(&attempt, &ack, self.now);
                self.inject_fault_after_ack(&ack);
                let mut request = attempt.request;
                if let WriteRequest::Retract { conflict_id: conflict_id @ None, .. } = &mut request
                    && ack.slots.conflict_id.is_some()
                    && self.draw_bool(0.5)
                {
                    *conflict_id = ack.slots.conflict_id;
                    self.send_later(Duration::ZERO, request, attempt.retry_count.min(1));
                }
            }
            Err(WriteError::PayloadsGone(gone)) => {
                let mut attempt = attempt;
                let hashes = gone.0.iter().map(|(payload_id, _)| payload_id.0);
                match &mut attempt.request {
                    WriteRequest::RestorePool { skipped_blobs, .. } => skipped_blobs.extend(hashes),
                    WriteRequest::Promote(request) => {
                        let PromoteRequest { version, skipped_blobs, .. } = &mut **request;
                        skipped_blobs.extend(hashes.filter(|hash| !version.has_blob(hash)))
                    }
                    _ => {}
                }
                self.retry_attempt(attempt);
            }
            // Clients notice only gradually, so that some write to a pool after its deletion.
            Err(WriteError::PoolNotFound | WriteError::RequiresUpgrade)
                if attempt.retry_count == 0 =>
            {
                if let WriteRequest::Push { pool_id, .. } = attempt.request {
                    self.workload.pool_ids.retain(|id| *id != pool_id);
                }
            }
            Err(
                WriteError::Retracted { .. }
                | WriteError::WeightConflict { .. }
                | WriteError::RecipeConflict { .. }
                | WriteError::FilesConflict
                | WriteError::ForeignTeam { .. }
                | WriteError::Slot(
                    SlotError::Replaced { .. }
                    | SlotError::AmbiguousReplacement { .. }
                    | SlotError::ReplacesItself { .. }
                    | SlotError::RetractedSinceAttempt { .. }
                    | SlotError::DeactivatedByAdmin { .. },
                )
                | WriteError::Channel(
                    ChannelError::Forbidden { .. } | ChannelError::Retracted { .. },
                )
                | WriteError::Forbidden { .. }
                | WriteError::ResubmissionForbidden { .. }
                | WriteError::RetractedInAncestor { .. }
                | WriteError::DeactivatedInAncestor { .. },
            ) => {}
            Err(_) => self.retry_attempt(attempt),
        }
    }

    /// Starts a query to every node, or a refresh of the node's records.
    pub fn send_lookup(&mut self, node: usize, is_query: bool) {
        self.schedule_work(node, Duration::ZERO, move |world| {
            let request_id = world.allocate_id();
            world.observe_request_start(node, request_id);
            let request = QueryRequest {
                scope: QueryScope::EveryNode,
                question: Vec::new(),
                timeout: MAX_QUERY_TIMEOUT,
                account_id: 0,
            };
            let event = if is_query {
                Event::Query { request_id, request }
            } else {
                Event::Refresh { request_id }
            };
            world.deliver_event(node, event);
        });
    }
}
