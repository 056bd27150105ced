//! The deleted and purged pools whose files a backup keeps, and their restore.

use std::collections::HashSet;

use anyhow::{Result, bail, ensure};
use mergemesh_api::get_unix_time_ms;
use mergemesh_crdt::{Operation, Pool, PoolDefinition, Pools, Record, Status};
use mergemesh_types::{Hash, StoredBlob};

use crate::output::print_warning;

fn collect_payload_hashes(blobs: &[StoredBlob]) -> HashSet<Hash> {
    blobs.iter().map(|blob| blob.get_payload().hash).collect()
}

/// Lists the payloads of `blobs` that a restored pool would use. It omits those that any pool has
/// retracted, since a purged fork takes no retraction of its own.
pub fn list_restorable_payloads(pools: &Pools, blobs: &[StoredBlob]) -> Vec<Hash> {
    let (stored_hashes, mut hashes) = (collect_payload_hashes(blobs), Vec::new());
    for (.., pool) in iter_deleted_pools(pools, &stored_hashes) {
        let required_hashes: HashSet<_> = pool.iter_blobs().map(|blob| blob.hash).collect();
        hashes.extend(stored_hashes.iter().filter(|hash| {
            let status = pool.contributions.get_payload_status(hash);
            required_hashes.contains(hash) || matches!(status, Some(Status::Replaced { .. }))
        }));
    }
    hashes.retain(|hash| {
        let mut statuses =
            pools.iter_all().map(|(_, it)| it.contributions.get_payload_status(hash));
        !statuses.any(|status| status == Some(Status::Retracted))
    });
    hashes
}

/// Iterates over the deleted and purged pools whose base is in `stored_hashes`.
fn iter_deleted_pools<'a>(
    pools: &'a Pools,
    stored_hashes: &HashSet<Hash>,
) -> impl Iterator<Item = (&'a Hash, &'a PoolDefinition, &'a Pool)> {
    pools.iter_created().filter(|(_, definition, pool)| {
        pool.is_deleted() && stored_hashes.contains(&definition.base.hash)
    })
}

/// Returns the record that restores the deleted pool whose name or id is `selector`. It prevails over
/// a purge in the running fleet, as a restore on the other side of a partition does.
pub fn create_restore_record(
    pools: &Pools,
    blobs: &[StoredBlob],
    selector: &str,
) -> Result<Record> {
    let stored_hashes = collect_payload_hashes(blobs);
    let mut matches = Vec::from_iter(iter_deleted_pools(pools, &stored_hashes));
    matches.retain(|(id, definition, _)| definition.name == selector || id.to_string() == selector);
    let (&pool_id, definition, pool) = match matches[..] {
        [only_match] => only_match,
        [] => bail!(
            "--restore-pool {selector}: the backup has no files of such a deleted pool; if the pool \
             was deleted after the backup, run `backup create` first"
        ),
        _ => {
            let rows = matches.iter().map(|(id, it, _)| {
                format!("{id} ({selector}@{}.{})", it.compute_recipe_hash(), it.generation)
            });
            let rows = Vec::from_iter(rows).join(", ");
            bail!("--restore-pool {selector} is ambiguous; use one of these pool ids: {rows}")
        }
    };
    ensure!(
        pools.iter_existing().all(|(_, other, _)| other.name != definition.name),
        "--restore-pool {selector}: another pool has the name {}; delete that pool, and run \
         `backup create` again",
        definition.name
    );
    let mut purges = pool.lifecycle.get_purges().iter().filter_map(Record::decode_operation);
    ensure!(
        !purges.any(|operation| matches!(operation, Operation::PurgePool { .. })),
        "--restore-pool {selector}: no restore undoes a purge from before `fleet finalize`"
    );
    let missing_count = pool.iter_blobs().filter(|it| !stored_hashes.contains(&it.hash)).count();
    if missing_count > 0 {
        print_warning(&format!(
            "the backup lacks {missing_count} of the files of pool {selector}; push its `pending` \
             contributions again, or retract them"
        ));
    }
    let revision = pool.lifecycle.get_revision();
    Ok(Record::new(get_unix_time_ms(), &Operation::RestorePool { pool_id, revision }))
}
