//! Asks the nodes for their releases, and ends an upgrade.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use mergemesh_api::{ApiError, ErrorCode, FinalizeRequest, FinalizeResponse, FleetStatus};
use mergemesh_crdt::FleetFact;
use mergemesh_protocol::{
    FinalizationError, PROTOCOL_VERSION, QueryScope, Release, ReleaseReport, WriteRequest,
};

use super::{
    Question, decode_rows,
    member_removal::convert_removal_error,
    members::{get_listed_process_key, get_process_key},
};
use crate::{Node, service::check_caught_up};

const QUERY_TIMEOUT: Duration = Duration::from_secs(3);

fn convert_finalization_error(error: FinalizationError) -> ApiError {
    match error {
        FinalizationError::Removal(error) => convert_removal_error(error),
        FinalizationError::Blocked(_) => ApiError::new(ErrorCode::Conflict, error),
    }
}

impl Node {
    pub(super) async fn query_releases(&self) -> Vec<ReleaseReport> {
        let result =
            self.query_fleet(QueryScope::EveryNode, &Question::Release, QUERY_TIMEOUT).await;
        decode_rows(&result).map(|(_, report)| report).collect()
    }

    /// Adds the answers of [`Self::query_releases`] to `status`.
    pub(super) fn add_releases(&self, status: &mut FleetStatus, reports: Vec<ReleaseReport>) {
        let addresses = BTreeSet::from_iter(reports.iter().flat_map(|it| &it.outdated_peers));
        status.outdated_peers = addresses.into_iter().map(ToString::to_string).collect();
        let mut releases = HashMap::new();
        for member in self.read_state().core.iter_previous_release_members() {
            releases.insert(get_process_key(member), Release::get_previous());
        }
        releases.extend(reports.into_iter().map(|it| (get_process_key(&it.identity), it.release)));
        for node in &mut status.nodes {
            node.release =
                releases.get(&get_listed_process_key(&node.identity)).map(|it| it.name.to_string());
        }
    }

    pub async fn finalize_fleet(
        &self,
        request: FinalizeRequest,
    ) -> Result<FinalizeResponse, ApiError> {
        check_caught_up(&self.read_state().core)?;
        let reports = self.query_releases().await;
        let plan = self.read_state().core.plan_finalization(&reports, &request.remove);
        let facts = plan.map_err(convert_finalization_error)?;
        let removed = Vec::from_iter(facts.iter().filter_map(|fact| match fact {
            FleetFact::MemberRemoved { node_id, .. } => Some(*node_id),
            _ => None,
        }));
        let ack = self.write(WriteRequest::AddFleetFacts(facts)).await?;
        self.wait_for_local_copy(&ack).await?;
        Ok(FinalizeResponse {
            wire_version: PROTOCOL_VERSION,
            removed,
            duplicate: ack.is_duplicate,
            replicas: ack.replicas.to_vec(),
            replica_regions: ack.replica_regions,
        })
    }
}
