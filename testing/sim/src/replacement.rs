//! After a run, an operator replaces every node, and waits only until each new one is ready.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::Hash;
use rand::RngExt;

use crate::{Check, Scenario, Violation, disk::Disk, world::World};

const READINESS_TIMEOUT: Duration = Duration::from_secs(120);
/// Shorter than a tick, so that a background transfer gets no time beyond the readiness.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// Fails if the fleet loses a blob of which it had two copies. The scenario must retain everything.
/// Returns the count of those blobs that no existing pool requires.
pub fn run_replacement(scenario: Scenario) -> Result<usize, Violation> {
    World::new(scenario, None).catch_panic(|world| {
        world.run_phases()?;
        let mut hashes = world.list_blobs_with_copies(2);
        world.list_nodes().try_for_each(|node| world.replace_node(node))?;
        if let Some(hash) = hashes.difference(&world.list_blobs_with_copies(1)).next() {
            let message = format!("the replacement of every node has lost blob {hash:?}");
            return Err(Violation { check: Check::NoLostWrite, time: world.now, message });
        }
        for (_, process) in world.iter_processes() {
            hashes.retain(|hash| !process.core.get_pools().is_referenced(hash));
        }
        Ok(hashes.len())
    })
}

impl World {
    /// Lists the blobs of existing and deleted pools, and their replaced payloads.
    fn list_blobs_with_copies(&self, copy_count: usize) -> BTreeSet<Hash> {
        let mut hashes = BTreeSet::new();
        for ledger in self.iter_processes().map(|(_, process)| &process.observation.ledger) {
            for pool_id in ledger.iter_unpurged_pools() {
                hashes.extend(ledger.iter_blobs(pool_id));
                hashes.extend(ledger.iter_replaced(pool_id).map(|tag| tag.payload_hash));
            }
        }
        hashes.retain(|hash| {
            self.hosts[self.list_persistent_nodes()]
                .iter()
                .filter(|host| host.disk.has_intact_copy(*hash))
                .count()
                >= copy_count
        });
        hashes
    }

    fn replace_node(&mut self, node: usize) -> Result<(), Violation> {
        self.stop_process(node, false);
        let disk = Disk::new(self.scenario.create_node_id(node, Hash(self.rng.random())));
        self.damage_disk(node, |world| world.hosts[node].disk = disk);
        self.start_process(node);
        let deadline = self.now + READINESS_TIMEOUT;
        while !self.get_process(node).is_some_and(|process| process.core.is_ready()) {
            if self.now >= deadline {
                self.report_violation(Check::NoStall, format!("the new node{node} is not ready"));
            }
            self.advance_time(CHECK_INTERVAL)?;
        }
        Ok(())
    }
}
