//! Which nodes count as members and replicas.

use std::{
    path::Path,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, ensure};
use bytes::Bytes;
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
};
use mergemesh_harness::{
    client::PreparedWrite,
    cluster::spawn_child,
    command::run_command,
    deltas::DeltaKey,
    faults::FaultKind,
    load::wait_until,
    product::{build_command, generate_cluster_key},
};
use mergemesh_types::defects::Defect;
use reqwest::{Body, Method};

use super::Setup;
use crate::{
    api::send_request,
    context::{Context, sleep_seconds},
    requests::{PROGRESS_TIMEOUT, has_error_code},
    storage::list_files,
};

const REFUSAL_LIMIT: Duration = Duration::from_secs(5);

/// Sends a push and `retraction` through each of `nodes`. The pushes are small, so that the
/// upload takes no time. The checker verifies that none of the writes ever appears.
async fn require_refusals(
    context: &Context,
    nodes: &[usize],
    retraction: &PreparedWrite,
    allowed_codes: &[&str],
) -> Result<()> {
    let push = context.get_client().prepare_push(context.create_delta_key(DeltaKey::Small)).await?;
    let requests = nodes.iter().flat_map(|&node| [(node, &push), (node, retraction)]);
    let require_refusal = async |(node, write): (usize, &PreparedWrite)| {
        let start = Instant::now();
        let (response, duration) = (context.send_write(write, node).await, start.elapsed());
        let is_refused = allowed_codes.iter().any(|code| has_error_code(&response, code));
        context.require(is_refused && duration <= REFUSAL_LIMIT, || {
            format!("node {node} answered a {:?} after {duration:?} with {response:?}", write.kind)
        });
    };
    join_all(requests.map(require_refusal)).await;
    Ok(())
}

/// Two nodes are left, or one. They refuse before and after they can have noticed that.
pub async fn refuse_without_quorum(context: &Context) -> Result<()> {
    let all_faults = [("partition", 2), ("kill", 2), ("pause", 2), ("partition", 1)];
    for &(fault, remaining_count) in context.select_by_suite(&all_faults[..1], &all_faults) {
        let (nodes, cluster) = (context.shuffle_nodes(), context.get_cluster());
        let (remaining, others) = nodes.split_at(remaining_count);
        let retraction = context.publish_push(&nodes).await?.to_retraction();
        let mut firewall = None;
        match fault {
            "partition" => firewall = Some(context.partition_nodes(&[remaining, others])?),
            "kill" => context.kill_nodes(others)?,
            _ => others.iter().try_for_each(|&node| cluster.pause_node(node))?,
        }
        for _ in 0..context.select_by_suite(2, 3) {
            require_refusals(context, remaining, &retraction, &["refused"]).await?;
            sleep_seconds(1.5).await;
        }
        match fault {
            "partition" => drop(firewall),
            "kill" => context.start_nodes(others)?,
            _ => others.iter().try_for_each(|&node| cluster.resume_node(node))?,
        }
        context.wait_until_recovered().await?;
    }
    Ok(())
}

/// Sends a push whose body takes `upload_time`, and returns the time to its refusal.
async fn measure_upload_refusal(
    context: &Context,
    node: usize,
    upload_time: Duration,
) -> Result<Duration> {
    const PIECE_COUNT: usize = 20;
    let (body, fleet) = (context.prepare_push().await?.body, &context.get_client().fleet);
    let pieces: Vec<_> =
        body.chunks(body.len().div_ceil(PIECE_COUNT)).map(<[u8]>::to_vec).collect();
    let stream = futures::stream::iter(pieces).then(move |piece| async move {
        tokio::time::sleep(upload_time / PIECE_COUNT as u32).await;
        std::io::Result::Ok(piece)
    });
    let request =
        fleet.build_request(Method::POST, node, &fleet.format_pool_path("/contributions"), None);
    let start = Instant::now();
    let response = request.body(Body::wrap_stream(stream)).timeout(PROGRESS_TIMEOUT).send().await?;
    let (duration, text) = (start.elapsed(), response.text().await?);
    ensure!(text.contains(r#""refused""#), "node {node} answered a slow upload with {text}");
    Ok(duration)
}

/// The 5 s include the upload, also while the silent links are still open.
pub async fn refuse_slow_uploads(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let (remaining, others) = nodes.split_at(2);
    let firewall = context.partition_nodes(&[remaining, others])?;
    let require_refusal = async |seconds| {
        let duration =
            measure_upload_refusal(context, remaining[0], Duration::from_secs(seconds)).await?;
        context.require(duration <= REFUSAL_LIMIT, || {
            format!("an upload of {seconds} s was refused after {duration:?}")
        });
        anyhow::Ok(())
    };
    try_join_all([1, 3, 20].map(require_refusal)).await?;
    drop(firewall);
    context.wait_until_recovered().await
}

/// The 5 s include a refresh that has its answers before the quorum's loss, and waits for silent peers.
pub async fn refuse_after_refresh(context: &Context) -> Result<()> {
    context.stop_load().await?;
    context.wait_until_recovered().await?;
    let (nodes, cluster, fleet) =
        (context.list_nodes(), context.get_cluster(), &context.get_client().fleet);
    // A pinned version needs no confirmation, whose timeout would refuse the promotion first.
    let path = fleet.format_pool_path("/channels/early");
    let version = context.save_request(0, Method::POST, &path, Bytes::new()).await?;
    let suffix = format!("/channels/late?version={}", version.get_string("set_digest")?);
    let path = fleet.format_pool_path(&suffix);
    let pause_nodes = |nodes: &[usize]| nodes.iter().try_for_each(|&node| cluster.pause_node(node));
    pause_nodes(&nodes[5..])?;
    let end_quorum = async {
        sleep_seconds(0.2).await;
        pause_nodes(&nodes[1..5]).map(|()| Instant::now())
    };
    let promotion = send_request(fleet, 0, Method::POST, &path, Bytes::new());
    let (reply, loss_time) = tokio::try_join!(promotion, end_quorum)?;
    let duration = loss_time.elapsed();
    context.require(reply.has_error_code("refused") && duration <= REFUSAL_LIMIT, || {
        format!("a promotion got {reply:?}, {duration:?} after the loss of the quorum")
    });
    nodes[1..].iter().try_for_each(|&node| cluster.resume_node(node))?;
    context.wait_until_recovered().await
}

pub fn configure_clone(setup: &mut Setup) {
    (setup.cluster.node_count, setup.cluster.region_count) = (4, 1);
}

/// Returns the command of `node` with the value of one flag replaced.
fn build_changed_command(context: &Context, node: usize, flag: &str, value: &Path) -> Command {
    let original = context.get_cluster().build_node_command(node);
    let mut arguments: Vec<_> = original.get_args().collect();
    let index = arguments.iter().position(|name| *name == flag).expect("the harness sets it");
    arguments[index + 1] = value.as_os_str();
    let mut command = Command::new(original.get_program());
    command.args(arguments).env_clear();
    command
}

/// Node 3 becomes a clone of node 0.
pub async fn clone_disk(context: &Context) -> Result<()> {
    let fleet = &context.get_client().fleet;
    let retraction = context.publish_push(&context.list_nodes()).await?.to_retraction();
    let copy = context.copy_disk(0)?;
    context.wait_until_recovered().await?;
    context.replace_disk(3, &copy)?;
    require_locked_directory(context).await?;
    context.start_nodes(&[3])?;
    context.wait_until_recovered().await?;
    let ids = [fleet.get_status(0).await?.node_id, fleet.get_status(3).await?.node_id];
    ensure!(ids[0] == ids[1], "precondition: the clone has another node id");

    // Three real nodes accept writes, and the checker verifies that they name three ids.
    for node in context.list_nodes() {
        context.save_write(&context.prepare_push().await?, node).await?;
    }
    context.kill_nodes(&[2])?;
    for _ in 0..context.select_by_suite(1, 3) {
        require_refusals(context, &[0, 1, 3], &retraction, &["refused"]).await?;
    }
    // The same holds for a clone that starts now, and has only two nodes to catch up with.
    context.kill_nodes(&[3])?;
    context.start_nodes(&[3])?;
    context.wait_until_listening(3).await?;
    for _ in 0..context.select_by_suite(1, 3) {
        sleep_seconds(1.0).await;
        require_refusals(context, &[0, 1, 3], &retraction, &["refused", "catching_up"]).await?;
    }
    context.start_nodes(&[2])?;
    context.wait_until_recovered().await
}

/// A second process on the data directory of node 0 exits, and says why.
async fn require_locked_directory(context: &Context) -> Result<()> {
    let directory = context.get_cluster().get_data_directory(0);
    let mut command = build_changed_command(context, 3, "--data-dir", &directory);
    command.stderr(Stdio::piped());
    let mut child = spawn_child(command)?;
    let wait_for_exit = || std::future::ready(child.try_wait().ok().flatten().context("it runs"));
    let status = wait_until(PROGRESS_TIMEOUT, wait_for_exit).await;
    let status = status.context("a second process uses the data directory of node 0")?;
    let message = String::from_utf8(child.wait_with_output()?.stderr)?;
    context.require(!status.success() && message.contains(&*directory.to_string_lossy()), || {
        format!("a second process on one data directory ended with {status}: {message:?}")
    });
    Ok(())
}

/// Runs `command` as node 7 on an empty disk. It must get no data, and a seed must log `phrase`.
async fn require_rejection(context: &Context, command: Command, phrase: &str) -> Result<()> {
    let (node, cluster) = (7, context.get_cluster());
    cluster.start_node_with(node, command)?;
    let wait_for_log = |node: usize| {
        wait_until(PROGRESS_TIMEOUT, move || async move {
            let log = context.read_log(node)?;
            let line = log.lines().find(|line| line.contains(phrase));
            context.log_step(line.with_context(|| format!("node {node} did not log {phrase:?}"))?);
            Ok(())
        })
    };
    tokio::try_join!(wait_for_log(0), wait_for_log(node))?;
    context.publish_push(&context.list_other_nodes(&[node])).await?;
    sleep_seconds(context.select_by_suite(1.0, 10.0)).await;
    let status = context.send_read(node, "/readyz").await?.status();
    let payloads = list_files(&cluster.get_data_directory(node).join("payloads"));
    context.require(status == 503 && payloads.is_empty(), || {
        format!("the rejected node answers /readyz with {status}, and holds {payloads:?}")
    });
    Ok(())
}

pub async fn reject_wrong_key(context: &Context) -> Result<()> {
    context.wipe_disks(&[7])?;
    let key_path = context.get_cluster().get_directory().join("other.key");
    let command = build_changed_command(context, 7, "--cluster-key-file", &key_path);
    generate_cluster_key(command.get_program().as_ref(), &key_path)?;
    let fault = context.record_fault(FaultKind::OtherClusterKey(7));
    require_rejection(context, command, "cluster key").await?;
    let retraction = context.publish_push(&context.list_other_nodes(&[7])).await?.to_retraction();
    require_refusals(context, &[7], &retraction, &["unauthenticated"]).await?;
    context.wipe_disks(&[7])?;
    drop(fault);
    context.start_nodes(&[7])?;
    context.wait_until_recovered().await
}

pub async fn reject_wrong_version(context: &Context) -> Result<()> {
    context.wipe_disks(&[7])?;
    let trigger_path = context.enable_defect(7, Defect::OtherProtocolVersion)?;
    require_rejection(context, context.get_cluster().build_node_command(7), "protocol version")
        .await?;
    context.wipe_disks(&[7])?;
    std::fs::remove_file(trigger_path)?;
    context.start_nodes(&[7])?;
    context.wait_until_recovered().await
}

/// Returns the local address of each listening TCP socket and UDP socket of the process `pid`.
fn list_listeners(pid: u32) -> Result<Vec<String>> {
    let sockets = run_command(Command::new("ss").args(["-Hlnptu"]))?;
    let lines = sockets.lines().filter(|line| line.contains(&format!("pid={pid},")));
    Ok(lines.filter_map(|line| Some(line.split_whitespace().nth(4)?.to_owned())).collect())
}

/// A node without `--listen` and `--http-listen` listens only on loopback. The default ports are free,
/// since the case has its own network namespace.
pub async fn listen_on_loopback_by_default(context: &Context) -> Result<()> {
    let cluster = context.get_cluster();
    let mut command = build_command(cluster.build_node_command(0).get_program());
    command.args(["node", "--cluster-key-file"]).arg(cluster.get_key_path());
    command.arg("--data-dir").arg(cluster.get_directory().join("defaults"));
    let mut child = spawn_child(command)?;
    let pid = child.id();
    let listeners = wait_until(PROGRESS_TIMEOUT, || async {
        let listeners = list_listeners(pid)?;
        ensure!(listeners.len() >= 2, "expected a peer and an HTTP listener, found {listeners:?}");
        Ok(listeners)
    });
    let listeners = listeners.await;
    child.kill()?;
    child.wait()?;
    for address in listeners? {
        ensure!(address.starts_with("127.0.0.1:"), "a node listens on {address} by default");
    }
    Ok(())
}
