//! Layer 2: the model as a pure function of a recipe and a set of contributions.
//! `docs/merge-spec.md` defines every byte.

mod manifest;
mod parameters;
mod recipe;

pub use manifest::{Manifest, compute_set_digest};
pub use parameters::{Density, MaskMode, RecipeError, Strategy};
pub use recipe::{Recipe, RecipeOptions, SPEC_VERSION};
