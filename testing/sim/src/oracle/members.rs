//! A settled fleet agrees on whom its waits cover: every running node, and no removed incarnation.

use mergemesh_crdt::FleetFact;
use mergemesh_protocol::{MemberSelection, WriteRequest};

use crate::world::World;

impl World {
    pub(super) fn check_members(&self) -> Result<(), String> {
        let facts = self.workload.acks.iter().flat_map(|ack| match &ack.attempt.request {
            WriteRequest::AddFleetFacts(facts) => &facts[..],
            _ => &[],
        });
        let mut first_awaited = None;
        for (node, process) in self.iter_processes() {
            let silent = process.core.list_silent_members([].into_iter());
            let awaited = Vec::from_iter(silent.into_iter().map(|member| member.identity));
            let mut running = self.iter_processes().map(|(_, other)| other.core.get_identity());
            if let Some(identity) = running.find(|identity| !awaited.contains(identity)) {
                return Err(format!("node{node} does not await {identity:?}"));
            }
            if *first_awaited.get_or_insert_with(|| awaited.clone()) != awaited {
                return Err(format!("node{node} awaits {awaited:?} instead of {first_awaited:?}"));
            }
            let down = process.core.select_removable_members(&MemberSelection::default(), &[]);
            for member in down.map_err(|error| error.to_string())? {
                let covers_member = |fact: &FleetFact| {
                    matches!(*fact, FleetFact::MemberRemoved { node_id, incarnation }
                        if node_id == member.identity.node_id && incarnation >= member.incarnation)
                };
                if facts.clone().any(covers_member) {
                    return Err(format!("node{node} awaits the removed {member:?}"));
                }
            }
        }
        Ok(())
    }
}
