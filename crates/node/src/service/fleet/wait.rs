//! Waiting until this node, or every node, serves a write.

use std::{collections::HashSet, pin::pin, sync::Arc, time::Duration};

use mergemesh_api::{
    ApiError, ErrorCode, MAX_WAIT_SECONDS, NodeIdentity, PoolAddress, WaitParameters, WaitResult,
    WaitScope,
};
use mergemesh_crdt::Status;
use mergemesh_protocol::{Identity, QueryScope};
use mergemesh_types::Hash;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Condition, Question, condition::describe_lag, decode_rows};
use crate::{Node, PublishedVersion};

/// A record can decide a condition without a publication, which would wake the waiter.
const RECHECK_INTERVAL: Duration = Duration::from_millis(100);
/// How long a node delays a negative answer, so that one flood usually covers a write's spread.
const ROUND_DURATION: Duration = Duration::from_secs(3);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// A write that was just acknowledged elsewhere usually arrives within this time, without a flood.
const GOSSIP_DELAY: Duration = Duration::from_millis(500);
const ROUND_INTERVAL: Duration = Duration::from_millis(250);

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
        let state = self.read_state();
        let served = state.pools.get(&pool_id).and_then(|versions| versions.get_served());
        let served = served.filter(|version| !version.model.is_corrupt());
        let (version, pool) = served
            .zip(state.core.get_pools().get_pool(&pool_id))
            .ok_or_else(|| describe_lag("the pool"))?;
        condition.check_version(
            &state.core,
            &pool_id,
            &pool.contributions,
            &version.contributions,
        )?;
        Ok(version.clone())
    }

    /// Returns the served version as soon as it satisfies `condition`.
    async fn wait_for_condition(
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

    /// Like [`Self::wait_for_condition`], but gives `not_observed` only if the peers confirm it.
    async fn wait_with_evidence(
        &self,
        pool_id: Hash,
        condition: Condition,
        deadline: Instant,
    ) -> Result<Arc<PublishedVersion>, ApiError> {
        match self.wait_for_condition(pool_id, condition, deadline).await {
            Err(error) if error.code == ErrorCode::NotObserved => {
                self.synchronize_records().await?;
                self.check_condition(pool_id, condition)
            }
            result => result,
        }
    }

    fn is_retracted(&self, pool_id: Hash, contribution_id: Hash) -> bool {
        let state = self.read_state();
        let pool = state.core.get_pools().get_pool(&pool_id);
        pool.and_then(|pool| pool.contributions.get_status(&contribution_id))
            == Some(Status::Retracted)
    }

    fn find_contradiction(&self, pool_id: Hash, condition: Condition) -> Option<String> {
        condition.find_contradiction(
            &self.read_state().core.get_pools().get_pool(&pool_id)?.contributions,
        )
    }

    pub(super) fn answer_may_serve(&self, pool_id: Hash, condition: Condition) -> bool {
        self.find_contradiction(pool_id, condition).is_none()
    }

    /// Returns `conflict` if no acknowledged write can satisfy `condition`: no node that answers has
    /// one, and fewer nodes are silent than a write needs.
    async fn check_contradiction(
        &self,
        pool_id: Hash,
        condition: Condition,
    ) -> Result<(), ApiError> {
        let Some(reason) = self.find_contradiction(pool_id, condition) else { return Ok(()) };
        let question = Question::MayServe { pool_id, condition };
        let result = self.query_fleet(QueryScope::EveryNode, &question, ANSWER_TIMEOUT).await;
        let (answered_ids, answers): (_, Vec<bool>) = decode_rows::<bool>(&result).unzip();
        if !answers.contains(&true) && self.read_state().core.covers_every_write(&answered_ids) {
            return Err(ApiError::new(ErrorCode::Conflict, reason));
        }
        Ok(())
    }

    /// Like [`Self::wait_for_condition`], but fails early if the client has made no such write.
    pub(crate) async fn wait_unless_contradicted(
        &self,
        pool_id: Hash,
        condition: Condition,
        deadline: Instant,
    ) -> Result<Arc<PublishedVersion>, ApiError> {
        let check_later = async {
            sleep(GOSSIP_DELAY).await;
            self.check_contradiction(pool_id, condition).await
        };
        tokio::select! {
            result = self.wait_with_evidence(pool_id, condition, deadline) => result,
            Err(error) = check_later => Err(error),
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
        let WaitParameters { includes, excludes, write, holds, scope, timeout } = parameters;
        let condition = Condition { includes, excludes, write, holds, needs_retraction: false };
        let timeout = timeout.unwrap_or(MAX_WAIT_SECONDS);
        if timeout > MAX_WAIT_SECONDS {
            let message = format!("timeout must be 0 to {MAX_WAIT_SECONDS} seconds, got {timeout}");
            return Err(ApiError::new(ErrorCode::InvalidParameter, message));
        } else if condition == Condition::default() || includes.is_some() && includes == excludes {
            let message = "give includes, excludes, write or holds; the first two must be different contribution ids";
            return Err(ApiError::new(ErrorCode::InvalidParameter, message));
        }
        let deadline = Instant::now() + Duration::from_secs(timeout);
        let pool_id = self.resolve_pool(address).await?;
        // A client may wait for a removal that it has yet to make.
        let result = match excludes {
            Some(_) => self.wait_with_evidence(pool_id, condition, deadline).await,
            None => self.wait_unless_contradicted(pool_id, condition, deadline).await,
        };
        let is_served = match result {
            Err(error) if error.code != ErrorCode::CatchingUp => return Err(error),
            result => result.is_ok(),
        };
        if scope == Some(WaitScope::Fleet) {
            // A node that lacks the retraction of a replaced contribution still serves it by digest.
            let needs_retraction = excludes.is_some_and(|id| self.is_retracted(pool_id, id));
            return self
                .wait_for_fleet(pool_id, Condition { needs_retraction, ..condition }, deadline)
                .await;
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
            self.check_contradiction(pool_id, Condition { excludes: None, ..condition }).await?;
            sleep(ROUND_INTERVAL).await;
        }
    }
}
