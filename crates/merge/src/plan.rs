//! What the engine and the reference fold both derive from a set before they read tensor data.

use std::collections::BTreeMap;

use mergemesh_tensor::{Layout, PayloadError};
use mergemesh_types::{Contribution, Hash};

use crate::{Density, MergeError, Recipe, arithmetic::Finalizer, compute_set_digest, mask::Masks};

/// The limit on a set's size. It keeps every sum inside an i128.
pub const MAX_CONTRIBUTION_COUNT: usize = 1 << 24;

/// Returns the size in bytes of every model of `base`, whatever the recipe and the set.
pub fn compute_model_size(base: &Layout) -> Result<u64, PayloadError> {
    Ok(create_model_layout(base, &Hash::default())?.get_size())
}

pub(crate) fn create_model_layout(
    base: &Layout,
    set_digest: &Hash,
) -> Result<Layout, PayloadError> {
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

/// Returns `contributions` in id order, after checking that they are a valid set.
pub(crate) fn sort_set(contributions: &[Contribution]) -> Result<Vec<Contribution>, MergeError> {
    if contributions.len() > MAX_CONTRIBUTION_COUNT {
        return Err(MergeError::TooManyContributions(contributions.len()));
    }
    let mut contributions = contributions.to_vec();
    contributions.sort_unstable_by_key(|contribution| contribution.contribution_id);
    let mut pairs = contributions.windows(2);
    match pairs.find(|pair| pair[0].contribution_id == pair[1].contribution_id) {
        Some(pair) => Err(MergeError::DuplicateContribution(pair[0].contribution_id)),
        None => Ok(contributions),
    }
}

pub(crate) struct SetPlan {
    pub set_digest: Hash,
    pub masks: Option<Masks>,
    pub finalizer: Finalizer,
}

impl SetPlan {
    pub fn new(recipe: &Recipe, contributions: &[Contribution]) -> Self {
        let set_digest = compute_set_digest(&recipe.compute_hash(), contributions);
        let masks = Masks::new(recipe, set_digest, contributions.len());
        Self { set_digest, masks, finalizer: Finalizer::new(recipe, contributions) }
    }
}
