//! Writes to slots. Each fixes its head before the first attempt, so that a retry or a delayed
//! attempt cannot undo a later write.

use mergemesh_api::{
    ActivationParameters, ActivationResponse, DeactivationParameters, HeadParameters, HeadResponse,
    PoolAddress, PushParameters, RollbackParameters, RollbackPlan, RollbackPlanParameters,
    RollbackResponse,
};
use mergemesh_types::{Hash, Weight};
use reqwest::Method;

use crate::{Client, ClientError, Freshness, failover::Operation};

pub(crate) fn generate_request_id() -> Option<String> {
    Some(format!("{:032x}", rand::random::<u128>()))
}

fn select_contribution_head(contribution_id: Hash) -> HeadParameters {
    HeadParameters { contribution: Some(contribution_id), ..Default::default() }
}

/// Returns the query for the head that a push needs and lacks.
pub(crate) fn select_missing_head(parameters: &PushParameters) -> Option<HeadParameters> {
    let PushParameters { slot, replaces, stage, head, .. } = parameters;
    ((slot.is_some() || replaces.is_some()) && !stage && head.is_none()).then(|| HeadParameters {
        slot: slot.clone(),
        contribution: *replaces,
        local: false,
    })
}

/// A staging has no head that could tell its retry from a later staging.
pub(crate) fn add_request_id(parameters: &PushParameters) -> PushParameters {
    let mut parameters = parameters.clone();
    if parameters.stage && parameters.request_id.is_none() {
        parameters.request_id = generate_request_id();
    }
    parameters
}

impl Client {
    pub(crate) async fn get_head(
        &self,
        pool: &PoolAddress,
        parameters: HeadParameters,
    ) -> Result<Option<Hash>, ClientError> {
        let segments = ["pools", &pool.to_string(), "head"];
        let response: HeadResponse =
            self.call_json(Operation::Read, Method::GET, &segments, &parameters, None).await?;
        Ok(Some(response.head))
    }

    /// Like [`Self::get_head`], but a node that has synchronized for this client does not do it again.
    async fn get_synchronized_head(
        &self,
        pool: &PoolAddress,
        parameters: HeadParameters,
    ) -> Result<Option<Hash>, ClientError> {
        if self.freshness != Freshness::Required {
            return self.get_head(pool, parameters).await;
        }
        let segments = ["pools", &pool.to_string(), "head"];
        let parameters = HeadParameters { local: true, ..parameters };
        Ok(Some(self.read_json::<HeadResponse>(&segments, &parameters).await?.head))
    }

    /// Returns `parameters` with a head, if the push writes to a slot. Only a staging gets a request id, so
    /// that equal pushes with the same head, as from the ranks of one run, are one write.
    pub async fn guard_push(
        &self,
        pool: &PoolAddress,
        parameters: &PushParameters,
    ) -> Result<PushParameters, ClientError> {
        self.wait_for_confirmation().await;
        let mut parameters = add_request_id(parameters);
        if let Some(query) = select_missing_head(&parameters) {
            parameters.head = self.get_synchronized_head(pool, query).await?;
        }
        Ok(parameters)
    }

    pub async fn activate_contribution(
        &self,
        pool: &PoolAddress,
        contribution_id: Hash,
        weight: Option<Weight>,
    ) -> Result<ActivationResponse, ClientError> {
        let head = self.get_head(pool, select_contribution_head(contribution_id)).await?;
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
        let head = self.get_head(pool, select_contribution_head(contribution_id)).await?;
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
