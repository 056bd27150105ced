//! Writes that bring back retained bytes. Phase one leases them on 3 nodes like any other blob, so
//! nodes need not agree on what they retain. If no node holds one, the write names what is gone.

use std::{collections::BTreeSet, time::Duration};

use mergemesh_types::{BlobRef, PayloadId};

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
    owners: Vec<(PayloadId, BlobOwner)>,
    /// The blobs that the replicas keep, without fetching them.
    retained_ids: Vec<PayloadId>,
    pub total_size: u64,
}

impl Plan {
    pub(super) fn lease_retained_blobs(
        &mut self,
        blobs: impl Iterator<Item = (BlobRef, BlobOwner)>,
    ) -> Result<(), PoolError> {
        for (blob, owner) in blobs {
            self.blobs.push(LeasedBlob { blob, must_reverify: false, is_awaited: true });
            self.recalled.owners.push((blob.get_payload_id(), owner));
            self.recalled.total_size = self.recalled.total_size.saturating_add(blob.size);
        }
        let (blob_count, limit) = (self.blobs.len(), MAX_RECALLED_BLOBS);
        (blob_count <= limit).then_some(()).ok_or(PoolError::TooManyBlobs { blob_count, limit })
    }

    pub fn omit_lost_payloads(&mut self, gone: GoneBlobs) {
        self.lost_ids.extend(gone.0.into_iter().map(|(payload_id, _)| payload_id));
        self.blobs.retain(|leased| !self.lost_ids.contains(&leased.blob.get_payload_id()));
        self.recalled.owners.retain(|(payload_id, _)| !self.lost_ids.contains(payload_id));
    }

    /// Protects `blobs` from eviction on each replica, as far as a `Prepare` has room for them.
    pub(super) fn retain_blobs(&mut self, blobs: impl Iterator<Item = BlobRef>) {
        for blob in blobs.take((MAX_RECALLED_BLOBS / 2).saturating_sub(self.blobs.len())) {
            self.blobs.push(LeasedBlob { blob, must_reverify: false, is_awaited: false });
            self.recalled.retained_ids.push(blob.get_payload_id());
        }
    }
}

impl RecalledBlobs {
    pub fn iter_payload_ids(&self) -> impl Iterator<Item = &PayloadId> {
        self.owners.iter().map(|(payload_id, _)| payload_id)
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        let payload_ids: BTreeSet<_> = other
            .owners
            .iter()
            .map(|(payload_id, _)| payload_id)
            .chain(&other.retained_ids)
            .collect();
        self.owners.iter().all(|(payload_id, _)| payload_ids.contains(payload_id))
    }

    /// Returns the blobs that this node has been fetching in vain since `lease_time`, and that no
    /// reachable node holds.
    pub fn find_gone_blobs(
        &self,
        view: WriteView,
        now: Duration,
        lease_time: Duration,
    ) -> Option<GoneBlobs> {
        if now <= lease_time + GONE_TIMEOUT {
            return None;
        }
        let is_gone =
            |payload_id| view.transfers.is_gone(view.blobs, now, payload_id, GONE_TIMEOUT);
        let gone: Vec<_> =
            self.owners.iter().filter(|(payload_id, _)| is_gone(payload_id)).cloned().collect();
        (!gone.is_empty()).then_some(GoneBlobs(gone))
    }
}
