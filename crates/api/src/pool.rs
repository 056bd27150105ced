use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The recipe of a new pool, as text. The merge layer parses it and applies the defaults.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PoolParameters {
    /// `average`, `task_arithmetic`, `ties`, `dare_linear` or `dare_ties`.
    #[param(required = true)]
    pub strategy: Option<String>,
    /// In (0, 1], at most two decimals. Required for `ties`, `dare_linear` and `dare_ties`.
    pub density: Option<String>,
    /// Scales the merged delta. Default 1.
    pub lambda: Option<String>,
    /// `true` or `false`. Default true, except for `task_arithmetic`.
    pub normalize: Option<String>,
    /// `auto` (default), `redraw` or `rotate`.
    pub mask: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolCreated {
    pub pool: String,
    #[schema(value_type = String)]
    pub recipe_hash: Hash,
    /// True if an identical pool existed. The status is then 200 instead of 201.
    pub duplicate: bool,
    /// The nodes on which the write is durable.
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolSummary {
    /// The name, without `@recipe_hash`.
    pub pool: String,
    #[schema(value_type = String)]
    pub recipe_hash: Hash,
    #[schema(value_type = Object)]
    pub recipe: serde_json::Value,
    /// The size of the base model in bytes.
    pub base_size: u64,
    pub live_count: u64,
    /// The payloads, pinned files and other files of the pool that this node lacks.
    pub pending_count: u64,
    pub retracted_count: u64,
    /// What stops the pool on this node, and the first few payloads that no node supplies.
    #[serde(default)]
    pub problems: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolList {
    pub pools: Vec<PoolSummary>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolDeleted {
    pub pool: String,
    #[schema(value_type = String)]
    pub recipe_hash: Hash,
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
}
