//! The promises, as checks of what the simulated disks hold and what the nodes answer and serve.
//!
//! The oracle follows `docs/internals/promises.md`. It interprets records with its own [`Ledger`],
//! and reads the state machine's state only to find leaks and to learn that a node has caught up.

mod assignments;
mod bindings;
mod chains;
mod channels;
mod deletions;
mod durability;
mod errors;
mod foundings;
mod governance;
mod guards;
mod late_retractions;
mod ledger;
mod members;
mod omissions;
mod outpacing;
mod pinned_payloads;
mod predecessors;
mod reachability;
mod readiness;
mod replacements;
mod restarts;
mod restrictions;
mod retractions;
mod rights;
mod settlement;
mod sharing;
mod slot_versions;
mod slot_writes;
mod space_requests;
mod state;
mod versions;
mod whole_writes;
mod writes;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use mergemesh_crdt::{ChannelVersion, Operation, Record};
use mergemesh_protocol::{Event, MAX_QUERY_TIMEOUT, Message, QueryResult, RequestId};
use mergemesh_types::{BlobFile, Hash, StoredBlob, count_chunks, derive_contribution_id};

pub(crate) use self::ledger::{Ledger, Status};
pub(crate) use self::{bindings::compute_correct_summary, foundings::decode_fleet_id};
use self::{
    deletions::Deletions,
    durability::Durability,
    ledger::Tag,
    omissions::Loss,
    outpacing::Outpacing,
    reachability::Reachability,
    rights::Rights,
    slot_versions::SlotHistories,
    slot_writes::SlotWrites,
    versions::{Contact, Versions},
    whole_writes::{Waits, WholeWrites},
    writes::Writes,
};
use crate::{driver::Process, faults::Condition, world::World};

/// Without faults, requests succeed from this long after the start of the run.
const WARM_UP_TIME: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Check {
    ThreeReplicas,
    TwoRegions,
    NoLostWrite,
    RefusedWriteInvisible,
    PromptRefusal,
    CorrectResponse,
    TeamRights,
    PolicyIsEnforced,
    ForkEqualsVersion,
    DelayedRequest,
    Availability,
    OneModelPerDigest,
    NoWrongStripe,
    SharedMergeEnds,
    PublishedWithPayload,
    RetractionIsFinal,
    RemovalNeedsRetraction,
    PromptRetraction,
    OnePerSlot,
    NoSlotGap,
    InactiveExcluded,
    SlotOrder,
    AtomicRollback,
    SafeEviction,
    WholeChain,
    RetractedLinkWithheld,
    ChannelResolves,
    KillLosesNothing,
    PendingCount,
    Readiness,
    CatchUpBeforeServing,
    NoStarvation,
    Convergence,
    NoLeak,
    BoundedLinks,
    BoundedIdleTraffic,
    ValidMessage,
    PreviousRelease,
    NoStall,
    NoPanic,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{check:?} at {:.6} s: {message}", time.as_secs_f64())]
pub struct Violation {
    pub check: Check,
    pub time: Duration,
    pub message: String,
}

#[derive(Default)]
pub(crate) struct Oracle {
    /// The payload hash of each upload key. A file without chunks keeps the key as its name.
    sealed_uploads: BTreeMap<Hash, Hash>,
    /// By payload hash, when its last upload ended.
    pub upload_times: BTreeMap<Hash, Duration>,
    /// The payloads whose upload has ended more than once.
    reuploaded_payloads: BTreeSet<Hash>,
    /// Every record that any node has sent or tried to store.
    ledger: Ledger,
    /// The payload hash and revision behind each contribution id.
    revisions: HashMap<Hash, (Hash, u32)>,
    /// When a fault last began, changed or ended.
    last_disturbance: Option<Duration>,
    reachability: Reachability,
    /// By node, when its last pause, slow disk or slow merges end.
    slowdown_ends: BTreeMap<usize, Duration>,
    pub bindings: bindings::BindingState,
    durability: Durability,
    deletions: Deletions,
    rights: Rights,
    slot_writes: SlotWrites,
    whole_writes: WholeWrites,
    writes: Writes,
    pub versions: Versions,
    /// By fleet id, when its fleet was founded out of reach of every other.
    founding_times: BTreeMap<Hash, Duration>,
    /// By node id, the founding time of the new fleet whose first write knew that node.
    founder_times: BTreeMap<Hash, Duration>,
    /// By the id of a fleet's first record, the node ids of all disks at the time of its commit.
    founding_node_ids: BTreeMap<Hash, BTreeSet<Hash>>,
    /// The ids of the fleets that have committed a write after the loss of all their founding disks.
    replaced_fleet_ids: BTreeSet<Hash>,
    /// While fuzzing, every message sent. Forged messages void every check but `NoStall`.
    pub captured_messages: Option<Vec<Message>>,
}

/// What the oracle has seen of one process.
#[derive(Default)]
pub(crate) struct Observation {
    /// The records that the process has read at its start or stored since.
    pub ledger: Ledger,
    /// Those records, and the ones that it has tried to store.
    pub received_records: Vec<Record>,
    /// The end of the last pause or fault of this node.
    last_impairment: Duration,
    /// Like `last_impairment`, without slow disks.
    last_failure: Duration,
    catch_up_time: Option<Duration>,
    /// The contributions that were live at the catch-up, or when their pool was created or restored.
    initial_tags: Vec<Tag>,
    /// The nodes that the process had a link to before its catch-up.
    contacts: Vec<Contact>,
    /// Since when each pool's served set differs from the ready set in a contribution id, given the
    /// weight that it serves. A publication that changes this weight has ended the earlier difference.
    differences: BTreeMap<(Hash, Hash, Option<u32>), Duration>,
    /// Since when each pool has been served with a contribution id whose retraction is stored.
    served_retractions: BTreeMap<(Hash, Hash), Duration>,
    /// The latest loss of each blob that the process has lacked at its catch-up or lost since.
    losses: BTreeMap<Hash, Loss>,
    /// By blob hash and pool id, the loss that a pool waits on if another pool's start has replaced it
    /// in `losses`.
    earlier_losses: BTreeMap<Hash, BTreeMap<Hash, Loss>>,
    /// The blobs of which a read or an fsync has failed while the process held them.
    unreadable_blobs: BTreeSet<Hash>,
    /// The blob hash and the index of each chunk that a scan has not found valid in those blobs.
    damaged_chunks: BTreeSet<(Hash, u32)>,
    /// By payload hash, when the process last verified a copy that it had fetched.
    arrival_times: BTreeMap<Hash, Duration>,
    /// The blobs that a `Prepare` has asked the process to hold.
    leased_blobs: BTreeSet<Hash>,
    /// By file id, the files that the disk has yet to create.
    pub requested_files: BTreeMap<u64, StoredBlob>,
    /// By pool id, the payloads that its last merge was allowed to omit.
    omitted_payloads: BTreeMap<Hash, Vec<Hash>>,
    /// By write id, when each write to a slot of an existing pool was stored, after the catch-up.
    slot_arrivals: BTreeMap<Hash, Loss>,
    waits: Waits,
    /// By pool id, the time of the catch-up, or of the pool's creation or restore if that was later.
    pool_start_times: BTreeMap<Hash, Duration>,
    outpacing: BTreeMap<Hash, Outpacing>,
    /// By pool id, what its last job and its last version show of its slots.
    merged_slots: BTreeMap<Hash, SlotHistories>,
    published_slots: BTreeMap<Hash, SlotHistories>,
    /// By pool id and name hash, the last version to which each channel has resolved.
    served_channels: BTreeMap<(Hash, Hash), ChannelVersion>,
    /// The last sequence number that each channel's readers could get, also before a deletion.
    channel_sequences: BTreeMap<(Hash, Hash), u64>,
    /// By id, the records that the process has received and failed to store.
    unstored_records: BTreeMap<Hash, Record>,
    /// The new records that the disk has not answered, with the time at which it got each.
    queued_records: BTreeMap<Hash, (Duration, Record)>,
    /// By id, when the disk got each record that it has not answered, including those that it had stored before.
    queue_times: BTreeMap<Hash, Duration>,
    /// The retractions that were in `queued_records` while one of those was late, until they are stored.
    late_retractions: BTreeMap<Hash, Record>,
    /// The ids of the records that were late while no merge could reflect them, until they are stored.
    blocking_ids: BTreeSet<Hash>,
    /// Whether the disk was full for a record, and not all of those records have been stored since.
    lacks_record_space: bool,
    /// The ids of the files that the process has created and not yet found complete.
    unverified_files: BTreeSet<u64>,
    /// The output file of each running rebase, and whether its payload has been deleted since it started.
    rebase_outputs: Vec<(BlobFile, bool)>,
    /// By file id, when the process evicted a file, which the disk may not have deleted yet.
    evicted_files: BTreeMap<u64, Duration>,
    /// When the driver last reported a lack of disk space, and whether that was for a manifest.
    space_request: Option<(Duration, bool)>,
    /// Since when each held link has been retracted, while no write has run on the process.
    retracted_links: BTreeMap<Hash, Duration>,
    /// When the size of the node's region last permitted each count of links above the fixed limit.
    extra_link_limits: BTreeMap<usize, Duration>,
    /// The refreshes and queries that have not been answered.
    requests: BTreeSet<RequestId>,
}

impl Oracle {
    fn get_tag(&self, pool_id: Hash, contribution_id: &Hash) -> Option<Tag> {
        let &(payload_hash, revision) = self.revisions.get(contribution_id)?;
        Some(Tag { pool_id, payload_hash, revision })
    }
}

impl World {
    pub fn observe_start(&self, records: &[Record]) -> Observation {
        let mut observation = Observation {
            last_impairment: self.now,
            last_failure: self.now,
            ..Observation::default()
        };
        observation.received_records = records.to_vec();
        for record in records {
            observation.ledger.apply_record(record);
        }
        let Observation { waits, ledger, .. } = &mut observation;
        waits.record_records(&self.oracle.whole_writes, ledger, records, self.now);
        observation
    }

    pub fn observe_stop(&mut self, node: usize) {
        self.observe_disturbance();
        self.check_replica(node);
        for attempt in self.oracle.writes.abandon_writes(node) {
            self.retry_attempt(attempt);
        }
    }

    pub fn observe_disturbance(&mut self) {
        self.observe_outage();
        self.observe_local_fault();
    }

    /// Notes a step of a fault that affects only a disk or merges, or ends an outage.
    pub fn observe_local_fault(&mut self) {
        self.oracle.last_disturbance = Some(self.now);
        self.observe_quorums();
    }

    pub fn observe_impairment(&mut self, node: usize) {
        let now = self.now;
        if let Some(process) = self.get_process(node) {
            (process.observation.last_impairment, process.observation.last_failure) = (now, now);
        }
    }

    pub fn observe_condition_end(&mut self, node: usize, condition: Condition) {
        let now = self.now;
        if condition.is_failure() {
            self.observe_impairment(node);
        } else if let Some(process) = self.get_process(node) {
            process.observation.last_impairment = now;
        }
    }

    pub fn observe_event(&mut self, node: usize, event: &Event) {
        self.observe_loss(node, event);
        self.observe_late_retractions(node);
        self.observe_answer_arrival(event);
        if let Event::RecordsStored(records) = event {
            records.iter().for_each(|record| self.observe_stored_record(node, record));
        }
        self.observe_outpacing(node, event);
        let now = self.now;
        let Some(Process { core, observation, .. }) = self.hosts[node].process.as_deref_mut()
        else {
            return;
        };
        if let Event::FileChecked { file, is_valid: true }
        | Event::FileDecoded { file, result: Ok(()) } = event
        {
            observation.arrival_times.insert(core.resolve_file(*file).get_payload_id().0, now);
        }
        match event {
            Event::RecordsStored(records) => {
                let Observation { waits, ledger, .. } = observation;
                waits.record_records(&self.oracle.whole_writes, ledger, records, now)
            }
            Event::RecordsNotStored(records) | Event::NoSpaceForRecords(records) => {
                observation.record_storage_failure(records);
                observation.lacks_record_space |= matches!(event, Event::NoSpaceForRecords(_));
            }
            Event::FileCreated(file) => _ = observation.unverified_files.insert(file.file_id),
            Event::FileChecked { file, is_valid: true } => {
                _ = observation.unverified_files.remove(&file.file_id)
            }
            Event::FileScanned { file, valid_chunks: Some(chunks), .. }
                if chunks.len() == u64::from(count_chunks(file.blob.size)) =>
            {
                observation.unverified_files.remove(&file.file_id);
            }
            Event::SpaceNeeded { is_for_manifest, .. } => {
                observation.space_request = Some((now, *is_for_manifest))
            }
            // The headroom is at most a quarter of the disk.
            Event::DiskMeasured(usage) if usage.free_size < usage.total_size / 4 => {
                observation.space_request = Some((now, false))
            }
            Event::Message { message: Message::Prepare { blobs, .. }, .. } => {
                observation.leased_blobs.extend(blobs.iter().map(|leased| leased.blob.hash))
            }
            _ => {}
        }
    }

    fn observe_stored_record(&mut self, node: usize, record: &Record) {
        let Some(Process { observation, .. }) = self.get_process(node) else { return };
        observation.unstored_records.remove(record.get_id());
        observation.queued_records.remove(record.get_id());
        observation.queue_times.remove(record.get_id());
        observation.late_retractions.remove(record.get_id());
        observation.blocking_ids.remove(record.get_id());
        observation.lacks_record_space &= !observation.unstored_records.is_empty();
        let list_pool_ids =
            |ledger: &Ledger| BTreeSet::from_iter(ledger.iter_pools().map(|it| it.0));
        let old_pool_ids = list_pool_ids(&observation.ledger);
        if !observation.ledger.apply_record(record) || observation.catch_up_time.is_none() {
            return;
        }
        let pool_ids = list_pool_ids(&observation.ledger);
        if let Some(Operation::WriteSlots(part)) = record.decode_operation()
            && pool_ids.contains(&part.pool_id)
        {
            self.record_slot_arrivals(node, &part);
            self.remove_undone_differences(node, part.pool_id);
        }
        for pool_id in old_pool_ids.difference(&pool_ids) {
            self.observe_last_channel_moves(node, *pool_id);
        }
        pool_ids.difference(&old_pool_ids).for_each(|id| self.observe_pool_start(node, *id));
    }

    /// A restored pool starts like a new one, except that no channel goes back.
    pub fn observe_pool_removal(&mut self, node: usize, pool_id: Hash) {
        if let Some(Process { observation, .. }) = self.get_process(node) {
            observation.published_slots.remove(&pool_id);
            observation.outpacing.remove(&pool_id);
            observation.served_channels.retain(|(other_id, _), _| *other_id != pool_id);
        }
    }

    pub fn observe_message(&mut self, node: usize, message: &Message) {
        if let Some(messages) = &mut self.oracle.captured_messages {
            messages.push(message.clone());
        }
        self.observe_pause(node, message);
        if let Message::Commit { records, .. } = message {
            self.observe_founding(node, records);
            self.observe_founding_disks(node, records);
        }
        if let Message::Records(records) | Message::Commit { records, .. } = message {
            self.observe_records(node, records);
        }
    }

    pub fn observe_records(&mut self, node: usize, records: &[Record]) {
        // A restriction only accompanies a write, so a violation by that write is reported first.
        let (restrictions, others): (Vec<_>, Vec<_>) =
            (records.iter()).filter(|record| !self.oracle.ledger.has_record(record)).partition(
                |it| matches!(it.decode_operation(), Some(Operation::RestrictActivation { .. })),
            );
        for record in others.into_iter().chain(restrictions) {
            if self.oracle.ledger.apply_record(record) {
                if let Some(add) = record.decode_operation().and_then(Operation::into_add) {
                    let contribution_id = derive_contribution_id(&add.payload.hash, add.revision);
                    self.oracle.revisions.insert(contribution_id, (add.payload.hash, add.revision));
                }
                self.attribute_record(node, record);
            }
        }
    }

    /// Declares records that exist before the run starts.
    pub fn observe_history(&mut self, records: &[Record]) {
        for record in records {
            self.oracle.ledger.apply_record(record);
        }
    }

    pub fn observe_request_start(&mut self, node: usize, request_id: RequestId) {
        self.get_process(node).map(|process| process.observation.requests.insert(request_id));
    }

    pub fn observe_request_end(&mut self, node: usize, request_id: RequestId) {
        self.get_process(node).map(|process| process.observation.requests.remove(&request_id));
    }

    /// Without faults, a query to every node has every node's row.
    pub fn check_query_result(&mut self, node: usize, request_id: RequestId, result: &QueryResult) {
        self.observe_request_end(node, request_id);
        let hosts = self.hosts.iter().filter(|host| !host.is_destroyed);
        let node_ids = BTreeSet::from_iter(hosts.map(|host| host.disk.node_id));
        let is_complete = result.rows.len() == node_ids.len() && !result.is_partial;
        if !is_complete && self.is_fault_free_since(self.now.saturating_sub(MAX_QUERY_TIMEOUT)) {
            let message =
                format!("node{node} got {} rows for query {request_id}", result.rows.len());
            self.report_violation(Check::Availability, message);
        }
    }

    /// Returns whether the fleet had formed by `time`, or recovered from its last fault.
    fn is_fault_free_since(&self, time: Duration) -> bool {
        let Some(last_disturbance) = self.oracle.last_disturbance else {
            return time >= WARM_UP_TIME;
        };
        let recovery_start = time.saturating_sub(versions::RECOVERY_TIME);
        let mut nodes = self.list_nodes().filter(|node| !self.hosts[*node].is_destroyed);
        last_disturbance < recovery_start
            && self.is_network_healthy()
            && !self.faults.is_withholding_chunks()
            && nodes.all(|node| self.is_healthy_since(node, recovery_start))
    }

    /// Runs the checks that depend on time.
    pub fn check_progress(&mut self) {
        self.observe_reachability();
        self.check_pending_writes();
        for node in self.list_nodes() {
            self.check_publisher(node);
            self.check_retraction_delay(node);
            self.check_unstored_retractions(node);
            self.check_useless_merges(node);
            self.check_shared_merges(node);
            self.check_pending_count(node);
            self.check_channels(node);
            self.check_ready_node(node);
            self.check_false_alarm(node);
            self.check_chains(node);
            self.check_link_count(node);
        }
    }

    /// Returns whether no fault other than a wrong clock is active on the node.
    fn is_node_healthy(&self, node: usize) -> bool {
        let host = &self.hosts[node];
        host.process.as_ref().is_some_and(|process| process.paused_tasks.is_none())
            && host.disk.capacity == u64::MAX
            && self.faults.get_condition(node) == Default::default()
    }

    /// Returns whether every message and chunk arrives in order.
    fn is_network_healthy(&self) -> bool {
        self.network.partitions.is_empty()
            && self.faults.uninformed_node.is_none()
            && self.faults.loss_probability + self.faults.reordering_probability == 0.0
    }
}
