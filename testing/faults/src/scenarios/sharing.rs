//! Shared merges. The models are small, so the nodes are told to share every merge.
//!
//! Each scenario requires from the metrics that nodes received stripes, and that its fault had an effect.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use mergemesh_harness::{
    config::Dtype,
    faults::{Degradation, FaultKind},
    load::wait_until,
};
use mergemesh_types::defects::Defect;

use super::{Setup, divergence, encodings::use_adapters_and_checkpoints, slots};
use crate::{
    context::{Context, sleep_seconds},
    requests::PROGRESS_TIMEOUT,
};

const SHARING_VARIABLE: &str = "MERGEMESH_FORCE_SHARING";
const WRONG_NODE: usize = 5;

const RECEIVED_SIZE: &str = "merged_bytes_total{source=\"received\"}";
const FALLBACK_SIZE: &str = "merged_bytes_total{source=\"fallback\"}";
const LATE_OWNER_COUNT: &str = "late_owners_total";

pub fn force_sharing(setup: &mut Setup) {
    setup.cluster.node_environment.push((SHARING_VARIABLE.into(), "true".into()));
}

pub fn configure_setup(setup: &mut Setup) {
    use_adapters_and_checkpoints(setup);
    force_sharing(setup);
}

pub fn configure_one_region(setup: &mut Setup) {
    configure_setup(setup);
    setup.cluster.region_count = 1;
}

/// A mask that depends on the set changes nearly every element in each version.
pub fn configure_dare_in_f32(setup: &mut Setup) {
    force_sharing(setup);
    setup.use_default_mask();
    setup.options.workload.dtype = Dtype::F32;
}

pub fn configure_slots(setup: &mut Setup) {
    slots::configure_reversible_load(setup);
    force_sharing(setup);
}

pub fn configure_simulated_disks(setup: &mut Setup) {
    setup.use_simulated_disks();
    force_sharing(setup);
}

/// The nodes that merge locally keep snapshots, and answer their peers from the same sums.
pub fn configure_large_set(setup: &mut Setup) {
    setup.use_large_set();
    force_sharing(setup);
}

pub fn configure_wrong_model(setup: &mut Setup) {
    divergence::configure_setup(setup);
    force_sharing(setup);
}

async fn sum_metric(context: &Context, nodes: &[usize], name: &str) -> Result<f64> {
    let mut sum = 0.0;
    for &node in nodes {
        sum += context.get_metric(node, name).await?;
    }
    Ok(sum)
}

async fn require_increase(context: &Context, nodes: &[usize], name: &str, old: f64) -> Result<()> {
    let value = sum_metric(context, nodes, name).await?;
    context.log_step(format!("{name} of {nodes:?} went from {old} to {value}"));
    ensure!(value > old, "precondition: {name} of the nodes {nodes:?} has stayed at {old}");
    Ok(())
}

/// Publishes pushes until each of `nodes` has received a stripe from its peers.
async fn require_sharing(context: &Context, nodes: &[usize]) -> Result<()> {
    let mut old_sizes = Vec::new();
    for &node in nodes {
        old_sizes.push(context.get_metric(node, RECEIVED_SIZE).await?);
    }
    wait_until(PROGRESS_TIMEOUT, || async {
        context.publish_push(nodes).await?;
        for (&node, &old_size) in nodes.iter().zip(&old_sizes) {
            require_increase(context, &[node], RECEIVED_SIZE, old_size).await?;
        }
        Ok(())
    })
    .await
}

/// Runs another module's scenario, and requires that all nodes share before and after it.
pub async fn run_with_sharing(
    context: &Context,
    run_scenario: impl AsyncFnOnce(&Context) -> Result<()>,
) -> Result<()> {
    let nodes = context.list_nodes();
    require_sharing(context, &nodes).await?;
    run_scenario(context).await?;
    require_sharing(context, &nodes).await
}

/// Each fault begins right after an acknowledgement, while the nodes merge that write.
pub async fn stop_owners(context: &Context) -> Result<()> {
    let cluster = context.get_cluster();
    for round in 0..context.select_by_suite(2, 8) {
        let (nodes, is_kill) = (context.shuffle_nodes(), round % 2 == 1);
        require_sharing(context, &nodes).await?;
        let (victims, others) = nodes.split_at(3);
        let late_count = sum_metric(context, others, LATE_OWNER_COUNT).await?;
        let push = context.prepare_push().await?;
        context.save_write(&push, others[0]).await?;
        context.log_step(format!("pause {victims:?}"));
        context.pause_running_nodes(victims)?;
        if is_kill {
            context.sleep_randomly(0.0..0.5).await;
            context.kill_nodes(victims)?;
        }
        // The next version is merged before the failure detector can have marked them down.
        let next_push = context.prepare_push().await?;
        context.publish_write(&next_push, others).await?;
        context.publish_write(&next_push.to_retraction(), others).await?;
        require_increase(context, others, LATE_OWNER_COUNT, late_count).await?;
        match is_kill {
            true => context.start_nodes(victims)?,
            false => victims.iter().try_for_each(|&node| cluster.resume_node(node))?,
        }
        context.wait_until_recovered().await?;
    }
    Ok(())
}

/// Two nodes run for 30 ms at a time. Their pauses are just long enough to make them late.
pub async fn slow_down_owners(context: &Context) -> Result<()> {
    let (nodes, cluster) = (context.shuffle_nodes(), context.get_cluster());
    require_sharing(context, &nodes).await?;
    let (victims, others) = nodes.split_at(2);
    let late_count = sum_metric(context, others, LATE_OWNER_COUNT).await?;
    let end = Instant::now() + Duration::from_secs(context.select_by_suite(10, 40));
    let pause_repeatedly = async {
        while Instant::now() < end {
            context.pause_running_nodes(victims)?;
            sleep_seconds(4.5).await;
            victims.iter().try_for_each(|&node| cluster.resume_node(node))?;
            sleep_seconds(0.03).await;
        }
        anyhow::Ok(())
    };
    let write_repeatedly = async {
        while Instant::now() < end {
            let push = context.publish_push(others).await?;
            context.publish_write(&push.to_retraction(), others).await?;
        }
        Ok(())
    };
    tokio::try_join!(pause_repeatedly, write_repeatedly)?;
    require_increase(context, others, LATE_OWNER_COUNT, late_count).await?;
    context.wait_until_recovered().await
}

/// Both sides of a cell go on sharing. Then one node that holds a payload is cut off alone.
pub async fn partition_cell(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    require_sharing(context, &nodes).await?;
    let late_count = sum_metric(context, &nodes, LATE_OWNER_COUNT).await?;
    let (left, right) = nodes.split_at(4);
    let firewall = context.partition_nodes(&[left, right])?;
    tokio::try_join!(require_sharing(context, left), require_sharing(context, right))?;
    require_increase(context, &nodes, LATE_OWNER_COUNT, late_count).await?;
    firewall.heal_network()?;
    context.wait_until_recovered().await?;
    require_sharing(context, &nodes).await?;

    // Paused owners keep the merge running until the partition begins.
    let (node, others) = nodes.split_at(1);
    let fallback_size = sum_metric(context, node, FALLBACK_SIZE).await?;
    let push = context.prepare_push().await?;
    context.pause_running_nodes(&others[3..])?;
    context.save_write(&push, node[0]).await?;
    let firewall = context.partition_nodes(&[node, others])?;
    others[3..].iter().try_for_each(|&node| context.get_cluster().resume_node(node))?;
    context.wait_until_published(&push, node).await?;
    require_increase(context, node, FALLBACK_SIZE, fallback_size).await?;
    firewall.heal_network()?;
    context.wait_until_recovered().await
}

/// Paused owners keep the merge of a push running until its retraction arrives.
pub async fn retract_during_merges(context: &Context) -> Result<()> {
    let mut cancellation_count = 0.0;
    for _ in 0..context.select_by_suite(2, 6) {
        let nodes = context.shuffle_nodes();
        require_sharing(context, &nodes).await?;
        let (victims, others) = nodes.split_at(3);
        let old_count = sum_metric(context, others, "cancelled_merges_total").await?;
        let push = context.prepare_push().await?;
        context.pause_running_nodes(victims)?;
        context.save_write(&push, others[0]).await?;
        context.publish_write(&push.to_retraction(), others).await?;
        victims.iter().try_for_each(|&node| context.get_cluster().resume_node(node))?;
        context.wait_until_recovered().await?;
        cancellation_count +=
            sum_metric(context, others, "cancelled_merges_total").await? - old_count;
    }
    ensure!(cancellation_count > 0.0, "precondition: no retraction cancelled a merge");
    Ok(())
}

/// The served model is the reference of the patches that a node applies, and of those that it encodes.
pub async fn flip_bits_in_reference(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let victims = &nodes[..3];
    let degrade = |&node| context.record_fault(FaultKind::Degraded(node, Degradation::DiskErrors));
    let _faults = Vec::from_iter(victims.iter().map(degrade));
    for _ in 0..context.select_by_suite(2, 6) {
        require_sharing(context, &nodes).await?;
        let push = context.prepare_push().await?;
        // A new process has no cached stripes, so its patches start from the file.
        context.kill_nodes(&victims[..1])?;
        context.start_nodes(&victims[..1])?;
        context.wait_until_recovered().await?;
        for &node in victims {
            ensure!(context.flip_bits(node, "models", 64)? > 0, "precondition: no model file");
        }
        context.publish_write(&push, &nodes).await?;
        for &node in victims {
            context.get_client().download_model(node).await;
        }
    }
    let count_mismatches =
        |&node| Ok(context.read_log(node)?.matches("patch does not apply").count());
    let mismatch_count = victims.iter().map(count_mismatches).sum::<Result<usize>>()?;
    ensure!(mismatch_count > 0, "precondition: every patch applied to the damaged models");
    require_increase(context, victims, "corrupt_files_total", 0.0).await?;
    context.wait_until_recovered().await
}

/// Three nodes at a time merge locally. Each restart finds the files of the other mode.
pub async fn share_on_some_nodes(context: &Context) -> Result<()> {
    let cluster = context.get_cluster();
    for _ in 0..context.select_by_suite(1, 3) {
        let nodes = context.shuffle_nodes();
        let (local_nodes, sharing_nodes) = nodes.split_at(3);
        context.kill_nodes(local_nodes)?;
        for &node in local_nodes {
            let mut command = cluster.build_node_command(node);
            command.env(SHARING_VARIABLE, "false");
            cluster.start_node_with(node, command)?;
        }
        context.wait_until_recovered().await?;
        for _ in 0..8 {
            require_sharing(context, sharing_nodes).await?;
            let push = context.publish_push(&nodes).await?;
            context.publish_write(&push.to_retraction(), &nodes).await?;
        }
        let received_size = sum_metric(context, local_nodes, RECEIVED_SIZE).await?;
        ensure!(received_size == 0.0, "precondition: the nodes {local_nodes:?} share");
        sleep_seconds(4.0).await;
        context.kill_nodes(local_nodes)?;
        context.start_nodes(local_nodes)?;
        context.wait_until_recovered().await?;
    }
    require_sharing(context, &context.list_nodes()).await
}

/// No node may serve the wrong bytes, not even the one that computes them.
pub async fn compute_wrong_stripes(context: &Context) -> Result<()> {
    context.enable_defect(WRONG_NODE, Defect::WrongStripes)?;
    let nodes = context.list_nodes();
    for _ in 0..10 {
        let push = context.publish_push(&nodes).await?;
        context.publish_write(&push.to_retraction(), &nodes).await?;
    }
    for node in nodes {
        let outvoted_count = context.get_metric(node, "outvoted_owners_total").await?;
        let received_size = context.get_metric(node, RECEIVED_SIZE).await?;
        context.require(outvoted_count > 0.0 && received_size > 0.0, || {
            format!(
                "node {node} outvoted {outvoted_count} owners and received {received_size} bytes"
            )
        });
    }
    context.wait_until_recovered().await
}
