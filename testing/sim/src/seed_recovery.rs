//! The seeds return together with empty or old disks, while other nodes hold newer records.

use std::time::Duration;

use mergemesh_protocol::REPLICA_COUNT;
use mergemesh_types::Hash;
use rand::RngExt;

use crate::{Check, Scenario, Violation, disk::Disk, world::World};

const TIMEOUT: Duration = Duration::from_secs(60);
/// Shorter than a tick, so that no catch-up is overlooked.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// Lets the member list be saved, and temporary links close.
const SETTLING_TIME: Duration = Duration::from_secs(6);

#[derive(Clone, Debug)]
pub struct SeedRecoverySettings {
    pub node_count: usize,
    /// The first 3 seeds return, and the others stay down.
    pub seed_count: usize,
    /// The count of other nodes that keep running. The rest fail with the seeds.
    pub survivor_count: usize,
    /// Whether the seeds have backups from before any other node joined, or else empty disks.
    pub has_old_disks: bool,
    /// Whether the failed hosts are silent, or else refuse connections.
    pub is_power_loss: bool,
    pub downtime: Duration,
    /// How far the wall clocks advance in addition, as a long downtime would move them.
    pub clock_jump: Duration,
    pub seed: u64,
}

/// Fails if a seed catches up without the fleet's records. Returns the time until the first seed
/// has a link to a survivor.
pub fn measure_seed_recovery(settings: &SeedRecoverySettings) -> Result<Duration, Violation> {
    let scenario = Scenario {
        seed_count: settings.seed_count,
        ..Scenario::create_scale_test(settings.seed, settings.node_count)
    };
    World::new(scenario, None).catch_panic(|world| {
        let disks = world.grow_fleet(settings.has_old_disks)?;
        world.restore_seeds(settings, disks)
    })
}

impl World {
    /// Starts the fleet, and returns disks for the first seeds that lack its last record.
    fn grow_fleet(&mut self, has_old_disks: bool) -> Result<Vec<Disk>, Violation> {
        let mut disks = Vec::new();
        (0..REPLICA_COUNT).for_each(|node| self.start_process(node));
        self.run_for(SETTLING_TIME)?;
        for host in &self.hosts[..REPLICA_COUNT] {
            let empty_disk = Disk::new(Hash(self.rng.random()));
            disks.push(if has_old_disks { host.disk.clone() } else { empty_disk });
        }
        self.list_nodes().for_each(|node| self.start_process(node));
        self.wait_until(Check::Convergence, TIMEOUT, Self::check_readiness)?;
        self.create_pool_everywhere("new")?;
        self.run_for(SETTLING_TIME).map(|()| disks)
    }

    fn count_records(&self, node: usize) -> usize {
        let process = self.hosts[node].process.as_ref();
        process.map_or(0, |process| process.core.get_records().get_count())
    }

    fn restore_seeds(
        &mut self,
        settings: &SeedRecoverySettings,
        disks: Vec<Disk>,
    ) -> Result<Duration, Violation> {
        let first_survivor = settings.node_count - settings.survivor_count;
        let expected_count = self.count_records(first_survivor);
        (0..first_survivor).for_each(|node| self.stop_process(node, settings.is_power_loss));
        for host in &mut self.hosts {
            host.clock_offset_ms += settings.clock_jump.as_millis() as i64;
        }
        self.run_for(settings.downtime)?;
        for (node, disk) in disks.into_iter().enumerate() {
            self.damage_disk(node, |world| world.hosts[node].disk = disk);
            self.start_process(node);
        }
        let (start, mut contact_delay) = (self.now, TIMEOUT);
        loop {
            self.advance_time(CHECK_INTERVAL)?;
            let mut caught_up_count = 0;
            for (node, process) in self.iter_processes().take(REPLICA_COUNT) {
                if process.links.values().any(|end| end.peer >= first_survivor) {
                    contact_delay = contact_delay.min(self.now - start);
                }
                caught_up_count += usize::from(process.core.is_caught_up());
                if process.core.is_caught_up() && self.count_records(node) < expected_count {
                    let message = format!("node{node} caught up without the fleet's records");
                    let check = Check::CatchUpBeforeServing;
                    return Err(Violation { check, time: self.now, message });
                }
            }
            if caught_up_count == REPLICA_COUNT {
                return Ok(contact_delay);
            } else if self.now > start + TIMEOUT {
                let message = format!("the seeds have not caught up after {TIMEOUT:?}");
                return Err(Violation { check: Check::NoStall, time: self.now, message });
            }
        }
    }
}
