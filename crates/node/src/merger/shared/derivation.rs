//! Computes the stripes of sets other than the cell's current one, from copies of the sums.
//!
//! A derivation has a thread of a low priority, and holds no lock between two chunks. So the current
//! set never waits for it.

use std::sync::Arc;

use mergemesh_protocol::MergeFailure;

use super::owner::{Session, StripeQueue};
use crate::{
    merger::{Merger, PoolMerger, scheduling::LONG_MERGE_NICENESS},
    threads::spawn_thread,
};

impl Merger {
    /// The stripe's queries stay in the queue meanwhile, since their set may become the current one.
    pub(super) fn spawn_derivation(
        self: &Arc<Self>,
        pool: &Arc<PoolMerger>,
        session: Arc<Session>,
        stripe_index: u32,
    ) {
        let (merger, pool) = (self.clone(), pool.clone());
        spawn_thread(&self.tasks.runtime, "derive", LONG_MERGE_NICENESS, move || {
            pool.report_busy();
            merger.derive_stripe(&pool, &session, stripe_index);
            pool.stripe_queue.state.lock().is_deriving = false;
            pool.stripe_queue.change.notify_one();
        });
    }

    fn derive_stripe(&self, pool: &PoolMerger, session: &Session, stripe_index: u32) {
        let (set, chunks) = (&session.task.contributions, session.layout.get_chunks(stripe_index));
        let wait_for_turn = || self.wait_for_derivation(&pool.stripe_queue, session, stripe_index);
        let open_payload = |hash: &_| self.open_summed_payload(pool, hash);
        let stripe = self.run_for_session(pool, session, |engine| {
            let result = self.compute_stripe(pool, engine, session, stripe_index, |sink| {
                (engine.derive_chunks(set, chunks, &open_payload, sink, &wait_for_turn))
                    .map_err(|error| self.convert_stripe_error(engine, session, error))
            });
            match result {
                Err(MergeFailure::Cancelled) => Ok(None),
                result => result.map(Some),
            }
        });
        let Some(stripe) = stripe.flatten() else { return };
        tracing::debug!(stripe_index, "derived a stripe");
        let queries = pool.stripe_queue.state.lock().take_queries(&stripe);
        if let Some(task) = self.answer_queries(stripe, queries) {
            self.send_patches(pool, task);
        }
    }

    /// Waits until the next chunk may be derived. Returns false once no query needs the stripe.
    fn wait_for_derivation(
        &self,
        queue: &StripeQueue,
        session: &Session,
        stripe_index: u32,
    ) -> bool {
        let mut state = queue.state.lock();
        while state.has_query(&session.set_digest, stripe_index) && !self.tasks.is_shut_down() {
            let pause =
                state.schedule.compute_derivation_pause(self.start.elapsed(), state.is_updating);
            if pause.is_zero() {
                return true;
            }
            queue.update_end.wait_for(&mut state, pause);
        }
        false
    }
}
