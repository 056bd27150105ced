//! Packs the bits of each byte that a mask selects, from the least significant bit on.

use std::io;

use fearless_simd::Level;
use mergemesh_merge::AlignedBuffer;

use crate::{bit_stream::store_word, fields::Input};

/// The bits of 8 bytes and a position within a byte must fit 64 bits.
pub(super) const MAX_BIT_COUNT: u16 = 7;
/// Packed bits are read up to 64 bytes at a time, so their buffer has this many to spare.
const PADDING_SIZE: usize = 64;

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

/// The bits that one unaligned word has, from any position within its first byte on.
const WORD_BIT_COUNT: usize = 56;

/// Returns `bytes` as groups of `N` words.
#[inline(always)]
fn as_groups<const N: usize>(bytes: &[u8]) -> &[[[u8; 8]; N]] {
    bytes.as_chunks().0.as_chunks().0
}

/// Packs `N` words with one store, unless they have too many bits.
#[inline(always)]
fn pack_with<const N: usize>(
    extract: impl Fn(u64, u64) -> u64,
    values: &[u8],
    masks: &[u8],
    packed: &mut [u8],
) -> usize {
    let (mut pending, mut position) = (0u64, 0);
    let mut append_bits = |bits: u64, count: usize| {
        pending |= bits << (position % 8);
        store_word(packed, position / 8, pending);
        pending >>= (position % 8 + count) & !7;
        position += count;
    };
    for (values, masks) in as_groups::<N>(values).iter().zip(as_groups::<N>(masks)) {
        let extract_field = |index: usize| {
            let mask = u64::from_le_bytes(masks[index]);
            (extract(u64::from_le_bytes(values[index]), mask), mask.count_ones() as usize)
        };
        let (mut bits, mut count) = (0u64, 0);
        for index in 0..N {
            let (field, length) = extract_field(index);
            bits |= field.wrapping_shl(count as u32);
            count += length;
        }
        if count <= WORD_BIT_COUNT {
            append_bits(bits, count);
            continue;
        }
        for index in 0..N {
            let (field, length) = extract_field(index);
            append_bits(field, length);
        }
    }
    position.div_ceil(8)
}

/// Unpacks `N` words from one load, unless they have too many bits.
#[inline(always)]
#[expect(clippy::needless_range_loop, reason = "without LTO, an iterator adapter is not inlined")]
fn unpack_with<const N: usize>(
    deposit: impl Fn(u64, u64) -> u64,
    packed: &[u8],
    masks: &[u8],
    values: &mut [u8],
) -> usize {
    let blocks = values.as_chunks_mut::<8>().0.as_chunks_mut::<8>().0;
    let (mut position, masks) = (0, &as_groups::<8>(masks)[..blocks.len()]);
    for block_index in 0..blocks.len() {
        let (values, masks) = (&mut blocks[block_index], &masks[block_index]);
        let load_mask = |index: usize| u64::from_le_bytes(masks[index]);
        // One bounds check serves the block, which has at most 56 bytes.
        let (window, mut offset) = (&packed[position / 8..][..PADDING_SIZE + 8], position % 8);
        let load_bits = |offset: usize| {
            let bytes = &window[offset / 8 % PADDING_SIZE..][..8];
            u64::from_le_bytes(bytes.as_chunks().0[0]) >> (offset % 8)
        };
        for group in 0..8 / N {
            let (bits, mut count) = (load_bits(offset), 0);
            for index in N * group..N * group + N {
                values[index] = deposit(bits.wrapping_shr(count), load_mask(index)).to_le_bytes();
                count += load_mask(index).count_ones();
            }
            if N == 1 || count as usize <= WORD_BIT_COUNT {
                offset += count as usize;
                continue;
            }
            for index in N * group..N * group + N {
                values[index] = deposit(load_bits(offset), load_mask(index)).to_le_bytes();
                offset += load_mask(index).count_ones() as usize;
            }
        }
        position = position / 8 * 8 + offset;
    }
    position.div_ceil(8)
}

/// Calls `function::<N>` with the most words that nearly always share a load or a store, for `size`
/// packed bytes of `count` values.
macro_rules! call_with_group {
    ($size:expr, $count:expr, $function:ident($($argument:expr),*)) => {
        match 64 * $size / $count.max(1) {
            0..=4 => $function::<8>($($argument),*),
            5..=9 => $function::<4>($($argument),*),
            10..=22 => $function::<2>($($argument),*),
            _ => $function::<1>($($argument),*),
        }
    };
}

/// Appends the packed bits of a multiple of 64 values. `buffer` is only a buffer.
pub(super) fn pack_bits(
    level: Level,
    [values, masks]: [&[u8]; 2],
    buffer: &mut AlignedBuffer,
    output: &mut Vec<u8>,
) {
    let packed = buffer.ensure_length(values.len() + PADDING_SIZE);
    let size = 'size: {
        #[cfg(target_arch = "x86_64")]
        if level.as_avx2().is_some() {
            #[target_feature(enable = "bmi2,popcnt")]
            fn pack_with_bmi2(values: &[u8], masks: &[u8], packed: &mut [u8]) -> usize {
                let extract = |value, mask| std::arch::x86_64::_pext_u64(value, mask);
                let mut size = 0;
                for masks in masks.as_chunks::<512>().0 {
                    size += 8 * u64::from_le_bytes(masks.as_chunks().0[0]).count_ones() as usize;
                }
                call_with_group!(size, values.len(), pack_with(extract, values, masks, packed))
            }
            // SAFETY: that level includes BMI2 and POPCNT.
            break 'size unsafe { pack_with_bmi2(values, masks, packed) };
        }
        fearless_simd::dispatch!(level, _ => pack_with::<1>(extract_bits, values, masks, packed))
    };
    output.extend_from_slice(&packed[..size]);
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

/// Returns the size that it read of `packed`, which is about `expected_size`.
fn unpack_padded_bits(
    level: Level,
    (packed, expected_size): (&[u8], usize),
    masks: &[u8],
    values: &mut [u8],
) -> usize {
    #[cfg(target_arch = "x86_64")]
    if level.as_avx512().is_some() {
        // SAFETY: that level includes every AVX-512 extension of Ice Lake.
        return unsafe { unpack_with_avx512(packed, masks, values) };
    }
    #[cfg(target_arch = "x86_64")]
    if level.as_avx2().is_some() {
        #[target_feature(enable = "bmi2,popcnt")]
        fn unpack_with_bmi2(size: usize, packed: &[u8], masks: &[u8], values: &mut [u8]) -> usize {
            let deposit = |bits, mask| std::arch::x86_64::_pdep_u64(bits, mask);
            call_with_group!(size, values.len(), unpack_with(deposit, packed, masks, values))
        }
        // SAFETY: that level includes BMI2 and POPCNT.
        return unsafe { unpack_with_bmi2(expected_size, packed, masks, values) };
    }
    fearless_simd::dispatch!(level, _ => unpack_with::<1>(deposit_bits, packed, masks, values))
}

/// Reverses [`pack_bits`].
pub(super) fn unpack_bits(
    level: Level,
    input: &mut Input<'_>,
    buffer: &mut AlignedBuffer,
    masks: &[u8],
    values: &mut [u8],
) -> io::Result<()> {
    // The copy lets the loop read past the end of a truncated frame, which is then refused.
    let (packed, size) =
        (buffer.ensure_length(values.len() + PADDING_SIZE), input.0.len().min(values.len()));
    packed[..size].copy_from_slice(&input.0[..size]);
    input.read_bytes(unpack_padded_bits(level, (packed, size), masks, values)).map(drop)
}
