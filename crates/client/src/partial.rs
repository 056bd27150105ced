//! The partial file of a download, which outlives a failed attempt and an interrupted command.
//!
//! It lies beside the output file, and its name holds the hash of the complete content. Whoever
//! writes it holds its lock, so concurrent downloads to one path never share a file.

use std::{
    fs::{self, File, Permissions},
    io::{self, Seek, SeekFrom, Write},
    os::fd::AsRawFd,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::mpsc::sync_channel,
    thread,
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

fn start_writeback(file: &File) {
    // SAFETY: the descriptor is open, and the call reads no memory. A later sync reports any error.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

impl PartialFile {
    pub fn create(output_path: &Path, expected_hash: Hash) -> io::Result<Self> {
        let (directory, prefix) = get_location(output_path)?;
        create_directory(&directory)?;
        let (file, path) = tempfile::Builder::new()
            .prefix(&format!("{prefix}{expected_hash}-"))
            .suffix(SUFFIX)
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(directory)?
            .keep()?;
        // On a file system without locks, `find` fails too and downloads merely restart.
        let _ = file.try_lock();
        Ok(Self { file, path, expected_hash, offset: 0 })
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
        // An empty file may not be locked yet. Another user could alter a file after its
        // verification.
        let user_id = rustix::process::geteuid().as_raw();
        let get_metadata = || {
            let metadata = fs::symlink_metadata(&path).ok();
            metadata.filter(|entry| entry.is_file() && entry.len() > 0 && entry.uid() == user_id)
        };
        get_metadata()?;
        let file = File::options().read(true).write(true).open(&path).ok()?;
        file.try_lock().ok()?;
        // The previous holder of the lock may have renamed the file to the output path.
        let metadata = get_metadata()?;
        // Fetching the last byte again keeps the range satisfiable if the file is complete.
        let offset = metadata.len() - 1;
        let is_same_file = metadata.ino() == file.metadata().ok()?.ino();
        is_same_file.then_some(Self { file, path, expected_hash, offset })
    }

    /// Writes every chunk, and returns the file's hash unless it is a resumed one.
    pub fn write_chunks(&mut self, mut chunks: mpsc::Receiver<Bytes>) -> io::Result<Option<Hash>> {
        let mut hasher = (self.offset == 0).then(blake3::Hasher::new);
        self.file.seek(SeekFrom::Start(self.offset))?;
        self.file.set_len(self.offset)?;
        let Self { file, offset, .. } = self;
        let mut file = &*file;
        thread::scope(|scope| {
            // The disk works during the transfer, so that the final sync has little left to do.
            let (writeback_sender, writeback_requests) = sync_channel(1);
            scope.spawn(move || writeback_requests.iter().for_each(|()| start_writeback(file)));
            while let Some(chunk) = chunks.blocking_recv() {
                file.write_all(&chunk)?;
                hasher.as_mut().map(|hasher| hasher.update(&chunk));
                let previous_offset = std::mem::replace(offset, *offset + chunk.len() as u64);
                if previous_offset / WRITEBACK_SIZE != *offset / WRITEBACK_SIZE {
                    let _ = writeback_sender.try_send(());
                }
            }
            io::Result::Ok(())
        })?;
        Ok(hasher.map(|hasher| hasher.finalize().into()))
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
