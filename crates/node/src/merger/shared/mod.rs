//! Executes shared merges, whose decisions are in `mergemesh_protocol::share`.
//!
//! A node is the `requester` of its own merge jobs, and an `owner` for the jobs of its whole cell.

mod cache;
mod derivation;
mod owner;
#[cfg(test)]
mod owner_tests;
mod patches;
mod requester;
mod sums;

use std::{io, sync::Arc, time::Duration};

use mergemesh_merge::{Engine, PayloadReader};
use mergemesh_protocol::{
    Abstention, Cell, MIN_SHARED_MODEL_SIZE, MergeCosts, MergeJob, MergeMode, MergeSize,
    StripeDemand, StripeLayout, Suspects,
};
use mergemesh_types::Hash;

pub(super) use self::{cache::StripeCache, owner::StripeQueue, sums::StripeSums};
use super::{Merger, PoolMerger};

/// What the shared merges of one pool keep from one job to the next.
#[derive(Default)]
pub(super) struct SharingState {
    pub costs: MergeCosts,
    suspects: Suspects,
    abstention: Abstention,
    /// Whether the last merge failed. If the node's model is wrong, no patch applies to it, so the
    /// next merge takes patches against the base.
    is_reference_suspect: bool,
    demand: StripeDemand,
    /// Whether the last merge was shared, so that only the stripes in [`StripeSums`] have sums.
    pub was_shared: bool,
}

impl SharingState {
    /// Returns whether a local merge would first have to build sums, which holds back every write.
    /// A snapshot does not count: it may hold only some sums, and loading it fills the same memory.
    fn lacks_sums(&self, sums: &StripeSums, stripe_count: u32, served: Option<&Hash>) -> bool {
        let Some(served) = served else { return true };
        self.was_shared && (0..stripe_count).any(|index| sums.get_digest(index) != Some(served))
    }

    /// Returns the stripes whose sums are still needed, or `None` for all of them.
    fn start_shared_merge(
        &mut self,
        now: Duration,
        own_stripes: &[u32],
        is_once: bool,
    ) -> Option<Vec<u32>> {
        self.was_shared = true;
        (!is_once).then(|| self.demand.select_kept_stripes(now, own_stripes))
    }
}

/// How a job is shared.
#[derive(Clone)]
pub(super) struct SharingPlan {
    cell: Cell,
    /// Whether later jobs are local, so that the node needs all sums.
    is_once: bool,
}

impl PoolMerger {
    pub(super) fn start_local_merge(&self, job: &MergeJob) {
        self.sharing.lock().was_shared = false;
        self.stripe_sums.lock().start_local_job(&job.contributions);
    }
}

impl Merger {
    /// Also opens a deleted payload that the sums of one of the pool's stripes contain.
    pub(super) fn open_summed_payload(
        &self,
        pool: &PoolMerger,
        hash: &Hash,
    ) -> io::Result<Arc<dyn PayloadReader>> {
        self.open_payload(hash)
            .or_else(|error| pool.stripe_sums.lock().get_payload(hash).ok_or(error))
    }

    /// Returns `None` if `job` is merged locally.
    pub(super) fn plan_sharing(
        &self,
        job: &MergeJob,
        pool: &PoolMerger,
        engine: &Engine,
        served_digest: Option<&Hash>,
    ) -> Option<SharingPlan> {
        let model_size = engine.get_model_size();
        // A rebuild answers a divergence, which a copy cannot settle.
        if job.must_rebuild || !self.forced_sharing.unwrap_or(model_size >= MIN_SHARED_MODEL_SIZE) {
            return None;
        }
        let cell = self.host.find_cell(self.transport.get_identity(), model_size)?;
        pool.stripe_queue.state.lock().schedule.set_cell_size(cell.get_members().len());
        let work = engine.estimate_work(job.contributions.len());
        let tensors = engine.get_model_layout().get_tensors();
        let (sums, mut sharing) = (pool.stripe_sums.lock(), pool.sharing.lock());
        let stripe_count = StripeLayout::new(model_size).count_stripes();
        let lacks_sums = sharing.lacks_sums(&sums, stripe_count, served_digest);
        let size = MergeSize {
            model_size,
            element_count: tensors.iter().map(|tensor| tensor.count_elements()).sum(),
            update_work: work.update,
            resident_work: work.resident_update,
            rebuild_work: lacks_sums.then_some(work.rebuild),
            has_model: served_digest.is_some(),
            cell_size: cell.get_members().len(),
        };
        let mode = sharing.costs.choose_mode(self.start.elapsed(), size, self.thread_count);
        match self.forced_sharing.map_or(mode, |_| MergeMode::Shared) {
            MergeMode::Local => None,
            mode => Some(SharingPlan { cell, is_once: mode == MergeMode::SharedOnce }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_shared_lacks_sums_until_every_stripe_describes_the_served_set() {
        let [old, new] = [b"old", b"new"].map(|name| Hash::hash_bytes(name));
        let (mut state, mut sums) = (SharingState::default(), StripeSums::default());
        let update_sums = |sums: &mut StripeSums, index, digest| {
            sums.start_update((digest, Default::default()), &|_| unreachable!("the set is empty"));
            sums.finish_update(Some(index));
        };
        assert!(state.lacks_sums(&sums, 3, None));
        assert!(!state.lacks_sums(&sums, 3, Some(&old)));

        assert_eq!(state.start_shared_merge(Duration::ZERO, &[0], true), None);
        (0..)
            .zip([new, new, old])
            .for_each(|(index, digest)| update_sums(&mut sums, index, digest));
        assert!(state.lacks_sums(&sums, 3, Some(&new)));
        update_sums(&mut sums, 2, new);
        assert!(!state.lacks_sums(&sums, 3, Some(&new)));

        assert_eq!(state.start_shared_merge(Duration::ZERO, &[0], false), Some(vec![0]));
        sums.start_shared_job(&Default::default(), Some(vec![0]), None, &|_| unreachable!());
        assert!(state.lacks_sums(&sums, 3, Some(&new)));
        state.was_shared = false;
        assert!(!state.lacks_sums(&sums, 3, Some(&new)));
    }
}
