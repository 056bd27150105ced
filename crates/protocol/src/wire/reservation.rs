//! How a conditional write reserves the name, version or slots that its condition concerns.

use std::collections::BTreeSet;

use mergemesh_crdt::Record;
use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use super::Guard;
use crate::RequestId;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReservationMessage {
    /// Asks the arbiter of `keys` for them. It is repeated to renew the request and to poll.
    Request { write_id: RequestId, keys: BTreeSet<Hash>, poll_ms: u64, guard: Guard },
    /// A grant has the arbiter's records on the guard's topics that the guard does not list.
    Status { write_id: RequestId, status: ReservationStatus, unobserved_records: Vec<Record> },
    /// Ends the request, unless it has a poll after `poll_ms`. `records` are those of the write, if it
    /// is in phase two.
    Release { write_id: RequestId, poll_ms: u64, records: Vec<Record> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReservationStatus {
    pub poll_ms: u64,
    pub is_granted: bool,
    /// Whether another request has one of the keys.
    pub is_contended: bool,
}
