//! The search for the version from which a checkpoint was trained.

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::TensorSample;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ParentQuery {
    /// The `set_digest` in the checkpoint's metadata, which an unmodified pulled model has.
    #[schema(value_type = Option<String>)]
    pub set_digest: Option<Hash>,
    /// Values of the checkpoint minus the base. In a tensor of n elements, they start at index
    /// (n - min(n, 16384)) / 2.
    pub tensors: Vec<TensorSample>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ParentResponse {
    /// A version with other teams' contributions that the checkpoint evidently contains. The true
    /// parent may be a similar version.
    #[schema(value_type = Option<String>)]
    pub parent: Option<Hash>,
    /// The versions that the team has last downloaded from this node, the latest first.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub downloaded_versions: Vec<Hash>,
}
