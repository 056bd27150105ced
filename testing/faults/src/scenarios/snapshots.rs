//! Faults aimed at the snapshots of the merge's accumulators. The history checker judges the
//! models, and these steps show that each fault hit a snapshot.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use mergemesh_harness::load::wait_until;

use super::Setup;
use crate::{context::Context, requests::PROGRESS_TIMEOUT, storage::list_files};

const POLL_INTERVAL: Duration = Duration::from_micros(200);

/// Only a part of the accumulators fits in memory, so merges also read the snapshot.
pub fn configure_setup(setup: &mut Setup) {
    (setup.cluster.node_count, setup.cluster.region_count) = (4, 2);
    setup.use_large_set();
    setup.cluster.node_arguments.push("--merge-memory=1".into());
}

/// Returns the counts of the node's complete and incomplete snapshots.
fn count_snapshots(context: &Context, node: usize) -> (usize, usize) {
    let files = list_files(&context.get_cluster().get_data_directory(node).join("pools"));
    let partial_count =
        files.iter().filter(|(path, _)| path.to_string_lossy().ends_with(".partial")).count();
    (files.len() - partial_count, partial_count)
}

/// A retraction makes the next snapshot due.
async fn retract_new_push(context: &Context) -> Result<()> {
    let nodes = context.list_nodes();
    let old_push = context.publish_push(&nodes).await?;
    context.sleep_randomly(0.0..3.0).await;
    context.publish_write(&old_push.to_retraction(), &nodes).await
}

async fn wait_for_snapshot(context: &Context, node: usize) -> Result<()> {
    wait_until(PROGRESS_TIMEOUT, || async {
        ensure!(count_snapshots(context, node).0 == 1, "node {node} has no snapshot");
        Ok(())
    })
    .await
}

/// Kills `node` when it starts a snapshot. Returns whether that left an incomplete file.
async fn kill_during_snapshot(context: &Context, node: usize) -> Result<bool> {
    retract_new_push(context).await?;
    let deadline = Instant::now() + Duration::from_secs(5);
    while count_snapshots(context, node).1 == 0 && Instant::now() < deadline {
        // The runtime's timer is too coarse for a file that exists for a few milliseconds.
        std::thread::sleep(POLL_INTERVAL);
        tokio::task::yield_now().await;
    }
    context.kill_nodes(&[node])?;
    let is_interrupted = count_snapshots(context, node).1 > 0;
    context.start_nodes(&[node])?;
    context.wait_until_recovered().await?;
    Ok(is_interrupted)
}

/// Waits until the running process of `node` has replaced the snapshot that it started with.
async fn wait_for_new_snapshot(context: &Context, node: usize) -> Result<()> {
    retract_new_push(context).await?;
    wait_until(PROGRESS_TIMEOUT, || async {
        let written_count = context.get_metric(node, "checkpoints_total").await?;
        ensure!(written_count > 0.0, "node {node} wrote no snapshot");
        Ok(())
    })
    .await
}

/// Restarts `node` with a flipped bit in its snapshot. Returns whether it read the sums, which it
/// does not if a rebuild reads fewer deltas, or if it lacks a payload to subtract.
async fn restart_with_flipped_bit(context: &Context, node: usize) -> Result<bool> {
    wait_for_snapshot(context, node).await?;
    context.change_disk(node, |_| {
        ensure!(context.flip_bits(node, "pools", 1)? > 0, "precondition: no bit was flipped");
        Ok(())
    })?;
    context.start_nodes(&[node])?;
    context.wait_until_recovered().await?;
    let is_restored = context.get_metric(node, "checkpoint_reads_total").await? > 0.0;
    let is_detected = context.get_metric(node, "corrupt_files_total").await? > 0.0;
    context.require(is_detected || !is_restored, || {
        format!("node {node} read its snapshot and did not find a flipped bit")
    });
    Ok(is_detected || is_restored)
}

pub async fn damage_snapshots(context: &Context) -> Result<()> {
    let mut resumed_count = 0;
    for node in context.shuffle_nodes().into_iter().take(context.select_by_suite(1, 4)) {
        wait_for_snapshot(context, node).await?;
        let mut attempt_count = 1;
        while !kill_during_snapshot(context, node).await? {
            attempt_count += 1;
            ensure!(attempt_count <= 20, "precondition: no kill interrupted a snapshot");
        }
        resumed_count += u32::from(context.get_metric(node, "checkpoint_reads_total").await? > 0.0);
        let corrupt_count = context.get_metric(node, "corrupt_files_total").await?;
        context.require(corrupt_count == 0.0, || format!("a kill damaged a file of node {node}"));

        let mut attempt_count = 1;
        while !restart_with_flipped_bit(context, node).await? {
            attempt_count += 1;
            ensure!(attempt_count <= 20, "precondition: no restart read a damaged snapshot");
            wait_for_new_snapshot(context, node).await?;
        }

        wait_for_snapshot(context, node).await?;
        context.flip_bits(node, "pools", 16)?;
        retract_new_push(context).await?;
    }
    context.require(resumed_count > 0, || "no node resumed from its snapshot".to_owned());
    Ok(())
}
