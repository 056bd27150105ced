//! The records that concern the whole fleet.

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use super::Operation;

/// The encoding is positional: append variants.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FleetFact {
    /// No member runs a release below `wire_version`, so nodes may use that release's formats.
    Finalized { wire_version: u32 },
    /// The fleet has this id. One that was united from several fleets has all their ids.
    Identified { fleet_id: Hash },
    /// An admin has stated that the node's incarnations up to `incarnation` have stopped.
    MemberRemoved { node_id: Hash, incarnation: u64 },
    /// The node may have started again since `incarnation` announced its shutdown, and only removed members
    /// may know of that.
    ShutdownRevoked { node_id: Hash, incarnation: u64 },
    /// It has no effect here. A node of wire version 6 cannot decode it, and stops the pool of its record.
    Wire6Refused,
    /// A union has made this node of the fleet `fleet_id` a member, before the two fleets have linked.
    MemberUnited { fleet_id: Hash, node_id: Hash, address: String, region: String },
}

impl FleetFact {
    pub fn into_operation(self) -> Operation {
        Operation::Fleet { pool_id: Hash::default(), fact: self }
    }
}
