//! Shared merges. A job runs the production [`SharedMerge`](mergemesh_protocol::SharedMerge), and the
//! owners, their connections and the bytes are models of `crates/node/src/merger/shared`.

mod cuts;
mod owner;
mod requester;
mod session;

use std::time::Duration;

use mergemesh_protocol::{Abstention, MergeJob, StripeLayout, Suspects};
use mergemesh_types::Hash;

use self::{owner::Owner, requester::Requester};
use crate::{Sharing, world::World};

/// A processor runs one activity for this long before the next one gets its turn.
const TIME_SLICE: Duration = Duration::from_millis(20);

/// What the shared merges of one pool keep in a process.
#[derive(Default)]
pub(crate) struct SharingState {
    requester: Option<Requester>,
    owner: Owner,
    /// When the processor has run the turns that it has been given.
    processor_end: Duration,
    suspects: Suspects,
    abstention: Abstention,
    /// Whether no patch of a stripe applied in the last merge, so that the next has no reference.
    is_reference_suspect: bool,
}

/// Stands for the bytes of one stripe.
#[derive(Clone, Copy, PartialEq)]
struct StripeBytes {
    set_digest: Hash,
    /// It is 0 for the correct bytes, and otherwise identifies the node that miscomputed them.
    error: usize,
}

impl StripeBytes {
    fn compute_hash(self) -> Hash {
        Hash::hash_parts(&[&self.set_digest.0, &self.error.to_le_bytes()])
    }
}

#[derive(Clone, Copy)]
struct Patch {
    /// It is `None` for the base.
    reference: Option<StripeBytes>,
    target: StripeBytes,
    size: u64,
}

impl SharingState {
    /// Returns since when the running shared merge could have done without its peers. A node whose own
    /// stripes are outvoted has only their patches.
    pub fn get_start_time(&self) -> Option<Duration> {
        self.requester.as_ref().map(Requester::get_wait_start)
    }

    /// Returns whether a job or a request is left.
    pub fn is_busy(&self) -> bool {
        self.requester.is_some() || self.owner.is_running
    }

    /// After a local merge, every stripe has the sums of its set.
    pub(super) fn adopt_local_sums(&mut self) {
        self.owner.sums.clear();
    }
}

impl Sharing {
    fn get_layout(&self) -> StripeLayout {
        StripeLayout::new(self.model_size)
    }

    /// Returns a stripe's part of the model, as a fraction.
    fn get_stripe_share(&self, stripe_index: u32) -> f64 {
        self.get_layout().get_size(stripe_index) as f64 / self.model_size as f64
    }
}

impl World {
    fn get_sharing(&self) -> Sharing {
        self.scenario.sharing.expect("only a scenario with sharing has shared merges")
    }

    fn get_sharing_state(&mut self, node: usize, pool_id: &Hash) -> Option<&mut SharingState> {
        Some(&mut self.get_pool(node, pool_id)?.sharing)
    }

    /// Prepares the node's owner for `job`, and returns whether the job is shared.
    pub(super) fn plan_sharing(&mut self, node: usize, job: &MergeJob) -> bool {
        let Some(sharing) = self.scenario.sharing else { return false };
        let is_local = job.must_rebuild || self.draw_bool(sharing.local_probability);
        if let Some(state) = self.get_sharing_state(node, &job.pool_id) {
            state.owner.start_job(job.must_rebuild, is_local);
        }
        !is_local
    }

    /// Calls `finish` after `duration` of a processor, which the pool's activities share in turns.
    /// As in local merges, different pools do not slow each other down.
    pub fn run_on_processor(
        &mut self,
        node: usize,
        pool_id: Hash,
        duration: Duration,
        finish: impl FnOnce(&mut Self) + 'static,
    ) {
        let (now, slice) = (self.now, duration.min(TIME_SLICE.max(duration / 8)));
        let factor = self.meter.slow_processors.get(&node).copied().unwrap_or(1);
        let delay = self.get_sharing_state(node, &pool_id).map_or(slice, |state| {
            state.processor_end = state.processor_end.max(now) + slice * factor;
            state.processor_end - now
        });
        self.report.sharing.processor_time += slice;
        self.schedule_work(node, delay, move |world| match duration - slice {
            Duration::ZERO => finish(world),
            remaining => world.run_on_processor(node, pool_id, remaining, finish),
        });
    }
}
