//! Disk effects. Record appends run one at a time; all others complete in any order.

use std::{sync::Arc, time::Duration};

use mergemesh_crdt::Record;
use mergemesh_protocol::{ChunkSet, DiskUsage, Event, EvictionScope, Member, RetentionAge};
use mergemesh_types::{BlobFile, Hash, PayloadId};
use rand::RngExt;

use super::Process;
use crate::{
    Defect,
    disk::{File, Name, get_initial_size},
    world::World,
};

/// The time to hand work to a thread and make its system calls.
const ACCESS_TIME: Duration = Duration::from_micros(100);
/// Copying through the page cache and hashing.
const CACHE_BYTES_PER_SECOND: f64 = 2e9;
const DEVICE_BYTES_PER_SECOND: f64 = 500e6;
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(500);

impl World {
    fn draw_disk_time(&mut self, node: usize, typical: Duration) -> Duration {
        let is_stalled = self.draw_bool(self.scenario.disk_stall_probability);
        let factor = if is_stalled { 100.0 } else { self.rng.random_range(0.5..1.5) };
        // The limit keeps a stall of a large fsync from lasting minutes.
        let duration = typical.mul_f64(factor).min(typical + Duration::from_secs(1));
        duration + self.faults.get_condition(node).disk_delay.mul_f64(self.rng.random())
    }

    pub(super) fn draw_access_time(&mut self, node: usize, size: u64) -> Duration {
        let copy_time = Duration::from_secs_f64(size as f64 / CACHE_BYTES_PER_SECOND);
        self.draw_disk_time(node, ACCESS_TIME + copy_time)
    }

    fn draw_sync_time(&mut self, node: usize, size: u64) -> Duration {
        let write_time = Duration::from_secs_f64(size as f64 / DEVICE_BYTES_PER_SECOND);
        self.draw_disk_time(node, self.scenario.sync_time + write_time)
    }

    pub(super) fn draw_io_error(&mut self, node: usize) -> bool {
        self.draw_bool(self.faults.get_condition(node).io_error_probability)
    }

    fn draw_sync_error(&mut self, node: usize) -> bool {
        self.draw_bool(self.faults.get_condition(node).sync_error_probability)
    }

    /// Runs `work` at some point within `duration`, and reports its result at the end.
    pub(super) fn run_disk_work<T: 'static>(
        &mut self,
        node: usize,
        duration: Duration,
        work: impl FnOnce(&mut Self) -> T + 'static,
        report: impl FnOnce(&mut Self, T) + 'static,
    ) {
        let work_delay = duration.mul_f64(self.rng.random());
        self.schedule_work(node, work_delay, move |world| {
            let result = work(world);
            world.schedule_work(node, duration - work_delay, move |world| report(world, result));
        });
    }

    fn access_file(
        &mut self,
        node: usize,
        size: u64,
        work: impl FnOnce(&mut Self) -> Event + 'static,
    ) {
        let duration = self.draw_access_time(node, size);
        self.run_disk_work(node, duration, work, move |world, event| {
            world.deliver_event(node, event)
        });
    }

    pub(super) fn queue_records(&mut self, node: usize, records: Vec<Record>) {
        self.observe_records(node, &records);
        let now = self.now;
        let Some(process) = self.get_process(node) else { return };
        process.observation.received_records.extend_from_slice(&records);
        process.observation.record_queued_records(&records, now);
        match &mut process.record_queue {
            Some(queue) => queue.extend(records),
            None => {
                process.record_queue = Some(records);
                let delay = self.draw_access_time(node, 0);
                self.schedule_work(node, delay, move |world| world.append_records(node));
            }
        }
    }

    fn append_records(&mut self, node: usize) {
        let Some(process) = self.get_process(node) else { return };
        let Some(records) = process.record_queue.take().filter(|queue| !queue.is_empty()) else {
            return;
        };
        process.record_queue = Some(Vec::new());
        let has_log_failed = process.has_log_failed;
        let (records, rejected_records) = self.partition_by_space(node, records);
        let is_writable = (!has_log_failed || self.rewrite_log(node)) && !self.draw_io_error(node);
        if is_writable {
            self.hosts[node].disk.log.write_records(&records);
        }
        let sync_log = move |world: &mut Self| {
            let is_stored = is_writable && !world.draw_sync_error(node);
            if world.scenario.defect != Some(Defect::SkipRecordSync) {
                world.hosts[node].disk.log.sync_frames(|| is_stored);
            }
            is_stored
        };
        let duration = self.draw_sync_time(node, 0);
        self.run_disk_work(node, duration, sync_log, move |world, is_stored| {
            let Some(process) = world.get_process(node) else { return };
            process.has_log_failed = !is_stored;
            let create_event =
                if is_stored { Event::RecordsStored } else { Event::RecordsNotStored };
            if !records.is_empty() {
                world.deliver_event(node, create_event(records));
            }
            if !rejected_records.is_empty() {
                world.deliver_event(node, Event::NoSpaceForRecords(rejected_records));
            }
            world.append_records(node);
        });
    }

    /// Returns the records that fit on the disk, and the others.
    fn partition_by_space(&self, node: usize, records: Vec<Record>) -> (Vec<Record>, Vec<Record>) {
        let condition = self.faults.get_condition(node);
        match self.hosts[node].process.as_ref().filter(|_| condition.lacks_record_space) {
            None => (records, Vec::new()),
            Some(_) if condition.lacks_removal_space => (Vec::new(), records),
            Some(process) => process.core.partition_removals(records),
        }
    }

    /// Replaces the log with the state machine's records, and returns whether that succeeded.
    fn rewrite_log(&mut self, node: usize) -> bool {
        let is_rewritten = !self.draw_sync_error(node);
        let host = &mut self.hosts[node];
        let Some(process) = &mut host.process else { return false };
        process.has_log_failed = !is_rewritten;
        if is_rewritten {
            let records: Vec<_> = process.core.get_records().iter().collect();
            host.disk.log.replace_records(&records);
        }
        is_rewritten
    }

    pub(super) fn schedule_log_scrub(&mut self, node: usize) {
        self.schedule_work(node, self.scenario.scrub_interval, move |world| {
            let is_damaged = world.hosts[node].disk.log.has_corrupt_frame;
            let idle = world.get_process(node).filter(|process| process.record_queue.is_none());
            if idle.is_some_and(|process| is_damaged || process.has_log_failed) {
                world.rewrite_log(node);
            }
            world.schedule_log_scrub(node);
        });
    }

    pub(super) fn save_members(&mut self, node: usize, members: Vec<Arc<Member>>) {
        let delay = self.draw_sync_time(node, 0);
        self.schedule_work(node, delay, move |world| {
            let is_durable = !world.draw_sync_error(node);
            if is_durable {
                world.hosts[node].disk.members = members.into();
            }
            world.deliver_event(node, Event::MembersSaved { is_durable });
        });
    }

    pub(super) fn save_retention_ages(&mut self, node: usize, ages: Vec<RetentionAge>) {
        let delay = self.draw_sync_time(node, 0);
        self.schedule_work(node, delay, move |world| {
            if !world.draw_sync_error(node) {
                world.hosts[node].disk.retention_ages = ages;
            }
        });
    }

    fn list_manifest_ids(&self, node: usize, manifest_id: PayloadId) -> Vec<Hash> {
        let mut ids = self.workload.manifests.get(&manifest_id).cloned().unwrap_or_default();
        // An earlier read may precede a restore, after which the pool is no longer deleted.
        if self.scenario.defect == Some(Defect::PinAllOfDeletedPool) && self.faults.has_ended {
            let pools =
                self.hosts[node].process.iter().flat_map(|it| it.core.get_pools().iter_created());
            for (.., pool) in pools.filter(|(.., pool)| pool.is_deleted()) {
                if pool
                    .iter_unpurged_versions()
                    .any(|it| it.manifest.get_payload_id() == manifest_id)
                {
                    ids.extend(pool.contributions.iter_tags(None).map(|(id, _)| *id));
                }
            }
        }
        ids
    }

    pub(super) fn read_manifest(&mut self, node: usize, manifest_id: PayloadId) {
        self.access_file(node, 0, move |world| {
            let is_read = !world.draw_io_error(node)
                && world.get_process(node).is_some_and(|it| it.get_file(manifest_id.0).is_some());
            let contribution_ids = is_read.then(|| world.list_manifest_ids(node, manifest_id));
            Event::ManifestRead { manifest_id, contribution_ids }
        });
    }

    /// Returns how many bytes the disk lacks for `file`.
    pub fn compute_shortfall(&self, node: usize, file: BlobFile) -> u64 {
        let disk = &self.hosts[node].disk;
        (disk.get_used_size() + get_initial_size(&file.blob)).saturating_sub(disk.capacity)
    }

    /// Reports the disk's usage at intervals while its capacity is limited, and once afterwards.
    pub fn measure_disk(&mut self, node: usize) {
        self.schedule_work(node, Duration::ZERO, move |world| {
            let host = &world.hosts[node];
            let total_size = host.disk.capacity;
            let free_size = total_size.saturating_sub(host.disk.get_used_size());
            let usage = DiskUsage { total_size, free_size, temporary_size: 0 };
            let lacks_headroom = host.process.iter().any(|it| it.core.lacks_headroom(usage));
            world.report.headroom_shortage_count += u64::from(lacks_headroom);
            world.deliver_event(node, Event::DiskMeasured(usage));
        });
        if self.hosts[node].disk.capacity != u64::MAX {
            self.schedule_task(MEASUREMENT_INTERVAL, move |world| world.measure_disk(node));
        }
    }

    /// Returns false if the disk is full. The process may then have crashed.
    fn allocate_file(&mut self, node: usize, file: BlobFile, name: Name) -> bool {
        if self.hosts[node].disk.create_file(file, name) {
            return true;
        }
        let scope = self.get_process(node).map(|process| process.core.get_eviction_scope(file));
        let is_defect = self.scenario.defect == Some(Defect::EvictForAnyFile);
        if scope >= Some(EvictionScope::Retained) || is_defect {
            let (size, is_for_manifest) =
                (self.compute_shortfall(node, file), scope == Some(EvictionScope::Unclassified));
            self.check_space_request(node, file, is_for_manifest);
            self.deliver_event(node, Event::SpaceNeeded { size, is_for_manifest });
        }
        false
    }

    pub(super) fn create_file(&mut self, node: usize, file: BlobFile) {
        if let Some(Process { observation, .. }) = self.get_process(node) {
            observation.requested_files.insert(file.file_id, file.blob);
        }
        self.access_file(node, 0, move |world| {
            if let Some(Process { observation, .. }) = world.get_process(node) {
                observation.requested_files.remove(&file.file_id);
            }
            let name = Name::Partial(file.blob.hash);
            let must_yield =
                world.get_process(node).is_some_and(|process| process.core.must_yield_space(file));
            if world.draw_io_error(node) {
                Event::FileUnwritable(file)
            } else if !must_yield && world.allocate_file(node, file, name) {
                Event::FileCreated(file)
            } else {
                Event::NoSpaceForFile(file)
            }
        });
    }

    pub(super) fn check_file(&mut self, node: usize, file: BlobFile) {
        let duration = self.scenario.sharing.map(|sharing| sharing.verification_time);
        let check = move |world: &mut Self| world.check_hashes(node, file);
        // Only the measurement of one pool gives verification a cost.
        match duration.filter(|it| !it.is_zero()).zip(self.workload.pool_ids.first().copied()) {
            Some((duration, pool_id)) => self.run_on_processor(node, pool_id, duration, check),
            None => check(self),
        }
    }

    fn check_hashes(&mut self, node: usize, file: BlobFile) {
        self.access_file(node, 0, move |world| {
            let has_failed = world.draw_io_error(node) || !world.hosts[node].disk.seal_file(file);
            let state = world.hosts[node].disk.files.get_mut(&file.file_id).filter(|_| !has_failed);
            let is_valid = state.is_some_and(|state| state.check_hashes(file.blob.hash))
                || world.scenario.defect == Some(Defect::SkipVerification);
            world.label_file(node, file);
            Event::FileChecked { file, is_valid }
        });
    }

    pub(super) fn scan_file(&mut self, node: usize, file: BlobFile) {
        let duration = self.draw_access_time(node, file.blob.size)
            + self.faults.get_condition(node).scan_delay;
        let scan = move |world: &mut Self| {
            let has_failed = world.draw_io_error(node);
            let disk = &mut world.hosts[node].disk;
            let has_table = !file.blob.is_growing() && disk.seal_file(file);
            let state = disk.files.get_mut(&file.file_id).filter(|_| has_table);
            let valid_chunks = state.map(|state| {
                if has_failed { ChunkSet::new() } else { state.scan_chunks(file.blob.hash) }
            });
            world.label_file(node, file);
            Event::FileScanned { file, valid_chunks, has_io_error: has_failed }
        };
        self.run_disk_work(node, duration, scan, move |world, event| {
            world.deliver_event(node, event)
        });
    }

    /// Makes a start find a verified file under its hash, instead of an upload's key.
    pub fn label_file(&mut self, node: usize, file: BlobFile) {
        let state = self.hosts[node].disk.files.get_mut(&file.file_id);
        if let Some(state) = state.filter(|_| self.scenario.defect != Some(Defect::SkipLabel))
            && state.is_identified
            && state.get_stored_hash() == Some(file.blob.hash)
        {
            state.write_label(file.blob.hash);
        }
    }

    /// Writes the blob's slot, and fsyncs the pack. After a failure the blob is still staged.
    fn commit_pack(
        &mut self,
        node: usize,
        file: BlobFile,
        report: impl FnOnce(&mut Self, bool) + 'static,
    ) {
        let commit = move |world: &mut Self| {
            let is_synced = !world.draw_sync_error(node);
            let disk = &mut world.hosts[node].disk;
            let state = disk.files.get_mut(&file.file_id);
            let exists = state.map(|state| state.write_slot()).is_some();
            disk.sync_pack(is_synced && world.scenario.defect != Some(Defect::SkipFileSync));
            is_synced && exists
        };
        let duration = self.draw_sync_time(node, 0);
        self.run_disk_work(node, duration, commit, report);
    }

    /// Fsyncs the file, renames it, and fsyncs the directory.
    pub fn sync_file(
        &mut self,
        node: usize,
        file: BlobFile,
        report: impl FnOnce(&mut Self, bool) + 'static,
    ) {
        if self.hosts[node].disk.files.get(&file.file_id).is_some_and(File::is_packed) {
            return self.commit_pack(node, file, report);
        }
        let sync_content = move |world: &mut Self| {
            let is_synced = !world.draw_sync_error(node);
            let is_written = is_synced && world.scenario.defect != Some(Defect::SkipFileSync);
            let Some(state) = world.hosts[node].disk.files.get_mut(&file.file_id) else {
                return false;
            };
            // A kill before the failure is reported also finds the dirty pages lost.
            state.was_damaged |= !is_synced && state.has_dirty_chunks();
            state.sync_chunks(is_written);
            if is_synced {
                state.name = Name::Final(file.blob.hash);
            } else {
                state.write_label(file.blob.hash);
            }
            is_synced
        };
        let duration = self.draw_sync_time(node, file.blob.size);
        self.run_disk_work(node, duration, sync_content, move |world, is_renamed| {
            let sync_directory = move |world: &mut Self| {
                let is_durable = is_renamed && !world.draw_sync_error(node);
                let disk = &mut world.hosts[node].disk;
                if is_durable {
                    disk.sync_directory();
                } else if let Some(state) =
                    disk.files.get_mut(&file.file_id).filter(|_| !is_renamed)
                {
                    state.discard_cached_pages();
                }
                is_durable
            };
            let duration = world.draw_sync_time(node, 0);
            world.run_disk_work(node, duration, sync_directory, report);
        });
    }

    pub(super) fn delete_file(&mut self, node: usize, file: BlobFile) {
        if self.scenario.defect == Some(Defect::SkipDeletion) {
            return;
        }
        self.observe_file_deletion(node, file);
        self.hosts[node].disk.files.entry(file.file_id).and_modify(|it| it.is_being_deleted = true);
        let delay = self.draw_access_time(node, 0);
        self.schedule_work(node, delay, move |world| {
            world.hosts[node].disk.delete_file(file.file_id);
            if world.scenario.defect == Some(Defect::DeleteWrongFile) {
                world.hosts[node].disk.files.pop_first();
            }
            world.check_replica(node);
        });
    }
}
