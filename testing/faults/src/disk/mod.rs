//! A node's disk that can fill up, fail its fsyncs and lose power, mounted on its data directory.

mod content;
mod filesystem;
mod model;
mod xfs;

use std::{collections::HashSet, path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use fuser::{BackgroundSession, Config};
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;

pub use self::xfs::XfsDisk;
use self::{
    filesystem::ModelFilesystem,
    model::{Counters, DEFAULT_CAPACITY, Model},
};

pub struct SimulatedDisk {
    path: PathBuf,
    model: Arc<Mutex<Model>>,
    session: Mutex<Option<BackgroundSession>>,
}

impl SimulatedDisk {
    pub fn create(path: PathBuf, rng: Xoshiro256PlusPlus) -> Result<Self> {
        std::fs::create_dir(&path)?;
        let disk = Self { path, model: Arc::new(Model::new(rng).into()), session: None.into() };
        disk.mount_model().map(|()| disk)
    }

    fn mount_model(&self) -> Result<()> {
        let filesystem = ModelFilesystem::new(self.model.clone());
        let session = fuser::spawn_mount(filesystem, &self.path, &Config::default())
            .context("cannot mount a FUSE file system; disk faults need access to /dev/fuse")?;
        *self.session.lock() = Some(session);
        Ok(())
    }

    pub fn get_counters(&self) -> Counters {
        self.model.lock().counters
    }

    /// Includes deleted files that are still open.
    pub fn get_used_size(&self) -> u64 {
        self.model.lock().get_used_size()
    }

    /// Sets the capacity to the used size plus `free_size`, or removes that limit.
    pub fn limit_free_size(&self, free_size: Option<u64>) {
        let mut model = self.model.lock();
        model.capacity = free_size.map_or(DEFAULT_CAPACITY, |size| model.get_used_size() + size);
    }

    pub fn set_sync_error_probability(&self, probability: f64) {
        self.model.lock().sync_error_probability = probability;
    }

    pub fn stall_syncs(&self, end_time: std::time::Instant) {
        self.model.lock().stall_end = end_time;
    }

    /// Makes every read of the files with these inode numbers give EIO, unless the kernel has cached it.
    pub fn set_unreadable_inodes(&self, numbers: HashSet<u64>) {
        self.model.lock().unreadable_numbers = numbers;
    }

    /// Makes the changes of a scenario durable. The node must not be running.
    pub fn sync_all_files(&self) {
        self.model.lock().sync_all_inodes();
    }

    /// Flips a bit of byte `index` in each copy of `needle`, and leaves the kernel's page cache
    /// unchanged. Returns the count of copies.
    pub fn flip_stored_bits(&self, needle: &[u8], index: usize) -> usize {
        let mut copy_count = 0;
        for content in self.model.lock().iter_contents() {
            for offset in content.find_bytes(needle) {
                content.write_bytes(offset + index as u64, &[needle[index] ^ 1]);
                copy_count += 1;
            }
        }
        copy_count
    }

    /// Searches the files without the kernel's page cache.
    pub fn has_stored_bytes(&self, needle: &[u8]) -> bool {
        self.model.lock().iter_contents().any(|content| !content.find_bytes(needle).is_empty())
    }

    /// From now on no fsync completes, including those in progress.
    pub fn cut_power(&self) {
        self.model.lock().is_powered = false;
    }

    /// Discards the kernel's caches, and each unsynced write unless it survives with
    /// `survival_probability`. The node must not be running.
    pub fn restore_power(&self, survival_probability: f64) -> Result<()> {
        let session = self.session.lock().take().context("the disk is not mounted")?;
        session.umount_and_join()?;
        self.model.lock().restore_power(survival_probability);
        self.mount_model()
    }
}
