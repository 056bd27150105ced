//! Derives the state of the records that the disk holds at the start, from a snapshot if there is one.

use mergemesh_crdt::{Pools, PoolsSnapshot, Record, RecordSet, RecordSetSnapshot, SharedArchive};
use serde::{Deserialize, Serialize};

use super::Records;
use crate::PROTOCOL_VERSION;
use crate::wire::OLDEST_RECORD_COUNT;

/// The indexes of the stored records. Only the build that has encoded them may decode them.
#[derive(Serialize, Deserialize)]
pub struct RecordSnapshot {
    stored: RecordSetSnapshot,
    pools: PoolsSnapshot,
}

/// The records that a driver has read from its disk so far. It takes them in parts, so that they need
/// not be in memory together.
#[derive(Default)]
pub struct ReplayedRecords(pub(crate) Records);

impl ReplayedRecords {
    /// `archive` must have exactly the records of `snapshot`.
    pub fn new(archive: SharedArchive, snapshot: Option<RecordSnapshot>) -> Self {
        let mut records = Records::new(archive.clone());
        if let Some(RecordSnapshot { stored, pools }) = snapshot {
            for record in pools.get_replayed_indexes().iter().map(|it| archive.read_record(*it)) {
                records.apply_batch(std::slice::from_ref(&record));
            }
            records.pools.restore_snapshot(pools);
            records.stored = RecordSet::from_snapshot(archive, stored);
            let oldest = records.stored.iter().take(OLDEST_RECORD_COUNT);
            oldest.for_each(|record| records.fleet_identity.apply(&record));
        }
        Self(records)
    }

    pub fn apply_records(&mut self, records: Vec<Record>) {
        self.0.replay_records(&records);
    }

    pub fn create_snapshot(&mut self) -> RecordSnapshot {
        self.0.create_snapshot()
    }

    pub fn get_records(&self) -> &RecordSet {
        &self.0.stored
    }

    pub fn get_pools(&self) -> &Pools {
        &self.0.pools
    }

    /// Returns whether a record is [`is_finalization`](crate::is_finalization).
    pub fn is_finalized(&self) -> bool {
        self.0.fleet_facts.is_finalized(PROTOCOL_VERSION)
    }
}

impl Records {
    /// `records` must come from `stored`, or from its archive.
    pub(super) fn apply_batch(&mut self, records: &[Record]) {
        self.pools.apply_batch(records);
        records.iter().for_each(|record| self.apply_to_fleet(record));
    }

    pub(super) fn replay_records(&mut self, records: &[Record]) {
        let indexed = Vec::from_iter(records.iter().filter_map(|it| self.stored.insert(it)));
        self.apply_batch(&indexed);
    }

    pub fn create_snapshot(&mut self) -> RecordSnapshot {
        RecordSnapshot {
            stored: self.stored.create_snapshot(),
            pools: self.pools.create_snapshot(),
        }
    }
}
