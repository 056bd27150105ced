//! The deleted and purged pools whose files a backup keeps, and their restore.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Result, bail, ensure};
use mergemesh_api::get_unix_time_ms;
use mergemesh_crdt::{Operation, Pools, Record, Status};
use mergemesh_types::{Hash, StoredBlob};

use super::{
    chains::{Forms, Selection},
    manifest::Manifest,
};
use crate::output::print_warning;

/// Iterates over the id and the revision of each purged pool.
pub fn iter_purged_pools(pools: &Pools) -> impl Iterator<Item = (Hash, u32)> {
    let purged = pools.iter_all().filter(|(_, pool)| pool.lifecycle.is_purged());
    purged.map(|(pool_id, pool)| (*pool_id, pool.lifecycle.get_revision()))
}

/// Returns whether the base of `pool_id` contains the payload, and its `source_ids` still have it. A
/// deleted source keeps its payloads itself.
fn is_folded_payload(pools: &Pools, pool_id: &Hash, source_ids: &[Hash], hash: &Hash) -> bool {
    source_ids.iter().any(|source_id| {
        pools.get_pool(source_id).is_some_and(|source| {
            let set = &source.contributions;
            !source.is_deleted()
                && set.get_saved(hash).is_some()
                && pools.is_folded(pool_id, source_id, &(*hash, set.get_open_revision(hash)))
        })
    })
}

/// Adds to `selection` those of the `previous` blobs that a restored pool would use, unless it is one of
/// `pruned_pools`. A retraction in another pool does not concern it. Returns the warnings.
pub fn keep_deleted_pools(
    pools: &Pools,
    pruned_pools: &BTreeSet<(Hash, u32)>,
    previous: impl Iterator<Item = StoredBlob>,
    selection: &mut Selection,
) -> Vec<String> {
    let sum_sizes = |selection: &Selection| selection.values().map(|blob| blob.size).sum::<u64>();
    let (forms, initial_size) = (Forms::from_iter(previous), sum_sizes(selection));
    let mut hashes = BTreeSet::from_iter(forms.iter_payload_hashes());
    hashes.retain(|hash| !selection.contains_key(hash));
    let mut kept_hashes = BTreeSet::new();
    for (pool_id, _, pool) in pools.iter_created().filter(|(.., pool)| pool.is_deleted()) {
        if pool.lifecycle.is_purged()
            && pruned_pools.contains(&(*pool_id, pool.lifecycle.get_revision()))
        {
            continue;
        }
        let (set, required) =
            (&pool.contributions, HashSet::<_>::from_iter(pool.iter_blobs().map(|it| it.hash)));
        let source_ids = Vec::from_iter(pools.list_folds(pool_id).iter().map(|it| it.1.source_id));
        kept_hashes.extend(hashes.iter().filter(|hash| {
            required.contains(hash)
                || set.has_spared_push(hash)
                || matches!(set.get_payload_status(hash), Some(Status::Replaced { .. }))
                || is_folded_payload(pools, pool_id, &source_ids, hash)
        }));
    }
    // A lost base or link may return, as when another pool is created on that base.
    kept_hashes.iter().for_each(|hash| forms.select_partial_chain(*hash, selection));
    kept_hashes.retain(|hash| {
        let mut statuses =
            pools.iter_all().map(|(_, it)| it.contributions.get_payload_status(hash));
        statuses.any(|status| status == Some(Status::Retracted))
    });
    let kept_size = sum_sizes(selection) - initial_size;
    let size_warning = (kept_size > 0).then(|| {
        format!(
            "the backup keeps {kept_size} bytes of deleted or purged pools that the node no longer \
             has; `backup restore --restore-pool` recovers such a pool, and `backup create \
             --prune-deleted-pools` deletes those files"
        )
    });
    let retraction_warnings = kept_hashes.iter().map(|hash| {
        format!(
            "a deleted or purged pool keeps the payload {hash}, which another pool has retracted"
        )
    });
    size_warning.into_iter().chain(retraction_warnings).collect()
}

/// Returns the record that restores the deleted pool whose name or id is `selector`. It prevails over
/// a purge in the running fleet, as a restore on the other side of a partition does.
pub fn create_restore_record(pools: &Pools, manifest: &Manifest, selector: &str) -> Result<Record> {
    let stored_hashes =
        HashSet::<_>::from_iter(manifest.iter_blobs().map(|it| it.get_payload().hash));
    let mut matches = Vec::from_iter(pools.iter_created().filter(|(_, definition, pool)| {
        pool.is_deleted() && stored_hashes.contains(&definition.base.hash)
    }));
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
