//! Copies a blob to the disk without the page cache.
//!
//! On a virtual machine, the first touch of a page takes several times as long as writing it to the
//! disk. A copy through a few reused buffers touches almost none.

use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    panic::resume_unwind,
    sync::atomic::{AtomicU32, Ordering},
    thread,
};

use mergemesh_tensor::chunk::ChunkSource;
use mergemesh_types::{CHUNK_SIZE, Hash, count_chunks, get_chunk_range};

use super::{BlobWriter, get_hash_offset};
use crate::direct::{get_aligned_slice, reopen_direct};

/// 4 MiB, so that one write keeps the disk busy even if the file system serializes writes.
const BATCH_CHUNK_COUNT: u32 = 16;
/// The threads mostly wait for the disk, so their count does not depend on the cores.
const THREAD_COUNT: usize = 4;

impl BlobWriter {
    /// Writes the chunks of `source`, which has this blob's size and verifies them against
    /// `chunk_hashes`. The file still needs its trailer and an fsync.
    pub fn copy_blob(&self, source: &dyn ChunkSource, chunk_hashes: &[Hash]) -> io::Result<()> {
        let direct_file = reopen_direct(&self.file, File::options().write(true)).ok();
        self.copy_blob_through(source, chunk_hashes, direct_file.as_ref())
    }

    fn copy_blob_through(
        &self,
        source: &dyn ChunkSource,
        chunk_hashes: &[Hash],
        direct_file: Option<&File>,
    ) -> io::Result<()> {
        let full_count = (self.blob_size / CHUNK_SIZE as u64) as u32;
        let next_index = AtomicU32::new(0);
        let copy_batches = || -> io::Result<()> {
            let mut buffers = Default::default();
            loop {
                let start = next_index.fetch_add(BATCH_CHUNK_COUNT, Ordering::Relaxed);
                if start >= full_count {
                    return Ok(());
                }
                let indexes = start..full_count.min(start + BATCH_CHUNK_COUNT);
                self.copy_chunks(source, indexes, direct_file, &mut buffers)
                    .inspect_err(|_| next_index.store(full_count, Ordering::Relaxed))?;
            }
        };
        thread::scope(|scope| {
            // If a thread cannot be created, the others do its work.
            let start_thread = |_| thread::Builder::new().spawn_scoped(scope, copy_batches).ok();
            let threads = Vec::from_iter((1..THREAD_COUNT).map_while(start_thread));
            copy_batches()?;
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
        })?;
        // The rest is unaligned. It comes last, so that no cached page overlaps a running direct write.
        let indexes = full_count..count_chunks(self.blob_size);
        if !indexes.is_empty() {
            self.copy_chunks(source, indexes, None, &mut Default::default())?;
        }
        let table: Vec<u8> = chunk_hashes.iter().flat_map(|hash| hash.0).collect();
        self.file.write_all_at(&table, get_hash_offset(self.blob_size, 0))
    }

    /// `indexes` must not be empty.
    fn copy_chunks(
        &self,
        source: &dyn ChunkSource,
        indexes: Range<u32>,
        direct_file: Option<&File>,
        (batch_buffer, chunk_buffer): &mut (Vec<u8>, Vec<u8>),
    ) -> io::Result<()> {
        let offset = get_chunk_range(self.blob_size, indexes.start).start;
        let end = get_chunk_range(self.blob_size, indexes.end - 1).end;
        let batch = get_aligned_slice(batch_buffer, (end - offset) as usize);
        for (index, target) in indexes.zip(batch.chunks_mut(CHUNK_SIZE)) {
            target.copy_from_slice(source.read_chunk(index, chunk_buffer)?);
        }
        match direct_file.map(|file| file.write_all_at(batch, offset)) {
            // `EINVAL` means that the file system refuses `O_DIRECT`, or needs another alignment.
            Some(Err(error)) if error.raw_os_error() != Some(libc::EINVAL) => Err(error),
            Some(Ok(())) => Ok(()),
            _ => self.file.write_all_at(batch, offset),
        }
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_tensor::chunk::{ChunkSink, hash_chunk};

    use super::*;
    use crate::BlobReader;

    const BATCH_SIZE: u64 = BATCH_CHUNK_COUNT as u64 * CHUNK_SIZE as u64;

    fn create_writer(size: u64) -> BlobWriter {
        let writer = BlobWriter::for_file(tempfile::tempfile().unwrap(), size);
        writer.allocate().unwrap();
        writer
    }

    fn create_source(size: u64) -> BlobReader {
        let bytes: Vec<u8> = (0..size).map(|offset| (offset % 251) as u8).collect();
        let writer = create_writer(size);
        for (index, chunk) in (0..).zip(bytes.chunks(CHUNK_SIZE)) {
            writer.write_chunk(index, chunk, &hash_chunk(size, index, chunk)).unwrap();
        }
        writer.into_reader(Hash::hash_bytes(&bytes)).unwrap()
    }

    #[test]
    fn copies_aligned_and_unaligned_blobs_with_and_without_direct_writes() {
        for size in [1000, BATCH_SIZE, 2 * BATCH_SIZE + CHUNK_SIZE as u64 + 1000] {
            let source = create_source(size);
            let writers = [create_writer(size), create_writer(size)];
            let hashes = source.load_chunk_hashes().unwrap();
            writers[0].copy_blob(&source, hashes).unwrap();
            writers[1].copy_blob_through(&source, hashes, None).unwrap();
            for writer in writers {
                writer.into_reader(source.get_blob().hash).unwrap().verify().unwrap();
            }
        }
    }

    #[test]
    fn reports_a_failed_direct_write_and_a_corrupt_source() {
        let (source, writer) = (create_source(2 * BATCH_SIZE), create_writer(2 * BATCH_SIZE));
        let read_only_file = reopen_direct(&writer.file, File::options().read(true)).unwrap();
        let hashes = source.load_chunk_hashes().unwrap();
        let error = writer.copy_blob_through(&source, hashes, Some(&read_only_file)).unwrap_err();
        assert_eq!(error.raw_os_error(), Some(libc::EBADF));

        source.get_file().unwrap().write_all_at(&[255], BATCH_SIZE + 1).unwrap();
        assert_eq!(
            writer.copy_blob(&source, hashes).unwrap_err().kind(),
            io::ErrorKind::InvalidData
        );
    }
}
