//! Expected hashes, digests and models. This is the only module that uses the product's code: its
//! canonical form and its scalar reference fold, not the engine that nodes run.

use std::{collections::HashMap, io, sync::Arc};

use anyhow::Result;
use mergemesh_merge::{Recipe, TieGroups, compute_set_digest, reference::fold_set};
use mergemesh_tensor::{ChunkSource, Dtype, Ingest, IngestLimits, Layout, Tensor, canonicalize};
use mergemesh_types::{Contribution, Hash};
use rayon::prelude::*;

use crate::{
    config::{RecipeOptions, Workload},
    deltas::{DeltaGenerator, DeltaKey},
    llama::{LlamaModel, convert_to_spec},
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
    source: DeltaSource,
    recipe: Recipe,
}

enum DeltaSource {
    /// With the canonical base.
    Synthetic(DeltaGenerator, Vec<u8>),
    Llama(Box<LlamaModel>),
}

/// Returns a canonical file that has only `tensor`.
fn build_tensor_file(tensor: &Tensor, dtype: Dtype, data: &[u8]) -> Vec<u8> {
    let layout = Layout::new(vec![convert_to_spec(tensor, dtype)]);
    [layout.expect("the tensor is part of a layout").get_header(), data].concat()
}

impl Oracle {
    pub fn new(workload: &Workload, spec_version: u32) -> Result<Self> {
        if let Some(model) = LlamaModel::generate(workload)? {
            let recipe = build_recipe(&model.base, &workload.recipe, spec_version)?;
            return Ok(Self { source: DeltaSource::Llama(Box::new(model)), recipe });
        }
        let generator = DeltaGenerator::new(workload)?;
        let base = canonicalize_file(&generator.generate_base())?;
        let recipe = build_recipe(&base, &workload.recipe, spec_version)?;
        Ok(Self { source: DeltaSource::Synthetic(generator, base), recipe })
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
        let contributions: Vec<Contribution> = members.iter().map(|member| member.0).collect();
        let (generator, base) = match &self.source {
            DeltaSource::Synthetic(generator, base) => (generator, base),
            DeltaSource::Llama(model) => return self.fold_tensors(model, &contributions, &deltas),
        };
        let open_payload = |payload_hash: &Hash| {
            let file = generator.generate_delta(deltas[payload_hash]);
            let payload = canonicalize_file(&file).map_err(io::Error::other)?;
            Ok(Arc::new(payload) as Arc<dyn ChunkSource>)
        };
        Ok(Hash::hash_bytes(&fold_set(&self.recipe, base, &contributions, &open_payload)?))
    }

    /// Folds each tensor as a model of its own, which is parallel and bounds the memory. Tensors of
    /// an untied base are independent.
    fn fold_tensors(
        &self,
        model: &LlamaModel,
        contributions: &[Contribution],
        deltas: &HashMap<Hash, DeltaKey>,
    ) -> Result<Hash> {
        let fold_tensor = |tensor: &Tensor| -> Result<Vec<u8>> {
            let base = model.get_base_bytes(tensor);
            let open_payload = |payload_hash: &Hash| {
                let delta = model.generate_delta_bytes(deltas[payload_hash], tensor);
                let delta = delta.unwrap_or_else(|| vec![0; 2 * base.len()]);
                Ok(Arc::new(build_tensor_file(tensor, Dtype::F32, &delta)) as Arc<dyn ChunkSource>)
            };
            let base_file = build_tensor_file(tensor, tensor.dtype, base);
            let mut file = fold_set(&self.recipe, &base_file, contributions, &open_payload)?;
            Ok(file.split_off(file.len() - base.len()))
        };
        let tensors = model.layout.get_tensors().par_iter().with_max_len(1);
        let tensors: Vec<_> = tensors.map(fold_tensor).collect::<Result<_>>()?;
        let set_digest = self.compute_set_digest(contributions.to_vec()).to_string();
        let metadata = [("format", "pt"), ("set_digest", &set_digest)].into();
        let mut hasher = blake3::Hasher::new();
        hasher.update(model.layout.clone().with_metadata(&metadata)?.get_header());
        for tensor in &tensors {
            hasher.update(tensor);
        }
        Ok(hasher.finalize().into())
    }
}
