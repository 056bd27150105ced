//! An operator's requests.

use mergemesh_api::{FleetStatus, RevocationList, RevocationParameters, RevocationResponse};
use reqwest::Method;

use crate::{Client, ClientError, failover::Operation};

impl Client {
    pub async fn get_fleet_status(&self) -> Result<FleetStatus, ClientError> {
        self.get_json(&["fleet"]).await
    }

    pub async fn revoke_tokens(
        &self,
        parameters: &RevocationParameters,
    ) -> Result<RevocationResponse, ClientError> {
        let (operation, segments) = (Operation::IdempotentWrite, ["revocations"]);
        self.call_json(operation, Method::POST, &segments, parameters, None).await
    }

    pub async fn list_revocations(&self) -> Result<RevocationList, ClientError> {
        self.get_json(&["revocations"]).await
    }
}
