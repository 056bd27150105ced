//! The answer to a node that asks how far its peers lag.

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LagReport {
    /// Whether the sender is ready, and not near its own limit.
    pub is_ready: bool,
    /// The id and the lag in milliseconds of each requested pool that the sender publishes.
    pub lags: Vec<(Hash, u64)>,
}
