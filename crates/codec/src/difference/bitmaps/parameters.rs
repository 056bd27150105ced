//! The two exponents that divide a frame's elements into classes.

use mergemesh_tensor::FloatDtype;

use super::{
    MAX_BIT_COUNT,
    bit_stream::{BitReader, BitWriter},
};

/// The boundary is stored as its distance from the pivot.
const DISTANCE_BIT_COUNT: usize = 4;
/// The estimated sizes of a raw bit and of a bit of a quotient, in quarters of a bit. Their ratio sets
/// the share of fine elements whose quotient is at least 1.
const RAW_BIT_COST: i32 = 4;
const QUOTIENT_BIT_COST: i32 = 10;

#[derive(Clone, Copy)]
pub(super) struct Parameters {
    pub mantissa_bit_count: u32,
    /// An element has `clamp(pivot - exponent, 1, 7)` raw bits.
    pub pivot: u8,
    /// The exponent at which the last class starts. It is at least `pivot`.
    pub boundary: u8,
}

impl Parameters {
    fn new(dtype: FloatDtype, pivot: u8, distance: u8) -> Self {
        let mantissa_bit_count = if dtype == FloatDtype::F16 { 10 } else { 7 };
        Self { mantissa_bit_count, pivot, boundary: pivot.saturating_add(distance) }
    }

    /// Selects them for a `sample` of changed elements, each a reference and its residual. It uses only
    /// integers, so every node selects the same.
    #[inline(always)]
    pub fn select(dtype: FloatDtype, sample: &[[u16; 2]]) -> Self {
        let (max_bit_count, shift) =
            (usize::from(MAX_BIT_COUNT), Self::new(dtype, 0, 0).mantissa_bit_count);
        // The size is piecewise linear in the pivot, so each element changes its slope three times.
        let (mut slope_changes, mut counts) = ([0; 256 + 8], [0; 256]);
        let (mut min_exponent, mut max_exponent) = (255, 0);
        for &[reference, residual] in sample {
            let exponent = usize::from(((reference & 0x7fff) >> shift) as u8);
            let bit_length = ((residual - 1) | 1).ilog2() as usize + 1;
            slope_changes[exponent + 1] += RAW_BIT_COST - QUOTIENT_BIT_COST;
            slope_changes[exponent + bit_length.min(max_bit_count)] += QUOTIENT_BIT_COST;
            slope_changes[exponent + max_bit_count] -= RAW_BIT_COST;
            counts[exponent] += 1;
            (min_exponent, max_exponent) = (min_exponent.min(exponent), max_exponent.max(exponent));
        }
        let (mut slope, mut size, mut best) = (0, 0, (0, min_exponent));
        for pivot in min_exponent..=(max_exponent + max_bit_count).min(255) {
            if size <= best.0 {
                best = (size, pivot);
            }
            slope += slope_changes[pivot];
            size += slope;
        }
        // The last two classes get about equal counts of changes.
        let (counts, mut distance) = (&counts[best.1..], 0);
        let mut excess: i32 = counts.iter().sum();
        while distance + 1 < counts.len().min(1 << DISTANCE_BIT_COUNT) && excess > counts[distance]
        {
            excess -= 2 * counts[distance];
            distance += 1;
        }
        Self::new(dtype, best.1 as u8, distance as u8)
    }

    #[inline(always)]
    pub fn write_fields(self, output: &mut BitWriter<'_>) {
        output.write_bits(self.pivot.into(), 8);
        output.write_bits((self.boundary - self.pivot).into(), DISTANCE_BIT_COUNT);
    }

    #[inline(always)]
    pub fn read_fields(dtype: FloatDtype, input: &mut BitReader<'_>) -> Self {
        Self::new(dtype, input.read_bits(8) as u8, input.read_bits(DISTANCE_BIT_COUNT) as u8)
    }
}
