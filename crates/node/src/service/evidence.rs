//! The evidence from peers that an answer needs if it denies something, or selects a write's target.

use std::{pin::pin, time::Duration};

use mergemesh_api::{ApiError, ErrorCode, PoolAddress};
use mergemesh_protocol::{REPLICA_COUNT, RefreshOutcome, UnservedWrites, WriteError};
use tokio::time::{Instant, timeout};

use super::{check_caught_up, convert_write_error, describe_missing_pool};
use crate::Node;

/// Slow peers get as long as for a write, and the refusal still comes within 5 s.
const REFRESH_ATTEMPTS: usize = 2;
/// Below a client's idle timeout, so that it gets the cause.
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(20);
/// A record or a timeout can end the wait without a publication, which would wake the waiter.
const RECHECK_INTERVAL: Duration = Duration::from_millis(100);

fn describe_missing_evidence(outcome: RefreshOutcome) -> ApiError {
    let message = format!(
        "this node may lack recent writes, since it cannot synchronize with its peers; it has the records of {}",
        outcome.answer_count
    );
    ApiError::new(ErrorCode::CatchingUp, message)
}

impl Node {
    /// Refreshes the records. It fails unless that is conclusive, with `min_answer_count` answers.
    async fn refresh_with_answers(&self, min_answer_count: usize) -> Result<(), RefreshOutcome> {
        let probe_number = self.read_state().core.get_last_probe_number();
        let mut outcome = RefreshOutcome::default();
        for _ in 0..REFRESH_ATTEMPTS {
            self.0.driver.refresh_records().await;
            outcome = self.read_state().core.get_refresh_outcome(probe_number);
            if outcome.is_conclusive && outcome.answer_count >= min_answer_count {
                return Ok(());
            }
        }
        Err(outcome)
    }

    /// Refreshes the records before this node denies something. Without evidence the answer is
    /// `catching_up`, so that the client asks another node.
    pub(crate) async fn synchronize_records(&self) -> Result<(), ApiError> {
        self.refresh_with_answers(1).await.map_err(describe_missing_evidence)
    }

    /// Refreshes the records before a client reads the heads or the target of a write. An isolated node
    /// refuses, since the client would then send its stale view to another node.
    pub async fn refresh_heads(&self) -> Result<(), ApiError> {
        check_caught_up(&self.read_state().core)?;
        let own_count = self.0.identity.count_own_replicas();
        self.refresh_with_answers(REPLICA_COUNT - own_count).await.map_err(|outcome| {
            let available_count = outcome.answer_count + own_count;
            if outcome.lacks_space {
                let message = "this node's disk is full, so it cannot store its peers' records; nothing was changed";
                ApiError::new(ErrorCode::DiskFull, message)
            } else if available_count < REPLICA_COUNT {
                convert_write_error(WriteError::Refused { available_count })
            } else {
                describe_missing_evidence(outcome)
            }
        })
    }

    /// Waits until `latest` reflects the writes that this node has stored now. Otherwise a write that
    /// selects `latest` could lack one that another node has served to the same client.
    pub async fn wait_for_stored_writes(&self, address: &PoolAddress) -> Result<(), ApiError> {
        let (pool_id, start_time) = (self.resolve_pool(address).await?, Instant::now());
        let mut writes = None;
        loop {
            let publication = pin!(self.0.driver.wait_for_publication());
            let cause = {
                let state = self.read_state();
                let core = &state.core;
                let versions = state.pools.get(&pool_id);
                let served = versions.and_then(|it| Some(it.get_served()?.contributions.clone()));
                let served = &served.unwrap_or_default();
                let pool = core.get_served_pool(pool_id, served);
                let pool = &pool.ok_or_else(|| describe_missing_pool(address))?;
                let writes = writes.get_or_insert_with(|| UnservedWrites::new(pool));
                if writes.are_served(pool, &core.list_pool_problems(&pool_id)) {
                    return Ok(());
                }
                core.get_stop_cause(&pool_id).map(|cause| format!(" ({cause})"))
            };
            if cause.is_some() || start_time.elapsed() >= PUBLICATION_TIMEOUT {
                let message = format!(
                    "this node's latest version of pool {address} lacks earlier writes{}; retry, or give a set digest as the version",
                    cause.unwrap_or_default()
                );
                return Err(ApiError::new(ErrorCode::CatchingUp, message));
            }
            let _ = timeout(RECHECK_INTERVAL, publication).await;
        }
    }
}
