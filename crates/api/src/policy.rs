//! A pool's policy.

use mergemesh_types::{Hash, Policy};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, ErrorCode, annotation::check_requirement_count, validate_team_name};

/// The write limits the length of `block`, since that depends on the current policy.
pub fn validate_policy(policy: &Policy) -> Result<(), ApiError> {
    let lists = [
        ("writers", policy.writers.as_ref()),
        ("promoters", policy.promoters.as_ref()),
        ("block", Some(&policy.block)),
    ];
    for (rule, teams) in lists.into_iter().filter_map(|(rule, teams)| Some((rule, teams?))) {
        let limit = Policy::MAX_TEAM_COUNT;
        if rule != "block" && teams.len() > limit {
            let message = format!("{rule} takes at most {limit} teams, got {}", teams.len());
            return Err(ApiError::new(ErrorCode::InvalidParameter, message));
        }
        teams.iter().try_for_each(|team| validate_team_name(team))?;
    }
    check_requirement_count(policy.require.len())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PolicyParameters {
    /// From `GET policy`. The write gets `conflict` if the head has changed since.
    #[param(value_type = String)]
    pub head: Hash,
    /// Any text that only this request's attempts share. Without it, an equal request with the same
    /// `head` counts as a retry.
    pub request_id: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PolicyEntry {
    /// `{writers, promoters, block, max_weight, max_live, max_norm, require_stage, freeze}`, and
    /// `max_rate` in bytes per second and the list `require` if those are set.
    #[schema(value_type = Object)]
    pub policy: Policy,
    /// What the next write names. It is all zeros if the pool has never had a policy.
    #[schema(value_type = String)]
    pub head: Hash,
    /// The team of the admin that wrote the policy.
    pub changed_by: Option<String>,
    pub changed_at_ms: Option<u64>,
    /// True if this policy combines concurrent changes. The next write clears it.
    pub conflict: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PolicyResponse {
    /// The pool's policy after the write. For a retry, that may be a later one.
    #[serde(flatten)]
    pub entry: PolicyEntry,
    /// True if the request changed nothing.
    pub duplicate: bool,
    /// The nodes on which the write is durable.
    #[schema(value_type = Vec<String>)]
    pub replicas: Vec<Hash>,
    /// The distinct regions of `replicas`. It has one entry if no second region could take the write.
    #[serde(default)]
    pub replica_regions: Vec<String>,
}
