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
use mergemesh_protocol::{Cell, MIN_SHARED_MODEL_SIZE, MergeCosts, MergeJob, MergeMode, MergeSize};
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
}

impl SharingState {
    /// Starts a job, and returns the stripes whose sums are still needed.
    fn take_kept_stripes(&mut self, own_stripes: &[u32]) -> Vec<u32> {
        let requested = std::mem::take(&mut self.requested_stripes).into_iter();
        let extra_count = (own_stripes.len() as f64 * MAX_EXTRA_STRIPE_SHARE).ceil() as usize;
        let extra_stripes = requested.filter(|index| !own_stripes.contains(index));
        own_stripes.iter().copied().chain(extra_stripes.take(extra_count)).collect()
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
        is_first_merge: bool,
    ) -> Option<SharingPlan> {
        let model_size = engine.get_model_size();
        // A rebuild answers a divergence, which a copy cannot settle.
        if job.must_rebuild || !self.forced_sharing.unwrap_or(model_size >= MIN_SHARED_MODEL_SIZE) {
            return None;
        }
        let cell = self.host.find_cell(self.transport.get_identity())?;
        let work = engine.estimate_work(job.contributions.len());
        let tensors = engine.get_model_layout().get_tensors();
        let size = MergeSize {
            model_size,
            element_count: tensors.iter().map(|tensor| tensor.count_elements()).sum(),
            update_work: work.update,
            resident_work: work.resident_update,
            rebuild_work: (is_first_merge && !engine.has_snapshot()).then_some(work.rebuild),
            cell_size: cell.get_members().len(),
        };
        let mode =
            pool.sharing.lock().costs.choose_mode(self.start.elapsed(), size, self.thread_count);
        match self.forced_sharing.map_or(mode, |_| MergeMode::Shared) {
            MergeMode::Local => None,
            mode => Some(SharingPlan { cell, is_once: mode == MergeMode::SharedOnce }),
        }
    }
}
