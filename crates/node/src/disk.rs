//! The stores in the data directory, which the components share.

use std::{collections::BTreeMap, fs, sync::Arc, time::Duration};

use anyhow::Result;
use mergemesh_crdt::Record;
use mergemesh_protocol::{ReplayedRecords, RestoredState, is_finalization};
use mergemesh_store::{
    BlobStore, DataDirectory, LateRecordFile, RecordLog, Reserve, VersionLog, get_free_size,
};
use mergemesh_types::{ContributionSet, Hash};

use crate::{
    member_file::{MemberWriter, load_members, record_previous_release},
    storage::PendingBindings,
    threads::run_and_wait,
};

pub(crate) const RETENTION_FILE: &str = "retention";
pub(crate) const VERIFIED_REBASES_FILE: &str = "rebases-verified";
pub(crate) const HISTORY_DIRECTORY: &str = "history";
const SUBDIRECTORY_CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct Disk {
    pub directory: DataDirectory,
    pub reserve: Arc<Reserve>,
    pub blobs: BlobStore,
    pub late_records: LateRecordFile,
    pub pending_bindings: PendingBindings,
    pub member_writer: MemberWriter,
}

impl Disk {
    /// Without a subdirectory, no payload could be fetched again and no model merged again.
    pub async fn maintain_subdirectories(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SUBDIRECTORY_CHECK_INTERVAL).await;
            let disk = self.clone();
            if let Err(error) = run_and_wait(move || disk.directory.create_subdirectories()).await {
                tracing::warn!(%error, "cannot create a missing subdirectory of the data directory");
            }
        }
    }

    /// Must follow the storing of `records`, and succeed before the state machine gets them, since that
    /// then writes what the previous release cannot open. It blocks.
    pub fn update_format(&self, records: &[Record]) -> std::io::Result<()> {
        if records.iter().any(is_finalization) { self.directory.finalize_format() } else { Ok(()) }
    }

    /// Returns the total size of the files in the subdirectory `name`. It blocks.
    pub fn read_directory_size(&self, name: &str) -> u64 {
        (fs::read_dir(self.directory.get_path(name)).into_iter().flatten().flatten())
            .filter_map(|entry| Some(entry.metadata().ok()?.len()))
            .sum()
    }

    /// Returns the available and the total bytes of the data directory's file system.
    pub fn get_space(&self) -> std::io::Result<(u64, u64)> {
        let statistics = rustix::fs::statvfs(self.directory.get_path("."))?;
        Ok((get_free_size(&statistics), statistics.f_blocks.saturating_mul(statistics.f_frsize)))
    }
}

/// A pool whose history is unreadable has no entry. The node then assumes that it had every slot.
fn read_last_versions(directory: &DataDirectory) -> BTreeMap<Hash, ContributionSet> {
    let read_version = |entry: fs::DirEntry| {
        let pool_id = entry.file_name().to_str()?.parse().ok()?;
        Some((pool_id, VersionLog::open(entry.path()).ok()?.get_last_set()?.clone()))
    };
    let entries = fs::read_dir(directory.get_path(HISTORY_DIRECTORY));
    entries.into_iter().flatten().flatten().filter_map(read_version).collect()
}

pub(crate) fn open_disk(
    directory: DataDirectory,
) -> Result<(Disk, RecordLog, ReplayedRecords, RestoredState)> {
    let reserve = Arc::new(Reserve::open(&directory.get_path("reserve"))?);
    let (blobs, files) = BlobStore::open(directory.get_path("payloads"), reserve.clone())?;
    let log_path = directory.get_path("records.log");
    let (mut record_log, mut records) =
        RecordLog::replay(&log_path, ReplayedRecords::new, ReplayedRecords::apply_records)?;
    record_log
        .recover_late_records(&reserve, |late_records| records.apply_records(late_records))?;
    let members = load_members(&directory)?;
    let has_seen_previous_release = record_previous_release(&directory, &members)?;
    // Without the ages, their periods only start again.
    let ages = directory.read_checked_file(RETENTION_FILE).unwrap_or_default();
    let disk = Disk {
        directory,
        reserve,
        blobs,
        late_records: LateRecordFile::new(&log_path),
        pending_bindings: PendingBindings::default(),
        member_writer: MemberWriter::default(),
    };
    // The previous release may have stored the finalization, or a process that then crashed.
    if records.is_finalized() {
        disk.directory.finalize_format()?;
    }
    disk.delete_summaries(files.durable.iter().chain(&files.partial));
    let restored = RestoredState {
        records: Vec::new(),
        has_unread_records: record_log.has_unread_records(),
        members,
        has_seen_previous_release,
        former_addresses: Vec::new(),
        retention_ages: ages
            .and_then(|bytes| postcard::from_bytes(&bytes).ok())
            .unwrap_or_default(),
        decoded_file_ids: disk.list_decoded_files(&files.durable),
        has_unverified_rebases: !disk.directory.get_path(VERIFIED_REBASES_FILE).exists(),
        has_unidentified_files: disk.blobs.has_unreadable_files(),
        durable_files: files.durable,
        damaged_files: files.damaged,
        partial_files: files.partial,
        last_versions: read_last_versions(&disk.directory),
    };
    Ok((disk, record_log, records, restored))
}

#[cfg(test)]
mod tests {
    use mergemesh_crdt::FleetFact;

    use super::*;

    #[test]
    fn a_start_applies_the_late_records_of_the_previous_process() {
        let root = tempfile::tempdir().unwrap();
        let start_disk = || open_disk(DataDirectory::open(root.path()).unwrap()).unwrap();
        let disk = start_disk().0;
        disk.late_records.append_records(&[Record::from_bytes(b"late")], &disk.reserve).unwrap();
        drop(disk);
        // The second start reads the record from the log.
        for _ in 0..2 {
            let (_, log, records, _) = start_disk();
            assert_eq!((records.get_records().get_count(), log.is_damaged()), (1, false));
            assert!(!root.path().join("records.late").exists());
        }
    }

    #[test]
    fn a_start_writes_format_6_if_the_log_has_the_finalization() {
        let root = tempfile::tempdir().unwrap();
        let start_disk = || open_disk(DataDirectory::open(root.path()).unwrap()).unwrap();
        let read_format = || fs::read_to_string(root.path().join("format")).unwrap();
        let (disk, mut log, ..) = start_disk();
        let record = Record::new(1, &FleetFact::Finalized { wire_version: 7 }.into_operation());
        log.append(&[record], &disk.reserve).unwrap();
        drop((disk, log));
        assert!(read_format().ends_with("format 5\n"));
        start_disk();
        assert!(read_format().ends_with("format 6\n"));
    }
}
