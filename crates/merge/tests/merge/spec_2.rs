//! What spec version 2 adds: stochastic rounding, running statistics and tie groups.

use mergemesh_merge::{EngineOptions, MemoryBudget, TieGroups, Tuning, list_simd_levels};
use mergemesh_tensor::{Dtype, Layout};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    fixture::{TestSet, build_payload, build_vector, read_tensor, read_vector},
    oracle::{STRATEGIES, generate_set},
};

fn generate_uniform(rng: &mut StdRng, length: usize, limit: f32) -> Vec<f32> {
    (0..length).map(|_| rng.random_range(-limit..limit)).collect()
}

/// Returns each team's gain, as a fraction of its gain in an F32 model. The gain is the model's
/// update projected on the team's delta, which is the first-order change of that team's loss.
fn measure_retained_gains(dtype: Dtype, rounding: &str) -> Vec<f64> {
    const LENGTH: usize = 400_000;
    let rng = &mut StdRng::seed_from_u64(1);
    let base = read_vector(&build_payload(&[("w", dtype, generate_uniform(rng, LENGTH, 0.1))]));
    // A delta is about one step of the larger weights, as after a short fine-tune.
    let limit = if dtype == Dtype::BF16 { 3e-4 } else { 4e-5 };
    let deltas: Vec<_> = (0..40).map(|_| generate_uniform(rng, LENGTH, limit)).collect();
    let [exact, rounded] = [Dtype::F32, dtype].map(|dtype| {
        let base = build_payload(&[("w", dtype, base.clone())]);
        let mut set = TestSet::new(&format!("average rounding={rounding}"), base);
        deltas.iter().for_each(|delta| _ = set.add_delta(build_vector(delta), 1.0));
        read_vector(&set.run_merge(2).unwrap())
    });
    let compute_gain = |model: &[f32], delta: &[f32]| -> f64 {
        (0..LENGTH).map(|index| f64::from((model[index] - base[index]) * delta[index])).sum()
    };
    deltas.iter().map(|delta| compute_gain(&rounded, delta) / compute_gain(&exact, delta)).collect()
}

#[test]
fn forty_small_contributions_keep_their_gain_only_with_stochastic_rounding() {
    for dtype in [Dtype::BF16, Dtype::F16] {
        let gains = measure_retained_gains(dtype, "stochastic");
        assert!(gains.iter().all(|gain| (0.9..1.1).contains(gain)), "{dtype}: {gains:?}");
        println!("{dtype} stochastic: {gains:.2?}");
        let gains = measure_retained_gains(dtype, "nearest");
        assert!(gains.iter().all(|&gain| gain < 0.4), "{dtype}: {gains:?}");
        println!("{dtype} nearest: {gains:.2?}");
    }
}

#[test]
fn the_dither_keeps_representable_values_and_is_the_same_for_every_set() {
    for dtype in [Dtype::BF16, Dtype::F16] {
        let merge_deltas = |values: &[f32]| {
            let base = build_payload(&[("w", dtype, vec![1.0; 1000])]);
            let mut set = TestSet::new("task_arithmetic", base);
            values.iter().for_each(|&value| _ = set.add_delta(build_vector(&[value; 1000]), 1.0));
            read_vector(&set.merge_checked(1))
        };
        assert_eq!(merge_deltas(&[0.25]), [1.25; 1000]);
        let model = merge_deltas(&[1.0 / 4096.0]);
        assert!(model.contains(&1.0) && model.iter().any(|&value| value > 1.0));
        assert_eq!(model, merge_deltas(&[3.0 / 4096.0, -2.0 / 4096.0]));
    }
}

#[test]
fn running_statistics_are_a_weighted_average_under_every_strategy() {
    let build_statistics = |means: [f32; 3], variances: [f32; 3]| {
        build_payload(&[
            ("bn.running_mean", Dtype::BF16, means.to_vec()),
            ("bn.running_var", Dtype::F32, variances.to_vec()),
        ])
    };
    for strategy in STRATEGIES {
        let options = format!("{strategy} density=0.3 lambda=2.5 normalize=false");
        let mut set = TestSet::new(&options, build_statistics([0.0; 3], [1.0; 3]));
        set.add_delta(build_statistics([4.0, -4.0, 0.0], [-1.0, -0.5, 3.0]), 49.0);
        set.add_delta(build_statistics([-4.0, 8.0, 1.0], [-1.0, -1.0, -1.0]), 147.0);
        let model = set.merge_checked(1);
        assert_eq!(read_tensor(&model, "bn.running_mean"), [-2.0, 5.0, 0.75], "{strategy}");
        assert_eq!(read_tensor(&model, "bn.running_var"), [0.0, 0.125, 1.0], "{strategy}");
    }
}

#[test]
fn tied_copies_stay_equal_under_every_strategy() {
    let rng = &mut StdRng::seed_from_u64(2);
    let mut generate_copies = |limit| {
        let values = generate_uniform(rng, 70_000, limit);
        build_payload(&["embedding", "head"].map(|name| (name, Dtype::BF16, values.clone())))
    };
    for strategy in STRATEGIES {
        let mut set = TestSet::new(&format!("{strategy} density=0.5"), generate_copies(0.1));
        for weight in [1.0, 2.0, 3.0] {
            set.add_delta(generate_copies(0.001), weight);
        }
        let model = set.merge_checked(2);
        assert!(read_tensor(&model, "head") == read_tensor(&model, "embedding"), "{strategy}");
        assert!(read_tensor(&model, "head") != read_tensor(&set.base, "head"), "{strategy}");
    }
}

#[test]
fn equal_tensors_of_the_base_diverge_if_their_deltas_do() {
    let base = build_payload(&["head", "w"].map(|name| (name, Dtype::F32, vec![1.0, 2.0])));
    let mut set = TestSet::new("average", base);
    set.add_delta(build_vector(&[4.0, 4.0]), 1.0);
    let model = set.merge_checked(1);
    assert_eq!([read_tensor(&model, "head"), read_vector(&model)], [[1.0, 2.0], [5.0, 6.0]]);
}

#[test]
fn only_equal_float_tensors_that_are_not_constant_are_tied() {
    let create_values = |last_value| [vec![0.0; 200_000], vec![last_value]].concat();
    let base = build_payload(&[
        ("embedding", Dtype::F32, create_values(1.0)),
        ("head", Dtype::F32, create_values(1.0)),
        ("other_last_value", Dtype::F32, create_values(2.0)),
        ("other_dtype", Dtype::BF16, create_values(1.0)),
        ("zeros.0", Dtype::F32, create_values(0.0)),
        ("zeros.1", Dtype::F32, create_values(0.0)),
        ("norm.0", Dtype::BF16, vec![1.0; 8]),
        ("norm.1", Dtype::BF16, vec![1.0; 8]),
        ("ids.0", Dtype::I64, vec![1.0, 2.0]),
        ("ids.1", Dtype::I64, vec![1.0, 2.0]),
        ("empty.0", Dtype::F32, vec![]),
        ("empty.1", Dtype::F32, vec![]),
    ]);
    let layout = Layout::read(&base).unwrap();
    let expected = ["embedding", "head"].map(|name| layout.find_tensor_index(name).unwrap() as u32);
    assert_eq!(TieGroups::find_in_base(&base).unwrap().get_groups(), [expected]);
}

#[test]
fn accumulators_match_the_reference_at_every_simd_level() {
    for (seed, strategy) in (0..).zip(STRATEGIES) {
        for simd_level in list_simd_levels() {
            let mut set = generate_set(&format!("{strategy} density=0.3"), seed, 1000..5000, 5);
            let tuning = Tuning { simd_level, must_accumulate: true, ..Tuning::default() };
            let memory_budget = MemoryBudget::new(usize::MAX);
            let options = EngineOptions { memory_budget, tuning, ..EngineOptions::default() };
            let engine = set.open_engine(options).unwrap();
            for _ in 0..2 {
                let model = set.run_engine(&engine).unwrap().0;
                assert!(model == set.run_reference().unwrap(), "{strategy} at {simd_level:?}");
                set.contributions.pop();
            }
        }
    }
}
