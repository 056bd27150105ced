//! Verifies a stored blob, and repairs its chunk hashes.

use std::{io, os::unix::fs::FileExt};

use mergemesh_tensor::chunk::{combine_chunk_hashes, hash_chunk};
use mergemesh_types::{BlobFile, BlobRef, Hash, count_chunks};

use super::{BlobStore, is_not_found};
use crate::blob_file::{append_chunk, read_chunk_hashes};

impl BlobStore {
    /// Returns the indexes of the valid chunks, or `None` if the file is missing. All chunks are
    /// listed only if the blob matches its hash.
    pub fn scan_file(&self, file: BlobFile) -> Option<Vec<u32>> {
        if self.is_packed(file) {
            return Some(self.pack.read_blob(file).map(|_| vec![0]).unwrap_or_default());
        }
        let BlobRef { hash, size } = file.blob;
        let handle = self.open_file(file, false);
        if is_not_found(&handle) {
            return None;
        }
        let Ok(handle) = handle else { return Some(Vec::new()) };
        let mut buffer = Vec::new();
        let mut compute_hash = |index| {
            buffer.clear();
            append_chunk(&handle, size, index, &mut buffer)
                .ok()
                .map(|()| hash_chunk(size, index, &buffer))
        };
        let stored_hashes = read_chunk_hashes(&handle, size).unwrap_or_default();
        let actual_hashes: Vec<_> = (0..count_chunks(size)).map(&mut compute_hash).collect();
        let complete_hashes: Option<Vec<Hash>> = actual_hashes.iter().copied().collect();
        match complete_hashes {
            // The bytes are intact, and may be the last copy: repair the table from them.
            Some(hashes) if combine_chunk_hashes(&hashes) == hash => {
                let is_usable =
                    hashes == stored_hashes || self.write_chunk_hashes(file, &hashes).is_ok();
                Some((0..hashes.len() as u32).filter(|_| is_usable).collect())
            }
            // Consistent chunks of some other blob.
            Some(hashes) if hashes == stored_hashes => Some(Vec::new()),
            _ => {
                let pairs = actual_hashes.into_iter().zip(stored_hashes).zip(0..);
                Some(
                    pairs
                        .filter(|((actual, stored), _)| *actual == Some(*stored))
                        .map(|pair| pair.1)
                        .collect(),
                )
            }
        }
    }

    fn write_chunk_hashes(&self, file: BlobFile, chunk_hashes: &[Hash]) -> io::Result<()> {
        tracing::warn!(blob = %file.blob.hash, "repairing the chunk hashes of a payload file");
        let table: Vec<u8> = chunk_hashes.iter().flat_map(|hash| hash.0).collect();
        let handle = self.open_file(file, true)?;
        handle.write_all_at(&table, file.blob.size).and_then(|()| handle.sync_data())
    }
}
