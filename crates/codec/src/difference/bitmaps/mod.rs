//! Codes 16-bit residuals as bitmaps, of which a decoder handles 64 elements in a few instructions.
//!
//! An update's size hardly depends on the weight, so the reference's exponent tells how likely an
//! element is to change, and how many low bits of its residual are noise. A frame stores which
//! elements changed, in one flag stream for each class of exponents. Each changed element has raw
//! bits, and a flag for the bit above them. The few that have higher bits are listed as escapes.

mod decoder;
mod encoder;
mod flags;
mod gaps;
mod parameters;
#[cfg(test)]
mod tests;
mod tunstall;

use fearless_simd::{prelude::*, u8x16, u8x64, u16x32};
use mergemesh_merge::AlignedBuffer;

use self::{flags::Flags, parameters::Parameters};
use super::{BLOCK_LENGTH, bits::MAX_BIT_COUNT};
use crate::{
    FRAME_LENGTH,
    ones::{Indexes, list_ones},
};

/// The most blocks in a frame.
const BLOCK_COUNT: usize = FRAME_LENGTH as usize / BLOCK_LENGTH;
const CLASS_COUNT: usize = 4;

/// One bit for each element of a frame.
type Bitmap = [u64; BLOCK_COUNT];
type Block<T> = [T; BLOCK_LENGTH];

/// One byte for each element of a frame.
#[repr(align(64))]
struct Bytes([Block<u8>; BLOCK_COUNT]);

/// The buffers of one frame, which the encoder and the decoder fill in opposite orders.
pub(crate) struct BitmapCoder {
    /// Selects each element's raw bits.
    masks: Bytes,
    raw_bits: Bytes,
    /// For each block, the elements whose exponent is below each boundary.
    below: [[u64; CLASS_COUNT - 1]; BLOCK_COUNT],
    changed: Bitmap,
    /// The changed elements that have a one above their raw bits.
    high: Bitmap,
    escaped: Bitmap,
    /// Those of `changed` for each class, and those of `high`.
    streams: [Flags; CLASS_COUNT + 1],
    /// The index of each escape, and its bits above the high one.
    escapes: Vec<[u16; 2]>,
    indexes: Indexes,
    bytes: AlignedBuffer,
}

impl Default for BitmapCoder {
    fn default() -> Self {
        Self {
            masks: Bytes([[0; _]; _]),
            raw_bits: Bytes([[0; _]; _]),
            below: [[0; _]; _],
            changed: [0; _],
            high: [0; _],
            escaped: [0; _],
            streams: Default::default(),
            escapes: Vec::new(),
            indexes: Indexes::default(),
            bytes: AlignedBuffer::default(),
        }
    }
}

#[inline(always)]
fn load_halves<S: Simd>(simd: S, block: &Block<u16>) -> [u16x32<S>; 2] {
    [u16x32::from_slice(simd, &block[..32]), u16x32::from_slice(simd, &block[32..])]
}

/// Returns a block's elements of each class.
#[inline(always)]
fn get_classes(below: [u64; CLASS_COUNT - 1]) -> [u64; CLASS_COUNT] {
    [below[0], below[1] ^ below[0], below[2] ^ below[1], !below[2]]
}

impl BitmapCoder {
    /// Fills the masks and the classes of `references`, and returns the size of each class.
    #[inline(always)]
    fn classify_elements<S: Simd>(
        &mut self,
        simd: S,
        parameters: Parameters,
        references: &[Block<u16>],
    ) -> [usize; CLASS_COUNT] {
        const MASKS: [u8; 16] = [1, 1, 3, 7, 15, 31, 63, 127, 0, 0, 0, 0, 0, 0, 0, 0];
        let table = u8x64::block_splat(u8x16::from_slice(simd, &MASKS));
        // The depth of an exponent is its distance below the last boundary, which is small if it matters.
        let [pivot, second, third] = parameters.boundaries;
        let (thirds, distances) = (u8x64::splat(simd, third), [third - pivot, third - second]);
        let mut counts = [0; 3];
        let outputs = self.masks.0.iter_mut().zip(&mut self.below);
        for (references, (masks, below)) in references.iter().zip(outputs) {
            let depths = thirds.saturating_sub(parameters.load_exponents(simd, references));
            let depths = depths.min(distances[0] + MAX_BIT_COUNT as u8);
            table.swizzle_dyn_within_blocks(depths.saturating_sub(distances[0])).store_slice(masks);
            let depths = depths.cast_signed();
            *below = [
                depths.simd_gt(distances[0] as i8).to_bitmask(),
                depths.simd_gt(distances[1] as i8).to_bitmask(),
                depths.simd_gt(0).to_bitmask(),
            ];
            for (count, word) in counts.iter_mut().zip(*below) {
                *count += word.count_ones() as usize;
            }
        }
        let length = references.len() * BLOCK_LENGTH;
        [counts[0], counts[1] - counts[0], counts[2] - counts[1], length - counts[2]]
    }
}
