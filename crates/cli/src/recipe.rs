//! The recipe flags of `pool create`, `pool fork`, `pull` and `merge`.

use clap::Args;
use mergemesh_api::RecipeParameters;
use mergemesh_merge::RecipeOptions;

#[derive(Args, Clone, Default)]
pub struct RecipeArguments {
    /// The merge strategy: average, task_arithmetic, ties, dare_linear or dare_ties
    #[arg(long, value_name = "S")]
    pub strategy: Option<String>,
    /// The fraction of elements to keep, in (0, 1] with at most two decimals. Required for ties,
    /// dare_linear and dare_ties
    #[arg(long, value_name = "D")]
    pub density: Option<String>,
    /// Scales the merged delta [default: 1]
    #[arg(long, value_name = "L", allow_hyphen_values = true)]
    pub lambda: Option<String>,
    /// Divide by the sum of the weights, or for ties of those that agree in sign [default: true, but false for task_arithmetic]
    #[arg(long, value_name = "true|false")]
    pub normalize: Option<String>,
    /// How the DARE strategies choose the dropped elements: rotate, redraw or auto. redraw reads every
    /// delta for each version [default: rotate]
    #[arg(long, value_name = "M")]
    pub mask: Option<String>,
    /// How BF16 and F16 elements are rounded. nearest discards much of an average of many deltas
    /// [default: stochastic]
    #[arg(long, value_name = "stochastic|nearest")]
    pub rounding: Option<String>,
}

impl From<RecipeArguments> for RecipeParameters {
    fn from(arguments: RecipeArguments) -> Self {
        let RecipeArguments { strategy, density, lambda, normalize, mask, rounding } = arguments;
        Self { strategy, density, lambda, normalize, mask, rounding }
    }
}

impl From<RecipeArguments> for RecipeOptions {
    fn from(arguments: RecipeArguments) -> Self {
        let RecipeArguments { strategy, density, lambda, normalize, mask, rounding } = arguments;
        Self { strategy, density, lambda, normalize, mask, rounding, spec_version: None }
    }
}
