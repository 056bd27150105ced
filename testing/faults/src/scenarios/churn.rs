//! Machines come and go. Two thirds of the nodes are ephemeral.

use std::{cell::Cell, collections::BTreeSet, time::Duration};

use anyhow::{Context as _, Result, ensure};
use futures::future::try_join_all;
use mergemesh_harness::{
    client::PreparedWrite, command::run_command, load::wait_until, record::Response,
};
use rand::{RngExt, rngs::Xoshiro256PlusPlus};
use serde_json::Value;
use tokio::time::{Instant, sleep_until};

use super::Setup;
use crate::{
    api::get_reply,
    context::{Context, sleep_seconds},
    requests::{PROGRESS_TIMEOUT, has_error_code, is_acknowledged},
};

const ROUND_DURATION: Duration = Duration::from_secs(60);
/// `TimeoutStopSec` of the systemd unit.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(30);
/// A write outlasts the loss of 2 of its replicas.
const MAX_KILLED_REPLICA_COUNT: usize = 2;
const MAX_FAILOVER_COUNT: usize = 10;

fn read_count_variable(name: &str, default_count: usize) -> usize {
    let parse_count = |text: String| {
        text.parse().unwrap_or_else(|_| panic!("{name} must be a count, got {text:?}"))
    };
    std::env::var(name).map_or(default_count, parse_count)
}

pub fn configure_setup(setup: &mut Setup) {
    setup.cluster.node_count = read_count_variable("CHURN_NODE_COUNT", 30);
    let workload = &mut setup.options.workload;
    (workload.delta_size, workload.tensor_count) = (64_000, 20);
}

fn is_ephemeral(context: &Context, node: usize) -> bool {
    node >= context.setup.cluster.node_count / 3
}

async fn get_node_id(context: &Context, node: usize) -> Result<String> {
    Ok(context.get_client().fleet.get_status(node).await?.node_id.to_string())
}

/// Returns the node ids that the fleet status of `node` lists.
async fn list_member_ids(context: &Context, node: usize) -> Result<BTreeSet<String>> {
    let reply = get_reply(&context.get_client().fleet, node, "/v1/fleet").await?;
    let nodes = reply.body["nodes"].as_array().with_context(|| format!("got {reply:?}"))?;
    Ok(nodes.iter().filter_map(|it| it["node_id"].as_str()).map(str::to_owned).collect())
}

/// Starts `nodes` with empty disks, and waits until they are ready.
async fn start_replacements(context: &Context, nodes: &[usize]) -> Result<()> {
    context.wipe_disks(nodes)?;
    let start_time = Instant::now();
    for &node in nodes {
        let mut command = context.get_cluster().build_node_command(node);
        command.args(is_ephemeral(context, node).then_some("--ephemeral"));
        context.get_cluster().start_node_with(node, command)?;
    }
    context.wait_for_replies(nodes, "/readyz", |reply| reply.is_success()).await?;
    context.log_step(format!("{nodes:?} are ready after {:.1?}", start_time.elapsed()));
    context.wait_until_recovered().await
}

async fn terminate_nodes(context: &Context, nodes: &[usize]) -> Result<()> {
    context.log_step(format!("terminate {nodes:?}"));
    let exits = nodes.iter().map(|&it| context.get_cluster().terminate_node(it, SHUTDOWN_TIMEOUT));
    let statuses = try_join_all(exits).await?;
    ensure!(statuses.iter().all(|it| it.success()), "SIGTERM ended {nodes:?} with {statuses:?}");
    Ok(())
}

async fn remove_members(context: &Context, node: usize, node_ids: Vec<String>) -> Result<Value> {
    let mut command = context.build_product_command(&["fleet", "remove"]);
    command.args(node_ids).env("MERGEMESH_TOKEN", context.create_token()?.0);
    command.env("MERGEMESH_URL", &context.get_cluster().list_nodes()[node].url);
    let output = tokio::task::spawn_blocking(move || run_command(&mut command)).await??;
    Ok(serde_json::from_str(&output)?)
}

async fn replace_tenth(context: &Context, round_index: usize) -> Result<()> {
    let (nodes, node_count) = (context.shuffle_nodes(), context.setup.cluster.node_count);
    let (victims, other) = (&nodes[..node_count / 10], nodes[node_count - 1]);
    let (mut killed, mut terminated) = (Vec::new(), Vec::new());
    for &node in victims {
        let replica_count = killed.iter().filter(|it| !is_ephemeral(context, **it)).count();
        let is_killed = killed.len() < (victims.len() + round_index % 2) / 2
            && (is_ephemeral(context, node) || replica_count < MAX_KILLED_REPLICA_COUNT);
        if is_killed { &mut killed } else { &mut terminated }.push(node);
    }
    let killed_ids = try_join_all(killed.iter().map(|&it| get_node_id(context, it))).await?;
    let leaving = terminated.iter().filter(|it| is_ephemeral(context, **it));
    let leaving_ids = try_join_all(leaving.map(|&it| get_node_id(context, it))).await?;
    context.kill_nodes(&killed)?;
    terminate_nodes(context, &terminated).await?;
    // A successor at the same address would hide a node that has not removed itself.
    wait_until(PROGRESS_TIMEOUT, || async {
        let member_ids = list_member_ids(context, other).await?;
        ensure!(
            leaving_ids.iter().all(|id| !member_ids.contains(id)),
            "one of {leaving_ids:?} is listed"
        );
        Ok(())
    })
    .await?;
    start_replacements(context, victims).await?;
    let output = remove_members(context, other, killed_ids).await?;
    context.log_step(format!("fleet remove: {}", output["removed"]));
    wait_until(PROGRESS_TIMEOUT, || async {
        let member_count = list_member_ids(context, other).await?.len();
        ensure!(member_count == node_count, "node {other} lists {member_count} members");
        Ok(())
    })
    .await
}

/// Like a client, it tries another node only if the entry node is stopped, stopping or starting.
async fn save_with_failover(
    context: &Context,
    write: &PreparedWrite,
    rng: &mut Xoshiro256PlusPlus,
) -> Result<()> {
    for _ in 0..MAX_FAILOVER_COUNT {
        let node = rng.random_range(0..context.setup.cluster.node_count);
        let response = context.send_write(write, node).await;
        if is_acknowledged(&response) {
            let replicas = context.get_client().find_replica_nodes(&response);
            ensure!(
                replicas.iter().all(|it| !is_ephemeral(context, *it)),
                "one of the replicas {replicas:?} is ephemeral"
            );
            return Ok(());
        }
        let is_unavailable = matches!(response, Response::NotConnected | Response::Interrupted(_))
            || has_error_code(&response, "catching_up");
        ensure!(is_unavailable, "node {node} answered a {:?} with {response:?}", write.kind);
    }
    anyhow::bail!("{MAX_FAILOVER_COUNT} entry nodes were unavailable")
}

/// Retracts every second push. The checker accepts a refusal of the background load, and this does not.
async fn write_until(context: &Context, is_finished: &Cell<bool>) -> Result<()> {
    let (rng, mut push_count) = (&mut context.fork_rng(), 0);
    while !is_finished.get() {
        let push = context.prepare_push().await?;
        save_with_failover(context, &push, rng).await?;
        sleep_seconds(0.5).await;
        push_count += 1;
        if push_count % 2 == 0 {
            save_with_failover(context, &push.to_retraction(), rng).await?;
        }
    }
    context.log_step(format!("saved all {push_count} pushes and {} retractions", push_count / 2));
    Ok(())
}

/// Replaces a tenth of the nodes each minute, half of them after SIGKILL. No write may fail, and the only
/// manual step is `fleet remove` for the killed nodes. `CHURN_NODE_COUNT` (30) and `CHURN_MINUTES` (10) size it.
pub async fn replace_nodes(context: &Context) -> Result<()> {
    let mut ephemeral_nodes = context.list_nodes();
    ephemeral_nodes.retain(|node| is_ephemeral(context, *node));
    terminate_nodes(context, &ephemeral_nodes).await?;
    start_replacements(context, &ephemeral_nodes).await?;
    let is_finished = Cell::new(false);
    let run_rounds = async {
        for round_index in 0..read_count_variable("CHURN_MINUTES", 10) {
            let end_time = Instant::now() + ROUND_DURATION;
            replace_tenth(context, round_index).await?;
            sleep_until(end_time).await;
        }
        is_finished.set(true);
        Ok(())
    };
    tokio::try_join!(run_rounds, write_until(context, &is_finished))?;
    context.wait_until_recovered().await
}
