use mergemesh_api::{
    DownMemberList, DownMemberParameters, RemoveMembersRequest, RemoveMembersResponse,
};
use reqwest::Method;

use crate::{Client, ClientError, failover::Operation, requests::NO_QUERY};

impl Client {
    /// Lists the members that [`Self::remove_members`] accepts.
    pub async fn list_down_members(
        &self,
        parameters: &DownMemberParameters,
    ) -> Result<DownMemberList, ClientError> {
        self.read_json(&["fleet", "down"], parameters).await
    }

    /// States that the nodes have stopped. It fails with `conflict` if one answers or is not marked down.
    pub async fn remove_members(
        &self,
        node_ids: Vec<String>,
    ) -> Result<RemoveMembersResponse, ClientError> {
        let (segments, request) = (["fleet", "remove"], RemoveMembersRequest { node_ids });
        self.send_json(Operation::IdempotentWrite, Method::POST, &segments, NO_QUERY, &request)
            .await
    }
}
