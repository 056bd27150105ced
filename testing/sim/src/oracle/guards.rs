//! A new record follows what its entry node and its prepared replicas have received, stored or not.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_crdt::{ChannelSet, Operation, Record};
use mergemesh_protocol::{Event, LinkId, Message, ReplicaStatus, RequestId, WriteRequest};

use super::{
    Ledger,
    governance::{check_team, get_limited_requester},
    ledger::{PinTag, Tag, hash_name},
    writes::check_repeated_creation,
};
use crate::{Check, world::World};

/// What the replicas of one write had and its entry node lacked, when each first was prepared.
#[derive(Default)]
pub(super) struct ReplicaRecords {
    by_link: BTreeMap<LinkId, Vec<Record>>,
    /// The links on which such an answer has arrived.
    answered_links: BTreeSet<LinkId>,
}

/// Fails if `operation` ignores a record of `known`, which has those of `stored` and more.
fn check_operation(
    stored: &Ledger,
    known: &Ledger,
    request: &WriteRequest,
    operation: &Operation,
) -> Result<(), &'static str> {
    if matches!(operation, Operation::RepeatCreation { .. }) {
        return check_repeated_creation(known, operation);
    }
    let Some(pool_id) = request.get_pool_id() else { return Ok(()) };
    let (before, after) = (stored.get_lifecycle(&pool_id), known.get_lifecycle(&pool_id));
    let is_deletion =
        matches!(request, WriteRequest::SoftDeletePool { .. } | WriteRequest::PurgePool { .. });
    if after.is_deleted() && !before.is_deleted() && !is_deletion {
        return Err("the pool is deleted");
    } else if is_deletion && after.get_revision() != before.get_revision() && !after.is_purged {
        return Err("the pool has been restored");
    } else if get_limited_requester(request).is_some() {
        check_team(known, request, &pool_id).map_err(|(_, reason)| reason)?;
    }
    let is_stale = match operation {
        _ if operation.get_pool_id() != Some(pool_id) => false,
        Operation::WriteSlots(part) => known.get_slots(&pool_id).is_some_and(|slots| {
            part.writes.iter().any(|write| slots.get_head_id(&write.slot) != write.observed_head)
        }),
        Operation::Promote(promotion) => {
            let channel = known.get_channel(&pool_id, &hash_name(&promotion.name));
            let head_id = channel.map_or(ChannelSet::INITIAL_HEAD, |it| it.get_head().0);
            head_id != promotion.observed_head
                || matches!(request, WriteRequest::Promote(it) if !known.annotations.meets_requirements(it))
        }
        Operation::Annotate(_) => {
            matches!(request, WriteRequest::Annotate(it) if known.annotations.has_conflict(it))
        }
        Operation::SetPolicy(write) => {
            known.get_policies(&pool_id).map(|it| it.compute_head_id()).unwrap_or_default()
                != write.observed_head
        }
        Operation::Pin(pin) => known.pins.is_removed(PinTag::from_pin(pin)),
        _ => operation.clone().into_add().is_some_and(|add| {
            known.is_removed(&Tag {
                pool_id,
                payload_hash: add.payload.hash,
                revision: add.revision,
            })
        }),
    };
    if is_stale { Err("a later write has changed its target") } else { Ok(()) }
}

impl World {
    fn list_missing_records(&self, node: usize, entry_node: usize) -> Option<Vec<Record>> {
        let get_observation = |node: usize| Some(&self.hosts[node].process.as_ref()?.observation);
        let (received, ledger) =
            (&get_observation(node)?.received_records, &get_observation(entry_node)?.ledger);
        Some(received.iter().filter(|record| !ledger.has_record(record)).cloned().collect())
    }

    /// Notes a message that `node` sends to `peer`.
    pub fn observe_replica_answer(
        &mut self,
        node: usize,
        peer: usize,
        link: LinkId,
        message: &Message,
    ) {
        let &Message::ReplicaStatus { write_id, status: ReplicaStatus::Prepared, .. } = message
        else {
            return;
        };
        let write = self.oracle.writes.pending.get(&write_id);
        if write.is_some_and(|write| !write.replica_records.by_link.contains_key(&link))
            && let Some(records) = self.list_missing_records(node, peer)
            && let Some(write) = self.oracle.writes.pending.get_mut(&write_id)
        {
            write.replica_records.by_link.insert(link, records);
        }
    }

    pub(super) fn observe_answer_arrival(&mut self, event: &Event) {
        if let Event::Message { link, message } = event
            && let Message::ReplicaStatus { write_id, status: ReplicaStatus::Prepared, .. } =
                message
            && let Some(write) = self.oracle.writes.pending.get_mut(write_id)
        {
            write.replica_records.answered_links.insert(*link);
        }
    }

    /// Checks an operation that one of the writes `origins` has created on `node`.
    pub(super) fn check_guard(
        &mut self,
        node: usize,
        origins: &BTreeSet<RequestId>,
        operation: &Operation,
    ) {
        let Some(process) = &self.hosts[node].process else { return };
        let stored = &process.observation.ledger;
        let own_records = self.list_missing_records(node, node).unwrap_or_default();
        let results = origins.iter().map(|request_id| {
            let write = &self.oracle.writes.pending[request_id];
            let ReplicaRecords { by_link, answered_links } = &write.replica_records;
            let reported = answered_links.iter().filter_map(|link| by_link.get(link)).flatten();
            let mut missing = reported.chain(&own_records).peekable();
            if missing.peek().is_none() {
                return Ok(());
            }
            let mut known = stored.clone();
            missing.for_each(|record| _ = known.apply_record(record));
            check_operation(stored, &known, &write.attempt.request, operation)
        });
        if let Some(Err(reason)) = results.reduce(Result::or) {
            let message = format!(
                "node{node} created {operation:?}, although it or a replica has received that {reason}"
            );
            self.report_violation(Check::DelayedRequest, message);
        }
    }
}
