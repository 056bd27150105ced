//! Tells the weights that `pull` has written from those that a user has saved or edited.

use std::{cell::Cell, fs, os::unix::fs::MetadataExt, path::Path, time::SystemTime};

use anyhow::Result;
use futures::{StreamExt, stream};
use mergemesh_api::{ErrorCode, PoolAddress, PoolSummary, VersionParameters};
use mergemesh_client::{Client, ClientError, hash_file, is_transient};
use mergemesh_types::{BlobRef, Hash};

use super::stale_files::read_inventory;
use crate::client::parent::read_set_digest;

const CONCURRENT_REQUEST_COUNT: usize = 8;

/// A file's inode, size and modification time. A write changes the time before any byte.
type FileStamp = (u64, u64, SystemTime);

fn read_stamp(path: &Path) -> Option<FileStamp> {
    let metadata = fs::metadata(path).ok()?;
    Some((metadata.ino(), metadata.len(), metadata.modified().ok()?))
}

/// Returns whether `pool`, or else any other one, has a version with `set_digest` and `model_hash`.
async fn is_published_model(
    client: &Client,
    pool: &PoolAddress,
    set_digest: Hash,
    model_hash: Hash,
) -> Result<bool, ClientError> {
    let version = VersionParameters::for_digest(set_digest);
    match client.get_manifest(pool, &version).await {
        Err(error) if error.get_code() == Some(ErrorCode::VersionNotFound) => {}
        result => return Ok(result?.model_hash == model_hash),
    }
    let fetch_manifest = async |pool: PoolSummary| {
        let address = PoolAddress::with_generation(&pool.pool, pool.recipe_hash, pool.generation);
        client.get_manifest(&address, &version).await
    };
    let requests = stream::iter(client.list_pools().await?.pools).map(fetch_manifest);
    let (mut responses, mut result) =
        (requests.buffer_unordered(CONCURRENT_REQUEST_COUNT), Ok(false));
    while let Some(response) = responses.next().await {
        match response {
            Ok(manifest) => return Ok(manifest.model_hash == model_hash),
            Err(error) if is_transient(&error) => result = Err(error),
            Err(_) => {}
        }
    }
    result
}

/// The last file that is known to be an unedited model, so that it is hashed at most once.
#[derive(Default)]
pub struct PulledWeights(Cell<Option<(FileStamp, BlobRef)>>);

impl PulledWeights {
    pub fn record_file(&self, path: &Path, content: BlobRef) {
        self.0.set(read_stamp(path).map(|stamp| (stamp, content)));
    }

    /// Returns the content of the file `name` in `directory`, if that is an unedited model.
    pub async fn verify_file(
        &self,
        client: &Client,
        pool: &PoolAddress,
        directory: &Path,
        name: &str,
    ) -> Result<Option<BlobRef>> {
        let path = directory.join(name);
        let Some(stamp) = read_stamp(&path) else { return Ok(None) };
        if let Some((_, content)) = self.0.get().filter(|(other, _)| *other == stamp) {
            return Ok(Some(content));
        }
        let Some(content) = hash_file(&path).await else { return Ok(None) };
        if !read_inventory(directory).contains(&(name.to_owned(), content.hash)) {
            // An earlier release does not list the weights in the inventory.
            let Some(set_digest) = read_set_digest(&path) else { return Ok(None) };
            if !is_published_model(client, pool, set_digest, content.hash).await? {
                return Ok(None);
            }
        }
        self.0.set(Some((stamp, content)));
        Ok(Some(content))
    }
}
