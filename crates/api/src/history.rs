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
}

/// The versions that one node has published, latest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionPage {
    pub versions: Vec<VersionEntry>,
    /// Null on the last page.
    pub next_cursor: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionEntry {
    pub sequence: u64,
    /// Unix time, by the node's clock.
    pub published_at_ms: u64,
    #[schema(value_type = String)]
    pub set_digest: Hash,
    #[schema(value_type = String)]
    pub model_hash: Hash,
    pub contribution_count: u64,
    pub added_count: u64,
    pub removed_count: u64,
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
