//! Finds whether a checkpoint was trained from the base in a lower precision. The base's rounding
//! error is then no update, and each contribution would add it again.

use std::{collections::BTreeMap, io};

use mergemesh_tensor::FloatDtype;

use crate::{
    conversion::Update,
    names::{is_running_statistic, remove_numbers},
    tensors::round_value,
};

const SAMPLE_LENGTH: u64 = 4096;
/// The rounded base must be closer by this many standard errors.
const MIN_SIGNIFICANCE: f64 = 6.0;
/// An error below 1% of the update is kept, and so is the contribution's id.
const MIN_RELATIVE_GAIN: f64 = 1e-4;
/// The changes must follow the base's rounding errors by this many standard errors.
const MIN_ALIGNMENT_SIGNIFICANCE: f64 = 4.0;
/// The sum of the ratios in [`Evidence`], over that of their squares, is about 2 after a short run
/// from the stored base and 0 after one from the rounded base.
const MIN_RELATIVE_ALIGNMENT: f64 = 0.5;

/// Returns whether loading in `dtype` can explain a part of `update`. A running statistic is exempt,
/// since only the exact difference keeps an averaged variance positive.
fn is_roundable(Update { base, replacement, .. }: &Update, dtype: FloatDtype) -> bool {
    replacement.as_ref().is_some_and(|t| [dtype, FloatDtype::F32].contains(&t.get_saved_dtype()))
        && base.dtype != dtype
        && !is_running_statistic(&base.get_tensor().name)
}

/// Returns what is subtracted from `value`, if training started from `base` in `dtype`.
fn find_origin(value: f32, base: f32, dtype: FloatDtype) -> f32 {
    select_origin(value, base, round_value(base, dtype))
}

/// Like [`find_origin`], for a `base` that is `rounded` already.
#[inline]
pub(crate) fn select_origin(value: f32, base: f32, rounded: f32) -> f32 {
    // The rows that an input omits have the base's own values.
    if (value != base) & base.is_finite() & rounded.is_finite() { rounded } else { base }
}

/// Sums over the samples of some tensors. They are sequential, and so the same on every machine.
#[derive(Default)]
struct Evidence {
    /// By how much rounding the base lowers the delta's squared norm.
    gain: f64,
    gain_variance: f64,
    square_sum: f64,
    /// The sum of the base's rounding error divided by the change from the rounded base.
    alignment: f64,
    alignment_variance: f64,
    /// Whether a changed value needs more precision than the dtype has.
    has_unrounded_value: bool,
}

/// The evidence of the elements by the exponent of their value in the base.
type Strata = BTreeMap<u8, Evidence>;

fn add_sample(strata: &mut Strata, update: &Update, dtype: FloatDtype) -> io::Result<()> {
    let (base, replacement) = (&update.base, update.replacement.as_ref().expect("it is roundable"));
    let count = base.get_tensor().count_elements();
    let length = count.min(SAMPLE_LENGTH);
    let (start, weight) = ((count - length) / 2, count as f64 / length as f64);
    let range = start..start + length;
    let pairs = replacement.read_values(range.clone())?.into_iter().zip(base.read_values(range)?);
    for (value, base) in pairs.filter(|(value, base)| value.is_finite() && base.is_finite()) {
        let exponent = (base.to_bits() >> (f32::MANTISSA_DIGITS - 1)) as u8;
        let evidence = strata.entry(exponent).or_default();
        let [difference, change] = [base, find_origin(value, base, dtype)]
            .map(|origin| f64::from(value) - f64::from(origin));
        let gain = weight * (difference * difference - change * change);
        evidence.gain += gain;
        evidence.gain_variance += gain * gain;
        evidence.square_sum += weight * difference * difference;
        if change != 0.0 && round_value(value, dtype) == value {
            let ratio = (change - difference) / change;
            evidence.alignment += ratio;
            evidence.alignment_variance += ratio * ratio;
        } else if change != 0.0 {
            evidence.has_unrounded_value = true;
        }
    }
    Ok(())
}

/// Sums the evidence of the elements whose exponent in the base is at most `max_exponent`.
fn sum_strata<'a>(groups: impl IntoIterator<Item = &'a Strata>, max_exponent: u8) -> Evidence {
    (groups.into_iter().flat_map(|strata| strata.range(..=max_exponent)))
        .fold(Evidence::default(), |sum, (_, evidence)| sum.add_evidence(evidence))
}

/// Returns whether the training of `groups` started from the rounded base. A few large elements
/// can dominate the variance of the gain, so the elements below each exponent are tested too. That
/// selection reads only the base, and so favors neither answer.
fn has_rounded_start(groups: &[&Strata]) -> bool {
    let sum_evidence = |max_exponent| sum_strata(groups.iter().copied(), max_exponent);
    let total = sum_evidence(u8::MAX);
    total.gain > MIN_RELATIVE_GAIN * total.square_sum
        && !total.is_rounded_after_training()
        && (0..=u8::MAX).any(|exponent| sum_evidence(exponent).is_rounded_before_training())
}

impl Evidence {
    fn add_evidence(mut self, other: &Self) -> Self {
        self.gain += other.gain;
        self.gain_variance += other.gain_variance;
        self.square_sum += other.square_sum;
        self.alignment += other.alignment;
        self.alignment_variance += other.alignment_variance;
        self.has_unrounded_value |= other.has_unrounded_value;
        self
    }

    /// Returns whether the values were rounded only after their training. A small update then moves
    /// just the elements that were near a rounding boundary, in the direction of their error. A
    /// training that starts from the rounded base cannot depend on that error.
    fn is_rounded_after_training(&self) -> bool {
        self.alignment > MIN_ALIGNMENT_SIGNIFICANCE * self.alignment_variance.sqrt()
            && self.alignment > MIN_RELATIVE_ALIGNMENT * self.alignment_variance
    }

    /// Returns whether too few elements have changed to exclude a rounding after the training.
    fn may_be_rounded_after_training(&self) -> bool {
        let margin = MIN_ALIGNMENT_SIGNIFICANCE * self.alignment_variance.sqrt();
        !self.has_unrounded_value
            && self.alignment + margin >= MIN_RELATIVE_ALIGNMENT * self.alignment_variance
    }

    fn is_rounded_before_training(&self) -> bool {
        self.gain > MIN_SIGNIFICANCE * self.gain_variance.sqrt()
            && self.gain > MIN_RELATIVE_GAIN * self.square_sum
            && !self.is_rounded_after_training()
    }
}

/// Returns the gain from rounding the base to `dtype` and the indexes of the `updates` that have it,
/// if their training evidently started from that rounded base.
fn find_rounded_updates(
    updates: &[Update],
    dtype: FloatDtype,
) -> io::Result<Option<(f64, Vec<usize>)>> {
    // A loader can keep the modules of one name in F32, as `_keep_in_fp32_modules` does. So the
    // F32 tensors have one group for each name, and the others share the group `None`.
    let mut groups = BTreeMap::<Option<String>, (Strata, Vec<usize>)>::new();
    for (index, update) in updates.iter().enumerate().filter(|(_, it)| is_roundable(it, dtype)) {
        let is_f32 = update.replacement.as_ref().is_some_and(|it| it.get_saved_dtype() != dtype);
        let name = is_f32.then(|| remove_numbers(&update.base.get_tensor().name));
        let (strata, indexes) = groups.entry(name).or_default();
        add_sample(strata, update, dtype)?;
        indexes.push(index);
    }
    let is_evident = [false, true].into_iter().any(|is_f32| {
        let selected = groups.iter().filter(|(name, _)| name.is_some() == is_f32);
        has_rounded_start(&Vec::from_iter(selected.map(|(_, (strata, _))| strata)))
    });
    groups.retain(|_, (strata, _)| {
        let evidence = sum_strata([&*strata], u8::MAX);
        evidence.gain >= 0.0 && !evidence.is_rounded_after_training()
    });
    let gain = sum_strata(groups.values().map(|(strata, _)| strata), u8::MAX).gain;
    Ok(is_evident.then(|| (gain, groups.into_values().flat_map(|(_, indexes)| indexes).collect())))
}

/// Sets `start_dtype` in those `updates` whose base was rounded before the training. Returns whether
/// there are any.
pub(crate) fn assign_start_dtypes(updates: &mut [Update]) -> io::Result<bool> {
    let (mut max_gain, mut selection) = (0.0, None);
    for dtype in [FloatDtype::BF16, FloatDtype::F16] {
        if let Some((gain, indexes)) = find_rounded_updates(updates, dtype)?
            && gain > max_gain
        {
            (max_gain, selection) = (gain, Some((dtype, indexes)));
        }
    }
    let Some((dtype, indexes)) = selection else { return Ok(false) };
    indexes.into_iter().for_each(|index| updates[index].start_dtype = Some(dtype));
    Ok(true)
}

/// Returns whether the rounded base is subtracted from some `updates`, although a training from the
/// stored base could have given them too.
pub(crate) fn has_ambiguous_start(mut updates: Vec<Update>) -> io::Result<bool> {
    let (is_rounded, mut strata) = (assign_start_dtypes(&mut updates)?, Strata::new());
    for update in &updates {
        update.start_dtype.map_or(Ok(()), |dtype| add_sample(&mut strata, update, dtype))?;
    }
    Ok(is_rounded && sum_strata([&strata], u8::MAX).may_be_rounded_after_training())
}
