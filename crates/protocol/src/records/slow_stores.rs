//! The records that the disk has neither stored nor refused in time. A disk that hangs reports no error,
//! and must still keep the node from serving what those records remove.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_crdt::Record;
use mergemesh_types::Hash;

use super::{
    backlog::Backlog,
    gossip::Gossip,
    tuning::{SLOW_STORE_TIMEOUT, STALLED_STORE_TIMEOUT},
};
use crate::NotReady;

#[derive(Default)]
pub(crate) struct SlowStores {
    /// By id, the records that were sent to the disk, with the time of that.
    pending: BTreeMap<Hash, (Record, Duration)>,
    /// Those of them that have exceeded [`SLOW_STORE_TIMEOUT`].
    overdue: Backlog,
    /// Whether a record was pending at the last tick.
    is_busy: bool,
    is_stalled: bool,
}

impl SlowStores {
    pub fn get_overdue(&self) -> &Backlog {
        &self.overdue
    }

    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    /// Returns whether a record has exceeded [`STALLED_STORE_TIMEOUT`].
    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    pub fn check_readiness(&self) -> Result<(), NotReady> {
        if self.is_stalled { Err(NotReady::RecordLogStalled) } else { Ok(()) }
    }

    /// Notes `records` before `gossip` sends them to the disk.
    pub(super) fn start_stores(&mut self, now: Duration, gossip: &Gossip, records: &[Record]) {
        let new = records.iter().filter(|record| !gossip.is_storing(record.get_id()));
        self.pending.extend(new.map(|record| (*record.get_id(), (record.clone(), now))));
    }

    pub(super) fn handle_tick(&mut self, now: Duration, gossip: &Gossip) {
        let finished = self.pending.extract_if(.., |id, _| !gossip.is_storing(id));
        self.overdue.remove_records(&Vec::from_iter(finished.map(|(_, (record, _))| record)));
        (self.is_busy, self.is_stalled) = (false, false);
        for (id, (record, start_time)) in &self.pending {
            if now >= *start_time + SLOW_STORE_TIMEOUT && !self.overdue.contains(id) {
                self.overdue.insert_records([record].into_iter(), false);
            }
            self.is_busy = true;
            self.is_stalled |= now >= *start_time + STALLED_STORE_TIMEOUT;
        }
    }
}
