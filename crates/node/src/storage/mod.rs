//! Executes the state machine's disk effects, on threads that may block.

mod arrivals;
mod bindings;
mod decode_queue;
mod holds;
mod local_models;
mod manifests;
mod payloads;
mod rebase_pause;
mod rebases;
mod records;
mod summaries;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
        mpsc,
    },
    time::{Duration, Instant},
};

use mergemesh_crdt::Record;
use mergemesh_protocol::{ChunkSet, Event, EvictionScope, MAX_SPACE_WAIT, Member, RetentionAge};
use mergemesh_store::{BlobStore, FileScan, MAX_PACKED_SIZE, Purpose, TemporaryPath, Upload};
use mergemesh_types::{BlobFile, BlobRef, CHUNK_SIZE, PayloadId};
use parking_lot::Mutex;

pub(crate) use self::{
    arrivals::Arrival,
    bindings::PendingBindings,
    decode_queue::{DecodeOwner, Decoding},
    holds::PayloadHold,
    local_models::StagedBlob,
    manifests::{read_contributions, read_slots},
};
use self::{arrivals::ReceivedFiles, decode_queue::DecodeQueue, payloads::MetadataCache};
use crate::{
    blob::OpenBlob,
    disk::{Disk, RETENTION_FILE, VERIFIED_REBASES_FILE},
    events::{EventSink, run_effect},
    space::{Demand, Space, SpaceLoan, lacks_space},
    threads::{Tasks, run_and_wait, run_wakeup},
    work_queue::WorkQueue,
};

const WRITEBACK_CHUNK_COUNT: u32 = 16;
const GROUP_COMMIT_INTERVAL: Duration = Duration::from_millis(1);
/// On a full disk, an upload waits this long for a merge to return the space that it has borrowed.
const SPACE_TIMEOUT: Duration = Duration::from_secs(1);
/// The state machine has forgotten a file whose deletion failed, so nothing else would repeat it.
const DELETION_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// The first and the longest delay before a file that was unreadable at the start is read again.
const READ_RETRY_DELAYS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));
/// A growing upload borrows this fraction of its remaining size at a time.
const LOAN_STEP_COUNT: u64 = 8;
/// Enough operations of one kind to fill a disk's queue.
const MAX_THREADS_PER_QUEUE: usize = 16;

pub(crate) trait StorageHost: EventSink {
    /// Returns the file of a held blob.
    fn get_file(&self, payload_id: &PayloadId) -> Option<BlobFile>;
    /// Returns a model that this node has merged, and that equals `blob`.
    fn find_model(&self, blob: BlobRef) -> Option<OpenBlob>;
    /// Returns the served model of the version that a fold has made, or is making, the base `blob`.
    fn find_folded_model(&self, blob: BlobRef) -> Option<OpenBlob>;
    /// Makes the blob held, or returns it if it is held already.
    fn add_staged_blob(&self, staged: StagedBlob) -> Option<StagedBlob>;
    fn is_caught_up(&self) -> bool;
    fn should_pause_rebase(&self) -> bool;
    /// Returns `None` once the node is dropped.
    fn create_record_snapshot(&self) -> Option<mergemesh_protocol::RecordSnapshot>;
    /// Returns the records that may use the reserve, and the others.
    fn partition_removals(&self, records: Vec<Record>) -> (Vec<Record>, Vec<Record>);
    /// Updates the reserve's target, and returns `None` if `file` must leave the space to a write.
    fn admit_file(&self, file: BlobFile) -> Option<EvictionScope>;
    /// Blocks while a write waits for disk space, at most for `timeout`.
    fn wait_for_earlier_writes(&self, timeout: Duration);
}

pub(crate) struct Storage {
    disk: Arc<Disk>,
    space: Arc<Space>,
    tasks: Tasks,
    /// Each kind of work on payload files has a queue, so that a write's fsync waits for no scan.
    creation_queue: WorkQueue,
    check_queue: WorkQueue,
    scan_queue: WorkQueue,
    sync_queue: WorkQueue,
    metadata_queue: WorkQueue,
    host: Box<dyn StorageHost>,
    record_queue: mpsc::Sender<Vec<Record>>,
    /// The work of the pack's next commit, or `None` while no thread is committing.
    pack_queue: Mutex<Option<PackBatch>>,
    is_writing_back: AtomicBool,
    metadata: MetadataCache,
    thread_count: usize,
    pub decode_queue: DecodeQueue,
    received_files: ReceivedFiles,
    /// How often the record log was found to be damaged.
    pub log_damage_count: AtomicU64,
    /// The unread blocks of the record logs, or `None` if this process has never had one.
    pub unread_block_count: Mutex<Option<u64>>,
}

#[derive(Default)]
struct PackBatch {
    is_due: bool,
    files: Vec<BlobFile>,
}

/// Logs a failure, and returns whether there was none.
fn report_result(action: &str, result: io::Result<()>) -> bool {
    match &result {
        // A retraction deletes a payload file while other work on it is queued.
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            tracing::debug!(%error, "cannot {action}")
        }
        Err(error) => tracing::warn!(%error, "cannot {action}"),
        Ok(()) => {}
    }
    result.is_ok()
}

fn create_scan_event(file: BlobFile, FileScan { valid_indexes, has_io_error }: FileScan) -> Event {
    Event::FileScanned { file, valid_chunks: valid_indexes.map(ChunkSet::from_iter), has_io_error }
}

/// After a commit of several items, lets the next one collect more. Concurrent writes then share
/// their fsyncs, messages and merges, and a lone writer never waits.
fn pace_commits(commit_start: Instant, item_count: usize) {
    if item_count > 1 {
        std::thread::sleep(GROUP_COMMIT_INTERVAL.saturating_sub(commit_start.elapsed()));
    }
}

/// Returns whether the arrival of chunk `index` should start writeback, which is about every 4 MiB.
pub(crate) fn is_writeback_due(index: u32) -> bool {
    index % WRITEBACK_CHUNK_COUNT == WRITEBACK_CHUNK_COUNT - 1
}

impl Storage {
    /// [`Self::start_record_log`] takes the receiver of `record_queue`.
    pub fn new(
        disk: Arc<Disk>,
        space: Arc<Space>,
        tasks: Tasks,
        thread_count: usize,
        record_queue: mpsc::Sender<Vec<Record>>,
        host: Box<dyn StorageHost>,
    ) -> Arc<Self> {
        let (pack_queue, is_writing_back, metadata) = Default::default();
        let create_queue = || WorkQueue::new(tasks.clone(), MAX_THREADS_PER_QUEUE);
        Arc::new(Self {
            disk,
            space,
            creation_queue: create_queue(),
            check_queue: create_queue(),
            scan_queue: create_queue(),
            sync_queue: create_queue(),
            metadata_queue: create_queue(),
            tasks,
            host,
            record_queue,
            pack_queue,
            is_writing_back,
            metadata,
            thread_count,
            decode_queue: DecodeQueue::new(thread_count),
            received_files: ReceivedFiles::default(),
            log_damage_count: AtomicU64::new(0),
            unread_block_count: Mutex::default(),
        })
    }

    /// Runs `work` in `queue`, and sends its result, or `failure` if it panics.
    fn spawn_operation(
        self: &Arc<Self>,
        queue: &WorkQueue,
        failure: Event,
        work: impl FnOnce(&Self) -> Event + Send + 'static,
    ) {
        queue.run_blocking(self, |storage| {
            storage.host.send_event(run_effect(failure, || work(storage)))
        });
    }

    pub fn store_records(&self, records: Vec<Record>) {
        let queue = self.record_queue.clone();
        run_wakeup(move || drop(queue.send(records)));
    }

    pub fn save_members(self: &Arc<Self>, members: Vec<Arc<Member>>) {
        self.disk.member_writer.set_members(members);
        self.tasks.run_blocking(self, |storage| {
            let disk = &storage.disk;
            let write_file = || disk.member_writer.write_members(&disk.directory, &disk.reserve);
            let is_durable =
                run_effect(false, || report_result("save the member list", write_file()));
            storage.host.send_event(Event::MembersSaved { is_durable });
        });
    }

    pub fn save_retention_ages(&self, ages: Vec<RetentionAge>) {
        self.tasks.run_blocking(&self.disk, move |disk| {
            let result = postcard::to_stdvec(&ages).map_err(io::Error::other).and_then(|bytes| {
                let write_file = || disk.directory.write_checked_file(RETENTION_FILE, &bytes);
                disk.reserve.allocate_space(Purpose::Payload, bytes.len() as u64, write_file)
            });
            report_result("save the ages of retained payloads", result);
        });
    }

    pub fn mark_rebases_verified(&self) {
        self.tasks.run_blocking(&self.disk, |disk| {
            let write_file = || disk.directory.write_checked_file(VERIFIED_REBASES_FILE, &[]);
            let result = disk.reserve.allocate_space(Purpose::Payload, 1, write_file);
            report_result("mark the rebased payloads as verified", result);
        });
    }

    /// Returns the result if it needs no I/O, and otherwise sends it later.
    pub fn create_file(self: &Arc<Self>, file: BlobFile) -> Option<Event> {
        if self.disk.blobs.try_create_packed(file) {
            return Some(Event::FileCreated(file));
        }
        self.creation_queue.run_blocking(self, move |storage| {
            let event =
                run_effect(Some(Event::FileUnwritable(file)), || storage.allocate_file(file));
            event.into_iter().for_each(|event| storage.host.send_event(event));
        });
        None
    }

    /// Returns `None` if a local model has made the blob held, which ends its transfer. It blocks.
    fn allocate_file(self: &Arc<Self>, file: BlobFile) -> Option<Event> {
        let scope = self.host.admit_file(file);
        let demand = scope.and_then(|scope| Demand::for_scope(scope, file.blob.size));
        if let Some(demand) = demand
            && self.create_from_model(file.blob.get_payload(), demand)
        {
            return None;
        }
        let allocate = || self.disk.blobs.create_file(file);
        let result = match demand {
            Some(demand) => self.space.allocate_with_eviction(demand, Duration::ZERO, allocate),
            None if scope.is_some() => allocate(),
            None => Err(io::ErrorKind::StorageFull.into()),
        };
        let create_event =
            if lacks_space(&result) { Event::NoSpaceForFile } else { Event::FileUnwritable };
        let is_created = report_result("create a payload file", result);
        Some(if is_created { Event::FileCreated(file) } else { create_event(file) })
    }

    /// Returns the result if it needs no I/O, and otherwise sends it later.
    pub fn check_file(self: &Arc<Self>, file: BlobFile) -> Option<Event> {
        if self.disk.blobs.is_staged(file) {
            return Some(Event::FileChecked { file, is_valid: true });
        }
        let failure = Event::FileChecked { file, is_valid: false };
        self.spawn_operation(&self.check_queue, failure, move |storage| {
            let is_valid =
                report_result("verify a payload file", storage.disk.blobs.check_file(file));
            Event::FileChecked { file, is_valid }
        });
        None
    }

    pub fn scan_file(self: &Arc<Self>, file: BlobFile) {
        // Chunks that have been verified early may be replaced.
        self.received_files.take_arrival(file);
        self.spawn_scan(file, BlobStore::scan_file);
    }

    pub fn scrub_file(self: &Arc<Self>, file: BlobFile) {
        self.spawn_scan(file, BlobStore::scrub_file);
    }

    fn spawn_scan(self: &Arc<Self>, file: BlobFile, scan: fn(&BlobStore, BlobFile) -> FileScan) {
        let failure = create_scan_event(file, FileScan::UNREADABLE);
        self.spawn_operation(&self.scan_queue, failure, move |storage| {
            create_scan_event(file, scan(&storage.disk.blobs, file))
        });
    }

    /// Reports each file that was unreadable at the start, once it can be read.
    pub async fn retry_unreadable_files(self: Arc<Self>) {
        let (mut delay, max_delay) = READ_RETRY_DELAYS;
        while self.disk.blobs.has_unreadable_files() {
            tokio::time::sleep(delay).await;
            delay = max_delay.min(2 * delay);
            let disk = self.disk.clone();
            let files = run_and_wait(move || disk.blobs.retry_unreadable_files()).await;
            self.host.send_events(&mut files.into_iter().map(Event::FileFound));
        }
        self.host.send_events(&mut std::iter::once(Event::AllFilesIdentified));
    }

    pub fn sync_file(self: &Arc<Self>, file: BlobFile) {
        if self.disk.blobs.is_packed(file) {
            return self.queue_pack_commit(Some(file));
        }
        let failure = Event::FileSynced { file, is_durable: false };
        self.spawn_operation(&self.sync_queue, failure, move |storage| {
            let is_durable =
                report_result("fsync a payload file", storage.disk.blobs.sync_file(file));
            Event::FileSynced { file, is_durable }
        });
    }

    pub fn delete_file(self: &Arc<Self>, file: BlobFile) {
        self.metadata.remove_file(file.file_id);
        self.received_files.take_arrival(file);
        if self.disk.blobs.try_delete_packed(file) {
            return self.queue_pack_commit(None);
        }
        self.space.run_deletion(self, move |storage| {
            let delete_file = || storage.disk.blobs.delete_file(file);
            let is_deleted =
                run_effect(false, || report_result("delete a payload file", delete_file()));
            storage.disk.delete_summary(file);
            if !is_deleted {
                let owner = storage.clone();
                storage.tasks.spawn_task(async move {
                    tokio::time::sleep(DELETION_RETRY_INTERVAL).await;
                    owner.delete_file(file);
                });
            }
        });
    }

    /// Overlaps the disk's work with the transfer. It does nothing while an earlier call is waiting
    /// for the disk, which is then busy anyway.
    pub fn start_writeback(self: &Arc<Self>, file: BlobFile) {
        if !self.is_writing_back.swap(true, Ordering::Relaxed) {
            self.tasks.run_blocking(self, move |storage| {
                storage.disk.blobs.start_writeback(file);
                storage.is_writing_back.store(false, Ordering::Relaxed);
            });
        }
    }

    /// Schedules a commit of the pack, which erases deleted blobs and makes any `file` durable.
    fn queue_pack_commit(self: &Arc<Self>, file: Option<BlobFile>) {
        let mut queue = self.pack_queue.lock();
        if queue.is_none() {
            self.tasks.run_blocking(self, |storage| storage.commit_pack());
        }
        let queue = queue.get_or_insert_default();
        queue.is_due = true;
        queue.files.extend(file);
    }

    fn commit_pack(&self) {
        let take_batch = || {
            let mut queue = self.pack_queue.lock();
            queue.take_if(|batch| !batch.is_due);
            queue.as_mut().map(|batch| std::mem::take(batch).files)
        };
        while let Some(files) = take_batch() {
            let (start, file_count) = (Instant::now(), files.len());
            let blobs = &self.disk.blobs;
            let is_synced = run_effect(false, || {
                report_result("fsync small payloads", blobs.commit_pack(&files))
            });
            let create_event =
                |file| Event::FileSynced { file, is_durable: is_synced && blobs.is_packed(file) };
            self.host.send_events(&mut files.into_iter().map(create_event));
            pace_commits(start, file_count);
        }
    }

    /// Earlier writes get free space first. It blocks unless the blob can be packed.
    pub fn create_upload(&self, size: u64, demand: Demand) -> io::Result<Upload> {
        if size > MAX_PACKED_SIZE {
            self.host.wait_for_earlier_writes(MAX_SPACE_WAIT);
        }
        self.allocate_for_write(demand, || self.disk.blobs.create_upload(size))
    }

    /// Fails unless `size` bytes fit beside the reserve, if necessary by `demand`. It blocks.
    pub fn admit_size(&self, size: u64, demand: Demand) -> io::Result<()> {
        self.allocate_for_write(demand, || self.disk.reserve.admit_payload(size))
    }

    /// Fails unless `size` more bytes of a new or restored pool would fit after an eviction. It blocks.
    pub fn check_pool_space(&self, size: u64) -> io::Result<()> {
        self.space.check_space(size, SPACE_TIMEOUT).map_err(|error| {
            io::Error::new(error.kind(), format!("a pool needs room for two models, and {error}"))
        })
    }

    /// Returns whether a write of `size` bytes would fit after an eviction. It blocks.
    pub fn can_fit_write(&self, size: u64) -> bool {
        self.space.can_fit(Demand::Write(size))
    }

    pub fn create_loan(&self) -> SpaceLoan {
        SpaceLoan::new(&self.space)
    }

    fn allocate_for_write<T>(
        &self,
        demand: Demand,
        allocate: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        self.space.allocate_with_eviction(demand, SPACE_TIMEOUT, allocate)
    }

    pub fn is_blob_held(&self, payload_id: &PayloadId) -> bool {
        self.host.get_file(payload_id).is_some()
    }

    /// Creates the empty file of an upload that takes its space chunk by chunk. `size` is as in
    /// [`Self::allocate_upload_space`]. It blocks.
    pub fn create_growing_upload(
        &self,
        file_id: u64,
        size: Option<u64>,
        loan: &SpaceLoan,
    ) -> io::Result<TemporaryPath> {
        self.host.wait_for_earlier_writes(MAX_SPACE_WAIT);
        self.allocate_upload_space(size, loan, || self.disk.blobs.create_growing_file(file_id))
    }

    /// Runs `write`, which extends a growing upload. On a full disk it borrows a part of
    /// `remaining_size`, which may be far too high. Without that size it takes only free space, since
    /// the upload may never fit. It blocks.
    pub fn allocate_upload_space<T>(
        &self,
        remaining_size: Option<u64>,
        loan: &SpaceLoan,
        write: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let Some(size) = remaining_size else {
            return self.space.retry_during_deletions(Duration::ZERO, write);
        };
        let step_size = (size / LOAN_STEP_COUNT).max(CHUNK_SIZE as u64).min(size.max(1));
        self.allocate_for_write(Demand::Upload(step_size, loan), write)
    }
}
