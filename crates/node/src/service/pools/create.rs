//! Creates a pool from an uploaded base.

use bytes::Bytes;
use futures::Stream;
use mergemesh_api::{ApiError, CreationParameters, ErrorCode, PoolCreated};
use mergemesh_merge::{Recipe, RecipeOptions, TieGroups};
use mergemesh_protocol::WriteRequest;
use mergemesh_tensor::{Ingest, IngestLimits};
use mergemesh_types::Hash;

use crate::{
    Node,
    service::{check_caught_up, convert_recipe_parameters, upload::convert_ingest_error},
    threads::run_and_wait,
};

impl Node {
    pub async fn create_pool(
        &self,
        name: &str,
        CreationParameters { deletion_count, base_version, recipe }: CreationParameters,
        body: impl Stream<Item = Result<Bytes, ApiError>>,
    ) -> Result<PoolCreated, ApiError> {
        let options = convert_recipe_parameters(recipe);
        let convert_error = |error| ApiError::new(ErrorCode::InvalidParameter, error);
        options.validate().map_err(convert_error)?;
        check_caught_up(&self.read_state().core)?;
        let is_new =
            self.read_state().core.get_pools().iter_existing().all(|pool| pool.1.name != name);
        let _memory_permit = self.reserve_upload_memory(None).await?;
        let upload =
            self.receive_upload(Ingest::for_base(IngestLimits::default()), is_new, body).await?;
        let base = upload.file.blob.get_payload();
        let mut base_versions = Vec::new();
        let recipe = match self.find_existing_recipe(name, base.hash, &options) {
            Some(recipe) => recipe,
            // This request only makes room, and the client's next one creates the pool.
            None if upload.path.is_none() => {
                Recipe::new(base.hash, &options, TieGroups::default()).map_err(convert_error)?
            }
            None => {
                let uploaded = self.open_uploaded_base(&upload).await?;
                if base_version.is_some() {
                    self.refresh_heads().await?;
                }
                base_versions = self.list_base_versions(&uploaded, base_version, None).await?;
                let find_groups = move || TieGroups::find_for_version(&*uploaded.reader, None);
                let (tie_groups, version) =
                    run_and_wait(find_groups).await.map_err(convert_ingest_error)?;
                let options = RecipeOptions { spec_version: Some(version), ..options };
                Recipe::new(base.hash, &options, tie_groups).map_err(convert_error)?
            }
        };
        let request = WriteRequest::CreatePool {
            name: name.to_owned(),
            recipe: recipe.to_bytes(),
            base,
            deletion_count,
            base_versions,
        };
        let ack = self.write_upload(upload, request).await?;
        self.wait_for_local_copy(&ack).await?;
        Ok(PoolCreated {
            generation: self.get_generation(&ack.subject_id),
            pool: name.to_owned(),
            recipe_hash: recipe.compute_hash(),
            duplicate: ack.is_duplicate,
            replicas: ack.replicas.to_vec(),
            replica_regions: ack.replica_regions,
        })
    }

    /// Returns the recipe of a pool `name` that the same request created, under the defaults of
    /// that pool's spec version.
    fn find_existing_recipe(
        &self,
        name: &str,
        base_hash: Hash,
        options: &RecipeOptions,
    ) -> Option<Recipe> {
        (self.read_state().core.get_pools().iter_existing())
            .filter(|pool| pool.1.name == name && pool.1.base.hash == base_hash)
            .filter_map(|pool| Recipe::from_bytes(&pool.1.recipe).ok())
            .find(|recipe| recipe.matches_options(options) == Ok(true))
    }
}
