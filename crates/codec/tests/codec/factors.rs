//! What a read of a small range of an adapter costs.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use mergemesh_codec::{CanonicalSource, Container, Decoder, EncodeOptions, Factors};
use mergemesh_tensor::{ChunkSource, FloatDtype::F32};
use rand::{SeedableRng, rngs::StdRng};

use crate::fixture::*;

struct CountingSource {
    bytes: Vec<u8>,
    read_size: AtomicUsize,
}

impl ChunkSource for CountingSource {
    fn get_size(&self) -> u64 {
        self.bytes.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        self.bytes.read_chunk(index, buffer)
    }

    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        self.read_size.fetch_add(target.len(), Ordering::Relaxed);
        self.bytes.read_unverified(offset, target)
    }
}

#[test]
fn the_open_containers_of_equal_headers_share_one_layout() {
    let [first, second] = [1.0, 2.0].map(|value| {
        let payload = TestPayload::new(&[create_tensor("w", F32, &[100], &[value; 100])]);
        Container::read(&payload.encode_with(&EncodeOptions::default())).unwrap()
    });
    assert!(Arc::ptr_eq(&first.get_header().layout, &second.get_header().layout));
}

#[test]
fn a_decoder_for_each_range_reads_the_factors_about_once() {
    let (rng, shape, rank) = (&mut StdRng::seed_from_u64(1), [8191, 130], 61);
    let [left, right] = shape.map(|count| sample_values(rng, count as usize * rank, 0.02));
    let values = multiply_factors(&left, &right, rank, 2.0);
    let mut payload = TestPayload::new(&[create_tensor("w", F32, &shape, &values)]);
    payload.factors.insert("w".into(), (rank, Arc::new(Factors::new(left, &right, rank, 2.0))));
    let bytes = payload.encode_with(&EncodeOptions::default());
    let source = Arc::new(CountingSource { bytes, read_size: 0.into() });
    let container = Arc::new(Container::read(&*source).unwrap());
    let open_decoder = || Decoder::new(source.clone(), container.clone(), None).unwrap();
    let _retained_decoder = open_decoder();

    source.read_size.store(0, Ordering::Relaxed);
    let range_size = 50_000;
    for (index, expected) in payload.bytes.chunks(range_size).enumerate() {
        let mut actual = vec![0; expected.len()];
        let offset = (index * range_size) as u64;
        CanonicalSource(&open_decoder()).read_unverified(offset, &mut actual).unwrap();
        assert!(actual == expected, "range {index} differs");
        let read_size = source.read_size.load(Ordering::Relaxed);
        let limit = source.bytes.len() / if index == 0 { 4 } else { 1 } * 3 / 2;
        assert!(read_size < limit, "{read_size} bytes were read up to range {index}");
    }
}
