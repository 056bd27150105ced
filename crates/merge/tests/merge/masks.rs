//! Statistics of the masks, observed through the merge.

use mergemesh_tensor::Dtype;

use crate::fixture::{TestSet, build_payload, build_vector, read_vector};

const BLOCK_LENGTH: usize = 1 << 16;

/// Returns the masks of two contributions over two blocks, in a set of `set_size`.
fn observe_masks(options: &str, density: f64, set_size: usize) -> [Vec<bool>; 2] {
    let zeros = vec![0.0; 2 * BLOCK_LENGTH];
    let base = build_payload(&[("w", Dtype::F32, zeros), ("other", Dtype::F32, vec![0.0])]);
    // With lambda equal to density, bit i of an element tells whether contribution i was kept.
    let options =
        format!("dare_linear normalize=false density={density} lambda={density} {options}");
    let mut set = TestSet::new(&options, base);
    for value in [1.0, 2.0] {
        set.add_delta(build_vector(&vec![value; 2 * BLOCK_LENGTH]), 1.0);
    }
    for _ in 2..set_size {
        set.add_delta(build_payload(&[("other", Dtype::F32, vec![1.0])]), 1.0);
    }
    let values = read_vector(&set.merge_checked(2));
    [1, 2].map(|bit| values.iter().map(|&value| value as u8 & bit != 0).collect())
}

/// Returns the z-score of the count of indexes that both masks keep, against `probability`.
fn score_overlap(left: &[bool], right: &[bool], probability: f64) -> f64 {
    let trial_count = left.len().min(right.len()) as f64;
    let count = left.iter().zip(right).filter(|(left, right)| **left && **right).count() as f64;
    (count - trial_count * probability).abs()
        / (trial_count * probability * (1.0 - probability)).sqrt()
}

#[test]
fn masks_have_the_density_and_are_independent() {
    for options in ["mask=redraw", "mask=rotate"] {
        // Where density * J is an integer, rotate's masks are also independent between digests.
        for density in [0.1, 0.5, 0.75] {
            let [first, second] = observe_masks(options, density, 2);
            let [first_in_other_set, _] = observe_masks(options, density, 3);
            assert!(score_overlap(&first, &first, density) < 5.0, "{options} {density}");
            for other in [&second, &first_in_other_set, &first[1..], &first[BLOCK_LENGTH..]] {
                assert!(
                    score_overlap(&first, other, density * density) < 5.0,
                    "{options} {density}"
                );
            }
        }
    }
}

#[test]
fn auto_rotates_above_sixteen_contributions_per_rotation() {
    // At density 0.5, rotate has two complementary masks per element, so whether two contributions
    // are kept together is the same in every set.
    let observe_agreement = |options, set_size| -> Vec<bool> {
        let [first, second] = observe_masks(options, 0.5, set_size);
        first.iter().zip(second).map(|(&first, second)| first == second).collect()
    };
    let rotated = observe_agreement("mask=rotate", 2);
    assert!(observe_agreement("mask=auto", 33) == rotated);
    assert!(observe_agreement("mask=auto", 32) != rotated);
    assert!(observe_agreement("mask=redraw", 33) != rotated);
}

#[test]
fn masks_are_independent_also_where_the_density_is_not_a_multiple_of_a_rotation() {
    for options in ["mask=redraw", "mask=rotate"] {
        for density in [0.01, 0.3, 0.37, 0.99] {
            let [first, second] = observe_masks(options, density, 2);
            assert!(score_overlap(&first, &first, density) < 5.0, "{options} {density}");
            let shifted = [1, 2, 16, 4096, BLOCK_LENGTH].map(|lag| &first[lag..]);
            for other in shifted.into_iter().chain([&second[..], &second[1..]]) {
                let score = score_overlap(&first, other, density * density);
                assert!(score < 5.0, "{options} {density}: {score}");
            }
        }
    }
}

#[test]
fn a_new_digest_draws_new_masks_with_the_documented_correlation() {
    // At density 0.3, J is 4, and a position lies in two of the four windows with probability 0.2
    // and otherwise in one. Independent masks would keep an element twice with probability 0.09.
    for (options, probability) in [("mask=redraw", 0.09), ("mask=rotate", (0.2 * 4.0 + 0.8) / 16.0)]
    {
        let ([first, _], [other, _]) =
            (observe_masks(options, 0.3, 2), observe_masks(options, 0.3, 3));
        assert!(score_overlap(&first, &other, probability) < 5.0, "{options}");
        assert!(score_overlap(&first, &other, 0.19 - probability) > 5.0, "{options}");
    }
}

#[test]
fn the_drop_is_unbiased() {
    const DELTA_COUNT: usize = 8;
    for options in ["mask=redraw", "mask=rotate"] {
        for density in [0.05, 0.2, 0.37, 0.9] {
            let options = format!("dare_linear density={density} {options}");
            let mut set = TestSet::new(&options, build_vector(&vec![0.0; 2 * BLOCK_LENGTH]));
            let weights: [f64; DELTA_COUNT] = std::array::from_fn(|index| 1.0 + index as f64);
            for weight in weights {
                set.add_delta(build_vector(&vec![1.0; 2 * BLOCK_LENGTH]), weight as f32);
            }
            let values = read_vector(&set.merge_checked(2));
            let compute_mean = |power: fn(f64) -> f64| {
                values.iter().map(|&value| power(f64::from(value) - 1.0)).sum::<f64>()
                    / values.len() as f64
            };
            // The variance of a weighted mean of independent, rescaled Bernoulli variables.
            let total: f64 = weights.iter().sum();
            let shares: f64 = weights.iter().map(|weight| weight * weight / (total * total)).sum();
            let variance = shares * (1.0 - density) / density;
            let score = compute_mean(|error| error) / (variance / values.len() as f64).sqrt();
            assert!(score.abs() < 5.0, "{options}: {score}");
            let variance_ratio = compute_mean(|error| error * error) / variance;
            assert!((variance_ratio - 1.0).abs() < 0.04, "{options}: {variance_ratio}");
        }
    }
}
