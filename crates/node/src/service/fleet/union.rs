//! Asks the nodes which other fleets they have refused, and unites this fleet with one.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_api::{ApiError, ErrorCode, UniteRequest, UniteResponse};
use mergemesh_protocol::{
    ForeignContact, ForeignFleet, QueryScope, UnionError, WriteRequest, plan_union,
};
use mergemesh_types::Hash;
use serde::de::DeserializeOwned;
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
        UnionError::NotFinalized(_) | UnionError::NoMajority(_) => ErrorCode::Conflict,
    };
    ApiError::new(code, error)
}

impl Node {
    /// Concatenates the nodes' lists and `own`, which a query that exceeds its rate limit would lack.
    async fn query_lists<T: DeserializeOwned>(&self, question: Question, own: Vec<T>) -> Vec<T> {
        let result = self.query_fleet(QueryScope::EveryNode, &question, QUERY_TIMEOUT).await;
        decode_rows::<Vec<T>>(&result).flat_map(|(_, items)| items).chain(own).collect()
    }

    pub(super) async fn query_foreign_fleets(&self) -> Vec<ForeignFleet> {
        let own = self.read_state().core.list_foreign_fleets();
        self.query_lists(Question::ForeignFleets, own).await
    }

    async fn query_foreign_contacts(&self) -> Vec<ForeignContact> {
        let own = self.read_state().core.list_foreign_contacts();
        self.query_lists(Question::ForeignContacts, own).await
    }

    /// Returns once the fleet `fleet_id` has linked, and every node that answers a query is a member.
    async fn wait_for_united_members(&self, fleet_id: Hash) {
        let list_linked_ids = || {
            let core = &self.read_state().core;
            let node_ids = core.iter_members().map(|(identity, _)| identity.node_id);
            (!core.awaits_united_fleet(fleet_id)).then(|| BTreeSet::from_iter(node_ids))
        };
        loop {
            if let Some(node_ids) = list_linked_ids()
                && let Ok(status) = self.query_fleet_status().await
                && status.answers.iter().all(|it| node_ids.contains(&it.identity.node_id))
            {
                return;
            }
            sleep(MEMBER_POLL_INTERVAL).await;
        }
    }

    pub async fn unite_fleets(&self, request: UniteRequest) -> Result<UniteResponse, ApiError> {
        check_caught_up(&self.read_state().core)?;
        let reported = self.query_foreign_contacts().await;
        let fleet_id = self.read_state().core.resolve_united_fleet(&reported, &request.fleet_id);
        let fleet_id = fleet_id.map_err(convert_union_error)?;
        let ack = self.write(WriteRequest::AddFleetFacts(plan_union(fleet_id, &reported))).await?;
        self.wait_for_local_copy(&ack).await?;
        if timeout(MEMBER_EXCHANGE_TIMEOUT, self.wait_for_united_members(fleet_id)).await.is_err() {
            let message = format!(
                "the union is saved, but fleet {fleet_id:.12} has not linked yet; `--wait fleet` fails until it has, or until its members are removed"
            );
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        let (duplicate, replicas) = (ack.is_duplicate, ack.replicas.to_vec());
        Ok(UniteResponse { fleet_id, duplicate, replicas, replica_regions: ack.replica_regions })
    }
}
