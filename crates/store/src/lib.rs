//! A node's data directory. `docs/internals/disk-format.md` describes the files.
//!
//! All calls block. Everything that is read is verified against a hash, and nothing is reported as
//! durable before its file and its directory entry are fsynced.

mod backup;
mod blob_file;
mod blob_store;
mod direct;
mod directory;
mod pack;
mod read_errors;
mod record_log;
mod reserve;
mod version_log;

pub use backup::{ArrivingBlob, BackupSource, RestoreTarget, SourceBlob, SourceListing};
pub use blob_file::{BlobReader, BlobWriter, TemporaryPath, get_file_size, verify_chunk};
pub use blob_store::{BlobStore, FileScan, PrefaultedPages, StoredFiles, Upload};
pub use direct::evict_stale_pages;
pub use directory::{
    DataDirectory, FORMAT_VERSION,
    key_fingerprints::{KeyConflict, KeyHistory},
};
pub use pack::MAX_PACKED_SIZE;
pub use record_log::{LateRecordFile, RecordLog};
pub use reserve::{Purpose, Reserve, get_free_size, is_disk_full};
pub use version_log::{EntrySlots, LogEntry, Publication, VersionLog, sync_paths};
