//! The records that delete a pool.

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

/// One record of a reversible deletion. Each deletes the pool, and lists some observed writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    pub pool_id: Hash,
    /// How often the pool was restored before.
    pub revision: u32,
    /// The id prefixes of the records whose blobs may be evicted. A Bloom filter would be smaller,
    /// but its false positives would evict writes that the deletion never observed.
    pub observed_prefixes: Vec<[u8; 8]>,
}

impl Deletion {
    /// This many prefixes fit in [`MAX_RECORD_SIZE`](crate::MAX_RECORD_SIZE).
    pub const MAX_OBSERVED_COUNT: usize = 8000;
}

/// One record of a purge: a deletion that frees the blobs of the observed writes at once. Like any
/// deletion, it spares the other writes, and a restore of its revision undoes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    pub deletion: Deletion,
    /// How often this revision was purged before.
    pub sequence: u32,
}
