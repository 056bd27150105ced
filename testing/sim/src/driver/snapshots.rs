//! Starts each process from a snapshot of the first half of its records, and compares the result with
//! a plain replay.

use std::sync::Arc;

use mergemesh_crdt::{MemoryArchive, Pools, Record};
use mergemesh_protocol::ReplayedRecords;

pub(super) fn replay_through_snapshot(records: &[Record]) -> ReplayedRecords {
    let (archive, (earlier, later)) =
        (Arc::new(MemoryArchive::default()), records.split_at(records.len() / 2));
    let mut previous = ReplayedRecords::new(archive.clone(), None);
    previous.apply_records(earlier.to_vec());
    let bytes =
        postcard::to_stdvec(&previous.create_snapshot()).expect("a snapshot is serializable");
    let snapshot = postcard::from_bytes(&bytes).expect("this build has encoded the snapshot");
    let mut replayed = ReplayedRecords::new(archive, Some(snapshot));
    replayed.apply_records(later.to_vec());
    let mut expected = Pools::default();
    records.iter().for_each(|record| drop(expected.apply(record)));
    assert!(*replayed.get_pools() == expected, "a snapshot has changed the state of the pools");
    replayed
}
