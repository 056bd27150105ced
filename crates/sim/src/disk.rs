//! A data directory behind a page cache. Chunks are indexes, not bytes.
//!
//! A killed process leaves the cache intact; a power loss keeps an arbitrary part of what was not
//! fsynced. A failed fsync marks its pages clean without writing them, as Linux does: they stay
//! readable until they are evicted, and a second fsync succeeds.

use std::{collections::BTreeMap, sync::Arc};

use mergemesh_crdt::Record;
use mergemesh_protocol::{ChunkSet, Member, RestoredState};
use mergemesh_types::{BlobFile, Hash, count_chunks};
use rand::{Rng, RngExt};

use crate::oracle::Ledger;

#[derive(Clone)]
pub(crate) struct Disk {
    pub node_id: Hash,
    pub members: Arc<[Arc<Member>]>,
    pub log: RecordLog,
    pub files: BTreeMap<BlobFile, File>,
    /// Deleted files that a power loss may bring back, until the directory is fsynced.
    unlinked_files: Vec<(BlobFile, File)>,
    /// The payload bytes that fit.
    pub capacity: u64,
}

#[derive(Clone, Default)]
pub(crate) struct File {
    /// The chunks that a read finds.
    cached: ChunkSet,
    dirty: ChunkSet,
    synced: ChunkSet,
    /// Chunks whose bytes, or whose stored hashes, changed after they were written.
    pub corrupt_chunks: ChunkSet,
    pub corrupt_hashes: ChunkSet,
    /// Whether a fault has ever changed or removed written content.
    pub was_damaged: bool,
    pub has_final_name: bool,
    /// The value of `has_final_name` at the last fsync of the directory.
    synced_name: Option<bool>,
}

#[derive(Clone, Default)]
pub(crate) struct RecordLog {
    frames: Vec<Frame>,
    /// The frames from this index on were written since the last fsync.
    dirty_start: usize,
    /// The fsynced records. A corrupt frame counts until a start reads the log.
    pub ledger: Ledger,
    pub has_corrupt_frame: bool,
}

#[derive(Clone)]
struct Frame {
    record: Record,
    is_synced: bool,
    is_corrupt: bool,
}

fn is_complete(chunks: &ChunkSet, file: &BlobFile) -> bool {
    chunks.len() == u64::from(count_chunks(file.blob.size))
}

impl File {
    pub fn write_chunk(&mut self, index: u32) {
        if self.corrupt_chunks.remove(index) | self.corrupt_hashes.remove(index) {
            self.synced.remove(index);
        }
        self.cached.insert(index);
        self.dirty.insert(index);
    }

    pub fn is_chunk_valid(&self, index: u32) -> bool {
        self.cached.contains(index)
            && !self.corrupt_chunks.contains(index)
            && !self.corrupt_hashes.contains(index)
    }

    pub fn has_valid_hashes(&self, file: &BlobFile) -> bool {
        is_complete(&self.cached, file) && self.corrupt_hashes.is_empty()
    }

    pub fn is_intact(&self, file: &BlobFile) -> bool {
        self.has_valid_hashes(file) && self.corrupt_chunks.is_empty()
    }

    /// Returns whether every chunk and the final name were fsynced, whatever flipped since.
    pub fn is_durable(&self, file: &BlobFile) -> bool {
        is_complete(&self.synced, file) && self.synced_name == Some(true)
    }

    /// Returns the valid chunks. Intact bytes repair their hashes, as in the real store.
    pub fn scan_chunks(&mut self, file: &BlobFile) -> ChunkSet {
        if is_complete(&self.cached, file) && self.corrupt_chunks.is_empty() {
            self.corrupt_hashes.clear();
        }
        &self.cached - &self.corrupt_chunks - &self.corrupt_hashes
    }

    pub fn sync_chunks(&mut self, is_success: bool) {
        let dirty = std::mem::take(&mut self.dirty);
        if is_success {
            self.synced |= dirty;
        }
    }

    fn evict_clean_pages(&mut self) {
        let remaining = &self.synced | &self.dirty;
        self.was_damaged |= remaining != self.cached;
        self.cached = remaining;
    }
}

impl RecordLog {
    pub fn write_records(&mut self, records: &[Record]) {
        let create_frame =
            |record: &Record| Frame { record: record.clone(), is_synced: false, is_corrupt: false };
        self.frames.extend(records.iter().map(create_frame));
    }

    /// Ends an fsync, which wrote the dirty frames for which `is_written` returns true.
    pub fn sync_frames(&mut self, mut is_written: impl FnMut() -> bool) {
        for frame in self.frames[self.dirty_start..].iter_mut().filter(|_| is_written()) {
            frame.is_synced = true;
            self.ledger.apply_record(&frame.record);
        }
        self.dirty_start = self.frames.len();
    }

    /// Replaces the log atomically and durably.
    pub fn replace_records(&mut self, records: &[Record]) {
        *self = Self::default();
        self.write_records(records);
        self.sync_frames(|| true);
    }

    pub fn corrupt_frame(&mut self, rng: &mut impl Rng) {
        if self.dirty_start > 0 {
            // Recent records are the ones that other nodes may lack.
            let start = if rng.random() { 0 } else { self.dirty_start.saturating_sub(4) };
            self.frames[rng.random_range(start..self.dirty_start)].is_corrupt = true;
            self.has_corrupt_frame = true;
        }
    }

    fn evict_clean_pages(&mut self) {
        let dirty_frames = self.frames.split_off(self.dirty_start);
        self.frames.retain(|frame| frame.is_synced);
        self.dirty_start = self.frames.len();
        self.frames.extend(dirty_frames);
    }

    fn read_records(&mut self) -> Vec<Record> {
        self.sync_frames(|| true);
        let valid_frames = self.frames.iter().filter(|frame| !frame.is_corrupt);
        let records: Vec<_> = valid_frames.map(|frame| frame.record.clone()).collect();
        if self.has_corrupt_frame {
            self.replace_records(&records);
        }
        records
    }
}

impl Disk {
    pub fn new(node_id: Hash) -> Self {
        Self {
            node_id,
            members: Arc::default(),
            log: RecordLog::default(),
            files: BTreeMap::new(),
            unlinked_files: Vec::new(),
            capacity: u64::MAX,
        }
    }

    pub fn open_directory(&mut self) -> RestoredState {
        self.sync_directory();
        let (durable_files, partial_files) =
            self.files.keys().partition(|file| self.files[file].has_final_name);
        let (records, members) = (self.log.read_records(), self.members.to_vec());
        RestoredState { records, members, durable_files, partial_files }
    }

    pub fn get_used_size(&self) -> u64 {
        self.files.keys().map(|file| file.blob.size).sum()
    }

    /// Returns `None` if the disk is full.
    pub fn create_file(&mut self, file: BlobFile) -> Option<&mut File> {
        let fits =
            self.capacity == u64::MAX || self.get_used_size() + file.blob.size <= self.capacity;
        fits.then(|| self.files.entry(file).or_default())
    }

    pub fn delete_file(&mut self, file: BlobFile) {
        self.unlinked_files.extend(self.files.remove_entry(&file));
    }

    pub fn sync_directory(&mut self) {
        self.unlinked_files.clear();
        self.files.values_mut().for_each(|file| file.synced_name = Some(file.has_final_name));
    }

    /// Iterates over the copies of one blob.
    pub fn iter_copies(&self, hash: Hash) -> impl Iterator<Item = (&BlobFile, &File)> {
        let first = BlobFile { blob: mergemesh_types::BlobRef { hash, size: 0 }, file_id: 0 };
        self.files.range(first..).take_while(move |(file, _)| file.blob.hash == hash)
    }

    pub fn has_intact_copy(&self, hash: Hash) -> bool {
        self.iter_copies(hash).any(|(file, state)| state.is_intact(file))
    }

    /// Drops what a failed fsync left in the cache.
    pub fn evict_clean_pages(&mut self) {
        self.log.evict_clean_pages();
        self.files.values_mut().for_each(File::evict_clean_pages);
    }

    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        let written_share = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        let mut is_written = || rng.random_bool(written_share);
        self.log.sync_frames(&mut is_written);
        self.files.extend(self.unlinked_files.drain(..).filter(|_| !is_written()));
        self.files.retain(|_, file| {
            let dirty = std::mem::take(&mut file.dirty);
            file.synced.extend(dirty.iter().filter(|_| is_written()));
            let name = if is_written() { Some(file.has_final_name) } else { file.synced_name };
            file.has_final_name = name == Some(true);
            name.is_some()
        });
        self.evict_clean_pages();
        self.sync_directory();
    }
}
