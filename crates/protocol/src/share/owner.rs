//! How an owner divides its time and its sums among the sets that members ask for.
//!
//! One set at a time is the *current* one, and only its stripes update the sums. Every other set is
//! *derived*: a second thread computes it from copies of the sums, and pauses for the current set.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use mergemesh_types::Hash;

use super::tuning::{
    DERIVATION_DELAY, DERIVATION_PERIOD, DERIVATION_SHARE_DIVISOR, EXTRA_STRIPE_DIVISOR,
    EXTRA_STRIPE_LIFETIME, MIN_CELL_SIZE, QUORUM_DIVISOR, STALL_TIMEOUT,
};

/// A session with unanswered queries, whose payloads the owner holds.
#[derive(Clone, Copy)]
pub struct WaitingSession {
    pub set_digest: Hash,
    pub open_time: Duration,
    /// Whether the owner is its requester.
    pub is_own: bool,
    /// See [`SharedMerge::needs_priority`](super::SharedMerge::needs_priority).
    pub has_priority: bool,
}

/// The times of a set that is not the current one.
struct DerivationTimes {
    /// When a session first waited for it.
    first: Duration,
    /// When a session last waited for it.
    last: Duration,
    /// When the derivation of one of its stripes last started.
    start: Option<Duration>,
}

/// Chooses the session whose next stripe is computed. Each list of sessions has the oldest first.
#[derive(Default)]
pub struct OwnerSchedule {
    /// Unknown until the owner has planned a job.
    cell_size: Option<usize>,
    /// Whether its last job was local. Such a job updates all sums, so a derivation leaves none behind.
    is_local: bool,
    /// The last set to which sums were updated.
    summed_digest: Option<Hash>,
    /// The last of those that a quorum asked for, and the start of its last stripe.
    quorum_set: Option<(Hash, Duration)>,
    derived_sets: BTreeMap<Hash, DerivationTimes>,
    /// Whether a session with priority waits for a derivation, which may be behind that of another set.
    is_derivation_urgent: bool,
}

impl OwnerSchedule {
    pub fn set_cell_size(&mut self, cell_size: usize) {
        self.cell_size = Some(cell_size);
    }

    pub fn record_job(&mut self, is_local: bool) {
        self.is_local = is_local;
    }

    /// Returns whether the sums were updated to another set for a quorum since `open_time`. The owner
    /// is then behind its cell, so its own set with `set_digest` must not update them.
    pub fn is_superseded(&self, set_digest: &Hash, open_time: Duration) -> bool {
        self.quorum_set.is_some_and(|(digest, time)| digest != *set_digest && time >= open_time)
    }

    /// Returns the index of a session of the current set, and whether a quorum waits for that set.
    ///
    /// The owner's own set needs no quorum, since the cell's requests for it are in transit. Neither
    /// does the set that the sums already describe.
    fn find_current(&self, sessions: &[WaitingSession]) -> Option<(usize, bool)> {
        let mut counts = BTreeMap::<Hash, usize>::new();
        sessions.iter().for_each(|session| *counts.entry(session.set_digest).or_default() += 1);
        let max_minority = (self.cell_size.unwrap_or(MIN_CELL_SIZE) / QUORUM_DIVISOR).max(1);
        let rank_session = |(index, session): (usize, &WaitingSession)| {
            let WaitingSession { set_digest, open_time, is_own, has_priority } = *session;
            let count = counts[&set_digest];
            let has_quorum = count > max_minority;
            let is_eligible = has_quorum
                || self.summed_digest == Some(set_digest)
                || is_own && !self.is_superseded(&set_digest, open_time);
            is_eligible.then_some((has_quorum, has_priority, count, is_own, Reverse(index)))
        };
        let (has_quorum, has_priority, .., Reverse(index)) =
            sessions.iter().enumerate().filter_map(rank_session).max()?;
        let is_same_set = |it: &WaitingSession| it.set_digest == sessions[index].set_digest;
        let oldest_index = sessions.iter().position(is_same_set).filter(|_| !has_priority);
        Some((oldest_index.unwrap_or(index), has_quorum))
    }

    /// Returns the index of the session whose next stripe updates the sums.
    pub fn start_update(&mut self, now: Duration, sessions: &[WaitingSession]) -> Option<usize> {
        let (index, has_quorum) = self.find_current(sessions)?;
        let set_digest = sessions[index].set_digest;
        self.summed_digest = Some(set_digest);
        self.is_derivation_urgent =
            sessions.iter().any(|it| it.has_priority && it.set_digest != set_digest);
        if has_quorum {
            self.quorum_set = Some((set_digest, now));
        }
        Some(index)
    }

    /// Returns the index of the session whose next stripe is derived. The sets take turns. Call it
    /// several times a second while sessions wait and no derivation runs.
    pub fn start_derivation(
        &mut self,
        now: Duration,
        sessions: &[WaitingSession],
    ) -> Option<usize> {
        let current_digest = self.find_current(sessions).map(|it| sessions[it.0].set_digest);
        let others =
            sessions.iter().enumerate().filter(|it| Some(it.1.set_digest) != current_digest);
        for (_, session) in others.clone() {
            let times = DerivationTimes { first: now, last: now, start: None };
            self.derived_sets.entry(session.set_digest).or_insert(times).last = now;
        }
        self.derived_sets.retain(|_, times| now < times.last + STALL_TIMEOUT);
        let delay = if self.is_local { Duration::ZERO } else { DERIVATION_DELAY };
        let get_times = |session: &WaitingSession| &self.derived_sets[&session.set_digest];
        let (index, session) = others
            .filter(|(_, session)| now >= get_times(session).first + delay)
            .min_by_key(|(_, session)| {
                let DerivationTimes { first, start, .. } = *get_times(session);
                (!session.has_priority, start.unwrap_or(first))
            })?;
        self.derived_sets.get_mut(&session.set_digest)?.start = Some(now);
        Some(index)
    }

    /// Returns how long a derivation waits before its next chunk, unless the owner becomes idle earlier.
    /// `is_updating` is whether the owner is computing the current set.
    pub fn compute_derivation_pause(&self, now: Duration, is_updating: bool) -> Duration {
        let phase = Duration::from_nanos((now.as_nanos() % DERIVATION_PERIOD.as_nanos()) as u64);
        let has_turn = phase < DERIVATION_PERIOD / DERIVATION_SHARE_DIVISOR;
        match !is_updating || self.is_derivation_urgent || has_turn {
            true => Duration::ZERO,
            false => DERIVATION_PERIOD - phase,
        }
    }
}

/// Selects the stripes whose sums an owner keeps besides its own, because their owner may be slow again.
#[derive(Default)]
pub struct StripeDemand {
    /// By stripe, a count of queries that each job halves, and the time of the last one.
    queries: BTreeMap<u32, (usize, Duration)>,
}

impl StripeDemand {
    pub fn record_queries(&mut self, now: Duration, stripe_index: u32, query_count: usize) {
        let (count, time) = self.queries.entry(stripe_index).or_default();
        (*count, *time) = (*count + query_count, now);
    }

    /// Returns `own_stripes` and the others that most members ask for. Call it once for each job.
    pub fn select_kept_stripes(&mut self, now: Duration, own_stripes: &[u32]) -> Vec<u32> {
        self.queries.retain(|index, (_, time)| {
            !own_stripes.contains(index) && now < *time + EXTRA_STRIPE_LIFETIME
        });
        let mut extra_stripes = Vec::from_iter(self.queries.keys().copied());
        extra_stripes.sort_by_key(|index| Reverse(self.queries[index]));
        extra_stripes.truncate(own_stripes.len().div_ceil(EXTRA_STRIPE_DIVISOR));
        self.queries.values_mut().for_each(|(count, _)| *count /= 2);
        [own_stripes, &extra_stripes].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn create_session(set: u8, is_own: bool) -> WaitingSession {
        let (set_digest, open_time) = (Hash([set; 32]), SECOND);
        WaitingSession { set_digest, open_time, is_own, has_priority: false }
    }

    /// Returns `first`, followed by the smallest quorum of a cell of 16 for `set`.
    fn add_quorum(first: &[WaitingSession], set: u8) -> Vec<WaitingSession> {
        [first, &[create_session(set, false); 6]].concat()
    }

    #[test]
    fn the_set_of_a_minority_never_updates_the_sums_however_long_it_waits() {
        let (mut schedule, minority) = (OwnerSchedule::default(), [create_session(1, false); 5]);
        for now in (1..100).map(|count| SECOND * count) {
            assert_eq!(schedule.start_update(now, &minority), None);
            assert_eq!(schedule.start_update(now, &add_quorum(&minority, 2)), Some(5));
        }
        // The last member that asks for the summed set needs no quorum.
        assert_eq!(schedule.start_update(SECOND * 100, &[create_session(2, false)]), Some(0));
        schedule.set_cell_size(5);
        assert_eq!(schedule.start_update(SECOND * 100, &minority[..1]), None);
        assert_eq!(schedule.start_update(SECOND * 100, &minority[..2]), Some(0));
    }

    #[test]
    fn the_own_set_updates_the_sums_until_a_quorum_has_superseded_it() {
        let mut schedule = OwnerSchedule::default();
        let (lagging, own) = (create_session(1, false), create_session(2, true));
        assert_eq!(schedule.start_update(SECOND, &[lagging, lagging, own]), Some(2));
        let overdue = WaitingSession { has_priority: true, ..own };
        assert_eq!(schedule.start_update(SECOND * 2, &add_quorum(&[overdue], 3)), Some(1));
        assert_eq!(schedule.start_update(SECOND * 3, &[overdue]), None);
        assert_eq!(schedule.start_derivation(SECOND * 3, &[lagging, overdue]), None);
        assert_eq!(schedule.start_derivation(SECOND * 4, &[lagging, overdue]), Some(1));
        let next = WaitingSession { open_time: SECOND * 5, ..create_session(4, true) };
        assert_eq!(schedule.start_update(SECOND * 5, &[create_session(3, false), next]), Some(1));
    }

    #[test]
    fn other_sets_are_derived_in_turn_once_no_quorum_has_followed() {
        let mut schedule = OwnerSchedule::default();
        let sessions = add_quorum(&[1, 1, 2].map(|set| create_session(set, false)), 3);
        assert_eq!(schedule.start_derivation(SECOND, &sessions), None);
        assert_eq!(schedule.start_derivation(SECOND + DERIVATION_DELAY / 2, &sessions), None);
        let indexes = [2, 3, 4, 5].map(|it| schedule.start_derivation(SECOND * it, &sessions));
        assert_eq!(indexes, [0, 2, 0, 2].map(Some));
        // The next request of a set that is being derived is not delayed again.
        assert_eq!(schedule.start_derivation(SECOND * 6, &[]), None);
        assert_eq!(schedule.start_derivation(SECOND * 6, &sessions[2..]), Some(0));
        schedule.record_job(true);
        assert_eq!(schedule.start_derivation(SECOND * 7, &[create_session(4, false)]), Some(0));
    }

    #[test]
    fn a_derivation_runs_for_a_bounded_share_of_the_time_beside_the_current_set() {
        let mut schedule = OwnerSchedule::default();
        let mut count_running = |is_updating, has_priority| {
            let own = WaitingSession { has_priority, ..create_session(1, true) };
            schedule.start_update(SECOND, &add_quorum(&[own], 2));
            let times = (0..8000).map(Duration::from_millis);
            times
                .filter(|now| schedule.compute_derivation_pause(*now, is_updating).is_zero())
                .count()
        };
        assert_eq!([count_running(false, false), count_running(true, true)], [8000; 2]);
        assert_eq!(count_running(true, false), 1000);
        let end_time = SECOND + schedule.compute_derivation_pause(SECOND, true);
        assert!(end_time > SECOND && schedule.compute_derivation_pause(end_time, true).is_zero());
    }

    #[test]
    fn the_queries_of_one_member_displace_no_stripe_that_the_cell_asks_for() {
        let mut demand = StripeDemand::default();
        demand.record_queries(SECOND, 7, 15);
        (8..20).for_each(|index| demand.record_queries(SECOND * 2, index, 2));
        assert_eq!(demand.select_kept_stripes(SECOND * 3, &[0, 1]), [0, 1, 7]);
        demand.record_queries(SECOND * 4, 9, 15);
        assert_eq!(demand.select_kept_stripes(SECOND * 5, &[0, 1]), [0, 1, 9]);
        assert_eq!(demand.select_kept_stripes(SECOND * 4 + EXTRA_STRIPE_LIFETIME, &[0, 1]), [0, 1]);
    }
}
