//! Which set the sums of each stripe describe, and the payloads that are needed to subtract it.
//!
//! A node keeps the payloads of a job's set until a later job has finished. But peers move a stripe's
//! sums to any set, and a stripe that is answered from the cache keeps an earlier one. So the sums keep
//! every payload outside the last job's set open, which lets them read it after its deletion.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use mergemesh_merge::{OpenPayload, PayloadReader};
use mergemesh_types::{ContributionSet, Hash};

/// Bounds the file descriptors. Subtracting more deltas saves little over a rebuild.
const MAX_OPEN_COUNT: usize = 64;
/// A deleted file keeps its blocks while it is open. An idle owner subtracts it long before.
const MAX_OPEN_TIME: Duration = Duration::from_secs(90);

#[derive(Default)]
pub(in crate::merger) struct StripeSums {
    /// By stripe, the set and its digest. Other stripes have no sums, or those of a local merge.
    sets: BTreeMap<u32, (Hash, ContributionSet)>,
    /// The set that a stripe's sums are being moved to.
    target: Option<(Hash, ContributionSet)>,
    job_set: ContributionSet,
    /// Whether the engine must still drop the sums of the stripes without a set.
    is_drop_due: bool,
    /// By hash, with the time of their opening.
    payloads: HashMap<Hash, (Instant, Arc<dyn PayloadReader>)>,
}

impl StripeSums {
    pub(super) fn get_digest(&self, stripe_index: u32) -> Option<&Hash> {
        self.sets.get(&stripe_index).map(|(digest, _)| digest)
    }

    pub fn get_payload(&self, hash: &Hash) -> Option<Arc<dyn PayloadReader>> {
        self.payloads.get(hash).map(|(_, reader)| reader.clone())
    }

    /// Returns the stripes that keep a payload open, and whose set has not `set_digest`.
    pub(super) fn list_stale_stripes(&self, set_digest: &Hash) -> Vec<u32> {
        let is_stale = |(digest, set): &(Hash, ContributionSet)| {
            digest != set_digest
                && set.iter().any(|it| self.payloads.contains_key(&it.payload_hash))
        };
        self.sets.iter().filter(|(_, set)| is_stale(set)).map(|(index, _)| *index).collect()
    }

    /// The job brings every stripe to its set. It may need the open payloads.
    pub(super) fn start_local_job(&mut self, set: &ContributionSet) {
        self.sets.clear();
        self.is_drop_due = false;
        self.job_set = set.clone();
    }

    /// Keeps the sums of `kept_stripes`, or else of all. Those without a set have `local_set`.
    pub(super) fn start_shared_job(
        &mut self,
        set: &ContributionSet,
        kept_stripes: Option<Vec<u32>>,
        local_set: Option<(Hash, ContributionSet)>,
        open_payload: &OpenPayload<'_>,
    ) {
        if let Some(kept_stripes) = &kept_stripes {
            self.sets.retain(|index, _| kept_stripes.contains(index));
            for (index, set) in kept_stripes.iter().zip(local_set.iter().cycle()) {
                self.sets.entry(*index).or_insert_with(|| set.clone());
            }
        }
        self.job_set = set.clone();
        self.is_drop_due |= kept_stripes.is_some();
        self.update_payloads(open_payload);
    }

    /// Once after a job's start, returns the stripes whose sums the engine must keep. The owner's thread
    /// drops the others before its next update, since the engine cannot do so during one.
    pub(super) fn take_kept_stripes(&mut self) -> Option<Vec<u32>> {
        std::mem::take(&mut self.is_drop_due).then(|| self.sets.keys().copied().collect())
    }

    pub(super) fn start_update(
        &mut self,
        target: (Hash, ContributionSet),
        open_payload: &OpenPayload<'_>,
    ) {
        self.target = Some(target);
        self.update_payloads(open_payload);
    }

    /// `stripe_index` is `None` if the update has failed.
    pub(super) fn finish_update(&mut self, stripe_index: Option<u32>) {
        self.sets.extend(stripe_index.zip(self.target.take()));
        self.close_payloads();
    }

    /// Closes those that no sums need, or that are too old.
    pub(super) fn close_payloads(&mut self) {
        let needed = self.list_needed_payloads();
        self.payloads
            .retain(|hash, (time, _)| needed.contains(hash) && time.elapsed() < MAX_OPEN_TIME);
    }

    pub(in crate::merger) fn clear_sums(&mut self) {
        *self = Self::default();
    }

    fn list_needed_payloads(&self) -> BTreeSet<Hash> {
        let sets = self.sets.values().chain(&self.target).map(|(digest, set)| (digest, set));
        let differences =
            BTreeMap::from_iter(sets).into_values().map(|set| self.job_set.compute_difference(set));
        differences.flat_map(|difference| difference.added).map(|it| it.payload_hash).collect()
    }

    fn update_payloads(&mut self, open_payload: &OpenPayload<'_>) {
        self.close_payloads();
        for hash in self.list_needed_payloads().into_iter().take(MAX_OPEN_COUNT) {
            if !self.payloads.contains_key(&hash) {
                self.payloads.extend(open_payload(&hash).map(|it| (hash, (Instant::now(), it))));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use mergemesh_types::{Contribution, Weight};

    use super::*;

    fn create_set(numbers: &[u8]) -> (Hash, ContributionSet) {
        let create_entry = |&number: &u8| {
            let hash = Hash([number; 32]);
            Contribution { contribution_id: hash, payload_hash: hash, weight: Weight::ONE }
        };
        (Hash::hash_bytes(numbers), numbers.iter().map(create_entry).collect())
    }

    fn open_payload(_: &Hash) -> io::Result<Arc<dyn PayloadReader>> {
        Ok(Arc::new(Vec::<u8>::new()))
    }

    #[test]
    fn sums_keep_the_payloads_outside_the_jobs_set_open_until_they_are_subtracted() {
        let update_sums = |sums: &mut StripeSums, index, numbers| {
            sums.start_update(create_set(numbers), &open_payload);
            sums.finish_update(Some(index));
        };
        let list_open = |sums: &StripeSums| {
            Vec::from_iter((1..5).filter(|&it| sums.get_payload(&Hash([it; 32])).is_some()))
        };
        let (mut sums, (digest, set)) = (StripeSums::default(), create_set(&[1, 3]));
        // The job replaces 2 with 3, and ends with stripe 1 from the cache or from its peers.
        sums.start_shared_job(&set, Some(vec![0, 1]), Some(create_set(&[1, 2])), &open_payload);
        update_sums(&mut sums, 0, &[1, 3]);
        assert_eq!((list_open(&sums), sums.list_stale_stripes(&digest)), (vec![2], vec![1]));
        // A peer asks for a set that this node never merges.
        update_sums(&mut sums, 0, &[1, 4]);
        assert_eq!((list_open(&sums), sums.list_stale_stripes(&digest)), (vec![2, 4], vec![0, 1]));
        update_sums(&mut sums, 1, &[1, 3]);
        assert_eq!(list_open(&sums), [4]);
        sums.start_shared_job(&set, Some(vec![1]), None, &open_payload);
        // The engine may not keep the sums of stripe 0, whose payloads are no longer open.
        sums.start_shared_job(&set, Some(vec![0, 1]), None, &open_payload);
        assert_eq!(sums.take_kept_stripes(), Some(vec![1]));
        assert_eq!((list_open(&sums), sums.list_stale_stripes(&digest)), (vec![], vec![]));
    }
}
