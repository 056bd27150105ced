//! How nodes ask each other which records and blobs are durable.

use std::collections::BTreeSet;

use mergemesh_types::{BlobName, Hash, PayloadId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HoldingPurpose {
    /// Asks what is durable outside the sender's region. A peer in that region says what it has learned.
    SecondRegion,
    /// The sender is stopping, and asks what the receiver keeps durably.
    Handover,
    /// The same, and the receiver fetches and fsyncs the other blobs as it would for a write.
    UrgentHandover,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HoldingRequest {
    pub purpose: HoldingPurpose,
    /// The id of each record, after its index, which only the sender interprets.
    pub records: Vec<(u32, Hash)>,
    pub payload_ids: Vec<PayloadId>,
}

/// Records and blobs. A record's index counts those that the asking process has stored before it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ItemSet {
    pub record_indexes: RoaringBitmap,
    pub payload_ids: BTreeSet<PayloadId>,
}

impl ItemSet {
    pub fn is_empty(&self) -> bool {
        self.record_indexes.is_empty() && self.payload_ids.is_empty()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum HolderStatus {
    #[default]
    Accepting,
    /// It keeps what it has, but its disk refuses a record or one of the requested blobs.
    Refusing,
    /// Its copies no longer count for a handover.
    Stopping,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HoldingReport {
    pub purpose: HoldingPurpose,
    pub status: HolderStatus,
    /// The requested items that are durable.
    pub confirmed: ItemSet,
    /// In a handover, the missing chunks of each other requested blob that has a file.
    pub missing_chunks: Vec<(BlobName, RoaringBitmap)>,
}
