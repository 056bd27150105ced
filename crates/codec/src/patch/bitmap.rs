//! The bitmap of changed elements, and the moves between a section and the list of its changes.
//!
//! Bit `i % 8` of byte `i / 8` belongs to element `i`. Each step handles a block of 64 bytes with
//! one vector operation, so its time does not depend on the count of changes.

use fearless_simd::{prelude::*, u8x64};

use super::shuffles::{compress_block, expand_block};

/// A list of changes has this many spare bytes, since it is read and written in whole blocks.
pub(super) const BLOCK_SIZE: usize = 64;

pub(super) type Block = [u8; BLOCK_SIZE];

/// A block as a vector of elements.
pub(super) trait ElementVector<S: Simd>: SimdBase<S, ByteVector = u8x64<S>> {
    const ELEMENT_SIZE: usize = BLOCK_SIZE / Self::LEN;
    /// The bytes of the bitmap for one block.
    const MASK_SIZE: usize = Self::LEN / 8;
    /// Only AVX-512 has instructions that compress and expand 16-bit elements.
    const USES_SHUFFLES: bool = Self::ELEMENT_SIZE == 2 && size_of::<S::u8s>() < BLOCK_SIZE;

    #[inline(always)]
    fn load_block(simd: S, bytes: &[u8]) -> Self {
        Self::from_bytes(u8x64::from_slice(simd, &bytes[..BLOCK_SIZE]))
    }

    #[inline(always)]
    fn store_block(self, bytes: &mut [u8]) {
        self.to_bytes().store_slice(&mut bytes[..BLOCK_SIZE]);
    }

    /// Returns the mask in `bitmap`, and the total size of the elements that it selects.
    #[inline(always)]
    fn load_mask(simd: S, bitmap: &[u8]) -> (Self::Mask, usize) {
        let mut bytes = [0; 8];
        bytes[..Self::MASK_SIZE].copy_from_slice(&bitmap[..Self::MASK_SIZE]);
        let bits = u64::from_le_bytes(bytes);
        (Self::Mask::from_bitmask(simd, bits), bits.count_ones() as usize * Self::ELEMENT_SIZE)
    }
}

impl<S: Simd, V: SimdBase<S, ByteVector = u8x64<S>>> ElementVector<S> for V {}

/// Returns the size of the bitmap of a section, which is padded to whole blocks.
pub(super) fn get_bitmap_size(section_size: usize, element_size: usize) -> usize {
    section_size.next_multiple_of(BLOCK_SIZE) / element_size / 8
}

/// Returns the whole blocks of `section`, and its other bytes as a block that ends with zeros.
#[inline(always)]
fn split_blocks(section: &[u8]) -> (&[Block], Block) {
    let ((blocks, tail), mut last_block) = (section.as_chunks(), [0; BLOCK_SIZE]);
    last_block[..tail.len()].copy_from_slice(tail);
    (blocks, last_block)
}

/// Sets the bit of each element that differs between `reference` and `target`.
#[inline(always)]
pub(super) fn mark_changes<S: Simd, V: ElementVector<S>>(
    simd: S,
    reference: &[u8],
    target: &[u8],
    bitmap: &mut [u8],
) {
    let ((references, last_reference), (targets, last_target)) =
        (split_blocks(reference), split_blocks(target));
    for (index, mask) in bitmap.chunks_exact_mut(V::MASK_SIZE).enumerate() {
        let reference = V::load_block(simd, references.get(index).unwrap_or(&last_reference));
        let target = V::load_block(simd, targets.get(index).unwrap_or(&last_target));
        let bits = !reference.simd_eq(target).to_bitmask();
        mask.copy_from_slice(&bits.to_le_bytes()[..V::MASK_SIZE]);
    }
}

/// Copies the elements of `section` that `bitmap` selects to `changes`, and returns their size.
#[inline(always)]
pub(super) fn gather_changes<S: Simd, V: ElementVector<S>>(
    simd: S,
    bitmap: &[u8],
    section: &[u8],
    changes: &mut [u8],
) -> usize {
    let ((blocks, last_block), mut offset) = (split_blocks(section), 0);
    for (index, mask) in bitmap.chunks_exact(V::MASK_SIZE).enumerate() {
        let (block, values) = (blocks.get(index).unwrap_or(&last_block), &mut changes[offset..]);
        let (lanes, size) = V::load_mask(simd, mask);
        if V::USES_SHUFFLES {
            compress_block(simd, mask, block, values);
        } else {
            V::load_block(simd, block).compress(lanes).store_block(values);
        }
        offset += size;
    }
    offset
}

/// Reverses [`gather_changes`]. The other elements are those of `reference`, or stay as they are.
#[inline(always)]
pub(super) fn scatter_changes<S: Simd, V: ElementVector<S>>(
    simd: S,
    bitmap: &[u8],
    changes: &[u8],
    reference: Option<&[u8]>,
    section: &mut [u8],
) {
    let (mut last_block, mut offset) = (split_blocks(reference.unwrap_or(section)).1, 0);
    let references: &[Block] = reference.unwrap_or_default().as_chunks().0;
    let (blocks, tail) = section.as_chunks_mut();
    for (index, mask) in bitmap.chunks_exact(V::MASK_SIZE).enumerate() {
        let (block, values) =
            (blocks.get_mut(index).unwrap_or(&mut last_block), &changes[offset..]);
        let (lanes, size) = V::load_mask(simd, mask);
        let old = *references.get(index).unwrap_or(block);
        if V::USES_SHUFFLES {
            expand_block(simd, mask, values, &old, block);
        } else {
            V::load_block(simd, values)
                .expand_merge(lanes, V::load_block(simd, &old))
                .store_block(block);
        }
        offset += size;
    }
    tail.copy_from_slice(&last_block[..tail.len()]);
}
