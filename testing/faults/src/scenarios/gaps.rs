//! One node lacks payloads that its peers supply. It must publish no set that the pool never had,
//! and keep serving what it holds. Each scenario writes to a pool of its own, without the load.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result, ensure};
use bytes::Bytes;
use reqwest::Method;
use serde_json::{Value, json};

use super::Setup;
use crate::{
    api::{Entropy, Reply, encode_random_tensors, get_reply, send_request},
    context::{Context, sleep_seconds},
};

const POOL_PATH: &str = "/v1/pools/gaps";
const VERSION_PATH: &str = "/v1/pools/gaps/version";
/// The node that lacks payloads.
const VICTIM: usize = 4;
const PEERS: [usize; 4] = [0, 1, 2, 3];
/// A payload has 1 MiB.
const ELEMENT_COUNT: usize = 1 << 18;

pub fn configure_setup(setup: &mut Setup) {
    (setup.cluster.node_count, setup.cluster.region_count) = (5, 1);
    setup.options.workload.delta_size = 64_000;
}

pub fn configure_simulated_disks(setup: &mut Setup) {
    configure_setup(setup);
    setup.has_simulated_disks = true;
}

fn encode_payload(seed: u64) -> Bytes {
    encode_random_tensors(seed, Entropy::High, &[("weight", ELEMENT_COUNT)])
}

async fn create_pool(context: &Context) -> Result<Reply> {
    context.stop_load().await?;
    let path = format!("{POOL_PATH}?strategy=average");
    context.save_request(0, Method::PUT, &path, encode_payload(0)).await
}

async fn save_action(context: &Context, suffix: &str) -> Result<Reply> {
    context.save_request(0, Method::POST, &format!("{POOL_PATH}/{suffix}"), Bytes::new()).await
}

/// Waits until each of `nodes` serves a version with the contribution, and returns its digest.
async fn wait_for_push(context: &Context, push: &Reply, nodes: &[usize]) -> Result<String> {
    let (id, path) = (push.get_string("contribution_id")?, format!("{POOL_PATH}/manifest"));
    let has_push = |reply: &Reply| reply.is_success() && reply.body.to_string().contains(&id);
    context.wait_for_replies(nodes, &path, has_push).await?[0].get_string("set_digest")
}

/// Pushes a new payload to `slot`. Returns the reply, and the digest that `nodes` then serve.
async fn publish_push(context: &Context, slot: &str, nodes: &[usize]) -> Result<(Reply, String)> {
    let (path, seed) = (format!("{POOL_PATH}/contributions?slot={slot}"), context.allocate_index());
    let push = context.save_request(0, Method::POST, &path, encode_payload(seed.into())).await?;
    let set_digest = wait_for_push(context, &push, nodes).await?;
    Ok((push, set_digest))
}

/// Restarts the victim with `arguments`, and waits until it is ready.
async fn restart_victim(context: &Context, arguments: &[&str]) -> Result<()> {
    context.kill_nodes(&[VICTIM])?;
    let mut command = context.get_cluster().build_node_command(VICTIM);
    command.args(arguments);
    context.get_cluster().start_node_with(VICTIM, command)?;
    context.wait_for_replies(&[VICTIM], "/readyz", Reply::is_success).await.map(drop)
}

async fn wait_for_eviction(context: &Context, push: &Reply) -> Result<()> {
    let path = format!("/v1/payloads/{}", push.get_string("payload_hash")?);
    let replies = context.wait_for_replies(&[VICTIM], &path, |reply| reply.status == 404);
    replies.await.map(drop).context("precondition: the payload was not evicted")
}

/// Returns the victim's versions, the latest first.
async fn list_versions(context: &Context) -> Result<Vec<Value>> {
    let reply = get_reply(&context.get_client().fleet, VICTIM, &format!("{POOL_PATH}/log")).await?;
    reply.body["versions"].as_array().cloned().with_context(|| format!("the log is {reply:?}"))
}

/// Waits until the victim serves `last_digest`. Its versions after the first `old_count` must have
/// that digest, or one of `other_digests`.
async fn require_versions(
    context: &Context,
    old_count: usize,
    last_digest: &str,
    other_digests: &[&str],
) -> Result<()> {
    let is_last = |version: &Value| version["set_digest"] == last_digest;
    context.wait_for_replies(&[VICTIM], VERSION_PATH, |reply| is_last(&reply.body)).await?;
    let path = format!("{POOL_PATH}/log");
    context.wait_for_replies(&[VICTIM], &path, |reply| is_last(&reply.body["versions"][0])).await?;
    let expected = BTreeSet::from_iter(other_digests.iter().copied().chain([last_digest]));
    for version in list_versions(context).await?.iter().rev().skip(old_count) {
        let is_expected = version["set_digest"].as_str().is_some_and(|it| expected.contains(it));
        context.require(is_expected, || format!("the node published {version}, not {expected:?}"));
    }
    context.wait_until_recovered().await
}

/// Waits until the victim lists the contribution with `state`.
async fn wait_for_record(context: &Context, push: &Reply, state: &str) -> Result<()> {
    let path = format!("{POOL_PATH}/contributions/{}", push.get_string("contribution_id")?);
    context.wait_for_replies(&[VICTIM], &path, |reply| reply.body["state"] == state).await.map(drop)
}

/// The victim has evicted the payloads of a deleted pool when that is restored.
pub async fn restore_evicted_pool(context: &Context) -> Result<()> {
    let recipe_hash = create_pool(context).await?.get_string("recipe_hash")?;
    restart_victim(context, &["--deleted-pool-retention", "1"]).await?;
    let mut pushes = Vec::new();
    for index in 0..8 {
        pushes.push(publish_push(context, &format!("run-{index}"), &[0, VICTIM]).await?);
    }
    let (old_count, set_digest) = (list_versions(context).await?.len(), &pushes[7].1);
    context.delete_resource(0, POOL_PATH).await?;
    for (push, _) in &pushes {
        wait_for_eviction(context, push).await?;
    }
    // The base arrives before the deltas.
    let firewall = context.limit_download_rate(VICTIM, 2_000_000)?;
    let path = format!("{POOL_PATH}@{recipe_hash}.0/restore?revision=0");
    context.save_request(0, Method::POST, &path, Bytes::new()).await?;
    require_versions(context, old_count, set_digest, &[]).await?;
    firewall.heal_network()
}

/// The victim serves a slot's first push, and lacks the second and third when the second is retracted.
pub async fn retract_missing_replacement(context: &Context) -> Result<()> {
    create_pool(context).await?;
    let (_, first_digest) = publish_push(context, "run", &[0, VICTIM]).await?;
    let old_count = list_versions(context).await?.len();
    let firewall = context.block_chunks(VICTIM)?;
    let (second, _) = publish_push(context, "run", &PEERS).await?;
    let (_, third_digest) = publish_push(context, "run", &PEERS).await?;
    let id = second.get_string("contribution_id")?;
    context.delete_resource(0, &format!("{POOL_PATH}/contributions/{id}")).await?;
    wait_for_record(context, &second, "retracted").await?;
    // A wrong version would be published within this time.
    sleep_seconds(1.0).await;
    firewall.heal_network()?;
    require_versions(context, old_count, &third_digest, &[&first_digest]).await
}

/// The victim has evicted a payload of the first rollback, which the second one leaves unchanged.
pub async fn roll_back_twice(context: &Context) -> Result<()> {
    create_pool(context).await?;
    restart_victim(context, &["--replaced-retention", "1"]).await?;
    let (evicted, first_digest) = publish_push(context, "math", &[0, VICTIM]).await?;
    let (extra, second_digest) = publish_push(context, "code", &[0, VICTIM]).await?;
    let (_, third_digest) = publish_push(context, "math", &[0, VICTIM]).await?;
    wait_for_eviction(context, &evicted).await?;
    let old_count = list_versions(context).await?.len();
    let firewall = context.block_chunks(VICTIM)?;
    for set_digest in [&second_digest, &first_digest] {
        save_action(context, &format!("rollback?version={set_digest}")).await?;
    }
    wait_for_record(context, &extra, "inactive").await?;
    sleep_seconds(1.0).await;
    firewall.heal_network()?;
    require_versions(context, old_count, &first_digest, &[&second_digest, &third_digest]).await
}

/// The victim restarts while its disk refuses a slot's winner. It holds the slot's earlier push.
pub async fn restart_with_full_disk(context: &Context) -> Result<()> {
    create_pool(context).await?;
    let (first, first_digest) = publish_push(context, "run", &[0, VICTIM]).await?;
    // The payload is fsynced within 5 s.
    sleep_seconds(6.0).await;
    let old_count = list_versions(context).await?.len();
    let fault = context.fill_disk(VICTIM);
    let (second, second_digest) = publish_push(context, "run", &PEERS).await?;
    wait_for_record(context, &second, "pending").await?;
    context.kill_nodes(&[VICTIM])?;
    context.start_nodes(&[VICTIM])?;
    let replies = context.wait_for_replies(&[VICTIM], VERSION_PATH, Reply::is_success).await?;
    context.require(replies[0].body["set_digest"] == first_digest, || {
        format!("the node serves {replies:?}, although it holds {first:?}")
    });
    drop(fault);
    require_versions(context, old_count, &second_digest, &[&first_digest]).await
}

/// The victim restarts while it lacks a channel's new model and a slot's winner. It serves the
/// channel's old version, and is not ready until it has fetched both.
pub async fn restart_during_promotion(context: &Context) -> Result<()> {
    create_pool(context).await?;
    let (_, old_digest) = publish_push(context, "run", &[0, VICTIM]).await?;
    save_action(context, "channels/production").await?;
    let path = format!("{POOL_PATH}/manifest?version=production");
    context.wait_for_replies(&[VICTIM], &path, Reply::is_success).await?;
    sleep_seconds(6.0).await;
    let firewall = context.block_chunks(VICTIM)?;
    let (_, new_digest) = publish_push(context, "run", &PEERS).await?;
    save_action(context, "channels/production").await?;
    // A write resolves the channel to its new version, whichever one this node serves.
    let (fleet, rollback_path) =
        (&context.get_client().fleet, format!("{POOL_PATH}/rollback?version=production"));
    let stale_plan = Bytes::from(json!({"set_digest": old_digest, "heads": []}).to_string());
    let reply = send_request(fleet, VICTIM, Method::POST, &rollback_path, stale_plan).await?;
    let message = reply.body["error"]["message"].as_str().unwrap_or_default();
    context.require(message.ends_with(&format!("not {new_digest}")), || {
        format!("a rollback to the channel gives {reply:?}, although its version is {new_digest}")
    });
    let old_count = list_versions(context).await?.len();
    context.kill_nodes(&[VICTIM])?;
    context.start_nodes(&[VICTIM])?;
    context.wait_for_replies(&[VICTIM], &path, Reply::is_success).await?;
    // The peers hold the slot's winner, so its timeout of 20 s must not make the node ready without it.
    let model_path = format!("{POOL_PATH}/model?version=production");
    for _ in 0..30 {
        let model = context.send_read(VICTIM, &model_path).await?;
        let set_digest = model.headers().get("X-Set-Digest");
        context.require(set_digest.is_some_and(|digest| *digest == old_digest), || {
            format!("the node answers {model:?}, although it holds the version {old_digest}")
        });
        model.bytes().await?;
        let readiness = get_reply(fleet, VICTIM, "/readyz").await?;
        context.require(readiness.status == 503, || {
            format!("/readyz gives {readiness:?}, although the node lacks its peers' payload")
        });
        sleep_seconds(1.0).await;
    }
    firewall.heal_network()?;
    context.wait_for_replies(&[VICTIM], "/readyz", Reply::is_success).await?;
    let is_new = |reply: &Reply| reply.body["set_digest"] == new_digest;
    context.wait_for_replies(&[VICTIM], &path, is_new).await?;
    require_versions(context, old_count, &new_digest, &[&old_digest]).await
}

/// The victim loses its disk, and needs longer than the alarm's timeout to fetch the pool.
pub async fn join_over_slow_link(context: &Context) -> Result<()> {
    create_pool(context).await?;
    context.wipe_disks(&[VICTIM])?;
    let mut set_digest = String::new();
    for index in 0..20 {
        (_, set_digest) = publish_push(context, &format!("run-{index}"), &[0]).await?;
    }
    let firewall = context.limit_download_rate(VICTIM, 500_000)?;
    context.start_nodes(&[VICTIM])?;
    sleep_seconds(30.0).await;
    let summary = get_reply(&context.get_client().fleet, VICTIM, POOL_PATH).await?;
    ensure!(summary.body["pending_count"] != 0, "precondition: the node has {summary:?}");
    firewall.heal_network()?;
    let has_alarm = context.read_log(VICTIM)?.contains("no reachable node supplies a payload");
    context.require(!has_alarm, || "the node calls a queued payload unavailable".into());
    require_versions(context, 0, &set_digest, &[]).await
}
