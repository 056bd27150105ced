//! The append-only file of records.
//!
//! The file grows in steps of written zeros: an append then changes no metadata, and its `fdatasync`
//! does not wait for the file system's journal.

mod archive;
mod frames;
mod snapshot;

use std::{
    collections::HashMap,
    fs::File,
    io::{self, BufWriter, Write},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
};

use mergemesh_crdt::{Record, RecordArchive, SharedArchive};
use serde::de::DeserializeOwned;

use self::{
    archive::{LogArchive, create_location, exit_after_loss},
    frames::{Frame, PART_SIZE, Prefix, Scan, get_frame_size, write_frame},
};
use crate::{
    Purpose, Reserve,
    directory::{
        discard_cached_pages, is_file_at_path, replace_file, replace_file_with, sync_directory,
    },
    read_errors::is_resource_shortage,
};

const GROWTH_STEP: u64 = 256 * 1024;
/// The parts that a start has read and hashed, and not applied yet.
const READ_AHEAD_PART_COUNT: usize = 4;

pub struct RecordLog {
    path: PathBuf,
    /// `None` after a failed write or fsync, which may have lost earlier frames of the same page.
    file: Option<File>,
    prefix: Prefix,
    file_size: u64,
    /// The frame count from which a snapshot is due.
    next_snapshot_count: usize,
    is_damaged: bool,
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
    let end = scan_file(&file, Scan::default(), u64::MAX, drop)?.prefix.end;
    let scan = scan_file(&file, Scan::default(), end, |frames| {
        records.extend(frames.into_iter().map(|(_, record)| record));
    })?;
    (!scan.is_damaged).then_some(records).ok_or_else(|| io::Error::other("it has damaged frames"))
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
            let scan = scan_file(&archive.get_file(), start, u64::MAX, |frames| {
                archive.set_pending_frames(&frames);
                apply_records(&mut state, frames.into_iter().map(|(_, record)| record).collect());
            })?;
            let mut log = Self::continue_scan(path, scan, archive)?;
            log.next_snapshot_count += start.prefix.frame_count;
            Ok((log, state))
        };
        read_log().map_err(|error: io::Error| {
            io::Error::new(error.kind(), format!("cannot read {path:?}: {error}"))
        })
    }

    /// Returns the log that appends after the frames of a complete `scan`.
    fn continue_scan(path: &Path, scan: Scan, archive: Arc<LogArchive>) -> io::Result<Self> {
        let Scan { offset: file_size, prefix, is_damaged } = scan;
        if is_damaged {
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
            is_damaged,
            verification,
            archive,
        })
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
        let (mut bytes, mut frames) = (Vec::new(), Vec::new());
        for record in records {
            frames.push((self.prefix.end + bytes.len() as u64, record.clone()));
            write_frame(&mut bytes, record)?;
        }
        let end = self.prefix.end + bytes.len() as u64;
        if end > self.file_size {
            let zeros = vec![0; (end.next_multiple_of(GROWTH_STEP) - self.file_size) as usize];
            let write_zeros = || file.write_all_at(&zeros, self.file_size);
            reserve.allocate_space(purpose, zeros.len() as u64, write_zeros)?;
            self.file_size += zeros.len() as u64;
        }
        let write_frames = || {
            file.write_all_at(&bytes, self.prefix.end)?;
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
            self.is_damaged = scan.is_damaged || scan.prefix != self.prefix;
        }
        Some(!self.is_damaged)
    }

    /// Returns whether the last read found damage.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// Replaces the file with a new one that holds the archive's records. On a full disk it repairs a
    /// failed one. If an old record is lost, it ends the process after it has saved the others.
    pub fn rewrite(&mut self, reserve: &Reserve) -> io::Result<()> {
        self.write_archive(reserve)?.inspect(|loss| exit_after_loss(loss));
        Ok(())
    }

    /// Returns the error for a lost record, after which the archive's locations are invalid.
    fn write_archive(&mut self, reserve: &Reserve) -> io::Result<Option<io::Error>> {
        let (archive, mut locations, mut loss) = (self.archive.clone(), Vec::new(), None);
        let (size, mut prefix) = (archive.get_total_size(), Prefix::default());
        // Until it succeeds, a failed log stores no removal either.
        let replace_log = || {
            replace_file_with(&self.path, |file| {
                let mut output = BufWriter::new(file);
                (locations, prefix) = Default::default();
                for index in 0..archive.get_count() {
                    let record = archive.try_read_record(index).map_err(|error| loss = Some(error));
                    let Ok(record) = record else { continue };
                    write_frame(&mut output, &record)?;
                    locations.push(create_location(prefix.end, record.get_id()));
                    prefix.add_frame(prefix.end, &record);
                }
                output.flush()
            })
        };
        let result = reserve.allocate_space(Purpose::Removal, size, replace_log);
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
        self.verification = Scan::default();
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
        let (mut end, mut missing, mut locations) = (log.prefix.end, Vec::new(), Vec::new());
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

#[cfg(test)]
mod tests {
    use std::fs;

    use super::{frames::HEADER_SIZE, *};

    fn create_log(directory: &Path, record_count: u8) -> (RecordLog, Vec<Record>, Reserve) {
        let reserve = Reserve::open(&directory.join("reserve")).unwrap();
        let (mut log, _) = RecordLog::open(&directory.join("log")).unwrap();
        let records: Vec<_> =
            (0..record_count).map(|index| Record::from_bytes(&[index + 1; 20])).collect();
        records.chunks(2).for_each(|batch| store_records(&mut log, batch, &reserve));
        (log, records, reserve)
    }

    /// Does what the log's thread and the state machine do.
    fn store_records(log: &mut RecordLog, records: &[Record], reserve: &Reserve) {
        log.append(records, reserve).unwrap();
        records.iter().for_each(|record| log.archive.append_record(record));
    }

    fn verify_log(log: &mut RecordLog) -> bool {
        std::iter::repeat_with(|| log.verify_next_part()).flatten().next().unwrap()
    }

    /// Returns a log of several parts, of whose records only the last 2 are in memory.
    fn create_long_log(directory: &Path) -> (RecordLog, Vec<Record>, Reserve) {
        let (mut log, _, reserve) = create_log(directory, 0);
        log.archive =
            Arc::new(LogArchive::new(File::open(&log.path).unwrap()).with_recent_count(2));
        let records = Vec::from_iter(
            (1..100).map(|it| Record::from_bytes(&vec![it; 7 * usize::from(it).pow(2) % 65_000])),
        );
        records.chunks(7).for_each(|batch| store_records(&mut log, batch, &reserve));
        assert!(log.prefix.end > 2 * PART_SIZE);
        (log, records, reserve)
    }

    fn read_archive(log: &RecordLog) -> Vec<Record> {
        (0..log.archive.get_count())
            .map(|index| log.archive.try_read_record(index).unwrap())
            .collect()
    }

    #[test]
    fn old_records_stay_readable_through_a_deletion_a_rewrite_and_a_repair() {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, records, reserve) = create_long_log(directory.path());
        log.append(&records[..3], &reserve).unwrap();
        assert!(verify_log(&mut log) && read_archive(&log) == records);
        for repair_log in [RecordLog::rewrite, RecordLog::repair_in_place] {
            fs::remove_file(&log.path).unwrap();
            assert!(!verify_log(&mut log));
            repair_log(&mut log, &reserve).unwrap();
            assert!(verify_log(&mut log) && read_archive(&log) == records);
            assert!(RecordLog::open(&log.path).unwrap().1 == records);
        }
    }

    #[test]
    fn a_start_uses_only_an_intact_snapshot_of_the_same_frames() {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, records, reserve) = create_log(directory.path(), 5);
        log.write_snapshot(&("state", &records[0]), &reserve).unwrap();
        log.append(&records[..1], &reserve).unwrap();
        let replay_log = || {
            let create_state = |archive, snapshot: Option<(String, Record)>| (archive, snapshot, 0);
            RecordLog::replay(&log.path, create_state, |state, part| state.2 += part.len()).unwrap()
        };
        let (mut reopened, (archive, snapshot, count)) = replay_log();
        assert_eq!(
            (snapshot, count, &archive.read_record(4)),
            (Some(("state".to_owned(), records[0].clone())), 1, &records[4])
        );
        assert!(verify_log(&mut reopened));
        let snapshot_path = log.path.with_extension(snapshot::EXTENSION);
        for (path, expected_count) in [(&snapshot_path, 6), (&log.path, 5)] {
            let original = fs::read(path).unwrap();
            for index in 0..original.len().min(5 * (HEADER_SIZE + 20)) {
                let mut bytes = original.clone();
                bytes[index] ^= 1;
                fs::write(path, bytes).unwrap();
                let (_, (_, snapshot, count)) = replay_log();
                assert_eq!((snapshot, count), (None, expected_count), "byte {index} of {path:?}");
            }
            fs::write(path, original).unwrap();
        }
        let mut reordered = fs::read(&log.path).unwrap();
        reordered[..2 * (HEADER_SIZE + 20)].rotate_left(HEADER_SIZE + 20);
        fs::write(&log.path, reordered).unwrap();
        assert_eq!(replay_log().1.1, None);
    }

    #[test]
    fn appends_between_the_parts_of_a_verification_are_no_damage() {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, records, reserve) = create_long_log(directory.path());
        let results = records.iter().cycle().take(300).filter_map(|record| {
            log.append(std::slice::from_ref(record), &reserve).unwrap();
            log.verify_next_part()
        });
        assert_eq!(results.reduce(|left, right| left && right), Some(true));
    }

    #[test]
    fn a_damaged_old_record_is_an_error_and_a_rewrite_saves_the_others() {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, records, reserve) = create_long_log(directory.path());
        for offset in [HEADER_SIZE as u64, log.prefix.end - 1] {
            log.file.as_ref().unwrap().write_all_at(&[0], offset).unwrap();
        }
        assert!(!verify_log(&mut log) && log.archive.try_read_record(0).is_err());
        assert!(log.write_archive(&reserve).unwrap().is_some());
        assert!(RecordLog::open(&log.path).unwrap().1 == records[1..]);
    }

    #[test]
    fn any_flipped_bit_loses_exactly_one_record() {
        let directory = tempfile::tempdir().unwrap();
        let (log, records, _) = create_log(directory.path(), 3);
        let original = fs::read(&log.path).unwrap()[..log.prefix.end as usize + 50].to_vec();
        log.file.as_ref().unwrap().set_len(original.len() as u64).unwrap();
        for bit in 0..log.prefix.end as usize * 8 {
            let mut bytes = original.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let (mut scan, mut expected) = (Scan::default(), records.clone());
            expected.remove(bit / 8 / (HEADER_SIZE + 20));
            log.file.as_ref().unwrap().write_all_at(&bytes, 0).unwrap();
            let frames = scan.read_part(&log.archive.get_file(), u64::MAX).unwrap().unwrap();
            let found = Vec::from_iter(frames.into_iter().map(|(_, record)| record));
            assert!(scan.is_damaged);
            assert_eq!(found, expected, "bit {bit}");
        }
    }

    #[test]
    fn appends_after_a_torn_frame() {
        let directory = tempfile::tempdir().unwrap();
        let (log, records, reserve) = create_log(directory.path(), 3);
        log.file.unwrap().set_len(log.prefix.end - 5).unwrap();
        let (mut reopened, found) = RecordLog::open(&log.path).unwrap();
        assert_eq!(found, records[..2]);
        reopened.append(&records[2..], &reserve).unwrap();
        assert_eq!(RecordLog::open(&log.path).unwrap().1, records);
    }

    #[test]
    fn a_full_disk_during_a_rewrite_fails_appends_only_after_the_rename() {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, records, reserve) = create_log(directory.path(), 1);
        let disk_full = Err(io::Error::from(rustix::io::Errno::NOSPC));
        log.close_replaced_file(&disk_full);
        log.append(&records, &reserve).unwrap();

        replace_file(&log.path, &[]).unwrap();
        log.close_replaced_file(&disk_full);
        assert!(log.append(&records, &reserve).is_err());
    }

    #[test]
    fn a_rewrite_repairs_what_verification_finds() {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, records, reserve) = create_log(directory.path(), 5);
        assert!(verify_log(&mut log));
        log.file.as_ref().unwrap().write_all_at(&[0; HEADER_SIZE + 20], 0).unwrap();
        assert!(!verify_log(&mut log));
        log.rewrite(&reserve).unwrap();
        assert!(verify_log(&mut log));
        assert_eq!(RecordLog::open(&log.path).unwrap().1, records);
    }

    #[test]
    fn an_append_to_a_deleted_log_fails_until_a_rewrite() {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, mut records, reserve) = create_log(directory.path(), 1);
        records.push(Record::from_bytes(&[9]));
        fs::remove_file(&log.path).unwrap();
        assert!(log.append(&records[1..], &reserve).is_err() && log.has_failed());
        log.rewrite(&reserve).unwrap();
        log.append(&records[1..], &reserve).unwrap();
        assert_eq!(RecordLog::open(&log.path).unwrap().1, records);
    }

    #[test]
    fn a_repair_in_place_appends_only_the_lost_records() {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, records, reserve) = create_log(directory.path(), 5);
        let frame_size = HEADER_SIZE + 20;
        log.file
            .take()
            .unwrap()
            .write_all_at(&[0; 40], log.prefix.end - frame_size as u64 - 4)
            .unwrap();
        log.repair_in_place(&reserve).unwrap();
        assert!(!log.has_failed() && log.prefix.end == 5 * frame_size as u64);
        assert_eq!(RecordLog::open(&log.path).unwrap().1, records);
    }
}
