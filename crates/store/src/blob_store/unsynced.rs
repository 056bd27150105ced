//! Keeps a descriptor of each new file open until its fsync. Linux may evict an inode that nothing
//! holds open, together with its writeback error, and a later fsync then succeeds for lost pages.

use std::{collections::HashMap, fs::File};

use parking_lot::Mutex;

use super::growing::GrowingFiles;

/// Further files are read back from the disk after their fsync instead.
pub(super) const MAX_DESCRIPTOR_COUNT: usize = 128;

#[derive(Debug, Default)]
pub(crate) struct UnsyncedFiles {
    /// By file id.
    descriptors: Mutex<HashMap<u64, File>>,
    pub(super) growing: GrowingFiles,
}

impl UnsyncedFiles {
    /// `file` must have been open since before the first write.
    pub fn keep_descriptor(&self, file_id: u64, file: &File) {
        let mut descriptors = self.descriptors.lock();
        if descriptors.len() < MAX_DESCRIPTOR_COUNT {
            descriptors.extend(file.try_clone().map(|file| (file_id, file)));
        }
    }

    /// Forgets a file that is being synced or deleted, and returns its descriptor.
    pub fn remove_file(&self, file_id: u64) -> Option<File> {
        self.growing.remove_file(file_id);
        self.descriptors.lock().remove(&file_id)
    }
}
