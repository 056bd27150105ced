//! The recipe parameters, which a new pool, a fork and a variant share.

use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

/// A recipe as text. The merge layer parses it and applies the defaults.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RecipeParameters {
    /// `average`, `task_arithmetic`, `ties`, `dare_linear` or `dare_ties`. A new pool requires it.
    /// Without it, a fork or a variant takes each absent parameter from the pool's recipe.
    pub strategy: Option<String>,
    /// In (0, 1], at most two decimals. Required for `ties`, `dare_linear` and `dare_ties`.
    pub density: Option<String>,
    /// Scales the merged delta. Default 1.
    pub lambda: Option<String>,
    /// `true` or `false`. Default true, except for `task_arithmetic`.
    pub normalize: Option<String>,
    /// `rotate` (default), `redraw` or `auto`.
    pub mask: Option<String>,
    /// `stochastic` (default) or `nearest`, for BF16 and F16 tensors.
    pub rounding: Option<String>,
}
