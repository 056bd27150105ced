//! The retry policy of `pull --follow` and `watch`, which outlast any outage.

use std::time::Duration;

use anyhow::Result;
use mergemesh_api::{ApiError, ErrorCode, PoolAddress};
use mergemesh_client::{Client, ClientError, is_transient};

use super::prefix::resolve_generation;
use crate::output::print_warning;

pub const RETRY_DELAY: Duration = Duration::from_millis(500);

/// One generation of a pool, which existed when the command started.
pub struct FollowedPool<'a> {
    client: &'a Client,
    pub address: PoolAddress,
    /// How often pools of its name had been deleted by then.
    pub deletion_count: Option<u64>,
}

/// Returns `None` if the node's release does not count deletions.
async fn fetch_deletion_count(client: &Client, name: &str) -> Result<Option<u64>, ClientError> {
    let counts = client.list_deleted_pools().await?.deletion_counts;
    Ok(counts.map(|counts| counts.get(name).copied().unwrap_or(0)))
}

fn is_missing_pool(error: &anyhow::Error) -> bool {
    let code = error.downcast_ref::<ClientError>().and_then(ClientError::get_code);
    code.or(error.downcast_ref::<ApiError>().map(|it| it.code)) == Some(ErrorCode::PoolNotFound)
}

impl<'a> FollowedPool<'a> {
    /// Asks each node until one has the pool. `known_count` is the deletion count at which an earlier
    /// command has followed it. Only a higher one then shows that the pool no longer exists.
    pub async fn resolve_address(
        client: &'a Client,
        text: &str,
        known_count: Option<u64>,
    ) -> Result<Self> {
        let (name, mut failure_count) = (PoolAddress::split_text(text)?.0, 0);
        let mut max_count = None;
        loop {
            // The count comes first, so that it cannot include the deletion of the resolved pool.
            let deletion_count = fetch_deletion_count(client, name).await?;
            max_count = max_count.max(deletion_count);
            let error = match resolve_generation(client, text).await {
                Ok(address) if deletion_count == max_count => {
                    return Ok(Self { client, address, deletion_count });
                }
                Ok(address) => {
                    ApiError::new(ErrorCode::PoolNotFound, format!("pool {address} was deleted"))
                        .into()
                }
                Err(error) if is_missing_pool(&error) => error,
                Err(error) => return Err(error),
            };
            failure_count += 1;
            if known_count.is_some_and(|count| max_count.is_some_and(|max| max <= count)) {
                print_warning(&format!("{error:#}, but no deletion is known; retrying"));
                tokio::time::sleep(RETRY_DELAY).await;
            } else if failure_count >= client.count_nodes() {
                return Err(error);
            }
            client.prefer_next_node();
        }
    }

    /// Repeats `request` through outages of any length, and while a node lags.
    pub async fn retry_request<T>(&self, request: impl AsyncFnMut() -> Result<T>) -> Result<T> {
        use ErrorCode::{Conflict, NotObserved, VersionGone, VersionNotFound};
        // A version may also be superseded between its event and the request for its model.
        let is_retryable = |error: &ClientError| {
            is_transient(error)
                || matches!(
                    error.get_code(),
                    Some(Conflict | NotObserved | VersionGone | VersionNotFound)
                )
        };
        self.repeat_request(is_retryable, request).await
    }

    /// Repeats `request` after a retryable error, and at the next node if one lacks the pool's creation.
    pub async fn repeat_request<T>(
        &self,
        is_retryable: impl Fn(&ClientError) -> bool,
        mut request: impl AsyncFnMut() -> Result<T>,
    ) -> Result<T> {
        loop {
            let error = match request().await {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            let cause = error.downcast_ref::<ClientError>();
            if cause.and_then(ClientError::get_code) == Some(ErrorCode::PoolNotFound)
                && !self.confirm_deletion().await?
            {
                print_warning(&format!("{error:#}, but no deletion is known; retrying"));
                self.client.prefer_next_node();
            } else if cause.is_some_and(&is_retryable)
                || cause.is_some_and(ClientError::is_foreign_token) && self.may_accept_token().await
            {
                print_warning(&format!("{error:#}; retrying"));
            } else {
                return Err(error);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Returns whether some URL may accept the token. A failed request may have gone to only one.
    async fn may_accept_token(&self) -> bool {
        self.client.list_deleted_pools().await.err().is_none_or(|error| is_transient(&error))
    }

    /// A node also gives `pool_not_found` for a pool whose creation or restore has not reached it.
    async fn confirm_deletion(&self) -> Result<bool, ClientError> {
        match fetch_deletion_count(self.client, &self.address.name).await {
            Err(error) if is_transient(&error) => Ok(false),
            result => Ok(result?.is_none_or(|count| Some(count) > self.deletion_count)),
        }
    }
}
