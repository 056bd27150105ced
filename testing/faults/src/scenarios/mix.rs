//! Rounds of overlapping faults, drawn from the seed.

use anyhow::Result;
use futures::future::try_join_all;
use mergemesh_harness::faults::{Degradation, FaultKind};
use tempfile::TempDir;

use super::{Setup, corruption::DAMAGED_PATHS};
use crate::context::{Context, sleep_seconds};

#[derive(Clone, Copy)]
enum Fault {
    Kill,
    Pause,
    PowerLoss,
    FullDisk,
    SyncErrors,
    Partition,
    OneWayPartition,
    BlockedConnections,
    WipedDisk,
    OldDisk,
    BitFlipsWhileRunning,
    BitFlipsWhileStopped,
}

const TRANSIENT_FAULTS: [Fault; 8] = [
    Fault::Kill,
    Fault::Pause,
    Fault::PowerLoss,
    Fault::FullDisk,
    Fault::SyncErrors,
    Fault::Partition,
    Fault::OneWayPartition,
    Fault::BlockedConnections,
];
/// A round has one of these, so that every write keeps an intact replica.
const DESTRUCTIVE_FAULTS: [Fault; 4] =
    [Fault::WipedDisk, Fault::OldDisk, Fault::BitFlipsWhileRunning, Fault::BitFlipsWhileStopped];

pub fn configure_setup(setup: &mut Setup) {
    setup.use_simulated_disks();
    setup.scrub_often();
}

async fn apply_fault(context: &Context, fault: Fault, node: usize, copy: &TempDir) -> Result<()> {
    let (delay, seconds) = (context.draw_value(0.0..3.0), context.draw_value(0.0..8.0));
    let (nodes, probability) = (context.shuffle_nodes(), context.draw_value(0.0..1.0));
    let (left, right) = nodes.split_at(context.draw_value(1..nodes.len()));
    let flip_bits =
        || DAMAGED_PATHS.iter().try_for_each(|path| context.flip_bits(node, path, 2).map(drop));
    sleep_seconds(delay).await;
    let (mut _firewall, mut _disk_fault) = (None, None);
    match fault {
        Fault::Kill => context.kill_nodes(&[node])?,
        Fault::Pause => {
            context.log_step(format!("pause node {node}"));
            context.get_cluster().pause_node(node)?;
            sleep_seconds(seconds).await;
            return context.get_cluster().resume_node(node);
        }
        Fault::PowerLoss => context.cut_power(&[node], probability)?,
        Fault::FullDisk => _disk_fault = Some(context.fill_disk(node)),
        Fault::SyncErrors => _disk_fault = Some(context.fail_syncs(node, probability)),
        Fault::Partition => _firewall = Some(context.partition_nodes(&[left, right])?),
        Fault::OneWayPartition => _firewall = Some(context.block_packets(left, right)?),
        Fault::BlockedConnections => _firewall = Some(context.block_connections(left, right)?),
        Fault::WipedDisk => context.wipe_disks(&[node])?,
        Fault::OldDisk => context.replace_disk(node, copy)?,
        Fault::BitFlipsWhileRunning => flip_bits()?,
        Fault::BitFlipsWhileStopped => context.change_disk(node, |_| flip_bits())?,
    }
    sleep_seconds(seconds).await;
    if context.get_cluster().is_up(node) { Ok(()) } else { context.start_nodes(&[node]) }
}

pub async fn apply_random_faults(context: &Context) -> Result<()> {
    let mut copies = Vec::new();
    for node in context.list_nodes() {
        copies.push(context.copy_disk(node)?);
    }
    context.wait_until_recovered().await?;
    for round in 0..context.select_by_suite(3, 16) {
        context.log_step(format!("round {round}"));
        let mut faults = vec![DESTRUCTIVE_FAULTS[context.draw_value(0..DESTRUCTIVE_FAULTS.len())]];
        for _ in 0..context.draw_value(1..=4) {
            faults.push(TRANSIENT_FAULTS[context.draw_value(0..TRANSIENT_FAULTS.len())]);
        }
        let nodes = context.shuffle_nodes();
        let degradation = FaultKind::Degraded(nodes[0], Degradation::DiskErrors);
        let _fault = context.record_fault(degradation);
        let steps = faults.into_iter().zip(nodes);
        try_join_all(steps.map(|(fault, node)| apply_fault(context, fault, node, &copies[node])))
            .await?;
        context.wait_until_recovered().await?;
    }
    Ok(())
}
