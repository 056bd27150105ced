//! The append-only file of records.
//!
//! Each frame carries its own checksum and starts with a marker, so a flipped bit or a torn write
//! loses only the frames that it touches. The file grows in steps of written zeros: an append then
//! changes no metadata, and its `fdatasync` does not wait for the file system's journal.

use std::{
    collections::HashSet,
    fs::File,
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
};

use mergemesh_crdt::{MAX_ATTRIBUTED_RECORD_SIZE, Record};

use crate::{
    Purpose, Reserve,
    directory::{discard_cached_pages, is_file_at_path, replace_file, sync_directory},
    read_errors::{is_resource_shortage, read_intact_blocks},
};

/// Invalid UTF-8, so no text inside a record can imitate a frame.
const MARKER: [u8; 4] = [0xff, b'R', b'E', b'C'];
const HEADER_SIZE: usize = 16;
const GROWTH_STEP: u64 = 256 * 1024;

pub struct RecordLog {
    path: PathBuf,
    /// `None` after a failed write or fsync, which may have lost earlier frames of the same page.
    file: Option<File>,
    end: u64,
    file_size: u64,
    frame_count: usize,
    is_damaged: bool,
}

fn encode_frames<'a>(records: impl IntoIterator<Item = &'a Record>) -> (Vec<u8>, usize) {
    let (mut bytes, mut frame_count) = (Vec::new(), 0);
    for record in records {
        bytes.extend(MARKER);
        bytes.extend((record.as_bytes().len() as u32).to_le_bytes());
        bytes.extend(record.get_id().get_prefix().to_le_bytes());
        bytes.extend(record.as_bytes());
        frame_count += 1;
    }
    (bytes, frame_count)
}

fn decode_frame(bytes: &[u8]) -> Option<Record> {
    let (size, rest) = bytes.strip_prefix(&MARKER)?.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let size = Some(u32::from_le_bytes(*size) as usize)
        .filter(|size| *size <= MAX_ATTRIBUTED_RECORD_SIZE)?;
    let record = Record::from_bytes(rest.get(..size)?);
    (record.get_id().get_prefix() == u64::from_le_bytes(*checksum)).then_some(record)
}

/// Visits the valid frames. Returns the end of the last one, and whether other nonzero bytes exist.
fn decode_frames(bytes: &[u8], mut visit: impl FnMut(Record)) -> (usize, bool) {
    let (mut offset, mut end, mut is_damaged) = (0, 0, false);
    while offset < bytes.len() {
        if let Some(record) = decode_frame(&bytes[offset..]) {
            offset += HEADER_SIZE + record.as_bytes().len();
            end = offset;
            visit(record);
        } else {
            is_damaged |= bytes[offset] != 0;
            offset += 1;
        }
    }
    (end, is_damaged)
}

impl RecordLog {
    /// Returns the log and its valid records, some of which may be repeated.
    pub fn open(path: &Path) -> io::Result<(Self, Vec<Record>)> {
        File::open(path).iter().for_each(discard_cached_pages);
        let (bytes, has_bad_block) = match read_intact_blocks(path)? {
            Some(content) => content,
            None => replace_file(path, &[]).map(|()| Default::default())?,
        };
        let mut records = Vec::new();
        let (end, is_damaged) = decode_frames(&bytes, |record| records.push(record));
        let is_damaged = is_damaged || has_bad_block;
        if is_damaged {
            tracing::warn!(
                "the record log has damaged frames; anti-entropy will restore their records"
            );
        }
        // The previous process may have been killed before its last fsync.
        let file = File::options().write(true).open(path)?;
        let log = Self {
            path: path.to_owned(),
            file: file.sync_data().is_ok().then_some(file),
            end: end as u64,
            file_size: bytes.len() as u64,
            frame_count: records.len(),
            is_damaged,
        };
        Ok((log, records))
    }

    /// Returns whether [`Self::append`] fails until [`Self::rewrite`] has succeeded.
    pub fn has_failed(&self) -> bool {
        self.file.as_ref().is_none_or(|file| {
            let is_truncated = file.metadata().is_ok_and(|metadata| metadata.len() < self.end);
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
        let (bytes, frame_count) = encode_frames(records);
        let end = self.end + bytes.len() as u64;
        if end > self.file_size {
            let zeros = vec![0; (end.next_multiple_of(GROWTH_STEP) - self.file_size) as usize];
            let write_zeros = || file.write_all_at(&zeros, self.file_size);
            reserve.allocate_space(purpose, zeros.len() as u64, write_zeros)?;
            self.file_size += zeros.len() as u64;
        }
        let write_frames = || {
            file.write_all_at(&bytes, self.end)?;
            file.sync_data()?;
            let describe_absence = || io::Error::other("the record log was deleted or replaced");
            is_file_at_path(file, &self.path)?.then_some(()).ok_or_else(describe_absence)
        };
        if let Err(error) = write_frames() {
            self.file = None;
            return Err(error);
        }
        self.end = end;
        self.frame_count += frame_count;
        Ok(())
    }

    /// Reads the file back, and returns whether every frame is valid.
    pub fn verify(&mut self) -> bool {
        let mut frame_count = 0;
        if let Ok(file) = File::open(&self.path) {
            crate::evict_stale_pages(&file, 0..u64::MAX);
        }
        let bytes = match std::fs::read(&self.path) {
            Err(error) if is_resource_shortage(&error) => return !self.is_damaged,
            result => result.unwrap_or_default(),
        };
        let (_, is_damaged) = decode_frames(&bytes, |_| frame_count += 1);
        self.is_damaged = is_damaged || frame_count != self.frame_count;
        !self.is_damaged
    }

    /// Returns whether the last read found damage.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// Replaces the file with a new one that holds `records`. On a full disk it repairs a failed one.
    pub fn rewrite(&mut self, records: &[Record], reserve: &Reserve) -> io::Result<()> {
        let (bytes, frame_count) = encode_frames(records);
        // Until it succeeds, a failed log stores no removal either.
        let replace_log = || replace_file(&self.path, &bytes);
        let result = reserve.allocate_space(Purpose::Removal, bytes.len() as u64, replace_log);
        self.close_replaced_file(&result);
        if self.has_failed() && result.as_ref().is_err_and(crate::is_disk_full) {
            return self.repair_in_place(records, reserve);
        }
        result?;
        self.file = Some(File::options().write(true).open(&self.path)?);
        (self.end, self.file_size) = (bytes.len() as u64, bytes.len() as u64);
        (self.frame_count, self.is_damaged) = (frame_count, false);
        Ok(())
    }

    /// Reads the device as a start does, and appends those of `records` that it lacks.
    fn repair_in_place(&mut self, records: &[Record], reserve: &Reserve) -> io::Result<()> {
        let (mut log, stored) = Self::open(&self.path)?;
        // The failure may have followed the rename of an earlier rewrite.
        sync_directory(self.path.parent().unwrap_or(Path::new(".")))?;
        let stored: HashSet<_> = stored.into_iter().collect();
        let missing = Vec::from_iter(records.iter().filter(|it| !stored.contains(*it)).cloned());
        log.append_removals(&missing, reserve)?;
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

    use super::*;

    fn create_log(directory: &Path, record_count: u8) -> (RecordLog, Vec<Record>, Reserve) {
        let reserve = Reserve::open(&directory.join("reserve")).unwrap();
        let (mut log, _) = RecordLog::open(&directory.join("log")).unwrap();
        let records: Vec<_> =
            (0..record_count).map(|index| Record::from_bytes(&[index + 1; 20])).collect();
        records.chunks(2).for_each(|batch| log.append(batch, &reserve).unwrap());
        (log, records, reserve)
    }

    #[test]
    fn any_flipped_bit_loses_exactly_one_record() {
        let directory = tempfile::tempdir().unwrap();
        let (log, records, _) = create_log(directory.path(), 3);
        let original = fs::read(&log.path).unwrap()[..log.end as usize + 50].to_vec();
        for bit in 0..log.end as usize * 8 {
            let mut bytes = original.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let (mut found, mut expected) = (Vec::new(), records.clone());
            expected.remove(bit / 8 / (HEADER_SIZE + 20));
            assert!(decode_frames(&bytes, |record| found.push(record)).1);
            assert_eq!(found, expected, "bit {bit}");
        }
    }

    #[test]
    fn appends_after_a_torn_frame() {
        let directory = tempfile::tempdir().unwrap();
        let (log, records, reserve) = create_log(directory.path(), 3);
        log.file.unwrap().set_len(log.end - 5).unwrap();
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
        assert!(log.verify());
        log.file.as_ref().unwrap().write_all_at(&[0; HEADER_SIZE + 20], 0).unwrap();
        assert!(!log.verify());
        log.rewrite(&records, &reserve).unwrap();
        assert!(log.verify());
        assert_eq!(RecordLog::open(&log.path).unwrap().1, records);
    }

    #[test]
    fn an_append_to_a_deleted_log_fails_until_a_rewrite() {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, records, reserve) = create_log(directory.path(), 2);
        fs::remove_file(&log.path).unwrap();
        assert!(log.append(&records[1..], &reserve).is_err() && log.has_failed());
        log.rewrite(&records[..1], &reserve).unwrap();
        log.append(&records[1..], &reserve).unwrap();
        assert_eq!(RecordLog::open(&log.path).unwrap().1, records);
    }

    #[test]
    fn a_repair_in_place_appends_only_the_lost_records() {
        let directory = tempfile::tempdir().unwrap();
        let (mut log, records, reserve) = create_log(directory.path(), 5);
        let frame_size = HEADER_SIZE + 20;
        log.file.take().unwrap().write_all_at(&[0; 40], log.end - frame_size as u64 - 4).unwrap();
        log.repair_in_place(&records, &reserve).unwrap();
        assert!(!log.has_failed() && log.end == 5 * frame_size as u64);
        assert_eq!(RecordLog::open(&log.path).unwrap().1, records);
    }
}
