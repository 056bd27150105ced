//! Attempts to bring a retracted contribution back, or to find its bytes.

use std::time::Duration;

use anyhow::{Result, ensure};
use mergemesh_harness::load::wait_until;

use crate::{
    context::{Context, sleep_seconds},
    requests::{has_error_code, is_acknowledged},
    storage::find_bytes,
};

/// The promise says "within minutes".
const DELETION_TIMEOUT: Duration = Duration::from_secs(180);

/// A client repeats its push on the side that has not seen the retraction. That side knows the
/// first push in one case, and not in the other.
pub async fn retry_across_partition(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let (near_side, far_side) = nodes.split_at(4);
    let known_push = context.publish_push(&nodes).await?;
    let firewall = context.partition_nodes(&[near_side, far_side])?;
    let pushes = [known_push, context.publish_push(near_side).await?];
    for push in &pushes {
        context.publish_write(&push.to_retraction(), near_side).await?;
        // The precondition: the retry is acknowledged after the retraction, and is served.
        context.publish_write(push, far_side).await?;
    }
    firewall.heal_network()?;
    context.wait_until_recovered().await?;
    for push in &pushes {
        for &node in &nodes {
            let response = context.send_write(push, node).await;
            context.require(has_error_code(&response, "retracted"), || {
                format!("node {node} answered a retry after the heal with {response:?}")
            });
        }
    }
    Ok(())
}

/// Two nodes return with disks from before a retraction, at first reaching only each other.
pub async fn restore_old_disks(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let (victims, others) = nodes.split_at(2);
    // Through a victim, which as a replica has the payload and the record on its disk.
    let push = context.publish_push(&nodes).await?;
    context.save_write(&push, victims[1]).await?;
    let copies = [context.copy_disk(victims[0])?, context.copy_disk(victims[1])?];
    context.wait_until_recovered().await?;
    context.publish_write(&push.to_retraction(), &nodes).await?;
    context.publish_push(&nodes).await?;
    let record_count = context.get_client().fleet.get_status(others[0]).await?.record_count;

    let firewall = context.partition_nodes(&[victims, others])?;
    victims.iter().zip(&copies).try_for_each(|(&node, copy)| context.replace_disk(node, copy))?;
    context.start_nodes(victims)?;
    for &node in victims {
        context.wait_until_listening(node).await?;
        let is_old = context.get_client().fleet.get_status(node).await?.record_count < record_count;
        let is_old = is_old && context.has_payload(&push, node).await?;
        ensure!(is_old, "precondition: node {node} does not have the old records and payload");
    }
    for _ in 0..context.select_by_suite(4, 20) {
        sleep_seconds(1.0).await;
        for &node in victims {
            let status = context.get_pool_status_code(node, "/model").await?;
            context.require(status == 503, || format!("stale node {node} answered with {status}"));
            let response = context.send_write(&push, node).await;
            context.require(!is_acknowledged(&response), || format!("stale node {node} wrote"));
        }
    }
    firewall.heal_network()?;
    context.wait_until_recovered().await
}

/// No file of any node keeps the bytes of a retracted payload, also if the node missed the retraction,
/// was killed just after it, or gets no later write.
pub async fn delete_retracted_files(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let push = context.publish_push(&nodes).await?;
    let needle = &push.body[push.body.len() - 64..];
    let find_copies = |node| find_bytes(&context.get_cluster().get_data_directory(node), needle);
    for &node in &nodes {
        ensure!(!find_copies(node).is_empty(), "precondition: node {node} lacks the pushed bytes");
    }
    // A snapshot then has the contribution, so that a restart would need its payload.
    sleep_seconds(5.0).await;
    context.stop_load().await?;
    context.kill_nodes(&nodes[..1])?;
    context.publish_write(&push.to_retraction(), &nodes[1..]).await?;
    context.kill_nodes(&nodes[1..2])?;
    context.start_nodes(&nodes[..2])?;
    wait_until(DELETION_TIMEOUT, || async {
        let copies = nodes.iter().map(|&node| find_copies(node)).find(|copies| !copies.is_empty());
        ensure!(copies.is_none(), "the retracted bytes are in {copies:?}");
        Ok(())
    })
    .await?;
    context.log_step("no file has the retracted bytes");
    context.wait_until_recovered().await
}
