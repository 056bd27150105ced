//! An encoded payload: a header, frames, their index, and a trailer. The writer needs to know
//! neither the size nor the payload hash, and a reader can start before the end.

mod header;
mod index;
mod partial;
mod writer;

use std::{io, ops::Range, sync::Arc};

use mergemesh_tensor::{ChunkSource, IngestError, Layout, chunk::visit_ranges};
use mergemesh_types::{BlobRef, Hash};
use twox_hash::XxHash3_64;

pub use self::header::{Header, MAGIC_SIZE, is_encoded};
pub(crate) use self::{
    header::Version,
    index::{Content, Section},
    partial::PartialContainer,
    writer::ContainerWriter,
};
use self::{
    header::{MAGIC, PREFIX_SIZES},
    index::{Index, IndexEntry, MAX_FRAME_PREFIX_SIZE, SECTION_PREFIX_SIZE, create_sections},
};
use crate::{
    FRAME_LENGTH,
    base::create_cache_id,
    error::{classify_error, describe_malformed},
    fields::Input,
    frame::{Dependency, FRAME_HEADER_SIZE},
};

/// The media type of an encoded upload.
pub const CONTENT_TYPE: &str = "application/vnd.mergemesh.payload";
/// The claimed payload hash, the index's size, a checksum and the magic.
const TRAILER_SIZE: usize = 56;
/// Bounds the index's bytes for a section without its frames, for a frame, and for the rest.
const MAX_INDEX_SIZES: [u64; 3] = [24, 3, 8];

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
    let frame_header_size =
        count_max_frames(layout) * (MAX_FRAME_PREFIX_SIZE + FRAME_HEADER_SIZE as u64);
    let fixed_size = (PREFIX_SIZES[2] + TRAILER_SIZE) as u64
        + layout.get_tensors().len() as u64 * SECTION_PREFIX_SIZE;
    layout.get_size() + frame_header_size + compute_max_index_size(layout) + fixed_size
}

/// Covers the metadata, so that no bit of a container is unchecked.
fn compute_checksum(header: &[u8], index_and_trailer: &[u8]) -> [u8; 8] {
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(header), index_and_trailer).to_le_bytes()
}

/// The checked metadata of an encoded payload. Its memory is bounded by the stored size.
#[derive(Debug)]
pub struct Container {
    pub(crate) id: u64,
    header: Header,
    claimed_hash: Option<Hash>,
    dependency: Dependency,
    /// By tensor index. A tensor without elements has none.
    sections: Vec<Option<Arc<Section>>>,
}

fn read_range(source: &dyn ChunkSource, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    visit_ranges(source, [((), range)], &mut Vec::new(), |(), _, piece| {
        bytes.extend_from_slice(piece);
        io::Result::Ok(())
    })?;
    Ok(bytes)
}

/// Returns the header and its bytes, unless `source` ends within them.
fn read_header(source: &dyn ChunkSource) -> io::Result<Option<(Header, Vec<u8>)>> {
    let prefix = read_range(source, 0..source.get_size().min(PREFIX_SIZES[0] as u64))?;
    let size = Header::parse_size(&prefix).map_err(io::Error::other)?;
    let Some(size) = size.filter(|size| *size as u64 <= source.get_size()) else { return Ok(None) };
    let bytes = read_range(source, 0..size as u64)?;
    Ok(Header::parse_prefix(&bytes).map_err(io::Error::other)?.map(|header| (header, bytes)))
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
        let (header, header_bytes) = read_header(source)?.ok_or_else(describe_truncation)?;
        let header_size = header_bytes.len() as u64;
        let body_size = size.checked_sub(header_size + TRAILER_SIZE as u64);
        let body_size = body_size.ok_or_else(describe_truncation)?;

        let trailer = read_range(source, size - TRAILER_SIZE as u64..size)?;
        let mut fields = Input(&trailer);
        let (payload_hash, index_size) =
            (Hash(fields.read_array()?), u64::from_le_bytes(fields.read_array()?));
        let checksum = fields.read_array()?;
        if fields.0 != MAGIC {
            return Err(describe_truncation());
        }
        let limit = body_size.min(compute_max_index_size(&header.layout));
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
        if index.dependency >= Dependency::Base && header.base_hash.is_none() {
            return Err(describe_malformed("it needs a base, but names none"));
        }
        if index.dependency == Dependency::Reference && header.reference.is_none() {
            return Err(describe_malformed("it needs a reference payload, but names none"));
        }
        let sections = create_sections(&header, &index.entries, frames)?;
        let claimed_hash = (payload_hash != Hash::default()).then_some(payload_hash);
        let (id, dependency) = (create_cache_id(), index.dependency);
        Ok(Self { id, header, claimed_hash, dependency, sections })
    }

    pub fn get_header(&self) -> &Header {
        &self.header
    }

    /// Returns the layout of the canonical form.
    pub fn get_layout(&self) -> &Arc<Layout> {
        &self.header.layout
    }

    /// Returns the payload hash that the writer gave, if any. [`crate::Decoder::verify_payload`]
    /// checks it.
    pub fn get_claimed_hash(&self) -> Option<Hash> {
        self.claimed_hash
    }

    /// Returns the base that decoding needs, if any.
    pub fn get_base_hash(&self) -> Option<Hash> {
        self.header.base_hash.filter(|_| self.dependency >= Dependency::Base)
    }

    /// Returns the reference payload that decoding needs, if any. It then needs the base too.
    pub fn get_reference(&self) -> Option<BlobRef> {
        self.header.reference.filter(|_| self.dependency == Dependency::Reference)
    }

    pub(crate) fn get_section(&self, tensor_index: usize) -> Option<&Section> {
        self.sections.get(tensor_index)?.as_deref()
    }
}
