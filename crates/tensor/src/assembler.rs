//! Turns writes at arbitrary offsets into whole, hashed chunks with bounded memory.

use std::{collections::BTreeMap, fs::File, io, os::unix::fs::FileExt, path::PathBuf};

use mergemesh_types::{BlobRef, CHUNK_SIZE, Hash, count_chunks, get_chunk_range};

use crate::chunk::{ChunkSink, combine_chunk_hashes, hash_chunk};

/// Bounds the memory of incomplete chunks to 8 MiB. Input in canonical order needs one buffer.
const MAX_BUFFER_COUNT: usize = 32;

/// Scratch storage for incomplete chunks. Offsets are those of the blob, and a chunk is never
/// spilled after it is complete, so the blob's own destination file can serve as the store.
pub trait SpillStore: Send {
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Fills `bytes` from a range that was written before.
    fn read_at(&mut self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
}

impl SpillStore for File {
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn read_at(&mut self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(bytes, offset)
    }
}

impl SpillStore for Vec<u8> {
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let end = offset as usize + bytes.len();
        self.resize(self.len().max(end), 0);
        self[offset as usize..end].copy_from_slice(bytes);
        Ok(())
    }

    fn read_at(&mut self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let stored = self.get(offset as usize..offset as usize + bytes.len());
        bytes.copy_from_slice(stored.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }
}

/// An unnamed sparse file that is created on first use and leaves nothing behind after a crash.
pub struct TemporarySpill {
    directory: PathBuf,
    file: Option<File>,
}

impl TemporarySpill {
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into(), file: None }
    }

    fn open_file(&mut self) -> io::Result<&mut File> {
        let file = self.file.take().map_or_else(|| tempfile::tempfile_in(&self.directory), Ok)?;
        Ok(self.file.insert(file))
    }
}

impl SpillStore for TemporarySpill {
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.open_file()?.write_all_at(bytes, offset)
    }

    fn read_at(&mut self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.open_file()?.read_exact_at(bytes, offset)
    }
}

/// Assembles one blob from writes that cover each byte exactly once. A write that holds a whole
/// chunk reaches the sink without a copy; other bytes are copied once.
pub struct ChunkAssembler<S> {
    size: u64,
    spill: S,
    /// The count of bytes received for each incomplete chunk.
    filled_sizes: BTreeMap<u32, usize>,
    /// The incomplete chunks in memory, least recently written first. The others are in `spill`.
    buffers: Vec<(u32, Vec<u8>)>,
    spare_buffer: Vec<u8>,
    chunk_hashes: Vec<Option<Hash>>,
}

impl<S: SpillStore> ChunkAssembler<S> {
    pub fn new(size: u64, spill: S) -> Self {
        Self {
            size,
            spill,
            filled_sizes: BTreeMap::new(),
            buffers: Vec::new(),
            spare_buffer: Vec::new(),
            chunk_hashes: vec![None; count_chunks(size) as usize],
        }
    }

    /// Writes `bytes` at `offset`, and passes each chunk that this completes to `sink`.
    pub fn write_at(
        &mut self,
        mut offset: u64,
        mut bytes: &[u8],
        sink: &dyn ChunkSink,
    ) -> io::Result<()> {
        if offset.saturating_add(bytes.len() as u64) > self.size {
            let message = format!("a write at offset {offset} exceeds the blob size {}", self.size);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        while !bytes.is_empty() {
            let start = (offset % CHUNK_SIZE as u64) as usize;
            let (piece, rest) = bytes.split_at(bytes.len().min(CHUNK_SIZE - start));
            self.write_piece((offset / CHUNK_SIZE as u64) as u32, start, piece, sink)?;
            offset += piece.len() as u64;
            bytes = rest;
        }
        Ok(())
    }

    /// Returns the blob's reference and chunk hashes, or an error if a chunk is incomplete.
    pub fn finish(self) -> io::Result<(BlobRef, Vec<Hash>)> {
        let chunk_hashes: Option<Vec<Hash>> = self.chunk_hashes.into_iter().collect();
        let chunk_hashes = chunk_hashes.ok_or_else(|| {
            io::Error::new(io::ErrorKind::UnexpectedEof, "the blob has an incomplete chunk")
        })?;
        Ok((BlobRef { hash: combine_chunk_hashes(&chunk_hashes), size: self.size }, chunk_hashes))
    }

    fn write_piece(
        &mut self,
        index: u32,
        start: usize,
        piece: &[u8],
        sink: &dyn ChunkSink,
    ) -> io::Result<()> {
        let range = get_chunk_range(self.size, index);
        let chunk_size = (range.end - range.start) as usize;
        if piece.len() == chunk_size {
            return self.emit_chunk(index, piece, sink);
        }
        let previous_size = self.filled_sizes.remove(&index).unwrap_or(0);
        let is_complete = previous_size + piece.len() == chunk_size;
        if !is_complete {
            self.filled_sizes.insert(index, previous_size + piece.len());
        }
        let mut buffer = match self.buffers.iter().rposition(|(other, _)| *other == index) {
            Some(position) => self.buffers.remove(position).1,
            None if previous_size == 0 => self.take_buffer(chunk_size)?,
            None if is_complete => {
                let mut buffer = self.take_buffer(chunk_size)?;
                self.spill.read_at(range.start, &mut buffer)?;
                buffer
            }
            None => return self.spill.write_at(range.start + start as u64, piece),
        };
        buffer[start..][..piece.len()].copy_from_slice(piece);
        if is_complete {
            self.emit_chunk(index, &buffer, sink)?;
            self.spare_buffer = buffer;
        } else {
            self.buffers.push((index, buffer));
        }
        Ok(())
    }

    /// Returns a buffer of `size` bytes. A chunk is evicted at most once, which keeps spill traffic
    /// linear in the blob's size for every tensor order.
    fn take_buffer(&mut self, size: usize) -> io::Result<Vec<u8>> {
        let mut buffer = if self.buffers.len() < MAX_BUFFER_COUNT {
            std::mem::take(&mut self.spare_buffer)
        } else {
            let (index, buffer) = self.buffers.remove(0);
            self.spill.write_at(get_chunk_range(self.size, index).start, &buffer)?;
            buffer
        };
        buffer.resize(size, 0);
        Ok(buffer)
    }

    fn emit_chunk(&mut self, index: u32, bytes: &[u8], sink: &dyn ChunkSink) -> io::Result<()> {
        let chunk_hash = hash_chunk(self.size, index, bytes);
        sink.write_chunk(index, bytes, &chunk_hash)?;
        self.chunk_hashes[index as usize] = Some(chunk_hash);
        Ok(())
    }
}
