//! Verifies encoded files while their chunks arrive, from a client or from peers.
//!
//! It only saves time. The verification of the complete file continues from what it has done, or
//! starts again if it has failed.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use mergemesh_codec::{Decoder, DeltaLimits, EarlyVerification, VerifiedPayload};
use mergemesh_protocol::{ChunkSet, Event};
use mergemesh_tensor::{FileSource, IngestError};
use mergemesh_types::{BlobFile, BlobRef, CHUNK_SIZE, PayloadId};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{DecodeOwner, Decoding, Storage};
use crate::threads::run_and_wait;

/// The canonical bytes that are worth a turn in the decode queue and the start of its threads.
const MIN_STEP_SIZE: u64 = 32 << 20;

enum State {
    /// The header is incomplete. An upload has the limits of a delta.
    Starting(Option<DeltaLimits>),
    Running(Box<EarlyVerification>),
    Ended,
}

/// The early verification of one file. Dropping it ends that.
pub(crate) struct Arrival {
    chunk_count: watch::Sender<u32>,
    state: Arc<Mutex<State>>,
}

impl Arrival {
    /// Reports that the file has its first `count` chunks.
    pub fn set_chunk_count(&self, count: u32) {
        self.chunk_count.send_if_modified(|old| std::mem::replace(old, count) != count);
    }
}

/// What the task of one file uses.
struct Follower {
    storage: Arc<Storage>,
    file_id: u64,
    chunk_count: watch::Receiver<u32>,
    state: Weak<Mutex<State>>,
}

impl Follower {
    /// Calls `step` with the bytes so far. Returns `None` once the early verification has ended.
    fn run_step<T>(
        &self,
        step: impl FnOnce(&mut State, FileSource) -> Result<T, IngestError>,
    ) -> Option<T> {
        let state = self.state.upgrade()?;
        let mut state = Some(state.lock()).filter(|state| !matches!(**state, State::Ended))?;
        let size = u64::from(*self.chunk_count.borrow()) * CHUNK_SIZE as u64;
        let file = self.storage.disk.blobs.open_partial_file(self.file_id);
        let result =
            file.map_err(Into::into).and_then(|file| step(&mut state, FileSource { file, size }));
        let end_verification = |error: &IngestError| {
            tracing::debug!(%error, "a payload is verified only once it is complete");
            *state = State::Ended;
        };
        result.inspect_err(end_verification).ok()
    }

    /// Returns the payload's size if enough tensors wait for their verification.
    fn find_due_step(
        &self,
        state: &mut State,
        bytes: FileSource,
    ) -> Result<Option<u64>, IngestError> {
        if let State::Starting(limits) = state {
            let open_base = |hash| Ok(self.storage.open_base(&PayloadId(hash))?.1);
            // The reference may still be arriving itself.
            let (mut reference_id, mut lacks_reference) = (None, false);
            let open_reference = |reference: BlobRef| {
                reference_id = Some(reference.get_payload_id());
                lacks_reference = !self.storage.is_blob_held(&reference.get_payload_id());
                Ok(self.storage.open_reference(reference)?.1)
            };
            let limits = limits.clone();
            match EarlyVerification::start_with_reference(&bytes, limits, open_base, open_reference)
            {
                Ok(Some(early)) => {
                    *state = State::Running(Box::new(early));
                    if let Some(reference_id) = reference_id {
                        self.storage.host.send_event(Event::ReferenceOpened { reference_id });
                    }
                }
                Err(error) if !lacks_reference => return Err(error),
                _ => {}
            }
        }
        let State::Running(early) = state else { return Ok(None) };
        let size = early.find_ready_size(&bytes)?;
        Ok((size >= MIN_STEP_SIZE || size > 0 && early.is_complete())
            .then(|| early.get_payload_size()))
    }

    fn verify_tensors(&self, state: &mut State, bytes: FileSource) -> Result<(), IngestError> {
        let State::Running(early) = state else { return Ok(()) };
        early.verify_ready_tensors(Arc::new(bytes), self.storage.thread_count)
    }

    /// Takes one step, and further ones that are due while the decode queue allows it.
    fn run_turn(&self, owner: DecodeOwner) -> Option<()> {
        loop {
            self.run_step(|state, bytes| self.verify_tensors(state, bytes))?;
            if !self.storage.decode_queue.can_extend_turn(owner)
                || self.run_step(|state, bytes| self.find_due_step(state, bytes))?.is_none()
            {
                return Some(());
            }
        }
    }

    async fn follow_file(self: Arc<Self>, owner: DecodeOwner) -> Option<()> {
        let mut changes = self.chunk_count.clone();
        loop {
            changes.changed().await.ok()?;
            let follower = self.clone();
            let find_step =
                move || follower.run_step(|state, bytes| follower.find_due_step(state, bytes));
            let Some(payload_size) = run_and_wait(find_step).await? else { continue };
            let follower = self.clone();
            let verify = move || follower.run_turn(owner);
            let decoding = Decoding { owner, payload_size, is_complete: false };
            self.storage.decode_queue.run_decoding(decoding, verify).await?;
            // A step has a maximum size, so more may be ready without a new chunk.
            changes.mark_changed();
        }
    }
}

/// A file that peers are sending.
#[derive(Default)]
struct ReceivedFile {
    /// How many of its first chunks it has.
    chunk_count: u32,
    later_chunks: ChunkSet,
    arrival: Option<Arrival>,
}

/// By file id, which stays the same when an upload gets its hash.
#[derive(Default)]
pub(super) struct ReceivedFiles(Mutex<HashMap<u64, ReceivedFile>>);

impl ReceivedFiles {
    pub fn take_arrival(&self, file: BlobFile) -> Option<Arrival> {
        self.0.lock().remove(&file.file_id)?.arrival
    }
}

impl Storage {
    /// Starts to verify the partial file `file_id`, in the turns of `owner`.
    pub fn start_arrival(
        self: &Arc<Self>,
        file_id: u64,
        owner: DecodeOwner,
        limits: Option<DeltaLimits>,
    ) -> Arrival {
        let (sender, chunk_count) = watch::channel(0);
        let arrival =
            Arrival { chunk_count: sender, state: Arc::new(Mutex::new(State::Starting(limits))) };
        let state = Arc::downgrade(&arrival.state);
        let follower = Arc::new(Follower { storage: self.clone(), file_id, chunk_count, state });
        self.tasks.spawn_task(async move { _ = follower.follow_file(owner).await });
        arrival
    }

    /// Notes that a peer's chunk has been written to `file`, which is encoded and lacked it. The
    /// verification starts once `find_owner` returns one, which it does not while a binding is expected.
    pub fn record_received_chunk(
        self: &Arc<Self>,
        file: BlobFile,
        index: u32,
        find_owner: impl FnOnce() -> Option<DecodeOwner>,
    ) {
        let mut files = self.received_files.0.lock();
        let ReceivedFile { chunk_count, later_chunks, arrival } =
            files.entry(file.file_id).or_default();
        later_chunks.insert(index);
        while later_chunks.remove(*chunk_count) {
            *chunk_count += 1;
        }
        if arrival.is_none() {
            *arrival = find_owner().map(|owner| self.start_arrival(file.file_id, owner, None));
        }
        arrival.iter().for_each(|arrival| arrival.set_chunk_count(*chunk_count));
    }

    /// Verifies what `arrival` has not, of the complete file that `decoder` reads. It must run in
    /// the decode queue.
    pub fn verify_payload(
        &self,
        decoder: &Decoder,
        limits: Option<DeltaLimits>,
        arrival: Option<Arrival>,
    ) -> Result<VerifiedPayload, IngestError> {
        let state =
            arrival.map(|arrival| std::mem::replace(&mut *arrival.state.lock(), State::Ended));
        if let Some(State::Running(early)) = state
            && let Some(verified) = early.finish(decoder, self.thread_count)
        {
            return Ok(verified);
        }
        decoder.verify_payload(limits, self.thread_count)
    }
}
