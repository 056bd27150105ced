//! The file that holds small blobs, one in each slot of 4 KiB.
//!
//! A file of its own costs a blob two fsyncs that wait for the file system's journal. Here a blob
//! is staged in memory, and one `fdatasync` of space that was written in advance commits many. A
//! slot is a whole disk block, so a torn or failed write cannot damage another blob.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::Arc,
};

use mergemesh_types::{BlobFile, BlobRef, Hash, StoredBlob};
use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate};

use crate::{
    directory::{is_file_at_path, replace_file_with, sync_directory},
    evict_stale_pages,
    read_errors::{BLOCK_SIZE, read_blocks},
};

const SLOT_SIZE: usize = BLOCK_SIZE;
/// The blob's hash and size.
const HEADER_SIZE: usize = 32 + 2;
pub const MAX_PACKED_SIZE: u64 = (SLOT_SIZE - HEADER_SIZE) as u64;
/// Disk space is taken and returned in segments.
const SEGMENT_SLOT_COUNT: u32 = 64;
pub(crate) const SEGMENT_SIZE: usize = SEGMENT_SLOT_COUNT as usize * SLOT_SIZE;
/// Free slots are kept up to this count, so that steady traffic changes no file metadata.
const MAX_FREE_SLOT_COUNT: usize = 2048;
/// Bounds the memory of blobs that wait for a commit. Further ones get files of their own.
const MAX_STAGED_COUNT: usize = 4096;

#[derive(Debug)]
pub(crate) struct Pack {
    path: PathBuf,
    /// Created with the first segment.
    file: Mutex<Option<Arc<File>>>,
    /// Never held during I/O.
    state: Mutex<State>,
    /// Held during writes and fsyncs, so that an fsync's error reaches the blobs that it affects.
    write_lock: Mutex<()>,
    /// Held from the lookup of slots until they are written, so that no write lands in a slot that
    /// has been reused. Unlike `write_lock`, it is free during an fsync.
    slot_lock: Mutex<()>,
}

#[derive(Debug, Default)]
struct State {
    /// By file id.
    slots: HashMap<u64, u32>,
    /// The slot contents that are not durable yet, by file id. A new blob's is empty.
    staged: HashMap<u64, Arc<[u8]>>,
    /// The file ids in `staged` whose content is not in the page cache either.
    unwritten_ids: HashSet<u64>,
    free_slots: BTreeSet<u32>,
    /// Slots of deleted blobs, which the next commit erases.
    deleted_slots: Vec<u32>,
    /// Slots that have given a read error at each attempt since the start. They may have a blob.
    unreadable_slots: BTreeSet<u32>,
    segments: BTreeSet<u32>,
}

/// The file id, the slot and its content.
type StagedBlob = (u64, u32, Arc<[u8]>);

fn get_offset(slot: u32) -> u64 {
    u64::from(slot) * SLOT_SIZE as u64
}

fn list_slots(segment: u32) -> std::ops::Range<u32> {
    segment * SEGMENT_SLOT_COUNT..(segment + 1) * SEGMENT_SLOT_COUNT
}

/// Returns the blob in `slot`, if its bytes match its hash.
pub(crate) fn decode_slot(slot: &[u8]) -> Option<(Hash, &[u8])> {
    let (hash, rest) = slot.split_first_chunk()?;
    let (size, rest) = rest.split_first_chunk()?;
    let bytes = rest.get(..u16::from_le_bytes(*size).into())?;
    (Hash::hash_bytes(bytes).0 == *hash).then_some((Hash(*hash), bytes))
}

/// Without support for holes, the segment keeps its disk space.
fn release_segment(file: &File, segment: u32) {
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    let _ = fallocate(file, flags, get_offset(list_slots(segment).start), SEGMENT_SIZE as u64);
}

impl Pack {
    /// Returns the pack and its intact blobs, which are durable. It erases all other slots that it
    /// can read. An unreadable one stays unused until [`Self::retry_unreadable_slots`] reads it.
    pub fn open(path: PathBuf) -> io::Result<(Self, Vec<BlobFile>)> {
        let (mut state, mut blobs, cell) = (State::default(), Vec::new(), Mutex::default());
        if path.try_exists()? {
            let file = File::options().read(true).write(true).open(&path)?;
            let file_size = file.metadata()?.len();
            for (segment, offset) in (0..).zip((0..file_size).step_by(SEGMENT_SIZE)) {
                let mut bytes = vec![0; (file_size - offset).min(SEGMENT_SIZE as u64) as usize];
                let bad_indexes = read_blocks(&file, offset, &mut bytes)?;
                let has_content = bytes.iter().any(|byte| *byte != 0);
                if !bad_indexes.is_empty() {
                    tracing::warn!("the file of the small payloads has unreadable blocks");
                    blobs.extend(state.restore_segment(segment, &mut bytes));
                    for (index, slot) in list_slots(segment).enumerate() {
                        if bad_indexes.contains(&index) {
                            state.free_slots.remove(&slot);
                            state.unreadable_slots.insert(slot);
                        } else if let Some(content) = bytes.chunks(SLOT_SIZE).nth(index) {
                            file.write_all_at(content, get_offset(slot))?;
                        }
                    }
                } else if has_content {
                    blobs.extend(state.restore_segment(segment, &mut bytes));
                    // After a failed fsync, a slot may be in the page cache only.
                    file.write_all_at(&bytes, offset)?;
                } else {
                    release_segment(&file, segment);
                }
            }
            file.sync_data()?;
            *cell.lock() = Some(Arc::new(file));
        }
        let (write_lock, slot_lock) = Default::default();
        Ok((Self { path, file: cell, state: Mutex::new(state), write_lock, slot_lock }, blobs))
    }

    pub fn has_unreadable_slots(&self) -> bool {
        !self.state.lock().unreadable_slots.is_empty()
    }

    /// Returns the blobs in the slots that have become readable. They are staged, so a commit writes them.
    pub fn retry_unreadable_slots(&self) -> Vec<BlobFile> {
        let (slots, mut files) = (self.state.lock().unreadable_slots.clone(), Vec::new());
        for slot in slots {
            let mut content = vec![0; SLOT_SIZE];
            let read_slot = |file: Arc<File>| file.read_exact_at(&mut content, get_offset(slot));
            if self.get_file().and_then(read_slot).is_err() {
                continue;
            }
            let mut state = self.state.lock();
            state.unreadable_slots.remove(&slot);
            if let Some(file) = state.restore_slot(slot, &content) {
                state.staged.insert(file.file_id, content.into());
                files.push(file);
            } else {
                state.deleted_slots.push(slot);
            }
        }
        files
    }

    fn get_file(&self) -> io::Result<Arc<File>> {
        Ok(self.file.lock().clone().ok_or(io::ErrorKind::NotFound)?)
    }

    /// Writes the pack to its path again if another program has deleted or replaced it there. The
    /// open descriptor still has every blob. The caller holds `write_lock`.
    fn restore_missing_file(&self) -> io::Result<()> {
        let file = self.get_file()?;
        if is_file_at_path(&file, &self.path)? {
            return Ok(());
        }
        tracing::warn!("the file of the small payloads was deleted or replaced; writing it again");
        let _guard = self.slot_lock.lock();
        let (segments, mut bytes) = (self.state.lock().segments.clone(), vec![0; SEGMENT_SIZE]);
        replace_file_with(&self.path, |new_file| {
            segments.iter().try_for_each(|segment| {
                let offset = get_offset(list_slots(*segment).start);
                file.read_exact_at(&mut bytes, offset)?;
                new_file.write_all_at(&bytes, offset)
            })
        })?;
        let new_file = File::options().read(true).write(true).open(&self.path)?;
        *self.file.lock() = Some(Arc::new(new_file));
        Ok(())
    }

    pub fn contains(&self, file_id: u64) -> bool {
        self.state.lock().slots.contains_key(&file_id)
    }

    pub fn is_staged(&self, file: BlobFile) -> bool {
        let state = self.state.lock();
        state.staged.get(&file.file_id).is_some_and(|slot| slot.starts_with(&file.blob.hash.0))
    }

    pub fn has_free_slot(&self) -> bool {
        let state = self.state.lock();
        !state.free_slots.is_empty() && state.staged.len() < MAX_STAGED_COUNT
    }

    /// Takes a free slot without I/O, and returns whether there was one.
    pub fn take_slot(&self, file_id: u64) -> bool {
        let mut state = self.state.lock();
        if state.staged.len() >= MAX_STAGED_COUNT {
            return false;
        }
        let Some(slot) = state.free_slots.pop_first() else { return false };
        state.slots.insert(file_id, slot);
        state.staged.insert(file_id, Arc::default());
        true
    }

    /// Adds a segment, unless a slot is free.
    pub fn add_segment(&self) -> io::Result<()> {
        let _guard = self.write_lock.lock();
        let segment = {
            let state = self.state.lock();
            if !state.free_slots.is_empty() {
                return Ok(());
            }
            (0..).zip(&state.segments).take_while(|(index, used)| index == *used).count() as u32
        };
        if self.file.lock().is_none() {
            let mut options = File::options();
            let file = options.read(true).write(true).create(true).open(&self.path)?;
            self.path.parent().map_or(Ok(()), sync_directory)?;
            *self.file.lock() = Some(Arc::new(file));
        }
        let slots = list_slots(segment);
        self.get_file()?.write_all_at(&vec![0; SEGMENT_SIZE], get_offset(slots.start))?;
        let mut state = self.state.lock();
        state.segments.insert(segment);
        state.free_slots.extend(slots);
        Ok(())
    }

    /// Sets the content of a blob in memory.
    pub fn stage_blob(&self, file_id: u64, hash: &Hash, bytes: &[u8]) -> io::Result<()> {
        let content = [&hash.0[..], &(bytes.len() as u16).to_le_bytes(), bytes].concat();
        if content.len() > SLOT_SIZE {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        let mut state = self.state.lock();
        state.slots.get(&file_id).ok_or(io::ErrorKind::NotFound)?;
        state.staged.insert(file_id, content.into());
        state.unwritten_ids.insert(file_id);
        Ok(())
    }

    /// Writes the staged blobs to the page cache. A commit writes them again, with an fsync.
    pub fn write_staged_blobs(&self) -> io::Result<()> {
        let _guard = self.slot_lock.lock();
        let blobs = {
            let mut state = self.state.lock();
            let file_ids: Vec<_> = state.unwritten_ids.iter().copied().collect();
            state.take_contents(&file_ids)
        };
        self.write_blobs(&blobs, &[])
    }

    /// Writes `blobs`, and zeros into `deleted_slots`. After an error, both are still due.
    fn write_blobs(&self, blobs: &[StagedBlob], deleted_slots: &[u32]) -> io::Result<()> {
        let erasures = deleted_slots.iter().map(|slot| (*slot, &[][..]));
        let contents = blobs.iter().map(|(_, slot, content)| (*slot, &content[..]));
        self.write_slots(erasures.chain(contents).collect()).inspect_err(|_| {
            let mut state = self.state.lock();
            state.deleted_slots.extend(deleted_slots);
            state.unwritten_ids.extend(blobs.iter().map(|(file_id, ..)| *file_id));
        })
    }

    /// Returns the verified bytes of a blob.
    pub fn read_blob(&self, file: BlobFile) -> io::Result<Vec<u8>> {
        let (slot, staged) = {
            let state = self.state.lock();
            let slot = *state.slots.get(&file.file_id).ok_or(io::ErrorKind::NotFound)?;
            (slot, state.staged.get(&file.file_id).cloned())
        };
        let mut stored = Vec::new();
        if staged.is_none() {
            stored.resize(HEADER_SIZE + file.blob.size as usize, 0);
            self.get_file()?.read_exact_at(&mut stored, get_offset(slot))?;
        }
        let blob = decode_slot(staged.as_deref().unwrap_or(&stored));
        let blob = blob.filter(|(hash, _)| *hash == file.blob.hash).ok_or_else(|| {
            io::Error::new(
                io::ErrorKind::InvalidData,
                format!("blob {} is corrupt", file.blob.hash),
            )
        })?;
        Ok(blob.1.to_vec())
    }

    /// Makes [`Self::read_blob`] see any damage of the blob's slot on the disk. Fails if the next
    /// start would not find the pack.
    pub fn evict_stale_slot(&self, file_id: u64) -> io::Result<()> {
        if !is_file_at_path(&*self.get_file()?, &self.path)? {
            let _guard = self.write_lock.lock();
            self.restore_missing_file()?;
        }
        let slot = self.state.lock().slots.get(&file_id).copied();
        if let Some(slot) = slot {
            evict_stale_pages(&*self.get_file()?, get_offset(slot)..get_offset(slot + 1));
        }
        Ok(())
    }

    /// Returns whether the blob was in the pack. Its bytes stay on the disk until the next commit.
    pub fn delete_blob(&self, file_id: u64) -> bool {
        let mut state = self.state.lock();
        let Some(slot) = state.slots.remove(&file_id) else { return false };
        state.staged.remove(&file_id);
        state.unwritten_ids.remove(&file_id);
        state.deleted_slots.push(slot);
        true
    }

    /// Erases the deleted blobs, and makes those of `file_ids` durable that still exist. After an
    /// error they stay staged, and their slots have unknown content.
    pub fn commit_blobs(&self, file_ids: &[u64]) -> io::Result<()> {
        let _guard = self.write_lock.lock();
        let slot_guard = self.slot_lock.lock();
        let (blobs, deleted_slots) = {
            let mut state = self.state.lock();
            (state.take_contents(file_ids), std::mem::take(&mut state.deleted_slots))
        };
        self.write_blobs(&blobs, &deleted_slots)?;
        drop(slot_guard);
        let file = self.get_file()?;
        let empty_segments = self.state.lock().free_erased_slots(&deleted_slots);
        empty_segments.into_iter().for_each(|segment| release_segment(&file, segment));
        if !blobs.is_empty() {
            file.sync_data()?;
            self.restore_missing_file()?;
        }
        let mut state = self.state.lock();
        for (file_id, _, content) in blobs {
            // Other content that was staged meanwhile needs another commit.
            if state.staged.get(&file_id).is_some_and(|staged| *staged == content) {
                state.staged.remove(&file_id);
            }
        }
        Ok(())
    }

    /// Pads each content with zeros, and writes each run of adjacent slots with one call.
    fn write_slots(&self, mut slots: Vec<(u32, &[u8])>) -> io::Result<()> {
        slots.sort_unstable_by_key(|(slot, _)| *slot);
        let runs = slots.chunk_by(|left, right| left.0 + 1 == right.0);
        for run in runs.flat_map(|run| run.chunks(SEGMENT_SLOT_COUNT as usize)) {
            let mut bytes = vec![0; run.len() * SLOT_SIZE];
            for (slot, (_, content)) in bytes.chunks_mut(SLOT_SIZE).zip(run) {
                slot[..content.len()].copy_from_slice(content);
            }
            self.get_file()?.write_all_at(&bytes, get_offset(run[0].0))?;
        }
        Ok(())
    }
}

impl State {
    /// Returns those of `file_ids` that are staged, which the caller is about to write.
    fn take_contents(&mut self, file_ids: &[u64]) -> Vec<StagedBlob> {
        let get_blob = |id: &u64| {
            self.unwritten_ids.remove(id);
            Some((*id, *self.slots.get(id)?, self.staged.get(id)?.clone()))
        };
        file_ids.iter().filter_map(get_blob).collect()
    }

    /// Returns the blob in `content`, if it is intact.
    fn restore_slot(&mut self, slot: u32, content: &[u8]) -> Option<BlobFile> {
        let ((hash, bytes), file_id) = (decode_slot(content)?, rand::random());
        self.slots.insert(file_id, slot);
        let blob = StoredBlob::for_payload(BlobRef { hash, size: bytes.len() as u64 });
        Some(BlobFile { blob, file_id })
    }

    /// Returns the intact blobs of a segment, and zeroes its other slots in `bytes`.
    fn restore_segment(&mut self, segment: u32, bytes: &mut [u8]) -> Vec<BlobFile> {
        self.segments.insert(segment);
        let mut files = Vec::new();
        for (slot, content) in list_slots(segment).zip(bytes.chunks_mut(SLOT_SIZE)) {
            if let Some(file) = self.restore_slot(slot, content) {
                files.push(file);
            } else {
                content.fill(0);
                self.free_slots.insert(slot);
            }
        }
        files
    }

    /// Returns the segments whose disk space is no longer needed.
    fn free_erased_slots(&mut self, slots: &[u32]) -> Vec<u32> {
        self.free_slots.extend(slots);
        let segments: BTreeSet<_> = slots.iter().map(|slot| slot / SEGMENT_SLOT_COUNT).collect();
        let release = |segment: &u32| {
            let is_unneeded = self.free_slots.len() > MAX_FREE_SLOT_COUNT
                && list_slots(*segment).all(|slot| self.free_slots.contains(&slot));
            if is_unneeded {
                self.free_slots.extract_if(list_slots(*segment), |_| true).for_each(drop);
                self.segments.remove(segment);
            }
            is_unneeded
        };
        segments.into_iter().rev().filter(release).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::MetadataExt};

    use super::*;

    fn create_bytes(file_id: u64) -> Vec<u8> {
        format!("the content of blob {file_id}.").into_bytes()
    }

    fn stage_blob(pack: &Pack, file_id: u64) -> BlobFile {
        let bytes = create_bytes(file_id);
        let blob = StoredBlob::for_payload(BlobRef {
            hash: Hash::hash_bytes(&bytes),
            size: bytes.len() as u64,
        });
        pack.add_segment().unwrap();
        assert!(pack.take_slot(file_id));
        pack.stage_blob(file_id, &blob.hash, &bytes).unwrap();
        BlobFile { blob, file_id }
    }

    fn list_stored_blobs(pack: &Pack) -> Vec<StoredBlob> {
        Pack::open(pack.path.clone()).unwrap().1.iter().map(|file| file.blob).collect()
    }

    fn find_blob(pack: &Pack, file_id: u64) -> Option<usize> {
        let bytes = create_bytes(file_id);
        fs::read(&pack.path).unwrap().windows(bytes.len()).position(|window| window == bytes)
    }

    #[test]
    fn restores_committed_blobs_and_erases_deleted_ones() {
        let directory = tempfile::tempdir().unwrap();
        let (pack, _) = Pack::open(directory.path().join("packed")).unwrap();
        let files = [0, 1, 2].map(|file_id| stage_blob(&pack, file_id));
        pack.commit_blobs(&[0, 1]).unwrap();
        assert_eq!(list_stored_blobs(&pack), [files[0].blob, files[1].blob]);
        for file in files {
            assert_eq!(pack.read_blob(file).unwrap(), create_bytes(file.file_id));
        }
        assert!(pack.delete_blob(0));
        pack.commit_blobs(&[0]).unwrap();
        assert_eq!(find_blob(&pack, 0), None);
        assert_eq!(pack.read_blob(files[0]).unwrap_err().kind(), io::ErrorKind::NotFound);
        let reusing_file = stage_blob(&pack, 3);
        pack.commit_blobs(&[3]).unwrap();
        assert_eq!(list_stored_blobs(&pack), [reusing_file.blob, files[1].blob]);
    }

    #[test]
    fn written_blobs_survive_a_kill_without_a_commit() {
        let directory = tempfile::tempdir().unwrap();
        let (pack, _) = Pack::open(directory.path().join("packed")).unwrap();
        let files = [0, 1].map(|file_id| stage_blob(&pack, file_id));
        assert_eq!(list_stored_blobs(&pack), []);
        assert!(pack.delete_blob(0));
        pack.write_staged_blobs().unwrap();
        assert_eq!(list_stored_blobs(&pack), [files[1].blob]);
    }

    #[test]
    fn a_flipped_byte_affects_one_blob_until_it_is_staged_again() {
        let directory = tempfile::tempdir().unwrap();
        let (pack, _) = Pack::open(directory.path().join("packed")).unwrap();
        let files = [0, 1].map(|file_id| stage_blob(&pack, file_id));
        pack.commit_blobs(&[0, 1]).unwrap();
        for offset in 0..HEADER_SIZE + create_bytes(0).len() {
            let byte = fs::read(&pack.path).unwrap()[offset];
            pack.get_file().unwrap().write_all_at(&[byte ^ 1], offset as u64).unwrap();
            assert_eq!(pack.read_blob(files[0]).unwrap_err().kind(), io::ErrorKind::InvalidData);
            assert_eq!(list_stored_blobs(&pack), [files[1].blob]);
            pack.stage_blob(0, &files[0].blob.hash, &create_bytes(0)).unwrap();
            pack.commit_blobs(&[0]).unwrap();
            assert_eq!(pack.read_blob(files[0]).unwrap(), create_bytes(0));
        }
    }

    #[test]
    fn returns_disk_space_below_a_blob_that_stays() {
        let directory = tempfile::tempdir().unwrap();
        let (pack, _) = Pack::open(directory.path().join("packed")).unwrap();
        let file_ids: Vec<_> = (0..MAX_STAGED_COUNT as u64).collect();
        let files: Vec<_> = file_ids.iter().map(|file_id| stage_blob(&pack, *file_id)).collect();
        pack.add_segment().unwrap();
        assert!(!pack.take_slot(u64::MAX), "the staged blobs exceed their memory limit");
        pack.commit_blobs(&file_ids).unwrap();
        let (last, others) = files.split_last().unwrap();
        others.iter().for_each(|file| assert!(pack.delete_blob(file.file_id)));
        pack.commit_blobs(&[]).unwrap();
        let allocated_size = fs::metadata(&pack.path).unwrap().blocks() as usize * 512;
        assert!(allocated_size <= MAX_FREE_SLOT_COUNT * SLOT_SIZE + SEGMENT_SIZE);
        assert_eq!(list_stored_blobs(&pack), [last.blob]);
    }

    #[test]
    fn a_deleted_pack_is_not_written_again_from_a_failed_read() {
        let directory = tempfile::tempdir().unwrap();
        let (pack, _) = Pack::open(directory.path().join("packed")).unwrap();
        let blob = stage_blob(&pack, 0).blob;
        pack.commit_blobs(&[0]).unwrap();
        let write_only = File::options().write(true).open(&pack.path).unwrap();
        let readable = pack.file.lock().replace(Arc::new(write_only));
        fs::remove_file(&pack.path).unwrap();
        assert!(pack.evict_stale_slot(0).is_err());
        *pack.file.lock() = readable;
        pack.evict_stale_slot(0).unwrap();
        assert_eq!(list_stored_blobs(&pack), [blob]);
    }

    #[test]
    fn a_commit_and_a_scrub_write_a_deleted_pack_again() {
        let directory = tempfile::tempdir().unwrap();
        let (pack, _) = Pack::open(directory.path().join("packed")).unwrap();
        let blobs = [0, 1].map(|file_id| stage_blob(&pack, file_id).blob);
        pack.commit_blobs(&[0]).unwrap();
        fs::remove_file(&pack.path).unwrap();
        pack.commit_blobs(&[1]).unwrap();
        assert_eq!(list_stored_blobs(&pack), blobs);
        fs::remove_file(&pack.path).unwrap();
        pack.evict_stale_slot(0).unwrap();
        assert_eq!(list_stored_blobs(&pack), blobs);
    }
}
