//! Codes a section of 16-bit floats as a list of its changes, so that the time follows their count.
//!
//! A change is the gap from the one before, and the difference of the element's bits. An update's size
//! hardly depends on the weight, so the reference's exponent is the context of that difference.

use std::io;

use fearless_simd::{Level, dispatch, u16x32};
use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::FloatDtype;

use super::{
    ans::{
        MAX_CONTEXT_COUNT, MAX_NUMBER_BIT_COUNT, MAX_OVERHEAD_SIZE, NumberDecoder, NumberEncoder,
        NumberSink, SYMBOL_COUNT, compute_symbol,
    },
    bitmap::{get_bitmap_size, mark_changes},
};
use crate::{
    FRAME_LENGTH,
    bit_stream::{BitReader, BitWriter},
    error::describe_malformed,
    fields::{Input, write_count},
    ones::{Indexes, list_ones},
};

/// With more changes than one in this many elements, a bitmap is faster and under 5% larger.
const MIN_ELEMENTS_PER_CHANGE: usize = 6;
/// A context with fewer changes does not pay for its table.
const MIN_CHANGES_PER_CONTEXT: usize = 256;
/// The changes whose median exponent is the middle of the contexts.
const SAMPLE_COUNT: usize = 63;
/// The count of contexts, and whether the differences have a sign.
const GAP_FORMAT: (usize, bool) = (1, false);
/// The low bits of an element that belong to no exponent, in either dtype.
const UNUSED_BIT_COUNT: usize = 7;

type Element = [u8; 2];

/// Consecutive exponents, of which the first and the last also stand for those beyond them.
#[derive(Clone, Copy)]
struct Contexts {
    mantissa_bit_count: u32,
    min_exponent: u8,
    count: usize,
}

impl Contexts {
    fn new(dtype: FloatDtype, change_count: usize, min_exponent: u8) -> Self {
        let mantissa_bit_count = if dtype == FloatDtype::F16 { 10 } else { 7 };
        let count = (change_count / MIN_CHANGES_PER_CONTEXT).clamp(1, MAX_CONTEXT_COUNT);
        Self { mantissa_bit_count, min_exponent, count }
    }

    /// `references` are the old values of the changed elements, of which there is at least one.
    #[inline(always)]
    fn select(dtype: FloatDtype, references: &[u16]) -> Self {
        let contexts = Self::new(dtype, references.len(), 0);
        let mut exponents: [_; SAMPLE_COUNT] = std::array::from_fn(|index| {
            contexts.get_exponent(references[index * references.len() / SAMPLE_COUNT]) as u8
        });
        let median = *exponents.select_nth_unstable(SAMPLE_COUNT / 2).1;
        Self { min_exponent: median.saturating_sub((5 * contexts.count / 8) as u8), ..contexts }
    }

    #[inline(always)]
    fn get_exponent(self, reference: u16) -> u16 {
        (reference & 0x7fff) >> self.mantissa_bit_count
    }

    #[inline(always)]
    fn get_context(self, reference: u16) -> u16 {
        let height = self.get_exponent(reference).saturating_sub(self.min_exponent.into());
        height.min(self.count as u16 - 1)
    }
}

#[derive(Default)]
pub(super) struct ListEncoder {
    bitmap: AlignedBuffer,
    frame_indexes: Box<Indexes>,
    indexes: AlignedBuffer,
    /// The tokens and the low bits of the differences, and those of the gaps.
    fields: [AlignedBuffer; 4],
    numbers: Box<[NumberEncoder; 2]>,
    bytes: AlignedBuffer,
}

impl ListEncoder {
    /// Appends the list and returns true, unless too many elements differ. At least one does.
    pub fn write_section(
        &mut self,
        level: Level,
        dtype: FloatDtype,
        [reference, target]: [&[u8]; 2],
        output: &mut Vec<u8>,
    ) -> bool {
        let [references, targets]: [&[Element]; 2] = [reference, target].map(|it| it.as_chunks().0);
        let bitmap = self.bitmap.ensure_length::<u64>(targets.len().div_ceil(64));
        let mask_size = get_bitmap_size(target.len(), size_of::<Element>());
        let (masks, padding) = bytemuck::cast_slice_mut(bitmap).split_at_mut(mask_size);
        padding.fill(0);
        dispatch!(level, simd => mark_changes::<_, u16x32<_>>(simd, reference, target, masks));
        let count = dispatch!(level, _ => {
            bitmap.iter().map(|word| word.count_ones() as usize).sum::<usize>()
        });
        if count > targets.len() / MIN_ELEMENTS_PER_CHANGE {
            return false;
        }
        // The first gap is from index -1.
        let indexes = self.indexes.ensure_length::<u32>(1 + count);
        indexes[0] = u32::MAX;
        let [tokens, differences, gap_tokens, gaps] =
            self.fields.each_mut().map(|buffer| buffer.ensure_length::<u16>(count));
        dispatch!(level, _ => {
            let (frames, mut end) = (bitmap.chunks(FRAME_LENGTH as usize / 64), 1);
            for (start, frame) in (0..).step_by(FRAME_LENGTH as usize).zip(frames) {
                let offsets = list_ones(frame, &mut self.frame_indexes);
                for (index, &offset) in indexes[end..].iter_mut().zip(offsets) {
                    *index = start + u32::from(offset);
                }
                end += offsets.len();
            }
            for ((old, new), &index) in tokens.iter_mut().zip(&mut *differences).zip(&indexes[1..]) {
                *old = u16::from_le_bytes(references[index as usize]);
                *new = u16::from_le_bytes(targets[index as usize]);
            }
        });
        let contexts = dispatch!(level, _ => {
            let contexts = Contexts::select(dtype, tokens);
            for (token, field) in tokens.iter_mut().zip(&mut *differences) {
                let difference = field.wrapping_sub(*token) as i16;
                let symbol = compute_symbol(difference.unsigned_abs().into()) as u16;
                *token = contexts.get_context(*token) * SYMBOL_COUNT as u16 + symbol;
                *field = difference.unsigned_abs() << 1 | u16::from(difference < 0);
            }
            let pairs = indexes.iter().zip(&indexes[1..]);
            for ((token, field), (&previous, &index)) in gap_tokens.iter_mut().zip(&mut *gaps).zip(pairs) {
                let gap = index.wrapping_sub(previous);
                (*token, *field) = (compute_symbol(gap) as u16, gap as u16);
            }
            contexts
        });
        let bytes =
            self.bytes.ensure_length(2 * (MAX_OVERHEAD_SIZE + count * MAX_NUMBER_BIT_COUNT / 8));
        let [difference_encoder, gap_encoder] = &mut *self.numbers;
        let bit_count = dispatch!(level, _ => {
            let mut bits = BitWriter::new(bytes);
            difference_encoder.write_tables(tokens, (contexts.count, true), &mut bits);
            gap_encoder.write_tables(gap_tokens, GAP_FORMAT, &mut bits);
            difference_encoder.write_numbers(tokens, differences, &mut bits);
            gap_encoder.write_numbers(gap_tokens, gaps, &mut bits);
            bits.position
        });
        write_count(count, output);
        output.push(contexts.min_exponent);
        output.extend((bit_count as u32).to_le_bytes());
        output.extend_from_slice(&bytes[..bit_count.div_ceil(8)]);
        true
    }
}

/// Turns gaps into indexes.
struct GapSink {
    /// The sum of the gaps, which is one more than the last index.
    end: u64,
}

impl NumberSink for GapSink {
    type Item = u32;

    #[inline(always)]
    fn get_context(&self, _: &u32) -> usize {
        0
    }

    #[inline(always)]
    fn accept_number(&mut self, index: &mut u32, gap: u32) {
        self.end += u64::from(gap);
        *index = (self.end - 1) as u32;
    }
}

/// Adds a difference to the element at each index.
struct DifferenceSink<'a> {
    elements: &'a mut [Element],
    /// By an element's high bits.
    contexts: &'a [u8; 1 << (16 - UNUSED_BIT_COUNT)],
}

impl NumberSink for DifferenceSink<'_> {
    type Item = u32;

    #[inline(always)]
    fn get_context(&self, &index: &u32) -> usize {
        let element = u16::from_le_bytes(self.elements[index as usize]);
        self.contexts[usize::from(element >> UNUSED_BIT_COUNT)].into()
    }

    #[inline(always)]
    fn accept_number(&mut self, &mut index: &mut u32, number: u32) {
        let (element, sign) = (&mut self.elements[index as usize], (number & 1).wrapping_neg());
        let difference = (number >> 1 ^ sign).wrapping_sub(sign) as u16;
        *element = u16::from_le_bytes(*element).wrapping_add(difference).to_le_bytes();
    }
}

#[derive(Default)]
pub(super) struct ListDecoder {
    indexes: AlignedBuffer,
    numbers: Box<[NumberDecoder; 2]>,
}

impl ListDecoder {
    /// Applies what [`ListEncoder::write_section`] wrote to `section`, which has the reference.
    pub fn read_section(
        &mut self,
        level: Level,
        dtype: FloatDtype,
        input: &mut Input<'_>,
        section: &mut [u8],
    ) -> io::Result<()> {
        let elements: &mut [Element] = section.as_chunks_mut().0;
        let count = input.read_count("count of changes", elements.len())?;
        let contexts = Contexts::new(dtype, count, input.read_array::<1>()?[0]);
        let bit_count = u32::from_le_bytes(input.read_array()?) as usize;
        let mut bits = BitReader { bytes: input.read_bytes(bit_count.div_ceil(8))?, position: 0 };
        let [difference_decoder, gap_decoder] = &mut *self.numbers;
        (difference_decoder.read_tables(&mut bits, (contexts.count, true)))
            .and_then(|()| gap_decoder.read_tables(&mut bits, GAP_FORMAT))
            .ok_or_else(|| describe_malformed("the weight of a symbol is out of range"))?;
        let tables_end = std::mem::replace(&mut bits.position, bit_count);

        let indexes = self.indexes.ensure_length::<u32>(count);
        let GapSink { end } = dispatch!(level, _ => {
            let mut sink = GapSink { end: 0 };
            gap_decoder.read_numbers(&mut bits, indexes, &mut sink);
            sink
        });
        if end > elements.len() as u64 {
            let cause = format!("it changes element {} of {}", end - 1, elements.len());
            return Err(describe_malformed(cause));
        }
        dispatch!(level, _ => {
            let contexts = std::array::from_fn(|index| {
                contexts.get_context((index << UNUSED_BIT_COUNT) as u16) as u8
            });
            let mut sink = DifferenceSink { elements, contexts: &contexts };
            difference_decoder.read_numbers(&mut bits, indexes, &mut sink);
        });
        if bits.position != tables_end {
            return Err(describe_malformed(format!("{count} changes don't take {bit_count} bits")));
        }
        Ok(())
    }
}
