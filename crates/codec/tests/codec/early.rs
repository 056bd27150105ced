//! Verifying a container while it arrives gives what verifying the complete one does.

use std::sync::Arc;

use mergemesh_codec::{
    Base, Container, Decoder, EarlyVerification, EncodeOptions, Factors, VerifiedPayload,
    encode_payload,
};
use mergemesh_merge::Density;
use mergemesh_tensor::FloatDtype::{BF16, F32};
use mergemesh_types::Weight;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::fixture::*;

const SHAPE: [u64; 2] = [700, 500];
const COUNT: usize = 700 * 500;

/// Returns a base, and a delta of differences and factors with its encoding, which claims no hash.
fn create_models() -> (Arc<Base>, TestPayload, Vec<u8>) {
    let rng = &mut StdRng::seed_from_u64(1);
    let (mut bases, mut deltas, mut factors) = (Vec::new(), Vec::new(), Vec::new());
    for index in 0..6 {
        let (name, base) =
            (index.to_string(), round_values(BF16, &sample_values(rng, COUNT, 0.03)));
        let values = if index % 3 == 1 {
            let [left, right] = SHAPE.map(|length| sample_values(rng, 4 * length as usize, 0.1));
            factors.push((name.clone(), (4, Arc::new(Factors::new(left.clone(), &right, 4, 2.0)))));
            multiply_factors(&left, &right, 4, 2.0)
        } else {
            compute_delta(&base, &sample_values(rng, COUNT, 2e-4), BF16)
        };
        bases.push(create_tensor(&name, BF16, &SHAPE, &base));
        deltas.push(create_tensor(&name, F32, &SHAPE, &values));
    }
    let delta = TestPayload { factors: factors.into_iter().collect(), ..TestPayload::new(&deltas) };
    let (base, mut encoded) = (TestPayload::new(&bases).open_as_base(), Vec::new());
    let trim_density = Density::from_percent(20);
    let options = EncodeOptions { base: Some(base.clone()), trim_density, ..Default::default() };
    encode_payload(&delta, None, &options, &mut encoded).unwrap();
    (base, delta, encoded)
}

/// Verifies `arriving` in steps that end at `sizes`, and then `complete`. It also returns how many
/// bytes of frames the last step has read.
fn verify_in_steps(
    base: &Arc<Base>,
    [arriving, complete]: [&[u8]; 2],
    sizes: &[usize],
) -> Option<(VerifiedPayload, u64)> {
    let mut early = None;
    for &size in sizes {
        let source = Arc::new(arriving[..size].to_vec());
        if early.is_none() {
            let limits = Some((base.get_layout().clone(), Weight::ONE));
            early = EarlyVerification::start(&*source, limits, |_| Ok(base.clone())).ok()?;
        }
        early.as_mut().map(|early| early.verify_ready_tensors(source, 3)).transpose().ok()?;
    }
    let source = CountingSource::new(complete);
    let decoder = Decoder::new(source.clone(), Container::read(&*source).ok()?, Some(base.clone()));
    Some((early?.finish(&decoder.ok()?, 3)?, source.take_read_size()))
}

#[test]
fn any_steps_give_the_hash_and_the_summary_of_one_pass() {
    let (base, delta, encoded) = create_models();
    let expected = open_decoder(&encoded, &base).unwrap().verify_payload(None, 1).unwrap();
    assert_eq!(expected.payload.hash, delta.compute_hash());
    for seed in 0..20 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut sizes: Vec<_> = (0..=seed).map(|_| rng.random_range(1000..encoded.len())).collect();
        sizes.extend([0, 20, 100]);
        sizes.sort_unstable();
        let (verified, _) = verify_in_steps(&base, [&encoded; 2], &sizes).unwrap();
        assert_eq!((verified.payload, &verified.summary), (expected.payload, &expected.summary));
    }
}

#[test]
fn the_last_step_decodes_only_the_tensors_that_were_incomplete() {
    let (base, _, encoded) = create_models();
    let read_rest = |size| verify_in_steps(&base, [&encoded; 2], &[size]).unwrap().1 as usize;
    // The index and the trailer take under 1,000 bytes.
    assert_eq!(read_rest(encoded.len() - 100), 0);
    assert!((1..read_rest(1000) / 2).contains(&read_rest(encoded.len() - 1000)));
}

#[test]
fn a_prefix_that_contradicts_the_index_gives_no_result() {
    let (base, _, mut encoded) = create_models();
    let prefix = [&1u32.to_le_bytes()[..], &[4, 0, 0, 0], &2f64.to_le_bytes()].concat();
    let offset = encoded.windows(prefix.len()).position(|bytes| bytes == prefix).unwrap();
    // The prefix now has the scale -2, and the frames' checksums still match.
    encoded[offset + prefix.len() - 1] ^= 0x80;
    assert!(verify_in_steps(&base, [&encoded; 2], &[encoded.len()]).is_none());
    verify_delta(&encoded, &base).unwrap();
}
