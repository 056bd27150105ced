//! Asks the nodes which other fleets they have refused, and unites this fleet with one.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_api::{ApiError, ErrorCode, UniteRequest, UniteResponse};
use mergemesh_crdt::FleetFact;
use mergemesh_protocol::{ForeignFleet, QueryScope, UnionError, WriteRequest};

use super::{Question, decode_rows};
use crate::{Node, service::check_caught_up};

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// Lists each fleet once, in the order of their ids.
pub(crate) fn convert_foreign_fleets(
    fleets: Vec<ForeignFleet>,
) -> Vec<mergemesh_api::ForeignFleet> {
    let addresses =
        BTreeMap::from_iter(fleets.iter().map(|it| (it.fleet_id, it.address.to_string())));
    let convert_fleet = |(fleet_id, address)| mergemesh_api::ForeignFleet { fleet_id, address };
    addresses.into_iter().map(convert_fleet).collect()
}

fn convert_union_error(error: UnionError) -> ApiError {
    let code = match error {
        UnionError::MalformedFleetId => ErrorCode::InvalidParameter,
        UnionError::UnknownFleet(_) => ErrorCode::NotFound,
        UnionError::NotFinalized(_) => ErrorCode::Conflict,
    };
    ApiError::new(code, error)
}

impl Node {
    /// This node's own are included even if the query exceeds its rate limit.
    pub(super) async fn query_foreign_fleets(&self) -> Vec<ForeignFleet> {
        let result =
            self.query_fleet(QueryScope::EveryNode, &Question::ForeignFleets, QUERY_TIMEOUT).await;
        let reported = decode_rows::<Vec<ForeignFleet>>(&result).flat_map(|(_, fleets)| fleets);
        reported.chain(self.read_state().core.list_foreign_fleets()).collect()
    }

    pub async fn unite_fleets(&self, request: UniteRequest) -> Result<UniteResponse, ApiError> {
        check_caught_up(&self.read_state().core)?;
        let reported = self.query_foreign_fleets().await;
        let fleet_id = self.read_state().core.resolve_united_fleet(&reported, &request.fleet_id);
        let fleet_id = fleet_id.map_err(convert_union_error)?;
        let facts = vec![FleetFact::Identified { fleet_id }];
        let ack = self.write(WriteRequest::AddFleetFacts(facts)).await?;
        self.wait_for_local_copy(&ack).await?;
        let (duplicate, replicas) = (ack.is_duplicate, ack.replicas.to_vec());
        Ok(UniteResponse { fleet_id, duplicate, replicas, replica_regions: ack.replica_regions })
    }
}
