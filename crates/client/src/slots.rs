//! Writes to slots. Each fixes its head before the first attempt, so that a retry or a delayed
//! attempt cannot undo a later write.

use mergemesh_api::{
    ActivationParameters, ActivationResponse, DeactivationParameters, HeadParameters, HeadResponse,
    PoolAddress, PushParameters, RollbackParameters, RollbackPlan, RollbackPlanParameters,
    RollbackResponse,
};
use mergemesh_types::{Hash, Weight};
use reqwest::Method;

use crate::{Client, ClientError, failover::Operation};

pub(crate) fn generate_request_id() -> Option<String> {
    Some(format!("{:032x}", rand::random::<u128>()))
}

impl Client {
    async fn get_head(
        &self,
        pool: &PoolAddress,
        slot: Option<String>,
        contribution: Option<Hash>,
    ) -> Result<Option<Hash>, ClientError> {
        let segments = ["pools", &pool.to_string(), "head"];
        let parameters = HeadParameters { slot, contribution };
        let response: HeadResponse =
            self.call_json(Operation::Read, Method::GET, &segments, &parameters, None).await?;
        Ok(Some(response.head))
    }

    /// Returns `parameters` with a head, if the push writes to a slot. Only a staging gets a request id, so
    /// that equal pushes with the same head, as from the ranks of one run, are one write.
    pub async fn guard_push(
        &self,
        pool: &PoolAddress,
        parameters: &PushParameters,
    ) -> Result<PushParameters, ClientError> {
        let mut parameters = parameters.clone();
        let PushParameters { slot, replaces, stage, head, request_id, .. } = &mut parameters;
        if (slot.is_some() || replaces.is_some()) && !*stage && head.is_none() {
            *head = self.get_head(pool, slot.clone(), *replaces).await?;
        }
        // A staging has no head that could tell its retry from a later staging.
        if *stage && request_id.is_none() {
            *request_id = generate_request_id();
        }
        Ok(parameters)
    }

    pub async fn activate_contribution(
        &self,
        pool: &PoolAddress,
        contribution_id: Hash,
        weight: Option<Weight>,
    ) -> Result<ActivationResponse, ClientError> {
        let head = self.get_head(pool, None, Some(contribution_id)).await?;
        let parameters = ActivationParameters { weight, head, request_id: generate_request_id() };
        let (pool, contribution_id) = (pool.to_string(), contribution_id.to_string());
        let segments = ["pools", &pool, "contributions", &contribution_id, "activate"];
        self.call_json(Operation::IdempotentWrite, Method::POST, &segments, &parameters, None).await
    }

    pub async fn deactivate_contribution(
        &self,
        pool: &PoolAddress,
        contribution_id: Hash,
    ) -> Result<ActivationResponse, ClientError> {
        let head = self.get_head(pool, None, Some(contribution_id)).await?;
        let parameters = DeactivationParameters { head, request_id: generate_request_id() };
        let (pool, contribution_id) = (pool.to_string(), contribution_id.to_string());
        let segments = ["pools", &pool, "contributions", &contribution_id, "deactivate"];
        self.call_json(Operation::IdempotentWrite, Method::POST, &segments, &parameters, None).await
    }

    /// Makes the live set that of `version`: a set digest, or the name of a pin or a channel.
    pub async fn roll_back_pool(
        &self,
        pool: &PoolAddress,
        version: String,
    ) -> Result<RollbackResponse, ClientError> {
        let segments = ["pools", &pool.to_string(), "rollback"];
        let query = RollbackPlanParameters { version };
        let plan: RollbackPlan =
            self.call_json(Operation::Read, Method::GET, &segments, &query, None).await?;
        let version = plan.set_digest.map_or(query.version, |digest| digest.to_string());
        let query = RollbackParameters { version, request_id: generate_request_id() };
        self.send_json(Operation::IdempotentWrite, Method::POST, &segments, &query, &plan).await
    }
}
