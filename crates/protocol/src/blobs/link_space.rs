//! Keeps the links of chains within the retention size limit and outside the headroom.
//!
//! A push that is encoded against the base makes its slot's whole chain evictable, and costs no rebase.
//! So a node without space for another link refuses references. Concurrent pushes, and those that other
//! nodes have accepted, can still cause a **shortage**: an excess that no eviction removes. Later pushes
//! usually end it, so it causes a rebase only if it is large or lasts.
//!
//! A **dense** payload costs the fleet more on its links than a rebase on idle cores. Its successor may
//! therefore cause a small shortage of the headroom. `journal/chains-on-a-full-disk.md` has the figures.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_types::{PayloadId, StoredBlob};

use super::{
    Collector,
    hold::{BlobUsers, CollectorView},
    rebases::measure_chain,
    retention::Rank,
    tuning::{
        BURST_GAP, DENSE_SIZE_DIVISOR, LARGE_SHORTAGE_DIVISOR, LONG_CHAIN_DELAY,
        MAX_BURST_POSTPONEMENT, MIN_DENSE_SIZE, SHORTAGE_DELAY,
    },
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SpaceLimit {
    RetentionSize,
    Headroom,
}

#[derive(Default)]
pub(super) struct Shortages {
    /// For each exceeded limit, since when a small shortage may cause a rebase between bursts.
    due_times: BTreeMap<SpaceLimit, Duration>,
    last_file_time: Duration,
    /// The limits whose shortage is large.
    large_limits: BTreeSet<SpaceLimit>,
}

impl Shortages {
    pub fn observe_new_file(&mut self, now: Duration) {
        self.last_file_time = now;
    }

    /// Lets the next rebase wait for the end of a burst again.
    pub fn observe_rebase(&mut self, now: Duration) {
        self.due_times.values_mut().for_each(|time| *time = now.max(*time));
    }

    /// Returns how long a file must have been held before a shortage rebases it. A new form restarts the
    /// transfers of slower nodes.
    pub fn get_min_file_age(&self) -> Duration {
        LONG_CHAIN_DELAY * u32::from(self.large_limits.is_empty())
    }

    /// Records that `limit`, which is `limit_size` bytes, is exceeded by `excess_size`. Returns whether
    /// that justifies a rebase, if nothing is evictable.
    pub fn update_excess(
        &mut self,
        now: Duration,
        limit: SpaceLimit,
        limit_size: u64,
        excess_size: u64,
    ) -> bool {
        let is_large = excess_size > limit_size / LARGE_SHORTAGE_DIVISOR;
        self.large_limits.remove(&limit);
        self.large_limits.extend(is_large.then_some(limit));
        if excess_size == 0 {
            self.due_times.remove(&limit);
            return false;
        }
        let due_time = *self.due_times.entry(limit).or_insert(now + SHORTAGE_DELAY);
        let burst_end_time = self.last_file_time + BURST_GAP;
        is_large || now >= burst_end_time.clamp(due_time, due_time + MAX_BURST_POSTPONEMENT)
    }
}

impl Collector {
    /// Returns the size of the unpinned retained payloads that only a rebase would make evictable.
    fn compute_link_size(&self, view: &CollectorView<impl BlobUsers>) -> u64 {
        let get_unpinned =
            |id: &PayloadId| self.retention.get_blob(id).filter(|blob| blob.rank < Rank::Pin);
        let files = view.blobs.iter_chained_files();
        let kept_files = files.filter(|file| get_unpinned(&file.get_payload_id()).is_none());
        let links = kept_files.flat_map(|file| Vec::from_iter(view.blobs.iter_links(&file.blob)));
        let link_ids = BTreeSet::from_iter(links.map(|link| link.get_payload_id()));
        link_ids.iter().filter_map(get_unpinned).map(|blob| blob.size).sum()
    }

    /// Returns whether evictions alone can make space for `reference` as a link, and for its successor.
    /// A dense one may take half of the headroom, or of the free space without links if that is less.
    pub fn has_space_for_link(
        &self,
        view: &CollectorView<impl BlobUsers>,
        reference: &StoredBlob,
    ) -> bool {
        let link_size = self.compute_link_size(view);
        let evictable_size = self.retention.get_unpinned_size() - link_size;
        let (_, successor_size) = measure_chain(view.blobs, reference);
        let is_dense =
            successor_size >= MIN_DENSE_SIZE.max(reference.get_payload().size / DENSE_SIZE_DIVISOR);
        let mut kept_size = self.compute_headroom(view);
        if is_dense {
            let max_free_size = self.compute_free_size(view, evictable_size + link_size);
            kept_size = kept_size.min(max_free_size) / LARGE_SHORTAGE_DIVISOR;
        }
        link_size + reference.size <= self.config.max_size
            && successor_size + kept_size <= self.compute_free_size(view, evictable_size)
    }

    /// Postpones the rebase for a small shortage, like a new file.
    pub fn observe_transfers(&mut self, now: Duration) {
        self.shortages.observe_new_file(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the first second at which `excess_size` of 100 bytes justifies a rebase, with a new file
    /// in each second before `burst_end`.
    fn find_rebase_time(excess_size: u64, burst_end: u64) -> Option<u64> {
        let mut shortages = Shortages::default();
        (0..200).find(|second| {
            let now = Duration::from_secs(*second);
            if *second < burst_end {
                shortages.observe_new_file(now);
            }
            shortages.update_excess(now, SpaceLimit::Headroom, 100, excess_size)
        })
    }

    #[test]
    fn only_a_large_shortage_causes_a_rebase_at_once() {
        let cases = [(0, 0), (51, 200), (50, 0), (50, 63), (50, 200)];
        let times = cases.map(|(excess_size, burst_end)| find_rebase_time(excess_size, burst_end));
        assert_eq!(times, [None, Some(0), Some(60), Some(67), Some(80)]);
    }
}
