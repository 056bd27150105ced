//! Tells the weights that `pull` has written from those that a user has saved or edited.

use std::{cell::Cell, fs, os::unix::fs::MetadataExt, path::Path, time::SystemTime};

use anyhow::Result;
use mergemesh_api::{ErrorCode, PoolAddress, VersionParameters};
use mergemesh_client::{Client, hash_file};
use mergemesh_types::BlobRef;

use super::stale_files::read_inventory;
use crate::client::parent::read_set_digest;

/// A file's inode, size and modification time. A write changes the time before any byte.
type FileStamp = (u64, u64, SystemTime);

fn read_stamp(path: &Path) -> Option<FileStamp> {
    let metadata = fs::metadata(path).ok()?;
    Some((metadata.ino(), metadata.len(), metadata.modified().ok()?))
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
            // An earlier release, and a pull of only the weights, do not list them in the inventory.
            let Some(set_digest) = read_set_digest(&path) else { return Ok(None) };
            match client.get_manifest(pool, &VersionParameters::for_digest(set_digest)).await {
                Ok(manifest) if manifest.model_hash == content.hash => {}
                Err(error) if error.get_code() != Some(ErrorCode::VersionNotFound) => {
                    return Err(error.into());
                }
                _ => return Ok(None),
            }
        }
        self.0.set(Some((stamp, content)));
        Ok(Some(content))
    }
}
