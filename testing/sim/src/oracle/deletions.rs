//! Deleted pools: what a node may evict, what it must evict, and what a restore brings back.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_protocol::{WriteAck, WriteRequest};
use mergemesh_types::{Hash, PayloadId};

use super::{Ledger, durability::Subject};
use crate::{Check, world::World};

/// Retention periods up to this one end before the cleanup's timeout.
const MAX_AWAITED_PERIOD: Duration = Duration::from_secs(60);

/// By pool id and revision.
pub(super) type Deletions = BTreeMap<(Hash, u32), Deletion>;

/// What the entry nodes had stored when they deleted one revision of a pool.
pub(super) struct Deletion {
    time: Duration,
    observed: BTreeSet<Subject>,
    content_record_count: usize,
}

/// What an entry node had stored when a write started.
#[derive(Default)]
pub(super) struct StartState {
    time: Duration,
    /// The id and revision of each deleted pool.
    deleted_pools: Vec<(Hash, u32)>,
    /// For a restore, the pool's content.
    content: Vec<Subject>,
}

/// The blobs of deleted pools that a node may still have in the end.
#[derive(Default)]
pub(super) struct RetainedBlobs {
    /// Of pools with a write that no deletion has observed.
    pub kept: BTreeSet<Hash>,
    /// Of other pools, whose period has not ended. The size limit applies to them.
    pub evictable: BTreeSet<Hash>,
}

impl World {
    pub(super) fn observe_deletion(&mut self, node: usize, pool_id: Hash, revision: u32) {
        let Some(process) = &self.hosts[node].process else { return };
        let ledger = &process.observation.ledger;
        let new = Deletion { time: self.now, observed: BTreeSet::new(), content_record_count: 0 };
        let deletion = self.oracle.deletions.entry((pool_id, revision)).or_insert(new);
        deletion.observed.extend(Subject::list_content(ledger, pool_id));
        let count = ledger.count_content_records(&pool_id);
        deletion.content_record_count = deletion.content_record_count.max(count);
    }

    fn get_deletion(&self, ledger: &Ledger, pool_id: Hash) -> Option<&Deletion> {
        let lifecycle = ledger.get_lifecycle(&pool_id);
        let is_in_effect = lifecycle.is_deleted() && !lifecycle.has_unknown_record;
        let revision = lifecycle.deleted_revision.filter(|_| is_in_effect)?;
        self.oracle.deletions.get(&(pool_id, revision))
    }

    /// Returns whether deletions have observed every write that needs the blob, and the node either
    /// has retained it for the whole period, exceeds its limit, or needs space.
    fn may_evict(&self, node: usize, hash: Hash) -> bool {
        let host = &self.hosts[node];
        let Some(process) = &host.process else { return false };
        let (observation, config) = (&process.observation, self.scenario.retention);
        let ledger = &observation.ledger;
        let (mut deletion_time, mut retained_blobs) = (None, BTreeSet::new());
        for pool_id in ledger.iter_unpurged_pools() {
            let deletion = self.get_deletion(ledger, pool_id);
            if deletion.is_some() {
                retained_blobs.extend(ledger.iter_blobs(pool_id));
            }
            for subject in Subject::list_content(ledger, pool_id) {
                if subject.needs_blob(ledger, hash) {
                    let Some(deletion) = deletion.filter(|it| it.observed.contains(&subject))
                    else {
                        return false;
                    };
                    deletion_time = deletion_time.max(Some(deletion.time));
                }
            }
        }
        let files = retained_blobs.iter().flat_map(|hash| host.disk.iter_copies(*hash).take(1));
        let retained_size: u64 = files.map(|file| file.size).sum();
        // At a catch-up, only the wall clocks tell how long ago the deletion was.
        let has_wrong_clock = self.hosts.iter().any(|host| host.clock_offset_ms != 0);
        deletion_time.is_some_and(|time| {
            self.now >= time + config.deleted_pool_period
                || has_wrong_clock && observation.catch_up_time.is_none_or(|end| end > time)
                || retained_size > config.max_size
                || observation.space_request_time == Some(self.now)
        })
    }

    /// A replica may delete a saved blob of a deleted pool only by an eviction that the rules allow.
    pub fn observe_file_deletion(&mut self, node: usize, hash: Hash) {
        let core = self.hosts[node].process.as_ref().map(|process| &process.core);
        if core.is_some_and(|core| !core.has_any_file(&PayloadId(hash)))
            && self.may_evict(node, hash)
        {
            self.report.eviction_count += 1;
            self.excuse_eviction(node, hash);
        }
    }

    pub(super) fn list_retained_blobs(&self, ledger: &Ledger) -> RetainedBlobs {
        let mut blobs = RetainedBlobs::default();
        let is_expired = self.scenario.retention.deleted_pool_period <= MAX_AWAITED_PERIOD;
        for pool_id in ledger.iter_unpurged_pools().filter(|id| ledger.is_pool_deleted(id)) {
            let count = self.get_deletion(ledger, pool_id).map(|it| it.content_record_count);
            if count != Some(ledger.count_content_records(&pool_id)) {
                blobs.kept.extend(ledger.iter_blobs(pool_id));
            } else if !is_expired {
                blobs.evictable.extend(ledger.iter_blobs(pool_id));
            }
        }
        blobs
    }

    pub(super) fn read_start_state(&self, node: usize, request: &WriteRequest) -> StartState {
        let Some(process) = &self.hosts[node].process else { return StartState::default() };
        let ledger = &process.observation.ledger;
        let deleted_pools = ledger.iter_definitions().map(|(pool_id, _)| pool_id);
        let deleted_pools = (deleted_pools.filter(|pool_id| ledger.is_pool_deleted(pool_id)))
            .map(|pool_id| (pool_id, ledger.get_lifecycle(&pool_id).get_revision()))
            .collect();
        let content = match request {
            WriteRequest::RestorePool { pool_id, .. } => Subject::list_content(ledger, *pool_id),
            _ => Vec::new(),
        };
        StartState { time: self.now, deleted_pools, content }
    }

    /// A sole survivor must not have a second pool of the name whose deletion the entry node knew.
    pub(super) fn check_namesakes(&mut self, pool_id: Hash, start: &StartState, ack: &WriteAck) {
        let get_name = |pool_id| self.oracle.ledger.get_definition(pool_id).map(|it| &it.name);
        let mut namesakes = (start.deleted_pools.iter()).filter(|(other_id, _)| {
            *other_id != pool_id && get_name(other_id) == get_name(&pool_id)
        });
        let revived = namesakes.find(|(other_id, revision)| {
            ack.replicas.iter().any(|node_id| {
                let mut disks = self.iter_recent_disks(*node_id, start.time).peekable();
                disks.peek().is_some()
                    && disks.all(|disk| {
                        let ledger = &disk.log.ledger;
                        ledger.get_base(other_id).is_some()
                            && ledger.get_lifecycle(other_id).get_revision() <= *revision
                    })
            })
        });
        if let Some((other_id, _)) = revived {
            let message =
                format!("a replica of a write to {pool_id:?} lacks the deletion of {other_id:?}");
            self.report_violation(Check::ThreeReplicas, message);
        }
    }

    /// Returns the writes that a restore must have saved again.
    pub(super) fn list_restored_content(
        &self,
        node: usize,
        request: &WriteRequest,
        start: &StartState,
    ) -> Vec<Subject> {
        let (WriteRequest::RestorePool { pool_id, skipped_blobs, .. }, Some(process)) =
            (request, &self.hosts[node].process)
        else {
            return Vec::new();
        };
        let ledger = &process.observation.ledger;
        let mut content = Subject::list_content(ledger, *pool_id);
        content.retain(|subject| {
            start.content.contains(subject)
                && !skipped_blobs.iter().any(|hash| subject.needs_blob(ledger, *hash))
        });
        content
    }
}
