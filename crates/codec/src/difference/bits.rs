//! Packs the bits of each byte that a mask selects, from the least significant bit on.

use fearless_simd::Level;

/// The bits of 8 bytes and a position within a byte must fit 64 bits.
pub(super) const MAX_BIT_COUNT: u16 = 7;
/// Packed bits are read up to 64 bytes at a time, so their buffer has this many to spare.
pub(super) const PADDING_SIZE: usize = 64;

/// `copy_from_slice` may become a call here, which takes longer than the loop around it.
#[inline(always)]
pub(super) fn store_word(bytes: &mut [u8], offset: usize, word: u64) {
    bytes[offset..offset + 8].as_chunks_mut().0[0] = word.to_le_bytes();
}

fn extract_bits(value: u64, mask: u64) -> u64 {
    let fields = value.to_be_bytes().into_iter().zip(mask.to_be_bytes());
    fields.fold(0, |bits, (byte, mask)| bits << mask.count_ones() | u64::from(byte & mask))
}

fn deposit_bits(mut bits: u64, mask: u64) -> u64 {
    u64::from_le_bytes(mask.to_le_bytes().map(|mask| {
        let byte = bits as u8 & mask;
        bits >>= mask.count_ones();
        byte
    }))
}

#[inline(always)]
fn pack_with(
    extract: impl Fn(u64, u64) -> u64,
    values: &[u8],
    masks: &[u8],
    packed: &mut [u8],
) -> usize {
    let (mut pending, mut position) = (0u64, 0);
    for (&value, &mask) in values.as_chunks().0.iter().zip(masks.as_chunks().0) {
        let mask = u64::from_le_bytes(mask);
        pending |= extract(u64::from_le_bytes(value), mask) << (position % 8);
        store_word(packed, position / 8, pending);
        let end = position + mask.count_ones() as usize;
        pending >>= (end / 8 - position / 8) * 8;
        position = end;
    }
    position.div_ceil(8)
}

#[inline(always)]
fn unpack_with(
    deposit: impl Fn(u64, u64) -> u64,
    packed: &[u8],
    masks: &[u8],
    values: &mut [u8],
) -> usize {
    let mut position = 0;
    for (value, &mask) in values.as_chunks_mut().0.iter_mut().zip(masks.as_chunks().0) {
        let mask = u64::from_le_bytes(mask);
        let bits = u64::from_le_bytes(packed[position / 8..][..8].as_chunks().0[0]);
        *value = deposit(bits >> (position % 8), mask).to_le_bytes();
        position += mask.count_ones() as usize;
    }
    position.div_ceil(8)
}

/// Returns the size of the packed bits. `packed` has room for `values` and [`PADDING_SIZE`].
pub(super) fn pack_bits(level: Level, values: &[u8], masks: &[u8], packed: &mut [u8]) -> usize {
    #[cfg(target_arch = "x86_64")]
    if level.as_avx2().is_some() {
        #[target_feature(enable = "bmi2,popcnt")]
        fn pack_with_bmi2(values: &[u8], masks: &[u8], packed: &mut [u8]) -> usize {
            pack_with(
                |value, mask| std::arch::x86_64::_pext_u64(value, mask),
                values,
                masks,
                packed,
            )
        }
        // SAFETY: that level includes BMI2 and POPCNT.
        return unsafe { pack_with_bmi2(values, masks, packed) };
    }
    fearless_simd::dispatch!(level, _ => pack_with(extract_bits, values, masks, packed))
}

/// Unpacks 64 values at a time, each 8 of them in a 64-bit lane.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512bw,avx512dq,avx512vbmi,avx512bitalg")]
fn unpack_with_avx512(packed: &[u8], masks: &[u8], values: &mut [u8]) -> usize {
    use std::arch::x86_64::*;

    use bytemuck::{cast, pod_read_unaligned};

    let (zeros, ones) = (_mm512_setzero_si512(), _mm512_set1_epi8(1));
    let byte_offsets = _mm512_set1_epi64(0x0706_0504_0302_0100);
    let mut position = 0;
    for (values, masks) in values.as_chunks_mut::<64>().0.iter_mut().zip(masks.as_chunks::<64>().0)
    {
        let masks: __m512i = cast(*masks);
        let bit_counts = _mm512_popcnt_epi8(masks);
        // The product is each lane's running sum of its bytes, which is at most 56.
        let field_ends = _mm512_mullo_epi64(bit_counts, ones);
        let lane_sizes = _mm512_srli_epi64::<56>(field_ends);
        let mut lane_ends =
            _mm512_add_epi64(lane_sizes, _mm512_alignr_epi64::<7>(lane_sizes, zeros));
        lane_ends = _mm512_add_epi64(lane_ends, _mm512_alignr_epi64::<6>(lane_ends, zeros));
        lane_ends = _mm512_add_epi64(lane_ends, _mm512_alignr_epi64::<4>(lane_ends, zeros));
        let first_bit = _mm512_set1_epi64((position % 8) as i64);
        let lane_starts = _mm512_add_epi64(_mm512_sub_epi64(lane_ends, lane_sizes), first_bit);
        // Each lane gets the 8 bytes from the one with its first bit on.
        let first_bytes = _mm512_multishift_epi64_epi8(_mm512_set1_epi8(3), lane_starts);
        let window = pod_read_unaligned(&packed[position / 8..][..64]);
        let lanes = _mm512_permutexvar_epi8(_mm512_add_epi8(first_bytes, byte_offsets), window);
        let lanes = _mm512_srlv_epi64(lanes, _mm512_and_si512(lane_starts, _mm512_set1_epi64(7)));
        let fields = _mm512_multishift_epi64_epi8(_mm512_sub_epi8(field_ends, bit_counts), lanes);
        *values = cast(_mm512_and_si512(fields, masks));
        position += cast::<_, [usize; 8]>(lane_ends)[7];
    }
    position.div_ceil(8)
}

/// Reverses [`pack_bits`] for a multiple of 64 values, and returns the size that it read.
pub(super) fn unpack_bits(level: Level, packed: &[u8], masks: &[u8], values: &mut [u8]) -> usize {
    #[cfg(target_arch = "x86_64")]
    if level.as_avx512().is_some() {
        // SAFETY: that level includes every AVX-512 extension of Ice Lake.
        return unsafe { unpack_with_avx512(packed, masks, values) };
    }
    #[cfg(target_arch = "x86_64")]
    if level.as_avx2().is_some() {
        #[target_feature(enable = "bmi2,popcnt")]
        fn unpack_with_bmi2(packed: &[u8], masks: &[u8], values: &mut [u8]) -> usize {
            unpack_with(
                |bits, mask| std::arch::x86_64::_pdep_u64(bits, mask),
                packed,
                masks,
                values,
            )
        }
        // SAFETY: that level includes BMI2 and POPCNT.
        return unsafe { unpack_with_bmi2(packed, masks, values) };
    }
    fearless_simd::dispatch!(level, _ => unpack_with(deposit_bits, packed, masks, values))
}
