use mergemesh_types::{Hash, Weight};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Below the idle timeouts of clients and proxies. A client that waits longer repeats its request.
pub const MAX_WAIT_SECONDS: u64 = 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WaitScope {
    #[default]
    Node,
    Fleet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WaitParameters {
    /// A contribution id that the served version must contain.
    #[param(value_type = Option<String>)]
    pub includes: Option<Hash>,
    /// The weight that the push of `includes` has set. A concurrent push with another one gives `conflict`.
    #[param(value_type = Option<f32>)]
    pub weight: Option<Weight>,
    /// A contribution id whose retraction, replacement or deactivation the served version must reflect.
    #[param(value_type = Option<String>)]
    pub excludes: Option<Hash>,
    /// A `write_id`. In each of its slots, the served version must reflect it or a write that has observed it.
    #[param(value_type = Option<String>)]
    pub write: Option<Hash>,
    /// A contribution id whose payload the node must hold, such as a staged one.
    #[param(value_type = Option<String>)]
    pub holds: Option<Hash>,
    /// Also requires the current version of each of the pool's channels. A node of an earlier release counts as lagging.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub channels: bool,
    /// `node` (default), or `fleet` for every member that has not announced its shutdown.
    #[param(inline)]
    pub scope: Option<WaitScope>,
    /// Lets a wait for the fleet complete although members are `unreachable`. They may serve an earlier version.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_unreachable: bool,
    /// In seconds, from 0 to 20. Default 20.
    pub timeout: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WaitResult {
    /// True if `lagging` is empty, and so is `unreachable` unless the request has `allow_unreachable`.
    pub complete: bool,
    pub serving_count: u64,
    /// Nodes that do not serve the write yet, or are considered up and did not answer.
    pub lagging: Vec<NodeIdentity>,
    /// Nodes that are marked down and did not answer. Those that have announced their shutdown are listed only if they may have restarted unnoticed.
    pub unreachable: Vec<NodeIdentity>,
    /// In either scope, the members that another process has replaced, and that have not announced their shutdown. They are `unreachable` until they are removed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced: Vec<NodeIdentity>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeIdentity {
    #[schema(value_type = String)]
    pub node_id: Hash,
    /// The address that other nodes dial.
    pub address: String,
    pub region: String,
}
