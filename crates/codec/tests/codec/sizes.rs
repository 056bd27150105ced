//! Each input gets the encoding that suits it. A lossless test alone would pass with raw frames.

use std::sync::Arc;

use mergemesh_codec::{Codec, Container, EncodeOptions, Factors};
use mergemesh_merge::list_simd_levels;
use mergemesh_tensor::FloatDtype::{self, BF16, F16, F32};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::fixture::*;

const SHAPE: [u64; 2] = [256, 512];
const COUNT: usize = 256 * 512;

fn create_payload(dtype: FloatDtype, values: &[f32]) -> TestPayload {
    TestPayload::new(&[create_tensor("w", dtype, &SHAPE, values)])
}

fn count_bits_per_element(encoded: &[u8]) -> f64 {
    8.0 * encoded.len() as f64 / COUNT as f64
}

#[test]
fn a_checkpoint_is_smaller_than_its_byte_planes_under_zstd() {
    let cases = [
        (BF16, BF16, 2e-4, 4.0),
        (BF16, BF16, 2e-5, 1.7),
        (BF16, BF16, 3e-7, 0.2),
        (F16, F16, 2e-5, 3.5),
        (F32, BF16, 2e-4, 4.0),
        (BF16, F32, 2e-5, 18.5),
    ];
    for (base_dtype, dtype, update_scale, limit) in cases {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut base = round_values(base_dtype, &sample_values(rng, COUNT, 0.03));
        base[9] = f32::NEG_INFINITY;
        let mut values = compute_delta(&base, &sample_values(rng, COUNT, update_scale), dtype);
        values.iter_mut().step_by(10_000).for_each(|value| *value = -0.0);
        let (base, delta) =
            (create_payload(base_dtype, &base).open_as_base(), create_payload(F32, &values));
        for simd_level in list_simd_levels() {
            let [size, plane_size] = [Codec::Huffman, Codec::ZstdPlanes].map(|codec| {
                let options = EncodeOptions {
                    base: Some(base.clone()),
                    codec,
                    simd_level,
                    ..Default::default()
                };
                count_bits_per_element(&delta.encode_with(&options))
            });
            let case =
                format!("{base_dtype:?} to {dtype:?} by {update_scale}: {size}, {plane_size}");
            assert!(size < limit && (dtype == F32 || size <= plane_size), "{case}");
        }
    }
}

#[test]
fn an_adapter_is_no_larger_than_its_factors_and_needs_no_base() {
    for dtype in [F32, BF16, F16] {
        let (rng, rank) = (&mut StdRng::seed_from_u64(2), 16);
        let [left, right] =
            SHAPE.map(|n| round_values(dtype, &sample_values(rng, n as usize * rank, 0.02)));
        let factor_size = (left.len() + right.len()) * dtype.get_size();
        let mut delta = create_payload(F32, &multiply_factors(&left, &right, rank, 2.0));
        delta.factors.insert("w".into(), (rank, Arc::new(Factors::new(left, &right, rank, 2.0))));
        let encoded = delta.encode_for(&create_payload(BF16, &[1.0; COUNT]).open_as_base());
        assert!(encoded.len() <= factor_size, "{dtype:?}: {} bytes", encoded.len());
        assert_eq!(Container::read(&encoded).unwrap().get_base_hash(), None);
    }
}

#[test]
fn another_delta_loses_its_zeros_and_part_of_its_exponents() {
    for (dtype, density, limit) in
        [(F32, 1.0, 27.2), (BF16, 1.0, 11.2), (F32, 0.1, 3.4), (F32, 0.0, 0.03)]
    {
        let rng = &mut StdRng::seed_from_u64(3);
        let mut values = sample_values(rng, COUNT, 1e-3);
        values.iter_mut().filter(|_| !rng.random_bool(density)).for_each(|value| *value = 0.0);
        let encoded = create_payload(dtype, &values).encode_with(&EncodeOptions::default());
        let size = count_bits_per_element(&encoded);
        assert!(size < limit, "{dtype:?} at density {density}: {size}");
    }
}

#[test]
fn a_masked_delta_keeps_only_the_signs_of_its_zeros() {
    let rng = &mut StdRng::seed_from_u64(4);
    let mut values = sample_values(rng, COUNT, 1e-3);
    values.iter_mut().filter(|_| !rng.random_bool(0.05)).for_each(|value| *value *= 0.0);
    let encoded = create_payload(F32, &values).encode_with(&EncodeOptions::default());
    assert!(count_bits_per_element(&encoded) < 4.0, "{} bytes", encoded.len());
}
