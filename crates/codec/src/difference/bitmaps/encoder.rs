//! Writes the bitmaps of a frame's residuals.

use fearless_simd::{Level, dispatch, mask8x64, prelude::*, u8x64};
use mergemesh_tensor::FloatDtype;

use super::{
    BLOCK_COUNT, BLOCK_LENGTH, BitmapCoder, Block, Parameters, gaps::write_gaps, get_classes,
    list_ones, load_halves, parameters::Sample,
};
use crate::{bit_stream::BitWriter, difference::bits::pack_bits};

/// Bounds the bytes before the raw bits: two Tunstall words and an escape for each element.
const MAX_SIZE_PER_ELEMENT: usize = 8;

impl BitmapCoder {
    /// Replaces `elements` with their residuals from `references`, and appends those. The length of both
    /// is a multiple of [`BLOCK_LENGTH`], within a frame.
    pub fn write_residuals(
        &mut self,
        level: Level,
        dtype: FloatDtype,
        references: &[u16],
        elements: &mut [u16],
        output: &mut Vec<u8>,
    ) {
        let (count, references, residuals) =
            (elements.len(), references.as_chunks().0, elements.as_chunks_mut().0);
        let parameters = dispatch!(level, simd => {
            let parameters = self.find_changes(simd, dtype, references, residuals);
            self.classify_elements(simd, parameters, references);
            parameters
        });
        dispatch!(level, simd => self.split_residuals(simd, residuals));
        let size = dispatch!(level, simd => self.write_streams(simd, parameters, residuals));
        output.extend_from_slice(self.bytes.ensure_length(size));
        let fields = [&self.raw_bits, &self.masks].map(|bytes| &bytes.0.as_flattened()[..count]);
        pack_bits(level, fields, &mut self.bytes, output);
    }

    /// Fills the residuals and the bitmap of changed elements, and selects the parameters by the first of each block.
    #[inline(always)]
    fn find_changes<S: Simd>(
        &mut self,
        simd: S,
        dtype: FloatDtype,
        references: &[Block<u16>],
        residuals: &mut [Block<u16>],
    ) -> Parameters {
        let (mut sample, mut count) = ([[0; 2]; BLOCK_COUNT], 0);
        for ((references, residuals), changed) in
            references.iter().zip(&mut *residuals).zip(&mut self.changed)
        {
            let (elements, origins) = (load_halves(simd, residuals), load_halves(simd, references));
            let (low, high) = (elements[0] - origins[0], elements[1] - origins[1]);
            (low << 1 ^ (low.cast_signed() >> 15).cast_unsigned())
                .store_slice(&mut residuals[..32]);
            (high << 1 ^ (high.cast_signed() >> 15).cast_unsigned())
                .store_slice(&mut residuals[32..]);
            *changed = !low.simd_eq(0).narrow(high.simd_eq(0)).to_bitmask();
            let index = changed.trailing_zeros() as usize % BLOCK_LENGTH;
            sample[count % BLOCK_COUNT] = [references[index], residuals[index]];
            count += usize::from(*changed != 0);
        }
        let changed = self.changed[..residuals.len()].iter();
        let changed_count = changed.map(|word| word.count_ones() as usize).sum();
        let sample = Sample { elements: &sample[..count], changed_count };
        Parameters::select(simd, dtype, references, sample)
    }

    /// Fills the raw bits and the bitmaps of the bits above them, and clears the masks of unchanged elements.
    #[inline(always)]
    fn split_residuals<S: Simd>(&mut self, simd: S, residuals: &[Block<u16>]) {
        for (index, residuals) in residuals.iter().enumerate().take(BLOCK_COUNT) {
            let [low, high] = load_halves(simd, residuals);
            let (low, high) = (low - 1, high - 1);
            let (masks, changed) = (&mut self.masks.0[index], self.changed[index]);
            let mask = u8x64::from_slice(simd, masks);
            let raw_bits = low.narrow(high);
            self.high[index] = changed & !(raw_bits & (mask + 1)).simd_eq(0).to_bitmask();
            // Half of a value exceeds the mask only if it has bits above the high one.
            let halves = (low >> 1).cast_signed().min(255).cast_unsigned();
            let halves = halves.relaxed_narrow((high >> 1).cast_signed().min(255).cast_unsigned());
            self.escaped[index] = changed & !halves.saturating_sub(mask).simd_eq(0).to_bitmask();
            raw_bits.store_slice(&mut self.raw_bits.0[index]);
            let is_changed = mask8x64::from_bitmask(simd, changed);
            is_changed.select(mask, u8x64::splat(simd, 0)).store_slice(masks);
        }
    }

    /// Writes everything before the raw bits to the start of `self.bytes`, and returns its size.
    #[inline(always)]
    fn write_streams<S: Simd>(
        &mut self,
        simd: S,
        parameters: Parameters,
        residuals: &[Block<u16>],
    ) -> usize {
        let Self { below, indexes, .. } = self;
        let [changed, high, escaped] =
            [&self.changed, &self.high, &self.escaped].map(|bitmap| &bitmap[..residuals.len()]);
        let size = (residuals.len() + 1) * BLOCK_LENGTH * MAX_SIZE_PER_ELEMENT;
        let mut output = BitWriter::new(self.bytes.ensure_length(size));
        parameters.write_fields(&mut output);
        // With a variable class, the loop would select it in memory.
        let [first, second, third, last, high_flags] = &mut self.streams;
        first.extract_flags(simd, changed, |index| get_classes(below[index])[0]);
        second.extract_flags(simd, changed, |index| get_classes(below[index])[1]);
        third.extract_flags(simd, changed, |index| get_classes(below[index])[2]);
        last.extract_flags(simd, changed, |index| get_classes(below[index])[3]);
        high_flags.extract_flags(simd, high, |index| changed[index]);
        for flags in &mut self.streams {
            flags.write_flags(indexes, &mut output);
        }
        let (residuals, masks) = (residuals.as_flattened(), self.masks.0.as_flattened());
        let indexes = list_ones(escaped, indexes);
        output.write_gamma(indexes.len() as u16 + 1);
        write_gaps(indexes, residuals.len(), &mut output);
        for index in indexes.iter().map(|&index| usize::from(index)) {
            output.write_gamma((residuals[index] - 1) >> masks[index].count_ones() >> 1);
        }
        output.position.div_ceil(8)
    }
}
