//! The parameters of a run.

use std::{ops::Range, time::Duration};

use mergemesh_protocol::{REPLICA_COUNT, RetentionConfig};
use mergemesh_types::{CHUNK_SIZE, Hash, create_ephemeral_node_id};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};

use crate::Fault;

/// Longer than every timeout of a write.
pub(crate) const LONG_MERGE_TIME: Duration = Duration::from_secs(40);

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub node_count: usize,
    pub region_count: usize,
    /// Whether four regions have 40%, 30%, 20% and 10% of the nodes, instead of equal shares.
    pub has_uneven_regions: bool,
    /// The first `seed_count` nodes are every node's `--seed`.
    pub seed_count: usize,
    /// See [`Self::count_persistent_nodes`].
    pub ephemeral_share: f64,

    /// Each node's upload and download rates are drawn from this range, in bytes per second.
    pub link_rates: Range<f64>,
    /// Concurrent flows share a link in turns of this many bytes.
    pub segment_size: u64,
    /// Whether messages pass through `Message::decode`. Without it, nodes share their allocations.
    pub is_decoding: bool,

    /// The typical duration of an fsync.
    pub sync_time: Duration,
    /// The probability that a disk operation takes 100 times as long.
    pub disk_stall_probability: f64,
    pub merge_time: Duration,
    /// Whether a merge reads only the payloads that its previous result lacks.
    pub is_merge_incremental: bool,
    /// Without it, every merge is local.
    pub sharing: Option<Sharing>,
    pub snapshot_delay: Duration,
    pub scrub_interval: Duration,
    pub retention: RetentionConfig,

    /// Records of a deleted pool that the first three nodes start with.
    pub history_size: usize,
    /// How long clients write and faults occur.
    pub duration: Duration,
    pub mean_write_gap: Duration,
    /// The share of the requests that concern slots or channels.
    pub slot_request_share: f64,
    /// The share of the requests that are policies, team-wide writes and forks.
    pub governance_request_share: f64,
    /// Whether some promotions require a score, which clients write meanwhile.
    pub has_annotations: bool,
    pub max_payload_size: u64,
    /// The probability that an upload is slow, and again that it is aborted or out of order.
    pub odd_upload_probability: f64,
    /// The share of the uploads that are encoded, as adapters and checkpoints are.
    pub encoded_upload_share: f64,
    /// The share of the pushes that are chained to an earlier payload of their team, if the node allows it.
    pub chained_upload_share: f64,
    /// Whether one node computes wrong thresholds in each decoding.
    pub has_faulty_verifier: bool,
    /// Whether node 0 takes every retraction and delays none, like a node of the previous release. It gets no
    /// pause from its peers, and merges too fast to need one itself.
    pub has_unpaused_retractions: bool,
    pub faults: Vec<Fault>,
    pub mean_fault_gap: Duration,
    /// Whether the nodes start with the previous release, and are upgraded during the workload.
    pub has_upgrade: bool,
    /// Whether the nodes start at once, regions are partitioned, and 5% of the nodes are killed.
    pub is_scale_test: bool,
    pub defect: Option<Defect>,
}

/// The sizes and the costs of shared merges. A time is that of the whole model, on all cores of a
/// node. Computing the model without sums takes [`Scenario::merge_time`].
#[derive(Clone, Copy, Debug)]
pub struct Sharing {
    pub model_size: u64,
    /// The size of all patches from one version to the next.
    pub patch_size: u64,
    /// Of a replacement, with sums.
    pub warm_time: Duration,
    /// Of applying all patches.
    pub apply_time: Duration,
    /// Of verifying a received payload.
    pub verification_time: Duration,
    /// The probability that a node merges a job locally. It still answers its peers.
    pub local_probability: f64,
    /// Whether a cell agrees on its sets. Only a measurement of their gain disables that.
    pub has_cuts: bool,
}

impl Sharing {
    /// It has a generator of its own, so that it shifts no other draw of the seed.
    pub fn generate_from_seed(seed: u64, merge_time: Duration) -> Self {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(32));
        let model_size = choose_option(rng, &[1, 3, 8, 8, 20, 64]) * CHUNK_SIZE as u64;
        Self {
            model_size,
            patch_size: model_size / 64,
            warm_time: merge_time / 7,
            apply_time: merge_time / 20,
            verification_time: Duration::ZERO,
            local_probability: choose_option(rng, &[0.0, 0.0, 0.3]),
            has_cuts: true,
        }
    }
}

/// A deliberate bug in the simulated driver, to show that the oracle can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Defect {
    SkipFileSync,
    SkipRecordSync,
    /// Reports a file as verified after dropping the write of a chunk.
    SkipVerification,
    /// Reports an encoded file as decoded without matching its payload's hash.
    SkipDecoding,
    /// Every node computes the same wrong thresholds.
    WrongSummaries,
    /// Reports the file of a rebase as durable without an fsync.
    SkipRebaseSync,
    /// Fails every rebase, so that a retracted link stays.
    FailRebases,
    /// Hides a broadcast retraction from the state machine.
    DropTombstone,
    SkipDeletion,
    /// Deletes another file along with each unneeded one.
    DeleteWrongFile,
    /// Gives a cloned directory's node a different id on the wire.
    DisguiseClone,
    /// Starts the ephemeral nodes as persistent ones.
    DisguiseEphemeralNodes,
    /// Stops publishing after a process's first few versions.
    StopPublishing,
    /// Makes the model hash depend on the node.
    NondeterministicMerge,
    /// Leaves a published payload in the pack's memory only.
    SkipPackWrite,
    /// Leaves an upload's key in the trailer of a verified file.
    SkipLabel,
    /// Reports a truncated file as intact at a start.
    SkipStartCheck,
    IgnoreCancellation,
    IgnoreWithdrawal,
    /// Withdraws a version at a cancellation 3 s after its retraction, however long a merge takes.
    WithdrawEarly,
    /// Publishes no version of a pool that has been withdrawn.
    StayWithdrawn,
    /// Withdraws a version with a retracted contribution if the disk is 1 s late with any record.
    WithdrawForLateRecord,
    /// Sends no `RetractionPause`.
    DropRetractionPause,
    /// Does not tell the state machine that records found the disk full.
    HideFullDisk,
    /// Gives the state machine a retention period of 0.
    EvictAtOnce,
    /// Gives the state machine a retention period and a size without limit.
    NeverEvict,
    /// Replaces the revision of a pool's deletion with the one that its entry node has.
    RebindDeletion,
    /// Lets every team act as an admin.
    GrantAdminRights,
    /// Refuses every write after the run's first fault.
    RefuseAfterFault,
    /// Answers `disk_full` while the disk of any other node is full.
    RefuseForFullPeer,
    /// Answers an activation with an error that the records contradict.
    ReturnFalseSlotError,
    /// Refuses a team's push for a removal that no ancestor has.
    ReturnFalseAncestorError,
    /// Sends a team's activation as a deactivation.
    DeactivateOnActivation,
    /// Records no slots for a version.
    OmitVersionSlots,
    /// Restores a pool without the replaced payloads of its pinned versions.
    OmitPinnedIds,
    /// Exempts plain pushes from the pool's policy.
    IgnorePolicy,
    /// Lets every team deactivate all contributions of another.
    GrantTeamRights,
    /// An admin's retraction of a team retracts a contribution that another team also owns.
    RetractSharedContribution,
    /// An admin's deactivation of a team empties another owner's slot.
    DeselectOtherOwner,
    /// Leaves one contribution out of a fork.
    DropForkEntry,
    /// Merges a served contribution beside its successor.
    KeepReplaced,
    /// Leaves a replaced contribution out before its successor is held.
    DropReplacedEarly,
    /// Leaves a replaced contribution out once its successor is unavailable.
    EmptyUnavailableSlot,
    /// Leaves a replaced contribution out once it is deactivated, before its successor is held.
    DropKeptEarly,
    MergeStaged,
    /// Merges a slot's previous contribution again after its successor was published.
    RestorePredecessor,
    /// Keeps a retracted contribution in the set while a slot selects it.
    ReviveRetracted,
    /// Leaves one slot of a rollback unchanged.
    SplitRollback,
    /// Merges the winners once those of the rollbacks are held, without the earlier writes.
    SkipEarlierWrites,
    /// Removes the prerequisites from the retractions that a write commits.
    OmitPrerequisites,
    /// Publishes nothing while a rollback waits for a payload.
    BlockOnRollback,
    /// Sends a rollback as an activation, which a concurrent push does not beat.
    RollBackByActivation,
    /// Removes the head that the client has read from a push to a slot.
    DropSlotHead,
    /// Lets every team deactivate any contribution.
    GrantSlotRights,
    /// Deletes the payload of a push that has lost against a concurrent one.
    EvictLoser,
    /// Deletes a replaced payload as soon as its replacement is stored.
    EvictReplacedInUse,
    /// Deletes a replaced payload while its successor is missing.
    EvictBeforeSuccessor,
    /// Gives the state machine a retention period of 0 for replaced payloads.
    EvictReplacedAtOnce,
    NeverEvictReplaced,
    /// Reads a deleted pool's manifest as if it had all contributions, so that no replaced payload expires.
    PinAllOfDeletedPool,
    /// Evicts retained payloads for the files of offers and reads too.
    EvictForAnyFile,
    /// Resolves a channel to its newest version before the node holds it.
    ServeChannelEarly,
    /// Resolves a channel to no version until the node holds the newest.
    UnpinChannelFirst,
    /// Removes the head that the client has read from a promotion.
    DropChannelHead,
    /// Leases no files for the promotion of a version that is pinned already.
    SkipChannelFiles,
    /// Hides a promoted version's contributions from the state machine.
    PromoteRetracted,
    /// Makes all stripe hashes equal, so that any two members confirm each other.
    ConfirmAnyStripeHash,
    /// Lets no timeout of a shared merge expire.
    FreezeSharedMergeClock,
    /// Keeps the requests of closed sessions in an owner's queue.
    KeepClosedSessions,
}

/// A mix has both kinds of stop by a signal, or neither.
fn draw_faults(rng: &mut Xoshiro256PlusPlus, probability: f64) -> Vec<Fault> {
    let candidates = Fault::list_all().filter(|fault| *fault != Fault::Termination);
    let mut faults = Vec::from_iter(candidates.filter(|_| rng.random_bool(probability)));
    faults.extend(faults.contains(&Fault::Kill).then_some(Fault::Termination));
    faults
}

impl Scenario {
    /// Generates a cluster, a workload and a fault mix. Most mixes are a small subset of the faults,
    /// since a fault that is always present hides the bugs that need its absence.
    pub fn generate_from_seed(seed: u64) -> Self {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let node_count = match rng.random_range(0..100) {
            0..45 => rng.random_range(3..=5),
            45..80 => rng.random_range(6..=10),
            80..98 => rng.random_range(11..=20),
            _ => rng.random_range(21..=50),
        };
        let fault_probability =
            choose_option(rng, &[0.0, 0.1, 0.1, 0.2, 0.2, 0.2, 0.4, 0.4, 0.7, 1.0]);
        let min_rate = choose_option(rng, &[10e6, 35e6, 125e6]);
        let merge_time = if rng.random_bool(0.02) {
            LONG_MERGE_TIME
        } else {
            Duration::from_millis(choose_option(rng, &[2, 30, 300, 1500]))
        };
        let deleted_pool_period =
            Duration::from_secs(choose_option(rng, &[5, 30, 604_800, 604_800]));
        let replaced_period = Duration::from_secs(choose_option(rng, &[0, 3, 20, 86_400]));
        Self {
            seed,
            node_count,
            region_count: rng.random_range(1..=node_count.min(4)),
            has_uneven_regions: false,
            seed_count: rng.random_range(1..=3),
            ephemeral_share: match seed % 11 {
                9 => 0.4,
                10 => 0.8,
                _ => 0.0,
            },
            link_rates: min_rate..min_rate * choose_option(rng, &[1.1, 4.0, 30.0]),
            segment_size: 256 << 10,
            is_decoding: true,
            sync_time: Duration::from_millis(choose_option(rng, &[1, 5, 20])),
            disk_stall_probability: choose_option(rng, &[0.0, 0.002, 0.02]),
            merge_time,
            is_merge_incremental: rng.random(),
            sharing: (seed % 5 < 2).then(|| Sharing::generate_from_seed(seed, merge_time)),
            snapshot_delay: Duration::from_secs(choose_option(rng, &[0, 0, 1, 10])),
            scrub_interval: Duration::from_secs(choose_option(rng, &[10, 40, 3600])),
            history_size: choose_option(rng, &[0, 0, 0, 0, 0, 0, 0, 100, 100, 3000]),
            duration: Duration::from_secs(choose_option(rng, &[20, 60, 60, 150])),
            mean_write_gap: Duration::from_millis(choose_option(rng, &[300, 1200, 1200, 4000])),
            slot_request_share: choose_option(rng, &[0.0, 0.2, 0.5, 0.8]),
            governance_request_share: [0.0, 0.05, 0.2][(seed % 3) as usize],
            has_annotations: true,
            max_payload_size: choose_option(rng, &[1_000, 600_000, 3_000_000, 20_000_000]),
            odd_upload_probability: choose_option(rng, &[0.0, 0.03, 0.2]),
            faults: draw_faults(rng, fault_probability),
            mean_fault_gap: Duration::from_millis(choose_option(rng, &[1000, 4000, 4000, 15_000])),
            retention: RetentionConfig {
                deleted_pool_period,
                replaced_period: replaced_period.min(deleted_pool_period),
                max_size: choose_option(rng, &[2_000_000, u64::MAX, u64::MAX]),
            },
            encoded_upload_share: choose_option(rng, &[0.0, 0.5, 0.9]),
            has_faulty_verifier: seed % 5 == 4,
            has_unpaused_retractions: false,
            chained_upload_share: [0.0, 0.4, 0.0, 0.95][(seed % 4) as usize],
            has_upgrade: seed % 7 == 6,
            is_scale_test: false,
            defect: None,
        }
    }

    /// The nodes from this index on are ephemeral. They need a fleet that its first write finalizes.
    pub fn count_persistent_nodes(&self) -> usize {
        let is_finalized = self.history_size == 0 && !self.has_upgrade;
        let share = if is_finalized { self.ephemeral_share } else { 0.0 };
        let ephemeral_count = (self.node_count as f64 * share) as usize;
        (self.node_count - ephemeral_count).max(REPLICA_COUNT).min(self.node_count)
    }

    pub(crate) fn create_node_id(&self, node: usize, random_id: Hash) -> Hash {
        let is_disguised = self.defect == Some(Defect::DisguiseEphemeralNodes);
        match node < self.count_persistent_nodes() || is_disguised {
            true => random_id,
            false => create_ephemeral_node_id(random_id),
        }
    }

    pub fn with_ephemeral_nodes(self) -> Self {
        let ephemeral_share = [0.4, 0.8][(self.seed % 2) as usize];
        Self { ephemeral_share, history_size: 0, has_upgrade: false, ..self }
    }

    /// Chains most pushes, with payloads that are large enough for that, and many replacements.
    /// In half of the seeds, they are also large enough for a binding.
    pub fn with_chains(self) -> Self {
        let size = self.max_payload_size;
        Self {
            chained_upload_share: 0.95,
            max_payload_size: if size < 600_000 { 20_000_000 } else { size },
            slot_request_share: self.slot_request_share.max(0.5),
            mean_write_gap: self.mean_write_gap.min(Duration::from_millis(1200)),
            ..self
        }
    }

    /// Returns a fleet in four regions that joins through one seed, under 50 writes a minute.
    pub fn create_scale_test(seed: u64, node_count: usize) -> Self {
        Self {
            seed,
            node_count,
            region_count: node_count.min(4),
            has_uneven_regions: false,
            seed_count: 1,
            ephemeral_share: 0.0,
            link_rates: 35e6..120e6,
            segment_size: 256 << 10,
            is_decoding: node_count <= 200,
            sync_time: Duration::from_millis(5),
            disk_stall_probability: 0.002,
            merge_time: Duration::from_millis(100),
            is_merge_incremental: true,
            sharing: None,
            snapshot_delay: Duration::from_secs(1),
            scrub_interval: Duration::from_secs(3600),
            history_size: 0,
            duration: Duration::from_secs(120),
            mean_write_gap: Duration::from_millis(1200),
            slot_request_share: 0.0,
            governance_request_share: 0.0,
            has_annotations: false,
            max_payload_size: 1_000_000,
            odd_upload_probability: 0.0,
            encoded_upload_share: 0.0,
            chained_upload_share: 0.0,
            has_faulty_verifier: false,
            has_unpaused_retractions: false,
            faults: Vec::new(),
            mean_fault_gap: Duration::from_secs(10),
            retention: RetentionConfig::default(),
            has_upgrade: false,
            is_scale_test: true,
            defect: None,
        }
    }
}

fn choose_option<T: Copy>(rng: &mut Xoshiro256PlusPlus, options: &[T]) -> T {
    *options.choose(rng).expect("options is not empty")
}
