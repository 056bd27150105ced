//! A node waits for the batches that its records name, and a rollback for the writes before it.

use std::time::Duration;

use mergemesh_crdt::{BatchPrefix, Operation, Record, derive_rollback_id};
use mergemesh_protocol::UNAVAILABLE_TIMEOUT;
use mergemesh_types::Hash;

use super::Observation;
use crate::{driver::Process, world::World};

/// A node has compared its records with every peer's within a few heartbeats and one retried session.
const SYNC_TIME: Duration = Duration::from_secs(10);

impl Observation {
    /// Notes records that the ledger has applied.
    pub(super) fn record_prerequisites(&mut self, records: &[Record], now: Duration) {
        for record in records {
            let Some(operation) = record.decode_operation() else { continue };
            let Some(pool_id) = operation.get_pool_id() else { continue };
            for prefix in record.decode_prerequisites() {
                self.missing_batches.entry((pool_id, prefix)).or_insert(now);
            }
            if let Operation::WriteSlots(part) = operation
                && derive_rollback_id(part.write_id) == part.write_id
            {
                let heads =
                    self.ledger.get_slots(&pool_id).into_iter().flat_map(|it| it.iter_heads());
                let live = self.ledger.iter_live(pool_id).map(|(tag, _)| tag.get_contribution_id());
                let ids = heads.filter_map(|head| head.get_selected_id()).chain(live);
                self.rollback_prerequisites.insert(pool_id, ids.collect());
            }
        }
        let ledger = &self.ledger;
        self.missing_batches.retain(|(pool_id, prefix), _| {
            let slots = ledger.get_slots(pool_id);
            let mut write_ids = slots.into_iter().flat_map(|slots| slots.iter_write_ids());
            !write_ids.any(|write_id| BatchPrefix::from_write_id(write_id) == *prefix)
        });
    }

    /// Returns when the node last stored a record of the pool that names a batch which it lacks.
    fn find_last_wait_start(&self, pool_id: Hash) -> Option<Duration> {
        let missing = self.missing_batches.iter().filter(|((id, _), _)| *id == pool_id);
        missing.map(|(_, time)| *time).max()
    }

    pub(super) fn must_wait_for_batch(&self, pool_id: Hash, now: Duration) -> bool {
        self.find_last_wait_start(pool_id).is_some_and(|time| now <= time + UNAVAILABLE_TIMEOUT)
    }
}

impl World {
    /// The timeout starts no earlier than the catch-up. The node must then compare its records with its
    /// peers', which an outage delays.
    pub(super) fn may_wait_for_batch(&self, node: usize, pool_id: Hash) -> bool {
        let Some(Process { observation, .. }) = self.hosts[node].process.as_deref() else {
            return false;
        };
        observation.find_last_wait_start(pool_id).is_some_and(|time| {
            let start_time = time.max(observation.catch_up_time.unwrap_or(self.now));
            self.now
                <= (start_time + UNAVAILABLE_TIMEOUT).max(self.get_last_outage(node)) + SYNC_TIME
        })
    }
}
