//! Finds whether a checkpoint was trained from the base in a lower precision. The base's rounding
//! error is then no update, and each contribution would add it again.

use std::io;

use mergemesh_tensor::FloatDtype;

use crate::{conversion::Update, names::is_running_statistic, tensors::round_value};

const SAMPLE_LENGTH: u64 = 4096;
/// The rounded base must be closer by this many standard errors.
const MIN_SIGNIFICANCE: f64 = 6.0;
/// An error below 1% of the update is kept, and so is the contribution's id.
const MIN_RELATIVE_GAIN: f64 = 1e-4;

/// Returns whether loading in `dtype` can explain a part of `update`. A running statistic is exempt,
/// since only the exact difference keeps an averaged variance positive.
pub(crate) fn is_roundable(Update { base, replacement, .. }: &Update, dtype: FloatDtype) -> bool {
    replacement.as_ref().is_some_and(|t| [dtype, FloatDtype::F32].contains(&t.get_saved_dtype()))
        && base.dtype != dtype
        && !is_running_statistic(&base.get_tensor().name)
}

/// Returns what is subtracted from `value`, if training started from `base` in `dtype`.
pub(crate) fn find_origin(value: f32, base: f32, dtype: FloatDtype) -> f32 {
    let rounded = round_value(base, dtype);
    // The rows that an input omits have the base's own values.
    if value != base && base.is_finite() && rounded.is_finite() { rounded } else { base }
}

/// Returns by how much rounding the base to `dtype` lowers the delta's squared norm, if that is
/// significant. The sums are sequential, so the result is the same on every machine.
fn estimate_gain(updates: &[Update], dtype: FloatDtype) -> io::Result<Option<f64>> {
    let (mut gain, mut variance, mut square_sum) = (0.0, 0.0, 0.0);
    for update in updates.iter().filter(|update| is_roundable(update, dtype)) {
        let (base, replacement) =
            (&update.base, update.replacement.as_ref().expect("it is roundable"));
        let count = base.get_tensor().count_elements();
        let length = count.min(SAMPLE_LENGTH);
        let (start, weight) = ((count - length) / 2, count as f64 / length as f64);
        let range = start..start + length;
        let pairs =
            replacement.read_values(range.clone())?.into_iter().zip(base.read_values(range)?);
        for (value, base) in pairs.filter(|(value, base)| value.is_finite() && base.is_finite()) {
            let [square, rounded_square] = [base, find_origin(value, base, dtype)].map(|origin| {
                let difference = f64::from(value) - f64::from(origin);
                weight * difference * difference
            });
            gain += square - rounded_square;
            variance += (square - rounded_square) * (square - rounded_square);
            square_sum += square;
        }
    }
    let min_gain = (MIN_SIGNIFICANCE * f64::sqrt(variance)).max(MIN_RELATIVE_GAIN * square_sum);
    Ok((gain > min_gain).then_some(gain))
}

/// Returns the dtype in which the base is evidently closer to the checkpoint than as it is stored.
pub(crate) fn find_start_dtype(updates: &[Update]) -> io::Result<Option<FloatDtype>> {
    // `None` is less than any gain.
    let [bf16_gain, f16_gain] =
        [estimate_gain(updates, FloatDtype::BF16)?, estimate_gain(updates, FloatDtype::F16)?];
    Ok(if f16_gain > bf16_gain {
        Some(FloatDtype::F16)
    } else {
        bf16_gain.map(|_| FloatDtype::BF16)
    })
}
