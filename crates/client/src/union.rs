use mergemesh_api::{UniteRequest, UniteResponse};
use reqwest::Method;

use crate::{Client, ClientError, failover::Operation, requests::NO_QUERY};

impl Client {
    /// Makes this fleet and a foreign one a single fleet, which cannot be undone.
    pub async fn unite_fleets(&self, request: &UniteRequest) -> Result<UniteResponse, ClientError> {
        let segments = ["fleet", "unite"];
        self.send_json(Operation::IdempotentWrite, Method::POST, &segments, NO_QUERY, request).await
    }
}
