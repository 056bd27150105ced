use mergemesh_types::{BlobRef, Hash};
use serde::{Deserialize, Serialize};

/// A pool's config and tokenizer files. One record lists all of them, so a node never knows only
/// a part of the list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolFiles {
    pub pool_id: Hash,
    /// The blob that holds every file.
    pub bundle: BlobRef,
    pub files: Vec<BundledFile>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BundledFile {
    pub name: String,
    /// The byte offset of `content` in the bundle.
    pub offset: u64,
    pub content: BlobRef,
}
