//! The nodes under test and the calls of the public HTTP API.

use std::{
    collections::HashSet,
    io,
    net::Ipv4Addr,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use mergemesh_types::{Contribution, Hash};
use rand::seq::IndexedRandom;
use reqwest::{Method, RequestBuilder, StatusCode, header::CONTENT_LENGTH};
use serde::{Deserialize, de::DeserializeOwned};

use crate::{
    clock::{Micros, get_time},
    load::wait_until,
    record::Download,
    run::SETUP_TIMEOUT,
    slots::ListedState,
};

const READ_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub struct NodeAddress {
    pub url: String,
    pub region: String,
}

impl NodeAddress {
    /// Returns the URL's host, with `localhost` for every loopback address.
    fn get_machine(&self) -> String {
        let url = reqwest::Url::parse(&self.url).ok();
        let host = url.as_ref().and_then(|url| url.host_str()).unwrap_or_default();
        let is_loopback = host.parse().is_ok_and(|ip: Ipv4Addr| ip.is_loopback());
        if is_loopback { "localhost" } else { host }.to_owned()
    }

    pub fn is_loopback(&self) -> bool {
        self.get_machine() == "localhost"
    }
}

/// Returns the greatest count of nodes on one machine.
pub fn count_nodes_per_machine(nodes: &[NodeAddress]) -> usize {
    let mut machines: Vec<String> = nodes.iter().map(NodeAddress::get_machine).collect();
    machines.sort();
    machines.chunk_by(String::eq).map(<[_]>::len).max().unwrap_or(1)
}

/// Reads a node list: one `URL REGION` line for each node, in index order.
pub fn read_node_list(path: &Path) -> Result<Vec<NodeAddress>> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read the node list {}", path.display()))?;
    let mut nodes = Vec::new();
    for (line_index, line) in text.lines().enumerate() {
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            [] => {}
            [url, region] if url.starts_with("http") => nodes.push(NodeAddress {
                url: url.trim_end_matches('/').to_owned(),
                region: region.to_owned(),
            }),
            _ => {
                bail!("{}:{}: expected `URL REGION`, got {line:?}", path.display(), line_index + 1)
            }
        }
    }
    ensure!(!nodes.is_empty(), "the node list {} is empty", path.display());
    Ok(nodes)
}

#[derive(Clone)]
pub struct Tokens {
    pub admin: String,
    /// A `write` token for each team. If it is empty, every team uses `admin`.
    pub teams: Vec<String>,
}

#[derive(Debug, Deserialize)]
pub struct ByteCounts {
    pub control: u64,
    pub payload: u64,
}

#[derive(Debug, Deserialize)]
pub struct Status {
    pub node_id: Hash,
    pub region: String,
    pub ready: bool,
    pub member_count: usize,
    pub record_count: u64,
    pub record_root: String,
    pub bytes_sent: ByteCounts,
    pub bytes_received: ByteCounts,
}

#[derive(Debug, Deserialize)]
pub struct PoolCounts {
    pub live_count: u64,
    pub pending_count: u64,
    #[serde(default)]
    pub inactive_count: u64,
    #[serde(default)]
    pub replaced_count: u64,
    pub retracted_count: u64,
}

#[derive(Debug, Deserialize)]
pub(crate) struct ChannelEntry {
    pub name: String,
    pub state: String,
    pub model_hash: Hash,
}

#[derive(Deserialize)]
struct ListingPage {
    contributions: Vec<ListingEntry>,
    next_cursor: Option<String>,
}

#[derive(Deserialize)]
pub(crate) struct ListingEntry {
    pub contribution_id: Hash,
    pub payload_hash: Option<Hash>,
    pub state: ListedState,
    pub conflict: bool,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct ServedVersion {
    pub set_digest: Hash,
    pub model_hash: Hash,
    pub sequence: u64,
    pub pending_count: u64,
}

#[derive(Debug, Deserialize)]
pub struct Manifest {
    pub set_digest: Hash,
    pub contributions: Vec<Contribution>,
}

pub struct Fleet {
    pub nodes: Vec<NodeAddress>,
    pub pool: String,
    tokens: Tokens,
    client: reqwest::Client,
}

impl Fleet {
    pub fn new(nodes: Vec<NodeAddress>, pool: String, tokens: Tokens) -> Result<Self> {
        let client = reqwest::Client::builder()
            .no_proxy()
            .connect_timeout(Duration::from_secs(3))
            .tcp_keepalive(Duration::from_secs(5))
            .build()?;
        Ok(Self { nodes, pool, tokens, client })
    }

    /// Builds a request with the token of `team`, or the admin token if that is `None`.
    pub fn build_request(
        &self,
        method: Method,
        node: usize,
        path: &str,
        team: Option<usize>,
    ) -> RequestBuilder {
        let url = format!("{}{path}", self.nodes[node].url);
        self.client.request(method, url).bearer_auth(self.get_token(team))
    }

    pub(crate) fn get_token(&self, team: Option<usize>) -> &str {
        team.and_then(|team| self.tokens.teams.get(team)).unwrap_or(&self.tokens.admin)
    }

    pub fn list_nodes(&self) -> Vec<usize> {
        (0..self.nodes.len()).collect()
    }

    /// Lists the nodes that answer a request.
    pub async fn list_running_nodes(&self) -> Vec<usize> {
        let probe = async |node| self.get_status(node).await.ok().map(|_| node);
        let answers: Vec<_> =
            stream::iter(self.list_nodes()).map(probe).buffered(64).collect().await;
        answers.into_iter().flatten().collect()
    }

    /// Returns any of `nodes` that serves a version of the pool. The others may be down.
    pub async fn wait_for_pool(&self, nodes: &[usize]) -> Result<usize> {
        let poll_random_node = || async {
            let node = *nodes.choose(&mut rand::rng()).context("no node is given")?;
            self.get_version(node).await.map(|_| node)
        };
        wait_until(SETUP_TIMEOUT, poll_random_node).await
    }

    /// Returns the version that all of `nodes` serve. Fails unless they know each other, have the
    /// same records and lack no payload, and the version has exactly the live contributions.
    pub async fn find_complete_version(&self, nodes: &[usize]) -> Result<ServedVersion> {
        let first = *nodes.first().context("no node is running")?;
        let (first_status, expected) =
            &tokio::try_join!(self.get_status(first), self.get_version(first))?;
        let check_node = |&node: &usize| async move {
            let (status, version) =
                tokio::try_join!(self.get_status(node), self.get_version(node))?;
            ensure!(
                version.set_digest == expected.set_digest
                    && version.pending_count == 0
                    && status.member_count >= nodes.len()
                    && status.record_root == first_status.record_root,
                "node {node} has {status:?} and {version:?}; node {first} serves {expected:?}"
            );
            Ok(())
        };
        stream::iter(nodes).map(Ok).try_for_each_concurrent(64, check_node).await?;
        let (manifest, entries) =
            tokio::try_join!(self.get_manifest(first), self.list_contributions(first))?;
        let live = entries.iter().filter(|entry| entry.state == ListedState::Live);
        let live: HashSet<_> = live.map(|entry| entry.contribution_id).collect();
        ensure!(
            manifest.set_digest == expected.set_digest
                && live == manifest.contributions.iter().map(|c| c.contribution_id).collect(),
            "node {first} does not serve its live contributions yet"
        );
        Ok(*expected)
    }

    pub(crate) async fn list_contributions(&self, node: usize) -> Result<Vec<ListingEntry>> {
        let (mut entries, mut cursor) = (Vec::new(), Some(String::new()));
        while let Some(start) = cursor {
            let path = self.format_pool_path(&format!("/contributions?cursor={start}"));
            let page: ListingPage = self.get_json(node, &path).await?;
            entries.extend(page.contributions);
            cursor = page.next_cursor;
        }
        Ok(entries)
    }

    pub(crate) async fn list_channels(&self, node: usize) -> Result<Vec<ChannelEntry>> {
        let path = self.format_pool_path("/channels");
        let mut body: serde_json::Value = self.get_json(node, &path).await?;
        Ok(serde_json::from_value(body["channels"].take())?)
    }

    pub fn format_pool_path(&self, suffix: &str) -> String {
        format!("/v1/pools/{}{suffix}", self.pool)
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(&self, node: usize, path: &str) -> Result<T> {
        let request = self.build_request(Method::GET, node, path, None).timeout(READ_TIMEOUT);
        Ok(send_request(request).await?.json().await?)
    }

    pub async fn get_status(&self, node: usize) -> Result<Status> {
        self.get_json(node, "/v1/status").await
    }

    pub async fn get_spec_version(&self, node: usize) -> Result<u32> {
        let summary: serde_json::Value = self.get_json(node, &self.format_pool_path("")).await?;
        Ok(u32::deserialize(&summary["recipe"]["spec_version"])?)
    }

    pub async fn get_pool_counts(&self, node: usize) -> Result<PoolCounts> {
        self.get_json(node, &self.format_pool_path("")).await
    }

    pub async fn get_metrics(&self, node: usize) -> Result<String> {
        let request = self.build_request(Method::GET, node, "/metrics", None);
        Ok(send_request(request.timeout(READ_TIMEOUT)).await?.text().await?)
    }

    pub async fn get_version(&self, node: usize) -> Result<ServedVersion> {
        self.get_json(node, &self.format_pool_path("/version")).await
    }

    pub async fn get_manifest(&self, node: usize) -> Result<Manifest> {
        self.get_json(node, &self.format_pool_path("/manifest")).await
    }

    pub async fn get_model_size(&self, node: usize) -> Result<u64> {
        let request =
            self.build_request(Method::HEAD, node, &self.format_pool_path("/model"), None);
        let response = send_request(request.timeout(READ_TIMEOUT)).await?;
        let size = response.headers().get(CONTENT_LENGTH).context("Content-Length is missing")?;
        Ok(size.to_str()?.parse()?)
    }

    pub async fn has_payload(&self, node: usize, payload_hash: Hash) -> Result<bool> {
        let path = format!("/v1/payloads/{payload_hash}");
        let request = self.build_request(Method::HEAD, node, &path, None).timeout(READ_TIMEOUT);
        match request.send().await?.status() {
            StatusCode::OK => Ok(true),
            StatusCode::NOT_FOUND => Ok(false),
            status => bail!("HEAD {path} on node {node} returned {status}"),
        }
    }

    /// Downloads `latest` and hashes it as it arrives.
    pub async fn download_model(&self, node: usize, timeout: Duration) -> Result<Download> {
        let start = get_time();
        let request = self.build_request(Method::GET, node, &self.format_pool_path("/model"), None);
        hash_download(node, start, send_request(request.timeout(timeout)).await?).await
    }
}

pub(crate) async fn hash_download(
    node: usize,
    start: Micros,
    mut response: reqwest::Response,
) -> Result<Download> {
    let parse_header = |name: &str| -> Result<Hash> {
        let value = response.headers().get(name).with_context(|| format!("{name} is missing"))?;
        Ok(value.to_str()?.parse()?)
    };
    let set_digest = parse_header("X-Set-Digest")?;
    let announced_hash = parse_header("X-Model-Hash")?;
    let mut hasher = blake3::Hasher::new();
    while let Some(chunk) = response.chunk().await? {
        hasher.update(&chunk);
    }
    let (duration, computed_hash) = (get_time() - start, hasher.finalize().into());
    Ok(Download { node, duration, set_digest, announced_hash, computed_hash })
}

/// Sends `request`. An error status becomes an error that has the response body.
pub(crate) async fn send_request(request: RequestBuilder) -> Result<reqwest::Response> {
    let response = request.send().await?;
    if response.status().is_success() {
        return Ok(response);
    }
    let (url, status) = (response.url().clone(), response.status());
    bail!("{url} returned {status}: {}", response.text().await.unwrap_or_default())
}

/// Sets `body` as the request body. `send_time` is updated whenever the connection takes a chunk.
pub(crate) fn attach_body(
    request: RequestBuilder,
    body: Bytes,
    send_time: Arc<AtomicI64>,
) -> RequestBuilder {
    const CHUNK_SIZE: usize = 1 << 20;
    let size = body.len();
    let chunks = (0..size).step_by(CHUNK_SIZE).map(move |offset| {
        send_time.store(get_time(), Ordering::Relaxed);
        io::Result::Ok(body.slice(offset..size.min(offset + CHUNK_SIZE)))
    });
    let body = reqwest::Body::wrap_stream(futures::stream::iter(chunks));
    request.header(CONTENT_LENGTH, size).body(body)
}
