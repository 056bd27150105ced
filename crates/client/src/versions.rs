//! Pins, the history of versions, and waiting for writes.

use std::time::{Duration, Instant};

use mergemesh_api::{
    DiffParameters, LogParameters, MAX_WAIT_SECONDS, PinCreated, PinDeleted, PinList,
    PinParameters, PoolAddress, UnpinParameters, VersionDiff, VersionPage, VersionParameters,
    VersionSelector, WaitParameters, WaitResult, validate_pin_name,
};
use reqwest::Method;

use crate::{Client, ClientError, Freshness, failover::Operation};

impl Client {
    /// The version is resolved to its digest before the first attempt, so retries pin the same one.
    pub async fn pin_version(
        &self,
        pool: &PoolAddress,
        name: &str,
        parameters: &PinParameters,
    ) -> Result<PinCreated, ClientError> {
        validate_pin_name(name)?;
        let mut parameters = parameters.clone();
        if !matches!(
            VersionSelector::parse(parameters.version.as_deref())?,
            VersionSelector::Digest(_)
        ) {
            if let VersionSelector::Name(source) =
                VersionSelector::parse(parameters.version.as_deref())?
            {
                parameters.slots_from = Some(source.to_owned());
            }
            let version = VersionParameters { version: parameters.version, ..Default::default() };
            let client = self.with_freshness(Freshness::Required);
            parameters.version =
                Some(client.get_manifest(pool, &version).await?.set_digest.to_string());
        }
        let segments = ["pools", &pool.to_string(), "pins", name];
        self.call_json(Operation::IdempotentWrite, Method::PUT, &segments, &parameters, None).await
    }

    /// Unless `parameters` has a version and a revision, an attempt with an unknown outcome is not
    /// retried, since the retry could remove a later pin.
    pub async fn unpin_version(
        &self,
        pool: &PoolAddress,
        name: &str,
        parameters: &UnpinParameters,
    ) -> Result<PinDeleted, ClientError> {
        validate_pin_name(name)?;
        let operation = match parameters.version.and(parameters.revision) {
            Some(_) => Operation::IdempotentWrite,
            None => Operation::NonIdempotentWrite,
        };
        let segments = ["pools", &pool.to_string(), "pins", name];
        self.call_json(operation, Method::DELETE, &segments, parameters, None).await
    }

    pub async fn list_pins(&self, pool: &PoolAddress) -> Result<PinList, ClientError> {
        self.get_json(&["pools", &pool.to_string(), "pins"]).await
    }

    pub async fn get_version_page(
        &self,
        pool: &PoolAddress,
        parameters: &LogParameters,
    ) -> Result<VersionPage, ClientError> {
        let segments = ["pools", &pool.to_string(), "log"];
        self.read_json(&segments, parameters).await
    }

    pub async fn diff_versions(
        &self,
        pool: &PoolAddress,
        parameters: &DiffParameters,
    ) -> Result<VersionDiff, ClientError> {
        let segments = ["pools", &pool.to_string(), "diff"];
        self.read_json(&segments, parameters).await
    }

    /// Repeats the wait until it is complete or `timeout` has passed, and returns the last result.
    pub async fn wait_for_write(
        &self,
        pool: &PoolAddress,
        mut parameters: WaitParameters,
        timeout: Duration,
    ) -> Result<WaitResult, ClientError> {
        let (segments, start) = (["pools", &pool.to_string(), "wait"], Instant::now());
        loop {
            let remaining_seconds = timeout.saturating_sub(start.elapsed()).as_secs_f64().ceil();
            parameters.timeout = Some(MAX_WAIT_SECONDS.min(remaining_seconds as u64));
            let result: WaitResult =
                self.call_json(Operation::Read, Method::GET, &segments, &parameters, None).await?;
            if result.complete || start.elapsed() >= timeout {
                return Ok(result);
            }
        }
    }
}
