//! A bad payload, source or sink gives an error that tells the caller what to repair.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use mergemesh_merge::{Engine, EngineOptions, MergeError, PayloadReader};
use mergemesh_tensor::{ChunkSink, ChunkSource, Dtype, MemorySink};
use mergemesh_types::Hash;

use crate::fixture::{TestSet, build_payload, build_vector};

#[test]
fn reports_a_payload_that_is_not_a_valid_delta() {
    let valid = build_vector(&[1.0, 2.0]);
    for options in ["average", "ties density=0.5", "dare_ties density=0.01"] {
        for (payload, weight, expected) in [
            (build_vector(&[1.0]), 1.0, "has shape [1], but [2]"),
            (build_payload(&[("x", Dtype::F32, vec![1.0])]), 1.0, "not in the base"),
            (build_payload(&[("w", Dtype::I32, vec![1.0; 2])]), 1.0, "has dtype I32"),
            (build_vector(&[1.0, f32::NAN]), 1.0, "NaN at index 1"),
            (build_vector(&[2e12, 0.0]), 1e6, "2e12 at index 0"),
            (valid[..valid.len() - 1].to_vec(), 1.0, "truncated"),
            (b"not a payload".to_vec(), 1.0, "not a safetensors file"),
            (Vec::new(), 1.0, "empty"),
        ] {
            let mut set = TestSet::new(options, valid.clone());
            set.add_delta(valid.clone(), 1.0);
            let invalid_hash = set.add_delta(payload, weight);
            for result in [set.run_merge(2), set.run_reference()] {
                let Err(MergeError::InvalidPayload { payload_hash, cause }) = result else {
                    panic!("expected {expected:?}, got {result:?}");
                };
                assert_eq!(payload_hash, invalid_hash);
                assert!(cause.to_string().contains(expected), "{cause}");
            }
        }
    }
}

#[test]
fn refuses_a_repeated_contribution_id() {
    let mut set = TestSet::new("average", build_vector(&[0.0]));
    set.add_delta(build_vector(&[1.0]), 1.0);
    set.contributions.push(set.contributions[0]);
    assert!(matches!(set.run_merge(1), Err(MergeError::DuplicateContribution(_))));
}

/// Fails on chunk 1, with an error or with too few bytes.
struct FaultySource {
    payload: Vec<u8>,
    is_short: bool,
}

impl ChunkSource for FaultySource {
    fn get_size(&self) -> u64 {
        self.payload.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        match index {
            1 if self.is_short => Ok(&[0; 3]),
            1 => Err(io::ErrorKind::InvalidData.into()),
            _ => self.payload.read_chunk(index, buffer),
        }
    }
}

struct FullSink;

impl ChunkSink for FullSink {
    fn write_chunk(&self, _: u32, _: &[u8], _: &Hash) -> io::Result<()> {
        Err(io::ErrorKind::StorageFull.into())
    }
}

#[test]
fn separates_an_unreadable_payload_from_a_sink_error() {
    let (base, delta) = (build_vector(&vec![0.0; 100_000]), build_vector(&vec![1.0; 100_000]));
    let mut set = TestSet::new("average", base.clone());
    let delta_hash = set.add_delta(delta.clone(), 1.0);
    let base = Arc::new(base);
    let run_merge = |base: Arc<dyn PayloadReader>, delta: Option<Arc<dyn PayloadReader>>| {
        let open_payload = |hash: &Hash| match *hash == delta_hash {
            true => delta.clone().ok_or(io::ErrorKind::NotFound.into()),
            false => Ok(base.clone()),
        };
        let engine = Engine::open(&set.recipe, &open_payload, EngineOptions::default());
        match engine
            .and_then(|engine| engine.merge_set(&set.contributions, &open_payload, &FullSink))
        {
            Err(MergeError::UnreadablePayload { payload_hash, .. }) => Ok(payload_hash),
            Err(MergeError::Sink(error)) => Err(error.kind()),
            other => panic!("unexpected {other:?}"),
        }
    };
    assert_eq!(run_merge(base.clone(), None), Ok(delta_hash));
    for is_short in [false, true] {
        let source = FaultySource { payload: delta.clone(), is_short };
        assert_eq!(run_merge(base.clone(), Some(Arc::new(source))), Ok(delta_hash));
        let source = FaultySource { payload: base.to_vec(), is_short };
        assert_eq!(
            run_merge(Arc::new(source), Some(Arc::new(delta.clone()))),
            Ok(Hash::hash_bytes(&base))
        );
    }
    assert_eq!(run_merge(base.clone(), Some(Arc::new(delta))), Err(io::ErrorKind::StorageFull));
}

#[test]
fn bounds_the_count_of_open_sources() {
    let mut set = TestSet::new("ties density=0.5", build_vector(&[0.0; 2]));
    for index in 0..1000 {
        set.add_delta(build_vector(&[index as f32, 1.0]), 1.0);
    }
    // Every open source is a clone of its payload's `Arc`, as is `set`'s own and the one counted.
    let count_open_sources = || -> usize {
        let sources = set.contributions.iter().map(|entry| set.open_payload(&entry.payload_hash));
        sources.map(|source| Arc::strong_count(&source.unwrap()) - 2).sum()
    };
    let max_count = AtomicUsize::new(0);
    let open_payload = |hash: &Hash| {
        max_count.fetch_max(count_open_sources(), Ordering::Relaxed);
        set.open_payload(hash)
    };
    let options = EngineOptions { thread_count: 1, ..EngineOptions::default() };
    let (engine, sink) = (set.open_engine(options).unwrap(), MemorySink::default());
    engine.merge_set(&set.contributions, &open_payload, &sink).unwrap();
    assert_eq!(max_count.into_inner(), 128);
    assert_eq!(sink.into_bytes(), set.run_reference().unwrap());
}
