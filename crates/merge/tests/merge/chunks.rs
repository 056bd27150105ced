//! Merges of some chunks, as the owners of a shared merge run them.

use std::io;

use mergemesh_merge::{EngineOptions, MemoryBudget, MergeError, Tuning};
use mergemesh_tensor::{ChunkSink, Dtype, chunk::hash_chunk};
use mergemesh_types::{CHUNK_SIZE, Hash, count_chunks, get_chunk_range};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    fixture::{TestSet, build_payload},
    oracle::STRATEGIES,
};

/// Fails a chunk that is not the expected model's.
struct ComparingSink<'a>(&'a [u8]);

impl ComparingSink<'_> {
    fn get_chunk(&self, index: u32) -> &[u8] {
        let range = get_chunk_range(self.0.len() as u64, index);
        &self.0[range.start as usize..range.end as usize]
    }
}

impl ChunkSink for ComparingSink<'_> {
    fn write_chunk(&self, index: u32, bytes: &[u8], _: &Hash) -> io::Result<()> {
        (bytes == self.get_chunk(index)).then_some(()).ok_or(io::ErrorKind::InvalidData.into())
    }
}

fn generate_payload(rng: &mut StdRng) -> Vec<u8> {
    let mut generate_values = |count| (0..count).map(|_| rng.random::<f32>() - 0.5).collect();
    build_payload(&[
        ("a", Dtype::F32, generate_values(CHUNK_SIZE / 3)),
        ("b", Dtype::BF16, generate_values(CHUNK_SIZE + 5)),
    ])
}

#[test]
fn any_mix_of_sets_ranges_and_whole_merges_gives_the_reference_bytes() {
    for (seed, strategy) in (0..).zip(STRATEGIES) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut set = TestSet::new(&format!("{strategy} density=0.5"), generate_payload(rng));
        (0..5).for_each(|index| _ = set.add_delta(generate_payload(rng), 1.0 + index as f32));
        let (all, budget) = (set.contributions.clone(), MemoryBudget::new(1 << 30));
        let tuning = Tuning { must_accumulate: true, ..Tuning::default() };
        let options = EngineOptions { memory_budget: budget.clone(), tuning, ..Default::default() };
        let engine = set.open_engine(options).unwrap();
        let (size, chunk_count) = (engine.get_model_size(), count_chunks(engine.get_model_size()));
        for step in 0..12 {
            set.contributions = all.iter().copied().filter(|_| rng.random_bool(0.7)).collect();
            let expected = set.run_reference().unwrap();
            if step % 4 == 3 {
                assert!(set.run_engine(&engine).unwrap().0 == expected, "{strategy}");
                continue;
            }
            let start = rng.random_range(0..chunk_count);
            let (chunks, sink) =
                (start..rng.random_range(start..chunk_count) + 1, ComparingSink(&expected));
            let contributions = set.contributions.iter().copied().collect();
            let open_payload = |hash: &Hash| set.open_payload(hash);
            let used_size = budget.get_used_size();
            let derive_chunks = |is_needed: bool| {
                engine.derive_chunks(&contributions, chunks.clone(), &open_payload, &sink, &|| {
                    is_needed
                })
            };
            assert!(matches!(derive_chunks(false), Err(MergeError::Cancelled)), "{strategy}");
            let derived_hashes = derive_chunks(true).unwrap();
            assert_eq!(budget.get_used_size(), used_size, "{strategy}");
            let merged =
                engine.merge_chunks(&contributions, chunks.clone(), &open_payload, &sink).unwrap();
            assert_eq!(derived_hashes, merged.chunk_hashes, "{strategy}");
            let hashes = chunks.map(|index| hash_chunk(size, index, sink.get_chunk(index)));
            assert!(merged.chunk_hashes.into_iter().eq(hashes), "{strategy}");
        }
        let full_size = budget.get_used_size();
        engine.retain_sums(1..2);
        let has_fewer_sums = (1..full_size / 2).contains(&budget.get_used_size());
        assert!(has_fewer_sums || strategy.ends_with("redraw"), "{strategy}");
    }
}
