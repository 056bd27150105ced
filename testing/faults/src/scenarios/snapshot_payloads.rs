//! Contributions that are in a node's snapshot, and are retracted while that node is down.

use anyhow::{Result, ensure};
use mergemesh_harness::{client::PreparedWrite, load::wait_until};

use super::Setup;
use crate::{context::Context, requests::PROGRESS_TIMEOUT, storage::find_bytes};

const SET_SIZE: usize = 40;
const MERGE_COUNT: usize = 5;

/// The payloads spread before their hashes are known, so a kill loses those that are not fsynced.
/// Most accumulators are only in the snapshot.
pub fn configure_setup(setup: &mut Setup) {
    (setup.cluster.node_count, setup.cluster.region_count) = (6, 1);
    let workload = &mut setup.options.workload;
    (workload.delta_size, workload.tensor_count) = (1_500_000, 10);
    workload.recipe.strategy = "average".into();
    setup
        .cluster
        .node_arguments
        .extend(["--merge-memory=1".into(), "--checkpoint-interval=1".into()]);
}

async fn wait_for_new_snapshot(context: &Context, node: usize, old_count: f64) -> Result<()> {
    wait_until(PROGRESS_TIMEOUT, || async {
        let count = context.get_metric(node, "checkpoints_total").await?;
        ensure!(count > old_count, "node {node} wrote no snapshot");
        Ok(())
    })
    .await
}

/// Returns a new push, and a node that is not its replica and has just written it to a snapshot.
async fn snapshot_new_push(
    context: &Context,
    old_push: &PreparedWrite,
) -> Result<(PreparedWrite, usize)> {
    let (nodes, push) = (context.shuffle_nodes(), context.prepare_push().await?);
    let replicas = context.save_write(&push, nodes[0]).await?;
    let node = nodes.iter().copied().find(|node| !replicas.contains(node)).unwrap_or(nodes[0]);
    context.wait_until_published(&push, &[node]).await?;
    let old_count = context.get_metric(node, "checkpoints_total").await?;
    // A snapshot is replaced only after a retraction or several pushes.
    context.publish_write(&old_push.to_retraction(), &[node]).await?;
    wait_for_new_snapshot(context, node, old_count).await?;
    Ok((push, node))
}

async fn retract_and_restart(context: &Context, push: &PreparedWrite, node: usize) -> Result<()> {
    context.publish_write(&push.to_retraction(), &context.list_other_nodes(&[node])).await?;
    context.start_nodes(&[node])?;
    context.wait_until_published(&push.to_retraction(), &[node]).await
}

pub async fn retract_snapshotted_pushes(context: &Context) -> Result<()> {
    context.stop_load().await?;
    let nodes = context.list_nodes();
    let mut pushes = Vec::new();
    for _ in 0..SET_SIZE {
        pushes.push(context.publish_push(&nodes).await?);
    }
    let (last_push, old_pushes) = (&pushes[0], &pushes[1..=5]);
    for old_push in old_pushes {
        let (push, node) = snapshot_new_push(context, old_push).await?;
        context.kill_nodes(&[node])?;
        retract_and_restart(context, &push, node).await?;
        let delta_count = context.get_metric(node, "merged_deltas_total").await?;
        context.require(delta_count < (SET_SIZE / 2) as f64, || {
            format!("node {node} read {delta_count} deltas after a kill, despite its snapshot")
        });
        context.wait_until_recovered().await?;
    }

    let (push, node) = snapshot_new_push(context, last_push).await?;
    context.change_disk(node, |directory| {
        let needle = &push.body[push.body.len() - 64..][..32];
        let locations = find_bytes(&directory.join("payloads"), needle);
        ensure!(!locations.is_empty(), "precondition: node {node} lacks the payload to delete");
        locations.into_iter().try_for_each(|(path, _)| Ok(std::fs::remove_file(path)?))
    })?;
    retract_and_restart(context, &push, node).await?;
    let rebuild_count = context.get_metric(node, "merged_deltas_total").await?;
    ensure!(rebuild_count >= (SET_SIZE / 2) as f64, "precondition: node {node} did not rebuild");
    for _ in 0..MERGE_COUNT {
        context.publish_push(&[node]).await?;
    }
    let delta_count = context.get_metric(node, "merged_deltas_total").await? - rebuild_count;
    context.require(delta_count < rebuild_count, || {
        format!("node {node} read {delta_count} deltas for {MERGE_COUNT} pushes after its rebuild")
    });
    context.wait_until_recovered().await
}
