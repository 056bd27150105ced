//! Tunstall codes, in which each byte stands for a string of flags. Decoding a byte is one table
//! lookup that no other lookup waits for, and no frame stores or builds a table.

use std::{cmp::Reverse, sync::OnceLock};

use super::bit_stream::{BitReader, BitWriter, MAX_FIELD_LENGTH, keep_low_bits};

/// The probability of a one for each code, in 256ths.
const PROBABILITIES: [u64; 7] = [20, 27, 36, 47, 60, 75, 92];
/// The most flags that one step of the encoder reads.
const STEP_LENGTH: usize = 10;

/// A string of flags, with its length in the top byte.
#[derive(Clone, Copy)]
struct Word(u64);

impl Word {
    fn new(flags: u64, length: usize) -> Self {
        Self(flags | (length as u64) << MAX_FIELD_LENGTH)
    }

    #[inline(always)]
    fn get_flags(self) -> u64 {
        keep_low_bits(self.0, MAX_FIELD_LENGTH)
    }

    #[inline(always)]
    fn get_length(self) -> usize {
        (self.0 >> MAX_FIELD_LENGTH) as usize
    }
}

/// A transition of the encoder. It completes the word with `code` if `next_offset` is 0.
#[derive(Clone, Copy, Default)]
struct Step {
    next_offset: u32,
    /// Selects the flags that index the next state's steps.
    next_mask: u16,
    flag_count: u8,
    code: u8,
}

pub(super) struct TunstallCode {
    words: [Word; 256],
    /// The steps of each state, which is a prefix of some words. Only an encoder needs them.
    steps: OnceLock<Vec<Step>>,
}

/// Appends the steps of the state `prefix` and of those after it, and returns a step into it.
fn append_state(words: &[Word], prefix: Word, steps: &mut Vec<Step>) -> Step {
    let (start, offset) = (prefix.get_length(), steps.len());
    let has_prefix = |word: &Word| keep_low_bits(word.get_flags(), start) == prefix.get_flags();
    let candidates: Vec<_> = (0..=u8::MAX).zip(words).filter(|(_, w)| has_prefix(w)).collect();
    let max_length = candidates.iter().map(|(_, word)| word.get_length()).max().unwrap_or(start);
    let length = STEP_LENGTH.min(max_length - start);
    steps.resize(offset + (1 << length), Step::default());
    for (code, word) in candidates {
        let (flags, flag_count) = (word.get_flags() >> start, word.get_length() - start);
        let index = offset + keep_low_bits(flags, length) as usize;
        if flag_count <= length {
            let next_mask = (1 << STEP_LENGTH) - 1;
            let step = Step { next_offset: 0, next_mask, flag_count: flag_count as u8, code };
            let indexes = (index..offset + (1 << length)).step_by(1 << flag_count);
            indexes.for_each(|index| steps[index] = step);
        } else if steps[index].flag_count == 0 {
            let prefix = Word::new(keep_low_bits(word.get_flags(), start + length), start + length);
            steps[index] = Step { flag_count: length as u8, ..append_state(words, prefix, steps) };
        }
    }
    Step { next_offset: offset as u32, next_mask: (1 << length) - 1, ..Step::default() }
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
        let mut words = vec![(Word(0), 1u64 << 48)];
        while words.len() < 256 {
            let indexes = (0..words.len()).filter(|&i| words[i].0.get_length() < MAX_FIELD_LENGTH);
            let index = indexes.min_by_key(|&index| Reverse(words[index].1)).expect("one is short");
            let (word, weight) = words[index];
            let (flags, length) = (word.get_flags(), word.get_length());
            words[index] = (Word::new(flags, length + 1), weight * (256 - probability) / 256);
            words.push((Word::new(flags | 1 << length, length + 1), weight * probability / 256));
        }
        Self { words: std::array::from_fn(|code| words[code].0), steps: OnceLock::new() }
    }

    /// Writes words until they cover `length` flags of `flags`, which continue with zeros.
    #[inline(always)]
    pub fn write_words(&self, mut flags: BitReader<'_>, length: usize, output: &mut BitWriter<'_>) {
        let steps = self.steps.get_or_init(|| {
            let mut steps = Vec::new();
            append_state(&self.words, Word(0), &mut steps);
            steps
        });
        let mut step = Step { next_mask: (1 << STEP_LENGTH) - 1, ..Step::default() };
        loop {
            let mut bits = flags.peek_bits();
            for _ in 0..MAX_FIELD_LENGTH / STEP_LENGTH {
                step = steps[step.next_offset as usize + usize::from(bits as u16 & step.next_mask)];
                bits >>= step.flag_count;
                flags.position += usize::from(step.flag_count);
                output.write_bits(step.code.into(), 8 * usize::from(step.next_offset == 0));
                // The first condition is the one that predicts well.
                if flags.position >= length && std::hint::black_box(step.next_offset) == 0 {
                    return;
                }
            }
        }
    }

    /// Reads words until `flags` has at least `length`.
    #[inline(always)]
    pub fn read_words(&self, input: &mut BitReader<'_>, length: usize, mut flags: BitWriter<'_>) {
        loop {
            let codes = input.peek_bits();
            for shift in (0..MAX_FIELD_LENGTH).step_by(8) {
                let word = self.words[usize::from((codes >> shift) as u8)];
                flags.write_bits(word.get_flags(), word.get_length());
                if flags.position >= length {
                    input.position += shift + 8;
                    return;
                }
            }
            input.position += MAX_FIELD_LENGTH;
        }
    }
}
