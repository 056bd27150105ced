//! Two magnitudes between which a threshold is expected. One vectorized pass counts the values at
//! and above them, and collects the few between them, among which the search continues.

use std::convert::Infallible;

use fearless_simd::{Level, dispatch, prelude::*};
use mergemesh_tensor::FloatDtype;

use super::{
    trim::{MAX_MAGNITUDE, Threshold, count_values, find_threshold, find_threshold_in},
    vector::MAX_LANE_COUNT,
};

/// The bracket's half-width in standard deviations. It misses about once in 16,000 tensors.
const BRACKET_DEVIATIONS: f64 = 4.0;
const PIECE_LENGTH: usize = 2048;
/// The vectors that are loaded before any is stored. A store's address depends on the previous
/// vector, and a virtual machine may forbid a load to pass a store whose address is unknown.
const GROUP_LENGTH: usize = 4;

#[derive(Default)]
pub(super) struct Bracket {
    high: u32,
    low: u32,
    /// The counts of magnitudes above `high`, at least `high`, and at least `low`.
    above_count: u64,
    high_count: u64,
    low_count: u64,
    max_magnitude: u32,
    /// The magnitudes strictly between `low` and `high`. Copies of either bound are only counted,
    /// since a sparse or low-precision tensor has very many.
    candidates: Vec<f32>,
}

impl Bracket {
    /// Brackets the magnitude that `fraction` of the values reach. `deviation` is the standard
    /// deviation of the count of `sample` values that reach it.
    pub fn for_sample(level: Level, sample: &[f32], fraction: f64, deviation: f64) -> Self {
        let (length, margin) = (sample.len() as f64, BRACKET_DEVIATIONS * deviation + 2.0);
        let tolerance = margin / 4.0;
        let find_magnitude = |rank: f64| match rank {
            ..1.0 => MAX_MAGNITUDE,
            _ if rank > length => 0,
            _ => find_threshold_in(level, sample, rank as u64, tolerance as u64).magnitude,
        };
        Self {
            high: find_magnitude(length * fraction - margin - tolerance),
            low: find_magnitude(length * fraction + margin),
            ..Self::default()
        }
    }

    /// Returns a bracket with these bounds, to which `values` have been added.
    pub fn count_values(&self, level: Level, values: &[f32]) -> Self {
        // Growing the candidates would copy them several times.
        let candidates = Vec::with_capacity(values.len() / 4);
        let mut bracket = Self { high: self.high, low: self.low, candidates, ..Self::default() };
        bracket.add_values(level, values);
        bracket.candidates.shrink_to_fit();
        bracket
    }

    pub fn count_candidates(&self) -> usize {
        self.candidates.len()
    }

    /// Returns the bits of the largest magnitude so far. NaN is above every other value.
    pub fn get_max_magnitude(&self) -> u32 {
        self.max_magnitude
    }

    pub fn add_values(&mut self, level: Level, values: &[f32]) {
        match self.high {
            0 => dispatch!(level, _ => self.count_nonzero(values)),
            _ => dispatch!(level, simd => self.add_vectors(simd, values)),
        }
    }

    /// Both bounds are 0 if a tensor has fewer changes than it may keep.
    #[inline(always)]
    fn count_nonzero(&mut self, values: &[f32]) {
        for piece in bytemuck::cast_slice::<f32, i32>(values).chunks(PIECE_LENGTH) {
            let (mut count, mut max_magnitude) = (0u32, 0);
            for bits in piece {
                count = count.wrapping_add(u32::from(bits & i32::MAX > 0));
                max_magnitude = max_magnitude.max(bits & i32::MAX);
            }
            self.above_count += u64::from(count);
            self.max_magnitude = self.max_magnitude.max(max_magnitude as u32);
        }
        self.high_count += values.len() as u64;
        self.low_count += values.len() as u64;
    }

    /// The first pass keeps the few magnitudes within the bounds, and the second drops the bounds.
    #[inline(always)]
    fn add_vectors<S: Simd>(&mut self, simd: S, values: &[f32]) {
        // No magnitude of a zero passes the first pass, since most values may be zeros.
        let (low, high) = (self.low.max(1) as i32, self.high as i32);
        let [within, inside] = &mut [[0; PIECE_LENGTH + MAX_LANE_COUNT]; 2];
        for piece in bytemuck::cast_slice::<f32, i32>(values).chunks(PIECE_LENGTH) {
            let first = filter_magnitudes(simd, piece, (low - 1, high), within);
            let within = &within[..first.kept_count];
            let second = filter_magnitudes(simd, within, (self.low as i32, high - 1), inside);
            let (above_count, length) = (first.above_count as u64, piece.len() as u64);
            self.above_count += above_count;
            self.high_count += above_count + second.above_count as u64;
            self.low_count +=
                if self.low == 0 { length } else { above_count + within.len() as u64 };
            self.max_magnitude = self.max_magnitude.max(first.max_magnitude as u32);
            self.candidates.extend_from_slice(bytemuck::cast_slice(&inside[..second.kept_count]));
        }
    }

    /// Returns the threshold of `rank` among the values of all `pieces`, which have the same bounds,
    /// unless it lies outside those.
    pub fn find_threshold(level: Level, pieces: &[&Self], rank: u64) -> Option<Threshold> {
        let sum_counts = |count: fn(&Self) -> u64| pieces.iter().copied().map(count).sum::<u64>();
        let (high_count, candidate_count) = (
            sum_counts(|piece| piece.high_count),
            sum_counts(|piece| piece.candidates.len() as u64),
        );
        let threshold = if rank <= high_count {
            let larger_count = sum_counts(|piece| piece.above_count);
            Threshold { magnitude: pieces[0].high, count: high_count, larger_count }
        } else if rank > high_count + candidate_count {
            let count = sum_counts(|piece| piece.low_count);
            Threshold {
                magnitude: pieces[0].low,
                count,
                larger_count: high_count + candidate_count,
            }
        } else {
            let scan = &mut |visit: &mut dyn FnMut(&[f32])| {
                pieces.iter().for_each(|piece| visit(&piece.candidates));
                Ok::<_, Infallible>(())
            };
            let Ok(Threshold { magnitude, count, larger_count }) =
                find_threshold(level, candidate_count, rank - high_count, 0, scan);
            let (count, larger_count) = (count + high_count, larger_count + high_count);
            // Any magnitude up to the smallest candidate is reached by all of them.
            Threshold { magnitude: magnitude.max(pieces[0].low + 1), count, larger_count }
        };
        (threshold.larger_count < rank && rank <= threshold.count).then_some(threshold)
    }

    /// Returns how many values have `magnitude`, which is within the bounds.
    pub fn count_equal(&self, level: Level, magnitude: u32) -> u64 {
        if magnitude == self.high {
            self.high_count - self.above_count
        } else if magnitude == self.low {
            self.low_count - self.high_count - self.candidates.len() as u64
        } else {
            dispatch!(level, _ => count_values(&self.candidates, |other| other == magnitude))
        }
    }
}

struct FilterCounts {
    kept_count: usize,
    above_count: usize,
    max_magnitude: i32,
}

/// Copies the magnitudes of `values` that are above `low` and at most `high` to `kept`, and counts
/// those above `high`.
#[inline(always)]
#[expect(clippy::needless_range_loop, reason = "see `super::vector`")]
fn filter_magnitudes<S: Simd>(
    simd: S,
    values: &[i32],
    (low, high): (i32, i32),
    kept: &mut [i32; PIECE_LENGTH + MAX_LANE_COUNT],
) -> FilterCounts {
    let (zero, group_length) = (S::i32s::splat(simd, 0), GROUP_LENGTH * S::i32s::LEN);
    let (mut above_counts, mut maxima, mut kept_count) = (zero, zero, 0);
    let width = if high > low { high.abs_diff(low) } else { 0 };
    let (groups, remainder) = values.split_at(values.len() / group_length * group_length);
    for group_index in 0..groups.len() / group_length {
        let (group, mut vectors) =
            (&groups[group_index * group_length..][..group_length], [zero; GROUP_LENGTH]);
        for index in 0..GROUP_LENGTH {
            vectors[index] =
                S::i32s::from_slice(simd, &group[index * S::i32s::LEN..][..S::i32s::LEN])
                    & i32::MAX;
        }
        for index in 0..GROUP_LENGTH {
            let (magnitudes, distances) =
                (vectors[index], S::i32s::splat(simd, high) - vectors[index]);
            let is_kept = distances.bitcast::<S::u32s>().simd_lt(width);
            above_counts -= distances >> 31;
            maxima = maxima.max(magnitudes);
            // The remainder only removes the bounds check.
            magnitudes
                .compress(is_kept)
                .store_slice(&mut kept[kept_count % PIECE_LENGTH..][..S::i32s::LEN]);
            kept_count += is_kept.to_bitmask().count_ones() as usize;
        }
    }
    let (mut above_count, mut max_magnitude) =
        (above_counts.reduce_sum() as usize, maxima.reduce_max());
    for bits in remainder {
        let magnitude = bits & i32::MAX;
        kept[kept_count] = magnitude;
        kept_count += usize::from(low < magnitude && magnitude <= high);
        above_count += usize::from(magnitude > high);
        max_magnitude = max_magnitude.max(magnitude);
    }
    FilterCounts { kept_count, above_count, max_magnitude }
}

/// Groups of nearby values, in the order of their tensor. The values of one group are alike, since
/// they share rows, so the groups and not the values determine how exact the sample is.
#[derive(Default)]
pub(super) struct Sample {
    values: Vec<f32>,
    group_ends: Vec<usize>,
}

impl Sample {
    pub fn add_group(&mut self, dtype: FloatDtype, bytes: &[u8]) {
        dtype.decode_elements(bytes, &mut self.values);
        self.group_ends.push(self.values.len());
    }

    /// Returns the variance of the count of values that reach `magnitude`. Each group stands for its
    /// own part of the tensor, so only the differences between neighbors are noise.
    fn estimate_variance(&self, level: Level, magnitude: u32) -> f64 {
        let starts = [0].iter().chain(&self.group_ends);
        let compute_fraction = |(&start, &end): (&usize, &usize)| {
            let group = &self.values[start..end];
            let count = dispatch!(level, _ => count_values(group, |other| other >= magnitude));
            count as f64 / group.len().max(1) as f64
        };
        let fractions: Vec<f64> = starts.zip(&self.group_ends).map(compute_fraction).collect();
        let differences = fractions.windows(2).map(|pair| pair[1] - pair[0]);
        let squares: f64 = differences.map(|difference| difference * difference).sum();
        let (group_count, length) = (fractions.len() as f64, self.values.len() as f64);
        // An estimate from few groups is itself uncertain.
        let variance = squares / (2.0 * (group_count - 1.0)) * (1.0 + 12.0 / group_count);
        variance / group_count * length * length
    }

    /// Returns the bounds of the magnitude that `fraction` of the tensor reaches.
    pub fn estimate_bracket(&self, level: Level, fraction: f64) -> Bracket {
        let length = self.values.len() as f64;
        if self.group_ends.len() < 2 || self.values.is_empty() {
            return Bracket { high: MAX_MAGNITUDE, ..Bracket::default() };
        }
        let rank = ((fraction * length) as u64).max(1);
        let magnitude = find_threshold_in(level, &self.values, rank, 0).magnitude;
        // The two differ if many values equal the threshold.
        let variances = [magnitude, magnitude + 1].map(|m| self.estimate_variance(level, m));
        let variance = variances.into_iter().fold(length * fraction * (1.0 - fraction), f64::max);
        Bracket::for_sample(level, &self.values, fraction, variance.sqrt())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{list_simd_levels, plan::get_magnitude};

    #[test]
    fn every_simd_level_counts_like_a_scalar_filter() {
        let (rng, bounds) = (&mut StdRng::seed_from_u64(1), [0, 1, 2, 3, 1 << 30, MAX_MAGNITUDE]);
        let pairs = bounds.into_iter().flat_map(|low| bounds.map(|high| (low, high)));
        for (low, high) in pairs.filter(|(low, high)| low <= high) {
            let values: Vec<f32> = (0..rng.random_range(0..3 * PIECE_LENGTH))
                .map(|_| bounds[rng.random_range(0..bounds.len())] | rng.random::<u32>() << 31)
                .map(f32::from_bits)
                .collect();
            let magnitudes = values.iter().copied().map(get_magnitude);
            let count_from =
                |minimum| magnitudes.clone().filter(|&it| it >= minimum).count() as u64;
            let inside: Vec<u32> = magnitudes.clone().filter(|&it| low < it && it < high).collect();
            for level in list_simd_levels() {
                let bracket =
                    Bracket { high, low, ..Bracket::default() }.count_values(level, &values);
                let counts = [bracket.above_count, bracket.high_count, bracket.low_count];
                assert_eq!(
                    counts,
                    [high + 1, high, low].map(count_from),
                    "{low}, {high}, {level:?}"
                );
                assert_eq!(bytemuck::cast_slice::<f32, u32>(&bracket.candidates), inside);
                assert_eq!(Some(bracket.max_magnitude), magnitudes.clone().max());
            }
        }
    }
}
