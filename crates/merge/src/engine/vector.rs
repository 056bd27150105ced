//! The loops over i64 sums, in explicit SIMD. They mix 32-bit and 64-bit lanes, where the compiler's
//! own vectorization uses half of each register or none. `dispatch!` compiles them for every level.

use fearless_simd::prelude::*;

use super::{kernels::ROUNDING_BIAS, planes::PACKED_WEIGHT_BIT_COUNT};

/// The most f32 lanes of any level. A slice of sums is padded to a multiple of this.
pub(super) const MAX_LANE_COUNT: usize = 16;
/// In sums. The CPU's own prefetcher starts again at each page.
const PREFETCH_DISTANCE: usize = 128;

/// Returns which lanes of a vector of values are kept. It is called once for each vector, in order,
/// with the index of the vector's first value.
pub(super) trait Selector<S: Simd>: FnMut(usize, S::f32s) -> S::mask32s {}

impl<S: Simd, F: FnMut(usize, S::f32s) -> S::mask32s> Selector<S> for F {}

/// Calls `visit` with the index of each vector of `values`, and zeroes in the lanes that are not
/// kept or are past the end.
#[inline(always)]
pub(super) fn visit_selected<S: Simd>(
    simd: S,
    values: &[f32],
    mut selector: impl Selector<S>,
    mut visit: impl FnMut(usize, S::f32s),
) {
    let (zero, vectors) = (S::f32s::splat(simd, 0.0), values.chunks_exact(S::f32s::LEN));
    let (remainder, mut index) = (vectors.remainder(), 0);
    for vector in vectors {
        let vector = S::f32s::from_slice(simd, vector);
        visit(index, selector(index, vector).select(vector, zero));
        index += S::f32s::LEN;
    }
    if !remainder.is_empty() {
        let vector = load_padded(simd, remainder);
        visit(index, selector(index, vector).select(vector, zero));
    }
}

#[inline(always)]
fn load_padded<S: Simd>(simd: S, values: &[f32]) -> S::f32s {
    let mut vector = S::f32s::splat(simd, 0.0);
    vector.as_mut_slice()[..values.len()].copy_from_slice(values);
    vector
}

#[inline(always)]
fn prefetch_sum(_address: *const i64) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 CPU has SSE, and a prefetch of any address has no visible effect.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(_address.cast()) };
    }
}

/// What turns a value into the addends of a layout of [`super::planes::Planes`].
#[derive(Clone, Copy)]
pub(super) struct TermFactors {
    /// It and `weight` are negative to subtract, which is exact because the rounding is symmetric.
    pub factor: f64,
    /// In the layout's unit.
    pub weight: i64,
    pub shift: u32,
    /// Whether a term may exceed [`super::kernels::MAX_SMALL_TERM`].
    pub is_large: bool,
}

/// Returns `values * factor`, rounded to the nearest integer with ties to even.
#[inline(always)]
fn round_terms<S: Simd>(simd: S, values: S::f64s, factor: f64, is_large: bool) -> S::i64s {
    let bias = S::f64s::splat(simd, ROUNDING_BIAS);
    // The product is exact, so it makes no difference whether the level fuses it with a sum.
    if !is_large {
        return values.mul_add(factor, bias).bitcast::<S::i64s>() - bias.bitcast::<S::i64s>();
    }
    // The nearest multiple of 2^32 is even, so the exact remainder has the product's ties.
    let high_bias = S::f64s::splat(simd, ROUNDING_BIAS * (1u64 << 32) as f64);
    let high = values.mul_add(factor, high_bias);
    let low = values.mul_add(factor, high_bias - high) + bias;
    (high.bitcast::<S::i64s>() << 32) + (low.bitcast::<S::i64s>() - bias.bitcast::<S::i64s>())
}

/// Adds the selected `values` to `N` planes, whose low bits are weights if `IS_INLINE`.
#[inline(always)]
pub(super) fn add_terms<S: Simd, const N: usize, const IS_INLINE: bool>(
    simd: S,
    values: &[f32],
    selector: impl Selector<S>,
    TermFactors { factor, weight, shift, is_large }: TermFactors,
    mut planes: [&mut [i64]; N],
) {
    let high_weight = S::i64s::splat(simd, weight << PACKED_WEIGHT_BIT_COUNT);
    let weight = S::i64s::splat(simd, weight);
    let zero = S::i64s::splat(simd, 0);
    visit_selected(
        simd,
        values,
        selector,
        #[inline(always)]
        |index, values| {
            let (low, high) = values.widen();
            let mut addends = [[zero; 4]; 2];
            for (addends, values) in addends.iter_mut().zip([low, high]) {
                let term = round_terms(simd, values, factor, is_large);
                let is_positive = values.simd_gt(0.0);
                let weight = if N == 3 { is_positive.select(weight, high_weight) } else { weight };
                let weight = term.simd_eq(zero).select(zero, weight);
                let term = if IS_INLINE { (term << shift) + weight } else { term };
                let positive_term = if N == 1 { term } else { is_positive.select(term, zero) };
                let positive_weight =
                    if N == 3 { weight } else { is_positive.select(weight, zero) };
                *addends = [
                    positive_term,
                    term - positive_term,
                    positive_weight,
                    weight - positive_weight,
                ];
            }
            for (plane_index, plane) in planes.iter_mut().enumerate() {
                let sums = &mut plane[index..index + S::f32s::LEN];
                for (sums, addends) in sums.chunks_exact_mut(S::i64s::LEN).zip(&addends) {
                    (S::i64s::from_slice(simd, sums) + addends[plane_index]).store_slice(sums);
                }
                for sums in sums.chunks(8) {
                    prefetch_sum(sums.as_ptr().wrapping_add(PREFETCH_DISTANCE));
                }
            }
        },
    );
}

/// What turns the sums of a layout into an update.
#[derive(Clone, Copy)]
pub(super) struct UpdateFactors {
    pub scale: f64,
    pub weight_unit: f64,
    pub shift: u32,
}

/// The spec's steps 3 and 4, up to the rounding to f32. Replaces the base's `values`.
#[inline(always)]
pub(super) fn finalize_values<S: Simd, const N: usize, const IS_INLINE: bool>(
    simd: S,
    planes: [&[i64]; N],
    factors: UpdateFactors,
    largest: f32,
    values: &mut [f32],
) {
    let (mut vectors, mut index) = (values.chunks_exact_mut(S::f32s::LEN), 0);
    for vector in &mut vectors {
        let base = S::f32s::from_slice(simd, vector);
        finalize_vector::<S, N, IS_INLINE>(simd, &planes, index, factors, largest, base)
            .store_slice(vector);
        index += S::f32s::LEN;
    }
    let remainder = vectors.into_remainder();
    if !remainder.is_empty() {
        let base = load_padded(simd, remainder);
        let vector =
            finalize_vector::<S, N, IS_INLINE>(simd, &planes, index, factors, largest, base);
        remainder.copy_from_slice(&vector.as_slice()[..remainder.len()]);
    }
}

#[inline(always)]
fn finalize_vector<S: Simd, const N: usize, const IS_INLINE: bool>(
    simd: S,
    planes: &[&[i64]; N],
    index: usize,
    factors: UpdateFactors,
    largest: f32,
    base: S::f32s,
) -> S::f32s {
    let (low, high) = base.widen();
    let (low_sum, low_update) = compute_update::<S, N, IS_INLINE>(simd, planes, index, factors);
    let (high_sum, high_update) =
        compute_update::<S, N, IS_INLINE>(simd, planes, index + S::i64s::LEN, factors);
    // Rounding is monotonic and `largest` is an f32, so it commutes with the clamp.
    let value = (low + low_update).narrow(high + high_update).max(-largest).min(largest);
    let is_unchanged = low_sum.simd_eq(0).narrow(high_sum.simd_eq(0)) | !base.is_finite();
    is_unchanged.select(base, value)
}

/// Returns the elected sums at `index`, and their updates.
#[inline(always)]
fn compute_update<S: Simd, const N: usize, const IS_INLINE: bool>(
    simd: S,
    planes: &[&[i64]; N],
    index: usize,
    UpdateFactors { scale, weight_unit, shift }: UpdateFactors,
) -> (S::i64s, S::f64s) {
    let mut sums = [S::i64s::splat(simd, 0); 4];
    for (sums, plane) in sums.iter_mut().zip(planes) {
        *sums = S::i64s::from_slice(simd, &plane[index..index + S::i64s::LEN]);
    }
    let words = sums;
    if IS_INLINE {
        (sums[0], sums[1]) = (sums[0] >> shift, sums[1] >> shift);
    }
    let is_negative = (sums[0] + sums[1]).simd_lt(0);
    let sum = if N == 1 { sums[0] } else { is_negative.select(sums[1], sums[0]) };
    let update = sum.to_float::<S::f64s>() * scale;
    let units: S::u64s = match N {
        2 if IS_INLINE => (is_negative.select(words[1], words[0]) & ((1 << shift) - 1)).bitcast(),
        3 => {
            let packed: S::u64s = sums[2].bitcast();
            is_negative.select(packed >> PACKED_WEIGHT_BIT_COUNT, packed & u64::from(u32::MAX))
        }
        4 => return (sum, update / is_negative.select(sums[3], sums[2]).to_float::<S::f64s>()),
        _ => return (sum, update),
    };
    // The last bit of this number is worth 1. Both factors are exact, so the weight is rounded once.
    let bias = S::f64s::splat(simd, (1u64 << 52) as f64);
    (sum, update / ((S::f64s::from_bits(units | bias.to_bits()) - bias) * weight_unit))
}
