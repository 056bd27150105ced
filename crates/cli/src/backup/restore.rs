//! `mergemesh backup restore`.

use std::{
    collections::{HashMap, HashSet},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use mergemesh_auth::ClusterKey;
use mergemesh_crdt::{FleetFact, Pools, Record};
use mergemesh_protocol::is_finalization;
use mergemesh_store::{BlobStore, KeyHistory, RestoreTarget};
use mergemesh_types::{BlobFile, Hash, StoredBlob};

use super::{
    chains::{Forms, Selection},
    deleted_pools::create_restore_record,
    manifest::{BlobObject, Manifest},
    needs::{Need, VersionManifests, describe_payload},
    records::{apply_records, decode_fleet_id, list_fleet_ids},
    repository::{Repository, StoredRecords},
};
use crate::output::print_warning;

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

/// Gives `records` a new fleet id, and `key_history` the first key of `key_path`.
fn separate_fleet(
    records: &mut Vec<Record>,
    key_history: &mut KeyHistory,
    key_path: &Path,
) -> Result<()> {
    let is_finalized = !list_fleet_ids(records).is_empty();
    ensure!(is_finalized, "--as-new-fleet needs a backup from after `fleet finalize`");
    let keys = ClusterKey::read_all(key_path)?;
    let fingerprints = Vec::from_iter(keys.iter().map(ClusterKey::compute_fingerprint));
    ensure!(
        !fingerprints.iter().any(|it| key_history.fingerprints.contains(it)),
        "--cluster-key-file has a key of the original fleet; create a new one with `keygen`"
    );
    // A node refuses a directory that has left its key without a rotation.
    key_history.fingerprints.extend(fingerprints.into_iter().take(1));
    records.retain(|record| decode_fleet_id(record).is_none());
    let fact = FleetFact::Identified { fleet_id: Hash(rand::random()) };
    records.push(Record::new(0, &fact.into_operation()));
    Ok(())
}

/// Makes `files` the intact blobs of `manifest`, and returns the objects that are missing or corrupt.
async fn restore_blobs(
    repository: &Repository,
    manifest: &Manifest,
    store: &BlobStore,
    files: &mut HashMap<StoredBlob, BlobFile>,
) -> Result<Vec<BlobObject>> {
    let blobs = HashSet::<_>::from_iter(manifest.iter_blobs());
    for (_, file) in files.extract_if(|blob, _| !blobs.contains(blob)) {
        store.delete_file(file)?;
    }
    let mut damaged = Vec::new();
    for &object in &manifest.objects {
        if files.contains_key(&object.blob) {
            continue;
        }
        let file = BlobFile { blob: object.blob, file_id: rand::random() };
        store.create_file(file)?;
        let write_chunk =
            |index, bytes: &[u8], hash: &Hash| store.write_chunk(file, index, bytes, hash);
        if repository.read_blob(object, write_chunk).await? {
            store.sync_file(file)?;
            files.insert(object.blob, file);
        } else {
            store.delete_file(file)?;
            damaged.push(object);
        }
    }
    Ok(damaged)
}

/// Describes each payload that is not restored, or not with its whole chain, and says whether a pool, a pin
/// or a channel's current version needs it.
async fn list_lost_payloads(
    repository: &Repository,
    manifest: &Manifest,
    pools: &Pools,
    forms: &Forms,
) -> Result<Vec<(String, bool)>> {
    let mut manifests = VersionManifests::default();
    let read_bytes = async |hash| match manifest.objects.iter().find(|it| it.blob.hash == hash) {
        Some(object) => repository.read_small_blob(*object).await,
        None => Ok(None),
    };
    manifests.read_manifests(pools, read_bytes).await?;
    let (needs, mut selection) = (manifests.list_needs(pools), Selection::new());
    let mut hashes = Vec::from_iter(manifest.iter_blobs().map(|blob| blob.get_payload().hash));
    hashes.retain(|hash| forms.select_chain(*hash, &mut selection).is_err());
    let describe_loss =
        |hash| (describe_payload(pools, hash), needs.get(hash) >= Some(&Need::Rollback));
    Ok(hashes.iter().map(describe_loss).collect())
}

/// Returns the manifest and the size of the copied blobs.
pub async fn restore_backup(arguments: RestoreArguments) -> Result<(Manifest, u64)> {
    let RestoreArguments { location, data_dir, cluster_key_file, restore_pool, .. } = arguments;
    // This comes first, so that nodes refuse the directory after any later failure.
    let target = RestoreTarget::create(&data_dir)
        .with_context(|| format!("cannot use --data-dir {}", data_dir.display()))?;
    let (repository, mut files) = (Repository::open(&location, false).await?, HashMap::new());
    loop {
        let mut snapshot = repository.read_snapshot().await?;
        let manifest = snapshot.manifest.take();
        let manifest = manifest.with_context(|| match snapshot.is_damaged {
            true => format!("`manifest` of {location} is corrupt, and has no intact copy"),
            false => format!("{location} has no complete backup"),
        })?;
        let StoredRecords { mut records, lost_segments, .. } =
            repository.read_records(&manifest).await?;
        // A concurrent `backup create` deletes the objects that it has replaced.
        if !lost_segments.is_empty() && repository.is_outdated(&snapshot).await? {
            continue;
        }
        for name in &lost_segments {
            print_warning(&format!("the backup's list of records {name} is missing or corrupt"));
        }
        ensure!(!records.is_empty(), "{location} has lost all its records");
        if let Some(selector) = &restore_pool {
            let (_, pools) = apply_records(records.iter());
            records.push(create_restore_record(&pools, &manifest, selector)?);
        }
        let mut key_history = manifest.key_history.clone();
        if let Some(key_path) = &cluster_key_file {
            separate_fleet(&mut records, &mut key_history, key_path)?;
        }
        let damaged = restore_blobs(&repository, &manifest, &target.blobs, &mut files).await?;
        let mut lost_payloads = Vec::new();
        if !damaged.is_empty() {
            if repository.is_outdated(&snapshot).await? {
                continue;
            }
            let (pools, forms) = (apply_records(records.iter()).1, files.keys().copied().collect());
            lost_payloads = list_lost_payloads(&repository, &manifest, &pools, &forms).await?;
        }
        target.commit_restore(&records, &key_history, records.iter().any(is_finalization))?;

        if snapshot.is_damaged {
            print_warning("`manifest` is missing or corrupt, so its copy was restored");
        }
        for BlobObject { name, .. } in damaged {
            print_warning(&format!("the backup's object {name} is missing or corrupt"));
        }
        let mut losses = Vec::from_iter(lost_segments.iter().map(|name| {
            format!("the list of records {name}, which may have any write, also a retraction")
        }));
        for (description, is_needed) in lost_payloads {
            match is_needed {
                true => losses.push(format!("the payload {description}")),
                false => print_warning(&format!("the retained payload {description} is lost")),
            }
        }
        ensure!(
            losses.is_empty(),
            "--data-dir {} has the rest of the backup, and a node accepts it, but the backup has \
             lost:\n{}",
            data_dir.display(),
            losses.join("\n")
        );
        return Ok((manifest, files.keys().map(|blob| blob.size).sum()));
    }
}
