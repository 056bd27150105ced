//! Reads a model as the base that a fold makes of it: the same tensors, without the set digest.

use std::{collections::BTreeMap, io, ops::Range};

use mergemesh_codec::compute_payload_hash;
use mergemesh_tensor::{ChunkSource, Layout, chunk::visit_ranges};
use mergemesh_types::{BlobRef, get_chunk_range};

use super::OpenBlob;

/// The tensors of a model or a base, behind the header of `layout`.
pub(crate) struct FoldedModel<'a> {
    reader: &'a dyn ChunkSource,
    layout: Layout,
}

impl<'a> FoldedModel<'a> {
    /// It blocks.
    pub fn new(model: &'a OpenBlob) -> io::Result<Self> {
        let layout = Layout::read_model(model.get_reader()).map_err(io::Error::other)?;
        let layout = layout.with_metadata(&BTreeMap::new()).map_err(io::Error::other)?;
        Ok(Self::with_layout(model.get_reader(), layout))
    }

    pub fn with_layout(reader: &'a dyn ChunkSource, layout: Layout) -> Self {
        Self { reader, layout }
    }

    /// It blocks.
    pub fn compute_blob(&self, thread_count: usize) -> io::Result<BlobRef> {
        Ok(BlobRef { hash: compute_payload_hash(self, thread_count)?, size: self.get_size() })
    }
}

impl ChunkSource for FoldedModel<'_> {
    fn get_size(&self) -> u64 {
        self.layout.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        let Range { start, end } = get_chunk_range(self.get_size(), index);
        let (header, reader) = (self.layout.get_header(), self.reader);
        let data_start = (header.len() as u64).clamp(start, end);
        buffer.clear();
        buffer.extend(header.get(start as usize..data_start as usize).unwrap_or_default());
        // The tensors end both files. An empty range may lie in a longer header.
        let convert_offset =
            |offset: u64| (offset + reader.get_size()).saturating_sub(self.get_size());
        let range = convert_offset(data_start)..convert_offset(end);
        // The model's chunks are verified, since nothing else vouches for a new base.
        visit_ranges(reader, [((), range)], &mut Vec::new(), |(), _, piece| {
            buffer.extend_from_slice(piece);
            io::Result::Ok(())
        })?;
        Ok(buffer)
    }
}
