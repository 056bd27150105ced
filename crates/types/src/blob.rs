use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Hash;

/// The unit of verification and transfer. A power of two, so that a chunk is a BLAKE3 subtree.
pub const CHUNK_SIZE: usize = 256 * 1024;

/// The largest blob that the formats describe (1 TiB). It bounds per-chunk tables.
pub const MAX_BLOB_SIZE: u64 = 1 << 40;

/// Names an immutable byte string (a payload, a model file) by its BLAKE3 hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobRef {
    pub hash: Hash,
    pub size: u64,
}

/// Returns the chunk count of a blob of `size` bytes. An empty blob has one empty chunk.
pub fn count_chunks(size: u64) -> u32 {
    size.min(MAX_BLOB_SIZE).div_ceil(CHUNK_SIZE as u64).max(1) as u32
}

/// Returns the byte range of chunk `index` in a blob of `size` bytes.
pub fn get_chunk_range(size: u64, index: u32) -> Range<u64> {
    let start = u64::from(index) * CHUNK_SIZE as u64;
    start.min(size)..(start + CHUNK_SIZE as u64).min(size)
}

/// One copy of a blob on a node's disk. A file id is never reused, so a late read, write or
/// deletion of an earlier copy cannot affect a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlobFile {
    pub blob: BlobRef,
    pub file_id: u64,
}
