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

use mergemesh_crdt::{Operation, Record};
use mergemesh_types::Hash;

use crate::{Core, NotReady, gossip::decode_removal};

/// Each attempt costs an fsync, or the rewrite of a failed log.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Small enough for the space that a few retractions free.
const RETRY_RECORD_COUNT: usize = 256;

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
        Operation::SoftDeletePool(deletion) => Some(Removal::Pool(deletion.pool_id)),
        // It accompanies a retraction, and is as urgent.
        Operation::RestrictResubmission { pool_id, payload_hash, revision } => {
            Some(Removal::Contribution { pool_id, payload_hash, revision })
        }
        Operation::Unpin { .. } | Operation::Revoke(_) => Some(Removal::Access),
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

    pub fn list_added_payloads(&self) -> BTreeSet<Hash> {
        let get_payload = |record: &Record| match record.decode_operation()? {
            Operation::Add(add) => Some(add.payload.hash),
            _ => None,
        };
        self.records.values().filter_map(get_payload).collect()
    }
}

impl Core {
    /// The retraction of a payload that this node has never held frees nothing here.
    fn is_removal_urgent(&self, removal: Removal) -> bool {
        let Removal::Contribution { pool_id, payload_hash, revision } = removal else {
            return true;
        };
        let Some(pool) = self.pools.get_pool(&pool_id) else { return false };
        pool.contributions.get_live(&payload_hash).is_some_and(|live| {
            revision >= pool.contributions.get_open_revision(&payload_hash)
                && (self.has_any_file(&payload_hash)
                    || self.is_published(&pool_id, &live.contribution.contribution_id))
        })
    }

    /// Splits `records` into those that may take the last disk space, and the others. The first
    /// free space or end access, or are committed together with a record that does.
    pub fn partition_removals(&self, records: Vec<Record>) -> (Vec<Record>, Vec<Record>) {
        let is_urgent = |record: &Record| {
            classify_record(record).is_some_and(|removal| self.is_removal_urgent(removal))
        };
        let commits = self.iter_commits().filter(|commit| commit.iter().any(is_urgent));
        let committed_ids: BTreeSet<_> = commits.flatten().map(Record::get_id).collect();
        let is_removal =
            |record: &Record| is_urgent(record) || committed_ids.contains(record.get_id());
        records.into_iter().partition(is_removal)
    }

    pub(crate) fn add_to_backlog(&mut self, records: &[Record], is_disk_full: bool) {
        for record in
            records.iter().filter(|record| self.records.get_record(record.get_id()).is_none())
        {
            let id = *record.get_id();
            if self.backlog.records.insert(id, record.clone()).is_none() {
                self.backlog.removals.extend(classify_record(record).map(|removal| (id, removal)));
            }
        }
        self.backlog.is_disk_full = is_disk_full;
    }

    pub(crate) fn remove_from_backlog(&mut self, records: &[Record]) {
        let previous_count = self.backlog.records.len();
        for record in records.iter().filter(|_| previous_count > 0) {
            self.backlog.records.remove(record.get_id());
            self.backlog.removals.remove(record.get_id());
        }
        if self.backlog.records.len() < previous_count {
            self.retry_backlog();
            self.block_pools_with_unstored_removals();
        }
    }

    pub(crate) fn tick_backlog(&mut self) {
        if !self.backlog.is_empty() && self.now >= self.backlog.next_retry {
            self.retry_backlog();
        }
        self.block_pools_with_unstored_removals();
    }

    fn iter_urgent_removals(&self) -> impl Iterator<Item = (&Hash, &Removal)> {
        self.backlog.removals.iter().filter(|(_, removal)| self.is_removal_urgent(**removal))
    }

    fn retry_backlog(&mut self) {
        self.backlog.next_retry = self.now + RETRY_INTERVAL;
        let urgent = self.iter_urgent_removals().map(|(id, _)| &self.backlog.records[id]);
        let others = self.backlog.records.values().take(RETRY_RECORD_COUNT);
        let records = urgent.take(RETRY_RECORD_COUNT).chain(others).cloned().collect();
        self.store_records(records);
    }

    pub(crate) fn block_pools_with_unstored_removals(&mut self) {
        let pool_ids = self.iter_urgent_removals().filter_map(|(_, removal)| match *removal {
            Removal::Contribution { pool_id, .. } | Removal::Pool(pool_id) => Some(pool_id),
            Removal::Access => None,
        });
        let pool_ids = pool_ids.collect();
        self.set_pools_with_unstored_removals(&pool_ids);
    }
}
