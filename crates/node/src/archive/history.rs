//! Appends publications to the pools' version logs, on a thread other than the publisher's.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    fs, io,
    path::PathBuf,
    sync::Arc,
    time::SystemTime,
};

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_quota::{Account, FairQueue};
use mergemesh_store::{Publication, Purpose, Reserve, VersionLog};
use mergemesh_types::{Contribution, ContributionSet, Hash};
use parking_lot::Mutex;

use super::{Archive, VersionDescription};
use crate::{threads::run_and_wait, versions::PublishedVersion};

/// While the disk is stalled, older publications than these are left out of the history.
const MAX_QUEUED_COUNT: usize = 64;

/// Bounds a frame without its contributions.
const FRAME_SIZE: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum LogKind {
    Published,
    /// The sets that were derived for `with` and `without`. A client may promote one much later.
    Variants,
}

/// By pool id and kind.
type Logs = HashMap<(Hash, LogKind), VersionLog>;

pub(crate) struct History {
    directory: PathBuf,
    reserve: Arc<Reserve>,
    queue: Mutex<VecDeque<QueuedVersion>>,
    logs: Mutex<Logs>,
    /// Keeps readers from occupying threads while they wait for `logs`.
    readers: FairQueue,
}

struct QueuedVersion {
    pool_id: Hash,
    publication: Publication,
    contributions: ContributionSet,
}

fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl History {
    pub fn new(directory: PathBuf, reserve: Arc<Reserve>) -> Self {
        let readers = FairQueue::new(1);
        Self { directory, reserve, queue: Mutex::default(), logs: Mutex::default(), readers }
    }

    fn open_log<'a>(
        &self,
        logs: &'a mut Logs,
        pool_id: Hash,
        kind: LogKind,
    ) -> io::Result<&'a mut VersionLog> {
        Ok(match logs.entry((pool_id, kind)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let mut directory = self.directory.join(pool_id.to_string());
                directory.extend((kind == LogKind::Variants).then_some("variants"));
                entry.insert(VersionLog::open(directory)?)
            }
        })
    }

    fn append_version(
        &self,
        log: &mut VersionLog,
        publication: Publication,
        contributions: &ContributionSet,
    ) -> io::Result<()> {
        // The first frame of a segment lists the whole set.
        let max_size = FRAME_SIZE + contributions.len() * size_of::<Contribution>();
        let append = || log.append(publication, contributions.clone());
        self.reserve.allocate_space(Purpose::Record, max_size as u64, append)
    }

    /// Appends the queue first, so `read` sees every version that has been served. It blocks.
    fn read_logs<T>(&self, read: impl FnOnce(&mut Logs) -> T) -> T {
        let mut logs = self.logs.lock();
        let queue = std::mem::take(&mut *self.queue.lock());
        for QueuedVersion { pool_id, publication, contributions } in queue {
            let result = self.open_log(&mut logs, pool_id, LogKind::Published).and_then(|log| {
                // A repaired model file is published again under its old sequence number.
                if publication.sequence <= log.get_last_sequence() {
                    return Ok(());
                }
                self.append_version(log, publication, &contributions)
            });
            if let Err(error) = result {
                tracing::warn!(%error, "cannot append to the version history");
            }
        }
        read(&mut logs)
    }

    fn remove_pool(&self, pool_id: Hash) {
        self.read_logs(|logs| {
            logs.retain(|(other_id, _), _| *other_id != pool_id);
            let _ = fs::remove_dir_all(self.directory.join(pool_id.to_string()));
        });
    }
}

impl Archive {
    /// Takes constant time, and does no I/O.
    pub fn record_publication(self: &Arc<Self>, pool_id: Hash, version: &PublishedVersion) {
        self.cache.set_served_digest(pool_id, version.set_digest);
        let publication = Publication {
            sequence: version.sequence,
            unix_ms: get_unix_ms(),
            set_digest: version.set_digest,
            model_hash: version.get_model_hash(),
        };
        let mut queue = self.history.queue.lock();
        if queue.is_empty() {
            self.tasks.run_blocking(self, |archive| archive.flush_history());
        } else if queue.len() == MAX_QUEUED_COUNT {
            queue.pop_front();
        }
        let contributions = version.contributions.clone();
        queue.push_back(QueuedVersion { pool_id, publication, contributions });
    }

    /// It blocks.
    pub(super) fn record_variant(&self, variant: &VersionDescription) {
        let VersionDescription { pool_id, set_digest, model_hash, .. } = *variant;
        let result = self.history.read_logs(|logs| {
            let log = self.history.open_log(logs, pool_id, LogKind::Variants)?;
            let (sequence, unix_ms) = (log.get_last_sequence() + 1, get_unix_ms());
            let publication = Publication { sequence, unix_ms, set_digest, model_hash };
            self.history.append_version(log, publication, &variant.contributions)
        });
        if let Err(error) = result {
            tracing::warn!(%error, "cannot append to the history of variants");
        }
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

    /// Returns what `find` finds among the pool's published versions, or else among its variants.
    pub async fn search_history<T: Send + 'static>(
        self: &Arc<Self>,
        account: &Account,
        pool_id: Hash,
        find: impl Fn(&mut VersionLog) -> io::Result<Option<T>> + Send + 'static,
    ) -> Option<T> {
        let search = move |history: &History, logs: &mut Logs| match find(history.open_log(
            logs,
            pool_id,
            LogKind::Published,
        )?)? {
            None => find(history.open_log(logs, pool_id, LogKind::Variants)?),
            found => Ok(found),
        };
        self.run_reader(account, search).await.ok()?
    }

    async fn run_reader<T: Send + 'static>(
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

    /// Appends the queued versions. It blocks.
    pub fn flush_history(&self) {
        self.history.read_logs(|_| ());
    }

    /// Returns the last sequence number that an earlier process stored, or 0. It blocks.
    pub fn read_last_sequence(&self, pool_id: Hash) -> u64 {
        let history = &self.history;
        history.read_logs(|logs| {
            history
                .open_log(logs, pool_id, LogKind::Published)
                .map_or(0, |log| log.get_last_sequence())
        })
    }

    pub fn remove_history(self: &Arc<Self>, pool_id: Hash) {
        self.tasks.run_blocking(self, move |archive| archive.history.remove_pool(pool_id));
    }

    /// It blocks.
    pub fn remove_purged_histories(&self, is_purged: impl Fn(&Hash) -> bool) {
        let entries = fs::read_dir(&self.history.directory).into_iter().flatten().flatten();
        let pool_ids = entries.filter_map(|entry| entry.file_name().to_string_lossy().parse().ok());
        pool_ids.filter(is_purged).for_each(|pool_id| self.history.remove_pool(pool_id));
    }
}
