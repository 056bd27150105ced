//! Codes 16-bit residuals by the base's exponent.
//!
//! An update's size hardly depends on the weight, so a residual doubles when the exponent falls by
//! one. Its bits below a pivot are noise, and are stored raw. The rest, its quotient, has about the
//! same distribution at every exponent, so one Huffman table serves the frame. Two quotients share
//! a byte, which halves both the decoder's work and Huffman's minimum of one bit for each symbol.

use std::io;

use fearless_simd::{Level, dispatch, prelude::*, u8x64};
use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::FloatDtype;

use super::bits::{MAX_BIT_COUNT, pack_bits, unpack_bits};
use crate::{
    error::describe_malformed,
    fields::{Input, write_count},
    planes::{ElementFormat, PlaneDecoder, PlaneEncoder},
};

/// The symbol of a quotient from this value on, which is in the list of escapes.
const ESCAPE_SYMBOL: u8 = 15;
/// Residuals are padded to a multiple of this count.
pub(crate) const BLOCK_LENGTH: usize = 64;
/// More samples gain under 0.5% of the size, and cost as much as packing the frame.
const SAMPLE_COUNT: usize = 512;
/// The estimated size of an escape.
const ESCAPE_BIT_COUNT: f32 = 12.0;

/// Gives each element's count of raw bits.
#[derive(Clone, Copy)]
struct Split {
    mantissa_bit_count: u32,
    pivot: u8,
}

impl Split {
    fn new(dtype: FloatDtype, pivot: u8) -> Self {
        Self { mantissa_bit_count: if dtype == FloatDtype::F16 { 10 } else { 7 }, pivot }
    }

    #[inline(always)]
    fn get_exponent(self, reference: u16) -> u16 {
        (reference & 0x7fff) >> self.mantissa_bit_count
    }

    #[inline(always)]
    fn count_raw_bits(self, reference: u16) -> u16 {
        u16::from(self.pivot).saturating_sub(self.get_exponent(reference)).min(MAX_BIT_COUNT)
    }

    #[inline(always)]
    fn compute_mask(self, reference: u16) -> u8 {
        ((1u16 << self.count_raw_bits(reference)) - 1) as u8
    }

    #[inline(always)]
    fn estimate_bit_count(self, references: &[u16], residuals: &[u16]) -> f32 {
        let (mut symbols, mut raw_bit_count) = ([0; SAMPLE_COUNT], 0u16);
        for ((symbol, &reference), &residual) in symbols.iter_mut().zip(references).zip(residuals) {
            let bit_count = self.count_raw_bits(reference);
            raw_bit_count = raw_bit_count.wrapping_add(bit_count);
            *symbol = (residual >> bit_count).min(ESCAPE_SYMBOL.into()) as u8;
        }
        let (symbols, mut bit_count) = (&symbols[..residuals.len()], f32::from(raw_bit_count));
        for symbol in 0..=ESCAPE_SYMBOL {
            let matches = symbols.iter().map(|&other| u16::from(other == symbol));
            let count = f32::from(matches.fold(0, u16::wrapping_add));
            if count > 0.0 {
                let escape_size = if symbol == ESCAPE_SYMBOL { ESCAPE_BIT_COUNT } else { 0.0 };
                bit_count += count * ((symbols.len() as f32 / count).log2() + escape_size);
            }
        }
        bit_count
    }

    /// Returns the split that gives a sample of the frame the smallest size.
    #[inline(always)]
    fn select(dtype: FloatDtype, references: &[u16], residuals: &[u16]) -> Self {
        // An odd step does not stay in a few columns.
        let step = residuals.len().div_ceil(SAMPLE_COUNT) | 1;
        let (mut sample, mut count) = ([[0; SAMPLE_COUNT]; 2], 0);
        for index in (0..residuals.len()).step_by(step) {
            (sample[0][count], sample[1][count]) = (references[index], residuals[index]);
            count += 1;
        }
        let (references, residuals) = (&sample[0][..count], &sample[1][..count]);
        let mut best = Self::new(dtype, 0);
        // The mean of the pivots at which a changed element's quotient would be 1.
        let (mut pivot_sum, mut changed_count) = (0u32, 0u32);
        for (&reference, &residual) in references.iter().zip(residuals) {
            let is_changed = u32::from(residual != 0 && residual < 1 << 10);
            let pivot = u32::from(best.get_exponent(reference)) + (u32::from(residual) | 1).ilog2();
            (pivot_sum, changed_count) =
                (pivot_sum + is_changed * pivot, changed_count + is_changed);
        }
        let mean = (pivot_sum / changed_count.max(1)).min(254) as u8;
        let mut best_size = best.estimate_bit_count(references, residuals);
        for pivot in mean.saturating_sub(2)..=mean + 1 {
            let size = Self::new(dtype, pivot).estimate_bit_count(references, residuals);
            if size < best_size {
                (best.pivot, best_size) = (pivot, size);
            }
        }
        best
    }
}

/// Calls `visit` with the index of each escape symbol.
#[inline(always)]
fn visit_escapes<S: Simd>(simd: S, symbols: &[u8], mut visit: impl FnMut(usize)) {
    for (start, block) in (0..).step_by(BLOCK_LENGTH).zip(symbols.chunks_exact(BLOCK_LENGTH)) {
        let mut bits = u8x64::from_slice(simd, block).simd_eq(ESCAPE_SYMBOL).to_bitmask();
        while bits != 0 {
            visit(start + bits.trailing_zeros() as usize);
            bits &= bits - 1;
        }
    }
}

#[derive(Default)]
pub(crate) struct SplitBuffers {
    masks: AlignedBuffer,
    remainders: AlignedBuffer,
    symbols: AlignedBuffer,
    pairs: AlignedBuffer,
    escapes: Vec<u16>,
    packed: AlignedBuffer,
}

impl SplitBuffers {
    /// The length of `references` and `residuals` is a multiple of [`BLOCK_LENGTH`].
    pub fn write_residuals(
        &mut self,
        planes: &mut PlaneEncoder,
        dtype: FloatDtype,
        references: &[u16],
        residuals: &[u16],
        output: &mut Vec<u8>,
    ) {
        let (level, count, escapes) = (planes.level, residuals.len(), &mut self.escapes);
        let [masks, remainders, symbols] =
            [&mut self.masks, &mut self.remainders, &mut self.symbols]
                .map(|buffer| buffer.ensure_length::<u8>(count));
        let pairs = self.pairs.ensure_length::<u8>(count / 2);
        let split = dispatch!(level, _ => Split::select(dtype, references, residuals));
        escapes.clear();
        dispatch!(level, simd => {
            let (split, references) = (split, &references[..count]);
            let (masks, remainders) = (&mut masks[..count], &mut remainders[..count]);
            let (symbols, residuals) = (&mut symbols[..count], &residuals[..count]);
            for index in 0..count {
                let quotient = residuals[index] >> split.count_raw_bits(references[index]);
                masks[index] = split.compute_mask(references[index]);
                remainders[index] = residuals[index] as u8;
                symbols[index] = quotient.min(ESCAPE_SYMBOL.into()) as u8;
            }
            let (first, second) = symbols.split_at(count / 2);
            for ((pair, first), second) in pairs.iter_mut().zip(first).zip(second) {
                *pair = first | second << 4;
            }
            visit_escapes(simd, symbols, #[inline(always)] |index| {
                escapes.push(residuals[index] >> split.count_raw_bits(references[index]));
            });
        });
        output.push(split.pivot);
        write_count(escapes.len(), output);
        planes.write_elements(ElementFormat::for_integers(1), pairs, output);
        planes.write_elements(
            ElementFormat::for_integers(2),
            bytemuck::cast_slice(escapes),
            output,
        );
        pack_bits(level, [remainders, masks], &mut self.packed, output);
    }

    /// Fills `residuals` with what [`Self::write_residuals`] wrote.
    pub fn read_residuals(
        &mut self,
        (level, planes): (Level, &mut PlaneDecoder),
        dtype: FloatDtype,
        references: &[u16],
        input: &mut Input<'_>,
        residuals: &mut [u16],
    ) -> io::Result<()> {
        let (split, count) = (Split::new(dtype, input.read_array::<1>()?[0]), residuals.len());
        let [masks, remainders, symbols] =
            [&mut self.masks, &mut self.remainders, &mut self.symbols]
                .map(|buffer| buffer.ensure_length::<u8>(count));
        let pairs = self.pairs.ensure_length::<u8>(count / 2);
        let escapes = &mut self.escapes;
        escapes.resize(input.read_count("count of escapes", count)?, 0);
        planes.read_elements(level, ElementFormat::for_integers(1), input, pairs)?;
        let escape_bytes = bytemuck::cast_slice_mut(escapes);
        planes.read_elements(level, ElementFormat::for_integers(2), input, escape_bytes)?;

        dispatch!(level, _ => {
            for (mask, &reference) in masks.iter_mut().zip(references) {
                *mask = split.compute_mask(reference);
            }
        });
        unpack_bits(level, input, &mut self.packed, masks, remainders)?;

        let mut escape_count = 0;
        dispatch!(level, simd => {
            let (first, second) = symbols.split_at_mut(count / 2);
            for ((pair, first), second) in pairs.iter().zip(first).zip(second) {
                (*first, *second) = (pair & 15, pair >> 4);
            }
            // A product vectorizes with AVX2, and a 16-bit shift by a vector does not.
            let join_parts = |quotient: u16, mask: u8, remainder: u8| {
                quotient.wrapping_mul(u16::from(mask) + 1) | u16::from(remainder)
            };
            let parts = symbols.iter().zip(&*masks).zip(&*remainders);
            for (residual, ((&symbol, &mask), &remainder)) in residuals.iter_mut().zip(parts) {
                *residual = join_parts(symbol.into(), mask, remainder);
            }
            visit_escapes(simd, symbols, #[inline(always)] |index| {
                let quotient = escapes.get(escape_count).copied().unwrap_or(0);
                residuals[index] = join_parts(quotient, masks[index], remainders[index]);
                escape_count += 1;
            });
        });
        if escape_count != escapes.len() {
            let stored_count = escapes.len();
            let cause = format!("it has {stored_count} escapes for {escape_count} escape symbols");
            return Err(describe_malformed(cause));
        }
        Ok(())
    }
}
