//! A node waits for the batches that its records name, and a rollback for the writes before it.

use std::time::Duration;

use mergemesh_crdt::{BatchPrefix, Operation, Record, derive_rollback_id};
use mergemesh_protocol::UNAVAILABLE_TIMEOUT;
use mergemesh_types::Hash;

use super::Observation;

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

    /// The wait starts no earlier than the catch-up, and is extended while records are being fetched.
    pub(super) fn may_wait_for_batch(&self, pool_id: Hash, now: Duration) -> bool {
        self.find_last_wait_start(pool_id).is_some_and(|time| {
            now <= time.max(self.catch_up_time.unwrap_or(now)) + 2 * UNAVAILABLE_TIMEOUT
        })
    }
}
