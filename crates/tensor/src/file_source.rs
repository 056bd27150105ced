//! A plain file as a source of chunks.

use std::{fs::File, io, os::unix::fs::FileExt};

use crate::{ChunkSource, chunk::fill_chunk};

/// The first `size` bytes of a file, which several threads may read. Reads are not verified.
pub struct FileSource {
    pub file: File,
    pub size: u64,
}

impl ChunkSource for FileSource {
    fn get_size(&self) -> u64 {
        self.size
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        fill_chunk(self, index, buffer)
    }

    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(target, offset)
    }
}
