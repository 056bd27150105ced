//! Adapters and checkpoints, which nodes store as factors and as differences from the base.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use mergemesh_harness::{
    client::PreparedWrite,
    deltas::DeltaKey,
    faults::{Degradation, FaultKind},
    load::wait_until,
};
use mergemesh_types::Hash;
use reqwest::Method;

use super::Setup;
use crate::{
    context::Context,
    requests::PROGRESS_TIMEOUT,
    storage::{flip_bit, list_files},
};

/// Makes every push a `mergemesh push` of an adapter or a checkpoint of a 2.2 MB BF16 model.
pub fn use_adapters_and_checkpoints(setup: &mut Setup) {
    let workload = &mut setup.options.workload;
    workload.model_shape = Some("128x4".parse().expect("the shape is valid"));
    (workload.repeat_fraction, workload.live_count) = (0.0, 20);
}

pub fn configure_two_encodings(setup: &mut Setup) {
    use_adapters_and_checkpoints(setup);
    setup.scrub_often();
}

pub async fn download_payload(context: &Context, node: usize, hash: &Hash) -> Result<bytes::Bytes> {
    let response = context.send_read(node, &format!("/v1/payloads/{hash}")).await?;
    let bytes = response.error_for_status()?.bytes().await?;
    ensure!(Hash::hash_bytes(&bytes) == *hash, "node {node} returned other bytes for {hash}");
    Ok(bytes)
}

/// Returns the path and the size of the durable file in which `node` stores the payload.
async fn find_file(context: &Context, node: usize, push: &PreparedWrite) -> Result<(PathBuf, u64)> {
    let directory = context.get_cluster().get_data_directory(node).join("payloads");
    let name = push.payload_hash.to_string();
    wait_until(PROGRESS_TIMEOUT, || async {
        let mut files = list_files(&directory);
        files.retain(|(path, _)| path.to_string_lossy().contains(&name));
        ensure!(files.len() == 1, "node {node} has the files {files:?} of payload {name}");
        Ok(files.remove(0))
    })
    .await
}

/// One side gets an adapter's factors, and the other its elements. After the heal, every copy of
/// the second form is damaged, so those nodes must repair it from the first.
pub async fn push_two_encodings(context: &Context) -> Result<()> {
    let (nodes, client) = (context.shuffle_nodes(), context.get_client());
    let (factor_side, element_side) = nodes.split_at(4);
    let mut keys = std::iter::repeat_with(|| context.create_delta_key(DeltaKey::Full));
    let key = keys.find(|key| !client.workload.is_checkpoint(*key)).expect("the keys never end");
    let push = client.prepare_push(key).await?;

    let firewall = context.partition_nodes(&[factor_side, element_side])?;
    context.publish_write(&push, factor_side).await?;
    let delta = download_payload(context, factor_side[0], &push.payload_hash).await?;
    let path =
        client.fleet.format_pool_path(&format!("/contributions?weight={}", key.get_weight()));
    context.save_request(element_side[0], Method::POST, &path, delta).await?;
    context.wait_until_published(&push, element_side).await?;
    let (_, factor_size) = find_file(context, factor_side[0], &push).await?;
    firewall.heal_network()?;
    context.wait_until_recovered().await?;

    let (mut files, mut faults) = (Vec::new(), Vec::new());
    for &node in element_side {
        files.push(find_file(context, node, &push).await?);
        faults.push(context.record_fault(FaultKind::Degraded(node, Degradation::DiskErrors)));
    }
    // The same bit, so that no two damaged copies make an intact one.
    for (path, size) in files {
        ensure!(size > 2 * factor_size, "precondition: {path:?} has only {size} bytes");
        ensure!(flip_bit(&path, size / 2, 0)?, "precondition: cannot damage {path:?}");
    }
    for &node in element_side {
        wait_until(PROGRESS_TIMEOUT, || download_payload(context, node, &push.payload_hash))
            .await?;
        // The damaged file is deleted only once the other form is durable.
        wait_until(PROGRESS_TIMEOUT, || async {
            let (path, size) = find_file(context, node, &push).await?;
            ensure!(size == factor_size, "{path:?} has {size} bytes, expected {factor_size}");
            Ok(())
        })
        .await?;
    }
    context.publish_write(&push.to_retraction(), &nodes).await?;
    context.wait_until_recovered().await
}
