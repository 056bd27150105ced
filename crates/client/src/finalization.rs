use mergemesh_api::{FinalizeRequest, FinalizeResponse};
use reqwest::Method;

use crate::{Client, ClientError, failover::Operation, requests::NO_QUERY};

impl Client {
    /// Ends an upgrade. It fails with `conflict` while a member may run the previous release.
    pub async fn finalize_fleet(
        &self,
        request: &FinalizeRequest,
    ) -> Result<FinalizeResponse, ClientError> {
        let segments = ["fleet", "finalize"];
        self.send_json(Operation::IdempotentWrite, Method::POST, &segments, NO_QUERY, request).await
    }
}
