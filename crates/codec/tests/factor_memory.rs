//! The memory of decoded factors. The limit is that of the process, so this binary has one test.

#[expect(dead_code, reason = "the other test binary uses the rest")]
#[path = "codec/fixture.rs"]
mod fixture;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use fixture::{TestPayload, create_tensor, multiply_factors, sample_values};
use mergemesh_codec::{CanonicalSource, Container, Decoder, EncodeOptions, Factors};
use mergemesh_tensor::{ChunkSource, FloatDtype::F32};
use mergemesh_types::set_memory_limit;
use rand::{SeedableRng, rngs::StdRng};

static MAX_BLOCK_SIZE: AtomicUsize = AtomicUsize::new(0);

struct MeasuringAllocator;

// SAFETY: each method passes its arguments on to the system's allocator.
unsafe impl GlobalAlloc for MeasuringAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        MAX_BLOCK_SIZE.fetch_max(layout.size(), Relaxed);
        // SAFETY: the caller meets the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller meets the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: MeasuringAllocator = MeasuringAllocator;

#[test]
fn a_factor_beyond_its_share_gives_the_same_bytes_without_being_allocated() {
    let rng = &mut StdRng::seed_from_u64(1);
    // Rows that are longer than a pass, about as long as a frame, and much shorter.
    for (shape, rank) in [([9, 100_003], 8), ([50, 16_001], 47), ([3001, 37], 5)] {
        let [mut left, right] = shape.map(|count| sample_values(rng, count as usize * rank, 0.02));
        // With the negative scale, this row has negative zeros.
        left[..rank].fill(0.0);
        let values = multiply_factors(&left, &right, rank, -0.3);
        let mut payload = TestPayload::new(&[create_tensor("w", F32, &shape, &values)]);
        payload
            .factors
            .insert("w".into(), (rank, Arc::new(Factors::new(left, &right, rank, -0.3))));
        let source = Arc::new(payload.encode_with(&EncodeOptions::default()));
        assert!(source.len() < payload.bytes.len());
        for (memory_limit, range_size) in [(1024, 12_346), (1024, 400_004), (1 << 30, 12_346)] {
            set_memory_limit(memory_limit);
            let container = Container::read(&*source).unwrap();
            let decoder = Decoder::new(source.clone(), container, None).unwrap();
            MAX_BLOCK_SIZE.store(0, Relaxed);
            for (index, expected) in payload.bytes.chunks(range_size).enumerate() {
                let (offset, mut actual) = ((index * range_size) as u64, vec![0; expected.len()]);
                CanonicalSource(&decoder).read_unverified(offset, &mut actual).unwrap();
                assert!(actual == expected, "range {index} of shape {shape:?} differs");
            }
            let block_size = MAX_BLOCK_SIZE.load(Relaxed);
            assert!(block_size <= memory_limit.max(1 << 20), "a block has {block_size} bytes");
        }
    }
}
