//! When an engine keeps alternate sums: from a local job's start until a version has all ready writes. A
//! retraction may discard even a finished job, so the job's end is too early.

use std::sync::Arc;

use mergemesh_types::Hash;

use super::{Merger, PoolMerger};

impl PoolMerger {
    /// It blocks.
    pub(super) fn drop_obsolete_alternates(&self) {
        let _guard = self.alternates_lock.lock();
        let is_due = std::mem::take(&mut self.progress.lock().has_obsolete_alternates);
        if let Some(engine) = self.get_engine().filter(|_| is_due) {
            engine.drop_alternate_sums();
        }
    }
}

impl Merger {
    pub fn record_publication(self: &Arc<Self>, pool_id: &Hash) {
        let pool = self.pools.lock().get(pool_id).cloned();
        if let Some(pool) = pool.filter(|pool| !pool.progress.lock().is_deferring) {
            pool.progress.lock().has_obsolete_alternates = true;
            self.tasks.run_blocking(self, move |_| pool.drop_obsolete_alternates());
        }
    }
}
