//! The files of uploads whose size is not known at their start.
//!
//! A blob's chunk hashes follow its bytes, so those of a growing file stay in memory. The first
//! operation that names the file by its final blob seals it: it gets the layout of any other file.
//! An unsealed file has no trailer, so the next start removes it.

use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::Arc,
};

use mergemesh_tensor::ChunkSink;
use mergemesh_types::{BlobFile, CHUNK_SIZE, Hash, StoredBlob, count_chunks, get_chunk_range};
use parking_lot::Mutex;

use super::{BlobStore, scan::encode_table};
use crate::{BlobWriter, Purpose, TemporaryPath, blob_file::append_chunk, reserve::allocate_file};

/// By file id, until the file is synced or deleted.
#[derive(Debug, Default)]
pub(super) struct GrowingFiles(Mutex<HashMap<u64, Arc<GrowingFile>>>);

#[derive(Debug)]
struct GrowingFile {
    file: File,
    state: Mutex<State>,
}

#[derive(Debug)]
enum State {
    /// The hash and the size of each chunk that has been written.
    Growing(BTreeMap<u32, (Hash, usize)>),
    /// A chunk may still be read or written under the upload's key.
    Sealed(StoredBlob),
}

impl GrowingFiles {
    fn get_file(&self, file_id: u64) -> io::Result<Arc<GrowingFile>> {
        self.0.lock().get(&file_id).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    pub fn remove_file(&self, file_id: u64) {
        self.0.lock().remove(&file_id);
    }
}

impl GrowingFile {
    fn create_writer(&self, blob_size: u64) -> io::Result<BlobWriter> {
        Ok(BlobWriter::for_file(self.file.try_clone()?, blob_size))
    }
}

fn get_chunk_offset(index: u32) -> u64 {
    u64::from(index) * CHUNK_SIZE as u64
}

impl BlobStore {
    /// Creates an empty file, which takes space chunk by chunk. Returns the guard that removes it.
    pub fn create_growing_file(&self, file_id: u64) -> io::Result<TemporaryPath> {
        let create_file = || BlobWriter::create(&self.get_partial_path(file_id), 0);
        let (BlobWriter { file, .. }, path) =
            self.reserve.allocate_space(Purpose::Payload, 1, create_file)?;
        self.unsynced.keep_descriptor(file_id, &file);
        let state = Mutex::new(State::Growing(BTreeMap::new()));
        self.unsynced.growing.0.lock().insert(file_id, Arc::new(GrowingFile { file, state }));
        Ok(path.with_descriptor(self.unsynced.clone(), file_id))
    }

    pub(super) fn write_growing_chunk(
        &self,
        file_id: u64,
        index: u32,
        bytes: &[u8],
        chunk_hash: &Hash,
    ) -> io::Result<()> {
        let growing = self.unsynced.growing.get_file(file_id)?;
        let write_bytes = || growing.file.write_all_at(bytes, get_chunk_offset(index));
        self.reserve.allocate_space(Purpose::Payload, bytes.len() as u64, write_bytes)?;
        match &mut *growing.state.lock() {
            State::Growing(chunks) => _ = chunks.insert(index, (*chunk_hash, bytes.len())),
            State::Sealed(blob) => {
                growing.create_writer(blob.size)?.write_chunk(index, bytes, chunk_hash)?
            }
        }
        Ok(())
    }

    pub(super) fn append_growing_chunk(
        &self,
        file_id: u64,
        index: u32,
        buffer: &mut Vec<u8>,
    ) -> io::Result<Hash> {
        let growing = self.unsynced.growing.get_file(file_id)?;
        let state = growing.state.lock();
        match *state {
            State::Growing(ref chunks) => {
                let &(hash, size) = chunks.get(&index).ok_or(io::ErrorKind::UnexpectedEof)?;
                drop(state);
                let end = get_chunk_offset(index) + size as u64;
                append_chunk(&growing.file, end, index, buffer).map(|()| hash)
            }
            State::Sealed(blob) => {
                drop(state);
                self.append_unverified_chunk(BlobFile { blob, file_id }, index, buffer)
            }
        }
    }

    /// Allocates the rest of the file, and writes its chunk hashes and its trailer, if it is growing
    /// and `file` has its final blob.
    pub(super) fn seal_growing_file(&self, BlobFile { blob, file_id }: BlobFile) -> io::Result<()> {
        if blob.is_canonical() || blob.is_growing() {
            return Ok(());
        }
        let Ok(growing) = self.unsynced.growing.get_file(file_id) else { return Ok(()) };
        let mut state = growing.state.lock();
        let State::Growing(chunks) = &*state else { return Ok(()) };
        let get_hash = |index| chunks.get(&index).map_or(Hash::default(), |chunk| chunk.0);
        let table = encode_table(&(0..count_chunks(blob.size)).map(get_hash).collect::<Vec<_>>());
        let written_size: usize = chunks.values().map(|chunk| chunk.1).sum();
        let missing_size = blob.size.saturating_sub(written_size as u64) + table.len() as u64;
        let writer = growing.create_writer(blob.size)?;
        self.reserve.allocate_space(Purpose::Payload, missing_size, || {
            for index in (0..count_chunks(blob.size)).filter(|index| !chunks.contains_key(index)) {
                allocate_file(&writer.file, get_chunk_range(blob.size, index))?;
            }
            writer.file.write_all_at(&table, blob.size)?;
            writer.write_trailer_of(blob.form, &blob.hash)
        })?;
        *state = State::Sealed(blob);
        Ok(())
    }
}
