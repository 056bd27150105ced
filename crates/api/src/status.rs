use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ChannelWarning, ForeignFleet};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    #[schema(value_type = String)]
    pub node_id: Hash,
    pub region: String,
    /// The version that the node's `mergemesh --version` prints.
    #[serde(default)]
    pub release: Option<String>,
    /// Whether the node has stored its fleet's finalization.
    #[serde(default)]
    pub finalized: bool,
    /// Whether the node runs with `--ephemeral`, and so counts as no replica.
    #[serde(default)]
    pub ephemeral: bool,
    /// The addresses of the peers that the node has refused in the last 2 minutes for their release.
    #[serde(default)]
    pub outdated_peers: Vec<String>,
    /// True once the node has caught up.
    pub ready: bool,
    /// Members that are considered up, this node included.
    pub member_count: u64,
    pub record_count: u64,
    /// Equal on nodes that hold the same records.
    #[schema(value_type = String)]
    pub record_root: Hash,
    /// The writes that clients have sent to this node, and that wait for their replicas.
    #[serde(default)]
    pub running_write_count: u64,
    pub bytes_sent: ByteCounts,
    pub bytes_received: ByteCounts,
    #[serde(default)]
    pub channel_warnings: Vec<ChannelWarning>,
    /// Null until the fleet's first write.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub fleet_id: Option<Hash>,
    #[serde(default)]
    pub foreign_fleets: Vec<ForeignFleet>,
}

/// Traffic between nodes, framing included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ByteCounts {
    pub control: u64,
    pub payload: u64,
}
