//! Measures membership and anti-entropy in phases: a mass join, an idle period, CPU starvation, a
//! regional partition and its heal. The oracle still runs.

use std::time::Duration;

use mergemesh_crdt::{Operation, Record};
use mergemesh_protocol::REPLICA_COUNT;
use mergemesh_types::Hash;
use rand::{RngExt, seq::IteratorRandom};

use crate::{
    Check, PhaseReport, Scenario, Violation,
    world::{START_UNIX_MS, World},
};

const TIMEOUT: Duration = Duration::from_secs(120);
/// Lets temporary links close, so that their cost counts toward the phase that opened them.
const SETTLING_TIME: Duration = Duration::from_secs(8);
const IDLE_TIME: Duration = Duration::from_secs(10);
const STARVATION_TIME: Duration = Duration::from_secs(60);
/// How long a starved process runs between two stalls. The longest handshake fits into it.
const TIME_SLICE: Duration = Duration::from_millis(600);

#[derive(Clone, Debug, clap::Args)]
pub struct ControlPlaneSettings {
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(12..))]
    pub nodes: u32,
    /// The records that 3 running nodes hold when the others join
    #[arg(long, default_value_t = 50_000)]
    pub records: usize,
    /// Start with the complete member list and records on every node, instead of joining
    #[arg(long)]
    pub skip_join: bool,
    /// Half of the nodes stall repeatedly for up to this long, for 60 s; 0s skips the phase
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub max_stall: Duration,
    /// How long the 4 regions are partitioned; 0s skips the partition and the heal
    #[arg(long, default_value = "90s", value_parser = humantime::parse_duration)]
    pub partition_time: Duration,
    /// How long two random sides are partitioned while a fifth of the nodes reach both; 0s skips it
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    pub bridged_time: Duration,
    /// The mean gap between small writes during the partition
    #[arg(long, default_value = "1200ms", value_parser = humantime::parse_duration)]
    pub write_gap: Duration,
    /// A dial to a peer that was not dialed for 30 s is delayed by up to this long
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    pub first_packet_delay: Duration,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Join,
    Idle,
    Starvation,
    Partition,
    Heal,
    /// The first and the second half of a non-transitive partition.
    EarlyBridged,
    LateBridged,
}

/// Calls `report_phase` after each phase. A join or a heal ends when every node serves the same
/// records and considers every member live; its counts include [`SETTLING_TIME`] after that.
pub fn measure_control_plane(
    settings: &ControlPlaneSettings,
    mut report_phase: impl FnMut(Phase, PhaseReport),
) -> Result<(), Violation> {
    let scenario = Scenario {
        is_decoding: false,
        mean_write_gap: settings.write_gap,
        max_payload_size: 1000,
        ..Scenario::create_scale_test(settings.seed, settings.nodes as usize)
    };
    World::new(scenario, None).catch_panic(|world| {
        world.meter.first_packet_delay = settings.first_packet_delay;
        if settings.skip_join {
            world.store_retractions(settings.records, world.hosts.len());
            world.start_joined_fleet()?;
            world.run_for(SETTLING_TIME)?;
        } else {
            world.store_retractions(settings.records, REPLICA_COUNT);
            report_phase(Phase::Join, world.measure_join()?);
        }
        world.start_phase();
        world.run_for(IDLE_TIME)?;
        report_phase(Phase::Idle, world.finish_phase());
        if !settings.max_stall.is_zero() {
            report_phase(Phase::Starvation, world.measure_starvation(settings.max_stall)?);
        }
        if !settings.partition_time.is_zero() {
            report_phase(Phase::Partition, world.measure_partition(settings.partition_time)?);
            world.start_phase();
            report_phase(Phase::Heal, world.finish_phase_after_convergence()?);
        }
        if !settings.bridged_time.is_zero() {
            world.start_bridged_partition(settings.bridged_time);
            for phase in [Phase::EarlyBridged, Phase::LateBridged] {
                world.start_phase();
                world.run_for(settings.bridged_time / 2)?;
                report_phase(phase, world.finish_phase());
            }
            world.start_phase();
            report_phase(Phase::Heal, world.finish_phase_after_convergence()?);
        }
        Ok(())
    })
}

impl World {
    /// Stores the same `record_count` records on the first `node_count` disks.
    pub(crate) fn store_retractions(&mut self, record_count: usize, node_count: usize) {
        let (pool_id, payload_hash) = (Hash(self.rng.random()), Hash(self.rng.random()));
        // One payload keeps the derived state small, so that 1,000 nodes fit in memory.
        let create_record = |index: usize| {
            let (revision, team) = (index as u32, "team".to_owned());
            let operation = Operation::Retract { pool_id, payload_hash, revision, team };
            Record::new(START_UNIX_MS - index as u64 * 1000, &operation)
        };
        let records: Vec<_> = (0..record_count).map(create_record).collect();
        self.observe_history(&records);
        for host in self.hosts.iter_mut().take(node_count) {
            host.disk.log.replace_records(&records);
        }
    }

    fn finish_phase_after_convergence(&mut self) -> Result<PhaseReport, Violation> {
        let duration = self.wait_until(Check::Convergence, TIMEOUT, |world| {
            world.check_readiness().and_then(|()| world.check_convergence())
        })?;
        self.run_for(SETTLING_TIME)?;
        Ok(PhaseReport { duration, ..self.finish_phase() })
    }

    fn measure_join(&mut self) -> Result<PhaseReport, Violation> {
        (0..REPLICA_COUNT).for_each(|node| self.start_process(node));
        self.run_for(SETTLING_TIME)?;
        self.start_phase();
        self.list_nodes().for_each(|node| self.start_process(node));
        self.finish_phase_after_convergence()
    }

    fn measure_starvation(&mut self, max_stall: Duration) -> Result<PhaseReport, Violation> {
        self.start_phase();
        let end = self.now + STARVATION_TIME;
        // Nodes that run on time are the ones whose timeouts expire.
        for node in self.list_nodes().sample(&mut self.rng, self.hosts.len() / 2) {
            self.stall_process(node, max_stall, end);
        }
        self.run_for(STARVATION_TIME)?;
        let report = self.finish_phase_after_convergence()?;
        Ok(PhaseReport { duration: STARVATION_TIME + report.duration, ..report })
    }

    /// Alternates between stalls of up to `max_stall` and [`TIME_SLICE`]s until `end`.
    fn stall_process(&mut self, node: usize, max_stall: Duration, end: Duration) {
        let Some(remaining_time) = end.checked_sub(self.now) else { return };
        let stall = max_stall.mul_f64(self.rng.random()).min(remaining_time);
        self.observe_disturbance();
        self.pause_process(node);
        self.meter.stall_ends.insert(node, self.now + stall);
        self.schedule_task(stall, move |world| {
            world.resume_process(node);
            world.schedule_task(TIME_SLICE, move |world| world.stall_process(node, max_stall, end));
        });
    }

    fn start_bridged_partition(&mut self, duration: Duration) {
        let draw_side = |_| (!self.rng.random_bool(0.2)).then(|| self.rng.random_range(0..2));
        let sides = (0..self.hosts.len()).map(draw_side).collect();
        self.partition_nodes(sides, false, duration);
    }

    fn measure_partition(&mut self, duration: Duration) -> Result<PhaseReport, Violation> {
        self.start_phase();
        self.partition_regions(self.scenario.region_count, duration);
        self.start_workload();
        self.run_for(duration)?;
        self.end_workload();
        Ok(self.finish_phase())
    }
}

#[cfg(test)]
mod tests {
    use mergemesh_protocol::WriteRequest;
    use mergemesh_types::BlobRef;

    use super::*;

    #[test]
    fn the_first_member_of_a_region_has_many_links_only_until_the_others_have_joined() {
        let (mut world, node) = (World::new(Scenario::create_scale_test(0, 176), None), 3);
        let (late_nodes, first_nodes): (Vec<_>, Vec<_>) = world.list_nodes().partition(|other| {
            *other != node && world.network.get_region(*other) == world.network.get_region(node)
        });
        for (nodes, expected_counts) in [(first_nodes, 132..176), (late_nodes, 1..32)] {
            nodes.into_iter().for_each(|node| world.start_process(node));
            world.run_for(Duration::from_secs(25)).unwrap();
            let link_count = world.get_process(node).unwrap().links.len();
            assert!(expected_counts.contains(&link_count), "{link_count}");
        }
        // The defect of a node that has kept those links.
        for other in 4..24 {
            let links = std::mem::take(&mut world.get_process(other).unwrap().links);
            world.get_process(node).unwrap().links.extend(links);
        }
        world.check_progress();
        assert_eq!(world.violation.unwrap().check, Check::BoundedLinks);
    }

    #[test]
    fn replicas_span_regions_after_every_remote_neighbor_falls_silent() {
        const WRITE_COUNT: u64 = 20;
        let mut world = World::new(Scenario::create_scale_test(0, 100), None);
        world.start_joined_fleet().unwrap();
        world.run_for(SETTLING_TIME).unwrap();
        let node = 10;
        let links = &world.get_process(node).unwrap().links;
        for peer in links.values().map(|end| end.peer).collect::<Vec<_>>() {
            if world.network.get_region(peer) != world.network.get_region(node) {
                world.pause_process(peer);
            }
        }
        world.observe_disturbance();
        // From now on a write would no longer wait for the silent neighbors.
        world.run_for(Duration::from_secs(5)).unwrap();
        world.start_phase();
        for index in 0..WRITE_COUNT {
            let base = BlobRef { hash: Hash(world.rng.random()), size: 1000 };
            let (name, recipe) = (format!("pool{index}"), base.hash.0.to_vec());
            world.send_request(
                node,
                WriteRequest::CreatePool {
                    name,
                    recipe,
                    base,
                    deletion_count: None,
                    base_versions: Vec::new(),
                },
                0,
            );
            world.run_for(Duration::from_millis(500)).unwrap();
        }
        world.run_for(Duration::from_secs(3)).unwrap();
        let acks = world.finish_phase().acks;
        assert_eq!((acks.total_count, acks.single_region_count), (WRITE_COUNT, 0));
    }
}
