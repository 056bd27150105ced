//! Writes, verifies and deletes the snapshots in `pools/`, and tells the state machine when they
//! no longer need retracted payloads.

use std::{fs, io, ops::Range, path::PathBuf, sync::Arc, time::Duration};

use mergemesh_merge::TEMPORARY_SNAPSHOT_SUFFIX;
use mergemesh_protocol::Event;
use mergemesh_store::{DataDirectory, evict_stale_pages};
use mergemesh_types::Hash;
use tokio::{sync::oneshot, time::sleep};

use super::{Merger, PoolMerger};
use crate::threads::{run_and_wait, spawn_thread};

/// The delay from a merge to its snapshot, as a share of the interval. It varies so that the
/// nodes of a machine or a fleet don't all write at once.
const DELAY_SHARES: Range<f64> = 0.5..1.0;
const SNAPSHOT_THREAD_NICENESS: i32 = 10;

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

impl Merger {
    /// It blocks.
    pub fn delete_orphan_snapshots(&self, is_existing_pool: impl Fn(&Hash) -> bool) {
        let is_orphan = |name: &str| name.parse().is_ok_and(|pool_id| !is_existing_pool(&pool_id));
        if let Err(error) = delete_files(&self.disk.directory, is_orphan) {
            tracing::warn!(%error, "cannot delete the snapshots of deleted pools");
        }
    }

    pub async fn scrub_snapshots(self: &Arc<Self>, scrub_interval: Duration) {
        loop {
            sleep(scrub_interval).await;
            for pool in self.list_pool_mergers() {
                let Some(engine) = pool.get_engine() else { continue };
                let path = get_snapshot_path(&self.disk.directory, &pool.pool_id);
                let is_damaged = run_and_wait(move || {
                    if let Ok(file) = fs::File::open(path) {
                        evict_stale_pages(&file, 0..u64::MAX);
                    }
                    !engine.verify_snapshot()
                })
                .await;
                self.count_damaged_snapshots(&pool);
                if is_damaged {
                    self.schedule_snapshot(&pool);
                }
            }
        }
    }

    /// Starts the pool's timer, unless it is running. An idle pool has none.
    pub(super) fn schedule_snapshot(self: &Arc<Self>, pool: &Arc<PoolMerger>) {
        let mut progress = pool.progress.lock();
        progress.is_snapshot_due = true;
        if !std::mem::replace(&mut progress.has_timer, true) {
            self.tasks.spawn_task(self.clone().run_snapshots(pool.clone()));
        }
    }

    async fn run_snapshots(self: Arc<Self>, pool: Arc<PoolMerger>) {
        loop {
            let delay = self.snapshot_interval.mul_f64(rand::random_range(DELAY_SHARES));
            sleep(delay).await;
            let permit = self.snapshot_permits.acquire().await;
            let job_number = {
                let mut progress = pool.progress.lock();
                (progress.is_snapshot_due, progress.is_writing_snapshot) = (false, true);
                progress.finished_job_number
            };
            let (merger, thread_pool, (sender, thread_end)) =
                (self.clone(), pool.clone(), oneshot::channel::<()>());
            spawn_thread(&self.tasks.runtime, "snapshot", SNAPSHOT_THREAD_NICENESS, move || {
                merger.write_snapshot(&thread_pool);
                drop(sender);
            });
            let _ = thread_end.await;
            drop(permit);
            self.report_snapshot(&pool, job_number);
            let mut progress = pool.progress.lock();
            (progress.has_timer, progress.is_writing_snapshot) = (progress.is_snapshot_due, false);
            if !progress.has_timer {
                return;
            }
        }
    }

    fn report_snapshot(self: &Arc<Self>, pool: &Arc<PoolMerger>, job_number: u64) {
        let event = Event::SnapshotUpdated { pool_id: pool.pool_id, job_number };
        self.host.send_events(&mut std::iter::once(event).filter(|_| self.is_current(pool)));
    }

    /// A restart cannot subtract a payload that it has lost, nor fetch it once it is retracted.
    fn sync_held_blobs(&self) -> io::Result<()> {
        self.host.sync_held_blobs().then_some(()).ok_or_else(|| io::ErrorKind::Interrupted.into())
    }

    /// Call it before a merge. Sums that don't fit in memory would otherwise be rebuilt by every
    /// merge until the timer writes a snapshot.
    pub(super) fn replace_unusable_snapshot(self: &Arc<Self>, pool: &PoolMerger) {
        let is_needed = {
            let mut progress = pool.progress.lock();
            std::mem::take(&mut progress.is_snapshot_unusable)
                && progress.repeated_delta_count != Some(0)
        };
        if is_needed {
            self.write_snapshot(pool);
        }
    }

    fn write_snapshot(self: &Arc<Self>, pool: &PoolMerger) {
        let _guard = pool.snapshot_lock.lock();
        if !pool.spare_model.is_mostly_unchanged() {
            pool.spare_model.delete_file();
        }
        let Some(engine) = pool.get_engine() else { return };
        let admit_size = |size| self.space.admit_snapshot(size);
        let had_snapshot = engine.has_snapshot();
        let before_commit = || self.sync_held_blobs();
        match engine.update_snapshot(&|hash| self.open_payload(hash), admit_size, before_commit) {
            Ok(is_written) => self.counters.lock().snapshots += u64::from(is_written),
            Err(error) => {
                tracing::warn!(%error, pool = %pool.pool_id, "cannot write a snapshot");
                // The old one, which is deleted now, may have needed a missing or corrupt payload.
                pool.progress.lock().is_snapshot_unusable |= had_snapshot;
            }
        }
    }
}
