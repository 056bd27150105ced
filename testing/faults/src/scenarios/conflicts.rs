//! Writes that contradict each other on the two sides of a partition.

use anyhow::{Result, ensure};

use crate::context::Context;

/// Each pool is one case. Deltas are powers of two, so a model's value identifies its set.
pub async fn write_on_both_sides(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let sides = [&nodes[..4], &nodes[4..]];
    let [near_node, far_node] = sides.map(|side| side[0]);
    for pool in ["weights", "revisions", "deleted"] {
        context.create_sum_pool(near_node, pool, 0.0).await?;
    }
    let first_id = context.push_constant(near_node, "revisions", 1.0, "").await?;
    let first_path = format!("/v1/pools/revisions/contributions/{first_id}");
    for (pool, value) in [("weights", 0.0), ("revisions", 1.0), ("deleted", 0.0)] {
        context.wait_for_model(&nodes, pool, value).await?;
    }

    let firewall = context.partition_nodes(&sides)?;
    let (mut contested_id, mut recipe_pools) = (String::new(), Vec::new());
    for (side, value) in sides.into_iter().zip([2.0, 4.0]) {
        contested_id =
            context.push_constant(side[0], "weights", 1.0, &format!("?weight={value}")).await?;
        context.wait_for_model(side, "weights", value).await?;
        let reply = context.create_sum_pool(side[0], "recipes", 8.0 * value).await?;
        recipe_pools.push((format!("recipes@{}", reply.get_string("recipe_hash")?), 9.0 * value));
        context.push_constant(side[0], "recipes", value, "").await?;
    }
    // The far side's retraction is the later one, and has not observed the resubmission.
    context.delete_resource(near_node, &first_path).await?;
    let second_id = context.push_constant(near_node, "revisions", 1.0, "?revision=1").await?;
    ensure!(second_id != first_id, "the resubmission has the retracted id {first_id}");
    context.delete_resource(far_node, &first_path).await?;
    context.wait_for_model(sides[1], "revisions", 0.0).await?;
    context.delete_resource(near_node, "/v1/pools/deleted").await?;
    context.create_sum_pool(far_node, "deleted", 0.0).await?;
    context.push_constant(far_node, "deleted", 1.0, "").await?;
    firewall.heal_network()?;

    let path = format!("/v1/pools/weights/contributions/{contested_id}");
    let entries = context.wait_for_replies(&nodes, &path, |r| r.body["conflict"] == true).await?;
    let weight = entries[0].body["weight"].as_f64().unwrap_or_default() as f32;
    ensure!([2.0, 4.0].contains(&weight), "the weight {weight} was never pushed");
    context.wait_for_model(&nodes, "weights", weight).await?;

    context.wait_for_replies(&nodes, &first_path, |r| r.body["state"] == "retracted").await?;
    let path = format!("/v1/pools/revisions/model?includes={second_id}&excludes={first_id}");
    context.wait_for_replies(&nodes, &path, |reply| reply.model_value == Some(1.0)).await?;

    let path = "/v1/pools/deleted/model";
    context.wait_for_replies(&nodes, path, |reply| reply.has_error_code("pool_not_found")).await?;

    let path = "/v1/pools/recipes/model";
    context.wait_for_replies(&nodes, path, |reply| reply.has_error_code("conflict")).await?;
    for (pool, value) in &recipe_pools {
        context.wait_for_model(&nodes, pool, *value).await?;
    }
    context.delete_resource(far_node, &format!("/v1/pools/{}", recipe_pools[0].0)).await?;
    context.wait_for_model(&nodes, "recipes", recipe_pools[1].1).await?;

    // The nodes must derive the same results from their disks.
    context.kill_nodes(&nodes)?;
    context.start_nodes(&nodes)?;
    for (pool, value) in [("weights", weight), ("revisions", 1.0), ("recipes", recipe_pools[1].1)] {
        context.wait_for_model(&nodes, pool, value).await?;
    }
    context.wait_until_recovered().await
}
