use std::io::{self, Write};

use mergemesh_types::Hash;

use super::{Content, Header, Index, IndexEntry, MAGIC, Version, compute_checksum};
use crate::frame::Dependency;

/// Writes a container in one pass. Tensors may come in any order, each with its frames in order.
pub(crate) struct ContainerWriter<W> {
    output: W,
    header: Vec<u8>,
    version: Version,
    index: Index,
}

impl<W: Write> ContainerWriter<W> {
    pub fn new(header: &Header, mut output: W) -> io::Result<Self> {
        let (version, header) = (header.version, header.serialize_header());
        output.write_all(&header)?;
        Ok(Self { output, header, version, index: Index::default() })
    }

    pub fn get_output(&mut self) -> &mut W {
        &mut self.output
    }

    /// Appends `bytes`, which are the tensor's next frames of `frame_sizes`.
    pub fn write_frames(
        &mut self,
        (tensor_index, content): (usize, Content),
        frame_sizes: &[u32],
        mut bytes: &[u8],
        dependency: Dependency,
    ) -> io::Result<()> {
        let (tensor_index, entries) = (tensor_index as u32, &mut self.index.entries);
        match entries.last_mut().filter(|entry| entry.tensor_index == tensor_index) {
            Some(entry) => entry.frame_sizes.extend(frame_sizes),
            None => {
                self.output.write_all(&content.create_prefix(tensor_index))?;
                entries.push(IndexEntry { tensor_index, content, frame_sizes: frame_sizes.into() })
            }
        }
        self.index.dependency = self.index.dependency.max(dependency);
        frame_sizes.iter().try_for_each(|size| {
            let mut prefix = size.to_le_bytes();
            self.output.write_all(match self.version {
                Version::V3 => postcard::to_slice(size, &mut prefix).map_err(io::Error::other)?,
                _ => &prefix,
            })?;
            self.output.write_all(
                bytes.split_off(..*size as usize).expect("the sizes are those of the bytes"),
            )
        })
    }

    pub fn finish(mut self, claimed_hash: Option<Hash>) -> io::Result<W> {
        let mut bytes = postcard::to_stdvec(&self.index).map_err(io::Error::other)?;
        let index_size = bytes.len() as u64;
        bytes.extend(claimed_hash.unwrap_or_default().0);
        bytes.extend(index_size.to_le_bytes());
        bytes.extend(compute_checksum(&self.header, &bytes));
        bytes.extend(MAGIC);
        self.output.write_all(&bytes)?;
        Ok(self.output)
    }
}
