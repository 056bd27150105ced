//! Damaged and malformed encodings get an error that names the cause.

use std::{io, sync::Arc};

use mergemesh_codec::{
    Base, CanonicalSource, Codec, Container, Decoder, EncodeOptions, Factors, Header,
    MAX_LINK_COUNT, Reference, encode_payload, find_damaged_reference, is_base_error,
};
use mergemesh_tensor::{
    ChunkSource,
    FloatDtype::{BF16, F32},
    IngestError, Layout, TensorSpec,
};
use mergemesh_types::Hash;
use rand::{SeedableRng, rngs::StdRng};
use twox_hash::XxHash3_64;

use crate::fixture::*;

const SHAPE: [u64; 2] = [24, 40];
const COUNT: usize = 24 * 40;
const TRAILER_SIZE: usize = 56;

/// Returns a base, and a delta whose tensors are a difference, factors and planes.
fn create_pair(first_factor: f32, scale: f64) -> (TestPayload, TestPayload) {
    let rng = &mut StdRng::seed_from_u64(1);
    let base = round_values(BF16, &sample_values(rng, COUNT, 0.03));
    let [mut left, right] = SHAPE.map(|length| sample_values(rng, 2 * length as usize, 0.1));
    left[0] = first_factor;
    let mut delta = TestPayload::new(&[
        create_tensor("a", F32, &SHAPE, &multiply_factors(&left, &right, 2, scale)),
        create_tensor(
            "b",
            F32,
            &SHAPE,
            &compute_delta(&base, &sample_values(rng, COUNT, 2e-4), BF16),
        ),
        create_tensor("c", BF16, &SHAPE, &sample_values(rng, COUNT, 1e-3)),
    ]);
    delta.factors.insert("a".into(), (2, Arc::new(Factors::new(left, &right, 2, scale))));
    (TestPayload::new(&["a", "b", "c"].map(|name| create_tensor(name, BF16, &SHAPE, &base))), delta)
}

fn encode_pair(first_factor: f32, scale: f64) -> (Arc<Base>, Vec<u8>) {
    let (base, delta) = create_pair(first_factor, scale);
    let base = base.open_as_base();
    (base.clone(), delta.encode_for(&base))
}

/// Replaces the header or edits the index of `encoded`, and makes the trailer match.
fn edit_metadata(
    encoded: &[u8],
    layout: Option<Layout>,
    edit: impl FnOnce(&mut Vec<u8>),
) -> Vec<u8> {
    let (header, rest) = encoded.split_at(Header::parse_size(encoded).unwrap().unwrap());
    let (rest, trailer) = rest.split_at(rest.len() - TRAILER_SIZE);
    let index_size = u64::from_le_bytes(trailer[32..40].try_into().unwrap());
    let (frames, index) = rest.split_at(rest.len() - index_size as usize);
    let header = layout.map_or(header.to_vec(), |layout| {
        let sizes =
            ((layout.get_header().len() as u32).to_le_bytes(), layout.get_size().to_le_bytes());
        [&header[..12], &sizes.0, &sizes.1, &header[24..64], layout.get_header()].concat()
    });
    let mut index = index.to_vec();
    edit(&mut index);
    let checked = [&index, &trailer[..32], &(index.len() as u64).to_le_bytes()].concat();
    let checksum = XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(&header), &checked);
    [&header, frames, &checked, &checksum.to_le_bytes(), &trailer[48..]].concat()
}

#[track_caller]
fn assert_refused(encoded: &[u8], base: &Arc<Base>, expected: &str) {
    match verify_delta(encoded, base) {
        Err(IngestError::Payload(error)) => {
            assert!(error.to_string().contains(expected), "{error}")
        }
        result => panic!("expected an error with {expected:?}, got {result:?}"),
    }
}

#[test]
fn every_truncation_is_refused() {
    let (base, encoded) = encode_pair(1.0, 2.0);
    verify_delta(&encoded, &base).unwrap();
    (0..encoded.len()).for_each(|size| assert_refused(&encoded[..size], &base, "truncated"));
}

#[test]
fn a_flipped_bit_is_refused_or_changes_no_decoded_byte() {
    let (expected, (base, mut encoded)) = (create_pair(1.0, 2.0).1.bytes, encode_pair(1.0, 2.0));
    for index in 0..8 * encoded.len() {
        encoded[index / 8] ^= 1 << (index % 8);
        // The merge reads without hashing, so the read itself must fail.
        if let Ok(decoder) = open_decoder(&encoded, &base) {
            let mut bytes = vec![0; expected.len()];
            let result = CanonicalSource(&decoder).read_unverified(0, &mut bytes);
            assert!(result.is_err() || bytes == expected, "bit {index}");
        }
        encoded[index / 8] ^= 1 << (index % 8);
    }
}

#[test]
fn a_wrong_payload_hash_is_refused() {
    let ((base, delta), mut encoded) = (create_pair(1.0, 2.0), Vec::new());
    encode_payload(&delta, Hash([7; 32]), &EncodeOptions::default(), &mut encoded).unwrap();
    assert_refused(&encoded, &base.open_as_base(), "claims the payload hash 0707");
}

#[test]
fn factors_that_are_not_finite_or_overflow_are_refused() {
    for (first_factor, scale, expected) in [
        (f32::NAN, 2.0, "a factor of tensor \"a\" holds NaN"),
        (1.0, f64::INFINITY, "the scale of its factors is inf"),
        (1e30, 1e30, "a delta must be finite"),
        (1e30, 1.0, "must be below 2^60"),
    ] {
        let (base, encoded) = encode_pair(first_factor, scale);
        assert_refused(&encoded, &base, expected);
    }
}

#[test]
fn a_rank_past_its_limits_is_refused() {
    let (base, encoded) = encode_pair(1.0, 2.0);
    for (varint, rank) in [(&[0][..], 0), (&[15], 15), (&[0xff, 0xff, 0xff, 0xff, 0x0f], u32::MAX)]
    {
        // The index starts with its flag, its count, a tensor's index, its content and its rank.
        let edited =
            edit_metadata(&encoded, None, |index| drop(index.splice(4..5, varint.to_vec())));
        assert_refused(&edited, &base, &format!("rank {rank} is invalid"));
    }
}

#[test]
fn an_index_that_disagrees_with_the_frames_is_refused() {
    let (base, encoded) = encode_pair(1.0, 2.0);
    let edit_byte =
        |offset: usize, value| edit_metadata(&encoded, None, |index| index[offset] = value);
    assert_refused(&edit_byte(0, 0), &base, "no base tensor matches");
    assert_refused(&edit_byte(1, 2), &base, "lacks tensor \"c\"");
    assert_refused(&edit_byte(2, 9), &base, "unknown, empty or repeated");
    let truncated_frame = [&encoded[..600], &encoded[601..]].concat();
    assert_refused(&truncated_frame, &base, "its frames end at offset");
}

#[test]
fn a_size_past_the_base_is_refused_before_decoding() {
    let (base, encoded) = encode_pair(1.0, 2.0);
    let spec = TensorSpec { name: "a".into(), dtype: F32.into(), shape: vec![400_000, 400_000] };
    // Factors of rank 1 fill 49 frames, and would expand to 640 GB.
    let frame_size = 9;
    let index = [&[0, 1, 0, 1, 1][..], &1f64.to_le_bytes(), &[49], &[frame_size; 49]].concat();
    let header_size = Header::parse_size(&encoded).unwrap().unwrap();
    let mut trailer = encoded[encoded.len() - TRAILER_SIZE..].to_vec();
    trailer[32..40].fill(0);
    let empty = [&encoded[..header_size], &[0; 16 + 49 * 13], &trailer].concat();
    let huge = edit_metadata(&empty, Some(Layout::new(vec![spec]).unwrap()), |old| *old = index);
    assert_refused(&huge, &base, "but [24, 40] in the base model");
}

#[test]
fn a_delta_of_zeros_and_another_version_or_base_are_refused() {
    let (base, mut encoded) = encode_pair(1.0, 2.0);
    let zeros = TestPayload::new(&[create_tensor("a", F32, &SHAPE, &[0.0; COUNT])]);
    assert_refused(&zeros.encode_for(&base), &base, "is zero");
    assert_refused(&encoded, &zeros.open_as_base(), "a difference from another base");
    encoded[8] = 4;
    assert_refused(&encoded, &base, "format version is 4");
}

/// Fails a verified read, as a stored blob with a damaged chunk does.
struct DamagedSource(Vec<u8>);

impl ChunkSource for DamagedSource {
    fn get_size(&self) -> u64 {
        self.0.get_size()
    }

    fn read_chunk<'a>(&'a self, _: u32, _: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        Err(io::Error::new(io::ErrorKind::InvalidData, "the chunk's hash does not match"))
    }

    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        self.0.read_unverified(offset, target)
    }
}

#[test]
fn a_damaged_base_is_not_blamed_on_the_payload() {
    let (base, delta) = create_pair(1.0, 2.0);
    let (encoded, mut bytes) = (delta.encode_for(&base.open_as_base()), base.bytes.clone());
    bytes[base.layout.find_tensor("b").unwrap().range.start as usize..].fill(0x3c);
    let damaged = Base::new(base.compute_hash(), base.layout, Arc::new(DamagedSource(bytes)));
    let result = verify_delta(&encoded, &damaged);
    assert!(matches!(&result, Err(IngestError::Io(error)) if is_base_error(error)), "{result:?}");
}

/// A file that is repaired between each unverified read and the next verified one.
struct RepairedSource(Vec<u8>);

impl ChunkSource for RepairedSource {
    fn get_size(&self) -> u64 {
        self.0.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        self.0.read_chunk(index, buffer)
    }

    fn read_unverified(&self, _: u64, target: &mut [u8]) -> io::Result<()> {
        target.fill(0x3c);
        Ok(())
    }
}

#[test]
fn a_base_that_is_repaired_during_the_decoding_refuses_no_payload() {
    let (base, delta) = create_pair(1.0, 2.0);
    let (encoded, hash) = (delta.encode_for(&base.open_as_base()), base.compute_hash());
    let repaired = Base::new(hash, base.layout, Arc::new(RepairedSource(base.bytes)));
    verify_delta(&encoded, &repaired).unwrap();
}

/// Successive checkpoints of one tensor, each encoded against the one before.
struct Chain {
    base: Arc<Base>,
    payloads: Vec<TestPayload>,
    encodings: Vec<Vec<u8>>,
}

impl Chain {
    fn new(length: usize) -> Self {
        let rng = &mut StdRng::seed_from_u64(2);
        let create_payload =
            |dtype, values: &[f32]| TestPayload::new(&[create_tensor("b", dtype, &SHAPE, values)]);
        let values = round_values(BF16, &sample_values(rng, COUNT, 0.03));
        let (base, mut updates) =
            (create_payload(BF16, &values).open_as_base(), sample_values(rng, COUNT, 1e-3));
        let (mut payloads, mut encodings) = (Vec::<TestPayload>::new(), Vec::new());
        for _ in 0..length {
            updates
                .iter_mut()
                .zip(sample_values(rng, COUNT, 2e-5))
                .for_each(|(sum, step)| *sum += step);
            let payload = create_payload(F32, &compute_delta(&values, &updates, BF16));
            encodings.push(match payloads.last() {
                Some(previous) => payload.encode_against(&base, &previous.open_as_reference()),
                None => payload.encode_for(&base),
            });
            payloads.push(payload);
        }
        Self { base, payloads, encodings }
    }

    /// Opens the last payload. One byte of a frame of the one at `damaged_index` has changed.
    fn open_last(&self, damaged_index: Option<usize>) -> Result<Arc<Decoder>, IngestError> {
        let (mut reference, mut decoders) = (None, Vec::new());
        for (index, (payload, encoded)) in self.payloads.iter().zip(&self.encodings).enumerate() {
            let (container, mut bytes) = (Container::read(encoded)?, encoded.clone());
            let source: Arc<dyn ChunkSource> = if damaged_index == Some(index) {
                bytes[encoded.len() - TRAILER_SIZE - 20] ^= 1;
                Arc::new(DamagedSource(bytes))
            } else {
                Arc::new(bytes)
            };
            let decoder = Arc::new(Decoder::with_reference(
                source,
                container,
                Some(self.base.clone()),
                reference,
            )?);
            reference = Some(Reference::from_decoder(payload.compute_hash(), decoder.clone()));
            decoders.push(decoder);
        }
        Ok(decoders.pop().unwrap())
    }
}

#[test]
fn a_damaged_link_is_named_and_not_blamed_on_its_successors() {
    let chain = Chain::new(4);
    chain.open_last(None).unwrap().verify_payload(None, 1).unwrap();
    for index in 0..4 {
        let result = chain.open_last(Some(index)).unwrap().verify_payload(None, 1);
        let Err(IngestError::Io(error)) = result else { panic!("link {index}: {result:?}") };
        let expected = (index < 3).then(|| chain.payloads[index].compute_hash());
        assert_eq!((find_damaged_reference(&error), is_base_error(&error)), (expected, false));
    }
}

#[test]
fn a_chain_past_its_limit_is_refused() {
    let decoder = Chain::new(MAX_LINK_COUNT + 1).open_last(None).unwrap();
    decoder.verify_payload(None, 2).unwrap();
    let error = Chain::new(MAX_LINK_COUNT + 2).open_last(None).err().unwrap();
    assert!(error.to_string().contains("its chain has more than 64 links"), "{error}");
}

#[test]
fn a_chained_container_with_a_wrong_or_missing_reference_is_refused() {
    let Chain { base, payloads, encodings } = Chain::new(3);
    let (encoded, reference) = (&encodings[2], payloads[1].open_as_reference());
    let assert_refused = |encoded: &[u8], reference: &Arc<Reference>, expected: &str| {
        let result = open_chained(encoded, &base, reference)
            .and_then(|decoder| decoder.verify_payload(None, 1));
        let is_expected =
            matches!(&result, Err(IngestError::Payload(e)) if e.to_string().contains(expected));
        assert!(is_expected, "expected an error with {expected:?}, got {result:?}");
    };
    let hash = payloads[1].compute_hash();
    assert_refused(
        encoded,
        &payloads[0].open_as_reference(),
        &format!("needs the reference payload {hash}"),
    );
    let mislabeled = Reference::from_canonical(hash, Arc::new(payloads[0].bytes.clone())).unwrap();
    assert_refused(encoded, &mislabeled, "the frame of tensor \"b\"");
    let renamed = TestPayload::new(&[create_tensor("c", F32, &SHAPE, &[1.0; COUNT])]);
    let renamed = Reference::from_canonical(hash, Arc::new(renamed.bytes)).unwrap();
    assert_refused(encoded, &renamed, "no tensor of a reference payload matches");
    let edited = edit_metadata(encoded, None, |index| index[0] = 1);
    assert_refused(&edited, &reference, "no tensor of a reference payload matches");
    for (field, expected) in
        [(24..56, "but no base"), (64..96, "needs a reference payload, but names none")]
    {
        let mut edited = encoded.clone();
        edited[field].fill(0);
        assert_refused(&edit_metadata(&edited, None, |_| {}), &reference, expected);
    }
    (0..encoded.len()).for_each(|size| assert_refused(&encoded[..size], &reference, "truncated"));
}

#[test]
fn a_flipped_bit_of_any_link_is_refused_or_changes_no_decoded_byte() {
    let mut chain = Chain::new(3);
    for link in 1..3 {
        for index in 0..8 * chain.encodings[link].len() {
            chain.encodings[link][index / 8] ^= 1 << (index % 8);
            if let Ok(decoder) = chain.open_last(None) {
                let mut bytes = vec![0; chain.payloads[2].bytes.len()];
                let result = CanonicalSource(decoder).read_unverified(0, &mut bytes);
                assert!(
                    result.is_err() || bytes == chain.payloads[2].bytes,
                    "link {link}, bit {index}"
                );
            }
            chain.encodings[link][index / 8] ^= 1 << (index % 8);
        }
    }
}

/// A later link would continue from the stored checkpoint on one node, and from the recovered one on
/// a node that stores this payload in another form.
#[test]
fn a_checkpoint_that_its_deltas_do_not_give_is_refused() {
    let base = TestPayload::new(&[create_tensor("b", BF16, &[128], &[1.0; 128])]).open_as_base();
    let options = EncodeOptions {
        base: Some(base.clone()),
        codec: Codec::ZstdPlanes,
        is_fleet_finalized: true,
        ..Default::default()
    };
    let mut values = vec![0.5; 128];
    values[0] = -1.0;
    let mut encoded =
        TestPayload::new(&[create_tensor("b", F32, &[128], &values)]).encode_with(&options);
    verify_delta(&encoded, &base).unwrap();
    // The residual from 1 to 0 is 0x7eff. That to the smallest subnormal, 0x7efd, gives the same delta.
    let start = Header::parse_size(&encoded).unwrap().unwrap() + 16 + 6;
    let offset = encoded[start..].iter().position(|&byte| byte == 0xff).unwrap();
    encoded[start + offset] = 0xfd;
    assert_refused(&encoded, &base, "its checkpoint is not the one that its deltas give");
}

#[test]
fn a_frame_is_refused_at_the_same_offset_of_another_tensor() {
    let rng = &mut StdRng::seed_from_u64(1);
    let values = sample_values(rng, COUNT, 1e-3);
    // Equal values in another order give frames of equal sizes.
    let reversed = Vec::from_iter(values.iter().rev().copied());
    let delta = TestPayload::new(&[
        create_tensor("a", BF16, &SHAPE, &values),
        create_tensor("b", BF16, &SHAPE, &reversed),
    ]);
    let base = delta.open_as_base();
    for is_fleet_finalized in [false, true] {
        let options = EncodeOptions { is_fleet_finalized, ..Default::default() };
        let mut encoded = delta.encode_with(&options);
        let trailer = &encoded[encoded.len() - TRAILER_SIZE..];
        let index_size = u64::from_le_bytes(trailer[32..40].try_into().unwrap()) as usize;
        let start = Header::parse_size(&encoded).unwrap().unwrap();
        let end = encoded.len() - TRAILER_SIZE - index_size;
        let (first, second) = encoded[start..end].split_at_mut((end - start) / 2);
        first.swap_with_slice(second);
        let decoder = open_decoder(&encoded, &base).unwrap();
        let result = CanonicalSource(&decoder).read_unverified(0, &mut delta.bytes.clone());
        let error = result.unwrap_err().to_string();
        assert!(error.contains("checksum does not match"), "{error}");
    }
}
