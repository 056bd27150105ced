//! Finds the patches for a client that has another model of the pool.

use mergemesh_api::{VersionParameters, VersionSelector};
use mergemesh_types::Hash;

use crate::{
    Node, PatchChain, ResolvedVersion,
    archive::{PatchRequest, TrackedVersion},
    threads::run_and_wait,
};

impl Node {
    /// Opens only a model of this pool, since a patch from any other blob would disclose that blob.
    async fn open_pinned_model(&self, pool_id: Hash, model_hash: Hash) -> Option<ResolvedVersion> {
        let pin = (self.read_state().core.iter_pinned_versions(&pool_id))
            .find(|version| version.model.hash == model_hash)?;
        let description = self.find_local_description(pool_id, pin.set_digest).await?;
        Some(ResolvedVersion { description, model: self.open_payload(model_hash).await.ok()? })
    }

    async fn find_cached_model(&self, pool_id: Hash, model_hash: Hash) -> Option<ResolvedVersion> {
        let version = self.0.components.archive.cache.find_model(pool_id, model_hash)?;
        let is_gone = self.is_version_gone(&TrackedVersion::new(version.description.clone())).await;
        (!is_gone).then_some(version)
    }

    /// Deletes the patches from which a reader could compute a version that is gone.
    pub(super) async fn evict_gone_patches(&self, pool_id: Hash) {
        for (model_hash, version) in self.0.components.archive.patches.list_versions(pool_id) {
            if self.is_version_gone(&version).await {
                let archive = self.0.components.archive.clone();
                run_and_wait(move || archive.patches.evict_model(pool_id, model_hash)).await;
            }
        }
    }

    /// Returns the patches from the model with `reference_hash` to `version`, if there can be any.
    /// The node also notes that the client will have `version`, and may ask for a patch from it.
    pub async fn prepare_patches(
        &self,
        parameters: &VersionParameters,
        version: &ResolvedVersion,
        reference_hash: Option<Hash>,
    ) -> Option<PatchChain> {
        let (pool_id, set_digest) = (version.description.pool_id, version.description.set_digest);
        let is_latest = !parameters.is_variant()
            && matches!(
                VersionSelector::parse(parameters.version.as_deref()),
                Ok(VersionSelector::Latest)
            );
        // A pull with a lockfile asks for `latest` by its digest.
        let moves_head = is_latest
            || self.find_served(pool_id, set_digest).is_some()
                && self.find_pin(pool_id, set_digest).is_none();
        let (mut pinned_reference, mut cached_reference) = (None, None);
        if let Some(hash) = reference_hash.filter(|hash| *hash != version.description.model_hash) {
            pinned_reference = self.open_pinned_model(pool_id, hash).await;
            cached_reference = self.find_cached_model(pool_id, hash).await;
        }
        self.evict_gone_patches(pool_id).await;
        let target = version.clone();
        let request = PatchRequest {
            pool_id,
            reference_hash,
            pinned_reference,
            cached_reference,
            target,
            moves_head,
        };
        self.0.components.archive.prepare_patches(request)
    }
}
