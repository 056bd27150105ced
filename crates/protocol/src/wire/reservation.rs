//! How a conditional write reserves the name, version or contribution that its condition concerns.

use mergemesh_crdt::Record;
use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use super::Guard;
use crate::RequestId;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReservationMessage {
    /// Asks the arbiter of `key` for it. It is repeated to renew the request and to poll.
    Request { write_id: RequestId, key: Hash, poll_ms: u64, guard: Guard },
    /// A grant has the arbiter's records on the guard's topics that the guard does not list.
    Status { write_id: RequestId, poll_ms: u64, is_granted: bool, unobserved_records: Vec<Record> },
    /// Ends the request. `records` are those of the write, if it is in phase two.
    Release { write_id: RequestId, records: Vec<Record> },
}
