//! Reads safetensors files on disk as one canonical payload, without copying them.

use std::{
    fs::File,
    io::{self, BufRead, BufReader},
    os::unix::fs::FileExt,
    path::Path,
};

use mergemesh_types::get_chunk_range;

use crate::{
    ChunkSource, IngestError, Layout,
    header::{FileHeader, HeaderBuffer, parse_header},
};

/// The canonical form of a checkpoint: one safetensors file, or its shards in any order. Headers
/// and file sizes are validated; to validate elements, feed the chunks to an [`crate::Ingest`].
#[derive(Debug)]
pub struct CheckpointReader {
    layout: Layout,
    shards: Vec<File>,
    /// The shard index and file offset of each tensor of `layout`.
    locations: Vec<(usize, u64)>,
}

impl CheckpointReader {
    pub fn open(shard_paths: &[impl AsRef<Path>]) -> Result<Self, IngestError> {
        let shards = shard_paths.iter().map(File::open).collect::<io::Result<Vec<_>>>()?;
        let headers = shards.iter().map(read_file_header).collect::<Result<Vec<_>, _>>()?;
        let tensors = headers.iter().flat_map(|header| &header.tensors);
        let layout = Layout::new(tensors.map(|(spec, _)| spec.clone()).collect())?;
        let mut locations = vec![(0, 0); layout.get_tensors().len()];
        for (shard_index, header) in headers.iter().enumerate() {
            for (spec, range) in &header.tensors {
                let index =
                    layout.find_tensor_index(&spec.name).expect("the layout has every spec");
                locations[index] = (shard_index, range.start);
            }
        }
        Ok(Self { layout, shards, locations })
    }

    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    /// Fills `target` from byte `offset` of the tensor at `tensor_index` in the layout.
    pub fn read_tensor_bytes(
        &self,
        tensor_index: usize,
        offset: u64,
        target: &mut [u8],
    ) -> io::Result<()> {
        let (shard_index, file_offset) = self.locations[tensor_index];
        self.shards[shard_index].read_exact_at(target, file_offset + offset)
    }
}

fn read_file_header(file: &File) -> Result<FileHeader, IngestError> {
    let metadata = file.metadata()?;
    if !metadata.is_file() {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "not a regular file").into());
    }
    let (mut reader, mut buffer) = (BufReader::new(file), HeaderBuffer::default());
    loop {
        let mut piece = reader.fill_buf()?;
        let piece_size = piece.len();
        if piece_size == 0 {
            return Err(buffer.describe_truncation().into());
        }
        if let Some(bytes) = buffer.feed(&mut piece)? {
            let header = parse_header(&bytes)?;
            header.check_file_size(metadata.len())?;
            return Ok(header);
        }
        reader.consume(piece_size);
    }
}

impl ChunkSource for CheckpointReader {
    fn get_size(&self) -> u64 {
        self.layout.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        let range = get_chunk_range(self.get_size(), index);
        buffer.resize((range.end - range.start) as usize, 0);
        self.layout.copy_header(range.start, buffer);
        for (tensor_index, overlap) in self.layout.find_overlaps(range.clone()) {
            let skipped_size = overlap.start - self.layout.get_tensors()[tensor_index].range.start;
            let target =
                (overlap.start - range.start) as usize..(overlap.end - range.start) as usize;
            self.read_tensor_bytes(tensor_index, skipped_size, &mut buffer[target])?;
        }
        Ok(buffer)
    }
}
