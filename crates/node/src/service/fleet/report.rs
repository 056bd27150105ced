//! One row of status from every node.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_protocol::{Identity, MAX_ANSWER_SIZE, QueryScope, SilentMember};
use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{
    Question, decode_rows,
    members::{ProcessKey, get_process_key},
};
use crate::{Node, service::describe_pool_problems};

const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// A query that has lost rows to a rate limit or a failed link is repeated.
const REPORT_ATTEMPTS: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(150);
/// The encoded size of a [`PoolReport`] without problems, rounded up.
const POOL_REPORT_SIZE: usize = 120;

type Reports = BTreeMap<ProcessKey, NodeReport>;

pub struct FleetAnswers {
    /// In node id order.
    pub answers: Vec<NodeReport>,
    /// The known members that did not answer.
    pub silent: Vec<SilentMember>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub identity: Identity,
    pub unready_cause: Option<String>,
    pub record_count: u64,
    pub record_root: Hash,
    pub divergence_alarm_count: u64,
    /// The retained files that the node has yet to copy.
    pub deleted_pending_count: u64,
    pub pools: Vec<PoolReport>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PoolReport {
    pub pool_id: Hash,
    pub served: Option<ServedReport>,
    /// The payloads, pinned files and other files of the pool that the node lacks.
    pub pending_count: u64,
    pub publish_lag_ms: u64,
    /// Whether the node has stopped serving the pool.
    pub is_withdrawn: bool,
    pub problems: Vec<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ServedReport {
    pub set_digest: Hash,
    pub model_hash: Hash,
    pub sequence: u64,
    pub contribution_count: u64,
}

impl Node {
    pub(super) fn create_report(&self, prefixes: RangeInclusive<u64>) -> NodeReport {
        let state = self.read_state();
        let core = &state.core;
        let create_pool_report = |pool_id: &Hash| {
            let versions = state.pools.get(pool_id);
            let served = versions.and_then(|versions| versions.get_served());
            PoolReport {
                pool_id: *pool_id,
                served: served.map(|version| ServedReport {
                    set_digest: version.set_digest,
                    model_hash: version.get_model_hash(),
                    sequence: version.sequence,
                    contribution_count: version.contributions.len() as u64,
                }),
                pending_count: (core.count_missing_payloads(pool_id)
                    + core.count_missing_files(pool_id)) as u64,
                publish_lag_ms: core.get_publish_lag(pool_id).as_millis() as u64,
                is_withdrawn: versions.is_some_and(|versions| versions.is_withdrawn),
                problems: describe_pool_problems(core, pool_id),
            }
        };
        NodeReport {
            identity: self.0.identity.clone(),
            unready_cause: self.check_core_readiness(core).err().map(|cause| cause.to_string()),
            record_count: core.get_records().get_count() as u64,
            record_root: core.get_records().get_root(),
            divergence_alarm_count: core.get_counters().divergence_alarms,
            deleted_pending_count: core.count_missing_deleted_files() as u64,
            pools: core
                .get_pools()
                .iter_existing()
                .filter(|(id, ..)| prefixes.contains(&id.get_prefix()))
                .map(|(id, ..)| create_pool_report(id))
                .collect(),
        }
    }

    /// Returns `None` if the answers exceed the size limit and `prefixes` can be divided.
    async fn query_reports(
        &self,
        prefixes: &RangeInclusive<u64>,
    ) -> Result<Option<Reports>, ApiError> {
        let (question, mut reports) = (Question::Report(prefixes.clone()), Reports::new());
        for _ in 0..REPORT_ATTEMPTS {
            let result = self.query_fleet(QueryScope::EveryNode, &question, REPORT_TIMEOUT).await;
            let size: usize = result.rows.iter().map(|row| row.value.len()).sum();
            if result.is_partial && size > MAX_ANSWER_SIZE / 2 && self.count_pools(prefixes) > 1 {
                return Ok(None);
            }
            let rows = decode_rows::<NodeReport>(&result).map(|(_, report)| report);
            reports.extend(rows.map(|report| (get_process_key(&report.identity), report)));
            let silent = self
                .read_state()
                .core
                .list_silent_members(reports.values().map(|report| &report.identity));
            if !result.is_partial || silent.iter().all(|member| !member.is_live) {
                break;
            }
            sleep(RETRY_DELAY).await;
        }
        if reports.is_empty() {
            let message = "this node is at its rate limit for fleet-wide queries";
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        Ok(Some(reports))
    }

    fn count_pools(&self, prefixes: &RangeInclusive<u64>) -> usize {
        let state = self.read_state();
        let pools = state.core.get_pools().iter_existing();
        pools.filter(|(id, ..)| prefixes.contains(&id.get_prefix())).count()
    }

    /// A query carries at most [`MAX_ANSWER_SIZE`], so each one covers a range of the pool ids.
    pub async fn query_fleet_status(&self) -> Result<FleetAnswers, ApiError> {
        let member_count = self.read_state().core.count_members();
        let query_page = move |prefixes: RangeInclusive<u64>| async move {
            if is_page_too_large(member_count, self.count_pools(&prefixes)) {
                return Ok(None);
            }
            self.query_reports(&prefixes).await
        };
        let answers = Vec::from_iter(join_pages(collect_pages(query_page).await?).into_values());
        let silent = self
            .read_state()
            .core
            .list_silent_members(answers.iter().map(|report| &report.identity));
        Ok(FleetAnswers { answers, silent })
    }
}

fn is_page_too_large(member_count: usize, pool_count: usize) -> bool {
    pool_count > 1 && member_count * pool_count * POOL_REPORT_SIZE > MAX_ANSWER_SIZE
}

/// Covers all id prefixes, and halves each range for which `query_page` gives `None`.
async fn collect_pages<F: Future<Output = Result<Option<Reports>, ApiError>>>(
    query_page: impl Fn(RangeInclusive<u64>) -> F,
) -> Result<Vec<Reports>, ApiError> {
    let (mut ranges, mut pages) = (vec![(0, u64::MAX)], Vec::new());
    while let Some((start, end)) = ranges.pop() {
        match query_page(start..=end).await? {
            Some(page) => pages.push(page),
            None => {
                let middle = start.midpoint(end);
                ranges.extend([(start, middle), (middle.saturating_add(1), end)]);
            }
        }
    }
    Ok(pages)
}

/// Returns the reports of the nodes that have answered for every page.
fn join_pages(pages: Vec<Reports>) -> Reports {
    let join_page = |mut reports: Reports, mut page: Reports| {
        reports.retain(|key, report| {
            page.remove(key).map(|part| report.pools.extend(part.pools)).is_some()
        });
        reports
    };
    pages.into_iter().reduce(join_page).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::{super::encode_value, *};

    fn create_report(index: usize, pool_ids: &[Hash]) -> NodeReport {
        let (set_digest, model_hash) = Default::default();
        let create_pool_report = |&pool_id: &Hash| PoolReport {
            pool_id,
            served: Some(ServedReport {
                set_digest,
                model_hash,
                sequence: 100_000,
                contribution_count: 50_000,
            }),
            pending_count: 200,
            publish_lag_ms: 20_000,
            is_withdrawn: false,
            problems: Vec::new(),
        };
        let (node_id, address) = (Hash::default(), format!("node-{index}:7000").into());
        NodeReport {
            identity: Identity { node_id, address, region: "eu".into() },
            unready_cause: None,
            record_count: 1,
            record_root: Hash::default(),
            divergence_alarm_count: 0,
            deleted_pending_count: 0,
            pools: pool_ids.iter().map(create_pool_report).collect(),
        }
    }

    #[tokio::test]
    async fn collects_55_pools_from_600_nodes_within_the_size_limit_of_a_query() {
        let pool_ids = Vec::from_iter((0..55).map(|index| Hash::hash_bytes(&[index])));
        let query_page = |prefixes: RangeInclusive<u64>| {
            let mut ids = pool_ids.clone();
            ids.retain(|id| prefixes.contains(&id.get_prefix()));
            let mut size = 0;
            let reports = (0..600).map(|index| create_report(index, &ids)).take_while(|report| {
                size += encode_value(report).len();
                size <= MAX_ANSWER_SIZE
            });
            let page = reports.map(|report| (get_process_key(&report.identity), report)).collect();
            std::future::ready(Ok((!is_page_too_large(600, ids.len())).then_some(page)))
        };
        let reports = join_pages(collect_pages(query_page).await.unwrap());
        assert_eq!(Vec::from_iter(reports.values().map(|report| report.pools.len())), [55; 600]);
    }
}
