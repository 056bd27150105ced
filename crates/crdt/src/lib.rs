//! Layer 1: immutable records, and the observed-remove sets that are a pure function of them.
//!
//! A node's replicated state is a grow-only [`RecordSet`], so the join of two states is set union.
//! [`Pools`] folds records into pools and their contributions. Every update in that fold is a
//! minimum, a maximum or a union, so neither order nor repetition affects the result.

mod annotations;
mod archive;
mod channels;
mod fleet;
mod lazy_map;
mod lifecycle;
mod misses;
mod or_set;
mod pins;
mod policy;
mod pools;
mod purge;
mod record;
mod record_set;
mod retention;
mod revocations;
mod slots;
mod sorted_set;

pub use annotations::{AnnotationEntry, AnnotationSet};
pub use archive::{MemoryArchive, RecordArchive, SharedArchive};
pub use channels::{Channel, ChannelSet};
pub use fleet::FleetFacts;
pub use lifecycle::Lifecycle;
pub use misses::{Misses, interrupt_read, is_read_interrupted, is_read_interruptible};
pub use or_set::{
    Assignment, AssignmentError, ContributionChange, ContributionCounts, LiveContribution,
    Membership, OrSet, RollbackPrerequisite, SlotChange, Staging, Status, Tag, TeamSummary,
    clear_deactivation_digest, is_same_head,
};
pub use pins::{PinElement, PinOwner, PinSet, format_repetition_name};
pub use policy::PolicyRegister;
pub use pools::{
    BaseContents, BaseRetraction, Change, FoldUse, Origin, Overlap, Pool, Pools, PoolsSnapshot,
    UnknownRun,
};
pub use record::{
    ADMIN_SEQUENCE, Add, AddDetails, Ancestry, Annotation, Attribution, Author, BaseOrigin,
    BatchPrefix, BundledFile, ChannelVersion, Deletion, ExtendedRules, FleetFact,
    FoldedContribution, Keep, MAX_ATTRIBUTED_RECORD_SIZE, MAX_ATTRIBUTION_SIZE, MAX_RECORD_SIZE,
    Operation, Pin, PinnedVersion, PolicyDetails, PolicyWrite, PoolDefinition, PoolFiles,
    Promotion, Purge, Record, Repetition, RestrictionId, RetractionDetails, Revocation,
    RevokedTokens, SlotAction, SlotBatchPart, SlotKey, SlotName, SlotOrder, SlotWrite, Stage,
    derive_rollback_id, rank_in_write, split_batch,
};
pub use record_set::{RecordRoot, RecordSet, RecordSetSnapshot, SortKey};
pub use retention::BlobUse;
pub use revocations::Revocations;
pub use slots::{AppliedWrite, BatchKey, Selection};
