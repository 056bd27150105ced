//! Killed, paused and restarted processes.

use std::time::{Duration, Instant};

use anyhow::Result;

use crate::context::{Context, sleep_seconds};

/// The documented 10 s for requests in progress, and time to exit.
pub const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(15);

/// Kills 1, 3 and then 5 of 8 nodes for a while, and finally one for good.
pub async fn kill_nodes(context: &Context) -> Result<()> {
    for victim_count in [1, 3, 5] {
        let nodes = context.shuffle_nodes();
        let (victims, others) = nodes.split_at(victim_count);
        context.kill_nodes(victims)?;
        context.publish_push(others).await?;
        context.sleep_randomly(3.0..10.0).await;
        context.start_nodes(victims)?;
        context.wait_until_recovered().await?;
    }
    let nodes = context.shuffle_nodes();
    context.kill_nodes(&nodes[..1])?;
    context.publish_push(&nodes[1..]).await.map(drop)
}

/// The pauses range from shorter than a failure detector needs to longer than the HTTP timeouts.
pub async fn pause_nodes(context: &Context) -> Result<()> {
    for (victim_count, seconds) in [(1, 1.0), (5, 6.0), (2, 65.0)] {
        let (nodes, cluster) = (context.shuffle_nodes(), context.get_cluster());
        let (victims, others) = nodes.split_at(victim_count);
        let push = context.publish_push(&nodes).await?;
        context.log_step(format!("pause {victims:?} for {seconds} s"));
        victims.iter().try_for_each(|&node| cluster.pause_node(node))?;
        context.publish_write(&push.to_retraction(), others).await?;
        context.publish_push(others).await?;
        sleep_seconds(seconds).await;
        victims.iter().try_for_each(|&node| cluster.resume_node(node))?;
        context.wait_until_recovered().await?;
    }
    Ok(())
}

/// A rolling restart with SIGTERM.
pub async fn restart_each_node(context: &Context) -> Result<()> {
    for node in context.shuffle_nodes() {
        context.sleep_randomly(1.0..3.0).await;
        let status = context.get_cluster().terminate_node(node, SHUTDOWN_TIMEOUT).await?;
        context.require(status.success(), || format!("SIGTERM ended node {node} with {status}"));
        context.start_nodes(&[node])?;
        context.wait_until_recovered().await?;
    }
    Ok(())
}

/// Kills all nodes at once, and starts them at once or one by one.
pub async fn restart_all_nodes(context: &Context) -> Result<()> {
    for max_delay in [0.001, 0.5, 3.0] {
        context.sleep_randomly(2.0..5.0).await;
        let nodes = context.shuffle_nodes();
        context.save_write(&context.prepare_push().await?, nodes[0]).await?;
        context.kill_nodes(&nodes)?;
        for node in context.shuffle_nodes() {
            context.sleep_randomly(0.0..max_delay).await;
            context.start_nodes(&[node])?;
        }
        context.wait_until_recovered().await?;
    }
    Ok(())
}

/// Stops and starts up to 3 nodes at a time, so often that many stops interrupt a start.
pub async fn stop_repeatedly(
    context: &Context,
    stop_nodes: impl Fn(&[usize]) -> Result<()>,
) -> Result<()> {
    let (start, seconds) = (Instant::now(), context.select_by_suite(10, 45));
    while start.elapsed().as_secs() < seconds {
        let victims = &context.shuffle_nodes()[..context.draw_value(1..=3)];
        stop_nodes(victims)?;
        context.sleep_randomly(0.0..0.1).await;
        context.start_nodes(victims)?;
        let max_delay = [0.01, 0.1, 1.0][context.draw_value(0..3_usize)];
        context.sleep_randomly(0.0..max_delay).await;
    }
    context.wait_until_recovered().await
}

pub async fn kill_at_random_instants(context: &Context) -> Result<()> {
    stop_repeatedly(context, |nodes| context.kill_nodes(nodes)).await
}
