//! Finds a set digest by its first 8 bytes, which is all that a Hub commit has room for.

use mergemesh_api::{ApiError, PoolAddress};
use mergemesh_types::Hash;

use super::{Question, decode_rows};
use crate::Node;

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
        let version = format!("{:016x}", prefix.swap_bytes());
        let question = Question::FindDigest { pool_id, prefix };
        let search = self.search_histories(&question, &version, |result| {
            std::future::ready(Ok(decode_rows(&result).next().map(|(_, set_digest)| set_digest)))
        });
        self.check_absence(search.await, pool_id, prefix).await
    }
}
