//! Finds the patches for a client that has another model of the pool.

use mergemesh_api::{VersionParameters, VersionSelector};
use mergemesh_types::Hash;

use crate::{Node, OpenBlob, PatchChain, ResolvedVersion, archive::PatchRequest};

impl Node {
    /// Opens only a model of this pool, since a patch from any other blob would disclose that blob.
    async fn open_pinned_model(&self, pool_id: Hash, model_hash: Hash) -> Option<OpenBlob> {
        let is_pinned = (self.read_state().core.iter_pinned_versions(&pool_id))
            .any(|version| version.model.hash == model_hash);
        if is_pinned { self.open_payload(model_hash).await.ok() } else { None }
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
        let mut pinned_reference = None;
        if let Some(hash) = reference_hash.filter(|hash| *hash != version.description.model_hash) {
            pinned_reference = self.open_pinned_model(pool_id, hash).await;
        }
        let target = version.model.clone();
        let request =
            PatchRequest { pool_id, reference_hash, pinned_reference, target, moves_head };
        self.0.components.archive.prepare_patches(request)
    }
}
