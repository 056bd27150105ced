//! Lost disks.

use anyhow::{Result, anyhow, ensure};
use mergemesh_harness::{
    client::PreparedWrite, load::wait_until, record::WriteKind, versions::Selector,
};

use crate::{
    context::Context,
    requests::{PROGRESS_TIMEOUT, is_acknowledged},
};

/// Saves `write` on 3 nodes that are partitioned from the rest, and destroys 2 of them at once.
async fn save_and_destroy(
    context: &Context,
    write: &PreparedWrite,
    survivor_index: usize,
) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let (replicas, others) = nodes.split_at(3);
    let survivor = replicas[survivor_index];
    let victims: Vec<usize> = replicas.iter().copied().filter(|&node| node != survivor).collect();
    let firewall = context.partition_nodes(&[replicas, others])?;
    let named = context.save_write(write, replicas[0]).await?;
    context.wipe_disks(&victims)?;
    let is_expected = named.len() == 3 && replicas.iter().all(|node| named.contains(node));
    context.require(is_expected, || format!("replicas {named:?} are named, not {replicas:?}"));
    for &node in others {
        let is_unaware = match write.kind {
            WriteKind::Push => !context.has_payload(write, node).await?,
            WriteKind::Retraction => context.is_served(write, node).await?,
        };
        ensure!(is_unaware, "precondition: the {:?} has spread to node {node}", write.kind);
    }
    drop(firewall);
    context.wait_until_published(write, &context.list_other_nodes(&victims)).await?;
    context.start_nodes(&victims)?;
    context.wait_until_recovered().await
}

/// The survivor is a replica other than the entry node, and then the entry node.
pub async fn destroy_two_replicas(context: &Context) -> Result<()> {
    for &survivor_index in context.select_by_suite(&[1][..], &[1, 2, 0]) {
        let push = context.prepare_push().await?;
        save_and_destroy(context, &push, survivor_index).await?;
        save_and_destroy(context, &push.to_retraction(), survivor_index).await?;
    }
    Ok(())
}

/// Cuts the power of all 3 nodes, and restarts `survivor` with two empty nodes. That checks the
/// survivor's own durability, which other replicas would mask.
pub async fn keep_only_survivor(context: &Context, survivor: usize) -> Result<()> {
    let nodes = context.list_nodes();
    context.cut_power(&nodes, 0.0)?;
    context.wipe_disks(&context.list_other_nodes(&[survivor]))?;
    for node in context.shuffle_nodes() {
        context.start_nodes(&[node])?;
        context.sleep_randomly(0.0..0.5).await;
    }
    context.wait_until_recovered().await
}

/// The survivor stays the same, since it is the only replica of the earlier rounds' writes.
pub async fn restore_from_one_survivor(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    for round in 0..context.select_by_suite(1, 3) {
        let push = context.prepare_push().await?;
        for write in [push.clone(), push.to_retraction()] {
            context.sleep_randomly(1.0..3.0).await;
            context.save_write(&write, nodes[(round + 1) % 3]).await?;
            keep_only_survivor(context, nodes[0]).await?;
        }
    }
    Ok(())
}

/// Each round destroys the previous survivor, and cuts the power, as soon as all nodes are ready.
pub async fn rotate_survivor(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    for round in 0..context.select_by_suite(2, 6) {
        context.save_write(&context.prepare_push().await?, nodes[round % 3]).await?;
        keep_only_survivor(context, nodes[round % 3]).await?;
        for &node in &nodes {
            let check_readiness = || async {
                let status = context.send_read(node, "/readyz").await?.status();
                ensure!(status.is_success(), "node {node} answered /readyz with {status}");
                Ok(())
            };
            wait_until(PROGRESS_TIMEOUT, check_readiness).await?;
        }
    }
    Ok(())
}

/// The pinned version has a retracted contribution, so no node can merge it again.
async fn restore_pin(context: &Context, nodes: &[usize], survivor: usize) -> Result<()> {
    let client = context.get_client();
    let push = context.publish_push(nodes).await?;
    let version = wait_until(PROGRESS_TIMEOUT, || async {
        // The load may retract a member of the version first.
        let version = client.fleet.get_version(nodes[0]).await?;
        let name = format!("pin-{}-{}", nodes[0], version.sequence);
        let response = client.pin_version(nodes[0], &name, version.set_digest).await;
        ensure!(is_acknowledged(&response), "the pin got {response:?}");
        Ok((name, version))
    });
    let (name, version) = version.await?;
    context.save_write(&push.to_retraction(), nodes[0]).await?;
    keep_only_survivor(context, survivor).await?;
    for &node in nodes {
        let pull = wait_until(PROGRESS_TIMEOUT, || async {
            let pull = client.pull_version(node, Selector::Pin(name.clone())).await;
            pull.map_err(|response| anyhow!("node {node} answered a pull with {response:?}"))
        });
        let hash = pull.await?.download.computed_hash;
        context.require(hash == version.model_hash, || {
            format!("node {node} serves {hash} as the pin")
        });
    }
    Ok(())
}

/// The survivor is another node than the one that takes the pin, and then that node.
pub async fn restore_pin_from_one_survivor(context: &Context) -> Result<()> {
    let mut nodes = context.shuffle_nodes();
    restore_pin(context, &nodes, nodes[2]).await?;
    nodes.reverse();
    restore_pin(context, &nodes, nodes[0]).await
}

/// Wipes every node's disk, two at a time.
pub async fn wipe_disks(context: &Context) -> Result<()> {
    let fleet = &context.get_client().fleet;
    for victims in context.shuffle_nodes().chunks(2) {
        context.sleep_randomly(2.0..5.0).await;
        let old_id = fleet.get_status(victims[0]).await?.node_id;
        context.wipe_disks(victims)?;
        context.start_nodes(victims)?;
        context.wait_until_recovered().await?;
        let new_id = fleet.get_status(victims[0]).await?.node_id;
        ensure!(new_id != old_id, "precondition: node {} kept its id", victims[0]);
    }
    Ok(())
}
