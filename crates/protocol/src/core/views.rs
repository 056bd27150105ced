//! The read-only views that components get of each other.
//!
//! They are macros, since a method would borrow all of `Core`, and not only the fields that it reads.

use std::time::Duration;

use mergemesh_crdt::Pools;
use mergemesh_types::{PayloadId, StoredBlob};

use crate::{
    blobs::{BlobUsers, Hold},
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

macro_rules! replication_view {
    ($core:ident) => {
        $crate::replication::ReplicationView {
            peers: &$core.peers,
            records: &$core.records,
            blobs: &$core.blobs,
            collector: &$core.collector,
            transfers: &$core.transfers,
            leases: &$core.leases,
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
            now: $core.context.now,
            blobs: &$core.blobs,
            pools: $core.records.get_pools(),
            records: $core.records.get_stored(),
            users: $crate::core::views::Users {
                now: $core.context.now,
                pools: $core.records.get_pools(),
                has_refused_records: !$core.records.get_backlog().is_empty(),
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
    /// Whether the disk has refused a record that is still not stored.
    pub has_refused_records: bool,
    pub transfers: &'a Transfers,
    pub coordinator: &'a Coordinator,
    pub leases: &'a Leases,
    pub publishers: &'a Publishers,
    pub channels: &'a ServedChannels,
}

impl BlobUsers for Users<'_> {
    fn has_hold(&self, hold: Hold, payload_id: &PayloadId) -> bool {
        match hold {
            Hold::Lease => is_leased(self.coordinator, self.leases, payload_id),
            Hold::Read => self.leases.retains_blob(payload_id),
            Hold::Offer => self.transfers.is_offered(payload_id),
            Hold::ServedChannel => self.channels.is_served(payload_id),
            Hold::Publisher => self.publishers.is_waiting_for_payload(self.pools, payload_id),
            Hold::Version => self.publishers.is_in_version(self.pools, payload_id),
            Hold::Merge => self.publishers.is_needed_by_merge(
                self.now,
                self.pools,
                self.has_refused_records,
                payload_id,
            ),
            Hold::Dependent => self.transfers.iter_dependents(payload_id).next().is_some(),
            _ => false,
        }
    }

    fn get_last_progress(&self, payload_id: &PayloadId) -> Option<Duration> {
        self.transfers.get_last_progress(payload_id)
    }

    fn has_partial_file(&self, payload_id: &PayloadId) -> bool {
        self.transfers.get_partial_file(payload_id).is_some()
    }

    fn list_alternate_copies(&self) -> Vec<StoredBlob> {
        self.transfers.list_alternate_copies()
    }

    fn get_transferred_blob(&self, payload_id: &PayloadId) -> Option<StoredBlob> {
        self.transfers.get_blob(payload_id)
    }
}
