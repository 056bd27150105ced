//! Keeps a descriptor of each new file open until its fsync. Linux may evict an inode that nothing
//! holds open, together with its writeback error, and a later fsync then succeeds for lost pages.

use std::{
    collections::HashMap,
    fs::File,
    sync::{Mutex, MutexGuard, PoisonError},
};

/// Further files are read back from the disk after their fsync instead.
pub(super) const MAX_DESCRIPTOR_COUNT: usize = 128;

/// By file id.
#[derive(Debug, Default)]
pub(crate) struct UnsyncedFiles(Mutex<HashMap<u64, File>>);

impl UnsyncedFiles {
    fn lock_descriptors(&self) -> MutexGuard<'_, HashMap<u64, File>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// `file` must have been open since before the first write.
    pub fn keep_descriptor(&self, file_id: u64, file: &File) {
        let mut descriptors = self.lock_descriptors();
        if descriptors.len() < MAX_DESCRIPTOR_COUNT {
            descriptors.extend(file.try_clone().map(|file| (file_id, file)));
        }
    }

    pub fn take_descriptor(&self, file_id: u64) -> Option<File> {
        self.lock_descriptors().remove(&file_id)
    }
}
