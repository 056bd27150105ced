//! The conditions on the state that requests and components wait for.

use std::{collections::HashMap, sync::Arc, time::Duration};

use mergemesh_protocol::{Core, REPLICA_COUNT};
use mergemesh_types::{Hash, PayloadId};
use tokio::time::{Instant, timeout_at};

use super::{Driver, State, waiters::Signal};
use crate::versions::PoolVersions;

/// A request waits for a blob only while its transfer has progressed within this time.
const STALL_TIMEOUT: Duration = Duration::from_secs(4);

/// Each one that has a waiter is evaluated after every batch of events, so it must be cheap.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum StateCondition {
    CaughtUp,
    /// [`Core::count_catch_ups`] exceeds this value.
    CaughtUpAfter(u64),
    HandoverFinished,
    NoPeerRunning,
    NoPeerStopping,
    InitialPoolsPublished,
    NoWriteLacksSpace,
    BlobHeld(PayloadId),
    BlobHeldOrStalled(PayloadId),
    PayloadHeldOrRetracted {
        pool_id: Hash,
        payload_hash: Hash,
    },
    /// Or no longer held.
    BlobSynced(PayloadId),
    /// Every held manifest of the pool's pins and channels has been read.
    ManifestsRead(Hash),
    /// The pool has a readable version, or none is about to be published.
    PoolServedOrStopped(Hash),
    RecordStored(Hash),
    /// Or the disk has refused it, which makes the node unready.
    RecordStoredOrRefused(Hash),
    /// See [`Core::has_records_of`]. It also holds on a full disk, which still stores a retraction.
    ReplicaRecordsStored {
        replicas: [Hash; REPLICA_COUNT],
        previous_probe_number: u64,
    },
}

impl StateCondition {
    pub(super) fn is_met(&self, core: &Core, pools: &HashMap<Hash, PoolVersions>) -> bool {
        match self {
            Self::CaughtUp => core.is_caught_up(),
            Self::CaughtUpAfter(count) => core.count_catch_ups() > *count,
            Self::HandoverFinished => core.is_handover_finished(),
            Self::NoPeerRunning => !core.has_running_peer(),
            Self::NoPeerStopping => !core.has_stopping_peer(),
            Self::InitialPoolsPublished => core.has_published_initial_pools(),
            Self::NoWriteLacksSpace => !core.is_write_waiting_for_space(),
            Self::BlobHeld(payload_id) => core.get_file(payload_id).is_some(),
            Self::BlobHeldOrStalled(payload_id) => {
                core.get_file(payload_id).is_some()
                    || core
                        .get_transfer_idle_time(payload_id)
                        .is_none_or(|time| time >= STALL_TIMEOUT)
            }
            Self::PayloadHeldOrRetracted { pool_id, payload_hash } => {
                let pool = core.get_pools().get_pool(pool_id);
                core.get_file(&PayloadId(*payload_hash)).is_some()
                    || pool.is_none_or(|pool| pool.contributions.get_saved(payload_hash).is_none())
            }
            Self::BlobSynced(payload_id) => !core.is_blob_unsynced(payload_id),
            Self::ManifestsRead(pool_id) => !core.has_readable_manifest(pool_id),
            Self::ReplicaRecordsStored { replicas, previous_probe_number } => {
                core.has_records_of(replicas, *previous_probe_number)
                    || core.get_refresh_outcome(*previous_probe_number).lacks_space
            }
            Self::RecordStored(id) => core.get_records().has_record(id),
            Self::RecordStoredOrRefused(id) => {
                core.get_records().has_record(id) || core.is_record_refused(id)
            }
            Self::PoolServedOrStopped(pool_id) => {
                let versions = pools.get(pool_id);
                let served = versions.and_then(PoolVersions::get_served);
                served.is_some_and(|version| !version.model.is_corrupt())
                    || versions.is_some_and(|versions| versions.is_withdrawn)
                    || served.is_none() && !core.has_published_initial_pools()
                    || core.get_pools().get_pool(pool_id).is_none_or(|pool| pool.is_deleted())
                    || core.get_stop_cause(pool_id).is_some()
            }
        }
    }
}

impl State {
    pub fn is_condition_met(&self, condition: StateCondition) -> bool {
        condition.is_met(&self.core, &self.pools)
    }
}

impl Driver {
    /// Returns the signal to wait for, or the outcome if that is known at once.
    fn add_waiter(&self, condition: StateCondition) -> Result<Arc<Signal>, bool> {
        let mut state = self.lock_state();
        let is_met = state.is_condition_met(condition);
        if is_met || self.components.tasks.is_shut_down() {
            return Err(is_met);
        }
        Ok(state.waiters.add_waiter(condition))
    }

    /// Returns true once `condition` holds, and false at shutdown. Cancel safe.
    pub async fn wait_until(&self, condition: StateCondition) -> bool {
        match self.add_waiter(condition) {
            Ok(signal) => signal.wait_for_outcome().await,
            Err(is_met) => is_met,
        }
    }

    /// Like [`Self::wait_until`], but returns false from `deadline` on.
    pub async fn wait_with_deadline(&self, condition: StateCondition, deadline: Instant) -> bool {
        Instant::now() < deadline
            && timeout_at(deadline, self.wait_until(condition)).await == Ok(true)
    }

    /// Like [`Self::wait_until`], but blocks the thread, and returns false after `timeout`.
    pub(super) fn block_until(&self, condition: StateCondition, timeout: Duration) -> bool {
        self.add_waiter(condition)
            .map_or_else(|is_met| is_met, |signal| signal.block_for_outcome(timeout))
    }
}
