//! Writes to slots: activation, deactivation and rollback, and the heads that they name.

use mergemesh_types::{Hash, Weight};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::ContributionState;

/// Selects a head. Exactly one of `slot` and `contribution` is required.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HeadParameters {
    /// A slot of the token's team, for a push with `slot`.
    pub slot: Option<String>,
    /// A contribution id, for a push that `replaces` it, its activation or its deactivation.
    #[param(value_type = Option<String>)]
    pub contribution: Option<Hash>,
    /// Answers at once, without asking other nodes for newer writes. The head may then be stale.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub local: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeadResponse {
    /// Changes with every write to the slot, or to any slot of the contribution, and with every
    /// deactivation in the pool. The latter fails only a request that could undo it.
    #[schema(value_type = String)]
    pub head: Hash,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ActivationParameters {
    /// From 2^-10 to 2^20. Default: the contribution's last weight.
    #[param(value_type = Option<f32>)]
    pub weight: Option<Weight>,
    /// From `GET head?contribution=`. The write gets `conflict` if the head has changed since.
    #[param(value_type = Option<String>)]
    pub head: Option<Hash>,
    /// Any text that all attempts of this request share, and no other request has.
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeactivationParameters {
    /// From `GET head?contribution=`. The write gets `conflict` if the head has changed since.
    #[param(value_type = Option<String>)]
    pub head: Option<Hash>,
    /// Any text that all attempts of this request share, and no other request has.
    pub request_id: Option<String>,
}

/// A contribution after a write, as the entry node sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct SlotOutcome {
    /// Never `pending`. A duplicate reports what later writes have made of the contribution.
    pub state: ContributionState,
    #[schema(value_type = f32)]
    pub weight: Weight,
    /// Null for an implicit slot.
    pub slot: Option<String>,
    /// The contribution that the slot had before the write.
    #[schema(value_type = Option<String>)]
    pub replaced: Option<Hash>,
    /// The `write` parameter of a wait. Null if the request selects and removes nothing, and for a push without a slot until the fleet is finalized.
    #[schema(value_type = Option<String>)]
    pub write_id: Option<Hash>,
}

/// The outcome of a push without a slot.
impl Default for SlotOutcome {
    fn default() -> Self {
        let (state, weight) = (ContributionState::Live, Weight::ONE);
        Self { state, weight, slot: None, replaced: None, write_id: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ActivationResponse {
    #[schema(value_type = String)]
    pub contribution_id: Hash,
    #[serde(flatten)]
    pub outcome: SlotOutcome,
    /// True if the request changed nothing.
    pub duplicate: bool,
    /// The nodes on which the write is durable.
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    /// The distinct regions of `replicas`. It has one entry if no second region could take the write.
    #[serde(default)]
    pub replica_regions: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RollbackPlanParameters {
    /// A set digest, or the name of a pin or a channel.
    pub version: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RollbackParameters {
    /// A set digest, or the name of a pin or a channel.
    pub version: String,
    /// Any text that all attempts of this request share, and no other request has.
    pub request_id: Option<String>,
}

/// The heads of the slots that a rollback changes. A slot whose head has changed since is left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RollbackPlan {
    /// In a request, it must be the digest of `version` if it is present.
    #[schema(value_type = Option<String>)]
    pub set_digest: Option<Hash>,
    #[schema(value_type = Vec<String>)]
    pub heads: Vec<Hash>,
    /// Identifies the slots of the pin or the channel that `version` named, for a request that gives its digest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub manifest_hash: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RollbackResponse {
    /// The digest of the version, which the pool has again unless `concurrent_count` is positive.
    #[schema(value_type = String)]
    pub set_digest: Hash,
    /// The slots that the rollback has written.
    pub changed_count: u64,
    /// The slots that differ from the version, because of concurrent or later writes.
    pub concurrent_count: u64,
    /// The `write` parameter of a wait.
    #[schema(value_type = Option<String>)]
    pub write_id: Option<Hash>,
    /// True if the request changed nothing.
    pub duplicate: bool,
    /// The nodes on which the write and the payloads that it brings back are durable.
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    /// The distinct regions of `replicas`. It has one entry if no second region could take the write.
    #[serde(default)]
    pub replica_regions: Vec<String>,
}
