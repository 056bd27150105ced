//! Identifiers and values that the replicated set (layer 1) and the merge (layer 2) share.

mod annotation;
mod blob;
mod contribution;
mod contribution_set;
pub mod defects;
mod hash;
mod memory_shares;
mod node_id;
mod payload;
mod policy;
mod version_slots;
mod write_action;

pub use annotation::{
    AnnotationSyntaxError, MAX_ANNOTATION_KEY_LENGTH, Requirement, is_control_character,
    parse_score, validate_annotation_key,
};
pub use blob::{
    BlobFile, BlobName, CHUNK_SIZE, MAX_BLOB_SIZE, StoredBlob, StoredForm, count_chunks,
    get_chunk_range,
};
pub use contribution::{Contribution, Weight, WeightError, derive_contribution_id};
pub use contribution_set::{ContributionSet, SetDifference, WeakContributionSet};
pub use hash::{Hash, ParseHashError};
pub use memory_shares::{MemoryShare, set_memory_limit};
pub use node_id::{create_ephemeral_node_id, is_ephemeral_node_id};
pub use payload::{BlobRef, PayloadId, UploadKey};
pub use policy::{Norm, NormError, Policy};
pub use version_slots::{SlotAssignment, SlotPrefix, VersionSlots};
pub use write_action::WriteAction;
