//! The resident memory of engines. It is measured for the whole process, so this binary has one test.
#![cfg(target_os = "linux")]

#[expect(dead_code, reason = "the other test binary uses the rest")]
#[path = "merge/fixture.rs"]
mod fixture;

use std::{fs, io};

use fixture::{TestSet, build_vector};
use mergemesh_merge::{Engine, EngineOptions, MemoryBudget};
use mergemesh_tensor::ChunkSink;
use mergemesh_types::Hash;

const MEMORY_LIMIT: usize = 16 << 20;
/// The buffers of two threads, with room to spare.
const MAX_OVERHEAD_SIZE: usize = 24 << 20;

struct NullSink;

impl ChunkSink for NullSink {
    fn write_chunk(&self, _: u32, _: &[u8], _: &Hash) -> io::Result<()> {
        Ok(())
    }
}

fn read_resident_size() -> usize {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let field = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    field.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

/// Returns a set of 8 deltas of 4 MiB.
fn create_set(options: &str, weight: f32) -> TestSet {
    let values: Vec<f32> = (0..1 << 20).map(|index| (index % 1009) as f32 / 1e2).collect();
    let mut set = TestSet::new(options, build_vector(&values));
    (0..8).for_each(|_| _ = set.add_delta(build_vector(&values), weight));
    set
}

#[test]
fn memory_stays_within_the_limit_for_any_weight_and_count_of_engines() {
    // The first needs 128-bit sums, which do not all fit.
    let cases = [(create_set("average", 1e6), 1, 30), (create_set("ties density=0.2", 1.0), 30, 1)];
    let initial_size = read_resident_size();
    for (set, engine_count, merge_count) in &cases {
        let memory_budget = MemoryBudget::new(MEMORY_LIMIT);
        let options = EngineOptions { thread_count: 2, memory_budget, ..EngineOptions::default() };
        let engines: Vec<Engine> =
            (0..*engine_count).map(|_| set.open_engine(options.clone()).unwrap()).collect();
        for engine in engines.iter().cycle().take(engine_count * merge_count) {
            engine
                .merge_set(&set.contributions, &|hash| set.open_payload(hash), &NullSink)
                .unwrap();
        }
        let growth_size = read_resident_size().saturating_sub(initial_size);
        assert!(
            growth_size < MEMORY_LIMIT + MAX_OVERHEAD_SIZE,
            "{engine_count} engines take {} MiB",
            growth_size >> 20
        );
    }
}
