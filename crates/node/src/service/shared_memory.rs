//! Verified bytes in sealed memory files, which concurrent downloads share.
//!
//! A download may not send a file's pages directly, since they could change after verification. A
//! sealed copy cannot change, so it is verified once and then sent with `sendfile` to every client.

use std::{
    collections::{BTreeMap, VecDeque},
    fs::File,
    io::{self, Write},
    ops::Range,
    sync::{Arc, Mutex, PoisonError, RwLock},
};

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, Shared};
use memmap2::Mmap;
use mergemesh_tensor::ChunkSource;
use mergemesh_types::{CHUNK_SIZE, count_chunks};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::OpenBlob;

const SEGMENT_CHUNK_COUNT: u32 = 16;
pub(super) const SEGMENT_SIZE: u64 = SEGMENT_CHUNK_COUNT as u64 * CHUNK_SIZE as u64;
/// Bounds the process's segments to 256 MiB.
static PERMITS: Semaphore = Semaphore::const_new(64);
/// Each segment's end address and file, by its start address.
static MAPPINGS: RwLock<BTreeMap<usize, (usize, Arc<File>)>> = RwLock::new(BTreeMap::new());

/// If `bytes` lie in a sealed memory file, returns that file and their offset in it.
pub fn find_memory_file(bytes: &[u8]) -> Option<(Arc<File>, u64)> {
    let Range { start, end } = bytes.as_ptr_range();
    let mappings = MAPPINGS.read().unwrap_or_else(PoisonError::into_inner);
    let (mapping_start, (mapping_end, file)) = mappings.range(..=start.addr()).next_back()?;
    (end.addr() <= *mapping_end).then(|| (file.clone(), (start.addr() - mapping_start) as u64))
}

struct Segment {
    mapping: Mmap,
    _permit: SemaphorePermit<'static>,
}

impl Segment {
    fn load(
        source: &dyn ChunkSource,
        index: u32,
        permit: SemaphorePermit<'static>,
    ) -> io::Result<Self> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let (mut file, mut buffer) = (File::from(memfd_create("download", flags)?), Vec::new());
        let chunks = index * SEGMENT_CHUNK_COUNT..count_chunks(source.get_size());
        for chunk_index in chunks.take(SEGMENT_CHUNK_COUNT as usize) {
            file.write_all(source.read_chunk(chunk_index, &mut buffer)?)?;
        }
        // SAFETY: no other process has the file, and the seals then forbid every change.
        let mapping = unsafe { Mmap::map(&file)? };
        fcntl_add_seals(&file, SealFlags::FUTURE_WRITE | SealFlags::SHRINK | SealFlags::GROW)?;
        let Range { start, end } = mapping.as_ptr_range();
        let mut mappings = MAPPINGS.write().unwrap_or_else(PoisonError::into_inner);
        mappings.insert(start.addr(), (end.addr(), Arc::new(file)));
        Ok(Self { mapping, _permit: permit })
    }
}

impl AsRef<[u8]> for Segment {
    fn as_ref(&self) -> &[u8] {
        &self.mapping
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        let address = self.mapping.as_ptr().addr();
        MAPPINGS.write().unwrap_or_else(PoisonError::into_inner).remove(&address);
    }
}

/// `None` after any error. The download then reads each chunk itself, and reports a corrupt one.
type SegmentFuture = Shared<BoxFuture<'static, Option<Bytes>>>;

/// The segments of one blob, oldest first. Each of its running downloads holds a reference.
#[derive(Default)]
pub(super) struct SegmentCache(Mutex<VecDeque<(u32, SegmentFuture)>>);

impl SegmentCache {
    /// Returns segment `index` if it is cached, or else if `should_load` and memory is available.
    pub fn get_segment(
        &self,
        blob: &OpenBlob,
        index: u32,
        should_load: bool,
    ) -> Option<SegmentFuture> {
        let mut segments = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, segment)) = segments.iter().find(|(other, _)| *other == index) {
            return Some(segment.clone());
        } else if !should_load {
            return None;
        }
        if PERMITS.available_permits() == 0 {
            // Its permit returns once no download is sending it.
            segments.pop_front();
        }
        let (permit, blob) = (PERMITS.try_acquire().ok()?, blob.clone());
        // A task of its own, so that a slow client cannot delay the others that wait for it.
        let task = tokio::task::spawn_blocking(move || {
            Segment::load(blob.get_reader(), index, permit).map(Bytes::from_owner).ok()
        });
        let segment = task.map(|result| result.ok().flatten()).boxed().shared();
        segments.push_back((index, segment.clone()));
        Some(segment)
    }
}

impl Drop for SegmentCache {
    fn drop(&mut self) {
        let segments = std::mem::take(self.0.get_mut().unwrap_or_else(PoisonError::into_inner));
        // Freeing the pages takes tens of milliseconds.
        if let (false, Ok(runtime)) = (segments.is_empty(), tokio::runtime::Handle::try_current()) {
            runtime.spawn_blocking(move || drop(segments));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn maps_a_part_of_a_segment_to_its_immutable_file() {
        let blob: Vec<u8> = (0..SEGMENT_SIZE + 1000).map(|offset| (offset % 251) as u8).collect();
        let segment = Segment::load(&blob, 1, PERMITS.try_acquire().unwrap()).unwrap();
        assert_eq!(segment.as_ref(), &blob[SEGMENT_SIZE as usize..]);
        let (file, offset) = find_memory_file(&segment.as_ref()[7..]).unwrap();
        let mut bytes = [0; 993];
        file.read_exact_at(&mut bytes, offset).unwrap();
        assert_eq!(bytes, segment.as_ref()[7..]);
        assert!(file.write_at(&[0], 0).is_err());
        assert!(find_memory_file(&blob).is_none());
    }
}
