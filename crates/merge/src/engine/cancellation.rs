//! Stops a running merge between two tiles, or between two chunks of a scan.

use std::{
    io,
    sync::atomic::{AtomicBool, Ordering},
};

use mergemesh_tensor::ChunkSource;

use crate::MergeError;

/// Lets another thread cancel one merge. It cannot be reset.
#[derive(Debug, Default)]
pub struct CancellationFlag(AtomicBool);

impl CancellationFlag {
    pub(super) const fn new() -> Self {
        Self(AtomicBool::new(false))
    }

    pub fn cancel_merge(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub fn is_cancelled(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    pub(super) fn ensure_not_cancelled(&self) -> Result<(), MergeError> {
        if self.is_cancelled() { Err(MergeError::Cancelled) } else { Ok(()) }
    }
}

/// Fails every read once `cancellation` is set. It is for scans only, since a failed read during an
/// update discards the tile's sums.
pub(super) struct CancellableSource<'a> {
    pub source: &'a dyn ChunkSource,
    pub cancellation: &'a CancellationFlag,
}

impl ChunkSource for CancellableSource<'_> {
    fn get_size(&self) -> u64 {
        self.source.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        self.cancellation.ensure_not_cancelled().map_err(io::Error::other)?;
        self.source.read_chunk(index, buffer)
    }

    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        self.cancellation.ensure_not_cancelled().map_err(io::Error::other)?;
        self.source.read_unverified(offset, target)
    }
}
