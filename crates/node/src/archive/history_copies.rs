//! Reads and stores the parts of histories that nodes copy from each other.

use std::{collections::HashSet, io, sync::Arc};

use mergemesh_api::ApiError;
use mergemesh_quota::Account;
use mergemesh_store::Purpose;
use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use super::{Archive, history::LogKind};
use crate::threads::run_and_wait;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SegmentKey {
    pub pool_id: Hash,
    pub kind: LogKind,
    first_sequence: u64,
}

/// Merges wait for the lock of the logs, so each operation here holds it for one segment.
impl Archive {
    /// Returns the segments of all logs of the pool, in ascending order.
    pub async fn list_segments(
        self: &Arc<Self>,
        account: &Account,
        pool_id: Hash,
    ) -> Result<Vec<SegmentKey>, ApiError> {
        self.run_reader(account, move |history, logs| {
            let mut keys = Vec::new();
            for kind in LogKind::ALL {
                let create_key = |first_sequence| SegmentKey { pool_id, kind, first_sequence };
                let log = history.open_log(logs, pool_id, kind)?;
                keys.extend(log.list_segments().into_iter().map(create_key));
            }
            Ok(keys)
        })
        .await
    }

    /// Also returns whether an unreadable block may hide further entries.
    pub async fn list_digest_prefixes(
        self: &Arc<Self>,
        account: &Account,
        key: SegmentKey,
    ) -> Result<(Vec<u64>, bool), ApiError> {
        self.run_reader(account, move |history, logs| {
            let log = history.open_log(logs, key.pool_id, key.kind)?;
            Ok((log.list_prefixes(key.first_sequence)?, log.is_segment_unread(key.first_sequence)))
        })
        .await
    }

    pub async fn read_latest_time_ms(
        self: &Arc<Self>,
        account: &Account,
        key: SegmentKey,
    ) -> Result<u64, ApiError> {
        self.run_reader(account, move |history, logs| {
            history.open_log(logs, key.pool_id, key.kind)?.read_latest_time_ms(key.first_sequence)
        })
        .await
    }

    pub async fn read_min_import_time_ms(
        self: &Arc<Self>,
        account: &Account,
        pool_id: Hash,
    ) -> Result<u64, ApiError> {
        self.run_reader(account, move |history, logs| {
            history.open_log(logs, pool_id, LogKind::Copies)?.read_min_import_time_ms()
        })
        .await
    }

    pub async fn export_versions(
        self: &Arc<Self>,
        account: &Account,
        key: SegmentKey,
        is_selected: impl Fn(usize) -> bool + Send + 'static,
    ) -> Result<Vec<u8>, ApiError> {
        self.run_reader(account, move |history, logs| {
            let log = history.open_log(logs, key.pool_id, key.kind)?;
            log.export_versions(key.first_sequence, is_selected)
        })
        .await
    }

    /// Stores the exported versions durably, and returns their count, and `known_prefixes` with theirs.
    /// A copy is as uncertain as its source, so this node adopts the source's `rebuild_time_ms`.
    pub async fn import_versions(
        self: &Arc<Self>,
        pool_id: Hash,
        bytes: Vec<u8>,
        rebuild_time_ms: Option<u64>,
        mut known_prefixes: HashSet<u64>,
    ) -> io::Result<(usize, HashSet<u64>)> {
        let archive = self.clone();
        run_and_wait(move || {
            rebuild_time_ms
                .map_or(Ok(()), |time_ms| archive.raise_rebuild_time(pool_id, time_ms))?;
            let (version_count, paths) = archive.history.read_logs(|logs| {
                let log = archive.history.open_log(logs, pool_id, LogKind::Copies)?;
                archive.disk.reserve.allocate_space(
                    Purpose::Payload,
                    bytes.len() as u64,
                    || Ok(()),
                )?;
                let version_count = log.import_versions(&bytes, &mut known_prefixes)?;
                io::Result::Ok((version_count, log.take_unsynced_paths()))
            })?;
            archive.history.sync_paths(paths).map(|()| (version_count, known_prefixes))
        })
        .await
    }
}
