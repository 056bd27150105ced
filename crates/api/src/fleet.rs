use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ChannelWarning, ForeignFleet, NodeIdentity};

/// The fleet as one node sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FleetStatus {
    /// When the answers were collected, as an RFC 3339 time. They are cached for a few seconds.
    pub queried_at: String,
    #[schema(value_type = String)]
    pub queried_by: Hash,
    /// False during an upgrade, and before a new fleet's first write.
    #[serde(default)]
    pub finalized: bool,
    /// The addresses of the peers that some node has refused in the last 2 minutes for their release.
    #[serde(default)]
    pub outdated_peers: Vec<String>,
    /// Ordered by region and address.
    pub nodes: Vec<FleetNode>,
    pub pools: Vec<FleetPool>,
    #[serde(default)]
    pub channel_warnings: Vec<ChannelWarning>,
    /// Those of all nodes that answered.
    #[serde(default)]
    pub foreign_fleets: Vec<ForeignFleet>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum NodeState {
    Ready,
    /// Not ready, for any cause. Clients of earlier releases know no other state for that.
    CatchingUp,
    /// The node did not answer, but is not considered down.
    Silent,
    Down,
}

/// The fingerprints of a node's keys. Nodes also exchange it, in a positional encoding.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeKeys {
    /// The node uses the first, and accepts peers with any.
    pub cluster_keys: Vec<String>,
    /// The keys whose tokens the node accepts.
    pub token_keys: Vec<String>,
    /// The connections to peers on which either end has used another cluster key than the first.
    pub other_key_connection_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FleetNode {
    #[serde(flatten)]
    pub identity: NodeIdentity,
    pub state: NodeState,
    /// Whether the node runs with `--ephemeral`, and so counts as no replica.
    #[serde(default)]
    pub ephemeral: bool,
    /// The version that the node's `mergemesh --version` prints. Null if it is unknown.
    #[serde(default)]
    pub release: Option<String>,
    /// Null if the node did not answer, or is of an earlier release.
    #[serde(default)]
    pub keys: Option<NodeKeys>,
    /// The cause that the node's `/readyz` gives. Null if it is ready or did not answer.
    #[serde(default)]
    pub unready_cause: Option<String>,
    /// Null if the node did not answer.
    pub record_count: Option<u64>,
    /// Since the node's start.
    pub divergence_alarm_count: u64,
    /// The retained files that the node has yet to copy: those of deleted pools, and replaced payloads.
    #[serde(default)]
    pub deleted_pending_count: u64,
    /// One entry for each of the status's `pools`. Null if the node did not report that pool.
    pub pools: Vec<Option<NodePoolStatus>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodePoolStatus {
    /// The index of the served version in the pool's `versions`. Null if none is served.
    pub version_index: Option<usize>,
    /// The payloads, pinned files and other files of the pool that the node lacks.
    pub pending_count: u64,
    /// The age of the oldest write that the node has stored and does not serve.
    pub lag_seconds: f64,
    /// Whether the node has stopped serving the pool, because peers contradict its model or it
    /// cannot replace a version that has a retracted contribution.
    pub withdrawn: bool,
    /// What stops the pool on this node, and the first few payloads that no node supplies.
    #[serde(default)]
    pub problems: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FleetPool {
    /// The name, or `name@recipe_hash` if several pools have it.
    pub pool: String,
    /// The served versions, the most common first.
    pub versions: Vec<FleetVersion>,
    /// Ordered by name.
    pub teams: Vec<TeamContributions>,
    /// The latest pushes, latest first.
    pub recent_pushes: Vec<RecentPush>,
    #[serde(default)]
    pub ancestors: Vec<crate::Ancestor>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FleetVersion {
    #[schema(value_type = String)]
    pub set_digest: Hash,
    #[schema(value_type = String)]
    pub model_hash: Hash,
    pub contribution_count: u64,
    pub node_count: u64,
    /// Whether another node serves this set digest with another model hash.
    pub divergent: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TeamContributions {
    pub team: String,
    /// Contributions that are not retracted, pending ones included.
    pub live_count: u64,
    pub live_size: u64,
    pub retracted_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecentPush {
    /// Unix time, by the clock of the node that took the push.
    pub pushed_at_ms: u64,
    #[schema(value_type = String)]
    pub contribution_id: Hash,
    pub team: String,
    pub label: String,
    pub retracted: bool,
}
