//! Waiting until this node, or every node, serves a write.

use std::{collections::HashSet, pin::pin, sync::Arc, time::Duration};

use mergemesh_api::{
    ApiError, ErrorCode, MAX_WAIT_SECONDS, NodeIdentity, PoolAddress, WaitParameters, WaitResult,
    WaitScope,
};
use mergemesh_protocol::{Identity, QueryScope};
use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Question, decode_rows};
use crate::{Node, PublishedVersion};

/// A record can decide a condition without a publication, which would wake the waiter.
const RECHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How long a node delays a negative answer, so that one flood usually covers a write's spread.
const ROUND_DURATION: Duration = Duration::from_secs(3);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const ROUND_INTERVAL: Duration = Duration::from_millis(250);

/// The writes that a version must reflect: a push and a retraction, by contribution id.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Condition {
    pub includes: Option<Hash>,
    pub excludes: Option<Hash>,
}

pub(super) fn convert_identity(identity: Identity) -> NodeIdentity {
    let Identity { node_id, address, region } = identity;
    NodeIdentity { node_id, address: address.to_string(), region: region.to_string() }
}

impl Node {
    /// Fails with `catching_up` or `not_observed` if the condition may hold later.
    fn check_condition(
        &self,
        pool_id: Hash,
        condition: Condition,
    ) -> Result<Arc<PublishedVersion>, ApiError> {
        let describe_lag = |reason: &str| {
            ApiError::new(ErrorCode::CatchingUp, format!("this node does not serve {reason} yet"))
        };
        let state = self.read_state();
        let served = state.pools.get(&pool_id).and_then(|versions| versions.get_served());
        let served = served.filter(|version| !version.model.is_corrupt());
        let (version, pool) = served
            .zip(state.core.get_pools().get_pool(&pool_id))
            .ok_or_else(|| describe_lag("the pool"))?;
        for (id, is_push) in [(condition.includes, true), (condition.excludes, false)] {
            let Some(id) = id else { continue };
            let tag = pool.contributions.get_tag(&id).ok_or_else(|| {
                let message = format!("this node has not seen contribution {id}");
                ApiError::new(ErrorCode::NotObserved, message)
            })?;
            let is_retracted = pool.contributions.is_removed(&tag.payload_hash, tag.revision);
            let is_served = version.contributions.contains_id(&id);
            if is_push && is_retracted {
                let message =
                    format!("contribution {id} was retracted, so no version will include it");
                return Err(ApiError::new(ErrorCode::Retracted, message));
            } else if is_push && !is_served {
                return Err(describe_lag(&format!("contribution {id}")));
            } else if !is_push && (is_served || !is_retracted) {
                return Err(describe_lag(&format!("the retraction of contribution {id}")));
            }
        }
        Ok(version.clone())
    }

    /// Returns the served version as soon as it satisfies `condition`.
    pub(crate) async fn wait_for_condition(
        &self,
        pool_id: Hash,
        condition: Condition,
        deadline: Instant,
    ) -> Result<Arc<PublishedVersion>, ApiError> {
        loop {
            let publication = pin!(self.0.driver.wait_for_publication());
            match self.check_condition(pool_id, condition) {
                Err(error) if error.code != ErrorCode::Retracted && Instant::now() < deadline => {}
                result => return result,
            }
            let _ = timeout_at(deadline.min(Instant::now() + RECHECK_INTERVAL), publication).await;
        }
    }

    /// Returns this node's identity if it does not serve the write.
    pub(super) async fn answer_serves(
        &self,
        pool_id: Hash,
        condition: Condition,
        timeout: Duration,
    ) -> Option<Identity> {
        let deadline = Instant::now() + timeout.min(ROUND_DURATION);
        let result = self.wait_for_condition(pool_id, condition, deadline).await;
        result.is_err().then(|| self.0.identity.clone())
    }

    pub async fn wait_for_write(
        &self,
        address: &PoolAddress,
        parameters: WaitParameters,
    ) -> Result<WaitResult, ApiError> {
        let WaitParameters { includes, excludes, scope, timeout } = parameters;
        let timeout = timeout.unwrap_or(MAX_WAIT_SECONDS);
        if timeout > MAX_WAIT_SECONDS {
            let message = format!("timeout must be 0 to {MAX_WAIT_SECONDS} seconds, got {timeout}");
            return Err(ApiError::new(ErrorCode::InvalidParameter, message));
        } else if includes == excludes {
            let message = "give includes, excludes or both, as different contribution ids";
            return Err(ApiError::new(ErrorCode::InvalidParameter, message));
        }
        let deadline = Instant::now() + Duration::from_secs(timeout);
        let (pool_id, condition) =
            (self.resolve_pool(address).await?, Condition { includes, excludes });
        let is_served = match self.wait_for_condition(pool_id, condition, deadline).await {
            Err(error) if error.code != ErrorCode::CatchingUp => return Err(error),
            result => result.is_ok(),
        };
        if scope == Some(WaitScope::Fleet) {
            return self.wait_for_fleet(pool_id, condition, deadline).await;
        }
        let lagging = (!is_served).then(|| convert_identity(self.0.identity.clone()));
        Ok(WaitResult {
            complete: is_served,
            serving_count: is_served.into(),
            lagging: lagging.into_iter().collect(),
            unreachable: Vec::new(),
        })
    }

    /// A silent member counts as lagging until it is marked down, since it may only be slow.
    async fn wait_for_fleet(
        &self,
        pool_id: Hash,
        condition: Condition,
        deadline: Instant,
    ) -> Result<WaitResult, ApiError> {
        let mut serving_ids = HashSet::new();
        loop {
            let timeout = ROUND_DURATION.min(deadline - Instant::now());
            let question = Question::Serves { pool_id, condition, timeout };
            let result =
                self.query_fleet(QueryScope::EveryNode, &question, timeout + ANSWER_TIMEOUT).await;
            let mut lagging = Vec::new();
            for (node_id, answer) in decode_rows::<Option<Identity>>(&result) {
                match answer {
                    Some(identity) => {
                        serving_ids.remove(&node_id);
                        lagging.push(convert_identity(identity));
                    }
                    None => _ = serving_ids.insert(node_id),
                }
            }
            let answered_ids = lagging.iter().map(|node| node.node_id).chain(serving_ids.clone());
            let mut unreachable = Vec::new();
            for (identity, is_live) in self.list_other_members(&answered_ids.collect()) {
                if is_live { &mut lagging } else { &mut unreachable }
                    .push(convert_identity(identity));
            }
            let complete = lagging.is_empty();
            if complete || Instant::now() >= deadline {
                let serving_count = serving_ids.len() as u64;
                return Ok(WaitResult { complete, serving_count, lagging, unreachable });
            }
            if let Err(error) = self.check_condition(pool_id, condition)
                && error.code == ErrorCode::Retracted
            {
                return Err(error);
            }
            sleep(ROUND_INTERVAL).await;
        }
    }
}
