//! Asks the nodes which other fleets they have refused, and unites this fleet with one.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_api::{ApiError, ErrorCode, UniteRequest, UniteResponse};
use mergemesh_crdt::FleetFact;
use mergemesh_protocol::{ForeignFleet, QueryScope, UnionError, WriteRequest};
use tokio::time::{sleep, timeout};

use super::{Question, decode_rows};
use crate::{Node, service::check_caught_up};

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Below the idle timeouts of clients and proxies.
const MEMBER_EXCHANGE_TIMEOUT: Duration = Duration::from_secs(20);
const MEMBER_POLL_INTERVAL: Duration = Duration::from_millis(500);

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

    /// Returns once one of `contacts` is a member, and so is every node that answers a query. Before that,
    /// a wait for the fleet would omit the other side of a union.
    async fn wait_for_united_members(&self, contacts: &[&ForeignFleet]) {
        let list_addresses = || {
            let state = self.read_state();
            BTreeSet::from_iter(state.core.iter_members().map(|(it, _)| it.address.clone()))
        };
        loop {
            let addresses = list_addresses();
            if contacts.iter().any(|it| addresses.contains(&it.address))
                && let Ok(status) = self.query_fleet_status().await
                && status.answers.iter().all(|it| addresses.contains(&it.identity.address))
            {
                return;
            }
            sleep(MEMBER_POLL_INTERVAL).await;
        }
    }

    pub async fn unite_fleets(&self, request: UniteRequest) -> Result<UniteResponse, ApiError> {
        check_caught_up(&self.read_state().core)?;
        let reported = self.query_foreign_fleets().await;
        let fleet_id = self.read_state().core.resolve_united_fleet(&reported, &request.fleet_id);
        let fleet_id = fleet_id.map_err(convert_union_error)?;
        let facts = vec![FleetFact::Identified { fleet_id }];
        let ack = self.write(WriteRequest::AddFleetFacts(facts)).await?;
        self.wait_for_local_copy(&ack).await?;
        let contacts = Vec::from_iter(reported.iter().filter(|it| it.fleet_id == fleet_id));
        if !contacts.is_empty()
            && timeout(MEMBER_EXCHANGE_TIMEOUT, self.wait_for_united_members(&contacts))
                .await
                .is_err()
        {
            let message = format!(
                "the union is saved, but fleet {fleet_id:.12} has not linked yet; waits omit its nodes until `status --fleet` lists them"
            );
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        let (duplicate, replicas) = (ack.is_duplicate, ack.replicas.to_vec());
        Ok(UniteResponse { fleet_id, duplicate, replicas, replica_regions: ack.replica_regions })
    }
}
