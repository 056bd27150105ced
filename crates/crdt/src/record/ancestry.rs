//! The record of a fork, and of a base that equals a version.

use mergemesh_types::Hash;
use serde::{Deserialize, Serialize};

/// A contribution's payload hash and revision, by which a retraction names it.
pub type FoldedContribution = (Hash, u32);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestry {
    pub pool_id: Hash,
    pub source_id: Hash,
    /// The source's version that was folded or copied.
    pub set_digest: Hash,
    pub base_origin: BaseOrigin,
    /// With [`BaseOrigin::Fold`], a part of the version's contributions. Further records have the rest.
    pub folded: Vec<FoldedContribution>,
}

impl Ancestry {
    /// This many contributions fit in [`MAX_RECORD_SIZE`](crate::MAX_RECORD_SIZE).
    pub const MAX_FOLDED_COUNT: usize = 1700;
    /// This many fit with their weights.
    pub const MAX_WEIGHTED_COUNT: usize = 1500;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BaseOrigin {
    /// The model of the source's version, whether a node has folded it or a client has uploaded it.
    Fold,
    /// The base of the pool with this id.
    Pool(Hash),
    /// An upload. If that equals a version, the pool has a second origin with `Fold`.
    Upload,
}
