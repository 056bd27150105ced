//! The questions and answers of fleet-wide queries.

use std::time::Duration;

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

pub type QueryId = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueryScope {
    /// One row from every node that has an answer, the origin included.
    EveryNode,
    /// The first row from a linked peer.
    AnyPeer,
    /// The first row from any node but the origin.
    AnyNode,
    /// The row of the node at the end of an earlier [`QueryResult::route`]. Nothing is flooded.
    Route(Vec<Hash>),
    /// Like `EveryNode`, for the holders of payloads. The state machines answer it, not the drivers.
    Search,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryRequest {
    pub scope: QueryScope,
    #[serde(with = "serde_bytes")]
    pub question: Vec<u8>,
    /// At most [`MAX_QUERY_TIMEOUT`](crate::MAX_QUERY_TIMEOUT).
    pub timeout: Duration,
    /// Identifies the team that asks, since every node limits the queries of each team separately.
    pub account_id: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryRow {
    pub node_id: Hash,
    #[serde(with = "serde_bytes")]
    pub value: Vec<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryResult {
    /// At the origin: in node id order, without equal rows. Clones share a node id, so a value
    /// must name its process if they are to be told apart.
    pub rows: Vec<QueryRow>,
    /// Unless the scope is `EveryNode`: the node ids from the row's node back to the origin's peer.
    pub route: Vec<Hash>,
    /// Whether a limit, a timeout or a failure during the query may have lost rows. A node that
    /// never acknowledges the query is unreachable, and does not count as a loss.
    pub is_partial: bool,
}
