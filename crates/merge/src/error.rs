use std::io;

use mergemesh_tensor::{IngestError, PayloadError};
use mergemesh_types::Hash;

use crate::MAX_CONTRIBUTION_COUNT;

/// A failed merge. The sink may hold some chunks, and the caller discards them.
#[derive(Debug, thiserror::Error)]
pub enum MergeError {
    /// Opening or reading the base or a delta failed. Fetching it again can repair this.
    #[error("payload {payload_hash} is unreadable or corrupt: {cause}")]
    UnreadablePayload { payload_hash: Hash, cause: io::Error },
    /// The bytes were read, but are not a valid base or delta. If the source verified them, every
    /// node gets this error for this set.
    #[error("payload {payload_hash} cannot be merged: {cause}")]
    InvalidPayload { payload_hash: Hash, cause: PayloadError },
    #[error("the merge was cancelled")]
    Cancelled,
    #[error("cannot write the model: {0}")]
    Sink(io::Error),
    #[error("contribution {0} is listed more than once")]
    DuplicateContribution(Hash),
    #[error("the set has {0} contributions; the limit is {MAX_CONTRIBUTION_COUNT}")]
    TooManyContributions(usize),
}

impl MergeError {
    pub fn for_payload(payload_hash: Hash, error: impl Into<IngestError>) -> Self {
        match error.into() {
            IngestError::Io(cause) => Self::UnreadablePayload { payload_hash, cause },
            IngestError::Payload(cause) => Self::InvalidPayload { payload_hash, cause },
        }
    }
}
