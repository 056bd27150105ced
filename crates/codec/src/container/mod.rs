//! An encoded payload: a header, frames, their index, and a trailer. The writer needs to know
//! neither the size nor the payload hash before the end.

mod writer;

use std::{io, ops::Range, sync::Arc};

use mergemesh_tensor::{
    ChunkSource, Dtype, IngestError, Layout, MAX_HEADER_SIZE, PayloadError, Tensor,
    chunk::visit_ranges,
};
use mergemesh_types::{BlobRef, Hash};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

pub(crate) use self::writer::ContainerWriter;
use crate::{
    FRAME_LENGTH,
    error::{add_context, classify_error, describe_malformed},
    fields::Input,
    frame::{FRAME_HEADER_SIZE, FrameGrid},
    low_rank::{MAX_FACTOR_COUNT, MAX_RANK, count_factor_elements},
};

/// The media type of an encoded upload.
pub const CONTENT_TYPE: &str = "application/vnd.mergemesh.payload";
/// The count of bytes that [`is_encoded`] needs.
pub const MAGIC_SIZE: usize = 8;

/// As a safetensors file's header length, this is far past the limit.
const MAGIC: [u8; MAGIC_SIZE] = *b"\x89MMESH\r\n";
const VERSION: u32 = 1;
/// The magic, the version, the canonical header's size, the canonical size and the base's hash.
const PREFIX_SIZE: usize = 56;
/// The payload hash, the index's size, a checksum and the magic.
const TRAILER_SIZE: usize = 56;
/// Bounds the index's bytes for a section without its frames, for a frame, and for the rest.
const MAX_INDEX_SIZES: [u64; 3] = [24, 3, 8];

/// Returns whether the bytes that start with `prefix` are an encoded payload.
pub fn is_encoded(prefix: &[u8]) -> bool {
    prefix.starts_with(&MAGIC)
}

fn count_max_frames(layout: &Layout) -> u64 {
    layout.get_tensors().iter().map(|tensor| tensor.count_elements() / FRAME_LENGTH + 2).sum()
}

fn compute_max_index_size(layout: &Layout) -> u64 {
    let [section_size, frame_size, other_size] = MAX_INDEX_SIZES;
    layout.get_tensors().len() as u64 * section_size
        + count_max_frames(layout) * frame_size
        + other_size
}

/// Returns a size that no encoding of a payload with `layout` exceeds.
pub fn compute_max_size(layout: &Layout) -> u64 {
    let frame_header_size = count_max_frames(layout) * FRAME_HEADER_SIZE as u64;
    let fixed_size = (PREFIX_SIZE + TRAILER_SIZE) as u64;
    layout.get_size() + frame_header_size + compute_max_index_size(layout) + fixed_size
}

/// Covers the metadata, so that no bit of a container is unchecked.
fn compute_checksum(header: &[u8], index_and_trailer: &[u8]) -> [u8; 8] {
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(header), index_and_trailer).to_le_bytes()
}

/// What the first bytes of an encoded payload say.
#[derive(Clone, Debug)]
pub struct Header {
    /// Of the canonical form.
    pub layout: Arc<Layout>,
    /// The base that the encoder had. [`Container::get_base_hash`] says whether it was used.
    pub base_hash: Option<Hash>,
}

impl Header {
    /// Returns the size of the header that starts with `prefix`, or `None` if that is too short.
    pub fn parse_size(prefix: &[u8]) -> Result<Option<usize>, PayloadError> {
        let Some(prefix) = prefix.first_chunk::<16>() else { return Ok(None) };
        let [version, size] = [2, 3].map(|index| u32::from_le_bytes(prefix.as_chunks().0[index]));
        let cause = if !is_encoded(prefix) {
            "it does not start with the magic number".to_owned()
        } else if version != VERSION {
            format!("its format version is {version}; this program reads version {VERSION}")
        } else if u64::from(size) > MAX_HEADER_SIZE + 8 {
            return Err(PayloadError::HeaderTooLarge { size: size.into() });
        } else {
            return Ok(Some(PREFIX_SIZE + size as usize));
        };
        Err(PayloadError::MalformedEncoding(cause))
    }

    /// Parses the first bytes of an encoded payload, or returns `None` if it needs more of them.
    pub fn parse_prefix(prefix: &[u8]) -> Result<Option<Self>, PayloadError> {
        let Some(header) = Self::parse_size(prefix)?.and_then(|size| prefix.get(..size)) else {
            return Ok(None);
        };
        let canonical_size = u64::from_le_bytes(header.as_chunks().0[2]);
        let base_hash = Hash(header[24..].as_chunks().0[0]);
        Ok(Some(Self {
            layout: Arc::new(Layout::parse(&header[PREFIX_SIZE..], canonical_size)?),
            base_hash: (base_hash != Hash::default()).then_some(base_hash),
        }))
    }

    fn serialize_header(&self) -> Vec<u8> {
        let canonical_header = self.layout.get_header();
        let fields: [&[u8]; _] = [
            &MAGIC,
            &VERSION.to_le_bytes(),
            &(canonical_header.len() as u32).to_le_bytes(),
            &self.layout.get_size().to_le_bytes(),
            &self.base_hash.unwrap_or_default().0,
            canonical_header,
        ];
        fields.concat()
    }
}

/// What the frames of one tensor hold.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Content {
    /// The tensor's elements. The first frame is shorter by `phase`.
    Elements { phase: u16 },
    /// The F32 elements of the left factor, then those of the right one.
    Factors { rank: u32, scale: f64 },
}

impl Content {
    pub fn create_grid(self, tensor: &Tensor) -> io::Result<FrameGrid> {
        match self {
            Self::Elements { phase } if u64::from(phase) < FRAME_LENGTH => {
                Ok(FrameGrid { element_count: tensor.count_elements(), phase: phase.into() })
            }
            Self::Elements { phase } => {
                Err(describe_malformed(format!("phase {phase} is not below {FRAME_LENGTH}")))
            }
            Self::Factors { scale, .. } if !scale.is_finite() => {
                Err(describe_malformed(format!("the scale of its factors is {scale}")))
            }
            Self::Factors { rank, .. } => match count_factor_elements(tensor, rank as usize) {
                Some(element_count) => Ok(FrameGrid { element_count, phase: 0 }),
                None => Err(describe_malformed(format!(
                    "rank {rank} is invalid for {} of shape {:?}: factors need an {} matrix with \
                     more elements than they have, a rank from 1 to {MAX_RANK}, and at most \
                     {MAX_FACTOR_COUNT} elements",
                    tensor.dtype,
                    tensor.shape,
                    Dtype::F32
                ))),
            },
        }
    }
}

#[derive(Serialize, Deserialize)]
struct IndexEntry {
    tensor_index: u32,
    content: Content,
    frame_sizes: Vec<u32>,
}

#[derive(Default, Serialize, Deserialize)]
struct Index {
    needs_base: bool,
    /// One for each tensor that has elements, in the order of their frames.
    entries: Vec<IndexEntry>,
}

/// The frames of one tensor.
#[derive(Debug)]
pub(crate) struct Section {
    pub content: Content,
    pub grid: FrameGrid,
    /// Where each frame starts, and the last one ends.
    offsets: Vec<u64>,
}

impl Section {
    fn new(entry: &IndexEntry, tensor: &Tensor, start: u64) -> io::Result<Self> {
        let (content, grid) = (entry.content, entry.content.create_grid(tensor)?);
        let (count, expected_count) = (entry.frame_sizes.len(), grid.count_frames());
        if count != expected_count {
            return Err(describe_malformed(format!("it has {count} frames, not {expected_count}")));
        }
        let mut offsets = vec![start];
        for (index, &size) in entry.frame_sizes.iter().enumerate() {
            let (elements, min_size) = (grid.get_elements(index), FRAME_HEADER_SIZE as u64);
            let sizes = min_size
                ..=min_size + (elements.end - elements.start) * tensor.dtype.get_size() as u64;
            if !sizes.contains(&size.into()) {
                let cause = format!("frame {index} has {size} bytes; the range is {sizes:?}");
                return Err(describe_malformed(cause));
            }
            offsets.push(offsets[index] + u64::from(size));
        }
        Ok(Self { content, grid, offsets })
    }

    pub fn get_frame_range(&self, frame_index: usize) -> Range<u64> {
        self.offsets[frame_index]..self.offsets[frame_index + 1]
    }
}

/// The checked metadata of an encoded payload. Its memory is bounded by the stored size.
#[derive(Debug)]
pub struct Container {
    layout: Arc<Layout>,
    payload_hash: Hash,
    base_hash: Option<Hash>,
    /// By tensor index. A tensor without elements has none.
    sections: Vec<Option<Section>>,
}

fn read_range(source: &dyn ChunkSource, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    visit_ranges(source, [((), range)], &mut Vec::new(), |(), _, piece| {
        bytes.extend_from_slice(piece);
        io::Result::Ok(())
    })?;
    Ok(bytes)
}

impl Container {
    /// Reads the header, the index and the trailer, and no frame.
    pub fn read(source: &dyn ChunkSource) -> Result<Self, IngestError> {
        Self::read_metadata(source).map_err(classify_error)
    }

    fn read_metadata(source: &dyn ChunkSource) -> io::Result<Self> {
        let size = source.get_size();
        let describe_truncation = || {
            describe_malformed(format!("it is truncated: its {size} bytes end without a trailer"))
        };
        let prefix = read_range(source, 0..size.min(PREFIX_SIZE as u64))?;
        let header_size = Header::parse_size(&prefix).map_err(io::Error::other)?;
        let header_size = header_size.ok_or_else(describe_truncation)? as u64;
        let body_size = size.checked_sub(header_size + TRAILER_SIZE as u64);
        let body_size = body_size.ok_or_else(describe_truncation)?;
        let header_bytes = read_range(source, 0..header_size)?;
        let header = Header::parse_prefix(&header_bytes).map_err(io::Error::other)?;
        let Header { layout, base_hash } = header.ok_or_else(describe_truncation)?;

        let trailer = read_range(source, size - TRAILER_SIZE as u64..size)?;
        let mut fields = Input(&trailer);
        let (payload_hash, index_size) =
            (Hash(fields.read_array()?), u64::from_le_bytes(fields.read_array()?));
        let checksum = fields.read_array()?;
        if fields.0 != MAGIC {
            return Err(describe_truncation());
        }
        let limit = body_size.min(compute_max_index_size(&layout));
        if index_size > limit {
            let cause = format!("its index has {index_size} bytes; the limit is {limit}");
            return Err(describe_malformed(cause));
        }
        let frames = header_size..header_size + body_size - index_size;
        let checked_bytes = read_range(source, frames.end..size - 16)?;
        if checksum != compute_checksum(&header_bytes, &checked_bytes) {
            return Err(describe_malformed("the checksum of its header and index does not match"));
        }
        let index: Index = postcard::from_bytes(&checked_bytes[..index_size as usize])
            .map_err(|cause| describe_malformed(format!("its index does not parse: {cause}")))?;
        if index.needs_base && base_hash.is_none() {
            return Err(describe_malformed("it needs a base, but names none"));
        }
        let sections = create_sections(&layout, &index.entries, frames)?;
        Ok(Self {
            layout,
            payload_hash,
            base_hash: base_hash.filter(|_| index.needs_base),
            sections,
        })
    }

    /// Returns the layout of the canonical form.
    pub fn get_layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    /// Returns the payload that this claims to encode. [`crate::Decoder::verify_payload`] checks it.
    pub fn get_payload(&self) -> BlobRef {
        BlobRef { hash: self.payload_hash, size: self.layout.get_size() }
    }

    /// Returns the base that decoding needs, if any.
    pub fn get_base_hash(&self) -> Option<Hash> {
        self.base_hash
    }

    pub(crate) fn get_section(&self, tensor_index: usize) -> Option<&Section> {
        self.sections.get(tensor_index)?.as_ref()
    }
}

/// Fails unless `entries` describe each tensor of `layout` once, and exactly the bytes of `frames`.
fn create_sections(
    layout: &Layout,
    entries: &[IndexEntry],
    frames: Range<u64>,
) -> io::Result<Vec<Option<Section>>> {
    let (tensors, mut offset) = (layout.get_tensors(), frames.start);
    let mut sections: Vec<Option<Section>> = tensors.iter().map(|_| None).collect();
    for entry in entries {
        let index = entry.tensor_index as usize;
        let tensor =
            tensors.get(index).filter(|t| !t.range.is_empty() && sections[index].is_none());
        let tensor = tensor.ok_or_else(|| {
            describe_malformed(format!("tensor {index} of its index is unknown, empty or repeated"))
        })?;
        let section = Section::new(entry, tensor, offset)
            .map_err(|error| add_context(error, &format!("tensor {:?}", tensor.name)))?;
        offset = section.offsets[section.offsets.len() - 1];
        sections[index] = Some(section);
    }
    let mut pairs = tensors.iter().zip(&sections);
    if let Some((tensor, _)) = pairs.find(|(t, section)| !t.range.is_empty() && section.is_none()) {
        return Err(describe_malformed(format!("its index lacks tensor {:?}", tensor.name)));
    }
    if offset != frames.end {
        let cause =
            format!("its frames end at offset {}, and by its index at {offset}", frames.end);
        return Err(describe_malformed(cause));
    }
    Ok(sections)
}
