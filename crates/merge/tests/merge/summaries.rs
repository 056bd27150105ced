//! A scan reads a payload about once, and none is needed where a summary of it is stored.

use std::{
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

use mergemesh_merge::{
    AlignedBuffer, ElementRange, EngineOptions, PayloadReader, PayloadScan, PayloadTensor,
    ScanSummary, Tuning,
};
use mergemesh_tensor::{IngestError, MemorySink};
use mergemesh_types::Hash;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::fixture::{TestSet, build_vector};

const ROW_LENGTH: usize = 1000;
const LENGTH: usize = 600 * ROW_LENGTH;

#[derive(Default)]
struct RecordingReader {
    payload: Vec<u8>,
    /// Replaces the payload in samples.
    sampled_payload: Option<Vec<u8>>,
    summary: Mutex<Option<ScanSummary>>,
    scan_count: AtomicU64,
    /// The elements that were read outside the scan's own pass.
    read_count: AtomicU64,
}

impl PayloadReader for RecordingReader {
    fn start_scan<'a>(
        &'a self,
        buffer: &'a mut Vec<u8>,
    ) -> Result<Box<dyn PayloadScan + 'a>, IngestError> {
        self.payload.start_scan(buffer)
    }

    fn read_elements<'a>(
        &self,
        ranges: &[ElementRange<'_>],
        checksums: &[u64],
        buffer: &'a mut AlignedBuffer,
    ) -> io::Result<&'a mut [u8]> {
        let counts = ranges.iter().map(|range| range.elements.end - range.elements.start);
        self.read_count.fetch_add(counts.sum(), Ordering::Relaxed);
        self.payload.read_elements(ranges, checksums, buffer)
    }

    fn read_sample(&self, tensor: &PayloadTensor, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        self.sampled_payload.as_ref().unwrap_or(&self.payload).read_sample(tensor, visit)
    }

    fn load_summary(&self) -> Option<ScanSummary> {
        self.summary.lock().unwrap().clone()
    }

    fn save_summary(&self, summary: &ScanSummary) {
        self.scan_count.fetch_add(1, Ordering::Relaxed);
        *self.summary.lock().unwrap() = Some(summary.clone());
    }
}

/// Merges `values` from `reader` with a new engine, and compares the model with the reference.
fn assert_merges(recipe: &str, values: &[f32], reader: &Arc<RecordingReader>) {
    let mut set = TestSet::new(recipe, build_vector(&vec![1.0; LENGTH]));
    set.add_delta(build_vector(values), 1.0);
    let open_payload = |hash: &Hash| -> io::Result<Arc<dyn PayloadReader>> {
        let is_delta = *hash == set.contributions[0].payload_hash;
        if is_delta { Ok(reader.clone()) } else { set.open_payload(hash) }
    };
    let tuning = Tuning { bytes_per_thread: 1, ..Tuning::default() };
    let engine = set.open_engine(EngineOptions { thread_count: 3, tuning, ..Default::default() });
    let sink = MemorySink::default();
    engine.unwrap().merge_set(&set.contributions, &open_payload, &sink).unwrap();
    assert!(sink.into_bytes() == set.run_reference().unwrap(), "{recipe}");
}

fn create_reader(values: &[f32], sampled_values: Option<&[f32]>) -> Arc<RecordingReader> {
    let (payload, sampled_payload) = (build_vector(values), sampled_values.map(build_vector));
    Arc::new(RecordingReader { payload, sampled_payload, ..Default::default() })
}

/// Returns rows of very different scales, in multiples of `unit` unless that is 0.
fn generate_values(seed: u64, zero_probability: f64, unit: f32) -> Vec<f32> {
    let (rng, mut values) = (&mut StdRng::seed_from_u64(seed), Vec::new());
    for _ in 0..LENGTH / ROW_LENGTH {
        let scale =
            if rng.random_bool(zero_probability) { 0.0 } else { rng.random_range(0.1..1.0) };
        values.extend((0..ROW_LENGTH).map(|_| scale * rng.random_range(-1.0..1.0)));
    }
    let round_value = |value: f32| if unit == 0.0 { value } else { (value / unit).round() * unit };
    values.into_iter().map(round_value).collect()
}

#[test]
fn the_trim_of_a_large_tensor_rereads_at_most_one_chunk() {
    let cases = [(0.0, 0.0), (0.0, 0.001), (0.0, 0.25), (0.6, 0.5), (0.8, 0.01), (0.95, 0.0)];
    for (seed, (zero_probability, unit)) in (0..).zip(cases) {
        for density in [0.01, 0.2, 0.9] {
            let values = generate_values(seed, zero_probability, unit);
            let reader = create_reader(&values, None);
            assert_merges(&format!("ties density={density}"), &values, &reader);
            let extra_count = reader.read_count.load(Ordering::Relaxed) - LENGTH as u64;
            assert!(extra_count <= 1 << 16, "case {seed} at {density}: {extra_count} elements");
        }
    }
}

#[test]
fn a_misleading_sample_costs_reads_and_changes_no_byte() {
    let values = generate_values(0, 0.0, 0.01);
    for factor in [0.0, 0.5, 2.0, f32::NAN] {
        let sampled_values: Vec<_> = values.iter().map(|value| value * factor).collect();
        let reader = create_reader(&values, Some(&sampled_values));
        assert_merges("ties density=0.2", &values, &reader);
        assert!(reader.read_count.load(Ordering::Relaxed) > 2 * LENGTH as u64, "{factor}");
    }
}

#[test]
fn a_summary_replaces_the_scan_unless_it_has_the_trims_of_another_density() {
    let values = generate_values(0, 0.0, 0.01);
    let reader = create_reader(&values, None);
    let cases = [
        ("average", 1),
        ("ties density=0.2", 2),
        ("ties density=0.2", 2),
        ("average", 2),
        ("ties density=0.3", 3),
    ];
    for (recipe, expected_count) in cases {
        assert_merges(recipe, &values, &reader);
        assert_eq!(reader.scan_count.load(Ordering::Relaxed), expected_count, "{recipe}");
    }
}
