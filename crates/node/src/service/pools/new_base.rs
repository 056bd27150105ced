//! Gives a fork another base: its version's model, another pool's base or an upload.

use bytes::Bytes;
use futures::Stream;
use mergemesh_api::{ApiError, ErrorCode, PoolAddress, VersionParameters};
use mergemesh_crdt::{BaseOrigin, Origin};
use mergemesh_merge::{Recipe, TieGroups};
use mergemesh_protocol::BaseVersion;
use mergemesh_tensor::{Ingest, IngestLimits, Layout};
use mergemesh_types::{BlobRef, Hash};

use super::repeated_training::{BaseClaims, BaseEvidence};
use crate::{
    Node, ResolvedVersion, VersionDescription,
    blob::FoldedModel,
    service::{
        Access,
        upload::{UploadedFile, convert_disk_error, convert_ingest_error},
    },
    space::{Demand, SpaceLoan},
    storage::StagedBlob,
    threads::run_and_wait,
};

pub(super) struct NewBase {
    pub origin: BaseOrigin,
    pub blob: BlobRef,
    /// The source's recipe for this base.
    pub recipe: Recipe,
    pub file: BaseFile,
    /// The versions that equal it, if `origin` does not lead to them.
    pub versions: Vec<BaseVersion>,
}

pub(super) enum BaseFile {
    /// A pool has the base already.
    Existing,
    Folded(Box<StagedBlob>, SpaceLoan),
    Uploaded(Box<UploadedFile>),
}

fn describe_invalid_base(cause: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::InvalidParameter, cause.to_string())
}

/// A delta is valid for exactly the bases with the tensors of its own.
fn check_layout(source: &Layout, base: &Layout) -> Result<(), ApiError> {
    let describe_tensor = |layout: &Layout, name: &str| {
        let tensor = layout.find_tensor(name);
        tensor.map_or("absent".to_owned(), |it| format!("{:?} {:?}", it.dtype, it.shape))
    };
    for tensor in source.get_tensors().iter().chain(base.get_tensors()) {
        let [expected, actual] = [source, base].map(|it| describe_tensor(it, &tensor.name));
        if expected != actual {
            let name = &tensor.name;
            return Err(describe_invalid_base(format!(
                "tensor {name:?} is {actual} in the new base and {expected} in the pool's; the deltas need a base with the same tensors"
            )));
        }
    }
    Ok(())
}

impl Node {
    /// Returns the base that an earlier attempt has folded, since the version may be gone by now.
    fn find_folded_base(&self, name: &str, version: &VersionDescription) -> Option<BlobRef> {
        let (source_id, set_digest) = (version.pool_id, version.set_digest);
        let origin = Origin { source_id, set_digest, base_origin: BaseOrigin::Fold };
        let core = &self.read_state().core;
        let mut pools = core.get_pools().iter_existing().filter(|(_, it, _)| it.name == name);
        let fold = pools.find(|(id, ..)| core.get_pools().iter_origins(id).any(|it| *it == origin));
        fold.map(|(_, definition, _)| definition.base)
    }

    pub(super) async fn fold_version(
        &self,
        address: &PoolAddress,
        name: &str,
        version: &VersionDescription,
    ) -> Result<NewBase, ApiError> {
        let (blob, file) = match self.find_folded_base(name, version) {
            Some(blob) => (blob, BaseFile::Existing),
            None => {
                let parameters = VersionParameters::for_digest(version.set_digest);
                let ResolvedVersion { description, model } =
                    self.resolve_version(address, &parameters, Access::New).await?;
                // A wrong model would become the base on every node, where no peer can contradict it.
                self.confirm_model(&description).await?;
                let (storage, driver) = (self.0.components.storage.clone(), self.0.driver.clone());
                let stage_base = move || {
                    let (_guard, loan) = (model.forbid_eviction(), storage.create_loan());
                    let base = FoldedModel::new(&model)?;
                    let blob = base.compute_blob(0);
                    let blob =
                        blob.inspect_err(|error| model.report_read_error(&*driver, error))?;
                    storage.check_pool_space(3 * blob.size)?;
                    let mut staged =
                        storage.stage_copy(blob, &base, Demand::Upload(blob.size, &loan))?;
                    if storage.is_blob_held(&blob.get_payload_id()) {
                        staged = storage.sync_staged_blob(staged)?;
                    }
                    Ok((blob, BaseFile::Folded(Box::new(staged), loan)))
                };
                run_and_wait(stage_base).await.map_err(convert_disk_error)?
            }
        };
        let recipe = version.recipe.with_base(blob.hash);
        Ok(NewBase { origin: BaseOrigin::Fold, blob, recipe, file, versions: Vec::new() })
    }

    /// The recipe has the tie groups and the spec version of the pool `pool_id`.
    fn copy_base(&self, pool_id: Hash, version: &VersionDescription) -> Option<(BlobRef, Recipe)> {
        let core = &self.read_state().core;
        let definition = core.get_pools().get_pool(&pool_id)?.get_definition()?;
        let recipe = Recipe::from_bytes(&definition.recipe).ok()?;
        Some((definition.base, recipe.derive_recipe(&version.recipe.to_options()).ok()?))
    }

    pub(super) async fn select_pool_base(
        &self,
        address: &PoolAddress,
        base_pool: &PoolAddress,
        version: &VersionDescription,
        claims: BaseClaims,
    ) -> Result<NewBase, ApiError> {
        let pool_id = self.resolve_pool(base_pool).await?;
        let source_layout = self.load_base_layout(address, version.pool_id).await?;
        let base = self.open_pool_base(base_pool, pool_id).await?;
        check_layout(&source_layout, &base.layout)?;
        self.check_carried_statistics(address, version, &base).await?;
        // A pool that an earlier release has created from a version has no record of that.
        let has_record = !self.read_state().core.get_pools().get_base_contents(&pool_id).is_empty();
        let versions = if has_record {
            Vec::new()
        } else {
            self.list_base_versions(&base, None, None).await?
        };
        let evidence =
            BaseEvidence { base: &base, pool_id: Some(pool_id), versions: &versions, claims };
        self.check_repeated_training(address, version, evidence).await?;
        let (blob, recipe) = self.copy_base(pool_id, version).ok_or_else(|| {
            describe_invalid_base(format!(
                "the recipe of pool {address} is invalid in the spec version of pool {base_pool}"
            ))
        })?;
        Ok(NewBase {
            origin: BaseOrigin::Pool(pool_id),
            blob,
            recipe,
            file: BaseFile::Existing,
            versions,
        })
    }

    pub(super) async fn receive_base(
        &self,
        address: &PoolAddress,
        version: &VersionDescription,
        claims: BaseClaims,
        body: impl Stream<Item = Result<Bytes, ApiError>>,
    ) -> Result<NewBase, ApiError> {
        let source_layout = self.load_base_layout(address, version.pool_id).await?;
        let _memory_permit = self.reserve_upload_memory(None).await?;
        let upload =
            self.receive_upload(Ingest::for_base(IngestLimits::default()), true, body).await?;
        let (blob, mut versions) = (upload.file.blob.get_payload(), Vec::new());
        // Without a file, this request only makes room, and the client's next one creates the pool.
        let (mut tie_groups, mut options) = (TieGroups::default(), version.recipe.to_options());
        if upload.path.is_some() {
            let base = self.open_uploaded_base(&upload).await?;
            check_layout(&source_layout, &base.layout)?;
            self.check_carried_statistics(address, version, &base).await?;
            versions =
                self.list_base_versions(&base, claims.named_digest, Some(version.pool_id)).await?;
            let evidence = BaseEvidence { base: &base, pool_id: None, versions: &versions, claims };
            self.check_repeated_training(address, version, evidence).await?;
            let find_groups = move || TieGroups::find_for_version(&*base.reader, None);
            let (groups, spec_version) =
                run_and_wait(find_groups).await.map_err(convert_ingest_error)?;
            (tie_groups, options.spec_version) = (groups, Some(spec_version));
        }
        let recipe = Recipe::new(blob.hash, &options, tie_groups).map_err(describe_invalid_base)?;
        let file = BaseFile::Uploaded(Box::new(upload));
        Ok(NewBase { origin: BaseOrigin::Upload, blob, recipe, file, versions })
    }
}
