//! `mergemesh backup restore`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use mergemesh_auth::ClusterKey;
use mergemesh_crdt::{FleetFact, Record};
use mergemesh_store::RestoreTarget;
use mergemesh_types::{BlobFile, Hash};

use super::{
    create::unite_records,
    decode_fleet_id,
    deleted_pools::create_restore_record,
    list_fleet_ids,
    repository::{Manifest, Repository},
};

#[derive(Args)]
pub struct RestoreArguments {
    /// The backup: a directory, or s3://BUCKET/PREFIX
    location: String,
    /// The empty or new data directory to write
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Restore a separate fleet for tests, which exchanges nothing with the original one
    #[arg(long, requires = "cluster_key_file")]
    as_new_fleet: bool,
    /// The new fleet's cluster key, which the original fleet must never have had
    #[arg(long, value_name = "FILE", requires = "as_new_fleet")]
    cluster_key_file: Option<PathBuf>,
    /// Also undo the deletion or purge of this pool, in the whole fleet once the node joins it
    #[arg(long, value_name = "NAME_OR_ID")]
    restore_pool: Option<String>,
}

/// Returns the manifest and the size of the copied blobs.
pub async fn restore_backup(arguments: RestoreArguments) -> Result<(Manifest, u64)> {
    let RestoreArguments { location, data_dir, cluster_key_file, restore_pool, .. } = arguments;
    // This comes first, so that nodes refuse the directory after any later failure.
    let target = RestoreTarget::create(&data_dir)
        .with_context(|| format!("cannot use --data-dir {}", data_dir.display()))?;
    let repository = Repository::open(&location, false)?;
    let manifest = repository.read_manifest().await?;
    let mut manifest = manifest.with_context(|| format!("{location} has no complete backup"))?;
    let mut records = repository.read_records(&manifest).await?;
    if let Some(selector) = restore_pool {
        let (_, pools) = unite_records(&[], &records)?;
        records.push(create_restore_record(&pools, &manifest.blobs, &selector)?);
    }
    let is_finalized = !list_fleet_ids(&records).is_empty();
    if let Some(path) = cluster_key_file {
        ensure!(is_finalized, "--as-new-fleet needs a backup from after `fleet finalize`");
        let keys = ClusterKey::read_all(&path)?;
        let fingerprints = Vec::from_iter(keys.iter().map(ClusterKey::compute_fingerprint));
        ensure!(
            !fingerprints.iter().any(|it| manifest.key_fingerprints.contains(it)),
            "--cluster-key-file has a key of the original fleet; create a new one with `keygen`"
        );
        // A node refuses a directory that has had its key before another one.
        manifest.key_fingerprints.extend(fingerprints.into_iter().take(1));
        records.retain(|record| decode_fleet_id(record).is_none());
        let fact = FleetFact::Identified { fleet_id: Hash(rand::random()) };
        records.push(Record::new(0, &fact.into_operation()));
    }
    for &blob in &manifest.blobs {
        let (file, store) = (BlobFile { blob, file_id: rand::random() }, &target.blobs);
        store.create_file(file)?;
        repository
            .read_blob(blob, |index, bytes, hash| store.write_chunk(file, index, bytes, hash))
            .await?;
        store.sync_file(file)?;
    }
    target.commit_restore(&records, &manifest.key_fingerprints)?;
    let copied_size = manifest.blobs.iter().map(|blob| blob.size).sum();
    Ok((manifest, copied_size))
}
