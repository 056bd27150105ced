//! Payloads that a node had published and then lacks. Each scenario writes to a pool of its own,
//! whose model is the sum of constant deltas.

use std::{fs::File, path::PathBuf};

use anyhow::{Context as _, Result, ensure};
use bytes::Bytes;
use mergemesh_harness::load::wait_until;
use reqwest::Method;

use super::Setup;
use crate::{
    api::{Entropy, Reply, encode_constant_tensor, encode_random_tensors, get_reply},
    context::{Context, sleep_seconds},
    requests::PROGRESS_TIMEOUT,
    storage::{flip_bit, list_files},
};

const POOL_PATH: &str = "/v1/pools/sum";

async fn push_value(context: &Context, value: f32) -> Result<Reply> {
    let path = format!("{POOL_PATH}/contributions");
    context.save_request(0, Method::POST, &path, encode_constant_tensor(value)).await
}

/// Waits until the file of the blob has its final name on `node`.
async fn find_durable_file(context: &Context, node: usize, hash: &str) -> Result<PathBuf> {
    let directory = context.get_cluster().get_data_directory(node).join("payloads");
    wait_until(PROGRESS_TIMEOUT, || async {
        let mut paths = list_files(&directory).into_iter().map(|(path, _)| path);
        let path = paths.find(|path| path.to_string_lossy().contains(hash));
        path.with_context(|| format!("precondition: node {node} has no file of {hash}"))
    })
    .await
}

/// Damages the same chunk of every copy, and waits until each node has noticed.
async fn destroy_blob(context: &Context, hash: String) -> Result<String> {
    let nodes = context.list_nodes();
    let mut paths = Vec::new();
    // After a repair, a node deletes its replaced file while another has yet to create its own.
    for _ in 0..2 {
        paths.clear();
        for &node in &nodes {
            paths.push(find_durable_file(context, node, &hash).await?);
        }
    }
    context.pause_running_nodes(&nodes)?;
    for path in &paths {
        ensure!(flip_bit(path, 1000, 0)?, "precondition: {path:?} is deleted or truncated");
    }
    nodes.iter().try_for_each(|&node| context.get_cluster().resume_node(node))?;
    context.wait_for_replies(&nodes, POOL_PATH, |reply| reply.body["pending_count"] == 1).await?;
    Ok(hash)
}

pub fn configure_frequent_scrubs(setup: &mut Setup) {
    (setup.cluster.node_count, setup.cluster.region_count) = (4, 2);
    setup.scrub_often();
}

pub async fn publish_without_unavailable_payload(context: &Context) -> Result<()> {
    let nodes = context.list_nodes();
    context.create_sum_pool(0, "sum", 0.0).await?;
    let (retracted, damaged) = (push_value(context, 1.0).await?, push_value(context, 2.0).await?);
    push_value(context, 4.0).await?;
    context.wait_for_model(&nodes, "sum", 7.0).await?;

    let hash = destroy_blob(context, damaged.get_string("payload_hash")?).await?;
    let id = retracted.get_string("contribution_id")?;
    context.delete_resource(0, &format!("{POOL_PATH}/contributions/{id}")).await?;
    // Every set without the retracted delta has a gap until the payload counts as unavailable.
    let version_path = format!("{POOL_PATH}/version");
    context.wait_for_replies(&nodes, &version_path, |reply| !reply.is_success()).await?;
    let names_payload = |reply: &Reply| reply.body["problems"].to_string().contains(&hash);
    let summary = get_reply(&context.get_client().fleet, 0, POOL_PATH).await?;
    context.require(!names_payload(&summary), || "the retraction waited for the alarm".into());
    for &node in &nodes {
        context.wait_for_model(&[node], "sum", 4.0).await?;
        let summary = get_reply(&context.get_client().fleet, node, POOL_PATH).await?;
        context.require(names_payload(&summary), || {
            format!("node {node} omits payload {hash} without an alarm")
        });
    }
    let metrics = context.send_read(0, "/metrics").await?.error_for_status()?.text().await?;
    let is_alarm =
        |line: &str| line.starts_with("mergemesh_unavailable_payload{") && line.contains(&hash);
    context.require(metrics.lines().any(is_alarm), || {
        format!("node 0 has no series of mergemesh_unavailable_payload for {hash}")
    });

    push_value(context, 2.0).await?;
    context.wait_for_model(&nodes, "sum", 6.0).await?;
    context.wait_for_replies(&nodes, POOL_PATH, |reply| !names_payload(reply)).await?;

    if !context.setup.is_quick {
        destroy_blob(context, damaged.get_string("payload_hash")?).await?;
        push_value(context, 8.0).await?;
        context.wait_for_model(&nodes, "sum", 12.0).await?;
    }
    context.wait_until_recovered().await
}

/// No node can merge without the base, so each must stop serving the retracted delta.
pub async fn retract_without_base(context: &Context) -> Result<()> {
    let nodes = context.list_nodes();
    context.create_sum_pool(0, "sum", 0.0).await?;
    let id = push_value(context, 1.0).await?.get_string("contribution_id")?;
    context.wait_for_model(&nodes, "sum", 1.0).await?;
    let summary = get_reply(&context.get_client().fleet, 0, POOL_PATH).await?;
    let base_hash =
        summary.body["recipe"]["base_payload_hash"].as_str().context("the recipe has no base")?;
    destroy_blob(context, base_hash.to_owned()).await?;
    context.delete_resource(0, &format!("{POOL_PATH}/contributions/{id}")).await?;
    let version_path = format!("{POOL_PATH}/version");
    context.wait_for_replies(&nodes, &version_path, |reply| !reply.is_success()).await?;

    context.create_sum_pool(0, "sum", 0.0).await?;
    context.wait_for_model(&nodes, "sum", 0.0).await?;
    context.wait_until_recovered().await
}

/// The nodes that are not replicas publish a payload before they fsync it. A small one is packed,
/// and a large one spreads under its upload's key.
pub async fn restart_without_replicas(context: &Context) -> Result<()> {
    context.stop_load().await?;
    for (element_count, entropy) in
        [(16, Entropy::High), (2_500_000, Entropy::High), (2_400_000, Entropy::Low)]
    {
        restart_after_publication(context, element_count, entropy).await?;
    }
    Ok(())
}

async fn restart_after_publication(
    context: &Context,
    element_count: usize,
    entropy: Entropy,
) -> Result<()> {
    let pool_path = format!("/v1/pools/size-{element_count}");
    let [base, delta] =
        [0, 1].map(|seed| encode_random_tensors(seed, entropy, &[("weight", element_count)]));
    context.save_request(0, Method::PUT, &format!("{pool_path}?strategy=average"), base).await?;
    let path = format!("{pool_path}/version");
    context.wait_for_replies(&context.list_nodes(), &path, Reply::is_success).await?;
    let push_path = format!("{pool_path}/contributions");
    let push = context.save_request(0, Method::POST, &push_path, delta).await?;
    let mut others = Vec::new();
    for node in context.list_nodes() {
        let node_id = context.get_client().fleet.get_status(node).await?.node_id.to_string();
        others.extend((!push.body["replicas"].to_string().contains(&node_id)).then_some(node));
    }
    let has_push = |reply: &Reply| reply.body["contribution_count"] == 1;
    context.wait_for_replies(&others, &path, has_push).await?;
    context.kill_nodes(&context.list_nodes())?;
    context.start_nodes(&others)?;
    for reply in context.wait_for_replies(&others, &path, Reply::is_success).await? {
        context.require(has_push(&reply), || format!("{path} gave {reply:?} after a restart"));
    }
    context.start_nodes(&context.list_other_nodes(&others))?;
    context.wait_until_recovered().await
}

/// The node has a snapshot, so its first merge reads none of the truncated files.
pub async fn truncate_files_of_stopped_node(context: &Context) -> Result<()> {
    const PUSH_COUNT: u8 = 20;
    let (nodes, fleet) = (context.list_nodes(), &context.get_client().fleet);
    context.stop_load().await?;
    context.create_sum_pool(0, "sum", 0.0).await?;
    let (mut hashes, mut pinned_hashes, mut sum) = (Vec::new(), Vec::new(), 0.0);
    for value in 1..=PUSH_COUNT {
        hashes.push(push_value(context, value.into()).await?.get_string("payload_hash")?);
        sum += f32::from(value);
        if value >= PUSH_COUNT - 1 {
            context.wait_for_model(&nodes, "sum", sum).await?;
            let path = format!("{POOL_PATH}/pins/release-{value}");
            let pin = context.save_request(0, Method::PUT, &path, Bytes::new()).await?;
            pinned_hashes.push(pin.get_string("model_hash")?);
        }
    }
    let mut paths = Vec::new();
    for hash in hashes.iter().chain(&pinned_hashes) {
        paths.push(find_durable_file(context, 0, hash).await?);
    }
    // Longer than the interval of snapshots.
    sleep_seconds(5.0).await;

    // Its peers have lost both pinned models too. The served one is merged again, and so restores
    // its pin. The earlier one stays pending.
    let mut pinned_paths = Vec::new();
    for &node in &nodes[1..] {
        for hash in &pinned_hashes {
            pinned_paths.push(find_durable_file(context, node, hash).await?);
        }
    }
    context.kill_nodes(&nodes)?;
    paths.iter().chain(&pinned_paths).try_for_each(|path| File::create(path).map(drop))?;
    context.start_nodes(&nodes)?;
    context.wait_for_model(&[0], "sum", sum).await?;
    for hash in &hashes {
        let reply = get_reply(fleet, 0, &format!("/v1/payloads/{hash}")).await?;
        ensure!(reply.is_success(), "node 0 published {hash} and answers {reply:?}");
    }
    let restored_path = format!("/v1/payloads/{}", pinned_hashes[1]);
    context.wait_for_replies(&[0], &restored_path, Reply::is_success).await?;
    let summary = get_reply(fleet, 0, POOL_PATH).await?;
    context.require(summary.body["pending_count"] == 1, || format!("a lost pin gave {summary:?}"));
    context.wait_until_recovered().await
}
