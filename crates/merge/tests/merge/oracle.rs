//! `merge_set` gives the bytes of the reference fold.

use std::ops::Range;

use mergemesh_tensor::Dtype;
use proptest::{prelude::*, test_runner::RngSeed};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

use crate::fixture::{TestSet, TestTensor, build_payload, build_vector, merge_vectors};

const FLOAT_DTYPES: [Dtype; 3] = [Dtype::F32, Dtype::BF16, Dtype::F16];
const NAMES: [&str; 6] = ["A", "a.running_var", "a.weight", "b", "z\"\n", "é"];
pub const STRATEGIES: [&str; 9] = [
    "average",
    "task_arithmetic",
    "ties",
    "dare_linear mask=auto",
    "dare_linear mask=redraw",
    "dare_linear mask=rotate",
    "dare_ties mask=auto",
    "dare_ties mask=redraw",
    "dare_ties mask=rotate",
];

pub fn choose_item<T: Copy>(rng: &mut StdRng, items: &[T]) -> T {
    items[rng.random_range(0..items.len())]
}

/// Returns values below 2^39, so that every weight is valid, from one of several distributions.
fn generate_values(rng: &mut StdRng, dtype: Dtype, length: usize) -> Vec<f32> {
    let largest = if dtype == Dtype::F16 { 65504.0 } else { 5e11 };
    let distribution = rng.random_range(0..5);
    let generate_value = |rng: &mut StdRng| match distribution {
        // Ties at the trim threshold, and zero sums.
        0 => choose_item(rng, &[0.0, 0.25, 0.5, 1.0]),
        // Terms on both sides of rounding to zero.
        1 => rng.random_range(0..8) as f32 / (1u64 << 43) as f32,
        // Every exponent, with subnormals and terms that need i128.
        2 => f32::from_bits(rng.random_range(0..f32::to_bits(largest))),
        3 if rng.random_ratio(1, 5000) => largest,
        _ => rng.random::<f32>() * 0.01,
    };
    (0..length).map(|_| generate_value(rng) * choose_item(rng, &[1.0, -1.0])).collect()
}

pub fn generate_set(
    options: &str,
    seed: u64,
    lengths: Range<usize>,
    delta_count: usize,
) -> TestSet {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut base: Vec<TestTensor<'_>> = Vec::new();
    for name in NAMES {
        let dtypes: &[Dtype] = if rng.random_ratio(1, 5) { &Dtype::ALL } else { &FLOAT_DTYPES };
        let dtype = choose_item(rng, dtypes);
        let length = if rng.random_ratio(1, 4) {
            rng.random_range(0..3)
        } else {
            rng.random_range(lengths.clone())
        };
        let mut values = generate_values(rng, dtype, length);
        for value in values.iter_mut().skip(3).step_by(11) {
            *value = choose_item(rng, &[f32::NAN, f32::INFINITY, f32::MIN, -0.0]);
        }
        base.push((name, dtype, values));
    }
    base.push(("tied", base[2].1, base[2].2.clone()));
    let mut set = TestSet::new(options, build_payload(&base));
    for _ in 0..delta_count {
        base.shuffle(rng);
        let tensors = base.iter().take(rng.random_range(3..10)).map(|(name, dtype, values)| {
            let dtype = if rng.random() { *dtype } else { choose_item(rng, &FLOAT_DTYPES) };
            (*name, dtype, generate_values(rng, dtype, values.len()))
        });
        let payload = build_payload(&tensors.collect::<Vec<_>>());
        set.add_delta(
            payload,
            choose_item(rng, &[1.0, 1.0, 1.0, 0.3, 7.0, 1.0 / 1024.0, 1_048_576.0]),
        );
    }
    set.contributions.shuffle(rng);
    set
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 900,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn matches_the_reference_on_small_sets(
        strategy in prop::sample::select(&STRATEGIES[..]),
        percent in prop_oneof![1..=100, Just(50), Just(100)],
        lambda in prop::sample::select(&[1.0, 0.3, -2.0, 0.0, 1e6][..]),
        normalize: bool,
        variant in prop::sample::select(&["rounding=stochastic", "rounding=nearest", "spec_version=1"][..]),
        delta_count in prop_oneof![0..5usize, 0..70usize],
        thread_count in 1..=8usize,
        seed: u64,
    ) {
        let density = f64::from(percent) / 100.0;
        let options = format!("{strategy} {variant} density={density} lambda={lambda} normalize={normalize}");
        generate_set(&options, seed, 1..300, delta_count).merge_checked(thread_count);
    }
}

#[test]
fn matches_the_reference_across_tiles_chunks_and_mask_blocks() {
    for (seed, strategy) in (0..).zip(STRATEGIES) {
        let set = generate_set(&format!("{strategy} density=0.3"), seed, 100_000..400_000, 3);
        let model = set.merge_checked(1);
        assert!(model.len() > 1 << 20, "the model has only {} bytes", model.len());
        for thread_count in [3, 32] {
            assert!(set.run_merge(thread_count).unwrap() == model, "{strategy}, {thread_count}");
        }
    }
}

#[test]
fn matches_the_reference_on_a_tensor_too_long_to_trim_in_memory() {
    let (rng, length) = (&mut StdRng::seed_from_u64(1), (1 << 22) + 1);
    let mut set = TestSet::new("ties density=0.3", build_vector(&vec![0.0; length]));
    // BF16 has thousands of ties at the threshold, and F32 needs both radix digits.
    for dtype in [Dtype::BF16, Dtype::F32] {
        let values = (0..length).map(|_| rng.random::<f32>() - 0.5).collect();
        set.add_delta(build_payload(&[("w", dtype, values)]), 1.0);
    }
    set.merge_checked(2);
}

#[test]
fn matches_the_reference_when_the_header_spans_tiles() {
    let names: Vec<String> = (0..3000).map(|index| format!("{index:0>700}")).collect();
    let build_tensors = |value: f32| {
        let tensors = names.iter().map(|name| (&**name, Dtype::F16, vec![value; 3]));
        build_payload(&tensors.collect::<Vec<_>>())
    };
    let mut set = TestSet::new("dare_ties density=0.5", build_tensors(1.0));
    set.add_delta(build_tensors(0.5), 1.0);
    assert!(set.merge_checked(2).len() > 2 << 20);
}

#[test]
fn sums_beyond_the_range_of_i64() {
    // 9,000 terms of 2^50 exceed 2^63, and so do 9,000 integer weights of 2^50, with large or
    // with small terms.
    for (value, weight) in
        [(256.0, 1.0), (1.0 / 1024.0, 131_072.0), (1.0 / 1_073_741_824.0, 131_072.0)]
    {
        let delta = [value, -value];
        for options in ["average", "ties density=1"] {
            assert_eq!(merge_vectors(options, &[0.0; 2], &vec![(&delta[..], weight); 9000]), delta);
        }
    }
}
