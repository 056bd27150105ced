use std::collections::BTreeMap;

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::ContributionEntry;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct LogParameters {
    /// The `next_cursor` of the previous page from the same node.
    pub cursor: Option<u64>,
    /// From 1 to 10,000. Default 1,000.
    pub limit: Option<usize>,
    /// Lists only set digests that start with these hex digits.
    pub prefix: Option<String>,
    /// Adds each version's `details`. A page then has at most 100 versions.
    pub details: Option<bool>,
}

/// The versions that one node has published, latest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionPage {
    pub versions: Vec<VersionEntry>,
    /// Null on the last page.
    pub next_cursor: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionEntry {
    pub sequence: u64,
    /// Unix time, by the node's clock.
    pub published_at_ms: u64,
    #[schema(value_type = String)]
    pub set_digest: Hash,
    /// Null if the node has rebuilt the pool since, or peers contradict its model, since the hash may
    /// then be wrong.
    #[schema(value_type = Option<String>)]
    pub model_hash: Option<Hash>,
    pub contribution_count: u64,
    pub added_count: u64,
    pub removed_count: u64,
    #[serde(default)]
    pub annotations: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub details: Option<VersionDetails>,
}

/// Both lists are empty if the node's history has lost the preceding version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionDetails {
    pub availability: VersionAvailability,
    /// A contribution whose weight has changed is in both lists.
    #[schema(value_type = Vec<String>)]
    pub added: Vec<Hash>,
    #[schema(value_type = Vec<String>)]
    pub removed: Vec<Hash>,
}

/// Whether the answering node can serve a version's model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VersionAvailability {
    /// A pin or a channel keeps the model.
    Pinned,
    /// The node serves it, or holds every payload.
    Available,
    /// The node lacks a payload. The version is gone unless another node has it.
    PayloadsMissing,
    /// A contribution is retracted.
    Gone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AvailabilityParameters {
    /// A version that any reachable node has published.
    #[param(value_type = String)]
    pub set_digest: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AvailabilityResponse {
    /// Null if no reachable node has the version's manifest.
    pub availability: Option<VersionAvailability>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DiffParameters {
    /// `latest`, a set digest, a pin or a channel.
    pub from: String,
    /// Default `latest`.
    pub to: Option<String>,
}

/// A contribution whose weight differs between the versions is in both lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionDiff {
    #[schema(value_type = String)]
    pub from: Hash,
    #[schema(value_type = String)]
    pub to: Hash,
    pub added: Vec<ContributionEntry>,
    pub removed: Vec<ContributionEntry>,
}
