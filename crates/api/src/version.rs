use mergemesh_types::{Contribution, Hash};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

pub const SET_DIGEST_HEADER: &str = "x-set-digest";
pub const MODEL_HASH_HEADER: &str = "x-model-hash";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct VersionParameters {
    /// `latest` (default) or a set digest.
    pub version: Option<String>,
}

/// The version that a node serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionInfo {
    #[schema(value_type = String)]
    pub set_digest: Hash,
    #[schema(value_type = String)]
    pub model_hash: Hash,
    /// Counts this node's publications.
    pub sequence: u64,
    pub contribution_count: u64,
    /// Live contributions that this node knows of and that are not in this version.
    pub pending_count: u64,
}

/// Everything that determines a model's bytes. Saved as a file, it is the lockfile.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Manifest {
    #[schema(value_type = String)]
    pub set_digest: Hash,
    #[schema(value_type = String)]
    pub model_hash: Hash,
    #[schema(value_type = Object)]
    pub recipe: serde_json::Value,
    /// `{contribution_id, payload_hash, weight}`, ordered by id.
    #[schema(value_type = Vec<Object>)]
    pub contributions: Vec<Contribution>,
}

/// One published version. The first event of a stream lists the whole set under `added`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VersionEvent {
    #[schema(value_type = String)]
    pub set_digest: Hash,
    #[schema(value_type = String)]
    pub model_hash: Hash,
    pub sequence: u64,
    #[schema(value_type = Vec<String>)]
    pub added: Vec<Hash>,
    #[schema(value_type = Vec<String>)]
    pub removed: Vec<Hash>,
}
