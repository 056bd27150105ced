//! The trim of `ties`: finds the last element kept, in bounded memory.
//!
//! A sample gives two magnitudes that almost surely bracket the threshold. One vectorized pass counts
//! the values above the bracket and collects the few inside it, and the search continues among those.
//! Short inputs, and a sample that misleads, are bisected by counting, until the count is the rank.

use std::{convert::Infallible, hint::select_unpredictable, io, ops::RangeInclusive};

use fearless_simd::{Level, dispatch, prelude::*};

use super::vector::{MAX_LANE_COUNT, Selector};
use crate::plan::get_magnitude;

/// Bisection is faster than sampling for at most this many values.
const MAX_BISECTED_LENGTH: usize = 2048;
const MAX_SAMPLE_LENGTH: u64 = 1 << 18;
/// The bracket's half-width in standard deviations. It misses about once in 16,000 tensors.
const BRACKET_DEVIATIONS: f64 = 4.0;
const PIECE_LENGTH: usize = 1024;
const MAX_MAGNITUDE: u32 = u32::MAX >> 1;

/// Passes all of a tensor's values to its argument, in index order, whenever it is called.
pub(super) type Scan<'a, E> = dyn FnMut(&mut dyn FnMut(&[f32])) -> Result<(), E> + 'a;

/// Keeps magnitudes above `magnitude`, and those equal to it up to `last_index`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Trim {
    magnitude: u32,
    last_index: u64,
}

/// A magnitude that `count` values reach, which is at least some rank. If `count` exceeds the rank
/// by more than the search's tolerance, this is the rank's own magnitude and `larger_count` values
/// are above it.
struct Threshold {
    magnitude: u32,
    count: u64,
    larger_count: u64,
}

impl Trim {
    /// Selects the largest `kept_count` of `length` values.
    pub fn select(
        level: Level,
        length: u64,
        kept_count: u64,
        scan: &mut Scan<'_, io::Error>,
    ) -> io::Result<Self> {
        let Threshold { magnitude, count, larger_count } =
            find_threshold(level, length, kept_count, 0, scan)?;
        // A zero adds nothing, whether or not it is kept.
        if count == kept_count || magnitude == 0 {
            return Ok(Self { magnitude, last_index: u64::MAX });
        }
        let (mut remaining_count, mut next_index) = (kept_count - larger_count, 0);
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

    /// Returns the selector for a batch of values, the first of which has `first_index` in its tensor.
    #[inline(always)]
    pub fn create_selector<S: Simd>(self, simd: S, first_index: u64) -> impl Selector<S> {
        let inclusive_count = self.last_index.saturating_add(1).saturating_sub(first_index);
        let inclusive_count = inclusive_count.min(i32::MAX as u64) as i32;
        let mut remaining_counts = S::i32s::from_fn(simd, |lane| inclusive_count - lane as i32);
        let magnitude = S::i32s::splat(simd, self.magnitude as i32);
        #[inline(always)]
        move |_, values: S::f32s| {
            // A true lane is -1.
            let largest_dropped = magnitude + remaining_counts.simd_gt(0).to_vector();
            remaining_counts -= S::i32s::LEN as i32;
            values.abs().bitcast::<S::i32s>().simd_gt(largest_dropped)
        }
    }
}

/// `values` has fewer than 2^32 elements, so that the count fits a 32-bit lane.
#[inline(always)]
fn count_values(values: &[f32], is_counted: impl Fn(u32) -> bool) -> u64 {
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

fn find_threshold_in(level: Level, values: &[f32], rank: u64, tolerance: u64) -> Threshold {
    let scan = &mut |visit: &mut dyn FnMut(&[f32])| {
        visit(values);
        Ok::<_, Infallible>(())
    };
    let Ok(threshold) = find_threshold(level, values.len() as u64, rank, tolerance, scan);
    threshold
}

/// `rank` is 1 for the largest magnitude and `length` for the smallest.
fn find_threshold<E>(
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
    let margin = BRACKET_DEVIATIONS * (sample_length * fraction * (1.0 - fraction)).sqrt() + 2.0;
    let tolerance = margin / 4.0;
    let find_magnitude = |sample_rank: f64| match sample_rank {
        ..1.0 => MAX_MAGNITUDE,
        _ if sample_rank > sample_length => 0,
        _ => find_threshold_in(level, &sample, sample_rank as u64, tolerance as u64).magnitude,
    };
    let expected_count = length as f64 * (2.0 * margin + tolerance) / sample_length;
    let max_candidate_count = (2.0 * expected_count).min(0.75 * length as f64) as usize;
    let mut bracket = Bracket {
        high: find_magnitude(sample_length * fraction - margin - tolerance),
        low: find_magnitude(sample_length * fraction + margin),
        high_count: 0,
        candidates: Vec::with_capacity(max_candidate_count + PIECE_LENGTH),
        max_candidate_count,
    };
    scan(&mut |values| dispatch!(level, simd => bracket.add_values(simd, values)))?;
    let Bracket { high, low, high_count, candidates, .. } = bracket;
    let above_low_count = high_count + candidates.len() as u64;
    let threshold = if rank <= high_count {
        Threshold {
            magnitude: high,
            count: high_count,
            larger_count: count_from(level, high + 1, scan)?,
        }
    } else if candidates.len() > max_candidate_count {
        return Ok(None);
    } else if rank > above_low_count {
        let count = if low == 0 { length } else { count_from(level, low, scan)? };
        Threshold { magnitude: low, count, larger_count: above_low_count }
    } else {
        let Threshold { magnitude, count, larger_count } =
            find_threshold_in(level, &candidates, rank - high_count, 0);
        Threshold { magnitude, count: count + high_count, larger_count: larger_count + high_count }
    };
    Ok((threshold.larger_count < rank && rank <= threshold.count).then_some(threshold))
}

/// Takes one value from each stride, at a varying offset so that a matrix's columns don't alias.
fn collect_sample<E>(length: u64, scan: &mut Scan<'_, E>) -> Result<Vec<f32>, E> {
    let stride = length / (length.isqrt() * 3).min(MAX_SAMPLE_LENGTH);
    let get_index = |number: u64| {
        let fraction = (number * number).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        number * stride + ((fraction * stride) >> 32)
    };
    let (mut sample, mut first_index) = (Vec::with_capacity((length / stride) as usize + 1), 0);
    scan(&mut |values| {
        while let Some(&value) = values.get((get_index(sample.len() as u64) - first_index) as usize)
        {
            sample.push(value);
        }
        first_index += values.len() as u64;
    })?;
    Ok(sample)
}

struct Bracket {
    high: u32,
    low: u32,
    /// The count of magnitudes that are at least `high`.
    high_count: u64,
    /// The magnitudes strictly between `low` and `high`. Copies of either bound are not collected,
    /// since a sparse or low-precision tensor has very many.
    candidates: Vec<f32>,
    max_candidate_count: usize,
}

impl Bracket {
    #[inline(always)]
    fn add_values<S: Simd>(&mut self, simd: S, values: &[f32]) {
        let (low, below_high) = (self.low as i32, self.high as i32 - 1);
        let mut inside = [0; PIECE_LENGTH + MAX_LANE_COUNT];
        for piece in bytemuck::cast_slice::<f32, i32>(values).chunks(PIECE_LENGTH) {
            let (mut high_counts, mut inside_count) = (S::i32s::splat(simd, 0), 0);
            let mut vectors = piece.chunks_exact(S::i32s::LEN);
            for vector in &mut vectors {
                let magnitudes = S::i32s::from_slice(simd, vector) & i32::MAX;
                let is_high = magnitudes.simd_gt(below_high);
                let is_inside = magnitudes.simd_gt(low) & !is_high;
                high_counts -= is_high.to_vector();
                // The remainder only removes the bounds check.
                let targets = &mut inside[inside_count % PIECE_LENGTH..][..S::i32s::LEN];
                magnitudes.compress(is_inside).store_slice(targets);
                inside_count += is_inside.to_bitmask().count_ones() as usize;
            }
            self.high_count += high_counts.reduce_sum() as u64;
            for magnitude in vectors.remainder().iter().map(|bits| bits & i32::MAX) {
                inside[inside_count] = magnitude;
                inside_count += usize::from(low < magnitude && magnitude <= below_high);
                self.high_count += u64::from(magnitude > below_high);
            }
            if self.candidates.len() <= self.max_candidate_count {
                self.candidates.extend_from_slice(bytemuck::cast_slice(&inside[..inside_count]));
            }
        }
    }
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
