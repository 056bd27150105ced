//! A flag stream has one flag for each element of a subset of the frame. It is stored as its count of
//! ones, which selects a code for the rarer value: Rice-coded gaps, Tunstall words, or the raw flags.

use std::io;

use fearless_simd::Simd;

use super::{
    BLOCK_COUNT,
    bit_stream::{BitReader, BitWriter, MAX_FIELD_LENGTH, keep_low_bits},
    list_ones,
    tunstall::TunstallCode,
};
use crate::error::describe_malformed;

/// With fewer flags, rounding to whole Tunstall words loses what they gain.
const MIN_TUNSTALL_LENGTH: usize = 32;

/// From this length on, the count of ones has a gamma code. It is small where its size matters.
const MIN_GAMMA_LENGTH: usize = 2048;

enum Code {
    Constant,
    /// With the count of low bits of a gap.
    Rice(usize),
    Tunstall(&'static TunstallCode),
    Raw,
}

impl Code {
    /// `rare_count` of `length` flags have the rarer value.
    fn select(rare_count: usize, length: usize) -> Self {
        if rare_count == 0 {
            Self::Constant
        } else if 14 * rare_count < length {
            Self::Rice((7 * (length - rare_count) / (8 * rare_count)).ilog2() as usize)
        } else if 5 * rare_count < 2 * length && length >= MIN_TUNSTALL_LENGTH {
            Self::Tunstall(TunstallCode::select(rare_count, length))
        } else {
            Self::Raw
        }
    }
}

/// Returns the low bits of `bits` at the ones of `mask`.
#[inline(always)]
fn deposit_bits<S: Simd>(simd: S, mut bits: u64, mut mask: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if simd.level().as_avx2().is_some() {
        // SAFETY: that level includes BMI2.
        return unsafe { std::arch::x86_64::_pdep_u64(bits, mask) };
    }
    let mut result = 0;
    while mask != 0 {
        result |= (bits & 1) << mask.trailing_zeros();
        (bits, mask) = (bits >> 1, mask & (mask - 1));
    }
    result
}

/// Reverses [`deposit_bits`].
#[inline(always)]
fn extract_bits<S: Simd>(simd: S, bits: u64, mut mask: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if simd.level().as_avx2().is_some() {
        // SAFETY: that level includes BMI2.
        return unsafe { std::arch::x86_64::_pext_u64(bits, mask) };
    }
    let mut result = 0;
    for index in 0..mask.count_ones() {
        result |= (bits >> mask.trailing_zeros() & 1) << index;
        mask &= mask - 1;
    }
    result
}

/// The remainder of a word's index by this count only removes a bounds check.
const WORD_COUNT: usize = 2 * BLOCK_COUNT;

pub(super) struct Flags {
    words: [u64; WORD_COUNT + 1],
    length: usize,
}

impl Default for Flags {
    fn default() -> Self {
        Self { words: [0; _], length: 0 }
    }
}

/// Fills `bitmap` from `streams`, of which each has the elements of one of the block's `masks`.
#[inline(always)]
pub(super) fn deposit_flags<S: Simd, const N: usize>(
    simd: S,
    streams: &[Flags; N],
    masks: impl Iterator<Item = [u64; N]>,
    bitmap: &mut [u64],
) {
    let mut positions = [0; N];
    for (output, masks) in bitmap.iter_mut().zip(masks) {
        let mut word = 0;
        for index in 0..N {
            word |= deposit_bits(simd, streams[index].get_flags(positions[index]), masks[index]);
            positions[index] += masks[index].count_ones() as usize;
        }
        *output = word;
    }
}

impl Flags {
    /// Returns the 64 flags from `position` on.
    #[inline(always)]
    fn get_flags(&self, position: usize) -> u64 {
        let (index, shift) = (position / 64 % WORD_COUNT, position % 64);
        self.words[index] >> shift | self.words[index + 1] << 1 << (63 - shift)
    }

    /// Returns the flag at `position`, as 0 or 1.
    #[inline(always)]
    pub fn get_flag(&self, position: usize) -> u16 {
        (self.words[position / 64 % WORD_COUNT] >> (position % 64)) as u16 & 1
    }

    /// Replaces the flags with the bits of `bitmap` that `masks` select.
    #[inline(always)]
    pub fn extract_flags<S: Simd>(
        &mut self,
        simd: S,
        bitmap: &[u64],
        masks: impl Iterator<Item = u64>,
    ) {
        let (mut position, mut pending) = (0, 0);
        for (&word, mask) in bitmap.iter().zip(masks) {
            let (flags, shift) = (extract_bits(simd, word, mask), position % 64);
            let (index, end) = (position / 64 % WORD_COUNT, shift + mask.count_ones() as usize);
            pending |= flags << shift;
            self.words[index] = pending;
            pending =
                std::hint::select_unpredictable(end < 64, pending, flags >> 1 >> (63 - shift));
            position += end - shift;
        }
        (self.words[position / 64], self.length) = (pending, position);
    }

    /// Makes the flags after the last one zero, as far as a Tunstall word reaches.
    #[inline(always)]
    fn clear_tail(&mut self) {
        let index = self.length / 64;
        self.words[index] = keep_low_bits(self.words[index], self.length % 64);
        self.words[index + 1..index + 3].fill(0);
    }

    #[inline(always)]
    fn count_ones(&mut self) -> usize {
        self.clear_tail();
        self.words[..=self.length / 64].iter().map(|word| word.count_ones() as usize).sum()
    }

    #[inline(always)]
    fn invert_flags(&mut self) {
        self.words[..=self.length / 64].iter_mut().for_each(|word| *word = !*word);
        self.clear_tail();
    }

    /// Appends the flags, which it may invert. `indexes` is only a buffer.
    #[inline(always)]
    pub fn write_flags(&mut self, indexes: &mut Vec<u16>, output: &mut BitWriter<'_>) {
        let (length, one_count) = (self.length, self.count_ones());
        match length {
            MIN_GAMMA_LENGTH.. => output.write_gamma(one_count as u16 + 1),
            _ => output.write_bits(one_count as u64, count_bits(length)),
        }
        let rare_count = one_count.min(length - one_count);
        if rare_count < one_count {
            self.invert_flags();
        }
        let mut flags = BitReader { bytes: bytemuck::cast_slice(&self.words), position: 0 };
        match Code::select(rare_count, length) {
            Code::Constant => {}
            Code::Tunstall(code) => code.write_words(flags, length, output),
            Code::Raw => {
                while flags.position < length {
                    let count = MAX_FIELD_LENGTH.min(length - flags.position);
                    output.write_bits(flags.read_bits(count), count);
                }
            }
            // With the two parts of the gaps apart, no read waits for the length of another.
            Code::Rice(bit_count) => {
                let indexes = list_ones(&self.words[..length.div_ceil(64)], indexes);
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
        }
    }

    /// Reads `length` flags, and returns the count of their ones.
    #[inline(always)]
    pub fn read_flags(&mut self, input: &mut BitReader<'_>, length: usize) -> io::Result<usize> {
        let one_count = match length {
            MIN_GAMMA_LENGTH.. => usize::from(input.read_gamma().unwrap_or(u16::MAX) - 1),
            _ => input.read_bits(count_bits(length)) as usize,
        };
        let describe_mismatch = || {
            describe_malformed(format!("a stream of {length} flags does not have {one_count} ones"))
        };
        let rare_count =
            one_count.min(length.checked_sub(one_count).ok_or_else(describe_mismatch)?);
        self.length = length;
        let bytes = bytemuck::cast_slice_mut(&mut self.words);
        match Code::select(rare_count, length) {
            Code::Constant => bytes[..length.div_ceil(8)].fill(0),
            Code::Tunstall(code) => code.read_words(input, length, BitWriter::new(bytes)),
            Code::Raw => {
                let mut flags = BitWriter::new(bytes);
                while flags.position < length {
                    let count = MAX_FIELD_LENGTH.min(length - flags.position);
                    flags.write_bits(input.read_bits(count), count);
                }
            }
            Code::Rice(bit_count) => {
                let flags = &mut bytes[..length.div_ceil(8)];
                read_gaps(input, [rare_count, bit_count], flags).ok_or_else(describe_mismatch)?;
            }
        }
        if self.count_ones() != rare_count {
            return Err(describe_mismatch());
        } else if rare_count < one_count {
            self.invert_flags();
        }
        Ok(one_count)
    }
}

#[inline(always)]
fn count_bits(value: usize) -> usize {
    (usize::BITS - value.leading_zeros()) as usize
}

/// Fills `flags` from `gap_count` gaps. Returns `None` if they pass its end.
#[inline(always)]
fn read_gaps(
    input: &mut BitReader<'_>,
    [gap_count, bit_count]: [usize; 2],
    flags: &mut [u8],
) -> Option<()> {
    flags.fill(0);
    let mut low_parts = *input;
    let start = input.position + gap_count * bit_count;
    let mut high_parts = BitReader { position: start, ..*input };
    let (mut word, mut word_offset) = (high_parts.read_bits(MAX_FIELD_LENGTH), 0);
    let (mut low_sum, mut offset) = (0, 0);
    for gap_index in 0..gap_count {
        while word == 0 {
            if high_parts.position >= 8 * input.bytes.len() {
                return None;
            }
            word_offset += MAX_FIELD_LENGTH;
            word = high_parts.read_bits(MAX_FIELD_LENGTH);
        }
        offset = word_offset + word.trailing_zeros() as usize;
        word &= word - 1;
        low_sum += low_parts.read_bits(bit_count) as usize;
        // The zeros before the one at `offset` are the sum of the high parts so far.
        let index = ((offset - gap_index) << bit_count) + low_sum + gap_index;
        *flags.get_mut(index / 8)? |= 1 << (index % 8);
    }
    input.position = start + offset + 1;
    Some(())
}
