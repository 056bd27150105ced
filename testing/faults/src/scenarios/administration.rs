//! Pools, their files, unpins and revocations are as durable and as final as retractions.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use mergemesh_harness::{fleet::Fleet, load::wait_until};
use reqwest::Method;

use super::replicas::keep_only_survivor;
use crate::{
    api::{Reply, get_reply},
    context::{Context, sleep_seconds},
    requests::PROGRESS_TIMEOUT,
};

const CONFIG_FILE: &[u8] = br#"{"model_type":"gpt2"}"#;

pub fn build_file_archive(config: &[u8]) -> Result<Bytes> {
    let (mut archive, mut header) = (tar::Builder::new(Vec::new()), tar::Header::new_gnu());
    header.set_size(config.len() as u64);
    archive.append_data(&mut header, "config.json", config)?;
    Ok(archive.into_inner()?.into())
}

/// Creates a token that `nodes` accept. Returns its client, and the path that revokes it.
pub async fn create_accepted_token(context: &Context, nodes: &[usize]) -> Result<(Fleet, String)> {
    let (token, token_id) = context.create_token()?;
    let fleet = context.connect_with_token(token)?;
    for &node in nodes {
        let reply = get_reply(&fleet, node, "/v1/pools").await?;
        ensure!(reply.is_success(), "precondition: node {node} gave {reply:?} for a valid token");
    }
    Ok((fleet, format!("/v1/revocations?token_id={token_id}")))
}

/// Polls until `nodes` answer `GET path` with `code`. None of them may serve the request before.
pub async fn require_rejection(
    context: &Context,
    fleet: &Fleet,
    nodes: &[usize],
    path: &str,
    code: &str,
) -> Result<()> {
    let poll_node = async |&node: &usize| {
        // A short interval, since a wrong answer would come just as the catch-up ends.
        let deadline = Instant::now() + PROGRESS_TIMEOUT;
        loop {
            let reply = get_reply(fleet, node, path).await;
            ensure!(!reply.as_ref().is_ok_and(Reply::is_success), "node {node} served {path}");
            if reply.as_ref().is_ok_and(|reply| reply.has_error_code(code)) {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "node {node} gave {reply:?}, expected {code}");
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    try_join_all(nodes.iter().map(poll_node)).await?;
    context.log_step(format!("{nodes:?} answer {path} with {code}"));
    Ok(())
}

/// All nodes lose power at the acknowledgement of each kind of write, and one keeps its disk.
pub async fn restore_settings_from_one_survivor(context: &Context) -> Result<()> {
    let (nodes, fleet) = (context.shuffle_nodes(), &context.get_client().fleet);
    let (survivor, draw_node) = (nodes[0], || context.draw_value(0..3));

    context.create_sum_pool(draw_node(), "side", 5.0).await?;
    keep_only_survivor(context, survivor).await?;
    context.wait_for_model(&nodes, "side", 5.0).await?;

    let archive = build_file_archive(CONFIG_FILE)?;
    context.save_request(draw_node(), Method::PUT, "/v1/pools/side/files", archive).await?;
    keep_only_survivor(context, survivor).await?;
    let (path, config) = ("/v1/pools/side/files/config.json", serde_json::from_slice(CONFIG_FILE));
    let config: serde_json::Value = config?;
    context.wait_for_replies(&nodes, path, |reply| reply.body == config).await?;

    let (pin_path, pin_node) = ("/v1/pools/side/pins/good", draw_node());
    context.wait_for_model(&nodes, "side", 5.0).await?;
    context.save_request(pin_node, Method::PUT, pin_path, Bytes::new()).await?;
    context.delete_resource(pin_node, pin_path).await?;
    keep_only_survivor(context, survivor).await?;
    let path = "/v1/pools/side/model?version=good";
    require_rejection(context, fleet, &nodes, path, "version_not_found").await?;

    let (revoked, path) = create_accepted_token(context, &nodes).await?;
    context.save_request(draw_node(), Method::POST, &path, Bytes::new()).await?;
    tokio::try_join!(
        keep_only_survivor(context, survivor),
        require_rejection(context, &revoked, &nodes, "/v1/pools", "unauthenticated")
    )?;

    context.delete_resource(draw_node(), "/v1/pools/side").await?;
    keep_only_survivor(context, survivor).await?;
    require_rejection(context, fleet, &nodes, "/v1/pools/side/model", "pool_not_found").await
}

/// Two nodes return with disks from before a revocation, an unpin and the deletion of a pool. At
/// first they reach only each other.
pub async fn restore_old_settings(context: &Context) -> Result<()> {
    let (nodes, fleet) = (context.shuffle_nodes(), &context.get_client().fleet);
    let (victims, others) = nodes.split_at(2);
    let (revoked, revocation_path) = create_accepted_token(context, &nodes).await?;
    for pool in ["deleted", "kept"] {
        context.create_sum_pool(victims[0], pool, 0.0).await?;
        context.push_constant(victims[0], pool, 1.0, "").await?;
        context.wait_for_model(&nodes, pool, 1.0).await?;
    }
    let (pin_path, pull_path) = ("/v1/pools/kept/pins/good", "/v1/pools/kept/model?version=good");
    context.save_request(victims[0], Method::PUT, pin_path, Bytes::new()).await?;
    context.wait_for_replies(&nodes, pull_path, Reply::is_success).await?;
    let copies = [context.copy_disk(victims[0])?, context.copy_disk(victims[1])?];
    context.wait_until_recovered().await?;

    context.save_request(others[0], Method::POST, &revocation_path, Bytes::new()).await?;
    context.delete_resource(others[1], pin_path).await?;
    context.delete_resource(others[2], "/v1/pools/deleted").await?;
    let model_path = "/v1/pools/deleted/model";
    context.wait_for_replies(&nodes, model_path, |r| r.has_error_code("pool_not_found")).await?;
    context.wait_for_replies(&nodes, pull_path, |r| r.has_error_code("version_not_found")).await?;
    for &node in &nodes {
        wait_until(PROGRESS_TIMEOUT, || async {
            let reply = get_reply(&revoked, node, "/v1/pools").await?;
            ensure!(reply.has_error_code("unauthenticated"), "node {node} gave {reply:?}");
            Ok(())
        })
        .await?;
    }

    let firewall = context.partition_nodes(&[victims, others])?;
    victims.iter().zip(&copies).try_for_each(|(&node, copy)| context.replace_disk(node, copy))?;
    context.start_nodes(victims)?;
    let heal_later = async {
        sleep_seconds(context.select_by_suite(4.0, 15.0)).await;
        firewall.heal_network()
    };
    tokio::try_join!(
        heal_later,
        require_rejection(context, &revoked, victims, "/v1/pools", "unauthenticated"),
        require_rejection(context, fleet, victims, model_path, "pool_not_found"),
        require_rejection(context, fleet, victims, pull_path, "version_not_found")
    )?;
    context.wait_until_recovered().await?;
    require_rejection(context, fleet, &nodes, model_path, "pool_not_found").await?;
    context.wait_for_model(&nodes, "kept", 1.0).await
}
