//! The exact sums of a run of elements (the spec's step 3).

use mergemesh_tensor::FloatDtype;
use mergemesh_types::Weight;

use crate::arithmetic::{Finalizer, TERM_SCALE, compute_integer_weight, compute_term};

/// Adding 1.5 * 2^52 rounds an f64 below 2^51 in magnitude to an integer, ties to even, and leaves
/// that integer in the low bits. Unlike a cast, this vectorizes on every x86-64 CPU.
const ROUNDING_BIAS: f64 = (3u64 << 51) as f64;
const MAX_NARROW_ADDEND: i64 = 1 << 50;

#[inline(always)]
fn round_to_integer(value: f64) -> i64 {
    (value + ROUNDING_BIAS).to_bits().wrapping_sub(ROUNDING_BIAS.to_bits()) as i64
}

/// Per-element sums, each the total of an i64 and an i128 part. The i128 parts are allocated only
/// when an addend could overflow the i64 parts.
struct ExactSums {
    narrow: Vec<i64>,
    wide: Vec<i128>,
}

impl ExactSums {
    fn new(length: usize) -> Self {
        Self { narrow: vec![0; length], wide: Vec::new() }
    }

    #[inline(always)]
    fn add_narrow(&mut self, start: usize, addends: impl Iterator<Item = i64>) {
        self.narrow[start..].iter_mut().zip(addends).for_each(|(sum, addend)| {
            // The caller bounds the addends. An overflow check would prevent vectorization.
            *sum = sum.wrapping_add(addend);
        });
    }

    fn add_wide(&mut self, start: usize, addends: impl Iterator<Item = i128>) {
        self.wide.resize(self.narrow.len(), 0);
        self.wide[start..].iter_mut().zip(addends).for_each(|(sum, addend)| *sum += addend);
    }

    fn add_sums(&mut self, other: Self) {
        self.add_narrow(0, other.narrow.into_iter());
        if !other.wide.is_empty() {
            self.add_wide(0, other.wide.into_iter());
        }
    }

    /// Returns 0 if these sums are unused, and so have length 0.
    #[inline(always)]
    fn get_sum(&self, index: usize) -> i128 {
        i128::from(self.narrow.get(index).copied().unwrap_or(0))
            + self.wide.get(index).copied().unwrap_or(0)
    }
}

/// What a recipe sums for each element.
#[derive(Clone, Copy)]
pub(crate) struct SumPlan {
    has_sign_election: bool,
    has_weights: bool,
    /// One addend of at most this magnitude per contribution cannot overflow an i64.
    narrow_limit: i64,
}

impl SumPlan {
    pub fn new(has_sign_election: bool, has_weights: bool, contribution_count: usize) -> Self {
        let narrow_limit = (i64::MAX / contribution_count.max(1) as i64).min(MAX_NARROW_ADDEND);
        Self { has_sign_election, has_weights, narrow_limit }
    }
}

pub(crate) struct SpanSums {
    plan: SumPlan,
    /// With a sign election, the magnitudes of the positive and of the negative terms. Without,
    /// the first holds all terms.
    terms: [ExactSums; 2],
    /// The weights of the positive and of the negative terms.
    weights: [ExactSums; 2],
}

impl SpanSums {
    pub fn new(plan: SumPlan, length: usize) -> Self {
        let create_sums = |is_used| ExactSums::new(if is_used { length } else { 0 });
        let terms = [true, plan.has_sign_election].map(create_sums);
        Self { plan, terms, weights: [plan.has_weights; 2].map(create_sums) }
    }

    /// Adds one contribution's `values`, none above `max_magnitude`, from element `start` on.
    pub fn add_values(&mut self, start: usize, values: &[f32], max_magnitude: f32, weight: Weight) {
        let SumPlan { has_sign_election, has_weights, narrow_limit } = self.plan;
        let integer_weight = compute_integer_weight(weight);
        let is_narrow = compute_term(weight, max_magnitude) <= narrow_limit.into()
            && (!has_weights || integer_weight <= narrow_limit);
        let factor = f64::from(weight.to_f32()) * TERM_SCALE;
        let products = values.iter().map(|&value| f64::from(value) * factor);
        let wide_terms = values.iter().map(|&value| compute_term(weight, value));
        if !has_sign_election {
            return match is_narrow {
                true => self.terms[0].add_narrow(start, products.map(round_to_integer)),
                false => self.terms[0].add_wide(start, wide_terms),
            };
        }
        for (side, sign) in [1i8, -1].into_iter().enumerate() {
            let (terms, weights) = (&mut self.terms[side], &mut self.weights[side]);
            let products = products.clone().map(|product| product * f64::from(sign));
            // A product of at most 0.5 rounds to a term that is zero or of the other sign.
            let addends =
                products.clone().map(|product| if product > 0.5 { integer_weight } else { 0 });
            if is_narrow {
                let kept = products.map(|product| if product > 0.0 { product } else { 0.0 });
                terms.add_narrow(start, kept.map(round_to_integer));
                if has_weights {
                    weights.add_narrow(start, addends);
                }
            } else {
                terms.add_wide(
                    start,
                    wide_terms.clone().map(|term| (term * i128::from(sign)).max(0)),
                );
                if has_weights {
                    weights.add_wide(start, addends.map(i128::from));
                }
            }
        }
    }

    /// Adds the sums of other contributions to the same elements.
    pub fn add_sums(&mut self, other: Self) {
        let sums = self.terms.iter_mut().chain(&mut self.weights);
        for (sums, other) in sums.zip(other.terms.into_iter().chain(other.weights)) {
            sums.add_sums(other);
        }
    }

    /// Replaces the base's `elements` with the model's.
    pub fn finalize_elements(&self, finalizer: &Finalizer, dtype: FloatDtype, elements: &mut [u8]) {
        for (index, element) in elements.chunks_exact_mut(dtype.get_size()).enumerate() {
            let magnitudes = [self.terms[0].get_sum(index), self.terms[1].get_sum(index)];
            let side = usize::from(self.plan.has_sign_election && magnitudes[0] < magnitudes[1]);
            let sum = [magnitudes[0], -magnitudes[1]][side];
            finalizer.update_element(dtype, element, sum, self.weights[side].get_sum(index));
        }
    }
}
