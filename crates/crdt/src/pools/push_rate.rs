//! Meters each team's pushes against the policy's `max_rate`. It reads only records, so the rate is one
//! for the whole fleet, and survives restarts.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{Add, Pool, Record, pools::Uncompared};

/// A team may be ahead of its rate by this time, and by one delta of any size.
const BURST_DURATION: Duration = Duration::from_secs(10);
/// Earlier pushes count only through their [`Debt`].
const MAX_PUSH_COUNT: usize = 256;
/// A later timestamp is from a wrong clock, and would block its team until that time.
const MAX_CLOCK_OFFSET_MS: u64 = 60_000;

#[derive(Clone, Copy)]
struct RateLimit {
    bytes_per_second: u64,
    /// The time of the policy's latest change, so that a new limit does not apply in retrospect.
    start_ms: u64,
}

/// The sum of some pushes under the policy of `start_ms`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Debt {
    start_ms: u64,
    last_push_ms: u64,
    /// When the rate has paid for them.
    end_ms: f64,
}

impl Debt {
    fn add_push(&mut self, limit: RateLimit, time_ms: u64, size: u64) {
        let duration_ms = 1000.0 * size as f64 / limit.bytes_per_second as f64;
        // A catch-up brings records in any order, and those of earlier days must not add up.
        let is_late = time_ms + (BURST_DURATION.as_millis() as u64) < self.last_push_ms;
        self.end_ms = match is_late {
            true => self.end_ms.max(time_ms as f64 + duration_ms),
            false => self.end_ms.max(time_ms as f64) + duration_ms,
        };
        self.last_push_ms = self.last_push_ms.max(time_ms);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct TeamPushes {
    /// The timestamp, the payload's hash prefix and the size of the latest pushes.
    latest: BTreeSet<(u64, u64, u64)>,
    /// That of the earlier pushes. A node that gets them late, or before the policy, counts fewer.
    debt: Uncompared<Debt>,
}

impl TeamPushes {
    fn get_debt(&self, limit: RateLimit, unix_ms: u64) -> Debt {
        let Debt { start_ms, last_push_ms, .. } = self.debt.0;
        match start_ms == limit.start_ms && last_push_ms < unix_ms + MAX_CLOCK_OFFSET_MS {
            true => self.debt.0,
            false => Debt { start_ms: limit.start_ms, ..Debt::default() },
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RecentPushes(BTreeMap<String, TeamPushes>);

impl Pool {
    fn get_rate_limit(&self) -> Option<RateLimit> {
        let bytes_per_second = self.policy.get_policy()?.max_rate?.get();
        Some(RateLimit { bytes_per_second, start_ms: self.policy.get_head()?.0.get_timestamp_ms() })
    }

    pub(super) fn count_push(&mut self, record: &Record, Add { team, payload, .. }: &Add) {
        let limit = self.get_rate_limit();
        let pushes = self.recent_pushes.0.entry(team.clone()).or_default();
        pushes.latest.insert((record.get_timestamp_ms(), payload.hash.get_prefix(), payload.size));
        if pushes.latest.len() > MAX_PUSH_COUNT
            && let Some((time_ms, prefix, size)) = pushes.latest.pop_first()
            && let Some(limit) = limit.filter(|limit| limit.start_ms <= time_ms)
            && pushes.latest.iter().all(|(_, other, _)| *other != prefix)
        {
            let last_ms = pushes.latest.last().map_or(time_ms, |(last_ms, ..)| *last_ms);
            pushes.debt.0 = pushes.get_debt(limit, last_ms);
            pushes.debt.0.add_push(limit, time_ms, size);
        }
    }

    /// Returns the rate and the delay, if the team's next push must wait. It counts each payload once.
    pub fn compute_rate_delay(&self, team: &str, unix_ms: u64) -> Option<(u64, Duration)> {
        let (limit, pushes) = (self.get_rate_limit()?, self.recent_pushes.0.get(team)?);
        let (mut counted_prefixes, mut debt) = (BTreeSet::new(), pushes.get_debt(limit, unix_ms));
        for &(time_ms, prefix, size) in &pushes.latest {
            if (limit.start_ms..unix_ms + MAX_CLOCK_OFFSET_MS).contains(&time_ms)
                && counted_prefixes.insert(prefix)
            {
                debt.add_push(limit, time_ms.min(unix_ms), size);
            }
        }
        let lead = Duration::from_millis((debt.end_ms - unix_ms as f64) as u64);
        lead.checked_sub(BURST_DURATION)
            .filter(|delay| !delay.is_zero())
            .map(|delay| (limit.bytes_per_second, delay))
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU64;

    use mergemesh_types::{BlobRef, Hash, Policy, Weight};

    use super::*;

    fn add_push(pool: &mut Pool, time_ms: u64, payload_index: u64, size: u64) {
        let payload = BlobRef { hash: Hash::hash_bytes(&payload_index.to_le_bytes()), size };
        let (pool_id, team, weight) = (Hash::default(), "a".to_owned(), Weight::ONE);
        let add = Add { pool_id, payload, revision: 0, weight, team, label: None };
        pool.count_push(&Record::new(time_ms, &crate::Operation::Add(add.clone())), &add);
    }

    /// Permits 100 bytes per second from `time_ms` on.
    fn set_rate(pool: &mut Pool, time_ms: u64) {
        let policy = Policy { max_rate: NonZeroU64::new(100), ..Policy::default() };
        let write =
            pool.policy.create_write(Hash::default(), pool.policy.get_head_id(), "admin", policy);
        let record = Record::new(time_ms, &pool.policy.create_operation(write.clone(), None));
        pool.policy.apply_write(&record, write);
    }

    #[test]
    fn counts_more_pushes_than_it_keeps_until_the_policy_changes() {
        let mut pool = Pool::default();
        set_rate(&mut pool, 1000);
        (0..3000).for_each(|index| add_push(&mut pool, 2000 + index, index, 1));
        assert_eq!(pool.compute_rate_delay("a", 5000), Some((100, Duration::from_secs(17))));
        set_rate(&mut pool, 5000);
        assert_eq!(pool.compute_rate_delay("a", 5000), None);
    }

    #[test]
    fn repeated_stagings_neither_count_nor_erase_a_large_push() {
        let mut pool = Pool::default();
        set_rate(&mut pool, 1000);
        add_push(&mut pool, 2000, 0, 10_000);
        (0..1000).for_each(|index| add_push(&mut pool, 2001 + index, 1, 100));
        assert_eq!(pool.compute_rate_delay("a", 4000), Some((100, Duration::from_secs(89))));
    }

    #[test]
    fn a_history_at_the_rate_delays_no_push_if_it_arrives_in_reverse() {
        let mut pool = Pool::default();
        set_rate(&mut pool, 1000);
        (1..=3000).rev().for_each(|index| add_push(&mut pool, 1000 * index, index, 100));
        assert_eq!(pool.compute_rate_delay("a", 3_002_000), None);
    }

    #[test]
    fn counts_each_payload_of_the_team_since_the_policy_once() {
        let mut pool = Pool::default();
        add_push(&mut pool, 999, 0, 1 << 40);
        add_push(&mut pool, 1 << 40, 1, 1 << 40);
        set_rate(&mut pool, 1000);
        add_push(&mut pool, 2000, 2, 1000);
        add_push(&mut pool, 2000, 2, 1000);
        add_push(&mut pool, 2001, 2, 1000);
        assert_eq!(pool.compute_rate_delay("a", 2001), None);
        add_push(&mut pool, 3000, 3, 3000);
        assert_eq!(pool.compute_rate_delay("a", 3000), Some((100, Duration::from_secs(29))));
        assert_eq!(pool.compute_rate_delay("a", 32_000), None);
        assert_eq!(pool.compute_rate_delay("b", 3000), None);
    }
}
