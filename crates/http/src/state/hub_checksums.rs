//! The SHA-256 of files, which Hub clients verify against. A node otherwise knows only BLAKE3.

use std::{io, pin::pin};

use aws_lc_rs::digest::{Context, SHA256};
use futures::{Stream, TryStreamExt};
use mergemesh_node::BlobPart;
use mergemesh_types::Hash;
use quick_cache::sync::Cache;

const MAX_ENTRY_COUNT: usize = 1024;

/// The checksums by `ETag`. Concurrent requests for one file hash it once.
pub(crate) struct ChecksumCache(Cache<Hash, Hash>);

impl Default for ChecksumCache {
    fn default() -> Self {
        Self(Cache::new(MAX_ENTRY_COUNT))
    }
}

async fn compute_checksum(parts: impl Stream<Item = io::Result<BlobPart>>) -> io::Result<Hash> {
    let (mut parts, mut context) = (pin!(parts), Context::new(&SHA256));
    while let Some(part) = parts.try_next().await? {
        let hash_part = move || {
            context.update(&part.bytes);
            context
        };
        context = tokio::task::spawn_blocking(hash_part).await?;
    }
    Ok(Hash(context.finish().as_ref().try_into().expect("SHA-256 has 32 bytes")))
}

impl ChecksumCache {
    /// Returns the checksum of the file with `tag`. Only if it is unknown, `read_file` is called.
    pub(crate) async fn get_checksum<S: Stream<Item = io::Result<BlobPart>>>(
        &self,
        tag: Hash,
        read_file: impl FnOnce() -> S,
    ) -> io::Result<Hash> {
        self.0.get_or_insert_async(&tag, async { compute_checksum(read_file()).await }).await
    }
}
