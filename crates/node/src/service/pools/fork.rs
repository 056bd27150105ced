//! Forks a version of a pool into a new pool.

use std::time::Duration;

use mergemesh_api::{
    ApiError, ForkParameters, ForkPlan, ForkResponse, PoolAddress, validate_pool_name,
};
use mergemesh_crdt::Pool;
use mergemesh_merge::hash_set;
use mergemesh_protocol::{ForkRequest, WriteRequest};

use crate::{
    Node,
    service::{
        contributions::{retries::convert_retry_error, slots::convert_version_error},
        derive_recipe, describe_missing_pool,
        writes::wait_for_result,
    },
};

impl Node {
    async fn prepare_fork(
        &self,
        address: &PoolAddress,
        parameters: ForkParameters,
    ) -> Result<(ForkPlan, ForkRequest), ApiError> {
        let ForkParameters { name, version: selector, generation, manifest_hash, recipe } =
            parameters;
        validate_pool_name(&name)?;
        let version = self
            .describe_named_version(
                address,
                selector.clone().unwrap_or_else(|| "latest".to_owned()),
            )
            .await?;
        let manifest_hash =
            self.find_named_manifest(&version, selector.as_deref()).or(manifest_hash);
        let slots = self.find_version_slots(&version, manifest_hash).await?;
        let recipe = derive_recipe(&version.recipe, recipe)?;
        let definition = {
            let state = self.read_state();
            let pools = state.core.get_pools();
            let source = pools.get_pool(&version.pool_id).and_then(Pool::get_definition);
            source
                .and_then(|source| pools.select_definition(&name, &recipe.to_bytes(), source.base))
        };
        let mut definition = definition.ok_or_else(|| describe_missing_pool(address))?;
        definition.generation = generation.unwrap_or(definition.generation);
        let plan = ForkPlan {
            pool: name,
            recipe_hash: recipe.compute_hash(),
            generation: definition.generation,
            source_digest: version.set_digest,
            set_digest: hash_set(&recipe.compute_hash(), &version.contributions),
            contribution_count: version.contributions.len() as u64,
            manifest_hash,
        };
        Ok((
            plan,
            ForkRequest {
                source_id: version.pool_id,
                definition,
                contributions: version.contributions,
                slots,
            },
        ))
    }

    /// Asks the peers first, since the client's fork names this generation.
    pub async fn plan_fork(
        &self,
        address: &PoolAddress,
        parameters: ForkParameters,
    ) -> Result<ForkPlan, ApiError> {
        self.refresh_heads().await?;
        Ok(self.prepare_fork(address, parameters).await?.0)
    }

    pub async fn fork_pool(
        &self,
        address: &PoolAddress,
        parameters: ForkParameters,
    ) -> Result<ForkResponse, ApiError> {
        let name = parameters.name.clone();
        let has_earlier_attempt = || {
            let core = &self.read_state().core;
            core.get_pools().iter_existing().any(|(_, definition, _)| definition.name == name)
        };
        let result = self.write_fork(address, parameters).await;
        result.map_err(|error| convert_retry_error(error, has_earlier_attempt))
    }

    async fn write_fork(
        &self,
        address: &PoolAddress,
        parameters: ForkParameters,
    ) -> Result<ForkResponse, ApiError> {
        if parameters.generation.is_none() {
            self.refresh_heads().await?;
        }
        let (plan, request) = self.prepare_fork(address, parameters).await?;
        let request = WriteRequest::Fork(request);
        self.check_pool_space(&request).await?;
        let result = self.prepare_write().start_write(request, Duration::ZERO);
        let ack = wait_for_result(result)
            .await
            .map_err(|error| convert_version_error(plan.source_digest, error))?;
        tracing::info!(pool = plan.pool, source = %address, %plan.source_digest, "forked a pool");
        // The pool of a repeated fork may have retractions, and an empty one has no batch.
        let batch_id = ack.slots.write_id.filter(|_| !ack.is_duplicate);
        Ok(ForkResponse {
            plan,
            write_id: batch_id
                .or_else(|| Some(self.create_wait_id(&ack.subject_id, None, None, &[]))),
            duplicate: ack.is_duplicate,
            replicas: ack.replicas.to_vec(),
            replica_regions: ack.replica_regions,
        })
    }
}
