//! Sends and records writes to slots and channels, and reads what they need.

use std::sync::{
    Arc,
    atomic::{AtomicI64, Ordering},
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use mergemesh_types::Hash;
use reqwest::{Method, RequestBuilder};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};

use super::{
    GuardedAction, GuardedWrite, HeadRead, ListedContribution, ListedState, Listing, LostConflict,
    PushTarget, SavedWrite, SlotDelta, TargetVersion,
};
use crate::{
    client::{Client, Delivery, PreparedWrite},
    clock::{Micros, get_time},
    deltas::DeltaKey,
    fleet::{Manifest, attach_body},
    record::{Record, Response, WriteKind},
    versions::{Selector, describe_failure, send_request},
};

/// A write that is ready to be sent, any number of times.
#[derive(Clone)]
pub struct GuardedRequest {
    pub action: GuardedAction,
    body: Bytes,
    request_id: u64,
    /// The read, and its start.
    head_read: Option<(HeadRead, Micros)>,
}

impl GuardedRequest {
    /// Creates a request without a head. `body` is sent only by a push.
    pub fn new(action: GuardedAction, body: Bytes) -> Self {
        let body = if action.get_upload().is_some() { body } else { Bytes::new() };
        Self { action, body, request_id: rand::random(), head_read: None }
    }
}

#[derive(Deserialize)]
struct Acknowledgement {
    contribution_id: Option<Hash>,
    set_digest: Option<Hash>,
    write_id: Option<Hash>,
    duplicate: bool,
    replicas: Vec<Hash>,
}

fn format_target(delta: &SlotDelta, target: PushTarget) -> Option<(&'static str, String)> {
    match target {
        PushTarget::Implicit => None,
        PushTarget::Named => Some(("slot", format!("slot-{}", delta.slot))),
        PushTarget::Replaces(id) => Some(("replaces", id.to_string())),
    }
}

impl Client {
    /// Returns a delta of `slot` and its file. Delta 0 sets the slot's weight, and the others inherit it.
    pub async fn prepare_slot_delta(&self, slot: u32, index: u32) -> Result<(SlotDelta, Bytes)> {
        let push = self.prepare_push(DeltaKey::Slot(slot, index)).await?;
        self.slot_by_id.lock().insert(push.get_contribution_id(), slot);
        Ok((SlotDelta { slot, index, payload_hash: push.payload_hash }, push.body))
    }

    fn build_pool_request(
        &self,
        method: Method,
        node: usize,
        suffix: &str,
        delta: Option<&SlotDelta>,
    ) -> RequestBuilder {
        let team = delta.map(|delta| self.select_team(delta.get_key()));
        let path = self.fleet.format_pool_path(suffix);
        self.fleet.build_request(method, node, &path, team).timeout(self.get_timeout())
    }

    async fn read_json<T: DeserializeOwned>(
        &self,
        node: usize,
        suffix: &str,
        delta: Option<&SlotDelta>,
    ) -> Result<T, Response> {
        let read = async {
            match send_request(self.build_pool_request(Method::GET, node, suffix, delta)).await? {
                Ok(response) => Ok(Ok(serde_json::from_slice(&response.bytes().await?)?)),
                Err(error) => Ok(Err(error)),
            }
        };
        read.await.unwrap_or_else(|error| Err(describe_failure(error)))
    }

    /// Returns the version that `node` published `depth` versions before its latest one, or the
    /// earliest that it has.
    pub async fn read_earlier_version(
        &self,
        node: usize,
        depth: u32,
    ) -> Result<TargetVersion, Response> {
        let log: Value = self.read_json(node, &format!("/log?limit={}", depth + 1), None).await?;
        let version = log["versions"].as_array().and_then(|versions| versions.last());
        let digest = version.and_then(|version| version["set_digest"].as_str()).unwrap_or("latest");
        let manifest: Manifest =
            self.read_json(node, &format!("/manifest?version={digest}"), None).await?;
        Ok(TargetVersion::from(&manifest))
    }

    /// Fixes the heads that `request` names to those that `node` has now.
    pub async fn read_heads(
        &self,
        request: &mut GuardedRequest,
        node: usize,
    ) -> Result<(), Response> {
        let suffix = match &request.action {
            // The command reads the head itself.
            GuardedAction::Push(..) if self.inputs.is_some() => return Ok(()),
            GuardedAction::Push(_, PushTarget::Implicit)
            | GuardedAction::Stage(_, PushTarget::Implicit) => return Ok(()),
            GuardedAction::Push(delta, PushTarget::Named)
            | GuardedAction::Stage(delta, PushTarget::Named) => {
                format!("/head?slot=slot-{}", delta.slot)
            }
            GuardedAction::Push(_, PushTarget::Replaces(id))
            | GuardedAction::Stage(_, PushTarget::Replaces(id)) => {
                format!("/head?contribution={id}")
            }
            GuardedAction::Activate(delta) | GuardedAction::Deactivate(delta) => {
                format!("/head?contribution={}", delta.get_contribution_id())
            }
            GuardedAction::Rollback(version) => format!("/rollback?version={}", version.set_digest),
            GuardedAction::Promote { channel, .. } => format!("/channels/{channel}"),
        };
        let (start, is_promotion) =
            (get_time(), matches!(request.action, GuardedAction::Promote { .. }));
        let heads = match self.read_json::<Value>(node, &suffix, request.action.get_delta()).await {
            Ok(body) => body.get("heads").cloned().unwrap_or_else(|| json!([body["head"]])),
            Err(Response::Error { code, .. }) if is_promotion && code == "version_not_found" => {
                json!([Hash::default()])
            }
            Err(response) => return Err(response),
        };
        let heads = serde_json::from_value(heads)
            .map_err(|error| Response::Malformed(format!("GET {suffix}: {error}")))?;
        let read = HeadRead { node, age: 0, duration: get_time() - start, heads };
        request.head_read = Some((read, start));
        Ok(())
    }

    fn build_guarded_request(&self, request: &GuardedRequest, node: usize) -> RequestBuilder {
        let action = &request.action;
        let mut query = Vec::new();
        let suffix = match action {
            GuardedAction::Push(delta, target) | GuardedAction::Stage(delta, target) => {
                query.extend(format_target(delta, *target));
                if delta.index == 0 {
                    query.push(("weight", delta.get_key().get_weight().to_string()));
                }
                if matches!(action, GuardedAction::Stage(..)) {
                    query.push(("stage", "true".into()));
                }
                "/contributions".into()
            }
            GuardedAction::Activate(delta) => {
                format!("/contributions/{}/activate", delta.get_contribution_id())
            }
            GuardedAction::Deactivate(delta) => {
                format!("/contributions/{}/deactivate", delta.get_contribution_id())
            }
            GuardedAction::Rollback(version) => format!("/rollback?version={}", version.set_digest),
            GuardedAction::Promote { channel, is_previous: true, .. } => {
                format!("/channels/{channel}?previous=true")
            }
            GuardedAction::Promote { channel, version, .. } => {
                format!("/channels/{channel}?version={}", version.set_digest)
            }
        };
        let builder = self.build_pool_request(Method::POST, node, &suffix, action.get_delta());
        let builder = builder.query(&query);
        let Some((HeadRead { heads, .. }, _)) = &request.head_read else { return builder };
        let builder = builder.query(&[("request_id", request.request_id)]);
        match action {
            GuardedAction::Rollback(_) => builder.json(&json!({ "heads": heads })),
            _ => builder.query(&[("head", heads[0].to_string())]),
        }
    }

    /// Sends `request` until it gets a final answer or runs out of attempts. Returns the last response.
    pub async fn send_guarded(&self, request: &GuardedRequest, delivery: Delivery) -> Response {
        let send = |delivery: Delivery| self.send_guarded_attempt(request, delivery.node);
        let response = self.repeat_attempts(delivery, send).await;
        if let Some((inputs, delta)) = self.inputs.as_ref().zip(request.action.get_upload()) {
            inputs.remove_files(delta.get_key());
        }
        if let Some(delta) = request.action.get_upload().filter(|_| delivery.should_probe) {
            let ids = (delta.get_contribution_id(), delta.payload_hash);
            self.probe_replicas(WriteKind::Push, ids, &response).await;
        }
        response
    }

    async fn send_guarded_attempt(&self, request: &GuardedRequest, node: usize) -> Response {
        let (action, start) = (&request.action, get_time());
        let mut builder = self.build_guarded_request(request, node);
        let send_time = Arc::new(AtomicI64::new(start));
        if action.get_upload().is_some() {
            builder = attach_body(builder, request.body.clone(), send_time.clone());
        }
        let head_read = request.head_read.clone();
        let command = self.inputs.as_deref().zip(action.get_upload());
        let floor_size = command.map(|(inputs, delta)| inputs.get_floor_size(delta.get_key()));
        let mut write = GuardedWrite {
            action: action.clone(),
            request_id: request.request_id,
            head_read: head_read.map(|(read, time)| HeadRead { age: start - time, ..read }),
            node,
            body_size: floor_size.unwrap_or(request.body.len() as u64),
            send_duration: 0,
            duration: 0,
            response: Response::create_canceled(),
        };
        let record_id = self.recorder.start_request(start, Record::GuardedWrite(write.clone()));
        let read_response = async {
            if let Some((inputs, delta)) = command {
                let push = PreparedWrite {
                    kind: WriteKind::Push,
                    delta: delta.get_key(),
                    payload_hash: delta.payload_hash,
                    revision: 0,
                    body: Bytes::new(),
                };
                return Ok(self.run_write_command(inputs, &push, node, &send_time).await);
            }
            let response = match send_request(builder).await? {
                Ok(response) => response,
                Err(error) => return Ok(error),
            };
            let body: Acknowledgement = serde_json::from_slice(&response.bytes().await?)?;
            let named = (body.contribution_id, body.set_digest);
            let expected = (
                action.get_delta().map(SlotDelta::get_contribution_id),
                action.get_version().map(|version| version.set_digest),
            );
            // A repeated promotion may report the channel's later version.
            let is_repeated = body.duplicate && matches!(action, GuardedAction::Promote { .. });
            ensure!(named == expected || is_repeated, "the acknowledgement names {named:?}");
            if let Some(write_id) = body.write_id {
                let slot = action.get_delta().map(|delta| delta.slot);
                self.set_last_write(slot, write_id);
            }
            let replicas = body.replicas.into_iter().map(Into::into).collect();
            Ok(Response::Acknowledged { replicas, is_duplicate: body.duplicate })
        };
        write.response = tokio::select! {
            result = read_response => result.unwrap_or_else(describe_failure),
            () = self.wait_until_unresponsive(node) => Response::create_canceled(),
        };
        write.send_duration = send_time.load(Ordering::Relaxed) - start;
        write.duration = get_time() - start;
        self.recorder.end_request(record_id, Record::GuardedWrite(write.clone()));
        write.response
    }

    pub(crate) fn set_last_write(&self, slot: Option<u32>, write_id: Hash) {
        self.last_write_ids.lock().insert(slot, SavedWrite { write_id, slot, time: get_time() });
    }

    /// Returns the write ids of the last acknowledged rollback, and write to each slot.
    pub fn list_last_write_ids(&self) -> Vec<SavedWrite> {
        self.last_write_ids.lock().values().copied().collect()
    }

    /// Fails unless `node` says that it serves each of `writes`, or a later write of its slots.
    pub async fn check_writes_are_served(&self, node: usize, writes: &[SavedWrite]) -> Result<()> {
        for &SavedWrite { write_id, slot, time } in writes {
            let suffix = format!("/wait?write={write_id}&timeout=1");
            let result = self.read_json::<Value>(node, &suffix, None).await;
            let is_served = match &result {
                Ok(body) => body["complete"] == true,
                // The write has lost against a concurrent one, which the node must serve instead.
                // The checker requires that one to exist.
                Err(response) if response.get_error_code() == Some("conflict") => {
                    let now = get_time();
                    let conflict = LostConflict { node, slot, age: now - time };
                    self.recorder.append_at(now, Record::LostConflict(conflict));
                    self.fleet.get_version(node).await?.pending_count == 0
                }
                Err(response) => response.get_error_code() == Some("retracted"),
            };
            ensure!(is_served, "node {node} answered {suffix} with {result:?}");
        }
        Ok(())
    }

    /// Fails unless `nodes` have the same records, and the files that those need.
    pub(crate) async fn check_nodes_are_settled(&self, nodes: &[usize]) -> Result<()> {
        let root = &self.fleet.get_status(nodes[0]).await?.record_root;
        let check_node = |&node: &usize| async move {
            let status = self.fleet.get_status(node).await?;
            ensure!(
                status.record_root == *root,
                "nodes {} and {node} have different records",
                nodes[0]
            );
            let pending_count = self.fleet.get_version(node).await?.pending_count;
            ensure!(pending_count == 0, "node {node} lacks {pending_count} payloads");
            if !self.workload.has_mixed_writes {
                return Ok(());
            }
            let is_missing = |entry: &&ListedContribution| entry.has_payload == Some(false);
            let listing = self.read_listing(node).await?;
            let missing = listing.contributions.iter().find(is_missing);
            ensure!(missing.is_none(), "node {node} lists {missing:?}");
            let channels = self.fleet.list_channels(node).await?;
            let pending = channels.iter().find(|channel| channel.state != "live");
            ensure!(pending.is_none(), "node {node} lists {pending:?}");
            Ok(())
        };
        stream::iter(nodes).map(Ok).try_for_each_concurrent(32, check_node).await
    }

    /// Records the listing and the channels of `node`. With mixed writes, the checker requires
    /// this of every survivor.
    pub async fn record_final_state(&self, node: usize) -> Result<()> {
        self.recorder.append(Record::Listing(self.read_listing(node).await?));
        for channel in self.fleet.list_channels(node).await? {
            let _ = self.pull_version(node, Selector::Channel(channel.name)).await;
        }
        Ok(())
    }

    pub async fn read_listing(&self, node: usize) -> Result<Listing> {
        let mut contributions = Vec::new();
        for entry in self.fleet.list_contributions(node).await? {
            let has_payload = match (entry.state, entry.payload_hash) {
                (ListedState::Inactive, Some(hash)) => {
                    Some(self.fleet.has_payload(node, hash).await?)
                }
                _ => None,
            };
            contributions.push(ListedContribution {
                contribution_id: entry.contribution_id.into(),
                state: entry.state,
                is_conflict: entry.conflict,
                has_payload,
            });
        }
        Ok(Listing { node, contributions })
    }
}
