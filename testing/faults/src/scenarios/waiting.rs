//! Reads and commands that promise to reflect a write, while nodes fall behind.

use std::{cell::Cell, fs};

use anyhow::{Context as _, Result, ensure};
use futures::future::try_join_all;
use mergemesh_harness::{client::PreparedWrite, command::run_command, record::WriteKind};
use serde_json::Value;

use crate::{
    api::{Reply, encode_constant_tensor},
    context::Context,
};

fn format_condition(write: &PreparedWrite) -> String {
    let parameter = if write.kind == WriteKind::Push { "includes" } else { "excludes" };
    format!("{parameter}={}", write.get_contribution_id())
}

/// Repeats a conditional read at `node` until it succeeds. The manifest must reflect `write`.
async fn read_conditionally(context: &Context, write: &PreparedWrite, node: usize) -> Result<()> {
    let (fleet, id) = (&context.get_client().fleet, write.get_contribution_id().to_string());
    let path = fleet.format_pool_path(&format!("/manifest?{}", format_condition(write)));
    let replies = context.wait_for_replies(&[node], &path, Reply::is_success).await?;
    let entries = replies[0].body["contributions"].as_array().context("no contributions")?;
    let is_served = entries.iter().any(|entry| entry["contribution_id"] == id.as_str());
    context.require(is_served == (write.kind == WriteKind::Push), || {
        format!("node {node} answered {path} with a version that does not reflect the write")
    });
    Ok(())
}

/// Waits for the fleet through `node`. Every node must then serve `write`.
pub(super) async fn wait_for_fleet(
    context: &Context,
    write: &PreparedWrite,
    node: usize,
) -> Result<()> {
    let fleet = &context.get_client().fleet;
    let path = fleet.format_pool_path(&format!("/wait?scope=fleet&{}", format_condition(write)));
    context.wait_for_replies(&[node], &path, |r| r.body["complete"] == true).await?;
    let check_node = async |other: usize| {
        let is_reflected =
            context.is_served(write, other).await? == (write.kind == WriteKind::Push);
        context.require(is_reflected, || {
            format!("{path} was complete, but node {other} does not serve the write")
        });
        anyhow::Ok(())
    };
    try_join_all(context.list_nodes().into_iter().map(check_node)).await.map(drop)
}

/// Each write is acknowledged while 2 nodes are partitioned from it, for up to 4 s.
pub async fn read_own_writes(context: &Context) -> Result<()> {
    for _ in 0..context.select_by_suite(1, 6) {
        let push = context.prepare_push().await?;
        for write in [push.clone(), push.to_retraction()] {
            let nodes = context.shuffle_nodes();
            let (stale_nodes, others) = nodes.split_at(2);
            let firewall = context.partition_nodes(&[stale_nodes, others])?;
            context.save_write(&write, others[0]).await?;
            let was_served = context.is_served(&write, stale_nodes[0]).await?;
            let is_stale = was_served != (write.kind == WriteKind::Push);
            ensure!(is_stale, "precondition: node {} has the write", stale_nodes[0]);
            let heal_later = async {
                context.sleep_randomly(1.0..4.0).await;
                firewall.heal_network()
            };
            let reads = nodes.iter().map(|&node| read_conditionally(context, &write, node));
            let wait = wait_for_fleet(context, &write, others[1]);
            tokio::try_join!(heal_later, try_join_all(reads), wait)?;
            context.wait_until_recovered().await?;
        }
    }
    Ok(())
}

/// Runs `push --replaces old_id --wait fleet`, and returns the new contribution id.
async fn replace_delta(context: &Context, node: usize, old_id: &str, value: f32) -> Result<String> {
    let path = context.get_cluster().get_directory().join("replacement.safetensors");
    fs::write(&path, encode_constant_tensor(value))?;
    let (url, token) = (&context.get_client().fleet.nodes[node].url, context.create_token()?.0);
    let arguments = ["push", "side", "--force", "--url", url, "--replaces", old_id, "--wait=fleet"];
    let mut command = context.build_product_command(&arguments);
    command.arg(path).env("MERGEMESH_TOKEN", token);
    let output = tokio::task::spawn_blocking(move || run_command(&mut command)).await??;
    context.log_step(format!("replaced {old_id:.16} through node {node}: {}", output.trim()));
    let output: Value = serde_json::from_str(&output)?;
    Ok(output["contribution_id"].as_str().context("no contribution_id")?.to_owned())
}

/// `push --replaces` replaces a pool's only delta while a node is paused for 1 to 2 s, which is too
/// short to be marked down. Each node publishes one version for it, with one delta.
pub async fn replace_without_gap(context: &Context) -> Result<()> {
    let nodes = context.list_nodes();
    context.create_sum_pool(0, "side", 0.0).await?;
    let mut id = context.push_constant(0, "side", 1.0, "").await?;
    context.wait_for_model(&nodes, "side", 1.0).await?;
    let first_versions =
        context.wait_for_replies(&nodes, "/v1/pools/side/version", Reply::is_success).await?;
    let last_value = context.select_by_suite(3u8, 12);
    for value in 2..=last_value {
        let [entry_node, slow_node, ..] = context.shuffle_nodes()[..] else { unreachable!() };
        context.get_cluster().pause_node(slow_node)?;
        let has_resumed = Cell::new(false);
        let resume_later = async {
            context.sleep_randomly(1.0..2.0).await;
            has_resumed.set(true);
            context.get_cluster().resume_node(slow_node)
        };
        let replace = async {
            let new_id = replace_delta(context, entry_node, &id, value.into()).await?;
            ensure!(has_resumed.get(), "the replacement did not wait for node {slow_node}");
            Ok(new_id)
        };
        (id, _) = tokio::try_join!(replace, resume_later)?;
    }
    context.wait_for_model(&nodes, "side", last_value.into()).await?;
    let has_last_version = |reply: &Reply| reply.body["versions"][0]["contribution_count"] == 1;
    let logs = context.wait_for_replies(&nodes, "/v1/pools/side/log?limit=100", has_last_version);
    for (node, log) in logs.await?.iter().enumerate() {
        let first_sequence =
            first_versions[node].body["sequence"].as_u64().context("no sequence")?;
        let versions = log.body["versions"].as_array().into_iter().flatten();
        let counts: Vec<_> = versions
            .filter(|version| version["sequence"].as_u64() > Some(first_sequence))
            .filter_map(|version| version["contribution_count"].as_u64())
            .collect();
        context.require(counts == vec![1; usize::from(last_value) - 1], || {
            format!("node {node} published versions with the contribution counts {counts:?}")
        });
    }
    context.wait_until_recovered().await
}
