//! Policies, team-wide writes and forks. Each write fixes what it changes before its first attempt.

use mergemesh_api::{
    ApiError, ErrorCode, ForkParameters, ForkPlan, ForkResponse, ParentQuery, ParentResponse,
    PolicyEntry, PolicyParameters, PolicyResponse, PoolAddress, TeamAction, TeamPlan,
    TeamPlanParameters, TeamResponse, validate_policy, validate_team_name,
};
use mergemesh_types::{Hash, Policy};
use reqwest::Method;

use crate::{
    Client, ClientError, failover::Operation, requests::NO_QUERY, slots::generate_request_id,
};

impl Client {
    pub async fn get_policy(&self, pool: &PoolAddress) -> Result<PolicyEntry, ClientError> {
        self.get_json(&["pools", &pool.to_string(), "policy"]).await
    }

    /// Replaces the policy whose head is `head`.
    pub async fn set_policy(
        &self,
        pool: &PoolAddress,
        head: Hash,
        policy: &Policy,
    ) -> Result<PolicyResponse, ClientError> {
        validate_policy(policy)?;
        let segments = ["pools", &pool.to_string(), "policy"];
        let query = PolicyParameters { head, request_id: generate_request_id() };
        self.send_json(Operation::IdempotentWrite, Method::PUT, &segments, &query, policy).await
    }

    /// Retracts or deactivates the contributions that `team` has now, in as many writes as they need.
    /// Also returns the write ids of the plans after the first. A wait needs them and the response's.
    pub async fn write_team(
        &self,
        pool: &PoolAddress,
        team: &str,
        action: TeamAction,
    ) -> Result<(TeamResponse, Vec<Hash>), ClientError> {
        validate_team_name(team)?;
        let segments = ["pools", &pool.to_string(), "teams", team, &action.to_string()];
        let mut plan: TeamPlan = self.get_json(&segments).await?;
        if plan.omitted_count > 0 {
            let query = TeamPlanParameters { all: true };
            plan = self.call_json(Operation::Read, Method::GET, &segments, &query, None).await?;
        }
        let next_plans = std::mem::take(&mut plan.next_plans);
        let send_plan = async |plan: &TeamPlan| -> Result<TeamResponse, ClientError> {
            self.send_json(Operation::IdempotentWrite, Method::POST, &segments, NO_QUERY, plan)
                .await
        };
        let mut response = send_plan(&plan).await?;
        let describe_partial_write = |error| {
            let message = format!(
                "the write has reached only some of team {team:?}'s contributions, so repeat it; a later part failed with: {error}"
            );
            ApiError::new(ErrorCode::OutcomeUnknown, message)
        };
        let mut next_write_ids = Vec::new();
        for next_plan in &next_plans {
            let next_response = send_plan(next_plan).await.map_err(describe_partial_write)?;
            next_write_ids.extend(next_response.write_id);
            response.append_response(next_response);
        }
        if !next_plans.is_empty() {
            // The id of the first plan's repetition covers its slot writes, and the later records.
            response.write_id = send_plan(&plan).await.map_err(describe_partial_write)?.write_id;
        }
        Ok((response, next_write_ids))
    }

    /// Returns the version with other teams' contributions from which a checkpoint was trained.
    pub async fn find_parent(
        &self,
        pool: &PoolAddress,
        query: &ParentQuery,
    ) -> Result<ParentResponse, ClientError> {
        self.wait_for_confirmation().await;
        let segments = ["pools", &pool.to_string(), "parent"];
        self.send_json(Operation::Read, Method::POST, &segments, NO_QUERY, query).await
    }

    /// `base_path` is a safetensors file that replaces the base.
    pub async fn fork_pool(
        &self,
        pool: &PoolAddress,
        mut parameters: ForkParameters,
        base_path: Option<&std::path::Path>,
    ) -> Result<ForkResponse, ClientError> {
        let segments = ["pools", &pool.to_string(), "fork"];
        let query = ForkParameters { fold: None, ..parameters.clone() };
        let plan: ForkPlan =
            self.call_json(Operation::Read, Method::GET, &segments, &query, None).await?;
        (parameters.version, parameters.manifest_hash) =
            (Some(plan.source_digest.to_string()), plan.manifest_hash);
        // The generation depends on the recipe, and so on the hash of a new base.
        if parameters.fold == Some(true) || base_path.is_some() {
            parameters.deletion_count = self.get_deletion_count(&parameters.name).await?;
        } else {
            parameters.generation = Some(plan.generation);
        }
        let method = if base_path.is_some() { Method::PUT } else { Method::POST };
        self.call_json(Operation::IdempotentWrite, method, &segments, &parameters, base_path).await
    }
}
