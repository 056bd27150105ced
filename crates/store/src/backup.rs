//! Reads a data directory for a backup, and fills a new one from a backup.

use std::{
    fs::{self, File},
    io::{self, BufReader, Read},
    path::{Path, PathBuf},
    sync::Arc,
};

use mergemesh_crdt::Record;
use mergemesh_types::{BlobRef, Hash, StoredBlob};

use crate::{
    BlobReader, BlobStore, DataDirectory, Reserve,
    blob_store::names::parse_final_name,
    directory::{
        RESTORE_MARKER_NAME, key_fingerprints, lock_directory, read_checked_path, sync_directory,
    },
    pack::decode_slot,
    read_errors::BLOCK_SIZE,
    record_log::{read_live_log, write_log},
};

/// A data directory that a node may be using. It is neither locked nor written.
pub struct BackupSource(pub PathBuf);

pub struct SourceBlob {
    pub blob: StoredBlob,
    content: Content,
}

enum Content {
    File(PathBuf),
    Packed(Vec<u8>),
}

impl SourceBlob {
    /// Fails if the node has deleted the file since the listing.
    pub fn open_reader(&self) -> io::Result<BlobReader> {
        match &self.content {
            Content::File(path) => BlobReader::new(File::open(path)?, self.blob),
            Content::Packed(bytes) => Ok(BlobReader::from_verified_bytes(bytes.clone(), self.blob)),
        }
    }
}

impl BackupSource {
    pub fn read_records(&self) -> io::Result<Vec<Record>> {
        read_live_log(&self.0.join("records.log"))
    }

    /// Returns the fingerprint of every cluster key that the directory has had, in order.
    pub fn read_key_fingerprints(&self) -> io::Result<Vec<String>> {
        let bytes = read_checked_path(&self.0.join(key_fingerprints::FILE_NAME))?;
        Ok(String::from_utf8_lossy(&bytes.unwrap_or_default()).lines().map(Into::into).collect())
    }

    /// Lists the complete blobs.
    pub fn list_blobs(&self) -> io::Result<Vec<SourceBlob>> {
        let mut blobs = Vec::new();
        for entry in fs::read_dir(self.0.join("payloads"))? {
            let entry = entry?;
            if let Some(file) = parse_final_name(&entry.file_name().to_string_lossy()) {
                blobs.push(SourceBlob { blob: file.blob, content: Content::File(entry.path()) });
            } else if entry.file_name() == "packed" {
                let mut pack = BufReader::new(File::open(entry.path())?);
                let mut slot = Vec::new();
                while pack.by_ref().take(BLOCK_SIZE as u64).read_to_end(&mut slot)? > 0 {
                    blobs.extend(decode_slot(&slot).map(|(hash, bytes)| SourceBlob {
                        blob: StoredBlob::for_payload(BlobRef { hash, size: bytes.len() as u64 }),
                        content: Content::Packed(bytes.to_vec()),
                    }));
                    slot.clear();
                }
            }
        }
        Ok(blobs)
    }
}

/// A new data directory, with a new node id and no members.
pub struct RestoreTarget {
    directory: DataDirectory,
    pub blobs: BlobStore,
}

/// The entries that a restore creates besides its marker, without their extensions.
const RESTORED_FILE_STEMS: [&str; 8] = [
    "format",
    "node-id",
    key_fingerprints::FILE_NAME,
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

    /// Every blob must be durable before this call.
    pub fn commit_restore(self, records: &[Record], key_fingerprints: &[String]) -> io::Result<()> {
        let text = key_fingerprints.join("\n");
        self.directory.write_checked_file(key_fingerprints::FILE_NAME, text.as_bytes())?;
        write_log(&self.directory.get_path("records.log"), records)?;
        fs::remove_file(self.directory.get_path(RESTORE_MARKER_NAME))?;
        sync_directory(&self.directory.get_path(""))
    }
}
