//! All seeds lose their latest records at once, while the rest of the fleet is up.

use anyhow::Result;
use bytes::Bytes;
use reqwest::Method;

use super::{
    Setup,
    administration::{create_accepted_token, require_rejection},
};
use crate::context::Context;

const SEEDS: [usize; 3] = [0, 1, 2];

/// One other node is the least that can tell the seeds what they lack, and it probes least often.
pub fn configure_setup(setup: &mut Setup) {
    (setup.cluster.node_count, setup.cluster.region_count) = (4, 2);
}

/// The seeds return empty, or with backups that don't list the other node. The history checker
/// verifies that they never serve the retracted push, and never lack a saved one.
pub async fn restore_all_seeds(context: &Context) -> Result<()> {
    let nodes = context.list_nodes();
    for has_old_disks in context.select_by_suite(&[true, false][..], &[true, false, true, false]) {
        let (revoked, revocation_path) = create_accepted_token(context, &nodes).await?;
        let push = context.publish_push(&nodes).await?;
        let mut copies = Vec::new();
        for node in SEEDS.into_iter().filter(|_| *has_old_disks) {
            let copy = context.copy_disk(node)?;
            std::fs::remove_file(copy.path().join("members"))?;
            copies.push(copy);
            context.wait_until_recovered().await?;
        }
        context.save_request(3, Method::POST, &revocation_path, Bytes::new()).await?;
        context.publish_write(&push.to_retraction(), &nodes).await?;
        // The seeds may be the only replicas of the load's latest writes.
        context.stop_load().await?;
        context.wait_until_recovered().await?;

        context.wipe_disks(&SEEDS)?;
        copies.iter().zip(SEEDS).try_for_each(|(copy, node)| context.replace_disk(node, copy))?;
        // Long enough for the seeds to leave the overlay, so that only probes reach them.
        context.sleep_randomly(5.0..9.0).await;
        context.start_nodes(&SEEDS)?;
        require_rejection(context, &revoked, &SEEDS, "/v1/pools", "unauthenticated").await?;
        context.wait_until_recovered().await?;
    }
    Ok(())
}
