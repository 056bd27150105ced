//! A fleet of the previous release is upgraded one node at a time, under writes.

use std::process::{Command, Stdio};

use anyhow::{Context as _, Result, ensure};
use mergemesh_harness::{faults::FaultKind, load::wait_until};

use super::processes::SHUTDOWN_TIMEOUT;
use crate::{
    api::get_reply,
    context::{Context, sleep_seconds},
    requests::{PROGRESS_TIMEOUT, has_error_code},
};

/// Longer than a cold start, after which a node would otherwise become ready.
const OBSERVATION_SECONDS: usize = 8;

fn start_upgraded_node(context: &Context, node: usize) -> Result<()> {
    let original = context.get_cluster().build_node_command(node);
    let binary = context.setup.upgrade_binary.as_ref().context("no binary to upgrade to")?;
    let mut command = Command::new(binary);
    let variables = original.get_envs().filter_map(|(name, value)| Some((name, value?)));
    command.args(original.get_args()).env_clear().envs(variables);
    context.log_step(format!("start the upgraded node {node}"));
    context.get_cluster().start_node_with(node, command)
}

async fn check_waiting_message(context: &Context, node: usize) -> Result<()> {
    let reply = get_reply(&context.get_client().fleet, node, "/readyz").await?;
    let message = reply.body["error"]["message"].as_str().unwrap_or_default();
    ensure!(message.contains("older wire version"), "node {node} answered /readyz with {reply:?}");
    Ok(())
}

/// None of `nodes` may be ready, serve a model or accept a write.
async fn require_waiting(context: &Context, nodes: &[usize]) -> Result<()> {
    let push = context.prepare_push().await?;
    for &node in nodes {
        let status = context.send_read(node, "/readyz").await?.status();
        let model_status = context.get_pool_status_code(node, "/model").await?;
        let response = context.send_write(&push, node).await;
        ensure!(
            status == 503 && model_status == 503 && has_error_code(&response, "catching_up"),
            "node {node} of the minority answered with {status}, {model_status} and {response:?}"
        );
    }
    Ok(())
}

/// The previous release exits on a migrated directory, and names the format.
async fn require_refused_downgrade(context: &Context, node: usize) -> Result<()> {
    let mut command = context.get_cluster().build_node_command(node);
    command.stdin(Stdio::null());
    let mut command = tokio::process::Command::from(command);
    let output = tokio::time::timeout(PROGRESS_TIMEOUT, command.kill_on_drop(true).output());
    let output = output.await.context("the previous release runs on a migrated directory")??;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(!output.status.success() && message.contains("its file `format` holds"), "{message}");
    Ok(())
}

/// Each side publishes a push, and retracts the previous one. The history checker verifies that
/// every acknowledged write of either side is served at the end.
pub async fn upgrade_each_node(context: &Context) -> Result<()> {
    let (nodes, cluster) = (context.shuffle_nodes(), context.get_cluster());
    let mut old_push = context.publish_push(&nodes).await?;
    let mut new_push = context.publish_push(&nodes).await?;
    let mut _partition = None;
    for (index, &node) in nodes.iter().enumerate() {
        let (upgraded, outdated) = nodes.split_at(index + 1);
        let status = cluster.terminate_node(node, SHUTDOWN_TIMEOUT).await?;
        ensure!(status.success(), "SIGTERM ended node {node} with {status}");
        // The two versions cannot link.
        let sides = FaultKind::Partition(vec![upgraded.to_vec(), outdated.to_vec()]);
        _partition = (!outdated.is_empty()).then(|| context.record_fault(sides));
        let full_disk = (index == 0).then(|| context.fill_disk(node));
        start_upgraded_node(context, node)?;
        if upgraded.len() > outdated.len() {
            context.wait_for_replies(upgraded, "/readyz", |reply| reply.is_success()).await?;
            context.log_step(format!("{upgraded:?} are ready"));
            context.publish_write(&new_push.to_retraction(), upgraded).await?;
            new_push = context.publish_push(upgraded).await?;
        } else {
            wait_until(PROGRESS_TIMEOUT, || check_waiting_message(context, node)).await?;
            context.log_step(format!("node {node} waits for the majority"));
        }
        drop(full_disk);
        if upgraded.len() == nodes.len() / 2 {
            // A node that restarts must not take its upgraded neighbors for the whole fleet.
            context.kill_nodes(&upgraded[..1])?;
            require_refused_downgrade(context, upgraded[0]).await?;
            start_upgraded_node(context, upgraded[0])?;
            context.wait_until_listening(upgraded[0]).await?;
            for _ in 0..OBSERVATION_SECONDS {
                sleep_seconds(1.0).await;
                require_waiting(context, upgraded).await?;
            }
        }
        if outdated.len() >= 3 {
            context.publish_write(&old_push.to_retraction(), outdated).await?;
            old_push = context.publish_push(outdated).await?;
        }
    }
    context.wait_until_recovered().await
}
