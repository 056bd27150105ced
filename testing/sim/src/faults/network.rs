//! Faults of the network.

use std::time::Duration;

use rand::RngExt;

use super::{Fault, Faults};
use crate::{network::Partition, world::World};

impl World {
    pub(super) fn inject_network_fault(&mut self, fault: Fault, node: usize, duration: Duration) {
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
                world.observe_link_fault(node);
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
            Fault::WithheldRecords => {
                self.faults.uninformed_node = Some(node);
                self.schedule_step(duration * 2, |world| world.faults.uninformed_node = None);
            }
            Fault::WithheldChunks => {
                // A push, its replacement and a rollback must fit into it.
                self.faults.starved_node = Some(node);
                self.schedule_step(Duration::from_secs(10) + duration, |world| {
                    world.faults.starved_node = None
                });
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

    pub fn partition_nodes(
        &mut self,
        sides: Vec<Option<usize>>,
        is_one_way: bool,
        duration: Duration,
    ) {
        self.write_trace(None, format_args!("partition {sides:?}, is_one_way: {is_one_way}"));
        self.observe_disturbance();
        // A node may have to replace all its links, although its side has a quorum.
        for node in self.list_nodes().filter(|node| sides[*node].is_some()) {
            self.observe_link_fault(node);
        }
        let id = self.allocate_id();
        self.network.partitions.insert(id, Partition { sides, is_one_way });
        self.schedule_step(duration, move |world| {
            world.write_trace(None, format_args!("partition heals"));
            world.network.partitions.remove(&id);
        });
    }
}
