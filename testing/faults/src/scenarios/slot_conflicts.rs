//! Concurrent writes to slots, and what nodes retain of them.

use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use bytes::Bytes;
use futures::{TryFutureExt, future::try_join_all};
use mergemesh_harness::{
    load::wait_until,
    slots::{GuardedAction, PushTarget, SlotDelta},
    versions::Selector,
};
use reqwest::Method;

use super::{Setup, slots::configure_reversible_load};
use crate::{
    api::{Reply, get_reply},
    context::Context,
    requests::{PROGRESS_TIMEOUT, has_error_code},
};

pub fn configure_short_retention(setup: &mut Setup) {
    configure_reversible_load(setup);
    setup.options.workload.replaced_retention = Duration::from_secs(2);
}

/// Waits until every node has one winner of two concurrent pushes. Returns the loser.
async fn wait_for_loser(context: &Context, pushes: [SlotDelta; 2]) -> Result<SlotDelta> {
    let format_path = |delta: &SlotDelta| {
        let suffix = format!("/contributions/{}", delta.get_contribution_id());
        context.get_client().fleet.format_pool_path(&suffix)
    };
    let (nodes, mut states) = (context.list_nodes(), Vec::new());
    context.wait_until_recovered().await?;
    for push in &pushes {
        context.wait_for_payload(push, true, &nodes).await?;
    }
    for push in &pushes {
        let path = format_path(push);
        states.extend(context.wait_for_replies(&[0], &path, |reply| reply.is_success()).await?);
    }
    let winner_index = usize::from(states[0].body["state"] != "live");
    let loser = pushes[1 - winner_index];
    context.wait_for_state(&pushes[winner_index], "live", &nodes).await?;
    context.wait_for_state(&loser, "inactive", &nodes).await?;
    let path = format_path(&loser);
    let replies = context.wait_for_replies(&nodes, &path, |reply| reply.body["conflict"] == true);
    replies.await.map(|_| loser).context("the loser is not listed as a conflict")
}

/// Each slot is one case: a push against a push, a push against a rollback, a rollback alone, and a
/// rollback and an activation against a retraction.
pub async fn write_on_both_sides(context: &Context) -> Result<()> {
    for _ in 0..context.select_by_suite(1, 3) {
        let nodes = context.shuffle_nodes();
        let (near, far) = nodes.split_at(4);
        let create_slot = || context.create_slot(PushTarget::Named);
        let (contested, pushed, uncontested, retracted) =
            tokio::try_join!(create_slot(), create_slot(), create_slot(), create_slot())?;
        let version = context.read_served_version(near[0]).await?;
        let replace = |slot| context.replace_in_slot(slot, &nodes);
        tokio::try_join!(replace(&pushed), replace(&uncontested), replace(&retracted))?;

        let firewall = context.partition_nodes(&[near, far])?;
        // The push is the earlier write by the clock.
        let winner = context.replace_in_slot(&pushed, far).await?;
        context.save_write(&context.prepare_retraction(&retracted).await?, far[1]).await?;
        let rollback = context.save_action(GuardedAction::Rollback(version), near[0]).await?;
        context.wait_for_state(&pushed, "live", near).await?;
        context.save_action(GuardedAction::Deactivate(retracted), near[1]).await?;
        context.save_action(GuardedAction::Activate(retracted), near[2]).await?;
        let replace = |side| context.replace_in_slot(&contested, side);
        let pushes = tokio::try_join!(replace(near), replace(far))?;
        firewall.heal_network()?;

        let loser = wait_for_loser(context, pushes.into()).await?;
        let check_result = async || {
            context.wait_for_state(&winner, "live", &nodes).await?;
            context.wait_for_state(&uncontested, "live", &nodes).await?;
            context.wait_for_state(&retracted, "retracted", &nodes).await?;
            context.wait_for_state(&loser, "inactive", &nodes).await
        };
        check_result().await?;
        // The version has a retracted contribution by now, so the retry may be refused.
        context.complete_guarded(&rollback, far[0]).await?;
        if !context.setup.is_quick {
            context.kill_nodes(&nodes)?;
            context.start_nodes(&nodes)?;
        }
        check_result().await?;
    }
    context.wait_until_recovered().await
}

/// In a pool that the load does not read, no hold delays an eviction and no node caches the version.
async fn evict_without_readers(context: &Context, nodes: &[usize]) -> Result<()> {
    context.create_sum_pool(nodes[0], "side", 0.0).await?;
    let id = context.push_constant(nodes[0], "side", 1.0, "?slot=run").await?;
    let has_push = |reply: &Reply| reply.body["contribution_count"] == 1;
    let version = context.wait_for_replies(nodes, "/v1/pools/side/version", has_push).await?;
    let path = format!("/v1/pools/side/contributions/{id}");
    let entry = context.wait_for_replies(&nodes[..1], &path, Reply::is_success).await?;
    context.push_constant(nodes[0], "side", 2.0, "?slot=run").await?;
    let path = format!("/v1/payloads/{}", entry[0].get_string("payload_hash")?);
    let is_evicted = |reply: &Reply| reply.has_error_code("not_found");
    context.wait_for_replies(nodes, &path, is_evicted).await.context("no eviction")?;
    let path = format!("/v1/pools/side/model?version={}", version[0].get_string("set_digest")?);
    context.wait_for_replies(nodes, &path, |reply| reply.has_error_code("version_gone")).await?;
    Ok(())
}

/// Once a contribution that was replaced later is evicted, the staged, the deactivated and the losing
/// contribution must still be on every node.
pub async fn evict_replaced(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let (near, far) = nodes.split_at(4);
    let create_slot = || context.create_slot(PushTarget::Named);
    let (contested, replaced, deactivated) =
        tokio::try_join!(create_slot(), create_slot(), create_slot())?;
    let (staged, stage) = context.prepare_stage(&replaced).await?;
    context.save_guarded(stage, nodes[0]).await?;
    context.save_action(GuardedAction::Deactivate(deactivated), nodes[1]).await?;
    context.replace_in_slot(&deactivated, &nodes).await?;
    let firewall = context.partition_nodes(&[near, far])?;
    let replace = |side| context.replace_in_slot(&contested, side);
    let pushes = tokio::try_join!(replace(near), replace(far))?;
    firewall.heal_network()?;
    let loser = wait_for_loser(context, pushes.into()).await?;
    // The winner's successor has not observed the loser either.
    if !context.setup.is_quick {
        context.replace_in_slot(&contested, &nodes).await?;
        context.kill_nodes(&nodes)?;
        context.start_nodes(&nodes)?;
        context.wait_until_recovered().await?;
    }

    let version = context.read_served_version(nodes[0]).await?;
    context.replace_in_slot(&replaced, &nodes).await?;
    // The load pulls the last 32 versions, and a pull holds their payloads for 30 s. The eviction can
    // start only after that, so it gets a second `PROGRESS_TIMEOUT`.
    let wait_for_eviction = || context.wait_for_payload(&replaced, false, &nodes);
    wait_for_eviction()
        .or_else(|_| wait_for_eviction())
        .await
        .context("precondition: no eviction")?;
    let activation = context.create_request(GuardedAction::Activate(replaced));
    let rollback = context.create_request(GuardedAction::Rollback(version.clone()));
    // A node at which the load has read the version serves its cached model, and each pull renews that.
    let pull = || async {
        for &node in nodes[3..].iter().chain(&nodes[..3]) {
            let selector = Selector::Digest(version.set_digest);
            if let Err(response) = context.get_client().pull_version(node, selector).await {
                let is_gone = has_error_code(&response, "version_gone");
                ensure!(is_gone, "a version with an evicted payload gave {response:?}");
                return Ok(());
            }
        }
        bail!("every node serves a version with an evicted payload")
    };
    tokio::try_join!(
        context.require_error(&activation, nodes[1], "version_gone"),
        context.require_error(&rollback, nodes[2], "version_gone"),
        wait_until(PROGRESS_TIMEOUT, pull),
        evict_without_readers(context, &nodes),
    )?;
    for delta in [staged, deactivated, loser] {
        context.wait_for_state(&delta, "inactive", &nodes).await?;
        context.wait_for_payload(&delta, true, &nodes).await?;
        context.save_action(GuardedAction::Activate(delta), nodes[4]).await?;
        context.wait_for_state(&delta, "live", &nodes).await?;
    }
    evict_after_load(context, &replaced, &nodes).await
}

/// No reader of the load holds or caches a version from after its end. So the eviction gets one
/// timeout, and every node must answer its first pull with `version_gone`.
async fn evict_after_load(context: &Context, first: &SlotDelta, nodes: &[usize]) -> Result<()> {
    context.stop_load().await?;
    let replaced = context.replace_in_slot(first, nodes).await?;
    let version = context.read_served_version(nodes[0]).await?;
    context.replace_in_slot(first, nodes).await?;
    context.wait_for_payload(&replaced, false, nodes).await.context("no eviction")?;
    let pull = async |&node: &usize| {
        let selector = Selector::Digest(version.set_digest);
        let result = context.get_client().pull_version(node, selector).await;
        let is_gone =
            result.as_ref().is_err_and(|response| has_error_code(response, "version_gone"));
        ensure!(is_gone, "node {node} gave {result:?} for a version with an evicted payload");
        Ok(())
    };
    try_join_all(nodes.iter().map(pull)).await.map(drop)
}

/// Both sides change one contribution's weight. The history has no weights, so this uses a pool whose
/// model is the weighted sum of constant deltas.
pub async fn change_weight_on_both_sides(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let (near, far) = nodes.split_at(4);
    let post = async |node, suffix: &str| {
        let path = format!("/v1/pools/side{suffix}");
        context.save_request(node, Method::POST, &path, Bytes::new()).await
    };
    context.create_sum_pool(near[0], "side", 0.0).await?;
    let id = context.push_constant(near[0], "side", 1.0, "?slot=run&weight=2").await?;
    context.wait_for_model(&nodes, "side", 2.0).await?;
    let versions =
        context.wait_for_replies(near, "/v1/pools/side/version", |r| r.is_success()).await?;
    let first_digest = versions[0].get_string("set_digest")?;

    let firewall = context.partition_nodes(&[near, far])?;
    let mut write_ids = Vec::new();
    for (side, weight) in [(near, 4.0), (far, 8.0)] {
        let reply = post(side[0], &format!("/contributions/{id}/activate?weight={weight}")).await?;
        write_ids.push(reply.get_string("write_id")?);
        context.wait_for_model(side, "side", weight).await?;
    }
    firewall.heal_network()?;
    // Each side serves its own write until the other one arrives.
    let paths =
        Vec::from_iter(write_ids.iter().map(|id| format!("/v1/pools/side/wait?write={id}")));
    let is_lost = async |path: &str| {
        let reply = get_reply(&context.get_client().fleet, near[0], path).await?;
        anyhow::Ok(reply.has_error_code("conflict"))
    };
    let winner_index = wait_until(PROGRESS_TIMEOUT, || async {
        let is_first_lost = is_lost(&paths[0]).await?;
        ensure!(is_first_lost != is_lost(&paths[1]).await?, "expected one conflict for 2 writes");
        Ok(usize::from(is_first_lost))
    });
    let winner_index = winner_index.await?;
    let is_complete = |reply: &Reply| reply.body["complete"] == true;
    context.wait_for_replies(&nodes, &paths[winner_index], is_complete).await?;
    let is_conflict = |reply: &Reply| reply.has_error_code("conflict");
    context.wait_for_replies(&nodes, &paths[1 - winner_index], is_conflict).await?;
    let models =
        context.wait_for_replies(&nodes, "/v1/pools/side/model", |r| r.is_success()).await?;
    let weight = models[0].model_value.unwrap_or_default();
    let is_equal = models.iter().all(|model| model.model_value == Some(weight));
    ensure!(is_equal && weight == [4.0, 8.0][winner_index], "the nodes serve {models:?}");

    // The next checkpoint inherits the winning weight, and a rollback restores the first one.
    context.push_constant(far[1], "side", 3.0, "?slot=run").await?;
    context.wait_for_model(&nodes, "side", 3.0 * weight).await?;
    post(near[1], &format!("/rollback?version={first_digest}")).await?;
    context.kill_nodes(&nodes)?;
    context.start_nodes(&nodes)?;
    context.wait_for_model(&nodes, "side", 2.0).await?;
    context.wait_until_recovered().await
}
