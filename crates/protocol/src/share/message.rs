//! What a requester and an owner send each other, in one session for each merge job.

use std::sync::Arc;

use mergemesh_types::{CHUNK_SIZE, ContributionSet, Hash};
use serde::{Deserialize, Serialize};

use super::tuning::MAX_STRIPE_CHUNK_COUNT;
use crate::CutMessage;

/// Twice a stripe, which leaves room for a patch that does not compress.
pub const MAX_STRIPE_FRAME_SIZE: usize = 2 * MAX_STRIPE_CHUNK_COUNT as usize * CHUNK_SIZE;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StripeTask {
    pub pool_id: Hash,
    pub contributions: ContributionSet,
    /// The set digest of a model that the requester has.
    pub reference_digest: Option<Hash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StripeQuery {
    pub stripe_index: u32,
    /// Whether the answer is `Patch` instead of `Computed`.
    pub needs_patch: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StripeRequest {
    /// The first request of a session: `Accepted` or `Refused`.
    Open(StripeTask),
    /// The stripes are answered in this order, once the owner holds the task's payloads.
    Compute(Vec<StripeQuery>),
    /// Drops the session's remaining work.
    Close,
    /// It belongs to no session, and has no reply.
    Cut { pool_id: Hash, message: CutMessage },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StripeReply {
    Accepted,
    /// The owner has computed `hash` from the payloads. It never reports the hash of a copy.
    Computed {
        stripe_index: u32,
        hash: Hash,
    },
    /// `Computed`, with the patch.
    Patch {
        stripe_index: u32,
        hash: Hash,
        patch: Arc<StripePatch>,
    },
    /// The session has ended. A driver also reports a failed connection in this way.
    Refused,
    /// The owner holds the task's payloads, and is computing for earlier sessions.
    Busy,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StripePatch {
    /// Whether the reference is the base, because the owner lacks the task's reference model.
    pub is_against_base: bool,
    /// The patch of each chunk.
    pub chunks: Vec<serde_bytes::ByteBuf>,
    /// The hash of each resulting chunk.
    pub chunk_hashes: Vec<Hash>,
}

impl StripePatch {
    pub fn compute_size(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.len() as u64).sum()
    }
}
