//! A real XFS file system with reflinks, in an image file. It can only fill up.

use std::{
    fs::{self, File},
    path::PathBuf,
    process::Command,
};

use anyhow::{Context, Result};
use mergemesh_harness::command::run_command;
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

/// The image is sparse, and the filler is never written.
const IMAGE_SIZE: u64 = 2 << 30;
const FILL_STEP: u64 = 4096;

pub struct XfsDisk {
    path: PathBuf,
    filler: File,
}

impl XfsDisk {
    pub fn create(path: PathBuf) -> Result<Self> {
        let image_path = path.with_extension("image");
        fs::create_dir(&path)?;
        File::create(&image_path)?.set_len(IMAGE_SIZE)?;
        run_command(Command::new("mkfs.xfs").args(["-q", "-m", "reflink=1"]).arg(&image_path))
            .context("--xfs needs `mkfs.xfs`, from the package xfsprogs")?;
        run_command(Command::new("mount").args(["-o", "loop"]).args([&image_path, &path]))
            .context("--xfs needs root and a loop device")?;
        Ok(Self { filler: File::create(path.join("filler"))?, path })
    }

    /// Resizes the filler so that `free_size` bytes stay free, or empties it.
    pub fn limit_free_size(&self, free_size: Option<u64>) -> Result<()> {
        let Some(free_size) = free_size else { return Ok(self.filler.set_len(0)?) };
        // XFS keeps the blocks of deleted files, and preallocated ones after the end of a growing
        // file, until an allocation fails. They would add to the free space later.
        rustix::fs::syncfs(&self.filler)?;
        let filler_size = self.filler.metadata()?.len();
        let _ = fallocate(&self.filler, FallocateFlags::KEEP_SIZE, filler_size, IMAGE_SIZE);
        self.filler.set_len(filler_size)?;
        let (statistics, old_size) = (fstatvfs(&self.filler)?, self.filler.metadata()?.len());
        // The count is negative on a full disk.
        let available_size = statistics.f_bavail.cast_signed() * statistics.f_frsize.cast_signed();
        let mut size = old_size.saturating_add_signed(available_size).saturating_sub(free_size);
        // The allocation's own metadata needs some of the last blocks.
        while size > old_size
            && fallocate(&self.filler, FallocateFlags::empty(), old_size, size - old_size).is_err()
        {
            size = size.saturating_sub(FILL_STEP).max(old_size);
        }
        Ok(self.filler.set_len(size)?)
    }
}

impl Drop for XfsDisk {
    fn drop(&mut self) {
        let _ = run_command(Command::new("umount").arg("--lazy").arg(&self.path));
    }
}
