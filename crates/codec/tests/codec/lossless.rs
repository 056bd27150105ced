//! Every encoding gives the canonical bytes, the payload hash and the model of the plain file.

use std::{io, sync::Arc};

use mergemesh_codec::{
    CanonicalSource, Codec, EncodeOptions, Factors, StreamEncoder, compute_max_size,
    compute_payload_hash,
};
use mergemesh_merge::{
    Engine, EngineOptions, PayloadReader, Recipe, RecipeOptions, TieGroups, Tuning,
    list_simd_levels,
};
use mergemesh_tensor::{ChunkSource, Dtype, FloatDtype, MemorySink};
use mergemesh_types::{Contribution, Hash, Weight};
use proptest::{prelude::*, test_runner::RngSeed};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

use crate::fixture::*;

const DTYPES: [FloatDtype; 3] = [FloatDtype::F32, FloatDtype::BF16, FloatDtype::F16];
const CODECS: [Codec; 3] = [Codec::Huffman, Codec::ZstdPlanes, Codec::BitPacking];
/// Zeros and subnormals of each dtype.
const TINY_VALUES: [f32; 7] = [0.0, -0.0, 1e-45, -1e-40, 9.2e-41, 6e-8, -3e-6];
const NON_FINITE_VALUES: [f32; 3] = [f32::INFINITY, f32::NEG_INFINITY, f32::NAN];

fn choose_item<T: Copy>(rng: &mut StdRng, items: &[T]) -> T {
    items[rng.random_range(0..items.len())]
}

/// Replaces none, some or most of `values`.
fn scatter_values(rng: &mut StdRng, values: &mut [f32], replacements: &[f32]) {
    let probability = choose_item(rng, &[0.0, 0.0, 0.001, 0.03, 0.5, 0.99]);
    for value in values {
        if rng.random_bool(probability) {
            *value = choose_item(rng, replacements);
        }
    }
}

/// Returns a base and a delta with every kind of tensor. Only a valid delta is finite.
fn generate_pair(rng: &mut StdRng, is_valid: bool) -> (TestPayload, TestPayload) {
    let (mut bases, mut deltas, mut factors) = (Vec::new(), Vec::new(), Vec::new());
    for index in 0..6 {
        let name = format!("tensor{index}");
        let shape = [rng.random_range(0..230), choose_item(rng, &[1, 3, 37, 64, 128, 301])];
        let (count, base_dtype) = ((shape[0] * shape[1]) as usize, choose_item(rng, &DTYPES));
        let mut base = sample_values(rng, count, 0.03);
        scatter_values(rng, &mut base, &TINY_VALUES);
        scatter_values(rng, &mut base, &NON_FINITE_VALUES);
        let base = round_values(base_dtype, &base);
        bases.push(create_tensor(&name, base_dtype, &shape, &base));

        let scale = choose_item(rng, &[1e-39, 2e-6, 2e-4, 1e-2, 10.0]);
        let (mut values, mut dtype) = (sample_values(rng, count, scale), FloatDtype::F32);
        match rng.random_range(0..4) {
            0 => {
                let rank = rng.random_range(1..20);
                let [left, right] = shape.map(|length| {
                    let mut values = sample_values(rng, length as usize * rank, scale.sqrt());
                    scatter_values(rng, &mut values, &TINY_VALUES);
                    round_values(choose_item(rng, &DTYPES), &values)
                });
                let scale = choose_item(rng, &[2.0, -1.0 / 3.0, 1e-30]);
                values = multiply_factors(&left, &right, rank, scale);
                let product = Arc::new(Factors::new(left, &right, rank, scale));
                factors.push((name.clone(), (rank, product)));
            }
            kind => {
                scatter_values(rng, &mut values, &[0.0]);
                match kind {
                    1 => dtype = choose_item(rng, &DTYPES),
                    2 => values = compute_delta(&base, &values, base_dtype),
                    _ => values = compute_delta(&base, &values, choose_item(rng, &DTYPES)),
                }
                scatter_values(rng, &mut values, &TINY_VALUES);
                if !is_valid {
                    scatter_values(
                        rng,
                        &mut values,
                        &[f32::from_bits(0xff80_0123), f32::INFINITY, f32::MAX],
                    );
                }
            }
        }
        deltas.push(create_tensor(&name, dtype, &shape, &values));
    }
    for dtype in [Dtype::I64, Dtype::I16, Dtype::U8] {
        let (count, probability) = (rng.random_range(0..20_000), choose_item(rng, &[0.002, 0.9]));
        let bytes = (0..count * dtype.get_size()).map(|_| u8::from(rng.random_bool(probability)));
        let tensor = (dtype.to_string(), dtype, vec![count as u64], bytes.collect());
        bases.push(tensor.clone());
        deltas.push(tensor);
    }
    let delta = TestPayload { factors: factors.into_iter().collect(), ..TestPayload::new(&deltas) };
    (TestPayload::new(&bases), delta)
}

/// Writes the tensors in a random order, in pieces that split elements.
fn encode_stream(rng: &mut StdRng, payload: &TestPayload, options: &EncodeOptions) -> Vec<u8> {
    let mut encoder = StreamEncoder::new(payload.layout.clone(), options, Vec::new()).unwrap();
    encoder.write_at(0, payload.layout.get_header()).unwrap();
    let mut ranges: Vec<_> = payload.layout.get_tensors().iter().map(|t| t.range.clone()).collect();
    ranges.shuffle(rng);
    for mut range in ranges {
        while !range.is_empty() {
            let end = range.end.min(range.start + choose_item(rng, &[1, 7, 5001, 200_000]));
            encoder
                .write_at(range.start, &payload.bytes[range.start as usize..end as usize])
                .unwrap();
            range.start = end;
        }
    }
    encoder.finish(payload.compute_hash()).unwrap()
}

fn merge_delta(
    (base, recipe): (&TestPayload, &Recipe),
    (payload_hash, delta): (Hash, Arc<dyn PayloadReader>),
    tile_size: Option<usize>,
) -> Vec<u8> {
    let base: Arc<dyn PayloadReader> = Arc::new(base.bytes.clone());
    let open_payload = |hash: &Hash| -> io::Result<Arc<dyn PayloadReader>> {
        Ok(if *hash == payload_hash { &delta } else { &base }.clone())
    };
    let tuning = Tuning {
        tile_size,
        bytes_per_thread: 1,
        max_buffered_tensor_size: Some(40_000),
        ..Tuning::default()
    };
    let options = EngineOptions { thread_count: 2, tuning, ..EngineOptions::default() };
    let (engine, sink) =
        (Engine::open(recipe, &open_payload, options).unwrap(), MemorySink::default());
    let contribution =
        Contribution { contribution_id: payload_hash, payload_hash, weight: Weight::ONE };
    engine.merge_set(&[contribution], &open_payload, &sink).unwrap();
    sink.into_bytes()
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 100,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        max_shrink_iters: 0,
        ..ProptestConfig::default()
    })]

    #[test]
    fn every_encoding_decodes_to_the_canonical_bytes_at_every_simd_level(seed: u64) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (base, delta) = generate_pair(rng, false);
        let (base, levels) = (base.open_as_base(), list_simd_levels());
        let options = EncodeOptions {
            base: rng.random_bool(0.9).then(|| base.clone()),
            codec: choose_item(rng, &CODECS),
            thread_count: 3,
            simd_level: choose_item(rng, &levels),
            is_fleet_finalized: rng.random(),
            ..Default::default()
        };
        prop_assert_eq!(compute_payload_hash(&delta, 2).unwrap(), delta.compute_hash());
        let encoded = delta.encode_with(&options);
        let serial_options = EncodeOptions { thread_count: 1, ..options.clone() };
        prop_assert!(encoded == delta.encode_with(&serial_options));
        for encoded in [encoded, encode_stream(rng, &delta, &options)] {
            prop_assert!(encoded.len() as u64 <= compute_max_size(&delta.layout));
            for &level in &levels {
                let decoder = open_decoder(&encoded, &base).unwrap().with_simd_level(level);
                prop_assert!(decode_payload(&decoder) == delta.bytes, "{level:?}");
            }
            let decoder = open_decoder(&encoded, &base).unwrap();
            decoder.verify_payload(None, 2).unwrap();
            for _ in 0..20 {
                let start = rng.random_range(0..delta.bytes.len());
                let limit = choose_item(rng, &[9, 100_000]).min(delta.bytes.len() - start);
                let mut bytes = vec![0; rng.random_range(0..=limit)];
                CanonicalSource(&decoder).read_unverified(start as u64, &mut bytes).unwrap();
                prop_assert!(bytes == delta.bytes[start..][..bytes.len()], "offset {start}");
            }
        }
    }

    #[test]
    fn every_encoding_merges_to_the_model_of_the_canonical_file(seed: u64) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (base, delta) = generate_pair(rng, true);
        let (opened_base, hash) = (base.open_as_base(), delta.compute_hash());
        let strategy = choose_item(rng, &["average", "ties", "dare_linear"]);
        let density = (strategy != "average").then(|| "0.3".to_owned());
        let options = RecipeOptions { strategy: Some(strategy.to_owned()), density, ..Default::default() };
        let recipe = Recipe::new(base.compute_hash(), &options, TieGroups::default()).unwrap();
        let expected = merge_delta((&base, &recipe), (hash, Arc::new(delta.bytes.clone())), None);

        let codec = choose_item(rng, &CODECS);
        let options = EncodeOptions { base: Some(opened_base.clone()), codec, ..Default::default() };
        let encoded = delta.encode_with(&options);
        verify_delta(&encoded, &opened_base).unwrap();
        let decoder = Arc::new(open_decoder(&encoded, &opened_base).unwrap());
        let tile_size = choose_item(rng, &[None, Some(4096)]);
        prop_assert!(merge_delta((&base, &recipe), (hash, decoder), tile_size) == expected);
    }
}
