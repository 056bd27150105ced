//! A data directory behind a page cache. Chunks are indexes, not bytes.
//!
//! A killed process leaves the cache intact; a power loss keeps an arbitrary part of what was not
//! fsynced. A failed fsync marks its pages clean without writing them, as Linux does: they stay
//! readable until they are evicted, and a second fsync succeeds.

mod forms;
mod pack;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

pub(crate) use forms::get_initial_size;
use mergemesh_crdt::Record;
use mergemesh_protocol::{
    ChunkSet, Member, PROTOCOL_VERSION, RestoredState, RetentionAge, StoredBinding,
};
use mergemesh_types::{
    BlobFile, Contribution, ContributionSet, Hash, StoredBlob, StoredForm, count_chunks,
    get_chunk_range,
};
pub(crate) use pack::MAX_PACKED_SIZE;
use rand::{Rng, RngExt};

use crate::oracle::Ledger;

#[derive(Clone)]
pub(crate) struct Disk {
    pub node_id: Hash,
    pub members: Arc<[Arc<Member>]>,
    /// Whether the previous release has used this directory, or a start has found that release in `members`.
    pub has_seen_previous_release: bool,
    pub retention_ages: Vec<RetentionAge>,
    pub log: RecordLog,
    /// By file id.
    pub files: BTreeMap<u64, File>,
    /// (Content hash, file id) of the files that exist, and of some that were deleted.
    content_index: BTreeSet<(Hash, u64)>,
    /// The stored hashes of the encodings that a process has decoded, and matched with their payload.
    pub decoded_hashes: BTreeSet<Hash>,
    /// Those of the encodings for which a process has had a binding that the oracle has checked.
    pub bound_hashes: BTreeSet<Hash>,
    /// Deleted files that a power loss may bring back, until the directory is fsynced.
    unlinked_files: Vec<(u64, File)>,
    /// By pool id, the set whose sums a restarted merge starts from.
    pub snapshots: BTreeMap<Hash, Arc<[Contribution]>>,
    /// By pool id, the last entry of its version history.
    pub last_versions: BTreeMap<Hash, ContributionSet>,
    /// The payload bytes that fit.
    pub capacity: u64,
}

#[derive(Clone, Default)]
pub(crate) struct File {
    pub size: u64,
    /// The hash under which it was created. For the transfer of an upload, that is the upload's key.
    pub initial_hash: Hash,
    /// The form in the file's trailer, or `None` for the canonical one.
    form: Option<StoredForm>,
    /// The stored blob whose chunks were written.
    pub content: Option<StoredBlob>,
    /// The hash of the payload that `content` decodes to.
    pub content_hash: Option<Hash>,
    /// Whether the process has found the file complete under the hash of `content`.
    pub is_identified: bool,
    /// The chunks that a read finds.
    cached: ChunkSet,
    dirty: ChunkSet,
    synced: ChunkSet,
    /// Chunks whose bytes, or whose stored hashes, changed after they were written.
    pub corrupt_chunks: ChunkSet,
    pub corrupt_hashes: ChunkSet,
    /// Whether a fault has ever changed or removed written content.
    pub was_damaged: bool,
    /// Whether it was emptied while no process ran, and has not been verified since.
    pub is_truncated: bool,
    /// Whether the last process has started its deletion.
    pub is_being_deleted: bool,
    /// It gets no fsync.
    pub binding: Option<StoredBinding>,
    pub name: Name,
    /// The name at the last fsync of the directory.
    synced_name: Option<Name>,
}

/// What a start learns about a file. The hashes are those of stored blobs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Name {
    /// A client's upload or a growing file, which a start removes.
    #[default]
    Upload,
    Partial(Hash),
    Final(Hash),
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

impl File {
    pub fn get_stored_hash(&self) -> Option<Hash> {
        self.content.map(|blob| blob.hash)
    }

    fn is_complete(&self, chunks: &ChunkSet) -> bool {
        chunks.len() == u64::from(count_chunks(self.size))
    }

    pub fn is_chunk_valid(&self, index: u32) -> bool {
        self.cached.contains(index)
            && !self.corrupt_chunks.contains(index)
            && !self.corrupt_hashes.contains(index)
    }

    /// Returns whether the stored chunk hashes combine into `hash`.
    pub fn check_hashes(&mut self, hash: Hash) -> bool {
        let is_valid = self.get_stored_hash() == Some(hash)
            && self.is_complete(&self.cached)
            && self.corrupt_hashes.is_empty();
        self.is_identified |= is_valid;
        self.is_truncated &= !is_valid;
        is_valid
    }

    /// Writes `hash` into the trailer, by which a start names a partial file.
    pub fn write_label(&mut self, hash: Hash) {
        if !matches!(self.name, Name::Final(_)) {
            self.name = Name::Partial(hash);
        }
    }

    pub fn has_dirty_chunks(&self) -> bool {
        !self.dirty.is_empty()
    }

    pub fn truncate_content(&mut self) {
        let Self { size, form, content, content_hash, name, synced_name, .. } = *self;
        let (was_damaged, is_truncated) = (true, true);
        *self = Self {
            size,
            form,
            content,
            content_hash,
            name,
            synced_name,
            was_damaged,
            is_truncated,
            ..Self::default()
        };
    }

    pub fn has_flipped_bits(&self) -> bool {
        !self.corrupt_chunks.is_empty() || !self.corrupt_hashes.is_empty()
    }

    pub fn is_intact(&self) -> bool {
        self.is_identified && self.is_complete(&self.cached) && !self.has_flipped_bits()
    }

    /// Returns whether every chunk and the final name were fsynced, whatever flipped since.
    pub fn is_durable(&self) -> bool {
        self.is_complete(&self.synced)
            && (self.is_packed() || self.synced_name == self.get_stored_hash().map(Name::Final))
    }

    /// Returns the valid chunks. Intact bytes repair their hashes, as in the real store.
    pub fn scan_chunks(&mut self, hash: Hash) -> ChunkSet {
        if self.is_complete(&self.cached) && self.corrupt_chunks.is_empty() {
            if self.get_stored_hash() == Some(hash) {
                (self.is_identified, self.is_truncated) = (true, false);
                self.corrupt_hashes.clear();
            } else if self.corrupt_hashes.is_empty() {
                return ChunkSet::new();
            }
        }
        &self.cached - &self.corrupt_chunks - &self.corrupt_hashes
    }

    pub fn sync_chunks(&mut self, is_success: bool) {
        let dirty = std::mem::take(&mut self.dirty);
        if is_success {
            self.synced |= dirty;
        }
    }

    pub fn discard_cached_pages(&mut self) {
        self.sync_chunks(true);
        self.evict_clean_pages();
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

    pub fn has_durable_record(&self) -> bool {
        self.frames.iter().any(|frame| frame.is_synced && !frame.is_corrupt)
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
            has_seen_previous_release: false,
            retention_ages: Vec::new(),
            log: RecordLog::default(),
            files: BTreeMap::new(),
            content_index: BTreeSet::new(),
            decoded_hashes: BTreeSet::new(),
            bound_hashes: BTreeSet::new(),
            unlinked_files: Vec::new(),
            snapshots: BTreeMap::new(),
            last_versions: BTreeMap::new(),
            capacity: u64::MAX,
        }
    }

    pub fn open_directory(&mut self) -> RestoredState {
        self.open_pack();
        self.files.retain(|_, file| file.name != Name::Upload);
        // The store fsyncs the log and the partial files, and drops their pages from the cache.
        self.log.sync_frames(|| true);
        self.log.evict_clean_pages();
        for file in self.files.values_mut().filter(|file| matches!(file.name, Name::Partial(_))) {
            file.discard_cached_pages();
        }
        self.sync_directory();
        let (records, members) = (self.log.read_records(), self.members.to_vec());
        let (retention_ages, last_versions) =
            (self.retention_ages.clone(), self.last_versions.clone());
        self.has_seen_previous_release |=
            members.iter().any(|it| it.wire_version < PROTOCOL_VERSION);
        let mut state = RestoredState {
            records,
            members,
            has_seen_previous_release: self.has_seen_previous_release,
            retention_ages,
            last_versions,
            ..RestoredState::default()
        };
        for (&file_id, file) in &mut self.files {
            file.is_being_deleted = false;
            let (list, hash) = match file.name {
                Name::Upload => continue,
                Name::Partial(hash) => (&mut state.partial_files, hash),
                Name::Final(hash) => (&mut state.durable_files, hash),
            };
            file.is_identified = file.get_stored_hash().map(Name::Final) == Some(file.name);
            let blob_file = BlobFile { blob: file.describe_blob(hash), file_id };
            list.push(blob_file);
            let is_decoded = file.binding.as_ref().is_some_and(|stored| stored.is_decoded);
            state.decoded_file_ids.extend(is_decoded.then_some(file_id));
            if file.name == Name::Final(hash) && !file.check_hashes(hash) {
                state.damaged_files.push(blob_file);
            }
        }
        state
    }

    pub fn get_used_size(&self) -> u64 {
        self.files.values().map(|file| file.size).sum()
    }

    fn has_room(&self, size: u64) -> bool {
        self.capacity == u64::MAX || self.get_used_size() + size <= self.capacity
    }

    /// Returns false if the disk is full.
    pub fn create_file(&mut self, BlobFile { blob, file_id }: BlobFile, name: Name) -> bool {
        let form = (!blob.is_canonical()).then_some(blob.form);
        // A growing file has no trailer.
        let name = if blob.is_growing() { Name::Upload } else { name };
        let (size, initial_hash) = (get_initial_size(&blob), blob.hash);
        let file = File { size, initial_hash, form, name, ..File::default() };
        self.has_room(file.size) && self.files.insert(file_id, file).is_none()
    }

    /// Writes chunk `index` of `content`. Returns false if the file is missing or cannot grow.
    pub fn write_chunk(&mut self, file_id: u64, content: StoredBlob, index: u32) -> bool {
        if !self.extend_growing_file(file_id, get_chunk_range(content.size, index).end) {
            return false;
        }
        let Some(file) = self.files.get_mut(&file_id) else { return false };
        if matches!(file.name, Name::Final(_))
            && file.is_chunk_valid(index)
            && file.content == Some(content)
        {
            return true;
        }
        if file.corrupt_chunks.remove(index) | file.corrupt_hashes.remove(index) {
            file.synced.remove(index);
        }
        file.cached.insert(index);
        if let Name::Final(hash) = file.name {
            file.name = Name::Partial(hash);
        }
        if !file.is_packed() {
            file.dirty.insert(index);
        }
        if *file.content.get_or_insert(content) == content {
            let content_hash = *file.content_hash.insert(content.get_payload().hash);
            self.content_index.insert((content_hash, file_id));
        } else {
            // A chunk of another blob is as useless as a corrupt one, but no fault excuses it.
            file.corrupt_chunks.insert(index);
            file.corrupt_hashes.insert(index);
        }
        true
    }

    pub fn delete_file(&mut self, file_id: u64) {
        self.unlinked_files.extend(self.files.remove_entry(&file_id));
    }

    pub fn sync_directory(&mut self) {
        self.unlinked_files.retain(|(_, file)| file.is_packed());
        self.files.values_mut().for_each(|file| file.synced_name = Some(file.name));
    }

    /// Iterates over the files that have chunks of one payload, in any form.
    pub fn iter_copies(&self, hash: Hash) -> impl Iterator<Item = &File> {
        let entries = self.content_index.range((hash, 0)..=(hash, u64::MAX));
        entries.filter_map(|(_, file_id)| self.files.get(file_id))
    }

    pub fn has_intact_copy(&self, hash: Hash) -> bool {
        self.has_copy(hash, &File::is_intact)
    }

    /// Drops what a failed fsync left in the cache.
    pub fn evict_clean_pages(&mut self) {
        self.log.evict_clean_pages();
        self.files.values_mut().filter(|file| !file.is_packed()).for_each(File::evict_clean_pages);
    }

    pub fn lose_power(&mut self, rng: &mut impl Rng) {
        let written_share = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        let mut is_written = || rng.random_bool(written_share);
        self.log.sync_frames(&mut is_written);
        self.files.extend(self.unlinked_files.drain(..).filter(|_| !is_written()));
        self.files.retain(|_, file| {
            // A start removes a partial file whose trailer was not written.
            let is_unlabeled =
                matches!(file.name, Name::Partial(_)) && file.synced.is_empty() && !is_written();
            file.binding.take_if(|_| !is_written());
            let dirty = std::mem::take(&mut file.dirty);
            file.synced.extend(dirty.iter().filter(|_| is_written()));
            let name = if is_written() { Some(file.name) } else { file.synced_name };
            file.name = name.unwrap_or_default();
            file.is_packed() || name.is_some() && !is_unlabeled
        });
        self.lose_staged_blobs();
        self.evict_clean_pages();
        self.sync_directory();
    }
}
