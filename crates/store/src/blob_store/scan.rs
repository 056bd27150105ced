//! Verifies a stored blob, and repairs its chunk hashes.

use std::{io, ops::Range, os::unix::fs::FileExt, panic::resume_unwind, thread};

use mergemesh_tensor::chunk::{combine_chunk_hashes, hash_chunk};
use mergemesh_types::{BlobFile, Hash, StoredBlob, count_chunks, get_chunk_range};

use super::{BlobStore, is_io_error, is_not_found};
use crate::{
    blob_file::{append_chunk, read_chunk_hashes},
    direct::DirectReader,
    read_errors::open_with_retries,
};

#[derive(Debug, PartialEq, Eq)]
pub struct FileScan {
    /// `None` if the file is missing. All chunks are listed only if the blob matches its hash.
    pub valid_indexes: Option<Vec<u32>>,
    /// Whether other chunks may be valid too.
    pub has_io_error: bool,
}

impl FileScan {
    const MISSING: Self = Self { valid_indexes: None, has_io_error: false };
    pub const UNREADABLE: Self = Self { valid_indexes: Some(Vec::new()), has_io_error: true };

    fn from_indexes(indexes: impl IntoIterator<Item = u32>) -> Self {
        Self { valid_indexes: Some(Vec::from_iter(indexes)), has_io_error: false }
    }
}

/// A read of 4 MiB keeps several requests in the device's queue.
const CHUNKS_PER_READ: usize = 16;
/// A write may wait for the read-back, so the reads and the hashes of a large file overlap.
const MAX_READER_COUNT: u32 = 4;
const MIN_CHUNKS_PER_READER: u32 = 64;

/// Hashes the chunks with `indexes` of a blob of `size` bytes, as the disk holds them.
fn hash_stored_chunks(
    reader: &mut DirectReader,
    size: u64,
    indexes: Range<u32>,
) -> io::Result<Vec<Hash>> {
    let mut hashes = Vec::new();
    for first in indexes.clone().step_by(CHUNKS_PER_READ) {
        let end = indexes.end.min(first + CHUNKS_PER_READ as u32);
        let start_offset = get_chunk_range(size, first).start;
        let bytes = reader.read_range(start_offset..get_chunk_range(size, end - 1).end)?;
        hashes.extend((first..end).map(|index| {
            let Range { start, end } = get_chunk_range(size, index);
            let range = (start - start_offset) as usize..(end - start_offset) as usize;
            hash_chunk(size, index, &bytes[range])
        }));
    }
    Ok(hashes)
}

/// Returns whether the disk holds the blob's bytes and, after them, their chunk hashes.
pub(super) fn is_intact(
    reader: &mut DirectReader,
    StoredBlob { hash, size, .. }: StoredBlob,
) -> io::Result<bool> {
    let chunk_count = count_chunks(size);
    let part_size = chunk_count.div_ceil(MAX_READER_COUNT).max(MIN_CHUNKS_PER_READER);
    let get_part = |first: u32| first..chunk_count.min(first + part_size);
    let hashes = thread::scope(|scope| {
        let mut threads = Vec::new();
        for first in (part_size..chunk_count).step_by(part_size as usize) {
            let mut reader = reader.try_clone()?;
            let hash_part = move || hash_stored_chunks(&mut reader, size, get_part(first));
            threads.push(thread::Builder::new().spawn_scoped(scope, hash_part)?);
        }
        let mut hashes = hash_stored_chunks(reader, size, get_part(0))?;
        for thread in threads {
            hashes.extend(thread.join().unwrap_or_else(|panic| resume_unwind(panic))?);
        }
        io::Result::Ok(hashes)
    })?;
    let table = encode_table(&hashes);
    Ok(combine_chunk_hashes(&hashes) == hash
        && reader.read_range(size..size + table.len() as u64)? == table)
}

pub(super) fn encode_table(chunk_hashes: &[Hash]) -> Vec<u8> {
    chunk_hashes.iter().flat_map(|hash| hash.0).collect()
}

impl BlobStore {
    /// Does what [`Self::scan_file`] does, but reads the disk instead of the page cache.
    pub fn scrub_file(&self, file: BlobFile) -> FileScan {
        if self.is_packed(file) {
            if self.pack.evict_stale_slot(file.file_id).is_err() {
                return FileScan::UNREADABLE;
            }
        } else if let Ok(handle) = open_with_retries(|| self.open_file(file, false))
            && let Some(mut reader) = DirectReader::open(&handle)
        {
            if is_intact(&mut reader, file.blob).unwrap_or(false) {
                return FileScan::from_indexes(0..count_chunks(file.blob.size));
            }
            // The scan and the repair must see the damage too.
            reader.evict_file();
        }
        self.scan_file(file)
    }

    pub fn scan_file(&self, file: BlobFile) -> FileScan {
        if self.is_packed(file) {
            let result = self.pack.read_blob(file);
            let has_io_error = is_io_error(&result);
            return FileScan { has_io_error, ..FileScan::from_indexes(result.ok().map(|_| 0)) };
        }
        // A file without a table of chunk hashes is replaced by one that is allocated whole.
        if file.blob.is_growing() || open_with_retries(|| self.seal_growing_file(file)).is_err() {
            return FileScan::MISSING;
        }
        let StoredBlob { hash, size, .. } = file.blob;
        let handle = open_with_retries(|| self.open_file(file, false));
        if is_not_found(&handle) {
            return FileScan::MISSING;
        }
        let Ok(handle) = handle else { return FileScan::UNREADABLE };
        let stored_hashes = read_chunk_hashes(&handle, size);
        let (mut buffer, mut has_io_error) = (Vec::new(), is_io_error(&stored_hashes));
        let stored_hashes = stored_hashes.unwrap_or_default();
        let mut compute_hash = |index| {
            buffer.clear();
            let result = append_chunk(&handle, size, index, &mut buffer);
            has_io_error |= is_io_error(&result);
            result.ok().map(|()| hash_chunk(size, index, &buffer))
        };
        let actual_hashes: Vec<_> = (0..count_chunks(size)).map(&mut compute_hash).collect();
        let complete_hashes: Option<Vec<Hash>> = actual_hashes.iter().copied().collect();
        match complete_hashes {
            // The bytes are intact, and may be the last copy: repair the table from them.
            Some(hashes) if combine_chunk_hashes(&hashes) == hash => {
                let is_usable =
                    hashes == stored_hashes || self.write_chunk_hashes(file, &hashes).is_ok();
                // The bytes stay usable until the next start even if the file is read-only.
                let _ = self.label_file(file);
                match is_usable {
                    true => FileScan::from_indexes(0..hashes.len() as u32),
                    false => FileScan::UNREADABLE,
                }
            }
            // Consistent chunks of some other blob.
            Some(hashes) if hashes == stored_hashes => FileScan::from_indexes([]),
            _ => {
                let pairs = actual_hashes.into_iter().zip(stored_hashes).zip(0..);
                let valid = pairs.filter(|((actual, stored), _)| *actual == Some(*stored));
                FileScan { has_io_error, ..FileScan::from_indexes(valid.map(|pair| pair.1)) }
            }
        }
    }

    fn write_chunk_hashes(&self, file: BlobFile, chunk_hashes: &[Hash]) -> io::Result<()> {
        tracing::warn!(blob = %file.blob.hash, "repairing the chunk hashes of a payload file");
        let table = encode_table(chunk_hashes);
        let handle = self.open_file(file, true)?;
        handle.write_all_at(&table, file.blob.size).and_then(|()| handle.sync_data())
    }
}
