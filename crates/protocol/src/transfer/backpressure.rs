//! Throttles a team that pushes faster than the fleet transfers.
//!
//! Every node sees every offer, so each decides alone. A team's **backlog** is what this node has yet
//! to receive or to seed of its payloads, in seconds at the node's peak rate. A payload that most
//! neighbors have does not count, so a slow node or region throttles nobody, unless writes need that
//! region as their second.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use mergemesh_types::{PayloadId, count_chunks};

use super::{
    Transfers,
    pace::is_widely_held,
    state::Phase,
    tuning::{
        BURST_DURATION, CONGESTED_BACKLOG, MAX_CONGESTION_TIME, MAX_RETRY_AFTER,
        MAX_SECOND_REGION_WAITS, OFFER_RENEWAL_INTERVAL, RATE_SAMPLE_COUNT, RATE_SAMPLE_INTERVAL,
        THROTTLED_BACKLOG,
    },
};
use crate::peers::{Links, Peers};

/// The refusal of a push before its upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Overload {
    pub backlog: Duration,
    pub retry_after: Duration,
}

#[derive(Default)]
pub(super) struct Backpressure {
    /// The team of each offered payload that this node is receiving or seeding.
    team_ids: BTreeMap<PayloadId, u64>,
    /// By team, the time for which it was congested, less the time for which it was not.
    congestion_times: BTreeMap<u64, Duration>,
    /// The chunks per second of the latest sample intervals that had any.
    rates: VecDeque<f64>,
    sample_start: Duration,
    sample_chunk_count: u64,
}

/// Counts of chunks.
#[derive(Clone, Copy, Default)]
struct Backlog {
    /// Those that wait for a link between nodes.
    queued_count: u64,
    /// Those, and the ones that clients have yet to upload.
    total_count: u64,
}

impl Backpressure {
    pub fn add_payload(&mut self, payload_id: PayloadId, team_id: u64) {
        self.team_ids.insert(payload_id, team_id);
    }

    /// Iterates over the offered payloads and their teams.
    pub fn iter_payloads(&self) -> impl Iterator<Item = (PayloadId, u64)> {
        self.team_ids.iter().map(|(payload_id, team_id)| (*payload_id, *team_id))
    }

    /// Counts chunks that this node has received from peers, or has seeded.
    pub fn record_chunks(&mut self, chunk_count: u64) {
        self.sample_chunk_count += chunk_count;
    }

    /// Returns chunks per second. The peak estimates the capacity, whereas a mean would fall with the
    /// throttled load.
    pub fn get_peak_rate(&self) -> Option<f64> {
        self.rates.iter().copied().reduce(f64::max)
    }

    /// Returns zero before the first sample.
    fn compute_transfer_time(&self, chunk_count: u64) -> Duration {
        let peak_rate = self.get_peak_rate();
        peak_rate.map_or(Duration::ZERO, |rate| Duration::from_secs_f64(chunk_count as f64 / rate))
    }

    fn is_throttled(&self, team_id: u64) -> bool {
        self.congestion_times.get(&team_id).is_some_and(|time| *time > BURST_DURATION)
    }

    /// A team far below the `fair_share` of chunks waits for the backlog of others.
    fn update_team(&mut self, team_id: u64, backlog: Backlog, fair_share: u64, elapsed: Duration) {
        // Slow uploads alone queue nothing. A throttled team's backlog is short because it is throttled.
        let is_congested = 2 * backlog.total_count >= fair_share
            && self.compute_transfer_time(backlog.total_count) > CONGESTED_BACKLOG
            && self.compute_transfer_time(backlog.queued_count) > THROTTLED_BACKLOG
            || self.is_throttled(team_id) && backlog.queued_count > 0;
        let time = self.congestion_times.entry(team_id).or_default();
        *time = match is_congested {
            true => MAX_CONGESTION_TIME.min(*time + elapsed),
            false => time.saturating_sub(elapsed),
        };
    }
}

impl Transfers {
    fn measure_payload(&self, links: &Links, payload_id: &PayloadId) -> Backlog {
        let unseeded_count = self.seedings.count_unconfirmed_chunks(payload_id);
        let Some(transfer) = self.table.get(payload_id) else {
            return Backlog { queued_count: unseeded_count, total_count: unseeded_count };
        };
        let missing_count =
            u64::from(count_chunks(transfer.blob.size)).saturating_sub(transfer.present.len());
        if transfer.phase == Phase::Uploading {
            let queued_count = unseeded_count.saturating_sub(missing_count);
            return Backlog { queued_count, total_count: queued_count + missing_count };
        }
        // Neither a full disk nor a lost payload is a lack of bandwidth.
        if transfer.suspension.lacks_space
            || transfer.supply.has_timed_out
            || is_widely_held(links, transfer)
        {
            return Backlog::default();
        }
        let queued_count = if transfer.is_sealed() {
            missing_count
        } else {
            let missing = transfer.get_all_chunks() - &transfer.present;
            let announced = transfer.holders.values().map(|holder| holder.select_chunks(&missing));
            announced.reduce(|union, chunks| union | chunks).map_or(0, |union| union.len())
        };
        Backlog { queued_count, total_count: missing_count }
    }

    fn measure_backlogs(&self, links: &Links) -> BTreeMap<u64, Backlog> {
        let mut backlogs = BTreeMap::<u64, Backlog>::new();
        for (payload_id, team_id) in &self.backpressure.team_ids {
            let (part, sum) =
                (self.measure_payload(links, payload_id), backlogs.entry(*team_id).or_default());
            sum.queued_count += part.queued_count;
            sum.total_count += part.total_count;
        }
        backlogs
    }

    pub(super) fn sample_backlogs(&mut self, now: Duration, links: &Links) {
        let state = &mut self.backpressure;
        let elapsed = now.saturating_sub(state.sample_start);
        if elapsed < RATE_SAMPLE_INTERVAL {
            return;
        }
        state.sample_start = now;
        if let chunk_count @ 1.. = std::mem::take(&mut state.sample_chunk_count) {
            state.rates.truncate(RATE_SAMPLE_COUNT - 1);
            state.rates.push_front(chunk_count as f64 / elapsed.as_secs_f64());
        }
        state.team_ids.retain(|id, _| self.table.get(id).is_some() || self.seedings.contains(id));
        let mut backlogs = self.measure_backlogs(links);
        let counts = backlogs.values().map(|it| it.total_count).filter(|count| *count > 0);
        let fair_share = counts.clone().sum::<u64>() / counts.count().max(1) as u64;
        let state = &mut self.backpressure;
        for team_id in state.congestion_times.keys() {
            backlogs.entry(*team_id).or_default();
        }
        // A pause of this process is no congestion.
        let elapsed = elapsed.min(2 * RATE_SAMPLE_INTERVAL);
        for (team_id, backlog) in backlogs {
            state.update_team(team_id, backlog, fair_share, elapsed);
        }
        state.congestion_times.retain(|_, time| !time.is_zero());
    }

    /// Refuses a team whose writes from this `region` queue for their second region. A few late writes
    /// are no queue, since a large payload may take any time.
    fn check_second_region(
        &self,
        now: Duration,
        region: &str,
        team_id: u64,
    ) -> Result<(), Overload> {
        let waits = (self.offers.iter_second_region_waits(now))
            .filter(|(offer, _)| offer.team_id == team_id && &*offer.region == region);
        let waits = Vec::from_iter(waits.map(|(_, start_time)| now - start_time));
        match waits.iter().max() {
            Some(&backlog) if waits.len() > MAX_SECOND_REGION_WAITS && backlog > BURST_DURATION => {
                Err(Overload { backlog, retry_after: OFFER_RENEWAL_INTERVAL })
            }
            _ => Ok(()),
        }
    }

    /// A team without a backlog always passes.
    pub fn check_backlog(
        &self,
        now: Duration,
        peers: &Peers,
        team_id: u64,
    ) -> Result<(), Overload> {
        self.check_second_region(now, &peers.get_identity().region, team_id)?;
        if !self.backpressure.is_throttled(team_id) {
            return Ok(());
        }
        let mut backlogs = self.measure_backlogs(peers.get_links());
        let chunk_count = backlogs.remove(&team_id).map_or(0, |it| it.total_count);
        let backlog = self.backpressure.compute_transfer_time(chunk_count);
        // The payloads of other teams keep the links busy as well.
        let is_alone = backlogs.values().all(|it| it.total_count == 0);
        let limit = if is_alone { THROTTLED_BACKLOG } else { Duration::ZERO };
        if backlog <= limit {
            return Ok(());
        }
        Err(Overload { backlog, retry_after: MAX_RETRY_AFTER.min(backlog - limit) })
    }

    pub fn count_throttled_teams(&self) -> usize {
        let team_ids = self.backpressure.congestion_times.keys();
        team_ids.filter(|team_id| self.backpressure.is_throttled(**team_id)).count()
    }
}
