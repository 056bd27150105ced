//! Decides whether this node lags so far behind its peers that it is not ready.
//!
//! The limit is relative, so an overloaded fleet stays ready. A load balancer may have only one region,
//! so a node also stays ready unless a peer in its region is. Only a node that lags or is not ready
//! asks its peers.

use std::{collections::BTreeMap, time::Duration};

use mergemesh_types::Hash;

use super::tuning::{DEFAULT_MAX_LAG, LAG_REPORT_VALIDITY, MAX_COMPARED_POOLS};
use crate::{LinkId, Message, NotReady, context::Context, peers::Links, wire::LagReport};

pub(crate) struct PeerLags {
    pub max_lag: Duration,
    /// The last report on each link, with its time of arrival.
    reports: BTreeMap<LinkId, (Duration, LagReport)>,
    /// How far the node is behind most peers, while it is not ready for that reason.
    excess_lag: Option<Duration>,
    /// Whether it may soon be unready, so that no neighbor which lags in another pool relies on it.
    pub is_near_limit: bool,
}

impl Default for PeerLags {
    fn default() -> Self {
        Self {
            max_lag: DEFAULT_MAX_LAG,
            reports: BTreeMap::new(),
            excess_lag: None,
            is_near_limit: false,
        }
    }
}

impl PeerLags {
    pub fn check_readiness(&self) -> Result<(), NotReady> {
        self.excess_lag.map_or(Ok(()), |lag| {
            Err(NotReady::Lagging {
                lag_seconds: lag.as_secs(),
                max_seconds: self.max_lag.as_secs(),
            })
        })
    }

    /// Returns the lag up to which a node is ready again. It is below `max_lag`, or each version could
    /// change the node's readiness.
    pub fn get_recovery_lag(&self) -> Duration {
        self.max_lag / 2
    }

    /// Returns whether a linked peer in this node's region has recently reported that it is ready.
    pub fn has_ready_neighbor(&self, links: &Links) -> bool {
        self.reports.iter().any(|(link, (_, report))| {
            report.is_ready && links.is_open(*link) && !links.is_remote_region(*link)
        })
    }

    pub fn record_report(&mut self, now: Duration, link: LinkId, report: LagReport) {
        self.reports.insert(link, (now, report));
    }

    /// Iterates over the reports that have the pool, each with the lag that its sender has now at most.
    fn iter_peer_lags(
        &self,
        now: Duration,
        pool_id: &Hash,
    ) -> impl Iterator<Item = (LinkId, &LagReport, Duration)> {
        self.reports.iter().filter_map(move |(link, (time, report))| {
            let (_, lag_ms) = report.lags.iter().find(|(id, _)| id == pool_id)?;
            Some((*link, report, Duration::from_millis(*lag_ms) + (now - *time)))
        })
    }

    /// Returns a lag of the pool that more than half of the reporting peers do not exceed.
    fn find_majority_lag(&self, now: Duration, pool_id: &Hash) -> Option<Duration> {
        let mut lags = Vec::from_iter(self.iter_peer_lags(now, pool_id).map(|(.., lag)| lag));
        lags.sort_unstable();
        lags.get(lags.len() / 2).copied()
    }

    /// Must be called at each heartbeat, with the pools whose lags exceed [`Self::get_recovery_lag`].
    pub fn compare_lags(
        &mut self,
        context: &mut Context,
        links: &Links,
        mut own_lags: Vec<(Duration, Hash)>,
        is_ready: bool,
    ) {
        let now = context.now;
        self.reports
            .retain(|link, (time, _)| links.is_open(*link) && now < *time + LAG_REPORT_VALIDITY);
        own_lags.sort_unstable_by(|left, right| right.cmp(left));
        own_lags.truncate(MAX_COMPARED_POOLS);
        let limit = if self.excess_lag.is_some() { self.get_recovery_lag() } else { self.max_lag };
        let excess_lags = own_lags.iter().filter_map(|(lag, pool_id)| {
            let excess_lag = lag.checked_sub(self.find_majority_lag(now, pool_id)?)?;
            // A neighbor that lags as much is about to become unready too.
            let has_ready_neighbor =
                self.iter_peer_lags(now, pool_id).any(|(link, report, peer_lag)| {
                    report.is_ready && !links.is_remote_region(link) && peer_lag + limit < *lag
                });
            Some((excess_lag, has_ready_neighbor))
        });
        let excess_lags = Vec::from_iter(excess_lags);
        self.is_near_limit = excess_lags.iter().any(|(lag, _)| *lag > self.get_recovery_lag());
        let exceeding = excess_lags
            .iter()
            .filter(|(lag, has_ready_neighbor)| *lag > limit && *has_ready_neighbor);
        self.excess_lag = exceeding.map(|(lag, _)| *lag).max();
        if !own_lags.is_empty() || !is_ready {
            let pool_ids = own_lags.into_iter().map(|(_, pool_id)| pool_id).collect();
            links.broadcast_message(context, LinkId::LOCAL, &Message::LagRequest { pool_ids });
        }
    }
}
