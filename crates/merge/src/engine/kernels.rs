//! The loops over elements. Each is plain Rust that is inlined into a `dispatch!`, which compiles it
//! for every SIMD level. Integer operations wrap, because an overflow check prevents vectorization.

use half::{bf16, f16, slice::HalfFloatSliceExt};
use mergemesh_tensor::FloatDtype;

use crate::mask::{BlockMask, Prf};

#[cfg(target_endian = "big")]
compile_error!("the merge engine reads little-endian elements in place");

/// Adding 1.5 * 2^52 rounds an f64 of at most 2^51 in magnitude to an integer, ties to even, and
/// leaves that integer in the low bits. Unlike a cast, this vectorizes on every x86-64 CPU.
const ROUNDING_BIAS: f64 = (3u64 << 51) as f64;
/// The largest addend that `i64::round_term` supports.
pub(super) const MAX_NARROW_ADDEND: i64 = 1 << 50;

/// The integer type of a sum.
pub(super) trait Lane: Copy + Default + Ord + From<i64> {
    /// Rounds `product`, which the type can hold, to the nearest integer, ties to even.
    fn round_term(product: f64) -> Self;
    fn add_wrapping(self, other: Self) -> Self;
    fn subtract_wrapping(self, other: Self) -> Self;
}

impl Lane for i64 {
    #[inline(always)]
    fn round_term(product: f64) -> Self {
        (product + ROUNDING_BIAS).to_bits().wrapping_sub(ROUNDING_BIAS.to_bits()) as i64
    }

    #[inline(always)]
    fn add_wrapping(self, other: Self) -> Self {
        self.wrapping_add(other)
    }

    #[inline(always)]
    fn subtract_wrapping(self, other: Self) -> Self {
        self.wrapping_sub(other)
    }
}

impl Lane for i128 {
    /// A valid product is below 2^102, so its multiple of 2^51 and the exact remainder are both in
    /// the range of the i64 rounding. That avoids the library call behind a cast to i128.
    #[inline(always)]
    fn round_term(product: f64) -> Self {
        const UNIT: f64 = (1u64 << 51) as f64;
        let high = (product * (1.0 / UNIT) + ROUNDING_BIAS) - ROUNDING_BIAS;
        let (high, low) = (i64::round_term(high), i64::round_term(product - high * UNIT));
        (i128::from(high) << 51).wrapping_add(low.into())
    }

    #[inline(always)]
    fn add_wrapping(self, other: Self) -> Self {
        self.wrapping_add(other)
    }

    #[inline(always)]
    fn subtract_wrapping(self, other: Self) -> Self {
        self.wrapping_sub(other)
    }
}

/// Returns the elements of `bytes`, which is aligned to its element size.
#[inline(always)]
pub(super) fn decode_values<'a>(
    dtype: FloatDtype,
    bytes: &'a [u8],
    decoded: &'a mut Vec<f32>,
) -> &'a [f32] {
    if dtype == FloatDtype::F32 {
        return bytemuck::cast_slice(bytes);
    }
    if decoded.len() < bytes.len() / 2 {
        decoded.resize(bytes.len() / 2, 0.0);
    }
    let decoded = &mut decoded[..bytes.len() / 2];
    if dtype == FloatDtype::F16 {
        bytemuck::cast_slice::<u8, f16>(bytes).convert_to_f32_slice(decoded);
    } else {
        for (value, &bits) in decoded.iter_mut().zip(bytemuck::cast_slice::<u8, u16>(bytes)) {
            *value = f32::from_bits(u32::from(bits) << 16);
        }
    }
    decoded
}

/// Rounds `values` into the 16-bit `elements` that they were decoded from. A NaN keeps its bits.
#[inline(always)]
pub(super) fn encode_halves(
    dtype: FloatDtype,
    values: &[f32],
    elements: &mut [u16],
    rounded: &mut [f16],
) {
    if dtype == FloatDtype::F16 {
        rounded.convert_from_f32_slice(values);
        for ((element, value), rounded) in elements.iter_mut().zip(values).zip(rounded) {
            *element = if value.is_nan() { *element } else { rounded.to_bits() };
        }
    } else {
        for (element, &value) in elements.iter_mut().zip(values) {
            *element = if value.is_nan() { *element } else { bf16::from_f32(value).to_bits() };
        }
    }
}

/// Returns the f32 bits of the largest magnitude in `bytes`. NaN is above every other value.
#[inline(always)]
pub(super) fn find_max_magnitude(dtype: FloatDtype, bytes: &[u8]) -> u32 {
    if dtype == FloatDtype::F32 {
        let magnitudes = bytes.as_chunks().0.iter().map(|&e| i32::from_le_bytes(e) & i32::MAX);
        return magnitudes.fold(0, i32::max) as u32;
    }
    let magnitudes = bytes.as_chunks().0.iter().map(|&e| i16::from_le_bytes(e) & i16::MAX);
    dtype.decode_element(&magnitudes.fold(0, i16::max).to_le_bytes()).to_bits()
}

#[inline(always)]
pub(super) fn draw_positions(prf: Prf, first_counter: u32, positions: &mut [u32]) {
    let mut counter = first_counter;
    for position in positions {
        *position = prf.evaluate(counter);
        counter = counter.wrapping_add(1);
    }
}

/// Copies the `values` that `redraw` keeps, and zeroes for the others.
#[inline(always)]
pub(super) fn select_drawn_values(
    values: &[f32],
    prf: Prf,
    mut counter: u32,
    block: BlockMask,
    selected: &mut [f32],
) {
    for (target, &value) in selected.iter_mut().zip(values) {
        *target = if block.is_kept(prf.evaluate(counter), 0) { value } else { 0.0 };
        counter = counter.wrapping_add(1);
    }
}

/// Copies the `values` whose flag is true, and zeroes for the others.
#[inline(always)]
pub(super) fn select_values(
    values: &[f32],
    flags: impl Iterator<Item = bool>,
    selected: &mut [f32],
) {
    for ((target, &value), is_kept) in selected.iter_mut().zip(values).zip(flags) {
        *target = if is_kept { value } else { 0.0 };
    }
}

/// `factor` is negative to subtract, which is exact because the rounding is symmetric.
#[inline(always)]
pub(super) fn add_terms<T: Lane>(values: &[f32], factor: f64, sums: &mut [T]) {
    for (sum, &value) in sums.iter_mut().zip(values) {
        *sum = sum.add_wrapping(T::round_term(f64::from(value) * factor));
    }
}

/// Adds the terms of positive and of negative `values` to separate sums.
#[inline(always)]
pub(super) fn add_signed_terms<T: Lane>(
    values: &[f32],
    factor: f64,
    positive_sums: &mut [T],
    negative_sums: &mut [T],
) {
    for ((positive, negative), &value) in positive_sums.iter_mut().zip(negative_sums).zip(values) {
        add_by_sign(value, T::round_term(f64::from(value) * factor), positive, negative);
    }
}

/// Also adds `weight` for each term that is not zero. One loop keeps all four planes streaming.
#[inline(always)]
pub(super) fn add_weighted_terms<T: Lane>(
    values: &[f32],
    factor: f64,
    weight: i64,
    terms: (&mut [T], &mut [T]),
    weights: (&mut [T], &mut [T]),
) {
    let (terms, weights) = (terms.0.iter_mut().zip(terms.1), weights.0.iter_mut().zip(weights.1));
    for ((terms, weights), &value) in terms.zip(weights).zip(values) {
        let term = T::round_term(f64::from(value) * factor);
        add_by_sign(value, term, terms.0, terms.1);
        let weight = if term == T::default() { term } else { weight.into() };
        add_by_sign(value, weight, weights.0, weights.1);
    }
}

#[inline(always)]
fn add_by_sign<T: Lane>(value: f32, addend: T, positive: &mut T, negative: &mut T) {
    let positive_addend = if value > 0.0 { addend } else { T::default() };
    *positive = positive.add_wrapping(positive_addend);
    *negative = negative.add_wrapping(addend.subtract_wrapping(positive_addend));
}

/// Returns the one of `sums` that has the sign which `terms` elect. Both are positive, then negative.
#[inline(always)]
pub(super) fn select_elected(terms: [i64; 2], sums: [i64; 2]) -> i64 {
    let is_negative = terms[0].wrapping_add(terms[1]) >> 63;
    sums[0] & !is_negative | sums[1] & is_negative
}

/// Copies the sums of the elements whose offset is `offset`.
#[inline(always)]
pub(super) fn gather_sums<T: Lane>(sums: &[T], offsets: &[u32], offset: u32, targets: &mut [T]) {
    for ((target, &sum), &other) in targets.iter_mut().zip(sums).zip(offsets) {
        *target = target.add_wrapping(if other == offset { sum } else { T::default() });
    }
}

/// The spec's step 4, up to the rounding to f32. `get_update` returns whether an element's sum is
/// not zero, and its update.
#[inline(always)]
pub(super) fn finalize_values(
    values: &mut [f32],
    largest: f64,
    get_update: impl Fn(usize) -> (bool, f64),
) {
    // Without it the choice below compiles to a masked store, which is slow on AMD before Zen 4.
    let opaque_zero = std::hint::black_box(0u32);
    for (index, base) in values.iter_mut().enumerate() {
        let (has_update, update) = get_update(index);
        let value = f64::from(*base) + update;
        let value = if value < -largest { -largest } else { value };
        let value = if value > largest { largest } else { value };
        let value = if has_update & base.is_finite() { value as f32 } else { *base };
        *base = f32::from_bits(value.to_bits() ^ opaque_zero);
    }
}
