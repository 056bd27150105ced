//! A client's upload, which is streamed into a file in batches as in `mergemesh-node`.

use std::time::Duration;

use mergemesh_protocol::{Event, SlotPush, WriteRequest, compute_team_id};
use mergemesh_types::{
    BlobFile, BlobRef, Hash, StoredBlob, UploadKey, count_chunks, get_chunk_range,
};
use rand::{RngExt, seq::SliceRandom};

use crate::{clients::Attempt, disk::Name, world::World};

/// The pool whose creation precedes the start of ephemeral nodes.
pub(crate) const FOUNDING_POOL_NAME: &str = "founding";
const CHUNKS_PER_BATCH: usize = 2;

struct Upload {
    attempt: Attempt,
    file: BlobFile,
    /// The key of its `UploadStarted`, once that was reported.
    key: Option<UploadKey>,
    /// In reverse order of arrival.
    remaining_indexes: Vec<u32>,
    /// The client disconnects when no more than this many chunks remain.
    abort_at_count: Option<usize>,
    /// The client's pause before each batch.
    batch_delay: Duration,
}

impl World {
    pub fn start_upload(&mut self, attempt: Attempt, payload: BlobRef) {
        let blob = self.draw_stored_blob(&attempt, payload);
        let file = BlobFile { blob, file_id: self.rng.random() };
        if !self.hosts[attempt.node].disk.create_file(file, Name::Upload) {
            // Like an upload that exceeds what the reserve lends, it evicts once its write is planned.
            let size = self.compute_shortfall(attempt.node, file);
            let process = self.get_process(attempt.node);
            if process.is_some_and(|process| process.core.check_write(&attempt.request).is_ok()) {
                self.deliver_event(
                    attempt.node,
                    Event::SpaceNeeded { size, is_for_manifest: false },
                );
            }
            return self.retry_attempt(attempt);
        }
        let probability =
            if self.faults.has_ended { 0.0 } else { self.scenario.odd_upload_probability };
        let mut remaining_indexes: Vec<_> = (0..count_chunks(blob.size)).rev().collect();
        let chunk_count = remaining_indexes.len();
        // A file whose tensors are not in canonical order completes its chunks in another order.
        if self.draw_bool(probability) && blob.is_canonical() {
            remaining_indexes.shuffle(&mut self.rng);
        }
        let abort_at_count =
            self.draw_bool(probability).then(|| self.rng.random_range(0..chunk_count));
        let duration = if self.draw_bool(probability) {
            self.draw_duration(0.1..60.0)
        } else {
            Duration::ZERO
        };
        // A run cannot begin without its founding write, and no client repeats an aborted upload.
        // A slow one could outlast the wait for it.
        let is_founding = matches!(&attempt.request,
            WriteRequest::CreatePool { name, .. } if name == FOUNDING_POOL_NAME);
        let abort_at_count = abort_at_count.filter(|_| !is_founding);
        let duration = if is_founding { Duration::ZERO } else { duration };
        let batch_delay = duration / chunk_count.div_ceil(CHUNKS_PER_BATCH) as u32;
        self.receive_batch(Upload {
            attempt,
            file,
            key: None,
            remaining_indexes,
            abort_at_count,
            batch_delay,
        });
    }

    /// Copies each of `blobs` into a durable file, and then starts the pin's write.
    pub fn stage_pinned_blobs(
        &mut self,
        mut attempt: Attempt,
        mut blobs: Vec<BlobRef>,
        mut files: Vec<BlobFile>,
    ) {
        let node = attempt.node;
        let Some(blob) = blobs.pop().map(StoredBlob::for_payload) else {
            for file in files {
                self.hand_over_file(node, file, true, None);
            }
            // A pin has no body, so its time starts with the write.
            attempt.first_byte_time = self.now;
            return self.start_write(attempt);
        };
        let file = BlobFile { blob, file_id: self.rng.random() };
        let disk = &mut self.hosts[node].disk;
        if disk.create_file(file, Name::Upload) {
            for index in 0..count_chunks(blob.size) {
                disk.write_chunk(file.file_id, blob, index);
            }
        }
        files.push(file);
        self.sync_file(node, file, move |world, is_durable| {
            if is_durable {
                return world.stage_pinned_blobs(attempt, blobs, files);
            }
            files.iter().for_each(|file| world.hosts[node].disk.delete_file(file.file_id));
            world.retry_attempt(attempt);
        });
    }

    fn receive_batch(&mut self, mut upload: Upload) {
        let remaining_count = upload.remaining_indexes.len().saturating_sub(CHUNKS_PER_BATCH);
        let indexes = upload.remaining_indexes.split_off(remaining_count);
        let ranges = indexes.iter().map(|index| get_chunk_range(upload.file.blob.size, *index));
        let size = ranges.map(|range| range.end - range.start).sum();
        self.schedule_work(upload.attempt.node, upload.batch_delay, move |world| {
            world.receive_segment(upload, indexes, size);
        });
    }

    fn receive_segment(&mut self, upload: Upload, indexes: Vec<u32>, unsent_size: u64) {
        // Behind a queue, a whole batch is in flight.
        let max_size = self.network.queue_limit.map_or(self.scenario.segment_size, |_| u64::MAX);
        let (node, size) = (upload.attempt.node, unsent_size.min(max_size));
        if size == 0 {
            return self.write_batch(upload, indexes);
        }
        let delay = self.network.download_segment(self.now, node, size);
        self.schedule_work(node, delay, move |world| {
            world.receive_segment(upload, indexes, unsent_size - size)
        });
    }

    fn write_batch(&mut self, mut upload: Upload, indexes: Vec<u32>) {
        let (node, file) = (upload.attempt.node, upload.file);
        // Writes stop when the faults end, so a slow client gives up then.
        let is_abandoned = self.faults.has_ended && !upload.batch_delay.is_zero();
        if is_abandoned || upload.abort_at_count >= Some(upload.remaining_indexes.len()) {
            return self.abort_upload(upload);
        }
        for &index in &indexes {
            self.hosts[node].disk.write_chunk(file.file_id, file.blob, index);
        }
        let is_last = upload.remaining_indexes.is_empty();
        if upload.key.is_none() && !is_last {
            let key = *upload.key.insert(UploadKey(Hash(self.rng.random())));
            let fingerprint = file.blob.hash.get_prefix() ^ u64::from(indexes[0]);
            // Only the canonical size bounds that of an encoding that is still being written.
            let blob = match file.blob.is_canonical() {
                true => StoredBlob::for_upload(key, file.blob.size),
                false => StoredBlob::for_growing_upload(key, file.blob.get_payload().size),
            };
            let file = BlobFile { blob, ..file };
            let team_id = match &upload.attempt.request {
                WriteRequest::Push { requester, .. }
                | WriteRequest::SlotPush(SlotPush { requester, .. }) => {
                    compute_team_id(&requester.team)
                }
                _ => 0,
            };
            self.deliver_event(node, Event::UploadStarted { file, fingerprint, team_id });
            self.open_reference(node, upload.file.blob);
        }
        if let Some(upload_key) = upload.key {
            self.deliver_event(node, Event::UploadProgress { upload_key, indexes });
        }
        if is_last { self.verify_upload(upload) } else { self.receive_batch(upload) }
    }

    fn abort_upload(&mut self, upload: Upload) {
        let node = upload.attempt.node;
        self.hosts[node].disk.delete_file(upload.file.file_id);
        if let Some(upload_key) = upload.key {
            let delay = self.draw_duration(0.00001..0.01);
            self.schedule_work(node, delay, move |world| {
                world.deliver_event(node, Event::UploadAborted { upload_key });
            });
        }
        self.retry_attempt(upload.attempt);
    }

    /// The entry node decodes an encoded upload before it hands the file over.
    fn verify_upload(&mut self, upload: Upload) {
        let (node, file) = (upload.attempt.node, upload.file);
        if file.blob.is_canonical() {
            return self.finish_upload(upload);
        } else if let Some(state) = self.hosts[node].disk.files.get_mut(&file.file_id) {
            state.check_hashes(file.blob.hash);
        }
        self.verify_encoding(node, file, move |world, unreadable_id| {
            let Some(payload_id) = unreadable_id else { return world.finish_upload(upload) };
            let process = world.get_process(node).filter(|_| payload_id != file.get_payload_id());
            if let Some(base) = process.and_then(|process| process.core.get_file(&payload_id)) {
                world.deliver_event(node, Event::FileUnreadable(base));
            }
            world.abort_upload(upload);
        });
    }

    fn finish_upload(&mut self, upload: Upload) {
        let (node, file) = (upload.attempt.node, upload.file);
        let Some(process) = self.get_process(node) else {
            return self.retry_attempt(upload.attempt);
        };
        if !process.core.has_any_file(&file.get_payload_id()) {
            return self.submit_upload(upload, false);
        }
        self.sync_file(node, file, |world, is_durable| {
            if is_durable { world.submit_upload(upload, true) } else { world.abort_upload(upload) }
        });
    }

    fn submit_upload(&mut self, upload: Upload, is_durable: bool) {
        let process = self.get_process(upload.attempt.node);
        if process
            .is_some_and(|process| process.core.check_dependencies(&upload.file.blob).is_err())
        {
            return self.abort_upload(upload);
        }
        self.hand_over_file(upload.attempt.node, upload.file, is_durable, upload.key);
        self.start_write(upload.attempt);
    }

    fn hand_over_file(
        &mut self,
        node: usize,
        file: BlobFile,
        is_durable: bool,
        upload_key: Option<UploadKey>,
    ) {
        if let Some(state) = self.hosts[node].disk.files.get_mut(&file.file_id) {
            state.is_identified = true;
        }
        self.label_file(node, file);
        self.deliver_event(node, Event::FileUploaded { file, is_durable, upload_key });
    }
}
