//! The fleet's status: the nodes' reports grouped by version, and each pool's contributions.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use mergemesh_api::{
    ApiError, ChannelWarning, FleetNode, FleetPool, FleetStatus, FleetVersion, NodePoolStatus,
    NodeState, RecentPush, TeamContributions, format_time, get_unix_time_ms,
};
use mergemesh_crdt::OrSet;
use mergemesh_protocol::{ForeignFleet, SilentMember};
use mergemesh_types::Hash;
use tokio::time::{Instant, sleep};

use super::{
    FleetAnswers, NodeReport, PoolReport, ServedReport, convert_foreign_fleets,
    keys::add_key_reports, wait::convert_identity,
};
use crate::{
    Node, service::list_pool_addresses, service::pools::ancestry::list_ancestors,
    threads::run_and_wait,
};

/// A node that has lost its links in a pause has dialed a peer within this time.
const RECONNECTION_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECTION_POLL_INTERVAL: Duration = Duration::from_millis(100);
const RECENT_PUSH_COUNT: usize = 10;

fn find_pool_report<'a>(report: &'a NodeReport, pool_id: &Hash) -> Option<&'a PoolReport> {
    report.pools.iter().find(|pool| pool.pool_id == *pool_id)
}

fn group_versions(served_versions: impl Iterator<Item = ServedReport>) -> Vec<FleetVersion> {
    let mut groups = BTreeMap::new();
    for ServedReport { set_digest, model_hash, contribution_count, .. } in served_versions {
        let version = FleetVersion {
            set_digest,
            model_hash,
            contribution_count,
            node_count: 0,
            divergent: false,
        };
        groups.entry((set_digest, model_hash)).or_insert(version).node_count += 1;
    }
    let mut versions: Vec<_> = groups.into_values().collect();
    for group in versions.chunk_by_mut(|left, right| left.set_digest == right.set_digest) {
        let is_divergent = group.len() > 1;
        group.iter_mut().for_each(|version| version.divergent = is_divergent);
    }
    versions.sort_by_key(|version| Reverse(version.node_count));
    versions
}

fn convert_pool_report(report: &PoolReport, versions: &[FleetVersion]) -> NodePoolStatus {
    let find_index = |served: ServedReport| {
        let key = (served.set_digest, served.model_hash);
        versions.iter().position(|version| (version.set_digest, version.model_hash) == key)
    };
    NodePoolStatus {
        version_index: report.served.and_then(find_index),
        pending_count: report.pending_count,
        lag_seconds: report.publish_lag_ms as f64 / 1000.0,
        withdrawn: report.is_withdrawn,
        problems: report.problems.clone(),
    }
}

fn list_nodes(fleet: FleetAnswers, pools: &[(Hash, FleetPool)]) -> Vec<FleetNode> {
    let answering_nodes = fleet.answers.into_iter().map(|report| FleetNode {
        state: if report.unready_cause.is_none() {
            NodeState::Ready
        } else {
            NodeState::CatchingUp
        },
        ephemeral: report.identity.is_ephemeral(),
        release: None,
        keys: None,
        unready_cause: report.unready_cause.clone(),
        record_count: Some(report.record_count),
        divergence_alarm_count: report.divergence_alarm_count,
        deleted_pending_count: report.deleted_pending_count,
        pools: (pools.iter())
            .map(|(id, pool)| {
                Some(convert_pool_report(find_pool_report(&report, id)?, &pool.versions))
            })
            .collect(),
        identity: convert_identity(report.identity),
    });
    let silent_nodes =
        fleet.silent.into_iter().map(|SilentMember { identity, is_live, .. }| FleetNode {
            ephemeral: identity.is_ephemeral(),
            identity: convert_identity(identity),
            state: if is_live { NodeState::Silent } else { NodeState::Down },
            release: None,
            keys: None,
            unready_cause: None,
            record_count: None,
            divergence_alarm_count: 0,
            deleted_pending_count: 0,
            pools: vec![None; pools.len()],
        });
    let mut nodes: Vec<_> = answering_nodes.chain(silent_nodes).collect();
    nodes.sort_by_cached_key(|node| (node.identity.region.clone(), node.identity.address.clone()));
    nodes
}

fn list_teams(set: &OrSet) -> Vec<TeamContributions> {
    let teams = set.iter_teams().map(|(team, summary)| TeamContributions {
        team: team.clone(),
        live_count: summary.counts.live as u64,
        live_size: summary.live_size.try_into().unwrap_or(u64::MAX),
        retracted_count: summary.counts.retracted as u64,
    });
    teams.collect()
}

fn list_recent_pushes(set: &OrSet) -> Vec<RecentPush> {
    let describe_push = |&contribution_id: &Hash| {
        let tag = set.get_tag(&contribution_id)?;
        let (record, add) = tag.decode_adds().next()?;
        Some(RecentPush {
            pushed_at_ms: record.get_timestamp_ms(),
            contribution_id,
            team: add.team,
            label: add.label.unwrap_or_default(),
            retracted: set.is_removed(&tag.payload_hash, tag.revision),
        })
    };
    let mut pushes: Vec<_> = set.iter_recent_ids().filter_map(describe_push).collect();
    pushes.sort_by_key(|push| (Reverse(push.pushed_at_ms), push.contribution_id));
    pushes.dedup_by_key(|push| push.contribution_id);
    pushes.truncate(RECENT_PUSH_COUNT);
    pushes
}

impl Node {
    pub async fn create_fleet_status(&self) -> Result<FleetStatus, ApiError> {
        let (status, reports, key_reports) =
            tokio::join!(self.collect_fleet_status(), self.query_releases(), self.query_keys());
        let mut status = status?;
        self.add_releases(&mut status, reports);
        add_key_reports(&mut status, key_reports);
        Ok(status)
    }

    async fn collect_fleet_status(&self) -> Result<FleetStatus, ApiError> {
        let (fleet, foreign_fleets) =
            tokio::join!(self.query_fleet_status(), self.query_foreign_fleets());
        let (mut fleet, node) = (fleet?, self.clone());
        // A pause of this node ends its links, which says nothing about the others.
        if fleet.answers.len() < 2 && !fleet.silent.is_empty() && self.wait_for_peer().await {
            fleet = self.query_fleet_status().await?;
        }
        let channel_warnings = self.list_channel_warnings().await;
        Ok(run_and_wait(move || node.summarize_fleet(fleet, channel_warnings, foreign_fleets))
            .await)
    }

    /// Returns whether a peer answers. A refresh alone fails at once while the node has no link.
    async fn wait_for_peer(&self) -> bool {
        let deadline = Instant::now() + RECONNECTION_TIMEOUT;
        while self.synchronize_records().await.is_err() {
            if Instant::now() >= deadline {
                return false;
            }
            sleep(RECONNECTION_POLL_INTERVAL).await;
        }
        true
    }

    fn summarize_fleet(
        &self,
        fleet: FleetAnswers,
        channel_warnings: Vec<ChannelWarning>,
        foreign_fleets: Vec<ForeignFleet>,
    ) -> FleetStatus {
        let finalized = self.read_state().core.is_finalized(mergemesh_protocol::PROTOCOL_VERSION);
        let addresses = list_pool_addresses(&self.read_state().core);
        let summarize_pool = |(pool, pool_id)| {
            let reports = fleet.answers.iter().filter_map(|node| find_pool_report(node, &pool_id));
            let versions = group_versions(reports.filter_map(|report| report.served));
            let (teams, recent_pushes) = (self.read_state().core.get_pools().get_pool(&pool_id))
                .map(|pool| {
                    (list_teams(&pool.contributions), list_recent_pushes(&pool.contributions))
                })
                .unwrap_or_default();
            let ancestors = list_ancestors(self.read_state().core.get_pools(), &pool_id);
            (pool_id, FleetPool { pool, versions, teams, recent_pushes, ancestors })
        };
        let pools: Vec<_> = addresses.into_iter().map(summarize_pool).collect();
        FleetStatus {
            queried_at: format_time(get_unix_time_ms()),
            finalized,
            outdated_peers: Vec::new(),
            queried_by: self.0.identity.node_id,
            channel_warnings,
            foreign_fleets: convert_foreign_fleets(foreign_fleets),
            nodes: list_nodes(fleet, &pools),
            pools: pools.into_iter().map(|(_, pool)| pool).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marks_a_set_digest_with_two_model_hashes_as_divergent() {
        let served = [(2, 7), (1, 5), (1, 6), (2, 7), (1, 6), (2, 7)].map(|(digest, hash)| {
            let (set_digest, model_hash) = (Hash([digest; 32]), Hash([hash; 32]));
            ServedReport { set_digest, model_hash, sequence: 1, contribution_count: 1 }
        });
        let summary: Vec<_> = (group_versions(served.into_iter()).iter())
            .map(|version| (version.model_hash.0[0], version.node_count, version.divergent))
            .collect();
        assert_eq!(summary, [(7, 3, false), (6, 2, true), (5, 1, true)]);
    }
}
