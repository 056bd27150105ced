//! The trim of `ties`: finds the last element kept, in bounded memory.
//!
//! A sample gives two magnitudes that almost surely bracket the threshold. One vectorized pass counts
//! the values above the bracket and collects the few inside it, and the search continues among those.
//! Short inputs, and a sample that misleads, are bisected by counting.

use std::{convert::Infallible, hint::select_unpredictable, io};

use fearless_simd::{Level, dispatch, prelude::*};

use super::vector::Selector;
use crate::plan::get_magnitude;

/// Bisection is faster than sampling for at most this many values.
const MAX_BISECTED_LENGTH: usize = 1024;
const MAX_SAMPLE_LENGTH: u64 = 1 << 18;
/// The bracket's half-width in standard deviations. It misses about once in 16,000 tensors.
const BRACKET_DEVIATIONS: f64 = 4.0;
const PIECE_LENGTH: usize = 1024;

/// Passes all of a tensor's values to its argument, in index order, whenever it is called.
pub(super) type Scan<'a, E> = dyn FnMut(&mut dyn FnMut(&[f32])) -> Result<(), E> + 'a;

/// Keeps magnitudes above `magnitude`, and those equal to it up to `last_index`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Trim {
    magnitude: u32,
    last_index: u64,
}

/// The magnitude of some rank, and the counts of values that are above it and equal to it.
struct Threshold {
    magnitude: u32,
    larger_count: u64,
    equal_count: u64,
}

impl Trim {
    /// Selects the largest `kept_count` of `length` finite values.
    pub fn select(
        level: Level,
        length: u64,
        kept_count: u64,
        scan: &mut Scan<'_, io::Error>,
    ) -> io::Result<Self> {
        let Threshold { magnitude, larger_count, equal_count } =
            find_threshold(level, length, kept_count, scan)?;
        // A zero adds nothing, whether or not it is kept.
        if larger_count + equal_count == kept_count || magnitude == 0 {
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

fn find_threshold_in(level: Level, values: &[f32], rank: u64) -> Threshold {
    let scan = &mut |visit: &mut dyn FnMut(&[f32])| {
        visit(values);
        Ok::<_, Infallible>(())
    };
    let Ok(threshold) = find_threshold(level, values.len() as u64, rank, scan);
    threshold
}

/// `rank` is 1 for the largest magnitude and `length` for the smallest.
fn find_threshold<E>(
    level: Level,
    length: u64,
    rank: u64,
    scan: &mut Scan<'_, E>,
) -> Result<Threshold, E> {
    if length <= MAX_BISECTED_LENGTH as u64 {
        let (mut buffer, mut filled_length) = ([0.0; MAX_BISECTED_LENGTH], 0);
        scan(&mut |values| {
            buffer[filled_length..][..values.len()].copy_from_slice(values);
            filled_length += values.len();
        })?;
        return Ok(dispatch!(level, simd => bisect_buffer(simd, &mut buffer, filled_length, rank)));
    }
    if let Some(threshold) = search_bracket(level, length, rank, scan)? {
        return Ok(threshold);
    }
    bisect_magnitudes(length, rank, |minimum| {
        let mut count = 0;
        scan(&mut |values| {
            count += dispatch!(level, _ => count_values(values, |other| other >= minimum));
        })?;
        Ok(count)
    })
}

/// `buffer` has zeros after `length`, which no step counts, so the loop needs no scalar remainder.
#[inline(always)]
fn bisect_buffer<S: Simd>(simd: S, buffer: &mut [f32], length: usize, rank: u64) -> Threshold {
    let values = &mut buffer[..length.next_multiple_of(S::u32s::LEN)];
    values.iter_mut().for_each(|value| *value = value.abs());
    let Ok(threshold) = bisect_magnitudes(
        length as u64,
        rank,
        #[inline(always)]
        |minimum| {
            let mut count = 0u64;
            for vector in bytemuck::cast_slice::<f32, u32>(values).chunks_exact(S::u32s::LEN) {
                let is_counted = S::u32s::from_slice(simd, vector).simd_ge(minimum);
                count = count.wrapping_add(is_counted.to_bitmask().count_ones().into());
            }
            Ok::<_, Infallible>(count)
        },
    );
    threshold
}

/// `count_from` returns how many magnitudes are at least its argument, which is never 0.
#[inline(always)]
fn bisect_magnitudes<E>(
    length: u64,
    rank: u64,
    mut count_from: impl FnMut(u32) -> Result<u64, E>,
) -> Result<Threshold, E> {
    // `count` values are at least `magnitude`, and `larger_count` are beyond the remaining range.
    let (mut magnitude, mut count, mut larger_count) = (0, length, 0);
    for bit in (0..31).rev() {
        let trial = magnitude | 1 << bit;
        let trial_count = count_from(trial)?;
        let is_reached = trial_count >= rank;
        magnitude = select_unpredictable(is_reached, trial, magnitude);
        count = select_unpredictable(is_reached, trial_count, count);
        larger_count = select_unpredictable(is_reached, larger_count, trial_count);
    }
    Ok(Threshold { magnitude, larger_count, equal_count: count - larger_count })
}

/// Returns `None` if the sample was not representative.
fn search_bracket<E>(
    level: Level,
    length: u64,
    rank: u64,
    scan: &mut Scan<'_, E>,
) -> Result<Option<Threshold>, E> {
    let sample = draw_sample(length, scan)?;
    let (sample_length, fraction) = (sample.len() as f64, rank as f64 / length as f64);
    let margin = BRACKET_DEVIATIONS * (sample_length * fraction * (1.0 - fraction)).sqrt() + 2.0;
    let find_magnitude = |sample_rank: f64| match sample_rank {
        ..1.0 => f32::INFINITY.to_bits(),
        _ if sample_rank > sample_length => 0,
        _ => find_threshold_in(level, &sample, sample_rank as u64).magnitude,
    };
    let mut bracket = Bracket {
        high: find_magnitude(sample_length * fraction - margin),
        low: find_magnitude(sample_length * fraction + margin),
        counts: [0; 3],
        candidates: Vec::new(),
        max_candidate_count: (length as f64 * (4.0 * margin / sample_length).min(0.75)) as usize,
    };
    scan(&mut |values| {
        for piece in values.chunks(PIECE_LENGTH) {
            dispatch!(level, simd => bracket.add_values(simd, piece));
        }
    })?;
    let Bracket { high, low, counts: [above_high, from_high, from_low], candidates, .. } = bracket;
    let above_low = from_high + candidates.len() as u64;
    let create_threshold = |magnitude, larger_count, count: u64| {
        Some(Threshold { magnitude, larger_count, equal_count: count - larger_count })
    };
    Ok(if rank <= above_high || rank > from_low {
        None
    } else if rank <= from_high {
        create_threshold(high, above_high, from_high)
    } else if candidates.len() > bracket.max_candidate_count {
        None
    } else if rank > above_low {
        create_threshold(low, above_low, from_low)
    } else {
        let threshold = find_threshold_in(level, &candidates, rank - from_high);
        Some(Threshold { larger_count: threshold.larger_count + from_high, ..threshold })
    })
}

/// Takes one value from each stride, at a varying offset so that a matrix's columns don't alias.
fn draw_sample<E>(length: u64, scan: &mut Scan<'_, E>) -> Result<Vec<f32>, E> {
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
    /// The counts of magnitudes above `high`, at least `high`, and at least `low`.
    counts: [u64; 3],
    /// The magnitudes strictly between `low` and `high`. Copies of either bound are only counted,
    /// since a sparse or low-precision tensor has very many.
    candidates: Vec<f32>,
    max_candidate_count: usize,
}

impl Bracket {
    #[inline(always)]
    fn add_values<S: Simd>(&mut self, simd: S, values: &[f32]) {
        let Self { high, low, .. } = *self;
        self.counts[0] += count_values(values, |magnitude| magnitude > high);
        self.counts[1] += count_values(values, |magnitude| magnitude >= high);
        self.counts[2] += count_values(values, |magnitude| magnitude >= low);
        if self.candidates.len() > self.max_candidate_count {
            return;
        }
        let (mut inside, mut inside_count) = ([0u32; PIECE_LENGTH], 0);
        let mut vectors = bytemuck::cast_slice::<f32, u32>(values).chunks_exact(S::u32s::LEN);
        for vector in &mut vectors {
            let magnitudes = S::u32s::from_slice(simd, vector) & (u32::MAX >> 1);
            let is_inside = magnitudes.simd_gt(low) & magnitudes.simd_lt(high);
            magnitudes.compress(is_inside).store_slice(&mut inside[inside_count..][..S::u32s::LEN]);
            inside_count += is_inside.to_bitmask().count_ones() as usize;
        }
        for magnitude in vectors.remainder().iter().map(|bits| bits & (u32::MAX >> 1)) {
            inside[inside_count] = magnitude;
            inside_count += usize::from(low < magnitude && magnitude < high);
        }
        self.candidates.extend_from_slice(bytemuck::cast_slice(&inside[..inside_count]));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_threshold_when_the_sample_is_not_representative() {
        let indexes: Vec<f32> = (0..50_000).map(|index| index as f32).collect();
        let Ok(sample) = draw_sample(50_000, &mut |visit| {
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
                let threshold = find_threshold_in(Level::new(), &values, rank as u64);
                let expected = sorted[rank - 1];
                assert_eq!(threshold.magnitude, expected.to_bits());
                let count = |limit: f32| sorted.partition_point(|&value| value > limit) as u64;
                assert_eq!(threshold.larger_count, count(expected));
                assert_eq!(threshold.equal_count, count(expected.next_down()) - count(expected));
            }
        }
    }
}
