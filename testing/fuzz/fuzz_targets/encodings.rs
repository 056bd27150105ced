//! Encodes arbitrary values, which must decode to the same bytes. Then edits the encoding, which
//! must be refused or still be the payload that it claims to be.

#![no_main]

use std::{io, sync::Arc};

use arbitrary::Arbitrary;
use mergemesh_codec::{
    Base, CanonicalSource, Codec, Container, Decoder, DeltaLimits, EarlyVerification,
    EncodeOptions, Factors, Header, PayloadSource, Reference, VerifiedPayload, compute_max_size,
    encode_payload, subtract_elements,
};
use mergemesh_merge::Density;
use mergemesh_tensor::{ChunkSource, Dtype, FloatDtype, IngestError, Layout, TensorSpec};
use mergemesh_types::{Hash, Weight};
use twox_hash::XxHash3_64;

const DTYPES: [FloatDtype; 3] = [FloatDtype::BF16, FloatDtype::F16, FloatDtype::F32];
const CODECS: [Codec; 3] = [Codec::Huffman, Codec::ZstdPlanes, Codec::BitPacking];

#[derive(Arbitrary, Debug)]
struct Input {
    shape: [u8; 2],
    /// Of the base, and of the checkpoint or the plain delta.
    dtype_indexes: [u8; 2],
    codec_index: u8,
    kind: Kind,
    /// Repeated to fill the base, and to change it.
    patterns: [[u8; 23]; 2],
    /// One in this many bytes is changed.
    step: u8,
    is_fleet_finalized: bool,
    /// The kind and the step of each earlier payload of the chain, from the first on.
    predecessors: Vec<(Kind, u8)>,
    /// Each replaces, inserts or removes the byte at an offset from the start or from the end.
    edits: Vec<(i16, Option<u8>, bool)>,
    /// Makes the trailer's checksum match the edited header and index.
    is_resealed: bool,
    has_claimed_hash: bool,
    trim_percent: u8,
    /// The count of bytes that arrive first.
    split: usize,
}

#[derive(Arbitrary, Debug)]
enum Kind {
    Checkpoint,
    Plain,
    Adapter { rank: u8, scale: f32 },
}

struct Payload {
    layout: Layout,
    bytes: Vec<u8>,
    factors: Option<(usize, Arc<Factors>)>,
}

impl Payload {
    fn new(dtype: impl Into<Dtype>, shape: [usize; 2], data: &[u8]) -> Self {
        let shape = shape.map(|length| length as u64).to_vec();
        let spec = TensorSpec { name: "w".to_owned(), dtype: dtype.into(), shape };
        let layout = Layout::new(vec![spec]).unwrap();
        Self { bytes: [layout.get_header(), data].concat(), layout, factors: None }
    }
}

impl ChunkSource for Payload {
    fn get_size(&self) -> u64 {
        self.bytes.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        self.bytes.read_chunk(index, buffer)
    }
}

impl PayloadSource for Payload {
    fn get_layout(&self) -> &Layout {
        &self.layout
    }

    fn get_rank(&self, _: usize) -> Option<usize> {
        Some(self.factors.as_ref()?.0)
    }

    fn load_factors(&self, _: usize) -> io::Result<Arc<Factors>> {
        Ok(self.factors.as_ref().unwrap().1.clone())
    }
}

fn create_pair(input: &Input, kind: &Kind, step: u8) -> (Payload, Payload) {
    let shape = [usize::from(input.shape[0]), usize::from(input.shape[1] % 80)];
    let [base_dtype, dtype] = input.dtype_indexes.map(|index| DTYPES[usize::from(index) % 3]);
    let fill_bytes = |pattern: usize, size: usize| -> Vec<u8> {
        input.patterns[pattern].iter().copied().cycle().take(size).collect()
    };
    let change_bytes = |bytes: &mut [u8]| {
        let changes = input.patterns[1].iter().cycle();
        let step = usize::from(step) + 1;
        bytes.iter_mut().step_by(step).zip(changes).for_each(|(byte, change)| *byte ^= change);
    };
    let count = shape[0] * shape[1];
    let base = fill_bytes(0, count * base_dtype.get_size());
    let (mut elements, mut deltas) = (vec![0; count * dtype.get_size()], vec![0; count * 4]);
    let delta = match *kind {
        Kind::Plain => {
            change_bytes(&mut elements);
            Payload::new(dtype, shape, &elements)
        }
        Kind::Checkpoint => {
            let bases = base.chunks(base_dtype.get_size());
            for (element, base) in elements.chunks_mut(dtype.get_size()).zip(bases) {
                dtype.encode_element(base_dtype.decode_element(base), element);
            }
            change_bytes(&mut elements);
            subtract_elements((dtype, &elements), (base_dtype, &base), &mut deltas);
            Payload::new(Dtype::F32, shape, &deltas)
        }
        Kind::Adapter { rank, scale } => {
            let rank = usize::from(rank % 8) + 1;
            let [left, right] = [0, 1].map(|index| {
                let mut values = Vec::new();
                let bytes = fill_bytes(index, shape[index] * rank * dtype.get_size());
                dtype.decode_elements(&bytes, &mut values);
                values.iter_mut().filter(|value| !value.is_finite()).for_each(|value| *value = 0.0);
                values
            });
            let factors = Factors::new(
                left,
                &right,
                rank,
                if scale.is_finite() { scale.into() } else { 1.0 },
            );
            let products = factors.multiply_range(0..count as u64).into_iter();
            let deltas: Vec<u8> = products.flat_map(|value| (value as f32).to_le_bytes()).collect();
            let factors = Some((rank, Arc::new(factors)));
            Payload { factors, ..Payload::new(Dtype::F32, shape, &deltas) }
        }
    };
    (Payload::new(base_dtype, shape, &base), delta)
}

fn reseal_container(bytes: &mut [u8]) -> Option<()> {
    let header = bytes.get(..Header::parse_size(bytes).ok()??)?;
    let end = bytes.len().checked_sub(16)?;
    let index_size = usize::from_le_bytes(*bytes[..end].last_chunk()?);
    let checked = &bytes[end.checked_sub(index_size.checked_add(40)?)?..end];
    let checksum = XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(header), checked);
    bytes[end..][..8].copy_from_slice(&checksum.to_le_bytes());
    Some(())
}

/// The base, and any reference payload.
type Origin<'a> = (&'a Arc<Base>, Option<&'a Arc<Reference>>);

/// Verifies `encoded` in two steps, of which the first ends at `split`.
fn verify_early(
    encoded: &[u8],
    split: usize,
    (base, reference): Origin<'_>,
    limits: Option<DeltaLimits>,
) -> Option<EarlyVerification> {
    let start = &encoded.to_vec();
    let open_reference = |_| reference.cloned().ok_or(io::ErrorKind::NotFound.into());
    let early = EarlyVerification::start_with_reference(
        start,
        limits,
        |_| Ok(base.clone()),
        open_reference,
    );
    let mut early = early.ok()??;
    for size in [split % (encoded.len() + 1), encoded.len()] {
        early.verify_ready_tensors(Arc::new(encoded[..size].to_vec()), 1).ok()?;
    }
    Some(early)
}

/// Returns the hash and the canonical bytes of an accepted encoding, and whether the early
/// verification has accepted it too. That must accept nothing else, and give the same result.
fn decode_payload(
    encoded: Vec<u8>,
    split: usize,
    (base, reference): Origin<'_>,
    is_delta: bool,
) -> Result<(Hash, Vec<u8>, bool), IngestError> {
    let limits = is_delta.then(|| (base.get_layout().clone(), Weight::ONE));
    let early = verify_early(&encoded, split, (base, reference), limits.clone());
    let container = Container::read(&encoded)?;
    assert!(encoded.len() as u64 <= compute_max_size(container.get_layout()));
    container.get_header().match_base(base.get_layout())?;
    let decoder = Decoder::with_reference(
        Arc::new(encoded),
        container,
        Some(base.clone()),
        reference.cloned(),
    )?;
    let (early, result) =
        (early.and_then(|early| early.finish(&decoder, 1)), decoder.verify_payload(limits, 1));
    // A summary may hold NaN, which only its text compares equal.
    let format_result =
        |verified: &VerifiedPayload| format!("{:?} {:?}", verified.payload, verified.summary);
    if let Some(early) = &early {
        assert_eq!(format_result(early), format_result(result.as_ref().unwrap()));
    }
    let payload = result?.payload;
    let mut bytes = vec![0; payload.size as usize];
    CanonicalSource(&decoder).read_unverified(0, &mut bytes).unwrap();
    Ok((payload.hash, bytes, early.is_some()))
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let (base, delta) = create_pair(&input, &input.kind, input.step);
    let base = Base::new(Hash([1; 32]), Arc::new(base.layout), Arc::new(base.bytes));
    let codec = CODECS[usize::from(input.codec_index) % CODECS.len()];
    let mut options = EncodeOptions {
        is_fleet_finalized: input.is_fleet_finalized,
        base: Some(base.clone()),
        trim_density: Density::from_percent(input.trim_percent),
        codec,
        thread_count: 1,
        ..Default::default()
    };
    // The last predecessor, in its canonical form and as the end of its chain.
    let mut references = [None, None];
    for (kind, step) in input.predecessors.iter().take(4) {
        let (predecessor, mut encoded) = (create_pair(&input, kind, *step).1, Vec::new());
        let hash = Hash::hash_bytes(&predecessor.bytes);
        encode_payload(&predecessor, hash, &options, &mut encoded).unwrap();
        let container = Container::read(&encoded).unwrap();
        let decoder = Decoder::with_reference(
            Arc::new(encoded),
            container,
            Some(base.clone()),
            options.reference,
        );
        options.reference = Some(Reference::from_decoder(hash, Arc::new(decoder.unwrap())));
        let canonical = Reference::from_canonical(hash, Arc::new(predecessor.bytes)).unwrap();
        references = [Some(canonical), options.reference.clone()];
    }
    let origins = references.each_ref().map(|reference| (&base, reference.as_ref()));
    let mut encoded = Vec::new();
    let claimed_hash = input.has_claimed_hash.then(|| Hash::hash_bytes(&delta.bytes));
    encode_payload(&delta, claimed_hash, &options, &mut encoded).unwrap();
    for origin in origins {
        let (_, bytes, is_early) =
            decode_payload(encoded.clone(), input.split, origin, false).unwrap();
        assert!(bytes == delta.bytes && is_early);
    }

    for &(offset, byte, is_insertion) in input.edits.iter().take(64) {
        let offset = isize::from(offset).rem_euclid(encoded.len() as isize) as usize;
        encoded.splice(offset..offset + usize::from(!is_insertion), byte);
    }
    if input.is_resealed {
        reseal_container(&mut encoded);
    }
    let hashes =
        origins.map(|origin| match decode_payload(encoded.clone(), input.split, origin, true) {
            Ok((hash, bytes, _)) => {
                assert_eq!(hash, Hash::hash_bytes(&bytes));
                Some(hash)
            }
            Err(IngestError::Payload(_)) => None,
            Err(error) => panic!("{error}"),
        });
    assert_eq!(hashes[0], hashes[1], "the form of the reference payload changes the result");
});
