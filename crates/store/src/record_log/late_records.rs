//! The file `records.late`: the retractions that a version reflects before the log has stored them.
//!
//! It has the log's frames. An append has no fsync, and waits for none of the log, so it survives the end of
//! the process but not a power loss. The next start moves the records to the log.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use mergemesh_crdt::Record;
use mergemesh_types::Hash;
use parking_lot::Mutex;

use super::{
    GROWTH_STEP, RecordLog,
    frames::{Scan, write_frame},
    scan_file,
};
use crate::{Purpose, Reserve, is_disk_full, read_errors::READ_RETRY_TIME};

const EXTENSION: &str = "late";

pub struct LateRecordFile {
    path: PathBuf,
    /// The records that this process has appended.
    written_ids: Mutex<HashSet<Hash>>,
}

impl LateRecordFile {
    pub fn new(log_path: &Path) -> Self {
        Self { path: log_path.with_extension(EXTENSION), written_ids: Mutex::default() }
    }

    /// Appends those of `records` that the file lacks. It blocks, unless `records` is empty.
    pub fn append_records(&self, records: &[Record], reserve: &Reserve) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let (mut written_ids, mut bytes) = (self.written_ids.lock(), Vec::new());
        let mut new_records = records.iter().filter(|it| !written_ids.contains(it.get_id()));
        new_records.try_for_each(|record| write_frame(&mut bytes, record))?;
        if bytes.is_empty() {
            return Ok(());
        }
        // A scan skips the partial frame of a failed write.
        let write_frames =
            || File::options().create(true).append(true).open(&self.path)?.write_all(&bytes);
        match write_frames() {
            Err(error) if is_disk_full(&error) => {
                // A full XFS file system refuses even a small write without room for its metadata.
                let size = GROWTH_STEP.max(bytes.len() as u64);
                reserve.allocate_space(Purpose::Removal, size, write_frames)?
            }
            result => result?,
        }
        written_ids.extend(records.iter().map(Record::get_id));
        Ok(())
    }
}

/// Returns the records of the file at `path`, and whether every block was readable, or `None` without a file.
fn read_late_file(path: &Path, retry_time: Duration) -> io::Result<Option<(Vec<Record>, bool)>> {
    let (start, mut records) = (Scan { retry_time, ..Scan::default() }, Vec::new());
    let scan = File::open(path).and_then(|file| {
        scan_file(&file, start, u64::MAX, |frames| {
            records.extend(frames.into_iter().map(|(_, record)| record));
        })
    });
    match scan {
        Ok(scan) => Ok(Some((records, scan.unread_offsets.is_empty()))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(io::Error::new(error.kind(), format!("cannot read {path:?}: {error}"))),
    }
}

impl RecordLog {
    /// Returns the late records of a node that may be running. Fails if a block is unreadable.
    pub(crate) fn read_live_late_records(log_path: &Path) -> io::Result<Vec<Record>> {
        let path = log_path.with_extension(EXTENSION);
        match read_late_file(&path, Duration::ZERO)? {
            None => Ok(Vec::new()),
            Some((records, true)) => Ok(records),
            Some((_, false)) => Err(io::Error::other(format!(
                "{path:?} has unreadable blocks, which may have a retraction; back up another node"
            ))),
        }
    }

    /// Gives `apply_records` the late records of earlier processes, and deletes their file once the log
    /// has all of them. It must follow the replay, and precede [`LateRecordFile::append_records`].
    pub fn recover_late_records(
        &mut self,
        reserve: &Reserve,
        apply_records: impl FnOnce(Vec<Record>),
    ) -> io::Result<()> {
        let path = self.path.with_extension(EXTENSION);
        let Some((records, is_read)) = read_late_file(&path, READ_RETRY_TIME)? else {
            return Ok(());
        };
        // After a failed append, the archive keeps the records in memory until a rewrite.
        self.archive.set_pending_frames(&[]);
        let result = self.append_removals(&records, reserve).and_then(|()| {
            if is_read {
                fs::remove_file(&path)
            } else {
                Err(io::Error::other("unreadable blocks"))
            }
        });
        if let Err(error) = result {
            tracing::warn!(%error, ?path, "keeping the file of late records for the next start");
        }
        apply_records(records);
        self.is_damaged |= self.archive.has_unlocated_records();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BackupSource, read_errors::injection::ReadFault, record_log::write_log};

    #[test]
    fn a_backup_includes_the_late_records_or_fails() {
        let directory = tempfile::tempdir().unwrap();
        let log_path = directory.path().join("records.log");
        let reserve = Reserve::open(&directory.path().join("reserve")).unwrap();
        let records = [Record::from_bytes(b"stored"), Record::from_bytes(b"late")];
        write_log(&log_path, &records[..1]).unwrap();
        let file = LateRecordFile::new(&log_path);
        file.append_records(&records[1..], &reserve).unwrap();
        // The node is appending the next frame.
        let frame = fs::read(&file.path).unwrap();
        fs::write(&file.path, [&frame, &frame[..frame.len() - 1]].concat()).unwrap();

        let source = BackupSource(directory.path().into());
        assert_eq!(source.read_records().unwrap(), records);
        let _fault = ReadFault::inject(&file.path, 0..1);
        assert!(source.read_records().unwrap_err().to_string().contains("records.late"));
    }

    #[test]
    fn late_records_survive_a_partial_frame_and_a_failed_log() {
        let directory = tempfile::tempdir().unwrap();
        let log_path = directory.path().join("records.log");
        let reserve = Reserve::open(&directory.path().join("reserve")).unwrap();
        let records = [Record::from_bytes(b"first"), Record::from_bytes(b"second")];
        let file = LateRecordFile::new(&log_path);
        file.append_records(&records[..1], &reserve).unwrap();
        let frame = fs::read(&file.path).unwrap();
        fs::write(&file.path, [&frame, &frame[..frame.len() - 1]].concat()).unwrap();
        file.append_records(&records, &reserve).unwrap();

        for has_log_failed in [true, false] {
            let (mut log, mut recovered) = RecordLog::open(&log_path).unwrap();
            log.file.take_if(|_| has_log_failed);
            log.recover_late_records(&reserve, |late| recovered.extend(late)).unwrap();
            assert_eq!((&recovered[..], file.path.exists()), (&records[..], has_log_failed));
        }
        assert_eq!(RecordLog::open(&log_path).unwrap().1, records);
    }
}
