//! The files `records.unread-N`: earlier logs with blocks that no process has been able to read.
//!
//! Such a block may have the last copy of a record. So its file stays until it has been read whole, and a
//! rewrite has put its records into the log.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use mergemesh_crdt::Record;

use super::{RecordLog, frames::Scan, scan_file};
use crate::{
    directory::{ignore_missing_file, sync_directory},
    read_errors::StoredFile,
};

const EXTENSION_PREFIX: &str = "unread-";

pub(super) struct KeptLog {
    path: PathBuf,
    /// The offsets of the blocks that this process has not read, or `None` before its first scan.
    unread_offsets: Option<BTreeSet<u64>>,
}

fn get_directory(log_path: &Path) -> &Path {
    log_path.parent().unwrap_or(Path::new("."))
}

pub(super) fn list_kept_logs(log_path: &Path) -> io::Result<Vec<KeptLog>> {
    let prefix = log_path.with_extension(EXTENSION_PREFIX);
    let mut logs = Vec::new();
    for entry in fs::read_dir(get_directory(log_path))? {
        let path = entry?.path();
        if path.as_os_str().as_encoded_bytes().starts_with(prefix.as_os_str().as_encoded_bytes()) {
            logs.push(KeptLog { path, unread_offsets: None });
        }
    }
    Ok(logs)
}

impl KeptLog {
    fn is_read(&self) -> bool {
        self.unread_offsets.as_ref().is_some_and(BTreeSet::is_empty)
    }

    /// Gives the records to `apply_records` if a further block is readable.
    fn read_again(&mut self, mut apply_records: impl FnMut(Vec<Record>)) -> io::Result<()> {
        let file = match File::open(&self.path) {
            // An operator has given up its blocks.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.unread_offsets = Some(BTreeSet::new());
                return Ok(());
            }
            result => result?,
        };
        let is_readable = |offset: &u64| StoredFile(&file).read_at(&mut [0], *offset).is_ok();
        if self.unread_offsets.as_ref().is_some_and(|it| !it.iter().any(is_readable)) {
            return Ok(());
        }
        let scan = scan_file(&file, Scan::default(), u64::MAX, |frames| {
            apply_records(frames.into_iter().map(|(_, record)| record).collect());
        })?;
        self.unread_offsets = Some(scan.unread_offsets);
        Ok(())
    }
}

impl RecordLog {
    /// Returns the records of the kept logs of a node that may be running. Fails if a block is unreadable.
    pub(crate) fn read_live_kept_logs(log_path: &Path) -> io::Result<Vec<Record>> {
        let mut records = Vec::new();
        for mut kept in list_kept_logs(log_path)? {
            kept.read_again(|part| records.extend(part))?;
            if !kept.is_read() {
                return Err(io::Error::other(format!(
                    "{:?} has unreadable blocks, which may have any write; back up another node, or \
                 delete that file once this node is ready in a fleet that has kept its writes",
                    kept.path
                )));
            }
        }
        Ok(records)
    }

    /// Returns whether this disk may have records that the state machine has not got.
    pub fn has_unread_records(&self) -> bool {
        !self.unread_offsets.is_empty() || !self.kept_logs.iter().all(KeptLog::is_read)
    }

    /// Returns a number that decreases whenever records may have become readable, and is 0 without unread ones.
    pub fn count_unread_blocks(&self) -> u64 {
        let count_blocks = |kept: &KeptLog| kept.unread_offsets.as_ref().map_or(1, BTreeSet::len);
        (self.unread_offsets.len() + self.kept_logs.iter().map(count_blocks).sum::<usize>()) as u64
    }

    /// Gives the file a second name, if the archive may lack some of its records. It must precede a rewrite.
    pub(super) fn keep_unread_file(&mut self) -> io::Result<()> {
        if self.unread_offsets.is_empty() {
            return Ok(());
        }
        let inode = self.archive.get_file().metadata()?.ino();
        // An earlier process may have linked the same file.
        let mut paths =
            (0..).map(|index| self.path.with_extension(format!("{EXTENSION_PREFIX}{index}")));
        let path = loop {
            let path = paths.next().expect("the range has no end");
            if !path.try_exists()? {
                ignore_missing_file(fs::hard_link(&self.path, &path))?;
                break path;
            } else if fs::metadata(&path)?.ino() == inode {
                break path;
            }
        };
        sync_directory(get_directory(&self.path))?;
        tracing::error!(
            ?path,
            "blocks of the record log are unreadable; this node keeps the file, and reads them again"
        );
        self.kept_logs.retain(|kept| kept.path != path);
        let unread_offsets = Some(std::mem::take(&mut self.unread_offsets));
        self.kept_logs.push(KeptLog { path, unread_offsets });
        Ok(())
    }

    /// Tries the unread blocks again, and gives `apply_records` all records of each file in which one is
    /// readable. The log [is damaged](Self::is_damaged) afterwards if a rewrite has work to do.
    pub fn read_unread_records(
        &mut self,
        apply_records: impl FnMut(Vec<Record>),
    ) -> io::Result<()> {
        self.keep_unread_file()?;
        self.read_kept_logs(apply_records)
    }

    pub(super) fn read_kept_logs(
        &mut self,
        mut apply_records: impl FnMut(Vec<Record>),
    ) -> io::Result<()> {
        // The records have no frame in the log, so the archive keeps the new ones in memory.
        self.archive.set_pending_frames(&[]);
        for kept in self.kept_logs.iter_mut().filter(|kept| !kept.is_read()) {
            kept.read_again(&mut apply_records)?;
            self.is_damaged |= kept.is_read() || self.archive.has_unlocated_records();
        }
        Ok(())
    }

    /// The log must durably have every record of the archive.
    pub(super) fn delete_read_logs(&mut self) -> io::Result<()> {
        assert!(!self.archive.has_unlocated_records(), "a kept log may have their only frames");
        for kept in self.kept_logs.iter().filter(|kept| kept.is_read()) {
            ignore_missing_file(fs::remove_file(&kept.path))?;
        }
        self.kept_logs.retain(|kept| !kept.is_read());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BackupSource, read_errors::injection::ReadFault, record_log::write_log};

    #[test]
    fn a_backup_includes_the_records_of_a_kept_log_or_fails() {
        let directory = tempfile::tempdir().unwrap();
        let [kept_path, path] =
            ["records.unread-0", "records.log"].map(|it| directory.path().join(it));
        let records = [Record::from_bytes(b"kept"), Record::from_bytes(b"later")];
        write_log(&kept_path, &records[..1]).unwrap();
        write_log(&path, &records[1..]).unwrap();
        let source = BackupSource(directory.path().into());
        let fault = ReadFault::inject(&kept_path, 0..1);
        assert!(source.read_records().unwrap_err().to_string().contains("records.unread-0"));
        drop(fault);
        assert!(source.read_records().unwrap().starts_with(&records));
    }
}
