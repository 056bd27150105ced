//! Finds a set digest by its first 8 bytes, which is all that a Hub commit has room for.

use std::cmp::Reverse;

use mergemesh_api::{ApiError, ErrorCode, PoolAddress};
use mergemesh_types::Hash;

use super::{Question, decode_rows};
use crate::{Node, service::pools::base_versions::MAX_SEARCH_COUNT};

impl Node {
    pub(super) async fn find_local_digest(&self, pool_id: Hash, prefix: u64) -> Option<Hash> {
        let find_served_or_pinned = || {
            let state = self.read_state();
            let served = state.pools.get(&pool_id).and_then(|pool| pool.get_served());
            let pinned = state.core.iter_pinned_versions(&pool_id);
            (served.map(|version| version.set_digest).into_iter())
                .chain(pinned.map(|pin| pin.set_digest))
                .find(|set_digest| set_digest.get_prefix() == prefix)
        };
        match find_served_or_pinned()
            .or_else(|| self.0.components.archive.cache.find_digest(pool_id, prefix))
        {
            None => self.search_history(pool_id, move |log| log.find_digest(prefix)).await,
            set_digest => set_digest,
        }
    }

    /// Returns the set digest whose [`Hash::get_prefix`] is `prefix`, from any reachable node.
    pub async fn find_digest(&self, address: &PoolAddress, prefix: u64) -> Result<Hash, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        if let Some(set_digest) = self.find_local_digest(pool_id, prefix).await {
            return Ok(set_digest);
        }
        // The version may have been pinned through another node, and a pin outlasts the histories.
        self.synchronize_records().await?;
        if let Some(set_digest) = self.find_local_digest(pool_id, prefix).await {
            return Ok(set_digest);
        }
        self.check_absence(self.search_digest(pool_id, prefix).await, pool_id, prefix).await
    }

    async fn search_digest(&self, pool_id: Hash, prefix: u64) -> Result<Hash, ApiError> {
        let version = format!("{:016x}", prefix.swap_bytes());
        let question = Question::FindDigest { pool_id, prefix };
        let search = self.search_histories(&question, &version, |result| {
            std::future::ready(Ok(decode_rows(&result).next().map(|(_, set_digest)| set_digest)))
        });
        search.await
    }

    /// Lists the other unpurged pools: the ancestors of `pool_id` and then the rest, each the latest first.
    fn list_other_pool_ids(&self, pool_id: Hash) -> Vec<Hash> {
        let state = self.read_state();
        let pools = state.core.get_pools();
        let ancestor_ids = pools.list_ancestor_ids(&pool_id);
        let mut others = Vec::from_iter(pools.iter_created());
        others.retain(|(id, _, pool)| **id != pool_id && !pool.lifecycle.is_purged());
        others.sort_by_key(|(id, _, pool)| {
            let time_ms = pool.get_any_creation().map(|(record, _)| record.get_timestamp_ms());
            Reverse((ancestor_ids.contains(id), time_ms))
        });
        others.into_iter().map(|(id, ..)| *id).collect()
    }

    /// Returns whether the records name the digest with `prefix` as an ancestor's base or forked version.
    fn is_ancestor_digest(&self, pool_id: Hash, prefix: u64) -> bool {
        let state = self.read_state();
        let pools = state.core.get_pools();
        pools.list_ancestors(&pool_id).iter().any(|(_, origin)| {
            let creation = pools.get_pool(&origin.source_id).and_then(|it| it.get_any_creation());
            origin.set_digest.get_prefix() == prefix
                || creation.is_some_and(|(_, it)| it.compute_base_digest().get_prefix() == prefix)
        })
    }

    /// Returns whether a pool other than `pool_id` has the digest with `prefix`, on any reachable node.
    pub(super) async fn is_digest_in_other_pool(
        &self,
        pool_id: Hash,
        prefix: u64,
    ) -> Result<bool, ApiError> {
        if self.is_ancestor_digest(pool_id, prefix) {
            return Ok(true);
        }
        let mut other_ids = self.list_other_pool_ids(pool_id);
        other_ids.truncate(MAX_SEARCH_COUNT);
        for &other_id in &other_ids {
            if self.find_local_digest(other_id, prefix).await.is_some() {
                return Ok(true);
            }
        }
        for other_id in other_ids {
            match self.search_digest(other_id, prefix).await {
                Err(error) if error.code == ErrorCode::VersionNotFound => {}
                result => return result.map(|_| true),
            }
        }
        Ok(false)
    }
}
