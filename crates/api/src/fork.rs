//! Forks of pools.

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::RecipeParameters;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ForkParameters {
    /// The name of the new pool.
    pub name: String,
    /// `latest` (default), a set digest, or the name of a pin or a channel.
    pub version: Option<String>,
    /// From `GET fork`, so that a delayed request cannot create a deleted fork again.
    pub generation: Option<u32>,
    /// From `GET fork`, so that a digest as `version` keeps the slots of the pin or the channel.
    #[param(value_type = Option<String>)]
    pub manifest_hash: Option<Hash>,
    /// Make the version's model the base of a pool without contributions.
    pub fold: Option<bool>,
    /// Carry the contributions onto the base of this pool.
    pub base_pool: Option<String>,
    /// The version that an uploaded base is, as in the creation of a pool, or the source's version that
    /// it was trained from. The fork is refused if that has the training of a contribution which it would carry.
    #[param(value_type = Option<String>)]
    pub base_version: Option<Hash>,
    /// Declares that the new base has no training of the version, whatever a sample of it shows.
    pub independent_base: Option<bool>,
    /// Leave the source's config and tokenizer files out, so that `PUT files` can store others.
    pub omit_files: Option<bool>,
    /// With another base, instead of `generation`: as in the creation of a pool.
    pub deletion_count: Option<u64>,
    #[serde(flatten)]
    #[param(ignore, value_type = Object)]
    pub recipe: RecipeParameters,
}

/// The pool that a fork creates.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ForkPlan {
    pub pool: String,
    #[schema(value_type = String)]
    pub recipe_hash: Hash,
    pub generation: u32,
    /// The set digest of the source's version.
    #[schema(value_type = String)]
    pub source_digest: Hash,
    /// The set digest of the same contributions in the new pool.
    #[schema(value_type = String)]
    pub set_digest: Hash,
    pub contribution_count: u64,
    /// Identifies the slots of the pin or the channel that `version` named.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub manifest_hash: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ForkResponse {
    #[serde(flatten)]
    pub plan: ForkPlan,
    /// The `write` parameter of a wait in the new pool.
    #[schema(value_type = Option<String>)]
    pub write_id: Option<Hash>,
    /// True if this fork existed. The status is then 200 instead of 201.
    pub duplicate: bool,
    /// The nodes on which the pool and its payloads are durable.
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    /// The distinct regions of `replicas`. It has one entry if no second region could take the write.
    #[serde(default)]
    pub replica_regions: Vec<String>,
}
