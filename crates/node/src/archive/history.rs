//! Appends publications to the pools' version logs, on a thread other than the publisher's.

use std::{
    collections::{HashMap, VecDeque, hash_map::Entry},
    fs, io,
    path::PathBuf,
    sync::{Arc, Mutex, PoisonError},
    time::SystemTime,
};

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_quota::{Account, FairQueue};
use mergemesh_store::{Publication, Purpose, Reserve, VersionLog};
use mergemesh_types::{Contribution, ContributionSet, Hash};

use super::Archive;
use crate::{threads::run_and_wait, versions::PublishedVersion};

/// While the disk is stalled, older publications than these are left out of the history.
const MAX_QUEUED_COUNT: usize = 64;

/// Bounds a frame without its contributions.
const FRAME_SIZE: usize = 256;

type Logs = HashMap<Hash, VersionLog>;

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

impl History {
    pub fn new(directory: PathBuf, reserve: Arc<Reserve>) -> Self {
        let readers = FairQueue::new(1);
        Self { directory, reserve, queue: Mutex::default(), logs: Mutex::default(), readers }
    }

    fn open_log<'a>(&self, logs: &'a mut Logs, pool_id: Hash) -> io::Result<&'a mut VersionLog> {
        Ok(match logs.entry(pool_id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(VersionLog::open(self.directory.join(pool_id.to_string()))?)
            }
        })
    }

    /// Appends the queue first, so `read` sees every version that has been served. It blocks.
    fn read_logs<T>(&self, read: impl FnOnce(&mut Logs) -> T) -> T {
        let mut logs = self.logs.lock().unwrap_or_else(PoisonError::into_inner);
        let queue = std::mem::take(&mut *self.queue.lock().unwrap_or_else(PoisonError::into_inner));
        for QueuedVersion { pool_id, publication, contributions } in queue {
            let result = self.open_log(&mut logs, pool_id).and_then(|log| {
                // A repaired model file is published again under its old sequence number.
                if publication.sequence <= log.get_last_sequence() {
                    return Ok(());
                }
                // The first frame of a segment lists the whole set.
                let max_size = FRAME_SIZE + contributions.len() * size_of::<Contribution>();
                let append = || log.append(publication, contributions.clone());
                self.reserve.allocate_space(Purpose::Record, max_size as u64, append)
            });
            if let Err(error) = result {
                tracing::warn!(%error, "cannot append to the version history");
            }
        }
        read(&mut logs)
    }

    fn remove_pool(&self, pool_id: Hash) {
        self.read_logs(|logs| {
            logs.remove(&pool_id);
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
            unix_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            set_digest: version.set_digest,
            model_hash: version.get_model_hash(),
        };
        let mut queue = self.history.queue.lock().unwrap_or_else(PoisonError::into_inner);
        if queue.is_empty() {
            self.tasks.run_blocking(self, |archive| archive.flush_history());
        } else if queue.len() == MAX_QUEUED_COUNT {
            queue.pop_front();
        }
        let contributions = version.contributions.clone();
        queue.push_back(QueuedVersion { pool_id, publication, contributions });
    }

    pub async fn read_history<T: Send + 'static>(
        self: &Arc<Self>,
        account: &Account,
        pool_id: Hash,
        read: impl FnOnce(&mut VersionLog) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ApiError> {
        let permit = self.history.readers.wait_for_permit(account).await;
        let archive = self.clone();
        let result = run_and_wait(move || {
            let (history, _permit) = (&archive.history, permit);
            history.read_logs(|logs| read(history.open_log(logs, pool_id)?))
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
            history.open_log(logs, pool_id).map_or(0, |log| log.get_last_sequence())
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
