//! Compresses and expands 16-bit elements with one byte shuffle for each byte of the bitmap. With
//! AVX2, the SIMD library's own operations are calls that pass their vectors through the stack.

use fearless_simd::{prelude::*, u8x16};

use super::bitmap::{BLOCK_SIZE, Block};

/// The source of a byte that a shuffle does not move.
const UNUSED: u8 = 0x80;

/// For each byte of the bitmap, the source of each byte when compressing, and when expanding.
static SHUFFLES: [[[u8; 16]; 256]; 2] = {
    let (mut tables, mut index) = ([[[UNUSED; 16]; 256]; 2], 0);
    while index < 256 * 16 {
        let (mask, byte) = (index / 16, index % 16);
        if mask >> (byte / 2) & 1 == 1 {
            let rank = (mask & ((1usize << (byte / 2)) - 1)).count_ones() as usize;
            tables[0][mask][2 * rank + byte % 2] = byte as u8;
            tables[1][mask][byte] = (2 * rank + byte % 2) as u8;
        }
        index += 1;
    }
    tables
};

/// Returns each of a block's 4 bytes of `bitmap`, with the offset of its first value.
#[inline(always)]
fn locate_values(bitmap: &[u8]) -> [(usize, usize); 4] {
    let bits = u32::from_le_bytes(bitmap.as_chunks().0[0]);
    let locate_part = |shift: u32| {
        (usize::from((bits >> shift) as u8), 2 * (bits & ((1 << shift) - 1)).count_ones() as usize)
    };
    [locate_part(0), locate_part(8), locate_part(16), locate_part(24)]
}

/// Copies the elements of `block` that `bitmap` selects to the start of `values`.
#[inline(always)]
pub(super) fn compress_block<S: Simd>(simd: S, bitmap: &[u8], block: &Block, values: &mut [u8]) {
    let (values, parts) = (&mut values[..BLOCK_SIZE], locate_values(bitmap));
    for index in 0..4 {
        let ((mask, offset), part) = (parts[index], &block[16 * index..][..16]);
        let sources = u8x16::from_slice(simd, &SHUFFLES[0][mask]);
        u8x16::from_slice(simd, part).swizzle_dyn(sources).store_slice(&mut values[offset..][..16]);
    }
}

/// Reverses [`compress_block`], and takes the other elements from `old`.
#[inline(always)]
pub(super) fn expand_block<S: Simd>(
    simd: S,
    bitmap: &[u8],
    values: &[u8],
    old: &Block,
    block: &mut Block,
) {
    let (values, parts) = (&values[..BLOCK_SIZE], locate_values(bitmap));
    for index in 0..4 {
        let ((mask, offset), part) = (parts[index], &mut block[16 * index..][..16]);
        let sources = u8x16::from_slice(simd, &SHUFFLES[1][mask]);
        let changed = u8x16::from_slice(simd, &values[offset..][..16]).swizzle_dyn(sources);
        let unchanged = u8x16::from_slice(simd, &old[16 * index..][..16]);
        sources.simd_eq(UNUSED).select(unchanged, changed).store_slice(part);
    }
}
