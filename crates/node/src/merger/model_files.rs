//! Reuses the file of a replaced model for the next one. Overwriting pages that are in the page
//! cache is several times as fast as allocating them.

use std::{
    io,
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
    time::{Duration, Instant},
};

use mergemesh_store::{BlobWriter, Reserve, TemporaryPath};

/// Linux starts writing a dirty file to disk after 30 s. One that is deleted earlier costs no I/O.
const MAX_REUSED_AGE: Duration = Duration::from_secs(20);
/// A larger model is not worth the disk space of a spare.
const MAX_REUSED_SIZE: u64 = 256 << 20;

struct CreatedFile {
    path: TemporaryPath,
    creation_time: Instant,
}

/// At most one file of a pool's model size that nothing reads any more.
#[derive(Default)]
pub(crate) struct SpareModel(Mutex<Option<CreatedFile>>);

/// Owns a model's file. Once this is dropped the file is deleted or overwritten, so it must outlive
/// every read, and every reference to the file's pages such as `sendfile` makes.
pub(crate) struct ModelFile {
    file: Option<CreatedFile>,
    spare: Weak<SpareModel>,
}

/// A file that is never reused.
impl From<TemporaryPath> for ModelFile {
    fn from(path: TemporaryPath) -> Self {
        Self { file: Some(CreatedFile { path, creation_time: Instant::now() }), spare: Weak::new() }
    }
}

impl Drop for ModelFile {
    fn drop(&mut self) {
        if let Some(spare) = self.spare.upgrade() {
            let _replaced = std::mem::replace(&mut *spare.lock_file(), self.file.take());
        }
    }
}

impl SpareModel {
    fn lock_file(&self) -> MutexGuard<'_, Option<CreatedFile>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn delete_file(&self) {
        let _file = self.lock_file().take();
    }

    /// Returns the spare file, or else a new one at `path`.
    pub fn create_model(
        self: &Arc<Self>,
        path: PathBuf,
        size: u64,
        reserve: &Reserve,
    ) -> io::Result<(BlobWriter, ModelFile)> {
        // Deleting a large file takes longer than a merge, so an old one stays until the next
        // publication replaces it.
        let spare_file =
            self.lock_file().take_if(|file| file.creation_time.elapsed() < MAX_REUSED_AGE);
        let reused = spare_file.and_then(|file| {
            Some((BlobWriter::overwrite(file.path.get_path()?, size).ok()?, file))
        });
        let create_file = || {
            let (writer, path) = BlobWriter::create(&path, size)?;
            writer.allocate()?;
            Ok((writer, CreatedFile { path, creation_time: Instant::now() }))
        };
        let (writer, file) = reused.map_or_else(create_file, Ok).or_else(|_| {
            self.delete_file();
            reserve.spend(create_file)
        })?;
        let spare = if size <= MAX_REUSED_SIZE { Arc::downgrade(self) } else { Weak::new() };
        Ok((writer, ModelFile { file: Some(file), spare }))
    }
}
