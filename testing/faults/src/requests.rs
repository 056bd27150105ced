//! A scenario's own writes and reads. The writes are part of the checked history.

use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use futures::future::try_join_all;
use mergemesh_harness::{
    check::CONVERGENCE_LIMIT,
    client::{Delivery, PreparedWrite},
    clock::get_time,
    deltas::DeltaKey,
    load::wait_until,
    record::{Response, WriteKind},
};
use reqwest::Method;

use tokio::time::Instant;

use crate::context::{Context, sleep_seconds};

/// The promised time to converge, which also bounds every other wait for progress.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_micros(CONVERGENCE_LIMIT as u64);
const READ_TIMEOUT: Duration = Duration::from_secs(10);

pub fn is_acknowledged(response: &Response) -> bool {
    matches!(response, Response::Acknowledged { .. })
}

pub fn has_error_code(response: &Response, expected: &str) -> bool {
    matches!(response, Response::Error { code, .. } if code == expected)
}

impl Context {
    pub async fn prepare_push(&self) -> Result<PreparedWrite> {
        self.get_client().prepare_push(self.create_delta_key(DeltaKey::Full)).await
    }

    /// Sends one request, and returns as soon as the response arrives.
    pub async fn send_write(&self, write: &PreparedWrite, node: usize) -> Response {
        let delivery = self.get_client().build_delivery(node);
        let delivery = Delivery { max_attempts: 1, should_probe: false, ..delivery };
        self.get_client().send_write(write, delivery).await
    }

    /// Repeats a write through `node` until it is acknowledged. Returns the named replicas.
    pub async fn save_write(&self, write: &PreparedWrite, node: usize) -> Result<Vec<usize>> {
        let replicas = wait_until(PROGRESS_TIMEOUT, || async {
            let response = self.send_write(write, node).await;
            ensure!(is_acknowledged(&response), "the last response was {response:?}");
            Ok(self.get_client().find_replica_nodes(&response))
        });
        replicas.await.with_context(|| format!("node {node} did not save a {:?}", write.kind))
    }

    /// Saves a new push through the first of `nodes`, and waits until all of them serve it.
    pub async fn publish_push(&self, nodes: &[usize]) -> Result<PreparedWrite> {
        let push = self.prepare_push().await?;
        self.publish_write(&push, nodes).await.map(|()| push)
    }

    pub async fn publish_write(&self, write: &PreparedWrite, nodes: &[usize]) -> Result<()> {
        self.save_write(write, nodes[0]).await?;
        self.wait_until_published(write, nodes).await
    }

    /// Returns whether the version that `node` serves has the contribution of `write`.
    pub async fn is_served(&self, write: &PreparedWrite, node: usize) -> Result<bool> {
        let (manifest, id) =
            (self.get_client().fleet.get_manifest(node).await?, write.get_contribution_id());
        Ok(manifest.contributions.iter().any(|entry| entry.contribution_id == id))
    }

    /// Waits until each of `nodes` serves a version that reflects `write`.
    pub async fn wait_until_published(&self, write: &PreparedWrite, nodes: &[usize]) -> Result<()> {
        let wait_for_node = |&node: &usize| {
            wait_until(PROGRESS_TIMEOUT, move || async move {
                let (kind, id) = (write.kind, write.get_contribution_id());
                let is_reflected = self.is_served(write, node).await? == (kind == WriteKind::Push);
                ensure!(is_reflected, "node {node} has not published the {kind:?} of {id:.16}");
                Ok(())
            })
        };
        try_join_all(nodes.iter().map(wait_for_node)).await.map(drop)
    }

    /// Waits until every node that is up serves every write that has been acknowledged so far.
    pub async fn wait_until_recovered(&self) -> Result<()> {
        let (client, start) = (self.get_client(), get_time());
        let write_ids = &client.list_last_write_ids();
        let wait_for_node = |node: usize| {
            wait_until(PROGRESS_TIMEOUT, move || async move {
                if let Some(description) = self.get_cluster().record_unexpected_exit(node) {
                    self.require(false, || format!("node {node} exited with {description}"));
                }
                let manifest = client.fleet.get_manifest(node).await?;
                let is_reflected = client.is_reflected_by(&manifest, start);
                ensure!(is_reflected, "node {node} does not serve every acknowledged write");
                client.check_writes_are_served(node, write_ids).await?;
                self.run.get_served_version(node).context("the event stream is not connected")
            })
        };
        let nodes = self.list_nodes().into_iter().filter(|&node| self.get_cluster().is_up(node));
        try_join_all(nodes.map(wait_for_node)).await.context("the nodes did not recover")?;
        // A node that lost its disk has a new id.
        client.discover_node_ids(self.setup.cluster.node_count).await;
        self.run.record_samples().await;
        self.log_step(format!("recovered in {} ms", (get_time() - start) / 1000));
        Ok(())
    }

    pub async fn send_read(&self, node: usize, path: &str) -> Result<reqwest::Response> {
        let request = self.get_client().fleet.build_request(Method::GET, node, path, None);
        Ok(request.timeout(READ_TIMEOUT).send().await?)
    }

    pub async fn get_pool_status_code(&self, node: usize, suffix: &str) -> Result<u16> {
        let path = self.get_client().fleet.format_pool_path(suffix);
        Ok(self.send_read(node, &path).await?.status().as_u16())
    }

    /// Polls every node's version until `end_time`, and fails at the first error.
    pub async fn require_successful_reads(&self, end_time: Instant) -> Result<()> {
        let poll_node = async |node: usize| {
            while Instant::now() < end_time {
                let version = self.get_client().fleet.get_version(node).await;
                version.with_context(|| format!("node {node} does not serve the pool"))?;
                sleep_seconds(0.05).await;
            }
            anyhow::Ok(())
        };
        try_join_all(self.list_nodes().into_iter().map(poll_node)).await.map(drop)
    }

    /// Returns `pending`, `live` or `retracted`, or `None` if `node` has no record of the write.
    pub async fn get_state(&self, write: &PreparedWrite, node: usize) -> Result<Option<String>> {
        let suffix = format!("/contributions/{}", write.get_contribution_id());
        let path = self.get_client().fleet.format_pool_path(&suffix);
        let body: serde_json::Value = self.send_read(node, &path).await?.json().await?;
        // A node that cannot reach 2 peers refuses to say that nobody has the record.
        let is_unknown = matches!(body["error"]["code"].as_str(), Some("not_observed" | "refused"));
        let state = body["state"].as_str().map(str::to_owned);
        ensure!(state.is_some() || is_unknown, "GET {path} on node {node} returned {body}");
        Ok(state)
    }

    pub async fn has_payload(&self, write: &PreparedWrite, node: usize) -> Result<bool> {
        self.get_client().fleet.has_payload(node, write.payload_hash).await
    }

    /// Returns a metric without labels. `name` omits the prefix `mergemesh_`.
    pub async fn get_metric(&self, node: usize, name: &str) -> Result<f64> {
        let text = self.send_read(node, "/metrics").await?.error_for_status()?.text().await?;
        let prefix = format!("mergemesh_{name} ");
        let value = text.lines().find_map(|line| line.strip_prefix(&prefix));
        Ok(value.with_context(|| format!("node {node} has no metric {name}"))?.parse()?)
    }

    pub async fn wait_until_listening(&self, node: usize) -> Result<()> {
        wait_until(PROGRESS_TIMEOUT, || self.send_read(node, "/healthz")).await.map(drop)
    }

    pub fn read_log(&self, node: usize) -> Result<String> {
        Ok(String::from_utf8_lossy(&std::fs::read(self.get_cluster().get_log_path(node))?).into())
    }
}
