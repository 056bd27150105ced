//! The frames of the record log.
//!
//! Each carries its own checksum and starts with a marker, so a flipped bit or a torn write loses only
//! the frames that it touches.

use std::{collections::BTreeSet, fs::File, io, os::unix::fs::FileExt, time::Duration};

use mergemesh_crdt::{MAX_ATTRIBUTED_RECORD_SIZE, Record};
use serde::{Deserialize, Serialize};

use crate::read_errors::{BLOCK_SIZE, StoredFile, read_blocks, wait_for_retry};

/// Invalid UTF-8, so no text inside a record can imitate a frame.
const MARKER: [u8; 4] = [0xff, b'R', b'E', b'C'];
pub(super) const HEADER_SIZE: usize = 16;
const MAX_FRAME_SIZE: usize = HEADER_SIZE + MAX_ATTRIBUTED_RECORD_SIZE;
/// Most frames are shorter, and so take one read.
const USUAL_FRAME_SIZE: usize = 512;
/// A scan holds this much of the file at a time.
pub(super) const PART_SIZE: u64 = 1 << 20;

/// A record, and the offset of its frame.
pub(super) type Frame = (u64, Record);

pub(super) fn get_frame_size(record: &Record) -> u64 {
    (HEADER_SIZE + record.as_bytes().len()) as u64
}

pub(super) fn write_frame(output: &mut impl io::Write, record: &Record) -> io::Result<()> {
    output.write_all(&MARKER)?;
    output.write_all(&(record.as_bytes().len() as u32).to_le_bytes())?;
    output.write_all(&record.get_id().get_prefix().to_le_bytes())?;
    output.write_all(record.as_bytes())
}

/// Returns the frame's size and its checksum.
fn decode_header(bytes: &[u8]) -> Option<(usize, u64)> {
    let (size, rest) = bytes.strip_prefix(&MARKER)?.split_first_chunk()?;
    let size = HEADER_SIZE + u32::from_le_bytes(*size) as usize;
    (size <= MAX_FRAME_SIZE).then_some((size, u64::from_le_bytes(*rest.first_chunk()?)))
}

fn decode_frame(bytes: &[u8]) -> Option<Record> {
    let (size, checksum) = decode_header(bytes)?;
    let record = Record::from_bytes(bytes.get(HEADER_SIZE..size)?);
    (record.get_id().get_prefix() == checksum).then_some(record)
}

/// Returns `None` if no valid frame starts at `offset`, and fails if that is unknown.
pub(super) fn read_frame(file: &File, offset: u64) -> io::Result<Option<Record>> {
    match read_stored_frame(&StoredFile(file), offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        result => result,
    }
}

fn read_stored_frame(file: &StoredFile, offset: u64) -> io::Result<Option<Record>> {
    let mut start = [0; USUAL_FRAME_SIZE];
    let start_size = file.read_at(&mut start, offset).unwrap_or(0);
    let size = match decode_header(&start[..start_size]) {
        Some((size, _)) if size <= start_size => return Ok(decode_frame(&start)),
        Some((size, _)) => size,
        // The read may have failed for a block after the frame.
        None => {
            file.read_exact_at(&mut start[..HEADER_SIZE], offset)?;
            decode_header(&start).map_or(0, |(size, _)| size)
        }
    };
    let mut bytes = vec![0; size];
    file.read_exact_at(&mut bytes, offset).map(|()| decode_frame(&bytes))
}

/// Identifies the valid frames from a file's start on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Prefix {
    /// The end of the last one.
    pub end: u64,
    pub frame_count: usize,
    /// Covers each frame's offset and checksum.
    digest: u64,
}

impl Prefix {
    pub fn add_frame(&mut self, offset: u64, record: &Record) {
        let checksum = record.get_id().get_prefix();
        self.digest = self.digest.wrapping_add(checksum.wrapping_mul(2 * offset + 1));
        (self.end, self.frame_count) = (offset + get_frame_size(record), self.frame_count + 1);
    }
}

/// The progress of reading a file from its start.
#[derive(Default)]
pub(super) struct Scan {
    pub offset: u64,
    pub prefix: Prefix,
    /// Whether nonzero bytes were outside the valid frames. The rest of a frame in an unread block counts.
    pub is_damaged: bool,
    /// The offsets of the blocks that gave EIO.
    pub unread_offsets: BTreeSet<u64>,
    /// How long the scan may still wait for such blocks.
    pub retry_time: Duration,
}

impl Scan {
    /// Returns the valid frames that start in the next [`PART_SIZE`] bytes, or `None` at the file's
    /// end or at `max_offset`.
    pub fn read_part(&mut self, file: &File, max_offset: u64) -> io::Result<Option<Vec<Frame>>> {
        let file_size = file.metadata()?.len().min(max_offset);
        if self.offset >= file_size {
            return Ok(None);
        }
        let start = self.offset - self.offset % BLOCK_SIZE as u64;
        let part_end = file_size.min(start + PART_SIZE);
        let mut bytes = vec![0; (file_size.min(part_end + MAX_FRAME_SIZE as u64) - start) as usize];
        let unread_indexes = loop {
            let indexes = read_blocks(&StoredFile(file), start, &mut bytes)?;
            if indexes.is_empty() || !wait_for_retry(&mut self.retry_time) {
                break indexes;
            }
        };
        self.unread_offsets
            .extend(unread_indexes.iter().map(|it| start + (it * BLOCK_SIZE) as u64));
        let mut frames = Vec::new();
        while self.offset < part_end {
            let rest = &bytes[(self.offset - start) as usize..];
            if let Some(record) = decode_frame(rest) {
                self.prefix.add_frame(self.offset, &record);
                frames.push((std::mem::replace(&mut self.offset, self.prefix.end), record));
            } else {
                self.is_damaged |= rest[0] != 0;
                self.offset += 1;
            }
        }
        Ok(Some(frames))
    }
}
