//! Regresses a checkpoint's delta on a version's merged delta.

use super::Sample;

/// The slope is at least 1 for the parent. A later version with similar contributions has less.
const MIN_PLAUSIBLE_SLOPE: f64 = 0.5;
/// A slope that is this many standard errors from 0 is no accident.
const MIN_SIGNIFICANCE: f64 = 8.0;
/// With this standard error, the slope on the merge's noise tells 0 from 1.
const MAX_NOISE_ERROR: f64 = 0.15;
/// Lies between the slope on a version that is not the parent, and that plus 1.
const SLOPE_MARGIN: f64 = 0.6;
/// A run keeps the noise of its parent, but does not amplify it.
const MAX_NOISE_SLOPE: f64 = 1.4;
const MIN_EVIDENT_CORRELATION: f64 = 0.45;
/// Real adapters had at least 0.58 if restored, and at most 0.46 if new and trained on other batches;
/// see `journal/run-starts.md`.
const MIN_SAME_RUN_CORRELATION: f64 = 0.5;
/// Real adapters with another seed or another text had at most 0.21, at any slope.
const MIN_RELATED_CORRELATION: f64 = 0.25;
/// A model is no start of a checkpoint whose slope is `EXCLUSION_ERROR_COUNT` standard errors
/// below this one. Real continuations had at least 0.99; see `journal/lineage.md`.
const MAX_EXCLUDED_SLOPE: f64 = 0.75;
const EXCLUSION_ERROR_COUNT: f64 = 3.0;

/// A delta and a merged delta at the positions that both samples have.
#[derive(Clone)]
pub struct Comparison {
    /// The name, the start, the length and the scale of each run.
    runs: Vec<(String, u64, usize, f64)>,
    delta: Vec<f64>,
    merged: Vec<f64>,
    /// An orthonormal basis of the excluded deltas.
    basis: Vec<Vec<f64>>,
}

pub(super) struct Fit {
    pub slope: f64,
    pub standard_error: f64,
    correlation: f64,
}

impl Fit {
    fn is_significant(&self) -> bool {
        self.slope >= MIN_SIGNIFICANCE * self.standard_error
    }
}

pub(super) fn compute_dot_product(left: &[f64], right: &[f64]) -> f64 {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}

/// Regresses `delta` on the part of `merged` that `instrument` explains.
fn fit_slope(delta: &[f64], merged: &[f64], instrument: &[f64]) -> Fit {
    let (square_sum, product) =
        (compute_dot_product(instrument, merged), compute_dot_product(instrument, delta));
    let slope = product / square_sum;
    // The sandwich estimate, since the size of an update depends on that of its element.
    let values = instrument.iter().zip(merged).zip(delta);
    let scores = Vec::from_iter(values.map(|((z, x), y)| z * (y - slope * x)));
    Fit {
        slope,
        standard_error: compute_dot_product(&scores, &scores).sqrt() / square_sum,
        correlation: product / (square_sum * compute_dot_product(delta, delta)).sqrt(),
    }
}

/// Removes from `vector` its projection on the orthonormal `basis`.
pub(super) fn remove_projection(mut vector: Vec<f64>, basis: &[Vec<f64>]) -> Vec<f64> {
    for unit in basis {
        let coefficient = compute_dot_product(&vector, unit);
        vector.iter_mut().zip(unit).for_each(|(value, unit)| *value -= coefficient * unit);
    }
    vector
}

/// Returns what `basis` does not explain of `vector`, unless that is only the error of f32.
pub(super) fn find_residual(vector: &[f64], basis: &[Vec<f64>]) -> Option<Vec<f64>> {
    let residual = remove_projection(vector.to_vec(), basis);
    let is_distinct =
        compute_dot_product(&residual, &residual) > 1e-10 * compute_dot_product(vector, vector);
    is_distinct.then_some(residual)
}

impl Comparison {
    pub(super) fn new(delta: &Sample, merged: &Sample) -> Self {
        let runs = delta.0.values().filter_map(|run| {
            let other = merged.0.get(&run.name).filter(|other| other.start == run.start)?;
            let length = run.values.len().min(other.values.len());
            // Each tensor counts equally, whatever the size of its updates.
            let values = run.values[..length].iter().chain(&other.values[..length]);
            let square_sum: f64 = values.map(|&value| f64::from(value) * f64::from(value)).sum();
            let scale = (length as f64 / square_sum).sqrt();
            scale.is_normal().then_some((run.name.clone(), run.start, length, scale))
        });
        let empty =
            Self { runs: runs.collect(), delta: Vec::new(), merged: Vec::new(), basis: Vec::new() };
        Self { delta: empty.select_values(delta), merged: empty.select_values(merged), ..empty }
    }

    fn select_values(&self, sample: &Sample) -> Vec<f64> {
        let mut selected = Vec::new();
        for &(ref name, start, length, scale) in &self.runs {
            let run = sample.0.get(name).filter(|run| run.start == start);
            let values =
                run.into_iter().flat_map(|run| &run.values).map(|&value| f64::from(value) * scale);
            selected.extend(values.chain(std::iter::repeat(0.0)).take(length));
        }
        selected
    }

    /// Ignores from now on what `deltas` explain, such as those that the checkpoint may continue.
    pub fn exclude_deltas(&mut self, deltas: &[Sample]) {
        for delta in deltas {
            let Some(residual) = find_residual(&self.select_values(delta), &self.basis) else {
                continue;
            };
            let norm = compute_dot_product(&residual, &residual).sqrt();
            self.basis.push(residual.into_iter().map(|value| value / norm).collect());
        }
    }

    /// Returns `None` if the excluded deltas explain the merged delta or the checkpoint's.
    pub(super) fn fit_residuals(&self) -> Option<Fit> {
        let (merged, delta) =
            (find_residual(&self.merged, &self.basis)?, find_residual(&self.delta, &self.basis)?);
        Some(fit_slope(&delta, &merged, &merged))
    }

    /// Returns whether the delta has any significant part of the merged one.
    pub fn is_correlated(&self) -> bool {
        self.fit_residuals().is_some_and(|fit| fit.is_significant())
    }

    /// Returns whether the slope is significant and at least `min_slope`.
    pub fn has_slope(&self, min_slope: f64) -> bool {
        self.fit_residuals().is_some_and(|fit| fit.is_significant() && fit.slope >= min_slope)
    }

    /// Returns whether the delta has as much of the merged one as a continuation has.
    pub fn has_continuation_slope(&self) -> bool {
        self.has_slope(MAX_EXCLUDED_SLOPE)
    }

    /// Returns whether the merged delta, at any positive scale, is much of the delta.
    pub fn is_evidently_correlated(&self) -> bool {
        self.find_significant_correlation() >= MIN_EVIDENT_CORRELATION
    }

    /// Returns whether the two deltas correlate like two checkpoints of one run.
    pub(super) fn may_be_same_run(&self) -> bool {
        self.find_significant_correlation() >= MIN_SAME_RUN_CORRELATION
    }

    /// Returns whether the delta has the merged one once, and correlates more than unrelated runs do.
    pub(super) fn is_related_continuation(&self) -> bool {
        self.has_continuation_slope()
            && self.find_significant_correlation() >= MIN_RELATED_CORRELATION
    }

    /// Returns 0 unless the slope is significant.
    fn find_significant_correlation(&self) -> f64 {
        self.fit_residuals().filter(Fit::is_significant).map_or(0.0, |fit| fit.correlation)
    }

    /// Returns whether the excluded deltas explain the whole merged delta.
    pub(super) fn is_merge_explained(&self) -> bool {
        find_residual(&self.merged, &self.basis).is_none()
    }

    /// Returns whether the delta has `contributions` about as much as the merge has. Unlike the plain
    /// slope, this one does not fall with the merge's noise, which a similar version lacks.
    pub fn has_contributions(&self, contributions: &[Sample]) -> bool {
        let mut noise = self.clone();
        noise.exclude_deltas(contributions);
        let [merged, delta] =
            [&self.merged, &self.delta].map(|it| remove_projection(it.clone(), &self.basis));
        let residual = remove_projection(merged.clone(), &noise.basis[self.basis.len()..]);
        let explained = Vec::from_iter(merged.iter().zip(residual).map(|(all, rest)| all - rest));
        let fit = fit_slope(&delta, &merged, &explained);
        fit.slope >= MAX_EXCLUDED_SLOPE && fit.is_significant()
    }

    /// Returns how closely the deltas correlate, if the version can be the parent at all.
    pub fn find_correlation(&self) -> Option<f64> {
        let fit = self.fit_residuals()?;
        (fit.slope >= MIN_PLAUSIBLE_SLOPE && fit.is_significant()).then_some(fit.correlation)
    }

    /// Returns whether the delta has the noise of the version's merge once. Unlike [`Self::may_be_parent`],
    /// it never suspects a delta for its similarity. `others` are the version's remaining deltas.
    pub fn has_merge_noise(mut self, others: &[Sample]) -> bool {
        self.exclude_deltas(others);
        self.fit_residuals().is_some_and(|noise| {
            noise.standard_error <= MAX_NOISE_ERROR
                && (SLOPE_MARGIN..=MAX_NOISE_SLOPE).contains(&noise.slope)
        })
    }

    /// Returns whether the delta evidently contains the model's difference from the base once.
    pub fn contains_model_once(&self) -> bool {
        self.find_correlation().is_some_and(|correlation| correlation >= MIN_EVIDENT_CORRELATION)
            && self
                .fit_residuals()
                .is_some_and(|fit| (SLOPE_MARGIN..=MAX_NOISE_SLOPE).contains(&fit.slope))
    }

    /// Returns whether the samples fail to exclude that the checkpoint was trained from the model.
    /// The absence of a merge's noise excludes nothing, since a similar version has other noise.
    pub fn may_be_parent(&self) -> bool {
        self.fit_residuals().is_some_and(|fit| {
            fit.slope + EXCLUSION_ERROR_COUNT * fit.standard_error >= MAX_EXCLUDED_SLOPE
        })
    }

    /// Returns whether the delta equals one of `others` at the sampled positions.
    pub fn is_duplicate(&self, others: &[Sample]) -> bool {
        others.iter().any(|it| self.select_values(it) == self.delta)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use mergemesh_api::TensorSample;
    use mergemesh_types::Hash;

    use super::*;

    const LENGTH: usize = 16_384;

    /// Returns values with a standard deviation of 1.
    pub fn generate_noise(seed: u32) -> Vec<f32> {
        let draw_value = |index: usize| {
            let hash = Hash::hash_parts(&[&seed.to_le_bytes(), &index.to_le_bytes()]);
            hash.0[..12].iter().map(|&byte| f32::from(byte) / 255.0).sum::<f32>() - 6.0
        };
        (0..LENGTH).map(draw_value).collect()
    }

    pub fn add_scaled(left: &[f32], scale: f32, right: &[f32]) -> Vec<f32> {
        left.iter().zip(right).map(|(left, right)| left + scale * right).collect()
    }

    /// Every run has `shared` times one common update, and an update of its own.
    fn train_run(start: &[f32], shared: f32, seed: u32) -> Vec<f32> {
        add_scaled(&add_scaled(start, shared, &generate_noise(0)), 1.0, &generate_noise(seed))
    }

    /// Averages `runs`, and adds the noise of rounding to a multiple of `step`.
    fn merge_runs(runs: &[Vec<f32>], step: f32) -> Vec<f32> {
        let mean = runs
            .iter()
            .fold(vec![0.0; LENGTH], |sum, run| add_scaled(&sum, 1.0 / runs.len() as f32, run));
        add_scaled(&mean, 0.4 * step, &generate_noise(999))
    }

    pub fn create_sample(values: &[f32]) -> Sample {
        Sample::from_iter([TensorSample { name: "w".into(), start: 0, values: values.to_vec() }])
    }

    fn may_be_parent(delta: &[f32], runs: &[Vec<f32>], own_count: usize, step: f32) -> bool {
        let samples: Vec<_> = runs.iter().map(|run| create_sample(run)).collect();
        let mut comparison =
            Comparison::new(&create_sample(delta), &create_sample(&merge_runs(runs, step)));
        comparison.exclude_deltas(&samples[..own_count]);
        let others = &samples[own_count..];
        (comparison.may_be_parent() || comparison.has_contributions(others))
            && !comparison.is_duplicate(others)
    }

    fn train_runs(run_count: u32, shared: f32) -> Vec<Vec<f32>> {
        (1..=run_count).map(|seed| train_run(&vec![0.0; LENGTH], shared, seed)).collect()
    }

    #[test]
    fn excludes_no_parent_however_similar_the_runs_and_long_the_training() {
        for (run_count, shared, step) in
            [(2, 0.0, 1.0), (3, 1.0, 1.0), (40, 2.0, 1.0), (3, 0.0, 0.0), (40, 1.0, 0.0)]
        {
            let runs = train_runs(run_count, shared);
            let (merged, update) =
                (merge_runs(&runs, step), train_run(&[0.0; LENGTH], shared, 100));
            let case = format!("{run_count} runs, {shared} shared, step {step}");
            for scale in [0.0, 1.0, 3.0, 30.0, 1000.0] {
                let delta = add_scaled(&merged, scale, &update);
                assert!(may_be_parent(&delta, &runs, 0, step), "scale {scale}; {case}");
            }
            assert!(!may_be_parent(&runs[1], &runs, 0, step), "duplicate; {case}");
        }
    }

    #[test]
    fn excludes_a_version_that_the_checkpoint_has_little_of() {
        let zeros = vec![0.0; LENGTH];
        for (run_count, shared, step) in
            [(2, 0.0, 1.0), (3, 0.5, 1.0), (3, 1.0, 1.0), (3, 0.0, 0.0), (40, 0.1, 0.0)]
        {
            let runs = train_runs(run_count, shared);
            let case = format!("{run_count} runs, {shared} shared, step {step}");
            assert!(
                !may_be_parent(&train_run(&zeros, shared, 100), &runs, 0, step),
                "first; {case}"
            );
            assert!(
                !may_be_parent(&train_run(&runs[0], shared, 100), &runs, 1, step),
                "next; {case}"
            );
        }
    }

    /// An open bug: among similar runs, an unmarked checkpoint that has started from the base needs `--parent`.
    #[test]
    #[should_panic(expected = "checkpoints from the base are ambiguous")]
    fn excludes_a_version_however_similar_the_runs_are() {
        let mut ambiguous_cases = Vec::new();
        for (run_count, shared, step) in [(40, 2.0, 1.0), (40, 1.0, 0.0)] {
            let runs = train_runs(run_count, shared);
            for (start, own_count) in [(&vec![0.0; LENGTH], 0), (&runs[0], 1)] {
                if may_be_parent(&train_run(start, shared, 100), &runs, own_count, step) {
                    ambiguous_cases.push((run_count, shared, own_count));
                }
            }
        }
        assert!(
            ambiguous_cases.is_empty(),
            "checkpoints from the base are ambiguous: {ambiguous_cases:?}"
        );
    }

    #[test]
    fn does_not_exclude_an_earlier_version_with_other_noise() {
        let runs = train_runs(4, 0.0);
        let earlier = add_scaled(&merge_runs(&runs[..3], 0.0), 0.4, &generate_noise(998));
        assert!(may_be_parent(&train_run(&earlier, 0.0, 100), &runs, 0, 1.0));
    }
}
