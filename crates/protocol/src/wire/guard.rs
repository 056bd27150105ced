//! What a write's plan has observed, so that a replica can supply what it has not.

use std::collections::BTreeSet;

use mergemesh_crdt::SlotKey;
use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

/// A part of the state on which a plan depends. All but `PoolName` belong to the guard's pool.
/// A guard that exceeds its size limit omits the last variants first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    /// The creations, deletions, restores and purges of the guard's pool and the pools of this name.
    PoolName(String),
    Policy,
    Files,
    /// The pins and the channel of this name.
    VersionName(String),
    Slot(SlotKey),
    /// The adds of this contribution id.
    Pushes(Hash),
    /// The slot records that name this contribution id.
    Selections(Hash),
    /// The retractions, restrictions and resubmissions of this payload hash.
    Removals(Hash),
    /// The records that make the slots of this team live, which `max-live` counts.
    LiveSlots(String),
    /// The annotations of this set digest. It needs a finalized fleet.
    Annotations(Hash),
    /// The ancestry records of the pool's base, and the retractions in it. It needs a finalized fleet.
    Ancestry,
    /// `Removals` of this payload hash in every ancestor of the pool. It needs wire version 7.
    AncestorRemovals(Hash),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guard {
    pub pool_id: Hash,
    pub topics: BTreeSet<Topic>,
    /// The id prefixes of the records that decide `topics` on the entry node.
    pub observed_prefixes: BTreeSet<u64>,
}
