use std::{collections::BTreeMap, ops::Range};

use mergemesh_types::{MAX_BLOB_SIZE, count_chunks};
use serde::Serialize;

use crate::{
    ChunkSource, Dtype, IngestError, MAX_HEADER_SIZE, MAX_NAME_SIZE, MAX_RANK, PayloadError,
    chunk::read_whole_chunk,
    header::{
        HeaderBuffer, LENGTH_SIZE, MAX_TENSOR_COUNT, METADATA_KEY, parse_header,
        parse_header_with_limit, truncate_text,
    },
};

/// The data section starts on a cache line.
const DATA_ALIGNMENT: usize = 64;
/// A delta with up to this many tensors more than its base is parsed, so that the error can name one.
const MAX_EXCESS_TENSOR_COUNT: usize = 1024;

/// Returns how many tensors are parsed of a delta of `base`, or of any payload without it.
pub(crate) fn compute_max_tensor_count(base: Option<&Layout>) -> usize {
    base.map_or(MAX_TENSOR_COUNT, |base| base.tensors.len() + MAX_EXCESS_TENSOR_COUNT)
}

/// A tensor without a position in a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TensorSpec {
    pub name: String,
    pub dtype: Dtype,
    pub shape: Vec<u64>,
}

impl TensorSpec {
    /// Returns the data size in bytes, after checking the limits on the name and the shape.
    pub(crate) fn compute_size(&self) -> Result<u64, PayloadError> {
        let Self { name, dtype, shape } = self;
        if name.len() > MAX_NAME_SIZE {
            return Err(PayloadError::NameTooLong {
                prefix: truncate_text(name),
                size: name.len(),
            });
        }
        if shape.len() > MAX_RANK {
            return Err(PayloadError::RankTooHigh { name: name.clone(), rank: shape.len() });
        }
        let size = shape
            .iter()
            .try_fold(dtype.get_size() as u64, |size, &length| size.checked_mul(length.max(1)))
            .ok_or_else(|| PayloadError::ShapeOverflow {
                name: name.clone(),
                shape: shape.clone(),
            })?;
        Ok(if shape.contains(&0) { 0 } else { size })
    }
}

/// A tensor of a [`Layout`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tensor {
    pub name: String,
    pub dtype: Dtype,
    pub shape: Vec<u64>,
    /// Byte offsets from the start of the file, both multiples of the element size.
    pub range: Range<u64>,
}

impl Tensor {
    pub fn count_elements(&self) -> u64 {
        (self.range.end - self.range.start) / self.dtype.get_size() as u64
    }

    /// Recognizes a matrix of integer weights. The integer buffers of other models are I64 or BOOL,
    /// vectors, or masks with a first dimension of 1.
    pub fn is_quantized(&self) -> bool {
        self.dtype.to_float().is_none()
            && !["BOOL", "I64", "U64"].contains(&self.dtype.get_name())
            && matches!(self.shape[..], [row_count, _, ..] if row_count > 1)
    }
}

/// Describes a safetensors file in canonical form. No element crosses a chunk boundary.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    tensors: Vec<Tensor>,
    indexes_by_name: Vec<usize>,
    header: Vec<u8>,
    size: u64,
}

/// A value in the header's JSON object, with fields in sorted order.
#[derive(Serialize)]
#[serde(untagged)]
enum HeaderValue<'a> {
    Tensor { data_offsets: [u64; 2], dtype: &'a str, shape: &'a [u64] },
    Metadata(&'a BTreeMap<&'a str, &'a str>),
}

impl Layout {
    /// Returns the canonical layout of `specs`, which may be in any order.
    pub fn new(mut specs: Vec<TensorSpec>) -> Result<Self, PayloadError> {
        if specs.is_empty() {
            return Err(PayloadError::NoTensors);
        }
        specs.sort_by(|left, right| (left.dtype, &left.name).cmp(&(right.dtype, &right.name)));
        let mut tensors = Vec::with_capacity(specs.len());
        let mut size = 0u64;
        for spec in specs {
            let range = size..size.saturating_add(spec.compute_size()?);
            size = range.end;
            if spec.name == METADATA_KEY {
                return Err(PayloadError::MalformedHeader(format!(
                    "{METADATA_KEY} names a tensor"
                )));
            }
            tensors.push(Tensor { name: spec.name, dtype: spec.dtype, shape: spec.shape, range });
        }
        let mut indexes_by_name: Vec<usize> = (0..tensors.len()).collect();
        indexes_by_name.sort_by_key(|&index| &tensors[index].name);
        let names = indexes_by_name.iter().map(|&index| &tensors[index].name);
        if let Some((name, _)) = names.clone().zip(names.skip(1)).find(|(name, next)| name == next)
        {
            return Err(PayloadError::DuplicateTensor { name: name.clone() });
        }
        let layout = Self { tensors, indexes_by_name, header: Vec::new(), size }
            .with_metadata(&BTreeMap::new())?;
        match (layout.header.len() - LENGTH_SIZE) as u64 {
            size if size > MAX_HEADER_SIZE => Err(PayloadError::HeaderTooLarge { size }),
            _ => Ok(layout),
        }
    }

    /// Returns this layout with a header that also holds `metadata`, as a model file's does.
    pub fn with_metadata(self, metadata: &BTreeMap<&str, &str>) -> Result<Self, PayloadError> {
        let old_start = self.header.len() as u64;
        let mut entries = BTreeMap::new();
        for Tensor { name, dtype, shape, range } in &self.tensors {
            let data_offsets = [range.start - old_start, range.end - old_start];
            entries.insert(
                &**name,
                HeaderValue::Tensor { data_offsets, dtype: dtype.get_name(), shape },
            );
        }
        if !metadata.is_empty() {
            entries.insert(METADATA_KEY, HeaderValue::Metadata(metadata));
        }
        let mut header = vec![0; LENGTH_SIZE];
        serde_json::to_writer(&mut header, &entries).expect("string keys serialize to a Vec");
        header.resize(header.len().next_multiple_of(DATA_ALIGNMENT), b' ');
        let json_size = (header.len() - LENGTH_SIZE) as u64;
        header[..LENGTH_SIZE].copy_from_slice(&json_size.to_le_bytes());
        self.replace_header(header)
    }

    fn replace_header(mut self, header: Vec<u8>) -> Result<Self, PayloadError> {
        let (old_start, new_start) = (self.header.len() as u64, header.len() as u64);
        self.size = (self.size - old_start).saturating_add(new_start);
        if self.size > MAX_BLOB_SIZE {
            return Err(PayloadError::TooLarge { size: self.size, limit: MAX_BLOB_SIZE });
        }
        for Tensor { range, .. } in &mut self.tensors {
            *range = range.start - old_start + new_start..range.end - old_start + new_start;
        }
        self.header = header;
        Ok(self)
    }

    /// Reads the layout of a stored payload, and checks that it is canonical.
    pub fn read(source: &dyn ChunkSource) -> Result<Self, IngestError> {
        let mut buffer = Vec::new();
        let header = Self::read_header(source, read_whole_chunk(source, 0, &mut buffer)?)?;
        Ok(Self::parse(&header, source.get_size())?)
    }

    /// Reads the layout of a model file, whose tensors are in canonical order.
    pub fn read_model(source: &dyn ChunkSource) -> Result<Self, IngestError> {
        let mut buffer = Vec::new();
        let header = Self::read_header(source, read_whole_chunk(source, 0, &mut buffer)?)?;
        let specs = parse_header(&header)?.tensors.into_iter().map(|(spec, _)| spec).collect();
        Ok(Self::new(specs)?.replace_header(header)?)
    }

    /// Reads a payload's header without parsing it, so that a caller can cache [`Self::parse`].
    pub fn read_header(
        source: &dyn ChunkSource,
        first_chunk: &[u8],
    ) -> Result<Vec<u8>, IngestError> {
        let (mut header, mut buffer) = (HeaderBuffer::for_model(), Vec::new());
        for index in 0..count_chunks(source.get_size()) {
            let mut chunk = if index == 0 {
                first_chunk
            } else {
                read_whole_chunk(source, index, &mut buffer)?
            };
            if let Some(bytes) = header.consume_bytes(&mut chunk)? {
                return Ok(bytes);
            }
        }
        Err(header.describe_truncation().into())
    }

    /// Parses the canonical `header` of a payload of `payload_size` bytes.
    pub fn parse(header: &[u8], payload_size: u64) -> Result<Self, PayloadError> {
        Self::parse_with_base(header, payload_size, None)
    }

    /// Like [`Self::parse`], but it stops early if `header` has far more tensors than `base`.
    pub fn parse_with_base(
        header: &[u8],
        payload_size: u64,
        base: Option<&Self>,
    ) -> Result<Self, PayloadError> {
        if header.len() < LENGTH_SIZE {
            return Err(PayloadError::TruncatedHeader { size: header.len() as u64 });
        }
        let file_header = parse_header_with_limit(header, compute_max_tensor_count(base))?;
        file_header.check_file_size(payload_size)?;
        let layout = Self::new(file_header.tensors.into_iter().map(|(spec, _)| spec).collect())?;
        if layout.header == header { Ok(layout) } else { Err(PayloadError::NotCanonical) }
    }

    /// Returns the tensors in data order.
    pub fn get_tensors(&self) -> &[Tensor] {
        &self.tensors
    }

    /// Returns the bytes before the data section: length prefix, JSON text and padding.
    pub fn get_header(&self) -> &[u8] {
        &self.header
    }

    /// Copies the header bytes, if any, that belong in `target`, which starts at file `offset`.
    pub fn copy_header(&self, offset: u64, target: &mut [u8]) {
        let tail = self.header.get(offset as usize..).unwrap_or_default();
        let length = tail.len().min(target.len());
        target[..length].copy_from_slice(&tail[..length]);
    }

    /// Returns the size of the whole file in bytes.
    pub fn get_size(&self) -> u64 {
        self.size
    }

    /// Returns the index in [`Self::get_tensors`] of the tensor called `name`.
    pub fn find_tensor_index(&self, name: &str) -> Option<usize> {
        let position =
            self.indexes_by_name.binary_search_by_key(&name, |&index| &self.tensors[index].name);
        Some(self.indexes_by_name[position.ok()?])
    }

    pub fn find_tensor(&self, name: &str) -> Option<&Tensor> {
        Some(&self.tensors[self.find_tensor_index(name)?])
    }

    /// Returns each tensor that overlaps `range` of the file: its index and the overlap.
    pub fn find_overlaps(&self, range: Range<u64>) -> impl Iterator<Item = (usize, Range<u64>)> {
        let first_index = self.tensors.partition_point(|tensor| tensor.range.end <= range.start);
        (first_index..)
            .zip(&self.tensors[first_index..])
            .take_while(move |(_, tensor)| tensor.range.start < range.end)
            .map(move |(index, tensor)| {
                (index, tensor.range.start.max(range.start)..tensor.range.end.min(range.end))
            })
            .filter(|(_, overlap)| !overlap.is_empty())
    }

    /// Checks a delta's `tensor` against this base, and returns the index of the base's tensor.
    pub fn match_delta_tensor(&self, tensor: &Tensor) -> Result<usize, PayloadError> {
        let Tensor { name, dtype, shape, .. } = tensor;
        let index = self.find_tensor_index(name).ok_or_else(|| PayloadError::UnknownTensor {
            name: name.clone(),
            similar_name: self.find_name_with_other_prefix(name),
        })?;
        let base = &self.tensors[index];
        if *shape != base.shape {
            let (name, shape, base_shape) = (name.clone(), shape.clone(), base.shape.clone());
            return Err(PayloadError::WrongShape { name, shape, base_shape });
        }
        // Ignoring such a tensor would silently discard a quantized delta.
        if dtype.to_float().is_none() && base.dtype.to_float().is_some() {
            let (name, dtype, base_dtype) = (name.clone(), *dtype, base.dtype);
            return Err(PayloadError::IntegerDelta { name, dtype, base_dtype });
        }
        Ok(index)
    }

    /// Wrappers such as DDP and `torch.compile` add prefixes, and `AutoModel` removes one.
    fn find_name_with_other_prefix(&self, name: &str) -> Option<String> {
        let has_suffix = |long: &str, short: &str| {
            long.strip_suffix(short).is_some_and(|rest| rest.ends_with('.'))
        };
        let mut names = self.tensors.iter().map(|tensor| &tensor.name);
        names.find(|other| has_suffix(name, other) || has_suffix(other, name)).cloned()
    }
}
