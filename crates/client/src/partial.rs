//! The partial file of a download, which outlives a failed attempt and an interrupted command.
//!
//! It lies beside the output file, and its name holds the hash of the complete content. Whoever
//! writes it holds its lock, so concurrent downloads to one path never share a file.

use std::{
    fs::{self, File, Permissions, TryLockError},
    io::{self, Seek, Write},
    os::fd::AsRawFd,
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::mpsc::sync_channel,
    thread,
    time::SystemTime,
};

use bytes::Bytes;
use mergemesh_types::Hash;
use tokio::sync::mpsc;

use crate::output::{create_directory, get_output_directory, rename_durably};

const SUFFIX: &str = ".partial";
const WRITEBACK_SIZE: u64 = 1 << 20;

pub(crate) struct PartialFile {
    file: File,
    path: PathBuf,
    pub expected_hash: Hash,
    /// Where the next byte goes.
    pub offset: u64,
}

/// Returns the directory of `output_path`, and the name prefix of its partial files.
fn get_location(output_path: &Path) -> io::Result<(PathBuf, String)> {
    let path = std::path::absolute(output_path)?;
    let name_hash = Hash::hash_bytes(path.file_name().unwrap_or_default().as_encoded_bytes());
    Ok((get_output_directory(&path)?, format!(".mergemesh-{name_hash:.12}-")))
}

/// Writes bytes at an offset of a file.
pub(crate) type WriteChunk<'a> = &'a (dyn Fn(u64, &[u8]) -> io::Result<()> + Sync);

/// A file's size and modification time.
type FileStamp = (u64, SystemTime);

pub(crate) fn read_stamp(file: &File) -> Option<FileStamp> {
    let metadata = file.metadata().ok()?;
    Some((metadata.len(), metadata.modified().ok()?))
}

fn start_writeback(file: &File) {
    // SAFETY: the descriptor is open, and the call reads no memory. A later sync reports any error.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

/// Runs `write` while another thread keeps the disk busy, so that the final sync has little to do.
fn write_with_writeback<T>(file: &File, write: impl FnOnce(WriteChunk<'_>) -> T) -> T {
    thread::scope(|scope| {
        let (writeback_sender, writeback_requests) = sync_channel(1);
        scope.spawn(move || writeback_requests.iter().for_each(|()| start_writeback(file)));
        write(&move |offset, bytes| {
            file.write_all_at(bytes, offset)?;
            if offset / WRITEBACK_SIZE != (offset + bytes.len() as u64) / WRITEBACK_SIZE {
                let _ = writeback_sender.try_send(());
            }
            Ok(())
        })
    })
}

impl PartialFile {
    pub fn create(output_path: &Path, expected_hash: Hash) -> io::Result<Self> {
        let (directory, prefix) = get_location(output_path)?;
        create_directory(&directory)?;
        let prefix = format!("{prefix}{expected_hash}-");
        let mut builder = tempfile::Builder::new();
        builder.prefix(&prefix).suffix(SUFFIX).permissions(Permissions::from_mode(0o666));
        loop {
            let (file, path) = builder.tempfile_in(&directory)?.keep()?;
            // Another download may delete the file before it is locked. On a file system without
            // locks, `find` fails too and downloads merely restart.
            if !matches!(file.try_lock(), Err(TryLockError::WouldBlock)) && path.exists() {
                return Ok(Self { file, path, expected_hash, offset: 0 });
            }
        }
    }

    /// Returns the partial file of an earlier download to `output_path` that is no longer running.
    pub fn find(output_path: &Path) -> Option<Self> {
        let (directory, prefix) = get_location(output_path).ok()?;
        fs::read_dir(directory).ok()?.flatten().find_map(|entry| {
            let name = entry.file_name().into_string().ok()?;
            let (hash, _) = name.strip_prefix(&prefix)?.strip_suffix(SUFFIX)?.split_once('-')?;
            Self::open(entry.path(), hash.parse().ok()?)
        })
    }

    fn open(path: PathBuf, expected_hash: Hash) -> Option<Self> {
        // Another user could alter a file after its verification.
        let user_id = rustix::process::geteuid().as_raw();
        let get_metadata = || {
            let metadata = fs::symlink_metadata(&path).ok();
            metadata.filter(|entry| entry.is_file() && entry.uid() == user_id)
        };
        get_metadata()?;
        let file = File::options().read(true).write(true).open(&path).ok()?;
        file.try_lock().ok()?;
        // The previous holder of the lock may have renamed the file to the output path.
        let metadata = get_metadata()?;
        if metadata.ino() != file.metadata().ok()?.ino() {
            return None;
        } else if metadata.len() == 0 {
            let _ = fs::remove_file(path);
            return None;
        }
        // Fetching the last byte again keeps the range satisfiable if the file is complete.
        Some(Self { file, path, expected_hash, offset: metadata.len() - 1 })
    }

    /// Writes every chunk, and returns the file's hash unless it is a resumed one.
    pub fn write_chunks(&mut self, mut chunks: mpsc::Receiver<Bytes>) -> io::Result<Option<Hash>> {
        let mut hasher = (self.offset == 0).then(blake3::Hasher::new);
        self.file.set_len(self.offset)?;
        write_with_writeback(&self.file, |write_chunk| {
            while let Some(chunk) = chunks.blocking_recv() {
                write_chunk(self.offset, &chunk)?;
                hasher.as_mut().map(|hasher| hasher.update(&chunk));
                self.offset += chunk.len() as u64;
            }
            Ok(hasher.map(|hasher| hasher.finalize().into()))
        })
    }

    /// Makes the empty file a reflink of `source`, and returns the earlier stamp of that. The files share
    /// blocks, and a write changes only one of them. Returns `None` on a file system without reflinks.
    pub fn clone_content(&self, source: &File) -> Option<FileStamp> {
        read_stamp(source).filter(|_| rustix::fs::ioctl_ficlone(&self.file, source).is_ok())
    }

    /// Lets `write` fill a file of `size` bytes in any order.
    pub fn write_in_parallel<T>(
        &mut self,
        size: u64,
        write: impl FnOnce(WriteChunk<'_>) -> io::Result<T>,
    ) -> io::Result<T> {
        self.file.set_len(size)?;
        self.offset = size;
        write_with_writeback(&self.file, write)
    }

    pub fn compute_hash(&mut self) -> io::Result<Hash> {
        self.file.rewind()?;
        Ok(blake3::Hasher::new().update_reader(&self.file)?.finalize().into())
    }

    /// Syncs the file, whose content must have the expected hash.
    pub fn finish(self) -> io::Result<StagedFile> {
        self.file.sync_data().inspect_err(|_| self.remove())?;
        Ok(StagedFile(self))
    }

    pub fn remove(&self) {
        // A file that remains is found, and removed, by the next download.
        let _ = fs::remove_file(&self.path);
    }
}

/// A complete, verified and synced file beside its output path. Unless it is persisted, it stays
/// there as a partial file, which the next download completes or deletes.
pub struct StagedFile(PartialFile);

impl StagedFile {
    pub fn write(output_path: &Path, content: &[u8]) -> io::Result<Self> {
        PartialFile::find(output_path).inspect(PartialFile::remove);
        let mut file = PartialFile::create(output_path, Hash::hash_bytes(content))?;
        file.file.write_all(content).inspect_err(|_| file.remove())?;
        file.offset = content.len() as u64;
        file.finish()
    }

    pub fn get_path(&self) -> &Path {
        &self.0.path
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.0.offset
    }

    /// Replaces the file at `output_path`. A process that has the old one open keeps its bytes.
    pub fn persist(self, output_path: &Path) -> io::Result<()> {
        rename_durably(&self.0.path, output_path).inspect_err(|_| self.remove())
    }

    pub(crate) fn remove(&self) {
        self.0.remove();
    }
}
