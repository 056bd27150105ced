//! A flag stream has one flag for each element of a subset of the frame. It is stored as its count of
//! ones, which selects a code for the rarer value: Rice-coded gaps, Tunstall words, or the raw flags.

use std::io;

use fearless_simd::Simd;

use super::{
    BLOCK_COUNT, Indexes,
    gaps::{read_gaps, write_gaps},
    list_ones,
    tunstall::TunstallCode,
};
use crate::{
    bit_stream::{BitReader, BitWriter, MAX_FIELD_LENGTH, keep_low_bits},
    error::describe_malformed,
};

/// With fewer flags, rounding to whole Tunstall words loses what they gain.
const MIN_TUNSTALL_LENGTH: usize = 32;

/// From this length on, the count of ones has a gamma code. It is small where its size matters.
const MIN_GAMMA_LENGTH: usize = 2048;

enum Code {
    Constant,
    Gaps,
    Tunstall(&'static TunstallCode),
    Raw,
}

impl Code {
    /// `rare_count` of `length` flags have the rarer value.
    fn select(rare_count: usize, length: usize) -> Self {
        if rare_count == 0 {
            Self::Constant
        } else if 14 * rare_count < length {
            Self::Gaps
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
    bits &= !u64::MAX.unbounded_shl(mask.count_ones());
    while bits != 0 {
        result |= (bits & 1) << mask.trailing_zeros();
        (bits, mask) = (bits >> 1, mask & (mask - 1));
    }
    result
}

/// Reverses [`deposit_bits`].
#[inline(always)]
fn extract_bits<S: Simd>(simd: S, bits: u64, mask: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if simd.level().as_avx2().is_some() {
        // SAFETY: that level includes BMI2.
        return unsafe { std::arch::x86_64::_pext_u64(bits, mask) };
    }
    let (mut result, mut ones) = (0, bits & mask);
    while ones != 0 {
        result |= 1 << keep_low_bits(mask, ones.trailing_zeros() as usize).count_ones();
        ones &= ones - 1;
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

/// Takes the flags of a stream in order.
pub(super) struct FlagReader<'a> {
    words: &'a [u64; WORD_COUNT + 1],
    position: usize,
}

impl FlagReader<'_> {
    /// Returns the next flag, as 0 or 1.
    #[inline(always)]
    pub fn read_flag(&mut self) -> u16 {
        let flag = self.words[self.position / 64 % WORD_COUNT] >> (self.position % 64) & 1;
        self.position += 1;
        flag as u16
    }

    /// Returns the next flags, at the ones of `mask`.
    #[inline(always)]
    pub fn deposit_flags<S: Simd>(&mut self, simd: S, mask: u64) -> u64 {
        let (index, shift) = (self.position / 64 % WORD_COUNT, self.position % 64);
        let flags = self.words[index] >> shift | self.words[index + 1] << 1 << (63 - shift);
        self.position += mask.count_ones() as usize;
        deposit_bits(simd, flags, mask)
    }
}

impl Flags {
    #[inline(always)]
    pub fn open_reader(&self) -> FlagReader<'_> {
        FlagReader { words: &self.words, position: 0 }
    }

    /// Replaces the flags with the bits of `bitmap` that `get_mask` selects in each word.
    #[inline(always)]
    pub fn extract_flags<S: Simd>(
        &mut self,
        simd: S,
        bitmap: &[u64],
        get_mask: impl Fn(usize) -> u64,
    ) {
        let (mut position, mut pending) = (0, 0);
        for (block_index, &word) in bitmap.iter().enumerate().take(BLOCK_COUNT) {
            let mask = get_mask(block_index);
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
    pub fn write_flags(&mut self, indexes: &mut Indexes, output: &mut BitWriter<'_>) {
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
            Code::Gaps => {
                write_gaps(list_ones(&self.words[..length.div_ceil(64)], indexes), length, output)
            }
        }
    }

    /// Reads `length` flags, and returns the count of their ones.
    #[inline(always)]
    pub fn read_flags(
        &mut self,
        indexes: &mut Indexes,
        input: &mut BitReader<'_>,
        length: usize,
    ) -> io::Result<usize> {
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
        let bytes: &mut [u8; 8 * (WORD_COUNT + 1)] = bytemuck::cast_mut(&mut self.words);
        match Code::select(rare_count, length) {
            Code::Constant => bytes[..length.div_ceil(8)].fill(0),
            Code::Tunstall(code) => code.read_words(input, length, bytes),
            Code::Raw => {
                let mut flags = BitWriter::new(bytes);
                while flags.position < length {
                    let count = MAX_FIELD_LENGTH.min(length - flags.position);
                    flags.write_bits(input.read_bits(count), count);
                }
            }
            Code::Gaps => {
                let indexes = &mut indexes.0[..rare_count];
                read_gaps(input, length, indexes).ok_or_else(describe_mismatch)?;
                bytes[..length.div_ceil(8)].fill(0);
                for &index in &*indexes {
                    bytes[usize::from(index / 8) % (8 * WORD_COUNT)] |= 1 << (index % 8);
                }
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
