//! A node's process: runs the state machine and executes its effects as `mergemesh-node` does.

mod answer_defects;
mod bindings;
mod bulk;
mod channels;
mod encodings;
mod merger;
mod rebases;
mod retraction_defects;
mod sharing;
mod shutdown;
mod slot_defects;
mod snapshots;
mod storage;
mod transport;
mod upgrade;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_crdt::{Operation, Record};
use mergemesh_protocol::{Config, Core, Effect, Event, LinkId, Message, Now, RetentionConfig};
use mergemesh_types::{BlobFile, Hash, PayloadId};
use rand::RngExt;

use self::{merger::PoolState, transport::LinkEnd};
pub(crate) use self::{merger::Version, upgrade::Upgrade};
use crate::{
    Defect,
    oracle::Observation,
    world::{START_UNIX_MS, Task, World},
};

pub(crate) struct Process {
    pub core: Core,
    pub start_time: Duration,
    pub links: BTreeMap<LinkId, LinkEnd>,
    /// Closed links whose sockets still accept data, so that no reset overtakes their last messages.
    lingering_links: BTreeSet<LinkId>,
    pub pools: BTreeMap<Hash, PoolState>,
    /// The work that became due during a pause, or `None` if the process runs.
    pub paused_tasks: Option<Vec<Task>>,
    pub crash_point: Option<CrashPoint>,
    /// Whether cached merge results are corrupt, so that models are wrong until a rebuild.
    pub has_corrupt_cache: bool,
    pub observation: Observation,
    timer_deadline: Duration,
    /// The records that wait for the running append, or `None` if none runs.
    record_queue: Option<Vec<Record>>,
    has_log_failed: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Crash {
    pub is_power_loss: bool,
    pub downtime: Duration,
}

/// Crashes a process before one of its next effects.
pub(crate) struct CrashPoint {
    pub remaining_effect_count: u32,
    /// Most effects are messages, so ignoring them makes crashes between disk effects likely.
    pub counts_messages: bool,
    pub crash: Crash,
}

impl Process {
    /// Returns the file of a blob that the state machine holds.
    pub fn get_file(&self, hash: Hash) -> Option<BlobFile> {
        self.core.get_file(&PayloadId(hash))
    }

    /// Returns the pool's last version, even if it is withdrawn.
    pub fn get_latest(&self, pool_id: &Hash) -> Option<&Version> {
        self.pools.get(pool_id)?.latest.as_ref()
    }
}

impl CrashPoint {
    fn count_effect(&mut self, effect: &Effect) -> Option<Crash> {
        let is_message = matches!(effect, Effect::Send { .. } | Effect::Dial { .. });
        self.remaining_effect_count -= u32::from(self.counts_messages || !is_message);
        (self.remaining_effect_count == 0).then_some(self.crash)
    }
}

impl World {
    fn read_clocks(&self, node: usize, start_time: Duration) -> Now {
        let unix_ms = START_UNIX_MS + self.now.as_millis() as u64;
        let unix_ms = unix_ms.saturating_add_signed(self.hosts[node].clock_offset_ms);
        Now { elapsed: self.now - start_time, unix_ms }
    }

    fn get_retention_config(&self) -> RetentionConfig {
        let config = self.scenario.retention;
        match self.scenario.defect {
            Some(Defect::EvictAtOnce) => {
                RetentionConfig { deleted_pool_period: Duration::ZERO, ..config }
            }
            Some(Defect::EvictReplacedAtOnce) => {
                RetentionConfig { replaced_period: Duration::ZERO, ..config }
            }
            Some(Defect::NeverEvictReplaced) => {
                RetentionConfig { replaced_period: Duration::MAX, ..config }
            }
            Some(Defect::NeverEvict) => RetentionConfig::default(),
            _ => config,
        }
    }

    /// Does nothing if the node runs or was destroyed.
    pub fn start_process(&mut self, node: usize) {
        if self.hosts[node].process.is_some() || self.hosts[node].is_destroyed {
            return;
        }
        self.write_trace(Some(node), format_args!("start"));
        let seeds = self.hosts[node].seed_nodes.clone().filter_map(|seed| self.hosts.get(seed));
        let mut config = Config {
            identity: self.hosts[node].get_identity(),
            seeds: seeds.map(|host| host.address.clone()).collect(),
            random_seed: self.rng.random(),
            scrub_interval: self.scenario.scrub_interval,
            retention: self.get_retention_config(),
        };
        let node_id = config.identity.node_id;
        if self.scenario.defect == Some(Defect::DisguiseClone)
            && self.hosts[..node].iter().any(|host| host.disk.node_id == node_id)
        {
            config.identity.node_id = Hash(self.rng.random());
        }
        self.observe_log_repair(node);
        self.mark_previous_release_directory(node);
        let mut restored = self.hosts[node].disk.open_directory();
        restored.damaged_files.retain(|_| self.scenario.defect != Some(Defect::SkipStartCheck));
        let observation = self.observe_start(&restored.records);
        let records = snapshots::replay_through_snapshot(&std::mem::take(&mut restored.records));
        let mut core =
            Core::with_records(config, records, restored, self.read_clocks(node, self.now));
        let host = &mut self.hosts[node];
        if host.start_count == 0 {
            core.declare_whole_fleet_start();
        }
        host.start_count += 1;
        if host.disk.members.len() <= 1 {
            host.started_ids.clear();
        }
        host.started_ids.push(node_id);
        host.is_powered = true;
        host.process = Some(Box::new(Process {
            core,
            start_time: self.now,
            links: BTreeMap::new(),
            lingering_links: BTreeSet::new(),
            pools: BTreeMap::new(),
            paused_tasks: None,
            crash_point: None,
            has_corrupt_cache: false,
            observation,
            timer_deadline: Duration::MAX,
            record_queue: None,
            has_log_failed: false,
        }));
        self.schedule_log_scrub(node);
        self.execute_effects(node);
    }

    pub fn stop_process(&mut self, node: usize, is_power_loss: bool) {
        self.write_trace(Some(node), format_args!("stop, is_power_loss: {is_power_loss}"));
        let published_payloads = self.list_published_payloads(node);
        let process = self.hosts[node].process.take();
        if is_power_loss {
            self.hosts[node].is_powered = false;
            self.hosts[node].disk.lose_power(&mut self.rng);
        } else {
            self.hosts[node].disk.lose_staged_blobs();
            self.check_kill(node, &published_payloads);
            for (link, end) in process.into_iter().flat_map(|process| process.links) {
                self.send_close(node, link, &end);
            }
        }
        self.observe_stop(node);
    }

    pub fn crash_process(&mut self, node: usize, crash: Crash) {
        self.stop_process(node, crash.is_power_loss);
        self.schedule_task(crash.downtime, move |world| world.start_process(node));
    }

    pub fn pause_process(&mut self, node: usize) {
        if let Some(process) = self.get_process(node) {
            process.paused_tasks.get_or_insert_default();
        }
    }

    pub fn resume_process(&mut self, node: usize) {
        let tasks = self.get_process(node).and_then(|process| process.paused_tasks.take());
        for task in tasks.into_iter().flatten() {
            self.schedule_work(node, Duration::ZERO, task);
        }
        self.observe_impairment(node);
    }

    /// The process may have crashed when this returns.
    pub fn deliver_event(&mut self, node: usize, mut event: Event) {
        let Some(start_time) = self.get_process(node).map(|process| process.start_time) else {
            return;
        };
        self.write_trace(Some(node), format_args!("<- {event:?}"));
        self.report.event_count += 1;
        self.observe_event(node, &event);
        if let (
            Some(Defect::DropTombstone),
            Event::Message { message: Message::Records(records), .. },
        ) = (self.scenario.defect, &mut event)
        {
            let retractions = Vec::from_iter(records.extract_if(.., |record| {
                matches!(record.decode_operation(), Some(Operation::Retract { .. }))
            }));
            let now = self.now;
            let Some(process) = self.get_process(node) else { return };
            process.observation.record_queued_records(&retractions, now);
        }
        if self.scenario.defect == Some(Defect::HideFullDisk)
            && matches!(event, Event::NoSpaceForRecords(_))
        {
            return;
        }
        let has_new_records = matches!(event, Event::RecordsStored(_));
        let now = self.read_clocks(node, start_time);
        if let Some(process) = self.get_process(node) {
            process.core.handle_event(now, event);
        }
        self.execute_effects(node);
        self.withdraw_served_pools(node);
        if has_new_records {
            self.evict_kept_payloads(node);
            self.check_channels(node);
        }
    }

    fn execute_effects(&mut self, node: usize) {
        let mut has_channel_moved = false;
        while let Some(process) = self.get_process(node)
            && let Some(effect) = process.core.poll_effect()
        {
            has_channel_moved |= matches!(effect, Effect::ServeChannel { .. });
            match process.crash_point.as_mut().and_then(|point| point.count_effect(&effect)) {
                Some(crash) => self.crash_process(node, crash),
                None => self.execute_effect(node, effect),
            }
        }
        self.observe_catch_up(node);
        // The check reads the state after the whole event, which may also have deleted and restored
        // the pool. The oracle knows that only once it has seen every effect.
        if has_channel_moved {
            self.check_channels(node);
        }
        self.set_timer(node);
    }

    fn execute_effect(&mut self, node: usize, mut effect: Effect) {
        self.omit_prerequisites(&mut effect);
        self.write_trace(Some(node), format_args!("-> {effect:?}"));
        match effect {
            Effect::Dial { address } => self.dial_address(node, address),
            Effect::CloseLink { link } => self.close_link_gracefully(node, link),
            Effect::Send { link, message } => self.send_message(node, link, message),
            Effect::SendChunk { link, file, index, requested_name, deadline } => {
                self.check_sent_chunk(node, file);
                self.queue_chunk(node, link, file, index, requested_name, deadline);
            }
            Effect::CancelQueuedChunks { file_ids } => self.cancel_queued_chunks(node, &file_ids),
            Effect::StoreRecords(records) => {
                self.check_record_kinds(node, &records);
                self.queue_records(node, records);
            }
            Effect::SaveMembers(members) => self.save_members(node, members),
            Effect::SaveRetentionAges(ages) => self.save_retention_ages(node, ages),
            Effect::MarkRebasesVerified => unreachable!("no simulated disk has a wrong rebase"),
            Effect::ReadManifest(manifest_id) => self.read_manifest(node, manifest_id),
            Effect::CreateFile(file) => self.create_file(node, file),
            Effect::CheckFile(file) => self.check_file(node, file),
            Effect::ScanFile(file) | Effect::ScrubFile(file) => self.scan_file(node, file),
            Effect::DecodeFile(file) => self.decode_file(node, file),
            Effect::SaveBinding { file, stored } => self.save_binding(node, file, stored),
            Effect::LoadBinding { file, requester } => self.load_binding(node, file, requester),
            Effect::SyncFile(file) => self.sync_file(node, file, move |world, is_durable| {
                world.deliver_event(node, Event::FileSynced { file, is_durable });
            }),
            Effect::DeleteFile(file) => self.delete_file(node, file),
            Effect::RebaseFile { file, cause, max_loan_size } => {
                self.rebase_file(node, file, cause, max_loan_size)
            }
            Effect::Merge(mut job) => {
                if self.scenario.defect == Some(Defect::OmitVersionSlots) {
                    job.slots = Default::default();
                }
                self.check_version_slots(node, &job);
                self.start_merge(node, job);
            }
            Effect::SendCutMessage { address, pool_id, message } => {
                self.send_cut_message(node, &address, pool_id, message)
            }
            Effect::CancelMerge { pool_id } => self.cancel_merge(node, pool_id),
            Effect::Publish { pool_id } => self.publish_candidate(node, pool_id),
            Effect::ServeChannel { pool_id, name, version } => {
                self.observe_channel_move(node, pool_id, &name, version.sequence)
            }
            Effect::Withdraw { pool_id } => self.withdraw_pool(node, pool_id),
            Effect::RemovePool { pool_id } => self.remove_pool(node, pool_id),
            Effect::AnswerQuery { query_id, question } => {
                let (delay, value) = (self.draw_access_time(node, 0), Some(question));
                self.schedule_work(node, delay, move |world| {
                    world.deliver_event(node, Event::QueryAnswered { query_id, value })
                });
            }
            Effect::QueryFinished { request_id, result } => {
                self.check_query_result(node, request_id, &result)
            }
            Effect::WriteFinished { request_id, result } => self.finish_write(request_id, result),
            Effect::RefreshFinished { request_id } => self.observe_request_end(node, request_id),
        }
    }

    fn set_timer(&mut self, node: usize) {
        let now = self.now;
        let Some(process) = self.get_process(node) else { return };
        let deadline = process.start_time + process.core.poll_timeout();
        if deadline >= process.timer_deadline {
            return;
        }
        process.timer_deadline = deadline;
        self.schedule_work(node, deadline.saturating_sub(now), move |world| {
            let now = world.now;
            let process = world.get_process(node);
            let Some(process) = process.filter(|process| process.timer_deadline == deadline) else {
                return;
            };
            process.timer_deadline = Duration::MAX;
            if now >= process.start_time + process.core.poll_timeout() {
                world.deliver_event(node, Event::Timeout);
            } else {
                world.set_timer(node);
            }
        });
    }
}
