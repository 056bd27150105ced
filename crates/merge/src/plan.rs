//! What the engine and the reference fold both derive from a set before they read tensor data.

use std::collections::{BTreeMap, BTreeSet};

use mergemesh_tensor::{Layout, PayloadError};
use mergemesh_types::{Contribution, ContributionSet, Hash};

use crate::{
    Density, MergeError, Recipe, arithmetic::Finalizer, dither::Dither, hash_set, mask::Masks,
};

/// The limit on a set's size. It keeps every sum inside an i128.
pub const MAX_CONTRIBUTION_COUNT: usize = 1 << 24;

/// Returns the size in bytes of every model of `base`, whatever the recipe and the set.
pub fn compute_model_size(base: &Layout) -> Result<u64, PayloadError> {
    Ok(create_model_layout(base, &Hash::default())?.get_size())
}

pub fn create_model_layout(base: &Layout, set_digest: &Hash) -> Result<Layout, PayloadError> {
    // transformers reads `format` to tell which framework saved the file.
    let metadata = [("format", "pt"), ("set_digest", &set_digest.to_string())];
    base.clone().with_metadata(&BTreeMap::from(metadata))
}

/// Returns how many of a non-empty tensor's elements the trim of `ties` keeps.
pub(crate) fn count_kept(density: Density, element_count: u64) -> u64 {
    (u64::from(density.get_percent()) * element_count / 100).max(1)
}

/// Returns bits that order like `|value|`.
#[inline(always)]
pub(crate) fn get_magnitude(value: f32) -> u32 {
    value.abs().to_bits()
}

/// Fails unless `contributions` have distinct ids.
pub(crate) fn create_set(contributions: &[Contribution]) -> Result<ContributionSet, MergeError> {
    let set: ContributionSet = contributions.iter().copied().collect();
    let mut seen_ids = BTreeSet::new();
    let mut ids = contributions.iter().map(|entry| entry.contribution_id);
    let duplicate_id =
        (set.len() < contributions.len()).then(|| ids.find(|id| !seen_ids.insert(*id)));
    duplicate_id.flatten().map_or(Ok(set), |id| Err(MergeError::DuplicateContribution(id)))
}

/// What the recipe says about one tensor of the base.
#[derive(Clone, Copy)]
pub(crate) struct TensorRule {
    /// The tensor whose name keys the masks and the dither: the first of the tie group, or itself.
    pub key_index: usize,
    pub is_statistic: bool,
}

/// Returns a rule for each tensor of `layout`.
pub(crate) fn list_tensor_rules(recipe: &Recipe, layout: &Layout) -> Vec<TensorRule> {
    let mut rules: Vec<TensorRule> = (layout.get_tensors().iter().enumerate())
        .map(|(key_index, tensor)| TensorRule {
            key_index,
            is_statistic: recipe.is_statistic(&tensor.name),
        })
        .collect();
    for group in recipe.get_tie_groups().get_groups() {
        // A recipe from gossip or a lockfile may have indexes that the base lacks.
        for &index in group {
            if let Some(rule) = rules.get_mut(index as usize) {
                rule.key_index = group[0] as usize;
            }
        }
    }
    rules
}

pub(crate) struct SetPlan {
    pub set_digest: Hash,
    pub masks: Option<Masks>,
    pub finalizer: Finalizer,
    pub dither: Option<Dither>,
    pub total_weight: i128,
}

impl SetPlan {
    pub fn new(recipe: &Recipe, contributions: &ContributionSet) -> Result<Self, MergeError> {
        if contributions.len() > MAX_CONTRIBUTION_COUNT {
            return Err(MergeError::TooManyContributions(contributions.len()));
        }
        let (recipe_hash, total_weight) = (recipe.compute_hash(), contributions.get_total_weight());
        let set_digest = hash_set(&recipe_hash, contributions);
        let masks = Masks::new(recipe, set_digest, contributions.len());
        let finalizer = Finalizer::new(recipe, total_weight);
        let dither = Dither::new(recipe, recipe_hash);
        Ok(Self { set_digest, masks, finalizer, dither, total_weight })
    }
}
