//! The ownership and reuse of model files.

use std::{
    collections::VecDeque,
    fs::File,
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use mergemesh_store::{BlobStore, BlobWriter, TemporaryPath};
use mergemesh_types::{BlobFile, BlobRef, count_chunks};
use parking_lot::{Mutex, MutexGuard};

use super::{Model, OpenBlob, Origin, WeakBlob};

/// Linux starts writing a dirty file to disk after 30 s. One that is deleted earlier costs no I/O.
const MAX_REUSED_AGE: Duration = Duration::from_secs(20);
/// A larger model is not worth the disk space of a spare.
const MAX_REUSED_SIZE: u64 = 256 << 20;

pub(crate) struct CreatedFile {
    path: TemporaryPath,
    creation_time: Instant,
    /// Whether the reader of a revoked model may have the file open.
    was_revoked: AtomicBool,
}

impl CreatedFile {
    pub fn new(path: TemporaryPath) -> Arc<Self> {
        Arc::new(Self { path, creation_time: Instant::now(), was_revoked: false.into() })
    }

    fn get_path(&self) -> Option<&Path> {
        self.path.get_path()
    }

    pub fn overwrite_file(self: Arc<Self>, size: u64) -> Option<(BlobWriter, Arc<Self>)> {
        Some((BlobWriter::overwrite(self.get_path()?, size).ok()?, self))
    }
}

impl Drop for CreatedFile {
    fn drop(&mut self) {
        // Removing the name frees no space while a stalled download has the file open.
        let was_revoked = *self.was_revoked.get_mut();
        if let Some(path) = self.get_path().filter(|_| was_revoked) {
            // With a second name, it is also the file of a pin.
            let is_unshared =
                |file: &File| file.metadata().is_ok_and(|metadata| metadata.nlink() == 1);
            let file = File::options().write(true).open(path).ok().filter(is_unshared);
            let _ = file.map(|file| file.set_len(0));
        }
    }
}

#[derive(Default)]
pub(crate) struct SpareModel {
    /// At most one file of a pool's model size that nothing reads any more.
    file: Mutex<Option<Arc<CreatedFile>>>,
    last_file: Mutex<Weak<CreatedFile>>,
    /// Whether the last merge left most chunks unchanged. A spare then saves their writes, which
    /// outweighs the limits on its age and size.
    is_mostly_unchanged: AtomicBool,
}

impl SpareModel {
    /// Deleting a large file takes longer than a merge, so an old one stays until the next
    /// publication replaces it.
    pub fn take_file(&self) -> Option<Arc<CreatedFile>> {
        self.file.lock().take_if(|file| {
            self.is_mostly_unchanged() || file.creation_time.elapsed() < MAX_REUSED_AGE
        })
    }

    pub fn is_mostly_unchanged(&self) -> bool {
        self.is_mostly_unchanged.load(Ordering::Relaxed)
    }

    pub fn record_merge(&self, reused_chunk_count: usize, size: u64) {
        let is_mostly_unchanged = 2 * reused_chunk_count > count_chunks(size) as usize;
        self.is_mostly_unchanged.store(is_mostly_unchanged, Ordering::Relaxed);
    }

    /// Returns the owner of the pool's next model, which has `size` bytes in `file`.
    pub fn register_model(self: &Arc<Self>, file: Arc<CreatedFile>, size: u64) -> ModelFile {
        *self.last_file.lock() = Arc::downgrade(&file);
        let is_reused = size <= MAX_REUSED_SIZE || self.is_mostly_unchanged();
        let spare = if is_reused { Arc::downgrade(self) } else { Weak::new() };
        ModelFile { file: Mutex::new(Some(file)), spare: Mutex::new(spare) }
    }

    pub fn has_model_file(&self) -> bool {
        self.last_file.lock().strong_count() > 0
    }

    pub fn delete_file(&self) {
        let _file = self.file.lock().take();
    }
}

/// Owns a model's file, if any. Once this is dropped the file is deleted or overwritten, so it must outlive
/// every read.
#[derive(Default)]
pub(crate) struct ModelFile {
    /// Shared with the next model only if that overwrites this one.
    file: Mutex<Option<Arc<CreatedFile>>>,
    spare: Mutex<Weak<SpareModel>>,
}

impl ModelFile {
    /// For a corrupt file, whose chunks a later model would keep if their hashes are unchanged, and
    /// for one that has readers in the blob store.
    pub fn forbid_reuse(&self) {
        *self.spare.lock() = Weak::new();
    }
}

/// A file that is never reused.
impl From<TemporaryPath> for ModelFile {
    fn from(path: TemporaryPath) -> Self {
        let file = Mutex::new(Some(CreatedFile::new(path)));
        Self { file, spare: Mutex::default() }
    }
}

impl Drop for ModelFile {
    fn drop(&mut self) {
        let file = self.file.lock().take().filter(|file| Arc::strong_count(file) == 1);
        if let Some((file, spare)) = file.zip(self.spare.lock().upgrade()) {
            let _replaced = spare.file.lock().replace(file);
        }
    }
}

impl OpenBlob {
    /// Returns whether it is a model that takes no disk space.
    pub(crate) fn is_in_memory(&self) -> bool {
        self.get_model().is_some_and(|model| !model.has_file())
    }

    pub(crate) fn has_blocks(&self) -> bool {
        self.get_model().is_some_and(Model::has_blocks)
    }

    /// Frees the memory of a model by copying it to the new file of `writer` and `path`. It blocks.
    pub(crate) fn move_to_file(&self, writer: BlobWriter, path: TemporaryPath) -> io::Result<()> {
        let Origin::Model { model, file, .. } = &self.0.origin else { return Ok(()) };
        writer.copy_blob(&**model, model.get_chunk_hashes())?;
        let reader = writer.into_reader(model.get_blob().hash)?;
        let _old_file = file.file.lock().replace(CreatedFile::new(path));
        model.move_to_file(reader);
        Ok(())
    }

    /// Makes a model unreadable and frees its memory, unless a write is copying it. Returns whether
    /// it had any.
    pub(crate) fn revoke_blocks(&self) -> bool {
        let is_revoked = !self.is_eviction_forbidden() && self.has_blocks();
        if is_revoked {
            self.revoke_model();
            self.get_model().inspect(|model| model.release_blocks());
        }
        is_revoked
    }

    /// Gives a model's file a second name in `blobs`. No merge overwrites a file that has two.
    pub(crate) fn link_model(&self, blobs: &BlobStore) -> io::Result<(BlobFile, TemporaryPath)> {
        let (Origin::Model { model, file, .. }, false) = (&self.0.origin, self.has_blocks()) else {
            return Err(io::ErrorKind::Unsupported.into());
        };
        let reader = &model.get_file()?;
        // A download of the pin may outlast the second name.
        file.forbid_reuse();
        // A revocation marks the model before it takes this lock, and counts the names afterwards.
        let file = file.file.lock();
        let path = file.as_ref().and_then(|file| file.get_path()).filter(|_| !self.is_corrupt());
        blobs.link_upload(path.ok_or(io::ErrorKind::NotFound)?, reader)
    }
}

/// Makes `model` unreadable, and returns its file.
fn revoke_model(model: &OpenBlob) -> Option<MutexGuard<'_, Option<Arc<CreatedFile>>>> {
    let file = model.revoke_model()?.file.lock();
    file.as_ref()?.was_revoked.store(true, Ordering::Relaxed);
    Some(file)
}

/// Makes `model` unreadable, and returns its file for the next model to overwrite.
pub(crate) fn share_revoked_file(model: &OpenBlob) -> Option<Arc<CreatedFile>> {
    revoke_model(model)?.clone()
}

/// The replaced and the derived models that may have readers, oldest first.
#[derive(Default)]
pub(crate) struct UnservedModels(Mutex<VecDeque<WeakBlob>>);

impl UnservedModels {
    pub fn add_model(&self, model: &OpenBlob) {
        let mut models = self.0.lock();
        models.retain(WeakBlob::is_open);
        models.push_back(model.downgrade());
    }

    pub fn list_models(&self) -> Vec<OpenBlob> {
        self.0.lock().iter().filter_map(WeakBlob::upgrade).collect()
    }

    pub fn find_model(&self, blob: BlobRef) -> Option<OpenBlob> {
        let models = self.list_models();
        models.into_iter().find(|model| model.get_blob() == blob)
    }

    /// Deletes models on disk until they make up `size` bytes. It skips those that a write is copying.
    pub fn delete_oldest_models(&self, mut size: u64) {
        let models = self.list_models();
        let is_evictable =
            |model: &&OpenBlob| !model.is_in_memory() && !model.is_eviction_forbidden();
        for model in models.iter().filter(is_evictable) {
            if size == 0 {
                break;
            }
            let file = revoke_model(model).and_then(|mut file| file.take());
            if file.is_some() {
                model.revoke_blocks();
                let blob = model.get_blob();
                tracing::warn!(hash = %blob.hash, "the disk is full; ending the downloads of a model that is not served");
                size = size.saturating_sub(blob.size);
            }
        }
    }
}
