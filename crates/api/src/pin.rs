use std::collections::BTreeMap;

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PinParameters {
    /// `latest` (default), a set digest, another pin or a channel. Only a digest is safe to retry.
    pub version: Option<String>,
    /// To pin an unpinned name and digest again: the unpinned revision plus 1. Default 0.
    pub revision: Option<u32>,
    /// The pin or the channel from which the digest in `version` was read, so that its slots are kept.
    pub slots_from: Option<String>,
    /// The name's entry in the listing's `heads`, or 64 zeros, so that no delayed request undoes another.
    #[param(value_type = Option<String>)]
    pub head: Option<Hash>,
    /// With `head`: any text that all attempts of this request share, and no other request has.
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct UnpinParameters {
    /// A set digest. Default: every version that the node has seen under the name.
    #[param(value_type = Option<String>)]
    pub version: Option<Hash>,
    /// Default: the latest revision that the node has seen.
    pub revision: Option<u32>,
    /// For an unpinned pin, the name's entry in the listing's `heads`, so that no delayed pin undoes this request.
    #[param(value_type = Option<String>)]
    pub head: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PinCreated {
    pub name: String,
    #[schema(value_type = String)]
    pub set_digest: Hash,
    #[schema(value_type = String)]
    pub model_hash: Hash,
    pub revision: u32,
    /// True if the pin existed. The status is then 200 instead of 201.
    pub duplicate: bool,
    /// The nodes on which the pin, its model and its manifest are durable.
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    /// The distinct regions of `replicas`. It has one entry if no second region could take the write.
    #[serde(default)]
    pub replica_regions: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PinDeleted {
    pub name: String,
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    /// The distinct regions of `replicas`. It has one entry if no second region could take the write.
    #[serde(default)]
    pub replica_regions: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PinList {
    pub pins: Vec<PinEntry>,
    /// By name, the `head` of the next pin or unpin. Absent until the fleet is finalized.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<BTreeMap<String, String>>)]
    pub heads: Option<BTreeMap<String, Hash>>,
}

impl PinList {
    /// Returns `None` if a node of the fleet may refuse the parameter `head`.
    pub fn get_head(&self, name: &str) -> Option<Hash> {
        self.heads.as_ref().map(|heads| heads.get(name).copied().unwrap_or_default())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PinEntry {
    pub name: String,
    #[schema(value_type = String)]
    pub set_digest: Hash,
    #[schema(value_type = String)]
    pub model_hash: Hash,
    pub revision: u32,
    pub team: String,
    pub pinned_at_ms: u64,
    pub state: PinState,
    /// True if another version was pinned concurrently under this name, or a channel has it.
    pub conflict: bool,
    #[serde(default)]
    pub rollback: RollbackState,
}

/// Whether the answering node has all that a rollback to a pinned version needs.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum RollbackState {
    Possible,
    /// This node lacks a payload. A rollback still works if another node has it.
    PayloadsMissing,
    /// A contribution is retracted, so a rollback is refused. The node holds the others.
    Retracted,
    /// The version is unpinned, or this node has not read its manifest.
    #[default]
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum PinState {
    /// This node does not hold the pin's files yet.
    Pending,
    Live,
    Unpinned,
}
