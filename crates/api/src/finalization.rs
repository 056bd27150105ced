use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinalizeRequest {
    /// The node ids, or unique prefixes of them, of stopped members to remove in the same write.
    #[serde(default)]
    pub remove: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FinalizeResponse {
    /// Nodes refuse peers below this wire version from now on.
    pub wire_version: u32,
    #[schema(value_type = Vec<String>)]
    pub removed: Vec<Hash>,
    /// Whether the fleet was finalized, and those members were removed, before this request.
    pub duplicate: bool,
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    pub replica_regions: Vec<String>,
}
