//! Starts downloads, and ends the downloads and patches of versions that a retraction has removed.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use mergemesh_api::{ApiError, PoolAddress};
use mergemesh_types::Hash;
use tokio::time::Instant;

use super::resolve::describe_gone;
use crate::{
    Download, Node, OpenBlob, VersionDescription,
    archive::{ReaderKey, TrackedVersion},
    threads::run_and_wait,
};

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

impl Node {
    /// Returns whether any reader may obtain the version, whatever has been retracted.
    fn is_served_or_pinned(&self, version: &VersionDescription) -> bool {
        let VersionDescription { pool_id, set_digest, .. } = *version;
        self.find_served(pool_id, set_digest).is_some()
            || self.find_pin(pool_id, set_digest).is_some()
    }

    /// Returns whether a retraction has made `version` unavailable to new downloads.
    pub(super) async fn is_version_gone(&self, version: &TrackedVersion) -> bool {
        let TrackedVersion { description, checked_retraction_count } = version;
        let count = (self.read_state().core.get_pools().get_pool(&description.pool_id))
            .map_or(0, |pool| pool.contributions.get_counts().retracted);
        if checked_retraction_count.load(Ordering::Relaxed) == count
            || self.is_served_or_pinned(description)
        {
            return false;
        }
        let is_gone = !self.list_retracted(description).await.is_empty();
        if !is_gone {
            checked_retraction_count.store(count, Ordering::Relaxed);
        }
        is_gone
    }

    /// Starts or continues the download of `version` by the token with `token_hash`. Without `model`,
    /// the download keeps the file that this node has, if any.
    pub fn track_download(
        &self,
        token_hash: Hash,
        version: &VersionDescription,
        model: Option<&OpenBlob>,
    ) -> Result<Arc<Download>, ApiError> {
        let VersionDescription { pool_id, set_digest, .. } = *version;
        let (archive, key) = (&self.0.components.archive, ReaderKey { token_hash, pool_id });
        let download = if version.retracted.is_empty() || self.is_served_or_pinned(version) {
            archive.downloads.insert_download(key, version)
        } else {
            (archive.downloads.find_download(key, set_digest))
                .ok_or_else(|| describe_gone(set_digest, &version.retracted))?
        };
        let model = (model.cloned())
            .or_else(|| Some(self.find_served(pool_id, set_digest)?.model))
            .or_else(|| archive.cache.get_entry(pool_id, set_digest)?.model);
        download.record_request(model.as_ref());
        Ok(download)
    }

    /// Returns the set digests of which the token with `token_hash` has a download in the pool.
    pub async fn list_downloaded_digests(
        &self,
        token_hash: Hash,
        address: &PoolAddress,
    ) -> Result<Vec<Hash>, ApiError> {
        let key = ReaderKey { token_hash, pool_id: self.resolve_pool(address).await? };
        Ok(self.0.components.archive.downloads.list_digests(key))
    }

    pub(crate) async fn expire_downloads(self) {
        let archive = &self.0.components.archive;
        loop {
            let last_check_time = Instant::now();
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            for pool_id in archive.patches.list_pool_ids() {
                self.evict_gone_patches(pool_id).await;
            }
            let downloads = archive.downloads.list_downloads();
            if downloads.is_empty() {
                continue;
            }
            for download in downloads {
                let is_gone = self.is_version_gone(&download.version).await;
                download.set_gone_time(is_gone.then_some(last_check_time));
            }
            let archive = archive.clone();
            run_and_wait(move || archive.downloads.remove_expired_downloads()).await;
        }
    }
}
