//! The requests whose responses are JSON.

use std::{path::Path, time::Duration};

use mergemesh_api::{
    ContributionEntry, ContributionPage, ContributionState, CreationParameters, DeleteParameters,
    ErrorCode, MAX_PAGE_LIMIT, Manifest, NodeStatus, PageParameters, PoolAddress, PoolCreated,
    PoolDeleted, PoolList, PoolListParameters, PoolRestored, PoolSummary, PushParameters,
    PushResponse, RecipeParameters, RestoreParameters, RetractParameters, RetractResponse,
    Revision, VersionInfo, VersionParameters, validate_pool_name,
};
use mergemesh_types::{Hash, derive_contribution_id};
use reqwest::Method;
use serde::{Serialize, de::DeserializeOwned};

use crate::{Client, ClientError, failover::Operation};

pub(crate) const NO_QUERY: &[(&str, &str)] = &[];

pub(crate) fn select_push_operation(parameters: &PushParameters) -> Operation {
    match parameters.revision {
        Some(Revision::Next) => Operation::NonIdempotentWrite,
        _ => Operation::IdempotentWrite,
    }
}

impl Client {
    pub(crate) async fn call_json<T: DeserializeOwned>(
        &self,
        operation: Operation,
        method: Method,
        segments: &[&str],
        query: &(impl Serialize + ?Sized),
        body_path: Option<&Path>,
    ) -> Result<T, ClientError> {
        self.run_with_failover(operation, |endpoint| {
            let request = endpoint.build_request(method.clone(), segments).query(query);
            async move {
                let response = match body_path {
                    Some(path) => endpoint.send_file(request, path).await?,
                    None => endpoint.send_request(request).await?,
                };
                endpoint.read_json(response).await
            }
        })
        .await
    }

    /// Sends `body` as JSON.
    pub(crate) async fn send_json<T: DeserializeOwned>(
        &self,
        operation: Operation,
        method: Method,
        segments: &[&str],
        query: &(impl Serialize + ?Sized),
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        self.run_with_failover(operation, |endpoint| {
            let request = endpoint.build_request(method.clone(), segments).query(query).json(body);
            async move { endpoint.read_json(endpoint.send_request(request).await?).await }
        })
        .await
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(
        &self,
        segments: &[&str],
    ) -> Result<T, ClientError> {
        self.read_json(segments, NO_QUERY).await
    }

    pub async fn get_status(&self) -> Result<NodeStatus, ClientError> {
        // The error of a node that has not caught up has the cause, which retries would only delay.
        Self { retry_timeout: Duration::ZERO, ..self.clone() }.get_json(&["status"]).await
    }

    /// No attempt, however late it arrives, creates the pool again after its deletion.
    pub async fn create_pool(
        &self,
        name: &str,
        recipe: &RecipeParameters,
        base_path: &Path,
        base_version: Option<Hash>,
    ) -> Result<PoolCreated, ClientError> {
        validate_pool_name(name)?;
        let deletion_count = self.get_deletion_count(name).await?;
        let parameters =
            CreationParameters { deletion_count, base_version, recipe: recipe.clone() };
        let (operation, segments) = (Operation::IdempotentWrite, ["pools", name]);
        self.call_json(operation, Method::PUT, &segments, &parameters, Some(base_path)).await
    }

    pub(crate) async fn get_deletion_count(&self, name: &str) -> Result<Option<u64>, ClientError> {
        let counts = self.list_deleted_pools().await?.deletion_counts;
        Ok(counts.map(|counts| counts.get(name).copied().unwrap_or(0)))
    }

    pub async fn list_pools(&self) -> Result<PoolList, ClientError> {
        self.get_json(&["pools"]).await
    }

    pub async fn get_pool(&self, pool: &PoolAddress) -> Result<PoolSummary, ClientError> {
        self.get_json(&["pools", &pool.to_string()]).await
    }

    /// Returns the deleted pools that are not purged.
    pub async fn list_deleted_pools(&self) -> Result<PoolList, ClientError> {
        let parameters = PoolListParameters { deleted: true };
        self.read_json(&["pools"], &parameters).await
    }

    /// Deletes only the generation and the revision of `pool`, however late an attempt arrives.
    pub async fn delete_pool(
        &self,
        pool: &PoolSummary,
        purge: bool,
    ) -> Result<PoolDeleted, ClientError> {
        let segments = ["pools", &pool.get_address().to_string()];
        let (revision, purge_count) = (Some(pool.revision), pool.get_purge_count());
        let parameters = DeleteParameters { purge, revision, purge_count, head: pool.head };
        self.call_json(Operation::IdempotentWrite, Method::DELETE, &segments, &parameters, None)
            .await
    }

    pub async fn restore_pool(
        &self,
        pool: &PoolAddress,
        parameters: &RestoreParameters,
    ) -> Result<PoolRestored, ClientError> {
        let segments = ["pools", &pool.to_string(), "restore"];
        self.call_json(Operation::IdempotentWrite, Method::POST, &segments, parameters, None).await
    }

    /// Pushes the delta at `delta_path`. With `Revision::Next`, an attempt with an unknown outcome
    /// is not retried; a number from `find_next_revision` has no such restriction.
    pub async fn push_contribution(
        &self,
        pool: &PoolAddress,
        parameters: &PushParameters,
        delta_path: &Path,
    ) -> Result<PushResponse, ClientError> {
        let operation = select_push_operation(parameters);
        parameters.validate()?;
        let parameters = self.guard_push(pool, parameters).await?;
        let segments = ["pools", &pool.to_string(), "contributions"];
        self.call_json(operation, Method::POST, &segments, &parameters, Some(delta_path)).await
    }

    /// Pushes the payload `parameters.duplicate_of`, which the node must hold.
    pub async fn push_held_payload(
        &self,
        pool: &PoolAddress,
        parameters: &PushParameters,
    ) -> Result<PushResponse, ClientError> {
        let parameters = self.guard_push(pool, parameters).await?;
        let segments = ["pools", &pool.to_string(), "contributions"];
        self.call_json(
            select_push_operation(&parameters),
            Method::POST,
            &segments,
            &parameters,
            None,
        )
        .await
    }

    /// Returns the lowest revision of `payload_hash` that is not known to be retracted.
    pub async fn find_next_revision(
        &self,
        pool: &PoolAddress,
        payload_hash: &Hash,
    ) -> Result<u32, ClientError> {
        let mut revision = 0;
        while self.find_revision_state(pool, payload_hash, revision).await?
            == Some(ContributionState::Retracted)
        {
            revision += 1;
        }
        Ok(revision)
    }

    /// Returns `None` if the pool has never had this `revision` of `payload_hash`.
    pub async fn find_revision_state(
        &self,
        pool: &PoolAddress,
        payload_hash: &Hash,
        revision: u32,
    ) -> Result<Option<ContributionState>, ClientError> {
        match self.get_contribution(pool, &derive_contribution_id(payload_hash, revision)).await {
            Ok(entry) => Ok(Some(entry.state)),
            Err(error) => match error.get_code() {
                Some(ErrorCode::Retracted) => Ok(Some(ContributionState::Retracted)),
                Some(ErrorCode::NotObserved) => Ok(None),
                _ => Err(error),
            },
        }
    }

    /// With the `conflict_id` of an earlier response, it also removes the pushes that were spared.
    pub async fn retract_contribution(
        &self,
        pool: &PoolAddress,
        contribution_id: &Hash,
        conflict_id: Option<Hash>,
    ) -> Result<RetractResponse, ClientError> {
        let (pool, contribution_id) = (pool.to_string(), contribution_id.to_string());
        let segments = ["pools", &pool, "contributions", &contribution_id];
        let query = RetractParameters { conflict_id };
        self.call_json(Operation::IdempotentWrite, Method::DELETE, &segments, &query, None).await
    }

    pub async fn get_contribution(
        &self,
        pool: &PoolAddress,
        contribution_id: &Hash,
    ) -> Result<ContributionEntry, ClientError> {
        let (pool, contribution_id) = (pool.to_string(), contribution_id.to_string());
        self.get_json(&["pools", &pool, "contributions", &contribution_id]).await
    }

    pub async fn get_contribution_page(
        &self,
        pool: &PoolAddress,
        parameters: &PageParameters,
    ) -> Result<ContributionPage, ClientError> {
        let segments = ["pools", &pool.to_string(), "contributions"];
        self.read_json(&segments, parameters).await
    }

    /// Returns the entries of every page.
    pub async fn list_contributions(
        &self,
        pool: &PoolAddress,
        filter: PageParameters,
    ) -> Result<Vec<ContributionEntry>, ClientError> {
        let mut entries = Vec::new();
        let mut parameters = PageParameters { limit: Some(MAX_PAGE_LIMIT), ..filter };
        loop {
            let page = self.get_contribution_page(pool, &parameters).await?;
            entries.extend(page.contributions);
            parameters.cursor = page.next_cursor;
            if parameters.cursor.is_none() {
                return Ok(entries);
            }
        }
    }

    pub async fn get_version(&self, pool: &PoolAddress) -> Result<VersionInfo, ClientError> {
        self.get_json(&["pools", &pool.to_string(), "version"]).await
    }

    pub async fn get_manifest(
        &self,
        pool: &PoolAddress,
        version: &VersionParameters,
    ) -> Result<Manifest, ClientError> {
        let segments = ["pools", &pool.to_string(), "manifest"];
        self.read_json(&segments, version).await
    }
}
