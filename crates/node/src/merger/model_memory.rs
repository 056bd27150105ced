//! Keeps the models of large pools in memory, and frees it for their next versions.
//!
//! No model outlives its process. On the disk, every version would be written back, and the merge
//! would be throttled to the disk's rate.

use std::sync::Arc;

use mergemesh_protocol::{MergeFailure, MergeJob};
use mergemesh_store::{Purpose, is_disk_full};
use mergemesh_tensor::Layout;
use mergemesh_types::Hash;

use super::{Merger, PoolMerger, describe_disk_failure};
use crate::{
    blob::{ModelTarget, ModelWriter, OpenBlob, WeakBlob},
    threads::spawn_thread,
    versions::PublishedVersion,
};

/// Versions of a smaller model overwrite each other in the page cache before they reach the disk.
const MIN_MEMORY_MODEL_SIZE: u64 = 64 << 20;

impl Merger {
    /// Must precede each job of `pool`, whose models have `size` bytes. It may drop sums.
    pub(super) fn claim_model_memory(&self, pool: &PoolMerger, size: u64) {
        if size >= MIN_MEMORY_MODEL_SIZE {
            self.try_claim_memory(pool, size);
        }
        self.model_memory.sums.evict_excess();
    }

    /// Returns whether `pool` has a claim.
    fn try_claim_memory(&self, pool: &PoolMerger, size: u64) -> bool {
        if pool.memory_claim.get().is_none()
            && let Some(claim) = self.model_memory.claim_memory(size)
        {
            let _ = pool.memory_claim.set(claim);
            pool.spare_model.delete_file();
            self.space.update_reserve_target();
        }
        pool.memory_claim.get().is_some()
    }

    /// Calls `write_model` with the writer for the result of `job`, and with `previous` unless that is
    /// corrupt. If neither memory nor the disk has room, it ends downloads and calls it again.
    pub(super) fn use_model_writer<T>(
        self: &Arc<Self>,
        job: &MergeJob,
        (pool, layout): (&PoolMerger, &Layout),
        previous: Option<&PublishedVersion>,
        mut write_model: impl FnMut(ModelWriter, Option<&PublishedVersion>) -> Result<T, MergeFailure>,
    ) -> Result<T, MergeFailure> {
        let create_file = || self.create_model_file(job, pool, layout.get_size(), previous);
        let mut write_to = |target| {
            // A model also counts as corrupt once a full disk has given its space to this job.
            let reference = previous.filter(|previous| !previous.model.is_corrupt());
            let model = reference.and_then(|reference| reference.model.get_model());
            write_model(ModelWriter::new(layout, model, target), reference)
        };
        if pool.memory_claim.get().is_none() {
            // The blocks that a start frees may go to root's reserve, or to another process.
            let has_lost_file = || previous.is_none() && self.was_served(job, previous);
            match create_file() {
                Ok((writer, file)) => return write_to(ModelTarget::File(writer, file)),
                Err(error)
                    if is_disk_full(&error)
                        && has_lost_file()
                        && self.try_claim_memory(pool, layout.get_size()) => {}
                Err(error) => return Err(describe_disk_failure(error)),
            }
        }
        let claim = pool.memory_claim.get().expect("a pool without a claim has returned");
        let revoke_corrupt_model =
            || previous.is_some_and(|it| it.model.is_corrupt() && it.model.revoke_blocks());
        revoke_corrupt_model();
        match write_to(ModelTarget::Memory(claim, &create_file)) {
            Err(MergeFailure::DiskFull)
                if revoke_corrupt_model() | self.revoke_unserved_blocks() =>
            {
                write_to(ModelTarget::Memory(claim, &create_file))
            }
            result => result,
        }
    }

    /// Returns whether any model was revoked.
    fn revoke_unserved_blocks(&self) -> bool {
        self.unserved_models.list_models().into_iter().filter(revoke_downloaded_model).count() > 0
    }

    /// Must follow the drop of the version that a publication has replaced, whose model is `replaced`.
    pub(super) fn start_compaction(self: &Arc<Self>, pool_id: Hash, replaced: WeakBlob) {
        let pool = self.pools.lock().get(&pool_id).cloned();
        if let Some(pool) = pool.filter(|pool| pool.memory_claim.get().is_some()) {
            let merger = self.clone();
            // The next version waits for the expansion, so it has the normal priority.
            spawn_thread(&self.tasks.runtime, "compact", 0, move || {
                merger.compact_models(&pool, &replaced)
            });
        }
    }

    /// Expands the served model, and evicts earlier ones until the next patches have room.
    fn compact_models(&self, pool: &PoolMerger, replaced: &WeakBlob) {
        loop {
            let is_expanded = self.expand_served_model(pool);
            if is_expanded && !self.model_memory.lacks_room_for_patches() {
                return;
            }
            // A follower releases `replaced` with its next pull.
            let is_evictable = |model: &OpenBlob| {
                model.has_blocks() && !(is_expanded && replaced.is_same_blob(model))
            };
            let Some(_guard) = self.eviction_lock.try_lock() else { return };
            let oldest = self.unserved_models.list_models().into_iter().find(is_evictable);
            if !oldest.is_some_and(|model| self.evict_model(&model)) {
                return;
            }
        }
    }

    /// Returns false if memory had no room for some block.
    fn expand_served_model(&self, pool: &PoolMerger) -> bool {
        let _guard = pool.memory_claim.get().map(|claim| claim.expansion_lock.lock());
        let Some(version) = self.host.get_served_version(&pool.pool_id) else { return true };
        let Some(model) = version.model.get_model() else { return true };
        model.expand_patches(&self.model_memory, self.thread_count).unwrap_or_else(|error| {
            version.model.report_read_error(&*self.host, &error);
            true
        })
    }

    /// Moves `model` to the disk, or ends its downloads if that fails. Returns whether it did either.
    fn evict_model(&self, model: &OpenBlob) -> bool {
        let Some(pool_id) = model.get_pool_id() else { return false };
        let (path, blob) = (self.create_model_path(pool_id), model.get_blob());
        let result = (self.disk.reserve.create_blob_file(Purpose::Payload, &path, blob.size))
            .and_then(|(writer, path)| model.move_to_file(writer, path));
        tracing::debug!(hash = %blob.hash, ?result, "evicted an earlier version from memory");
        result.is_ok() || revoke_downloaded_model(model)
    }
}

fn revoke_downloaded_model(model: &OpenBlob) -> bool {
    let (hash, is_revoked) = (model.get_blob().hash, model.revoke_blocks());
    if is_revoked {
        tracing::warn!(%hash, "neither memory nor the disk has room for a model that is not served; ending its downloads");
    }
    is_revoked
}
