//! Fsyncs a version's entry in the history before its publication, so that no client gets a version that a
//! power loss removes. Only a job with a removal goes on without a slow fsync, since the served version
//! has a retracted contribution.

use std::{
    collections::BTreeSet,
    io,
    path::PathBuf,
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    time::{Duration, Instant},
};

use mergemesh_protocol::{MergeFailure, MergeJob, SLOW_STORE_TIMEOUT};
use mergemesh_store::sync_paths;
use parking_lot::Mutex;

use super::{Merger, PoolMerger, describe_disk_failure};

/// How often a waiting job checks the duration of the fsync, and its cancellation.
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// One pool's fsyncs, which run one at a time.
#[derive(Default)]
pub(super) struct HistorySync {
    /// The paths of the next fsync, including those of a failed one.
    paths: BTreeSet<PathBuf>,
    /// Takes the result of the next fsync. `None` if none is due.
    result_sender: Option<mpsc::Sender<io::Result<()>>>,
    /// When the running fsync started.
    start_time: Option<Instant>,
}

impl Merger {
    /// Blocks until `paths` are durable, or until a slow fsync delays a removal or a cancellation.
    pub(super) fn sync_history(
        self: &Arc<Self>,
        job: &MergeJob,
        pool: &PoolMerger,
        paths: BTreeSet<PathBuf>,
    ) -> Result<(), MergeFailure> {
        let (sender, receiver) = mpsc::channel();
        {
            let mut state = pool.history_sync.lock();
            state.paths.extend(paths);
            state.result_sender = Some(sender);
            if state.start_time.is_none() {
                state.start_time = Some(Instant::now());
                let state = pool.history_sync.clone();
                self.tasks.run_blocking(self, move |merger| merger.run_history_syncs(&state));
            }
        }
        let cancellation = pool.progress.lock().cancellation.clone();
        loop {
            match receiver.recv_timeout(POLL_INTERVAL) {
                Ok(result) => return result.map_err(describe_disk_failure),
                Err(RecvTimeoutError::Disconnected) => return Err(MergeFailure::Other),
                Err(RecvTimeoutError::Timeout) => {}
            }
            let start_time = pool.history_sync.lock().start_time;
            let is_slow = start_time.is_some_and(|time| time.elapsed() >= SLOW_STORE_TIMEOUT);
            if is_slow && cancellation.is_cancelled() || self.tasks.is_shut_down() {
                return Err(MergeFailure::Cancelled);
            } else if is_slow && job.has_removal {
                return Ok(());
            }
        }
    }

    fn run_history_syncs(&self, state: &Mutex<HistorySync>) {
        let root = self.disk.directory.get_path("");
        loop {
            let (paths, sender) = {
                let mut state = state.lock();
                state.start_time = state.result_sender.as_ref().map(|_| Instant::now());
                let Some(sender) = state.result_sender.take() else { return };
                (std::mem::take(&mut state.paths), sender)
            };
            let result = sync_paths(&root, paths.clone());
            if result.is_err() {
                state.lock().paths.extend(paths);
            }
            if let Err(mpsc::SendError(Err(error))) = sender.send(result) {
                tracing::warn!(%error, "cannot fsync the version history");
            }
        }
    }
}
