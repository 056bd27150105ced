//! Reads that bypass the page cache, which hides damage on the disk for as long as it has a copy.
//!
//! They neither evict intact pages nor fill the cache with cold ones.

use std::{
    fs::{File, OpenOptions},
    io,
    ops::Range,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, OpenOptionsExt},
    },
    sync::Once,
};

use rustix::fs::{Advice, fadvise};

/// `O_DIRECT` needs offsets, sizes and addresses that are multiples of the device's block size.
const BLOCK_SIZE: usize = 4096;
const COMPARISON_SIZE: usize = 1 << 20;

/// Opens `file` again with `O_DIRECT`, whatever its name is now.
pub(crate) fn reopen_direct(file: &File, options: &mut OpenOptions) -> io::Result<File> {
    options.custom_flags(libc::O_DIRECT).open(format!("/proc/self/fd/{}", file.as_raw_fd()))
}

/// Returns `size` bytes of `buffer` whose address suits `O_DIRECT`.
pub(crate) fn get_aligned_slice(buffer: &mut Vec<u8>, size: usize) -> &mut [u8] {
    buffer.resize(size + BLOCK_SIZE, 0);
    let padding = buffer.as_ptr().align_offset(BLOCK_SIZE);
    &mut buffer[padding..][..size]
}

pub(crate) struct DirectReader {
    file: File,
    buffer: Vec<u8>,
}

impl DirectReader {
    /// Returns `None` without support for `O_DIRECT`.
    pub fn open(file: &File) -> Option<Self> {
        static WARNING: Once = Once::new();
        let result = reopen_direct(file, File::options().read(true));
        let log_error = |error: &io::Error| {
            WARNING.call_once(|| tracing::warn!(%error, "cannot open a file with O_DIRECT; the scrub reads the page cache"));
        };
        result.inspect_err(log_error).ok().map(|file| Self { file, buffer: Vec::new() })
    }

    pub fn try_clone(&self) -> io::Result<Self> {
        Ok(Self { file: self.file.try_clone()?, buffer: Vec::new() })
    }

    pub fn read_range(&mut self, range: Range<u64>) -> io::Result<&[u8]> {
        let skipped_size = range.start as usize % BLOCK_SIZE;
        let needed_size = skipped_size + (range.end - range.start) as usize;
        let aligned_size = needed_size.next_multiple_of(BLOCK_SIZE);
        let blocks = get_aligned_slice(&mut self.buffer, aligned_size);
        let mut read_size = 0;
        while read_size < needed_size {
            let offset = range.start - skipped_size as u64 + read_size as u64;
            match self.file.read_at(&mut blocks[read_size..], offset)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                size => read_size += size,
            }
        }
        Ok(&blocks[skipped_size..needed_size])
    }

    /// Makes ordinary reads return what the disk holds. It does not fsync, which could consume an
    /// error that a writer must see; a direct read has already written back its range.
    pub fn evict_file(&self) {
        let _ = fadvise(&self.file, 0, None, Advice::DontNeed);
    }
}

/// Evicts the cached pages of `file` if they differ from the disk within `range`, so that the
/// verification that follows finds the damage. It suits files that are cached anyway.
pub fn evict_stale_pages(file: &File, range: Range<u64>) {
    let Some(mut reader) = DirectReader::open(file) else { return };
    let end = range.end.min(file.metadata().map_or(0, |metadata| metadata.len()));
    let mut cached = Vec::new();
    for start in (range.start..end).step_by(COMPARISON_SIZE) {
        cached.resize(COMPARISON_SIZE.min((end - start) as usize), 0);
        let is_equal = file.read_exact_at(&mut cached, start).is_ok()
            && (reader.read_range(start..start + cached.len() as u64))
                .is_ok_and(|stored| stored == cached);
        if !is_equal {
            return reader.evict_file();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_unaligned_ranges_of_unsynced_bytes() {
        let bytes: Vec<u8> = (0..3 * BLOCK_SIZE + 5).map(|offset| (offset % 251) as u8).collect();
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(&bytes, 0).unwrap();
        let mut reader = DirectReader::open(&file).unwrap();
        for range in [0..0, 0..BLOCK_SIZE, 1..2, BLOCK_SIZE - 1..bytes.len(), 0..bytes.len()] {
            let actual = reader.read_range(range.start as u64..range.end as u64).unwrap();
            assert_eq!(actual, &bytes[range]);
        }
        assert!(reader.read_range(1..bytes.len() as u64 + 1).is_err());
    }
}
