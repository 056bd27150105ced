//! Tunstall codes, in which each byte stands for a string of flags. Decoding a byte is one table
//! lookup that no other lookup waits for, and no frame stores or builds a table.

use std::{cmp::Reverse, sync::OnceLock};

use crate::bit_stream::{BitReader, BitWriter, MAX_FIELD_LENGTH, keep_low_bits, store_word};

/// The probability of a one for each code, in 256ths.
const PROBABILITIES: [u64; 7] = [20, 27, 36, 47, 60, 75, 92];
/// The most flags that one step of the encoder reads.
const STEP_LENGTH: usize = 9;

/// A string of flags.
#[derive(Clone, Copy, Default)]
struct Word {
    flags: u64,
    length: usize,
}

/// A transition of the encoder. It is small because each frame evicts the steps from the L1 cache.
#[derive(Clone, Copy, Default)]
struct Step {
    /// Of the next state's steps. If it is 0, this step completes the word with `code`.
    next_offset: u16,
    /// The count of flags that this step takes, and above it the count that indexes the next steps.
    lengths: u8,
    code: u8,
}

impl Step {
    const START: Self = Self { next_offset: 0, lengths: (STEP_LENGTH as u8) << 4, code: 0 };

    #[inline(always)]
    fn count_flags(self) -> usize {
        usize::from(self.lengths & 15)
    }

    fn with_flag_count(self, count: usize) -> Self {
        Self { lengths: self.lengths | count as u8, ..self }
    }
}

pub(super) struct TunstallCode {
    /// Each code's flags, above a byte with their count.
    words: [u64; 256],
    max_length: usize,
    /// The steps of each state, which is a prefix of some words. Only an encoder needs them.
    steps: OnceLock<Vec<Step>>,
}

/// Appends the steps of the state `prefix` and of those after it, and returns a step into it.
fn append_state(words: &[Word], prefix: Word, steps: &mut Vec<Step>) -> Step {
    let (start, offset) = (prefix.length, steps.len());
    let has_prefix = |word: &Word| keep_low_bits(word.flags, start) == prefix.flags;
    let candidates: Vec<_> = (0..=u8::MAX).zip(words).filter(|(_, w)| has_prefix(w)).collect();
    let max_length = candidates.iter().map(|(_, word)| word.length).max().unwrap_or(start);
    let length = STEP_LENGTH.min(max_length - start);
    steps.resize(offset + (1 << length), Step::default());
    for (code, word) in candidates {
        let (flags, flag_count) = (word.flags >> start, word.length - start);
        let index = offset + keep_low_bits(flags, length) as usize;
        if flag_count <= length {
            let step = Step { code, ..Step::START }.with_flag_count(flag_count);
            let indexes = (index..offset + (1 << length)).step_by(1 << flag_count);
            indexes.for_each(|index| steps[index] = step);
        } else if steps[index].count_flags() == 0 {
            let prefix =
                Word { flags: keep_low_bits(word.flags, start + length), length: start + length };
            steps[index] = append_state(words, prefix, steps).with_flag_count(length);
        }
    }
    let next_offset = u16::try_from(offset).expect("the constant codes have few steps");
    Step { next_offset, lengths: (length as u8) << 4, code: 0 }
}

impl TunstallCode {
    /// Returns the code whose probability is nearest to `one_count` in `length`, or the lower of two.
    pub fn select(one_count: usize, length: usize) -> &'static Self {
        static CODES: [OnceLock<TunstallCode>; PROBABILITIES.len()] =
            [const { OnceLock::new() }; _];
        let is_exceeded =
            |pair: &&[u64]| 512 * one_count as u64 > (pair[0] + pair[1]) * length as u64;
        let index = PROBABILITIES.windows(2).take_while(is_exceeded).count();
        CODES[index].get_or_init(|| Self::new(PROBABILITIES[index]))
    }

    /// Extends the most probable word by each flag, until there are 256. Integers keep that exact.
    fn new(probability: u64) -> Self {
        let mut words = vec![(Word::default(), 1u64 << 48)];
        while words.len() < 256 {
            let indexes = (0..words.len()).filter(|&i| words[i].0.length < MAX_FIELD_LENGTH);
            let index = indexes.min_by_key(|&index| Reverse(words[index].1)).expect("one is short");
            let (Word { flags, length }, weight) = words[index];
            words[index] = (Word { flags, length: length + 1 }, weight * (256 - probability) / 256);
            words.push((
                Word { flags: flags | 1 << length, length: length + 1 },
                weight * probability / 256,
            ));
        }
        Self {
            words: std::array::from_fn(|code| {
                words[code].0.flags << 8 | words[code].0.length as u64
            }),
            max_length: words.iter().map(|(word, _)| word.length).fold(0, usize::max),
            steps: OnceLock::new(),
        }
    }

    /// Writes words until they cover `length` flags of `flags`, which continue with zeros.
    #[inline(always)]
    pub fn write_words(&self, mut flags: BitReader<'_>, length: usize, output: &mut BitWriter<'_>) {
        let steps = self.steps.get_or_init(|| {
            let mut steps = Vec::new();
            let words =
                self.words.map(|word| Word { flags: word >> 8, length: usize::from(word as u8) });
            append_state(&words, Word::default(), &mut steps);
            steps
        });
        const STEP_COUNT: usize = MAX_FIELD_LENGTH / STEP_LENGTH;
        let mut step = Step::START;
        let get_next = |step: Step, bits: u64| {
            steps[usize::from(step.next_offset)
                + keep_low_bits(bits, (step.lengths >> 4).into()) as usize]
        };
        while flags.position + STEP_COUNT * STEP_LENGTH < length {
            let (mut bits, mut codes, mut bit_count) = (flags.peek_bits(), 0, 0);
            for _ in 0..STEP_COUNT {
                step = get_next(step, bits);
                bits >>= step.count_flags();
                flags.position += step.count_flags();
                codes |= u64::from(step.code) << bit_count;
                bit_count += 8 * usize::from(step.next_offset == 0);
            }
            output.write_bits(codes, bit_count);
        }
        while flags.position < length || step.next_offset != 0 {
            step = get_next(step, flags.peek_bits());
            flags.position += step.count_flags();
            output.write_bits(step.code.into(), 8 * usize::from(step.next_offset == 0));
        }
    }

    /// Reads words until `flags` has at least `length`. `N` is 8 more than a power of two, and so large
    /// that only a bounds check is lost by the remainder.
    #[inline(always)]
    pub fn read_words<const N: usize>(
        &self,
        input: &mut BitReader<'_>,
        length: usize,
        flags: &mut [u8; N],
    ) {
        match MAX_FIELD_LENGTH / self.max_length {
            ..2 => self.read_groups::<N, 1>(input, length, flags),
            2 => self.read_groups::<N, 2>(input, length, flags),
            _ => self.read_groups::<N, 3>(input, length, flags),
        }
    }

    /// Any `JOINED_COUNT` words fit one store.
    #[inline(always)]
    fn read_groups<const N: usize, const JOINED_COUNT: usize>(
        &self,
        input: &mut BitReader<'_>,
        length: usize,
        flags: &mut [u8; N],
    ) {
        const GROUP_LENGTH: usize = 6;
        let (mut bits, mut position, mut pending) = (*input, 0, 0);
        loop {
            // A virtual machine may forbid a load to pass a store whose address is unknown.
            let (codes, mut words) = (bits.peek_bits().to_le_bytes(), [0; GROUP_LENGTH]);
            for index in 0..GROUP_LENGTH {
                words[index] = self.words[usize::from(codes[index])];
            }
            let start = position;
            for store_index in 0..GROUP_LENGTH / JOINED_COUNT {
                // The low byte of the sum is the count of flags in `pending`.
                let mut sum = position as u64 % 8;
                for index in 0..JOINED_COUNT {
                    let word = words[store_index * JOINED_COUNT + index];
                    pending |= (word >> 8).wrapping_shl(sum as u32);
                    sum = sum.wrapping_add(word);
                }
                store_word(flags, position / 8 % (N - 8), pending);
                pending >>= sum & 56;
                position = position / 8 * 8 + usize::from(sum as u8);
            }
            if position >= length {
                // Some of the group's codes may belong to the next field.
                let (mut position, mut count) = (start, 0);
                for &code in &codes[..GROUP_LENGTH] {
                    count += usize::from(position < length);
                    position += usize::from(self.words[usize::from(code)] as u8);
                }
                input.position = bits.position + 8 * count;
                return;
            }
            bits.position += 8 * GROUP_LENGTH;
        }
    }
}
