//! The file of one patch, which responses read while it is still being encoded.

use std::{io, os::unix::fs::FileExt, sync::Arc};

use bytes::Bytes;
use futures::{Stream, stream};
use mergemesh_codec::{encode_model_patch, interleave_frames};
use mergemesh_store::Purpose;
use mergemesh_types::Hash;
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
    /// The offset in the file at which each written batch ends.
    batch_ends: Vec<u64>,
    phase: Phase,
}

pub(super) struct PatchFile {
    pub reference_hash: Hash,
    pub target_hash: Hash,
    /// Each read or write takes its own reference, so that a stalled response holds none.
    file: Mutex<Option<Arc<NamedTempFile>>>,
    progress: watch::Sender<Progress>,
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
        }
    }

    /// Returns the bytes that have been written so far.
    pub fn get_size(&self) -> u64 {
        self.progress.borrow().batch_ends.last().copied().unwrap_or(0)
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
            self.progress.send_modify(|progress| progress.batch_ends.push(offset + size));
            Ok(())
        })?;
        self.progress.send_modify(|progress| {
            if progress.phase == Phase::Encoding {
                progress.phase = Phase::Complete;
            }
        });
        Ok(())
    }

    /// Waits until batch `index` is written, and returns its offset and size. Returns `None` if the
    /// patch has fewer batches.
    async fn locate_batch(&self, index: usize) -> io::Result<Option<(u64, usize)>> {
        let mut receiver = self.progress.subscribe();
        let is_settled = |progress: &Progress| {
            index < progress.batch_ends.len() || progress.phase != Phase::Encoding
        };
        let progress = receiver.wait_for(is_settled).await.expect("`self` has the sender");
        if progress.phase == Phase::Discarded {
            return Err(describe_discarded());
        }
        let start = progress.batch_ends.get(index.wrapping_sub(1)).copied().unwrap_or(0);
        Ok(progress.batch_ends.get(index).map(|end| (start, (end - start) as usize)))
    }

    fn read_batch(&self, (offset, size): (u64, usize)) -> io::Result<Vec<u8>> {
        let (file, mut batch) = (self.file.lock().clone(), vec![0; size]);
        file.ok_or_else(describe_discarded)?
            .as_file()
            .read_exact_at(&mut batch, offset)
            .map(|()| batch)
    }
}

/// The patches that lead from a client's model to the requested one, in order.
#[derive(Clone)]
pub struct PatchChain(pub(super) Arc<[Arc<PatchFile>]>);

impl PatchChain {
    pub fn count_patches(&self) -> usize {
        self.0.len()
    }

    async fn read_batch(self, index: usize) -> io::Result<Option<Bytes>> {
        let mut locations = Vec::new();
        for patch in &*self.0 {
            let Some(location) = patch.locate_batch(index).await? else { return Ok(None) };
            locations.push(location);
        }
        run_and_wait(move || {
            let batches =
                self.0.iter().zip(locations).map(|(patch, location)| patch.read_batch(location));
            Ok(Some(interleave_frames(batches.collect::<io::Result<_>>()?)?.into()))
        })
        .await
    }

    /// Streams the frames of all patches, interleaved by chunk.
    pub fn into_stream(self) -> impl Stream<Item = io::Result<Bytes>> + Send {
        stream::try_unfold(0, move |index| {
            let batch = self.clone().read_batch(index);
            async move { Ok(batch.await?.map(|bytes| (bytes, index + 1))) }
        })
    }
}
