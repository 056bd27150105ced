//! Full disks, fsync errors and power loss, on simulated disks.

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;

use super::{processes::stop_repeatedly, replicas::keep_only_survivor};
use crate::{
    context::{Context, sleep_seconds},
    requests::{has_error_code, is_acknowledged},
};

/// Pushes through `node` until it answers `disk_full`. The load's retractions free some space.
async fn push_until_full(context: &Context, node: usize) -> Result<()> {
    for _ in 0..200 {
        context.limit_free_size(node, Some(0));
        let response = context.send_write(&context.prepare_push().await?, node).await;
        if has_error_code(&response, "disk_full") {
            return Ok(());
        }
    }
    bail!("precondition: node {node} never answered disk_full")
}

pub async fn fill_disks(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let mut pushes = Vec::new();
    for _ in 0..context.select_by_suite(3, 6) {
        pushes.push(context.publish_push(&nodes).await?);
    }
    let mut retractions = pushes.iter().map(|push| push.to_retraction());
    let (full_node, others) = (nodes[0], &nodes[1..]);

    // One node is full: the others accept pushes, and it accepts and publishes retractions.
    let mut faults = vec![context.fill_disk(full_node)];
    push_until_full(context, full_node).await?;
    context.publish_push(others).await?;
    sleep_seconds(context.select_by_suite(1.0, 10.0)).await;
    context.limit_free_size(full_node, Some(0));
    context.publish_write(&retractions.next().expect("there are 3"), &nodes).await?;

    // All nodes are full, and in the full suite one of them restarts.
    faults.extend(others.iter().map(|&node| context.fill_disk(node)));
    for (retraction, &node) in retractions.zip(others) {
        push_until_full(context, node).await?;
        context.limit_all_free_sizes(Some(0));
        if node == others[2] {
            context.kill_nodes(&[node])?;
            context.start_nodes(&[node])?;
        }
        context.save_write(&retraction, node).await?;
        context.wait_until_published(&retraction, &nodes).await?;
        sleep_seconds(context.select_by_suite(0.5, 3.0)).await;
    }
    context.log_step("free the disks");
    drop(faults);
    context.publish_push(&nodes).await?;
    context.wait_until_recovered().await
}

fn require_failed_sync(context: &Context, node: usize, previous_count: u64) -> Result<()> {
    let count = context.disks[node].get_counters().failed_syncs;
    ensure!(count > previous_count, "precondition: no fsync of node {node} failed");
    Ok(())
}

/// A node whose fsyncs all fail is never named as a replica, and recovers without a restart.
pub async fn fail_syncs_on_one_node(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let earlier_push = context.publish_push(&nodes).await?;
    let fault = context.fail_syncs(nodes[0], 1.0);
    let mut writes = vec![earlier_push.to_retraction()];
    for _ in 1..2 * nodes.len() {
        writes.push(context.prepare_push().await?);
    }
    for (write, &node) in writes.iter().zip(nodes.iter().cycle()) {
        let replicas = match node == nodes[0] {
            true => context.get_client().find_replica_nodes(&context.send_write(write, node).await),
            false => context.save_write(write, node).await?,
        };
        context.require(!replicas.contains(&nodes[0]), || {
            format!("node {} is named as a replica while its fsyncs fail", nodes[0])
        });
        sleep_seconds(1.0).await;
    }
    // The failed fsync deletes an upload before any other replica has received it.
    let firewall = context.block_packets(&nodes[..1], &nodes[1..])?;
    let push = context.prepare_push().await?;
    let heal_network = async {
        sleep_seconds(0.3).await;
        drop(firewall);
    };
    let (response, ()) = tokio::join!(context.send_write(&push, nodes[0]), heal_network);
    context.require(is_acknowledged(&response) || has_error_code(&response, "refused"), || {
        format!("a push whose only copy is lost got {response:?}")
    });
    require_failed_sync(context, nodes[0], 0)?;
    drop(fault);
    context.wait_until_recovered().await?;
    context.publish_push(&nodes).await.map(drop)
}

/// Sends each request once, and returns how many were acknowledged.
async fn push_and_retract(context: &Context, node: usize, should_retract: bool) -> Result<usize> {
    let push = context.prepare_push().await?;
    let is_pushed = is_acknowledged(&context.send_write(&push, node).await);
    let is_retracted = is_pushed
        && should_retract
        && is_acknowledged(&context.send_write(&push.to_retraction(), node).await);
    Ok(usize::from(is_pushed) + usize::from(is_retracted))
}

/// Some fsyncs of one of 3 nodes fail. Every write acknowledged meanwhile must then survive a power
/// loss on that node alone.
pub async fn fail_syncs(context: &Context) -> Result<()> {
    const MAX_ROUND_COUNT: usize = 30;
    let nodes = context.shuffle_nodes();
    for &probability in context.select_by_suite(&[0.2][..], &[0.2, 0.05, 0.5]) {
        let previous_count = context.disks[nodes[0]].get_counters().failed_syncs;
        let fault = context.fail_syncs(nodes[0], 1.0);
        let response = context.send_write(&context.prepare_push().await?, nodes[1]).await;
        context.require(!is_acknowledged(&response), || {
            format!("a push is acknowledged while every fsync of node {} fails", nodes[0])
        });
        require_failed_sync(context, nodes[0], previous_count)?;
        context.disks[nodes[0]].set_sync_error_probability(probability);
        let mut acknowledged_count = 0;
        for round in 0..MAX_ROUND_COUNT {
            let writes = (0..12).map(|index| push_and_retract(context, index % 3, index % 2 == 0));
            acknowledged_count += try_join_all(writes).await?.into_iter().sum::<usize>();
            // The page cache keeps the bytes of failed fsyncs across a restart.
            if round == 1 {
                context.kill_nodes(&nodes[..1])?;
                context.disks[nodes[0]].set_sync_error_probability(0.0);
                context.start_nodes(&nodes[..1])?;
                context.wait_until_recovered().await?;
                context.disks[nodes[0]].set_sync_error_probability(probability);
            }
            if round >= context.select_by_suite(0, 3) && acknowledged_count >= 3 {
                break;
            }
        }
        ensure!(acknowledged_count >= 3, "precondition: {acknowledged_count} writes were saved");
        drop(fault);
        keep_only_survivor(context, nodes[0]).await?;
    }
    Ok(())
}

fn require_dropped_writes(context: &Context) -> Result<()> {
    let count: u64 = context.disks.iter().map(|disk| disk.get_counters().dropped_writes).sum();
    context.log_step(format!("power losses dropped {count} pages and directory changes"));
    ensure!(count > 0, "precondition: no power loss dropped a write");
    Ok(())
}

/// All nodes lose power at the instant at which a push or a retraction is acknowledged.
pub async fn cut_power_after_acknowledgement(context: &Context) -> Result<()> {
    for &survival_probability in context.select_by_suite(&[0.0][..], &[0.0, 0.5, 0.0, 0.9]) {
        let push = context.prepare_push().await?;
        for write in [push.clone(), push.to_retraction()] {
            context.sleep_randomly(1.0..3.0).await;
            let nodes = context.shuffle_nodes();
            context.save_write(&write, nodes[0]).await?;
            context.cut_power(&nodes, survival_probability)?;
            context.start_nodes(&nodes)?;
            context.wait_until_recovered().await?;
        }
    }
    require_dropped_writes(context)
}

pub async fn cut_power_at_random_instants(context: &Context) -> Result<()> {
    let cut_power = |nodes: &[usize]| context.cut_power(nodes, context.draw_value(0.0..1.0));
    stop_repeatedly(context, cut_power).await?;
    require_dropped_writes(context)
}
