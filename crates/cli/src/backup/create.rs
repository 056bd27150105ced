//! `mergemesh backup create`.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use clap::Args;
use mergemesh_store::BackupSource;

use super::{
    copier::{Copier, Progress},
    deleted_pools::{iter_purged_pools, keep_deleted_pools},
    lease::run_with_lease,
    manifest::Manifest,
    records::{RecordReader, Refusal},
    repository::{Repository, Snapshot},
};
use crate::output::print_warning;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// On a busy fleet every attempt copies something new, so progress alone would excuse a permanent error.
const MAX_FAILURES_AFTER_PROGRESS: usize = 20;

#[derive(Args)]
pub struct CreateArguments {
    /// The backup: a directory, or s3://BUCKET/PREFIX
    location: String,
    /// The data directory of a node, which may be running
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Also read back the payloads of earlier backups, and replace corrupt ones
    #[arg(long)]
    verify_all: bool,
    /// Delete the files of purged pools, and those of deleted pools that the node has evicted
    #[arg(long)]
    prune_deleted_pools: bool,
    /// How long to wait or retry without progress, as for a payload that the node lacks
    #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = humantime::parse_duration)]
    retry_timeout: Duration,
    /// The fingerprint of the backup's cluster key, if the fleet has replaced that key and the node missed the rotation
    #[arg(long, value_name = "HEX")]
    previous_key_fingerprint: Option<String>,
}

/// Copies what the backup of `snapshot` lacks, and commits the new manifest.
async fn update_backup(
    arguments: &CreateArguments,
    repository: &Repository,
    snapshot: &Snapshot,
    progress: &mut Progress,
) -> Result<Manifest> {
    let empty = Manifest::default();
    let previous = snapshot.manifest.as_ref().unwrap_or(&empty);
    let stored_records = repository.read_records(previous).await?;
    let reader = RecordReader {
        source: &BackupSource(arguments.data_dir.clone()),
        previous,
        previous_records: &stored_records.records,
        previous_key_fingerprint: arguments.previous_key_fingerprint.as_deref(),
    };
    let mut copier =
        Copier::new(repository, snapshot, &reader, progress, arguments.verify_all).await?;
    let mut reading = reader.read_records()?;
    let (mut selection, omitted_payloads) = copier.copy_permanent_blobs(&mut reading).await?;
    copier.copy_retained_blobs(&reading.pools, &mut selection).await?;
    let mut pruned_pools = previous.pruned_pools.clone();
    if arguments.prune_deleted_pools {
        pruned_pools.extend(iter_purged_pools(&reading.pools));
    } else {
        let blobs = previous.iter_blobs().filter(|blob| copier.stored.contains_key(&blob.hash));
        let warnings = keep_deleted_pools(&reading.pools, &pruned_pools, blobs, &mut selection);
        copier.warnings.extend(warnings);
    }
    let objects = copier.list_objects(&selection)?;
    let create_name = |hash| copier.create_name(hash);
    let mut manifest = Manifest {
        generation: snapshot.next_generation,
        created_at: reading.created_at,
        key_history: reading.key_history,
        record_count: reading.records.len(),
        record_segments: repository
            .write_records(&reading.records, &stored_records, create_name)
            .await?,
        objects,
        omitted_payloads,
        pruned_pools,
        obsolete_names: previous.iter_names().chain(previous.obsolete_names.clone()).collect(),
    };
    for name in Vec::from_iter(manifest.iter_names()) {
        manifest.obsolete_names.remove(&name);
    }
    manifest.obsolete_names.retain(|it| it.generation == 0 && snapshot.listing.contains_key(it));
    repository.commit_manifest(snapshot, &manifest).await?;

    if snapshot.is_damaged {
        print_warning(match snapshot.manifest {
            Some(_) => "`manifest` was missing or corrupt, so its copy was used",
            None => {
                "`manifest` was corrupt and had no copy, so this backup has only what the node has"
            }
        });
    }
    for name in &stored_records.lost_segments {
        print_warning(&format!(
            "the previous backup's list of records {name} was missing or corrupt, so this backup \
             has only those of them that the node has"
        ));
    }
    copier.warnings.iter().for_each(|warning| print_warning(warning));
    Ok(manifest)
}

/// Repeats [`update_backup`] until it commits, or `progress` times out.
async fn commit_backup(
    arguments: &CreateArguments,
    repository: &Repository,
    progress: &mut Progress,
) -> Result<Manifest> {
    let (mut snapshot, mut failure_count) = (repository.read_snapshot().await?, 0);
    loop {
        let error = match update_backup(arguments, repository, &snapshot, progress).await {
            Ok(manifest) => return Ok(manifest),
            Err(error) => error,
        };
        failure_count += usize::from(!progress.is_stalled());
        if repository.is_outdated(&snapshot).await.unwrap_or(false) {
            // A run that took this one's lease has committed, and has deleted this one's objects.
            progress.reset_timeout();
        } else if error.is::<Refusal>()
            || progress.has_timed_out()
            || failure_count > MAX_FAILURES_AFTER_PROGRESS
        {
            return Err(error.context("the previous backup, if any, is unchanged"));
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
        snapshot = repository.read_snapshot().await.unwrap_or(snapshot);
    }
}

/// Returns the new manifest and the size of the copied blobs.
pub async fn create_backup(arguments: CreateArguments) -> Result<(Manifest, u64)> {
    let repository = Repository::open(&arguments.location, true).await?;
    let mut progress = Progress::new(arguments.retry_timeout);
    let create_manifest = async {
        let manifest = commit_backup(&arguments, &repository, &mut progress).await?;
        let result = repository.finish_commit(&manifest).await;
        result.context("the backup is complete, but still has objects that it should delete")?;
        Ok(manifest)
    };
    let manifest = run_with_lease(&repository, create_manifest).await?;
    Ok((manifest, progress.copied_size))
}
