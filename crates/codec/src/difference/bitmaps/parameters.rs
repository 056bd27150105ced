//! The exponents that divide a frame's elements into classes. Their selection uses only arithmetic that
//! IEEE 754 defines exactly, so every node selects the same.

use fearless_simd::{prelude::*, u8x64};
use mergemesh_tensor::FloatDtype;

use super::{Block, CLASS_COUNT, MAX_BIT_COUNT, load_halves};
use crate::bit_stream::{BitReader, BitWriter};

/// A boundary is stored as its distance from the one before.
const DISTANCE_BIT_COUNT: usize = 3;
/// The exponents from the pivot on that are tried as boundaries.
const CANDIDATE_COUNT: usize = 10;
/// The estimated sizes of a raw bit and of a significant bit above those, in quarters of a bit. Their
/// ratio sets the share of the first class that has such a bit.
const RAW_BIT_COST: i32 = 4;
const HIGH_BIT_COST: i32 = 12;

#[derive(Clone, Copy)]
pub(super) struct Parameters {
    mantissa_bit_count: u32,
    /// The exponent at which each class but the last ends. The first is the pivot: an element has
    /// `clamp(pivot - exponent, 1, 7)` raw bits.
    pub boundaries: [u8; CLASS_COUNT - 1],
}

/// Some changed elements of a frame.
pub(super) struct Sample<'a> {
    /// Each has a reference and its residual.
    pub elements: &'a [[u16; 2]],
    /// In the whole frame.
    pub changed_count: usize,
}

/// Returns about the entropy in bits of `length` flags with `one_count` ones.
#[inline(always)]
fn estimate_entropy(one_count: f32, length: f32) -> f32 {
    let rare_count = one_count.min(length - one_count);
    if rare_count <= 0.0 {
        return 0.0;
    }
    let probability = rare_count / length;
    let bits = probability.to_bits();
    let fraction = (bits & 0x7f_ffff) as f32 / 0x80_0000 as f32;
    let logarithm = (bits >> 23) as f32 - 127.0 + fraction * (1.34 - 0.34 * fraction);
    rare_count * (1.44 - probability * (0.7 + 0.36 * probability) - logarithm)
}

impl Parameters {
    fn new(dtype: FloatDtype, pivot: u8, distances: [u8; 2]) -> Self {
        let mantissa_bit_count = if dtype == FloatDtype::F16 { 10 } else { 7 };
        let second = pivot.saturating_add(distances[0]);
        Self {
            mantissa_bit_count,
            boundaries: [pivot, second, second.saturating_add(distances[1])],
        }
    }

    #[inline(always)]
    fn get_exponent(self, reference: u16) -> usize {
        usize::from(((reference & 0x7fff) >> self.mantissa_bit_count) as u8)
    }

    #[inline(always)]
    pub fn load_exponents<S: Simd>(self, simd: S, references: &Block<u16>) -> u8x64<S> {
        let ([low, high], shift) = (load_halves(simd, references), self.mantissa_bit_count + 1);
        ((low + low) >> shift).relaxed_narrow((high + high) >> shift)
    }

    /// Returns the pivot that gives the residuals of `sample` the smallest size.
    #[inline(always)]
    fn select_pivot(self, sample: &Sample<'_>) -> u8 {
        // The size is piecewise linear in the pivot, and each element changes its slope three times.
        let (mut slope_changes, max_bit_count) = ([0; 256 + 8], usize::from(MAX_BIT_COUNT));
        let (mut min_exponent, mut max_exponent) = (255, 0);
        for &[reference, residual] in sample.elements {
            let exponent = self.get_exponent(reference);
            let bit_length = ((residual - 1) | 1).ilog2() as usize + 1;
            slope_changes[exponent + 1] += RAW_BIT_COST - HIGH_BIT_COST;
            slope_changes[exponent + bit_length.min(max_bit_count)] += HIGH_BIT_COST;
            slope_changes[exponent + max_bit_count] -= RAW_BIT_COST;
            (min_exponent, max_exponent) = (min_exponent.min(exponent), max_exponent.max(exponent));
        }
        let (mut slope, mut size, mut best) = (0, 0, (0, min_exponent));
        let pivots = slope_changes[..256].iter().enumerate();
        for (pivot, change) in pivots.take(max_exponent + max_bit_count + 1).skip(min_exponent) {
            if size <= best.0 {
                best = (size, pivot);
            }
            slope += change;
            size += slope;
        }
        best.1 as u8
    }

    /// Returns about how many of `references` have an exponent of at least `pivot + index`, by index.
    #[inline(always)]
    fn count_exponents<S: Simd>(
        self,
        simd: S,
        references: &[Block<u16>],
        step: usize,
    ) -> [f32; CANDIDATE_COUNT] {
        let mut counts = [0; CANDIDATE_COUNT];
        // A byte counts the elements of one lane.
        for blocks in references.chunks(128 * step) {
            let mut lanes = [u8x64::splat(simd, 0); CANDIDATE_COUNT];
            for block in blocks.iter().step_by(step) {
                let exponents = self.load_exponents(simd, block);
                let heights = exponents.saturating_sub(self.boundaries[0].saturating_sub(1));
                let heights = heights.min(127).cast_signed();
                for (height, lanes) in (0i8..).zip(&mut lanes) {
                    *lanes -= heights.simd_gt(height).to_vector().cast_unsigned();
                }
            }
            for (count, lanes) in counts.iter_mut().zip(lanes) {
                *count += u32::from(lanes.pairwise_widening_add().reduce_sum());
            }
        }
        counts.map(|count| count as f32 * step as f32)
    }

    /// Selects the parameters that give the frame with `references` about the smallest size.
    #[inline(always)]
    pub fn select<S: Simd>(
        simd: S,
        dtype: FloatDtype,
        references: &[Block<u16>],
        sample: Sample<'_>,
    ) -> Self {
        let pivot = Self::new(dtype, 0, [0; 2]).select_pivot(&sample);
        let parameters = Self::new(dtype, pivot, [0; 2]);
        // With more changes the classes are larger, so fewer blocks tell their sizes.
        let step = 1 << (sample.changed_count / 128).clamp(1, 8).ilog2();
        let lengths = parameters.count_exponents(simd, references, step);
        let mut counts = [0u16; CANDIDATE_COUNT + 1];
        for &[reference, _] in sample.elements {
            let height = (parameters.get_exponent(reference) + 1).saturating_sub(pivot.into());
            counts[height.min(CANDIDATE_COUNT)] += 1;
        }
        let scale = sample.changed_count as f32 / sample.elements.len().max(1) as f32;
        let ones: [f32; CANDIDATE_COUNT] =
            std::array::from_fn(|index| f32::from(counts[index + 1..].iter().sum::<u16>()) * scale);
        let estimate_class = |start: usize, end: usize| {
            estimate_entropy(ones[start] - ones[end], lengths[start] - lengths[end])
        };
        let (mut best, distance_limit) = ((f32::MAX, [0; 2]), 1 << DISTANCE_BIT_COUNT);
        for second in 1..distance_limit {
            let first_size = estimate_class(0, second);
            for third in second + 1..CANDIDATE_COUNT.min(second + distance_limit) {
                let last_size = estimate_entropy(ones[third], lengths[third]);
                let size = first_size + estimate_class(second, third) + last_size;
                if size < best.0 {
                    best = (size, [second as u8, (third - second) as u8]);
                }
            }
        }
        Self::new(dtype, pivot, best.1)
    }

    #[inline(always)]
    pub fn write_fields(self, output: &mut BitWriter<'_>) {
        let [pivot, second, third] = self.boundaries;
        output.write_bits(pivot.into(), 8);
        output.write_bits((second - pivot).into(), DISTANCE_BIT_COUNT);
        output.write_bits((third - second).into(), DISTANCE_BIT_COUNT);
    }

    #[inline(always)]
    pub fn read_fields(dtype: FloatDtype, input: &mut BitReader<'_>) -> Self {
        let pivot = input.read_bits(8) as u8;
        Self::new(dtype, pivot, [(); 2].map(|()| input.read_bits(DISTANCE_BIT_COUNT) as u8))
    }
}
