//! Writes, verifies and deletes the snapshots in `pools/`, and tells the state machine when they
//! no longer need retracted payloads.

use std::{
    fs, io,
    ops::Range,
    path::PathBuf,
    sync::{Arc, PoisonError},
    time::Duration,
};

use mergemesh_merge::TEMPORARY_SNAPSHOT_SUFFIX;
use mergemesh_protocol::Event;
use mergemesh_store::{DataDirectory, evict_stale_pages};
use mergemesh_types::Hash;
use tokio::{sync::oneshot, time::sleep};

use super::PoolMerger;
use crate::driver::{Driver, run_and_wait};
use crate::threads::spawn_thread;

/// The delay from a merge to its snapshot, as a share of the interval. It varies so that the
/// nodes of a machine or a fleet don't all write at once.
const DELAY_SHARES: Range<f64> = 0.5..1.0;
const SNAPSHOT_THREAD_NICENESS: i32 = 10;
const SYNC_POLL_INTERVAL: Duration = Duration::from_millis(10);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) fn get_snapshot_path(directory: &DataDirectory, pool_id: &Hash) -> PathBuf {
    directory.get_path(&format!("pools/{pool_id}"))
}

/// Deletes each file of `pools/` whose name satisfies `is_obsolete`.
fn delete_files(directory: &DataDirectory, is_obsolete: impl Fn(&str) -> bool) -> io::Result<()> {
    for entry in fs::read_dir(directory.get_path("pools"))? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(&is_obsolete) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// Deletes what a killed process was writing.
pub fn delete_incomplete_snapshots(directory: &DataDirectory) -> io::Result<()> {
    delete_files(directory, |name| name.ends_with(TEMPORARY_SNAPSHOT_SUFFIX))
}

/// Deletes the snapshots of pools that were deleted while this node was down, and then verifies
/// the others every `scrub_interval`.
pub async fn maintain_snapshots(driver: Arc<Driver>, scrub_interval: Duration) {
    while !driver.lock_state().core.is_caught_up() {
        sleep(CATCH_UP_POLL_INTERVAL).await;
    }
    let sweeper = driver.clone();
    let is_orphan = move |name: &str| {
        name.parse().is_ok_and(|pool_id: Hash| {
            !sweeper.lock_state().core.get_pools().iter_existing().any(|pool| *pool.0 == pool_id)
        })
    };
    driver.run_blocking(move |driver| {
        if let Err(error) = delete_files(&driver.disk.directory, is_orphan) {
            tracing::warn!(%error, "cannot delete the snapshots of deleted pools");
        }
    });
    loop {
        sleep(scrub_interval).await;
        for pool in driver.list_pool_mergers() {
            let Some(engine) = pool.get_engine() else { continue };
            let path = get_snapshot_path(&driver.disk.directory, &pool.pool_id);
            let is_damaged = run_and_wait(move || {
                if let Ok(file) = fs::File::open(path) {
                    evict_stale_pages(&file, 0..u64::MAX);
                }
                !engine.verify_snapshot()
            })
            .await;
            driver.count_damaged_snapshots(&pool);
            if is_damaged {
                driver.schedule_snapshot(&pool);
            }
        }
    }
}

impl Driver {
    /// Starts the pool's timer, unless it is running. An idle pool has none.
    pub(super) fn schedule_snapshot(self: &Arc<Self>, pool: &Arc<PoolMerger>) {
        let mut progress = pool.lock_progress();
        progress.is_snapshot_due = true;
        if !std::mem::replace(&mut progress.has_timer, true) {
            self.spawn(self.clone().run_snapshots(pool.clone()));
        }
    }

    async fn run_snapshots(self: Arc<Self>, pool: Arc<PoolMerger>) {
        loop {
            sleep(self.merger.snapshot_interval.mul_f64(rand::random_range(DELAY_SHARES))).await;
            let permit = self.merger.snapshot_permits.acquire().await;
            let job_number = {
                let mut progress = pool.lock_progress();
                (progress.is_snapshot_due, progress.is_writing_snapshot) = (false, true);
                progress.finished_job_number
            };
            let (driver, thread_pool, (sender, thread_end)) =
                (self.clone(), pool.clone(), oneshot::channel::<()>());
            spawn_thread(&self.runtime, "snapshot", SNAPSHOT_THREAD_NICENESS, move || {
                driver.write_snapshot(&thread_pool);
                drop(sender);
            });
            let _ = thread_end.await;
            drop(permit);
            self.report_snapshot(&pool, job_number);
            let mut progress = pool.lock_progress();
            (progress.has_timer, progress.is_writing_snapshot) = (progress.is_snapshot_due, false);
            if !progress.has_timer {
                return;
            }
        }
    }

    fn report_snapshot(self: &Arc<Self>, merger: &Arc<PoolMerger>, job_number: u64) {
        let (mut state, pool_id) = (self.lock_state(), merger.pool_id);
        if state.pools.get(&pool_id).is_some_and(|pool| merger.is_current(pool)) {
            self.handle_locked_event(&mut state, Event::SnapshotUpdated { pool_id, job_number });
        }
    }

    /// A restart cannot subtract a payload that it has lost, nor fetch it once it is retracted.
    fn sync_held_blobs(self: &Arc<Self>) -> io::Result<()> {
        let mut hashes = self.lock_state().core.list_unsynced_blobs();
        self.handle_event(Event::SyncAllBlobs);
        while !hashes.is_empty() {
            if self.shutdown.is_cancelled() {
                return Err(io::ErrorKind::Interrupted.into());
            }
            std::thread::sleep(SYNC_POLL_INTERVAL);
            let state = self.lock_state();
            hashes.retain(|hash| state.core.is_blob_unsynced(hash));
        }
        Ok(())
    }

    /// Call it before a merge. Sums that don't fit in memory would otherwise be rebuilt by every
    /// merge until the timer writes a snapshot.
    pub(super) fn replace_unusable_snapshot(self: &Arc<Self>, pool: &PoolMerger) {
        if std::mem::take(&mut pool.lock_progress().is_snapshot_unusable) {
            self.write_snapshot(pool);
        }
    }

    fn write_snapshot(self: &Arc<Self>, pool: &PoolMerger) {
        let _guard = pool.snapshot_lock.lock().unwrap_or_else(PoisonError::into_inner);
        pool.spare_model.delete_file();
        let Some(engine) = pool.get_engine() else { return };
        // A cache must not take the last free space from payloads.
        let admit_size = |size: u64| self.disk.reserve.admit_payload(size.saturating_mul(2));
        let had_snapshot = engine.has_snapshot();
        let before_commit = || self.sync_held_blobs();
        match engine.update_snapshot(&|hash| self.open_payload(hash), admit_size, before_commit) {
            Ok(is_written) => self.merger.lock_counters().snapshots += u64::from(is_written),
            Err(error) => {
                tracing::warn!(%error, pool = %pool.pool_id, "cannot write a snapshot");
                // The old one, which is deleted now, may have needed a missing or corrupt payload.
                pool.lock_progress().is_snapshot_unusable |= had_snapshot;
            }
        }
    }
}
