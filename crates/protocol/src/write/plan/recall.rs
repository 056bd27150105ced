//! Writes that bring back retained bytes. Phase one leases them on 3 nodes like any other blob, so
//! nodes need not agree on what they retain. If no node supplies one, the write names what is gone.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::{BlobRef, Hash};

use super::Plan;
use crate::{
    wire::LeasedBlob,
    write::{
        WriteView,
        error::{BlobOwner, GoneBlobs, PoolError},
        tuning::{GONE_TIMEOUT, MAX_RECALLED_BLOBS},
    },
};

#[derive(Clone, Default)]
pub(in crate::write) struct RecalledBlobs {
    owners: Vec<(Hash, BlobOwner)>,
    pub total_size: u64,
}

impl Plan {
    pub(super) fn recall_blobs(
        &mut self,
        blobs: impl Iterator<Item = (BlobRef, BlobOwner)>,
    ) -> Result<(), PoolError> {
        for (blob, owner) in blobs {
            self.blobs.push(LeasedBlob { blob, must_reverify: false });
            self.recalled.owners.push((blob.hash, owner));
            self.recalled.total_size = self.recalled.total_size.saturating_add(blob.size);
        }
        let (blob_count, limit) = (self.blobs.len(), MAX_RECALLED_BLOBS);
        (blob_count <= limit).then_some(()).ok_or(PoolError::TooManyBlobs { blob_count, limit })
    }
}

impl RecalledBlobs {
    pub fn is_subset(&self, other: &Self) -> bool {
        let hashes: BTreeSet<_> = other.owners.iter().map(|(hash, _)| hash).collect();
        self.owners.iter().all(|(hash, _)| hashes.contains(hash))
    }

    /// Returns the blobs that this node has been fetching in vain since `lease_time`.
    pub fn find_gone_blobs(
        &self,
        view: WriteView,
        now: Duration,
        lease_time: Duration,
    ) -> Option<GoneBlobs> {
        if now <= lease_time + GONE_TIMEOUT {
            return None;
        }
        let is_gone = |hash| view.transfers.is_idle(view.blobs, now, hash, GONE_TIMEOUT);
        let gone: Vec<_> = self.owners.iter().filter(|(hash, _)| is_gone(hash)).cloned().collect();
        (!gone.is_empty()).then_some(GoneBlobs(gone))
    }
}
