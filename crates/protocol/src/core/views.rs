//! The read-only views that components get of each other.
//!
//! They are macros, since a method would borrow all of `Core`, and not only the fields that it reads.

use std::time::Duration;

use mergemesh_crdt::Pools;
use mergemesh_types::{PayloadId, StoredBlob};

use crate::{
    blobs::BlobUsers,
    publish::{Publishers, ServedChannels},
    transfer::Transfers,
    write::{Coordinator, Leases},
};

macro_rules! transfer_view {
    ($core:ident) => {
        $crate::transfer::TransferView {
            peers: &$core.peers,
            links: $core.peers.get_links(),
            blobs: &$core.blobs,
            is_caught_up: $core.catch_up.is_complete(),
        }
    };
}

macro_rules! write_view {
    ($core:ident) => {
        $crate::write::WriteView {
            peers: &$core.peers,
            links: $core.peers.get_links(),
            records: &$core.records,
            blobs: &$core.blobs,
            transfers: &$core.transfers,
            is_caught_up: $core.catch_up.is_complete(),
        }
    };
}

macro_rules! publish_view {
    ($core:ident) => {
        $crate::publish::PublishView {
            pools: $core.records.get_pools(),
            blobs: &$core.blobs,
            transfers: &$core.transfers,
        }
    };
}

macro_rules! collector_view {
    ($core:ident) => {
        &$crate::blobs::CollectorView {
            blobs: &$core.blobs,
            pools: $core.records.get_pools(),
            users: $crate::core::views::Users {
                now: $core.context.now,
                pools: $core.records.get_pools(),
                transfers: &$core.transfers,
                coordinator: &$core.coordinator,
                leases: &$core.leases,
                publishers: &$core.publishers,
                channels: &$core.channels,
            },
        }
    };
}

/// Returns whether a write needs the blob on this node, as its upload or under a lease.
pub(super) fn is_leased(
    coordinator: &Coordinator,
    leases: &Leases,
    payload_id: &PayloadId,
) -> bool {
    coordinator.has_upload(payload_id) || leases.includes_blob(payload_id)
}

/// The components that use blobs, as the collector sees them.
pub(super) struct Users<'a> {
    pub now: Duration,
    pub pools: &'a Pools,
    pub transfers: &'a Transfers,
    pub coordinator: &'a Coordinator,
    pub leases: &'a Leases,
    pub publishers: &'a Publishers,
    pub channels: &'a ServedChannels,
}

impl BlobUsers for Users<'_> {
    fn is_reserved(&self, payload_id: &PayloadId) -> bool {
        is_leased(self.coordinator, self.leases, payload_id)
            || self.transfers.is_offered(payload_id)
            || self.channels.is_served(payload_id)
            || self.publishers.is_waiting_for_payload(self.pools, payload_id)
    }

    fn is_needed_by_merge(&self, payload_id: &PayloadId) -> bool {
        self.publishers.is_needed_by_merge(self.now, self.pools, payload_id)
    }

    fn is_in_version(&self, payload_id: &PayloadId) -> bool {
        self.publishers.is_in_version(self.pools, payload_id)
    }

    fn list_transferred_dependents(&self, base_id: &PayloadId) -> Vec<PayloadId> {
        self.transfers.iter_dependents(base_id).collect()
    }

    fn get_transferred_blob(&self, payload_id: &PayloadId) -> Option<StoredBlob> {
        self.transfers.get_blob(payload_id)
    }
}
