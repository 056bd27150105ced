//! A blob file that exists only in memory, for content that can be computed again.
//!
//! Threads write it through a mapping, since `write` would serialize them on the file's lock.

use std::{fs::File, io, sync::Arc};

use memmap2::MmapRaw;
use mergemesh_tensor::{ChunkSink, chunk};
use mergemesh_types::{Hash, count_chunks, get_chunk_range};
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

use super::{BlobReader, BlobWriter, HASH_SIZE, get_file_size, get_hash_offset};

#[derive(Debug)]
pub struct MemoryFile {
    file: File,
    blob_size: u64,
    /// It outlives the writers, so that each page faults only once.
    mapping: MmapRaw,
    /// Each guards the mapped bytes and hash of one chunk.
    chunk_locks: Vec<Mutex<()>>,
}

impl MemoryFile {
    /// Creates a file for blobs of `blob_size` bytes. Its pages are allocated as they are written.
    pub fn create(blob_size: u64) -> io::Result<Arc<Self>> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = File::from(memfd_create("model", flags)?);
        file.set_len(get_file_size(blob_size))?;
        fcntl_add_seals(&file, SealFlags::SHRINK)?;
        let mapping = MmapRaw::map_raw(&file)?;
        let chunk_locks = (0..count_chunks(blob_size)).map(|_| Mutex::default()).collect();
        Ok(Arc::new(Self { file, blob_size, mapping, chunk_locks }))
    }

    /// Returns a writer that overwrites the file's content.
    pub fn open_writer(self: &Arc<Self>) -> io::Result<BlobWriter> {
        let writer = BlobWriter::for_file(self.file.try_clone()?, self.blob_size);
        Ok(BlobWriter { memory: Some(self.clone()), ..writer })
    }

    /// Calls `visit` with the mapped bytes and hash of chunk `index`.
    fn visit_chunk<T>(
        &self,
        index: u32,
        visit: impl FnOnce(&mut [u8], &mut [u8]) -> io::Result<T>,
    ) -> io::Result<T> {
        let _guard =
            self.chunk_locks.get(index as usize).ok_or(io::ErrorKind::InvalidInput)?.lock();
        let hash_offset = get_hash_offset(self.blob_size, index);
        let ranges = [get_chunk_range(self.blob_size, index), hash_offset..hash_offset + HASH_SIZE];
        // SAFETY: both ranges lie in the mapping, whose file cannot shrink. They are disjoint, and
        // `_guard` excludes every other reference to them.
        let [bytes, hash] = ranges.map(|range| unsafe {
            let start = self.mapping.as_mut_ptr().add(range.start as usize);
            std::slice::from_raw_parts_mut(start, (range.end - range.start) as usize)
        });
        visit(bytes, hash)
    }

    pub(super) fn write_chunk(&self, index: u32, bytes: &[u8], hash: &Hash) -> io::Result<()> {
        self.visit_chunk(index, |target, target_hash| {
            if bytes.len() != target.len() {
                return Err(io::ErrorKind::InvalidInput.into());
            }
            target.copy_from_slice(bytes);
            target_hash.copy_from_slice(&hash.0);
            Ok(())
        })
    }
}

impl BlobWriter {
    /// Lets `fill` write chunk `index`, which it gets with unspecified content: in the mapping of a
    /// file in memory, and else in `buffer`. The chunk has `hash` unless `fill` fails.
    pub fn fill_chunk<T, E>(
        &self,
        (index, hash): (u32, &Hash),
        buffer: &mut Vec<u8>,
        fill: impl FnOnce(&mut [u8]) -> Result<T, E>,
    ) -> io::Result<Result<T, E>> {
        if let Some(memory) = &self.memory {
            return memory.visit_chunk(index, |bytes, stored_hash| {
                stored_hash.fill(0);
                Ok(fill(bytes).inspect(|_| stored_hash.copy_from_slice(&hash.0)))
            });
        }
        let range = get_chunk_range(self.blob_size, index);
        buffer.resize((range.end - range.start) as usize, 0);
        match fill(buffer) {
            Ok(value) => self.write_chunk(index, buffer, hash).map(|()| Ok(value)),
            error => Ok(error),
        }
    }
}

impl BlobReader {
    /// Calls `visit` with the unverified bytes of chunk `index`, which are read into `buffer` unless
    /// the file is in memory. `visit` must not access the same file.
    pub fn visit_unverified_chunk<T>(
        &self,
        index: u32,
        buffer: &mut Vec<u8>,
        visit: impl FnOnce(&[u8]) -> io::Result<T>,
    ) -> io::Result<T> {
        match &self.memory {
            Some(memory) => memory.visit_chunk(index, |bytes, _| visit(bytes)),
            None => visit(chunk::fill_chunk(self, index, buffer)?),
        }
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_tensor::chunk::hash_chunk;
    use mergemesh_types::CHUNK_SIZE;

    use super::*;

    #[test]
    fn holds_successive_blobs_and_refuses_chunks_outside_them() {
        let size = CHUNK_SIZE as u64 + 1000;
        let file = MemoryFile::create(size).unwrap();
        for modulus in [251, 241] {
            let bytes: Vec<u8> = (0..size).map(|offset| (offset % modulus) as u8).collect();
            let writer = file.open_writer().unwrap();
            for (index, chunk) in (0..).zip(bytes.chunks(CHUNK_SIZE)) {
                writer.write_chunk(index, chunk, &hash_chunk(size, index, chunk)).unwrap();
            }
            assert!(writer.write_chunk(1, &bytes[..1001], &Hash::default()).is_err());
            assert!(writer.write_chunk(2, &[], &Hash::default()).is_err());
            writer.into_reader(Hash::hash_bytes(&bytes)).unwrap().verify().unwrap();
        }
    }
}
