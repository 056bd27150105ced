//! Tells whether a checkpoint was trained from the version that is subtracted, or from an earlier one.
//!
//! The delta's slope on the earlier version minus the subtracted one is 0 in the first case and 1 in
//! the second, plus the slope of the training itself.

use std::io;

use mergemesh_tensor::{ChunkSource, Layout};

use super::{Comparison, Sample, regression::Fit};
use crate::names::{is_buffer, is_running_statistic};

/// Above this standard error, too little of the difference remains beside the earlier changes.
const MAX_RESIDUAL_ERROR: f64 = 0.1;
/// The distance from the threshold of 0.5 that decides, in standard errors.
const MIN_SIGNIFICANCE: f64 = 3.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParentEvidence {
    CurrentVersion,
    EarlierVersion,
    Inconclusive,
}

impl Sample {
    /// Samples every parameter, since two versions may differ in any.
    pub fn read_parameters(model: &dyn ChunkSource, layout: &Layout) -> io::Result<Self> {
        let tensors = layout.get_tensors().iter();
        let parameters =
            tensors.filter(|it| !is_buffer(&it.name) && !is_running_statistic(&it.name));
        Self::read_tensors(model, layout, parameters.collect())
    }
}

/// A checkpoint as the current version and the delta from it.
pub struct SampledUpdate {
    current: Sample,
    delta: Sample,
}

impl SampledUpdate {
    /// `missing_names` are the tensors that the checkpoint lacks, which are no evidence.
    pub fn read(
        mut current: Sample,
        (delta, layout): (&dyn ChunkSource, &Layout),
        missing_names: &[String],
    ) -> io::Result<Self> {
        for name in missing_names {
            current.0.remove(name);
        }
        let mut values = current.combine_values(&current, |_, _| 0.0);
        values.0.extend(current.read_positions(delta, layout)?.0);
        Ok(Self { current, delta: values })
    }

    pub fn into_delta(self) -> Sample {
        self.delta
    }

    /// `predecessors` are the versions before `earlier`, and `pushed_delta` is that of the last push.
    pub fn compare_with<'a>(
        &self,
        earlier: &Sample,
        predecessors: impl Iterator<Item = &'a Sample>,
        pushed_delta: Option<&Sample>,
    ) -> ParentEvidence {
        let subtract_samples = |left: &Sample, right| left.combine_values(right, |a, b| a - b);
        let mut difference = subtract_samples(earlier, &self.current);
        if difference.0.is_empty() {
            // A model with other tensors is no parent.
            return ParentEvidence::CurrentVersion;
        }
        let has_nonzero_value = |values: &[f32]| values.iter().any(|value| value.abs() > 0.0);
        difference.0.retain(|_, run| has_nonzero_value(&run.values));
        if difference.0.is_empty() {
            return ParentEvidence::Inconclusive;
        }
        let mut comparison = Comparison::new(&self.delta, &difference);
        // There is no fit if the checkpoint equals the current version wherever the two differ.
        let plain_fit = comparison.fit_residuals().unwrap_or_default();
        // A training resembles the earlier changes, and under `average` so does the difference.
        let changes = predecessors.map(|it| subtract_samples(earlier, it));
        comparison.exclude_deltas(&Vec::from_iter(changes.chain(pushed_delta.cloned())));
        let fit = comparison.fit_residuals().filter(|it| it.standard_error <= MAX_RESIDUAL_ERROR);
        let Fit { slope, standard_error, .. } = fit.unwrap_or(plain_fit);
        let margin = MIN_SIGNIFICANCE * standard_error;
        if slope - margin > 0.5 {
            ParentEvidence::EarlierVersion
        } else if slope.abs() + margin < 0.5 {
            ParentEvidence::CurrentVersion
        } else {
            // With a negative slope, the training resembles the difference enough to hide it.
            ParentEvidence::Inconclusive
        }
    }
}
