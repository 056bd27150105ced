//! Rate limits on queries, of which no account can use all.

use std::{collections::BTreeMap, time::Duration};

use super::tuning::IDLE_INTERVAL_COUNT;

/// What one account may use. All accounts together may use 1.5 times as much.
pub(super) struct Rate {
    pub interval: Duration,
    pub burst_count: u32,
}

/// Token buckets, each as the time at which it is full again.
#[derive(Default)]
pub(super) struct RateLimiter {
    total_full_at: Duration,
    /// Without the idle accounts.
    accounts_full_at: BTreeMap<u64, Duration>,
}

impl RateLimiter {
    pub fn take_token(&mut self, rate: &Rate, account_id: u64, now: Duration) -> bool {
        let idle_duration = rate.interval * IDLE_INTERVAL_COUNT;
        self.accounts_full_at.retain(|_, full_at| *full_at + idle_duration > now);
        let account_full_at = self.accounts_full_at.get(&account_id).copied();
        let account_next = now.max(account_full_at.unwrap_or(now)) + rate.interval;
        let total_next = now.max(self.total_full_at) + rate.interval * 2 / 3;
        let burst_duration = rate.interval * rate.burst_count;
        // The last sixth of the total bucket is reserved for idle accounts, so that several busy
        // accounts together block no other either.
        let total_duration =
            if account_full_at.is_some() { burst_duration * 5 / 6 } else { burst_duration };
        let is_allowed = account_next <= now + burst_duration && total_next <= now + total_duration;
        if is_allowed {
            self.total_full_at = total_next;
            self.accounts_full_at.insert(account_id, account_next);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: Rate = Rate { interval: Duration::from_millis(100), burst_count: 30 };

    /// Returns the tokens of `busy_count` accounts that each ask every millisecond for 10 seconds,
    /// and those of an account that asks once a second.
    fn count_tokens(busy_count: u64) -> (usize, usize) {
        let (mut limiter, mut counts) = (RateLimiter::default(), (0, 0));
        for time_ms in 1..=10_000 {
            let mut take_token = |id| limiter.take_token(&RATE, id, Duration::from_millis(time_ms));
            counts.0 += (0..busy_count).filter(|id| take_token(*id)).count();
            counts.1 += usize::from(time_ms % 1000 == 0 && take_token(busy_count));
        }
        counts
    }

    #[test]
    fn bounds_busy_accounts_and_admits_another() {
        assert_eq!(count_tokens(1), (129, 10));
        let (busy_token_count, other_token_count) = count_tokens(2);
        assert_eq!(other_token_count, 10);
        assert!((170..=185).contains(&busy_token_count), "{busy_token_count}");
    }
}
