//! A chained payload decodes to its canonical bytes, whatever form each reference payload has.

use std::{io, sync::Arc};

use mergemesh_codec::{
    Base, Container, Decoder, EarlyVerification, EncodeOptions, Factors, Reference,
};
use mergemesh_merge::{
    AlignedBuffer, ElementRange, PayloadReader, PayloadTensor, list_simd_levels,
};
use mergemesh_tensor::{
    ChunkSource,
    FloatDtype::{self, BF16, F16, F32},
};
use mergemesh_types::{Hash, count_chunks};
use proptest::{prelude::*, test_runner::RngSeed};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::fixture::*;

const DTYPES: [FloatDtype; 5] = [BF16, BF16, BF16, F16, F32];
/// Values whose difference from an ordinary one is inexact, overflows or loses a sign.
const EDGE_VALUES: [f32; 9] =
    [0.0, -0.0, 1e-40, -6e-8, 3e-7, 60_000.0, -3.3e38, 3.3e38, f32::INFINITY];

fn scatter_edge_values(rng: &mut StdRng, values: &mut [f32]) {
    let probability = *[0.0, 0.0, 0.0002, 0.02].choose(rng).unwrap();
    for value in values {
        if rng.random_bool(probability) {
            *value = *EDGE_VALUES.choose(rng).unwrap();
        }
    }
}

/// Returns a base, and successive deltas whose tensors change in every way.
fn generate_run(rng: &mut StdRng, length: usize) -> (TestPayload, Vec<TestPayload>) {
    let (mut bases, mut steps) = (Vec::new(), vec![(Vec::new(), Vec::new(), Vec::new()); length]);
    for name in ["a", "b", "c"] {
        let shape = [rng.random_range(1..200), *[3, 64, 201].choose(rng).unwrap()];
        let (count, base_dtype) = ((shape[0] * shape[1]) as usize, *DTYPES.choose(rng).unwrap());
        let mut base = sample_values(rng, count, 0.03);
        scatter_edge_values(rng, &mut base);
        let base = round_values(base_dtype, &base);
        bases.push(create_tensor(name, base_dtype, &shape, &base));
        let (mut weights, mut dtype) = (base.clone(), base_dtype);
        for (index, (tensors, factors, checkpoints)) in steps.iter_mut().enumerate() {
            let scale = *[1e-12, 2e-7, 1e-5, 2e-4, 0.1].choose(rng).unwrap();
            let updates = sample_values(rng, count, if index == 0 { 3e-4 } else { scale });
            weights.iter_mut().zip(&updates).for_each(|(weight, update)| *weight += update);
            scatter_edge_values(rng, &mut weights);
            dtype = if rng.random_bool(0.1) { *DTYPES.choose(rng).unwrap() } else { dtype };
            let mut values = subtract_values(&round_values(dtype, &weights), &base);
            match rng.random_range(0..20) {
                0 if name != "a" => continue,
                1 => values.fill(0.0),
                2 => values = updates,
                3 => values[0] = -0.0,
                4 => {
                    let [left, right] = shape.map(|n| sample_values(rng, n as usize, 0.01));
                    values = multiply_factors(&left, &right, 1, 2.0);
                    factors.push((name.into(), (1, Arc::new(Factors::new(left, &right, 1, 2.0)))));
                }
                _ => checkpoints.push((name.into(), (dtype, encode_values(dtype, &weights)))),
            }
            tensors.push(create_tensor(name, F32, &shape, &values));
        }
    }
    let create_payload = |(tensors, factors, checkpoints): (Vec<_>, Vec<_>, Vec<_>)| TestPayload {
        factors: factors.into_iter().collect(),
        checkpoints: checkpoints.into_iter().collect(),
        ..TestPayload::new(&tensors)
    };
    (TestPayload::new(&bases), steps.into_iter().map(create_payload).collect())
}

fn rebase_payload(decoder: &Decoder, payload: &TestPayload, thread_count: usize) -> Vec<u8> {
    let mut encoded = Vec::new();
    decoder.rebase_payload(payload.compute_hash(), thread_count, &mut encoded).unwrap();
    encoded
}

/// Returns `payload` in each form that needs no other payload.
fn list_forms(payload: &TestPayload, base: &Arc<Base>) -> Vec<Arc<Reference>> {
    let hash = payload.compute_hash();
    let encodings = [payload.encode_for(base), payload.encode_with(&EncodeOptions::default())];
    let open_reference = |encoded: Vec<u8>| {
        Reference::from_decoder(hash, open_decoder(&encoded, base).unwrap().into())
    };
    [payload.open_as_reference()].into_iter().chain(encodings.map(open_reference)).collect()
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 60,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        max_shrink_iters: 0,
        ..ProptestConfig::default()
    })]

    /// The canonical form gives the references by their definition, and a chain by the fast path.
    #[test]
    fn every_form_of_the_reference_gives_the_same_encoding_and_values(seed: u64) {
        let (rng, levels) = (&mut StdRng::seed_from_u64(seed), list_simd_levels());
        let (base, payloads) = generate_run(rng, 5);
        let base = base.open_as_base();
        let mut forms = list_forms(&payloads[0], &base);
        let mut previous = None::<(Hash, Arc<Decoder>)>;
        for payload in &payloads[1..] {
            let (hash, encoded) = (payload.compute_hash(), payload.encode_against(&base, &forms[0]));
            let options =
                EncodeOptions { base: Some(base.clone()), is_fleet_finalized: true, ..Default::default() };
            let unchained = payload.encode_with(&options);
            let mut next_forms = list_forms(payload, &base);
            for reference in &forms {
                let simd_level = *levels.choose(rng).unwrap();
                let options =
                    EncodeOptions { reference: Some(reference.clone()), simd_level, ..options.clone() };
                prop_assert!(payload.encode_with(&options) == encoded);
                let decoder = open_chained(&encoded, &base, reference).unwrap();
                let decoder = decoder.with_simd_level(simd_level);
                prop_assert!(decode_payload(&decoder) == payload.bytes);
                let (open_base, open_reference) = (|_| Ok(base.clone()), |_| Ok(reference.clone()));
                let early =
                    EarlyVerification::start_with_reference(&encoded, None, open_base, open_reference);
                let (mut early, size) = (early.unwrap().unwrap(), rng.random_range(0..=encoded.len()));
                early.verify_ready_tensors(Arc::new(encoded[..size].to_vec()), 1).unwrap();
                prop_assert_eq!(early.finish(&decoder, 1).unwrap().payload.hash, hash);
                if decoder.get_container().get_base_hash().is_some() {
                    prop_assert!(rebase_payload(&decoder, payload, rng.random_range(1..4)) == unchained);
                }
                next_forms.push(Reference::from_decoder(hash, decoder.into()));
            }
            // A read leaves its checkpoints for a read of the successor.
            if let Some((previous_hash, previous)) = previous {
                decode_payload(&previous);
                let reference = Reference::from_decoder(previous_hash, previous);
                let decoder = open_chained(&encoded, &base, &reference).unwrap();
                prop_assert!(decode_payload(&decoder) == payload.bytes);
            }
            let decoder = open_chained(&encoded, &base, forms.choose(rng).unwrap()).unwrap();
            previous = Some((hash, Arc::new(decoder)));
            prop_assert_eq!(Container::read(&unchained).unwrap().get_header().reference, None);
            next_forms.push(Reference::from_decoder(hash, open_decoder(&unchained, &base).unwrap().into()));
            forms = next_forms;
        }
    }
}

#[test]
fn a_tile_of_a_successor_continues_from_that_of_its_predecessor() {
    const COUNT: usize = 40_000;
    let rng = &mut StdRng::seed_from_u64(1);
    let create_payload = |dtype, values: &[f32]| {
        TestPayload::new(&[create_tensor("w", dtype, &[COUNT as u64], values)])
    };
    let (values, mut updates) =
        (round_values(BF16, &sample_values(rng, COUNT, 0.03)), sample_values(rng, COUNT, 1e-3));
    let mut sources = vec![CountingSource::new(&create_payload(BF16, &values).bytes)];
    let base = Base::open(Hash([1; 32]), sources[0].clone()).unwrap();
    let (mut options, mut links) =
        (EncodeOptions { base: Some(base.clone()), ..Default::default() }, Vec::new());
    for _ in 0..4 {
        updates
            .iter_mut()
            .zip(sample_values(rng, COUNT, 2e-4))
            .for_each(|(sum, step)| *sum += step);
        let payload = create_payload(F32, &compute_delta(&values, &updates, BF16));
        let source = CountingSource::new(&payload.encode_with(&options));
        let container = Container::read(&*source).unwrap();
        let decoder = Decoder::with_reference(
            source.clone(),
            container,
            Some(base.clone()),
            options.reference,
        );
        let decoder = Arc::new(decoder.unwrap());
        options.reference = Some(Reference::from_decoder(payload.compute_hash(), decoder.clone()));
        links.push((payload, decoder));
        sources.push(source);
    }
    let list_read_files = |(payload, decoder): &(TestPayload, Arc<Decoder>)| {
        sources.iter().for_each(|source| _ = source.take_read_size());
        let tensor = &PayloadTensor::new(0, &payload.layout.get_tensors()[0]);
        let (ranges, buffer) =
            ([ElementRange { tensor, elements: 0..COUNT as u64 }], &mut AlignedBuffer::default());
        assert!(payload.bytes.ends_with(decoder.read_elements(&ranges, &[], buffer).unwrap()));
        sources.iter().map(|source| source.take_read_size() > 0).collect::<Vec<_>>()
    };
    assert_eq!(list_read_files(&links[2]), [true, true, true, true, false]);
    assert_eq!(list_read_files(&links[3]), [false, false, false, false, true]);
    assert_eq!(links[3].1.get_reference_hash(), Some(links[2].0.compute_hash()));
    // A rollback decodes its chain from the start, but finds the base.
    assert_eq!(list_read_files(&links[1]), [false, true, true, false, false]);
}

/// A stored base whose last chunk fails a verified read, but whose unverified reads decode correctly.
struct DamagedSource(Vec<u8>);

impl ChunkSource for DamagedSource {
    fn get_size(&self) -> u64 {
        self.0.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        if index + 1 == count_chunks(self.get_size()) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        self.0.read_chunk(index, buffer)
    }

    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        self.0.read_unverified(offset, target)
    }
}

#[test]
fn a_rebase_fails_for_damage_of_the_base_that_the_chain_does_not_notice() {
    const COUNT: usize = 200_000;
    let rng = &mut StdRng::seed_from_u64(1);
    let values = round_values(BF16, &sample_values(rng, COUNT, 0.03));
    let create_payload = |dtype, values: &[f32]| {
        TestPayload::new(&[create_tensor("a", dtype, &[COUNT as u64], values)])
    };
    let mut updates = sample_values(rng, COUNT, 3e-4);
    let link = create_payload(F32, &compute_delta(&values, &updates, BF16));
    updates[0] += 0.01;
    let payload = create_payload(F32, &compute_delta(&values, &updates, BF16));
    let (base, reference) = (create_payload(BF16, &values), link.open_as_reference());
    let encoded = payload.encode_against(&base.open_as_base(), &reference);

    let damaged_base =
        Base::open(base.compute_hash(), Arc::new(DamagedSource(base.bytes))).unwrap();
    let decoder = open_chained(&encoded, &damaged_base, &reference).unwrap();
    assert!(decode_payload(&decoder) == payload.bytes);
    let error = decoder.rebase_payload(payload.compute_hash(), 2, Vec::new()).unwrap_err();
    assert!(mergemesh_codec::is_base_error(&error), "{error}");
}
