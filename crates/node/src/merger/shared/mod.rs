//! Executes shared merges, whose decisions are in `mergemesh_protocol::share`.
//!
//! A node is the `requester` of its own merge jobs, and an `owner` for the jobs of its whole cell.

mod cache;
mod owner;
mod patches;
mod requester;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use mergemesh_merge::Engine;
use mergemesh_protocol::{
    Cell, MIN_SHARED_MODEL_SIZE, MergeCosts, MergeJob, MergeMode, MergeSize, StripeLayout,
};
use mergemesh_types::Hash;

pub(super) use self::{cache::StripeCache, owner::StripeQueue};
use super::{Merger, PoolMerger};

/// A stripe that this node does not own keeps its sums if the last job asked for it, because its
/// owner may stay slow. There are at most this many for each own stripe, so the own ones always fit.
const MAX_EXTRA_STRIPE_SHARE: f64 = 0.5;

/// What the shared merges of one pool keep from one job to the next.
#[derive(Default)]
pub(super) struct SharingState {
    pub costs: MergeCosts,
    suspects: BTreeSet<Arc<str>>,
    /// Whether the last merge failed. If the node's model is wrong, no patch applies to it, so the
    /// next merge takes patches against the base.
    is_reference_suspect: bool,
    /// The stripes that were requested since the last job started.
    requested_stripes: BTreeSet<u32>,
    /// The set digest for which each stripe was last computed, which its sums describe.
    summed_digests: BTreeMap<u32, Hash>,
    /// Whether the last merge was shared, so that only the stripes in `summed_digests` have sums.
    was_shared: bool,
}

impl SharingState {
    /// Returns whether a local merge would first have to build sums, which holds back every write.
    /// A snapshot does not count: it may hold only some sums, and loading it fills the same memory.
    fn lacks_sums(&self, stripe_count: u32, served: Option<&Hash>) -> bool {
        let Some(served) = served else { return true };
        self.was_shared
            && (0..stripe_count).any(|index| self.summed_digests.get(&index) != Some(served))
    }

    pub fn start_local_merge(&mut self) {
        self.was_shared = false;
        self.summed_digests.clear();
    }

    /// Returns the stripes whose sums are still needed, or `None` for all of them.
    fn start_shared_merge(&mut self, own_stripes: &[u32], is_once: bool) -> Option<Vec<u32>> {
        self.was_shared = true;
        let requested = std::mem::take(&mut self.requested_stripes).into_iter();
        if is_once {
            return None;
        }
        let extra_count = (own_stripes.len() as f64 * MAX_EXTRA_STRIPE_SHARE).ceil() as usize;
        let extra_stripes = requested.filter(|index| !own_stripes.contains(index));
        let kept: Vec<_> =
            own_stripes.iter().copied().chain(extra_stripes.take(extra_count)).collect();
        self.summed_digests.retain(|index, _| kept.contains(index));
        Some(kept)
    }
}

/// How a job is shared.
pub(super) struct SharingPlan {
    cell: Cell,
    /// Whether later jobs are local, so that the node needs all sums.
    is_once: bool,
}

impl Merger {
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
        let cell = self.host.find_cell(self.transport.get_identity())?;
        let work = engine.estimate_work(job.contributions.len());
        let tensors = engine.get_model_layout().get_tensors();
        let mut sharing = pool.sharing.lock();
        let stripe_count = StripeLayout::new(model_size).count_stripes();
        let lacks_sums = sharing.lacks_sums(stripe_count, served_digest);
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
        let mut state = SharingState::default();
        assert!(state.lacks_sums(3, None));
        assert!(!state.lacks_sums(3, Some(&old)));

        assert_eq!(state.start_shared_merge(&[0], true), None);
        state.summed_digests.extend([(0, new), (1, new), (2, old)]);
        assert!(state.lacks_sums(3, Some(&new)));
        state.summed_digests.insert(2, new);
        assert!(!state.lacks_sums(3, Some(&new)));

        assert_eq!(state.start_shared_merge(&[0], false), Some(vec![0]));
        assert!(state.lacks_sums(3, Some(&new)));
        state.start_local_merge();
        assert!(!state.lacks_sums(3, Some(&new)));
    }
}
