//! When a version may omit a live contribution, and when a node may stop serving a pool.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_crdt::SlotBatchPart;
use mergemesh_protocol::{ChunkSet, DecodeFailure, Event, MergeFailure, MergeJob, Message};
use mergemesh_types::{Hash, PayloadId, count_chunks};

use super::{
    Observation, WARM_UP_TIME,
    ledger::{Status, Tag, Write},
    versions::{RECOVERY_TIME, contains_id},
};
use crate::{Check, driver::Process, world::World};

/// The documented wait for a payload that no node supplies.
const PAYLOAD_WAIT: Duration = Duration::from_secs(20);
/// A search counts in the second half of that wait. The oracle samples the links every 500 ms.
const MIN_SEARCH_DELAY: Duration = Duration::from_secs(9);
/// A node notices a timeout, or has repaired a file, within a scan and a few ticks.
const REPAIR_TIME: Duration = Duration::from_secs(3);

/// A blob that a process needs, and has found missing or unreadable.
#[derive(Clone)]
pub(super) struct Loss {
    pub time: Duration,
    /// The nodes that could supply it at that time.
    suppliers: Vec<usize>,
    /// Whether the blob's transfer starts at that time, so that no earlier search concerns it.
    needs_search: bool,
}

impl Loss {
    pub fn has_timed_out(&self, now: Duration) -> bool {
        now >= self.time + PAYLOAD_WAIT
    }
}

impl Observation {
    /// Returns the loss from which the tag's pool has waited for its payload.
    fn get_loss(&self, tag: &Tag) -> Option<&Loss> {
        let earlier = self.earlier_losses.get(&tag.payload_hash);
        earlier.and_then(|losses| losses.get(&tag.pool_id)).or(self.losses.get(&tag.payload_hash))
    }

    /// Returns whether the tag is live, other than by a new head that may wait for a payload.
    fn is_selected_without_wait(&self, tag: &Tag, is_held: bool) -> bool {
        let (id, slots) = (tag.get_contribution_id(), self.ledger.get_slots(&tag.pool_id));
        slots.filter(|_| self.ledger.is_saved(tag)).is_some_and(|slots| {
            slots.get_plain_weight(id).is_some()
                || slots.iter_selecting_heads(id).any(|head| {
                    is_held && !head.is_rollback() || !self.slot_arrivals.contains_key(&head.id)
                })
        })
    }
}

/// Iterates over the blobs that the process reports as unavailable, once for each pool.
fn iter_alarms(process: &Process) -> impl Iterator<Item = PayloadId> {
    (process.observation.ledger.iter_pools())
        .flat_map(|(pool_id, _)| process.core.list_pool_problems(&pool_id))
        .filter_map(|problem| problem.get_unavailable_id())
}

impl World {
    pub(super) fn can_supply(&self, node: usize, hash: Hash) -> bool {
        let host = &self.hosts[node];
        let core = host.process.as_ref().map(|process| &process.core);
        self.is_node_healthy(node)
            && host.disk.list_needed_hashes(hash).into_iter().all(|hash| {
                core.is_some_and(|it| it.is_caught_up() && it.get_file(&PayloadId(hash)).is_some())
                    && host.disk.iter_copies(hash).all(|it| it.is_intact() && !it.was_damaged)
            })
    }

    pub(super) fn is_healthy_since(&self, node: usize, time: Duration) -> bool {
        let process = self.hosts[node].process.as_ref();
        self.is_node_healthy(node)
            && process.is_some_and(|process| process.observation.last_impairment <= time)
    }

    pub(super) fn create_loss(&self, node: usize, hash: Hash, needs_search: bool) -> Loss {
        let others = self.list_nodes().filter(|other| *other != node);
        let suppliers = others.filter(|other| self.can_supply(*other, hash)).collect();
        Loss { time: self.now, suppliers, needs_search }
    }

    fn record_loss(&mut self, node: usize, hash: Hash) {
        let loss = self.create_loss(node, hash, true);
        let Some(Process { observation, .. }) = self.get_process(node) else { return };
        observation.earlier_losses.remove(&hash);
        observation.losses.insert(hash, loss);
    }

    /// Starts a pool's wait for a payload that it lacks at its start. Other pools with that payload,
    /// such as its forks, keep the time that they have waited.
    pub(super) fn record_initial_loss(&mut self, node: usize, tag: Tag) {
        let process = self.hosts[node].process.as_ref();
        let is_catch_up = process.is_some_and(|it| it.observation.catch_up_time == Some(self.now));
        let loss = self.create_loss(node, tag.payload_hash, is_catch_up);
        let Some(Process { observation, .. }) = self.get_process(node) else { return };
        let Some(previous) = observation.losses.insert(tag.payload_hash, loss) else { return };
        let earlier = observation.earlier_losses.entry(tag.payload_hash).or_default();
        for (pool_id, _) in observation.ledger.iter_pools() {
            earlier.entry(pool_id).or_insert_with(|| previous.clone());
        }
        earlier.remove(&tag.pool_id);
    }

    /// The wait for a slot's new payload starts with the first record of its write.
    pub(super) fn record_slot_arrivals(&mut self, node: usize, part: &SlotBatchPart) {
        for write in &part.writes {
            let tag = self.oracle.get_tag(part.pool_id, &write.contribution_id);
            let Some(loss) = tag.map(|tag| self.create_loss(node, tag.payload_hash, false)) else {
                continue;
            };
            let Some(Process { observation, .. }) = self.get_process(node) else { return };
            observation.slot_arrivals.entry(write.compute_order(&part.write_id).id).or_insert(loss);
        }
    }

    /// Notes an event that tells a process that a blob which it holds is unusable, or who else has it.
    pub(super) fn observe_loss(&mut self, node: usize, event: &Event) {
        if let Event::Message { message: Message::QueryAnswer { .. }, .. } = event {
            return self.observe_query_answer(node);
        }
        if let Event::FileUploaded { file, upload_key, .. } = event {
            let hash = file.get_payload_id().0;
            let previous_time = self.oracle.upload_times.insert(hash, self.now);
            self.oracle.reuploaded_payloads.extend(previous_time.map(|_| hash));
            self.oracle
                .sealed_uploads
                .extend(upload_key.map(|key| (key.get_provisional_id().0, hash)));
        }
        let Some(Process { core, .. }) = self.hosts[node].process.as_deref() else { return };
        let hash = match event {
            Event::FileScanned { file, valid_chunks, .. }
                if valid_chunks.as_ref().map(ChunkSet::len)
                    == Some(count_chunks(file.blob.size).into()) =>
            {
                return;
            }
            Event::FileUnreadable(file)
            | Event::FileScanned { file, .. }
            | Event::FileSynced { file, is_durable: false } => {
                core.resolve_file(*file).get_payload_id().0
            }
            Event::MergeFinished { result: Err(MergeFailure::UnreadableBlob(id)), .. }
            | Event::FileDecoded { result: Err(DecodeFailure::UnreadableBlob(id)), .. } => id.0,
            _ => return,
        };
        // Without a base, the payloads that are encoded against it are unusable too, and may be bases.
        let (mut unusable, mut unvisited) = (BTreeSet::from([hash]), vec![hash]);
        while let Some(base_hash) = unvisited.pop() {
            let dependents = self.hosts[node].disk.iter_dependents(base_hash);
            let hashes = dependents.filter_map(|it| it.content_hash);
            unvisited.extend(hashes.filter(|hash| unusable.insert(*hash)));
        }
        let is_held = |hash: &Hash| core.get_file(&PayloadId(*hash)).is_some();
        for hash in unusable.into_iter().filter(is_held).collect::<Vec<_>>() {
            self.record_loss(node, hash);
            self.get_process(node).map(|process| process.observation.unreadable_blobs.insert(hash));
        }
        if let Event::FileScanned { file, valid_chunks: Some(chunks), .. } = event
            && let Some(Process { observation, .. }) = self.get_process(node)
            && observation.unreadable_blobs.contains(&hash)
        {
            let indexes = (0..count_chunks(file.blob.size)).filter(|it| !chunks.contains(*it));
            observation.damaged_chunks.extend(indexes.map(|index| (hash, index)));
        }
    }

    /// Counts, for each running process, the blobs without an intact copy in which it has found damage,
    /// their damaged chunks, and its alarms about them. A second fault may damage another
    /// chunk of a lost blob.
    pub fn count_discovered_losses(&self) -> usize {
        let hashes = self.iter_processes().flat_map(|(_, process)| {
            let observation = &process.observation;
            let chunk_hashes = observation.damaged_chunks.iter().map(|(hash, _)| hash);
            let hashes = observation.unreadable_blobs.iter().chain(chunk_hashes).copied();
            hashes.chain(iter_alarms(process).map(|id| id.0))
        });
        hashes
            .filter(|hash| !self.hosts.iter().any(|host| host.disk.has_intact_copy(*hash)))
            .count()
    }

    /// Returns whether the pool's last version has a contribution whose retraction is stored.
    pub fn has_pending_retraction(&self, process: &Process, pool_id: Hash) -> bool {
        let latest = process.pools.get(&pool_id).and_then(|pool| pool.latest.as_ref());
        latest.is_some_and(|latest| {
            self.iter_removed(process, pool_id, &latest.contributions).next().is_some()
        })
    }

    /// Returns whether the node's own disk may keep the contribution `id` out of a first version. Each
    /// of its slots must then show an earlier one, or have none in the version from before the start.
    pub(super) fn is_omitted_for_own_disk(&self, node: usize, job: &MergeJob, id: Hash) -> bool {
        let host = &self.hosts[node];
        let Some(process) = &host.process else { return false };
        let observation = &process.observation;
        let Some(slots) = observation.ledger.get_slots(&job.pool_id) else { return false };
        // A rollback also waits for the payloads of its other slots, and of other rollbacks.
        let is_in_rollback = slots.iter_selecting_heads(id).any(Write::is_rollback);
        let mut awaited_tags = observation.initial_tags.iter().filter(|tag| {
            tag.pool_id == job.pool_id && (is_in_rollback || tag.get_contribution_id() == id)
        });
        let is_refused = awaited_tags.any(|tag| {
            let loss =
                observation.get_loss(tag).filter(|_| process.get_file(tag.payload_hash).is_none());
            loss.is_some_and(|loss| {
                loss.has_timed_out(self.now) && !self.is_healthy_since(node, loss.time)
            })
        });
        let last_version = host.disk.last_versions.get(&job.pool_id);
        let was_absent = |id: &Hash| last_version.is_some_and(|set| !set.contains_id(id));
        let has_no_gap = |slot| {
            let values = slots.list_values(slot);
            let mut ids = values.iter().filter_map(|value| value.selected_id);
            ids.clone().any(|id| job.contributions.contains_id(&id))
                || ids.all(|id| was_absent(&id))
        };
        is_refused
            && process.get_latest(&job.pool_id).is_none()
            && (slots.get_plain_weight(id).is_none() || was_absent(&id))
            && (slots.get_plain_weight(id).is_some()
                || slots.list_slots(&id).into_iter().any(has_no_gap))
    }

    /// Checks each live payload that the job omits, although the node has published it, or found it
    /// live at the pool's start and has published nothing since. Returns those payloads.
    pub(super) fn check_omissions(
        &self,
        node: usize,
        job: &MergeJob,
    ) -> Result<Vec<Hash>, (Check, String)> {
        let Some(process) = &self.hosts[node].process else { return Ok(Vec::new()) };
        let (observation, pool_id) = (&process.observation, job.pool_id);
        let (check, mut tags): (_, Vec<_>) =
            match process.pools.get(&pool_id).and_then(|pool| pool.latest.as_ref()) {
                Some(latest) => {
                    let ids = latest.contributions.iter().map(|entry| &entry.contribution_id);
                    let omitted = ids.filter(|id| !job.contributions.contains_id(id));
                    let tags = omitted.filter_map(|id| self.oracle.get_tag(pool_id, id));
                    (Check::RemovalNeedsRetraction, tags.collect())
                }
                None => (Check::CatchUpBeforeServing, observation.initial_tags.clone()),
            };
        tags.retain(|tag| {
            tag.pool_id == pool_id
                && observation
                    .is_selected_without_wait(tag, process.get_file(tag.payload_hash).is_some())
                && !job.contributions.iter().any(|entry| entry.payload_hash == tag.payload_hash)
                && !self.is_omitted_for_own_disk(node, job, tag.get_contribution_id())
        });
        for tag in &tags {
            self.check_omission(node, process, tag)
                .map_err(|reason| (check, format!("without {tag:?}, although {reason}")))?;
        }
        Ok(tags.iter().map(|tag| tag.payload_hash).collect())
    }

    pub(super) fn check_omission(
        &self,
        node: usize,
        process: &Process,
        tag: &Tag,
    ) -> Result<(), String> {
        let (hash, loss) = (tag.payload_hash, process.observation.get_loss(tag));
        let loss = loss
            .filter(|_| process.core.get_file(&PayloadId(hash)).is_none())
            .ok_or("it holds it")?;
        self.check_wait(node, hash, loss)
    }

    /// Fails unless a payload that a node has lacked since `loss` is unavailable. Neither a retraction,
    /// nor the node's own disk, nor its isolation, nor a fault between other nodes makes it so.
    pub(super) fn check_wait(&self, node: usize, hash: Hash, loss: &Loss) -> Result<(), String> {
        if !loss.has_timed_out(self.now) {
            return Err(format!("it has waited only since {:?}", loss.time));
        } else if loss.needs_search
            && !self.has_had_quorum_since(node, loss.time + MIN_SEARCH_DELAY)
        {
            return Err("it has not reached 2 other nodes".to_owned());
        }
        let supplier = loss.suppliers.iter().find(|supplier| {
            self.can_supply(**supplier, hash)
                && self.is_reachable_since(node, **supplier, loss.time)
        });
        // A fault excuses only the wait that it has interrupted, and not all later ones.
        let last_wait_start = self.now.saturating_sub(PAYLOAD_WAIT);
        let recovered = || {
            loss.suppliers.iter().find(|supplier| {
                self.can_supply_since(**supplier, hash, last_wait_start)
                    && self.is_reachable_since(node, **supplier, last_wait_start)
            })
        };
        match supplier.or_else(recovered) {
            Some(supplier) => Err(format!("node{supplier} can supply it")),
            None => Ok(()),
        }
    }

    /// Without a fault, every holder is reachable, however long the queues on the way are.
    pub(super) fn check_false_alarm(&mut self, node: usize) {
        let process = self.hosts[node].process.as_ref();
        let Some(process) =
            process.filter(|_| self.is_fault_free_since(self.now.max(WARM_UP_TIME)))
        else {
            return;
        };
        // A payload that every node had evicted, or its lost base, may just have been uploaded again.
        let is_new = |id: &PayloadId| {
            let needed_hashes = self.hosts[node].disk.list_needed_hashes(id.0).into_iter();
            let hashes = needed_hashes.filter(|hash| self.lacks_payload(node, *hash)).chain([id.0]);
            let mut times = hashes.filter_map(|hash| self.oracle.upload_times.get(&hash));
            times.any(|time| self.now < *time + PAYLOAD_WAIT)
        };
        let payload_id = (iter_alarms(process).filter(|id| !is_new(id)))
            .find(|id| self.list_nodes().any(|other| self.can_supply(other, id.0)));
        if let Some(payload_id) = payload_id {
            let message =
                format!("node{node} reports {payload_id:?} as unavailable without a fault");
            self.report_violation(Check::Availability, message);
        }
    }

    /// A node stops serving a wrong model, which a single wrong peer does not prove, or a version
    /// with a retracted contribution that a fault keeps it from replacing. A payload that no node
    /// can supply is such a fault only until its timeout, while a node offers it, or while a fault may
    /// keep a search for it from completing.
    pub fn check_withdrawal(&mut self, node: usize, pool_id: Hash) {
        self.report.withdrawal_count += 1;
        let Some(process) = &self.hosts[node].process else { return };
        let is_missing = |hash: &Hash| process.core.get_file(&PayloadId(*hash)).is_none();
        let ledger = &process.observation.ledger;
        let base_hash = ledger.get_base(&pool_id).map(|base| base.hash);
        // A replaced contribution is served until its successor is held.
        let latest = process.get_latest(&pool_id).map_or(&[][..], |latest| &latest.contributions);
        let payloads = (ledger.iter_saved(pool_id))
            .filter(|(_, entry, status)| {
                *status == Status::Live || contains_id(latest, &entry.contribution_id)
            })
            .map(|(tag, ..)| tag.payload_hash);
        let was_lost_recently = |process: &Process, hash: &Hash| {
            let loss = process.observation.losses.get(hash);
            loss.is_some_and(|loss| self.now < loss.time + REPAIR_TIME)
        };
        // A peer offers a corrupt copy until it is asked for the damaged chunk.
        let is_offered = |hash: &Hash| {
            let mut peers = self.iter_processes().map(|(_, peer)| peer);
            peers.any(|peer| {
                peer.core.get_file(&PayloadId(*hash)).is_some() || was_lost_recently(peer, hash)
            }) || self.hosts.iter().any(|host| host.disk.has_intact_copy(*hash))
        };
        let is_repairing = payloads.chain(base_hash).any(|hash| {
            was_lost_recently(process, &hash)
                || process.observation.losses.get(&hash).is_some_and(|loss| {
                    let wait_start = loss.time.max(self.get_last_outage(node));
                    let is_waiting = self.now < wait_start + PAYLOAD_WAIT + REPAIR_TIME;
                    is_missing(&hash) && (is_waiting || is_offered(&hash))
                })
        });
        let recovery_time = RECOVERY_TIME + self.scenario.merge_time * 2;
        let is_impaired = !self.is_node_healthy(node)
            || self.now < process.observation.last_impairment + recovery_time;
        // A disk that is only slow does not keep a merge from reflecting a late retraction.
        let is_stuck = self.faults.get_condition(node).is_failure()
            || self.hosts[node].disk.capacity != u64::MAX
            || self.now < process.observation.last_failure + recovery_time
            || self.has_overdue_removal(process, pool_id)
            || base_hash.as_ref().is_some_and(is_missing)
            || is_repairing
            || process.observation.has_late_removal(pool_id, self.now)
            // A shared merge fails if the served model, which it patches, is corrupt.
            || self.scenario.sharing.is_some()
                && process.pools.get(&pool_id).is_some_and(|pool| pool.is_model_corrupt);
        let is_justified =
            process.pools.get(&pool_id).is_some_and(|pool| pool.has_computed_wrong_model)
                || ledger.requires_upgrade(&pool_id)
                || process.observation.has_blocking_removal(pool_id, self.now)
                || is_impaired && self.has_pending_retraction(process, pool_id)
                || (is_stuck
                    || self.is_outpaced(process, pool_id)
                    || self.may_wait_for_batch(node, pool_id))
                    && (self.has_pending_retraction(process, pool_id)
                        || self.has_pending_late_retraction(process, pool_id));
        if !is_justified {
            let message = format!("node{node} withdrew pool {pool_id:?}, which it can serve");
            self.report_violation(Check::Availability, message);
        }
    }
}
