//! The blobs that a node never evicts, for a program that has the records but runs no node.

use mergemesh_crdt::{BlobUse, Pools};
use mergemesh_types::{Hash, PayloadId};

use super::pins::PinIndex;

/// Evaluates the holds that follow from the records and the manifests alone.
pub struct PermanentBlobs<'a> {
    pools: &'a Pools,
    pins: PinIndex,
}

impl<'a> PermanentBlobs<'a> {
    /// `manifests` has the contribution ids of pinned versions, by the payload id of their manifest.
    pub fn new(pools: &'a Pools, manifests: impl Iterator<Item = (PayloadId, Vec<Hash>)>) -> Self {
        let mut pins = PinIndex::default();
        pins.update_pools(pools);
        for (manifest_id, contribution_ids) in manifests {
            pins.handle_manifest_read(pools, manifest_id, Some(contribution_ids));
        }
        Self { pools, pins }
    }

    /// Returns whether a node that holds the blob never evicts it.
    pub fn contains_blob(&self, payload_id: &PayloadId) -> bool {
        self.pools.get_blob_use(payload_id) >= BlobUse::Kept
            || self.pins.is_pinned(self.pools, payload_id)
    }

    /// Lists the payloads that every node fetches for the pinned and folded versions of existing pools.
    pub fn list_pinned_payloads(&self) -> Vec<PayloadId> {
        let mut payload_ids = self.pins.list_payload_ids(self.pools);
        payload_ids.retain(|payload_id| self.pins.is_pinned(self.pools, payload_id));
        payload_ids
    }

    /// Lists those of them whose loss raises an alarm, which excludes the payloads of folds.
    pub fn list_rollback_payloads(&self) -> Vec<PayloadId> {
        let mut payload_ids = self.pins.list_payload_ids(self.pools);
        payload_ids.retain(|id| {
            let mut pools = self.pools.iter_existing();
            pools.any(|(pool_id, _, pool)| {
                self.pins.is_pinned_in_pool(pool_id, &pool.contributions, id)
            })
        });
        payload_ids
    }
}
