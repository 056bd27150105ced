//! Answers to writes: each is prompt and true, and a refused write leaves no record.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use mergemesh_crdt::{FleetFact, Operation, Purge, Record, SlotAction, Stage};
use mergemesh_protocol::{REPLICA_COUNT, RequestId, SlotPush, WriteAck, WriteError, WriteRequest};
use mergemesh_types::{Hash, derive_contribution_id};

use super::{
    Oracle,
    deletions::StartState,
    durability::Subject,
    governance::{check_policy, get_limited_requester, is_governance_origin},
    guards::ReplicaRecords,
    ledger::{
        Ledger, PinTag, Tag,
        annotations::{derive_annotation, hash_annotation, strip_team_suffixes},
        hash_fleet_fact, hash_tokens,
    },
    slot_writes::is_batch_origin,
};
use crate::{Check, clients::Attempt, world::World};

const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);
/// This long after the last fault, writes span two regions again.
const REGION_RECOVERY_TIME: Duration = Duration::from_secs(10);
/// Every write is answered within this time, whatever the other nodes do.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(180);
/// Without faults, a retraction is answered within this time, of which pauses take at most 20 s.
const RETRACTION_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Writes {
    pub pending: BTreeMap<RequestId, PendingWrite>,
    /// Records that only pending writes can have created, each with those writes.
    unconfirmed_records: Vec<(Record, BTreeSet<RequestId>)>,
}

/// A period in which a write's node has been healthy, and has reached fewer than three ids.
#[derive(Clone, Default)]
struct QuorumLoss {
    start_time: Duration,
    /// The nodes that a request could have reached.
    polled_nodes: BTreeSet<usize>,
    /// The ids of the polled nodes whose answer could then have returned, its own included.
    reached_ids: BTreeSet<Hash>,
}

pub(super) struct PendingWrite {
    pub attempt: Attempt,
    pub replica_records: ReplicaRecords,
    start_time: Duration,
    start_state: StartState,
    quorum_loss: Option<QuorumLoss>,
    /// Whether its node has reached fewer than three nodes for longer than a refusal may take.
    is_refusal_overdue: bool,
    /// Whether the write has reached phase two. A duplicate creates no record, so it stays false.
    has_record: bool,
    was_overdue_without_record: bool,
    /// The node ids whose space has been limited while the write was pending.
    full_node_ids: BTreeSet<Hash>,
}

impl Writes {
    /// Ends the node's writes with an unknown outcome.
    pub fn abandon_writes(&mut self, node: usize) -> Vec<Attempt> {
        let ended: BTreeMap<_, _> =
            self.pending.extract_if(.., |_, write| write.attempt.node == node).collect();
        self.unconfirmed_records
            .retain(|(_, origins)| !origins.iter().any(|id| ended.contains_key(id)));
        ended.into_values().map(|write| write.attempt).collect()
    }
}

/// Returns whether `request` is an unpin that may remove `tag`.
fn is_selected(request: &WriteRequest, tag: PinTag) -> bool {
    let WriteRequest::Unpin { pool_id, name, set_digest, revision, .. } = request else {
        return false;
    };
    let (set_digest, revision) =
        (set_digest.unwrap_or(tag.set_digest), revision.unwrap_or(tag.revision));
    tag == PinTag::new(*pool_id, name, set_digest, revision)
}

fn is_origin(ledger: &Ledger, request: &WriteRequest, operation: &Operation) -> bool {
    match (request, operation) {
        (
            WriteRequest::CreatePool { name, recipe, base, .. },
            Operation::CreatePool(definition),
        ) => (name, recipe, base) == (&definition.name, &definition.recipe, &definition.base),
        (
            WriteRequest::CreatePool { name, recipe, .. },
            Operation::RepeatCreation { pool_id, .. },
        ) => ledger
            .get_definition(pool_id)
            .is_some_and(|it| (name, recipe) == (&it.name, &it.recipe)),
        (WriteRequest::Fork(request), Operation::RepeatCreation { pool_id, .. }) => {
            request.definition.compute_pool_id() == *pool_id
        }
        (WriteRequest::PurgePool { pool_id, .. }, Operation::PurgeObserved(purge)) => {
            *pool_id == purge.deletion.pool_id
        }
        (
            WriteRequest::Push { pool_id, payload, revision, weight, label, .. },
            Operation::Add(add),
        ) => {
            (pool_id, payload, weight, label)
                == (&add.pool_id, &add.payload, &Some(add.weight), &add.label)
                && revision.is_none_or(|revision| revision == add.revision)
        }
        (
            WriteRequest::Retract { pool_id, contribution_id, requester, .. },
            Operation::Retract { pool_id: record_pool_id, payload_hash, revision, team },
        ) => {
            (pool_id, &requester.team) == (record_pool_id, team)
                && *contribution_id == derive_contribution_id(payload_hash, *revision)
        }
        (
            WriteRequest::Retract { pool_id, contribution_id, .. },
            Operation::RestrictResubmission { pool_id: record_pool_id, payload_hash, revision },
        ) => {
            pool_id == record_pool_id
                && *contribution_id == derive_contribution_id(payload_hash, *revision)
        }
        (WriteRequest::SoftDeletePool { pool_id, .. }, Operation::SoftDeletePool(deletion)) => {
            *pool_id == deletion.pool_id
        }
        (&WriteRequest::RestorePool { pool_id, revision, .. }, Operation::RestorePool { .. }) => {
            *operation == Operation::RestorePool { pool_id, revision }
        }
        (WriteRequest::SlotPush(push), Operation::Stage(Stage { add, .. })) => {
            (push.pool_id, push.payload, &push.label) == (add.pool_id, add.payload, &add.label)
                && push.revision.is_none_or(|revision| revision == add.revision)
        }
        (WriteRequest::Annotate(request), Operation::Annotate(annotation)) => {
            derive_annotation(request) == strip_team_suffixes(annotation)
        }
        (_, Operation::WriteSlots(part)) => is_batch_origin(request, part),
        (WriteRequest::SlotPush(push), Operation::Keep(keep)) => {
            let id = push.revision.map(|it| derive_contribution_id(&push.payload.hash, it));
            (push.pool_id, id) == (keep.pool_id, Some(keep.contribution_id))
        }
        (
            &WriteRequest::Activate { pool_id, contribution_id, .. }
            | &WriteRequest::Deactivate { pool_id, contribution_id, .. },
            Operation::Keep(keep),
        ) => (pool_id, contribution_id) == (keep.pool_id, keep.contribution_id),
        (WriteRequest::Promote(request), Operation::Promote(promotion)) => {
            (request.pool_id, &request.name, request.version, &request.requester.team)
                == (promotion.pool_id, &promotion.name, promotion.current.version, &promotion.team)
        }
        (WriteRequest::SetFiles(files), Operation::SetFiles(stored)) => files == stored,
        (WriteRequest::Revoke(revocation), Operation::Revoke(stored)) => revocation == stored,
        (WriteRequest::AddFleetFacts(facts), Operation::Fleet { fact, .. }) => {
            let is_finalization = facts.iter().any(|it| matches!(it, FleetFact::Finalized { .. }));
            facts.contains(fact) || is_finalization && matches!(fact, FleetFact::Identified { .. })
        }
        (WriteRequest::Pin { pin, .. }, Operation::Pin(stored)) => {
            (pin.pool_id, &pin.name, pin.set_digest, &pin.team)
                == (stored.pool_id, &stored.name, stored.set_digest, &stored.team)
                && pin.revision <= stored.revision
        }
        (_, Operation::Unpin { pool_id, name, set_digest, revision }) => {
            is_selected(request, PinTag::new(*pool_id, name, *set_digest, *revision))
        }
        _ => false,
    }
}

/// A pin's record differs from its request only for a duplicate, which copies the live pin.
fn check_pin(
    ledger: &Ledger,
    request: &WriteRequest,
    operation: &Operation,
) -> Result<(), (Check, &'static str)> {
    let (WriteRequest::Pin { pin, .. }, Operation::Pin(stored)) = (request, operation) else {
        return Ok(());
    };
    let copied = (PinTag::from_pin(stored), [stored.manifest.hash, stored.model.hash]);
    (pin == stored || ledger.pins.iter_live(pin.pool_id).any(|live| live == copied))
        .then_some(())
        .ok_or((Check::RefusedWriteInvisible, "it is neither the requested pin nor a live one"))
}

/// A request that selects a contribution writes a `Keep` only to end the weight conflicts of a live one, or of
/// a winner whose cancellation by an admin it lifts. The contribution must not be retracted.
fn check_keep(
    oracle: &Oracle,
    ledger: &Ledger,
    request: &WriteRequest,
    operation: &Operation,
) -> Result<(), (Check, &'static str)> {
    let Operation::Keep(keep) = operation else { return Ok(()) };
    let is_selection = matches!(request, WriteRequest::Activate { .. })
        || matches!(request, WriteRequest::SlotPush(push) if !push.is_staged);
    let Some(slots) = ledger.get_slots(&keep.pool_id).filter(|_| is_selection) else {
        return Ok(());
    };
    let id = keep.contribution_id;
    let is_own_write = |head: &Hash| {
        slots.iter_writes(&id).any(|it| {
            (it.id, it.content.contribution_id) == (*head, id)
                && (it.get_selected_id().is_some()
                    || it.content.action == SlotAction::Deselect && !slots.is_head(it))
        })
    };
    let Some(tag) = oracle.get_tag(keep.pool_id, &id).filter(|tag| !ledger.is_removed(tag)) else {
        return Err((Check::RetractionIsFinal, "its contribution is retracted or unknown"));
    };
    let is_cancelled_winner = slots
        .iter_heads()
        .any(|head| head.get_selected_id() == Some(id) && slots.get_winner_id(head).is_none());
    let may_lift_cancellation = get_limited_requester(request).is_none()
        || !ledger.is_deactivated_by_admin(&tag.pool_id, &tag.payload_hash);
    if slots.get_weight(id).is_none() && !(is_cancelled_winner && may_lift_cancellation) {
        Err((Check::CorrectResponse, "its contribution is not live"))
    } else if !keep.heads.iter().all(is_own_write) {
        Err((
            Check::CorrectResponse,
            "one of its heads is no selection or lost removal of its contribution",
        ))
    } else {
        Ok(())
    }
}

/// A repetition changes the head of an existing pool, so its sequence follows the last one in `ledger`.
pub(super) fn check_repeated_creation(
    ledger: &Ledger,
    operation: &Operation,
) -> Result<(), &'static str> {
    let Operation::RepeatCreation { pool_id, sequence } = operation else { return Ok(()) };
    let lifecycle = ledger.get_lifecycle(pool_id);
    if ledger.get_definition(pool_id).is_none() || lifecycle.is_deleted() {
        Err("the pool is unknown or deleted")
    } else if Some(*sequence) <= lifecycle.repetition_sequence {
        Err("the pool has a repetition with that sequence")
    } else {
        Ok(())
    }
}

impl World {
    pub fn observe_write(&mut self, request_id: RequestId, attempt: Attempt) {
        let write = PendingWrite {
            start_state: self.read_start_state(attempt.node, &attempt.request),
            attempt,
            replica_records: ReplicaRecords::default(),
            start_time: self.now,
            quorum_loss: None,
            is_refusal_overdue: false,
            has_record: false,
            was_overdue_without_record: false,
            full_node_ids: BTreeSet::new(),
        };
        self.oracle.writes.pending.insert(request_id, write);
        self.observe_whole_write(request_id);
        self.observe_quorum(request_id);
    }

    /// Finds the writes behind a record that `node` is the first to send or store.
    pub(super) fn attribute_record(&mut self, node: usize, record: &Record) {
        let operation = record.decode_operation();
        // A finalized node sends that fact under each pool's id to a peer that it refuses.
        if matches!(operation, Some(Operation::Fleet { fact: FleetFact::Wire6Refused, .. }))
            && self.get_process(node).is_some_and(|it| it.core.is_finalized(7))
        {
            return;
        }
        if let Some(Operation::Fleet { fact, .. }) = &operation
            && matches!(fact, FleetFact::Identified { .. } | FleetFact::Finalized { .. })
            && self.get_process(node).is_some_and(|it| it.core.get_records().get_count() == 0)
        {
            // Whichever write is a fleet's first carries its founding facts.
            let pending = self.oracle.writes.pending.iter();
            let origins = pending.filter(|(_, write)| write.attempt.node == node).map(|it| *it.0);
            let origins = BTreeSet::from_iter(origins);
            if !origins.is_empty() {
                return self.oracle.writes.unconfirmed_records.push((record.clone(), origins));
            }
        }
        let restricting = self.oracle.writes.pending.iter().filter(|(_, write)| {
            (operation.iter())
                .any(|it| self.oracle.is_restriction_origin(&write.attempt.request, it))
        });
        let restricting_ids = BTreeSet::from_iter(restricting.map(|(request_id, _)| *request_id));
        let origins: BTreeSet<_> = (self.oracle.writes.pending.iter_mut())
            .filter(|(_, write)| write.attempt.node == node)
            .filter(|(request_id, write)| {
                operation.as_ref().is_some_and(|operation| {
                    restricting_ids.contains(request_id)
                        || is_origin(&self.oracle.ledger, &write.attempt.request, operation)
                        || is_governance_origin(&write.attempt.request, operation)
                })
            })
            .map(|(request_id, write)| {
                write.has_record = true;
                *request_id
            })
            .collect();
        if origins.is_empty() {
            let message = format!("node{node} created {record:?} without a pending write");
            return self.report_violation(Check::RefusedWriteInvisible, message);
        }
        if let Some(operation) = operation {
            self.check_new_operation(node, &origins, &operation);
            self.check_guard(node, &origins, &operation);
            self.check_prerequisites(node, &origins, record);
            self.check_discarded_pushes(node, &origins, record);
            self.check_observed_sequence(node, &origins, record);
            self.check_observations(node, record);
            self.check_unleased_batch(node, &origins, record);
            self.check_purged_creations(node, &origins, record);
        }
        self.oracle.writes.unconfirmed_records.push((record.clone(), origins));
    }

    /// A creation that a purge omits keeps the pool's base, and exempts it from the checks of a purged pool.
    fn check_purged_creations(
        &mut self,
        node: usize,
        origins: &BTreeSet<RequestId>,
        record: &Record,
    ) {
        let mut starts = origins.iter().map(|id| &self.oracle.writes.pending[id].start_state);
        if !origins.is_empty() && starts.all(|start| self.has_omitted_creation(node, start, record))
        {
            let message = format!("{record:?} omits a creation that node{node} had stored");
            self.report_violation(Check::CorrectResponse, message);
        }
    }

    /// The ledger requires no copy of what an unleased batch deselects. So only a rollback may write one,
    /// or a team's deactivation in which each contribution has a `Keep` or an unreachable payload.
    fn check_unleased_batch(
        &mut self,
        node: usize,
        origins: &BTreeSet<RequestId>,
        record: &Record,
    ) {
        let operation = record.is_unleased().then(|| record.decode_operation()).flatten();
        let Some(Operation::WriteSlots(part)) = operation else { return };
        let slots = self.oracle.ledger.get_slots(&part.pool_id);
        let unkept_tags = (part.writes.iter())
            .filter(|write| !slots.is_some_and(|slots| slots.has_keep(write)))
            .map(|write| self.oracle.get_tag(part.pool_id, &write.contribution_id));
        let is_permitted = |request_id| {
            let write = &self.oracle.writes.pending[request_id];
            match write.attempt.request {
                WriteRequest::Rollback { .. } => true,
                WriteRequest::DeactivateTeam(_) => (unkept_tags.clone()).all(|tag| {
                    tag.is_some_and(|tag| self.may_find_no_holder(write, tag.payload_hash))
                }),
                _ => false,
            }
        };
        if !origins.iter().any(is_permitted) {
            let message = format!("node{node} created {part:?} without leasing its payloads");
            self.report_violation(Check::CorrectResponse, message);
        }
    }

    /// Returns whether the search of `write` for the blob `hash` may have completed without a holder.
    fn may_find_no_holder(&self, write: &PendingWrite, hash: Hash) -> bool {
        let (node, start_time) = (write.attempt.node, write.start_time);
        // Another client may have uploaded the same bytes after the search for them.
        let is_held = self.has_known_holder(node, hash, start_time)
            && self.oracle.upload_times.get(&hash) < Some(&start_time);
        !is_held && self.has_had_quorum_since(node, start_time)
    }

    /// A policy and an unpin must name what their entry node had, since they supersede that.
    fn check_observations(&mut self, node: usize, record: &Record) {
        let Some(process) = &self.hosts[node].process else { return };
        let ledger = &process.observation.ledger;
        let is_exact = match record.decode_operation() {
            Some(Operation::SetPolicy(write)) => {
                let known = ledger.get_policies(&write.pool_id).zip(record.decode_policy_details());
                known.is_some_and(|(policies, details)| policies.has_details(&write, &details))
            }
            Some(Operation::Unpin { pool_id, name, set_digest, revision }) => {
                let tag = PinTag::new(pool_id, &name, set_digest, revision);
                let earlier_teams = Some(record.decode_earlier_unpinned_teams());
                record.decode_unpinned_teams().zip(earlier_teams)
                    == Some(ledger.pins.list_teams(tag))
            }
            _ => true,
        };
        if !is_exact {
            let message = format!("{record:?} names other writes than node{node} has");
            self.report_violation(Check::DelayedRequest, message);
        }
    }

    /// A team's repeated retraction may discard only that team's spared pushes.
    fn check_discarded_pushes(
        &mut self,
        node: usize,
        origins: &BTreeSet<RequestId>,
        record: &Record,
    ) {
        let (Some(process), Some(Operation::Retract { pool_id, payload_hash, revision, .. })) =
            (&self.hosts[node].process, record.decode_operation())
        else {
            return;
        };
        let (ledger, tag) = (&process.observation.ledger, Tag { pool_id, payload_hash, revision });
        let is_permitted =
            |request_id| match &self.oracle.writes.pending[request_id].attempt.request {
                WriteRequest::Retract { requester, .. } if !requester.is_admin => {
                    ledger.observes_only_team(&tag, record, &requester.team)
                }
                _ => true,
            };
        if ledger.is_retracted(&tag) && !origins.iter().any(is_permitted) {
            let message = format!("node{node} discards another team's push with {record:?}");
            self.report_violation(Check::TeamRights, message);
        }
    }

    fn check_new_operation(
        &mut self,
        node: usize,
        origins: &BTreeSet<RequestId>,
        operation: &Operation,
    ) {
        if let Operation::SoftDeletePool(deletion) = operation {
            self.observe_deletion(node, deletion);
        }
        if let Operation::PurgeObserved(Purge { deletion, .. }) = operation {
            self.observe_purge(node, deletion);
        }
        if let Operation::WriteSlots(part) = operation {
            for write in &part.writes {
                let times = &mut self.oracle.slot_writes.successor_times;
                times.entry((part.pool_id, write.observed_head)).or_insert(self.now);
            }
        }
        let Some(process) = &self.hosts[node].process else { return };
        let (oracle, ledger) = (&mut self.oracle, &process.observation.ledger);
        let results = origins.iter().map(|request_id| {
            let request = &oracle.writes.pending[request_id].attempt.request.clone();
            check_repeated_creation(ledger, operation)
                .map_err(|reason| (Check::DelayedRequest, reason))?;
            // A duplicate fork copies nothing, so the checks of its source do not apply.
            if let (WriteRequest::Fork(_), Operation::RepeatCreation { .. }) = (request, operation)
            {
                return Ok(());
            }
            check_policy(ledger, request, operation)?;
            check_keep(oracle, ledger, request, operation)?;
            check_pin(ledger, request, operation)?;
            if oracle.ignores_restriction(ledger, request, operation) {
                return Err((Check::TeamRights, "an admin has deactivated these bytes"));
            }
            if let Some(result) = oracle.check_governance_operation(ledger, request, operation) {
                return result;
            }
            match (request, operation) {
                (_, Operation::WriteSlots(part)) => oracle.check_batch(ledger, request, part),
                (WriteRequest::Promote(request), Operation::Promote(promotion)) => {
                    oracle.check_promotion(ledger, request, promotion)
                }
                (WriteRequest::Annotate(request), Operation::Annotate(annotation))
                    if !ledger.annotations.has_expected_keys(request, annotation) =>
                {
                    Err((Check::TeamRights, "it must qualify exactly the keys of other teams"))
                }
                _ => oracle.rights.check_operation(ledger, request, operation),
            }
        });
        if let Some(Err((check, reason))) = results.reduce(Result::or) {
            self.report_violation(
                check,
                format!("node{node} created {operation:?}, although {reason}"),
            );
        }
    }

    /// Returns the attempt that `result` answers.
    pub fn check_write_result(
        &mut self,
        request_id: RequestId,
        result: &Result<WriteAck, WriteError>,
    ) -> Option<Attempt> {
        self.observe_quorum(request_id);
        let Some(write) = self.oracle.writes.pending.remove(&request_id) else {
            self.report_violation(
                Check::CorrectResponse,
                format!("write {request_id} was answered twice"),
            );
            return None;
        };
        let may_take_effect = matches!(result, Ok(_) | Err(WriteError::OutcomeUnknown { .. }));
        let records = &mut self.oracle.writes.unconfirmed_records;
        records.retain_mut(|(_, origins)| !(origins.remove(&request_id) && may_take_effect));
        if let Some((record, _)) = records.iter().find(|(_, origins)| origins.is_empty()) {
            let message = format!("write {request_id} got {result:?}, but created {record:?}");
            self.report_violation(Check::RefusedWriteInvisible, message);
        }
        if write.has_record && write.was_overdue_without_record {
            let message =
                format!("write {request_id} waited for a quorum instead of being refused");
            self.report_violation(Check::PromptRefusal, message);
        }
        match result {
            Ok(ack) => self.check_success(&write, ack),
            // The attempt itself has changed nothing, so it has the checks of a refusal.
            Err(WriteError::UnconfirmedDuplicate(cause)) => self.check_error(&write, cause),
            Err(error) => self.check_error(&write, error),
        }
        Some(write.attempt)
    }

    /// Returns a pin that an acknowledged unpin has removed. For a request without a version, it is
    /// the pin of that name whose removal the most replicas have stored.
    fn find_unpinned_tag(&self, write: &PendingWrite, ack: &WriteAck) -> Option<PinTag> {
        let WriteRequest::Unpin { pool_id, ref name, set_digest, revision, .. } =
            write.attempt.request
        else {
            return None;
        };
        if let Some((set_digest, revision)) = set_digest.zip(revision) {
            return Some(PinTag::new(pool_id, name, set_digest, revision));
        }
        let pins = &self.oracle.ledger.pins;
        let selected =
            pins.iter_tags(pool_id).filter(|tag| is_selected(&write.attempt.request, *tag));
        let disks = || self.hosts.iter().filter(|host| ack.replicas.contains(&host.disk.node_id));
        selected.max_by_key(|tag| {
            disks().filter(|host| host.disk.log.ledger.pins.is_removed(*tag)).count()
        })
    }

    fn check_success(&mut self, write: &PendingWrite, ack: &WriteAck) {
        self.report.ack_count += 1;
        let mut has_uploads = write.attempt.get_upload().is_some()
            || matches!(write.attempt.request, WriteRequest::Pin { .. });
        let mut other_subjects =
            VecDeque::from(self.list_slot_subjects(&write.attempt.request, ack));
        other_subjects.extend(self.oracle.list_governance_subjects(&write.attempt.request, ack));
        let subject = match write.attempt.request {
            WriteRequest::SetPolicy { pool_id, .. } => {
                Some(Subject::Policy { pool_id, id: ack.subject_id })
            }
            // It needs no base, and may list nothing.
            WriteRequest::RetractTeam(_) if other_subjects.is_empty() => return,
            WriteRequest::RetractTeam(_) => other_subjects.pop_front(),
            WriteRequest::DeactivateTeam(ref request) => Some(Subject::Definition(request.pool_id)),
            WriteRequest::Deactivate { pool_id, .. } => Some(Subject::Definition(pool_id)),
            WriteRequest::Annotate(ref request) => {
                other_subjects
                    .push_back(Subject::Annotation(hash_annotation(&derive_annotation(request))));
                Some(Subject::Pool(request.pool_id))
            }
            WriteRequest::Fork(ref request) => Some(Subject::Pool(ack.subject_id))
                .filter(|_| ack.subject_id == request.definition.compute_pool_id()),
            WriteRequest::Activate { pool_id, .. } | WriteRequest::Rollback { pool_id, .. } => {
                Some(Subject::Pool(pool_id))
            }
            WriteRequest::Promote(ref request) => {
                let subjects = self.list_promoted_subjects(request, ack);
                has_uploads = request.is_uploaded && !ack.is_duplicate;
                other_subjects = subjects.unwrap_or_default().into();
                other_subjects.pop_front().inspect(|subject| {
                    has_uploads &= matches!(subject, Subject::Promotion { index: Some(0), .. })
                })
            }
            WriteRequest::CreatePool { base, .. } => {
                let ledger = &self.oracle.ledger;
                let is_known =
                    ledger.get_definition(&ack.subject_id).is_some_and(|it| it.base == base);
                is_known.then_some(Subject::Pool(ack.subject_id))
            }
            WriteRequest::SetFiles(ref files) => {
                Some(Subject::Files { pool_id: files.pool_id, bundle_hash: files.bundle.hash })
            }
            WriteRequest::PurgePool { pool_id, revision, purge_count, .. } => {
                self.observe_deletion_ack(
                    write.attempt.node,
                    (pool_id, revision.unwrap_or(0)),
                    ack,
                );
                // A pool of which nothing is left needs no further purge.
                let sequence = purge_count.filter(|_| !ack.is_duplicate).unwrap_or(0);
                Some(Subject::Purge { pool_id, revision: revision.unwrap_or(0), sequence })
            }
            WriteRequest::SoftDeletePool { pool_id, revision, .. } => {
                self.observe_deletion_ack(write.attempt.node, (pool_id, revision), ack);
                Some(Subject::Deletion { pool_id, revision })
            }
            WriteRequest::RestorePool { pool_id, revision, .. } => {
                Some(Subject::Restore { pool_id, revision })
            }
            WriteRequest::AddFleetFacts(ref facts) => {
                other_subjects.extend(facts.iter().map(hash_fleet_fact).map(Subject::FleetFact));
                other_subjects.pop_front()
            }
            WriteRequest::Revoke(ref revocation) => {
                Some(Subject::Revocation(hash_tokens(&revocation.tokens)))
            }
            WriteRequest::Push { pool_id, payload, revision, .. }
            | WriteRequest::SlotPush(SlotPush { pool_id, payload, revision, .. }) => {
                let revision = revision.unwrap_or(ack.revision);
                let is_expected = ack.subject_id == derive_contribution_id(&payload.hash, revision);
                is_expected.then_some(Subject::Push(Tag {
                    pool_id,
                    payload_hash: payload.hash,
                    revision,
                }))
            }
            WriteRequest::Retract { pool_id, contribution_id, .. } => {
                self.oracle.get_tag(pool_id, &contribution_id).map(Subject::Retraction)
            }
            WriteRequest::Pin { ref pin, .. } => {
                let tag = PinTag { revision: ack.revision, ..PinTag::from_pin(pin) };
                (ack.revision >= pin.revision).then_some(Subject::Pin(tag))
            }
            WriteRequest::Unpin { .. } => self.find_unpinned_tag(write, ack).map(Subject::Unpin),
        };
        let Some(subject) = subject else {
            let message = format!("{:?} got {ack:?}", write.attempt.request);
            return self.report_violation(Check::CorrectResponse, message);
        };
        let Attempt { node, ref request, first_byte_time, .. } = write.attempt;
        self.check_ack(subject, ack, first_byte_time, has_uploads);
        other_subjects.extend(self.list_restored_content(node, request, &write.start_state));
        for other in other_subjects {
            self.check_ack(other, ack, first_byte_time, false);
        }
        if let Some(pool_id) = subject.get_pool_id()
            && !matches!(subject, Subject::Deletion { .. } | Subject::Purge { .. })
        {
            self.check_same_name_deletions(pool_id, &write.start_state, ack);
        }
        self.check_replica_regions(write, subject, ack);
    }

    fn check_replica_regions(&mut self, write: &PendingWrite, subject: Subject, ack: &WriteAck) {
        let replicas = self.hosts.iter().filter(|host| ack.replicas.contains(&host.disk.node_id));
        let (node_ids, regions): (BTreeSet<Hash>, BTreeSet<&str>) =
            replicas.map(|host| (host.disk.node_id, &*host.region)).unzip();
        // A replica whose disk has been wiped since its commit has another id now.
        // A clone in another region may still have the old one.
        let was_replaced = |region: &str| {
            node_ids.iter().any(|id| self.was_replaced_in_region(*id, region, write.start_time))
        };
        let has_wrong_region = node_ids.len() == ack.replicas.len()
            && (ack.replica_regions.iter())
                .any(|region| !regions.contains(region.as_str()) && !was_replaced(region));
        let healthy_since = write.start_time.saturating_sub(REGION_RECOVERY_TIME);
        let has_recovered = self.oracle.last_disturbance.is_some_and(|time| time < healthy_since)
            && self
                .list_nodes()
                .all(|other| self.is_reachable_since(write.attempt.node, other, healthy_since));
        // The entry node is a replica, so its clones cannot be further ones.
        let entry = &self.hosts[write.attempt.node];
        // Nor can a node that has found the base damaged, if every other copy is damaged too.
        let base =
            subject.get_pool_id().and_then(|pool_id| self.oracle.ledger.get_definition(&pool_id));
        let needs_base = !matches!(
            subject,
            Subject::Retraction(_)
                | Subject::Definition(_)
                | Subject::Unpin(_)
                | Subject::Policy { .. }
        );
        let lost_hash = base
            .filter(|_| needs_base)
            .map(|it| it.base.hash)
            .filter(|hash| !self.hosts.iter().any(|it| it.disk.has_intact_copy(*hash)));
        let candidates = &self.hosts[self.list_persistent_nodes()];
        // The replicas of an ephemeral entry node may all be outside its region.
        let own_region = match self.is_ephemeral(write.attempt.node) {
            true => regions.first().copied().unwrap_or(&entry.region),
            false => &entry.region,
        };
        let has_remote_node = candidates.iter().enumerate().any(|(node, host)| {
            *host.region != *own_region
                && host.disk.node_id != entry.disk.node_id
                && !lost_hash.is_some_and(|hash| self.lacks_payload(node, hash))
        });
        let has_unused_remote_node = candidates.iter().any(|host| {
            *host.region != *own_region
                && !host.is_destroyed
                && !ack.replicas.contains(&host.disk.node_id)
        });
        let has_remote_candidate =
            has_unused_remote_node || self.oracle.last_disturbance.is_none() && has_remote_node;
        let lacks_region = (self.is_fault_free_since(write.start_time) && has_remote_candidate
            || has_recovered && has_remote_node)
            && ack.replica_regions.len() < self.scenario.region_count.min(2);
        if has_wrong_region || lacks_region {
            let message =
                format!("the replicas of {subject:?} are in {regions:?}, and it got {ack:?}");
            self.report_violation(Check::TwoRegions, message);
        }
    }

    /// Returns whether the write leases a base that no disk has, or only nodes that its entry node has
    /// not reached since its start. A retraction, an unpin and a deactivation go on without that base.
    fn needs_lost_base(&self, write: &PendingWrite) -> bool {
        let pool_id = match &write.attempt.request {
            WriteRequest::Push { pool_id, .. }
            | WriteRequest::SlotPush(SlotPush { pool_id, .. })
            | WriteRequest::Activate { pool_id, .. }
            | WriteRequest::Rollback { pool_id, .. } => pool_id,
            WriteRequest::Pin { pin, .. } => &pin.pool_id,
            WriteRequest::Promote(request) => &request.pool_id,
            WriteRequest::SetFiles(files) => &files.pool_id,
            WriteRequest::Annotate(request) => &request.pool_id,
            // A fold or an upload gives the fork another base than that of its source.
            WriteRequest::Fork(fork)
                if self.oracle.ledger.get_base(&fork.source_id) == Some(fork.definition.base) =>
            {
                &fork.source_id
            }
            _ => return false,
        };
        let definition = self.oracle.ledger.get_definition(pool_id);
        definition.is_some_and(|it| {
            self.is_blob_out_of_reach(write.attempt.node, it.base.hash, write.start_time)
        })
    }

    fn check_error(&mut self, write: &PendingWrite, error: &WriteError) {
        let (node, request) = (write.attempt.node, &write.attempt.request);
        let duration = self.now - write.start_time;
        let message = format!("node{node} answered {request:?} after {duration:?} with {error:?}");
        let has_quorum =
            || self.has_healthy_quorum_since(node, write.start_time, &write.full_node_ids);
        let is_undisturbed = || {
            (self.is_fault_free_since(write.start_time) || has_quorum())
                && !self.may_need_faulty_blob(&write.attempt, write.start_time)
        };
        match (error, request) {
            (WriteError::CatchingUp, _) if self.is_waiting_for_operator(node) => {}
            (
                WriteError::Refused { .. }
                | WriteError::RecordNotStored
                | WriteError::DiskFull { .. }
                | WriteError::OutcomeUnknown { .. }
                | WriteError::CatchingUp,
                _,
            ) if is_undisturbed() => {
                self.report_violation(Check::Availability, message);
            }
            (
                WriteError::BaseUnavailable,
                WriteRequest::Retract { .. } | WriteRequest::RetractTeam(_),
            ) => {
                self.report_violation(Check::CorrectResponse, message);
            }
            (WriteError::BaseUnavailable, _)
                if is_undisturbed() && !self.needs_lost_base(write) =>
            {
                self.report_violation(Check::CorrectResponse, message);
            }
            (&WriteError::DiskFull { full_count }, _)
                if !(1..=write.full_node_ids.len()).contains(&full_count) || has_quorum() =>
            {
                self.report_violation(Check::CorrectResponse, message);
            }
            (WriteError::Slot(error), _) if !self.is_slot_error_true(node, request, error) => {
                self.report_violation(Check::CorrectResponse, message);
            }
            (
                WriteError::Refused { .. }
                | WriteError::BaseUnavailable
                | WriteError::DiskFull { .. },
                _,
            ) if write.is_refusal_overdue => {
                self.report_violation(Check::PromptRefusal, message);
            }
            (
                WriteError::Refused { .. }
                | WriteError::BaseUnavailable
                | WriteError::DiskFull { .. },
                _,
            ) => {
                self.report.refusal_count += 1;
                self.report.late_refusal_count += u64::from(duration > REFUSAL_TIMEOUT);
            }
            (
                WriteError::RetractedInAncestor { .. } | WriteError::DeactivatedInAncestor { .. },
                _,
            ) if !self.is_ancestor_error_true(node, request, error) => {
                self.report_violation(Check::CorrectResponse, message);
            }
            (WriteError::Policy(_), _) if get_limited_requester(request).is_none() => {
                self.report_violation(Check::PolicyIsEnforced, message);
            }
            (WriteError::OutcomeUnknown { .. }, _) => self.report.unknown_outcome_count += 1,
            (WriteError::PayloadsGone(gone), _)
                if gone.0.is_empty()
                    || !gone.0.iter().all(|(id, _)| self.may_find_no_holder(write, id.0)) =>
            {
                self.report_violation(Check::CorrectResponse, message);
            }
            (
                WriteError::Retracted { contribution_id, .. },
                WriteRequest::Push { pool_id, .. }
                | WriteRequest::SlotPush(SlotPush { pool_id, .. })
                | WriteRequest::Activate { pool_id, .. }
                | WriteRequest::Deactivate { pool_id, .. }
                | WriteRequest::Rollback { pool_id, .. },
            ) => {
                let tag = self.oracle.get_tag(*pool_id, contribution_id);
                if !tag.is_some_and(|tag| self.oracle.ledger.is_removed(&tag)) {
                    self.report_violation(Check::CorrectResponse, message);
                }
            }
            _ => {}
        }
    }

    /// Adds the nodes that `node` reaches now. Replicas that are reachable in turn can complete a
    /// write, and so can the two directions of a link.
    fn extend_quorum_loss(&self, node: usize, mut loss: QuorumLoss) -> QuorumLoss {
        let processes = self.iter_processes();
        for (other, _) in processes.filter(|(_, process)| process.paused_tasks.is_none()) {
            if !self.network.is_blocked(node, other) {
                loss.polled_nodes.insert(other);
            }
            if loss.polled_nodes.contains(&other)
                && !self.network.is_blocked(other, node)
                && !self.is_ephemeral(other)
            {
                loss.reached_ids.insert(self.hosts[other].disk.node_id);
            }
        }
        loss
    }

    /// Updates whether the write has lacked a quorum for longer than a refusal may take.
    fn observe_quorum(&mut self, request_id: RequestId) {
        let Some(write) = self.oracle.writes.pending.get(&request_id) else { return };
        let (node, now) = (write.attempt.node, self.now);
        // Only a step of a fault ends a quorum or restores the node's health.
        let start_time = write.start_time.max(self.oracle.last_disturbance.unwrap_or_default());
        let new_loss = QuorumLoss { start_time, ..QuorumLoss::default() };
        let losses = write.quorum_loss.clone().into_iter().chain([new_loss]);
        let loss = losses
            .map(|loss| self.extend_quorum_loss(node, loss))
            .find(|loss| self.is_node_healthy(node) && loss.reached_ids.len() < REPLICA_COUNT);
        // A node learns that its disk has space again only when it has stored its backlog.
        let full_nodes = self.list_nodes().filter(|node| {
            let (host, condition) = (&self.hosts[*node], self.faults.get_condition(*node));
            host.disk.capacity < u64::MAX
                || condition.lacks_record_space
                || condition.lacks_model_space
                || host.process.as_ref().is_some_and(|it| it.observation.lacks_record_space)
        });
        let full_node_ids = Vec::from_iter(full_nodes.map(|node| self.hosts[node].disk.node_id));
        let Some(write) = self.oracle.writes.pending.get_mut(&request_id) else { return };
        write.full_node_ids.extend(full_node_ids);
        write.is_refusal_overdue |=
            loss.as_ref().is_some_and(|loss| now > loss.start_time + REFUSAL_TIMEOUT);
        write.quorum_loss = loss;
        write.was_overdue_without_record |= write.is_refusal_overdue && !write.has_record;
    }

    /// Notes that a partition has ended for the messages from `peer`, which may have stopped since.
    pub fn observe_retransmission(&mut self, peer: usize, node: usize) {
        let is_replica = !self.is_ephemeral(peer);
        let writes = self.oracle.writes.pending.values_mut();
        let losses =
            writes.filter(|it| it.attempt.node == node).filter_map(|it| it.quorum_loss.as_mut());
        for loss in losses.filter(|loss| is_replica && loss.polled_nodes.contains(&peer)) {
            loss.reached_ids.insert(self.hosts[peer].disk.node_id);
        }
        self.observe_disturbance();
    }

    /// Must be called at each step of a fault, so that a brief quorum restarts the timeout.
    pub(super) fn observe_quorums(&mut self) {
        for request_id in self.oracle.writes.pending.keys().copied().collect::<Vec<_>>() {
            self.observe_quorum(request_id);
        }
    }

    pub(super) fn check_pending_writes(&mut self) {
        self.observe_quorums();
        let mut pending = self.oracle.writes.pending.iter();
        let stall_message = pending.find_map(|(request_id, write)| {
            let node = write.attempt.node;
            let process = self.hosts[node].process.as_ref();
            let process = process.filter(|process| process.paused_tasks.is_none())?;
            let duration = self.now - write.start_time.max(process.observation.last_impairment);
            let is_retraction = matches!(
                write.attempt.request,
                WriteRequest::Retract { .. } | WriteRequest::RetractTeam(_)
            );
            (duration > ANSWER_TIMEOUT
                || is_retraction
                    && duration > RETRACTION_TIMEOUT
                    && self.is_fault_free_since(write.start_time))
            .then(|| format!("node{node} has not answered write {request_id} for {duration:?}"))
        });
        if let Some(message) = stall_message {
            self.report_violation(Check::NoStall, message);
        }
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_crdt::{Deletion, Keep, PoolDefinition};
    use mergemesh_protocol::{ForkRequest, SlotGuard, SlotPush, SlotTarget};
    use mergemesh_types::{BlobRef, Weight};

    use super::*;
    use crate::{
        Scenario,
        oracle::errors::tests::create_fleet,
        workload::{create_requester, describe_payload},
    };

    /// An admin deactivates payload 1, which a team's concurrent push with a higher order selects. It then pushes it again.
    #[test]
    fn a_selection_may_end_the_conflicts_only_of_a_live_or_cancelled_winner() {
        let scenario = Scenario { region_count: 1, ..Scenario::create_scale_test(0, 6) };
        let mut world = World::new(scenario, None);
        world.start_joined_fleet().unwrap();
        let pool_id = world.create_pool_everywhere("pool").unwrap();
        let get_id = |number| derive_contribution_id(&Hash([number; 32]), 0);
        let create_push = |number, request_number, team| {
            let payload = BlobRef { hash: Hash([number; 32]), size: 1000 };
            WriteRequest::SlotPush(SlotPush {
                pool_id,
                payload,
                revision: Some(0),
                weight: Some(Weight::ONE),
                label: None,
                details: describe_payload(payload),
                requester: create_requester(team),
                target: SlotTarget::Named("run".into()),
                is_staged: false,
                guard: SlotGuard { head: None, request_id: Some(Hash([request_number; 32])) },
            })
        };
        let deactivation = WriteRequest::Deactivate {
            pool_id,
            contribution_id: get_id(1),
            requester: create_requester(0),
            guard: SlotGuard::default(),
        };
        let sides = world.list_nodes().map(|node| Some(node / 3)).collect();
        world.partition_nodes(sides, false, Duration::from_secs(80));
        let requests = [
            (0, create_push(1, 1, 1)),
            (0, deactivation),
            (3, create_push(2, 2, 1)),
            (3, create_push(1, 3, 1)),
        ];
        for (node, request) in requests {
            world.run_for(Duration::from_secs(15)).unwrap();
            world.send_request(node, request, 0);
        }
        world.run_for(Duration::from_secs(60)).unwrap();
        let mut ledger = world.get_process(0).unwrap().observation.ledger.clone();
        assert_eq!(ledger.get_slots(&pool_id).unwrap().get_weight(get_id(1)), None);
        world.send_request(0, create_push(1, 4, 0), 0);
        world.run_for(Duration::from_secs(10)).unwrap();
        assert!(world.oracle.ledger.get_slots(&pool_id).unwrap().get_weight(get_id(1)).is_some());

        let is_permitted = |ledger: &Ledger, number, team| {
            let keep = Keep { pool_id, contribution_id: get_id(number), heads: Vec::new() };
            check_keep(&world.oracle, ledger, &create_push(number, 5, team), &Operation::Keep(keep))
                .is_ok()
        };
        assert!(is_permitted(&ledger, 1, 0));
        assert!(!is_permitted(&ledger, 2, 0), "payload 2 is replaced");
        assert!(!is_permitted(&ledger, 1, 1), "only an admin lifts the cancellation");
        let (payload_hash, team) = (Hash([1; 32]), String::new());
        ledger.apply_record(&Record::new(
            0,
            &Operation::Retract { pool_id, payload_hash, revision: 0, team },
        ));
        assert!(!is_permitted(&ledger, 1, 0), "payload 1 is retracted");
    }

    #[test]
    fn a_repeated_creation_needs_a_request_of_its_pool_a_new_sequence_and_no_received_deletion() {
        let find_failed_check = |name: &str, sequence, is_deletion_received| {
            let (mut world, _) = create_fleet();
            let (pool_id, _) = world.oracle.ledger.iter_pools().next().unwrap();
            let PoolDefinition { recipe, base, .. } =
                world.oracle.ledger.get_definition(&pool_id).unwrap().clone();
            let create_record = |time_ms, sequence| {
                Record::new(time_ms, &Operation::RepeatCreation { pool_id, sequence })
            };
            let observation = &mut world.get_process(0).unwrap().observation;
            observation.ledger.apply_record(&create_record(0, 0));
            if is_deletion_received {
                let deletion = Deletion { pool_id, revision: 0, observed_prefixes: Vec::new() };
                observation
                    .received_records
                    .push(Record::new(0, &Operation::SoftDeletePool(deletion)));
            }
            let (name, base_versions) = (name.to_owned(), Vec::new());
            let request = WriteRequest::CreatePool {
                name,
                recipe,
                base,
                deletion_count: None,
                base_versions,
            };
            world.observe_write(
                u64::MAX,
                Attempt { node: 0, request, retry_count: 0, first_byte_time: world.now },
            );
            world.observe_records(0, &[create_record(1, sequence)]);
            world.violation.map(|violation| violation.check)
        };
        assert_eq!(find_failed_check("pool", 1, false), None);
        assert_eq!(find_failed_check("other", 1, false), Some(Check::RefusedWriteInvisible));
        assert_eq!(find_failed_check("pool", 0, false), Some(Check::DelayedRequest));
        assert_eq!(find_failed_check("pool", 1, true), Some(Check::DelayedRequest));
    }

    #[test]
    fn a_fork_needs_a_lost_base_only_if_it_has_that_of_its_source() {
        let needs_lost_base = |is_destroyed, has_source_base: bool| {
            let (mut world, hash) = create_fleet();
            let source_id = world.workload.pool_ids[0];
            let mut definition = world.oracle.ledger.get_definition(&source_id).unwrap().clone();
            definition.name = "fork".to_owned();
            if !has_source_base {
                definition.base.hash = Hash([1; 32]);
            }
            if is_destroyed {
                world.hosts.iter_mut().for_each(|host| host.disk.files.clear());
                world.observe_destruction(hash);
            }
            let request = WriteRequest::Fork(ForkRequest {
                source_id,
                definition,
                contributions: Default::default(),
                slots: Default::default(),
                ancestry: Default::default(),
            });
            let attempt = Attempt { node: 0, request, retry_count: 0, first_byte_time: world.now };
            world.observe_write(u64::MAX, attempt);
            world.needs_lost_base(&world.oracle.writes.pending[&u64::MAX])
        };
        assert!(needs_lost_base(true, true));
        assert!(!needs_lost_base(false, true));
        assert!(!needs_lost_base(true, false));
    }

    #[test]
    fn only_a_fault_excuses_a_retraction_that_outlasts_its_pause() {
        for (has_fault, expected) in [(true, None), (false, Some(Check::NoStall))] {
            let (mut world, contribution_id) = create_fleet();
            let (pool_id, _) = world.oracle.ledger.iter_pools().next().unwrap();
            let requester = create_requester(0);
            let request =
                WriteRequest::Retract { pool_id, contribution_id, requester, conflict_id: None };
            world.observe_write(
                u64::MAX,
                Attempt { node: 0, request, retry_count: 0, first_byte_time: world.now },
            );
            world.run_for(RETRACTION_TIMEOUT).unwrap();
            if has_fault {
                world.observe_disturbance();
            }
            assert_eq!(world.run_for(Duration::from_secs(2)).err().map(|it| it.check), expected);
        }
    }
}
