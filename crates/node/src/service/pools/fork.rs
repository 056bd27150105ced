//! Forks a version of a pool into a new pool.

use std::time::Duration;

use mergemesh_api::{
    ApiError, ErrorCode, ForkParameters, ForkPlan, ForkResponse, PoolAddress, validate_pool_name,
};
use mergemesh_crdt::Pool;
use mergemesh_merge::hash_set;
use mergemesh_protocol::{ForkAncestry, ForkRequest, WriteRequest};

use super::{new_base::BaseFile, repeated_training::BaseClaims};
use crate::{
    Node,
    service::{
        contributions::{retries::convert_retry_error, slots::convert_version_error},
        derive_recipe, describe_missing_pool,
    },
};

type BaseBody = futures::stream::BoxStream<'static, Result<bytes::Bytes, ApiError>>;

impl Node {
    /// `body` is the new base, if the request has one.
    async fn prepare_fork(
        &self,
        address: &PoolAddress,
        parameters: ForkParameters,
        body: Option<BaseBody>,
    ) -> Result<(ForkPlan, ForkRequest, BaseFile), ApiError> {
        let ForkParameters {
            name,
            version: selector,
            generation,
            manifest_hash,
            fold,
            base_pool,
            base_version,
            independent_base,
            omit_files,
            deletion_count,
            recipe,
        } = parameters;
        validate_pool_name(&name)?;
        let version = self
            .describe_named_version(
                address,
                selector.clone().unwrap_or_else(|| "latest".to_owned()),
            )
            .await?;
        let manifest_hash =
            self.find_named_manifest(&version, selector.as_deref()).or(manifest_hash);
        // An invalid recipe is refused before a base is read.
        derive_recipe(&version.recipe, recipe.clone())?;
        let is_source_version = match base_version {
            Some(digest) => self.check_base_version(address, digest, &version).await?,
            None => false,
        };
        let is_independent = independent_base == Some(true);
        let claims = BaseClaims { named_digest: base_version, is_source_version, is_independent };
        let is_fold = fold == Some(true);
        let new_base = match (is_fold, base_pool, body) {
            (false, None, None) => None,
            (true, None, None) => Some(self.fold_version(address, &name, &version).await?),
            (false, Some(pool), None) => {
                Some(self.select_pool_base(address, &pool.parse()?, &version, claims).await?)
            }
            (false, None, Some(body)) => {
                Some(self.receive_base(address, &version, claims, body).await?)
            }
            _ => {
                let message = "give only one of fold, base_pool and an uploaded base";
                return Err(ApiError::new(ErrorCode::InvalidParameter, message));
            }
        };
        let (contributions, folded, slots) = match is_fold {
            true => (Default::default(), version.contributions.clone(), Default::default()),
            false => (
                version.contributions.clone(),
                Default::default(),
                self.find_version_slots(&version, manifest_hash).await?,
            ),
        };
        let recipe =
            derive_recipe(new_base.as_ref().map_or(&version.recipe, |it| &it.recipe), recipe)?;
        let definition = {
            let state = self.read_state();
            let pools = state.core.get_pools();
            let source = pools.get_pool(&version.pool_id).and_then(Pool::get_definition);
            let base = source.map(|source| new_base.as_ref().map_or(source.base, |it| it.blob));
            base.and_then(|base| pools.select_definition(&name, &recipe.to_bytes(), base))
        };
        let mut definition = definition.ok_or_else(|| describe_missing_pool(address))?;
        definition.generation = generation.unwrap_or(definition.generation);
        let plan = ForkPlan {
            pool: name,
            recipe_hash: recipe.compute_hash(),
            generation: definition.generation,
            source_digest: version.set_digest,
            set_digest: hash_set(&recipe.compute_hash(), &contributions),
            contribution_count: contributions.len() as u64,
            manifest_hash,
        };
        let (base_origin, file, base_versions) = new_base
            .map_or((None, BaseFile::Existing, Vec::new()), |it| {
                (Some(it.origin), it.file, it.versions)
            });
        let ancestry = Box::new(ForkAncestry {
            set_digest: version.set_digest,
            base_origin,
            folded,
            base_versions,
            is_uploaded: !matches!(file, BaseFile::Existing),
            omits_files: omit_files == Some(true),
            deletion_count,
        });
        let source_id = version.pool_id;
        Ok((plan, ForkRequest { source_id, definition, contributions, slots, ancestry }, file))
    }

    /// Asks the peers first, since the client's fork names this generation.
    pub async fn plan_fork(
        &self,
        address: &PoolAddress,
        parameters: ForkParameters,
    ) -> Result<ForkPlan, ApiError> {
        if parameters.fold == Some(true) {
            let message = "a fold's recipe depends on its model, so read source_digest without fold, and send deletion_count instead of generation";
            return Err(ApiError::new(ErrorCode::InvalidParameter, message));
        }
        self.refresh_heads().await?;
        Ok(self.prepare_fork(address, parameters, None).await?.0)
    }

    /// `body` is the new base, if the request has one.
    pub async fn fork_pool(
        &self,
        address: &PoolAddress,
        parameters: ForkParameters,
        body: Option<BaseBody>,
    ) -> Result<ForkResponse, ApiError> {
        let name = parameters.name.clone();
        let has_earlier_attempt = || {
            let core = &self.read_state().core;
            core.get_pools().iter_existing().any(|(_, definition, _)| definition.name == name)
        };
        let result = self.write_fork(address, parameters, body).await;
        result.map_err(|error| convert_retry_error(error, has_earlier_attempt))
    }

    async fn write_fork(
        &self,
        address: &PoolAddress,
        parameters: ForkParameters,
        body: Option<BaseBody>,
    ) -> Result<ForkResponse, ApiError> {
        if parameters.generation.is_none() {
            self.refresh_heads().await?;
        }
        let (plan, request, file) = self.prepare_fork(address, parameters, body).await?;
        let request = WriteRequest::Fork(request);
        let convert_error = |error| convert_version_error(plan.source_digest, error);
        let ack = match file {
            BaseFile::Existing => {
                self.check_pool_space(&request).await?;
                let result = self.prepare_write().start_write(request, Duration::ZERO);
                self.wait_for_result(result).await.map_err(convert_error)?
            }
            BaseFile::Folded(staged, loan) => {
                let result = {
                    let mut write = self.prepare_write();
                    let _unused = write.add_staged_blob(*staged);
                    write.start_write(request, Duration::ZERO)
                };
                self.wait_for_result(self.settle_loan(result, loan)).await.map_err(convert_error)?
            }
            BaseFile::Uploaded(upload) => self.write_upload(*upload, request).await?,
        };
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
