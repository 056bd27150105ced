//! Fault injection.
//!
//! A fault that destroys data is skipped if it would take the last intact copy of a write, since
//! nothing is promised after that. Only [`Fault::LostBlob`] takes every copy, of one blob.

mod disk;
mod network;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use clap::ValueEnum;
use mergemesh_protocol::REPLICA_COUNT;
use mergemesh_types::Hash;
use rand::{RngExt, seq::IndexedRandom};

pub(crate) use self::disk::UNKNOWN_RECORD_KIND;
use crate::{
    driver::{Crash, CrashPoint},
    world::World,
};

const MAX_CLOCK_ERROR_MS: f64 = 30.0 * 24.0 * 3600e3;
/// A fleet that can start by itself has done so by then.
const OPERATOR_DELAY: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Fault {
    MessageLoss,
    MessageDuplication,
    MessageReordering,
    LinkReset,
    RegionPartition,
    RandomPartition,
    OneWayPartition,
    FlappingPartition,
    /// Lasts longer than every timeout, and extends the run.
    LongPartition,
    WithheldPayload,
    /// A node gets records only as a replica, so it has just what each write carries.
    WithheldRecords,
    /// A node gets no chunk of half of the blobs, so its slots and channels wait.
    WithheldChunks,
    ClockJump,
    Pause,
    Kill,
    PowerLoss,
    CrashBetweenEffects,
    RestartOfAllNodes,
    PermanentLoss,
    WipedDisk,
    OldDisk,
    ClonedDirectory,
    FullDisk,
    /// The disk is so full that records, or also removals, or models find no space.
    ExhaustedReserve,
    SlowDisk,
    SyncErrors,
    IoErrors,
    CorruptChunk,
    /// One chunk flips in every copy of a blob.
    LostBlob,
    /// A node is killed, and some of its files are emptied before it starts again.
    TruncatedFiles,
    CorruptRecord,
    CorruptModel,
    /// A node restarts with a record that a newer release has written for a pool.
    UnknownRecord,
    SlowMerges,
    FailingMerges,
    /// A node's models are wrong until it rebuilds.
    CorruptMergeCache,
    /// A node's models are wrong for the rest of the run.
    MiscomputingNode,
    /// All replicas lose power right after an acknowledgement.
    PowerLossAfterAck,
    /// Two replicas, or all nodes but one replica, lose their disks right after an acknowledgement.
    DiskLossAfterAck,
    /// One node, some or all get SIGTERM, hand their data over and announce their shutdown.
    Termination,
}

impl Fault {
    pub fn list_all() -> impl Iterator<Item = Self> {
        Self::value_variants().iter().copied()
    }

    /// Returns whether the fault leaves every process and link running.
    fn is_local(self) -> bool {
        use Fault::*;
        matches!(
            self,
            FullDisk
                | ExhaustedReserve
                | SlowDisk
                | SyncErrors
                | IoErrors
                | CorruptChunk
                | LostBlob
                | SlowMerges
                | FailingMerges
                | ClockJump
                | CorruptRecord
                | CorruptModel
                | CorruptMergeCache
                | MiscomputingNode
        )
    }
}

/// The faults that are active.
#[derive(Default)]
pub(crate) struct Faults {
    pub has_ended: bool,
    /// The run's faults and writes continue at least until this time.
    pub end_time: Duration,
    pub loss_probability: f64,
    pub duplication_probability: f64,
    pub reordering_probability: f64,
    pub withheld_blob: Option<Hash>,
    pub uninformed_node: Option<usize>,
    pub starved_node: Option<usize>,
    /// The one node that has computed wrong models, and whether it always will.
    pub wrong_node: Option<usize>,
    pub is_wrong_forever: bool,
    conditions: BTreeMap<usize, Condition>,
    after_ack: Option<Fault>,
    /// It begins at the next owner that reports a stripe to a peer.
    after_stripe: Option<Fault>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Condition {
    pub disk_delay: Duration,
    pub scan_delay: Duration,
    pub decoding_delay: Duration,
    pub merge_delay: Duration,
    pub sync_error_probability: f64,
    pub io_error_probability: f64,
    pub merge_error_probability: f64,
    pub lacks_record_space: bool,
    /// Whether even the records that free space do not fit.
    pub lacks_removal_space: bool,
    pub lacks_model_space: bool,
}

impl Condition {
    /// Returns whether the node has another fault than a slow disk.
    pub fn is_failure(self) -> bool {
        Self { disk_delay: Duration::ZERO, ..self } != Self::default()
    }
}

impl Faults {
    pub fn is_withholding_chunks(&self) -> bool {
        self.withheld_blob.is_some() || self.starved_node.is_some()
    }

    #[cfg(test)]
    pub fn edit_condition(&mut self, node: usize) -> &mut Condition {
        self.conditions.entry(node).or_default()
    }

    pub fn get_condition(&self, node: usize) -> Condition {
        self.conditions.get(&node).copied().unwrap_or_default()
    }
}

impl World {
    pub fn schedule_fault(&mut self) {
        let gap = self.draw_gap(self.scenario.mean_fault_gap);
        self.schedule_task(gap, |world| {
            let fault = world.scenario.faults.choose(&mut world.rng).copied();
            if let Some(fault) = fault.filter(|_| !world.faults.has_ended) {
                if world.scenario.sharing.is_some() && world.draw_bool(0.5) {
                    world.faults.after_stripe = Some(fault);
                } else {
                    let node = world.draw_node();
                    world.inject_fault(fault, node);
                }
                world.schedule_fault();
            }
        });
    }

    /// Repairs the network and the hardware, and starts every node that was not destroyed.
    pub fn end_faults(&mut self) {
        self.write_trace(None, format_args!("faults end"));
        let Faults { wrong_node, is_wrong_forever, .. } = self.faults;
        self.faults = Faults { has_ended: true, wrong_node, is_wrong_forever, ..Faults::default() };
        self.network.partitions.clear();
        self.observe_disturbance();
        for node in self.list_nodes() {
            self.hosts[node].disk.capacity = u64::MAX;
            self.get_process(node).map(|process| process.crash_point.take());
            if self.get_process(node).is_some_and(|process| process.core.is_stopping()) {
                self.stop_process(node, false);
            }
            self.resume_process(node);
            self.start_process(node);
        }
        self.schedule_task(OPERATOR_DELAY, Self::declare_start_of_shrunken_fleet);
    }

    /// Schedules a later step of a fault, unless all faults have ended by then.
    fn schedule_step(&mut self, delay: Duration, step: impl FnOnce(&mut Self) + 'static) {
        self.schedule_task(delay, |world| {
            if !world.faults.has_ended {
                world.observe_local_fault();
                step(world);
                // A crash may end a quorum that the step has restored before the next sample.
                world.observe_local_fault();
            }
        });
    }

    fn count_fault(&mut self, fault: Fault, node: usize, duration: Duration) {
        self.write_trace(None, format_args!("fault {fault:?}, node{node}, {duration:?}"));
        *self.report.fault_counts.entry(fault).or_default() += 1;
        if fault.is_local() {
            self.observe_local_fault();
        } else {
            self.observe_disturbance();
        }
    }

    pub fn inject_fault_at_owner(&mut self, node: usize) {
        let Some(fault) = self.faults.after_stripe.take() else { return };
        *self.report.sharing.owner_fault_counts.entry(fault).or_default() += 1;
        let delay = self.draw_duration(0.0001..0.1);
        self.schedule_step(delay, move |world| world.inject_fault(fault, node));
    }

    fn inject_fault(&mut self, fault: Fault, node: usize) {
        let duration = self.draw_duration(0.05..40.0);
        if self.is_fault_possible(fault, node) {
            self.count_fault(fault, node, duration);
            self.inject_network_fault(fault, node, duration);
            self.observe_network_faults();
            self.inject_process_fault(fault, node, duration);
            self.inject_disk_fault(fault, node, duration);
        }
    }

    fn is_fault_possible(&self, fault: Fault, node: usize) -> bool {
        let count_other_ids = || {
            let others = self.list_persistent_nodes().filter(|other| *other != node);
            let hosts = others.map(|other| &self.hosts[other]).filter(|host| !host.is_destroyed);
            hosts.map(|host| host.disk.node_id).collect::<BTreeSet<_>>().len()
        };
        match fault {
            Fault::PermanentLoss if node < self.scenario.seed_count => false,
            Fault::PermanentLoss | Fault::ClonedDirectory => {
                count_other_ids() >= REPLICA_COUNT && self.is_disk_expendable(node)
            }
            Fault::WipedDisk
            | Fault::CorruptChunk
            | Fault::TruncatedFiles
            | Fault::CorruptRecord => self.is_disk_expendable(node),
            // Two wrong nodes could outvote a correct one.
            Fault::CorruptMergeCache | Fault::MiscomputingNode => self.faults.wrong_node.is_none(),
            Fault::WithheldChunks => self.faults.starved_node.is_none(),
            Fault::LongPartition => self.now < self.scenario.duration,
            _ => true,
        }
    }

    fn inject_process_fault(&mut self, fault: Fault, node: usize, duration: Duration) {
        let crash = Crash { is_power_loss: self.rng.random(), downtime: duration };
        match fault {
            Fault::ClockJump => {
                let error = self.draw_log_uniform(10.0..MAX_CLOCK_ERROR_MS) as i64;
                self.hosts[node].clock_offset_ms = if self.rng.random() { error } else { -error };
            }
            Fault::Pause => {
                self.observe_slowdown(node, duration);
                self.pause_process(node);
                self.schedule_step(duration, move |world| world.resume_process(node));
            }
            Fault::Kill | Fault::PowerLoss => {
                self.crash_process(
                    node,
                    Crash { is_power_loss: fault == Fault::PowerLoss, ..crash },
                );
            }
            Fault::CrashBetweenEffects => {
                let (remaining_effect_count, counts_messages) =
                    (self.rng.random_range(1..40), self.rng.random());
                if let Some(process) = self.get_process(node) {
                    process.crash_point =
                        Some(CrashPoint { remaining_effect_count, counts_messages, crash });
                }
            }
            Fault::RestartOfAllNodes => {
                for node in self.list_nodes() {
                    let downtime = duration.mul_f64(self.rng.random_range(0.0..0.3));
                    self.crash_process(node, Crash { downtime, ..crash });
                }
            }
            Fault::Termination => {
                let probability = [0.0, 0.0, 0.5, 1.0][self.rng.random_range(0..4)];
                for other in self.list_nodes() {
                    if other == node || self.draw_bool(probability) {
                        let downtime = duration.mul_f64(self.rng.random_range(0.0..0.3));
                        self.terminate_process(other, downtime);
                    }
                }
            }
            Fault::PermanentLoss => self.destroy_host(node),
            Fault::SlowMerges => {
                let merge_delay = self.draw_duration(0.5..8.0);
                self.impair_node(node, duration, Condition { merge_delay, ..Condition::default() });
            }
            Fault::FailingMerges => {
                let condition = Condition { merge_error_probability: 0.7, ..Condition::default() };
                self.impair_node(node, duration, condition);
            }
            Fault::CorruptMergeCache => {
                self.faults.wrong_node = Some(node);
                if let Some(process) = self.get_process(node) {
                    process.has_corrupt_cache = true;
                }
            }
            Fault::MiscomputingNode => {
                (self.faults.wrong_node, self.faults.is_wrong_forever) = (Some(node), true);
            }
            Fault::PowerLossAfterAck | Fault::DiskLossAfterAck => {
                self.faults.after_ack = Some(fault)
            }
            _ => {}
        }
    }

    pub fn impair_node(&mut self, node: usize, duration: Duration, condition: Condition) {
        if !(condition.disk_delay + condition.merge_delay).is_zero() {
            self.observe_slowdown(node, duration);
        }
        if let Some(previous) = self.faults.conditions.insert(node, condition) {
            self.observe_condition_end(node, previous);
        }
        self.schedule_step(duration, move |world| {
            let previous = world.faults.conditions.remove(&node).unwrap_or_default();
            world.observe_condition_end(node, previous);
        });
    }
}
