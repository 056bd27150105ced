//! A node waits for the batches that its records rely on, and a rollback for the writes before it.
//!
//! What a write relies on follows from its entry node's ledger. The node plans the write between the
//! request's arrival and the first record, so the first state bounds that from below, and the second
//! from above.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use mergemesh_crdt::{BatchPrefix, Operation, Record, SlotKey, derive_rollback_id};
use mergemesh_protocol::{RequestId, UNAVAILABLE_TIMEOUT, WriteRequest};
use mergemesh_types::{Hash, derive_contribution_id};

use super::{
    Ledger, Oracle,
    ledger::{BatchId, Order, Tag, Write},
};
use crate::{Check, driver::Process, world::World};

/// A node has compared its records with every peer's within a few heartbeats and one retried session.
pub(super) const SYNC_TIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct WholeWrites {
    /// The pending rollbacks, retractions and forks.
    requests: BTreeMap<RequestId, Request>,
    rollbacks: BTreeMap<BatchId, Rollback>,
}

struct Request {
    arrival_state: Arc<PoolContent>,
    /// The write ids of the request's own batches.
    write_ids: BTreeSet<Hash>,
    /// Its retractions, or the creation of its fork.
    dependent_records: Vec<Record>,
}

struct Rollback {
    pool_id: Hash,
    /// `None` if several attempts have written the batch, of which a node may have any.
    min_state: Option<Arc<PoolContent>>,
    max_states: Vec<PoolContent>,
}

/// What a ledger has of one pool.
#[derive(Default)]
struct PoolContent {
    heads: BTreeMap<SlotKey, Order>,
    write_ids: BTreeSet<Hash>,
    /// Each with whether a push without a slot selects it.
    live_tags: Vec<(Tag, bool)>,
    saved_tags: Vec<Tag>,
    removed_tags: Vec<Tag>,
}

/// What one process waits for.
#[derive(Default)]
pub(super) struct Waits {
    /// By pool id, the batches that stored records name and the process lacks, each with since when.
    missing_batches: BTreeMap<(Hash, BatchPrefix), Duration>,
    /// The rollbacks whose entry nodes had a record that the process lacks, each with its pool id and
    /// when its last record was stored.
    incomplete_rollbacks: BTreeMap<BatchId, (Hash, Duration)>,
    /// By pool id, the contributions that were selected when the last rollback was stored, or a record
    /// that it may have waited for.
    pub earlier_ids: BTreeMap<Hash, BTreeSet<Hash>>,
    /// By pool id and contribution id, since when a push without a slot has selected it.
    pub add_times: BTreeMap<(Hash, Hash), Duration>,
}

impl PoolContent {
    fn new(oracle: &Oracle, ledger: &Ledger, pool_id: Hash) -> Self {
        let Some(slots) = ledger.get_slots(&pool_id) else { return Self::default() };
        let tags = oracle.revisions.keys().filter_map(|id| oracle.get_tag(pool_id, id));
        let (mut removed_tags, mut saved_tags): (Vec<_>, _) =
            tags.partition(|tag| ledger.is_removed(tag));
        saved_tags.retain(|tag| ledger.has_add(tag));
        removed_tags.sort();
        let is_plain = |tag: &Tag| slots.get_plain_weight(tag.get_contribution_id()).is_some();
        Self {
            heads: slots.iter_heads().map(|it| (it.content.slot.clone(), it.get_order())).collect(),
            write_ids: slots.iter_write_ids().copied().collect(),
            live_tags: ledger.iter_live(pool_id).map(|(tag, _)| (tag, is_plain(&tag))).collect(),
            saved_tags,
            removed_tags,
        }
    }

    /// Describes a write that decides a slot here, if `ledger` has neither it nor a later one.
    fn find_missing_write(&self, ledger: &Ledger, pool_id: Hash) -> Option<String> {
        let slots = ledger.get_slots(&pool_id)?;
        let head = (self.heads.iter())
            .find(|(slot, order)| slots.get_head(slot).map(Write::get_order) < Some(**order));
        let push = self.live_tags.iter().find(|(tag, is_plain)| {
            let has_write = slots.iter_writes(&tag.get_contribution_id()).next().is_some();
            *is_plain && !ledger.has_add(tag) && !ledger.is_removed(tag) && !has_write
        });
        let retraction = (self.removed_tags.iter()).find(|tag| ledger.is_saved(tag));
        (head.map(|head| format!("{head:?}")))
            .or_else(|| push.map(|(tag, _)| format!("the push of {tag:?}")))
            .or_else(|| retraction.map(|tag| format!("the retraction of {tag:?}")))
    }

    fn is_contained_in(&self, ledger: &Ledger, pool_id: Hash) -> bool {
        let slots = ledger.get_slots(&pool_id);
        let write_ids = BTreeSet::from_iter(slots.into_iter().flat_map(|it| it.iter_write_ids()));
        self.write_ids.iter().all(|id| write_ids.contains(id))
            && self.saved_tags.iter().all(|tag| ledger.has_add(tag) || ledger.is_removed(tag))
            && self.removed_tags.iter().all(|tag| ledger.is_removed(tag))
    }
}

impl Waits {
    /// Notes records that `ledger` has applied.
    pub fn record_records(
        &mut self,
        whole_writes: &WholeWrites,
        ledger: &Ledger,
        records: &[Record],
        now: Duration,
    ) {
        let mut rollback_pool_ids =
            BTreeSet::from_iter(self.incomplete_rollbacks.values().map(|(pool_id, _)| *pool_id));
        for record in records {
            let Some(operation) = record.decode_operation() else { continue };
            let Some(pool_id) = operation.get_pool_id() else { continue };
            // `check_prerequisites` has compared these with the entry node's ledger.
            for prefix in record.decode_prerequisites() {
                self.missing_batches.entry((pool_id, prefix)).or_insert(now);
            }
            if let Operation::WriteSlots(part) = &operation
                && derive_rollback_id(part.write_id) == part.write_id
            {
                self.incomplete_rollbacks.insert((part.write_id, part.batch_id), (pool_id, now));
                rollback_pool_ids.insert(pool_id);
            } else if let Some(add) = operation.into_add() {
                let id = derive_contribution_id(&add.payload.hash, add.revision);
                self.add_times.entry((pool_id, id)).or_insert(now);
            }
        }
        self.add_times.retain(|(pool_id, id), _| {
            ledger.get_slots(pool_id).is_some_and(|slots| slots.get_plain_weight(*id).is_some())
        });
        for pool_id in rollback_pool_ids {
            let heads = ledger.get_slots(&pool_id).into_iter().flat_map(|it| it.iter_heads());
            let live = ledger.iter_live(pool_id).map(|(tag, _)| tag.get_contribution_id());
            let ids = heads.filter_map(|head| head.get_selected_id()).chain(live);
            self.earlier_ids.insert(pool_id, ids.collect());
        }
        self.missing_batches.retain(|(pool_id, prefix), _| !ledger.has_batch(pool_id, *prefix));
        self.incomplete_rollbacks.retain(|batch_id, _| {
            whole_writes.rollbacks.get(batch_id).is_some_and(
                |Rollback { pool_id, max_states, .. }| {
                    !max_states.iter().all(|state| state.is_contained_in(ledger, *pool_id))
                },
            )
        });
    }

    /// Returns when the node last stored a record of the pool that names a batch which it lacks.
    fn find_last_wait_start(&self, pool_id: Hash) -> Option<Duration> {
        let missing = self.missing_batches.iter().filter(|((id, _), _)| *id == pool_id);
        missing.map(|(_, time)| *time).max()
    }

    pub fn must_wait_for_batch(&self, pool_id: Hash, now: Duration) -> bool {
        self.find_last_wait_start(pool_id).is_some_and(|time| now <= time + UNAVAILABLE_TIMEOUT)
    }
}

impl World {
    pub(super) fn observe_whole_write(&mut self, request_id: RequestId) {
        let Oracle { whole_writes, writes, .. } = &mut self.oracle;
        whole_writes.requests.retain(|request_id, _| writes.pending.contains_key(request_id));
        let attempt = &self.oracle.writes.pending[&request_id].attempt;
        let Some(process) = &self.hosts[attempt.node].process else { return };
        let arrival_state = Arc::new(match &attempt.request {
            WriteRequest::Rollback { pool_id, .. } | WriteRequest::Retract { pool_id, .. } => {
                PoolContent::new(&self.oracle, &process.observation.ledger, *pool_id)
            }
            WriteRequest::RetractTeam(request) => {
                PoolContent::new(&self.oracle, &process.observation.ledger, request.pool_id)
            }
            WriteRequest::Fork(_) => PoolContent::default(),
            _ => return,
        });
        let request =
            Request { arrival_state, write_ids: BTreeSet::new(), dependent_records: Vec::new() };
        self.oracle.whole_writes.requests.insert(request_id, request);
    }

    /// Checks that a new record of one of `origins` names the batches that it relies on.
    pub(super) fn check_prerequisites(
        &mut self,
        node: usize,
        origins: &BTreeSet<RequestId>,
        record: &Record,
    ) {
        let (Some(process), Some(operation)) =
            (&self.hosts[node].process, record.decode_operation())
        else {
            return;
        };
        let ledger = &process.observation.ledger;
        let only_origin = origins.first().filter(|_| origins.len() == 1);
        if let Operation::WriteSlots(part) = &operation
            && derive_rollback_id(part.write_id) == part.write_id
            && part.part_index == 0
        {
            let max_state = PoolContent::new(&self.oracle, ledger, part.pool_id);
            let WholeWrites { requests, rollbacks } = &mut self.oracle.whole_writes;
            let min_state =
                only_origin.and_then(|id| Some(requests.get(id)?.arrival_state.clone()));
            let rollback = (rollbacks.entry((part.write_id, part.batch_id)))
                .and_modify(|rollback| rollback.min_state = None)
                .or_insert(Rollback { pool_id: part.pool_id, min_state, max_states: Vec::new() });
            rollback.max_states.push(max_state);
        }
        let requests = &mut self.oracle.whole_writes.requests;
        let Some(request) = only_origin.and_then(|id| requests.get_mut(id)) else { return };
        let mut expected = Vec::new();
        match operation {
            Operation::WriteSlots(part) => _ = request.write_ids.insert(part.write_id),
            Operation::CreatePool(_) => request.dependent_records.push(record.clone()),
            Operation::Retract { pool_id, payload_hash, revision, .. } => {
                let id = derive_contribution_id(&payload_hash, revision);
                let slots = ledger.get_slots(&pool_id);
                let heads = slots.into_iter().flat_map(|it| it.iter_own_heads(id)).filter(|head| {
                    head.get_selected_id() != Some(id)
                        && request.arrival_state.heads.get(&head.content.slot)
                            == Some(&head.get_order())
                });
                expected.extend(heads.map(|head| (record, head.batch_id.0)));
                request.dependent_records.push(record.clone());
            }
            _ => return,
        }
        for dependent in &request.dependent_records {
            expected.extend(request.write_ids.iter().map(|write_id| (dependent, *write_id)));
        }
        let unnamed = expected.into_iter().find(|(record, write_id)| {
            !record.decode_prerequisites().contains(&BatchPrefix::from_write_id(write_id))
        });
        if let Some((record, write_id)) = unnamed {
            let message = format!("node{node} created {record:?}, which omits batch {write_id:?}");
            self.report_violation(Check::AtomicRollback, message);
        }
    }

    /// Describes a write that the rollback's entry node had, and whose record the process lacks.
    pub(super) fn find_missing_earlier_write(
        &self,
        process: &Process,
        batch_id: &BatchId,
    ) -> Option<String> {
        let rollback = self.oracle.whole_writes.rollbacks.get(batch_id)?;
        let min_state = rollback.min_state.as_ref()?;
        min_state.find_missing_write(&process.observation.ledger, rollback.pool_id)
    }

    /// The timeout starts no earlier than the pool. The node must then compare its records with its
    /// peers', which an outage delays.
    pub(super) fn may_wait_for_record(&self, node: usize, pool_id: Hash, time: Duration) -> bool {
        let process = self.hosts[node].process.as_ref();
        let pool_start = process.and_then(|it| it.observation.pool_start_times.get(&pool_id));
        let start_time = time.max(pool_start.copied().unwrap_or(self.now));
        let deadline = start_time + UNAVAILABLE_TIMEOUT;
        self.now <= deadline.max(self.get_last_outage(node)) + SYNC_TIME
            && !self.has_synchronized_since(node, deadline)
    }

    pub(super) fn may_wait_for_batch(&self, node: usize, pool_id: Hash) -> bool {
        let process = self.hosts[node].process.as_ref();
        let time = process.and_then(|it| it.observation.waits.find_last_wait_start(pool_id));
        time.is_some_and(|time| self.may_wait_for_record(node, pool_id, time))
    }

    pub(super) fn may_rollback_wait_for_record(&self, node: usize, pool_id: Hash) -> bool {
        let Some(process) = &self.hosts[node].process else { return false };
        let rollbacks = process.observation.waits.incomplete_rollbacks.values();
        let time = rollbacks.filter(|(id, _)| *id == pool_id).map(|(_, time)| *time).max();
        time.is_some_and(|time| self.may_wait_for_record(node, pool_id, time))
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_crdt::{Add, SlotName, Stage};
    use mergemesh_types::{BlobRef, Weight};

    use super::*;

    #[test]
    fn the_wait_for_a_plain_push_does_not_start_with_an_earlier_push_to_a_slot() {
        let (pool_id, payload) = (Hash([1; 32]), BlobRef { hash: Hash([2; 32]), size: 1 });
        let (weight, team) = (Weight::ONE, "t".to_owned());
        let add = Add { pool_id, payload, revision: 0, weight, team, label: None };
        let stage = Stage { add: add.clone(), slot: SlotName::Named("a".into()) };
        let operations =
            [Operation::Stage(stage), Operation::Add(add.clone()), Operation::Add(add)];
        let (mut ledger, mut waits) = (Ledger::default(), Waits::default());
        for (seconds, operation) in (1..).zip(operations) {
            let (record, now) = (Record::new(seconds, &operation), Duration::from_secs(seconds));
            ledger.apply_record(&record);
            waits.record_records(&WholeWrites::default(), &ledger, &[record], now);
        }
        assert_eq!(Vec::from_iter(waits.add_times.into_values()), [Duration::from_secs(2)]);
    }
}
