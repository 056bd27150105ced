//! Writes a held payload again without a dependency, so that a link or a purged base can be deleted.

use std::{
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use mergemesh_codec::{Container, Decoder, compute_max_size};
use mergemesh_protocol::{Event, RebaseCause};
use mergemesh_store::{BlobStore, get_file_size};
use mergemesh_tensor::{
    FileSource,
    chunk::{combine_chunk_hashes, hash_chunk},
};
use mergemesh_types::{BlobFile, CHUNK_SIZE, Hash, StoredBlob, StoredForm, UploadKey};

use super::{
    StagedBlob, Storage,
    rebase_pause::{PausingSource, RebasePause},
    report_result,
};
use crate::{
    blob::PayloadContent,
    events::run_effect,
    space::{Demand, SpaceLoan, lacks_space},
    threads::run_at_niceness,
};

/// An urgent rebase leaves most of a busy core to the merge of its retraction, and still ends in minutes.
const URGENT_NICENESS: i32 = 10;
const IDLE_NICENESS: i32 = 19;

fn run_in_background<T: Send>(
    cause: RebaseCause,
    work: impl FnOnce() -> io::Result<T> + Send,
) -> io::Result<T> {
    run_at_niceness("rebase", if cause.is_urgent() { URGENT_NICENESS } else { IDLE_NICENESS }, work)
}

/// The disk space that a rebase may take beyond the free one, and when it may take the processor.
struct RebaseBudget {
    /// A rebase for space serves a write that may still be refused, and one for a long chain can wait.
    may_evict: bool,
    loan: SpaceLoan,
    pause: RebasePause,
    /// What the end of the rebase frees, less what it has borrowed from the reserve.
    remaining_loan_size: AtomicU64,
}

impl RebaseBudget {
    fn borrow_space(&self, size: u64) -> bool {
        let subtract_size = |remaining_size: u64| remaining_size.checked_sub(size);
        self.remaining_loan_size.fetch_update(Relaxed, Relaxed, subtract_size).is_ok()
            && self.loan.borrow_space(size)
    }
}

/// Appends to a growing file. It holds the last chunk back, since the hash of a blob's only chunk differs
/// from that of its first.
struct RebaseWriter<'a> {
    storage: &'a Storage,
    file: BlobFile,
    budget: &'a RebaseBudget,
    last_chunk: Vec<u8>,
    chunk_hashes: Vec<Hash>,
}

impl RebaseWriter<'_> {
    /// Runs `write`, which takes `size` bytes of the disk.
    fn allocate_space<T>(
        &self,
        size: u64,
        mut write: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let space = &self.storage.space;
        let demand = if self.budget.may_evict { Demand::Write(size) } else { Demand::Read(size) };
        let result = space.allocate_with_eviction(demand, Default::default(), &mut write);
        if lacks_space(&result) && self.budget.borrow_space(size) { write() } else { result }
    }

    /// `blob_size` tells whether the chunk is the only one.
    fn write_last_chunk(&mut self, blob_size: u64) -> io::Result<()> {
        let (index, bytes) = (self.chunk_hashes.len() as u32, &self.last_chunk);
        let (blobs, hash) = (&self.storage.disk.blobs, hash_chunk(blob_size, index, bytes));
        self.allocate_space(bytes.len() as u64, || {
            blobs.write_chunk(self.file, index, bytes, &hash)
        })?;
        self.chunk_hashes.push(hash);
        self.last_chunk.clear();
        Ok(())
    }

    /// Gives the file its final layout, as an encoding of the payload of `old_blob`.
    fn finish_file(mut self, old_blob: StoredBlob) -> io::Result<BlobFile> {
        let size = (self.chunk_hashes.len() * CHUNK_SIZE + self.last_chunk.len()) as u64;
        self.write_last_chunk(size)?;
        let blobs = &self.storage.disk.blobs;
        let bytes = FileSource { file: blobs.open_partial_file(self.file.file_id)?, size };
        let container = Container::read(&bytes).map_err(io::Error::other)?;
        let base = container.get_base_hash().and(old_blob.get_base());
        let form = StoredForm::Encoded { payload: old_blob.get_payload(), base };
        let blob = StoredBlob { hash: combine_chunk_hashes(&self.chunk_hashes), size, form };
        let file = BlobFile { blob, ..self.file };
        self.allocate_space(get_file_size(size) - size, || blobs.open_reader(file)).map(|_| file)
    }
}

impl Write for RebaseWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.budget.pause.wait_until_resumed();
        if self.storage.tasks.is_shut_down() {
            return Err(io::Error::other("the node is stopping"));
        } else if self.last_chunk.len() == CHUNK_SIZE && !bytes.is_empty() {
            self.write_last_chunk(u64::MAX)?;
        }
        let size = bytes.len().min(CHUNK_SIZE - self.last_chunk.len());
        self.last_chunk.extend_from_slice(&bytes[..size]);
        Ok(size)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Storage {
    pub fn rebase_file(self: &Arc<Self>, file: BlobFile, cause: RebaseCause, max_loan_size: u64) {
        self.tasks.run_blocking(self, move |storage| {
            let budget = RebaseBudget {
                may_evict: cause.is_urgent(),
                loan: storage.create_loan(),
                pause: RebasePause::start(storage, cause),
                remaining_loan_size: max_loan_size.into(),
            };
            let (mut new_file, failure) = (None, Err(io::Error::other("its thread has panicked")));
            let result = run_effect(failure, || storage.write_rebased_file(file, cause, &budget));
            let result = result.map(|staged| {
                new_file = Some(staged.file);
                staged.path.keep_file();
            });
            report_result("rebase a payload", result);
            let payload_id = file.get_payload_id();
            storage.host.send_event(Event::FileRebased { payload_id, cause, new_file });
        });
    }

    /// Returns a durable file that has been read back, since it replaces a replica's copy. It blocks.
    fn write_rebased_file(
        self: &Arc<Self>,
        old_file: BlobFile,
        cause: RebaseCause,
        budget: &RebaseBudget,
    ) -> io::Result<StagedBlob> {
        let held = self.open_held_payload(&old_file.get_payload_id(), BlobStore::open_reader);
        let held = held.ok_or(io::ErrorKind::NotFound)??;
        let staged = match held.content {
            PayloadContent::Encoded(decoder) if cause != RebaseCause::PurgedBase => {
                run_in_background(cause, || self.stage_encoding(held.file.blob, &decoder, budget))?
            }
            content => {
                let payload = old_file.blob.get_payload();
                self.stage_copy(payload, &*content.into_source(), Demand::Write(payload.size))?
            }
        };
        // The sync gives the file its final name, which a start takes as proof of this decoding.
        let new =
            self.open_payload(staged.file, BlobStore::open_reader).map_err(io::Error::other)?;
        if let PayloadContent::Encoded(decoder) = new.content {
            let source =
                PausingSource(self.disk.blobs.open_reader(staged.file)?, budget.pause.clone());
            let (container, base) = (decoder.get_container().clone(), staged.file.blob.get_base());
            let (decoder, _) =
                self.open_decoder(Arc::new(source), container, base).map_err(io::Error::other)?;
            let verify =
                || decoder.verify_payload(None, self.thread_count).map_err(io::Error::other);
            let verified = run_in_background(cause, verify)?;
            self.accept_verified_payload(staged.file, verified).map_err(io::Error::other)?;
        }
        let staged = self.sync_staged_blob(staged)?;
        self.disk.blobs.open_reader(staged.file)?.verify()?;
        Ok(staged)
    }

    fn stage_encoding(
        &self,
        old_blob: StoredBlob,
        decoder: &Decoder,
        budget: &RebaseBudget,
    ) -> io::Result<StagedBlob> {
        let max_size = compute_max_size(decoder.get_container().get_layout());
        let blob = StoredBlob::for_growing_upload(UploadKey(Hash::default()), max_size);
        let file = BlobFile { blob, file_id: rand::random() };
        let (last_chunk, chunk_hashes) = Default::default();
        let mut writer = RebaseWriter { storage: self, file, budget, last_chunk, chunk_hashes };
        let path =
            writer.allocate_space(1, || self.disk.blobs.create_growing_file(file.file_id))?;
        decoder.rebase_payload(old_blob.get_payload().hash, self.thread_count, &mut writer)?;
        Ok(StagedBlob { file: writer.finish_file(old_blob)?, path, is_durable: false })
    }
}
