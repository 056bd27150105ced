//! A node that cannot store records or write models is not ready.

use std::time::Duration;

use mergemesh_crdt::{Operation, Record};
use mergemesh_types::Hash;

use super::{Observation, ledger::Tag};
use crate::{Check, world::World};

/// Fewer failures in a row may be a shortage of space that a deletion is about to end.
const MAX_FULL_DISK_MERGES: u32 = 3;
/// A node may stop a pool for a removal that its disk has not answered for this long.
const MIN_STALL_TIME: Duration = Duration::from_millis(1750);
/// A removal that is this late blocks its pool's merges, unless they can reflect it.
pub(super) const MIN_LATE_TIME: Duration = Duration::from_secs(1);

impl Observation {
    pub fn record_queued_records(&mut self, records: &[Record], now: Duration) {
        for record in records {
            self.queue_times.entry(*record.get_id()).or_insert(now);
        }
        let new = records.iter().filter(|record| !self.ledger.has_record(record));
        self.queued_records.extend(new.map(|record| (*record.get_id(), (now, record.clone()))));
    }

    pub fn get_oldest_queue_time(&self) -> Option<Duration> {
        self.queued_records.values().map(|(time, _)| *time).min()
    }

    /// Returns whether the disk is so late with a removal that the node may start no merge of the pool.
    pub(super) fn has_late_removal(&self, pool_id: Hash, now: Duration) -> bool {
        self.has_removal(pool_id, |id, time| {
            self.blocking_ids.contains(id) && now >= time + MIN_LATE_TIME
        })
    }

    /// Like [`Self::has_unstored_removal`], without the late retractions that a merge can reflect.
    pub(super) fn has_blocking_removal(&self, pool_id: Hash, now: Duration) -> bool {
        self.has_removal(pool_id, |id, time| {
            self.blocking_ids.contains(id) && now >= time + MIN_STALL_TIME
        })
    }

    pub(super) fn record_storage_failure(&mut self, records: &[Record]) {
        for record in records {
            self.queued_records.remove(record.get_id());
            self.queue_times.remove(record.get_id());
        }
        let missing = records.iter().filter(|record| !self.ledger.has_record(record));
        self.unstored_records.extend(missing.map(|record| (*record.get_id(), record.clone())));
    }

    /// Iterates over the pool's contribution ids whose retraction the node has failed to store.
    pub(super) fn iter_unstored_retractions(&self, pool_id: Hash) -> impl Iterator<Item = Hash> {
        self.unstored_records.values().filter_map(move |it| self.decode_new_retraction(it, pool_id))
    }

    /// Iterates over the pool's contribution ids whose retraction the disk has not answered.
    pub(super) fn iter_queued_retractions(&self, pool_id: Hash) -> impl Iterator<Item = Hash> {
        let records = self.queued_records.values();
        records.filter_map(move |(_, record)| self.decode_new_retraction(record, pool_id))
    }

    /// Returns the pool's contribution id that `record` retracts, unless a stored record has removed it.
    fn decode_new_retraction(&self, record: &Record, pool_id: Hash) -> Option<Hash> {
        let Operation::Retract { pool_id: id, payload_hash, revision, .. } =
            record.decode_operation()?
        else {
            return None;
        };
        let tag = Tag { pool_id, payload_hash, revision };
        (id == pool_id && !self.ledger.is_removed(&tag)).then(|| tag.get_contribution_id())
    }

    /// Returns whether the disk has refused, or is late with, a record that may remove something from the pool.
    pub(super) fn has_unstored_removal(&self, pool_id: Hash, now: Duration) -> bool {
        self.has_removal(pool_id, |_, time| now >= time + MIN_STALL_TIME)
    }

    /// Searches the refused records, and the queued ones whose id and queue time satisfy `is_late`.
    pub(super) fn has_removal(
        &self,
        pool_id: Hash,
        is_late: impl Fn(&Hash, Duration) -> bool,
    ) -> bool {
        let late = self.queued_records.iter().filter(|(id, (time, _))| is_late(id, *time));
        self.unstored_records.values().chain(late.map(|(_, (_, record))| record)).any(|record| {
            match record.decode_operation() {
                Some(
                    Operation::Retract { pool_id: id, .. } | Operation::PurgePool { pool_id: id },
                ) => id == pool_id,
                Some(Operation::PurgeObserved(purge)) => purge.deletion.pool_id == pool_id,
                Some(Operation::SoftDeletePool(deletion)) => deletion.pool_id == pool_id,
                // It shows that an admin has retracted the tag.
                Some(Operation::RestrictResubmission { pool_id: id, payload_hash, revision }) => {
                    id == pool_id
                        && !self.ledger.is_removed(&Tag { pool_id, payload_hash, revision })
                }
                Some(other) => {
                    other.into_add().is_some_and(|add| add.pool_id == pool_id && add.revision > 0)
                }
                None => true,
            }
        })
    }
}

impl World {
    pub(super) fn check_ready_node(&mut self, node: usize) {
        let process = self.hosts[node].process.as_ref();
        let Some(process) = process.filter(|process| process.core.is_ready()) else { return };
        let (core, ledger) = (&process.core, &process.observation.ledger);
        // A pool that has stopped for another reason would not be published on an empty disk either.
        let lacks_model_space = process.pools.iter().any(|(pool_id, pool)| {
            pool.full_disk_count >= MAX_FULL_DISK_MERGES
                && !ledger.requires_upgrade(pool_id)
                && ledger
                    .get_base(pool_id)
                    .is_some_and(|base| core.get_file(&base.get_payload_id()).is_some())
        });
        let unstored_count = process.observation.unstored_records.len();
        if lacks_model_space || unstored_count > 0 {
            let message = format!(
                "node{node} is ready; unstored_count: {unstored_count}, lacks_model_space: {lacks_model_space}"
            );
            self.report_violation(Check::Readiness, message);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_or_queued_retraction_counts_until_any_record_has_stored_it() {
        let (pool_id, payload_hash) = (Hash([1; 32]), Hash([2; 32]));
        let create_record = |time_ms, revision| {
            let team = "team".to_owned();
            Record::new(time_ms, &Operation::Retract { pool_id, payload_hash, revision, team })
        };
        let mut observation = Observation::default();
        observation.record_storage_failure(&[create_record(1, 1)]);
        observation.record_queued_records(&[create_record(2, 1)], Duration::ZERO);
        for (stored_revision, expected_count) in [(0, 1), (1, 0)] {
            observation.ledger.apply_record(&create_record(3, stored_revision));
            assert_eq!(observation.iter_unstored_retractions(pool_id).count(), expected_count);
            assert_eq!(observation.iter_queued_retractions(pool_id).count(), expected_count);
        }
    }
}
