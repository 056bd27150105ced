//! The records that this node has received and could not store.
//!
//! They stay in memory, where they take no more than they would once stored, and are stored when the
//! disk works again. Until then the node is not ready, and serves no pool from which one of them
//! removes something. Anti-entropy continues past them, since a later record may be the retraction
//! that frees the disk.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::{BatchPrefix, Operation, Pools, Record};
use mergemesh_types::{Contribution, Hash, PayloadId};

use super::{
    gossip::decode_removal,
    tuning::{BACKLOG_RETRY_INTERVAL, BACKLOG_RETRY_RECORD_COUNT},
};
use crate::NotReady;

#[derive(Default)]
pub(crate) struct Backlog {
    records: BTreeMap<Hash, Record>,
    /// The records that may remove something, by record id.
    removals: BTreeMap<Hash, Removal>,
    /// Whether the last failure was a full disk.
    is_disk_full: bool,
    next_retry: Duration,
}

#[derive(Clone, Copy)]
enum Removal {
    Contribution {
        pool_id: Hash,
        payload_hash: Hash,
        revision: u32,
    },
    /// A deletion, or a record of a newer release.
    Pool(Hash),
    /// An unpin or a revocation, which leaves `latest` valid.
    Access,
    /// A part of a batch of slot writes, which a retraction may name as its prerequisite.
    BatchPart {
        pool_id: Hash,
        prefix: BatchPrefix,
    },
}

fn classify_record(record: &Record) -> Option<Removal> {
    if let Some((pool_id, payload_hash, revision)) = decode_removal(record) {
        return Some(Removal::Contribution { pool_id, payload_hash, revision });
    }
    let Some(operation) = record.decode_operation() else {
        return record.decode_envelope().map(Removal::Pool);
    };
    match operation {
        Operation::PurgePool { pool_id } => Some(Removal::Pool(pool_id)),
        Operation::PurgeObserved(purge) => Some(Removal::Pool(purge.deletion.pool_id)),
        Operation::SoftDeletePool(deletion) => Some(Removal::Pool(deletion.pool_id)),
        // It accompanies a retraction, and is as urgent.
        Operation::RestrictResubmission { pool_id, payload_hash, revision } => {
            Some(Removal::Contribution { pool_id, payload_hash, revision })
        }
        Operation::Unpin { .. } | Operation::Revoke(_) => Some(Removal::Access),
        Operation::WriteSlots(part) => {
            let prefix = BatchPrefix::from_write_id(&part.write_id);
            Some(Removal::BatchPart { pool_id: part.pool_id, prefix })
        }
        _ => None,
    }
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn contains(&self, id: &Hash) -> bool {
        self.records.contains_key(id)
    }

    pub(super) fn iter_records(&self) -> impl Iterator<Item = &Record> {
        self.records.values()
    }

    pub fn iter_removal_records(&self) -> impl Iterator<Item = &Record> {
        let removals = self
            .removals
            .iter()
            .filter(|(_, removal)| !matches!(removal, Removal::BatchPart { .. }));
        removals.map(|(id, _)| &self.records[id])
    }

    pub fn lacks_space(&self) -> bool {
        self.is_disk_full && !self.is_empty()
    }

    pub fn check_readiness(&self) -> Result<(), NotReady> {
        match self.records.len() {
            0 => Ok(()),
            record_count if self.is_disk_full => Err(NotReady::NoSpaceForRecords { record_count }),
            record_count => Err(NotReady::RecordLogFailing { record_count }),
        }
    }

    pub fn list_named_blobs(&self) -> BTreeSet<PayloadId> {
        let list_blobs = |operation| match operation {
            Operation::CreatePool(definition) => vec![definition.base],
            Operation::SetFiles(files) => vec![files.bundle],
            Operation::Pin(pin) => pin.get_version().get_blobs().to_vec(),
            Operation::Promote(promotion) => {
                promotion.iter_versions().flat_map(|it| it.version.get_blobs()).collect()
            }
            other => Vec::from_iter(other.into_add().map(|add| add.payload)),
        };
        let operations = self.records.values().filter_map(Record::decode_operation);
        operations.flat_map(list_blobs).map(|blob| blob.get_payload_id()).collect()
    }

    pub fn is_retry_due(&self, now: Duration) -> bool {
        !self.is_empty() && now >= self.next_retry
    }

    fn iter_urgent_removals(
        &self,
        urgency: &Urgency<impl IsPresent>,
    ) -> impl Iterator<Item = (&Hash, &Removal)> {
        self.removals.iter().filter(|(_, removal)| urgency.is_urgent(**removal))
    }

    /// Returns the records of the next attempt, urgent removals first.
    pub fn list_retry_records(&self, urgency: &Urgency<impl IsPresent>) -> Vec<Record> {
        let urgent = self.iter_urgent_removals(urgency).map(|(id, _)| &self.records[id]);
        let others = self.records.values().take(BACKLOG_RETRY_RECORD_COUNT);
        urgent.take(BACKLOG_RETRY_RECORD_COUNT).chain(others).cloned().collect()
    }

    /// Lists the records that may invalidate a served version, each as its pool's id and its own.
    pub fn list_blocking_records(&self, urgency: &Urgency<impl IsPresent>) -> Vec<(Hash, Hash)> {
        let ids = self.iter_urgent_removals(urgency).filter_map(|(id, removal)| match *removal {
            Removal::Contribution { pool_id, .. } | Removal::Pool(pool_id) => Some((pool_id, *id)),
            Removal::Access | Removal::BatchPart { .. } => None,
        });
        ids.collect()
    }

    pub(super) fn schedule_retry(&mut self, now: Duration) {
        self.next_retry = now + BACKLOG_RETRY_INTERVAL;
    }

    pub(super) fn insert_records<'a>(
        &mut self,
        records: impl Iterator<Item = &'a Record>,
        is_disk_full: bool,
    ) {
        for record in records {
            let id = *record.get_id();
            if self.records.insert(id, record.clone()).is_none() {
                self.removals.extend(classify_record(record).map(|removal| (id, removal)));
            }
        }
        self.is_disk_full = is_disk_full;
    }

    /// Returns whether the backlog had any of `records`.
    pub(super) fn remove_records(&mut self, records: &[Record]) -> bool {
        let previous_count = self.records.len();
        for record in records.iter().filter(|_| previous_count > 0) {
            self.records.remove(record.get_id());
            self.removals.remove(record.get_id());
        }
        self.records.len() < previous_count
    }
}

/// Returns whether this node has a file of a contribution, or publishes it in the pool with the id.
pub(crate) trait IsPresent: Fn(&Hash, &Contribution) -> bool {}

impl<F: Fn(&Hash, &Contribution) -> bool> IsPresent for F {}

/// Decides which records remove something from this node.
pub(crate) struct Urgency<'a, F> {
    pub pools: &'a Pools,
    pub is_present: F,
}

impl<F: IsPresent> Urgency<'_, F> {
    /// The retraction of a payload that this node has never held frees nothing here.
    fn is_urgent(&self, removal: Removal) -> bool {
        let (pool_id, payload_hash, revision) = match removal {
            Removal::Contribution { pool_id, payload_hash, revision } => {
                (pool_id, payload_hash, revision)
            }
            Removal::BatchPart { pool_id, prefix } => return self.is_awaited(&pool_id, prefix),
            Removal::Pool(_) | Removal::Access => return true,
        };
        let Some(pool) = self.pools.get_pool(&pool_id) else { return false };
        pool.contributions.get_saved(&payload_hash).is_some_and(|saved| {
            revision >= pool.contributions.get_open_revision(&payload_hash)
                && (self.is_present)(&pool_id, &saved.contribution)
        })
    }

    /// Returns whether the publication of a stored retraction waits for the batch. A fork waits for
    /// its batch too, but removes nothing.
    fn is_awaited(&self, pool_id: &Hash, prefix: BatchPrefix) -> bool {
        self.pools.get_pool(pool_id).is_some_and(|pool| {
            pool.contributions.get_missing_prerequisites().contains(&prefix)
                && (pool.get_creation())
                    .is_some_and(|(record, _)| !record.decode_prerequisites().contains(&prefix))
        })
    }

    /// Splits `records` into the urgent ones, with those that share one of `commits`, and the others.
    pub fn partition_records<'a>(
        &self,
        records: Vec<Record>,
        commits: impl Iterator<Item = &'a [Record]>,
    ) -> (Vec<Record>, Vec<Record>) {
        let is_urgent = |record: &Record| {
            classify_record(record).is_some_and(|removal| self.is_urgent(removal))
        };
        let commits = commits.filter(|commit| commit.iter().any(is_urgent));
        let committed_ids: BTreeSet<_> = commits.flatten().map(Record::get_id).collect();
        let is_removal =
            |record: &Record| is_urgent(record) || committed_ids.contains(record.get_id());
        records.into_iter().partition(is_removal)
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_crdt::RetractionDetails;

    use super::*;
    use crate::test_support::{
        create_payload, create_pool_record, create_records, create_retraction_record,
        create_slot_records,
    };

    #[test]
    fn a_batch_is_urgent_once_a_stored_retraction_names_it() {
        let (pool_id, creation) = create_pool_record(create_payload(100));
        let mut records = create_records(&[creation]);
        let push = create_slot_records(records.get_pools(), pool_id, &[("run", create_payload(2))]);
        let list_urgent = |pools: &Pools| {
            let urgency = Urgency { pools, is_present: |_: &Hash, _: &Contribution| true };
            urgency.partition_records(push.clone(), [].into_iter()).0
        };
        assert_eq!(list_urgent(records.get_pools()), []);

        let retraction = create_retraction_record(pool_id, create_payload(1)).decode_operation();
        let prerequisites = vec![BatchPrefix::from_write_id(&Hash::default())];
        let details = RetractionDetails { prerequisites, observed_prefixes: Vec::new() };
        records.apply_record(&Record::with_details(9, &retraction.unwrap(), details));
        assert_eq!(list_urgent(records.get_pools()), push[1..]);
    }
}
