//! A fleet of the previous release is upgraded one node at a time, under writes.

use std::{
    cell::Cell,
    convert::Infallible,
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::{Context as _, Result, ensure};
use futures::future::{join_all, try_join_all};
use mergemesh_harness::{client::PreparedWrite, faults::FaultKind, load::wait_until};
use reqwest::Method;
use serde_json::json;

use super::{Setup, processes::SHUTDOWN_TIMEOUT, waiting::wait_for_fleet};
use crate::{
    api::{Reply, get_reply},
    context::{Context, sleep_seconds},
    requests::PROGRESS_TIMEOUT,
};

/// What the manual allows. A node that every peer refuses waits 26 s for a handover.
const ISOLATED_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(30);
const READINESS_POLL_SECONDS: f64 = 0.2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Release {
    Previous,
    Current,
}

pub fn configure_32_nodes(setup: &mut Setup) {
    setup.cluster.node_count = 32;
}

fn start_node(context: &Context, node: usize, release: Release) -> Result<()> {
    let original = context.get_cluster().build_node_command(node);
    let binary = context.setup.upgrade_binary.as_ref().context("no binary to upgrade to")?;
    let mut command = match release {
        Release::Previous => Command::new(original.get_program()),
        Release::Current => Command::new(binary),
    };
    let variables = original.get_envs().filter_map(|(name, value)| Some((name, value?)));
    command.args(original.get_args()).env_clear().envs(variables);
    context.log_step(format!("start node {node} with the {release:?} release"));
    context.get_cluster().start_node_with(node, command)
}

async fn stop_node(context: &Context, node: usize, timeout: Duration) -> Result<()> {
    let status = context.get_cluster().terminate_node(node, timeout).await?;
    ensure!(status.success(), "SIGTERM ended node {node} with {status}");
    Ok(())
}

async fn upgrade_node(context: &Context, node: usize) -> Result<()> {
    stop_node(context, node, SHUTDOWN_TIMEOUT).await?;
    start_node(context, node, Release::Current)?;
    context.wait_for_replies(&[node], "/readyz", Reply::is_success).await.map(drop)
}

async fn get_node_id(context: &Context, node: usize) -> Result<String> {
    get_reply(&context.get_client().fleet, node, "/v1/status").await?.get_string("node_id")
}

async fn send_finalization(context: &Context, node: usize, remove: &[&str]) -> Result<Reply> {
    let body = json!({ "remove": remove }).to_string().into();
    context.complete_request(node, Method::POST, "/v1/fleet/finalize", body).await
}

/// The refusal must name the member `blocking_id`.
async fn require_refused_finalization(
    context: &Context,
    node: usize,
    blocking_id: &str,
) -> Result<()> {
    let reply = send_finalization(context, node, &[]).await?;
    let names_member = reply.body.to_string().contains(&blocking_id[..12]);
    ensure!(reply.has_error_code("conflict") && names_member, "the finalization gave {reply:?}");
    Ok(())
}

/// The previous release exits on a finalized directory, and names the format.
async fn require_refused_downgrade(context: &Context, node: usize) -> Result<()> {
    let mut command = context.get_cluster().build_node_command(node);
    command.stdin(Stdio::null());
    let mut command = tokio::process::Command::from(command);
    let output = tokio::time::timeout(PROGRESS_TIMEOUT, command.kill_on_drop(true).output());
    let output = output.await.context("the previous release runs on a finalized directory")??;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(!output.status.success() && message.contains("its file `format` holds"), "{message}");
    Ok(())
}

struct Rollout<'a> {
    context: &'a Context,
    /// The only node that need not be ready.
    restarting_node: Cell<Option<usize>>,
}

impl Rollout<'_> {
    async fn monitor_readiness(&self) -> Result<Infallible> {
        let check_node = async |node: usize| {
            let is_restarting = || self.restarting_node.get() == Some(node);
            if !is_restarting() {
                let reply = get_reply(&self.context.get_client().fleet, node, "/readyz").await;
                let is_ready = reply.as_ref().is_ok_and(Reply::is_success);
                ensure!(is_ready || is_restarting(), "node {node} answered /readyz with {reply:?}");
            }
            Ok(())
        };
        loop {
            try_join_all(self.context.list_nodes().into_iter().map(check_node)).await?;
            sleep_seconds(READINESS_POLL_SECONDS).await;
        }
    }

    /// Retracts `push` while `node` is down, and returns the next push, which enters at `node`. A wait
    /// for the fleet must complete for both, once at `node` and once at a random other one.
    async fn restart_node(
        &self,
        node: usize,
        release: Release,
        push: PreparedWrite,
    ) -> Result<PreparedWrite> {
        let (context, retraction) = (self.context, push.to_retraction());
        let others = context.list_other_nodes(&[node]);
        let other = others[context.draw_value(0..others.len())];
        let node_id = get_node_id(context, node).await?;
        self.restarting_node.set(Some(node));
        stop_node(context, node, SHUTDOWN_TIMEOUT).await?;
        context.save_write(&retraction, other).await?;
        start_node(context, node, release)?;
        context.wait_for_replies(&[node], "/readyz", Reply::is_success).await?;
        self.restarting_node.set(None);
        ensure!(!context.is_served(&push, node).await?, "node {node} serves a retracted delta");
        ensure!(get_node_id(context, node).await? == node_id, "node {node} has a new id");
        wait_for_fleet(context, &retraction, node).await?;
        let push = context.prepare_push().await?;
        context.save_write(&push, node).await?;
        wait_for_fleet(context, &push, other).await.map(|()| push)
    }

    async fn run_steps(&self) -> Result<()> {
        let (context, nodes) = (self.context, self.context.shuffle_nodes());
        let (canary, entry) = (nodes[0], nodes[1]);
        let mut push = context.publish_push(&nodes).await?;
        for (index, &node) in nodes.iter().enumerate() {
            push = self.restart_node(node, Release::Current, push).await?;
            if index == nodes.len() / 2 {
                push = self.restart_node(canary, Release::Previous, push).await?;
            }
        }
        require_refused_finalization(context, entry, &get_node_id(context, canary).await?).await?;
        push = self.restart_node(canary, Release::Current, push).await?;
        for is_repeated in [false, true] {
            let reply = send_finalization(context, entry, &[]).await?;
            let is_expected =
                reply.is_success() && (!is_repeated || reply.body["duplicate"] == true);
            ensure!(is_expected, "the finalization gave {reply:?}");
        }
        context.wait_for_replies(&nodes, "/v1/fleet", |it| it.body["finalized"] == true).await?;
        self.restarting_node.set(Some(canary));
        context.kill_nodes(&[canary])?;
        require_refused_downgrade(context, canary).await?;
        start_node(context, canary, Release::Current)?;
        context.save_write(&push.to_retraction(), entry).await?;
        wait_for_fleet(context, &push.to_retraction(), entry).await
    }
}

/// The first node goes back at the midpoint, and blocks the finalization until it is upgraded again.
/// Every running node must stay ready throughout.
pub async fn upgrade_each_node(context: &Context) -> Result<()> {
    let rollout = Rollout { context, restarting_node: Cell::new(None) };
    context.wait_for_replies(&context.list_nodes(), "/readyz", Reply::is_success).await?;
    tokio::select! {
        result = rollout.run_steps() => result?,
        Err(error) = rollout.monitor_readiness() => return Err(error),
    }
    context.wait_until_recovered().await
}

/// A finalization removes a node of the previous release that is only partitioned. After the
/// partition it must stop serving and raise the alarm, and after its upgrade rejoin with its disk,
/// which is full at that start.
pub async fn return_outdated_node(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let (outdated, upgraded) = (nodes[0], &nodes[1..]);
    let (push, node_id) =
        (context.publish_push(&nodes).await?, get_node_id(context, outdated).await?);
    for &node in upgraded {
        upgrade_node(context, node).await?;
    }
    let refusal = context.record_fault(FaultKind::Partition(vec![vec![outdated], upgraded.into()]));
    let firewall = context.partition_nodes(&[&[outdated], upgraded])?;
    require_refused_finalization(context, upgraded[0], &node_id).await?;
    let finalize_fleet = || async {
        let reply = send_finalization(context, upgraded[0], &[&node_id]).await?;
        ensure!(reply.is_success(), "the finalization gave {reply:?}");
        Ok(())
    };
    wait_until(PROGRESS_TIMEOUT, finalize_fleet).await?;
    context.publish_write(&push.to_retraction(), upgraded).await?;
    ensure!(context.is_served(&push, outdated).await?, "precondition: it has the retraction");
    firewall.heal_network()?;
    let path = context.get_client().fleet.format_pool_path("/manifest");
    context.wait_for_replies(&[outdated], &path, |reply| reply.status == 503).await?;
    let has_alarm = |reply: &Reply| reply.body["outdated_peers"][0].is_string();
    context.wait_for_replies(upgraded, "/v1/fleet", has_alarm).await?;
    let counts = join_all(upgraded.iter().map(|&node| context.get_metric(node, "outdated_peers")));
    ensure!(counts.await.into_iter().sum::<Result<f64>>()? > 0.0, "no node exports the alarm");
    stop_node(context, outdated, ISOLATED_SHUTDOWN_TIMEOUT).await?;
    drop(refusal);
    let full_disk = context.fill_disk(outdated);
    start_node(context, outdated, Release::Current)?;
    context.wait_until_listening(outdated).await?;
    drop(full_disk);
    context.wait_until_recovered().await?;
    ensure!(get_node_id(context, outdated).await? == node_id, "node {outdated} has a new id");
    Ok(())
}
