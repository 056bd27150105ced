//! Conversions of elements. Each is plain Rust that is inlined into a `dispatch!`, which compiles it
//! for every SIMD level.

use half::{bf16, f16, slice::HalfFloatSliceExt};
use mergemesh_tensor::FloatDtype;

#[cfg(target_endian = "big")]
compile_error!("the merge engine reads little-endian elements in place");

/// Adding 1.5 * 2^52 rounds an f64 of at most 2^51 in magnitude to an integer, ties to even, and
/// leaves that integer in the low bits. Unlike a cast, this vectorizes on every x86-64 CPU.
pub(super) const ROUNDING_BIAS: f64 = (3u64 << 51) as f64;
/// The largest addend of an i64 sum, which is within the range of that rounding.
pub(super) const MAX_NARROW_ADDEND: i64 = 1 << 50;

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
