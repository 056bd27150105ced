//! The payload bytes that pass between regions.

use anyhow::{Context as _, Result};

use super::Setup;
use crate::context::Context;

const RECEIVED_METRIC: &str = "cross_region_payload_bytes_total{direction=\"received\"}";
const PUSH_COUNT: usize = 12;
/// If every node fetched from the other region, the ratio would be 4.
const MAX_INGRESS_RATIO: f64 = 1.5;

pub fn configure_setup(setup: &mut Setup) {
    setup.cluster.region_count = 2;
}

async fn count_received_bytes(context: &Context) -> Result<f64> {
    let mut byte_count = 0.0;
    for node in context.list_nodes() {
        byte_count += context.get_metric(node, RECEIVED_METRIC).await?;
    }
    Ok(byte_count)
}

/// Each payload enters the other region about once, when it is pushed and when a partition heals.
pub async fn measure_region_ingress(context: &Context) -> Result<()> {
    context.stop_load().await?;
    context.wait_until_recovered().await?;
    let addresses = &context.get_client().fleet.nodes;
    let is_near = |&node: &usize| addresses[node].region == addresses[0].region;
    let (near, far): (Vec<_>, Vec<_>) = context.list_nodes().into_iter().partition(is_near);
    for is_partitioned in [false, true] {
        let initial_count = count_received_bytes(context).await?;
        let firewall =
            is_partitioned.then(|| context.partition_nodes(&[&near, &far])).transpose()?;
        let mut pushed_size = 0;
        for &node in near.iter().cycle().take(PUSH_COUNT) {
            let push = context.prepare_push().await?;
            context.save_write(&push, node).await?;
            pushed_size += push.body.len();
        }
        firewall.map(|firewall| firewall.heal_network()).transpose()?;
        context.wait_until_recovered().await.context("the pushes did not spread")?;
        let ratio = (count_received_bytes(context).await? - initial_count) / pushed_size as f64;
        let description = format!("the ingress ratio is {ratio:.2}; partitioned: {is_partitioned}");
        context.log_step(&description);
        context.require((0.5..MAX_INGRESS_RATIO).contains(&ratio), || description);
    }
    Ok(())
}
