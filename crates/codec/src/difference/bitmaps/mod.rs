//! Codes 16-bit residuals as bitmaps, of which a decoder handles 64 elements in a few instructions.
//!
//! An update's size hardly depends on the weight, so the reference's exponent tells how likely an
//! element is to change, and how many low bits of its residual are noise. A frame stores which
//! elements changed, in one flag stream for each class of exponents. Each changed element has raw
//! bits, and a quotient in unary: a flag for at least 1, a flag for at least 2, and then an escape.

mod bit_stream;
mod decoder;
mod encoder;
mod flags;
mod parameters;
#[cfg(test)]
mod tests;
mod tunstall;

use fearless_simd::{prelude::*, u8x16, u8x64, u16x32};

use self::{flags::Flags, parameters::Parameters};
use super::{BLOCK_LENGTH, bits::MAX_BIT_COUNT};
use crate::FRAME_LENGTH;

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
    /// The elements of each class. Those of the first are fine: their exponent is below the pivot.
    classes: [[u64; CLASS_COUNT]; BLOCK_COUNT],
    changed: Bitmap,
    /// The elements whose quotient is at least 1, and at least 2.
    high: Bitmap,
    escaped: Bitmap,
    /// By class.
    changed_flags: [Flags; CLASS_COUNT],
    /// Of the fine changed elements, and of the others.
    high_flags: [Flags; 2],
    escaped_flags: [Flags; 1],
    /// The quotient of each escaped element, less 1.
    escapes: Vec<u16>,
    indexes: Vec<u16>,
    bytes: mergemesh_merge::AlignedBuffer,
}

impl Default for Box<BitmapCoder> {
    fn default() -> Self {
        Box::new(BitmapCoder {
            masks: Bytes([[0; _]; _]),
            raw_bits: Bytes([[0; _]; _]),
            classes: [[0; _]; _],
            changed: [0; _],
            high: [0; _],
            escaped: [0; _],
            changed_flags: Default::default(),
            high_flags: Default::default(),
            escaped_flags: Default::default(),
            escapes: Vec::new(),
            indexes: Vec::new(),
            bytes: Default::default(),
        })
    }
}

#[inline(always)]
fn load_halves<S: Simd>(simd: S, block: &Block<u16>) -> [u16x32<S>; 2] {
    [u16x32::from_slice(simd, &block[..32]), u16x32::from_slice(simd, &block[32..])]
}

/// Returns the fine elements of `changed`, and the others.
#[inline(always)]
fn split_changed(changed: u64, classes: [u64; CLASS_COUNT]) -> [u64; 2] {
    [changed & classes[0], changed & !classes[0]]
}

/// Fills the start of `indexes` with those of the ones of `bitmap`, and returns them.
#[inline(always)]
fn list_ones<'a>(bitmap: &[u64], indexes: &'a mut Vec<u16>) -> &'a [u16] {
    /// Writing this many indexes, needed or not, costs less than a mispredicted branch.
    const GROUP_LENGTH: usize = 4;
    indexes.resize(FRAME_LENGTH as usize + GROUP_LENGTH, 0);
    let mut count = 0;
    for (block_index, &word) in bitmap.iter().enumerate() {
        let (mut word, mut position) = (word, count);
        count += word.count_ones() as usize;
        loop {
            for index in &mut indexes[position..position + GROUP_LENGTH] {
                *index = (block_index * BLOCK_LENGTH) as u16 + word.trailing_zeros() as u16;
                word &= word.wrapping_sub(1);
            }
            if word == 0 {
                break;
            }
            position += GROUP_LENGTH;
        }
    }
    &indexes[..count]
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
        let outputs = self.masks.0.iter_mut().zip(&mut self.classes);
        for (references, (masks, classes)) in references.iter().zip(outputs) {
            let depths = thirds.saturating_sub(parameters.load_exponents(simd, references));
            let depths = depths.min(distances[0] + MAX_BIT_COUNT as u8);
            table.swizzle_dyn_within_blocks(depths.saturating_sub(distances[0])).store_slice(masks);
            let depths = depths.cast_signed();
            let below = [
                depths.simd_gt(distances[0] as i8).to_bitmask(),
                depths.simd_gt(distances[1] as i8).to_bitmask(),
                depths.simd_gt(0).to_bitmask(),
            ];
            *classes = [below[0], below[1] ^ below[0], below[2] ^ below[1], !below[2]];
            for (count, word) in counts.iter_mut().zip(below) {
                *count += word.count_ones() as usize;
            }
        }
        let length = references.len() * BLOCK_LENGTH;
        [counts[0], counts[1] - counts[0], counts[2] - counts[1], length - counts[2]]
    }
}
