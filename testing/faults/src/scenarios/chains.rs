//! Flipped bits in the files that a chained payload needs: its base and its link.

use std::{fs, path::PathBuf};

use anyhow::{Context as _, Result, ensure};
use mergemesh_harness::{
    command::run_command,
    faults::{Degradation, FaultKind},
    load::wait_until,
};
use mergemesh_types::CHUNK_SIZE;
use reqwest::Method;

use super::{Setup, encodings::download_payload};
use crate::{
    api::{Entropy, Reply, encode_random_tensors, get_reply},
    context::{Context, sleep_seconds},
    requests::PROGRESS_TIMEOUT,
    storage::{flip_bit, list_files},
};

/// The link then has a chunk for each node.
const ELEMENT_COUNT: usize = 500_000;
const POOL: &str = "chain";

/// Every acknowledgement names every node, and no scrub finds the damage in time.
pub fn configure_setup(setup: &mut Setup) {
    (setup.cluster.node_count, setup.cluster.region_count) = (3, 3);
}

/// Pushes `checkpoint` to a slot through node 0. The client chains it to its previous push.
async fn push_checkpoint(context: &Context, checkpoint: &[u8]) -> Result<Reply> {
    let directory = context.get_cluster().get_directory();
    fs::write(directory.join("checkpoint.safetensors"), checkpoint)?;
    let arguments = ["push", POOL, "checkpoint.safetensors", "--checkpoint", "--slot", "run"];
    let mut command = context.build_product_command(&arguments);
    command.current_dir(directory).env("MERGEMESH_CACHE_DIR", directory.join("cache"));
    command.env("MERGEMESH_URL", &context.get_client().fleet.nodes[0].url);
    command.env("MERGEMESH_TOKEN", context.create_token()?.0);
    let output = tokio::task::spawn_blocking(move || run_command(&mut command)).await??;
    context.log_step(format!("pushed a checkpoint: {}", output.trim()));
    Ok(Reply { status: 200, body: serde_json::from_str(&output)?, model_value: None })
}

/// Lists the durable files of a canonical payload, or of one that is encoded against the base alone.
fn list_unchained_files(context: &Context, node: usize, payload_hash: &str) -> Vec<PathBuf> {
    let files = list_files(&context.get_cluster().get_data_directory(node).join("payloads"));
    let has_payload = |path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let parts = Vec::from_iter(name.split('.'));
        *parts.get(3).unwrap_or(&parts[0]) == payload_hash
    };
    files.into_iter().map(|(path, _)| path).filter(has_payload).collect()
}

/// Flips a bit in the chunk whose index is `node`.
async fn damage_payload(context: &Context, node: usize, payload_hash: &str) -> Result<()> {
    let path = wait_until(PROGRESS_TIMEOUT, || async {
        let path = list_unchained_files(context, node, payload_hash).pop();
        path.with_context(|| format!("precondition: node {node} has no file of {payload_hash}"))
    });
    let (path, offset) = (path.await?, (node * CHUNK_SIZE + CHUNK_SIZE / 2) as u64);
    context.log_step(format!("flip a bit in {path:?}"));
    ensure!(flip_bit(&path, offset, 0)?, "precondition: cannot damage {path:?}");
    Ok(())
}

/// Replaces the disks of nodes 0 and 2, and requires that every node then delivers the payload.
async fn restore_from_node_1(context: &Context, payload_hash: &str) -> Result<()> {
    context.wipe_disks(&[0, 2])?;
    context.start_nodes(&[0, 2])?;
    context.wait_until_recovered().await?;
    let hash = payload_hash.parse()?;
    for node in context.list_nodes() {
        wait_until(PROGRESS_TIMEOUT, || download_payload(context, node, &hash)).await?;
    }
    Ok(())
}

/// A duplicate push must repair a damaged link and a damaged base on each replica. Then every node has another
/// damaged chunk of the link, which is retracted, and the nodes must repair it for the rebase of its successor.
pub async fn damage_base_and_link(context: &Context) -> Result<()> {
    let base = encode_random_tensors(0, Entropy::High, &[("weight", ELEMENT_COUNT)]);
    let path = format!("/v1/pools/{POOL}?strategy=average");
    context.save_request(0, Method::PUT, &path, base.clone()).await?;
    let pool = get_reply(&context.get_client().fleet, 0, &format!("/v1/pools/{POOL}")).await?;
    let base_hash = pool.body["recipe"]["base_payload_hash"].as_str().context("no base hash")?;

    let (mut checkpoint, data_offset) = (base.to_vec(), base.len() - 4 * ELEMENT_COUNT);
    for element in checkpoint[data_offset..].chunks_mut(4) {
        element[..2].fill_with(|| context.draw_value(0..=u8::MAX));
    }
    let link = push_checkpoint(context, &checkpoint).await?;
    checkpoint[data_offset..].iter_mut().step_by(40).for_each(|byte| *byte ^= 1);
    let payload_hash = push_checkpoint(context, &checkpoint).await?.get_string("payload_hash")?;
    let link_hash = link.get_string("payload_hash")?;
    ensure!(
        list_unchained_files(context, 1, &payload_hash).is_empty(),
        "precondition: the second checkpoint is not chained"
    );

    let degrade = |node| context.record_fault(FaultKind::Degraded(node, Degradation::DiskErrors));
    let _faults = [0, 1, 2].map(degrade);
    for damaged_hash in [&link_hash, base_hash] {
        // The merges of the last step have ended by then, so only a read-back finds the damage.
        sleep_seconds(2.0).await;
        damage_payload(context, 1, damaged_hash).await?;
        push_checkpoint(context, &checkpoint).await?;
        restore_from_node_1(context, &payload_hash).await?;
    }

    for node in context.list_nodes() {
        damage_payload(context, node, &link_hash).await?;
    }
    let path = format!("/v1/pools/{POOL}/contributions/{}", link.get_string("contribution_id")?);
    context.delete_resource(0, &path).await?;
    wait_until(PROGRESS_TIMEOUT, || async {
        let is_rebased = !list_unchained_files(context, 1, &payload_hash).is_empty();
        ensure!(is_rebased, "node 1 has not rebased the successor of the retracted link");
        Ok(())
    })
    .await?;
    restore_from_node_1(context, &payload_hash).await
}
