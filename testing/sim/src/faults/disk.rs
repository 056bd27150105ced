//! Faults of disks.

use std::time::Duration;

use mergemesh_crdt::Record;
use mergemesh_protocol::{Event, REPLICA_COUNT, WriteAck};
use mergemesh_types::{Hash, count_chunks};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};

use super::{Condition, Fault};
use crate::{
    disk::Disk,
    driver::Crash,
    world::{START_UNIX_MS, World},
};

/// Far above every kind that a release has.
pub(crate) const UNKNOWN_RECORD_KIND: u32 = 1000;

impl World {
    pub(super) fn inject_disk_fault(&mut self, fault: Fault, node: usize, duration: Duration) {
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
                let host = &self.hosts[source];
                // A real directory gets its node id at its first start.
                if !host.is_destroyed
                    && host.started_ids.contains(&host.disk.node_id)
                    && self.is_ephemeral(source) == self.is_ephemeral(node)
                {
                    let copy = self.copy_disk(source);
                    self.replace_disk(node, copy, duration / 4);
                }
            }
            Fault::FullDisk => {
                let free_size = self.rng.random_range(0..self.scenario.max_payload_size / 4);
                let disk = &mut self.hosts[node].disk;
                let was_unlimited = disk.capacity == u64::MAX;
                disk.capacity = disk.get_used_size() + free_size;
                if was_unlimited {
                    self.measure_disk(node);
                }
                self.read_replaced_payloads(node);
                self.schedule_step(duration, move |world| {
                    world.hosts[node].disk.capacity = u64::MAX;
                    world.observe_impairment(node);
                });
            }
            Fault::ExhaustedReserve => {
                let lacks_record_space = self.draw_bool(0.7);
                let condition = Condition {
                    lacks_record_space,
                    lacks_removal_space: self.rng.random(),
                    lacks_model_space: !lacks_record_space || self.rng.random(),
                    ..healthy
                };
                self.inject_disk_fault(Fault::FullDisk, node, duration);
                self.impair_node(node, duration, condition);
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
            Fault::UnknownRecord => self.write_unknown_record(node, duration / 4),
            Fault::LostBlob => self.destroy_blob(node),
            Fault::TruncatedFiles => self.truncate_files(node, duration / 4),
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
        let Some((file, state)) = (self.hosts[node].disk.files.iter_mut())
            .filter(|(_, file)| !file.is_packed() || file.is_durable())
            .choose(&mut self.rng)
        else {
            return;
        };
        let index = self.rng.random_range(0..count_chunks(state.size));
        let is_in_hash = !state.is_packed() && self.rng.random_bool(0.2);
        if is_in_hash { &mut state.corrupt_hashes } else { &mut state.corrupt_chunks }
            .insert(index);
        state.was_damaged = true;
        let file = *file;
        self.write_trace(
            Some(node),
            format_args!("flip in file {file}, chunk {index}, is_in_hash: {is_in_hash}"),
        );
    }

    /// Corrupts one chunk in every copy of a blob that `node` has.
    fn destroy_blob(&mut self, node: usize) {
        let files = self.hosts[node].disk.files.values();
        let blobs = files.filter_map(|file| Some((file.content_hash?, file.size)));
        let Some((hash, size)) = blobs.choose(&mut self.rng) else { return };
        let index = self.rng.random_range(0..count_chunks(size));
        self.write_trace(None, format_args!("flip in chunk {index} of every copy of {hash:?}"));
        for node in self.list_nodes() {
            self.damage_disk(node, |world| {
                let files = world.hosts[node].disk.files.values_mut();
                for file in files.filter(|file| file.content_hash == Some(hash)) {
                    // Copies in other forms have other sizes.
                    file.corrupt_chunks.insert(index % count_chunks(file.size));
                    file.was_damaged = true;
                }
            });
        }
        self.observe_destruction(hash);
    }

    fn write_unknown_record(&mut self, node: usize, downtime: Duration) {
        let Some(&pool_id) = self.workload.pool_ids.choose(&mut self.rng) else { return };
        self.crash_process(node, Crash { is_power_loss: false, downtime });
        // A node of any release has joined its fleet before it stores a write.
        if !self.hosts[node].disk.log.has_durable_record() {
            return;
        }
        let timestamp_ms = START_UNIX_MS + self.now.as_millis() as u64;
        let bytes = postcard::to_stdvec(&(timestamp_ms, UNKNOWN_RECORD_KIND, pool_id));
        let records = [Record::from_bytes(&bytes.expect("a tuple is serializable"))];
        self.observe_history(&records);
        self.hosts[node].disk.log.write_records(&records);
    }

    fn truncate_files(&mut self, node: usize, downtime: Duration) {
        self.crash_process(node, Crash { is_power_loss: false, downtime });
        let probability = self.draw_log_uniform(0.1..1.0);
        self.damage_disk(node, |world| {
            for file in world.hosts[node].disk.files.values_mut() {
                if file.is_durable() && world.rng.random_bool(probability) {
                    file.truncate_content();
                }
            }
        });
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

    pub fn wipe_disk(&mut self, node: usize, downtime: Duration) {
        let disk = Disk::new(self.scenario.create_node_id(node, Hash(self.rng.random())));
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
