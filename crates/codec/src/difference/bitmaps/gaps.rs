//! Ascending indexes as the Rice codes of their gaps. All low parts come before all high parts, so that
//! no read waits for the length of another.

use crate::bit_stream::{BitReader, BitWriter, MAX_FIELD_LENGTH, keep_low_bits};

/// Returns the length of a low part, for `count` indexes below `length`.
#[inline(always)]
fn count_low_bits(count: usize, length: usize) -> usize {
    ((7 * (length - count) / (8 * count.max(1))) | 1).ilog2() as usize
}

#[inline(always)]
pub(super) fn write_gaps(indexes: &[u16], length: usize, output: &mut BitWriter<'_>) {
    let bit_count = count_low_bits(indexes.len(), length);
    let gaps = indexes.iter().scan(0, |next_index, &index| {
        Some(usize::from(index - std::mem::replace(next_index, index + 1)))
    });
    for gap in gaps.clone() {
        output.write_bits(keep_low_bits(gap as u64, bit_count), bit_count);
    }
    for gap in gaps {
        output.write_unary(gap >> bit_count);
    }
}

/// Fills `indexes`, of which there are at most `length`. Returns `None` unless all are below `length`.
#[inline(always)]
pub(super) fn read_gaps(
    input: &mut BitReader<'_>,
    length: usize,
    indexes: &mut [u16],
) -> Option<()> {
    let (count, bit_count) = (indexes.len(), count_low_bits(indexes.len(), length));
    let mut high_parts = BitReader { position: input.position + count * bit_count, ..*input };
    let (mut bits, mut low_sum) = (*input, 0);
    for group in indexes.chunks_mut(MAX_FIELD_LENGTH / 14) {
        let mut low_parts = bits.read_bits(group.len() * bit_count);
        for index in group {
            low_sum += keep_low_bits(low_parts, bit_count) as usize + 1;
            low_parts >>= bit_count;
            *index = (low_sum - 1) as u16;
        }
    }
    // The zeros before a one are the sum of the high parts so far.
    let (start, mut gap_count, mut high_sum) = (high_parts.position, 0, 0);
    while gap_count < count {
        let offset = high_parts.position - start;
        let mut word = high_parts.read_bits(MAX_FIELD_LENGTH);
        if (offset - gap_count) << bit_count >= length {
            return None;
        }
        let end = count.min(gap_count + word.count_ones() as usize);
        for (ones_before, index) in (gap_count..).zip(&mut indexes[gap_count..end]) {
            high_sum = offset + word.trailing_zeros() as usize - ones_before;
            word &= word - 1;
            *index = index.wrapping_add((high_sum << bit_count) as u16);
        }
        gap_count = end;
    }
    input.position = start + high_sum + count;
    // The last index is the largest, so if it is in range, none has wrapped.
    ((high_sum << bit_count) + low_sum <= length).then_some(())
}
