//! Finds the patches for a client that has another model of the pool.

use std::time::Duration;

use mergemesh_api::{PoolAddress, VersionParameters, VersionSelector};
use mergemesh_types::Hash;
use tokio::time::timeout;

use crate::{
    Access, Node, PatchOffer, PatchReference, ResolvedVersion, VersionDescription,
    archive::{PatchRequest, TrackedVersion},
    threads::run_and_wait,
};

/// A reader waits this long for the peers' manifest of its version, before it gets the whole model.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for the derivation of that version. A client waits 30 s for a response.
const DERIVATION_TIMEOUT: Duration = Duration::from_secs(15);
/// A version is recent while it differs from the target by up to 32 replacements.
const MAX_DIFFERENCE_COUNT: usize = 64;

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
                let cached_model = archive.cache.find_model(pool_id, model_hash).map(|it| it.model);
                run_and_wait(move || {
                    archive.patches.evict_model(pool_id, model_hash, cached_model)
                })
                .await;
            }
        }
        if self.0.components.archive.patches.has_gone_model(pool_id) {
            let archive = self.0.components.archive.clone();
            run_and_wait(move || archive.patches.remove_expired_models(pool_id)).await;
        }
    }

    /// Returns the version that the reader has, unless it is gone or differs much from `target`.
    async fn find_recent_description(
        &self,
        reference: PatchReference,
        target: &ResolvedVersion,
    ) -> Option<VersionDescription> {
        let (pool_id, set_digest) = (target.description.pool_id, reference.set_digest?);
        let entry = self.0.components.archive.cache.get_entry(pool_id, set_digest);
        // No history has a set under another recipe, but its cache entry outlasts its model.
        let description = match entry.map(|it| it.description).filter(|it| it.has_other_recipe) {
            Some(cached) => {
                VersionDescription { retracted: self.list_retracted(&cached).await, ..cached }
            }
            None => {
                let search = self.describe_digest(pool_id, set_digest);
                timeout(SEARCH_TIMEOUT, search).await.ok()?.ok()?
            }
        };
        let difference =
            description.contributions.compute_difference(&target.description.contributions);
        let is_recent = difference.added.len() + difference.removed.len() <= MAX_DIFFERENCE_COUNT;
        let is_usable =
            description.model_hash == reference.model_hash && description.retracted.is_empty();
        (is_recent && is_usable).then_some(description)
    }

    /// Fetches no payload, since that would cost more than the download that it saves.
    async fn derive_reference(&self, description: VersionDescription) -> Option<ResolvedVersion> {
        let entries = description.contributions.to_vec();
        let missing = self.map_in_batches(description.pool_id, &entries, |core, _, entry| {
            core.get_file(&entry.get_payload_id()).is_none().then_some(())
        });
        if !missing.await.is_empty() {
            return None;
        }
        self.check_overdue_removals(description.pool_id, description.set_digest).ok()?;
        let version = self.resolve_digest(description, Access::New);
        timeout(DERIVATION_TIMEOUT, version).await.ok()?.ok()
    }

    /// Moves the head at each publication, so that readers behind a load balancer need no derivation.
    async fn follow_publications(self, address: PoolAddress, pool_id: Hash) {
        let archive = &self.0.components.archive;
        if let Ok(mut subscription) = self.subscribe(&address).await {
            while let Some(event) = subscription.receive_event().await
                && archive.patches.continue_following(pool_id, true)
            {
                self.evict_gone_patches(pool_id).await;
                if let Some(version) = self.find_served(pool_id, event.set_digest) {
                    archive.move_head(version);
                }
            }
        }
        archive.patches.continue_following(pool_id, false);
    }

    /// Returns the patches from the model of `reference` to `version`, if there can be any.
    /// The node also notes that the client will have `version`, and may ask for a patch from it.
    pub async fn prepare_patches(
        &self,
        address: &PoolAddress,
        parameters: &VersionParameters,
        version: &ResolvedVersion,
        reference: Option<PatchReference>,
    ) -> Option<PatchOffer> {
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
        let reference = reference.filter(|it| it.model_hash != version.description.model_hash);
        let (mut pinned_reference, mut cached_reference) = (None, None);
        if let Some(PatchReference { model_hash, .. }) = reference {
            pinned_reference = self.open_pinned_model(pool_id, model_hash).await;
            cached_reference = self.find_cached_model(pool_id, model_hash).await;
        }
        let archive = &self.0.components.archive;
        let find_chain = async |pinned_reference, cached_reference, moves_head| {
            self.evict_gone_patches(pool_id).await;
            let (reference_hash, target) = (reference.map(|it| it.model_hash), version.clone());
            let request = PatchRequest {
                pool_id,
                reference_hash,
                pinned_reference,
                cached_reference,
                target,
                moves_head,
            };
            archive.prepare_patches(request).map(PatchOffer::Chain)
        };
        if let Some(offer) = find_chain(pinned_reference, cached_reference, moves_head).await {
            return Some(offer);
        }
        let reference = reference.filter(|it| it.set_digest.is_some())?;
        let PatchReference { model_hash, proof, .. } = reference;
        if let Some(offer) =
            archive.offer_gone_patch(pool_id, model_hash, proof, &version.model).await
        {
            return Some(offer);
        }
        let description = self.find_recent_description(reference, version).await?;
        if moves_head && archive.patches.start_following(pool_id) {
            self.0
                .components
                .tasks
                .spawn_task(self.clone().follow_publications(address.clone(), pool_id));
        }
        let derived_reference = self.derive_reference(description).await?;
        find_chain(None, Some(derived_reference), false).await
    }
}
