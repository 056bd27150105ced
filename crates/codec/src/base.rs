//! The model that a checkpoint's difference refers to.

use std::{
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::{
    ChunkSource, Dtype, FloatDtype, IngestError, Layout, Tensor, chunk::visit_ranges,
};
use mergemesh_types::{CHUNK_SIZE, Hash, get_chunk_range};

use crate::error::BaseError;

/// Returns a positive number that no other call returns. It names an open file in a thread's caches.
pub(crate) fn create_cache_id() -> u64 {
    static NEXT_ID: AtomicU64 = AtomicU64::new(1);
    NEXT_ID.fetch_add(1, Ordering::Relaxed)
}

pub struct Base {
    id: u64,
    hash: Hash,
    layout: Arc<Layout>,
    source: Option<Arc<dyn ChunkSource>>,
    is_verified: bool,
}

impl Base {
    /// `source` has the canonical bytes of the payload with `hash`.
    pub fn open(hash: Hash, source: Arc<dyn ChunkSource>) -> Result<Arc<Self>, IngestError> {
        Ok(Self::new(hash, Arc::new(Layout::read(&*source)?), source))
    }

    /// Like [`Self::open`], for a caller that has parsed the `layout` of `source`.
    pub fn new(hash: Hash, layout: Arc<Layout>, source: Arc<dyn ChunkSource>) -> Arc<Self> {
        Arc::new(Self {
            id: create_cache_id(),
            hash,
            layout,
            source: Some(source),
            is_verified: false,
        })
    }

    /// Returns a base that a container names, but of which no tensor is a difference.
    pub fn without_elements(hash: Hash, layout: Arc<Layout>) -> Arc<Self> {
        Arc::new(Self { id: create_cache_id(), hash, layout, source: None, is_verified: false })
    }

    /// Returns a base whose reads fail if their chunks are damaged. An encoder whose output is stored needs
    /// it, since a difference from a damaged base decodes only until that base is repaired.
    pub fn with_verified_reads(&self) -> Arc<Self> {
        let (layout, source) = (self.layout.clone(), self.source.clone());
        Arc::new(Self { id: create_cache_id(), hash: self.hash, layout, source, is_verified: true })
    }

    pub fn has_elements(&self) -> bool {
        self.source.is_some()
    }

    pub fn get_hash(&self) -> Hash {
        self.hash
    }

    pub fn get_layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    /// Returns the tensor of which a delta's `tensor` can be a difference.
    pub(crate) fn find_tensor(&self, tensor: &Tensor) -> Option<BaseTensor<'_>> {
        let Tensor { dtype, shape, range, .. } = self.layout.find_tensor(&tensor.name)?;
        let dtype = dtype.to_float().filter(|_| tensor.dtype == Dtype::F32)?;
        let source = self.source.as_deref()?;
        let base =
            BaseTensor { base: self, source, dtype, offset: range.start, is_verified: false };
        (*shape == tensor.shape).then_some(base)
    }
}

/// Little-endian elements of a float tensor.
#[derive(Clone, Copy)]
pub(crate) struct Floats<'a> {
    pub dtype: FloatDtype,
    pub bytes: &'a [u8],
}

/// The bytes that were last read from a base, so that the next payload need not read them again.
#[derive(Default)]
pub(crate) struct BaseBuffer {
    /// The base's id, and the range of its bytes.
    key: Option<(u64, Range<u64>)>,
    bytes: AlignedBuffer,
    last_chunk: VerifiedChunk,
}

/// A chunk that consecutive frames share.
#[derive(Default)]
struct VerifiedChunk {
    /// The base's id, and the chunk's index.
    key: Option<(u64, u32)>,
    bytes: Vec<u8>,
}

impl VerifiedChunk {
    /// Like [`read_verified`], but reads no chunk of `tensor`'s base twice in a row.
    fn read_range(
        &mut self,
        tensor: &BaseTensor,
        mut offset: u64,
        mut target: &mut [u8],
    ) -> io::Result<()> {
        while !target.is_empty() {
            let (index, start) =
                ((offset / CHUNK_SIZE as u64) as u32, offset as usize % CHUNK_SIZE);
            let key = Some((tensor.base.id, index));
            if self.key.take() != key {
                let range = get_chunk_range(tensor.source.get_size(), index);
                self.bytes.resize((range.end - range.start) as usize, 0);
                read_verified(tensor.source, range.start, &mut self.bytes)?;
            }
            self.key = key;
            let piece =
                target.split_off_mut(..target.len().min(CHUNK_SIZE - start)).unwrap_or_default();
            let bytes = self.bytes.get(start..start + piece.len());
            piece.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
            offset += piece.len() as u64;
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub(crate) struct BaseTensor<'a> {
    base: &'a Base,
    source: &'a dyn ChunkSource,
    dtype: FloatDtype,
    offset: u64,
    is_verified: bool,
}

impl BaseTensor<'_> {
    pub fn get_hash(&self) -> Hash {
        self.base.hash
    }

    fn get_byte_range(&self, elements: &Range<u64>) -> Range<u64> {
        let size = self.dtype.get_size() as u64;
        self.offset + elements.start * size..self.offset + elements.end * size
    }

    fn describe_error(&self, cause: io::Error) -> io::Error {
        io::Error::new(cause.kind(), BaseError { hash: self.base.hash, cause })
    }

    /// A decoder verifies the result by its frame's checksum. See [`Base::with_verified_reads`] for an encoder.
    pub fn read_elements<'a>(
        &self,
        elements: &Range<u64>,
        buffer: &'a mut BaseBuffer,
    ) -> io::Result<Floats<'a>> {
        let range = self.get_byte_range(elements);
        let bytes = buffer.bytes.ensure_length((range.end - range.start) as usize);
        let key = Some((self.base.id, range.clone()));
        let is_cached = buffer.key.take() == key;
        let result = match self.is_verified {
            true => read_verified(self.source, range.start, bytes),
            false if is_cached => Ok(()),
            false if self.base.is_verified => {
                buffer.last_chunk.read_range(self, range.start, bytes)
            }
            false => self.source.read_unverified(range.start, bytes),
        };
        result.map_err(|error| self.describe_error(error))?;
        buffer.key = key;
        Ok(Floats { dtype: self.dtype, bytes })
    }

    /// Returns a tensor whose reads fail if their chunks are damaged.
    pub fn with_verified_reads(self) -> Self {
        Self { is_verified: true, ..self }
    }
}

/// Fills `target` with the bytes from `offset` on, and fails if their chunks are damaged.
pub(crate) fn read_verified(
    source: &dyn ChunkSource,
    offset: u64,
    target: &mut [u8],
) -> io::Result<()> {
    let range = offset..offset + target.len() as u64;
    visit_ranges(source, [((), range)], &mut Vec::new(), |(), offset, piece| {
        target[offset as usize..][..piece.len()].copy_from_slice(piece);
        Ok(())
    })
}
