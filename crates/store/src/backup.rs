//! Reads a data directory for a backup, and fills a new one from a backup.

use std::{
    fs::{self, File},
    io::{self, BufReader, Read},
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::SystemTime,
};

use mergemesh_crdt::Record;
use mergemesh_types::{BlobFile, BlobRef, Hash, StoredBlob};

use crate::{
    BlobReader, BlobStore, DataDirectory, KeyHistory, RecordLog, Reserve,
    blob_file::read_trailer,
    blob_store::names::parse_final_name,
    directory::{RESTORE_MARKER_NAME, key_fingerprints, lock_directory, sync_directory},
    pack::decode_slot,
    read_errors::BLOCK_SIZE,
    record_log::{read_live_log, write_log},
};

/// A data directory that a node may be using. It is neither locked nor written.
pub struct BackupSource(pub PathBuf);

/// A complete blob of a [`BackupSource`].
pub struct SourceBlob {
    pub blob: StoredBlob,
    /// Distinguishes the node's files of one blob. It is 0 for a packed blob.
    pub file_id: u64,
    content: Content,
}

enum Content {
    /// The path, and the result of [`SourceBlob::keep_open`].
    File(PathBuf, OnceLock<File>),
    Packed(Vec<u8>),
}

/// A blob that the node is receiving, verifying or fsyncing.
pub struct ArrivingBlob {
    pub payload_hash: Hash,
    pub modification_time: SystemTime,
}

#[derive(Default)]
pub struct SourceListing {
    pub complete: Vec<SourceBlob>,
    pub arriving: Vec<ArrivingBlob>,
}

impl SourceBlob {
    /// Keeps the blob readable after the node has deleted its file, whose disk space then stays
    /// allocated until `self` is dropped.
    pub fn keep_open(&self) -> io::Result<()> {
        if let Content::File(path, file) = &self.content
            && file.get().is_none()
        {
            let _ = file.set(File::open(path)?);
        }
        Ok(())
    }

    /// Fails if the node has deleted the file since the listing, unless it was kept open.
    pub fn open_reader(&self) -> io::Result<BlobReader> {
        match &self.content {
            Content::File(path, file) => {
                let file = file.get().map_or_else(|| File::open(path), File::try_clone)?;
                BlobReader::new(file, self.blob)
            }
            Content::Packed(bytes) => Ok(BlobReader::from_verified_bytes(bytes.clone(), self.blob)),
        }
    }
}

fn read_arriving_blob(path: &Path) -> io::Result<ArrivingBlob> {
    let file = File::open(path)?;
    let payload_hash = read_trailer(&file)?.get_payload().hash;
    Ok(ArrivingBlob { payload_hash, modification_time: file.metadata()?.modified()? })
}

impl BackupSource {
    /// Fails if a block is unreadable, also one of a kept log or of the late records. The result may repeat records.
    pub fn read_records(&self) -> io::Result<Vec<Record>> {
        let path = self.0.join("records.log");
        // A node's start moves the late records to the log, so they are read before it.
        let late_records = RecordLog::read_live_late_records(&path)?;
        // A node moves records from the log to a kept one at its start, and back once it has read them.
        let read_kept_logs = || RecordLog::read_live_kept_logs(&path);
        Ok([read_kept_logs()?, read_live_log(&path)?, read_kept_logs()?, late_records].concat())
    }

    pub fn read_key_history(&self) -> io::Result<KeyHistory> {
        KeyHistory::read_directory(&self.0)
    }

    /// It may omit a file that the node renames meanwhile.
    pub fn list_blobs(&self) -> io::Result<SourceListing> {
        let mut listing = SourceListing::default();
        for entry in fs::read_dir(self.0.join("payloads"))? {
            let entry = entry?;
            let (name, path) = (entry.file_name().to_string_lossy().into_owned(), entry.path());
            if let Some(BlobFile { blob, file_id }) = parse_final_name(&name) {
                let content = Content::File(path, OnceLock::new());
                listing.complete.push(SourceBlob { blob, file_id, content });
            } else if name.ends_with(".partial") {
                listing.arriving.extend(read_arriving_blob(&path));
            } else if name == "packed" {
                let (mut pack, mut slot) = (BufReader::new(File::open(path)?), Vec::new());
                while pack.by_ref().take(BLOCK_SIZE as u64).read_to_end(&mut slot)? > 0 {
                    listing.complete.extend(decode_slot(&slot).map(|(hash, bytes)| SourceBlob {
                        blob: StoredBlob::for_payload(BlobRef { hash, size: bytes.len() as u64 }),
                        file_id: 0,
                        content: Content::Packed(bytes.to_vec()),
                    }));
                    slot.clear();
                }
            }
        }
        Ok(listing)
    }
}

/// A new data directory, with a new node id and no members.
pub struct RestoreTarget {
    directory: DataDirectory,
    pub blobs: BlobStore,
}

/// The entries that a restore creates besides its marker, without their extensions.
const RESTORED_FILE_STEMS: [&str; 9] = [
    "format",
    "node-id",
    key_fingerprints::FILE_NAME,
    key_fingerprints::ROTATIONS_FILE_NAME,
    "reserve",
    "records",
    "payloads",
    "models",
    "pools",
];

impl RestoreTarget {
    /// `path` must be missing, empty or the result of an incomplete restore, which is deleted. Nodes
    /// refuse it until [`Self::commit_restore`].
    pub fn create(path: &Path) -> io::Result<Self> {
        let (lock, marker_path) = (lock_directory(path)?, path.join(RESTORE_MARKER_NAME));
        let mut paths: Vec<_> =
            fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
        paths.retain(|it| !it.ends_with("lost+found") && *it != marker_path);
        let is_incomplete = marker_path.try_exists()?;
        let is_from_restore = |entry_path: &PathBuf| {
            is_incomplete
                && RESTORED_FILE_STEMS.iter().any(|it| entry_path.file_stem() == Some(it.as_ref()))
        };
        if !paths.iter().all(is_from_restore) {
            return Err(io::Error::other("it is not empty; use an empty or new directory"));
        }
        File::create(marker_path)?.sync_all()?;
        for entry_path in paths {
            let remove = if entry_path.is_dir() { fs::remove_dir_all } else { fs::remove_file };
            remove(entry_path)?;
        }
        sync_directory(path)?;
        let directory = DataDirectory::open_locked(path, lock, Hash(rand::random()))?;
        let reserve = Arc::new(Reserve::open(&directory.get_path("reserve"))?);
        let (blobs, _) = BlobStore::open(directory.get_path("payloads"), reserve)?;
        Ok(Self { directory, blobs })
    }

    /// Every blob must be durable before this call. If `is_finalized`, the previous release refuses the result.
    pub fn commit_restore(
        self,
        records: &[Record],
        key_history: &KeyHistory,
        is_finalized: bool,
    ) -> io::Result<()> {
        if is_finalized {
            self.directory.finalize_format()?;
        }
        key_history.write_directory(&self.directory)?;
        write_log(&self.directory.get_path("records.log"), records)?;
        fs::remove_file(self.directory.get_path(RESTORE_MARKER_NAME))?;
        sync_directory(&self.directory.get_path(""))
    }
}
