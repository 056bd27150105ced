//! Channels: names that move from one pinned version to the next.

use std::fmt;

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{PinState, RollbackState};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PromoteParameters {
    /// `latest` (default), a set digest, or the name of a pin or a channel.
    pub version: Option<String>,
    /// Instead of `version`: the channel's previous version. Needs `head`, `request_id` or `expect`.
    pub previous: bool,
    /// The set digest that the channel must have on the entry node.
    #[param(value_type = Option<String>)]
    pub expect: Option<Hash>,
    /// The channel's `head`, or 64 zeros for a new one. The write gets `conflict` if it has changed.
    #[param(value_type = Option<String>)]
    pub head: Option<Hash>,
    /// Any text that all attempts of this request share, and no other request has.
    pub request_id: Option<String>,
    /// The pin or the channel from which the digest in `version` was read, so that its slots are kept.
    pub slots_from: Option<String>,
    /// What the version's annotations must meet, separated by `;`, such as `loss<=3.4;review`.
    pub require: Option<String>,
}

/// What the request has promoted. After a duplicate, the channel may have moved on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PromoteResponse {
    pub name: String,
    #[schema(value_type = String)]
    pub set_digest: Hash,
    #[schema(value_type = String)]
    pub model_hash: Hash,
    /// Counts the channel's moves.
    pub sequence: u64,
    #[schema(value_type = String)]
    pub head: Hash,
    /// True if the request changed nothing.
    pub duplicate: bool,
    /// The nodes on which the write and the channel's models are durable.
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    /// The distinct regions of `replicas`. It has one entry if no second region could take the write.
    #[serde(default)]
    pub replica_regions: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChannelList {
    pub channels: Vec<ChannelEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChannelEntry {
    pub name: String,
    /// The team that created the channel.
    pub owner: String,
    /// The team of the last promotion.
    pub team: String,
    /// Changes with every promotion.
    #[schema(value_type = String)]
    pub head: Hash,
    /// Counts the channel's moves.
    pub sequence: u64,
    #[schema(value_type = String)]
    pub set_digest: Hash,
    #[schema(value_type = String)]
    pub model_hash: Hash,
    pub promoted_at_ms: u64,
    /// `pending` while this node fetches the version, and serves the one before it.
    pub state: PinState,
    /// Up to two earlier versions, the most recent first. They stay pinned.
    #[schema(value_type = Vec<String>)]
    pub previous: Vec<Hash>,
    /// True if the last move went back to the version before it.
    #[serde(default)]
    pub reversed: bool,
    /// Versions of concurrent promotions that lost. They stay pinned until the next promotion.
    #[schema(value_type = Vec<String>)]
    pub conflicts: Vec<Hash>,
    /// The version's contributions that were retracted after its promotion.
    #[schema(value_type = Vec<String>)]
    pub retracted: Vec<Hash>,
    /// For the current version.
    #[serde(default)]
    pub rollback: RollbackState,
}

impl ChannelEntry {
    pub fn iter_digests(&self) -> impl Iterator<Item = Hash> {
        [self.set_digest].into_iter().chain(self.previous.iter().chain(&self.conflicts).copied())
    }
}

/// A channel whose version has contributions that were retracted after its promotion.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChannelWarning {
    pub pool: String,
    pub channel: String,
    #[schema(value_type = String)]
    pub set_digest: Hash,
    /// The lowest of the ids. The channel's entry lists all.
    #[schema(value_type = String)]
    pub retracted_id: Hash,
    pub retracted_count: u64,
}

impl fmt::Display for ChannelWarning {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { pool, channel, retracted_id, retracted_count, .. } = self;
        write!(
            formatter,
            "channel {channel} of pool {pool} has retracted contribution {retracted_id}"
        )?;
        if *retracted_count > 1 {
            write!(formatter, " and {} more", retracted_count - 1)?;
        }
        formatter.write_str("; promote another version")
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventParameters {
    /// Follow this channel instead of `latest`. `sequence` then counts its moves.
    pub channel: Option<String>,
}
