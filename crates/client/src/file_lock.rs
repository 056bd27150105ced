//! An exclusive lock between processes, whose file exists only while it is held.

use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use crate::output::{create_directory, get_output_directory};

const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);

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
