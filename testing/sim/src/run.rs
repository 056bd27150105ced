//! A run: writes and faults, then convergence, cleanup, an idle period and a final write.

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    time::Duration,
};

use mergemesh_crdt::{Operation, PoolDefinition, Record};
use mergemesh_protocol::{REPLICA_COUNT, UNAVAILABLE_TIMEOUT, WriteRequest};
use mergemesh_types::{BlobRef, CHUNK_SIZE, Hash, PayloadId};
use rand::{RngExt, seq::IteratorRandom};

use crate::{
    Check, Fault, Scenario, Trace, Violation,
    scenario::LONG_MERGE_TIME,
    world::{START_UNIX_MS, World},
};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// Retracted payloads are deleted "within minutes".
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(300);
/// Lets the dials and delayed messages of the last faults end before idle traffic is measured.
const QUIET_TIME: Duration = Duration::from_secs(10);
const IDLE_TIME: Duration = Duration::from_secs(20);
const MAX_IDLE_BYTES_PER_SECOND: u64 = 2000;
const SCALE_PARTITION_TIME: Duration = Duration::from_secs(90);

/// What happened in a run that passed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub seed: u64,
    pub simulated_time: Duration,
    pub task_count: u64,
    pub event_count: u64,
    pub ack_count: u64,
    pub refusal_count: u64,
    /// Refusals after more than 5 s, of writes whose replicas failed midway or were reachable but stuck.
    pub late_refusal_count: u64,
    pub unknown_outcome_count: u64,
    pub version_count: u64,
    pub withdrawal_count: u64,
    pub eviction_count: u64,
    /// Encoded payloads that a node fetched and decoded.
    pub decoding_count: u64,
    /// Those of `decoding_count` that are large enough for a binding.
    pub large_decoding_count: u64,
    pub wrong_summary_count: u64,
    /// Files that a node held by a binding, before or without its own decoding.
    pub binding_count: u64,
    /// Those of `binding_count` whose file is chained.
    pub chained_binding_count: u64,
    pub chained_upload_count: u64,
    /// The exits after SIGTERM.
    pub shutdown_count: u64,
    /// The measurements of a disk that lacked its headroom.
    pub headroom_shortage_count: u64,
    pub rebase_count: u64,
    pub finalization_count: u64,
    pub dial_count: u64,
    pub fault_counts: BTreeMap<Fault, u64>,
    pub max_link_count: usize,
    /// In a scale test, the time until every node was ready and knew every member.
    pub join_time: Duration,
    /// From the end of the faults and writes.
    pub convergence_time: Duration,
    /// Whether merges took so long that they dominate that time.
    pub has_long_merges: bool,
    /// The mean over the nodes.
    pub idle_bytes_per_second: u64,
    pub sharing: SharingReport,
}

/// What the shared merges of all nodes did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SharingReport {
    /// The merges that gave a model.
    pub merge_count: u64,
    /// Those of them in which the node trusted a stripe that only it had computed.
    pub fallback_count: u64,
    /// Those of them in which an owner was late, unreachable or wrong.
    pub late_owner_count: u64,
    pub cancellation_count: u64,
    pub cut_message_count: u64,
    pub failure_count: u64,
    pub outvoted_count: u64,
    pub stripe_count: u64,
    /// The computed stripes that needed every delta.
    pub cold_stripe_count: u64,
    pub patch_count: u64,
    pub base_patch_count: u64,
    pub invalid_patch_count: u64,
    pub processor_time: Duration,
    /// The faults that began at an owner in the middle of a version.
    pub owner_fault_counts: BTreeMap<Fault, u64>,
}

pub fn run_scenario(scenario: Scenario, trace: Option<Trace>) -> Result<Report, Violation> {
    let mut world = World::new(scenario, trace);
    world.catch_panic(World::run_phases)?;
    Ok(Report { seed: world.scenario.seed, simulated_time: world.now, ..world.report })
}

impl World {
    pub fn catch_panic<T>(
        &mut self,
        run: impl FnOnce(&mut Self) -> Result<T, Violation>,
    ) -> Result<T, Violation> {
        catch_unwind(AssertUnwindSafe(|| run(self))).unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let message =
                text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("panic").to_owned();
            Err(Violation { check: Check::NoPanic, time: self.now, message })
        })
    }

    /// Runs until `condition` holds, and returns how long that took.
    pub fn wait_until(
        &mut self,
        check: Check,
        timeout: Duration,
        condition: impl Fn(&Self) -> Result<(), String>,
    ) -> Result<Duration, Violation> {
        let start = self.now;
        while let Err(reason) = condition(self) {
            if self.now >= start + timeout {
                self.report_violation(check, format!("after {timeout:?}, {reason}"));
            }
            self.run_for(CHECK_INTERVAL)?;
        }
        Ok(self.now - start)
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let end = self.now + duration;
        while self.now < end {
            self.advance_time(CHECK_INTERVAL.min(end - self.now))?;
            self.check_progress();
            self.sample_phase();
        }
        self.violation.clone().map_or(Ok(()), Err)
    }

    /// Convergence in 60 s is promised only if the merges fit into that time.
    fn get_convergence_timeout(&self) -> Duration {
        if self.report.has_long_merges {
            self.get_starvation_timeout()
        } else {
            CONVERGENCE_TIMEOUT
        }
    }

    /// Returns the time until convergence, of which `elapsed` has passed. Long merges extend the
    /// limit only by the time in which one runs.
    fn wait_for_convergence(&mut self, mut elapsed: Duration) -> Result<Duration, Violation> {
        let mut idle_time = elapsed;
        while let Err(reason) = self.check_convergence() {
            if elapsed >= self.get_convergence_timeout() || idle_time >= CONVERGENCE_TIMEOUT {
                self.report_violation(Check::Convergence, format!("after {elapsed:?}, {reason}"));
            }
            self.unite_separate_fleets();
            let is_merging = self.iter_processes().any(|(_, process)| {
                process.pools.values().any(|pool| pool.uncancelled_set.is_some())
            });
            self.run_for(CHECK_INTERVAL)?;
            elapsed += CHECK_INTERVAL;
            idle_time += if is_merging { Duration::ZERO } else { CHECK_INTERVAL };
        }
        Ok(elapsed)
    }

    pub fn run_phases(&mut self) -> Result<(), Violation> {
        self.report.has_long_merges = self.scenario.merge_time >= LONG_MERGE_TIME;
        self.store_history();
        if self.scenario.has_upgrade {
            self.start_upgrade();
        }
        if self.scenario.is_scale_test {
            self.start_scale_test()?;
        } else {
            if self.list_persistent_nodes() != self.list_nodes() {
                self.list_persistent_nodes().for_each(|node| self.start_process(node));
                self.wait_until(Check::Convergence, CONVERGENCE_TIMEOUT, Self::check_readiness)?;
                self.create_pool_everywhere(crate::upload::FOUNDING_POOL_NAME)?;
                self.observe_disturbance();
            }
            for node in self.list_nodes() {
                let delay = self.draw_duration(0.001..2.0);
                self.schedule_task(delay, move |world| world.start_process(node));
            }
        }
        self.start_workload();
        self.schedule_fault();
        self.run_for(self.scenario.duration)?;
        // The rest of a long partition has fewer writes and faults, to bound the run's cost.
        self.scenario.mean_write_gap = Duration::from_secs(15);
        self.scenario.mean_fault_gap = Duration::from_secs(30);
        self.run_for(self.faults.end_time.saturating_sub(self.now))?;
        self.end_workload();
        self.end_faults();
        // Uploads that have started become writes.
        self.run_for(CHECK_INTERVAL)?;
        self.report.convergence_time = self.wait_for_convergence(CHECK_INTERVAL)?;
        self.wait_until(Check::NoLeak, CLEANUP_TIMEOUT, Self::check_cleanup)?;
        self.check_idle_traffic()?;
        self.create_pool_everywhere("final")?;
        self.wait_for_convergence(Duration::ZERO)?;
        self.wait_until(Check::NoLeak, CLEANUP_TIMEOUT, Self::check_cleanup).map(drop)
    }

    fn store_history(&mut self) {
        let pool_id = Hash(self.rng.random());
        let create_record = |index: usize| {
            let (payload_hash, team) = (Hash(self.rng.random()), String::new());
            let operation = Operation::Retract { pool_id, payload_hash, revision: 0, team };
            Record::new(START_UNIX_MS - index as u64 / 3, &operation)
        };
        let records: Vec<_> = (0..self.scenario.history_size).map(create_record).collect();
        self.observe_history(&records);
        self.observe_founding_by_history(&records);
        for host in self.hosts.iter_mut().take(REPLICA_COUNT) {
            host.disk.log.replace_records(&records);
        }
    }

    fn start_scale_test(&mut self) -> Result<(), Violation> {
        self.list_nodes().for_each(|node| self.start_process(node));
        self.report.join_time =
            self.wait_until(Check::Convergence, CONVERGENCE_TIMEOUT, Self::check_readiness)?;
        let partition_delay = self.scenario.duration.saturating_sub(SCALE_PARTITION_TIME);
        self.schedule_task(partition_delay, |world| {
            world.partition_regions(world.scenario.region_count, SCALE_PARTITION_TIME);
        });
        self.schedule_task(self.scenario.duration * 3 / 4, |world| {
            let candidates = world.scenario.seed_count..world.hosts.len();
            for node in candidates.sample(&mut world.rng, world.hosts.len() / 20) {
                if world.is_disk_expendable(node) {
                    world.destroy_host(node);
                }
            }
        });
        Ok(())
    }

    /// Creates a pool, with retries, and waits until every node has published it.
    pub fn create_pool_everywhere(&mut self, name: &str) -> Result<Hash, Violation> {
        let base = BlobRef { hash: Hash(self.rng.random()), size: 1000 };
        let definition = PoolDefinition {
            name: name.to_owned(),
            recipe: base.hash.0.to_vec(),
            base,
            generation: 0,
        };
        let (pool_id, PoolDefinition { name, recipe, .. }) =
            (definition.compute_pool_id(), definition);
        let node = self.draw_node();
        // An ephemeral node joins only after the first write.
        let node =
            if self.hosts[node].start_count == 0 && self.is_ephemeral(node) { 0 } else { node };

        self.send_request(
            node,
            WriteRequest::CreatePool {
                name,
                recipe,
                base,
                deletion_count: None,
                base_versions: Vec::new(),
            },
            u32::MAX,
        );
        self.wait_until(Check::NoStall, self.get_convergence_timeout(), |world| {
            let is_acknowledged = world.workload.pool_ids.contains(&pool_id);
            is_acknowledged.then_some(()).ok_or("a new pool is not acknowledged")?;
            world.check_pool_served(pool_id, 0)
        })?;
        Ok(pool_id)
    }

    /// Returns how many chunks and chunk hashes still have a bit that a fault has flipped.
    fn count_flipped_chunks(&self) -> u64 {
        let files = self.hosts.iter().flat_map(|host| host.disk.files.values());
        let damaged_files = files.filter(|file| file.was_damaged);
        damaged_files.map(|file| file.corrupt_chunks.len() + file.corrupt_hashes.len()).sum()
    }

    /// Returns whether the node shares a merge of a pool that it has withdrawn as the miscomputing node.
    fn is_repairing_model(&self, node: usize) -> bool {
        let process = self.hosts[node].process.as_ref();
        let mut pools = process.into_iter().flat_map(|process| process.pools.values());
        self.scenario.sharing.is_some()
            && self.faults.is_wrong_forever
            && pools.any(|pool| pool.is_withdrawn && pool.uncancelled_set.is_some())
    }

    /// Runs for [`IDLE_TIME`], and returns the payload bytes that the miscomputing node has received
    /// while it was repairing a model.
    fn measure_model_repair(&mut self) -> Result<u64, Violation> {
        let Some(node) = self.faults.wrong_node else { return self.run_for(IDLE_TIME).map(|()| 0) };
        let count_bytes = |world: &Self| world.network.interfaces[node].traffic.payload_received;
        let (end_time, mut repair_bytes) = (self.now + IDLE_TIME, 0);
        while self.now < end_time {
            let (start_count, was_repairing) = (count_bytes(self), self.is_repairing_model(node));
            self.run_for(CHECK_INTERVAL)?;
            if was_repairing || self.is_repairing_model(node) {
                repair_bytes += count_bytes(self) - start_count;
            }
        }
        Ok(repair_bytes)
    }

    /// Returns the time until the last timeout of a blob without an intact copy. Such a blob may raise no
    /// alarm for the cleanup to wait for, and the fleet searches for it once before that timeout.
    fn get_remaining_search_time(&self) -> Duration {
        let is_lost = |hash: &&Hash| !self.hosts.iter().any(|it| it.disk.has_intact_copy(**hash));
        let idle_times = self.oracle.upload_times.keys().filter(is_lost).flat_map(|hash| {
            (self.iter_processes())
                .filter_map(|(_, process)| process.core.get_transfer_idle_time(&PayloadId(*hash)))
        });
        idle_times.min().map_or(Duration::ZERO, |time| UNAVAILABLE_TIMEOUT.saturating_sub(time))
    }

    fn check_idle_traffic(&mut self) -> Result<(), Violation> {
        let count_sent_bytes = |world: &Self| -> u64 {
            let traffic = world.network.interfaces.iter().map(|interface| interface.traffic);
            traffic.map(|traffic| traffic.control_sent + traffic.payload_sent).sum()
        };
        let repair_deadline = self.now + self.get_convergence_timeout();
        self.run_for(QUIET_TIME.max(self.get_remaining_search_time()))?;
        loop {
            let (start_count, flip_count) = (count_sent_bytes(self), self.count_flipped_chunks());
            let loss_count = self.count_discovered_losses();
            let may_repair_model = self.now < repair_deadline;
            let patch_bytes = self.measure_model_repair()?;
            let node_seconds = IDLE_TIME.as_secs() * self.iter_processes().count() as u64;
            let sent_bytes = count_sent_bytes(self) - start_count;
            let rate = sent_bytes / node_seconds;
            self.report.idle_bytes_per_second = rate;
            if rate <= MAX_IDLE_BYTES_PER_SECOND {
                return Ok(());
            }
            self.run_for(QUIET_TIME)?;
            // Nodes that find the damage of a lost blob try each other's copies, and 20 s later merge a
            // version without it. Each happens once.
            if self.report.fault_counts.contains_key(&Fault::LostBlob)
                && self.count_discovered_losses() > loss_count
            {
                continue;
            }
            // A node that repairs an old flip is not idle. Each flip excuses one chunk, and the
            // measurement is repeated.
            let repair_count = flip_count.saturating_sub(self.count_flipped_chunks());
            // Convergence accepts the miscomputing node's withdrawal, after which it may still fetch
            // the patches of a right model. That must end.
            let excused_bytes =
                repair_count * CHUNK_SIZE as u64 + if may_repair_model { patch_bytes } else { 0 };
            let other_bytes = sent_bytes.saturating_sub(excused_bytes);
            if other_bytes / node_seconds > MAX_IDLE_BYTES_PER_SECOND {
                let message = format!("an idle node sends {rate} B/s");
                self.report_violation(Check::BoundedIdleTraffic, message);
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests;
