//! Network partitions. Node i is in region i mod 4.

use anyhow::{Result, ensure};

use super::Setup;
use crate::context::{Context, sleep_seconds};

const REGION_PAIRS: [&[usize]; 2] = [&[0, 4, 1, 5], &[2, 6, 3, 7]];
const REGIONS: [&[usize]; 4] = [&[0, 4], &[1, 5], &[2, 6], &[3, 7]];

/// A floating-point average is the merge that the order of arrival would change.
pub fn configure_average(setup: &mut Setup) {
    setup.options.workload.recipe.strategy = "average".into();
}

/// Partitions the nodes for `seconds`. Each side of 3 or more nodes must publish a push and a
/// retraction of its own, and no other side may learn of them before the partition heals.
async fn hold_partition(context: &Context, sides: &[&[usize]], seconds: f64) -> Result<()> {
    let mut earlier_pushes = Vec::new();
    for &side in sides.iter().filter(|side| side.len() >= 3) {
        earlier_pushes.push((side, context.publish_push(&context.list_nodes()).await?));
    }
    let firewall = context.partition_nodes(sides)?;
    let mut pushes = Vec::new();
    for (side, earlier_push) in earlier_pushes {
        pushes.push((side, context.publish_push(side).await?));
        context.publish_write(&earlier_push.to_retraction(), side).await?;
    }
    sleep_seconds(seconds).await;
    for (side, push) in &pushes {
        for node in context.list_other_nodes(side) {
            let has_crossed = context.is_served(push, node).await?;
            ensure!(!has_crossed, "precondition: a push crossed the partition to node {node}");
        }
    }
    firewall.heal_network()?;
    context.wait_until_recovered().await
}

pub async fn partition_regions(context: &Context) -> Result<()> {
    hold_partition(context, &REGION_PAIRS, context.select_by_suite(3.0, 15.0)).await?;
    if !context.setup.is_quick {
        let region = REGIONS[context.draw_value(0..REGIONS.len())];
        hold_partition(context, &[region, &context.list_other_nodes(region)], 10.0).await?;
        hold_partition(context, &REGIONS, 10.0).await?;
    }
    Ok(())
}

/// Longer than every documented timeout. The last side has no seed node.
pub async fn partition_for_long(context: &Context) -> Result<()> {
    hold_partition(context, &[&[0, 1, 2, 3], &[4], &[5, 6, 7]], 150.0).await
}

pub async fn partition_one_way(context: &Context) -> Result<()> {
    for source_count in [1, 4, 7] {
        let nodes = context.shuffle_nodes();
        let (sources, destinations) = nodes.split_at(source_count);
        let firewall = context.block_packets(sources, destinations)?;
        for side in [sources, destinations].into_iter().filter(|side| side.len() >= 3) {
            context.publish_push(side).await?;
        }
        sleep_seconds(12.0).await;
        firewall.heal_network()?;
        context.wait_until_recovered().await?;
    }
    let firewall = context.block_connections(REGION_PAIRS[0], REGION_PAIRS[1])?;
    for side in REGION_PAIRS {
        context.publish_push(side).await?;
    }
    sleep_seconds(15.0).await;
    firewall.heal_network()?;
    // Nodes 6 and 7 reach both sides, which cannot reach each other.
    let firewall = context.partition_nodes(&[&[0, 1, 2], &[3, 4, 5]])?;
    context.publish_push(&context.list_nodes()).await?;
    sleep_seconds(10.0).await;
    firewall.heal_network()?;
    context.wait_until_recovered().await
}

/// One partition comes and goes, and then the sides change each time.
pub async fn flap_partitions(context: &Context) -> Result<()> {
    let mut dropped_count = 0;
    for round in 0..24 {
        let nodes = context.shuffle_nodes();
        let random_sides: [_; 2] = nodes.split_at(context.draw_value(1..nodes.len())).into();
        let firewall =
            context.partition_nodes(if round < 12 { &REGION_PAIRS } else { &random_sides })?;
        context.sleep_randomly(0.1..4.0).await;
        dropped_count += firewall.count_dropped_packets()?;
        drop(firewall);
        context.sleep_randomly(0.0..1.5).await;
    }
    ensure!(dropped_count > 0, "precondition: the firewall dropped no packet");
    context.wait_until_recovered().await
}
