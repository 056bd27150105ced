//! How long stored pushes and retractions wait for a published version that reflects them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use mergemesh_crdt::AppliedWrite;
use mergemesh_types::Hash;

use crate::LatencyHistogram;

/// One pool's writes that its published version does not reflect.
#[derive(Default)]
pub(super) struct UnpublishedWrites {
    /// By contribution id: whether it is live, and when this node stored that.
    writes: BTreeMap<Hash, (bool, Duration)>,
    /// In the order in which this node stored them. A replaced push and a new weight are only here.
    slot_writes: Vec<(Arc<AppliedWrite>, Duration)>,
}

impl UnpublishedWrites {
    pub fn record_write(&mut self, id: Hash, is_live: bool, is_published: bool, now: Duration) {
        if is_live == is_published {
            self.writes.remove(&id);
        } else {
            self.writes.entry(id).or_insert((is_live, now));
        }
    }

    pub fn record_slot_write(&mut self, write: Arc<AppliedWrite>, now: Duration) {
        self.slot_writes.push((write, now));
    }

    /// Checks the `max_count` oldest writes. Only the oldest unpublished one decides the lag.
    pub fn remove_slot_writes(
        &mut self,
        max_count: usize,
        is_published: impl Fn(&AppliedWrite) -> bool,
    ) {
        let range = ..self.slot_writes.len().min(max_count);
        self.slot_writes.extract_if(range, |(write, _)| is_published(write)).for_each(drop);
    }

    /// Moves the writes that the new version reflects into `histogram`.
    pub fn record_publication(
        &mut self,
        is_published: impl Fn(&Hash) -> bool,
        now: Duration,
        histogram: &mut LatencyHistogram,
    ) {
        for (_, (_, time)) in self.writes.extract_if(.., |id, write| write.0 == is_published(id)) {
            histogram.add_sample(now - time);
        }
    }

    pub fn has_write_until(&self, end_time: Duration) -> bool {
        self.writes.values().any(|(_, time)| *time <= end_time)
    }

    pub fn count_live(&self) -> usize {
        self.writes.values().filter(|(is_live, _)| *is_live).count()
    }

    pub fn get_lag(&self, now: Duration) -> Duration {
        let slot_write_time = self.slot_writes.first().map(|(_, time)| time);
        let times = self.writes.values().map(|(_, time)| time).chain(slot_write_time);
        times.min().map_or(Duration::ZERO, |time| now - *time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn measures_each_write_until_a_version_reflects_it() {
        let [pushed, stalled, retracted, unused] = [1, 2, 3, 4].map(|byte| Hash([byte; 32]));
        let (mut writes, mut histogram) =
            (UnpublishedWrites::default(), LatencyHistogram::default());
        let create_time = Duration::from_secs;
        writes.record_write(unused, true, false, create_time(0));
        writes.record_write(pushed, true, false, create_time(1));
        writes.record_write(stalled, true, false, create_time(2));
        writes.record_write(retracted, false, true, create_time(3));
        writes.record_write(unused, false, false, create_time(3));
        assert_eq!(writes.get_lag(create_time(4)), create_time(3));

        writes.record_publication(|id| *id == pushed, create_time(4), &mut histogram);
        assert_eq!(histogram.counts, [0, 0, 0, 0, 0, 0, 1, 0, 1, 0, 0, 0]);
        assert_eq!(
            (histogram.sum, writes.get_lag(create_time(9))),
            (create_time(4), create_time(7))
        );
    }
}
