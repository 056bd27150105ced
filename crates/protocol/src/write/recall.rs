//! Writes that bring back retained bytes. Phase one leases them on 3 nodes like any other blob, so
//! nodes need not agree on what they retain. If no node supplies one, the write names what is gone.

use std::{fmt, time::Duration};

use mergemesh_types::{BlobRef, Hash};

use super::{PoolError, plan::Plan};
use crate::{Core, message::LeasedBlob};

/// Longer than the refusal of a write without a quorum, so that a partition is not reported as a
/// loss, and than the time after which a transfer looks beyond the node's neighbors.
const GONE_TIMEOUT: Duration = Duration::from_secs(7);
/// A `Prepare` lists each blob in at most 39 bytes, and must fit in one message.
const MAX_RECALLED_BLOBS: usize = 100_000;
const MAX_NAMED_OWNERS: usize = 20;

/// What a blob belongs to, in a client's terms.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BlobOwner {
    Base,
    Files,
    Pin(String),
    Contribution(Hash),
}

#[derive(Clone, Default)]
pub(super) struct RecalledBlobs {
    owners: Vec<(Hash, BlobOwner)>,
    pub total_size: u64,
}

/// The hash and the owner of each blob that no node supplied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GoneBlobs(pub Vec<(Hash, BlobOwner)>);

impl fmt::Display for BlobOwner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Base => formatter.write_str("the base"),
            Self::Files => formatter.write_str("the config and tokenizer files"),
            Self::Pin(name) => write!(formatter, "pin {name}"),
            Self::Contribution(id) => write!(formatter, "contribution {id}"),
        }
    }
}

impl GoneBlobs {
    pub fn describe_owners(&self) -> Vec<String> {
        let mut descriptions: Vec<_> = self.0.iter().map(|(_, owner)| owner.to_string()).collect();
        descriptions.dedup();
        descriptions
    }
}

impl fmt::Display for GoneBlobs {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut descriptions = self.describe_owners();
        if let Some(count @ 1..) = descriptions.len().checked_sub(MAX_NAMED_OWNERS) {
            descriptions.splice(MAX_NAMED_OWNERS.., [format!("and {count} more")]);
        }
        formatter.write_str(&descriptions.join(", "))
    }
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

impl Core {
    /// Returns the recalled blobs that this node has been fetching in vain since `lease_time`.
    pub(super) fn find_gone_blobs(&self, plan: &Plan, lease_time: Duration) -> Option<GoneBlobs> {
        if self.now <= lease_time + GONE_TIMEOUT {
            return None;
        }
        let owners = plan.recalled.owners.iter();
        let gone: Vec<_> =
            owners.filter(|(hash, _)| self.is_transfer_idle(hash, GONE_TIMEOUT)).cloned().collect();
        (!gone.is_empty()).then_some(GoneBlobs(gone))
    }
}
