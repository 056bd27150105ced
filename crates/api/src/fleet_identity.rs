use std::fmt;

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Another fleet with this fleet's cluster key, with which a node has recently refused a link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ForeignFleet {
    #[schema(value_type = String)]
    pub fleet_id: Hash,
    /// The address of one of its nodes.
    pub address: String,
}

impl fmt::Display for ForeignFleet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { fleet_id, address } = self;
        write!(
            formatter,
            "{address} belongs to fleet {fleet_id:.12}, which has this fleet's cluster key; the two \
             exchange nothing. Give it its own key, or see `mergemesh fleet unite --help`"
        )
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UniteRequest {
    /// At least the first 12 hex digits of an id in the fleet status's `foreign_fleets`.
    pub fleet_id: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UniteResponse {
    /// The id that this fleet now has too.
    #[schema(value_type = String)]
    pub fleet_id: Hash,
    /// Whether it had that id before this request.
    pub duplicate: bool,
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    pub replica_regions: Vec<String>,
}
