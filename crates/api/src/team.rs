//! Writes to all the contributions of one team.

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The records of a write to this many contributions fit in one message, with the longest names.
pub const MAX_TEAM_PLAN_LENGTH: usize = 5000;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TeamPlanParameters {
    /// Adds `next_plans`.
    #[serde(default)]
    pub all: bool,
}

/// What a team-wide write affects. As its body, it keeps a retry from affecting a later push.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TeamPlan {
    /// At most 5,000, the live ones first, and then those whose payloads the node holds.
    #[schema(value_type = Vec<String>)]
    pub contribution_ids: Vec<Hash>,
    /// The heads of their live slots. If a listed contribution is live in a slot with another head, an
    /// admin's deactivation gives `conflict`, and the team's leaves that slot out.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub heads: Vec<Hash>,
    /// The staged, deactivated and replaced contributions that an admin's deactivation also reserves
    /// for admins. They count towards the 5,000.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub inactive_ids: Vec<Hash>,
    /// The contributions that stay, because another team also owns them.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub shared_ids: Vec<Hash>,
    /// The contributions beyond the first 5,000, which need another write.
    #[serde(default)]
    pub omitted_count: u64,
    /// Distinguishes a deactivation's attempts from an equal request on the other side of a partition.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub request_id: Option<Hash>,
    /// The bodies of the further writes that cover the omitted contributions. A write ignores them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(no_recursion)]
    pub next_plans: Vec<TeamPlan>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TeamResponse {
    pub team: String,
    /// The contributions of the plan that are now retracted or, for a deactivation, not live.
    #[schema(value_type = Vec<String>)]
    pub contribution_ids: Vec<Hash>,
    /// Those that stay: another team also owns them, or their slots have later writes.
    #[schema(value_type = Vec<String>)]
    pub kept_ids: Vec<Hash>,
    /// As in the plan.
    pub omitted_count: u64,
    /// The team's slots that still have a live contribution, such as one pushed since the plan.
    pub live_count: u64,
    /// The other pools in which a retracted payload of the team is live, also of an earlier request.
    pub live_in: Vec<String>,
    /// The pools whose bases contain one of them. They raise an alarm and refuse promotions.
    #[serde(default)]
    pub folded_into: Vec<String>,
    /// The channels and pins that still have one of them.
    #[serde(default)]
    pub kept_in: Vec<crate::KeptVersion>,
    /// The `write` parameter of a wait.
    #[schema(value_type = Option<String>)]
    pub write_id: Option<Hash>,
    /// True if the request changed nothing.
    pub duplicate: bool,
    /// The nodes on which the write is durable.
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    /// The distinct regions of `replicas`. It has one entry if no second region could take the write.
    #[serde(default)]
    pub replica_regions: Vec<String>,
}

impl TeamResponse {
    /// Adds the result of the next plan.
    pub fn append_response(&mut self, next: Self) {
        self.contribution_ids.extend(next.contribution_ids);
        self.kept_ids.extend(next.kept_ids);
        for (pools, next_pools) in
            [(&mut self.live_in, next.live_in), (&mut self.folded_into, next.folded_into)]
        {
            pools.extend(next_pools);
            pools.sort();
            pools.dedup();
        }
        self.kept_in.extend(next.kept_in);
        self.kept_in.sort();
        self.kept_in.dedup();
        self.duplicate &= next.duplicate;
        (self.omitted_count, self.live_count) = (next.omitted_count, next.live_count);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum TeamAction {
    Retract,
    Deactivate,
}
