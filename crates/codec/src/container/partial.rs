//! Reads the sections of a container that is still arriving, from the prefixes of its frames.

use std::{io, sync::Arc};

use mergemesh_tensor::ChunkSource;

use super::{
    Container, Content, Header, IndexEntry, Section, Version,
    index::{MAX_FRAME_PREFIX_SIZE, SECTION_PREFIX_SIZE},
    read_header,
};
use crate::{
    base::create_cache_id,
    error::describe_malformed,
    frame::{Dependency, FRAME_HEADER_SIZE, find_dependency},
};

/// The complete sections at the start of a container. Only the index has authority, so what was
/// derived from these counts only if [`Self::agrees_with`] accepts the whole container.
pub(crate) struct PartialContainer {
    header: Header,
    /// By tensor index.
    sections: Vec<Option<Arc<Section>>>,
    dependency: Dependency,
    /// The count of leading tensors that lack no section.
    complete_count: usize,
    /// The offset of the first prefix that has not been read.
    offset: u64,
    /// The section that `offset` lies in: its frames so far, its offset and its count of frames.
    current: Option<(IndexEntry, u64, usize)>,
}

fn read_array<const N: usize>(
    source: &dyn ChunkSource,
    offset: u64,
) -> io::Result<Option<[u8; N]>> {
    let mut bytes = [0; N];
    if offset + N as u64 > source.get_size() {
        return Ok(None);
    }
    source.read_unverified(offset, &mut bytes).map(|()| Some(bytes))
}

impl PartialContainer {
    /// Returns `None` if `source`, the bytes so far, ends within the header.
    pub fn read(source: &dyn ChunkSource) -> io::Result<Option<Self>> {
        let Some((header, bytes)) = read_header(source)? else { return Ok(None) };
        if header.version == Version::V1 {
            return Err(describe_malformed("format 1 can only be read from its end"));
        }
        Ok(Some(Self {
            sections: vec![None; header.layout.get_tensors().len()],
            header,
            dependency: Dependency::None,
            complete_count: 0,
            offset: bytes.len() as u64,
            current: None,
        }))
    }

    pub fn get_header(&self) -> &Header {
        &self.header
    }

    /// Reads the prefixes that `source` has gained. Returns the count of leading tensors whose
    /// frames are all there.
    pub fn read_sections(&mut self, source: &dyn ChunkSource) -> io::Result<usize> {
        let layout = self.header.layout.clone();
        while let Some(tensor) = layout.get_tensors().get(self.complete_count) {
            if tensor.range.is_empty() || self.sections[self.complete_count].is_some() {
                self.complete_count += 1;
            } else if self.read_section(source)?.is_none() {
                break;
            }
        }
        Ok(self.complete_count)
    }

    /// Returns `None` if the source ends within the next section.
    fn read_section(&mut self, source: &dyn ChunkSource) -> io::Result<Option<()>> {
        let (tensors, version) = (self.header.layout.get_tensors(), self.header.version);
        let (entry, start, frame_count) = match &mut self.current {
            Some(current) => current,
            empty => {
                let Some(prefix) = read_array(source, self.offset)? else { return Ok(None) };
                let (tensor_index, content) = Content::parse_prefix(prefix);
                if !matches!(self.sections.get(tensor_index as usize), Some(None)) {
                    let cause = format!("tensor {tensor_index} is unknown or repeated");
                    return Err(describe_malformed(cause));
                }
                let grid = content.create_grid(&tensors[tensor_index as usize])?;
                let entry = IndexEntry { tensor_index, content, frame_sizes: Vec::new() };
                self.offset += SECTION_PREFIX_SIZE;
                empty.insert((entry, self.offset - SECTION_PREFIX_SIZE, grid.count_frames()))
            }
        };
        while entry.frame_sizes.len() < *frame_count {
            // The index and the trailer follow a frame that is shorter than this.
            const SIZE: usize = MAX_FRAME_PREFIX_SIZE as usize + FRAME_HEADER_SIZE;
            let Some(bytes) = read_array::<SIZE>(source, self.offset)? else { return Ok(None) };
            let size = match version {
                Version::V3 => postcard::from_bytes(&bytes).map_err(describe_malformed)?,
                _ => u32::from_le_bytes(bytes.as_chunks().0[0]),
            };
            let prefix_size = version.get_frame_prefix_size(size);
            if size > 0 {
                let dependency = find_dependency(version, &bytes[prefix_size as usize..]);
                self.dependency = self.dependency.max(dependency);
            }
            self.offset += prefix_size + u64::from(size);
            entry.frame_sizes.push(size);
        }
        if self.offset > source.get_size() {
            return Ok(None);
        }
        let index = entry.tensor_index as usize;
        self.sections[index] =
            Some(Arc::new(Section::new(entry, &tensors[index], *start, version)?));
        self.current = None;
        Ok(Some(()))
    }

    /// Returns a container of which only the complete tensors may be read.
    pub fn create_container(&self) -> Container {
        let (header, sections) = (self.header.clone(), self.sections.clone());
        let (id, dependency) = (create_cache_id(), self.dependency);
        Container { id, header, claimed_hash: None, dependency, sections }
    }

    /// Returns whether `container` decodes the complete tensors to the same bytes.
    pub fn agrees_with(&self, container: &Container) -> bool {
        let mut pairs = self.sections.iter().zip(&container.sections);
        self.header == container.header
            && container.dependency >= self.dependency
            && pairs.all(|(own, other)| own.is_none() || own == other)
    }
}
