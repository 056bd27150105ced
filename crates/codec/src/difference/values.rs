//! The arithmetic between a base's elements, a checkpoint's and their delta. Each function is plain
//! Rust that is inlined into a `dispatch!`, which compiles it for every SIMD level.

use std::hint::select_unpredictable;

use half::{f16, slice::HalfFloatSliceExt};
use mergemesh_tensor::FloatDtype;

use crate::base::Floats;

/// Values are converted in batches that stay in the L1 cache.
pub(super) const BATCH_LENGTH: usize = 512;

/// Holds a batch of values.
#[repr(align(64))]
pub(super) struct Batch(pub [f32; BATCH_LENGTH]);

impl Batch {
    #[inline(always)]
    pub fn new() -> Self {
        Self([0.0; BATCH_LENGTH])
    }

    /// Returns the values of `floats` from index `start` on, up to a batch.
    #[inline(always)]
    pub fn load_values(&mut self, Floats { dtype, bytes }: Floats<'_>, start: usize) -> &mut [f32] {
        let bytes = &bytes[start * dtype.get_size()..];
        let values = &mut self.0[..BATCH_LENGTH.min(bytes.len() / dtype.get_size())];
        match dtype {
            FloatDtype::F32 => {
                for (value, &element) in values.iter_mut().zip(bytes.as_chunks().0) {
                    *value = f32::from_le_bytes(element);
                }
            }
            FloatDtype::BF16 => {
                for (value, &element) in values.iter_mut().zip(bytes.as_chunks().0) {
                    *value = widen_bf16(element);
                }
            }
            FloatDtype::F16 => {
                let halves = &mut [f16::ZERO; BATCH_LENGTH][..values.len()];
                bytemuck::cast_slice_mut(halves).copy_from_slice(&bytes[..2 * values.len()]);
                halves.convert_to_f32_slice(values);
            }
        }
        values
    }
}

#[inline(always)]
fn widen_bf16(element: [u8; 2]) -> f32 {
    f32::from_bits(u32::from(u16::from_le_bytes(element)) << 16)
}

#[inline(always)]
fn round_to_bf16(value: f32) -> [u8; 2] {
    let bits = value.to_bits();
    ((bits.wrapping_add(0x7fff + (bits >> 16 & 1)) >> 16) as u16).to_le_bytes()
}

/// Rounds `values` to nearest, ties to even, into the first elements of `output`, which is aligned.
#[inline(always)]
pub(super) fn round_values(dtype: FloatDtype, values: &[f32], output: &mut [u8]) {
    let output = &mut output[..values.len() * dtype.get_size()];
    match dtype {
        FloatDtype::F32 => output.copy_from_slice(bytemuck::cast_slice(values)),
        FloatDtype::BF16 => {
            for (element, &value) in output.as_chunks_mut().0.iter_mut().zip(values) {
                *element = round_to_bf16(value);
            }
        }
        FloatDtype::F16 => {
            bytemuck::cast_slice_mut::<_, f16>(output).convert_from_f32_slice(values)
        }
    }
}

/// Fills `references` with the base's elements in the checkpoint's `dtype`.
#[inline(always)]
pub(crate) fn compute_references(base: Floats<'_>, dtype: FloatDtype, references: &mut [u8]) {
    if base.dtype == dtype {
        return references.copy_from_slice(base.bytes);
    }
    let (mut batch, outputs) =
        (Batch::new(), references.chunks_mut(BATCH_LENGTH * dtype.get_size()));
    for (start, output) in (0..).step_by(BATCH_LENGTH).zip(outputs) {
        let values = batch.load_values(base, start);
        // The bits of a converted NaN may depend on the CPU.
        values.iter_mut().for_each(|value| *value = if value.is_finite() { *value } else { 0.0 });
        round_values(dtype, values, output);
    }
}

/// Returns an element of a checkpoint's delta. This equals the difference in f64 rounded to f32,
/// and the sum turns -0 into 0.
#[inline(always)]
pub(super) fn subtract_base(value: f32, base: f32) -> f32 {
    // With a branch, the load of `value` becomes conditional, and only AVX-512 vectorizes that.
    select_unpredictable(base.is_finite(), (value - base) + 0.0, 0.0)
}

/// Fills `deltas` with the F32 elements of `checkpoint - base`.
#[inline(always)]
pub(crate) fn compute_deltas(base: Floats<'_>, checkpoint: Floats<'_>, deltas: &mut [u8]) {
    let deltas = deltas.as_chunks_mut::<4>().0;
    if (base.dtype, checkpoint.dtype) == (FloatDtype::BF16, FloatDtype::BF16) {
        let pairs = checkpoint.bytes.as_chunks().0.iter().zip(base.bytes.as_chunks().0);
        for (delta, (&value, &base)) in deltas.iter_mut().zip(pairs) {
            *delta = subtract_base(widen_bf16(value), widen_bf16(base)).to_le_bytes();
        }
        return;
    }
    let (mut base_batch, mut batch) = (Batch::new(), Batch::new());
    for (start, deltas) in (0..).step_by(BATCH_LENGTH).zip(deltas.chunks_mut(BATCH_LENGTH)) {
        let values = batch.load_values(checkpoint, start).iter();
        let pairs = values.zip(&*base_batch.load_values(base, start));
        for (delta, (&value, &base)) in deltas.iter_mut().zip(pairs) {
            *delta = subtract_base(value, base).to_le_bytes();
        }
    }
}

/// Returns `base + delta`, and whether an element is rounded from that sum.
#[inline(always)]
fn add_delta(base: f32, delta: [u8; 4]) -> (f32, bool) {
    let delta = f32::from_le_bytes(delta);
    (base + delta, (delta != 0.0) & (base + delta).is_finite())
}

/// Fills `checkpoint` with the elements of `dtype` that are nearest to `base + deltas`. Where a delta
/// is 0 or the sum is not finite, the element is that of [`compute_references`].
///
/// For the deltas of a reference payload, these are the references of a chained frame.
#[inline(always)]
pub(crate) fn recover_checkpoint(
    base: Floats<'_>,
    deltas: &[u8],
    dtype: FloatDtype,
    checkpoint: &mut [u8],
) {
    #[inline(always)]
    fn select_elements<const N: usize>(elements: &mut [u8], rounded: &[u8], flags: &[bool]) {
        let pairs = rounded.as_chunks::<N>().0.iter().zip(flags);
        for (element, (&rounded, &is_rounded)) in elements.as_chunks_mut().0.iter_mut().zip(pairs) {
            *element = select_unpredictable(is_rounded, rounded, *element);
        }
    }
    let deltas = deltas.as_chunks().0;
    if (base.dtype, dtype) == (FloatDtype::BF16, FloatDtype::BF16) {
        let pairs = base.bytes.as_chunks().0.iter().zip(deltas);
        for (element, (&base, &delta)) in checkpoint.as_chunks_mut().0.iter_mut().zip(pairs) {
            let (sum, is_rounded) = add_delta(widen_bf16(base), delta);
            *element = round_to_bf16(select_unpredictable(is_rounded, sum, widen_bf16(base)));
        }
        return;
    }
    compute_references(base, dtype, checkpoint);
    let (mut batch, mut rounded, mut flags) = (Batch::new(), Batch::new(), [false; BATCH_LENGTH]);
    let rounded = bytemuck::cast_slice_mut(&mut rounded.0);
    let outputs = checkpoint.chunks_mut(BATCH_LENGTH * dtype.get_size());
    for (start, output) in (0..).step_by(BATCH_LENGTH).zip(outputs) {
        let values = batch.load_values(base, start);
        for ((value, flag), &delta) in values.iter_mut().zip(&mut flags).zip(&deltas[start..]) {
            (*value, *flag) = add_delta(*value, delta);
        }
        round_values(dtype, values, rounded);
        match dtype {
            FloatDtype::F32 => select_elements::<4>(output, rounded, &flags),
            _ => select_elements::<2>(output, rounded, &flags),
        }
    }
}

/// Returns true only if [`recover_checkpoint`] gives `checkpoint` for its own deltas, and if every
/// element is finite. Both are aligned.
///
/// That holds for an element that equals the base's. It holds for another if the F32 subtraction is
/// exact, which near exponents ensure, and the element is not a zero, whose sign the sum would lose.
#[inline(always)]
pub(crate) fn is_recoverable(base: Floats<'_>, checkpoint: Floats<'_>) -> bool {
    // The magnitudes' largest distance, and the magnitude from which the difference may overflow.
    let (max_distance, max_magnitude): (i16, i16) = match (base.dtype, checkpoint.dtype) {
        (FloatDtype::BF16, FloatDtype::BF16) => (15 << 7, 0x7f00),
        (FloatDtype::F16, FloatDtype::F16) => (12 << 10, 0x7c00),
        _ => return false,
    };
    let [base, checkpoint] = [base.bytes, checkpoint.bytes].map(bytemuck::cast_slice::<u8, i16>);
    let (mut has_failure, mut highest) = (0i16, 0);
    for (&base, &element) in base.iter().zip(checkpoint) {
        let (base_magnitude, magnitude) = (base & i16::MAX, element & i16::MAX);
        let (low, high) = (base_magnitude.min(magnitude), base_magnitude.max(magnitude));
        let is_exact = (high.wrapping_sub(low) < max_distance) & (low > 0);
        highest = highest.max(high);
        has_failure |= select_unpredictable(is_exact, 0, element ^ base);
    }
    has_failure == 0 && highest < max_magnitude
}

/// Like [`compute_deltas`], and returns the result of [`is_recoverable`].
#[inline(always)]
pub(crate) fn subtract_checkpoint(
    base: Floats<'_>,
    checkpoint: Floats<'_>,
    deltas: &mut [u8],
) -> bool {
    let is_recoverable = is_recoverable(base, checkpoint);
    if !is_recoverable || base.dtype != FloatDtype::BF16 {
        compute_deltas(base, checkpoint, deltas);
        return is_recoverable;
    }
    // No base is infinite, and no difference is -0.
    let pairs = checkpoint.bytes.as_chunks().0.iter().zip(base.bytes.as_chunks().0);
    for (delta, (&value, &base)) in deltas.as_chunks_mut().0.iter_mut().zip(pairs) {
        *delta = (widen_bf16(value) - widen_bf16(base)).to_le_bytes();
    }
    true
}

/// The bits of a float, whose neighbors in value differ by one unit in the last place.
pub(crate) trait FloatBits: bytemuck::Pod {
    /// Returns the zigzag code of the signed count of units from `reference` to `self`.
    fn subtract_reference(self, reference: Self) -> Self;

    /// Reverses [`Self::subtract_reference`].
    fn add_reference(self, reference: Self) -> Self;

    #[inline(always)]
    fn add_residual(self, residual: Self) -> Self {
        residual.add_reference(self)
    }
}

macro_rules! implement_float_bits {
    ($unsigned:ty, $signed:ty) => {
        const _: () = {
            /// Orders like the float's value, and is its own inverse.
            #[inline(always)]
            fn to_ordinal(bits: $unsigned) -> $unsigned {
                bits ^ ((bits as $signed >> (<$signed>::BITS - 1)) as $unsigned >> 1)
            }

            impl FloatBits for $unsigned {
                #[inline(always)]
                fn subtract_reference(self, reference: Self) -> Self {
                    let units = to_ordinal(self).wrapping_sub(to_ordinal(reference)) as $signed;
                    (units << 1 ^ units >> (Self::BITS - 1)) as Self
                }

                #[inline(always)]
                fn add_reference(self, reference: Self) -> Self {
                    let units = self >> 1 ^ (self & 1).wrapping_neg();
                    to_ordinal(to_ordinal(reference).wrapping_add(units))
                }
            }
        };
    };
}

implement_float_bits!(u16, i16);
implement_float_bits!(u32, i32);

/// Replaces each of the aligned `elements` with `combine(element, reference)`.
#[inline(always)]
pub(crate) fn combine_elements<T: FloatBits>(
    elements: &mut [u8],
    references: &[u8],
    combine: impl Fn(T, T) -> T,
) {
    let references: &[T] = bytemuck::cast_slice(references);
    for (element, &reference) in bytemuck::cast_slice_mut(elements).iter_mut().zip(references) {
        *element = combine(*element, reference);
    }
}
