//! Controls when a file's pages go to the disk.

use std::{fs::File, io, os::fd::AsRawFd};

use libc::{SYNC_FILE_RANGE_WAIT_BEFORE, SYNC_FILE_RANGE_WRITE, c_uint};

/// Two steps take a disk of 200 MB/s about 20 ms.
const STEP_SIZE: u64 = 2 << 20;

/// It does nothing on a system without `sync_file_range`.
fn sync_range(file: &File, offset: u64, size: u64, flags: c_uint) -> io::Result<()> {
    // SAFETY: the descriptor is open, and the call reads no memory.
    let status =
        unsafe { libc::sync_file_range(file.as_raw_fd(), offset as i64, size as i64, flags) };
    let error = (status != 0).then(io::Error::last_os_error);
    error.filter(|error| error.kind() != io::ErrorKind::Unsupported).map_or(Ok(()), Err)
}

/// Queues the first `size` bytes of `file` at the disk. A later fsync still reports any error.
pub(super) fn start_writeback(file: &File, size: u64) {
    let _ = sync_range(file, 0, size, SYNC_FILE_RANGE_WRITE);
}

/// Writes the first `size` bytes of `file` back in steps, and then fsyncs it. A plain fsync queues the
/// whole file at the disk, and the fsync of a record then waits behind it.
pub(super) fn sync_in_steps(file: &File, size: u64) -> io::Result<()> {
    for offset in (0..size).step_by(STEP_SIZE as usize) {
        // The disk has the next step while this thread waits for the previous one.
        sync_range(file, offset, STEP_SIZE, SYNC_FILE_RANGE_WRITE)?;
        if let Some(previous_offset) = offset.checked_sub(STEP_SIZE) {
            // The wait consumes a writeback error, which the fsync would then not report.
            sync_range(file, previous_offset, STEP_SIZE, SYNC_FILE_RANGE_WAIT_BEFORE)?;
        }
    }
    file.sync_all()
}
