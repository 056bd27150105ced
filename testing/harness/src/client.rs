//! Sends writes and downloads as a team's client would, and records each request and response.

use std::{
    collections::{HashMap, HashSet},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::Args;
use futures::{StreamExt, future::join_all, stream};
use mergemesh_types::{Hash, derive_contribution_id};
use parking_lot::Mutex;
use rand::{distr::Distribution, seq::IteratorRandom};
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;

use crate::{
    clock::{Micros, get_time},
    config::{Workload, parse_defaults},
    deltas::{DeltaGenerator, DeltaKey, create_rng},
    fleet::{Fleet, Manifest, attach_body, send_request},
    hosts::Hosts,
    llama::LlamaModel,
    oracle,
    push_command::InputStore,
    record::{
        PayloadProbe, ProbeReason, Record, Response, SequenceProbe, ShortHash, Write, WriteKind,
    },
    recorder::Recorder,
    schedule::build_zipf,
    slots::SavedWrite,
};

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Args, Clone, Debug)]
pub struct ClientOptions {
    /// Requests that a client sends for one write, each to another node of its region.
    #[arg(long, default_value_t = 4)]
    pub max_attempts: u32,
    /// Timeout of a request. One second is added for each 5 MB of the model.
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    pub request_timeout: Duration,
    /// Abandon a write when its node leaves a health check unanswered for this long, as the
    /// command line does after 750ms. Without it, a paused node holds a write for the whole
    /// timeout, which the fault scenarios need.
    #[arg(long, value_parser = humantime::parse_duration)]
    pub health_timeout: Option<Duration>,
    /// Where checkpoints and adapters are written [default: the system's temporary directory].
    #[arg(long)]
    pub input_directory: Option<PathBuf>,
    /// A directory that keeps the commands' caches from one role to the next [default: a temporary one
    /// in --input-directory].
    #[arg(long)]
    pub cache_directory: Option<PathBuf>,
    /// The product, whose commands push checkpoints and adapters, pull and promote.
    #[arg(skip)]
    pub binary: PathBuf,
}

impl Default for ClientOptions {
    fn default() -> Self {
        parse_defaults()
    }
}

/// A push or a retraction that is ready to be sent.
#[derive(Clone)]
pub struct PreparedWrite {
    pub kind: WriteKind,
    pub delta: DeltaKey,
    pub payload_hash: Hash,
    /// 0 unless the caller resubmits a retracted delta.
    pub revision: u32,
    pub body: Bytes,
}

impl PreparedWrite {
    pub fn get_contribution_id(&self) -> Hash {
        derive_contribution_id(&self.payload_hash, self.revision)
    }

    pub fn to_retraction(&self) -> Self {
        Self { kind: WriteKind::Retraction, body: Bytes::new(), ..*self }
    }
}

/// How one write is sent.
#[derive(Clone, Copy)]
pub struct Delivery {
    pub node: usize,
    /// A failed attempt is repeated on another node below this index, in the same region if any.
    pub node_limit: usize,
    pub max_attempts: u32,
    pub scheduled_time: Micros,
    /// Whether the replicas that the acknowledgement names are probed.
    pub should_probe: bool,
}

#[derive(Deserialize)]
struct Acknowledgement {
    contribution_id: Hash,
    payload_hash: Option<Hash>,
    duplicate: Option<bool>,
    replicas: Vec<Hash>,
}

#[derive(Deserialize)]
struct ErrorBody {
    error: ErrorDetail,
}

#[derive(Deserialize)]
struct ErrorDetail {
    code: String,
    message: String,
}

/// The times are those of the first acknowledgements.
#[derive(Default)]
struct WriteState {
    push_time: Option<Micros>,
    may_be_retracted: bool,
    retraction_time: Option<Micros>,
}

pub struct Client {
    pub fleet: Arc<Fleet>,
    pub recorder: Recorder,
    pub workload: Workload,
    pub(crate) options: ClientOptions,
    generator: Arc<DeltaGenerator>,
    /// Present if the workload has a model shape.
    pub(crate) inputs: Option<Arc<InputStore>>,
    pub(crate) hosts: Arc<Hosts>,
    /// One for each slot.
    pub(crate) run_locks: Vec<tokio::sync::Mutex<()>>,
    /// Whether a retraction may precede the parent search of the next push.
    pub may_have_retraction: AtomicBool,
    node_by_id: Mutex<HashMap<ShortHash, usize>>,
    states: Mutex<HashMap<Hash, WriteState>>,
    /// The slot of each contribution that this client has prepared.
    pub(crate) slot_by_id: Mutex<HashMap<Hash, u32>>,
    /// By slot, and `None` for a rollback.
    pub(crate) last_write_ids: Mutex<HashMap<Option<u32>, SavedWrite>>,
}

impl Client {
    pub fn new(
        fleet: Arc<Fleet>,
        recorder: Recorder,
        workload: Workload,
        options: ClientOptions,
    ) -> Result<Self> {
        let generator = Arc::new(DeltaGenerator::new(&workload)?);
        let model = LlamaModel::generate(&workload)?;
        let inputs = model.map(|model| InputStore::create(model, &options)).transpose()?;
        let run_locks = (0..workload.slot_count).map(|_| Default::default()).collect();
        // In a timed load, a retraction may start while a push runs.
        let may_have_retraction =
            AtomicBool::new(workload.serial_write_count == 0 || workload.slot_count > 0);
        let (node_by_id, states, slot_by_id, last_write_ids) = Default::default();
        Ok(Self {
            fleet,
            recorder,
            workload,
            options,
            generator,
            inputs,
            hosts: Arc::default(),
            run_locks,
            may_have_retraction,
            node_by_id,
            states,
            slot_by_id,
            last_write_ids,
        })
    }

    /// Learns the ids of the first `node_limit` nodes, so that named replicas can be probed.
    /// Nodes that do not answer are skipped.
    pub async fn discover_node_ids(&self, node_limit: usize) {
        let discover = |node| async move {
            if let Ok(status) = self.fleet.get_status(node).await {
                self.node_by_id.lock().insert(status.node_id.into(), node);
            }
        };
        stream::iter(0..node_limit).for_each_concurrent(128, discover).await;
    }

    /// Records the discovered ids, so that the checker can identify a replica even if its machine
    /// is lost with its observer's file.
    pub fn record_node_ids(&self) {
        let ids = self.node_by_id.lock().iter().map(|(&id, &node)| (node, id)).collect();
        self.recorder.append(Record::NodeIds(ids));
    }

    /// Returns the indexes of the known nodes that an acknowledgement names.
    pub fn find_replica_nodes(&self, response: &Response) -> Vec<usize> {
        let Response::Acknowledged { replicas, .. } = response else { return Vec::new() };
        let node_by_id = self.node_by_id.lock();
        replicas.iter().filter_map(|id| node_by_id.get(id).copied()).collect()
    }

    /// Returns the inputs if a command sends this write, and `None` if an HTTP request does.
    fn find_command_inputs(&self, write: &PreparedWrite) -> Option<&InputStore> {
        self.inputs.as_deref().filter(|_| match write.kind {
            WriteKind::Push => !matches!(write.delta, DeltaKey::Small(_)),
            WriteKind::Retraction => self.workload.find_training_slot(write.delta).is_some(),
        })
    }

    pub(crate) fn get_timeout(&self) -> Duration {
        let size = self.workload.compute_model_size();
        self.options.request_timeout + Duration::from_secs(size / 5_000_000)
    }

    pub async fn create_pool(&self, node: usize) -> Result<()> {
        let generator = self.generator.clone();
        let base = match &self.inputs {
            Some(inputs) => Bytes::copy_from_slice(&inputs.model.base),
            None => tokio::task::spawn_blocking(move || generator.generate_base()).await?,
        };
        let path = self.fleet.format_pool_path("");
        let request = self.fleet.build_request(Method::PUT, node, &path, None);
        let request = request.query(&self.workload.recipe.build_query()).body(base);
        let result = send_request(request.timeout(self.get_timeout())).await;
        result.with_context(|| format!("cannot create pool {}", self.fleet.pool))?;
        self.recorder.append(Record::SpecVersion(self.fleet.get_spec_version(node).await?));
        Ok(())
    }

    /// Generates and hashes a delta on a blocking thread.
    pub async fn prepare_push(&self, delta: DeltaKey) -> Result<PreparedWrite> {
        self.prepare_write(WriteKind::Push, delta).await
    }

    pub(crate) async fn prepare_write(
        &self,
        kind: WriteKind,
        delta: DeltaKey,
    ) -> Result<PreparedWrite> {
        let (generator, inputs) = (self.generator.clone(), self.inputs.clone());
        let is_push = kind == WriteKind::Push;
        let prepare = move || {
            let (payload_hash, body) = match inputs {
                Some(inputs) if !matches!(delta, DeltaKey::Small(_)) => {
                    (inputs.prepare_input(delta, is_push)?.payload_hash, Bytes::new())
                }
                _ => {
                    let body = match inputs {
                        Some(inputs) => inputs.model.generate_small_delta(delta)?.into(),
                        None => generator.generate_delta(delta),
                    };
                    (oracle::hash_payload(&body)?, if is_push { body } else { Bytes::new() })
                }
            };
            Ok(PreparedWrite { kind, delta, payload_hash, revision: 0, body })
        };
        tokio::task::spawn_blocking(prepare).await?
    }

    /// Returns the default delivery through `node`, scheduled now.
    pub fn build_delivery(&self, node: usize) -> Delivery {
        Delivery {
            node,
            node_limit: self.fleet.nodes.len(),
            max_attempts: self.options.max_attempts,
            scheduled_time: get_time(),
            should_probe: true,
        }
    }

    /// Sends a write until it gets a final answer or runs out of attempts. Returns the last response.
    pub async fn send_write(&self, write: &PreparedWrite, delivery: Delivery) -> Response {
        let operation = rand::random();
        let send = |delivery| self.send_attempt(write, operation, delivery);
        let response = self.repeat_attempts(delivery, send).await;
        if let Some(inputs) =
            self.find_command_inputs(write).filter(|_| write.kind == WriteKind::Push)
        {
            inputs.remove_files(write.delta);
        }
        if delivery.should_probe {
            let ids = (write.get_contribution_id(), write.payload_hash);
            self.probe_replicas(write.kind, ids, &response).await;
        }
        response
    }

    pub(crate) async fn repeat_attempts<F: Future<Output = Response>>(
        &self,
        mut delivery: Delivery,
        send: impl Fn(Delivery) -> F,
    ) -> Response {
        let mut attempt_count = 0;
        loop {
            let response = send(delivery).await;
            attempt_count += 1;
            if !response.is_retriable() || attempt_count >= delivery.max_attempts {
                return response;
            }
            let backoff = 100 * u64::from((attempt_count - 1).min(10));
            tokio::time::sleep(Duration::from_millis(backoff)).await;
            delivery.node = self.choose_other_node(delivery.node, delivery.node_limit);
            delivery.scheduled_time = get_time();
        }
    }

    pub(crate) fn choose_other_node(&self, node: usize, node_limit: usize) -> usize {
        let nodes = &self.fleet.nodes;
        let others = || (0..node_limit).filter(|&other| other != node);
        let neighbors = others().filter(|&other| nodes[other].region == nodes[node].region);
        let rng = &mut rand::rng();
        neighbors.choose(rng).or_else(|| others().choose(rng)).unwrap_or(node)
    }

    pub(crate) fn select_team(&self, delta: DeltaKey) -> usize {
        let (DeltaKey::Full(index) | DeltaKey::Small(index) | DeltaKey::Slot(index, _)) = delta;
        let teams = build_zipf(self.workload.team_count as usize);
        teams.sample(&mut create_rng(self.workload.seed, "team", index))
    }

    fn build_write_request(&self, write: &PreparedWrite, node: usize) -> RequestBuilder {
        let team = Some(self.select_team(write.delta));
        let path = self.fleet.format_pool_path("/contributions");
        let request = match write.kind {
            WriteKind::Push => self
                .fleet
                .build_request(Method::POST, node, &path, team)
                .query(&[("weight", write.delta.get_weight().to_string())])
                .query(&[("revision", (write.revision > 0).then_some(write.revision))]),
            WriteKind::Retraction => {
                let path = format!("{path}/{}", write.get_contribution_id());
                self.fleet.build_request(Method::DELETE, node, &path, team)
            }
        };
        request.timeout(self.get_timeout())
    }

    async fn send_attempt(
        &self,
        write: &PreparedWrite,
        operation: u32,
        delivery: Delivery,
    ) -> Response {
        let mut request = self.build_write_request(write, delivery.node);
        let start = get_time();
        let send_time = Arc::new(AtomicI64::new(start));
        if write.kind == WriteKind::Push {
            request = attach_body(request, write.body.clone(), send_time.clone());
        } else {
            self.may_have_retraction.store(true, Ordering::Relaxed);
        }
        let inputs = self.find_command_inputs(write);
        let pushed_inputs = inputs.filter(|_| write.kind == WriteKind::Push);
        let canceled = Write {
            kind: write.kind,
            operation,
            node: delivery.node,
            delta: write.delta,
            payload_hash: write.payload_hash,
            revision: write.revision,
            body_size: pushed_inputs
                .map_or(write.body.len() as u64, |i| i.get_floor_size(write.delta)),
            lag: start - delivery.scheduled_time,
            send_duration: 0,
            duration: 0,
            response: Response::create_canceled(),
        };
        let request_id = self.recorder.start_request(start, Record::Write(canceled.clone()));
        // The guard also runs if this future is dropped.
        let mut record = scopeguard::guard(canceled, |record| self.update_state(&record));
        let read_response = async {
            match inputs {
                Some(inputs) => {
                    self.run_write_command(inputs, write, delivery.node, &send_time).await
                }
                None => read_write_response(request, write).await.unwrap_or_else(convert_error),
            }
        };
        let response = tokio::select! {
            response = read_response => response,
            () = self.wait_until_unresponsive(delivery.node) => Response::create_canceled(),
        };
        record.send_duration = send_time.load(Ordering::Relaxed) - start;
        (record.duration, record.response) = (get_time() - start, response.clone());
        self.recorder.end_request(request_id, Record::Write(record.clone()));
        response
    }

    pub(crate) async fn wait_until_unresponsive(&self, node: usize) {
        let Some(timeout) = self.options.health_timeout else {
            return std::future::pending().await;
        };
        loop {
            tokio::time::sleep(HEALTH_CHECK_INTERVAL).await;
            let request = self.fleet.build_request(Method::GET, node, "/healthz", None);
            if request.timeout(timeout).send().await.is_err_and(|error| error.is_timeout()) {
                return;
            }
        }
    }

    fn update_state(&self, write: &Write) {
        let mut states = self.states.lock();
        let state = states.entry(write.get_contribution_id()).or_default();
        let time = write.is_acknowledged().then(get_time);
        match write.kind {
            WriteKind::Push => state.push_time = state.push_time.or(time),
            WriteKind::Retraction => {
                state.may_be_retracted |= write.may_take_effect();
                state.retraction_time = state.retraction_time.or(time);
            }
        }
    }

    /// Returns true if `manifest` reflects every write that was acknowledged to this client
    /// up to `end`.
    pub fn is_reflected_by(&self, manifest: &Manifest, end: Micros) -> bool {
        let is_saved = |time: Option<Micros>| time.is_some_and(|time| time <= end);
        let ids = manifest.contributions.iter().map(|entry| entry.contribution_id);
        let ids: HashSet<Hash> = ids.collect();
        self.states.lock().iter().all(|(id, state)| match ids.contains(id) {
            true => !is_saved(state.retraction_time),
            false => !is_saved(state.push_time) || state.may_be_retracted,
        })
    }

    /// Probes the replicas that `response` names. `ids` are the contribution id and the payload hash.
    pub(crate) async fn probe_replicas(
        &self,
        kind: WriteKind,
        ids: (Hash, Hash),
        response: &Response,
    ) {
        let nodes = self.find_replica_nodes(response);
        // An unreachable replica gives no evidence either way.
        join_all(nodes.into_iter().map(|node| self.probe_replica(kind, ids, node))).await;
    }

    async fn probe_replica(
        &self,
        kind: WriteKind,
        (id, payload_hash): (Hash, Hash),
        node: usize,
    ) -> Result<()> {
        let (start, contribution_id) = (get_time(), id.into());
        let record = match kind {
            WriteKind::Push => Record::PayloadProbe(PayloadProbe {
                node,
                contribution_id,
                reason: ProbeReason::Replica,
                is_present: self.fleet.has_payload(node, payload_hash).await?,
                duration: get_time() - start,
            }),
            WriteKind::Retraction => {
                let sequence = self.fleet.get_version(node).await?.sequence;
                Record::SequenceProbe(SequenceProbe { node, contribution_id, sequence })
            }
        };
        self.recorder.append_at(start, record);
        Ok(())
    }

    /// Downloads and hashes the model that `node` serves, and records the outcome.
    pub async fn download_model(&self, node: usize) {
        let start = get_time();
        let record = match self.fleet.download_model(node, self.get_timeout()).await {
            Ok(download) => Record::Download(download),
            Err(error) => Record::FailedDownload(node, format!("{error:#}")),
        };
        self.recorder.append_at(start, record);
    }
}

fn convert_error(error: reqwest::Error) -> Response {
    if error.is_connect() {
        return Response::NotConnected;
    }
    Response::Interrupted(format!("{:#}", anyhow::Error::new(error.without_url())))
}

async fn read_write_response(
    request: RequestBuilder,
    write: &PreparedWrite,
) -> reqwest::Result<Response> {
    let response = request.send().await?;
    let status = response.status().as_u16();
    Ok(parse_write_response(status, &response.bytes().await?, write))
}

pub(crate) fn parse_error(status: u16, body: &[u8]) -> Option<Response> {
    let body = serde_json::from_slice::<ErrorBody>(body).ok();
    body.map(|ErrorBody { error }| Response::Error {
        status,
        code: error.code,
        message: error.message,
    })
}

pub(crate) fn parse_write_response(status: u16, body: &[u8], write: &PreparedWrite) -> Response {
    let parsed = if status >= 400 {
        parse_error(status, body)
    } else {
        let is_documented = |body: &Acknowledgement| {
            let has_expected_fields = match write.kind {
                WriteKind::Push => {
                    body.payload_hash == Some(write.payload_hash)
                        && matches!(
                            (status, body.duplicate),
                            (201, Some(false)) | (200, Some(true))
                        )
                }
                WriteKind::Retraction => status == 200,
            };
            has_expected_fields && body.contribution_id == write.get_contribution_id()
        };
        serde_json::from_slice(body).ok().filter(is_documented).map(|body| Response::Acknowledged {
            replicas: body.replicas.into_iter().map(Into::into).collect(),
            is_duplicate: body.duplicate == Some(true),
        })
    };
    parsed.unwrap_or_else(|| {
        let excerpt = String::from_utf8_lossy(&body[..body.len().min(500)]);
        Response::Malformed(format!("status {status}, body {excerpt:?}"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_acknowledgement_with_another_id_or_status_is_malformed() {
        let (delta, payload_hash) = (DeltaKey::Full(0), Hash([1; 32]));
        let push = PreparedWrite {
            kind: WriteKind::Push,
            delta,
            payload_hash,
            revision: 0,
            body: Bytes::new(),
        };
        let parse = |status, contribution_id: Hash| {
            let body = serde_json::json!({
                "contribution_id": contribution_id, "payload_hash": payload_hash,
                "duplicate": false, "replicas": [],
            });
            parse_write_response(status, body.to_string().as_bytes(), &push)
        };
        assert!(matches!(parse(201, push.get_contribution_id()), Response::Acknowledged { .. }));
        assert!(matches!(parse(200, push.get_contribution_id()), Response::Malformed(_)));
        assert!(matches!(parse(503, push.get_contribution_id()), Response::Malformed(_)));
        assert!(matches!(parse(201, Hash([2; 32])), Response::Malformed(_)));
    }
}
