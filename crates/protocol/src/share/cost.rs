//! Chooses between a local and a shared merge, from the measured times of both.
//!
//! Local merges and the stripes that a node computes for its cell both measure the rate of its
//! engine, so the estimate of a local merge stays current while the node shares.
//!
//! A write also waits for the merges before it. So once local merges take a large share of a node's
//! time, they are judged by that queue, and not by one isolated write.

use std::{collections::VecDeque, time::Duration};

use super::tuning::{
    DEFAULT_LINK_RATE, DEFAULT_SHARED_LATENCY, DEFAULT_THREAD_RATE, HIGH_LOAD_LIFETIME,
    LOAD_WINDOW, MIN_HIGH_LOAD, MIN_IDLE_SHARE, OWNER_COUNT, PATCH_WORK_FACTOR, PEAK_LOAD_FACTOR,
    SAMPLE_COUNT, SHARED_SAMPLE_LIFETIME, SWITCH_FACTOR,
};

/// The size of one merge. Work is in the unit of the engine's estimates, which is about a byte of
/// memory traffic.
#[derive(Clone, Copy, Debug)]
pub struct MergeSize {
    pub model_size: u64,
    pub element_count: u64,
    /// Of a local merge of one replacement, with the sums that fit in memory.
    pub update_work: u64,
    /// Of the same merge if all sums fit, as those of a member's own stripes do.
    pub resident_work: u64,
    /// Of a local merge without sums, if that is the state of this node.
    pub rebuild_work: Option<u64>,
    /// Whether the node serves a version of the pool. After a start it does not.
    pub has_model: bool,
    pub cell_size: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MergeMode {
    Local,
    Shared,
    /// A local merge would be faster, but the node lacks sums. It builds them after this merge.
    SharedOnce,
}

/// The measurements of one pool.
#[derive(Default)]
pub struct MergeCosts {
    /// Seconds for each unit of work.
    rates: VecDeque<f64>,
    /// The end and the duration of recent shared merges.
    shared_times: VecDeque<(Duration, Duration)>,
    /// The end of each recent job, and its duration as a local merge.
    local_times: VecDeque<(Duration, Duration)>,
    /// When the load was last high, and the seconds from a write to its local version at that load.
    high_load: Option<(Duration, f64)>,
    is_sharing: bool,
}

fn add_sample<T>(samples: &mut VecDeque<T>, sample: T) {
    samples.truncate(SAMPLE_COUNT - 1);
    samples.push_front(sample);
}

impl MergeCosts {
    pub fn record_work(&mut self, work: u64, duration: Duration) {
        add_sample(&mut self.rates, duration.as_secs_f64() / work.max(1) as f64);
    }

    pub fn record_shared_merge(&mut self, now: Duration, duration: Duration) {
        add_sample(&mut self.shared_times, (now, duration));
    }

    /// `local_time` is the duration of a local job, or the estimate for the writes of a shared one.
    pub fn record_load(&mut self, now: Duration, local_time: Duration) {
        self.local_times.retain(|(end, _)| now < *end + LOAD_WINDOW);
        self.local_times.push_back((now, local_time));
        let busy_time: Duration = self.local_times.iter().map(|(_, time)| *time).sum();
        let (load, job_count) = (busy_time.div_duration_f64(LOAD_WINDOW), self.local_times.len());
        if load > MIN_HIGH_LOAD && job_count > 1 {
            let idle_share = (1.0 - PEAK_LOAD_FACTOR * load).max(MIN_IDLE_SHARE);
            self.high_load = Some((now, busy_time.as_secs_f64() / job_count as f64 / idle_share));
        }
    }

    /// Returns the rate at `quantile` of the recent ones, where 0 is the fastest.
    fn get_rate(&self, quantile: f64, thread_count: usize) -> f64 {
        let mut rates = Vec::from(self.rates.clone());
        rates.sort_by(f64::total_cmp);
        let index = (rates.len().saturating_sub(1) as f64 * quantile) as usize;
        rates.get(index).copied().unwrap_or(1.0 / (DEFAULT_THREAD_RATE * thread_count as f64))
    }

    pub fn estimate_local_time(&self, work: u64, thread_count: usize) -> Duration {
        Duration::from_secs_f64(work as f64 * self.get_rate(0.5, thread_count))
    }

    pub fn choose_mode(
        &mut self,
        now: Duration,
        size: MergeSize,
        thread_count: usize,
    ) -> MergeMode {
        // Both modes are judged by their fastest recent merge, since a burst slows either.
        let rate = self.get_rate(0.0, thread_count);
        let own_share = OWNER_COUNT as f64 / size.cell_size as f64;
        // A 16-bit element changes in about one bit, and an F32 element in about half of its bits.
        let wide_size = size.model_size.saturating_sub(2 * size.element_count);
        let patch_size = (size.element_count / 8 + wide_size) as f64;
        let estimate_shared_time = |own_work: f64, patch_size: f64| {
            let work = own_work + PATCH_WORK_FACTOR * size.model_size as f64;
            DEFAULT_SHARED_LATENCY + patch_size / DEFAULT_LINK_RATE + work * rate
        };

        self.shared_times.retain(|(end, _)| now < *end + SHARED_SAMPLE_LIFETIME);
        // The other times include waits for owners that had not received the payload yet.
        let measured = self.shared_times.iter().map(|(_, duration)| *duration).min();
        let measured = measured.filter(|_| self.shared_times.len() > SAMPLE_COUNT / 2);
        let own_work = own_share * size.resident_work as f64;
        let shared_time = measured
            .map_or_else(|| estimate_shared_time(own_work, patch_size), |time| time.as_secs_f64());
        self.high_load.take_if(|(time, _)| now >= *time + HIGH_LOAD_LIFETIME);
        let loaded_time = self.high_load.map_or(0.0, |(_, seconds)| seconds);
        let local_time = loaded_time.max(size.update_work as f64 * rate);
        let factor = if self.is_sharing { 1.0 / SWITCH_FACTOR } else { SWITCH_FACTOR };
        let is_cell_large = size.cell_size > 2 * OWNER_COUNT;
        self.is_sharing = is_cell_large && local_time > factor * shared_time;

        // Without a model, patches are against the base, and about three times as large.
        let is_rebuild_slower = |work: u64| {
            let patch_size = (3.0 * patch_size).min(size.model_size as f64);
            let shared_time = estimate_shared_time(own_share * work as f64, patch_size);
            // The first sums fill new memory, which takes several times as long as `rate` predicts.
            let builds_first_sums = !size.has_model && work > size.resident_work;
            is_cell_large && builds_first_sums || work as f64 * rate > SWITCH_FACTOR * shared_time
        };
        if self.is_sharing {
            MergeMode::Shared
        } else if size.rebuild_work.is_some_and(is_rebuild_slower) {
            MergeMode::SharedOnce
        } else {
            MergeMode::Local
        }
    }
}
