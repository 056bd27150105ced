//! The record of a policy write.

use std::{collections::BTreeSet, num::NonZeroU64};

use mergemesh_types::{Hash, Norm, Policy, Requirement, Weight};
use serde::{Deserialize, Serialize};

/// The origin of a rule whose value the write omits, and leaves to the earlier writes.
pub(crate) const OMITTED_ORIGIN: u64 = u64::MAX;

/// The whole policy after one write, so a replica needs no earlier record. Only a block list that
/// exceeds the record is omitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyWrite {
    pub pool_id: Hash,
    pub observed_head: Hash,
    /// Exceeds the sequence of `observed_head`, and the count of writes that its node had.
    pub sequence: u64,
    /// The team of the admin's token.
    pub team: String,
    #[serde(with = "StoredPolicy")]
    pub policy: Policy,
}

/// The rules that a `SetPolicy` stores, by position.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Policy")]
struct StoredPolicy {
    writers: Option<BTreeSet<String>>,
    promoters: Option<BTreeSet<String>>,
    block: BTreeSet<String>,
    max_weight: Option<Weight>,
    max_live: Option<u32>,
    max_norm: Option<Norm>,
    require_stage: bool,
    freeze: bool,
    #[serde(skip)]
    max_rate: Option<NonZeroU64>,
    #[serde(skip)]
    require: BTreeSet<Requirement>,
}

/// The rules that a `SetExtendedPolicy` adds. A `SetPolicy` leaves them to the other writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExtendedRules {
    pub max_rate: Option<NonZeroU64>,
    pub require: BTreeSet<Requirement>,
    pub origins: [u64; Policy::RULE_COUNT - Policy::BASIC_RULE_COUNT],
}

/// Follows a `SetPolicy` in the same record, and names writes by their id prefixes. A write of an
/// earlier release has none: it changes every rule, and only the highest-ordered of them counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyDetails {
    /// In the order of [`Policy::split_rules`].
    pub origins: [u64; Policy::BASIC_RULE_COUNT],
    pub observed_prefixes: BTreeSet<u64>,
    /// Distinguishes equal changes of different requests from the attempts of one.
    pub request_id: Option<Hash>,
}

impl PolicyDetails {
    /// Leaves the block list to the earlier writes.
    pub fn omit_block_list(&mut self) {
        self.origins[Policy::BLOCK_INDEX] = OMITTED_ORIGIN;
    }
}

impl PolicyWrite {
    /// Every attempt of a request has the same id, which clients name as the head.
    pub fn compute_id(&self, request_id: Option<Hash>) -> Hash {
        let bytes = postcard::to_stdvec(&self.policy).expect("a policy is serializable");
        let id = Hash::hash_parts(&[b"mergemesh policy v1\0", &self.observed_head.0, &bytes]);
        request_id.map_or(id, |request_id| Hash::hash_parts(&[&id.0, &request_id.0]))
    }
}
