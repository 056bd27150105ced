//! The background scrub: verifies every held blob, one at a time and at a bounded rate.

use std::{ops::Bound, time::Duration};

use mergemesh_types::Hash;
use rand::RngExt;

use crate::{Core, Effect};

const BYTES_PER_SECOND: f64 = 64e6;
/// What opening a file costs, in bytes of reading.
const FILE_OVERHEAD: u64 = 64 * 1024;
/// Unused rate carries over this long, since the timer is coarse.
const MAX_BURST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Scrub {
    /// The last blob that the current pass has started on.
    cursor: Option<Hash>,
    next_pass: Option<Duration>,
    next_file: Duration,
}

impl Core {
    /// Verifies every held blob now, unless a pass is running.
    pub(crate) fn start_scrub_pass(&mut self) {
        if self.blobs.scrub.cursor.is_none() {
            self.blobs.scrub.next_pass = Some(self.now);
        }
    }

    pub(super) fn advance_scrub(&mut self) {
        // Until then, the first merges need the disk.
        if self.blobs.scrub.next_pass.is_none() && !self.has_published_initial_pools() {
            return;
        }
        let (now, interval) = (self.now, self.config.scrub_interval);
        let (scrub, held) = (&mut self.blobs.scrub, &mut self.blobs.held);
        let start = match scrub.cursor {
            _ if now < scrub.next_file => return,
            Some(cursor) if held.get(&cursor).is_some_and(|held| held.is_scanning) => return,
            Some(cursor) => Bound::Excluded(cursor),
            None if scrub.next_pass.is_some_and(|time| now < time) => return,
            None => {
                // The first pass finds damage from the time in which the node was down. After it,
                // nodes that started together do not scrub together.
                let share =
                    scrub.next_pass.map_or_else(|| self.rng.random_range(0.1..1.0), |_| 1.0);
                scrub.next_pass = Some(now + interval.mul_f64(share));
                Bound::Unbounded
            }
        };
        let next_held = held.range_mut((start, Bound::Unbounded)).next().map(|(_, held)| held);
        scrub.cursor = next_held.as_ref().map(|held| held.file.blob.hash);
        if let Some(held) = next_held {
            let blob = held.file.blob;
            let cost =
                Duration::from_secs_f64((blob.size + FILE_OVERHEAD) as f64 / BYTES_PER_SECOND);
            scrub.next_file = scrub.next_file.max(now.saturating_sub(MAX_BURST)) + cost;
            self.counters.scrubbed_bytes += blob.size;
            if !std::mem::replace(&mut held.is_scanning, true) {
                self.effects.push_back(Effect::ScrubFile(held.file));
            }
        }
    }
}
