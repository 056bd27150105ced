//! A real XFS file system with reflinks, in an image file. It can only fill up.

use std::{
    fs::{self, File},
    path::PathBuf,
    process::Command,
};

use anyhow::{Context, Result};
use mergemesh_harness::command::run_command;
use rustix::fs::{FallocateFlags, fallocate};

/// The image is sparse, and the filler is never written.
const IMAGE_SIZE: u64 = 2 << 30;
const MIN_FILL_STEP: u64 = 4096;
const MAX_FILL_STEP: u64 = 64 << 20;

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
        // file, until an allocation fails. So the disk is filled completely first.
        rustix::fs::syncfs(&self.filler)?;
        let (mut size, mut step) = (self.filler.metadata()?.len(), MAX_FILL_STEP);
        while step >= MIN_FILL_STEP {
            match fallocate(&self.filler, FallocateFlags::empty(), size, step) {
                Ok(()) => size += step,
                Err(_) => step /= 2,
            }
            // A failed call may have allocated a part of its range.
            self.filler.set_len(size)?;
        }
        Ok(self.filler.set_len(size.saturating_sub(free_size))?)
    }
}

impl Drop for XfsDisk {
    fn drop(&mut self) {
        let _ = run_command(Command::new("umount").arg("--lazy").arg(&self.path));
    }
}
