//! Lists and reads pools.

use mergemesh_api::{
    ApiError, ConflictingFiles, DeletionSummary, PoolAddress, PoolList, PoolSummary,
};
use mergemesh_crdt::Pool;
use mergemesh_merge::Recipe;
use mergemesh_protocol::Core;
use mergemesh_types::{BlobRef, Hash};

use crate::{
    Node,
    service::{
        check_caught_up, describe_missing_pool, describe_pool_problems, find_pool,
        pools::{
            ancestry::{list_ancestors, list_base_retracted_ids},
            base::list_entries,
        },
    },
};

/// Returns `None` if the pool's creation has not arrived.
fn create_summary(core: &Core, pool_id: &Hash, pool: &Pool) -> Option<PoolSummary> {
    let (_, definition) = pool.get_any_creation()?;
    let set = &pool.contributions;
    let is_missing = |blob: &BlobRef| core.get_file(&blob.get_payload_id()).is_none();
    let (missing_payload_count, pending_count) = if pool.is_deleted() {
        let payloads = set.iter_live().map(|live| live.get_payload());
        (payloads.filter(is_missing).count(), pool.iter_blobs().filter(is_missing).count())
    } else {
        let count = core.count_missing_payloads(pool_id);
        (count, count + core.count_missing_files(pool_id))
    };
    let conflicting_files = pool.iter_files().skip(1).map(|(record, files)| ConflictingFiles {
        bundle_hash: files.bundle.hash,
        stored_at_ms: record.get_timestamp_ms(),
        files: list_entries(&files.files),
    });
    Some(PoolSummary {
        pool: definition.name.clone(),
        recipe_hash: definition.compute_recipe_hash(),
        generation: definition.generation,
        revision: pool.lifecycle.get_revision(),
        head: core.is_finalized(7).then(|| pool.lifecycle.compute_head()),
        recipe: serde_json::json!(Recipe::from_bytes(&definition.recipe).ok()),
        base_size: definition.base.size,
        live_count: (set.get_live_count() - missing_payload_count) as u64,
        pending_count: pending_count as u64,
        inactive_count: set.get_counts().inactive as u64,
        replaced_count: set.get_counts().replaced as u64,
        retracted_count: set.get_counts().retracted as u64,
        problems: describe_pool_problems(core, pool_id),
        conflicting_files: conflicting_files.collect(),
        policy: pool.policy.get_policy().cloned(),
        ancestors: list_ancestors(core.get_pools(), pool_id),
        base_retracted: list_base_retracted_ids(core.get_pools(), pool_id),
        finalized: core.is_finalized(6),
        deletion: pool.is_deleted().then(|| DeletionSummary {
            deleted_at_ms: pool.lifecycle.get_deletion_time_ms(),
            unobserved_count: pool.count_unobserved_writes() as u64,
            retained_count: set
                .iter_required()
                .filter(|saved| !is_missing(&saved.get_payload()))
                .count() as u64,
            purge_count: pool.lifecycle.get_purge_count(),
        }),
    })
}

fn list_summaries(core: &Core, is_listed: fn(&Pool) -> bool) -> Vec<PoolSummary> {
    let pools = core.get_pools().iter_all().filter(|(_, pool)| is_listed(pool));
    let mut summaries: Vec<_> =
        pools.filter_map(|(pool_id, pool)| create_summary(core, pool_id, pool)).collect();
    summaries.sort_by_key(|summary| (summary.pool.clone(), summary.generation));
    summaries
}

pub(crate) fn get_pool<'a>(
    core: &'a Core,
    address: &PoolAddress,
) -> Result<(Hash, &'a Pool), ApiError> {
    let pool_id = find_pool(core, address)?;
    Ok((
        pool_id,
        core.get_pools().get_pool(&pool_id).ok_or_else(|| describe_missing_pool(address))?,
    ))
}

impl Node {
    pub fn list_pools(&self) -> Vec<PoolSummary> {
        list_summaries(&self.read_state().core, |pool| !pool.is_deleted())
    }

    /// Like [`Self::list_pools`], but fails while the disk may be old.
    pub fn list_current_pools(&self) -> Result<Vec<PoolSummary>, ApiError> {
        check_caught_up(&self.read_state().core)?;
        Ok(self.list_pools())
    }

    /// Asks the peers first, since the client may have just deleted a pool through another node.
    pub async fn list_deleted_pools(&self) -> Result<PoolList, ApiError> {
        check_caught_up(&self.read_state().core)?;
        self.0.driver.refresh_records().await;
        let is_restorable = |pool: &Pool| pool.is_deleted() && !pool.lifecycle.is_purged();
        let core = &self.read_state().core;
        let counts = core.get_pools().count_deletions().into_iter().filter(|(_, count)| *count > 0);
        let deletion_counts = Some(counts.map(|(name, count)| (name.to_owned(), count)).collect());
        Ok(PoolList { pools: list_summaries(core, is_restorable), deletion_counts })
    }

    pub async fn get_pool(&self, address: &PoolAddress) -> Result<PoolSummary, ApiError> {
        self.look_up_with_refresh(|core| {
            let (pool_id, pool) = get_pool(core, address)?;
            create_summary(core, &pool_id, pool).ok_or_else(|| describe_missing_pool(address))
        })
        .await
    }
}
