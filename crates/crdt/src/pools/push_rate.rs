//! Meters each team's pushes against the policy's `max_rate`. It reads only records, so the rate is one
//! for the whole fleet, and survives restarts.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{Add, Pool, Record};

/// A team may be ahead of its rate by this time, and by one delta of any size.
const BURST_DURATION: Duration = Duration::from_secs(10);
/// Earlier pushes are not counted, which matters only above 25 pushes a second of one team.
const MAX_PUSH_COUNT: usize = 256;
/// A later timestamp is from a wrong clock, and would block its team until that time.
const MAX_CLOCK_OFFSET_MS: u64 = 60_000;

/// By team, the timestamp, the payload's hash prefix and the size of its latest pushes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RecentPushes(BTreeMap<String, BTreeSet<(u64, u64, u64)>>);

impl RecentPushes {
    pub fn apply_add(&mut self, record: &Record, Add { team, payload, .. }: &Add) {
        let pushes = self.0.entry(team.clone()).or_default();
        pushes.insert((record.get_timestamp_ms(), payload.hash.get_prefix(), payload.size));
        if pushes.len() > MAX_PUSH_COUNT {
            pushes.pop_first();
        }
    }
}

impl Pool {
    /// Returns the rate and the delay, if the team's next push must wait. It counts each payload once,
    /// and only those since the policy's latest change, so that a new limit does not apply in retrospect.
    pub fn compute_rate_delay(&self, team: &str, unix_ms: u64) -> Option<(u64, Duration)> {
        let max_rate = self.policy.get_policy()?.max_rate?.get();
        let start_ms = self.policy.get_head()?.0.get_timestamp_ms();
        let (mut counted_prefixes, mut end_ms) = (BTreeSet::new(), 0.0_f64);
        for &(time_ms, prefix, size) in self.recent_pushes.0.get(team)? {
            if (start_ms..unix_ms + MAX_CLOCK_OFFSET_MS).contains(&time_ms)
                && counted_prefixes.insert(prefix)
            {
                end_ms = end_ms.max(time_ms.min(unix_ms) as f64)
                    + 1000.0 * size as f64 / max_rate as f64;
            }
        }
        let lead = Duration::from_millis((end_ms - unix_ms as f64) as u64);
        lead.checked_sub(BURST_DURATION)
            .filter(|delay| !delay.is_zero())
            .map(|delay| (max_rate, delay))
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU64;

    use mergemesh_types::{BlobRef, Hash, Policy, Weight};

    use super::*;

    fn add_push(pool: &mut Pool, time_ms: u64, payload_index: u8, size: u64) {
        let payload = BlobRef { hash: Hash([payload_index; 32]), size };
        let (pool_id, team, weight) = (Hash::default(), "a".to_owned(), Weight::ONE);
        let add = Add { pool_id, payload, revision: 0, weight, team, label: None };
        pool.recent_pushes
            .apply_add(&Record::new(time_ms, &crate::Operation::Add(add.clone())), &add);
    }

    #[test]
    fn counts_each_payload_of_the_team_since_the_policy_once() {
        let mut pool = Pool::default();
        add_push(&mut pool, 999, 0, 1 << 40);
        add_push(&mut pool, 1 << 40, 1, 1 << 40);
        let policy = Policy { max_rate: NonZeroU64::new(100), ..Policy::default() };
        let write = pool.policy.create_write(Hash::default(), Hash::default(), "admin", policy);
        let record = Record::new(1000, &pool.policy.create_operation(write.clone(), None));
        pool.policy.apply_write(&record, write);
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
