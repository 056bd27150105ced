//! Finds the file for the next model.
//!
//! No model outlives its process, so a large one stays in memory if that has room. On disk, every
//! version would be written back, and the merge would be throttled to the disk's rate.
//!
//! The file of a replaced model is reused, since overwriting pages that are in the page cache is several
//! times as fast as allocating them. On a full disk, a merge takes files that still have readers.
//! Those verify every chunk, so they fail and never return another model's bytes.

use std::{
    io,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use mergemesh_protocol::MergeJob;
use mergemesh_store::{BlobWriter, MemoryFile, Purpose, get_file_size};
use mergemesh_types::{BlobRef, Contribution, Hash};

use super::Merger;
use crate::{
    blob::{CreatedFile, ModelFile, OpenBlob, SpareModel, share_revoked_file},
    space::{Demand, lacks_space},
    threads::run_and_wait,
    versions::PublishedVersion,
};

/// Versions of a smaller model overwrite each other in the page cache before they reach the disk.
const MIN_MEMORY_MODEL_SIZE: u64 = 64 << 20;
/// The unit of the semaphore that limits the memory of models.
pub(super) const MODEL_MEMORY_UNIT: usize = 1 << 20;
/// A job may start just before another thread has dropped the replaced version.
const SPARE_TIMEOUT: Duration = Duration::from_millis(100);

impl Merger {
    pub fn has_model_file(&self, pool_id: &Hash) -> bool {
        self.pools.lock().get(pool_id).is_some_and(|pool| pool.spare_model.has_model_file())
    }

    /// Drops a replaced `version` on another thread, since that deletes its file.
    pub fn drop_version(self: &Arc<Self>, version: Arc<PublishedVersion>) {
        self.space.run_deletion(self, move |merger| {
            merger.add_unserved_model(&version.model);
            drop(version);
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

    pub fn compute_replaced_model_size(&self) -> u64 {
        self.unserved_models.compute_replaced_size()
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
                        model.get_model_reader().map_or(Ok(()), |reader| reader.verify())
                    {
                        model.report_read_error(&*merger.host, &error);
                    }
                })
                .await;
            }
        }
    }

    pub fn delete_spare_models(&self) {
        self.list_pool_mergers().iter().for_each(|merger| merger.spare_model.delete_disk_file());
    }

    /// Returns the file of `size` bytes for the result of `job`, which follows `previous`.
    pub(super) fn create_model(
        self: &Arc<Self>,
        job: &MergeJob,
        spare: &Arc<SpareModel>,
        size: u64,
        previous: Option<&PublishedVersion>,
    ) -> io::Result<(BlobWriter, ModelFile)> {
        // The spare may share blocks with the served model, or the file system may copy on write.
        // Overwriting it then takes free space, so on a full disk a new file is allocated instead.
        let has_room = |file: &Arc<CreatedFile>| {
            file.is_in_memory() || self.disk.reserve.read_shortfall(size) == 0
        };
        let may_get_spare = previous.is_some_and(|previous| previous.model.is_in_memory());
        let spare_file = (spare.take_file().filter(has_room))
            .or_else(|| {
                (size >= MIN_MEMORY_MODEL_SIZE).then(|| self.allocate_memory_model(size))?
            })
            .or_else(|| may_get_spare.then(|| spare.wait_for_memory_file(SPARE_TIMEOUT))?);
        let (writer, file) = match spare_file.and_then(|file| file.overwrite_file(size)) {
            Some(reused) => reused,
            None => self.allocate_model(job, size, previous)?,
        };
        let model_file = spare.register_model(file, size);
        if previous.is_none() {
            self.space.update_reserve_target();
        }
        Ok((writer, model_file))
    }

    /// If the memory for models has no room, it first frees the spares of other pools.
    fn allocate_memory_model(&self, size: u64) -> Option<Arc<CreatedFile>> {
        let unit_count = get_file_size(size).div_ceil(MODEL_MEMORY_UNIT as u64);
        let unit_count = u32::try_from(unit_count).ok()?;
        let acquire_permit = || self.model_memory.clone().try_acquire_many_owned(unit_count).ok();
        let permit = acquire_permit().or_else(|| {
            self.list_pool_mergers().iter().find_map(|pool| {
                pool.spare_model.delete_memory_file();
                acquire_permit()
            })
        })?;
        let file = MemoryFile::create(size)
            .inspect_err(|error| tracing::warn!(%error, size, "cannot keep a model in memory"));
        Some(CreatedFile::for_memory(file.ok()?, permit))
    }

    /// On a full disk, it first gives up what costs users the least.
    fn allocate_model(
        self: &Arc<Self>,
        job: &MergeJob,
        size: u64,
        previous: Option<&PublishedVersion>,
    ) -> io::Result<(BlobWriter, Arc<CreatedFile>)> {
        let number = self.model_count.fetch_add(1, Ordering::Relaxed) + 1;
        let path = self.disk.directory.get_path(&format!("models/{}.{number}", job.pool_id));
        let earlier_models = &self.disk.directory.earlier_models;
        if let Some((writer, path)) = earlier_models.reuse_file(job.pool_id, &path, size) {
            return Ok((writer, CreatedFile::for_path(path)));
        }
        // After a start, a pool that was served must not yield to another pool's spare space.
        let was_served = previous.is_some() || self.host.read_last_sequence(job.pool_id) > 0;
        let purpose = if was_served { Purpose::NextModel } else { Purpose::FirstModel };
        let create_file = || {
            let (writer, path) = self.disk.reserve.create_blob_file(purpose, &path, size)?;
            self.disk.blobs.prefaulted.release_pages(size, size);
            Ok((writer, CreatedFile::for_path(path)))
        };
        let demand = Demand::Essential(size);
        let result = self.space.allocate_with_eviction(demand, Duration::ZERO, create_file);
        // The blocks that a start frees may go to root's reserve, or to another process.
        let has_lost_file = was_served && previous.is_none_or(|it| it.model.is_in_memory());
        if has_lost_file
            && lacks_space(&result)
            && let Some(memory_model) =
                self.allocate_memory_model(size).and_then(|file| file.overwrite_file(size))
        {
            return Ok(memory_model);
        }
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
