//! How an element's sums are laid out in i64 planes, and which layout a range of sums needs.

use mergemesh_types::ContributionSet;
use num_integer::Integer;
use serde::{Deserialize, Serialize};

/// The largest magnitude of an i64 sum.
pub(super) const MAX_NARROW_SUM: u128 = i64::MAX as u128;
/// For each of the two sums of weights that share a plane.
pub(super) const PACKED_WEIGHT_BIT_COUNT: u32 = 32;
/// A pool of equal weights changes its layout only at 1,024 contributions, and terms keep 53 bits.
const MIN_INLINE_BIT_COUNT: u32 = 10;

/// Bounds every sum of integer weights over a subset of some set.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct WeightRange {
    /// Divides every weight. It is 0 for the empty set.
    unit: i64,
    total: i128,
}

impl WeightRange {
    pub fn for_set(contributions: &ContributionSet) -> Self {
        let weights = contributions.iter().map(|entry| entry.weight.to_integer());
        let unit = weights.fold(0, |unit: i64, weight| match weight.checked_rem(unit) {
            Some(0) => unit,
            _ => unit.gcd(&weight),
        });
        Self { unit, total: contributions.get_total_weight() }
    }

    /// Returns a range that covers the subsets of either set.
    pub fn join_range(self, other: Self) -> Self {
        Self { unit: self.unit.gcd(&other.unit), total: self.total.max(other.total) }
    }

    fn fits_in(self, unit: i64, bit_count: u32) -> bool {
        self.unit % unit == 0 && self.total < (i128::from(unit) << bit_count).min(i64::MAX.into())
    }
}

/// The planes of one group. A sum of weights counts multiples of `unit`, which has at most 24
/// significant bits, like every weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Planes {
    Terms,
    /// The positive terms, and the negative terms.
    SignedTerms,
    /// The low `bit_count` bits of each of those two planes are the weight of its terms.
    InlineWeights {
        unit: i64,
        bit_count: u32,
    },
    /// The positive terms' weight is in the low half of a third plane.
    PackedWeights {
        unit: i64,
    },
    /// Each sum of weights has a plane, and a unit of 1.
    SeparateWeights,
}

impl Planes {
    /// Returns the smallest layout with weights for `weights` and sums of terms up to `max_sum`.
    pub fn for_weights(weights: WeightRange, max_sum: u128) -> Self {
        let unit = weights.unit.max(1);
        // The spare bit lets the set double before the layout changes again.
        let bit_count = (weights.total / i128::from(unit)).max(1).ilog2() + 2;
        let bit_count = bit_count.clamp(MIN_INLINE_BIT_COUNT, PACKED_WEIGHT_BIT_COUNT);
        [Self::InlineWeights { unit, bit_count }, Self::PackedWeights { unit }]
            .into_iter()
            .find(|planes| planes.can_hold_weights(weights) && max_sum <= planes.get_sum_limit())
            .unwrap_or(Self::SeparateWeights)
    }

    pub fn count_planes(self) -> usize {
        match self {
            Self::Terms => 1,
            Self::SignedTerms | Self::InlineWeights { .. } => 2,
            Self::PackedWeights { .. } => 3,
            Self::SeparateWeights => 4,
        }
    }

    pub fn has_weights(self) -> bool {
        !matches!(self, Self::Terms | Self::SignedTerms)
    }

    /// Returns how many of the first planes hold one sum each, above [`Self::get_shift`] bits.
    pub fn count_plain_planes(self) -> usize {
        if let Self::PackedWeights { .. } = self { 2 } else { self.count_planes() }
    }

    pub fn get_shift(self) -> u32 {
        if let Self::InlineWeights { bit_count, .. } = self { bit_count } else { 0 }
    }

    pub fn get_unit(self) -> i64 {
        match self {
            Self::InlineWeights { unit, .. } | Self::PackedWeights { unit } => unit,
            _ => 1,
        }
    }

    /// Returns the largest magnitude of a sum in a plain plane.
    pub fn get_sum_limit(self) -> u128 {
        MAX_NARROW_SUM >> self.get_shift()
    }

    pub fn can_hold_weights(self, weights: WeightRange) -> bool {
        match self {
            Self::InlineWeights { unit, bit_count } => weights.fits_in(unit, bit_count),
            Self::PackedWeights { unit } => weights.fits_in(unit, PACKED_WEIGHT_BIT_COUNT),
            _ => true,
        }
    }

    /// Returns the two sums of terms and their integer weights, from one word of each plane.
    #[inline(always)]
    pub fn decode_words(self, words: [i64; 4]) -> [i64; 4] {
        let [positive, negative, packed, _] = words;
        match self {
            Self::InlineWeights { unit, bit_count } => {
                let get_weight = |word: i64| (word & ((1 << bit_count) - 1)) * unit;
                let (positive_weight, negative_weight) =
                    (get_weight(positive), get_weight(negative));
                [positive >> bit_count, negative >> bit_count, positive_weight, negative_weight]
            }
            Self::PackedWeights { unit } => {
                let get_weight = |word: i64| i64::from(word as u32) * unit;
                let high_half = packed >> PACKED_WEIGHT_BIT_COUNT;
                [positive, negative, get_weight(packed), get_weight(high_half)]
            }
            _ => words,
        }
    }

    /// The inverse of [`Self::decode_words`].
    #[inline(always)]
    pub fn encode_words(self, sums: [i64; 4]) -> [i64; 4] {
        let [positive, negative, positive_weight, negative_weight] = sums;
        match self {
            Self::InlineWeights { unit, bit_count } => {
                let join = |sum: i64, weight: i64| (sum << bit_count) | (weight / unit);
                [join(positive, positive_weight), join(negative, negative_weight), 0, 0]
            }
            Self::PackedWeights { unit } => {
                let high_half = (negative_weight / unit) << PACKED_WEIGHT_BIT_COUNT;
                [positive, negative, high_half | (positive_weight / unit), 0]
            }
            _ => sums,
        }
    }
}
