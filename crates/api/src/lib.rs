//! Requests, responses and errors of the HTTP API, shared by the node, the server and the client.

mod ancestry;
mod annotation;
mod audit;
mod base;
mod channel;
mod contribution;
mod error;
mod finalization;
mod fleet;
mod fleet_identity;
mod fork;
mod history;
mod lineage;
mod member_removal;
mod name;
mod pin;
mod policy;
mod pool;
mod principal;
mod recipe;
mod removal;
mod slot;
mod status;
mod striping;
mod team;
mod token;
mod version;
mod wait;

pub use ancestry::{Ancestor, BaseParameters};
pub use annotation::{
    AnnotateParameters, AnnotateResponse, AnnotatedVersion, AnnotatedVersionPage,
    AnnotatedVersionParameters, AnnotationParameters, VersionAnnotations, format_annotations,
    format_requirements, parse_requirements, validate_annotations,
};
pub use audit::{AuditEntry, AuditPage, AuditParameters, AuditTarget, TimeCursor};
pub use base::{
    BaseSample, DIFFUSERS_FILE_NAME, FileEntry, FileList, FileListParameters, FilesStored,
    MAX_ARCHIVE_SIZE, MAX_FILE_COUNT, MODEL_FILE_NAME, TensorSample, is_valid_directory,
    validate_file_name,
};
pub use channel::{
    ChannelEntry, ChannelList, ChannelWarning, EventParameters, PromoteParameters, PromoteResponse,
};
pub use contribution::{
    ContributionEntry, ContributionPage, ContributionState, DEFAULT_PAGE_LIMIT,
    DuplicateParameters, DuplicateResponse, ListingScope, MAX_PAGE_LIMIT, PageParameters,
    PushParameters, PushResponse, RetractParameters, RetractResponse, Revision,
};
pub use error::{ApiError, ErrorCode, ErrorResponse, FOREIGN_TOKEN_MESSAGE, PLAIN_UPLOAD_HINT};
pub use finalization::{FinalizeRequest, FinalizeResponse};
pub use fleet::{
    FleetNode, FleetPool, FleetStatus, FleetVersion, NodeKeys, NodePoolStatus, NodeState,
    RecentPush, TeamContributions,
};
pub use fleet_identity::{ForeignFleet, UniteRequest, UniteResponse};
pub use fork::{ForkParameters, ForkPlan, ForkResponse};
pub use history::{
    AvailabilityParameters, AvailabilityResponse, DiffParameters, LogParameters,
    VersionAvailability, VersionDetails, VersionDiff, VersionEntry, VersionPage,
};
pub use lineage::{ParentQuery, ParentResponse};
pub use member_removal::{
    DownMember, DownMemberList, DownMemberParameters, RemoveMembersRequest, RemoveMembersResponse,
};
pub use name::{
    MAX_LABEL_LENGTH, MAX_NAME_LENGTH, MAX_SUBJECT_LENGTH, MAX_WRITE_MESSAGE_LENGTH, PoolAddress,
    parse_hash, quote_text, validate_channel_name, validate_label, validate_pin_name,
    validate_pool_name, validate_region_name, validate_slot_name, validate_subject,
    validate_team_name, validate_write_message,
};
pub use pin::{
    PinCreated, PinDeleted, PinEntry, PinList, PinParameters, PinState, RollbackState,
    UnpinParameters,
};
pub use policy::{PolicyEntry, PolicyParameters, PolicyResponse, validate_policy};
pub use pool::{
    ConflictingFiles, CreationParameters, DeleteParameters, DeletionSummary, PoolCreated,
    PoolDeleted, PoolList, PoolListParameters, PoolRestored, PoolSummary, RestoreParameters,
};
pub use principal::{Principal, Role};
pub use recipe::RecipeParameters;
pub use removal::{KeptVersion, KeptVersionKind, RemovalList, RemovalParameters};
pub use slot::{
    ActivationParameters, ActivationResponse, DeactivationParameters, HeadParameters, HeadResponse,
    RollbackParameters, RollbackPlan, RollbackPlanParameters, RollbackResponse, SlotOutcome,
};
pub use status::{ByteCounts, NodeStatus};
pub use striping::{STRIPED_BODY_COUNT, locate_stripe};
pub use team::{MAX_TEAM_PLAN_LENGTH, TeamAction, TeamPlan, TeamPlanParameters, TeamResponse};
pub use token::{
    RevocationEntry, RevocationList, RevocationParameters, RevocationResponse, TokenClaims,
    format_time, get_unix_time_ms, parse_time,
};
pub use version::{
    ACCEPTED_DELTA_HEADER, BODY_HASH_HEADER, DELTA_HEADER, IdList, MODEL_HASH_HEADER, Manifest,
    NODE_ID_HEADER, PATCH_COUNT_HEADER, PATCH_ENCODING, PATCH_NONCE_HEADER, PATCH_PROOF_HEADER,
    REFERENCE_DIGEST_HEADER, RETRACTED_COUNT_HEADER, RETRACTED_HEADER, SET_DIGEST_HEADER,
    SYNCHRONIZE_FOR_READ, SYNCHRONIZE_FOR_REMOVAL, SYNCHRONIZE_HEADER, VersionEvent, VersionInfo,
    VersionParameters, VersionSelector, WeightList,
};
pub use wait::{MAX_WAIT_SECONDS, NodeIdentity, WaitParameters, WaitResult, WaitScope};
