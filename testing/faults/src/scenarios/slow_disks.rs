//! The fsyncs of all nodes stall at once, as on one busy storage system. FUSE locks a file or a directory
//! during its fsync, so some writes stall too. The history records no fault, so no check is excused.

use std::time::Duration;

use anyhow::Result;
use tokio::time::Instant;

use crate::context::Context;

const SHORT_STALL_TIME: Duration = Duration::from_secs(3);
/// The longest stall that 16 concurrent cases have caused on one disk.
const LONG_STALL_TIME: Duration = Duration::from_secs(12);
/// Reads are also checked for this long after a stall, while its writes are published.
const RECOVERY_TIME: Duration = Duration::from_secs(3);

/// Returns when the stall ends.
fn stall_all_disks(context: &Context, duration: Duration) -> Instant {
    context.log_step(format!("stall the fsyncs of every node for {duration:?}"));
    let end_time = Instant::now() + duration;
    context.disks.iter().for_each(|disk| disk.stall_syncs(end_time.into_std()));
    end_time
}

/// No read fails while a retraction and the load wait for the disks.
pub async fn stall_syncs(context: &Context) -> Result<()> {
    let nodes = context.list_nodes();
    for duration in [SHORT_STALL_TIME, LONG_STALL_TIME] {
        let retraction = context.publish_push(&nodes).await?.to_retraction();
        let end_time = stall_all_disks(context, duration);
        tokio::try_join!(
            context.publish_write(&retraction, &nodes),
            context.require_successful_reads(end_time + RECOVERY_TIME),
        )?;
    }
    context.wait_until_recovered().await
}
