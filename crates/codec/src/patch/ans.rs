//! Codes positive numbers with tabled asymmetric numeral systems (tANS), each in one of several contexts.
//!
//! A number is a symbol for its three leading bits, and raw bits. Unlike Huffman's code, tANS loses
//! nothing on a symbol that most numbers have, and a context's table takes about 10 bytes. The decoder
//! reads the bits backward, so the encoder visits the numbers from the last to the first.

use std::hint::select_unpredictable;

use crate::bit_stream::{BitReader, BitWriter, keep_low_bits};

pub(super) const MAX_CONTEXT_COUNT: usize = 8;
/// Numbers up to `2^17` have a symbol.
pub(super) const SYMBOL_COUNT: usize = 64;
/// The most bits that a number takes: a state, 15 raw bits and a sign.
pub(super) const MAX_NUMBER_BIT_COUNT: usize = STATE_BIT_COUNT + 16;
/// Bounds the bytes of a stream's tables and states.
pub(super) const MAX_OVERHEAD_SIZE: usize = 4 * MAX_CONTEXT_COUNT * SYMBOL_COUNT;

const STATE_BIT_COUNT: usize = 8;
const STATE_COUNT: usize = 1 << STATE_BIT_COUNT;
/// Consecutive numbers use different states, so that their table lookups overlap.
const LANE_COUNT: usize = 4;
/// The square root of a count has a standard deviation of 0.5, so a smaller step would store noise.
const ROOT_STEP: f32 = 1.7;

/// Returns the symbol of `number`, which is from 1 to `2^17`.
#[inline(always)]
pub(super) fn compute_symbol(number: u32) -> u32 {
    // The conversion vectorizes, and leaves the logarithm and two more bits at the top.
    let leading_bits = ((number as i32 as f32).to_bits() >> 21).wrapping_sub(127 << 2);
    select_unpredictable(number < 4, number.wrapping_sub(1), leading_bits.wrapping_sub(5))
}

/// Returns the smallest number with `symbol`, and its count of raw bits. A sign is one more low bit.
fn get_range(symbol: usize, has_sign: bool) -> (u32, u8) {
    let bit_count = ((symbol + 1) / 4).saturating_sub(1);
    let total_count = bit_count + usize::from(has_sign);
    (((symbol + 1 - 4 * bit_count) << total_count) as u32, total_count as u8)
}

/// The quantized square root of each symbol's count in one context.
struct Weights([u8; SYMBOL_COUNT]);

impl Weights {
    /// A context without numbers gets symbol 0, so that every table is valid.
    fn new(counts: &[u32; SYMBOL_COUNT]) -> Self {
        let mut weights = counts.map(|count| ((count as f32).sqrt() / ROOT_STEP + 0.5) as u8);
        weights[0] |= u8::from(weights == [0; _]);
        Self(weights)
    }

    fn write_weights(&self, output: &mut BitWriter<'_>) {
        let last_symbol = self.0.iter().rposition(|&weight| weight > 0).unwrap_or_default();
        output.write_bits(last_symbol as u64, SYMBOL_COUNT.ilog2() as usize);
        let mut previous = 0;
        for weight in self.0[..=last_symbol].iter().rev().map(|&weight| i16::from(weight)) {
            let difference = weight - std::mem::replace(&mut previous, weight);
            output.write_gamma((2 * difference.unsigned_abs()) + u16::from(difference <= 0));
        }
    }

    fn read_weights(input: &mut BitReader<'_>) -> Option<Self> {
        let last_symbol = input.read_bits(SYMBOL_COUNT.ilog2() as usize) as usize;
        let (mut weights, mut previous) = ([0; SYMBOL_COUNT], 0u8);
        for weight in weights[..=last_symbol].iter_mut().rev() {
            let code = input.read_gamma()?;
            let distance = u8::try_from(code / 2).ok()?;
            previous = match code % 2 {
                0 => previous.checked_add(distance)?,
                _ => previous.checked_sub(distance)?,
            };
            *weight = previous;
        }
        (weights[last_symbol] > 0).then_some(Self(weights))
    }

    /// Divides the states among the symbols. Each with a weight gets at least one.
    fn count_states(&self) -> [usize; SYMBOL_COUNT] {
        let squares = self.0.map(|weight| u32::from(weight).pow(2));
        let scale = ((STATE_COUNT as u64) << 32) / u64::from(squares.iter().sum::<u32>());
        let mut counts = squares.map(|square| {
            (((u64::from(square) * scale + (1 << 31)) >> 32) as usize).max((square > 0).into())
        });
        let mut total = counts.iter().sum::<usize>();
        while total != STATE_COUNT {
            let largest = counts.iter_mut().max().expect("there are symbols");
            let others = total - *largest;
            *largest = STATE_COUNT.saturating_sub(others).max(*largest - largest.div_ceil(8));
            total = others + *largest;
        }
        counts
    }
}

/// Returns the symbol of each state. The odd step visits every state, and spreads each symbol evenly.
fn spread_symbols(counts: &[usize; SYMBOL_COUNT]) -> [u8; STATE_COUNT] {
    const STEP: u8 = 159;
    let (mut symbols, mut state) = ([0; STATE_COUNT], 0u8);
    for (symbol, &count) in (0..).zip(counts) {
        for _ in 0..count {
            symbols[usize::from(state)] = symbol;
            state = state.wrapping_add(STEP);
        }
    }
    symbols
}

#[derive(Clone, Copy, Default)]
struct SymbolCode {
    /// Added to a state plus [`STATE_COUNT`], it gives the count of bits to write, above 16 bits.
    length_offset: u32,
    /// Added to the bits that remain, it gives an index of the next states.
    index_offset: u16,
    raw_bit_count: u8,
}

pub(super) struct NumberEncoder {
    /// By token, which is a context times [`SYMBOL_COUNT`] plus a symbol.
    codes: [SymbolCode; MAX_CONTEXT_COUNT * SYMBOL_COUNT],
    next_states: [u8; MAX_CONTEXT_COUNT * STATE_COUNT],
}

impl Default for NumberEncoder {
    fn default() -> Self {
        Self { codes: [SymbolCode::default(); _], next_states: [0; _] }
    }
}

impl NumberEncoder {
    /// Appends the tables for `tokens`, whose contexts are below `context_count`.
    pub fn write_tables(
        &mut self,
        tokens: &[u16],
        (context_count, has_sign): (usize, bool),
        output: &mut BitWriter<'_>,
    ) {
        let mut histogram = [0; MAX_CONTEXT_COUNT * SYMBOL_COUNT];
        tokens.iter().for_each(|&token| histogram[usize::from(token) % histogram.len()] += 1);
        for (context, counts) in histogram.as_chunks().0[..context_count].iter().enumerate() {
            let weights = Weights::new(counts);
            weights.write_weights(output);
            let counts = weights.count_states();
            let (mut indexes, mut end) = ([0; SYMBOL_COUNT], context * STATE_COUNT);
            for (symbol, &count) in counts.iter().enumerate().filter(|(_, count)| **count > 0) {
                let max_length = STATE_BIT_COUNT - count.ilog2() as usize;
                self.codes[context * SYMBOL_COUNT + symbol] = SymbolCode {
                    length_offset: (max_length << 16).wrapping_sub(count << max_length) as u32,
                    index_offset: end.wrapping_sub(count) as u16,
                    raw_bit_count: get_range(symbol, has_sign).1,
                };
                (indexes[symbol], end) = (end, end + count);
            }
            for (state, symbol) in (0..=u8::MAX).zip(spread_symbols(&counts)) {
                let index = &mut indexes[usize::from(symbol) % SYMBOL_COUNT];
                self.next_states[*index] = state;
                *index += 1;
            }
        }
    }

    #[inline(always)]
    fn encode_number(&self, state: &mut u8, token: u16, low_bits: u16) -> (u64, usize) {
        let code = self.codes[usize::from(token) % self.codes.len()];
        let value = usize::from(*state) + STATE_COUNT;
        let length = ((value as u32).wrapping_add(code.length_offset) >> 16) as usize;
        let index = (value >> length) + usize::from(code.index_offset);
        let bits = keep_low_bits(value as u64, length) | u64::from(low_bits) << length;
        *state = self.next_states[index % self.next_states.len()];
        let bit_count = length + usize::from(code.raw_bit_count);
        (keep_low_bits(bits, bit_count), bit_count)
    }

    /// Appends the numbers with the `tokens` of [`Self::write_tables`], and with the `low_bits`.
    #[inline(always)]
    pub fn write_numbers(&self, tokens: &[u16], low_bits: &[u16], output: &mut BitWriter<'_>) {
        let (token_groups, last_tokens) = tokens.as_chunks::<LANE_COUNT>();
        let (bit_groups, last_bits) = low_bits.as_chunks::<LANE_COUNT>();
        let mut states = [0; LANE_COUNT];
        for lane in (0..LANE_COUNT).rev() {
            if let Some((&token, &low_bits)) = last_tokens.get(lane).zip(last_bits.get(lane)) {
                let (bits, count) = self.encode_number(&mut states[lane], token, low_bits);
                output.write_bits(bits, count);
            }
        }
        for (tokens, low_bits) in token_groups.iter().zip(bit_groups).rev() {
            // Two numbers fit one field.
            for lane in [2, 0] {
                let next = lane + 1;
                let first = self.encode_number(&mut states[next], tokens[next], low_bits[next]);
                let second = self.encode_number(&mut states[lane], tokens[lane], low_bits[lane]);
                output.write_bits(first.0 | second.0 << first.1, first.1 + second.1);
            }
        }
        output.write_bits(u32::from_le_bytes(states).into(), LANE_COUNT * STATE_BIT_COUNT);
    }
}

#[derive(Clone, Copy, Default)]
struct Transition {
    min_number: u32,
    min_next_state: u8,
    state_mask: u8,
    state_bit_count: u8,
    /// Those of the state, and the raw bits above them.
    bit_count: u8,
}

impl Transition {
    /// `field` has arbitrary bits above `bit_count`.
    #[inline(always)]
    fn decode_number(&self, field: u64, state: &mut u8) -> u32 {
        *state = self.min_next_state | field as u8 & self.state_mask;
        self.min_number
            + (keep_low_bits(field, self.bit_count.into()) >> self.state_bit_count) as u32
    }
}

pub(super) struct NumberDecoder {
    tables: [[Transition; STATE_COUNT]; MAX_CONTEXT_COUNT],
}

impl Default for NumberDecoder {
    fn default() -> Self {
        Self { tables: [[Transition::default(); _]; _] }
    }
}

impl NumberDecoder {
    /// Reverses [`NumberEncoder::write_tables`]. Returns `None` if a weight is out of range.
    pub fn read_tables(
        &mut self,
        input: &mut BitReader<'_>,
        (context_count, has_sign): (usize, bool),
    ) -> Option<()> {
        let ranges: [_; SYMBOL_COUNT] = std::array::from_fn(|symbol| get_range(symbol, has_sign));
        for table in &mut self.tables[..context_count] {
            let mut counts = Weights::read_weights(input)?.count_states();
            for (transition, symbol) in table.iter_mut().zip(spread_symbols(&counts)) {
                let symbol = usize::from(symbol) % SYMBOL_COUNT;
                let (value, (min_number, raw_bit_count)) = (counts[symbol], ranges[symbol]);
                counts[symbol] += 1;
                let length = (STATE_BIT_COUNT as u32 - (value | 1).ilog2()) as u8;
                *transition = Transition {
                    min_number,
                    min_next_state: (value << length) as u8,
                    state_mask: !(u32::MAX << length) as u8,
                    state_bit_count: length,
                    bit_count: length + raw_bit_count,
                };
            }
        }
        Some(())
    }

    /// Passes one number for each of `items` to `sink`. It reads backward from the position of `input`,
    /// which wraps if the bits end early.
    #[inline(always)]
    pub fn read_numbers<K: NumberSink>(
        &self,
        input: &mut BitReader<'_>,
        items: &mut [K::Item],
        sink: &mut K,
    ) {
        let mut bits = *input;
        let mut read_field = |count: usize| {
            bits.position = bits.position.wrapping_sub(count);
            bits.peek_bits()
        };
        let mut states = (read_field(LANE_COUNT * STATE_BIT_COUNT) as u32).to_le_bytes();
        let get_transition = |sink: &K, item: &K::Item, state: u8| {
            &self.tables[sink.get_context(item) % MAX_CONTEXT_COUNT][usize::from(state)]
        };
        let (groups, last_items) = items.as_chunks_mut::<LANE_COUNT>();
        for items in groups {
            // Two numbers fit one field.
            for (lane, next) in [(0, 1), (2, 3)] {
                let first = get_transition(sink, &items[lane], states[lane]);
                let second = get_transition(sink, &items[next], states[next]);
                let field =
                    read_field(usize::from(first.bit_count) + usize::from(second.bit_count));
                let first_number =
                    first.decode_number(field >> second.bit_count, &mut states[lane]);
                let second_number = second.decode_number(field, &mut states[next]);
                sink.accept_number(&mut items[lane], first_number);
                sink.accept_number(&mut items[next], second_number);
            }
        }
        for (item, mut state) in last_items.iter_mut().zip(states) {
            let transition = get_transition(sink, item, state);
            let field = read_field(transition.bit_count.into());
            sink.accept_number(item, transition.decode_number(field, &mut state));
        }
        *input = bits;
    }
}

/// Takes the decoded numbers. An item's context must not depend on the number before it.
pub(super) trait NumberSink {
    type Item;

    fn get_context(&self, item: &Self::Item) -> usize;

    fn accept_number(&mut self, item: &mut Self::Item, number: u32);
}
