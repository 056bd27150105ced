//! No stream of writes stops a node from publishing. The assertions count versions, and so do not depend on
//! the machine's speed.

use std::{collections::BTreeSet, fs, time::Duration};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use mergemesh_harness::{
    client::PreparedWrite, deltas::DeltaKey, load::wait_until, record::WriteKind,
};
use tokio::time::{Instant, sleep, sleep_until};

use super::Setup;
use crate::{
    context::{Context, sleep_seconds},
    network::Firewall,
    requests::{PROGRESS_TIMEOUT, has_error_code, is_acknowledged},
};

const RETRACTIONS_PER_MERGE: u32 = 4;
/// Without a pause, a node withdraws a version at the first discarded job after this time and two merges.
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

/// Polls every node until `end_time`, while retractions arrive. Each must serve the pool, stay ready and publish.
async fn require_service_in_stream(context: &Context, end_time: Instant) -> Result<()> {
    let previous_sequences = list_sequences(context).await?;
    let poll_readiness = async {
        while Instant::now() < end_time {
            for node in context.list_nodes() {
                context.send_read(node, "/readyz").await?.error_for_status()?;
            }
            sleep_seconds(0.05).await;
        }
        Ok(())
    };
    tokio::try_join!(context.require_successful_reads(end_time), poll_readiness)?;
    let sequences = list_sequences(context).await?;
    context.require(sequences.iter().zip(&previous_sequences).all(|(new, old)| new > old), || {
        format!("a stream of retractions took the sequences from {previous_sequences:?} to {sequences:?}")
    });
    Ok(())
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

/// Each merge contains contributions that are retracted before it ends, unless the nodes pause the
/// retractions. They serve and publish during each stream, and promptly after it.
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
    for stream in retractions.chunks(retractions.len().div_ceil(stream_count)) {
        let end = Instant::now() + interval * stream.len() as u32;
        tokio::try_join!(
            send_stream(context, stream, interval),
            require_service_in_stream(context, end)
        )?;
        let require = |&node| require_publication_in_gap(context, node, stream, max_merge_time);
        try_join_all(nodes.iter().map(require)).await?;
    }
    context.wait_until_recovered().await?;
    let version_count = list_sequences(context).await?[0] - sequence;
    ensure!(
        version_count * 2 < retractions.len() as u64,
        "precondition: {version_count} versions kept up with {} retractions",
        retractions.len()
    );
    Ok(())
}
