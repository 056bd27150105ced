//! Distinguishes a late stripe from a slow path between regions.
//!
//! On a slow path every stripe is late, and a second request only adds to its queue. So a stripe is a
//! straggler only if it takes a multiple of the time in which half of the blob arrived, or if nothing
//! arrives for longer than the path needs for one chunk of each stripe.

use std::{ops::Range, time::Duration};

use mergemesh_types::count_chunks;

use super::{
    state::Transfer,
    tuning::{
        MAX_DEFERRED_SILENCE, MAX_SILENCE, SLOW_PATH_BYTES_PER_SECOND, STRAGGLER_FACTOR,
        STRIPE_COUNT, SUBSCRIBED_CHUNK_COUNT,
    },
};

/// Measures one transfer from the time at which it first waited for an import.
#[derive(Clone, Copy)]
pub(super) struct ImportTimer {
    start_time: Duration,
    initial_present_count: u64,
    /// How long half of the measured chunks that were missing at `start_time` took.
    median_duration: Option<Duration>,
    /// When the path counts as idle, unless a chunk of any blob arrives first. It is set with `median_duration`.
    idle_time: Duration,
    /// The last arrival of a chunk of this transfer, or of one that is ahead of it.
    last_activity: Duration,
}

/// The first chunks of an upload pass the later ones of others, so they don't show how long those take.
fn select_measured_chunks(transfer: &Transfer) -> Range<u32> {
    let chunk_count = count_chunks(transfer.blob.size);
    let has_deferred_stripes =
        transfer.route.is_offered && chunk_count >= SUBSCRIBED_CHUNK_COUNT + STRIPE_COUNT as u32;
    SUBSCRIBED_CHUNK_COUNT * u32::from(has_deferred_stripes)..chunk_count
}

impl ImportTimer {
    pub fn new(transfer: &Transfer, now: Duration) -> Self {
        Self {
            start_time: now,
            initial_present_count: transfer
                .present
                .range_cardinality(select_measured_chunks(transfer)),
            median_duration: None,
            idle_time: Duration::MAX,
            last_activity: now,
        }
    }

    /// `busy_until` is the last progress of a more urgent transfer, and `last_new_chunk` that of any.
    pub fn record_progress(
        &mut self,
        transfer: &Transfer,
        busy_until: Duration,
        last_new_chunk: Duration,
    ) {
        let (measured, last_progress) =
            (select_measured_chunks(transfer), transfer.get_last_import());
        self.last_activity = self.last_activity.max(busy_until).max(last_progress);
        let present_count = transfer.present.range_cardinality(measured.clone());
        if 2 * present_count >= self.initial_present_count + measured.len() as u64 {
            self.median_duration.get_or_insert(self.last_activity - self.start_time);
        }
        if let Some(duration) = self.median_duration {
            let missing_count = (measured.len() as u64).saturating_sub(self.initial_present_count);
            let round_duration = duration * (2 * STRIPE_COUNT as u32) / missing_count.max(1) as u32;
            self.idle_time = self.last_activity.max(last_new_chunk) + round_duration;
        } else if measured.start > 0 && 2 * transfer.present.len() >= measured.start.into() {
            // The importers work, and the deferred chunks are queued behind those of later uploads.
            self.last_activity =
                self.last_activity.max(last_new_chunk.min(last_progress + MAX_DEFERRED_SILENCE));
        }
    }

    /// Returns the time until which a slow path explains a missing stripe of a blob of `size` bytes.
    /// It grows with `delay_count`, so that the backups start one after another.
    pub fn compute_straggler_time(&self, size: u64, delay_count: u32) -> Duration {
        let first_chunk_time = Duration::from_secs_f64(size as f64 / SLOW_PATH_BYTES_PER_SECOND);
        let silence_end = self.last_activity + first_chunk_time.min(MAX_SILENCE);
        self.median_duration.map_or(silence_end, |duration| {
            let late_time = self.start_time + duration * (STRAGGLER_FACTOR + delay_count);
            silence_end.min(late_time).min(self.idle_time)
        })
    }
}
