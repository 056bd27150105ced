//! The addresses of pools, and their deletion, restore and purge.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_api::{
    ApiError, DeleteParameters, ErrorCode, PoolAddress, PoolDeleted, PoolRestored,
    RestoreParameters,
};
use mergemesh_crdt::PoolDefinition;
use mergemesh_protocol::{Core, SlotError, WriteError, WriteRequest};
use mergemesh_types::Hash;

use crate::{
    Node,
    service::{
        check_caught_up, convert_write_error, describe_missing_pool,
        pools::pinned_contributions::PinnedContributions,
    },
};

/// A restore starts again this often if writes arrive during it, as at a heal, and is then refused.
const MAX_RESTORE_RESTARTS: usize = 3;

/// A pool that exists or was deleted.
struct KnownPool {
    pool_id: Hash,
    recipe_hash: Hash,
    generation: u32,
    revision: u32,
    is_deleted: bool,
}

fn create_address(definition: &PoolDefinition) -> PoolAddress {
    let PoolDefinition { name, generation, .. } = definition;
    PoolAddress::with_generation(name, definition.compute_recipe_hash(), *generation)
}

/// Returns each existing pool's shortest unambiguous address and its id, ordered by address.
pub(crate) fn list_pool_addresses(core: &Core) -> Vec<(String, Hash)> {
    let pools: Vec<_> = (core.get_pools().iter_existing())
        .map(|(pool_id, definition, _)| (create_address(definition), *pool_id))
        .collect();
    let is_unique = |address: &PoolAddress| {
        pools.iter().filter(|(other, _)| address.matches_pool(other)).count() == 1
    };
    let shorten_address = |address: &PoolAddress| {
        let with_recipe = PoolAddress { generation: None, ..address.clone() };
        let bare = PoolAddress { recipe_hash: None, ..with_recipe.clone() };
        [bare, with_recipe].iter().find(|short| is_unique(short)).unwrap_or(address).to_string()
    };
    let mut addresses: Vec<_> =
        pools.iter().map(|(address, pool_id)| (shorten_address(address), *pool_id)).collect();
    addresses.sort();
    addresses
}

/// Only an address with a generation selects a deleted pool.
fn find_known_pool(core: &Core, address: &PoolAddress) -> Result<KnownPool, ApiError> {
    check_caught_up(core)?;
    let mut matches: Vec<_> = (core.get_pools().iter_created())
        .filter(|(_, definition, pool)| {
            definition.name == address.name
                && (address.generation.is_some() || !pool.is_deleted())
                && address.matches_pool(&create_address(definition))
        })
        .map(|(pool_id, definition, pool)| KnownPool {
            pool_id: *pool_id,
            recipe_hash: definition.compute_recipe_hash(),
            generation: definition.generation,
            revision: pool.lifecycle.get_revision(),
            is_deleted: pool.is_deleted(),
        })
        .collect();
    if matches.len() <= 1 {
        return matches.pop().ok_or_else(|| describe_missing_pool(address));
    }
    let addresses: Vec<_> = (list_pool_addresses(core).into_iter())
        .filter(|(_, pool_id)| matches.iter().any(|pool| pool.pool_id == *pool_id))
        .map(|(address, _)| address)
        .collect();
    let message = format!(
        "several pools were created under this name; use or delete one of {}",
        addresses.join(", ")
    );
    Err(ApiError::new(ErrorCode::Conflict, message))
}

/// Returns the id of the existing pool at `address`.
pub(crate) fn find_pool(core: &Core, address: &PoolAddress) -> Result<Hash, ApiError> {
    let pool = find_known_pool(core, address)?;
    (!pool.is_deleted).then_some(pool.pool_id).ok_or_else(|| describe_missing_pool(address))
}

/// Like [`find_pool`], but an address with a generation also selects a deleted pool.
pub(crate) fn find_pool_or_deleted(core: &Core, address: &PoolAddress) -> Result<Hash, ApiError> {
    Ok(find_known_pool(core, address)?.pool_id)
}

fn require_generation(address: &PoolAddress, action: &str) -> Result<(), ApiError> {
    let message = format!(
        "a {action} needs the address NAME@RECIPE_HASH.GENERATION, so that it cannot affect another pool; got {address}"
    );
    address.generation.map(drop).ok_or_else(|| ApiError::new(ErrorCode::InvalidParameter, message))
}

impl Node {
    pub(crate) fn get_generation(&self, pool_id: &Hash) -> u32 {
        let core = &self.read_state().core;
        let creation = core.get_pools().get_pool(pool_id).and_then(|pool| pool.get_any_creation());
        creation.map_or(0, |(_, definition)| definition.generation)
    }

    pub async fn delete_pool(
        &self,
        address: &PoolAddress,
        DeleteParameters { purge, revision, purge_count, head }: DeleteParameters,
    ) -> Result<PoolDeleted, ApiError> {
        if purge {
            require_generation(address, "purge")?;
        }
        let pool = self.look_up_with_refresh(|core| find_known_pool(core, address)).await?;
        let KnownPool { pool_id, recipe_hash, generation, .. } = pool;
        let request = if purge {
            let purge_count = purge_count.or(revision.map(|_| 0));
            WriteRequest::PurgePool { pool_id, revision, purge_count, head }
        } else {
            WriteRequest::SoftDeletePool {
                pool_id,
                revision: revision.unwrap_or(pool.revision),
                head,
            }
        };
        let ack = self.write(request).await?;
        let (replicas, replica_regions) = (ack.replicas.to_vec(), ack.replica_regions);
        let purged = (self.read_state().core.get_pools().get_pool(&pool_id))
            .is_some_and(|pool| purge || pool.lifecycle.is_purged());
        tracing::info!(pool = address.name, %recipe_hash, generation, purged, "deleted a pool");
        Ok(PoolDeleted {
            pool: address.name.clone(),
            recipe_hash,
            generation,
            purged,
            replicas,
            replica_regions,
        })
    }

    pub async fn restore_pool(
        &self,
        address: &PoolAddress,
        RestoreParameters { revision, allow_missing, purge_count, head }: RestoreParameters,
    ) -> Result<PoolRestored, ApiError> {
        require_generation(address, "restore")?;
        let KnownPool { pool_id, recipe_hash, generation, .. } =
            self.look_up_with_refresh(|core| find_known_pool(core, address)).await?;
        let (mut skipped_blobs, mut missing) = (BTreeSet::new(), Vec::new());
        let (mut pinned, mut restart_count) = (PinnedContributions::default(), 0);
        self.read_pinned_contributions(pool_id, &mut pinned).await?;
        let ack = loop {
            let request = WriteRequest::RestorePool {
                pool_id,
                revision,
                purge_count: purge_count.unwrap_or(0),
                head,
                skipped_blobs: skipped_blobs.clone(),
                pinned_ids: pinned.contribution_ids.clone(),
                manifest_hashes: pinned.manifest_hashes.clone(),
            };
            self.check_pool_space(&request).await?;
            let result = self.prepare_write().start_write(request, Duration::ZERO);
            match self.wait_for_result(result).await {
                Ok(ack) => break ack,
                Err(WriteError::PayloadsGone(gone)) if allow_missing => {
                    skipped_blobs.extend(gone.0.iter().map(|(payload_id, _)| payload_id.0));
                    missing.extend(gone.describe_owners());
                }
                Err(error @ WriteError::PayloadsGone(_)) => {
                    let mut error = convert_write_error(error);
                    error.message += ". To restore the rest, use --allow-missing, or allow_missing=true over HTTP";
                    return Err(error);
                }
                Err(error)
                    if *error.get_cause() == SlotError::PayloadsChanged.into()
                        && restart_count < MAX_RESTORE_RESTARTS =>
                {
                    restart_count += 1;
                    self.read_pinned_contributions(pool_id, &mut pinned).await?;
                }
                Err(error) => return Err(convert_write_error(error)),
            }
        };
        tracing::info!(pool = %address, missing_count = missing.len(), "restored a pool");
        let (pool, replicas) = (address.name.clone(), ack.replicas.to_vec());
        Ok(PoolRestored {
            pool,
            recipe_hash,
            generation,
            missing,
            replicas,
            replica_regions: ack.replica_regions,
        })
    }
}
