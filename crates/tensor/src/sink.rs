use std::{fs::File, io, os::unix::fs::FileExt, sync::Arc};

use mergemesh_types::{CHUNK_SIZE, Hash};
use parking_lot::Mutex;

use crate::{ChunkSink, SpillStore};

/// Collects a blob in memory.
#[derive(Debug, Default)]
pub struct MemorySink(Mutex<Vec<u8>>);

impl MemorySink {
    pub fn into_bytes(self) -> Vec<u8> {
        self.0.into_inner()
    }
}

impl ChunkSink for MemorySink {
    fn write_chunk(&self, index: u32, bytes: &[u8], _chunk_hash: &Hash) -> io::Result<()> {
        let mut blob = self.0.lock();
        blob.write_at(u64::from(index) * CHUNK_SIZE as u64, bytes)
    }
}

/// Writes a blob to a file, without syncing it.
#[derive(Debug)]
pub struct FileSink<'a>(pub &'a File);

impl ChunkSink for FileSink<'_> {
    fn write_chunk(&self, index: u32, bytes: &[u8], _chunk_hash: &Hash) -> io::Result<()> {
        self.0.write_all_at(bytes, u64::from(index) * CHUNK_SIZE as u64)
    }
}

impl<S: ChunkSink + ?Sized> ChunkSink for Arc<S> {
    fn write_chunk(&self, index: u32, bytes: &[u8], chunk_hash: &Hash) -> io::Result<()> {
        (**self).write_chunk(index, bytes, chunk_hash)
    }
}
