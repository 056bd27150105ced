//! A write costs what it touches, and memory goes to the engines that merge.

use std::sync::Arc;

use mergemesh_merge::{CancellationFlag, Engine, EngineOptions, MemoryBudget, MergedModel, Tuning};
use mergemesh_tensor::{ChunkSink, Dtype, MemorySink, chunk::hash_chunk};
use mergemesh_types::{CHUNK_SIZE, Hash};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use crate::{
    fixture::{TestSet, build_payload},
    oracle::{STRATEGIES, choose_item},
};

const NAMES: [&str; 4] = ["a", "b", "c.running_var", "d"];
/// Each F32 tensor covers at least one whole chunk.
const TENSOR_LENGTH: usize = CHUNK_SIZE / 2;

fn generate_payload(rng: &mut StdRng, names: &[&str]) -> Vec<u8> {
    let mut generate_values = || (0..TENSOR_LENGTH).map(|_| rng.random::<f32>() - 0.5).collect();
    build_payload(
        &names.iter().map(|name| (*name, Dtype::F32, generate_values())).collect::<Vec<_>>(),
    )
}

/// Replaces `model` with the next one, which must have the reference's bytes.
fn merge_next_model(set: &TestSet, engine: &Engine, model: &mut Vec<u8>) -> MergedModel {
    let (sink, contributions) =
        (MemorySink::default(), set.contributions.iter().copied().collect());
    let reuse_chunk = |index: u32, chunk_hash: &Hash| {
        model.chunks(CHUNK_SIZE).nth(index as usize).is_some_and(|bytes| {
            assert_eq!(hash_chunk(model.len() as u64, index, bytes), *chunk_hash);
            sink.write_chunk(index, bytes, chunk_hash).is_ok()
        })
    };
    let (open_payload, cancellation) =
        (|hash: &Hash| set.open_payload(hash), CancellationFlag::default());
    let merged = engine
        .advance_to_set(&contributions, &open_payload, &sink, &reuse_chunk, &cancellation)
        .unwrap();
    *model = sink.into_bytes();
    assert!(*model == set.run_reference().unwrap(), "{:?}", set.recipe);
    assert_eq!(merged.model.hash, Hash::hash_bytes(model));
    merged
}

fn create_options(directory: &TempDir, memory_budget: Arc<MemoryBudget>) -> EngineOptions {
    let snapshot_path = Some(directory.path().join("snapshot"));
    EngineOptions { thread_count: 2, memory_budget, snapshot_path, tuning: Tuning::default() }
}

fn update_snapshot(set: &TestSet, engine: &Engine) -> bool {
    engine.update_snapshot(&|hash| set.open_payload(hash), |_| Ok(()), || Ok(())).unwrap()
}

#[test]
fn any_history_of_partial_deltas_gives_the_reference_bytes_from_reused_chunks() {
    for (seed, strategy) in (0..).zip(STRATEGIES) {
        let (rng, directory) = (&mut StdRng::seed_from_u64(seed), TempDir::new().unwrap());
        let mut set =
            TestSet::new(&format!("{strategy} density=0.5"), generate_payload(rng, &NAMES));
        let mut options = create_options(&directory, MemoryBudget::new(3 << 20));
        options.tuning.must_accumulate = seed % 2 == 0;
        let (mut engine, mut model) = (set.open_engine(options.clone()).unwrap(), Vec::new());
        let mut reused_count = 0;
        for _ in 0..20 {
            let action = rng.random_range(0..10);
            if action < 4 && !set.contributions.is_empty() {
                set.contributions.remove(rng.random_range(0..set.contributions.len()));
            }
            if action > 1 {
                let names =
                    choose_item(rng, &[&NAMES[..1], &NAMES[..1], &NAMES[1..3], &NAMES[3..]]);
                set.add_delta(generate_payload(rng, names), choose_item(rng, &[1.0, 1.0, 3.0]));
            }
            reused_count += merge_next_model(&set, &engine, &mut model).reused_chunk_count;
            match rng.random_range(0..8) {
                0 | 1 => _ = update_snapshot(&set, &engine),
                2 => engine = set.open_engine(options.clone()).unwrap(),
                _ => {}
            }
        }
        assert!(reused_count > 0, "{strategy}");
    }
}

#[test]
fn only_the_tensors_of_many_deltas_have_accumulators_and_a_snapshot() {
    let (rng, directory) = (&mut StdRng::seed_from_u64(1), TempDir::new().unwrap());
    let mut set = TestSet::new("ties density=0.2", generate_payload(rng, &NAMES));
    for names in [&NAMES[3..]; 2].into_iter().chain([&NAMES[..1]; 20]) {
        set.add_delta(generate_payload(rng, names), 1.0);
    }
    let options = create_options(&directory, MemoryBudget::new(usize::MAX));
    let (engine, mut model) = (set.open_engine(options.clone()).unwrap(), Vec::new());
    merge_next_model(&set, &engine, &mut model);
    assert!(update_snapshot(&set, &engine));
    let snapshot_size = options.snapshot_path.as_ref().unwrap().metadata().unwrap().len() as usize;
    // The last tile of the tensor also has elements of the next.
    let expected_sizes = 16 * TENSOR_LENGTH..16 * TENSOR_LENGTH / 4 * 5;
    for size in [options.memory_budget.get_used_size(), snapshot_size] {
        assert!(expected_sizes.contains(&size), "{size}");
    }

    // The header and the last tensor's 3 chunks change, of 9.
    let retracted = set.contributions.remove(0);
    set.payloads.remove(&retracted.payload_hash);
    let merged = merge_next_model(&set, &engine, &mut model);
    assert_eq!((merged.delta_count, merged.reused_chunk_count), (1, 5));
    assert!(!update_snapshot(&set, &engine), "the snapshot has no sums of the retracted delta");

    drop(engine);
    let merged = merge_next_model(&set, &set.open_engine(options).unwrap(), &mut model);
    assert_eq!((merged.delta_count, merged.is_restored), (1, true));
}

#[test]
fn an_engine_that_merges_takes_the_memory_of_an_idle_one_but_not_of_a_busy_one() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut set = TestSet::new("average", generate_payload(rng, &NAMES[..1]));
    (0..4).for_each(|_| _ = set.add_delta(generate_payload(rng, &NAMES[..1]), 1.0));
    // The budget holds the sums of one engine.
    let memory_budget = MemoryBudget::new(9 * TENSOR_LENGTH);
    let options = EngineOptions { memory_budget, ..EngineOptions::default() };
    let engines = [0, 1].map(|_| set.open_engine(options.clone()).unwrap());
    let count_deltas =
        |index: usize| merge_next_model(&set, &engines[index], &mut Vec::new()).delta_count;
    assert_eq!([0, 1, 0, 1, 0, 1].map(count_deltas), [4, 4, 0, 4, 0, 4]);
    (0..5).for_each(|_| _ = count_deltas(1));
    assert_eq!([1, 0, 1].map(count_deltas), [0, 4, 0]);
}
