use mergemesh_merge::list_simd_levels;
use mergemesh_tensor::FloatDtype::{self, BF16, F16};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{BLOCK_COUNT, BLOCK_LENGTH, BitmapCoder};
use crate::fields::Input;

/// Returns references and elements, for any share of changes and any range of their sizes.
fn generate_frame(rng: &mut StdRng) -> (FloatDtype, Vec<u16>, Vec<u16>) {
    let length = BLOCK_LENGTH * [1, 2, 37, BLOCK_COUNT].choose(rng).unwrap();
    let probability =
        *[0.0, 0.0002, 0.01, 0.06, 0.1, 0.3, 0.5, 0.8, 0.98, 1.0].choose(rng).unwrap();
    let (first, bit_count) = (rng.random::<u16>(), rng.random_range(7..=16));
    let (max_bit_count, is_uniform) = (rng.random_range(1..=16), rng.random());
    let generate_element = |_| {
        let reference = first.wrapping_add(rng.random::<u16>() >> (16 - bit_count));
        let bit_count =
            if is_uniform { max_bit_count } else { rng.random_range(1..=max_bit_count) };
        let distance =
            (rng.random::<i16>() >> (16 - bit_count)) * i16::from(rng.random_bool(probability));
        let reference = reference ^ rng.random::<u16>() << 15;
        (reference, reference.wrapping_add_signed(distance))
    };
    let (references, elements) = (0..length).map(generate_element).unzip();
    (*[BF16, F16].choose(rng).unwrap(), references, elements)
}

/// Returns the elements and the count of unread bytes, or `None` for an error.
fn decode_at_every_level(
    coder: &mut BitmapCoder,
    dtype: FloatDtype,
    references: &[u16],
    encoded: &[u8],
) -> Option<(Vec<u16>, usize)> {
    let decode_frame = |level| {
        let (mut elements, mut input) = (references.to_vec(), Input(encoded));
        coder.apply_residuals(level, dtype, &mut input, &mut elements).ok()?;
        Some((elements, input.0.len()))
    };
    let mut results: Vec<_> = list_simd_levels().into_iter().map(decode_frame).collect();
    results.dedup();
    assert!(results.len() == 1, "the SIMD levels disagree");
    results.remove(0)
}

#[test]
fn any_residuals_have_one_encoding_that_every_simd_level_decodes() {
    let (rng, mut coder) = (&mut StdRng::seed_from_u64(1), Box::<BitmapCoder>::default());
    for case in 0..1500 {
        let (dtype, references, elements) = generate_frame(rng);
        let encode_frame = |level| {
            let mut encoded = Vec::new();
            coder.write_residuals(level, dtype, &references, &mut elements.clone(), &mut encoded);
            encoded
        };
        let mut encodings: Vec<_> = list_simd_levels().into_iter().map(encode_frame).collect();
        encodings.dedup();
        assert!(encodings.len() == 1, "case {case}");
        let result = decode_at_every_level(&mut coder, dtype, &references, &encodings[0]);
        assert!(result == Some((elements, 0)), "case {case}");
    }
}

/// A frame that decoded differently on two nodes would be verified by one and unreadable on the other.
#[test]
fn an_edited_encoding_has_one_result_whatever_the_buffers_held() {
    let (rng, mut coder) = (&mut StdRng::seed_from_u64(2), Box::<BitmapCoder>::default());
    for case in 0..1500 {
        let ((dtype, references, mut elements), mut encoded) = (generate_frame(rng), Vec::new());
        coder.write_residuals(
            list_simd_levels()[0],
            dtype,
            &references,
            &mut elements,
            &mut encoded,
        );
        let index = rng.random_range(0..encoded.len());
        match rng.random_range(0..4) {
            0 => encoded.truncate(index),
            1 => encoded[index..].fill(*[0, 0xff].choose(rng).unwrap()),
            _ => encoded[index] ^= 1 << rng.random_range(0..8),
        }
        let results = [&mut coder, &mut Box::default()]
            .map(|coder| decode_at_every_level(coder, dtype, &references, &encoded));
        assert!(results[0] == results[1], "case {case}");
    }
}
