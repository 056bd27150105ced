//! `mergemesh backup create`.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    path::PathBuf,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use mergemesh_crdt::{BlobUse, Pools, Record, RecordSet};
use mergemesh_store::BackupSource;
use mergemesh_types::{Hash, StoredBlob};

use super::{
    deleted_pools::list_restorable_payloads,
    list_fleet_ids,
    repository::{Manifest, Repository},
};
use crate::output::print_warning;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// New records may name further pending payloads, so several attempts share one reading of them.
const ATTEMPTS_PER_READING: usize = 10;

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
    /// How long to retry after the first failure, such as a payload that the node is still fetching
    #[arg(long, value_name = "DURATION", default_value = "2m", value_parser = humantime::parse_duration)]
    retry_timeout: Duration,
}

/// Stored blobs by the hash of their payload.
type BlobIndex = BTreeMap<Hash, StoredBlob>;

/// Of several blobs of one payload, it has the one with the fewest dependencies.
fn index_blobs(blobs: impl Iterator<Item = StoredBlob>) -> BlobIndex {
    let mut blobs = Vec::from_iter(blobs);
    blobs.sort_by_key(|blob| (std::cmp::Reverse(blob.iter_dependencies().count()), *blob));
    blobs.into_iter().map(|blob| (blob.get_payload().hash, blob)).collect()
}

/// Moves a payload and its whole chain to `selected`, or returns the hash of a missing payload.
fn select_chain(
    hash: Hash,
    available: &mut BlobIndex,
    selected: &mut BlobIndex,
) -> Result<(), Hash> {
    if !selected.contains_key(&hash) {
        // The removal also ends a cycle.
        let blob = available.remove(&hash).ok_or(hash)?;
        blob.iter_dependencies().try_for_each(|it| select_chain(it.hash, available, selected))?;
        selected.insert(hash, blob);
    }
    Ok(())
}

/// Selects every required blob, and the retained ones that the node still holds.
fn select_blobs(pools: &Pools, held: BlobIndex, previous: &Manifest) -> Result<Vec<StoredBlob>> {
    let (mut available, mut selected) =
        (index_blobs(previous.blobs.iter().copied()), BlobIndex::new());
    // The node's form prevails, since the earlier one may depend on a retracted payload.
    available.extend(&held);
    for (_, definition, pool) in pools.iter_existing() {
        for blob in pool.iter_blobs().filter(|it| pools.get_blob_use(&it.hash) != BlobUse::Unused) {
            select_chain(blob.hash, &mut available, &mut selected).map_err(|hash| {
                anyhow::anyhow!(
                    "the node lacks the payload {hash} of pool {}; back up a node that has no \
                     pending payloads",
                    definition.name
                )
            })?;
        }
    }
    for hash in held.into_keys().filter(|hash| pools.get_blob_use(hash) != BlobUse::Unused) {
        // The node may be evicting this chain.
        let _ = select_chain(hash, &mut available, &mut selected);
    }
    Ok(selected.into_values().collect())
}

/// Adds the blobs of deleted pools that only `previous` still has. Returns the added size too.
fn keep_deleted_pools(
    pools: &Pools,
    blobs: Vec<StoredBlob>,
    previous: &Manifest,
) -> Result<(Vec<StoredBlob>, u64)> {
    let sum_sizes = |index: &BlobIndex| index.values().map(|blob| blob.size).sum::<u64>();
    let (mut available, mut selected) =
        (index_blobs(previous.blobs.iter().copied()), index_blobs(blobs.into_iter()));
    let initial_size = sum_sizes(&selected);
    for hash in list_restorable_payloads(pools, &previous.blobs) {
        select_chain(hash, &mut available, &mut selected)
            .map_err(|hash| anyhow::anyhow!("the previous backup lacks the payload {hash}"))?;
    }
    let added_size = sum_sizes(&selected) - initial_size;
    Ok((selected.into_values().collect(), added_size))
}

/// Returns the union, in which `previous` comes first, so that a lagging node undoes no retraction.
pub fn unite_records(previous: &[Record], current: &[Record]) -> Result<(Vec<Record>, Pools)> {
    let mut set = RecordSet::default();
    let records = Vec::from_iter(previous.iter().chain(current).filter_map(|it| set.insert(it)));
    let [previous_ids, current_ids] = [previous, current].map(list_fleet_ids);
    let is_same_fleet = if previous_ids.is_empty() || current_ids.is_empty() {
        let record_ids = BTreeSet::from_iter(previous.iter().map(Record::get_id));
        previous.is_empty() || current.iter().any(|record| record_ids.contains(record.get_id()))
    } else {
        !previous_ids.is_disjoint(&current_ids)
    };
    ensure!(is_same_fleet, "the location has a backup of another fleet; use a new location");
    let mut pools = Pools::new(set.get_archive().clone());
    pools.apply_batch(&records);
    Ok((records, pools))
}

struct BlobCopier<'a> {
    source: &'a BackupSource,
    repository: &'a Repository,
    previous: &'a Manifest,
    stored_hashes: HashSet<Hash>,
    verified_hashes: HashSet<Hash>,
    copied_size: u64,
    prune_deleted_pools: bool,
}

impl BlobCopier<'_> {
    /// Returns the blobs for `pools`, all of which the repository then has.
    async fn copy_blobs(&mut self, pools: &Pools) -> Result<Vec<StoredBlob>> {
        let files = self.source.list_blobs()?;
        let blobs =
            select_blobs(pools, index_blobs(files.iter().map(|it| it.blob)), self.previous)?;
        let (blobs, kept_size) = if self.prune_deleted_pools {
            (blobs, 0)
        } else {
            keep_deleted_pools(pools, blobs, self.previous)?
        };
        let files: HashMap<_, _> = files.iter().map(|file| (file.blob.hash, file)).collect();
        for &blob in &blobs {
            let hash = blob.hash;
            let is_intact = self.verified_hashes.contains(&hash)
                || self.stored_hashes.contains(&hash)
                    && self.repository.verify_blob(blob).await.is_ok();
            if !is_intact {
                let describe_failure =
                    || format!("cannot copy the payload {}", blob.get_payload().hash);
                let file = files.get(&hash).with_context(describe_failure)?;
                let reader = file.open_reader().with_context(describe_failure)?;
                self.repository.write_blob(&reader).await.with_context(describe_failure)?;
                self.copied_size += blob.size;
            }
            self.verified_hashes.insert(hash);
        }
        if kept_size > 0 {
            print_warning(&format!(
                "the backup keeps {kept_size} bytes of deleted or purged pools that the node no \
                 longer has; `backup restore --restore-pool` recovers such a pool, and `backup \
                 create --prune-deleted-pools` deletes those files"
            ));
        }
        Ok(blobs)
    }
}

/// Returns the new manifest and the size of the copied blobs.
pub async fn create_backup(arguments: CreateArguments) -> Result<(Manifest, u64)> {
    let CreateArguments { location, data_dir, verify_all, prune_deleted_pools, retry_timeout } =
        arguments;
    let (source, repository) = (&BackupSource(data_dir), &Repository::open(&location, true)?);
    let previous = &repository.read_manifest().await?.unwrap_or_default();
    let previous_records = repository.read_records(previous).await?;
    let stored_hashes = repository.list_objects().await?;
    let previous_hashes = previous.blobs.iter().map(|blob| blob.hash);
    let verified_hashes =
        previous_hashes.filter(|it| !verify_all && stored_hashes.contains(it)).collect();
    let mut copier = BlobCopier {
        source,
        repository,
        previous,
        stored_hashes,
        verified_hashes,
        copied_size: 0,
        prune_deleted_pools,
    };
    let mut first_failure_time = None;
    let (created_at, records, blobs) = 'reading: loop {
        let created_at = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        let current = source.read_records().with_context(|| {
            format!("cannot read records.log in --data-dir {}", source.0.display())
        })?;
        ensure!(!current.is_empty(), "--data-dir {} has no records", source.0.display());
        let (records, pools) = unite_records(&previous_records, &current)?;
        for _ in 0..ATTEMPTS_PER_READING {
            match copier.copy_blobs(&pools).await {
                Ok(blobs) => break 'reading (created_at, records, blobs),
                Err(error)
                    if first_failure_time.get_or_insert_with(Instant::now).elapsed()
                        >= retry_timeout =>
                {
                    return Err(error.context("the previous backup, if any, is unchanged"));
                }
                Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
    };
    // The node's current key must be the last.
    let node_fingerprints = source.read_key_fingerprints()?;
    let mut key_fingerprints = previous.key_fingerprints.clone();
    key_fingerprints.retain(|fingerprint| !node_fingerprints.contains(fingerprint));
    key_fingerprints.extend(node_fingerprints);
    let record_segments = repository.write_records(&records, previous).await?;
    let manifest = Manifest {
        created_at,
        key_fingerprints,
        record_count: records.len(),
        record_segments,
        blobs,
    };
    repository.commit_manifest(&manifest).await?;
    Ok((manifest, copier.copied_size))
}

#[cfg(test)]
mod tests {
    use mergemesh_types::{BlobRef, StoredForm};

    use super::*;

    #[test]
    fn selects_a_whole_chain_and_names_a_missing_reference() {
        let [base, reference, payload, unused] =
            [0, 1, 2, 3].map(|index| BlobRef { hash: Hash([index; 32]), size: 1 });
        let form = StoredForm::Chained { payload, base, reference };
        let select_from = |canonical: &[BlobRef]| {
            let chained = StoredBlob { hash: Hash([4; 32]), size: 1, form };
            let blobs = canonical.iter().copied().map(StoredBlob::for_payload).chain([chained]);
            let mut selected = BlobIndex::new();
            select_chain(payload.hash, &mut index_blobs(blobs), &mut selected)
                .map(|()| Vec::from_iter(selected.into_keys()))
        };
        assert_eq!(
            select_from(&[base, reference, unused]),
            Ok(vec![base.hash, reference.hash, payload.hash])
        );
        assert_eq!(select_from(&[base]), Err(reference.hash));
        assert_eq!(select_from(&[base, reference, payload]), Ok(vec![payload.hash]));
    }
}
