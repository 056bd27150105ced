//! One row of status from every node.

use std::{collections::HashSet, time::Duration};

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_protocol::{Identity, QueryScope};
use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

use super::{Question, decode_rows};
use crate::{Node, service::describe_pool_problems};

const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

pub struct FleetAnswers {
    /// In node id order.
    pub answers: Vec<NodeReport>,
    /// The known members that did not answer, with whether each is considered up.
    pub silent: Vec<(Identity, bool)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub identity: Identity,
    pub ready: bool,
    pub record_count: u64,
    pub record_root: Hash,
    pub divergence_alarm_count: u64,
    /// The files of deleted pools that the node is fetching.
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
    pub(super) fn create_report(&self) -> NodeReport {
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
            ready: self.check_core_readiness(core).is_ok(),
            record_count: core.get_records().get_count() as u64,
            record_root: core.get_records().get_root(),
            divergence_alarm_count: core.get_counters().divergence_alarms,
            deleted_pending_count: core.count_missing_deleted_files() as u64,
            pools: core
                .get_pools()
                .iter_existing()
                .map(|(id, ..)| create_pool_report(id))
                .collect(),
        }
    }

    /// Returns the known members whose node ids are not in `node_ids`, with whether each is up.
    pub(super) fn list_other_members(&self, node_ids: &HashSet<Hash>) -> Vec<(Identity, bool)> {
        let state = self.read_state();
        let others =
            state.core.iter_members().filter(|(member, _)| !node_ids.contains(&member.node_id));
        others.map(|(identity, is_live)| (identity.clone(), is_live)).collect()
    }

    pub async fn query_fleet_status(&self) -> Result<FleetAnswers, ApiError> {
        let result =
            self.query_fleet(QueryScope::EveryNode, &Question::Report, REPORT_TIMEOUT).await;
        let (node_ids, answers): (HashSet<_>, Vec<_>) = decode_rows::<NodeReport>(&result).unzip();
        if answers.is_empty() {
            let message = "this node is at its rate limit for fleet-wide queries";
            return Err(ApiError::new(ErrorCode::Overloaded, message));
        }
        Ok(FleetAnswers { answers, silent: self.list_other_members(&node_ids) })
    }
}
