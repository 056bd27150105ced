//! Lists and removes the members that are down.

use std::{sync::Arc, time::Duration};

use mergemesh_api::{
    ApiError, DownMember, DownMemberList, DownMemberParameters, ErrorCode, RemoveMembersResponse,
    format_time,
};
use mergemesh_protocol::{Member, MemberSelection, RemovalError, WriteRequest};

use super::wait::convert_identity;
use crate::{Node, service::check_caught_up};

pub(super) fn convert_removal_error(error: RemovalError) -> ApiError {
    let code = match error {
        RemovalError::UnmatchedNodeId { .. } | RemovalError::UnknownRegion(_) => {
            ErrorCode::InvalidParameter
        }
        RemovalError::Answering(_) | RemovalError::NotDown(_) => ErrorCode::Conflict,
    };
    ApiError::new(code, error)
}

impl Node {
    async fn select_removable_members(
        &self,
        selection: MemberSelection,
    ) -> Result<Vec<Arc<Member>>, ApiError> {
        check_caught_up(&self.read_state().core)?;
        // A node that is cut off would select the rest of the fleet.
        self.synchronize_records().await?;
        let reports = self.query_fleet_status().await?.answers;
        let answered = Vec::from_iter(reports.into_iter().map(|report| report.identity));
        let result = self.read_state().core.select_removable_members(&selection, &answered);
        result.map_err(convert_removal_error)
    }

    pub async fn list_down_members(
        &self,
        DownMemberParameters { region, min_down_seconds }: DownMemberParameters,
    ) -> Result<DownMemberList, ApiError> {
        let min_down_time = min_down_seconds.map(Duration::from_secs);
        let selection = MemberSelection { node_id_prefixes: None, region, min_down_time };
        let convert_member = |member: Arc<Member>| DownMember {
            identity: convert_identity(member.identity.clone()),
            down_since: member.down_at_ms.map(format_time),
            stopped: member.has_stopped,
        };
        let members = self.select_removable_members(selection).await?;
        Ok(DownMemberList { members: members.into_iter().map(convert_member).collect() })
    }

    pub async fn remove_members(
        &self,
        node_ids: Vec<String>,
    ) -> Result<RemoveMembersResponse, ApiError> {
        if node_ids.is_empty() {
            return Err(ApiError::new(ErrorCode::InvalidParameter, "node_ids must not be empty"));
        }
        let selection = MemberSelection { node_id_prefixes: Some(node_ids), ..Default::default() };
        let members = self.select_removable_members(selection).await?;
        if !self.read_state().core.is_finalized(6) {
            let message = "the previous release cannot read a removal; end the upgrade with `mergemesh fleet finalize --remove NODE_ID...`";
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        let facts = self.read_state().core.plan_removal(&members);
        let ack = self.write(WriteRequest::AddFleetFacts(facts)).await?;
        self.wait_for_local_copy(&ack).await?;
        Ok(RemoveMembersResponse {
            removed: members
                .iter()
                .map(|member| convert_identity(member.identity.clone()))
                .collect(),
            duplicate: ack.is_duplicate,
            replicas: ack.replicas.to_vec(),
            replica_regions: ack.replica_regions,
        })
    }
}
