//! Decides when a write has lacked a quorum for too long.
//!
//! A refusal is due within 5 s of the quorum's loss, but a write whose replicas answer may take any time.

use std::time::Duration;

use crate::write::tuning::{
    MIN_ATTEMPT_TIME, QUORUM_TIMEOUT, RECOVERY_TIME, REFUSAL_DEADLINE, STALL_THRESHOLD,
};

pub(super) struct Deadline {
    start_time: Duration,
    /// The last time at which three nodes were known to take part: when their polls were sent.
    last_quorum_time: Duration,
    last_check: Duration,
    recovery_end: Option<Duration>,
}

impl Deadline {
    /// `last_quorum_time` is before `now` if the upload has waited without a quorum since then.
    pub fn new(now: Duration, last_quorum_time: Duration) -> Self {
        let earliest = (now + MIN_ATTEMPT_TIME).saturating_sub(QUORUM_TIMEOUT);
        Self {
            start_time: now,
            last_quorum_time: last_quorum_time.max(earliest),
            last_check: now,
            recovery_end: None,
        }
    }

    pub fn record_quorum(&mut self, poll_time: Duration) {
        self.last_quorum_time = self.last_quorum_time.max(poll_time);
    }

    /// Must be called at every tick.
    pub fn record_check(&mut self, now: Duration) {
        let has_stalled = now > std::mem::replace(&mut self.last_check, now) + STALL_THRESHOLD;
        if has_stalled && now > self.start_time + REFUSAL_DEADLINE {
            self.recovery_end.get_or_insert(now + RECOVERY_TIME);
        }
    }

    /// Returns whether this node's own stall may explain why no replica has answered.
    pub fn is_recovering(&self, now: Duration) -> bool {
        self.recovery_end.is_some_and(|end| now < end)
    }

    pub fn has_expired(&self, now: Duration) -> bool {
        now > self.last_quorum_time + QUORUM_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::ops::Range;

    const START_MS: u64 = 100_000;

    /// Returns the age in milliseconds at which a write is refused, if that is within an hour.
    fn find_refusal_ms(
        upload_silence_ms: u64,
        silence_ms: Range<u64>,
        stall_ms: Range<u64>,
    ) -> Option<u64> {
        let get_time = |age_ms| Duration::from_millis(START_MS + age_ms);
        let last_quorum_time = Duration::from_millis(START_MS - upload_silence_ms);
        let mut deadline = Deadline::new(get_time(0), last_quorum_time);
        (0..3_600_000).step_by(50).filter(|age_ms| !stall_ms.contains(age_ms)).find(|&age_ms| {
            let now = get_time(age_ms);
            deadline.record_check(now);
            if !silence_ms.contains(&age_ms) {
                deadline.record_quorum(now);
            }
            !deadline.is_recovering(now) && deadline.has_expired(now)
        })
    }

    #[test]
    fn a_lost_quorum_gives_a_refusal_after_four_to_five_seconds() {
        for loss_ms in (0..=6000).step_by(250) {
            let refusal_ms = find_refusal_ms(0, loss_ms..u64::MAX, 0..0).unwrap() - loss_ms;
            assert!((4000..5000).contains(&refusal_ms), "{loss_ms} ms gave {refusal_ms} ms");
        }
        assert_eq!(find_refusal_ms(0, 60_000..u64::MAX, 0..0), Some(64_000));
    }

    #[test]
    fn an_upload_without_a_quorum_counts_toward_the_timeout() {
        for upload_ms in (0..=4000).step_by(250) {
            let total_ms = upload_ms + find_refusal_ms(upload_ms, 0..u64::MAX, 0..0).unwrap();
            assert!((4000..5000).contains(&total_ms), "{upload_ms} ms gave {total_ms} ms");
        }
    }

    #[test]
    fn answers_may_be_slow_but_a_delayed_one_postpones_no_refusal() {
        let (get_time, delay_ms) = (Duration::from_millis, 3000);
        let mut deadline = Deadline::new(get_time(0), get_time(0));
        for poll_ms in (0..=10_000).step_by(250) {
            assert!(!deadline.has_expired(get_time(poll_ms + delay_ms)));
            deadline.record_quorum(get_time(poll_ms));
        }
        assert!(deadline.has_expired(get_time(14_050)));
    }

    #[test]
    fn a_long_write_survives_a_short_silence_and_a_stall_of_its_node() {
        for silence_ms in [0..0, 100..3900, 2900..4700, 3200..7000, 50_000..53_900] {
            assert_eq!(find_refusal_ms(0, silence_ms, 0..0), None);
        }
        assert_eq!(find_refusal_ms(0, 1000..4700, 1000..4400), None);
        assert_eq!(find_refusal_ms(0, 1000..21_000, 1000..20_000), None);
        assert_eq!(find_refusal_ms(0, 1000..u64::MAX, 1000..20_000), Some(22_000));
    }
}
