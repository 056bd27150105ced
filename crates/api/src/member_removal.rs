use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::NodeIdentity;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DownMemberParameters {
    /// Only the members of this region.
    pub region: Option<String>,
    /// Only the members that have been down for at least this many seconds.
    pub min_down_seconds: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DownMember {
    #[serde(flatten)]
    pub identity: NodeIdentity,
    /// When the answering node learned that the member is down, as an RFC 3339 time.
    pub down_since: Option<String>,
    /// Whether the member has announced its shutdown. Otherwise it may only be cut off.
    pub stopped: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DownMemberList {
    pub members: Vec<DownMember>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RemoveMembersRequest {
    /// Node ids, or unique prefixes of them.
    pub node_ids: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RemoveMembersResponse {
    pub removed: Vec<NodeIdentity>,
    /// Whether all of them were removed before this request.
    pub duplicate: bool,
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    pub replica_regions: Vec<String>,
}
