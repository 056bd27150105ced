use std::collections::BTreeSet;

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use super::FleetIdentity;

/// The first message on a link, from which the receiver decides whether both ends are of one fleet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FleetHello {
    /// It has every fleet id only in a reply without `shared_id`.
    pub identity: FleetIdentity,
    /// The hashes of the sender's seeds, and of the addresses that those advertise.
    pub seed_keys: BTreeSet<u64>,
    /// Every other hello is answered with a reply.
    pub is_reply: bool,
    /// In a reply, an id of the receiver's identity that the sender has as a fleet id or a record.
    pub shared_id: Option<Hash>,
    /// The sender's node id and then the lowest others, if its fleet has records but no `Identified` fact.
    pub member_ids: Vec<Hash>,
    /// The members that have been down longest, if the fleet has records but no `Identified` fact.
    pub down_member_ids: Vec<Hash>,
    /// The fleet has run the previous release, and has not been finalized since. Neither its first write
    /// nor a union may finalize it.
    pub has_seen_previous_release: bool,
    /// The sender's members have all been upgraded, but too few are live to store a finalization.
    pub is_upgraded_below_quorum: bool,
}
