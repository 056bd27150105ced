//! Each input gets the encoding that suits it. A lossless test alone would pass with raw frames.

use std::{collections::BTreeMap, sync::Arc};

use mergemesh_codec::{Codec, Container, EncodeOptions, Factors, Reference};
use mergemesh_merge::list_simd_levels;
use mergemesh_tensor::FloatDtype::{self, BF16, F16, F32};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::fixture::*;

const SHAPE: [u64; 2] = [256, 512];
const COUNT: usize = 256 * 512;
const RANK: usize = 32;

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

fn create_adapter(left: &[f32], right: &[f32], scale: f64) -> TestPayload {
    let shape = [left, right].map(|factor| (factor.len() / RANK) as u64);
    let values = multiply_factors(left, right, RANK, scale);
    let mut payload = TestPayload::new(&[create_tensor("w", F32, &shape, &values)]);
    let factors = Factors::new(left.to_vec(), right, RANK, scale);
    payload.factors.insert("w".into(), (RANK, Arc::new(factors)));
    payload
}

#[test]
fn bf16_factors_cost_little_more_than_their_entropy_without_a_predecessor() {
    const FACTOR_LENGTH: usize = 1 << 15;
    let rng = &mut StdRng::seed_from_u64(7);
    let factors = [0.003, 0.02].map(|s| round_values(BF16, &sample_values(rng, FACTOR_LENGTH, s)));
    let entropy: f64 = factors.iter().map(|it| compute_entropy(&[0.0; FACTOR_LENGTH], it)).sum();
    let encoded = create_adapter(&factors[0], &factors[1], 2.0).encode_with(&Default::default());
    let ratio = (8 * encoded.len()) as f64 / (entropy * FACTOR_LENGTH as f64);
    assert!(ratio < 1.04, "{ratio} times the entropy");
}

/// Two nodes may store one reference payload as different factors.
#[test]
fn the_encoding_of_an_adapter_does_not_depend_on_the_factors_of_its_reference() {
    let rng = &mut StdRng::seed_from_u64(8);
    let [left, right] =
        SHAPE.map(|n| round_values(BF16, &sample_values(rng, n as usize * RANK, 0.02)));
    let doubled_left: Vec<f32> = left.iter().map(|value| 2.0 * value).collect();
    let forms = [create_adapter(&left, &right, 2.0), create_adapter(&doubled_left, &right, 1.0)];
    assert_eq!(forms[0].compute_hash(), forms[1].compute_hash());
    let base = create_payload(BF16, &[1.0; COUNT]).open_as_base();
    let successor = create_adapter(&left, &right, 3.0);
    let [first, second] = forms.map(|form| {
        let decoder = open_decoder(&form.encode_for(&base), &base).unwrap();
        let reference = Reference::from_decoder(form.compute_hash(), decoder.into());
        successor.encode_against(&base, &reference)
    });
    assert!(first == second);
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

/// Returns the entropy in bits for each element of the BF16 `values`: that of their distance from
/// `references` in units in the last place, given the reference's exponent.
fn compute_entropy(references: &[f32], values: &[f32]) -> f64 {
    let get_ordinal =
        |value: f32| (value.to_bits() as i32 >> 16) ^ ((value.to_bits() as i32 >> 31) & 0x7fff);
    let (mut counts, mut totals) = (BTreeMap::new(), [0.0; 256]);
    for (&reference, &value) in references.iter().zip(values) {
        let exponent = usize::from((reference.to_bits() >> 23) as u8);
        *counts.entry((exponent, get_ordinal(value) - get_ordinal(reference))).or_insert(0.0) +=
            1.0;
        totals[exponent] += 1.0;
    }
    let sizes =
        counts.iter().map(|(&(exponent, _), &count)| count * f64::log2(totals[exponent] / count));
    sizes.sum::<f64>() / values.len() as f64
}

/// Returns the sizes of a checkpoint's encodings against its predecessor and against the base, in bits for
/// each element, and its entropy. `scales` are those of the predecessor's update, and of the step.
fn measure_successor(dtype: FloatDtype, scales: [f32; 2], is_related: bool) -> [f64; 3] {
    const COUNT: usize = 1 << 21;
    let rng = &mut StdRng::seed_from_u64(5);
    let create_payload = |dtype, values: &[f32]| {
        TestPayload::new(&[create_tensor("w", dtype, &[COUNT as u64], values)])
    };
    let base = round_values(BF16, &sample_values(rng, COUNT, 0.03));
    let mut weights = base.clone();
    let [previous, next] = scales.map(|scale| {
        let start = if is_related { &weights } else { &base };
        weights = start.iter().zip(sample_values(rng, COUNT, scale)).map(|(a, b)| a + b).collect();
        round_values(dtype, &weights)
    });
    let entropy = compute_entropy(&previous, &next);
    let [previous, next] =
        [previous, next].map(|c| create_payload(F32, &subtract_values(&c, &base)));
    let base = create_payload(BF16, &base).open_as_base();
    let chained = next.encode_against(&base, &previous.open_as_reference());
    assert_eq!(Container::read(&chained).unwrap().get_reference().is_some(), is_related);
    let options =
        EncodeOptions { base: Some(base), is_fleet_finalized: true, ..Default::default() };
    let [size, base_size] = [chained, next.encode_with(&options)].map(|bytes| 8 * bytes.len());
    [size as f64 / COUNT as f64, base_size as f64 / COUNT as f64, entropy]
}

#[test]
fn a_successor_costs_little_more_than_its_entropy() {
    let cases = [
        (7e-7, 1.3),
        (1e-6, 1.25),
        (3e-6, 1.15),
        (1e-5, 1.12),
        (3e-5, 1.1),
        (1e-4, 1.1),
        (5e-4, 1.1),
    ];
    let results = cases.map(|(step, limit)| {
        let [size, base_size, entropy] = measure_successor(BF16, [5.0 * step, step], true);
        println!("step {step}: {size:.4} bits, {:.3} times {entropy:.4}; {base_size:.3} against the base", size / entropy);
        size < limit * entropy
    });
    assert_eq!(results, cases.map(|_| true));
}

#[test]
fn an_f32_successor_saves_the_bits_by_which_its_step_is_shorter() {
    let [size, base_size, _] = measure_successor(F32, [8e-5, 1e-5], true);
    println!("{size:.2} bits, {base_size:.2} against the base");
    assert!(size < base_size - 2.5);
}

#[test]
fn an_unrelated_checkpoint_costs_what_it_does_against_the_base() {
    for scale in [1e-6, 1e-5, 3e-4] {
        let [size, base_size, _] = measure_successor(BF16, [scale; 2], false);
        assert_eq!(size, base_size, "{scale}");
    }
}

#[test]
fn an_unchanged_or_untrained_frame_costs_a_few_bytes() {
    let rng = &mut StdRng::seed_from_u64(6);
    let base = round_values(BF16, &sample_values(rng, COUNT, 0.03));
    let trained =
        create_payload(F32, &compute_delta(&base, &sample_values(rng, COUNT, 1e-4), BF16));
    let (base, reference) =
        (create_payload(BF16, &base).open_as_base(), trained.open_as_reference());
    for (payload, frame_size) in [(&trained, 7), (&create_payload(F32, &[0.0; COUNT]), 2)] {
        let size =
            payload.encode_against(&base, &reference).len() - payload.layout.get_header().len();
        assert!(size <= 184 + 9 * frame_size, "{size} bytes");
    }
}
