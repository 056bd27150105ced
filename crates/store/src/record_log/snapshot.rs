//! The file `records.snapshot`, with which a start need not apply the log's earlier records again.
//!
//! It is a cache. A start uses it only if this executable wrote it, its checksum holds, and the log
//! begins with exactly the frames that it describes. So it needs no fsync, and its encoding no version.

use std::{
    fs::{self, File},
    io::{self, BufReader, BufWriter, Read, Seek, Write},
    sync::LazyLock,
};

use serde::{Serialize, de::DeserializeOwned};

use super::{
    RecordLog,
    archive::{ArchiveSnapshot, LogArchive},
    frames::{Prefix, Scan},
    scan_file,
};
use crate::{Purpose, Reserve, TemporaryPath};

pub(super) const EXTENSION: &str = "snapshot";
/// A start applies this many records in under a second. A log gets a snapshot after one to two times
/// as many, so that the nodes of a fleet do not write theirs together.
const MIN_INTERVAL: usize = 1 << 16;
const MAX_SIZE_PER_RECORD: u64 = 96;
const BUFFER_SIZE: usize = 1 << 20;

static EXECUTABLE_HASH: LazyLock<Option<[u8; 32]>> = LazyLock::new(|| {
    let file = File::open("/proc/self/exe").ok()?;
    Some(blake3::Hasher::new().update_reader(file).ok()?.finalize().into())
});

/// The checksum's key, so that the file of another build has a wrong one.
fn create_hasher() -> io::Result<blake3::Hasher> {
    let key = EXECUTABLE_HASH.ok_or_else(|| io::Error::other("cannot read /proc/self/exe"))?;
    Ok(blake3::Hasher::new_keyed(&key))
}

pub(super) fn draw_interval() -> usize {
    rand::random_range(MIN_INTERVAL..2 * MIN_INTERVAL)
}

struct HashingWriter(File, blake3::Hasher);

impl Write for HashingWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|size| _ = self.1.update(&bytes[..*size]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// It reads the file twice, so that its bytes are not in memory beside the result.
fn decode_file<T: DeserializeOwned>(mut file: File) -> io::Result<T> {
    let size = file.metadata()?.len().saturating_sub(blake3::OUT_LEN as u64);
    let (hash, mut checksum) =
        (create_hasher()?.update_reader((&file).take(size))?.finalize(), [0; blake3::OUT_LEN]);
    if file.read_exact(&mut checksum).is_err() || hash != checksum {
        return Err(io::Error::other("it is damaged, or from another build"));
    }
    file.rewind()?;
    // Only the few strings and records pass through it, and an untouched page takes no memory.
    let mut scratch = vec![0; size as usize];
    let decoded = postcard::from_io((BufReader::with_capacity(BUFFER_SIZE, file), &mut scratch));
    decoded.map(|(value, _)| value).map_err(io::Error::other)
}

/// Returns the archive and the state of the snapshot in `file`, and the scan of the frames that it covers.
pub(super) fn restore_snapshot<S: DeserializeOwned>(
    log_file: &File,
    file: File,
) -> io::Result<(LogArchive, S, Scan)> {
    let (prefix, archive, state): (Prefix, ArchiveSnapshot, S) = decode_file(file)?;
    let scan = scan_file(log_file, Scan::default(), prefix.end, drop)?;
    if scan.prefix != prefix {
        return Err(io::Error::other("the record log has other frames"));
    }
    Ok((LogArchive::from_snapshot(log_file.try_clone()?, archive)?, state, scan))
}

impl RecordLog {
    pub fn is_snapshot_due(&self) -> bool {
        self.prefix.frame_count >= self.next_snapshot_count
    }

    /// Saves `state`, which must be that of the archive's records. A failure waits for the next interval too.
    pub fn write_snapshot(&mut self, state: &impl Serialize, reserve: &Reserve) -> io::Result<()> {
        self.next_snapshot_count = self.prefix.frame_count + draw_interval();
        let Some(archive) = self.archive.create_snapshot().filter(|_| !self.has_failed()) else {
            return Ok(());
        };
        let write_file = || {
            let temporary_path = self.path.with_extension("new");
            let _cleanup = TemporaryPath::new(temporary_path.clone());
            let writer = HashingWriter(File::create(&temporary_path)?, create_hasher()?);
            let mut output = BufWriter::with_capacity(BUFFER_SIZE, writer);
            postcard::to_io(&(self.prefix, &archive, state), &mut output)
                .map_err(io::Error::other)?;
            let HashingWriter(mut file, hasher) =
                output.into_inner().map_err(|error| error.into_error())?;
            file.write_all(hasher.finalize().as_bytes())?;
            fs::rename(&temporary_path, self.path.with_extension(EXTENSION))
        };
        let size = MAX_SIZE_PER_RECORD * u64::from(self.archive.get_count());
        reserve.allocate_space(Purpose::Payload, size, write_file)
    }
}
