//! Finds the file for the next model.
//!
//! That of a replaced model is reused, since overwriting pages that are in the page cache is several
//! times as fast as allocating them. On a full disk, a merge takes files that still have readers.
//! Those verify every chunk, so they fail and never return another model's bytes.

use std::{
    collections::VecDeque,
    fs::File,
    io,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use mergemesh_protocol::MergeJob;
use mergemesh_store::{BlobWriter, Purpose, TemporaryPath};
use mergemesh_types::Contribution;

use super::PoolMerger;
use crate::{OpenBlob, PublishedVersion, driver::Driver, service::WeakBlob, space::lacks_space};

/// Linux starts writing a dirty file to disk after 30 s. One that is deleted earlier costs no I/O.
const MAX_REUSED_AGE: Duration = Duration::from_secs(20);
/// A larger model is not worth the disk space of a spare.
const MAX_REUSED_SIZE: u64 = 256 << 20;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

struct CreatedFile {
    path: TemporaryPath,
    creation_time: Instant,
    /// Whether the reader of a revoked model may have the file open.
    was_revoked: AtomicBool,
}

impl CreatedFile {
    fn new(path: TemporaryPath) -> Arc<Self> {
        Arc::new(Self { path, creation_time: Instant::now(), was_revoked: false.into() })
    }

    fn overwrite(self: Arc<Self>, size: u64) -> Option<(BlobWriter, Arc<Self>)> {
        Some((BlobWriter::overwrite(self.path.get_path()?, size).ok()?, self))
    }
}

impl Drop for CreatedFile {
    fn drop(&mut self) {
        // Removing the name frees no space while a stalled download has the file open.
        if let Some(path) = self.path.get_path().filter(|_| *self.was_revoked.get_mut()) {
            let _ = File::options().write(true).truncate(true).open(path);
        }
    }
}

#[derive(Default)]
pub(crate) struct SpareModel {
    /// At most one file of a pool's model size that nothing reads any more.
    file: Mutex<Option<Arc<CreatedFile>>>,
    last_file: Mutex<Weak<CreatedFile>>,
}

impl SpareModel {
    pub fn delete_file(&self) {
        let _file = lock(&self.file).take();
    }
}

/// Owns a model's file. Once this is dropped the file is deleted or overwritten, so it must outlive
/// every read.
pub(crate) struct ModelFile {
    /// Shared with the next model only if that overwrites this one.
    file: Mutex<Option<Arc<CreatedFile>>>,
    spare: Weak<SpareModel>,
}

/// A file that is never reused.
impl From<TemporaryPath> for ModelFile {
    fn from(path: TemporaryPath) -> Self {
        Self { file: Mutex::new(Some(CreatedFile::new(path))), spare: Weak::new() }
    }
}

impl Drop for ModelFile {
    fn drop(&mut self) {
        let file = lock(&self.file).take().filter(|file| Arc::strong_count(file) == 1);
        if let Some((file, spare)) = file.zip(self.spare.upgrade()) {
            let _replaced = lock(&spare.file).replace(file);
        }
    }
}

/// Makes `model` unreadable, and returns its file.
fn revoke_model(model: &OpenBlob) -> Option<MutexGuard<'_, Option<Arc<CreatedFile>>>> {
    let file = lock(&model.revoke_model()?.file);
    file.as_ref()?.was_revoked.store(true, Ordering::Relaxed);
    Some(file)
}

/// The models that are no longer served but may have readers, oldest first.
#[derive(Default)]
pub(crate) struct ReplacedModels(Mutex<VecDeque<WeakBlob>>);

impl ReplacedModels {
    pub fn add_model(&self, model: &OpenBlob) {
        let mut models = lock(&self.0);
        models.retain(WeakBlob::is_open);
        models.push_back(model.downgrade());
    }

    /// Returns whether there was one.
    fn delete_oldest_model(&self) -> bool {
        let Some(oldest) = lock(&self.0).pop_front() else { return false };
        if let Some(model) = oldest.upgrade() {
            let hash = model.get_blob().hash;
            tracing::warn!(%hash, "the disk is full; ending the downloads of a replaced model");
            let _file = revoke_model(&model).and_then(|mut file| file.take());
        }
        true
    }
}

impl PoolMerger {
    pub fn has_model_file(&self) -> bool {
        lock(&self.spare_model.last_file).strong_count() > 0
    }
}

impl Driver {
    pub fn delete_spare_models(&self) {
        self.list_pool_mergers().iter().for_each(|merger| merger.spare_model.delete_file());
    }

    /// Returns the file of `size` bytes for the result of `job`, which follows `previous`.
    pub(super) fn create_model(
        self: &Arc<Self>,
        job: &MergeJob,
        spare: &Arc<SpareModel>,
        size: u64,
        previous: Option<&PublishedVersion>,
    ) -> io::Result<(BlobWriter, ModelFile)> {
        // Deleting a large file takes longer than a merge, so an old one stays until the next
        // publication replaces it.
        let spare_file =
            lock(&spare.file).take_if(|file| file.creation_time.elapsed() < MAX_REUSED_AGE);
        let (writer, file) = match spare_file.and_then(|file| file.overwrite(size)) {
            Some(reused) => reused,
            None => self.allocate_model(job, size, previous)?,
        };
        *lock(&spare.last_file) = Arc::downgrade(&file);
        if previous.is_none() {
            self.update_reserve_target(&self.lock_state());
        }
        let spare = if size <= MAX_REUSED_SIZE { Arc::downgrade(spare) } else { Weak::new() };
        Ok((writer, ModelFile { file: Mutex::new(Some(file)), spare }))
    }

    /// On a full disk, it first gives up what costs users the least.
    fn allocate_model(
        self: &Arc<Self>,
        job: &MergeJob,
        size: u64,
        previous: Option<&PublishedVersion>,
    ) -> io::Result<(BlobWriter, Arc<CreatedFile>)> {
        let number = self.merger.model_count.fetch_add(1, Ordering::Relaxed) + 1;
        let path = self.disk.directory.get_path(&format!("models/{}.{number}", job.pool_id));
        let purpose = if previous.is_some() { Purpose::NextModel } else { Purpose::FirstModel };
        let create_file = || {
            let (writer, path) = self.disk.reserve.create_blob_file(purpose, &path, size)?;
            Ok((writer, CreatedFile::new(path)))
        };
        // The reserve's target includes this model, so it needs no further bytes.
        let mut result = self.allocate_with_eviction(0, Duration::ZERO, create_file);
        if lacks_space(&result) {
            self.delete_snapshots();
            result = self.retry_during_deletions(Duration::ZERO, create_file);
        }
        let Some(previous) = previous else { return result };
        // A model that must not be served any longer always makes room for the next one.
        let is_kept = |entry: &Contribution| job.contributions.contains_id(&entry.contribution_id);
        while lacks_space(&result) {
            let is_obsolete =
                previous.model.is_corrupt() || !previous.contributions.iter().all(is_kept);
            let must_overwrite = is_obsolete && !previous.model.has_readers();
            if !must_overwrite && self.space.replaced_models.delete_oldest_model() {
                result = create_file();
            } else if is_obsolete {
                tracing::warn!(pool_id = %job.pool_id, "the disk is full; overwriting the served model");
                let file = revoke_model(&previous.model).and_then(|file| file.clone());
                return file.and_then(|file| file.overwrite(size)).map_or(result, Ok);
            } else {
                break;
            }
        }
        result
    }
}
