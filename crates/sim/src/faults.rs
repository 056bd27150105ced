//! Fault injection.
//!
//! A fault that destroys data is skipped if it would take the last intact copy of a write, since
//! nothing is promised after that.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use clap::ValueEnum;
use mergemesh_protocol::{Event, REPLICA_COUNT, WriteAck};
use mergemesh_types::{Hash, count_chunks};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::{
    disk::Disk,
    driver::{Crash, CrashPoint},
    network::Partition,
    world::World,
};

const MAX_CLOCK_ERROR_MS: f64 = 30.0 * 24.0 * 3600e3;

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
    SlowDisk,
    SyncErrors,
    IoErrors,
    CorruptChunk,
    CorruptRecord,
    CorruptModel,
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
}

impl Fault {
    pub fn list_all() -> impl Iterator<Item = Self> {
        Self::value_variants().iter().copied()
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
    /// The one node that has computed wrong models, and whether it always will.
    pub wrong_node: Option<usize>,
    pub is_wrong_forever: bool,
    conditions: BTreeMap<usize, Condition>,
    after_ack: Option<Fault>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Condition {
    pub disk_delay: Duration,
    pub merge_delay: Duration,
    pub sync_error_probability: f64,
    pub io_error_probability: f64,
    pub merge_error_probability: f64,
}

impl Faults {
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
                world.inject_fault(fault);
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
            self.resume_process(node);
            self.start_process(node);
        }
    }

    /// Schedules a later step of a fault, unless all faults have ended by then.
    fn schedule_step(&mut self, delay: Duration, step: impl FnOnce(&mut Self) + 'static) {
        self.schedule_task(delay, |world| {
            if !world.faults.has_ended {
                world.observe_disturbance();
                step(world);
            }
        });
    }

    fn count_fault(&mut self, fault: Fault, node: usize, duration: Duration) {
        self.write_trace(None, format_args!("fault {fault:?}, node{node}, {duration:?}"));
        *self.report.fault_counts.entry(fault).or_default() += 1;
        self.observe_disturbance();
    }

    fn inject_fault(&mut self, fault: Fault) {
        let (node, duration) = (self.draw_node(), self.draw_duration(0.05..40.0));
        if self.is_fault_possible(fault, node) {
            self.count_fault(fault, node, duration);
            self.inject_network_fault(fault, node, duration);
            self.inject_process_fault(fault, node, duration);
            self.inject_disk_fault(fault, node, duration);
        }
    }

    fn is_fault_possible(&self, fault: Fault, node: usize) -> bool {
        let count_other_ids = || {
            let others = self.list_nodes().filter(|other| *other != node);
            let hosts = others.map(|other| &self.hosts[other]).filter(|host| !host.is_destroyed);
            hosts.map(|host| host.disk.node_id).collect::<BTreeSet<_>>().len()
        };
        match fault {
            Fault::PermanentLoss if node < self.scenario.seed_count => false,
            Fault::PermanentLoss | Fault::ClonedDirectory => {
                count_other_ids() >= REPLICA_COUNT && self.is_disk_expendable(node)
            }
            Fault::WipedDisk | Fault::CorruptChunk | Fault::CorruptRecord => {
                self.is_disk_expendable(node)
            }
            // Two wrong nodes could outvote a correct one.
            Fault::CorruptMergeCache | Fault::MiscomputingNode => self.faults.wrong_node.is_none(),
            Fault::LongPartition => self.now < self.scenario.duration,
            _ => true,
        }
    }

    fn inject_network_fault(&mut self, fault: Fault, node: usize, duration: Duration) {
        match fault {
            Fault::MessageLoss => {
                self.degrade_network(duration, |faults| &mut faults.loss_probability)
            }
            Fault::MessageDuplication => {
                self.degrade_network(duration, |faults| &mut faults.duplication_probability);
            }
            Fault::MessageReordering => {
                self.degrade_network(duration, |faults| &mut faults.reordering_probability);
            }
            Fault::LinkReset => self.schedule_work(node, Duration::ZERO, move |world| {
                let links =
                    world.get_process(node).map(|process| process.links.keys().copied().collect());
                for link in links.unwrap_or(Vec::new()) {
                    if world.draw_bool(0.6) {
                        world.reset_link(node, link);
                    }
                }
            }),
            Fault::RegionPartition => {
                let side_count = self.rng.random_range(2..=4);
                self.partition_regions(side_count, duration);
            }
            Fault::RandomPartition | Fault::OneWayPartition => {
                let sides = self.draw_sides();
                self.partition_nodes(sides, fault == Fault::OneWayPartition, duration);
            }
            Fault::FlappingPartition => {
                let (sides, period) = (self.draw_sides(), self.draw_duration(0.2..16.0));
                for index in 0..self.rng.random_range(2..8) {
                    let sides = sides.clone();
                    self.schedule_step(period * index, move |world| {
                        world.partition_nodes(sides, false, period / 2);
                    });
                }
            }
            Fault::LongPartition => {
                let (sides, duration) = (self.draw_sides(), self.draw_duration(130.0..620.0));
                self.faults.end_time = self.faults.end_time.max(self.now + duration);
                self.partition_nodes(sides, false, duration);
            }
            Fault::WithheldPayload => {
                self.faults.withheld_blob = self.workload.get_latest_payload();
                self.schedule_step(duration * 2, |world| world.faults.withheld_blob = None);
            }
            _ => {}
        }
    }

    fn degrade_network(&mut self, duration: Duration, select: fn(&mut Faults) -> &mut f64) {
        *select(&mut self.faults) = self.draw_log_uniform(0.01..0.5);
        self.schedule_step(duration, move |world| *select(&mut world.faults) = 0.0);
    }

    /// Draws two or three sides, and sometimes nodes that reach all of them.
    fn draw_sides(&mut self) -> Vec<Option<usize>> {
        let side_count = self.rng.random_range(2..=3);
        let bridge_probability = if self.draw_bool(0.3) { 0.2 } else { 0.0 };
        let mut draw_side = || {
            (!self.rng.random_bool(bridge_probability))
                .then(|| self.rng.random_range(0..side_count))
        };
        self.hosts.iter().map(|_| draw_side()).collect()
    }

    pub fn partition_regions(&mut self, side_count: usize, duration: Duration) {
        let sides = self.list_nodes().map(|node| Some(self.network.get_region(node) % side_count));
        self.partition_nodes(sides.collect(), false, duration);
    }

    fn partition_nodes(&mut self, sides: Vec<Option<usize>>, is_one_way: bool, duration: Duration) {
        self.write_trace(None, format_args!("partition {sides:?}, is_one_way: {is_one_way}"));
        self.observe_disturbance();
        let id = self.allocate_id();
        self.network.partitions.insert(id, Partition { sides, is_one_way });
        self.schedule_step(duration, move |world| {
            world.write_trace(None, format_args!("partition heals"));
            world.network.partitions.remove(&id);
        });
    }

    fn inject_process_fault(&mut self, fault: Fault, node: usize, duration: Duration) {
        let crash = Crash { is_power_loss: self.rng.random(), downtime: duration };
        match fault {
            Fault::ClockJump => {
                let error = self.draw_log_uniform(10.0..MAX_CLOCK_ERROR_MS) as i64;
                self.hosts[node].clock_offset_ms = if self.rng.random() { error } else { -error };
            }
            Fault::Pause => {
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

    fn impair_node(&mut self, node: usize, duration: Duration, condition: Condition) {
        self.faults.conditions.insert(node, condition);
        self.schedule_step(duration, move |world| {
            world.faults.conditions.remove(&node);
            world.observe_impairment(node);
        });
    }

    fn inject_disk_fault(&mut self, fault: Fault, node: usize, duration: Duration) {
        let (probability, healthy) = (self.draw_log_uniform(0.05..1.0), Condition::default());
        match fault {
            Fault::WipedDisk => self.wipe_disk(node, duration),
            Fault::OldDisk => {
                let (copy, age) = (self.copy_disk(node), self.draw_duration(1.0..40.0));
                self.schedule_step(age, move |world| {
                    // The copy would bring back a node id that a clone has since replaced.
                    if world.hosts[node].disk.node_id == copy.node_id
                        && world.is_disk_expendable(node)
                    {
                        world.replace_disk(node, copy, duration / 4);
                    }
                });
            }
            Fault::ClonedDirectory => {
                let source = self.draw_node();
                if !self.hosts[source].is_destroyed {
                    let copy = self.copy_disk(source);
                    self.replace_disk(node, copy, duration / 4);
                }
            }
            Fault::FullDisk => {
                let free_size = self.rng.random_range(0..self.scenario.max_payload_size / 4);
                let disk = &mut self.hosts[node].disk;
                disk.capacity = disk.get_used_size() + free_size;
                self.schedule_step(duration, move |world| {
                    world.hosts[node].disk.capacity = u64::MAX;
                    world.observe_impairment(node);
                });
            }
            Fault::SlowDisk => {
                let disk_delay = self.draw_duration(0.05..3.0);
                self.impair_node(node, duration, Condition { disk_delay, ..healthy });
            }
            Fault::SyncErrors => {
                self.impair_node(
                    node,
                    duration,
                    Condition { sync_error_probability: probability, ..healthy },
                );
                self.schedule_step(duration * 2, move |world| {
                    world.hosts[node].disk.evict_clean_pages()
                });
            }
            Fault::IoErrors => {
                self.impair_node(
                    node,
                    duration,
                    Condition { io_error_probability: probability, ..healthy },
                );
            }
            Fault::CorruptChunk => self.damage_disk(node, |world| world.corrupt_chunk(node)),
            Fault::CorruptRecord => {
                self.damage_disk(node, |world| {
                    world.hosts[node].disk.log.corrupt_frame(&mut world.rng)
                });
            }
            Fault::CorruptModel => self.schedule_work(node, Duration::ZERO, move |world| {
                let pools =
                    world.hosts[node].process.iter_mut().flat_map(|process| &mut process.pools);
                let served = pools.filter(|(_, pool)| pool.get_served().is_some());
                if let Some((&pool_id, pool)) = served.choose(&mut world.rng) {
                    pool.is_model_corrupt = true;
                    world.deliver_event(node, Event::ModelCorrupt { pool_id });
                }
            }),
            _ => {}
        }
    }

    fn corrupt_chunk(&mut self, node: usize) {
        let Some((file, state)) = self.hosts[node].disk.files.iter_mut().choose(&mut self.rng)
        else {
            return;
        };
        let index = self.rng.random_range(0..count_chunks(state.size));
        let is_in_hash = self.rng.random_bool(0.2);
        if is_in_hash { &mut state.corrupt_hashes } else { &mut state.corrupt_chunks }
            .insert(index);
        state.was_damaged = true;
        let file = *file;
        self.write_trace(
            Some(node),
            format_args!("flip in file {file}, chunk {index}, is_in_hash: {is_in_hash}"),
        );
    }

    /// Returns a crash-consistent snapshot.
    fn copy_disk(&mut self, node: usize) -> Disk {
        let mut copy = self.hosts[node].disk.clone();
        copy.lose_power(&mut self.rng);
        copy.capacity = u64::MAX;
        copy
    }

    fn replace_disk(&mut self, node: usize, disk: Disk, downtime: Duration) {
        if self.hosts[node].is_destroyed {
            return;
        }
        self.crash_process(node, Crash { is_power_loss: false, downtime });
        self.write_trace(Some(node), format_args!("disk replaced, node id {:?}", disk.node_id));
        self.damage_disk(node, |world| world.hosts[node].disk = disk);
    }

    fn wipe_disk(&mut self, node: usize, downtime: Duration) {
        let disk = Disk::new(Hash(self.rng.random()));
        self.replace_disk(node, disk, downtime);
    }

    pub fn destroy_host(&mut self, node: usize) {
        let is_power_loss = self.rng.random();
        self.stop_process(node, is_power_loss);
        self.hosts[node].is_destroyed = true;
        self.damage_disk(node, |world| world.hosts[node].disk = Disk::new(Hash::default()));
    }

    pub fn inject_fault_after_ack(&mut self, ack: &WriteAck) {
        let Some(fault) = self.faults.after_ack.take() else { return };
        let replicas = ack.replicas;
        let survivor_id = replicas[self.rng.random_range(0..REPLICA_COUNT)];
        let is_sole_survivor = self.draw_bool(0.3);
        self.schedule_step(Duration::ZERO, move |world| {
            for node in world.list_nodes() {
                let node_id = world.hosts[node].disk.node_id;
                let downtime = world.draw_duration(0.1..10.0);
                if fault == Fault::PowerLossAfterAck && replicas.contains(&node_id) {
                    world.crash_process(node, Crash { is_power_loss: true, downtime });
                } else if fault == Fault::DiskLossAfterAck
                    && node_id != survivor_id
                    && (is_sole_survivor || replicas.contains(&node_id))
                    && world.is_disk_expendable(node)
                {
                    world.wipe_disk(node, downtime);
                }
            }
        });
    }
}
