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
