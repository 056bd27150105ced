//! Finds the file for the chunks of the next model that are not in memory.
//!
//! The file of a replaced model is reused, since overwriting pages that are in the page cache is several
//! times as fast as allocating them. On a full disk, a merge takes files that still have readers.
//! Those verify every chunk, so they fail and never return another model's bytes.

use std::{
    io,
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use mergemesh_protocol::MergeJob;
use mergemesh_store::{BlobWriter, Purpose};
use mergemesh_types::{BlobRef, Contribution, Hash};

use super::{Merger, PoolMerger};
use crate::{
    blob::{CreatedFile, ModelFile, OpenBlob, share_revoked_file},
    space::{Demand, lacks_space},
    threads::run_and_wait,
    versions::PublishedVersion,
};

impl Merger {
    /// Returns whether the pool's first model has its file or its memory.
    pub fn has_model_file(&self, pool_id: &Hash) -> bool {
        let has_model = |pool: &Arc<PoolMerger>| {
            pool.memory_claim.get().is_some() || pool.spare_model.has_model_file()
        };
        self.pools.lock().get(pool_id).is_some_and(has_model)
    }

    /// Drops a replaced `version` on another thread, since that deletes its file.
    pub fn drop_version(self: &Arc<Self>, pool_id: Hash, version: Arc<PublishedVersion>) {
        self.space.run_deletion(self, move |merger| {
            merger.add_unserved_model(&version.model);
            let replaced = version.model.downgrade();
            drop(version);
            merger.start_compaction(pool_id, replaced);
            // Takes back the space that the reserve lent to the new model, if the disk is full.
            merger.space.refill_reserve();
        });
    }

    /// Lets a full disk take the file of `model` from its downloads.
    pub fn add_unserved_model(&self, model: &OpenBlob) {
        self.unserved_models.add_model(model);
    }

    pub fn find_unserved_model(&self, blob: BlobRef) -> Option<OpenBlob> {
        self.unserved_models.find_model(blob)
    }

    pub fn delete_downloaded_models(&self, size: u64) {
        self.unserved_models.delete_oldest_models(size);
    }

    /// Verifies each served model every `interval`.
    pub async fn scrub_models(self: Arc<Self>, interval: Duration) {
        loop {
            tokio::time::sleep(interval).await;
            let pool_ids: Vec<_> = self.pools.lock().keys().copied().collect();
            for pool_id in pool_ids {
                let Some(version) = self.host.get_served_version(&pool_id) else { continue };
                let (model, merger) = (version.model.clone(), self.clone());
                run_and_wait(move || {
                    if let Err(error) =
                        model.get_model().map_or(Ok(()), |model| model.verify_chunks())
                    {
                        model.report_read_error(&*merger.host, &error);
                    }
                })
                .await;
            }
        }
    }

    pub fn delete_spare_models(&self) {
        self.list_pool_mergers().iter().for_each(|merger| merger.spare_model.delete_file());
    }

    /// Returns the file of `size` bytes for the result of `job`, which follows `previous`.
    pub(super) fn create_model_file(
        self: &Arc<Self>,
        job: &MergeJob,
        pool: &PoolMerger,
        size: u64,
        previous: Option<&PublishedVersion>,
    ) -> io::Result<(BlobWriter, ModelFile)> {
        // The spare may share blocks with the served model, or the file system may copy on write.
        // Overwriting it then takes free space, so on a full disk a new file is allocated instead.
        let has_room = |_: &Arc<CreatedFile>| self.disk.reserve.read_shortfall(size) == 0;
        let spare_file = pool.spare_model.take_file().filter(has_room);
        let (writer, file) = match spare_file.and_then(|file| file.overwrite_file(size)) {
            Some(reused) => reused,
            None => self.allocate_model(job, size, previous)?,
        };
        let model_file = pool.spare_model.register_model(file, size);
        if pool.memory_claim.get().is_some() {
            model_file.forbid_reuse();
        }
        if previous.is_none() {
            self.space.update_reserve_target();
        }
        Ok((writer, model_file))
    }

    pub(super) fn create_model_path(&self, pool_id: Hash) -> PathBuf {
        let number = self.model_count.fetch_add(1, Ordering::Relaxed) + 1;
        self.disk.directory.get_path(&format!("models/{pool_id}.{number}"))
    }

    /// Returns whether the node has published a version of the pool, in any process. It blocks.
    pub(super) fn was_served(&self, job: &MergeJob, previous: Option<&PublishedVersion>) -> bool {
        previous.is_some() || self.host.read_last_sequence(job.pool_id).is_ok_and(|it| it > 0)
    }

    /// On a full disk, it first gives up what costs users the least.
    fn allocate_model(
        self: &Arc<Self>,
        job: &MergeJob,
        size: u64,
        previous: Option<&PublishedVersion>,
    ) -> io::Result<(BlobWriter, Arc<CreatedFile>)> {
        let path = self.create_model_path(job.pool_id);
        let earlier_models = &self.disk.directory.earlier_models;
        if let Some((writer, path)) = earlier_models.reuse_file(job.pool_id, &path, size) {
            return Ok((writer, CreatedFile::new(path)));
        }
        // After a start, a pool that was served must not yield to another pool's spare space.
        let was_served = self.was_served(job, previous);
        let purpose = if was_served { Purpose::NextModel } else { Purpose::FirstModel };
        let create_file = || {
            let (writer, path) = self.disk.reserve.create_blob_file(purpose, &path, size)?;
            self.disk.blobs.prefaulted.release_pages(size, size);
            Ok((writer, CreatedFile::new(path)))
        };
        let demand = Demand::Essential(size);
        let result = self.space.allocate_with_eviction(demand, Duration::ZERO, create_file);
        // A model that must not be served any longer always makes room for the next one.
        let is_kept = |entry: &Contribution| job.contributions.contains_id(&entry.contribution_id);
        let is_obsolete = |previous: &&PublishedVersion| {
            previous.model.is_corrupt() || !previous.contributions.iter().all(is_kept)
        };
        let Some(obsolete) = previous.filter(|_| lacks_space(&result)).filter(is_obsolete) else {
            return result;
        };
        tracing::warn!(pool_id = %job.pool_id, "the disk is full; overwriting the served model");
        let file = share_revoked_file(&obsolete.model);
        file.and_then(|file| file.overwrite_file(size)).map_or(result, Ok)
    }
}
