//! The append-only file of records.
//!
//! The file grows in steps of written zeros: an append then changes no metadata, and its `fdatasync`
//! does not wait for the file system's journal.

mod archive;
mod frames;
mod kept_logs;
mod late_records;
mod loaded_records;
mod snapshot;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeSet, HashMap},
    fs::File,
    io::{self, BufWriter, Write},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use mergemesh_crdt::{Record, RecordArchive, SharedArchive};
use serde::de::DeserializeOwned;

pub use self::late_records::LateRecordFile;
use self::{
    archive::{LogArchive, create_location, describe_damage, exit_after_loss},
    frames::{Frame, PART_SIZE, Prefix, Scan, get_frame_size, write_frame},
    kept_logs::{KeptLog, list_kept_logs},
};
use crate::{
    Purpose, Reserve,
    directory::{
        discard_cached_pages, is_file_at_path, replace_file, replace_file_with, sync_directory,
    },
    read_errors::{READ_RETRY_TIME, is_resource_shortage},
};

const GROWTH_STEP: u64 = 256 * 1024;
/// The parts that a start has read and hashed, and not applied yet.
const READ_AHEAD_PART_COUNT: usize = 4;
/// An old record that no rewrite could read for this long is fetched by the next process.
const UNREADABLE_RECORD_TIMEOUT: Duration = Duration::from_secs(60);

pub struct RecordLog {
    path: PathBuf,
    /// `None` after a failed write or fsync, which may have lost earlier frames of the same page.
    file: Option<File>,
    prefix: Prefix,
    file_size: u64,
    /// The frame count from which a snapshot is due.
    next_snapshot_count: usize,
    is_damaged: bool,
    /// The blocks of the file that its replay could not read, until the file is among `kept_logs`.
    unread_offsets: BTreeSet<u64>,
    /// An unread block may have frames, so no append starts before this offset.
    min_append_offset: u64,
    kept_logs: Vec<KeptLog>,
    /// Since when every rewrite has failed to read an old record.
    unreadable_since: Option<Instant>,
    verification: Scan,
    /// The records that the state machine has, each of which it got right after it was read or appended.
    archive: Arc<LogArchive>,
}

/// Opens the file so that reads see the device. It creates a missing one.
fn open_uncached_file(path: &Path) -> io::Result<File> {
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            replace_file(path, &[]).and_then(|()| File::open(path))
        }
        result => result,
    };
    file.inspect(discard_cached_pages)
}

/// Calls `visit` for the valid frames of each part, while another thread reads the next parts.
fn scan_file(
    file: &File,
    mut scan: Scan,
    max_offset: u64,
    visit: impl FnMut(Vec<Frame>),
) -> io::Result<Scan> {
    let (sender, receiver) = mpsc::sync_channel(READ_AHEAD_PART_COUNT);
    let read_parts = move || {
        while let Some(frames) = scan.read_part(file, max_offset)? {
            sender.send(frames).map_err(io::Error::other)?;
        }
        Ok(scan)
    };
    std::thread::scope(|scope| {
        let reader = std::thread::Builder::new().spawn_scoped(scope, read_parts)?;
        receiver.into_iter().for_each(visit);
        reader.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Reads a prefix of a log to which another process may be appending.
pub(crate) fn read_live_log(path: &Path) -> io::Result<Vec<Record>> {
    let (file, mut records) = (File::open(path)?, Vec::new());
    // The first scan may overtake an append. Every frame before the last that it finds is complete.
    let first_scan = scan_file(&file, Scan::default(), u64::MAX, drop)?;
    let scan = scan_file(&file, Scan::default(), first_scan.prefix.end, |frames| {
        records.extend(frames.into_iter().map(|(_, record)| record));
    })?;
    let is_intact =
        !scan.is_damaged && [first_scan, scan].iter().all(|it| it.unread_offsets.is_empty());
    is_intact
        .then_some(records)
        .ok_or_else(|| io::Error::other("it has damaged or unreadable frames"))
}

/// Creates a log durably and atomically.
pub(crate) fn write_log(path: &Path, records: &[Record]) -> io::Result<()> {
    replace_file_with(path, |file| {
        let mut output = BufWriter::new(file);
        records.iter().try_for_each(|record| write_frame(&mut output, record))?;
        output.flush()
    })
}

impl RecordLog {
    /// Returns the log and its valid records, some of which may be repeated. It is for tools that append.
    pub fn open(path: &Path) -> io::Result<(Self, Vec<Record>)> {
        Self::replay_after::<(), _>(
            path,
            None,
            |_, _| Vec::new(),
            |all, records| all.extend(records),
        )
    }

    /// Gives the valid records in parts to the state that `create_state` returns, except those that
    /// its snapshot covers. That state adds each new record to the archive, also after an append.
    pub fn replay<S: DeserializeOwned, T>(
        path: &Path,
        create_state: impl FnOnce(SharedArchive, Option<S>) -> T,
        apply_records: impl FnMut(&mut T, Vec<Record>),
    ) -> io::Result<(Self, T)> {
        let snapshot_file = File::open(path.with_extension(snapshot::EXTENSION)).ok();
        Self::replay_after(path, snapshot_file, create_state, apply_records)
    }

    fn replay_after<S: DeserializeOwned, T>(
        path: &Path,
        snapshot_file: Option<File>,
        create_state: impl FnOnce(SharedArchive, Option<S>) -> T,
        mut apply_records: impl FnMut(&mut T, Vec<Record>),
    ) -> io::Result<(Self, T)> {
        let read_log = || {
            let file = open_uncached_file(path)?;
            let restored =
                snapshot_file.map(|it| snapshot::restore_snapshot(&file, it)).transpose();
            let restored = restored.inspect_err(
                |error| tracing::info!(%error, "ignoring the snapshot of the records"),
            );
            let (archive, snapshot, start) = match restored {
                Ok(Some((archive, snapshot, scan))) => (Arc::new(archive), Some(snapshot), scan),
                _ => (Arc::new(LogArchive::new(file)), None, Scan::default()),
            };
            let mut state = create_state(archive.clone(), snapshot);
            let snapshot_frame_count = start.prefix.frame_count;
            let start = Scan { retry_time: READ_RETRY_TIME, ..start };
            let scan = scan_file(&archive.get_file(), start, u64::MAX, |frames| {
                archive.set_pending_frames(&frames);
                apply_records(&mut state, frames.into_iter().map(|(_, record)| record).collect());
            })?;
            let mut log = Self::continue_scan(path, scan, archive)?;
            log.next_snapshot_count += snapshot_frame_count;
            log.kept_logs = list_kept_logs(path)?;
            log.read_kept_logs(|records| apply_records(&mut state, records))?;
            Ok((log, state))
        };
        read_log().map_err(|error: io::Error| {
            io::Error::new(error.kind(), format!("cannot read {path:?}: {error}"))
        })
    }

    /// Returns the log that appends after the frames of a complete `scan`.
    fn continue_scan(path: &Path, scan: Scan, archive: Arc<LogArchive>) -> io::Result<Self> {
        let Scan { offset: file_size, prefix, is_damaged, unread_offsets, .. } = scan;
        if is_damaged && unread_offsets.is_empty() {
            tracing::warn!(
                "the record log has damaged frames; anti-entropy will restore their records"
            );
        }
        // The previous process may have been killed before its last fsync.
        let file =
            Some(File::options().write(true).open(path)?).filter(|it| it.sync_data().is_ok());
        let (path, verification) = (path.to_owned(), Scan::default());
        let next_snapshot_count = snapshot::draw_interval();
        Ok(Self {
            path,
            file,
            prefix,
            file_size,
            next_snapshot_count,
            is_damaged: is_damaged || !unread_offsets.is_empty(),
            min_append_offset: if unread_offsets.is_empty() { 0 } else { file_size },
            unread_offsets,
            kept_logs: Vec::new(),
            unreadable_since: None,
            verification,
            archive,
        })
    }

    fn get_append_offset(&self) -> u64 {
        self.prefix.end.max(self.min_append_offset)
    }

    /// Returns whether [`Self::append`] fails until [`Self::rewrite`] has succeeded.
    pub fn has_failed(&self) -> bool {
        self.file.as_ref().is_none_or(|file| {
            let is_truncated =
                file.metadata().is_ok_and(|metadata| metadata.len() < self.prefix.end);
            is_truncated || !is_file_at_path(file, &self.path).unwrap_or(true)
        })
    }

    /// Appends `records` and makes them durable, unless that takes the space for removals.
    pub fn append(&mut self, records: &[Record], reserve: &Reserve) -> io::Result<()> {
        // The zeros at the end of the file may be those of a removal.
        if !reserve.has_room_for_removals() {
            reserve.allocate_space(Purpose::Record, 0, || Ok(()))?;
        }
        self.append_frames(records, reserve, Purpose::Record)
    }

    /// Does what [`Self::append`] does, with the whole reserve.
    pub fn append_removals(&mut self, records: &[Record], reserve: &Reserve) -> io::Result<()> {
        self.append_frames(records, reserve, Purpose::Removal)
    }

    fn append_frames(
        &mut self,
        records: &[Record],
        reserve: &Reserve,
        purpose: Purpose,
    ) -> io::Result<()> {
        let file = self
            .file
            .as_ref()
            .filter(|_| !self.has_failed())
            .ok_or_else(|| io::Error::other("the record log must be rewritten"))?;
        let (start, mut bytes, mut frames) = (self.get_append_offset(), Vec::new(), Vec::new());
        for record in records {
            frames.push((start + bytes.len() as u64, record.clone()));
            write_frame(&mut bytes, record)?;
        }
        let end = start + bytes.len() as u64;
        if end > self.file_size {
            let zeros = vec![0; (end.next_multiple_of(GROWTH_STEP) - self.file_size) as usize];
            let write_zeros = || file.write_all_at(&zeros, self.file_size);
            reserve.allocate_space(purpose, zeros.len() as u64, write_zeros)?;
            self.file_size += zeros.len() as u64;
        }
        let write_frames = || {
            file.write_all_at(&bytes, start)?;
            file.sync_data()?;
            let describe_absence = || io::Error::other("the record log was deleted or replaced");
            is_file_at_path(file, &self.path)?.then_some(()).ok_or_else(describe_absence)
        };
        if let Err(error) = write_frames() {
            self.file = None;
            return Err(error);
        }
        frames.iter().for_each(|(offset, record)| self.prefix.add_frame(*offset, record));
        self.archive.set_pending_frames(&frames);
        Ok(())
    }

    /// Reads the next part of the file back, so that appends need not wait for all of it. After the last
    /// part it returns whether every frame is valid, and the next call starts again.
    pub fn verify_next_part(&mut self) -> Option<bool> {
        let scan = &mut self.verification;
        let result = File::open(&self.path).and_then(|file| {
            let start = scan.offset - scan.offset % PART_SIZE;
            crate::evict_stale_pages(&file, start..start + 2 * PART_SIZE);
            let has_part = scan.read_part(&file, u64::MAX)?.is_some();
            // An append before the next part would write where the scan has seen zeros.
            while scan.offset >= self.prefix.end && scan.read_part(&file, u64::MAX)?.is_some() {}
            Ok(has_part && scan.offset < self.prefix.end)
        });
        if matches!(result, Ok(true)) {
            return None;
        }
        let scan = std::mem::take(scan);
        if !result.as_ref().is_err_and(is_resource_shortage) {
            self.is_damaged = scan.is_damaged
                || !scan.unread_offsets.is_empty()
                || scan.prefix != self.prefix
                || self.archive.has_unlocated_records();
        }
        Some(!self.is_damaged)
    }

    /// Returns whether the file lacks a readable, intact frame for some record, as far as the last read tells.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// Replaces the file with a new one that holds the archive's records. On a full disk it repairs a
    /// failed one. If an old record is lost, it ends the process after it has saved the others.
    /// If one is unreadable, it fails and changes nothing.
    pub fn rewrite(&mut self, reserve: &Reserve) -> io::Result<()> {
        self.keep_unread_file()?;
        let result = self.write_archive(reserve);
        let is_overdue =
            self.unreadable_since.is_some_and(|it| it.elapsed() >= UNREADABLE_RECORD_TIMEOUT);
        match result {
            Ok(None) => self.delete_read_logs(),
            Ok(Some(error)) => exit_after_loss(&error),
            Err(error) if is_overdue => exit_after_loss(&error),
            Err(error) => Err(error),
        }
    }

    /// Returns whether the last rewrite has failed for an unreadable record, and should be repeated soon.
    pub fn has_unreadable_record(&self) -> bool {
        self.unreadable_since.is_some()
    }

    /// Returns the error for a lost record, after which the archive's locations are invalid.
    fn write_archive(&mut self, reserve: &Reserve) -> io::Result<Option<io::Error>> {
        let (archive, mut locations, mut loss) = (self.archive.clone(), Vec::new(), None);
        let (size, mut prefix) = (archive.get_total_size(), Prefix::default());
        let mut is_unreadable = false;
        // Until it succeeds, a failed log stores no removal either.
        let replace_log = || {
            replace_file_with(&self.path, |file| {
                let mut output = BufWriter::new(file);
                (locations, prefix, loss) = Default::default();
                for index in 0..archive.get_count() {
                    let record =
                        archive.try_read_record(index).inspect_err(|_| is_unreadable = true);
                    let Some(record) = record? else {
                        loss = Some(describe_damage(index));
                        continue;
                    };
                    write_frame(&mut output, &record)?;
                    locations.push(create_location(prefix.end, record.get_id()));
                    prefix.add_frame(prefix.end, &record);
                }
                output.flush()
            })
        };
        let result = reserve.allocate_space(Purpose::Removal, size, replace_log);
        self.unreadable_since =
            is_unreadable.then(|| self.unreadable_since.unwrap_or_else(Instant::now));
        if is_unreadable {
            return result.map(|()| None);
        }
        self.close_replaced_file(&result);
        if loss.is_some() {
            return Ok(loss);
        } else if self.has_failed() && result.as_ref().is_err_and(crate::is_disk_full) {
            return self.repair_in_place(reserve).map(|()| None);
        }
        result?;
        let file = File::options().read(true).write(true).open(&self.path)?;
        (self.is_damaged, self.next_snapshot_count) = (false, snapshot::draw_interval());
        archive.replace_file(file.try_clone()?, locations);
        (self.file, self.prefix, self.file_size) = (Some(file), prefix, size);
        (self.verification, self.min_append_offset) = Default::default();
        Ok(None)
    }

    /// Reads the device as a start does, and appends those of the archive's records that it lacks.
    fn repair_in_place(&mut self, reserve: &Reserve) -> io::Result<()> {
        let (file, mut offsets) = (open_uncached_file(&self.path)?, HashMap::new());
        let scan = scan_file(&file, Scan::default(), u64::MAX, |frames| {
            offsets.extend(frames.iter().map(|(offset, record)| (*record.get_id(), *offset)));
        })?;
        let mut log = Self::continue_scan(&self.path, scan, self.archive.clone())?;
        // The failure may have followed the rename of an earlier rewrite.
        sync_directory(self.path.parent().unwrap_or(Path::new(".")))?;
        let (mut end, mut missing, mut locations) =
            (log.get_append_offset(), Vec::new(), Vec::new());
        for index in 0..self.archive.get_count() {
            let record = self.archive.read_record(index);
            let offset = offsets.get(record.get_id()).copied();
            locations.push(create_location(offset.unwrap_or(end), record.get_id()));
            if offset.is_none() {
                end += get_frame_size(&record);
                missing.push(record);
            }
        }
        log.append_removals(&missing, reserve)?;
        self.archive.replace_file(file, locations);
        // The archive has every record of those blocks that no kept log has.
        log.unread_offsets.clear();
        log.kept_logs = std::mem::take(&mut self.kept_logs);
        *self = log;
        Ok(())
    }

    /// After a full disk the old file is still the log, unless the error came from the directory's
    /// fsync, which follows the rename.
    fn close_replaced_file(&mut self, replacement: &io::Result<()>) {
        let is_disk_full = replacement.as_ref().is_err_and(crate::is_disk_full);
        let is_linked = |file: &File| file.metadata().is_ok_and(|metadata| metadata.nlink() > 0);
        self.file.take_if(|file| !is_disk_full || !is_linked(file));
    }
}
