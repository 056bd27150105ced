//! The file of a client's upload.

use std::{fs, io, path::Path, sync::Arc};

use mergemesh_tensor::{ChunkSink, ChunkSource};
use mergemesh_types::{BlobFile, Hash, StoredBlob, UploadKey};
use parking_lot::Mutex;

use super::{BlobStore, PrefaultedPages};
use crate::{BlobReader, BlobWriter, TemporaryPath, pack::Pack};

/// The file of a client's upload, whose hash is not known yet. Dropping it removes the file.
#[derive(Debug)]
pub struct Upload {
    destination: Destination,
    blob_size: u64,
    path: TemporaryPath,
    file_id: u64,
    written_chunks: Mutex<Vec<(u32, Hash)>>,
}

#[derive(Debug)]
enum Destination {
    File(BlobWriter, Arc<PrefaultedPages>),
    Pack(Arc<Pack>),
}

impl Upload {
    pub fn get_file_id(&self) -> u64 {
        self.file_id
    }

    /// Describes the file while its hash is unknown.
    pub fn get_file(&self, key: UploadKey) -> BlobFile {
        BlobFile { blob: StoredBlob::for_upload(key, self.blob_size), file_id: self.file_id }
    }

    /// Returns the index and hash of each chunk written since the last call.
    pub fn take_written_chunks(&self) -> Vec<(u32, Hash)> {
        std::mem::take(&mut self.written_chunks.lock())
    }

    /// Writes all chunks of `source`, which has the upload's size, past the page cache.
    pub fn copy_blob(&self, source: &dyn ChunkSource, chunk_hashes: &[Hash]) -> io::Result<()> {
        match &self.destination {
            Destination::File(writer, _) => writer.copy_blob(source, chunk_hashes),
            Destination::Pack(_) => {
                self.write_chunk(0, source.read_chunk(0, &mut Vec::new())?, &chunk_hashes[0])
            }
        }
    }

    /// Returns the file, and the guard that still removes it.
    pub fn finish(self, blob: StoredBlob) -> io::Result<(BlobFile, TemporaryPath)> {
        if let Destination::File(writer, _) = &self.destination {
            writer.write_trailer(&blob.hash)?;
        }
        Ok((BlobFile { blob, file_id: self.file_id }, self.path))
    }
}

impl ChunkSink for Upload {
    fn write_chunk(&self, index: u32, bytes: &[u8], chunk_hash: &Hash) -> io::Result<()> {
        match &self.destination {
            Destination::File(writer, prefaulted) => {
                prefaulted.release_chunk_pages(index, bytes);
                writer.write_chunk(index, bytes, chunk_hash)?
            }
            // The hash of a blob's only chunk is the blob's hash.
            Destination::Pack(pack) => return pack.stage_blob(self.file_id, chunk_hash, bytes),
        }
        self.written_chunks.lock().push((index, *chunk_hash));
        Ok(())
    }
}

impl BlobStore {
    /// Allocates the whole file, or else concurrent uploads would each get a part of the space.
    pub fn create_upload(&self, blob_size: u64) -> io::Result<Upload> {
        if !self.reserve.has_target_size() {
            self.reserve.admit_payload(blob_size)?;
        }
        let file_id = rand::random();
        let (destination, path) = if self.create_packed(file_id, blob_size) {
            let path = TemporaryPath::for_packed_blob(self.pack.clone(), file_id);
            (Destination::Pack(self.pack.clone()), path)
        } else {
            let (writer, path) = self.allocate_partial_file(file_id, blob_size)?;
            self.unsynced.keep_descriptor(file_id, &writer.file);
            (
                Destination::File(writer, self.prefaulted.clone()),
                path.with_descriptor(self.unsynced.clone(), file_id),
            )
        };
        Ok(Upload { destination, blob_size, path, file_id, written_chunks: Mutex::default() })
    }

    /// Creates a complete upload as a hard link of the file at `path`. `reader` must come from the
    /// writer of that file, since only its descriptor sees every writeback error.
    pub fn link_upload(
        &self,
        path: &Path,
        reader: &BlobReader,
    ) -> io::Result<(BlobFile, TemporaryPath)> {
        let (blob, file_id) = (reader.get_blob(), rand::random());
        let file = reader.get_file().ok_or(io::ErrorKind::Unsupported)?.try_clone()?;
        let (writer, link_path) =
            (BlobWriter::for_file(file, blob.size), self.get_partial_path(file_id));
        writer.write_trailer(&blob.hash)?;
        fs::hard_link(path, &link_path)?;
        self.unsynced.keep_descriptor(file_id, &writer.file);
        let link_path =
            TemporaryPath::new(link_path).with_descriptor(self.unsynced.clone(), file_id);
        Ok((BlobFile { blob, file_id }, link_path))
    }

    /// Makes an upload durable, and returns the guard that removes it under its new name.
    pub fn sync_upload(
        &self,
        file: BlobFile,
        partial_path: TemporaryPath,
    ) -> io::Result<TemporaryPath> {
        let final_path = if self.is_packed(file) {
            partial_path
        } else {
            TemporaryPath::new(self.get_final_path(file))
        };
        self.sync_file(file).map(|()| final_path)
    }
}
