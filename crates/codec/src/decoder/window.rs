//! Reads several small frames with one system call.

use std::{io, ops::Range};

use mergemesh_merge::AlignedBuffer;

use super::Decoder;
use crate::base::read_verified;

/// Copying this many bytes from the page cache takes about as long as the system call itself.
const MIN_READ_SIZE: u64 = 16 << 10;

/// The bytes that were last read from one decoder's source.
#[derive(Default)]
pub(crate) struct ReadWindow {
    decoder_id: u64,
    range: Range<u64>,
    bytes: AlignedBuffer,
}

impl ReadWindow {
    /// Returns the unverified bytes of `range`. It may read ahead, up to the offset `limit`.
    pub fn read_range(
        &mut self,
        decoder: &Decoder,
        range: Range<u64>,
        limit: u64,
    ) -> io::Result<&[u8]> {
        let size = range.end - range.start;
        if size == 0 {
            return Ok(&[]);
        }
        let is_cached = self.range.start <= range.start && range.end <= self.range.end;
        if self.decoder_id != decoder.id || !is_cached {
            let min_size = if 2 * size <= MIN_READ_SIZE { MIN_READ_SIZE } else { 0 };
            let end = limit.min(range.start + min_size).max(range.end);
            self.range = 0..0;
            let bytes = self.bytes.ensure_length((end - range.start) as usize);
            decoder.source.read_unverified(range.start, bytes)?;
            (self.decoder_id, self.range) = (decoder.id, range.start..end);
        }
        let offset = (range.start - self.range.start) as usize;
        Ok(&self.bytes.ensure_length(offset + size as usize)[offset..])
    }

    /// Returns the bytes of `range`, and fails if their chunks are damaged.
    pub fn read_verified_range(
        &mut self,
        decoder: &Decoder,
        range: Range<u64>,
    ) -> io::Result<&[u8]> {
        self.range = 0..0;
        let bytes = self.bytes.ensure_length((range.end - range.start) as usize);
        read_verified(&*decoder.source, range.start, bytes)?;
        Ok(bytes)
    }
}
