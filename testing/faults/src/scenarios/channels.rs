//! A channel that moves while every node is read.

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use mergemesh_harness::{
    slots::{GuardedAction, PushTarget, TargetVersion},
    versions::Selector,
};
use reqwest::Method;

use crate::{
    api::{Reply, get_reply, send_request},
    context::{Context, sleep_seconds},
};

const CHANNEL_NAME: &str = "production";

pub fn get_selector() -> Selector {
    Selector::Channel(CHANNEL_NAME.into())
}

pub fn create_promotion(version: &TargetVersion) -> GuardedAction {
    let (channel, version) = (CHANNEL_NAME.into(), version.clone());
    GuardedAction::Promote { channel, version, is_previous: false }
}

async fn apply_moves(context: &Context) -> Result<()> {
    let (slot, selector) = (context.create_slot(PushTarget::Named).await?, get_selector());
    let (mut moves, nodes) = (Vec::new(), context.shuffle_nodes());
    for &node in &nodes[..context.select_by_suite(4, 8)] {
        let delta = context.replace_in_slot(&slot, &[node]).await?;
        let version = context.read_served_version(node).await?;
        moves.push((context.save_action(create_promotion(&version), node).await?, version, delta));
    }
    let [.., (_, previous, previous_delta), (_, last, _)] = &moves[..] else { unreachable!() };
    context.wait_for_pulls(&selector, last.set_digest, &nodes).await?;
    for (request, ..) in &moves {
        context.require_duplicate(request, context.shuffle_nodes()[0]).await?;
    }
    let delayed = context.create_request(create_promotion(&moves[0].1));
    let delayed = context.fix_heads(delayed, nodes[0]).await?;
    let (channel, version) = (CHANNEL_NAME.into(), previous.clone());
    let action = GuardedAction::Promote { channel, version, is_previous: true };
    let request = context.save_action(action, nodes[1]).await?;
    context.wait_for_pulls(&selector, previous.set_digest, &nodes).await?;
    context.require_duplicate(&request, nodes[2]).await?;
    context.require_error(&delayed, nodes[3], "conflict").await?;

    // The channel keeps its bytes, and says that they have a retracted contribution.
    context.save_write(&context.prepare_retraction(previous_delta).await?, nodes[4]).await?;
    context.wait_for_state(previous_delta, "retracted", &nodes).await?;
    let models = context.wait_for_pulls(&selector, previous.set_digest, &nodes).await?;
    ensure!(models.iter().all(|model| model.retracted_count > 0), "the pulls gave {models:?}");

    let (near, far) = nodes.split_at(4);
    let firewall = context.partition_nodes(&[near, far])?;
    let promote_on_side = async |side: &[usize]| {
        context.replace_in_slot(&slot, side).await?;
        let version = context.read_served_version(side[0]).await?;
        context.save_action(create_promotion(&version), side[0]).await?;
        context.wait_for_pulls(&selector, version.set_digest, side).await?;
        anyhow::Ok(version.set_digest.to_string())
    };
    let digests: [_; 2] = tokio::try_join!(promote_on_side(near), promote_on_side(far))?.into();
    firewall.heal_network()?;
    let path = context.get_client().fleet.format_pool_path(&format!("/channels/{CHANNEL_NAME}"));
    let has_both = |reply: &Reply| {
        let listed = [&reply.body["set_digest"], &reply.body["conflicts"][0]];
        digests.iter().all(|digest| listed.iter().any(|other| *other == digest))
    };
    let winner =
        context.wait_for_replies(&nodes, &path, has_both).await?[0].get_string("set_digest")?;
    context.wait_for_pulls(&selector, winner.parse()?, &nodes).await?;
    if !context.setup.is_quick {
        context.kill_nodes(&nodes)?;
        context.start_nodes(&nodes)?;
        context.wait_for_pulls(&selector, winner.parse()?, &nodes).await?;
    }
    let promotion = context.create_request(create_promotion(previous));
    let promotion = context.fix_heads(promotion, nodes[5]).await?;
    context.require_error(&promotion, nodes[5], "retracted").await?;
    context.wait_until_recovered().await
}

/// The channel moves through different nodes, back with `previous`, and on both sides of a partition.
pub async fn move_channel(context: &Context) -> Result<()> {
    let read_node = async |node: usize| loop {
        let _ = context.get_client().pull_version(node, get_selector()).await;
        sleep_seconds(0.02).await;
    };
    tokio::select! {
        result = apply_moves(context) => result,
        _ = join_all(context.list_nodes().into_iter().map(read_node)) => unreachable!("the readers never end"),
    }
}

/// No peer has merged the variant, and the other nodes of the entry node's region are paused.
pub async fn promote_with_silent_peers(context: &Context) -> Result<()> {
    context.stop_load().await?;
    let (nodes, fleet) = (context.list_nodes(), &context.get_client().fleet);
    let excluded_id = context.publish_push(&nodes).await?.get_contribution_id();
    context.publish_push(&nodes).await?;
    let path = fleet.format_pool_path(&format!("/manifest?without={excluded_id}"));
    let set_digest = get_reply(fleet, 0, &path).await?.get_string("set_digest")?;
    let mut neighbors = context.list_other_nodes(&[0]);
    neighbors.retain(|&node| fleet.nodes[node].region == fleet.nodes[0].region);
    neighbors.iter().try_for_each(|&node| context.get_cluster().pause_node(node))?;
    let path = fleet.format_pool_path(&format!("/channels/variant?version={set_digest}"));
    let reply = send_request(fleet, 0, Method::POST, &path, Bytes::new()).await?;
    context.require(reply.is_success(), || {
        format!("a promotion got {reply:?}, although only nodes {neighbors:?} are paused")
    });
    neighbors.iter().try_for_each(|&node| context.get_cluster().resume_node(node))?;
    context.wait_until_recovered().await
}
