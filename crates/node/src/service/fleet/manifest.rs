//! Fetching a manifest from the fleet: a search finds one holder, and only that node sends it.

use std::time::Duration;

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_protocol::{QueryResult, QueryScope};
use mergemesh_types::{Contribution, Hash, Weight};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{Question, decode_rows};
use crate::{Node, VersionDescription};

/// 36 bytes each. The control connection carries a page, and records wait behind it.
const PAGE_ENTRY_COUNT: usize = 8192;
const SEARCH_TIMEOUT: Duration = Duration::from_secs(4);
/// The delay before each flood of one search. A node's rate limit admits another flood every 100 ms.
const FLOOD_DELAYS_MS: [u64; 5] = [0, 100, 200, 400, 800];
/// A search sends this many queries even after `SEARCH_TIMEOUT`.
const MIN_QUERY_COUNT: usize = 3;
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// Payload hashes are left out: the digest does not cover them, and the records have them.
#[derive(Serialize, Deserialize)]
pub(super) struct ManifestPage {
    model_hash: Hash,
    entries: Vec<(Hash, Weight)>,
}

impl Node {
    pub(super) async fn has_manifest(&self, pool_id: Hash, set_digest: Hash) -> bool {
        self.0.components.archive.cache.get_description(pool_id, set_digest).is_some()
            || self
                .search_history(pool_id, move |log| log.find_segment(&set_digest))
                .await
                .is_some()
    }

    pub(super) async fn read_manifest_page(
        &self,
        pool_id: Hash,
        set_digest: Hash,
        first_index: usize,
    ) -> Option<ManifestPage> {
        let description = self.find_local_description(pool_id, set_digest).await?;
        let entries = description.contributions.iter().skip(first_index).take(PAGE_ENTRY_COUNT);
        let entries = entries.map(|entry| (entry.contribution_id, entry.weight)).collect();
        Some(ManifestPage { model_hash: description.model_hash, entries })
    }

    /// Returns a description that matches `set_digest`.
    pub(crate) async fn fetch_description(
        &self,
        pool_id: Hash,
        set_digest: Hash,
    ) -> Result<VersionDescription, ApiError> {
        let question = Question::HasManifest { pool_id, set_digest };
        let version = set_digest.to_string();
        let search = self.search_histories(&question, &version, |result| {
            self.download_description(pool_id, set_digest, result.route)
        });
        self.check_absence(search.await, pool_id, set_digest.get_prefix()).await
    }

    /// Describes the read error that may hide the digest with `prefix` in this node's history.
    pub(super) async fn find_history_read_error(
        &self,
        pool_id: Hash,
        prefix: u64,
    ) -> Option<String> {
        let archive = &self.0.components.archive;
        let error =
            archive.check_history_readable(self.get_account(), pool_id, prefix).await.err()?;
        Some(format!("node {} {}", self.0.identity.address, error.message))
    }

    /// Replaces `version_not_found` by the read error of this node or a peer, if that may hide the
    /// digest with `prefix`. The code stays if another pool has that digest, since a push or a fork
    /// then continues its search there.
    pub(super) async fn check_absence<T>(
        &self,
        search_result: Result<T, ApiError>,
        pool_id: Hash,
        prefix: u64,
    ) -> Result<T, ApiError> {
        if !search_result.as_ref().is_err_and(|error| error.code == ErrorCode::VersionNotFound) {
            return search_result;
        }
        let mut cause = self.find_history_read_error(pool_id, prefix).await;
        if cause.is_none() {
            let question = Question::HistoryReadError { pool_id, prefix };
            let result = self.query_fleet(QueryScope::AnyPeer, &question, SEARCH_TIMEOUT).await;
            cause = decode_rows::<String>(&result).next().map(|(_, cause)| cause);
        }
        let Some(cause) = cause else { return search_result };
        if self.is_digest_in_other_pool(pool_id, prefix).await? {
            return search_result;
        }
        let version = format!("{:016x}", prefix.swap_bytes());
        let message = format!("no readable history has version {version}, and {cause}");
        Err(ApiError::new(ErrorCode::Internal, message))
    }

    /// Asks `question` about `version` until `use_answer` returns a value.
    pub(super) async fn search_histories<T, F: Future<Output = Result<Option<T>, ApiError>>>(
        &self,
        question: &Question,
        version: &str,
        use_answer: impl Fn(QueryResult) -> F,
    ) -> Result<T, ApiError> {
        // Most digests are published by many nodes, so the peers are asked before the fleet.
        let floods = FLOOD_DELAYS_MS.map(|delay_ms| (QueryScope::AnyNode, delay_ms));
        let start_time = Instant::now();
        for (index, (scope, delay_ms)) in
            [(QueryScope::AnyPeer, 0)].into_iter().chain(floods).enumerate()
        {
            // A rate limit refuses at once, unlike a failed node.
            if index >= MIN_QUERY_COUNT && start_time.elapsed() >= SEARCH_TIMEOUT {
                break;
            } else if delay_ms > 0 {
                sleep(Duration::from_millis(delay_ms)).await;
            }
            let is_flood = scope == QueryScope::AnyNode;
            let result = self.query_fleet(scope, question, SEARCH_TIMEOUT).await;
            if !result.rows.is_empty() {
                if let Some(value) = use_answer(result).await? {
                    return Ok(value);
                }
            } else if is_flood && !result.is_partial {
                let message =
                    format!("no reachable node has version {version} of this pool in its history");
                return Err(ApiError::new(ErrorCode::VersionNotFound, message));
            }
        }
        let message = format!(
            "the search for version {version} was cut short by a rate limit or a node failure"
        );
        Err(ApiError::new(ErrorCode::Overloaded, message))
    }

    /// Returns `None` if the holder at the end of `route` fails, or sends another set.
    async fn download_description(
        &self,
        pool_id: Hash,
        set_digest: Hash,
        route: Vec<Hash>,
    ) -> Result<Option<VersionDescription>, ApiError> {
        let mut contributions = Vec::new();
        loop {
            let first_index = contributions.len();
            let question = Question::ManifestPage { pool_id, set_digest, first_index };
            let scope = QueryScope::Route(route.clone());
            let result = self.query_fleet(scope, &question, PAGE_TIMEOUT).await;
            let Some((_, page)) = decode_rows::<ManifestPage>(&result).next() else {
                return Ok(None);
            };
            contributions.extend(self.complete_entries(pool_id, &page.entries).await?);
            if page.entries.len() < PAGE_ENTRY_COUNT {
                let set = contributions.into_iter().collect();
                return Ok(self.verify_description(pool_id, set_digest, page.model_hash, set));
            }
        }
    }

    /// Adds each entry's payload hash from this node's records.
    async fn complete_entries(
        &self,
        pool_id: Hash,
        entries: &[(Hash, Weight)],
    ) -> Result<Vec<Contribution>, ApiError> {
        let look_up = || async {
            self.map_in_batches(pool_id, entries, |_, set, &(contribution_id, weight)| {
                let tag = set.get_tag(&contribution_id).ok_or(contribution_id);
                Some(tag.map(|tag| Contribution {
                    contribution_id,
                    payload_hash: tag.payload_hash,
                    weight,
                }))
            })
            .await
            .into_iter()
            .collect::<Result<Vec<_>, _>>()
        };
        if let Ok(contributions) = look_up().await {
            return Ok(contributions);
        }
        self.0.driver.refresh_records().await;
        look_up().await.map_err(|id| {
            let message =
                format!("this node has not received contribution {id} of the version yet");
            ApiError::new(ErrorCode::CatchingUp, message)
        })
    }
}
