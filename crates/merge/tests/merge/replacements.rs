//! Replacements by successive checkpoints, which update only the elements that differ.

use mergemesh_merge::{EngineOptions, MemoryBudget, Tuning, list_simd_levels};
use mergemesh_tensor::Dtype;
use proptest::{prelude::*, test_runner::RngSeed};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    fixture::{TestSet, TestTensor, build_payload},
    oracle::choose_item,
};

const NAMES: [&str; 3] = ["a", "b.running_mean", "c"];
const DTYPES: [Dtype; 3] = [Dtype::F32, Dtype::BF16, Dtype::F16];
/// Each list keeps normalized `ties` in other layouts of its weights.
const WEIGHT_LISTS: [&[f32]; 6] = [
    &[1.0],
    &[1.0, 0.3, 2.5],
    &[0.1, 0.7, 0.001, 12.34, 900.9],
    &[1.0, 0.3, 1.0 / 3.0],
    &[1000.0, 54_321.0, 999_999.0],
    &[1.0 / 700.0, 7.0],
];

/// Few distinct magnitudes give ties at the trim threshold, and the smallest have terms of zero.
fn generate_value(rng: &mut StdRng, scale: f32) -> f32 {
    rng.random_range(-20..=20) as f32 * scale
}

struct TrainingRun {
    tensors: Vec<TestTensor<'static>>,
    scale: f32,
    weight: f32,
}

impl TrainingRun {
    fn new(rng: &mut StdRng, base: &[TestTensor<'static>], weights: &[f32]) -> Self {
        let scale = choose_item(rng, &[1e-4, 1e-4, 1e-4, 1e-3, 1.0 / (1u64 << 46) as f32]);
        let tensors = base[..rng.random_range(2..=base.len())].iter().map(|(name, _, values)| {
            let dtype = if rng.random_ratio(1, 4) { choose_item(rng, &DTYPES) } else { Dtype::F32 };
            (*name, dtype, values.iter().map(|_| generate_value(rng, scale)).collect())
        });
        Self { tensors: tensors.collect(), scale, weight: choose_item(rng, weights) }
    }

    fn take_step(&mut self, rng: &mut StdRng) {
        let changed_share = choose_item(rng, &[0.001, 0.03, 0.3, 1.0]);
        for value in self.tensors.iter_mut().flat_map(|(_, _, values)| values) {
            if rng.random_bool(changed_share) {
                *value = generate_value(rng, self.scale);
            }
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 60,
        rng_seed: RngSeed::Fixed(3),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn successive_checkpoints_give_the_reference_bytes_at_every_simd_level(
        strategy in prop::sample::select(&["ties", "ties", "ties normalize=false", "average", "task_arithmetic"][..]),
        density in prop::sample::select(&[0.05, 0.2, 1.0][..]),
        rounding in prop::sample::select(&["stochastic", "stochastic", "nearest"][..]),
        weights in prop::sample::select(&WEIGHT_LISTS[..]),
        tile_size in prop::option::of(64..20_000usize),
        seed: u64,
    ) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let base = NAMES.map(|name| {
            let length = choose_item(rng, &[1, 64, 64]) * rng.random_range(1..150);
            let mut values: Vec<_> = (0..length).map(|_| rng.random::<f32>() * 0.1 - 0.05).collect();
            values[length / 2] = choose_item(rng, &[f32::NAN, f32::INFINITY, -0.0]);
            (name, choose_item(rng, &DTYPES), values)
        });
        let options = format!("{strategy} density={density} rounding={rounding}");
        let mut set = TestSet::new(&options, build_payload(&base));
        let open_engine = |simd_level| {
            let tuning = Tuning { simd_level, tile_size, must_accumulate: true, ..Tuning::default() };
            let memory_budget = MemoryBudget::new(usize::MAX);
            set.open_engine(EngineOptions { thread_count: 1, memory_budget, tuning, snapshot_path: None })
        };
        let engines: Vec<_> = list_simd_levels().into_iter().map(|it| open_engine(it).unwrap()).collect();
        let mut runs: Vec<TrainingRun> = Vec::new();
        for version in 0..16 {
            for _ in 0..choose_item(rng, &[1, 1, 4]) {
                let index = rng.random_range(0..=runs.len());
                if index == runs.len() || version < 3 {
                    runs.push(TrainingRun::new(rng, &base, weights));
                } else if rng.random_ratio(1, 6) {
                    runs.remove(index);
                } else {
                    runs[index].take_step(rng);
                }
            }
            set.contributions.clear();
            runs.iter().for_each(|run| _ = set.add_delta(build_payload(&run.tensors), run.weight));
            let expected = set.run_reference().unwrap();
            for (engine, level) in engines.iter().zip(list_simd_levels()) {
                prop_assert!(set.run_engine(engine).unwrap().0 == expected, "version {version}, {level:?}");
            }
        }
    }
}

#[test]
fn the_previous_output_is_kept_only_while_the_budget_has_room_to_spare() {
    const LENGTH: usize = 1 << 17;
    let build_values = |value: f32| build_payload(&[("a", Dtype::BF16, vec![value; LENGTH])]);
    for (limit, expected_size) in [(30, 18), (17, 16)] {
        let mut set = TestSet::new("ties density=0.2", build_values(1.0));
        let memory_budget = MemoryBudget::new(limit * LENGTH);
        let options = EngineOptions { memory_budget: memory_budget.clone(), ..Default::default() };
        let engine = set.open_engine(options).unwrap();
        for weight in [1.0, 0.3, 2.5].repeat(4) {
            set.add_delta(build_values(0.001), weight);
        }
        for expected_size in [16, expected_size, expected_size] {
            set.contributions.pop();
            assert!(set.run_engine(&engine).unwrap().0 == set.run_reference().unwrap());
            assert_eq!(memory_budget.get_used_size() / LENGTH, expected_size, "limit {limit}");
        }
    }
}

#[test]
fn only_a_costly_burst_copies_the_sums() {
    const LENGTH: usize = 1 << 16;
    let payload = build_payload(&[("a", Dtype::BF16, vec![0.001; LENGTH])]);
    for (addition_count, expected_size) in [(4, 18), (5, 34)] {
        let mut set = TestSet::new("ties density=0.2", payload.clone());
        let memory_budget = MemoryBudget::new(usize::MAX);
        let options = EngineOptions { memory_budget: memory_budget.clone(), ..Default::default() };
        let engine = set.open_engine(options).unwrap();
        engine.keep_alternate_sums();
        for count in [12, addition_count] {
            (0..count).for_each(|_| _ = set.add_delta(payload.clone(), 1.0));
            assert!(set.run_engine(&engine).unwrap().0 == set.run_reference().unwrap());
        }
        assert_eq!(memory_budget.get_used_size() / LENGTH, expected_size);
    }
}
