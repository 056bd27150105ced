//! Only retractions that outpace its merges stop a node from publishing. The assertions count versions, and so do not depend on
//! the machine's speed.

use std::{collections::BTreeSet, fs, time::Duration};

use anyhow::{Context as _, Result, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use mergemesh_harness::{
    client::PreparedWrite, deltas::DeltaKey, load::wait_until, record::WriteKind,
};
use reqwest::StatusCode;
use tokio::time::{Instant, sleep, sleep_until};

use super::Setup;
use crate::{
    context::{Context, sleep_seconds},
    network::Firewall,
    requests::{PROGRESS_TIMEOUT, has_error_code, is_acknowledged},
};

const RETRACTIONS_PER_MERGE: u32 = 4;
/// A node withdraws a version at the first discarded job after this time and two merges.
const MIN_OUTPACED_TIME: Duration = Duration::from_secs(3);
/// Allows for a machine that runs other cases at the same time.
const SCHEDULING_MARGIN: Duration = Duration::from_secs(3);

/// Runs `save` while the first 3 of `nodes` are partitioned from the others. Then only the first 2
/// are, and the third takes the write's records to the other side, but no payload.
pub async fn separate_payload_from_record<'a>(
    context: &'a Context,
    nodes: &[usize],
    save: impl AsyncFnOnce() -> Result<()>,
) -> Result<Firewall<'a>> {
    let (holders, reachable) = nodes.split_at(2);
    let first_firewall = context.partition_nodes(&[&nodes[..3], &nodes[3..]])?;
    save().await?;
    context.change_disk(reachable[0], |directory| {
        let paths = ["payloads", "pools"].map(|name| directory.join(name));
        Ok(paths.iter().filter(|path| path.exists()).try_for_each(fs::remove_dir_all)?)
    })?;
    let firewall = context.partition_nodes(&[holders, reachable])?;
    drop(first_firewall);
    context.start_nodes(&reachable[..1]).map(|()| firewall)
}

/// The fleet has the record of a push, and the only two nodes with its payload are unreachable.
pub async fn withhold_payload(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let reachable = &nodes[2..];
    let earlier_push = context.publish_push(&nodes).await?;
    let withheld = context.prepare_push().await?;
    let save = async || context.save_write(&withheld, nodes[0]).await.map(drop);
    let firewall = separate_payload_from_record(context, &nodes, save).await?;

    let require_withheld = async |node: usize| {
        let state = context.get_state(&withheld, node).await?;
        let is_withheld = state.as_deref() == Some("pending")
            && !context.has_payload(&withheld, node).await?
            && !context.is_served(&withheld, node).await?;
        ensure!(is_withheld, "precondition: node {node} serves or holds the {state:?} push");
        Ok(())
    };
    for &node in reachable {
        wait_until(PROGRESS_TIMEOUT, || require_withheld(node)).await?;
    }
    context.publish_write(&earlier_push.to_retraction(), reachable).await?;
    for _ in 0..context.select_by_suite(1, 10) {
        let push = context.publish_push(reachable).await?;
        context.publish_write(&push.to_retraction(), reachable).await?;
        sleep_seconds(1.0).await;
    }
    try_join_all(reachable.iter().map(|&node| require_withheld(node))).await?;
    firewall.heal_network()?;
    context.wait_until_published(&withheld, &nodes).await
}

async fn prepare_small_pushes(context: &Context, count: usize) -> Result<Vec<PreparedWrite>> {
    let prepare = |_| context.get_client().prepare_push(context.create_delta_key(DeltaKey::Small));
    stream::iter(0..count).then(prepare).try_collect().await
}

async fn list_sequences(context: &Context) -> Result<Vec<u64>> {
    let get_sequence =
        async |node| Ok(context.get_client().fleet.get_version(node).await?.sequence);
    try_join_all(context.list_nodes().into_iter().map(get_sequence)).await
}

/// Repeats `write` until it is acknowledged, or until it is a push that its retraction has overtaken.
/// The checker accepts `retracted` only after that retraction has been sent.
async fn complete_write(context: &Context, write: &PreparedWrite, node: usize) -> Result<()> {
    wait_until(PROGRESS_TIMEOUT, || async {
        let response = context.send_write(write, node).await;
        let is_final = is_acknowledged(&response)
            || write.kind == WriteKind::Push && has_error_code(&response, "retracted");
        ensure!(is_final, "node {node} answered a {:?} with {response:?}", write.kind);
        Ok(())
    })
    .await
}

/// Starts one of `writes` every `interval`, in open loop.
async fn send_stream(
    context: &Context,
    writes: &[PreparedWrite],
    interval: Duration,
) -> Result<()> {
    let (start, node_count) = (Instant::now(), context.setup.cluster.node_count);
    let sends = writes.iter().zip(0..).map(async |(write, index)| {
        sleep_until(start + interval * index).await;
        complete_write(context, write, index as usize % node_count).await
    });
    try_join_all(sends).await.map(drop)
}

/// Like [`send_stream`]. Every node must publish in each quarter of that time.
async fn require_publications(
    context: &Context,
    writes: &[PreparedWrite],
    interval: Duration,
) -> Result<()> {
    let watch_sequences = async {
        let mut previous = list_sequences(context).await?;
        for quarter in 1..=4 {
            sleep(interval * writes.len() as u32 / 4).await;
            let current = list_sequences(context).await?;
            context.log_step(format!("sequences after quarter {quarter}: {current:?}"));
            for (node, (before, after)) in previous.iter().zip(&current).enumerate() {
                context.require(after > before, || {
                    format!("node {node} published nothing in quarter {quarter} of the writes")
                });
            }
            previous = current;
        }
        Ok(())
    };
    tokio::try_join!(send_stream(context, writes, interval), watch_sequences).map(drop)
}

/// Adds 25 pushes and 25 retractions a second to the load, so that writes are always in flight.
pub async fn write_steadily(context: &Context) -> Result<()> {
    const LIFETIME_IN_PUSHES: usize = 25;
    let pushes = prepare_small_pushes(context, 750).await?;
    let mut writes = pushes[..LIFETIME_IN_PUSHES].to_vec();
    for (push, earlier_push) in pushes[LIFETIME_IN_PUSHES..].iter().zip(&pushes) {
        writes.extend([push.clone(), earlier_push.to_retraction()]);
    }
    require_publications(context, &writes, Duration::from_millis(20)).await?;
    context.wait_until_recovered().await
}

/// With `redraw`, every version rereads the whole set, so a merge stays slow whatever is cached.
pub fn configure_slow_merges(setup: &mut Setup) {
    (setup.cluster.node_count, setup.cluster.region_count) = (4, 2);
    setup.cluster.node_arguments.extend(["--merge-threads".into(), "1".into()]);
    let workload = &mut setup.options.workload;
    (workload.recipe.strategy, workload.recipe.mask) = ("dare_ties".into(), Some("redraw".into()));
    (workload.delta_size, workload.live_count) = (4_000_000, 80);
}

/// Returns the sequence of the version that `node` serves, or `None` if it has withdrawn it.
async fn get_served_sequence(context: &Context, node: usize) -> Result<Option<u64>> {
    let path = context.get_client().fleet.format_pool_path("/version");
    let response = context.send_read(node, &path).await?;
    if response.status() == StatusCode::SERVICE_UNAVAILABLE {
        return Ok(None);
    }
    let body: serde_json::Value = response.error_for_status()?.json().await?;
    body["sequence"].as_u64().map(Some).context("the version has no sequence")
}

/// Polls `node` until `end`, while retractions arrive. It must not keep one version for all that time.
/// Returns whether it was seen withdrawn, and unready for that reason.
async fn watch_outpaced_node(context: &Context, node: usize, end: Instant) -> Result<bool> {
    let (mut sequences, mut is_outpaced) = (BTreeSet::new(), false);
    while Instant::now() < end {
        let sequence = get_served_sequence(context, node).await?;
        sequences.insert(sequence);
        if sequence.is_none() && !is_outpaced {
            let readiness = context.send_read(node, "/readyz").await?;
            is_outpaced = !readiness.status().is_success()
                && readiness.text().await?.contains("retractions arrive faster");
        }
        sleep_seconds(0.05).await;
    }
    context.require(sequences.len() > 1, || {
        format!("node {node} answered with {sequences:?} throughout a stream of retractions")
    });
    Ok(is_outpaced)
}

/// The retractions have just ended. `node` may discard the merge that is running, and must publish the next.
async fn require_publication_in_gap(
    context: &Context,
    node: usize,
    retractions: &[PreparedWrite],
    merge_time: Duration,
) -> Result<()> {
    let count_complete_merges = async || {
        // The order of the reads keeps a concurrent cancellation from raising the difference.
        let merge_count = context.get_metric(node, "merges_total").await?;
        anyhow::Ok(merge_count - context.get_metric(node, "cancelled_merges_total").await?)
    };
    let start = Instant::now();
    let cancelled_count = context.get_metric(node, "cancelled_merges_total").await?;
    let initial_count = context.get_metric(node, "merges_total").await? - cancelled_count;
    let retracted_ids = BTreeSet::from_iter(retractions.iter().map(|it| it.get_contribution_id()));
    wait_until(PROGRESS_TIMEOUT, || async {
        let manifest = context.get_client().fleet.get_manifest(node).await?;
        let mut ids = manifest.contributions.iter().map(|entry| &entry.contribution_id);
        ensure!(!ids.any(|id| retracted_ids.contains(id)), "node {node} serves a retracted id");
        Ok(())
    })
    .await?;
    let (delay, merge_count) = (start.elapsed(), count_complete_merges().await? - initial_count);
    context.require(merge_count <= 2.0 && delay <= 2 * merge_time + SCHEDULING_MARGIN, || {
        format!(
            "node {node} published {delay:?} and {merge_count} merges after the last retraction"
        )
    });
    wait_until(SCHEDULING_MARGIN, || async {
        anyhow::Ok(context.send_read(node, "/readyz").await?.error_for_status().map(drop)?)
    })
    .await
}

/// Each merge contains contributions that are retracted before it ends. During each stream of
/// retractions the nodes withdraw the pool and are not ready, and after it they publish.
pub async fn retract_faster_than_merges(context: &Context) -> Result<()> {
    context.stop_load().await?;
    let pushes = prepare_small_pushes(context, 400).await?;
    let (probes, pushes) = pushes.split_at(3);
    let saves = stream::iter(pushes).map(|push| context.save_write(push, 0));
    saves.buffer_unordered(16).try_collect::<Vec<_>>().await?;
    let (mut merge_time, mut max_merge_time) = (Duration::MAX, Duration::ZERO);
    for probe in probes {
        context.run.wait_until_converged(PROGRESS_TIMEOUT).await?;
        let version = context.run.get_served_version(0);
        context.save_write(probe, 0).await?;
        let start = Instant::now();
        while context.run.get_served_version(0) == version && start.elapsed() < PROGRESS_TIMEOUT {
            sleep_seconds(0.001).await;
        }
        merge_time = merge_time.min(start.elapsed());
        max_merge_time = max_merge_time.max(start.elapsed());
    }
    context.log_step(format!("the fastest of 3 merges took {merge_time:?}"));
    let interval = merge_time / RETRACTIONS_PER_MERGE;
    let count_streams = |merge_time: Duration| {
        let min_duration = MIN_OUTPACED_TIME + 3 * merge_time + SCHEDULING_MARGIN;
        pushes.len() / min_duration.div_duration_f64(interval).ceil() as usize
    };
    let (is_slow, stream_count) =
        (count_streams(merge_time) > 0, count_streams(max_merge_time).clamp(1, 4));
    ensure!(is_slow, "precondition: a merge takes {merge_time:?}, too little to outpace it");

    let retractions: Vec<_> = pushes.iter().map(PreparedWrite::to_retraction).collect();
    let sequence = list_sequences(context).await?[0];
    let nodes = context.list_nodes();
    let mut outpaced_count = 0;
    for stream in retractions.chunks(retractions.len().div_ceil(stream_count)) {
        let end = Instant::now() + interval * stream.len() as u32;
        let watches =
            try_join_all(nodes.iter().map(|&node| watch_outpaced_node(context, node, end)));
        let ((), outcomes) = tokio::try_join!(send_stream(context, stream, interval), watches)?;
        context.log_step(format!("withdrawn and unready, by node: {outcomes:?}"));
        outpaced_count += outcomes.into_iter().filter(|is_outpaced| *is_outpaced).count();
        let require = |&node| require_publication_in_gap(context, node, stream, max_merge_time);
        try_join_all(nodes.iter().map(require)).await?;
    }
    // A node publishes instead if a busy machine leaves gaps in the stream.
    context.require(outpaced_count > 0, || "no node was withdrawn and unready".to_owned());
    context.wait_until_recovered().await?;
    let version_count = list_sequences(context).await?[0] - sequence;
    ensure!(
        version_count * 2 < retractions.len() as u64,
        "precondition: {version_count} versions kept up with {} retractions",
        retractions.len()
    );
    Ok(())
}
