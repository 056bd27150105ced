//! Tells the weights that `pull` has written from those that a user has saved or edited.

use std::{
    cell::Cell,
    fs,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    time::SystemTime,
};

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use mergemesh_api::{ErrorCode, PoolAddress, PoolSummary, VersionParameters};
use mergemesh_client::{Client, ClientError, hash_file, is_transient};
use mergemesh_merge::create_model_layout;
use mergemesh_tensor::CheckpointReader;
use mergemesh_types::{BlobRef, Hash};

use super::stale_files::read_inventory;
use crate::{client::parent::read_set_digest, output::print_warning};

const CONCURRENT_REQUEST_COUNT: usize = 8;

/// A file's inode, size and modification time. A write changes the time before any byte.
type FileStamp = (u64, u64, SystemTime);

fn read_stamp(path: &Path) -> Option<FileStamp> {
    let metadata = fs::metadata(path).ok()?;
    Some((metadata.ino(), metadata.len(), metadata.modified().ok()?))
}

/// Returns whether `pool`, or else any other one, has a version with `set_digest` and `model_hash`.
/// Returns `None` if none knows `set_digest`.
async fn is_published_model(
    client: &Client,
    pool: &PoolAddress,
    set_digest: Hash,
    model_hash: Hash,
) -> Result<Option<bool>, ClientError> {
    let version = VersionParameters::for_digest(set_digest);
    match client.get_manifest(pool, &version).await {
        Err(error) if error.get_code() == Some(ErrorCode::VersionNotFound) => {}
        result => return Ok(Some(result?.model_hash == model_hash)),
    }
    let fetch_manifest = async |pool: PoolSummary| {
        let address = PoolAddress::with_generation(&pool.pool, pool.recipe_hash, pool.generation);
        client.get_manifest(&address, &version).await
    };
    let requests = stream::iter(client.list_pools().await?.pools).map(fetch_manifest);
    let (mut responses, mut result) =
        (requests.buffer_unordered(CONCURRENT_REQUEST_COUNT), Ok(None));
    while let Some(response) = responses.next().await {
        match response {
            Ok(manifest) => return Ok(Some(manifest.model_hash == model_hash)),
            Err(error) if is_transient(&error) => result = Err(error),
            Err(_) => {}
        }
    }
    result
}

/// Returns whether the file at `path` has exactly the header that a merge writes for `set_digest`.
fn has_model_header(path: &Path, set_digest: Hash) -> Result<bool> {
    let layout = create_model_layout(CheckpointReader::open(&[path])?.get_layout(), &set_digest)?;
    let mut header = vec![0; layout.get_header().len()];
    fs::File::open(path)?.read_exact_at(&mut header, 0)?;
    Ok(header == layout.get_header())
}

/// Gives the weights at `path` a second name, since they may have been edited in place.
fn create_backup(path: &Path, hash: Hash) -> Result<()> {
    let backup_path = path.with_file_name(format!(".unverified-weights-{hash:.16}"));
    if !backup_path.exists() {
        fs::hard_link(path, &backup_path)
            .with_context(|| format!("cannot link {path:?} as {backup_path:?}; remove it"))?;
        print_warning(&format!(
            "no pool can confirm that {path:?} is unedited, so it is kept as {backup_path:?}"
        ));
    }
    Ok(())
}

/// The last file that is known to be an unedited model, so that it is hashed at most once.
#[derive(Default)]
pub struct PulledWeights(Cell<Option<(FileStamp, BlobRef)>>);

impl PulledWeights {
    pub fn record_file(&self, path: &Path, content: BlobRef) {
        self.0.set(read_stamp(path).map(|stamp| (stamp, content)));
    }

    /// Returns the content of the file `name` in `directory`, if that is an unedited model or has a backup.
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
        let inventory = read_inventory(directory);
        if !inventory.contains(&(name.to_owned(), content.hash)) {
            // An earlier release does not list the weights in the inventory.
            let Some(set_digest) = read_set_digest(&path) else { return Ok(None) };
            let is_listed = inventory.iter().any(|(other, _)| other == name);
            match is_published_model(client, pool, set_digest, content.hash).await? {
                Some(true) => {}
                None if !is_listed && has_model_header(&path, set_digest).unwrap_or(false) => {
                    create_backup(&path, content.hash)?
                }
                _ => return Ok(None),
            }
        }
        self.0.set(Some((stamp, content)));
        Ok(Some(content))
    }
}
