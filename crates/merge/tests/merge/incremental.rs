//! An engine gives the bytes of the reference fold, whatever it has merged or suffered before.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
};

use mergemesh_merge::{
    CancellationFlag, Engine, EngineOptions, MemoryBudget, MergeError, MergedModel, PayloadReader,
    Tuning, list_simd_levels,
};
use mergemesh_tensor::{ChunkSource, MemorySink};
use mergemesh_types::{Contribution, Hash};
use proptest::{prelude::*, test_runner::RngSeed};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use crate::{
    fixture::{TestSet, build_vector},
    oracle::{STRATEGIES, choose_item, generate_set},
};

/// An engine with a snapshot, and the contributions that are not in its set.
struct Subject {
    set: TestSet,
    absent: Vec<Contribution>,
    options: EngineOptions,
    engine: Engine,
    _directory: TempDir,
}

impl Subject {
    fn new(mut set: TestSet, thread_count: usize, memory_limit: usize, tuning: Tuning) -> Self {
        let directory = TempDir::new().unwrap();
        let snapshot_path = Some(directory.path().join("snapshot"));
        let memory_budget = MemoryBudget::new(memory_limit);
        let options = EngineOptions { thread_count, memory_budget, snapshot_path, tuning };
        let (absent, engine) =
            (std::mem::take(&mut set.contributions), set.open_engine(options.clone()));
        Self { set, absent, options, engine: engine.unwrap(), _directory: directory }
    }

    /// Returns a subject with default tuning that has merged `live_count` of 100 deltas.
    fn with_vectors(options: &str, live_count: usize, memory_limit: usize) -> Self {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut generate_vector =
            || build_vector(&(0..70_000).map(|_| rng.random::<f32>() - 0.5).collect::<Vec<_>>());
        let mut set = TestSet::new(options, generate_vector());
        (0..100).for_each(|_| _ = set.add_delta(generate_vector(), 1.0));
        let mut subject = Self::new(set, 2, memory_limit, Tuning::default());
        (0..live_count).for_each(|_| subject.add_contribution());
        subject.merge_checked();
        subject
    }

    fn add_contribution(&mut self) {
        self.set.contributions.extend(self.absent.pop());
    }

    fn retract_contribution(&mut self, index: usize) -> Contribution {
        let contribution = self.set.contributions.remove(index);
        self.absent.insert(0, contribution);
        contribution
    }

    fn get_snapshot_path(&self) -> PathBuf {
        self.options.snapshot_path.clone().unwrap()
    }

    fn restart_engine(&mut self) {
        self.engine = self.set.open_engine(self.options.clone()).unwrap();
        assert_eq!(self.options.memory_budget.get_used_size(), 0);
    }

    fn update_snapshot(&self) -> io::Result<bool> {
        self.engine.update_snapshot(&|hash| self.set.open_payload(hash), |_| Ok(()), || Ok(()))
    }

    fn flip_snapshot_bit(&self, fraction: f64) {
        let mut options = fs::File::options();
        let Ok(file) = options.read(true).write(true).open(self.get_snapshot_path()) else {
            return;
        };
        let (offset, mut byte) = ((file.metadata().unwrap().len() as f64 * fraction) as u64, [0]);
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 1 << (offset % 8)], offset).unwrap();
    }

    fn merge_checked(&self) -> MergedModel {
        let (model, merged) = self.set.run_engine(&self.engine).unwrap();
        assert!(model == self.set.run_reference().unwrap(), "{:?}", self.options);
        merged
    }

    /// Derives the set, which leaves the engine as it was.
    fn derive_checked(&self) -> MergedModel {
        let (sink, open_payload) =
            (MemorySink::default(), |hash: &Hash| self.set.open_payload(hash));
        let merged = self
            .engine
            .derive_set(&self.set.contributions.iter().copied().collect(), &open_payload, &sink)
            .unwrap();
        let model = sink.into_bytes();
        assert!(model == self.set.run_reference().unwrap(), "{:?}", self.options);
        assert_eq!(merged.model.hash, Hash::hash_bytes(&model));
        merged
    }

    /// Merges with sources that fail or panic after `read_count` reads.
    fn interrupt_merge(&self, read_count: usize, is_panic: bool) {
        let remaining_count = Arc::new(AtomicUsize::new(read_count));
        let open_payload = |hash: &Hash| -> io::Result<Arc<dyn PayloadReader>> {
            let (source, remaining_count) = (self.set.get_payload(hash)?, remaining_count.clone());
            Ok(Arc::new(FailingSource { source, remaining_count, is_panic }))
        };
        let merge = || {
            self.engine.merge_set(&self.set.contributions, &open_payload, &MemorySink::default())
        };
        let _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(merge));
    }

    /// Merges with sources that call `on_read` before each read.
    fn merge_observed(
        &self,
        cancellation: &CancellationFlag,
        on_read: impl Fn(&Hash) -> io::Result<()> + Send + Sync + 'static,
    ) -> Result<MergedModel, MergeError> {
        let on_read = Arc::new(on_read);
        let open_payload = |&hash: &Hash| -> io::Result<Arc<dyn PayloadReader>> {
            let (source, on_read) = (self.set.get_payload(&hash)?, on_read.clone());
            Ok(Arc::new(ObservedSource { source, on_read: move || on_read(&hash) }))
        };
        let (set, sink) = (self.set.contributions.iter().copied().collect(), MemorySink::default());
        let merged =
            self.engine.advance_to_set(&set, &open_payload, &sink, &|_, _| false, cancellation)?;
        assert!(sink.into_bytes() == self.set.run_reference().unwrap(), "{:?}", self.options);
        Ok(merged)
    }

    /// Cancels a merge at its read `read_index`. Returns the count of reads, unless it finished.
    fn cancel_merge(&self, read_index: usize) -> Option<usize> {
        let (cancellation, read_count) = <(Arc<CancellationFlag>, Arc<AtomicUsize>)>::default();
        let (flag, counter) = (cancellation.clone(), read_count.clone());
        let result = self.merge_observed(&cancellation, move |_| {
            if counter.fetch_add(1, Ordering::Relaxed) == read_index {
                flag.cancel_merge();
            }
            Ok(())
        });
        let error = result.err()?;
        assert!(matches!(error, MergeError::Cancelled), "{error}");
        Some(read_count.load(Ordering::Relaxed))
    }
}

struct ObservedSource<F> {
    source: Arc<dyn ChunkSource>,
    on_read: F,
}

impl<F: Fn() -> io::Result<()> + Send + Sync> ChunkSource for ObservedSource<F> {
    fn get_size(&self) -> u64 {
        self.source.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        (self.on_read)()?;
        self.source.read_chunk(index, buffer)
    }
}

struct FailingSource {
    source: Arc<dyn ChunkSource>,
    remaining_count: Arc<AtomicUsize>,
    is_panic: bool,
}

impl ChunkSource for FailingSource {
    fn get_size(&self) -> u64 {
        self.source.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        let decrement = |count: usize| count.checked_sub(1);
        match self.remaining_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, decrement) {
            Ok(_) => self.source.read_chunk(index, buffer),
            // Unlike `panic!`, this prints nothing.
            Err(_) if self.is_panic => std::panic::resume_unwind(Box::new(())),
            Err(_) => Err(io::ErrorKind::InvalidData.into()),
        }
    }
}

fn run_random_history(subject: &mut Subject, rng: &mut StdRng, step_count: usize) {
    let payloads = subject.set.payloads.clone();
    for _ in 0..step_count {
        let live_count = subject.set.contributions.len();
        match rng.random_range(0..16) {
            0..3 => (0..choose_item(rng, &[1, 1, 3, 20])).for_each(|_| subject.add_contribution()),
            3..6 if live_count > 0 => {
                let retracted = subject.retract_contribution(rng.random_range(0..live_count));
                let mut live = subject.set.contributions.iter();
                if rng.random_ratio(1, 5)
                    && live.all(|other| other.payload_hash != retracted.payload_hash)
                {
                    subject.set.payloads.remove(&retracted.payload_hash);
                }
            }
            6 if live_count > 0 => {
                let weight = choose_item(rng, &[0.3, 2.0, 1e6]).try_into().unwrap();
                subject.set.contributions[rng.random_range(0..live_count)].weight = weight;
            }
            7 | 8 => drop(subject.update_snapshot()),
            9 => subject.restart_engine(),
            10 => subject.flip_snapshot_bit(rng.random()),
            11 => subject.interrupt_merge(rng.random_range(0..100), rng.random()),
            _ => {}
        }
        for Contribution { payload_hash, .. } in &subject.set.contributions {
            subject.set.payloads.insert(*payload_hash, payloads[payload_hash].clone());
        }
        if rng.random_ratio(1, 4) {
            subject.engine.keep_alternate_sums();
            subject.cancel_merge(rng.random_range(0..100));
        } else if rng.random() {
            subject.merge_checked();
        } else {
            subject.derive_checked();
        }
    }
    subject.merge_checked();
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 200,
        rng_seed: RngSeed::Fixed(2),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn any_history_gives_the_reference_bytes(
        strategy in prop::sample::select(&STRATEGIES[..]),
        percent in prop_oneof![5..=100, Just(20), Just(50)],
        normalize: bool,
        max_length in prop_oneof![4 => Just(200), 1 => Just(5000)],
        thread_count in prop_oneof![Just(1), 1..=32usize],
        simd_level in prop::sample::select(list_simd_levels()),
        tile_size in prop::option::weighted(0.9, prop_oneof![4 => 64..2048usize, 1 => 64..262_144usize]),
        max_buffered_tensor_size in prop_oneof![Just(Some(0)), Just(Some(400)), Just(None)],
        memory_limit in prop_oneof![Just(0), 0..100_000usize, Just(usize::MAX)],
        must_accumulate: bool,
        seed: u64,
    ) {
        let options = format!("{strategy} density={} normalize={normalize}", f64::from(percent) / 100.0);
        let mut set = generate_set(&options, seed, 1..max_length, 45);
        // Each of the first three cases keeps `ties` in another layout of its weights.
        for (index, entry) in set.contributions.iter_mut().enumerate() {
            let weight = match seed / 2 % 5 {
                0 => 5000.0,
                1 => entry.weight.to_f32().min(40.0),
                2 => (1 + index * 7919 % 50_000) as f32,
                _ => continue,
            };
            entry.weight = weight.try_into().unwrap();
        }
        let tuning = Tuning {
            simd_level,
            tile_size,
            batch_tile_count: [None, Some(2), Some(16), None, Some(1024)][seed as usize % 5],
            bytes_per_thread: 1,
            max_buffered_tensor_size,
            must_accumulate,
            max_small_snapshot_size: if seed % 3 == 0 { 0 } else { u64::MAX },
            min_build_size: if seed % 2 == 0 { 0 } else { usize::MAX },
        };
        let mut subject = Subject::new(set, thread_count, memory_limit, tuning);
        run_random_history(&mut subject, &mut StdRng::seed_from_u64(seed), 40);
        prop_assert!(subject.options.memory_budget.get_used_size() <= memory_limit);
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 24,
        rng_seed: RngSeed::Fixed(3),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_merge_after_cancelled_ones_reads_only_the_changed_deltas(
        options in prop::sample::select(&["average", "ties density=0.2", "dare_ties density=0.5 mask=rotate"][..]),
        steps in prop::collection::vec((any::<bool>(), any::<prop::sample::Index>(), 0..12usize), 1..6),
    ) {
        let mut subject = Subject::with_vectors(options, 20, usize::MAX);
        for (is_addition, index, read_index) in &steps {
            match is_addition {
                true => subject.add_contribution(),
                false => _ = subject.retract_contribution(index.index(subject.set.contributions.len())),
            }
            subject.cancel_merge(*read_index);
        }
        prop_assert!(subject.merge_checked().delta_count <= steps.len());
    }
}

#[test]
fn a_cancelled_merge_stops_within_a_tile_and_its_work_is_not_repeated() {
    let mut subject = Subject::with_vectors("average", 10, usize::MAX);
    subject.options.thread_count = 1;
    subject.options.tuning.tile_size = Some(4096);
    subject.restart_engine();
    subject.merge_checked();
    subject.add_contribution();
    assert_eq!(subject.cancel_merge(0), Some(1), "the scan stops at its next chunk");
    // The first reads are the scan's 2 chunks. Then each of the 69 tiles has about one.
    assert!(subject.cancel_merge(50).is_some_and(|read_count| read_count <= 52));
    assert_eq!(subject.cancel_merge(30), None, "at most 30 reads remain");
}

#[test]
fn a_retraction_late_in_a_burst_neither_subtracts_nor_repeats_the_burst() {
    for options in ["average", "ties density=0.2", "dare_ties density=0.5 mask=rotate"] {
        let mut subject = Subject::with_vectors(options, 40, usize::MAX);
        subject.options.thread_count = 1;
        subject.options.tuning.tile_size = Some(4096);
        subject.restart_engine();
        subject.merge_checked();
        // The first update adds the previous output to the sums.
        subject.merge_checked();
        let expected_size = subject.options.memory_budget.get_used_size();
        subject.engine.keep_alternate_sums();
        (0..6).for_each(|_| subject.add_contribution());
        // Each of the 69 tiles reads each addition about once.
        assert!(subject.cancel_merge(6 * 55).is_some(), "{options}");
        let burst = subject.set.contributions.split_off(40);
        subject.retract_contribution(0);
        assert_eq!(subject.merge_checked().delta_count, 1, "{options}");
        subject.set.contributions.extend(burst);
        assert_eq!(subject.cancel_merge(6 * 40), None, "{options}");
        subject.engine.drop_alternate_sums();
        assert_eq!(subject.options.memory_budget.get_used_size(), expected_size, "{options}");
    }
}

#[test]
fn a_set_leaves_out_a_payload_that_is_lost_before_or_during_the_merge() {
    for options in ["average", "ties density=0.2", "dare_ties density=0.5 mask=rotate"] {
        // The sums are in memory, partly in their file, or in it after a restart.
        for (memory_limit, is_restarted) in
            [(usize::MAX, false), (1 << 19, false), (usize::MAX, true)]
        {
            let mut subject = Subject::with_vectors(options, 40, memory_limit);
            for readable_count in [None, Some(0), Some(1), Some(2)] {
                subject.engine.delete_snapshot();
                assert!(subject.update_snapshot().unwrap());
                if is_restarted {
                    subject.restart_engine();
                }
                let lost_hash = subject.retract_contribution(0).payload_hash;
                if readable_count.is_none() {
                    subject.set.payloads.remove(&lost_hash);
                }
                let read_count = AtomicUsize::new(0);
                let fail_read = move |hash: &Hash| {
                    let is_lost = *hash == lost_hash
                        && Some(read_count.fetch_add(1, Ordering::Relaxed)) >= readable_count;
                    if is_lost { Err(io::ErrorKind::NotFound.into()) } else { Ok(()) }
                };
                let merged = subject.merge_observed(&CancellationFlag::default(), fail_read);
                let MergedModel { delta_count, has_lost_payload, .. } = merged.unwrap();
                assert!(
                    has_lost_payload && delta_count == subject.set.contributions.len(),
                    "{options}"
                );
            }
        }
    }
}

#[test]
fn every_simd_level_updates_a_model_of_many_chunks_in_parallel() {
    let levels = list_simd_levels();
    for (index, strategy) in STRATEGIES.into_iter().enumerate() {
        for (level_index, &simd_level) in levels.iter().enumerate() {
            let seed = (index * levels.len() + level_index) as u64;
            let set = generate_set(&format!("{strategy} density=0.3"), seed, 60_000..90_000, 3);
            let tuning = Tuning {
                simd_level,
                bytes_per_thread: 1,
                must_accumulate: true,
                ..Tuning::default()
            };
            let mut subject = Subject::new(set, 1 + seed as usize * 7 % 32, 8 << 20, tuning);
            (0..2).for_each(|_| subject.add_contribution());
            subject.set.run_engine(&subject.engine).unwrap();
            subject.update_snapshot().unwrap();
            subject.add_contribution();
            subject.retract_contribution(0);
            subject.merge_checked();
        }
    }
}

#[test]
fn a_write_or_a_restart_reads_only_the_changed_deltas() {
    for options in [
        "average",
        "ties density=0.2",
        "dare_linear density=0.2 mask=auto",
        "dare_ties density=0.5 mask=auto",
    ] {
        for memory_limit in [usize::MAX, 1 << 20, 0] {
            let mut subject = Subject::with_vectors(options, 90, memory_limit);
            assert!(subject.update_snapshot().unwrap());
            subject.add_contribution();
            assert_eq!(subject.merge_checked().delta_count, 1, "{options}, {memory_limit}");
            assert!(!subject.update_snapshot().unwrap(), "one addition is cheap to replay");

            // Once the snapshot is updated, the retracted payload is not needed.
            let retracted = subject.retract_contribution(0);
            assert!(subject.merge_checked().delta_count <= 2);
            assert!(subject.update_snapshot().unwrap());
            subject.set.payloads.remove(&retracted.payload_hash);
            subject.restart_engine();
            subject.add_contribution();
            let MergedModel { delta_count, is_restored, .. } = subject.merge_checked();
            assert_eq!((delta_count, is_restored), (1, true), "{options}, {memory_limit}");
        }
    }
}

#[test]
fn an_exploded_delta_is_added_and_retracted_without_a_rebuild() {
    for options in ["average", "ties density=0.2", "dare_ties density=0.5 mask=rotate"] {
        let mut subject = Subject::with_vectors(options, 20, usize::MAX);
        let get_used_size = |subject: &Subject| subject.options.memory_budget.get_used_size();
        let (before, narrow_size) = (subject.merge_checked().model, get_used_size(&subject));
        let values: Vec<f32> = (0..70_000).map(|index| (index - 35_000) as f32 * 3e10).collect();
        subject.set.add_delta(build_vector(&values), 1.0);
        assert_eq!(subject.merge_checked().delta_count, 1);
        assert!(get_used_size(&subject) > narrow_size);
        subject.retract_contribution(20);
        let after = subject.merge_checked();
        assert_eq!((after.delta_count, after.model), (1, before));
        assert_eq!(get_used_size(&subject), narrow_size);
    }
}

#[test]
fn the_layout_follows_the_weights_and_the_sums_without_a_rebuild() {
    // Beside 20 of weight 1: the largest total of 10 bits and the next, a smaller unit, a sum past
    // 53 bits, two units that leave the terms too few bits, decimal weights, the same with a sum
    // that leaves them too few bits, a fraction that is no decimal, a total past 32 bits, and a sum past 63.
    for (weight, value, plane_count) in [
        (1003.0, -0.02, 2),
        (1004.0, -0.02, 2),
        (0.5, -0.02, 2),
        (1.0, -3000.0, 3),
        (12.0 - 1.0 / 1_048_576.0, -200.0, 3),
        (0.3, -0.02, 2),
        (0.01, -0.02, 2),
        (0.3, -3000.0, 3),
        (1.0 / 3.0, -0.02, 3),
        (1.0 / 300.0, -0.02, 4),
        (1.0, -1e9, 12),
    ] {
        for is_restarted in [false, true] {
            let mut subject = Subject::with_vectors("ties density=1", 20, usize::MAX);
            let count_planes = |subject: &Subject| {
                subject.options.memory_budget.get_used_size() / (70_000 * size_of::<i64>())
            };
            assert_eq!(count_planes(&subject), 2);
            subject.set.add_delta(build_vector(&vec![value; 70_000]), weight);
            assert_eq!(subject.merge_checked().delta_count, 1);
            assert_eq!(count_planes(&subject), plane_count, "{weight} * {value}");
            if is_restarted {
                assert!(subject.update_snapshot().unwrap());
                subject.restart_engine();
            }
            subject.retract_contribution(20);
            subject.derive_checked();
            assert_eq!(subject.merge_checked().delta_count, 1);
            assert_eq!(count_planes(&subject), 2, "{weight} * {value}");
        }
    }
}

#[test]
fn weights_that_are_sample_counts_need_no_128_bit_sums() {
    for strategy in STRATEGIES {
        let mut subject = Subject::with_vectors(&format!("{strategy} density=0.5"), 33, usize::MAX);
        let unit_size = subject.options.memory_budget.get_used_size();
        for step in [0, 3001] {
            for (index, entry) in (0..).zip(&mut subject.set.contributions) {
                entry.weight = ((5000 + index * step) as f32).try_into().unwrap();
            }
            subject.merge_checked();
            // `ties` has no room for its weights beside sums of this size.
            let max_size = if strategy == "ties" { unit_size / 2 * 3 } else { unit_size };
            assert!(subject.options.memory_budget.get_used_size() <= max_size, "{strategy}");
        }
    }
}

#[test]
fn crossing_the_switch_of_auto_rebuilds_only_once() {
    let mut subject = Subject::with_vectors("dare_linear density=0.5 mask=auto", 33, usize::MAX);
    for _ in 0..2 {
        subject.retract_contribution(0);
        assert_eq!(subject.merge_checked().delta_count, 33, "32 redrawn and 1 subtracted");
        subject.add_contribution();
        assert_eq!(subject.merge_checked().delta_count, 1);
    }
}

#[test]
fn a_set_that_grows_past_the_direct_limit_builds_its_accumulators_in_steps() {
    for (options, direct_limit) in
        [("ties density=0.2", 4), ("dare_linear density=0.5 mask=auto", 32)]
    {
        let mut subject = Subject::with_vectors(options, direct_limit, usize::MAX);
        subject.options.tuning =
            Tuning { tile_size: Some(4096), min_build_size: 0, ..Tuning::default() };
        subject.restart_engine();
        subject.merge_checked();
        let full_size = subject.engine.estimate_accumulator_size() as usize;
        for step in 1..=8 {
            subject.add_contribution();
            assert_eq!(subject.merge_checked().delta_count, direct_limit + step);
            let used_size = subject.options.memory_budget.get_used_size();
            assert!(used_size.abs_diff(full_size * step / 8) < full_size / 16, "{options}, {step}");
        }
        subject.add_contribution();
        assert_eq!(subject.merge_checked().delta_count, 1, "{options}");
    }
}

#[test]
fn a_large_snapshot_has_sums_that_are_in_memory_only_for_a_large_set() {
    for (live_count, memory_limit, is_written) in
        [(20, usize::MAX, false), (20, 0, true), (40, usize::MAX, true)]
    {
        let mut subject = Subject::with_vectors("average", live_count, memory_limit);
        subject.options.tuning.max_small_snapshot_size = 100_000;
        subject.restart_engine();
        subject.merge_checked();
        assert_eq!(subject.update_snapshot().unwrap(), is_written, "{live_count}, {memory_limit}");
    }
}

#[test]
fn every_flipped_bit_of_a_snapshot_is_detected() {
    let mut subject = Subject::with_vectors("average", 10, usize::MAX);
    // The last four are in the manifest, its size and its hash.
    for fraction in [0.0, 0.3, 0.99, 0.9995, 0.99993, 0.99994, 0.999_999] {
        for is_scrubbed in [false, true] {
            assert!(subject.update_snapshot().unwrap());
            assert!(subject.engine.verify_snapshot());
            subject.flip_snapshot_bit(fraction);
            if is_scrubbed {
                assert!(!subject.engine.verify_snapshot());
            } else {
                subject.restart_engine();
                assert!(!subject.merge_checked().is_restored);
            }
            assert_eq!(subject.engine.take_damaged_snapshot_count(), 1);
            assert!(!subject.get_snapshot_path().exists());
        }
    }
}

#[test]
fn a_payload_that_changes_after_its_scan_is_never_merged() {
    let mut subject = Subject::with_vectors("dare_linear density=0.2 mask=redraw", 3, usize::MAX);
    let payload_hash = subject.set.contributions[0].payload_hash;
    let mut bytes = vec![0; subject.set.payloads[&payload_hash].get_size() as usize];
    subject.set.payloads[&payload_hash].read_unverified(0, &mut bytes).unwrap();
    bytes[100_000] ^= 1;
    subject.set.payloads.insert(payload_hash, Arc::new(bytes));
    let result = subject.set.run_engine(&subject.engine).map(drop);
    assert!(
        matches!(result, Err(MergeError::UnreadablePayload { payload_hash: hash, .. }) if hash == payload_hash),
        "{result:?}"
    );
}

#[test]
fn a_refused_snapshot_leaves_no_file_and_a_working_engine() {
    let mut subject = Subject::with_vectors("average", 20, 0);
    assert!(subject.update_snapshot().unwrap());
    subject.retract_contribution(0);
    subject.merge_checked();
    let refuse_size = |_| Err(io::ErrorKind::StorageFull.into());
    assert!(
        subject
            .engine
            .update_snapshot(&|hash| subject.set.open_payload(hash), refuse_size, || Ok(()))
            .is_err()
    );
    assert_eq!(fs::read_dir(subject.get_snapshot_path().parent().unwrap()).unwrap().count(), 0);
    subject.retract_contribution(0);
    assert_eq!(subject.merge_checked().delta_count, 18);
}

#[test]
fn a_snapshot_that_is_written_during_merges_restores_right_sums() {
    let set = generate_set("ties density=0.3", 5, 5000..6000, 12);
    let tuning = Tuning { tile_size: Some(256), must_accumulate: true, ..Tuning::default() };
    let mut subject = Subject::new(set, 2, 300_000, tuning);
    (0..12).for_each(|_| subject.add_contribution());
    for _ in 0..10 {
        subject.merge_checked();
        let (Subject { set, engine, .. }, is_finished) = (&subject, AtomicBool::new(false));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                for length in (8..12).cycle().take_while(|_| !is_finished.load(Ordering::Relaxed)) {
                    let (contributions, sink) =
                        (&set.contributions[..length], MemorySink::default());
                    engine.merge_set(contributions, &|hash| set.open_payload(hash), &sink).unwrap();
                }
            });
            engine.delete_snapshot();
            let result = subject.update_snapshot();
            is_finished.store(true, Ordering::Relaxed);
            assert!(result.unwrap());
        });
        subject.restart_engine();
        assert!(subject.merge_checked().is_restored);
    }
}

#[test]
fn derives_another_set_from_its_difference_and_keeps_the_accumulators() {
    for (options, memory_limit) in [
        ("ties density=0.2", usize::MAX),
        ("dare_ties density=0.5 mask=auto", usize::MAX),
        ("average", 0),
    ] {
        let mut subject = Subject::with_vectors(options, 60, memory_limit);
        subject.update_snapshot().unwrap();
        let served = subject.set.contributions.clone();
        subject.add_contribution();
        (0..2).for_each(|index| _ = subject.retract_contribution(index));
        let derived = subject.derive_checked();
        assert_eq!((derived.delta_count, derived.is_restored), (3, memory_limit == 0), "{options}");
        subject.set.contributions = served;
        assert_eq!(subject.merge_checked().delta_count, 0, "{options}");
    }
}

#[test]
fn derives_a_set_while_merges_change_the_accumulators() {
    let subject = Subject::with_vectors("ties density=0.2", 60, usize::MAX);
    let Subject { set, engine, absent, .. } = &subject;
    let (expected, is_finished) =
        (Hash::hash_bytes(&set.run_reference().unwrap()), AtomicBool::new(false));
    let open_payload = |hash: &Hash| set.open_payload(hash);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for step in 0..200 {
                let other = [&set.contributions[step % 7..], &absent[..step % 11]].concat();
                engine.merge_set(&other, &open_payload, &MemorySink::default()).unwrap();
            }
            is_finished.store(true, Ordering::Relaxed);
        });
        loop {
            let derived = engine.derive_set(
                &set.contributions.iter().copied().collect(),
                &open_payload,
                &MemorySink::default(),
            );
            assert_eq!(derived.unwrap().model.hash, expected);
            if is_finished.load(Ordering::Relaxed) {
                break;
            }
        }
    });
}
