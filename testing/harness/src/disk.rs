//! Gives a node a file system of its own size. It needs root, loop devices and e2fsprogs.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use rustix::{
    fs::{FallocateFlags, fallocate, statvfs},
    mount::{MountFlags, UnmountFlags, mount, unmount},
};
use tempfile::NamedTempFile;
use walkdir::WalkDir;

use crate::{command::run_command, isolation::has_private_namespaces};

/// An ext4 file system in a sparse image. The image is unlinked and the mount is private, so both
/// end with this process.
pub struct Disk {
    mount_point: PathBuf,
    /// An unlinked file that occupies the space of other programs. It is never written.
    filler: File,
}

impl Disk {
    /// Mounts an empty file system of `size` bytes, of which `free_size` are free, on the new
    /// directory `mount_point`.
    pub fn create(mount_point: PathBuf, size: u64, free_size: Option<u64>) -> Result<Self> {
        ensure!(has_private_namespaces(), "a disk needs a call of `enter_namespaces` first");
        let image = NamedTempFile::new_in(mount_point.with_file_name(""))?;
        image.as_file().set_len(size)?;
        let format_options = "-q -b 4096 -m 0 -E lazy_itable_init=0,lazy_journal_init=1";
        run_command(Command::new("mkfs.ext4").args(format_options.split(' ')).arg(image.path()))
            .context("--disk-size needs `mkfs.ext4`, from the package e2fsprogs")?;
        fs::create_dir(&mount_point)?;
        // Without direct I/O, the page cache would hold each block twice.
        let loop_options = ["--find", "--show", "--direct-io=on", "--sector-size=4096"];
        let device = run_command(Command::new("losetup").args(loop_options).arg(image.path()))
            .context("--disk-size needs root and a loop device")?;
        let result = mount(&device, &mount_point, "ext4", MountFlags::empty(), None);
        // The kernel detaches a mounted device when it is unmounted.
        run_command(Command::new("losetup").args(["--detach", &device]))?;
        result.with_context(|| format!("cannot mount {device} on {}", mount_point.display()))?;
        let disk = Self { filler: tempfile::tempfile_in(&mount_point)?, mount_point };
        clear_directory(&disk.mount_point)?;
        free_size.into_iter().try_for_each(|size| disk.limit_free_size(size))?;
        Ok(disk)
    }

    fn limit_free_size(&self, free_size: u64) -> Result<()> {
        let statistics = statvfs(&self.mount_point)?;
        let available_size = statistics.f_bavail * statistics.f_frsize;
        ensure!(
            free_size < available_size,
            "--disk-free-size {free_size} must be below the {available_size} bytes that --disk-size leaves"
        );
        Ok(fallocate(&self.filler, FallocateFlags::empty(), 0, available_size - free_size)?)
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        // After a failure, the mount ends with the process.
        let _ = unmount(&self.mount_point, UnmountFlags::DETACH);
    }
}

/// Empties `directory`, which may be a mount point.
pub fn clear_directory(directory: &Path) -> Result<()> {
    for entry in WalkDir::new(directory).min_depth(1).contents_first(true) {
        let entry = entry?;
        let remove = if entry.file_type().is_dir() { fs::remove_dir } else { fs::remove_file };
        remove(entry.into_path())?;
    }
    Ok(())
}
