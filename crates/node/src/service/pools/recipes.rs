//! Turns a request's recipe parameters into a recipe.

use mergemesh_api::{ApiError, ErrorCode, RecipeParameters};
use mergemesh_merge::{Recipe, RecipeOptions};

pub(crate) fn convert_recipe_parameters(parameters: RecipeParameters) -> RecipeOptions {
    let RecipeParameters { strategy, density, lambda, normalize, mask, rounding } = parameters;
    RecipeOptions { strategy, density, lambda, normalize, mask, rounding, spec_version: None }
}

/// Returns the recipe of a fork or a variant of a pool that has the recipe `origin`.
pub(crate) fn derive_recipe(
    origin: &Recipe,
    parameters: RecipeParameters,
) -> Result<Recipe, ApiError> {
    let result = origin.derive_recipe(&convert_recipe_parameters(parameters));
    result.map_err(|error| ApiError::new(ErrorCode::InvalidParameter, error))
}
