//! The thread that owns the record log.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed, mpsc::Receiver},
    time::{Duration, Instant},
};

use mergemesh_crdt::Record;
use mergemesh_protocol::Event;
use mergemesh_store::RecordLog;

use super::{Storage, pace_commits, report_result};
use crate::{events::run_effect, memory::release_free_memory, space::lacks_space};

const SNAPSHOT_IDLE_TIME: Duration = Duration::from_secs(2);
const MAX_SNAPSHOT_DELAY: Duration = Duration::from_secs(600);
const MIN_READ_RETRY_INTERVAL: Duration = Duration::from_secs(1);

impl Storage {
    pub fn start_record_log(
        self: &Arc<Self>,
        log: RecordLog,
        batches: Receiver<Vec<Record>>,
        scrub_interval: Duration,
    ) -> io::Result<()> {
        *self.unread_block_count.lock() = Some(log.count_unread_blocks()).filter(|it| *it > 0);
        let storage = self.clone();
        let run_log = move || {
            let run_to_end = || {
                storage.run_record_log(log, &batches, scrub_interval);
                Some(())
            };
            // After a panic the log's content is unknown, and only a start reads it again.
            run_effect(None, run_to_end).unwrap_or_else(|| std::process::abort())
        };
        std::thread::Builder::new().name("record-log".to_owned()).spawn(run_log).map(drop)
    }

    fn report_append(&self, records: Vec<Record>, result: io::Result<()>) {
        let result = result.and_then(|()| self.disk.update_format(&records));
        // The backlog's retries would flood the node's log, and `/readyz` has the cause.
        let event = if lacks_space(&result) {
            Event::NoSpaceForRecords(records)
        } else if report_result("store records", result) {
            Event::RecordsStored(records)
        } else {
            Event::RecordsNotStored(records)
        };
        self.host.send_event(event);
    }

    /// On a full disk, removals are stored without the other records.
    fn append_records(&self, log: &mut RecordLog, records: Vec<Record>) {
        let reserve = &self.disk.reserve;
        let result = log.append(&records, reserve);
        if !lacks_space(&result) {
            return self.report_append(records, result);
        }
        // The catch-up may need these records, and no merge reuses those files before it.
        if !self.host.is_caught_up() {
            self.disk.directory.earlier_models.delete_files();
        }
        let (removals, others) = self.host.partition_removals(records);
        if !removals.is_empty() {
            let result = log.append_removals(&removals, reserve);
            self.report_append(removals, result);
        }
        if !others.is_empty() {
            self.report_append(others, result);
        }
    }

    /// Gives the state machine the records of the blocks that have become readable.
    fn read_unread_records(&self, log: &mut RecordLog) {
        if log.has_unread_records() {
            let result = log.read_unread_records(|records| self.report_append(records, Ok(())));
            // A peer that gets this number fetches the records, so it follows their events.
            *self.unread_block_count.lock() = Some(log.count_unread_blocks());
            if report_result("read a kept record log", result) && !log.has_unread_records() {
                tracing::info!("no block of a record log is unread any more");
                self.host.send_event(Event::AllRecordsRead);
            }
        }
    }

    /// Appends records with one fsync for all that are waiting, and scrubs the log.
    fn run_record_log(
        &self,
        mut log: RecordLog,
        batches: &Receiver<Vec<Record>>,
        scrub_interval: Duration,
    ) {
        // This thread also applies the records, so the log's archive has every stored one.
        let rewrite_log = |log: &mut RecordLog| {
            if !self.tasks.is_shut_down() {
                report_result("rewrite the record log", log.rewrite(&self.disk.reserve));
            }
        };
        let needs_read_retry =
            |log: &RecordLog| log.has_unread_records() || log.has_unreadable_record();
        if log.is_damaged() || needs_read_retry(&log) {
            self.log_damage_count.fetch_add(1, Relaxed);
        }
        if log.is_damaged() {
            rewrite_log(&mut log);
        }
        // The replay has left free memory between the indexes.
        release_free_memory();
        let [mut last_scrub, mut last_append, mut snapshot_due_time] = [Instant::now(); 3];
        let (mut last_read_retry, mut read_retry_interval) =
            (Instant::now(), MIN_READ_RETRY_INTERVAL);
        while !self.tasks.is_shut_down() {
            let mut timeout = scrub_interval.saturating_sub(last_scrub.elapsed());
            if log.is_snapshot_due() {
                timeout = timeout.min(SNAPSHOT_IDLE_TIME);
            }
            if needs_read_retry(&log) {
                timeout =
                    timeout.min(read_retry_interval.saturating_sub(last_read_retry.elapsed()));
            }
            let first_batch = batches.recv_timeout(timeout);
            let records: Vec<_> =
                first_batch.into_iter().chain(batches.try_iter()).flatten().collect();
            if !records.is_empty() {
                let (start, record_count) = (Instant::now(), records.len());
                if log.has_failed() {
                    rewrite_log(&mut log);
                }
                // A removal must not be evicted for the limit of a disk that has just grown.
                self.space.update_retention_limit();
                self.append_records(&mut log, records);
                self.space.request_maintenance();
                pace_commits(start, record_count);
                last_append = Instant::now();
            }
            if !needs_read_retry(&log) {
                (last_read_retry, read_retry_interval) = (Instant::now(), MIN_READ_RETRY_INTERVAL);
            } else if last_read_retry.elapsed() >= read_retry_interval {
                self.read_unread_records(&mut log);
                if log.is_damaged() || log.has_failed() {
                    rewrite_log(&mut log);
                }
                // A bad block can take seconds to fail, while appends wait.
                if self.host.is_caught_up() {
                    read_retry_interval = scrub_interval.min(read_retry_interval * 5 / 4);
                }
                last_read_retry = Instant::now();
            }
            // Appends wait for a snapshot, so it is written in a pause, or after long without one.
            if !log.is_snapshot_due() || !self.host.is_caught_up() {
                snapshot_due_time = Instant::now();
            } else if (last_append.elapsed() >= SNAPSHOT_IDLE_TIME
                || snapshot_due_time.elapsed() >= MAX_SNAPSHOT_DELAY)
                && let Some(snapshot) = self.host.create_record_snapshot()
            {
                report_result(
                    "write a snapshot of the records",
                    log.write_snapshot(&snapshot, &self.disk.reserve),
                );
            }
            if last_scrub.elapsed() >= scrub_interval
                && let Some(is_intact) = log.verify_next_part()
            {
                if !is_intact || log.has_failed() {
                    tracing::warn!("the record log is damaged or unreadable; rewriting it");
                    self.log_damage_count.fetch_add(1, Relaxed);
                    rewrite_log(&mut log);
                } else if log.has_unread_records() {
                    self.log_damage_count.fetch_add(1, Relaxed);
                }
                last_scrub = Instant::now();
            }
        }
    }
}
