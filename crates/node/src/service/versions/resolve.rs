//! Resolves a request's `version`: `latest`, a set digest, or the name of a pin or a channel.

use std::time::Duration;

use mergemesh_api::{ApiError, ErrorCode, PoolAddress, VersionParameters, VersionSelector};
use mergemesh_types::Hash;
use tokio::time::Instant;

use crate::{
    Node, ResolvedVersion, VersionDescription, archive::ReaderKey, service::fleet::Condition,
};

/// How long a read waits for a version that reflects a write.
const CONDITION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// An unpinned version with a retracted contribution is gone, unless it is still `latest`.
    New,
    /// The request may continue a running download of the token with `token_hash`. Otherwise it is new.
    Resumed { token_hash: Hash, is_range: bool },
}

enum Target {
    Latest(ResolvedVersion),
    Digest {
        pool_id: Hash,
        set_digest: Hash,
    },
    /// A set under another recipe than the pool's.
    OtherRecipe(VersionDescription),
}

pub(super) fn describe_gone(set_digest: Hash, retracted: &[Hash]) -> ApiError {
    let mut message = format!(
        "version {set_digest} is not pinned and needs retracted contribution {}",
        retracted[0]
    );
    if retracted.len() > 1 {
        message += &format!(" and {} more, which its manifest lists", retracted.len() - 1);
    }
    ApiError::new(ErrorCode::VersionGone, message)
}

/// A search gives `internal` if a read error may hide the manifest.
fn is_manifest_missing(error: &ApiError) -> bool {
    matches!(error.code, ErrorCode::VersionNotFound | ErrorCode::Internal)
}

fn describe_withdrawal() -> ApiError {
    let message =
        "this node serves only pinned versions of the pool while its peers contradict its model";
    ApiError::new(ErrorCode::CatchingUp, message)
}

impl Node {
    async fn find_target(
        &self,
        address: &PoolAddress,
        parameters: &VersionParameters,
    ) -> Result<Target, ApiError> {
        let origin = self.find_origin(address, parameters).await?;
        if let Target::Digest { pool_id, set_digest } = origin {
            self.check_overdue_removals(pool_id, set_digest)?;
        }
        if !parameters.is_variant() {
            return Ok(origin);
        }
        let origin = match origin {
            Target::Digest { pool_id, set_digest } => {
                match self.describe_digest(pool_id, set_digest).await {
                    Err(error) if is_manifest_missing(&error) => {
                        self.rebuild_folded_version(pool_id, set_digest).await.ok_or(error)?
                    }
                    result => result?,
                }
            }
            origin => self.describe_target(address, origin).await?,
        };
        let variant = self.derive_variant(address, origin, parameters).await?;
        let VersionDescription { pool_id, set_digest, has_other_recipe, .. } = variant;
        Ok(if has_other_recipe {
            Target::OtherRecipe(variant)
        } else {
            Target::Digest { pool_id, set_digest }
        })
    }

    /// Returns the target of `parameters`, apart from `with`, `without` and the recipe.
    async fn find_origin(
        &self,
        address: &PoolAddress,
        parameters: &VersionParameters,
    ) -> Result<Target, ApiError> {
        let selector = VersionSelector::parse(parameters.version.as_deref())?;
        let condition = Condition {
            includes: parameters.includes,
            excludes: parameters.excludes,
            ..Default::default()
        };
        let has_condition = condition.includes.or(condition.excludes).is_some();
        if has_condition && selector != VersionSelector::Latest {
            let message = "includes and excludes apply only to version=latest";
            return Err(ApiError::new(ErrorCode::InvalidParameter, message));
        }
        let pool_id = self.resolve_pool(address).await?;
        let version = match selector {
            VersionSelector::Latest if has_condition => {
                let deadline = Instant::now() + CONDITION_TIMEOUT;
                self.wait_unless_contradicted(pool_id, condition, false, deadline).await?
            }
            VersionSelector::Latest => self.get_version(address).await?,
            VersionSelector::Digest(set_digest) => {
                return Ok(Target::Digest { pool_id, set_digest });
            }
            VersionSelector::Name(name) => {
                let set_digest = self.resolve_name(pool_id, name).await?;
                return Ok(Target::Digest { pool_id, set_digest });
            }
        };
        Ok(Target::Latest(ResolvedVersion::for_published(pool_id, &version)))
    }

    /// Returns a version's manifest, also if its model is gone. It merges only a new variant, or a
    /// folded version that no history has.
    pub async fn describe_version(
        &self,
        address: &PoolAddress,
        parameters: &VersionParameters,
    ) -> Result<VersionDescription, ApiError> {
        self.describe_target(address, self.find_target(address, parameters).await?).await
    }

    /// It derives a folded version again if no history has it.
    async fn describe_target(
        &self,
        address: &PoolAddress,
        target: Target,
    ) -> Result<VersionDescription, ApiError> {
        match target {
            Target::Latest(version) => Ok(version.description),
            Target::OtherRecipe(description) => Ok(description),
            Target::Digest { pool_id, set_digest } => {
                match self.describe_digest(pool_id, set_digest).await {
                    Err(error) if is_manifest_missing(&error) => {
                        let folded = self.rebuild_folded_version(pool_id, set_digest).await;
                        self.derive_variant(
                            address,
                            folded.ok_or(error)?,
                            &VersionParameters::default(),
                        )
                        .await
                    }
                    result => result,
                }
            }
        }
    }

    /// Returns a version that can be served: the latest, a pinned, a cached or a derived one.
    pub async fn resolve_version(
        &self,
        address: &PoolAddress,
        parameters: &VersionParameters,
        access: Access,
    ) -> Result<ResolvedVersion, ApiError> {
        let mut target = self.find_target(address, parameters).await?;
        loop {
            let (pool_id, set_digest) = match target {
                Target::Latest(version) => {
                    let archive = &self.0.components.archive;
                    archive.cache_version(&version.description, Some(&version.model));
                    return Ok(version);
                }
                Target::Digest { pool_id, set_digest } => (pool_id, set_digest),
                Target::OtherRecipe(description) => {
                    return self.resolve_digest(description, access).await;
                }
            };
            let resolve = async || {
                let target = Target::Digest { pool_id, set_digest };
                self.resolve_digest(self.describe_target(address, target).await?, access).await
            };
            let error = match resolve().await {
                Err(error) => error,
                result => return result,
            };
            // A channel may have moved on, and unpinned the version, during the request.
            target = self.find_target(address, parameters).await?;
            if matches!(target, Target::Digest { set_digest: other, .. } if other == set_digest) {
                return Err(error);
            }
        }
    }

    pub(crate) fn find_served(&self, pool_id: Hash, set_digest: Hash) -> Option<ResolvedVersion> {
        let state = self.read_state();
        let version = state.pools.get(&pool_id)?.get_served()?;
        let is_usable = version.set_digest == set_digest && !version.model.is_corrupt();
        is_usable.then(|| ResolvedVersion::for_published(pool_id, version))
    }

    pub(crate) async fn find_local_description(
        &self,
        pool_id: Hash,
        set_digest: Hash,
    ) -> Option<VersionDescription> {
        if let Some(version) = self.find_served(pool_id, set_digest) {
            return Some(version.description);
        } else if let Some(description) = self.read_pinned_description(pool_id, set_digest).await {
            return Some(description);
        } else if let Some(description) =
            self.0.components.archive.cache.get_description(pool_id, set_digest)
        {
            return Some(description);
        }
        let stored = self.search_history(pool_id, move |log| log.read_version(&set_digest)).await;
        let (publication, contributions) = stored?;
        let description =
            self.verify_description(pool_id, set_digest, publication.model_hash, contributions)?;
        self.correct_model_hash(description, publication.unix_ms).await
    }

    /// Returns whether this node, without asking its peers, knows of a retraction from `set_digest`.
    pub async fn has_known_retraction(&self, address: &PoolAddress, set_digest: Hash) -> bool {
        let Ok(pool_id) = self.resolve_pool(address).await else { return false };
        match self.find_local_description(pool_id, set_digest).await {
            Some(description) => !self.list_retracted(&description).await.is_empty(),
            None => false,
        }
    }

    pub(crate) async fn describe_digest(
        &self,
        pool_id: Hash,
        set_digest: Hash,
    ) -> Result<VersionDescription, ApiError> {
        let description = match self.find_local_description(pool_id, set_digest).await {
            Some(description) => description,
            None => {
                let node = self.clone();
                let search = async move { node.fetch_description(pool_id, set_digest).await };
                let result = self.0.components.archive.run_search(
                    self.get_account(),
                    pool_id,
                    set_digest,
                    search,
                );
                match result.await {
                    Ok(description) => description,
                    // The search covers histories only, and a pin outlasts them.
                    Err(error) => {
                        self.wait_for_pinned_description(pool_id, set_digest).await?.ok_or(error)?
                    }
                }
            }
        };
        Ok(VersionDescription { retracted: self.list_retracted(&description).await, ..description })
    }

    fn is_pool_withdrawn(&self, pool_id: Hash) -> bool {
        self.read_state().pools.get(&pool_id).is_some_and(|pool| pool.is_withdrawn)
    }

    /// Derives and caches a set whose model hash is unknown, so `description.model_hash` is ignored.
    pub(crate) async fn derive_unpublished(
        &self,
        description: VersionDescription,
    ) -> Result<VersionDescription, ApiError> {
        if self.is_pool_withdrawn(description.pool_id) {
            return Err(describe_withdrawal());
        }
        let check_retractions = async || match &self.list_retracted(&description).await[..] {
            [] => Ok(()),
            retracted => Err(describe_gone(description.set_digest, retracted)),
        };
        check_retractions().await?;
        let result = self.derive_model(&description, None).await;
        let model_hash = check_retractions().await.and(result)?.get_blob().hash;
        Ok(VersionDescription { model_hash, ..description })
    }

    pub(super) async fn resolve_digest(
        &self,
        mut description: VersionDescription,
        access: Access,
    ) -> Result<ResolvedVersion, ApiError> {
        let VersionDescription { pool_id, set_digest, .. } = description;
        // While the node fetches a pin's files, it serves the version as it did before the pin.
        let is_pinned = self.find_held_pin(pool_id, set_digest).is_some();
        let is_withdrawn = self.is_pool_withdrawn(pool_id);
        let is_complete = description.retracted.is_empty();
        let served = self.find_served(pool_id, set_digest).map(|version| version.model);
        let archive = &self.0.components.archive;
        let cached = archive.cache.get_entry(pool_id, set_digest).filter(|_| is_complete);
        let resumed = match access {
            Access::New => None,
            Access::Resumed { token_hash, is_range } => archive
                .downloads
                .find_download(ReaderKey { token_hash, pool_id }, set_digest)
                .filter(|download| is_complete || download.has_sent_weights())
                .and_then(|download| download.find_model(is_range)),
        };
        let local = served.or(cached.and_then(|entry| entry.model)).or(resumed).filter(|model| {
            !is_pinned && !is_withdrawn && model.get_blob().hash == description.model_hash
        });
        if let Some(model) = local {
            if is_complete {
                archive.cache_version(&description, Some(&model));
            }
            return Ok(ResolvedVersion { description, model });
        } else if is_withdrawn && self.find_pin(pool_id, set_digest).is_none() {
            return Err(describe_withdrawal());
        } else if is_complete && !is_pinned && !is_withdrawn {
            let result = self.derive_model(&description, Some(description.model_hash)).await;
            description.retracted = self.list_retracted(&description).await;
            let has_alternative = result.is_err() && self.find_pin(pool_id, set_digest).is_some();
            if description.retracted.is_empty() && !has_alternative {
                return Ok(ResolvedVersion { description, model: result? });
            }
        }
        let Some(pin) = self.find_pin_with_refresh(pool_id, set_digest).await? else {
            return Err(match &description.retracted[..] {
                [] => ApiError::new(
                    ErrorCode::CatchingUp,
                    "the version was unpinned during the request",
                ),
                retracted => describe_gone(set_digest, retracted),
            });
        };
        let model = self.wait_for_pinned_blob(&pin, pin.model.hash).await?;
        description.model_hash = pin.model.hash;
        Ok(ResolvedVersion { description, model })
    }
}
