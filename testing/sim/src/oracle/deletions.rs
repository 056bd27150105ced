//! Retention: what a node may evict, what it must evict, and what a restore brings back.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::{Operation, Record};
use mergemesh_protocol::{WriteAck, WriteRequest};
use mergemesh_types::{BlobFile, Hash, PayloadId};

use super::{
    Ledger,
    durability::Subject,
    ledger::{PinLedger, Tag},
    pinned_payloads::iter_manifests,
};
use crate::{Check, disk::File, driver::Process, world::World};

/// Retention periods up to this one end before the cleanup's timeout.
const MAX_AWAITED_PERIOD: Duration = Duration::from_secs(60);

/// By pool id and revision.
pub(super) type Deletions = BTreeMap<(Hash, u32), Deletion>;

/// What the entry nodes had stored when they deleted one revision of a pool.
#[derive(Clone)]
pub(super) struct Deletion {
    time: Duration,
    observed: BTreeSet<Subject>,
    /// The same for each entry node alone.
    attempts: BTreeMap<usize, Deletion>,
    /// The id prefixes that the records list.
    listed_prefixes: BTreeSet<[u8; 8]>,
    /// The pins of each entry node. An unpin that spares a pin changes its subject.
    observed_pins: Vec<PinLedger>,
    /// The writes that a purge has observed.
    purged: BTreeSet<Subject>,
    /// The records of each purge's entry node.
    purge_ledgers: Vec<Ledger>,
    /// How many records of each live, inactive or replaced contribution a purge's entry node had.
    purged_record_counts: BTreeMap<Tag, usize>,
    /// The highest count of content records that a purge's entry node had.
    purged_record_count: Option<usize>,
    content_record_count: usize,
    /// Whether an entry node has created a record that lists observed writes.
    has_observing_record: bool,
    /// Whether the attempt that created such a record was acknowledged, so that no crash excuses its loss.
    is_acknowledged: bool,
    /// How many records of each live or inactive contribution the first entry node had.
    record_counts: BTreeMap<Tag, usize>,
    /// By contribution id, how many repeated records of its writes that node had.
    repeat_counts: BTreeMap<Hash, usize>,
}

/// What an entry node had stored when a write started.
#[derive(Default)]
pub(super) struct StartState {
    time: Duration,
    /// The id and revision of each deleted pool.
    deleted_pools: Vec<(Hash, u32)>,
    /// For a restore, the pool's content.
    content: Vec<Subject>,
    /// For a purge, the id prefixes of the pool's creation records.
    creation_prefixes: BTreeSet<[u8; 8]>,
}

/// The blobs of deleted pools and replaced contributions that a node may still have in the end.
#[derive(Default)]
pub(super) struct RetainedBlobs {
    /// Of writes that no deletion has observed, with their pools' other files, and replaced payloads
    /// whose successor is lost, or that a pin or a channel may have.
    pub kept: BTreeSet<Hash>,
    /// The others, whose period has not ended. The size limit applies to them.
    pub evictable: BTreeSet<Hash>,
    /// The other replaced payloads of deleted pools, each with a manifest hash of its pool. They are
    /// `evictable` on a node that lacks that manifest, which may have them.
    pub unclassified: BTreeSet<(Hash, Hash)>,
}

impl Deletion {
    /// If `ledger` lacks the unacknowledged list of one of several entry nodes, it spares what only that
    /// node has observed. The remaining attempt that has observed most then stands for the deletion.
    fn omit_lost_attempts(&self, ledger: &Ledger, pool_id: Hash) -> Option<&Self> {
        let is_in_effect = |attempt: &&Self| {
            attempt.is_acknowledged
                || ledger.has_observed_prefixes(&pool_id, &attempt.listed_prefixes)
        };
        let remaining = self.attempts.values().filter(is_in_effect);
        if self.attempts.len() == 1 || remaining.clone().count() == self.attempts.len() {
            return Some(self);
        }
        remaining.max_by_key(|it| (it.purged_record_count, it.content_record_count))
    }

    fn update_with_attempt(&mut self, node: usize, update: impl Fn(&mut Self)) {
        update(self);
        self.attempts.get_mut(&node).into_iter().for_each(update);
    }

    /// A contribution that the purge saw as replaced is live in a `ledger` that lacks its replacement.
    fn has_purged(&self, ledger: &Ledger, subject: Subject) -> bool {
        self.purged.contains(&subject)
            || matches!(subject, Subject::Push(tag)
                if self.purged_record_counts.get(&tag) > Some(&count_records(ledger, tag))
                    && self.has_purged_records(ledger, tag))
            || matches!(subject, Subject::Pin(tag)
                if self.purge_ledgers.iter().any(|it| ledger.pins.is_live_in(&it.pins, tag)))
    }

    /// Returns whether the purges have observed each record of `tag` that `ledger` has.
    fn has_purged_records(&self, ledger: &Ledger, tag: Tag) -> bool {
        let purged = self.purge_ledgers.iter().filter_map(|it| it.get_slots(&tag.pool_id));
        let (purged, id) = (Vec::from_iter(purged), tag.get_contribution_id());
        ledger.get_slots(&tag.pool_id).is_some_and(|slots| slots.are_records_in(&purged, id))
    }

    fn has_observed(&self, ledger: &Ledger, subject: Subject) -> bool {
        self.observed.contains(&subject)
            || matches!(subject, Subject::Pin(tag)
                if self.observed_pins.iter().any(|pins| ledger.pins.is_live_in(pins, tag)))
    }
}

fn count_records(ledger: &Ledger, tag: Tag) -> usize {
    ledger.get_slots(&tag.pool_id).map_or(0, |slots| slots.count_records(tag.get_contribution_id()))
}

impl World {
    pub(super) fn observe_deletion(&mut self, node: usize, record: &mergemesh_crdt::Deletion) {
        let (pool_id, revision) = (record.pool_id, record.revision);
        let Some(process) = &self.hosts[node].process else { return };
        let ledger = &process.observation.ledger;
        let record_counts =
            ledger.iter_required(pool_id).map(|tag| (tag, count_records(ledger, tag))).collect();
        let new = Deletion {
            time: self.now,
            observed: BTreeSet::new(),
            attempts: BTreeMap::new(),
            listed_prefixes: BTreeSet::new(),
            purged: BTreeSet::new(),
            purge_ledgers: Vec::new(),
            observed_pins: Vec::new(),
            purged_record_counts: BTreeMap::new(),
            purged_record_count: None,
            content_record_count: 0,
            has_observing_record: false,
            is_acknowledged: false,
            record_counts,
            repeat_counts: (ledger.get_slots(&pool_id))
                .map_or_else(BTreeMap::new, |slots| slots.get_repeat_counts().clone()),
        };
        let deletion = self.oracle.deletions.entry((pool_id, revision)).or_insert(new.clone());
        deletion.attempts.entry(node).or_insert(new);
        deletion.update_with_attempt(node, |deletion| {
            deletion.observed.extend(Subject::list_content(ledger, pool_id));
            deletion.listed_prefixes.extend(&record.observed_prefixes);
            deletion.has_observing_record |= !record.observed_prefixes.is_empty();
            deletion.observed_pins.push(ledger.pins.clone());
            let count = ledger.count_content_records(&pool_id);
            deletion.content_record_count = deletion.content_record_count.max(count);
        });
    }

    /// A duplicate repeats only the records that its entry node has, which may lack the list.
    pub(super) fn observe_deletion_ack(&mut self, node: usize, key: (Hash, u32), ack: &WriteAck) {
        if let Some(deletion) = self.oracle.deletions.get_mut(&key) {
            deletion.update_with_attempt(node, |it| it.is_acknowledged |= !ack.is_duplicate);
        }
    }

    /// A purge is a deletion whose observed writes have no retention period.
    pub(super) fn observe_purge(&mut self, node: usize, record: &mergemesh_crdt::Deletion) {
        self.observe_deletion(node, record);
        let (pool_id, revision) = (record.pool_id, record.revision);
        let Some(process) = &self.hosts[node].process else { return };
        let ledger = &process.observation.ledger;
        let Some(deletion) = self.oracle.deletions.get_mut(&(pool_id, revision)) else { return };
        deletion.update_with_attempt(node, |deletion| {
            deletion.purged.extend(Subject::list_content(ledger, pool_id));
            deletion.purge_ledgers.push(ledger.clone());
            let tags = ledger.iter_required(pool_id).chain(ledger.iter_replaced(pool_id));
            deletion.purged_record_counts.extend(tags.map(|tag| (tag, count_records(ledger, tag))));
            let count = Some(ledger.count_content_records(&pool_id));
            deletion.purged_record_count = deletion.purged_record_count.max(count);
        });
    }

    /// Returns the pool's deletion if `ledger` has a purge of it.
    fn get_purge(&self, ledger: &Ledger, pool_id: Hash) -> Option<&Deletion> {
        let lifecycle = ledger.get_lifecycle(&pool_id);
        let key = (pool_id, lifecycle.get_revision());
        self.oracle.deletions.get(&key).filter(|_| lifecycle.get_purge_count() > 0)
    }

    pub(super) fn has_purged_all_records(&self, ledger: &Ledger, pool_id: Hash) -> bool {
        let purge =
            self.get_purge(ledger, pool_id).and_then(|it| it.omit_lost_attempts(ledger, pool_id));
        purge.and_then(|it| it.purged_record_count) == Some(ledger.count_content_records(&pool_id))
            && !ledger.has_unpurged_creation(&pool_id)
    }

    fn get_deletion(&self, ledger: &Ledger, pool_id: Hash) -> Option<&Deletion> {
        let lifecycle = ledger.get_lifecycle(&pool_id);
        let is_in_effect = lifecycle.is_deleted() && !lifecycle.has_unknown_record;
        let revision = lifecycle.deleted_revision.filter(|_| is_in_effect)?;
        self.oracle.deletions.get(&(pool_id, revision))
    }

    /// Returns the bytes that count against the size limit: the node's files of deleted pools, and of
    /// replaced contributions that no pin or channel has.
    fn compute_retained_size(&self, node: usize, ledger: &Ledger) -> u64 {
        let mut hashes = BTreeSet::new();
        for pool_id in ledger.iter_unpurged_pools() {
            let is_deleted = ledger.is_pool_deleted(&pool_id);
            let unpinned = (ledger.iter_replaced(pool_id))
                .filter(|tag| is_deleted || !self.is_pinned(ledger, *tag));
            hashes.extend(unpinned.map(|tag| tag.payload_hash));
            if self.get_deletion(ledger, pool_id).is_some() {
                hashes.extend(ledger.iter_blobs(pool_id));
            }
        }
        let files = self.hosts[node].disk.files.values();
        let is_retained =
            |file: &&File| file.get_payload_hash().is_some_and(|it| hashes.contains(&it));
        // A repair in another form counts from the moment when it asks for its file.
        let processes = self.hosts[node].process.iter();
        let requested = (processes.flat_map(|it| it.observation.requested_files.values()))
            .filter(|blob| hashes.contains(&blob.get_payload().hash));
        files.filter(is_retained).map(|file| file.size).chain(requested.map(|it| it.size)).sum()
    }

    /// Fails unless a deletion or a replacement has observed every write that needs the blob, and
    /// the node either has retained it for the whole period, exceeds its limit, or needs space.
    /// Returns whether any write needs it.
    fn check_eviction(
        &self,
        node: usize,
        process: &Process,
        hash: Hash,
    ) -> Result<bool, &'static str> {
        let (observation, config) = (&process.observation, self.scenario.retention);
        let ledger = &observation.ledger;
        let space_request = observation.space_request.filter(|(time, _)| *time == self.now);
        let needs_space = space_request.is_some();
        // The time and the retention period of each removal.
        let mut removals = Vec::new();
        for pool_id in ledger.iter_unpurged_pools().filter(|id| ledger.get_definition(id).is_some())
        {
            let deletion = self.get_deletion(ledger, pool_id);
            let purge = self.get_purge(ledger, pool_id);
            if ledger.iter_spared_payloads(&pool_id).any(|spared| spared == hash)
                && !purge
                    .is_some_and(|it| ledger.are_spared_pushes_in(&it.purge_ledgers, pool_id, hash))
            {
                return Err("no retraction has observed its push");
            }
            if ledger.has_unpurged_creation(&pool_id)
                && ledger.get_definition(&pool_id).is_some_and(|it| it.base.hash == hash)
            {
                return Err("no purge has observed a creation of its pool");
            }
            for subject in Subject::list_content(ledger, pool_id) {
                if !subject.needs_blob(ledger, hash) {
                    continue;
                } else if let Some(purge) = purge.filter(|it| it.has_purged(ledger, subject)) {
                    removals.push((purge.time, Duration::ZERO));
                } else {
                    let deletion = deletion.filter(|it| it.has_observed(ledger, subject));
                    let deletion = deletion.ok_or("no removal has observed its write")?;
                    removals.push((deletion.time, config.deleted_pool_period));
                }
            }
            let saved = purge.zip(ledger.find_saved(pool_id, hash));
            if saved.is_some_and(|(purge, tag)| purge.purged_record_counts.contains_key(&tag)) {
                removals.push((self.now, Duration::ZERO));
            } else if let Some(tag) = ledger.find_saved(pool_id, hash)
                && let Some(time) = self.get_replacement_time(ledger, tag)
            {
                self.check_replaced_eviction(node, process, tag, needs_space)?;
                // A node needs room for a manifest before it can know which payloads that has.
                let needs_manifest = space_request
                    .is_some_and(|(_, is_for_manifest)| is_for_manifest)
                    && iter_manifests(ledger, pool_id).any(|it| process.get_file(it).is_none());
                if !needs_manifest
                    && !ledger.is_pool_deleted(&pool_id)
                    && self.is_pinned(ledger, tag)
                {
                    return Err("a pin or a channel has it");
                }
                removals.push((time, config.replaced_period));
            }
        }
        let has_expired =
            |&(time, period): &(Duration, Duration)| self.now >= time.saturating_add(period);
        let is_due = removals.iter().all(has_expired)
            || needs_space
            || self.compute_retained_size(node, ledger) > config.max_size;
        is_due.then_some(!removals.is_empty()).ok_or("its retention period has not ended")
    }

    pub fn observe_rebase_start(&mut self, node: usize, output_file: BlobFile) {
        if let Some(process) = self.get_process(node) {
            process.observation.rebase_outputs.push((output_file, false));
        }
    }

    pub fn observe_rebase_end(&mut self, node: usize, output_file: BlobFile) {
        if let Some(process) = self.get_process(node) {
            process.observation.rebase_outputs.retain(|(file, _)| *file != output_file);
        }
    }

    /// A node may delete its saved copy of a blob that a write needs only by an eviction that the
    /// rules allow, whether or not it is a replica.
    pub fn observe_file_deletion(&mut self, node: usize, file: BlobFile) {
        let (host, hash) = (&self.hosts[node], file.blob.get_payload().hash);
        let Some(process) = &host.process else { return };
        if process.core.has_any_file(&PayloadId(hash)) && process.get_file(hash) != Some(file) {
            return;
        }
        let is_saved = host.disk.files.get(&file.file_id).is_some_and(|it| it.is_durable() && it.is_intact())
                && process.core.get_transfer_idle_time(&PayloadId(hash)).is_none()
            && !process.observation.unverified_files.contains(&file.file_id)
            // Deleting this file completes a deletion that `check_eviction` has already accepted.
            && !process.observation.rebase_outputs.contains(&(file, true))
            // After a failed read or fsync, the node may not know that the file is saved.
            && !process.observation.unreadable_blobs.contains(&hash);
        match self.check_eviction(node, process, hash) {
            Ok(is_eviction) => {
                if is_eviction {
                    self.report.eviction_count += 1;
                    self.excuse_eviction(node, hash);
                }
                let now = self.now;
                let Some(Process { observation, .. }) = self.get_process(node) else { return };
                observation.evicted_files.extend(is_eviction.then_some((file.file_id, now)));
                for (output_file, is_evicted) in &mut observation.rebase_outputs {
                    *is_evicted |= output_file.blob.get_payload().hash == hash;
                }
            }
            Err(reason) if is_saved => {
                let message = format!("node{node} deletes blob {hash:?}, although {reason}");
                self.report_violation(Check::SafeEviction, message);
            }
            _ => {}
        }
    }

    pub(super) fn list_retained_blobs(&self, ledger: &Ledger) -> RetainedBlobs {
        let (mut blobs, config) = (RetainedBlobs::default(), self.scenario.retention);
        let is_lost = |hash| !self.hosts.iter().any(|host| host.disk.has_intact_copy(hash));
        for pool_id in ledger.iter_unpurged_pools() {
            if self.has_purged_all_records(ledger, pool_id) {
                continue;
            }
            blobs.kept.extend(ledger.iter_spared_payloads(&pool_id));
            for tag in ledger.iter_replaced(pool_id) {
                let purge = self
                    .get_purge(ledger, pool_id)
                    .and_then(|it| it.omit_lost_attempts(ledger, pool_id));
                let purged_count = purge.and_then(|it| it.purged_record_counts.get(&tag));
                let mut repeat_counts =
                    ledger.get_slots(&pool_id).into_iter().map(|it| it.get_repeat_counts());
                if purged_count == Some(&count_records(ledger, tag))
                    && !ledger.get_lifecycle(&pool_id).has_unknown_record
                    && !repeat_counts.any(|it| it.contains_key(&tag.get_contribution_id()))
                {
                    continue;
                }
                let mut successors = self.iter_successors(ledger, tag);
                let (is_pinned, is_deleted) =
                    (self.is_pinned(ledger, tag), ledger.is_pool_deleted(&pool_id));
                if ledger.get_lifecycle(&pool_id).has_unknown_record
                    || !is_deleted && (is_pinned || iter_manifests(ledger, pool_id).any(is_lost))
                    || successors.any(|it| !ledger.has_add(&it) || is_lost(it.payload_hash))
                {
                    blobs.kept.insert(tag.payload_hash);
                } else if config.replaced_period > MAX_AWAITED_PERIOD
                    || is_pinned && config.deleted_pool_period > MAX_AWAITED_PERIOD
                {
                    blobs.evictable.insert(tag.payload_hash);
                } else if is_deleted && config.deleted_pool_period > MAX_AWAITED_PERIOD {
                    let manifests = iter_manifests(ledger, pool_id);
                    blobs.unclassified.extend(manifests.map(|hash| (tag.payload_hash, hash)));
                }
            }
            if !ledger.is_pool_deleted(&pool_id) {
                continue;
            }
            if ledger.has_unpurged_creation(&pool_id) {
                blobs.kept.extend(ledger.get_definition(&pool_id).map(|it| it.base.hash));
                blobs.kept.extend(ledger.iter_bundles(&pool_id));
            }
            // A crash during its write may have left only the deletion's first record.
            let lifecycle = ledger.get_lifecycle(&pool_id);
            let deletion = self.get_deletion(ledger, pool_id).filter(|deletion| {
                lifecycle.observing_revision == lifecycle.deleted_revision
                    || lifecycle.get_purge_count() > 0
                    || !deletion.has_observing_record
                    || deletion.is_acknowledged
            });
            let deletion = deletion.and_then(|it| it.omit_lost_attempts(ledger, pool_id));
            let is_pool_observed = deletion.map(|it| it.content_record_count)
                == Some(ledger.count_content_records(&pool_id));
            for subject in Subject::list_content(ledger, pool_id) {
                let is_observed = match subject {
                    Subject::Push(tag) => deletion.is_some_and(|deletion| {
                        let (id, slots) = (tag.get_contribution_id(), ledger.get_slots(&pool_id));
                        deletion.record_counts.get(&tag) == Some(&count_records(ledger, tag))
                            && deletion.repeat_counts.get(&id)
                                == slots.and_then(|slots| slots.get_repeat_counts().get(&id))
                    }),
                    _ => false,
                };
                let Ok([base_hash, uploads @ ..]) = subject.list_blobs(ledger) else { continue };
                let base_hash = base_hash.filter(|_| matches!(subject, Subject::Pool(_)));
                let hashes = uploads.into_iter().flatten().chain(base_hash);
                if !is_pool_observed && !is_observed {
                    blobs.kept.extend(hashes);
                } else if config.deleted_pool_period > MAX_AWAITED_PERIOD {
                    blobs.evictable.extend(hashes);
                }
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
            WriteRequest::RestorePool { pool_id, .. } => self.list_pool_content(ledger, *pool_id),
            _ => Default::default(),
        };
        let creation_prefixes = match request {
            WriteRequest::PurgePool { pool_id, .. } => ledger.list_creation_prefixes(pool_id),
            _ => Default::default(),
        };
        StartState { time: self.now, deleted_pools, content, creation_prefixes }
    }

    /// Returns whether `record` is a purge that omits a creation of `start` which no stored purge covers.
    pub(super) fn has_omitted_creation(
        &self,
        node: usize,
        start: &StartState,
        record: &Record,
    ) -> bool {
        let (Some(process), Some(Operation::PurgeObserved(purge)), Some(prefixes)) = (
            &self.hosts[node].process,
            record.decode_operation(),
            record.decode_purged_creations(),
        ) else {
            return false;
        };
        let (ledger, deletion) = (&process.observation.ledger, purge.deletion);
        start.creation_prefixes.iter().any(|prefix| {
            !prefixes.contains(prefix)
                && !ledger.is_creation_purged(&deletion.pool_id, deletion.revision, prefix)
        })
    }

    /// A sole survivor must not have a second pool of the name whose deletion the entry node knew.
    pub(super) fn check_same_name_deletions(
        &mut self,
        pool_id: Hash,
        start: &StartState,
        ack: &WriteAck,
    ) {
        let get_name = |pool_id| self.oracle.ledger.get_definition(pool_id).map(|it| &it.name);
        let mut same_name_pools = (start.deleted_pools.iter()).filter(|(other_id, _)| {
            *other_id != pool_id && get_name(other_id) == get_name(&pool_id)
        });
        let revived = same_name_pools.find(|(other_id, revision)| {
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
        let mut content = self.list_pool_content(ledger, *pool_id);
        content.retain(|subject| {
            start.content.contains(subject)
                && !skipped_blobs.iter().any(|hash| subject.needs_blob(ledger, *hash))
        });
        content
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_crdt::Operation;

    use super::*;
    use crate::Scenario;

    #[test]
    fn only_an_unacknowledged_deletion_may_lose_its_list_of_writes() {
        let mut world = World::new(Scenario::create_scale_test(0, 3), None);
        world.start_joined_fleet().unwrap();
        let pool_id = world.create_pool_everywhere("pool").unwrap();
        world.push_through_node(0, pool_id, 1000);
        world.wait_for_ack();
        world.send_request(0, WriteRequest::SoftDeletePool { pool_id, revision: 0, head: None }, 0);
        world.run_for(Duration::from_secs(5)).unwrap();
        let mut ledger = Ledger::default();
        for record in world.get_process(0).unwrap().core.get_records().iter() {
            let is_list = matches!(record.decode_operation(),
                Some(Operation::SoftDeletePool(it)) if !it.observed_prefixes.is_empty());
            if !is_list {
                ledger.apply_record(&record);
            }
        }
        assert!(ledger.is_pool_deleted(&pool_id));
        assert_eq!(world.list_retained_blobs(&ledger).kept.len(), 0);
        world.oracle.deletions.values_mut().for_each(|deletion| deletion.is_acknowledged = false);
        assert_eq!(world.list_retained_blobs(&ledger).kept.len(), 2);
    }

    #[test]
    fn a_pool_may_keep_only_what_a_lost_and_unacknowledged_attempt_alone_has_observed() {
        let mut world = World::new(Scenario::create_scale_test(0, 3), None);
        world.start_joined_fleet().unwrap();
        let pool_id = world.create_pool_everywhere("pool").unwrap();
        let list_kept = |world: &mut World| {
            let ledger = world.get_process(0).unwrap().observation.ledger.clone();
            world.list_retained_blobs(&ledger).kept
        };
        world.push_through_node(0, pool_id, 1000);
        world.wait_for_ack();
        world.send_request(0, WriteRequest::SoftDeletePool { pool_id, revision: 0, head: None }, 0);
        world.run_for(Duration::from_secs(5)).unwrap();
        let observed_prefixes = vec![[7; 8]];
        let lost = mergemesh_crdt::Deletion { pool_id, revision: 0, observed_prefixes };
        world.observe_deletion(1, &lost);
        assert_eq!(list_kept(&mut world).len(), 0, "the first attempt has observed everything");

        // Now only the lost attempt has observed the push.
        let deletion = world.oracle.deletions.get_mut(&(pool_id, 0)).unwrap();
        let first = deletion.attempts.get_mut(&0).unwrap();
        first.content_record_count -= 1;
        first.record_counts.clear();
        assert_eq!(list_kept(&mut world).len(), 2);
        let deletion = world.oracle.deletions.get_mut(&(pool_id, 0)).unwrap();
        deletion.update_with_attempt(1, |it| it.is_acknowledged = true);
        assert_eq!(list_kept(&mut world).len(), 0);
    }

    #[test]
    fn a_node_may_delete_the_output_of_a_rebase_only_if_it_has_deleted_the_unneeded_source() {
        for (is_source_deleted, expected) in [(true, None), (false, Some(Check::SafeEviction))] {
            let (mut world, hash) = crate::oracle::errors::tests::create_fleet();
            world.run_for(Duration::from_secs(30)).unwrap();
            let file = world.get_process(0).unwrap().get_file(hash).unwrap();
            world.observe_rebase_start(0, file);
            // No record needs the blob until the ledger is restored.
            let ledger = std::mem::take(&mut world.get_process(0).unwrap().observation.ledger);
            if is_source_deleted {
                world.observe_file_deletion(0, file);
            }
            world.get_process(0).unwrap().observation.ledger = ledger;
            world.observe_file_deletion(0, file);
            assert_eq!(world.violation.map(|violation| violation.check), expected);
        }
    }
}
