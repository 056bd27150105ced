//! Ends the upload of a file that changes, so that no node gets the bytes of two saves.

use std::{
    fs::File,
    io,
    sync::atomic::{AtomicBool, Ordering},
    time::SystemTime,
};

pub(crate) struct FileWatch {
    file: File,
    version: (u64, SystemTime),
    has_changed: AtomicBool,
}

/// A write updates the modification time before it changes any byte.
fn read_version(file: &File) -> io::Result<(u64, SystemTime)> {
    let metadata = file.metadata()?;
    Ok((metadata.len(), metadata.modified()?))
}

impl FileWatch {
    pub async fn new(file: &tokio::fs::File) -> io::Result<Self> {
        let file = file.try_clone().await?.into_std().await;
        Ok(Self { version: read_version(&file)?, file, has_changed: AtomicBool::new(false) })
    }

    /// Fails if the file has changed. Call it after a read, and before those bytes are sent.
    pub fn check_version(&self) -> io::Result<()> {
        self.has_changed.fetch_or(read_version(&self.file)? != self.version, Ordering::Relaxed);
        self.get_error().map_or(Ok(()), Err)
    }

    /// Returns the error of a check that has failed.
    pub fn get_error(&self) -> Option<io::Error> {
        let message = "it changed while it was read; try again once it is fully written";
        self.has_changed.load(Ordering::Relaxed).then(|| io::Error::other(message))
    }
}
