//! The pools' version logs. A merge writes its result there, and the publication confirms it.

use std::{
    collections::{BTreeSet, HashMap, hash_map::Entry},
    io,
    path::PathBuf,
    sync::Arc,
    time::SystemTime,
};

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_quota::{Account, FairQueue};
use mergemesh_store::{
    EntrySlots, Publication, Purpose, Reserve, VersionLog, is_disk_full, sync_paths,
};
use mergemesh_types::{ContributionSet, Hash, VersionSlots};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Archive, VersionDescription};
use crate::{threads::run_and_wait, versions::PublishedVersion};

/// A full XFS file system refuses even a small write unless it has room for its own metadata.
const MIN_CLAIMED_SIZE: u64 = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum LogKind {
    Published,
    /// The sets that were derived for `with` and `without`. A client may promote one much later.
    Variants,
    /// The versions of other nodes, which may have been replaced since.
    Copies,
}

impl LogKind {
    pub const ALL: [Self; 3] = [Self::Published, Self::Variants, Self::Copies];
}

/// By pool id and kind.
pub(super) type Logs = HashMap<(Hash, LogKind), VersionLog>;

pub(crate) struct History {
    pub(super) directory: PathBuf,
    reserve: Arc<Reserve>,
    /// The pool ids and sequence numbers of the publications that `logs` has not confirmed yet.
    queue: Mutex<BTreeSet<(Hash, u64)>>,
    logs: Mutex<Logs>,
    /// Keeps readers from occupying threads while they wait for `logs`.
    readers: FairQueue,
}

pub(super) fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl History {
    pub fn new(directory: PathBuf, reserve: Arc<Reserve>) -> Self {
        let readers = FairQueue::new(1);
        Self { directory, reserve, queue: Mutex::default(), logs: Mutex::default(), readers }
    }

    pub(super) fn open_log<'a>(
        &self,
        logs: &'a mut Logs,
        pool_id: Hash,
        kind: LogKind,
    ) -> io::Result<&'a mut VersionLog> {
        Ok(match logs.entry((pool_id, kind)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let mut directory = self.directory.join(pool_id.to_string());
                directory.extend(match kind {
                    LogKind::Published => None,
                    LogKind::Variants => Some("variants"),
                    LogKind::Copies => Some("copies"),
                });
                let log = VersionLog::open(directory)?;
                entry.insert(if kind == LogKind::Published {
                    log.with_mutable_slots()
                } else {
                    log
                })
            }
        })
    }

    /// Writes a version, and returns the paths whose fsync makes it durable. `create_publication` gets the
    /// last sequence number. It blocks.
    fn write_version(
        &self,
        (pool_id, kind): (Hash, LogKind),
        contributions: &ContributionSet,
        slots: EntrySlots,
        create_publication: impl FnOnce(u64) -> Publication,
    ) -> io::Result<BTreeSet<PathBuf>> {
        // Each published version follows a stored record, so the records' shares bound these frames.
        let purpose = if kind == LogKind::Published { Purpose::Removal } else { Purpose::Record };
        self.read_logs(|logs| {
            let log = self.open_log(logs, pool_id, kind)?;
            let publication = create_publication(log.get_last_sequence());
            log.write_version(
                publication,
                contributions.clone(),
                slots,
                |size, write| match write() {
                    Err(error) if is_disk_full(&error) => {
                        self.reserve.allocate_space(purpose, size.max(MIN_CLAIMED_SIZE), write)
                    }
                    result => result,
                },
            )?;
            if kind != LogKind::Published {
                log.confirm_version(publication.sequence)?;
            }
            Ok(log.take_unsynced_paths())
        })
    }

    /// It blocks.
    pub(super) fn sync_paths(&self, paths: BTreeSet<PathBuf>) -> io::Result<()> {
        sync_paths(self.directory.parent().unwrap_or(&self.directory), paths)
    }

    /// Confirms the queue first, so `read` sees every version that has been served. It blocks.
    pub(super) fn read_logs<T>(&self, read: impl FnOnce(&mut Logs) -> T) -> T {
        let mut logs = self.logs.lock();
        let queue = std::mem::take(&mut *self.queue.lock());
        for (pool_id, sequence) in queue {
            let log = logs.get_mut(&(pool_id, LogKind::Published));
            if let Some(Err(error)) = log.map(|log| log.confirm_version(sequence)) {
                tracing::warn!(%error, "cannot delete the oldest part of the version history");
            }
        }
        read(&mut logs)
    }
}

impl Archive {
    /// Writes a merge's result without confirming it, and returns the paths to fsync. It blocks.
    pub fn write_merged_version(
        &self,
        pool_id: Hash,
        version: &PublishedVersion,
        slots: EntrySlots,
    ) -> io::Result<BTreeSet<PathBuf>> {
        let publication = Publication {
            sequence: version.sequence,
            unix_ms: get_unix_ms(),
            set_digest: version.set_digest,
            model_hash: version.get_model_hash(),
        };
        let key = (pool_id, LogKind::Published);
        self.history.write_version(key, &version.contributions, slots, |_| publication)
    }

    /// Takes constant time, and does no I/O.
    pub fn record_publication(&self, pool_id: Hash, version: &PublishedVersion) {
        self.cache.set_served_digest(pool_id, version.set_digest);
        self.history.queue.lock().insert((pool_id, version.sequence));
    }

    /// It blocks.
    pub fn record_variant(
        &self,
        variant: &VersionDescription,
        slots: VersionSlots,
    ) -> io::Result<()> {
        let VersionDescription { pool_id, set_digest, model_hash, .. } = *variant;
        let create_publication = |last_sequence| Publication {
            sequence: last_sequence + 1,
            unix_ms: get_unix_ms(),
            set_digest,
            model_hash,
        };
        let key = (pool_id, LogKind::Variants);
        let slots = EntrySlots { previous: None, current: slots };
        let paths =
            self.history.write_version(key, &variant.contributions, slots, create_publication)?;
        self.history.sync_paths(paths)
    }

    /// Calls `read` with the log of the pool's published versions.
    pub async fn read_history<T: Send + 'static>(
        self: &Arc<Self>,
        account: &Account,
        pool_id: Hash,
        read: impl FnOnce(&mut VersionLog) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.run_reader(account, move |history, logs| {
            read(history.open_log(logs, pool_id, LogKind::Published)?)
        })
        .await
    }

    /// Returns what `find` finds among the pool's published versions, or else among its variants and
    /// the copies of other nodes' versions.
    pub async fn search_history<T: Send + 'static>(
        self: &Arc<Self>,
        account: &Account,
        pool_id: Hash,
        find: impl Fn(&mut VersionLog) -> io::Result<Option<T>> + Send + 'static,
    ) -> Option<T> {
        let search = move |history: &History, logs: &mut Logs| {
            let search_log =
                |kind| history.open_log(logs, pool_id, kind).and_then(&find).transpose();
            LogKind::ALL.into_iter().find_map(search_log).transpose()
        };
        self.run_reader(account, search).await.ok()?
    }

    /// Fails if a read error may hide the digest whose [`Hash::get_prefix`] is `prefix`.
    pub async fn check_history_readable(
        self: &Arc<Self>,
        account: &Account,
        pool_id: Hash,
        prefix: u64,
    ) -> Result<(), ApiError> {
        self.run_reader(account, move |history, logs| {
            let check_log = |kind| history.open_log(logs, pool_id, kind)?.check_readable(prefix);
            LogKind::ALL.into_iter().try_for_each(check_log)
        })
        .await
    }

    /// Returns the entry of a set that this node has merged. Copies of manifests don't count.
    pub async fn find_computed_entry(
        self: &Arc<Self>,
        account: &Account,
        pool_id: Hash,
        set_digest: Hash,
    ) -> Option<Publication> {
        let search = move |history: &History, logs: &mut Logs| {
            let search_log = |kind| {
                history
                    .open_log(logs, pool_id, kind)
                    .and_then(|log| log.read_version(&set_digest))
                    .transpose()
            };
            [LogKind::Published, LogKind::Variants].into_iter().find_map(search_log).transpose()
        };
        Some(self.run_reader(account, search).await.ok()??.0)
    }

    pub(super) async fn run_reader<T: Send + 'static>(
        self: &Arc<Self>,
        account: &Account,
        read: impl FnOnce(&History, &mut Logs) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ApiError> {
        let permit = self.history.readers.wait_for_permit(account).await;
        let archive = self.clone();
        let result = run_and_wait(move || {
            let (history, _permit) = (&archive.history, permit);
            history.read_logs(|logs| read(history, logs))
        });
        result.await.map_err(|error| {
            ApiError::new(ErrorCode::Internal, format!("cannot read the version history: {error}"))
        })
    }

    /// Returns the last sequence number that an earlier process stored, or 0. It blocks.
    pub fn read_last_sequence(&self, pool_id: Hash) -> io::Result<u64> {
        let history = &self.history;
        history.read_logs(|logs| {
            history.open_log(logs, pool_id, LogKind::Published).map(|log| log.get_last_sequence())
        })
    }
}
