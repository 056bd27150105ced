//! Shared merges. The models are small, so the nodes are told to share every merge.

use anyhow::Result;
use mergemesh_types::defects::Defect;

use super::{Setup, encodings::use_adapters_and_checkpoints};
use crate::context::Context;

const WRONG_NODE: usize = 5;

pub fn configure_setup(setup: &mut Setup) {
    use_adapters_and_checkpoints(setup);
    setup.cluster.node_environment.push(("MERGEMESH_FORCE_SHARING".into(), "true".into()));
}

/// No node may serve the wrong bytes, not even the one that computes them.
pub async fn compute_wrong_stripes(context: &Context) -> Result<()> {
    context.enable_defect(WRONG_NODE, Defect::WrongStripes)?;
    let nodes = context.list_nodes();
    for _ in 0..10 {
        let push = context.publish_push(&nodes).await?;
        context.publish_write(&push.to_retraction(), &nodes).await?;
    }
    for node in nodes {
        let outvoted_count = context.get_metric(node, "outvoted_owners_total").await?;
        let received_size =
            context.get_metric(node, "merged_bytes_total{source=\"received\"}").await?;
        context.require(outvoted_count > 0.0 && received_size > 0.0, || {
            format!(
                "node {node} outvoted {outvoted_count} owners and received {received_size} bytes"
            )
        });
    }
    context.wait_until_recovered().await
}
