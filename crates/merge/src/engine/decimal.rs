//! A short code for sums of weights such as 0.3 and 1, whose greatest common divisor is tiny.
//!
//! Such a weight is a count of thousandths plus the error of its rounding to f32. Each part has a
//! large divisor of its own, and the code has a bit field for each. Codes add like their weights.

use num_integer::Integer;
use serde::{Deserialize, Serialize};

use super::planes::WeightFactors;

const DECIMAL_SCALE: i128 = 1000;
/// An integer weight counts multiples of 2^-33.
const FRACTION_BIT_COUNT: u32 = 33;
/// Below it, the roundings in [`WeightFactors::Decimal`] change a weight by less than 1/2.
const MAX_TOTAL_WEIGHT: i128 = 1 << 47;

/// Returns the nearest count of thousandths, and the rest in thousandths of an integer weight.
fn split_weight(weight: i128) -> (i64, i64) {
    let scaled = weight * DECIMAL_SCALE;
    let count = (scaled + (1 << (FRACTION_BIT_COUNT - 1))) >> FRACTION_BIT_COUNT;
    (count as i64, (scaled - (count << FRACTION_BIT_COUNT)) as i64)
}

/// Bounds both parts of every sum of weights over a subset of some set.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct DecimalRange {
    /// Divides every count of thousandths.
    step: i64,
    /// Divides every error. It is 0 if there is none.
    error_unit: i64,
    /// The sum of the errors' magnitudes.
    total_error: i64,
}

impl DecimalRange {
    /// Adds `count` contributions of the integer `weight`.
    pub fn add_weight(&mut self, weight: i64, count: usize) {
        let (step, error) = split_weight(weight.into());
        let total_error = self.total_error + error.abs() * count as i64;
        *self = self.join_range(Self { step, error_unit: error, total_error });
    }

    pub fn join_range(self, other: Self) -> Self {
        Self {
            step: self.step.gcd(&other.step),
            error_unit: self.error_unit.gcd(&other.error_unit),
            total_error: self.total_error.max(other.total_error),
        }
    }
}

/// A code is the count of `step`, shifted left by `error_bit_count`, plus the count of `error_unit`,
/// which may be negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DecimalCode {
    step: i64,
    error_unit: i64,
    error_bit_count: u32,
}

impl DecimalCode {
    pub fn new(range: DecimalRange) -> Self {
        let (step, error_unit) = (range.step.max(1), range.error_unit.max(1));
        // One bit is the sign, and a spare one lets the set double before the code changes again.
        let error_bit_count = (range.total_error / error_unit).max(1).ilog2() + 3;
        Self { step, error_unit, error_bit_count }
    }

    /// Returns a bound on the code of any subset of a set of `total_weight`, unless one has no code.
    pub fn find_max_code(self, range: DecimalRange, total_weight: i128) -> Option<i128> {
        let error_limit = i128::from(self.error_unit) << (self.error_bit_count - 1);
        let is_valid = range.step % self.step == 0
            && range.error_unit % self.error_unit == 0
            && i128::from(range.total_error) < error_limit
            && error_limit <= 1 << (FRACTION_BIT_COUNT - 1)
            && total_weight < MAX_TOTAL_WEIGHT;
        is_valid.then(|| {
            i128::from(split_weight(total_weight).0 / self.step + 1) << self.error_bit_count
        })
    }

    pub fn encode_weight(self, weight: i64) -> i64 {
        let (count, error) = split_weight(weight.into());
        ((count / self.step) << self.error_bit_count) + error / self.error_unit
    }

    pub fn decode_weight(self, code: i64) -> i64 {
        let step_count = (code + (1 << (self.error_bit_count - 1))) >> self.error_bit_count;
        let error = (code - (step_count << self.error_bit_count)) * self.error_unit;
        (((step_count * self.step) << FRACTION_BIT_COUNT) + error) / DECIMAL_SCALE as i64
    }

    pub fn compute_factors(self) -> WeightFactors {
        let step = (i128::from(self.step) << FRACTION_BIT_COUNT)
            - (i128::from(self.error_unit) << self.error_bit_count);
        WeightFactors::Decimal {
            step_share: 1.0 / (1u64 << self.error_bit_count) as f64,
            step_factor: step as f64 / DECIMAL_SCALE as f64,
            code_factor: self.error_unit as f64 / DECIMAL_SCALE as f64,
        }
    }
}
