//! How an element's sums are laid out in i64 planes, and which layout a range of sums needs.

use mergemesh_types::ContributionSet;
use num_integer::Integer;
use serde::{Deserialize, Serialize};

use super::decimal::{DecimalCode, DecimalRange};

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
    decimal: DecimalRange,
}

impl WeightRange {
    pub fn for_set(contributions: &ContributionSet) -> Self {
        let mut weights: Vec<_> = contributions.iter().map(|it| it.weight.to_integer()).collect();
        weights.sort_unstable();
        let mut range = Self { total: contributions.get_total_weight(), ..Self::default() };
        for equal_weights in weights.chunk_by(i64::eq) {
            range.unit = range.unit.gcd(&equal_weights[0]);
            range.decimal.add_weight(equal_weights[0], equal_weights.len());
        }
        range
    }

    /// Returns a range that covers the subsets of either set.
    pub fn join_range(self, other: Self) -> Self {
        Self {
            unit: self.unit.gcd(&other.unit),
            total: self.total.max(other.total),
            decimal: self.decimal.join_range(other.decimal),
        }
    }
}

/// Maps a sum of weights to a small number, and adds like the weights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum WeightCode {
    /// Counts multiples of this, which has at most 24 significant bits, like every weight.
    Unit(i64),
    Decimal(DecimalCode),
}

/// What turns a [`WeightCode`] into its weight in f64.
#[derive(Clone, Copy)]
pub(super) enum WeightFactors {
    Unit(f64),
    /// The weight is `round(round(code * step_share) * step_factor + code * code_factor)`.
    Decimal {
        step_share: f64,
        step_factor: f64,
        code_factor: f64,
    },
}

impl WeightCode {
    /// Returns how many bits the code of any sum of `weights` has, unless one has no code.
    fn count_bits(self, WeightRange { unit, total, decimal }: WeightRange) -> Option<u32> {
        let max_code = match self {
            Self::Unit(divisor) => (unit % divisor == 0 && total < i64::MAX.into())
                .then(|| total / i128::from(divisor)),
            Self::Decimal(code) => code.find_max_code(decimal, total),
        };
        Some(max_code?.max(1).ilog2() + 1)
    }

    pub fn encode_weight(self, weight: i64) -> i64 {
        match self {
            Self::Unit(unit) => weight / unit,
            Self::Decimal(code) => code.encode_weight(weight),
        }
    }

    fn decode_weight(self, word: i64) -> i64 {
        match self {
            Self::Unit(unit) => word * unit,
            Self::Decimal(code) => code.decode_weight(word),
        }
    }

    pub fn compute_factors(self) -> WeightFactors {
        match self {
            Self::Unit(unit) => WeightFactors::Unit(unit as f64),
            Self::Decimal(code) => code.compute_factors(),
        }
    }
}

/// The planes of one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Planes {
    Terms,
    /// The positive terms, and the negative terms.
    SignedTerms,
    /// The low `bit_count` bits of each of those two planes are the weight of its terms.
    InlineWeights {
        code: WeightCode,
        bit_count: u32,
    },
    /// The positive terms' weight is in the low half of a third plane, in multiples of `unit`.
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
        let codes =
            [WeightCode::Unit(unit), WeightCode::Decimal(DecimalCode::new(weights.decimal))];
        let inline_planes = codes.into_iter().filter_map(|code| {
            // The spare bit lets the set double before the layout changes again.
            let bit_count = code.count_bits(weights)? + 1;
            let bit_count = bit_count.clamp(MIN_INLINE_BIT_COUNT, PACKED_WEIGHT_BIT_COUNT);
            Some(Self::InlineWeights { code, bit_count })
        });
        (inline_planes.min_by_key(|planes| planes.get_shift()).into_iter())
            .chain([Self::PackedWeights { unit }])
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

    pub fn get_weight_code(self) -> WeightCode {
        match self {
            Self::InlineWeights { code, .. } => code,
            Self::PackedWeights { unit } => WeightCode::Unit(unit),
            _ => WeightCode::Unit(1),
        }
    }

    /// Returns the largest magnitude of a sum in a plain plane.
    pub fn get_sum_limit(self) -> u128 {
        MAX_NARROW_SUM >> self.get_shift()
    }

    pub fn can_hold_weights(self, weights: WeightRange) -> bool {
        let bit_count = match self {
            Self::InlineWeights { bit_count, .. } => bit_count,
            Self::PackedWeights { .. } => PACKED_WEIGHT_BIT_COUNT,
            _ => return true,
        };
        self.get_weight_code().count_bits(weights).is_some_and(|count| count <= bit_count)
    }

    /// Returns the two sums of terms and their integer weights, from one word of each plane.
    #[inline(always)]
    pub fn decode_words(self, words: [i64; 4]) -> [i64; 4] {
        let [positive, negative, packed, _] = words;
        match self {
            Self::InlineWeights { code, bit_count } => {
                let get_weight = |word: i64| code.decode_weight(word & ((1 << bit_count) - 1));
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
            Self::InlineWeights { code, bit_count } => {
                let join = |sum: i64, weight: i64| (sum << bit_count) | code.encode_weight(weight);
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
