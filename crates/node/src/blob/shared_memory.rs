//! Verified bytes in sealed memory files, which concurrent downloads share.
//!
//! A download may not send a file's pages directly, since they could change after verification. A
//! sealed copy cannot change, so it is verified once and then sent with `sendfile` to every client.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, Write},
    ops::Range,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, Shared};
use memmap2::Mmap;
use mergemesh_tensor::ChunkSource;
use mergemesh_types::{CHUNK_SIZE, count_chunks};
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{BlobPart, OpenBlob};

const SEGMENT_CHUNK_COUNT: u32 = 16;
pub(crate) const SEGMENT_SIZE: u64 = SEGMENT_CHUNK_COUNT as u64 * CHUNK_SIZE as u64;

pub(crate) struct Segment {
    mapping: Mmap,
    file: Arc<File>,
    _permit: OwnedSemaphorePermit,
}

/// Refers to a segment without keeping its memory.
pub struct SegmentRef(Weak<Segment>);

impl SegmentRef {
    /// If `bytes` lie in the segment, returns its sealed file and their offset in it.
    pub fn locate_bytes(&self, bytes: &[u8]) -> Option<(Arc<File>, u64)> {
        let segment = self.0.upgrade()?;
        let offset = segment.mapping.element_offset(bytes.first()?)?;
        Some((segment.file.clone(), offset as u64))
    }
}

struct SegmentOwner(Arc<Segment>);

impl AsRef<[u8]> for SegmentOwner {
    fn as_ref(&self) -> &[u8] {
        &self.0.mapping
    }
}

impl Segment {
    fn load_from(
        source: &dyn ChunkSource,
        index: u32,
        permit: OwnedSemaphorePermit,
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
        Ok(Self { mapping, file: Arc::new(file), _permit: permit })
    }

    pub fn create_part(self: Arc<Self>, range: Range<usize>) -> BlobPart {
        let segment = Some(SegmentRef(Arc::downgrade(&self)));
        BlobPart { bytes: Bytes::from_owner(SegmentOwner(self)).slice(range), segment }
    }
}

/// `None` after any error. The download then reads each chunk itself, and reports a corrupt one.
type SegmentFuture = Shared<BoxFuture<'static, Option<Arc<Segment>>>>;

/// The segments of one blob, oldest first. Each of its running downloads holds a reference.
#[derive(Default)]
pub(crate) struct SegmentCache(Mutex<VecDeque<(u32, SegmentFuture)>>);

impl SegmentCache {
    /// Returns segment `index` if it is cached, or else if `should_load` and `permits` has one left.
    pub fn get_segment(
        &self,
        blob: &OpenBlob,
        index: u32,
        should_load: bool,
        permits: &Arc<Semaphore>,
    ) -> Option<SegmentFuture> {
        let mut segments = self.0.lock();
        if let Some((_, segment)) = segments.iter().find(|(other, _)| *other == index) {
            return Some(segment.clone());
        } else if !should_load {
            return None;
        }
        if permits.available_permits() == 0 {
            // Its permit returns once no download is sending it.
            segments.pop_front();
        }
        let (permit, blob) = (permits.clone().try_acquire_owned().ok()?, blob.clone());
        // A task of its own, so that a slow client cannot delay the others that wait for it.
        let task = tokio::task::spawn_blocking(move || {
            Segment::load_from(blob.get_reader(), index, permit).map(Arc::new).ok()
        });
        let segment = task.map(|result| result.ok().flatten()).boxed().shared();
        segments.push_back((index, segment.clone()));
        Some(segment)
    }
}

impl Drop for SegmentCache {
    fn drop(&mut self) {
        let segments = std::mem::take(self.0.get_mut());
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
        let permits = Arc::new(Semaphore::new(1));
        let segment = Segment::load_from(&blob, 1, permits.clone().try_acquire_owned().unwrap());
        let part = Arc::new(segment.unwrap()).create_part(0..1000);
        let segment = part.segment.unwrap();
        assert_eq!(part.bytes, blob[SEGMENT_SIZE as usize..]);
        let (file, offset) = segment.locate_bytes(&part.bytes[7..]).unwrap();
        let mut bytes = [0; 993];
        file.read_exact_at(&mut bytes, offset).unwrap();
        assert_eq!(bytes, part.bytes[7..]);
        assert!(file.write_at(&[0], 0).is_err());
        assert!(segment.locate_bytes(&blob).is_none());

        drop(part.bytes);
        assert_eq!(permits.available_permits(), 1);
    }
}
