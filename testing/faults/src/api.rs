//! Requests that the history has no record type for. A scenario checks their responses itself, and
//! sends the writes to pools of its own. `steps.log` records each write and its response.

use std::{collections::BTreeSet, process::Command, time::Duration};

use anyhow::{Context as _, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use mergemesh_harness::{
    command::run_command,
    fleet::{Fleet, Tokens},
    load::wait_until,
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};

use crate::{context::Context, requests::PROGRESS_TIMEOUT};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Large enough for a payload of several chunks.
const ELEMENT_COUNT: usize = 100_000;

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    /// Null unless the body is JSON.
    pub body: Value,
    /// The value of every element, if the body is a model of [`encode_constant_tensor`] deltas.
    pub model_value: Option<f32>,
}

impl Reply {
    pub fn is_success(&self) -> bool {
        (200..300).contains(&self.status)
    }

    pub fn has_error_code(&self, expected: &str) -> bool {
        self.body["error"]["code"] == expected
    }

    pub fn get_string(&self, field: &str) -> Result<String> {
        let value = self.body[field].as_str().map(str::to_owned);
        value.with_context(|| format!("{self:?} has no field {field}"))
    }
}

/// Returns a safetensors file with the named vectors, whose elements all equal `value`.
pub fn encode_tensors(value: f32, element_counts: &[(&str, usize)]) -> Bytes {
    encode_elements(element_counts, || value)
}

/// How a node stores a plain upload of random values.
#[derive(Clone, Copy, Debug)]
pub enum Entropy {
    /// In its canonical form, at its full size.
    High,
    /// Encoded, at about a third of its size.
    Low,
}

/// Returns a safetensors file of one-dimensional F32 tensors, whose elements are between -1 and 1.
pub fn encode_random_tensors(
    seed: u64,
    entropy: Entropy,
    element_counts: &[(&str, usize)],
) -> Bytes {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mask = match entropy {
        Entropy::High => u32::MAX,
        Entropy::Low => 0xffff_0000,
    };
    encode_elements(element_counts, || {
        f32::from_bits(rng.random_range(-1f32..1.0).to_bits() & mask)
    })
}

fn encode_elements(element_counts: &[(&str, usize)], mut get_value: impl FnMut() -> f32) -> Bytes {
    let (mut header, mut data) = (json!({}), Vec::new());
    for &(name, element_count) in element_counts {
        let offsets = [data.len(), data.len() + size_of::<f32>() * element_count];
        header[name] = json!({"dtype": "F32", "shape": [element_count], "data_offsets": offsets});
        data.extend((0..element_count).flat_map(|_| get_value().to_le_bytes()));
    }
    let header = header.to_string().into_bytes();
    [(header.len() as u64).to_le_bytes().into(), header, data].concat().into()
}

/// Returns a safetensors file with one tensor, whose elements all equal `value`.
pub fn encode_constant_tensor(value: f32) -> Bytes {
    encode_tensors(value, &[("weight", ELEMENT_COUNT)])
}

fn decode_constant_tensor(file: &[u8]) -> Option<f32> {
    let data = file.get(file.len().checked_sub(size_of::<f32>() * ELEMENT_COUNT)?..)?;
    let (elements, _) = data.as_chunks();
    elements.iter().all(|bytes| *bytes == elements[0]).then(|| f32::from_le_bytes(elements[0]))
}

/// Sends one request with the admin token of `fleet`.
pub async fn send_request(
    fleet: &Fleet,
    node: usize,
    method: Method,
    path: &str,
    body: Bytes,
) -> Result<Reply> {
    read_reply(fleet.build_request(method, node, path, None).body(body)).await
}

pub async fn read_reply(request: RequestBuilder) -> Result<Reply> {
    let response = request.timeout(REQUEST_TIMEOUT).send().await?;
    let (status, bytes) = (response.status().as_u16(), response.bytes().await?);
    let body = serde_json::from_slice(&bytes).unwrap_or_default();
    Ok(Reply { status, body, model_value: decode_constant_tensor(&bytes) })
}

pub async fn get_reply(fleet: &Fleet, node: usize, path: &str) -> Result<Reply> {
    send_request(fleet, node, Method::GET, path, Bytes::new()).await
}

impl Context {
    /// Returns the product's command line, with `--json` after `arguments`.
    pub fn build_product_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(self.get_cluster().build_node_command(0).get_program());
        command.args(arguments).arg("--json");
        command
    }

    /// Returns a new admin token and its id.
    pub fn create_token(&self) -> Result<(String, String)> {
        let arguments = ["token", "create", "--team", "scenario", "--role", "admin"];
        let mut command = self.build_product_command(&arguments);
        command.arg("--cluster-key-file").arg(self.get_cluster().get_key_path());
        let output: Value = serde_json::from_str(&run_command(&mut command)?)?;
        let get_field = |name| output[name].as_str().map(str::to_owned);
        let fields = get_field("token").zip(get_field("token_id"));
        fields.context("the output of `token create` lacks token or token_id")
    }

    /// Returns a client of the cluster that sends `token`.
    pub fn connect_with_token(&self, token: String) -> Result<Fleet> {
        let tokens = Tokens { admin: token, teams: Vec::new() };
        Fleet::new(self.get_cluster().list_nodes(), self.get_client().fleet.pool.clone(), tokens)
    }

    /// Repeats a write while its error is transient, and returns the last response.
    pub async fn complete_request(
        &self,
        node: usize,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<Reply> {
        wait_until(PROGRESS_TIMEOUT, || async {
            let fleet = &self.get_client().fleet;
            let reply = send_request(fleet, node, method.clone(), path, body.clone()).await?;
            self.log_step(format!("node {node}: {method} {path}: {} {}", reply.status, reply.body));
            ensure!(!matches!(reply.status, 429 | 503 | 504), "{method} {path} got {reply:?}");
            Ok(reply)
        })
        .await
    }

    /// As [`Self::complete_request`], but requires an acknowledgement that names 3 distinct nodes.
    pub async fn save_request(
        &self,
        node: usize,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<Reply> {
        let reply = self.complete_request(node, method, path, body).await?;
        let replicas = reply.body["replicas"].as_array().into_iter().flatten();
        let replica_count = replicas.filter_map(Value::as_str).collect::<BTreeSet<_>>().len();
        ensure!(reply.is_success() && replica_count == 3, "node {node} gave {reply:?} for {path}");
        Ok(reply)
    }

    /// Creates a pool whose model is `base_value` plus the weighted sum of its deltas.
    pub async fn create_sum_pool(&self, node: usize, pool: &str, base_value: f32) -> Result<Reply> {
        let path = format!("/v1/pools/{pool}?strategy=task_arithmetic");
        self.save_request(node, Method::PUT, &path, encode_constant_tensor(base_value)).await
    }

    /// Saves a constant delta, and returns its contribution id.
    pub async fn push_constant(
        &self,
        node: usize,
        pool: &str,
        value: f32,
        query: &str,
    ) -> Result<String> {
        let path = format!("/v1/pools/{pool}/contributions{query}");
        let reply = self.save_request(node, Method::POST, &path, encode_constant_tensor(value));
        reply.await?.get_string("contribution_id")
    }

    pub async fn delete_resource(&self, node: usize, path: &str) -> Result<()> {
        self.save_request(node, Method::DELETE, path, Bytes::new()).await.map(drop)
    }

    /// Waits until each of `nodes` answers `GET path` with a reply that `is_expected`.
    pub async fn wait_for_replies(
        &self,
        nodes: &[usize],
        path: &str,
        is_expected: impl Fn(&Reply) -> bool,
    ) -> Result<Vec<Reply>> {
        let is_expected = &is_expected;
        let wait_for_node = |&node: &usize| {
            wait_until(PROGRESS_TIMEOUT, move || async move {
                let reply = get_reply(&self.get_client().fleet, node, path).await?;
                ensure!(is_expected(&reply), "node {node} answered GET {path} with {reply:?}");
                Ok(reply)
            })
        };
        try_join_all(nodes.iter().map(wait_for_node)).await
    }

    /// Waits until every element of the model of `pool` equals `expected` on each of `nodes`.
    pub async fn wait_for_model(&self, nodes: &[usize], pool: &str, expected: f32) -> Result<()> {
        let path = format!("/v1/pools/{pool}/model");
        let replies = self.wait_for_replies(nodes, &path, |r| r.model_value == Some(expected));
        replies.await.map(drop).with_context(|| format!("expected the model value {expected}"))
    }
}
