//! Adds contributions to the data directories of stopped nodes. Pushing 25,000 deltas into five pools
//! would take minutes, and store each delta three times.

use std::{collections::HashSet, fs, path::Path, sync::Arc, time::SystemTime};

use anyhow::Result;
use mergemesh_crdt::{Add, Operation, Record};
use mergemesh_store::{BlobStore, RecordLog, Reserve};
use mergemesh_tensor::chunk::hash_chunk;
use mergemesh_types::{BlobFile, BlobRef, CHUNK_SIZE, Contribution, StoredBlob};
use rayon::prelude::*;

use super::{
    Dataset,
    nodes::{NODE_COUNT, Nodes},
};

fn store_payload(store: &BlobStore, payload: BlobRef, bytes: &[u8]) -> Result<()> {
    let blob = StoredBlob::for_payload(payload);
    let file = BlobFile { blob, file_id: rand::random() };
    store.create_file(file)?;
    for (index, chunk) in (0..).zip(bytes.chunks(CHUNK_SIZE)) {
        store.write_chunk(file, index, chunk, &hash_chunk(blob.size, index, chunk))?;
    }
    Ok(store.sync_file(file)?)
}

/// Replaces the files in `target` with hard links to those in `source`. The pack is mutable, so it
/// is copied.
fn link_payloads(source: &Path, target: &Path) -> Result<()> {
    fs::remove_dir_all(target).and_then(|()| fs::create_dir(target))?;
    for entry in fs::read_dir(source)? {
        let name = entry?.file_name();
        let (source, target) = (source.join(&name), target.join(&name));
        if name == "packed" {
            fs::copy(source, target).map(drop)
        } else {
            fs::hard_link(source, target)
        }?;
    }
    Ok(())
}

/// Kills the nodes, adds `contributions` to every pool, and starts the nodes again.
pub fn preload_pools(
    nodes: &Nodes,
    dataset: &Dataset,
    contributions: &[Contribution],
) -> Result<()> {
    (0..NODE_COUNT).try_for_each(|node| nodes.cluster.kill_node(node))?;
    let get_path = |node, name| nodes.cluster.get_data_directory(node).join(name);
    let get_blob = |&Contribution { payload_hash: hash, .. }: &Contribution| BlobRef {
        hash,
        size: dataset.payloads[&hash].len() as u64,
    };
    let reserve = Arc::new(Reserve::open(&get_path(0, "reserve"))?);
    let (store, _) = BlobStore::open(get_path(0, "payloads"), reserve.clone())?;
    (contributions.par_iter().map(get_blob))
        .try_for_each(|blob| store_payload(&store, blob, &dataset.payloads[&blob.hash]))?;
    drop(store);

    let unix_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let mut records = Vec::new();
    // A replica stores a pool's record again after each start.
    for record in HashSet::<Record>::from_iter(RecordLog::open(&get_path(0, "records.log"))?.1) {
        let Some(Operation::CreatePool(definition)) = record.decode_operation() else { continue };
        let pool_id = definition.compute_pool_id();
        records.extend(contributions.iter().map(|entry| {
            let (payload, weight, team) = (get_blob(entry), entry.weight, "preload".to_owned());
            let add = Add { pool_id, payload, revision: 0, weight, team, label: None };
            Record::new(unix_ms, &Operation::Add(add))
        }));
    }
    for node in 1..NODE_COUNT {
        link_payloads(&get_path(0, "payloads"), &get_path(node, "payloads"))?;
    }
    for node in 0..NODE_COUNT {
        RecordLog::open(&get_path(node, "records.log"))?.0.append(&records, &reserve)?;
    }
    (0..NODE_COUNT).try_for_each(|node| nodes.cluster.start_node(node))
}
