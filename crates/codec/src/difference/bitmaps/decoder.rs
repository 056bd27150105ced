//! Adds the residuals of a frame's bitmaps to its references, in place.

use std::io;

use fearless_simd::{Level, dispatch, mask8x64, prelude::*, u8x64};
use mergemesh_tensor::FloatDtype;

use super::{
    BLOCK_COUNT, BLOCK_LENGTH, BitmapCoder, Block, CLASS_COUNT, Parameters, gaps::read_gaps,
    get_classes, list_ones, load_halves,
};
use crate::{
    bit_stream::BitReader, difference::bits::unpack_bits, error::describe_malformed, fields::Input,
};

/// With fewer changes than one in this many elements, visiting only those is faster.
const ELEMENTS_PER_SPARSE_CHANGE: usize = 24;

/// Returns `element + distance` if `raw_bits` is odd, and else `element - distance`. Both wrap.
#[inline(always)]
fn add_distance(element: u16, distance: u16, raw_bits: u8) -> u16 {
    let sign = u16::from(raw_bits & 1).wrapping_sub(1);
    element.wrapping_add((distance ^ sign).wrapping_sub(sign))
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
        let one_counts = dispatch!(level, _ => self.read_streams(&mut bits, lengths))?;
        dispatch!(level, _ => self.read_escapes(&mut bits, count))?;
        input.read_bytes(bits.position.div_ceil(8))?;
        let (block_count, has_last_class) = (blocks.len(), one_counts[CLASS_COUNT - 1] > 0);
        if ELEMENTS_PER_SPARSE_CHANGE * one_counts.iter().sum::<usize>() < count {
            dispatch!(level, simd => self.deposit_flags::<_, false>(simd, block_count, has_last_class));
            input
                .read_bytes(dispatch!(level, _ => self.apply_sparse_changes(input.0, elements)))?;
        } else {
            dispatch!(level, simd => self.deposit_flags::<_, true>(simd, block_count, has_last_class));
            let raw_bits = &mut self.raw_bits.0.as_flattened_mut()[..count];
            unpack_bits(level, input, &mut self.bytes, self.masks.0.as_flattened(), raw_bits)?;
            dispatch!(level, simd => self.apply_blocks(simd, blocks));
        }
        dispatch!(level, _ => self.apply_escapes(elements))
    }

    /// Reads the flag streams, for classes with `lengths`. Returns each class's count of changes.
    #[inline(always)]
    fn read_streams(
        &mut self,
        input: &mut BitReader<'_>,
        lengths: [usize; CLASS_COUNT],
    ) -> io::Result<[usize; CLASS_COUNT]> {
        let mut one_counts = [0; CLASS_COUNT + 1];
        for (index, flags) in self.streams.iter_mut().enumerate() {
            let length = lengths.get(index).copied().unwrap_or(one_counts.iter().sum());
            one_counts[index] = flags.read_flags(&mut self.indexes, input, length)?;
        }
        Ok(one_counts.as_chunks().0[0])
    }

    #[inline(always)]
    fn read_escapes(&mut self, input: &mut BitReader<'_>, element_count: usize) -> io::Result<()> {
        let describe_range = || describe_malformed("an escape's index or value is out of range");
        let mut bits = *input;
        let count = usize::from(bits.read_gamma().ok_or_else(describe_range)? - 1);
        let indexes =
            self.indexes.0[..element_count].get_mut(..count).ok_or_else(describe_range)?;
        read_gaps(&mut bits, element_count, indexes).ok_or_else(describe_range)?;
        self.escapes.resize(count, [0; 2]);
        for (escape, &index) in self.escapes.iter_mut().zip(&*indexes) {
            *escape = [index, bits.read_gamma().ok_or_else(describe_range)?];
        }
        *input = bits;
        Ok(())
    }

    /// Fills the bitmap of changed elements. For a dense frame, it also fills that of the high bits, and
    /// clears the masks of unchanged elements.
    #[inline(always)]
    fn deposit_flags<S: Simd, const IS_DENSE: bool>(
        &mut self,
        simd: S,
        block_count: usize,
        has_last_class: bool,
    ) {
        let [mut first, mut second, mut third, mut last, mut high] =
            self.streams.each_ref().map(|flags| flags.open_reader());
        for index in 0..block_count.min(BLOCK_COUNT) {
            let classes = get_classes(self.below[index]);
            let mut changed = first.deposit_flags(simd, classes[0])
                | second.deposit_flags(simd, classes[1])
                | third.deposit_flags(simd, classes[2]);
            if has_last_class {
                changed |= last.deposit_flags(simd, classes[3]);
            }
            self.changed[index] = changed;
            if IS_DENSE {
                self.high[index] = high.deposit_flags(simd, changed);
                let masks = &mut self.masks.0[index];
                let (mask, zeros) = (u8x64::from_slice(simd, masks), u8x64::splat(simd, 0));
                mask8x64::from_bitmask(simd, changed).select(mask, zeros).store_slice(masks);
            }
        }
    }

    /// Applies each change without its escape. Returns the size of the raw bits at the start of `bytes`.
    #[inline(always)]
    fn apply_sparse_changes(&mut self, bytes: &[u8], elements: &mut [u16]) -> usize {
        let (mut bits, mut high) =
            (BitReader { bytes, position: 0 }, self.streams[CLASS_COUNT].open_reader());
        let (masks, raw_bits) = (self.masks.0.as_flattened(), self.raw_bits.0.as_flattened_mut());
        for &index in list_ones(&self.changed[..elements.len() / BLOCK_LENGTH], &mut self.indexes) {
            let index = usize::from(index) % masks.len();
            let bit_count = masks[index].count_ones();
            let value = high.read_flag() << bit_count | bits.read_bits(bit_count as usize) as u16;
            raw_bits[index] = value as u8;
            elements[index] = add_distance(elements[index], (value >> 1) + 1, value as u8);
        }
        bits.position.div_ceil(8)
    }

    /// Applies each change without its escape, so that its value fits a byte.
    #[inline(always)]
    fn apply_blocks<S: Simd>(&self, simd: S, blocks: &mut [Block<u16>]) {
        for (index, block) in blocks.iter_mut().enumerate().take(BLOCK_COUNT) {
            let masks = u8x64::from_slice(simd, &self.masks.0[index]);
            let raw_bits = u8x64::from_slice(simd, &self.raw_bits.0[index]);
            let is_high = mask8x64::from_bitmask(simd, self.high[index]);
            let values = raw_bits | (is_high.to_vector().cast_unsigned() & (masks + 1));
            // A positive change is `half + 1`, and a negative one `!half`. An unchanged mask is 0.
            let is_positive = raw_bits & 1;
            let units = ((values >> 1) ^ (is_positive - (masks & 1))).cast_signed().widen();
            let ([low, high], carries) = (load_halves(simd, block), is_positive.widen());
            (low + units.0.cast_unsigned() + carries.0).store_slice(&mut block[..32]);
            (high + units.1.cast_unsigned() + carries.1).store_slice(&mut block[32..]);
        }
    }

    #[inline(always)]
    fn apply_escapes(&self, elements: &mut [u16]) -> io::Result<()> {
        let [masks, raw_bits] = [&self.masks, &self.raw_bits].map(|bytes| bytes.0.as_flattened());
        for &[index, escape] in &self.escapes {
            let index = usize::from(index) % masks.len();
            if self.changed[index / BLOCK_LENGTH] >> (index % BLOCK_LENGTH) & 1 == 0 {
                let cause = format!("element {index} has an escape, but is unchanged");
                return Err(describe_malformed(cause));
            }
            let distance = escape << masks[index].count_ones();
            elements[index] = add_distance(elements[index], distance, raw_bits[index]);
        }
        Ok(())
    }
}
