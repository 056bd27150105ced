//! Builds payloads, and passes them through the encoder and the decoder.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use mergemesh_codec::{
    Base, CanonicalSource, Container, Decoder, EncodeOptions, Factors, PayloadSource, Reference,
    encode_payload,
};
use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::{ChunkSource, Dtype, FloatDtype, IngestError, Layout, TensorSpec};
use mergemesh_types::{Hash, Weight};
use rand::{RngExt, rngs::StdRng};

/// A name, a dtype, a shape and little-endian elements.
pub type TestTensor = (String, Dtype, Vec<u64>, Vec<u8>);

pub fn encode_values(dtype: FloatDtype, values: &[f32]) -> Vec<u8> {
    let mut bytes = vec![0; values.len() * dtype.get_size()];
    for (element, &value) in bytes.chunks_mut(dtype.get_size()).zip(values) {
        dtype.encode_element(value, element);
    }
    bytes
}

pub fn round_values(dtype: FloatDtype, values: &[f32]) -> Vec<f32> {
    let mut rounded = Vec::new();
    dtype.decode_elements(&encode_values(dtype, values), &mut rounded);
    rounded
}

pub fn create_tensor(name: &str, dtype: FloatDtype, shape: &[u64], values: &[f32]) -> TestTensor {
    (name.to_owned(), dtype.into(), shape.to_vec(), encode_values(dtype, values))
}

/// Returns values of about a normal distribution with the standard deviation `scale`.
pub fn sample_values(rng: &mut StdRng, count: usize, scale: f32) -> Vec<f32> {
    (0..count).map(|_| (0..3).map(|_| rng.random_range(-scale..scale)).sum()).collect()
}

/// The arithmetic of `docs/reference/checkpoints.md`, for a checkpoint of `dtype` that is `base +
/// updates`.
pub fn compute_delta(base: &[f32], updates: &[f32], dtype: FloatDtype) -> Vec<f32> {
    let sums: Vec<f32> = base.iter().zip(updates).map(|(base, update)| base + update).collect();
    subtract_values(&round_values(dtype, &sums), base)
}

pub fn subtract_values(checkpoint: &[f32], base: &[f32]) -> Vec<f32> {
    let subtract = |(&value, &base): (&f32, &f32)| match base.is_finite() {
        true => (0.0 + (f64::from(value) - f64::from(base))) as f32,
        false => 0.0,
    };
    checkpoint.iter().zip(base).map(subtract).collect()
}

/// The arithmetic of `docs/reference/checkpoints.md` for LoRA factors.
pub fn multiply_factors(left: &[f32], right: &[f32], rank: usize, scale: f64) -> Vec<f32> {
    let (column_count, mut values) = (right.len() / rank, Vec::new());
    for row in left.chunks(rank) {
        for column in 0..column_count {
            let mut sum = 0.0;
            for (index, &value) in row.iter().enumerate() {
                sum += f64::from(value) * f64::from(right[index * column_count + column]);
            }
            values.push((sum * scale) as f32);
        }
    }
    values
}

pub struct TestPayload {
    pub layout: Arc<Layout>,
    pub bytes: Vec<u8>,
    /// The rank and the factors by tensor name.
    pub factors: BTreeMap<String, (usize, Arc<Factors>)>,
    /// By tensor name, the dtype and the elements of the checkpoint that it is the delta of.
    pub checkpoints: BTreeMap<String, (FloatDtype, Vec<u8>)>,
}

impl TestPayload {
    pub fn new(tensors: &[TestTensor]) -> Self {
        let specs = tensors.iter().cloned().map(|(name, dtype, shape, _)| TensorSpec {
            name,
            dtype,
            shape,
        });
        let layout = Arc::new(Layout::new(specs.collect()).unwrap());
        let mut bytes = layout.get_header().to_vec();
        for tensor in layout.get_tensors() {
            bytes.extend(&tensors.iter().find(|(name, ..)| *name == tensor.name).unwrap().3);
        }
        assert_eq!(bytes.len() as u64, layout.get_size());
        Self { layout, bytes, factors: BTreeMap::new(), checkpoints: BTreeMap::new() }
    }

    pub fn compute_hash(&self) -> Hash {
        Hash::hash_bytes(&self.bytes)
    }

    pub fn open_as_base(&self) -> Arc<Base> {
        Base::open(self.compute_hash(), Arc::new(self.bytes.clone())).unwrap()
    }

    pub fn encode_with(&self, options: &EncodeOptions) -> Vec<u8> {
        let mut encoded = Vec::new();
        encode_payload(self, self.compute_hash(), options, &mut encoded).unwrap();
        encoded
    }

    pub fn encode_for(&self, base: &Arc<Base>) -> Vec<u8> {
        self.encode_with(&EncodeOptions { base: Some(base.clone()), ..Default::default() })
    }

    pub fn open_as_reference(&self) -> Arc<Reference> {
        Reference::from_canonical(self.compute_hash(), Arc::new(self.bytes.clone())).unwrap()
    }

    pub fn encode_against(&self, base: &Arc<Base>, reference: &Arc<Reference>) -> Vec<u8> {
        let (base, reference) = (Some(base.clone()), Some(reference.clone()));
        self.encode_with(&EncodeOptions { base, reference, ..Default::default() })
    }

    fn find_factors(&self, tensor_index: usize) -> Option<&(usize, Arc<Factors>)> {
        self.factors.get(&self.layout.get_tensors()[tensor_index].name)
    }
}

impl ChunkSource for TestPayload {
    fn get_size(&self) -> u64 {
        self.bytes.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        self.bytes.read_chunk(index, buffer)
    }
}

impl PayloadSource for TestPayload {
    fn get_layout(&self) -> &Layout {
        &self.layout
    }

    fn read_checkpoint(
        &self,
        tensor_index: usize,
        elements: &Range<u64>,
        buffer: &mut AlignedBuffer,
    ) -> io::Result<Option<FloatDtype>> {
        let name = &self.layout.get_tensors()[tensor_index].name;
        let Some((dtype, bytes)) = self.checkpoints.get(name) else { return Ok(None) };
        let [start, end] = [elements.start, elements.end].map(|i| i as usize * dtype.get_size());
        buffer.ensure_length(end - start).copy_from_slice(&bytes[start..end]);
        Ok(Some(*dtype))
    }

    fn get_rank(&self, tensor_index: usize) -> Option<usize> {
        Some(self.find_factors(tensor_index)?.0)
    }

    fn load_factors(&self, tensor_index: usize) -> io::Result<Arc<Factors>> {
        Ok(self.find_factors(tensor_index).unwrap().1.clone())
    }
}

/// Counts the bytes of unverified reads, which are those of frames.
pub struct CountingSource(Vec<u8>, AtomicU64);

impl CountingSource {
    pub fn new(bytes: &[u8]) -> Arc<Self> {
        Arc::new(Self(bytes.to_vec(), AtomicU64::new(0)))
    }

    /// Returns the count since the last call.
    pub fn take_read_size(&self) -> u64 {
        self.1.swap(0, Ordering::Relaxed)
    }
}

impl ChunkSource for CountingSource {
    fn get_size(&self) -> u64 {
        self.0.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        self.0.read_chunk(index, buffer)
    }

    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        self.1.fetch_add(target.len() as u64, Ordering::Relaxed);
        self.0.read_unverified(offset, target)
    }
}

pub fn open_decoder(encoded: &[u8], base: &Arc<Base>) -> Result<Decoder, IngestError> {
    let source = Arc::new(encoded.to_vec());
    Decoder::new(source.clone(), Container::read(&*source)?, Some(base.clone()))
}

pub fn open_chained(
    encoded: &[u8],
    base: &Arc<Base>,
    reference: &Arc<Reference>,
) -> Result<Decoder, IngestError> {
    let source = Arc::new(encoded.to_vec());
    let container = Container::read(&*source)?;
    Decoder::with_reference(source, container, Some(base.clone()), Some(reference.clone()))
}

/// Does what an entry node does.
pub fn verify_delta(encoded: &[u8], base: &Arc<Base>) -> Result<(), IngestError> {
    open_decoder(encoded, base)?
        .verify_payload(Some((base.get_layout().clone(), Weight::ONE)), 2)
        .map(drop)
}

pub fn decode_payload(decoder: &Decoder) -> Vec<u8> {
    let source = CanonicalSource(decoder);
    let mut bytes = vec![0xaa; source.get_size() as usize];
    source.read_unverified(0, &mut bytes).unwrap();
    bytes
}
