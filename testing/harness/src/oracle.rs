//! Expected hashes, digests and models. This is the only module that uses the product's code: its
//! canonical form and its scalar reference fold, not the engine that nodes run.

use std::{collections::HashMap, io, sync::Arc};

use anyhow::Result;
use mergemesh_merge::{Recipe, TieGroups, compute_set_digest, reference::fold_set};
use mergemesh_tensor::{ChunkSource, Ingest, IngestLimits, canonicalize};
use mergemesh_types::{Contribution, Hash};

use crate::{
    config::{RecipeOptions, Workload},
    deltas::{DeltaGenerator, DeltaKey},
};

fn canonicalize_file(file: &[u8]) -> Result<Vec<u8>> {
    Ok(canonicalize(Ingest::for_base(IngestLimits::default()), file)?)
}

pub fn hash_payload(file: &[u8]) -> Result<Hash> {
    Ok(Hash::hash_bytes(&canonicalize_file(file)?))
}

pub fn convert_options(
    options: &RecipeOptions,
    spec_version: u32,
) -> mergemesh_merge::RecipeOptions {
    mergemesh_merge::RecipeOptions {
        strategy: Some(options.strategy.clone()),
        density: options.get_density().map(str::to_owned),
        lambda: options.lambda.clone(),
        normalize: options.normalize.map(|value| value.to_string()),
        mask: options.mask.clone(),
        rounding: None,
        spec_version: Some(spec_version),
    }
}

/// `base` is in canonical form.
pub fn build_recipe(base: &Vec<u8>, options: &RecipeOptions, spec_version: u32) -> Result<Recipe> {
    let options = convert_options(options, spec_version);
    Ok(Recipe::new(Hash::hash_bytes(base), &options, TieGroups::find_in_base(base)?)?)
}

pub struct Oracle {
    generator: DeltaGenerator,
    base: Vec<u8>,
    recipe: Recipe,
}

impl Oracle {
    pub fn new(workload: &Workload, spec_version: u32) -> Result<Self> {
        let generator = DeltaGenerator::new(workload)?;
        let base = canonicalize_file(&generator.generate_base())?;
        let recipe = build_recipe(&base, &workload.recipe, spec_version)?;
        Ok(Self { generator, base, recipe })
    }

    pub fn compute_set_digest(&self, members: Vec<Contribution>) -> Hash {
        compute_set_digest(&self.recipe.compute_hash(), &members)
    }

    /// Regenerates the members' deltas one at a time. The fold needs 64 bytes for each element.
    pub fn compute_model_hash(&self, members: Vec<(Contribution, DeltaKey)>) -> Result<Hash> {
        let deltas: HashMap<Hash, DeltaKey> = members
            .iter()
            .map(|(contribution, delta)| (contribution.payload_hash, *delta))
            .collect();
        let open_payload = |payload_hash: &Hash| {
            let file = self.generator.generate_delta(deltas[payload_hash]);
            let payload = canonicalize_file(&file).map_err(io::Error::other)?;
            Ok(Arc::new(payload) as Arc<dyn ChunkSource>)
        };
        let contributions: Vec<Contribution> = members.iter().map(|member| member.0).collect();
        Ok(Hash::hash_bytes(&fold_set(&self.recipe, &self.base, &contributions, &open_payload)?))
    }
}
