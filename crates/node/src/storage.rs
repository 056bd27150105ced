//! Executes the state machine's disk effects, on threads that may block.

use std::{
    io,
    sync::{Arc, Mutex, PoisonError, atomic::Ordering, mpsc::Receiver},
    time::{Duration, Instant},
};

use mergemesh_crdt::Record;
use mergemesh_protocol::{ChunkSet, Event, Member};
use mergemesh_store::RecordLog;
use mergemesh_types::BlobFile;

use crate::{
    PublishedVersion,
    driver::{Driver, run_and_wait},
    space::lacks_space,
};

pub const MEMBERS_FILE: &str = "members";
const WRITEBACK_CHUNK_COUNT: u32 = 16;
const GROUP_COMMIT_INTERVAL: Duration = Duration::from_millis(1);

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

/// After a commit of several items, lets the next one collect more. Concurrent writes then share
/// their fsyncs, messages and merges, and a lone writer never waits.
fn pace_commits(commit_start: Instant, item_count: usize) {
    if item_count > 1 {
        std::thread::sleep(GROUP_COMMIT_INTERVAL.saturating_sub(commit_start.elapsed()));
    }
}

fn report_append(driver: &Arc<Driver>, records: Vec<Record>, result: io::Result<()>) {
    // The backlog's retries would flood the node's log, and `/readyz` has the cause.
    let event = if lacks_space(&result) {
        Event::NoSpaceForRecords(records)
    } else if report_result("store records", result) {
        Event::RecordsStored(records)
    } else {
        Event::RecordsNotStored(records)
    };
    driver.handle_event(event);
}

/// On a full disk, removals are stored without the other records.
fn store_records(driver: &Arc<Driver>, log: &mut RecordLog, records: Vec<Record>) {
    let reserve = &driver.disk.reserve;
    let result = log.append(&records, reserve);
    if !lacks_space(&result) {
        return report_append(driver, records, result);
    }
    let (removals, others) = driver.lock_state().core.partition_removals(records);
    if !removals.is_empty() {
        let result = log.append_removals(&removals, reserve);
        report_append(driver, removals, result);
    }
    if !others.is_empty() {
        report_append(driver, others, result);
    }
}

/// Appends records with one fsync for all that are waiting, and scrubs the log.
pub fn run_record_log(
    driver: &Arc<Driver>,
    mut log: RecordLog,
    batches: &Receiver<Vec<Record>>,
    scrub_interval: Duration,
) {
    // This thread also applies the records, so the state machine has every stored one.
    let rewrite_log = |log: &mut RecordLog| {
        let records: Vec<_> = driver.lock_state().core.get_records().iter().cloned().collect();
        report_result("rewrite the record log", log.rewrite(&records, &driver.disk.reserve));
    };
    if log.is_damaged() {
        rewrite_log(&mut log);
    }
    let mut last_scrub = Instant::now();
    while !driver.shutdown.is_cancelled() {
        let first_batch = batches.recv_timeout(scrub_interval.saturating_sub(last_scrub.elapsed()));
        let records: Vec<_> = first_batch.into_iter().chain(batches.try_iter()).flatten().collect();
        if !records.is_empty() {
            let (start, record_count) = (Instant::now(), records.len());
            if log.has_failed() {
                rewrite_log(&mut log);
            }
            store_records(driver, &mut log, records);
            pace_commits(start, record_count);
        }
        if last_scrub.elapsed() >= scrub_interval {
            if !log.verify() || log.has_failed() {
                tracing::warn!("the record log is damaged; rewriting it");
                rewrite_log(&mut log);
            }
            last_scrub = Instant::now();
        }
    }
}

pub async fn scrub_models(driver: Arc<Driver>, interval: Duration) {
    loop {
        tokio::time::sleep(interval).await;
        let pool_ids: Vec<_> = driver.lock_state().pools.keys().copied().collect();
        for pool_id in pool_ids {
            let version =
                driver.lock_state().pools.get(&pool_id).and_then(|pool| pool.get_served().cloned());
            let (Some(version), driver) = (version, driver.clone()) else { continue };
            run_and_wait(move || {
                if let Err(error) = version.model.get_reader().verify() {
                    version.model.report_read_error(&driver, &error);
                }
            })
            .await;
        }
    }
}

pub fn drop_version(driver: &Arc<Driver>, version: Arc<PublishedVersion>) {
    driver.space.replaced_models.add_model(&version.model);
    drop(version);
    // Takes back the space that the reserve lent to the new model, if the disk is full.
    driver.refill_reserve();
}

pub fn save_members(driver: &Driver, members: &[Arc<Member>]) {
    let bytes = postcard::to_stdvec(members).map_err(io::Error::other);
    let result =
        bytes.and_then(|bytes| driver.disk.directory.write_checked_file(MEMBERS_FILE, &bytes));
    report_result("save the member list", result);
}

pub fn create_file(driver: &Arc<Driver>, file: BlobFile) {
    let must_yield = {
        let state = driver.lock_state();
        driver.update_reserve_target(&state);
        state.core.must_yield_space(file)
    };
    let result = if must_yield {
        Err(io::ErrorKind::StorageFull.into())
    } else {
        let allocate = || driver.disk.blobs.create_file(file);
        driver.allocate_with_eviction(file.blob.size, Duration::ZERO, allocate)
    };
    let create_event =
        if lacks_space(&result) { Event::NoSpaceForFile } else { Event::FileUnwritable };
    let is_created = report_result("create a payload file", result);
    driver.handle_event(if is_created { Event::FileCreated(file) } else { create_event(file) });
}

pub fn check_file(driver: &Arc<Driver>, file: BlobFile) {
    let is_valid = report_result("verify a payload file", driver.disk.blobs.check_file(file));
    driver.handle_event(Event::FileChecked { file, is_valid });
}

pub fn scan_file(driver: &Arc<Driver>, file: BlobFile) {
    let valid_chunks = driver.disk.blobs.scan_file(file).map(ChunkSet::from_iter);
    driver.handle_event(Event::FileScanned { file, valid_chunks });
}

pub fn scrub_file(driver: &Arc<Driver>, file: BlobFile) {
    let valid_chunks = driver.disk.blobs.scrub_file(file).map(ChunkSet::from_iter);
    driver.handle_event(Event::FileScanned { file, valid_chunks });
}

pub fn sync_file(driver: &Arc<Driver>, file: BlobFile) {
    let is_durable = report_result("fsync a payload file", driver.disk.blobs.sync_file(file));
    driver.handle_event(Event::FileSynced { file, is_durable });
}

/// Returns whether the arrival of chunk `index` should start writeback, which is about every 4 MiB.
pub fn is_writeback_due(index: u32) -> bool {
    index % WRITEBACK_CHUNK_COUNT == WRITEBACK_CHUNK_COUNT - 1
}

/// Overlaps the disk's work with the transfer. It does nothing while an earlier call is waiting for
/// the disk, which is then busy anyway.
pub fn start_writeback(driver: &Arc<Driver>, file: BlobFile) {
    if !driver.is_writing_back.swap(true, Ordering::Relaxed) {
        driver.run_blocking(move |driver| {
            driver.disk.blobs.start_writeback(file);
            driver.is_writing_back.store(false, Ordering::Relaxed);
        });
    }
}

/// The work of the pack's next commit, or `None` while no thread is committing.
#[derive(Default)]
pub struct PackQueue(Mutex<Option<PackBatch>>);

#[derive(Default)]
struct PackBatch {
    is_due: bool,
    files: Vec<BlobFile>,
}

/// Schedules a commit of the pack, which erases deleted blobs and makes any `file` durable.
pub fn queue_pack_commit(driver: &Arc<Driver>, file: Option<BlobFile>) {
    let mut queue = driver.pack_queue.0.lock().unwrap_or_else(PoisonError::into_inner);
    if queue.is_none() {
        driver.run_blocking(commit_pack);
    }
    let queue = queue.get_or_insert_default();
    queue.is_due = true;
    queue.files.extend(file);
}

fn commit_pack(driver: &Arc<Driver>) {
    let take_batch = || {
        let mut queue = driver.pack_queue.0.lock().unwrap_or_else(PoisonError::into_inner);
        queue.take_if(|batch| !batch.is_due);
        queue.as_mut().map(|batch| std::mem::take(batch).files)
    };
    while let Some(files) = take_batch() {
        let (start, file_count) = (Instant::now(), files.len());
        let blobs = &driver.disk.blobs;
        let is_synced = report_result("fsync small payloads", blobs.commit_pack(&files));
        let create_event =
            |file| Event::FileSynced { file, is_durable: is_synced && blobs.is_packed(file) };
        driver.handle_locked_events(&mut driver.lock_state(), files.into_iter().map(create_event));
        pace_commits(start, file_count);
    }
}

pub fn delete_file(driver: &Driver, file: BlobFile) {
    report_result("delete a payload file", driver.disk.blobs.delete_file(file));
}
