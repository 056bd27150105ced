//! Locks between processes.

use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use crate::output::{create_directory, get_output_directory};

const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// An exclusive lock, whose file exists only while it is held.
pub struct FileLock {
    path: PathBuf,
    _file: File,
}

/// Returns `None` while another process holds the lock.
fn try_lock_file(path: &Path) -> io::Result<Option<File>> {
    let directory = get_output_directory(path)?;
    create_directory(&directory)?;
    // NFS shares a lock between machines only for a regular file that is open for writing.
    let file = match File::options().append(true).create(true).open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound && !directory.exists() => {
            return Ok(None);
        }
        // The file may belong to another user.
        result => result.or_else(|error| File::open(path).map_err(|_| error))?,
    };
    // Any other error means that the file system has no locks.
    if matches!(file.try_lock(), Err(TryLockError::WouldBlock)) {
        return Ok(None);
    }
    // The previous holder deletes the file before it unlocks.
    let inode = file.metadata()?.ino();
    Ok(fs::metadata(path).is_ok_and(|metadata| metadata.ino() == inode).then_some(file))
}

impl FileLock {
    /// Creates the file at `path` and its directory, and waits for its lock.
    pub async fn lock_file(path: PathBuf) -> io::Result<Self> {
        loop {
            match try_lock_file(&path)? {
                Some(_file) => return Ok(Self { path, _file }),
                None => tokio::time::sleep(LOCK_RETRY_INTERVAL).await,
            }
        }
    }
}

impl Drop for FileLock {
    fn drop(&mut self) {
        // The next holder reuses a file that remains.
        let _ = fs::remove_file(&self.path);
    }
}

/// The lock of an output's weights. A command that reads them shares it, and an update takes it alone.
/// It lasts until every duplicate of its file is closed.
#[derive(Debug)]
pub struct OutputLock(pub File);

impl OutputLock {
    /// Returns `None` if `path` is no readable regular file. It calls `report_wait` once if it must wait.
    pub async fn lock_file(
        path: &Path,
        is_shared: bool,
        report_wait: impl FnOnce(),
    ) -> Option<Self> {
        let (mut report_wait, mut is_writable) = (Some(report_wait), false);
        while path.is_file() {
            let file = File::options().read(true).write(is_writable).open(path).ok()?;
            match if is_shared { file.try_lock_shared() } else { file.try_lock() } {
                Err(TryLockError::WouldBlock) => {
                    report_wait.take().into_iter().for_each(|report_wait| report_wait());
                    tokio::time::sleep(LOCK_RETRY_INTERVAL).await;
                }
                // NFS gives an exclusive lock only for a file that is open for writing.
                Err(TryLockError::Error(error))
                    if error.raw_os_error() == Some(libc::EBADF) && !is_writable =>
                {
                    is_writable = true;
                }
                // Any other error means that the file system has no locks. The previous holder may
                // have replaced the file.
                _ if fs::metadata(path).ok()?.ino() == file.metadata().ok()?.ino() => {
                    return Some(Self(file));
                }
                _ => {}
            }
        }
        None
    }
}
