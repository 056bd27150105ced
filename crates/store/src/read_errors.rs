//! Handles failed reads. They say nothing about a file's content: a block that gives EIO now may be intact later.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path, time::Duration};

use rustix::io::Errno;

pub(crate) const BLOCK_SIZE: usize = 4096;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// How long a read is repeated whose bytes a node needs in order to go on.
pub(crate) const READ_RETRY_TIME: Duration =
    if cfg!(test) { RETRY_INTERVAL } else { Duration::from_secs(10) };

/// Waits before another attempt, and subtracts that from `remaining_time`. Returns false if none remains.
pub(crate) fn wait_for_retry(remaining_time: &mut Duration) -> bool {
    let Some(time) = remaining_time.checked_sub(RETRY_INTERVAL) else { return false };
    std::thread::sleep(RETRY_INTERVAL);
    *remaining_time = time;
    true
}

/// Repeats a failed `read` for [`READ_RETRY_TIME`].
pub(crate) fn read_with_retries<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let mut remaining_time = READ_RETRY_TIME;
    loop {
        match read() {
            Err(_) if wait_for_retry(&mut remaining_time) => {}
            result => return result,
        }
    }
}

/// A file whose reads a unit test can make fail.
pub(crate) struct StoredFile<'a>(pub &'a File);

impl FileExt for StoredFile<'_> {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        #[cfg(test)]
        injection::check_read(self.0, offset..offset + buffer.len() as u64)?;
        self.0.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        self.0.write_at(bytes, offset)
    }
}

/// Returns whether the process lacks descriptors or memory.
pub(crate) fn is_resource_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

/// Repeats `open` for as long as a shortage prevents it. The caller must hold no other descriptor.
pub(crate) fn open_with_retries<T>(mut open: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match open() {
            Err(error) if is_resource_shortage(&error) => std::thread::sleep(RETRY_INTERVAL),
            result => return result,
        }
    }
}

/// Fills `bytes` from `offset` on, with zeros for the blocks that give EIO. Returns their indexes.
pub(crate) fn read_blocks(
    file: &impl FileExt,
    offset: u64,
    bytes: &mut [u8],
) -> io::Result<Vec<usize>> {
    let mut bad_indexes = Vec::new();
    if file.read_exact_at(bytes, offset).is_ok() {
        return Ok(bad_indexes);
    }
    for (index, block) in bytes.chunks_mut(BLOCK_SIZE).enumerate() {
        match file.read_exact_at(block, offset + (index * BLOCK_SIZE) as u64) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
                block.fill(0);
                bad_indexes.push(index);
            }
            result => result?,
        }
    }
    Ok(bad_indexes)
}

/// Returns the file's bytes as [`read_blocks`] does, and whether it has a bad block. Returns `None` if
/// it is missing.
pub(crate) fn read_intact_blocks(path: &Path) -> io::Result<Option<(Vec<u8>, bool)>> {
    let read_file = |file: File| {
        let mut bytes = vec![0; file.metadata()?.len() as usize];
        let has_bad_block = !read_blocks(&StoredFile(&file), 0, &mut bytes)?.is_empty();
        Ok((bytes, has_bad_block))
    };
    match File::open(path).and_then(read_file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(io::Error::new(error.kind(), format!("cannot read {path:?}: {error}"))),
        Ok(content) => Ok(Some(content)),
    }
}

#[cfg(test)]
pub(crate) mod injection {
    use std::{ops::Range, os::unix::fs::MetadataExt};

    use parking_lot::Mutex;

    use super::*;

    /// The inode, the range and the count of reads that will still fail.
    static FAILING_RANGES: Mutex<Vec<(u64, Range<u64>, usize)>> = Mutex::new(Vec::new());

    /// Until it is dropped, a range of one inode gives EIO. It keeps that inode's number in use.
    pub struct ReadFault(File);

    impl ReadFault {
        pub fn inject(path: &Path, range: Range<u64>) -> Self {
            Self::inject_repeatedly(path, range, usize::MAX)
        }

        pub fn inject_repeatedly(path: &Path, range: Range<u64>, read_count: usize) -> Self {
            let file = File::open(path).unwrap();
            FAILING_RANGES.lock().push((file.metadata().unwrap().ino(), range, read_count));
            Self(file)
        }
    }

    impl Drop for ReadFault {
        fn drop(&mut self) {
            let inode = self.0.metadata().unwrap().ino();
            FAILING_RANGES.lock().retain(|(other, ..)| *other != inode);
        }
    }

    pub(super) fn check_read(file: &File, read: Range<u64>) -> io::Result<()> {
        let inode = file.metadata()?.ino();
        for (other, range, count) in &mut *FAILING_RANGES.lock() {
            if *other == inode && range.start < read.end && read.start < range.end && *count > 0 {
                *count -= 1;
                return Err(Errno::IO.into());
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file of ones, whose second block fails with this error.
    struct FailingFile(Errno);

    impl FileExt for FailingFile {
        fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
            if (offset..offset + buffer.len() as u64).contains(&(BLOCK_SIZE as u64)) {
                return Err(self.0.into());
            }
            buffer.fill(1);
            Ok(buffer.len())
        }

        fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
            Err(io::ErrorKind::Unsupported.into())
        }
    }

    #[test]
    fn a_bad_block_costs_only_its_own_bytes() {
        let mut bytes = vec![2; 2 * BLOCK_SIZE + 1];
        assert_eq!(read_blocks(&FailingFile(Errno::IO), 0, &mut bytes).unwrap(), [1]);
        assert_eq!(bytes, [vec![1; BLOCK_SIZE], vec![0; BLOCK_SIZE], vec![1]].concat());
        assert!(read_blocks(&FailingFile(Errno::NOMEM), 0, &mut bytes).is_err());
    }
}
