//! Sets of quads. A quad is four consecutive elements, whose sums are adjacent in memory: those of
//! `ties` usually fill one cache line. It is the unit in which an update skips unchanged elements.

use fearless_simd::{prelude::*, u16x8};

pub(super) const QUAD_LENGTH: usize = 4;
/// The elements of the 16 quads in one word of a bitmap.
pub(super) const WORD_LENGTH: usize = 64;
/// Values are decoded and summed in batches that stay in the L1 cache.
pub(super) const BATCH_LENGTH: usize = 4096;
const MAX_QUAD_COUNT: usize = BATCH_LENGTH / QUAD_LENGTH;
/// How many quads of a list are prefetched ahead, which covers the latency of memory.
pub(super) const PREFETCHED_QUAD_COUNT: usize = 32;

/// The indexes of the set bits of each byte.
static BIT_INDEXES: [[u16; 8]; 256] = {
    let (mut table, mut byte) = ([[0; 8]; 256], 0);
    while byte < 256 {
        let (mut bits, mut count) = (byte as u8, 0);
        while bits != 0 {
            table[byte][count] = bits.trailing_zeros() as u16;
            (bits, count) = (bits & (bits - 1), count + 1);
        }
        byte += 1;
    }
    table
};

/// A batch of one delta, padded with zeros to a multiple of [`WORD_LENGTH`].
#[derive(Clone, Copy)]
pub(super) struct TrimmedValues<'a> {
    pub values: &'a [f32],
    /// Exactly the values of a larger magnitude are kept and have a term that is not zero.
    pub largest_dropped: f32,
}

/// The ascending indexes of some quads of a batch.
pub(super) struct QuadList {
    /// The entries past `length` are arbitrary, except that the first one repeats the last index.
    indexes: [u16; MAX_QUAD_COUNT + PREFETCHED_QUAD_COUNT],
    length: usize,
}

impl Default for QuadList {
    fn default() -> Self {
        Self { indexes: [0; _], length: 0 }
    }
}

impl QuadList {
    /// Replaces the list with the quads of `bitmap`.
    #[inline(always)]
    pub fn list_bitmap<S: Simd>(&mut self, simd: S, bitmap: &[u16]) {
        let (mut length, mut first_index) = (0, u16x8::splat(simd, 0));
        for &byte in bytemuck::cast_slice::<u16, u8>(bitmap) {
            let indexes = u16x8::load_array(simd, BIT_INDEXES[usize::from(byte)]) + first_index;
            indexes.store_slice(&mut self.indexes[length..length + 8]);
            length += byte.count_ones() as usize;
            first_index += 8;
        }
        self.indexes[length] = self.indexes[length.saturating_sub(1)];
        self.length = length;
    }

    #[inline(always)]
    pub fn get_indexes(&self) -> &[u16] {
        &self.indexes[..self.length]
    }

    /// The last pair of an odd count has one index twice.
    #[inline(always)]
    pub fn get_pairs(&self) -> &[[u16; 2]] {
        self.indexes[..self.length + 1].as_chunks().0
    }

    /// Returns the index to prefetch while that at `position` is processed. It may be out of range.
    #[inline(always)]
    pub fn get_prefetched_index(&self, position: usize) -> u16 {
        self.indexes[position % MAX_QUAD_COUNT + PREFETCHED_QUAD_COUNT]
    }
}

/// Fills `bitmap` with the quads where one delta keeps a value, or where two keep different ones.
#[inline(always)]
pub(super) fn find_changed_quads<S: Simd, const COUNT: usize>(
    simd: S,
    deltas: [TrimmedValues<'_>; COUNT],
    bitmap: &mut [u16],
) {
    let (first, last) = (deltas[0], deltas[COUNT - 1]);
    let first_blocks = first.values.as_chunks::<WORD_LENGTH>().0;
    let last_blocks = last.values.as_chunks::<WORD_LENGTH>().0;
    for (index, word) in bitmap.iter_mut().enumerate() {
        let mut equal_bits = 0;
        for vector_index in 0..WORD_LENGTH / S::f32s::LEN {
            let start = vector_index * S::f32s::LEN;
            let first_values =
                trim_values(simd, &first_blocks[index][start..], first.largest_dropped);
            let last_values = match COUNT {
                1 => S::i32s::splat(simd, 0),
                _ => trim_values(simd, &last_blocks[index][start..], last.largest_dropped),
            };
            equal_bits |= first_values.simd_eq(last_values).to_bitmask() << start;
        }
        *word = collect_nibbles(!equal_bits);
    }
}

/// Returns the bits of the first vector of `values`, with zeros for those that are dropped.
#[inline(always)]
fn trim_values<S: Simd>(simd: S, values: &[f32], largest_dropped: f32) -> S::i32s {
    let bits: S::i32s = S::f32s::from_slice(simd, &values[..S::f32s::LEN]).bitcast();
    (bits & i32::MAX).simd_gt(largest_dropped.to_bits() as i32).to_vector() & bits
}

/// Returns a bit for each nibble of `bits` that is not zero.
#[inline(always)]
fn collect_nibbles(bits: u64) -> u16 {
    let bits = bits | bits >> 2;
    let bits = (bits | bits >> 1) & 0x1111_1111_1111_1111;
    // Each product moves four bits or nibbles side by side, and no two partial products overlap.
    let bits = bits.wrapping_mul(0x1248) >> 12 & 0x000f_000f_000f_000f;
    (bits.wrapping_mul(0x0001_0010_0100_1000) >> 48) as u16
}

#[inline(always)]
pub(super) fn prefetch_line<T>(_address: *const T) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 CPU has SSE, and a prefetch of any address has no visible effect.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(_address.cast()) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_set_of_nibbles_is_collected() {
        for (expected, nibble) in (0..=u16::MAX).flat_map(|it| [1, 2, 4, 8, 15].map(|n| (it, n))) {
            let indexes = (0..16).filter(|index| expected >> index & 1 == 1);
            assert_eq!(
                collect_nibbles(indexes.map(|it| nibble << (4 * it)).sum::<u64>()),
                expected
            );
        }
    }
}
