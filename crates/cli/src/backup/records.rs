//! The records of a backup: those of its node, united with those of the previous backup.

use std::{collections::BTreeSet, time::SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use mergemesh_crdt::{FleetFact, Operation, Pools, Record, RecordSet};
use mergemesh_store::{BackupSource, KeyConflict, KeyHistory};
use mergemesh_types::Hash;

use super::manifest::Manifest;

/// Marks an error that no retry ends.
#[derive(Debug, thiserror::Error)]
#[error("cannot back up --data-dir {0}")]
pub struct Refusal(String);

pub fn decode_fleet_id(record: &Record) -> Option<Hash> {
    match record.decode_operation()? {
        Operation::Fleet { fact: FleetFact::Identified { fleet_id }, .. } => Some(fleet_id),
        _ => None,
    }
}

/// Only a finalized fleet has an id, and a united one has several.
pub fn list_fleet_ids(records: &[Record]) -> BTreeSet<Hash> {
    records.iter().filter_map(decode_fleet_id).collect()
}

/// Returns the distinct records in their order, and their state.
pub fn apply_records<'a>(records: impl Iterator<Item = &'a Record>) -> (Vec<Record>, Pools) {
    let mut set = RecordSet::default();
    let records = Vec::from_iter(records.filter_map(|record| set.insert(record)));
    let mut pools = Pools::new(set.get_archive().clone());
    pools.apply_batch(&records);
    (records, pools)
}

/// The records and keys of the node at one time, united with those of the previous backup.
pub struct Reading {
    pub created_at: String,
    pub records: Vec<Record>,
    pub pools: Pools,
    pub key_history: KeyHistory,
}

pub struct RecordReader<'a> {
    pub source: &'a BackupSource,
    pub previous: &'a Manifest,
    pub previous_records: &'a [Record],
    pub previous_key_fingerprint: Option<&'a str>,
}

fn describe_conflict(conflict: KeyConflict, node_history: &KeyHistory) -> anyhow::Error {
    let key = node_history.fingerprints.last().map_or("", String::as_str);
    match conflict {
        KeyConflict::EarlierKey { last } => anyhow!(
            "the backup has changed from its cluster key {key} to the key {last} without a \
             rotation, as in a test of a copy; use a new location"
        ),
        KeyConflict::UnconfirmedChange { last } => anyhow!(
            "it has the cluster key {key}, and knows no rotation from the backup's key {last}. If \
             it is a test copy, its writes would enter the backup for good; use a new location. \
             Only if the fleet has replaced its key, pass --previous-key-fingerprint {last}"
        ),
    }
}

impl RecordReader<'_> {
    fn is_same_fleet(&self, node_records: &[Record], pools: &Pools) -> bool {
        let [previous_ids, node_ids] = [self.previous_records, node_records].map(list_fleet_ids);
        if !previous_ids.is_empty() && !node_ids.is_empty() {
            !previous_ids.is_disjoint(&node_ids)
        } else if !self.previous_records.is_empty() {
            let record_ids = BTreeSet::from_iter(self.previous_records.iter().map(Record::get_id));
            node_records.iter().any(|record| record_ids.contains(record.get_id()))
        } else {
            // The location is new, or has lost its records.
            let hashes =
                BTreeSet::from_iter(self.previous.iter_blobs().map(|it| it.get_payload().hash));
            hashes.is_empty()
                || pools.iter_created().any(|(_, it, _)| hashes.contains(&it.base.hash))
        }
    }

    /// The previous records come first and all stay, so that a lagging node undoes no retraction. Each
    /// error is a [`Refusal`].
    pub fn read_records(&self) -> Result<Reading> {
        let read_records = || {
            let created_at = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
            let node_records = self.source.read_records().context("cannot read records.log")?;
            ensure!(!node_records.is_empty(), "it has no records");
            let (records, pools) = apply_records(self.previous_records.iter().chain(&node_records));
            ensure!(
                self.is_same_fleet(&node_records, &pools),
                "the location has a backup of another fleet; use a new location"
            );
            // This follows the records, since a node changes its key before it stores a test's writes.
            let node_history = self.source.read_key_history()?;
            let key_history = (self.previous.key_history)
                .unite_histories(&node_history, self.previous_key_fingerprint)
                .map_err(|conflict| describe_conflict(conflict, &node_history))?;
            Ok(Reading { created_at, records, pools, key_history })
        };
        read_records().context(Refusal(self.source.0.display().to_string()))
    }
}
