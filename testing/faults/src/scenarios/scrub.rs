//! Bits that flip on the disk while the page cache keeps an intact copy, and bits that flip in
//! payloads that share the pack file.

use anyhow::{Result, ensure};
use mergemesh_harness::{
    client::PreparedWrite,
    faults::{Degradation, FaultKind},
    load::wait_until,
};

use super::{Setup, corruption::require_intact_downloads};
use crate::{
    context::{Context, sleep_seconds},
    requests::PROGRESS_TIMEOUT,
    storage::{find_bytes, flip_bit},
};

/// Longer than the delay of a payload's fsync.
const SYNC_SECONDS: f64 = 6.0;

pub fn configure_setup(setup: &mut Setup) {
    setup.use_three_nodes();
    setup.scrub_often();
}

pub fn configure_packed_payloads(setup: &mut Setup) {
    configure_setup(setup);
    (setup.options.workload.delta_size, setup.options.workload.tensor_count) = (2000, 3);
}

fn get_tensor_bytes(file: &[u8]) -> &[u8] {
    &file[file.len() - 64..][..32]
}

/// Flips a bit in each copy of `needle` behind the page cache, and waits for one to be restored.
async fn require_repair(context: &Context, node: usize, name: &str, needle: &[u8]) -> Result<()> {
    let disk = &context.disks[node];
    context.log_step(format!("flip a bit in a {name} of node {node}, but not in the page cache"));
    let flip_count = disk.flip_stored_bits(needle, context.draw_value(0..needle.len()));
    ensure!(flip_count > 0, "precondition: node {node} lacks the {name} to damage");
    wait_until(PROGRESS_TIMEOUT, || async {
        ensure!(disk.has_stored_bytes(needle), "the scrub of node {node} did not repair a {name}");
        Ok(())
    })
    .await
}

/// Returns a push that every node has fsynced and cached, and that nothing but the scrub reads.
async fn publish_last_push(context: &Context) -> Result<PreparedWrite> {
    context.stop_load().await?;
    let push = context.publish_push(&context.list_nodes()).await?;
    context.run.wait_until_converged(PROGRESS_TIMEOUT).await?;
    sleep_seconds(SYNC_SECONDS).await;
    Ok(push)
}

pub async fn flip_bits_behind_cache(context: &Context) -> Result<()> {
    let node = context.shuffle_nodes()[0];
    sleep_seconds(5.0).await;
    let push = publish_last_push(context).await?;
    let _fault = context.record_fault(FaultKind::Degraded(node, Degradation::DiskErrors));
    let path = context.get_client().fleet.format_pool_path("/model");
    let model = context.send_read(node, &path).await?.error_for_status()?.bytes().await?;
    require_repair(context, node, "payload", get_tensor_bytes(&push.body)).await?;
    require_repair(context, node, "model", get_tensor_bytes(&model)).await?;
    // The payload's file and the snapshot have its hash too, but only the log has this record.
    context.publish_write(&push.to_retraction(), &context.list_nodes()).await?;
    let log_path = context.get_cluster().get_data_directory(node).join("records.log");
    let log = std::fs::read(log_path)?;
    let end = log.iter().rposition(|byte| *byte != 0).unwrap_or(0);
    require_repair(context, node, "record", &log[end.saturating_sub(48)..end]).await
}

pub async fn flip_packed_bits(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let degrade = |node| context.record_fault(FaultKind::Degraded(node, Degradation::DiskErrors));
    let _faults = [degrade(nodes[0]), degrade(nodes[1])];
    let get_pack_path =
        |node| context.get_cluster().get_data_directory(node).join("payloads/packed");
    for (node, is_stopped) in
        [(nodes[0], false), (nodes[1], true), (nodes[0], true), (nodes[1], false)]
    {
        context.sleep_randomly(1.0..3.0).await;
        let push = context.publish_push(&nodes).await?;
        let needle = get_tensor_bytes(&push.body);
        let damage_payload = || {
            let locations = find_bytes(&get_pack_path(node), needle);
            ensure!(!locations.is_empty(), "precondition: node {node} has not packed the payload");
            for (path, offset) in locations {
                flip_bit(&path, offset + context.draw_value(0..32), context.draw_value(0..8))?;
            }
            Ok(())
        };
        if is_stopped {
            context.change_disk(node, |_| damage_payload())?;
            context.start_nodes(&[node])?;
            context.wait_until_recovered().await?;
        } else {
            damage_payload()?;
        }
        require_intact_downloads(context, node, &push).await;
        wait_until(PROGRESS_TIMEOUT, || async {
            let is_repaired = !find_bytes(&get_pack_path(node), needle).is_empty();
            ensure!(is_repaired, "node {node} did not repair a packed payload");
            Ok(())
        })
        .await?;
        context.publish_write(&push.to_retraction(), &nodes).await?;
    }
    let push = publish_last_push(context).await?;
    require_repair(context, nodes[0], "packed payload", get_tensor_bytes(&push.body)).await
}
