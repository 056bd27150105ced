//! Deltas with large factors are read for many tiles at once, on every path that reads deltas.

use std::{
    io,
    sync::{Arc, Mutex},
};

use mergemesh_merge::{
    AlignedBuffer, ElementRange, Engine, EngineOptions, MemoryBudget, PayloadReader, PayloadScan,
    Tuning,
};
use mergemesh_tensor::{IngestError, MemorySink};
use mergemesh_types::{ContributionSet, Hash};

use crate::fixture::{TestSet, build_vector};

const LENGTH: usize = 1 << 20;
const DELTA_COUNT: usize = 6;
/// Rank 128 with 14,336 columns.
const FACTOR_SIZE: u64 = 128 * 14_336 * 4;
/// A delta has at least 32 tiles in each of the recipes.
const MAX_DECODING_COUNT: usize = 12 * DELTA_COUNT;

/// The payload hash of each read that a cache of one factor would miss.
type Decodings = Arc<Mutex<Vec<Hash>>>;

struct FactorReader {
    payload_hash: Hash,
    payload: Arc<Vec<u8>>,
    decodings: Decodings,
}

impl PayloadReader for FactorReader {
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
        let mut decodings = self.decodings.lock().unwrap();
        if decodings.last() != Some(&self.payload_hash) {
            decodings.push(self.payload_hash);
        }
        self.payload.read_elements(ranges, checksums, buffer)
    }

    fn get_max_factor_size(&self) -> u64 {
        FACTOR_SIZE
    }
}

#[test]
fn a_large_factor_is_not_decoded_for_each_tile() {
    let create_payload = |seed: usize| {
        let compute_value = |index| ((index * (2 * seed + 3)) % 1009) as f32 / 1000.0 - 0.5;
        build_vector(&(0..LENGTH).map(compute_value).collect::<Vec<_>>())
    };
    for recipe in ["ties density=0.3", "dare_ties density=0.2"] {
        let mut set = TestSet::new(recipe, create_payload(100));
        (0..DELTA_COUNT).for_each(|seed| _ = set.add_delta(create_payload(seed), 1.0));
        let (expected_model, decodings) = (set.run_reference().unwrap(), Decodings::default());
        let contributions: ContributionSet = set.contributions.iter().copied().collect();
        let open_payload = |&payload_hash: &Hash| -> io::Result<Arc<dyn PayloadReader>> {
            let (payload, decodings) = (set.get_payload(&payload_hash)?, decodings.clone());
            if payload_hash == set.recipe.get_base_payload_hash() {
                return Ok(payload);
            }
            Ok(Arc::new(FactorReader { payload_hash, payload, decodings }))
        };
        let check_decodings = |operation: &str| {
            let count = std::mem::take(&mut *decodings.lock().unwrap()).len();
            let is_bounded = (DELTA_COUNT..=MAX_DECODING_COUNT).contains(&count);
            assert!(is_bounded, "{recipe}: the {operation} has decoded {count} factors");
        };
        let directory = tempfile::tempdir().unwrap();
        let open_engine = |memory_size| {
            let options = EngineOptions {
                thread_count: 1,
                memory_budget: MemoryBudget::new(memory_size),
                snapshot_path: Some(directory.path().join("snapshot")),
                tuning: Tuning { must_accumulate: true, ..Tuning::default() },
            };
            set.open_engine(options).unwrap()
        };
        let check_merge = |engine: &Engine, operation| {
            let sink = MemorySink::default();
            engine.merge_set(&set.contributions, &open_payload, &sink).unwrap();
            assert!(sink.into_bytes() == expected_model, "{recipe}: the {operation} differs");
            check_decodings(operation);
        };

        check_merge(&open_engine(1 << 30), "build of accumulators");
        let (engine, sink) = (open_engine(0), MemorySink::default());
        engine.derive_set(&contributions, &open_payload, &sink).unwrap();
        assert!(sink.into_bytes() == expected_model, "{recipe}: the derivation differs");
        check_decodings("derivation");
        check_merge(&engine, "direct merge");
        assert!(engine.update_snapshot(&open_payload, |_| Ok(()), || Ok(())).unwrap());
        check_decodings("snapshot");
    }
}
