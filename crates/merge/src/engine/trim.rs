//! The trim of `ties`: finds the last element kept, in bounded memory.
//!
//! A sample gives a [`Bracket`] of the threshold, and the search continues among the values inside it.
//! Short inputs, and a sample that misleads, are bisected by counting, until the count is the rank.

use std::{convert::Infallible, hint::select_unpredictable, io, ops::RangeInclusive};

use fearless_simd::{Level, dispatch, prelude::*};
use serde::{Deserialize, Serialize};

use super::bracket::Bracket;
use crate::{plan::get_magnitude, select_sample_indexes};

/// Bisection is faster than sampling for at most this many values.
const MAX_BISECTED_LENGTH: usize = 2048;
const MAX_SAMPLE_LENGTH: u64 = 1 << 18;
const PIECE_LENGTH: usize = 1024;
pub(super) const MAX_MAGNITUDE: u32 = u32::MAX >> 1;

/// Passes all of a tensor's values to its argument, in index order, whenever it is called.
pub(super) type Scan<'a, E> = dyn FnMut(&mut dyn FnMut(&[f32])) -> Result<(), E> + 'a;

/// Keeps magnitudes above `magnitude`, and those equal to it up to `last_index`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Trim {
    magnitude: u32,
    last_index: u64,
}

/// A magnitude that `count` values reach, which is at least some rank. If `count` exceeds the rank
/// by more than the search's tolerance, this is the rank's own magnitude and `larger_count` values
/// are above it.
pub(super) struct Threshold {
    pub magnitude: u32,
    pub count: u64,
    pub larger_count: u64,
}

impl Trim {
    /// Selects the largest `kept_count` of `length` values.
    pub fn select(
        level: Level,
        length: u64,
        kept_count: u64,
        scan: &mut Scan<'_, io::Error>,
    ) -> io::Result<Self> {
        let threshold = find_threshold(level, length, kept_count, 0, scan)?;
        Self::for_threshold(level, &threshold, kept_count, |tie_count| Ok((0, tie_count, scan)))
    }

    /// If only the first values that equal the threshold are kept, `locate_tie` gets their count. It
    /// returns the first index of values that include the last kept one, how many of those are kept,
    /// and their scan.
    pub fn for_threshold<S: FnMut(&mut dyn FnMut(&[f32])) -> io::Result<()>>(
        level: Level,
        &Threshold { magnitude, count, larger_count }: &Threshold,
        kept_count: u64,
        locate_tie: impl FnOnce(u64) -> io::Result<(u64, u64, S)>,
    ) -> io::Result<Self> {
        // A zero adds nothing, whether or not it is kept.
        if count == kept_count || magnitude == 0 {
            return Ok(Self { magnitude, last_index: u64::MAX });
        }
        let (mut next_index, mut remaining_count, mut scan) =
            locate_tie(kept_count - larger_count)?;
        let is_equal = |value: &f32| get_magnitude(*value) == magnitude;
        scan(&mut |values| {
            for piece in values.chunks(PIECE_LENGTH) {
                if remaining_count == 0 {
                    return;
                }
                let count = dispatch!(level, _ => count_values(piece, |other| other == magnitude));
                let mut equals = piece.iter().enumerate().filter(|(_, value)| is_equal(value));
                let last =
                    (count >= remaining_count).then(|| equals.nth(remaining_count as usize - 1));
                next_index += last.flatten().map_or(piece.len(), |(index, _)| index) as u64;
                remaining_count = remaining_count.saturating_sub(count);
            }
        })?;
        Ok(Self { magnitude, last_index: next_index })
    }

    /// Returns the largest magnitude that is dropped from `length` values, the first of which has
    /// `first_index` in its tensor. If it is kept only in the first of them, also returns their count.
    pub fn find_largest_dropped(self, first_index: u64, length: usize) -> (f32, Option<usize>) {
        let inclusive_count = self.last_index.saturating_add(1).saturating_sub(first_index);
        let magnitude = self.magnitude.saturating_sub(u32::from(inclusive_count > 0));
        let is_split = (1..length as u64).contains(&inclusive_count);
        (f32::from_bits(magnitude), is_split.then_some(inclusive_count as usize))
    }
}

/// `values` has fewer than 2^32 elements, so that the count fits a 32-bit lane.
#[inline(always)]
pub(super) fn count_values(values: &[f32], is_counted: impl Fn(u32) -> bool) -> u64 {
    let flags = values.iter().map(|&value| u32::from(is_counted(get_magnitude(value))));
    flags.fold(0, u32::wrapping_add).into()
}

fn count_from<E>(level: Level, minimum: u32, scan: &mut Scan<'_, E>) -> Result<u64, E> {
    let mut count = 0;
    scan(&mut |values| {
        count += dispatch!(level, _ => count_values(values, |other| other >= minimum))
    })?;
    Ok(count)
}

pub(super) fn find_threshold_in(
    level: Level,
    values: &[f32],
    rank: u64,
    tolerance: u64,
) -> Threshold {
    let scan = &mut |visit: &mut dyn FnMut(&[f32])| {
        visit(values);
        Ok::<_, Infallible>(())
    };
    let Ok(threshold) = find_threshold(level, values.len() as u64, rank, tolerance, scan);
    threshold
}

/// `rank` is 1 for the largest magnitude and `length` for the smallest.
pub(super) fn find_threshold<E>(
    level: Level,
    length: u64,
    rank: u64,
    tolerance: u64,
    scan: &mut Scan<'_, E>,
) -> Result<Threshold, E> {
    if length <= MAX_BISECTED_LENGTH as u64 {
        let (mut buffer, mut filled_length) = ([0; MAX_BISECTED_LENGTH], 0);
        scan(&mut |values| {
            buffer[filled_length..][..values.len()].copy_from_slice(bytemuck::cast_slice(values));
            filled_length += values.len();
        })?;
        return Ok(
            dispatch!(level, simd => bisect_buffer(simd, &mut buffer, filled_length, rank, tolerance)),
        );
    }
    if let Some(threshold) = search_bracket(level, length, rank, scan)? {
        return Ok(threshold);
    }
    bisect_magnitudes(0..=MAX_MAGNITUDE, length, rank, tolerance, |minimum| {
        count_from(level, minimum, scan)
    })
}

/// `buffer` has zeros after the bits of `length` values. No step counts them, so the loop needs no
/// scalar remainder.
#[inline(always)]
fn bisect_buffer<S: Simd>(
    simd: S,
    buffer: &mut [i32],
    length: usize,
    rank: u64,
    tolerance: u64,
) -> Threshold {
    let (mut low, mut high) = (i32::MAX, 0);
    for bits in &mut buffer[..length] {
        *bits &= i32::MAX;
        (low, high) = (low.min(*bits), high.max(*bits));
    }
    let magnitudes = &buffer[..length.next_multiple_of(4 * S::i32s::LEN)];
    let Ok(threshold) = bisect_magnitudes(
        low as u32..=high as u32,
        length as u64,
        rank,
        tolerance,
        #[inline(always)]
        |minimum| {
            let mut counts = [S::i32s::splat(simd, 0); 4];
            for vectors in magnitudes.chunks_exact(4 * S::i32s::LEN) {
                for (counts, vector) in counts.iter_mut().zip(vectors.chunks_exact(S::i32s::LEN)) {
                    *counts -=
                        S::i32s::from_slice(simd, vector).simd_gt(minimum as i32 - 1).to_vector();
                }
            }
            Ok::<_, Infallible>(
                (counts[0] + counts[1] + (counts[2] + counts[3])).reduce_sum() as u64
            )
        },
    );
    threshold
}

/// `range` holds all `length` magnitudes. `count_from` returns how many are at least its argument,
/// which is never 0.
#[inline(always)]
fn bisect_magnitudes<E>(
    range: RangeInclusive<u32>,
    length: u64,
    rank: u64,
    tolerance: u64,
    mut count_from: impl FnMut(u32) -> Result<u64, E>,
) -> Result<Threshold, E> {
    // `count` values are at least `low`, and `larger_count` are above `high`.
    let ((mut low, mut high), mut count, mut larger_count) = (range.into_inner(), length, 0);
    while low < high && count > rank + tolerance {
        let trial = low.midpoint(high) + 1;
        let trial_count = count_from(trial)?;
        let is_reached = trial_count >= rank;
        low = select_unpredictable(is_reached, trial, low);
        high = select_unpredictable(is_reached, high, trial - 1);
        count = select_unpredictable(is_reached, trial_count, count);
        larger_count = select_unpredictable(is_reached, larger_count, trial_count);
    }
    Ok(Threshold { magnitude: low, count, larger_count })
}

/// Returns `None` if the sample was not representative.
fn search_bracket<E>(
    level: Level,
    length: u64,
    rank: u64,
    scan: &mut Scan<'_, E>,
) -> Result<Option<Threshold>, E> {
    let sample = collect_sample(length, scan)?;
    let (sample_length, fraction) = (sample.len() as f64, rank as f64 / length as f64);
    let deviation = (sample_length * fraction * (1.0 - fraction)).sqrt();
    let mut bracket = Bracket::for_sample(level, &sample, fraction, deviation);
    // Several times the expected count. It bounds the memory, and the depth of the recursion.
    let max_count = (length as f64 * (20.0 * (deviation + 1.0) / sample_length).min(0.75)) as usize;
    scan(&mut |values| {
        if bracket.count_candidates() <= max_count {
            bracket.add_values(level, values);
        }
    })?;
    let is_complete = bracket.count_candidates() <= max_count;
    Ok(is_complete.then(|| Bracket::find_threshold(level, &[&bracket], rank)).flatten())
}

fn collect_sample<E>(length: u64, scan: &mut Scan<'_, E>) -> Result<Vec<f32>, E> {
    let count = (length.isqrt() * 3).min(MAX_SAMPLE_LENGTH);
    let mut indexes = select_sample_indexes(length, count).peekable();
    let (mut sample, mut first_index) = (Vec::with_capacity(count as usize), 0);
    scan(&mut |values| {
        let end = first_index + values.len() as u64;
        while let Some(index) = indexes.next_if(|&index| index < end) {
            sample.push(values[(index - first_index) as usize]);
        }
        first_index = end;
    })?;
    Ok(sample)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_threshold_when_the_sample_is_not_representative() {
        let indexes: Vec<f32> = (0..50_000).map(|index| index as f32).collect();
        let Ok(sample) = collect_sample(50_000, &mut |visit| {
            indexes.chunks(777).for_each(visit);
            Ok::<_, Infallible>(())
        });
        // The sampled values are all too large, all too small, or at both extremes.
        for outliers in [[1e9, 1e9], [0.0, 0.0], [0.0, 1e9]] {
            let mut values = indexes.clone();
            for (&index, outlier) in sample.iter().zip(outliers.into_iter().cycle()) {
                values[index as usize] = outlier;
            }
            let mut sorted = values.clone();
            sorted.sort_by(|left, right| right.total_cmp(left));
            for rank in [1, 10_000, 25_000, 50_000] {
                let threshold = find_threshold_in(Level::new(), &values, rank, 0);
                let count_from = |minimum: u32| {
                    sorted.partition_point(|value| value.to_bits() >= minimum) as u64
                };
                assert_eq!(threshold.count, count_from(threshold.magnitude));
                if threshold.count != rank {
                    assert_eq!(threshold.magnitude, sorted[rank as usize - 1].to_bits());
                    assert_eq!(threshold.larger_count, count_from(threshold.magnitude + 1));
                }
            }
        }
    }
}
