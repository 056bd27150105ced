//! Packs the bits of each byte that a mask selects, from the least significant bit on.

use fearless_simd::Level;

/// The bits of 8 bytes and a position within a byte must fit 64 bits.
pub(super) const MAX_BIT_COUNT: u16 = 7;
/// Packed bits are read and written 8 bytes at a time, so their buffer has this many to spare.
pub(super) const PADDING_SIZE: usize = 8;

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
        packed[position / 8..][..8].copy_from_slice(&pending.to_le_bytes());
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

/// Reverses [`pack_bits`], and returns the size that it read.
pub(super) fn unpack_bits(level: Level, packed: &[u8], masks: &[u8], values: &mut [u8]) -> usize {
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
