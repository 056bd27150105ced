//! Results derived from `docs/reference/merge-spec.md`, independently of the code that `merge_set`
//! shares with the reference fold.

use mergemesh_merge::compute_set_digest;
use mergemesh_tensor::{Dtype, Layout};
use mergemesh_types::Hash;

use crate::fixture::{TestSet, build_payload, build_vector, merge_vectors, read_vector};

#[test]
fn reproduces_the_example_in_the_spec() {
    let spec = include_str!("../../../../docs/reference/merge-spec.md");
    let example = spec.split_once("## Example").unwrap().1;
    let assert_listed = |hash: Hash| assert!(example.contains(&hash.to_string()), "{hash}");
    for options in [
        "average",
        "task_arithmetic",
        "ties density=0.5",
        "dare_linear density=0.5 mask=redraw",
        "dare_ties density=0.3 mask=rotate",
    ] {
        for (spec_version, dtype) in [(1, Dtype::F32), (2, Dtype::BF16)] {
            let base = build_payload(&[("w", dtype, vec![1.0, 2.0, 3.0, 4.0])]);
            let mut set = TestSet::new(&format!("{options} spec_version={spec_version}"), base);
            assert_listed(set.add_delta(build_vector(&[0.5, -0.25, 0.25, 0.0]), 1.0));
            assert_listed(set.add_delta(build_vector(&[-1.0, 0.75, 0.125, 0.5]), 2.0));
            assert_listed(set.recipe.get_base_payload_hash());
            assert_listed(compute_set_digest(&set.recipe.compute_hash(), &set.contributions));
            assert_listed(Hash::hash_bytes(&set.merge_checked(1)));
        }
    }
}

#[test]
fn applies_weights_lambda_and_normalization() {
    let deltas = [(&[4.0, 8.0][..], 1.0), (&[8.0, -4.0], 3.0)];
    for (options, expected) in [
        ("average", [8.0, 0.0]),
        ("average lambda=0.5", [4.5, 0.5]),
        ("average normalize=false", [29.0, -3.0]),
        ("task_arithmetic", [29.0, -3.0]),
        ("ties density=1", [8.0, -3.0]),
        ("ties density=1 normalize=false", [29.0, -11.0]),
        ("dare_linear density=1", [8.0, 0.0]),
        ("dare_ties density=1", [8.0, -2.0]),
    ] {
        assert_eq!(merge_vectors(options, &[1.0, 1.0], &deltas), expected, "{options}");
    }
}

#[test]
fn trims_to_the_lowest_indexes_among_equal_magnitudes() {
    let deltas = [(&[1.0, -2.0, 3.0, 2.0, -2.0][..], 1.0)];
    assert_eq!(merge_vectors("ties density=0.79", &[0.0; 5], &deltas), [0.0, -2.0, 3.0, 2.0, 0.0]);
    assert_eq!(merge_vectors("ties density=0.01", &[0.0; 5], &deltas), [0.0, 0.0, 3.0, 0.0, 0.0]);
}

#[test]
fn elects_plus_on_a_zero_sum_and_ignores_terms_that_round_to_zero() {
    let half_unit = 1.0 / (1u64 << 43) as f32;
    let deltas = [(&[-2.0, 1.0, 3.0 * half_unit][..], 1.0), (&[2.0, half_unit, 0.0], 1.0)];
    assert_eq!(merge_vectors("ties density=1", &[0.0; 3], &deltas), [2.0, 1.0, 4.0 * half_unit]);
}

#[test]
fn keeps_the_bits_of_the_base_for_zero_sums_and_non_finite_elements() {
    let base = [-0.0, f32::from_bits(0x7f80_0001), f32::NEG_INFINITY, 1e-45];
    let deltas = [(&[1e15, 1.0, 1.0, 1e-20][..], 1.0), (&[-1e15, 1.0, 1.0, 0.0], 1.0)];
    for deltas in [&deltas[..], &[]] {
        let model: [f32; 4] = merge_vectors("average", &base, deltas).try_into().unwrap();
        assert_eq!(model.map(f32::to_bits), base.map(f32::to_bits));
    }
}

#[test]
fn rounds_through_f32_and_saturates() {
    let base = build_payload(&[("w", Dtype::F16, vec![65504.0, -1.0, 1.0])]);
    let mut set = TestSet::new("task_arithmetic rounding=nearest", base);
    // 1 + 2^-11 + 2^-30 is above an F16 midpoint, but rounds to that midpoint in f32.
    set.add_delta(build_vector(&[16.0, -1e9, 1.0 / 2048.0 + 1.0 / (1 << 30) as f32]), 1.0);
    assert_eq!(read_vector(&set.merge_checked(1)), [65504.0, -65504.0, 1.0]);
}

#[test]
fn counts_an_omitted_tensor_as_zero_and_copies_integer_tensors() {
    let base = build_payload(&[("w", Dtype::F32, vec![1.0]), ("ids", Dtype::I64, vec![1.0])]);
    let mut set = TestSet::new("average", base);
    set.add_delta(build_vector(&[4.0]), 1.0);
    set.add_delta(build_payload(&[("ids", Dtype::I64, vec![3.0])]), 1.0);
    let expected = build_payload(&[("w", Dtype::F32, vec![3.0]), ("ids", Dtype::I64, vec![1.0])]);
    let header_size = Layout::read(&expected).unwrap().get_header().len();
    assert!(set.merge_checked(1).ends_with(&expected[header_size..]));
}
