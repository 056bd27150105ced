//! Remembers until when a pool's history may have wrong model hashes.
//!
//! Peers contradict only recent versions, so a rebuild does not show since when the merges were wrong.
//! The time is the modification time of an empty file, which needs no block on a full disk.

use std::{
    fs::{self, File},
    io,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use mergemesh_types::Hash;

use super::{
    Archive,
    history::{LogKind, get_unix_ms},
};
use crate::threads::run_and_wait;

impl Archive {
    fn get_rebuild_path(&self, pool_id: Hash) -> PathBuf {
        self.history.directory.join(pool_id.to_string()).join("rebuild")
    }

    fn read_rebuild_file(&self, pool_id: Hash) -> io::Result<Option<u64>> {
        let time = match fs::metadata(self.get_rebuild_path(pool_id)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?.modified()?,
        };
        Ok(time.duration_since(SystemTime::UNIX_EPOCH).ok().map(|it| it.as_millis() as u64))
    }

    /// The entries that were published until this time need a confirmation of their model hash.
    /// If the file is unreadable, the result is the current time.
    pub async fn read_rebuild_time_ms(self: &Arc<Self>, pool_id: Hash) -> Option<u64> {
        let archive = self.clone();
        run_and_wait(move || archive.read_rebuild_file(pool_id))
            .await
            .unwrap_or(Some(get_unix_ms()))
    }

    /// It blocks.
    pub(super) fn raise_rebuild_time(&self, pool_id: Hash, unix_ms: u64) -> io::Result<()> {
        self.history.read_logs(|_| {
            if self.read_rebuild_file(pool_id)? >= Some(unix_ms) {
                return Ok(());
            }
            fs::create_dir_all(self.history.directory.join(pool_id.to_string()))?;
            let path = self.get_rebuild_path(pool_id);
            let file = File::create(&path)?;
            file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_millis(unix_ms))?;
            file.sync_all()?;
            self.history.sync_paths(path.ancestors().map(PathBuf::from).collect())
        })
    }

    /// Returns the latest time of the entries that this node has merged, or 0. It blocks.
    fn read_latest_merge_time_ms(&self, pool_id: Hash) -> io::Result<u64> {
        self.history.read_logs(|logs| {
            let mut time_ms = 0;
            for kind in [LogKind::Published, LogKind::Variants] {
                let log = self.history.open_log(logs, pool_id, kind)?;
                for segment in log.list_segments() {
                    time_ms = time_ms.max(log.read_latest_time_ms(segment)?);
                }
            }
            Ok(time_ms)
        })
    }

    /// It blocks.
    pub fn record_rebuild(&self, pool_id: Hash) {
        // Entries are later than the current time if the clock has stepped back.
        let result = self.raise_rebuild_time(pool_id, get_unix_ms()).and_then(|()| {
            self.raise_rebuild_time(pool_id, self.read_latest_merge_time_ms(pool_id)?)
        });
        if let Err(error) = result {
            tracing::warn!(%error, %pool_id, "cannot record the rebuild in the version history");
        }
        self.cache.retain_entries(|entry| entry.description.pool_id != pool_id);
    }
}
