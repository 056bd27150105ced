//! Layer 1: immutable records, and the observed-remove sets that are a pure function of them.
//!
//! A node's replicated state is a grow-only [`RecordSet`], so the join of two states is set union.
//! [`Pools`] folds records into pools and their contributions. Every update in that fold is a
//! minimum, a maximum or a union, so neither order nor repetition affects the result.

mod ancestry;
mod annotations;
mod archive;
mod attribution;
mod channels;
mod files;
mod fleet;
mod lazy_map;
mod lifecycle;
mod or_set;
mod pins;
mod policy;
mod pools;
mod purge;
mod push_rate;
mod record;
mod record_set;
mod retention;
mod revocations;
mod slots;
mod sorted_set;

pub use ancestry::{Ancestry, BaseOrigin, BaseRetraction, FoldedContribution, Origin};
pub use annotations::{Annotation, AnnotationSet};
pub use archive::{MemoryArchive, RecordArchive, SharedArchive};
pub use attribution::{Attribution, Author, MAX_ATTRIBUTION_SIZE, rank_in_write};
pub use channels::{Channel, ChannelSet, ChannelVersion, Promotion};
pub use files::{BundledFile, PoolFiles};
pub use fleet::{FleetFact, FleetFacts};
pub use lifecycle::{Deletion, Lifecycle, Purge};
pub use or_set::{
    Assignment, AssignmentError, ContributionChange, ContributionCounts, LiveContribution,
    Membership, OrSet, RestrictionId, RollbackPrerequisite, SlotChange, Staging, Status, Tag,
    TeamSummary, clear_deactivation_digest, is_same_head,
};
pub use pins::{Pin, PinElement, PinOwner, PinSet, PinnedVersion};
pub use policy::{ExtendedRules, PolicyDetails, PolicyRegister, PolicyWrite};
pub use pools::{Change, Pool, Pools, PoolsSnapshot};
pub use record::{
    ADMIN_SEQUENCE, Add, AddDetails, MAX_ATTRIBUTED_RECORD_SIZE, MAX_RECORD_SIZE, Operation,
    PoolDefinition, Record, RetractionDetails,
};
pub use record_set::{RecordRoot, RecordSet, RecordSetSnapshot, SortKey};
pub use retention::BlobUse;
pub use revocations::{Revocation, Revocations, RevokedTokens};
pub use slots::{
    AppliedWrite, BatchKey, BatchPrefix, Keep, Selection, SlotAction, SlotBatchPart, SlotKey,
    SlotName, SlotOrder, SlotWrite, Stage, derive_rollback_id, split_batch,
};
