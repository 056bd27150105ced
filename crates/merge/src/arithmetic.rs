//! The spec's conversions to integers (step 2) and back to floats (step 4).

use mergemesh_tensor::FloatDtype;
use mergemesh_types::Weight;

use crate::{Recipe, Strategy};

/// A term counts multiples of 2^-42.
pub(crate) const TERM_SCALE: f64 = (1u64 << 42) as f64;

/// Returns `weight * value * 2^42`, rounded to the nearest integer.
pub(crate) fn compute_term(weight: Weight, value: f32) -> i128 {
    (f64::from(weight.to_f32()) * f64::from(value) * TERM_SCALE).round_ties_even() as i128
}

/// Rounds to the nearest f64. The i64 conversion is one instruction; the i128 one is a call.
#[inline]
pub(crate) fn convert_to_f64(value: i128) -> f64 {
    #[cold]
    #[inline(never)]
    fn convert_wide(value: i128) -> f64 {
        value as f64
    }
    i64::try_from(value).map_or_else(|_| convert_wide(value), |narrow| narrow as f64)
}

/// Turns an element's exact sums into the model's element.
pub(crate) struct Finalizer {
    pub scale: f64,
    /// Whether the divisor is per element (normalized `ties`), and so is not part of `scale`.
    pub uses_agreeing_weight: bool,
}

impl Finalizer {
    /// `total_weight` is the set's sum of [`Weight::to_integer`].
    pub fn new(recipe: &Recipe, total_weight: i128) -> Self {
        let uses_agreeing_weight =
            recipe.is_normalized() && recipe.get_strategy() == Strategy::Ties;
        let mut scale = recipe.get_lambda() * (1.0 / TERM_SCALE);
        if recipe.get_strategy().has_random_drop() {
            scale /= recipe.get_density().to_f64();
        }
        if recipe.is_normalized() {
            scale *= Weight::INTEGER_SCALE;
        }
        if recipe.is_normalized() && !uses_agreeing_weight {
            // The empty set divides by zero here, but all of its sums are zero and skip `scale`.
            scale /= convert_to_f64(total_weight);
        }
        Self { scale, uses_agreeing_weight }
    }

    /// Returns the finalizer of running statistics, whose agreeing weight is the set's total. With a
    /// division instead of a rounded reciprocal, deltas that take a variance to 0 give exactly 0.
    pub fn for_statistics() -> Self {
        Self { scale: Weight::INTEGER_SCALE / TERM_SCALE, uses_agreeing_weight: true }
    }

    /// Returns the model's element before it is rounded to `dtype`, or `None` to keep the base's bits.
    #[inline]
    pub fn compute_value(
        &self,
        dtype: FloatDtype,
        base: f32,
        sum: i128,
        agreeing_weight: i128,
    ) -> Option<f32> {
        if sum == 0 || !base.is_finite() {
            return None;
        }
        let mut update = convert_to_f64(sum) * self.scale;
        if self.uses_agreeing_weight {
            update /= convert_to_f64(agreeing_weight);
        }
        let largest = f64::from(dtype.get_max());
        Some((f64::from(base) + update).clamp(-largest, largest) as f32)
    }
}
