//! The background scrub: verifies every held blob, one at a time and at a bounded rate.

use std::{ops::Bound, time::Duration};

use mergemesh_types::PayloadId;
use rand::RngExt;

use super::{
    Blobs,
    tuning::{MAX_SCRUB_BURST, SCRUB_BYTES_PER_SECOND, SCRUB_FILE_OVERHEAD},
};
use crate::{Effect, context::Context};

pub(super) struct Scrub {
    interval: Duration,
    /// The last blob that the current pass has started on.
    cursor: Option<PayloadId>,
    next_pass: Option<Duration>,
    next_file: Duration,
}

impl Scrub {
    pub fn new(interval: Duration) -> Self {
        Self { interval, cursor: None, next_pass: None, next_file: Duration::ZERO }
    }
}

impl Blobs {
    /// Verifies every held blob now, unless a pass is running.
    pub fn start_scrub_pass(&mut self, now: Duration) {
        if self.scrub.cursor.is_none() {
            self.scrub.next_pass = Some(now);
        }
    }

    /// The first pass waits for `has_published_initial_pools`, since the first merges need the disk.
    pub fn advance_scrub(&mut self, context: &mut Context, has_published_initial_pools: bool) {
        if self.scrub.next_pass.is_none() && !has_published_initial_pools {
            return;
        }
        let (now, interval) = (context.now, self.scrub.interval);
        let (scrub, held) = (&mut self.scrub, &mut self.held);
        let start = match scrub.cursor {
            _ if now < scrub.next_file => return,
            Some(cursor) if held.get(&cursor).is_some_and(|held| held.is_scanning) => return,
            Some(cursor) => Bound::Excluded(cursor),
            None if scrub.next_pass.is_some_and(|time| now < time) => return,
            None => {
                // The first pass finds damage from the time in which the node was down. After it,
                // nodes that started together do not scrub together.
                let share =
                    scrub.next_pass.map_or_else(|| context.rng.random_range(0.1..1.0), |_| 1.0);
                scrub.next_pass = Some(now + interval.mul_f64(share));
                Bound::Unbounded
            }
        };
        let next_held = held.range_mut((start, Bound::Unbounded)).next().map(|(_, held)| held);
        scrub.cursor = next_held.as_ref().map(|held| held.file.get_payload_id());
        if let Some(held) = next_held {
            let blob = held.file.blob;
            let cost = Duration::from_secs_f64(
                (blob.size + SCRUB_FILE_OVERHEAD) as f64 / SCRUB_BYTES_PER_SECOND,
            );
            scrub.next_file = scrub.next_file.max(now.saturating_sub(MAX_SCRUB_BURST)) + cost;
            context.counters.scrubbed_bytes += blob.size;
            if !std::mem::replace(&mut held.is_scanning, true) {
                context.emit_effect(Effect::ScrubFile(held.file));
            }
        }
    }
}
