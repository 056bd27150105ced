//! Conversions of elements. Each is plain Rust that is inlined into a `dispatch!`, which compiles it
//! for every SIMD level.

use half::{f16, slice::HalfFloatSliceExt};
use mergemesh_tensor::FloatDtype;

#[cfg(target_endian = "big")]
compile_error!("the merge engine reads little-endian elements in place");

/// Adding 1.5 * 2^52 rounds an f64 of at most 2^51 in magnitude to an integer, ties to even, and
/// leaves that integer in the low bits. Unlike a cast, this vectorizes on every x86-64 CPU.
pub(super) const ROUNDING_BIAS: f64 = (3u64 << 51) as f64;
/// A larger term is rounded in two steps.
pub(super) const MAX_SMALL_TERM: u128 = 1 << 50;

/// Rounds `product` to the nearest integer, ties to even. A valid one is below 2^102, so its
/// multiple of 2^51 and the exact remainder are both in the range of [`ROUNDING_BIAS`]. That avoids
/// the library call behind a cast to i128.
#[inline(always)]
pub(super) fn round_wide_term(product: f64) -> i128 {
    const UNIT: f64 = (1u64 << 51) as f64;
    let round_value = |value: f64| (value + ROUNDING_BIAS) - ROUNDING_BIAS;
    let high = round_value(product * (1.0 / UNIT));
    (i128::from(high as i64) << 51) + i128::from(round_value(product - high * UNIT) as i64)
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
        // `bf16::from_f32` branches, which takes three times as long. A NaN has no bits to round.
        for (element, value) in elements.iter_mut().zip(values) {
            let bits = value.to_bits();
            *element = (bits.wrapping_add(0x7fff + (bits >> 16 & 1)) >> 16) as u16;
        }
    }
}

/// Like [`encode_halves`] with stochastic rounding, for `values` that are clamped to the range of
/// `dtype` unless they are the base's. `positions` are from `Prf::generate_positions`.
///
/// Each value becomes the element's bits followed by 16 bits of fraction, which the dither carries.
#[inline(always)]
pub(super) fn encode_dithered_halves(
    dtype: FloatDtype,
    values: &[f32],
    positions: &[i32],
    elements: &mut [u16],
) {
    /// The biased f32 exponent of the smallest normal F16.
    const MIN_EXPONENT: u32 = 127 - 14;
    let dithers = positions.iter().map(|&position| (position ^ i32::MIN) as u32 >> 16);
    let items = elements.iter_mut().zip(values).zip(dithers);
    if dtype == FloatDtype::BF16 {
        // The base's infinities and NaNs have no fraction, so they keep their bits.
        for ((element, value), dither) in items {
            *element = (value.to_bits().wrapping_add(dither) >> 16) as u16;
        }
        return;
    }
    for ((element, value), dither) in items {
        let (sign, magnitude) = (value.to_bits() & 1 << 31, value.abs().to_bits());
        let exponent = (magnitude >> 23).min(MIN_EXPONENT);
        // Below the normal range this leaves the significand with its leading bit, to be shifted.
        let rebiased = magnitude.wrapping_sub(exponent.wrapping_sub(1) << 23) << 3;
        let fixed_point = rebiased >> (MIN_EXPONENT - exponent).min(31);
        let rounded = ((sign | fixed_point.wrapping_add(dither)) >> 16) as u16;
        *element = if value.is_finite() { rounded } else { *element };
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dither::round_stochastically;

    #[test]
    fn dithered_encoding_matches_the_scalar_rounding_around_every_element() {
        for dtype in [FloatDtype::BF16, FloatDtype::F16] {
            let elements = (0..=u16::MAX).map(|bits| dtype.decode_element(&bits.to_le_bytes()));
            let values: Vec<f32> = elements
                .flat_map(|value| {
                    [-1, 0, 1, 0x1000, 0x8000]
                        .map(|offset| value.to_bits().wrapping_add_signed(offset))
                })
                .map(f32::from_bits)
                .filter(|value| value.abs() <= dtype.get_max())
                .collect();
            for dither in [0, 1, 7, 8, 0x7fff, 0x8000, 0xfff7, 0xfff8, 0xffff] {
                let positions = vec![(i32::from(dither) << 16) ^ i32::MIN; values.len()];
                let mut elements = vec![0; values.len()];
                encode_dithered_halves(dtype, &values, &positions, &mut elements);
                for (&value, element) in values.iter().zip(elements) {
                    let expected = round_stochastically(dtype, value, dither);
                    assert_eq!(element, expected, "{dtype:?} {value:e}, dither {dither}");
                }
            }
        }
    }
}
