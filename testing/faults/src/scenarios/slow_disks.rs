//! The fsyncs of all nodes are slow at once, as on one busy storage system.
//! FUSE locks a file or directory during its fsync, so writes and renames stall too.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tokio::time::Instant;

use crate::context::{Context, sleep_seconds};

const SLOW_SYNC_DELAY: Duration = Duration::from_secs(3);
/// The longest stall that 16 concurrent cases have caused on one disk.
const STALLED_SYNC_DELAY: Duration = Duration::from_secs(12);

/// No read fails while the load pushes and retracts. Then every node serves a retraction before any has stored it.
pub async fn delay_syncs(context: &Context) -> Result<()> {
    let nodes = context.list_nodes();
    let pushes = [context.publish_push(&nodes).await?, context.publish_push(&nodes).await?];
    let retractions = pushes.map(|push| push.to_retraction());
    let delay = context.delay_syncs(SLOW_SYNC_DELAY);
    let end_time = Instant::now() + 5 * SLOW_SYNC_DELAY;
    tokio::try_join!(
        context.publish_write(&retractions[0], &nodes),
        context.require_successful_reads(end_time),
    )?;
    drop(delay);
    context.stop_load().await?;
    context.wait_until_recovered().await?;
    // The last versions' fsyncs end.
    sleep_seconds(SLOW_SYNC_DELAY.as_secs_f64()).await;

    let delay = context.delay_syncs(STALLED_SYNC_DELAY);
    let end_time = Instant::now() + STALLED_SYNC_DELAY;
    let require_publication = async |node: usize| {
        context.wait_until_published(&retractions[1], &[node]).await?;
        ensure!(Instant::now() < end_time, "node {node} has waited for its fsync");
        Ok(())
    };
    tokio::try_join!(
        context.save_write(&retractions[1], nodes[0]),
        try_join_all(nodes.iter().copied().map(require_publication)),
        context.require_successful_reads(end_time),
    )?;
    drop(delay);
    context.wait_until_recovered().await
}
