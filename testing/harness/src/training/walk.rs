//! Gaussian random walks of whole tensors, whose points are generated in any order and without state.
//!
//! A point is a weighted sum of independent normal variables, by Lévy's construction: one increment
//! for each doubling of the step count, and then midpoints of Brownian bridges. So point `n` has at
//! most `2 log2(n) + 2` terms, and its steps are still independent.

use rand::{RngExt, rngs::Xoshiro256PlusPlus};
use rand_distr::{Distribution, StandardNormal};

use crate::deltas::create_rng;

/// The elements for which a term uses the same two ranges of the table.
pub const BLOCK_LENGTH: usize = 1024;
/// The table fits a core's second-level cache.
const TABLE_LENGTH: usize = 1 << 16;

/// The standard deviations of a walk's point 0 and of each step.
#[derive(Clone, Copy)]
pub struct WalkScales {
    pub start: f32,
    pub step: f32,
}

/// A table of normal variables. The sum of two random ranges of it is a block of new ones, at a
/// small fraction of the time to draw them.
pub struct WalkGenerator {
    seed: u64,
    table: Vec<f32>,
}

/// The elements of one point of a walk.
pub struct WalkPoint<'a> {
    table: &'a [f32],
    terms: Vec<(Xoshiro256PlusPlus, f32)>,
}

/// Returns the sum of `step_count` steps of variance 1, as (variable, coefficient) pairs. Variable
/// `n` is the one that fixes point `n`.
fn list_terms(step_count: u32) -> Vec<(u32, f32)> {
    let (mut terms, mut start, mut end) = (Vec::new(), 0, 0);
    while end < step_count {
        (start, end) = (end, (2 * end).max(1));
        terms.push((end, (step_count.min(end) - start) as f32 / ((end - start) as f32).sqrt()));
    }
    while step_count < end {
        let (middle, distance) = (start.midpoint(end), (step_count - start).min(end - step_count));
        terms.push((middle, distance as f32 / ((end - start) as f32).sqrt()));
        (start, end) = if step_count <= middle { (start, middle) } else { (middle, end) };
    }
    terms
}

impl WalkGenerator {
    pub fn new(seed: u64) -> Self {
        let values = StandardNormal.sample_iter(create_rng(seed, "walk table", 0));
        let values = values.map(|value: f32| value * std::f32::consts::FRAC_1_SQRT_2);
        Self { seed, table: values.take(TABLE_LENGTH).collect() }
    }

    /// Walks with different values of `name` are independent.
    pub fn open_point(&self, name: &str, scales: WalkScales, step_count: u32) -> WalkPoint<'_> {
        let steps =
            list_terms(step_count).into_iter().map(|(id, factor)| (id, factor * scales.step));
        let terms = [(0, scales.start)].into_iter().chain(steps);
        let terms = terms.map(|(id, factor)| (create_rng(self.seed, name, id), factor));
        WalkPoint { table: &self.table, terms: terms.collect() }
    }
}

impl WalkPoint<'_> {
    pub fn generate_block(&mut self) -> [f32; BLOCK_LENGTH] {
        let mut block = [0.0; BLOCK_LENGTH];
        for (rng, factor) in &mut self.terms {
            let [first, second] =
                [(); 2].map(|()| &self.table[rng.random_range(0..=TABLE_LENGTH - BLOCK_LENGTH)..]);
            for ((sum, first), second) in block.iter_mut().zip(first).zip(second) {
                *sum += *factor * (first + second);
            }
        }
        block
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_two_points_have_the_covariance_of_a_random_walk() {
        for (first, second) in (0..70).flat_map(|first| (first..70).map(move |n| (first, n))) {
            let terms: std::collections::HashMap<_, _> = list_terms(second).into_iter().collect();
            let multiply = |(id, factor)| factor * terms.get(&id).unwrap_or(&0.0);
            let covariance: f32 = list_terms(first).into_iter().map(multiply).sum();
            assert!((covariance - first as f32).abs() < 1e-3, "{first}, {second}: {covariance}");
        }
        assert!(list_terms((1 << 24) + 1).len() <= 50);
    }

    #[test]
    fn a_step_is_normal_with_its_standard_deviation() {
        let generator = WalkGenerator::new(1);
        let [previous, next] = [6, 7].map(|step_count| {
            let mut point =
                generator.open_point("a", WalkScales { start: 5.0, step: 2.0 }, step_count);
            (0..200).flat_map(|_| point.generate_block()).collect::<Vec<_>>()
        });
        let compute_moment = |power| {
            let steps = previous.iter().zip(&next).map(|(a, b)| f64::from((b - a) / 2.0));
            steps.map(|step| step.powi(power)).sum::<f64>() / next.len() as f64
        };
        for (power, expected, tolerance) in [(1, 0.0, 0.03), (2, 1.0, 0.03), (4, 3.0, 0.2)] {
            let moment = compute_moment(power);
            assert!((moment - expected).abs() < tolerance, "moment {power} is {moment}");
        }
    }
}
