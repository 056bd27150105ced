//! Three nodes, driven through the HTTP API, with several pools at once.

use std::{
    collections::HashMap,
    os::unix::process::CommandExt,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{TryStreamExt, future::try_join_all};
use mergemesh_harness::{
    cluster::{ClusterOptions, LocalCluster},
    config::RecipeOptions,
    fleet::{Fleet, ServedVersion},
    load::wait_until,
    product::create_tokens,
    recorder::Recorder,
};
use mergemesh_types::{Hash, Weight};
use reqwest::{Method, RequestBuilder, Response};
use rustix::process::{Resource, Rlimit, setrlimit};
use serde::Deserialize;
use sse_stream::SseByteStream;
use tempfile::TempDir;
use tokio::{sync::Notify, task::JoinSet};

use crate::local::ProductArguments;

pub const NODE_COUNT: usize = 3;
const TIMEOUT: Duration = Duration::from_secs(600);

pub struct Nodes {
    pub cluster: LocalCluster,
    fleet: Fleet,
    _history_directory: TempDir,
}

#[derive(Deserialize)]
struct VersionEvent {
    added: Vec<Hash>,
    removed: Vec<Hash>,
}

/// For a contribution id and whether it was added, the times at which nodes announced that.
#[derive(Default)]
struct Announcements {
    times: Mutex<HashMap<(Hash, bool), Vec<Instant>>>,
    change: Notify,
}

/// Follows one pool's events on every node.
pub struct Subscription {
    announcements: Arc<Announcements>,
    _tasks: JoinSet<Result<()>>,
}

async fn send_request(request: RequestBuilder) -> Result<Response> {
    let response = request.send().await?;
    let (url, status) = (response.url().clone(), response.status());
    ensure!(status.is_success(), "{url} returned {status}: {}", response.text().await?);
    Ok(response)
}

impl Nodes {
    /// `address_space_limit` bounds the bytes that each process may map, used or not.
    pub async fn start(
        product: &ProductArguments,
        node_environment: &[(&str, &str)],
        address_space_limit: Option<u64>,
    ) -> Result<Self> {
        let options = ClusterOptions {
            node_count: NODE_COUNT,
            region_count: 1,
            scratch_directory: Some(product.scratch_directory.clone()),
            node_environment: node_environment
                .iter()
                .map(|&(name, value)| (name.into(), value.into()))
                .collect(),
            ..ClusterOptions::default()
        };
        let (binary, history_directory) = (product.find_binary()?, TempDir::new()?);
        let recorder = Recorder::create(history_directory.path(), "bench", "local")?;
        let cluster = LocalCluster::create(&binary, options, recorder)?;
        for node in 0..NODE_COUNT {
            let mut command = cluster.build_node_command(node);
            if address_space_limit.is_some() {
                let limit = Rlimit { current: address_space_limit, maximum: address_space_limit };
                // SAFETY: the closure makes one system call and neither allocates nor locks.
                unsafe { command.pre_exec(move || Ok(setrlimit(Resource::As, limit)?)) };
            }
            cluster.start_node_with(node, command)?;
        }
        let tokens = create_tokens(&binary, &cluster.get_key_path(), 0)?;
        let fleet = Fleet::new(cluster.list_nodes(), String::new(), tokens)?;
        let nodes = Self { cluster, fleet, _history_directory: history_directory };
        for node in 0..NODE_COUNT {
            wait_until(TIMEOUT, || send_request(nodes.build_request(Method::GET, node, "/readyz")))
                .await?;
        }
        Ok(nodes)
    }

    fn build_request(&self, method: Method, node: usize, path: &str) -> RequestBuilder {
        self.fleet.build_request(method, node, path, None)
    }

    pub async fn create_pool(
        &self,
        pool: &str,
        options: &RecipeOptions,
        base: Bytes,
    ) -> Result<()> {
        let request = self.build_request(Method::PUT, 0, &format!("/v1/pools/{pool}"));
        send_request(request.query(&options.build_query()).body(base)).await?;
        self.wait_for_count(pool, 0).await.map(drop)
    }

    /// Returns the contribution id.
    pub async fn push_delta(
        &self,
        pool: &str,
        node: usize,
        weight: Weight,
        delta: Bytes,
    ) -> Result<Hash> {
        let path = format!("/v1/pools/{pool}/contributions?weight={weight}");
        let response =
            send_request(self.build_request(Method::POST, node, &path).body(delta)).await?;
        let body: serde_json::Value = response.json().await?;
        Ok(body["contribution_id"].as_str().context("contribution_id is missing")?.parse()?)
    }

    pub async fn retract_contribution(&self, pool: &str, node: usize, id: Hash) -> Result<()> {
        let path = format!("/v1/pools/{pool}/contributions/{id}");
        send_request(self.build_request(Method::DELETE, node, &path)).await.map(drop)
    }

    /// Waits until every node serves `count` contributions, and returns their one model hash.
    pub async fn wait_for_count(&self, pool: &str, count: usize) -> Result<Hash> {
        #[derive(Deserialize)]
        struct CountedVersion {
            #[serde(flatten)]
            version: ServedVersion,
            contribution_count: usize,
        }
        let path = format!("/v1/pools/{pool}/version");
        let get_model_hash = async |node| {
            let response = send_request(self.build_request(Method::GET, node, &path)).await?;
            let CountedVersion { version, contribution_count } = response.json().await?;
            ensure!(
                contribution_count == count,
                "node {node} serves {contribution_count} of {count}"
            );
            Ok(version.model_hash)
        };
        let deadline = Instant::now() + TIMEOUT;
        let hashes = loop {
            match try_join_all((0..NODE_COUNT).map(get_model_hash)).await {
                Err(_) if Instant::now() < deadline => {
                    tokio::time::sleep(Duration::from_millis(5)).await
                }
                result => break result?,
            }
            let exit = (0..NODE_COUNT).find_map(|node| self.cluster.record_unexpected_exit(node));
            ensure!(exit.is_none(), "a node exited with {exit:?}");
        };
        ensure!(
            hashes.iter().all(|hash| *hash == hashes[0]),
            "the nodes serve different models: {hashes:?}"
        );
        Ok(hashes[0])
    }

    pub async fn hash_model(&self, pool: &str, node: usize) -> Result<Hash> {
        let request = self.build_request(Method::GET, node, &format!("/v1/pools/{pool}/model"));
        let (mut response, mut hasher) = (send_request(request).await?, blake3::Hasher::new());
        while let Some(chunk) = response.chunk().await? {
            hasher.update(&chunk);
        }
        Ok(hasher.finalize().into())
    }

    /// Returns NaN for a metric that the product does not have.
    pub async fn get_metrics<const N: usize>(
        &self,
        node: usize,
        names: [&str; N],
    ) -> Result<[f64; N]> {
        let text =
            send_request(self.build_request(Method::GET, node, "/metrics")).await?.text().await?;
        Ok(names.map(|name| {
            let prefix = format!("mergemesh_{name} ");
            text.lines()
                .find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
                .unwrap_or(f64::NAN)
        }))
    }

    pub async fn subscribe_to_pool(&self, pool: &str) -> Result<Subscription> {
        let (announcements, mut tasks) = (Arc::new(Announcements::default()), JoinSet::new());
        for node in 0..NODE_COUNT {
            let request =
                self.build_request(Method::GET, node, &format!("/v1/pools/{pool}/events"));
            let mut events = SseByteStream::new(send_request(request).await?.bytes_stream());
            let announcements = announcements.clone();
            tasks.spawn(async move {
                while let Some(event) = events.try_next().await? {
                    let (time, Some(data)) = (Instant::now(), event.data) else { continue };
                    let VersionEvent { added, removed } = serde_json::from_str(&data)?;
                    let mut times = announcements.times.lock().expect("no holder panics");
                    for (ids, is_addition) in [(added, true), (removed, false)] {
                        ids.into_iter()
                            .for_each(|id| times.entry((id, is_addition)).or_default().push(time));
                    }
                    announcements.change.notify_waiters();
                }
                Ok(())
            });
        }
        Ok(Subscription { announcements, _tasks: tasks })
    }
}

impl Subscription {
    /// Returns the time at which the last node announced the addition or the removal of `id`.
    pub async fn wait_for_change(&self, id: Hash, is_addition: bool) -> Result<Instant> {
        let Announcements { times, change } = &*self.announcements;
        loop {
            let notified = change.notified();
            let get_last = |times: &Vec<Instant>| {
                times.iter().max().copied().filter(|_| times.len() == NODE_COUNT)
            };
            if let Some(time) =
                times.lock().expect("no holder panics").get(&(id, is_addition)).and_then(get_last)
            {
                return Ok(time);
            }
            tokio::time::timeout(TIMEOUT, notified)
                .await
                .with_context(|| format!("{id} was not published"))?;
        }
    }
}
