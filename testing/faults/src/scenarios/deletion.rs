//! Deletions, restores and config files that are concurrent with other writes.

use anyhow::{Result, ensure};
use bytes::Bytes;
use mergemesh_harness::command::run_command;
use reqwest::Method;

use super::administration::build_file_archive;
use crate::{api::Reply, context::Context};

async fn restore_pool(context: &Context, node: usize, address: &str) -> Result<()> {
    let path = format!("/v1/pools/{address}/restore?revision=0");
    context.save_request(node, Method::POST, &path, Bytes::new()).await.map(drop)
}

async fn wait_for_error(context: &Context, nodes: &[usize], pool: &str, code: &str) -> Result<()> {
    let path = format!("/v1/pools/{pool}/model");
    context.wait_for_replies(nodes, &path, |reply| reply.has_error_code(code)).await.map(drop)
}

/// Each pool is one case. Deltas are powers of two, so a model's value identifies its set.
pub async fn delete_pools_on_one_side(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let sides = [&nodes[..4], &nodes[4..]];
    let [near_node, far_node] = sides.map(|side| side[0]);
    let (mut recipe_hash, mut first_id) = (String::new(), String::new());
    for pool in ["written", "recreated", "purged"] {
        recipe_hash =
            context.create_sum_pool(near_node, pool, 0.0).await?.get_string("recipe_hash")?;
        first_id = context.push_constant(near_node, pool, 1.0, "").await?;
        context.push_constant(near_node, pool, 2.0, "").await?;
        context.wait_for_model(&nodes, pool, 3.0).await?;
    }
    let format_address = |pool: &str, generation: u32| format!("{pool}@{recipe_hash}.{generation}");
    for pool in ["recreated", "purged"] {
        context.delete_resource(near_node, &format!("/v1/pools/{pool}")).await?;
        wait_for_error(context, &nodes, pool, "pool_not_found").await?;
    }

    let firewall = context.partition_nodes(&sides)?;
    context.delete_resource(near_node, "/v1/pools/written").await?;
    context.push_constant(far_node, "written", 4.0, "").await?;
    context.wait_for_model(&[far_node], "written", 7.0).await?;
    context
        .save_request(far_node, Method::PUT, "/v1/pools/written/pins/late", Bytes::new())
        .await?;
    context
        .delete_resource(far_node, &format!("/v1/pools/written/contributions/{first_id}"))
        .await?;

    restore_pool(context, near_node, &format_address("recreated", 0)).await?;
    context.create_sum_pool(far_node, "recreated", 0.0).await?;
    context.push_constant(far_node, "recreated", 8.0, "").await?;

    let purge_path = format!("/v1/pools/{}?purge=true", format_address("purged", 0));
    context.delete_resource(near_node, &purge_path).await?;
    restore_pool(context, far_node, &format_address("purged", 0)).await?;
    firewall.heal_network()?;

    // The purge has not observed the restore, so its side fetches the payloads again.
    context.wait_for_model(&nodes, "purged", 3.0).await?;
    wait_for_error(context, &nodes, "recreated", "conflict").await?;
    for (generation, value) in [(0, 3.0), (1, 8.0)] {
        context.wait_for_model(&nodes, &format_address("recreated", generation), value).await?;
    }
    context
        .delete_resource(far_node, &format!("/v1/pools/{}", format_address("recreated", 1)))
        .await?;
    context.wait_for_model(&nodes, "recreated", 3.0).await?;

    wait_for_error(context, &nodes, "written", "pool_not_found").await?;
    let lists_late_writes = |reply: &Reply| {
        let mut pools = reply.body["pools"].as_array().into_iter().flatten();
        pools.any(|pool| pool["pool"] == "written" && pool["deletion"]["unobserved_count"] == 2)
    };
    context.wait_for_replies(&nodes, "/v1/pools?deleted=true", lists_late_writes).await?;
    context.kill_nodes(&nodes)?;
    context.start_nodes(&nodes)?;
    context.wait_until_recovered().await?;
    restore_pool(context, near_node, &format_address("written", 0)).await?;
    context.wait_for_model(&nodes, "written", 6.0).await?;
    let path = "/v1/pools/written/model?version=late";
    context.wait_for_replies(&nodes, path, |reply| reply.model_value == Some(7.0)).await.map(drop)
}

/// Both sides store other files. Every node serves one set, and lists and keeps the other.
pub async fn store_files_on_both_sides(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let sides = [&nodes[..4], &nodes[4..]];
    context.create_sum_pool(nodes[0], "files", 0.0).await?;
    context.wait_for_model(&nodes, "files", 0.0).await?;
    let firewall = context.partition_nodes(&sides)?;
    let mut stored_lists = Vec::new();
    for (side, config) in sides.into_iter().zip([r#"{"layers":1}"#, r#"{"layers":2}"#]) {
        let archive = build_file_archive(config.as_bytes())?;
        let reply =
            context.save_request(side[0], Method::PUT, "/v1/pools/files/files", archive).await?;
        stored_lists.push(reply.body["files"].clone());
    }
    firewall.heal_network()?;

    let has_conflict = |reply: &Reply| reply.body["conflicting_files"][0].is_object();
    let summaries = context.wait_for_replies(&nodes, "/v1/pools/files", has_conflict).await?;
    let conflict = &summaries[0].body["conflicting_files"][0];
    stored_lists.retain(|files| *files != conflict["files"]);
    ensure!(stored_lists.len() == 1, "the conflict {conflict} is not one of the stored sets");
    let serves_other_set = |reply: &Reply| reply.body["files"] == stored_lists[0];
    context.wait_for_replies(&nodes, "/v1/pools/files/files", serves_other_set).await?;
    let bundle_hash = conflict["bundle_hash"].as_str().unwrap_or_default();
    context
        .wait_for_replies(&nodes, &format!("/v1/payloads/{bundle_hash}"), Reply::is_success)
        .await?;

    let (url, token) = (&context.get_client().fleet.nodes[nodes[0]].url, context.create_token()?.0);
    let mut command = context.build_product_command(&["pool", "show", "files", "--url", url]);
    let shown = run_command(command.env("MERGEMESH_TOKEN", token))?;
    ensure!(shown.contains(bundle_hash), "`pool show` omits the conflict: {shown}");
    Ok(())
}
