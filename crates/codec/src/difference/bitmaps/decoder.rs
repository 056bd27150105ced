//! Adds the residuals of a frame's bitmaps to its references, in place.

use std::io;

use fearless_simd::{Level, dispatch, mask8x64, prelude::*, u8x64, u16x32};
use mergemesh_tensor::FloatDtype;

use super::{
    BLOCK_COUNT, BLOCK_LENGTH, BitmapCoder, Block, Parameters, bit_stream::BitReader,
    flags::deposit_flags, list_ones, load_halves, split_changed,
};
use crate::{
    difference::bits::{PADDING_SIZE, unpack_bits},
    error::describe_malformed,
    fields::Input,
};

/// With fewer changes than one in this many elements, visiting only those is faster.
const ELEMENTS_PER_SPARSE_CHANGE: usize = 24;

/// Adds `units` to the ordinal of each element.
#[inline(always)]
fn add_units<S: Simd>(elements: u16x32<S>, units: u16x32<S>) -> u16x32<S> {
    let ordinals = (elements ^ ((elements.cast_signed() >> 15).cast_unsigned() >> 1)) + units;
    ordinals ^ ((ordinals.cast_signed() >> 15).cast_unsigned() >> 1)
}

/// Moves the ordinal of `element` by `distance`, which wraps: up if `raw_bits` is odd, and else down.
#[inline(always)]
fn add_distance(element: u16, distance: u16, raw_bits: u16) -> u16 {
    let to_ordinal = |bits: u16| bits ^ ((bits as i16 >> 15) as u16 >> 1);
    let sign = (raw_bits & 1).wrapping_sub(1);
    to_ordinal(to_ordinal(element).wrapping_add((distance ^ sign).wrapping_sub(sign)))
}

impl BitmapCoder {
    /// Reverses [`Self::write_residuals`]: turns `elements` from the references into the checkpoint.
    pub fn apply_residuals(
        &mut self,
        level: Level,
        dtype: FloatDtype,
        input: &mut Input<'_>,
        elements: &mut [u16],
    ) -> io::Result<()> {
        let (count, blocks) = (elements.len(), elements.as_chunks_mut().0);
        let mut bits = BitReader { bytes: input.0, position: 0 };
        let parameters = Parameters::read_fields(dtype, &mut bits);
        let lengths = dispatch!(level, simd => self.classify_elements(simd, parameters, blocks));
        let changed_count = dispatch!(level, _ => self.read_streams(&mut bits, lengths))?;
        input.read_bytes(bits.position.div_ceil(8))?;
        let changed = &mut self.changed[..blocks.len()];
        dispatch!(level, simd => {
            deposit_flags(simd, &self.changed_flags, self.classes.iter().copied(), changed);
        });
        if ELEMENTS_PER_SPARSE_CHANGE * changed_count < count {
            let size = dispatch!(level, _ => self.apply_sparse_changes(input.0, elements));
            return input.read_bytes(size).map(drop);
        }
        dispatch!(level, simd => self.prepare_blocks(simd, blocks.len()));
        // The copy lets the loop read past the end of a truncated frame, which is then refused.
        let packed = self.bytes.ensure_length(count + PADDING_SIZE);
        let available_size = input.0.len().min(count);
        packed[..available_size].copy_from_slice(&input.0[..available_size]);
        let raw_bits = &mut self.raw_bits.0.as_flattened_mut()[..count];
        input.read_bytes(unpack_bits(level, packed, self.masks.0.as_flattened(), raw_bits))?;
        dispatch!(level, simd => self.apply_blocks(simd, blocks));
        if !self.escapes.is_empty() {
            dispatch!(level, simd => self.apply_escapes(simd, elements));
        }
        Ok(())
    }

    /// Reads the flag streams of classes with `lengths`, and the escapes. Returns the count of changes.
    #[inline(always)]
    fn read_streams(
        &mut self,
        input: &mut BitReader<'_>,
        lengths: [usize; 4],
    ) -> io::Result<usize> {
        // The ones of each stream are elements of a later one.
        const NEXT_INDEXES: [usize; 7] = [4, 5, 5, 5, 6, 6, 7];
        let (mut bits, [a, b, c, d]) = (*input, lengths);
        let mut lengths = [a, b, c, d, 0, 0, 0, 0];
        let streams = self.changed_flags.iter_mut().chain(&mut self.high_flags);
        for (index, flags) in streams.chain(&mut self.escaped_flags).enumerate() {
            lengths[NEXT_INDEXES[index]] += flags.read_flags(&mut bits, lengths[index])?;
        }
        self.escapes.resize(lengths[7], 0);
        for escape in &mut self.escapes {
            let describe_overflow = || describe_malformed("an escape has more than 16 bits");
            *escape = bits.read_gamma().ok_or_else(describe_overflow)?;
        }
        *input = bits;
        Ok(lengths[4] + lengths[5])
    }

    /// Returns the size of the raw bits at the start of `bytes`.
    #[inline(always)]
    fn apply_sparse_changes(&mut self, bytes: &[u8], elements: &mut [u16]) -> usize {
        let (mut raw_bits, masks) = (BitReader { bytes, position: 0 }, self.masks.0.as_flattened());
        let (mut high_positions, mut escaped_position, mut escape_count) = ([0; 2], 0, 0);
        for &index in list_ones(&self.changed[..elements.len() / BLOCK_LENGTH], &mut self.indexes) {
            let index = usize::from(index);
            let [_, coarse] = split_changed(1 << (index % 64), self.classes[index / 64]);
            let is_coarse = usize::from(coarse != 0);
            let mut quotient = self.high_flags[is_coarse].get_flag(high_positions[is_coarse]);
            high_positions[0] += 1 - is_coarse;
            high_positions[1] += is_coarse;
            let is_escaped = quotient & self.escaped_flags[0].get_flag(escaped_position) != 0;
            escaped_position += usize::from(quotient);
            if is_escaped {
                quotient = self.escapes[escape_count].wrapping_add(1);
                escape_count += 1;
            }
            let bit_count = masks[index].count_ones();
            let low_bits = raw_bits.read_bits(bit_count as usize) as u16;
            let distance = (quotient << (bit_count - 1) | low_bits >> 1).wrapping_add(1);
            elements[index] = add_distance(elements[index], distance, low_bits);
        }
        raw_bits.position.div_ceil(8)
    }

    /// Fills the bitmap of high quotients, and clears the masks of unchanged elements.
    #[inline(always)]
    fn prepare_blocks<S: Simd>(&mut self, simd: S, block_count: usize) {
        let changed = &self.changed[..block_count];
        let masks = changed.iter().zip(&self.classes).map(|(&a, &b)| split_changed(a, b));
        deposit_flags(simd, &self.high_flags, masks, &mut self.high);
        for (masks, &changed) in self.masks.0.iter_mut().zip(changed) {
            let (mask, zeros) = (u8x64::from_slice(simd, masks), u8x64::splat(simd, 0));
            mask8x64::from_bitmask(simd, changed).select(mask, zeros).store_slice(masks);
        }
    }

    /// Applies each change as if its quotient were at most 1, so that its value fits a byte.
    #[inline(always)]
    fn apply_blocks<S: Simd>(&self, simd: S, blocks: &mut [Block<u16>]) {
        for (index, block) in blocks.iter_mut().enumerate().take(BLOCK_COUNT) {
            let masks = u8x64::from_slice(simd, &self.masks.0[index]);
            let raw_bits = u8x64::from_slice(simd, &self.raw_bits.0[index]);
            let is_high = mask8x64::from_bitmask(simd, self.high[index]);
            let values = is_high.select(raw_bits + masks + 1, raw_bits);
            // A positive change is `half + 1`, and a negative one `!half`. An unchanged mask is 0.
            let is_positive = raw_bits & 1;
            let units = ((values >> 1) ^ (is_positive - (masks & 1))).cast_signed().widen();
            let ([low, high], carries) = (load_halves(simd, block), is_positive.widen());
            add_units(low, units.0.cast_unsigned() + carries.0).store_slice(&mut block[..32]);
            add_units(high, units.1.cast_unsigned() + carries.1).store_slice(&mut block[32..]);
        }
    }

    /// Adds what [`Self::apply_blocks`] left out of each quotient above 1.
    #[inline(always)]
    fn apply_escapes<S: Simd>(&mut self, simd: S, elements: &mut [u16]) {
        let escaped = &mut self.escaped[..elements.len() / BLOCK_LENGTH];
        deposit_flags(simd, &self.escaped_flags, self.high.iter().map(|&high| [high]), escaped);
        let [masks, raw_bits] = [&self.masks, &self.raw_bits].map(|bytes| bytes.0.as_flattened());
        for (&index, &escape) in list_ones(escaped, &mut self.indexes).iter().zip(&self.escapes) {
            let index = usize::from(index);
            let distance = escape << (masks[index] >> 1).count_ones();
            elements[index] = add_distance(elements[index], distance, raw_bits[index].into());
        }
    }
}
