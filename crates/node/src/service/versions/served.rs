//! Reads of the served version.

use std::{sync::Arc, time::Duration};

use mergemesh_api::{ApiError, ErrorCode, PoolAddress, VersionInfo};
use tokio::time::Instant;

use crate::{
    Node, PublishedVersion, Subscription, driver::StateCondition, service::describe_missing_pool,
    versions::PoolVersions,
};

/// A read waits this long for the first version of a new pool, or for the repair of a model file.
const VERSION_TIMEOUT: Duration = Duration::from_secs(5);

impl Node {
    /// Calls `read` with the served version and the count of what the node lacks of the pool,
    /// under the lock that publishing takes.
    async fn read_served<T>(
        &self,
        address: &PoolAddress,
        read: impl Fn(&Arc<PublishedVersion>, &PoolVersions, usize) -> T,
    ) -> Result<T, ApiError> {
        let pool_id = self.resolve_pool(address).await?;
        let deadline = Instant::now() + VERSION_TIMEOUT;
        let (mut may_wait, condition) = (true, StateCondition::PoolServedOrStopped(pool_id));
        loop {
            {
                let state = self.read_state();
                let pool =
                    state.core.get_pools().get_pool(&pool_id).filter(|pool| !pool.is_deleted());
                let live_count = pool
                    .ok_or_else(|| describe_missing_pool(address))?
                    .contributions
                    .get_live_count();
                let versions = state.pools.get(&pool_id);
                let served =
                    versions.and_then(|versions| versions.get_served().zip(Some(versions)));
                let is_withdrawn = versions.is_some_and(|versions| versions.is_withdrawn);
                if let Some((version, versions)) =
                    served.filter(|(version, _)| !version.model.is_corrupt())
                {
                    // A slot's predecessor stands in for a live contribution until that is published.
                    let unpublished_count = (live_count
                        .saturating_sub(version.contributions.len()))
                    .max(state.core.count_unpublished_contributions(&pool_id));
                    let missing_file_count = state.core.count_missing_files(&pool_id);
                    return Ok(read(version, versions, unpublished_count + missing_file_count));
                }
                let stop_cause = state.core.get_stop_cause(&pool_id);
                let reason = match stop_cause {
                    Some(cause) => cause.to_string(),
                    None if served.is_some() => "its model file is corrupt or overwritten, and is being merged again".to_owned(),
                    None if state.core.list_withdrawn_pools().contains(&pool_id) => {
                        "its peers contradict its model, which is being rebuilt".to_owned()
                    }
                    None if is_withdrawn => "its version has a retracted contribution, and the next one waits for a file, a record, or a gap between retractions".to_owned(),
                    None => "it is still fetching or merging its first version".to_owned(),
                };
                if !may_wait || state.is_condition_met(condition) {
                    let message = format!("this node cannot serve pool {address}: {reason}");
                    return Err(ApiError::new(ErrorCode::CatchingUp, message));
                }
            }
            may_wait = self.0.driver.wait_with_deadline(condition, deadline).await;
        }
    }

    pub async fn get_version(&self, pool: &PoolAddress) -> Result<Arc<PublishedVersion>, ApiError> {
        self.read_served(pool, |version, _, _| version.clone()).await
    }

    pub async fn get_version_info(&self, pool: &PoolAddress) -> Result<VersionInfo, ApiError> {
        self.read_served(pool, |version, _, pending_count| VersionInfo {
            set_digest: version.set_digest,
            model_hash: version.get_model_hash(),
            sequence: version.sequence,
            contribution_count: version.contributions.len() as u64,
            pending_count: pending_count as u64,
        })
        .await
    }

    pub async fn subscribe(&self, pool: &PoolAddress) -> Result<Subscription, ApiError> {
        let (version, later) = self
            .read_served(pool, |version, versions, _| {
                (version.clone(), versions.events.subscribe())
            })
            .await?;
        Ok(Subscription::new(&version, later))
    }
}
