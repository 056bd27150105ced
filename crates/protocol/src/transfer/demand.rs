//! The blobs that every node fetches because a pool's records name them.

use mergemesh_crdt::{BlobUse, Pool, Pools};
use mergemesh_types::PayloadId;

use super::{TransferView, Transfers};
use crate::context::Context;

impl Transfers {
    /// Fetches what an existing pool needs: its files, its base, its live and inactive payloads, and its pins.
    pub fn fetch_pool_blobs(&mut self, context: &Context, view: TransferView, pool: &Pool) {
        self.fetch_pool_files(context, view, pool);
        let base = pool.get_definition().map(|definition| definition.base);
        let payloads = pool.contributions.iter_required().map(|saved| saved.get_payload());
        let pinned_blobs = pool.iter_pinned().flat_map(|(.., version)| version.get_blobs());
        for blob in base.into_iter().chain(payloads).chain(pinned_blobs) {
            self.fetch_blob(context, view, blob);
        }
    }

    /// Fetches the pool's config and tokenizer files.
    pub fn fetch_pool_files(&mut self, context: &Context, view: TransferView, pool: &Pool) {
        for (_, files) in pool.iter_files() {
            self.fetch_blob(context, view, files.bundle);
        }
    }

    /// A write that its deletion or retraction did not observe keeps its copies as nodes are replaced.
    pub fn fetch_kept_blobs(&mut self, context: &Context, view: TransferView, pools: &Pools) {
        let created = pools.iter_created().map(|(.., pool)| pool);
        let deleted = created.filter(|pool| pool.is_deleted() && !pool.lifecycle.is_purged());
        let spared =
            pools.iter_created().flat_map(|(.., pool)| pool.contributions.iter_spared_payloads());
        let blobs = deleted.flat_map(|pool| pool.iter_blobs()).chain(spared);
        for blob in blobs.filter(|blob| pools.get_blob_use(&blob.get_payload_id()) == BlobUse::Kept)
        {
            self.fetch_blob(context, view, blob);
        }
    }

    pub fn count_missing_payloads(&self, pool: &Pool) -> usize {
        self.iter_payload_ids()
            .filter(|payload_id| pool.contributions.is_payload_live(payload_id))
            .count()
    }

    pub fn count_missing_files(&self, pool: &Pool) -> usize {
        let base = pool.get_definition().map(|definition| definition.base.get_payload_id());
        let is_listed_as_unavailable = |payload_id: &PayloadId| {
            !self.is_disk_the_cause(payload_id)
                && self.has_timed_out(payload_id)
                && self.is_absent(payload_id)
        };
        let is_pool_file = |payload_id: &PayloadId| {
            base == Some(*payload_id)
                || pool.iter_files().any(|(_, files)| files.bundle.get_payload_id() == *payload_id)
                || pool.is_pinned_as_current(payload_id)
                || pool.is_pinned(payload_id) && !is_listed_as_unavailable(payload_id)
                || pool.contributions.is_payload_inactive(payload_id)
        };
        self.iter_payload_ids().filter(is_pool_file).count()
    }
}
