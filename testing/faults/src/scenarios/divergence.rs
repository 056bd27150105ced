//! One node computes wrong models. The history must show that, and must be valid without that node.

use anyhow::{Result, ensure};
use mergemesh_harness::load::wait_until;
use mergemesh_types::defects::Defect;

use super::Setup;
use crate::{
    context::{Context, sleep_seconds},
    requests::PROGRESS_TIMEOUT,
};

const WRONG_NODE: usize = 5;
/// A healthy node may rebuild once on a tie of votes, but not for each wrong version.
const MAX_HEALTHY_REBUILDS: f64 = 1.0;

pub fn configure_setup(setup: &mut Setup) {
    setup.wrong_node = Some(WRONG_NODE);
}

async fn wait_for_metric(
    context: &Context,
    name: &str,
    is_expected: fn(f64) -> bool,
) -> Result<()> {
    wait_until(PROGRESS_TIMEOUT, || async {
        let value = context.get_metric(WRONG_NODE, name).await?;
        ensure!(is_expected(value), "{name} of node {WRONG_NODE} is {value}");
        Ok(())
    })
    .await
}

/// Returns the sum of the healthy nodes' alarms.
async fn require_healthy_peers(context: &Context) -> Result<f64> {
    let mut alarm_count = 0.0;
    for node in context.list_other_nodes(&[WRONG_NODE]) {
        let rebuild_count = context.get_metric(node, "rebuilds_total").await?;
        let status = context.get_pool_status_code(node, "/version").await?;
        context.require(rebuild_count <= MAX_HEALTHY_REBUILDS && status == 200, || {
            format!("healthy node {node} has {rebuild_count} rebuilds and answers with {status}")
        });
        alarm_count += context.get_metric(node, "divergence_alarms_total").await?;
    }
    Ok(alarm_count)
}

/// No later write replaces the wrong model, so only a repair can.
pub async fn compute_one_wrong_model(context: &Context) -> Result<()> {
    sleep_seconds(5.0).await;
    context.stop_load().await?;
    context.run.wait_until_converged(PROGRESS_TIMEOUT).await?;
    context.enable_defect(WRONG_NODE, Defect::WrongModelOnce)?;
    context.publish_push(&context.list_other_nodes(&[WRONG_NODE])).await?;
    wait_for_metric(context, "divergence_alarms_total", |count| count > 0.0).await?;
    wait_for_metric(context, "rebuilds_total", |count| count > 0.0).await?;
    context.run.wait_until_converged(PROGRESS_TIMEOUT).await?;
    require_healthy_peers(context).await.map(drop)
}

pub async fn compute_wrong_models(context: &Context) -> Result<()> {
    let healthy_nodes = context.list_other_nodes(&[WRONG_NODE]);
    let trigger_path = context.enable_defect(WRONG_NODE, Defect::WrongModel)?;
    context.publish_push(&healthy_nodes).await?;
    wait_for_metric(context, "withdrawn_pools", |count| count == 1.0).await?;
    context.log_step("the wrong node stopped serving");
    for _ in 0..20 {
        context.publish_push(&healthy_nodes).await?;
        let status = context.get_pool_status_code(WRONG_NODE, "/model").await?;
        context.require(status == 503, || format!("the wrong node answered with {status}"));
        require_healthy_peers(context).await?;
        sleep_seconds(1.0).await;
    }
    let alarm_count = require_healthy_peers(context).await?;
    context.require(alarm_count > 0.0, || "no peer of the wrong node raised an alarm".into());
    context.log_step("disable the defect");
    std::fs::remove_file(trigger_path)?;
    context.publish_push(&healthy_nodes).await?;
    context.wait_until_recovered().await?;
    require_healthy_peers(context).await.map(drop)
}
