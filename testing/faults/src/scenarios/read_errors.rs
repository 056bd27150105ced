//! Reads that fail for a while, although every stored byte is intact.

use anyhow::{Result, ensure};

use crate::context::{Context, sleep_seconds};

/// All 3 nodes lose power, and start while their shared storage fails the reads of one file. The record log
/// stays unreadable for longer than a start repeats a read, so each node starts without a record.
pub async fn fail_reads_at_start(context: &Context) -> Result<()> {
    let nodes = context.shuffle_nodes();
    let faults = [("records.log", 20.0), ("members", 3.0), ("node-id", 3.0)];
    for &(name, duration) in context.select_by_suite(&faults[..1], &faults) {
        let push = context.publish_push(&nodes).await?;
        context.publish_write(&push.to_retraction(), &nodes).await?;
        context.cut_power(&nodes, 0.0)?;
        let count_failed_reads = || context.disks[nodes[0]].get_counters().failed_reads;
        let previous_count = count_failed_reads();
        let faults = nodes.iter().map(|&node| context.fail_reads(node, name));
        let faults = faults.collect::<Result<Vec<_>>>()?;
        context.start_nodes(&nodes)?;
        sleep_seconds(duration).await;
        ensure!(count_failed_reads() > previous_count, "precondition: no read of {name} failed");
        drop(faults);
        context.wait_until_recovered().await?;
    }
    context.publish_push(&nodes).await.map(drop)
}
