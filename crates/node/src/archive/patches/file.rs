//! The file of one patch, which responses read while it is still being encoded.

use std::{
    io,
    os::unix::fs::FileExt,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use bytes::Bytes;
use futures::{Stream, stream};
use mergemesh_codec::{append_stored_frame, encode_model_patch};
use mergemesh_store::Purpose;
use mergemesh_types::{CHUNK_SIZE, Hash};
use parking_lot::Mutex;
use tempfile::NamedTempFile;
use tokio::sync::watch;

use crate::{blob::OpenBlob, disk::Disk, threads::run_and_wait};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Encoding,
    Complete,
    /// The encoding failed, or the file was evicted.
    Discarded,
}

#[derive(Default)]
struct Progress {
    /// The bytes of the whole frames that are written.
    size: u64,
    phase: Phase,
}

pub(super) struct PatchFile {
    pub reference_hash: Hash,
    pub target_hash: Hash,
    /// Each read or write takes its own reference, so that a stalled response holds none.
    file: Mutex<Option<Arc<NamedTempFile>>>,
    progress: watch::Sender<Progress>,
    chain_count: AtomicUsize,
}

fn describe_discarded() -> io::Error {
    io::Error::other("the patch could not be encoded, or was evicted")
}

impl PatchFile {
    pub fn new(reference_hash: Hash, target_hash: Hash) -> Self {
        Self {
            reference_hash,
            target_hash,
            file: Mutex::default(),
            progress: watch::Sender::default(),
            chain_count: AtomicUsize::new(0),
        }
    }

    /// Returns the bytes that have been written so far.
    pub fn get_size(&self) -> u64 {
        self.progress.borrow().size
    }

    pub fn has_model(&self, model_hash: Hash) -> bool {
        [self.reference_hash, self.target_hash].contains(&model_hash)
    }

    pub fn has_response(&self) -> bool {
        self.chain_count.load(Ordering::Relaxed) > 0
    }

    pub fn is_discarded(&self) -> bool {
        self.progress.borrow().phase == Phase::Discarded
    }

    /// Frees the file's space, and fails the responses that still read it. It blocks.
    pub fn discard(&self) {
        self.progress.send_modify(|progress| progress.phase = Phase::Discarded);
        let _file = self.file.lock().take();
    }

    /// It blocks, and takes only free disk space.
    pub fn encode(
        &self,
        disk: &Disk,
        [reference, target]: [&OpenBlob; 2],
        thread_count: usize,
    ) -> io::Result<()> {
        let file =
            Arc::new(NamedTempFile::with_prefix_in("patch.", disk.directory.get_path("models"))?);
        *self.file.lock() = Some(file.clone());
        encode_model_patch(reference.get_reader(), target.get_reader(), thread_count, |batch| {
            if self.is_discarded() {
                return Err(describe_discarded());
            }
            let (offset, size) = (self.get_size(), batch.len() as u64);
            disk.reserve.allocate_space(Purpose::Payload, size, || {
                file.as_file().write_all_at(&batch, offset)
            })?;
            self.progress.send_modify(|progress| progress.size = offset + size);
            Ok(())
        })?;
        self.progress.send_modify(|progress| {
            if progress.phase == Phase::Encoding {
                progress.phase = Phase::Complete;
            }
        });
        Ok(())
    }

    /// Waits until the frame at `offset` is written, and returns whether the patch has one.
    async fn wait_for_frame(&self, offset: u64) -> io::Result<bool> {
        let mut receiver = self.progress.subscribe();
        let is_settled =
            |progress: &Progress| offset < progress.size || progress.phase != Phase::Encoding;
        let progress = receiver.wait_for(is_settled).await.expect("`self` has the sender");
        if progress.phase == Phase::Discarded {
            return Err(describe_discarded());
        }
        Ok(offset < progress.size)
    }

    /// Returns the offset of the next frame.
    fn append_frame(&self, offset: u64, output: &mut Vec<u8>) -> io::Result<u64> {
        let file = self.file.lock().clone().ok_or_else(describe_discarded)?;
        append_stored_frame(file.as_file(), offset, output)
    }
}

/// The patches that lead from a client's model to the requested one, in order.
pub struct PatchChain(Vec<Arc<PatchFile>>);

impl Drop for PatchChain {
    fn drop(&mut self) {
        self.0.iter().for_each(|file| _ = file.chain_count.fetch_sub(1, Ordering::Relaxed));
    }
}

impl PatchChain {
    pub(super) fn new(files: Vec<Arc<PatchFile>>) -> Self {
        files.iter().for_each(|file| _ = file.chain_count.fetch_add(1, Ordering::Relaxed));
        Self(files)
    }

    pub fn count_patches(&self) -> usize {
        self.0.len()
    }

    /// Streams the frames of all patches, interleaved by chunk.
    pub fn into_stream(self) -> impl Stream<Item = io::Result<Bytes>> + Send {
        let reader = ChainReader { offsets: vec![0; self.0.len()], next_index: 0, chain: self };
        stream::try_unfold(reader, |mut reader| async move {
            let (patch, offset) = reader.get_next_frame();
            if !patch.wait_for_frame(offset).await? {
                return Ok(None);
            }
            run_and_wait(move || Ok(Some((reader.read_piece()?, reader)))).await
        })
    }
}

/// The position of one response in each patch of a chain.
struct ChainReader {
    chain: PatchChain,
    offsets: Vec<u64>,
    /// The patch that has the next frame.
    next_index: usize,
}

impl ChainReader {
    fn get_next_frame(&self) -> (&PatchFile, u64) {
        (&self.chain.0[self.next_index], self.offsets[self.next_index])
    }

    /// Reads frames that are written already, until they reach the size of a chunk. So a response
    /// buffers as much as that of a whole model, whatever the length of its chain.
    fn read_piece(&mut self) -> io::Result<Bytes> {
        let mut piece = Vec::new();
        while piece.len() < CHUNK_SIZE
            && let (patch, offset) = self.get_next_frame()
            && offset < patch.get_size()
        {
            self.offsets[self.next_index] = patch.append_frame(offset, &mut piece)?;
            self.next_index = (self.next_index + 1) % self.offsets.len();
        }
        Ok(piece.into())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use futures::TryStreamExt;

    use super::*;

    const FRAME_SIZE: u32 = 100_000;

    fn create_frame(patch_index: u8, chunk_index: u8) -> Vec<u8> {
        let body = [patch_index, chunk_index].repeat(FRAME_SIZE as usize / 2);
        [&FRAME_SIZE.to_le_bytes()[..], &body].concat()
    }

    #[tokio::test]
    async fn streams_a_long_chain_in_small_pieces() {
        let create_patch = |patch_index| {
            let bytes: Vec<u8> =
                (0..4).flat_map(|index| create_frame(patch_index, index)).collect();
            let (patch, mut file) =
                (PatchFile::new(Hash::default(), Hash::default()), NamedTempFile::new().unwrap());
            file.write_all(&bytes).unwrap();
            *patch.file.lock() = Some(Arc::new(file));
            patch
                .progress
                .send_replace(Progress { size: bytes.len() as u64, phase: Phase::Complete });
            Arc::new(patch)
        };
        let chain = PatchChain::new((0..20).map(create_patch).collect());
        let pieces: Vec<_> = chain.into_stream().try_collect().await.unwrap();
        assert!(pieces.iter().all(|piece| piece.len() < 2 * CHUNK_SIZE));
        let create_frames =
            |chunk_index| (0..20).flat_map(move |index| create_frame(index, chunk_index));
        assert!(pieces.concat() == (0..4).flat_map(create_frames).collect::<Vec<_>>());
    }
}
