//! Supports the deliberately wrong models; see [`mergemesh_types::defects`].

use std::{io, os::unix::fs::FileExt};

use mergemesh_tensor::chunk::{ChunkSink, hash_chunk};
use mergemesh_types::{CHUNK_SIZE, Hash};

use super::BlobWriter;

impl BlobWriter {
    /// Applies `edit` to the complete blob, and returns its new hash. The chunk hashes are
    /// rewritten too, so that the node's own verification passes.
    pub fn inject_wrong_bytes(&self, edit: impl FnOnce(&mut [u8])) -> io::Result<Hash> {
        let mut bytes = vec![0; self.blob_size as usize];
        self.file.read_exact_at(&mut bytes, 0)?;
        edit(&mut bytes);
        for (index, chunk) in (0..).zip(bytes.chunks(CHUNK_SIZE)) {
            self.write_chunk(index, chunk, &hash_chunk(self.blob_size, index, chunk))?;
        }
        Ok(Hash::hash_bytes(&bytes))
    }
}
