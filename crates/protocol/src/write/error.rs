//! Why a write fails.

use std::fmt;

use mergemesh_crdt::{AssignmentError, PinOwner};
use mergemesh_types::{Hash, Norm, PayloadId, Weight};

use super::policy::{PolicyError, UnmetRequirement};
use super::tuning::{
    MAX_CHANNELS_PER_POOL, MAX_KEYS_PER_VERSION, MAX_NAMED_OWNERS, MAX_PINS_PER_POOL,
    RESERVED_CHANNELS_PER_TEAM, UNRESERVED_CHANNEL_COUNT,
};
use crate::REPLICA_COUNT;

/// Only `OutcomeUnknown` and `LocalCopyTimeout` may have changed anything. `UnconfirmedDuplicate` and
/// [`SlotError::RetractedSinceAttempt`] report the change of an earlier attempt.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    #[error("this node has not caught up with 2 other nodes since it started")]
    CatchingUp,
    #[error(
        "only {available_count} of the {REPLICA_COUNT} required nodes can store the write; nothing was changed"
    )]
    Refused { available_count: usize },
    #[error(
        "no reachable node supplies the pool's base, which the write's replicas need; create the pool again with the same file to restore it. Nothing was changed"
    )]
    BaseUnavailable,
    #[error(
        "the disk is full on {full_count} of the nodes that were asked, so fewer than {REPLICA_COUNT} nodes can store the write; nothing was changed"
    )]
    DiskFull { full_count: usize },
    #[error(
        "only {committed_count} of {REPLICA_COUNT} nodes confirmed the write, so it may or may not take effect; retry it"
    )]
    OutcomeUnknown { committed_count: usize },
    #[error(
        "the write is saved, but this node has not stored it or its replicas' records in time, and cannot describe its result; repeat the request at another node"
    )]
    LocalCopyTimeout,
    #[error(
        "an earlier request has made this write, which may lack {REPLICA_COUNT} copies; retry it. In this attempt, {0}"
    )]
    UnconfirmedDuplicate(Box<WriteError>),
    #[error(
        "this node has not stored a record that the write depends on, since its disk is slow or failing; nothing was changed"
    )]
    RecordNotStored,
    #[error("the token was revoked during the request; nothing was changed")]
    TokenRevoked,
    #[error("the pool does not exist")]
    PoolNotFound,
    #[error("a pool of this name exists with another recipe, {recipe_hash}")]
    RecipeConflict { recipe_hash: Hash },
    #[error(
        "the pool has other config and tokenizer files, which never change; create another pool"
    )]
    FilesConflict,
    #[error(
        "contribution {contribution_id} exists with weight {weight}; use `activate --weight` to change it"
    )]
    WeightConflict { contribution_id: Hash, weight: Weight },
    #[error(
        "contribution {contribution_id} of pool {pool_name} is folded into the base, so the model would have it twice"
    )]
    Folded { contribution_id: Hash, pool_name: String },
    #[error(
        "contribution {contribution_id} of pool {pool_name} is folded into the base, and had the same slot and the same parent or round, so the model would have that run's training twice; restart the run from the base, or push its later checkpoint to {pool_name} and fold that pool again. A different run needs another slot"
    )]
    FoldedRun { contribution_id: Hash, pool_name: String },
    #[error(
        "contribution {contribution_id} was retracted; to push these bytes again, use --resubmit, or revision={open_revision} over HTTP"
    )]
    Retracted { contribution_id: Hash, open_revision: u32 },
    #[error(
        "an admin retracted contribution {contribution_id} in pool {pool_name}, an ancestor of this pool; only an admin can use these bytes again"
    )]
    RetractedInAncestor { contribution_id: Hash, pool_name: String },
    #[error(
        "an admin deactivated payload {payload_hash} in pool {pool_name}, an ancestor of this pool; only an admin can make it live"
    )]
    DeactivatedInAncestor { payload_hash: Hash, pool_name: String },
    #[error(
        "revision {revision} needs the retraction of the previous revision, which has not been observed; the current revision is {open_revision}"
    )]
    RevisionNotObserved { revision: u32, open_revision: u32 },
    #[error("neither this node nor its peers have seen contribution {contribution_id}")]
    NotObserved { contribution_id: Hash },
    #[error(
        "contribution {contribution_id} belongs to team {owner:?}; only that team or an admin may change or retract it"
    )]
    Forbidden { contribution_id: Hash, owner: String },
    #[error("only team {team:?} or an admin may change all its contributions")]
    ForeignTeam { team: String },
    #[error(
        "an admin retracted contribution {contribution_id}, so only an admin may resubmit these bytes"
    )]
    ResubmissionForbidden { contribution_id: Hash },
    #[error(
        "the pool has a record that this node's release does not know; upgrade this node. Nothing was changed"
    )]
    RequiresUpgrade,
    #[error("no reachable node supplies the bytes of {0}; nothing was changed")]
    PayloadsGone(GoneBlobs),
    #[error("the pool's policy refuses the write: {0}")]
    Policy(#[from] PolicyError),
    #[error(transparent)]
    Pool(#[from] PoolError),
    #[error(transparent)]
    Slot(#[from] SlotError),
    #[error(transparent)]
    Pin(#[from] PinError),
    #[error(transparent)]
    Channel(#[from] ChannelError),
    #[error(transparent)]
    Annotation(#[from] AnnotationError),
}

impl WriteError {
    /// Converts the error of a write whose records exist already, which must not read as a refusal.
    pub(super) fn into_duplicate_error(self) -> Self {
        match self {
            Self::Refused { .. }
            | Self::BaseUnavailable
            | Self::DiskFull { .. }
            | Self::Slot(SlotError::PayloadsChanged)
            | Self::RecordNotStored => Self::UnconfirmedDuplicate(Box::new(self)),
            error => error,
        }
    }

    /// Returns why this attempt has failed, whether or not an earlier one took effect.
    pub fn get_cause(&self) -> &Self {
        if let Self::UnconfirmedDuplicate(cause) = self { cause } else { self }
    }

    /// Returns whether records that this node has not received yet could make the request valid.
    pub(super) fn may_be_stale(&self) -> bool {
        matches!(
            self,
            Self::PoolNotFound
                | Self::RecipeConflict { .. }
                | Self::RevisionNotObserved { .. }
                | Self::NotObserved { .. }
                | Self::Forbidden { .. }
                | Self::Policy(_)
                | Self::Annotation(
                    AnnotationError::SequenceNotObserved { .. } | AnnotationError::Unmet(_)
                )
                | Self::ResubmissionForbidden { .. }
                | Self::RetractedInAncestor { .. }
                | Self::DeactivatedInAncestor { .. }
                | Self::Pool(
                    PoolError::RevisionMismatch { .. }
                        | PoolError::PurgeCountMismatch { .. }
                        | PoolError::DeletionCountMismatch { .. }
                        | PoolError::HeadMismatch
                        | PoolError::Purged
                        | PoolError::NameConflict { .. }
                        | PoolError::NotDeleted
                        | PoolError::ForkConflict { .. }
                        | PoolError::GenerationMismatch { .. }
                        | PoolError::PolicyChanged { .. }
                )
                | Self::Slot(
                    SlotError::HeadMismatch { .. }
                        | SlotError::UnobservedDeactivation { .. }
                        | SlotError::UnobservedRollback
                        | SlotError::UnobservedRepetition { .. }
                        | SlotError::UnobservedActivation { .. }
                        | SlotError::Replaced { .. }
                        | SlotError::AmbiguousReplacement { .. }
                        | SlotError::SlotNotObserved { .. }
                        | SlotError::DeactivatedByAdmin { .. }
                        | SlotError::ImplicitSlotTaken { .. }
                )
                | Self::Pin(
                    PinError::NotObserved { .. }
                        | PinError::NameConflict { .. }
                        | PinError::HeadMismatch { .. }
                )
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PoolError {
    #[error(
        "the request is for revision {revision} of the pool, whose revision is {current_revision}; each restore raises it"
    )]
    RevisionMismatch { revision: u32, current_revision: u32 },
    #[error(
        "the request is for purge_count {purge_count}, and the pool's is {current_count}; `pool list --deleted` shows what its purges have spared"
    )]
    PurgeCountMismatch { purge_count: u32, current_count: u32 },
    #[error(
        "the request is for deletion_count {deletion_count}, and that of pool {name} is {current_count}; a pool of that name was deleted meanwhile, so nothing was created"
    )]
    DeletionCountMismatch { name: String, deletion_count: u64, current_count: u64 },
    #[error("another pool has this name, {name}@{recipe_hash}.{generation}; delete it first")]
    NameConflict { name: String, recipe_hash: Hash, generation: u32 },
    #[error(
        "another write has changed the policy, whose head is {current_head} instead of {head}; nothing was changed"
    )]
    PolicyChanged { head: Hash, current_head: Hash },
    #[error("pool {name} exists, and is not a fork of this version; choose another name")]
    ForkConflict { name: String },
    #[error(
        "the fork is for generation {generation} of pool {name}, which is not its next one; a pool of that name and recipe was created or deleted meanwhile"
    )]
    GenerationMismatch { name: String, generation: u32 },
    #[error(
        "the records of {contribution_count} contributions exceed the limit of {limit} bytes for one write"
    )]
    TooManyRecords { contribution_count: usize, limit: usize },
    #[error("block takes at most {limit} teams, got {team_count}")]
    TooManyBlockedTeams { team_count: usize, limit: usize },
    #[error("the write needs {subject} of {size} bytes, and the limit is {limit}")]
    RecordsTooLarge { subject: &'static str, size: usize, limit: usize },
    #[error(
        "the previous release cannot read {feature}; end the upgrade with `mergemesh fleet finalize`"
    )]
    RequiresFinalization { feature: &'static str },
    #[error(
        "version {set_digest} has retracted contribution {contribution_id}, so it cannot be folded"
    )]
    FoldsRetracted { set_digest: Hash, contribution_id: Hash },
    #[error(
        "another deletion or creation of the pool has followed the read of the request's head; nothing was changed"
    )]
    HeadMismatch,
    #[error("the pool is not deleted")]
    NotDeleted,
    #[error("the pool was purged, so it cannot be restored")]
    Purged,
    #[error("the write needs {blob_count} payloads, and the limit is {limit}")]
    TooManyBlobs { blob_count: usize, limit: usize },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AnnotationError {
    #[error(
        "a write after sequence {observed_sequence} has set key {key:?} to {value:?}; this attempt has changed nothing"
    )]
    KeyChanged { key: String, value: String, observed_sequence: u64 },
    #[error(
        "an admin of team {team:?} has set key {key:?} to {value:?}, and only an admin may write that key again; nothing was changed"
    )]
    AdminKey { key: String, value: String, team: String },
    #[error("sequence is {observed_sequence}, but the version's is only {current_sequence}")]
    SequenceNotObserved { observed_sequence: u64, current_sequence: u64 },
    #[error("the version would have {key_count} keys, and the limit is {MAX_KEYS_PER_VERSION}")]
    TooManyKeys { key_count: usize },
    #[error("the promotion requires {0}")]
    Unmet(UnmetRequirement),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PinError {
    #[error("pin {name} names version {set_digest}; an admin must unpin it first")]
    NameConflict { name: String, set_digest: Hash },
    #[error(
        "pin {name} of version {set_digest} was unpinned; to pin it again, repin it as revision {open_revision}"
    )]
    Unpinned { name: String, set_digest: Hash, open_revision: u32 },
    #[error("another pin or unpin of {name} has followed the request; nothing was changed")]
    HeadMismatch { name: String },
    #[error("pin {name} was unpinned; to reuse the name, give the version as a set digest")]
    DigestRequired { name: String },
    #[error("neither this node nor its peers have seen pin {name} with that version and revision")]
    NotObserved { name: String },
    #[error("the pool has {MAX_PINS_PER_POOL} pins, which is the limit; an admin must unpin one")]
    TooManyPins,
    #[error("{name} is a channel, not a pin; `promote` moves it")]
    ChannelConflict { name: String },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChannelError {
    #[error(
        "channel {name} has moved since the request's head: it has version {current_digest} and head {head}"
    )]
    StaleHead { name: String, current_digest: Hash, head: Hash },
    #[error("channel {name} has version {current_digest}, not the expected {expected_digest}")]
    UnexpectedVersion { name: String, current_digest: Hash, expected_digest: Hash },
    #[error(
        "channel {name} had version {set_digest} before; to move it back, give head, request_id or expect, which a delayed retry lacks"
    )]
    HeadRequired { name: String, set_digest: Hash },
    #[error("neither this node nor its peers have seen channel {name}")]
    NotObserved { name: String },
    #[error("channel {name} belongs to team {owner:?}; only that team or an admin may move it")]
    Forbidden { name: String, owner: String },
    #[error("{name} is a pin; choose another name for the channel, or have an admin unpin it")]
    PinConflict { name: String },
    #[error(
        "version {set_digest} has retracted contribution {contribution_id}, so it cannot be promoted"
    )]
    Retracted { set_digest: Hash, contribution_id: Hash },
    #[error(
        "the pool's base contains retracted contribution {contribution_id}, so no version can be promoted; carry the pool onto a repaired base with `pool fork --base-pool`"
    )]
    RetractedBase { contribution_id: Hash },
    #[error("the pool has {MAX_CHANNELS_PER_POOL} channels, which is the limit")]
    TooManyChannels,
    #[error(
        "the pool has {UNRESERVED_CHANNEL_COUNT} channels or more, so only admins and teams with fewer than {RESERVED_CHANNELS_PER_TEAM} create one; team {team:?} has {channel_count}"
    )]
    TooManyTeamChannels { team: String, channel_count: usize },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SlotError {
    #[error(
        "another write has changed the slot, whose head is {current_head} instead of {head}; nothing was changed"
    )]
    HeadMismatch { head: Hash, current_head: Hash },
    #[error(
        "contribution {contribution_id} has a deactivation that may have followed this request's read of its head; nothing was changed, so repeat the command to make it live"
    )]
    UnobservedDeactivation { contribution_id: Hash },
    #[error(
        "the pool's last rollback is not the one that this request has observed; nothing was changed, so repeat the command if it still applies"
    )]
    UnobservedRollback,
    #[error(
        "a duplicate push or activation of contribution {contribution_id} has followed this request's read of its slot; nothing was changed, so repeat the command if it still applies"
    )]
    UnobservedRepetition { contribution_id: Hash },
    #[error(
        "contribution {contribution_id} is live through a write that this request has not observed; nothing was changed, so repeat the command if it still applies, after `pool policy --block` if the team keeps writing"
    )]
    UnobservedActivation { contribution_id: Hash },
    #[error("the slot of contribution {contribution_id} now has {}; nothing was changed",
        .head_contribution_id.map_or("no contribution".to_owned(), |id| format!("contribution {id}")))]
    Replaced { contribution_id: Hash, head_contribution_id: Option<Hash> },
    #[error(
        "an admin has deactivated payload {payload_hash}, so only an admin may make it live again, or pin or promote a version that has it; nothing was changed"
    )]
    DeactivatedByAdmin { payload_hash: Hash },
    #[error(
        "a successor has taken the unnamed slot of contribution {contribution_id}, as in a fork of a pool that had replaced it; push it with --slot or --replaces"
    )]
    ImplicitSlotTaken { contribution_id: Hash },
    #[error(
        "an earlier attempt of this request has changed the slot, and contribution {contribution_id} was retracted since"
    )]
    RetractedSinceAttempt { contribution_id: Hash },
    #[error(
        "the version has contribution {contribution_id} in a slot whose records neither this node nor its peers have; nothing was changed"
    )]
    SlotNotObserved { contribution_id: Hash },
    #[error(
        "contribution {contribution_id} has been in several slots, and no reachable node has recorded which one it had in the version; make it live in the right slot with `push --slot` or `activate`, and repeat the command"
    )]
    AmbiguousSlot { contribution_id: Hash },
    #[error(
        "contribution {contribution_id} was deactivated in several slots with different weights; push with --slot instead of --replaces, or add --weight to take all those slots; nothing was changed"
    )]
    AmbiguousReplacement { contribution_id: Hash },
    #[error(
        "the delta's L2 norm is {norm}, so an element multiplied by the inherited weight {weight} may reach 2^60; push with --weight, which checks each element; nothing was changed"
    )]
    WeightRequired { norm: Norm, weight: Weight },
    #[error("the delta is contribution {contribution_id} itself, so nothing was replaced")]
    ReplacesItself { contribution_id: Hash },
    #[error(
        "the resubmission belongs to team {owner:?}, but `slot` names a slot of the token's team; to resubmit into the slot that it had, set `replaces` to {previous_id} instead"
    )]
    ForeignResubmission { previous_id: Hash, owner: String },
    #[error(
        "other writes arrived during this one, which now needs more payloads; nothing was changed"
    )]
    PayloadsChanged,
    #[error(
        "the rollback changes {change_count} slots, whose records exceed {limit} bytes; roll back to a later version first"
    )]
    TooManyChanges { change_count: usize, limit: usize },
}

impl From<AssignmentError> for WriteError {
    fn from(error: AssignmentError) -> Self {
        Self::Slot(match error {
            AssignmentError::NotObserved(contribution_id) => {
                SlotError::SlotNotObserved { contribution_id }
            }
            AssignmentError::Ambiguous(contribution_id) => {
                SlotError::AmbiguousSlot { contribution_id }
            }
        })
    }
}

/// What a blob belongs to, in a client's terms.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BlobOwner {
    Base,
    Files,
    Pin(String),
    Channel(String),
    Contribution(Hash),
}

impl From<PinOwner<'_>> for BlobOwner {
    fn from(owner: PinOwner) -> Self {
        match owner {
            PinOwner::Pin(name) => Self::Pin(name.to_owned()),
            PinOwner::Channel(name) => Self::Channel(name.to_owned()),
        }
    }
}

impl fmt::Display for BlobOwner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Base => formatter.write_str("the base"),
            Self::Files => formatter.write_str("the config and tokenizer files"),
            Self::Pin(name) => write!(formatter, "pin {name}"),
            Self::Channel(name) => write!(formatter, "a version of channel {name}"),
            Self::Contribution(id) => write!(formatter, "contribution {id}"),
        }
    }
}

/// The payload id and the owner of each blob that no node supplied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GoneBlobs(pub Vec<(PayloadId, BlobOwner)>);

impl GoneBlobs {
    pub fn describe_owners(&self) -> Vec<String> {
        let mut descriptions: Vec<_> = self.0.iter().map(|(_, owner)| owner.to_string()).collect();
        descriptions.dedup();
        descriptions
    }
}

impl fmt::Display for GoneBlobs {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut descriptions = self.describe_owners();
        if let Some(count @ 1..) = descriptions.len().checked_sub(MAX_NAMED_OWNERS) {
            descriptions.splice(MAX_NAMED_OWNERS.., [format!("and {count} more")]);
        }
        formatter.write_str(&descriptions.join(", "))
    }
}
